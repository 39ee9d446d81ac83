//! The rules that the nodes hold, now and after the changes of one part.

use std::sync::Arc;

use ceview_model::{Identity, NodeId, Rule, RuleDelta, RuleSet, Selector, Subject};
use foldhash::HashSet;

use crate::parts::PartSet;
use crate::policy_store::{PolicyStore, QueuedRuleChange};
use crate::{Gate, Mesh, PartName};

impl Mesh {
    /// Returns the union of the rules in force of all parts.
    pub fn get_rules_in_force(&self) -> &Arc<RuleSet> {
        self.parts.union.as_ref().map_or(&self.policies.current().rules, |union| union.rules())
    }

    /// Returns the rules in force that involve `subject`.
    pub(in crate::mesh) fn select_rules(&self, subject: Subject<'_>) -> RuleSet {
        match &self.parts.union {
            Some(union) => union.select_rules(subject),
            None => self.policies.select_rules(subject),
        }
    }

    /// Iterates over the rules that are in force or that a queued change adds, in any part.
    pub fn iter_saved_rules(&self) -> impl Iterator<Item = &Rule> {
        self.iter_stores().flat_map(PolicyStore::iter_saved_rules)
    }

    /// Returns the rules of all parts once the queue of the selected one has started.
    pub fn build_saved_rules(&self) -> Arc<RuleSet> {
        self.build_union_with(&self.get_saved_policy().1.rules)
    }

    /// Returns `rules`, which are a version of the selected part, with those in force of the others.
    pub fn build_union_with(&self, rules: &Arc<RuleSet>) -> Arc<RuleSet> {
        let Some(union) = &self.parts.union else { return rules.clone() };
        let mut union = union.clone();
        union.apply_part_delta(&self.policies.current().rules.diff(rules));
        union.rules().clone()
    }

    /// Returns `delta` of the selected part, without the removal of rules that another part has in force.
    pub(in crate::mesh) fn to_union_delta(&self, delta: &Arc<RuleDelta>) -> Arc<RuleDelta> {
        let Some(union) = &self.parts.union else { return delta.clone() };
        let current = self.policies.current().rules.as_slice();
        let is_lost = |rule: &&Rule| {
            union.count_owners(rule) == u32::from(current.binary_search(rule).is_ok())
        };
        let removed = delta.removed.iter().filter(is_lost).cloned().collect();
        Arc::new(RuleDelta { removed, added: delta.added.clone() })
    }

    /// Returns the parts whose verdicts `queued` of the part `name` changes if it starts now (R9).
    pub(in crate::mesh) fn list_parts_of(
        &self,
        name: &PartName,
        queued: &QueuedRuleChange,
    ) -> PartSet {
        self.list_retagged_parts(&queued.retags).chain([name]).cloned().collect()
    }

    /// Iterates over the parts, other than `main`, of which a rule in force selects a node either
    /// before or after `retags`, but not both.
    pub(in crate::mesh) fn list_retagged_parts(
        &self,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> impl Iterator<Item = &PartName> {
        let mut selectors = HashSet::default();
        for (node_id, identity) in retags.iter().take_while(|_| self.parts.union.is_some()) {
            let previous = self.common.members[*node_id].record.as_subject();
            let [before, after] =
                [previous, Subject { identity, ..previous }].map(|it| it.list_selectors(0));
            selectors.extend(before.iter().filter(|it| !after.contains(it)).cloned());
            selectors.extend(after.iter().filter(|it| !before.contains(it)).cloned());
            if previous.identity.effective_user() != identity.effective_user() {
                selectors.insert(Selector::SameUser);
            }
        }
        let is_skipped = Gate::RetaggedParts.is_open(selectors.is_empty());
        let is_retagged = move |store: &&PolicyStore| {
            let mut rules = store.current().rules.as_slice().iter();
            !store.part().is_main()
                && rules
                    .any(|it| selectors.contains(&it.source) || selectors.contains(&it.destination))
        };
        self.iter_stores()
            .take_while(move |_| !is_skipped)
            .filter(is_retagged)
            .map(PolicyStore::part)
    }
}
