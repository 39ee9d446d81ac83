//! Two machines with one node's keys, and restarts that look like that (R34).

use anyhow::ensure;
use ceview_model::control::Rejection;
use ceview_sim::simulation::Machine;

use super::*;

const CLONE_DURATION_MS: u64 = 3_600_000;

/// Starts a mesh in which the server only answers.
fn start_mesh_with_passive_server(configure: impl Fn(&mut Machine)) -> Result<Simulation> {
    let mut simulation = start_mesh_with(|it| it.machines.iter_mut().for_each(&configure))?;
    simulation.flows.last_mut().unwrap().paused_until_ms = u64::MAX;
    simulation.run_for(SECOND)?;
    simulation.flows.retain(|flow| flow.destination == SERVER);
    Ok(simulation)
}

/// Requires that for 10 s every flow has replies, and that they come only from the expected machine.
fn check_replies(simulation: &mut Simulation, expects_clone: bool) -> Result<()> {
    let count_replies = |it: &mut Simulation| {
        [it.machines[SERVER].sent_packet_count, it.get_newest_clone().unwrap().sent_packet_count]
    };
    let previous_counts = count_replies(simulation);
    for _ in 0..10 {
        let min_ms = Some(simulation.now_ms());
        simulation.run_for(SECOND)?;
        let flows = simulation.flows.iter();
        let silent_count = flows.filter(|flow| flow.last_reply_ms <= min_ms).count();
        ensure!(silent_count == 0, "silent_count={silent_count} flows have no reply for 1 s");
    }
    let (counts, index) = (count_replies(simulation), usize::from(!expects_clone));
    ensure!(counts[index] == previous_counts[index], "the displaced machine has replied");
    Ok(())
}

#[test]
fn peers_and_relays_follow_the_machine_that_the_controllers_admitted_last() -> Result<()> {
    type Configure = fn(&mut Machine);
    let underlays: [(&str, Configure); _] = [
        ("public", |_| {}),
        ("NAT", |it| it.attachment.is_behind_nat = true),
        ("no UDP", |it| it.attachment.is_udp_blocked = true),
        ("only the server has UDP", |it| it.attachment.is_udp_blocked = it.slot != SERVER),
    ];
    for (name, configure) in underlays {
        for is_exact in [true, false] {
            let context = || format!("underlay={name:?}, is_exact={is_exact}");
            let mut simulation = start_mesh_with_passive_server(configure)?;
            let keys = simulation.machines[SERVER].get_view().unwrap().local.keys;
            simulation.machines[SERVER].block_control(u64::MAX);
            simulation.run_for(15 * SECOND)?;
            match is_exact {
                true => simulation.clone_machine_exactly(SERVER, CLONE_DURATION_MS),
                false => simulation.clone_machine(SERVER, CLONE_DURATION_MS),
            }
            simulation.run_for(5 * SECOND)?;
            check_replies(&mut simulation, true).with_context(context)?;
            // A restarted peer has only the published fence.
            simulation.crash_machine(SCANNER, 0);
            simulation.run_for(5 * SECOND)?;
            check_replies(&mut simulation, true).with_context(context)?;

            simulation.get_newest_clone().unwrap().block_control(u64::MAX);
            simulation.run_for(15 * SECOND)?;
            simulation.machines[SERVER].block_control(0);
            simulation.run_for(10 * SECOND)?;
            check_replies(&mut simulation, false).with_context(context)?;
            assert_eq!(simulation.machines[SERVER].get_view().unwrap().local.keys, keys);
        }
    }
    Ok(())
}

fn count_duplicate_events(simulation: &Simulation) -> usize {
    let events = simulation.mesh().iter_events_after(0);
    events.filter(|event| event.kind == ceview_rollout::EventKind::NodeDuplicate).count()
}

#[test]
fn an_exact_copy_is_refused_until_its_original_is_offline() -> Result<()> {
    for allows_offline_start in [false, true] {
        let tags = allows_offline_start.then(|| ["tag:t0".into(), "tag:t1".into()].into());
        let offline_start_tags = tags.unwrap_or_default();
        let settings =
            Settings { offline_deadline: MINUTE, offline_start_tags, ..Settings::default() };
        let mut simulation = Simulation::new(1, 2, &settings)?;
        simulation.flows = vec![Flow::new(SCANNER, SERVER, 1)];
        change_rules(&mut simulation, [Grant::allow_all(1)])?;
        simulation.converge(MINUTE)?;
        simulation.clone_machine_exactly(SERVER, CLONE_DURATION_MS);
        simulation.run_for(5 * SECOND)?;
        let is_refused = |it: &Machine| it.rejection == Some(Rejection::Duplicate);
        assert!(!is_refused(&simulation.machines[SERVER]));
        // The refusal outlasts a lease.
        for _ in 0..18 {
            check_replies(&mut simulation, false)?;
        }
        assert!(is_refused(simulation.get_newest_clone().unwrap()));
        assert_eq!(count_duplicate_events(&simulation), 1);

        simulation.machines[SERVER].block_control(u64::MAX);
        simulation.run_for(2 * MINUTE)?;
        check_replies(&mut simulation, true)?;
    }
    Ok(())
}

