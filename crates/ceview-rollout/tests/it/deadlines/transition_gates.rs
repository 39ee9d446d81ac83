//! What renumbers, rotations and deadlines wait for after cut-offs, replacements and restores.

use std::time::Duration;

use ceview_model::*;
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA, make_keys};
use crate::renumber::make_request;

const SECOND: Duration = Duration::from_secs(1);

fn start_renumber(fleet: &mut Fleet, edit: impl FnOnce(&mut RenumberRequest)) -> ChangeId {
    let mut request = make_request("100.64.0.0/16", &[]);
    edit(&mut request);
    fleet.submit(Action::Renumber(request))
}

fn replace_node(fleet: &mut Fleet, name: &str) {
    let token_hash = fleet.create_token(TokenScope::Replace { name: name.into() });
    fleet.enroll_with(name, token_hash).unwrap();
}

/// Returns whether `name` was cut off. It does not acknowledge its snapshot.
fn resync_if_cut_off(fleet: &mut Fleet, name: &str) -> bool {
    let node = fleet.mesh.find_node(name).unwrap();
    if node.is_active() {
        return false;
    }
    let held_keys = fleet.mesh.iter_identity_keys(node.id()).collect();
    let resync = Resync { incarnation: node.incarnation, held_keys, ..Resync::default() };
    fleet.report(name, Report::Resync(resync.into()));
    true
}

fn is_unswitched(fleet: &Fleet, name: &str) -> bool {
    matches!(fleet.get_record(name).addresses, Addresses::Accepting { .. })
}

#[test]
fn retirement_waits_for_a_peer_that_missed_the_cut_off_of_an_unswitched_node() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let id = start_renumber(&mut fleet, |_| {});
    fleet.take_offline("server-1");
    fleet.operate(Action::ConfirmDown("scanner-1".into())).unwrap();
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.list_awaited(id), ["server-1"]);
    fleet.bring_online("server-1");
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn acknowledgements_from_before_a_restore_neither_switch_nor_retire() {
    for is_staged in [false, true] {
        let mut fleet = Fleet::new(&["server", "scanner"]);
        let id = start_renumber(&mut fleet, |it| it.is_staged = is_staged);
        let addresses = fleet.get_record("scanner").addresses;
        ["server", "scanner"].iter().for_each(|name| fleet.freeze(name));
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        fleet.load_snapshot("server");
        fleet.submit(Action::Advance { id, selection: NodeSelection::All });
        fleet.submit(Action::ApproveRetire(id));
        fleet.run_for(5 * SECOND);
        assert_eq!(fleet.get_record("scanner").addresses, addresses);
        fleet.load_snapshot("scanner");
        fleet.run_for(5 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
    }
}

#[test]
fn a_replacement_keeps_the_listener_hold() {
    let mut fleet = Fleet::new_site();
    let (own, generation) = (fleet.get_record("server-1").addresses, fleet.mesh.head().generation);
    let binding =
        Binding { listener: Listener { protocol: TCP, port: 5432 }, address: own.active() };
    let interface = Some(InterfaceReport::new(own, &[binding].into(), <_>::default()));
    let report = AddressReport { generation, interface, ..AddressReport::default() };
    fleet.report("server-1", Report::Addresses(report.into()));
    let id = start_renumber(&mut fleet, |_| {});
    replace_node(&mut fleet, "server-1");
    fleet.run_for(5 * SECOND);
    assert!(is_unswitched(&fleet, "server-1"));
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::Listeners));
}

#[test]
fn a_replacement_keeps_the_stage() {
    let mut fleet = Fleet::new(&["server", "scanner"]);
    let id = start_renumber(&mut fleet, |it| it.is_staged = true);
    fleet.submit(Action::Advance { id, selection: NodeSelection::Node("scanner".into()) });
    replace_node(&mut fleet, "scanner");
    fleet.take_offline("server");
    fleet.operate(Action::ConfirmDown("server".into())).unwrap();
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::RetireApproval));
    replace_node(&mut fleet, "server");
    fleet.run_for(5 * SECOND);
    assert!(is_unswitched(&fleet, "server"));
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::Stage { node_count: 1 }));
}

