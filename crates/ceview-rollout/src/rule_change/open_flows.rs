//! Finds the traffic that a rule change removed and that can still flow (R8).

use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId, Service, Subject, subtract_services};
use foldhash::HashMap;

use super::{Exposure, RuleChange};
use crate::classes::Classifier;
use crate::{Mesh, OpenFlow};

impl Mesh {
    /// One updated end closes a flow (R7), and so does an end that may not forward.
    pub(super) fn is_flow_open(&self, flow: &OpenFlow, generation: Generation) -> bool {
        [flow.source, flow.destination].iter().all(|&end| self.may_enforce_older(end, generation))
            && self.nodes[flow.source].peerings.contains_key(&flow.destination)
    }

    fn may_enforce_older(&self, node_id: NodeId, generation: Generation) -> bool {
        let node = &self.nodes[node_id];
        node.acked < generation && node.is_leased(self.now())
    }

    /// Resolves the exposure of the newest rule change, the only one that can be unknown.
    pub(crate) fn search_open_flows(&mut self) {
        if let Some(change @ RuleChange { exposure: Exposure::Unknown { .. }, .. }) =
            self.rule_changes.last()
        {
            let exposure = Exposure::Flows(Arc::new(self.list_open_flows(change)));
            self.rule_changes.last_mut().expect("the change was just read").exposure = exposure;
        }
    }

    /// Lists the flows that rule change `id` keeps open if every node acknowledges it, except
    /// those that `is_absent` accepts.
    pub fn predict_open_flows(
        &self,
        id: ChangeId,
        is_absent: impl Fn(NodeId) -> bool,
    ) -> Vec<OpenFlow> {
        let change = self.rule_changes.iter().find(|change| change.id == id);
        change.map(|change| self.list_open_flows_among(change, &is_absent)).unwrap_or_default()
    }

    /// Lists the peerings on which traffic that `change` removed can still flow.
    pub(crate) fn list_open_flows(&self, change: &RuleChange) -> Vec<OpenFlow> {
        self.list_open_flows_among(change, &|_| true)
    }

    fn list_open_flows_among(
        &self,
        change: &RuleChange,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<OpenFlow> {
        let generation = change.generation;
        let (previous_rules, previous_identities) = match &change.exposure {
            Exposure::Unknown { previous_rules, previous_identities } => {
                (previous_rules, previous_identities)
            }
            Exposure::Flows(flows) => {
                return flows
                    .iter()
                    .filter(|flow| self.is_flow_open(flow, generation))
                    .filter(|flow| is_included(flow.source) && is_included(flow.destination))
                    .cloned()
                    .collect();
            }
        };
        let rules = &self.policies.current.rules;
        let mut classifier =
            Classifier::new(previous_rules.as_slice().iter().chain(rules.as_slice()));
        // Removed nodes are included: a peer that has not heard of the removal still trusts them.
        let mut lagging = vec![None; self.nodes.get_next_id().0 as usize];
        for node_id in (0..lagging.len() as u32).map(NodeId) {
            if self.may_enforce_older(node_id, generation) && is_included(node_id) {
                let subject = self.nodes[node_id].record.as_subject();
                let identity =
                    previous_identities.get(&node_id).map_or(subject.identity, Arc::as_ref);
                let previous = Subject { identity, ..subject };
                let classes = (classifier.classify(previous), classifier.classify(subject));
                lagging[node_id.0 as usize] = Some((classes, previous, subject));
            }
        }
        let mut removed_by_classes: HashMap<_, Arc<[Service]>> = HashMap::default();
        let mut flows = Vec::new();
        for (source, end) in (0..).map(NodeId).zip(&lagging) {
            let Some(from) = end else { continue };
            for (&destination, peering) in self.nodes[source].peerings.iter() {
                let Some(to) = &lagging[destination.0 as usize] else { continue };
                let services = removed_by_classes.entry((from.0, to.0)).or_insert_with(|| {
                    let previous = previous_rules.list_services(from.1, to.1);
                    subtract_services(previous, rules.list_services(from.2, to.2)).into()
                });
                if !services.is_empty() && peering.created < generation {
                    flows.push(OpenFlow { source, destination, services: services.clone() });
                }
            }
        }
        flows
    }
}
