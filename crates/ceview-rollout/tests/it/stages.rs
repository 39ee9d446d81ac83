//! Staged and unconfirmed rule changes (R38). The fleet compares each view with its projection.

use std::time::Duration;

use ceview_model::{ChangeId, Identity, TCP};
use ceview_rollout::ChangeState::{Aborted, Complete, Enforced, Queued};
use ceview_rollout::*;

use crate::fleet::{Fleet, render_policy};

type Grant<'a> = (&'a str, &'a str, &'a str);

const SECOND: Duration = Duration::from_secs(1);
const SSH: Grant = ("tag:scanner", "tag:server", "tcp:22");
const WEB: Grant = ("tag:scanner", "tag:server", "tcp:443");
const STAGED: Staging = Staging { is_staged: true, revert_after: None };
const UNCONFIRMED: Staging =
    Staging { is_staged: false, revert_after: Some(Duration::from_secs(5)) };

fn start_fleet() -> Fleet {
    let mut fleet = Fleet::new(&["server-1", "server-2", "scanner-1"]);
    fleet.apply_grants(&[SSH]);
    fleet.run_for(2 * SECOND);
    fleet
}

fn submit_grants(
    fleet: &mut Fleet,
    part: &str,
    grants: &[Grant],
    staging: Staging,
) -> Result<ChangeId, Refusal> {
    fleet.counter += 1;
    let mesh = fleet.mesh.select_part(&PartName::parse(part)?)?;
    let request =
        PolicyRequest { staging, ..mesh.plan_policy(&render_policy(grants), Vec::new())?.0 };
    let request =
        mesh.prepare_request(Request::new(fleet.counter, "test", Action::ApplyPolicy(request)))?;
    Ok(fleet.propose(request)?.unwrap())
}

fn create_part(fleet: &mut Fleet, name: &str) {
    let (name, destinations) = (PartName::parse(name).unwrap(), vec![ceview_model::Selector::Any]);
    fleet.operate(Action::CreatePart { name, destinations }).unwrap();
}

fn build_advance(id: ChangeId, name: &str) -> Action {
    let selection = if name == "*" { NodeSelection::All } else { NodeSelection::Node(name.into()) };
    Action::Advance { id, selection }
}

fn build_retag(name: &str, tag: &str, is_overlapping: bool) -> Action {
    let mut identity = Identity { name: name.into(), ..Identity::default() };
    identity.tags.push(tag.into());
    Action::ApplyPolicy(PolicyRequest {
        retags: vec![identity],
        is_overlapping,
        ..Default::default()
    })
}

/// Lists those of the ports 22 and 443 that the filters of both nodes pass.
fn list_open_ports(fleet: &Fleet, source: &str, destination: &str) -> Vec<u16> {
    let [from, to] = [source, destination].map(|name| fleet.get_record(name).as_subject());
    let is_open = |&port: &u16| {
        [source, destination]
            .iter()
            .all(|end| fleet.get_view(end).rules.allows(from, to, TCP, port))
    };
    [22, 443].into_iter().filter(is_open).collect()
}

fn list_server_ports(fleet: &Fleet) -> [Vec<u16>; 2] {
    ["server-1", "server-2"].map(|name| list_open_ports(fleet, "scanner-1", name))
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, Refusal>, expected_message: &str) {
    let message = result.unwrap_err().message;
    assert!(message.contains(expected_message), "{message}");
}

#[test]
fn a_flow_follows_the_version_of_its_destination() {
    let mut fleet = start_fleet();
    let id = submit_grants(&mut fleet, "main", &[WEB], STAGED).unwrap();
    assert_eq!((list_server_ports(&fleet), fleet.get_state(id)), ([vec![22], vec![22]], Enforced));
    let sequence = fleet.mesh.last_event_sequence();
    fleet.submit(build_advance(id, "server-1"));
    assert_eq!(list_server_ports(&fleet), [[443], [22]]);
    let last_event = fleet.mesh.iter_events_after(sequence).last().map(|it| it.kind.clone());
    assert_eq!(last_event, Some(EventKind::ChangeState(Enforced)), "no event ends a long poll");
    assert_eq!(fleet.mesh.get_change(id).unwrap().audience_count, 1);

    fleet.enroll("server-3").unwrap();
    let token = fleet.create_token(TokenScope::Replace { name: "server-1".into() });
    fleet.enroll_with("server-1", token).unwrap();
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    assert_eq!(list_server_ports(&fleet), [[443], [22]]);
    assert_eq!(list_open_ports(&fleet, "scanner-1", "server-3"), [22]);

    fleet.submit(Action::Revert { id, selection: NodeSelection::Tag("tag:server".into()) });
    assert_eq!(list_server_ports(&fleet), [[22], [22]]);
    fleet.submit(build_advance(id, "*"));
    assert_eq!(
        (list_server_ports(&fleet), fleet.get_state(id)),
        ([vec![443], vec![443]], Complete)
    );
    assert_eq!(fleet.get_view("scanner-1").rules.as_slice().len(), 1);
}

