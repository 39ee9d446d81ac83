//! Copies that have the identifiers of the original (R33), and the keys of one that takes over (R28).

use ceview_model::control::{ControllerMessage, IdentityProof, KeyOffer, ResyncReason};

use super::*;

/// Admits a process of the server that has `keys`, and offers `fresh_keys` if it is asked for any.
pub(super) fn connect_process(
    fleet: &mut Fleet,
    (instance, lock_id): (u64, u64),
    keys: PublicKeys,
    fresh_keys: PublicKeys,
) -> Result<(), Rejection> {
    let hello = Hello {
        head: Some(fleet.get_view("server").head),
        release: Release::CURRENT,
        instance: InstanceId(instance),
        lock_id: LockId(lock_id),
        ..Hello::default()
    };
    let mut request = AdmissionRequest::new(hello, keys.identity);
    if let Admission::Resync { resync, message, .. } = request.admit(&fleet.mesh, REPLICA) {
        let ControllerMessage::ResyncRequired { key_request, .. } = message else { panic!() };
        let identity = IdentityProof { key: fresh_keys.identity, signature: Vec::new() };
        let offer = key_request.map(|request| KeyOffer {
            request,
            wireguard_key: fresh_keys.wireguard,
            identity,
        });
        fleet.freeze("server");
        fleet.report("server", request.handle_resync(resync, offer.as_ref()));
    }
    finish_admission(fleet, &request)
}

#[test]
fn removal_waits_for_a_leased_process_that_held_another_lock() {
    let [keys, fresh_keys] = [0, 1].map(get_server_keys);
    for remove_access in REMOVALS {
        for (lock_id, is_released, is_suspected) in
            [(1, false, false), (2, true, false), (2, false, true)]
        {
            let mut fleet = build_site();
            connect_process(&mut fleet, (1, 1), keys, fresh_keys).unwrap();
            if is_released {
                let epoch = fleet.mesh.find_node("server").unwrap().lease.epoch;
                fleet.report("server", Report::ReleaseLease { epoch });
            }
            fleet.take_offline("scanner");
            connect_process(&mut fleet, (1, lock_id), keys, fresh_keys).unwrap();
            let id = remove_access(&mut fleet);
            if is_suspected {
                assert_only_completion_waits(&mut fleet, id);
                confirm_down(&mut fleet, "server~earlier");
            }
            assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
        }
    }
}

#[test]
fn copy_that_takes_over_gets_its_own_key_and_keeps_the_old_one_for_offline_peers() {
    let [original, copy] = [0, 1].map(get_server_keys);
    let mut fleet = build_site();
    ["scanner", "server"].iter().for_each(|name| fleet.take_offline(name));
    connect_process(&mut fleet, (2, 2), original, copy).unwrap();
    fleet.run_for(SETTLE_TIME);
    let expected = Keys::Switched { old: original.wireguard, new: copy.wireguard };
    assert_eq!(fleet.get_view("server").local.keys, expected);
    fleet.bring_online("scanner");
    fleet.run_for(SETTLE_TIME);
    for name in ["scanner", "server"] {
        let record = fleet.get_view(name).get_record(fleet.get_id("server")).unwrap();
        assert_eq!(record.keys, Keys::Single(copy.wireguard));
    }
}

#[test]
fn displaced_instance_can_take_its_node_back_until_a_rotation() {
    let [original, copy, third, fourth] = [0, 1, 2, 3].map(get_server_keys);
    let mut fleet = build_site();
    fleet.take_offline("server");
    connect_process(&mut fleet, (2, 2), original, copy).unwrap();
    assert_eq!(connect_process(&mut fleet, (1, 1), original, third), Err(Rejection::Duplicate));
    fleet.take_offline("server");
    connect_process(&mut fleet, (1, 1), original, third).unwrap();
    assert_eq!(fleet.get_record("server").keys, Keys::Single(third.wireguard));
    let id = fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: None });
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    fleet.take_offline("server");
    assert_eq!(connect_process(&mut fleet, (2, 2), copy, fourth), Err(Rejection::UnknownKey));
}

