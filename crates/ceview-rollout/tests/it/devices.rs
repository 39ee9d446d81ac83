//! Devices, and which gateway may enroll them.

use std::time::Duration;

use ceview_model::*;
use ceview_rollout::*;

use crate::fleet::{Fleet, make_keys};

mod claims;
mod clients;
mod instances;
mod renumbers;
mod revocations;

const VIA: &str = "tag:gateway";
const SECOND: Duration = Duration::from_secs(1);

fn build_import(name: &str, via: &str, lan_address: &str) -> Action {
    build_link_import(name, via, DeviceLink::Lan(lan_address.parse().unwrap()), None)
}

fn build_link_import(
    name: &str,
    via: &str,
    link: DeviceLink,
    new_key: Option<WireguardKey>,
) -> Action {
    let identity =
        Identity { name: name.into(), tags: vec!["tag:printer".into()], user: None, site: None };
    Action::ImportDevices {
        reservations: vec![Reservation { identity, address: None }],
        devices: vec![DeviceRow { name: name.into(), via: via.into(), link, new_key }],
        seed: GatewaySecret(new_key.map_or([0; 32], |key| key.0)),
    }
}

fn get_token_hash(gateway: &str) -> TokenHash {
    TokenHash::from_secret(gateway.as_bytes())
}

impl Fleet {
    /// `gateway-1` runs a printer that a server may reach. `gateway-2` has heard it, and
    /// `gateway-3` has not.
    fn with_printer() -> Self {
        Self::with_device(build_import("printer", VIA, "192.168.1.40"))
    }

    fn with_device(import: Action) -> Self {
        let mut fleet = Self::new(&["server-1", "gateway-1", "gateway-2", "gateway-3"]);
        fleet.operate(import).unwrap();
        fleet.apply_grants(&[("tag:server", "tag:printer", "tcp:9100")]);
        for gateway in ["gateway-1", "gateway-2", "gateway-3"] {
            fleet.report_status(gateway, GatewayStatus::default());
        }
        fleet.claim_group("gateway-1");
        fleet.enroll_printer("gateway-1").unwrap();
        let heard = GatewayStatus { heard_groups: vec![0], ..fleet.build_status("gateway-2") };
        fleet.report_status("gateway-2", heard);
        fleet.run_for(2 * SECOND);
        assert_eq!(fleet.get_view("printer").peers.len(), 1);
        fleet
    }

    /// Returns the status of a gateway that has applied its last assignment.
    fn build_status(&self, gateway: &str) -> GatewayStatus {
        let revision = self.notices.iter().rev().find_map(|(node_id, notice)| match notice {
            Notice::GatewayAssignment(it) if *node_id == self.get_id(gateway) => Some(it.revision),
            _ => None,
        });
        GatewayStatus { revision: revision.unwrap(), ..GatewayStatus::default() }
    }

    fn report_status(&mut self, gateway: &str, status: GatewayStatus) {
        let token_hash = Box::new(get_token_hash(gateway));
        self.report(gateway, Report::Gateway { token_hash, status: Box::new(status) });
    }

    fn claim_group(&mut self, gateway: &str) {
        let status = GatewayStatus { claimed_groups: vec![0], ..self.build_status(gateway) };
        self.report_status(gateway, status);
    }

    fn enroll_printer(&mut self, gateway: &str) -> Result<(), Refusal> {
        self.enroll_device("printer", gateway)
    }

    fn enroll_device(&mut self, device: &str, gateway: &str) -> Result<(), Refusal> {
        let (name, seed) = (format_device_name(self.get_id(device)), self.notices.len() as u128);
        let keys = make_keys(1 << 127 | seed);
        let enrollment = Enrollment::new(get_token_hash(gateway), name, keys);
        let Reply::Enrolled(mut results) = self.apply(Command::Enroll(vec![enrollment])) else {
            unreachable!()
        };
        results.remove(0)?;
        assert_eq!(self.get_record(device).keys, Keys::Single(keys.wireguard));
        self.load_snapshot(device);
        let instance = InstanceId(self.get_id(gateway).0.into());
        self.report(device, Report::Identify { instance, release: Box::new(Release::CURRENT) });
        Ok(())
    }

