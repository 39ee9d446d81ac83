//! First contact, idle peers and cut-off (R2, R18).

use ceview_model::control::PeeringRefusal;
use ceview_model::{ICMP, NodeId, Operation, TCP, UDP};
use ceview_tunnel::{DropReason, Event, RefusalReason};

use crate::filter::{
    assert_passes, build_client_segment, build_server_segment, create_network, open_connection,
};
use crate::support::packets::{build_udp, parse_reset};
use crate::support::{ECHO_PORT, Network, build_rule, get_old_address, millis, seconds};

fn send_request(network: &mut Network, client: usize) {
    let (source, destination) = (get_old_address(client), get_old_address(1 - client));
    network.send(client, &build_udp((source, 40_000), (destination, ECHO_PORT), b"request"));
}

#[test]
fn first_packets_and_an_early_handshake_wait_for_the_peering() {
    let mut network = Network::new(1, 2);
    (0..3).for_each(|_| send_request(&mut network, 0));
    assert_eq!(network[0].events, [Event::PeeringNeeded(get_old_address(1))]);
    network.run_for(millis(500));
    network.add_peer(0, 1);
    network.run_for(millis(1500));
    network.add_peer(1, 0);
    network.run_for(millis(20));
    assert_eq!((network[0].inbox.len(), network.count_initiations()), (3, 1));
}

#[test]
fn packets_wait_briefly_and_boundedly() {
    let mut network = Network::new(2, 2);
    (0..1000).for_each(|_| send_request(&mut network, 0));
    assert_eq!(network[0].get_drop_count(DropReason::NoSession), 1000 - 128);
    network.run_for(seconds(4));
    assert_eq!(network[0].get_drop_count(DropReason::NoSession), 1000);
    assert_eq!(network[0].get_wakeup(), None);
}

#[test]
fn refusal_is_cached_until_it_expires_or_the_rules_change() {
    let forget_actions: [fn(&mut Network); 2] =
        [|network| network.run_for(seconds(3)), |network| network.set_rules(&[0], &[])];
    for forget_refusal in forget_actions {
        let mut network = Network::new(3, 2);
        send_request(&mut network, 0);
        network.call(0, |data_plane, context| {
            let refusal = PeeringRefusal::AddressRetired;
            data_plane.handle_peering_refusal(context, get_old_address(1), refusal);
        });
        send_request(&mut network, 0);
        assert_eq!(network[0].events.len(), 3, "one request and two refusals");
        assert_eq!(network[0].take_refusals(), [RefusalReason::AddressRetired; 2]);
        forget_refusal(&mut network);
        send_request(&mut network, 0);
        assert_eq!(network[0].events, [Event::PeeringNeeded(get_old_address(1))]);
    }
}

#[test]
fn peer_is_idle_only_without_traffic_and_connections() {
    let mut network = Network::new_star(4, 4);
    network.run_echoes(&[(0, 2)], seconds(10), seconds(1000), |_, _| {});
    network[0].data_plane.set_idle_timeout(seconds(3600));
    network.set_rules(&[0, 1], &[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network.run_for(seconds(3000));
    assert_eq!(network[0].events, [Event::PeersIdle(vec![NodeId(3)])]);
    network.run_for(seconds(10_000));
    assert_eq!(network[0].events[1..], [Event::PeersIdle(vec![NodeId(2)])]);
    let listed = network[0].data_plane.list_idle_peers(&network[0].view, network.now);
    assert_eq!(listed, [NodeId(2), NodeId(3)]);
}

/// Returns two nodes with a TCP connection, of which the server has just dropped the peering.
fn drop_peering_in_use() -> Network {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
    network
}

#[test]
fn datagram_that_waits_for_a_lost_peering_is_answered_with_an_error() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(53))]);
    let query = build_udp((get_old_address(0), 40_000), (get_old_address(1), 53), b"query");
    assert_passes(&mut network, 0, &query);
    network.apply(0, vec![Operation::RemovePeer(NodeId(1))]);
    network.send(0, &query);
    assert!(network[0].inbox.is_empty());
    network.run_for(seconds(31));
    let protocols = Vec::from_iter(network[0].take_packets().iter().map(|packet| packet[9]));
    assert_eq!(protocols, [ICMP]);
}

#[test]
fn removed_peer_is_refused_and_its_connections_are_reset() {
    let endings: [fn(&mut Network); 2] = [
        |network| {
            network.call(1, |data_plane, context| {
                let refusal = PeeringRefusal::DeniedByPolicy;
                data_plane.handle_peering_refusal(context, get_old_address(0), refusal);
                let Some(Event::PeeringNeededByName(peer)) = context.output.events.pop() else {
                    panic!("no request by name follows the refusal")
                };
                data_plane.handle_name_refusal(context, &peer.name, PeeringRefusal::DeniedByPolicy);
            })
        },
        |network| network.run_for(seconds(31)),
    ];
    for end_suspension in endings {
        let mut network = drop_peering_in_use();
        network.send(0, &build_client_segment());
        network.run_for(seconds(5));
        assert!(network[1].inbox.is_empty());
        end_suspension(&mut network);
        assert_eq!(parse_reset(&network[1].take_packets()[0]), Some((101, 501)));
        network.run_for(seconds(60));
        assert_eq!(network[1].get_wakeup(), None);
    }
}

