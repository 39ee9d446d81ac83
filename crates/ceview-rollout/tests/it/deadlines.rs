mod transition_gates;

use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

const SECOND: Duration = Duration::from_secs(1);

fn make_renumber_request(deadline: Duration) -> RenumberRequest {
    let request = crate::renumber::make_request("100.64.0.0/10", &[]);
    RenumberRequest { deadline: Some(deadline), ..request }
}

fn start_renumber(fleet: &mut Fleet, deadline: Duration) -> ChangeId {
    fleet.submit(Action::Renumber(make_renumber_request(deadline)))
}

fn start_manual_renumber(fleet: &mut Fleet, deadline: Duration) -> ChangeId {
    let request = RenumberRequest { is_retire_manual: true, ..make_renumber_request(deadline) };
    fleet.submit(Action::Renumber(request))
}

/// Moves the frozen node `name` to a replica that reports for `duration` and then fails.
fn fail_controller_after(fleet: &mut Fleet, name: &str, duration: Duration) {
    let mut reports = vec![(fleet.get_id(name), Report::Online)];
    for _ in 0..duration.as_millis() / 100 {
        let reports = std::mem::take(&mut reports);
        fleet.apply(Command::Reports { replica: ReplicaId(2), sequence: 1, reports });
        fleet.run_for(SECOND / 10);
    }
}

fn list_cut_off(fleet: &Fleet, id: ChangeId) -> Vec<&str> {
    fleet.mesh.get_change(id).unwrap().cut_off_nodes.iter().map(|name| name.as_str()).collect()
}

#[test]
fn a_missing_retire_ack_cuts_off_no_node_and_delays_completion_only_until_the_deadline() {
    let mut fleet = Fleet::new_site();
    let id = start_manual_renumber(&mut fleet, 30 * SECOND);
    fleet.run_for(3 * SECOND);
    fleet.freeze("server-1");
    fleet.submit(Action::ApproveRetire(id));
    fleet.run_for(26 * SECOND);
    assert_eq!(fleet.list_awaited(id), ["server-1"]);
    fleet.run_for(2 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert_eq!(fleet.get_node_state("server-1"), NodeState::Live);
}

#[test]
fn an_abort_gets_a_fresh_deadline() {
    let mut fleet = Fleet::new_site();
    let id = start_manual_renumber(&mut fleet, 30 * SECOND);
    fleet.run_for(29 * SECOND);
    fleet.take_offline("scanner-1");
    fleet.submit(Action::Abort(id));
    fleet.run_for(29 * SECOND);
    assert_eq!(fleet.get_node_state("scanner-1"), NodeState::Offline);
    fleet.run_for(5 * SECOND);
    assert_eq!(
        (fleet.get_state(id), list_cut_off(&fleet, id)),
        (ChangeState::Aborted, vec!["scanner-1"])
    );
}

#[test]
fn a_node_gets_one_grace_period_for_all_steps_of_a_change() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let id = start_renumber(&mut fleet, 5 * SECOND);
    fleet.run_for(9 * SECOND);
    // The node acknowledges the accept step, and misses the switch.
    fleet.report("scanner-1", Report::Online);
    fleet.report("scanner-1", Report::Ack { epoch: 0, generation: fleet.mesh.head().generation });
    fleet.run_for(5 * SECOND - SECOND / 10);
    assert!(list_cut_off(&fleet, id).is_empty(), "each step gets the time to leave a failed path");
    fleet.run_for(SECOND);
    assert_eq!(list_cut_off(&fleet, id), ["scanner-1"]);
}

#[test]
fn the_grace_period_starts_after_the_failover_from_a_silent_controller() {
    for reconnect_seconds in [5, 40] {
        let mut fleet = Fleet::new_site();
        fleet.freeze("scanner-1");
        let reports = vec![(fleet.get_id("scanner-1"), Report::Online)];
        fleet.apply(Command::Reports { replica: ReplicaId(2), sequence: 1, reports });
        let id = start_renumber(&mut fleet, SECOND);
        fleet.run_for(reconnect_seconds * SECOND);
        fleet.report("scanner-1", Report::Online);
        fleet.run_for(9 * SECOND);
        assert!(list_cut_off(&fleet, id).is_empty(), "reconnect_seconds={reconnect_seconds}");
        fleet.run_for(2 * SECOND);
        assert_eq!(list_cut_off(&fleet, id), ["scanner-1"]);
    }
}

