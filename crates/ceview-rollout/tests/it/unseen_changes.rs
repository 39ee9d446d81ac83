//! A file must not undo another operator's edit that its own operator has altered since.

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

/// Renders a grant for each word of `grants`, whose digits are its ports.
fn render_grants(grants: &str) -> String {
    let to_grant = |ports: &str| {
        let services = Vec::from_iter(ports.chars().map(|port| format!("tcp:{port}")));
        format!(r#"{{"src": ["*"], "dst": ["*"], "ip": {services:?}}}"#)
    };
    format!(r#"{{"grants": [{}]}}"#, Vec::from_iter(grants.split(' ').map(to_grant)).join(","))
}

/// Saves `base`, `foreign` as another operator, and then `own`. Returns whether `submitted`, an
/// edit of `base`, is refused because of `foreign`.
fn is_refused(base: &str, foreign: &str, own: &[String], submitted: &str) -> bool {
    let mut fleet = Fleet::new_site();
    let base_id = apply_text(&mut fleet, "bo", base);
    let foreign_id = apply_text(&mut fleet, "ada", foreign);
    own.iter().for_each(|text| _ = apply_text(&mut fleet, "bo", text));
    let unseen = fleet.mesh.find_unseen_changes("bo", Some(base_id), submitted, &[]);
    let prefix = format!("change {foreign_id} by ada");
    unseen.inspect(|it| assert!(it.descriptions[0].starts_with(&prefix))).is_some()
}

#[test]
fn own_later_edit_hides_no_grant_of_another_operator() {
    for (foreign, own, submitted, expected) in [
        ("1 2", &["1 23"][..], "1 9", true),
        ("12", &["123"], "19", true),
        ("1 2", &["1 23", "1 234"], "1", true),
        ("1 2", &["1 2 23", "1 23"], "1", true),
        ("1 2", &["1", "1 23"], "1", true),
        // These keep the newest form of the other operator's grant, or undo only an own edit.
        ("1 2", &["1 23"], "1 23 9", false),
        ("1 2", &["1 2 3"], "1 2 9", false),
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
    let unseen = fleet.mesh.find_unseen_changes("bo", Some(base_id), &render_grants("1"), &[]);
    assert!(unseen.is_some_and(|it| it.descriptions[0].contains("aborted by ada")));
}
