//! The policy is a union of parts, each with its own queue and history (R9).

mod queue_states;

use std::time::Duration;

use ceview_model::{ChangeId, Identity};
use ceview_rollout::ChangeState::{Complete, Enforced, Queued};
use ceview_rollout::*;

use crate::fleet::{Fleet, render_policy};

type Grant<'a> = (&'a str, &'a str, &'a str);

const SECOND: Duration = Duration::from_secs(1);
const SSH: Grant = ("tag:scanner", "tag:server", "tcp:22");
const WEB: Grant = ("tag:scanner", "tag:server", "tcp:443");
const SQL: Grant = ("tag:app", "tag:db", "tcp:5432");

fn parse_part(name: &str) -> PartName {
    PartName::parse(name).unwrap()
}

fn create_part(fleet: &mut Fleet, name: &str, destination: &str) {
    let destinations = fleet.mesh.parse_destinations(&[destination.into()]).unwrap();
    fleet.operate(Action::CreatePart { name: parse_part(name), destinations }).unwrap();
}

fn prepare_plan(
    fleet: &mut Fleet,
    part: &str,
    plan: impl FnOnce(&Mesh) -> Result<(PolicyRequest, Vec<String>), Refusal>,
) -> Result<Request, Refusal> {
    fleet.counter += 1;
    let mesh = fleet.mesh.select_part(&parse_part(part))?;
    mesh.prepare_request(Request::new(fleet.counter, "test", Action::ApplyPolicy(plan(&mesh)?.0)))
}

fn prepare_text(fleet: &mut Fleet, part: &str, text: &str) -> Result<Request, Refusal> {
    prepare_plan(fleet, part, |mesh| mesh.plan_policy(text, Vec::new()))
}

fn submit_prepared(fleet: &mut Fleet, request: Request) -> ChangeId {
    let id = fleet.propose(request).unwrap().unwrap();
    fleet.run_for(SECOND);
    id
}

fn apply_part(fleet: &mut Fleet, part: &str, grants: &[Grant]) -> ChangeId {
    let request = prepare_text(fleet, part, &render_policy(grants)).unwrap();
    submit_prepared(fleet, request)
}

fn roll_back_part(fleet: &mut Fleet, part: &str, id: ChangeId) -> ChangeId {
    let request = prepare_plan(fleet, part, |mesh| mesh.plan_rollback(id)).unwrap();
    submit_prepared(fleet, request)
}

fn retag_node(fleet: &mut Fleet, name: &str, tag: &str) -> ChangeId {
    let retags =
        vec![Identity { name: name.into(), tags: vec![tag.into()], user: None, site: None }];
    let id = fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..Default::default() }));
    fleet.run_for(SECOND);
    id
}

fn list_rules(fleet: &Fleet, name: &str) -> Vec<String> {
    fleet.get_view(name).rules.as_slice().iter().map(ToString::to_string).collect()
}

/// Returns a fleet with the parts `site`, which has [`SSH`] and [`WEB`] from change 1, and `data`.
fn build_fleet() -> Fleet {
    let mut fleet = Fleet::new(&["server-1", "scanner-1", "app-1", "db-1"]);
    create_part(&mut fleet, "site", "tag:server");
    create_part(&mut fleet, "data", "tag:db");
    apply_part(&mut fleet, "site", &[SSH, WEB]);
    apply_part(&mut fleet, "data", &[SQL]);
    fleet.run_for(2 * SECOND);
    fleet
}

fn build_isolated_site() -> Fleet {
    let mut fleet = build_fleet();
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, Refusal>, expected: &str) {
    let message = result.unwrap_err().message;
    assert!(message.contains(expected), "{message}");
}