#[test]
fn sessions_of_an_earlier_instance_hold_no_rotation() {
    let mut fleet = build_site();
    fleet.take_offline("server");
    // This copy cannot store keys, so the scanner keeps a session with instance 1 and never confirms.
    connect_server(&mut fleet, 2, 0).unwrap();
    fleet.freeze("scanner");
    let selection = NodeSelection::Node("server".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: None });
    for _ in 0..5 {
        let Head { epoch, generation, .. } = fleet.mesh.head();
        fleet.report("scanner", Report::Ack { epoch, generation });
        fleet.run_for(Duration::from_secs(1));
    }
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn machine_that_always_starts_from_one_image_keeps_its_node() {
    let mut fleet = build_site();
    for index in 2..40 {
        fleet.take_offline("server");
        let [image, fresh] = [0, index].map(get_server_keys);
        connect_process(&mut fleet, (index.into(), index.into()), image, fresh).unwrap();
    }
}

#[test]
fn copies_of_one_image_keep_their_node_across_a_restore() {
    let [image, in_backup, last] = [0, 10, 11].map(get_server_keys);
    for has_backup_a_takeover in [false, true] {
        let mut fleet = build_site();
        if has_backup_a_takeover {
            fleet.take_offline("server");
            connect_process(&mut fleet, (2, 2), image, in_backup).unwrap();
            fleet.run_for(SETTLE_TIME);
        }
        restore(&mut fleet);
        connect_server(&mut fleet, 3, 1).unwrap();
        fleet.take_offline("server");
        connect_process(&mut fleet, (4, 4), image, last).unwrap();
    }
}

#[test]
fn takeover_requires_no_keys_of_a_node_that_is_cut_off() {
    let mut fleet = build_site();
    ["scanner", "server"].iter().for_each(|name| fleet.take_offline(name));
    let request = fleet.make_policy_request(&KEEP_HTTPS);
    let deadline = Some(Duration::from_secs(1));
    fleet.submit(Action::ApplyPolicy(PolicyRequest { deadline, ..request }));
    fleet.run_for(SETTLE_TIME);
    assert!(matches!(fleet.get_node_state("server"), NodeState::CutOff(_)));
    let hello = Hello { release: Release::CURRENT, instance: InstanceId(2), ..Hello::default() };
    let request = AdmissionRequest::new(hello, get_server_keys(0).identity);
    let Admission::Resync { message, .. } = request.admit(&fleet.mesh, REPLICA) else {
        panic!("expected a resync");
    };
    let ControllerMessage::ResyncRequired { key_request, are_keys_optional, .. } = message else {
        panic!("message={message:?}");
    };
    assert_eq!([key_request.is_some(), are_keys_optional], [true; 2]);
}

#[test]
fn removal_waits_for_a_stored_lease_that_the_lost_history_renewed() {
    let mut fleet = build_site();
    fleet.edit_settings(|it| {
        it.offline_start_tags = ["tag:server".into(), "tag:scanner".into()].into()
    });
    ["scanner", "server"].iter().for_each(|name| fleet.bring_online(name));
    ["scanner", "server"].iter().for_each(|name| fleet.take_offline(name));
    fleet.run_for(LEASE - SETTLE_TIME);
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    ["scanner", "server", "nodes~lost"].iter().for_each(|name| confirm_down(&mut fleet, name));
    let id = fleet.apply_grants(&KEEP_HTTPS);
    assert!(!is_complete_after(&mut fleet, id, LEASE - SETTLE_TIME));
    assert!(is_complete_after(&mut fleet, id, LEASE));
}

#[test]
fn a_process_renews_the_lease_that_its_copy_released() {
    let [keys, fresh_keys] = [0, 1].map(get_server_keys);
    for is_release_first in [true, false] {
        let mut fleet = build_site();
        connect_process(&mut fleet, (1, 2), keys, fresh_keys).unwrap();
        let epoch = fleet.mesh.find_node("server").unwrap().lease.epoch;
        let mut reports = [Report::Online, Report::ReleaseLease { epoch }];
        reports.rotate_left(usize::from(is_release_first));
        for report in reports {
            fleet.notices.clear();
            fleet.report("server", report);
        }
        let has_other_terms =
            |notice: &Notice| matches!(notice, Notice::LeaseTerms(it) if it.duration != LEASE);
        assert!(fleet.notices.iter().any(|it| has_other_terms(&it.1)), "{is_release_first}");
    }
}

#[test]
fn a_group_confirmation_keeps_a_lease_that_was_stored_under_earlier_settings() {
    let mut fleet = build_site();
    fleet.edit_settings(|it| it.offline_start_tags = ["tag:server".into()].into());
    fleet.bring_online("server");
    ["scanner", "server"].iter().for_each(|name| fleet.take_offline(name));
    confirm_down(&mut fleet, "server");
    fleet.edit_settings(|it| it.offline_start_tags.clear());
    let id = fleet.apply_grants(&KEEP_HTTPS);
    confirm_down(&mut fleet, "nodes~suspected");
    assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert!(is_complete_after(&mut fleet, id, LEASE));
}

