//! A flow keeps its initiator across restarts, and a packet without a flow opens a new one (R7).

use std::net::SocketAddrV4;

use ceview_model::{TCP, UDP};
use ceview_tunnel::{HostConnections, StoredFlows};

use crate::filter::{
    BOTH, assert_blocked_at_both_ends, assert_passes, build_client_segment, build_server_segment,
    create_network, get_client, get_server, open_connection,
};
use crate::support::packets::{Socket, build_tcp, build_udp, parse_reset};
use crate::support::{Network, build_rule, millis, seconds};

/// Makes the kernel of node `index` report the connection between `ends`, client first, at a restart.
pub fn declare_socket(network: &mut Network, index: usize, ends: [Socket; 2]) {
    let [local, remote] = [index, 1 - index].map(|it| SocketAddrV4::new(ends[it].0, ends[it].1));
    network[index].host_connections =
        Some(HostConnections { connections: [((local, remote), None)].into() });
}

/// Replaces the session that the peer still has with the restarted node `index`.
pub fn reconnect(network: &mut Network, index: usize) {
    network.call(index, |data_plane, context| data_plane.reconnect_peers(context.view));
    network.run_for(millis(100));
}

pub fn does_pass(network: &mut Network, sender: usize, packet: &Vec<u8>) -> bool {
    network.transfer(sender, 1 - sender, packet).contains(packet)
}

/// Opens a UDP flow from node 0 after `prepare`, and then keeps only the rule for flows from
/// `kept_source`. Returns whether a request and a reply then pass.
fn narrow_datagram_flow(
    [client_port, server_port]: [u16; 2],
    kept_source: usize,
    prepare: impl FnOnce(&mut Network),
) -> [bool; 2] {
    let rules = [build_rule(0, 1, UDP, None), build_rule(1, 0, UDP, None)];
    let (client, server) = ((get_client().0, client_port), (get_server().0, server_port));
    let packets = [build_udp(client, server, b"request"), build_udp(server, client, b"reply")];
    let exchange_packets = |network: &mut Network| {
        [0, 1].map(|sender| {
            network.transfer(sender, 1 - sender, &packets[sender]).contains(&packets[sender])
        })
    };
    let mut network = create_network(&rules);
    prepare(&mut network);
    assert_eq!(exchange_packets(&mut network), [true; 2]);
    network.set_rules(BOTH, &rules[kept_source..=kept_source]);
    exchange_packets(&mut network);
    exchange_packets(&mut network)
}

/// Returns whether a reply to `client_port` passes after `idle_s` of silence and a restart of both nodes.
fn does_reply_pass_after_restart(client_port: u16, idle_s: u64) -> bool {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let client = (get_client().0, client_port);
    // An earlier flow determines when the table is swept.
    assert_passes(&mut network, 0, &build_udp((client.0, 50_000), get_server(), b"other"));
    network.run_for(seconds(10));
    assert_passes(&mut network, 0, &build_udp(client, get_server(), b"subscribe"));
    network.run_for(seconds(idle_s));
    BOTH.iter().for_each(|&index| network.restart(index));
    network.run_for(seconds(5));
    let reply = build_udp(get_server(), client, b"stream");
    network.transfer(1, 0, &reply).contains(&reply)
}

#[test]
fn replies_under_a_one_way_rule_continue_after_a_short_restart() {
    let request = build_udp(get_client(), get_server(), b"subscribe");
    let reply = build_udp(get_server(), get_client(), b"stream");
    for restarted in [&[0][..], &[1], BOTH] {
        // The seconds before and during the stop, and whether the rule stays.
        for (case, expected) in [
            ((0, 5, true), true),
            ((0, 5, false), false),
            ((250, 5, true), false),
            ((0, 250, true), false),
        ] {
            let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
            assert_passes(&mut network, 0, &request);
            network.run_for(seconds(case.0));
            for &index in restarted {
                network.restart_after_stop(index, seconds(case.1));
                network.call(index, |data_plane, context| data_plane.reconnect_peers(context.view));
            }
            if !case.2 {
                network.set_rules(BOTH, &[]);
            }
            network.run_for(seconds(5));
            let has_reply = network.transfer(1, 0, &reply).contains(&reply);
            assert_eq!(has_reply, expected, "restarted={restarted:?} case={case:?}");
        }
    }
}

