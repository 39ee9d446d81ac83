//! A source passes the flows of both versions of a stage, so its acknowledgement closes none of them (R38).

use ceview_rollout::{Gate, PartName};

use super::queue::assert_needs_gate;
use super::*;

/// Stages the scanner's flow to port 2 in the part `p1`, and advances no node.
fn stage_flow(simulation: &mut Simulation) -> Result<()> {
    simulation.operate(Operation::create_part(PartName::parse("p1")?), None)?;
    let change = RuleChange::from_grants([Grant::between(SCANNER, SERVER, 2)]);
    let change = RuleChange { part: 1, is_staged: true, ..change };
    simulation.operate(Operation::ChangeRules(change), None)?;
    simulation.run_for(3 * SECOND)
}

/// Runs `removal` while only the scanner reaches a controller, and then lets the server return.
fn remove_past_isolated_server(simulation: &mut Simulation, removal: Operation) -> Result<()> {
    stage_flow(simulation)?;
    simulation.machines[SERVER].block_control(u64::MAX);
    simulation.run_until(MINUTE, |it| it.get_node_state(SERVER) == Some(NodeState::Offline))?;
    let id = submit(simulation, removal, None)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(get_state(simulation, id), ChangeState::Enforced);
    let now_ms = simulation.now_ms();
    simulation.machines[SERVER].block_control(now_ms);
    simulation.run_until(MINUTE, |it| get_state(it, id) == ChangeState::Complete)
}

#[test]
fn the_removal_of_a_staged_flow_waits_for_its_destination() {
    assert_needs_gate(Gate::StagedSource, "R38", || {
        let removal = Operation::ChangeRules(RuleChange::from_grants([Grant::allow_all(1)]));
        remove_past_isolated_server(&mut start_mesh()?, removal)
    });
}

#[test]
fn the_revocation_of_a_staged_flow_waits_for_its_destination() {
    assert_needs_gate(Gate::StagedSource, "R38", || {
        let mut simulation = start_mesh()?;
        change_rules(&mut simulation, vec![Grant::allow_all(1)])?;
        let grant = Operation::GrantAccess(Grant::between(SCANNER, SERVER, 2), 10 * MINUTE);
        simulation.operate(grant, None)?;
        remove_past_isolated_server(&mut simulation, Operation::RevokeAccess)
    });
}

/// Runs `removal` while only the scanner reaches a controller, and then stages the flow that it removed.
fn stage_past_isolated_server(simulation: &mut Simulation, removal: Operation) -> Result<()> {
    simulation.run_for(3 * SECOND)?;
    simulation.machines[SERVER].block_control(u64::MAX);
    simulation.run_until(MINUTE, |it| it.get_node_state(SERVER) == Some(NodeState::Offline))?;
    let id = submit(simulation, removal, None)?;
    simulation.run_until(MINUTE, |it| get_state(it, id) == ChangeState::Complete)?;
    stage_flow(simulation)?;
    let now_ms = simulation.now_ms();
    simulation.machines[SERVER].block_control(now_ms);
    simulation.run_until(MINUTE, |it| it.mesh().has_stages())?;
    simulation.run_for(3 * SECOND)
}

#[test]
fn a_stage_waits_for_a_destination_that_lacks_the_removal_of_its_flow() {
    assert_needs_gate(Gate::ReopenedFlows, "R38", || {
        let removal = Operation::ChangeRules(RuleChange::from_grants([Grant::allow_all(1)]));
        stage_past_isolated_server(&mut start_mesh()?, removal)
    });
}

#[test]
fn a_stage_waits_for_a_destination_that_lacks_the_revocation_of_its_flow() {
    assert_needs_gate(Gate::ReopenedFlows, "R38", || {
        let mut simulation = start_mesh()?;
        change_rules(&mut simulation, vec![Grant::allow_all(1)])?;
        let grant = Operation::GrantAccess(Grant::between(SCANNER, SERVER, 2), 10 * MINUTE);
        simulation.operate(grant, None)?;
        stage_past_isolated_server(&mut simulation, Operation::RevokeAccess)
    });
}
