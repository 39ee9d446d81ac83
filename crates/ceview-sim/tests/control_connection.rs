//! Scripted faults of the control connection (R29, R30), in virtual time.

use std::time::Duration;

use anyhow::{Context, Result};
use ceview_model::Capability;
use ceview_model::control::PeerTarget;
use ceview_model::encoding::Encoding;
use ceview_rollout::{Action, EventKind, NodeState, Settings};
use ceview_sim::simulation::{Flow, HeldMessages, Machine, ProxyFault, Simulation, Tampering};
use ceview_sim::{Grant, Operation, RuleChange};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

fn start_mesh(node_count: usize, configure: impl Fn(&mut Machine)) -> Result<Simulation> {
    let mut simulation = Simulation::new(1, node_count, &Settings::default())?;
    simulation.machines.iter_mut().for_each(configure);
    simulation.converge(MINUTE)?;
    simulation.run_for(10 * SECOND)?;
    Ok(simulation)
}

fn are_all_live(simulation: &Simulation) -> bool {
    (0..simulation.machines.len())
        .all(|slot| simulation.get_node_state(slot) == Some(NodeState::Live))
}

/// Changes the rules of every node, and waits until each has acknowledged that.
fn enforce_rule_change(simulation: &mut Simulation, timeout: Duration) -> Result<()> {
    simulation
        .operate(Operation::ChangeRules(RuleChange::from_grants([Grant::allow_all(1)])), None)?;
    let generation = simulation.mesh().head().generation;
    simulation.run_until(timeout, |it| {
        it.mesh().iter_nodes().all(|node| it.mesh().get_acked(node.id()) >= generation)
    })
}

/// Replaces 8,000 rules of every node until the backlog has `min_byte_count`, and returns its size.
fn create_backlog(simulation: &mut Simulation, min_byte_count: usize) -> Result<usize> {
    let node_id = simulation.machines[0].get_view().expect("the node is enrolled").local.id;
    let count_bytes =
        |it: &Simulation| Encoding::V2.encode(&it.mesh().build_view(node_id).rules).len();
    let mut byte_count = 0;
    for (step, first_port) in (2..8).flat_map(|step| [(step, 1000), (step, 1001)]) {
        let grants = (0..8000).map(|index| Grant::allow_all(first_port + step * index));
        let change = RuleChange::from_grants(Vec::from_iter(grants));
        byte_count += count_bytes(simulation);
        simulation.operate(Operation::ChangeRules(change), None)?;
        byte_count += count_bytes(simulation);
        if byte_count >= min_byte_count {
            return Ok(byte_count);
        }
    }
    anyhow::bail!("byte_count={byte_count} is below min_byte_count={min_byte_count}")
}

fn has_no_backlog(simulation: &Simulation) -> bool {
    simulation.mesh().iter_nodes().all(|node| simulation.mesh().count_backlog(node.id()) == 0)
}

#[test]
fn node_that_defers_a_rule_change_leaves_a_silent_controller_within_two_seconds() -> Result<()> {
    let mut simulation = start_mesh(2, |_| {})?;
    simulation.flows.push(Flow::new(0, 1, 1));
    enforce_rule_change(&mut simulation, SECOND)?;
    simulation.converge(MINUTE)?;
    // The node gets the idle drop of a peering in use, and a rule change, and then nothing more.
    simulation.idle_peering(0, 1, None);
    let head = simulation.mesh().head();
    simulation.run_until(SECOND, |it| it.mesh().head() != head)?;
    simulation.machines[0].uplink_blocked_until_ms = u64::MAX;
    simulation.machines[1].uplink_blocked_until_ms = u64::MAX;
    simulation.run_for(SECOND / 4)?;
    let grants = [Grant::allow_all(1), Grant::allow_all(2)];
    simulation.operate(Operation::ChangeRules(RuleChange::from_grants(grants)), None)?;
    let generation = simulation.mesh().head().generation;
    simulation.run_for(SECOND / 4)?;
    let has_applied =
        |it: &Simulation| it.machines[0].get_view().unwrap().head.generation >= generation;
    assert!(!has_applied(&simulation), "the node has deferred nothing");
    let index = simulation.machines[0].get_replica_index().unwrap();
    simulation.machines[0].replica_blocked_until_ms[index] = u64::MAX;
    simulation.machines[0].uplink_blocked_until_ms = 0;
    simulation.run_until(2 * SECOND, has_applied)
}

#[test]
fn new_metered_node_leaves_a_controller_that_is_lost_before_the_first_view() -> Result<()> {
    for step_count in 0.. {
        let mut simulation = Simulation::new(1, 1, &Settings::default())?;
        simulation.machines[0].is_metered = true;
        // Four bytes arrive in each step, so the loss hits each message of the admission.
        simulation.machines[0].attachment.downlink_bytes_per_second = Some(160);
        simulation.run_until(SECOND, |it| it.machines[0].get_replica_index().is_some())?;
        simulation.run_for(Duration::from_millis(simulation.step_ms * step_count))?;
        let machine = &mut simulation.machines[0];
        if machine.get_view().is_some() {
            assert!(step_count > 10, "step_count={step_count}");
            break;
        }
        let index = machine.get_replica_index().unwrap();
        machine.replica_blocked_until_ms[index] = u64::MAX;
        machine.attachment.downlink_bytes_per_second = None;
        simulation
            .run_until(9 * SECOND, |it| it.machines[0].get_view().is_some())
            .with_context(|| format!("step_count={step_count}"))?;
    }
    Ok(())
}