#[test]
fn a_deadline_can_be_extended_and_shortened_and_the_prediction_follows() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let (id, node_id) = (start_renumber(&mut fleet, 15 * SECOND), fleet.get_id("scanner-1"));
    let three_days = 72 * 3600 * SECOND;
    fleet.submit(Action::SetDeadline { id, deadline: three_days });
    fleet.run_for(30 * SECOND);
    assert_eq!(fleet.mesh.predict_cut_off(node_id).unwrap().1, CutOffReason::LeaseExpired);
    let check_deadline =
        |deadline| fleet.mesh.check_deadline_against_leases(&Action::SetDeadline { id, deadline });
    assert!(check_deadline(three_days).unwrap().contains("3 nodes"));
    assert_eq!(check_deadline(3600 * SECOND), None);

    fleet.submit(Action::SetDeadline { id, deadline: 5 * SECOND });
    let expected = (fleet.mesh.now() + 5 * SECOND, CutOffReason::Deadline(id));
    assert_eq!(fleet.mesh.predict_cut_off(node_id), Some(expected));
    fleet.run_for(4 * SECOND);
    assert!(list_cut_off(&fleet, id).is_empty());
    fleet.run_for(2 * SECOND);
    assert_eq!(list_cut_off(&fleet, id), ["scanner-1"]);
}

#[test]
fn a_node_that_returns_late_and_never_confirms_is_cut_off_and_its_hub_is_not() {
    let mut fleet = Fleet::new_site();
    fleet.do_owners_keep_old_sessions = true;
    fleet.take_offline("scanner-1");
    let selection = NodeSelection::Node("server-1".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: Some(20 * SECOND) });
    fleet.run_for(18 * SECOND);
    fleet.report("scanner-1", Report::Online);
    fleet.report("scanner-1", Report::Ack { epoch: 0, generation: fleet.mesh.head().generation });
    // The first probe follows within 1 s, and the node then has 5 s to leave a failed path.
    fleet.run_for(5 * SECOND);
    assert!(list_cut_off(&fleet, id).is_empty());
    fleet.run_for(2 * SECOND);
    assert_eq!(
        (fleet.get_state(id), list_cut_off(&fleet, id)),
        (ChangeState::Complete, vec!["scanner-1"])
    );
}

#[test]
fn a_hub_that_stalls_twice_for_less_than_the_grace_period_in_all_is_not_cut_off() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("server-1");
    fleet.take_offline("scanner-1");
    let id = start_renumber(&mut fleet, 2 * SECOND);
    fleet.run_for(3 * SECOND);
    fleet.bring_online("server-1");
    fleet.run_for(6 * SECOND);
    fleet.freeze("server-1");
    fleet.bring_online("scanner-1");
    fleet.run_for(6 * SECOND);
    assert_eq!((fleet.list_awaited(id), list_cut_off(&fleet, id)), (vec!["server-1"], vec![]));
}

#[test]
fn a_node_that_acknowledges_everything_is_not_cut_off_for_a_confirmation() {
    let mut fleet = Fleet::new_site();
    fleet.do_owners_keep_old_sessions = true;
    fleet.freeze("scanner-1");
    let selection = NodeSelection::Node("server-1".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: Some(SECOND) });
    for _ in 0..30 {
        fleet.run_for(SECOND);
        fleet.report(
            "scanner-1",
            Report::Ack { epoch: 0, generation: fleet.mesh.head().generation },
        );
    }
    assert_eq!((fleet.list_awaited(id), list_cut_off(&fleet, id)), (vec!["scanner-1"], vec![]));
}

