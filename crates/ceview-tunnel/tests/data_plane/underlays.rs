//! Small MTUs, both address families, networks without UDP, and what a node reports about them.

use std::time::Duration;

use ceview_model::NodeId;
use ceview_tunnel::relay::{Hop, NetworkFault};
use ceview_tunnel::{Config, DEFAULT_MTU, DataPlane, Entropy, MAX_PACKET_SIZE};
use rand::RngExt;

use crate::support::NatKind::{PortRestricted, Symmetric};
use crate::support::packets::build_udp;
use crate::support::{
    ECHO_PORT, Nat, Network, RELAY, RELAYS, get_old_address, millis, seconds, to_ipv6,
};

const MAX_GAP: Duration = seconds(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Uplink {
    Ipv4,
    Nat,
    ConeNat,
    Ipv6,
    NoUdp,
    Ipv6NoUdp,
}

const UPLINKS: [Uplink; 5] =
    [Uplink::Ipv4, Uplink::Nat, Uplink::Ipv6, Uplink::NoUdp, Uplink::Ipv6NoUdp];

/// The two nodes have different home relays, out of three that have both families.
fn create_network(uplinks: [Uplink; 2], is_metered: bool) -> Network {
    let mut network = Network::new_pair(1);
    network.delay = millis(20);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    for (index, uplink) in uplinks.into_iter().enumerate() {
        let node = &mut network[index];
        let nat_kind = if uplink == Uplink::Nat { Symmetric } else { PortRestricted };
        node.nat = matches!(uplink, Uplink::Nat | Uplink::ConeNat)
            .then(|| Nat::new(nat_kind, index as u8));
        node.has_udp = !matches!(uplink, Uplink::NoUdp | Uplink::Ipv6NoUdp);
        let mut controller = RELAYS[index];
        if matches!(uplink, Uplink::Ipv6 | Uplink::Ipv6NoUdp) {
            (node.socket_address, controller) = (to_ipv6(node.socket_address), to_ipv6(controller));
        }
        network.connect_controller(index, controller, &RELAYS, is_metered);
    }
    network.run_for(seconds(100));
    network
}

fn build_request(size: usize) -> Vec<u8> {
    build_udp((get_old_address(0), 1), (get_old_address(1), ECHO_PORT), &vec![7; size - 28])
}

/// Sends `count` full-size echo requests, and returns the times of the replies.
fn send_full_packets(network: &mut Network, count: usize, interval: Duration) -> Vec<Duration> {
    let (request, started_at) = (build_request(DEFAULT_MTU), network.now);
    for _ in 0..count {
        network.send(0, &request);
        network.run_for(interval);
    }
    network[0].inbox.drain(..).map(|(replied_at, _)| replied_at - started_at).collect()
}

#[test]
fn the_first_packet_of_any_size_passes_a_small_path_exactly_once() {
    for uplink in [Uplink::Ipv4, Uplink::Nat, Uplink::Ipv6] {
        for mtu in [576, 1280, 1500].into_iter().filter(|&it| uplink != Uplink::Ipv6 || it > 576) {
            for size in [480, 481, 1168, DEFAULT_MTU, 9000] {
                let mut network = create_network([uplink; 2], false);
                (network.mtu, network.jitter) = (mtu, millis(10));
                network.send(0, &build_request(size));
                network.run_for(seconds(2));
                let sizes: Vec<_> = network[0].take_packets().iter().map(Vec::len).collect();
                assert_eq!(sizes, [size], "uplink={uplink:?} mtu={mtu}");
            }
        }
    }
}

#[test]
fn the_largest_packet_passes_the_smallest_path() {
    let mut network = create_network([Uplink::Ipv4; 2], false);
    network.mtu = 576;
    network.send(0, &build_request(MAX_PACKET_SIZE));
    network.run_for(seconds(1));
    assert_eq!(network[0].take_packets().len(), 1);
}

#[test]
fn a_transfer_uses_the_largest_datagrams_that_its_path_carries() {
    for (mtu, interval_ms, max_datagrams_per_packet, max_bytes_per_packet) in [
        (1500, 1, 1.1, 1370),
        (1500, 20, 1.3, 1430),
        (1500, 100, 2.1, 1410),
        (1280, 1, 2.1, 1420),
        (576, 1, 3.1, 1460),
    ] {
        let mut network = create_network([Uplink::Ipv4; 2], true);
        (network.mtu, network.capture) = (mtu, Some(Vec::new()));
        let mut reply_count = send_full_packets(&mut network, 3000, millis(interval_ms)).len();
        network.run_for(seconds(1));
        reply_count += network[0].inbox.len();
        let capture = network.capture.unwrap();
        let datagrams_per_packet = capture.len() as f64 / 6000.0;
        let bytes_per_packet = capture.iter().map(|it| it.bytes.len() + 28).sum::<usize>() / 6000;
        let figures = format!(
            "mtu={mtu} interval_ms={interval_ms} datagrams={datagrams_per_packet:.2} bytes={bytes_per_packet}"
        );
        println!("{figures}");
        assert_eq!(reply_count, 3000, "{figures}");
        assert!(datagrams_per_packet < max_datagrams_per_packet, "{figures}");
        assert!(bytes_per_packet < max_bytes_per_packet, "{figures}");
    }
}

#[test]
fn a_path_that_shrinks_during_a_transfer_costs_under_a_second() {
    for packet_count in [500, 520, 540] {
        let mut network = create_network([Uplink::Ipv4; 2], false);
        send_full_packets(&mut network, packet_count, millis(5));
        network.mtu = 1280;
        let reply_times = send_full_packets(&mut network, 600, millis(5));
        let max_gap = reply_times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(reply_times.len() > 400 && max_gap < seconds(1), "max_gap={max_gap:?}");
    }
}

#[test]
fn every_pair_of_uplinks_connects_and_is_relayed_only_if_necessary() {
    for pair in UPLINKS.into_iter().flat_map(|first| UPLINKS.map(|second| [first, second])) {
        let mut network = create_network(pair, true);
        for pause in [60, 100, 600, 0] {
            let report = network.echo_for(seconds(3));
            assert!(report.lost_count == 0 && report.max_gap < seconds(1), "{pair:?} {report:?}");
            let is_direct = matches!(
                pair,
                [Uplink::Ipv4, Uplink::Ipv4 | Uplink::Nat]
                    | [Uplink::Nat, Uplink::Ipv4]
                    | [Uplink::Ipv6, Uplink::Ipv6]
            );
            assert_eq!(network[0].get_status(1, network.now).is_relayed, !is_direct, "{pair:?}");
            network.run_for(seconds(pause));
        }
    }
}

#[test]
fn traffic_moves_to_tls_when_udp_stops_and_back_when_it_returns() {
    for (uplink, blocked_index) in [(Uplink::Ipv4, 0), (Uplink::Nat, 0), (Uplink::Nat, 1)] {
        let mut uplinks = [Uplink::Ipv4; 2];
        uplinks[blocked_index] = uplink;
        let mut network = create_network(uplinks, true);
        network.echo_for(seconds(3));
        network[blocked_index].has_udp = false;
        let report = network.echo_for(seconds(100));
        let case = format!("uplink={uplink:?} blocked_index={blocked_index} {report:?}");
        println!("{case}");
        assert!(report.max_gap < MAX_GAP, "{case}");
        assert!(matches!(network[blocked_index].data_plane.get_relay_hop(), Some(Hop::Tls(_))));

        network[blocked_index].has_udp = true;
        let report = network.echo_for(seconds(11));
        assert!(report.max_gap < millis(300), "{case} {report:?}");
        assert!(!network[0].get_status(1, network.now).is_relayed, "{case}");
        assert!(network[blocked_index].streams.is_empty(), "{case}");
    }
}

#[test]
fn an_idle_node_that_loses_udp_is_reached_over_tls() {
    for (uplink, pause) in [(Uplink::Nat, seconds(0)), (Uplink::Ipv4, seconds(32))] {
        let mut network = create_network([Uplink::Ipv4, uplink], false);
        network[1].has_udp = false;
        network.run_for(pause);
        let report = network.echo_for(seconds(5));
        assert!(report.max_gap < MAX_GAP, "uplink={uplink:?} {report:?}");
    }
}

#[test]
fn a_server_that_only_answers_notices_the_loss_of_udp_with_its_heartbeats() {
    let mut network = create_network([Uplink::Ipv4; 2], false);
    let report = network.run_echoes(&[(0, 1)], millis(20), seconds(15), |network, elapsed| {
        network[1].has_udp = elapsed < seconds(3);
        if elapsed.as_millis() % 2000 == 0 {
            network.call(1, DataPlane::record_controller_message);
        }
    });
    assert!(report.max_gap < seconds(5), "{report:?}");
}

#[test]
fn traffic_over_tls_survives_its_relay_and_its_connection() {
    let faults: [fn(&mut Network); 3] = [
        |network| {
            let relay = network[0].get_status(1, network.now).endpoint;
            network.relays.remove(&relay).unwrap();
        },
        |network| RELAYS.into_iter().for_each(|relay| network.restart_relay(relay)),
        |network| network[0].streams.values_mut().for_each(|stream| stream.is_stalled = true),
    ];
    for (fault_index, inject_fault) in faults.into_iter().enumerate() {
        for server in [Uplink::Ipv4, Uplink::NoUdp] {
            let mut network = create_network([Uplink::NoUdp, server], true);
            network.echo_for(seconds(5));
            network.nodes.iter_mut().for_each(|node| node.has_controller = false);
            inject_fault(&mut network);
            let report = network.echo_for(seconds(10));
            assert!(report.max_gap < MAX_GAP, "fault={fault_index} server={server:?} {report:?}");
        }
    }
}

#[test]
fn relayed_traffic_does_not_wait_for_the_arithmetic_of_a_rotation() {
    let mut network = create_network([Uplink::NoUdp, Uplink::Ipv4], true);
    network.echo_for(seconds(3));
    let busy_until = network.now + seconds(5);
    network.nodes.iter_mut().for_each(|node| node.busy_until = busy_until);
    for index in [0, 1] {
        let [accept, switch, _] = network.generate_key(index);
        [accept, switch].into_iter().for_each(|operation| network.broadcast(operation));
    }
    assert_eq!(network.echo_for(seconds(10)).lost_count, 0);
}

#[test]
fn a_slow_flow_loses_nothing_in_a_rotation_on_overloaded_hosts() {
    let count_losses = |seed| {
        let mut network = create_network([Uplink::ConeNat; 2], false);
        network.rng = rand::SeedableRng::seed_from_u64(seed);
        network.echo_for(seconds(1));
        let plans = [0, 1].map(|index| network.generate_key(index));
        plans.iter().for_each(|plan| network.broadcast(plan[0].clone()));
        let switch_times = [(); 2].map(|()| network.rng.random_range(0..8));
        network.delay = millis(network.rng.random_range(100..700));
        let report = network.run_echoes(&[(0, 1)], seconds(1), seconds(40), |network, elapsed| {
            network.step_time = millis(network.rng.random_range(0..3000));
            for (plan, _) in plans.iter().zip(switch_times).filter(|it| it.1 == elapsed.as_secs()) {
                network.broadcast(plan[1].clone());
            }
        });
        (seed, report.lost_count)
    };
    let losses: Vec<_> = (0..200).map(count_losses).filter(|&(_, count)| count > 0).collect();
    assert_eq!(losses, []);
}

#[test]
fn a_relay_serves_a_node_that_restarts_with_an_earlier_clock() {
    for (downtime, new_nat) in [(seconds(0), None), (seconds(30), Some(Nat::new(Symmetric, 99)))] {
        let mut network = create_network([Uplink::Nat; 2], false);
        network[1].is_reachable = false;
        network.run_for(downtime);
        let (now, node) = (network.now, &mut network[1]);
        let config = Config { entropy: Entropy::Seeded([1; 32]), unix_time: seconds(1) };
        node.data_plane = DataPlane::new(config, &node.view, now);
        (node.is_reachable, node.nat) = (true, new_nat.or(node.nat.take()));
        let keys = node.private_keys.clone();
        network.call(1, |plane, context| plane.set_private_keys(context, &keys));
        network.call(1, |plane, context| plane.set_forwarding(context, true));
        network.connect_controller(1, RELAYS[1], &RELAYS, false);
        let report = network.echo_for(seconds(5));
        assert!(report.max_gap < MAX_GAP, "downtime={downtime:?} {report:?}");
    }
}

#[test]
fn a_lossy_link_and_an_offline_peer_cause_no_move_to_tls() {
    let mut network = create_network([Uplink::Nat, Uplink::Ipv4], false);
    (network.delay, network.loss_rate, network[1].is_reachable) = (millis(150), 0.03, false);
    network.run_echoes(&[(0, 1)], millis(100), seconds(600), |network, _| {
        assert!(!matches!(network[0].data_plane.get_relay_hop(), Some(Hop::Tls(_))));
    });
}

#[test]
fn reachable_nodes_without_a_path_between_them_use_the_relay() {
    let mut network = create_network([Uplink::Ipv4; 2], false);
    network.is_blocked =
        |sent| ![sent.source, sent.destination].iter().any(|it| RELAYS.contains(it));
    assert!(network.echo_for(seconds(10)).max_gap < seconds(3));
}

#[test]
fn an_idle_metered_day_without_udp_stays_within_its_budget() {
    for (uplink, max_byte_count) in [(Uplink::NoUdp, 2_220_000), (Uplink::Ipv6, 840_000)] {
        let mut network = create_network([Uplink::Ipv4, uplink], true);
        network.run_for(seconds(600));
        network[1].wire_byte_count = 0;
        network.run_for(seconds(24 * 3600));
        let byte_count = network[1].wire_byte_count;
        println!("uplink={uplink:?} byte_count={byte_count}");
        assert!(byte_count < max_byte_count, "uplink={uplink:?} byte_count={byte_count}");
    }
}

/// Sends an echo request each second, and returns the first fault of node 0.
fn watch_for_fault(network: &mut Network, duration: Duration) -> Option<NetworkFault> {
    let mut first_fault = None;
    for _ in 0..duration.as_secs() {
        if network[0].has_controller {
            network.call(0, DataPlane::record_controller_message);
        }
        network.send(0, &build_request(100));
        network.run_for(seconds(1));
        first_fault = first_fault.or(network[0].data_plane.get_network_fault());
    }
    first_fault
}

#[test]
fn an_unreachable_live_peer_is_a_fault_until_it_answers_or_goes_offline() {
    for goes_offline in [false, true] {
        let mut network = create_network([Uplink::Ipv4; 2], false);
        network[1].is_reachable = false;
        let fault = watch_for_fault(&mut network, seconds(100)).unwrap();
        assert_eq!(fault, NetworkFault::PeerUnreachable(NodeId(1)));
        (network[1].is_reachable, network[1].has_controller) = (!goes_offline, !goes_offline);
        watch_for_fault(&mut network, seconds(11));
        assert_eq!(network[0].data_plane.get_network_fault(), None);
    }
}

#[test]
fn a_peer_that_loses_its_signal_is_no_fault() {
    let mut network = create_network([Uplink::Ipv4, Uplink::Nat], true);
    network.echo_for(seconds(3));
    // The controllers count a metered node as live for a minute.
    network[1].is_reachable = false;
    assert_eq!(watch_for_fault(&mut network, seconds(62)), None);
    network[1].has_controller = false;
    assert_eq!(watch_for_fault(&mut network, seconds(600)), None);
}

#[test]
fn a_hub_is_not_at_fault_for_one_unreachable_peer() {
    let mut network = Network::new_star(1, 4);
    (0..4).for_each(|index| network.connect_relay(index));
    network[1].is_reachable = false;
    network.run_echoes(&[(0, 1), (0, 2), (0, 3)], seconds(1), seconds(200), |network, _| {
        assert_eq!(network[0].data_plane.get_network_fault(), None);
    });
}

#[test]
fn a_silent_relay_is_a_fault_only_while_its_controller_answers() {
    for has_controller in [false, true] {
        let mut network = create_network([Uplink::Nat, Uplink::Ipv4], false);
        (network[0].is_reachable, network[0].has_controller) = (false, has_controller);
        let fault = watch_for_fault(&mut network, seconds(15));
        assert_eq!(fault, has_controller.then_some(NetworkFault::RelayUnreachable(RELAY)));
        network[0].is_reachable = true;
        watch_for_fault(&mut network, seconds(3));
        assert_eq!(network[0].data_plane.get_network_fault(), None);
    }
}
