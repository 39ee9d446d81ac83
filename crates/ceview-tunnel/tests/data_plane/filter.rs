//! The stateful filter (R7).

use std::net::SocketAddrV4;
use std::sync::Arc;

use ceview_model::{ICMP, Identity, NodeId, Operation, Rule, RuleSet, Selector, TCP, UDP};
use ceview_tunnel::{DropReason, OriginWrite, RefusalReason};
use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{IcmpEchoHeader, Icmpv4Type, TcpHeaderSlice};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::packets::{
    Socket, build_icmp, build_raw, build_tcp, build_udp, build_unreachable, parse_reset,
    split_packet,
};
use crate::support::{Network, build_rule, get_old_address, millis, seconds};

const GRE: u8 = 47;
const BOTH: &[usize] = &[0, 1];

pub fn get_client() -> Socket {
    (get_old_address(0), 40_000)
}

pub fn get_server() -> Socket {
    (get_old_address(1), 22)
}

pub fn assert_passes(network: &mut Network, sender: usize, packet: &[u8]) {
    assert_eq!(network.transfer(sender, 1 - sender, packet), [packet]);
}

/// Asserts that the sender's filter and the receiver's each block `packet` on their own.
fn assert_blocked_at_both_ends(network: &mut Network, sender: usize, packet: &[u8]) {
    let receiver = 1 - sender;
    for ignores_rules in [false, true] {
        network[sender].ignores_rules = ignores_rules;
        let initial_count = network[receiver].get_drop_count(DropReason::IngressDenied);
        assert!(!network.transfer(sender, receiver, packet).contains(&packet.to_vec()));
        let drop_count = network[receiver].get_drop_count(DropReason::IngressDenied);
        assert_eq!(drop_count - initial_count, u64::from(ignores_rules));
    }
    network[sender].ignores_rules = false;
}

/// The client's next sequence number is then 101, and the server's is 501.
pub fn open_connection(network: &mut Network) {
    assert_passes(network, 0, &build_tcp(get_client(), get_server(), "S", 100, None));
    assert_passes(network, 1, &build_tcp(get_server(), get_client(), "S", 500, Some(101)));
    assert_passes(network, 0, &build_client_segment());
}

pub fn build_client_segment() -> Vec<u8> {
    build_tcp(get_client(), get_server(), "", 101, Some(501))
}

pub fn build_server_segment() -> Vec<u8> {
    build_tcp(get_server(), get_client(), "", 501, Some(101))
}

pub fn create_network(rules: &[Rule]) -> Network {
    let mut network = Network::new_pair(1);
    // A node that ignores its rules needs a session.
    network.echo_for(millis(20));
    network[0].inbox.clear();
    network.set_rules(BOTH, rules);
    network
}

/// Returns a request from node 0 and its reply for each protocol, with the rule that allows them.
fn list_exchanges() -> [(Rule, Vec<u8>, Vec<u8>); 4] {
    let (client, server, echo) = (get_client(), get_server(), IcmpEchoHeader { id: 9, seq: 1 });
    [
        (
            build_rule(0, 1, TCP, Some(22)),
            build_tcp(client, server, "S", 100, None),
            build_tcp(server, client, "S", 500, Some(101)),
        ),
        (
            build_rule(0, 1, UDP, Some(22)),
            build_udp(client, server, b"request"),
            build_udp(server, client, b"reply"),
        ),
        (
            build_rule(0, 1, ICMP, None),
            build_icmp(client.0, server.0, Icmpv4Type::EchoRequest(echo), b"ping"),
            build_icmp(server.0, client.0, Icmpv4Type::EchoReply(echo), b"ping"),
        ),
        (
            build_rule(0, 1, GRE, None),
            build_raw(client.0, server.0, GRE),
            build_raw(server.0, client.0, GRE),
        ),
    ]
}

#[test]
fn flow_passes_only_while_a_rule_allows_its_original_direction() {
    for (rule, request, reply) in list_exchanges() {
        let mut network = create_network(&[]);
        assert_blocked_at_both_ends(&mut network, 0, &request);
        network.set_rules(BOTH, std::slice::from_ref(&rule));
        assert_passes(&mut network, 0, &request);
        assert_passes(&mut network, 1, &reply);
        network.set_rules(BOTH, &[]);
        assert_blocked_at_both_ends(&mut network, 1, &reply);
        assert_blocked_at_both_ends(&mut network, 0, &request);
    }
}

#[test]
fn unsolicited_reply_is_not_delivered() {
    for (rule, _, reply) in list_exchanges() {
        let mut network = create_network(&[rule]);
        network[1].ignores_rules = true;
        assert!(network.transfer(1, 0, &reply).is_empty());
        assert_eq!(network[0].get_drop_count(DropReason::IngressDenied), 1);
    }
}