#[test]
fn near_the_deadline_one_confirmation_suffices_once_the_other_end_has_the_switch() {
    for name in ["server-1", "scanner-1"] {
        let mut fleet = Fleet::new_site();
        fleet.freeze("server-1");
        let selection = NodeSelection::Node("scanner-1".into());
        let id = fleet.submit(Action::RotateKeys { selection, deadline: Some(20 * SECOND) });
        fleet.frozen = [fleet.get_id(name)].into();
        fleet.run_for(5 * SECOND);
        assert_eq!(fleet.get_record("scanner-1").keys.iter().count(), 2, "name={name}");
        fleet.report(name, Report::Ack { epoch: 0, generation: fleet.mesh.head().generation });
        fleet.run_for(2 * SECOND);
        assert_eq!(fleet.get_record("scanner-1").keys.iter().count(), 1, "name={name}");
        assert!(list_cut_off(&fleet, id).is_empty());
    }
}

#[test]
fn a_controller_failure_excuses_only_a_node_that_was_responsive() {
    for (failure_delay, expected) in [(SECOND, vec![]), (3 * SECOND, vec!["scanner-1"])] {
        let mut fleet = Fleet::new_site();
        fleet.freeze("scanner-1");
        let id = start_renumber(&mut fleet, 5 * SECOND);
        fail_controller_after(&mut fleet, "scanner-1", failure_delay);
        fleet.run_for(11 * SECOND - failure_delay);
        assert_eq!(list_cut_off(&fleet, id), expected, "failure_delay={failure_delay:?}");
    }
}

#[test]
fn a_node_is_cut_off_at_the_predicted_time_counted_from_when_it_became_unresponsive() {
    for (offline_seconds, expected_seconds) in [(0, 10), (4, 6), (30, 2)] {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("scanner-1");
        fleet.run_for(offline_seconds * SECOND);
        let id = start_renumber(&mut fleet, 2 * SECOND);
        let expected = (fleet.mesh.now() + expected_seconds * SECOND, CutOffReason::Deadline(id));
        assert_eq!(fleet.mesh.predict_cut_off(fleet.get_id("scanner-1")), Some(expected));
        fleet.run_for(expected_seconds * SECOND - SECOND / 10);
        assert!(list_cut_off(&fleet, id).is_empty(), "offline_seconds={offline_seconds}");
        fleet.run_for(SECOND);
        assert_eq!(list_cut_off(&fleet, id), ["scanner-1"], "offline_seconds={offline_seconds}");
    }
}

#[test]
fn unresponsive_time_counts_until_the_node_has_been_responsive_for_a_grace_period() {
    for (online_seconds, expected_seconds) in [(1, 5), (9, 5), (11, 10)] {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("scanner-1");
        fleet.run_for(30 * SECOND - SECOND / 10);
        fleet.bring_online("scanner-1");
        fleet.run_for(online_seconds * SECOND + SECOND / 10);
        fleet.take_offline("scanner-1");
        let id = start_renumber(&mut fleet, Duration::ZERO);
        fleet.run_for(expected_seconds * SECOND - SECOND / 10);
        assert!(list_cut_off(&fleet, id).is_empty(), "online_seconds={online_seconds}");
        fleet.run_for(SECOND);
        assert_eq!(list_cut_off(&fleet, id), ["scanner-1"], "online_seconds={online_seconds}");
    }
}

#[test]
fn a_straggler_is_cut_off_only_after_the_retirement_is_approved() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let id = start_manual_renumber(&mut fleet, 5 * SECOND);
    fleet.run_for(60 * SECOND);
    assert!(list_cut_off(&fleet, id).is_empty());
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::RetireApproval));
    fleet.submit(Action::ApproveRetire(id));
    fleet.run_for(14 * SECOND);
    assert_eq!(
        (fleet.get_state(id), list_cut_off(&fleet, id)),
        (ChangeState::Complete, vec!["scanner-1"])
    );
}

