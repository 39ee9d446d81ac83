//! Sites: their peerings, moves, tokens and parts, and agents that lack them (R36).

use std::time::Duration;

use ceview_model::control::{ControllerMessage, Hello, PeerTarget, PeeringRefusal};
use ceview_model::{Capabilities, ChangeId, Identity, IdentityKey, InstanceId, Release};
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA};

const SECOND: Duration = Duration::from_secs(1);
const SAME_SITE: &str = r#"{"grants": [{"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:443"], "same": "site"}]}"#;

fn create_token(fleet: &mut Fleet, tag: &str, site: Option<&str>) -> TokenHash {
    fleet.create_token(TokenScope::Enroll {
        tags: vec![format!("tag:{tag}").into()],
        user: None,
        remaining_uses: None,
        allows_other_names: true,
        site: site.map(Into::into),
    })
}

/// Each name is `TAG-SITE` or `TAG-SITE-NUMBER`.
fn create_fleet(names: &[&str]) -> Fleet {
    let mut fleet = Fleet::new(&[]);
    for name in names {
        let words = Vec::from_iter(name.split('-'));
        let token = create_token(&mut fleet, words[0], Some(words[1]));
        fleet.enroll_with(name, token).unwrap();
    }
    fleet
}

fn create_two_sites() -> Fleet {
    let mut fleet =
        create_fleet(&["server-north", "scanner-north", "server-south", "scanner-south"]);
    apply_text(&mut fleet, SAME_SITE).unwrap();
    fleet
}

fn submit_request(fleet: &mut Fleet, request: PolicyRequest) -> Result<ChangeId, Refusal> {
    let id = fleet.operate(Action::ApplyPolicy(request))?.unwrap();
    fleet.run_for(2 * SECOND);
    Ok(id)
}

fn apply_text(fleet: &mut Fleet, text: &str) -> Result<ChangeId, Refusal> {
    let (request, _) = fleet.mesh.plan_policy(text, Vec::new())?;
    submit_request(fleet, request)
}

fn move_node(fleet: &mut Fleet, name: &str, site: Option<&str>) -> Result<ChangeId, Refusal> {
    let identity = Identity::clone(&fleet.get_record(name).identity);
    let retags = vec![Identity { site: site.map(Into::into), ..identity }];
    submit_request(fleet, PolicyRequest { retags, ..PolicyRequest::default() })
}

fn list_peers<'a>(fleet: &'a Fleet, name: &str) -> Vec<&'a str> {
    fleet.get_view(name).peers.values().map(|peer| peer.record.identity.name.as_str()).collect()
}

fn report_release_0_4_0(fleet: &mut Fleet, name: &str) {
    let release = Release { version: "0.4.0".into(), capabilities: Capabilities::REQUIRED };
    fleet.report(name, Report::Identify { instance: InstanceId::UNKNOWN, release: release.into() });
}

#[test]
fn peerings_follow_a_move_and_never_cross_sites() {
    let mut fleet = create_two_sites();
    assert_eq!(list_peers(&fleet, "scanner-north"), ["server-north"]);
    let target = PeerTarget::Name("server-south".into());
    let resolved = fleet.mesh.resolve_peer_target(fleet.get_id("scanner-north"), &target);
    assert_eq!(resolved, Err(PeeringRefusal::DeniedByPolicy));

    let before = fleet.mesh.get_saved_policy().0;
    move_node(&mut fleet, "scanner-north", Some("south")).unwrap();
    assert_eq!(list_peers(&fleet, "scanner-north"), ["server-south"]);
    move_node(&mut fleet, "scanner-north", None).unwrap();
    assert_eq!(list_peers(&fleet, "scanner-north"), [""; 0]);

    let (rollback, _) = fleet.mesh.plan_rollback(before).unwrap();
    submit_request(&mut fleet, rollback).unwrap();
    assert_eq!(list_peers(&fleet, "scanner-north"), ["server-north"]);
}

#[test]
fn restricting_a_rule_to_sites_drops_the_other_peerings() {
    let mut fleet = create_two_sites();
    fleet.apply_grants(&[("*", "tag:server", "tcp:443")]);
    fleet.run_for(2 * SECOND);
    assert_eq!(list_peers(&fleet, "scanner-north"), ["server-north", "server-south"]);
    apply_text(&mut fleet, &SAME_SITE.replace("tag:scanner", "*")).unwrap();
    assert_eq!(list_peers(&fleet, "scanner-north"), ["server-north"]);
}

