"""Judges who answers at an address, when renumbers give addresses back and to other nodes."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf
from typing import NamedTuple

from .fleet import FLOWS, TUN_NODES
from .history import Dial, Observation, Violation
from .propagation_checks import PROPAGATION_TIMEOUT_SECONDS, list_proxy_faults
from .timeline import WRITE_RETRY_SECONDS, Timeline
from .traffic import SOCKET_TIMEOUT_SECONDS
from .traffic_checks import MAX_GAP_SECONDS, is_required


class Assignment(NamedTuple):
    """`node` did not have the address before `start`, and had lost it by `end`."""

    node: str
    start: float
    end: float


def list_assignments(timeline: Timeline) -> dict[str, list[Assignment]]:
    """Returns the assignments of each address, from the first `node list` and the address maps."""
    assignments: dict[str, list[Assignment]] = defaultdict(list)
    for row in timeline.observations["nodes"][0].value:
        node, address, start = row["name"], row["addresses"][0], -inf
        for renumber in timeline.renumbers:
            new_address = renumber.addresses.get(node, address)
            if renumber.is_aborted:
                assignments[new_address].append(Assignment(node, renumber.start, renumber.end))
            elif new_address != address:
                assignments[address].append(Assignment(node, start, renumber.end))
                address, start = new_address, renumber.start
        assignments[address].append(Assignment(node, start, inf))
    return assignments


def list_owners(assignments: dict[str, list[Assignment]], dial: Dial) -> list[str]:
    candidates = assignments[dial.address]
    return [node for node, start, end in candidates if start < dial.end and dial.start < end]


def check_dials(timeline: Timeline) -> Iterator[Violation]:
    """P4, R14, R16 and R24: a valid address reaches its owner, and a retired one fails at once."""
    assignments = list_assignments(timeline)
    for dial in timeline.history.dials:
        description = f"{dial.source} -> {dial.address} ({dial.destination}) at {dial.start:.2f} s"
        owners = list_owners(assignments, dial)
        past_owners = [it.node for it in assignments[dial.address] if it.start < dial.end]
        if dial.responder not in (None, *past_owners):
            yield Violation("P2", f"{description}: {dial.responder} answered")
        elif timeline.is_impaired(
            (dial.source, *past_owners), dial.start - 1, dial.end
        ) or _is_range_closed(timeline, dial):
            continue
        elif dial.responder != dial.destination and _is_address_valid(timeline, dial):
            yield Violation("P4", f"{description}: valid, but got {dial.responder or dial.error}")
        elif dial.end - dial.start > SOCKET_TIMEOUT_SECONDS and _is_address_valid(timeline, dial):
            yield Violation("P4", f"{description}: valid, but answered at {dial.end:.2f} s")
        elif dial.responder == dial.source and dial.source in TUN_NODES:
            continue  # A retired address stays on its interface while a flow uses it.
        elif dial.responder not in (None, *owners):
            yield Violation("R16", f"{description}: {dial.responder} answers a retired address")
        elif not owners and _is_refusal_late(timeline, dial):
            yield Violation("R16", f"{description}: slow refusal of a retired address")


def _is_range_closed(timeline: Timeline, dial: Dial) -> bool:
    """R27: in a closed range the source refuses a flow, and the destination does not answer."""
    is_refused = dial.error.startswith("PermissionError")
    is_unanswered = dial.responder in (None, dial.destination) and (
        dial.end - dial.start > SOCKET_TIMEOUT_SECONDS
    )
    return any(
        (node == dial.source if is_refused else is_unanswered and node == dial.destination)
        and dial.address == renumber.addresses.get(dial.destination)
        and max(disk.start, renumber.start) < dial.end
        and dial.start < disk.end + WRITE_RETRY_SECONDS
        for node, renumber, disk in timeline.closed_ranges
    )


def _has_address_in_range(status: Observation, address: str) -> bool:
    """Whether the node of `status` has an address in the /24 of `address`."""
    prefix = address.rpartition(".")[0] + "."
    return any(it.startswith(prefix) for it in status.value["addresses"])


def _is_route_pending(timeline: Timeline, node: str, address: str, time: float) -> bool:
    """R27: a `--tun` node's status shows a new range before its kernel has the route. The route
    must exist once the node has acknowledged that generation, and after MAX_GAP_SECONDS."""
    return node in TUN_NODES and any(
        after.end < time < after.end + MAX_GAP_SECONDS
        and _has_address_in_range(after, address)
        and not _has_address_in_range(before, address)
        and all(
            row["generation"] < after.value["generation"]
            for listing, row in timeline.iterate_rows(node)
            if listing.end < time
        )
        for before, after in pairwise(timeline.observations[node])
    )


def _is_refusal_late(timeline: Timeline, dial: Dial) -> bool:
    """A node asks a controller about an address that it does not remember."""
    duration = dial.end - dial.start
    if duration <= MAX_GAP_SECONDS:
        return False
    if timeline.has_outage(dial.start, dial.end):
        return duration > PROPAGATION_TIMEOUT_SECONDS and _has_left_range(timeline, dial)
    is_proxy_faulty = list_proxy_faults(timeline, dial.source, dial.start, dial.end)
    return duration > PROPAGATION_TIMEOUT_SECONDS or not is_proxy_faulty


def _has_left_range(timeline: Timeline, dial: Dial) -> bool:
    """Whether the source had an address in the dialed /24 before, and none during the dial. It then
    needs no controller for the refusal."""
    reads = [
        (status.end < dial.start, _has_address_in_range(status, dial.address))
        for status in timeline.observations[dial.source]
        if status.start < dial.end
    ]
    earlier = [is_in_range for is_earlier, is_in_range in reads if is_earlier]
    return any(earlier) and not any(is_in_range for _, is_in_range in reads[len(earlier) - 1 :])


def _is_address_valid(timeline: Timeline, dial: Dial) -> bool:
    """Whether both ends knew the address before the dial, and the API still listed it after."""
    known_keys = []
    for node in dial.source, dial.destination:
        earlier = [
            status.value for status in timeline.observations[node] if status.end < dial.start
        ]
        views = [earlier[-1], *earlier[-1]["peers"]] if earlier else []
        views = [
            v for v in views if v["name"] == dial.destination and dial.address in v["addresses"]
        ]
        if not views:
            return False
        # Only a controller can tell the source that the destination has resynced.
        if any(view.get("is_cut_off") for view in views) and any(
            start < dial.end and dial.start < end for start, end in timeline.list_majority_losses()
        ):
            return False
        known_keys.append({key for view in views for key in view["public_keys"]})
    if _is_route_pending(timeline, dial.source, dial.address, dial.start):
        return False
    # A replacement keeps the name and the address, but is another node, which the source must know.
    replacements = (it for it in timeline.history.faults if it[:2] == (dial.destination, "replace"))
    if known_keys[0].isdisjoint(known_keys[1]) and any(
        it.end < dial.start < it.end + PROPAGATION_TIMEOUT_SECONDS for it in replacements
    ):
        return False
    for listing, row in timeline.iterate_rows(dial.destination):
        if listing.start > dial.end:
            # The address may have been retired, and assigned again since.
            return dial.address in row["addresses"] and not any(
                dial.start < it.start < listing.end
                and it.addresses.get(dial.destination) == dial.address
                for it in timeline.renumbers
            )
    return False


def check_misdeliveries(timeline: Timeline) -> Iterator[Violation]:
    """R24: an open flow keeps its peer. Only one that a fault or a rule has ended can start again
    toward the next owner of its address, and then under the rules for that node."""
    for flow_index, resolved, sent, received, is_reply, receiver in timeline.history.misdeliveries:
        flow = FLOWS[flow_index]
        description = f"{flow}: {receiver} received a payload at {received:.2f} s"
        if is_reply or is_required(timeline, flow_index, resolved, received):
            yield Violation("R24", description)
        elif receiver != flow.source:
            actual = flow._replace(destination=receiver)
            versions = timeline.list_versions(sent, received)
            if not any(version.verdicts[FLOWS.index(actual)] for version in versions):
                yield Violation("P2", f"{description}, which its rules deny")


def check_leaks(timeline: Timeline) -> Iterator[Violation]:
    """R27: before the release, no packet leaves for an address that its sender has ever known."""
    known_since: dict[tuple[str, str], float] = {}
    for node in TUN_NODES:
        for _, _, end, status in timeline.observations[node]:
            for view in (status, *status["peers"]):
                for address in view["addresses"]:
                    known_since.setdefault((node, address), end)
    for node, address, time in timeline.history.leaks:
        is_known = known_since.get((node, address), inf) < time < timeline.history.end
        if is_known and not _is_route_pending(timeline, node, address, time):
            yield Violation("R27", f"{node}: sent to {address} in clear text at {time:.2f} s")
