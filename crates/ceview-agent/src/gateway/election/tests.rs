use super::*;

const PRINTER: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 40);

fn start_election(gateway_id: u32, active_id: Option<u32>, term: u64) -> Election {
    let devices = vec![(NodeId(9), DeviceLink::Lan(PRINTER))];
    let group = DeviceGroup {
        via: "tag:a".into(),
        active_gateway: active_id.map(NodeId),
        term,
        devices,
        clients: Vec::new(),
        gateways: [1, 2].map(|id| (NodeId(id), ceview_model::WireguardKey([0; 32]))).into(),
    };
    let mut election = Election::default();
    let assignment = GatewayAssignment { revision: term, groups: vec![group] };
    election.set_assignment(Some(NodeId(gateway_id)), Arc::new(assignment));
    election
}

fn build_input(is_connected: bool) -> TickInput {
    let channel_address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1);
    TickInput { is_connected, uplink: UplinkState::Unknown, is_uplink_late: false, channel_address }
}

fn deliver_beacons(sender: &mut Election, is_connected: bool, receiver: &mut Election) {
    for beacon in sender.handle_tick(build_input(is_connected)).beacons {
        receiver.handle_beacon(&beacon);
    }
}

fn is_claiming(election: &Election) -> bool {
    election.build_status().claimed_groups == [0]
}

#[test]
fn a_standby_claims_a_silent_group_only_if_its_own_link_works() {
    for is_link_up in [true, false] {
        let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
        deliver_beacons(&mut active, true, &mut standby);
        assert_eq!(standby.build_status().heard_groups, [0]);
        for _ in 0..SILENT_TICK_COUNT {
            assert!(!is_claiming(&standby) && !standby.is_routing());
            let probes = standby.handle_tick(build_input(true)).probes;
            probes.iter().filter(|_| is_link_up).for_each(|&it| standby.handle_arp_sender(it));
        }
        assert_eq!(is_claiming(&standby), is_link_up);
        deliver_beacons(&mut active, true, &mut standby);
        assert!(!is_claiming(&standby));
    }
}

#[test]
fn a_standby_claims_from_a_gateway_without_a_controller_only_if_it_has_one() {
    for is_standby_connected in [true, false] {
        let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
        for _ in 0..CONNECTED_TICK_COUNT {
            assert!(!is_claiming(&standby));
            deliver_beacons(&mut active, false, &mut standby);
            assert_eq!(
                standby.handle_tick(build_input(is_standby_connected)),
                TickOutput::default()
            );
        }
        assert_eq!(is_claiming(&standby), is_standby_connected);
    }
}

#[test]
fn a_connected_standby_tests_its_own_uplink_and_claims_after_five_seconds() {
    let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
    for is_active_connected in [true, false] {
        let mut heartbeat_count = 0;
        for _ in 0..if is_active_connected { CONNECTED_TICK_COUNT } else { 49 } {
            assert!(!is_claiming(&standby));
            deliver_beacons(&mut active, is_active_connected, &mut standby);
            standby.handle_tick(build_input(true));
            heartbeat_count += u32::from(standby.take_heartbeat_request());
        }
        assert_eq!(heartbeat_count, u32::from(!is_active_connected));
    }
    assert!(is_claiming(&standby));
}

#[test]
fn a_gateway_stops_routing_while_it_hears_its_successor() {
    let (mut former, mut successor) =
        (start_election(1, Some(1), 5), start_election(2, Some(2), 6));
    deliver_beacons(&mut former, false, &mut successor);
    deliver_beacons(&mut successor, true, &mut former);
    assert!(successor.is_routing() && !former.is_routing());
    (0..SILENT_TICK_COUNT).for_each(|_| drop(former.handle_tick(build_input(false))));
    assert!(former.is_routing());
}

#[test]
fn a_group_without_a_gateway_is_claimed_at_once() {
    assert!(is_claiming(&start_election(1, None, 0)));
}