#[test]
fn metered_nodes_return_within_seconds_of_a_majority() -> Result<()> {
    for outage in [12 * SECOND, 150 * SECOND, 30 * MINUTE] {
        let mut simulation = start_mesh(5, |machine| machine.is_metered = true)?;
        let until_ms = simulation.now_ms() + 100_000;
        simulation.machines.iter_mut().for_each(|machine| machine.block_control(until_ms));
        simulation.run_for(94 * SECOND)?;
        simulation.stop_controllers(outage.as_millis() as u64);
        simulation.run_for(outage)?;
        assert!(!are_all_live(&simulation));
        simulation.run_until(2 * SECOND, are_all_live)?;
    }
    Ok(())
}

#[test]
fn metered_nodes_leave_a_failed_controller_within_two_seconds() -> Result<()> {
    let faults: [fn(&mut Simulation, usize); 3] = [
        |simulation, index| simulation.pause_replica(index, 60_000),
        |simulation, index| simulation.isolate_replica(index, 60_000),
        |simulation, index| simulation.crash_replica(index, 60_000).unwrap(),
    ];
    for (inject_fault, is_behind_nat) in faults.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut simulation = start_mesh(4, |machine| {
            (machine.is_metered, machine.attachment.is_behind_nat) = (true, is_behind_nat)
        })?;
        let index = simulation.machines[0].get_replica_index().unwrap();
        inject_fault(&mut simulation, index);
        enforce_rule_change(&mut simulation, 2 * SECOND)?;
    }
    Ok(())
}

#[test]
fn an_election_moves_no_node() -> Result<()> {
    let mut simulation = start_mesh(5, |_| {})?;
    let count_dials =
        |it: &Simulation| it.machines.iter().map(|machine| machine.dial_count).sum::<u64>();
    let dial_count = count_dials(&simulation);
    simulation.stop_controllers(3000);
    simulation.run_for(20 * SECOND)?;
    assert_eq!(count_dials(&simulation), dial_count);
    Ok(())
}

#[test]
fn an_offline_node_warns_four_times_in_an_hour() -> Result<()> {
    let mut simulation = start_mesh(1, |_| {})?;
    simulation.step_ms = 100;
    simulation.machines[0].warning_count = 0;
    simulation.machines[0].block_control(u64::MAX);
    simulation.run_for(60 * MINUTE)?;
    assert_eq!(simulation.machines[0].warning_count, 4);
    Ok(())
}

#[test]
fn a_slow_transfer_keeps_its_connection() -> Result<()> {
    for is_metered in [false, true] {
        let mut simulation = start_mesh(1, |it| it.is_metered = is_metered)?;
        simulation.machines[0].attachment.downlink_bytes_per_second = Some(2000);
        let dial_count = simulation.machines[0].dial_count;
        create_backlog(&mut simulation, 70_000)?;
        simulation.run_until(MINUTE, has_no_backlog)?;
        assert_eq!(simulation.machines[0].dial_count, dial_count);
    }
    Ok(())
}

#[test]
fn a_large_backlog_resumes_after_each_disconnect() -> Result<()> {
    let mut simulation = start_mesh(1, |machine| {
        machine.is_metered = true;
        // The resulting rules would be a fraction of the backlog.
        machine.capabilities =
            machine.capabilities.without(ceview_model::Capability::RuleReplacements);
    })?;
    simulation.machines[0].attachment.downlink_bytes_per_second = Some(8000);
    simulation.reset_connection(0);
    let transfer_time = SECOND * (create_backlog(&mut simulation, 1_400_000)? / 8000) as u32;
    for _ in 0..2 {
        simulation.run_for(MINUTE)?;
        simulation.reset_connection(0);
    }
    assert!(!has_no_backlog(&simulation));
    simulation.run_until(transfer_time + 10 * SECOND - 2 * MINUTE, has_no_backlog)
}

#[test]
fn no_node_dials_the_farthest_controller_while_the_others_work() -> Result<()> {
    let simulation = start_mesh(5, |machine| machine.attachment.round_trips_ms = [62, 2, 32])?;
    assert!(
        simulation
            .machines
            .iter()
            .all(|machine| matches!(machine.get_replica_index(), Some(1 | 2)))
    );
    Ok(())
}

/// Makes the nodes with `tag:t0` proxies, and waits until every node uses one.
fn enable_proxies(simulation: &mut Simulation) -> Result<()> {
    let settings =
        Settings { proxy_tags: ["tag:t0".into()].into(), ..simulation.mesh().settings().clone() };
    simulation.operate(Operation::Other(Action::SetSettings(settings)), None)?;
    simulation
        .run_until(2 * MINUTE, |it| it.machines.iter().all(|it| it.get_proxy_slot().is_some()))?;
    simulation.run_for(3 * SECOND)
}

/// Slots 0 and 3 are proxies with `fault`. Slots 2 and 5 are metered, and 4 and 5 are behind a NAT.
fn start_hostile_proxies(settings: Settings, fault: ProxyFault) -> Result<Simulation> {
    let mut simulation = Simulation::new(1, 6, &settings)?;
    [2, 5].into_iter().for_each(|slot| simulation.machines[slot].is_metered = true);
    [4, 5].into_iter().for_each(|slot| simulation.machines[slot].attachment.is_behind_nat = true);
    simulation.run_for(12 * SECOND)?;
    enable_proxies(&mut simulation)?;
    for slot in [0, 3] {
        simulation.set_proxy_fault(slot, ProxyFault { until_ms: u64::MAX, ..fault });
    }
    Ok(simulation)
}

fn hold_messages(held_messages: HeldMessages) -> ProxyFault {
    ProxyFault { held_messages: Some(held_messages), ..ProxyFault::default() }
}

