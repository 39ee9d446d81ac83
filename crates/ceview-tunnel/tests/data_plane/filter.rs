//! The stateful filter (R7).

use std::sync::Arc;

use ceview_model::{ICMP, Identity, NodeId, Operation, Rule, RuleSet, Selector, TCP, UDP};
use ceview_tunnel::{DropReason, RefusalReason};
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
pub const BOTH: &[usize] = &[0, 1];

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
pub fn assert_blocked_at_both_ends(network: &mut Network, sender: usize, packet: &[u8]) {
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
        let identity =
            Identity { name: "node-0".into(), tags: vec![tag.into()], user: None, site: None };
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
            // The notice of the revocation is lost.
            network.loss_rate = 1.0;
            for edit in &edits {
                network.apply(1, vec![edit.clone()]);
                network.run_for(seconds(1));
            }
            network.loss_rate = 0.0;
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

#[test]
fn a_server_probes_a_client_that_has_forgotten_the_reset() {
    let rules = [build_rule(0, 1, TCP, Some(22))];
    let mut network = create_network(&rules);
    open_connection(&mut network);
    for rules in [&[][..], &rules] {
        network.set_rules(&[0], rules);
        // The notice of the revocation is lost.
        for (loss_rate, duration) in [(1.0, seconds(1)), (0.0, seconds(129))] {
            network.loss_rate = loss_rate;
            network.run_for(duration);
        }
    }
    BOTH.iter().for_each(|&index| network[index].inbox.clear());
    network.set_rules(&[1], &[]);
    network.set_rules(&[1], &rules);
    network.run_for(seconds(10));
    assert!(network[0].inbox.is_empty());
    assert_eq!(parse_reset(&network[1].take_packets()[0]), Some((101, 500)));
}

#[test]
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
        BOTH.iter().for_each(|&index| network[index].inbox.clear());
        // The agent's rounds of probes.
        for interval in [2, 12, 10] {
            network.send(1, &build_tcp(get_server(), client, "", 501, Some(101)));
            network.run_for(seconds(interval));
        }
        let resets = Vec::from_iter(network[1].take_packets().iter().map(|it| parse_reset(it)));
        assert_eq!(resets.first(), Some(&Some((101, 501))), "{message}");
    }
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
        let identity =
            Identity { name: "node-0".into(), tags: vec![tag.into()], user: None, site: None };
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

#[test]
fn an_access_grant_admits_no_flow_from_an_agent_that_gets_no_grant() {
    use ceview_model::{AccessGrant, AccessGrants, Capabilities, ChangeId, Endpoints};

    let network = &mut Network::new_pair(1);
    // Only the source holds the rule, as it does during a stage.
    let rule = build_rule(0, 1, TCP, Some(22));
    network.set_rules(&[0], std::slice::from_ref(&rule));
    network[1].view.access = AccessGrants::from(vec![Arc::new(AccessGrant {
        id: ChangeId(1),
        source: rule.source,
        destination: rule.destination,
        services: vec![rule.service],
        started_at: Default::default(),
        duration: seconds(60),
    })]);
    network[1].view.access.activate(|_| true);
    open_connection(network);

    let current = Endpoints::clone(&network[0].endpoints);
    let previous = Endpoints { capabilities: Capabilities::default(), ..current.clone() };
    for (version, endpoints, is_granted) in [(100, previous, false), (101, current, true)] {
        network[1].view.set_endpoints(NodeId(0), Arc::new(Endpoints { version, ..endpoints }));
        network.call(1, |plane, context| plane.handle_endpoints_change(context, NodeId(0)));
        let syn = build_tcp((get_old_address(0), version as u16), get_server(), "S", 100, None);
        assert_eq!(network.transfer(0, 1, &syn).contains(&syn), is_granted);
        let segment = build_client_segment();
        assert!(is_granted || !network.transfer(0, 1, &segment).contains(&segment));
    }
}

/// In a staged change, a node holds its own version's rules as a destination, and both as a source.
#[test]
fn two_nodes_that_both_deny_a_staged_flow_exchange_no_datagrams() {
    let [first, second] = [0, 1].map(get_old_address);
    let build_pair = |ports: [u16; 2]| {
        let (first, second) = ((first, ports[0]), (second, ports[1]));
        (UDP, [build_udp(first, second, b"gossip"), build_udp(second, first, b"gossip")])
    };
    let raw_pair = (GRE, [build_raw(first, second, GRE), build_raw(second, first, GRE)]);
    for (protocol, packets) in [build_pair([7946, 7946]), build_pair([1000, 2000]), raw_pair] {
        let rules = [build_rule(0, 1, protocol, None), build_rule(1, 0, protocol, None)];
        let mut network = create_network(&[]);
        // The last case reverts a flow that was allowed.
        for accepts in [[false, false], [false, true], [true, false], [true, true], [false, false]]
        {
            for index in [0, 1] {
                let held = if accepts[index] { &rules[..] } else { &rules[index..=index] };
                network.set_rules(&[index], held);
            }
            // The first round opens both entries, with datagrams that cross.
            BOTH.iter().for_each(|&sender| network.send(sender, &packets[sender]));
            network.run_for(millis(100));
            let is_allowed = accepts.contains(&true);
            for sender in [0, 1] {
                let is_received =
                    network[1 - sender].inbox.iter().any(|it| it.1 == packets[sender]);
                assert_eq!(is_received, is_allowed, "accepts={accepts:?} sender={sender}");
            }
            for sender in [0, 1] {
                let received = network.transfer(sender, 1 - sender, &packets[sender]);
                assert_eq!(received.contains(&packets[sender]), is_allowed, "accepts={accepts:?}");
            }
        }
    }
}

