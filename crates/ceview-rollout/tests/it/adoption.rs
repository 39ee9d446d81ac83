//! The adoption of an old mesh (R35). The model check covers the orders of its steps.

use std::time::Duration;

use ceview_model::control::{NodeStatus, PeeringRefusal};
use ceview_model::*;
use ceview_rollout::*;

use crate::fleet::{Fleet, make_keys};
use crate::renumber::make_request;
use crate::renumber_holds::send_report;

fn build_identity(name: &str, tag: &str) -> Identity {
    Identity { name: name.into(), tags: vec![tag.into()], user: None, site: None }
}

fn report_interface(fleet: &mut Fleet, name: &str, fallback_peers: Vec<NodeId>) {
    let legacy = Some(Box::new(LegacyReport { fallback_peers, ..LegacyReport::default() }));
    let interface = Some(InterfaceReport { legacy, ..InterfaceReport::default() });
    send_report(fleet, name, AddressReport { interface, ..AddressReport::default() });
}

/// server-1 and scanner-1 are on the old mesh, and so is the reserved scanner-3. scanner-2 is not.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.drain = Duration::from_secs(1));
    let row = Reservation { identity: build_identity("scanner-3", "tag:scanner"), address: None };
    fleet.operate(Action::ImportInventory(vec![row])).unwrap();
    for name in ["server-1", "scanner-1"] {
        report_interface(&mut fleet, name, Vec::new());
    }
    fleet
}

fn find_peer<'a>(fleet: &'a Fleet, name: &str, peer_name: &str) -> Option<&'a NodeRecord> {
    let mut peers = fleet.get_view(name).peers.values().map(|peer| &peer.record);
    peers.find(|record| record.identity.name == peer_name)
}

#[test]
fn the_record_of_an_unenrolled_machine_follows_its_retag_and_its_removal() {
    let mut fleet = create_fleet();
    fleet.request_peering("scanner-1", "scanner-3");
    assert_eq!(find_peer(&fleet, "scanner-1", "scanner-3"), None);
    fleet.request_peering("server-1", "scanner-3");
    assert_eq!(find_peer(&fleet, "server-1", "scanner-3").unwrap().legacy, LegacyState::Unenrolled);

    let identity = build_identity("scanner-3", "tag:quarantine");
    let retags = vec![identity.clone()];
    fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..PolicyRequest::default() }));
    assert_eq!(*find_peer(&fleet, "server-1", "scanner-3").unwrap().identity, identity);

    fleet.submit(Action::Remove("scanner-3".into()));
    assert_eq!(find_peer(&fleet, "server-1", "scanner-3"), None);
}

#[test]
fn a_node_without_the_old_mesh_gets_no_unenrolled_machine() {
    let mut fleet = create_fleet();
    fleet.apply_grants(&[("tag:scanner", "tag:scanner", "tcp:22")]);
    fleet.request_peering("scanner-2", "scanner-3");
    let is_refusal = |(_, notice): &(_, Notice)| {
        matches!(notice, Notice::PeeringRefused { reason: PeeringRefusal::NotEnrolled, .. })
    };
    assert!(fleet.notices.iter().any(is_refusal));
    assert_eq!(find_peer(&fleet, "scanner-2", "scanner-3"), None);
}

#[test]
fn an_enrolling_machine_stays_on_the_old_mesh_until_it_forwards_without_it() {
    let mut fleet = create_fleet();
    fleet.request_peering("server-1", "scanner-3");
    fleet.notices.clear();
    fleet.enroll("scanner-3").unwrap();
    let server_id = fleet.get_id("server-1");
    let deltas = fleet.notices.iter().filter_map(|(node_id, notice)| match notice {
        Notice::Delta { delta, .. } if *node_id == server_id => Some(delta.iter()),
        _ => None,
    });
    let states = deltas.flatten().map(|operation| match operation {
        Operation::AddPeer(peer) => peer.record.legacy,
        Operation::SetLegacyState(_, state) => *state,
        _ => panic!("operation={operation:?}"),
    });
    assert_eq!(Vec::from_iter(states), [LegacyState::Observing, LegacyState::Absent]);
    assert!(fleet.mesh.are_peered(server_id, fleet.get_id("scanner-3")));
}