#[test]
fn a_lease_stored_under_earlier_settings_survives_a_confirmation_before_its_release() {
    let mut fleet = build_site();
    fleet.edit_settings(|it| it.offline_start_tags = ["tag:server".into()].into());
    fleet.bring_online("server");
    ["scanner", "server"].iter().for_each(|name| fleet.take_offline(name));
    fleet.edit_settings(|it| it.offline_start_tags.clear());
    let id = fleet.apply_grants(&KEEP_HTTPS);
    ["nodes~suspected", "server"].iter().for_each(|name| confirm_down(&mut fleet, name));
    assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
    confirm_down(&mut fleet, "server~earlier");
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
}

/// Lets the revoked node `name` dial, and returns the reason of the resync before its rejection.
fn connect_revoked(fleet: &mut Fleet, name: &str, hello: Hello) -> Option<ResyncReason> {
    let key = fleet.mesh.iter_identity_keys(fleet.get_id(name)).next().unwrap();
    let (mut request, mut resync_reason) = (AdmissionRequest::new(hello, key), None);
    if let Admission::Resync { resync, message, .. } = request.admit(&fleet.mesh, REPLICA) {
        let ControllerMessage::ResyncRequired { reason, .. } = message else { panic!() };
        resync_reason = Some(reason);
        fleet.report(name, request.handle_resync(resync, None));
    }
    assert_eq!(finish_admission(fleet, &request), Err(Rejection::Revoked));
    resync_reason
}

pub(super) fn build_hello(instance: u64, lock_id: u64) -> Hello {
    let (instance, lock_id) = (InstanceId(instance), LockId(lock_id));
    Hello { release: Release::CURRENT, instance, lock_id, ..Hello::default() }
}

/// Revokes both nodes before either acknowledges, and returns the second of two later rule changes.
fn revoke_both_peers(fleet: &mut Fleet) -> ChangeId {
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    for name in ["scanner", "server"] {
        fleet.submit(Action::Revoke(name.into()));
    }
    fleet.apply_grants(&KEEP_HTTPS);
    fleet.apply_grants(&[])
}

#[test]
fn two_revoked_peers_do_not_hold_the_queue() {
    for ends in [[("scanner", 0), ("server", 1)], [("server", 1), ("scanner", 0)]] {
        let mut fleet = build_site();
        let id = revoke_both_peers(&mut fleet);
        for (name, instance) in ends {
            // The first confirmation can be a lie, while the other end is isolated.
            fleet.run_for(SETTLE_TIME);
            assert_eq!(fleet.get_state(id), ChangeState::Queued);
            let reason = connect_revoked(&mut fleet, name, build_hello(instance, 0));
            assert_eq!(reason, Some(ResyncReason::Revoked));
        }
        assert!(is_complete_after(&mut fleet, id, SETTLE_TIME), "two revoked peers hold the queue");
        assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
    }
}

#[test]
fn the_old_disks_of_two_stopped_revoked_peers_leave_their_revocations_provisional() {
    let mut fleet = build_site();
    fleet.edit_settings(|it| {
        it.offline_start_tags = ["tag:server".into(), "tag:scanner".into()].into()
    });
    ["scanner", "server"].iter().for_each(|name| fleet.bring_online(name));
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    let ids = ["scanner", "server"].map(|name| fleet.submit(Action::Revoke(name.into())));
    let get_provisional_flags =
        |fleet: &Fleet| ids.map(|id| fleet.mesh.is_provisional(fleet.mesh.get_change(id).unwrap()));
    fleet.run_for(SETTLE_TIME);
    assert_eq!(get_provisional_flags(&fleet), [false; 2]);
    for (name, instance) in [("scanner", 0), ("server", 1)] {
        connect_revoked(&mut fleet, name, build_hello(instance, 0));
    }
    fleet.run_for(SETTLE_TIME);
    assert_eq!(get_provisional_flags(&fleet), [true; 2]);
    let server = fleet.mesh.find_node("server").unwrap();
    assert!(fleet.mesh.find_earlier_instance_hold(ids[0], server).is_some());
    ["scanner~earlier", "server~earlier"].iter().for_each(|name| confirm_down(&mut fleet, name));
    fleet.run_for(SETTLE_TIME);
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}