/// Runs one tick with each pair of uplink states. Returns whether the standby then claims.
fn is_claimed_after(states: &[[UplinkState; 2]], is_metered: bool) -> bool {
    let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
    for &[active_state, standby_state] in states {
        let build_probed_input = |election: &Election, state| TickInput {
            uplink: if election.needs_uplink_probes(is_metered) {
                state
            } else {
                UplinkState::Unknown
            },
            ..build_input(true)
        };
        for beacon in active.handle_tick(build_probed_input(&active, active_state)).beacons {
            standby.handle_beacon(&beacon);
        }
        standby.handle_tick(build_probed_input(&standby, standby_state));
    }
    is_claiming(&standby)
}

#[test]
fn a_standby_claims_at_once_if_only_the_uplink_of_the_active_gateway_is_down() {
    use UplinkState::{Down, Silent, Up};
    assert!(is_claimed_after(&[[Down, Up]; 3], false));
    assert!(!is_claimed_after(&[[Down, Up], [Down, Up], [Up, Up], [Down, Up]], false));
    // A shared uplink has returned, and the standby has noticed that first.
    for state in [Down, Silent] {
        assert!(!is_claimed_after(&[&[[Down, state]][..], &[[Down, Up]; 20]].concat(), false));
    }
}

#[test]
fn a_standby_tests_its_uplink_while_the_other_one_is_late_and_claims_only_once_that_is_down() {
    let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
    for (uplink, tick_count, expected) in
        [(UplinkState::Up, 20, false), (UplinkState::Down, 1, true)]
    {
        for _ in 0..tick_count {
            let input = TickInput { uplink, is_uplink_late: true, ..build_input(true) };
            active.handle_tick(input).beacons.iter().for_each(|it| standby.handle_beacon(it));
            assert!(standby.needs_uplink_probes(false));
            assert_eq!(standby.needs_uplink_probes(true), expected);
            standby.handle_tick(TickInput { uplink: UplinkState::Up, ..build_input(true) });
            assert_eq!(is_claiming(&standby), expected);
        }
    }
}

#[test]
#[should_panic(expected = "a metered gateway does not probe")]
fn a_standby_claims_within_two_seconds_if_a_metered_uplink_is_down() {
    let states = [[UplinkState::Down, UplinkState::Up]; 20];
    assert!(is_claimed_after(&states, true), "a metered gateway does not probe");
}

#[test]
fn a_copy_outranks_its_original() {
    let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
    standby.start_copy("tag:a");
    (0..SILENT_TICK_COUNT).for_each(|_| deliver_beacons(&mut active, false, &mut standby));
    (0..SILENT_TICK_COUNT).for_each(|_| deliver_beacons(&mut standby, false, &mut active));
    assert!(standby.is_routing() && is_claiming(&standby) && active.is_superseded("tag:a"));
}

#[test]
fn only_the_gateway_of_the_restored_cluster_routes_after_a_lost_takeover() {
    let (mut restored, mut lost) = (start_election(1, Some(1), 5), start_election(2, Some(2), 6));
    restored.epoch = 1;
    for _ in 0..2 * SILENT_TICK_COUNT {
        deliver_beacons(&mut lost, false, &mut restored);
        deliver_beacons(&mut restored, true, &mut lost);
    }
    assert_eq!([restored.is_routing(), lost.is_routing()], [true, false]);
}

#[test]
fn a_standby_that_rejoins_a_restored_cluster_first_claims_nothing() {
    let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
    standby.epoch = 1;
    for _ in 0..2 * SILENT_TICK_COUNT {
        deliver_beacons(&mut active, false, &mut standby);
        standby.handle_tick(build_input(true));
        standby.handle_arp_sender(PRINTER);
    }
    assert!(!is_claiming(&standby));
}

