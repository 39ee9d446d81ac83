//! Compares the set-based algorithms with a reference that evaluates every pair of nodes.

use std::collections::{BTreeMap, BTreeSet};

use ceview_model::{Identity, RuleSet, Selector, Subject, TCP, UDP};
use ceview_policy::{Explanation, FlowChange, Inventory, InventoryRow, Policy, diff_flows};
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use proptest::test_runner::RngSeed;

const FLEET_SIZE: u8 = 12;
const TESTABLE_ALIASES: [&str; 8] =
    ["site:s0", "tag:a", "tag:b", "a@x", "b@x", "n0", "n1", "10.0.0.2"];
const OTHER_ALIASES: [&str; 4] = ["*", "autogroup:member", "autogroup:tagged", "10.0.0.4/30"];

/// Rules use ports 1 to 4 or all ports, so port 5 has the verdict of every higher port.
fn list_probes() -> impl Iterator<Item = (u8, u16)> {
    [TCP, UDP].into_iter().flat_map(|protocol| (0..=5).map(move |port| (protocol, port)))
}

fn generate_grant() -> impl Strategy<Value = String> {
    let alias = select([&TESTABLE_ALIASES[..], &OTHER_ALIASES].concat());
    let ends = prop_oneof![
        8 => (alias.clone(), alias),
        1 => (select(vec!["autogroup:member", "a@x"]), Just("autogroup:self")),
    ];
    let ip = select(vec!["tcp:*", "udp:*", "tcp:1", "tcp:2", "tcp:1-4", "tcp:2-3", "udp:1-2"]);
    (ends, ip, select(vec!["", "", r#""same": "site""#])).prop_map(
        |((source, destination), ip, same)| {
            format!(r#"{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["{ip}"], {same}}},"#)
        },
    )
}

fn generate_inventory() -> impl Strategy<Value = Inventory> {
    let node = (
        subsequence(vec!["tag:a", "tag:b"], 0..=2),
        select(vec![None, Some("a@x"), Some("b@x")]),
        0..5_u8,
    );
    prop::collection::vec(node, usize::from(FLEET_SIZE)).prop_map(|nodes| {
        let rows = (0..).zip(nodes).map(|(index, (tags, user, site))| InventoryRow {
            device: None,
            identity: Identity {
                name: format!("n{index}").into(),
                tags: tags.into_iter().map(Into::into).collect(),
                user: user.map(Into::into),
                site: (site < 4).then(|| format!("s{site}").into()),
            },
            address: Some([10, 0, 0, index].into()),
            export_digest: None,
        });
        Inventory {
            rows: rows.collect(),
            has_user_column: true,
            has_site_column: true,
            warnings: Vec::new(),
        }
    })
}

fn parse_policy(grants: &[String], tests: &str) -> Policy {
    Policy::parse(&format!(r#"{{"grants": [{}], "tests": [{tests}]}}"#, grants.concat())).unwrap()
}

type Side<'a> = (&'a RuleSet, &'a [Subject<'a>]);
type Summary = BTreeMap<(Selector, Selector, bool), (BTreeSet<(u8, u16)>, [u64; 3])>;

/// Summarizes the flows that `side` allows and `other` denies.
fn compute_reference(side: Side<'_>, other: Side<'_>) -> Summary {
    let mut flows: BTreeMap<_, (BTreeSet<_>, BTreeSet<_>)> = BTreeMap::new();
    let nodes = 0..side.1.len();
    let pairs = nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to)));
    for (from, to) in pairs.filter(|(from, to)| from != to) {
        for (protocol, port) in list_probes() {
            if other.0.allows(other.1[from], other.1[to], protocol, port) {
                continue;
            }
            side.0.any_rule(side.1[from], side.1[to], |rule| {
                if rule.service.contains(protocol, port) {
                    let entry = flows.entry((
                        rule.source.clone(),
                        rule.destination.clone(),
                        rule.is_same_site,
                    ));
                    let (probes, pairs) = entry.or_default();
                    probes.insert((protocol, port));
                    pairs.insert((from, to));
                }
                false
            });
        }
    }
    let entries = flows.into_iter().map(|(ends, (probes, pairs))| {
        let (sources, destinations): (BTreeSet<_>, BTreeSet<_>) = pairs.iter().copied().unzip();
        (ends, (probes, [sources.len(), destinations.len(), pairs.len()].map(|count| count as u64)))
    });
    entries.collect()
}