#[test]
fn a_held_part_delays_no_other_part_and_survives_a_snapshot() {
    let mut fleet = build_isolated_site();
    let held = [&[WEB][..], &[]].map(|grants| apply_part(&mut fleet, "site", grants));
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    let others = [("data", &[][..]), ("main", &[SQL]), ("main", &[]), ("data", &[SQL])]
        .map(|(part, grants)| apply_part(&mut fleet, part, grants));
    assert_eq!(held.map(|id| fleet.get_state(id)), [Enforced, Queued]);
    assert_eq!(others.map(|id| fleet.get_state(id)), [Complete; 4]);
    assert_eq!(fleet.mesh.get_progress(held[1]).hold, Some(Hold::EarlierChange(held[0])));
    fleet.bring_online("server-1");
    assert_eq!(held.map(|id| fleet.get_state(id)), [Complete; 2]);
    assert!(list_rules(&fleet, "server-1").is_empty());
}

#[test]
fn a_change_that_starts_after_a_later_one_is_enforced_after_it() {
    let mut fleet = build_isolated_site();
    let [_, queued] = [&[WEB][..], &[]].map(|grants| apply_part(&mut fleet, "site", grants));
    fleet.freeze("db-1");
    let later = fleet.apply_grants(&[("tag:app", "tag:db", "tcp:1")]);
    fleet.bring_online("server-1");
    assert_eq!([later, queued].map(|id| fleet.get_state(id)), [ChangeState::Running; 2]);
    fleet.bring_online("db-1");
    assert_eq!([later, queued].map(|id| fleet.get_state(id)), [Complete; 2]);
}

#[test]
fn a_shared_flow_stays_until_its_last_part_removes_it() {
    let mut fleet = build_fleet();
    apply_part(&mut fleet, "main", &[SSH]);
    fleet.take_offline("scanner-1");
    let first = apply_part(&mut fleet, "site", &[WEB]);
    assert_eq!(list_rules(&fleet, "server-1").len(), 2);
    fleet.take_offline("server-1");
    let last = apply_part(&mut fleet, "main", &[]);
    assert_eq!([first, last].map(|id| fleet.get_state(id)), [Complete, Enforced]);
    // Another part allows the flow again, which ends the wait.
    apply_part(&mut fleet, "site", &[SSH, WEB]);
    assert_eq!(fleet.get_state(last), Complete);
}

#[test]
fn a_rollback_releases_its_part_and_restores_no_tags() {
    let mut fleet = build_isolated_site();
    let [removal, queued] = [&[WEB][..], &[]].map(|grants| apply_part(&mut fleet, "site", grants));
    retag_node(&mut fleet, "app-1", "tag:spare");
    let rollback = roll_back_part(&mut fleet, "site", ChangeId(1));
    let states = [removal, queued, rollback].map(|id| fleet.get_state(id));
    assert_eq!(states, [Complete, ChangeState::Aborted, Complete]);
    assert_eq!(fleet.get_record("app-1").identity.tags, ["tag:spare"]);
    let other = prepare_plan(&mut fleet, "data", |mesh| mesh.plan_rollback(ChangeId(1)));
    assert_refused(other, "change 1 belongs to part site, not data");
}

#[test]
fn a_retag_waits_only_for_the_held_parts_that_it_touches() {
    let mut fleet = build_isolated_site();
    let removal = apply_part(&mut fleet, "site", &[WEB]);
    let retags = ["tag:spare", "tag:scanner"].map(|tag| retag_node(&mut fleet, "app-1", tag));
    let other = apply_part(&mut fleet, "data", &[]);
    assert_eq!(
        [retags[0], retags[1], other].map(|id| fleet.get_state(id)),
        [Complete, Queued, Complete]
    );
    assert_eq!(fleet.mesh.get_progress(retags[1]).hold, Some(Hold::EarlierChange(removal)));
    fleet.bring_online("scanner-1");
    assert_eq!(fleet.get_state(retags[1]), Complete);
}

