//! A device whose gateway fails at each step of a change.

use anyhow::ensure;
use ceview_model::{DeviceLink, WireguardKey};
use ceview_rollout::Gate;

use super::*;

const GATEWAYS: [Slot; 2] = [0, 3];
const DEVICE: Slot = 2;
const PRINTER: DeviceLink = DeviceLink::Lan(std::net::Ipv4Addr::new(192, 168, 1, 40));
const CLIENT: DeviceLink = DeviceLink::Wireguard(WireguardKey([1; 32]));
const NEW_CLIENT_KEY: WireguardKey = WireguardKey([2; 32]);

/// The server and the device send to both ports of each other. The first two flows use port 1.
fn start_site(link: DeviceLink) -> Result<Simulation> {
    let settings = Settings { drain: SECOND / 2, ..Settings::default() };
    let mut simulation = Simulation::new(1, 4, &settings)?;
    simulation.add_device(DEVICE, GATEWAYS, link)?;
    let build_flows = |port| [Flow::new(SERVER, DEVICE, port), Flow::new(DEVICE, SERVER, port)];
    simulation.flows = [1, 2].into_iter().flat_map(build_flows).collect();
    simulation.step_ms = 50;
    change_rules(&mut simulation, [Grant::allow_all(1), Grant::allow_all(2)])?;
    simulation.converge(MINUTE)?;
    Ok(simulation)
}

fn wait_for_replies(simulation: &mut Simulation, timeout: Duration) -> Result<()> {
    let since_ms = Some(simulation.now_ms() + simulation.probe_interval_ms);
    simulation.run_until(timeout, |it| it.flows[..2].iter().all(|it| it.last_reply_ms > since_ms))
}

#[test]
fn each_change_completes_whichever_step_the_gateway_fails_in() -> Result<()> {
    let operations = [
        Operation::ChangeRules(RuleChange::from_grants([Grant::allow_all(1)])),
        Operation::Rotate(None),
        Operation::Renumber("100.64.0.0/10".parse()?),
    ];
    for (operation, is_partition) in operations.iter().flat_map(|it| [(it, false), (it, true)]) {
        let link = if is_partition { PRINTER } else { CLIENT };
        for step_count in 0.. {
            let mut simulation = start_site(link)?;
            let id = submit(&mut simulation, operation.clone(), None)?;
            simulation.run_for(Duration::from_millis(simulation.step_ms))?;
            if link == CLIENT {
                simulation.load_client_key(NEW_CLIENT_KEY)?;
            }
            simulation.run_for(Duration::from_millis(step_count * simulation.step_ms))?;
            let is_complete = get_state(&simulation, id) == ChangeState::Complete;
            let mut fail_over = || {
                let until_ms = simulation.now_ms() + 4000;
                match is_partition {
                    true => [GATEWAYS[0], DEVICE]
                        .iter()
                        .for_each(|&it| simulation.machines[it].block_control(until_ms)),
                    false => simulation.crash_gateway(GATEWAYS[0], 4000),
                }
                simulation.claim_device(GATEWAYS[1]);
                wait_for_replies(&mut simulation, 2 * SECOND)?;
                simulation.converge(MINUTE)
            };
            fail_over().with_context(|| {
                format!("{operation:?} is_partition={is_partition} step_count={step_count}")
            })?;
            if is_complete {
                break;
            }
        }
    }
    Ok(())
}

#[test]
fn a_peer_without_a_controller_keeps_the_device_through_takeovers() -> Result<()> {
    let mut simulation = start_site(PRINTER)?;
    simulation.machines[SERVER].block_control(u64::MAX);
    for index in [0, 1, 0] {
        simulation.crash_gateway(GATEWAYS[index], 1000);
        simulation.claim_device(GATEWAYS[1 - index]);
        wait_for_replies(&mut simulation, 2 * SECOND).with_context(|| format!("index={index}"))?;
        simulation.run_for(5 * SECOND)?;
    }
    let now_ms = simulation.now_ms();
    simulation.machines[SERVER].block_control(now_ms);
    simulation.converge(MINUTE)
}

