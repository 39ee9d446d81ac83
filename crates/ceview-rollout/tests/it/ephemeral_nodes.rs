//! An ephemeral node is removed once it has no lease, and never earlier (R17).

use std::time::Duration;

use ceview_model::{Identity, NodeRecord};
use ceview_rollout::ChangeState::{Complete, Enforced};
use ceview_rollout::*;

use crate::fleet::Fleet;

const SECOND: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_secs(20);

/// Returns the site of most tests with the ephemeral `scanner-3`, and that node's token.
fn build_fleet() -> (Fleet, TokenHash) {
    let mut fleet = Fleet::new_site();
    let (_, token) =
        fleet.mesh.iter_tokens().find(|it| format!("{:?}", it.1).contains("scanner")).unwrap();
    let token = Token { ephemeral_lease: Some(LEASE), ..token.clone() };
    let hash = TokenHash::from_secret(b"ephemeral");
    fleet.operate(Action::CreateToken { hash, token }).unwrap();
    fleet.enroll_with("scanner-3", hash).unwrap();
    fleet.request_peering("scanner-3", "server-1");
    (fleet, hash)
}

fn release_lease(fleet: &mut Fleet, name: &str) {
    let epoch = fleet.mesh.find_node(name).unwrap().lease.epoch;
    fleet.report(name, Report::ReleaseLease { epoch });
}

#[test]
fn a_stopped_node_is_removed_and_that_completes_once_its_offline_peer_knows() {
    let (mut fleet, _) = build_fleet();
    fleet.take_offline("server-1");
    ["scanner-2", "scanner-3"].iter().for_each(|name| release_lease(&mut fleet, name));
    fleet.run_for(SECOND);
    assert!(fleet.mesh.find_node("scanner-2").is_ok());
    assert!(fleet.mesh.find_node("scanner-3").is_err());
    let removal = fleet.mesh.iter_changes().next_back().unwrap();
    assert_eq!(removal.description, "remove the ephemeral node scanner-3, which has stopped");
    let id = removal.id;
    assert_eq!((removal.state, fleet.list_awaited(id)), (Enforced, vec!["server-1"]));
    fleet.bring_online("server-1");
    fleet.run_for(SECOND);
    assert_eq!(fleet.get_state(id), Complete);
}

#[test]
fn a_silent_node_holds_each_transition_for_exactly_its_lease() {
    let (mut fleet, _) = build_fleet();
    fleet.take_offline("scanner-3");
    let rotation =
        fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: None });
    let renumber = fleet.submit(Action::Renumber(RenumberRequest {
        range: "100.64.0.0/10".parse().unwrap(),
        explicit_addresses: [].into(),
        is_retire_manual: false,
        deadline: None,
        is_staged: false,
    }));
    fleet.run_for(LEASE / 2);
    fleet.take_offline("server-1");
    let removal = fleet.apply_grants(&[("scanner-1", "tag:server", "tcp:22")]);
    ["scanner-1", "scanner-2"].iter().for_each(|name| fleet.bring_online(name));
    fleet.run_for(LEASE / 2);
    assert_eq!([rotation, renumber, removal].map(|id| fleet.get_state(id)), [Enforced; 3]);
    assert_eq!(fleet.get_node_state("scanner-3"), NodeState::Offline);

    fleet.run_for(2 * SECOND);
    assert!(fleet.mesh.find_node("scanner-3").is_err());
    assert_eq!(fleet.get_state(removal), Complete);
    fleet.bring_online("server-1");
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}

#[test]
fn a_node_that_renews_its_lease_stays_and_so_does_a_revoked_one() {
    let (mut fleet, token_hash) = build_fleet();
    fleet.enroll_with("scanner-4", token_hash).unwrap();
    fleet.submit(Action::Revoke("scanner-4".into()));
    for request_id in 0..4 {
        fleet.run_for(LEASE / 2);
        fleet.report("scanner-3", Report::RequestLease { request_id });
    }
    assert_eq!(fleet.get_node_state("scanner-3"), NodeState::Live);
    assert_eq!(fleet.get_node_state("scanner-4"), NodeState::Revoked);
    assert!(fleet.enroll_with("scanner-4", token_hash).is_err());
}

#[test]
fn a_token_replaces_only_its_own_offline_node() {
    let (mut fleet, token_hash) = build_fleet();
    let first_id = fleet.get_id("scanner-3");
    let refusal = fleet.enroll_with("scanner-3", token_hash).unwrap_err();
    assert!(refusal.help.unwrap().contains("once that node is offline"));
    ["scanner-2", "scanner-3"].iter().for_each(|name| fleet.take_offline(name));
    assert!(fleet.enroll_with("scanner-2", token_hash).is_err());
    assert_ne!(fleet.enroll_with("scanner-3", token_hash).unwrap(), first_id);

    fleet.apply_grants(&[("scanner-3", "tag:server", "tcp:22")]);
    fleet.take_offline("scanner-3");
    assert!(fleet.enroll_with("scanner-3", token_hash).is_err());
}

#[test]
fn after_a_restore_an_absent_node_holds_a_rule_change_only_for_its_lease() {
    let (mut fleet, token_hash) = build_fleet();
    fleet.enroll_with("scanner-4", token_hash).unwrap();
    ["scanner-3", "scanner-4"].iter().for_each(|name| fleet.freeze(name));
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    ["server-1", "scanner-1", "scanner-2"].iter().for_each(|name| fleet.load_snapshot(name));
    fleet.operate(Action::ConfirmDown(Node::LOST_NODES_NAME.into())).unwrap();
    let removal = fleet.apply_grants(&[("scanner-1", "tag:server", "tcp:22")]);
    fleet.run_for(LEASE / 2);
    assert_eq!(fleet.get_state(removal), ChangeState::Queued);
    fleet.run_for(2 * LEASE);
    assert_eq!(fleet.get_state(removal), Complete);
    assert_eq!(fleet.mesh.iter_open_changes().count(), 0);
}

#[test]
fn a_removed_node_is_kept_for_as_long_as_a_dry_run_counts_its_flows() {
    let (mut fleet, _) = build_fleet();
    fleet.enroll("server-2").unwrap();
    fleet.edit_settings(|settings| settings.offline_deadline = LEASE);
    release_lease(&mut fleet, "scanner-3");
    fleet.run_for(4 * LEASE);
    assert_eq!(fleet.mesh.iter_former_ephemeral_nodes().count(), 1);
}

#[test]
fn a_successor_inherits_neither_the_address_nor_the_site() {
    let (mut fleet, token_hash) = build_fleet();
    let NodeRecord { id, identity, addresses, .. } = fleet.get_record("scanner-3").clone();
    let moved = Identity { site: Some("north".into()), ..Identity::clone(&identity) };
    let mut request =
        fleet.make_policy_request(&[(&addresses.active().to_string(), "tag:server", "tcp:22")]);
    request.retags = vec![moved];
    fleet.submit(Action::ApplyPolicy(request));
    assert!(fleet.get_record("scanner-3").identity.site.is_some());

    fleet.take_offline("scanner-3");
    assert_ne!(fleet.enroll_with("scanner-3", token_hash).unwrap(), id);
    let successor = fleet.get_record("scanner-3");
    assert_ne!(successor.addresses, addresses);
    assert_eq!(successor.identity, identity);
}
