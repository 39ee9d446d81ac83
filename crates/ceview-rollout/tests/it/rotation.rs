use std::time::Duration;

use ceview_model::{ChangeId, Keys};
use ceview_rollout::*;

use crate::fleet::{Fleet, make_keys};

fn rotate(fleet: &mut Fleet, selection: NodeSelection, deadline: Option<Duration>) -> ChangeId {
    let id = fleet.submit(Action::RotateKeys { selection, deadline });
    fleet.run_for(Duration::from_secs(3));
    id
}

#[test]
fn retire_waits_for_an_offline_peer_and_only_for_keys_that_it_uses() {
    let mut fleet = Fleet::new_site();
    let old_key = fleet.get_record("scanner-2").keys.active();
    fleet.take_offline("scanner-1");
    let id = rotate(&mut fleet, NodeSelection::All, None);
    assert_eq!(fleet.get_state(id), ChangeState::Enforced);
    assert_eq!(fleet.list_awaited(id), ["scanner-1"]);
    assert!(matches!(fleet.get_record("server-1").keys, Keys::Switched { .. }));
    assert!(!fleet.get_record("scanner-2").keys.contains(old_key));

    fleet.bring_online("scanner-1");
    fleet.run_for(Duration::from_secs(3));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn a_peering_created_after_the_switch_carries_only_the_new_key() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let id = rotate(&mut fleet, NodeSelection::Node("server-1".into()), None);
    fleet.enroll("scanner-3").unwrap();
    fleet.request_peering("scanner-3", "server-1");
    let peer = &fleet.get_view("scanner-3").peers[&fleet.get_id("server-1")];
    assert_eq!(peer.record.keys, Keys::Single(fleet.get_record("server-1").keys.active()));
    assert_eq!(fleet.list_awaited(id), ["scanner-1"]);
}

#[test]
fn a_deadline_cuts_off_the_straggler_which_resyncs_only_with_fresh_keys() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let id = rotate(&mut fleet, NodeSelection::All, Some(Duration::from_secs(5)));
    fleet.run_for(Duration::from_secs(6));
    assert_eq!(fleet.get_node_state("scanner-1"), NodeState::Offline, "the grace period is 10 s");
    fleet.run_for(Duration::from_secs(4));
    assert_eq!(fleet.get_node_state("scanner-1"), NodeState::CutOff(CutOffReason::Deadline(id)));
    assert_eq!(fleet.get_node_state("server-1"), NodeState::Live);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);

    let held_keys = vec![ceview_model::IdentityKey(fleet.get_record("scanner-1").keys.active().0)];
    let request = fleet.mesh.build_view(fleet.get_id("scanner-1")).key_request.unwrap();
    fleet.report(
        "scanner-1",
        Report::Resync(Box::new(Resync {
            incarnation: 1,
            held_keys: held_keys.clone(),
            offer: None,
            ..Resync::default()
        })),
    );
    assert!(fleet.get_record("scanner-1").is_cut_off);
    let offer = Some((request, make_keys(u128::MAX)));
    fleet.report(
        "scanner-1",
        Report::Resync(Box::new(Resync { incarnation: 1, held_keys, offer, ..Resync::default() })),
    );
    fleet.load_snapshot("scanner-1");
    assert_eq!(fleet.get_node_state("scanner-1"), NodeState::Live);
    assert_eq!(fleet.get_record("scanner-1").keys, Keys::Single(make_keys(u128::MAX).wireguard));
}

#[test]
fn a_deadline_that_would_cut_off_most_of_the_fleet_waits_for_approval() {
    let names: Vec<_> = (0..102).map(|index| format!("gateway-{index}")).collect();
    let mut fleet = Fleet::new(&names.iter().map(String::as_str).collect::<Vec<_>>());
    names[1..].iter().for_each(|name| fleet.take_offline(name));
    let id = rotate(&mut fleet, NodeSelection::All, Some(Duration::ZERO));
    fleet.run_for(Duration::from_secs(10));
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::CutOffApproval));
    assert_eq!(fleet.get_node_state("gateway-1"), NodeState::Offline);
    fleet.operate(Action::ApproveCutOff(id)).unwrap();
    fleet.run_for(Duration::from_secs(2));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn an_abort_spares_nodes_without_new_keys() {
    let mut fleet = Fleet::new_site();
    let old_keys = fleet.get_record("scanner-1").keys;
    fleet.take_offline("scanner-1");
    let id = rotate(&mut fleet, NodeSelection::Tag("tag:scanner".into()), None);
    fleet.operate(Action::Abort(id)).unwrap();
    fleet.bring_online("scanner-1");
    assert_eq!(fleet.get_state(id), ChangeState::Aborted);
    assert_eq!(fleet.get_record("scanner-1").keys, old_keys);
}

