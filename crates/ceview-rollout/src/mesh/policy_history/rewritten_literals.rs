//! Recognizes a policy file from before a renumber, or after a lost one, by its address literals (R10).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ceview_model::{ChangeId, Rule, RuleSet, Selector};
use ceview_policy::{LiteralUse, list_literal_uses};
use ipnet::Ipv4Net;

use super::iter_selectors;
use crate::{AddressPlan, CompiledPolicy, Mesh, Node, Refusal, TextEdit, format_examples};

/// A new policy is compared with this many of the newest renumbers that rewrote a literal.
const MAX_FOLLOWED_PLAN_COUNT: usize = 64;

/// Renumbers, newest first.
type Plans<'a> = [(ChangeId, &'a AddressPlan)];

/// A network, its translation, and the renumber that led to that.
type Rewrite = (Ipv4Net, Ipv4Net, ChangeId);

impl Mesh {
    /// Refuses `policy` if it undoes a renumber's rewrite of a literal, as a file from before that
    /// renumber does. The literal would no longer select the nodes that it was written for.
    pub fn check_rewritten_literals(&self, policy: &CompiledPolicy) -> Result<(), Refusal> {
        let versions = self.policies.iter_versions().map(|entry| entry.version);
        let plans = versions.filter_map(|it| Some((it.id, self.get_main_store().find_plan(it)?)));
        let plans = Vec::from_iter(plans.take(MAX_FOLLOWED_PLAN_COUNT));
        if plans.is_empty() || !ceview_policy::may_have_literals(&policy.text) {
            return Ok(());
        }
        let saved = self.get_saved_policy().1;
        let rewrite = find_undone_in_rules(&plans, &saved.rules, &policy.rules)
            .or_else(|| find_undone_in_text(&plans, &saved.text, &policy.text));
        rewrite.map_or(Ok(()), |(old, new, id)| Err(self.describe_rewritten_literal(old, new, id)))
    }

    /// Refuses `text`, the result of `edit`, if it adds a literal that has selected other nodes at some time
    /// at which the base of `edit` can have been read.
    pub(in crate::mesh) fn check_merged_literals(
        &self,
        edit: &TextEdit,
        text: &str,
    ) -> Result<(), Refusal> {
        let mut renumbers = self.policies.list_unordered_renumbers(edit);
        // An abort restores what its renumber moved, and the literals of an open one are translated.
        renumbers.dedup_by_key(|version| version.id);
        let open = self.renumber.as_ref().filter(|it| it.get_unretired_plan().is_some());
        renumbers.retain(|version| open.is_none_or(|it| it.id() != version.id));
        if renumbers.is_empty() {
            return Ok(());
        }
        let Ok(policy) = self.policies.compiler.parse(&text.into()) else { return Ok(()) };
        let added = list_networks(&self.get_saved_policy().1.rules.diff(policy.rules()).added);
        for version in renumbers {
            let plan = self.get_main_store().find_plan(version);
            // The address to which a node has moved can only have been meant for that node.
            let is_kept = |network: Ipv4Net, plan: &AddressPlan| match plan.is_within_range()
                && network.prefix_len() < 32
            {
                true => plan.translate_exactly(network) == Ok(network),
                false => plan.translate(network) == Ok(network),
            };
            if let Some(&network) =
                added.iter().find(|&&it| !plan.is_some_and(|plan| is_kept(it, plan)))
            {
                return Err(Refusal::conflict(format!(
                    "the edit adds {}, which selected other nodes before change {} renumbered them, and its base can be from before that",
                    Selector::Network(network),
                    version.id
                ))
                .with_help("select the nodes by name or tag, or check the address and apply the whole file without --merge"));
            }
        }
        Ok(())
    }