#[test]
fn hostile_proxies_delay_a_rule_change_for_less_than_five_seconds() -> Result<()> {
    let mut faults = vec![
        ProxyFault { is_stalled: true, ..ProxyFault::default() },
        ProxyFault { bytes_per_step: Some(1), ..ProxyFault::default() },
        ProxyFault { delay_ms: 950, ..ProxyFault::default() },
        hold_messages(HeldMessages::ToController),
    ];
    for (closes_after_ms, handshake_delay_ms) in
        [(None, 0), (Some(900), 0), (Some(1900), 1900), (Some(3500), 0)]
    {
        faults.push(ProxyFault {
            closes_after_ms,
            handshake_delay_ms,
            ..hold_messages(HeldMessages::Updates)
        });
    }
    for (fault, phase) in faults.into_iter().flat_map(|fault| (0..8).map(move |it| (fault, it))) {
        let mut simulation = start_hostile_proxies(Settings::default(), fault)?;
        simulation.run_for(phase * SECOND / 4)?;
        enforce_rule_change(&mut simulation, 5 * SECOND)
            .with_context(|| format!("{fault:?} phase={phase}"))?;
    }
    Ok(())
}

/// The simulation also checks that no node skips a generation (P1), and that none is credited with one
/// that it does not enforce (P5).
#[test]
fn a_proxy_that_tampers_with_short_records_only_delays_a_rule_change() -> Result<()> {
    use Tampering::*;
    // The bits are in the tag, in the commitment and in the ciphertext.
    let tamperings = [3, 130, 260, 400].map(AlterUpdates).into_iter().chain([
        SkipUpdates,
        RepeatRecords,
        ReplayAnswers,
        ReorderUpdates,
        AcknowledgeFor(1),
        RepeatReports,
        SkipReports,
    ]);
    for (tampering, phase) in tamperings.flat_map(|tampering| (0..4).map(move |it| (tampering, it)))
    {
        let mut simulation = start_hostile_proxies(Settings::default(), ProxyFault::default())?;
        simulation.run_for(2 * SECOND + phase * SECOND / 2)?;
        let fault =
            ProxyFault { until_ms: u64::MAX, tampering: Some(tampering), ..ProxyFault::default() };
        [0, 3].into_iter().for_each(|slot| simulation.set_proxy_fault(slot, fault));
        let dial_count = simulation.machines[1].dial_count;
        let case = format!("tampering={tampering:?} phase={phase}");
        enforce_rule_change(&mut simulation, 5 * SECOND).context(case.clone())?;
        simulation.run_for(5 * SECOND).context(case.clone())?;
        assert!(simulation.machines[1].dial_count > dial_count, "{case}: the node noticed nothing");
    }
    Ok(())
}

/// Slot 5 then has sparse heartbeats through a public proxy, which is slot 0 or 3.
fn start_sparse_heartbeats() -> Result<Simulation> {
    let mut simulation = start_mesh(6, |machine| {
        let is_gateway = machine.slot == 5;
        (machine.is_metered, machine.has_sparse_heartbeats) = (is_gateway, is_gateway);
        machine.attachment.is_behind_nat = is_gateway;
    })?;
    enable_proxies(&mut simulation)?;
    assert!(simulation.machines[5].is_skipping_heartbeats());
    Ok(simulation)
}

#[test]
fn check_requests_limit_what_a_proxy_delays_between_sparse_heartbeats() -> Result<()> {
    let stall = ProxyFault { is_stalled: true, ..ProxyFault::default() };
    let skip = ProxyFault { tampering: Some(Tampering::SkipUpdates), ..ProxyFault::default() };
    let faults = [
        stall,
        skip,
        hold_messages(HeldMessages::Updates),
        hold_messages(HeldMessages::ToController),
    ];
    for (fault, phase) in faults.into_iter().flat_map(|fault| (0..4).map(move |it| (fault, it))) {
        let mut simulation = start_sparse_heartbeats()?;
        simulation.run_for(phase * 6 * SECOND)?;
        for slot in [0, 3] {
            simulation.set_proxy_fault(slot, ProxyFault { until_ms: u64::MAX, ..fault });
        }
        enforce_rule_change(&mut simulation, 5 * SECOND)
            .with_context(|| format!("{fault:?} phase={phase}"))?;
    }
    Ok(())
}

#[test]
fn a_public_proxy_cannot_hide_the_end_of_a_session_from_a_metered_node() -> Result<()> {
    for phase in 0..6 {
        let mut simulation = start_sparse_heartbeats()?;
        simulation.run_for(phase * 4 * SECOND)?;
        let tampering = Some(Tampering::HideClose(5));
        let fault = ProxyFault { until_ms: u64::MAX, tampering, ..ProxyFault::default() };
        [0, 3].into_iter().for_each(|slot| simulation.set_proxy_fault(slot, fault));
        let dial_count = simulation.machines[5].dial_count;
        simulation.run_until(3 * SECOND, |it| it.machines[5].dial_count > dial_count)?;
        simulation.run_for(15 * SECOND)?;
    }
    Ok(())
}

