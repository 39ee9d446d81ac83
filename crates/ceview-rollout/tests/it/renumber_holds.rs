//! Stages, listeners, collisions and held addresses (R24 to R27).

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::*;
use ceview_rollout::*;

use crate::fleet::Fleet;
use crate::renumber::make_request;

const SETTLE: Duration = Duration::from_secs(5);
const NAMES: [&str; 3] = ["server-1", "scanner-1", "scanner-2"];
const DATABASE: Listener = Listener { protocol: TCP, port: 5432 };
const OLD: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 1);
const NEW: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 1);

fn start_renumber(fleet: &mut Fleet, is_staged: bool) -> ChangeId {
    let deadline = Some(Duration::from_secs(10));
    let request = RenumberRequest { is_staged, deadline, ..make_request("100.64.0.0/10", &[]) };
    fleet.submit(Action::Renumber(request))
}

fn list_switched(fleet: &Fleet) -> Vec<&'static str> {
    let is_switched = |name: &&str| fleet.get_record(name).addresses.active().octets()[0] == 100;
    NAMES.into_iter().filter(is_switched).collect()
}

pub fn send_report(fleet: &mut Fleet, name: &str, report: AddressReport) {
    let Head { epoch, generation, .. } = fleet.get_view(name).head;
    fleet.report(name, Report::Addresses(AddressReport { epoch, generation, ..report }.into()));
}

/// Reports the `DATABASE` of server-1 on each of `addresses`.
fn report_interface(fleet: &mut Fleet, addresses: &[Ipv4Addr], dependencies: &[Dependency]) {
    let sockets = addresses.iter().map(|&address| Binding { listener: DATABASE, address });
    let own = fleet.get_record("server-1").addresses;
    let interface = Some(InterfaceReport::new(own, &sockets.collect(), dependencies.into()));
    send_report(fleet, "server-1", AddressReport { interface, ..AddressReport::default() });
}

fn select_server() -> NodeSelection {
    NodeSelection::Node("server-1".into())
}

#[test]
fn a_staged_renumber_switches_only_advanced_nodes_and_cuts_none_off_meanwhile() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-2");
    let id = start_renumber(&mut fleet, true);
    fleet.run_for(Duration::from_secs(120));
    assert_eq!((fleet.get_state(id), list_switched(&fleet)), (ChangeState::Enforced, vec![]));
    assert_eq!(fleet.get_node_state("scanner-2"), NodeState::Offline);

    fleet.submit(Action::Advance { id, selection: NodeSelection::Tag("tag:scanner".into()) });
    assert_eq!(list_switched(&fleet), ["scanner-1"]);
    fleet.bring_online("scanner-2");
    fleet.enroll("server-2").unwrap();
    fleet.run_for(SETTLE);
    assert_eq!(list_switched(&fleet), ["scanner-1", "scanner-2"]);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::Stage { node_count: 2 }));
    let refusal = fleet.operate(Action::ApproveRetire(id)).unwrap_err();
    assert!(refusal.message.ends_with("has not advanced server-1, server-2"), "{refusal:?}");

    fleet.submit(Action::Advance { id, selection: NodeSelection::All });
    fleet.run_for(SETTLE);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::RetireApproval));
    fleet.submit(Action::ApproveRetire(id));
    assert_eq!((fleet.get_state(id), list_switched(&fleet)), (ChangeState::Complete, NAMES.into()));
}

#[test]
fn a_listener_holds_its_node_until_it_has_the_new_address_or_is_overridden() {
    let releases: [fn(&mut Fleet, ChangeId); 4] = [
        |fleet, _| report_interface(fleet, &[OLD, NEW], &[]),
        |fleet, _| report_interface(fleet, &[NEW], &[]),
        |fleet, _| report_interface(fleet, &[Ipv4Addr::UNSPECIFIED], &[]),
        |fleet, id| _ = fleet.submit(Action::Advance { id, selection: select_server() }),
    ];
    for release_hold in releases {
        let mut fleet = Fleet::new_site();
        report_interface(&mut fleet, &[OLD], &[]);
        let id = start_renumber(&mut fleet, false);
        fleet.submit(Action::Advance { id, selection: NodeSelection::All });
        // The service stops, and then the agent forwards before it has reported its interface.
        report_interface(&mut fleet, &[], &[]);
        fleet.bring_online("server-1");
        fleet.run_for(Duration::from_secs(120));
        assert_eq!(list_switched(&fleet), ["scanner-1", "scanner-2"]);
        assert_eq!(fleet.mesh.list_listeners(), [(fleet.get_id("server-1"), vec![DATABASE])]);
        assert_eq!(fleet.get_node_state("server-1"), NodeState::Live);
        release_hold(&mut fleet, id);
        fleet.run_for(SETTLE);
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
    }
}

