//! Keeps a staged change queued while a destination that lacks a removal would accept a flow which only
//! the new version allows (R38).

use std::sync::Arc;

use ceview_model::{
    AccessGrant, ChangeId, Generation, Identity, NodeId, Rule, RuleSet, subtract_services,
};
use roaring::RoaringBitmap;

use crate::node_map::iter_ids;
use crate::rule_change::iter_unsynced_nodes;
use crate::stages::{FormerAccess, widen_networks};
use crate::{
    Behavior, ClusterTime, Gate, Hold, Mesh, OpenFlow, PartName, PendingResponse, Progress,
    ResponseKind,
};

impl Mesh {
    /// Counts the generations whose removals the state keeps for later stages.
    pub fn count_former_access_records(&self) -> usize {
        self.former_access.count_records()
    }

    /// Records that the next generation applies `retags`, and takes the rules `removed` from all
    /// destinations but `closed_destinations`.
    pub(in crate::mesh) fn record_former_rules(
        &mut self,
        removed: &[Rule],
        closed_destinations: RoaringBitmap,
        retags: &[(NodeId, Arc<Identity>)],
    ) {
        if !self.common.version.supports(Behavior::StagedChanges) {
            return;
        }
        let identities = retags.iter().filter_map(|(node_id, identity)| {
            let previous = &self.common.members[*node_id].record.identity;
            (previous != identity).then(|| (*node_id, previous.clone()))
        });
        self.former_access.insert(FormerAccess {
            generation: self.common.generations.get_next_generation(),
            rules: Some(widen_networks(removed.iter().cloned())),
            identities: identities.collect(),
            closed_destinations,
            countdown_end: None,
        });
    }

    pub(in crate::mesh) fn record_former_grant(
        &mut self,
        grant: &AccessGrant,
        generation: Generation,
        countdown_end: ClusterTime,
    ) {
        let (rules, countdown_end) =
            (Some(widen_networks(grant.iter_rules())), Some(countdown_end));
        let record = FormerAccess { generation, rules, countdown_end, ..FormerAccess::default() };
        self.former_access.insert(record);
    }

    /// Records that the rule changes of state version 5 may have removed any flow.
    pub(in crate::mesh) fn record_unknown_former_rules(&mut self) {
        let generations = &self.rule_changes.generations;
        for &generation in generations {
            if !self.common.generations.get_pending(generation).is_empty()
                || generations.get_max() == Some(&generation)
            {
                self.former_access.insert(FormerAccess { generation, ..FormerAccess::default() });
            }
        }
    }

    /// Returns the oldest change of `part` and the rules that it adds, if it starts with every node on the
    /// old version. The setting `overlap` does not release it, because it covers only open changes.
    fn find_gated_stage(&self, part: &PartName) -> Option<(ChangeId, &[Rule])> {
        let queued = self.get_store(part).queue().front()?;
        let is_gated = !Gate::ReopenedFlows.is_open(queued.is_overlapping);
        let added = &queued.rules.as_ref().filter(|_| queued.staging.is_staged && is_gated)?.added;
        (!added.is_empty()).then_some((queued.id, added))
    }

    /// Iterates over the flows of `added` that the rules in force deny, and that their destination may accept.
    /// `current` has the rules in force and those of the active grants.
    fn iter_reopened_flows<'a>(
        &'a self,
        added: &'a RuleSet,
        current: &'a RuleSet,
    ) -> impl Iterator<Item = OpenFlow> {
        self.former_access.iter_flows(added, current, &self.common).filter_map(|flow| {
            let [from, to] = [flow.source, flow.destination].map(|end| &self.common.members[end]);
            // A grant that allows the flow now can expire while the destination is offline.
            let denied =
                subtract_services(flow.services.to_vec(), self.list_policy_services(from, to));
            (!denied.is_empty()).then(|| OpenFlow { services: denied.into(), ..flow })
        })
    }

    /// Iterates over the destinations of `added` that may accept anything, under the rules of a lost history.
    fn iter_unsynced_destinations(&self, added: &[Rule]) -> impl Iterator<Item = NodeId> {
        iter_unsynced_nodes(&self.common).filter(|&node_id| {
            self.get_node(node_id).filter(|node| node.is_member()).is_some_and(|node| {
                added.iter().any(|rule| rule.destination.matches(node.record.as_subject()))
            })
        })
    }

    /// Returns whether the oldest change of `part` is a stage that would reopen a flow.
    pub(in crate::mesh) fn check_reopened_flows(&mut self, part: &PartName) -> bool {
        let Some((id, added)) = self.find_gated_stage(part) else { return false };
        if self.former_access.has_blocking_flow(id, &self.common)
            || self.iter_unsynced_destinations(added).next().is_some()
        {
            return true;
        }
        let (added, current) = (RuleSet::from(added.to_vec()), self.get_rules_with_grants());
        let flow = self.iter_reopened_flows(&added, &current).next();
        flow.inspect(|flow| self.former_access.set_blocking_flow(id, flow)).is_some()
    }

    /// Adds what [`Self::check_reopened_flows`] waits for, and returns the nodes that a restore makes it
    /// wait for.
    pub(in crate::mesh) fn add_reopened_flows(
        &self,
        part: &PartName,
        progress: &mut Progress,
    ) -> RoaringBitmap {
        let Some((id, added)) = self.find_gated_stage(part) else { return RoaringBitmap::new() };
        let (rules, current) = (RuleSet::from(added.to_vec()), self.get_rules_with_grants());
        let mut flows = Vec::from_iter(self.iter_reopened_flows(&rules, &current));
        let destinations = RoaringBitmap::from_iter(flows.iter().map(|flow| flow.destination.0));
        let get_ends = |flow: &OpenFlow| (flow.source, flow.destination);
        let listed = foldhash::HashSet::from_iter(progress.open_flows.iter().map(get_ends));
        flows.retain(|flow| !listed.contains(&get_ends(flow)));
        progress.open_flows.extend(flows);
        if !destinations.is_empty() {
            progress.hold.get_or_insert(Hold::ReopenedFlows { node_count: destinations.len() });
        }
        let since = self.changes.get(id).deadline - self.deadlines.get_duration(id);
        let to_response = |node_id| PendingResponse::new(node_id, ResponseKind::Ack, since);
        let responses = iter_ids(&destinations).map(to_response);
        progress.pending_responses.extend(responses.map(PendingResponse::exempt_from_deadline));
        self.iter_unsynced_destinations(added).map(|node_id| node_id.0).collect()
    }
}
