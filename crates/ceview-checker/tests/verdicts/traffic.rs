//! Forbidden deliveries and gaps.

use std::time::Duration;

use ceview_checker::*;

use crate::fixture::*;

#[test]
fn forbidden_delivery_fails() {
    let test_cases = [
        (FORBIDDEN_FLOW, false, 10_020),
        (CLOSED_FLOW, false, 10_060),
        (CLOSED_FLOW, true, 10_060),
        (OPENED_FLOW, false, 9_990),
    ];
    for (flow, is_reply, ms) in test_cases {
        let mut fixture = Fixture::new();
        fixture.add_delivery(flow, is_reply, ms, ms + 1);
        assert_eq!(fixture.assert_fails(Promise::P2, "deny it").forbidden_delivered_count, 1);
    }
}

#[test]
fn packet_in_flight_across_a_change_passes() {
    let mut fixture = Fixture::new();
    fixture.add_delivery(CLOSED_FLOW, false, 10_005, 10_020);
    fixture.add_delivery(OPENED_FLOW, false, 9_990, 10_030);
    fixture.assert_passes();
}

#[test]
fn delivery_fails_once_either_end_has_acknowledged_the_removal() {
    let test_cases = [(10_015, 10_016, "scanner"), (10_005, 10_022, "server")];
    for (sent_ms, delivered_ms, name) in test_cases {
        let mut fixture = Fixture::new();
        fixture.add_delivery(CLOSED_FLOW, false, sent_ms, delivered_ms);
        fixture.assert_fails(Promise::P2, &format!("{name} had acknowledged generation=3"));
    }
}

#[test]
fn acknowledgement_binds_a_node_that_restarts_on_an_old_disk() {
    let mut fixture = Fixture::new();
    fixture.get_flow_mut(CLOSED_FLOW).is_hostile = true;
    fixture.add_fault(FaultKind::DiskRollback, &[SERVER], 40_000..40_001);
    fixture.add_node_event(40_002, SERVER, NodeEvent::Started { head: Some(create_head(2)) });
    fixture.add_delivery(CLOSED_FLOW, false, 41_000, 41_001);
    fixture.assert_fails(Promise::P2, "server had acknowledged generation=9");
}

#[test]
fn opened_flow_needs_both_ends_to_have_applied_it() {
    let mut fixture = Fixture::new();
    fixture.add_delivery(OPENED_FLOW, false, 10_015, 10_016);
    fixture.assert_fails(Promise::P5, "server was at generation=2");
}

/// A probe from before change 5 closed its flow reaches the server after change 6 has opened it
/// again there, but not yet at the scanner. One more node's probe arrives for each of `ages_ms`.
fn is_late_probe_refused(ages_ms: &[i64]) -> bool {
    let mut fixture = Fixture::new();
    for (id, ms, port) in [(5, 40_000, 81), (6, 43_000, 80)] {
        let change = create_rule_change(create_policy(port, "100.64.2.0/24"), false);
        fixture.add_rule_change(id, ms, change, id + 5);
    }
    fixture.delay_node(SCANNER, 43_000..43_500);
    fixture.stop_scanner_tunnel(39_990..43_600);
    fixture.add_delivery(OPENED_FLOW, false, 39_990, 43_100);
    for (index, age_ms) in (0..).zip(ages_ms) {
        let (node, flow) = (GATEWAY + 1 + index, STREAM_FLOW + 1 + index);
        let declaration = NodeDeclaration { node, ..fixture.get_node_mut(GATEWAY).clone() };
        fixture.add(0, Event::DeclareNode(declaration.into()));
        fixture.add_flow(flow, node, 7, 0..0);
        fixture.add_delivery(flow, false, 43_100 - age_ms, 43_100);
    }
    let report = fixture.check();
    let is_refusal = |it: &Violation| it.message.contains("scanner was at generation=10");
    report.violations.iter().any(is_refusal)
}

#[test]
fn only_a_backlog_of_the_receiver_explains_a_late_datagram() {
    let test_cases: [(&[i64], _); 4] = [
        (&[], true),
        (&[3000; 7], false),
        (&[3000; 6], true),
        (&[3000, 3000, 3000, 3000, 3000, 3000, 3000, 5], true),
    ];
    for (ages_ms, is_refused) in test_cases {
        assert_eq!(is_late_probe_refused(ages_ms), is_refused, "ages_ms={ages_ms:?}");
    }
}

