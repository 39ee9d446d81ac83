//! Reaching a node behind NAT whose relay has failed, or whose NAT has rebound while it was idle.

use std::time::Duration;

use crate::hub::build_request;
use crate::support::NatKind::Symmetric;
use crate::support::packets::build_udp;
use crate::support::{
    Nat, NatKind, Network, RELAY, RELAYS, build_rule, get_old_address, millis, seconds,
};

const MAX_GAP: Duration = seconds(2);
/// Pauses that leave a session and a mapping, only a session, and neither.
const PAUSES: [Duration; 3] = [seconds(3), seconds(60), seconds(600)];

/// Both nodes have their home at the first of three relays, and have exchanged traffic.
fn create_network(kinds: [Option<NatKind>; 2], is_metered: bool, delay: Duration) -> Network {
    let mut network = Network::new_pair(1);
    network.delay = delay;
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    for (index, kind) in kinds.into_iter().enumerate() {
        network[index].nat = kind.map(|kind| Nat::new(kind, index as u8));
        network.connect_controller(index, RELAY, &RELAYS, is_metered);
    }
    network.run_for(seconds(100));
    assert_eq!(network.echo_for(seconds(3)).lost_count, 0);
    network
}

/// Sends a request and repeats it with TCP's backoff. Returns the time until the reply.
pub fn measure_request(
    network: &mut Network,
    (client, server): (usize, usize),
    first_timeout: Duration,
) -> Duration {
    let request = build_request(client, server);
    let started_at = network.now;
    network[client].inbox.clear();
    for round in 0..8 {
        network.send(client, &request);
        network.run_for(first_timeout * (1 << round));
        if let Some(&(replied_at, _)) = network[client].inbox.first() {
            return replied_at - started_at;
        }
    }
    Duration::MAX
}

#[test]
fn relayed_traffic_moves_to_a_standby_without_a_controller() {
    for (is_metered, delay_ms) in [(false, 5), (true, 5), (true, 25), (true, 45)] {
        let create_failed_network = || {
            let mut network = create_network([Some(Symmetric); 2], is_metered, millis(delay_ms));
            network.nodes.iter_mut().for_each(|node| node.has_controller = false);
            network.relays.remove(&RELAY);
            network
        };
        let stream_gap = create_failed_network().echo_for(seconds(5)).max_gap;
        // Linux waits 200 ms more than the round trip, which has four hops.
        let tcp_gap =
            measure_request(&mut create_failed_network(), (0, 1), millis(200 + 4 * delay_ms));
        let idle_gaps = PAUSES.map(|pause| {
            let mut network = create_failed_network();
            network.run_for(pause);
            measure_request(&mut network, (0, 1), seconds(1))
        });
        let gaps = [&[stream_gap, tcp_gap][..], &idle_gaps].concat();
        println!("is_metered={is_metered} delay_ms={delay_ms} gaps={gaps:.2?}");
        assert!(gaps.iter().all(|&gap| gap < MAX_GAP), "delay_ms={delay_ms} gaps={gaps:?}");
    }
}

#[test]
fn the_standby_is_in_another_region_than_the_home_relay() {
    for (regions, neighbor) in [([0, 0, 1], RELAYS[1]), ([0, 1, 0], RELAYS[2])] {
        let mut network = create_network([Some(Symmetric); 2], true, millis(5));
        network.relay_regions = regions.into();
        (0..2).for_each(|index| network.connect_controller(index, RELAY, &RELAYS, true));
        network.run_for(seconds(100));
        network.nodes.iter_mut().for_each(|node| node.has_controller = false);
        network.relays.retain(|&relay, _| relay != RELAY && relay != neighbor);
        for pair in [(0, 1), (1, 0)] {
            let gap = measure_request(&mut network, pair, seconds(1));
            assert!(gap < MAX_GAP, "regions={regions:?} gap={gap:?}");
        }
    }
}

#[test]
fn a_failed_standby_is_replaced() {
    for failed_standby in [RELAYS[1], RELAYS[2]] {
        let mut network = create_network([Some(Symmetric); 2], true, millis(20));
        network.relays.remove(&failed_standby);
        network.run_for(seconds(610));
        network.relays.remove(&RELAY);
        let gap = measure_request(&mut network, (0, 1), seconds(1));
        assert!(gap < MAX_GAP, "failed_standby={failed_standby} gap={gap:?}");
    }
}

