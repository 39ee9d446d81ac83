//! Floods of initiations, and the many honest ones of a site behind one NAT.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ceview_tunnel::{DropReason, Output, PrivateKey};
use ceview_wireguard::{EphemeralSource, Initiation, Initiator, Message, SessionIndex, Timestamp};
use rand::RngExt;

use crate::support::{Nat, NatKind, Network, RELAY, millis, seconds};

/// Creates distinct initiations to node 0 from a key that is no peer's.
fn create_foreign_initiations(network: &mut Network, count: usize) -> Vec<Initiation> {
    let (target, rng) = (network[0].view.local.keys.active(), &mut network.rng);
    let key = PrivateKey::from_bytes(rng.random());
    let create_initiation = |_| {
        let (index, source) = (SessionIndex(rng.random()), EphemeralSource::Fixed(rng.random()));
        let initiator = Initiator::new(&key, target, index, Timestamp::default(), &source);
        *initiator.unwrap().get_initiation()
    };
    (0..count).map(create_initiation).collect()
}

/// Gives node 0 `initiation` at once, and returns it with the cookie that the node demands, if any.
fn deliver_initiation(
    network: &mut Network,
    source: SocketAddr,
    mut initiation: Initiation,
) -> Option<Initiation> {
    let (now, node, mut output) = (network.now, &mut network.nodes[0], Output::default());
    let context = &mut ceview_tunnel::Context { view: &node.view, now, output: &mut output };
    node.data_plane.handle_datagram(context, source, initiation.as_datagram());
    let transmit = output.iter_transmits().next()?;
    assert!(transmit.contents.len() < initiation.as_datagram().len(), "the node amplifies");
    let Message::CookieReply(reply) = Message::parse(transmit.contents)? else { return None };
    initiation.set_cookie(&reply.decrypt_cookie(node.view.local.keys.active(), &initiation.mac1)?);
    Some(initiation)
}

/// Restarts two peers of node 0 during a flood of 20 times what it can compute, and returns the
/// longest gap. `get_source` maps a sequence number to the source of a flood datagram.
fn measure_gap_under_flood(
    get_source: impl Fn(&Network, u16) -> SocketAddr,
    can_receive: bool,
) -> Duration {
    let mut network = Network::new_star(1, 3);
    network.step_time = millis(2);
    let initiations = create_foreign_initiations(&mut network, 4000);
    let mut flood = initiations.into_iter().cycle().zip((0..30_000).cycle());
    let on_tick = |network: &mut Network, elapsed| {
        for (initiation, number) in flood.by_ref().take(200) {
            let source = get_source(network, number);
            if let Some(retry) = deliver_initiation(network, source, initiation)
                && can_receive
            {
                assert!(deliver_initiation(network, source, retry).is_none());
            }
        }
        if elapsed == seconds(2) {
            (1..3).for_each(|index| network.restart(index));
        }
    };
    let report = network.run_echoes(&[(1, 0), (0, 2)], millis(20), seconds(4), on_tick);
    assert!(network[0].get_drop_count(DropReason::HandshakeOverload) > 5000);
    report.max_gap
}

#[test]
fn flood_that_forges_the_address_and_port_of_a_peer_does_not_delay_it() {
    let gap = measure_gap_under_flood(|network, _| network[1].socket_address, false);
    assert!(gap < millis(100), "gap={gap:?}");
}

#[test]
fn flood_with_cookies_from_behind_the_same_nat_does_not_delay_a_peer() {
    let get_source =
        |network: &Network, number| (network[1].socket_address.ip(), 30_000 + number).into();
    let gap = measure_gap_under_flood(get_source, true);
    assert!(gap < millis(100), "gap={gap:?}");
}

#[test]
fn flood_with_cookies_from_a_whole_ipv6_network_counts_as_one_source() {
    let get_source =
        |_: &Network, number| (IpAddr::from([0x2001, 0xdb8, 0, 0, 0, 0, 0, number]), 1).into();
    let gap = measure_gap_under_flood(get_source, true);
    assert!(gap < millis(100), "gap={gap:?}");
}

