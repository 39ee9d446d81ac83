use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

const SECOND: Duration = Duration::from_secs(1);

fn allow_services(fleet: &mut Fleet, services: &[&str], deadline: Option<Duration>) -> ChangeId {
    let grants = Vec::from_iter(services.iter().map(|&it| ("tag:scanner", "tag:server", it)));
    let request = PolicyRequest { deadline, ..fleet.make_policy_request(&grants) };
    fleet.submit(Action::ApplyPolicy(request))
}

fn isolate_pair() -> Fleet {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.is_overlapping = true);
    fleet.take_offline("server-1");
    fleet.take_offline("scanner-1");
    fleet
}

fn list_open_flows(fleet: &Fleet, id: ChangeId) -> Vec<String> {
    let format_flow = |flow: &OpenFlow| {
        let ends = [flow.source, flow.destination];
        let names = ends.map(|end| fleet.mesh.get_node(end).unwrap().name().to_string());
        let services = flow.services.iter().map(ToString::to_string);
        Vec::from_iter(names.into_iter().chain(services)).join(" ")
    };
    fleet.mesh.get_progress(id).open_flows.iter().map(format_flow).collect()
}

#[test]
fn a_later_change_names_an_earlier_removal_unless_it_is_allowed_again() {
    let mut fleet = isolate_pair();
    let removal = allow_services(&mut fleet, &["tcp:443"], None);
    let repetition = allow_services(&mut fleet, &["tcp:443"], None);

    assert_eq!(list_open_flows(&fleet, repetition), ["scanner-1 server-1 tcp:22"]);
    let rollback = allow_services(&mut fleet, &["tcp:22", "tcp:443"], None);
    assert!(list_open_flows(&fleet, rollback).is_empty());
    let states = [removal, repetition, rollback].map(|id| fleet.get_state(id));
    assert_eq!(states, [ChangeState::Complete; 3]);
}

#[test]
fn a_pair_that_acknowledges_one_removal_keeps_only_the_later_ones_open() {
    let mut fleet = isolate_pair();
    let first = allow_services(&mut fleet, &["tcp:443"], None);
    let generation = fleet.mesh.head().generation;
    let addition = allow_services(&mut fleet, &["tcp:80", "tcp:443"], None);
    let second = allow_services(&mut fleet, &["tcp:80"], None);
    assert_eq!(list_open_flows(&fleet, second), ["scanner-1 server-1 tcp:22 tcp:443"]);
    fleet.report("scanner-1", Report::Ack { epoch: 0, generation });
    assert_eq!([first, addition].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
    assert_eq!(list_open_flows(&fleet, second), ["scanner-1 server-1 tcp:443"]);
}

#[test]
fn only_a_deadline_that_an_operator_gave_applies_to_an_earlier_removal() {
    let cases = [None, Some(20 * SECOND)].map(|deadline| [(deadline, true), (deadline, false)]);
    for (deadline, is_overlapping) in cases.into_iter().flatten() {
        let mut fleet = isolate_pair();
        fleet.edit_settings(|settings| {
            (settings.offline_deadline, settings.is_overlapping) = (20 * SECOND, is_overlapping)
        });
        let removal = allow_services(&mut fleet, &[], Some(3600 * SECOND));
        let later = allow_services(&mut fleet, &[], deadline);
        let (_, reason) = fleet.mesh.predict_cut_off(fleet.get_id("scanner-1")).unwrap();
        let expected_id = if deadline.is_some() { later } else { removal };
        assert_eq!(reason, CutOffReason::Deadline(expected_id));
        fleet.run_for(21 * SECOND);
        let expected = if deadline.is_some() { vec!["scanner-1", "server-1"] } else { vec![] };
        assert_eq!(Vec::from_iter(&fleet.mesh.get_change(later).unwrap().cut_off_nodes), expected);

        fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
        assert_eq!([removal, later].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
    }
}

#[test]
fn a_revocation_and_later_changes_name_the_peer_that_still_accepts_the_node() {
    let mut fleet = isolate_pair();
    let first = fleet.submit(Action::Revoke("scanner-1".into()));
    assert_eq!(list_open_flows(&fleet, first), ["scanner-1 server-1"]);
    let second = fleet.submit(Action::Revoke("server-1".into()));
    fleet.run_for(SECOND);
    let denial = allow_services(&mut fleet, &[], None);
    assert_eq!([second, denial].map(|id| fleet.get_state(id)), [ChangeState::Enforced; 2]);
    for id in [first, second, denial] {
        assert_eq!(list_open_flows(&fleet, id), ["scanner-1 server-1"], "id={id}");
    }
    fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
    assert_eq!(fleet.get_state(first), ChangeState::Complete);
    assert!(list_open_flows(&fleet, denial).is_empty());
}

#[test]
fn the_state_of_an_open_change_does_not_grow_with_the_silent_pairs() {
    let scanners = (0..24).map(|index| format!("scanner-{index}"));
    let names = Vec::from_iter(scanners.chain((0..24).map(|index| format!("server-{index}"))));
    let mut fleet = Fleet::new(&names.iter().map(String::as_str).collect::<Vec<_>>());
    fleet.edit_settings(|settings| settings.is_overlapping = true);
    allow_services(&mut fleet, &["tcp:1000"], None);
    fleet.run_for(2 * SECOND);
    names.iter().for_each(|name| fleet.take_offline(name));
    let first = allow_services(&mut fleet, &["tcp:1001"], None);
    let (pair_count, initial_size) = (24 * 24, fleet.mesh.encode().len());
    assert_eq!(list_open_flows(&fleet, first).len(), pair_count);
    for port in 1002..1012 {
        allow_services(&mut fleet, &[&format!("tcp:{port}")], None);
    }
    // A list of pairs takes at least two bytes for each.
    let size_of_change = (fleet.mesh.encode().len() - initial_size) / 10;
    assert!(size_of_change < 2 * pair_count, "size_of_change={size_of_change}");

    names.iter().for_each(|name| fleet.bring_online(name));
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}