#[test]
fn removed_flow_passes_only_between_the_listed_pairs() {
    let create_fixture = |pairs| {
        let mut fixture = create_isolated_site(true);
        fixture.add(41_000, Event::OpenFlows { change: 5, pairs: Some(pairs) });
        fixture
    };
    create_fixture(vec![[SCANNER, SERVER]]).assert_passes();
    create_fixture(vec![[SERVER, SCANNER]]).assert_fails(Promise::P2, "did not list the pair");
    let mut fixture = create_isolated_site(true);
    fixture.add(0, Event::Timing(Box::default()));
    fixture.assert_fails(Promise::Run, "the open flows of change=5 were never read");
}

#[test]
fn hostile_sender_is_stopped_by_the_destination() {
    let create_fixture = |sent_ms| {
        let mut fixture = Fixture::new();
        fixture.get_flow_mut(CLOSED_FLOW).is_hostile = true;
        fixture.add_delivery(CLOSED_FLOW, false, sent_ms, sent_ms + 1);
        fixture
    };
    create_fixture(10_015).assert_passes();
    create_fixture(10_025).assert_fails(Promise::P2, "server had acknowledged generation=3");
    let mut fixture = Fixture::new();
    fixture.get_flow_mut(FORBIDDEN_FLOW).is_hostile = true;
    fixture.add_delivery(FORBIDDEN_FLOW, false, 5000, 5001);
    fixture.assert_fails(Promise::P2, "deny it");
}

/// The scanner and the server lose the controllers, and change 5 closes `OPENED_FLOW` between them.
fn create_isolated_site(is_overlapping: bool) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::ControlPartition, &[SCANNER, SERVER], 39_000..END_MS + 10);
    for (id, ms, generation) in [(5, 40_000, 10), (6, 45_000, 11)] {
        let policy = create_policy(81, "100.64.2.0/24");
        fixture.add_request(id, ms, create_rule_change(policy, is_overlapping));
        fixture.add_generation(ms + 10, GATEWAY, generation);
        fixture.add_read(id, ms + 50, ChangeState::Enforced, Some(generation));
    }
    fixture
}

#[test]
fn removed_flow_outlives_the_next_change_only_with_overlap() {
    create_isolated_site(true).assert_passes();
    create_isolated_site(false).assert_fails(Promise::P2, "sent at 45.020s");
}

#[test]
fn rule_changes_that_complete_out_of_order_fail() {
    let mut fixture = create_isolated_site(true);
    fixture.add_read(6, 46_000, ChangeState::Complete, Some(11));
    fixture.assert_fails(Promise::P1, "change=5 was still open");
}

#[test]
fn refused_or_aborted_policy_allows_nothing() {
    let action = || create_rule_change(create_policy(9, "100.64.2.0/24"), false);
    let mut refused = Fixture::new();
    refused.add(40_000, Event::Requested { request: 5, action: action().into() });
    refused.add(40_001, Event::Replied { request: 5, outcome: Outcome::Refused("busy".into()) });
    let mut aborted = Fixture::new();
    aborted.add_request(5, 40_000, action());
    aborted.add(41_900, Event::Requested { request: 6, action: Action::Abort(5).into() });
    aborted.add(41_902, Event::Replied { request: 6, outcome: Outcome::Saved(Some(5)) });
    aborted.add_read(5, 42_000, ChangeState::Aborted, None);
    for mut fixture in [refused, aborted] {
        fixture.add_delivery(FORBIDDEN_FLOW, false, 41_000, 41_001);
        assert_eq!(fixture.assert_fails(Promise::P2, "deny it").violation_count, 1);
    }
}

#[test]
fn mixture_of_old_tags_and_new_rules_fails() {
    let create_fixture = || {
        let mut fixture = Fixture::new();
        let mut policy = create_policy(80, "100.64.2.0/24");
        let mut grant = policy.grants[0].clone();
        grant.services = vec![Service::from_port(Protocol::Udp, 9)];
        policy.grants[..2]
            .iter_mut()
            .for_each(|one| one.sources = vec![Selector::Tag("tag:new".into())]);
        policy.grants.push(grant);
        let (policy, retags) = (Some(policy), vec![(SCANNER, vec!["tag:new".into()])]);
        let action = Action::ApplyPolicy { policy, retags, is_overlapping: false, deadline: None };
        fixture.add_rule_change(5, 40_000, action, 10);
        fixture
    };
    create_fixture().assert_passes();
    let mut fixture = create_fixture();
    fixture.add_delivery(FORBIDDEN_FLOW, false, 40_005, 40_006);
    fixture.assert_fails(Promise::P2, "deny it");
}

