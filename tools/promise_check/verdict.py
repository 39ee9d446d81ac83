"""Runs every check on a history, and summarizes what the run covered."""

from collections import Counter
from itertools import pairwise
from math import inf

from . import control_checks, key_checks, restart_checks, traffic_checks
from .history import History, Violation
from .timeline import Timeline

CHECKS = (
    control_checks.check_durability,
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
    traffic_checks.check_dials,
    key_checks.check_handshakes,
    key_checks.check_disks,
    restart_checks.check_restart_statuses,
    restart_checks.check_restart_traffic,
)


def find_violations(history: History) -> list[Violation]:
    if any(violation.promise == "run" for violation in history.violations):
        return history.violations  # The run was abandoned, so its fault log is incomplete.
    timeline = Timeline(history)
    return history.violations + [violation for check in CHECKS for violation in check(timeline)]


def summarize_run(history: History) -> str:
    timeline = Timeline(history)
    gaps = [
        following - previous
        for flow_index, times in traffic_checks.list_reply_times(timeline).items()
        for previous, following in pairwise(times)
        if following - previous > 0.2
        and traffic_checks.is_required(timeline, flow_index, previous, following)
    ]
    retired = traffic_checks.find_retirements(timeline)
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
        "restarts": len(restart_checks.list_restarts(timeline)),
        "handshakes": len(timeline.observations["handshake"]),
        "disk_scans": len(timeline.observations["disk"]),
        "deliveries": len(history.deliveries),
        "forbidden_sent": history.forbidden_sent_count,
        "dials": len(history.dials),
        "retired_dials": sum(dial.start > retired.get(dial.address, inf) for dial in history.dials),
        "max_gap_ms": round(1000 * max(gaps, default=0.2)),
        "max_stall_ms": round(
            1000 * max((end - start for start, end in history.stalls), default=0)
        ),
    }
    return " ".join(f"{name}={count}" for name, count in counts.items())