#[test]
fn the_prepeer_sizes_apply_to_each_site_alone() {
    let names = ["server-a", "scanner-a", "server-b", "scanner-b-1", "scanner-b-2"];
    let mut fleet = create_fleet(&names);
    fleet.edit_settings(|settings| settings.prepeer_large_group_size = 1);
    apply_text(&mut fleet, SAME_SITE).unwrap();
    assert_eq!(list_peers(&fleet, "server-b"), [""; 0]);
    fleet.request_peering("scanner-b-1", "server-b");
    assert_eq!(list_peers(&fleet, "server-b"), ["scanner-b-1"]);
    for (server, scanner, is_kept) in
        [("server-a", "scanner-a", true), ("server-b", "scanner-b-1", false)]
    {
        fleet.report(server, Report::Idle(vec![fleet.get_id(scanner)]));
        fleet.report(scanner, Report::Idle(vec![fleet.get_id(server)]));
        assert_eq!(list_peers(&fleet, server) == [scanner], is_kept, "server={server}");
    }
}

#[test]
fn a_pass_over_many_sites_takes_several_entries_and_misses_no_pair() {
    let mut fleet = Fleet::new(&[]);
    // The last site fills a slice by itself.
    let sizes = Vec::from_iter((0..300).map(|_| [1, 9]).chain([[12, 500]]));
    let mut enrollments = Vec::new();
    let mut rows = Vec::new();
    for (tag, column) in [("server", 0), ("scanner", 1)] {
        let token = create_token(&mut fleet, tag, None);
        for (site, size) in sizes.iter().enumerate() {
            for index in 0..size[column] {
                let (name, tags) =
                    (format!("{tag}-{site}-{index}"), vec![format!("tag:{tag}").into()]);
                let site = Some(format!("s{site:03}").into());
                let keys = crate::fleet::make_keys(rows.len() as u128 + 1);
                enrollments.push(Enrollment::new(token, name.as_str().into(), keys));
                let identity = Identity { name: name.into(), tags, user: None, site };
                rows.push(Reservation { identity, address: None });
            }
        }
    }
    fleet.operate(Action::ImportInventory(rows)).unwrap();
    fleet.apply(Command::Enroll(enrollments));
    let (request, _) = fleet.mesh.plan_policy(SAME_SITE, Vec::new()).unwrap();
    let before = fleet.mesh.head().generation.0;
    submit_request(&mut fleet, request).unwrap();
    assert!(fleet.mesh.head().generation.0 > before + 2);
    for (site, [server_count, scanner_count]) in sizes.into_iter().enumerate() {
        for index in 0..server_count {
            let peers = fleet.mesh.iter_peers(fleet.get_id(&format!("server-{site}-{index}")));
            assert_eq!(peers.count(), scanner_count, "site={site} index={index}");
        }
    }
}

#[test]
fn a_move_out_of_an_isolated_site_holds_the_queue_until_one_end_returns() {
    let mut fleet = create_two_sites();
    ["server-north", "scanner-north"].into_iter().for_each(|name| fleet.take_offline(name));
    let states =
        Vec::from_iter(fleet.mesh.iter_sites().map(|it| (it.name.as_str(), it.get_state())));
    assert_eq!(states, [("north", SiteState::Isolated), ("south", SiteState::Connected)]);
    let moved = move_node(&mut fleet, "scanner-north", Some("south")).unwrap();
    let flows = fleet.mesh.get_progress(moved).open_flows;
    let ends = Vec::from_iter(flows.iter().map(|flow| [flow.source, flow.destination]));
    assert_eq!(ends, [["scanner-north", "server-north"].map(|name| fleet.get_id(name))]);
    let next = apply_text(&mut fleet, "{}").unwrap();
    assert_eq!(fleet.get_state(next), ChangeState::Queued);
    fleet.bring_online("server-north");
    fleet.run_for(3 * SECOND);
    assert_eq!([moved, next].map(|id| fleet.get_state(id)), [ChangeState::Complete; 2]);
}

