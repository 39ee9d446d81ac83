mod address_reuse;

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::Addresses;
use ceview_model::control::{OldAddressUse, PeerTarget, PeeringRefusal};
use ceview_rollout::*;

use crate::fleet::{Fleet, render_policy};

const SETTLE: Duration = Duration::from_secs(3);

pub fn make_request(range: &str, moves: &[(&str, &str)]) -> RenumberRequest {
    RenumberRequest {
        range: range.parse().unwrap(),
        explicit_addresses: moves
            .iter()
            .map(|&(name, it)| (name.into(), it.parse().unwrap()))
            .collect(),
        is_retire_manual: false,
        is_staged: false,
        deadline: None,
    }
}

fn renumber(range: &str) -> Action {
    Action::Renumber(make_request(range, &[]))
}

fn list_addresses(fleet: &Fleet, name: &str) -> Vec<String> {
    fleet.get_record(name).addresses.iter().map(|address| address.to_string()).collect()
}

#[test]
fn policy_tests_follow_a_renumber_without_reading_every_node() {
    let mut fleet = Fleet::new_site();
    let compile = |fleet: &Fleet, address: &str| {
        let text = format!(
            r#"{{"grants": [{{"src": ["{address}"], "dst": ["tag:server"], "ip": ["tcp:22"]}}],
            "tests": [{{"src": "scanner-1", "accept": ["server-1:22"]}}]}}"#
        );
        fleet.mesh.compile_policy(&text, &[]).is_ok()
    };
    assert!(compile(&fleet, "10.10.0.2"));
    let (_, classification_count) = fleet.mesh.count_policy_cache_misses();
    fleet.submit(Action::Renumber(make_request("100.64.0.0/16", &[("scanner-1", "100.64.9.9")])));
    assert_eq!(["100.64.9.9", "100.64.0.2"].map(|it| compile(&fleet, it)), [true, false]);
    assert_eq!(fleet.mesh.count_policy_cache_misses().1, classification_count);
}

#[test]
fn retire_waits_for_a_straggler_while_others_switch_and_enroll() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let id = fleet.submit(renumber("100.64.0.0/10"));
    fleet.enroll("scanner-3").unwrap();
    fleet.run_for(SETTLE);
    assert_eq!(fleet.get_state(id), ChangeState::Enforced);
    assert_eq!(fleet.list_awaited(id), ["scanner-1"]);
    assert_eq!(list_addresses(&fleet, "scanner-1"), ["10.10.0.2", "100.64.0.2"]);
    assert_eq!(list_addresses(&fleet, "scanner-3"), ["100.64.0.4", "10.10.0.4"]);
    assert!(
        fleet
            .operate(renumber("172.16.0.0/16"))
            .unwrap_err()
            .message
            .contains(&format!("change {id}"))
    );

    fleet.bring_online("scanner-1");
    fleet.run_for(Duration::from_secs(1));
    assert!(matches!(fleet.mesh.get_progress(id).hold, Some(Hold::Drain { .. })));
    fleet.run_for(SETTLE);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert_eq!(list_addresses(&fleet, "scanner-1"), ["100.64.0.2"]);
    let retired = PeerTarget::Address(Ipv4Addr::new(10, 10, 0, 1));
    let resolved = fleet.mesh.resolve_peer_target(fleet.get_id("scanner-1"), &retired);
    assert_eq!(resolved, Err(PeeringRefusal::AddressRetired));
}