#[test]
fn a_node_with_invalid_macs_disturbs_no_other_node_of_its_proxy() -> Result<()> {
    let mut simulation = start_mesh(3, |_| {})?;
    enable_proxies(&mut simulation)?;
    simulation.run_for(10 * SECOND)?;
    let counts = simulation.count_reports();
    assert!(counts.merged_count > 0 && counts.split_count == 0, "{counts:?}");
    let tampering = Some(Tampering::CorruptReports(2));
    simulation
        .set_proxy_fault(0, ProxyFault { until_ms: u64::MAX, tampering, ..ProxyFault::default() });
    let list_dial_counts = |it: &Simulation| [0, 1, 2].map(|slot| it.machines[slot].dial_count);
    let previous = list_dial_counts(&simulation);
    enforce_rule_change(&mut simulation, SECOND)?;
    simulation.run_for(MINUTE)?;
    let current = list_dial_counts(&simulation);
    assert!(current[..2] == previous[..2] && current[2] > previous[2], "{previous:?} {current:?}");
    assert!(simulation.count_reports().split_count > 0);
    Ok(())
}

#[test]
fn agents_and_proxies_without_short_records_work_in_any_mix() -> Result<()> {
    for old_slots in [&[0][..], &[1], &[0, 1, 2]] {
        let mut simulation = start_mesh(3, |machine| {
            if old_slots.contains(&machine.slot) {
                machine.capabilities = machine.capabilities.without(Capability::ShortRecords);
            }
        })?;
        enable_proxies(&mut simulation)?;
        simulation.run_for(10 * SECOND)?;
        enforce_rule_change(&mut simulation, SECOND)?;
        assert!(simulation.machines.iter().all(|it| it.get_proxy_slot() == Some(0)));
        assert_eq!(simulation.count_reports().merged_count > 0, !old_slots.contains(&0));
    }
    Ok(())
}

#[test]
fn a_proxy_delays_a_rule_change_for_less_than_five_seconds_without_check_requests() -> Result<()> {
    let stall = ProxyFault { is_stalled: true, ..ProxyFault::default() };
    let faults = [stall, hold_messages(HeldMessages::Updates)];
    for (fault, phase) in faults.into_iter().flat_map(|fault| (0..8).map(move |it| (fault, it))) {
        let mut simulation = start_hostile_proxies(Settings::default(), fault)?;
        simulation.run_for(phase * SECOND / 4)?;
        let until_ms = simulation.now_ms() + 7000;
        [2, 5].into_iter().for_each(|slot| simulation.machines[slot].block_tunnels(until_ms));
        enforce_rule_change(&mut simulation, 5 * SECOND)
            .with_context(|| format!("{fault:?} phase={phase}"))?;
    }
    Ok(())
}

#[test]
fn a_metered_node_gets_another_check_request_after_the_first_check_requests_are_lost() -> Result<()>
{
    let mut simulation = start_mesh(2, |machine| machine.is_metered = true)?;
    let (until_ms, machine) = (simulation.now_ms() + 7000, &mut simulation.machines[0]);
    let index = machine.get_replica_index().unwrap();
    machine.replica_blocked_until_ms[index] = u64::MAX;
    machine.block_tunnels(until_ms);
    enforce_rule_change(&mut simulation, 10 * SECOND)
}

#[test]
fn a_metered_node_whose_relays_are_silent_tests_its_control_connection() -> Result<()> {
    let mut simulation =
        start_mesh(2, |it| (it.is_metered, it.attachment.is_behind_nat) = (true, true))?;
    // The next heartbeat is then 25 s away, and the keepalive to the standby under 16 s.
    enforce_rule_change(&mut simulation, SECOND)?;
    let (until_ms, machine) = (simulation.now_ms() + 60_000, &mut simulation.machines[0]);
    let index = machine.get_replica_index().unwrap();
    machine.replica_blocked_until_ms[index] = u64::MAX;
    machine.block_tunnels(until_ms);
    simulation.run_until(20 * SECOND, |it| {
        it.machines[0].get_replica_index().is_some_and(|new| new != index)
    })
}

#[test]
fn nodes_leave_a_proxy_that_crashes_or_is_revoked_or_untagged() -> Result<()> {
    let retag = RuleChange { retags: vec![(0, 1)], ..RuleChange::default() };
    for operation in [None, Some(Operation::Revoke(0)), Some(Operation::ChangeRules(retag))] {
        let mut simulation = start_mesh(3, |_| {})?;
        enable_proxies(&mut simulation)?;
        // It forwards correctly, but does not stop by itself.
        simulation.set_proxy_fault(0, ProxyFault { until_ms: u64::MAX, ..ProxyFault::default() });
        match operation {
            Some(operation) => drop(simulation.operate(operation, None)?),
            None => simulation.crash_machine(0, 60_000),
        }
        let is_direct =
            |it: &Machine| it.get_replica_index().is_some() && it.get_proxy_slot().is_none();
        simulation.run_until(5 * SECOND, |it| it.machines[1..].iter().all(is_direct))?;
    }
    Ok(())
}

#[test]
fn a_proxy_cannot_make_a_node_lose_its_lease() -> Result<()> {
    let holds_requests = hold_messages(HeldMessages::ToController);
    let closes_before_grant =
        ProxyFault { delay_ms: 750, closes_after_ms: Some(2100), ..ProxyFault::default() };
    for fault in [holds_requests, closes_before_grant] {
        let settings = Settings { offline_deadline: 12 * SECOND, ..Settings::default() };
        let mut simulation = start_hostile_proxies(settings, fault)?;
        simulation.run_for(MINUTE)?;
        let mut events = simulation.mesh().iter_events_after(0);
        assert!(events.all(|event| event.kind != EventKind::NodeCutOff), "{fault:?}");
    }
    Ok(())
}

