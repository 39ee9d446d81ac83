"""Bounds, derived from a history, on which rules were in force and which nodes were impaired."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf
from typing import Any, NamedTuple

from .cluster import FINAL_STATES
from .fleet import (
    FLOWS,
    NODES,
    RELAYED_NODE,
    SHORT_LEASE_NODE,
    SHORT_LEASE_SECONDS,
    TUN_NODES,
    get_fixed_tags,
    is_allowed,
)
from .history import Fault, History, Observation

# Until this long after a controller fault, first contact and lease renewals may still fail.
FAILOVER_SECONDS = 6
# A node has repeated a failed write this long after its disk has space again.
WRITE_RETRY_SECONDS = 2


class Version(NamedTuple):
    """A rule set with its tags. It started after `earliest_start`, and no older one is in force
    after `exclusive_from`."""

    change_id: int
    generation: float
    earliest_start: float
    exclusive_from: float
    tags: dict[str, list[str]]
    verdicts: list[bool]


class Renumber(NamedTuple):
    """It was requested at `start`, and had ended by `end`. `addresses` has each new one."""

    start: float
    end: float
    is_aborted: bool
    addresses: dict[str, str]
    generation: float
    deadline: float


class ClosedRange(NamedTuple):
    """R27: the `--tun` node may lack the range of `renumber` on its full disk. It then sends
    nothing to that range, not even a reply."""

    node: str
    renumber: Renumber
    disk_fault: Fault


class Timeline:
    def __init__(self, history: History) -> None:
        self.history = history
        # Each subject has one reader, so its observations are in order.
        self.observations: dict[str, list[Observation]] = defaultdict(list)
        for observation in history.observations:
            self.observations[observation.subject].append(observation)
        self.changes: dict[int, Any] = {}
        self.started: dict[int, float] = {}
        self.ended: dict[int, float] = {}
        self._last_queued: dict[int, float] = {}
        self._index_changes()
        self.versions = self._build_versions()
        self.renumbers = list(self._iterate_renumbers())
        self.closed_ranges = list(self._iterate_closed_ranges())
        self._reports = {node: self._list_reported_generations(node) for node in NODES}
        self.outages = [fault for fault in history.faults if fault.target.startswith("controller")]
        self.impairments = {node: self._list_impairments(node) for node in NODES}

    def _index_changes(self) -> None:
        for observation in self.observations["changes"]:
            for change in observation.value:
                self.changes[change["id"]] = change
                if change["state"] == "queued":
                    self._last_queued[change["id"]] = observation.start
                elif change["generation"] is not None:
                    self.started.setdefault(change["id"], observation.end)
                if change["state"] in FINAL_STATES:
                    self.ended.setdefault(change["id"], observation.end)

    def _build_versions(self) -> list[Version]:
        tags = {node: get_fixed_tags(node) for node in NODES}
        versions = [Version(0, 0, -inf, -inf, tags, [False] * len(FLOWS))]
        requests = [request for request in self.history.submissions if request.kind == "policy"]
        for request in requests:
            change = self.changes.get(request.change_id or 0)
            if change is None or change["state"] == "aborted":
                continue
            # R9: a change waits for the earlier ones, unless it or a later one has --overlap.
            started = self.started.get(change["id"], inf)
            if not any(
                "--overlap" in other.arguments and request.start <= other.start < started
                for other in requests
            ):
                exclusive_from = min(started, versions[-1].exclusive_from)
                versions[-1] = versions[-1]._replace(exclusive_from=exclusive_from)
            tags = tags | request.retags
            version = Version(
                change["id"],
                change["generation"] or inf,
                max(request.start, self._last_queued.get(change["id"], 0)),
                self.ended.get(change["id"], inf),
                tags,
                [is_allowed(flow, request.rules, tags) for flow in FLOWS],
            )
            versions.append(version)
        return versions

    def _iterate_renumbers(self) -> Iterator[Renumber]:
        requests = {request.change_id: request for request in self.history.submissions}
        for read in self.observations["address_map"]:
            change_id = read.value["id"]
            change, request = self.changes.get(change_id, {}), requests[change_id]
            yield Renumber(
                request.start,
                self.ended.get(change_id, inf),
                change.get("state") == "aborted",
                read.value["addresses"],
                change.get("generation") or inf,
                request.get_deadline(),
            )

    def _iterate_closed_ranges(self) -> Iterator[ClosedRange]:
        for fault in self.history.faults:
            if fault.target == "disk" and (node := fault.kind) in TUN_NODES:
                statuses = [it.value for it in self.observations[node] if it.end < fault.start]
                stored_generation = statuses[-1]["persisted_generation"] if statuses else 0
                for renumber in self.renumbers:
                    if renumber.start < fault.end and renumber.generation > stored_generation:
                        yield ClosedRange(node, renumber, fault)

    def iterate_rows(self, node: str) -> Iterator[tuple[Observation, Any]]:
        """Yields the row of `node` in each `node list`."""
        for observation in self.observations["nodes"]:
            yield from ((observation, row) for row in observation.value if row["name"] == node)

    def _list_reported_generations(self, node: str) -> list[tuple[float, int]]:
        """Returns the running maximum of what the API and the agent reported, by time."""
        reports = [(listing.end, row["generation"]) for listing, row in self.iterate_rows(node)]
        reports += [(status.end, status.value["generation"]) for status in self.observations[node]]
        maxima = [(-inf, 0)]
        for time, generation in sorted(reports):
            maxima.append((time, max(generation, maxima[-1][1])))
        return maxima

    def get_reported_generation(self, node: str, time: float) -> int:
        reports = self._reports[node]
        return reports[bisect_right(reports, (time, inf)) - 1][1]

    def list_versions(self, start: float, end: float) -> list[Version]:
        """Returns the versions that may have been in force at some time from `start` to `end`."""
        oldest = max(
            i for i, version in enumerate(self.versions) if version.exclusive_from <= start
        )
        return [version for version in self.versions[oldest:] if version.earliest_start <= end]

    def is_always_allowed(self, flow_index: int, start: float, end: float) -> bool:
        return all(version.verdicts[flow_index] for version in self.list_versions(start, end))

    def _list_impairments(self, node: str) -> list[Fault]:
        """Extends each fault of `node` until it has recovered, which check_recovery bounds."""
        faults = [fault for fault in self.history.faults if fault.target == node]
        faults += self._iterate_full_disk_cut_offs(node)
        faults += self._iterate_forced_switches(node)
        if node == SHORT_LEASE_NODE:
            faults += self.outages
        if node == RELAYED_NODE:
            # Its home and its standby relay may both be among the failed controllers.
            faults += [fault for fault in self.outages if not fault.kind.endswith(" 1")]
        return [fault._replace(end=self.find_recovery(node, fault.end)) for fault in faults]

    def _iterate_full_disk_cut_offs(self, node: str) -> Iterator[Fault]:
        """R4: keys need the disk, so it impairs a node once a rotation has cut it off."""
        disks = [fault for fault in self.history.faults if fault[:2] == ("disk", node)]
        rotations = [it for it in self.history.submissions if it.kind == "key_rotation"]
        for (before, old), (after, new) in pairwise(self.iterate_rows(node)):
            if (
                old["state"] != "cut_off"
                and new["state"] == "cut_off"
                and any(
                    it.start < after.end and before.start < self.ended.get(it.change_id or 0, 0)
                    for it in rotations
                )
            ):
                for disk in disks:
                    if disk.start < after.end and before.start < disk.end + WRITE_RETRY_SECONDS:
                        yield Fault(node, "full_disk", before.start, max(disk.end, after.end))

    def _iterate_forced_switches(self, node: str) -> Iterator[Fault]:
        """R27: a deadline, and nothing else, switches a node to a range that is closed to it."""
        for closed_node, renumber, disk in self.closed_ranges:
            if closed_node == node:
                new_address = [renumber.addresses.get(node)]
                for (before, old), (after, new) in pairwise(self.iterate_rows(node)):
                    is_switch = old["addresses"][:1] != new_address == new["addresses"][:1]
                    if is_switch and renumber.deadline < after.end and before.start < disk.end:
                        yield Fault(node, "full_disk", before.start, max(disk.end, after.end))

    def list_revocations(self) -> list[tuple[str, float, float]]:
        """Returns each revoked node, from the end of its revocation until its replacement."""
        faults, revocations = self.history.faults, []
        for request in self.history.submissions:
            if request.kind == "revocation" and request.change_id is not None:
                node = request.arguments[-1]
                ends = [
                    f.end for f in faults if f[:2] == (node, "replace") and f.end > request.start
                ]
                start = self.ended.get(request.change_id, inf)
                revocations.append((node, start, min(ends, default=inf)))
        return revocations

    def find_recovery(self, node: str, time: float) -> float:
        """Returns when, after `time`, the API and then the agent first called `node` current."""
        for listing, row in self.iterate_rows(node):
            if listing.start > time and row["state"] == "live" and row["lag"] == 0:
                for status in self.observations[node]:
                    if status.start > listing.end and _has_fresh_lease(status, time):
                        return status.end
        return inf

    def is_impaired(self, nodes: tuple[str, ...], start: float, end: float) -> bool:
        return any(has_overlap(self.impairments[node], start, end) for node in nodes)

    def list_majority_losses(self) -> list[tuple[float, float]]:
        """Returns the intervals in which no lease can be granted."""
        # The signals take effect, and replies in flight arrive, well within this margin.
        return [(f.start + 0.5, f.end) for f in self.outages if not f.kind.endswith(" 1")]

    def has_outage(self, start: float, end: float) -> bool:
        return has_overlap(self.outages, start - FAILOVER_SECONDS, end)


def _has_fresh_lease(status: Observation, time: float) -> bool:
    """Whether the node forwards, and has renewed its lease since `time` if that is a short one."""
    remaining: float = (status.value["lease_remaining_ms"] or 0) / 1000
    is_forwarding = status.value["stop_reason"] is None
    return is_forwarding and status.end + remaining > time + SHORT_LEASE_SECONDS


def has_overlap(faults: list[Fault], start: float, end: float) -> bool:
    return any(fault.start <= end and start <= fault.end for fault in faults)