#[test]
fn flood_in_forged_deliveries_delays_neither_a_direct_nor_a_relayed_peer() {
    const DELIVERY_HEADER: [u8; 4] = [0x85, 0, 0, 0];
    let mut network = Network::new_star(1, 3);
    network.step_time = millis(2);
    network[2].nat = Some(Nat::new(NatKind::Symmetric, 2));
    network.is_blocked = |sent| sent.destination.port() == 10_000 && sent.source.port() > 10_002;
    (0..3).for_each(|index| network.connect_relay(index));
    network.run_for(seconds(1));
    let initiations = create_foreign_initiations(&mut network, 4000);
    // Every other initiation claims to come from the relayed peer.
    let sender_ids = (0..1000_u32).flat_map(|id| [2, id]).cycle();
    let mut flood = initiations.iter().cycle().zip(sender_ids);
    let on_tick = |network: &mut Network, elapsed| {
        for (initiation, sender_id) in flood.by_ref().take(200) {
            let frame = [&DELIVERY_HEADER, &sender_id.to_le_bytes(), initiation.as_datagram()];
            network.inject(RELAY, network[0].socket_address, &frame.concat());
        }
        if elapsed == seconds(2) {
            for index in 1..3 {
                network.restart(index);
                network.connect_relay(index);
            }
        }
    };
    let report = network.run_echoes(&[(1, 0), (0, 2)], millis(20), seconds(4), on_tick);
    assert!(network[0].get_drop_count(DropReason::HandshakeOverload) > 5000);
    assert!(network[0].get_status(2, network.now).is_relayed);
    assert!(report.max_gap < millis(120), "{report:?}");
}

#[test]
fn site_behind_one_nat_connects_at_the_full_speed_of_the_hub() {
    const LEAF_COUNT: usize = 400;
    let mut network = Network::new_star(2, LEAF_COUNT + 1);
    // The hub knows none of the ports that the NAT assigns.
    (1..=LEAF_COUNT).for_each(|leaf| network[leaf].socket_address.set_port(30_000 + leaf as u16));
    let pairs: Vec<_> = (1..=LEAF_COUNT).map(|leaf| (leaf, 0)).collect();
    let report = network.run_echoes(&pairs, millis(100), millis(200), |_, _| {});
    let computing_time = network.step_time * LEAF_COUNT as u32;
    assert!(report.lost_count == 0 && report.max_gap < computing_time + millis(50), "{report:?}");
    assert!(network[0].get_drop_count(DropReason::HandshakeOverload) > 300, "no cookies were sent");
    assert_eq!(network.count_initiations(), LEAF_COUNT as u64);
}

/// A known issue: a delivery has no tag, so the cookie is the only test of its source.
#[test]
#[should_panic(expected = "the named peer got cookie replies")]
fn forged_deliveries_cause_no_traffic_to_the_peer_that_they_name() {
    let mut network = Network::new_pair(1);
    network.step_time = millis(2);
    network[1].nat = Some(Nat::new(NatKind::Symmetric, 1));
    (0..2).for_each(|index| network.connect_relay(index));
    network.run_for(seconds(1));
    let initiations = create_foreign_initiations(&mut network, 200);
    let destination = network[0].socket_address;
    let datagrams = network.capture_datagrams(|network| {
        for initiation in &initiations {
            let frame = [&[0x85, 0, 0, 0], &1_u32.to_le_bytes(), initiation.as_datagram()];
            network.inject(RELAY, destination, &frame.concat());
        }
        network.run_for(seconds(1));
    });
    let payloads =
        datagrams.iter().filter(|it| it.source == RELAY && it.destination != destination);
    let messages = payloads.filter_map(|it| Message::parse(it.bytes.get(8..)?));
    let reply_count = messages.filter(|it| matches!(it, Message::CookieReply(_))).count();
    assert_eq!(reply_count, 0, "the named peer got cookie replies");
}
