//! Generations, acknowledgements, retirement and cut-off.

use std::time::Duration;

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

/// The gateway misses the rotation, whose deadline is at 40 s, and is back at 45 s. The others
/// retire their keys at `retired_ms`, and the rotation is complete at 41 s.
fn create_cut_off(cut_off_ms: i64, retired_ms: i64) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 29_000..45_000);
    fixture.remove_events(29_000..END_MS, |event| {
        matches!(event, Event::Node { node: GATEWAY, .. } | Event::Reported { node: GATEWAY, .. })
    });
    fixture.remove_events(32_000..END_MS, |event| matches!(event, Event::Observed { .. }));
    fixture.add_read(4, 41_000, ChangeState::Complete, None);
    [SCANNER, SERVER].into_iter().for_each(|node| fixture.delay_node(node, 32_000..retired_ms));
    fixture.add(1000, Event::Reported { node: SERVER, generation: 2, state: NodeState::Live });
    add_cut_off_report(&mut fixture, cut_off_ms);
    fixture.remove_deliveries(STREAM_FLOW, cut_off_ms..46_000);
    fixture
}

fn add_cut_off_report(fixture: &mut Fixture, ms: i64) {
    fixture.add(ms, Event::Reported { node: GATEWAY, generation: 6, state: NodeState::CutOff });
}

fn add_resync(mut fixture: Fixture) -> Fixture {
    let snapshot = NodeEvent::Snapshot { head: create_head(9), incarnation: 1 };
    fixture.add_node_event(45_500, GATEWAY, snapshot);
    fixture.add_node_event(45_500, GATEWAY, NodeEvent::Keys { active: 200, standby: None });
    fixture.add_node_event(45_501, GATEWAY, NodeEvent::Acked { generation: 9 });
    fixture.add_node_event(45_502, GATEWAY, NodeEvent::Forwarding(true));
    fixture
}

#[test]
fn cut_off_needs_a_passed_deadline_and_a_resync() {
    add_resync(create_cut_off(40_500, 40_600)).assert_passes();
    let report =
        add_resync(create_cut_off(35_000, 40_600)).assert_fails(Promise::P4, "before any deadline");
    assert!(report.violation_counts.contains_key(&Promise::P3));
    create_cut_off(40_500, 40_600).assert_fails(Promise::P4, "did not resync");
}

#[test]
fn each_rotation_after_a_resync_needs_one() {
    let add_rotations = |mut fixture: Fixture, count| {
        fixture.add(END_MS, Event::ResyncRotations { count });
        fixture
    };
    let create_resync = || add_resync(create_cut_off(40_500, 40_600));
    add_rotations(create_resync(), 1).assert_passes();
    add_rotations(create_resync(), 2).assert_fails(Promise::P1, "resync_count=1");
    add_rotations(Fixture::new(), 1).assert_fails(Promise::P1, "resync_count=0");
}

#[test]
fn resync_does_not_undo_an_acknowledgement() {
    let mut fixture = create_late_cut_off();
    fixture.add_generation(35_500, GATEWAY, 10);
    fixture.add_node_event(45_000, GATEWAY, NodeEvent::Started { head: Some(create_head(9)) });
    fixture.assert_fails(Promise::P5, "forwards at generation=9 after acknowledging generation=10");
}

#[test]
fn acknowledged_epoch_is_on_the_disk() {
    for has_rollback in [false, true] {
        let mut fixture = Fixture::new();
        let head = Head { epoch: 1, ..create_head(10) };
        fixture.add_node_event(40_000, GATEWAY, NodeEvent::Snapshot { head, incarnation: 1 });
        fixture.add_node_event(40_001, GATEWAY, NodeEvent::Acked { generation: 10 });
        if has_rollback {
            fixture.add_fault(FaultKind::DiskRollback, &[GATEWAY], 40_500..40_501);
        }
        fixture.add_node_event(41_000, GATEWAY, NodeEvent::Started { head: Some(create_head(9)) });
        let is_lost = fixture.check().to_string().contains("acknowledged epoch=1, but its disk");
        assert_eq!(is_lost, !has_rollback, "has_rollback={has_rollback}");
    }
}

/// The server and the gateway are away from 36 s to 45 s, and the gateway is cut off at 40.5 s.
fn create_late_cut_off() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::ControlPartition, &[SERVER, GATEWAY], 36_000..45_000);
    add_cut_off_report(&mut fixture, 40_500);
    add_resync(fixture)
}

fn has_early_cut_off(fixture: Fixture) -> bool {
    fixture.check().to_string().contains("before any deadline")
}

