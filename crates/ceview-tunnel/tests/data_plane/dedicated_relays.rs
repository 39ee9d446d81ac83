//! Nodes choose among relays that run apart from the controllers, and fail over between them (R41).

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{Capabilities, Capability, Endpoints, NodeId};
use ceview_tunnel::Event;

use crate::support::NatKind::Symmetric;
use crate::support::{Datagram, Nat, Network, RELAYS, build_relay, millis, seconds};

const MAX_GAP: Duration = seconds(2);
const FIRST_HOST: u8 = 101;

fn list_relays(count: u8) -> Vec<SocketAddr> {
    (FIRST_HOST..FIRST_HOST + count).map(build_relay).collect()
}

/// Starts the relays that do not run yet, and tells every node the list.
fn announce_relays(network: &mut Network, relays: &[SocketAddr], is_metered: bool) {
    for &relay in relays {
        if !network.relays.contains_key(&relay) {
            network.restart_relay(relay);
        }
    }
    network.dedicated_relays = relays.to_vec();
    for index in 0..network.nodes.len() {
        network.connect_controller(index, RELAYS[index % 3], &RELAYS, is_metered);
    }
}

/// Every node is behind a symmetric NAT of its own, so that all traffic is relayed.
fn create_network(node_count: usize, configure: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::new_star(1, node_count);
    network.delay = millis(20);
    RELAYS.into_iter().for_each(|relay| network.restart_relay(relay));
    (0..node_count).for_each(|it| network[it].nat = Some(Nat::new(Symmetric, 1 + it as u8)));
    configure(&mut network);
    network
}

fn create_pair(relay_count: u8, is_metered: bool, has_udp: bool) -> Network {
    let mut network = create_network(2, |network| network[1].has_udp = has_udp);
    announce_relays(&mut network, &list_relays(relay_count), is_metered);
    network.run_for(seconds(130));
    network
}

fn get_home(network: &Network, index: usize) -> SocketAddr {
    network[index].endpoints.relay.unwrap()
}

fn stop_controllers(network: &mut Network) {
    network.relays.retain(|address, _| !RELAYS.contains(address));
    network.nodes.iter_mut().for_each(|node| node.has_controller = false);
}

/// Returns the relay that carries most of the echoes.
fn find_busiest_relay(network: &mut Network) -> SocketAddr {
    let datagrams = network.capture_datagrams(|network| _ = network.echo_for(seconds(1)));
    let count_frames =
        |relay: &&SocketAddr| datagrams.iter().filter(|it| it.destination == **relay).count();
    *network.relays.keys().max_by_key(count_frames).unwrap()
}

#[test]
fn nodes_spread_over_the_near_relays_and_keep_a_far_standby() {
    fn is_far(address: SocketAddr) -> bool {
        list_relays(6)[3..].contains(&address)
    }
    let network = &mut create_network(60, |network| {
        network.get_extra_delay = |sent| millis(if is_far(sent.destination) { 60 } else { 0 });
    });
    announce_relays(network, &list_relays(6), false);
    network.run_for(seconds(130));
    let mut node_counts = BTreeMap::<_, usize>::new();
    (0..60).for_each(|index| *node_counts.entry(get_home(network, index)).or_default() += 1);
    assert!(node_counts.keys().eq(&list_relays(3)), "{node_counts:?}");
    assert!(node_counts.values().all(|&count| count >= 12), "{node_counts:?}");

    let datagrams = network.capture_datagrams(|network| network.run_for(seconds(10)));
    assert!(!datagrams.iter().any(|it| RELAYS.contains(&it.destination)), "a controller relays");
    let count_nodes = |relay| network.relays[relay].count_nodes(network.now);
    assert_eq!(list_relays(6)[3..].iter().map(count_nodes).sum::<usize>(), 60);
}

#[test]
fn traffic_survives_every_controller_and_then_one_relay_after_another() {
    for (relay_count, is_metered, has_udp) in
        [(3, false, true), (3, true, true), (3, true, false), (20, false, true), (20, true, false)]
    {
        let network = &mut create_pair(relay_count, is_metered, has_udp);
        stop_controllers(network);
        let mut gaps = vec![network.echo_for(seconds(2)).max_gap];
        for _ in 0..2 {
            let relay = find_busiest_relay(network);
            network.relays.remove(&relay);
            gaps.push(network.echo_for(seconds(5)).max_gap);
            network.run_for(seconds(150));
        }
        let case = (relay_count, is_metered, has_udp);
        assert!(gaps.iter().all(|&gap| gap < MAX_GAP), "case={case:?} gaps={gaps:?}");
    }
}

#[test]
fn a_first_contact_finds_the_standby_among_many_relays() {
    let network = &mut create_pair(40, true, true);
    stop_controllers(network);
    network.relays.remove(&get_home(network, 1));
    let gap = network.echo_for(seconds(5)).max_gap;
    assert!(gap < MAX_GAP, "gap={gap:?}");
}

