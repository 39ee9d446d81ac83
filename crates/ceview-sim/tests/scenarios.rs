//! Scripted runs in virtual time. The simulation checks P1 to P6 at each step of them.

#[path = "scenarios/access.rs"]
mod access;
#[path = "scenarios/devices.rs"]
mod devices;
#[path = "scenarios/fences.rs"]
mod fences;
#[path = "scenarios/queue.rs"]
mod queue;
#[path = "scenarios/stages.rs"]
mod stages;

use std::time::Duration;

use anyhow::{Context, Result};
use ceview_model::control::Rejection;
use ceview_model::{Capabilities, Capability, ChangeId};
use ceview_node::StopReason;
use ceview_rollout::{Action, ChangeState, CutOffReason, NodeState, Settings};
use ceview_sim::simulation::{AddressFamily, Flow, Simulation};
use ceview_sim::{Grant, Operation, RuleChange, Selector, Slot};

const SCANNER: Slot = 0;
const SERVER: Slot = 1;
const GATEWAY: Slot = 2;
/// Indexes into `Simulation::flows`.
const SCANNER_FLOWS: [usize; 2] = [0, 1];
const GATEWAY_FLOWS: [usize; 2] = [2, 3];

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

/// Starts three nodes that may all reach each other. The scanner and the gateway send to both ports
/// of the server, and the server sends to the gateway.
fn start_mesh() -> Result<Simulation> {
    start_mesh_with(|_| {})
}

fn start_mesh_with(configure: impl FnOnce(&mut Simulation)) -> Result<Simulation> {
    let mut simulation = Simulation::new(1, 3, &Settings::default())?;
    configure(&mut simulation);
    let flows = [
        (SCANNER, SERVER, 1),
        (SCANNER, SERVER, 2),
        (GATEWAY, SERVER, 1),
        (GATEWAY, SERVER, 2),
        (SERVER, GATEWAY, 1),
    ];
    simulation.flows =
        flows.map(|(source, destination, port)| Flow::new(source, destination, port)).into();
    simulation.step_ms = 100;
    change_rules(&mut simulation, [Grant::allow_all(1), Grant::allow_all(2)])?;
    simulation.converge(MINUTE)?;
    Ok(simulation)
}

fn submit(
    simulation: &mut Simulation,
    operation: Operation,
    deadline: Option<Duration>,
) -> Result<ChangeId> {
    Ok(simulation.operate(operation, deadline)?.expect("the operation creates a change"))
}

fn change_rules(simulation: &mut Simulation, grants: impl Into<Vec<Grant>>) -> Result<ChangeId> {
    submit(simulation, Operation::ChangeRules(RuleChange::from_grants(grants)), None)
}

fn start_transitions(
    simulation: &mut Simulation,
    deadline: Option<Duration>,
) -> Result<[ChangeId; 2]> {
    let renumber = Operation::Renumber("100.64.0.0/10".parse()?);
    Ok([
        submit(simulation, Operation::Rotate(None), deadline)?,
        submit(simulation, renumber, deadline)?,
    ])
}

fn get_state(simulation: &Simulation, id: ChangeId) -> ChangeState {
    simulation.mesh().get_change(id).unwrap().state
}

fn wait_for_state(
    simulation: &mut Simulation,
    id: ChangeId,
    state: ChangeState,
    timeout: Duration,
) -> Result<()> {
    simulation.run_until(timeout, |simulation| get_state(simulation, id) >= state)
}

fn set_offline(simulation: &mut Simulation, slot: Slot, is_offline: bool) {
    let until_ms = if is_offline { u64::MAX } else { simulation.now_ms() };
    simulation.machines[slot].block_control(until_ms);
    simulation.machines[slot].block_tunnels(until_ms);
}

