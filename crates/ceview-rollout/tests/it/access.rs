//! Access grants are in no queue, and their end is claimed only once no pair can use them (R39).

use std::time::Duration;

use ceview_model::{Capabilities, Capability, ChangeId, Identity, InstanceId, Release};
use ceview_rollout::ChangeState::{Complete, Enforced, Queued};
use ceview_rollout::*;

use crate::fleet::Fleet;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const DENY_SSH: &str = r#"{"tests": [{"src": "tag:scanner", "deny": ["tag:server:22"]}]}"#;

fn build_grant(fleet: &Fleet, [source, destination, service]: [&str; 3], part: &str) -> Action {
    Action::GrantAccess(Box::new(AccessRequest {
        source: fleet.mesh.parse_grant_source(source).unwrap(),
        destination: fleet.mesh.parse_grant_destination(destination).unwrap(),
        services: Mesh::parse_grant_services(&[service.into()]).unwrap(),
        duration: MINUTE,
        part: PartName::parse(part).unwrap(),
        basis: None,
    }))
}

pub fn grant_access(fleet: &mut Fleet, flows: [&str; 3]) -> ChangeId {
    let id = fleet.submit(build_grant(fleet, flows, "main"));
    fleet.run_for(SECOND);
    id
}

fn list_held_grants(fleet: &Fleet, name: &str) -> Vec<ChangeId> {
    fleet.get_view(name).access.as_slice().iter().map(|grant| grant.id).collect()
}

fn retag_node(fleet: &mut Fleet, name: &str, tag: &str) -> ChangeId {
    let retags =
        vec![Identity { name: name.into(), tags: vec![tag.into()], ..Identity::default() }];
    let id = fleet.submit(Action::ApplyPolicy(PolicyRequest { retags, ..Default::default() }));
    fleet.run_for(SECOND);
    id
}

fn prepare_policy(fleet: &Fleet, text: &str) -> Result<Request, Refusal> {
    let action = Action::ApplyPolicy(fleet.mesh.plan_policy(text, Vec::new())?.0);
    fleet.mesh.prepare_request(Request::new(u128::MAX, "test", action))
}

#[test]
fn a_grant_peers_its_ends_until_it_expires() {
    let mut fleet = Fleet::new(&["server-1", "vendor-1", "scanner-1"]);
    let id = grant_access(&mut fleet, ["tag:vendor", "server-1", "22"]);
    assert_eq!(fleet.get_state(id), Complete);
    assert_eq!(["server-1", "vendor-1"].map(|it| list_held_grants(&fleet, it)), [[id], [id]]);
    assert_eq!(list_held_grants(&fleet, "scanner-1"), []);
    fleet.enroll("vendor-2").unwrap();
    fleet.run_for(MINUTE - 2 * SECOND);
    assert_eq!(list_held_grants(&fleet, "vendor-2"), [id]);
    assert_eq!(fleet.get_view("server-1").peers.len(), 2);

    fleet.run_for(4 * SECOND);
    assert_eq!(list_held_grants(&fleet, "server-1"), []);
    assert_eq!(fleet.get_view("server-1").peers.len(), 0);
    let audit = fleet.mesh.iter_audit().filter(|event| event.message.contains("-> server-1"));
    assert_eq!(
        Vec::from_iter(audit.map(|event| &event.message)),
        [
            "grant tag:vendor -> server-1 tcp:22 for 1m",
            "expire access grant 1 of tag:vendor -> server-1 tcp:22"
        ]
    );
}

#[test]
fn a_held_queue_delays_neither_a_grant_nor_its_revocation() {
    let mut fleet = Fleet::new_site();
    fleet.enroll("vendor-1").unwrap();
    fleet.enroll("db-1").unwrap();
    ["server-1", "scanner-1"].iter().for_each(|name| fleet.take_offline(name));
    fleet.apply_grants(&[]);
    let queued = fleet.apply_grants(&[("tag:db", "tag:vendor", "tcp:1")]);
    let id = grant_access(&mut fleet, ["vendor-1", "db-1", "tcp:22"]);
    let revocation = fleet.submit(Action::RevokeAccess(id));
    fleet.run_for(SECOND);
    assert_eq!(
        [queued, id, revocation].map(|it| fleet.get_state(it)),
        [Queued, Complete, Complete]
    );
}

