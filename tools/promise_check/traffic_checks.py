"""Judges what the applications sent and received."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from .fleet import FLOWS, ONE_WAY_PORT, PAIRS, SHORT_LEASE_NODE, SHORT_LEASE_SECONDS
from .history import Violation
from .timeline import Timeline

MAX_GAP_SECONDS = 2
# A flow must start within this time. It covers one stream timeout and the next connection.
START_TIMEOUT_SECONDS = 7


def check_isolation(timeline: Timeline) -> Iterator[Violation]:
    """P2 and R9: a delivery needs a rule set in force, and none older than either end reported."""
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
                    yield Violation("P2", f"{flow}: {message}")


def check_open_flows(timeline: Timeline) -> Iterator[Violation]:
    """R9: an `enforced` change names each pair on which a flow that it denies still passes."""
    unlisted_since: dict[tuple[int, str, str], float] = {}
    for read in timeline.observations["open_flows"]:
        listed = {(row["source"], row["destination"]) for row in read.value["open_flows"]}
        listed = {(source.split("~")[0], other.split("~")[0]) for source, other in listed}
        for source, destination in set(PAIRS) - listed:
            unlisted_since.setdefault((read.value["id"], source, destination), read.end)
    for flow_index, sent, received, _ in timeline.history.deliveries:
        flow, versions = FLOWS[flow_index], timeline.list_versions(sent, received)
        for version in reversed(versions):
            if version.verdicts[flow_index]:
                break
            if unlisted_since.get((version.change_id, *flow[:2]), inf) < sent:
                message = f"passed at {sent:.2f} s, unlisted by change {version.change_id}"
                yield Violation("R9", f"{flow}: {message}")


def check_stopped_nodes(timeline: Timeline) -> Iterator[Violation]:
    """R8 and R17: nothing passes a node that is revoked or whose lease has ended."""
    windows = [("R8", *revocation) for revocation in timeline.list_revocations()]
    for start, end in timeline.list_majority_losses():
        windows.append(("R17", SHORT_LEASE_NODE, start + SHORT_LEASE_SECONDS, end))
    windows = [window for window in windows if window[2] < window[3]]
    for flow_index, sent, received, _ in timeline.history.deliveries:
        for rule, node, start, end in windows:
            if start < sent and received < end and node in FLOWS[flow_index][:2]:
                message = f"passed at {sent:.2f} s, although {node} had to stop at {start:.2f} s"
                yield Violation(rule, f"{FLOWS[flow_index]}: {message}")


def list_success_times(timeline: Timeline) -> dict[int, list[float]]:
    """Returns when each flow had a reply, or a delivery if it has no replies."""
    times: dict[int, list[float]] = defaultdict(list)
    for delivery in timeline.history.deliveries:
        if delivery.is_reply or FLOWS[delivery.flow_index].port == ONE_WAY_PORT:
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
    success_times, end = list_success_times(timeline), timeline.history.end
    for flow_index, flow in enumerate(FLOWS):
        is_late = flow.protocol == "udp" and flow.has_kernel_end()
        first_sent = timeline.history.kernel_datagrams_start if is_late else 0
        for previous, following in pairwise([first_sent, *success_times[flow_index], end]):
            if following - previous <= MAX_GAP_SECONDS:
                continue
            gap = f"{flow}: silent from {previous:.2f} s to {following:.2f} s"
            limit = previous + MAX_GAP_SECONDS
            if previous > first_sent and is_required(timeline, flow_index, previous, limit):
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