    fn get_active_gateway(&self) -> Option<&str> {
        let (_, group) = self.mesh.get_device(self.get_id("printer")).unwrap();
        Some(self.mesh.get_node(group.active_gateway?).unwrap().name())
    }

    fn fail_over(&mut self) {
        self.freeze("printer");
        self.claim_group("gateway-2");
        self.enroll_printer("gateway-2").unwrap();
    }
}

#[test]
fn only_a_gateway_on_the_same_lan_takes_over_and_only_the_active_one_enrolls() {
    let mut fleet = Fleet::with_printer();
    fleet.claim_group("gateway-3");
    assert_eq!(fleet.get_active_gateway(), Some("gateway-1"));
    assert!(fleet.enroll_printer("gateway-2").is_err());
    let late_claim = GatewayStatus { claimed_groups: vec![0], ..fleet.build_status("gateway-1") };
    fleet.fail_over();
    fleet.report_status("gateway-1", late_claim);
    assert_eq!(fleet.get_active_gateway(), Some("gateway-2"));
    assert!(fleet.enroll_printer("gateway-1").is_err());
    let peer = &fleet.get_view("server-1").peers[&fleet.get_id("printer")];
    assert_eq!(peer.record, *fleet.get_record("printer"));
}

#[test]
fn a_rule_with_sites_is_refused_for_a_device_whose_standby_would_deny_it() {
    for (outdated_name, is_refused) in [("gateway-2", true), ("gateway-3", false)] {
        let mut fleet = Fleet::with_printer();
        let release = Release { version: "0.4.0".into(), capabilities: Capabilities::REQUIRED };
        let report = Report::Identify { instance: InstanceId::UNKNOWN, release: release.into() };
        fleet.report(outdated_name, report);
        let request = fleet.make_policy_request(&[("site:north", "tag:printer", "tcp:9100")]);
        let refusal = fleet.operate(Action::ApplyPolicy(request)).err();
        assert_eq!(refusal.map(|it| it.message.contains("gateway-2")), is_refused.then_some(true));
    }
}

#[test]
fn the_gateways_confirm_the_stop_of_a_revoked_device() {
    for is_removal in [false, true] {
        let mut fleet = Fleet::with_printer();
        ["printer", "server-1"].iter().for_each(|name| fleet.take_offline(name));
        // The printer has not acknowledged the revocation of its peer when it is revoked itself.
        let id = fleet.submit(Action::Revoke("server-1".into()));
        let action = if is_removal { Action::Remove } else { Action::Revoke };
        let printer_id = fleet.get_id("printer");
        fleet.submit(action("printer".into()));
        // A pair of revoked nodes closes once both have confirmed their stop.
        let incarnation = fleet.mesh.find_node("server-1").unwrap().incarnation;
        fleet
            .report("server-1", Report::Resync(Resync { incarnation, ..Resync::default() }.into()));
        for (gateway, is_awaited) in
            [("gateway-3", true), ("gateway-1", true), ("gateway-2", false)]
        {
            fleet.report_status(gateway, fleet.build_status(gateway));
            fleet.run_for(2 * SECOND);
            let printer = fleet.mesh.get_node(printer_id).unwrap();
            assert_eq!(
                fleet.mesh.awaits_stop_confirmation(printer),
                is_awaited,
                "gateway={gateway}"
            );
            assert_eq!(
                fleet.get_state(id) == ChangeState::Complete,
                !is_awaited,
                "gateway={gateway}"
            );
        }
    }
}