#[test]
fn one_updated_end_stops_both_directions() {
    for updated in [0, 1] {
        for (rule, request, reply) in list_exchanges() {
            let mut network = create_network(&[rule]);
            assert_passes(&mut network, 0, &request);
            network.set_rules(&[updated], &[]);
            assert!(!network.transfer(1, 0, &reply).contains(&reply));
            assert!(!network.transfer(0, 1, &request).contains(&request));
        }
    }
}

#[test]
fn open_flow_does_not_let_the_server_open_one_on_its_ports() {
    let mut network =
        create_network(&[build_rule(0, 1, TCP, Some(22)), build_rule(0, 1, ICMP, None)]);
    open_connection(&mut network);
    let syn = build_tcp(get_server(), get_client(), "S", 100, None);
    assert_blocked_at_both_ends(&mut network, 1, &syn);
    assert_passes(&mut network, 1, &build_server_segment());

    let request = Icmpv4Type::EchoRequest(IcmpEchoHeader { id: 0, seq: 1 });
    let (client, server) = (get_client().0, get_server().0);
    assert_passes(&mut network, 0, &build_icmp(client, server, request.clone(), b""));
    assert_blocked_at_both_ends(&mut network, 1, &build_icmp(server, client, request, b""));
}

#[test]
fn revoked_connection_is_not_resumed_under_a_rule_for_the_other_direction() {
    let reverse_rule = build_rule(1, 0, TCP, None);
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22)), reverse_rule.clone()]);
    open_connection(&mut network);
    network.set_rules(BOTH, &[reverse_rule]);
    assert_blocked_at_both_ends(&mut network, 1, &build_server_segment());
    assert_blocked_at_both_ends(&mut network, 0, &build_client_segment());
}

#[test]
fn datagrams_on_shared_ports_continue_under_the_remaining_rule() {
    let reverse_rule = build_rule(1, 0, UDP, Some(get_client().1));
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22)), reverse_rule.clone()]);
    assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"first"));
    network.set_rules(BOTH, &[reverse_rule]);
    assert_passes(&mut network, 1, &build_udp(get_server(), get_client(), b"second"));
}

#[test]
fn revoked_datagrams_do_not_pass_as_replies_to_their_server() {
    let (rule, reverse_rule) = (build_rule(0, 1, UDP, Some(22)), build_rule(1, 0, UDP, None));
    let request = build_udp(get_client(), get_server(), b"request");
    let stream = split_packet(&build_udp(get_server(), get_client(), &[1; 3000]), 1, 1200);
    for restored_rules in [vec![rule.clone()], vec![rule.clone(), reverse_rule.clone()]] {
        let mut network = create_network(&[rule.clone(), reverse_rule.clone()]);
        assert_passes(&mut network, 0, &request);
        network.set_rules(BOTH, std::slice::from_ref(&reverse_rule));
        for _ in 0..2 {
            stream.iter().for_each(|fragment| assert_passes(&mut network, 1, fragment));
            assert_blocked_at_both_ends(&mut network, 0, &request);
            network[0].inbox.clear();
        }
        network.set_rules(BOTH, &restored_rules);
        assert_passes(&mut network, 0, &request);
        assert_passes(&mut network, 1, &stream[0]);
    }
}

#[test]
fn datagram_flow_keeps_its_direction_when_its_server_sends_first_after_its_entry_was_lost() {
    let rules = [build_rule(0, 1, UDP, Some(22)), build_rule(1, 0, UDP, None)];
    let request = build_udp(get_client(), get_server(), b"request");
    let reply = build_udp(get_server(), get_client(), b"reply");
    for case in 0..6 {
        let kept_rule = case & 1;
        let mut network = create_network(&rules);
        assert_passes(&mut network, 0, &request);
        match case >> 1 {
            0 => BOTH.iter().for_each(|&index| network.restart(index)),
            1 => BOTH.iter().for_each(|&index| network.restart_without_origins(index)),
            _ => network.run_for(seconds(400)),
        }
        assert_passes(&mut network, 1, &reply);
        network.set_rules(BOTH, &rules[kept_rule..=kept_rule]);
        assert_eq!(network.transfer(0, 1, &request).contains(&request), kept_rule == 0);
        assert!(network.transfer(1, 0, &reply).contains(&reply), "case={case}");
    }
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

/// A known issue: without a record, the reply equals a datagram that no rule allows.
#[test]
#[should_panic(expected = "the stream has ended")]
fn unrecorded_subscription_continues_after_a_restart() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"subscribe"));
    network.restart_without_origins(0);
    network.run_for(seconds(5));
    let reply = build_udp(get_server(), get_client(), b"stream");
    assert!(network.transfer(1, 0, &reply).contains(&reply), "the stream has ended");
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

/// A known issue: the record of an expired flow stays open until the next sweep.
#[test]
#[should_panic(expected = "the restart has reopened the flow")]
fn recently_expired_flow_stays_closed_after_a_restart() {
    assert!(!does_reply_pass_after_restart(40_000, 250));
    assert!(!does_reply_pass_after_restart(40_000, 200), "the restart has reopened the flow");
}