#[test]
fn a_listener_that_appears_after_the_switch_holds_the_retirement() {
    let mut fleet = Fleet::new_site();
    let id = start_renumber(&mut fleet, false);
    report_interface(&mut fleet, &[OLD], &[]);
    fleet.run_for(SETTLE);
    assert_eq!(list_switched(&fleet), NAMES);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::Listeners));
}

#[test]
fn an_agent_that_reports_no_bindings_ends_its_hold_with_an_empty_list() {
    let mut fleet = Fleet::new_site();
    let id = start_renumber(&mut fleet, true);
    for (listeners, expected_count) in [(vec![DATABASE], 2), (vec![], 3)] {
        let interface = Some(InterfaceReport { listeners, ..InterfaceReport::default() });
        send_report(&mut fleet, "server-1", AddressReport { interface, ..Default::default() });
        fleet.submit(Action::Advance { id, selection: NodeSelection::All });
        assert_eq!(list_switched(&fleet).len(), expected_count);
    }
}

#[test]
fn a_closed_socket_keeps_its_hold_unless_it_may_be_a_udp_client() {
    for (protocol, port, is_held) in [(TCP, 50_051, true), (UDP, 514, true), (UDP, 40_000, false)] {
        let mut fleet = Fleet::new_site();
        let id = start_renumber(&mut fleet, true);
        let socket = Binding { listener: Listener { protocol, port }, address: OLD };
        let own = fleet.get_record("server-1").addresses;
        let interface = Some(InterfaceReport::new(own, &[socket].into(), Vec::new()));
        send_report(&mut fleet, "server-1", AddressReport { interface, ..Default::default() });
        report_interface(&mut fleet, &[], &[]);
        fleet.submit(Action::Advance { id, selection: NodeSelection::All });
        assert_eq!(fleet.mesh.count_held_nodes(id), u64::from(is_held), "{socket:?}");
    }
}

#[test]
fn a_listener_on_the_new_address_holds_a_revert_and_an_abort() {
    let mut fleet = Fleet::new_site();
    let id = start_renumber(&mut fleet, true);
    fleet.submit(Action::Advance { id, selection: NodeSelection::All });
    report_interface(&mut fleet, &[NEW], &[]);
    report_interface(&mut fleet, &[], &[]);
    for action in [Action::Abort(id), Action::Revert { id, selection: NodeSelection::All }] {
        let refusal = fleet.operate(action).unwrap_err();
        assert!(refusal.message.ends_with("new address, on server-1 (tcp:5432)"), "{refusal:?}");
        assert_eq!(list_switched(&fleet), NAMES);
    }
    fleet.submit(Action::Revert { id, selection: select_server() });
    fleet.submit(Action::Abort(id));
    fleet.run_for(SETTLE);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::Listeners));
    report_interface(&mut fleet, &[OLD], &[]);
    fleet.run_for(SETTLE);
    assert_eq!(fleet.get_state(id), ChangeState::Aborted);
}

#[test]
fn a_revert_stages_its_nodes_again_until_the_retirement() {
    let mut fleet = Fleet::new_site();
    let id = start_renumber(&mut fleet, false);
    fleet.submit(Action::Revert { id, selection: NodeSelection::Tag("tag:scanner".into()) });
    fleet.run_for(Duration::from_secs(120));
    assert_eq!((list_switched(&fleet), fleet.mesh.count_held_nodes(id)), (vec!["server-1"], 2));
    fleet.submit(Action::Advance { id, selection: NodeSelection::All });
    fleet.run_for(SETTLE);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::RetireApproval));

    fleet.freeze("scanner-1");
    fleet.submit(Action::ApproveRetire(id));
    let refusal = fleet.operate(Action::Revert { id, selection: select_server() }).unwrap_err();
    assert!(refusal.message.ends_with("has retired the old addresses"), "{refusal:?}");
}

