//! Tests whether the host's own firewall treats two interfaces alike (R35).
//!
//! An adoption moves the old mesh's packets to the agent's interface. A rule that names only the old one
//! would no longer apply, which opens the ports that it denies, or closes those that it admits. An
//! expression that is neither evaluated nor known to be independent of the interface counts as a difference.

mod extensions;
mod iptables;
mod nftables;
mod traffic_control;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;

use super::ingress::IngressFilter;
use super::links::list_links;
use super::routing::Routing;

/// An interface as a rule sees it.
struct Identity {
    name: [u8; libc::IFNAMSIZ],
    /// `u32::MAX` if the interface does not exist, because a rule compares with 0 to test for no route.
    index: u32,
    group: u32,
    kind: [u8; libc::IFNAMSIZ],
}

fn pad_name(name: &[u8]) -> [u8; libc::IFNAMSIZ] {
    std::array::from_fn(|index| name.get(index).copied().unwrap_or(0))
}

/// A rule as it acts on the packets of one interface.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct AppliedRule {
    /// Whether each test of an interface is about the input one, and its result.
    interface_tests: Vec<(bool, bool)>,
    /// The rule's other parts, in the kernel's encoding.
    matches: Vec<Vec<u8>>,
    verdict: Vec<u8>,
    /// The expressions that may depend on the interface, and are not evaluated.
    unsupported_names: Vec<String>,
}

impl AppliedRule {
    /// Makes this rule, which is that of the interface at `index`, differ from each rule of the other.
    fn add_unsupported(&mut self, name: &str, index: usize) {
        self.matches.insert(0, format!("unsupported {index}").into());
        self.unsupported_names.push(name.into());
    }
}

/// The rules of each chain, by its description, for each of the two interfaces.
type Chains = BTreeMap<String, Vec<[AppliedRule; 2]>>;

/// Returns the rules for the interface at `index`. Successive rules with one verdict commute.
fn group_rules(rules: &[[AppliedRule; 2]], index: usize) -> Vec<BTreeSet<&AppliedRule>> {
    let applied = Vec::from_iter(rules.iter().map(|it| &it[index]).filter(|rule| {
        rule.interface_tests.is_empty() || rule.interface_tests.iter().any(|it| it.1)
    }));
    let groups = applied.chunk_by(|first, second| first.verdict == second.verdict);
    groups.map(|group| group.iter().copied().collect()).collect()
}

/// Returns whether the two interfaces get the same rules as the input (`is_input`) or the output one,
/// whichever the other interface of a packet is.
fn has_same_rules_as(rules: &[[AppliedRule; 2]], is_input: bool) -> bool {
    let list_results = |rule: &AppliedRule, is_input| {
        Vec::from_iter(rule.interface_tests.iter().filter(|it| it.0 == is_input).map(|it| it.1))
    };
    let [first, second] = [0, 1].map(|index| {
        let applied =
            rules.iter().filter(|it| !list_results(&it[index], is_input).contains(&false));
        Vec::from_iter(applied.map(|it| {
            let other_results = it.each_ref().map(|rule| list_results(rule, !is_input));
            (other_results, &it[index].matches, &it[index].verdict)
        }))
    });
    first == second
}

/// Either each rule has a copy for the other interface, or the interfaces are alike in both directions.
fn treats_interfaces_alike(rules: &[[AppliedRule; 2]]) -> bool {
    group_rules(rules, 0) == group_rules(rules, 1)
        || has_same_rules_as(rules, true) && has_same_rules_as(rules, false)
}

