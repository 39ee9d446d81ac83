"""Judges what the applications sent and received."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from .fleet import FLOWS, SHORT_LEASE_NODE, SHORT_LEASE_SECONDS
from .history import Dial, Violation
from .timeline import Timeline

MAX_GAP_SECONDS = 2
# A flow must start within this time. It covers one stream timeout and the next connection.
START_TIMEOUT_SECONDS = 7


def check_isolation(timeline: Timeline) -> Iterator[Violation]:
    """P2 and P5: a delivery needs a rule set in force, and none older than either end reported."""
    for flow_index, sent, received, _ in timeline.history.deliveries:
        flow, versions = FLOWS[flow_index], timeline.list_versions(sent, received)
        allowing = [index for index, version in enumerate(versions) if version.verdicts[flow_index]]
        if not allowing:
            yield Violation("P2", f"{flow}: forbidden, but sent at {sent:.2f} s and delivered")
        elif allowing[-1] + 1 < len(versions):
            denied_from = versions[allowing[-1] + 1].generation
            for node in flow[:2]:
                if timeline.get_reported_generation(str(node), sent) >= denied_from:
                    message = f"passed at {sent:.2f} s, after {node} had reported {denied_from}"
                    yield Violation("P5", f"{flow}: {message}")


def check_stopped_nodes(timeline: Timeline) -> Iterator[Violation]:
    """R8 and R17: nothing passes a node that is revoked or whose lease has ended."""
    faults, windows = timeline.history.faults, []
    for request in timeline.history.submissions:
        if request.kind == "revocation" and request.change_id is not None:
            node = request.arguments[-1]
            ends = [f.end for f in faults if f[:2] == (node, "replace") and f.end > request.start]
            start = timeline.ended.get(request.change_id, inf)
            windows.append(("R8", node, start, min(ends, default=inf)))
    for start, end in timeline.list_majority_losses():
        windows.append(("R17", SHORT_LEASE_NODE, start + SHORT_LEASE_SECONDS, end))
    windows = [window for window in windows if window[2] < window[3]]
    for flow_index, sent, received, _ in timeline.history.deliveries:
        for rule, node, start, end in windows:
            if start < sent and received < end and node in FLOWS[flow_index][:2]:
                message = f"passed at {sent:.2f} s, although {node} had to stop at {start:.2f} s"
                yield Violation(rule, f"{FLOWS[flow_index]}: {message}")


def list_reply_times(timeline: Timeline) -> dict[int, list[float]]:
    times: dict[int, list[float]] = defaultdict(list)
    for delivery in timeline.history.deliveries:
        if delivery.is_reply:
            times[delivery.flow_index].append(delivery.received)
    return times


def is_required(timeline: Timeline, flow_index: int, start: float, end: float) -> bool:
    """Whether the flow stays allowed, between unimpaired nodes, from `start` to `end`."""
    flow = FLOWS[flow_index]
    return not timeline.is_impaired(
        (flow.source, flow.destination), start, end
    ) and timeline.is_always_allowed(flow_index, start, end)


def check_continuity(timeline: Timeline) -> Iterator[Violation]:
    """P3: a working flow has no long gap, whatever the controllers do, and any other one starts."""
    reply_times, end = list_reply_times(timeline), timeline.history.end
    for flow_index, flow in enumerate(FLOWS):
        for previous, following in pairwise([0, *reply_times[flow_index], end]):
            if following - previous <= MAX_GAP_SECONDS:
                continue
            gap = f"{flow}: no reply from {previous:.2f} s to {following:.2f} s"
            if previous and is_required(timeline, flow_index, previous, previous + MAX_GAP_SECONDS):
                yield Violation("P3", gap)
                continue
            for start in range(int(previous) + 1, int(following) - START_TIMEOUT_SECONDS + 1):
                window = (start, start + START_TIMEOUT_SECONDS)
                if not timeline.has_outage(*window) and is_required(timeline, flow_index, *window):
                    yield Violation("P3", f"{gap}, although it had to work from {start} s")
                    break


def check_resets(timeline: Timeline) -> Iterator[Violation]:
    """P3 and R16: only a fault or a rule change ends a TCP connection."""
    for flow_index, last_sent, time in timeline.history.resets:
        if is_required(timeline, flow_index, last_sent, time):
            yield Violation("P3", f"{FLOWS[flow_index]}: reset at {time:.2f} s")


def check_dials(timeline: Timeline) -> Iterator[Violation]:
    """P4, R14 and R16: a valid address reaches its owner, and a retired one fails at once."""
    retired = find_retirements(timeline)
    for dial in timeline.history.dials:
        description = f"{dial.source} -> {dial.address} ({dial.destination}) at {dial.start:.2f} s"
        if dial.responder not in (None, dial.destination):
            yield Violation("P2", f"{description}: {dial.responder} answered")
        elif timeline.is_impaired((dial.source, dial.destination), dial.start - 1, dial.end):
            continue
        elif dial.start > retired.get(dial.address, inf):
            if dial.responder is not None:
                yield Violation("R16", f"{description}: connected to a retired address")
            elif dial.end - dial.start > MAX_GAP_SECONDS and not timeline.has_outage(*dial[3:5]):
                yield Violation("R16", f"{description}: slow refusal of a retired address")
        elif dial.responder is None and _is_address_valid(timeline, dial):
            yield Violation("P4", f"{description}: a valid address failed with {dial.error}")


def find_retirements(timeline: Timeline) -> dict[str, float]:
    """Returns when each address was first known to be unlisted, with its renumber ended."""
    renumbers = [request for request in timeline.history.submissions if request.kind == "renumber"]
    retired: dict[str, float] = {}
    for before, after in pairwise(timeline.observations["nodes"]):
        old, new = ({a for row in rows.value for a in row["addresses"]} for rows in (before, after))
        ends = [
            timeline.ended.get(request.change_id, inf)
            for request in renumbers
            if request.change_id is not None and request.start < before.end
        ]
        retired |= dict.fromkeys(old - new, max([after.end, *ends]))
    return retired


def _is_address_valid(timeline: Timeline, dial: Dial) -> bool:
    """Whether the source knew the address before the dial, and the API still listed it after."""
    earlier = [status for status in timeline.observations[dial.source] if status.end < dial.start]
    later = (row for rows, row in timeline.iterate_rows(dial.destination) if rows.start > dial.end)
    return (
        bool(earlier)
        and any(dial.address in peer["addresses"] for peer in earlier[-1].value["peers"])
        and dial.address in next(later, {"addresses": []})["addresses"]
    )
