"""Runs every check on a history, and summarizes what the run covered."""

from collections import Counter
from itertools import pairwise

from . import (
    address_checks,
    control_checks,
    key_checks,
    propagation_checks,
    restart_checks,
    restore_checks,
    traffic_checks,
)
from .history import History, Violation
from .timeline import Timeline

CHECKS = (
    control_checks.check_durability,
    control_checks.check_queueing,
    control_checks.check_generations,
    control_checks.check_atomicity,
    control_checks.check_retirement,
    control_checks.check_cut_offs,
    control_checks.check_recovery,
    control_checks.check_convergence,
    control_checks.check_effects,
    control_checks.check_load,
    traffic_checks.check_isolation,
    traffic_checks.check_stopped_nodes,
    traffic_checks.check_continuity,
    traffic_checks.check_resets,
    traffic_checks.check_open_flows,
    propagation_checks.check_removals,
    propagation_checks.check_enforcement,
    propagation_checks.check_revoked_proxies,
    propagation_checks.check_stages,
    propagation_checks.check_fault_coverage,
    address_checks.check_dials,
    address_checks.check_misdeliveries,
    address_checks.check_leaks,
    key_checks.check_handshakes,
    restart_checks.check_restart_statuses,
    restart_checks.check_restart_traffic,
)
# These also see what follows the restore.
FINAL_CHECKS = (
    restore_checks.check_restores,
    control_checks.check_convergence,
    key_checks.check_disks,
)


def find_violations(history: History) -> list[Violation]:
    if not history.end:
        return history.violations  # The run was abandoned, so its fault log is incomplete.
    violations = list(history.violations)
    final_checks = FINAL_CHECKS if history.restores else ()
    for part, checks in (history.truncate_before_restore(), CHECKS), (history, final_checks):
        timeline = Timeline(part)
        violations += [violation for check in checks for violation in check(timeline)]
    return violations


def summarize_run(history: History) -> str:
    if not history.end:
        return "(abandoned)"
    timeline = Timeline(history.truncate_before_restore())
    gaps = [
        following - previous
        for flow_index, times in traffic_checks.list_success_times(timeline).items()
        for previous, following in pairwise(times)
        if following - previous > 0.2
        and traffic_checks.is_required(timeline, flow_index, previous, following)
    ]
    assignments = address_checks.list_assignments(timeline)
    counts = {
        "changes": len(timeline.changes),
        "aborted": Counter(change["state"] for change in timeline.changes.values())["aborted"],
        "faults": len(history.faults),
        "cut_offs": sum(
            event["kind"] == "node_cut_off"
            for call in history.calls
            if call.arguments[0] == "events"
            for event in call.output or []
        ),
        "proxy_fault_removals": propagation_checks.count_proxy_fault_removals(timeline),
        "reverts": sum(it.arguments[1] == "revert" and it.exit_status == 0 for it in history.calls),
        "restarts": len(restart_checks.list_restarts(timeline)),
        "handshakes": len(timeline.observations["handshake"]),
        "deliveries": len(history.deliveries),
        "forbidden_sent": history.forbidden_sent_count,
        "dials": len(history.dials),
        "retired_dials": sum(not address_checks.list_owners(assignments, d) for d in history.dials),
        "reused_ports": sum(bool(dial.reused_port and dial.responder) for dial in history.dials),
        "returned_addresses": sum(
            len(rows) > len({it.node for it in rows}) for rows in assignments.values()
        ),
        "reassigned_addresses": sum(
            len({it.node for it in rows}) > 1 for rows in assignments.values()
        ),
        "open_flow_lists": sum(
            bool(read.value["open_flows"]) for read in timeline.observations["open_flows"]
        ),
        "max_gap_ms": round(1000 * max(gaps, default=0.2)),
        "max_stall_ms": round(
            1000 * max((end - start for start, end in history.stalls), default=0)
        ),
    }
    return " ".join(f"{name}={count}" for name, count in counts.items())
