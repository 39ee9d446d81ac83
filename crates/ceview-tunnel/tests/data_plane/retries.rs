//! What a hub sends to peers that have lost their network (R31), and how soon they are back (P3).

use std::ops::Range;

use crate::hub::build_request;
use crate::support::packets::build_echo_reply;
use crate::support::{Datagram, Nat, NatKind, Network, RELAY, RELAYS, millis, seconds};

const LEAF_COUNT: usize = 240;
const ABSENT_LEAVES: Range<usize> = 1..201;

/// Returns a public hub that has sessions with gateways behind NAT, most of which have just left.
fn create_network() -> Network {
    let mut network = Network::new_star(1, LEAF_COUNT + 1);
    network.delay = millis(30);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    for index in 0..=LEAF_COUNT {
        network[index].nat = (index > 0).then(|| Nat::new(NatKind::PortRestricted, index as u8));
        network.connect_controller(index, RELAY, &RELAYS, true);
    }
    network.run_for(seconds(1));
    let pairs: Vec<_> = (1..=LEAF_COUNT).map(|leaf| (leaf, 0)).collect();
    assert_eq!(network.run_echoes(&pairs, seconds(1), seconds(2), |_, _| {}).lost_count, 0);
    set_reachable(&mut network, false);
    network
}

fn set_reachable(network: &mut Network, is_reachable: bool) {
    ABSENT_LEAVES.for_each(|leaf| network[leaf].is_reachable = is_reachable);
}

/// Returns the datagrams that the hub and that the relays have sent, for each absent peer.
fn count_retries(network: &Network, datagrams: &[Datagram]) -> [f64; 2] {
    let hub_count = datagrams.iter().filter(|it| it.source == network[0].socket_address).count();
    let relay_count = datagrams.iter().filter(|it| RELAYS.contains(&it.source)).count();
    let counts = [hub_count, relay_count].map(|count| count as f64 / ABSENT_LEAVES.len() as f64);
    println!("hub_count={:.1} relay_count={:.1}", counts[0], counts[1]);
    counts
}

#[test]
fn rotation_costs_few_datagrams_for_each_absent_peer() {
    let mut network = create_network();
    let datagrams = network.capture_datagrams(|network| {
        network.switch_all_keys();
        network.run_for(seconds(40));
    });
    let [hub_count, relay_count] = count_retries(&network, &datagrams);
    assert!(hub_count < 15.0 && relay_count < 1.0);
    assert!(network[0].has_confirmed(0), "the sessions of absent peers delay no confirmation");
}

#[test]
fn traffic_for_absent_peers_takes_every_relay_only_within_the_budget() {
    let mut network = create_network();
    let pairs: Vec<_> = ABSENT_LEAVES.map(|leaf| (0, leaf)).collect();
    network.run_echoes(&pairs, seconds(1), seconds(25), |_, _| {});
    let datagrams = network.capture_datagrams(|network| {
        network.run_echoes(&pairs, seconds(1), seconds(10), |_, _| {});
    });
    let [hub_count, relay_count] = count_retries(&network, &datagrams);
    assert!(hub_count < 42.0 && relay_count < 14.0);
}

#[test]
fn traffic_for_an_absent_public_hub_takes_one_relay_in_each_round() {
    const FORWARD_TYPE: u8 = 0x83;
    const INITIATION_SIZE: usize = 148;
    let mut network = create_network();
    network[0].is_reachable = false;
    let pairs = [(LEAF_COUNT, 0)];
    network.run_echoes(&pairs, seconds(1), seconds(25), |_, _| {});
    let datagrams = network.capture_datagrams(|network| {
        network.run_echoes(&pairs, seconds(1), seconds(30), |_, _| {});
    });
    let initiations = datagrams.iter().filter(|it| it.bytes.len() >= INITIATION_SIZE);
    let direct_count = initiations.clone().filter(|it| it.bytes.len() == INITIATION_SIZE).count();
    let relayed_count = initiations.filter(|it| it.bytes[0] == FORWARD_TYPE).count();
    assert!(
        (1..=direct_count).contains(&relayed_count),
        "direct_count={direct_count} relayed_count={relayed_count}"
    );
}

#[test]
fn returning_peers_are_reached_within_two_seconds_whichever_end_sends() {
    for outage_s in [4, 14, 35] {
        for is_hub_client in [false, true] {
            let mut network = create_network();
            let to_pair = |leaf| if is_hub_client { (0, leaf) } else { (leaf, 0) };
            let pairs: Vec<_> = ABSENT_LEAVES.map(to_pair).collect();
            network.switch_all_keys();
            // No traffic waits at first, so the retries back off.
            network.run_for(seconds(outage_s - 2));
            network.run_echoes(&pairs, seconds(1), seconds(2), |_, _| {});
            set_reachable(&mut network, true);
            // A gateway dials its controller when its link is back.
            ABSENT_LEAVES.for_each(|leaf| network.connect_controller(leaf, RELAY, &RELAYS, true));
            network.nodes.iter_mut().for_each(|node| node.inbox.clear());
            for _ in 0..4 {
                for &(client, server) in &pairs {
                    network.send(client, &build_request(client, server));
                }
                network.run_for(millis(500));
            }
            for (client, server) in pairs {
                let reply = build_echo_reply(&build_request(client, server)).unwrap();
                let has_reply = network[client].inbox.iter().any(|(_, packet)| *packet == reply);
                assert!(has_reply, "outage_s={outage_s} client={client} server={server}");
            }
        }
    }
}

#[test]
fn returning_peers_leave_the_old_key_without_waiting_for_the_backoff() {
    for outage_s in [7, 10, 19] {
        for is_hub_client in [false, true] {
            let mut network = create_network();
            let to_pair = |leaf| if is_hub_client { (0, leaf) } else { (leaf, 0) };
            let pairs: Vec<_> = ABSENT_LEAVES.map(to_pair).collect();
            network.switch_all_keys();
            network.run_echoes(&pairs, seconds(1), seconds(outage_s), |_, _| {});
            set_reachable(&mut network, true);
            ABSENT_LEAVES.for_each(|leaf| network.connect_controller(leaf, RELAY, &RELAYS, true));
            network.run_echoes(&pairs, seconds(1), seconds(3), |_, _| {});
            let unconfirmed_count =
                ABSENT_LEAVES.filter(|&leaf| !network[leaf].has_confirmed(0)).count();
            assert_eq!(unconfirmed_count, 0, "outage_s={outage_s} is_hub_client={is_hub_client}");
        }
    }
}
