//! When a change counts as `enforced` while nodes go silent and return.

use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

const SECOND: Duration = Duration::from_secs(1);
const ONLY_HTTPS: &[(&str, &str, &str)] = &[("tag:scanner", "tag:server", "tcp:443")];

/// Each function submits one kind of change that affects every scanner.
const SUBMITTERS: [fn(&mut Fleet) -> ChangeId; 4] = [
    |fleet| fleet.apply_grants(ONLY_HTTPS),
    |fleet| fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: None }),
    |fleet| {
        fleet.submit(Action::Renumber(RenumberRequest {
            range: "100.64.0.0/10".parse().unwrap(),
            explicit_addresses: Default::default(),
            is_retire_manual: false,
            is_staged: false,
            deadline: None,
        }))
    },
    |fleet| fleet.submit(Action::Revoke("server-1".into())),
];

fn is_enforced(fleet: &Fleet, id: ChangeId) -> bool {
    fleet.mesh.get_change(id).unwrap().enforced_unix_ms.is_some()
}

#[test]
fn a_change_is_enforced_once_its_silent_nodes_answer_or_are_offline() {
    let remedies = [Fleet::bring_online, Fleet::take_offline];
    for (submit, remedy) in
        SUBMITTERS.into_iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        let mut fleet = Fleet::new_site();
        fleet.freeze("scanner-1");
        let id = submit(&mut fleet);
        let kind = fleet.mesh.get_change(id).unwrap().kind;
        fleet.run_for(9 * SECOND);
        assert!(!is_enforced(&fleet, id), "kind={kind}");
        remedy(&mut fleet, "scanner-1");
        fleet.run_for(SECOND);
        assert!(is_enforced(&fleet, id), "kind={kind}");
    }
}

#[test]
fn a_node_that_returns_delays_enforced_only_within_the_step_timeout() {
    for (absence, is_awaited) in [(SECOND, true), (3 * SECOND, false)] {
        for submit in SUBMITTERS {
            let mut fleet = Fleet::new_site();
            fleet.freeze("scanner-1");
            fleet.take_offline("scanner-2");
            let id = submit(&mut fleet);
            let kind = fleet.mesh.get_change(id).unwrap().kind;
            fleet.run_for(absence);
            // The node connects, and goes silent again before it has applied its backlog.
            fleet.report("scanner-2", Report::Online);
            fleet.run_for(5 * SECOND);
            fleet.take_offline("scanner-1");
            fleet.run_for(SECOND);
            assert_eq!(is_enforced(&fleet, id), !is_awaited, "kind={kind} absence={absence:?}");
        }
    }
}

#[test]
fn the_switch_of_a_node_that_returns_later_does_not_delay_enforced() {
    for submit in &SUBMITTERS[1..3] {
        let mut fleet = Fleet::new_site();
        fleet.take_offline("scanner-2");
        fleet.freeze("scanner-1");
        let id = submit(&mut fleet);
        let kind = fleet.mesh.get_change(id).unwrap().kind;
        fleet.run_for(5 * SECOND);
        // The server has switched, and leaves only the wave of the returning node unacknowledged.
        fleet.freeze("server-1");
        fleet.bring_online("scanner-2");
        fleet.run_for(5 * SECOND);
        fleet.take_offline("scanner-1");
        fleet.run_for(SECOND);
        assert!(is_enforced(&fleet, id), "kind={kind}");
    }
}

#[test]
fn a_repeated_policy_is_not_enforced_before_a_first_that_has_completed() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    let first = fleet.apply_grants(ONLY_HTTPS);
    fleet.run_for(3 * SECOND);
    assert_eq!(fleet.get_state(first), ChangeState::Complete);
    let ids = [first, fleet.apply_grants(ONLY_HTTPS)];
    fleet.run_for(3 * SECOND);
    assert_eq!(ids.map(|id| is_enforced(&fleet, id)), [false; 2]);
    fleet.bring_online("scanner-1");
    fleet.run_for(SECOND);
    assert_eq!(ids.map(|id| is_enforced(&fleet, id)), [true; 2]);
    assert_eq!(ids.map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
}

#[test]
fn a_policy_is_not_enforced_while_a_live_node_lacks_a_rule_from_an_earlier_change() {
    let mut fleet = Fleet::new(&["server-1", "scanner-1", "camera-1", "recorder-1"]);
    fleet.freeze("server-1");
    fleet.apply_grants(ONLY_HTTPS);
    let id = fleet.apply_grants(&[ONLY_HTTPS[0], ("tag:camera", "tag:recorder", "tcp:554")]);
    assert_eq!(fleet.mesh.get_change(id).unwrap().audience_count, 2);
    fleet.run_for(5 * SECOND);
    assert!(!is_enforced(&fleet, id));
    assert_eq!(fleet.get_state(id), ChangeState::Running);
    fleet.take_offline("server-1");
    fleet.run_for(SECOND);
    assert!(is_enforced(&fleet, id));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert!(fleet.mesh.list_lagging_nodes(id).iter().map(|it| it.name()).eq(["server-1"]));
}

