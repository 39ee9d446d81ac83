//! What a revocation waits for, and when removed nodes and invalid tokens leave the state.

use std::time::Duration;

use ceview_model::IdentityKey;
use ceview_model::control::Rejection;
use ceview_rollout::*;

use crate::admission::admit_key;
use crate::fleet::{Fleet, REPLICA, make_keys};

const SECOND: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_secs(60);

fn create_site_with_short_leases() -> Fleet {
    let mut fleet = Fleet::new(&[]);
    fleet.edit_settings(|settings| settings.offline_deadline = LEASE);
    for name in ["server-1", "scanner-1"] {
        fleet.enroll(name).unwrap();
    }
    fleet.apply_grants(&[("tag:scanner", "tag:server", "*")]);
    fleet.run_for(SECOND);
    fleet
}

#[test]
fn revoking_the_awaited_peer_does_not_complete_a_revocation() {
    let remedies: [fn(&mut Fleet); 2] = [
        |fleet| fleet.run_for(LEASE),
        |fleet| _ = fleet.operate(Action::ConfirmDown("server-1".into())).unwrap(),
    ];
    for remedy in remedies {
        let mut fleet = create_site_with_short_leases();
        ["scanner-1", "server-1"].into_iter().for_each(|name| fleet.take_offline(name));
        let first = fleet.submit(Action::Revoke("scanner-1".into()));
        let second = fleet.submit(Action::Revoke("server-1".into()));
        fleet.run_for(2 * SECOND);
        // The server has heard of neither, and still accepts the scanner.
        assert_eq!(fleet.list_awaited(first), ["server-1"]);
        assert_eq!(fleet.list_awaited(second), ["scanner-1"]);
        let removal = fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:1")]);
        let later = fleet.apply_grants(&[]);
        fleet.run_for(3 * SECOND);
        assert_eq!(
            [removal, later].map(|id| fleet.get_state(id)),
            [ChangeState::Enforced, ChangeState::Queued]
        );
        remedy(&mut fleet);
        for id in [first, second, removal, later] {
            assert_eq!(fleet.get_state(id), ChangeState::Complete, "id={id}");
        }
    }
}

#[test]
fn confirm_down_reaches_an_awaited_peer_that_was_removed() {
    let mut fleet = create_site_with_short_leases();
    fleet.take_offline("server-1");
    let id = fleet.submit(Action::Revoke("scanner-1".into()));
    fleet.submit(Action::Remove("server-1".into()));
    fleet.run_for(SECOND);
    assert_eq!(fleet.list_awaited(id), ["server-1"]);
    fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    fleet.operate(Action::ConfirmDown("server-1".into())).unwrap_err();
}

#[test]
fn confirm_down_distinguishes_an_awaited_peer_from_the_node_that_took_its_name() {
    let mut fleet = create_site_with_short_leases();
    let old_id = fleet.get_id("server-1");
    fleet.take_offline("server-1");
    let id = fleet.submit(Action::Revoke("scanner-1".into()));
    fleet.submit(Action::Remove("server-1".into()));
    let new_id = fleet.enroll("server-1").unwrap();
    fleet.run_for(SECOND);
    assert_ne!(fleet.get_state(id), ChangeState::Complete);
    let name = fleet.mesh.get_node(old_id).unwrap().get_unique_name();
    assert_eq!(name, format!("server-1~{old_id}"));
    fleet.operate(Action::ConfirmDown(name.into())).unwrap();
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert!(fleet.mesh.get_node(new_id).unwrap().is_active());
}

