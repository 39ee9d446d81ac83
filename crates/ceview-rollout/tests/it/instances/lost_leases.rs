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
        |fleet| {
            fleet.run_for(2 * LEASE);
            confirm_down_after_hold(fleet, Hold::LostLeases, &["scanner", "server"]);
        },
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
        let waits = fleet.mesh.predict_waits(id, &fleet.mesh.get_progress(id));
        assert!(waits[0].ends_at > fleet.mesh.now());
        remedy(&mut fleet);
        assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    }
}

#[test]
fn removal_after_a_restore_waits_for_the_lease_of_a_lost_setting() {
    let remedies: [fn(&mut Fleet); 2] =
        [|fleet| confirm_down(fleet, "server"), |fleet| connect_server(fleet, 1, 0).unwrap()];
    for (remove_access, remedy) in
        REMOVALS.iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        let mut fleet = build_site();
        let backup = fleet.mesh.clone();
        fleet.edit_settings(|it| it.offline_deadline = 4 * LEASE);
        ["scanner", "server"].iter().for_each(|name| fleet.bring_online(name));
        fleet.mesh = backup;
        let id = remove_after_restore(&mut fleet, *remove_access);
        let is_complete = is_complete_after(&mut fleet, id, 3 * LEASE);
        assert!(!is_complete, "complete within a lease of the lost history");
        assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::LostLeases));
        assert_eq!(fleet.mesh.list_awaiting_changes(fleet.get_id("server")), [id]);
        confirm_down(&mut fleet, "scanner");
        assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
        remedy(&mut fleet);
        assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    }
}

#[test]
fn a_removed_node_that_may_hold_a_lost_lease_is_kept_until_it_is_confirmed_down() {
    let mut fleet = build_site();
    restore(&mut fleet);
    // The node with the highest ID is never deleted.
    fleet.enroll("printer").unwrap();
    let node_id = fleet.get_id("server");
    let id = fleet.submit(Action::Remove("server".into()));
    assert!(!is_complete_after(&mut fleet, id, 3 * LEASE));
    let name = fleet.mesh.get_node(node_id).unwrap().get_unique_name();
    confirm_down(&mut fleet, &name);
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert!(fleet.mesh.get_node(node_id).is_none());
}

#[test]
fn flows_and_old_keys_stay_listed_while_a_lease_of_the_lost_history_is_unknown() {
    let mut fleet = build_site();
    let id = remove_after_restore(&mut fleet, REMOVALS[0]);
    fleet.run_for(3 * LEASE);
    assert_eq!(fleet.mesh.get_progress(id).open_flows.len(), 1);

    let mut fleet = build_site();
    restore(&mut fleet);
    let selection = NodeSelection::Node("scanner".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: None });
    outlast_leases(&mut fleet);
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert_eq!(fleet.mesh.get_progress(id).old_keys.len(), 1);
    confirm_down(&mut fleet, "server");
    assert_eq!(fleet.mesh.get_progress(id).old_keys.len(), 0);
}

#[test]
fn an_old_key_stays_listed_until_the_lost_nodes_are_confirmed_down() {
    let mut fleet = build_site();
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    ["scanner", "server"].iter().for_each(|name| fleet.load_snapshot(name));
    let selection = NodeSelection::Node("scanner".into());
    let id = fleet.submit(Action::RotateKeys { selection, deadline: None });
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert_eq!(fleet.mesh.get_progress(id).old_keys.len(), 1);
    confirm_down(&mut fleet, "nodes~lost");
    assert_eq!(fleet.mesh.get_progress(id).old_keys.len(), 0);
}
