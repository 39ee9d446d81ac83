//! The path through an old mesh (R35).

use ceview_model::control::PeeringRefusal;
use ceview_model::{LegacyFlow, LegacyReport, LegacyState, NodeId, Operation, Rule, TCP, UDP};
use ceview_tunnel::Event;
use etherparse::Icmpv4Type;
use etherparse::icmpv4::DestUnreachableHeader;

use crate::filter::{BOTH, build_client_segment, build_server_segment, get_client, get_server};
use crate::support::packets::{build_icmp, build_tcp, build_udp, parse_reset};
use crate::support::{Network, build_rule, millis, seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Delivery {
    Legacy,
    Tunnel,
    Denied,
}

fn set_state(network: &mut Network, indexes: &[usize], state: LegacyState) {
    for &index in indexes {
        network.broadcast(Operation::SetLegacyState(NodeId(index as u32), state));
    }
}

fn create_network(rules: &[Rule], state: LegacyState, is_peered: bool) -> Network {
    let mut network = if is_peered { Network::new_pair(1) } else { Network::new(1, 2) };
    BOTH.iter().for_each(|&index| network[index].data_plane.expect_legacy_interface());
    network.set_rules(BOTH, rules);
    set_state(&mut network, BOTH, state);
    network
}

/// Returns whether node `index` delivers `packet`, which arrives on the old mesh.
fn is_accepted(network: &mut Network, index: usize, packet: &Vec<u8>) -> bool {
    network[index].inbox.clear();
    network.call(index, |data_plane, context| data_plane.handle_legacy_packet(context, packet));
    network[index].take_packets().contains(packet)
}

fn transfer_packet(network: &mut Network, sender: usize, packet: &Vec<u8>) -> Delivery {
    let is_tunneled = network.transfer(sender, 1 - sender, packet).contains(packet);
    let is_legacy = std::mem::take(&mut network[sender].legacy_outbox).contains(packet);
    assert!(!(is_tunneled && is_legacy), "the packet took both paths");
    match is_tunneled {
        true => Delivery::Tunnel,
        false if is_legacy && is_accepted(network, 1 - sender, packet) => Delivery::Legacy,
        false => Delivery::Denied,
    }
}

fn open_connection(network: &mut Network) {
    let syn = build_tcp(get_client(), get_server(), "S", 100, None);
    let syn_ack = build_tcp(get_server(), get_client(), "S", 500, Some(101));
    for (sender, segment) in [(0, syn), (1, syn_ack), (0, build_client_segment())] {
        assert_eq!(transfer_packet(network, sender, &segment), Delivery::Legacy);
    }
}

fn build_report(network: &Network, index: usize) -> LegacyReport {
    network[index].data_plane.build_legacy_report(&network[index].view, network.now).unwrap()
}

#[test]
fn flows_from_before_the_peering_keep_their_initiator_through_every_step() {
    let rules = [build_rule(0, 1, TCP, Some(22)), build_rule(0, 1, UDP, Some(22))];
    let mut network = create_network(&rules, LegacyState::Observing, false);
    open_connection(&mut network);
    let request = build_udp(get_client(), get_server(), b"subscribe");
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Legacy);
    BOTH.iter().for_each(|&index| network.add_peer(index, 1 - index));
    let replies = [build_server_segment(), build_udp(get_server(), get_client(), b"stream")];
    for (state, expected) in [
        (LegacyState::Filtering, [Delivery::Legacy; 2]),
        // The first packet starts the handshake.
        (LegacyState::Switched, [Delivery::Legacy, Delivery::Tunnel]),
        (LegacyState::Filtering, [Delivery::Legacy; 2]),
        (LegacyState::Switched, [Delivery::Tunnel; 2]),
        (LegacyState::Retired, [Delivery::Tunnel; 2]),
    ] {
        set_state(&mut network, BOTH, state);
        let actual = replies.each_ref().map(|reply| transfer_packet(&mut network, 1, reply));
        assert_eq!(actual, expected, "state={state}");
    }
    assert!(!is_accepted(&mut network, 1, &request));
}

#[test]
fn observing_node_reports_what_a_filtering_one_denies() {
    let mut network = create_network(&[build_rule(1, 0, TCP, None)], LegacyState::Observing, true);
    open_connection(&mut network);
    network.set_rules(BOTH, &[]);
    network.run_for(seconds(2));
    let flow = LegacyFlow { remote: get_client().0, is_inbound: true, protocol: TCP, port: 22 };
    assert_eq!(build_report(&network, 1).denied_flows, [flow]);
    assert_eq!(transfer_packet(&mut network, 1, &build_server_segment()), Delivery::Legacy);

    set_state(&mut network, &[1], LegacyState::Filtering);
    assert!(!is_accepted(&mut network, 1, &build_client_segment()));
    assert_eq!(transfer_packet(&mut network, 1, &build_server_segment()), Delivery::Denied);
}

