//! The keys of WireGuard clients.

use super::*;

fn get_key(number: u8) -> WireguardKey {
    WireguardKey([number; 32])
}

fn build_client_import(name: &str, key: u8, new_key: Option<u8>) -> Action {
    build_link_import(name, VIA, DeviceLink::Wireguard(get_key(key)), new_key.map(get_key))
}

impl Fleet {
    fn with_client() -> Self {
        Self::with_device(build_client_import("printer", 1, None))
    }

    fn get_client_configs(&self) -> &ClientConfigs {
        &self.mesh.get_device(self.get_id("printer")).unwrap().0.configs
    }

    fn list_client_configs(&self) -> Vec<ClientConfig> {
        self.get_client_configs().iter().cloned().collect()
    }

    fn list_client_keys(&self) -> Vec<u8> {
        self.list_client_configs().iter().map(|config| config.key.0[0]).collect()
    }

    fn confirm_client_key(&mut self, gateway: &str, key: u8) {
        let status =
            GatewayStatus { confirmed_keys: vec![get_key(key)], ..self.build_status(gateway) };
        self.report_status(gateway, status);
    }

    fn rotate_client(&mut self, deadline: Option<Duration>) -> ChangeId {
        self.submit(Action::RotateKeys {
            selection: NodeSelection::Node("printer".into()),
            deadline,
        })
    }
}

#[test]
fn a_rotation_waits_until_the_active_gateway_confirms_the_next_key() {
    let mut fleet = Fleet::with_client();
    let id = fleet.rotate_client(None);
    fleet.operate(build_client_import("printer", 1, Some(2))).unwrap();
    fleet.run_for(10 * SECOND);
    fleet.confirm_client_key("gateway-2", 2);
    fleet.confirm_client_key("gateway-1", 1);
    assert_eq!(
        (fleet.get_state(id), fleet.list_client_keys()),
        (ChangeState::Enforced, vec![1, 2])
    );
    assert_eq!(fleet.list_awaited(id), ["printer"]);
    fleet.confirm_client_key("gateway-1", 2);
    assert_eq!((fleet.get_state(id), fleet.list_client_keys()), (ChangeState::Complete, vec![2]));

    // The file that started the replacement changes nothing now, and an older export is refused.
    fleet.operate(build_client_import("printer", 1, Some(2))).unwrap();
    for (import, expected) in [
        (build_client_import("printer", 1, None), "printer has wireguard_key"),
        (build_client_import("phone", 2, None), "phone and printer have the key"),
    ] {
        let refusal = fleet.operate(import).unwrap_err();
        assert!(refusal.to_string().contains(expected), "refusal={refusal}");
    }
    let id = fleet.rotate_client(None);
    fleet.run_for(10 * SECOND);
    fleet.operate(Action::Abort(id)).unwrap();
    assert_eq!((fleet.get_state(id), fleet.list_client_keys()), (ChangeState::Aborted, vec![2]));
}

#[test]
fn a_deadline_cuts_off_a_client_at_its_peers_even_if_its_gateway_is_offline() {
    let mut fleet = Fleet::with_client();
    let (id, printer_id) = (fleet.rotate_client(Some(20 * SECOND)), fleet.get_id("printer"));
    fleet.operate(build_client_import("printer", 1, Some(2))).unwrap();
    fleet.run_for(19 * SECOND);
    assert_eq!(fleet.get_node_state("printer"), NodeState::Live);
    fleet.take_offline("gateway-1");
    fleet.run_for(3 * SECOND);
    assert_eq!(fleet.get_node_state("printer"), NodeState::CutOff(CutOffReason::Deadline(id)));
    assert_eq!((fleet.get_state(id), fleet.list_client_keys()), (ChangeState::Complete, vec![2]));
    assert!(fleet.get_view("server-1").peers[&printer_id].record.is_cut_off);

    fleet.bring_online("gateway-1");
    assert!(fleet.enroll_printer("gateway-1").is_err());
    let is_leased = |it: &Fleet| it.mesh.get_node(printer_id).unwrap().is_leased(it.mesh.now());
    assert!(is_leased(&fleet));
    fleet.report_status("gateway-1", GatewayStatus::default());
    fleet.report_status("gateway-1", fleet.build_status("gateway-1"));
    assert!(!is_leased(&fleet));
    fleet.confirm_client_key("gateway-1", 2);
    fleet.enroll_printer("gateway-1").unwrap();
    assert_eq!(fleet.get_node_state("printer"), NodeState::Live);
}