fn summarize_changes(changes: Vec<FlowChange>) -> Summary {
    let entries = changes.into_iter().map(|change| {
        let probes = list_probes().filter(|&(protocol, port)| {
            change.services.iter().any(|service| service.contains(protocol, port))
        });
        let counts = [change.source_count, change.destination_count, change.pair_count];
        ((change.source, change.destination, change.is_same_site), (probes.collect(), counts))
    });
    entries.collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn diff_equals_pairwise_reference(
        [kept, removed, added] in prop::array::uniform(prop::collection::vec(generate_grant(), 0..6)),
        (old_inventory, retags) in (generate_inventory(), generate_inventory()),
        retag_count in select(vec![0, 0, 1, 2, usize::from(FLEET_SIZE)]),
    ) {
        let mut new_inventory = old_inventory.clone();
        new_inventory.rows[..retag_count].clone_from_slice(&retags.rows[..retag_count]);
        let old_policy = parse_policy(&[kept.clone(), removed].concat(), "");
        let new_policy = parse_policy(&[kept, added].concat(), "");
        let old = (old_policy.rules(), &old_inventory.list_subjects()[..]);
        let new = (new_policy.rules(), &new_inventory.list_subjects()[..]);
        let diff = diff_flows(old, new);
        prop_assert_eq!(summarize_changes(diff.closed), compute_reference(old, new));
        prop_assert_eq!(summarize_changes(diff.opened), compute_reference(new, old));
    }

    #[test]
    fn tests_and_explanations_equal_pairwise_reference(
        grants in prop::collection::vec(generate_grant(), 0..12),
        inventory in generate_inventory(),
        [source, destination] in prop::array::uniform(select(&TESTABLE_ALIASES[..])),
        port in 1..=5u16,
        scope in select(vec![None, None, Some("same"), Some("different")]),
    ) {
        let subjects = inventory.list_subjects();
        let policy = parse_policy(&grants, "");
        let grant = format!(r#"{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["tcp:1"]}}"#);
        let ends = parse_policy(&[grant], "").rules().as_slice()[0].clone();
        let (mut verdicts, mut has_pairs) = (Vec::new(), false);
        for &from in subjects.iter().filter(|&&node| ends.source.matches(node)) {
            for &to in subjects.iter().filter(|&&node| ends.destination.matches(node)) {
                let is_explained = matches!(policy.explain(from, to, TCP, port), Explanation::Allowed(_));
                prop_assert_eq!(is_explained, policy.rules().allows(from, to, TCP, port));
                let shares_site = from.identity.site.is_some() && from.identity.site == to.identity.site;
                has_pairs = true;
                if scope.is_some_and(|scope| shares_site != (scope == "same")) {
                    continue;
                }
                verdicts.push([TCP, UDP].iter().any(|&protocol| policy.rules().allows(from, to, protocol, port)));
            }
        }
        prop_assume!(has_pairs);
        let field = scope.map(|scope| format!(r#""{scope}": "site""#)).unwrap_or_default();
        for (key, expected) in [("accept", true), ("deny", false)] {
            let test = format!(r#"{{"src": "{source}", "{key}": ["{destination}:{port}"], {field}}}"#);
            let result = parse_policy(&grants, &test).check(&subjects);
            let is_vacuous = expected && scope == Some("same") && verdicts.is_empty();
            prop_assert_eq!(result.is_ok(), !is_vacuous && verdicts.iter().all(|&verdict| verdict == expected));
        }
    }
}