#[test]
fn network_selects_the_same_nodes_after_a_renumber() {
    let create_fixture = |network| {
        let mut fixture = Fixture::new();
        fixture.add_rule_change(
            5,
            40_000,
            create_rule_change(create_policy(80, network), false),
            10,
        );
        fixture
    };
    let report = create_fixture("100.64.2.0/24").assert_passes();
    assert_eq!(report.changes[3].audience_count, 0);
    create_fixture("10.10.2.0/24").assert_fails(Promise::P2, "gateway -> server");
}

#[test]
fn delivery_after_a_complete_revocation_fails() {
    let mut fixture = Fixture::new();
    fixture.add_request(5, 40_000, Action::Revoke(GATEWAY));
    fixture.add_read(5, 40_050, ChangeState::Complete, None);
    fixture.assert_fails(Promise::P2, "revocation");
}

#[test]
fn new_flow_to_a_retired_address_fails() {
    let mut fixture = Fixture::new();
    fixture.get_flow_mut(KEPT_FLOW).retired_by = Some(3);
    fixture.assert_fails(Promise::P4, "retired address or key");
}

#[test]
fn gap_over_two_seconds_fails() {
    let create_fixture = |ms| {
        let mut fixture = Fixture::new();
        fixture.remove_deliveries(KEPT_FLOW, ms);
        fixture
    };
    assert_eq!(create_fixture(21_000..22_980).assert_passes().max_gap_ms, Some(2000.0));
    create_fixture(21_000..23_000).assert_fails(Promise::P3, "no probe arrived for 2.020s");
    create_fixture(57_000..END_MS).assert_fails(Promise::P3, "no probe arrived for");
    create_fixture(0..END_MS).assert_fails(Promise::P3, "it could flow from");
    let mut fixture = Fixture::new();
    fixture.remove_events(21_000..24_000, |event| {
        matches!(event, Event::Delivered { is_reply: true, .. })
    });
    fixture.assert_fails(Promise::P3, "no reply arrived");
}

#[test]
fn opened_flow_that_never_delivers_fails() {
    let mut fixture = Fixture::new();
    fixture.remove_deliveries(OPENED_FLOW, 0..END_MS);
    fixture.assert_fails(Promise::P3, "it could flow from 10.020s");
}

#[test]
fn only_a_fault_of_the_tunnel_exempts_a_gap() {
    let test_cases: [(_, &[NodeIndex], _); 8] = [
        (FaultKind::NodeOffline, &[SCANNER], true),
        (FaultKind::NodeDown, &[SERVER], true),
        (FaultKind::TunnelPartition, &[SCANNER], true),
        (FaultKind::TunnelPartition, &[SCANNER, SERVER], false),
        (FaultKind::NodeOffline, &[GATEWAY], false),
        (FaultKind::ControlPartition, &[SCANNER], false),
        (FaultKind::DiskFailure, &[SCANNER], false),
        (FaultKind::ControllerMajority, &[], false),
    ];
    for (kind, nodes, is_exempt) in test_cases {
        let mut fixture = Fixture::new();
        fixture.add_fault(kind, nodes, 40_000..45_000);
        fixture.stop_scanner_tunnel(40_000..48_000);
        assert_eq!(fixture.check().violation_count == 0, is_exempt, "{kind:?} of {nodes:?}");
    }
}

#[test]
fn flow_that_does_not_recover_fails() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::NodeOffline, &[SCANNER], 40_000..45_000);
    fixture.stop_scanner_tunnel(40_000..53_000);
    fixture.assert_fails(Promise::P3, "it could flow from 45.000s");
}

#[test]
fn only_recorded_losses_between_the_two_ends_extend_a_gap() {
    let test_cases = [
        (42_060, 4, Some(SERVER), true),
        (42_060, 4, None, true),
        (42_060, 3, Some(SERVER), false),
        (42_060, 4, Some(GATEWAY), false),
        (42_200, 100, Some(SERVER), false),
    ];
    for (gap_end_ms, loss_count, peer, is_exempt) in test_cases {
        let mut fixture = Fixture::new();
        fixture.get_node_mut(SCANNER).loss_rate = 0.01;
        fixture.remove_deliveries(KEPT_FLOW, 40_000..gap_end_ms);
        for index in 0..loss_count {
            fixture.add(40_000 + 20 * index, Event::DatagramLost { node: SCANNER, peer });
        }
        assert_eq!(
            fixture.check().violation_count == 0,
            is_exempt,
            "loss_count={loss_count} peer={peer:?}"
        );
    }
}