#[test]
fn keys_rotate_by_themselves_for_ten_lifetimes_and_each_rotation_is_audited() {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.key_lifetime = Some(Duration::from_secs(60)));
    fleet.run_for(Duration::from_secs(615));
    let rotations =
        fleet.mesh.iter_changes().filter(|change| change.kind == ChangeKind::KeyRotation);
    assert_eq!(
        rotations.map(|change| change.state).collect::<Vec<_>>(),
        [ChangeState::Complete; 10]
    );
    assert_eq!(
        fleet.mesh.iter_audit().filter(|event| event.message.contains("rotate")).count(),
        10
    );
}

#[test]
fn a_node_cannot_claim_the_wireguard_key_of_another() {
    let mut fleet = Fleet::new_site();
    let old_keys = fleet.get_record("scanner-1").keys;
    fleet.freeze("scanner-1");
    rotate(&mut fleet, NodeSelection::Node("scanner-1".into()), None);
    let request = fleet.mesh.head().generation;
    let wireguard = fleet.get_record("scanner-2").keys.active();
    let stolen = Box::new(PublicKeys { wireguard, ..make_keys(u128::MAX) });
    fleet.report("scanner-1", Report::OfferKeys { request, keys: stolen });
    assert_eq!(fleet.get_record("scanner-1").keys, old_keys);
    fleet.report("scanner-1", Report::OfferKeys { request, keys: Box::new(make_keys(u128::MAX)) });
    assert_ne!(fleet.get_record("scanner-1").keys, old_keys);
}

