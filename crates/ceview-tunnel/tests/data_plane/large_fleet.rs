//! The nodes of a large fleet add no TLS dials to a relay's overload, and still keep their traffic.

use std::net::SocketAddr;

use crate::support::{Network, RELAY, RELAYS, build_relay, millis, seconds};

/// A node's ID is its index, and these two are those of a large fleet.
const CLIENT: usize = 4096;
const SERVER: usize = 4097;

fn create_network() -> Network {
    let mut network = Network::new(1, SERVER + 1);
    network.dedicated_relays = (101..109).map(build_relay).collect();
    let relays: Vec<SocketAddr> = [&RELAYS[..], &network.dedicated_relays].concat();
    relays.into_iter().for_each(|relay| network.restart_relay(relay));
    for (index, peer_index) in [(CLIENT, SERVER), (SERVER, CLIENT)] {
        network.add_peer(index, peer_index);
        network.connect_controller(index, RELAY, &RELAYS, false);
    }
    network.run_for(seconds(2));
    network
}

/// Sends echoes every `interval_ms`, and gives each reachable node a controller's message every 2 s.
fn measure_max_gap_ms(network: &mut Network, interval_ms: u64, duration_s: u64) -> u128 {
    let pairs = [(CLIENT, SERVER)];
    let report =
        network.run_echoes(&pairs, millis(interval_ms), seconds(duration_s), |network, time| {
            for index in [CLIENT, SERVER] {
                if time.as_millis() % 2000 == 0 && network[index].is_reachable {
                    network.call(index, |plane, context| plane.record_controller_message(context));
                }
            }
        });
    report.max_gap.as_millis()
}

#[test]
fn a_slow_relay_gets_no_dial_from_nodes_whose_tunnels_work() {
    let network = &mut create_network();
    network.get_extra_delay = |sent| millis(if sent.source.port() == 7000 { 3000 } else { 0 });
    assert!(measure_max_gap_ms(network, 1000, 70) < 2000);
    assert_eq!([CLIENT, SERVER].map(|index| network[index].dial_count), [0, 0]);
}

#[test]
fn a_returning_node_tries_udp_before_it_dials() {
    let cases = [(1000, 40), (10_000, 110)].into_iter();
    let cases = cases.flat_map(|case| [(case, true), (case, false)]);
    let count_dials = |((interval_ms, outage_s), has_controller)| {
        let network = &mut create_network();
        measure_max_gap_ms(network, 1000, 2);
        network[CLIENT].is_reachable = false;
        measure_max_gap_ms(network, interval_ms, outage_s);
        let previous_dial_count = network[CLIENT].dial_count;
        assert!(network[CLIENT].streams.is_empty(), "the node is in its period of dials");
        network[CLIENT].is_reachable = true;
        if has_controller {
            network.connect_controller(CLIENT, RELAY, &RELAYS, false);
            network.call(CLIENT, |plane, context| plane.record_controller_message(context));
        }
        network.run_for(seconds(6));
        assert!(measure_max_gap_ms(network, 100, 6) < 2000);
        network[CLIENT].dial_count - previous_dial_count
    };
    assert_eq!(Vec::from_iter(cases.map(count_dials)), [0; 4]);
}

#[test]
fn traffic_moves_to_tls_when_either_end_loses_udp() {
    for index in [CLIENT, SERVER] {
        let network = &mut create_network();
        measure_max_gap_ms(network, 100, 20);
        network[index].has_udp = false;
        let max_gap_ms = measure_max_gap_ms(network, 100, 6);
        assert!(max_gap_ms < 2000, "index={index} max_gap_ms={max_gap_ms}");
    }
}

#[test]
fn an_idle_node_that_has_just_lost_udp_is_reached_over_tls() {
    let network = &mut create_network();
    network[SERVER].has_udp = false;
    // Its periodic query is open, with the long timeout.
    network.run_for(seconds(29));
    let max_gap_ms = measure_max_gap_ms(network, 100, 8);
    assert!(max_gap_ms < 5000, "max_gap_ms={max_gap_ms}");
}
