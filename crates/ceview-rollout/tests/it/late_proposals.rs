//! Proposals that a replica validated on one state, and that commit on another.

use std::time::Duration;

use ceview_model::NodeId;
use ceview_model::control::{EnrollmentRequest, Hello};
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA, make_keys};

const TOKEN_SECRET: [u8; 32] = [7; 32];
const LEASE: Duration = Duration::from_secs(6);

/// Returns a site with a reusable token for [`TOKEN_SECRET`].
fn create_site() -> Fleet {
    let mut fleet = Fleet::new_site();
    let scope = TokenScope::Enroll {
        tags: Vec::new(),
        user: None,
        remaining_uses: None,
        allows_other_names: false,
        site: None,
    };
    let token = Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
    let hash = TokenHash::from_secret(&TOKEN_SECRET);
    fleet.operate(Action::CreateToken { hash, token }).unwrap();
    fleet
}

/// Returns what a replica with the current state proposes for a node with the keys `key_index`.
fn validate_enrollment(fleet: &Fleet, name: &str, key_index: u128) -> Enrollment {
    let keys = make_keys(u128::MAX - key_index);
    let request = EnrollmentRequest {
        token_secret: TOKEN_SECRET,
        name: name.into(),
        wireguard_key: keys.wireguard,
    };
    let hello = Hello { enrollment: Some(request), ..Hello::default() };
    match AdmissionRequest::new(hello, keys.identity).admit(&fleet.mesh, REPLICA) {
        Admission::Enroll(enrollment) => enrollment,
        admission => panic!("admission={admission:?}"),
    }
}

fn commit_enrollment(fleet: &mut Fleet, enrollment: &Enrollment) -> Result<NodeId, RefusalKind> {
    let Reply::Enrolled(mut results) = fleet.apply(Command::Enroll(vec![enrollment.clone()]))
    else {
        unreachable!()
    };
    results.remove(0).map_err(|refusal| refusal.kind)
}

fn enroll_node(fleet: &mut Fleet, name: &str, key_index: u128) {
    let enrollment = validate_enrollment(fleet, name, key_index);
    commit_enrollment(fleet, &enrollment).unwrap();
    fleet.load_snapshot(&name.to_ascii_lowercase());
}

fn rotate_keys(fleet: &mut Fleet, selection: NodeSelection) {
    let id = fleet.submit(Action::RotateKeys { selection, deadline: None });
    fleet.run_for(Duration::from_secs(3));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[track_caller]
fn assert_stale(fleet: &mut Fleet, enrollment: &Enrollment) {
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    let head = fleet.mesh.head();
    assert_eq!(commit_enrollment(fleet, enrollment), Err(RefusalKind::Stale));
    assert_eq!(fleet.mesh.head(), head);
    fleet.mesh.find_node(&enrollment.name).unwrap_err();
}

#[test]
fn a_late_enrollment_does_not_bring_back_a_retired_key() {
    let rename = Action::RenameNode { name: "job".into(), new_name: "worker".into() };
    let test_cases =
        [("job", Some(Action::Remove("job".into()))), ("job", Some(rename)), ("typo", None)];
    for (late_name, action) in test_cases {
        let mut fleet = create_site();
        let late = validate_enrollment(&fleet, late_name, 0);
        enroll_node(&mut fleet, "job", 0);
        rotate_keys(&mut fleet, NodeSelection::Node("job".into()));
        action.map(|action| fleet.submit(action));
        assert_stale(&mut fleet, &late);
    }
}

#[test]
fn a_late_enrollment_does_not_undo_a_removal_even_after_the_node_is_deleted() {
    let mut fleet = create_site();
    fleet.edit_settings(|settings| settings.offline_deadline = LEASE);
    let late = validate_enrollment(&fleet, "JOB", 0);
    enroll_node(&mut fleet, "job", 1);
    let node_id = fleet.get_id("job");
    fleet.submit(Action::Remove("job".into()));
    assert_stale(&mut fleet, &late);

    enroll_node(&mut fleet, "newest", 2);
    fleet.run_for(2 * LEASE);
    assert!(fleet.mesh.get_node(node_id).is_none());
    assert_stale(&mut fleet, &late);
    enroll_node(&mut fleet, "job", 0);
}

#[test]
fn removals_of_other_names_and_rotations_of_older_nodes_refuse_no_enrollment() {
    let mut fleet = create_site();
    enroll_node(&mut fleet, "job", 0);
    fleet.submit(Action::Remove("job".into()));
    let late = validate_enrollment(&fleet, "job", 1);
    rotate_keys(&mut fleet, NodeSelection::All);
    enroll_node(&mut fleet, "newer", 2);
    fleet.submit(Action::Remove("newer".into()));
    fleet.submit(Action::Remove("scanner-1".into()));
    let node_id = commit_enrollment(&mut fleet, &late).unwrap();
    assert_eq!(commit_enrollment(&mut fleet, &late), Ok(node_id));
}

#[test]
fn a_request_that_commits_after_the_revocation_of_its_token_changes_nothing() {
    let mut fleet = Fleet::new_site();
    let scopes = vec![WriteScope::Nodes];
    let hash = fleet.create_token(TokenScope::Operator {
        name: "ada".into(),
        is_restricted: true,
        scopes,
    });
    let [saved, late] = [(0, "scanner-1"), (1, "scanner-2")].map(|(index, name)| Request {
        token_hash: Some(hash),
        ..Request::new(u128::MAX - index, "ada", Action::Remove(name.into()))
    });
    let id = fleet.propose(saved.clone()).unwrap();
    fleet.operate(Action::RevokeToken(hash.to_id())).unwrap();
    assert!(fleet.propose(late).unwrap_err().message.contains("was revoked"));
    fleet.mesh.find_node("scanner-2").unwrap();
    assert_eq!(fleet.propose(saved), Ok(id));
}