#[test]
fn a_second_rotation_replaces_the_keys_of_the_first_and_its_deadline_applies() {
    for returns in [true, false] {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("scanner-1");
        let first = rotate(&mut fleet, NodeSelection::Node("server-1".into()), None);
        let exposed_keys = fleet.get_record("server-1").keys;
        let selection = NodeSelection::Node("server-1".into());
        let second = rotate(&mut fleet, selection, Some(Duration::from_secs(20)));
        assert_eq!(fleet.get_state(second), ChangeState::Running);
        assert_eq!(fleet.mesh.get_change(second).unwrap().audience_count, 1);
        assert_eq!(fleet.list_awaited(second), ["scanner-1"]);
        assert_eq!(fleet.mesh.get_progress(second).hold, Some(Hold::EarlierChange(first)));
        if returns {
            fleet.bring_online("scanner-1");
        }
        fleet.run_for(Duration::from_secs(20));
        assert_eq!([first, second].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
        assert!(!exposed_keys.contains(fleet.get_record("server-1").keys.active()));
        assert_eq!(fleet.get_record("scanner-1").is_cut_off, !returns);
    }
}

/// Resyncs the cut-off node `name`, which holds `keys`, with an offer of `make_keys(u128::MAX)`.
fn resync_with_offer(fleet: &mut Fleet, name: &str, keys: Keys) {
    let held_keys = keys.iter().map(|key| ceview_model::IdentityKey(key.0)).collect();
    let request = fleet.mesh.build_view(fleet.get_id(name)).key_request.unwrap();
    let offer = Some((request, make_keys(u128::MAX)));
    fleet.report(
        name,
        Report::Resync(Box::new(Resync { incarnation: 1, held_keys, offer, ..Resync::default() })),
    );
    fleet.load_snapshot(name);
    fleet.run_for(Duration::from_secs(1));
}

#[test]
fn a_resynced_node_keeps_its_old_key_only_for_a_peer_that_missed_the_cut_off() {
    let mut fleet = Fleet::new_site();
    let old_keys = fleet.get_record("server-1").keys;
    fleet.take_offline("server-1");
    fleet.take_offline("scanner-1");
    rotate(&mut fleet, NodeSelection::Node("server-1".into()), Some(Duration::ZERO));
    fleet.run_for(Duration::from_secs(10));
    resync_with_offer(&mut fleet, "server-1", old_keys);
    let (old, new) = (old_keys.active(), make_keys(u128::MAX).wireguard);
    assert_eq!(fleet.get_view("server-1").local.keys, Keys::Switched { old, new });
    assert_eq!(fleet.get_record("server-1").keys, Keys::Single(new));
    fleet.bring_online("scanner-1");
    fleet.run_for(Duration::from_secs(1));
    assert_eq!(fleet.get_view("server-1").local.keys, Keys::Single(new));
}

#[test]
fn a_node_that_was_cut_off_after_its_switch_resumes_with_both_keys() {
    for is_superseded in [false, true] {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("scanner-1");
        rotate(&mut fleet, NodeSelection::Node("server-1".into()), None);
        let keys = fleet.get_record("server-1").keys;
        fleet.take_offline("server-1");
        fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
        let selection = NodeSelection::Node("server-1".into());
        let later = is_superseded.then(|| rotate(&mut fleet, selection, None));
        resync_with_offer(&mut fleet, "server-1", keys);
        assert_eq!(fleet.get_view("server-1").local.keys, keys);
        fleet.run_for(Duration::from_secs(60));
        assert_eq!(fleet.get_node_state("scanner-1"), NodeState::Offline);
        assert!(later.is_none_or(|id| list_old_keys(&fleet, id) == [("server-1", None)]));

        fleet.bring_online("scanner-1");
        fleet.run_for(Duration::from_secs(2));
        let final_keys = fleet.get_view("server-1").local.keys;
        assert_eq!(final_keys.iter().any(|key| keys.contains(key)), !is_superseded);
        assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
        assert!(later.is_none_or(|id| list_old_keys(&fleet, id).is_empty()));
    }
}

/// Lists each node whose old key gives access, with the peer that accepts it.
fn list_old_keys(fleet: &Fleet, id: ChangeId) -> Vec<(&str, Option<&str>)> {
    let get_name = |node_id| fleet.mesh.get_node(node_id).unwrap().name().as_str();
    let old_keys = fleet.mesh.get_progress(id).old_keys.into_iter();
    old_keys.map(|it| (get_name(it.owner), it.peer.map(get_name))).collect()
}

#[test]
fn a_complete_rotation_names_a_node_that_was_cut_off_until_it_resyncs_or_is_revoked() {
    for is_revoked in [false, true] {
        let mut fleet = Fleet::new_site();

        let old_keys = fleet.get_record("scanner-1").keys;
        fleet.take_offline("scanner-1");
        let id = rotate(&mut fleet, NodeSelection::Tag("tag:scanner".into()), Some(Duration::ZERO));

        fleet.run_for(Duration::from_secs(15));
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
        assert_eq!(list_old_keys(&fleet, id), [("scanner-1", None)]);
        match is_revoked {
            true => _ = fleet.submit(Action::Revoke("scanner-1".into())),
            false => resync_with_offer(&mut fleet, "scanner-1", old_keys),
        }
        assert_eq!(list_old_keys(&fleet, id), []);
    }
}

#[test]
fn a_complete_rotation_names_a_peer_that_accepts_the_old_key_until_it_returns_or_is_down() {
    let remedies: [fn(&mut Fleet); 2] = [
        |fleet| fleet.resync("scanner-1"),
        |fleet| _ = fleet.operate(Action::ConfirmDown("scanner-1".into())).unwrap(),
    ];
    for remedy in remedies {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("scanner-1");
        let id = rotate(&mut fleet, NodeSelection::Node("server-1".into()), Some(Duration::ZERO));
        fleet.run_for(Duration::from_secs(15));
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
        assert_eq!(list_old_keys(&fleet, id), [("server-1", Some("scanner-1"))]);
        remedy(&mut fleet);
        assert_eq!(list_old_keys(&fleet, id), []);
    }
}

#[test]
fn one_new_key_satisfies_every_rotation_that_was_queued_before_it() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let ids = [(); 5].map(|()| rotate(&mut fleet, NodeSelection::Node("scanner-1".into()), None));
    let first_generation = fleet.mesh.head().generation.0;
    fleet.bring_online("scanner-1");
    fleet.run_for(Duration::from_secs(3));
    assert_eq!(ids.map(|id| fleet.get_state(id)), [ChangeState::Complete; 5]);
    // Three steps of the first rotation, and four of the second.
    assert_eq!(fleet.mesh.head().generation.0 - first_generation, 7);
}

/// Returns a mesh with two open rotations for each of `node_count` offline nodes. The second of each
/// waits for the first.
fn build_waiting_rotations(node_count: u32) -> Mesh {
    let mut mesh = Fleet::with_unconnected_nodes(node_count).mesh;
    for index in 0..2 * node_count {
        let selection = NodeSelection::Node(format!("scanner-{}", index % node_count).into());
        let action = Action::RotateKeys { selection, deadline: None };
        let request = Request::new(u128::MAX - u128::from(index), "test", action);
        apply_at_start(&mut mesh, Command::Operate(request.into()));
    }
    assert_eq!(mesh.iter_open_changes().count(), 2 * node_count as usize);
    mesh.check_invariants().unwrap();
    mesh
}

/// Applies `command` as a replica does, and returns the time that this took.
fn apply_at_start(mesh: &mut Mesh, command: Command) -> Duration {
    let stamp = Stamp { clock_id: 1, monotonic_ms: 0, unix_ms: 0 };
    let started_at = std::time::Instant::now();
    mesh.apply(&Entry { stamp, command }, &mut ());
    assert!(!mesh.has_unfinished_step());
    started_at.elapsed()
}

