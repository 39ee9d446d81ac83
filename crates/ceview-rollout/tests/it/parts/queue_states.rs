//! Tests, limits and scopes hold in each state of the queues that a change can meet.

use ceview_model::{Selector, Service};

use super::*;

const WIDE_SQL: Grant = ("tag:app", "tag:db", "tcp:5432-5433");
const ACCEPT_SQL: &str = r#"{"tests": [{"src": "tag:app", "accept": ["tag:db:5432"]}]}"#;

/// Gives `part` the `grants`, and holds its queue with a removal between two offline nodes.
fn hold_part(fleet: &mut Fleet, part: &str, grants: &[Grant]) {
    if part != "main" {
        create_part(fleet, part, "*");
    }
    let names = [1, 2].map(|index| format!("{part}-{index}"));
    names.iter().for_each(|name| _ = fleet.enroll(name).unwrap());
    let tag = format!("tag:{part}");
    apply_part(fleet, part, &[grants, &[(&tag, &tag, "tcp:1")]].concat());
    fleet.run_for(2 * SECOND);
    names.iter().for_each(|name| fleet.take_offline(name));
    let id = apply_part(fleet, part, grants);
    assert_eq!(fleet.get_state(id), Enforced);
}

fn queue_grants(fleet: &mut Fleet, part: &str, grants: &[Grant]) -> ChangeId {
    let id = apply_part(fleet, part, grants);
    assert_eq!(fleet.get_state(id), Queued);
    id
}

fn prepare_retags(fleet: &mut Fleet, retags: &[(&str, &[&str])]) -> Result<Request, Refusal> {
    let retags = retags.iter().map(|&(name, tags)| {
        let tags = tags.iter().map(|&tag| tag.into()).collect();
        Identity { name: name.into(), tags, user: None, site: None }
    });
    let request = PolicyRequest { retags: retags.collect(), ..Default::default() };
    prepare_plan(fleet, "main", |_| Ok((request, vec![])))
}

fn plan_transition(fleet: &Fleet, part: &str, request: &Request) -> RuleTransition {
    let mesh = fleet.mesh.select_part(&parse_part(part)).unwrap();
    mesh.plan_transition(&request.action).unwrap().unwrap()
}

/// Returns the most pairs that `request` opens in one state.
fn count_opened_pairs(fleet: &Fleet, part: &str, request: &Request) -> u64 {
    let mut max_count = 0;
    plan_transition(fleet, part, request).compare_last_step(|versions| {
        let [old, new] = versions.map(|(_, identities)| fleet.mesh.list_subjects(identities));
        let diff = ceview_policy::diff_flows((versions[0].0, &old), (versions[1].0, &new));
        max_count = max_count.max(diff.opened.iter().map(|it| it.pair_count).sum());
    });
    max_count
}

/// Returns whether `request` ends a connection from `app-1` to the SQL port of `db-1`.
fn ends_sql(fleet: &Fleet, part: &str, request: &Request) -> bool {
    let ends = ["app-1", "db-1"].map(|name| fleet.mesh.find_node(name).unwrap());
    let accesses = [(ends, vec![Service { protocol: 6, first_port: 5432, last_port: 5432 }])];
    plan_transition(fleet, part, request).find_denials(&accesses)[0].is_some()
}

fn prepare_grant(fleet: &mut Fleet, source: &str) -> Request {
    let request = AccessRequest {
        source: Selector::Tag(source.into()),
        destination: Selector::Tag("tag:db".into()),
        services: Mesh::parse_grant_services(&["5432".into()]).unwrap(),
        duration: 3600 * SECOND,
        part: PartName::MAIN,
        basis: None,
    };
    fleet.counter += 1;
    let request = Request::new(fleet.counter, "test", Action::GrantAccess(request.into()));
    fleet.mesh.prepare_request(request).unwrap()
}

#[test]
fn a_rule_or_a_grant_opens_the_flows_of_an_intermediate_queued_retag() {
    let mut fleet = build_fleet();
    hold_part(&mut fleet, "main", &[]);
    let text = render_policy(&[SQL, ("tag:admin", "tag:db", "tcp:5432")]);
    for expected_count in [0, 1] {
        let request = prepare_text(&mut fleet, "data", &text).unwrap();
        assert_eq!(count_opened_pairs(&fleet, "data", &request), expected_count);
        let grant = prepare_grant(&mut fleet, "tag:admin");
        assert_eq!(count_opened_pairs(&fleet, "main", &grant), expected_count);
        ["tag:admin", "tag:spare"].iter().for_each(|tag| _ = retag_node(&mut fleet, "app-1", tag));
    }
}