#[test]
fn a_wave_outdates_the_reports_of_its_audience() {
    let mut fleet = Fleet::new_site();
    let id = start_renumber(&mut fleet, true);
    for name in NAMES {
        let (instance, release) = (Default::default(), Box::new(Release::CURRENT));
        fleet.report(name, Report::Identify { instance, release });
    }
    let list_reasons = |fleet: &Fleet| {
        let nodes = fleet.mesh.iter_old_address_entries(id).unwrap();
        Vec::from_iter(nodes.map(|(_, entries)| match entries.last()?.kind {
            OldAddressKind::Unreported(reason) => Some(reason),
            _ => None,
        }))
    };
    let [unswitched, pending, offline] =
        [UnreportedReason::NotSwitched, UnreportedReason::Pending, UnreportedReason::Offline]
            .map(Some);
    fleet.submit(Action::Advance { id, selection: NodeSelection::Tag("tag:scanner".into()) });
    send_report(&mut fleet, "scanner-1", AddressReport::default());
    assert_eq!(list_reasons(&fleet), [unswitched, None, pending]);

    fleet.freeze("scanner-1");
    fleet.submit(Action::Advance { id, selection: NodeSelection::All });
    NAMES.iter().for_each(|name| send_report(&mut fleet, name, AddressReport::default()));
    fleet.take_offline("scanner-2");
    assert_eq!(list_reasons(&fleet), [None, pending, offline]);
}

#[test]
fn a_collision_is_refused_only_if_it_would_strand_a_node() {
    for (kind, network, expected_cause) in [
        (
            DependencyKind::Controller,
            "100.64.0.3/32",
            Some("scanner-2 would get 100.64.0.3, the controller of every node"),
        ),
        (
            DependencyKind::Controller,
            "100.64.9.9/32",
            Some("server-1 would lose its controller 100.64.9.9/32"),
        ),
        (
            DependencyKind::Resolver,
            "100.64.0.2/32",
            Some("scanner-1 would get 100.64.0.2, the resolver of server-1"),
        ),
        (
            DependencyKind::Resolver,
            "100.100.0.53/32",
            Some("server-1 would lose its resolver 100.100.0.53/32"),
        ),
        (DependencyKind::Gateway, "100.70.0.1/32", None),
        (
            DependencyKind::Subnet,
            "100.0.0.0/8",
            Some("server-1 would get 100.64.0.1, in subnet 100.0.0.0/8 of server-1"),
        ),
        (
            DependencyKind::Subnet,
            "100.70.0.0/30",
            Some("server-1 would lose its subnet 100.70.0.0/30"),
        ),
        (
            DependencyKind::Route,
            "100.70.0.0/16",
            Some("server-1 would lose its route to 100.70.0.0/16"),
        ),
        (DependencyKind::Route, "0.0.0.0/1", None),
    ] {
        let mut fleet = Fleet::new_site();
        let dependency = Dependency { kind, network: network.parse().unwrap() };
        report_interface(&mut fleet, &[], &[dependency]);
        let plan = fleet.mesh.plan_renumber(&make_request("100.64.0.0/10", &[]));
        let cause = plan.as_ref().err().map(|refusal| refusal.message.split_once(": ").unwrap().1);
        assert_eq!(cause, expected_cause, "{dependency:?}");
        if let Ok(plan) = plan {
            let collisions = fleet.mesh.list_collisions(&plan);
            assert_eq!(Vec::from_iter(collisions.iter().map(|it| it.dependency)), [dependency]);
        }
    }
}

#[test]
fn a_collision_with_a_related_node_is_refused_without_a_peering() {
    for is_related in [false, true] {
        let mut fleet = Fleet::new(&NAMES);
        fleet.edit_settings(|settings| settings.prepeer_small_group_size = 0);
        fleet.apply_grants(&[(if is_related { "*" } else { "scanner-2" }, "server-1", "*")]);
        assert!(!fleet.mesh.are_peered(fleet.get_id("server-1"), fleet.get_id("scanner-1")));
        let network = "100.64.0.2/32".parse().unwrap();
        report_interface(&mut fleet, &[], &[Dependency { kind: DependencyKind::Gateway, network }]);
        let plan = fleet.mesh.plan_renumber(&make_request("100.64.0.0/10", &[]));
        assert_eq!(plan.is_err(), is_related);
    }
}

fn report_subnets(fleet: &mut Fleet, networks: &[&str]) {
    let to_dependency =
        |text: &&str| Dependency { kind: DependencyKind::Subnet, network: text.parse().unwrap() };
    report_interface(fleet, &[], &Vec::from_iter(networks.iter().map(to_dependency)));
}

