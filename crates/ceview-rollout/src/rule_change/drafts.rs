//! Drafts the edits of rules and tags that each node receives (R3, R7).

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, Operation, Rule, RuleDelta, RuleSet, Selector, Subject};
use roaring::RoaringBitmap;

use super::rule_edits::{self, draft_reclassified_rules};
use crate::classes::{Classifier, group_nodes};
use crate::common::Common;
use crate::generations::Draft;
use crate::membership::{Members, Membership};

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
        // The hash omits added fields.
        if current.site != identity.site {
            draft.add_to_hash(&identity.site);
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

/// Sends each active node, unless it is in `retagged`, the part of `delta` that involves it.
pub(super) fn draft_rule_edits(
    draft: &mut Draft,
    delta: &RuleDelta,
    common: &Common,
    retagged: impl Iterator<Item = NodeId>,
) {
    if delta.is_empty() {
        return;
    }
    let nodes = common.members.active() - RoaringBitmap::from_iter(retagged.map(|id| id.0));
    rule_edits::draft_rule_edits(draft, delta, nodes, &common.members);
}

/// Like [`draft_reclassified_rules`], for the record edits of `draft`, which change only addresses.
pub(crate) fn draft_readdressed_rules(
    draft: &mut Draft,
    rule_sets: [&RuleSet; 2],
    members: &Members,
) {
    // Few rules name addresses, and fewer selectors make each node cheaper to classify.
    let is_affected = |rule: &&Rule| {
        let mut selectors = [&rule.source, &rule.destination].into_iter();
        selectors.any(|it| matches!(it, Selector::Network(_)))
    };
    let [previous, rules] =
        rule_sets.map(|it| RuleSet::from_iter(it.as_slice().iter().filter(is_affected).cloned()));
    let delta = rule_sets[0].diff(rule_sets[1]);
    let affected = if delta == previous.diff(&rules) { [&previous, &rules] } else { rule_sets };
    let mut new_addresses = vec![None; members.get_next_id().0 as usize];
    let mut partition = Classifier::new(affected.iter().flat_map(|rules| rules.as_slice()))
        .partition_nodes(members);
    for operation in draft.iter_record_edits() {
        if let Operation::SetAddresses(node_id, addresses) = operation {
            new_addresses[node_id.0 as usize] = Some(addresses.target());
        }
    }
    let edited = (0..).map(NodeId).zip(&new_addresses);
    partition.split_by_addresses(edited.filter_map(|(node_id, &it)| Some((node_id, it?))));
    let mut indexes = 0..;
    let get_index = partition.memoize(|_| indexes.next().expect("the range is unbounded"));
    let groups = group_nodes(members.iter_ids(), get_index).into_iter().map(|node_ids| {
        let previous = members[node_ids[0]].record.as_subject();
        let address = new_addresses[node_ids[0].0 as usize].unwrap_or(previous.address);
        (node_ids, previous, Subject { address, ..previous })
    });
    draft_reclassified_rules(draft, affected, &delta, groups);
}

/// Returns whether `delta` relates or separates a pair of groups, rather than editing services.
pub(super) fn changes_relations(delta: &RuleDelta, previous: &RuleSet, current: &RuleSet) -> bool {
    let is_new_to = |rules: &RuleSet, rule: &Rule| {
        rules.as_slice().binary_search_by_key(&rule.get_relation(), Rule::get_relation).is_err()
    };
    delta.added.iter().any(|rule| is_new_to(previous, rule))
        || delta.removed.iter().any(|rule| is_new_to(current, rule))
}
