//! Requests, change states and the load of the run.

use ceview_checker::*;

use crate::fixture::*;

#[test]
fn correct_history_passes_with_exact_figures() {
    let report = Fixture::new().assert_passes();
    assert_eq!((report.node_count, report.tunnel_count, report.max_gap_ms), (3, 2, 20.0));
    assert_eq!(report.forbidden_delivered_count, 0);
    // The forbidden flow, the closed flow after 10,050 ms and the opened flow before 10,000 ms.
    assert_eq!(report.forbidden_sent_count, 2975 + 2497 + 475);
    let figures: Vec<_> = (report.changes.iter())
        .map(|change| (change.kind, change.audience_count, change.node_p99_ms, change.enforced_ms))
        .collect();
    let expected = [
        (ChangeKind::Policy, 2, 20.0, Some(50.0)),
        (ChangeKind::Renumber, 3, 1030.0, Some(1050.0)),
        (ChangeKind::KeyRotation, 3, 1030.0, Some(1050.0)),
    ];
    assert_eq!(figures, expected);
    assert!(report.to_string().ends_with("verdict: PASS"));
}

#[test]
fn lost_change_fails() {
    let mut fixture = Fixture::new();
    fixture.add_request(5, 40_000, Action::RotateKeys { nodes: None, deadline: None });
    fixture.assert_fails(Promise::P1, "change=5 was saved, and is lost");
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

#[test]
fn stuck_change_fails_unless_a_fault_explains_it() {
    let create_fixture = || {
        let mut fixture = Fixture::new();
        fixture.add_request(5, 40_000, create_rule_change(Policy::default(), false));
        fixture.add_read(5, 41_000, ChangeState::Queued, None);
        fixture
    };
    create_fixture().assert_fails(Promise::P6, "change=5 is still queued");
    let test_cases: [(&[NodeIndex], _); 2] = [(&[GATEWAY], 1), (&[GATEWAY, SERVER], 0)];
    for (stragglers, violation_count) in test_cases {
        let mut fixture = create_fixture();
        fixture.add_fault(FaultKind::ControlPartition, stragglers, 39_000..END_MS);
        assert_eq!(fixture.check().violation_count, violation_count, "stragglers={stragglers:?}");
    }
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
