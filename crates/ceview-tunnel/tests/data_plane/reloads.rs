//! A data plane that continues another one's sessions and flows (R40).

use std::collections::BTreeSet;

use ceview_model::TCP;
use ceview_tunnel::DropReason;

use crate::filter::{
    assert_passes, build_client_segment, build_server_segment, create_network, open_connection,
};
use crate::support::NatKind::{PortRestricted, Symmetric};
use crate::support::packets::parse_reset;
use crate::support::{Datagram, Nat, Network, build_rule, millis, seconds};

const INITIATION_TYPE: u8 = 1;
const TRANSPORT_TYPE: u8 = 4;

/// Sends echoes for `duration_s`, and reloads the two nodes in turn every 330 ms.
fn echo_with_reloads(network: &mut Network, duration_s: u64) -> crate::support::EchoReport {
    network.run_echoes(&[(0, 1)], millis(10), seconds(duration_s), |network, elapsed| {
        if elapsed.as_millis() % 330 == 320 {
            network.reload((elapsed.as_millis() / 330 % 2) as usize);
        }
    })
}

#[test]
fn reloads_lose_no_packet_need_no_handshake_and_repeat_no_nonce() {
    let mut network = Network::new_pair(1);
    let datagrams = network.capture_datagrams(|network| {
        network.echo_for(seconds(1));
        network.jitter = millis(30);
        let earlier_count = network.capture.iter().flatten().count();
        assert_eq!(echo_with_reloads(network, 10).lost_count, 0);
        let later = &network.capture.as_ref().unwrap()[earlier_count..];
        assert!(later.iter().all(|datagram| datagram.bytes[0] == TRANSPORT_TYPE));
    });
    let transports = Vec::from_iter(datagrams.iter().filter(|it| it.bytes[0] == TRANSPORT_TYPE));
    let headers = BTreeSet::from_iter(transports.iter().map(|it| &it.bytes[..16]));
    assert!(transports.len() > 2000 && headers.len() == transports.len());
}

#[test]
fn replayed_packets_and_initiations_are_refused_after_a_reload() {
    let mut network = Network::new_pair(1);
    let datagrams = network.capture_datagrams(|network| _ = network.echo_for(seconds(1)));
    assert!(datagrams.iter().any(|datagram| datagram.bytes[0] == INITIATION_TYPE));
    network.reload(1);
    let server = network[1].socket_address;
    let replays = Vec::from_iter(datagrams.iter().filter(|it| it.destination == server));
    for Datagram { source, bytes, .. } in &replays {
        network.inject(*source, server, bytes);
    }
    network.run_for(millis(200));
    assert_eq!(network[1].get_drop_count(DropReason::InvalidDatagram), replays.len() as u64);
}

#[test]
fn sessions_are_renewed_on_time_across_reloads() {
    let mut network = Network::new_pair(1);
    let report = echo_with_reloads(&mut network, 200);
    assert!(report.max_gap < millis(200), "{report:?}");
    assert!(network[0].get_status(1, network.now).session_age < seconds(120));
}

#[test]
fn reloads_keep_the_path_and_the_endpoints_behind_nat() {
    for kinds in [[None, Some(Symmetric)], [Some(PortRestricted); 2], [Some(Symmetric); 2]] {
        let mut network = Network::new_pair(1);
        network.delay = millis(20);
        for (index, kind) in kinds.into_iter().enumerate() {
            network[index].nat = kind.map(|kind| Nat::new(kind, index as u8));
            network.connect_relay(index);
        }
        network.run_for(seconds(10));
        network.echo_for(seconds(3));
        let describe = |network: &Network| {
            let endpoints =
                network.nodes.iter().map(|it| (it.endpoints.direct.clone(), it.endpoints.relay));
            (Vec::from_iter(endpoints), network[0].get_status(1, network.now).endpoint)
        };
        let expected = describe(&network);
        let report = echo_with_reloads(&mut network, 5);
        assert!(report.lost_count == 0 && report.max_gap < millis(150), "{kinds:?} {report:?}");
        assert_eq!(describe(&network), expected, "{kinds:?}");
    }
}

#[test]
fn connection_keeps_its_initiator_and_its_retired_addresses() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    for step in 0..3 {
        (0..2).for_each(|index| network.broadcast(Network::plan_renumber(index)[step].clone()));
        (0..2).for_each(|index| network.reload(index));
        assert_passes(&mut network, 1, &build_server_segment());
        assert_passes(&mut network, 0, &build_client_segment());
    }
}

#[test]
fn idle_connection_is_reset_if_it_was_revoked_just_before_a_reload() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    open_connection(&mut network);
    network[0].inbox.clear();
    network.set_rules(&[0], &[]);
    network.reload(0);
    network.run_for(seconds(1));
    assert!(network[0].take_packets().iter().any(|packet| parse_reset(packet).is_some()));
    assert!(network.transfer(0, 1, &build_client_segment()).is_empty());
}

#[test]
fn imported_session_on_an_old_key_delays_the_confirmation() {
    let mut network = Network::new_pair(1);
    network.echo_for(seconds(1));
    network.is_blocked = |datagram| datagram.bytes[0] == INITIATION_TYPE;
    network.switch_all_keys();
    (0..2).for_each(|index| network.reload(index));
    assert_eq!(network.echo_for(seconds(5)).lost_count, 0);
    assert!(!network[0].has_confirmed(0) && !network[0].has_confirmed(1));
    network.is_blocked = |_| false;
    assert_eq!(network.echo_for(seconds(15)).lost_count, 0);
    assert!(network[0].has_confirmed(0) && network[0].has_confirmed(1));
}
