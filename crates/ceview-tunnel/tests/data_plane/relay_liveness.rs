//! A node stays reachable through a relay after faults that no packet of its own reveals.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use ceview_model::UDP;
use ceview_tunnel::{Config, DEFAULT_MTU, DataPlane, Entropy};

use crate::support::NatKind::Symmetric;
use crate::support::packets::build_udp;
use crate::support::{
    Datagram, ECHO_PORT, Nat, Network, RELAY, RELAYS, build_rule, get_old_address, millis, seconds,
    to_ipv6,
};

const SERVER: usize = 0;
const GATEWAY: usize = 1;
const GATEWAY_PUBLIC_IP: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);
const SERVER_PUBLIC_IP: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 2);
const MAX_GAP: Duration = seconds(2);

fn block_udp(network: &mut Network) {
    network[GATEWAY].has_udp = false;
}

fn add_nat(network: &mut Network) {
    network[GATEWAY].nat = Some(Nat::new(Symmetric, 1));
}

fn add_two_nats(network: &mut Network) {
    add_nat(network);
    network[SERVER].nat = Some(Nat::new(Symmetric, 2));
}

/// The gateway has its home at `RELAY`, and the server at the next of three relays.
fn create_network(is_metered: bool, configure: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::new_pair(1);
    network.delay = millis(20);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    configure(&mut network);
    network.connect_controller(SERVER, RELAYS[1], &RELAYS, false);
    network.connect_controller(GATEWAY, RELAY, &RELAYS, is_metered);
    network.run_for(seconds(100));
    network
}

fn stall_streams(network: &mut Network) {
    network[GATEWAY].has_controller = false;
    network[GATEWAY].streams.values_mut().for_each(|stream| stream.is_stalled = true);
}

#[test]
fn an_idle_node_without_udp_is_reachable_after_its_nat_drops_every_mapping() {
    for (is_metered, limit) in [(false, MAX_GAP), (true, seconds(14))] {
        let measure_gap = |phase| {
            let network = &mut create_network(is_metered, block_udp);
            network.echo_for(seconds(1));
            network.run_for(seconds(3) + millis(630) * phase);
            stall_streams(network);
            network.echo_for(seconds(20)).max_gap
        };
        let gap = (0..40).map(measure_gap).max().unwrap();
        println!("is_metered={is_metered} gap={gap:?}");
        assert!(gap < limit, "is_metered={is_metered} gap={gap:?} ");
    }
}

#[test]
fn a_node_without_udp_replaces_connections_that_stall_repeatedly() {
    let network = &mut create_network(true, block_udp);
    let report =
        network.run_echoes(&[(GATEWAY, SERVER)], millis(20), seconds(40), |network, elapsed| {
            if elapsed < seconds(15) {
                stall_streams(network);
            }
        });
    assert!(report.max_gap < seconds(15 + 10), "{report:?}");
}

#[test]
fn repeated_losses_of_every_mapping_do_not_lengthen_the_gap() {
    for (is_metered, limit) in [(false, MAX_GAP), (true, seconds(14))] {
        let network = &mut create_network(is_metered, block_udp);
        network.echo_for(seconds(1));
        for loss_index in 0..12 {
            network.run_for(seconds(3) + millis(630) * loss_index);
            stall_streams(network);
            let gap = network.echo_for(seconds(20)).max_gap;
            assert!(gap < limit, "is_metered={is_metered} loss_index={loss_index} gap={gap:?}");
        }
    }
}

#[test]
fn a_link_whose_delay_varies_causes_few_dials() {
    let network = &mut create_network(true, block_udp);
    network[GATEWAY].dial_count = 0;
    for minute in 0..60 {
        network.delay = millis([20, 700][minute % 2]);
        network.run_for(seconds(60));
    }
    let dial_count = network[GATEWAY].dial_count;
    assert!(dial_count <= 20, "dial_count={dial_count}");
}

#[test]
fn an_idle_node_replaces_a_silent_standby_within_one_keepalive_interval() {
    for configure in [add_nat, block_udp] {
        for (is_metered, pause) in [(false, seconds(14)), (true, seconds(30))] {
            for standby in [RELAYS[1], RELAYS[2]] {
                let network = &mut create_network(is_metered, configure);
                network[GATEWAY].has_controller = false;
                network.relays.remove(&standby);
                network.run_for(pause);
                network.relays.remove(&RELAY);
                let report = network.echo_for(seconds(5));
                assert!(report.max_gap < MAX_GAP, "is_metered={is_metered} {report:?}");
            }
        }
    }
}

#[test]
fn a_node_whose_home_is_behind_the_same_nat_is_reachable() {
    let network = &mut create_network(false, |network| {
        add_two_nats(network);
        network[GATEWAY].local_relay = Some(RELAY);
    });
    assert_eq!(network.echo_for(seconds(5)).lost_count, 0);
}

/// Puts `RELAY` behind the gateway's NAT, which passes none of the gateway's UDP datagrams.
fn add_site_without_udp(network: &mut Network) {
    add_two_nats(network);
    network[GATEWAY].local_relay = Some(RELAY);
    network.is_blocked = |sent| sent.source.ip() == GATEWAY_PUBLIC_IP;
}

