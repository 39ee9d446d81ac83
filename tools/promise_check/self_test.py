"""Shows that each check can fail: it must reject a falsified copy of a history that passed."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import chain
from math import inf
from typing import Any

from . import (
    address_checks,
    control_checks,
    key_checks,
    propagation_checks,
    restart_checks,
    restore_checks,
    traffic_checks,
)
from .fleet import FLOWS, FORBIDDEN_PORT, NODES, PROXY_NODES, STABLE_PORT, VARIABLE_PORTS, Flow
from .history import (
    Call,
    Delivery,
    Dial,
    Fault,
    History,
    Leak,
    Misdelivery,
    Observation,
    Reset,
    Submission,
    Violation,
)
from .network import get_node_host
from .script import ROLLED_BACK_NODES
from .timeline import Timeline

Check = Callable[[Timeline], Iterator[Violation]]
STABLE_FLOW = FLOWS.index(Flow("n0", "n1", STABLE_PORT, "udp"))
FORBIDDEN_FLOW = FLOWS.index(Flow("n0", "n1", FORBIDDEN_PORT, "udp"))


def _edit_last_read(history: History, subject: str, edit: Callable[[Any], Any]) -> History:
    observations = list(history.observations)
    index = max(i for i, other in enumerate(observations) if other.subject == subject)
    observations[index] = observations[index]._replace(value=edit(observations[index].value))
    return replace(history, observations=observations)


def _edit_last_rows(history: History, subject: str, **values: object) -> History:
    return _edit_last_read(history, subject, lambda rows: [row | values for row in rows])


def _falsify_reads(history: History) -> Iterator[tuple[Check, str, History]]:
    checks, end = control_checks, history.end
    yield checks.check_durability, "P1", _edit_last_read(history, "changes", lambda rows: rows[:-1])
    yield checks.check_durability, "P1", _edit_last_rows(history, "changes", state="running")
    yield checks.check_durability, "P1", _edit_last_rows(history, "changes", enforced_unix_ms=1)
    yield checks.check_durability, "P1", replace(history, submissions=history.submissions * 2)
    stale, untagged = {"generation": 1}, {"tags": list[str]()}
    yield checks.check_generations, "P5", _edit_last_read(history, "n0", lambda s: s | stale)
    yield checks.check_atomicity, "P6", _edit_last_read(history, "n0", lambda s: s | untagged)
    queued = _edit_last_rows(history, "changes", state="queued")
    yield checks.check_queueing, "R9", queued
    yield checks.check_cut_offs, "P4", _edit_last_rows(history, "nodes", state="cut_off")
    yield checks.check_convergence, "P6", _edit_last_rows(history, "nodes", public_keys=["old"])
    yield checks.check_load, "run", replace(history, forbidden_sent_count=0)
    paused = replace(history, faults=[Fault("n1", "pause", 0, end + 1)])
    yield checks.check_retirement, "P4", paused
    # Every `node list` shows the first addresses and keys, and no node has caught up.
    first = next(read.value for read in history.observations if read.subject == "nodes")
    reads = [
        read._replace(value=[row | {"lag": 1} for row in first]) if read[0] == "nodes" else read
        for read in history.observations
    ]
    frozen = replace(history, observations=reads, faults=[Fault("n1", "pause", 0, 1)])
    yield checks.check_effects, "P6", frozen
    yield checks.check_recovery, "R18", frozen


def _falsify_traffic(history: History) -> Iterator[tuple[Check, str, History]]:
    checks, end, deliveries = traffic_checks, history.end, history.deliveries
    leak = [Delivery(FORBIDDEN_FLOW, end - 1, end, is_reply=False)]
    yield checks.check_isolation, "P2", replace(history, deliveries=leak)
    gap = [delivery for delivery in deliveries if not end - 4 < delivery.received < end - 1.9]
    yield checks.check_continuity, "P3", replace(history, deliveries=gap)
    silent = [delivery for delivery in deliveries if delivery.flow_index != STABLE_FLOW]
    yield checks.check_continuity, "P3", replace(history, deliveries=silent, faults=[])
    yield checks.check_resets, "P3", replace(history, resets=[Reset(STABLE_FLOW, end - 1, end)])
    faults = [Fault("controllers", "kill 3", 0, end)]
    yield checks.check_stopped_nodes, "R17", replace(history, faults=faults)
    # The script's fifth policy removes this flow. The read lists no pair, and predates its end.
    removal = Timeline(history).versions[5]
    start = removal.earliest_start
    read = Observation("open_flows", start, start, {"id": removal.change_id, "open_flows": []})
    flow_index = FLOWS.index(Flow(*ROLLED_BACK_NODES, VARIABLE_PORTS[0], "udp"))
    leak = [Delivery(flow_index, start + 1e-6, start + 2e-6, is_reply=False)]
    unlisted = replace(history, deliveries=leak, observations=[read, *history.observations])
    yield checks.check_open_flows, "R9", unlisted


def _falsify_addresses(history: History) -> Iterator[tuple[Check, str, History]]:
    checks, end, timeline = address_checks, history.end, Timeline(history)
    current = timeline.observations["n1"][-1].value["addresses"][0]
    dial = Dial("n0", "n1", current, end - 6, end - 5, None, "")
    yield checks.check_dials, "P4", replace(history, dials=[dial])
    yield checks.check_dials, "P2", replace(history, dials=[dial._replace(responder="clone")])
    # A full disk closes no range that the node had stored before.
    unanswered = dial._replace(start=end - 7, end=end - 2.5)
    faults = [Fault("disk", "n1", unanswered.start, end)]
    yield checks.check_dials, "P4", replace(history, dials=[unanswered], faults=faults)
    yield checks.check_leaks, "R27", replace(history, leaks=[Leak("n0", current, end - 0.001)])
    assignments = checks.list_assignments(timeline)
    owned = (address for address, rows in assignments.items() for it in rows if it.node == "n1")
    dial = dial._replace(
        address=next(
            it for it in owned if not checks.list_owners(assignments, dial._replace(address=it))
        ),
        responder="n1",
    )
    yield checks.check_dials, "R16", replace(history, dials=[dial])
    # The address is retired, and the proxy of n0 delays its refusal beyond the limit.
    late = dial._replace(start=end - 7, end=end - 1, responder=None)
    delayed = _edit_statuses(history, proxy=f"{get_node_host(PROXY_NODES[0])}:1")
    faults = [Fault("middlebox", "delay n0", late.start, end)]
    yield checks.check_dials, "R16", replace(delayed, dials=[late], faults=faults)
    stray = Misdelivery(STABLE_FLOW, end - 3, end - 2, end - 2, False, "n2")
    yield checks.check_misdeliveries, "R24", replace(history, misdeliveries=[stray])
    stray = stray._replace(flow_index=FORBIDDEN_FLOW)
    yield checks.check_misdeliveries, "P2", replace(history, misdeliveries=[stray])


def _falsify_restores(history: History) -> Iterator[tuple[Check, str, History]]:
    check = restore_checks.check_restores
    for restore in history.restores:
        yield check, "R21", replace(history, restores=[restore._replace(returned=inf)])
        yield check, "P2", replace(history, restores=[restore._replace(flow_index=STABLE_FLOW)])
        kept = [row for row in history.deliveries if abs(row.received - restore.restored) > 1]
        yield check, "P3", replace(history, deliveries=kept)


def _edit_read(history: History, read: Observation, **values: object) -> History:
    edited = read._replace(value=read.value | values)
    return replace(history, observations=[edited if r is read else r for r in history.observations])


def _falsify_keys(history: History) -> Iterator[tuple[Check, str, History]]:
    checks, reads = key_checks, Timeline(history).observations
    for read in reads["handshake"]:
        is_answered = not read.value["is_answered"]
        yield checks.check_handshakes, "R12", _edit_read(history, read, is_answered=is_answered)
    for read in reads["retired_identity"]:
        yield checks.check_handshakes, "R12", _edit_read(history, read, is_forwarding=True)
    for read in reads["retired_key"]:
        yield checks.check_disks, "R12", _edit_read(history, read, is_on_disk=True)
    for read in reads["disk"][-1:]:
        for keys in [], [*read.value["public_keys"], *reads["disk"][0].value["public_keys"]]:
            yield checks.check_disks, "R12", _edit_read(history, read, public_keys=keys)


def _falsify_restarts(history: History) -> Iterator[tuple[Check, str, History]]:
    """Falsifies the first restart, which is the script's: on an old disk, without a majority."""
    checks, timeline = restart_checks, Timeline(history)
    node, time, generation, earliest_lease = checks.list_restarts(timeline)[0]
    statuses = [read for read in timeline.observations[node] if read.start > time]
    # This fails the self-test if no status was read while the majority was down.
    unleased = _edit_read(history, statuses[0], stop_reason=None, generation=generation)
    yield checks.check_restart_statuses, "R19", unleased
    stale = _edit_read(history, statuses[-1], generation=generation - 1)
    yield checks.check_restart_statuses, "R19", stale
    for flow, sent in (
        (Flow(node, "n0", STABLE_PORT, "udp"), earliest_lease - 1),
        (Flow(node, ROLLED_BACK_NODES[1], VARIABLE_PORTS[0], "udp"), earliest_lease + 1),
    ):
        leak = [Delivery(FLOWS.index(flow), sent, sent + 0.01, is_reply=False)]
        yield checks.check_restart_traffic, "R19", replace(history, deliveries=leak)


