//! A node with more tunnels than one call visits, and with arithmetic that other threads do.

use std::time::Duration;

use ceview_model::NodeId;
use ceview_tunnel::{
    Config, Context, DataPlane, DatagramBatch, DropReason, Entropy, HandshakeClass, Output,
};

use crate::support::packets::build_udp;
use crate::support::{Datagram, ECHO_PORT, Network, get_old_address, millis, seconds};

const LEAF_COUNT: usize = 300;

pub fn build_request(client: usize, server: usize) -> Vec<u8> {
    build_udp((get_old_address(client), 40_000), (get_old_address(server), ECHO_PORT), b"request")
}

fn list_pairs(network: &Network) -> Vec<(usize, usize)> {
    (1..network.nodes.len()).map(|leaf| (leaf, 0)).collect()
}

fn connect_star(leaf_count: usize) -> Network {
    let mut network = Network::new_star(1, leaf_count + 1);
    network.run_echoes(&list_pairs(&network), seconds(1), seconds(1), |_, _| {});
    network
}

/// Sends a packet each way on each tunnel, with no timer in between, and returns how many of them
/// the hub passed.
fn count_passing_packets(network: &mut Network) -> u64 {
    let count_packets = |network: &Network| {
        let counters = network[0].data_plane.get_counters();
        counters.sent_packet_count + counters.received_packet_count
    };
    let initial_count = count_packets(network);
    for (leaf, hub) in list_pairs(network) {
        if leaf % 2 == 0 {
            network.send(hub, &build_request(hub, leaf));
            continue;
        }
        for sent in network.capture_datagrams(|it| it.send(leaf, &build_request(leaf, hub))) {
            network.call(hub, |plane, context| {
                plane.handle_datagram(context, sent.source, &sent.bytes)
            });
        }
    }
    count_packets(network) - initial_count
}

#[test]
fn retired_keys_carry_nothing_before_the_sweep_has_reached_their_tunnels() {
    for owners in [0..1, 1..LEAF_COUNT + 1] {
        let mut network = connect_star(LEAF_COUNT);
        let retirements = owners.map(|index| network.generate_key(index)[2].clone()).collect();
        assert!(count_passing_packets(&mut network) >= LEAF_COUNT as u64);
        network.run_for(seconds(1));
        network.apply(0, retirements);
        assert!(network[0].data_plane.count_tunnels() > LEAF_COUNT / 2, "the call visited them");
        assert_eq!(count_passing_packets(&mut network), 0);
    }
}

#[test]
fn stopped_hub_forwards_nothing_before_the_sweep_has_reached_its_tunnels() {
    let mut network = connect_star(LEAF_COUNT);
    network.call(0, |plane, context| plane.set_forwarding(context, false));
    assert!(network[0].data_plane.count_tunnels() > LEAF_COUNT / 2, "the call visited them");
    assert_eq!(count_passing_packets(&mut network), 0);
}

#[test]
fn hub_confirms_no_key_that_a_tunnel_beyond_the_sweep_still_uses() {
    for leaf in 1..=4 {
        let mut network = connect_star(LEAF_COUNT);
        // The hub drops its sessions and keeps the flows, so only one of its many peers has a session.
        for is_forwarding in [false, true] {
            network.call(0, |plane, context| plane.set_forwarding(context, is_forwarding));
        }
        network.send(0, &build_request(0, leaf));
        let [_, switch, _] = network.generate_key(0);
        network.run_for(seconds(1));
        network.apply(0, vec![switch]);
        assert_eq!(network[0].data_plane.list_confirmed_owners(&network[0].view), []);
        network.run_for(millis(500));
        assert!(!network[0].has_confirmed(0));
    }
}

#[test]
fn result_of_a_job_is_discarded_if_its_key_was_retired_meanwhile() {
    for (retiring, class) in [0, 1].into_iter().flat_map(|retiring| {
        [HandshakeClass::Connection, HandshakeClass::Received].map(|class| (retiring, class))
    }) {
        let mut network = Network::new_pair(1);
        let [_, _, retire] = network.generate_key(retiring);
        network[0].busy_until = network.now + seconds(60);
        let client = usize::from(class == HandshakeClass::Received);
        network.send(client, &build_request(client, 1 - client));
        network.run_for(millis(20));
        assert!(network[0].data_plane.has_handshakes(class));

        let mut batch = None;
        network.call(0, |plane, context| batch = Some(plane.take_handshakes(context, class, 8)));
        network.apply(0, vec![retire]);
        let results = batch.unwrap().compute_results(network.now);
        let sent = network.capture_datagrams(|network| {
            network.call(0, |plane, context| plane.finish_handshakes(context, results));
        });
        assert_eq!(sent, [], "retiring={retiring} class={class:?}");
    }
}

/// Takes a batch of `class` from node 0, and computes and finishes it after `delay`.
fn delay_batch(network: &mut Network, class: HandshakeClass, delay: Duration) -> Vec<Datagram> {
    let mut batch = None;
    network.call(0, |plane, context| batch = Some(plane.take_handshakes(context, class, 8)));
    network.run_for(delay);
    let results = batch.unwrap().compute_results(network.now);
    network.capture_datagrams(|network| {
        network.call(0, |plane, context| plane.finish_handshakes(context, results));
    })
}

