//! Requests, change states and the load of the run.

use std::time::Duration;

use ceview_checker::*;

use crate::fixture::*;

#[test]
fn correct_history_passes_with_exact_figures() {
    let report = Fixture::new().assert_passes();
    assert_eq!((report.node_count, report.tunnel_count, report.max_gap_ms), (3, 2, Some(20.0)));
    assert_eq!(report.forbidden_delivered_count, 0);
    // The forbidden flow, the closed flow after 10,050 ms and the opened flow before 10,000 ms.
    assert_eq!(report.forbidden_sent_count, 2975 + 2497 + 475);
    let figures: Vec<_> = (report.changes.iter())
        .map(|change| (change.kind, change.audience_count, change.node_p99_ms, change.enforced_ms))
        .collect();
    let expected = [
        (ChangeKind::Policy, 2, Some(20.0), Some(50.0)),
        (ChangeKind::Renumber, 3, Some(1030.0), Some(1050.0)),
        (ChangeKind::KeyRotation, 3, Some(1030.0), Some(1050.0)),
    ];
    assert_eq!(figures, expected);
    // The scanner closes its only tunnel, 10 ms before the server does.
    assert_eq!(
        Vec::from_iter(report.changes.iter().map(|it| it.closed_ms)),
        [Some(10.0), None, None]
    );
    assert!(report.to_string().ends_with("verdict: PASS"));
}

#[test]
fn lost_change_fails() {
    let mut fixture = Fixture::new();
    fixture.add_request(5, 40_000, Action::RotateKeys { nodes: None, deadline: None });
    fixture.assert_fails(Promise::P1, "change=5 was saved, and is lost");
}

#[test]
fn rule_change_dropped_without_a_successor_fails() {
    let mut fixture = Fixture::new();
    fixture.add_request(5, 40_000, create_rule_change(Policy { grants: vec![] }, false));
    fixture.add_read(5, 41_000, ChangeState::Aborted, None);
    fixture.assert_fails(Promise::P1, "change=5 was dropped without an abort");
}

/// Change 5 ends in the queue at 41 s, and change 6 is last seen queued at `queued_ms`.
fn create_skip(retags: Vec<(NodeIndex, Vec<String>)>, queued_ms: i64) -> Fixture {
    let mut fixture = Fixture::new();
    let action =
        Action::ApplyPolicy { policy: None, retags, is_overlapping: false, deadline: None };
    fixture.add_request(5, 40_000, action);
    fixture.add_request(6, 40_500, create_rule_change(create_policy(80, "100.64.2.0/24"), false));
    fixture.add_read(5, 41_000, ChangeState::Aborted, None);
    fixture.add_read(6, queued_ms, ChangeState::Queued, None);
    fixture.add_read(6, 42_000, ChangeState::Complete, Some(10));
    fixture
}

#[test]
fn a_skip_needs_a_started_successor_and_drops_no_retag() {
    let report = create_skip(vec![], 40_900).check().to_string();
    assert!(!report.contains("change=5"), "{report}");
    create_skip(vec![], 41_500).assert_fails(Promise::P1, "change=5 was dropped without an abort");
    create_skip(vec![(SCANNER, vec!["tag:new".into()])], 40_900)
        .assert_fails(Promise::P1, "change=5 has retags, and was skipped");
}

#[test]
fn change_saved_twice_fails() {
    let mut fixture = Fixture::new();
    fixture.add_read(5, 40_000, ChangeState::Complete, Some(10));
    fixture.assert_fails(Promise::P1, "saved twice");
    let mut fixture = Fixture::new();
    fixture.add(40_000, Event::Replied { request: 2, outcome: Outcome::Saved(Some(9)) });
    fixture.assert_fails(Promise::P1, "request=2 was answered");
}

#[test]
fn reordered_changes_fail() {
    let policy = || create_rule_change(create_policy(80, "100.64.2.0/24"), false);
    let mut fixture = Fixture::new();
    fixture.add_rule_change(6, 40_000, policy(), 10);
    fixture.add_rule_change(5, 41_000, policy(), 11);
    let report = fixture.assert_fails(Promise::P1, "change=6 was saved before change=5 was sent");
    assert!(report.to_string().contains("change=6 started before an earlier one"));
}

