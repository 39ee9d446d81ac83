//! Finds the offline pairs for which a rule change would wait, before it is saved (R9).

use std::sync::Arc;

use ceview_model::{Identity, NodeId, RuleSet, subtract_services};
use foldhash::HashMap;

use super::barriers::{iter_peered_pairs, list_offline_nodes};
use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, RemovedServices};
use super::{RuleChange, RuleChanges, RuleQueue};
use crate::Behavior;
use crate::common::Common;
use crate::parts::PartSet;

/// Rules, and the retags that apply with them.
pub(crate) type TaggedRules<'a> = (&'a RuleSet, &'a [(NodeId, Arc<Identity>)]);

/// Lists both directions of each peering between two offline nodes.
pub(crate) fn list_offline_pairs(common: &Common) -> Vec<Pair> {
    let offline = list_offline_nodes(common);
    iter_peered_pairs(&offline, &offline, common).collect()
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
        barriers.restrict_flows(&mut flows, common);
        flows.into_iter().map(|(pair, _)| pair).collect()
    }
}