/// A known issue: a flow between equal ports has no record.
#[test]
#[should_panic(expected = "the stream has ended")]
fn unrecorded_subscription_continues_between_equal_ports() {
    assert!(does_reply_pass_after_restart(40_000, 0));
    assert!(does_reply_pass_after_restart(get_server().1, 0), "the stream has ended");
}

/// Opens enough short UDP flows from node 1 to fill both generations of each origin log.
fn evict_origin_records(network: &mut Network) {
    for round in 0..8 {
        network.run_for(seconds(400));
        for port in 2000..22_000 {
            let (source, destination) = ((get_server().0, port), (get_client().0, 1000 + round));
            network.send(1, &build_udp(source, destination, b""));
            network.run_for(millis(u64::from(port < 2100)));
        }
        network.run_for(seconds(1));
        network[0].inbox.clear();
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
    let schedules = [&[185][..], &[250], &[250, 0], &[0, 185], &[0, 185, 0]];
    for ports in [[5070, 5060], [47_808, 5060], [40_000, 50_000]] {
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
fn flow_from_before_a_long_stop_blocks_no_reply() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let datagram = build_udp(get_client(), get_server(), b"request, and later a reply");
    assert_passes(&mut network, 0, &datagram);
    network.restart(0);
    // The node that has started forwards only 250 s later.
    network.call(0, |data_plane, context| data_plane.set_forwarding(context, false));
    network.run_for(seconds(170));
    let now = network.now;
    network[0].data_plane.get_origins_mut().record_restart(now + seconds(80));
    network.run_for(seconds(80));
    network.call(0, |data_plane, context| data_plane.set_forwarding(context, true));
    network.set_rules(BOTH, &[build_rule(1, 0, UDP, None)]);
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

/// A steady flow renews the log's time only once in `OriginLog::TOUCH_INTERVAL`.
#[test]
fn revoked_flow_of_a_crashed_run_outlasts_the_last_write_of_its_log() {
    for (log_age, is_reply_expected) in [(seconds(230), false), (seconds(250), true)] {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
        let datagram = build_udp(get_client(), get_server(), b"request, and later a reply");
        assert_passes(&mut network, 0, &datagram);
        let (now, log) = (network.now, &mut network[0].data_plane.get_origins_mut().log);
        assert!(log.has_datagram_flows);
        let Some(OriginWrite::Replace(stored)) = log.take_write() else { panic!("no first write") };
        BOTH.iter().for_each(|&index| network.restart_without_origins(index));
        let origins = network[0].data_plane.get_origins_mut();
        origins.load_log(&stored);
        origins.log.set_stored_age(log_age, now, seconds(1_800_000_000));
        network.set_rules(BOTH, &[build_rule(1, 0, UDP, None)]);
        network.transfer(1, 0, &build_udp(get_server(), get_client(), b"request"));
        let has_reply = network.transfer(0, 1, &datagram).contains(&datagram);
        assert_eq!(has_reply, is_reply_expected, "log_age={log_age:?}");
    }
}

#[test]
fn ports_still_decide_after_a_second_start_that_follows_one_without_a_log() {
    for (kept_source, expected) in [(0, [true, true]), (1, [false, true])] {
        let resume_at_server = |network: &mut Network| {
            BOTH.iter().for_each(|&index| network.restart_without_origins(index));
            BOTH.iter().for_each(|&index| network.restart(index));
            assert_passes(network, 1, &build_udp(get_server(), get_client(), b"reply"));
        };
        assert_eq!(narrow_datagram_flow([40_000, 22], kept_source, resume_at_server), expected);

        let complete_logs = |network: &mut Network| {
            BOTH.iter().for_each(|&index| network.restart_without_origins(index));
            network.run_for(seconds(185));
            BOTH.iter().for_each(|&index| network.restart(index));
        };
        assert_eq!(narrow_datagram_flow([5060, 47_808], kept_source, complete_logs), expected);
    }
}

#[test]
fn ports_decide_for_a_flow_whose_record_a_crash_has_lost() {
    check_flow_that_is_newer_than_the_stored_log(false);
}

#[test]
fn ports_decide_for_a_flow_of_a_run_that_left_an_earlier_log_in_place() {
    check_flow_that_is_newer_than_the_stored_log(true);
}

fn check_flow_that_is_newer_than_the_stored_log(is_closed: bool) {
    for (kept_source, expected) in [(0, [true, true]), (1, [false, true])] {
        let resume_at_server = |network: &mut Network| {
            if is_closed {
                network[1].data_plane.get_origins_mut().log.close();
            }
            let write = network[1].data_plane.get_origins_mut().log.take_write();
            let Some(OriginWrite::Replace(stored)) = write else { panic!("write={write:?}") };
            assert_passes(network, 0, &build_udp(get_client(), get_server(), b"request"));
            network.restart_without_origins(1);
            network[1].data_plane.get_origins_mut().log.state_timestamp = is_closed.into();
            network[1].data_plane.get_origins_mut().load_log(&stored);
            assert_passes(network, 1, &build_udp(get_server(), get_client(), b"reply"));
        };
        assert_eq!(narrow_datagram_flow([40_000, 22], kept_source, resume_at_server), expected);
    }
}

#[test]
fn datagram_flow_from_a_low_port_follows_its_first_sender_on_a_node_that_has_evicted_records() {
    for (kept_source, expected) in [(0, [true, true]), (1, [false, true])] {
        let use_service = |network: &mut Network| {
            evict_origin_records(network);
            let request = build_udp((get_server().0, 33_000), (get_client().0, 999), b"request");
            network[0].inbox.clear();
            assert_passes(network, 1, &request);
            network.run_for(seconds(400));
        };
        assert_eq!(narrow_datagram_flow([999, 47_808], kept_source, use_service), expected);
    }
}

/// The filters see the same packets when a server resumes its stream after a pause.
#[test]
#[should_panic(expected = "a request passes without its rule")]
fn datagram_flow_from_a_low_port_to_its_former_client_ends_with_its_rule() {
    let run_reverse_flow = |network: &mut Network| {
        let request = build_udp((get_server().0, 47_808), (get_client().0, 5060), b"request");
        assert_passes(network, 1, &request);
        network.run_for(seconds(400));
    };
    let [has_request, _] = narrow_datagram_flow([5060, 47_808], 1, run_reverse_flow);
    assert!(!has_request, "a request passes without its rule");
}

/// The filters see the same packets as in the previous test, so at most one of the two can pass.
#[test]
fn paused_subscription_keeps_its_stream_when_only_its_own_rule_remains() {
    let subscribe = |network: &mut Network| {
        let request = build_udp((get_server().0, 47_808), (get_client().0, 5060), b"request");
        assert_passes(network, 1, &request);
        network.run_for(seconds(400));
    };
    let [has_notification, has_renewal] = narrow_datagram_flow([5060, 47_808], 1, subscribe);
    assert!(has_notification && has_renewal);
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
fn stored_origin_log_is_bounded_and_survives_a_truncated_append() {
    let mut network = create_network(&[build_rule(0, 1, UDP, None), build_rule(1, 0, UDP, None)]);
    let take_write = |it: &mut Network| it[0].data_plane.get_origins_mut().log.take_write();
    let Some(OriginWrite::Replace(mut stored)) = take_write(&mut network) else { panic!() };
    let (client, server) = ((get_client().0, 5060), (get_server().0, 7000));
    assert_passes(&mut network, 1, &build_udp(server, client, b""));
    let Some(OriginWrite::Append(record)) = take_write(&mut network) else { panic!() };
    assert_eq!(record, [1, UDP, 0xc4, 0x27, 0xd8, 0x36, 1, 1, 1], "the stored format has changed");
    assert_passes(&mut network, 1, &build_udp(server, client, b""));
    assert!(take_write(&mut network).is_none());

    stored.extend(record.iter().chain(&record[..3]));
    network.restart_without_origins(0);
    network[0].data_plane.get_origins_mut().load_log(&stored);
    let Some(OriginWrite::Replace(reloaded)) = take_write(&mut network) else { panic!() };
    // The truncated record is gone, and both inherited ones have gained a stop time of one byte.
    assert_eq!(reloaded.len(), stored.len() - 3 + 2);

    evict_origin_records(&mut network);
    let Some(OriginWrite::Replace(rotated)) = take_write(&mut network) else { panic!() };
    assert!(!rotated.windows(6).any(|key| key == &record[..6]));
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

#[test]
#[should_panic(expected = "a request passes without its rule")]
fn datagram_flow_between_equal_ports_ends_with_its_rule() {
    let [has_request, _] = narrow_datagram_flow([123, 123], 1, |_| {});
    assert!(!has_request, "a request passes without its rule");
}

/// The filters see the same packets as in the previous test, so at most one of the two can pass.
#[test]
fn symmetric_peer_keeps_its_answers_when_only_its_own_rule_remains() {
    let [has_answer, has_query] = narrow_datagram_flow([123, 123], 1, |_| {});
    assert!(has_query && has_answer);
}

#[test]
#[should_panic(expected = "a request passes without its rule")]
fn unrecorded_datagram_flow_from_a_low_port_ends_with_its_rule() {
    let upgrade_both =
        |network: &mut Network| BOTH.iter().for_each(|&it| network.restart_without_origins(it));
    let [has_request, _] = narrow_datagram_flow([5060, 47_808], 1, upgrade_both);
    assert!(!has_request, "a request passes without its rule");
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
fn idle_revoked_connection_is_reset_at_both_ends_and_others_are_not() {
    let kept_rule = build_rule(0, 1, TCP, Some(443));
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22)), kept_rule.clone()]);
    open_connection(&mut network);
    let kept_server = (get_server().0, 443);
    assert_passes(&mut network, 0, &build_tcp(get_client(), kept_server, "S", 1, None));
    network.set_rules(BOTH, &[kept_rule]);
    network.run_for(seconds(1));
    for (index, expected_numbers) in [(0, (501, 101)), (1, (101, 501))] {
        let resets: Vec<_> = network[index].take_packets().iter().map(|p| parse_reset(p)).collect();
        assert_eq!(resets, [Some(expected_numbers)]);
        assert_eq!(network[index].take_refusals(), [RefusalReason::DeniedByPolicy]);
    }
    assert_passes(&mut network, 1, &build_tcp(kept_server, get_client(), "S", 1, Some(2)));
}

/// The server's kernel answers the keepalive with a reset.
#[test]
fn an_end_that_skips_a_removal_probes_its_connection() {
    let source = Selector::Tag("tag:scanner".into());
    let rules = RuleSet::from(vec![Rule { source, ..build_rule(0, 1, TCP, Some(22)) }]);
    let retag = |tag: &str| {
        let identity = Identity { name: "node-0".into(), tags: vec![tag.into()], user: None };
        Operation::SetIdentity(NodeId(0), Arc::new(identity))
    };
    let [removal, addition] = [rules.diff(&RuleSet::default()), RuleSet::default().diff(&rules)]
        .map(|delta| Operation::EditRules(Arc::new(delta)));
    for edits in [[removal, addition.clone()], [retag("tag:lost"), retag("tag:scanner")]] {
        for is_backlog in [true, false] {
            let mut network = create_network(&[]);
            network.broadcast(retag("tag:scanner"));
            BOTH.iter().for_each(|&index| network.apply(index, vec![addition.clone()]));
            network.run_for(seconds(1));
            open_connection(&mut network);
            network[0].inbox.clear();
            for edit in &edits {
                network.apply(1, vec![edit.clone()]);
                network.run_for(seconds(1));
            }
            assert_eq!(parse_reset(&network[1].take_packets()[0]), Some((101, 501)));
            assert!(network[0].inbox.is_empty());
            for batch in edits.chunks(if is_backlog { 2 } else { 1 }) {
                network.apply(0, batch.to_vec());
            }
            network.run_for(seconds(1));
            let keepalives = network[1].take_packets();
            assert_eq!(keepalives.len(), 1, "is_backlog={is_backlog} edits={edits:?}");
            let header = TcpHeaderSlice::from_slice(&keepalives[0][20..]).unwrap();
            assert_eq!((header.sequence_number(), header.acknowledgment_number()), (100, 501));
            assert_passes(&mut network, 1, &build_tcp(get_server(), get_client(), "R", 501, None));
        }
    }
}

#[test]
fn a_lost_probe_of_a_reset_connection_is_repeated() {
    let rules = [build_rule(0, 1, TCP, Some(22))];
    let mut network = create_network(&rules);
    open_connection(&mut network);
    network.set_rules(&[0], &[]);
    network.set_rules(&[0], &rules);
    network[1].inbox.clear();
    for (loss_rate, duration) in [(1.0, seconds(1)), (0.0, seconds(300))] {
        network.loss_rate = loss_rate;
        network.run_for(duration);
    }
    assert!(!network[1].inbox.is_empty(), "the keepalive is not repeated");
}

#[test]
fn a_restored_rule_is_probed_just_after_another_edit() {
    let rules = [22, 443].map(|port| build_rule(0, 1, TCP, Some(port)));
    let mut network = create_network(&rules);
    open_connection(&mut network);
    network.run_for(seconds(2));
    network.set_rules(&[0], &rules[..1]);
    network.run_for(seconds(2) / 5);
    network.send(1, &build_tcp(get_server(), get_client(), "", 501, Some(101)));
    network.run_for(seconds(1) / 20);
    network.set_rules(&[0], &[]);
    network.set_rules(&[0], &rules[..1]);
    network[1].inbox.clear();
    network.run_for(seconds(10));
    assert!(!network[1].inbox.is_empty(), "the sweep sent no keepalive");
}

/// No kernel answers the keepalive, as behind a stateful firewall.
#[test]
fn a_restored_rule_is_probed_through_a_firewall() {
    let rules = [build_rule(0, 1, TCP, Some(22))];
    let mut network = create_network(&rules);
    open_connection(&mut network);
    network[0].inbox.clear();
    network.set_rules(&[1], &[]);
    network.run_for(seconds(1));
    network.set_rules(&[0], &[]);
    network.set_rules(BOTH, &rules);
    network.run_for(seconds(10));
    assert!(!network[0].inbox.is_empty(), "the prober got no reset");
}

#[test]
fn keepalives_repeat_the_last_numbers_and_window_until_an_answer_or_the_expiry() {
    for is_answered in [true, false] {
        let rules = [build_rule(0, 1, TCP, Some(22))];
        let mut network = create_network(&rules);
        open_connection(&mut network);
        network.set_rules(&[0], &[]);
        network.set_rules(&[0], &rules);
        network[1].inbox.clear();
        network.run_for(seconds(4));
        let read_fields = |packet: &Vec<u8>| {
            let header = TcpHeaderSlice::from_slice(&packet[20..]).unwrap();
            (header.sequence_number(), header.window_size())
        };
        let (_, window) = read_fields(&build_client_segment());
        assert_ne!(window, 0);
        let actual = Vec::from_iter(network[1].take_packets().iter().map(read_fields));
        assert_eq!(actual, [(100, window); 3]);
        match is_answered {
            true => assert_passes(&mut network, 1, &build_server_segment()),
            false => network.run_for(seconds(24 * 3600)),
        }
        network[1].inbox.clear();
        network.run_for(seconds(3600));
        assert!(network[1].inbox.is_empty(), "is_answered={is_answered}");
    }
}

#[test]
fn an_application_that_ignored_its_reset_keeps_the_connection_under_a_restored_rule() {
    let rules = [build_rule(0, 1, TCP, Some(22))];
    let mut network = create_network(&rules);
    open_connection(&mut network);
    for rules in [&[][..], &rules] {
        network.set_rules(&[1], rules);
        network.run_for(seconds(1));
    }
    network[1].inbox.clear();
    for _ in 0..3 {
        assert_passes(&mut network, 0, &build_client_segment());
        assert_passes(&mut network, 1, &build_server_segment());
        network.run_for(seconds(1));
    }
}

/// An open bug: `journal/bugs/restored-rule-leaves-dead-connection.md`.
#[test]
#[should_panic(expected = "no keepalive reaches the client's kernel")]
fn a_server_probes_a_client_that_has_forgotten_the_reset() {
    let rules = [build_rule(0, 1, TCP, Some(22))];
    let mut network = create_network(&rules);
    open_connection(&mut network);
    for rules in [&[][..], &rules] {
        network.set_rules(&[0], rules);
        network.run_for(seconds(130));
    }
    network[0].inbox.clear();
    network.set_rules(&[1], &[]);
    network.set_rules(&[1], &rules);
    network.run_for(seconds(10));
    let has_packet = BOTH.iter().any(|&index| !network[index].inbox.is_empty());
    assert!(has_packet, "no keepalive reaches the client's kernel");
}

/// An open bug: `journal/bugs/server-keeps-forgotten-connection.md`.
#[test]
#[should_panic(expected = "nothing answers the server's probe")]
fn a_server_is_reset_after_a_long_cut_off() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    for (duration, message) in
        [(40, "the control has failed"), (700, "nothing answers the server's probe")]
    {
        let client = (get_client().0, get_client().1 + duration);
        assert_passes(&mut network, 0, &build_tcp(client, get_server(), "S", 100, None));
        assert_passes(&mut network, 1, &build_tcp(get_server(), client, "S", 500, Some(101)));
        network[1].is_reachable = false;
        network.apply(0, vec![Operation::SetCutOff(NodeId(1), true)]);
        network.run_for(seconds(duration.into()));
        network[1].is_reachable = true;
        network.apply(0, vec![Operation::SetCutOff(NodeId(1), false)]);
        network[0].inbox.clear();
        // The agent's rounds of probes.
        for interval in [2, 12, 10] {
            network.send(1, &build_tcp(get_server(), client, "", 501, Some(101)));
            network.run_for(seconds(interval));
        }
        assert!(BOTH.iter().any(|&index| !network[index].inbox.is_empty()), "{message}");
    }
}

/// An open bug: `journal/bugs/stop-sends-resets-once.md`.
#[test]
#[should_panic(expected = "no segment makes the restarted node reset the connection")]
fn an_idle_connection_is_probed_after_its_peers_restart() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network.restart(1);
    network.run_for(seconds(600));
    let has_packet = BOTH.iter().any(|&index| !network[index].inbox.is_empty());
    assert!(has_packet, "no segment makes the restarted node reset the connection");
}