#[test]
fn inbound_packet_waits_for_the_record_of_its_source() {
    let mut network =
        create_network(&[build_rule(0, 1, UDP, Some(22))], LegacyState::Filtering, false);
    let [allowed, denied] =
        [22, 23].map(|port| build_udp(get_client(), (get_server().0, port), b"first"));
    assert!(!is_accepted(&mut network, 1, &denied) && !is_accepted(&mut network, 1, &allowed));
    assert!(network[1].events.contains(&Event::PeeringNeeded(get_client().0)));
    network.run_for(millis(50));
    network.add_peer(1, 0);
    assert_eq!(network[1].take_packets(), [allowed]);
}

#[test]
fn old_mesh_cannot_speak_for_a_node_that_is_not_on_it() {
    let request = build_udp(get_client(), get_server(), b"request");
    for state in [LegacyState::Observing, LegacyState::Filtering, LegacyState::Switched] {
        let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))], state, true);
        assert!(is_accepted(&mut network, 1, &request), "state={state}");
        set_state(&mut network, &[0], LegacyState::Absent);
        assert!(!is_accepted(&mut network, 1, &request), "state={state}");
    }
}

#[test]
fn switched_pair_without_a_tunnel_uses_the_old_mesh_and_reports_it() {
    let mut network =
        create_network(&[build_rule(0, 1, UDP, Some(22))], LegacyState::Switched, true);
    let request = build_udp(get_client(), get_server(), b"request");
    network.is_blocked = |_| true;
    for _ in 0..20 {
        assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Legacy);
    }
    assert_eq!(build_report(&network, 1).fallback_peers, [NodeId(0)]);
    network.is_blocked = |_| false;
    network.run_for(seconds(3));
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Tunnel);
    assert_eq!(build_report(&network, 1), LegacyReport::default());
}

#[test]
fn pair_with_an_open_flow_is_reported_from_its_switch_until_its_tunnel_works() {
    let mut network =
        create_network(&[build_rule(0, 1, TCP, Some(22))], LegacyState::Observing, true);
    open_connection(&mut network);
    network.is_blocked = |_| true;
    set_state(&mut network, BOTH, LegacyState::Filtering);
    assert!(!network[1].data_plane.take_has_new_fallback());
    set_state(&mut network, BOTH, LegacyState::Switched);
    let list_fallbacks =
        |network: &Network| [0, 1].map(|it| build_report(network, it).fallback_peers);
    for _ in 0..2 {
        assert!(BOTH.iter().all(|&index| network[index].data_plane.take_has_new_fallback()));
        assert_eq!(list_fallbacks(&network), [[NodeId(1)], [NodeId(0)]]);
        network.run_for(seconds(100));
    }
    network.is_blocked = |_| false;
    network.run_for(seconds(10));
    assert_eq!(list_fallbacks(&network), [[], []]);
}

#[test]
fn packet_that_the_tunnel_has_overtaken_is_no_fallback() {
    let mut network =
        create_network(&[build_rule(0, 1, UDP, Some(22))], LegacyState::Switched, true);
    let request = build_udp(get_client(), get_server(), b"request");
    for expected in [Delivery::Legacy, Delivery::Tunnel] {
        assert_eq!(transfer_packet(&mut network, 0, &request), expected);
    }
    assert!(is_accepted(&mut network, 1, &request));
    network.run_for(seconds(3));
    assert!(!network[1].data_plane.take_has_new_fallback());
    assert_eq!(build_report(&network, 1), LegacyReport::default());
}

#[test]
fn cut_off_machine_keeps_the_old_mesh_until_the_retirement() {
    let rules = [build_rule(0, 1, UDP, Some(22))];
    let [allowed, denied] =
        [22, 23].map(|port| build_udp(get_client(), (get_server().0, port), b"request"));
    let reply = build_udp(get_server(), get_client(), b"reply");
    for state in [LegacyState::Filtering, LegacyState::Switched] {
        let mut network = create_network(&rules, state, true);
        network.apply(1, vec![Operation::SetCutOff(NodeId(0), true)]);
        assert!(is_accepted(&mut network, 1, &allowed) && !is_accepted(&mut network, 1, &denied));
        network.transfer(1, 0, &reply);
        assert!(network[1].legacy_outbox.contains(&reply), "state={state}");
        set_state(&mut network, &[1], LegacyState::Retired);
        assert!(!is_accepted(&mut network, 1, &allowed));
    }
}

/// Returns a filtering pair with a flow, of which the server has cut off the client, and the server's notice.
fn cut_off_client() -> (Network, Vec<u8>, Vec<u8>) {
    let mut network =
        create_network(&[build_rule(0, 1, UDP, Some(22))], LegacyState::Filtering, true);
    let request = build_udp(get_client(), get_server(), b"request");
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Legacy);
    network.apply(1, vec![Operation::SetCutOff(NodeId(0), true)]);
    let [notice] = std::mem::take(&mut network[1].legacy_outbox).try_into().expect("one notice");
    (network, request, notice)
}

