//! Generations, acknowledgements, retirement and cut-off.

use ceview_checker::*;

use crate::fixture::*;

#[test]
fn invalid_node_event_fails() {
    let other_history = Head { hash: 1, ..create_head(9) };
    let test_cases = [
        (
            NodeEvent::Applied { from: create_head(10), to: create_head(11) },
            Promise::P1,
            "but was at",
        ),
        (
            NodeEvent::Applied { from: create_head(9), to: create_head(8) },
            Promise::P1,
            "but was at",
        ),
        (
            NodeEvent::Applied { from: create_head(9), to: other_history },
            Promise::P1,
            "another hash",
        ),
        (NodeEvent::Snapshot { head: create_head(12), incarnation: 1 }, Promise::P1, "skipped"),
        (NodeEvent::Acked { generation: 10 }, Promise::P5, "acknowledged generation=10"),
        (NodeEvent::Started { head: Some(create_head(8)) }, Promise::P5, "its disk has"),
        (NodeEvent::CutOff, Promise::P4, "before any deadline"),
    ];
    for (event, promise, expected_text) in test_cases {
        let mut fixture = Fixture::new();
        fixture.add_node_event(40_000, GATEWAY, event);
        fixture.assert_fails(promise, expected_text);
    }
}

#[test]
fn forwarding_from_an_old_disk_fails() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::DiskRollback, &[GATEWAY], 39_000..39_001);
    fixture.add_node_event(40_000, GATEWAY, NodeEvent::Started { head: Some(create_head(8)) });
    fixture.add_node_event(40_001, GATEWAY, NodeEvent::Forwarding(true));
    assert_eq!(fixture.assert_fails(Promise::P5, "forwards at generation=8").violation_count, 1);
}

#[test]
fn report_ahead_of_enforcement_fails() {
    let mut fixture = Fixture::new();
    fixture.add(10_015, Event::Reported { node: SERVER, generation: 3, state: NodeState::Live });
    fixture.assert_fails(Promise::P5, "the API reported generation=3");
}

#[test]
fn enforced_state_ahead_of_a_live_node_fails() {
    let create_fixture = || {
        let mut fixture = Fixture::new();
        fixture.delay_node(SERVER, 10_000..10_090);
        fixture
    };
    create_fixture().assert_fails(Promise::P5, "change=2 was enforced 40ms before");
    let mut fixture = create_fixture();
    fixture.add_fault(FaultKind::ControlPartition, &[SERVER], 9000..10_080);
    assert_eq!(fixture.assert_passes().changes[0].audience_count, 1);
}

#[test]
fn half_applied_change_fails() {
    let mut fixture = Fixture::new();
    fixture
        .remove_events(31_000..END_MS, |event| matches!(event, Event::Node { node: GATEWAY, .. }));
    fixture.assert_fails(Promise::P6, "change=4 never took effect on node=gateway");
    let mut fixture = Fixture::new();
    fixture.remove_events(22_000..23_000, |event| {
        matches!(event, Event::Node { node: GATEWAY, event: NodeEvent::Addresses { .. } })
    });
    fixture.assert_fails(Promise::P6, "the address of node=gateway is not final");
}

#[test]
fn retirement_before_a_straggler_confirms_fails() {
    for (ms, credential) in [(20_500..25_000, "address"), (30_500..34_000, "key")] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::NodeOffline, &[GATEWAY], ms.clone());
        fixture.delay_node(GATEWAY, ms);
        let report = fixture.assert_fails(Promise::P4, &format!("server retired its {credential}"));
        assert_eq!(report.violation_count, 1);
    }
}

/// The gateway misses the rotation, whose deadline is at 40 s, and is back at 45 s.
fn create_cut_off(cut_off_ms: i64) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 29_000..45_000);
    fixture.remove_events(29_000..END_MS, |event| {
        matches!(event, Event::Node { node: GATEWAY, .. } | Event::Reported { node: GATEWAY, .. })
    });
    fixture.add(
        cut_off_ms,
        Event::Reported { node: GATEWAY, generation: 6, state: NodeState::CutOff },
    );
    fixture.remove_deliveries(STREAM_FLOW, cut_off_ms..46_000);
    fixture
}

#[test]
fn cut_off_needs_a_passed_deadline_and_a_resync() {
    let add_resync = |mut fixture: Fixture| {
        let snapshot = NodeEvent::Snapshot { head: create_head(9), incarnation: 1 };
        fixture.add_node_event(45_500, GATEWAY, snapshot);
        fixture.add_node_event(45_500, GATEWAY, NodeEvent::Keys { active: 200, standby: None });
        fixture
    };
    add_resync(create_cut_off(40_500)).assert_passes();
    let report =
        add_resync(create_cut_off(35_000)).assert_fails(Promise::P4, "before any deadline");
    assert!(report.violation_counts.contains_key(&Promise::P3));
    create_cut_off(40_500).assert_fails(Promise::P4, "did not resync");
}

#[test]
fn straggler_that_never_catches_up_fails() {
    let create_fixture = |fault_end_ms| {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 39_000..fault_end_ms);
        let mut policy = create_policy(80, "100.64.2.0/24");
        policy.grants[2].services.push(Service::from_port(Protocol::Tcp, 444));
        fixture.add_rule_change(5, 40_000, create_rule_change(policy, false), 10);
        fixture.remove_events(40_000..END_MS, |event| {
            matches!(event, Event::Node { node: GATEWAY, .. })
        });
        fixture
    };
    create_fixture(END_MS).assert_passes();
    create_fixture(45_000).assert_fails(Promise::P6, "node=gateway is live at the end");
}

#[test]
fn overdue_change_waits_for_step_timeout_and_still_reaches_live_nodes() {
    let create_fixture = |complete_ms, applied_ms| {
        let mut fixture = Fixture::new();
        let mut policy = create_policy(80, "100.64.2.0/24");
        policy.grants[2].services.push(Service::from_port(Protocol::Tcp, 444));
        fixture.add_request(5, 40_000, create_rule_change(policy, false));
        fixture.add_generation(40_010, SERVER, 10);
        fixture.add_generation(applied_ms, GATEWAY, 10);
        fixture.add_read(5, complete_ms, ChangeState::Complete, Some(10));
        let Some((_, Event::Observed { changes, .. })) = fixture.events.last_mut() else {
            unreachable!()
        };
        changes[0].is_enforced = false;
        fixture
    };
    let report = create_fixture(42_000, 43_000).assert_passes();
    assert_eq!((report.overdue_change_count, report.changes[3].node_max_ms), (1, 3000.0));
    create_fixture(41_000, 43_000).assert_fails(Promise::P5, "before it was enforced or overdue");
    create_fixture(42_000, 48_000)
        .assert_fails(Promise::P5, "before it took effect on node=gateway");
}