#[test]
fn a_metered_day_stays_within_its_budget_even_if_no_standby_answers() {
    for (running_count, max_byte_count) in [(3, 623_000), (1, 670_000)] {
        let mut network = create_network([None, Some(Symmetric)], true, millis(20));
        network.relays.retain(|relay, _| RELAYS[..running_count].contains(relay));
        network.run_for(seconds(600));
        network.nodes.iter_mut().for_each(|node| node.wire_byte_count = 0);
        network.run_for(seconds(24 * 3600));
        let byte_count = network[1].wire_byte_count;
        println!("running_count={running_count} byte_count={byte_count}");
        assert!(byte_count < max_byte_count, "byte_count={byte_count}");
        assert_eq!(network[0].wire_byte_count, 144 * 180);
    }
}

/// Returns the longest time that a server takes to reach an idle gateway after a rebinding, over
/// the phases of the gateway's keepalives. A `first_timeout` of zero stands for a stream of requests.
fn measure_rebinding(is_metered: bool, has_controller: bool, first_timeout: Duration) -> Duration {
    let measure = |pause| {
        let mut network = create_network([None, Some(Symmetric)], is_metered, millis(20));
        network.run_for(pause);
        (network[1].nat, network[1].has_controller) =
            (Some(Nat::new(Symmetric, 99)), has_controller);
        if first_timeout.is_zero() {
            network.echo_for(seconds(30)).max_gap
        } else {
            measure_request(&mut network, (0, 1), first_timeout)
        }
    };
    let pauses =
        PAUSES.into_iter().flat_map(|pause| (0..40).map(move |it| pause + millis(330 * it)));
    let max_gap = pauses.map(measure).max().unwrap();
    println!("is_metered={is_metered} has_controller={has_controller} max_gap={max_gap:.2?}");
    max_gap
}

#[test]
fn a_server_reaches_an_idle_gateway_whose_control_connection_survived_the_rebinding() {
    for first_timeout in [Duration::ZERO, seconds(1)] {
        assert!(measure_rebinding(true, true, first_timeout) < MAX_GAP);
    }
}

#[test]
fn an_idle_gateway_that_lost_every_mapping_is_reachable_after_its_next_keepalive() {
    assert!(measure_rebinding(false, false, Duration::ZERO) < MAX_GAP);
    assert!(measure_rebinding(true, false, Duration::ZERO) < seconds(14));
}

#[test]
fn a_packet_that_waits_for_a_relay_does_not_outlive_its_rule() {
    for is_revoked in [false, true] {
        let mut network = create_network([Some(Symmetric); 2], true, millis(20));
        network.set_rules(&[0, 1], &[build_rule(0, 1, ceview_model::UDP, None)]);
        // A restarted relay refuses the next frame, and packets then wait for its new key.
        network.restart_relay(RELAY);
        let packet = build_udp((get_old_address(0), 1), (get_old_address(1), 2), b"manifest");
        network.send(0, &packet);
        network.run_for(millis(50));
        network.capture = Some(Vec::new());
        network.send(0, &packet);
        if is_revoked {
            network.set_rules(&[0], &[]);
        }
        network.run_for(millis(100));
        let is_packet = |bytes: &[u8]| bytes.len() == 32 + 32 + packet.len().next_multiple_of(16);
        let is_sent = network.capture.unwrap().iter().any(|sent| is_packet(&sent.bytes));
        assert_eq!(is_sent, !is_revoked);
    }
}

#[test]
fn a_frame_waits_for_a_busy_controller_for_a_limited_time() {
    for (busy_time, expected_count) in [(millis(300), 1), (millis(600), 0)] {
        let mut network = create_network([Some(Symmetric); 2], true, millis(20));
        network[0].inbox.clear();
        network.run_with_stale_directory(|network| {
            network.send(0, &build_request(0, 1));
            network.run_for(busy_time);
        });
        network.run_for(seconds(1));
        assert_eq!(network[0].inbox.len(), expected_count, "busy_time={busy_time:?}");
    }
}
