//! The union of the rules in force of all parts, which is what the nodes hold.

use std::sync::{Arc, OnceLock};

use ceview_model::{Rule, RuleDelta, RuleSet, Subject};
use serde::{Deserialize, Serialize};

use crate::policy_store::HolderIndex;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RuleUnion {
    rules: Arc<RuleSet>,
    /// For each rule that several parts have, their number less one.
    duplicate_counts: imbl::OrdMap<Rule, u32>,
    /// The first view that needs it builds it, outside `apply`.
    #[serde(skip)]
    holder_index: Arc<OnceLock<HolderIndex>>,
}

impl PartialEq for RuleUnion {
    fn eq(&self, other: &Self) -> bool {
        self.rules == other.rules && self.duplicate_counts == other.duplicate_counts
    }
}

impl RuleUnion {
    pub fn new<'a>(rule_sets: impl Iterator<Item = &'a [Rule]>) -> Self {
        let mut rules = Vec::from_iter(rule_sets.flatten().cloned());
        rules.sort();
        let duplicates = rules.chunk_by(Rule::eq).filter(|equal| equal.len() > 1);
        let duplicate_counts = duplicates.map(|it| (it[0].clone(), it.len() as u32 - 1)).collect();
        Self { rules: Arc::new(rules.into()), duplicate_counts, holder_index: Arc::default() }
    }

    pub fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    /// Returns the rules that involve `subject`.
    pub fn select_rules(&self, subject: Subject<'_>) -> RuleSet {
        let index = self.holder_index.get_or_init(|| HolderIndex::new(&self.rules));
        index.select_rules(&self.rules, subject)
    }

    /// Counts the parts that have `rule` in force.
    pub fn count_owners(&self, rule: &Rule) -> u32 {
        u32::from(self.rules.as_slice().binary_search(rule).is_ok())
            + self.duplicate_counts.get(rule).unwrap_or(&0)
    }

    /// Applies the exact difference between two versions of one part, and returns that of the union.
    pub fn apply_part_delta(&mut self, part_delta: &RuleDelta) -> RuleDelta {
        let mut delta = RuleDelta::default();
        for rule in &part_delta.removed {
            match self.count_owners(rule) {
                ..=1 => delta.removed.push(rule.clone()),
                2 => _ = self.duplicate_counts.remove(rule),
                count => _ = self.duplicate_counts.insert(rule.clone(), count - 2),
            }
        }
        for rule in &part_delta.added {
            match self.count_owners(rule) {
                0 => delta.added.push(rule.clone()),
                count => _ = self.duplicate_counts.insert(rule.clone(), count),
            }
        }
        if !delta.is_empty() {
            Arc::make_mut(&mut self.rules).apply_delta(&delta);
            self.holder_index = Arc::default();
        }
        delta
    }
}
