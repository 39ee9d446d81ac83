"""R19: a restarted node forwards nothing until it has a new lease and is current."""

from collections.abc import Iterator
from typing import NamedTuple

from .fleet import FLOWS, NODES
from .history import Violation
from .timeline import Timeline


class Restart(NamedTuple):
    """Any later grant follows `generation`, and none is possible before `earliest_lease`."""

    node: str
    time: float
    generation: int
    earliest_lease: float


def list_restarts(timeline: Timeline) -> list[Restart]:
    restarts = []
    for node, kind, _, time in timeline.history.faults:
        if node in NODES and kind in ("kill", "terminate", "old_disk", "confirm_down", "replace"):
            generation = max(timeline.get_reported_generation(other, time) for other in NODES)
            ends = [end for start, end in timeline.list_majority_losses() if start < time]
            restarts.append(Restart(node, time, generation, max([time, *ends])))
    return restarts


def check_restart_statuses(timeline: Timeline) -> Iterator[Violation]:
    for node, time, generation, earliest_lease in list_restarts(timeline):
        for _, start, end, status in timeline.observations[node]:
            if start < time or status["stop_reason"] is not None:
                continue
            prefix = f"{node}: restarted at {time:.2f} s, and forwards at {start:.2f} s"
            if end < earliest_lease:
                yield Violation("R19", f"{prefix} without a majority")
            if status["generation"] < generation:
                yield Violation("R19", f"{prefix} on {status['generation']}, below {generation}")


def check_restart_traffic(timeline: Timeline) -> Iterator[Violation]:
    """Also a flow that P2 would allow, because the change that removes it is still open."""
    for node, time, generation, earliest_lease in list_restarts(timeline):
        oldest = max(
            i for i, other in enumerate(timeline.versions) if other.generation <= generation
        )
        versions = timeline.versions[oldest:]
        for flow_index, sent, received, _ in timeline.history.deliveries:
            if sent < time or node not in FLOWS[flow_index][:2]:
                continue
            if received < earliest_lease:
                cause = "had no lease"
            elif not any(v.verdicts[flow_index] and v.earliest_start <= received for v in versions):
                cause = f"had to be at generation {generation}, which denies it"
            else:
                continue
            yield Violation(
                "R19", f"{FLOWS[flow_index]}: passed at {sent:.2f} s, but {node} {cause}"
            )
