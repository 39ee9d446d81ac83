//! Flows on an address that several nodes have had (R16).

use std::net::Ipv4Addr;

use ceview_model::{Addresses, NodeId, Operation, TCP, UDP};
use ceview_tunnel::RefusalReason;

use crate::support::packets::{Socket, build_tcp, build_udp, parse_reset};
use crate::support::{Network, build_rule, get_new_address, get_old_address, millis, seconds};

/// Node 0 has the peers 1 and 2, and all TCP and UDP traffic with them is allowed.
fn create_star() -> Network {
    let mut network = Network::new_star(1, 3);
    let pairs = [(0, 1), (1, 0), (0, 2), (2, 0)];
    let rules = pairs.map(|(from, to)| [TCP, UDP].map(|it| build_rule(from, to, it, None)));
    network.set_rules(&[0, 1, 2], rules.as_flattened());
    network
}

fn move_node(network: &mut Network, id: u32, address: Ipv4Addr) {
    network.broadcast(Operation::SetAddresses(NodeId(id), Addresses::Single(address)));
}

/// Returns the socket that node 1 has first, and node 2 after [`reassign_address`].
fn get_reused_socket() -> Socket {
    (get_old_address(1), 5000)
}

fn reassign_address(network: &mut Network) {
    move_node(network, 1, get_new_address(1));
    move_node(network, 2, get_reused_socket().0);
}

/// Sends a datagram from node `sender`, and returns the other nodes that receive a packet.
fn list_receivers(network: &mut Network, sender: usize, from: Socket, to: Socket) -> Vec<usize> {
    (0..3).for_each(|index| network[index].inbox.clear());
    network.send(sender, &build_udp(from, to, b"payload"));
    network.run_for(millis(100));
    (0..3).filter(|&index| index != sender && !network[index].inbox.is_empty()).collect()
}

#[test]
fn flow_to_the_second_owner_keeps_its_peer_when_the_address_is_retired_again() {
    let mut network = create_star();
    let [first, second, third] =
        [get_old_address(0), get_new_address(0), get_new_address(9)].map(|it| (it, 22));
    assert_eq!(list_receivers(&mut network, 0, first, get_reused_socket()), [1]);
    reassign_address(&mut network);
    move_node(&mut network, 0, second.0);
    assert_eq!(list_receivers(&mut network, 0, second, get_reused_socket()), [2]);
    move_node(&mut network, 2, get_new_address(2));
    move_node(&mut network, 0, third.0);
    for source in [second, third] {
        assert_eq!(list_receivers(&mut network, 0, source, get_reused_socket()), [2]);
    }
}

#[test]
fn unbound_socket_keeps_its_peer_when_its_source_changes_after_a_reassignment() {
    for is_server in [false, true] {
        let mut network = create_star();
        let [old, new] = [get_old_address(0), get_new_address(0)].map(|it| (it, 22));
        if is_server {
            assert_eq!(list_receivers(&mut network, 1, get_reused_socket(), old), [0]);
        }
        assert_eq!(list_receivers(&mut network, 0, old, get_reused_socket()), [1]);
        reassign_address(&mut network);
        if !is_server {
            assert_eq!(list_receivers(&mut network, 0, old, get_reused_socket()), [1]);
        }
        move_node(&mut network, 0, new.0);
        assert_eq!(list_receivers(&mut network, 0, new, get_reused_socket()), [1]);
    }
}

#[test]
fn two_owners_of_an_address_that_send_from_one_port_each_get_their_replies() {
    for is_idle in [false, true] {
        let mut network = create_star();
        let (client, server) = (get_reused_socket(), (get_old_address(0), 22));
        assert_eq!(list_receivers(&mut network, 1, client, server), [0]);
        reassign_address(&mut network);
        match is_idle {
            true => network.run_for(seconds(5)),
            // A reply to node 1 may be on its way.
            false => assert!(list_receivers(&mut network, 2, client, server).is_empty()),
        }
        assert_eq!(list_receivers(&mut network, 2, client, server), [0]);
        // The refusal of this datagram moves the flow of node 1 to its address in use.
        assert!(list_receivers(&mut network, 1, client, server).is_empty());
        assert_eq!(list_receivers(&mut network, 1, client, server), [0]);
        assert_eq!(list_receivers(&mut network, 0, server, client), [2]);
        assert_eq!(list_receivers(&mut network, 0, server, (get_new_address(1), client.1)), [1]);
    }
}

