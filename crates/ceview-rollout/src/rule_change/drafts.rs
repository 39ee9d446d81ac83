//! Drafts the edits of rules and tags that each node receives (R3, R7).

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, Operation, Rule, RuleDelta, RuleSet, Subject};

use crate::classes::{Classifier, RuleIndex};
use crate::common::Common;
use crate::generations::Draft;
use crate::membership::Membership;

/// Drafts those of `retags` that change a node, and returns the new identity of each such node.
pub(super) fn draft_retags<'a>(
    draft: &mut Draft,
    retags: &'a [(NodeId, Arc<Identity>)],
    common: &Common,
) -> BTreeMap<NodeId, &'a Identity> {
    let mut identities = BTreeMap::new();
    for &(node_id, ref identity) in retags {
        let node = &common.members[node_id];
        let current = identities.get(&node_id).copied().unwrap_or(&*node.record.identity);
        if node.membership == Membership::Removed || *current == **identity {
            continue;
        }
        identities.insert(node_id, &**identity);
        draft.edit_record(&common.peerings, Operation::SetIdentity(node_id, identity.clone()));
        // A peer that has not applied its drop still sees the old tags. Repeating the drop puts it
        // in the audience, so that `enforced` waits for it.
        for (&peer, _) in common.peerings.get(node_id).iter().filter(|(_, it)| it.is_dropped) {
            draft.send(peer, Operation::RemovePeer(node_id));
        }
    }
    identities
}

/// Sends each class of nodes the part of `delta` that involves it.
pub(super) fn draft_rule_edits(
    draft: &mut Draft,
    delta: &RuleDelta,
    common: &Common,
    is_retagged: impl Fn(NodeId) -> bool,
) {
    let mut classifier = Classifier::new(delta.removed.iter().chain(&delta.added));
    let mut members: Vec<Vec<NodeId>> = Vec::new();
    let nodes = common.members.iter().filter(|node| node.is_active() && !is_retagged(node.id()));
    let (node_ids, subjects): (Vec<_>, Vec<_>) =
        nodes.map(|node| (node.id(), node.record.as_subject())).unzip();
    for (node_id, class) in node_ids.into_iter().zip(classifier.classify_all(&subjects)) {
        members.resize_with(members.len().max(class as usize + 1), Vec::new);
        members[class as usize].push(node_id);
    }
    let (removed, added) = (RuleIndex::new(&delta.removed), RuleIndex::new(&delta.added));
    for (class, node_ids) in (0..).zip(members) {
        let delta = RuleDelta {
            removed: removed.list_rules(classifier.iter_selectors(class)),
            added: added.list_rules(classifier.iter_selectors(class)),
        };
        if !delta.is_empty() {
            draft.send_shared(node_ids, Operation::EditRules(Arc::new(delta)));
        }
    }
}

/// Sends new rules to nodes whose own attributes changed along with the policy.
/// `subjects` has each such node as `previous_rules` saw it, and as `rules` see it.
pub(crate) fn draft_reclassified_rules<'a>(
    draft: &mut Draft,
    previous_rules: &RuleSet,
    rules: &RuleSet,
    subjects: impl Iterator<Item = (NodeId, Subject<'a>, Subject<'a>)>,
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
        if !delta.is_empty() {
            draft.send_shared(node_ids, Operation::EditRules(Arc::new(delta)));
        }
    }
}

/// Returns whether `delta` relates or separates a pair of groups, rather than editing services.
pub(super) fn changes_relations(delta: &RuleDelta, previous: &RuleSet, current: &RuleSet) -> bool {
    let is_new_to = |rules: &RuleSet, rule: &Rule| {
        let groups = (&rule.source, &rule.destination);
        rules.as_slice().binary_search_by(|it| (&it.source, &it.destination).cmp(&groups)).is_err()
    };
    delta.added.iter().any(|rule| is_new_to(previous, rule))
        || delta.removed.iter().any(|rule| is_new_to(current, rule))
}