#[test]
fn literals_follow_a_renumber_and_the_retired_range_is_refused() {
    let mut fleet = Fleet::new_site();
    let old_grants =
        [("10.10.0.0/30", "10.10.0.1", "tcp:22"), ("10.0.0.0/8", "192.168.0.0/16", "*")];
    let new_grants =
        [("100.64.0.0/30", "100.64.0.1", "tcp:22"), ("100.64.0.0/10", "192.168.0.0/16", "*")];
    let (old_text, new_text) = (render_policy(&old_grants), render_policy(&new_grants));
    fleet.apply_grants(&old_grants);
    let request = RenumberRequest { is_retire_manual: true, ..make_request("100.64.0.0/10", &[]) };
    let id = fleet.submit(Action::Renumber(request));
    fleet.run_for(SETTLE);
    assert_eq!(*fleet.mesh.get_saved_policy().1.text, new_text);
    assert_eq!(*fleet.mesh.compile_policy(&old_text, &[]).unwrap().text, new_text);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::RetireApproval));

    fleet.operate(Action::ApproveRetire(id)).unwrap();
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    let refusal = fleet.mesh.compile_policy(&old_text, &[]).unwrap_err();
    assert!(refusal.help.unwrap().ends_with(&new_text));
}

#[test]
fn an_invalid_renumber_is_refused_with_its_cause_and_changes_nothing() {
    let mut fleet = Fleet::new_site();
    fleet
        .apply_grants(&[("172.16.0.0/24", "tag:server", "*"), ("10.10.0.2/31", "tag:server", "*")]);
    let cases = [
        (make_request("10.20.0.0/30", &[]), "2 usable addresses and the mesh has 3 nodes"),
        (make_request("10.0.0.0/8", &[]), "overlaps the current range"),
        (make_request("10.10.0.0/16", &[]), "overlaps the current range"),
        (make_request("10.20.0.1/16", &[]), "host bits"),
        (make_request("127.0.0.0/16", &[]), "reserved"),
        (make_request("172.16.0.0/16", &[]), "selects no node now"),
        (make_request("10.10.0.0/16", &[("server-1", "10.10.0.2")]), "both server-1 and scanner-1"),
        (make_request("10.10.0.0/16", &[("server-1", "10.20.0.2")]), "not a host address"),
        (
            make_request("10.10.0.0/16", &[("scanner-1", "10.10.9.9")]),
            "10.10.0.2/31 selects 10.10.0.2",
        ),
    ];
    let before = fleet.mesh.encode();
    for (request, expected) in cases {
        let refusal = fleet.operate(Action::Renumber(request)).unwrap_err();
        assert!(refusal.message.contains(expected), "{refusal:?} lacks {expected:?}");
        assert!(fleet.mesh.encode() == before);
    }
}

#[test]
fn a_smaller_range_compacts() {
    let mut fleet = Fleet::new_site();
    fleet.submit(Action::Renumber(make_request("10.10.0.0/16", &[("server-1", "10.10.200.1")])));
    fleet.run_for(SETTLE);
    fleet.submit(renumber("192.168.0.0/29"));
    fleet.run_for(SETTLE);
    assert_eq!(list_addresses(&fleet, "server-1"), ["192.168.0.1"]);
    assert_eq!(list_addresses(&fleet, "scanner-2"), ["192.168.0.3"]);
}

#[test]
fn moving_one_node_waits_for_its_peers_and_for_no_other_node() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-2");
    let id =
        fleet.submit(Action::Renumber(make_request("10.10.0.0/16", &[("scanner-1", "10.10.9.9")])));
    fleet.run_for(SETTLE);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);

    let id =
        fleet.submit(Action::Renumber(make_request("10.10.0.0/16", &[("server-1", "10.10.7.7")])));
    fleet.run_for(SETTLE);
    assert_eq!(fleet.list_awaited(id), ["scanner-2"]);
    let address = Ipv4Addr::new(10, 10, 0, 3);
    let expected = Addresses::Accepting { old: address, new: address };
    assert_eq!(fleet.get_record("scanner-2").addresses, expected);
}

#[test]
fn an_abort_waits_for_switched_nodes_and_restores_addresses_and_literals() {
    let mut fleet = Fleet::new_site();
    let grants = [("tag:scanner", "10.10.0.1", "tcp:22")];
    fleet.apply_grants(&grants);
    fleet.take_offline("scanner-1");
    let id = fleet.submit(renumber("100.64.0.0/10"));
    fleet.take_offline("scanner-2");
    fleet.operate(Action::Abort(id)).unwrap();
    fleet.run_for(SETTLE);
    assert_eq!(fleet.list_awaited(id), ["scanner-2"]);
    fleet.bring_online("scanner-2");
    fleet.run_for(SETTLE);
    assert_eq!(fleet.get_state(id), ChangeState::Aborted);
    assert_eq!(list_addresses(&fleet, "server-1"), ["10.10.0.1"]);
    assert_eq!(*fleet.mesh.get_saved_policy().1.text, render_policy(&grants));
}