#[test]
fn denied_packet_is_answered_at_once() {
    let mut network = create_network(&[]);
    network.send(0, &build_tcp(get_client(), get_server(), "S", 100, None));
    assert_eq!(parse_reset(&network[0].take_packets()[0]), Some((0, 101)));
    let datagram = build_udp(get_client(), get_server(), b"request");
    network.send(0, &datagram);
    let expected_error = build_unreachable(&datagram, DestUnreachableHeader::FilterProhibited);
    assert_eq!(network[0].take_packets(), [expected_error]);
    network.send(0, &build_tcp(get_client(), get_server(), "R", 100, None));
    assert!(network[0].inbox.is_empty(), "a reset gets no answer");
    assert_eq!(network[0].take_refusals(), [RefusalReason::DeniedByPolicy; 2]);
}

#[test]
fn retagging_revokes_a_flow() {
    let source = Selector::Tag("tag:scanner".into());
    let mut network = create_network(&[Rule { source, ..build_rule(0, 1, TCP, Some(22)) }]);
    let retag = |tag: &str| {
        let identity = Identity { name: "node-0".into(), tags: vec![tag.into()], user: None };
        Operation::SetIdentity(NodeId(0), Arc::new(identity))
    };
    network.broadcast(retag("tag:scanner"));
    open_connection(&mut network);
    network.broadcast(retag("tag:lost"));
    assert_blocked_at_both_ends(&mut network, 0, &build_client_segment());
}

