//! No node has an address in an exclusion, and no machine loses a network unannounced (R27).

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::*;
use ceview_rollout::*;
use ipnet::Ipv4Net;

use crate::fleet::Fleet;
use crate::renumber::make_request;
use crate::renumber_holds::{send_report, set_controller_hosts};

const SETTLE: Duration = Duration::from_secs(5);

fn parse_prefixes(texts: &[&str]) -> Vec<Ipv4Net> {
    texts.iter().map(|text| text.parse().unwrap()).collect()
}

fn exclude_prefixes(fleet: &mut Fleet, texts: &[&str]) -> Result<(), String> {
    let result = fleet.operate(Action::ExcludePrefixes(parse_prefixes(texts)));
    result.map(drop).map_err(|refusal| refusal.message)
}

fn reserve_address(fleet: &mut Fleet, name: &str, address: &str) -> Result<(), String> {
    let identity = Identity { name: name.into(), ..Identity::default() };
    let rows = vec![Reservation { identity, address: Some(address.parse().unwrap()) }];
    fleet.operate(Action::ImportInventory(rows)).map(drop).map_err(|refusal| refusal.message)
}

/// Reports for server-1.
fn report_networks(fleet: &mut Fleet, exclusion_revision: u64, rows: &[(DependencyKind, &str)]) {
    let parse_row = |&(kind, text): &(_, &str)| Dependency { kind, network: text.parse().unwrap() };
    let dependencies = rows.iter().map(parse_row).collect();
    let interface = Some(InterfaceReport { dependencies, exclusion_revision, ..<_>::default() });
    send_report(fleet, "server-1", AddressReport { interface, ..AddressReport::default() });
}

/// Returns the last exclusions that server-1 was sent.
fn get_announcement(fleet: &Fleet) -> Exclusions {
    let mut notices = fleet.notices.iter().rev().filter(|it| it.0 == fleet.get_id("server-1"));
    let last = notices.find_map(|(_, notice)| match notice {
        Notice::Exclusions(exclusions) => Some(Exclusions::clone(exclusions)),
        _ => None,
    });
    last.unwrap_or_default()
}

#[track_caller]
fn assert_announced(fleet: &Fleet, expected: &[&str]) {
    assert_eq!(Vec::from_iter(get_announcement(fleet).prefixes), parse_prefixes(expected));
}

fn get_address(fleet: &Fleet, name: &str) -> Ipv4Addr {
    fleet.get_record(name).addresses.target()
}

#[test]
fn a_refused_exclusion_names_its_cause_and_changes_nothing() {
    let mut fleet = Fleet::new_site();
    for (prefix, expected) in [
        ("10.10.0.2/32", "cannot exclude 10.10.0.2/32: scanner-1 has 10.10.0.2"),
        ("10.0.0.0/8", "cannot exclude 10.0.0.0/8: it contains the mesh's range 10.10.0.0/16"),
        ("10.10.5.9/24", "prefix 10.10.5.9/24 has host bits set"),
    ] {
        let result = exclude_prefixes(&mut fleet, &["10.10.9.0/24", prefix]);
        assert_eq!(result, Err(expected.into()));
    }
    assert!(exclude_prefixes(&mut fleet, &[]).is_err());
    assert_eq!(fleet.mesh.iter_exclusions().count(), 0);
}

#[test]
fn no_node_gets_an_excluded_address() {
    let mut fleet = Fleet::new_site();
    exclude_prefixes(&mut fleet, &["10.10.0.4/30"]).unwrap();
    assert_announced(&fleet, &["10.10.0.4/30"]);
    fleet.enroll("scanner-3").unwrap();
    assert_eq!(get_address(&fleet, "scanner-3").octets(), [10, 10, 0, 8]);
    let expected = "address 10.10.0.5 of dns-1 is in the exclusion 10.10.0.4/30";
    assert!(reserve_address(&mut fleet, "dns-1", "10.10.0.5").unwrap_err().contains(expected));
    let request = make_request("10.10.0.0/16", &[("server-1", "10.10.0.5")]);
    assert!(fleet.mesh.plan_renumber(&request).unwrap_err().message.contains("in the exclusion"));
}

