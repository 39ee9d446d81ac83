//! Finds the traffic that a rule change removed and that can still flow (R8).

use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId, RuleSet, Service, Subject, subtract_services};
use foldhash::HashMap;

use super::{Exposure, RuleChange, RuleChanges};
use crate::OpenFlow;
use crate::classes::{Classifier, Relations, ServiceSets, SetIds};
use crate::common::Common;

/// One updated end closes a flow (R7), and so does an end that may not forward.
fn is_flow_open(flow: &OpenFlow, generation: Generation, common: &Common) -> bool {
    let is_lagging = |&end| common.members.may_enforce_older(end, generation, common.now());
    [flow.source, flow.destination].iter().all(is_lagging)
        && common.peerings.get(flow.source).contains_key(&flow.destination)
}

impl RuleChanges {
    /// Resolves the exposure of the newest rule change, the only one that can be unknown. `rules`
    /// are the current ones.
    pub fn search_open_flows(&mut self, common: &Common, rules: &RuleSet) {
        if let Some(&RuleChange { id, exposure: Exposure::Unknown { .. }, .. }) = self.open.last() {
            let flows = Arc::new(self.list_open_flows(id, common, rules, &|_| true));
            self.open.last_mut().expect("the change was just read").exposure =
                Exposure::Flows(flows);
        }
    }

    pub fn forget_closed_flows(&mut self, common: &Common) {
        for RuleChange { exposure, generation, .. } in &mut self.open {
            let Exposure::Flows(flows) = exposure else { continue };
            while flows.last().is_some_and(|flow| !is_flow_open(flow, *generation, common)) {
                Arc::make_mut(flows).pop();
            }
        }
    }

    /// Lists the peerings on which traffic that change `id` removed can still flow, among the nodes
    /// that `is_included` accepts.
    pub fn list_open_flows(
        &self,
        id: ChangeId,
        common: &Common,
        rules: &RuleSet,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<OpenFlow> {
        let Some(change) = self.find(id) else { return Vec::new() };
        let generation = change.generation;
        let (previous_rules, previous_identities) = match &change.exposure {
            Exposure::Unknown { previous_rules, previous_identities } => {
                (previous_rules, previous_identities)
            }
            Exposure::Flows(flows) => {
                return flows
                    .iter()
                    .filter(|flow| is_flow_open(flow, generation, common))
                    .filter(|flow| is_included(flow.source) && is_included(flow.destination))
                    .cloned()
                    .collect();
            }
        };
        let mut classifier =
            Classifier::new(previous_rules.as_slice().iter().chain(rules.as_slice()));
        // Removed nodes are included: a peer that has not heard of the removal still trusts them.
        let mut lagging = vec![None; common.members.get_next_id().0 as usize];
        for node_id in (0..lagging.len() as u32).map(NodeId) {
            if common.members.may_enforce_older(node_id, generation, common.now())
                && is_included(node_id)
            {
                let subject = common.members[node_id].record.as_subject();
                let identity =
                    previous_identities.get(&node_id).map_or(subject.identity, Arc::as_ref);
                let previous = Subject { identity, ..subject };
                lagging[node_id.0 as usize] =
                    Some([previous, subject].map(|it| classifier.classify(it)));
            }
        }
        let mut sets = ServiceSets::default();
        let relations = [previous_rules, rules]
            .map(|rules| Relations::new(&classifier, rules, |group| sets.intern_services(group)));
        let mut removed_by_sets = HashMap::default();
        let mut list_removed = |from: [u32; 2], to: [u32; 2]| {
            let ids = [0, 1].map(|side| {
                let mut ids = SetIds::from_iter(relations[side].iter_between(
                    &classifier,
                    from[side],
                    to[side],
                ));
                ids.sort_unstable();
                ids.dedup();
                ids
            });
            let services = removed_by_sets.entry(ids).or_insert_with_key(|[previous, current]| {
                Arc::<[Service]>::from(match common.version.has_unbounded_rule_changes() {
                    true => {
                        subtract_services(sets.list_services(previous), sets.list_services(current))
                    }
                    false => sets.list_removed(previous, current),
                })
            });
            services.clone()
        };
        let mut removed_by_classes: HashMap<_, Arc<[Service]>> = HashMap::default();
        let mut flows = Vec::new();
        for (source, end) in (0..).map(NodeId).zip(&lagging) {
            let Some(from) = end else { continue };
            for (&destination, peering) in common.peerings.get(source).iter() {
                let Some(to) = &lagging[destination.0 as usize] else { continue };
                let services = removed_by_classes
                    .entry((*from, *to))
                    .or_insert_with(|| list_removed(*from, *to));
                if !services.is_empty() && peering.created < generation {
                    flows.push(OpenFlow { source, destination, services: services.clone() });
                }
            }
        }
        flows
    }
}
