"""Judges the replies of the operator commands and of `ceview status`."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from .cluster import FINAL_STATES
from .fleet import FLOWS, NODES, ONE_WAY_PORT, SHORT_LEASE_NODE, STABLE_PAIRS
from .history import Submission, Violation
from .timeline import Timeline

STATES = ("queued", "running", "enforced", *FINAL_STATES)
# With healthy controllers, a node is live and current this long after its fault ends.
RECOVERY_TIMEOUT_SECONDS = 10


def check_durability(timeline: Timeline) -> Iterator[Violation]:
    """P1 and R1: each later read has every saved change once, in order, and nothing else."""
    history, listings = timeline.history, timeline.observations["changes"]
    for call in history.calls:
        if call.exit_status not in (0, 1):
            yield Violation("P1", f"no definite answer to {call.arguments}: {call.error}")
    saved = [request for request in history.submissions if request.change_id is not None]
    for listing in listings:
        kinds = {change["id"]: change["kind"] for change in listing.value}
        for request in saved:
            if request.end < listing.start and kinds.get(request.change_id) != request.kind:
                yield Violation("P1", f"change {request.change_id}: lost at {listing.start:.2f} s")
    for before, after in pairwise(listings):
        if len(after.value) < len(before.value):
            yield Violation("P1", f"change list: lost a change at {after.start:.2f} s")
        for old, new in zip(before.value, after.value, strict=False):
            # A change that completes past a silent node gets its `enforced` time later.
            enforced = {"enforced_unix_ms": old["enforced_unix_ms"] or new["enforced_unix_ms"]}
            if old | enforced != new and (
                old["state"] in FINAL_STATES
                or STATES.index(old["state"]) > STATES.index(new["state"])
                or any(old[key] != new[key] for key in ("id", "description", "saved_unix_ms"))
            ):
                yield Violation("P1", f"change {old['id']}: went from {old} to {new}")
    saved_ids = [request.change_id for request in saved]
    for change in timeline.changes.values():
        # A replacement token revokes the old node by itself, and a resync can rotate its keys.
        is_automatic = change["kind"] == "revocation" or "after a resync" in change["description"]
        if not is_automatic and saved_ids.count(change["id"]) != 1:
            yield Violation("P1", f"change {change['id']}: not the result of exactly one request")
    generations = [version.generation for version in timeline.versions]
    if generations != sorted(generations):
        yield Violation("P1", f"rule changes started out of order, at generations {generations}")
    for read in timeline.observations["policy"]:
        newest = [request for request in saved if request.marker and request.end < read.start][-1]
        if read.value["id"] != newest.change_id or not read.value["text"].startswith(newest.marker):
            yield Violation("P1", f"policy get: missed change {newest.change_id}")


def check_queueing(timeline: Timeline) -> Iterator[Violation]:
    """R9: only both ends of a removed flow hold the queue, and --overlap releases it."""
    arguments = {request.change_id: request.arguments for request in timeline.history.submissions}
    for listing in timeline.observations["changes"]:
        changes = [change for change in listing.value if change["kind"] == "policy"]
        queued = [change["id"] for change in changes if change["state"] == "queued"]
        if queued and (
            not any(change["state"] in ("running", "enforced") for change in changes)
            or any("--overlap" in arguments.get(change_id, []) for change_id in queued)
        ):
            yield Violation("R9", f"change {min(queued)}: queued at {listing.start:.2f} s")
    # The newest started change awaits the ends of its own removed flows and of all earlier ones.
    intervals: dict[int, tuple[float, float]] = {}
    for listing in timeline.observations["changes"]:
        changes = [change for change in listing.value if change["kind"] == "policy"]
        started = [change["id"] for change in changes if change["generation"] is not None]
        queued = [change["id"] for change in changes if change["state"] == "queued"]
        if not (started and queued):
            continue
        start, previous_end = intervals.get(min(queued), (listing.end, listing.end))
        intervals[min(queued)] = (start, listing.start)
        for read in timeline.observations["open_flows"]:
            if (
                read.value["id"] == max(started)
                and start < read.start
                and previous_end <= read.end < listing.start
                and read.value["stragglers"]["total_count"] < 2
            ):
                message = f"queued without an open flow at {read.start:.2f} s"
                yield Violation("R9", f"change {min(queued)}: {message}")


def check_generations(timeline: Timeline) -> Iterator[Violation]:
    """P5, R4 and R19: a node never forwards below a generation that was reported for it."""
    for node in NODES:
        for _, start, _, status in timeline.observations[node]:
            reported = timeline.get_reported_generation(node, start)
            expected = max(reported, status["persisted_generation"])
            if status["stop_reason"] is None and status["generation"] < expected:
                message = f"forwards at {start:.2f} s on {status['generation']}, below {expected}"
                yield Violation("P5", f"{node}: {message}")


def check_atomicity(timeline: Timeline) -> Iterator[Violation]:
    """P6 and R7: a node has the tags of its generation, and no address has two owners."""
    for node in NODES:
        for _, start, _, status in timeline.observations[node]:
            version = [v for v in timeline.versions if v.generation <= status["generation"]][-1]
            if status["stop_reason"] is None and set(status["tags"]) != set(version.tags[node]):
                message = f"tags {status['tags']} at {start:.2f} s, expected {version.tags[node]}"
                yield Violation("P6", f"{node}: {message}")
    for listing in timeline.observations["nodes"]:
        addresses = [address for row in listing.value for address in row["addresses"]]
        if len(addresses) != len(set(addresses)):
            yield Violation("P6", f"node list: an address has two owners at {listing.start:.2f} s")


def check_retirement(timeline: Timeline) -> Iterator[Violation]:
    """P4, R12 and R15: a node that is down, not cut off, keeps its own and its peers' values."""
    for fault in timeline.history.faults:
        if fault.target not in NODES or fault.kind in ("revoke", "replace"):
            continue
        listings = [
            {row["name"]: row for row in listing.value}
            for listing in timeline.observations["nodes"]
            if fault.start + 0.1 < listing.start and listing.end < fault.end
        ]
        listings = [rows for rows in listings if rows[fault.target]["state"] in ("live", "offline")]
        peers = [peer for node, peer in STABLE_PAIRS if node == fault.target]
        peers = [peer for peer in peers if not timeline.is_impaired((peer,), *fault[2:])]
        for peer in [fault.target, *peers] if listings else []:
            for key in ("addresses", "public_keys"):
                first, last = listings[0][peer][key], listings[-1][peer][key]
                # An abort may retire a range that the node never switched to.
                own = listings[0][fault.target][key][0]
                if any(
                    it.is_aborted
                    and it.addresses.get(peer) == first[0]
                    and it.addresses.get(fault.target) != own
                    for it in timeline.renumbers
                ):
                    continue
                # The node went down before the peer's switch from `first[0]`.
                if first[0] not in last:
                    message = f"retired {first[0]} while {fault.target} was down and not cut off"
                    yield Violation("P4", f"{peer}: {message}, before {fault.end:.2f} s")


