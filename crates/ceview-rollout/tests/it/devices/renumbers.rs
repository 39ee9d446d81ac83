//! A renumber strands no LAN device (R25, R27).

use super::*;
use crate::renumber::make_request;

impl Fleet {
    fn report_route(&mut self, route: DeviceRoute) {
        let Head { epoch, generation, .. } = self.mesh.head();
        let report =
            AddressReport { epoch, generation, device_route: Some(route), ..Default::default() };
        self.report("printer", Report::Addresses(report.into()));
    }
}

#[test]
fn a_renumber_into_the_lan_of_a_device_needs_an_exclusion() {
    let mut fleet = Fleet::with_printer();
    let renumber = || Action::Renumber(make_request("192.168.0.0/16", &[]));
    for (lan, expected) in [(None, "192.168.1.40/32"), (Some("192.168.1.0/24"), "192.168.1.0/24")] {
        let lan = lan.map(|it| it.parse().unwrap());
        fleet.report_status("gateway-1", GatewayStatus { lan, ..fleet.build_status("gateway-1") });
        let refusal = fleet.operate(renumber()).unwrap_err().to_string();
        assert!(
            refusal.contains(&format!("printer would lose its subnet {expected}")),
            "{refusal}"
        );
    }
    fleet.operate(Action::ExcludePrefixes(vec!["192.168.1.0/24".parse().unwrap()])).unwrap();
    fleet.submit(renumber());
}

#[test]
fn a_device_without_the_new_route_holds_its_switch_and_the_retirement() {
    for is_overridden in [false, true] {
        let mut fleet = Fleet::with_printer();
        fleet.edit_settings(|settings| settings.drain = SECOND);
        fleet.freeze("printer");
        let id = fleet.submit(Action::Renumber(make_request("100.64.0.0/16", &[])));
        fleet.report_route(DeviceRoute::Unchecked);
        fleet.frozen.clear();
        for route in [DeviceRoute::Missing, DeviceRoute::Unchecked, DeviceRoute::Unknown] {
            fleet.run_for(5 * SECOND);
            fleet.report_route(route);
        }
        fleet.run_for(5 * SECOND);
        assert!(matches!(fleet.get_record("printer").addresses, Addresses::Accepting { .. }));
        assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::Listeners));
        match is_overridden {
            true => {
                _ = fleet
                    .operate(Action::Advance {
                        id,
                        selection: NodeSelection::Node("printer".into()),
                    })
                    .unwrap()
            }
            false => fleet.report_route(DeviceRoute::Present),
        }
        fleet.run_for(5 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
    }
}

#[test]
fn only_the_next_file_of_an_earlier_client_routes_a_retired_range() {
    let build_client = |name, key, new_key: Option<u8>| {
        let link = DeviceLink::Wireguard(WireguardKey([key; 32]));
        build_link_import(name, VIA, link, new_key.map(|it| WireguardKey([it; 32])))
    };
    let mut fleet = Fleet::with_device(build_client("printer", 1, None));
    fleet.edit_settings(|settings| settings.drain = SECOND);
    let id = fleet.submit(Action::Renumber(make_request("100.64.0.0/16", &[])));
    fleet.run_for(10 * SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    for (name, import, expected) in [
        ("printer", build_client("printer", 1, Some(2)), "[10.10.0.0/16, 100.64.0.0/16]"),
        ("phone", build_client("phone", 3, None), "[100.64.0.0/16]"),
    ] {
        fleet.operate(import).unwrap();
        let (device, _) = fleet.mesh.get_device(fleet.get_id(name)).unwrap();
        assert_eq!(format!("{:?}", device.configs.iter().last().unwrap().routes), expected);
    }
}
