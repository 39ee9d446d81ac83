//! A restore assumes no peering, lease, address or node ID of the history that it lost (R21).

use super::*;
use crate::fleet::render_policy;

fn restore_site() -> Fleet {
    let mut fleet = Fleet::new_site();
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    fleet
}

#[test]
fn any_two_nodes_that_have_not_resynced_hold_the_queue() {
    let remedies: [fn(&mut Fleet); 3] = [
        |fleet| fleet.load_snapshot("scanner-1"),
        |fleet| confirm_down(fleet, "scanner-1"),
        |fleet| {
            let request = PolicyRequest { is_overlapping: true, ..PolicyRequest::default() };
            fleet.submit(Action::ApplyPolicy(request));
        },
    ];
    for remedy in remedies {
        let mut fleet = restore_site();
        assert!(!fleet.mesh.are_peered(fleet.get_id("scanner-1"), fleet.get_id("scanner-2")));
        fleet.load_snapshot("server-1");
        confirm_down(&mut fleet, "nodes~lost");
        let id = fleet.apply_grants(&KEEP_HTTPS);
        fleet.run_for(SETTLE_TIME);
        assert_eq!(fleet.get_state(id), ChangeState::Queued, "a third rule set has started");
        assert_eq!(fleet.list_awaited(id), ["scanner-1", "scanner-2"]);
        assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::LostHistory { node_count: 2 }));
        remedy(&mut fleet);
        fleet.run_for(Duration::from_millis(100));
        assert!(fleet.get_state(id) > ChangeState::Queued);
    }
}

#[test]
fn two_nodes_hold_the_queue_beyond_the_leases_that_the_backup_knows() {
    let mut fleet = build_site();
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    confirm_down(&mut fleet, "nodes~lost");
    let id = fleet.apply_grants(&KEEP_HTTPS);
    fleet.run_for(4 * LEASE);
    assert_eq!(fleet.get_state(id), ChangeState::Queued, "a third rule set has started");
    confirm_down(&mut fleet, "server");
    assert!(fleet.get_state(id) > ChangeState::Queued);
}

#[test]
fn the_nodes_that_the_backup_may_lack_hold_the_queue_but_no_revocation() {
    let mut fleet = restore_site();
    ["server-1", "scanner-1", "scanner-2"].iter().for_each(|name| fleet.load_snapshot(name));
    let id = fleet.apply_grants(&KEEP_HTTPS);
    let revocation = fleet.submit(Action::Revoke("scanner-2".into()));
    fleet.run_for(SETTLE_TIME);
    assert_eq!(fleet.get_state(revocation), ChangeState::Enforced);
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::LostNodes { lease_end: None }));
    confirm_down(&mut fleet, "nodes~lost");
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
}

#[test]
fn a_new_literal_needs_a_confirmation_to_select_an_automatic_address_from_after_the_restore() {
    let mut fleet = restore_site();
    fleet.enroll("printer").unwrap();
    let [new, old] = ["printer", "scanner-1"].map(|it| fleet.get_record(it).addresses.active());
    let subnet = ipnet::Ipv4Net::new(new, 24).unwrap().trunc();
    let check = |fleet: &Fleet, source: &dyn ToString, names: &[&'static str]| {
        let text = render_policy(&[(&source.to_string(), "tag:server", "tcp:22")]);
        let policy = fleet.mesh.compile_policy(&text, &[]).unwrap();
        fleet.mesh.check_restored_addresses(&policy, names.iter().copied())
    };
    for literal in [&new as &dyn ToString, &subnet] {
        let refusal = check(&fleet, literal, &["scanner-1"]).unwrap_err();
        assert!(refusal.message.contains("selects printer"), "{refusal}");
        check(&fleet, literal, &["printer"]).unwrap();
    }
    for selector in [&old as &dyn ToString, &"printer", &"10.10.0.0/16"] {
        check(&fleet, selector, &[]).unwrap();
    }
    fleet.apply_grants(&[(&new.to_string(), "tag:server", "tcp:80")]);
    check(&fleet, &new, &[]).unwrap();
}

#[test]
fn each_record_names_the_first_restored_epoch_that_had_it() {
    let mut fleet = restore_site();
    let epoch = fleet.mesh.head().epoch;
    fleet.enroll("printer").unwrap();
    let list_epochs =
        |fleet: &Fleet| ["server-1", "printer"].map(|it| fleet.get_record(it).first_epoch);
    assert_eq!(list_epochs(&fleet), [Some(0), None]);
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    assert_eq!(list_epochs(&fleet), [Some(0), Some(epoch)]);
}

#[test]
fn the_upgrade_warns_of_a_restore_until_it_is_confirmed() {
    let mut fleet = Fleet::new(&[]);
    fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    assert!(fleet.mesh.list_upgrade_warnings()[0].contains("nodes~lost"));
    confirm_down(&mut fleet, "nodes~lost");
    assert!(fleet.mesh.list_upgrade_warnings().is_empty());
}

/// A known issue: see `journal/unknown-lost-history.md`.
#[test]
#[should_panic(expected = "the change is still queued")]
fn a_rule_change_after_a_restore_starts_without_a_confirmation() {
    let mut fleet = build_site();
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    ["scanner", "server"].iter().for_each(|name| fleet.load_snapshot(name));
    let id = fleet.apply_grants(&KEEP_HTTPS);
    (0..3).for_each(|_| outlast_leases(&mut fleet));
    assert_ne!(fleet.get_state(id), ChangeState::Queued, "the change is still queued");
}