#[test]
fn a_new_file_has_a_gateway_key_that_no_revoked_gateway_knows() {
    let mut fleet = Fleet::with_client();
    for (new_key, revoked, expected) in [(2, None, true), (3, Some("gateway-3"), false)] {
        revoked.inspect(|&name| _ = fleet.submit(Action::Revoke(name.into())));
        fleet.operate(build_client_import("printer", 1, Some(new_key))).unwrap();
        let configs = fleet.list_client_configs();
        assert_eq!(configs[0].gateway_secret == configs[1].gateway_secret, expected);
    }
}

#[test]
fn the_revocation_of_a_gateway_waits_until_its_clients_use_a_file_that_it_never_had() {
    for is_retagged_first in [false, true] {
        let mut fleet = Fleet::with_client();
        fleet.operate(build_client_import("printer", 1, Some(2))).unwrap();
        if is_retagged_first {
            let retags = vec![Identity {
                name: "gateway-3".into(),
                tags: Vec::new(),
                user: None,
                site: None,
            }];
            fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..PolicyRequest::default() }));
            fleet.run_for(2 * SECOND);
        }
        let id = fleet.submit(Action::Revoke("gateway-3".into()));
        fleet.confirm_client_key("gateway-1", 2);
        fleet.operate(build_client_import("printer", 2, Some(3))).unwrap();
        fleet.run_for(5 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Enforced);
        assert_eq!(fleet.list_awaited(id), ["printer"]);
        fleet.confirm_client_key("gateway-1", 3);
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
    }
}

#[test]
fn only_the_operator_ends_the_wait_for_a_client_without_a_new_file() {
    for action in [Action::Remove("printer".into()), Action::ConfirmDown("gateway-3".into())] {
        let mut fleet = Fleet::with_client();
        let id = fleet.submit(Action::Revoke("gateway-3".into()));
        // A client that is cut off still has its file.
        let rotation = fleet.rotate_client(Some(20 * SECOND));
        fleet.run_for(30 * SECOND);
        let states = [rotation, id].map(|id| fleet.get_state(id));
        assert_eq!(states, [ChangeState::Complete, ChangeState::Enforced]);
        fleet.operate(action).unwrap();
        fleet.run_for(2 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Complete);
    }
}

#[test]
fn a_key_that_was_replaced_cut_off_or_revoked_is_never_valid_again() {
    let mut fleet = Fleet::with_client();
    let assert_refused = |fleet: &mut Fleet, import| {
        let refusal = fleet.operate(import).unwrap_err();
        assert!(refusal.to_string().contains("was replaced, cut off or revoked"), "{refusal}");
    };
    for new_key in [2, 3] {
        fleet.operate(build_client_import("printer", 1, Some(new_key))).unwrap();
    }
    fleet.confirm_client_key("gateway-1", 3);
    fleet.rotate_client(Some(20 * SECOND));
    fleet.run_for(30 * SECOND);
    for key in [1, 2, 3] {
        assert_refused(&mut fleet, build_client_import("phone", key, None));
    }
    assert_refused(&mut fleet, build_client_import("printer", 3, Some(1)));
    fleet.operate(build_client_import("phone", 4, Some(5))).unwrap();
    fleet.submit(Action::Remove("phone".into()));
    fleet.operate(build_client_import("tablet", 4, Some(5))).unwrap();
    fleet.submit(Action::Revoke("tablet".into()));
    for key in [4, 5] {
        assert_refused(&mut fleet, build_client_import("laptop", key, None));
    }
}