#[test]
fn a_node_that_has_left_a_proxy_stays_direct_for_the_grace_period() -> Result<()> {
    let fault = hold_messages(HeldMessages::ToNode);
    let mut simulation = start_hostile_proxies(Settings::default(), fault)?;
    simulation.run_until(5 * SECOND, |it| it.machines[1].get_proxy_slot().is_none())?;
    let dial_count = simulation.machines[1].dial_count;
    simulation.run_for(Settings::default().grace)?;
    assert_eq!(simulation.machines[1].dial_count, dial_count);
    Ok(())
}

#[test]
fn a_metered_node_leaves_a_proxy_that_holds_the_answer_to_a_peering_request() -> Result<()> {
    let fault = hold_messages(HeldMessages::ToNode);
    for phase in 0..3 {
        let mut simulation = start_hostile_proxies(Settings::default(), fault)?;
        simulation.run_for(phase * 5 * SECOND)?;
        simulation.machines[2].request_peering(PeerTarget::Name("dock-server".into()));
        simulation.run_until(6 * SECOND, |it| it.machines[2].get_proxy_slot().is_none())?;
    }
    Ok(())
}

#[test]
fn a_revocation_that_suspends_flows_moves_no_node_from_a_slow_proxy() -> Result<()> {
    let mut simulation = start_mesh(3, |_| {})?;
    enable_proxies(&mut simulation)?;
    simulation.flows.push(Flow::new(1, 2, 1));
    enforce_rule_change(&mut simulation, SECOND)?;
    let fault = ProxyFault { until_ms: u64::MAX, delay_ms: 300, ..ProxyFault::default() };
    simulation.set_proxy_fault(0, fault);
    simulation.converge(5 * SECOND)?;
    let dial_count = simulation.machines[1].dial_count;
    simulation.operate(Operation::Revoke(2), None)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.machines[1].dial_count, dial_count);
    Ok(())
}

#[test]
fn a_node_leaves_a_hostile_proxy_and_then_a_controller_that_sends_no_welcome() -> Result<()> {
    let fault =
        ProxyFault { closes_after_ms: Some(0), handshake_delay_ms: 2500, ..ProxyFault::default() };
    let mut simulation = start_hostile_proxies(Settings::default(), fault)?;
    simulation.run_for(SECOND / 5)?;
    let change = RuleChange::from_grants([Grant::allow_all(1)]);
    simulation.operate(Operation::ChangeRules(change), None)?;
    let (generation, committed_at_ms) = (simulation.mesh().head().generation, simulation.now_ms());
    let is_direct =
        |it: &Machine| it.get_replica_index().is_some() && it.get_proxy_slot().is_none();
    simulation.run_until(3 * SECOND, |it| is_direct(&it.machines[1]))?;
    let index = simulation.machines[1].get_replica_index().unwrap();
    simulation.machines[1].replica_blocked_until_ms[index] = u64::MAX;
    let timeout = Duration::from_millis(committed_at_ms + 5000 - simulation.now_ms());
    simulation.run_until(timeout, |it| {
        it.mesh().iter_nodes().all(|node| it.mesh().get_acked(node.id()) >= generation)
    })
}

#[test]
fn a_dial_that_a_proxy_delays_ends_when_its_key_is_retired() -> Result<()> {
    let mut simulation = start_mesh(2, |_| {})?;
    let fault =
        ProxyFault { until_ms: u64::MAX, handshake_delay_ms: 3000, ..ProxyFault::default() };
    simulation.set_proxy_fault(0, fault);
    let settings = Settings { proxy_tags: ["tag:t0".into()].into(), ..Settings::default() };
    simulation.operate(Operation::Other(Action::SetSettings(settings)), None)?;
    let dial_count = simulation.machines[1].dial_count;
    simulation.run_until(MINUTE, |it| it.machines[1].dial_count > dial_count)?;
    simulation.operate(Operation::Rotate(Some(1)), None)?;
    simulation.run_until(2 * SECOND, |it| it.mesh().iter_open_changes().next().is_none())?;
    simulation.run_until(5 * SECOND, |it| it.machines[1].get_proxy_slot().is_some())?;
    simulation.converge(SECOND)
}

#[test]
fn a_proxy_that_keeps_closing_sessions_causes_few_dials() -> Result<()> {
    for closes_after_ms in [Some(1000), Some(3000)] {
        let fault = ProxyFault { closes_after_ms, ..ProxyFault::default() };
        let mut simulation = start_hostile_proxies(Settings::default(), fault)?;
        simulation.run_for(20 * MINUTE)?;
        simulation.machines[2].dial_count = 0;
        simulation.run_for(10 * MINUTE)?;
        let dial_count = simulation.machines[2].dial_count;
        assert!(dial_count <= 6, "closes_after_ms={closes_after_ms:?} dial_count={dial_count}");
    }
    Ok(())
}

#[test]
fn a_metered_node_leaves_a_controller_that_only_it_cannot_reach() -> Result<()> {
    let rule_change = Operation::ChangeRules(RuleChange::from_grants([Grant::allow_all(1)]));
    for (operation, timeout) in [(rule_change, 2500), (Operation::Rotate(None), 6000)] {
        let mut simulation = start_mesh(6, |machine| machine.is_metered = true)?;
        for machine in &mut simulation.machines {
            let index = machine.get_replica_index().unwrap();
            machine.replica_blocked_until_ms[index] = u64::MAX;
        }
        simulation.operate(operation, None)?;
        simulation.run_until(Duration::from_millis(timeout), |it| {
            it.mesh().iter_open_changes().next().is_none()
        })?;
    }
    Ok(())
}