#[test]
fn a_resync_during_an_approval_or_a_drain_gives_its_peers_the_whole_deadline() {
    for (is_retire_manual, does_peer_return) in [(true, true), (true, false), (false, true)] {
        let mut fleet = Fleet::new_site();
        if !is_retire_manual {
            fleet.edit_settings(|settings| settings.drain = 100 * SECOND);
        }
        fleet.take_offline("server-1");
        let request = RenumberRequest { is_retire_manual, ..make_renumber_request(40 * SECOND) };
        let id = fleet.submit(Action::Renumber(request));
        fleet.operate(Action::ConfirmDown("server-1".into())).unwrap();
        fleet.run_for(60 * SECOND);
        fleet.take_offline("scanner-1");
        fleet.resync("server-1");
        fleet.run_for(15 * SECOND);
        if is_retire_manual {
            fleet.submit(Action::ApproveRetire(id));
        }
        fleet.run_for(24 * SECOND);
        assert_eq!((fleet.list_awaited(id), list_cut_off(&fleet, id)), (vec!["scanner-1"], vec![]));
        if does_peer_return {
            fleet.bring_online("scanner-1");
        }
        fleet.run_for(101 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
        assert_eq!(list_cut_off(&fleet, id).is_empty(), does_peer_return);
    }
}

#[test]
fn an_automatic_rotation_has_no_deadline_until_an_operator_sets_one() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    // The leases that the nodes already hold outlast this default deadline.
    fleet.edit_settings(|settings| {
        (settings.key_lifetime, settings.offline_deadline) = (Some(60 * SECOND), 20 * SECOND)
    });
    fleet.run_for(60 * SECOND);

    fleet.run_for(40 * SECOND);
    let &Change { id, .. } = fleet.mesh.iter_open_changes().next().unwrap();
    assert!(!fleet.mesh.get_change(id).unwrap().has_deadline());
    assert_eq!((fleet.list_awaited(id), list_cut_off(&fleet, id)), (vec!["scanner-1"], vec![]));
    fleet.submit(Action::SetDeadline { id, deadline: SECOND });
    fleet.run_for(3 * SECOND);
    assert_eq!(
        (fleet.get_state(id), list_cut_off(&fleet, id)),
        (ChangeState::Complete, vec!["scanner-1"])
    );
}

#[test]
fn a_replacement_waits_for_an_offline_peer_without_a_deadline() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    // The leases that the nodes already hold outlast this default deadline.
    fleet.edit_settings(|settings| settings.offline_deadline = 20 * SECOND);
    let token = fleet.create_token(TokenScope::Replace { name: "server-1".into() });
    fleet.enroll_with("server-1", token).unwrap();
    fleet.run_for(40 * SECOND);
    let &Change { id, .. } = fleet.mesh.iter_open_changes().next().unwrap();
    assert_eq!((fleet.list_awaited(id), list_cut_off(&fleet, id)), (vec!["scanner-1"], vec![]));
    fleet.bring_online("scanner-1");
    fleet.run_for(SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn an_outage_that_reaches_most_nodes_in_turn_cuts_off_none_without_approval() {
    let names: Vec<_> = (0..104).map(|index| format!("gateway-{index}")).collect();
    let mut fleet = Fleet::new(&names.iter().map(String::as_str).collect::<Vec<_>>());
    for half in names.chunks(52) {
        half.iter().for_each(|name| fleet.take_offline(name));
        fleet.run_for(4 * SECOND);
    }
    let id = start_renumber(&mut fleet, SECOND);
    fleet.run_for(10 * SECOND);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::CutOffApproval));
    assert!(list_cut_off(&fleet, id).is_empty());
}

