"""The nodes and flows of a run, and a reference model of the policies that it submits."""

from collections.abc import Mapping, Sequence
from itertools import permutations
from typing import NamedTuple

NODES = tuple(f"n{index}" for index in range(9))
CORE_NODES = NODES[:3]
# The first two nodes get no faults, so that some flows must survive the whole run.
FAULT_TARGETS = NODES[2:]
SHORT_LEASE_NODE = "n7"
# It has no direct path to any peer.
RELAYED_NODE = "n8"
# The others run the userspace stack.
TUN_NODES = ("n0", "n1", "n3", "n5", "n7")
METERED_NODES = ("n3", "n4", RELAYED_NODE)
PREVIOUS_RELEASE_NODE = "n6"
PROXY_NODES = ("n2", "n5")
# A proxy uses itself, the previous release uses none, and so does a node with a lease under 8 s.
PROXIED_NODES = ("n0", "n1", "n3", "n4")
SHORT_LEASE_SECONDS = 6
GRACE_SECONDS = 5
VARIABLE_TAGS = ("tag:red", "tag:green", "tag:blue")

# Every policy allows STABLE_PORTS to and from CORE_NODES, and none allows FORBIDDEN_PORT.
STABLE_PORT = 7000
# Its receivers never reply, as with syslog.
ONE_WAY_PORT = 7003
STABLE_PORTS = (STABLE_PORT, ONE_WAY_PORT)
VARIABLE_PORTS = (7001, 7002)
FORBIDDEN_PORT = 7009
PORTS = (*STABLE_PORTS, *VARIABLE_PORTS, FORBIDDEN_PORT)


class Flow(NamedTuple):
    source: str
    destination: str
    port: int
    protocol: str

    def __str__(self) -> str:
        return f"{self.source} -> {self.destination} {self.protocol}:{self.port}"

    def has_kernel_end(self) -> bool:
        return self.source in TUN_NODES or self.destination in TUN_NODES


# Source selector, destination selector and port. A selector is `*`, a tag or a node name.
Rule = tuple[str, str, int]
STABLE_RULES: tuple[Rule, ...] = tuple(
    rule for port in STABLE_PORTS for rule in (("*", "tag:core", port), ("tag:core", "*", port))
)

PAIRS = tuple(permutations(NODES, 2))
STABLE_PAIRS = tuple(pair for pair in PAIRS if set(pair) & set(CORE_NODES))
FLOWS = (
    *(Flow(source, destination, port, "udp") for source, destination in PAIRS for port in PORTS),
    *(Flow(source, destination, STABLE_PORT, "tcp") for source, destination in STABLE_PAIRS[::2]),
    *(Flow(source, destination, VARIABLE_PORTS[0], "tcp") for source, destination in PAIRS[::3]),
)
# The history that the restore loses rotates their keys.
LOST_KEY_NODES = ("n2", "n5")
# Only that history allows it.
LOST_FLOW = Flow("n3", "n4", VARIABLE_PORTS[0], "udp")


def get_fixed_tags(node: str) -> list[str]:
    """Returns the tags that `node` enrolls with and keeps."""
    if node == SHORT_LEASE_NODE:
        return ["tag:edge", "tag:short-lease"]
    return ["tag:core" if node in CORE_NODES else "tag:edge"] + ["tag:proxy"] * (
        node in PROXY_NODES
    )


def is_allowed(flow: Flow, rules: Sequence[Rule], tags: Mapping[str, Sequence[str]]) -> bool:
    return any(
        port == flow.port
        and source in ("*", flow.source, *tags[flow.source])
        and destination in ("*", flow.destination, *tags[flow.destination])
        for source, destination, port in rules
    )
