//! A rule change waits only while a flow can pass that neither its old nor its new rules allow (R9).

use std::time::Duration;

use ceview_model::control::Hello;
use ceview_model::{ChangeId, Identity};
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA};

const SECOND: Duration = Duration::from_secs(1);

/// Returns [`Fleet::new_site`] with `server-1` and `scanner-1` offline.
fn build_isolated_site() -> Fleet {
    let mut fleet = Fleet::new_site();
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet
}

fn build_request(fleet: &Fleet, ports: &[u16]) -> Action {
    let services = Vec::from_iter(ports.iter().map(|port| format!("tcp:{port}")));
    let grants = Vec::from_iter(services.iter().map(|it| ("tag:scanner", "tag:server", &**it)));
    Action::ApplyPolicy(fleet.make_policy_request(&grants))
}

fn allow_ports(fleet: &mut Fleet, ports: &[u16]) -> ChangeId {
    let id = fleet.submit(build_request(fleet, ports));
    fleet.run_for(SECOND);
    id
}

fn retag_scanner(fleet: &mut Fleet, tag: &str) -> ChangeId {
    let retags =
        vec![Identity { name: "scanner-1".into(), tags: vec![tag.into()], user: None, site: None }];
    let id = fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..Default::default() }));
    fleet.run_for(SECOND);
    id
}

fn list_open_services(fleet: &Fleet, id: ChangeId) -> Vec<String> {
    let flows = fleet.mesh.get_progress(id).open_flows;
    flows.iter().flat_map(|flow| flow.services.iter().map(ToString::to_string)).collect()
}

fn release_lease(fleet: &mut Fleet, name: &str) {
    let epoch = fleet.mesh.find_node(name).unwrap().lease.epoch;
    fleet.report(name, Report::ReleaseLease { epoch });
    fleet.take_offline(name);
}

#[test]
fn the_rollback_of_a_held_removal_starts_at_once_and_a_second_removal_holds_again() {
    let mut fleet = build_isolated_site();
    let removal = allow_ports(&mut fleet, &[443]);
    assert_eq!(fleet.get_state(removal), ChangeState::Enforced);
    let ids =
        [removal, allow_ports(&mut fleet, &[22, 443]), allow_ports(&mut fleet, &[22, 80, 443])];
    assert_eq!(ids.map(|id| fleet.get_state(id)), [ChangeState::Complete; 3]);

    let second_removal = allow_ports(&mut fleet, &[443]);
    assert_eq!(list_open_services(&fleet, second_removal), ["tcp:22"]);
    let next = allow_ports(&mut fleet, &[443, 444]);
    assert_eq!(fleet.get_state(next), ChangeState::Queued);
}