#[test]
fn two_isolated_revoked_peers_hold_the_queue_until_one_is_confirmed_down() {
    let mut fleet = build_site();
    let id = revoke_both_peers(&mut fleet);
    fleet.run_for(SETTLE_TIME);
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    confirm_down(&mut fleet, "scanner");
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    confirm_down(&mut fleet, "server");
    fleet.run_for(SETTLE_TIME);
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}

#[test]
fn copy_of_a_revoked_node_confirms_no_stop_for_the_original() {
    let [keys, fresh_keys] = [0, 1].map(get_server_keys);
    for (instance, expected) in [(2, ChangeState::Queued), (1, ChangeState::Enforced)] {
        let mut fleet = build_site();
        connect_process(&mut fleet, (1, 1), keys, fresh_keys).unwrap();
        let id = revoke_both_peers(&mut fleet);
        let reason = connect_revoked(&mut fleet, "scanner", Hello::default());
        assert_eq!(reason, Some(ResyncReason::Revoked));
        connect_revoked(&mut fleet, "server", build_hello(instance, 2));
        fleet.run_for(SETTLE_TIME);
        assert_eq!(fleet.get_state(id), expected);
    }
}

#[test]
fn restore_keeps_the_old_key_of_a_resynced_node_unless_the_node_has_erased_it() {
    let [original, copy] = [0, 1].map(get_server_keys);
    for is_erased in [false, true] {
        let mut fleet = build_site();
        ["scanner", "server"].iter().for_each(|name| fleet.take_offline(name));
        connect_process(&mut fleet, (2, 2), original, copy).unwrap();
        fleet.freeze("server");
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        let proof = IdentityProof { key: original.identity, signature: Vec::new() };
        let hello =
            Hello { proofs: Vec::from_iter((!is_erased).then_some(proof)), ..build_hello(2, 2) };
        let mut request = AdmissionRequest::new(hello, copy.identity);
        if let Admission::Resync { resync, .. } = request.admit(&fleet.mesh, REPLICA) {
            fleet.report("server", request.handle_resync(resync, None));
        }
        finish_admission(&mut fleet, &request).unwrap();
        assert_eq!(fleet.get_view("server").local.keys.contains(original.wireguard), !is_erased);
    }
}

#[test]
fn an_unknown_instance_with_a_lost_history_is_committed_before_its_snapshot() {
    let mut fleet = build_site();
    let head = Some(fleet.get_view("scanner").head);
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let key = fleet.mesh.iter_identity_keys(fleet.get_id("scanner")).next().unwrap();
    let mut requests =
        [1, 2].map(|it| AdmissionRequest::new(Hello { head, ..build_hello(it, it) }, key));
    let reports = requests.each_mut().map(|request| match request.admit(&fleet.mesh, REPLICA) {
        Admission::Resync { resync, .. } => request.handle_resync(resync, None),
        _ => panic!("an instance that the state lacks keeps its lease in the new epoch"),
    });
    reports.into_iter().for_each(|report| fleet.report("scanner", report));
    let [first, second] = requests.map(|request| request.admit(&fleet.mesh, REPLICA));
    assert!(matches!(first, Admission::Accept(..)), "{first:?}");
    let Admission::Resync { message, .. } = second else { panic!("{second:?}") };
    let ControllerMessage::ResyncRequired { reason, .. } = message else { panic!() };
    assert_eq!(reason, ResyncReason::NewInstance);
}

#[test]
fn revoked_peers_confirm_their_stops_again_after_a_restore() {
    let mut fleet = build_site();
    let id = revoke_both_peers(&mut fleet);
    let backup = fleet.mesh.clone();
    for (name, instance) in [("scanner", 0), ("server", 1)] {
        connect_revoked(&mut fleet, name, build_hello(instance, 0));
    }
    fleet.mesh = backup;
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    confirm_down(&mut fleet, "nodes~lost");
    fleet.run_for(SETTLE_TIME);
    assert_eq!(fleet.get_state(id), ChangeState::Queued, "the backup cannot know of the stops");
    // A revoked agent dials once an hour.
    for (name, instance) in [("scanner", 0), ("server", 1)] {
        connect_revoked(&mut fleet, name, build_hello(instance, 0));
    }
    fleet.run_for(SETTLE_TIME);
    assert_ne!(fleet.get_state(id), ChangeState::Queued, "two stopped peers hold the queue");
}

