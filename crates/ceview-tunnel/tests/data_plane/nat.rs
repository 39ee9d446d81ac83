//! NAT traversal, roaming and the relay.

use std::net::SocketAddr;

use ceview_model::{NodeId, Operation};

use crate::support::NatKind::{PortRestricted, Symmetric};
use crate::support::packets::build_udp;
use crate::support::{Nat, NatKind, Network, RELAY, build_rule, get_old_address, millis, seconds};

fn create_network(kinds: [Option<NatKind>; 2]) -> Network {
    let mut network = Network::new_pair(1);
    network.delay = millis(20);
    for (index, kind) in kinds.into_iter().enumerate() {
        network[index].nat = kind.map(|kind| Nat::new(kind, index as u8));
        network.connect_relay(index);
    }
    network.run_for(seconds(100));
    network
}

#[test]
fn only_a_node_behind_nat_pays_for_keepalives() {
    let mut network = create_network([None, Some(PortRestricted)]);
    assert_eq!((network[0].endpoints.direct.len(), network[0].endpoints.relay), (1, None));
    assert_eq!((network[1].endpoints.direct.len(), network[1].endpoints.relay), (2, Some(RELAY)));
    network.nodes.iter_mut().for_each(|node| node.wire_byte_count = 0);
    network.run_for(seconds(24 * 3600));
    // The other node tests UDP every ten minutes, with a query and an answer of 90 bytes each.
    assert_eq!([0, 1].map(|index| network[index].wire_byte_count), [144 * 180, 414_720]);
}

#[test]
fn every_pair_of_nats_connects_and_is_relayed_only_if_necessary() {
    let kinds = [None, Some(PortRestricted), Some(Symmetric)];
    for pair in kinds.into_iter().flat_map(|first| kinds.map(|second| [first, second])) {
        let mut network = create_network(pair);
        // The pauses end without a mapping, and the longer one also without a session.
        for pause in [60, 600, 0] {
            let report = network.echo_for(seconds(3));
            assert!(report.lost_count == 0 && report.max_gap < millis(400), "{pair:?} {report:?}");
            let needs_relay = !pair.contains(&None) && pair.contains(&Some(Symmetric));
            assert_eq!(network[0].get_status(1, network.now).is_relayed, needs_relay, "{pair:?}");
            network.run_for(seconds(pause));
        }
    }
}

#[test]
fn rebinding_costs_under_two_seconds_without_a_controller() {
    for server_nat in [None, Some(PortRestricted), Some(Symmetric)] {
        for (gateway_nat, client) in [(PortRestricted, 0), (Symmetric, 0), (Symmetric, 1)] {
            let mut network = create_network([server_nat, Some(gateway_nat)]);
            network[1].has_controller = false;
            let pairs = [(client, 1 - client)];
            let report = network.run_echoes(&pairs, millis(20), seconds(10), |network, elapsed| {
                if elapsed == seconds(5) {
                    network[1].nat = Some(Nat::new(gateway_nat, 99));
                }
            });
            let case = (server_nat, gateway_nat, client);
            assert!(report.lost_count > 0 && report.max_gap < seconds(2), "{case:?} {report:?}");
        }
    }
}

#[test]
fn relayed_tunnel_survives_a_rotation_and_a_relay_restart() {
    let mut network = create_network([Some(Symmetric); 2]);
    network.echo_for(seconds(1));
    let plans = [0, 1].map(|index| network.generate_key(index));
    let report = network.run_echoes(&[(0, 1)], millis(20), seconds(15), |network, elapsed| {
        if elapsed.subsec_nanos() == 0 && elapsed.as_secs() % 5 == 0 {
            let step = elapsed.as_secs() as usize / 5;
            plans.iter().for_each(|plan| network.broadcast(plan[step].clone()));
        }
    });
    assert_eq!(report.lost_count, 0);
    network.restart_relay(RELAY);
    let report = network.run_echoes(&[(0, 1), (1, 0)], millis(20), seconds(5), |_, _| {});
    assert!(report.max_gap < millis(500), "{report:?}");
}

