//! Policies travel and are stored as differences (R23), and a rollback restores verdicts (R22).

use std::time::Duration;

use ceview_model::encoding::Encoding;
use ceview_model::{ChangeId, Identity, TCP};
use ceview_rollout::*;

use crate::fleet::{Fleet, render_policy};

pub fn make_retag(name: &str, tags: &[&str]) -> Identity {
    let tags = tags.iter().map(|tag| format!("tag:{tag}").into()).collect();
    Identity { name: name.into(), tags, user: None, site: None }
}

pub fn make_retag_action(name: &str, tags: &[&str]) -> Action {
    Action::ApplyPolicy(PolicyRequest {
        retags: vec![make_retag(name, tags)],
        ..PolicyRequest::default()
    })
}

fn prepare_action(fleet: &Fleet, key: u128, action: Action) -> Request {
    fleet.mesh.prepare_request(Request::new(u128::MAX - key, "other", action)).unwrap()
}

fn make_text_action(fleet: &Fleet, text: &str) -> Action {
    let policy = Some(fleet.mesh.compile_policy(text, &[]).unwrap());
    Action::ApplyPolicy(PolicyRequest { policy, ..PolicyRequest::default() })
}

fn roll_back(fleet: &mut Fleet, id: ChangeId) -> Result<ChangeId, Refusal> {
    let (request, _) = fleet.mesh.plan_rollback(id)?;
    Ok(fleet.submit(Action::ApplyPolicy(request)))
}

fn renumber_nodes(fleet: &mut Fleet, range: &str, moves: &[(&str, &str)]) -> ChangeId {
    let id = fleet.submit(Action::Renumber(crate::renumber::make_request(range, moves)));
    fleet.run_for(fleet.mesh.settings().drain + Duration::from_secs(2));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    id
}

/// Lists the nodes that may open `port` on db-1, as that node's own rules decide.
fn list_clients(fleet: &Fleet, port: u16) -> Vec<&str> {
    let view = fleet.get_view("db-1");
    let is_allowed = |node: &&Node| {
        view.rules.allows(node.record.as_subject(), view.local.as_subject(), TCP, port)
    };
    fleet.mesh.iter_nodes_by_name().filter(is_allowed).map(|node| node.name().as_str()).collect()
}

/// Returns a site on which later rule changes queue, because an earlier one is held open.
pub fn build_blocked_site() -> Fleet {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.is_overlapping = false);
    fleet.take_offline("server-1");
    fleet.take_offline("scanner-1");
    fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")]);
    fleet
}

#[test]
fn one_line_change_is_a_short_entry_and_a_short_version() {
    let ports = Vec::from_iter((1..=2000).map(|port| format!("tcp:{port}")));
    let first_text =
        render_policy(&Vec::from_iter(ports.iter().map(|it| ("tag:a", "tag:b", &**it))));
    let mut fleet = Fleet::new(&["db-1"]);
    let first = fleet.submit(make_text_action(&fleet, &first_text));
    let initial_bytes = fleet.mesh.encode().len();
    for index in 1..=40 {
        let text = first_text.replace(&format!("tcp:{}\"", index * 997 % 2000), "udp:53\"");
        let request = prepare_action(&fleet, index, make_text_action(&fleet, &text));
        assert!(Encoding::V2.encode(&request).len() < 250, "{request:?}");
        fleet.propose(request).unwrap();
        assert_eq!(*fleet.mesh.get_current_policy().text, text);
    }
    assert!(fleet.mesh.encode().len() - initial_bytes < 40 * 1000);
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    roll_back(&mut fleet, first).unwrap();
    assert_eq!(*fleet.mesh.get_current_policy().text, first_text);
}

#[test]
fn snapshot_holds_a_rule_once_however_many_classes_need_it() {
    let names = Vec::from_iter((0..60).map(|index| format!("node-{index}")));
    let mut fleet = Fleet::new(&Vec::from_iter(names.iter().map(String::as_str)));
    names.iter().for_each(|name| fleet.freeze(name));
    let initial_bytes = fleet.mesh.encode().len();
    fleet.apply_grants(&[(&names.join("\", \""), "tag:node", "*")]);
    let rule_bytes = Encoding::V2.encode(&fleet.mesh.get_current_policy().rules).len();
    let bytes = fleet.mesh.encode();
    assert!(bytes.len() - initial_bytes < 6 * rule_bytes, "byte_count={}", bytes.len());
    assert!(Mesh::decode(&bytes).unwrap().encode() == bytes);
}

