//! Scripted faults of the control connection (R29), in virtual time.

use std::time::Duration;

use anyhow::Result;
use ceview_model::encoding::Encoding;
use ceview_rollout::{NodeState, Settings};
use ceview_sim::simulation::{Machine, Simulation};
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
    simulation.run_until(timeout, |it| it.mesh().iter_nodes().all(|node| node.acked >= generation))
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
    let mut simulation = start_mesh(1, |machine| machine.is_metered = true)?;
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