#[test]
fn queued_packet_is_filtered_when_it_leaves() {
    let mut network = Network::new_pair(1);
    network.set_rules(BOTH, &[build_rule(0, 1, UDP, Some(22))]);
    network.send(0, &build_udp(get_client(), get_server(), b"queued"));
    network.set_rules(&[0], &[]);
    network.run_for(seconds(1));
    assert!(network[1].inbox.is_empty());
    assert_eq!(network[0].take_refusals(), [RefusalReason::DeniedByPolicy]);
}

#[test]
fn icmp_error_passes_only_for_a_known_flow() {
    let mut network = create_network(&[build_rule(0, 1, UDP, None)]);
    let datagram = build_udp(get_client(), get_server(), b"request");
    let error = build_unreachable(&datagram, DestUnreachableHeader::Port);
    assert_blocked_at_both_ends(&mut network, 1, &error);
    assert_passes(&mut network, 0, &datagram);
    assert_passes(&mut network, 1, &error);
    network.set_rules(BOTH, &[]);
    assert_blocked_at_both_ends(&mut network, 1, &error);
}

#[test]
fn fragments_follow_the_verdict_on_their_first_fragment() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let allowed = split_packet(&build_udp(get_client(), get_server(), &[1; 3000]), 1, 1200);
    allowed.iter().for_each(|fragment| assert_passes(&mut network, 0, fragment));

    // The denied datagram reuses the identification of the allowed one.
    let denied = build_udp(get_client(), (get_server().0, 23), &[2; 3000]);
    network[0].ignores_rules = true;
    for fragment in split_packet(&denied, 1, 1200) {
        assert!(network.transfer(0, 1, &fragment).is_empty());
    }
    network.run_for(seconds(4));
    assert_eq!(network[1].get_drop_count(DropReason::OrphanFragment), 2);
}