/// Makes the gateway's relay neither the home nor the standby of the server.
fn create_site_network() -> Network {
    let mut network = create_network(false, add_site_without_udp);
    network.restart(SERVER);
    network.connect_controller(SERVER, RELAYS[1], &[RELAYS[2], RELAYS[1], RELAY], false);
    network.run_for(seconds(100));
    let datagrams = network.capture_datagrams(|network| network.run_for(seconds(10)));
    let gateway = network[GATEWAY].socket_address;
    assert!(datagrams.iter().all(|it| it.destination != RELAY || it.source == gateway));
    network
}

/// The second round starts after the sessions and the links to other relays have expired.
fn assert_connects_twice(network: &mut Network, pair: (usize, usize)) {
    for round in 0..2 {
        let report = network.run_echoes(&[pair], millis(100), seconds(20), |_, _| {});
        assert!(report.max_gap < seconds(6), "no path: round={round} {report:?}");
        let report = network.run_echoes(&[pair], millis(100), seconds(200), |_, _| {});
        assert_eq!(report.lost_count, 0, "round={round}");
        network.run_for(seconds(600));
    }
}

#[test]
fn a_node_that_only_the_relay_at_its_site_reaches_is_reachable() {
    assert_connects_twice(&mut create_site_network(), (SERVER, GATEWAY));
}

#[test]
fn a_node_behind_an_undetected_nat_is_reachable_in_time() {
    let gap = create_site_network().echo_for(seconds(10)).max_gap;
    assert!(gap < seconds(6), "no path: gap={gap:?}");
    assert!(gap < MAX_GAP, "the first contact exceeds the limit: gap={gap:?}");
}

#[test]
fn a_public_node_publishes_its_relay_only_while_most_relays_have_not_answered() {
    let network = &mut create_network(false, |network| network.relays.retain(|&it, _| it == RELAY));
    assert_eq!(network[GATEWAY].endpoints.relay, Some(RELAY));
    network.restart_relay(RELAYS[2]);
    network.run_for(seconds(125));
    assert_eq!(network[GATEWAY].endpoints.relay, None);
}

#[test]
fn a_filter_of_udp_is_detected_once_the_socket_backlog_has_ended() {
    let network = &mut create_network(false, |_| {});
    network.is_blocked = |sent| RELAYS[1..].contains(&sent.source);
    network.restart(SERVER);
    network.connect_controller(SERVER, RELAY, &RELAYS, false);
    for _ in 0..40 {
        network.run_for(millis(100));
        let now = network.now;
        network[SERVER].data_plane.record_socket_backlog(now);
    }
    network.run_for(seconds(10));
    assert_eq!(network[SERVER].endpoints.relay, Some(RELAY));
}

#[test]
fn a_hub_whose_socket_overflows_at_its_start_publishes_no_relay() {
    let network = &mut create_network(false, |_| {});
    network.is_blocked = |sent| RELAYS[1..].contains(&sent.source);
    network.restart(SERVER);
    network.connect_controller(SERVER, RELAY, &RELAYS, false);
    for step in 0..200 {
        network.run_for(millis(100));
        let now = network.now;
        match step {
            ..40 => network[SERVER].data_plane.record_socket_backlog(now),
            _ => network.is_blocked = |_| false,
        }
        assert_eq!(network[SERVER].endpoints.relay, None, "step={step}");
    }
}

#[test]
fn a_node_is_reachable_in_time_after_its_udp_is_limited_to_one_relay() {
    let network = &mut create_network(false, |_| {});
    network.is_blocked = |sent| {
        let ends = [sent.source, sent.destination];
        ends.iter().any(|it| it.port() == 10_000 + GATEWAY as u16) && !ends.contains(&RELAY)
    };
    let gap = network.echo_for(seconds(10)).max_gap;
    println!("gap={gap:?}");
    assert!(gap < seconds(6), "no path: gap={gap:?}");
    assert!(gap < MAX_GAP, "the first contact exceeds the limit: gap={gap:?}");
}

#[test]
fn a_node_with_udp_only_within_its_site_reaches_a_remote_relay_over_tls() {
    assert_connects_twice(&mut create_site_network(), (GATEWAY, SERVER));
}

#[test]
fn a_node_is_reachable_although_the_relay_at_its_site_has_no_udp_either() {
    let network = &mut create_site_network();
    network.is_blocked = |sent| {
        sent.source.ip() == GATEWAY_PUBLIC_IP
            || (sent.source.ip() == SERVER_PUBLIC_IP && sent.destination == RELAY)
    };
    assert_connects_twice(network, (SERVER, GATEWAY));
}

/// The site holds the gateway and `RELAY`.
fn is_crossing_site_boundary(sent: &Datagram) -> bool {
    let ends = [sent.source, sent.destination];
    let has_ip = |ip| ends.iter().any(|it| it.ip() == ip);
    has_ip(GATEWAY_PUBLIC_IP) || (has_ip(SERVER_PUBLIC_IP) && ends.contains(&RELAY))
}