def _edit_statuses(history: History, **values: object) -> History:
    reads = [
        read._replace(value=read.value | values) if read.subject in NODES else read
        for read in history.observations
    ]
    return replace(history, observations=reads)


def _falsify_propagation(history: History) -> Iterator[tuple[Check, str, History]]:
    checks, timeline = propagation_checks, Timeline(history)
    # The script's third policy meets each behavior of the middlebox, and a full disk.
    generation, start = timeline.versions[3].generation, timeline.started[timeline.versions[3][0]]
    for fault in [fault for fault in history.faults if fault.target == "middlebox"][:1]:
        statuses = timeline.observations[fault.kind.split()[-1]]
        read = next(it for it in statuses if it.start > start + checks.PROPAGATION_TIMEOUT_SECONDS)
        yield checks.check_removals, "R30", _edit_read(history, read, generation=generation - 1)
    yield checks.check_enforcement, "P5", _edit_statuses(history, generation=generation - 1)
    yield checks.check_fault_coverage, "run", _edit_statuses(history, peers=[])
    yield checks.check_fault_coverage, "run", _edit_statuses(history, proxy=None)
    yield checks.check_fault_coverage, "run", _edit_statuses(history, error=None)
    # Every node takes its new address at once, and then only after a revert that nothing undoes.
    staged_ids = [it.change_id for it in history.submissions if "--staged" in it.arguments]
    plan = next(
        it.value for it in timeline.observations["address_map"] if it.value["id"] in staged_ids
    )
    switched = _edit_statuses(history, addresses=[plan["addresses"]["n0"]])
    for verbs in [], ["advance", "revert"]:
        steps = [*((verb, 0.0) for verb in verbs), ("advance", history.end)]
        calls = [
            Call(["change", verb, str(plan["id"]), "--all"], t, t, 0, None, "") for verb, t in steps
        ]
        yield checks.check_stages, "R26", replace(switched, calls=calls)
    proxy, change_id = PROXY_NODES[0], timeline.versions[1].change_id
    revocation = Submission("revocation", 0, 0, change_id, [proxy], [], {}, "")
    behind = _edit_statuses(history, proxy=f"{get_node_host(proxy)}:1")
    yield (
        checks.check_revoked_proxies,
        "R30",
        replace(behind, submissions=[*history.submissions, revocation]),
    )


def find_undetected_falsifications(history: History) -> Iterator[Violation]:
    cases = chain(
        *(
            falsify(history.truncate_before_restore())
            for falsify in (
                _falsify_reads,
                _falsify_traffic,
                _falsify_addresses,
                _falsify_restarts,
                _falsify_propagation,
            )
        ),
        _falsify_keys(history),
        _falsify_restores(history),
    )
    for check, promise, falsified in cases:
        if not any(violation.promise == promise for violation in check(Timeline(falsified))):
            yield Violation("self-test", f"{check.__name__} missed a violation of {promise}")
