//! The API's verdicts on flows of an agent of 0.4.0, and on a grant after a restore.

use std::time::Duration;

use ceview_api::{AccessState, ExplainQuery};
use ceview_model::{Capabilities, ChangeId, IdentityKey, InstanceId, Release, WireguardKey};
use ceview_rollout::*;

const SAME_SITE: &str = r#"{"src": ["*"], "dst": ["*"], "ip": ["tcp:22"], "same": "site"}"#;
const PLAIN: &str = r#"{"src": ["*"], "dst": ["*"], "ip": ["tcp:22"]}"#;

fn apply_command(mesh: &mut Mesh, command: Command) -> Reply {
    let now_ms = mesh.to_unix_ms(mesh.now()) + 100;
    let stamp = Stamp { clock_id: 1, monotonic_ms: now_ms, unix_ms: now_ms };
    mesh.apply(&Entry { stamp, command }, &mut ())
}

fn submit_action(mesh: &mut Mesh, action: Action) -> Option<ChangeId> {
    let request = Request::new(mesh.last_event_sequence().into(), "test", action);
    let command = Command::Operate(mesh.prepare_request(request).unwrap().into());
    let Reply::Operated(result) = apply_command(mesh, command) else { unreachable!() };
    result.unwrap()
}

fn plan_policy(mesh: &Mesh, grants: &[&str]) -> Action {
    let text = format!(r#"{{"grants": [{}]}}"#, grants.join(","));
    Action::ApplyPolicy(mesh.plan_policy(&text, Vec::new()).unwrap().0)
}

/// Returns a site with `grants` and the nodes `client`, `new` and `old`, of which the last runs 0.4.0.
fn create_mesh(grants: &[&str]) -> Mesh {
    let mut mesh = Mesh::default();
    submit_action(&mut mesh, Action::Initialize { range: "10.10.0.0/16".parse().unwrap() });
    let scope = TokenScope::Enroll {
        tags: vec!["tag:node".into()],
        user: None,
        remaining_uses: None,
        allows_other_names: true,
        site: Some("north".into()),
    };
    let hash = TokenHash::from_secret(b"secret");
    let token = Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
    submit_action(&mut mesh, Action::CreateToken { hash, token });
    let enrollments = ["client", "new", "old"].into_iter().zip(1..).map(|(name, byte)| {
        let keys =
            PublicKeys { wireguard: WireguardKey([byte; 32]), identity: IdentityKey([byte; 32]) };
        Enrollment::new(hash, name.into(), keys)
    });
    apply_command(&mut mesh, Command::Enroll(enrollments.collect()));
    let action = plan_policy(&mesh, grants);
    submit_action(&mut mesh, action);
    let release = Release { version: "0.4.0".into(), capabilities: Capabilities::REQUIRED };
    let report = Report::Identify { instance: InstanceId::UNKNOWN, release: release.into() };
    let reports = vec![(mesh.find_node("old").unwrap().id(), report)];
    apply_command(&mut mesh, Command::Reports { replica: ReplicaId(1), sequence: 0, reports });
    mesh
}

fn grant_access(mesh: &mut Mesh) -> ChangeId {
    let request = AccessRequest {
        source: ceview_model::Selector::Any,
        destination: ceview_model::Selector::Any,
        services: Mesh::parse_grant_services(&["22".into()]).unwrap(),
        duration: Duration::from_secs(2),
        part: PartName::MAIN,
        basis: None,
    };
    submit_action(mesh, Action::GrantAccess(request.into())).unwrap()
}

#[test]
fn a_same_site_rule_is_explained_as_denied_for_an_agent_of_0_4_0() {
    let mesh = create_mesh(&[SAME_SITE]);
    for (name, is_allowed) in [("new", true), ("old", false)] {
        let query = ExplainQuery {
            source: "client".into(),
            destination: name.into(),
            service: "22".into(),
        };
        let explanation = super::policy_queries::build_explanation(&mesh, &query).unwrap();
        let has_note = explanation.notes.iter().any(|it| it.contains("agent of old lacks sites"));
        assert_eq!((explanation.is_allowed, has_note), (is_allowed, !is_allowed), "{name}");
    }
}

#[test]
fn an_explanation_names_the_rule_that_an_agent_of_0_4_0_enforces() {
    let query =
        ExplainQuery { source: "client".into(), destination: "old".into(), service: "22".into() };
    let mesh = create_mesh(&[SAME_SITE, PLAIN]);
    let explanation = super::policy_queries::build_explanation(&mesh, &query).unwrap();
    assert_eq!((explanation.is_allowed, &*explanation.rules[0].text), (true, "* -> * tcp:22"));
}

#[test]
fn neither_a_grant_nor_a_site_rule_covers_a_removal_for_an_agent_of_0_4_0() {
    for kept in [&[][..], &[SAME_SITE]] {
        let mut mesh = create_mesh(&[kept, &[PLAIN]].concat());
        if kept.is_empty() {
            grant_access(&mut mesh);
        }
        let request = mesh.prepare_request(Request::new(0, "test", plan_policy(&mesh, kept)));
        let transition = mesh.plan_transition(&request.unwrap().action).unwrap().unwrap();
        let accesses = [["client", "new"], ["client", "old"], ["old", "new"]].map(|names| {
            let services = Mesh::parse_grant_services(&["22".into()]).unwrap();
            (names.map(|name| mesh.find_node(name).unwrap()), services)
        });
        let denials = transition.find_denials(&accesses);
        // A grant ends by itself, so it covers no removal for any agent.
        let expected = [kept.is_empty(), true, true];
        assert_eq!(Vec::from_iter(denials.iter().map(Option::is_some)), expected);
    }
}

#[test]
fn a_grant_expires_while_a_restore_keeps_its_change_open() {
    let mut mesh = create_mesh(&[]);
    submit_action(&mut mesh, Action::StartRecoveryEpoch);
    let id = grant_access(&mut mesh);
    (0..40).for_each(|_| _ = apply_command(&mut mesh, Command::Tick));
    let record = mesh.find_grant(id).unwrap();
    let change = mesh.get_change(record.end.as_ref().unwrap().change_id).unwrap();
    assert!(change.state < ChangeState::Complete, "{change:?}");
    assert_eq!(super::access::get_state(&mesh, record), AccessState::Expired);
}

/// Returns a mesh whose part `fleet` lets every node reach the address of `new` as the host `host_name`.
fn create_mesh_with_host(host_name: &str) -> Mesh {
    let (mut mesh, name) = (create_mesh(&[]), PartName::parse("fleet").unwrap());
    let destinations = mesh.parse_destinations(&["10.10.0.0/16".into()]).unwrap();
    submit_action(&mut mesh, Action::CreatePart { name: name.clone(), destinations });
    let address = mesh.find_node("new").unwrap().record.addresses.target();
    let text = format!(
        r#"{{"hosts": {{"{host_name}": "{address}"}},
             "grants": [{{"src": ["*"], "dst": ["{host_name}"], "ip": ["tcp:22"]}}]}}"#
    );
    let selected = mesh.select_part(&name).unwrap();
    let action = Action::ApplyPolicy(selected.plan_policy(&text, Vec::new()).unwrap().0);
    let request = selected.prepare_request(Request::new(u128::MAX, "test", action)).unwrap();
    apply_command(&mut mesh, Command::Operate(request.into()));
    mesh
}