#[test]
fn a_node_stays_reachable_when_its_site_stops_passing_udp() {
    for pair in [(SERVER, GATEWAY), (GATEWAY, SERVER)] {
        let measure_gap = |phase| {
            let network = &mut create_network(false, |network| {
                add_two_nats(network);
                network[GATEWAY].local_relay = Some(RELAY);
            });
            network.run_echoes(&[pair], millis(100), seconds(2) + millis(900) * phase, |_, _| {});
            network.is_blocked = is_crossing_site_boundary;
            let gap = network.run_echoes(&[pair], millis(100), seconds(20), |_, _| {}).max_gap;
            if phase == 0 {
                assert_connects_twice(network, pair);
            }
            gap
        };
        let gap = (0..40).map(measure_gap).max().unwrap();
        println!("pair={pair:?} gap={gap:?}");
        assert!(gap < MAX_GAP, "pair={pair:?} gap={gap:?}");
    }
}

#[test]
fn a_node_that_starts_during_an_outage_of_its_site_is_reachable_afterwards() {
    let network = &mut create_site_network();
    let sends_remote_query = |network: &mut Network| {
        let datagrams = network.capture_datagrams(|network| network.run_for(seconds(1)));
        datagrams.iter().any(|it| it.source.ip() == GATEWAY_PUBLIC_IP)
    };
    // The outage ends just after a query to a remote relay.
    assert!((0..200).any(|_| sends_remote_query(network)));
    network.is_blocked = |_| false;
    assert_connects_twice(network, (SERVER, GATEWAY));
}

#[test]
fn a_relay_at_a_loopback_address_delivers_from_any_address_of_its_machine() {
    const DELIVERY_TYPE: u8 = 0x85;
    let home = SocketAddr::from(([127, 0, 1, 1], RELAY.port()));
    for (ip, port, is_accepted) in [
        ([192, 0, 2, 1], home.port(), true),
        ([127, 0, 0, 1], home.port(), true),
        ([192, 0, 2, 1], home.port() + 1, false),
        ([192, 0, 2, 2], home.port(), false),
    ] {
        let mut network = Network::new_pair(1);
        block_udp(&mut network);
        network.restart_relay(home);
        network.connect_controller(SERVER, home, &[home], false);
        network.connect_relay(GATEWAY);
        network.run_for(seconds(5));
        // A request for a keepalive would also make the server send to `home`.
        network[SERVER].has_controller = false;
        let datagrams = network.capture_datagrams(|network| {
            network.run_echoes(&[(GATEWAY, SERVER)], millis(100), millis(100), |_, _| {});
        });
        let delivery = datagrams.iter().find(|it| it.bytes[0] == DELIVERY_TYPE).unwrap();
        let source = SocketAddr::from((ip, port));
        let datagrams = network.capture_datagrams(|network| {
            network.inject(source, delivery.destination, &delivery.bytes);
            network.run_for(millis(100));
        });
        let has_answered = datagrams.iter().any(|it| it.destination == home);
        assert_eq!(has_answered, is_accepted, "source={source}");
        assert!(datagrams.iter().all(|it| it.destination != source), "source={source}");
    }
}

#[test]
fn a_node_without_udp_has_traffic_after_a_start_without_a_controller() {
    for pair in [(GATEWAY, SERVER), (SERVER, GATEWAY)] {
        let network = &mut create_network(true, block_udp);
        network.restart(GATEWAY);
        network[GATEWAY].streams.clear();
        let relays = RELAYS.map(|relay| vec![relay, to_ipv6(relay)]);
        network
            .call(GATEWAY, |plane, context| plane.set_initial_relays(context, &relays, &[], true));
        let report = network.run_echoes(&[pair], millis(20), seconds(5), |_, _| {});
        assert!(report.max_gap < MAX_GAP, "pair={pair:?} {report:?}");
    }
}

#[test]
fn a_node_that_restarts_at_a_new_address_with_an_earlier_clock_is_reachable_at_once() {
    let network = &mut create_network(true, add_two_nats);
    let (now, node) = (network.now, &mut network[GATEWAY]);
    let config = Config { entropy: Entropy::Seeded([1; 32]), unix_time: seconds(1) };
    node.data_plane = DataPlane::new(config, &node.view, now);
    node.nat = Some(Nat::new(Symmetric, 99));
    let keys = node.private_keys.clone();
    network.call(GATEWAY, |plane, context| plane.set_private_keys(context, &keys));
    network.call(GATEWAY, |plane, context| plane.set_forwarding(context, true));
    network.connect_controller(GATEWAY, RELAY, &RELAYS, true);
    let report = network.echo_for(seconds(5));
    assert!(report.max_gap < seconds(1), "{report:?}");
}

#[test]
fn nodes_that_publish_no_relay_fail_over_to_one_and_between_them() {
    let network = &mut create_network(false, |_| {});
    network.echo_for(seconds(3));
    network.is_blocked =
        |sent| ![sent.source, sent.destination].iter().any(|it| RELAYS.contains(it));
    let first_gap = network.echo_for(seconds(5)).max_gap;
    let relay = network[SERVER].get_status(GATEWAY, network.now).endpoint;
    network.relays.remove(&relay).unwrap();
    let gaps = [first_gap, network.echo_for(seconds(5)).max_gap];
    assert!(gaps.iter().all(|&gap| gap < MAX_GAP), "gaps={gaps:?}");
}

