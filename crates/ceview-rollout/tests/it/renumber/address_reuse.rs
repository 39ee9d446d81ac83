//! Which node an address selects after removals, moves and aborts (R10, R24).

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::*;
use ceview_rollout::*;

use crate::fleet::{Fleet, render_policy};
use crate::renumber::make_request;

const OLD_RANGE: &str = "10.10.0.0/16";
const NEW_RANGE: &str = "100.64.0.0/16";

fn build_reservation(name: &str, address: Option<&str>) -> Reservation {
    let identity =
        Identity { name: name.into(), tags: vec!["tag:guest".into()], user: None, site: None };
    Reservation { identity, address: address.map(|it| it.parse().unwrap()) }
}

fn import_node(fleet: &mut Fleet, name: &str, address: &str) -> Result<(), Refusal> {
    fleet.operate(Action::ImportInventory(vec![build_reservation(name, Some(address))])).map(drop)
}

fn start_staged(fleet: &mut Fleet, range: &str, moves: &[(&str, &str)]) -> ChangeId {
    fleet
        .submit(Action::Renumber(RenumberRequest { is_staged: true, ..make_request(range, moves) }))
}

fn complete_renumber(fleet: &mut Fleet, range: &str, moves: &[(&str, &str)]) {
    if !fleet.mesh.settings().drain.is_zero() {
        fleet.edit_settings(|settings| settings.drain = Duration::ZERO);
    }
    let id = fleet.submit(Action::Renumber(make_request(range, moves)));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

/// Moves the reserved node `printer` `move_count` times, each time to an unused address of `range`.
fn move_printer(fleet: &mut Fleet, range: &str, move_count: u32) {
    let first = range.parse::<ipnet::Ipv4Net>().unwrap().network().to_bits() + 0x1000;
    for address in (first..first + move_count).map(Ipv4Addr::from_bits) {
        complete_renumber(fleet, range, &[("printer", &address.to_string())]);
    }
}

fn get_policy_refusal(fleet: &Fleet, literal: &str) -> Refusal {
    fleet.mesh.compile_policy(&render_policy(&[("tag:scanner", literal, "*")]), &[]).unwrap_err()
}

#[test]
fn no_translation_turns_a_part_of_the_range_into_all_of_it() {
    let grants = [("10.10.0.0/24", "tag:server", "*")];
    let mut fleet = Fleet::new_site();
    let version = fleet.apply_grants(&grants);
    let request = make_request("100.64.0.0/24", &[]);
    let renumber = fleet.operate(Action::Renumber(request)).unwrap_err();

    fleet.apply_grants(&[]);
    start_staged(&mut fleet, "100.64.0.0/24", &[]);
    let rollback = fleet.mesh.plan_rollback(version).unwrap_err();
    for refusal in [renumber, get_policy_refusal(&fleet, "10.10.0.0/24"), rollback] {
        assert!(refusal.message.contains("would become all of 100.64.0.0/24"), "{refusal:?}");
    }
}

#[test]
fn an_abort_accepts_a_rule_for_the_whole_range() {
    let mut fleet = Fleet::new_site();
    fleet.apply_grants(&[(OLD_RANGE, "tag:server", "*")]);
    let id = start_staged(&mut fleet, "100.64.0.0/24", &[]);
    fleet.submit(Action::Abort(id));
}

#[test]
fn an_open_move_keeps_both_addresses_of_a_removed_node() {
    let mut fleet = Fleet::with_range("10.10.0.0/30", &["admin"]);
    let id = start_staged(&mut fleet, "10.10.0.0/30", &[("admin", "10.10.0.2")]);
    fleet.submit(Action::Remove("admin".into()));
    for address in ["10.10.0.1", "10.10.0.2"] {
        let refusal = import_node(&mut fleet, "guest", address).unwrap_err();
        assert!(refusal.message.contains(&format!("change {id}")), "{refusal:?}");
    }
    fleet.enroll("guest").unwrap_err();
    fleet.submit(Action::Abort(id));
    fleet.run_for(Duration::from_secs(3));
    import_node(&mut fleet, "guest", "10.10.0.1").unwrap();
}

#[test]
fn a_quarantine_holds_during_and_after_a_renumber() {
    let mut fleet = Fleet::new_site();
    fleet.submit(Action::Remove("scanner-1".into()));
    start_staged(&mut fleet, NEW_RANGE, &[("scanner-2", "100.64.9.9")]);
    fleet.submit(Action::Remove("scanner-2".into()));
    let quarantined = ["10.10.0.2", "100.64.0.2", "10.10.0.3", "100.64.9.9"];
    for name in ["guest-1", "guest-2", "guest-3"] {
        fleet.enroll(name).unwrap();
        let addresses = fleet.get_record(name).addresses;
        assert!(
            !quarantined.iter().any(|it| addresses.contains(it.parse().unwrap())),
            "addresses={addresses:?}"
        );
    }
}

#[test]
fn a_node_that_enrolls_in_a_renumber_gets_no_old_address_that_a_rule_named() {
    let mut fleet = Fleet::new(&["server"]);
    let grants = [("10.10.0.0/24", "tag:guest", "*")];
    fleet.apply_grants(&grants);
    import_node(&mut fleet, "guest", "10.10.1.0").unwrap();
    let id = start_staged(&mut fleet, NEW_RANGE, &[("guest", "100.64.9.1")]);
    fleet.enroll("scanner").unwrap();
    import_node(&mut fleet, "chosen", "100.64.0.7").unwrap();
    assert_eq!(fleet.get_record("scanner").addresses.original(), Ipv4Addr::new(10, 10, 1, 1));
    assert_eq!(fleet.get_record("chosen").addresses.original(), Ipv4Addr::new(10, 10, 0, 7));
    fleet.submit(Action::Abort(id));
    assert_eq!(*fleet.mesh.get_saved_policy().1.text, render_policy(&grants));
}

fn report_interface(fleet: &mut Fleet) {
    let Head { epoch, generation, .. } = fleet.get_view("scanner-1").head;
    let interface = Some(InterfaceReport::default());
    let report = AddressReport { epoch, generation, interface, ..AddressReport::default() };
    fleet.report("scanner-1", Report::Addresses(report.into()));
}

#[test]
fn an_unreported_address_stays_held_through_any_number_of_later_moves() {
    for move_count in [1, 1100] {
        let mut fleet = Fleet::new_site();
        import_node(&mut fleet, "printer", "10.10.0.9").unwrap();
        report_interface(&mut fleet);
        fleet.submit(Action::Renumber(make_request(OLD_RANGE, &[("server-1", "10.10.0.50")])));
        fleet.take_offline("scanner-1");
        fleet.run_for(Duration::from_secs(3));
        move_printer(&mut fleet, OLD_RANGE, move_count);

        let request = make_request(OLD_RANGE, &[("printer", "10.10.0.1")]);
        let renumber = fleet.operate(Action::Renumber(request)).unwrap_err();
        start_staged(&mut fleet, OLD_RANGE, &[("server-1", "10.10.0.60")]);
        for refusal in [renumber, import_node(&mut fleet, "guest", "10.10.0.1").unwrap_err()] {
            assert!(
                refusal.message.ends_with("scanner-1 has not listed all its flows"),
                "{refusal:?}"
            );
        }
        fleet.bring_online("scanner-1");
        report_interface(&mut fleet);
        import_node(&mut fleet, "guest", "10.10.0.1").unwrap();
    }
}

#[test]
fn a_retired_address_is_refused_with_the_address_that_its_node_has_now() {
    let mut fleet = Fleet::new(&[]);
    import_node(&mut fleet, "database", "10.10.0.5").unwrap();
    import_node(&mut fleet, "printer", "10.10.0.9").unwrap();
    complete_renumber(&mut fleet, OLD_RANGE, &[("database", "10.10.0.66")]);
    complete_renumber(&mut fleet, OLD_RANGE, &[("database", "10.10.0.77")]);
    import_node(&mut fleet, "guest", "10.10.0.66").unwrap();
    move_printer(&mut fleet, OLD_RANGE, 20);
    assert!(get_policy_refusal(&fleet, "10.10.0.5").message.contains("is now 10.10.0.77"));
    complete_renumber(&mut fleet, NEW_RANGE, &[]);
    assert!(get_policy_refusal(&fleet, "10.10.0.5").message.contains("is now 100.64.0.77"));
    // The plan is no longer retained.
    move_printer(&mut fleet, NEW_RANGE, 1100);
    assert!(get_policy_refusal(&fleet, "10.10.0.5").message.contains("addresses of 10.10.0.0/16"));
}

#[test]
fn an_address_that_a_move_retired_stays_refused_without_its_plan() {
    let mut fleet = Fleet::new(&[]);
    import_node(&mut fleet, "database", "10.10.0.5").unwrap();
    import_node(&mut fleet, "printer", "10.10.0.9").unwrap();
    complete_renumber(&mut fleet, OLD_RANGE, &[("database", "10.10.0.66")]);
    move_printer(&mut fleet, OLD_RANGE, 1100);
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    assert!(get_policy_refusal(&fleet, "10.10.0.5").message.contains("10.10.0.5 was retired"));
    let before_renumber = fleet.mesh.clone();
    complete_renumber(&mut fleet, NEW_RANGE, &[]);
    let refusal = get_policy_refusal(&fleet, "10.10.0.5");
    assert!(!format!("{refusal:?}").contains("100.64.0.5"), "refusal={refusal:?}");
    fleet.mesh = before_renumber;
    import_node(&mut fleet, "guest", "10.10.0.5").unwrap();
    fleet.apply_grants(&[("printer", "10.10.0.5", "tcp:443")]);
}

#[test]
fn an_import_reuses_quarantined_addresses_oldest_first_without_a_scan_for_each_row() {
    let import_rows = |fleet: &mut Fleet, prefix: &str, row_count: u32| {
        let rows = (0..row_count).map(|index| build_reservation(&format!("{prefix}{index}"), None));
        let start = Instant::now();
        fleet.operate(Action::ImportInventory(rows.collect())).unwrap();
        start.elapsed()
    };
    let get_address = |offset| Ipv4Addr::from_bits(Ipv4Addr::new(10, 10, 0, 1).to_bits() + offset);
    let mut fleet = Fleet::new(&[]);
    let unused_duration = import_rows(&mut fleet, "old", 45_534);
    for indexes in [10_000..20_000, 0..10_000] {
        let moves =
            indexes.map(|index| (format!("old{index}").into(), get_address(45_534 + index)));
        let explicit_addresses = moves.collect();
        fleet.edit_settings(|settings| settings.drain = Duration::ZERO);
        fleet.submit(Action::Renumber(RenumberRequest {
            explicit_addresses,
            ..make_request(OLD_RANGE, &[])
        }));
        fleet.run_for(Duration::from_millis(100));
    }
    let reused_duration = import_rows(&mut fleet, "new", 15_000);
    for (name, offset) in [("new0", 10_000), ("new9999", 19_999), ("new10000", 0)] {
        assert_eq!(fleet.get_record(name).addresses.target(), get_address(offset));
    }
    // The ratio is about 1, and several hundred with a scan for each row.
    assert!(reused_duration < 50 * unused_duration, "{reused_duration:?} and {unused_duration:?}");
}

#[test]
fn an_earlier_move_does_not_translate_the_address_of_a_removed_later_owner() {
    let mut fleet = Fleet::new(&["guest"]);
    complete_renumber(&mut fleet, OLD_RANGE, &[("guest", "10.10.0.9")]);
    import_node(&mut fleet, "admin", "10.10.0.1").unwrap();
    let grants = [("10.10.0.1", "tag:server", "*")];
    fleet.apply_grants(&grants);
    fleet.submit(Action::Remove("admin".into()));
    fleet.apply_grants(&grants);
    assert_eq!(*fleet.mesh.get_saved_policy().1.text, render_policy(&grants));
}

#[test]
fn a_restored_cluster_skips_the_addresses_that_the_lost_history_allocated() {
    // Of 104 or 114 unused addresses, the restore skips up to an eighth for a repeated restore.
    check_addresses_after_restore(150, 42);
    check_addresses_after_restore(140, 50);
}

fn check_addresses_after_restore(server_count: usize, expected_unused_count: usize) {
    let allocate_addresses = |fleet: &mut Fleet, prefix: &str| {
        let names = Vec::from_iter((0..50).map(|index| format!("{prefix}-{index}")));
        let rows = names.iter().map(|name| build_reservation(name, None)).collect();
        fleet.operate(Action::ImportInventory(rows)).unwrap();
        Vec::from_iter(names.iter().map(|name| fleet.get_record(name).addresses.active()))
    };
    let mut fleet = Fleet::with_range("10.10.0.0/23", &[]);
    // Neither these addresses nor those that a rule names count as skipped.
    for host in 1..=server_count {
        import_node(&mut fleet, &format!("server-{host}"), &format!("10.10.1.{host}")).unwrap();
    }
    fleet.apply_grants(&[("10.10.0.0/24", "tag:server", "tcp:22")]);
    let backup = fleet.mesh.clone();
    let lost = allocate_addresses(&mut fleet, "lost");

    fleet.mesh = backup;
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let restored = allocate_addresses(&mut fleet, "restored");
    assert!(
        restored[..expected_unused_count].iter().all(|it| !lost.contains(it)),
        "lost={lost:?} restored={restored:?}"
    );
    // The skipped addresses are used once the range has no other.
    assert!(allocate_addresses(&mut fleet, "last").iter().any(|it| lost.contains(it)));
}

#[test]
fn a_restored_cluster_skips_the_lost_addresses_of_a_repeated_renumber_or_abort() {
    for is_abort in [false, true] {
        let mut fleet = Fleet::with_range(OLD_RANGE, &[]);
        fleet.enroll("first").unwrap();
        let open_id = is_abort.then(|| start_staged(&mut fleet, NEW_RANGE, &[]));
        let allocate_address = |fleet: &mut Fleet| {
            match open_id {
                Some(id) => fleet.submit(Action::Abort(id)),
                None => start_staged(fleet, NEW_RANGE, &[]),
            };
            fleet.operate(Action::ImportInventory(vec![build_reservation("next", None)])).unwrap();
            fleet.get_record("next").addresses.target()
        };
        fleet.freeze("first");
        let backup = fleet.mesh.clone();
        let lost_address = allocate_address(&mut fleet);
        fleet.mesh = backup;
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        assert_ne!(allocate_address(&mut fleet), lost_address, "is_abort={is_abort}");
    }
}

#[test]
fn two_restores_of_one_backup_allocate_different_addresses() {
    let [first, second] = [1, 60].map(|delay_s| {
        let mut fleet = Fleet::with_range(OLD_RANGE, &[]);
        fleet.run_for(Duration::from_secs(delay_s));
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        fleet.enroll("next").unwrap();
        fleet.get_record("next").addresses
    });
    assert_ne!(first, second, "the node has the address of a lost node");
}

#[test]
fn renumbers_before_and_after_a_second_restore_allocate_different_addresses() {
    let [lost_address, address] = [1, 2].map(|restore_count| {
        let mut fleet = Fleet::with_range(OLD_RANGE, &[]);
        for _ in 0..restore_count {
            fleet.operate(Action::StartRecoveryEpoch).unwrap();
        }
        fleet.enroll("first").unwrap();
        start_staged(&mut fleet, NEW_RANGE, &[("first", "100.64.0.1")]);
        fleet.enroll("next").unwrap();
        fleet.get_record("next").addresses.target()
    });
    assert_ne!(address, lost_address, "the node has the address of a lost node");
}

#[test]
fn a_second_restore_does_not_return_to_the_skipped_addresses() {
    let mut fleet = Fleet::with_range("10.10.0.0/24", &[]);
    for _ in 0..2 {
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
    }
    assert_eq!(fleet.mesh.head().epoch, 2);
    fleet.enroll("printer").unwrap();
    // The first restore turns the search around, and the second skips half of the addresses below it.
    // Each adds the offset of its epoch.
    let host = 254 - 19 - (235 / 2 + 7);
    assert_eq!(fleet.get_record("printer").addresses.active(), Ipv4Addr::new(10, 10, 0, host));
}

#[test]
fn a_restored_cluster_avoids_the_addresses_of_a_lost_history_that_filled_most_of_the_range() {
    for delay_s in 1..=32 {
        let mut fleet = Fleet::with_range("10.10.0.0/27", &[]);
        fleet.enroll("client").unwrap();
        fleet.freeze("client");
        fleet.run_for(Duration::from_secs(delay_s));
        let backup = fleet.mesh.clone();
        let allocate_address = |fleet: &mut Fleet, name: &str| {
            fleet.operate(Action::ImportInventory(vec![build_reservation(name, None)])).unwrap();
            fleet.get_record(name).addresses.active()
        };
        let lost =
            Vec::from_iter((0..25).map(|it| allocate_address(&mut fleet, &format!("lost-{it}"))));
        fleet.mesh = backup;
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        assert!(!lost.contains(&allocate_address(&mut fleet, "new")), "delay_s={delay_s}");
    }
}

/// A known issue: see `journal/bugs/restore-reuses-a-lost-address.md`.
#[test]
#[should_panic(expected = "a new node has the address of a lost one")]
fn a_new_node_avoids_the_addresses_that_a_lost_history_imported_into_a_large_range() {
    let mut fleet = Fleet::with_range("10.10.0.0/21", &[]);
    let backup = fleet.mesh.clone();
    let lost = Vec::from_iter((1..=256).map(|it| Ipv4Addr::from_bits(0x0a0a_07ff - it)));
    let rows = lost
        .iter()
        .map(|it| build_reservation(&format!("lost-{}", it.to_bits()), Some(&it.to_string())));
    fleet.operate(Action::ImportInventory(rows.collect())).unwrap();
    fleet.mesh = backup;
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    fleet.enroll("printer").unwrap();
    let address = fleet.get_record("printer").addresses.active();
    assert!(!lost.contains(&address), "a new node has the address of a lost one");
}