#[test]
fn retagged_nodes_end_with_exactly_their_rules() {
    let tags = Vec::from_iter((0..20).map(|index| format!("t{index}")));
    let selectors = Vec::from_iter(
        tags.iter()
            .map(|tag| format!("tag:{tag}"))
            .chain(["*", "db-1", "autogroup:tagged"].map(String::from)),
    );
    let mut fleet = Fleet::new(&["db-1", "db-2"]);
    let mut random_bytes = blake3::Hasher::new().finalize_xof();
    let mut draw_index = |bound: usize| {
        let mut byte = [0];
        random_bytes.fill(&mut byte);
        usize::from(byte[0]) % bound
    };
    for round in 0..300 {
        let grants = Vec::from_iter((0..60).map(|_| {
            (
                &*selectors[draw_index(selectors.len())],
                &*selectors[draw_index(selectors.len())],
                "tcp:1",
            )
        }));
        let mut request = if round % 3 == 0 {
            fleet.make_policy_request(&grants)
        } else {
            PolicyRequest::default()
        };
        let density = draw_index(5);
        let own_tags =
            Vec::from_iter(tags.iter().map(String::as_str).filter(|_| draw_index(4) < density));
        request.retags = vec![make_retag("db-1", &own_tags)];
        fleet.submit(Action::ApplyPolicy(request));
        assert_eq!(*fleet.get_view("db-1"), fleet.mesh.build_view(fleet.get_id("db-1")));
    }
}

#[test]
fn prepared_change_conflicts_only_with_changes_to_what_it_read() {
    let mut fleet = Fleet::new_site();
    let [first, other_node, same_node, edit, outdated_edit] = [
        (1, make_retag_action("scanner-1", &["a"])),
        (2, make_retag_action("scanner-2", &["b"])),
        (3, make_retag_action("scanner-1", &["c"])),
        (4, make_text_action(&fleet, "{}")),
        (5, make_text_action(&fleet, "{ }")),
    ]
    .map(|(key, action)| prepare_action(&fleet, key, action));
    for (request, is_accepted) in [
        (first, true),
        (other_node, true),
        (same_node, false),
        (edit, true),
        (outdated_edit, false),
    ] {
        let expected = (!is_accepted).then_some(RefusalKind::Conflict);
        assert_eq!(fleet.propose(request.clone()).err().map(|it| it.kind), expected, "{request:?}");
    }
}

#[test]
fn aborting_a_queued_change_leaves_the_others_whole() {
    for (aborted_indexes, expected_port) in
        [(&[0][..], 3), (&[1], 3), (&[2], 2), (&[1, 2], 1), (&[2, 0, 1], 443)]
    {
        let mut fleet = build_blocked_site();
        let render = |port| render_policy(&[("tag:scanner", "tag:server", &format!("tcp:{port}"))]);
        let ids = [1, 2, 3].map(|port| fleet.submit(make_text_action(&fleet, &render(port))));
        let last = fleet.submit(Action::ApplyPolicy(PolicyRequest::default()));
        for &index in aborted_indexes {
            fleet.submit(Action::Abort(ids[index]));
            assert_eq!(
                fleet.mesh.find_policy_version(ids[index]).unwrap().state,
                VersionState::Aborted
            );
            assert!(
                roll_back(&mut fleet, ids[index]).unwrap_err().message.contains("never in force")
            );
        }
        assert_eq!(fleet.mesh.find_policy_version(last).unwrap().state, VersionState::Queued);
        fleet.bring_online("server-1");
        let expected = fleet.mesh.compile_policy(&render(expected_port), &[]).unwrap();
        assert_eq!(*fleet.mesh.get_current_policy(), expected);
        assert_eq!(fleet.mesh.get_policy_after(last).unwrap().text, expected.text);
        assert_eq!(fleet.mesh.find_policy_version(last).unwrap().state, VersionState::InForce);
    }
}