/// The first node has no controller, and its list lacks the second one's home and standby.
fn create_pair_with_added_relays(configure: fn(&mut Network)) -> Network {
    let mut network = create_network(2, configure);
    network.dedicated_relays = list_relays(7);
    list_relays(7).into_iter().for_each(|relay| network.restart_relay(relay));
    network.connect_controller(1, RELAYS[1], &RELAYS, false);
    network.run_for(seconds(400));
    let datagrams = network.capture_datagrams(|network| network.run_for(seconds(40)));
    let is_unused = |relay: &SocketAddr| {
        network.relays[relay].count_nodes(network.now) == 0
            && datagrams.iter().all(|it| it.destination != *relay)
    };
    network.dedicated_relays = list_relays(7).into_iter().filter(is_unused).collect();
    assert!((5..7).contains(&network.dedicated_relays.len()));
    network.connect_controller(0, RELAYS[0], &RELAYS, false);
    network.run_for(seconds(10));
    network[0].has_controller = false;
    network.relays.remove(&RELAYS[0]);
    network
}

#[test]
fn a_node_without_controllers_finds_a_peer_at_relays_that_were_added_since() {
    type Configure = fn(&mut Network);
    let underlays: [(&str, Configure); _] = [
        ("NAT", |_| {}),
        ("no UDP", |it| it[1].has_udp = false),
        ("firewall", |it| it[1].nat = Some(Nat::new_firewall(it[1].socket_address))),
    ];
    let gaps = underlays.map(|(name, configure)| {
        (name, create_pair_with_added_relays(configure).echo_for(seconds(20)).max_gap)
    });
    assert!(gaps.iter().all(|it| it.1 < seconds(3)), "gaps={gaps:?}");
}

/// A known issue: see `journal/bugs/added-relays-hide-peers.md`.
#[test]
#[should_panic(expected = "the peer is not found")]
fn a_peer_at_added_relays_is_found_while_all_controllers_are_down() {
    let network = &mut create_pair_with_added_relays(|it| it[1].has_udp = false);
    stop_controllers(network);
    assert!(network.echo_for(seconds(20)).max_gap < seconds(20), "the peer is not found");
}

#[test]
fn adding_and_removing_relays_leaves_no_gap_and_a_removed_relay_gets_no_frame() {
    for has_udp in [true, false] {
        let network = &mut create_pair(0, false, has_udp);
        let all = list_relays(4);
        for relays in [&all[..1], &all[..], &all[1..], &all[2..], &all[3..], &[]] {
            let report =
                network.run_echoes(&[(0, 1)], millis(20), seconds(8), |network, elapsed| {
                    if elapsed == seconds(1) {
                        announce_relays(network, relays, false);
                    }
                });
            assert!(report.max_gap < seconds(1), "has_udp={has_udp} relays={relays:?} {report:?}");
            let home = get_home(network, 1);
            assert!(relays.contains(&home) || relays.is_empty(), "home={home}");
            let is_removed = |relay: &SocketAddr| all.contains(relay) && !relays.contains(relay);
            let datagrams = network.capture_datagrams(|it| _ = it.echo_for(seconds(3)));
            assert!(!datagrams.iter().any(|it| is_removed(&it.destination)));
            assert!(!network[1].streams.keys().any(is_removed));
        }
    }
}

#[test]
fn nodes_use_the_controllers_while_their_only_relay_is_down() {
    let (network, relay) = (&mut create_pair(1, false, true), list_relays(1)[0]);
    network.echo_for(seconds(1));
    network.relays.remove(&relay);
    let gap = network.echo_for(seconds(20)).max_gap;
    assert!(gap < MAX_GAP, "gap={gap:?}");
    assert_eq!([0, 1].map(|index| get_home(network, index)), RELAYS[..2]);
    network.restart_relay(relay);
    let gap = network.echo_for(seconds(60)).max_gap;
    assert!(gap < MAX_GAP, "gap={gap:?}");
    assert_eq!([0, 1].map(|index| get_home(network, index)), [relay; 2]);
}

#[test]
fn a_node_stays_at_the_controllers_while_a_peer_runs_the_previous_release() {
    let network = &mut create_pair(3, false, true);
    let upgraded = Endpoints::clone(&network[0].endpoints);
    let previous = Endpoints { capabilities: Capabilities::REQUIRED, ..upgraded.clone() };
    for (version, endpoints, uses_controller) in [(100, previous, true), (101, upgraded, false)] {
        network[1].view.set_endpoints(NodeId(0), Arc::new(Endpoints { version, ..endpoints }));
        network.call(1, |plane, context| plane.handle_endpoints_change(context, NodeId(0)));
        network.run_for(seconds(1));
        assert_eq!(get_home(network, 1) == RELAYS[1], uses_controller);
    }
}

#[test]
fn a_node_whose_firewall_blocks_the_new_relays_keeps_its_peers_at_the_controllers() {
    let network = &mut create_pair(0, false, true);
    network.echo_for(seconds(1));
    network.is_blocked = |sent: &Datagram| {
        sent.source.ip().to_string() == "203.0.113.1" && list_relays(3).contains(&sent.destination)
    };
    announce_relays(network, &list_relays(3), false);
    let gap = network.echo_for(seconds(10)).max_gap;
    assert!(gap < MAX_GAP, "gap={gap:?}");
    assert!(!network[0].endpoints.capabilities.contains(Capability::DedicatedRelays));
    network.run_for(seconds(600));
    let gap = network.echo_for(seconds(5)).max_gap;
    assert!(gap < millis(500), "gap={gap:?}");
}