#[test]
fn datagram_flow_keeps_its_direction_whatever_its_ports_and_whichever_end_resumes_it() {
    for ports in [[5060, 47_808], [5060, 7000], [40_000, 50_000]] {
        for (kept_source, expected) in [(0, [true, true]), (1, [false, true])] {
            for restarted in [&[0][..], &[1], BOTH] {
                let resume_at_server = |network: &mut Network| {
                    let (client, server) = ((get_client().0, ports[0]), (get_server().0, ports[1]));
                    assert_passes(network, 0, &build_udp(client, server, b"request"));
                    network.run_for(seconds(170));
                    // The second start has only what the first one stored again.
                    restarted.repeat(2).into_iter().for_each(|index| network.restart(index));
                    network.run_for(seconds(5));
                    assert_passes(network, 1, &build_udp(server, client, b"reply"));
                };
                let actual = narrow_datagram_flow(ports, kept_source, resume_at_server);
                assert_eq!(actual, expected, "ports={ports:?} restarted={restarted:?}");
            }
        }
    }
}

#[test]
fn datagram_flow_follows_its_first_sender_after_a_reverse_flow_on_its_ports_has_expired() {
    // Each case lists its pauses in seconds, with a restart of both nodes between them.
    let schedules = [&[185][..], &[400], &[250, 0], &[0, 185], &[0, 185, 0]];
    for ports in [[5070, 5060], [47_808, 5060], [5060, 47_808], [40_000, 50_000]] {
        for (kept_source, expected) in [(0, [true, true]), (1, [false, true])] {
            for pauses in schedules {
                let run_reverse_flow = |network: &mut Network| {
                    let ends = [(get_server().0, ports[1]), (get_client().0, ports[0])];
                    assert_passes(network, 1, &build_udp(ends[0], ends[1], b"earlier flow"));
                    for (index, &pause) in pauses.iter().enumerate() {
                        BOTH.iter().filter(|_| index > 0).for_each(|&it| network.restart(it));
                        network.run_for(seconds(pause));
                    }
                };
                let actual = narrow_datagram_flow(ports, kept_source, run_reverse_flow);
                assert_eq!(actual, expected, "ports={ports:?} pauses={pauses:?}");
            }
        }
    }
}

#[test]
fn flow_that_expired_before_its_rule_blocks_no_reply_after_a_restart() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let datagram = build_udp(get_client(), get_server(), b"request, and later a reply");
    assert_passes(&mut network, 0, &datagram);
    network.run_for(seconds(250));
    network.set_rules(BOTH, &[build_rule(1, 0, UDP, None)]);
    network.restart(0);
    assert_passes(&mut network, 1, &build_udp(get_server(), get_client(), b"request"));
    assert_passes(&mut network, 0, &datagram);
}

#[test]
fn second_start_does_not_shorten_the_pause_of_a_flow() {
    for (stop_duration, is_reply_expected) in [(seconds(3600), true), (seconds(10), false)] {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        let datagram = build_udp(get_client(), get_server(), b"request, and later a reply");
        assert_passes(&mut network, 0, &datagram);
        for &index in BOTH {
            network.restart_after_stop(index, stop_duration);
            network.restart(index);
        }
        network.set_rules(BOTH, &[build_rule(1, 0, UDP, None)]);
        network.transfer(1, 0, &build_udp(get_server(), get_client(), b"request"));
        let has_reply = network.transfer(0, 1, &datagram).contains(&datagram);
        assert_eq!(has_reply, is_reply_expected, "stop_duration={stop_duration:?}");
    }
}