#[test]
fn a_metered_node_with_little_grace_left_leaves_an_unreachable_controller_in_time() -> Result<()> {
    let mut simulation = start_mesh(2, |machine| machine.is_metered = true)?;
    let until_ms = simulation.now_ms() + 6000;
    simulation.machines[0].block_control(until_ms);
    enforce_rule_change(&mut simulation, 9 * SECOND)?;
    simulation.run_for(2 * SECOND)?;
    let index = simulation.machines[0].get_replica_index().unwrap();
    simulation.machines[0].replica_blocked_until_ms[index] = u64::MAX;
    simulation.operate(Operation::Rotate(None), Some(SECOND))?;
    simulation.converge(10 * SECOND)?;
    let mut events = simulation.mesh().iter_events_after(0);
    assert!(events.all(|event| event.kind != EventKind::NodeCutOff));
    Ok(())
}

#[test]
fn a_metered_node_leaves_a_controller_that_has_not_received_its_endpoints() -> Result<()> {
    let mut simulation = Simulation::new(1, 1, &Settings::default())?;
    simulation.machines[0].is_metered = true;
    simulation.run_until(MINUTE, |it| it.machines[0].get_view().is_some())?;
    let index = simulation.machines[0].get_replica_index().unwrap();
    simulation.machines[0].replica_blocked_until_ms[index] = u64::MAX;
    simulation.run_until(7 * SECOND, are_all_live)
}

#[test]
fn an_unmetered_node_with_little_grace_left_leaves_an_unreachable_controller_in_time() -> Result<()>
{
    // The pauses cover the phases of the node's heartbeats.
    for pause_ms in (2000..4500).step_by(250) {
        let mut simulation = start_mesh(2, |_| {})?;
        let until_ms = simulation.now_ms() + 7000;
        simulation.machines[0].block_control(until_ms);
        enforce_rule_change(&mut simulation, 10 * SECOND)?;
        simulation.run_for(Duration::from_millis(pause_ms))?;
        let index = simulation.machines[0].get_replica_index().unwrap();
        simulation.machines[0].replica_blocked_until_ms[index] = u64::MAX;
        simulation.operate(Operation::Rotate(None), Some(SECOND))?;
        simulation.converge(10 * SECOND)?;
        let mut events = simulation.mesh().iter_events_after(0);
        assert!(events.all(|event| event.kind != EventKind::NodeCutOff), "pause_ms={pause_ms}");
    }
    Ok(())
}

#[test]
fn a_restarted_controller_requests_a_check_from_a_metered_node_behind_nat_before_its_keepalive()
-> Result<()> {
    let mut simulation = start_mesh(1, |machine| {
        (machine.is_metered, machine.attachment.is_behind_nat) = (true, true);
    })?;
    simulation.run_for(MINUTE)?;
    let own_index = simulation.machines[0].get_replica_index().unwrap();
    for index in (0..3).filter(|&index| index != own_index) {
        simulation.crash_replica(index, 100)?;
        simulation.run_for(SECOND / 2)?;
    }
    simulation.machines[0].replica_blocked_until_ms[own_index] = u64::MAX;
    enforce_rule_change(&mut simulation, 4 * SECOND)
}

/// Starts a rotation with a deadline of 1 s as node 0 loses the route to its controller, and
/// asserts that no node is cut off.
fn assert_no_cut_off_after_route_loss(simulation: &mut Simulation) {
    let index = simulation.machines[0].get_replica_index().unwrap();
    simulation.machines[0].replica_blocked_until_ms[index] = u64::MAX;
    simulation.operate(Operation::Rotate(None), Some(SECOND)).unwrap();
    let result = simulation.converge(10 * SECOND);
    let mut events = simulation.mesh().iter_events_after(0);
    assert!(events.all(|event| event.kind != EventKind::NodeCutOff), "a route loss cut off a node");
    result.unwrap();
}

#[test]
fn a_node_with_two_seconds_of_grace_left_survives_a_route_loss() {
    for pause_ms in (2000..4500).step_by(250) {
        let mut simulation = start_mesh(2, |_| {}).unwrap();
        let until_ms = simulation.now_ms() + 8000;
        simulation.machines[0].block_control(until_ms);
        enforce_rule_change(&mut simulation, 12 * SECOND).unwrap();
        simulation.run_for(Duration::from_millis(pause_ms)).unwrap();
        assert_no_cut_off_after_route_loss(&mut simulation);
    }
}

#[test]
fn a_node_with_a_grace_of_three_seconds_survives_a_route_loss() {
    assert_grace_covers_route_loss(1, 3 * SECOND, 250);
}

/// A known issue: see `journal/bugs/unmetered-node-near-cut-off.md`.
#[test]
#[should_panic(expected = "a route loss cut off a node")]
fn a_node_with_a_grace_of_one_second_survives_a_route_loss() {
    // Whether the move is too slow depends on the delays that a seed draws.
    (1..=16).for_each(|seed| assert_grace_covers_route_loss(seed, SECOND, 10));
}

fn assert_grace_covers_route_loss(seed: u64, grace: Duration, pause_step_ms: usize) {
    // The pauses cover the phases of the node's heartbeats.
    for pause_ms in (0..3000).step_by(pause_step_ms) {
        let settings = Settings { grace, ..Settings::default() };
        let mut simulation = Simulation::new(seed, 2, &settings).unwrap();
        simulation.converge(MINUTE).unwrap();
        simulation.run_for(10 * SECOND + Duration::from_millis(pause_ms)).unwrap();
        assert_no_cut_off_after_route_loss(&mut simulation);
    }
}