#[test]
fn a_partial_rollback_waits_and_names_only_the_flows_that_it_still_denies() {
    let mut fleet = build_isolated_site();
    let removal = allow_ports(&mut fleet, &[1]);
    let id = allow_ports(&mut fleet, &[22]);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::EarlierChange(removal)));
    assert_eq!(list_open_services(&fleet, id), ["tcp:443"]);
    assert_eq!(fleet.list_awaited(id), ["server-1", "scanner-1"]);
    fleet.bring_online("server-1");
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn the_rollback_of_a_retag_starts_at_once() {
    let mut fleet = build_isolated_site();
    let ids = ["tag:spare", "tag:scanner"].map(|tag| retag_scanner(&mut fleet, tag));
    assert_eq!(ids.map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
}

#[test]
fn a_rollback_of_more_port_ranges_than_are_stored_waits() {
    for (range_count, expected_state) in [(256, ChangeState::Complete), (257, ChangeState::Queued)]
    {
        let mut fleet = Fleet::new_site();
        let ports = Vec::from_iter((0..=range_count).map(|index| 1000 + 2 * index));
        allow_ports(&mut fleet, &ports);
        ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
        allow_ports(&mut fleet, &ports[..1]);
        // The last port is the one that a truncated list lacks.
        let id = allow_ports(&mut fleet, &ports[..257]);
        assert_eq!(fleet.get_state(id), expected_state, "range_count={range_count}");
    }
}

/// A known issue: a pair stores at most 256 of the port ranges that it has lost.
#[test]
#[should_panic(expected = "the whole rollback is queued")]
fn a_rollback_of_257_port_ranges_starts_at_once() {
    let mut fleet = Fleet::new_site();
    let ports = Vec::from_iter((0..=257).map(|index| 1000 + 2 * index));
    allow_ports(&mut fleet, &ports);
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    allow_ports(&mut fleet, &ports[..1]);
    let id = allow_ports(&mut fleet, &ports);
    assert_ne!(fleet.get_state(id), ChangeState::Queued, "the whole rollback is queued");
}

#[test]
fn a_rollback_behind_queued_changes_aborts_them() {
    let mut fleet = build_isolated_site();
    allow_ports(&mut fleet, &[443]);
    let queued = [&[443, 80][..], &[80]].map(|ports| allow_ports(&mut fleet, ports));
    assert_eq!(queued.map(|id| fleet.get_state(id)), [ChangeState::Queued; 2]);
    let rollback = allow_ports(&mut fleet, &[22, 443]);
    assert_eq!(fleet.get_state(rollback), ChangeState::Complete);
    for id in queued {
        let &Change { state, generation, enforced_unix_ms, .. } =
            fleet.mesh.get_change(id).unwrap();
        assert_eq!((state, generation, enforced_unix_ms), (ChangeState::Aborted, None, None));
    }
    assert_eq!(fleet.get_view("scanner-2").rules.as_slice().len(), 2);
}

fn get_skip(fleet: &Fleet, id: ChangeId) -> Option<(ChangeId, bool)> {
    fleet.mesh.get_change(id).unwrap().skip.map(|it| (it.successor_id, it.is_undone))
}

#[test]
fn a_skipped_change_says_whether_it_is_undone() {
    let mut fleet = build_isolated_site();
    let versions = [&[443][..], &[443, 80], &[443, 80, 81], &[80, 81], &[22, 80, 443]];
    let ids = versions.map(|ports| allow_ports(&mut fleet, ports));
    let [kept, undone] = [false, true].map(|is_undone| Some((ids[4], is_undone)));
    assert_eq!(ids.map(|id| get_skip(&fleet, id)), [None, kept, undone, undone, None]);
}

#[test]
fn a_rollback_names_the_queued_rules_and_tags_that_it_undoes() {
    let mut fleet = build_isolated_site();
    let removal = allow_ports(&mut fleet, &[443]);
    let (edit, retag) = (allow_ports(&mut fleet, &[443, 80]), retag_scanner(&mut fleet, "tag:a"));
    let warnings = [removal, edit, retag]
        .map(|id| fleet.mesh.describe_undone_changes(&fleet.mesh.plan_rollback(id).unwrap().0));
    let expected = [
        Some(format!("2 queued changes: change {edit} by test, change {retag} by test")),
        Some(format!("1 queued change: change {retag} by test")),
        None,
    ];
    assert_eq!(warnings, expected.map(|it| it.map(|it| format!("this rollback undoes {it}"))));
}

#[test]
fn a_partial_rollback_behind_queued_changes_starts_once_the_other_pair_returns() {
    let first_pair = ("tag:scanner", "tag:server", "tcp:22");
    let second_pair = ("tag:camera", "tag:recorder", "tcp:22");
    let unrelated = ("tag:a", "tag:b", "tcp:1");
    // Two more changes leave a queue that cannot start as a whole, because an older one retags.
    for has_later_changes in [false, true] {
        let names = ["server-1", "scanner-1", "camera-1", "recorder-1"];
        let mut fleet = Fleet::new(&names);
        fleet.apply_grants(&[first_pair, second_pair]);
        fleet.run_for(2 * SECOND);
        names.iter().for_each(|name| fleet.take_offline(name));
        let [_, skipped, rollback] =
            [&[][..], &[unrelated], &[unrelated, first_pair]].map(|it| fleet.apply_grants(it));
        if has_later_changes {
            ["tag:a", "tag:b"].iter().for_each(|tag| _ = retag_scanner(&mut fleet, tag));
        }
        fleet.run_for(SECOND);
        assert_eq!([skipped, rollback].map(|id| fleet.get_state(id)), [ChangeState::Queued; 2]);
        fleet.bring_online("camera-1");
        fleet.run_for(SECOND);
        let states = [skipped, rollback].map(|id| fleet.get_state(id));
        let expected = [ChangeState::Aborted, ChangeState::Complete];
        assert_eq!(states, expected, "has_later_changes={has_later_changes}");
        assert_eq!(get_skip(&fleet, skipped), Some((rollback, false)));
    }
}

#[test]
fn a_partial_rollback_starts_behind_many_others_and_after_an_abort() {
    for is_aborting in [false, true] {
        let cameras = Vec::from_iter((0..10).map(|index| format!("camera{index}-1")));
        let names = Vec::from_iter(cameras.iter().map(String::as_str).chain(["recorder-1"]));
        let tags = Vec::from_iter((0..10).map(|index| format!("tag:camera{index}")));
        let grants = Vec::from_iter(tags.iter().map(|tag| (&**tag, "tag:recorder", "tcp:22")));
        let mut fleet = Fleet::new(&names);
        fleet.apply_grants(&grants);
        fleet.run_for(2 * SECOND);
        names.iter().for_each(|name| fleet.take_offline(name));
        let [_, unrelated] =
            [&[][..], &[("tag:a", "tag:b", "tcp:1")]].map(|it| fleet.apply_grants(it));
        // Each restores all grants but one.
        let rollbacks =
            Vec::from_iter((0..10).map(|index| {
                fleet.apply_grants(&[&grants[..index], &grants[index + 1..]].concat())
            }));
        fleet.apply_grants(&[]);
        if is_aborting {
            fleet.submit(Action::Abort(unrelated));
        }
        fleet.run_for(3 * SECOND);
        assert_eq!(fleet.get_state(rollbacks[9]), ChangeState::Queued);
        fleet.bring_online("camera9-1");
        fleet.run_for(SECOND);
        assert_eq!(fleet.get_state(rollbacks[9]), ChangeState::Complete, "{is_aborting}");
    }
}

#[test]
fn a_change_skips_the_queue_if_it_allows_the_removed_flows_in_any_form() {
    let mut fleet = build_isolated_site();
    let [_, skipped] = [&[443][..], &[80]].map(|ports| allow_ports(&mut fleet, ports));
    let id = fleet.apply_grants(&[("scanner-1", "server-1", "tcp:20-30")]);
    assert_eq!(get_skip(&fleet, skipped), Some((id, true)));
    assert_eq!(list_open_services(&fleet, id), ["tcp:443"]);
}

#[test]
fn a_rule_that_an_offline_pair_never_received_holds_nothing() {
    let mut fleet = build_isolated_site();
    let ids = [&[22, 80, 443][..], &[22, 443]].map(|ports| allow_ports(&mut fleet, ports));
    assert_eq!(ids.map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
    allow_ports(&mut fleet, &[22, 80, 443]);
    let id = allow_ports(&mut fleet, &[443]);
    assert_eq!(list_open_services(&fleet, id), ["tcp:22"]);
}

/// A known issue: see `journal/queue-blockers.md`.
#[test]
#[should_panic(expected = "the next change is queued")]
fn a_rule_that_a_cut_off_pair_never_received_holds_nothing() {
    let mut fleet = build_isolated_site();
    fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: Some(SECOND) });
    fleet.run_for(30 * SECOND);
    assert!(matches!(fleet.get_node_state("scanner-1"), NodeState::CutOff(_)));
    allow_ports(&mut fleet, &[22, 80, 443]);
    allow_ports(&mut fleet, &[22, 443]);
    let next_id = allow_ports(&mut fleet, &[22, 443, 444]);
    assert_ne!(fleet.get_state(next_id), ChangeState::Queued, "the next change is queued");
}

