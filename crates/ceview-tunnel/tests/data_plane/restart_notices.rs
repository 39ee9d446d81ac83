//! What a restarted node and its peers tell each other: probes of dead connections, and tickets.

use ceview_model::{TCP, UDP};
use ceview_tunnel::{DropReason, RefusalReason};

use crate::filter::{
    BOTH, assert_passes, build_client_segment, build_server_segment, create_network, get_client,
    get_server, open_connection,
};
use crate::initiators::{declare_socket, does_pass, reconnect};
use crate::support::packets::{build_tcp, build_udp, parse_reset};
use crate::support::{Network, build_rule, seconds};

fn has_reset(network: &mut Network, index: usize) -> bool {
    network[index].take_packets().iter().any(|packet| parse_reset(packet).is_some())
}

#[test]
fn an_idle_connection_is_probed_after_its_peers_restart() {
    for case in 0..8 {
        let (restarted, has_records, has_socket) = (case & 1, case & 2 != 0, case & 4 != 0);
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        network.run_for(seconds(600));
        if has_socket {
            declare_socket(&mut network, restarted, [get_client(), get_server()]);
        }
        [Network::restart_without_flows, Network::restart][usize::from(has_records)](
            &mut network,
            restarted,
        );
        reconnect(&mut network, restarted);
        network.run_for(seconds(2));
        assert!(!has_socket || !network[restarted].inbox.is_empty(), "case={case}");
        assert_eq!(has_reset(&mut network, 1 - restarted), !has_socket, "case={case}");
    }
}

#[test]
fn dead_connection_is_reset_although_its_peer_was_unreachable_at_the_restart() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network[0].is_reachable = false;
    network.restart(1);
    reconnect(&mut network, 1);
    network.run_for(seconds(3600));
    network[0].is_reachable = true;
    network.run_for(seconds(610));
    assert!(has_reset(&mut network, 0));
}

#[test]
fn dead_connection_is_reset_on_a_lossy_link() {
    for seed in 0..20 {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        (network.loss_rate, network.rng) = (0.2, rand::SeedableRng::seed_from_u64(seed));
        network.restart(1);
        reconnect(&mut network, 1);
        network.run_for(seconds(600));
        assert!(has_reset(&mut network, 0), "seed={seed}");
    }
}

#[test]
fn restart_without_connections_leaves_no_traffic_behind() {
    for is_reachable in [true, false] {
        let mut network = create_network(&[]);
        network[0].is_reachable = is_reachable;
        network.restart(1);
        reconnect(&mut network, 1);
        network.run_for(seconds(15));
        assert_eq!(network.capture_datagrams(|it| it.run_for(seconds(3600))), []);
        assert_eq!(network[0].get_drop_count(DropReason::MalformedPacket), 0);
    }
}

/// Node 1 answers with the reset of a kernel or firewall, which is final only if its socket is gone.
#[test]
fn keepalive_with_stored_numbers_ends_only_a_connection_that_the_peer_lacks() {
    for has_socket in [true, false] {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        network.run_for(seconds(1));
        if !has_socket {
            network.restart_without_flows(1);
        }
        declare_socket(&mut network, 0, [get_client(), get_server()]);
        network.restart(0);
        reconnect(&mut network, 0);
        network[1].inbox.clear();
        network.run_for(seconds(1));
        assert!(!network[1].inbox.is_empty(), "node 0 has sent no keepalive");
        network.send(1, &build_tcp(get_server(), get_client(), "R", 501, None));
        network.run_for(seconds(10));
        let expected = Vec::from_iter((!has_socket).then_some(RefusalReason::ConnectionGone));
        assert_eq!(network[0].take_refusals(), expected);
        assert_eq!(has_reset(&mut network, 0), !has_socket);
    }
}

