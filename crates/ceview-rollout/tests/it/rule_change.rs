use std::time::Duration;

use ceview_model::control::ControllerMessage;
use ceview_model::{ChangeId, Identity, IdentityKey, TCP};
use ceview_rollout::*;

use crate::admission::admit_key;
use crate::fleet::Fleet;

const ONLY_HTTPS: &[(&str, &str, &str)] = &[("tag:scanner", "tag:server", "tcp:443")];

#[test]
fn a_live_node_holds_enforced_but_not_the_next_change() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let first = fleet.apply_grants(ONLY_HTTPS);
    let second = fleet.apply_grants(&[]);
    assert_eq!([first, second].map(|id| fleet.get_state(id)), [ChangeState::Running; 2]);
    assert_eq!(fleet.list_awaited(first), ["scanner-1"]);
    fleet.bring_online("scanner-1");
    assert_eq!([first, second].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
}

#[test]
fn an_offline_node_holds_nothing_once_its_peer_has_acked() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let id = fleet.apply_grants(ONLY_HTTPS);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

/// Returns a serial fleet with a removal that two offline ends hold open, and a change queued behind it.
fn block_removal() -> (Fleet, ChangeId, ChangeId) {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| {
        (settings.offline_deadline, settings.is_overlapping) = (Duration::from_secs(60), false)
    });
    fleet.enroll("server-2").unwrap();
    fleet.take_offline("server-2");
    fleet.run_for(Duration::from_secs(1));
    fleet.take_offline("scanner-1");
    let removal = fleet.apply_grants(ONLY_HTTPS);
    let next = fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:23-1000")]);
    assert_eq!(fleet.get_state(removal), ChangeState::Enforced);
    assert_eq!(fleet.get_state(next), ChangeState::Queued);
    (fleet, removal, next)
}

#[test]
fn two_offline_ends_hold_a_removal_and_are_named() {
    let (fleet, removal, next) = block_removal();
    assert_eq!(fleet.list_awaited(removal), ["scanner-1", "server-2"]);
    let flows = fleet.mesh.get_progress(removal).open_flows;
    assert_eq!(flows.len(), 1);
    assert_eq!(
        (flows[0].source, flows[0].destination),
        (fleet.get_id("scanner-1"), fleet.get_id("server-2"))
    );
    assert_eq!(flows[0].services.iter().map(ToString::to_string).collect::<Vec<_>>(), ["tcp:22"]);
    assert_eq!(fleet.mesh.get_progress(next).hold, Some(Hold::EarlierChange(removal)));
}