#[test]
fn a_node_with_a_barrier_gets_no_generation_until_its_return_is_committed() {
    let mut fleet = build_isolated_site();
    let node_id = fleet.get_id("scanner-1");
    fleet.notices.clear();
    allow_ports(&mut fleet, &[22, 80, 443]);
    let first_notice = fleet.notices.iter().find(|it| it.0 == node_id).map(|it| &it.1);
    assert_eq!(first_notice, Some(&Notice::Readmit));

    let hello = Hello { head: Some(fleet.get_view("scanner-1").head), ..Hello::default() };
    let key = fleet.mesh.iter_identity_keys(node_id).next().unwrap();
    let request = AdmissionRequest::new(hello, key);
    assert!(matches!(request.admit(&fleet.mesh, REPLICA), Admission::Return(_)));
    fleet.report("scanner-1", Report::Return);
    assert!(matches!(request.admit(&fleet.mesh, REPLICA), Admission::Accept(..)));

    // The node may now have the rule, although no report says that it is online.
    let id = allow_ports(&mut fleet, &[22, 443]);
    assert_eq!(list_open_services(&fleet, id), ["tcp:80"]);
}

#[test]
fn a_restore_ends_every_barrier() {
    let mut fleet = build_isolated_site();
    allow_ports(&mut fleet, &[22, 80, 443]);
    fleet.freeze("scanner-2");
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let Action::ApplyPolicy(request) = build_request(&fleet, &[22, 443]) else { unreachable!() };
    let id = fleet.submit(Action::ApplyPolicy(PolicyRequest { is_overlapping: true, ..request }));
    assert_eq!(list_open_services(&fleet, id), ["tcp:80"; 2]);
}

