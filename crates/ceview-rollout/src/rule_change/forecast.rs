//! Finds the offline pairs for which a rule change would wait, before it is saved (R9).

use std::sync::Arc;

use ceview_model::{Identity, NodeId, RuleSet, subtract_services};
use foldhash::HashMap;

use super::barriers::{list_offline_nodes, list_peered_pairs};
use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, RemovedServices};
use super::{RuleChange, RuleChanges, RuleQueue};
use crate::Behavior;
use crate::common::Common;
use crate::node_bits::NodeBits;
use crate::node_map::iter_ids;
use crate::parts::PartSet;

/// Rules, and the retags that apply with them.
pub(crate) type TaggedRules<'a> = (&'a RuleSet, &'a [(NodeId, Arc<Identity>)]);

/// Lists both directions of each peering between two offline nodes, and of each pair of an offline
/// node with an unfiltered machine. A node with a replaced instance counts as offline, because that
/// instance acknowledges nothing (R28). So does a cut-off node that has a lease.
pub(crate) fn list_offline_pairs(common: &Common) -> Vec<Pair> {
    let (members, mut offline) = (&common.members, list_offline_nodes(common));
    let candidates = members.active() & members.get_nodes_with_instances();
    let replaced =
        iter_ids(&candidates).filter(|&it| members[it].has_replaced_instance(common.now()));
    offline.extend(replaced.map(|node_id| node_id.0));
    let cut_off = members.iter_inactive().filter(|it| it.is_member() && it.is_leased(common.now()));
    offline.extend(cut_off.map(|node| node.id().0));
    let is_offline = NodeBits::from_iter(iter_ids(&offline));
    let mut pairs = list_peered_pairs(&offline, |peer| is_offline.contains(peer), common);
    let legacy = &common.legacy_peers;
    for holder in iter_ids(&offline).take_while(|_| !legacy.is_empty() || legacy.has_filters) {
        let peers = common.iter_unfiltered_peers(holder).filter(|&it| !is_offline.contains(it));
        pairs.extend(peers.flat_map(|peer| [[holder, peer], [peer, holder]]));
    }
    pairs
}

impl RuleChanges {
    /// Returns those of the offline `pairs` that can pass a flow which the first of `versions` allows
    /// and the second denies. The first is what `queue` leaves.
    pub fn select_losing_pairs(
        &self,
        pairs: Vec<Pair>,
        versions: [TaggedRules<'_>; 2],
        queue: &RuleQueue,
        current_rules: &RuleSet,
        common: &Common,
    ) -> Vec<Pair> {
        let mut lookups = versions.map(|(rules, retags)| ServiceLookup::new(rules, retags, common));
        let mut removed_by_classes = HashMap::default();
        let mut flows = Vec::from_iter(pairs.into_iter().map(|pair| {
            let classes = lookups.each_mut().map(|lookup| lookup.classify(pair));
            let removed = removed_by_classes.entry(classes).or_insert_with(|| {
                let [old, new] = lookups.each_mut().map(|it| it.list_services(pair).to_vec());
                RemovedServices {
                    services: subtract_services(old, new).into(),
                    is_complete: true,
                    parts: PartSet::default(),
                }
            });
            (pair, removed.clone())
        }));
        flows.retain(|(_, removed)| !removed.services.is_empty());
        let mut barriers = self.barriers.clone();
        // A queued change that adds a flow sets these barriers when it starts, so no pair receives it.
        if !flows.is_empty()
            && !queue.is_empty()
            && common.version.supports(Behavior::ExactRemovedFlows)
            && self.iter().all(RuleChange::is_searched)
        {
            barriers.insert_offline_pairs(current_rules, &self.silent_pairs, common, &mut ());
        }
        flows.sort_unstable_by_key(|(pair, _)| *pair);
        barriers.restrict_flows(&mut flows, common);
        flows.into_iter().map(|(pair, _)| pair).collect()
    }
}
