//! Says which version of a staged rule change each destination is on, and what a step would end.

use std::sync::Arc;

use ceview_model::{ChangeId, NodeId, RuleDelta, RuleSet, Service, subtract_services};
use roaring::{MultiOps, RoaringBitmap};

use crate::mesh::agent_support::{
    is_rule_supported, list_granted_services, list_supported_services,
};
use crate::node_map::{collect_sorted, iter_ids};
use crate::stages::{Stage, select_destinations};
use crate::{
    Action, Change, ChangeKind, ChangeState, ClusterTime, CompiledPolicy, Hold, Mesh, Node,
    NodeSelection, PartName, PendingResponse, PolicyStep, Progress, Refusal, ResponseKind,
    StepProgress,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StageSummary {
    /// The nodes that are a destination of a rule which the change adds or removes.
    pub destination_count: u64,
    /// Those of them that are on the new version.
    pub advanced_count: u64,
    /// When the change is aborted, unless it is confirmed.
    pub revert_at: Option<ClusterTime>,
    /// Only the confirmation is missing.
    pub awaits_confirmation: bool,
}

impl Mesh {
    pub(in crate::mesh) fn get_stage_of(&self, change: &Change) -> Option<&Stage> {
        self.stages.get(&change.part).filter(|stage| stage.id == change.id)
    }

    pub fn is_rule_change(&self, id: ChangeId) -> bool {
        self.changes.find(id).is_ok_and(|change| change.kind == ChangeKind::Policy)
    }

    pub(super) fn find_stage(&self, id: ChangeId) -> Result<(&PartName, &Stage), Refusal> {
        let change = self.changes.find(id)?;
        let rollback = "`ceview policy rollback ID` submits an earlier policy again";
        match self.get_stage_of(change) {
            Some(stage) => Ok((&change.part, stage)),
            None if change.kind != ChangeKind::Policy => {
                Err(Refusal::invalid(format!("change {id} is not a rule change")))
            }
            None if change.state == ChangeState::Queued => {
                Err(Refusal::conflict(format!("change {id} has not started"))
                    .with_help(format!("`ceview change show {id}` says what it waits for")))
            }
            None if change.is_aborting => Err(Refusal::conflict(format!(
                "change {id} was aborted, or was not confirmed in time"
            ))
            .with_help("apply its policy again")),
            None => Err(Refusal::conflict(format!(
                "change {id} is not staged: its rules are the only ones in force"
            ))
            .with_help(rollback)),
        }
    }

    pub(super) fn list_stage_destinations(&self, stage: &Stage) -> RoaringBitmap {
        let members = &self.common.members;
        select_destinations(stage.iter_rules(), members.active().clone(), members)
    }

    /// Returns the destinations of `stage` in `selection`, and a description of the selection.
    pub(super) fn select_staged_destinations<'a>(
        &self,
        stage: &Stage,
        selection: &'a NodeSelection,
    ) -> Result<(RoaringBitmap, &'a str), Refusal> {
        let (node_ids, subject) = self.select_nodes(selection)?;
        let nodes = collect_sorted(node_ids.iter().map(|node_id| node_id.0));
        let destinations = select_destinations(stage.iter_rules(), nodes, &self.common.members);
        if *selection == NodeSelection::All || !destinations.is_empty() {
            return Ok((destinations, subject));
        }
        if node_ids.is_empty() {
            return Err(Refusal::not_found(format!("no node matches {subject:?}")));
        }
        let selectors = stage.iter_rules().map(|rule| &rule.destination);
        let selectors = std::collections::BTreeSet::from_iter(selectors);
        Err(Refusal::invalid(format!(
            "no node of {subject:?} is a destination of a rule that change {} adds or removes",
            stage.id
        ))
        .with_help(format!(
            "a flow follows the version of its destination, so select nodes of {}",
            crate::format_examples(selectors.iter(), ", ")
        )))
    }

    /// Returns `None` unless both versions of `change` are in force.
    pub fn summarize_stage(&self, change: &Change) -> Option<StageSummary> {
        let stage = self.get_stage_of(change)?;
        let destinations = self.list_stage_destinations(stage);
        Some(StageSummary {
            destination_count: destinations.len(),
            advanced_count: stage.select_side(&destinations, true).len(),
            revert_at: stage.revert_at,
            awaits_confirmation: stage.are_all_advanced() && stage.revert_at.is_some(),
        })
    }

    /// Refuses to confirm change `id` while an offline destination has missed its removals. Until the
    /// confirmation only that destination refuses those flows, so no test can have shown their end.
    pub fn check_confirmation(&self, id: ChangeId) -> Result<(), Refusal> {
        let stage = self.find_stage(id).ok().map(|(_, stage)| stage);
        let Some(stage) = stage.filter(|it| it.revert_at.is_some()) else { return Ok(()) };
        let members = &self.common.members;
        let offline =
            (stage.list_pending_nodes(&self.common) & members.active()) - members.reachable();
        let advanced = stage.select_side(&offline, true);
        let destinations = select_destinations(stage.rules.removed.iter(), advanced, members);
        let removed = RuleSet::from(stage.rules.removed.clone());
        // An offline node gets no new peers.
        let loses_flow = |destination: &&Node| {
            self.iter_peers(destination.id()).map(|peer| &members[peer]).any(|source| {
                let [from, to] = [source, destination].map(|end| end.record.as_subject());
                let services = removed.list_services(from, to);
                !services.is_empty()
                    && !subtract_services(services, self.list_policy_services(source, destination))
                        .is_empty()
            })
        };
        let destinations = iter_ids(&destinations).map(|node_id| &members[node_id]);
        let mut names = destinations.filter(loses_flow).map(Node::name).peekable();
        if names.peek().is_none() {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "the flows that change {id} removes still reach these offline nodes, and end only with the confirmation: {}",
            crate::format_examples(names, ", ")
        ))
        .with_help("test again once they are live, or give --force if you need none of those flows"))
    }

    /// Adds the operator's part to the `progress` of the rule change `change`, if it is staged.
    pub(in crate::mesh) fn add_stage_progress(&self, change: &Change, progress: &mut Progress) {
        let Some(summary) = self.summarize_stage(change) else { return };
        let (done_count, total_count) = (summary.advanced_count, summary.destination_count);
        progress.steps.insert(0, StepProgress { name: "advance", done_count, total_count });
        progress.hold = Some(match summary.revert_at.filter(|_| summary.awaits_confirmation) {
            Some(revert_at) => Hold::Confirmation { revert_at },
            None => Hold::StagedRules { node_count: total_count - done_count },
        });
    }

    /// Lists the reachable nodes that lack a step of `stage`. No node is cut off for that.
    pub(in crate::mesh) fn list_stage_responses(&self, stage: &Stage) -> Vec<PendingResponse> {
        let nodes = stage.list_pending_nodes(&self.common) & self.common.members.reachable();
        let build_response = |node_id: NodeId| {
            let since = self.get_silence_start(&self.common.members[node_id]).unwrap_or(self.now());
            PendingResponse::new(node_id, ResponseKind::Ack, since).exempt_from_deadline()
        };
        iter_ids(&nodes).map(build_response).collect()
    }

    /// Returns the version of `part` that decides the flows to `destination`. If the part is staged, it
    /// also returns that change, and whether the version is the new one.
    pub fn get_policy_of_destination(
        &self,
        part: &PartName,
        destination: NodeId,
    ) -> (&CompiledPolicy, Option<(ChangeId, bool)>) {
        let store = self.get_store(part);
        match self.stages.get(part).map(|it| (it.id, it.is_advanced(destination))) {
            side @ Some((_, true)) => (store.get_saved().1, side),
            side => (store.current(), side),
        }
    }

    pub fn has_stages(&self) -> bool {
        !self.stages.is_empty()
    }

    /// Lists the services that `destination` accepts from `source`.
    pub fn list_accepted_services(&self, source: &Node, destination: &Node) -> Vec<Service> {
        let ends = [source, destination];
        let subjects = ends.map(|node| node.record.as_subject());
        let mut services = list_granted_services(self.get_granted_rules(), ends, subjects);
        services.extend(self.list_policy_services(source, destination));
        services
    }

    /// Like [`Self::list_accepted_services`], with both versions of the stages if `destination` is in
    /// `outdated`, the result of [`Self::list_outdated_staged_nodes`].
    pub fn list_usable_services(
        &self,
        [source, destination]: [&Node; 2],
        outdated: &RoaringBitmap,
    ) -> Vec<Service> {
        let mut services = self.list_accepted_services(source, destination);
        if outdated.contains(destination.id().0) {
            let ends = [source, destination];
            let subjects = ends.map(|node| node.record.as_subject());
            services.extend(list_supported_services(self.get_rules_in_force(), ends, subjects));
        }
        services
    }

    /// Lists the nodes that have not acknowledged a step of some stage, and so can be on either version.
    pub fn list_outdated_staged_nodes(&self) -> RoaringBitmap {
        self.stages.iter().map(|(_, stage)| self.list_outdated_nodes(stage)).union()
    }

    fn list_outdated_nodes(&self, stage: &Stage) -> RoaringBitmap {
        let members = &self.common.members;
        stage.list_pending_nodes(&self.common) | members.select_resyncing(members.active())
    }

    /// Like [`Self::list_accepted_services`], without the access grants.
    pub(super) fn list_policy_services(&self, source: &Node, destination: &Node) -> Vec<Service> {
        let [from, to] = [source, destination].map(|node| node.record.as_subject());
        let union = self.parts.union.as_ref().filter(|_| self.has_stages());
        let restriction = union.map(|it| self.stages.compute_restriction(destination.id(), to, it));
        let withheld = restriction.unwrap_or_default().removed;
        let mut services = Vec::new();
        self.get_rules_in_force().any_rule(from, to, |rule| {
            let is_accepted = withheld.binary_search(rule).is_err()
                && is_rule_supported(rule, [source, destination]);
            services.extend(is_accepted.then_some(rule.service));
            false
        });
        services
    }

    /// Returns the part of the staged rule change that `action` advances, reverts or aborts, and what the
    /// action does to the rules of that part.
    pub fn list_stage_steps(&self, action: &Action) -> Option<(&PartName, Vec<PolicyStep>)> {
        let (id, selection) = match action {
            Action::Advance { id, selection } | Action::Revert { id, selection } => (id, selection),
            Action::Abort(id) => (id, &NodeSelection::All),
            _ => return None,
        };
        let (part, stage) = self.find_stage(*id).ok()?;
        let is_advanced = matches!(action, Action::Advance { .. });
        let (nodes, _) = self.select_staged_destinations(stage, selection).ok()?;
        let mut moved = stage.select_side(&nodes, !is_advanced);
        // The last step takes the rules from the sources too, and so ends the flows to each destination
        // that has missed its own step.
        let is_last = matches!(action, Action::Abort(_))
            || is_advanced && *selection == NodeSelection::All && stage.revert_at.is_none();
        if is_last {
            moved |= self.list_outdated_nodes(stage) & nodes;
        }
        let moved = Arc::new(moved);
        let added = RuleDelta { added: stage.rules.added.clone(), removed: Vec::new() };
        let deltas = match is_advanced {
            true => vec![stage.rules.clone()],
            false => vec![Arc::new(added), Arc::new(stage.rules.invert())],
        };
        let selected = self.select_part(part).ok()?;
        let steps = deltas.iter().map(|delta| {
            let rules = selected.to_union_delta(delta);
            let destinations = Some(moved.clone());
            PolicyStep { queued_id: None, rules, retags: Arc::default(), destinations }
        });
        Some((part, steps.collect()))
    }
}