#[test]
fn a_retag_holds_only_the_parts_that_lose_an_offline_flow() {
    let mut fleet = build_fleet();
    apply_part(&mut fleet, "data", &[("tag:scanner", "tag:db", "tcp:1")]);
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    let retag = retag_node(&mut fleet, "scanner-1", "tag:spare");
    let ids = ["site", "data", "main"].map(|part| apply_part(&mut fleet, part, &[]));
    assert_eq!(ids.map(|id| fleet.get_state(id)), [Queued, Complete, Complete]);
    assert_eq!(fleet.mesh.get_progress(ids[0]).hold, Some(Hold::EarlierChange(retag)));
    let undo = retag_node(&mut fleet, "scanner-1", "tag:scanner");
    assert_eq!([retag, undo].map(|id| fleet.get_state(id)), [Complete; 2]);
}

#[test]
fn a_deadline_cuts_off_no_node_that_only_another_part_awaits() {
    let mut fleet = build_isolated_site();
    apply_part(&mut fleet, "site", &[WEB]);
    ["app-1", "db-1"].iter().for_each(|name| fleet.take_offline(name));
    let [_, queued] =
        [&[][..], &[("tag:app", "tag:db", "tcp:1")]].map(|it| apply_part(&mut fleet, "data", it));
    apply_part(&mut fleet, "site", &[SSH, WEB]);
    apply_part(&mut fleet, "site", &[WEB]);
    fleet.submit(Action::SetDeadline { id: queued, deadline: SECOND });
    fleet.run_for(30 * SECOND);
    let is_cut_off = |name| matches!(fleet.get_node_state(name), NodeState::CutOff(_));
    assert_eq!(
        ["app-1", "db-1", "server-1", "scanner-1"].map(is_cut_off),
        [true, true, false, false]
    );
}

#[test]
fn a_part_grants_access_only_to_its_destinations() {
    let mut fleet = build_fleet();
    create_part(&mut fleet, "lan", "10.10.1.0/24");
    for (part, destination) in
        [("site", "tag:db"), ("site", "*"), ("site", "server-1"), ("lan", "10.10.0.0/23")]
    {
        let text = render_policy(&[("tag:app", destination, "tcp:1")]);
        assert_refused(prepare_text(&mut fleet, part, &text), "is outside part");
    }
    // The destinations can change between the preparation and the entry.
    let request =
        prepare_text(&mut fleet, "lan", &render_policy(&[("*", "10.10.1.7", "tcp:1")])).unwrap();
    let destinations = fleet.mesh.parse_destinations(&["tag:db".into()]).unwrap();
    let build_action = |name| Action::SetPartDestinations {
        name: parse_part(name),
        destinations: destinations.clone(),
    };
    fleet.operate(build_action("lan")).unwrap();
    assert_refused(fleet.propose(request), "is outside part lan");
    assert_refused(fleet.operate(build_action("site")), "is outside part site");
}

#[test]
fn edits_of_different_parts_do_not_conflict() {
    let mut fleet = build_fleet();
    let requests =
        ["site", "data", "site"].map(|part| prepare_text(&mut fleet, part, "{}").unwrap());
    assert_eq!(requests.map(|request| fleet.propose(request).is_ok()), [true, true, false]);
}

