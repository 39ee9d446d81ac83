//! A relay fails between a gateway and a hub whose many peers make its tunnels probe rarely (P3, R31).

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{Addresses, Keys, NodeId, NodeRecord, Operation, Peer, WireguardKey};
use rand::RngExt;

use crate::relay_failover::measure_request;
use crate::support::{
    Nat, NatKind, Network, RELAY, RELAYS, get_old_address, millis, seconds, to_ipv6,
};

const HUB: usize = 0;
const GATEWAY: usize = 1;
const DIRECTIONS: [(usize, usize); 2] = [(GATEWAY, HUB), (HUB, GATEWAY)];
/// Enough for the longest interval between probes.
const HUB_PEER_COUNT: usize = 8000;
/// The 2 s of P3, less a margin.
const MAX_GAP: Duration = millis(1500);

#[derive(Clone, Copy, Debug)]
enum Uplink {
    /// Relayed over TLS.
    NoUdp,
    /// Relayed over UDP, because the hub has only IPv4.
    Ipv6,
    /// Direct while the NAT has a mapping for the hub.
    Nat,
}

const RELAYED_UPLINKS: [Uplink; 2] = [Uplink::NoUdp, Uplink::Ipv6];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Silence,
    /// The relay is back at once, with a new key and no locations.
    Restart,
}

const FAULTS: [Fault; 2] = [Fault::Silence, Fault::Restart];

/// The gateway is metered, has its home at `RELAY`, and has exchanged traffic with the hub.
fn create_network(uplink: Uplink) -> Network {
    let mut network = Network::new_pair(1);
    network.delay = millis(40);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    let Peer { record, endpoints } = network[HUB].view.peers[&NodeId(GATEWAY as u32)].clone();
    let create_idle_peer = |index: usize| {
        let record = NodeRecord {
            id: NodeId(index as u32),
            addresses: Addresses::Single(get_old_address(index)),
            keys: Keys::Single(WireguardKey(network.rng.random())),
            ..record.clone()
        };
        Operation::AddPeer(Arc::new(Peer { record, endpoints: endpoints.clone() }))
    };
    let operations = (2..=HUB_PEER_COUNT).map(create_idle_peer).collect();
    network.apply(HUB, operations);
    let gateway = &mut network[GATEWAY];
    match uplink {
        Uplink::NoUdp => gateway.has_udp = false,
        Uplink::Ipv6 => gateway.socket_address = to_ipv6(gateway.socket_address),
        Uplink::Nat => gateway.nat = Some(Nat::new(NatKind::Symmetric, 1)),
    }
    network.connect_controller(HUB, RELAYS[1], &RELAYS, false);
    connect_gateway(&mut network, RELAY);
    network.run_for(seconds(5));
    // The first handshake takes every relay. Only the home and the standby outlast this time.
    let report = network.run_echoes(&[(GATEWAY, HUB)], millis(500), seconds(130), |_, _| {});
    assert_eq!(report.lost_count, 0, "uplink={uplink:?}");
    network
}

fn connect_gateway(network: &mut Network, relay: SocketAddr) {
    let controller = if network[GATEWAY].socket_address.is_ipv6() { to_ipv6(relay) } else { relay };
    network.connect_controller(GATEWAY, controller, &RELAYS, true);
}

/// The gateway's control connection ends with its relay, and the gateway does not notice.
fn inject_fault(network: &mut Network, fault: Fault) {
    network[GATEWAY].has_controller = false;
    match fault {
        Fault::Silence => drop(network.relays.remove(&RELAY)),
        Fault::Restart => network.restart_relay(RELAY),
    }
}

/// Runs echoes for 12 s, and calls `on_tick` before each with the time since the first.
/// Returns the longest gap, less one `interval`.
fn measure_outage(
    network: &mut Network,
    pair: (usize, usize),
    interval: Duration,
    on_tick: impl FnMut(&mut Network, Duration),
) -> Duration {
    assert_eq!(network[HUB].get_status(GATEWAY, network.now).endpoint, RELAY);
    network.run_echoes(&[pair], interval, seconds(12), on_tick).max_gap - interval
}

fn assert_gaps(label: &str, gaps: impl IntoIterator<Item = Duration>, limit: Duration) {
    let gaps = Vec::from_iter(gaps);
    println!("{label} gaps={gaps:.2?}");
    assert!(gaps.iter().all(|&gap| gap < limit), "{label} gaps={gaps:.2?}");
}

fn iter_cases<const COUNT: usize>(
    uplinks: [Uplink; COUNT],
) -> impl Iterator<Item = (Uplink, Fault, (usize, usize))> {
    let cases = uplinks.into_iter().flat_map(|uplink| FAULTS.map(|fault| (uplink, fault)));
    cases.flat_map(|(uplink, fault)| DIRECTIONS.map(|pair| (uplink, fault, pair)))
}

#[test]
fn flows_leave_a_failed_relay_whichever_end_sends() {
    for case @ (uplink, fault, pair) in iter_cases(RELAYED_UPLINKS) {
        let gaps = [millis(20), millis(200), seconds(1)].map(|interval| {
            measure_outage(&mut create_network(uplink), pair, interval, |network, elapsed| {
                if elapsed == seconds(1) {
                    inject_fault(network, fault);
                }
            })
        });
        assert_gaps(&format!("{case:?}"), gaps, MAX_GAP);
    }
}