#[test]
fn state_regression_fails() {
    let mut fixture = Fixture::new();
    fixture.add_read(3, 40_000, ChangeState::Running, None);
    fixture.assert_fails(Promise::P1, "and later running");
}

/// Change 5 removes traffic between the scanner and the server, and is still open at the end.
fn create_open_removal(deadline: Option<Duration>) -> Fixture {
    let mut fixture = Fixture::new();
    let policy = Some(create_policy(81, "100.64.2.0/24"));
    fixture.add_request(
        5,
        36_000,
        Action::ApplyPolicy { policy, retags: vec![], is_overlapping: true, deadline },
    );
    fixture.add_read(5, 36_050, ChangeState::Enforced, Some(10));
    fixture
}

#[test]
fn removal_stays_open_only_while_both_ends_of_a_pair_are_away() {
    let test_cases: [(&[NodeIndex], _, _); 4] = [
        (&[SCANNER, SERVER], END_MS, false),
        (&[SCANNER, SERVER], 45_000, true),
        (&[SCANNER], END_MS, true),
        (&[GATEWAY, SERVER], END_MS, true),
    ];
    for (nodes, end_ms, is_stuck) in test_cases {
        let mut fixture = create_open_removal(None);
        fixture.add_fault(FaultKind::ControlPartition, nodes, 35_500..end_ms);
        let report = fixture.check().to_string();
        assert_eq!(report.contains("change=5 is still enforced"), is_stuck, "nodes={nodes:?}");
    }
}

#[test]
fn deadline_of_a_removal_cuts_its_nodes_off() {
    let mut fixture = create_open_removal(Some(Duration::from_secs(1)));
    fixture.add_fault(FaultKind::ControlPartition, &[SCANNER, SERVER], 35_500..END_MS);
    fixture.add(55_000, Event::Reported { node: SERVER, generation: 9, state: NodeState::Offline });
    let report = fixture.assert_fails(Promise::P4, "server is late for change=5, but not cut off");
    assert_eq!(report.violation_count, 1, "the two keep their flow, so the change stays open");
}

#[test]
fn explicit_deadline_cuts_off_the_nodes_of_an_earlier_removal() {
    for deadline in [None, Some(Duration::from_secs(1))] {
        let mut fixture = create_open_removal(None);
        let action =
            Action::ApplyPolicy { policy: None, retags: vec![], is_overlapping: true, deadline };
        fixture.add_request(6, 36_100, action);
        fixture.add_read(6, 36_150, ChangeState::Enforced, Some(11));
        fixture.add_fault(FaultKind::ControlPartition, &[SCANNER, SERVER], 35_500..END_MS);
        let state = NodeState::Offline;
        fixture.add(55_000, Event::Reported { node: SERVER, generation: 9, state });
        let is_late = fixture.check().to_string().contains("server is late for change=5");
        assert_eq!(is_late, deadline.is_some(), "deadline={deadline:?}");
    }
}

#[test]
fn overlapping_change_is_never_queued() {
    let mut fixture = create_open_removal(None);
    fixture.add_read(5, 36_040, ChangeState::Queued, None);
    fixture.assert_fails(Promise::P6, "change=5 was queued despite overlap");
}

/// The transition `id` of the fixture is complete only at `complete_ms`.
fn delay_completion(id: ChangeId, complete_ms: i64) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.remove_events(0..END_MS, |event| matches!(event, Event::Observed { changes, .. } if (changes[0].id, changes[0].state) == (id, ChangeState::Complete)));
    fixture.add_read(id, complete_ms, ChangeState::Complete, None);
    fixture
}

#[test]
fn renumber_stays_enforced_only_until_its_approval() {
    delay_completion(3, 50_000).assert_fails(Promise::P6, "change=3 ended at 50.000s");
    for (approved_ms, violation_count) in [(45_000, 0), (35_000, 1)] {
        let mut fixture = delay_completion(3, 50_000);
        fixture.add(20_000, Event::NeedsApproval { request: 3 });
        fixture.add_request(9, approved_ms, Action::ApproveRetire(3));
        assert_eq!(fixture.check().violation_count, violation_count, "approved_ms={approved_ms}");
    }
}