#[test]
fn revoked_datagram_flow_stays_revoked_after_restarts_until_it_pauses() {
    let rules = [build_rule(0, 1, UDP, Some(22)), build_rule(1, 0, UDP, None)];
    let request = build_udp(get_client(), get_server(), b"request");
    let reply = build_udp(get_server(), get_client(), b"reply");
    let mut network = create_network(&rules);
    assert_passes(&mut network, 0, &request);
    network.set_rules(BOTH, &rules[1..]);
    for _ in 0..2 {
        BOTH.iter().for_each(|&index| network.restart(index));
        network[0].inbox.clear();
        assert_passes(&mut network, 1, &reply);
        assert_blocked_at_both_ends(&mut network, 0, &request);
    }
    network.run_for(seconds(400));
    network[0].inbox.clear();
    assert_passes(&mut network, 1, &reply);
    assert_passes(&mut network, 0, &request);
}

#[test]
fn datagram_flow_from_a_low_port_follows_the_rule_of_its_first_sender() {
    for (kept_source, expected) in [(0, [true, true]), (1, [false, true])] {
        for uptime in [0, 185] {
            let prepare = |network: &mut Network| network.run_for(seconds(uptime));
            let actual = narrow_datagram_flow([5060, 47_808], kept_source, prepare);
            assert_eq!(actual, expected, "kept_source={kept_source} uptime={uptime}");
        }
        let serve_other_client = |network: &mut Network| {
            let request = build_udp((get_server().0, 40_000), (get_client().0, 5060), b"request");
            assert_passes(network, 1, &request);
            network.run_for(seconds(400));
        };
        assert_eq!(narrow_datagram_flow([5060, 47_808], kept_source, serve_other_client), expected);
    }
}

/// The remaining rule alone passes the same packets, so no filter can take the answer for a request.
#[test]
fn symmetric_peer_keeps_its_answers_when_only_its_own_rule_remains() {
    let [has_answer, has_query] = narrow_datagram_flow([123, 123], 1, |_| {});
    assert!(has_query && has_answer);
}

#[test]
fn datagram_flow_from_a_low_port_ends_with_its_rule_after_both_nodes_restart() {
    let restart_both =
        |network: &mut Network| BOTH.iter().for_each(|&index| network.restart(index));
    let [has_request, _] = narrow_datagram_flow([5060, 47_808], 1, restart_both);
    assert!(!has_request, "a request passes without its rule");
}

#[test]
fn datagram_flow_from_a_low_port_keeps_its_replies_after_a_restart() {
    let [has_request, has_reply] =
        narrow_datagram_flow([5060, 47_808], 0, |network| network.restart(0));
    assert!(has_request);
    assert!(has_reply, "the reply to an allowed request is blocked");
}

#[test]
fn recently_expired_flow_stays_closed_after_a_restart() {
    for (idle_s, expected) in [(170, true), (176, false), (200, false), (250, false)] {
        assert_eq!(does_reply_pass_after_restart(40_000, idle_s), expected, "idle_s={idle_s}");
    }
}

/// An assumption of `docs/guarantees.md`: the remaining rule alone passes the same packets.
#[test]
fn denied_direction_between_equal_ports_passes_only_as_replies() {
    let (client, server) = ((get_client().0, 123), (get_server().0, 123));
    let mut network = create_network(&[build_rule(0, 1, UDP, None), build_rule(1, 0, UDP, None)]);
    let denied = build_udp(client, server, b"request");
    assert_passes(&mut network, 0, &denied);
    network.set_rules(BOTH, &[build_rule(1, 0, UDP, None)]);
    assert!(!does_pass(&mut network, 0, &denied));
    assert_passes(&mut network, 1, &build_udp(server, client, b"request"));
    assert!(does_pass(&mut network, 0, &denied));
    network.run_for(seconds(300));
    assert!(!does_pass(&mut network, 0, &denied));
}

#[test]
fn subscription_continues_between_equal_ports() {
    assert!(does_reply_pass_after_restart(get_server().1, 0));
}

