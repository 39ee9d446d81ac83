"""R21: judges the part of a history that follows `end`. A restore reuses IDs and generations."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from .fleet import (
    FLOWS,
    FORBIDDEN_PORT,
    LOST_KEY_NODES,
    RELAYED_NODE,
    SHORT_LEASE_NODE,
    STABLE_PAIRS,
    STABLE_PORTS,
)
from .history import Violation
from .timeline import Timeline
from .traffic_checks import MAX_GAP_SECONDS, START_TIMEOUT_SECONDS, list_success_times


def check_restores(timeline: Timeline) -> Iterator[Violation]:
    """Nothing is complete while a node runs the lost history, and common flows keep working."""
    history, times = timeline.history, list_success_times(timeline)
    listings = timeline.observations["changes"]
    for start, restored, rejoined, returned, change_id, flow_index in history.restores:
        completions = (
            listing.end
            for listing in listings
            for change in listing.value
            if listing.start > restored
            and (change["id"], change["state"]) == (change_id, "complete")
        )
        completed = next(completions, inf)
        if completed < returned:
            yield Violation("R21", f"change {change_id}: complete while two nodes were away")
        if not any(restored < time < returned for time in times[flow_index]):
            yield Violation("run", f"{FLOWS[flow_index]} did not outlive the restore")
        for delivery in history.deliveries:
            flow = FLOWS[delivery.flow_index]
            is_removed = delivery.flow_index == flow_index and delivery.sent > completed
            if is_removed or flow.port == FORBIDDEN_PORT:
                yield Violation("P2", f"{flow}: passed at {delivery.sent:.2f} s, after the restore")
        for index, flow in enumerate(FLOWS):
            ends = flow.source, flow.destination
            if flow.port in STABLE_PORTS and ends in STABLE_PAIRS and SHORT_LEASE_NODE not in ends:
                later = [start, *(time for time in times[index] if time > start), listings[-1].end]
                for previous, following in pairwise(later):
                    # The restored cluster learns a newer key only when its owner rejoins.
                    if previous > start and any(end in LOST_KEY_NODES for end in ends):
                        previous = max(previous, rejoined)
                    # Without any controller there is no relay.
                    if RELAYED_NODE in ends:
                        previous = max(previous, rejoined + START_TIMEOUT_SECONDS - MAX_GAP_SECONDS)
                    if following - previous > MAX_GAP_SECONDS:
                        gap = f"from {previous:.2f} s to {following:.2f} s"
                        yield Violation("P3", f"{flow}: silent {gap}, around the restore")