#[test]
fn rollback_restores_tags_also_of_a_replaced_node() {
    let mut fleet = Fleet::new(&["db-1", "floor-1", "staff-1"]);
    let first = fleet.apply_grants(&[("tag:staff", "db-1", "tcp:1"), ("floor-1", "db-1", "tcp:2")]);
    let mut request = fleet.make_policy_request(&[("tag:finance", "db-1", "tcp:1")]);
    request.retags = vec![make_retag("floor-1", &["staff"]), make_retag("staff-1", &["finance"])];
    fleet.submit(Action::ApplyPolicy(request));
    fleet.submit(make_retag_action("floor-1", &["staff", "spare"]));
    let token = fleet.create_token(TokenScope::Replace { name: "floor-1".into() });
    fleet.enroll_with("floor-1", token).unwrap();

    roll_back(&mut fleet, first).unwrap();
    assert_eq!([list_clients(&fleet, 1), list_clients(&fleet, 2)], [["staff-1"], ["floor-1"]]);
}

#[test]
fn rollback_undoes_a_queued_retag() {
    let mut fleet = build_blocked_site();
    let first = fleet.submit(make_retag_action("scanner-2", &["a"]));
    fleet.submit(make_retag_action("scanner-2", &["b"]));
    fleet.submit(make_retag_action("scanner-1", &["b"]));
    roll_back(&mut fleet, first).unwrap();
    fleet.bring_online("server-1");
    assert_eq!(fleet.get_record("scanner-2").identity.tags, ["tag:a"]);
    assert_eq!(fleet.get_record("scanner-1").identity.tags, ["tag:scanner"]);
}

#[test]
fn literal_follows_its_node_after_another_took_the_address() {
    let mut fleet = Fleet::new(&["admin-1", "guest-1", "db-1"]);
    let first = fleet.apply_grants(&[("10.10.0.1", "db-1", "tcp:1")]);
    fleet.apply_grants(&[]);
    renumber_nodes(&mut fleet, "10.10.0.0/16", &[("admin-1", "10.10.0.50")]);
    renumber_nodes(&mut fleet, "10.10.0.0/16", &[("guest-1", "10.10.0.1")]);
    renumber_nodes(&mut fleet, "10.20.0.0/16", &[]);
    roll_back(&mut fleet, first).unwrap();
    assert_eq!(list_clients(&fleet, 1), ["admin-1"]);
}

#[test]
fn rollback_is_refused_if_a_literal_has_a_new_owner() {
    for literal in ["admin-1", "10.10.0.1"] {
        let mut fleet = Fleet::new(&["admin-1", "db-1"]);
        let first = fleet.apply_grants(&[(literal, "db-1", "tcp:1")]);
        fleet.apply_grants(&[]);
        fleet.submit(Action::Remove("admin-1".into()));
        let (identity, address) = (make_retag("admin-1", &["guest"]), "10.10.0.1".parse().ok());
        fleet.operate(Action::ImportInventory(vec![Reservation { identity, address }])).unwrap();
        let refusal = roll_back(&mut fleet, first).unwrap_err();
        assert!(
            refusal.message.contains("did not select the node that is now admin-1"),
            "{refusal}"
        );
    }
}

#[test]
fn rollback_is_refused_if_a_name_has_a_new_owner_although_its_rule_is_in_force() {
    let mut fleet = Fleet::new(&["admin-1", "db-1"]);
    let grant = ("admin-1", "db-1", "tcp:1");
    let first = fleet.apply_grants(&[grant]);
    fleet.apply_grants(&[]);
    fleet.submit(Action::Remove("admin-1".into()));
    fleet.enroll("admin-1").unwrap();
    let second = fleet.apply_grants(&[grant, ("admin-1", "db-1", "tcp:2")]);
    let refusal = roll_back(&mut fleet, first).unwrap_err();
    assert!(refusal.message.contains("did not select the node that is now admin-1"), "{refusal}");
    roll_back(&mut fleet, second).unwrap();
}