#[test]
fn an_ack_a_confirm_down_a_release_or_a_lease_expiry_ends_the_wait() {
    let remedies: [fn(&mut Fleet); 4] = [
        |fleet| fleet.bring_online("server-2"),
        |fleet| _ = fleet.operate(Action::ConfirmDown("server-2".into())).unwrap(),
        |fleet| fleet.report("server-2", Report::ReleaseLease { epoch: 1 }),
        |fleet| fleet.run_for(Duration::from_secs(62)),
    ];
    for remedy in remedies {
        let (mut fleet, removal, next) = block_removal();
        remedy(&mut fleet);
        assert_eq!([removal, next].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
    }
}

#[test]
fn a_release_of_an_earlier_lease_ends_nothing() {
    let (mut fleet, removal, _) = block_removal();
    fleet.report("server-2", Report::ReleaseLease { epoch: 0 });
    assert_eq!(fleet.get_state(removal), ChangeState::Enforced);
}

#[test]
fn overlap_starts_queued_changes_in_order_and_keeps_the_removal_open() {
    let (mut fleet, removal, next) = block_removal();
    let request = PolicyRequest { is_overlapping: true, ..fleet.make_policy_request(ONLY_HTTPS) };
    let overlapping = fleet.submit(Action::ApplyPolicy(request));
    let ids = [removal, next, overlapping];
    assert_eq!(ids.map(|id| fleet.get_state(id)), [ChangeState::Enforced; 3]);
    assert!(ids.map(|id| fleet.mesh.get_change(id).unwrap().generation).is_sorted());
}

#[test]
fn only_a_queued_rule_change_can_be_aborted() {
    let (mut fleet, removal, next) = block_removal();
    assert_eq!(fleet.operate(Action::Abort(removal)).unwrap_err().kind, RefusalKind::Conflict);
    fleet.operate(Action::Abort(next)).unwrap();
    assert_eq!(fleet.get_state(next), ChangeState::Aborted);
    assert_eq!(fleet.mesh.get_saved_policy().0, removal);
}

#[test]
fn tags_and_rules_change_in_one_generation() {
    let mut fleet = Fleet::new_site();
    let retag = |name: &str, tag: &str| Identity {
        name: name.into(),
        tags: vec![tag.into()],
        user: None,
        site: None,
    };
    let mut request = fleet.make_policy_request(&[("tag:server", "tag:scanner", "tcp:22")]);
    request.retags = vec![retag("server-1", "tag:scanner"), retag("scanner-1", "tag:server")];
    let before = fleet.mesh.head().generation;
    fleet.submit(Action::ApplyPolicy(request));
    assert_eq!(fleet.mesh.head().generation.0, before.0 + 1);
    let view = fleet.get_view("server-1");
    let allows_from = |name| {
        view.rules.allows(fleet.get_record(name).as_subject(), view.local.as_subject(), TCP, 22)
    };
    assert_eq!(["scanner-1", "scanner-2"].map(allows_from), [true, false]);
}

#[test]
fn a_retried_request_is_saved_once_and_if_match_detects_a_newer_one() {
    let mut fleet = Fleet::new_site();
    let if_match = Some(fleet.mesh.get_saved_policy().0);
    let action =
        Action::ApplyPolicy(PolicyRequest { if_match, ..fleet.make_policy_request(ONLY_HTTPS) });
    let first = fleet.operate_with_key(u128::MAX, action.clone()).unwrap();
    assert_eq!(fleet.operate_with_key(u128::MAX, action.clone()).unwrap(), first);
    assert_eq!(fleet.operate(action).unwrap_err().kind, RefusalKind::Conflict);
    assert_eq!(fleet.mesh.iter_changes().count(), 2);
}

#[test]
fn a_revocation_waits_only_for_the_peers_and_never_holds_the_queue() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let revocation = fleet.submit(Action::Revoke("server-1".into()));
    let addition = fleet.apply_grants(&[("tag:scanner", "tag:server", "*")]);
    fleet.run_for(Duration::from_secs(1));
    assert_eq!(fleet.get_state(addition), ChangeState::Complete);
    assert_eq!(fleet.list_awaited(revocation), ["scanner-1"]);
    fleet.bring_online("scanner-1");
    fleet.run_for(Duration::from_millis(200));
    assert_eq!(fleet.get_state(revocation), ChangeState::Complete);
    assert!(fleet.get_view("scanner-1").peers.is_empty());
}

#[test]
fn a_committed_refusal_stops_a_late_attempt_and_yields_to_an_earlier_one() {
    let mut fleet = Fleet::new_site();
    let refusal = Refusal::conflict("refused on a retry");
    let apply = Action::ApplyPolicy(fleet.make_policy_request(&[]));
    assert_eq!(
        fleet.operate_with_key(1 << 100, Action::Refuse(refusal.clone())),
        Err(refusal.clone())
    );
    assert_eq!(fleet.operate_with_key(1 << 100, apply.clone()), Err(refusal.clone()));
    let outcome = fleet.operate_with_key(2 << 100, apply);
    assert!(matches!(outcome, Ok(Some(_))));
    assert_eq!(fleet.operate_with_key(2 << 100, Action::Refuse(refusal)), outcome);
}

#[test]
fn a_node_that_has_just_gone_silent_delays_completion_only_by_the_step_timeout() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let id = fleet.apply_grants(ONLY_HTTPS);
    fleet.run_for(Duration::from_millis(1900));
    assert_eq!(fleet.get_state(id), ChangeState::Running);
    fleet.run_for(Duration::from_millis(100));
    let change = fleet.mesh.get_change(id).unwrap();
    assert_eq!((change.state, change.enforced_unix_ms), (ChangeState::Complete, None));
}