#[test]
fn next_owner_cannot_connect_with_the_addresses_and_ports_of_an_open_connection() {
    let mut network = create_star();
    let (client, server) = (get_reused_socket(), (get_old_address(0), 22));
    network.transfer(1, 0, &build_tcp(client, server, "S", 100, None));
    network.transfer(0, 1, &build_tcp(server, client, "S", 500, Some(101)));
    reassign_address(&mut network);
    assert!(network.transfer(2, 0, &build_tcp(client, server, "S", 7, None)).is_empty());
    assert_eq!(parse_reset(&network[2].take_packets()[0]), Some((0, 8)));
    let segment = build_tcp(server, client, "", 501, Some(101));
    assert_eq!(network.transfer(0, 1, &segment), [segment]);
}

#[test]
fn server_that_replies_from_the_dialed_address_serves_both_owners_without_loss() {
    let mut network = create_star();
    let [old, new] = [get_old_address(0), get_new_address(0)].map(|it| (it, 22));
    let assert_exchange = |network: &mut Network, client_index, server| {
        assert_eq!(list_receivers(network, client_index, get_reused_socket(), server), [0]);
        assert_eq!(list_receivers(network, 0, server, get_reused_socket()), [client_index]);
    };
    assert_exchange(&mut network, 1, old);
    move_node(&mut network, 0, new.0);
    reassign_address(&mut network);
    for (client_index, server) in [(1, old), (2, new), (1, old)] {
        assert_exchange(&mut network, client_index, server);
    }
}

#[test]
fn flow_whose_peering_has_ended_does_not_reach_the_next_owner() {
    let mut network = create_star();
    let client = (get_old_address(0), 22);
    assert_eq!(list_receivers(&mut network, 0, client, get_reused_socket()), [1]);
    reassign_address(&mut network);
    network.set_rules(&[0], &[build_rule(0, 2, UDP, None)]);
    network.apply(0, vec![Operation::RemovePeer(NodeId(1))]);
    assert_eq!(network[0].take_refusals(), [RefusalReason::DeniedByPolicy]);
    for _ in 0..3 {
        assert!(list_receivers(&mut network, 0, client, get_reused_socket()).is_empty());
        assert_eq!(network[0].take_refusals(), [RefusalReason::AddressRetired]);
        network.run_for(seconds(100));
    }
    assert_eq!(list_receivers(&mut network, 0, (client.0, 23), get_reused_socket()), [2]);
    network.run_for(seconds(100));
    assert_eq!(list_receivers(&mut network, 0, client, get_reused_socket()), [2]);
}

#[test]
fn flow_that_sends_while_its_node_has_no_lease_keeps_its_peer() {
    let mut network = create_star();
    let client = (get_old_address(0), 22);
    assert_eq!(list_receivers(&mut network, 0, client, get_reused_socket()), [1]);
    network.call(0, |data_plane, context| data_plane.set_forwarding(context, false));
    for _ in 0..10 {
        network.run_for(seconds(60));
        assert!(list_receivers(&mut network, 0, client, get_reused_socket()).is_empty());
    }
    reassign_address(&mut network);
    network.call(0, |data_plane, context| data_plane.set_forwarding(context, true));
    assert_eq!(list_receivers(&mut network, 0, client, get_reused_socket()), [1]);
}

#[test]
fn flow_that_sends_after_a_cut_off_notice_keeps_its_peer() {
    let mut network = create_star();
    let client = (get_old_address(0), 22);
    assert_eq!(list_receivers(&mut network, 0, client, get_reused_socket()), [1]);
    // A notice counts only from a later generation.
    network.apply(1, Vec::new());
    network.apply(1, vec![Operation::SetCutOff(NodeId(0), true)]);
    for _ in 0..10 {
        assert!(list_receivers(&mut network, 0, client, get_reused_socket()).is_empty());
        network.run_for(seconds(60));
    }
    assert_eq!(network[0].take_refusals().last(), Some(&RefusalReason::LocalCutOff));
    network.apply(1, vec![Operation::SetCutOff(NodeId(0), false)]);
    reassign_address(&mut network);
    assert_eq!(list_receivers(&mut network, 0, client, get_reused_socket()), [1]);
}

