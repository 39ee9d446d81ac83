use std::collections::BTreeSet;
use std::time::Duration;

use ceview_model::Identity;
use ceview_rollout::*;

use crate::fleet::Fleet;

fn reserve(name: &str, tag: &str, address: &str) -> Reservation {
    let identity = Identity { name: name.into(), tags: vec![tag.into()], user: None, site: None };
    Reservation { identity, address: Some(address.parse().unwrap()) }
}

#[test]
fn a_token_stops_working_when_used_up_or_revoked() {
    let mut fleet = Fleet::new(&[]);
    let scope = |remaining_uses| TokenScope::Enroll {
        tags: vec!["tag:a".into()],
        user: None,
        remaining_uses,
        allows_other_names: false,
        site: None,
    };
    let single = fleet.create_token(scope(Some(1)));
    fleet.enroll_with("not a name", single).unwrap_err();
    fleet.enroll_with("first", single).unwrap();
    assert!(fleet.enroll_with("second", single).unwrap_err().message.contains("used up"));
    let reusable = fleet.create_token(scope(None));
    assert!(fleet.enroll_with("first", reusable).unwrap_err().message.contains("already enrolled"));
    fleet.operate(Action::RevokeToken(reusable.to_id())).unwrap();
    assert!(fleet.enroll_with("second", reusable).unwrap_err().message.contains("revoked"));
}

#[test]
fn a_reservation_keeps_its_address_and_needs_a_matching_token() {
    let mut fleet = Fleet::new(&[]);
    let rows = vec![
        reserve("server-1", "tag:server", "10.10.3.4"),
        reserve("scanner-1", "tag:server", "10.10.0.1"),
    ];
    for _ in 0..2 {
        fleet.operate(Action::ImportInventory(rows.clone())).unwrap();
    }
    fleet.enroll("server-1").unwrap();
    assert_eq!(fleet.get_record("server-1").addresses.active().to_string(), "10.10.3.4");
    assert!(fleet.enroll("scanner-1").unwrap_err().message.contains("reserved with other tags"));

    let clashing = vec![reserve("a", "tag:a", "10.10.8.8"), reserve("b", "tag:a", "10.10.3.4")];
    fleet.operate(Action::ImportInventory(clashing)).unwrap_err();
    assert_eq!(fleet.mesh.iter_nodes().count(), 2);
}

#[test]
fn a_replacement_takes_over_the_address_and_revokes_its_predecessor() {
    let mut fleet = Fleet::new_site();
    let predecessor = fleet.get_record("scanner-1").clone();
    let token = fleet.create_token(TokenScope::Replace { name: "scanner-1".into() });
    fleet.enroll_with("scanner-2", token).unwrap_err();
    fleet.enroll_with("scanner-1", token).unwrap();
    assert_eq!(fleet.get_record("scanner-1").addresses, predecessor.addresses);
    assert!(!fleet.get_view("server-1").peers.contains_key(&predecessor.id));
    fleet.enroll_with("scanner-1", token).unwrap_err();
}

#[test]
fn ephemeral_nodes_cycle_through_a_small_range_and_skip_addresses_that_rules_name() {
    let mut fleet = Fleet::with_range("10.10.0.0/24", &["server-1", "admin-1"]);
    fleet.apply_grants(&[("10.10.0.2", "tag:server", "*")]);
    fleet.submit(Action::Remove("admin-1".into()));
    fleet.edit_settings(|settings| settings.offline_deadline = Duration::from_secs(5));
    let (mut addresses, mut node_ids) = (Vec::new(), Vec::new());
    for index in 0..1000 {
        let name = format!("job-{index}");
        let node_id = fleet.enroll(&name).unwrap();
        addresses.push(fleet.get_record(&name).addresses.active());
        assert!(fleet.get_view(&name).rules.as_slice().is_empty());
        fleet.submit(Action::Remove(name.into()));
        fleet.views.remove(&node_id);
        node_ids.push(node_id);
        fleet.run_for(Duration::from_millis(100));
    }
    // Only the nodes of the last lease and sweep interval remain.
    assert!(node_ids[..900].iter().all(|&node_id| fleet.mesh.get_node(node_id).is_none()));
    // Quarantine: an address returns only after all 251 others have been used.
    assert!(addresses.windows(252).all(|window| BTreeSet::from_iter(window).len() == 252));
}