#[test]
fn orphan_fragment_above_the_mtu_is_not_queued() {
    let mut network = create_network(&[]);
    network[0].ignores_rules = true;
    let datagram = build_udp(get_client(), get_server(), &[0; 60_000]);
    network.transfer(0, 1, &split_packet(&datagram, 1, 30_000)[1]);
    assert_eq!(network[1].get_drop_count(DropReason::OrphanFragment), 1);
}

#[test]
fn reordered_fragments_are_all_delivered() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let datagram = build_udp(get_client(), get_server(), &[1; 20_000]);
    assert_passes(&mut network, 0, &datagram);
    network.jitter = millis(30);
    let mut fragments: Vec<_> = (0..5).flat_map(|id| split_packet(&datagram, id, 1200)).collect();
    fragments.iter().for_each(|fragment| network.send(0, fragment));
    network.run_for(seconds(1));
    let mut received = network[1].take_packets();
    assert!(received != fragments, "the link reorders");
    received.sort();
    fragments.sort();
    assert!(received == fragments);
}

#[test]
fn unanswered_segment_restores_a_lost_entry_as_established() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network.restart(0);
    assert_passes(&mut network, 0, &build_client_segment());
    network.run_for(seconds(600));
    assert_passes(&mut network, 1, &build_server_segment());
}