#[test]
fn a_change_waits_for_the_nodes_of_a_silent_replica() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let reports = vec![(fleet.get_id("scanner-1"), Report::Online)];
    fleet.apply(Command::Reports { replica: ReplicaId(2), sequence: 1, reports });
    let id = fleet.apply_grants(ONLY_HTTPS);
    fleet.run_for(Duration::from_secs(9));
    assert_eq!(fleet.get_state(id), ChangeState::Running);
}

/// The replicated clock stands still during an election, so the old leader's last report seems recent.
#[test]
fn a_change_waits_for_the_nodes_of_a_replica_that_has_not_reported_since_the_step_timeout() {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.step_timeout = Duration::from_millis(300));
    fleet.freeze("scanner-1");
    let reports = vec![(fleet.get_id("scanner-1"), Report::Online)];
    fleet.apply(Command::Reports { replica: ReplicaId(2), sequence: 1, reports });
    let id = fleet.apply_grants(ONLY_HTTPS);
    fleet.run_for(Duration::from_millis(500));
    assert_eq!(fleet.get_state(id), ChangeState::Running);
    fleet.apply(Command::Reports { replica: ReplicaId(2), sequence: 2, reports: Vec::new() });
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

/// Returns a fleet with `overlap=true`, and a removal that an isolated pair holds open.
fn isolate_removal() -> (Fleet, ChangeId) {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.is_overlapping = true);
    fleet.take_offline("server-1");
    fleet.take_offline("scanner-1");
    let deadline = Some(Duration::from_secs(20));
    let removal = fleet.submit(Action::ApplyPolicy(PolicyRequest {
        deadline,
        ..fleet.make_policy_request(ONLY_HTTPS)
    }));
    (fleet, removal)
}

#[test]
fn with_overlap_later_changes_start_at_once_and_complete_in_order() {
    let (mut fleet, removal) = isolate_removal();
    let addition = fleet.apply_grants(&[ONLY_HTTPS[0], ("scanner-2", "tag:server", "tcp:80")]);
    assert_eq!(fleet.get_view("scanner-2").rules.as_slice().len(), 2);
    fleet.run_for(Duration::from_secs(5));
    assert_eq!([removal, addition].map(|id| fleet.get_state(id)), [ChangeState::Enforced; 2]);
    fleet.bring_online("server-1");
    assert_eq!([removal, addition].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
}

#[test]
fn a_serial_change_waits_and_keeps_later_ones_behind_it() {
    let (mut fleet, _) = isolate_removal();
    let serial = fleet.submit(Action::ApplyPolicy(PolicyRequest {
        is_serial: true,
        ..fleet.make_policy_request(&[])
    }));
    let later = fleet.apply_grants(ONLY_HTTPS);
    assert_eq!([serial, later].map(|id| fleet.get_state(id)), [ChangeState::Queued; 2]);
    fleet.bring_online("server-1");
    assert_eq!([serial, later].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
}

#[test]
fn each_overlapping_change_lists_the_flows_that_it_and_earlier_ones_removed() {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.is_overlapping = true);
    fleet.freeze("server-1");
    fleet.freeze("scanner-1");
    let first = fleet.apply_grants(ONLY_HTTPS);
    let retags = vec![Identity {
        name: "scanner-1".into(),
        tags: vec!["tag:quarantine".into()],
        user: None,
        site: None,
    }];
    let second =
        fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..PolicyRequest::default() }));
    let third = fleet.apply_grants(&[]);
    for phase in ["before the search", "after the search"] {
        let services = [first, second, third].map(|id| {
            let flows = fleet.mesh.get_progress(id).open_flows;
            String::from_iter(
                flows.iter().flat_map(|flow| flow.services.iter().map(ToString::to_string)),
            )
        });
        assert_eq!(services, ["tcp:22", "tcp:22tcp:443", "tcp:22tcp:443"], "{phase}");
        fleet.run_for(Duration::from_secs(1));
    }
}

