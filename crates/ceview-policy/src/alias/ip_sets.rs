//! Evaluates the `ipsets` section: named address sets, built by `add` and `remove` in order.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use ceview_model::Selector;
use foldhash::HashMap;
use ipnet::{Ipv4Net, Ipv4Subnets};
use jsonc_parser::ast::{ObjectProp, StringLit, Value};
use jsonc_parser::common::Ranged;
use rangemap::RangeInclusiveSet;
use smol_str::SmolStr;

use super::{Resolver, Selectors, get_definition};
use crate::address::is_address_like;
use crate::error::{Diagnostic, Result};
use crate::names::normalize_name;
use crate::names::quote;
use crate::syntax::read_string;

const MAX_NESTING_DEPTH: usize = 32;

const INTERNET: &str = "autogroup:internet";
/// The networks that `autogroup:internet` excludes in Tailscale.
const PRIVATE_NETWORKS: [Ipv4Net; 5] = [
    Ipv4Net::new_assert(Ipv4Addr::new(10, 0, 0, 0), 8),
    Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10),
    Ipv4Net::new_assert(Ipv4Addr::new(169, 254, 0, 0), 16),
    Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 12),
    Ipv4Net::new_assert(Ipv4Addr::new(192, 168, 0, 0), 16),
];

struct Evaluation<'a, 't> {
    entries: HashMap<SmolStr, &'a ObjectProp<'t>>,
    /// The sets that are being evaluated, outermost first.
    stack: Vec<SmolStr>,
}

impl Resolver {
    pub(super) fn read_ip_sets(&mut self, section: Option<&Value<'_>>) {
        let entries = self.list_definitions(section);
        let mut evaluation =
            Evaluation { entries: entries.iter().cloned().collect(), stack: Vec::new() };
        for (name, entry) in entries {
            if !name.starts_with("ipset:") {
                let message = format!("invalid ipset name {}", quote(&name));
                let error = Diagnostic::new(entry.start(), message);
                self.diagnostics.add_error(error.with_help("start it with \"ipset:\""));
            }
            self.evaluate_ip_set(&name, &mut evaluation);
        }
    }

    /// Stores the set `name` in `self.names.ip_sets`, unless it is there already or is not defined.
    fn evaluate_ip_set(&mut self, name: &str, evaluation: &mut Evaluation<'_, '_>) {
        let entry = evaluation.entries.get(name).filter(|_| !self.names.ip_sets.contains_key(name));
        let Some(&entry) = entry else { return };
        evaluation.stack.push(name.into());
        let mut addresses = RangeInclusiveSet::new();
        self.read_each(Some(&entry.value), |resolver, operation| {
            let string = read_string(operation)?;
            let (prefix, target) = split_operation(&string.value);
            let selectors = resolver.resolve_target(prefix, target, string, evaluation)?;
            let target = normalize_name(target);
            if target == INTERNET || resolver.names.internet_sets.contains(&*target) {
                match prefix {
                    "remove " => resolver.check_internet_removal(&addresses, string.start()),
                    _ => _ = resolver.edit_names().internet_sets.insert(name.into()),
                }
            }
            for selector in selectors {
                let Selector::Network(network) = selector else { continue };
                let range = network.network().to_bits()..=network.broadcast().to_bits();
                match prefix {
                    "remove " => addresses.remove(range),
                    _ => addresses.insert(range),
                }
            }
            Ok(())
        });
        evaluation.stack.pop();
        let mut selectors = Selectors::new();
        let result = addresses.into_iter().try_for_each(|range| {
            let networks = Ipv4Subnets::new((*range.start()).into(), (*range.end()).into(), 0);
            selectors.extend(networks.map(Selector::Network));
            self.count_selectors(networks.count(), entry.start())
        });
        self.diagnostics.record(result);
        self.edit_names().ip_sets.insert(name.into(), selectors);
    }

    /// Tailscale would remove the public addresses. Doing that too would let a renumber between a
    /// public and a private range change which nodes the set selects (R10).
    fn check_internet_removal(&mut self, addresses: &RangeInclusiveSet<u32>, offset: usize) {
        let is_private = |range: &&RangeInclusive<u32>| {
            let ends = [*range.start(), *range.end()].map(Ipv4Addr::from_bits);
            PRIVATE_NETWORKS.iter().any(|network| ends.iter().all(|end| network.contains(end)))
        };
        if let Some(range) = addresses.iter().find(|range| !is_private(range)) {
            let message = format!(
                "removing {INTERNET} is not supported in a set with public addresses, such as \
                 this one with {}-{}",
                Ipv4Addr::from_bits(*range.start()),
                Ipv4Addr::from_bits(*range.end())
            );
            let help = "add only the addresses that the set should keep";
            self.diagnostics.add_widening(Diagnostic::new(offset, message).with_help(help));
        }
    }

    fn resolve_target(
        &mut self,
        prefix: &'static str,
        target: &str,
        string: &StringLit<'_>,
        evaluation: &mut Evaluation<'_, '_>,
    ) -> Result<Selectors> {
        let (name, offset) = (normalize_name(target), string.start());
        let selectors = if name.starts_with("ipset:") {
            if evaluation.stack.iter().any(|open| **open == *name) {
                return Err(Diagnostic::new(offset, format!("{} includes itself", quote(&name))));
            }
            if evaluation.stack.len() == MAX_NESTING_DEPTH {
                let message = format!("ipsets are nested over {MAX_NESTING_DEPTH} deep");
                return Err(Diagnostic::new(offset, message).into_fatal());
            }
            self.evaluate_ip_set(&name, evaluation);
            get_definition(&name, "ipsets", &evaluation.entries, offset)?;
            self.names.ip_sets[&*name].clone()
        } else if name == INTERNET {
            self.resolve_autogroup(&name, offset)?
        } else if is_address_like(&name) {
            self.resolve_addresses(prefix, target, "", string)?
        } else if let Some(host) = name.strip_prefix("host:") {
            get_definition(host, "hosts", &self.names.hosts, offset)?.clone()
        } else {
            let message = format!("invalid ipset entry {}", quote(&string.value));
            return Err(Diagnostic::new(offset, message).with_help(
                "write add or remove, then an address, a CIDR, a range, host:NAME or ipset:NAME",
            ));
        };
        self.count_selectors(selectors.len(), offset)?;
        Ok(selectors)
    }
}

/// Returns the operation of an entry as a literal's prefix, and its target.
fn split_operation(entry: &str) -> (&'static str, &str) {
    match entry.trim().split_once(char::is_whitespace) {
        Some((verb, target)) if verb.eq_ignore_ascii_case("add") => ("add ", target),
        Some((verb, target)) if verb.eq_ignore_ascii_case("remove") => ("remove ", target),
        _ => ("", entry),
    }
}