#[test]
fn a_new_node_gets_an_address_in_a_local_subnet_only_if_there_is_no_other() {
    for (networks, expected) in [
        (&["10.10.0.4/30"][..], [10, 10, 0, 8]),
        (&["10.10.0.0/16"], [10, 10, 0, 4]),
        (&["10.10.0.0/17", "10.10.128.0/17"], [10, 10, 0, 4]),
    ] {
        let mut fleet = Fleet::new(&NAMES);
        report_subnets(&mut fleet, networks);
        fleet.enroll("scanner-3").unwrap();
        assert_eq!(fleet.get_record("scanner-3").addresses.active().octets(), expected);
    }
}

#[test]
fn an_unused_address_in_a_local_subnet_precedes_a_quarantined_one() {
    let mut fleet = Fleet::with_range("10.10.0.0/29", &NAMES);
    report_subnets(&mut fleet, &["10.10.0.4/30"]);
    fleet.submit(Action::Remove("scanner-2".into()));
    fleet.run_for(SETTLE);
    fleet.enroll("scanner-3").unwrap();
    let address = fleet.get_record("scanner-3").addresses.active();
    assert_ne!(address.octets(), [10, 10, 0, 3], "a quarantined address is reused");
}

#[test]
fn an_aborted_move_does_not_inherit_the_row_of_a_removed_node() {
    let mut fleet = Fleet::new(&NAMES);
    let first_id = start_renumber(&mut fleet, false);
    fleet.run_for(SETTLE);
    fleet.submit(Action::Remove("server-1".into()));
    let request = make_request("100.64.0.0/10", &[("scanner-1", "100.64.0.1")]);
    let id = fleet.submit(Action::Renumber(request));
    fleet.submit(Action::Abort(id));
    for duration in [Duration::ZERO, SETTLE] {
        fleet.run_for(duration);
        let find_node = fleet.mesh.build_moved_node_lookup(first_id);
        assert!(find_node(NEW).is_none(), "duration={duration:?}");
        assert_eq!(find_node([100, 64, 0, 2].into()).unwrap().name(), "scanner-1");
    }
}

/// `scanner-1` would get the address of the gateway of `server-1`, and no rule relates the two.
fn build_unrelated_collision() -> Fleet {
    let mut fleet = Fleet::new(&NAMES);
    fleet.apply_grants(&[("scanner-1", "scanner-2", "*")]);
    fleet.request_peering("scanner-1", "scanner-2");
    fleet.edit_settings(|settings| settings.prepeer_small_group_size = 0);
    let network = "100.64.0.2/32".parse().unwrap();
    report_interface(&mut fleet, &[], &[Dependency { kind: DependencyKind::Gateway, network }]);
    fleet
}

#[test]
fn a_collision_under_a_queued_rule_is_refused() {
    let mut fleet = build_unrelated_collision();
    NAMES[1..].iter().for_each(|name| fleet.take_offline(name));
    fleet.apply_grants(&[]);
    let request = make_request("100.64.0.0/10", &[]);
    assert!(fleet.mesh.plan_renumber(&request).is_ok());
    let id = fleet.apply_grants(&[("server-1", "scanner-1", "*")]);
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    assert!(fleet.mesh.plan_renumber(&request).is_err());
}

pub fn set_controller_hosts(fleet: &mut Fleet, hosts: &[(&str, [u8; 4])]) {
    let hosts = hosts.iter().map(|&(host, address)| (host.into(), [address.into()].into()));
    fleet.operate(Action::SetControllerHosts(hosts.collect())).unwrap();
}

#[test]
fn a_retired_address_changes_its_owner_only_when_no_interface_can_hold_it() {
    let mut fleet = Fleet::new_site();
    report_interface(&mut fleet, &[], &[]);
    start_renumber(&mut fleet, false);
    fleet.run_for(SETTLE);
    let get_refusal = |fleet: &Fleet| {
        assert!(fleet.mesh.plan_renumber(&make_request("10.10.0.0/16", &[])).is_ok());
        let swap = [("scanner-1", "10.10.0.3"), ("scanner-2", "10.10.0.2")];
        fleet.mesh.plan_renumber(&make_request("10.10.0.0/16", &swap)).err().map(|it| it.message)
    };
    assert!(get_refusal(&fleet).unwrap().ends_with("server-1 has not listed all its flows"));

    let (peer, local, remote) =
        (fleet.get_id("scanner-1"), [10, 10, 0, 1].into(), [10, 10, 0, 2].into());
    let flows =
        vec![FlowSummary { is_inbound: true, peer, protocol: TCP, port: 22, local, remote }];
    let interface = Some(InterfaceReport::default());
    send_report(
        &mut fleet,
        "server-1",
        AddressReport { flows, interface, ..AddressReport::default() },
    );
    let expected =
        "scanner-2 would get 10.10.0.2, which a flow from scanner-1 to server-1 tcp:22 uses";
    assert!(get_refusal(&fleet).unwrap().ends_with(expected));

    report_interface(&mut fleet, &[], &[]);
    assert_eq!(get_refusal(&fleet), None);
}