#[test]
fn starting_a_queued_change_releases_those_before_it_and_none_after() {
    let mut fleet = build_isolated_site();
    let ids = [&[443][..], &[443, 1], &[443, 2], &[443, 3]].map(|it| allow_ports(&mut fleet, it));
    assert_eq!(fleet.submit(Action::StartChange(ids[2])), ids[2]);
    let is_queued = ids.map(|id| fleet.get_state(id) == ChangeState::Queued);
    assert_eq!(is_queued, [false, false, false, true]);
    let refusal = fleet.operate(Action::StartChange(ids[2])).unwrap_err();
    assert!(refusal.message.ends_with("is enforced, not queued"), "{refusal:?}");
}

#[test]
fn a_request_is_warned_exactly_if_it_will_hold_the_queue() {
    let mut fleet = build_isolated_site();
    allow_ports(&mut fleet, &[22, 80, 443]);
    for (ports, holds_queue) in
        [(&[22, 80, 81, 443][..], false), (&[22, 443], false), (&[443], true)]
    {
        let request = Request::new(0, "test", build_request(&fleet, ports));
        let action = fleet.mesh.prepare_request(request).unwrap().action;
        let warning = fleet.mesh.check_queue_hold(&action);
        assert_eq!(warning.is_some_and(|it| it.contains("scanner-1 -> server-1")), holds_queue);
        let id = allow_ports(&mut fleet, ports);
        assert_eq!(fleet.get_state(id) != ChangeState::Complete, holds_queue, "ports={ports:?}");
    }
}

#[test]
fn a_removal_between_cut_off_nodes_is_warned_of_while_they_have_leases() {
    for is_leased in [true, false] {
        let mut fleet = build_isolated_site();
        fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: Some(SECOND) });
        fleet.run_for(30 * SECOND);
        for name in ["server-1", "scanner-1"] {
            let state = fleet.mesh.find_node(name).unwrap().get_state(fleet.mesh.now());
            assert!(matches!(state, NodeState::CutOff(_)), "name={name} state={state:?}");
        }
        if !is_leased {
            fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
        }
        let request = Request::new(0, "test", build_request(&fleet, &[443]));
        let action = fleet.mesh.prepare_request(request).unwrap().action;
        let is_warned = fleet.mesh.check_queue_hold(&action).is_some();
        allow_ports(&mut fleet, &[443]);
        let next_id = allow_ports(&mut fleet, &[443, 444]);
        let is_queued = fleet.get_state(next_id) == ChangeState::Queued;
        assert_eq!([is_warned, is_queued], [is_leased; 2]);
    }
}