/// Asserts that the flow still has replies, and has missed at most one.
#[track_caller]
fn assert_has_no_gap(simulation: &Simulation, index: usize) {
    let (flow, max_gap_ms) = (&simulation.flows[index], 2 * simulation.probe_interval_ms);
    assert!(flow.max_gap_ms <= max_gap_ms, "flow={index} has max_gap_ms={}", flow.max_gap_ms);
    assert!(
        flow.last_reply_ms >= Some(simulation.now_ms() - max_gap_ms),
        "flow={index} has stopped"
    );
}

#[test]
fn gateway_replays_hours_of_changes_in_order() -> Result<()> {
    let mut simulation = start_mesh()?;
    set_offline(&mut simulation, GATEWAY, true);
    let last_delivered_ms = simulation.now_ms();
    simulation.run_for(10 * SECOND)?;
    let transitions = start_transitions(&mut simulation, None)?;
    for index in 0..400 {
        // Every other rule set opens the gateway's second flow, and the last one closes it.
        let source = [GATEWAY, SCANNER][index % 2];
        let id = change_rules(
            &mut simulation,
            [Grant::allow_all(1), Grant::between(source, SERVER, 2)],
        )?;
        wait_for_state(&mut simulation, id, ChangeState::Complete, SECOND)?;
        simulation.run_for(20 * SECOND)?;
    }
    assert!(simulation.now_ms() > 2 * HOUR.as_millis() as u64);
    assert_eq!(transitions.map(|id| get_state(&simulation, id)), [ChangeState::Enforced; 2]);
    assert_has_no_gap(&simulation, SCANNER_FLOWS[0]);

    set_offline(&mut simulation, GATEWAY, false);
    simulation.converge(20 * SECOND)?;
    let gateway = &simulation.machines[GATEWAY];
    assert_eq!(gateway.snapshot_count, 1);
    assert!(gateway.applied_ranges.windows(2).all(|pair| pair[0].1 == pair[1].0));
    assert!(gateway.applied_ranges.iter().any(|(from, to)| to.0 - from.0 > 400));
    assert!(simulation.flows[GATEWAY_FLOWS[1]].last_delivered_ms <= Some(last_delivered_ms));
    Ok(())
}

#[test]
fn gateway_past_the_deadline_is_cut_off_and_resyncs() -> Result<()> {
    let mut simulation = start_mesh()?;
    let old_record = simulation.machines[GATEWAY].get_view().unwrap().local.clone();
    set_offline(&mut simulation, GATEWAY, true);
    let [rotation, renumber] = start_transitions(&mut simulation, Some(HOUR))?;
    simulation.run_for(HOUR - MINUTE)?;
    assert_eq!(simulation.get_node_state(GATEWAY), Some(NodeState::Offline));
    wait_for_state(&mut simulation, renumber, ChangeState::Complete, 2 * MINUTE)?;
    assert_eq!(
        simulation.get_node_state(GATEWAY),
        Some(NodeState::CutOff(CutOffReason::Deadline(rotation)))
    );

    set_offline(&mut simulation, GATEWAY, false);
    simulation.run_until(10 * SECOND, |simulation| {
        simulation.machines[GATEWAY].get_client().unwrap().check_forwarding(0)
            == Err(StopReason::CutOff)
    })?;
    simulation.converge(10 * SECOND)?;
    let gateway = &simulation.machines[GATEWAY];
    let record = &gateway.get_view().unwrap().local;
    assert_eq!((gateway.snapshot_count, record.id), (2, old_record.id));
    assert!(record.keys != old_record.keys && record.addresses != old_record.addresses);
    assert_has_no_gap(&simulation, SCANNER_FLOWS[0]);
    Ok(())
}

#[test]
fn revoked_gateway_cannot_return() -> Result<()> {
    let mut simulation = start_mesh()?;
    set_offline(&mut simulation, GATEWAY, true);
    simulation.machines[GATEWAY].is_hostile = true;
    let last_delivered_ms = simulation.now_ms();
    let id = submit(&mut simulation, Operation::Revoke(GATEWAY), None)?;
    wait_for_state(&mut simulation, id, ChangeState::Complete, 2 * SECOND)?;

    // With its lease and its tunnels, but without a controller to tell it.
    simulation.machines[GATEWAY].block_tunnels(0);
    simulation.run_for(MINUTE)?;
    set_offline(&mut simulation, GATEWAY, false);
    simulation.run_for(MINUTE)?;
    assert_eq!(simulation.machines[GATEWAY].rejection, Some(Rejection::Revoked));
    assert!(simulation.flows[GATEWAY_FLOWS[0]].last_delivered_ms <= Some(last_delivered_ms));
    Ok(())
}

