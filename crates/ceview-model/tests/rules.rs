//! Compares the indexed rule lookup and the interval arithmetic with naive references.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ceview_model::{
    Identity, Rule, RuleSet, Selector, Service, Subject, TCP, UDP, subtract_services,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use proptest::test_runner::RngSeed;

/// Services start and end at these ports. 4 stands for the ports between the two runs.
const BOUNDARY_PORTS: [u16; 6] = [0, 1, 2, 3, 65534, 65535];
const PROTOCOLS: [u8; 4] = [TCP, TCP + 1, UDP, u8::MAX];

fn list_probes() -> impl Iterator<Item = (u8, u16)> {
    let ports = BOUNDARY_PORTS.into_iter().chain([4]);
    ports.flat_map(|port| PROTOCOLS.map(|protocol| (protocol, port)))
}

fn list_covered(services: &[Service]) -> BTreeSet<(u8, u16)> {
    list_probes()
        .filter(|&(protocol, port)| services.iter().any(|service| service.contains(protocol, port)))
        .collect()
}

fn generate_service() -> impl Strategy<Value = Service> {
    (select(&PROTOCOLS[..]), select(&BOUNDARY_PORTS[..]), select(&BOUNDARY_PORTS[..])).prop_map(
        |(protocol, a, b)| Service { protocol, first_port: a.min(b), last_port: a.max(b) },
    )
}

fn generate_rule() -> impl Strategy<Value = Rule> {
    let mut selectors = vec![Selector::Any, Selector::Member, Selector::Tagged, Selector::SameUser];
    selectors.extend(["tag:a", "tag:b"].map(|tag| Selector::Tag(tag.into())));
    selectors.extend([
        Selector::User("a@x".into()),
        Selector::Node("n0".into()),
        Selector::Site("a".into()),
    ]);
    let networks = ["0.0.0.0/0", "10.0.0.2/31", "10.0.0.1/32"];
    selectors.extend(networks.map(|network| Selector::Network(network.parse().unwrap())));
    (select(selectors.clone()), select(selectors), generate_service(), any::<bool>()).prop_map(
        |(source, destination, service, is_same_site)| Rule {
            source,
            destination,
            service,
            is_same_site,
        },
    )
}

fn generate_node() -> impl Strategy<Value = (Identity, Ipv4Addr)> {
    let tags = subsequence(vec!["tag:a".into(), "tag:b".into()], 0..=2);
    let user = select(vec![None, Some("a@x".into()), Some("b@x".into())]);
    let site = select(vec![None, Some("a".into()), Some("b".into())]);
    (0..4u8, tags, user, site).prop_map(|(index, tags, user, site)| {
        (Identity { name: format!("n{index}").into(), tags, user, site }, [10, 0, 0, index].into())
    })
}