/// A known issue: see `journal/queue-blockers.md`.
#[test]
#[should_panic(expected = "the hold has no warning")]
fn a_removal_between_a_revoked_and_an_offline_node_is_warned_of() {
    let mut fleet = build_isolated_site();
    fleet.submit(Action::Revoke("scanner-1".into()));
    fleet.run_for(SECOND);
    let request = Request::new(0, "test", build_request(&fleet, &[443]));
    let action = fleet.mesh.prepare_request(request).unwrap().action;
    let is_warned = fleet.mesh.check_queue_hold(&action).is_some();
    allow_ports(&mut fleet, &[443]);
    let next_id = allow_ports(&mut fleet, &[443, 444]);
    assert_eq!(fleet.get_state(next_id), ChangeState::Queued);
    assert!(is_warned, "the hold has no warning");
}

#[test]
fn the_removal_of_a_rule_that_is_only_queued_is_not_warned_of() {
    for (ports, holds_queue) in [(&[22, 443][..], false), (&[22, 80], true)] {
        let mut fleet = build_isolated_site();
        allow_ports(&mut fleet, &[443]);
        allow_ports(&mut fleet, &[80, 443]);
        let Action::ApplyPolicy(request) = build_request(&fleet, ports) else { unreachable!() };
        let action = Action::ApplyPolicy(PolicyRequest { is_overlapping: true, ..request });
        let request = fleet.mesh.prepare_request(Request::new(0, "test", action.clone())).unwrap();
        assert_eq!(fleet.mesh.check_queue_hold(&request.action).is_some(), holds_queue);
        let id = fleet.submit(action);
        fleet.run_for(SECOND);
        assert_eq!(fleet.get_state(id) != ChangeState::Complete, holds_queue, "ports={ports:?}");
    }
}

#[test]
fn a_wait_for_suspected_disks_is_provisional_and_names_no_current_instance() {
    let mut fleet = Fleet::new_site();
    let tags = ["tag:scanner".into(), "tag:server".into()];
    fleet.edit_settings(|settings| settings.offline_start_tags = tags.into());
    ["server-1", "scanner-1", "scanner-2"].iter().for_each(|name| fleet.bring_online(name));
    let removal = fleet.submit(build_request(&fleet, &[443]));
    // This change affects none of the three nodes, so they do not acknowledge it.
    fleet.frozen.extend(fleet.views.keys());
    let grants = [("tag:scanner", "tag:server", "tcp:443"), ("tag:a", "tag:b", "tcp:1")];
    for id in [removal, fleet.apply_grants(&grants)] {
        assert!(fleet.mesh.is_provisional(fleet.mesh.get_change(id).unwrap()), "id={id}");
        let progress = fleet.mesh.get_progress(id);
        assert_eq!(Vec::from_iter(progress.open_flows.iter().map(|it| it.is_suspected)), [true; 2]);
        let waits = fleet.mesh.predict_waits(id, &progress);
        assert_eq!(Vec::from_iter(waits.iter().map(|it| it.is_for_earlier_instance)), [true; 3]);
    }

    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet.bring_online("scanner-2");
    let id = allow_ports(&mut fleet, &[1]);
    let change = fleet.mesh.get_change(id).unwrap();
    assert_eq!((change.state, fleet.mesh.is_provisional(change)), (ChangeState::Enforced, false));
}