#[test]
fn a_deny_test_of_main_binds_every_saved_version_of_each_part() {
    let deny =
        |port| format!(r#"{{"tests": [{{"src": "tag:scanner", "deny": ["tag:server:{port}"]}}]}}"#);
    let allow = |port| render_policy(&[("tag:scanner", "tag:server", &format!("tcp:{port}"))]);
    let mut fleet = build_isolated_site();
    apply_part(&mut fleet, "site", &[WEB]);
    apply_part(&mut fleet, "site", &[("tag:scanner", "tag:server", "tcp:80")]);
    for port in [80, 443] {
        assert_refused(prepare_text(&mut fleet, "main", &deny(port)), "expected deny");
    }
    for (port, is_main_first) in [(81, true), (82, false)] {
        let mut requests = [("site", allow(port)), ("main", deny(port))]
            .map(|(part, text)| prepare_text(&mut fleet, part, &text).unwrap());
        requests.rotate_left(usize::from(is_main_first));
        assert_eq!(requests.map(|request| fleet.propose(request).is_ok()), [true, false]);
    }
    assert_refused(prepare_text(&mut fleet, "site", &allow(81)), "a test of the part main");
}

const DENY_SQL: &str = r#"{"tests": [{"src": "tag:scanner", "deny": ["tag:db:5432"]}]}"#;

fn apply_main_text(fleet: &mut Fleet, text: &str) -> ChangeId {
    let request = prepare_text(fleet, "main", text).unwrap();
    submit_prepared(fleet, request)
}

#[test]
fn a_deny_test_of_main_runs_with_the_tags_of_an_intermediate_queued_retag() {
    let mut fleet = build_isolated_site();
    apply_main_text(&mut fleet, DENY_SQL);
    apply_part(&mut fleet, "site", &[WEB]);
    let retags = [&["tag:db", "tag:server"][..], &["tag:db"]].map(|tags| {
        let tags = tags.iter().map(|&tag| tag.into()).collect();
        let retags = vec![Identity { name: "db-1".into(), tags, user: None, site: None }];
        fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..Default::default() }))
    });
    assert_eq!(retags.map(|id| fleet.get_state(id)), [Queued; 2]);
    create_part(&mut fleet, "team", "tag:server");
    let text = render_policy(&[("tag:scanner", "tag:server", "tcp:5432")]);
    let expected = format!("would fail after its queued change {}", retags[0]);
    assert_refused(prepare_text(&mut fleet, "team", &text), &expected);
    fleet.bring_online("server-1");
    assert_eq!(retags.map(|id| fleet.get_state(id) >= Complete), [true; 2]);
    prepare_text(&mut fleet, "team", &text).unwrap();
}

#[test]
fn the_tests_of_an_intermediate_queued_text_of_main_bind_each_part() {
    let accept = r#"{"tests": [{"src": "tag:app", "accept": ["tag:db:5432"]}]}"#;
    let grant = render_policy(&[SQL, ("tag:scanner", "tag:db", "tcp:5432")]);
    for (main_text, part_text) in [(DENY_SQL, &*grant), (accept, "{}")] {
        let mut fleet = build_isolated_site();
        apply_part(&mut fleet, "site", &[WEB]);
        fleet.enroll("spare-1").unwrap();
        retag_node(&mut fleet, "spare-1", "tag:server");
        let stale = prepare_text(&mut fleet, "data", part_text).unwrap();
        let ids = [main_text, "{}"].map(|text| apply_main_text(&mut fleet, text));
        assert_eq!(ids.map(|id| fleet.get_state(id)), [Queued; 2]);
        assert_eq!(fleet.propose(stale).unwrap_err().kind, RefusalKind::Conflict);
        let expected = format!("would fail after its queued change {}", ids[0]);
        assert_refused(prepare_text(&mut fleet, "data", part_text), &expected);
        fleet.submit(Action::Abort(ids[0]));
        prepare_text(&mut fleet, "data", part_text).unwrap();
    }
}

#[test]
fn an_unenforced_removal_is_listed_although_another_part_has_a_newer_open_change() {
    let mut fleet = build_fleet();
    create_part(&mut fleet, "other", "tag:server");
    apply_part(&mut fleet, "other", &[("tag:scanner", "tag:server", "tcp:80")]);
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    let first = apply_part(&mut fleet, "site", &[WEB]);
    let second = apply_part(&mut fleet, "other", &[]);
    let list_ids = |fleet: &Fleet, port| {
        let ends = ["scanner-1", "server-1"].map(|name| fleet.get_id(name));
        Vec::from_iter(fleet.mesh.list_unenforced_removals(ends, 6, port).iter().map(|it| it.0))
    };
    let expected = [vec![first], vec![second], vec![], vec![]];
    assert_eq!([22, 80, 443, 1].map(|port| list_ids(&fleet, port)), expected);
    fleet.bring_online("server-1");
    assert_eq!([22, 80].map(|port| list_ids(&fleet, port).len()), [0, 0]);
}

