//! An edit of an earlier version is merged, tested and saved, or refused with its cause (R23).

use std::sync::Arc;

use ceview_model::ChangeId;
use ceview_policy::{TextPatch, compute_checksum};
use ceview_rollout::*;

use crate::fleet::Fleet;

const TEXT: &str = r#"{"grants": [
  {"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:1"]},
  {"src": ["*"], "dst": ["tag:server"], "ip": ["tcp:1"]},
  {"src": ["*"], "dst": ["10.10.0.0/16"], "ip": ["tcp:2"]},
], "tests": [{"src": "tag:scanner", "accept": ["tag:server:1"]}]}"#;

type Base = (ChangeId, Arc<str>);

fn read_policy(fleet: &Fleet) -> Base {
    let (id, policy) = fleet.mesh.get_saved_policy();
    (id, policy.text.clone())
}

fn build_fleet() -> (Fleet, Base) {
    let mut fleet = Fleet::new_site();
    fleet.submit(Action::ApplyPolicy(fleet.mesh.plan_policy(TEXT, Vec::new()).unwrap().0));
    let base = read_policy(&fleet);
    (fleet, base)
}

/// Prepares the replacement of the first `old` in `base`, as a controller does.
fn prepare_edit(fleet: &mut Fleet, base: &Base, old: &str, new: &str) -> Result<Request, Refusal> {
    let patch = TextPatch::compute(&base.1, &base.1.replacen(old, new, 1));
    let edit = TextEdit { base_id: base.0, base_crc32: compute_checksum(&base.1), patch };
    let (request, _) = fleet.mesh.plan_policy(&fleet.mesh.merge_policy_edit(&edit)?, Vec::new())?;
    fleet.counter += 1;
    fleet.mesh.prepare_request(Request::new(fleet.counter, "ada", Action::ApplyPolicy(request)))
}

fn submit_edit(fleet: &mut Fleet, base: &Base, old: &str, new: &str) -> Result<ChangeId, String> {
    let request = prepare_edit(fleet, base, old, new).map_err(|refusal| refusal.message)?;
    Ok(fleet.propose(request).unwrap().unwrap())
}

#[test]
fn a_conflict_names_the_grant_and_the_change_that_altered_it() {
    let (mut fleet, base) = build_fleet();
    submit_edit(&mut fleet, &base, "tcp:1", "tcp:1-2").unwrap();
    let id = submit_edit(&mut fleet, &base, "tcp:2", "tcp:3").unwrap();
    submit_edit(&mut fleet, &base, "\n]", "\n// Note\n]").unwrap();
    let expected = TEXT.replacen("tcp:1", "tcp:1-2", 1).replace("tcp:2", "tcp:3");
    assert_eq!(*read_policy(&fleet).1, expected.replace("\n]", "\n// Note\n]"));
    let message = submit_edit(&mut fleet, &base, "tcp:2", "tcp:4").unwrap_err();
    let prefix = format!("change {id} by ada has also altered or removed line 4 of the base");
    assert!(message.starts_with(&prefix) && message.contains("tcp:2"), "{message}");
}

#[test]
fn two_edits_that_fail_a_test_only_together_are_not_both_saved() {
    let (mut fleet, base) = build_fleet();
    let edits = [("tag:scanner", "tag:other"), ("\"*\"", "\"tag:other\"")];
    let [first, second] =
        edits.map(|(old, new)| prepare_edit(&mut fleet, &base, old, new).unwrap());
    fleet.propose(first).unwrap();
    assert_eq!(fleet.propose(second).unwrap_err().kind, RefusalKind::Conflict);
    let message = submit_edit(&mut fleet, &base, edits[1].0, edits[1].1).unwrap_err();
    assert!(message.contains("test failed"), "{message}");
}

#[test]
fn an_edit_from_before_a_renumber_is_merged_unless_it_has_addresses() {
    let (mut fleet, before) = build_fleet();
    fleet.submit(Action::Renumber(RenumberRequest {
        range: "100.64.0.0/16".parse().unwrap(),
        explicit_addresses: Default::default(),
        is_retire_manual: true,
        is_staged: false,
        deadline: None,
    }));
    let after = read_policy(&fleet);
    assert!(after.0 == before.0 && after.1 != before.1);
    let message = submit_edit(&mut fleet, &before, "\"*\"", "\"10.10.0.1\"").unwrap_err();
    assert!(message.contains("renumbered"), "{message}");
    submit_edit(&mut fleet, &before, "tcp:1", "tcp:1-2").unwrap();
    submit_edit(&mut fleet, &after, "tcp:2", "tcp:3").unwrap();
    let expected = after.1.replacen("tcp:1", "tcp:1-2", 1).replace("tcp:2", "tcp:3");
    assert_eq!(*read_policy(&fleet).1, expected);
    let message = submit_edit(&mut fleet, &(before.0, "{}".into()), "{", "{ ").unwrap_err();
    assert!(message.contains("base_crc32"), "{message}");
}

