//! What a node reports about the services that it uses.

use std::time::Duration;

use ceview_model::{NodeId, Operation, Service, ServiceUse, TCP, UDP, UsageQuery, UsageReport};

use crate::filter::{assert_passes, create_network, get_client, get_server, open_connection};
use crate::support::packets::{build_tcp, build_udp};
use crate::support::{Network, build_rule, seconds};

/// Asks about the TCP and UDP ports up to 1,000, except the echo port.
fn query_usage(network: &mut Network, index: usize, max_age: Duration) -> UsageReport {
    let services = [TCP, UDP].map(|protocol| Service { protocol, first_port: 20, last_port: 1000 });
    let query =
        UsageQuery { id: 1, max_age, services: services.into(), excluded_peers: Vec::new() };
    let mut report = UsageReport::default();
    network.call(index, |plane, context| report = plane.report_usage(&query, context.now));
    report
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