#[test]
fn two_parts_cannot_both_drop_what_an_accept_test_of_main_needs() {
    let mut fleet = build_fleet();
    create_part(&mut fleet, "copy", "tag:db");
    apply_part(&mut fleet, "copy", &[SQL]);
    let text = r#"{"tests": [{"src": "tag:app", "accept": ["tag:db:5432"]}]}"#;
    let request = prepare_text(&mut fleet, "main", text).unwrap();
    submit_prepared(&mut fleet, request);
    let requests =
        ["data", "copy", "site"].map(|part| prepare_text(&mut fleet, part, "{}").unwrap());
    assert_eq!(requests.map(|request| fleet.propose(request).is_ok()), [true, false, true]);
    assert_refused(prepare_text(&mut fleet, "copy", "{}"), "expected accept");
}

#[test]
fn a_renumber_translates_the_rules_destinations_and_history_of_a_part() {
    let mut fleet = build_fleet();
    create_part(&mut fleet, "lan", "10.10.0.0/24");
    let address = fleet.get_record("db-1").addresses.target().to_string();
    let [first, _] =
        ["tcp:1", "tcp:2"].map(|it| apply_part(&mut fleet, "lan", &[("tag:app", &address, it)]));
    let stale = prepare_text(&mut fleet, "lan", "{}").unwrap();
    let renumber = fleet.submit(Action::Renumber(RenumberRequest {
        range: "10.20.0.0/16".parse().unwrap(),
        explicit_addresses: [].into(),
        is_retire_manual: true,
        deadline: None,
        is_staged: false,
    }));
    assert_eq!(fleet.propose(stale).unwrap_err().kind, RefusalKind::Conflict);
    let moved = address.replace("10.10.", "10.20.");
    assert_eq!(list_rules(&fleet, "db-1")[1], format!("tag:app -> {moved}/32 tcp:2"));
    roll_back_part(&mut fleet, "lan", first);
    assert_eq!(list_rules(&fleet, "db-1")[1], format!("tag:app -> {moved}/32 tcp:1"));
    fleet.submit(Action::Abort(renumber));
    assert_eq!(list_rules(&fleet, "db-1")[1], format!("tag:app -> {address}/32 tcp:1"));
    let lan = fleet.mesh.iter_parts().find(|part| part.name.to_string() == "lan").unwrap();
    assert_eq!(lan.destinations[0].to_string(), "10.10.0.0/24");
}

#[test]
fn a_rename_waits_for_no_held_part_and_is_refused_if_a_part_names_the_node() {
    let mut fleet = build_isolated_site();
    [&[WEB][..], &[]].iter().for_each(|grants| _ = apply_part(&mut fleet, "site", grants));
    let rename = |name: &str| Action::RenameNode { name: name.into(), new_name: "other-1".into() };
    apply_part(&mut fleet, "data", &[("app-1", "tag:db", "tcp:1")]);
    assert_refused(fleet.operate(rename("app-1")), "a rule of part data names app-1");
    create_part(&mut fleet, "named", "server-1");
    assert_refused(fleet.operate(rename("server-1")), "a destination of part named names server-1");
    let id = fleet.submit(rename("db-1"));
    assert_eq!(fleet.get_state(id), Complete);
}

#[test]
fn a_restore_holds_the_queue_of_every_part() {
    let mut fleet = build_fleet();
    fleet.frozen.extend(fleet.views.keys());
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let id = apply_part(&mut fleet, "data", &[]);
    assert_eq!(fleet.get_state(id), Queued);
    assert!(!fleet.mesh.list_restore_holds(id).is_empty());
}

#[test]
fn only_an_idle_empty_part_is_removed_and_its_tokens_lose_their_scope() {
    let mut fleet = build_isolated_site();
    let scopes = vec![WriteScope::PolicyPart(parse_part("site"))];
    let hash =
        fleet.create_token(TokenScope::Operator { name: "ci".into(), is_restricted: true, scopes });
    let remove = || Action::RemovePart(parse_part("site"));
    assert_refused(fleet.operate(remove()), "still has rules");
    apply_part(&mut fleet, "site", &[]);
    assert_refused(fleet.operate(remove()), "is still open");
    fleet.bring_online("server-1");
    let stale = prepare_text(&mut fleet, "site", &render_policy(&[SSH])).unwrap();
    fleet.operate(remove()).unwrap();
    create_part(&mut fleet, "site", "tag:server");
    assert_eq!(fleet.propose(stale).unwrap_err().kind, RefusalKind::Conflict);
    let token = fleet.mesh.authenticate(hash, 0).unwrap();
    assert!(matches!(&token.scope, TokenScope::Operator { scopes, .. } if scopes.is_empty()));
}