#[test]
fn a_test_that_has_passed_runs_again_on_a_new_node() {
    let mut fleet = Fleet::new_site();
    let text = r#"{"grants": [{"src": ["*"], "dst": ["server-1"], "ip": ["tcp:1"]}],
        "tests": [{"src": "tag:guest", "accept": ["server-1:1"]}]}"#;
    let text = text.replace("\"*\"", "\"guest-1\"");
    fleet.enroll("guest-1").unwrap();
    fleet.mesh.compile_policy(&text, &[]).unwrap();
    let earlier = fleet.mesh.clone();
    fleet.enroll("guest-2").unwrap();
    assert!(fleet.mesh.compile_policy(&text, &[]).unwrap_err().message.contains("guest-2"));
    earlier.compile_policy(&text, &[]).unwrap();
}

#[test]
fn the_start_of_a_queued_change_outdates_no_prepared_edit() {
    let mut fleet = crate::policy_store::build_blocked_site();
    let queued_id = fleet.apply_grants(&[("*", "*", "tcp:1")]);
    assert_eq!(fleet.get_state(queued_id), ChangeState::Queued);
    let base = read_policy(&fleet);
    let request = prepare_edit(&mut fleet, &base, "tcp:1", "tcp:2").unwrap();
    fleet.operate(Action::StartChange(queued_id)).unwrap();
    assert!(fleet.get_state(queued_id) > ChangeState::Queued);
    fleet.propose(request).unwrap();
    assert_eq!(*read_policy(&fleet).1, base.1.replace("tcp:1", "tcp:2"));
}

#[test]
fn a_base_that_was_queued_during_a_renumber_is_still_found() {
    let mut fleet = crate::policy_store::build_blocked_site();
    let id = fleet.apply_grants(&[("*", "tag:server", "tcp:1"), ("*", "10.10.0.0/16", "tcp:2")]);
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    let base = read_policy(&fleet);
    fleet.submit(Action::Renumber(RenumberRequest {
        range: "100.64.0.0/16".parse().unwrap(),
        explicit_addresses: Default::default(),
        is_retire_manual: true,
        is_staged: false,
        deadline: None,
    }));
    submit_edit(&mut fleet, &base, "tcp:1", "tcp:3").unwrap();
    let expected = base.1.replace("tcp:1", "tcp:3").replace("10.10.0.0", "100.64.0.0");
    assert_eq!(*read_policy(&fleet).1, expected);
}

#[test]
fn an_edit_adds_no_address_whose_owner_has_changed_while_the_base_stayed_the_same() {
    for is_queued in [false, true] {
        let mut fleet =
            if is_queued { crate::policy_store::build_blocked_site() } else { Fleet::new_site() };
        let id = fleet.apply_grants(&[("*", "tag:db", "tcp:1")]);
        assert_eq!(fleet.get_state(id) == ChangeState::Queued, is_queued);
        ["db-1", "payroll-1"].iter().for_each(|name| _ = fleet.enroll(name).unwrap());
        let (base, address) = (read_policy(&fleet), fleet.get_record("db-1").addresses.target());
        for (name, target) in [("db-1", "10.10.2.5".parse().unwrap()), ("payroll-1", address)] {
            let id = fleet.submit(Action::Renumber(RenumberRequest {
                range: "10.10.0.0/16".parse().unwrap(),
                explicit_addresses: [(name.into(), target)].into(),
                is_retire_manual: false,
                is_staged: false,
                deadline: None,
            }));
            fleet.run_for(std::time::Duration::from_secs(60));
            assert_eq!(fleet.get_state(id), ChangeState::Complete);
        }
        assert_eq!(read_policy(&fleet), base);
        for literal in [address.to_string(), "10.10.2.0/24".into()] {
            let message = submit_edit(&mut fleet, &base, "tag:db", &literal).unwrap_err();
            assert!(message.contains("selected other nodes before change"), "{message}");
        }
        submit_edit(&mut fleet, &base, "tag:db", "10.10.2.5").unwrap();
    }
}