#[test]
fn flows_leave_a_relay_that_fails_at_any_moment_of_a_rotation() {
    for case @ (uplink, fault, pair) in iter_cases(RELAYED_UPLINKS) {
        // The handshake has four messages of 80 ms each, and the old session then drains for 1 s.
        let gaps = [0, 60, 140, 220, 300, 380, 1000].map(|offset_ms| {
            let network = &mut create_network(uplink);
            let gap = measure_outage(network, pair, millis(20), |network, elapsed| {
                if elapsed == seconds(1) {
                    network.switch_all_keys();
                }
                if elapsed == millis(1000 + offset_ms) {
                    inject_fault(network, fault);
                }
            });
            assert!(network[GATEWAY].has_confirmed(HUB), "{case:?} offset_ms={offset_ms}");
            gap
        });
        assert_gaps(&format!("{case:?}"), gaps, MAX_GAP);
    }
}

#[test]
fn flows_leave_a_relay_that_lacks_the_new_key_of_either_end() {
    for uplink in RELAYED_UPLINKS {
        for (pair, owner) in DIRECTIONS.into_iter().flat_map(|it| [(it, HUB), (it, GATEWAY)]) {
            let gaps = [millis(20), seconds(1)].map(|interval| {
                measure_outage(&mut create_network(uplink), pair, interval, |network, elapsed| {
                    if elapsed == seconds(1) {
                        let NodeRecord { id, keys, .. } = network[owner].view.local;
                        network.outdated_keys.insert((RELAY, id), keys);
                        network.switch_all_keys();
                    }
                })
            });
            assert_gaps(&format!("{uplink:?} pair={pair:?} owner={owner}"), gaps, MAX_GAP);
        }
    }
}

#[test]
fn a_move_to_another_controller_does_not_delay_the_failover() {
    for case @ (uplink, fault, pair) in iter_cases(RELAYED_UPLINKS) {
        let moves = [100, 500, 700, 800, 900].map(|ms| [(ms, RELAYS[1]), (ms, RELAYS[2])]);
        let gaps = moves.into_iter().flatten().map(|(delay_ms, relay)| {
            measure_outage(&mut create_network(uplink), pair, millis(20), |network, elapsed| {
                if elapsed == seconds(1) {
                    inject_fault(network, fault);
                }
                if elapsed == millis(1000 + delay_ms) {
                    network[GATEWAY].has_controller = true;
                    connect_gateway(network, relay);
                }
            })
        });
        assert_gaps(&format!("{case:?}"), gaps, MAX_GAP);
    }
}

#[test]
fn a_request_after_a_pause_passes_a_failed_relay() {
    for case @ (uplink, fault, pair) in iter_cases([Uplink::NoUdp, Uplink::Ipv6, Uplink::Nat]) {
        // The pauses leave a session and a mapping, only a session, and neither. The timeouts are
        // those of Linux for an open connection and for a new one.
        let requests = [3, 40, 140, 600].map(|pause_s| [(pause_s, 360), (pause_s, 1000)]);
        let gaps = requests.into_iter().flatten().map(|(pause_s, first_timeout_ms)| {
            let network = &mut create_network(uplink);
            network.run_for(seconds(pause_s));
            inject_fault(network, fault);
            measure_request(network, pair, millis(first_timeout_ms))
        });
        assert_gaps(&format!("{case:?}"), gaps, seconds(2));
    }
}

#[test]
fn a_gateway_that_only_answers_fails_over_although_its_standby_has_forgotten_it() {
    for uplink in RELAYED_UPLINKS {
        let gaps = [millis(20), seconds(1)].map(|interval| {
            let network = &mut create_network(uplink);
            measure_outage(network, (HUB, GATEWAY), interval, |network, elapsed| {
                if elapsed == seconds(2) {
                    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
                    inject_fault(network, Fault::Silence);
                }
            })
        });
        assert_gaps(&format!("{uplink:?}"), gaps, MAX_GAP);
    }
}

#[test]
fn an_idle_gateway_redials_a_standby_that_has_restarted() {
    let network = &mut create_network(Uplink::NoUdp);
    for relay in [RELAYS[1], RELAYS[2]] {
        network.restart_relay(relay);
        network.end_stream(GATEWAY, relay);
    }
    network.run_for(seconds(3));
    inject_fault(network, Fault::Silence);
    assert_gaps("NoUdp", [measure_request(network, (HUB, GATEWAY), seconds(1))], MAX_GAP);
}

#[test]
fn a_relay_that_closes_every_connection_is_not_dialed_without_pause() {
    let network = &mut create_network(Uplink::NoUdp);
    let close_connection = |_: &usize| {
        network.run_for(seconds(1));
        network.end_stream(GATEWAY, RELAY)
    };
    let dial_count = (0..800).filter(close_connection).count();
    assert!((10..=25).contains(&dial_count), "dial_count={dial_count}");
}

#[test]
fn a_silent_hub_behind_a_working_relay_gets_no_early_probe() {
    for uplink in RELAYED_UPLINKS {
        let network = &mut create_network(uplink);
        network[HUB].is_reachable = false;
        let datagrams = network.capture_datagrams(|network| {
            network.run_echoes(&[(GATEWAY, HUB)], millis(100), seconds(3), |_, _| {});
        });
        let hub_address = network[HUB].socket_address;
        let deliveries = datagrams.iter().filter(|it| RELAYS.contains(&it.source));
        let hub_count = deliveries.filter(|it| it.destination == hub_address).count();
        assert_eq!(hub_count, 30, "uplink={uplink:?}");
    }
}

#[test]
fn a_gateway_whose_own_backlog_delays_the_answers_dials_no_further_relay() {
    let network = &mut create_network(Uplink::NoUdp);
    network.delay = millis(400);
    network[GATEWAY].data_plane.set_scheduling_delay(millis(400));
    network.run_echoes(&[(GATEWAY, HUB)], seconds(2), seconds(10), |_, _| {});
    assert_eq!(network[GATEWAY].streams.len(), 2);
}
