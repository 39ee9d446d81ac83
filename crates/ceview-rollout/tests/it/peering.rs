use std::time::Duration;

use ceview_model::Identity;
use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_rollout::*;

use crate::fleet::Fleet;

#[test]
fn a_node_learns_nothing_about_unrelated_nodes() {
    let mut fleet = Fleet::new_site();
    fleet.enroll("payroll-1").unwrap();
    fleet.apply_grants(&[
        ("tag:scanner", "tag:server", "tcp:22"),
        ("tag:payroll", "tag:server", "*"),
    ]);
    let requester = fleet.get_id("scanner-1");
    for name in ["payroll-1", "scanner-2", "absent"] {
        let resolved = fleet.mesh.resolve_peer_target(requester, &PeerTarget::Name(name.into()));
        assert_eq!(resolved, Err(PeeringRefusal::DeniedByPolicy), "{name}");
    }
    fleet.run_for(Duration::from_secs(1));
    assert!(!format!("{:?}", fleet.get_view("scanner-1")).contains("payroll"));

    fleet.apply_grants(&[("tag:payroll", "tag:server", "*")]);
    fleet.run_for(Duration::from_secs(1));
    assert!(fleet.get_view("scanner-1").peers.is_empty());
}

#[test]
fn an_idle_peering_is_dropped_unless_its_groups_are_small() {
    let mut fleet = Fleet::new_site();
    let report_idle =
        |fleet: &mut Fleet, name, peer| fleet.report(name, Report::Idle(vec![fleet.get_id(peer)]));
    report_idle(&mut fleet, "scanner-1", "server-1");
    report_idle(&mut fleet, "server-1", "scanner-1");
    assert_eq!(fleet.get_view("scanner-1").peers.len(), 1);

    fleet.edit_settings(|settings| settings.prepeer_large_group_size = 1);
    fleet.run_for(Duration::from_secs(1));
    report_idle(&mut fleet, "scanner-1", "server-1");
    assert_eq!(fleet.get_view("scanner-1").peers.len(), 1);
    report_idle(&mut fleet, "server-1", "scanner-1");
    assert_eq!(fleet.get_view("scanner-1").peers.len(), 0);
    fleet.request_peering("scanner-1", "server-1");
    assert_eq!(fleet.get_view("scanner-1").peers.len(), 1);
}

#[test]
fn a_renumber_repeats_the_pass_only_if_a_literal_selects_peerings() {
    for (literal, expected) in [("10.10.0.0/16", false), ("10.10.0.2", true)] {
        let mut fleet = Fleet::new(&["server-1", "scanner-1", "scanner-2", "scanner-3"]);
        fleet.edit_settings(|settings| settings.prepeer_large_group_size = 3);
        fleet.apply_grants(&[(literal, "tag:server", "tcp:22")]);
        fleet.run_for(Duration::from_secs(2));
        fleet.submit(Action::Renumber(crate::renumber::make_request("100.64.0.0/16", &[])));
        assert_eq!(fleet.mesh.is_reconciling_peerings(), expected, "literal={literal}");
        fleet.run_for(Duration::from_secs(2));
        // The pair that is peered ahead of use still outlasts its idle reports.
        for [name, peer] in [["scanner-1", "server-1"], ["server-1", "scanner-1"]] {
            fleet.report(name, Report::Idle(vec![fleet.get_id(peer)]));
        }
        assert_eq!(fleet.get_view("server-1").peers.len(), usize::from(expected));
    }
}

#[test]
fn relays_serve_an_idle_drop_until_it_is_acked_or_an_end_is_revoked() {
    let mut fleet = Fleet::new_site();
    fleet.edit_settings(|settings| settings.prepeer_small_group_size = 0);
    fleet.run_for(Duration::from_secs(1));
    let server = fleet.get_id("server-1");
    fleet.freeze("scanner-1");
    for (name, expected) in [("scanner-2", false), ("scanner-1", true)] {
        let scanner = fleet.get_id(name);
        fleet.report(name, Report::Idle(vec![server]));
        fleet.report("server-1", Report::Idle(vec![scanner]));
        fleet.run_for(Duration::from_secs(1));
        assert!(!fleet.mesh.are_peered(scanner, server));
        assert_eq!(fleet.mesh.may_exchange_packets(scanner, server), expected);
        fleet.submit(Action::Revoke(name.into()));
        assert!(!fleet.mesh.may_exchange_packets(scanner, server));
    }
}

