//! Two processes with the keys of one node (R34). Node 0 is their peer.

use std::sync::Arc;
use std::time::Duration;

use ceview_model::{Endpoints, FencingToken, LeaseNumber, NodeId};
use ceview_tunnel::{DropReason, RefusalReason};

use crate::support::NatKind::Symmetric;
use crate::support::packets::build_udp;
use crate::support::{ECHO_PORT, Nat, Network, RELAY, get_old_address, millis, seconds};

const ORIGINAL: usize = 1;
const COPY: usize = 2;
const NODE_ID: NodeId = NodeId(ORIGINAL as u32);
const ORIGINAL_PORT: u16 = 10_000 + ORIGINAL as u16;

/// Gives the process at `index` a token, and returns it.
fn set_token(
    network: &mut Network,
    index: usize,
    lease_epoch: u64,
    is_fence: bool,
) -> FencingToken {
    let number = LeaseNumber { recovery_epoch: 0, lease_epoch };
    let token = FencingToken { process_id: [index as u8; 4], number, is_fence };
    network.call(index, |plane, context| plane.set_fencing_token(context, token));
    token
}

/// Tells the peer and the relay that the node has `fence`, and the endpoints of the process at `index`.
fn publish_fence(network: &mut Network, index: usize, fence: FencingToken) {
    let version = network[0].view.peers[&NODE_ID].endpoints.version + 1;
    let (fence, current) = (Some(fence.into()), Endpoints::clone(&network[index].endpoints));
    let endpoints = Arc::new(Endpoints { version, fence, ..current });
    network[ORIGINAL].endpoints = endpoints.clone();
    assert!(network[0].view.set_endpoints(NODE_ID, endpoints));
    network.call(0, |plane, context| plane.handle_endpoints_change(context, NODE_ID));
}

fn create_network() -> Network {
    let mut network = Network::new(1, 3);
    network.add_peer(0, ORIGINAL);
    network.add_peer(ORIGINAL, 0);
    network[COPY].view = network[ORIGINAL].view.clone();
    network[COPY].private_keys = network[ORIGINAL].private_keys.clone();
    network.restart_without_flows(COPY);
    set_token(&mut network, ORIGINAL, 1, false);
    network
}

fn count_received(network: &Network, index: usize) -> u64 {
    network[index].data_plane.get_counters().received_packet_count
}

fn send_request_to_peer(network: &mut Network, index: usize) {
    let (source, destination) =
        ((get_old_address(ORIGINAL), 40_000), (get_old_address(0), ECHO_PORT));
    network.send(index, &build_udp(source, destination, b"request"));
}

#[test]
fn original_that_answers_each_handshake_first_gets_no_packet() {
    let mut network = create_network();
    let fence = set_token(&mut network, COPY, 2, true);
    let direct = vec![network[ORIGINAL].socket_address, network[COPY].socket_address];
    network[COPY].endpoints =
        Arc::new(Endpoints { direct, ..Endpoints::clone(&network[COPY].endpoints) });
    publish_fence(&mut network, COPY, fence);
    network.get_extra_delay =
        |sent| millis(if sent.source.port() == ORIGINAL_PORT { 0 } else { 20 });

    let report = network.echo_for(seconds(3));

    assert!(report.lost_count == 0 && report.max_gap < millis(400), "{report:?}");
    assert_eq!(count_received(&network, ORIGINAL), 0);
    send_request_to_peer(&mut network, ORIGINAL);
    assert_eq!(network[ORIGINAL].take_refusals(), [RefusalReason::LocalCutOff]);
}

#[test]
fn packet_of_the_original_is_dropped_although_its_ping_was_lost() {
    let mut network = create_network();
    let fence = set_token(&mut network, COPY, 2, true);
    publish_fence(&mut network, COPY, fence);
    // A transport message of 48 bytes has no room for an IP packet.
    network.is_blocked = |sent| sent.source.port() == ORIGINAL_PORT && sent.bytes.len() == 48;
    for _ in 0..20 {
        send_request_to_peer(&mut network, ORIGINAL);
        network.run_for(millis(100));
    }
    assert_eq!(count_received(&network, 0), 0);
    assert_eq!(network[0].get_drop_count(DropReason::NoSession), 20);
}