#[test]
fn peer_without_a_controller_learns_the_fence_from_the_copy() -> Result<()> {
    let mut simulation = start_mesh_with_passive_server(|_| {})?;
    simulation.machines[SCANNER].block_control(u64::MAX);
    simulation.machines[SERVER].block_control(u64::MAX);
    // The original keeps opening sessions.
    simulation.flows.push(Flow::new(SERVER, SCANNER, 1));
    simulation.clone_machine_exactly(SERVER, CLONE_DURATION_MS);
    simulation.run_for(5 * SECOND)?;
    let delivered_ms = simulation.flows.last().unwrap().last_delivered_ms;
    simulation.run_for(5 * MINUTE)?;
    assert_eq!(simulation.flows.pop().unwrap().last_delivered_ms, delivered_ms);
    check_replies(&mut simulation, true)
}

#[test]
fn node_has_a_fence_only_for_one_lease_after_a_power_loss() -> Result<()> {
    let settings = Settings { offline_deadline: MINUTE, ..Settings::default() };
    let mut simulation = Simulation::new(1, 2, &settings)?;
    simulation.flows = vec![Flow::new(SCANNER, SERVER, 1), Flow::new(SERVER, SCANNER, 1)];
    change_rules(&mut simulation, [Grant::allow_all(1)])?;
    simulation.converge(MINUTE)?;
    let get_endpoints = |it: &Simulation| it.mesh().find_node("n1").unwrap().endpoints.clone();
    let initial = get_endpoints(&simulation);
    simulation.crash_machine(SERVER, 0);
    simulation.run_for(MINUTE)?;
    assert_eq!(get_endpoints(&simulation), initial, "a restart or a renewal was published");

    simulation.reboot_machine(SERVER, 0);
    simulation.run_for(5 * SECOND)?;
    assert!(get_endpoints(&simulation).fence.is_some());
    submit(&mut simulation, Operation::Rotate(None), None)?;
    simulation.run_for(2 * MINUTE)?;
    simulation.converge(MINUTE)?;
    let endpoints = get_endpoints(&simulation);
    assert_eq!((&endpoints.fence, endpoints.version), (&None, initial.version.max(2) + 2));
    Ok(())
}

#[test]
fn offline_start_keeps_its_peers_whenever_the_previous_boot_lost_power() -> Result<()> {
    for uptime_ms in (0..2000).step_by(100) {
        let tags = ["tag:t0".into(), "tag:t1".into()].into();
        let settings = Settings { offline_start_tags: tags, ..Settings::default() };
        let mut simulation = Simulation::new(1, 2, &settings)?;
        simulation.flows = vec![Flow::new(SCANNER, SERVER, 1)];
        change_rules(&mut simulation, [Grant::allow_all(1)])?;
        simulation.converge(MINUTE)?;
        simulation.machines[SERVER].disk_stalled_until_ms = simulation.now_ms() + 1500;
        simulation.reboot_machine(SERVER, 0);
        simulation.run_for(Duration::from_millis(uptime_ms))?;
        simulation.reboot_machine(SERVER, 0);
        let until_ms = simulation.now_ms() + 20_000;
        simulation.machines[SERVER].block_control(until_ms);
        simulation.run_for(3 * SECOND)?;
        let last_reply_ms = simulation.flows[0].last_reply_ms;
        assert!(last_reply_ms > Some(simulation.now_ms() - 500), "uptime_ms={uptime_ms}");

        // The next lease brings another token, and ends no session.
        simulation.flows[0].max_gap_ms = 0;
        simulation.run_for(30 * SECOND)?;
        let max_gap_ms = simulation.flows[0].max_gap_ms;
        assert!(max_gap_ms <= simulation.probe_interval_ms, "max_gap_ms={max_gap_ms}");
        assert_eq!(count_duplicate_events(&simulation), 0, "uptime_ms={uptime_ms}");
    }
    Ok(())
}

/// A known issue: a stalled process equals a dead one.
#[test]
#[should_panic(expected = "the copy has taken the node")]
fn an_exact_copy_is_refused_while_its_original_stalls() {
    let mut simulation = start_mesh_with_passive_server(|_| {}).unwrap();
    let stall = Settings::default().step_timeout + 4 * SECOND;
    simulation.machines[SERVER].paused_until_ms = simulation.now_ms() + stall.as_millis() as u64;
    simulation.clone_machine_exactly(SERVER, CLONE_DURATION_MS);
    simulation.run_for(stall + 10 * SECOND).unwrap();
    let rejection = &simulation.machines[SERVER].rejection;
    assert_ne!(*rejection, Some(Rejection::Duplicate), "the copy has taken the node");
}

/// A known issue: no message tells the machine of the confirmation.
#[test]
#[should_panic(expected = "R17: n1 forwards without a lease on the controllers")]
fn offline_start_after_confirm_down_forwards_nothing() {
    let offline_start_tags = ["tag:t0".into(), "tag:t1".into()].into();
    let settings = Settings { offline_start_tags, ..Settings::default() };
    let mut simulation = Simulation::new(1, 2, &settings).unwrap();
    simulation.flows = vec![Flow::new(SCANNER, SERVER, 1)];
    change_rules(&mut simulation, [Grant::allow_all(1)]).unwrap();
    simulation.converge(MINUTE).unwrap();
    [SCANNER, SERVER].iter().for_each(|&slot| simulation.machines[slot].block_control(u64::MAX));
    simulation.crash_machine(SERVER, 30_000);
    simulation.run_for(20 * SECOND).unwrap();
    simulation.operate(Operation::Other(Action::ConfirmDown("n1".into())), None).unwrap();
    let id = change_rules(&mut simulation, []).unwrap();
    wait_for_state(&mut simulation, id, ChangeState::Enforced, 5 * SECOND).unwrap();
    simulation.run_for(MINUTE).unwrap();
}
