//! A gateway's instance confirms only its own stop (R28).

use super::*;

impl Fleet {
    /// Isolates `gateway`, and lets a copy of its directory take its node over.
    pub(super) fn start_image(&mut self, gateway: &str) {
        let release = Box::new(Release::CURRENT);
        self.report(gateway, Report::Identify { instance: InstanceId(1), release });
        self.take_offline(gateway);
        let node = self.mesh.find_node(gateway).unwrap();
        let (incarnation, instance) = (node.incarnation, InstanceId(2));
        let held_keys = Vec::from_iter(self.mesh.iter_identity_keys(node.id()));
        let resync = Resync { incarnation, instance, held_keys, ..Resync::default() };
        self.report(gateway, Report::Resync(Box::new(resync)));
        self.load_snapshot(gateway);
    }

    /// Runs `copy_gateway` while the server is offline, and then removes its access to the printer.
    fn remove_after_copy(
        has_failed_over: bool,
        copy_gateway: impl Fn(&mut Self),
    ) -> (Self, ChangeId) {
        let mut fleet = Self::with_printer();
        fleet.take_offline("server-1");
        if has_failed_over {
            fleet.fail_over();
        }
        copy_gateway(&mut fleet);
        fleet.report_status("gateway-1", fleet.build_status("gateway-1"));
        if !has_failed_over {
            fleet.enroll_printer("gateway-1").unwrap();
        }
        let id = fleet.apply_grants(&[("tag:server", "tag:printer", "tcp:631")]);
        fleet.run_for(5 * SECOND);
        (fleet, id)
    }
}

#[test]
fn a_removal_waits_for_an_isolated_gateway_whose_image_runs_elsewhere() {
    for has_failed_over in [false, true] {
        let (mut fleet, id) =
            Fleet::remove_after_copy(has_failed_over, |it| it.start_image("gateway-1"));
        assert_eq!(fleet.get_state(id), ChangeState::Enforced, "has_failed_over={has_failed_over}");
        fleet.operate(Action::ConfirmDown("gateway-1~earlier".into())).unwrap();
        fleet.run_for(2 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Complete, "has_failed_over={has_failed_over}");
    }
}

#[test]
fn a_suspected_copy_of_a_gateway_leaves_a_removal_provisional() {
    for has_failed_over in [false, true] {
        let (mut fleet, id) = Fleet::remove_after_copy(has_failed_over, |fleet| {
            [1, 2].into_iter().for_each(|it| fleet.report("gateway-1", Report::Lock(LockId(it))));
        });
        let is_provisional = fleet.mesh.is_provisional(fleet.mesh.get_change(id).unwrap());
        assert!(is_provisional, "has_failed_over={has_failed_over}");
        fleet.operate(Action::ConfirmDown(Node::SUSPECTED_INSTANCES_NAME.into())).unwrap();
        fleet.run_for(2 * SECOND);
        assert_eq!(fleet.get_state(id), ChangeState::Complete, "has_failed_over={has_failed_over}");
    }
}

#[test]
fn a_revoked_standby_holds_the_queue_only_until_it_confirms_its_stop() {
    let mut fleet = Fleet::with_printer();
    fleet.take_offline("server-1");
    fleet.submit(Action::Revoke("gateway-2".into()));
    fleet.report_status("gateway-1", fleet.build_status("gateway-1"));
    fleet.enroll_printer("gateway-1").unwrap();
    let removal = fleet.apply_grants(&[("tag:server", "tag:printer", "tcp:631")]);
    fleet.run_for(5 * SECOND);
    let next = fleet.apply_grants(&[("tag:server", "tag:printer", "tcp:22")]);
    assert_eq!(fleet.get_state(next), ChangeState::Queued);
    let incarnation = fleet.mesh.find_node("gateway-2").unwrap().incarnation;
    fleet.report("gateway-2", Report::Resync(Resync { incarnation, ..Resync::default() }.into()));
    fleet.run_for(2 * SECOND);
    assert_ne!(fleet.get_state(next), ChangeState::Queued);
    assert!(fleet.mesh.is_provisional(fleet.mesh.get_change(removal).unwrap()));
}

#[test]
fn an_agent_that_restarts_without_the_gateway_option_is_no_standby() {
    let mut fleet = Fleet::with_printer();
    fleet.report_status("gateway-2", GatewayStatus { is_disabled: true, ..Default::default() });
    fleet.submit(Action::Remove("gateway-1".into()));
    fleet.claim_group("gateway-3");
    assert_eq!(fleet.get_active_gateway(), Some("gateway-3"));
    fleet.report_status("gateway-2", GatewayStatus::default());
    let heard = GatewayStatus { heard_groups: vec![0], ..fleet.build_status("gateway-2") };
    fleet.report_status("gateway-2", heard);
    fleet.claim_group("gateway-2");
    assert_eq!(fleet.get_active_gateway(), Some("gateway-2"));
}

/// The dry run of `confirm-down` reads the state after that one entry.
#[test]
fn the_confirmation_of_a_gateways_earlier_instance_completes_a_removal_in_its_own_entry() {
    for has_failed_over in [false, true] {
        let (mut fleet, id) =
            Fleet::remove_after_copy(has_failed_over, |it| it.start_image("gateway-1"));
        fleet.operate(Action::ConfirmDown("gateway-1~earlier".into())).unwrap();
        assert_eq!(fleet.get_state(id), ChangeState::Complete, "has_failed_over={has_failed_over}");
    }
}