#[test]
fn renumber_cuts_off_no_node_while_it_waits_for_approval() {
    for (approved_ms, is_early) in [(39_000, false), (41_000, true)] {
        let mut fixture = create_late_cut_off();
        let (range, deadline) = ("172.16.0.0/16".parse().unwrap(), Some(Duration::from_secs(1)));
        let renumber = Action::Renumber { range, explicit_addresses: vec![], deadline };
        fixture.add(37_000, Event::NeedsApproval { request: 5 });
        fixture.add_request(5, 37_000, renumber);
        fixture.add_read(5, 37_100, ChangeState::Enforced, None);
        fixture.add_request(9, approved_ms, Action::ApproveRetire(5));
        assert_eq!(has_early_cut_off(fixture), is_early, "approved_ms={approved_ms}");
    }
}

#[test]
fn automatic_rotation_cuts_off_no_node() {
    let mut fixture = create_late_cut_off();
    let Event::Run(run) = &mut fixture.events[0].1 else { unreachable!() };
    run.has_automatic_rotation = true;
    let (kind, state) = (ChangeKind::KeyRotation, ChangeState::Enforced);
    let changes = vec![ObservedChange { id: 5, kind, state, generation: None, is_enforced: true }];
    let read_started_at = to_timestamp(37_000);
    fixture.add(37_001, Event::Observed { read_started_at, changes, is_full_list: false });
    assert!(has_early_cut_off(fixture));
}

#[test]
fn explicit_deadline_covers_the_flows_of_an_earlier_open_removal() {
    for (network, is_early) in [("100.64.3.0/24", false), ("100.64.2.0/24", true)] {
        let mut fixture = create_late_cut_off();
        for (id, deadline) in [(5, None), (6, Some(Duration::from_secs(1)))] {
            let (policy, ms) = (Some(create_policy(80, network)), 37_000 + 100 * id as i64);
            let action =
                Action::ApplyPolicy { policy, retags: vec![], is_overlapping: true, deadline };
            fixture.add_request(id, ms, action);
            fixture.add_read(id, ms + 50, ChangeState::Enforced, Some(id + 5));
        }
        assert_eq!(has_early_cut_off(fixture), is_early, "network={network}");
    }
}

#[test]
fn second_fault_of_a_node_that_is_cut_off_strands_no_peer() {
    let mut fixture = add_resync(create_cut_off(40_500, 40_600));
    fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 42_000..45_000);
    fixture.add_request(5, 43_000, Action::RotateKeys { nodes: Some(vec![]), deadline: None });
    fixture.add_read(5, 43_010, ChangeState::Complete, None);
    fixture.assert_passes();
}

#[test]
fn cut_off_just_after_a_return_exempts_traffic_until_the_resync() {
    let create_fixture = |stopped_ms: std::ops::Range<i64>| {
        let mut fixture = add_resync(create_cut_off(45_400, 40_600));
        fixture.add_delivery(STREAM_FLOW, false, 45_100, 45_101);
        fixture.add(stopped_ms.start, Event::StreamReset { flow: STREAM_FLOW });
        fixture.remove_deliveries(STREAM_FLOW, stopped_ms);
        fixture
    };
    create_fixture(45_400..48_000).assert_passes();
    let report = create_fixture(46_500..49_000).assert_fails(Promise::P3, "reset");
    assert_eq!(report.violation_count, 2);
}

#[test]
fn late_resync_does_not_extend_recovery_timeout() {
    let mut fixture = add_resync(create_cut_off(40_500, 40_600));
    fixture.remove_events(45_502..45_503, |event| matches!(event, Event::Node { .. }));
    fixture.add_node_event(49_500, GATEWAY, NodeEvent::Forwarding(true));
    fixture.remove_deliveries(STREAM_FLOW, 46_000..54_000);
    fixture.assert_fails(Promise::P3, "");
}

#[test]
fn later_cut_off_does_not_exempt_an_early_retirement() {
    add_resync(create_cut_off(40_500, 33_000)).assert_fails(Promise::P4, "server retired its key");
}

#[test]
fn deadline_of_a_finished_change_justifies_no_cut_off() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 32_040..45_000);
    add_cut_off_report(&mut fixture, 40_500);
    add_resync(fixture).assert_fails(Promise::P4, "before any deadline");
}

#[test]
fn lease_lasts_half_its_duration_into_a_fault() {
    let create_fixture = |cut_off_ms| {
        let mut fixture = Fixture::new();
        let Event::Run(run) = &mut fixture.events[0].1 else { unreachable!() };
        run.offline_deadline = Duration::from_secs(12);
        fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 36_000..45_000);
        add_cut_off_report(&mut fixture, cut_off_ms);
        add_resync(fixture)
    };
    create_fixture(42_000).assert_passes();
    create_fixture(41_000).assert_fails(Promise::P4, "before any deadline");
}

