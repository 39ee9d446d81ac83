"""What a run records. Times are seconds on one monotonic clock, since the run began."""

import json
import time
from dataclasses import dataclass, field, fields, replace
from math import inf
from pathlib import Path
from typing import Any, NamedTuple, get_args, get_type_hints

from .fleet import Rule

FORMAT_VERSION = 3
_ORIGIN = time.monotonic()


def get_time() -> float:
    return time.monotonic() - _ORIGIN


class Violation(NamedTuple):
    promise: str
    message: str


class Call(NamedTuple):
    """One invocation of the command line. `output` is its parsed JSON, or None."""

    arguments: list[str]
    start: float
    end: float
    exit_status: int
    output: Any
    error: str


class Submission(NamedTuple):
    """A request for a change. `change_id` is None unless the reply said that it was saved."""

    kind: str
    start: float
    end: float
    change_id: int | None
    arguments: list[str]
    rules: list[Rule]
    retags: dict[str, list[str]]
    marker: str

    def get_deadline(self) -> float:
        """Returns the earliest time at which its `--deadline` expires, or `inf` without one."""
        for argument in self.arguments:
            if argument.startswith("--deadline="):
                return self.start + float(argument.removeprefix("--deadline=").removesuffix("s"))
        return inf


class Observation(NamedTuple):
    """A successful read. `subject` is `changes`, `nodes`, `policy`, `open_flows`, `address_map`,
    a node's name for its status, or a probe of keys: `handshake`, `disk`, `retired_key` or
    `retired_identity`."""

    subject: str
    start: float
    end: float
    value: Any


class Delivery(NamedTuple):
    """A payload that arrived. `flow_index` is an index into FLOWS."""

    flow_index: int
    sent: float
    received: float
    is_reply: bool


class Misdelivery(NamedTuple):
    """A payload that reached another node than the one that its sender looked up at `resolved`."""

    flow_index: int
    resolved: float
    sent: float
    received: float
    is_reply: bool
    receiver: str


class Reset(NamedTuple):
    """A TCP stream that the mesh ended. Its last echoed payload was sent at `last_sent`."""

    flow_index: int
    last_sent: float
    time: float


class Dial(NamedTuple):
    """A new TCP connection to an address. `responder` is the node that answered, if any."""

    source: str
    destination: str
    address: str
    start: float
    end: float
    responder: str | None
    error: str
    # The source port, if it is that of an open connection.
    reused_port: int = 0


class Fault(NamedTuple):
    """`target` is a node's name, `controller` for some controllers, `controllers` for all, or
    one that excuses nothing: `clone` for a second copy of the node `kind`, `disk` for its full
    disk, and `middlebox` for hostile proxies, whose `kind` is a behavior and a node."""

    target: str
    kind: str
    start: float
    end: float


class Leak(NamedTuple):
    """A packet from `node` to `address` that reached the default gateway, outside any tunnel."""

    node: str
    address: str
    time: float


class Restore(NamedTuple):
    """`change_id` is the first rule change afterwards. The ends of the flow `flow_index`, which
    only the lost history allows, could not reach the new controllers until `returned`."""

    start: float
    restored: float
    rejoined: float
    returned: float
    change_id: int | None
    flow_index: int


class Stall(NamedTuple):
    """An interval in which this program's event loop did not run. It excuses nothing."""

    start: float
    end: float


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    submissions: list[Submission] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    misdeliveries: list[Misdelivery] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    resets: list[Reset] = field(default_factory=list)
    dials: list[Dial] = field(default_factory=list)
    leaks: list[Leak] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    # Violations that need no analysis, such as a corrupt payload or a process that exits.
    violations: list[Violation] = field(default_factory=list)
    forbidden_sent_count: int = 0
    # Until then, no UDP flow with a `--tun` end sends.
    kernel_datagrams_start: float = inf
    # The end of the random changes and faults, and of their convergence. The restore follows it.
    end: float = 0.0

    def truncate_before_restore(self) -> "History":
        return replace(
            self,
            submissions=[row for row in self.submissions if row.end <= self.end],
            observations=[row for row in self.observations if row.end <= self.end],
            deliveries=[row for row in self.deliveries if row.received <= self.end],
            resets=[row for row in self.resets if row.time <= self.end],
            dials=[row for row in self.dials if row.end <= self.end],
        )

    def save(self, path: Path) -> None:
        path.write_text(json.dumps({"version": FORMAT_VERSION, **vars(self)}))

    @classmethod
    def load(cls, path: Path) -> "History":
        document = json.loads(path.read_text())
        if document.pop("version") != FORMAT_VERSION:
            raise ValueError(f"{path} is not a history of format version {FORMAT_VERSION}")
        annotations = get_type_hints(cls)
        for name in (member.name for member in fields(cls)):
            for row_type in get_args(annotations[name]):
                document[name] = [row_type(*row) for row in document[name]]
        return cls(**document)