/// The deadline is at 40 s, `grace` is 10 s, and the checker allows 7 s more.
#[test]
fn flapping_node_holds_a_rotation_only_until_its_deadline() {
    for (complete_ms, violation_count) in [(56_000, 0), (58_000, 1)] {
        let mut fixture = delay_completion(4, complete_ms);
        for start_ms in (33_000..END_MS).step_by(3000) {
            fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], start_ms..start_ms + 2000);
        }
        assert_eq!(fixture.check().violation_count, violation_count, "complete_ms={complete_ms}");
    }
}

#[test]
fn unrelated_offline_node_does_not_excuse_an_open_revocation() {
    for (node, is_stuck) in [(SERVER, false), (SCANNER, true)] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::ControlPartition, &[node], 39_000..END_MS);
        fixture.add_request(5, 40_000, Action::Revoke(GATEWAY));
        if node != SERVER {
            fixture.add_generation(40_010, SERVER, 10);
            fixture.remove_deliveries(STREAM_FLOW, 40_000..2 * END_MS);
        }
        fixture.add_read(5, 41_000, ChangeState::Enforced, Some(10));
        assert_eq!(fixture.check().violation_count, u64::from(is_stuck), "node={node}");
    }
}

#[test]
fn report_leaves_no_figure_at_zero_for_lack_of_data() {
    let mut fixture = Fixture::new();
    for flow in KEPT_FLOW..STREAM_FLOW {
        fixture.get_flow_mut(flow).interval = Duration::from_millis(100);
    }
    fixture.remove_deliveries(KEPT_FLOW, 40_000..41_000);
    fixture.add_fault(FaultKind::ControlPartition, &[SCANNER, SERVER], 9_000..10_001);
    fixture.add_fault(FaultKind::NodeDown, &[GATEWAY], 40_000..41_000);
    fixture.add(40_500, Event::StreamReset { flow: STREAM_FLOW });
    let report = fixture.assert_passes();
    assert_eq!((report.max_gap_ms, report.max_slow_gap_ms), (None, Some(920.0)));
    assert_eq!(report.excused_stream_reset_count, 1);
    assert_eq!((report.changes[0].node_p99_ms, report.changes[0].closed_ms), (None, None));
}

#[test]
fn stuck_revocation_fails() {
    let mut fixture = Fixture::new();
    fixture.add_request(5, 40_000, Action::Revoke(GATEWAY));
    fixture.add_read(5, 41_000, ChangeState::Running, Some(10));
    fixture.assert_fails(Promise::P6, "change=5 is still running");
}

#[test]
fn run_without_forbidden_traffic_fails() {
    let mut fixture = Fixture::new();
    fixture.remove_events(0..END_MS, |event| matches!(event, Event::Sent { flow: 1..=3 }));
    let report = fixture.assert_fails(Promise::Run, "forbidden_sent_count=0");
    assert_eq!(report.violation_count, 1);
}

#[test]
fn run_below_its_load_fails() {
    let mut fixture = Fixture::new();
    let Event::Run(run) = &mut fixture.events[0].1 else { unreachable!() };
    (run.min_node_count, run.min_tunnel_count, run.min_sent_count) = (4, 3, 1_000_000);
    (run.min_change_count, run.min_fault_count) = (4, 1);
    assert_eq!(fixture.assert_fails(Promise::Run, "tunnel_count=2").violation_count, 5);
}

#[test]
fn request_without_answer_fails() {
    let mut fixture = Fixture::new();
    fixture.add(40_000, Event::Requested { request: 9, action: Action::Revoke(GATEWAY).into() });
    fixture.assert_fails(Promise::Run, "request=9 has no definite answer");
}

/// Stages change 3: the gateway is advanced at 28 s, 7 s after the other nodes, and switches at
/// `switched_ms`. The retirement and the key rotation move 15 s later.
fn create_staged_renumber(switched_ms: i64) -> Fixture {
    let mut fixture = Fixture::new();
    for (ms, event) in &mut fixture.events {
        let is_traffic = matches!(event, Event::Sent { .. } | Event::Delivered { .. });
        if (22_000..END_MS).contains(ms) && !is_traffic {
            *ms += 15_000;
            if let Event::Observed { read_started_at, .. } = event {
                *read_started_at = to_timestamp(*ms - 1);
            }
        }
    }
    fixture.add(20_000, Event::Staged { request: 3 });
    fixture.add(20_000, Event::NeedsApproval { request: 3 });
    for (ms, nodes) in [(21_000, vec![SCANNER, SERVER]), (28_000, vec![GATEWAY])] {
        let requested_at = to_timestamp(ms);
        fixture.add(ms + 50, Event::Advanced { change: 3, requested_at, nodes: nodes.into() });
    }
    fixture.add_request(9, 36_000, Action::ApproveRetire(3));
    fixture.delay_node(GATEWAY, 21_000..switched_ms);
    fixture
}