#[test]
fn a_removal_waits_for_an_offline_peer_however_the_node_has_stopped() {
    type Prepare = fn(&mut Fleet);
    let test_cases: [(&str, Prepare); 5] = [
        ("stopped", |fleet| release_lease(fleet, "scanner-1")),
        ("silent", |fleet| fleet.take_offline("scanner-1")),
        ("confirmed down", |fleet| {
            fleet.take_offline("scanner-1");
            fleet.operate(Action::ConfirmDown("scanner-1".into())).unwrap();
        }),
        ("revoked", |fleet| {
            release_lease(fleet, "scanner-1");
            fleet.submit(Action::Revoke("scanner-1".into()));
        }),
        ("can start offline", |fleet| {
            fleet.edit_settings(|it| it.offline_start_tags = ["tag:scanner".into()].into());
            fleet.bring_online("scanner-1");
            release_lease(fleet, "scanner-1");
        }),
    ];
    for (name, prepare) in test_cases {
        for is_replaced in [false, true] {
            let mut fleet = Fleet::new_site();
            fleet.take_offline("server-1");
            prepare(&mut fleet);
            if is_replaced {
                let token_hash =
                    fleet.create_token(TokenScope::Replace { name: "scanner-1".into() });
                fleet.enroll_with("scanner-1", token_hash).unwrap();
            } else {
                fleet.submit(Action::Remove("scanner-1".into()));
            }
            let id = fleet.mesh.iter_changes().next_back().unwrap().id;
            assert_eq!(
                fleet.get_state(id),
                ChangeState::Enforced,
                "{name} is_replaced={is_replaced}"
            );
            let next = allow_ports(&mut fleet, &[22, 80, 443]);
            let has_flows = !fleet.mesh.get_progress(next).open_flows.is_empty();
            assert!(has_flows, "{name}");
            fleet.bring_online("server-1");
            fleet.run_for(Duration::from_secs(1));
            assert_eq!(fleet.get_state(id), ChangeState::Complete, "{name}");
        }
    }
}

#[test]
fn a_queued_change_stands_only_for_the_same_text_from_the_same_operator() {
    let find_identical = |fleet: &Fleet, actor: &str| {
        let request = Request::new(0, actor, build_request(fleet, &[1, 443]));
        let action = fleet.mesh.prepare_request(request).unwrap().action;
        let Action::ApplyPolicy(request) = action else { unreachable!() };
        fleet.mesh.find_identical_change(&request, actor)
    };
    let mut fleet = build_isolated_site();
    allow_ports(&mut fleet, &[443]);
    let id = allow_ports(&mut fleet, &[1, 443]);
    assert_eq!(["test", "other"].map(|actor| find_identical(&fleet, actor)), [Some(id), None]);
    retag_scanner(&mut fleet, "tag:spare");
    let id = allow_ports(&mut fleet, &[1, 443]);
    assert_eq!(find_identical(&fleet, "test"), None);
    fleet.bring_online("server-1");
    assert_eq!(find_identical(&fleet, "other"), Some(id));
    fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
    assert_eq!(find_identical(&fleet, "other"), None, "version 5 has no Action::RepeatChange");
}

#[test]
fn a_skipped_removal_is_undone_by_any_later_rule_that_allows_its_flow() {
    for (grant, is_undone) in [
        (("tag:scanner", "tag:server", "tcp:400-500"), true),
        (("scanner-2", "*", "tcp:443"), true),
        (("tag:scanner", "tag:server", "tcp:444"), false),
        (("server-1", "*", "tcp:443"), false),
    ] {
        let mut fleet = build_isolated_site();
        let [_, skipped] = [&[443][..], &[]].map(|ports| allow_ports(&mut fleet, ports));
        let id = fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:22"), grant]);
        assert_eq!(get_skip(&fleet, skipped), Some((id, is_undone)), "{grant:?}");
    }
}

