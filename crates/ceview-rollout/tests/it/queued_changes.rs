//! What holds the queue of rule changes (R9), and which of them can be aborted (P6).

use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;
use crate::policy_store::{build_blocked_site, make_retag};
use crate::unseen_changes::list_conflicts;

const ONLY_HTTPS: &[(&str, &str, &str)] = &[("tag:scanner", "tag:server", "tcp:443")];

/// `contents` has "rules", "tags" or both.
fn queue_change(fleet: &mut Fleet, contents: &str) -> ChangeId {
    let mut request = PolicyRequest::default();
    if contents.contains("rules") {
        request = fleet.make_policy_request(&[]);
    }
    request.retags.extend(contents.contains("tags").then(|| make_retag("scanner-2", &["spare"])));
    fleet.submit(Action::ApplyPolicy(request))
}

#[test]
fn abort_is_refused_while_a_later_change_depends_on_the_aborted_one() {
    for (contents, is_accepted) in [
        (&["tags"][..], true),
        (&["rules", "rules"], true),
        (&["rules", "rules tags", "tags"], true),
        (&["tags", "tags"], false),
        (&["tags", "rules"], false),
        (&["rules tags", "rules"], false),
        (&["rules", "tags", "rules"], false),
    ] {
        let mut fleet = build_blocked_site();
        let ids = Vec::from_iter(contents.iter().map(|it| queue_change(&mut fleet, it)));
        let result = fleet.operate(Action::Abort(ids[0]));
        assert_eq!(result.is_ok(), is_accepted, "contents={contents:?}");
        let Err(refusal) = result else { continue };
        assert!(refusal.help.unwrap().contains(&format!("change abort {}", ids[ids.len() - 1])));
        for &id in ids.iter().rev() {
            assert_eq!(fleet.get_state(id), ChangeState::Queued);
            fleet.submit(Action::Abort(id));
        }
        fleet.bring_online("server-1");
        assert_eq!(fleet.get_record("scanner-2").identity.tags, ["tag:scanner"]);
    }
}

#[test]
fn by_default_no_third_rule_set_starts() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("server-1");
    fleet.take_offline("scanner-1");
    let ids = [fleet.apply_grants(ONLY_HTTPS), fleet.apply_grants(&[])];
    fleet.run_for(Duration::from_secs(5));
    assert_eq!(ids.map(|id| fleet.get_state(id)), [ChangeState::Enforced, ChangeState::Queued]);
}

#[test]
fn after_a_restore_at_version_5_only_two_peers_that_have_not_resynced_hold_the_queue() {
    let remedies: [fn(&mut Fleet); 3] = [
        |fleet| fleet.load_snapshot("server-1"),
        |fleet| _ = fleet.operate(Action::ConfirmDown("server-1".into())).unwrap(),
        |fleet| {
            let request = PolicyRequest { is_overlapping: true, ..PolicyRequest::default() };
            fleet.submit(Action::ApplyPolicy(request));
        },
    ];
    for remedy in remedies {
        let mut fleet = Fleet::new_site();
        fleet.enroll("printer").unwrap();
        fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
        fleet.views.clear();
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        fleet.load_snapshot("scanner-2");
        let id = fleet.apply_grants(ONLY_HTTPS);
        fleet.run_for(Duration::from_secs(3));
        assert_eq!(fleet.get_state(id), ChangeState::Queued);
        assert_eq!(fleet.list_awaited(id), ["server-1", "scanner-1"]);

        remedy(&mut fleet);
        assert!(fleet.get_state(id) > ChangeState::Queued);
    }
}

#[test]
fn rollback_to_the_newest_change_releases_the_queue_although_a_named_node_was_removed() {
    let mut fleet = build_blocked_site();
    let id = fleet.apply_grants(&[("scanner-2", "tag:server", "tcp:80")]);
    fleet.submit(Action::Remove("scanner-2".into()));
    let (request, _) = fleet.mesh.plan_rollback(id).unwrap();
    fleet.submit(Action::ApplyPolicy(PolicyRequest { is_overlapping: true, ..request }));
    assert_eq!(fleet.get_state(id), ChangeState::Enforced);
}

#[test]
fn exported_tags_do_not_undo_the_queued_retag_of_another_operator() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("server-1");
    fleet.take_offline("scanner-1");
    fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")]);
    let exported = (*fleet.get_record("scanner-2").identity).clone();
    let mut retagged = exported.clone();
    retagged.tags[0] = "tag:guest".into();
    let request = PolicyRequest { retags: vec![retagged], ..PolicyRequest::default() };
    let id = fleet.submit(Action::ApplyPolicy(request));
    assert_eq!(fleet.get_state(id), ChangeState::Queued);

    let text = fleet.mesh.get_saved_policy().1.text.clone();
    assert!(list_conflicts(&fleet, "ada", id, &text).is_empty());
    let unseen = fleet.mesh.find_undone_retags("ada", &[exported]).unwrap();
    assert!(unseen.conflicts[0].contains("scanner-2"));
}

#[test]
fn exported_tags_do_not_revive_the_retag_that_another_operator_aborted() {
    let mut fleet = build_blocked_site();
    let id = queue_change(&mut fleet, "tags");
    fleet.submit(Action::Abort(id));
    for (tags, is_refused) in
        [(&["spare"][..], true), (&["north", "spare"], true), (&["north"], false)]
    {
        let unseen =
            fleet.mesh.find_undone_retags("ada", &[make_retag("scanner-2", tags)]).unwrap();
        assert_eq!(!unseen.conflicts.is_empty(), is_refused, "tags={tags:?}");
    }
}

#[test]
fn after_a_restore_two_revoked_peers_that_have_not_resynced_hold_the_queue() {
    let mut fleet = Fleet::new_site();
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    fleet.load_snapshot("scanner-2");
    fleet.operate(Action::ConfirmDown("nodes~lost".into())).unwrap();
    for name in ["scanner-1", "server-1"] {
        fleet.submit(Action::Revoke(name.into()));
    }
    fleet.run_for(Duration::from_secs(3));
    let id = fleet.apply_grants(ONLY_HTTPS);
    fleet.run_for(Duration::from_secs(3));
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
    assert!(fleet.get_state(id) > ChangeState::Queued);
}

#[test]
fn a_read_in_a_lost_epoch_has_seen_no_change_of_an_earlier_epoch() {
    let mut fleet = Fleet::new_site();
    let unseen_id = fleet.apply_grants(ONLY_HTTPS);
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let retag_id = queue_change(&mut fleet, "tags");
    let lost_id = ChangeId(retag_id.0 - 1);
    assert!(unseen_id < lost_id);
    assert!(!list_conflicts(&fleet, "ada", lost_id, "{}").is_empty());
    assert!(list_conflicts(&fleet, "ada", unseen_id, "{}").is_empty());
}