#[test]
fn a_dropped_peering_holds_a_rotation_until_its_drop_is_acked() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    fleet.apply_grants(&[]);
    fleet.run_for(Duration::from_secs(1));
    assert!(fleet.get_view("server-1").peers.is_empty());
    let id = fleet.submit(Action::RotateKeys {
        selection: NodeSelection::Node("server-1".into()),
        deadline: None,
    });
    fleet.run_for(Duration::from_secs(3));
    assert_eq!(fleet.list_awaited(id), ["scanner-1"]);
    fleet.bring_online("scanner-1");
    fleet.run_for(Duration::from_secs(1));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn offline_nodes_that_never_met_do_not_hold_up_narrowing_an_allow_all_rule() {
    for everyone in ["*", "10.10.0.0/16"] {
        let mut fleet = Fleet::new(&["server-1", "scanner-1", "scanner-2"]);
        fleet.apply_grants(&[(everyone, everyone, "*")]);
        fleet.run_for(Duration::from_secs(1));
        for name in ["scanner-1", "scanner-2"] {
            fleet.request_peering(name, "server-1");
            fleet.take_offline(name);
        }
        let id = fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:22")]);
        fleet.run_for(Duration::from_secs(1));
        assert_eq!(fleet.get_state(id), ChangeState::Complete, "selector={everyone}");
    }
}

#[test]
fn a_long_list_of_names_is_peered_on_demand_like_a_large_group() {
    let names = Vec::from_iter((0..9).map(|index| format!("client-{index}")));
    let mut fleet =
        Fleet::new(&Vec::from_iter(names.iter().map(String::as_str).chain(["server-1"])));
    fleet.edit_settings(|settings| settings.prepeer_large_group_size = 2);
    for (name_count, expected_peer_count) in [(9, 0), (8, 8)] {
        fleet.apply_grants(&[(&names[..name_count].join("\", \""), "tag:server", "tcp:1")]);
        fleet.run_for(Duration::from_secs(1));
        assert_eq!(fleet.get_view("server-1").peers.len(), expected_peer_count);
    }
}

/// Returns a fleet in the middle of a pass that peers 60 servers with 240 scanners.
fn start_large_pass(are_nodes_silent: bool) -> Fleet {
    let names = (0..300).map(|it| format!("{}-{it}", if it < 60 { "server" } else { "scanner" }));
    let names = Vec::from_iter(names);
    let mut fleet = Fleet::new(&Vec::from_iter(names.iter().map(String::as_str)));
    names.iter().filter(|_| are_nodes_silent).for_each(|name| fleet.freeze(name));
    // These raise the limit on pairs for each node.
    let to_row = |it| {
        let identity = Identity {
            name: format!("spare-{it}").into(),
            tags: Vec::new(),
            user: None,
            site: None,
        };
        Reservation { identity, address: None }
    };
    fleet.operate(Action::ImportInventory((0..200).map(to_row).collect())).unwrap();
    fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:22")]);
    while count_peerings(&fleet) == 0 {
        fleet.run_for(Duration::from_millis(100));
    }
    assert!(count_peerings(&fleet) < 60 * 240);
    fleet
}

#[test]
fn each_entry_advances_a_large_pass_if_its_nodes_answer() {
    let mut fleet = start_large_pass(false);
    fleet.submit(Action::Revoke("scanner-299".into()));
    let mut counts = vec![count_peerings(&fleet)];
    while counts.last() != Some(&(60 * 239)) {
        fleet.run_for(Duration::from_millis(100));
        counts.push(count_peerings(&fleet));
        assert!(counts.len() <= 7 && counts.is_sorted_by(|a, b| a < b), "counts={counts:?}");
    }
}