#[test]
fn a_skipped_removal_is_undone_by_a_retag_that_brings_its_flow_under_another_rule() {
    for (tag, is_undone) in [("tag:admin", true), ("tag:spare", false)] {
        let [ssh, web] = ["tcp:22", "tcp:443"].map(|it| ("tag:scanner", "tag:server", it));
        let admin = ("tag:admin", "tag:server", "tcp:443");
        let mut fleet = build_isolated_site();
        fleet.apply_grants(&[web, admin]);
        let skipped = fleet.apply_grants(&[admin]);
        let mut identity = (*fleet.get_record("scanner-2").identity).clone();
        identity.tags = vec![tag.into(), "tag:scanner".into()];
        let request = fleet.make_policy_request(&[ssh, admin]);
        let id =
            fleet.submit(Action::ApplyPolicy(PolicyRequest { retags: vec![identity], ..request }));
        assert_eq!(get_skip(&fleet, skipped), Some((id, is_undone)), "{tag}");
    }
}

#[test]
fn the_first_rule_of_an_offline_pair_holds_nothing_unless_an_end_has_returned() {
    for has_returned in [false, true] {
        let mut fleet = Fleet::new(&["server-1", "scanner-1"]);
        ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
        allow_ports(&mut fleet, &[22]);
        fleet.run_for(2 * SECOND);
        assert!(fleet.mesh.are_peered(fleet.get_id("server-1"), fleet.get_id("scanner-1")));
        for name in ["server-1", "scanner-1"].iter().filter(|_| has_returned) {
            fleet.bring_online(name);
            fleet.take_offline(name);
        }
        let id = allow_ports(&mut fleet, &[]);
        assert_eq!(fleet.get_state(id) == ChangeState::Complete, !has_returned);
    }
}

#[test]
fn a_removal_from_version_5_is_undone_only_by_rules_that_allow_all_of_it() {
    let build_grants = |source, services: &'static [&'static str]| {
        Vec::from_iter(services.iter().map(|&it| (source, "tag:server", it)))
    };
    let ports = (1..=16).map(|it| 2 * it).chain([2000]).map(|port| format!("tcp:{port}"));
    let ports = Vec::from_iter(ports);
    let mut scattered = build_grants("scanner-1", &["tcp:1-100"]);
    scattered.extend(ports.iter().map(|it| ("tag:scanner", "tag:server", it.as_str())));
    for (removed, restored, expected_state) in [
        (build_grants("tag:scanner", &["tcp:22"]), None, ChangeState::Complete),
        (build_grants("tag:scanner", &["*", "udp:1-100"]), None, ChangeState::Complete),
        // Version 5 lists only the wide range, and omits port 2000.
        (scattered, Some(build_grants("tag:scanner", &["tcp:1-100"])), ChangeState::Queued),
    ] {
        let mut fleet = Fleet::new_site();
        let kept = build_grants("tag:scanner", &["tcp:443"]);
        fleet.apply_grants(&[&kept[..], &removed].concat());
        fleet.run_for(2 * SECOND);
        fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
        ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
        let removal = allow_ports(&mut fleet, &[443]);
        assert_eq!(fleet.get_state(removal), ChangeState::Enforced);
        fleet.operate(Action::UPGRADE_TO_LATEST).unwrap();
        let id = fleet.apply_grants(&[kept, restored.unwrap_or(removed.clone())].concat());
        fleet.run_for(SECOND);
        assert_eq!(fleet.get_state(id), expected_state, "removed={removed:?}");
    }
}

/// A known issue: see `journal/bugs/rollback-across-finalizing.md`.
#[test]
#[should_panic(expected = "the whole rollback is queued")]
fn a_rollback_of_17_ports_from_version_5_starts_at_once() {
    let mut fleet = Fleet::new_site();
    let ports = Vec::from_iter((0..=17).map(|index| 1000 + 2 * index));
    allow_ports(&mut fleet, &ports);
    fleet.run_for(2 * SECOND);
    fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    allow_ports(&mut fleet, &ports[..1]);
    fleet.operate(Action::UPGRADE_TO_LATEST).unwrap();
    let id = allow_ports(&mut fleet, &ports);
    fleet.run_for(SECOND);
    assert_ne!(fleet.get_state(id), ChangeState::Queued, "the whole rollback is queued");
}