#[test]
fn connection_is_reset_at_once_if_no_rule_relates_the_removed_peer() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network.set_rules(&[1], &[]);
    network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
    assert_eq!(parse_reset(&network[1].take_packets()[0]), Some((101, 501)));
    assert!(!network[1].events.contains(&Event::PeeringNeeded(get_old_address(0))));
}

#[test]
fn connection_that_opened_just_before_an_idle_drop_continues() {
    for has_client_dropped in [false, true] {
        let mut network = drop_peering_in_use();
        assert_eq!(network[1].events, [Event::PeeringNeeded(get_old_address(0))]);
        if has_client_dropped {
            network.apply(0, vec![Operation::RemovePeer(NodeId(1))]);
        }
        // No rule lets the server open a flow, so only the connection's entry passes this.
        network.send(1, &build_server_segment());
        network.run_for(millis(200));
        network.add_peer(1, 0);
        if has_client_dropped {
            network.add_peer(0, 1);
        }
        network.run_for(millis(200));
        assert_eq!(network[0].take_packets(), [build_server_segment()]);
        network.run_for(seconds(60));
        assert!(network[1].inbox.is_empty());
        assert_passes(&mut network, 0, &build_client_segment());
    }
}

#[test]
fn suspended_connection_keeps_its_retired_address() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    Network::plan_renumber(0).into_iter().for_each(|step| network.broadcast(step));
    network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
    network.send(1, &build_server_segment());
    network.add_peer(1, 0);
    network.run_for(millis(200));
    assert_eq!(network[0].take_packets(), [build_server_segment()]);
    assert!(network[1].inbox.is_empty());
}

/// A restore can lose the peering, and the renumber that gave the peer its address.
#[test]
fn suspended_connection_outlives_the_refusal_of_its_peers_address() {
    let mut network = drop_peering_in_use();
    network.send(1, &build_server_segment());
    network.call(1, |data_plane, context| {
        data_plane.handle_peering_refusal(
            context,
            get_old_address(0),
            PeeringRefusal::DeniedByPolicy,
        )
    });
    network.add_peer(1, 0);
    network.run_for(millis(200));
    assert!(network[1].inbox.is_empty());
    assert_eq!(network[0].take_packets(), [build_server_segment()]);
}

#[test]
fn connection_on_a_peering_that_was_dropped_as_idle_outlasts_an_outage_of_the_controllers() {
    let mut network = drop_peering_in_use();
    network[1].data_plane.extend_suspension(NodeId(0));
    network.run_for(seconds(3600));
    assert!(network[1].inbox.is_empty());
    network.add_peer(1, 0);
    assert_passes(&mut network, 1, &build_server_segment());
}

#[test]
fn suspended_connection_obeys_a_rule_change() {
    let mut network = drop_peering_in_use();
    network.set_rules(&[1], &[build_rule(0, 1, TCP, Some(443))]);
    network.run_for(seconds(1));
    network.add_peer(1, 0);
    network.run_for(seconds(1));
    assert_eq!(parse_reset(&network[1].take_packets()[0]), Some((101, 501)));
    let segment = build_client_segment();
    assert!(!network.transfer(0, 1, &segment).contains(&segment));
}

#[test]
fn cut_off_peer_is_told_and_refused_until_it_has_resynced() {
    for has_session in [true, false] {
        let mut network = Network::new_pair(5);
        if has_session {
            network.echo_for(millis(100));
        }
        let initial_count = network[0].data_plane.get_counters().received_packet_count;
        network.apply(0, vec![Operation::SetCutOff(NodeId(1), true)]);
        send_request(&mut network, 0);
        assert_eq!(network[0].take_refusals(), [RefusalReason::PeerCutOff]);
        send_request(&mut network, 1);
        network.run_for(millis(500));
        assert!(network[1].events.contains(&Event::CutOffNotice(NodeId(0))));
        send_request(&mut network, 1);
        assert_eq!(network[1].take_refusals().last(), Some(&RefusalReason::LocalCutOff));
        network.run_echoes(&[(1, 0)], millis(20), seconds(20), |_, _| {});
        assert_eq!(network[0].data_plane.get_counters().received_packet_count, initial_count);
        assert!(network.count_initiations() < 10);

        network.broadcast(Operation::SetCutOff(NodeId(1), false));
        network.apply(1, Vec::new());
        let report = network.run_echoes(&[(1, 0)], millis(20), seconds(3), |_, _| {});
        assert!(report.max_gap < millis(1200), "{report:?}");
    }
}

#[test]
fn notice_from_an_older_view_fails_no_flow() {
    let mut network = Network::new_pair(6);
    network.echo_for(millis(100));
    (0..5).for_each(|_| network.apply(1, Vec::new()));
    network.apply(0, vec![Operation::SetCutOff(NodeId(1), true)]);
    network.run_echoes(&[(1, 0)], millis(20), seconds(5), |_, _| {});
    assert_eq!(network[1].events, []);
    assert!(network.count_initiations() < 10);
}