/// A known issue: an agent before 0.6.0 neither sets nor reads the flag of a datagram that is no reply.
#[test]
#[should_panic(expected = "a datagram passes that both nodes deny")]
fn staged_flow_that_both_deny_passes_no_datagram_with_an_agent_before_0_6_0() {
    let mut network = create_network(&[]);
    let ends = [0, 1].map(|index| (get_old_address(index), 7946));
    let packets = [0, 1].map(|sender| build_udp(ends[sender], ends[1 - sender], b"gossip"));
    for index in [0, 1] {
        network.set_rules(&[index], &[build_rule(index, 1 - index, UDP, None)]);
    }
    for peer in network[0].view.peers.values_mut() {
        let capabilities = &mut Arc::make_mut(&mut peer.endpoints).capabilities;
        *capabilities = capabilities.without(ceview_model::Capability::UnsolicitedFlag);
    }
    BOTH.iter().for_each(|&sender| network.send(sender, &packets[sender]));
    network.run_for(millis(100));
    let has_passed = network.transfer(0, 1, &packets[0]).contains(&packets[0]);
    assert!(!has_passed, "a datagram passes that both nodes deny");
}

/// A known issue: the notice is the tunnel's last message, so nothing repeats it.
#[test]
#[should_panic(expected = "the client gets no reset")]
fn connection_is_reset_if_the_notice_of_an_ended_peering_is_lost() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network[0].inbox.clear();
    network.loss_rate = 1.0;
    network.set_rules(&[1], &[]);
    network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
    network.run_for(millis(600));
    network.loss_rate = 0.0;
    for _ in 0..10 {
        network.send(0, &build_client_segment());
        network.run_for(seconds(1));
    }
    let has_reset = network[0].take_packets().iter().any(|it| parse_reset(it).is_some());
    assert!(has_reset, "the client gets no reset");
}

/// Node 0 keeps the rule, as without a controller.
#[test]
fn connection_is_reset_at_an_end_that_lacks_the_removal() {
    for (is_peering_dropped, is_notice_lost) in [(false, false), (false, true), (true, false)] {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        network[0].inbox.clear();
        network.loss_rate = if is_notice_lost { 1.0 } else { 0.0 };
        network.set_rules(&[1], &[]);
        if is_peering_dropped {
            network.apply(1, vec![Operation::RemovePeer(NodeId(0))]);
        }
        network.run_for(millis(600));
        if is_notice_lost {
            network.loss_rate = 0.0;
            assert!(network.transfer(0, 1, &build_client_segment()).is_empty());
        }
        let resets: Vec<_> = network[0].take_packets().iter().map(|it| parse_reset(it)).collect();
        let case =
            format!("is_peering_dropped={is_peering_dropped} is_notice_lost={is_notice_lost}");
        assert_eq!(resets, [Some((501, 101))], "{case}");
        assert_eq!(network[0].take_refusals(), [RefusalReason::DeniedByPolicy], "{case}");
    }
}

#[test]
fn datagram_gets_an_error_at_an_end_that_lacks_the_removal() {
    let rules = [build_rule(0, 1, UDP, Some(22))];
    let mut network = create_network(&rules);
    let request = build_udp(get_client(), get_server(), b"");
    assert_passes(&mut network, 0, &request);
    network.set_rules(&[1], &[]);
    (0..10).for_each(|_| network.send(0, &request));
    network.run_for(millis(100));
    let error = build_unreachable(&request, DestUnreachableHeader::FilterProhibited);
    assert_eq!(network[0].take_packets(), [error.clone(), error]);
    network.set_rules(&[1], &rules);
    assert_passes(&mut network, 0, &request);
}

/// The sender's next retransmission would take as long again as the outage has.
#[test]
fn segment_that_was_lost_in_an_outage_is_repeated_if_it_is_still_allowed() {
    for is_allowed in [true, false] {
        let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
        open_connection(&mut network);
        network.run_for(seconds(1));
        let segment = build_tcp(get_client(), get_server(), "F", 101, Some(501));
        network.loss_rate = 1.0;
        for interval_ms in [260, 520, 520] {
            assert!(network.transfer(0, 1, &segment).is_empty());
            network.run_for(millis(interval_ms - 100));
        }
        if !is_allowed {
            network.set_rules(&[0], &[]);
        }
        network.loss_rate = 0.0;
        network.run_for(millis(600));
        assert_eq!(network[1].take_packets().contains(&segment), is_allowed);
    }
}
