//! Renumbering (R14, R16).

use ceview_model::{Addresses, NodeId, Operation, TCP, UDP};
use ceview_tunnel::{DropReason, Event, RefusalReason};
use etherparse::icmpv4::DestUnreachableHeader;
use rand::RngExt;

use crate::filter::{
    assert_passes, build_client_segment, build_server_segment, create_network, get_client,
    get_server, open_connection,
};
use crate::support::packets::{build_tcp, build_udp, build_unreachable, parse_reset, split_packet};
use crate::support::{Network, build_rule, get_new_address, get_old_address, millis, seconds};
use crate::usage::{LEAF_COUNT, create_busy_hub};

fn renumber(network: &mut Network, steps: std::ops::Range<usize>) {
    for step in steps {
        (0..2).for_each(|index| network.broadcast(Network::plan_renumber(index)[step].clone()));
    }
}

#[test]
fn renumber_loses_no_packet_when_views_differ() {
    for seed in 0..30 {
        let mut network = Network::new_pair(seed);
        let [first, second] = [0, 1].map(Network::plan_renumber);
        let generations = [
            vec![first[0].clone(), second[0].clone()],
            vec![first[1].clone()],
            vec![second[1].clone()],
            vec![first[2].clone(), second[2].clone()],
        ];
        // A generation exists once the nodes that it depends on have applied an earlier one.
        let mut counts = [0; 2];
        let mut drain_tick_count = 0;
        let report =
            network.run_echoes(&[(0, 1), (1, 0)], millis(20), seconds(10), |network, _| {
                drain_tick_count += usize::from(counts[0].min(counts[1]) >= 3);
                let gates = [true, counts[0] >= 1, counts[1] >= 1, drain_tick_count > 2, false];
                for (index, count) in counts.iter_mut().enumerate() {
                    if gates[*count] && network.rng.random_bool(0.1) {
                        network.apply(index, generations[*count].clone());
                        *count += 1;
                    }
                }
            });
        assert_eq!((counts, report.lost_count), ([4, 4], 0), "seed={seed}");
    }
}

#[test]
fn idle_connection_outlives_its_addresses() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    renumber(&mut network, 0..3);
    network.run_for(seconds(3600));
    assert_passes(&mut network, 1, &build_server_segment());
    assert_passes(&mut network, 0, &build_client_segment());
}

#[test]
fn a_flow_arrives_at_the_dialed_address_and_an_old_one_from_the_old_source() {
    let mut network = create_network(&[build_rule(0, 1, UDP, None)]);
    renumber(&mut network, 0..2);
    let ([old_client, old_server], [new_client, new_server]) =
        ([0, 1].map(get_old_address), [0, 1].map(get_new_address));
    for (port, source, destination, expected_source) in [
        (1, old_client, old_server, old_client),
        (2, new_client, old_server, old_client),
        (3, old_client, new_server, old_client),
        (4, new_client, new_server, new_client),
    ] {
        let [sent, expected] = [source, expected_source]
            .map(|it| build_udp((it, port), (destination, 22), b"request"));
        assert_eq!(network.transfer(0, 1, &sent), [expected], "port={port}");
        let [sent, expected] =
            [expected_source, source].map(|it| build_udp((destination, 22), (it, port), b"reply"));
        assert_eq!(network.transfer(1, 0, &sent), [expected], "port={port}");
    }
}

#[test]
fn connections_that_share_their_ports_keep_their_own_addresses() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    renumber(&mut network, 0..3);
    let (client, server) = ((get_new_address(0), get_client().1), (get_new_address(1), 22));
    for (flags, reply_flags) in [("S", "S"), ("", ""), ("R", "R")] {
        assert_passes(&mut network, 0, &build_tcp(client, server, flags, 7777, None));
        assert_passes(&mut network, 1, &build_tcp(server, client, reply_flags, 1, Some(7778)));
        assert_passes(&mut network, 0, &build_client_segment());
        assert_passes(&mut network, 1, &build_server_segment());
    }
}