#[test]
fn a_new_node_gets_no_retired_address_that_an_interface_holds() {
    let mut fleet = Fleet::new_site();
    report_interface(&mut fleet, &[], &[]);
    // The range then has two addresses that are neither in use nor retired.
    fleet.submit(Action::Renumber(make_request("10.20.0.0/29", &[])));
    fleet.run_for(SETTLE);
    report_interface(&mut fleet, &[], &[]);
    fleet.submit(Action::Renumber(make_request("10.20.0.0/29", &[("server-1", "10.20.0.6")])));
    fleet.run_for(SETTLE);
    let (peer, local, remote) =
        (fleet.get_id("scanner-1"), [10, 20, 0, 1].into(), [10, 20, 0, 2].into());
    let flows =
        vec![FlowSummary { is_inbound: true, peer, protocol: TCP, port: 22, local, remote }];
    let interface = Some(InterfaceReport::default());
    send_report(&mut fleet, "server-1", AddressReport { flows, interface, ..Default::default() });

    let identity = Identity { name: "imported".into(), ..Identity::default() };
    let import = Action::ImportInventory(vec![Reservation { identity, address: Some(local) }]);
    let refusal = fleet.operate(import.clone()).unwrap_err();
    assert!(refusal.message.ends_with("from scanner-1 to server-1 tcp:22 uses"), "{refusal:?}");
    let results = ["server-2", "server-3", "server-4"].map(|name| fleet.enroll(name).is_ok());
    assert_eq!(results, [true, true, false]);

    report_interface(&mut fleet, &[], &[]);
    fleet.operate(import).unwrap();
}

const RESOLVER: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 4);

/// Returns a site whose next unused address is the resolver of server-1.
fn create_site_with_resolver() -> Fleet {
    let mut fleet = Fleet::new_site();
    let dependency = Dependency { kind: DependencyKind::Resolver, network: RESOLVER.into() };
    report_interface(&mut fleet, &[], &[dependency]);
    fleet
}

fn reserve_address(fleet: &mut Fleet, name: &str, address: Option<Ipv4Addr>) {
    let identity =
        Identity { name: name.into(), tags: vec!["tag:dns".into()], user: None, site: None };
    fleet.operate(Action::ImportInventory(vec![Reservation { identity, address }])).unwrap();
}

#[test]
fn automatic_address_is_no_reported_resolver() {
    for is_imported in [false, true] {
        let mut fleet = create_site_with_resolver();
        if is_imported {
            reserve_address(&mut fleet, "dns-1", None);
        }
        fleet.enroll("dns-1").unwrap();
        assert_eq!(fleet.get_record("dns-1").addresses.active(), Ipv4Addr::new(10, 10, 0, 5));
    }
}

#[test]
fn node_is_told_when_its_resolver_enrolls() {
    let mut fleet = create_site_with_resolver();
    reserve_address(&mut fleet, "dns-1", Some(RESOLVER));
    fleet.enroll("dns-1").unwrap();
    assert!(fleet.notices.contains(&(fleet.get_id("server-1"), Notice::ResolverIsNode(RESOLVER))));

    // A node that was offline is told when it connects.
    let view = fleet.get_view("server-1");
    let hello = control::Hello { head: Some(view.head), ..control::Hello::default() };
    let request = AdmissionRequest::new(hello, IdentityKey(view.local.keys.active().0));
    let Admission::Accept(_, output) = request.admit(&fleet.mesh, crate::fleet::REPLICA) else {
        panic!("server-1 is not accepted")
    };
    assert!(output.messages.contains(&control::ControllerMessage::ResolverIsNode(RESOLVER)));
}

