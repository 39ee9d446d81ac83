//! The rules that the nodes hold, now and after the changes of one part.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, Rule, RuleDelta, RuleSet, Selector, Subject};
use foldhash::HashSet;

use crate::parts::{PartSet, RuleUnion};
use crate::policy_store::{PolicyStore, QueuedRuleChange};
use crate::rule_change::RuleChange;
use crate::{Behavior, Gate, Mesh, PartName};

impl Mesh {
    /// Returns the union of the rules in force of all parts, with both versions of a staged one (R38).
    pub fn get_rules_in_force(&self) -> &Arc<RuleSet> {
        self.parts.union.as_ref().map_or(&self.policies.current().rules, |union| union.rules())
    }

    /// Returns the rules that the node `node_id` holds.
    pub(in crate::mesh) fn select_rules(&self, node_id: NodeId, subject: Subject<'_>) -> RuleSet {
        let Some(union) = &self.parts.union else { return self.policies.select_rules(subject) };
        let mut rules = union.select_rules(subject);
        if !self.stages.is_empty() {
            rules.apply_delta(&self.stages.compute_restriction(node_id, subject, union));
        }
        rules
    }

    /// Returns the union with the old version of the selected part, and without the rules that only one
    /// version of another part has.
    fn build_unstaged_union(&self) -> Option<Cow<'_, RuleUnion>> {
        let mut union = Cow::Borrowed(self.parts.union.as_ref()?);
        for (part, stage) in self.stages.iter() {
            let is_selected = part == self.get_selected_part();
            let old = if is_selected { &[] } else { stage.get_rules_of(false) };
            let removed = [old, stage.get_rules_of(true)].concat();
            union.to_mut().apply_part_delta(&RuleDelta { removed, added: Vec::new() });
        }
        Some(union)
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
        let Some(mut union) = self.build_unstaged_union().map(Cow::into_owned) else {
            return rules.clone();
        };
        union.apply_part_delta(&self.policies.current().rules.diff(rules));
        union.rules().clone()
    }

    /// Returns `delta` of the selected part, without the removal of rules that another part has in each of
    /// its saved versions.
    pub(in crate::mesh) fn to_union_delta(&self, delta: &Arc<RuleDelta>) -> Arc<RuleDelta> {
        if self.parts.by_name.is_empty() || delta.removed.is_empty() {
            return delta.clone();
        }
        let is_removed = |rule: &Rule| delta.removed.binary_search(rule).is_ok();
        let states = self.list_queue_states(&[self.get_selected_part()], &is_removed, &|_| false);
        let is_lost = |rule: &&Rule| states.common_rules.as_slice().binary_search(rule).is_err();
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

    /// Lists the started changes that retag a node of `retags`, and that a part other than `main` can hold.
    /// The later changes of `main` do not wait for those by themselves.
    pub(in crate::mesh) fn list_open_retags(
        &self,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> Vec<&RuleChange> {
        if retags.is_empty() || !self.common.version.supports(Behavior::RepeatedRetags) {
            return Vec::new();
        }
        let open = self.rule_changes.iter().filter(|change| change.parts.len() > 1);
        let mut open = BTreeMap::from_iter(open.map(|change| (change.id, change)));
        let Some(&oldest_id) = open.keys().next() else { return Vec::new() };
        let main = self.get_main_store();
        let nodes = HashSet::from_iter(retags.iter().map(|it| main.get_first_node_id(it.0)));
        // A change that the history has forgotten may have retagged any node.
        for version in main.iter_versions().map(|entry| entry.version) {
            if open.contains_key(&version.id)
                && !version.retags.iter().any(|it| nodes.contains(&it.first_node_id))
            {
                open.remove(&version.id);
            }
            if version.id == oldest_id {
                break;
            }
        }
        open.into_values().collect()
    }

    /// Selects the `identities` whose nodes have an earlier retag that is not complete, and for which a later
    /// change of `main` waits only if it repeats that retag.
    pub fn select_unsettled_identities(
        &self,
        identities: Vec<(NodeId, Arc<Identity>)>,
    ) -> Vec<Identity> {
        if identities.is_empty() || !self.common.version.supports(Behavior::RepeatedRetags) {
            return Vec::new();
        }
        let main = self.get_main_store();
        let mut open_ids =
            HashSet::from_iter(self.list_open_retags(&identities).iter().map(|it| it.id));
        let mut started_nodes = HashSet::default();
        for version in main.iter_versions().map(|entry| entry.version) {
            if open_ids.is_empty() {
                break;
            }
            if open_ids.remove(&version.id) {
                started_nodes.extend(version.retags.iter().map(|it| it.first_node_id));
            }
        }
        let queued = self.list_queued_identities();
        let withdrawals = &self.common.access.withdrawals;
        // A change that the history has forgotten may have retagged any node.
        let is_unsettled = |node_id: NodeId| {
            !open_ids.is_empty()
                || started_nodes.contains(&main.get_first_node_id(node_id))
                || queued.contains_key(&node_id)
                || withdrawals.iter().any(|it| it.holds_retag_of(node_id))
        };
        let unsettled = identities.into_iter().filter(|it| is_unsettled(it.0));
        unsettled.map(|(_, identity)| Arc::unwrap_or_clone(identity)).collect()
    }

    /// Iterates over the parts, other than `main`, of which a rule in force selects a node either
    /// before or after `retags`, but not both, or compares the site of a node that they move.
    pub(in crate::mesh) fn list_retagged_parts(
        &self,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> impl Iterator<Item = &PartName> {
        let test = self.parts.union.as_ref().and_then(|_| self.build_retag_test(retags));
        let is_skipped = Gate::RetaggedParts.is_open(test.is_none());
        let is_retagged = move |store: &&PolicyStore| {
            let staged = self.stages.get(store.part()).map_or(&[][..], |it| it.get_rules_of(true));
            let mut rules = store.current().rules.as_slice().iter().chain(staged);
            !store.part().is_main() && test.as_ref().is_some_and(|test| rules.any(test))
        };
        self.iter_stores()
            .take_while(move |_| !is_skipped)
            .filter(is_retagged)
            .map(PolicyStore::part)
    }

    /// Returns a function that says whether `retags` change which pairs a rule selects, or `None` if they
    /// change that for no rule.
    pub(in crate::mesh) fn build_retag_test(
        &self,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> Option<impl Fn(&Rule) -> bool + use<>> {
        let (mut selectors, mut moved_selectors) = (HashSet::default(), HashSet::default());
        let prefix_lengths = self.get_rules_in_force().prefix_lengths();
        for (node_id, identity) in retags {
            let previous = self.common.members[*node_id].record.as_subject();
            let [before, after] =
                [previous, Subject { identity, ..previous }].map(|it| it.list_selectors(0));
            selectors.extend(before.iter().filter(|it| !after.contains(it)).cloned());
            selectors.extend(after.iter().filter(|it| !before.contains(it)).cloned());
            if previous.identity.effective_user() != identity.effective_user() {
                selectors.insert(Selector::SameUser);
            }
            if !Gate::MovedParts.is_open(previous.identity.site == identity.site) {
                moved_selectors.extend(previous.list_selectors(prefix_lengths));
            }
        }
        (!selectors.is_empty()).then_some(move |rule: &Rule| {
            [&rule.source, &rule.destination].into_iter().any(|end| {
                selectors.contains(end) || rule.is_same_site && moved_selectors.contains(end)
            })
        })
    }
}