#[test]
fn a_deadline_cuts_off_only_the_ends_of_open_flows_and_counts_them_as_unacknowledged() {
    let mut fleet = Fleet::new_site();
    fleet.enroll("guest-1").unwrap();
    ["server-1", "scanner-1", "guest-1"].iter().for_each(|name| fleet.freeze(name));
    let request = fleet.make_policy_request(&[("tag:guest", "scanner-2", "tcp:80")]);
    let id = fleet
        .submit(Action::ApplyPolicy(PolicyRequest { deadline: Some(Duration::ZERO), ..request }));
    fleet.run_for(Duration::from_secs(12));
    let change = fleet.mesh.get_change(id).unwrap();
    assert_eq!(Vec::from_iter(&change.cut_off_nodes), ["scanner-1", "server-1"]);
    let step = fleet.mesh.get_progress(id).steps[0];
    assert_eq!((step.done_count, step.total_count), (1, 4));
}

#[test]
fn revoking_both_ends_keeps_a_removal_open_until_one_is_known_to_be_down() {
    let (mut fleet, removal) = isolate_removal();
    for name in ["server-1", "scanner-1"] {
        fleet.submit(Action::Revoke(name.into()));
    }
    fleet.run_for(Duration::from_secs(30));
    assert_eq!(fleet.mesh.get_progress(removal).open_flows.len(), 1);
    fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
    assert_eq!(fleet.get_state(removal), ChangeState::Complete);
}

#[test]
fn a_removal_goes_first_to_the_nodes_that_cover_its_pairs() {
    let mut fleet = Fleet::new(&["scanner-1", "scanner-2", "server-1"]);
    fleet.apply_grants(&[("*", "tag:server", "tcp:22")]);
    let request =
        Request::new(u128::MAX, "test", Action::ApplyPolicy(fleet.make_policy_request(&[])));
    let (command, mut notices) = (Command::Operate(Box::new(request)), Vec::new());
    fleet.mesh.apply(&Entry { stamp: Stamp::default(), command }, &mut notices);
    let recipients = Vec::from_iter(notices.iter().map(|&(node_id, _)| node_id));
    assert_eq!(recipients, ["server-1", "scanner-1", "scanner-2"].map(|name| fleet.get_id(name)));
}

#[test]
fn a_resynced_end_of_an_open_flow_gets_time_to_acknowledge_its_snapshot() {
    let (mut fleet, removal) = isolate_removal();
    fleet.run_for(Duration::from_secs(22));
    assert!(fleet.get_record("scanner-1").is_cut_off);
    let held_keys = vec![ceview_model::IdentityKey(fleet.get_record("scanner-1").keys.active().0)];
    fleet.report(
        "scanner-1",
        Report::Resync(Box::new(Resync { incarnation: 1, held_keys, ..Resync::default() })),
    );
    fleet.run_for(Duration::from_secs(9));
    assert!(!fleet.get_record("scanner-1").is_cut_off);
    fleet.load_snapshot("scanner-1");
    assert_eq!(fleet.get_state(removal), ChangeState::Complete);
}

#[test]
fn a_backlog_that_fits_no_message_leads_to_a_resync() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let identities = [0, 1].map(|first| {
        let tags = (first..first + 64).map(|index| format!("tag:{index:063}").into()).collect();
        Identity { name: "scanner-1".into(), tags, user: None, site: None }
    });
    let retags = identities.iter().cycle().take(64_000).cloned().collect();
    fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..PolicyRequest::default() }));
    let view = fleet.get_view("scanner-1");
    let (key, head) = (IdentityKey(view.local.keys.active().0), view.head);
    let Admission::Resync { mut resync, .. } = admit_key(&fleet, key, head) else {
        panic!("no resync")
    };
    resync.held_keys = vec![key];
    fleet.report("scanner-1", Report::Resync(resync));
    let Admission::Accept(_, output) = admit_key(&fleet, key, head) else { panic!("not accepted") };
    assert!(matches!(output.messages[2], ControllerMessage::Snapshot(_)));
}
