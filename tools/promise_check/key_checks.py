"""R12: judges the handshakes that the check sent, and what it found on the nodes' disks."""

from collections.abc import Iterator

from .history import Violation
from .timeline import Timeline


def _list_keys(timeline: Timeline, node: str, time: float) -> list[str]:
    """Returns the keys of `node` in the last `node list` before `time`."""
    rows = [row for listing, row in timeline.iterate_rows(node) if listing.end <= time]
    return list(rows[-1]["public_keys"])


def check_handshakes(timeline: Timeline) -> Iterator[Violation]:
    """A node answers exactly the listed keys. Probes are sent only while no retirement is due."""
    for _, start, _, probe in timeline.observations["handshake"]:
        keys = probe["keys"]
        is_valid = all(key in _list_keys(timeline, node, start) for node, key in keys.items())
        if probe["is_answered"] != is_valid:
            verdict = "ignored valid keys" if is_valid else "answered a retired key"
            yield Violation("R12", f"{probe['responder']}: {verdict} at {start:.2f} s: {keys}")
    for _, start, _, restart in timeline.observations["retired_identity"]:
        if restart["is_forwarding"]:
            yield Violation("R12", f"{restart['node']}: leased on a retired key at {start:.2f} s")


def check_disks(timeline: Timeline) -> Iterator[Violation]:
    """A node's files hold its listed private keys, and none that is retired or another node's."""
    for _, start, _, scan in timeline.observations["disk"]:
        found, expected = scan["public_keys"], sorted(_list_keys(timeline, scan["node"], start))
        if found != expected:
            message = f"its disk has the private keys of {found}, expected {expected}"
            yield Violation("R12", f"{scan['node']} at {start:.2f} s: {message}")
    for _, start, _, search in timeline.observations["retired_key"]:
        if search["is_on_disk"]:
            yield Violation("R12", f"{search['node']}: a retired key is on disk at {start:.2f} s")