#[test]
fn old_address_uses_are_recorded_only_between_peers_until_the_retirement() {
    let mut fleet = Fleet::new_site();
    let request = RenumberRequest { is_retire_manual: true, ..make_request("100.64.0.0/10", &[]) };
    let id = fleet.submit(Action::Renumber(request));
    fleet.run_for(SETTLE);
    let source = fleet.get_id("scanner-1");
    let peer = fleet.mesh.iter_peers(source).next().unwrap();
    let peers = [peer, fleet.get_id("scanner-2"), ceview_model::NodeId(9999)];
    let uses = peers.map(|peer| OldAddressUse { peer, protocol: 6, port: 443 });
    fleet.report("scanner-1", Report::OldAddressUses(uses.into()));
    let entries = fleet.mesh.iter_old_address_entries(id).unwrap().flat_map(|(_, entries)| entries);
    let new_flows = entries.filter(|entry| entry.kind == OldAddressKind::NewFlow);
    assert_eq!(Vec::from_iter(new_flows.map(|entry| entry.ends)), [[source, peer]]);
    fleet.submit(Action::ApproveRetire(id));
    assert!(fleet.mesh.iter_old_address_entries(id).is_err());
}

#[test]
fn a_client_of_an_old_address_stays_listed_after_its_cut_off_and_its_replacement() {
    let mut fleet = Fleet::new_site();
    let request = RenumberRequest { is_retire_manual: true, ..make_request("100.64.0.0/10", &[]) };
    let id = fleet.submit(Action::Renumber(request));
    fleet.run_for(SETTLE);
    let old_use = OldAddressUse { peer: fleet.get_id("server-1"), protocol: 6, port: 443 };
    fleet.report("scanner-1", Report::OldAddressUses(vec![old_use]));
    let assert_listed = |fleet: &Fleet| {
        let entries = fleet.mesh.iter_old_address_entries(id).unwrap().flat_map(|it| it.1);
        let ends = entries.filter(|it| it.kind == OldAddressKind::NewFlow).map(|it| it.ends);
        assert_eq!(Vec::from_iter(ends), [["scanner-1", "server-1"].map(|it| fleet.get_id(it))]);
    };
    let replace_node = |fleet: &mut Fleet, name: &str| {
        let token = fleet.create_token(TokenScope::Replace { name: name.into() });
        fleet.enroll_with(name, token).unwrap()
    };
    fleet.take_offline("scanner-1");
    fleet.operate(Action::ConfirmDown("scanner-1".into())).unwrap();
    assert_listed(&fleet);
    for name in ["scanner-1", "server-1"] {
        replace_node(&mut fleet, name);
        assert_listed(&fleet);
    }

    fleet.submit(Action::ApproveRetire(id));
    fleet.run_for(2 * SETTLE);
    let target = ceview_model::control::PeerTarget::Address([10, 10, 0, 1].into());
    fleet.report("scanner-1", Report::RequestPeering(target));
    let successor = replace_node(&mut fleet, "scanner-1");
    assert!(fleet.mesh.get_retired_ranges()[0].attempts.keys().eq([&successor]));
}