/// The first gateway and the server lose their controllers together, and a rule is removed.
fn remove_rule_after_partition() -> Result<()> {
    let mut simulation = start_site(PRINTER)?;
    let until_ms = simulation.now_ms() + 20_000;
    [GATEWAYS[0], DEVICE, SERVER]
        .iter()
        .for_each(|&it| simulation.machines[it].block_control(until_ms));
    simulation.claim_device(GATEWAYS[1]);
    simulation.run_for(2 * SECOND)?;
    let id = change_rules(&mut simulation, [Grant::allow_all(1)])?;
    simulation.run_for(15 * SECOND)?;
    ensure!(get_state(&simulation, id) == ChangeState::Enforced, "the removal is not held");
    simulation.converge(MINUTE)
}

#[test]
fn the_revocations_of_a_device_and_its_peer_complete_once_the_gateways_have_stopped_it()
-> Result<()> {
    for has_takeover in [false, true] {
        let mut simulation = start_site(PRINTER)?;
        let until_ms = simulation.now_ms() + 20_000;
        for slot in [GATEWAYS[0], SERVER] {
            simulation.machines[slot].block_control(until_ms);
        }
        simulation.machines[DEVICE].block_control(u64::MAX);
        if has_takeover {
            simulation.claim_device(GATEWAYS[1]);
            simulation.run_for(2 * SECOND)?;
        }
        let mut ids = Vec::new();
        for slot in [SERVER, DEVICE] {
            ids.push(submit(&mut simulation, Operation::Revoke(slot), None)?);
        }
        let is_complete = |it: &Simulation, id| get_state(it, id) == ChangeState::Complete;
        simulation.run_for(15 * SECOND)?;
        assert!(!ids.iter().any(|&id| is_complete(&simulation, id)), "has_takeover={has_takeover}");
        simulation.run_until(MINUTE, |it| ids.iter().all(|&id| is_complete(it, id)))?;
        simulation.run_for(5 * SECOND)?;
    }
    Ok(())
}

/// The client loads its new file only after the rotation has waited for it.
fn rotate_client_late() -> Result<()> {
    let mut simulation = start_site(CLIENT)?;
    submit(&mut simulation, Operation::Rotate(None), None)?;
    simulation.run_for(10 * SECOND)?;
    simulation.load_client_key(NEW_CLIENT_KEY)?;
    simulation.converge(MINUTE)
}

#[test]
fn removing_a_gate_of_devices_breaks_a_promise() -> Result<()> {
    type Script = fn() -> Result<()>;
    let test_cases: [(_, Script, _); 3] = [
        (Gate::FormerGateway, remove_rule_after_partition, "R17"),
        (Gate::EarlierInstance, remove_rule_after_partition, "R17"),
        (Gate::ClientKey, rotate_client_late, "R12"),
    ];
    for (gate, run_script, expected_violation) in test_cases {
        run_script()?;
        Gate::set_removed(Some(gate));
        let result = run_script();
        Gate::set_removed(None);
        let error = result.err().with_context(|| format!("the promises hold without {gate:?}"))?;
        let violation = format!("{error:#}");
        ensure!(violation.contains(expected_violation), "gate={gate:?}: {violation}");
    }
    Ok(())
}

#[test]
fn access_to_a_device_ends_on_time_at_a_standby_without_a_controller() -> Result<()> {
    for link in [PRINTER, CLIENT] {
        let mut simulation = start_site(link)?;
        change_rules(&mut simulation, [Grant::allow_all(1)])?;
        simulation.converge(MINUTE)?;
        let granted_ms = simulation.now_ms();
        let grant = Grant::between(SERVER, DEVICE, 2);
        simulation.operate(Operation::GrantAccess(grant, 20 * SECOND), None)?;
        simulation.run_for(3 * SECOND)?;
        simulation.crash_gateway(GATEWAYS[0], 60_000);
        simulation.claim_device(GATEWAYS[1]);
        simulation.run_for(5 * SECOND)?;
        for slot in [SERVER, DEVICE, GATEWAYS[1]] {
            simulation.machines[slot].block_control(granted_ms + 60_000);
        }
        simulation.run_for(20 * SECOND)?;
        let elapsed_ms = simulation.flows[2].last_reply_ms.unwrap_or(0).saturating_sub(granted_ms);
        assert!((18_000..22_000).contains(&elapsed_ms), "link={link:?} elapsed_ms={elapsed_ms}");
        wait_for_replies(&mut simulation, 2 * SECOND)?;
    }
    Ok(())
}