#[test]
fn the_retirement_waits_for_each_hold_and_then_allows_a_renumber() {
    let mut fleet = create_fleet();
    let renumber = || Action::Renumber(make_request("100.64.0.0/10", &[]));
    assert!(fleet.operate(renumber()).unwrap_err().message.contains("adoption"));
    let id = fleet.submit(Action::Adopt { is_staged: true });
    let assert_hold = |fleet: &mut Fleet, expected| {
        fleet.run_for(Duration::from_secs(2));
        assert_eq!(
            (fleet.get_state(id), fleet.mesh.get_progress(id).hold),
            (ChangeState::Enforced, expected)
        );
    };
    assert_hold(&mut fleet, Some(Hold::Stage { node_count: 2 }));
    fleet.take_offline("scanner-1");
    fleet.submit(Action::Advance { id, selection: NodeSelection::All });
    assert_hold(&mut fleet, Some(Hold::UnenrolledMachines { node_count: 1 }));
    assert!(fleet.operate(Action::ApproveRetire(id)).unwrap_err().message.contains("scanner-3"));
    fleet.submit(Action::Remove("scanner-3".into()));
    assert_hold(&mut fleet, Some(Hold::RetireApproval));
    fleet.submit(Action::ApproveRetire(id));
    assert_hold(&mut fleet, None);
    assert_eq!(fleet.list_awaited(id), ["scanner-1"]);

    let peer_id = fleet.get_id("scanner-1");
    report_interface(&mut fleet, "server-1", vec![peer_id]);
    fleet.frozen.clear();
    fleet.report("scanner-1", Report::Online);
    report_interface(&mut fleet, "scanner-1", Vec::new());
    fleet.report("scanner-1", Report::Status(NodeStatus { is_forwarding: true, error: None }));
    assert_hold(&mut fleet, Some(Hold::Fallbacks { node_count: 1 }));
    report_interface(&mut fleet, "server-1", Vec::new());
    fleet.run_for(Duration::from_secs(2));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert_eq!(fleet.get_record("scanner-1").legacy, LegacyState::Retired);
    assert!(fleet.operate(Action::Adopt { is_staged: false }).is_err());
    fleet.submit(renumber());
}

#[test]
fn an_agent_of_the_previous_release_gets_no_state_of_its_peers() {
    let mut fleet = create_fleet();
    let (node_id, head) = (fleet.get_id("scanner-2"), fleet.get_view("scanner-2").head);
    fleet.freeze("scanner-2");
    fleet.submit(Action::Adopt { is_staged: true });
    let identity_key = fleet.mesh.iter_identity_keys(node_id).next().unwrap();
    for (capabilities, expected_count) in
        [(Capabilities::REQUIRED, 0), (Capabilities::SUPPORTED, 1)]
    {
        let release = Release { capabilities, ..Release::CURRENT };
        let hello = control::Hello { head: Some(head), release, ..control::Hello::default() };
        let admission =
            AdmissionRequest::new(hello, identity_key).admit(&fleet.mesh, crate::fleet::REPLICA);
        let Admission::Accept(_, output) = admission else { panic!("not accepted") };
        let updates = output.messages.iter().filter_map(|message| match message {
            control::ControllerMessage::Update(update) => Some(update),
            _ => None,
        });
        assert_eq!(updates.flat_map(Update::iter_operations).count(), expected_count);
    }
}

/// server-1 filters, has the record of the unenrolled scanner-3, and is offline.
fn create_fleet_with_offline_holder() -> Fleet {
    let mut fleet = create_fleet();
    fleet.submit(Action::Adopt { is_staged: true });
    fleet.request_peering("server-1", "scanner-3");
    fleet.take_offline("server-1");
    fleet
}