def check_cut_offs(timeline: Timeline) -> Iterator[Violation]:
    """P4 and R18: a cut-off needs a fault, and an expired deadline, an expired lease or a loss."""
    deadlines = [
        (request.get_deadline(), request.change_id)
        for request in timeline.history.submissions
        if request.change_id is not None
    ]
    for node in NODES:
        for (before, old), (after, new) in pairwise(timeline.iterate_rows(node)):
            if old["state"] == "cut_off" or new["state"] != "cut_off":
                continue
            overdue_kinds = {
                timeline.changes[change_id]["kind"]
                for deadline, change_id in deadlines
                if deadline < after.end and timeline.ended.get(change_id, after.end) > before.start
            }
            if not any(
                fault.start < after.end
                and before.start < fault.end
                and (
                    # Only a rotation needs the disk (R4).
                    (
                        overdue_kinds & {"key_rotation"}
                        if fault.kind == "full_disk"
                        else overdue_kinds
                    )
                    or node == SHORT_LEASE_NODE
                    or fault.kind in ("old_disk", "confirm_down")
                )
                for fault in timeline.impairments[node]
            ):
                yield Violation("P4", f"{node}: cut off without a cause at {after.end:.2f} s")


def check_recovery(timeline: Timeline) -> Iterator[Violation]:
    """R18 and R19: a node that returns becomes live and current by itself."""
    for node in NODES:
        faults = [f for f in timeline.history.faults if f.target == node or f[:2] == ("disk", node)]
        for impairment in timeline.impairments[node]:
            end = min(impairment.end, timeline.history.end)
            for start in range(int(impairment.start), int(end) - RECOVERY_TIMEOUT_SECONDS):
                window_end = start + RECOVERY_TIMEOUT_SECONDS
                is_faulty = any(f.start < window_end and start < f.end for f in faults)
                if not is_faulty and not timeline.has_outage(start, window_end):
                    yield Violation("R18", f"{node}: not current from {start} s to {end:.2f} s")
                    break