#[test]
fn unrecorded_datagram_flow_follows_the_rule_of_its_first_sender() {
    for ports in [[5060, 47_808], [47_808, 5060]] {
        for (kept_source, expected) in [(0, [true, true]), (1, [false, true])] {
            let lose_records =
                |it: &mut Network| BOTH.iter().for_each(|&index| it.restart_without_flows(index));
            let actual = narrow_datagram_flow(ports, kept_source, lose_records);
            assert_eq!(actual, expected, "ports={ports:?}");
        }
    }
}

#[test]
fn steady_stream_survives_a_crash_of_both_ends_with_one_record_a_minute() {
    for duration_s in [0, 50, 170, 600] {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        let reply = build_udp(get_server(), get_client(), b"stream");
        BOTH.iter().for_each(|&index| _ = network.write_flows(index));
        assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
        let mut write_count = 0;
        for _ in 0..=duration_s / 10 {
            assert_passes(&mut network, 1, &reply);
            network.write_flows(0);
            write_count += usize::from(network.write_flows(1) > 0);
            network.run_for(millis(9900));
        }
        assert!(write_count <= 1 + duration_s / 60, "write_count={write_count}");
        BOTH.iter().for_each(|&index| network.restart_after_crash(index));
        network.run_for(seconds(100));
        assert!(does_pass(&mut network, 1, &reply), "duration_s={duration_s}");
    }
}

#[test]
fn crash_reopens_no_expired_flow() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
    BOTH.iter().for_each(|&index| _ = network.write_flows(index));
    network.run_for(seconds(179));
    BOTH.iter().for_each(|&index| network.restart_after_crash(index));
    network.run_for(seconds(1));
    assert!(!does_pass(&mut network, 1, &build_udp(get_server(), get_client(), b"stream")));
}

#[test]
fn revoked_flow_stays_without_replies_after_a_crash() {
    let rules = [build_rule(0, 1, UDP, Some(22)), build_rule(1, 0, UDP, None)];
    let request = build_udp(get_client(), get_server(), b"request");
    let reply = build_udp(get_server(), get_client(), b"reply");
    let mut network = create_network(&rules);
    BOTH.iter().for_each(|&index| _ = network.write_flows(index));
    assert_passes(&mut network, 0, &request);
    network.set_rules(BOTH, &rules[1..]);
    for _ in 0..3 {
        network[0].inbox.clear();
        network.run_for(seconds(100));
        assert_passes(&mut network, 1, &reply);
        assert_blocked_at_both_ends(&mut network, 0, &request);
        BOTH.iter().for_each(|&index| _ = network.write_flows(index));
        BOTH.iter().for_each(|&index| network.restart_after_crash(index));
    }
}

#[test]
fn stored_flows_of_another_boot_epoch_or_format_are_ignored() {
    type Edit = fn(&mut Network);
    let edits: [(Edit, bool); 5] = [
        (|_| {}, true),
        (|it| it[1].flow_file.extend([0, 0, 17]), true),
        (|it| it[1].boot_id += 1, false),
        (|it| it[1].view.head.epoch += 1, false),
        (|it| it[1].flow_file[0] += 1, false),
    ];
    for (index, (edit, expected)) in edits.into_iter().enumerate() {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
        network.write_flows(1);
        edit(&mut network);
        network.restart_after_crash(1);
        let reply = build_udp(get_server(), get_client(), b"stream");
        assert_eq!(does_pass(&mut network, 1, &reply), expected, "index={index}");
    }
}

#[test]
fn damaged_table_restores_no_more_than_the_rules_allow() {
    let mut network =
        create_network(&[build_rule(0, 1, UDP, Some(22)), build_rule(0, 1, TCP, None)]);
    open_connection(&mut network);
    assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
    network.write_flows(1);
    let file = network[1].flow_file.clone();
    let denied = build_udp((get_server().0, 23), get_client(), b"denied");
    for (index, value) in (0..file.len()).flat_map(|index| [0, 1, 23, 255].map(|it| (index, it))) {
        network[1].flow_file.clone_from(&file);
        network[1].flow_file[index] = value;
        network.restart_after_crash(1);
        network.write_flows(1);
        network[1].inbox.clear();
        network.send(1, &denied);
        assert_eq!(network[1].inbox.len(), 1, "index={index} value={value}");
    }
}