#[test]
fn earlier_version_keeps_its_addresses_when_its_cidr_cannot_follow() {
    let mut fleet = Fleet::new(&["admin-1", "db-1"]);
    let first = fleet.apply_grants(&[("10.10.0.0/24", "db-1", "tcp:1")]);
    fleet.apply_grants(&[("10.10.0.1", "db-1", "tcp:1")]);
    let renumber = renumber_nodes(&mut fleet, "10.20.0.0/16", &[("admin-1", "10.20.9.9")]);
    assert!(roll_back(&mut fleet, first).unwrap_err().message.contains("moves to 10.20.9.9"));
    let subject = fleet
        .mesh
        .get_policy_after(first)
        .unwrap()
        .get_subject(fleet.mesh.find_node("admin-1").unwrap());
    assert_eq!(subject.address.to_string(), "10.10.0.1");

    let entry = fleet.mesh.iter_policy_versions().next().unwrap();
    assert_eq!((entry.version.id, entry.state), (renumber, VersionState::InForce));
    assert!(fleet.mesh.get_policy_before(entry).text.contains("10.10.0.1"));
    assert!(fleet.mesh.get_policy_after(renumber).unwrap().text.contains("10.20.9.9"));
}

#[test]
fn history_forgets_its_oldest_versions_beyond_its_size_limit() {
    let mut fleet = Fleet::new(&[]);
    let render = |letter: char| format!("{{}} // {}", letter.to_string().repeat(4 << 20));
    let ids = Vec::from_iter(
        ('a'..='k').map(|letter| fleet.submit(make_text_action(&fleet, &render(letter)))),
    );
    for id in [ChangeId(0), ids[0]] {
        assert_eq!(roll_back(&mut fleet, id).unwrap_err().kind, RefusalKind::NotFound);
    }
    for (entry, letter) in fleet.mesh.iter_policy_versions().zip(('a'..='j').rev()) {
        assert!(*fleet.mesh.get_policy_before(entry).text == render(letter));
    }
    roll_back(&mut fleet, ids[6]).unwrap();
}

#[test]
fn rollback_gives_a_cidr_only_to_nodes_that_it_has_selected() {
    let mut fleet = Fleet::new(&["admin-1", "db-1"]);
    let first = fleet.apply_grants(&[("10.10.0.0/28", "db-1", "tcp:1")]);
    let (identity, address) = (make_retag("admin-2", &["admin"]), "10.10.0.9".parse().ok());
    fleet.operate(Action::ImportInventory(vec![Reservation { identity, address }])).unwrap();
    let whole_range = fleet.apply_grants(&[("10.10.0.0/16", "db-1", "tcp:2")]);
    roll_back(&mut fleet, first).unwrap();
    assert_eq!(list_clients(&fleet, 1), ["admin-1", "admin-2", "db-1"]);

    fleet.apply_grants(&[]);
    fleet.enroll("truck-1").unwrap();
    let refusal = roll_back(&mut fleet, first).unwrap_err();
    assert!(
        refusal.message.contains("/28 did not select the node that is now truck-1"),
        "{refusal}"
    );
    roll_back(&mut fleet, whole_range).unwrap();
}

#[test]
fn policy_that_undoes_the_rewrite_of_a_literal_is_refused() {
    let mut fleet = Fleet::new(&["admin-1", "guest-1", "db-1"]);
    let grants = [("10.10.0.1", "db-1", "tcp:1"), ("10.10.0.2", "db-1", "tcp:2")];
    fleet.apply_grants(&grants);
    for step in [("admin-1", "10.10.0.50"), ("guest-1", "10.10.0.1"), ("admin-1", "10.10.0.2")] {
        renumber_nodes(&mut fleet, "10.10.0.0/16", &[step]);
    }
    let check = |grants: &[_]| {
        let policy = fleet.mesh.compile_policy(&render_policy(grants), &[]).unwrap();
        fleet.mesh.check_rewritten_literals(&policy)
    };
    let refusal = check(&grants).unwrap_err();
    assert!(
        refusal.message.ends_with("10.10.0.1/32 again, which now selects guest-1"),
        "{refusal}"
    );
    let swapped = [("10.10.0.2", "db-1", "tcp:1"), ("10.10.0.1", "db-1", "tcp:2")];
    check(&[swapped[0], swapped[1], ("10.10.0.1", "db-1", "tcp:3")]).unwrap();
    check(&[("10.10.0.2", "db-1", "tcp:4"), swapped[1]]).unwrap();
    check(&[("10.10.0.2", "db-1", "tcp:4"), ("10.10.0.1", "db-1", "tcp:5")]).unwrap();
}