/// Checks that echoes continue after `outdate_relay` has run for each dedicated relay, and that the
/// nodes return once the directories are current.
fn assert_falls_back_and_returns(outdate_relay: impl Fn(&mut Network, SocketAddr, usize)) {
    let uplinks = [(2, false, true), (3, false, true), (3, true, false), (20, true, true)];
    for case @ ((relay_count, is_metered, has_udp), index) in
        uplinks.into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let (network, relays) =
            (&mut create_pair(relay_count, is_metered, has_udp), list_relays(relay_count));
        network.echo_for(seconds(1));
        relays.iter().for_each(|&relay| outdate_relay(network, relay, index));
        if !network.outdated_keys.is_empty() {
            network.switch_all_keys();
        }
        let gap = network.echo_for(seconds(5)).max_gap;
        assert!(gap < MAX_GAP, "case={case:?} gap={gap:?}");
        network.nodes.iter_mut().for_each(|node| node.events.clear());
        network.run_for(seconds(300));
        assert_eq!(network.echo_for(seconds(1)).lost_count, 0, "case={case:?}");
        let mut events = network.nodes.iter().flat_map(|node| &node.events);
        assert!(!events.any(|it| matches!(it, Event::EndpointsChanged(_))), "case={case:?}");

        network.reload(index);
        let gap = network.echo_for(seconds(5)).max_gap;
        assert!(gap < MAX_GAP, "case={case:?} gap={gap:?}");

        network.outdated_keys.clear();
        network.missing_peerings.clear();
        network.run_for(seconds(if is_metered { 610 } else { 35 }));
        assert!([0, 1].iter().all(|&it| relays.contains(&get_home(network, it))), "case={case:?}");
        assert_eq!(network.echo_for(seconds(1)).lost_count, 0, "case={case:?}");
    }
}

#[test]
fn nodes_use_the_controllers_while_every_relay_lacks_a_key() {
    assert_falls_back_and_returns(|network, relay, index| {
        let (id, keys) = (network[index].view.local.id, network[index].view.local.keys);
        network.outdated_keys.insert((relay, id), keys);
    });
}

#[test]
fn nodes_use_the_controllers_while_every_relay_lacks_a_peering() {
    assert_falls_back_and_returns(|network, relay, index| {
        network.missing_peerings.insert(relay, NodeId(index as u32));
    });
}

#[test]
fn a_refused_node_keeps_its_home_while_no_controller_runs() {
    let network = &mut create_pair(3, false, true);
    let home = get_home(network, 1);
    stop_controllers(network);
    network.missing_peerings.extend(list_relays(3).into_iter().map(|it| (it, NodeId(0))));
    network[1].events.clear();
    network.run_echoes(&[(1, 0)], millis(20), seconds(20), |_, _| {});
    assert_has_kept_home(network, home);
    network.missing_peerings.clear();
    let gap = network.echo_for(seconds(5)).max_gap;
    assert!(gap < MAX_GAP, "gap={gap:?}");
}

#[test]
fn an_outage_of_the_node_itself_keeps_its_home() {
    let network = &mut create_pair(3, false, true);
    let home = get_home(network, 1);
    network[1].events.clear();
    network[1].is_reachable = false;
    network.run_for(seconds(20));
    network[1].is_reachable = true;
    network.run_for(seconds(200));
    assert_has_kept_home(network, home);
}

fn assert_has_kept_home(network: &Network, home: SocketAddr) {
    for event in &network[1].events {
        if let Event::EndpointsChanged(Endpoints { relay, capabilities, .. }) = *event {
            assert_eq!((relay, capabilities), (Some(home), Capabilities::SUPPORTED));
        }
    }
}

#[test]
fn a_reloaded_node_keeps_its_home() {
    let network = &mut create_pair(3, false, true);
    let home = get_home(network, 1);
    network[1].events.clear();
    network.reload(1);
    assert_eq!(network.echo_for(seconds(5)).lost_count, 0);
    assert_has_kept_home(network, home);
}

#[test]
fn an_idle_metered_day_costs_little_more_than_with_the_controllers() {
    let count_bytes = |relay_count, dead_count| {
        let network = &mut create_network(2, |_| {});
        announce_relays(network, &list_relays(relay_count), true);
        list_relays(dead_count).iter().for_each(|relay| drop(network.relays.remove(relay)));
        network[0].is_reachable = false;
        network.run_for(seconds(86_400));
        network[1].wire_byte_count
    };
    let byte_counts = [count_bytes(0, 0), count_bytes(8, 0), count_bytes(8, 2)];
    println!("byte_counts={byte_counts:?}");
    assert!(byte_counts.iter().all(|&count| count < byte_counts[0] + 70_000), "{byte_counts:?}");
}