/// Runs one tick of `standby`, in which the printer answers its probes if `is_link_up`.
fn run_probe_tick(standby: &mut Election, is_link_up: bool) {
    let probes = standby.handle_tick(build_input(true)).probes;
    if is_link_up && probes.contains(&PRINTER) {
        standby.handle_arp_sender(PRINTER);
    }
}

#[test]
fn a_standby_whose_link_returns_listens_for_beacons_before_it_claims() {
    let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
    deliver_beacons(&mut active, true, &mut standby);
    (0..2 * SILENT_TICK_COUNT).for_each(|_| run_probe_tick(&mut standby, false));
    // The link returns just before a tick, and the first beacon is late.
    standby.handle_arp_sender(PRINTER);
    for _ in 0..2 {
        assert!(!is_claiming(&standby));
        run_probe_tick(&mut standby, true);
    }
    assert!(!is_claiming(&standby));
    run_probe_tick(&mut standby, true);
    assert!(is_claiming(&standby));
}

/// Each of `groups` has its `via`, its active gateway and its term. Only `tag:a` has the printer.
fn start_election_of_groups(gateway_id: u32, groups: &[(&str, Option<u32>, u64)]) -> Election {
    let template = start_election(gateway_id, None, 0).assignment.groups[0].clone();
    let groups = groups.iter().map(|&(via, active_id, term)| {
        let address = if via == "tag:a" { PRINTER } else { Ipv4Addr::new(192, 168, 1, 41) };
        let (active_gateway, devices) =
            (active_id.map(NodeId), vec![(NodeId(9), DeviceLink::Lan(address))]);
        DeviceGroup { via: via.into(), active_gateway, term, devices, ..template.clone() }
    });
    let (mut election, groups) = (Election::default(), groups.collect());
    election.set_assignment(
        Some(NodeId(gateway_id)),
        Arc::new(GatewayAssignment { revision: 1, groups }),
    );
    election
}

fn exchange_beacons([first, second]: &mut [Election; 2], tick_count: u32) -> [Vec<u32>; 2] {
    for _ in 0..tick_count {
        deliver_beacons(first, true, second);
        deliver_beacons(second, true, first);
    }
    [first, second].map(|it| it.build_status().claimed_groups)
}

#[test]
fn an_answer_from_one_group_lets_a_standby_claim_all() {
    let mut standby = start_election_of_groups(2, &[("tag:a", Some(1), 5), ("tag:b", Some(1), 6)]);
    (0..SILENT_TICK_COUNT).for_each(|_| run_probe_tick(&mut standby, true));
    assert_eq!(standby.build_status().claimed_groups, [0, 1]);
}

#[test]
fn one_of_two_gateways_that_route_at_one_address_claims_the_groups_of_the_other() {
    let groups = [("tag:a", Some(1), 5), ("tag:b", Some(2), 6)];
    let mut elections = [1, 2].map(|id| start_election_of_groups(id, &groups));
    assert_eq!(exchange_beacons(&mut elections, SILENT_TICK_COUNT), [vec![], vec![0]]);

    // Only gateway 1 can have `tag:c`, so it has to take the others despite its older terms.
    let mut elections = [&[groups[0], groups[1], ("tag:c", Some(1), 4)][..], &groups]
        .map(|groups| start_election_of_groups(if groups.len() == 3 { 1 } else { 2 }, groups));
    Arc::make_mut(&mut elections[0].assignment).groups[2].gateways.truncate(1);
    assert_eq!(exchange_beacons(&mut elections, SILENT_TICK_COUNT), [vec![1], vec![]]);
}

#[test]
fn a_standby_leaves_a_new_group_to_the_gateway_that_routes() {
    let groups = [("tag:a", Some(1), 5), ("tag:b", None, 0)];
    let mut elections = [1, 2].map(|id| start_election_of_groups(id, &groups));
    assert_eq!(exchange_beacons(&mut elections, 1), [vec![1], vec![]]);
    // That gateway may lack the group.
    assert_eq!(exchange_beacons(&mut elections, 20), [vec![1], vec![1]]);
}