#[test]
fn a_node_refuses_a_replica_that_has_missed_the_start_of_the_epoch() -> Result<()> {
    let mut simulation = start_mesh(1, |_| {})?;
    simulation.crash_machine(0, 0);
    simulation.isolate_replica(1, 20_000);
    simulation.operate(Operation::Other(Action::StartRecoveryEpoch), None)?;
    // The node learns the epoch from the request to resync, and crashes before its snapshot.
    simulation.operate(Operation::ConfirmDown(0), None)?;
    simulation.machines[0].replica_blocked_until_ms[1] = u64::MAX;
    simulation.run_until(SECOND, |it| it.machines[0].disk.header.min_epoch > 0)?;
    simulation.crash_machine(0, 0);
    let until_ms = simulation.now_ms() + 2000;
    simulation.machines[0].replica_blocked_until_ms = [until_ms, 0, until_ms];
    simulation.run_until(2 * SECOND, |it| {
        it.machines[0].get_link_error().is_some_and(|error| error.contains("has replaced it"))
    })?;
    simulation.converge(MINUTE)
}

#[test]
fn a_node_without_grace_left_survives_a_route_loss_beside_a_hostile_proxy() {
    for (is_metered, phase) in (0..16).flat_map(|phase| [(false, phase), (true, phase)]) {
        let mut simulation = start_mesh(2, |machine| machine.is_metered = is_metered).unwrap();
        let until_ms = simulation.now_ms() + 15_000;
        simulation.machines[0].block_control(until_ms);
        enforce_rule_change(&mut simulation, MINUTE).unwrap();
        simulation.run_for(2 * SECOND + phase * SECOND / 8).unwrap();
        let fault = ProxyFault { until_ms: u64::MAX, ..hold_messages(HeldMessages::Updates) };
        simulation.set_proxy_fault(1, fault);
        let settings = Settings { proxy_tags: ["tag:t1".into()].into(), ..Settings::default() };
        simulation.operate(Operation::Other(Action::SetSettings(settings)), None).unwrap();
        assert_no_cut_off_after_route_loss(&mut simulation);
    }
}

#[test]
fn a_node_keeps_its_lease_past_a_hostile_proxy_and_a_controller_that_sends_no_welcome() -> Result<()>
{
    (0..14).try_for_each(|phase| block_proxy_and_next_controller(phase * SECOND / 4))
}

fn block_proxy_and_next_controller(delay: Duration) -> Result<()> {
    let settings = Settings { offline_deadline: 10 * SECOND, ..Settings::default() };
    let mut simulation = start_hostile_proxies(settings, ProxyFault::default())?;
    simulation.run_for(delay)?;
    let fault = ProxyFault { until_ms: u64::MAX, ..hold_messages(HeldMessages::ToNode) };
    [0, 3].into_iter().for_each(|slot| simulation.set_proxy_fault(slot, fault));
    let is_direct =
        |it: &Machine| it.get_replica_index().is_some() && it.get_proxy_slot().is_none();
    let mut proxied_slots = vec![1, 2, 4, 5];
    while !proxied_slots.is_empty() {
        simulation.run_until(5 * SECOND, |it| {
            proxied_slots.iter().any(|&slot| is_direct(&it.machines[slot]))
        })?;
        proxied_slots.retain(|&slot| {
            let machine = &mut simulation.machines[slot];
            let index = machine.get_replica_index().filter(|_| is_direct(machine));
            index.inspect(|&index| machine.replica_blocked_until_ms[index] = u64::MAX).is_none()
        });
    }
    simulation.run_for(15 * SECOND)
}

#[test]
fn a_node_moves_to_no_proxy_while_its_acknowledgement_waits_for_the_disk() -> Result<()> {
    let mut simulation = start_mesh(3, |_| {})?;
    simulation.machines[1].disk_stalled_until_ms = simulation.now_ms() + 20_000;
    simulation.operate(Operation::Rotate(None), None)?;
    let settings =
        Settings { proxy_tags: ["tag:t0".into()].into(), ..simulation.mesh().settings().clone() };
    simulation.operate(Operation::Other(Action::SetSettings(settings)), None)?;
    let dial_count = simulation.machines[1].dial_count;
    simulation.run_for(19 * SECOND)?;
    assert_eq!(simulation.machines[2].get_proxy_slot(), Some(0));
    assert_eq!(simulation.machines[1].dial_count, dial_count);
    simulation.run_until(5 * SECOND, |it| it.machines[1].get_proxy_slot().is_some())
}

#[test]
fn a_hung_disk_is_reported_and_holds_no_rule_change() -> Result<()> {
    let mut simulation = start_mesh(3, |_| {})?;
    simulation.machines[1].disk_stalled_until_ms = simulation.now_ms() + 30_000;
    simulation.operate(Operation::Rotate(None), None)?;
    let has_error = |it: &Simulation| it.mesh().find_node("n1").unwrap().status.error.is_some();
    for (port, timeout) in [(1, 11 * SECOND), (2, 3 * SECOND)] {
        let change = RuleChange::from_grants(Vec::from_iter((1..=port).map(Grant::allow_all)));
        let id = simulation.operate(Operation::ChangeRules(change), None)?.unwrap();
        let get_state = |it: &Simulation| it.mesh().get_change(id).unwrap().state;
        simulation
            .run_until(timeout, |it| get_state(it) == ceview_rollout::ChangeState::Complete)?;
        assert!(has_error(&simulation));
    }
    simulation.run_until(20 * SECOND, |it| !has_error(it))?;
    simulation.converge(30 * SECOND)
}

#[test]
fn a_route_loss_just_after_a_slow_proxy_delays_a_rule_change_for_less_than_five_seconds() {
    block_route_after_proxy(hold_messages(HeldMessages::Updates));
}