#[test]
fn state_version_5_has_no_parts() {
    let mut fleet = Fleet::new_site();
    fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
    let action = Action::CreatePart {
        name: parse_part("a"),
        destinations: vec![ceview_model::Selector::Any],
    };
    assert_refused(fleet.operate(action), "needs state version 7");
}

#[test]
fn the_parts_together_leave_half_of_the_free_addresses() {
    let mut fleet = build_fleet();
    let halves = [("10.10.0.0/17", "tag:db", "tcp:1"), ("10.10.128.0/17", "tag:db", "tcp:2")];
    let refused = prepare_text(&mut fleet, "data", &render_policy(&halves));
    assert_refused(refused, "in part data, new nodes could get only 0 of the 65530 free");
    // Each edit passes alone, so the entry repeats the check.
    let edits = [("data", halves[0]), ("site", ("10.10.128.0/18", "tag:server", "tcp:1"))];
    let [first, second] = edits
        .map(|(part, grant)| prepare_text(&mut fleet, part, &render_policy(&[grant])).unwrap());
    submit_prepared(&mut fleet, first);
    assert_refused(fleet.propose(second), "the parts together must leave half");
    fleet.enroll("app-2").unwrap();
    // A subnet that is withheld already costs nothing.
    apply_part(&mut fleet, "site", &[("10.10.1.0/24", "tag:server", "tcp:1")]);
    apply_part(&mut fleet, "main", &[halves[1]]);
    assert_refused(fleet.enroll("app-3"), "named by a rule of part main, a rule of part data");
}

#[test]
fn a_retag_is_refused_if_it_breaks_a_test_of_another_part() {
    let mut fleet = build_fleet();
    let prepare_retag = |fleet: &mut Fleet, tag: &str| {
        let retags = vec![Identity {
            name: "scanner-1".into(),
            tags: vec![tag.into()],
            user: None,
            site: None,
        }];
        prepare_plan(fleet, "main", |_| {
            Ok((PolicyRequest { retags, ..Default::default() }, vec![]))
        })
    };
    let stale = prepare_retag(&mut fleet, "tag:app").unwrap();
    let text = r#"{"grants": [{"src": ["tag:app"], "dst": ["tag:db"], "ip": ["tcp:5432"]}],
                   "tests": [{"src": "scanner-1", "deny": ["tag:db:5432"]}]}"#;
    let request = prepare_text(&mut fleet, "data", text).unwrap();
    submit_prepared(&mut fleet, request);
    assert_eq!(fleet.propose(stale).unwrap_err().kind, RefusalKind::Conflict);
    assert_refused(prepare_retag(&mut fleet, "tag:app"), "a test of part data");
    prepare_retag(&mut fleet, "tag:spare").unwrap();
}