#[test]
fn an_explanation_resolves_or_names_the_host_of_a_part() {
    for (name, expected_node, expected_note) in
        [("db", "new", "db is a host of part fleet"), ("old", "old", "in part fleet the host old")]
    {
        let query = ExplainQuery {
            source: "client".into(),
            destination: name.into(),
            service: "22".into(),
        };
        let mesh = create_mesh_with_host(name);
        let explanation = super::policy_queries::build_explanation(&mesh, &query).unwrap();
        assert_eq!(explanation.destination, expected_node);
        assert!(explanation.notes[0].contains(expected_note), "{:?}", explanation.notes);
    }
}

#[tokio::test]
async fn the_dry_run_of_a_renumber_has_the_rewritten_literals_of_a_part() {
    let mesh = create_mesh_with_host("db");
    let action = Action::Renumber(RenumberRequest {
        range: "10.20.0.0/16".parse().unwrap(),
        explicit_addresses: [].into(),
        is_retire_manual: true,
        deadline: None,
        is_staged: false,
    });
    let request = mesh.prepare_request(Request::new(0, "test", action)).unwrap();
    let diff = super::preview::preview_request(&mesh, request).unwrap().text_diff.unwrap();
    assert!(diff.starts_with("--- part fleet") && diff.contains("10.20."), "{diff}");
}

#[test]
fn the_limit_of_opened_pairs_counts_the_tags_in_force_and_the_queued_ones() {
    for (tag, expected_count) in [("tag:node", 6), ("tag:spare", 2), ("tag:other", 0)] {
        let (mut mesh, name) = (create_mesh(&[]), PartName::parse("fleet").unwrap());
        let destinations = vec![ceview_model::Selector::Any];
        submit_action(&mut mesh, Action::CreatePart { name: name.clone(), destinations });
        // A restore holds every queue.
        submit_action(&mut mesh, Action::StartRecoveryEpoch);
        let identity = &mesh.find_node("client").unwrap().record.identity;
        let retag =
            ceview_model::Identity { tags: vec!["tag:spare".into()], ..(**identity).clone() };
        let retag = PolicyRequest { retags: vec![retag], ..PolicyRequest::default() };
        let id = submit_action(&mut mesh, Action::ApplyPolicy(retag)).unwrap();
        assert_eq!(mesh.get_change(id).unwrap().state, ChangeState::Queued);

        let mesh = mesh.select_part(&name).unwrap();
        let grant = format!(r#"{{"src": ["{tag}"], "dst": ["*"], "ip": ["tcp:22"]}}"#);
        let request = mesh.prepare_request(Request::new(0, "test", plan_policy(&mesh, &[&grant])));
        let action = request.unwrap().action;
        let is_within =
            |count: &u64| super::preview::check_opened_pairs(&mesh, &action, *count).is_ok();
        assert_eq!((0..10).find(is_within), Some(expected_count), "{tag}");
    }
}