#[test]
fn one_way_flow_on_retired_addresses_outlives_the_entry_of_its_receiver() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let datagram = build_udp(get_client(), get_server(), b"log line");
    assert_passes(&mut network, 0, &datagram);
    renumber(&mut network, 0..3);
    let count_old_flows = |network: &Network| {
        [&network[0], &network[1]].map(|node| {
            let flows = node.data_plane.list_old_flows(None, &node.view, network.now);
            flows.iter().filter(|flow| flow.port == 22).count()
        })
    };
    assert_eq!(count_old_flows(&network), [1, 1]);
    network[1].is_reachable = false;
    for _ in 0..4 {
        network.send(0, &datagram);
        network.run_for(seconds(60));
    }
    assert_eq!(count_old_flows(&network), [1, 0]);
    network[1].is_reachable = true;
    assert!(network.transfer(0, 1, &datagram).is_empty());
    assert!(network[0].take_packets().is_empty(), "the sender's application got the refusal");
    let expected = build_udp((get_new_address(0), 40_000), (get_new_address(1), 22), b"log line");
    assert_eq!(network.transfer(0, 1, &datagram), [expected]);
    network.run_for(seconds(200));
    assert_eq!(count_old_flows(&network), [0, 0]);
}

#[test]
fn hub_scans_its_old_flows_in_bounded_calls() {
    let mut network = create_busy_hub();
    renumber(&mut network, 0..3);
    let (data_plane, view, now) = (&network[0].data_plane, &network[0].view, network.now);
    let mut scan = data_plane.start_old_flow_scan();
    let call_count = (1..).find(|_| data_plane.advance_old_flow_scan(&mut scan, view, now));
    assert_eq!(call_count, Some(LEAF_COUNT));
    let flows = data_plane.list_old_flows(Some(scan), view, now);
    let remotes = Vec::from_iter(flows.iter().map(|flow| flow.remote));
    assert_eq!(remotes, Vec::from_iter((1..=LEAF_COUNT).map(get_old_address)));
}

#[test]
fn new_flow_to_or_from_a_retired_address_fails_at_once() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    renumber(&mut network, 0..3);
    let (old_client, old_server) = (get_client(), get_server());
    let (new_client, new_server) = ((get_new_address(0), 50_000), (get_new_address(1), 22));
    // The last pair reuses the ports of the open connection, with another sequence number.
    for (client, server) in
        [(new_client, old_server), (old_client, new_server), (old_client, old_server)]
    {
        network.send(0, &build_tcp(client, server, "S", 7777, None));
        assert_eq!(network[0].take_refusals(), [RefusalReason::AddressRetired]);
    }
    assert_passes(&mut network, 0, &build_tcp(new_client, new_server, "S", 7777, None));
    assert_passes(&mut network, 0, &build_client_segment());
}

#[test]
fn errors_and_fragments_are_translated() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    renumber(&mut network, 0..2);
    let payload = [7; 2999];
    let sent = build_udp((get_new_address(0), 40_000), get_server(), &payload);
    let received = build_udp(get_client(), get_server(), &payload);
    assert_eq!(network.transfer(0, 1, &sent), std::slice::from_ref(&received));
    renumber(&mut network, 2..3);

    let [sent_fragments, received_fragments] =
        [&sent, &received].map(|datagram| split_packet(datagram, 1, 1200));
    for (fragment, expected) in sent_fragments.iter().zip(received_fragments) {
        assert_eq!(network.transfer(0, 1, fragment), [expected]);
    }
    let [expected_error, error] = [&sent, &received]
        .map(|datagram| build_unreachable(&datagram[..101], DestUnreachableHeader::Port));
    assert_eq!(network.transfer(1, 0, &error), [expected_error]);
}

#[test]
fn reply_from_the_current_address_reaches_a_retired_one() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    assert_passes(&mut network, 0, &build_udp(get_client(), get_server(), b"request"));
    renumber(&mut network, 0..3);
    let reply = build_udp((get_new_address(1), 22), get_client(), b"reply");
    assert_eq!(network.transfer(1, 0, &reply), [build_udp(get_server(), get_client(), b"reply")]);
}

#[test]
fn connection_keeps_its_peer_when_the_address_gets_another_owner() {
    let mut network = Network::new_star(1, 3);
    network
        .set_rules(&[0, 1, 2], &[build_rule(0, 1, TCP, Some(22)), build_rule(0, 2, TCP, Some(22))]);
    open_connection(&mut network);
    network.broadcast(Network::plan_renumber(1)[2].clone());
    network.broadcast(Operation::SetAddresses(NodeId(2), Addresses::Single(get_old_address(1))));
    assert_passes(&mut network, 0, &build_client_segment());
    let syn = build_tcp((get_client().0, 50_000), get_server(), "S", 1, None);
    assert_eq!(network.transfer(0, 2, &syn), [syn]);
}