#[test]
fn an_end_between_offline_nodes_holds_no_queue_and_completes_with_their_countdown() {
    let mut fleet = Fleet::new(&["server-1", "vendor-1"]);
    let id = grant_access(&mut fleet, ["tag:vendor", "tag:server", "tcp:22"]);
    fleet.run_for(SECOND);
    ["server-1", "vendor-1"].iter().for_each(|name| fleet.take_offline(name));
    let retag = retag_node(&mut fleet, "vendor-1", "tag:guest");
    let revocation = fleet.submit(Action::RevokeAccess(id));
    let later = fleet.apply_grants(&[("tag:db", "tag:server", "tcp:1")]);
    fleet.run_for(MINUTE - 3 * SECOND);
    assert_eq!(fleet.get_state(later), Complete);
    for held in [retag, revocation] {
        assert_eq!(fleet.get_state(held), Enforced);
        assert!(!fleet.mesh.is_provisional(fleet.mesh.get_change(held).unwrap()));
        assert_eq!(fleet.list_awaited(held), ["server-1", "vendor-1"]);
        assert_eq!(fleet.mesh.get_progress(held).open_flows.len(), 1);
    }
    // The nodes' clocks may be 1% slow.
    fleet.run_for(2 * SECOND);
    assert_eq!([retag, revocation].map(|it| fleet.get_state(it)), [Complete; 2]);
}

#[test]
fn grants_follow_a_retag_and_a_renumber_and_end_with_their_node() {
    let mut fleet = Fleet::new(&["server-1", "vendor-1", "guest-1"]);
    let address = fleet.get_record("server-1").addresses.active().to_string();
    let id = grant_access(&mut fleet, ["tag:vendor", &address, "tcp:22"]);
    retag_node(&mut fleet, "guest-1", "tag:vendor");
    let retag = retag_node(&mut fleet, "vendor-1", "tag:guest");
    assert_eq!(fleet.get_state(retag), Complete);
    let renumber = fleet.submit(Action::Renumber(RenumberRequest {
        range: "100.64.0.0/10".parse().unwrap(),
        explicit_addresses: [].into(),
        is_retire_manual: false,
        deadline: None,
        is_staged: false,
    }));
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.get_state(renumber), Complete);
    assert_eq!(["guest-1", "server-1"].map(|it| list_held_grants(&fleet, it)), [[id], [id]]);
    assert_eq!(list_held_grants(&fleet, "vendor-1"), []);

    let rename = Action::RenameNode { name: "server-1".into(), new_name: "server-2".into() };
    assert_eq!(fleet.operate(rename).unwrap_err().message, "access grant 1 names server-1");
    fleet.submit(Action::Remove("server-1".into()));
    fleet.enroll("server-1").unwrap();
    assert_eq!(["guest-1", "server-1"].map(|it| list_held_grants(&fleet, it)), [[], []]);
}

#[test]
fn the_deny_tests_of_main_bind_grants_in_either_order() {
    let mut fleet = Fleet::new(&["server-1", "scanner-1"]);
    let ssh = build_grant(&fleet, ["scanner-1", "*", "tcp:20-30"], "main");
    let stale_policy = prepare_policy(&fleet, DENY_SSH).unwrap();
    let id = fleet.submit(ssh.clone());
    assert!(fleet.mesh.is_outdated(&stale_policy));
    assert_eq!(fleet.propose(stale_policy).unwrap_err().kind, RefusalKind::Conflict);
    let refusal = prepare_policy(&fleet, DENY_SSH).unwrap_err();
    assert!(refusal.message.starts_with("access grant 1 would fail a test"), "{refusal:?}");

    fleet.submit(Action::RevokeAccess(id));
    let stale_grant = fleet.mesh.prepare_request(Request::new(0, "test", ssh.clone())).unwrap();
    fleet.propose(prepare_policy(&fleet, DENY_SSH).unwrap()).unwrap();
    assert_eq!(fleet.propose(stale_grant).unwrap_err().kind, RefusalKind::Conflict);
    let refusal = fleet.operate(ssh).unwrap_err();
    assert!(refusal.message.starts_with("a test of the part main would fail"), "{refusal:?}");
    grant_access(&mut fleet, ["scanner-1", "*", "tcp:23"]);
}