#[test]
fn two_suspended_owners_of_an_address_each_keep_their_flows() {
    let mut network = create_star();
    let clients = [22, 23].map(|port| (get_old_address(0), port));
    assert_eq!(list_receivers(&mut network, 0, clients[0], get_reused_socket()), [1]);
    reassign_address(&mut network);
    assert_eq!(list_receivers(&mut network, 0, clients[1], get_reused_socket()), [2]);
    network.apply(0, [1, 2].map(|id| Operation::RemovePeer(NodeId(id))).into());
    assert!(list_receivers(&mut network, 0, clients[0], get_reused_socket()).is_empty());
    [2, 1].into_iter().for_each(|index| network.add_peer(0, index));
    network.run_for(millis(200));
    assert_eq!([1, 2].map(|index| network[index].inbox.len()), [1, 0]);
}

#[test]
fn flow_reaches_no_node_that_gets_the_id_of_its_peer_after_a_restore() {
    for is_peer_in_snapshot in [true, false] {
        let mut network = create_star();
        let source = (get_old_address(0), 22);
        assert_eq!(list_receivers(&mut network, 0, source, get_reused_socket()), [1]);
        let [.., keys] = network.generate_key(1);
        let mut identity = network[1].view.local.identity.clone();
        std::sync::Arc::make_mut(&mut identity).name = "other".into();
        let addresses = Operation::SetAddresses(NodeId(1), Addresses::Single(get_new_address(1)));
        network.apply(1, vec![keys, Operation::SetIdentity(NodeId(1), identity), addresses]);
        let mut rule = build_rule(0, 1, UDP, None);
        rule.destination = ceview_model::Selector::Any;
        network.set_rules(&[0, 1], &[rule]);

        let mut snapshot = network[0].view.clone();
        snapshot.head.epoch += 1;
        snapshot.peers.get_mut(&NodeId(1)).unwrap().record = network[1].view.local.clone();
        if !is_peer_in_snapshot {
            snapshot.peers.remove(&NodeId(1));
        }
        let change = network[0].view.apply_snapshot(snapshot);
        network.call(0, |data_plane, context| data_plane.handle_view_change(context, &change));
        if !is_peer_in_snapshot {
            network.add_peer(0, 1);
        }
        assert!(list_receivers(&mut network, 0, source, get_reused_socket()).is_empty());
        assert_eq!(
            list_receivers(&mut network, 0, (source.0, 23), (get_new_address(1), 5000)),
            [1]
        );
    }
}

#[test]
fn flow_survives_a_lost_rename_and_rotation() {
    for is_renamed in [false, true] {
        let mut network = create_star();
        let mut rule = build_rule(0, 1, UDP, None);
        rule.destination = ceview_model::Selector::Any;
        network.set_rules(&[0, 1], &[rule]);
        let [client, server] = [(get_old_address(0), 40_000), (get_old_address(1), 5000)];
        assert_eq!(list_receivers(&mut network, 0, client, server), [1]);
        let [.., keys] = network.generate_key(1);
        let mut identity = network[1].view.local.identity.clone();
        if is_renamed {
            std::sync::Arc::make_mut(&mut identity).name = "other".into();
        }
        network.apply(1, vec![keys, Operation::SetIdentity(NodeId(1), identity)]);
        let mut snapshot = network[0].view.clone();
        snapshot.head.epoch += 1;
        let record = &mut snapshot.peers.get_mut(&NodeId(1)).unwrap().record;
        *record = network[1].view.local.clone();
        record.first_epoch = Some(network[0].view.head.epoch);
        let change = network[0].view.apply_snapshot(snapshot);
        network.call(0, |data_plane, context| data_plane.handle_view_change(context, &change));
        assert_eq!(list_receivers(&mut network, 0, (client.0, 40_001), server), [1]);
        let receivers = list_receivers(&mut network, 1, server, client);
        assert_eq!(receivers, [0], "the flow has ended with is_renamed={is_renamed}");
    }
}