/// A standby gateway has no record of its device's connections.
#[test]
fn device_on_another_gateway_learns_each_initiator_from_its_peer() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    let segments = [build_client_segment(), build_server_segment()];
    for case in 0..16 {
        let [device, first_sender, kept_rule] = [case & 1, case >> 1 & 1, case >> 2 & 1];
        let mut network = create_network(&rules[..1 + (case >> 3)]);
        open_connection(&mut network);
        take_over_devices(&mut network, &[device]);
        let needs_confirmation = first_sender != device && device == 0;
        let has_passed = does_pass(&mut network, first_sender, &segments[first_sender]);
        assert_eq!(has_passed, !needs_confirmation, "case={case}");
        if needs_confirmation {
            // The peer's word does not let its own segments pass. The device answers the probes.
            assert!(!does_pass(&mut network, 1, &segments[1]), "case={case}");
            assert_eq!(network.transfer(1, 0, &segments[1]).len(), 2, "case={case}");
            assert_passes(&mut network, 0, &segments[0]);
            assert!(network[0].take_packets().contains(&segments[1]), "case={case}");
        }
        assert!(!has_reset(&mut network, 0) && !has_reset(&mut network, 1), "case={case}");
        for sender in [first_sender, 1 - first_sender] {
            assert!(does_pass(&mut network, sender, &segments[sender]), "case={case}");
        }
        network.set_rules(&[device], &rules[kept_rule..=kept_rule]);
        assert_eq!(
            does_pass(&mut network, device, &segments[device]),
            kept_rule == 0,
            "case={case}"
        );
    }
}

/// Restarts `devices` as on a standby gateway.
pub fn take_over_devices(network: &mut Network, devices: &[usize]) {
    for &device in devices {
        network.restart_without_flows(device);
        network[device].data_plane.expect_unlisted_connections();
    }
    devices.iter().for_each(|&device| reconnect(network, device));
}

/// The peer is another device that has moved, or runs release 0.4.0.
#[test]
fn connection_whose_initiator_neither_end_can_tell_is_reset_after_a_takeover() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    let segments = [build_client_segment(), build_server_segment()];
    for devices in [BOTH, &[0], &[1]] {
        for sender in [0, 1] {
            let label = format!("devices={devices:?} sender={sender}");
            let mut network = create_network(&rules);
            open_connection(&mut network);
            if let &[device] = devices {
                for peer in network[device].view.peers.values_mut() {
                    std::sync::Arc::make_mut(&mut peer.endpoints).capabilities = Default::default();
                }
            }
            take_over_devices(&mut network, devices);
            BOTH.iter().for_each(|&index| network[index].inbox.clear());
            network.send(sender, &segments[sender]);
            network.run_for(seconds(1));
            for &device in devices {
                let probes = network[device].inbox.iter().filter(|it| parse_reset(&it.1).is_none());
                assert_eq!(probes.count(), 2, "{label}");
            }
            assert!(has_reset(&mut network, sender), "{label}");
            for index in [sender, 1 - sender] {
                network[index].inbox.clear();
                assert!(!does_pass(&mut network, index, &segments[index]), "{label}");
                assert!(has_reset(&mut network, index), "index={index} {label}");
            }
            open_connection(&mut network);
        }
    }
}

#[test]
fn subscription_under_a_one_way_rule_continues_after_a_takeover_until_its_expiry_or_removal() {
    for (device, delay, is_removed, expected) in
        [(0, 1, false, true), (1, 1, false, true), (0, 400, false, false), (0, 1, true, false)]
    {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        let reply = build_udp(get_server(), get_client(), b"stream");
        assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
        assert_passes(&mut network, 1, &reply);
        let (node, exported_at) = (&network[device], network.now);
        let flows =
            node.data_plane.export_mirrored_flows(&node.view, &Default::default(), exported_at);
        for _ in 0..delay {
            network.run_for(seconds(1));
            assert_passes(&mut network, 1, &reply);
        }
        if is_removed {
            network[device].view.rules = Default::default();
        }
        take_over_devices(&mut network, &[device]);
        network.call(device, |plane, context| plane.import_udp_flows(context, &flows, exported_at));
        let label = format!("device={device} delay={delay} is_removed={is_removed}");
        assert_eq!(does_pass(&mut network, 1, &reply), expected, "{label}");
    }
}