#[test]
fn a_node_that_cannot_reach_its_home_falls_back_to_tls_at_another_relay() {
    for configure in [add_nat, |_: &mut Network| {}] {
        let network = &mut create_network(false, configure);
        let report = network.run_echoes(
            &[(GATEWAY, SERVER)],
            millis(20),
            seconds(20),
            |network, elapsed| {
                network.relays.remove(&RELAY);
                network[GATEWAY].has_udp = elapsed < seconds(10);
            },
        );
        assert!(report.max_gap < MAX_GAP, "{report:?}");
    }
}

#[test]
fn two_way_traffic_leaves_a_direct_path_that_fails_in_one_direction() {
    let network = &mut create_network(false, add_nat);
    let pairs = [(GATEWAY, SERVER), (SERVER, GATEWAY)];
    let report = network.run_echoes(&pairs, millis(20), seconds(10), |network, elapsed| {
        if elapsed == seconds(3) {
            network.is_blocked =
                |sent| sent.source.port() == 10_000 && !RELAYS.contains(&sent.destination);
        }
    });
    assert!(report.lost_count > 0 && report.max_gap < MAX_GAP, "{report:?}");
}

#[test]
fn a_metered_public_node_that_only_answers_notices_the_loss_of_udp() {
    let network = &mut create_network(true, |_| {});
    let report =
        network.run_echoes(&[(SERVER, GATEWAY)], millis(20), seconds(15), |network, elapsed| {
            network[GATEWAY].has_udp = elapsed < seconds(3);
        });
    assert!(report.max_gap < MAX_GAP, "{report:?}");
}

#[test]
fn the_fragments_of_the_largest_datagram_wait_for_a_new_binding() {
    let network = &mut create_network(false, block_udp);
    network.echo_for(seconds(1));
    network.set_rules(&[SERVER, GATEWAY], &[build_rule(SERVER, GATEWAY, UDP, None)]);
    network.run_for(seconds(35));
    let (source, destination) = ((get_old_address(SERVER), 1), (get_old_address(GATEWAY), 2));
    let packet = build_udp(source, destination, &[0; DEFAULT_MTU - 28]);
    let packet_count = 65_535_usize.div_ceil(DEFAULT_MTU - 24);
    (0..packet_count).for_each(|_| network.send(SERVER, &packet));
    network.run_for(seconds(1));
    assert_eq!(network[GATEWAY].take_packets().len(), packet_count);
}

#[test]
fn a_relay_forwards_no_header_with_another_payload() {
    let network = &mut create_network(false, add_two_nats);
    let mut frames = network.capture_datagrams(|network| {
        network.echo_for(seconds(1));
        // Silence also causes requests for a keepalive, and presence queries.
        network[GATEWAY].is_reachable = false;
        network.echo_for(seconds(8));
    });
    frames.retain(|sent| matches!(sent.bytes[0], 0x83 | 0x87));
    assert!(frames.iter().any(|sent| sent.bytes[0] == 0x87));
    let forged_payload = [0xee; 64];
    let datagrams = network.capture_datagrams(|network| {
        for sent in &frames {
            let frame = [&[0x83], &sent.bytes[1..32], &forged_payload].concat();
            network.inject(sent.source, sent.destination, &frame);
        }
        network.run_for(millis(100));
    });
    let mut answers = datagrams.iter().filter(|sent| RELAYS.contains(&sent.source));
    assert!(answers.all(|sent| !sent.bytes.ends_with(&forged_payload)));
}

#[test]
fn an_idle_public_node_is_reachable_after_it_loses_udp() {
    // The pauses leave a session and a path in use, only a session, and neither.
    for pause in [seconds(3), seconds(60), seconds(600)] {
        for (is_metered, has_server_nat) in [(false, false), (false, true), (true, true)] {
            let measure_gap = |phase| {
                let network = &mut create_network(is_metered, |network| {
                    network[SERVER].nat = has_server_nat.then(|| Nat::new(Symmetric, 2));
                });
                network.echo_for(seconds(1));
                network.run_for(pause + seconds(phase));
                block_udp(network);
                network.echo_for(seconds(10)).max_gap
            };
            let gap = (0..31).map(measure_gap).max().unwrap();
            let case = format!("pause={pause:?} is_metered={is_metered} nat={has_server_nat}");
            println!("{case} gap={gap:?}");
            assert!(gap < MAX_GAP, "{case} gap={gap:?}");
        }
    }
}

