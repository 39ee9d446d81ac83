//! The aggregation of allowed and denied packets.

use std::net::Ipv4Addr;

use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_model::{NodeId, TCP, UDP};
use ceview_tunnel::{FlowGroup, FlowLog, FlowRemote, FlowService, FlowTotals, RefusalReason};

use crate::filter::{
    BOTH, assert_blocked_at_both_ends, assert_passes, create_network, get_client, get_server,
    open_connection,
};
use crate::support::packets::{build_tcp, build_udp};
use crate::support::{Network, build_rule};

fn create_logging_network(protocol: u8, port: Option<u16>) -> Network {
    let mut network = create_network(&[build_rule(0, 1, protocol, port)]);
    BOTH.iter().for_each(|&index| network[index].data_plane.enable_flow_log([].into()));
    network
}

fn take_records(network: &mut Network, index: usize) -> Vec<(FlowGroup, FlowService, FlowTotals)> {
    let records = network[index].data_plane.take_flow_batch().records.into_iter();
    records.map(|((group, service), totals)| (group, service, *totals)).collect()
}

#[test]
fn both_ends_attribute_each_packet_once_to_the_initiator_and_the_rule() {
    let mut network = create_logging_network(TCP, Some(22));
    open_connection(&mut network);
    let reply = build_tcp(get_server(), get_client(), "", 501, Some(101));
    // The second interval has only a reply on the open connection.
    for (flow_count, packet_count, byte_counts) in [(1, 3, [80, 40]), (0, 1, [0, 40])] {
        for index in [0, 1] {
            let [(group, service, totals)] = take_records(&mut network, index).try_into().unwrap();
            assert_eq!(group.remote, FlowRemote::Peer(NodeId(1 - index as u32)));
            assert_eq!((group.is_inbound, group.denial), (index == 1, None));
            assert_eq!(service, FlowService::Port { protocol: TCP, port: 22 });
            assert_eq!(totals.rule, Some(build_rule(0, 1, TCP, Some(22))));
            assert_eq!(totals.generation, network[index].view.head.generation);
            assert_eq!((totals.flow_count, totals.packet_count), (flow_count, packet_count));
            assert_eq!(totals.sent_byte_count, byte_counts[index]);
            assert_eq!(totals.received_byte_count, byte_counts[1 - index]);
        }
        assert_passes(&mut network, 1, &reply);
    }
}

#[test]
fn a_rule_change_separates_allowed_from_denied_packets_at_each_end() {
    let mut network = create_logging_network(UDP, Some(22));
    let packet = build_udp(get_client(), get_server(), b"data");
    assert_passes(&mut network, 0, &packet);
    network.set_rules(BOTH, &[]);
    assert_blocked_at_both_ends(&mut network, 0, &packet);
    for index in [0, 1] {
        let [(_, _, allowed), (group, _, denied)] =
            take_records(&mut network, index).try_into().unwrap();
        assert!(allowed.rule.is_some() && allowed.generation < denied.generation);
        assert_eq!(group.denial, Some(RefusalReason::DeniedByPolicy));
        // The sender's filter has denied both attempts, of which the second was sent anyway.
        assert_eq!((denied.rule, denied.packet_count), (None, [2, 1][index]));
        assert_eq!(allowed.packet_count, 1);
    }
}

#[test]
fn a_node_without_a_selected_tag_records_nothing() {
    let mut network = create_logging_network(TCP, Some(22));
    network[0].data_plane.enable_flow_log(["tag:other".into()].into());
    open_connection(&mut network);
    assert_eq!([0, 1].map(|index| take_records(&mut network, index).len()), [0, 1]);
}

#[test]
fn scans_leave_a_bounded_table_that_accounts_for_every_packet() {
    let mut network = create_logging_network(TCP, Some(22));
    for port in 1..=u16::MAX {
        network.send(0, &build_udp(get_client(), (get_server().0, port), b"scan"));
    }
    let records = take_records(&mut network, 0);
    assert_eq!(records.len(), FlowLog::MAX_SERVICE_COUNT + 1);
    assert_eq!(records.last().unwrap().1, FlowService::Other);
    assert_eq!(records.iter().map(|it| it.2.packet_count).sum::<u64>(), 65_535);

    let address_count = FlowLog::MAX_DENIED_RECORD_COUNT + 100;
    let addresses = (0..address_count).map(|it| Ipv4Addr::from_bits(0x0a0a_1000 + it as u32));
    for address in addresses.clone() {
        network.send(0, &build_udp(get_client(), (address, 7), b"scan"));
        network.call(0, |plane, context| {
            plane.handle_peering_refusal(context, address, PeeringRefusal::DeniedByPolicy)
        });
        network.run_for(crate::support::millis(100));
    }
    open_connection(&mut network);
    let batch = network[0].data_plane.take_flow_batch();
    assert_eq!(batch.records.len(), FlowLog::MAX_DENIED_RECORD_COUNT + 1);
    assert_eq!(batch.lost_packet_count, 100);
    let groups = Vec::from_iter(batch.records.into_keys().map(|(group, _)| group));
    assert_eq!((groups[0].denial, groups[1].denial), (None, Some(RefusalReason::UnknownPeer)));
    let first_target = PeerTarget::Address(addresses.min().unwrap());
    assert_eq!(groups[1].remote, FlowRemote::Unknown(first_target));
}