fn list_services_naively(rules: &[Rule], source: Subject, destination: Subject) -> Vec<Service> {
    let is_same_user =
        source.identity.user == destination.identity.user && source.identity.tags.is_empty();
    let is_same_site = source
        .identity
        .site
        .as_ref()
        .zip(destination.identity.site.as_ref())
        .is_some_and(|(a, b)| a == b);
    let rules = rules.iter().filter(|rule| {
        rule.source.matches(source)
            && rule.destination.matches(destination)
            && (rule.destination != Selector::SameUser || is_same_user)
            && (!rule.is_same_site || is_same_site)
    });
    rules.map(|rule| rule.service).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn subtraction_equals_set_difference(
        services in vec(generate_service(), 0..8),
        subtrahend in vec(generate_service(), 0..8),
    ) {
        let expected = &list_covered(&services) - &list_covered(&subtrahend);
        let remainder = subtract_services(services, subtrahend);
        prop_assert_eq!(list_covered(&remainder), expected);
        prop_assert!(remainder.iter().all(|service| service.first_port <= service.last_port));
        prop_assert!(remainder.is_sorted_by(|a, b| (a.protocol, a.last_port) < (b.protocol, b.first_port)));
    }

    #[test]
    fn lookup_equals_linear_scan(
        rules in vec(generate_rule(), 0..30),
        nodes in [generate_node(), generate_node()],
    ) {
        let [source, destination] =
            nodes.each_ref().map(|(identity, address)| Subject { identity, address: *address });
        let forward = list_services_naively(&rules, source, destination);
        let is_related = !forward.is_empty() || !list_services_naively(&rules, destination, source).is_empty();
        // Each end holds only the rules that involve it, and must reach the same verdicts.
        let project = |node| rules.iter().filter(|rule| rule.involves(node)).cloned().collect();
        for set in [RuleSet::from(rules.clone()), project(source), project(destination)] {
            let allowed = list_probes().filter(|&(protocol, port)| set.allows(source, destination, protocol, port));
            prop_assert_eq!(allowed.collect::<BTreeSet<_>>(), list_covered(&forward));
            prop_assert_eq!(list_covered(&set.list_services(source, destination)), list_covered(&forward));
            prop_assert_eq!(set.relates(source, destination), is_related);
        }
    }

    #[test]
    fn a_reader_without_sites_allows_nothing_for_a_rule_that_uses_them(
        rule in generate_rule(),
        (identity, address) in generate_node(),
    ) {
        #[derive(serde::Deserialize)]
        struct EarlierRule {
            source: Selector,
            destination: Selector,
            service: Service,
        }
        let encoding = ceview_model::encoding::Encoding::V2;
        let bytes = encoding.encode(&rule);
        prop_assert_eq!(&encoding.decode::<Rule>(&bytes).unwrap(), &rule);
        let EarlierRule { source, destination, service } = encoding.decode(&bytes).unwrap();
        let earlier = Rule::new(source, destination, service);
        prop_assert!(!earlier.uses_sites());
        match rule.uses_sites() {
            true => prop_assert!(!earlier.involves(Subject { identity: &identity, address }), "{earlier}"),
            false => prop_assert_eq!(earlier, rule),
        }
    }

    #[test]
    fn delta_is_minimal_and_reproduces_the_new_set(
        [kept, removed, added] in prop::array::uniform(vec(generate_rule(), 0..10)),
    ) {
        let [old, new] = [removed, added].map(|rules| BTreeSet::from_iter([kept.clone(), rules].concat()));
        let (mut set, expected) = (RuleSet::from_iter(old.clone()), RuleSet::from_iter(new.clone()));
        let delta = set.diff(&expected);
        prop_assert_eq!(&delta.removed, &Vec::from_iter(&old - &new));
        prop_assert_eq!(&delta.added, &Vec::from_iter(&new - &old));
        set.apply_delta(&delta);
        prop_assert_eq!(set, expected);
    }

    #[test]
    fn composed_and_inverted_deltas_equal_the_difference(
        rules in vec((generate_rule(), 0..8_u8), 0..20),
    ) {
        let [first, second, third] = [1, 2, 4].map(|bit| {
            RuleSet::from_iter(rules.iter().filter(|it| it.1 & bit != 0).map(|it| it.0.clone()))
        });
        prop_assert_eq!(first.diff(&second).compose(&second.diff(&third)), first.diff(&third));
        prop_assert_eq!(first.diff(&second).invert(), second.diff(&first));
    }
}

proptest! {
    #[test]
    fn merged_deltas_equal_the_edits_in_order(
        rules in vec((generate_rule(), 0..128_u8), 0..40),
    ) {
        let select = |bit: u8| {
            RuleSet::from_iter(rules.iter().filter(|it| it.1 & bit != 0).map(|it| it.0.clone()))
        };
        let deltas = [2, 8, 32].map(|bit| {
            let [removed, added] = [bit, 2 * bit].map(|bit| select(bit).as_slice().to_vec());
            ceview_model::RuleDelta { removed, added }
        });
        let mut expected = select(1).as_slice().to_vec();
        for delta in &deltas {
            expected.retain(|rule| !delta.removed.contains(rule));
            expected.extend_from_slice(&delta.added);
        }
        let [mut applied, mut merged] = [select(1), select(1)];
        applied.apply_deltas(&deltas.each_ref());
        merged.apply_delta(&ceview_model::RuleDelta::merge_all(&deltas.each_ref()));
        prop_assert_eq!(&applied, &RuleSet::from(expected));
        prop_assert_eq!(applied, merged);
    }
}