#[test]
fn late_reports_of_a_replaced_instance_give_its_node_no_keys() {
    let [keys, late_keys] = [0, 1].map(get_server_keys);
    let mut fleet = build_site();
    fleet.take_offline("server");
    let selection = NodeSelection::Node("server".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: None });
    let request = fleet.mesh.get_change(id).unwrap().generation.unwrap();
    // Instance 1 is admitted, and instance 2 takes over before any report of that session commits.
    let admitted_at = fleet.mesh.now();
    fleet.run_for(Duration::from_secs(1));
    let mut admission = AdmissionRequest::new(build_hello(2, 2), keys.identity);
    let Admission::Resync { resync, .. } = admission.admit(&fleet.mesh, REPLICA) else { panic!() };
    fleet.freeze("server");
    fleet.report("server", admission.handle_resync(resync, None));

    fleet.report("server", Report::OnlineSince(admitted_at));
    fleet.report("server", Report::OfferKeys { request, keys: late_keys.into() });

    let identity_keys = Vec::from_iter(fleet.mesh.iter_identity_keys(fleet.get_id("server")));
    assert_eq!(identity_keys, [keys.identity]);
}

#[test]
fn an_old_disk_keeps_its_node_after_many_power_losses() {
    let mut fleet = build_site();
    let mut keys = get_server_keys(0);
    for index in 1..20 {
        fleet.take_offline("server");
        let fresh_keys = get_server_keys(index);
        connect_process(&mut fleet, (1, index.into()), keys, fresh_keys).unwrap();
        fleet.run_for(Duration::from_secs(1));
        if fleet.get_record("server").keys.active() == fresh_keys.wireguard {
            keys = fresh_keys;
        }
    }
    fleet.take_offline("server");
    connect_process(&mut fleet, (1, 20), get_server_keys(0), get_server_keys(20)).unwrap();
}

#[test]
fn a_backup_from_before_a_power_loss_has_the_key_of_the_node() {
    let [keys, fresh_keys] = [0, 1].map(get_server_keys);
    let mut fleet = build_site();
    connect_process(&mut fleet, (1, 1), keys, fresh_keys).unwrap();
    let stored_key = fleet.get_record("server").keys.active();
    fleet.take_offline("server");
    connect_process(&mut fleet, (1, 2), keys, fresh_keys).unwrap();
    fleet.run_for(SETTLE_TIME);
    assert!(fleet.get_view("server").local.keys.contains(stored_key));
}

#[test]
fn key_lifetime_ends_the_access_of_a_displaced_key() {
    let mut fleet = build_site();
    fleet.edit_settings(|it| (it.offline_deadline, it.key_lifetime) = (9 * LEASE, Some(LEASE)));
    ["scanner", "server"].iter().for_each(|name| fleet.bring_online(name));
    let [original, copy, third] = [0, 1, 2].map(get_server_keys);
    fleet.run_for(LEASE - 2 * SETTLE_TIME);
    fleet.take_offline("server");
    connect_process(&mut fleet, (2, 2), original, copy).unwrap();
    fleet.run_for(4 * SETTLE_TIME);
    fleet.take_offline("server");
    assert_eq!(connect_process(&mut fleet, (1, 1), original, third), Err(Rejection::UnknownKey));
}

/// A known issue: see `journal/bugs/moved-directory-is-refused.md`.
#[test]
#[should_panic(expected = "the deadline has cut off a node that was dialing")]
fn a_directory_that_is_moved_after_a_crash_is_not_cut_off() {
    let mut fleet = build_site();
    fleet.freeze("scanner");
    fleet.freeze("server");
    let (request, deadline) =
        (fleet.make_policy_request(&KEEP_HTTPS), Some(Duration::from_secs(1)));
    fleet.submit(Action::ApplyPolicy(PolicyRequest { deadline, ..request }));
    let is_admitted = connect_server(&mut fleet, 2, 0).is_ok();
    fleet.run_for(SETTLE_TIME);
    let state = fleet.get_node_state("server");
    if !is_admitted {
        fleet.take_offline("server");
        connect_server(&mut fleet, 2, 0).unwrap();
    }
    assert_eq!(fleet.get_node_state("server"), NodeState::Live);
    let is_cut_off = matches!(state, NodeState::CutOff(_));
    assert!(!is_cut_off, "the deadline has cut off a node that was dialing");
}
