//! Session set-up, renewal, recovery and overload.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ceview_tunnel::DropReason;

use crate::support::packets::build_udp;
use crate::support::{ECHO_PORT, Network, get_old_address, millis, seconds};

fn build_request(client: usize, server: usize) -> Vec<u8> {
    build_udp((get_old_address(client), 40_000), (get_old_address(server), ECHO_PORT), b"request")
}

#[test]
fn renewal_loses_no_packet_and_takes_one_handshake() {
    for seed in 0..5 {
        let mut network = Network::new_pair(seed);
        (network.delay, network.jitter) = (millis(45), millis(30));
        let report =
            network.run_echoes(&[(1, 0)], millis(50), seconds(1200), |network, elapsed| {
                let is_young = || network[1].get_status(0, network.now).session_age < seconds(121);
                assert!(elapsed < seconds(1) || is_young());
            });
        assert_eq!(report.lost_count, 0);
        assert!((10..=14).contains(&network.count_initiations()), "seed={seed}");
    }
}

#[test]
fn sparse_traffic_loses_no_packet_at_any_session_age() {
    for interval in (5..200).step_by(7) {
        let mut network = Network::new_pair(interval);
        let report = network.run_echoes(&[(1, 0)], seconds(interval), seconds(1500), |_, _| {});
        assert_eq!(report.lost_count, 0, "interval={interval}");
    }
}

#[test]
fn renewals_of_simultaneous_sessions_are_spread() {
    let mut network = Network::new_star(1, 61);
    let pairs: Vec<_> = (1..=60).map(|leaf| (leaf, 0)).collect();
    let mut totals = BTreeSet::new();
    network.run_echoes(&pairs, seconds(1), seconds(130), |network, _| {
        totals.insert(network[0].data_plane.get_counters().initiation_count);
    });
    assert_eq!(totals.last(), Some(&60));
    assert!(totals.len() > 15, "renewals ran in only {} distinct seconds", totals.len());
}

#[test]
fn simultaneous_initiations_lose_no_packet_also_after_a_pause() {
    for seed in 0..50 {
        let mut network = Network::new_pair(seed);
        network.jitter = millis(seed);
        for _ in 0..3 {
            let report = network.run_echoes(&[(0, 1), (1, 0)], millis(20), millis(200), |_, _| {});
            assert_eq!(report.lost_count, 0, "seed={seed}");
            network.run_for(seconds(20));
        }
    }
}

#[test]
fn restarted_peer_recovers_within_a_few_round_trips() {
    for restarted in [0, 1] {
        let mut network = Network::new_pair(2);
        network.echo_for(seconds(1));
        network.restart(restarted);
        let report = network.echo_for(seconds(2));
        assert!(report.max_gap < millis(100), "restarted={restarted} {report:?}");
    }
}

#[test]
fn peer_that_restarts_on_another_port_recovers() {
    let mut network = Network::new_pair(3);
    network.echo_for(seconds(1));
    let report = network.run_echoes(&[(0, 1)], millis(20), seconds(3), |network, elapsed| {
        if elapsed == seconds(1) {
            network[1].socket_address.set_port(999);
            network.restart(1);
            network.connect_relay(1);
        }
    });
    assert!(report.max_gap < millis(200), "{report:?}");
}

#[test]
fn traffic_resumes_within_two_seconds_after_an_outage_of_any_length() {
    for outage in [1, 3, 7, 14, 20, 100, 200, 700] {
        let mut network = Network::new_pair(outage);
        network.echo_for(seconds(1));
        let duration = seconds(outage + 5);
        let report = network.run_echoes(&[(0, 1)], millis(100), duration, |network, elapsed| {
            network.loss_rate = if elapsed < seconds(outage) { 1.0 } else { 0.0 };
        });
        assert!(report.max_gap < seconds(outage) + millis(1200), "outage={outage} {report:?}");
    }
}

#[test]
fn lost_handshake_messages_are_retransmitted_without_new_computation() {
    // The initiation, the response and the confirmation leave 5 ms apart.
    for lost_at in [0, 5, 10] {
        let mut network = Network::new_pair(4);
        let report = network.run_echoes(&[(0, 1)], millis(2), seconds(1), |network, elapsed| {
            network.loss_rate = if elapsed == millis(lost_at / 2 * 2) { 1.0 } else { 0.0 };
        });
        assert!(report.max_gap < millis(300), "lost_at={lost_at} {report:?}");
        assert!(report.lost_count > 0 || report.max_gap > millis(100), "nothing was lost");
        assert_eq!(network.count_initiations(), 1);
    }
}

#[test]
fn handshake_completes_on_a_slow_link() {
    let mut network = Network::new_pair(5);
    network.delay = millis(900);
    network.send(0, &build_request(0, 1));
    network.run_for(seconds(4));
    assert_eq!((network[0].inbox.len(), network.count_initiations()), (1, 1));
}