#[test]
fn peer_cannot_use_a_source_address_that_it_does_not_own() {
    let mut network = create_network(&[build_rule(0, 1, UDP, None), build_rule(0, 1, TCP, None)]);
    open_connection(&mut network);
    let (source, other) = (get_old_address(5), get_old_address(6));
    let set_address = |id, address| Operation::SetAddresses(NodeId(id), Addresses::Single(address));
    for destination in [get_old_address(1), other] {
        network.apply(0, vec![set_address(0, source), set_address(1, destination)]);
        let (client, server) = ((source, get_client().1), (destination, 22));
        // The first packet has the ports and sequence numbers of the open connection.
        for packet in [
            build_tcp(client, server, "", 101, Some(501)),
            build_tcp(client, server, "S", 7777, None),
            build_udp(client, server, b""),
        ] {
            let previous_count = network[1].get_drop_count(DropReason::InvalidAddress);
            assert!(network.transfer(0, 1, &packet).is_empty(), "packet={packet:?}");
            assert_eq!(network[1].get_drop_count(DropReason::InvalidAddress), previous_count + 1);
        }
    }
    assert_passes(&mut network, 0, &build_client_segment());
}

#[test]
fn connection_on_retired_addresses_is_reset_when_its_peer_has_restarted() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    renumber(&mut network, 0..3);
    network.restart_without_flows(1);
    network[0].inbox.clear();
    assert!(network.transfer(0, 1, &build_client_segment()).is_empty());
    assert!(network.transfer(0, 1, &build_client_segment()).is_empty());
    assert_eq!(parse_reset(&network[0].take_packets()[0]), Some((501, 101)));
}

#[test]
fn node_that_has_moved_reaches_a_peer_that_knows_only_its_old_address() {
    let mut network = create_network(&[build_rule(0, 1, UDP, Some(22))]);
    let unmoved = Addresses::Accepting { old: get_old_address(1), new: get_old_address(1) };
    let switch = Network::plan_renumber(0)[1].clone();
    network.apply(0, vec![switch, Operation::SetAddresses(NodeId(1), unmoved)]);
    let sent = build_udp((get_new_address(0), 40_000), get_server(), b"");
    assert_eq!(network.transfer(0, 1, &sent), [build_udp(get_client(), get_server(), b"")]);
}

#[test]
fn connections_from_a_peer_that_missed_an_abort_can_share_their_ports() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    let [accept, _, _] = Network::plan_renumber(0);
    network.apply(0, vec![accept, Network::plan_renumber(1)[1].clone()]);
    let (client, aborted) = (get_client(), (get_new_address(1), 22));
    let [sent, expected] = [aborted, get_server()].map(|it| build_tcp(client, it, "S", 1, None));
    assert_eq!(network.transfer(0, 1, &sent), [expected]);
    let [sent, expected] = [get_server(), aborted].map(|it| build_tcp(it, client, "S", 9, Some(2)));
    assert_eq!(network.transfer(1, 0, &sent), [expected]);

    // The second connection gets the first free port, and the third has that port itself.
    let [second, third] = [1024, 1025].map(|port| (client.0, port));
    let connections =
        [(client, client, aborted), (client, second, get_server()), (second, third, get_server())];
    for (flags, connections) in [("S", &connections[1..]), ("", &connections)] {
        for &(source, shown, dialed) in connections {
            let acknowledgment = flags.is_empty().then_some(10);
            let sent = build_tcp(source, dialed, flags, 2, acknowledgment);
            let expected = build_tcp(shown, get_server(), flags, 2, acknowledgment);
            assert_eq!(network.transfer(0, 1, &sent), [expected]);
            let sent = build_tcp(get_server(), shown, flags, 10, Some(3));
            let expected = build_tcp(dialed, source, flags, 10, Some(3));
            assert_eq!(network.transfer(1, 0, &sent), [expected]);
        }
    }
}

#[test]
fn connection_to_an_aborted_address_can_share_the_ports_of_an_earlier_one() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    let [accept, _, _] = Network::plan_renumber(0);
    network.apply(0, vec![accept, Network::plan_renumber(1)[1].clone()]);
    let (client, aborted) = (get_client(), (get_new_address(1), 22));
    for flags in ["S", ""] {
        for (shown, dialed) in [(client, get_server()), ((client.0, 1024), aborted)] {
            let (sequence, acknowledgment) = if flags == "S" { (1, None) } else { (2, Some(10)) };
            let [sent, expected] = [(client, dialed), (shown, get_server())]
                .map(|it| build_tcp(it.0, it.1, flags, sequence, acknowledgment));
            assert_eq!(network.transfer(0, 1, &sent), [expected]);
            let [sent, expected] = [(get_server(), shown), (dialed, client)]
                .map(|it| build_tcp(it.0, it.1, flags, sequence + 8, Some(2)));
            assert_eq!(network.transfer(1, 0, &sent), [expected]);
        }
    }
}