#[test]
fn a_route_loss_just_after_a_closing_proxy_delays_a_rule_change_for_less_than_five_seconds() {
    for closes_after_ms in [900, 2300, 3200].map(Some) {
        let fault = hold_messages(HeldMessages::Updates);
        block_route_after_proxy(ProxyFault { closes_after_ms, handshake_delay_ms: 2400, ..fault });
    }
}

fn block_route_after_proxy(fault: ProxyFault) {
    for phase in 0..8 {
        let mut simulation = start_hostile_proxies(Settings::default(), fault).unwrap();
        simulation.run_for(phase * SECOND / 4).unwrap();
        let change = RuleChange::from_grants([Grant::allow_all(1)]);
        simulation.operate(Operation::ChangeRules(change), None).unwrap();
        let get_index =
            |it: &Machine| it.get_replica_index().filter(|_| it.get_proxy_slot().is_none());
        simulation.run_until(5 * SECOND, |it| get_index(&it.machines[1]).is_some()).unwrap();
        let index = get_index(&simulation.machines[1]).unwrap();
        simulation.machines[1].replica_blocked_until_ms[index] = u64::MAX;
        simulation.run_for(5 * SECOND).unwrap();
    }
}

#[test]
fn a_move_to_a_stalled_proxy_does_not_delay_the_failover_after_a_route_loss() -> Result<()> {
    // The seeds vary the times of the move and of the heartbeats.
    for seed in 0..32 {
        let mut simulation = Simulation::new(seed, 2, &Settings::default())?;
        simulation.converge(MINUTE)?;
        simulation.run_for(10 * SECOND)?;
        let fault = ProxyFault { until_ms: u64::MAX, is_stalled: true, ..ProxyFault::default() };
        simulation.set_proxy_fault(1, fault);
        let dial_count = simulation.machines[0].dial_count;
        let settings = Settings { proxy_tags: ["tag:t1".into()].into(), ..Settings::default() };
        simulation.operate(Operation::Other(Action::SetSettings(settings)), None)?;
        simulation.run_until(MINUTE, |it| it.machines[0].dial_count > dial_count)?;
        // That dial times out after 4.5 s, and the node avoids the proxy for 10 s more.
        simulation.run_for(27 * SECOND / 2)?;
        let index = simulation.machines[0].get_replica_index().unwrap();
        simulation.machines[0].replica_blocked_until_ms[index] = u64::MAX;
        enforce_rule_change(&mut simulation, 5 * SECOND).with_context(|| format!("seed={seed}"))?;
    }
    Ok(())
}

#[test]
fn a_node_whose_round_trip_exceeds_the_timeout_of_a_proxy_leaves_it() -> Result<()> {
    let mut simulation = start_mesh(2, |machine| machine.is_metered = true)?;
    enable_proxies(&mut simulation)?;
    let fault = ProxyFault { until_ms: u64::MAX, delay_ms: 1100, ..ProxyFault::default() };
    simulation.set_proxy_fault(0, fault);
    simulation.machines[1].attachment.round_trips_ms = [2200; 3];
    simulation.run_for(30 * MINUTE)?;
    let dial_count = simulation.machines[1].dial_count;
    simulation.run_for(10 * MINUTE)?;
    let dial_count = simulation.machines[1].dial_count - dial_count;
    assert!(dial_count <= 10, "dial_count={dial_count}");
    Ok(())
}

#[test]
fn a_node_moves_to_no_proxy_before_it_has_a_lease() -> Result<()> {
    let mut simulation = start_mesh(2, |_| {})?;
    enable_proxies(&mut simulation)?;
    simulation.crash_machine(1, 0);
    simulation.run_until(MINUTE, |it| {
        it.machines[1].get_client().is_some_and(|client| client.is_established())
    })?;
    simulation.stop_controllers(3000);
    simulation.run_for(5 * SECOND / 2)?;
    assert_eq!(simulation.machines[1].get_proxy_slot(), None);
    simulation.run_until(MINUTE, |it| it.machines[1].get_proxy_slot().is_some())
}

/// A known issue: see `journal/bugs/metered-node-misses-prompts.md`.
#[test]
#[should_panic(expected = "P4: n0 has no fault, but is Some(Offline)")]
fn a_metered_node_without_check_requests_stays_live_after_a_route_loss() {
    let mut simulation = start_mesh(2, |machine| machine.is_metered = true).unwrap();
    enforce_rule_change(&mut simulation, SECOND).unwrap();
    let machine = &mut simulation.machines[0];
    let index = machine.get_replica_index().unwrap();
    machine.replica_blocked_until_ms[index] = u64::MAX;
    machine.tunnel_ingress_blocked_until_ms = u64::MAX;
    let change = RuleChange::from_grants([Grant::allow_all(2)]);
    simulation.operate(Operation::ChangeRules(change), None).unwrap();
    simulation.run_for(15 * SECOND).unwrap();
}

/// A known issue: see `journal/bugs/metered-node-misses-prompts.md`.
#[test]
#[should_panic(expected = "has no fault, but is")]
fn a_metered_node_that_restarts_behind_nat_in_a_long_outage_returns_with_the_majority() {
    let mut simulation = start_mesh(5, |machine| {
        (machine.is_metered, machine.attachment.is_behind_nat) = (true, true);
    })
    .unwrap();
    let outage = 30 * MINUTE;
    simulation.stop_controllers(outage.as_millis() as u64);
    simulation.run_for(MINUTE).unwrap();
    (0..5).for_each(|slot| simulation.crash_machine(slot, 1000));
    simulation.run_for(outage).unwrap();
}