#[test]
fn job_computes_no_answer_that_would_arrive_after_the_timeout() {
    for (delay, expected_count) in [(millis(2900), 1), (seconds(3), 0)] {
        let mut network = Network::new_pair(1);
        network[0].busy_until = network.now + seconds(60);
        network.transfer(1, 0, &build_request(1, 0));
        let responses = delay_batch(&mut network, HandshakeClass::Received, delay);
        assert_eq!(responses.len(), expected_count, "delay={delay:?}");
    }
}

#[test]
fn slow_hub_neither_repeats_nor_probes_an_upgrade_that_waits_in_its_own_queue() {
    let mut network = connect_star(1);
    network[0].busy_until = network.now + seconds(60);
    // The leaf must not take the upgrade over.
    network[1].busy_until = network[0].busy_until;
    network.switch_all_keys();
    let initiations = delay_batch(&mut network, HandshakeClass::Background, seconds(9));
    assert_eq!(initiations.len(), 1);
    network[1].busy_until = network.now;
    assert!(!network[0].data_plane.has_handshakes(HandshakeClass::Background));
    let hub_address = network[0].socket_address;
    let sent = network.capture_datagrams(|network| network.run_for(millis(100)));
    assert!(sent.iter().all(|it| it.source != hub_address), "sent={sent:?}");
    assert_eq!(network[0].data_plane.get_counters().initiation_count, 1);
}

#[test]
fn slow_hub_renews_first_the_session_that_expires_first() {
    let mut network = Network::new_star(3, 11);
    for leaf in (1..=10).rev() {
        network.transfer(leaf, 0, &build_request(leaf, 0));
    }
    network[0].busy_until = network.now + seconds(125);
    let sent = network.capture_datagrams(|network| {
        network.run_echoes(&list_pairs(network), seconds(5), seconds(130), |_, _| {});
    });
    let initiations = sent.iter().filter(|datagram| datagram.bytes[0] == 1);
    let expected = (1..=10).rev().map(|leaf| network[leaf].socket_address);
    assert!(initiations.map(|datagram| datagram.destination).eq(expected));
}

#[test]
fn restarted_hub_has_new_sessions_before_its_peers_send_again() {
    let mut network = connect_star(LEAF_COUNT);
    network[1].is_reachable = false;
    network.restart(0);
    network.call(0, |plane, context| plane.reconnect_peers(context.view));
    network.run_for(millis(300));
    let report = network.run_echoes(&list_pairs(&network)[1..], seconds(2), seconds(2), |_, _| {});
    assert_eq!(report.lost_count, 0);
    assert_eq!(network.capture_datagrams(|network| network.run_for(seconds(300))), []);
    assert_eq!(network[0].data_plane.get_peer_status(NodeId(1), network.now), None);
}

#[test]
fn system_entropy_repeats_no_ephemeral_key() {
    let capture_ephemeral_key = || {
        let mut network = Network::new_pair(1);
        let config = Config { entropy: Entropy::System, unix_time: seconds(1) };
        network[0].data_plane = DataPlane::new(config, &network[0].view, network.now);
        let keys = network[0].private_keys.clone();
        network.call(0, |plane, context| {
            plane.set_private_keys(context, &keys);
            plane.set_forwarding(context, true);
        });
        let sent = network.capture_datagrams(|it| drop(it.transfer(0, 1, &build_request(0, 1))));
        sent[0].bytes[8..40].to_vec()
    };
    assert_ne!(capture_ephemeral_key(), capture_ephemeral_key());
}

/// Sends `count` requests from node 1 with deferred encryption, and returns the datagrams.
fn send_with_deferred_encryption(network: &mut Network, count: usize) -> Vec<Vec<u8>> {
    let (now, node, mut output) =
        (network.now, &mut network[1], Output::with_deferred_encryption());
    let context = &mut Context { view: &node.view, now, output: &mut output };
    (0..count).for_each(|_| node.data_plane.handle_packet(context, &build_request(1, 0)));
    let mut datagrams = Vec::new();
    for mut transmit in output.take_transmits() {
        datagrams.extend(transmit.encrypt_datagrams().iter_datagrams().map(<[u8]>::to_vec));
    }
    datagrams
}

#[test]
fn decrypted_batch_meets_the_replay_window_and_the_rules_of_its_return() {
    let mut network = connect_star(1);
    let mut datagrams = send_with_deferred_encryption(&mut network, 6);
    datagrams[1] = datagrams[0].clone();
    datagrams[2][20] ^= 1;
    let decrypt_batch = |datagrams: &[Vec<u8>]| {
        let (mut batch, source) = (DatagramBatch::with_capacity(0), network[1].socket_address);
        datagrams.iter().for_each(|it| batch.push_datagram(source, it));
        network[0].data_plane.attach_keys(&mut batch);
        batch.decrypt_datagrams()
    };
    let (first, second) = (decrypt_batch(&datagrams[..4]), decrypt_batch(&datagrams[4..]));
    let initial_count = network[0].data_plane.get_counters().received_packet_count;

    network.call(0, |plane, context| plane.handle_batch(context, first));
    network.set_rules(&[0], &[]);
    network.call(0, |plane, context| plane.handle_batch(context, second));
    assert_eq!(network[0].data_plane.get_counters().received_packet_count - initial_count, 2);
    assert_eq!(network[0].get_drop_count(DropReason::InvalidDatagram), 2);
    assert_eq!(network[0].get_drop_count(DropReason::IngressDenied), 2);
}