#[test]
fn connection_between_addresses_from_two_renumbers_ago_is_refused() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    renumber(&mut network, 0..3);
    for index in 0..2 {
        let addresses = Addresses::Single([172, 16, 0, 1 + index].into());
        network.broadcast(Operation::SetAddresses(NodeId(index.into()), addresses));
    }
    network.send(0, &build_tcp(get_client(), get_server(), "S", 100, None));
    assert_eq!(network[0].take_refusals(), [RefusalReason::AddressRetired]);
}

#[test]
fn late_connection_to_a_retired_address_does_not_displace_one_on_its_ports() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    renumber(&mut network, 0..2);
    let (client, server) = ((get_new_address(0), 40_000), (get_new_address(1), 22));
    assert_passes(&mut network, 0, &build_tcp(client, server, "S", 100, None));
    network.apply(1, [0, 1].map(|index| Network::plan_renumber(index)[2].clone()).into());
    network.transfer(0, 1, &build_tcp(get_client(), get_server(), "S", 7777, None));
    assert_passes(&mut network, 1, &build_tcp(server, client, "S", 500, Some(101)));
}

#[test]
fn late_connection_to_a_retired_address_is_reset_and_blocks_no_other() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    renumber(&mut network, 0..2);
    network.apply(1, [0, 1].map(|index| Network::plan_renumber(index)[2].clone()).into());
    assert!(
        network.transfer(0, 1, &build_tcp(get_client(), get_server(), "S", 7, None)).is_empty()
    );
    assert_eq!(parse_reset(&network[0].take_packets()[0]), Some((0, 8)));
    let (client, server) = ((get_new_address(0), 40_000), (get_new_address(1), 22));
    assert_passes(&mut network, 0, &build_tcp(client, server, "S", 100, None));
}

/// A kernel interface has given up the address by then, so the application cannot answer.
#[test]
fn connection_on_retired_addresses_that_a_cut_off_ended_is_reset_at_its_other_end() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    renumber(&mut network, 0..3);
    for is_cut_off in [true, false] {
        network[0].is_reachable = !is_cut_off;
        network.apply(1, vec![Operation::SetCutOff(NodeId(0), is_cut_off)]);
        network.run_for(seconds(20));
    }
    for _ in 0..2 {
        network.transfer(0, 1, &build_client_segment());
    }
    assert_eq!(network[0].take_packets().pop().and_then(|it| parse_reset(&it)), Some((501, 101)));
}

/// The controllers learn of a dial to a retired range from the request.
#[test]
fn dial_between_retired_addresses_requests_a_peering() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    renumber(&mut network, 0..3);
    let request = Event::PeeringNeeded(get_server().0);
    network.send(0, &build_client_segment());
    assert!(!network[0].events.contains(&request));
    network.send(0, &build_tcp(get_client(), get_server(), "S", 100, None));
    assert!(network[0].events.contains(&request));
}

/// The server's FIN overtakes a lost part of its response, or is lost with it.
#[test]
fn connection_holds_its_retired_addresses_until_both_fins_are_acknowledged() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    let count_old_flows = |network: &Network| {
        [&network[0], &network[1]].map(|node| {
            let flows = node.data_plane.list_old_flows(None, &node.view, network.now);
            flows.iter().filter(|flow| flow.port == 22).count()
        })
    };
    let (client, server) = (get_client(), get_server());
    open_connection(&mut network);
    renumber(&mut network, 0..3);
    assert_passes(&mut network, 0, &build_tcp(client, server, "F", 101, Some(501)));
    assert_passes(&mut network, 1, &build_tcp(server, client, "F", 901, Some(102)));
    assert_passes(&mut network, 0, &build_tcp(client, server, "", 102, Some(501)));
    for outage in [seconds(10), seconds(600)] {
        network.run_for(outage);
        assert_eq!(count_old_flows(&network), [1, 1], "outage={outage:?}");
    }
    assert_passes(&mut network, 1, &build_tcp(server, client, "", 501, Some(102)));
    assert_passes(&mut network, 0, &build_tcp(client, server, "", 102, Some(902)));
    network.run_for(seconds(4));
    assert_eq!(count_old_flows(&network), [0, 0]);
}