#[test]
fn dropped_peerings_do_not_restart_the_drain() {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.drain = 10 * SECOND);
    let id = start_renumber(&mut fleet, |_| {});
    fleet.run_for(5 * SECOND);
    fleet.apply_grants(&[]);
    fleet.run_for(6 * SECOND);
    assert!(fleet.get_view("server-1").peers.is_empty());
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn a_running_drain_follows_the_setting() {
    let mut fleet = Fleet::new_site();
    let id = start_renumber(&mut fleet, |_| {});
    fleet.edit_settings(|settings| settings.drain = 3600 * SECOND);
    fleet.run_for(10 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Enforced);
    fleet.edit_settings(|settings| settings.drain = 5 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn a_node_that_resyncs_and_never_acknowledges_holds_no_renumber_past_its_deadline() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let id = start_renumber(&mut fleet, |it| it.deadline = Some(SECOND));
    // Two cut-offs, each after `grace`, and the drain.
    for _ in 0..60 {
        fleet.run_for(SECOND / 2);
        resync_if_cut_off(&mut fleet, "scanner-1");
    }
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert_eq!(fleet.mesh.get_change(id).unwrap().cut_off_nodes, ["scanner-1".into()].into());
}

#[test]
fn a_deadline_cuts_off_a_node_that_acknowledges_and_offers_no_keys() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let id =
        fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: Some(SECOND) });
    for elapsed_s in 0..15 {
        let Head { epoch, generation, .. } = fleet.mesh.head();
        fleet.report("scanner-1", Report::Ack { epoch, generation });
        assert!(elapsed_s >= 10 || fleet.get_node_state("scanner-1") == NodeState::Live);
        fleet.run_for(SECOND);
    }
    assert_eq!(fleet.get_node_state("scanner-1"), NodeState::CutOff(CutOffReason::Deadline(id)));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn nodes_of_a_failed_controller_count_toward_the_approval_of_a_cut_off() {
    let mut fleet = Fleet::with_unconnected_nodes(240);
    let reports = (0..140).map(|index| (NodeId(index), Report::Online)).collect();
    fleet.apply(Command::Reports { replica: ReplicaId(REPLICA.0 + 1), sequence: 0, reports });
    let id =
        fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: Some(SECOND) });
    fleet.run_for(15 * SECOND);
    assert!(fleet.mesh.iter_nodes().all(Node::is_active));
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::CutOffApproval));
}

#[test]
fn key_lifetime_starts_no_rotation_for_a_node_that_one_has_queued() {
    let mut fleet = Fleet::new_site();
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet.operate(Action::ConfirmDown("scanner-1".into())).unwrap();
    let selection = NodeSelection::Node("scanner-1".into());
    fleet.submit(Action::RotateKeys { selection, deadline: None });
    let node = fleet.mesh.find_node("scanner-1").unwrap();
    let resync = Resync {
        incarnation: node.incarnation,
        held_keys: fleet.mesh.iter_identity_keys(node.id()).collect(),
        offer: fleet.mesh.build_view(node.id()).key_request.map(|it| (it, make_keys(9999))),
        ..Resync::default()
    };
    fleet.report("scanner-1", Report::Resync(resync.into()));
    fleet.load_snapshot("scanner-1");
    fleet.edit_settings(|settings| settings.key_lifetime = Some(10 * SECOND));
    fleet.run_for(30 * SECOND);
    assert!((1..=3).contains(&fleet.mesh.iter_open_changes().count()));
}

#[test]
fn only_an_unreleased_lease_outlasts_a_shorter_one() {
    let mut fleet = Fleet::new(&["released", "leased"]);
    let epoch = fleet.mesh.find_node("released").unwrap().lease.epoch;
    fleet.report("released", Report::ReleaseLease { epoch });
    fleet.edit_settings(|settings| settings.offline_deadline = 10 * SECOND);
    for name in ["released", "leased"] {
        fleet.bring_online(name);
        fleet.take_offline(name);
    }
    fleet.run_for(15 * SECOND);
    assert_eq!(fleet.get_node_state("released"), NodeState::CutOff(CutOffReason::LeaseExpired));
    assert_eq!(fleet.get_node_state("leased"), NodeState::Offline);
}

