//! Bounds the addresses that parts withhold from automatic assignment, and attributes rules to parts.
//!
//! No new node gets an automatic address in a subnet that a rule names. An admin chooses the subnets of
//! `main` and of the destinations. All others together may cover half of the remaining free addresses.

use std::collections::BTreeSet;

use ceview_model::{Rule, Selector};
use ipnet::Ipv4Net;

use crate::address_pool::NetworkSet;
use crate::policy_store::PolicyStore;
use crate::{Mesh, PartName, Refusal, format_examples};

fn iter_selectors<'a>(rules: impl Iterator<Item = &'a Rule>) -> impl Iterator<Item = &'a Selector> {
    rules.flat_map(|rule| [&rule.source, &rule.destination])
}

/// Iterates over the networks of `selectors` that are a proper part of `range`.
fn iter_subnets<'a>(
    selectors: impl Iterator<Item = &'a Selector>,
    range: Ipv4Net,
) -> impl Iterator<Item = Ipv4Net> {
    selectors.filter_map(move |selector| match *selector {
        Selector::Network(network) if network != range && range.contains(&network) => Some(network),
        _ => None,
    })
}

impl Mesh {
    /// Fails if `added` rules of the selected part withhold too many free addresses.
    pub(super) fn check_withheld_addresses<'a>(
        &self,
        added: impl Iterator<Item = &'a Rule>,
    ) -> Result<(), Refusal> {
        let Some(range) = self.get_range() else { return Ok(()) };
        let is_owned =
            |it: &Ipv4Net| it.prefix_len() == 32 && self.addresses.get_owner(it.addr()).is_some();
        let added = BTreeSet::from_iter(
            iter_subnets(iter_selectors(added), range).filter(|it| !is_owned(it)),
        );
        if added.is_empty() {
            return Ok(());
        }
        let destinations = self.parts.by_name.values().flat_map(|part| part.destinations.iter());
        let granted = iter_selectors(self.get_main_store().iter_saved_rules()).chain(destinations);
        let mut withheld = BTreeSet::from_iter(iter_subnets(granted, range));
        withheld.extend(self.exclusions.iter_prefixes());
        let mut count_free = |subnets: &mut dyn Iterator<Item = Ipv4Net>| {
            withheld.extend(subnets);
            self.addresses.count_free(range, &NetworkSet::from_iter(withheld.iter().copied()))
        };
        let shared_count = count_free(&mut std::iter::empty());
        let previous_count =
            count_free(&mut iter_subnets(iter_selectors(self.iter_saved_rules()), range));
        let free_count = count_free(&mut added.iter().copied());
        if free_count == previous_count || 2 * free_count >= shared_count {
            return Ok(());
        }
        Err(Refusal::invalid(format!(
            "with {} in part {}, new nodes could get only {free_count} of the {shared_count} free \
             addresses in {range}, and the parts together must leave half",
            format_examples(added.iter(), ", "),
            self.get_selected_part()
        ))
        .with_help(
            "no node gets an automatic address in a subnet that a rule names; select the nodes by \
             tag or with `*`, or ask an admin to name the subnet in a rule of main",
        ))
    }

    /// Adds the parts that name subnets to a `refusal` for the lack of a free address.
    pub(in crate::mesh) fn attribute_withheld_addresses(&self, refusal: Refusal) -> Refusal {
        let Some(range) = self.get_range() else { return refusal };
        let is_subnet = |it: &Selector| iter_subnets([it].into_iter(), range).next().is_some();
        match self.describe_selector_uses(is_subnet) {
            Some(uses) => {
                Refusal { message: format!("{refusal}; subnets are named by {uses}"), ..refusal }
            }
            None => refusal,
        }
    }

    /// Returns a phrase such as "a rule of part fleet, a destination of part shop" for the saved selectors
    /// that `is_match` accepts. Returns `None` if there are none, or `main` is the only part.
    pub(in crate::mesh) fn describe_selector_uses(
        &self,
        is_match: impl Fn(&Selector) -> bool,
    ) -> Option<String> {
        self.parts.union.as_ref()?;
        let has_rule =
            |store: &&PolicyStore| iter_selectors(store.iter_saved_rules()).any(&is_match);
        let rules = self.iter_stores().filter(has_rule).map(|it| ("rule", it.part()));
        let bounded =
            self.parts.by_name.iter().filter(|it| it.1.destinations.iter().any(&is_match));
        let uses: Vec<(_, &PartName)> =
            rules.chain(bounded.map(|it| ("destination", it.0))).collect();
        let uses = uses.iter().map(|(kind, part)| format!("a {kind} of part {part}"));
        Some(format_examples(uses, ", ")).filter(|it| !it.is_empty())
    }

    /// Returns `rule` with the first other part that has it in force or queued.
    pub(super) fn describe_rule_origin(&self, rule: &Rule) -> String {
        let describe_store = |store: &PolicyStore| {
            let part = store.part();
            if store.current().rules.as_slice().binary_search(rule).is_ok() {
                return Some(format!("{rule} of part {part}"));
            }
            let mut queue = store.queue().iter();
            let queued = queue.find(|it| it.rules.iter().any(|it| it.added.contains(rule)))?;
            Some(format!("{rule} of the queued change {} of part {part}", queued.id))
        };
        self.iter_stores().skip(1).find_map(describe_store).unwrap_or_else(|| rule.to_string())
    }
}