#[test]
fn one_cut_off_exempts_no_later_cut_off_or_snapshot() {
    let mut fixture = add_resync(create_cut_off(40_500, 40_600));
    fixture.add_node_event(55_000, GATEWAY, NodeEvent::CutOff);
    fixture.assert_fails(Promise::P4, "cut off at 55.000s");
    let mut fixture = add_resync(create_cut_off(40_500, 40_600));
    let snapshot = NodeEvent::Snapshot { head: create_head(12), incarnation: 2 };
    fixture.add_node_event(55_000, GATEWAY, snapshot);
    fixture.assert_fails(Promise::P1, "without a reason to resync");
}

#[test]
fn node_that_restarts_behind_its_acknowledgement_has_to_replay_before_it_forwards() {
    let create_fixture = |event| {
        let mut fixture = Fixture::new();
        fixture.add_node_event(40_000, GATEWAY, NodeEvent::Started { head: Some(create_head(8)) });
        fixture.add_node_event(40_001, GATEWAY, event);
        fixture
    };
    create_fixture(NodeEvent::Applied { from: create_head(8), to: create_head(9) }).assert_passes();
    create_fixture(NodeEvent::Forwarding(true)).assert_fails(Promise::P5, "after acknowledging");
    create_fixture(NodeEvent::Snapshot { head: create_head(9), incarnation: 2 })
        .assert_fails(Promise::P1, "without a reason to resync");
}

#[test]
fn forwarding_from_a_stale_snapshot_after_an_old_disk_fails() {
    let create_fixture = |generation| {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::DiskRollback, &[GATEWAY], 39_000..39_001);
        let snapshot = NodeEvent::Snapshot { head: create_head(generation), incarnation: 1 };
        let started = NodeEvent::Started { head: Some(create_head(7)) };
        for event in [started, snapshot, NodeEvent::Forwarding(true)] {
            fixture.add_node_event(40_000, GATEWAY, event);
        }
        fixture
    };
    create_fixture(9).assert_passes();
    create_fixture(8).assert_fails(Promise::P5, "after acknowledging generation=9");
    let mut unacknowledged = create_fixture(8);
    unacknowledged.remove_events(32_000..END_MS, |event| {
        matches!(event, Event::Node { node: GATEWAY, event: NodeEvent::Acked { .. } })
    });
    unacknowledged.assert_fails(Promise::P2, "after a restart at generation=9");
}

#[test]
fn restart_of_the_owner_does_not_exempt_an_early_retirement() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::NodeOffline, &[GATEWAY], 30_500..34_000);
    fixture.delay_node(GATEWAY, 30_500..34_000);
    fixture.add_node_event(31_500, SERVER, NodeEvent::Started { head: Some(create_head(8)) });
    fixture.assert_fails(Promise::P4, "server retired its key");
}

#[test]
fn straggler_catches_up_within_recovery_timeout() {
    let create_fixture = |fault_end_ms, applied_ms| {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 39_000..fault_end_ms);
        fixture.add_gateway_rule();
        fixture.delay_node(GATEWAY, 40_000..applied_ms);
        fixture
    };
    create_fixture(END_MS, 2 * END_MS).assert_passes();
    create_fixture(45_000, 49_900).assert_passes();
    create_fixture(45_000, 50_100).assert_fails(Promise::P6, "node=gateway is live at 50.000s");
}

#[test]
fn straggler_that_keeps_a_retired_key_fails() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 31_500..33_000);
    fixture.remove_events(32_000..33_000, |event| {
        matches!(event, Event::Node { node: GATEWAY, event: NodeEvent::Keys { .. } })
    });
    fixture.assert_fails(Promise::P6, "the key of node=gateway is not final");
}

#[test]
fn aborted_renumber_that_leaves_a_new_address_fails() {
    let create_fixture = |standby| {
        let mut fixture = Fixture::new();
        let range = "172.16.0.0/16".parse().unwrap();
        let action = Action::Renumber { range, explicit_addresses: vec![], deadline: None };
        fixture.add_request(5, 40_000, action);
        let addresses = NodeEvent::Addresses { active: get_new_address(GATEWAY), standby };
        fixture.add_node_event(40_500, GATEWAY, addresses);
        fixture.add_read(5, 41_000, ChangeState::Aborted, None);
        fixture
    };
    create_fixture(None).assert_passes();
    create_fixture(Some([172, 16, 2, 1].into())).assert_fails(Promise::P6, "change=5 is aborted");
}