#[test]
fn renaming_an_isolated_site_removes_no_flow() {
    let mut fleet = create_two_sites();
    let retags = ["server-north", "scanner-north"].map(|name| {
        fleet.take_offline(name);
        Identity { site: Some("east".into()), ..Identity::clone(&fleet.get_record(name).identity) }
    });
    let request = PolicyRequest { retags: retags.into(), ..PolicyRequest::default() };
    let id = submit_request(&mut fleet, request).unwrap();
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

#[test]
fn a_token_with_a_site_claims_only_the_rows_of_that_site() {
    let mut fleet = Fleet::new(&[]);
    let tags = vec!["tag:scanner".into()];
    let identity = Identity { name: "row".into(), tags, user: None, site: Some("north".into()) };
    fleet.operate(Action::ImportInventory(vec![Reservation { identity, address: None }])).unwrap();
    let south = create_token(&mut fleet, "scanner", Some("south"));
    let refusal = fleet.enroll_with("row", south).unwrap_err();
    assert_eq!(refusal.message, "row is not reserved in the token's site south");
    let any_site = create_token(&mut fleet, "scanner", None);
    fleet.enroll_with("row", any_site).unwrap();
    assert_eq!(fleet.get_record("row").identity.site.as_deref(), Some("north"));
}

#[test]
fn the_part_of_a_site_can_grant_access_only_to_its_nodes() {
    let mut fleet = create_two_sites();
    let name = PartName::parse("north").unwrap();
    let destinations = fleet.mesh.parse_destinations(&["site:north".into()]).unwrap();
    fleet.operate(Action::CreatePart { name: name.clone(), destinations }).unwrap();
    let mesh = fleet.mesh.select_part(&name).unwrap();
    for (source, destination, same, is_accepted) in [
        ("*", "site:north", "", true),
        ("site:north", "tag:server", r#""same": "site""#, true),
        ("site:north", "tag:server", "", false),
        ("site:south", "tag:server", r#""same": "site""#, false),
        ("tag:scanner", "tag:server", r#""same": "site""#, false),
    ] {
        let text = format!(
            r#"{{"grants": [{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["*"], {same}}}]}}"#
        );
        let action = Action::ApplyPolicy(mesh.plan_policy(&text, Vec::new()).unwrap().0);
        let result = mesh.prepare_request(Request::new(0, "test", action));
        assert_eq!(result.is_ok(), is_accepted, "{text}");
    }
}

#[test]
fn a_change_that_gives_an_agent_of_0_4_0_a_site_rule_is_refused() {
    let mut fleet = create_fleet(&["server-north", "scanner-north"]);
    report_release_0_4_0(&mut fleet, "scanner-north");
    let refusal = apply_text(&mut fleet, SAME_SITE).unwrap_err();
    assert!(refusal.message.ends_with("would deny their flows: scanner-north"), "{refusal:?}");
    move_node(&mut fleet, "scanner-north", None).unwrap();
    apply_text(&mut fleet, SAME_SITE).unwrap();
    let refusal = move_node(&mut fleet, "scanner-north", Some("north")).unwrap_err();
    assert!(refusal.message.contains("1 agent of a release before 0.6.0"), "{refusal:?}");
}

#[test]
fn an_agent_that_gains_sites_loads_a_snapshot() {
    for (has_sites, is_upgraded) in [(true, true), (true, false), (false, true)] {
        let mut fleet = if has_sites { create_two_sites() } else { Fleet::new(&["scanner-north"]) };
        report_release_0_4_0(&mut fleet, "scanner-north");
        let node = fleet.mesh.find_node("scanner-north").unwrap();
        let release = if is_upgraded { Release::CURRENT } else { node.release.clone() };
        let hello = Hello { head: Some(fleet.mesh.head()), release, ..Hello::default() };
        let request = AdmissionRequest::new(hello, IdentityKey(node.record.keys.active().0));
        match request.admit(&fleet.mesh, REPLICA) {
            Admission::Resync { message, .. } => assert!(
                has_sites
                    && is_upgraded
                    && matches!(
                        message,
                        ControllerMessage::ResyncRequired { key_request: None, .. }
                    )
            ),
            admission => {
                assert!(matches!(admission, Admission::Accept(..)) && !(has_sites && is_upgraded))
            }
        }
    }
}

#[test]
fn a_pair_with_an_agent_of_0_4_0_gets_no_service_from_a_site_rule() {
    let mut fleet = create_two_sites();
    report_release_0_4_0(&mut fleet, "scanner-north");
    for (site, expected_count) in [("north", 0), ("south", 1)] {
        let [from, to] =
            ["scanner", "server"].map(|it| fleet.mesh.find_node(&format!("{it}-{site}")).unwrap());
        assert_eq!(fleet.mesh.list_accepted_services(from, to).len(), expected_count, "{site}");
    }
}

#[test]
fn site_syntax_without_a_rule_is_refused_until_the_upgrade_is_finalized() {
    let mesh = Fleet::new(&[]).mesh;
    let previous = mesh.to_previous_version(FormatVersion::V6);
    for text in [
        r#"{"tests": [{"src": "tag:a", "deny": ["tag:b:22"], "different": "site"}]}"#,
        r#"{"tests": [{"src": "site:north", "deny": ["tag:b:22"]}]}"#,
        r#"{"grants": [{"src": ["site:north"], "dst": ["autogroup:internet"], "ip": ["*"]}]}"#,
        r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["*"], "via": ["tag:a"], "same": "site"}]}"#,
    ] {
        mesh.check_site_syntax(text).unwrap();
        assert!(previous.check_site_syntax(text).is_err(), "{text}");
    }
    let text = r#"{"tests": [{"src": "tag:site", "deny": ["tag:b:22"]}]} // "same": "site""#;
    previous.check_site_syntax(text).unwrap();
}
