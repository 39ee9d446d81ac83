use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

const SECOND: Duration = Duration::from_secs(1);

fn start_renumber(fleet: &mut Fleet, deadline: Duration) -> ChangeId {
    let request = crate::renumber::make_request("100.64.0.0/10", &[]);
    let request = RenumberRequest { is_retire_manual: true, deadline: Some(deadline), ..request };
    fleet.submit(Action::Renumber(request))
}

fn list_cut_off(fleet: &Fleet, id: ChangeId) -> Vec<&str> {
    fleet.mesh.get_change(id).unwrap().cut_off_nodes.iter().map(|name| name.as_str()).collect()
}

#[test]
fn a_missing_retire_ack_cuts_off_no_node_and_delays_completion_only_until_the_deadline() {
    let mut fleet = Fleet::new_site();
    let id = start_renumber(&mut fleet, 30 * SECOND);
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
    let id = start_renumber(&mut fleet, 30 * SECOND);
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
    fleet.report("scanner-1", Report::Ack { epoch: 0, generation: fleet.mesh.head().generation });
    fleet.run_for(3 * SECOND / 2);
    assert!(list_cut_off(&fleet, id).is_empty(), "each step gets step_timeout");
    fleet.run_for(2 * SECOND);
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
    fleet.run_for(4 * SECOND);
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