#[test]
fn a_removal_waits_for_a_replaced_gateway_until_it_confirms_or_is_confirmed_down() {
    for does_return in [true, false] {
        let mut fleet = Fleet::with_printer();
        let acked = fleet.mesh.get_acked(fleet.mesh.find_node("printer").unwrap().id());
        // The first gateway and the server are isolated together, and still exchange packets.
        ["server-1", "gateway-1"].iter().for_each(|name| fleet.take_offline(name));
        fleet.fail_over();
        let id = fleet.apply_grants(&[("tag:server", "tag:printer", "tcp:631")]);
        fleet.run_for(5 * SECOND);
        let get_generation = |fleet: &Fleet| {
            fleet.mesh.get_enforced_generation(fleet.mesh.find_node("printer").unwrap())
        };
        assert_eq!((fleet.get_state(id), get_generation(&fleet)), (ChangeState::Enforced, acked));
        if does_return {
            fleet.bring_online("gateway-1");
            fleet.report_status("gateway-1", fleet.build_status("gateway-1"));
        } else {
            fleet.operate(Action::ConfirmDown("gateway-1".into())).unwrap();
        }
        fleet.run_for(SECOND);
        let expected = (ChangeState::Complete, fleet.mesh.head().generation);
        assert_eq!((fleet.get_state(id), get_generation(&fleet)), expected);
    }
}

#[test]
fn a_revoked_gateway_loses_the_keys_of_its_devices_in_the_same_entry() {
    let mut fleet = Fleet::with_printer();
    let printer_id = fleet.get_id("printer");
    let held_keys = Vec::from_iter(fleet.mesh.iter_identity_keys(printer_id));
    fleet.submit(Action::Revoke("gateway-1".into()));
    let incarnation = fleet.mesh.find_node("printer").unwrap().incarnation;
    let resync = Resync { incarnation, held_keys, ..Resync::default() };
    fleet.report("printer", Report::Resync(Box::new(resync)));
    assert_eq!(fleet.get_node_state("printer"), NodeState::CutOff(CutOffReason::NoGateway));
    assert!(fleet.enroll_printer("gateway-1").is_err());
    fleet.claim_group("gateway-3");
    assert_eq!(fleet.get_active_gateway(), None);
    fleet.fail_over();
    assert_eq!(fleet.get_node_state("printer"), NodeState::Live);
    assert!(!fleet.get_view("server-1").peers[&printer_id].record.is_cut_off);
}

#[test]
fn the_revocation_of_a_gateway_waits_for_the_peers_of_its_devices() {
    for has_failed_over in [false, true] {
        let mut fleet = Fleet::with_printer();
        fleet.take_offline("server-1");
        if has_failed_over {
            fleet.fail_over();
        }
        let id = fleet.submit(Action::Revoke("gateway-1".into()));
        fleet.run_for(5 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Enforced);
        assert_eq!(fleet.list_awaited(id), ["server-1"]);
        fleet.bring_online("server-1");
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
    }
}

#[test]
fn one_entry_can_take_over_a_device_and_replace_its_gateway() {
    let mut fleet = Fleet::with_printer();
    let token_hash = fleet.create_token(TokenScope::Replace { name: "gateway-1".into() });
    let name = format_device_name(fleet.get_id("printer"));
    fleet.apply(Command::Enroll(vec![
        Enrollment::new(get_token_hash("gateway-1"), name, make_keys(u128::MAX)),
        Enrollment::new(token_hash, "gateway-1".into(), make_keys(u128::MAX - 1)),
    ]));
    fleet.run_for(SECOND);
    let peer = &fleet.get_view("server-1").peers[&fleet.get_id("printer")];
    assert!(peer.record.is_cut_off && peer.record.keys.active() != make_keys(u128::MAX).wireguard);
}

#[test]
fn a_takeover_makes_no_other_enrollment_stale_and_cannot_be_repeated_after_a_rotation() {
    let mut fleet = Fleet::with_printer();
    fleet.operate(build_import("door", VIA, "192.168.1.41")).unwrap();
    let [printer, door] = [("printer", 1), ("door", 2)].map(|(name, seed)| Enrollment {
        token_hash: get_token_hash("gateway-1"),
        name: format_device_name(fleet.get_id(name)),
        keys: make_keys(u128::MAX - seed),
        validated_in: Some(fleet.mesh.head().generation),
    });
    let is_accepted = |fleet: &mut Fleet, enrollment: &Enrollment| {
        let reply = fleet.apply(Command::Enroll(vec![enrollment.clone()]));
        matches!(reply, Reply::Enrolled(results) if results[0].is_ok())
    };
    assert!(is_accepted(&mut fleet, &printer) && is_accepted(&mut fleet, &door));
    fleet.load_snapshot("printer");
    let selection = NodeSelection::Node("printer".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: None });
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert!(!is_accepted(&mut fleet, &printer));
}

