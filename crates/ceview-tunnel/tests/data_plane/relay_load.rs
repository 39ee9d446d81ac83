//! The packets that reach and leave the controllers' relays while direct paths work.

use std::time::Duration;

use ceview_model::UDP;

use crate::support::packets::build_udp;
use crate::support::{
    Nat, NatKind, Network, RELAY, RELAYS, build_rule, get_old_address, millis, seconds,
};

const LEAF_COUNT: usize = 20;
const KEEPALIVE_ANSWER_TYPE: u8 = 0x88;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Topology {
    Public,
    /// Each leaf is behind its own NAT, and the hub is public.
    Gateways,
    /// All nodes share a LAN behind one NAT.
    Site,
}

const TOPOLOGIES: [Topology; 3] = [Topology::Public, Topology::Gateways, Topology::Site];

fn create_network(topology: Topology) -> Network {
    let mut network = Network::new_star(1, LEAF_COUNT + 1);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    for index in 0..=LEAF_COUNT {
        network[index].is_on_lan = topology == Topology::Site;
        network[index].nat = match topology {
            Topology::Site => Some(Nat::new_shared(1, index)),
            Topology::Gateways if index > 0 => Some(Nat::new(NatKind::Symmetric, index as u8)),
            Topology::Public | Topology::Gateways => None,
        };
        network.connect_controller(index, RELAY, &RELAYS, false);
    }
    network.run_for(seconds(1));
    network
}

fn run_echoes(network: &mut Network, duration: Duration) {
    let pairs: Vec<_> = (1..=LEAF_COUNT).map(|leaf| (leaf, 0)).collect();
    assert_eq!(network.run_echoes(&pairs, seconds(1), duration, |_, _| {}).lost_count, 0);
}

/// Prints the packets to and from the relays for each leaf, and returns the total from them. That
/// excludes the answers of the standby relays, each node's one in 10 s.
fn count_relay_packets(
    network: &mut Network,
    label: &str,
    action: impl FnOnce(&mut Network),
) -> usize {
    let started_at = network.now;
    let datagrams = network.capture_datagrams(action);
    let answer_count = datagrams.iter().filter(|it| it.bytes[0] == KEEPALIVE_ANSWER_TYPE).count();
    let standby_count = network.nodes.iter().filter(|node| node.nat.is_some()).count();
    let check_count = (network.now - started_at).as_millis().div_ceil(10_000) as usize;
    assert!(answer_count <= standby_count * check_count, "{label}: answer_count={answer_count}");
    let received_count = datagrams.iter().filter(|it| RELAYS.contains(&it.destination)).count();
    let sent_count = datagrams.iter().filter(|it| RELAYS.contains(&it.source)).count();
    let [received, sent] = [received_count, sent_count].map(|it| it as f64 / LEAF_COUNT as f64);
    println!("{label}: received={received:.2} sent={sent:.2}");
    sent_count - answer_count
}

#[test]
fn relays_answer_only_the_periodic_checks_of_idle_nodes() {
    for (topology, public_count) in TOPOLOGIES.into_iter().zip([LEAF_COUNT + 1, 1, 0]) {
        let label = format!("{topology:?}, idle for 60 s");
        let network = &mut create_network(topology);
        let sent_count = count_relay_packets(network, &label, |it| it.run_for(seconds(60)));
        assert_eq!(sent_count, 2 * public_count, "{label}");
    }
}

#[test]
fn relays_send_nothing_for_a_first_contact_or_after_a_pause() {
    for topology in TOPOLOGIES {
        let network = &mut create_network(topology);
        for phase in ["first contact", "after a pause"] {
            let label = format!("{topology:?}, {phase}");
            let sent_count = count_relay_packets(network, &label, |it| run_echoes(it, seconds(2)));
            assert_eq!(sent_count, 0, "{label}");
            network.run_for(seconds(22));
        }
    }
}

#[test]
fn relays_send_nothing_for_a_rotation_whose_nodes_answer_late() {
    for topology in TOPOLOGIES {
        let (network, label) = (&mut create_network(topology), format!("{topology:?}, rotation"));
        run_echoes(network, seconds(2));
        let sent_count = count_relay_packets(network, &label, |network| {
            network.switch_all_keys();
            let busy_until = network.now + millis(700);
            network.nodes[1..].iter_mut().for_each(|leaf| leaf.busy_until = busy_until);
            run_echoes(network, seconds(8));
        });
        assert!(network.nodes.iter().all(|node| node.has_confirmed(0)), "{label}");
        assert_eq!(sent_count, 0, "{label}");
    }
}