/// The limit is 2 s, a round trip of 100 ms, and a probe timeout of 225 ms for each loss.
#[test]
fn stalled_stream_on_a_lossy_link_fails() {
    let create_fixture = |loss_count, ms| {
        let mut fixture = Fixture::new();
        for index in 0..loss_count {
            fixture.add(21_000 + 300 * index, Event::DatagramLost { node: GATEWAY, peer: None });
        }
        let gateway = fixture.get_node_mut(GATEWAY);
        (gateway.loss_rate, gateway.max_delay) = (0.01, Duration::from_millis(50));
        fixture.remove_deliveries(STREAM_FLOW, ms);
        fixture
    };
    create_fixture(5, 21_000..24_200).assert_passes();
    create_fixture(1, 21_000..24_200).assert_fails(Promise::P3, "limit 2.325s");
    create_fixture(5, 21_000..24_220).assert_fails(Promise::P3, "for 3.240s from 20.981s");
    let report = create_fixture(5, 21_000..53_000).assert_fails(Promise::P3, "limit 3.225s");
    assert!(report.to_string().contains("TCP: flow=4 (gateway -> server Tcp:443), 19.981 s"));
    let origin = report.max_stream_gap_origin.unwrap();
    assert_eq!((report.max_stream_gap_ms, origin.started_ms), (Some(32_020.0), 19_981.0));
}

/// The limit is a `recovery_timeout` of 5 s, and 2 s.
#[test]
fn long_outage_gives_a_stream_no_more_time_to_recover() {
    let create_fixture = |recovered_ms| {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::NodeOffline, &[GATEWAY], 36_000..48_000);
        fixture.remove_deliveries(STREAM_FLOW, 36_000..recovered_ms);
        fixture
    };
    create_fixture(54_900).assert_passes();
    create_fixture(55_100).assert_fails(Promise::P3, "it could flow from 48.000s");
}

#[test]
fn reset_or_corrupt_stream_fails() {
    let mut fixture = Fixture::new();
    fixture.add(22_030, Event::StreamReset { flow: STREAM_FLOW });
    assert_eq!(fixture.assert_fails(Promise::P3, "reset").stream_reset_count, 1);
    let mut fixture = Fixture::new();
    fixture.add(22_030, Event::Corrupted { flow: STREAM_FLOW });
    fixture.assert_fails(Promise::P3, "corrupt");
}

#[test]
fn flow_gets_no_recovery_time_while_its_tunnel_works() {
    let mut fixture = Fixture::new();
    fixture.remove_deliveries(OPENED_FLOW, 0..12_100);
    fixture.assert_fails(Promise::P3, "it could flow from 10.020s");
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::NodeOffline, &[SCANNER], 40_000..45_000);
    fixture.stop_scanner_tunnel(40_000..46_000);
    fixture.remove_deliveries(KEPT_FLOW, 46_000..48_100);
    fixture.assert_fails(Promise::P3, "it could flow from 45.000s");
}

#[test]
fn only_a_restart_exempts_a_reset_after_an_outage() {
    for (kind, reset_count) in [(FaultKind::NodeDown, 0), (FaultKind::NodeOffline, 1)] {
        let mut fixture = Fixture::new();
        fixture.add_fault(kind, &[GATEWAY], 40_000..45_000);
        fixture.remove_deliveries(STREAM_FLOW, 40_000..46_000);
        fixture.add(45_500, Event::StreamReset { flow: STREAM_FLOW });
        let report = fixture.check();
        assert_eq!((report.stream_reset_count, report.violation_count), (reset_count, reset_count));
    }
}

#[test]
fn packet_that_was_queued_or_retransmitted_past_its_rule_fails() {
    let mut fixture = Fixture::new();
    fixture.add_delivery(CLOSED_FLOW, false, 9_990, 12_100);
    fixture.assert_fails(Promise::P2, "sent at 9.990s was delivered at 12.100s");
}

#[test]
fn delivery_after_a_peer_applied_an_open_revocation_fails() {
    let create_fixture = |last_ms| {
        let mut fixture = Fixture::new();
        fixture.add_request(5, 40_000, Action::Revoke(GATEWAY));
        fixture.add_generation(40_010, SERVER, 10);
        fixture.add_read(5, 40_050, ChangeState::Enforced, Some(10));
        fixture.add_read(5, 41_000, ChangeState::Complete, Some(10));
        fixture.remove_deliveries(STREAM_FLOW, last_ms..END_MS);
        fixture
    };
    create_fixture(40_010).assert_passes();
    create_fixture(40_030).assert_fails(Promise::P5, "had applied the revocation");
}