#[test]
fn connection_survives_the_loss_of_either_entry() {
    for restarted in [0, 1] {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        network.restart(restarted);
        let segments = [build_client_segment(), build_server_segment()];
        assert_passes(&mut network, restarted, &segments[restarted]);
        assert_passes(&mut network, 1 - restarted, &segments[1 - restarted]);
    }
}

#[test]
fn resumed_connection_follows_the_rule_for_the_direction_in_which_it_was_opened() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    let segments = [build_client_segment(), build_server_segment()];
    for case in 0..16 {
        let [restarted, first_sender, kept_rule] = [case & 1, case >> 1 & 1, case >> 2 & 1];
        let restart = [Network::restart, Network::restart_without_origins][case >> 3];
        let mut network = create_network(&rules);
        open_connection(&mut network);
        restart(&mut network, restarted);
        // The first segment to the restarted node only renews the session.
        network.transfer(first_sender, 1 - first_sender, &segments[first_sender]);
        for sender in [first_sender, 1 - first_sender] {
            assert_passes(&mut network, sender, &segments[sender]);
        }
        network.set_rules(&[restarted], &rules[kept_rule..=kept_rule]);
        for _ in 0..2 {
            let received = network.transfer(restarted, 1 - restarted, &segments[restarted]);
            assert_eq!(received.contains(&segments[restarted]), kept_rule == 0, "case={case}");
            restart(&mut network, restarted);
        }
    }
}