#[test]
fn stored_table_is_bounded_and_keeps_its_format() {
    let mut network = create_network(&[build_rule(0, 1, UDP, None)]);
    network.run_for(seconds(400));
    network.write_flows(0);
    network.send(0, &build_udp((get_client().0, 5060), (get_server().0, 7000), b""));
    network.write_flows(0);
    let header = [&[3, 1][..], &[0; 17]].concat();
    let ports_and_addresses = [0, 1, UDP, 0xc4, 0x27, 0xd8, 0x36, 0, 10, 10, 0, 1, 10, 10, 0, 2, 0];
    let state = [0, 0, 0, 0, 0, 0xc8, 0xbd, 0x55, 0xe8, 0xbb, 0x60, 0];
    assert_eq!(network[0].flow_file, [&header[..], &ports_and_addresses, &state].concat());

    for round in 0..12 {
        network.run_for(seconds(400));
        for port in 2000..12_000 {
            network
                .send(0, &build_udp((get_client().0, port), (get_server().0, 1000 + round), b""));
        }
        network.write_flows(0);
        let file_size = network[0].flow_file.len();
        assert!(file_size < 90_000 * 31, "round={round} file_size={file_size}");
    }
}

/// Returns what release 0.4.0 stored on node 0 for a flow from its port 40000 to port 22 of node 1.
fn build_previous_file(protocol: u8, state: &[u8], is_closed: bool, age_s: u64) -> StoredFlows {
    let header: &[u8] = if is_closed { &[2, 1, 9] } else { &[2, 0] };
    let bytes = [header, &[1, protocol, 0xc0, 0xb8, 0x02, 22, 0, 1], state].concat();
    StoredFlows { bytes, modified_unix_time: seconds(1000 - age_s), unix_time: seconds(1000) }
}

#[test]
fn datagram_flows_of_the_previous_release_continue() {
    // The states are `Ended`, `Open`, and `Inherited` with a stop at 900 s and at 800 s.
    for (state, is_closed, age_s, expected) in [
        (&[0][..], true, 5, false),
        (&[1], true, 5, true),
        (&[1], true, 200, false),
        (&[1], false, 200, true),
        (&[1], false, 250, false),
        (&[2, 0x84, 0x07], true, 5, true),
        (&[2, 0xa0, 0x06], true, 5, false),
    ] {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
        network.restart_with_flows(0, &build_previous_file(UDP, state, is_closed, age_s));
        network.restart(0);
        reconnect(&mut network, 0);
        let has_reply =
            does_pass(&mut network, 1, &build_udp(get_server(), get_client(), b"stream"));
        assert_eq!(has_reply, expected, "state={state:?} is_closed={is_closed} age_s={age_s}");
    }
}

/// A known issue: the file of release 0.4.0 has no time of a flow's last datagram.
#[test]
#[should_panic(expected = "an expired flow passes")]
fn datagram_flow_that_was_idle_at_an_upgrade_from_0_4_0_expires_in_time() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let reply = build_udp(get_server(), get_client(), b"stream");
    assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
    network.run_for(seconds(170));
    for (index, ports_and_direction) in
        [[0xc0, 0xb8, 0x02, 22, 0], [22, 0xc0, 0xb8, 0x02, 1]].iter().enumerate()
    {
        let bytes = [&[2, 1, 9, 1 - index as u8, UDP][..], ports_and_direction, &[1, 1]].concat();
        network.restart_with_flows(
            index,
            &StoredFlows { bytes, ..build_previous_file(UDP, &[], true, 0) },
        );
    }
    reconnect(&mut network, 0);
    network.run_for(seconds(100));
    assert!(!does_pass(&mut network, 1, &reply), "an expired flow passes");
}

