//! Leases that a history granted before a restore lost it (R21).

use super::*;

/// Returns an open removal after a restore that neither of two peers follows.
fn remove_after_restore(fleet: &mut Fleet, remove_access: fn(&mut Fleet) -> ChangeId) -> ChangeId {
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    confirm_down(fleet, "nodes~lost");
    remove_access(fleet)
}

#[test]
fn removal_after_a_restore_waits_for_the_lease_of_a_lost_tag() {
    let remedies: [fn(&mut Fleet); 2] = [
        |fleet| fleet.run_for(2 * LEASE),
        |fleet| ["scanner", "server"].iter().for_each(|name| confirm_down(fleet, name)),
    ];
    for (remove_access, remedy) in
        REMOVALS.iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        let mut fleet = build_site();
        fleet.edit_settings(|it| {
            it.offline_deadline_by_tag = [("tag:other".into(), 4 * LEASE)].into()
        });
        let id = remove_after_restore(&mut fleet, *remove_access);
        assert!(!is_complete_after(&mut fleet, id, 3 * LEASE));
        let responses = fleet.mesh.get_progress(id).pending_responses;
        assert!(fleet.mesh.get_response_deadline(id, &responses[0]) > fleet.mesh.now());
        remedy(&mut fleet);
        assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    }
}

#[test]
#[should_panic(expected = "complete within a lease of the lost history")]
fn removal_after_a_restore_waits_for_the_lease_of_a_lost_setting() {
    let mut fleet = build_site();
    let backup = fleet.mesh.clone();
    fleet.edit_settings(|it| it.offline_deadline = 4 * LEASE);
    ["scanner", "server"].iter().for_each(|name| fleet.bring_online(name));
    fleet.mesh = backup;
    let id = remove_after_restore(&mut fleet, REMOVALS[0]);
    let is_complete = is_complete_after(&mut fleet, id, 3 * LEASE);
    assert!(!is_complete, "complete within a lease of the lost history");
}