#[test]
fn connection_without_a_listener_resumes_in_the_direction_that_is_allowed() {
    for (client_port, restarted) in [(40_000, 1), (20_000, 0)] {
        let mut network = create_network(&[build_rule(0, 1, TCP, None)]);
        let ends = [(get_client().0, client_port), (get_server().0, 50_000)];
        assert_passes(&mut network, 0, &build_tcp(ends[0], ends[1], "S", 100, None));
        network.restart_without_origins(restarted);
        network[restarted].data_plane.get_origins_mut().listening_ports = Some([].into());
        let segment = build_tcp(ends[restarted], ends[1 - restarted], "", 101, Some(101));
        assert_passes(&mut network, restarted, &segment);
    }
}

#[test]
fn untracked_connection_without_a_listener_ends_with_its_rule_after_a_restart() {
    let rules = [build_rule(0, 1, TCP, None), build_rule(1, 0, TCP, None)];
    let mut network = create_network(&rules);
    // As in active FTP, the connection goes from a low port to a listener that accepts only once.
    let (client, server) = ((get_client().0, 20), (get_server().0, 50_000));
    assert_passes(&mut network, 0, &build_tcp(client, server, "S", 100, None));
    assert_passes(&mut network, 1, &build_tcp(server, client, "S", 500, Some(101)));
    network.set_rules(BOTH, &[&rules[..], &[build_rule(1, 0, UDP, None)]].concat());
    evict_origin_records(&mut network);
    network.restart(1);
    let origins = network[1].data_plane.get_origins_mut();
    origins.listening_ports = Some([].into());
    let ends = [server, client].map(|(address, port)| SocketAddrV4::new(address, port));
    origins.inherited.insert(ends.into(), None);
    let segment = build_tcp(client, server, "", 101, Some(501));
    assert_passes(&mut network, 1, &build_tcp(server, client, "", 501, Some(101)));
    assert_passes(&mut network, 0, &segment);
    network.set_rules(&[1], &rules[1..]);
    let received = network.transfer(0, 1, &segment);
    assert!(!received.contains(&segment), "the connection outlives its rule");
}

#[test]
fn peer_that_opens_many_flows_evicts_no_connection() {
    let mut network = Network::new_star(1, 3);
    network.add_peer(1, 2);
    network.add_peer(2, 1);
    let rules = [build_rule(0, 1, TCP, Some(22)), build_rule(2, 0, UDP, None)];
    network.set_rules(&[0, 1, 2], &rules);
    open_connection(&mut network);
    for index in 0..80_000u32 {
        let source = (get_old_address(2), index as u16);
        network.send(2, &build_udp(source, (get_old_address(0), 1000 + (index >> 16) as u16), b""));
        network.run_for(millis(u64::from(index < 100)));
    }
    network.run_for(millis(100));
    assert!((50_000..=65_536).contains(&network[0].get_status(2, network.now).flow_count));
    assert_passes(&mut network, 1, &build_server_segment());
}

#[test]
fn node_without_a_lease_passes_nothing() {
    let mut network = Network::new_pair(1);
    network.echo_for(millis(100));
    network.call(1, |data_plane, context| data_plane.set_forwarding(context, false));
    let report = network.run_echoes(&[(0, 1), (1, 0)], millis(20), seconds(1), |_, _| {});
    assert_eq!(report.lost_count, 100);
    network.call(1, |data_plane, context| data_plane.set_forwarding(context, true));
    assert!(network.echo_for(seconds(1)).max_gap < millis(50));
}

/// A flow skips the evaluation after a change that cannot concern it, but not after one that it
/// was too idle to see.
#[test]
fn open_flows_follow_any_sequence_of_rule_changes() {
    const PORTS: [u16; 3] = [22, 23, 24];
    let mut random = StdRng::seed_from_u64(1);
    let mut network = create_network(&[]);
    for step in 0..300 {
        let mut ports: Vec<_> = PORTS.map(Some).into_iter().filter(|_| random.random()).collect();
        ports.extend(random.random_bool(0.1).then_some(None));
        let rules: Vec<_> = ports.iter().map(|&port| build_rule(0, 1, UDP, port)).collect();
        network.set_rules(BOTH, &rules);
        for port in PORTS.into_iter().filter(|_| random.random()) {
            let packet = build_udp(get_client(), (get_server().0, port), &u32::to_le_bytes(step));
            match ports.contains(&Some(port)) || ports.contains(&None) {
                true => assert_passes(&mut network, 0, &packet),
                false => assert_blocked_at_both_ends(&mut network, 0, &packet),
            }
        }
    }
}
