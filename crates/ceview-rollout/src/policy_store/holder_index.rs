//! Finds the rules of one node without reading those of every site.

use ceview_model::{RuleSet, Selector, Subject};
use foldhash::HashMap;

use crate::rule_change::list_holders;

#[derive(Debug, Default, PartialEq)]
pub(crate) struct HolderIndex {
    /// The indexes of the rules that the nodes of each selector hold.
    by_selector: HashMap<Selector, Vec<u32>>,
    prefix_lengths: u64,
}

impl HolderIndex {
    pub fn new(rules: &RuleSet) -> Self {
        let mut index = Self::default();
        for (rule, rule_index) in rules.as_slice().iter().zip(0..) {
            for holder in list_holders(rule) {
                index.prefix_lengths |= holder.prefix_length_bit();
                index.by_selector.entry(holder.clone()).or_default().push(rule_index);
            }
        }
        index
    }

    /// Returns those of the indexed `rules` that involve `subject`.
    pub fn select_rules(&self, rules: &RuleSet, subject: Subject<'_>) -> RuleSet {
        let selectors = subject.list_selectors(self.prefix_lengths);
        let lists = selectors.iter().filter_map(|selector| self.by_selector.get(selector));
        let mut indexes = Vec::from_iter(lists.flatten().copied());
        indexes.sort();
        indexes.dedup();
        let selected = indexes.into_iter().map(|index| &rules.as_slice()[index as usize]);
        debug_assert!(
            selected.clone().eq(rules.as_slice().iter().filter(|it| it.involves(subject)))
        );
        selected.cloned().collect()
    }
}