fn assert_awaits_return(fleet: &mut Fleet, id: ChangeId, name: &str) {
    fleet.run_for(Duration::from_secs(5));
    assert_eq!(fleet.get_state(id), ChangeState::Enforced);
    assert_eq!(fleet.list_awaited(id), [name]);
    fleet.frozen.clear();
    fleet.report(name, Report::Online);
    fleet.run_for(Duration::from_secs(2));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn a_removal_waits_for_the_offline_peer_of_an_unenrolled_machine() {
    for removes_machine in [false, true] {
        let mut fleet = create_fleet_with_offline_holder();
        let id = fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")]);
        let expected = ["scanner-3", "server-1"].map(|name| fleet.get_id(name));
        let flows = fleet.mesh.get_progress(id).open_flows;
        assert!(flows.iter().any(|it| [it.source, it.destination] == expected), "{flows:?}");
        if removes_machine {
            fleet.submit(Action::Remove("scanner-3".into()));
        }
        assert_awaits_return(&mut fleet, id, "server-1");
    }
}

#[test]
fn the_revocation_of_an_unenrolled_machine_waits_for_its_offline_peer() {
    for action in [Action::Revoke("scanner-3".into()), Action::Remove("scanner-3".into())] {
        let mut fleet = create_fleet_with_offline_holder();
        let id = fleet.submit(action);
        assert_awaits_return(&mut fleet, id, "server-1");
    }
}

#[test]
fn an_adoption_is_complete_only_when_an_offline_node_has_retired_the_old_mesh() {
    let mut fleet = create_fleet();
    fleet.submit(Action::Remove("scanner-3".into()));
    let id = fleet.submit(Action::Adopt { is_staged: true });
    fleet.submit(Action::Advance { id, selection: NodeSelection::All });
    fleet.run_for(Duration::from_secs(2));
    fleet.take_offline("scanner-1");
    fleet.submit(Action::ApproveRetire(id));
    assert_awaits_return(&mut fleet, id, "scanner-1");
}

#[test]
fn the_state_of_an_offline_or_revoked_machine_is_unknown() {
    let mut fleet = create_fleet_with_offline_holder();
    let list_unknown = |Fleet { mesh, .. }: &Fleet| {
        let is_unknown = mesh.build_unknown_state_test();
        let members = mesh.iter_legacy_nodes().map(|it| it.0).filter(|it| is_unknown(it));
        Vec::from_iter(members.chain(mesh.iter_revoked_machines()).map(|it| it.name().to_string()))
    };
    assert_eq!(list_unknown(&fleet), ["server-1"]);
    for name in ["scanner-1", "scanner-2", "scanner-3"] {
        fleet.submit(Action::Revoke(name.into()));
    }
    assert_eq!(list_unknown(&fleet), ["server-1", "scanner-1", "scanner-3"]);
}

#[test]
fn a_revocation_waits_for_an_offline_node_with_a_record_from_before_the_enrollment() {
    for is_related in [true, false] {
        let mut fleet = create_fleet_with_offline_holder();
        if !is_related {
            fleet.apply_grants(&[("tag:server", "tag:server", "tcp:443")]);
        }
        fleet.enroll("scanner-3").unwrap();
        fleet.run_for(Duration::from_secs(2));
        assert_eq!(find_peer(&fleet, "scanner-3", "server-1").is_some(), is_related);
        let id = fleet.submit(Action::Revoke("scanner-3".into()));
        assert_awaits_return(&mut fleet, id, "server-1");
        assert_eq!(find_peer(&fleet, "server-1", "scanner-3"), None);
    }
}

#[test]
fn a_removal_that_an_offline_peer_of_an_unenrolled_machine_would_hold_gets_a_warning() {
    let mut fleet = create_fleet_with_offline_holder();
    let retags = vec![build_identity("scanner-3", "tag:quarantine")];
    let action = Action::ApplyPolicy(PolicyRequest { retags, ..PolicyRequest::default() });
    let warning = fleet.mesh.check_queue_hold(&action).unwrap();
    assert!(warning.contains("scanner-3 -> server-1") && warning.contains("up to 1d"), "{warning}");
    fleet.bring_online("server-1");
    assert_eq!(fleet.mesh.check_queue_hold(&action), None);
}

fn stop_agent(fleet: &mut Fleet, name: &str) {
    let epoch = fleet.mesh.find_node(name).unwrap().lease.epoch;
    fleet.report(name, Report::ReleaseLease { epoch });
    fleet.take_offline(name);
}

#[test]
fn a_removal_waits_for_the_offline_peer_of_a_machine_that_was_taken_back() {
    for removes_machine in [false, true] {
        let mut fleet = create_fleet();
        fleet.submit(Action::Adopt { is_staged: true });
        fleet.run_for(Duration::from_secs(1));
        stop_agent(&mut fleet, "scanner-1");
        fleet.take_offline("server-1");
        let id = match removes_machine {
            true => fleet.submit(Action::Remove("scanner-1".into())),
            false => fleet.apply_grants(&[("tag:server", "tag:server", "tcp:443")]),
        };
        let flows = fleet.mesh.get_progress(id).open_flows;
        let enforcers = flows.iter().map(|it| fleet.mesh.find_sole_enforcer(it));
        assert!(enforcers.eq([Some(fleet.get_id("server-1"))]), "{flows:?}");
        assert_awaits_return(&mut fleet, id, "server-1");
    }
}

/// A known issue: see `journal/bugs/machines-without-a-lease-on-the-old-mesh.md`.
#[test]
#[should_panic(expected = "nothing filters the pair")]
fn a_complete_removal_holds_if_the_end_that_acknowledged_it_is_taken_back() {
    let mut fleet = create_fleet();
    fleet.submit(Action::Adopt { is_staged: true });
    fleet.run_for(Duration::from_secs(1));
    fleet.take_offline("server-1");
    let id = fleet.apply_grants(&[("tag:server", "tag:server", "tcp:443")]);
    fleet.run_for(Duration::from_secs(5));
    stop_agent(&mut fleet, "scanner-1");
    assert_ne!(fleet.get_state(id), ChangeState::Complete, "nothing filters the pair");
}

/// A known issue: see `journal/bugs/machines-without-a-lease-on-the-old-mesh.md`.
#[test]
#[should_panic(expected = "the offline peer still accepts the old mesh")]
fn a_removal_waits_for_the_offline_peer_of_a_machine_that_changes_to_a_userspace_agent() {
    let mut fleet = create_fleet();
    fleet.submit(Action::Adopt { is_staged: true });
    fleet.run_for(Duration::from_secs(1));
    fleet.take_offline("server-1");
    send_report(&mut fleet, "scanner-1", AddressReport::default());
    let id = fleet.apply_grants(&[("tag:server", "tag:server", "tcp:443")]);
    fleet.run_for(Duration::from_secs(5));
    let state = fleet.get_state(id);
    assert_ne!(state, ChangeState::Complete, "the offline peer still accepts the old mesh");
}

fn is_address_blocked(fleet: &Fleet, name: &str, address: std::net::Ipv4Addr) -> bool {
    let view = fleet.get_view(name);
    assert_eq!(view.peers, fleet.mesh.build_view(view.local.id).peers);
    let mut records = view.peers.values().map(|peer| &peer.record);
    records.any(|it| it.addresses.contains(address) && view.local.legacy.is_peer_unreachable(it))
}

#[test]
fn an_observing_node_refuses_a_revoked_machine_until_its_address_has_a_new_owner() {
    for name in ["scanner-1", "scanner-3"] {
        let mut fleet = create_fleet();
        let address = fleet.mesh.find_node(name).unwrap().record.addresses.active();
        fleet.take_offline("server-1");
        let id = fleet.submit(Action::Revoke(name.into()));
        assert_awaits_return(&mut fleet, id, "server-1");
        assert!(is_address_blocked(&fleet, "server-1", address));

        report_interface(&mut fleet, "scanner-2", Vec::new());
        fleet.submit(Action::Remove(name.into()));
        let id = fleet.submit(Action::Adopt { is_staged: true });
        assert!(!is_address_blocked(&fleet, "scanner-2", address));
        fleet.submit(Action::Abort(id));
        assert!(is_address_blocked(&fleet, "scanner-2", address));

        let row =
            Reservation { identity: build_identity(name, "tag:scanner"), address: Some(address) };
        fleet.operate(Action::ImportInventory(vec![row])).unwrap();
        assert!(!is_address_blocked(&fleet, "server-1", address));
    }
}

#[test]
fn a_machine_whose_first_start_was_refused_stays_on_the_old_mesh() {
    let mut fleet = Fleet::new_site();
    let names = ["scanner-refused", "scanner-started"];
    let rows = names
        .map(|name| Reservation { identity: build_identity(name, "tag:scanner"), address: None });
    fleet.operate(Action::ImportInventory(rows.into())).unwrap();
    let (tags, user, site) = (vec!["tag:scanner".into()], None, None);
    let scope =
        TokenScope::Enroll { tags, user, remaining_uses: None, allows_other_names: false, site };
    let enrollment =
        Enrollment::new(fleet.create_token(scope), names[0].into(), make_keys(1 << 64));
    fleet.apply(Command::Enroll(vec![enrollment]));
    fleet.enroll(names[1]).unwrap();
    report_interface(&mut fleet, "server-1", Vec::new());
    let states = names.map(|name| fleet.mesh.find_node(name).unwrap().record.legacy);
    assert_eq!(states, [LegacyState::Observing, LegacyState::Absent]);
}