def check_convergence(timeline: Timeline) -> Iterator[Violation]:
    """P6 and R2: at the end, every change is applied whole, and all nodes agree with the API."""
    for change in timeline.changes.values():
        if change["state"] not in FINAL_STATES:
            yield Violation("P6", f"change {change['id']}: still {change['state']} at the end")
    rows = {row["name"]: row for row in timeline.observations["nodes"][-1].value}
    for node in NODES:
        row, status = rows[node], timeline.observations[node][-1].value
        if row["state"] != "live" or len(row["addresses"]) != 1 or len(row["public_keys"]) != 1:
            yield Violation("P6", f"{node}: ended as {row}")
        for view in (status, *status["peers"]):
            if any(view[key] != rows[view["name"]][key] for key in ("addresses", "public_keys")):
                yield Violation("P6", f"{node}: ended with another view of {view['name']}")


def check_effects(timeline: Timeline) -> Iterator[Violation]:
    """P6: a complete renumber or rotation leaves no old value on a member that it selected."""
    listings = timeline.observations["nodes"]
    for request in timeline.history.submissions:
        change = timeline.changes.get(request.change_id or 0)
        if change is None or change["state"] != "complete":
            continue
        before = [listing for listing in listings if listing.end < request.start][-1]
        after = next((rows for rows in listings if rows.start > timeline.ended[change["id"]]), None)
        old_rows = {row["name"]: row for row in before.value}
        last_rows = {row["name"]: row for row in listings[-1].value}
        for row in after.value if after else []:
            # A node that was cut off replaces its key after its resync, in a change of its own.
            if request.kind == "key_rotation" and any(
                before.start <= listing.start <= timeline.ended[change["id"]]
                and other["state"] == "cut_off"
                for listing, other in timeline.iterate_rows(row["name"])
            ):
                row = last_rows[row["name"]]
            if row["state"] in ("live", "offline") and _has_old_value(
                timeline, request, old_rows[row["name"]], row
            ):
                yield Violation("P6", f"{row['name']}: missed by complete change {change['id']}")


def _has_old_value(timeline: Timeline, request: Submission, before: Any, after: Any) -> bool:
    arguments = request.arguments
    if request.kind == "renumber":
        # A later renumber may already have started.
        plans = [it.addresses for it in timeline.renumbers if it.start >= request.start]
        planned = {plan.get(after["name"], before["addresses"][0]) for plan in plans}
        return not planned.issuperset(after["addresses"])
    selections = ["--all", f"--node={after['name']}", *(f"--tag={t[4:]}" for t in after["tags"])]
    return (
        arguments[0] == "key"
        and arguments[2] in selections
        and before["public_keys"][0] in after["public_keys"]
    )


def check_load(timeline: Timeline) -> Iterator[Violation]:
    """A run that did not exercise the promises does not pass."""
    completed = {c["kind"] for c in timeline.changes.values() if c["state"] in FINAL_STATES}
    flows = {FLOWS[delivery.flow_index] for delivery in timeline.history.deliveries}
    for name, is_present in {
        "each kind of change": completed >= {"policy", "renumber", "key_rotation"},
        "TCP and UDP deliveries": {flow.protocol for flow in flows} == {"tcp", "udp"},
        "forbidden probes": timeline.history.forbidden_sent_count > 0,
        "one-way deliveries": ONE_WAY_PORT in {flow.port for flow in flows},
        "faults": bool(timeline.history.faults),
    }.items():
        if not is_present:
            yield Violation("run", f"the history lacks {name}")
