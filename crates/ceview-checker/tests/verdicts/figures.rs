//! The report's figures include the slowest cases.

use std::time::Duration;

use ceview_checker::*;

use crate::fixture::*;

fn get_figures(change: &ChangeReport) -> (u64, Option<f64>, Option<f64>) {
    (change.audience_count, change.node_p99_ms, change.closed_ms)
}

#[test]
fn node_counts_after_its_return_and_with_a_lost_majority_or_a_full_disk() {
    let test_cases: [(_, &[NodeIndex], _); 4] = [
        (FaultKind::ControlPartition, &[SCANNER, SERVER], 9_000..9_990),
        (FaultKind::ControllerMajority, &[], 9_000..9_990),
        (FaultKind::ControllerMajority, &[], 9_000..10_005),
        (FaultKind::DiskFailure, &[SERVER], 9_000..11_000),
    ];
    for (kind, nodes, ms) in test_cases {
        let mut fixture = Fixture::new();
        fixture.add_fault(kind, nodes, ms);
        fixture.delay_node(SERVER, 10_000..10_045);
        let figures = get_figures(&fixture.assert_passes().changes[0]);
        assert_eq!(figures, (2, Some(45.0), Some(10.0)), "kind={kind:?}");
    }
}

#[test]
fn times_start_when_the_request_was_due() {
    let mut fixture = Fixture::new();
    fixture.add(9_750, Event::Due { request: 2 });
    let change = &fixture.assert_passes().changes[0];
    assert_eq!(get_figures(change), (2, Some(270.0), Some(260.0)));
    assert_eq!((change.submit_delay_ms, change.enforced_ms), (250.0, Some(300.0)));
}

#[test]
fn wait_that_a_fault_ends_counts_if_it_is_the_longest() {
    for (fault_start_ms, expected) in [(10_005, (1, Some(10.0))), (10_040, (2, Some(40.0)))] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::ControlPartition, &[SERVER], fault_start_ms..10_080);
        fixture.delay_node(SERVER, 10_000..10_090);
        let change = &fixture.assert_passes().changes[0];
        assert_eq!((change.audience_count, change.node_p99_ms), expected);
    }
}

#[test]
fn rule_change_that_never_starts_counts_until_the_end() {
    let mut fixture = Fixture::new();
    fixture.add_request(5, 58_000, create_rule_change(create_policy(81, "100.64.2.0/24"), false));
    fixture.add_read(5, 58_010, ChangeState::Queued, None);
    assert_eq!(get_figures(&fixture.check().changes[3]), (2, Some(2000.0), Some(2000.0)));
}

#[test]
fn revocation_is_measured_and_checked_at_the_peers() {
    let create_fixture = |applied_ms| {
        let mut fixture = Fixture::new();
        fixture.add_request(5, 40_000, Action::Revoke(GATEWAY));
        fixture.add_generation(applied_ms, SERVER, 10);
        fixture.add_read(5, 40_050, ChangeState::Complete, Some(10));
        fixture.remove_deliveries(STREAM_FLOW, 40_000..2 * END_MS);
        fixture
    };
    let change = &create_fixture(40_030).assert_passes().changes[3];
    assert_eq!(change.kind, ChangeKind::Revocation);
    assert_eq!(get_figures(change), (1, Some(30.0), Some(30.0)));
    create_fixture(40_060).assert_fails(Promise::P5, "before it took effect on node=server");
}

#[test]
fn gap_of_a_slow_stream_excludes_its_interval() {
    let mut fixture = Fixture::new();
    fixture.get_flow_mut(STREAM_FLOW).interval = Duration::from_millis(900);
    fixture.remove_deliveries(STREAM_FLOW, 40_000..41_000);
    let report = fixture.assert_passes();
    assert_eq!(report.max_stream_gap_ms, Some(120.0));
    assert!(report.to_string().contains("after a new rule or a fault: 82.0 ms"), "{report}");
}