#[test]
fn a_grant_of_a_part_lasts_only_while_its_destination_is_in_that_part() {
    let mut fleet = Fleet::new(&["server-1", "server-2", "db-1", "vendor-1"]);
    let (name, destinations) = (PartName::parse("site").unwrap(), ["tag:server".into()]);
    let destinations = fleet.mesh.parse_destinations(&destinations).unwrap();
    fleet.operate(Action::CreatePart { name: name.clone(), destinations }).unwrap();
    for destination in ["db-1", "tag:db", "*"] {
        let result = fleet.operate(build_grant(&fleet, ["vendor-1", destination, "22"], "site"));
        assert!(result.unwrap_err().message.contains("is outside part site"), "{destination}");
    }
    let ids = ["server-1", "server-2", "tag:server"]
        .map(|it| fleet.submit(build_grant(&fleet, ["vendor-1", it, "22"], "site")));
    retag_node(&mut fleet, "server-1", "tag:db");
    assert_eq!(list_held_grants(&fleet, "vendor-1"), ids[1..]);
    fleet.operate(Action::RemovePart(name)).unwrap();
    assert_eq!(list_held_grants(&fleet, "vendor-1"), []);
}

#[test]
fn an_agent_without_a_countdown_gets_its_grants_once_it_is_upgraded() {
    let mut fleet = Fleet::new(&["server-1", "server-2", "vendor-1"]);
    let identify = |capabilities| Report::Identify {
        instance: InstanceId::UNKNOWN,
        release: Box::new(Release { capabilities, ..Release::CURRENT }),
    };
    fleet.report("server-1", identify(Capabilities::SUPPORTED.without(Capability::AccessGrants)));
    let check_ends = |fleet: &Fleet, destination| {
        let Action::GrantAccess(request) =
            build_grant(fleet, ["vendor-1", destination, "22"], "main")
        else {
            unreachable!()
        };
        fleet.mesh.check_grant_ends(&request)
    };
    assert!(check_ends(&fleet, "server-1").unwrap_err().message.ends_with("themselves: server-1"));
    assert!(check_ends(&fleet, "tag:server").unwrap()[0].contains("no effect on 1 node"));

    let id = grant_access(&mut fleet, ["vendor-1", "tag:server", "22"]);
    fleet.views.get_mut(&fleet.get_id("server-1")).unwrap().access = Default::default();
    fleet.report("server-1", identify(Capabilities::SUPPORTED));
    assert_eq!(list_held_grants(&fleet, "server-1"), [id]);
}

#[test]
fn either_clock_of_the_controllers_ends_a_grant() {
    let test_cases = [("wall clock steps back", 1, 61_000, 0), ("no majority", 2, 0, 61_000)];
    for (name, clock_id, elapsed_ms, unix_ms) in test_cases {
        let mut fleet = Fleet::new(&["server-1", "vendor-1"]);
        fleet.submit(build_grant(&fleet, ["vendor-1", "server-1", "22"], "main"));
        let mut mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
        let last_ms = elapsed_ms.max(200);
        for monotonic_ms in (0..=last_ms).step_by(200) {
            let stamp = Stamp { clock_id, monotonic_ms, unix_ms };
            mesh.apply(&Entry { stamp, command: Command::Tick }, &mut ());
        }
        assert_eq!(mesh.iter_active_grants().count(), 0, "{name}");
    }
}