#[test]
fn node_without_controllers_keeps_traffic_while_peers_switch() -> Result<()> {
    // The gateway loses the controllers before each step of the transitions in turn.
    for delay_ms in (0..1200).step_by(200) {
        let mut simulation = start_mesh()?;
        let transitions = start_transitions(&mut simulation, None)?;
        simulation.run_for(Duration::from_millis(delay_ms))?;
        simulation.machines[GATEWAY].block_control(u64::MAX);
        // WireGuard renews a session after 2 minutes, and refuses it after 3.
        simulation.run_for(7 * MINUTE)?;
        assert!(transitions.iter().all(|&id| get_state(&simulation, id) >= ChangeState::Enforced));
        let now_ms = simulation.now_ms();
        simulation.machines[GATEWAY].block_control(now_ms);
        simulation.converge(20 * SECOND)?;
        (0..simulation.flows.len()).for_each(|index| assert_has_no_gap(&simulation, index));
    }
    Ok(())
}

#[test]
fn relayed_traffic_over_tls_and_between_families_has_no_gap_in_any_transition() -> Result<()> {
    let mut simulation = start_mesh_with(|simulation| {
        simulation.machines[GATEWAY].attachment.is_udp_blocked = true;
        simulation.machines[SCANNER].attachment.family = AddressFamily::Ipv6;
    })?;
    simulation.run_for(10 * SECOND)?;
    start_transitions(&mut simulation, None)?;
    simulation.run_for(5 * MINUTE)?;
    simulation.converge(MINUTE)?;
    (0..simulation.flows.len()).for_each(|index| assert_has_no_gap(&simulation, index));
    Ok(())
}

#[test]
fn traffic_continues_for_ten_minutes_without_controllers() -> Result<()> {
    let mut simulation = start_mesh()?;
    start_transitions(&mut simulation, Some(MINUTE))?;
    simulation.run_for(SECOND / 2)?;
    simulation.stop_controllers(600_000);
    simulation.run_for(10 * MINUTE)?;
    simulation.converge(20 * SECOND)?;
    (0..simulation.flows.len()).for_each(|index| assert_has_no_gap(&simulation, index));
    assert!(simulation.machines.iter().all(|machine| machine.snapshot_count == 1));
    Ok(())
}

#[test]
fn removal_inside_an_isolated_site_stays_open_and_names_the_flow() -> Result<()> {
    let mut simulation = start_mesh()?;
    [SCANNER, SERVER].into_iter().for_each(|slot| simulation.machines[slot].block_control(100_000));
    let removal =
        change_rules(&mut simulation, [Grant::allow_all(1), Grant::between(SERVER, SCANNER, 2)])?;
    let next = change_rules(&mut simulation, [Grant::allow_all(1)])?;
    simulation.run_for(MINUTE)?;
    let states = [removal, next].map(|id| get_state(&simulation, id));
    assert_eq!(states, [ChangeState::Enforced, ChangeState::Queued]);
    let get_name = |node_id| simulation.mesh().get_node(node_id).unwrap().name().as_str();
    let open_flows = simulation.mesh().get_progress(removal).open_flows;
    let names = Vec::from_iter(
        open_flows.iter().map(|flow| (get_name(flow.source), get_name(flow.destination))),
    );
    assert_eq!(names, [("n0", "n1")]);
    SCANNER_FLOWS.into_iter().for_each(|index| assert_has_no_gap(&simulation, index));
    simulation.converge(MINUTE)
}