#[test]
fn old_address_works_until_it_is_retired() {
    let create_fixture = |last_ms| {
        let mut fixture = Fixture::new();
        fixture.get_flow_mut(KEPT_FLOW).retired_by = Some(3);
        fixture.remove_deliveries(KEPT_FLOW, last_ms..END_MS);
        fixture
    };
    create_fixture(22_010).assert_passes();
    create_fixture(20_000).assert_fails(Promise::P3, "no probe arrived");
}

/// The backup has change 1, and the nodes resync at 41 s. Generation 3 and change 2 are then reused.
#[test]
fn restore_brings_back_the_rules_of_its_backup() {
    let create_fixture = |last_ms| {
        let mut fixture = Fixture::new();
        fixture.remove_events(15_000..END_MS, |event| {
            !matches!(event, Event::Sent { .. } | Event::Delivered { .. })
        });
        fixture.add(40_000, Event::Restored { last_kept_change: 1 });
        let head = Head { epoch: 1, ..create_head(3) };
        for node in ALL_NODES {
            fixture.add_node_event(41_000, node, NodeEvent::Snapshot { head, incarnation: 1 });
            fixture.add_node_event(41_001, node, NodeEvent::Acked { generation: 3 });
            fixture.add(42_000, Event::Reported { node, generation: 3, state: NodeState::Live });
        }
        fixture.remove_deliveries(OPENED_FLOW, last_ms..END_MS);
        fixture.check()
    };
    let report = create_fixture(41_000);
    assert_eq!(report.forbidden_delivered_count, 0);
    assert!(report.to_string().contains("Udp:22): it could flow from 41.000s"), "{report}");
    assert!(create_fixture(41_100).forbidden_delivered_count > 0);
}

#[test]
fn paused_receiver_delivers_only_what_was_allowed_when_it_arrived() {
    let create_fixture = |sent_ms| {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::NodePaused, &[SERVER], 9_000..15_000);
        fixture.delay_node(SERVER, 9_000..15_010);
        fixture.remove_deliveries(OPENED_FLOW, 0..15_100);
        fixture.add_delivery(CLOSED_FLOW, false, sent_ms, 15_001);
        fixture
    };
    create_fixture(9_500).assert_passes();
    create_fixture(11_000).assert_fails(Promise::P2, "deny it");
}

#[test]
fn same_site_grant_allows_only_the_nodes_of_one_site() {
    for (sites, is_allowed) in [
        (["site:north", "site:north"], true),
        (["site:north", "site:south"], false),
        (["site:north", "tag:other"], false),
        (["tag:other", "tag:other"], false),
    ] {
        let mut fixture = Fixture::new();
        let mut policy = create_policy(80, "100.64.2.0/24");
        let services = vec![Service::from_port(Protocol::Udp, 9)];
        let destinations = vec![Selector::Name("server".into()), Selector::SameSite];
        policy.grants.push(Grant { services, destinations, ..policy.grants[0].clone() });
        let retags = vec![
            (SCANNER, vec!["tag:scanner".into(), sites[0].into()]),
            (SERVER, vec!["tag:server".into(), sites[1].into()]),
        ];
        let action = Action::ApplyPolicy {
            policy: Some(policy),
            retags,
            is_overlapping: false,
            deadline: None,
        };
        fixture.add_rule_change(5, 40_000, action, 10);
        for ms in (40_100..END_MS).step_by(500) {
            fixture.add_delivery(FORBIDDEN_FLOW, false, ms, ms + 1);
            fixture.add_delivery(FORBIDDEN_FLOW, true, ms + 1, ms + 2);
        }
        match is_allowed {
            true => _ = fixture.assert_passes(),
            false => _ = fixture.assert_fails(Promise::P2, "deny it"),
        }
    }
}

#[test]
fn an_access_grant_justifies_and_needs_deliveries_for_exactly_its_duration() {
    let build_fixture = |delivered_ms: &[i64]| {
        let mut fixture = Fixture::new();
        let grant = Box::new(create_policy(9, "10.10.2.0/24").grants.remove(1));
        let (requested_at, duration) = (to_timestamp(40_000), Duration::from_secs(10));
        fixture.add(40_010, Event::AccessGranted { requested_at, duration, grant });
        delivered_ms.iter().for_each(|&ms| fixture.add_delivery(FORBIDDEN_FLOW, false, ms, ms + 1));
        fixture
    };
    build_fixture(&[40_020, 49_980, 50_100]).assert_passes();
    build_fixture(&[39_980, 49_980]).assert_fails(Promise::P2, "deny it");
    build_fixture(&[49_980, 50_120]).assert_fails(Promise::P2, "deny it");
    build_fixture(&[40_020, 47_980]).assert_fails(Promise::P3, "the last 2 s of its access grant");
}