#[test]
fn a_token_without_tags_claims_no_tagged_or_owned_reservation() {
    let mut fleet = Fleet::new(&[]);
    let reserve_untagged = |name: &str, user: Option<&str>| Reservation {
        identity: Identity {
            name: name.into(),
            tags: Vec::new(),
            user: user.map(Into::into),
            site: None,
        },
        address: None,
    };
    let rows = vec![
        reserve("server-1", "tag:server", "10.10.3.4"),
        reserve_untagged("laptop", Some("ada@example.com")),
        reserve_untagged("kiosk", None),
    ];
    fleet.operate(Action::ImportInventory(rows)).unwrap();
    for (user, expected_name) in [(None, "kiosk"), (Some("ada@example.com".into()), "laptop")] {
        let scope = TokenScope::Enroll {
            tags: Vec::new(),
            user,
            remaining_uses: None,
            allows_other_names: false,
            site: None,
        };
        let token = fleet.create_token(scope);
        for name in ["server-1", "laptop", "kiosk"] {
            assert_eq!(fleet.enroll_with(name, token).is_ok(), name == expected_name, "{name}");
        }
    }
}

#[test]
fn only_an_operator_can_reuse_a_name_that_the_policy_grants_access_to() {
    let mut fleet = Fleet::new(&["server-1", "admin-1"]);
    fleet.apply_grants(&[("admin-1", "tag:server", "*")]);
    fleet.submit(Action::Remove("admin-1".into()));
    let tags = vec!["tag:guest".into()];
    let token = fleet.create_token(TokenScope::Enroll {
        tags,
        user: None,
        remaining_uses: None,
        allows_other_names: false,
        site: None,
    });
    assert!(fleet.enroll_with("Admin-1", token).unwrap_err().message.contains("policy names"));
    let rows = vec![reserve("admin-1", "tag:guest", "10.10.3.4")];
    fleet.operate(Action::ImportInventory(rows)).unwrap();
    fleet.enroll_with("admin-1", token).unwrap();
}

#[test]
fn a_token_claims_only_a_reservation_with_exactly_its_tags() {
    let test_cases = [
        (&["tag:server"][..], false),
        (&["tag:admin", "tag:gateway", "tag:server"], false),
        (&["tag:server", "tag:admin", "tag:server"], true),
    ];
    for (tags, is_accepted) in test_cases {
        let mut fleet = Fleet::new(&[]);
        let mut row = reserve("server-1", "tag:server", "10.10.3.4");
        row.identity.tags.push("tag:admin".into());
        fleet.operate(Action::ImportInventory(vec![row])).unwrap();
        let token = fleet.create_token(TokenScope::Enroll {
            tags: tags.iter().map(|&tag| tag.into()).collect(),
            user: None,
            remaining_uses: None,
            allows_other_names: false,
            site: None,
        });
        assert_eq!(fleet.enroll_with("server-1", token).is_ok(), is_accepted, "tags={tags:?}");
    }
}

#[test]
fn a_token_for_imported_rows_enrolls_no_other_name() {
    let mut fleet = Fleet::new(&[]);
    fleet
        .operate(Action::ImportInventory(vec![reserve("gateway-1", "tag:gateway", "10.10.9.1")]))
        .unwrap();
    fleet.enroll("gateway-1").unwrap();
    fleet.submit(Action::Remove("gateway-1".into()));
    assert!(fleet.enroll("gateway-2").unwrap_err().message.contains("only imported names"));
    fleet.enroll("scanner-1").unwrap();
    let token = fleet.create_token(TokenScope::Enroll {
        tags: vec!["tag:gateway".into()],
        user: None,
        remaining_uses: None,
        allows_other_names: true,
        site: None,
    });
    fleet.enroll_with("gateway-2", token).unwrap();
}

#[test]
fn an_automatic_address_is_in_no_narrower_network_that_a_rule_names() {
    let mut fleet = Fleet::with_range("10.10.0.0/16", &[]);
    let to_grant = |network| (network, "tag:server", "tcp:1");
    fleet.apply_grants(&["10.10.0.0/16", "10.10.0.0/24", "10.10.1.0/30"].map(to_grant));
    fleet.enroll("scanner-1").unwrap();
    assert_eq!(fleet.get_record("scanner-1").addresses.active().to_string(), "10.10.1.4");
    fleet.apply_grants(&[to_grant("10.10.0.0/17"), ("10.10.128.0/17", "tag:server", "tcp:2")]);
    assert!(fleet.enroll("scanner-2").unwrap_err().message.contains("no free address"));
}

