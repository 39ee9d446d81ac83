//! Remembers what a destination may accept because it lacks a generation (R38).
//!
//! The source's acknowledgement completes a removal. A later stage would make that source pass the flow
//! again, so it needs the removals that its destinations lack, complete ones included.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{
    ChangeId, Generation, Identity, NodeId, Rule, RuleSet, Selector, Service, Subject,
    subtract_services,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::common::Common;
use crate::node_map::iter_ids;
use crate::rule_change::list_lagging_candidates;
use crate::{ClusterTime, OpenFlow};

const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// What one generation took from the nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FormerAccess {
    pub generation: Generation,
    /// The removed rules, or those of an ended grant. `None` if state version 5 has not recorded them.
    pub rules: Option<RuleSet>,
    /// The previous identity of each retagged node.
    pub identities: BTreeMap<NodeId, Arc<Identity>>,
    /// The nodes that do not accept `rules`, although they may lack `generation`.
    pub closed_destinations: RoaringBitmap,
    /// For a grant, when every node has ended it by its own clock.
    pub countdown_end: Option<ClusterTime>,
}

/// A flow that keeps a stage queued, so that the following entries need no search (R23).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct BlockingFlow {
    ends: [NodeId; 2],
    generation: Generation,
    countdown_end: Option<ClusterTime>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FormerAccessLog {
    /// In the order of their generations.
    records: imbl::Vector<Arc<FormerAccess>>,
    /// By queued stage. They are valid for the current rules and tags.
    blocking_flows: imbl::OrdMap<ChangeId, BlockingFlow>,
    next_trim_at: ClusterTime,
}

/// A renumber changes which nodes a network selects, so a former rule has `*` in its place.
pub(crate) fn widen_networks(rules: impl Iterator<Item = Rule>) -> RuleSet {
    let widen = |it| if matches!(it, Selector::Network(_)) { Selector::Any } else { it };
    rules
        .map(|it| Rule { source: widen(it.source), destination: widen(it.destination), ..it })
        .collect()
}

/// A suspected instance holds no queue (R33).
fn is_lagging(node_id: NodeId, generation: Generation, common: &Common) -> bool {
    common.members.is_member(node_id)
        && common.members.are_all_lagging(&[node_id], generation, common.now())
}

/// Returns the parts of `first` that `second` covers.
fn select_common_services(first: &[Service], second: Vec<Service>) -> Vec<Service> {
    subtract_services(first.to_vec(), subtract_services(first.to_vec(), second))
}

fn list_services(rules: &RuleSet) -> Vec<Service> {
    rules.as_slice().iter().map(|rule| rule.service).collect()
}

impl FormerAccessLog {
    pub fn insert(&mut self, record: FormerAccess) {
        let has_rules = record.rules.as_ref().is_none_or(|it| !it.as_slice().is_empty());
        if has_rules || !record.identities.is_empty() {
            self.records.push_back(Arc::new(record));
        }
    }