#[test]
fn swapping_tags_and_rules_never_allows_a_mixture() -> Result<()> {
    let create_change = |scanner_tag, server_tag| {
        let grant = Grant {
            source: Selector::Tag(scanner_tag),
            destination: Selector::Tag(server_tag),
            port: 1,
        };
        let retags = vec![(SCANNER, scanner_tag), (SERVER, server_tag)];
        Operation::ChangeRules(RuleChange { retags, ..RuleChange::from_grants([grant]) })
    };
    for straggler in [SCANNER, SERVER] {
        let mut simulation = start_mesh()?;
        submit(&mut simulation, create_change(0, 1), None)?;
        simulation.converge(MINUTE)?;
        // Old tags under the new rule, or new tags under the old rule, would allow this flow.
        simulation.flows.push(Flow::new(SERVER, SCANNER, 1));
        simulation.machines[SERVER].is_hostile = true;
        let until_ms = simulation.now_ms() + 20_000;
        simulation.machines[straggler].block_control(until_ms);
        submit(&mut simulation, create_change(1, 0), None)?;
        simulation.converge(MINUTE)?;
        assert_eq!(simulation.flows.last().unwrap().last_delivered_ms, None);
        assert_has_no_gap(&simulation, SCANNER_FLOWS[0]);
    }
    Ok(())
}

#[test]
fn repeated_policy_is_not_enforced_before_the_first() -> Result<()> {
    let mut simulation = start_mesh()?;
    let until_ms = simulation.now_ms() + 2000;
    simulation.machines[GATEWAY].downlink_blocked_until_ms = until_ms;
    change_rules(&mut simulation, [Grant::allow_all(1)])?;
    let repeated = change_rules(&mut simulation, [Grant::allow_all(1)])?;
    simulation.run_for(SECOND)?;
    assert_eq!(get_state(&simulation, repeated), ChangeState::Running);
    simulation.converge(MINUTE)
}

#[test]
fn connection_keeps_an_address_that_its_own_node_takes_over() -> Result<()> {
    let mut simulation = start_mesh()?;
    let server_address = simulation.machines[SERVER].get_view().unwrap().local.addresses.active();
    for (slot, address) in [(SERVER, "10.10.9.9".parse()?), (SCANNER, server_address)] {
        submit(&mut simulation, Operation::Move(slot, address), None)?;
        simulation.converge(MINUTE)?;
    }
    SCANNER_FLOWS.into_iter().for_each(|index| assert_has_no_gap(&simulation, index));
    Ok(())
}

#[test]
fn connection_on_a_retired_address_survives_an_idle_drop() -> Result<()> {
    let mut simulation = start_mesh()?;
    start_transitions(&mut simulation, None)?;
    simulation.converge(MINUTE)?;
    simulation.run_for(20 * SECOND)?;
    let generation = simulation.mesh().head().generation;
    simulation.idle_peering(SCANNER, SERVER, None);
    simulation.run_for(10 * SECOND)?;
    assert!(simulation.mesh().head().generation.0 >= generation.0 + 2, "a drop and a new peering");
    simulation.converge(SECOND)
}

/// Returns a mesh that has just committed the idle drop of the scanner's peering, which is in use.
fn commit_idle_drop() -> Result<Simulation> {
    let mut simulation = start_mesh()?;
    simulation.run_for(20 * SECOND)?;
    let generation = simulation.mesh().head().generation;
    simulation.idle_peering(SCANNER, SERVER, None);
    for slot in [SCANNER, SERVER] {
        simulation.machines[slot].downlink_blocked_until_ms = u64::MAX;
    }
    simulation.run_until(SECOND, |it| it.mesh().head().generation > generation)?;
    for slot in [SCANNER, SERVER] {
        simulation.machines[slot].downlink_blocked_until_ms = simulation.now_ms();
    }
    Ok(simulation)
}

