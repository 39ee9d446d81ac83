"""The nodes and flows of a run, and a reference model of the policies that it submits."""

from collections.abc import Mapping, Sequence
from itertools import permutations
from typing import NamedTuple

NODES = tuple(f"n{index}" for index in range(8))
CORE_NODES = NODES[:3]
# The first two nodes get no faults, so that some flows must survive the whole run.
FAULT_TARGETS = NODES[2:]
SHORT_LEASE_NODE = NODES[-1]
SHORT_LEASE_SECONDS = 6
GRACE_SECONDS = 5
VARIABLE_TAGS = ("tag:red", "tag:green", "tag:blue")

# Every policy allows STABLE_PORT to and from CORE_NODES, and none allows FORBIDDEN_PORT.
STABLE_PORT = 7000
VARIABLE_PORTS = (7001, 7002)
FORBIDDEN_PORT = 7009
PORTS = (STABLE_PORT, *VARIABLE_PORTS, FORBIDDEN_PORT)


class Flow(NamedTuple):
    source: str
    destination: str
    port: int
    protocol: str

    def __str__(self) -> str:
        return f"{self.source} -> {self.destination} {self.protocol}:{self.port}"


# Source selector, destination selector and port. A selector is `*`, a tag or a node name.
Rule = tuple[str, str, int]
STABLE_RULES: tuple[Rule, ...] = (("*", "tag:core", STABLE_PORT), ("tag:core", "*", STABLE_PORT))

PAIRS = tuple(permutations(NODES, 2))
STABLE_PAIRS = tuple(pair for pair in PAIRS if set(pair) & set(CORE_NODES))
FLOWS = (
    *(Flow(source, destination, port, "udp") for source, destination in PAIRS for port in PORTS),
    *(Flow(source, destination, STABLE_PORT, "tcp") for source, destination in STABLE_PAIRS[::2]),
    *(Flow(source, destination, VARIABLE_PORTS[0], "tcp") for source, destination in PAIRS[::3]),
)


def get_fixed_tags(node: str) -> list[str]:
    """Returns the tags that `node` enrolls with and keeps."""
    if node == SHORT_LEASE_NODE:
        return ["tag:edge", "tag:short-lease"]
    return ["tag:core" if node in CORE_NODES else "tag:edge"]


def is_allowed(flow: Flow, rules: Sequence[Rule], tags: Mapping[str, Sequence[str]]) -> bool:
    return any(
        port == flow.port
        and source in ("*", flow.source, *tags[flow.source])
        and destination in ("*", flow.destination, *tags[flow.destination])
        for source, destination, port in rules
    )