    /// Drops the oldest records that no member lacks.
    pub fn trim(&mut self, common: &Common) {
        if self.records.is_empty() || common.now() < self.next_trim_at {
            return;
        }
        self.next_trim_at = common.now() + TRIM_INTERVAL;
        let is_needed = |record: &Arc<FormerAccess>| {
            let candidates = list_lagging_candidates(record.generation, common);
            iter_ids(&candidates).any(|it| is_lagging(it, record.generation, common))
        };
        let count = self.records.iter().position(is_needed).unwrap_or(self.records.len());
        self.records = self.records.skip(count);
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    /// Returns whether the flow that [`Self::set_blocking_flow`] has stored for stage `id` can still pass.
    pub fn has_blocking_flow(&self, id: ChangeId, common: &Common) -> bool {
        self.blocking_flows.get(&id).is_some_and(|flow| {
            let [source, destination] = flow.ends;
            flow.countdown_end.is_none_or(|end| common.now() < end)
                && common.members.is_member(source)
                && is_lagging(destination, flow.generation, common)
                && common.peerings.get(destination).contains_key(&source)
        })
    }

    /// Call it after each edit of the rules or the tags.
    pub fn forget_blocking_flows(&mut self) {
        self.blocking_flows.clear();
    }

    pub fn set_blocking_flow(&mut self, id: ChangeId, flow: &OpenFlow) {
        let &OpenFlow { source, destination, generation, countdown_end, .. } = flow;
        let flow = BlockingFlow { ends: [source, destination], generation, countdown_end };
        self.blocking_flows.insert(id, flow);
    }

    /// Iterates over the flows of `staged` that their destination may accept under a former rule, grant or
    /// identity. `current` has the rules in force and those of the active grants.
    pub fn iter_flows<'a>(
        &'a self,
        staged: &'a RuleSet,
        current: &'a RuleSet,
        common: &'a Common,
    ) -> impl Iterator<Item = OpenFlow> {
        let services = subtract_services(list_services(staged), Vec::new());
        let records = self.records.iter().map(Arc::as_ref).filter(|record| {
            let shares_port = |it| !select_common_services(&services, list_services(it)).is_empty();
            record.countdown_end.is_none_or(|end| common.now() < end)
                && (!record.identities.is_empty() || record.rules.as_ref().is_none_or(shares_port))
        });
        let records =
            Vec::from_iter(records.map(|it| (it, list_lagging_candidates(it.generation, common))));
        let candidates = roaring::MultiOps::union(records.iter().map(|it| &it.1));
        let destinations = candidates.into_iter().map(NodeId);
        destinations.flat_map(move |destination| {
            let missed = records.iter().filter(|(record, candidates)| {
                candidates.contains(destination.0)
                    && is_lagging(destination, record.generation, common)
            });
            let missed = Vec::from_iter(missed.map(|it| it.0));
            let peerings = (!missed.is_empty()).then(|| common.peerings.get(destination).iter());
            peerings.into_iter().flatten().filter_map(move |(&source, peering)| {
                let first = missed.partition_point(|it| it.generation <= { peering.created });
                find_flow([source, destination], &missed[first..], [staged, current], common)
            })
        })
    }
}

/// Returns the flow of `staged` between `ends` that some combination of the rules and identities of the
/// `missed` records and the `current` ones allows.
fn find_flow(
    ends @ [source, destination]: [NodeId; 2],
    missed: &[&FormerAccess],
    [staged, current]: [&RuleSet; 2],
    common: &Common,
) -> Option<OpenFlow> {
    let oldest = missed.first().filter(|_| common.members.is_member(source))?;
    let [sources, destinations] = ends.map(|end| {
        let subject = common.members[end].record.as_subject();
        let identities = missed.iter().filter_map(|it| it.identities.get(&end));
        let former = identities.map(|identity| Subject { identity, ..subject });
        Vec::from_iter([subject].into_iter().chain(former))
    });
    let staged_services = staged.list_services(sources[0], destinations[0]);
    if staged_services.is_empty() {
        return None;
    }
    let pairs = || sources.iter().flat_map(|&from| destinations.iter().map(move |&to| (from, to)));
    // The first pair has the current identities.
    let mut services =
        Vec::from_iter(pairs().skip(1).flat_map(|(from, to)| current.list_services(from, to)));
    for record in missed.iter().filter(|it| !it.closed_destinations.contains(destination.0)) {
        match &record.rules {
            Some(rules) => {
                services.extend(pairs().flat_map(|(from, to)| rules.list_services(from, to)))
            }
            None => services.extend(&staged_services),
        }
    }
    let services = select_common_services(&staged_services, services);
    (!services.is_empty()).then(|| OpenFlow {
        source,
        destination,
        services: services.into(),
        generation: oldest.generation,
        is_suspected: false,
        countdown_end: missed.iter().filter_map(|it| it.countdown_end).min(),
    })
}