#[test]
fn a_renumber_needs_the_exclusion_of_a_reported_subnet_and_assigns_nothing_in_it() {
    let mut fleet = Fleet::new_site();
    report_networks(&mut fleet, 0, &[(DependencyKind::Subnet, "10.20.0.8/29")]);
    let request = make_request("10.20.0.0/16", &[]);
    let refusal = fleet.mesh.plan_renumber(&request).unwrap_err();
    assert!(
        refusal.message.ends_with("server-1 would lose its subnet 10.20.0.8/29"),
        "{refusal:?}"
    );

    exclude_prefixes(&mut fleet, &["10.20.0.8/29", "10.20.0.2/31", "10.10.0.4/30"]).unwrap();
    fleet.freeze("scanner-1");
    fleet.submit(Action::Renumber(request));
    let octets =
        ["server-1", "scanner-1", "scanner-2"].map(|it| get_address(&fleet, it).octets()[3]);
    assert_eq!(octets, [1, 4, 5]);
    fleet.enroll("scanner-3").unwrap();
    let expected = Addresses::Accepting { old: [10, 10, 0, 8].into(), new: [10, 20, 0, 6].into() };
    let addresses = fleet.get_record("scanner-3").addresses;
    assert!(addresses.iter().eq(expected.iter()), "{addresses:?}");
}

#[test]
fn a_renumber_into_exclusions_is_refused() {
    let mut fleet = Fleet::new_site();
    exclude_prefixes(&mut fleet, &["10.20.0.0/30", "10.20.0.4/32", "10.30.0.0/16"]).unwrap();
    for (range, expected) in [("10.20.0.0/29", "leave 2 of"), ("10.30.1.0/24", "leave 0 of")] {
        let refusal = fleet.mesh.plan_renumber(&make_request(range, &[])).unwrap_err();
        assert!(refusal.message.contains(expected), "{refusal:?}");
    }
}

#[test]
fn a_carrier_link_in_the_new_range_needs_no_exclusion() {
    use DependencyKind::{Endpoint, Gateway, Subnet};
    let mut fleet = Fleet::new_site();
    let link = [(Gateway, "10.20.9.1/32"), (Endpoint, "10.20.9.2/32"), (Subnet, "10.20.9.0/30")];
    report_networks(&mut fleet, 0, &link);
    assert!(fleet.mesh.plan_renumber(&make_request("10.20.0.0/16", &[])).is_ok());
}

#[test]
fn a_withdrawn_exclusion_is_assignable_only_when_every_interface_has_followed() {
    let mut fleet = Fleet::new_site();
    report_networks(&mut fleet, 0, &[]);
    for (name, prefix) in [("dns-1", "10.10.5.1/32"), ("dns-2", "10.10.6.1/32")] {
        exclude_prefixes(&mut fleet, &[prefix]).unwrap();
        fleet.operate(Action::WithdrawExclusions(parse_prefixes(&[prefix]))).unwrap();
        assert_announced(&fleet, &[]);
        fleet.run_for(SETTLE);
        let address = prefix.trim_end_matches("/32");
        assert!(reserve_address(&mut fleet, name, address).unwrap_err().contains("withdrawn"));
        let revision = get_announcement(&fleet).revision;
        report_networks(&mut fleet, revision, &[]);
        fleet.run_for(SETTLE);
        reserve_address(&mut fleet, name, address).unwrap();
    }
}

#[test]
fn the_address_of_a_controller_is_excluded_unless_a_node_has_it() {
    let mut fleet = Fleet::new_site();
    let hosts = [("one", [10, 10, 9, 9]), ("two", [10, 10, 0, 2]), ("three", [10, 20, 0, 1])];
    set_controller_hosts(&mut fleet, &hosts);
    assert_announced(&fleet, &["10.10.9.9/32"]);
    let captured = fleet.mesh.list_captured_networks().into_keys().map(|it| it.to_string());
    assert_eq!(Vec::from_iter(captured), ["controller 10.10.0.2/32"]);
    assert!(fleet.operate(Action::WithdrawExclusions(parse_prefixes(&["10.10.9.9/32"]))).is_err());

    fleet.submit(Action::Renumber(make_request("10.20.0.0/16", &[])));
    assert_announced(&fleet, &["10.10.9.9/32", "10.20.0.1/32"]);
    assert_ne!(get_address(&fleet, "server-1").octets(), [10, 20, 0, 1]);
    fleet.run_for(SETTLE);
    set_controller_hosts(&mut fleet, &hosts[1..]);
    assert_announced(&fleet, &["10.10.0.2/32", "10.20.0.1/32"]);
}