    /// Refuses `policy` if it was written for `addresses`, by node name, under which one of its
    /// literals selects other nodes. An address that a renumber has replaced shows only an old inventory.
    pub fn check_assumed_addresses<'a>(
        &self,
        policy: &CompiledPolicy,
        addresses: impl Iterator<Item = (&'a str, Ipv4Addr)>,
    ) -> Result<(), Refusal> {
        let networks = std::cell::LazyCell::new(|| list_networks(policy.rules.as_slice()));
        for (name, assumed) in addresses {
            let addresses = self.find_node(name)?.record.addresses;
            if addresses.contains(assumed)
                || self.addresses.find_successor(assumed).is_some_and(|it| addresses.contains(it))
            {
                continue;
            }
            let actual = addresses.target();
            let network = [assumed, actual]
                .into_iter()
                .flat_map(|it| std::iter::successors(Some(Ipv4Net::from(it)), Ipv4Net::supernet))
                .find(|it| it.contains(&assumed) != it.contains(&actual) && networks.contains(it));
            if let Some(literal) = network.map(Selector::Network) {
                return Err(Refusal::conflict(format!(
                    "{name} has the address {actual}, not {assumed} as in the inventory, and the policy's {literal} selects only one of them"
                ))
                .with_help("if a restore lost a renumber, repeat it first; otherwise take the addresses from `ceview inventory export`, or omit them"));
            }
        }
        Ok(())
    }

    fn describe_rewritten_literal(&self, old: Ipv4Net, new: Ipv4Net, id: ChangeId) -> Refusal {
        let nodes = self.iter_nodes().filter(|it| old.contains(&it.record.addresses.target()));
        let names = Some(format_examples(nodes.map(Node::name), ", ")).filter(|it| !it.is_empty());
        let [old, new] = [old, new].map(Selector::Network);
        Refusal::conflict(format!(
            "change {id} rewrote {old} to {new}, and this policy has {old} again, which now selects {}",
            names.as_deref().unwrap_or("no node")
        ))
        .with_help("take the addresses from `ceview policy get`, or give --force to keep these")
    }
}

fn find_undone_in_rules(plans: &Plans<'_>, saved: &RuleSet, rules: &RuleSet) -> Option<Rewrite> {
    let delta = saved.diff(rules);
    let [added, removed] = [&delta.added, &delta.removed].map(|rules| list_networks(rules));
    let kept = list_networks(rules.as_slice());
    // Where nodes have swapped addresses, both literals stay, and only the rules differ.
    let is_undone = |old: Ipv4Net, new: Ipv4Net| {
        let rewrite = |selector: &Selector| match *selector == Selector::Network(old) {
            true => Selector::Network(new),
            false => selector.clone(),
        };
        let was_rewritten = |rule: &Rule| {
            let [source, destination] = [&rule.source, &rule.destination].map(rewrite);
            delta.removed.binary_search(&Rule { source, destination, ..*rule }).is_ok()
        };
        removed.contains(&new) && (!kept.contains(&new) || delta.added.iter().any(was_rewritten))
    };
    let mut literals = added.into_iter().take_while(|_| !removed.is_empty());
    literals.find_map(|old| find_translation(plans, &[old], |new| is_undone(old, new[0])))
}

/// Covers ranges and `ipsets`, whose literals are not those of their rules.
fn find_undone_in_text(plans: &Plans<'_>, saved: &str, text: &str) -> Option<Rewrite> {
    let [saved, literals] = [saved, text].map(list_literal_uses);
    literals.difference(&saved).find_map(|old| {
        find_translation(plans, &old.networks, |networks| {
            let new = LiteralUse { networks: networks.to_vec(), ..old.clone() };
            saved.contains(&new) && !literals.contains(&new)
        })
    })
}

/// Finds a translation of `literal` that `is_match` accepts. A file can be from before any of `plans`.
fn find_translation(
    plans: &Plans<'_>,
    literal: &[Ipv4Net],
    is_match: impl Fn(&[Ipv4Net]) -> bool,
) -> Option<Rewrite> {
    let mut successors = BTreeSet::from([literal.to_vec()]);
    for (id, plan) in plans.iter().rev() {
        let translated = successors.iter().filter_map(|networks| {
            let networks = networks.iter().map(|&network| plan.translate(network).ok());
            Some(Ipv4Net::aggregate(&networks.collect::<Option<_>>()?))
        });
        for successor in Vec::from_iter(translated) {
            if !successors.contains(&successor) && is_match(&successor) {
                return Some((literal[0], successor[0], *id));
            }
            successors.insert(successor);
        }
    }
    None
}

fn list_networks(rules: &[Rule]) -> BTreeSet<Ipv4Net> {
    let to_network = |it: &Selector| if let Selector::Network(it) = it { Some(*it) } else { None };
    iter_selectors(rules).filter_map(to_network).collect()
}