#[test]
fn a_position_in_a_lost_history_precedes_every_event_after_the_restore() {
    let mut fleet = Fleet::new(&[]);
    let backup = fleet.mesh.clone();
    for _ in 0..2 {
        fleet.operate(Action::Audit("lost".into())).unwrap();
        fleet.run_for(SECOND);
        let lost_sequence = fleet.mesh.last_event_sequence();
        fleet.mesh = backup.clone();
        fleet.mesh.skip_lost_events(fleet.now_ms);
        let request = Request::new(999, "test", Action::Audit("new".into()));
        fleet.propose(Request { message: Some("reason".into()), ..request }).unwrap();
        for sequence in [backup.last_event_sequence(), lost_sequence] {
            let messages = fleet.mesh.iter_events_after(sequence).map(|event| &event.message);
            assert_eq!(Vec::from_iter(messages), [r#"new ("reason")"#]);
        }
    }
}

#[test]
fn a_default_deadline_starts_when_the_change_leaves_the_queue() {
    let mut fleet = Fleet::new_site();
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:22")]);
    let id = fleet.apply_grants(&[]);
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    fleet.bring_online("server-1");
    let expected = fleet.mesh.now() + fleet.mesh.settings().offline_deadline;
    assert_eq!(fleet.mesh.get_change(id).unwrap().deadline, expected);
}

#[test]
fn a_resync_past_the_deadline_switches_no_node_before_it_has_reported_its_listeners() {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.drain = 600 * SECOND);
    let report =
        AddressReport { interface: Some(InterfaceReport::default()), ..AddressReport::default() };
    fleet.report("scanner-1", Report::Addresses(report.into()));
    fleet.take_offline("scanner-1");
    start_renumber(&mut fleet, |it| it.deadline = Some(SECOND));
    for _ in 0..2 {
        fleet.run_for(15 * SECOND);
        assert!(resync_if_cut_off(&mut fleet, "scanner-1"));
        assert!(is_unswitched(&fleet, "scanner-1"));
    }
}

#[test]
fn each_request_for_keys_has_its_own_grace_period() {
    let mut fleet = Fleet::new(&["scanner-1"]);
    let node_id = fleet.get_id("scanner-1");
    let acknowledge_head = |fleet: &mut Fleet| {
        let generation = fleet.mesh.head().generation;
        fleet.report("scanner-1", Report::Ack { epoch: 0, generation });
        fleet.report("scanner-1", Report::ConfirmKeys { generation, owners: vec![node_id] });
    };
    let rotate_keys = |fleet: &mut Fleet| {
        let deadline = Some(Duration::from_secs(1));
        fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline });
    };
    fleet.freeze("scanner-1");
    rotate_keys(&mut fleet);
    acknowledge_head(&mut fleet);
    fleet.run_for(Duration::from_millis(8100));

    // The first rotation ends and the second asks for keys, both between two sweeps.
    let request = fleet.mesh.build_view(node_id).key_request.unwrap();
    let keys = crate::fleet::make_keys(1000).into();
    fleet.report("scanner-1", Report::OfferKeys { request, keys });
    rotate_keys(&mut fleet);
    for _ in 0..8 {
        acknowledge_head(&mut fleet);
        fleet.run_for(Duration::from_millis(100));
    }
    assert!(fleet.mesh.build_view(node_id).key_request > Some(request));
    fleet.run_for(Duration::from_secs(8));
    assert_eq!(fleet.get_node_state("scanner-1"), NodeState::Live);
    fleet.run_for(Duration::from_secs(4));
    assert!(matches!(fleet.get_node_state("scanner-1"), NodeState::CutOff(_)));
}

#[test]
fn event_numbers_increase_when_a_newer_source_is_restored_after_an_older_one() {
    let mut fleet = Fleet::new(&[]);
    let mut older = fleet.mesh.clone();
    fleet.run_for(60 * SECOND);
    fleet.operate(Action::Audit("later".into())).unwrap();
    older.skip_lost_events(fleet.now_ms);
    fleet.mesh.skip_lost_events(fleet.now_ms + 1000);
    assert!(fleet.mesh.last_event_sequence() > older.last_event_sequence() + 1000);
}

#[test]
fn change_ids_increase_when_a_newer_source_is_restored_after_an_older_one() {
    let [first_id, second_id] = [false, true].map(|is_newer| {
        let mut fleet = Fleet::new_site();
        let rotate_keys = |fleet: &mut Fleet| {
            fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: None })
        };
        fleet.run_for(60 * SECOND);
        if is_newer {
            rotate_keys(&mut fleet);
            fleet.run_for(10 * SECOND);
        }
        fleet.views.clear();
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        rotate_keys(&mut fleet)
    });
    assert!(second_id > first_id, "the second restore has lower change IDs");
}
