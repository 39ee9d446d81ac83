//! Mutated packets and datagrams crash nothing and pass nothing that the rules deny.

use std::net::SocketAddr;
use std::time::Instant;

use ceview_model::{TCP, UDP};
use ceview_tunnel::{Context, Output};
use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{IcmpEchoHeader, Icmpv4Type, Ipv4HeaderSlice};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::filter::{create_network, get_client, get_server};
use crate::support::packets::{build_icmp, build_tcp, build_udp, build_unreachable, split_packet};
use crate::support::{Nat, NatKind, Network, Node, RELAY, build_rule, millis, seconds};

/// `CEVIEW_FUZZ_ITERATIONS` makes a longer run.
fn get_iteration_count() -> usize {
    std::env::var("CEVIEW_FUZZ_ITERATIONS").map_or(100_000, |count| count.parse().unwrap())
}

fn mutate(rng: &mut StdRng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.random_range(0..4) {
        let index = rng.random_range(0..=bytes.len());
        match (rng.random_range(0..8), bytes.get_mut(index)) {
            (0..3, Some(byte)) => *byte ^= 1 << rng.random_range(0..8),
            (3..6, Some(byte)) => *byte = rng.random(),
            (6, _) => bytes.truncate(index),
            _ => bytes.insert(index, rng.random()),
        }
    }
    // A consistent total length lets a truncated packet reach the transport parsers.
    if rng.random() && original[0] == 0x45 && bytes.len() >= 4 {
        let length = bytes.len() as u16;
        bytes[2..4].copy_from_slice(&length.to_be_bytes());
    }
    bytes
}

/// Passes one packet from `sender` to `receiver`, without the checks of [`Network::call`].
fn pass_packet(sender: &mut Node, receiver: &mut Node, packet: &[u8], now: Instant) -> Output {
    let (mut sent, mut received) = (Output::default(), Output::default());
    let context = &mut Context { view: &sender.view, now, output: &mut sent };
    sender.data_plane.handle_packet_ignoring_rules(context, packet);
    for datagram in sent.iter_transmits().flat_map(|transmit| transmit.iter_datagrams()) {
        let context = &mut Context { view: &receiver.view, now, output: &mut received };
        receiver.data_plane.handle_datagram(context, sender.socket_address, datagram);
    }
    received
}

#[test]
fn mutated_packets_from_a_hostile_peer_reach_only_the_allowed_port() {
    let mut network =
        create_network(&[build_rule(0, 1, TCP, Some(22)), build_rule(0, 1, UDP, Some(22))]);
    let (client, server) = (get_client(), get_server());
    let datagram = build_udp(client, server, &[5; 40]);
    network.transfer(0, 1, &datagram);
    // With both ends switched, every packet on an old address is translated.
    (0..2).for_each(|index| network.broadcast(Network::plan_renumber(index)[1].clone()));
    let echo = Icmpv4Type::EchoRequest(IcmpEchoHeader { id: 1, seq: 1 });
    let mut seeds = vec![
        build_tcp(client, server, "S", 1, None),
        build_tcp(client, server, "F", 1, Some(1)),
        build_icmp(client.0, server.0, echo, b"ping"),
        build_unreachable(&build_udp(server, client, b""), DestUnreachableHeader::Port),
        build_unreachable(&build_tcp(server, client, "", 1, None), DestUnreachableHeader::Port),
    ];
    seeds.extend(split_packet(&datagram, 1, 24).into_iter().chain([datagram]));

    let Network { nodes, rng, now, .. } = &mut network;
    let [sender, receiver] = &mut nodes[..] else { panic!("expected two nodes") };
    let mut delivered_count = 0;
    for _ in 0..get_iteration_count() {
        let seed = seeds.choose(rng).unwrap();
        for packet in pass_packet(sender, receiver, &mutate(rng, seed), *now).iter_packets() {
            delivered_count += 1;
            let header = Ipv4HeaderSlice::from_slice(packet).unwrap();
            let body = &packet[header.slice().len()..];
            assert!(sender.view.local.addresses.contains(header.source_addr()));
            let port_offset = match header.protocol().0 {
                TCP | UDP if header.fragments_offset().value() > 0 => continue,
                TCP | UDP => 2,
                // The source port of the quoted packet.
                _ => 8 + Ipv4HeaderSlice::from_slice(&body[8..]).unwrap().slice().len(),
            };
            assert_eq!(body[port_offset..][..2], 22u16.to_be_bytes(), "packet={packet:?}");
        }
    }
    assert!(delivered_count > get_iteration_count() / 4);
}

#[test]
fn mutated_datagrams_deliver_nothing_and_break_no_tunnel() {
    let mut network = Network::new_pair(1);
    network.capture = Some(Vec::new());
    network[1].nat = Some(Nat::new(NatKind::PortRestricted, 1));
    (0..2).for_each(|index| network.connect_relay(index));
    network.run_for(seconds(1));
    network.echo_for(millis(100));
    let recorded = network.capture.take().unwrap();
    let count_received = |network: &Network| -> u64 {
        network.nodes.iter().map(|node| node.data_plane.get_counters().received_packet_count).sum()
    };
    let expected_count = count_received(&network);
    let unknown_address = SocketAddr::from(([192, 0, 2, 66], 666));
    for iteration in 0..get_iteration_count() {
        let original = recorded.choose(&mut network.rng).unwrap();
        let bytes = mutate(&mut network.rng, &original.bytes);
        let source = [original.source, RELAY, unknown_address][network.rng.random_range(0..3)];
        match iteration % 3 {
            2 => network.inject(source, RELAY, &bytes),
            index => network.call(index, |data_plane, context| {
                data_plane.handle_datagram(context, source, &bytes);
            }),
        }
        network.run_for(millis(u64::from(iteration % 100 == 0)));
    }
    network.run_for(seconds(1));
    assert_eq!(count_received(&network), expected_count);
    assert_eq!(network.echo_for(seconds(1)).lost_count, 0);
}
