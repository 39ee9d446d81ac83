"""Judges how soon a change reaches the nodes, whatever their proxies and disks do."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf
from typing import NamedTuple

from .fleet import FLOWS, NODES, RELAYED_NODE, STABLE_PAIRS, get_fixed_tags
from .history import Fault, Observation, Violation
from .network import get_node_host
from .timeline import Timeline, Version, has_overlap

PROPAGATION_TIMEOUT_SECONDS = 5


class Removal(NamedTuple):
    """A rule change that had started by `start`, and denies a flow of `node`."""

    node: str
    start: float
    generation: float


def list_removals(timeline: Timeline) -> list[Removal]:
    """Omits those for which the node or the controllers had a fault. No other fault counts."""
    removals = []
    for before, after in pairwise(timeline.versions):
        start = timeline.started.get(after.change_id, inf)
        verdicts = zip(FLOWS, before.verdicts, after.verdicts, strict=True)
        flows = [flow for flow, was_allowed, is_allowed in verdicts if was_allowed > is_allowed]
        for node in NODES:
            if any(node in flow[:2] for flow in flows) and _is_reachable(timeline, node, start):
                removals.append(Removal(node, start, after.generation))
    return removals


def _is_reachable(timeline: Timeline, node: str, start: float) -> bool:
    window = start, start + PROPAGATION_TIMEOUT_SECONDS
    return not timeline.is_impaired((node,), *window) and not timeline.has_outage(*window)


def _list_statuses(timeline: Timeline, node: str, start: float, end: float) -> list[Observation]:
    return [read for read in timeline.observations[node] if start < read.start and read.end < end]


def _get_proxy_host(status: Observation) -> str:
    return str(status.value.get("proxy") or "").partition(":")[0]


def check_removals(timeline: Timeline) -> Iterator[Violation]:
    """R3, R4 and R30: neither a proxy nor a full disk keeps a removal from a node."""
    for node, start, generation in list_removals(timeline):
        statuses = _list_statuses(timeline, node, start + PROPAGATION_TIMEOUT_SECONDS, inf)
        stale = [
            read
            for read in statuses
            if read.value["generation"] < generation and read.value["stop_reason"] is None
        ]
        if stale:
            message = f"lacks generation {generation} of {start:.2f} s at {stale[-1].start:.2f} s"
            yield Violation("R30", f"{node}: {message}, proxy={_get_proxy_host(stale[0]) or None}")


def check_enforcement(timeline: Timeline) -> Iterator[Violation]:
    """P5 and R5: once a rule change is reported as enforced, only a node's own fault excuses its
    lack. No fault of a controller, a proxy or a disk does."""
    enforced_at: dict[int, float] = {}
    for listing in timeline.observations["changes"]:
        for change in listing.value:
            if change["enforced_unix_ms"] is not None:
                enforced_at.setdefault(change["id"], listing.end)
    for before, after in pairwise(timeline.versions):
        verdicts = zip(FLOWS, before.verdicts, after.verdicts, strict=True)
        # The ends of another pair may not be peered, and then a retag affects only one of them.
        pairs = {flow[:2] for flow, old, new in verdicts if old != new} & set(STABLE_PAIRS)
        # A revocation has ended the peerings of its node, so no later change affects them.
        revoked = _list_revoked_nodes(timeline, after)
        for node in sorted({node for pair in pairs if revoked.isdisjoint(pair) for node in pair}):
            start = enforced_at.get(after.change_id, inf)
            for _, time, end, status in _list_statuses(timeline, node, start, inf):
                if status["generation"] >= after.generation:
                    break
                if status["stop_reason"] is None and not timeline.is_impaired(
                    (node,), after.earliest_start, end
                ):
                    message = f"lacks change {after.change_id} at {time:.2f} s"
                    yield Violation("P5", f"{node}: {message}, enforced at {start:.2f} s")


def _list_revoked_nodes(timeline: Timeline, version: Version) -> set[str]:
    """Returns the nodes that were revoked before `version`, and not yet replaced."""
    return {
        request.arguments[-1]
        for request in timeline.history.submissions
        if request.kind == "revocation"
        and request.change_id is not None
        and timeline.changes[request.change_id]["generation"] < version.generation
        and not any(
            fault[:2] == (request.arguments[-1], "replace")
            and request.start < fault.end < version.earliest_start
            for fault in timeline.history.faults
        )
    }


def check_revoked_proxies(timeline: Timeline) -> Iterator[Violation]:
    """R30: a node does not stay behind a revoked proxy."""
    for proxy, start, end in timeline.list_revocations():
        for node in NODES:
            for read in _list_statuses(timeline, node, start + PROPAGATION_TIMEOUT_SECONDS, end):
                is_behind = _get_proxy_host(read) == get_node_host(proxy)
                if is_behind and _is_reachable(timeline, node, start):
                    yield Violation("R30", f"{node}: uses revoked {proxy} at {read.start:.2f} s")


def check_stages(timeline: Timeline) -> Iterator[Violation]:
    """R26: a node uses its new address only after an advance, and not for long after a revert."""
    for node, change_id, start, end in list_staged_intervals(timeline):
        plans = (read.value for read in timeline.observations["address_map"])
        address = next(plan["addresses"].get(node) for plan in plans if plan["id"] == change_id)
        for _, time, _, status in _list_statuses(timeline, node, start, end):
            is_started = status["generation"] >= (timeline.changes[change_id]["generation"] or inf)
            if is_started and status["stop_reason"] is None and status["addresses"][0] == address:
                yield Violation("R26", f"{node}: uses {address} at {time:.2f} s, but is staged")


def list_staged_intervals(timeline: Timeline) -> Iterator[tuple[str, int, float, float]]:
    """Yields when each node had to be on its old address, with the ID of the staged renumber."""
    for request in timeline.history.submissions:
        if "--staged" not in request.arguments or request.change_id is None:
            continue
        calls = [
            it for it in timeline.history.calls if it.arguments[2:3] == [str(request.change_id)]
        ]
        for node in NODES:
            selections = {"--all", f"--node={node}", f"--tag={get_fixed_tags(node)[0][4:]}"}
            start = request.start
            for call in (call for call in calls if selections & set(call.arguments)):
                if call.arguments[1] == "advance":
                    yield node, request.change_id, start, call.start
                    start = inf
                elif call.exit_status == 0 and _is_reachable(timeline, node, call.end):
                    start = min(start, call.end + PROPAGATION_TIMEOUT_SECONDS)


def list_proxy_faults(timeline: Timeline, node: str, start: float, end: float) -> list[Fault]:
    """Returns the faults, from `start` to `end`, of the proxies that `node` used at the time."""
    faults = []
    for fault in timeline.history.faults:
        if has_overlap([fault], start, end):
            statuses = _list_statuses(timeline, node, 0, max(fault.start, start))[-1:]
            statuses += _list_statuses(timeline, node, max(fault.start, start), min(fault.end, end))
            for host in filter(None, map(_get_proxy_host, statuses)):
                is_hostile = fault.target == "middlebox" and fault.kind.endswith(node)
                if is_hostile or (fault.target in NODES and host == get_node_host(fault.target)):
                    faults.append(fault)
    return faults


def count_proxy_fault_removals(timeline: Timeline) -> int:
    """Counts the judged removals that found their node behind a faulty proxy."""
    removals = list_removals(timeline)
    return sum(bool(list_proxy_faults(timeline, node, time, time)) for node, time, _ in removals)


def check_fault_coverage(timeline: Timeline) -> Iterator[Violation]:
    """A run in which no node used a proxy or a relay, or no write failed, does not pass."""
    peers = [peer for read in timeline.observations[RELAYED_NODE] for peer in read.value["peers"]]
    if not any(peer["has_session"] and peer["is_relayed"] for peer in peers):
        yield Violation("run", "the history lacks a relayed tunnel")
    if count_proxy_fault_removals(timeline) == 0:
        yield Violation("run", "the history lacks a removal for a node behind a faulty proxy")
    if not any(
        read.value["error"] and read.value["generation"] > read.value["persisted_generation"]
        for target, node, start, end in timeline.history.faults
        if target == "disk"
        for read in _list_statuses(timeline, node, start, end)
    ):
        yield Violation("run", "the history lacks a node that enforces what it failed to store")