#[test]
fn a_retag_opens_the_flows_of_a_queued_rule_of_another_part() {
    let mut fleet = build_fleet();
    hold_part(&mut fleet, "team", &[]);
    for expected_count in [0, 1] {
        let request = prepare_retags(&mut fleet, &[("app-1", &["tag:admin"])]).unwrap();
        assert_eq!(count_opened_pairs(&fleet, "main", &request), expected_count);
        queue_grants(&mut fleet, "team", &[("tag:admin", "tag:db", "tcp:1")]);
        queue_grants(&mut fleet, "team", &[]);
    }
}

#[test]
fn the_tests_of_a_part_run_with_each_set_of_tags_that_it_can_meet() {
    let text = r#"{"grants": [{"src": ["tag:admin"], "dst": ["tag:db"], "ip": ["tcp:1"]}],
                   "tests": [{"src": "app-1", "deny": ["tag:db:1"]}]}"#;
    for is_in_force in [true, false] {
        let mut fleet = build_fleet();
        is_in_force.then(|| retag_node(&mut fleet, "app-1", "tag:admin"));
        hold_part(&mut fleet, "main", &[]);
        let [id, _] = ["tag:admin", "tag:spare"].map(|tag| retag_node(&mut fleet, "app-1", tag));
        let expected =
            if is_in_force { "the tags in force".into() } else { format!("queued change {id}") };
        assert_refused(prepare_text(&mut fleet, "data", text), &expected);
        fleet.bring_online("main-1");
        prepare_text(&mut fleet, "data", text).unwrap();
    }
}

#[test]
fn a_removal_ends_a_flow_that_every_other_part_can_lose() {
    let mut fleet = build_fleet();
    for part in ["main", "north", "south"] {
        hold_part(&mut fleet, part, &[SQL]);
    }
    // No state in which the parts have the same queue position lacks the flow.
    for (part, versions) in [
        ("north", &[&[][..], &[SQL]][..]),
        ("south", &[&[WIDE_SQL], &[], &[SQL]]),
        ("main", &[&[WIDE_SQL], &[("*", "tag:db", "tcp:5432")], &[]]),
    ] {
        for grants in versions {
            let request = prepare_text(&mut fleet, "data", "{}").unwrap();
            assert!(!ends_sql(&fleet, "data", &request), "{part} {grants:?}");
            queue_grants(&mut fleet, part, grants);
        }
    }
    let request = prepare_text(&mut fleet, "data", "{}").unwrap();
    assert!(ends_sql(&fleet, "data", &request));
}

#[test]
fn a_change_is_not_charged_for_the_flows_that_another_part_ends() {
    let mut fleet = build_fleet();
    hold_part(&mut fleet, "main", &[]);
    apply_part(&mut fleet, "data", &[SQL, ("tag:app", "tag:db", "tcp:5000-6000")]);
    retag_node(&mut fleet, "app-1", "tag:spare");
    let request = prepare_text(&mut fleet, "data", &render_policy(&[SQL])).unwrap();
    assert!(!ends_sql(&fleet, "data", &request));
}

#[test]
fn the_revocation_of_a_grant_ends_a_flow_whose_rule_has_a_queued_removal() {
    let mut fleet = build_fleet();
    hold_part(&mut fleet, "team", &[SQL]);
    apply_part(&mut fleet, "data", &[]);
    let grant = prepare_grant(&mut fleet, "tag:app");
    let revocation =
        Request::new(0, "test", Action::RevokeAccess(submit_prepared(&mut fleet, grant)));
    assert!(!ends_sql(&fleet, "main", &revocation));
    queue_grants(&mut fleet, "team", &[]);
    assert!(ends_sql(&fleet, "main", &revocation));
}