#[test]
fn staged_renumber_measures_each_switch_from_its_own_stage() {
    create_staged_renumber(28_030).assert_passes();
    create_staged_renumber(27_000).assert_fails(Promise::P6, "node=gateway before its stage");
    create_staged_renumber(33_100).assert_fails(Promise::P6, "node=gateway is live at 33.050s");

    let create_partitioned_fixture = |switched_ms| {
        let mut fixture = create_staged_renumber(switched_ms);
        fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 27_000..30_000);
        fixture
    };
    create_partitioned_fixture(34_900).assert_passes();
    create_partitioned_fixture(35_100).assert_fails(Promise::P6, "node=gateway is live at 35.000s");

    // The gateway is never advanced, and still uses its old address at `complete`.
    let mut fixture = create_staged_renumber(28_030);
    fixture.remove_events(28_000..END_MS, |event| {
        matches!(
            event,
            Event::Advanced { .. }
                | Event::Node { node: GATEWAY, event: NodeEvent::Addresses { .. } }
        )
    });
    fixture.assert_fails(Promise::P6, "the address of node=gateway is not final");
}

#[test]
fn durations_of_minutes_stay_in_separate_columns() {
    let mut report = Fixture::new().assert_passes();
    report.changes[0].node_p99_ms = Some(118_006.5);
    report.changes[0].node_max_ms = Some(118_560.3);
    assert!(report.to_string().contains(" 2 118006.5 ms 118560.3 ms "), "{report}");
}

/// The part `other` allows the scanner port 9 from change 5 on. Change 6 of `main`
/// stays open, and change 7 removes port 9 from `other` and is complete at 38 s.
fn create_two_parts() -> Fixture {
    let mut fixture = Fixture::new();
    let grants = create_policy(9, "100.64.2.0/24").grants[1..2].to_vec();
    for (id, ms, grants, generation) in [(5, 35_200, grants, 10), (7, 37_950, Vec::new(), 12)] {
        fixture.add(ms, Event::InPart { request: id as RequestId, part: "other".into() });
        fixture.add_rule_change(id, ms, create_rule_change(Policy { grants }, false), generation);
    }
    fixture.add_request(6, 36_000, create_rule_change(create_policy(80, "100.64.2.0/24"), false));
    ALL_NODES.into_iter().for_each(|node| fixture.add_generation(36_010, node, 11));
    fixture.add_read(6, 36_050, ChangeState::Enforced, Some(11));
    fixture
}

#[test]
fn an_open_change_excuses_no_flow_that_another_part_has_closed() {
    for (ms, is_violation) in [(37_000, false), (40_000, true)] {
        let mut fixture = create_two_parts();
        fixture.add_delivery(FORBIDDEN_FLOW, false, ms, ms + 1);
        let report = fixture.check().to_string();
        assert_eq!(report.contains("rules of each part deny it"), is_violation, "{report}");
        assert!(!report.contains("still open after a later one"), "{report}");
    }
}

#[test]
fn a_change_may_wait_only_for_its_own_part() {
    for (part, is_stuck) in [("", false), ("other", true)] {
        let mut fixture = create_open_removal(None);
        fixture.add_fault(FaultKind::ControlPartition, &[SCANNER, SERVER], 35_500..END_MS);
        fixture.add(37_000, Event::InPart { request: 6, part: part.into() });
        fixture.add_request(
            6,
            37_000,
            create_rule_change(create_policy(81, "100.64.2.0/24"), false),
        );
        fixture.add_read(6, 59_000, ChangeState::Queued, None);
        let report = fixture.check().to_string();
        assert_eq!(report.contains("change=6 is still queued"), is_stuck, "{report}");
    }
}
