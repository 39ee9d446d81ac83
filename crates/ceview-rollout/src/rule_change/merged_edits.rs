//! How version 2 drafts rule edits: one merged list for each class of nodes. The history hash
//! covers those lists. The next release can delete this module.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{NodeId, Operation, Rule, RuleDelta, RuleSet, Selector};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use super::rule_edits::Reclassified;
use crate::classes::Classifier;
use crate::generations::Draft;
use crate::membership::Members;

pub(super) fn draft_rule_edits(
    draft: &mut Draft,
    delta: &RuleDelta,
    nodes: RoaringBitmap,
    members: &Members,
) {
    let mut classifier = Classifier::new(delta.removed.iter().chain(&delta.added));
    let members = classifier.group_by_class(nodes, members);
    let (removed, added) = (RuleIndex::new(&delta.removed), RuleIndex::new(&delta.added));
    for (class, node_ids) in (0..).zip(members) {
        let [removed, added] =
            [&removed, &added].map(|it| it.list_rules(classifier.iter_selectors(class)));
        send_edit(draft, node_ids, RuleDelta { removed, added });
    }
}

pub(super) fn draft_reclassified_rules<'a>(
    draft: &mut Draft,
    [previous_rules, rules]: [&RuleSet; 2],
    subjects: impl Iterator<Item = Reclassified<'a>>,
) {
    let (previous_rules, rules) = (previous_rules.as_slice(), rules.as_slice());
    let mut classifier = Classifier::new(previous_rules.iter().chain(rules));
    let mut members: BTreeMap<(u32, u32), Vec<NodeId>> = BTreeMap::new();
    for (node_id, previous, subject) in subjects {
        let classes = (classifier.classify(previous), classifier.classify(subject));
        members.entry(classes).or_default().push(node_id);
    }
    let (previous_index, index) = (RuleIndex::new(previous_rules), RuleIndex::new(rules));
    for ((previous_class, class), node_ids) in members {
        let previous =
            RuleSet::from(previous_index.list_rules(classifier.iter_selectors(previous_class)));
        let delta = previous.diff(&index.list_rules(classifier.iter_selectors(class)).into());
        send_edit(draft, node_ids, delta);
    }
}

fn send_edit(draft: &mut Draft, node_ids: Vec<NodeId>, delta: RuleDelta) {
    if !delta.is_empty() {
        draft.send_shared(node_ids, Operation::EditRules(Arc::new(delta)));
    }
}

/// Finds the rules that involve a class without scanning all of them.
struct RuleIndex<'a> {
    rules: &'a [Rule],
    by_selector: HashMap<&'a Selector, Vec<usize>>,
}

impl<'a> RuleIndex<'a> {
    fn new(rules: &'a [Rule]) -> Self {
        let mut by_selector: HashMap<_, Vec<_>> = HashMap::default();
        for (index, rule) in rules.iter().enumerate() {
            by_selector.entry(&rule.source).or_default().push(index);
            by_selector.entry(&rule.destination).or_default().push(index);
        }
        Self { rules, by_selector }
    }

    /// Returns the rules that name any of `selectors`, in their original order.
    fn list_rules(&self, selectors: impl Iterator<Item = &'a Selector>) -> Vec<Rule> {
        let lists = selectors.filter_map(|selector| self.by_selector.get(selector));
        let mut indexes: Vec<usize> = lists.flatten().copied().collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().map(|index| self.rules[index].clone()).collect()
    }
}