#[test]
fn connection_of_the_previous_release_keeps_its_initiator() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    for kept_source in [0, 1] {
        let mut network = create_network(&rules);
        open_connection(&mut network);
        declare_socket(&mut network, 0, [get_client(), get_server()]);
        network.restart_with_flows(0, &build_previous_file(TCP, &[0], true, 900));
        network.set_rules(&[0], &rules[kept_source..=kept_source]);
        assert_eq!(does_pass(&mut network, 0, &build_client_segment()), kept_source == 0);
    }
}

#[test]
fn unanswered_segment_restores_a_lost_entry_as_established() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network.restart_without_flows(0);
    assert_passes(&mut network, 0, &build_client_segment());
    network.run_for(seconds(600));
    assert_passes(&mut network, 1, &build_server_segment());
}

#[test]
fn resumed_connection_follows_the_rule_of_its_initiator() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    let segments = [build_client_segment(), build_server_segment()];
    for case in 0..24 {
        let [restarted, first_sender, kept_rule] = [case & 1, case >> 1 & 1, case >> 2 & 1];
        let restarts =
            [Network::restart, Network::restart_after_crash, Network::restart_without_flows];
        let restart = restarts[case >> 3];
        let mut network = create_network(&rules);
        network.write_flows(restarted);
        open_connection(&mut network);
        network.write_flows(restarted);
        declare_socket(&mut network, restarted, [get_client(), get_server()]);
        restart(&mut network, restarted);
        // The first segment to the restarted node only renews the session.
        network.transfer(first_sender, 1 - first_sender, &segments[first_sender]);
        for sender in [first_sender, 1 - first_sender] {
            assert_passes(&mut network, sender, &segments[sender]);
        }
        network.set_rules(&[restarted], &rules[kept_rule..=kept_rule]);
        for _ in 0..2 {
            let has_passed = does_pass(&mut network, restarted, &segments[restarted]);
            assert_eq!(has_passed, kept_rule == 0, "case={case}");
            restart(&mut network, restarted);
        }
    }
}

/// Restarts node 1, which has accepted a connection, without any record. Returns
/// whether its segment passes after it alone has narrowed the rules to connections from `kept_source`.
fn narrow_unrecorded_connection(kept_source: usize, prepare: impl FnOnce(&mut Network)) -> bool {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    let mut network = create_network(&rules);
    open_connection(&mut network);
    declare_socket(&mut network, 1, [get_client(), get_server()]);
    prepare(&mut network);
    network.restart_without_flows(1);
    reconnect(&mut network, 1);
    network.set_rules(&[1], &rules[kept_source..=kept_source]);
    (0..3).any(|_| does_pass(&mut network, 1, &build_server_segment()))
}

#[test]
fn unrecorded_connection_without_a_listener_follows_the_rule_of_its_initiator() {
    for kept_source in [0, 1] {
        assert_eq!(narrow_unrecorded_connection(kept_source, |_| {}), kept_source == 0);
    }
}

/// The kernel does not list the connection of a routed container.
#[test]
fn unlisted_connection_follows_the_rule_of_its_initiator_whichever_end_sends_first() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    let segments = [build_client_segment(), build_server_segment()];
    for case in 0..8 {
        let [restarted, first_sender, kept_rule] = [case & 1, case >> 1 & 1, case >> 2];
        let mut network = create_network(&rules);
        open_connection(&mut network);
        network[restarted].host_connections = Some(HostConnections::default());
        network.restart_without_flows(restarted);
        reconnect(&mut network, restarted);
        let has_resumed = does_pass(&mut network, first_sender, &segments[first_sender]);
        if (restarted, first_sender) == (0, 1) {
            // The peer's word alone must not open a flow whose packets count as replies.
            assert!(!has_resumed, "case={case}");
            assert!(network[1].take_packets().iter().any(|it| parse_reset(it).is_some()));
            continue;
        }
        assert!(has_resumed, "case={case}");
        network.set_rules(&[restarted], &rules[kept_rule..=kept_rule]);
        let has_passed = does_pass(&mut network, restarted, &segments[restarted]);
        assert_eq!(has_passed, kept_rule == 0, "case={case}");
    }
}