/// Makes the writes of the node `index` fail from now on.
fn fail_disk(network: &mut Network, index: usize) {
    network.write_flows(index);
    network[index].flow_file.clear();
    network.call(index, |data_plane, context| data_plane.set_flows_stored(context, false));
}

#[test]
fn unrecorded_subscription_continues_after_a_restart() {
    let request = build_udp(get_client(), get_server(), b"subscribe");
    let reply = build_udp(get_server(), get_client(), b"stream");
    for case in 0..8 {
        let (restarted, fails_first, is_long) = (case & 1, case & 2 != 0, case & 4 != 0);
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        network.run_for(seconds(400));
        if fails_first {
            fail_disk(&mut network, restarted);
        }
        assert_passes(&mut network, 0, &request);
        fail_disk(&mut network, restarted);
        for _ in 0..if is_long { 20 } else { 1 } {
            assert_passes(&mut network, 1, &reply);
            network.run_for(seconds(50));
        }
        for _ in 0..2 {
            network.run_for(seconds(1));
            network.restart_after_crash(restarted);
            reconnect(&mut network, restarted);
            assert!(does_pass(&mut network, 1, &reply), "case={case}");
        }
    }
}

#[test]
fn ticket_counts_only_for_its_issuer_in_its_boot_until_its_expiry() {
    type Edit = fn(&mut Network);
    let edits: [(Edit, bool); 4] = [
        (|_| {}, true),
        (|it| it[0].boot_id += 1, false),
        (|it| it[0].clock_offset += seconds(181), false),
        (|it| it[0].view.head.epoch += 1, false),
    ];
    for (index, (edit, expected)) in edits.into_iter().enumerate() {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        fail_disk(&mut network, 0);
        assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
        edit(&mut network);
        network.restart_after_crash(0);
        reconnect(&mut network, 0);
        let reply = build_udp(get_server(), get_client(), b"stream");
        assert_eq!(does_pass(&mut network, 1, &reply), expected, "index={index}");
    }
}

#[test]
fn ticket_corrects_the_initiator_of_a_connection_whose_listener_has_closed() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    for kept_source in [0, 1] {
        let mut network = create_network(&rules);
        fail_disk(&mut network, 1);
        open_connection(&mut network);
        declare_socket(&mut network, 1, [get_client(), get_server()]);
        network.restart_after_crash(1);
        reconnect(&mut network, 1);
        network.set_rules(&[1], &rules[kept_source..=kept_source]);
        assert_eq!(does_pass(&mut network, 0, &build_client_segment()), kept_source == 0);
    }
}

#[test]
fn node_with_a_working_disk_sends_no_tickets() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    for &index in BOTH {
        fail_disk(&mut network, index);
        network.call(index, |data_plane, context| data_plane.set_flows_stored(context, true));
    }
    network.run_for(seconds(5));
    let request = build_udp(get_client(), get_server(), b"request");
    assert_eq!(network.capture_datagrams(|it| assert_passes(it, 0, &request)).len(), 1);
}

/// A known issue: a flow's record is written after its first packet.
#[test]
#[should_panic(expected = "the stream has stopped")]
fn subscription_continues_after_a_crash_before_its_record_is_written() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let reply = build_udp(get_server(), get_client(), b"stream");
    network.write_flows(0);
    let flow_file = network[0].flow_file.clone();
    assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
    assert_passes(&mut network, 1, &reply);
    network[0].flow_file = flow_file;
    network.restart_after_crash(0);
    reconnect(&mut network, 0);
    network.run_for(seconds(2));
    assert!(does_pass(&mut network, 1, &reply), "the stream has stopped");
}