#[test]
fn cut_off_node_is_told_by_a_peer_on_the_old_mesh() {
    let (mut network, request, lost_notice) = cut_off_client();
    network.run_for(seconds(1));
    for _ in 0..3 {
        assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Legacy);
    }
    assert_eq!(network[1].legacy_outbox, std::slice::from_ref(&lost_notice));
    assert!(!is_accepted(&mut network, 0, &lost_notice));
    assert!(network[0].events.contains(&Event::CutOffNotice(NodeId(1))), "no notice arrives");
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Denied);

    // The view of a node that has resynced is newer than each notice.
    network.apply(0, Vec::new());
    network[0].events.clear();
    is_accepted(&mut network, 0, &lost_notice);
    assert!(!network[0].events.contains(&Event::CutOffNotice(NodeId(1))));
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Legacy);
}

#[test]
fn notice_from_the_old_mesh_ends_with_its_retirement() {
    let (mut network, request, _) = cut_off_client();
    (0..10).for_each(|_| network.apply(1, Vec::new()));
    network.run_for(seconds(1));
    transfer_packet(&mut network, 0, &request);
    let notice = network[1].legacy_outbox.pop().unwrap();
    is_accepted(&mut network, 0, &notice);
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Denied);
    network.apply(1, vec![Operation::SetCutOff(NodeId(0), false)]);
    set_state(&mut network, BOTH, LegacyState::Retired);
    is_accepted(&mut network, 0, &notice);
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Tunnel);
}

/// A known issue: only a pair without a session uses the old mesh.
#[test]
#[should_panic(expected = "the pair waits for its tunnel")]
fn switched_pair_returns_to_the_old_mesh_within_five_seconds_of_losing_its_path() {
    let mut network =
        create_network(&[build_rule(0, 1, UDP, Some(22))], LegacyState::Switched, true);
    let request = build_udp(get_client(), get_server(), b"request");
    for expected in [Delivery::Legacy, Delivery::Tunnel] {
        assert_eq!(transfer_packet(&mut network, 0, &request), expected);
    }
    network.is_blocked = |_| true;
    let deadline = network.now + seconds(5);
    while transfer_packet(&mut network, 0, &request) != Delivery::Legacy {
        assert!(network.now < deadline, "the pair waits for its tunnel");
        network.run_for(millis(100));
    }
}

#[test]
fn filtering_hub_sends_errors_only_about_what_it_forwards() {
    let mut network = create_network(&[], LegacyState::Filtering, true);
    let code = DestUnreachableHeader::FragmentationNeeded { next_hop_mtu: 1380 };
    for (destination, is_sent) in [([192, 0, 2, 9].into(), true), (get_server().0, false)] {
        let quote = build_udp(get_client(), (destination, 22), b"request");
        let icmp_type = Icmpv4Type::DestinationUnreachable(code.clone());
        let error = build_icmp(get_server().0, get_client().0, icmp_type, &quote);
        network.send(1, &error);
        assert_eq!(network[1].legacy_outbox.contains(&error), is_sent, "destination={destination}");
    }
}

#[test]
fn filtering_resets_a_denied_connection_that_has_no_filter_entry() {
    for is_related in [true, false] {
        let mut network = create_network(&[], LegacyState::Observing, false);
        open_connection(&mut network);
        set_state(&mut network, BOTH, LegacyState::Filtering);
        assert!(!is_accepted(&mut network, 1, &build_client_segment()));
        match is_related {
            true => network.add_peer(1, 0),
            false => network.call(1, |data_plane, context| {
                data_plane.handle_peering_refusal(
                    context,
                    get_client().0,
                    PeeringRefusal::DeniedByPolicy,
                )
            }),
        }
        for packets in [network[1].take_packets(), network[1].legacy_outbox.clone()] {
            assert!(packets.iter().any(|it| parse_reset(it).is_some()), "is_related={is_related}");
        }
    }
}

/// The other machine is no peer until after the restart.
#[test]
fn observed_udp_flow_keeps_its_initiator_through_a_restart() {
    let mut network =
        create_network(&[build_rule(0, 1, UDP, Some(22))], LegacyState::Observing, false);
    let request = build_udp(get_client(), get_server(), b"subscribe");
    assert_eq!(transfer_packet(&mut network, 0, &request), Delivery::Legacy);
    network.restart(1);
    network[1].data_plane.expect_legacy_interface();
    let stream = build_udp(get_server(), get_client(), b"stream");
    assert_eq!(transfer_packet(&mut network, 1, &stream), Delivery::Legacy);
    BOTH.iter().for_each(|&index| network.add_peer(index, 1 - index));
    set_state(&mut network, BOTH, LegacyState::Filtering);
    let delivery = transfer_packet(&mut network, 1, &stream);
    assert_eq!(delivery, Delivery::Legacy, "the stream has lost its initiator");
}