#[test]
fn too_many_combinations_give_a_lower_bound() {
    let mut fleet = build_fleet();
    for index in 0..7 {
        let part = format!("team{index}");
        hold_part(&mut fleet, &part, &[SQL]);
        queue_grants(&mut fleet, &part, &[]);
        let request = prepare_text(&mut fleet, "data", "{}").unwrap();
        assert_eq!(plan_transition(&fleet, "data", &request).has_every_state(), index < 6);
        assert!(ends_sql(&fleet, "data", &request));
    }
    apply_main_text(&mut fleet, ACCEPT_SQL);
    assert_refused(prepare_text(&mut fleet, "data", "{}"), "expected accept");
}

#[test]
fn an_accept_test_that_fails_for_one_pair_still_binds_the_others() {
    let mut fleet = build_fleet();
    create_part(&mut fleet, "team", "*");
    apply_part(
        &mut fleet,
        "team",
        &[("app-1", "db-1", "tcp:5432"), ("app-1", "tag:x", "tcp:5432")],
    );
    apply_main_text(&mut fleet, ACCEPT_SQL);
    apply_part(&mut fleet, "data", &[]);
    ["app-2", "db-2"].iter().for_each(|name| _ = fleet.enroll(name).unwrap());
    assert_refused(prepare_text(&mut fleet, "team", "{}"), "(node app-1) to tag:db (node db-1)");
    apply_part(&mut fleet, "team", &[("app-1", "db-1", "tcp:5432")]);
}

#[test]
fn an_accept_test_holds_through_a_queued_edit_that_keeps_its_flow() {
    for edited in [WIDE_SQL, ("*", "tag:db", "tcp:5432"), ("app-1", "*", "tcp:5432")] {
        let mut fleet = build_fleet();
        hold_part(&mut fleet, "team", &[SQL]);
        apply_part(&mut fleet, "data", &[]);
        apply_main_text(&mut fleet, ACCEPT_SQL);
        queue_grants(&mut fleet, "team", &[edited]);
        apply_main_text(&mut fleet, &format!("{ACCEPT_SQL} // edited"));
        assert_refused(prepare_text(&mut fleet, "team", "{}"), "expected accept");
    }
}

#[test]
fn a_test_of_a_part_that_fails_already_refuses_a_retag_for_which_it_fails() {
    let mut fleet = build_fleet();
    let text = r#"{"grants": [{"src": ["app-1"], "dst": ["tag:db"], "ip": ["tcp:1"]}],
                   "tests": [{"src": "tag:app", "accept": ["tag:db:1"]}]}"#;
    let request = prepare_text(&mut fleet, "data", text).unwrap();
    submit_prepared(&mut fleet, request);
    fleet.enroll("app-2").unwrap();
    let harmless = ("app-1", &["tag:app", "tag:spare"][..]);
    prepare_retags(&mut fleet, &[harmless]).unwrap();
    let result = prepare_retags(&mut fleet, &[harmless, ("scanner-1", &["tag:app"])]);
    assert_refused(result, "(node scanner-1)");
}

#[test]
fn a_bound_request_commits_only_on_the_state_that_its_guard_saw() {
    for is_grant in [false, true] {
        let mut fleet = build_fleet();
        let (basis, unbound) =
            (fleet.mesh.get_rule_basis(), prepare_text(&mut fleet, "data", "{}"));
        let request = fleet.mesh.bind_to_basis(unbound.unwrap(), basis).unwrap();
        let concurrent = match is_grant {
            true => prepare_grant(&mut fleet, "tag:app"),
            false => prepare_text(&mut fleet, "site", "{}").unwrap(),
        };
        submit_prepared(&mut fleet, concurrent);
        assert_eq!(fleet.propose(request.clone()), Err(Refusal::from_changed_state()));
        assert!(fleet.mesh.is_outdated(&request));
        assert!(fleet.mesh.bind_to_basis(request.clone(), basis).is_none());

        let request = fleet.mesh.bind_to_basis(request, fleet.mesh.get_rule_basis()).unwrap();
        fleet.enroll("app-2").unwrap();
        fleet.propose(request).unwrap();
    }
}

#[test]
fn a_request_needs_the_scopes_of_the_queued_changes_that_it_starts() {
    let mut fleet = build_fleet();
    hold_part(&mut fleet, "main", &[]);
    let ids = [queue_grants(&mut fleet, "main", &[SQL]), retag_node(&mut fleet, "app-1", "tag:a")];
    let all = [WriteScope::PolicyPart(PartName::MAIN), WriteScope::Nodes];
    let apply = |is_overlapping, part| {
        let part = parse_part(part);
        Action::ApplyPolicy(PolicyRequest { is_overlapping, part, ..Default::default() })
    };
    for (action, expected) in [
        (apply(false, "main"), &all[..0]),
        (apply(true, "data"), &all[..0]),
        (apply(true, "main"), &all),
        (Action::StartChange(ids[0]), &all[..1]),
        (Action::StartChange(ids[1]), &all),
    ] {
        assert_eq!(fleet.mesh.list_scopes_of_released_changes(&action), expected, "{action:?}");
    }
}