#[test]
fn unrecorded_connection_is_reset_if_its_peer_has_no_evidence_either() {
    let mut network = create_network(&[build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)]);
    open_connection(&mut network);
    for &index in BOTH {
        declare_socket(&mut network, index, [get_client(), get_server()]);
        network.restart_without_flows(index);
    }
    reconnect(&mut network, 1);
    for (index, segment) in [build_client_segment(), build_server_segment()].iter().enumerate() {
        network[index].inbox.clear();
        assert!(!(0..2).any(|_| does_pass(&mut network, index, segment)), "index={index}");
        assert!(network[index].take_packets().iter().any(|it| parse_reset(it).is_some()));
    }
}

#[test]
fn unrecorded_connection_with_a_peer_of_release_0_4_0_ends_with_its_rule() {
    let has_passed = narrow_unrecorded_connection(1, |network| {
        for peer in network[1].view.peers.values_mut() {
            std::sync::Arc::make_mut(&mut peer.endpoints).capabilities = Default::default();
        }
    });
    assert!(!has_passed, "the connection outlives its rule");
}

#[test]
fn connection_keeps_its_initiator_after_its_entries_have_expired() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    for (kept_source, is_restarted) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut network = create_network(&rules);
        open_connection(&mut network);
        network.run_for(seconds(25 * 3600));
        BOTH.iter().filter(|_| is_restarted).for_each(|&index| network.restart(index));
        network.set_rules(BOTH, &rules[kept_source..=kept_source]);
        assert_eq!(does_pass(&mut network, 1, &build_server_segment()), kept_source == 0);
    }
}

#[test]
fn stored_connection_holds_its_addresses_only_if_the_machine_still_has_it() {
    for has_socket in [true, false] {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        for step in 0..3 {
            BOTH.iter().for_each(|&it| network.broadcast(Network::plan_renumber(it)[step].clone()));
        }
        if has_socket {
            declare_socket(&mut network, 1, [get_client(), get_server()]);
        }
        network.restart(1);
        let old_flows = network[1].data_plane.list_old_flows(None, &network[1].view, network.now);
        assert_eq!(old_flows.iter().any(|flow| flow.protocol == TCP), has_socket);
        assert_passes(&mut network, 1, &build_server_segment());
        assert_passes(&mut network, 0, &build_client_segment());
    }
}

#[test]
fn unknown_connection_is_reset_only_after_the_machine_has_declared_its_sockets() {
    for has_socket in [true, false] {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        network.restart_without_flows(0);
        network[0].data_plane.expect_connections();
        reconnect(&mut network, 0);
        assert!(network.transfer(1, 0, &build_server_segment()).is_empty());
        assert!(network[1].inbox.is_empty());
        declare_socket(&mut network, 0, [get_client(), get_server()]);
        let host = network[0].host_connections.take().filter(|_| has_socket).unwrap_or_default();
        network.nodes[0].data_plane.declare_connections(host, network.now);
        assert_eq!(does_pass(&mut network, 1, &build_server_segment()), has_socket);
        let reset = network[1].take_packets().first().and_then(|packet| parse_reset(packet));
        assert_eq!(reset, (!has_socket).then_some((101, 501)));
    }
}

/// No kernel answers the segments, as behind a stateful firewall.
#[test]
fn filter_resets_an_allowed_segment_for_a_connection_that_the_machine_lacks() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    let segment = build_tcp(get_client(), get_server(), "", 101, Some(501));
    assert_passes(&mut network, 0, &segment);
    network.run_for(seconds(1));
    assert!(network.transfer(0, 1, &segment).is_empty());
    assert_eq!(parse_reset(&network[0].take_packets()[0]), Some((501, 101)));
}
