//! A file must not undo a change that its submitter may not have seen.

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

fn operate_as(fleet: &mut Fleet, actor: &str, action: Action) -> ChangeId {
    fleet.counter += 1;
    let request = fleet.mesh.prepare_request(Request::new(fleet.counter, actor, action)).unwrap();
    fleet.propose(request).unwrap().unwrap()
}

fn apply_text(fleet: &mut Fleet, actor: &str, text: &str) -> ChangeId {
    let (request, _) = fleet.mesh.plan_policy(text, Vec::new()).unwrap();
    operate_as(fleet, actor, Action::ApplyPolicy(request))
}

fn find_unseen(fleet: &Fleet, actor: &str, base: TextBase, text: &str) -> UnseenChanges {
    fleet.mesh.find_unseen_changes(actor, base, &fleet.mesh.compile_policy(text, &[]).unwrap())
}

/// Lists the conflicts of `text` with the stated base `base_id`.
pub fn list_conflicts(fleet: &Fleet, actor: &str, base_id: ChangeId, text: &str) -> Vec<String> {
    let base = TextBase { id: Some(base_id), source: BaseSource::Stated };
    find_unseen(fleet, actor, base, text).conflicts
}

/// Renders a grant for each word of `grants`, whose digits are its ports.
fn render_grants(grants: &str) -> String {
    let to_grant = |ports: &str| {
        let services = Vec::from_iter(ports.chars().map(|port| format!("tcp:{port}")));
        format!(r#"{{"src": ["*"], "dst": ["*"], "ip": {services:?}}}"#)
    };
    format!(r#"{{"grants": [{}]}}"#, Vec::from_iter(grants.split(' ').map(to_grant)).join(","))
}

/// Saves `base`, `foreign` as another operator, and then `own`. Returns whether `submitted`, an
/// edit of `base`, is refused. It must not be refused if `foreign` is the submitter's own.
fn is_refused(base: &str, foreign: &str, own: &[String], submitted: &str) -> bool {
    let [is_refused, is_refused_alone] = ["ada", "bo"].map(|actor| {
        let mut fleet = Fleet::new_site();
        let base_id = apply_text(&mut fleet, "bo", base);
        apply_text(&mut fleet, actor, foreign);
        own.iter().for_each(|text| _ = apply_text(&mut fleet, "bo", text));
        let base = TextBase { id: Some(base_id), source: BaseSource::Submitted };
        !find_unseen(&fleet, "bo", base, submitted).conflicts.is_empty()
    });
    assert!(!is_refused_alone, "foreign={foreign} own={own:?} submitted={submitted}");
    is_refused
}

#[test]
fn own_later_edit_hides_no_grant_of_another_operator() {
    for (foreign, own, submitted, expected) in [
        ("1 2", &["1 23"][..], "1 9", true),
        ("12", &["123"], "19", true),
        ("1 2", &["1 23", "1 234"], "1", true),
        ("1 2", &["1 2 23", "1 23"], "1", true),
        ("1 2", &["1", "1 23"], "1", true),
        ("1 2", &["1 2 3"], "1 2 9", true),
        // These undo nothing.
        ("1 2", &["1 23"], "1 23 9", false),
        ("1 2", &["1"], "1 9", false),
    ] {
        let own_texts = Vec::from_iter(own.iter().map(|it| render_grants(it)));
        let [base, foreign_text, text] = ["1", foreign, submitted].map(render_grants);
        let actual = is_refused(&base, &foreign_text, &own_texts, &text);
        assert_eq!(actual, expected, "foreign={foreign} own={own:?} submitted={submitted}");
    }
}

#[test]
fn own_later_edit_hides_no_reordering_of_an_ip_set() {
    let (add, remove) = ("add 10.10.0.0/24", "remove 10.10.0.5");
    let render = |entries: &[&str]| format!(r#"{{"ipsets": {{"ipset:a": {entries:?}}}}}"#);
    let own = [render(&[add, remove, "add 10.10.1.1"])];
    let submitted = render(&[remove, add, "add 10.10.1.2"]);
    assert!(is_refused(&render(&[remove, add]), &render(&[add, remove]), &own, &submitted));
}

#[test]
fn own_later_edit_hides_no_abort_by_another_operator() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("server-1");
    fleet.take_offline("scanner-1");
    apply_text(&mut fleet, "bo", &render_grants("1 2"));
    let base_id = apply_text(&mut fleet, "bo", &render_grants("1"));
    operate_as(&mut fleet, "ada", Action::Abort(base_id));
    apply_text(&mut fleet, "bo", &render_grants("1 23"));
    let base = TextBase { id: Some(base_id), source: BaseSource::Submitted };
    assert!(!find_unseen(&fleet, "bo", base, &render_grants("1")).conflicts.is_empty());
}

#[test]
fn an_abort_is_refused_while_a_later_change_keeps_its_group_member() {
    let render = |members: &[&str], port: u16| {
        let grant = format!(r#"{{"src": ["group:ops"], "dst": ["*"], "ip": ["tcp:{port}"]}}"#);
        format!(r#"{{"groups": {{"group:ops": {members:?}}}, "grants": [{grant}]}}"#)
    };
    let (before, after) = (&["ada@example.com"][..], &["ada@example.com", "eve@example.com"][..]);
    for (later_members, is_refused) in [(after, true), (before, false)] {
        let mut fleet = Fleet::new_site();
        apply_text(&mut fleet, "ada", &render_grants("1"));
        fleet.run_for(std::time::Duration::from_secs(2));
        ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
        apply_text(&mut fleet, "ada", &render(before, 8000));
        let id = apply_text(&mut fleet, "ada", &render(after, 8000));
        assert_eq!(fleet.get_state(id), ChangeState::Queued);
        apply_text(&mut fleet, "bo", &render(later_members, 9000));
        assert_eq!(fleet.mesh.check_inherited_edits(id, "ada").is_err(), is_refused);
    }
}

#[test]
fn altered_form_of_a_removed_grant_is_a_conflict() {
    let render = |grants: &[[&str; 3]]| {
        let grants = grants.iter().map(|[source, destination, service]| {
            format!(r#"{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["{service}"]}}"#)
        });
        format!(r#"{{"grants": [{}]}}"#, Vec::from_iter(grants).join(","))
    };
    let base = render(&[["tag:scanner", "tag:server", "tcp:22"]]);
    for (grant, expected) in [
        (["tag:scanner", "tag:server", "tcp:20-30"], true),
        (["*", "tag:server", "tcp:22"], true),
        (["scanner-1", "server-1", "*"], true),
        (["tag:scanner", "tag:server", "tcp:23"], false),
        (["tag:scanner", "tag:server", "udp:22"], false),
        (["tag:server", "tag:scanner", "tcp:22"], false),
    ] {
        let actual = is_refused(&base, &render(&[]), &[], &render(&[grant]));
        assert_eq!(actual, expected, "grant={grant:?}");
    }
}

#[test]
fn own_later_change_is_a_conflict_unless_the_base_was_submitted() {
    let mut fleet = Fleet::new_site();
    let id = Some(apply_text(&mut fleet, "ci", &render_grants("1 2")));
    apply_text(&mut fleet, "ci", &render_grants("1"));
    for (source, conflict_count) in
        [(BaseSource::Stated, 1), (BaseSource::Read, 1), (BaseSource::Submitted, 0)]
    {
        let unseen = find_unseen(&fleet, "ci", TextBase { id, source }, &render_grants("1 2 3"));
        assert_eq!([unseen.conflicts.len(), unseen.reversals.len()], [conflict_count, 0]);
    }
}

#[test]
fn only_a_stated_base_shows_that_undoing_an_earlier_change_is_deliberate() {
    let mut fleet = Fleet::new_site();
    apply_text(&mut fleet, "bo", &render_grants("1 2"));
    apply_text(&mut fleet, "ada", &render_grants("1"));
    apply_text(&mut fleet, "ada", &render_grants("1 3"));
    let id = Some(apply_text(&mut fleet, "bo", &render_grants("1 3 4")));
    // The numbers of conflicts and reversals for a stated, a read and a submitted base.
    for (grants, expected) in [
        ("1 2 3 4 5", [[0, 0], [1, 0], [1, 0]]),
        ("1", [[0, 0], [1, 0], [0, 1]]),
        ("1 4", [[0, 0], [0, 1], [0, 1]]),
        ("1 3 5", [[0, 0], [0, 0], [0, 0]]),
    ] {
        let actual = [BaseSource::Stated, BaseSource::Read, BaseSource::Submitted].map(|source| {
            let unseen = find_unseen(&fleet, "bo", TextBase { id, source }, &render_grants(grants));
            [unseen.conflicts.len(), unseen.reversals.len()]
        });
        assert_eq!(actual, expected, "grants={grants}");
    }
}

#[test]
fn row_of_unknown_age_undoes_no_retag_by_another_operator() {
    let mut fleet = Fleet::new_site();
    let original = (*fleet.get_record("scanner-1").identity).clone();
    let with_tags = |tags: &[&str]| {
        let tags = tags.iter().map(|tag| format!("tag:{tag}").into()).collect();
        ceview_model::Identity { tags, ..original.clone() }
    };
    for (actor, tags) in [("ada", &["former"][..]), ("bo", &["former", "north"])] {
        let request = PolicyRequest { retags: vec![with_tags(tags)], ..PolicyRequest::default() };
        operate_as(&mut fleet, actor, Action::ApplyPolicy(request));
    }
    for (tags, expected) in [
        (&["former", "north", "scanner"][..], [1, 0]),
        (&["north"], [1, 0]),
        (&["former"], [0, 1]),
        (&["former", "north", "spare"], [0, 0]),
    ] {
        let unseen = fleet.mesh.find_undone_retags("bo", &[with_tags(tags)]).unwrap();
        assert_eq!([unseen.conflicts.len(), unseen.reversals.len()], expected, "tags={tags:?}");
    }
}

#[test]
fn abort_by_another_operator_blocks_no_later_edit_of_the_same_grant() {
    for author in ["ada", "ci"] {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("server-1");
        fleet.take_offline("scanner-1");
        let saved_id = apply_text(&mut fleet, "ci", &render_grants("1"));
        let aborted_id = apply_text(&mut fleet, author, &render_grants("2"));
        operate_as(&mut fleet, "ada", Action::Abort(aborted_id));
        let has_conflict = |fleet: &Fleet, grants| {
            let base = TextBase { id: None, source: BaseSource::Submitted };
            !find_unseen(fleet, "ci", base, &render_grants(grants)).conflicts.is_empty()
        };
        assert_eq!(has_conflict(&fleet, "3"), author == "ci");
        operate_as(&mut fleet, "ci", Action::RepeatText(saved_id));
        assert_eq!(["2", "3"].map(|grants| has_conflict(&fleet, grants)), [true, false]);
    }
}

#[test]
fn older_contents_restore_no_removed_grant_in_an_altered_form() {
    for (history, submitted, is_refused) in [
        (&[("bo", "1 2"), ("ada", "1")][..], "1 23", true),
        (&[("bo", "1 24"), ("ada", "1")], "1 2", true),
        (&[("bo", "1 2"), ("ada", "1"), ("bo", "1 4")], "1 23", true),
        // The grant 4 is also in a version from before the removal.
        (&[("bo", "1 2 4"), ("bo", "1 2"), ("ada", "1"), ("bo", "1 4")], "1 23 4", true),
        // These reopen nothing.
        (&[("bo", "1 2"), ("ada", "1")], "1 3", false),
        // Only contents from after the removal have the grant 4.
        (&[("bo", "1 2"), ("ada", "1 4")], "1 23 4", false),
        (&[("bo", "1 2"), ("ada", "1"), ("bo", "1 4")], "1 23 4", false),
        // An operator can undo its own removal.
        (&[("ada", "1 2"), ("bo", "1")], "1 23", false),
    ] {
        let mut fleet = Fleet::new_site();
        let ids = history.iter().map(|it| apply_text(&mut fleet, it.0, &render_grants(it.1)));
        let id = ids.fold(None, |_, id| Some(id));
        let actual = [BaseSource::Stated, BaseSource::Read, BaseSource::Submitted].map(|source| {
            let text = render_grants(submitted);
            !find_unseen(&fleet, "bo", TextBase { id, source }, &text).conflicts.is_empty()
        });
        assert_eq!(actual, [false, is_refused, is_refused], "history={history:?} {submitted}");
    }
}

#[test]
fn old_job_reopens_no_flow_after_an_unchanged_apply() {
    let render_set = |entries: &[&str]| {
        let grant = r#"{"src": ["ipset:a"], "dst": ["*"], "ip": ["tcp:1"]}"#;
        format!(r#"{{"ipsets": {{"ipset:a": {entries:?}}}, "grants": [{grant}]}}"#)
    };
    let wide = render_set(&["add 10.10.0.0/24"]);
    let narrow = render_set(&["add 10.10.0.0/24", "remove 10.10.0.5"]);
    for [first, second, foreign] in
        [["123", "12", "2"].map(render_grants), [wide.clone(), wide, narrow]]
    {
        let mut fleet = Fleet::new_site();
        [&first, &second].iter().for_each(|text| _ = apply_text(&mut fleet, "ci", text));
        let id = Some(apply_text(&mut fleet, "ada", &foreign));
        let base = TextBase { id, source: BaseSource::Submitted };
        assert!(find_unseen(&fleet, "ci", base, &first).conflicts[0].contains("by ada"));
    }
}

#[test]
fn the_advised_base_of_a_merge_restores_no_aborted_edit_of_another_operator() {
    // The index of the advised version, of which 0 is the last one that was not aborted.
    for (actors, expected_index) in [
        (&["bo", "bo"][..], Some(0)),
        (&["ada", "bo"], Some(1)),
        (&["ada", "bo", "bo"], Some(1)),
        (&["bo", "ada"], None),
        (&["bo", "ada", "bo"], None),
    ] {
        let mut fleet = Fleet::new_site();
        ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
        let mut ids = vec![apply_text(&mut fleet, "ada", &render_grants("1"))];
        for (actor, grants) in actors.iter().zip(["1 2", "1 2 3", "1 2 3 4"]) {
            ids.push(apply_text(&mut fleet, actor, &render_grants(grants)));
        }
        ids[1..].iter().rev().for_each(|&id| _ = operate_as(&mut fleet, "ada", Action::Abort(id)));
        let refusal = fleet.mesh.check_aborted_base(ids[actors.len()], "bo").unwrap_err();
        let help = refusal.help.unwrap();
        let index = ids.iter().position(|id| help.contains(&format!("--base {id};")));
        assert_eq!(index, expected_index, "actors={actors:?} help={help}");
    }
}

#[test]
fn a_merge_drops_no_skipped_edit_that_was_undone() {
    for is_undone in [false, true] {
        let mut fleet = Fleet::new_site();
        let original = fleet.mesh.get_saved_policy().1.text.to_string();
        ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
        let previous_id = apply_text(&mut fleet, "ada", &render_grants("1"));
        let skipped_id = apply_text(&mut fleet, "bo", &render_grants("1 2"));
        let successor_id = match is_undone {
            true => apply_text(&mut fleet, "ada", &original),
            false => {
                let id = apply_text(&mut fleet, "ada", &render_grants("1 2 3"));
                fleet.operate(Action::StartChange(id)).unwrap();
                id
            }
        };
        fleet.run_for(std::time::Duration::from_secs(1));
        let skip = fleet.mesh.get_change(skipped_id).unwrap().skip;
        assert!(!is_undone || skip.is_some_and(|it| it.successor_id == successor_id));
        let help = fleet.mesh.check_aborted_base(skipped_id, "bo").err().and_then(|it| it.help);
        let advice = format!("--base {previous_id};");
        assert_eq!(help.map(|it| it.contains(&advice)), is_undone.then_some(true));
        fleet.mesh.check_aborted_base(skipped_id, "ada").unwrap();
    }
}

#[test]
fn a_merge_is_refused_only_for_a_skipped_edit_that_its_base_still_has() {
    // The second of two skipped versions, the ports that their successor adds, and the verdict.
    for (base, kept, is_refused) in
        [("1 3", "1 3", false), ("1 2 3", "1 3", true), ("1 3", "1", true)]
    {
        let mut fleet = Fleet::new_site();
        apply_text(&mut fleet, "ada", &render_grants("1 9"));
        fleet.run_for(std::time::Duration::from_secs(1));
        ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
        apply_text(&mut fleet, "ada", &render_grants("1"));
        apply_text(&mut fleet, "bo", &render_grants("1 2"));
        let base_id = apply_text(&mut fleet, "bo", &render_grants(base));
        apply_text(&mut fleet, "ada", &render_grants(&format!("{kept} 9")));
        fleet.run_for(std::time::Duration::from_secs(1));
        assert!(fleet.mesh.get_change(base_id).unwrap().skip.is_some());
        let result = fleet.mesh.check_aborted_base(base_id, "bo");
        assert_eq!(result.is_err(), is_refused, "base={base} kept={kept}");
    }
}

#[test]
fn a_merge_drops_no_undone_removal_of_a_grant_that_a_skipped_edit_added() {
    let mut fleet = Fleet::new_site();
    apply_text(&mut fleet, "ada", &render_grants("1 9"));
    fleet.run_for(std::time::Duration::from_secs(1));
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    apply_text(&mut fleet, "ada", &render_grants("1"));
    let [_, previous_id, base_id] =
        ["1 2", "1 3", "1"].map(|grants| apply_text(&mut fleet, "bo", &render_grants(grants)));
    apply_text(&mut fleet, "ada", &render_grants("1 3 9"));
    fleet.run_for(std::time::Duration::from_secs(1));
    assert!(fleet.mesh.get_change(base_id).unwrap().skip.is_some());
    let refusal = fleet.mesh.check_aborted_base(base_id, "bo").unwrap_err();
    // Only the base that has port 3 submits its removal again.
    assert!(format!("{refusal:?}").contains(&format!("--base {previous_id};")), "{refusal:?}");
}