#[test]
fn a_failed_test_and_a_refused_renumber_name_the_part() {
    let mut fleet = build_isolated_site();
    apply_part(&mut fleet, "site", &[WEB]);
    let queued = apply_part(&mut fleet, "site", &[WEB, ("tag:scanner", "tag:server", "tcp:80")]);
    for (port, origin) in [(443, String::new()), (80, format!(" of the queued change {queued}"))] {
        let text =
            format!(r#"{{"tests": [{{"src": "tag:scanner", "deny": ["tag:server:{port}"]}}]}}"#);
        let expected = format!("tcp:{port}{origin} of part site allows it");
        assert_refused(prepare_text(&mut fleet, "main", &text), &expected);
    }
    let id = apply_part(&mut fleet, "data", &[("10.10.200.0/24", "tag:db", "tcp:1")]);
    let renumber = Action::Renumber(RenumberRequest {
        range: "10.20.0.0/24".parse().unwrap(),
        explicit_addresses: [].into(),
        is_retire_manual: false,
        deadline: None,
        is_staged: false,
    });
    assert_refused(fleet.operate(renumber), &format!("change {id} in part data"));
}

/// Returns a policy with `grants` and a comment of `byte_count` times `letter`.
fn render_padded_policy(grants: &[Grant], letter: char, byte_count: usize) -> String {
    format!("{} // {}", render_policy(grants), letter.to_string().repeat(byte_count))
}

fn apply_part_text(fleet: &mut Fleet, part: &str, text: &str) -> ChangeId {
    let request = prepare_text(fleet, part, text).unwrap();
    submit_prepared(fleet, request)
}

/// Lets a rollback skip 6 MiB of changes to `site`, and returns the ID of the change that held them.
fn skip_large_changes(fleet: &mut Fleet) -> ChangeId {
    let removal = apply_part(fleet, "site", &[WEB]);
    for letter in 'a'..='l' {
        let id = apply_part_text(fleet, "site", &render_padded_policy(&[], letter, 512 << 10));
        assert_eq!(fleet.get_state(id), Queued);
    }
    roll_back_part(fleet, "site", ChangeId(1));
    removal
}

/// Builds both texts of each listed version of `site`, and returns the versions' IDs.
fn read_site_versions(fleet: &Fleet) -> Vec<ChangeId> {
    let mesh = fleet.mesh.select_part(&parse_part("site")).unwrap();
    let base = TextBase { id: Some(ChangeId(1)), source: BaseSource::Read };
    mesh.find_unseen_changes("other", base, &mesh.compile_policy("{}", &[]).unwrap());
    let read_version = |entry: VersionEntry<'_>| {
        mesh.get_policy_before(entry);
        let text = mesh.get_policy_after(entry.version.id).unwrap().text;
        assert_eq!(text.len() as u64, entry.version.byte_count);
        entry.version.id
    };
    mesh.iter_policy_versions().map(read_version).collect()
}

#[test]
fn skipped_changes_over_the_history_limit_keep_their_texts_and_the_previous_version() {
    let mut fleet = build_isolated_site();
    let removal = skip_large_changes(&mut fleet);
    assert!(read_site_versions(&fleet).contains(&removal));
    for grants in [&[SSH, WEB, SSH][..], &[WEB, SSH]] {
        apply_part(&mut fleet, "site", grants);
        read_site_versions(&fleet);
    }
    assert!(!read_site_versions(&fleet).contains(&removal));
}

#[test]
fn versions_whose_texts_state_version_6_has_forgotten_are_not_readable() {
    let mut fleet = build_isolated_site();
    fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V6);
    let removal = skip_large_changes(&mut fleet);
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    let ids = read_site_versions(&fleet);
    let mesh = fleet.mesh.select_part(&parse_part("site")).unwrap();
    let skipped_id = ChangeId(removal.0 + 6);
    assert!(!ids.contains(&skipped_id));
    assert_eq!(mesh.get_policy_after(skipped_id).err().unwrap().kind, RefusalKind::NotFound);
}

#[test]
fn truncation_of_a_part_over_the_history_limit_can_be_rolled_back_after_other_edits() {
    let mut fleet = build_fleet();
    let texts = ['a', 'b', 'c', 'd', 'e'].map(|it| render_padded_policy(&[WEB], it, 3 << 20));
    let ids = texts.each_ref().map(|text| apply_part_text(&mut fleet, "site", text));
    for grants in [&[][..], &[SSH], &[WEB], &[SSH, WEB]] {
        apply_part(&mut fleet, "site", grants);
    }
    assert!(!read_site_versions(&fleet).contains(&ids[0]));
    roll_back_part(&mut fleet, "site", ids[4]);
    let mesh = fleet.mesh.select_part(&parse_part("site")).unwrap();
    assert!(*mesh.get_current_policy().text == texts[4]);
}
