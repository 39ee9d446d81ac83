//! What holds the queue while the scanner and the server reach each other and no controller (R9).

use ceview_rollout::{Gate, PartName};

use super::*;

pub fn set_site_isolated(simulation: &mut Simulation, is_isolated: bool) -> Result<()> {
    let until_ms = if is_isolated { u64::MAX } else { simulation.now_ms() };
    let state = Some(if is_isolated { NodeState::Offline } else { NodeState::Live });
    [SCANNER, SERVER].iter().for_each(|&slot| simulation.machines[slot].block_control(until_ms));
    simulation.run_until(5 * MINUTE, |simulation| {
        [SCANNER, SERVER].iter().all(|&slot| simulation.get_node_state(slot) == state)
    })?;
    simulation.run_for(SECOND)
}

/// Returns the state of the change after a few seconds.
fn allow_ports(simulation: &mut Simulation, ports: &[u16]) -> Result<ChangeState> {
    let grants = Vec::from_iter(ports.iter().map(|&port| Grant::allow_all(port)));
    let id = change_rules(simulation, grants)?;
    simulation.run_for(3 * SECOND)?;
    Ok(get_state(simulation, id))
}

/// Asserts that `run` passes, and that the oracle reports `expected_violation` without `gate`.
#[track_caller]
pub fn assert_needs_gate(gate: Gate, expected_violation: &str, run: fn() -> Result<()>) {
    run().unwrap();
    Gate::set_removed(Some(gate));
    let result = run();
    Gate::set_removed(None);
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains(expected_violation), "gate={gate:?}: {error}");
}

#[test]
fn only_a_rollback_that_allows_every_remaining_flow_releases_the_queue() {
    assert_needs_gate(Gate::SkippedRuleChanges, "P2", || {
        let mut simulation = start_mesh()?;
        set_site_isolated(&mut simulation, true)?;
        assert_eq!(allow_ports(&mut simulation, &[])?, ChangeState::Enforced);
        for ports in [&[][..], &[2]] {
            assert_eq!(allow_ports(&mut simulation, ports)?, ChangeState::Queued);
        }
        assert_eq!(allow_ports(&mut simulation, &[1, 2])?, ChangeState::Complete);
        SCANNER_FLOWS.iter().for_each(|&it| assert_has_no_gap(&simulation, it));
        set_site_isolated(&mut simulation, false)?;
        simulation.converge(MINUTE)
    });
}

#[test]
fn a_removal_is_held_only_if_the_site_can_have_received_the_rule() {
    assert_needs_gate(Gate::AdmissionBarrier, "passes both ends", || {
        let mut simulation = start_mesh()?;
        allow_ports(&mut simulation, &[1])?;
        set_site_isolated(&mut simulation, true)?;
        for ports in [&[1, 2][..], &[1], &[1, 2]] {
            assert_eq!(allow_ports(&mut simulation, ports)?, ChangeState::Complete);
        }
        set_site_isolated(&mut simulation, false)?;
        set_site_isolated(&mut simulation, true)?;
        assert_eq!(allow_ports(&mut simulation, &[1])?, ChangeState::Enforced);
        set_site_isolated(&mut simulation, false)?;
        simulation.converge(MINUTE)
    });
}

/// Returns the state of the change after a few seconds.
fn submit_to_part(simulation: &mut Simulation, change: RuleChange) -> Result<ChangeState> {
    let id = simulation.operate(Operation::ChangeRules(change), None)?.expect("a change is saved");
    simulation.run_for(3 * SECOND)?;
    Ok(get_state(simulation, id))
}

/// Returns a change that lets the scanner's tag reach `ports` of every node, in part 1.
fn build_part_change(ports: &[u16]) -> RuleChange {
    let source = Selector::Tag(SCANNER as u8);
    let grants =
        ports.iter().map(|&port| Grant { source: source.clone(), ..Grant::allow_all(port) });
    RuleChange { part: 1, ..RuleChange::from_grants(Vec::from_iter(grants)) }
}