#[test]
fn a_grant_covers_no_removal_for_an_agent_without_a_countdown() {
    let mut fleet = Fleet::new(&["server-1", "server-2", "vendor-1"]);
    let capabilities = Capabilities::SUPPORTED.without(Capability::AccessGrants);
    let release = Box::new(Release { capabilities, ..Release::CURRENT });
    fleet.report("server-1", Report::Identify { instance: InstanceId::UNKNOWN, release });
    fleet.apply_grants(&[("tag:vendor", "tag:server", "tcp:22")]);
    grant_access(&mut fleet, ["tag:vendor", "tag:server", "22"]);
    let Action::ApplyPolicy(removal) = prepare_policy(&fleet, "{}").unwrap().action else {
        unreachable!()
    };
    assert_eq!(fleet.mesh.list_pending_steps(&removal).unwrap()[0].rules.removed.len(), 1);

    fleet.apply_grants(&[]);
    for (name, expected_count) in [("server-1", 0), ("server-2", 1)] {
        let [from, to] = ["vendor-1", name].map(|it| fleet.mesh.find_node(it).unwrap());
        assert_eq!(fleet.mesh.list_accepted_services(from, to).len(), expected_count, "{name}");
    }
}

#[test]
fn a_retag_and_a_large_removal_warn_of_a_grant_that_keeps_their_flow_open() {
    let mut fleet = Fleet::new(&["server-1", "scanner-1", "scanner-2"]);
    let services = Vec::from_iter((1..=300).map(|index| format!("tcp:{}", 2 * index)));
    fleet.apply_grants(&Vec::from_iter(
        services.iter().map(|it| ("tag:scanner", "tag:server", &**it)),
    ));
    grant_access(&mut fleet, ["scanner-1", "server-1", "600"]);
    let has_warning = |request| {
        let request = Request::new(u128::MAX, "test", Action::ApplyPolicy(request));
        fleet
            .mesh
            .check_granted_removals(&fleet.mesh.prepare_request(request).unwrap().action)
            .is_some()
    };
    assert!(has_warning(fleet.make_policy_request(&[])));
    assert!(!has_warning(fleet.make_policy_request(&[("tag:scanner", "tag:server", "tcp:600")])));
    for (name, tags, expected) in [
        ("scanner-1", &["tag:quarantine"][..], true),
        ("server-1", &["tag:quarantine"], true),
        ("scanner-1", &["tag:scanner", "tag:spare"], false),
        ("scanner-2", &["tag:quarantine"], false),
    ] {
        let tags = tags.iter().map(|&tag| tag.into()).collect();
        let retags = vec![Identity { name: name.into(), tags, ..Identity::default() }];
        assert_eq!(has_warning(PolicyRequest { retags, ..Default::default() }), expected, "{name}");
    }
}

/// Restores a backup from the first second of a grant, on a machine whose wall clock is 2 min later. The
/// nodes keep their views, and do not reach the new cluster.
fn restore_after_grant_expiry() -> (Fleet, ChangeId) {
    let mut fleet = Fleet::new(&["server-1", "vendor-1"]);
    let id = grant_access(&mut fleet, ["tag:vendor", "server-1", "22"]);
    ["server-1", "vendor-1"].iter().for_each(|name| fleet.freeze(name));
    fleet.now_ms += 120_000;
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    fleet.run_for(SECOND);
    assert!(fleet.mesh.find_grant(id).unwrap().end.is_some());
    (fleet, id)
}

/// No time has passed for the nodes, which count by their own clocks.
#[test]
fn a_grant_stays_ending_after_a_restore_whose_wall_clock_is_ahead() {
    let (mut fleet, id) = restore_after_grant_expiry();
    assert!(fleet.mesh.is_grant_usable(id), "the nodes use a grant that is listed as expired");
    fleet.run_for(MINUTE + 10 * SECOND);
    assert!(!fleet.mesh.is_grant_usable(id));
}

/// A known issue: see `journal/bugs/expired-grant-is-ending-after-restore.md`. The 2 min have passed for the
/// nodes too, and the controllers have the inputs of the test above.
#[test]
#[should_panic(expected = "the grant is listed as ending")]
fn a_grant_that_expired_after_the_backup_is_not_ending() {
    let (fleet, id) = restore_after_grant_expiry();
    assert!(!fleet.mesh.is_grant_usable(id), "the grant is listed as ending");
}