#[test]
fn a_node_at_both_ends_of_a_rule_reaches_destinations_of_either_version() {
    let mut fleet = start_fleet();
    fleet.apply_grants(&[("*", "tag:server", "tcp:22")]);
    let id = submit_grants(&mut fleet, "main", &[("*", "tag:server", "tcp:443")], STAGED).unwrap();
    fleet.submit(build_advance(id, "server-1"));
    assert_eq!(list_open_ports(&fleet, "server-2", "server-1"), [443]);
    assert_eq!(list_open_ports(&fleet, "server-1", "server-2"), [22]);
    fleet.submit(Action::Abort(id));
    assert_eq!(
        (list_open_ports(&fleet, "server-2", "server-1"), fleet.get_state(id)),
        (vec![22], Aborted)
    );
}

#[test]
fn an_unconfirmed_change_is_undone_although_its_nodes_are_offline() {
    let mut fleet = start_fleet();
    let text = fleet.mesh.get_saved_policy().1.text.clone();
    let id = submit_grants(&mut fleet, "main", &[WEB], UNCONFIRMED).unwrap();
    ["scanner-1", "server-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet.run_for(4 * SECOND);
    assert_eq!(
        (list_server_ports(&fleet), fleet.get_state(id)),
        ([vec![443], vec![443]], Enforced)
    );
    fleet.run_for(2 * SECOND);
    assert_eq!(fleet.mesh.get_saved_policy().1.text, text);
    assert_refused(fleet.operate(Action::Confirm(id)), "not confirmed in time");

    // The offline pair still has the new rules, so a third version waits.
    assert_eq!(fleet.mesh.get_progress(id).open_flows.len(), 1);
    let later = fleet.apply_grants(&[]);
    assert_eq!(fleet.get_state(later), Queued);
    fleet.bring_online("server-1");
    assert_eq!([id, later].map(|it| fleet.get_state(it)), [Aborted, Complete]);
}

#[test]
fn a_confirmation_cancels_the_abort_and_keeps_a_stage() {
    let mut fleet = start_fleet();
    let id = submit_grants(&mut fleet, "main", &[WEB], UNCONFIRMED).unwrap();
    (0..2).for_each(|_| _ = fleet.submit(Action::Confirm(id)));
    let staging = Staging { is_staged: true, ..UNCONFIRMED };
    let staged = submit_grants(&mut fleet, "main", &[SSH], staging).unwrap();
    fleet.submit(build_advance(staged, "server-2"));
    fleet.submit(Action::Confirm(staged));
    fleet.run_for(6 * SECOND);
    assert_eq!([id, staged].map(|it| fleet.get_state(it)), [Complete, Enforced]);
    assert_eq!(list_server_ports(&fleet), [[443], [22]]);
}

#[test]
fn other_parts_renames_and_overlapping_retags_go_on_beside_a_stage() {
    let mut fleet = start_fleet();
    create_part(&mut fleet, "team");
    let any = ("*", "tag:server", "tcp:443");
    let id = submit_grants(&mut fleet, "team", &[any], STAGED).unwrap();
    fleet.submit(build_advance(id, "server-1"));
    for (grants, expected) in [(&[any][..], [vec![443], vec![443]]), (&[], [vec![443], vec![]])] {
        let other = fleet.apply_grants(grants);
        assert_eq!((list_server_ports(&fleet), fleet.get_state(other)), (expected, Complete));
    }
    fleet.submit(Action::RenameNode { name: "server-2".into(), new_name: "hub".into() });
    assert_eq!(list_open_ports(&fleet, "hub", "server-1"), [443]);

    assert_refused(fleet.operate(build_retag("scanner-1", "tag:server", false)), "staged change");
    fleet.submit(build_retag("scanner-1", "tag:other", false));
    fleet.submit(build_retag("scanner-1", "tag:server", true));
    assert_eq!(list_open_ports(&fleet, "hub", "scanner-1"), [0; 0]);
}

/// Stages `SSH` in the part `team`, advances no node, and takes `server-1` offline.
fn stage_beside_offline_server(fleet: &mut Fleet) -> ChangeId {
    create_part(fleet, "team");
    let id = submit_grants(fleet, "team", &[SSH], STAGED).unwrap();
    fleet.run_for(SECOND);
    fleet.take_offline("server-1");
    id
}

#[test]
fn a_removal_waits_for_the_destination_while_a_stage_makes_the_source_pass_its_flow() {
    for is_retag in [false, true] {
        let mut fleet = start_fleet();
        let removed = if is_retag { ("tag:scanner", "tag:server", "tcp:20-30") } else { SSH };
        fleet.apply_grants(&[removed]);
        create_part(&mut fleet, "team");
        submit_grants(
            &mut fleet,
            "team",
            &[("*", "tag:server", "tcp:22"), SSH][..2 - usize::from(is_retag)],
            STAGED,
        )
        .unwrap();
        fleet.take_offline("server-1");
        let id = match is_retag {
            true => fleet.submit(build_retag("scanner-1", "tag:other", false)),
            false => fleet.apply_grants(&[]),
        };
        let later = fleet.apply_grants(&[WEB]);
        fleet.run_for(2 * SECOND);
        for end in ["scanner-1", "server-1"] {
            let view = fleet.get_view(end);
            let [from, to] = ["scanner-1", "server-1"]
                .map(|it| view.get_record(fleet.get_id(it)).unwrap().as_subject());
            assert!(view.rules.allows(from, to, TCP, 22), "end={end} is_retag={is_retag}");
        }
        for id in [id, later] {
            assert_eq!((fleet.get_state(id), fleet.list_awaited(id)), (Enforced, vec!["server-1"]));
            assert_eq!(fleet.mesh.get_progress(id).open_flows.len(), 1);
        }
        fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
        fleet.bring_online("server-1");
        assert_eq!([id, later].map(|it| fleet.get_state(it)), [Complete; 2]);
    }
}

#[test]
fn the_abort_of_that_stage_closes_the_flow_once_the_source_has_acknowledged_it() {
    let mut fleet = start_fleet();
    let stage = stage_beside_offline_server(&mut fleet);
    let id = fleet.apply_grants(&[]);
    fleet.take_offline("scanner-1");
    fleet.submit(Action::Abort(stage));
    fleet.run_for(2 * SECOND);
    assert_eq!([id, stage].map(|it| fleet.get_state(it)), [Enforced; 2]);
    fleet.bring_online("scanner-1");
    assert_eq!([id, stage].map(|it| fleet.get_state(it)), [Complete, Aborted]);
}

/// Returns whether the views of both nodes pass port 22 from `scanner-1` to `server-1`, with their own tags.
fn is_ssh_passed(fleet: &Fleet) -> bool {
    ["scanner-1", "server-1"].iter().all(|end| {
        let view = fleet.get_view(end);
        let records = ["scanner-1", "server-1"].map(|it| view.get_record(fleet.get_id(it)));
        let [Some(from), Some(to)] = records else { return false };
        view.rules.allows(from.as_subject(), to.as_subject(), TCP, 22)
    })
}

/// Stages `grants` in `part`, and asserts that the change waits for the offline `server-1`.
#[track_caller]
fn assert_stage_waits(fleet: &mut Fleet, part: &str, grants: &[Grant]) -> ChangeId {
    let id = submit_grants(fleet, part, grants, STAGED).unwrap();
    fleet.run_for(12 * SECOND);
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    assert!(!is_ssh_passed(fleet), "the stage has reopened the flow");
    assert_eq!((fleet.get_state(id), fleet.list_awaited(id)), (Queued, vec!["server-1"]));
    let progress = fleet.mesh.get_progress(id);
    assert_eq!(progress.hold, Some(Hold::ReopenedFlows { node_count: 1 }));
    assert_eq!(progress.open_flows.len(), 1);
    id
}

#[test]
fn a_later_stage_reopens_no_flow_at_an_offline_destination() {
    for (part, is_overlapping) in [("main", false), ("team", false), ("main", true)] {
        let mut fleet = start_fleet();
        create_part(&mut fleet, "team");
        fleet.edit_settings(|settings| settings.is_overlapping = is_overlapping);
        fleet.take_offline("server-1");
        let removal = fleet.apply_grants(&[]);
        fleet.run_for(25 * SECOND);
        assert_eq!(fleet.get_state(removal), Complete);
        let id = assert_stage_waits(&mut fleet, part, &[("*", "tag:server", "tcp:20-30")]);
        fleet.bring_online("server-1");
        assert_eq!((fleet.get_state(id), is_ssh_passed(&fleet)), (Enforced, false));
    }
}

#[test]
fn a_later_stage_completes_no_held_removal() {
    for part in ["main", "team"] {
        let mut fleet = start_fleet();
        create_part(&mut fleet, "team");
        ["scanner-1", "server-1"].iter().for_each(|name| fleet.take_offline(name));
        let removal = fleet.apply_grants(&[]);
        let id = submit_grants(&mut fleet, part, &[SSH], STAGED).unwrap();
        fleet.run_for(2 * SECOND);
        assert_eq!([removal, id].map(|it| fleet.get_state(it)), [Enforced, Queued]);
        fleet.bring_online("scanner-1");
        assert_eq!([removal, id].map(|it| fleet.get_state(it)), [Complete, Queued]);
        assert!(!is_ssh_passed(&fleet));
    }
}

#[test]
fn a_later_stage_reopens_no_flow_that_a_retag_or_an_abort_removed() {
    let mut fleet = start_fleet();
    fleet.take_offline("server-1");
    fleet.submit(build_retag("scanner-1", "tag:other", false));
    let id = assert_stage_waits(&mut fleet, "main", &[SSH, ("tag:other", "tag:server", "tcp:22")]);
    fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
    assert_ne!(fleet.get_state(id), Queued);

    let mut fleet = start_fleet();
    fleet.apply_grants(&[WEB]);
    let aborted = submit_grants(&mut fleet, "main", &[SSH, WEB], STAGED).unwrap();
    fleet.submit(build_advance(aborted, "server-1"));
    fleet.take_offline("server-1");
    fleet.submit(Action::Abort(aborted));
    let id = assert_stage_waits(&mut fleet, "main", &[SSH, WEB]);
    fleet.submit(Action::StartChange(id));
    assert_eq!(fleet.get_state(id), Enforced);
}

#[test]
fn a_later_stage_waits_for_a_revoked_grant_until_its_countdown_ends() {
    let mut fleet = start_fleet();
    fleet.apply_grants(&[WEB]);
    let grant = crate::access::grant_access(&mut fleet, ["tag:scanner", "server-1", "22"]);
    fleet.take_offline("server-1");
    fleet.submit(Action::RevokeAccess(grant));
    let id = assert_stage_waits(&mut fleet, "main", &[SSH, WEB]);
    fleet.run_for(50 * SECOND);
    assert_eq!(fleet.get_state(id), Enforced);
}

#[test]
fn a_stage_waits_for_no_destination_that_denies_its_flows() {
    let mut fleet = start_fleet();
    fleet.take_offline("server-1");
    fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:80")]);
    // `server-1` has never had port 443, and the first stage does not advance it.
    for _ in 0..2 {
        let id = submit_grants(&mut fleet, "main", &[WEB], STAGED).unwrap();
        fleet.submit(build_advance(id, "server-2"));
        fleet.submit(Action::Abort(id));
        fleet.run_for(2 * SECOND);
    }
    let id = submit_grants(&mut fleet, "main", &[("tag:scanner", "server-2", "tcp:22")], STAGED);
    fleet.submit(Action::Abort(id.unwrap()));
    // Every destination of an unconfirmed change is on the new version.
    let id = submit_grants(&mut fleet, "main", &[SSH], UNCONFIRMED).unwrap();
    assert_eq!(fleet.get_state(id), Enforced);
}

#[test]
fn an_unstaged_change_reopens_only_its_own_flows_at_an_offline_destination() {
    let mut fleet = start_fleet();
    fleet.take_offline("server-1");
    for (grants, is_passed) in [(&[][..], false), (&[WEB], false), (&[SSH], true), (&[], false)] {
        let id = fleet.apply_grants(grants);
        fleet.run_for(2 * SECOND);
        assert_eq!((fleet.get_state(id), is_ssh_passed(&fleet)), (Complete, is_passed));
    }
}

#[test]
fn the_state_keeps_a_removal_only_while_a_node_lacks_it() {
    let mut fleet = start_fleet();
    fleet.take_offline("server-1");
    let count_records = |fleet: &mut Fleet| {
        fleet.run_for(12 * SECOND);
        fleet.mesh.count_former_access_records()
    };
    fleet.apply_grants(&[]);
    assert_eq!(count_records(&mut fleet), 1);
    fleet.bring_online("server-1");
    assert_eq!(count_records(&mut fleet), 0);
}

#[test]
fn a_renumber_rewrites_both_versions() {
    for is_aborted in [false, true] {
        let mut fleet = start_fleet();
        fleet.apply_grants(&[("tag:scanner", "10.10.0.0/24", "tcp:22")]);
        let grants = [("10.10.0.0/24", "10.10.0.0/24", "tcp:443")];
        let id = submit_grants(&mut fleet, "main", &grants, STAGED).unwrap();
        fleet.submit(build_advance(id, "server-1"));
        fleet.submit(Action::Renumber(RenumberRequest {
            range: "10.20.0.0/16".parse().unwrap(),
            explicit_addresses: Default::default(),
            is_retire_manual: false,
            deadline: None,
            is_staged: false,
        }));
        fleet.run_for(4 * SECOND);
        assert_eq!(list_server_ports(&fleet), [[443], [22]]);
        fleet.submit(if is_aborted { Action::Abort(id) } else { build_advance(id, "*") });
        let port = if is_aborted { 22 } else { 443 };
        assert_eq!(list_server_ports(&fleet), [[port], [port]]);
        assert!(fleet.mesh.get_current_policy().text.contains("10.20.0.0/24"));
    }
}

#[test]
fn a_stage_waits_in_the_queue_and_refuses_what_would_add_a_version() {
    let mut fleet = start_fleet();
    ["scanner-1", "server-1"].iter().for_each(|name| fleet.take_offline(name));
    let removal = fleet.apply_grants(&[]);
    let id = submit_grants(&mut fleet, "main", &[WEB], STAGED).unwrap();
    assert_refused(fleet.operate(build_advance(id, "*")), "has not started");
    assert_refused(fleet.operate(build_advance(removal, "*")), "is not staged");
    fleet.bring_online("server-1");
    assert_refused(submit_grants(&mut fleet, "main", &[SSH], Staging::default()), "is staged");
    assert_refused(fleet.operate(build_advance(id, "scanner-1")), "is a destination");
    let staging = Staging { revert_after: Some(Duration::ZERO), ..STAGED };
    assert_refused(submit_grants(&mut fleet, "main", &[SSH], staging), "not between");

    let revocation = fleet.submit(Action::Revoke("server-2".into()));
    assert_ne!(fleet.get_state(revocation), Queued);
}

#[test]
fn a_timer_undoes_an_edit_that_changes_no_rule() {
    let mut fleet = start_fleet();
    let text = fleet.mesh.get_saved_policy().1.text.clone();
    let id = submit_grants(&mut fleet, "main", &[SSH, SSH], UNCONFIRMED).unwrap();
    fleet.run_for(6 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Aborted);
    assert_eq!(fleet.mesh.get_saved_policy().1.text, text);
    assert_refused(fleet.mesh.plan_rollback(id), "was not confirmed in time");
}

#[test]
fn the_end_of_a_stage_waits_for_offline_nodes_that_send_each_other_its_datagrams() {
    for (service, expected_state) in
        [("udp:7946", ChangeState::Enforced), ("tcp:7946", ChangeState::Complete)]
    {
        let mut fleet = start_fleet();
        fleet.apply_grants(&[
            ("tag:server", "tag:server", "tcp:1"),
            ("tag:server", "tag:server", service),
        ]);
        fleet.run_for(2 * SECOND);
        let kept = [("tag:server", "tag:server", "tcp:1")];
        let id = submit_grants(&mut fleet, "main", &kept, UNCONFIRMED).unwrap();
        ["server-1", "server-2"].iter().for_each(|name| fleet.take_offline(name));
        fleet.submit(Action::Confirm(id));
        fleet.run_for(SECOND);
        assert_eq!(fleet.get_state(id), expected_state, "{service}");
    }
}

#[test]
fn a_step_warns_of_a_grant_that_keeps_its_removed_flow_open() {
    let mut fleet = start_fleet();
    let id = submit_grants(&mut fleet, "main", &[], STAGED).unwrap();
    crate::access::grant_access(&mut fleet, ["tag:scanner", "server-1", "22"]);
    assert!(fleet.mesh.check_granted_removals(&build_advance(id, "*")).is_some());
}

#[test]
fn a_stage_is_not_complete_while_a_silent_live_node_lacks_the_addition_of_an_earlier_step() {
    for silent_name in ["scanner-1", "server-1"] {
        let mut fleet = start_fleet();
        fleet.freeze(silent_name);
        let id = submit_grants(&mut fleet, "main", &[SSH, WEB], STAGED).unwrap();
        fleet.submit(build_advance(id, "server-1"));
        fleet.submit(build_advance(id, "*"));
        fleet.run_for(5 * SECOND);
        assert_eq!(list_open_ports(&fleet, "scanner-1", "server-1"), [22]);
        assert_eq!(fleet.get_state(id), ChangeState::Running, "silent_name={silent_name}");
        fleet.take_offline(silent_name);
        fleet.run_for(SECOND);
        assert_eq!(fleet.get_state(id), Complete, "silent_name={silent_name}");
    }
}

#[test]
fn a_released_stage_completes_no_held_removal_before_its_destination_denies_or_advances() {
    let remedies: [fn(&mut Fleet, ChangeId); 2] = [
        |fleet, _| fleet.bring_online("server-1"),
        |fleet, id| _ = fleet.submit(build_advance(id, "server-1")),
    ];
    for (part, remedy) in
        ["main", "team"].into_iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        let mut fleet = start_fleet();
        create_part(&mut fleet, "team");
        ["scanner-1", "server-1"].iter().for_each(|name| fleet.take_offline(name));
        let removal = fleet.apply_grants(&[]);
        let id = submit_grants(&mut fleet, part, &[SSH], STAGED).unwrap();
        fleet.submit(Action::StartChange(id));
        for has_source_returned in [false, true] {
            has_source_returned.then(|| fleet.bring_online("scanner-1"));
            fleet.run_for(2 * SECOND);
            assert!(is_ssh_passed(&fleet));
            assert_eq!([removal, id].map(|it| fleet.get_state(it)), [Enforced; 2], "part={part}");
            assert_eq!(fleet.mesh.get_progress(removal).open_flows.len(), 1);
        }
        remedy(&mut fleet, id);
        fleet.run_for(SECOND);
        assert_eq!(fleet.get_state(removal), Complete, "part={part}");
    }
}

#[test]
fn a_confirmation_is_refused_while_an_offline_destination_accepts_a_removed_flow() {
    for (grants, offline_name, is_refused) in [
        (&[WEB][..], "server-1", true),
        (&[WEB], "scanner-1", false),
        (&[SSH, WEB], "server-1", false),
        (&[("tag:scanner", "tag:server", "tcp:22-23")], "server-1", false),
        (&[("*", "server-1", "tcp:22")], "server-1", false),
        (&[("*", "server-2", "tcp:22")], "server-1", true),
    ] {
        let mut fleet = start_fleet();
        fleet.take_offline(offline_name);
        let id = submit_grants(&mut fleet, "main", grants, UNCONFIRMED).unwrap();
        assert_eq!(fleet.mesh.check_confirmation(id).is_err(), is_refused, "{offline_name}");
        fleet.bring_online(offline_name);
        fleet.take_offline(offline_name);
        fleet.mesh.check_confirmation(id).unwrap();
    }
}