#[test]
fn a_repeated_retag_is_open_while_another_part_holds_the_first() {
    for is_queued in [false, true] {
        let mut fleet = build_isolated_site();
        is_queued.then(|| hold_part(&mut fleet, "main", &[]));
        retag_node(&mut fleet, "scanner-1", "tag:quarantine");
        let unrelated = apply_part(&mut fleet, "main", &[SQL]);
        let prepare_repeat = |fleet: &mut Fleet| {
            let request = prepare_retags(fleet, &[("scanner-1", &["tag:quarantine"])]).unwrap();
            let Action::ApplyPolicy(change) = &request.action else { unreachable!() };
            (fleet.mesh.find_identical_change(change, "test"), request)
        };
        let (identical_id, request) = prepare_repeat(&mut fleet);
        assert_eq!(identical_id, None);
        let repeated = submit_prepared(&mut fleet, request);
        is_queued.then(|| fleet.bring_online("main-1"));
        fleet.run_for(SECOND);
        assert_eq!([unrelated, repeated].map(|id| fleet.get_state(id)), [Complete, Enforced]);
        assert_eq!(prepare_repeat(&mut fleet).0, Some(repeated));
        fleet.bring_online("server-1");
        assert_eq!(fleet.get_state(repeated), Complete);
    }
}

fn rename_node(fleet: &mut Fleet, name: &str, new_name: &str) {
    fleet.submit(Action::RenameNode { name: name.into(), new_name: new_name.into() });
}

#[test]
fn the_rollback_of_a_part_gives_no_rule_to_the_next_owner_of_a_name() {
    let mut fleet = build_fleet();
    let id = apply_part(&mut fleet, "data", &[("app-1", "tag:db", "tcp:1")]);
    apply_part(&mut fleet, "data", &[]);
    rename_node(&mut fleet, "app-1", "app-old");
    rename_node(&mut fleet, "scanner-1", "app-1");
    let result = prepare_plan(&mut fleet, "data", |mesh| mesh.plan_rollback(id));
    assert_refused(result, "did not select the node that is now app-1");
    rename_node(&mut fleet, "app-1", "scanner-1");
    rename_node(&mut fleet, "app-old", "app-1");
    roll_back_part(&mut fleet, "data", id);
}

#[test]
fn a_rename_is_refused_if_a_queued_test_of_a_part_names_the_node() {
    let mut fleet = build_fleet();
    hold_part(&mut fleet, "team", &[]);
    let text = r#"{"tests": [{"src": "app-1", "deny": ["tag:db:1"]}]}"#;
    let request = prepare_text(&mut fleet, "team", text).unwrap();
    submit_prepared(&mut fleet, request);
    queue_grants(&mut fleet, "team", &[]);
    assert_refused(fleet.mesh.check_tests_after_rename("app-1", "app-2"), "part team would fail");
    fleet.mesh.check_tests_after_rename("db-1", "db-2").unwrap();
}

#[test]
fn an_abort_is_refused_while_a_later_change_of_another_operator_keeps_its_edit() {
    let mut fleet = build_fleet();
    hold_part(&mut fleet, "team", &[SSH]);
    let [addition, removal, undone, last] = [&[SSH, SQL][..], &[SQL], &[SQL, WEB], &[SQL]]
        .map(|grants| queue_grants(&mut fleet, "team", grants));
    let check = |id, actor| fleet.mesh.check_inherited_edits(id, actor);
    assert_refused(check(addition, "other"), "keeps its addition of tag:app -> tag:db");
    assert_refused(check(removal, "other"), "keeps its removal of tag:scanner -> tag:server");
    assert!(check(addition, "test").unwrap().unwrap().contains(&format!("change {removal} by")));
    assert_eq!([undone, last].map(|id| check(id, "other")), [Ok(None), Ok(None)]);
}