#[test]
fn a_policy_waits_for_a_returned_node_outside_its_audience() {
    let mut fleet = Fleet::new(&["server-1", "scanner-1", "camera-1", "recorder-1"]);
    fleet.take_offline("server-1");
    fleet.apply_grants(ONLY_HTTPS);
    fleet.run_for(5 * SECOND);
    fleet.report("server-1", Report::Online);
    assert_eq!(fleet.get_node_state("server-1"), NodeState::Live);
    let id = fleet.apply_grants(&[ONLY_HTTPS[0], ("tag:camera", "tag:recorder", "tcp:554")]);
    fleet.run_for(SECOND);
    assert!(!is_enforced(&fleet, id), "a live node lacks a rule of an enforced policy");
    fleet.bring_online("server-1");
    assert!(is_enforced(&fleet, id));
}

#[test]
fn a_revocation_is_not_enforced_before_a_live_peer_has_acked_an_earlier_drop() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("scanner-1");
    fleet.apply_grants(&[]);
    fleet.run_for(SECOND);
    let id = fleet.submit(Action::Revoke("server-1".into()));
    assert!(!is_enforced(&fleet, id));
    fleet.take_offline("scanner-1");
    assert!(is_enforced(&fleet, id));
}

#[test]
fn only_the_newest_complete_changes_wait_for_a_live_node_that_never_acks() {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.step_timeout = Duration::ZERO);
    // Only a removal is complete before it is enforced.
    let services = Vec::from_iter((0..=1030).map(|index| format!("udp:{}", 2 * index + 1)));
    let grants = Vec::from_iter(services.iter().map(|it| ("tag:scanner", "tag:server", &**it)));
    fleet.apply_grants(&grants);
    fleet.freeze("scanner-1");
    let ids = Vec::from_iter((1..=1030).map(|index| fleet.apply_grants(&grants[index..])));
    fleet.run_for(SECOND);
    fleet.bring_online("scanner-1");
    fleet.run_for(SECOND);
    let enforced_ids = Vec::from_iter(ids.iter().copied().filter(|&id| is_enforced(&fleet, id)));
    assert_eq!(enforced_ids, ids[ids.len() - 1024..]);
}

/// Applies a report of `replica`, or a tick, every 100 ms for `duration`.
fn run_with_replica(fleet: &mut Fleet, replica: Option<ReplicaId>, duration: Duration) {
    for _ in 0..duration.as_millis() / 100 {
        fleet.now_ms += 100;
        let to_batch = |replica| Command::Reports { replica, sequence: 0, reports: Vec::new() };
        fleet.apply(replica.map_or(Command::Tick, to_batch));
    }
}

#[test]
fn nodes_of_a_stalled_replica_are_offline_only_after_they_could_have_moved() {
    let mut fleet = Fleet::new_site();
    ["server-1", "scanner-1", "scanner-2"].into_iter().for_each(|name| fleet.freeze(name));
    let (id, other) = (fleet.apply_grants(ONLY_HTTPS), ReplicaId(2));
    run_with_replica(&mut fleet, None, 30 * SECOND);
    assert!(!is_enforced(&fleet, id), "no replica is working");
    run_with_replica(&mut fleet, Some(other), 9 * SECOND);
    let (node_id, generation) = (fleet.get_id("server-1"), fleet.mesh.head().generation);
    let reports = vec![(node_id, Report::Online), (node_id, Report::Ack { epoch: 0, generation })];
    fleet.apply(Command::Reports { replica: other, sequence: 0, reports });
    run_with_replica(&mut fleet, Some(other), 3 * SECOND / 2);
    assert!(!is_enforced(&fleet, id), "nodes are still arriving");
    run_with_replica(&mut fleet, Some(other), SECOND);
    assert!(is_enforced(&fleet, id));
}

#[test]
fn a_complete_rule_change_is_in_force_on_every_live_node() {
    let mut fleet = Fleet::new_site();
    fleet.freeze("server-1");
    let id = fleet.apply_grants(&[("tag:scanner", "tag:server", "*")]);
    fleet.run_for(3 * SECOND);
    assert_eq!(fleet.get_node_state("server-1"), NodeState::Live);
    assert_ne!(fleet.get_state(id), ChangeState::Complete, "a live node lacks the added flow");
    fleet.take_offline("server-1");
    fleet.run_for(SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}