#[test]
fn connection_on_a_peering_that_was_dropped_as_idle_needs_no_controller() -> Result<()> {
    for is_drop_received in [true, false] {
        let mut simulation = commit_idle_drop()?;
        // The scanner returns first, so the server's backlog also has the new peering.
        for (slot, outage_ms) in [(SCANNER, 60_000), (SERVER, 120_000)] {
            let until_ms = simulation.now_ms() + outage_ms;
            match is_drop_received {
                true => simulation.machines[slot].uplink_blocked_until_ms = until_ms,
                false => simulation.machines[slot].block_control(until_ms),
            }
        }
        for second in 0..180 {
            if second == 4 {
                change_rules(&mut simulation, [1, 2, 3].map(Grant::allow_all))?;
            }
            simulation.run_for(SECOND)?;
            SCANNER_FLOWS.into_iter().for_each(|index| assert_has_no_gap(&simulation, index));
        }
        simulation.converge(MINUTE)?;
    }
    Ok(())
}

#[test]
fn changes_behind_a_deferred_idle_drop_take_effect() -> Result<()> {
    let deny_all = Operation::ChangeRules(RuleChange::from_grants([]));
    for (operation, is_allowed) in
        [(Operation::Revoke(SCANNER), false), (deny_all, false), (Operation::Rotate(None), true)]
    {
        let mut simulation = commit_idle_drop()?;
        for slot in [SCANNER, SERVER] {
            simulation.machines[slot].uplink_blocked_until_ms = simulation.now_ms() + 1000;
        }
        let id = submit(&mut simulation, operation, None)?;
        wait_for_state(&mut simulation, id, ChangeState::Complete, 10 * SECOND)?;
        let completed_ms = simulation.now_ms();
        simulation.run_for(5 * SECOND)?;
        assert_eq!(simulation.flows[0].last_delivered_ms > Some(completed_ms), is_allowed);
    }
    Ok(())
}

#[test]
fn revocation_of_a_peer_that_was_reported_idle_is_not_deferred() -> Result<()> {
    let mut simulation = commit_idle_drop()?;
    simulation.converge(MINUTE)?;
    simulation.machines[SERVER].uplink_blocked_until_ms = u64::MAX;
    submit(&mut simulation, Operation::Revoke(SCANNER), None)?;
    simulation.run_until(SECOND, |it| it.machines[SERVER].get_view().unwrap().peers.len() == 1)
}

#[test]
fn revocation_of_another_peer_ends_a_deferral() -> Result<()> {
    let mut simulation = commit_idle_drop()?;
    for slot in [SCANNER, SERVER] {
        simulation.machines[slot].uplink_blocked_until_ms = u64::MAX;
    }
    let id = simulation.machines[GATEWAY].get_view().unwrap().local.id;
    submit(&mut simulation, Operation::Revoke(GATEWAY), None)?;
    simulation
        .run_until(SECOND, |it| !it.machines[SERVER].get_view().unwrap().peers.contains_key(&id))
}

#[test]
fn revocation_of_the_dropped_peer_ends_a_deferral() {
    let mut simulation = commit_idle_drop().unwrap();
    for slot in [SCANNER, SERVER] {
        simulation.machines[slot].uplink_blocked_until_ms = u64::MAX;
    }
    submit(&mut simulation, Operation::Revoke(SCANNER), None).unwrap();
    simulation.run_for(2 * SECOND).unwrap();
    let peer_count = simulation.machines[SERVER].get_view().unwrap().peers.len();
    assert_eq!(peer_count, 1, "the server still accepts the revoked peer");
}

#[test]
fn node_with_an_old_disk_and_an_earlier_clock_reconnects() -> Result<()> {
    let mut simulation = start_mesh()?;
    let backup = simulation.machines[SCANNER].disk.clone();
    // The scanner initiates a handshake an hour ahead, and then forgets both.
    simulation.crash_machine(SCANNER, 0);
    simulation.machines[SCANNER].unix_offset_ms += 3_600_000;
    simulation.run_for(10 * SECOND)?;
    simulation.crash_machine(SCANNER, 0);
    simulation.machines[SCANNER].unix_offset_ms -= 3_600_000;
    simulation.machines[SCANNER].disk = backup;
    simulation.run_for(SECOND)?;
    simulation.converge(5 * SECOND)
}