#[test]
fn late_datagrams_on_a_direct_path_do_not_displace_a_working_relay() {
    fn get_delay(sent: &Datagram, is_slow: bool) -> Duration {
        let is_direct = ![sent.source, sent.destination].iter().any(|it| RELAYS.contains(it));
        if is_direct && is_slow { seconds(5) } else { Duration::ZERO }
    }
    let delays: [fn(&Datagram) -> Duration; 3] = [
        |sent| get_delay(sent, true),
        |sent| get_delay(sent, sent.source.ip() == GATEWAY_PUBLIC_IP),
        |sent| get_delay(sent, sent.source.ip() != GATEWAY_PUBLIC_IP),
    ];
    for (delay_index, get_extra_delay) in delays.into_iter().enumerate() {
        for pair in [(GATEWAY, SERVER), (SERVER, GATEWAY)] {
            for interval in [millis(20), millis(300)] {
                let network = &mut create_network(false, add_nat);
                network.run_echoes(&[pair], interval, seconds(3), |_, _| {});
                network.get_extra_delay = get_extra_delay;
                let case = format!("delay_index={delay_index} pair={pair:?} interval={interval:?}");
                let report =
                    network.run_echoes(&[pair], interval, seconds(80), |network, elapsed| {
                        let is_relayed = network[pair.0].get_status(pair.1, network.now).is_relayed;
                        assert!(is_relayed || elapsed < MAX_GAP, "{case} elapsed={elapsed:?}");
                    });
                assert!(report.max_gap < MAX_GAP, "{case} {report:?}");
                network.get_extra_delay = |_| Duration::ZERO;
                network.run_echoes(&[pair], interval, seconds(61), |_, _| {});
                assert!(!network[pair.0].get_status(pair.1, network.now).is_relayed, "{case}");
            }
        }
    }
}

#[test]
fn an_idle_node_is_reachable_after_its_site_stops_passing_udp() {
    for pause in [seconds(3), seconds(60), seconds(600)] {
        for pair in [(SERVER, GATEWAY), (GATEWAY, SERVER)] {
            for first_pair in [pair, (pair.1, pair.0)] {
                let network = &mut create_network(false, |network| {
                    add_two_nats(network);
                    network[GATEWAY].local_relay = Some(RELAY);
                });
                network.run_echoes(&[first_pair], millis(100), seconds(2), |_, _| {});
                network.run_for(pause);
                network.is_blocked = is_crossing_site_boundary;
                let gap = network.run_echoes(&[pair], millis(100), seconds(20), |_, _| {}).max_gap;
                assert!(gap < MAX_GAP, "pause={pause:?} pair={pair:?} gap={gap:?}");
            }
        }
    }
}

#[test]
fn a_sender_without_udp_survives_the_loss_of_its_mappings_and_of_a_relay() {
    let mut gaps = Vec::new();
    for (is_metered, relay) in [false, true].into_iter().flat_map(|it| RELAYS.map(|r| (it, r))) {
        let measure_gap = |phase| {
            let network = &mut create_network(is_metered, block_udp);
            let pairs = [(GATEWAY, SERVER)];
            network.run_echoes(&pairs, millis(20), seconds(3) + millis(630) * phase, |_, _| {});
            network.relays.remove(&relay);
            // The second loss finds a connection to every running relay.
            let measure_loss = |_| {
                stall_streams(network);
                network.run_echoes(&pairs, millis(20), seconds(5), |_, _| {}).max_gap
            };
            (0..2).map(measure_loss).max().unwrap()
        };
        gaps.push((0..20).map(measure_gap).max().unwrap());
    }
    println!("gaps={gaps:?}");
    assert!(gaps.iter().all(|&gap| gap < MAX_GAP), "gaps={gaps:?}");
}

fn is_direct(sent: &Datagram) -> bool {
    ![sent.source, sent.destination].iter().any(|it| RELAYS.contains(it))
}

#[test]
fn a_slow_direct_path_replaces_a_relay_that_fails_in_one_direction() {
    for pair in [(GATEWAY, SERVER), (SERVER, GATEWAY)] {
        for relayed_time in [seconds(4), seconds(12), seconds(40)] {
            let network = &mut create_network(false, |_| {});
            network.is_blocked = is_direct;
            network.run_echoes(&[pair], millis(50), relayed_time, |_, _| {});
            network.get_extra_delay = |sent| millis(if is_direct(sent) { 600 } else { 0 });
            network.is_blocked = |sent| {
                sent.source.port() == 10_000 + SERVER as u16 && RELAYS.contains(&sent.destination)
            };
            network[SERVER].has_controller = false;
            let report = network.run_echoes(&[pair], millis(50), seconds(30), |network, _| {
                network[SERVER].streams.values_mut().for_each(|stream| stream.is_stalled = true);
            });
            println!("pair={pair:?} {report:?}");
            // The direct path needs 1.24 s for the probe, and again for the first echo.
            assert!(report.max_gap < MAX_GAP + 2 * millis(1240), "pair={pair:?} {report:?}");
        }
    }
}

/// The site holds the public gateway and `RELAY`.
fn is_at_site(address: SocketAddr) -> bool {
    address == RELAY || address.port() == 10_000 + GATEWAY as u16
}

#[test]
fn a_public_node_stays_reachable_when_its_site_stops_passing_udp() {
    for has_server_nat in [false, true] {
        for pause in [0, 5, 600] {
            let measure_gap = |phase| {
                let network = &mut create_network(false, |network| {
                    network[SERVER].nat = has_server_nat.then(|| Nat::new(Symmetric, 2));
                });
                network.echo_for(seconds(1) + seconds(2) * phase);
                network.run_for(seconds(pause));
                network.is_blocked = |sent| is_at_site(sent.source) != is_at_site(sent.destination);
                network.echo_for(seconds(15)).max_gap
            };
            let gap = (0..16).map(measure_gap).max().unwrap();
            println!("has_server_nat={has_server_nat} pause={pause} gap={gap:?}");
            assert!(gap < MAX_GAP, "has_server_nat={has_server_nat} pause={pause} gap={gap:?}");
        }
    }
}

