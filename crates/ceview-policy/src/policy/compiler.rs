//! Compiles and tests successive versions of one policy, at the cost of their differences
//! (`journal/incremental-compile.md`).

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ceview_model::RuleDelta;
use ipnet::Ipv4Net;

use super::Policy;
use crate::node_classes::{NodeClasses, NodeTable};
use crate::{PolicyErrors, TestedNodes};

/// A cache that changes no result, so the copies of a state can share it, whatever their age. It
/// decides only that a policy is valid: every error comes from the full computation.
#[derive(Default)]
pub struct Compiler(Mutex<Cache>);

#[derive(Default)]
struct Cache {
    parsed: Option<Arc<Policy>>,
    /// The policy of which `parsed` is an edit, and the difference between their rules.
    origin: Option<(Arc<Policy>, Arc<RuleDelta>)>,
    classes: Option<Arc<NodeClasses>>,
    /// The last policy that was valid for these classes.
    checked: Option<(Arc<Policy>, Arc<NodeClasses>)>,
    full_parse_count: u64,
    full_check_count: u64,
    classification_count: u64,
}

impl fmt::Debug for Compiler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Compiler").finish_non_exhaustive()
    }
}

impl Compiler {
    fn lock_cache(&self) -> MutexGuard<'_, Cache> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns how often the cache did not help [`Self::parse`], and [`Self::check_nodes`].
    pub fn count_misses(&self) -> (u64, u64) {
        let cache = self.lock_cache();
        (cache.full_parse_count, cache.full_check_count)
    }

    /// Returns how often [`Self::check_nodes`] has grouped all nodes into classes.
    pub fn count_classifications(&self) -> u64 {
        self.lock_cache().classification_count
    }

    /// Returns the result of [`Policy::parse`].
    pub fn parse(&self, text: &Arc<str>) -> Result<Arc<Policy>, PolicyErrors> {
        let previous = self.lock_cache().parsed.clone();
        if let Some(previous) = previous.as_ref().filter(|it| it.text == *text) {
            return Ok(previous.clone());
        }
        let (policy, origin) = match previous.and_then(|it| Some((it.reparse(text)?, it))) {
            Some(((policy, delta), previous)) => (policy, Some((previous, Arc::new(delta)))),
            None => {
                self.lock_cache().full_parse_count += 1;
                (Policy::parse(text)?, None)
            }
        };
        let (policy, mut cache) = (Arc::new(policy), self.lock_cache());
        (cache.parsed, cache.origin) = (Some(policy.clone()), origin);
        Ok(policy)
    }

    /// Returns the result of [`Policy::check_nodes`], except that fewer tests exceed the work limit.
    pub fn check_nodes(
        &self,
        policy: &Arc<Policy>,
        nodes: &impl NodeTable,
        range: Option<Ipv4Net>,
    ) -> Result<(), PolicyErrors> {
        if !policy.needs_subjects() || range.is_some_and(|it| self.is_valid(policy, nodes, it)) {
            return Ok(());
        }
        self.lock_cache().full_check_count += 1;
        let subjects = Vec::from_iter(nodes.iter_subjects().map(|(_, subject)| subject));
        policy.check_nodes(TestedNodes::new(&subjects, range)).map(drop)
    }

    fn is_valid(&self, policy: &Arc<Policy>, nodes: &impl NodeTable, range: Ipv4Net) -> bool {
        let classes = self.lock_cache().classes.clone();
        let classes = classes.and_then(|it| match it.describes(nodes, range) {
            true => Some(it),
            false => it.update_addresses(nodes, range).map(Arc::new),
        });
        let classes = classes.unwrap_or_else(|| {
            self.lock_cache().classification_count += 1;
            Arc::new(NodeClasses::new(nodes, range))
        });
        let (checked, delta) = {
            let mut cache = self.lock_cache();
            cache.classes = Some(classes.clone());
            let checked = cache.checked.clone().filter(|it| Arc::ptr_eq(&it.1, &classes));
            let is_same = |it: Option<&Arc<_>>, other| it.is_some_and(|it| Arc::ptr_eq(it, other));
            let checked = checked.map(|(policy, _)| policy);
            let delta = cache.origin.as_ref().filter(|(origin, _)| {
                is_same(cache.parsed.as_ref(), policy) && is_same(checked.as_ref(), origin)
            });
            let delta = delta.map(|(_, delta)| delta.clone());
            (checked, delta)
        };

        let known = checked.as_ref().map_or(&[][..], |it| &it.document.references.node_names);
        let names = &policy.document.references.node_names;
        let mut names = trim_common_items(names, known, |first, second| first.0 == second.0).iter();
        if !names.all(|(name, _)| nodes.find_node(name).is_some()) {
            return false;
        }
        let mut assertions = Vec::from_iter(&policy.document.assertions);
        if let Some(checked) = checked {
            let delta = delta.unwrap_or_else(|| Arc::new(checked.rules.diff(&policy.rules)));
            let passed = checked.document.assertions.iter().map(|it| it.get_claim());
            let passed = foldhash::HashSet::from_iter(passed);
            classes.retain_affected(&mut assertions, &delta, nodes, |it| {
                !passed.contains(&it.get_claim())
            });
        }
        let is_valid = classes.are_true(&assertions, &policy.rules, nodes);
        if is_valid {
            self.lock_cache().checked = Some((policy.clone(), classes));
        }
        is_valid
    }
}

/// Returns `items` without the prefix and the suffix that `others` have too.
fn trim_common_items<'a, T>(items: &'a [T], others: &[T], is_equal: fn(&T, &T) -> bool) -> &'a [T] {
    let is_match = |(first, second): &(&T, &T)| is_equal(first, second);
    let items = &items[items.iter().zip(others).take_while(is_match).count()..];
    &items[..items.len() - items.iter().rev().zip(others.iter().rev()).take_while(is_match).count()]
}