#[test]
fn a_version_replaces_what_preceded_the_changes_that_it_skipped() {
    let mut fleet = build_isolated_site();
    let [removal, oldest, newer, started] =
        [&[WEB][..], &[], &[WEB], &[SSH, WEB]].map(|grants| apply_part(&mut fleet, "site", grants));
    let mesh = fleet.mesh.select_part(&parse_part("site")).unwrap();
    let find_skipped =
        |id| Some(mesh.find_oldest_skipped(mesh.find_policy_version(id).unwrap())?.version.id);
    assert_eq!([removal, newer, started].map(find_skipped), [None, None, Some(oldest)]);
}

#[test]
fn a_retag_that_skips_a_queued_change_waits_for_a_part_that_replaces_its_held_removal() {
    let mut fleet = build_isolated_site();
    fleet.enroll("server-2").unwrap();
    hold_part(&mut fleet, "main", &[]);
    apply_part(&mut fleet, "site", &[WEB]);
    queue_grants(&mut fleet, "main", &[SQL]);
    let retags = vec![Identity {
        name: "server-2".into(),
        tags: vec!["tag:a".into()],
        ..Identity::default()
    }];
    let text = render_policy(&[("tag:main", "tag:main", "tcp:1")]);
    let request = prepare_plan(&mut fleet, "main", |mesh| mesh.plan_policy(&text, retags)).unwrap();
    let retag = submit_prepared(&mut fleet, request);
    let removal = apply_part(&mut fleet, "site", &[SSH]);
    assert_eq!([removal, retag].map(|id| fleet.get_state(id)), [Enforced, Queued]);
    fleet.bring_online("server-1");
    assert_eq!(fleet.get_state(retag), Complete);
}

/// Lets `app-1` reach the SQL port of `destination` by an access grant of the part `data` alone.
fn build_granted_fleet(destination: &str) -> Fleet {
    let mut fleet = build_fleet();
    apply_part(&mut fleet, "data", &[]);
    let Action::GrantAccess(mut grant) = prepare_grant(&mut fleet, "tag:app").action else {
        unreachable!()
    };
    grant.destination = fleet.mesh.parse_grant_destination(destination).unwrap();
    grant.part = parse_part("data");
    fleet.submit(Action::GrantAccess(grant));
    fleet.run_for(2 * SECOND);
    fleet
}

#[test]
fn a_retag_opens_the_flows_of_a_grant_and_ends_those_of_a_grant_that_it_revokes() {
    let mut fleet = build_granted_fleet("db-1");
    let request = prepare_retags(&mut fleet, &[("scanner-1", &["tag:app"])]).unwrap();
    assert_eq!(count_opened_pairs(&fleet, "main", &request), 1);
    for (tags, is_ended) in [(&["tag:db", "tag:spare"][..], false), (&["tag:spare"], true)] {
        let request = prepare_retags(&mut fleet, &[("db-1", tags)]).unwrap();
        assert_eq!(ends_sql(&fleet, "main", &request), is_ended);
    }
}

#[test]
fn a_retag_and_its_successor_are_open_while_a_grant_that_it_took_away_can_be_used() {
    for destination in ["db-1", "tag:db"] {
        let mut fleet = build_granted_fleet(destination);
        ["app-1", "db-1"].iter().for_each(|name| fleet.take_offline(name));
        let ids = ["tag:spare", "tag:quarantine"].map(|tag| retag_node(&mut fleet, "db-1", tag));
        assert_eq!(ids.map(|id| fleet.get_state(id)), [Enforced; 2], "{destination}");
        assert_eq!(ids.map(|id| fleet.mesh.get_progress(id).open_flows.len()), [1; 2]);
        let unrelated = apply_part(&mut fleet, "main", &[SSH]);
        assert_eq!(fleet.get_state(unrelated), Complete);
        let request = prepare_retags(&mut fleet, &[("db-1", &["tag:quarantine"])]).unwrap();
        let Action::ApplyPolicy(repeat) = &request.action else { unreachable!() };
        assert_eq!(fleet.mesh.find_identical_change(repeat, "test"), None);
        fleet.bring_online("db-1");
        fleet.run_for(SECOND);
        assert_eq!(ids.map(|id| fleet.get_state(id)), [Complete; 2]);
    }
}