#[test]
fn original_returns_with_a_later_token_and_the_copy_is_refused() {
    let mut network = create_network();
    network.echo_for(seconds(1));
    for (index, other, lease_epoch) in [(COPY, ORIGINAL, 2), (ORIGINAL, COPY, 3)] {
        set_token(&mut network, index, lease_epoch, true);
        send_request_to_peer(&mut network, index);
        network.run_for(seconds(1));
        let previous_count = count_received(&network, other);
        let report = network.run_echoes(&[(0, 1)], millis(20), seconds(3), |network, _| {
            send_request_to_peer(network, other);
        });
        assert_eq!((report.lost_count, count_received(&network, other)), (0, previous_count));
    }
}

#[test]
fn rotation_ends_a_fence_that_the_thief_of_a_key_has_claimed() {
    let mut network = create_network();
    set_token(&mut network, COPY, u64::MAX, true);
    send_request_to_peer(&mut network, COPY);
    network.run_for(seconds(1));
    network[COPY].is_reachable = false;
    network.echo_for(seconds(3));
    network.run_for(seconds(5));
    assert_eq!(count_received(&network, ORIGINAL), 0);

    for operation in network.generate_key(ORIGINAL) {
        [0, ORIGINAL].into_iter().for_each(|index| network.apply(index, vec![operation.clone()]));
    }
    assert_eq!(network.echo_for(seconds(3)).lost_count, 0);
}

#[test]
fn fence_admits_an_agent_without_tokens_and_costs_a_first_contact_one_round_trip() {
    let measure_first_reply = |has_fence: bool, has_token: bool| -> Duration {
        let mut network = create_network();
        let token = set_token(&mut network, ORIGINAL, 2, has_fence);
        if has_fence {
            publish_fence(&mut network, ORIGINAL, token);
        }
        if !has_token {
            network.restart_without_flows(ORIGINAL);
        }
        let report = network.echo_for(seconds(1));
        assert_eq!(report.lost_count, 0);
        report.max_gap
    };
    let expected = measure_first_reply(false, true) + 2 * create_network().delay;
    assert_eq!([measure_first_reply(true, true), measure_first_reply(true, false)], [expected; 2]);
}

/// A known issue: see `journal/fencing-tokens.md`.
#[test]
#[should_panic(expected = "the peer has accepted the original")]
fn original_that_runs_release_0_4_0_is_refused() {
    let mut network = create_network();
    network.restart_without_flows(ORIGINAL);
    let fence = set_token(&mut network, COPY, 2, true);
    publish_fence(&mut network, COPY, fence);
    send_request_to_peer(&mut network, ORIGINAL);
    network.run_for(seconds(1));
    assert_eq!(count_received(&network, 0), 0, "the peer has accepted the original");
}

#[test]
fn new_fence_and_new_keys_lose_no_packet_of_the_admitted_process() {
    let mut network = create_network();
    network[ORIGINAL].nat = Some(Nat::new(Symmetric, 1));
    network[0].nat = Some(Nat::new(Symmetric, 2));
    [0, ORIGINAL].into_iter().for_each(|index| network.connect_relay(index));
    network.run_for(seconds(1));
    let report =
        network.run_echoes(&[(0, 1), (1, 0)], millis(20), seconds(200), |network, time| {
            if time == seconds(1) {
                let fence = set_token(network, ORIGINAL, 5, true);
                publish_fence(network, ORIGINAL, fence);
            } else if time == seconds(2) {
                network[COPY].view.peers.clear();
                network.switch_all_keys();
            }
        });
    assert_eq!(report.lost_count, 0);
}

#[test]
fn keepalives_of_the_original_do_not_move_the_relayed_traffic() {
    let mut network = create_network();
    for index in [0, ORIGINAL, COPY] {
        network[index].nat = Some(Nat::new(Symmetric, 1 + index as u8));
        network[index].has_controller = index != COPY;
        network.connect_controller(index, RELAY, &[RELAY], false);
    }
    network.run_for(seconds(1));
    network[ORIGINAL].has_controller = false;
    let fence = set_token(&mut network, COPY, 2, true);
    publish_fence(&mut network, COPY, fence);
    network.run_for(seconds(1));

    let report = network.run_echoes(&[(0, 1)], millis(730), seconds(30), |_, _| {});

    assert_eq!((report.lost_count, count_received(&network, ORIGINAL)), (0, 0));
}
