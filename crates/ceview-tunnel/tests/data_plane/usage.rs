//! What a node reports about the services that it uses.

use std::time::Duration;

use ceview_model::{NodeId, Operation, Service, ServiceUse, TCP, UDP, UsageQuery, UsageReport};
use ceview_tunnel::DataPlane;

use crate::filter::{assert_passes, create_network, get_client, get_server, open_connection};
use crate::support::packets::{build_tcp, build_udp};
use crate::support::{Network, build_rule, get_old_address, millis, seconds};

/// Asks about the TCP and UDP ports up to 1,000, except the echo port.
fn start_query(network: &mut Network, index: usize, id: u32, max_age: Duration) {
    let services = [TCP, UDP].map(|protocol| Service { protocol, first_port: 20, last_port: 1000 });
    let query = UsageQuery { id, max_age, services: services.into(), excluded_peers: Vec::new() };
    network.call(index, |plane, context| plane.start_usage_query(query.into(), context.now));
}

fn query_usage(network: &mut Network, index: usize, max_age: Duration) -> UsageReport {
    start_query(network, index, 1, max_age);
    network[index].data_plane.poll_usage_report().expect("a small node answers at once")
}

#[test]
fn both_ends_report_a_use_after_its_flow_and_its_peering_have_ended() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network.transfer(0, 1, &build_udp(get_client(), get_server(), b"denied"));
    let assert_reported = |network: &mut Network, open_count, age_s| {
        for (index, peer) in [(0, NodeId(1)), (1, NodeId(0))] {
            let expected = ServiceUse {
                peer,
                is_inbound: index == 1,
                protocol: TCP,
                port: 22,
                open_count,
                age_s,
            };
            assert_eq!(query_usage(network, index, UsageQuery::MAX_AGE).uses, [expected]);
        }
    };
    assert_reported(&mut network, 1, 0);
    assert_passes(&mut network, 0, &build_tcp(get_client(), get_server(), "R", 101, Some(501)));
    network.run_for(seconds(1000));
    assert_reported(&mut network, 0, 1000);
    network.apply(0, vec![Operation::RemovePeer(NodeId(1))]);
    network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
    network.run_for(seconds(1000));
    assert_reported(&mut network, 0, 2000);
    assert_eq!(query_usage(&mut network, 0, seconds(1999)).uses, []);
}

#[test]
fn port_scan_leaves_a_bounded_record_with_a_shorter_coverage() {
    let mut network = create_network(&[build_rule(0, 1, UDP, None)]);
    network.run_for(seconds(100));
    for port in 100..1000 {
        assert_passes(&mut network, 0, &build_udp(get_client(), (get_server().0, port), b"scan"));
    }
    network.run_for(seconds(1000));
    let report = query_usage(&mut network, 1, UsageQuery::MAX_AGE);
    assert_eq!(report.uses.len(), 256);
    let oldest_age_s = report.uses.iter().map(|usage| u64::from(usage.age_s)).max().unwrap();
    assert!(report.coverage.as_secs().abs_diff(oldest_age_s) <= 1, "{:?}", report.coverage);
}

pub const LEAF_COUNT: usize = 8;
const FLOW_COUNT: u16 = 5000;

/// Node 0 has `FLOW_COUNT` flows from each of `LEAF_COUNT` leaves.
pub fn create_busy_hub() -> Network {
    let mut network = Network::new_star(1, LEAF_COUNT + 1);
    let rules: Vec<_> = (1..=LEAF_COUNT).map(|leaf| build_rule(leaf, 0, UDP, None)).collect();
    network.set_rules(&Vec::from_iter(0..=LEAF_COUNT), &rules);
    for leaf in 1..=LEAF_COUNT {
        for port in 1..=FLOW_COUNT {
            let request = build_udp((get_old_address(leaf), port), (get_old_address(0), 53), b"");
            network.send(leaf, &request);
            network.run_for(millis(if port == 1 { 100 } else { 0 }));
        }
    }
    network.run_for(millis(100));
    network
}

#[test]
fn hub_answers_concurrent_queries_in_two_passes_of_bounded_calls() {
    let mut network = create_busy_hub();

    (0..32).for_each(|id| start_query(&mut network, 0, id, seconds(60)));
    let (mut reports, mut call_count) = (Vec::new(), 1);
    while reports.len() < 32 {
        assert!(network[0].data_plane.poll_timeout().is_some_and(|at| at <= network.now));
        network.call(0, DataPlane::handle_timeout);
        reports.extend(std::iter::from_fn(|| network[0].data_plane.poll_usage_report()));
        call_count += 1;
    }
    assert_eq!(call_count, 2 * LEAF_COUNT);
    reports.sort_by_key(|report| report.query_id);
    for (id, report) in (0..).zip(reports) {
        let open_counts: Vec<_> = report.uses.iter().map(|usage| usage.open_count).collect();
        assert_eq!((report.query_id, open_counts), (id, vec![FLOW_COUNT.into(); LEAF_COUNT]));
    }
}

#[test]
fn connection_that_a_rule_change_reset_is_not_open_once_it_is_allowed_again() {
    let rules = [build_rule(0, 1, TCP, Some(22)), build_rule(0, 1, TCP, Some(23))];
    let mut network = create_network(&rules);
    open_connection(&mut network);
    for rules in [&rules[1..], &rules, &rules[..1]] {
        network.set_rules(&[0, 1], rules);
        network.run_for(seconds(1));
        for index in [0, 1] {
            assert_eq!(query_usage(&mut network, index, UsageQuery::MAX_AGE).uses[0].open_count, 0);
        }
    }
}

#[test]
fn a_restore_ends_the_record_of_an_id_that_another_node_may_get() {
    for (is_peer, is_another_node) in [(true, false), (true, true), (false, false)] {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        network.run_for(seconds(100));
        open_connection(&mut network);
        assert_passes(&mut network, 0, &build_tcp(get_client(), get_server(), "R", 101, Some(501)));
        network.run_for(seconds(1000));
        let mut snapshot = network[0].view.clone();
        snapshot.head.epoch += 1;
        if is_another_node {
            let record = &mut snapshot.peers.get_mut(&NodeId(1)).unwrap().record;
            std::sync::Arc::make_mut(&mut record.identity).name = "other".into();
            record.keys = ceview_model::Keys::Single(ceview_model::WireguardKey([9; 32]));
        } else if !is_peer {
            snapshot.peers.remove(&NodeId(1));
        }
        let change = network[0].view.apply_snapshot(snapshot);
        network.call(0, |data_plane, context| data_plane.handle_view_change(context, &change));
        let report = query_usage(&mut network, 0, UsageQuery::MAX_AGE);
        let expected =
            if is_peer && !is_another_node { NodeId(1) } else { ServiceUse::UNKNOWN_PEER };
        assert_eq!(
            Vec::from_iter(report.uses.iter().map(|it| (it.peer, it.age_s))),
            [(expected, 1000)]
        );
        assert_eq!(report.coverage.as_secs(), 1100);
    }
}