#[test]
fn status_from_a_replica_that_the_node_has_left_is_corrected() -> Result<()> {
    // The restarted node reports to either replica that it does not forward yet.
    for replica_index in 0..2 {
        let mut simulation = start_mesh()?;
        simulation.isolate_replica(replica_index, 15_000);
        (0..3).for_each(|slot| simulation.crash_machine(slot, 0));
        simulation.run_for(30 * SECOND)?;
        simulation.converge(SECOND)?;
    }
    Ok(())
}

#[test]
fn full_disk_costs_no_traffic_and_a_restart_replays() -> Result<()> {
    let mut simulation = start_mesh()?;
    let settings = Settings { offline_deadline: MINUTE, ..simulation.mesh().settings().clone() };
    simulation.operate(Operation::Other(Action::SetSettings(settings)), None)?;
    simulation.machines[SERVER].disk_full_until_ms = u64::MAX;
    let renumber = submit(&mut simulation, Operation::Renumber("100.64.0.0/10".parse()?), None)?;
    let rotation = submit(&mut simulation, Operation::Rotate(Some(SCANNER)), None)?;
    let rule_change = change_rules(&mut simulation, [Grant::allow_all(1)])?;
    for id in [rule_change, rotation, renumber] {
        wait_for_state(&mut simulation, id, ChangeState::Complete, HOUR)?;
    }
    simulation.run_for(3 * MINUTE)?;
    assert_has_no_gap(&simulation, SCANNER_FLOWS[0]);

    simulation.crash_machine(SERVER, 0);
    simulation.run_for(10 * SECOND)?;
    let server = &simulation.machines[SERVER];
    assert_eq!(server.get_view().unwrap().head, simulation.mesh().head());
    assert_eq!(server.snapshot_count, 1, "only the enrollment takes a snapshot");
    Ok(())
}

#[test]
fn revocation_completes_if_an_earlier_instance_is_confirmed_down_as_its_lease_ends() -> Result<()> {
    for remaining_ms in (0..300).step_by(25) {
        let settings = Settings { offline_deadline: 30 * SECOND, ..Settings::default() };
        let mut simulation = Simulation::new(1, 2, &settings)?;
        simulation.flows.push(Flow::new(SCANNER, SERVER, 1));
        change_rules(&mut simulation, [Grant::allow_all(1)])?;
        simulation.converge(MINUTE)?;
        simulation.crash_machine(SCANNER, 600_000);
        simulation.clone_machine(SCANNER, 600_000);
        let get_remaining_ms = |it: &Simulation| {
            let end = it.mesh().find_node("n0").ok()?.get_earlier_lease_end(it.mesh().now())?;
            Some(end.0 - it.mesh().now().0)
        };
        simulation.run_until(MINUTE, |it| get_remaining_ms(it).is_some())?;
        let id = submit(&mut simulation, Operation::Revoke(SERVER), None)?;
        let delay_ms = get_remaining_ms(&simulation).unwrap() - remaining_ms;
        simulation.run_for(Duration::from_millis(delay_ms))?;
        simulation.confirm_straggler_down()?;
        assert_eq!(get_remaining_ms(&simulation), None, "remaining_ms={remaining_ms}");
        simulation.run_until(SECOND, |it| {
            it.mesh().get_change(id).is_ok_and(|change| change.state == ChangeState::Complete)
        })?;
    }
    Ok(())
}