/// Sends a datagram that has no reply every 50 ms, and returns the longest time without a delivery.
fn run_one_way_flow(
    network: &mut Network,
    (sender, receiver): (usize, usize),
    duration: Duration,
) -> Duration {
    let packet = build_udp((get_old_address(sender), 1), (get_old_address(receiver), 2), &[0; 400]);
    let started_at = network.now;
    network[receiver].inbox.clear();
    while network.now < started_at + duration {
        network.send(sender, &packet);
        network.run_for(millis(50));
    }
    let delivery_times = network[receiver].inbox.iter().map(|&(at, _)| at);
    let times = Vec::from_iter([started_at].into_iter().chain(delivery_times).chain([network.now]));
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

#[test]
fn a_one_way_flow_resumes_although_the_site_of_its_receiver_has_lost_udp() {
    for has_server_nat in [false, true] {
        for pause in [0, 1, 8, 25, 60].map(seconds) {
            let measure_gap = |phase| {
                let network = &mut create_network(false, |network| {
                    network[SERVER].nat = has_server_nat.then(|| Nat::new(Symmetric, 2));
                });
                network.set_rules(&[SERVER, GATEWAY], &[build_rule(SERVER, GATEWAY, UDP, None)]);
                run_one_way_flow(network, (SERVER, GATEWAY), seconds(1) + millis(330) * phase);
                network.run_for(pause);
                network.is_blocked = |sent| is_at_site(sent.source) != is_at_site(sent.destination);
                run_one_way_flow(network, (SERVER, GATEWAY), seconds(20))
            };
            let gap = (0..32).map(measure_gap).max().unwrap();
            assert!(gap < MAX_GAP, "has_server_nat={has_server_nat} pause={pause:?} gap={gap:?}");
        }
    }
}

#[test]
fn a_one_way_flow_survives_the_loss_of_udp_in_its_own_direction() {
    fn is_gateway(address: SocketAddr) -> bool {
        address.ip() == GATEWAY_PUBLIC_IP || address.port() == 10_000 + GATEWAY as u16
    }
    let faults: [fn(&Datagram) -> bool; 2] =
        [|sent| is_gateway(sent.destination), |sent| is_gateway(sent.source)];
    for (pair, is_blocked) in [(SERVER, GATEWAY), (GATEWAY, SERVER)].into_iter().zip(faults) {
        for (nat_count, configure) in
            [|_: &mut Network| {}, add_nat, add_two_nats].into_iter().enumerate()
        {
            for pause in [0, 1, 8, 25].map(seconds) {
                let measure_gap = |phase| {
                    let network = &mut create_network(phase % 2 == 0, configure);
                    network.set_rules(&[SERVER, GATEWAY], &[build_rule(pair.0, pair.1, UDP, None)]);
                    run_one_way_flow(network, pair, seconds(1) + millis(130) * phase);
                    network.run_for(pause);
                    network.is_blocked = is_blocked;
                    run_one_way_flow(network, pair, seconds(10))
                };
                let gap = (0..16).map(measure_gap).max().unwrap();
                let case = format!("pair={pair:?} nat_count={nat_count} pause={pause:?}");
                assert!(gap < MAX_GAP, "{case} gap={gap:?}");
            }
        }
    }
}

#[test]
fn a_sender_notices_a_loss_of_udp_that_follows_its_periodic_test() {
    const BINDING_TYPE: u8 = 0x82;
    let network = &mut create_network(false, |_| {});
    let has_binding = |network: &mut Network| {
        let datagrams = network.capture_datagrams(|network| network.run_for(millis(100)));
        let gateway = network[GATEWAY].socket_address;
        datagrams.iter().any(|it| it.bytes[0] == BINDING_TYPE && it.destination == gateway)
    };
    assert!((0..310).any(|_| has_binding(network)));
    network.run_for(millis(100));
    block_udp(network);
    let report = network.run_echoes(&[(GATEWAY, SERVER)], millis(20), seconds(10), |_, _| {});
    assert!(report.max_gap < MAX_GAP, "{report:?}");
}

/// The fallback changes the gateway's endpoints during the handshake.
#[test]
fn a_new_tunnel_leaves_a_site_with_nat_and_without_udp_in_time() {
    let measure_gap = |phase| {
        let network = &mut create_network(false, |network| {
            add_nat(network);
            network[GATEWAY].local_relay = Some(RELAY);
        });
        network.run_for(seconds(600) + millis(1330) * phase);
        network.is_blocked = |sent| {
            sent.source.ip() == GATEWAY_PUBLIC_IP
                || is_at_site(sent.source) != is_at_site(sent.destination)
        };
        network.run_echoes(&[(GATEWAY, SERVER)], millis(20), seconds(10), |_, _| {}).max_gap
    };
    let gap = (0..24).map(measure_gap).max().unwrap();
    assert!(gap < MAX_GAP, "gap={gap:?}");
}

#[test]
fn a_new_tunnel_reaches_a_site_without_udp_in_time() {
    for pair in [(SERVER, GATEWAY), (GATEWAY, SERVER)] {
        // The links to the other relays expire in the longer pause.
        for pause in [0, 600].map(seconds) {
            let network = &mut create_network(false, |_| {});
            network.run_for(pause);
            network.is_blocked = |sent| is_at_site(sent.source) != is_at_site(sent.destination);
            let gap = network.run_echoes(&[pair], millis(20), seconds(10), |_, _| {}).max_gap;
            assert!(gap < MAX_GAP, "pair={pair:?} pause={pause:?} gap={gap:?}");
        }
    }
}

#[test]
fn an_inbound_flow_over_tls_survives_a_smaller_mtu_in_time() {
    let measure_gap = |phase| {
        let network = &mut create_network(true, |network| {
            block_udp(network);
            network.delay = millis(75);
        });
        network.set_rules(&[SERVER, GATEWAY], &[build_rule(SERVER, GATEWAY, UDP, None)]);
        run_one_way_flow(network, (SERVER, GATEWAY), seconds(2) + millis(130) * phase);
        network[GATEWAY].streams.values_mut().for_each(|stream| stream.max_frame_size = 400);
        run_one_way_flow(network, (SERVER, GATEWAY), seconds(10))
    };
    let gap = (0..8).map(measure_gap).max().unwrap();
    println!("gap={gap:?}");
    assert!(gap < seconds(4), "no replacement: gap={gap:?}");
    assert!(gap < MAX_GAP, "the replacement exceeds the limit: gap={gap:?}");
}

#[test]
fn a_distant_node_is_reachable_in_time_after_it_loses_udp() {
    let network = &mut create_network(false, |network| network.delay = millis(75));
    block_udp(network);
    let gap = network.echo_for(seconds(10)).max_gap;
    assert!(gap < seconds(4), "no fallback: gap={gap:?}");
    assert!(gap < MAX_GAP, "the fallback exceeds the limit: gap={gap:?}");
}

#[test]
fn a_distant_node_falls_back_in_time_whatever_its_role() {
    let mut gaps = Vec::new();
    for (has_nat, is_metered) in [(false, false), (false, true), (true, false), (true, true)] {
        for pair in [(SERVER, GATEWAY), (GATEWAY, SERVER)] {
            for is_active in [false, true] {
                let measure_gap = |phase| {
                    let network = &mut create_network(is_metered, |network| {
                        network.delay = millis(75);
                        network[GATEWAY].nat = has_nat.then(|| Nat::new(Symmetric, 1));
                    });
                    let duration = seconds(3) + millis(330) * phase;
                    match is_active {
                        true => _ = network.run_echoes(&[pair], millis(20), duration, |_, _| {}),
                        false => network.run_for(duration),
                    }
                    block_udp(network);
                    network.run_echoes(&[pair], millis(20), seconds(6), |_, _| {}).max_gap
                };
                let gap = (0..4).map(measure_gap).max().unwrap();
                println!(
                    "has_nat={has_nat} is_metered={is_metered} pair={pair:?} is_active={is_active} gap={gap:?}"
                );
                gaps.push(gap);
            }
        }
    }
    assert!(gaps.iter().all(|&gap| gap < MAX_GAP), "gaps={gaps:?}");
}

#[test]
fn forged_reports_of_a_keepalive_cause_one_initiation_in_a_round() {
    let network = &mut create_network(false, |network| network[GATEWAY].is_reachable = false);
    network.run_echoes(&[(SERVER, GATEWAY)], millis(100), seconds(2), |_, _| {});
    let (server, report) =
        (network[SERVER].socket_address, [0x85, 0, 0, 0, GATEWAY as u8, 0, 0, 0]);
    let datagrams = network.capture_datagrams(|network| {
        (0..100).for_each(|_| network.inject(RELAYS[1], server, &report));
        network.run_for(network.delay);
    });
    assert_eq!(datagrams.iter().filter(|it| it.bytes.len() == 32 + 148).count(), 1);
}

#[test]
fn each_flow_has_its_own_queue_at_the_node_and_at_the_relay() {
    let network = &mut create_network(false, block_udp);
    network.echo_for(seconds(1));
    let server = (get_old_address(SERVER), ECHO_PORT);
    let mut list_flows = |port| {
        network.stream_flows.clear();
        network.send(GATEWAY, &build_udp((get_old_address(GATEWAY), port), server, &[0; 300]));
        network.run_for(millis(100));
        let large = network.stream_flows.iter().filter(|&&(size, _)| size > 300);
        Vec::from_iter(large.map(|&(_, flow)| flow))
    };
    let (first, second, first_again) = (list_flows(1), list_flows(2), list_flows(1));
    assert_eq!((first.len(), &first), (2, &first_again));
    assert!(first.iter().all(|flow| !second.contains(flow)), "first={first:?} second={second:?}");
}

/// Linux retransmits at these intervals, in milliseconds, if the round trip is short.
const RETRANSMISSION_INTERVALS: [u64; 6] = [210, 210, 420, 840, 1680, 500];
const REPLY_FAULTS: [fn(&Datagram) -> bool; 2] = [
    |sent| sent.destination.ip() == GATEWAY_PUBLIC_IP || sent.destination.port() == 10_001,
    |sent| sent.source.ip() == SERVER_PUBLIC_IP || sent.source.port() == 10_000,
];

fn create_network_with_nat(nat_index: Option<usize>) -> Network {
    create_network(false, |network| {
        nat_index.inspect(|&it| network[it].nat = Some(Nat::new(Symmetric, 2 - it as u8)));
    })
}

#[test]
fn a_retransmitted_request_is_answered_in_time_when_only_the_replies_lose_udp() {
    let mut gaps = Vec::new();
    for is_blocked in REPLY_FAULTS {
        for nat_index in [None, Some(GATEWAY), Some(SERVER)] {
            let measure_gap = |phase| {
                let network = &mut create_network_with_nat(nat_index);
                let server = (get_old_address(SERVER), ECHO_PORT);
                let request = build_udp((get_old_address(GATEWAY), 1), server, b"request");
                for _ in 0..30 + 3 * phase {
                    network.send(GATEWAY, &request);
                    network.run_for(millis(101) + 2 * network.delay);
                }
                network[GATEWAY].inbox.clear();
                network.is_blocked = is_blocked;
                let started_at = network.now;
                for interval in RETRANSMISSION_INTERVALS {
                    network.send(GATEWAY, &request);
                    network.run_for(millis(interval));
                }
                network[GATEWAY].inbox[0].0 - started_at
            };
            gaps.push((0..8).map(measure_gap).max().unwrap());
        }
    }
    assert!(gaps.iter().all(|&gap| gap < MAX_GAP), "a reply exceeds the limit: gaps={gaps:?}");
}

/// TCP answers a repeated request only with an acknowledgement, and retransmits the reply on its own timer.
#[test]
fn a_retransmitted_reply_arrives_in_time_when_only_the_replies_lose_udp() {
    let (gateway, server) = ((get_old_address(GATEWAY), 40_000), (get_old_address(SERVER), 2));
    let (request, reply) = (build_udp(gateway, server, b"get"), build_udp(server, gateway, b"ok"));
    let measure_gap = |is_blocked, nat_index, phase: u32| {
        let network = &mut create_network_with_nat(nat_index);
        network.set_rules(&[SERVER, GATEWAY], &[build_rule(GATEWAY, SERVER, UDP, None)]);
        let run_exchange = |network: &mut Network, interval| {
            network.send(GATEWAY, &request);
            network.run_for(network.delay / 2);
            network.send(SERVER, &reply);
            network.run_for(millis(interval) - network.delay / 2);
        };
        (0..30 + 3 * phase).for_each(|_| run_exchange(network, 141));
        network[GATEWAY].inbox.clear();
        network.is_blocked = is_blocked;
        let started_at = network.now;
        RETRANSMISSION_INTERVALS.into_iter().for_each(|it| run_exchange(network, it));
        network[GATEWAY].inbox.first().map_or(network.now, |it| it.0) - started_at
    };
    let mut gaps = Vec::new();
    for is_blocked in REPLY_FAULTS {
        for nat_index in [None, Some(GATEWAY), Some(SERVER)] {
            gaps.push((0..8).map(|it| measure_gap(is_blocked, nat_index, it)).max().unwrap());
        }
    }
    assert!(gaps.iter().all(|&gap| gap < MAX_GAP), "a reply exceeds the limit: gaps={gaps:?}");
}

/// A known issue: no message reaches the node before its next keepalive.
#[test]
#[should_panic(expected = "the gap exceeds the limit")]
fn an_idle_metered_node_is_reachable_in_time_after_it_loses_its_mappings() {
    let measure_gap = |phase| {
        let network = &mut create_network(true, block_udp);
        network.run_for(seconds(3) * phase);
        stall_streams(network);
        network.echo_for(seconds(20)).max_gap
    };
    let gap = (0..4).map(measure_gap).max().unwrap();
    assert!(gap < MAX_GAP, "the gap exceeds the limit: gap={gap:?}");
}

/// A known issue: the node has no mapping at the third relay, and no controller can prompt it.
#[test]
#[should_panic(expected = "the gap exceeds the limit")]
fn an_idle_node_is_reachable_in_time_after_it_loses_both_of_its_relays() {
    let measure_gap = |standby| {
        let network = &mut create_network(true, add_nat);
        network[GATEWAY].has_controller = false;
        network.relays.retain(|&relay, _| relay != RELAY && relay != standby);
        network.echo_for(seconds(10)).max_gap
    };
    let gap = measure_gap(RELAYS[1]).max(measure_gap(RELAYS[2]));
    assert!(gap < MAX_GAP, "the gap exceeds the limit: gap={gap:?}");
}

/// A known issue: each lost message of a handshake costs a retry interval. The delay and the loss are
/// those between two poor cellular links.
#[test]
#[should_panic(expected = "the gap exceeds the limit")]
fn a_first_contact_over_a_lossy_link_is_in_time() {
    let measure_gap = |phase| {
        let network = &mut create_network(true, |network| {
            add_nat(network);
            (network.delay, network.loss_rate) = (millis(270), 0.06);
        });
        network.run_for(seconds(13) * phase);
        network.echo_for(seconds(10)).max_gap
    };
    let gap = (0..200).map(measure_gap).max().unwrap();
    assert!(gap < MAX_GAP, "the gap exceeds the limit: gap={gap:?}");
}
