//! Names the pairs on which traffic that a change denies can still pass (R9).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use ceview_model::{ChangeId, Generation, NodeId, Service};
use roaring::{MultiOps, RoaringBitmap};

use crate::events::format_quantity;
use crate::node_map::iter_ids;
use crate::parts::PartSet;
use crate::rule_change::{OpenFlowIndex, list_offline_pairs};
use crate::{
    Action, Change, ChangeKind, ChangeState, Mesh, Node, OpenFlow, PartName, format_duration,
    format_examples,
};

impl Mesh {
    /// Lists the flows that stay open after change `id` if every node acknowledges it, except those
    /// that `is_absent` accepts.
    pub fn predict_open_flows(
        &self,
        id: ChangeId,
        is_absent: impl Fn(NodeId) -> bool,
    ) -> Vec<OpenFlow> {
        let Ok(change) = self.changes.find(id) else { return Vec::new() };
        let mut flows = self.list_open_flows(change, &self.index_flows_of(change, &is_absent));
        flows.retain(|flow| is_absent(flow.destination));
        flows
    }

    /// Lists the pairs of which a stage lets the source pass a flow that change `id` removes, so that only the
    /// destination can close it (R38).
    pub fn list_exposed_pairs(&self, id: ChangeId) -> BTreeSet<[NodeId; 2]> {
        let changes = self.changes.find(id).into_iter();
        changes
            .flat_map(|it| self.iter_exposed_flows_of(it))
            .map(|it| [it.source, it.destination])
            .collect()
    }

    /// Returns the only end of `flow` that filters it, if the other is a machine of an old mesh (R35).
    pub fn find_sole_enforcer(&self, flow: &OpenFlow) -> Option<NodeId> {
        self.common.find_sole_enforcer([flow.source, flow.destination])
    }

    /// Does at once what the next entries would do in slices for the rule changes, and returns whether
    /// there was any such work. It is for the copy of a dry run.
    pub fn finish_slices(&mut self) -> bool {
        let has_slices = self.rule_changes.has_unfinished_slices();
        while self.rule_changes.has_unfinished_slices() {
            self.search_open_flows();
            self.rule_changes.forget_closed_flows(&self.common);
        }
        has_slices
    }

    /// Lists the open flows from `ends[0]` to `ends[1]` that include `protocol` and `port`, although the
    /// rules in force deny them. Each comes with the newest started change of a part that removed it.
    pub fn list_unenforced_removals(
        &self,
        ends: [NodeId; 2],
        protocol: u8,
        port: u16,
    ) -> Vec<(ChangeId, OpenFlow)> {
        let has_port = |services: &[Service]| services.iter().any(|it| it.contains(protocol, port));
        let [source, destination] = ends.map(|end| self.common.members[end].record.as_subject());
        if has_port(&self.get_rules_in_force().list_services(source, destination)) {
            return Vec::new();
        }
        let generations = Generation(0)..=self.head().generation;
        let index = self.index_open_flows(generations, &|node_id| ends.contains(&node_id));
        let (mut visited_parts, mut removals) = (BTreeSet::new(), Vec::new());
        for started in Vec::from_iter(self.rule_changes.iter()).into_iter().rev() {
            // A change also lists the earlier removals of its parts.
            if started.parts.iter().all(|part| visited_parts.contains(part)) {
                continue;
            }
            visited_parts.extend(started.parts.iter());
            let mut flows = self.list_open_flows(self.changes.get(started.id), &index);
            flows.retain(|it| [it.source, it.destination] == ends && has_port(&it.services));
            removals.extend(flows.into_iter().map(|flow| (started.id, flow)));
        }
        removals
    }

    /// Returns a warning if the prepared `action` is a rule change that will keep later ones queued,
    /// because it removes a flow between two offline nodes.
    pub fn check_queue_hold(&self, action: &Action) -> Option<String> {
        let Action::ApplyPolicy(request) = action else { return None };
        let removes_rules = request.edit.as_ref().is_some_and(|it| !it.rules.removed.is_empty());
        if self.settings().is_overlapping || !removes_rules && request.retags.is_empty() {
            return None;
        }
        let pairs = Some(list_offline_pairs(&self.common)).filter(|it| !it.is_empty())?;
        let old_retags = Vec::from_iter(self.list_queued_identities());
        let new_retags = Vec::from_iter(self.list_future_identities(&request.retags).ok()?);
        let (old_rules, new_rules) = (self.build_saved_rules(), self.build_rules_after(request));
        let versions = [(&*old_rules, &old_retags[..]), (&*new_rules, &new_retags[..])];
        let pairs = self.rule_changes.select_losing_pairs(
            pairs,
            versions,
            self.policies.queue(),
            self.get_rules_in_force(),
            &self.common,
        );
        self.describe_queue_hold(&request.part, &pairs)
    }

    /// Lists the pairs of which neither end can acknowledge a removal now, in both directions.
    pub fn list_offline_pairs(&self) -> Vec<[NodeId; 2]> {
        list_offline_pairs(&self.common)
    }

    /// Returns the warning for a change of `part` that removes a flow of each of the offline `pairs`, or
    /// `None` if `pairs` is empty.
    pub fn describe_queue_hold(&self, part: &PartName, pairs: &[[NodeId; 2]]) -> Option<String> {
        let pairs =
            Vec::from_iter(pairs.iter().map(|pair| pair.map(|end| &self.common.members[end])));
        let end = pairs
            .iter()
            .filter_map(|ends| {
                let enforcers = self.common.iter_enforcers(ends.map(Node::id));
                enforcers.map(|end| self.common.members[end].lease.expires_at).min()
            })
            .max()?;
        let names = pairs.iter().map(|[from, to]| format!("{} -> {}", from.name(), to.name()));
        let scope = if part.is_main() { String::new() } else { format!(" of part {part}") };
        Some(format!(
            "this change holds the queue{scope} for up to {}: it removes a flow between {} of offline nodes \
             ({}), and later rule changes wait until one end of each returns",
            format_duration(Duration::from_mins(
                end.duration_since(self.now()).as_secs().div_ceil(60)
            )),
            format_quantity(pairs.len(), "pair"),
            format_examples(names, ", "),
        ))
    }