/// The fleet checks each view against the state, and the state's invariants, after every entry.
#[test]
fn every_transition_completes_whichever_step_a_gateway_fails_in() {
    for (slow_node, tick_count) in
        ["server-1", "printer"].into_iter().flat_map(|it| (0..30).map(move |count| (it, count)))
    {
        let mut fleet = Fleet::with_printer();
        fleet.edit_settings(|settings| settings.drain = SECOND);
        fleet.freeze(slow_node);
        let range = "100.64.0.0/16".parse().unwrap();
        let renumber = RenumberRequest {
            range,
            explicit_addresses: Default::default(),
            is_retire_manual: false,
            deadline: None,
            is_staged: false,
        };
        let ids = [
            fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: None }),
            fleet.submit(Action::Renumber(renumber)),
            fleet.apply_grants(&[("tag:server", "tag:printer", "tcp:631")]),
        ];
        fleet.run_for(tick_count * SECOND / 10);
        fleet.fail_over();
        fleet.frozen.clear();
        fleet.run_for(10 * SECOND);
        let states = ids.map(|id| fleet.get_state(id));
        assert_eq!(states, [ChangeState::Complete; 3], "{slow_node} tick_count={tick_count}");
        assert!(
            matches!(fleet.get_record("printer").addresses, Addresses::Single(it) if range.contains(&it))
        );
    }
}

/// See `journal/bugs/restore-undoes-takeover.md`.
#[test]
#[should_panic(expected = "the restore has undone the takeover")]
fn a_restore_keeps_the_active_gateway() {
    let mut fleet = Fleet::with_printer();
    let backup = fleet.mesh.clone();
    fleet.fail_over();
    let gateways = ["gateway-1", "gateway-2"];
    let mut statuses = gateways.map(|name| fleet.build_status(name));
    statuses[0].heard_groups = vec![0];
    for name in ["server-1", "gateway-1", "gateway-2", "gateway-3", "printer"] {
        fleet.freeze(name);
    }
    fleet.mesh = backup;
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    for (name, status) in gateways.into_iter().zip(statuses) {
        fleet.resync(name);
        fleet.report_status(name, status);
    }
    let active_gateway = fleet.get_active_gateway();
    assert_eq!(active_gateway, Some("gateway-2"), "the restore has undone the takeover");
}

#[test]
fn invalid_devices_are_refused_with_their_cause() {
    let mut fleet = Fleet::with_printer();
    fleet.operate(build_import("printer", VIA, "192.168.1.40")).unwrap();
    fleet.operate(build_import("camera", "server-1", "192.168.1.40")).unwrap();
    let rename = Action::RenameNode { name: "server-1".into(), new_name: "server-2".into() };
    let test_cases = [
        (build_import("door", VIA, "192.168.1.40"), "door and printer have lan_address"),
        (build_import("printer", VIA, "192.168.1.41"), "printer has lan_address 192.168.1.40"),
        (build_import("door", VIA, "224.0.0.1"), "which no LAN host can have"),
        (build_import("door", "gateway", "192.168.1.41"), "neither a tag nor a node's name"),
        (build_import("door", "printer", "192.168.1.41"), "is a device itself"),
        (rename, "devices have server-1 as their via"),
    ];
    for (action, expected) in test_cases {
        let refusal = fleet.operate(action).unwrap_err();
        assert!(refusal.to_string().contains(expected), "refusal={refusal}");
    }
    assert!(fleet.mesh.find_node("door").is_err());
    assert!(fleet.enroll("camera").unwrap_err().to_string().contains("is a device"));
    // Another machine must not get the camera by taking the name of its gateway.
    fleet.submit(Action::Remove("server-1".into()));
    assert!(fleet.enroll("server-1").unwrap_err().to_string().contains("as their via"));
}