/// The least of many short times does not depend on the machine's load.
#[test]
fn entries_take_linear_time_in_the_waiting_rotations() {
    const FACTOR: u32 = 40;
    let mut meshes = [20, 20 * FACTOR].map(build_waiting_rotations);
    let mut durations = [Duration::MAX; 2];
    for _ in 0..200 {
        for (mesh, duration) in meshes.iter_mut().zip(&mut durations) {
            *duration = apply_at_start(mesh, Command::Tick).min(*duration);
        }
    }
    println!("durations={durations:?}");
    assert!(durations[1] < durations[0] * FACTOR * 8, "durations={durations:?}");
}

#[test]
fn a_rotation_needs_no_confirmation_from_a_node_that_has_dropped_the_owner() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("server-1");
    let selection = NodeSelection::Node("scanner-1".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: None });
    fleet.run_for(Duration::from_secs(3));
    fleet.take_offline("scanner-1");
    fleet.apply_grants(&[]);
    fleet.run_for(Duration::from_secs(3));
    assert_eq!(fleet.list_awaited(id), ["server-1"]);
    fleet.bring_online("server-1");
    fleet.run_for(Duration::from_secs(3));
    assert!(fleet.get_view("server-1").peers.is_empty());
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn a_rotation_that_shares_the_keys_of_an_earlier_one_waits_for_their_retirement() {
    let mut fleet = Fleet::new_site();
    ["server-1", "scanner-2"].iter().for_each(|name| fleet.take_offline(name));
    let selection = || NodeSelection::Node("server-1".into());
    let [aborted, earlier, later] = [(); 3]
        .map(|()| fleet.submit(Action::RotateKeys { selection: selection(), deadline: None }));
    fleet.operate(Action::Abort(aborted)).unwrap();
    fleet.bring_online("server-1");
    fleet.run_for(Duration::from_secs(5));
    assert_eq!(fleet.list_awaited(later), ["scanner-2"]);

    fleet.freeze("scanner-1");
    fleet.bring_online("scanner-2");
    fleet.run_for(Duration::from_secs(3));
    assert!(matches!(fleet.get_record("server-1").keys, Keys::Single(_)));
    assert_eq!([earlier, later].map(|id| fleet.get_state(id)), [ChangeState::Enforced; 2]);
    assert_eq!(fleet.list_awaited(later), ["scanner-1"]);
    fleet.bring_online("scanner-1");
    assert_eq!([earlier, later].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
}

#[test]
fn a_rotation_is_predicted_to_wait_exactly_if_an_earlier_one_has_its_node() {
    for (name, is_held) in [("server-1", true), ("scanner-2", false)] {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("scanner-1");
        let trial = rotate(&mut fleet, NodeSelection::Node("server-1".into()), None);
        let selection = NodeSelection::Node(name.into());
        let action = Action::RotateKeys { selection: selection.clone(), deadline: None };
        let warning = fleet.mesh.check_earlier_rotations(&action).concat();
        let expected =
            format!("waits for change {trial} to retire the old keys of 1 node ({name})");
        assert_eq!(warning.contains(&expected), is_held, "warning={warning}");
        let id = rotate(&mut fleet, selection, None);
        assert_eq!(fleet.get_state(id) == ChangeState::Running, is_held);
    }
}

/// Returns whether a rotation of `server-1` is enforced while a peer is offline, after a resync of that node
/// that the peer has missed, or else after a rotation.
fn is_second_rotation_enforced(has_resynced: bool) -> bool {
    let mut fleet = Fleet::new_site();
    let old_keys = fleet.get_record("server-1").keys;
    let selection = NodeSelection::Node("server-1".into());
    fleet.take_offline("scanner-1");
    if has_resynced {
        fleet.take_offline("server-1");
        rotate(&mut fleet, selection.clone(), Some(Duration::ZERO));
        fleet.run_for(Duration::from_secs(10));
        resync_with_offer(&mut fleet, "server-1", old_keys);
    } else {
        rotate(&mut fleet, selection.clone(), None);
    }
    let action = Action::RotateKeys { selection: selection.clone(), deadline: None };
    let warning = fleet.mesh.check_earlier_rotations(&action).concat();
    assert_eq!(warning.contains("takeover of 1 node (server-1)"), has_resynced, "{warning}");
    let id = rotate(&mut fleet, selection, None);
    fleet.run_for(Duration::from_secs(10));
    fleet.get_state(id) != ChangeState::Running
}

#[test]
#[should_panic(expected = "an offline peer holds the rotation")]
fn an_offline_peer_delays_no_second_rotation() {
    let verdicts = [false, true].map(is_second_rotation_enforced);
    assert_eq!(verdicts, [true; 2], "an offline peer holds the rotation");
}