#[test]
fn the_handshake_that_a_standby_reports_reaches_the_active_gateway() {
    let mut fleet = Fleet::with_client();
    fleet.operate(build_client_import("printer", 1, Some(2))).unwrap();
    for (gateway, expected) in [("gateway-3", false), ("gateway-2", true)] {
        let revision = fleet.build_status("gateway-1").revision;
        fleet.confirm_client_key(gateway, 2);
        let is_revised = fleet.build_status("gateway-1").revision != revision;
        assert_eq!((fleet.get_client_configs().is_next_used(), is_revised), (expected, expected));
    }
    fleet.operate(build_client_import("printer", 1, Some(3))).unwrap();
    assert_eq!(fleet.list_client_keys(), [2, 3]);
    assert!(!fleet.get_client_configs().is_next_used());
}

#[test]
fn a_handshake_that_is_reported_after_the_replacement_of_its_key_retires_the_old_one() {
    let mut fleet = Fleet::with_client();
    let id = fleet.rotate_client(None);
    for new_key in [2, 3, 4] {
        fleet.operate(build_client_import("printer", 1, Some(new_key))).unwrap();
    }
    fleet.run_for(10 * SECOND);
    assert!(fleet.get_client_configs().replaced.iter().map(|it| it.key).eq([2, 3].map(get_key)));
    fleet.confirm_client_key("gateway-2", 2);
    assert_eq!(fleet.get_client_configs().used_key, Some(get_key(2)));
    assert_eq!(
        (fleet.get_state(id), fleet.list_client_keys()),
        (ChangeState::Enforced, vec![1, 4])
    );
    fleet.confirm_client_key("gateway-1", 2);
    assert_eq!(
        (fleet.get_state(id), fleet.list_client_keys()),
        (ChangeState::Complete, vec![2, 4])
    );
    assert!(fleet.operate(build_client_import("phone", 1, None)).is_err());

    fleet.report_status("gateway-1", fleet.build_status("gateway-1"));
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.get_node_state("printer"), NodeState::Live);
    fleet.confirm_client_key("gateway-1", 4);
    assert_eq!(fleet.list_client_keys(), [4]);
    for key in 1..=3 {
        assert!(fleet.operate(build_client_import("phone", key, None)).is_err(), "key={key}");
    }
}

#[test]
fn a_file_routes_the_range_without_its_exclusions_and_an_endpoint_cannot_add_a_line_to_it() {
    let mut fleet = Fleet::with_client();
    let range = fleet.mesh.get_range().unwrap();
    let excluded = range.subnets(range.prefix_len() + 2).unwrap().last().unwrap();
    fleet.operate(Action::ExcludePrefixes([excluded].into())).unwrap();
    fleet.operate(build_client_import("printer", 1, Some(2))).unwrap();
    let mut networks = [&fleet.list_client_configs()[1].routes[..], &[excluded]].concat();
    assert_eq!(networks.len(), 3);
    networks = ipnet::Ipv4Net::aggregate(&networks);
    assert_eq!(networks, [range]);
    for (endpoint, is_valid) in [
        ("vpn.example.com:51820", true),
        ("[2001:db8::1]:51820", true),
        ("a\nPostUp = b:1", false),
        ("a:0", false),
        ("2001:db8::1", false),
    ] {
        let mut status = GatewayStatus { endpoint: endpoint.into(), ..GatewayStatus::default() };
        status.sanitize(1);
        assert_eq!(!status.endpoint.is_empty(), is_valid, "endpoint={endpoint:?}");
    }
}

#[test]
fn only_a_rotation_that_selects_a_client_warns_of_its_deadline() {
    let (fleet, deadline) = (Fleet::with_client(), Some(Duration::from_secs(7200)));
    let check =
        |selection| fleet.mesh.check_rotated_clients(&Action::RotateKeys { selection, deadline });
    let warning = check(NodeSelection::All).unwrap();
    assert!(
        warning.contains("1 WireGuard client (printer)") && warning.contains("after 2h"),
        "{warning}"
    );
    assert_eq!(check(NodeSelection::Node("server-1".into())), None);
}