#[test]
fn abort_waits_only_for_a_straggler_that_had_switched() {
    let create_fixture = |gateway_step_count| {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 40_000..END_MS);
        let range = "172.16.0.0/16".parse().unwrap();
        let action = Action::Renumber { range, explicit_addresses: vec![], deadline: None };
        fixture.add_request(5, 40_000, action);
        for (node, step_count) in [(SERVER, 4), (GATEWAY, gateway_step_count)] {
            let (old, new) = (get_new_address(node), [172, 16, node as u8, 1].into());
            let steps = [(old, Some(new)), (new, Some(old)), (old, Some(new)), (old, None)];
            for (step, (active, standby)) in (0..step_count).zip(steps) {
                let ms = 40_100 + 100 * step;
                fixture.add_generation(ms, node, 10 + step as u64);
                fixture.add_node_event(ms, node, NodeEvent::Addresses { active, standby });
            }
        }
        fixture.add_read(5, 41_000, ChangeState::Aborted, None);
        fixture
    };
    create_fixture(1).assert_passes();
    create_fixture(2).assert_fails(Promise::P4, "server retired its address");
}

#[test]
fn silent_controller_delays_a_live_node_by_at_most_recovery_timeout() {
    let create_fixture = |applied_ms| {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::ControllerMinority, &[], 30_000..50_000);
        fixture.add_gateway_rule();
        fixture.delay_node(GATEWAY, 40_000..applied_ms);
        fixture
    };
    create_fixture(45_000).assert_passes();
    create_fixture(45_100).assert_fails(Promise::P5, "before it took effect on node=gateway");
}

#[test]
fn later_revocation_does_not_exempt_a_node() {
    let mut fixture = Fixture::new();
    fixture.delay_node(SERVER, 10_000..10_090);
    fixture.add_request(5, END_MS - 10, Action::Revoke(SERVER));
    fixture.add_read(5, END_MS, ChangeState::Complete, None);
    fixture.assert_fails(Promise::P5, "change=2 was enforced 40ms before");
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
    assert_eq!((report.overdue_change_count, report.changes[3].node_max_ms), (1, Some(3000.0)));
    create_fixture(41_000, 43_000).assert_fails(Promise::P5, "before it was enforced or overdue");
    create_fixture(42_000, 48_000)
        .assert_fails(Promise::P5, "before it took effect on node=gateway");
}

#[test]
fn node_past_its_lease_is_cut_off_and_stops_its_traffic() {
    let mut fixture = Fixture::new();
    let max_lease = Duration::from_secs(5);
    fixture.add(0, Event::Timing(MeshTiming { max_lease, ..MeshTiming::default() }.into()));
    fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 36_000..END_MS);
    fixture
        .add(50_000, Event::Reported { node: GATEWAY, generation: 9, state: NodeState::Offline });
    let report = fixture.assert_fails(Promise::P4, "gateway is past its lease, but not cut off");
    assert!(report.to_string().contains("outlived the lease of one end"), "{report}");
}

#[test]
fn snapshot_that_retires_a_key_which_a_peer_needs_fails() {
    let mut fixture = add_resync(create_cut_off(40_500, 40_600));
    fixture.add_fault(FaultKind::ControlPartition, &[SERVER], 35_000..END_MS);
    fixture.delay_node(SERVER, 35_000..END_MS);
    fixture.assert_fails(Promise::P4, "gateway retired its key at 45.500s, before server");
}

/// The gateway gets an update between two partitions, and misses the rotation from 30 s to 32 s.
#[test]
fn update_between_two_partitions_is_no_return_if_the_lease_from_before_them_expires() {
    for has_lease_expired in [true, false] {
        let mut fixture = Fixture::new();
        let Event::Run(run) = &mut fixture.events[0].1 else { unreachable!() };
        run.offline_deadline = std::time::Duration::from_secs(16);
        fixture.remove_events(23_000..END_MS, |it| matches!(it, Event::Node { node: GATEWAY, .. }));
        fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 23_000..29_000);
        let (from, to) = (create_head(6), create_head(6));
        fixture.add_node_event(29_100, GATEWAY, NodeEvent::Applied { from, to });
        fixture.add_fault(FaultKind::ControlPartition, &[GATEWAY], 29_300..35_000);
        let stopped_ms = if has_lease_expired { 31_000 } else { 35_400 };
        fixture.add_node_event(stopped_ms, GATEWAY, NodeEvent::Forwarding(false));
        let snapshot = NodeEvent::Snapshot { head: create_head(9), incarnation: 1 };
        fixture.add_node_event(35_500, GATEWAY, snapshot);
        fixture.add_node_event(35_500, GATEWAY, NodeEvent::Keys { active: 200, standby: None });
        let report = fixture.check().to_string();
        assert_eq!(report.contains("gateway retired its key"), !has_lease_expired, "{report}");
    }
}