#[test]
fn new_metered_node_leaves_a_controller_that_is_lost_before_the_first_lease() -> Result<()> {
    // The delays cover each step from the first view until after the lease has arrived.
    for delay_ms in (0..1000).step_by(25) {
        let settings = Settings { offline_deadline: 16 * SECOND, ..Settings::default() };
        let mut simulation = Simulation::new(1, 1, &settings)?;
        simulation.machines[0].is_metered = true;
        simulation.run_until(MINUTE, |it| it.machines[0].get_view().is_some())?;
        simulation.run_for(Duration::from_millis(delay_ms))?;
        let index = simulation.machines[0].get_replica_index().unwrap();
        simulation.machines[0].replica_blocked_until_ms[index] = u64::MAX;
        simulation.run_for(40 * SECOND).with_context(|| format!("delay_ms={delay_ms}"))?;
        assert_eq!(simulation.machines[0].snapshot_count, 1, "delay_ms={delay_ms}");
    }
    Ok(())
}

#[test]
fn takeovers_during_a_rotation_get_fresh_keys_and_keep_those_of_offline_peers() -> Result<()> {
    for (source, destination) in [(SERVER, GATEWAY), (GATEWAY, SERVER)] {
        // A takeover needs fresh keys only if an agent lacks fencing tokens.
        let capabilities = Capabilities::SUPPORTED.without(Capability::FencingTokens);
        let mut simulation =
            start_mesh_with(|it| it.machines[SCANNER].capabilities = capabilities)?;
        simulation.flows.truncate(1);
        simulation.flows.push(Flow::new(source, destination, 1));
        let until_ms = simulation.now_ms() + 140_000;
        simulation.machines[SCANNER].block_control(until_ms);
        submit(&mut simulation, Operation::Rotate(Some(SERVER)), None)?;
        simulation.run_for(10 * SECOND)?;
        let get_keys = |it: &Simulation| it.machines[SERVER].get_view().unwrap().local.keys;
        // In the second takeover, the gateway has only the key of the first.
        for index in 0..2 {
            let previous_key = get_keys(&simulation).active();
            simulation.clone_machine(SERVER, 40_000);
            simulation.crash_machine(SERVER, 40_000);
            simulation.run_for(MINUTE)?;
            assert_ne!(get_keys(&simulation).active(), previous_key, "index={index}");
            let min_ms = Some(simulation.now_ms() - 1000);
            assert!(simulation.flows.iter().all(|flow| flow.last_delivered_ms > min_ms));
            simulation.machines[GATEWAY].block_control(until_ms);
        }
        simulation.converge(2 * MINUTE)?;
        simulation.run_for(5 * SECOND)?;
        assert_eq!(simulation.machines[SERVER].disk.header.keys.len(), 1);
    }
    Ok(())
}

/// The server has confirmed its new key, and still initiates from both when its tunnels return. The
/// offline gateway delays the retirement. `old_keys.rs` has the check.
#[test]
fn tunnel_that_returns_after_both_confirmations_uses_the_new_key() -> Result<()> {
    let mut simulation = start_mesh()?;
    simulation.flows = vec![Flow::new(SERVER, SCANNER, 1)];
    simulation.set_max_delay(100);
    simulation.step_ms = 20;
    for _ in 0..8 {
        set_offline(&mut simulation, GATEWAY, true);
        simulation.machines[SCANNER].block_tunnels(u64::MAX);
        for slot in [SERVER, SCANNER] {
            simulation.crash_machine(slot, 0);
        }
        simulation.run_for(12 * SECOND)?;
        submit(&mut simulation, Operation::Rotate(Some(SERVER)), None)?;
        let server_id = simulation.machines[SERVER].get_view().unwrap().local.id;
        simulation.run_until(MINUTE, |simulation| {
            let clients = [SERVER, SCANNER].map(|slot| simulation.machines[slot].get_client());
            clients.iter().flatten().filter(|it| it.has_confirmed_keys(server_id)).count() == 2
        })?;
        simulation.run_for(SECOND)?;
        let now_ms = simulation.now_ms();
        simulation.machines[SCANNER].block_tunnels(now_ms);
        simulation.run_for(3 * SECOND)?;
        assert!(simulation.flows[0].last_delivered_ms > Some(now_ms));
        set_offline(&mut simulation, GATEWAY, false);
        simulation.converge(MINUTE)?;
    }
    Ok(())
}