#[test]
fn tested_policy_conflicts_with_a_concurrent_retag_or_rename_in_either_order() {
    let text = r#"{"tests": [{"src": "scanner-1", "deny": ["tag:server:22"]}]}"#;
    let rename = Action::RenameNode { name: "scanner-1".into(), new_name: "dock-1".into() };
    for other in [make_retag_action("scanner-1", &["admin"]), rename] {
        for first_index in [0, 1] {
            let mut fleet = Fleet::new_site();
            let policy = Action::ApplyPolicy(fleet.mesh.plan_policy(text, Vec::new()).unwrap().0);
            let requests =
                [(1, policy), (2, other.clone())].map(|(key, it)| prepare_action(&fleet, key, it));
            fleet.propose(requests[first_index].clone()).unwrap();
            let result = fleet.propose(requests[1 - first_index].clone());
            assert_eq!(result.map_err(|it| it.kind), Err(RefusalKind::Conflict), "{other:?}");
        }
    }
}

#[test]
fn rollback_is_refused_if_a_literal_gets_a_new_owner_after_the_plan() {
    for (address, is_accepted) in [("10.10.0.9", false), ("10.10.0.8", true)] {
        let mut fleet = Fleet::new(&["db-1"]);
        let first = fleet.apply_grants(&[("10.10.0.9", "db-1", "tcp:1")]);
        fleet.apply_grants(&[]);
        let rollback = Action::ApplyPolicy(fleet.mesh.plan_rollback(first).unwrap().0);
        let request = prepare_action(&fleet, 1, rollback);
        let (identity, address) = (make_retag("guest-1", &["guest"]), address.parse().ok());
        fleet.operate(Action::ImportInventory(vec![Reservation { identity, address }])).unwrap();
        assert_eq!(fleet.propose(request).is_ok(), is_accepted, "address={address:?}");
    }
}

#[test]
fn started_and_queued_retags_count_toward_the_limit_on_pending_rules() {
    let users = Vec::from_iter((0..1000).map(|index| format!("user{index}@x"))).join("\", \"");
    let services = Vec::from_iter((1..=240).map(|it| format!("tcp:{}", 2 * it))).join("\", \"");
    for is_overlapping in [true, false] {
        let mut fleet = build_blocked_site();
        fleet.edit_settings(|settings| settings.is_overlapping = is_overlapping);
        fleet.apply_grants(&[(&users, "tag:hub", &services)]);
        let refusal = (0..20).find_map(|_| {
            let addition = fleet.operate(make_retag_action("scanner-1", &["hub"]));
            fleet.submit(make_retag_action("scanner-1", &["scanner"]));
            addition.err()
        });
        assert!(refusal.unwrap().message.contains("over the limit of 4000000"));
    }
}

#[test]
fn retagged_row_restricts_the_tokens_of_its_new_tags_to_imported_names() {
    let mut fleet = Fleet::new(&[]);
    let row = Reservation { identity: make_retag("db-1", &["typo"]), address: None };
    fleet.operate(Action::ImportInventory(vec![row])).unwrap();
    fleet.submit(make_retag_action("db-1", &["db"]));
    assert_eq!(["db-2", "db-1"].map(|name| fleet.enroll(name).is_ok()), [false, true]);
}

#[test]
fn aborted_texts_count_toward_a_limit_until_a_change_starts() {
    let mut fleet = build_blocked_site();
    let submit_text = |fleet: &mut Fleet, letter: char| {
        let text = format!("{{}} // {}", letter.to_string().repeat(7 << 20));
        fleet.operate(make_text_action(fleet, &text))
    };
    let refusal = ('a'..='l').find_map(|letter| {
        let result = submit_text(&mut fleet, letter);
        result.map(|id| fleet.submit(Action::Abort(id.unwrap()))).err()
    });
    assert!(refusal.unwrap().message.contains("over the limit of 64 MiB"));
    fleet.bring_online("server-1");
    for letter in ['y', 'z'] {
        submit_text(&mut fleet, letter).unwrap();
    }
}
