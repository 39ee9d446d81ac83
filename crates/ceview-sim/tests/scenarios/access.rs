//! An access grant ends on time, whatever happens to the nodes and the controllers (R39).

use ceview_rollout::Gate;

use super::queue::{assert_needs_gate, set_site_isolated};
use super::*;

type Script = fn(&mut Simulation) -> Result<()>;

const DURATION: Duration = Duration::from_secs(100);

/// Returns a mesh in which only a grant allows the scanner's flow to port 2, and the time of that grant.
fn start_with_grant(prepare: Script) -> Result<(Simulation, u64)> {
    let mut simulation = start_mesh()?;
    prepare(&mut simulation)?;
    change_rules(&mut simulation, vec![Grant::allow_all(1)])?;
    simulation.converge(MINUTE)?;
    let granted_ms = simulation.now_ms();
    simulation
        .operate(Operation::GrantAccess(Grant::between(SCANNER, SERVER, 2), DURATION), None)?;
    simulation.run_for(3 * SECOND)?;
    Ok((simulation, granted_ms))
}

fn get_last_reply_ms(simulation: &Simulation) -> u64 {
    let mut flows = simulation.flows.iter();
    let flow = flows.find(|it| (it.source, it.destination, it.port) == (SCANNER, SERVER, 2));
    flow.and_then(|flow| flow.last_reply_ms).unwrap_or(0)
}

/// Runs `inject_fault` during a grant. The flow has to work in the grant's last two seconds, and the oracle
/// checks that it does not afterwards.
fn run_to_expiry(prepare: Script, inject_fault: Script) -> Result<()> {
    let (mut simulation, granted_ms) = start_with_grant(prepare)?;
    inject_fault(&mut simulation)?;
    simulation
        .run_until(5 * MINUTE, |it| it.now_ms() > granted_ms + 2 * DURATION.as_millis() as u64)?;
    let elapsed = Duration::from_millis(get_last_reply_ms(&simulation) - granted_ms);
    assert!(
        (DURATION - 2 * SECOND..DURATION + 2 * SECOND).contains(&elapsed),
        "elapsed={elapsed:?}"
    );
    assert_eq!(simulation.mesh().iter_active_grants().count(), 0);
    assert_eq!(simulation.mesh().iter_open_changes().count(), 0);
    Ok(())
}

#[test]
fn an_isolated_site_ends_a_grant_by_itself() {
    assert_needs_gate(Gate::AccessCountdown, "R39", || {
        run_to_expiry(|_| Ok(()), |simulation| set_site_isolated(simulation, true))
    });
}

#[test]
fn a_grant_outlives_a_renumber_and_a_rotation() {
    run_to_expiry(
        |_| Ok(()),
        |simulation| {
            simulation.operate(Operation::Renumber("100.64.0.0/10".parse()?), None)?;
            simulation.operate(Operation::Rotate(None), None).map(drop)
        },
    )
    .unwrap();
}

#[test]
fn a_revocation_stays_open_while_an_isolated_site_has_the_grant() {
    assert_needs_gate(Gate::WithdrawnAccess, "P2", || {
        let (mut simulation, _) = start_with_grant(|_| Ok(()))?;
        set_site_isolated(&mut simulation, true)?;
        simulation.operate(Operation::RevokeAccess, None)?;
        let next = change_rules(
            &mut simulation,
            vec![Grant::allow_all(1), Grant::between(SERVER, SCANNER, 2)],
        )?;
        simulation.run_for(5 * SECOND)?;
        assert_eq!(get_state(&simulation, next), ChangeState::Complete);
        assert_eq!(simulation.mesh().iter_open_changes().count(), 1);
        assert!(get_last_reply_ms(&simulation) + 1000 > simulation.now_ms());
        simulation
            .run_until(DURATION + 2 * SECOND, |it| it.mesh().iter_open_changes().count() == 0)?;
        simulation.run_for(5 * SECOND)
    });
}

#[test]
fn time_without_a_majority_neither_lengthens_nor_shortens_a_grant() {
    let stop_controllers: Script = |simulation| {
        simulation.stop_controllers(40_000);
        simulation.run_for(MINUTE)
    };
    run_to_expiry(stop_controllers, |_| Ok(())).unwrap();
    run_to_expiry(stop_controllers, |simulation| set_site_isolated(simulation, true)).unwrap();
    // The restarted nodes get leases from a replicated clock that has lost 40 s.
    run_to_expiry(
        |_| Ok(()),
        |simulation| {
            simulation.stop_controllers(40_000);
            [SCANNER, SERVER].iter().for_each(|&slot| simulation.crash_machine(slot, 1000));
            simulation.run_for(MINUTE)?;
            set_site_isolated(simulation, true)
        },
    )
    .unwrap();
}

fn allow_offline_starts(simulation: &mut Simulation) -> Result<()> {
    let offline_start_tags = ["tag:t0".into(), "tag:t1".into()].into();
    let settings = Settings { offline_start_tags, ..Settings::default() };
    simulation.operate(Operation::Other(Action::SetSettings(settings)), None).map(drop)
}

#[test]
fn an_agent_that_restarts_at_an_isolated_site_continues_the_countdown() {
    run_to_expiry(allow_offline_starts, |simulation| {
        simulation.run_for(30 * SECOND)?;
        set_site_isolated(simulation, true)?;
        [SCANNER, SERVER].iter().for_each(|&slot| simulation.crash_machine(slot, 5000));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_machine_that_reboots_at_an_isolated_site_suspends_its_grants_until_it_has_a_controller() {
    run_to_expiry(allow_offline_starts, |simulation| {
        set_site_isolated(simulation, true)?;
        let rebooted_ms = simulation.now_ms();
        simulation.reboot_machine(SERVER, 1000);
        simulation.run_for(25 * SECOND)?;
        assert!(simulation.flows[SCANNER_FLOWS[0]].last_reply_ms > Some(rebooted_ms + 1000));
        assert!(get_last_reply_ms(simulation) < rebooted_ms + 1000);
        set_site_isolated(simulation, false)
    })
    .unwrap();
}