/// Fails if the interface `name` does not carry the old mesh yet, and the host's firewall would treat its
/// packets otherwise than those of `legacy_name`. It changes nothing.
pub(crate) fn check_host_firewall(name: &str, legacy_name: &str) -> anyhow::Result<()> {
    let routing = Routing::new(name, 0).read_state().context("cannot read routes")?;
    if !routing.installed.fallbacks.is_empty() {
        return Ok(());
    }
    let links = list_links().context("cannot list the interfaces")?;
    if let Some(link) = links.iter().find(|it| it.name == legacy_name.as_bytes())
        && let Some(filter) =
            traffic_control::find_acting_filter(link.index, &IngressFilter::new(name))
                .context("cannot read the tc filters")?
    {
        anyhow::bail!(
            "{legacy_name} has a tc filter with an action or a program at {filter}, and --legacy-interface \
             moves the mesh's packets to {name}; replace it with an nftables rule for both, or delete it"
        );
    }
    let identities = [legacy_name, name].map(|name| {
        let link = links.iter().find(|it| it.name == name.as_bytes());
        Identity {
            name: pad_name(name.as_bytes()),
            index: link.map_or(u32::MAX, |it| it.index),
            group: link.map_or(0, |it| it.group),
            kind: pad_name(link.map_or(b"tun", |it| &it.kind)),
        }
    });
    let mut chains =
        nftables::read_chains(&identities).context("cannot read the nftables rules")?;
    chains.extend(iptables::read_tables(&identities).context("cannot read the iptables rules")?);
    chains.retain(|_, rules| !treats_interfaces_alike(rules));
    let rules = chains.values().flatten().flatten();
    let unsupported = BTreeSet::from_iter(rules.flat_map(|it| it.unsupported_names.clone()));
    let note = (!unsupported.is_empty()).then(|| {
        format!(
            "; the result of {} can depend on the interface, so delete each rule with it, or limit \
             that rule to other interfaces",
            Vec::from_iter(unsupported).join(", ")
        )
    });
    anyhow::ensure!(
        chains.is_empty(),
        "the host's firewall treats {legacy_name} and {name} differently in {}, and --legacy-interface moves \
         the mesh's packets to {name}; make each rule that names one of them apply to both, or put a copy for \
         the other next to it; move the rules of an ingress or egress chain of {legacy_name} to a chain \
         without a device{}",
        Vec::from_iter(chains.into_keys()).join(", "),
        note.unwrap_or_default()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each test has its direction, a name, and whether it is inverted.
    fn build_rule(tests: &[(bool, &str, bool)], verdict: u8) -> [AppliedRule; 2] {
        let names = ["wg0", "ceview0"];
        names.map(|own| AppliedRule {
            interface_tests: Vec::from_iter(
                tests
                    .iter()
                    .map(|&(is_input, name, is_inverted)| (is_input, (name == own) != is_inverted)),
            ),
            matches: tests
                .iter()
                .filter(|it| !names.contains(&it.1))
                .map(|it| it.1.into())
                .collect(),
            verdict: vec![verdict],
            ..AppliedRule::default()
        })
    }

    #[test]
    fn rules_for_each_pair_of_interfaces_are_alike_unless_one_is_missing() {
        let names = ["eth0", "wg0", "ceview0"];
        let pairs = names.into_iter().flat_map(|input| names.map(|output| [input, output]));
        let mut rules = Vec::from_iter(pairs.flat_map(|[input, output]| {
            [1, 2].map(|it| build_rule(&[(true, input, false), (false, output, false)], it))
        }));
        assert!(treats_interfaces_alike(&rules));
        for index in 2..rules.len() {
            let removed = rules.remove(index);
            assert!(!treats_interfaces_alike(&rules), "index={index}");
            rules.insert(index, removed);
        }
    }

    #[test]
    fn an_unknown_extension_is_a_difference_unless_its_rule_skips_both_interfaces() {
        let identities = ["wg0", "ceview0"].map(|it| Identity {
            name: pad_name(it.as_bytes()),
            index: 0,
            group: 0,
            kind: pad_name(b"tun"),
        });
        let uplink_test = [(true, "eth0", false)];
        for (name, tests, expected) in
            [("tcp", &[][..], true), ("unknown", &[], false), ("unknown", &uplink_test, true)]
        {
            let mut pair = build_rule(tests, 1);
            for (index, rule) in pair.iter_mut().enumerate() {
                extensions::apply_extension(rule, (name.as_bytes(), &[]), &identities, index);
            }
            assert_eq!(treats_interfaces_alike(&[pair]), expected, "name={name}");
        }
    }

    #[test]
    fn a_rule_that_excludes_interfaces_is_alike_only_if_it_excludes_both() {
        let tests = [(true, "wg0", true), (true, "ceview0", true)];
        assert!(treats_interfaces_alike(&[build_rule(&tests, 1)]));
        assert!(!treats_interfaces_alike(&[build_rule(&tests[..1], 1)]));
    }
}