    /// Returns a number for each node ID. No selector of `rules` tells apart two nodes with the same
    /// number, and each of `distinct_nodes` has a number of its own.
    pub fn partition_nodes<'a>(
        &self,
        rules: impl Iterator<Item = &'a ceview_model::Rule>,
        distinct_nodes: impl Iterator<Item = NodeId>,
    ) -> Vec<u32> {
        let members = &self.common.members;
        let mut partition = crate::classes::Classifier::new(rules).partition_nodes(members);
        self.stages.iter().for_each(|(_, it)| partition.split_off(it.iter_exceptions()));
        distinct_nodes.for_each(|node_id| partition.split_off([node_id]));
        (0..members.get_next_id().0).map(|index| partition.get_part(NodeId(index))).collect()
    }

    /// Lists the nodes that the rule change or revocation `id` affects, and that have not
    /// acknowledged it. A rule change also stands for the earlier ones.
    pub fn list_lagging_nodes(&self, id: ChangeId) -> Vec<&Node> {
        let Ok(change) = self.changes.find(id) else { return Vec::new() };
        let get_pending = |it: &Change| Some(self.common.generations.get_pending(it.generation?));
        let nodes = match change.kind {
            ChangeKind::Policy if change.generation.is_some() => {
                let changes = self
                    .iter_changes()
                    .filter(|it| it.kind == change.kind && it.generation <= change.generation);
                // A staged change has a generation for each step.
                let steps = self.rule_changes.generations.iter();
                let steps = steps.take_while(|&&it| Some(it) <= change.generation);
                let steps = steps.map(|&it| self.common.generations.get_pending(it));
                changes.filter_map(get_pending).union() | steps.union()
            }
            ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access => {
                get_pending(change).union()
            }
            ChangeKind::Renumber | ChangeKind::KeyRotation | ChangeKind::Adoption => {
                return Vec::new();
            }
        };
        iter_ids(&nodes).map(|node_id| &self.common.members[node_id]).collect()
    }

    /// `index` is that of `change`. A change does not wait for earlier revocations, so their flows
    /// can outlast it.
    pub(super) fn list_open_flows(&self, change: &Change, index: &OpenFlowIndex) -> Vec<OpenFlow> {
        let Some(generation) = change.generation else { return Vec::new() };
        let mut flows = match change.kind {
            ChangeKind::Policy => self.revocations.list_flows_until(generation, &self.common),
            ChangeKind::Revocation => self.revocations.list_flows_of(change.id, &self.common),
            ChangeKind::Access => return self.list_withdrawn_flows(change),
            ChangeKind::Renumber | ChangeKind::KeyRotation | ChangeKind::Adoption => {
                return Vec::new();
            }
        };
        let revoked_pairs = BTreeSet::from_iter(flows.iter().map(|it| (it.source, it.destination)));
        let removed = index.list_flows(
            generation,
            &self.list_change_parts(change),
            &self.common,
            self.get_rules_in_force(),
        );
        let is_new = |flow: &OpenFlow| !revoked_pairs.contains(&(flow.source, flow.destination));
        flows.extend(removed.into_iter().chain(self.list_withdrawn_flows(change)).filter(is_new));
        flows
    }

    /// Returns the newest generation whose removals the open rule change `change` waits for. A
    /// queued one waits for them all, which matters only if an operator gave it a deadline.
    pub(super) fn get_awaited_generation(&self, change: &Change) -> Option<Generation> {
        if change.kind != ChangeKind::Policy || change.state >= ChangeState::Complete {
            return None;
        }
        change
            .generation
            .or(self.deadlines.is_explicit(change.id).then_some(self.head().generation))
    }

    /// Returns the parts whose removals the rule change `change` waits for.
    fn list_change_parts(&self, change: &Change) -> PartSet {
        match self.rule_changes.find_open(change) {
            Some(started) => started.parts.clone(),
            None if change.state == ChangeState::Queued => {
                self.rule_changes.get_gating_parts(self.get_store(&change.part))
            }
            None => PartSet::from_iter([change.part.clone()]),
        }
    }

    /// Returns the ends of `flows` to which the deadline of the rule change `change` applies. `generation`
    /// is its [`Self::get_awaited_generation`].
    pub(super) fn list_deadline_ends(
        &self,
        change: &Change,
        generation: Generation,
        flows: &OpenFlowIndex,
    ) -> RoaringBitmap {
        match (self.deadlines.is_explicit(change.id), change.generation) {
            (false, _) => flows.list_ends(generation, &[]),
            (true, Some(_)) => flows.list_ends(generation, &self.list_change_parts(change)),
            // The generation is not this change's own, so it can be that of another part.
            (true, None) => {
                flows.list_ends(Generation(generation.0 + 1), &self.list_change_parts(change))
            }
        }
    }

    pub(super) fn index_flows_of(
        &self,
        change: &Change,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> OpenFlowIndex {
        let index_until = |last| self.index_open_flows(Generation(0)..=last, is_included);
        self.get_awaited_generation(change).map(index_until).unwrap_or_default()
    }

    pub(crate) fn index_open_flows(
        &self,
        generations: RangeInclusive<Generation>,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> OpenFlowIndex {
        let rules = self.get_rules_in_force();
        self.rule_changes.index_open_flows(generations, &self.common, rules, is_included)
    }
}
