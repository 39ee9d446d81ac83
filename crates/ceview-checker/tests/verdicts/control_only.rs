//! The verdicts and figures of control-only nodes, and the stages of a change.

use std::time::Duration;

use ceview_checker::ControlOnlyEffect::{AddressSwitch, KeySwitch, Rules};
use ceview_checker::*;

use crate::fixture::*;

const SUMMARY: ControlOnlySummary = ControlOnlySummary {
    node_count: 110,
    undisturbed_count: 100,
    disconnected_count: 0,
    disorder_count: 0,
    early_ack_count: 0,
    min_generation: Some(9),
};

/// 100 nodes pass every change in time. 10 others return from a fault at 40 s, and then catch up.
fn create_fixture(summary: ControlOnlySummary) -> Fixture {
    let mut fixture = Fixture::new();
    for (ms, effect) in
        [(10_000, Rules { generation: 3 }), (21_000, AddressSwitch), (31_000, KeySwitch)]
    {
        for (delay_ms, node_count) in [(5, 98), (20, 1), (40, 1)] {
            fixture.add(
                ms + delay_ms,
                Event::ControlOnlyApplied { effect, live_for: None, node_count },
            );
        }
        let live_for = Some(Duration::from_secs(1));
        fixture.add(41_000, Event::ControlOnlyApplied { effect, live_for, node_count: 10 });
    }
    fixture.add(END_MS + 1, Event::ControlOnlySummary(summary.into()));
    fixture
}

#[test]
fn figures_are_labeled_and_omit_the_nodes_that_were_offline() {
    let report = create_fixture(SUMMARY).assert_passes();
    assert_eq!((report.node_count, report.control_only_node_count), (3, 110));
    for (change, start_ms) in report.changes.iter().zip([0.0, 1000.0, 1000.0]) {
        let [node_p50_ms, node_p99_ms, node_max_ms] = [5.0, 20.0, 40.0].map(|ms| start_ms + ms);
        let expected =
            ControlOnlyLatency { audience_count: 100, node_p50_ms, node_p99_ms, node_max_ms };
        assert_eq!(change.control_only, Some(expected), "change={}", change.id);
    }
    assert!(report.to_string().contains("control-only       100"), "{report}");
}

#[test]
fn each_count_of_the_summary_has_its_violation() {
    let test_cases = [
        (ControlOnlySummary { disorder_count: 1, ..SUMMARY }, Promise::P1, "skipped"),
        (ControlOnlySummary { early_ack_count: 1, ..SUMMARY }, Promise::P5, "were ahead"),
        (ControlOnlySummary { disconnected_count: 1, ..SUMMARY }, Promise::Run, "no session"),
        (ControlOnlySummary { undisturbed_count: 101, ..SUMMARY }, Promise::P6, "node_count=100"),
        (
            ControlOnlySummary { min_generation: Some(2), ..SUMMARY },
            Promise::P6,
            "min_generation=2",
        ),
    ];
    for (summary, promise, expected_text) in test_cases {
        create_fixture(summary).assert_fails(promise, expected_text);
    }
}

#[test]
fn live_node_must_have_a_change_when_it_is_enforced() {
    for (ms, effect) in
        [(10_051, Rules { generation: 3 }), (21_051, AddressSwitch), (31_051, KeySwitch)]
    {
        let mut fixture = create_fixture(SUMMARY);
        fixture.add(ms, Event::ControlOnlyApplied { effect, live_for: None, node_count: 2 });
        fixture.assert_fails(Promise::P5, "enforced before 2 live nodes had it");
    }
}

#[test]
fn stage_spans_the_first_and_the_last_controller() {
    let mut fixture = Fixture::new();
    for ms in [10_004, 10_009, 10_002] {
        fixture.add(ms, Event::Stage { change: 2, stage: "applied".into() });
    }
    let changes = fixture.assert_passes().changes;
    assert_eq!(changes[0].stages["applied"], StageSpan { first_ms: 2.0, last_ms: 9.0 });
    assert!(changes[1].stages.is_empty());
}