#[test]
fn the_delays_that_a_proxy_may_cause_use_up_no_grace_period() {
    for is_proxied in [true, false] {
        let mut fleet = Fleet::new_site();
        let proxy_id = is_proxied.then(|| fleet.get_id("server-1"));
        let path = ceview_model::ControlPath { proxy_id, has_frequent_heartbeats: true };
        fleet.report("scanner-1", Report::Path(path));
        for port in 1..=4 {
            fleet.freeze("scanner-1");
            fleet.apply_grants(&[("tag:scanner", "tag:server", &format!("udp:{port}"))]);
            fleet.run_for(4 * SECOND);
            fleet.bring_online("scanner-1");
            fleet.run_for(SECOND);
        }
        let (mesh, node) = (&fleet.mesh, fleet.mesh.find_node("scanner-1").unwrap());
        let has_whole_grace = mesh.predict_grace_end(node) == mesh.now() + mesh.settings().grace;
        assert_eq!(has_whole_grace, is_proxied);
    }
}

fn run_with_queue_delay(fleet: &mut Fleet, second_count: u32) {
    for _ in 0..second_count {
        fleet.run_for(SECOND);
        fleet.apply(Command::QueueDelay(crate::fleet::REPLICA));
    }
}

/// The replica keeps reporting, while the answers of `scanner-1` wait in its queue.
#[test]
fn a_delay_in_the_queues_of_a_replica_counts_against_none_of_its_nodes() {
    for (unreported_seconds, has_acked_request) in [(0, false), (4, false), (0, true), (4, true)] {
        let mut fleet = Fleet::new_site();
        fleet.freeze("scanner-1");
        fleet.take_offline("scanner-2");
        let id = fleet
            .submit(Action::RotateKeys { selection: NodeSelection::All, deadline: Some(SECOND) });
        if has_acked_request {
            let generation = fleet.mesh.head().generation;
            fleet.report("scanner-1", Report::Ack { epoch: 0, generation });
        }
        fleet.run_for(unreported_seconds * SECOND);
        run_with_queue_delay(&mut fleet, 30);
        fleet.run_for(4 * SECOND);
        assert_eq!(list_cut_off(&fleet, id), ["scanner-2"], "after {unreported_seconds} s");
        fleet.run_for(8 * SECOND);
        assert_eq!(list_cut_off(&fleet, id), ["scanner-1", "scanner-2"]);
    }
}

#[test]
fn a_delay_of_a_replica_excuses_no_node_that_has_reported_a_failure() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let status =
        ceview_model::control::NodeStatus { is_forwarding: true, error: Some("disk full".into()) };
    fleet.report("scanner-1", Report::Status(status));
    let id =
        fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: Some(SECOND) });
    run_with_queue_delay(&mut fleet, 30);
    assert_eq!(list_cut_off(&fleet, id), ["scanner-1"]);
}

#[test]
fn a_node_that_leaves_a_delayed_replica_gets_its_grace_period() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let id = start_renumber(&mut fleet, SECOND);
    run_with_queue_delay(&mut fleet, 30);
    fleet.take_offline("scanner-1");
    fleet.run_for(9 * SECOND);
    assert!(list_cut_off(&fleet, id).is_empty());
    fleet.run_for(2 * SECOND);
    assert_eq!(list_cut_off(&fleet, id), ["scanner-1"]);
}

#[test]
fn the_hold_of_a_mass_cut_off_counts_the_nodes_of_unsent_waves() {
    let offline_names = Vec::from_iter(
        (0..120).map(|index| format!("{}-{index}", if index < 40 { "server" } else { "scanner" })),
    );
    let mut fleet = Fleet::new(&Vec::from_iter(offline_names.iter().map(String::as_str)));
    fleet.enroll("server-hub").unwrap();
    fleet.apply_grants(&[("tag:scanner", "server-hub", "tcp:22")]);
    offline_names[40..].iter().for_each(|name| fleet.request_peering(name, "server-hub"));
    offline_names.iter().for_each(|name| fleet.take_offline(name));
    fleet.run_for(15 * SECOND);

    // The scanners owe nothing until the hub has offered its keys and switched.
    fleet.freeze("server-hub");
    let selection = NodeSelection::Tag("tag:server".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: Some(Duration::ZERO) });
    fleet.run_for(2 * SECOND);
    assert!(list_cut_off(&fleet, id).is_empty());
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::CutOffApproval));
}
