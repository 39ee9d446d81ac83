//! Decides whether the change that skips queued ones undoes their edits (R9).

use std::collections::BTreeSet;

use ceview_model::{NodeId, Rule, RuleDelta, Selector, Subject, subtract_services};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use super::build_overlap_test;
use crate::access::select_nodes;
use crate::membership::Members;
use crate::parts::contains_selector;
use crate::policy_store::QueuedRuleChange;
use crate::{Behavior, Mesh};

/// One start compares this many pairs of rules, and evaluates this many selectors (R23). A change that it
/// cannot judge within them counts as undone.
const MAX_COMPARISON_COUNT: usize = 100_000;
const MAX_SELECTOR_COUNT: usize = 64;

struct OverlapSearch<'a> {
    members: &'a Members,
    /// The nodes that the skipping change retags, as it leaves them.
    retagged: Vec<(NodeId, Subject<'a>)>,
    nodes_by_selector: HashMap<&'a Selector, RoaringBitmap>,
    comparison_count: usize,
}

impl<'a> OverlapSearch<'a> {
    fn may_share_node(&mut self, first: &'a Selector, second: &'a Selector) -> bool {
        if contains_selector(first, second) || contains_selector(second, first) {
            return true;
        }
        for selector in [first, second] {
            if !self.nodes_by_selector.contains_key(selector) {
                if self.nodes_by_selector.len() == MAX_SELECTOR_COUNT {
                    return true;
                }
                let mut nodes = select_nodes(selector, self.members);
                let retagged = self.retagged.iter().filter(|it| selector.matches(it.1));
                nodes.extend(retagged.map(|(node_id, _)| node_id.0));
                self.nodes_by_selector.insert(selector, nodes);
            }
        }
        !self.nodes_by_selector[first].is_disjoint(&self.nodes_by_selector[second])
    }

    /// Returns whether one of the `later` rules may allow a flow that `delta` removes.
    fn may_reopen(&mut self, delta: &'a RuleDelta, later: &BTreeSet<&'a Rule>) -> bool {
        delta.removed.iter().any(|removed| {
            let start =
                delta.added.partition_point(|it| it.get_relation() < removed.get_relation());
            let kept = delta.added[start..].iter().take_while(|it| it.has_same_relation(removed));
            let lost =
                subtract_services(vec![removed.service], kept.map(|it| it.service).collect());
            let is_lost = build_overlap_test(lost.into_iter());
            later.iter().any(|rule| {
                self.comparison_count += 1;
                self.comparison_count > MAX_COMPARISON_COUNT
                    || is_lost(&rule.service)
                        && self.may_share_node(&removed.source, &rule.source)
                        && self.may_share_node(&removed.destination, &rule.destination)
            })
        })
    }
}

impl Mesh {
    /// Returns for each of `started`, which have just left the selected part's queue, whether the rules in
    /// force lack a rule that it adds, or allow a flow that it removes.
    pub(super) fn list_undone_changes(&self, started: &[QueuedRuleChange]) -> Vec<bool> {
        let rules = &self.policies.current().rules;
        let compares_flows = self.common.version.supports(Behavior::ReopenedSkips);
        let members = &self.common.members;
        let retags = started.last().map_or(&[][..], |it| &it.retags);
        let retagged = Vec::from_iter(retags.iter().map(|(node_id, identity)| {
            (*node_id, Subject { identity, ..members[*node_id].record.as_subject() })
        }));
        // A retag can bring a node under a rule that no queued change has added.
        let mut later = BTreeSet::new();
        if let Some(is_reselected) = self.build_retag_test(retags).filter(|_| compares_flows) {
            let lengths = rules.prefix_lengths();
            let selectors = retagged.iter().flat_map(|it| it.1.list_selectors(lengths));
            let selectors = foldhash::HashSet::from_iter(selectors.chain([Selector::SameUser]));
            later.extend(rules.as_slice().iter().filter(|rule| {
                is_reselected(rule)
                    && (selectors.contains(&rule.source) || selectors.contains(&rule.destination))
            }));
        }
        let mut search = OverlapSearch {
            members,
            retagged,
            nodes_by_selector: HashMap::default(),
            comparison_count: 0,
        };
        let mut flags = Vec::new();
        for queued in started.iter().rev() {
            let delta = queued.rules.as_deref().filter(|_| compares_flows);
            flags.push(
                queued.is_undone_by(rules) || delta.is_some_and(|it| search.may_reopen(it, &later)),
            );
            let added = delta.iter().flat_map(|delta| &delta.added);
            later.extend(added.filter(|rule| rules.as_slice().binary_search(rule).is_ok()));
        }
        flags.reverse();
        flags
    }
}
