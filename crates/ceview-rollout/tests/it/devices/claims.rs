//! Which gateway's claim of a group counts.

use super::*;

const GATEWAYS: [&str; 3] = ["gateway-1", "gateway-2", "gateway-3"];

impl Fleet {
    /// Reports a status with an endpoint of its own, and a claim if `is_claiming`.
    fn report_endpoint(&mut self, gateway: &str, is_claiming: bool) {
        let status = match is_claiming {
            true => GatewayStatus { claimed_groups: vec![0], ..self.build_status(gateway) },
            false => GatewayStatus::default(),
        };
        let endpoint = format!("{gateway}.example.com:51820").into();
        self.report_status(gateway, GatewayStatus { endpoint, ..status });
    }

    fn with_vacant_client(offline_gateways: &[&str]) -> Self {
        let mut fleet = Self::new(&GATEWAYS);
        GATEWAYS.iter().for_each(|gateway| fleet.report_endpoint(gateway, false));
        offline_gateways.iter().for_each(|gateway| fleet.take_offline(gateway));
        let link = DeviceLink::Wireguard(WireguardKey([1; 32]));
        fleet.operate(build_link_import("printer", VIA, link, None)).unwrap();
        fleet
    }

    fn claim_heard_group(&mut self, gateway: &str) {
        let (heard_groups, claimed_groups) = (vec![0], vec![0]);
        let status = GatewayStatus { heard_groups, claimed_groups, ..self.build_status(gateway) };
        self.report_status(gateway, status);
    }
}

#[test]
fn a_new_client_is_served_by_the_connected_gateway_that_its_file_names() {
    for (offline_gateways, expected) in [(&[][..], "gateway-1"), (&["gateway-1"], "gateway-2")] {
        let mut fleet = Fleet::with_vacant_client(offline_gateways);
        let endpoint = fleet.mesh.find_client_endpoint(VIA).unwrap().clone();
        assert!(endpoint.starts_with(expected), "endpoint={endpoint}");
        offline_gateways.iter().for_each(|gateway| fleet.bring_online(gateway));
        GATEWAYS.iter().rev().for_each(|gateway| fleet.report_endpoint(gateway, true));
        assert_eq!(fleet.get_active_gateway(), Some(expected));
    }
}

#[test]
fn the_group_of_a_cut_off_gateway_waits_for_its_return_or_its_removal() {
    for is_removed in [false, true] {
        let mut fleet = Fleet::with_vacant_client(&[]);
        fleet.report_endpoint("gateway-1", true);
        fleet.take_offline("gateway-1");
        fleet.operate(Action::ConfirmDown("gateway-1".into())).unwrap();
        fleet.run_for(SECOND);
        fleet.report_endpoint("gateway-2", true);
        assert_eq!(fleet.get_active_gateway(), None);
        assert_eq!(fleet.mesh.find_client_endpoint(VIA).unwrap(), "gateway-1.example.com:51820");

        let revision = fleet.build_status("gateway-2").revision;
        match is_removed {
            true => _ = fleet.submit(Action::Remove("gateway-1".into())),
            false => fleet.resync("gateway-1"),
        }
        fleet.run_for(SECOND);
        // A gateway repeats its claim only for a new assignment.
        assert!(!is_removed || fleet.build_status("gateway-2").revision != revision);
        let successor = if is_removed { "gateway-2" } else { "gateway-1" };
        fleet.report_endpoint(successor, true);
        assert_eq!(fleet.get_active_gateway(), Some(successor));
    }
}

#[test]
fn gateways_that_do_not_hear_each_other_take_no_turns() {
    for is_healed in [false, true] {
        let mut fleet = Fleet::with_printer();
        fleet.claim_heard_group("gateway-2");
        fleet.claim_group("gateway-1");
        fleet.claim_group("gateway-2");
        let revision = fleet.build_status("gateway-2").revision;
        fleet.run_for(5 * SECOND);
        assert_eq!(fleet.get_active_gateway(), Some("gateway-1"));
        assert_eq!(fleet.build_status("gateway-2").revision, revision);

        if is_healed {
            let status = GatewayStatus { heard_groups: vec![0], ..fleet.build_status("gateway-2") };
            fleet.report_status("gateway-2", status);
        } else {
            fleet.take_offline("gateway-1");
            fleet.run_for(SECOND);
            assert_ne!(fleet.build_status("gateway-2").revision, revision);
        }
        fleet.claim_group("gateway-2");
        assert_eq!(fleet.get_active_gateway(), Some("gateway-2"));
    }
}

#[test]
fn a_standby_that_is_cut_off_does_not_delay_the_replacement_of_the_active_gateway() {
    let mut fleet = Fleet::with_printer();
    fleet.take_offline("gateway-2");
    fleet.operate(Action::ConfirmDown("gateway-2".into())).unwrap();
    fleet.submit(Action::Remove("gateway-1".into()));
    fleet.run_for(SECOND);
    fleet.claim_group("gateway-3");
    assert_eq!(fleet.get_active_gateway(), Some("gateway-3"));
}