#[test]
fn a_restore_dates_the_lost_reports_of_an_open_and_a_repeated_renumber() {
    let mut fleet = Fleet::new(&["server-1"]);
    let request = RenumberRequest { is_retire_manual: true, ..make_request("100.64.0.0/10", &[]) };
    let list_times = |fleet: &Fleet, id| {
        let entries = fleet.mesh.iter_old_address_entries(id).unwrap().flat_map(|it| it.1);
        Vec::from_iter(entries.filter(|it| it.kind.is_historical()).map(|it| it.reported_at))
    };
    let id = fleet.submit(Action::Renumber(request.clone()));
    fleet.run_for(SETTLE);
    assert_eq!(list_times(&fleet, id), []);
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let restored_at = fleet.mesh.now();
    fleet.load_snapshot("server-1");
    fleet.run_for(SETTLE);
    assert_eq!(list_times(&fleet, id), [Some(restored_at)]);

    fleet.submit(Action::Abort(id));
    fleet.run_for(2 * SETTLE);
    let id = fleet.submit(Action::Renumber(request.clone()));
    assert_eq!(list_times(&fleet, id), [Some(restored_at)]);

    fleet.submit(Action::Abort(id));
    fleet.run_for(2 * SETTLE);
    while fleet.mesh.now() < restored_at + Duration::from_hours(24) {
        fleet.now_ms += 1000;
        fleet.apply(Command::Tick);
    }
    let id = fleet.submit(Action::Renumber(request));
    assert_eq!(list_times(&fleet, id), []);
}

#[test]
fn an_unstored_range_holds_the_switch_until_it_is_stored_or_the_deadline() {
    let report_range = |fleet: &mut Fleet, has_unstored_range| {
        let interface =
            Some(ceview_model::InterfaceReport { has_unstored_range, ..Default::default() });
        let report = ceview_model::AddressReport { interface, ..Default::default() };
        fleet.report("server-1", Report::Addresses(report.into()));
    };
    for is_stored in [true, false] {
        let mut fleet = Fleet::new_site();
        fleet.freeze("server-1");
        let deadline = Some(Duration::from_secs(60));
        let request = RenumberRequest { deadline, ..make_request("100.64.0.0/10", &[]) };
        let id = fleet.submit(Action::Renumber(request));
        report_range(&mut fleet, true);
        fleet.frozen.clear();
        fleet.run_for(Duration::from_secs(30));
        assert!(matches!(fleet.get_record("server-1").addresses, Addresses::Accepting { .. }));
        assert_eq!(fleet.list_awaited(id), ["server-1"]);
        let waits = fleet.mesh.predict_waits(id, &fleet.mesh.get_progress(id));
        let expected_end = fleet.mesh.get_change(id).unwrap().deadline;
        assert_eq!(waits[0].ends_at, expected_end);
        report_range(&mut fleet, !is_stored);
        fleet.run_for(Duration::from_secs(if is_stored { 5 } else { 35 }));
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
        assert_eq!(fleet.get_node_state("server-1"), NodeState::Live);
    }
}

#[test]
fn a_use_of_an_old_address_is_recorded_after_a_revert_or_a_replacement() {
    for (is_replaced, name) in [(false, "server-1"), (true, "server-1"), (true, "depot")] {
        let mut fleet = Fleet::new_site();
        let request = RenumberRequest { is_staged: true, ..make_request("100.64.0.0/10", &[]) };
        let id = fleet.submit(Action::Renumber(request));
        fleet.submit(Action::Advance { id, selection: NodeSelection::All });
        fleet.run_for(SETTLE);
        let old_use = OldAddressUse { peer: fleet.get_id("server-1"), protocol: 6, port: 443 };
        if is_replaced {
            let token = fleet.create_token(TokenScope::Replace { name: "server-1".into() });
            fleet.enroll_with("server-1", token).unwrap();
        } else {
            fleet.submit(Action::Revert { id, selection: NodeSelection::Node("server-1".into()) });
        }
        if name != "server-1" {
            fleet.submit(Action::RenameNode { name: "server-1".into(), new_name: name.into() });
        }
        fleet.report("scanner-1", Report::OldAddressUses(vec![old_use]));
        let entries = fleet.mesh.iter_old_address_entries(id).unwrap().flat_map(|it| it.1);
        let ends = entries.filter(|it| it.kind == OldAddressKind::NewFlow).map(|it| it.ends);
        assert_eq!(Vec::from_iter(ends), [["scanner-1", name].map(|it| fleet.get_id(it))]);
    }
}