#[test]
fn flood_of_foreign_and_replayed_initiations_starves_no_peer() {
    // Node 3 is not a peer of node 0. Node 4 is a peer whose initiations were recorded.
    let mut network = Network::new(6, 5);
    (1..5).for_each(|leaf| network.add_peer(leaf, 0));
    [1, 2, 4].into_iter().for_each(|leaf| network.add_peer(0, leaf));
    network.capture = Some(Vec::new());
    for sender in [3, 4].repeat(700) {
        network.restart(sender);
        network.send(sender, &build_request(sender, 0));
        network.run_for(millis(1));
    }
    [3, 4].into_iter().for_each(|sender| network.restart(sender));
    let mut recorded = network.capture.take().unwrap();
    recorded.retain(|datagram| datagram.bytes.len() == 148);
    network.run_for(seconds(15));
    let initial_count = network[0].data_plane.get_counters().session_count;

    // The flood is 20 times what node 0 can process, from the IP address that its peers use too.
    network.step_time = millis(2);
    let mut flood = recorded.iter().cycle().zip((30_000..60_000).cycle());
    let report =
        network.run_echoes(&[(1, 0), (0, 2)], millis(20), seconds(3), |network, elapsed| {
            for (datagram, port) in flood.by_ref().take(200) {
                let source = SocketAddr::new(datagram.source.ip(), port);
                network.inject(source, datagram.destination, &datagram.bytes);
            }
            if elapsed == seconds(2) {
                network.restart(1);
                network.restart(2);
            }
        });
    assert!(report.max_gap < millis(400), "{report:?}");
    assert!(network[0].get_drop_count(DropReason::HandshakeOverload) > 0);
    // Two sessions each with nodes 1 and 2. The replays make node 0 handshake once with node 4.
    assert_eq!(network[0].data_plane.get_counters().session_count - initial_count, 5);
}

#[test]
fn replayed_datagrams_deliver_nothing_and_move_no_endpoint() {
    let mut network = Network::new_pair(7);
    network.capture = Some(Vec::new());
    network.echo_for(millis(200));
    let expected_count = network[1].data_plane.get_counters().received_packet_count;
    for datagram in network.capture.take().unwrap() {
        network.inject(([192, 0, 2, 66], 666).into(), datagram.destination, &datagram.bytes);
    }
    network.run_for(seconds(1));
    assert_eq!(network[1].data_plane.get_counters().received_packet_count, expected_count);
    assert_eq!(network[1].get_status(0, network.now).endpoint, network[0].socket_address);
    assert_eq!(network.echo_for(seconds(1)).lost_count, 0);
}

#[test]
fn idle_node_drops_its_tunnels_sends_nothing_and_needs_no_timer() {
    let mut network = Network::new_pair(8);
    assert_eq!(network[0].get_wakeup(), None);
    network.echo_for(seconds(1));
    network.capture = Some(Vec::new());
    network.run_for(seconds(300));
    assert_eq!(network.capture, Some(Vec::new()));
    for node in &network.nodes {
        assert_eq!((node.data_plane.count_tunnels(), node.get_wakeup()), (0, None));
    }
}

#[test]
fn equal_seeds_give_equal_datagrams() {
    let capture_run = |seed| {
        let mut network = Network::new_star(seed, 5);
        (network.jitter, network.loss_rate) = (millis(20), 0.1);
        network.capture = Some(Vec::new());
        network.run_echoes(&[(1, 0), (2, 0), (0, 3), (0, 4)], seconds(1), seconds(200), |_, _| {});
        network.capture.unwrap()
    };
    assert!(capture_run(1) == capture_run(1));
    assert!(capture_run(1) != capture_run(2));
}

#[test]
fn timestamp_high_water_follows_initiations() {
    let mut network = Network::new_pair(9);
    let initial = network[0].data_plane.get_timestamp_high_water();
    network.run_for(seconds(50));
    network.echo_for(millis(100));
    // The tag of an initiation takes the last three digits of the nanoseconds.
    let elapsed = network[0].data_plane.get_timestamp_high_water() - initial;
    assert_eq!(elapsed.as_micros(), seconds(50).as_micros());
}

#[test]
fn a_peer_that_poses_as_a_relay_cannot_vouch_for_the_senders_that_it_claims() {
    const INITIATION_COUNT: usize = 1400;
    // Node 2 is not a peer of node 0, and supplies distinct initiations.
    let mut network = Network::new(6, 3);
    network.add_peer(2, 0);
    network.capture = Some(Vec::new());
    for _ in 0..INITIATION_COUNT {
        network.restart(2);
        network.send(2, &build_request(2, 0));
        network.run_for(millis(1));
    }
    network.restart(2);
    let mut recorded = network.capture.take().unwrap();
    recorded.retain(|datagram| datagram.bytes.len() == 148);
    network.run_for(seconds(15));

    let relay = network[1].socket_address;
    network[1].endpoints =
        ceview_model::Endpoints { relay: Some(relay), ..Default::default() }.into();
    network.add_peer(0, 1);
    network.send(0, &build_request(0, 1));
    network.run_for(millis(10));
    network.call(0, |plane, context| {
        let initial_count = plane.get_counters().get_drop_count(DropReason::InvalidDatagram);
        for (datagram, forged_id) in recorded.iter().zip(100u32..) {
            let frame = [&[0x85, 0, 0, 0], &forged_id.to_le_bytes(), &datagram.bytes[..]].concat();
            plane.handle_datagram(context, relay, &frame);
        }
        let count = plane.get_counters().get_drop_count(DropReason::InvalidDatagram);
        assert_eq!((count - initial_count) as usize, INITIATION_COUNT);
    });
}
