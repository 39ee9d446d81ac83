//! Generates the tests of a scenario's policies from the rules that no change edits.

use anyhow::{Result, ensure};
use ceview_checker::{Grant, Protocol, Selector};
use serde_json::json;

use super::RuleCatalog;
use crate::scenario::{Action, Scenario};

const MAX_TEST_COUNT: usize = 100_000;
/// A test expects this port to be denied, unless a grant covers it.
const DENIED_PORT: u16 = 1;

/// Returns one line for each test. The rules take turns, so that tests cover both the tags of
/// one site and those of the whole fleet.
pub(super) fn render_tests(scenario: &Scenario, catalog: &RuleCatalog) -> Result<Vec<String>> {
    let test_count = scenario.policy_tests;
    ensure!(test_count <= MAX_TEST_COUNT, "policy_tests={test_count} is over {MAX_TEST_COUNT}");
    if test_count == 0 {
        return Ok(Vec::new());
    }
    let is_edited = |name: &str| {
        scenario.changes.iter().any(|change| {
            let Action::Policy(edit) = &change.action else { return false };
            let mut patterns = edit.add.iter().chain(&*edit.remove).chain(&*edit.toggle);
            patterns.any(|pattern| pattern.split('/').next() == Some(name))
        })
    };
    let services = || catalog.grants.iter().flat_map(|grant| &grant.services);
    let has_denied_port = [Protocol::Tcp, Protocol::Udp]
        .into_iter()
        .all(|protocol| !services().any(|service| service.contains(protocol, DENIED_PORT)));
    let mut tests_by_rule = Vec::new();
    for rule in scenario.rules.iter().filter(|rule| rule.enabled && !is_edited(&rule.name)) {
        let grants = catalog.select(&rule.name, 0)?.into_iter().take(test_count);
        let tests = grants.filter_map(|index| render_test(&catalog.grants[index], has_denied_port));
        tests_by_rule.extend(Some(Vec::from_iter(tests)).filter(|tests| !tests.is_empty()));
    }
    let rule_count = tests_by_rule.len();
    ensure!(
        rule_count > 0,
        "policy_tests needs a rule from a tag to a TCP or UDP port of a tag that no change edits"
    );
    let get_test = |index: usize| {
        let tests = &tests_by_rule[index % rule_count];
        tests[index / rule_count % tests.len()].clone()
    };
    Ok((0..test_count).map(get_test).collect())
}

fn render_test(grant: &Grant, has_denied_port: bool) -> Option<String> {
    let (Selector::Tag(source), Selector::Tag(destination), service) =
        (grant.sources.first()?, grant.destinations.first()?, grant.services.first()?)
    else {
        return None;
    };
    let protocol = match service.protocol.filter(|_| !grant.is_same_site())? {
        Protocol::Tcp => "tcp",
        Protocol::Udp => "udp",
        Protocol::Icmp => return None,
    };
    let accept = [format!("{destination}:{}", service.last_port)];
    let deny = Vec::from_iter(has_denied_port.then(|| format!("{destination}:{DENIED_PORT}")));
    Some(json!({"src": source, "proto": protocol, "accept": accept, "deny": deny}).to_string())
}