#[test]
fn one_way_traffic_probes_a_relay_only_once() {
    for topology in [Topology::Gateways, Topology::Site] {
        let (network, label) = (&mut create_network(topology), format!("{topology:?}, one-way"));
        run_echoes(network, seconds(1));
        let rules: Vec<_> = (1..=LEAF_COUNT).map(|leaf| build_rule(0, leaf, UDP, None)).collect();
        network.set_rules(&Vec::from_iter(0..=LEAF_COUNT), &rules);
        let sent_count = count_relay_packets(network, &label, |network| {
            for _ in 0..100 {
                for leaf in 1..=LEAF_COUNT {
                    let (source, destination) = (get_old_address(0), get_old_address(leaf));
                    network.send(0, &build_udp((source, 1), (destination, 2), b"telemetry"));
                }
                network.run_for(millis(100));
            }
        });
        assert!(network.nodes[1..].iter().all(|leaf| leaf.inbox.len() > 100), "{label}");
        assert!(sent_count <= 2 * LEAF_COUNT, "{label}: sent_count={sent_count}");
    }
}

#[test]
fn leaves_of_an_absent_hub_test_their_relay_at_growing_intervals() {
    let network = &mut create_network(Topology::Gateways);
    run_echoes(network, seconds(1));
    network[0].is_reachable = false;
    let pairs: Vec<_> = (1..=LEAF_COUNT).map(|leaf| (leaf, 0)).collect();
    let queries = network.capture_datagrams(|network| {
        network.run_echoes(&pairs, seconds(1), seconds(20), |_, _| {});
    });
    let query_count = queries.iter().filter(|datagram| datagram.bytes[0] == 0x81).count();
    assert!(query_count <= 5 * LEAF_COUNT, "query_count={query_count}");
}

fn count_dials(network: &Network) -> usize {
    network.nodes.iter().map(|node| node.dial_count).sum()
}

#[test]
fn a_silent_relay_is_not_dialed_by_nodes_that_have_another_path() {
    let network = &mut Network::new_star(1, LEAF_COUNT + 1);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    for index in 0..=LEAF_COUNT {
        network[index].nat = Some(Nat::new(NatKind::Symmetric, index as u8));
        let home = if index == 0 { RELAY } else { RELAYS[1 + index % 2] };
        network.connect_controller(index, home, &RELAYS, false);
    }
    network.run_for(seconds(1));
    run_echoes(network, seconds(2));
    network.relays.remove(&RELAY);
    let pairs: Vec<_> = (1..=LEAF_COUNT).map(|leaf| (leaf, 0)).collect();
    let report = network.run_echoes(&pairs, millis(100), seconds(60), |_, _| {});
    assert!(report.max_gap < seconds(2), "{report:?}");
    assert_eq!(count_dials(network), network[0].dial_count);
}

#[test]
fn a_hub_whose_socket_overflows_stays_on_udp_when_peers_report_it_as_silent() {
    let network = &mut create_network(Topology::Gateways);
    network.is_blocked = |sent| sent.destination.port() == 10_000;
    let pairs: Vec<_> = (1..=LEAF_COUNT).map(|leaf| (leaf, 0)).collect();
    network.run_echoes(&pairs, millis(100), seconds(20), |network, _| {
        let now = network.now;
        network[0].data_plane.record_socket_backlog(now);
        assert_eq!(count_dials(network), 0);
    });
}

#[test]
fn leaves_of_an_absent_hub_ask_every_relay_only_at_first() {
    const FORWARD_TYPE: u8 = 0x83;
    const HEADER_SIZE: usize = 32;
    let network = &mut create_network(Topology::Public);
    run_echoes(network, seconds(1));
    network[0].is_reachable = false;
    let pairs: Vec<_> = (1..=LEAF_COUNT).map(|leaf| (leaf, 0)).collect();
    let datagrams = network.capture_datagrams(|network| {
        network.run_echoes(&pairs, seconds(1), seconds(60), |_, _| {});
    });
    let requests =
        datagrams.iter().filter(|it| it.bytes[0] == FORWARD_TYPE && it.bytes.len() == HEADER_SIZE);
    let request_count = requests.count() / LEAF_COUNT;
    println!("request_count={request_count} datagram_count={}", datagrams.len() / LEAF_COUNT);
    assert!((12..90).contains(&request_count), "request_count={request_count}");
    assert_eq!(count_dials(network), network[0].dial_count);
}