#[test]
fn the_upgrade_excludes_the_reported_networks_and_announces_each_loss() {
    use DependencyKind::{Gateway, Resolver, Route, Subnet};
    let mut fleet = Fleet::new_site();
    fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
    set_controller_hosts(&mut fleet, &[("one", [10, 10, 9, 9]), ("two", [10, 10, 0, 3])]);
    let networks = [
        (Resolver, "10.10.0.2/32"),
        (Resolver, "10.10.7.53/32"),
        (Gateway, "10.10.5.1/32"),
        (Gateway, "10.10.12.1/32"),
        (Gateway, "10.10.13.1/32"),
        (Subnet, "10.10.12.0/30"),
        (Subnet, "10.10.0.0/31"),
        (Subnet, "10.10.5.0/24"),
        (Route, "10.10.6.0/24"),
    ];
    report_networks(&mut fleet, 0, &networks);
    let expected = [
        "a node at controller 10.10.0.3/32 (cannot exclude 10.10.0.3/32: scanner-2 has 10.10.0.3)",
        "resolver 10.10.7.53/32 of server-1 stays outside the tunnel",
        "programs on server-1 will reach only nodes in subnet 10.10.0.0/31",
        "subnet 10.10.5.0/24 of server-1 stays outside the tunnel",
        "only after `ceview range exclude`: 10.10.12.1 of server-1, 10.10.13.1 of server-1",
    ];
    let warnings = fleet.mesh.list_upgrade_warnings();
    assert_eq!(warnings.len(), expected.len(), "{warnings:#?}");
    assert!(warnings.iter().zip(expected).all(|(it, part)| it.contains(part)), "{warnings:#?}");

    fleet.operate(Action::UpgradeToVersion6).unwrap();
    assert_announced(&fleet, &["10.10.5.0/24", "10.10.7.53/32", "10.10.9.9/32"]);
}

#[test]
fn the_upgrade_names_a_node_only_if_its_report_may_omit_a_subnet_in_the_range() {
    for (bridge_count, second_octet, expected_count) in [(70, 10, 1), (70, 1, 0), (20, 10, 0)] {
        let mut fleet = Fleet::new_site();
        fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
        let bridges = (1..=bridge_count).map(|it| format!("10.{second_octet}.{it}.0/24"));
        let mut dependencies =
            Vec::from_iter(bridges.chain(["10.10.200.0/24".into()]).map(|it| Dependency {
                kind: DependencyKind::Subnet,
                network: it.parse().unwrap(),
            }));
        // These make a span of the omitted networks overlap the range.
        dependencies.extend((0..40).map(|it| Dependency {
            kind: DependencyKind::Route,
            network: Ipv4Addr::new(10, 10, 250, it).into(),
        }));
        let range: Ipv4Net = "10.10.0.0/16".parse().unwrap();
        dependencies.extend((0..40).map(|it| Dependency {
            kind: DependencyKind::Endpoint,
            network: Ipv4Addr::new(10, 10, 251, it).into(),
        }));
        dependencies.sort();
        Dependency::sort_for_report(&mut dependencies, |it| range.contains(&it));
        let interface = Some(InterfaceReport { dependencies, ..<_>::default() });
        let mut report = AddressReport { interface, ..AddressReport::default() };
        report.truncate_lists();
        send_report(&mut fleet, "server-1", report);
        let warnings = fleet.mesh.list_upgrade_warnings().concat();
        assert_eq!(warnings.matches("too many subnets").count(), expected_count, "{warnings}");
        assert_eq!(warnings.contains("10.10.200.0/24"), expected_count == 0, "{warnings}");
    }
}