/// Returns how many groups of flows the version `id` of `part` opened and closed.
fn count_version_flows(fleet: &Fleet, part: &str, id: ChangeId) -> [usize; 2] {
    let mesh = fleet.mesh.select_part(&parse_part(part)).unwrap();
    let old = mesh.get_policy_before(mesh.find_policy_version(id).unwrap());
    let (new, nodes) = (mesh.get_policy_after(id).unwrap(), Vec::from_iter(mesh.iter_nodes()));
    let diff = mesh.diff_version_flows([&old, &new], id, &nodes).unwrap();
    assert!(!diff.is_incomplete);
    [diff.opened.len(), diff.closed.len()]
}

#[test]
fn the_flows_of_a_version_are_those_of_the_union_at_its_time() {
    let mut fleet = build_fleet();
    let address = fleet.get_record("app-1").addresses.target().to_string();
    apply_part(&mut fleet, "data", &[]);
    let versions = [
        ("main", apply_part(&mut fleet, "main", &[SQL]), [1, 0]),
        ("data", apply_part(&mut fleet, "data", &[(&address, "tag:db", "tcp:5432")]), [0, 0]),
        ("main", apply_part(&mut fleet, "main", &[]), [0, 0]),
        ("main", retag_node(&mut fleet, "server-1", "tag:db"), [1, 1]),
        ("data", apply_part(&mut fleet, "data", &[]), [0, 1]),
    ];
    retag_node(&mut fleet, "app-1", "tag:spare");
    fleet.submit(Action::Renumber(RenumberRequest {
        range: "10.20.0.0/16".parse().unwrap(),
        explicit_addresses: [].into(),
        is_retire_manual: true,
        deadline: None,
        is_staged: false,
    }));
    for (part, id, expected) in versions {
        assert_eq!(count_version_flows(&fleet, part, id), expected, "change {id}");
    }
}

#[test]
fn the_diff_of_a_part_invents_no_flow_across_a_renumber_that_main_has_forgotten() {
    let mut fleet = build_fleet();
    let address = fleet.get_record("app-1").addresses.target().to_string();
    let old_id = apply_part(&mut fleet, "data", &[(&address, "tag:db", "tcp:5432")]);
    let renumber_id = fleet.submit(Action::Renumber(RenumberRequest {
        range: "10.20.0.0/16".parse().unwrap(),
        explicit_addresses: [].into(),
        is_retire_manual: false,
        deadline: None,
        is_staged: false,
    }));
    fleet.run_for(60 * SECOND);
    assert_eq!(fleet.get_state(renumber_id), Complete);
    let compute_diff = |fleet: &Fleet| {
        let mesh = fleet.mesh.select_part(&parse_part("data")).unwrap();
        let new_id = mesh.iter_policy_versions().next().unwrap().version.id;
        let [old, new] = [old_id, new_id].map(|id| mesh.get_policy_after(id).unwrap());
        mesh.diff_version_flows([&old, &new], new_id, &Vec::from_iter(mesh.iter_nodes())).unwrap()
    };
    let diff = compute_diff(&fleet);
    assert!(!diff.is_incomplete && diff.opened.is_empty());

    for letter in ["a", "b", "c", "d", "e", "f", "g"] {
        let text = format!("// {}\n", letter.repeat(960)).repeat(7000) + "{}";
        let request = prepare_plan(&mut fleet, "main", |mesh| mesh.plan_policy(&text, Vec::new()));
        submit_prepared(&mut fleet, request.unwrap());
    }
    assert!(fleet.mesh.find_policy_version(renumber_id).is_err(), "main has the renumber");
    let diff = compute_diff(&fleet);
    assert!(diff.is_incomplete || diff.opened.is_empty());
}

#[test]
fn the_removal_of_a_rule_ends_a_connection_that_a_grant_allows_for_a_time() {
    let mut fleet = build_granted_fleet("db-1");
    let prepare_removal = |fleet: &mut Fleet| {
        prepare_plan(fleet, "data", |mesh| mesh.plan_policy("{}", Vec::new())).unwrap()
    };
    for (grant, is_ended) in [(("tag:scanner", "tag:db", "tcp:5432"), false), (SQL, true)] {
        apply_part(&mut fleet, "data", &[grant]);
        let request = prepare_removal(&mut fleet);
        assert_eq!(ends_sql(&fleet, "data", &request), is_ended, "{grant:?}");
    }
}