#[test]
fn node_is_told_when_it_reports_a_resolver_that_is_a_node() {
    let mut fleet = Fleet::new_site();
    fleet.enroll("dns-1").unwrap();
    let dependency = Dependency { kind: DependencyKind::Resolver, network: RESOLVER.into() };
    report_interface(&mut fleet, &[], &[dependency]);
    assert!(fleet.notices.contains(&(fleet.get_id("server-1"), Notice::ResolverIsNode(RESOLVER))));
}

#[test]
fn node_is_told_when_another_moves_to_the_address_of_its_resolver() {
    let mut fleet = create_site_with_resolver();
    reserve_address(&mut fleet, "dns-1", Some(Ipv4Addr::new(10, 10, 0, 9)));
    fleet.enroll("dns-1").unwrap();
    fleet.submit(Action::Renumber(make_request("10.10.0.0/16", &[("dns-1", "10.10.0.4")])));
    assert!(fleet.notices.contains(&(fleet.get_id("server-1"), Notice::ResolverIsNode(RESOLVER))));
}

fn set_controller(fleet: &mut Fleet, host: &str) {
    let controllers = vec![format!("{host}:7100")];
    fleet
        .operate(Action::SetCluster(control::ClusterInfo { controllers, ..Default::default() }))
        .unwrap();
}

#[test]
fn new_node_gets_no_address_of_a_controller() {
    let controller = Ipv4Addr::new(10, 10, 0, 4);
    for (is_named, is_imported) in [(false, false), (false, true), (true, false)] {
        let mut fleet = Fleet::new_site();
        let dependency =
            Dependency { kind: DependencyKind::Controller, network: controller.into() };
        match is_named {
            true => {
                set_controller(&mut fleet, "one.example.com");
                report_interface(&mut fleet, &[], &[dependency])
            }
            false => set_controller(&mut fleet, "10.10.0.4"),
        }
        if is_imported {
            reserve_address(&mut fleet, "dns-1", None);
        }
        fleet.enroll("dns-1").unwrap();
        assert_eq!(fleet.get_record("dns-1").addresses.active(), Ipv4Addr::new(10, 10, 0, 5));
        let identity = Identity { name: "dns-2".into(), tags: Vec::new(), user: None, site: None };
        let rows = vec![Reservation { identity, address: Some(controller) }];
        let refusal = fleet.operate(Action::ImportInventory(rows)).unwrap_err();
        assert!(refusal.message.contains("belongs to a controller"), "{refusal:?}");
    }
}

#[test]
fn outdated_report_holds_no_address_of_a_removed_controller() {
    let (mut fleet, removed) = (Fleet::new_site(), Ipv4Addr::new(10, 10, 0, 4));
    let dependency = Dependency { kind: DependencyKind::Controller, network: removed.into() };
    report_interface(&mut fleet, &[], &[dependency]);
    set_controller(&mut fleet, "192.0.2.1");
    reserve_address(&mut fleet, "dns-1", Some(removed));
}

#[test]
fn outdated_report_holds_no_address_of_a_removed_named_controller() {
    let (mut fleet, [kept, removed]) = (Fleet::new_site(), [[10, 10, 0, 4], [10, 10, 0, 5]]);
    set_controller(&mut fleet, "one.example.com");
    let host = ("one.example.com", [192, 0, 2, 1]);
    set_controller_hosts(&mut fleet, &[host, ("two.example.com", removed)]);
    let dependencies = [kept, removed].map(|it| Dependency {
        kind: DependencyKind::Controller,
        network: Ipv4Addr::from(it).into(),
    });
    // With this revision, the withdrawal of the controller's exclusion waits for no node.
    let interface = InterfaceReport {
        dependencies: dependencies.into(),
        exclusion_revision: 1,
        ..<_>::default()
    };
    send_report(
        &mut fleet,
        "server-1",
        AddressReport { interface: Some(interface), ..<_>::default() },
    );
    set_controller_hosts(&mut fleet, &[host]);
    fleet.enroll("dns-1").unwrap();
    assert_eq!(fleet.get_record("dns-1").addresses.active().octets(), removed);
}

#[test]
fn node_that_enrolls_in_a_renumber_gets_no_old_address_of_a_controller() {
    let mut fleet = Fleet::new_site();
    set_controller(&mut fleet, "10.10.0.4");
    fleet.freeze("scanner-1");
    fleet.submit(Action::Renumber(make_request("100.64.0.0/16", &[])));
    fleet.enroll("dns-1").unwrap();
    assert_eq!(fleet.get_record("dns-1").addresses.original(), Ipv4Addr::new(10, 10, 0, 5));
}