#[test]
fn a_removed_node_is_deleted_once_nothing_can_refer_to_it() {
    let mut fleet = create_site_with_short_leases();
    let removed_id = fleet.get_id("scanner-1");
    let identity_key = IdentityKey(fleet.get_record("scanner-1").keys.active().0);
    let admit = |fleet: &Fleet| match admit_key(fleet, identity_key, fleet.mesh.head()) {
        Admission::Reject(rejection) => rejection,
        admission => panic!("a removed node got {admission:?}"),
    };
    fleet.edit_settings(|settings| settings.offline_deadline = 3 * LEASE);
    fleet.bring_online("server-1");
    fleet.take_offline("server-1");
    fleet.edit_settings(|settings| settings.offline_deadline = LEASE);
    fleet.submit(Action::Remove("scanner-1".into()));
    let newer_id = fleet.enroll("scanner-1").unwrap();
    fleet.run_for(2 * LEASE);
    assert_eq!(admit(&fleet), Rejection::Revoked, "the offline server still has this peer");
    fleet.run_for(LEASE + 5 * SECOND);
    assert_eq!(admit(&fleet), Rejection::UnknownKey);

    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    for report in [Report::Online, Report::RequestLease { request_id: 1 }] {
        let reports = vec![(removed_id, report)];
        fleet.apply(Command::Reports { replica: REPLICA, sequence: 0, reports });
    }
    assert!(fleet.mesh.get_node(removed_id).is_none());
    assert_eq!(fleet.get_id("scanner-1"), newer_id);
    assert!(fleet.enroll("scanner-2").unwrap() > newer_id, "an ID is never reused");
    let id = fleet.apply_grants(&[]);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn a_repeated_enrollment_does_not_undo_the_removal_of_a_node_without_a_lease() {
    let mut fleet = create_site_with_short_leases();
    let scope = TokenScope::Enroll {
        tags: Vec::new(),
        user: None,
        remaining_uses: None,
        allows_other_names: false,
        site: None,
    };
    let (token_hash, keys) = (fleet.create_token(scope), make_keys(u128::MAX));
    let enroll = Command::Enroll(vec![Enrollment::new(token_hash, "job".into(), keys)]);
    fleet.apply(enroll.clone());
    fleet.run_for(2 * LEASE);
    fleet.submit(Action::Remove("job".into()));
    fleet.enroll("scanner-2").unwrap();
    fleet.run_for(LEASE / 2);
    fleet.apply(enroll);
    fleet.mesh.find_node("job").unwrap_err();
}

#[test]
fn a_token_is_deleted_after_a_week_of_being_invalid_but_not_by_a_clock_step() {
    const DAY_MS: u64 = 24 * 3600 * 1000;
    let mut fleet = Fleet::new(&[]);
    let scope = TokenScope::Enroll {
        tags: Vec::new(),
        user: None,
        remaining_uses: None,
        allows_other_names: false,
        site: None,
    };
    let revoked = fleet.create_token(scope.clone());
    fleet.operate(Action::RevokeToken(revoked.to_id())).unwrap();
    let [expired, valid] = [1, 30].map(|day_count| {
        let (hash, expires_unix_ms) = (TokenHash([day_count as u8; 32]), Some(day_count * DAY_MS));
        let token = Token {
            scope: scope.clone(),
            expires_unix_ms,
            is_revoked: false,
            ephemeral_lease: None,
        };
        fleet.operate(Action::CreateToken { hash, token }).unwrap();
        hash
    });
    let mut list_tokens_after = |days: std::ops::Range<u64>, offset_ms: u64| {
        for monotonic_ms in (days.start * DAY_MS..days.end * DAY_MS).step_by(1000) {
            let stamp = Stamp { clock_id: 1, monotonic_ms, unix_ms: monotonic_ms + offset_ms };
            fleet.mesh.apply(&Entry { stamp, command: Command::Tick }, &mut ());
        }
        [revoked, expired, valid].map(|hash| fleet.mesh.iter_tokens().any(|it| it.0 == hash))
    };
    assert_eq!(list_tokens_after(0..6, 0), [true; 3]);
    assert_eq!(list_tokens_after(6..8, 365 * DAY_MS), [true; 3]);
    assert_eq!(list_tokens_after(8..15, 0), [false, false, true]);
}