/// Returns an isolated site for which only part 1 allows port 2.
fn start_isolated_site_with_part() -> Result<Simulation> {
    let mut simulation = start_mesh()?;
    simulation.operate(Operation::create_part(PartName::parse("p1")?), None)?;
    submit_to_part(&mut simulation, build_part_change(&[2]))?;
    allow_ports(&mut simulation, &[1])?;
    set_site_isolated(&mut simulation, true)?;
    Ok(simulation)
}

#[test]
fn a_held_part_delays_only_its_own_changes() {
    assert_needs_gate(Gate::PartQueue, "P2", || {
        let mut simulation = start_isolated_site_with_part()?;
        assert_eq!(submit_to_part(&mut simulation, build_part_change(&[]))?, ChangeState::Enforced);
        assert_eq!(submit_to_part(&mut simulation, build_part_change(&[1]))?, ChangeState::Queued);
        assert_eq!(allow_ports(&mut simulation, &[1])?, ChangeState::Complete);
        set_site_isolated(&mut simulation, false)?;
        simulation.converge(MINUTE)
    });
}

#[test]
fn a_retag_holds_the_part_that_loses_a_flow() {
    assert_needs_gate(Gate::RetaggedParts, "P2", || {
        let mut simulation = start_isolated_site_with_part()?;
        let retag = RuleChange { retags: vec![(SCANNER, SERVER as u8)], ..RuleChange::default() };
        assert_eq!(submit_to_part(&mut simulation, retag)?, ChangeState::Enforced);
        assert_eq!(submit_to_part(&mut simulation, build_part_change(&[1]))?, ChangeState::Queued);
        assert_eq!(allow_ports(&mut simulation, &[1])?, ChangeState::Complete);
        set_site_isolated(&mut simulation, false)?;
        simulation.converge(MINUTE)
    });
}

/// Stages the removal of `removed`, advances the server before or after its site is isolated, and ends the
/// stage. Returns the change's state.
fn end_stage_past_isolated_site(removed: Grant, is_advanced_first: bool) -> Result<ChangeState> {
    let mut simulation = start_mesh()?;
    let gateway_grant = Grant::between(GATEWAY, SCANNER, 2);
    change_rules(&mut simulation, [Grant::allow_all(1), gateway_grant, removed])?;
    simulation.converge(MINUTE)?;
    let change = RuleChange { is_staged: true, ..RuleChange::from_grants([Grant::allow_all(1)]) };
    let id = submit(&mut simulation, Operation::ChangeRules(change), None)?;
    set_site_isolated(&mut simulation, !is_advanced_first)?;
    SCANNER_FLOWS.iter().for_each(|&it| assert_has_no_gap(&simulation, it));
    for slot in [SERVER, SCANNER] {
        simulation.operate(Operation::MoveStage { slot: Some(slot), is_advanced: true }, None)?;
    }
    simulation.run_for(3 * SECOND)?;
    set_site_isolated(&mut simulation, true)?;
    simulation.operate(Operation::MoveStage { slot: None, is_advanced: true }, None)?;
    simulation.run_for(3 * SECOND)?;
    let state = get_state(&simulation, id);
    assert_has_no_gap(&simulation, SCANNER_FLOWS[0]);
    set_site_isolated(&mut simulation, false)?;
    simulation.converge(MINUTE)?;
    Ok(state)
}

#[test]
fn the_end_of_a_stage_waits_only_for_a_site_that_missed_its_advance() {
    let state = end_stage_past_isolated_site(Grant::between(SCANNER, SERVER, 2), true);
    assert_eq!(state.unwrap(), ChangeState::Complete);
    // Each node can take the other's datagrams for replies to its own.
    let state = end_stage_past_isolated_site(Grant::allow_all(2), true);
    assert_eq!(state.unwrap(), ChangeState::Enforced);
    assert_needs_gate(Gate::StagedDestination, "passes both ends", || {
        assert_eq!(
            end_stage_past_isolated_site(Grant::between(SCANNER, SERVER, 2), false)?,
            ChangeState::Enforced
        );
        Ok(())
    });
}
