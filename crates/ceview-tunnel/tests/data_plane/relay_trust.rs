//! Which relays a node uses, and what one peer can do to the traffic of the others.

use std::net::SocketAddr;
use std::sync::Arc;

use ceview_model::{Endpoints, NodeId};
use ceview_tunnel::Output;

use crate::support::NatKind::Symmetric;
use crate::support::packets::build_udp;
use crate::support::{
    ECHO_PORT, Nat, Network, RELAY, RELAYS, get_old_address, millis, seconds, to_ipv6,
};

const FRAGMENT_TYPE: u8 = 0x86;
const TRANSPORT_TYPE: u8 = 4;

/// Node 0 is directly reachable. Node 1 is behind NAT, and its home is the last relay.
fn create_network() -> Network {
    let mut network = Network::new_pair(1);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    network[1].nat = Some(Nat::new(Symmetric, 1));
    network.connect_controller(0, RELAY, &RELAYS, true);
    network.connect_controller(1, RELAYS[2], &RELAYS, true);
    network.run_for(seconds(100));
    network
}

#[test]
fn a_relay_address_that_only_a_peer_knows_gets_no_frame_and_the_peer_is_still_reached() {
    let forwarder = SocketAddr::from(([203, 0, 113, 9], 7000));
    let mut network = create_network();
    let endpoints =
        Endpoints { version: 99, relay: Some(forwarder), ..(*network[1].endpoints).clone() };
    assert!(network[0].view.set_endpoints(NodeId(1), Arc::new(endpoints)));
    network.capture = Some(Vec::new());

    let report = network.echo_for(seconds(3));
    assert!(report.lost_count == 0 && report.max_gap < millis(100), "{report:?}");
    network[1].is_reachable = false;
    network.echo_for(seconds(5));

    assert!(network.capture.iter().flatten().all(|sent| sent.destination != forwarder));
    assert!(network[0].data_plane.take_lookup_request());
    network.echo_for(seconds(5));
    assert!(!network[0].data_plane.take_lookup_request(), "lookups are not rate-limited");
}

#[test]
fn a_node_that_starts_without_a_controller_asks_for_the_relays_and_uses_them() {
    let mut network = create_network();
    network.restart(0);
    let report = network.run_echoes(&[(0, 1)], millis(20), seconds(3), |network, _| {
        if network[0].data_plane.take_lookup_request() {
            let relays = RELAYS.map(|relay| vec![relay, to_ipv6(relay)]);
            network.call(0, |plane, context| plane.set_initial_relays(context, &relays, &[], true));
        }
    });
    assert!(report.lost_count == 0 && report.max_gap < seconds(1), "{report:?}");
}

#[test]
fn two_restarted_relays_can_request_a_check_from_a_metered_gateway_soon_after_it_has_reconnected() {
    // The pauses cover the phases of the gateway's keepalives.
    for (new_home, pause) in RELAYS.into_iter().flat_map(|it| [0, 5, 15].map(|pause| (it, pause))) {
        let mut network = create_network();
        network.run_for(seconds(pause));
        RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
        network[1].wire_byte_count = 0;
        network.connect_controller(1, new_home, &RELAYS, true);
        network.run_for(millis(100));

        let can_request_check = |relay: &&SocketAddr| {
            let (node, mut output) = ((NodeId(1), &*network[1].endpoints), Output::default());
            network.relays[relay].send_to_node(node, **relay, b"prompt", network.now, &mut output);
            output
                .iter_transmits()
                .any(|sent| network[1].accepts(**relay, sent.destination, network.now))
        };
        assert_eq!(
            RELAYS.iter().filter(can_request_check).count(),
            2,
            "new_home={new_home} pause={pause}"
        );
        // A query, its answer and a keepalive for each relay, at most.
        let byte_count = network[1].wire_byte_count;
        assert!(byte_count <= RELAYS.len() * (90 + 90 + 60), "byte_count={byte_count}");
    }
}

/// Returns how many packets node 0 delivers if 2,000 incomplete messages for the session of node 2,
/// or for no session, arrive between the fragments of a packet from node 1.
fn count_reassembled_packets(is_flood_from_peer: bool) -> usize {
    let mut network = Network::new_star(1, 3);
    network.capture = Some(Vec::new());
    network.run_echoes(&[(1, 0), (2, 0)], millis(20), millis(100), |_, _| {});
    let [destination, sender, flooder] = [0, 1, 2].map(|index| network[index].socket_address);
    let mut captured = network.capture.replace(Vec::new()).unwrap().into_iter();
    let message = captured.rfind(|it| it.source == flooder && it.bytes[0] == TRANSPORT_TYPE);
    let session_index = if is_flood_from_peer { &message.unwrap().bytes[4..8] } else { &[0; 4] };

    network.is_blocked = |sent| sent.bytes[0] == FRAGMENT_TYPE;
    network[1].inbox.clear();
    network
        .send(1, &build_udp((get_old_address(1), 1), (get_old_address(0), ECHO_PORT), &[0; 1000]));
    let mut fragments = network.capture.take().unwrap();
    fragments.retain(|sent| sent.bytes[0] == FRAGMENT_TYPE);
    assert!(fragments.len() > 1);
    network.is_blocked = |_| false;
    network.inject(sender, destination, &fragments.remove(0).bytes);
    for counter in 0..2000_u32 {
        let header = [FRAGMENT_TYPE, 1, 2, 0];
        let fragment = [&header, session_index, &counter.to_le_bytes(), &[0; 100]].concat();
        network.inject(flooder, destination, &fragment);
    }
    fragments.iter().for_each(|sent| network.inject(sender, destination, &sent.bytes));
    network.run_for(millis(100));
    network[1].take_packets().len()
}

#[test]
fn incomplete_messages_of_one_sender_do_not_evict_those_of_another() {
    assert_eq!([false, true].map(count_reassembled_packets), [1, 1]);
}

#[test]
fn a_fragment_for_a_lost_session_makes_its_sender_start_a_new_one() {
    let mut network = Network::new_pair(1);
    network.echo_for(seconds(1));
    network.restart(1);
    let request = build_udp((get_old_address(0), 1), (get_old_address(1), ECHO_PORT), &[0; 1000]);
    assert_eq!([(); 2].map(|()| network.transfer(0, 0, &request).len()), [0, 1]);
}