#[test]
fn a_large_pass_continues_in_later_entries_and_follows_changes_between_them() {
    let mut fleet = start_large_pass(true);
    let interrupted = Mesh::decode(&fleet.mesh.encode()).unwrap();
    fleet.submit(Action::Revoke("scanner-299".into()));
    // The frozen nodes hold the credit of the first slices for a second.
    fleet.run_for(Duration::from_millis(1100));
    assert_eq!(count_peerings(&fleet), 60 * 239);

    fleet.mesh = interrupted;
    fleet.apply_grants(&[]);
    let count = count_peerings(&fleet);
    fleet.run_for(Duration::from_millis(300));
    assert_eq!(count_peerings(&fleet), count, "the rest of the plan is obsolete");
    fleet.run_for(Duration::from_secs(2));
    assert_eq!(count_peerings(&fleet), 0);
}

/// Returns a fleet in which 40 servers and 500 scanners are related, and which has 10,000 other nodes.
fn build_large_site() -> Fleet {
    let mut fleet = Fleet::with_unconnected_nodes(10_540);
    let retag = |(node, index): (&Node, usize)| {
        let tag = if index < 40 { "tag:server" } else { "tag:site" };
        Identity { tags: vec![tag.into()], ..Identity::clone(&node.record.identity) }
    };
    let retags = fleet.mesh.iter_nodes().step_by(19).zip(0..540).map(retag).collect();
    fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..PolicyRequest::default() }));
    fleet.apply_grants(&[("tag:site", "tag:server", "tcp:22")]);
    fleet
}

fn count_peerings(fleet: &Fleet) -> usize {
    fleet.mesh.iter_nodes().map(|node| fleet.mesh.iter_peers(node.id()).count()).sum::<usize>() / 2
}

/// Applies an entry every 100 ms, and returns the number of peerings after each, until `is_done`.
fn run_passes(fleet: &mut Fleet, is_done: impl Fn(&Fleet) -> bool) -> Vec<usize> {
    let mut counts = vec![count_peerings(fleet)];
    while !is_done(fleet) {
        assert!(fleet.mesh.is_reconciling_peerings(), "counts={counts:?}");
        fleet.now_ms += 100;
        fleet.apply(Command::Tick);
        // A replica can have the state of any entry from a snapshot.
        fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
        counts.push(count_peerings(fleet));
    }
    counts
}

#[test]
fn a_large_pass_adds_and_drops_its_peerings_in_bounded_slices() {
    let mut fleet = build_large_site();
    let is_finished = |fleet: &Fleet| !fleet.mesh.is_reconciling_peerings();
    let mut counts = run_passes(&mut fleet, is_finished);
    assert_eq!(counts.last(), Some(&20_000));
    fleet.apply_grants(&[]);
    counts.extend(run_passes(&mut fleet, is_finished));
    assert_eq!(counts.last(), Some(&0));
    assert!(counts.windows(2).all(|it| it[0].abs_diff(it[1]) <= 5500), "counts={counts:?}");
}

#[test]
fn a_pass_follows_a_rule_change_between_two_of_its_slices() {
    let mut fleet = build_large_site();
    run_passes(&mut fleet, |fleet| count_peerings(fleet) > 0);
    fleet.apply_grants(&[]);
    let counts = run_passes(&mut fleet, |fleet| count_peerings(fleet) < 4000);
    assert!(counts.is_sorted_by(|first, second| first >= second), "counts={counts:?}");
    fleet.apply_grants(&[("tag:site", "tag:server", "tcp:22")]);
    let counts = run_passes(&mut fleet, |fleet| !fleet.mesh.is_reconciling_peerings());
    assert!(counts.is_sorted() && counts.last() == Some(&20_000), "counts={counts:?}");
}
