//! The gateways of a revoked device confirm its stop (R8).

use super::*;

const DEVICES: [&str; 2] = ["printer", "door"];
const SERVER_GRANT: (&str, &str, &str) = ("tag:server", "tag:printer", "tcp:9100");

impl Fleet {
    /// Two peered devices are offline, and a rule change is queued behind a removal between them.
    fn with_held_removal() -> (Self, ChangeId) {
        let mut fleet = Self::with_printer();
        fleet.operate(build_import("door", VIA, "192.168.1.41")).unwrap();
        fleet.enroll_device("door", "gateway-1").unwrap();
        fleet.apply_grants(&[SERVER_GRANT, ("tag:printer", "tag:printer", "udp:7001")]);
        fleet.request_peering("printer", "door");
        fleet.run_for(2 * SECOND);
        DEVICES.iter().for_each(|name| fleet.take_offline(name));
        fleet.apply_grants(&[SERVER_GRANT]);
        fleet.run_for(5 * SECOND);
        let id = fleet.apply_grants(&[SERVER_GRANT, ("tag:server", "tag:gateway", "tcp:22")]);
        (fleet, id)
    }

    fn revoke_devices(&mut self) -> [ChangeId; 2] {
        DEVICES.map(|name| self.submit(Action::Revoke(name.into())))
    }

    fn confirm_assignment(&mut self, gateway: &str) {
        self.report_status(gateway, self.build_status(gateway));
        self.run_for(5 * SECOND);
    }
}

#[test]
fn two_revoked_devices_hold_the_queue_until_each_gateway_has_stopped_them() {
    for build_action in [Action::Revoke, Action::Remove] {
        for [first, second] in [["gateway-1", "gateway-2"], ["gateway-2", "gateway-1"]] {
            let (mut fleet, id) = Fleet::with_held_removal();
            fleet.submit(build_action("printer".into()));
            let outdated_status = fleet.build_status(second);
            fleet.submit(build_action("door".into()));
            fleet.confirm_assignment(first);
            fleet.report_status(second, outdated_status);
            fleet.run_for(5 * SECOND);
            assert_eq!(fleet.get_state(id), ChangeState::Queued, "{second} may run the devices");
            fleet.confirm_assignment(second);
            assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
        }
    }
}

#[test]
fn a_silent_gateway_of_revoked_devices_counts_until_it_is_confirmed_down() {
    let (mut fleet, id) = Fleet::with_held_removal();
    fleet.take_offline("gateway-1");
    fleet.claim_group("gateway-2");
    fleet.revoke_devices();
    fleet.confirm_assignment("gateway-2");
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    fleet.operate(Action::ConfirmDown("gateway-1".into())).unwrap();
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}

#[test]
fn a_moved_gateway_confirms_no_stop_for_its_earlier_instance() {
    let (mut fleet, id) = Fleet::with_held_removal();
    fleet.start_image("gateway-1");
    fleet.revoke_devices();
    ["gateway-1", "gateway-2"].iter().for_each(|name| fleet.confirm_assignment(name));
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    fleet.operate(Action::ConfirmDown("gateway-1~earlier".into())).unwrap();
    fleet.confirm_assignment("gateway-1");
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}

#[test]
fn a_suspected_copy_of_a_gateway_leaves_the_revocations_provisional() {
    let (mut fleet, id) = Fleet::with_held_removal();
    for lock_id in [LockId(1), LockId(2)] {
        fleet.report("gateway-1", Report::Lock(lock_id));
    }
    let revocation_ids = fleet.revoke_devices();
    ["gateway-1", "gateway-2"].iter().for_each(|name| fleet.confirm_assignment(name));
    assert_ne!(fleet.get_state(id), ChangeState::Queued);
    for id in revocation_ids {
        assert!(fleet.mesh.is_provisional(fleet.mesh.get_change(id).unwrap()), "id={id}");
    }
    fleet.operate(Action::ConfirmDown(Node::SUSPECTED_INSTANCES_NAME.into())).unwrap();
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}

#[test]
fn a_stopped_device_completes_no_revocation_that_its_peer_lacks() {
    let mut fleet = Fleet::with_printer();
    fleet.take_offline("server-1");
    let id = fleet.submit(Action::Revoke("printer".into()));
    ["gateway-1", "gateway-2"].iter().for_each(|name| fleet.confirm_assignment(name));
    assert_eq!(fleet.list_awaited(id), ["server-1"]);
    fleet.bring_online("server-1");
    fleet.run_for(SECOND);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}