#[test]
fn direct_path_that_works_in_one_direction_is_not_used() {
    let mut network = create_network([None, Some(Symmetric)]);
    network.is_blocked = |sent| sent.source.port() == 10_000 && sent.destination != RELAY;
    let report = network.echo_for(seconds(30));
    assert_eq!(report.lost_count, 0);
    assert!(network[0].get_status(1, network.now).is_relayed);
}

#[test]
fn one_way_traffic_to_a_gateway_leaves_the_relay() {
    let mut network = create_network([None, Some(Symmetric)]);
    network.set_rules(&[0, 1], &[build_rule(0, 1, ceview_model::UDP, None)]);
    let packet = build_udp((get_old_address(0), 1), (get_old_address(1), 2), b"telemetry");
    (0..10).for_each(|_| drop(network.transfer(0, 1, &packet)));
    assert!(!network[0].get_status(1, network.now).is_relayed);
}

#[test]
fn direct_path_needs_no_relay() {
    let mut network = create_network([None, Some(Symmetric)]);
    network.relays.clear();
    let report = network.run_echoes(&[(1, 0)], seconds(45), seconds(900), |_, _| {});
    assert_eq!(report.lost_count, 0);
}

#[test]
fn relay_sees_no_plaintext_and_copied_frames_redirect_nothing() {
    let mut network = create_network([Some(Symmetric); 2]);
    network.set_rules(&[0, 1], &[build_rule(0, 1, ceview_model::UDP, None)]);
    network.capture = Some(Vec::new());
    let secret = b"manifest of the night shift";
    let packet = build_udp((get_old_address(0), 1), (get_old_address(1), 2), secret);
    network.send(0, &packet);
    network.run_for(seconds(30));
    assert_eq!(network[1].take_packets(), std::slice::from_ref(&packet));
    let recorded = network.capture.replace(Vec::new()).unwrap();
    assert!(!recorded.iter().any(|sent| sent.bytes.windows(secret.len()).any(|w| w == secret)));

    let unknown_address = SocketAddr::from(([192, 0, 2, 66], 666));
    for sent in recorded.iter().filter(|sent| sent.destination == RELAY) {
        // A later timestamp must not help either.
        let mut bytes = sent.bytes.clone();
        network.inject(unknown_address, RELAY, &bytes);
        bytes[19] += 1;
        network.inject(unknown_address, RELAY, &bytes);
    }
    network.run_for(millis(50));
    assert_eq!(network.transfer(0, 1, &packet), [packet]);
    let is_delivery = |bytes: &[u8]| bytes[0] == 0x85;
    let captured = network.capture.unwrap();
    assert!(captured.iter().any(|sent| is_delivery(&sent.bytes)));
    assert!(
        !captured
            .iter()
            .any(|sent| sent.destination == unknown_address && is_delivery(&sent.bytes))
    );
}

#[test]
fn relay_forwards_only_between_peers() {
    let mut network = create_network([Some(Symmetric); 2]);
    network.echo_for(seconds(1));
    // The relay reads peerings from the sender's view, while node 1 keeps sending to node 0.
    let peer = network[1].view.peers[&NodeId(0)].clone();
    network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
    network.run_for(seconds(1));
    network.capture = Some(Vec::new());
    network.apply(1, vec![Operation::AddPeer(peer.into())]);
    network.send(1, &build_udp((get_old_address(1), 1), (get_old_address(0), 7), b""));
    network.run_for(millis(1));
    network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
    network.run_for(millis(100));
    let captured = network.capture.unwrap();
    assert!(captured.iter().any(|sent| sent.destination == RELAY && sent.bytes.len() > 148));
    assert!(captured.iter().all(|sent| sent.source != RELAY));
}