#[test]
fn a_rename_reaches_the_peers_and_never_changes_a_verdict() {
    let mut fleet = Fleet::new_site();
    fleet.enroll("payroll-1").unwrap();
    fleet.enroll("payroll-2").unwrap();
    fleet.apply_grants(&[
        ("tag:scanner", "tag:server", "tcp:443"),
        ("payroll-1", "payroll-2", "tcp:22"),
    ]);
    fleet.submit(Action::Remove("payroll-2".into()));
    let rename = |name: &str, new_name: &str| Action::RenameNode {
        name: name.into(),
        new_name: new_name.into(),
    };
    for (name, new_name, expected) in [
        ("scanner-1", "server-1", "exists"),
        ("scanner-1", "payroll-2", "a rule names"),
        ("payroll-1", "free", "a rule names"),
        ("scanner-1", "a b", "a b"),
    ] {
        let refusal = fleet.operate(rename(name, new_name)).unwrap_err();
        assert!(refusal.message.contains(expected), "{refusal:?}");
    }
    let node_id = fleet.get_id("scanner-1");
    let token = fleet.create_token(TokenScope::Replace { name: "scanner-1".into() });
    let id = fleet.submit(rename("scanner-1", "dock"));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert_eq!(fleet.get_view("server-1").peers[&node_id].record.identity.name, "dock");
    assert!(fleet.enroll("scanner-1").unwrap() > node_id);
    fleet.enroll_with("scanner-1", token).unwrap_err();
    fleet.enroll_with("dock", token).unwrap();
}

#[test]
fn the_replace_token_of_a_removed_node_does_not_apply_to_a_node_renamed_to_its_name() {
    let mut fleet = Fleet::new_site();
    let token = fleet.create_token(TokenScope::Replace { name: "Scanner-1".into() });
    fleet.submit(Action::Remove("scanner-1".into()));
    fleet.submit(Action::RenameNode { name: "server-1".into(), new_name: "scanner-1".into() });
    assert!(fleet.enroll_with("scanner-1", token).unwrap_err().message.contains("was revoked"));
}

#[test]
fn a_replace_token_ends_with_its_node() {
    let endings: [fn(&mut Fleet); 2] = [
        |fleet| _ = fleet.submit(Action::Remove("scanner-1".into())),
        |fleet| {
            let other = fleet.create_token(TokenScope::Replace { name: "scanner-1".into() });
            fleet.enroll_with("scanner-1", other).unwrap();
        },
    ];
    for end_node in endings {
        let mut fleet = Fleet::new_site();
        let token = fleet.create_token(TokenScope::Replace { name: "Scanner-1".into() });
        end_node(&mut fleet);
        if fleet.mesh.find_node("scanner-1").is_err() {
            fleet.enroll("scanner-1").unwrap();
        }
        let refusal = fleet.enroll_with("scanner-1", token).unwrap_err();
        assert!(refusal.message.contains("was revoked"), "{refusal}");
    }
}

#[test]
fn a_token_does_not_enroll_a_row_whose_retag_is_queued() {
    let mut fleet = Fleet::new_site();
    let [identity, retag] = ["tag:scanner", "tag:admin"].map(|tag| Identity {
        name: "scanner-3".into(),
        tags: vec![tag.into()],
        user: None,
        site: None,
    });
    fleet.operate(Action::ImportInventory(vec![Reservation { identity, address: None }])).unwrap();
    ["scanner-1", "server-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet.apply_grants(&[]);
    let request = PolicyRequest { retags: vec![retag], ..PolicyRequest::default() };
    let id = fleet.submit(Action::ApplyPolicy(request));
    assert_eq!(fleet.get_state(id), ChangeState::Queued);
    assert!(fleet.enroll("scanner-3").unwrap_err().message.contains("retags scanner-3"));
    fleet.submit(Action::Abort(id));
    fleet.enroll("scanner-3").unwrap();
}
