//! Starts, advances, reverts and ends staged and unconfirmed rule changes (R38).

mod checks;
mod exposures;
mod queries;
mod reopened_flows;

use std::sync::Arc;

use ceview_model::{ChangeId, Generation, Identity, NodeId, Operation, RuleDelta, Subject, UDP};
use foldhash::HashSet;
use roaring::RoaringBitmap;

pub use self::queries::StageSummary;
use crate::generations::Draft;
use crate::membership::Membership;
use crate::parts::PartSet;
use crate::rule_change::{RuleStart, StageEffect};
use crate::stages::{
    RuleEdits, Stage, StageUpdate, Stages, select_destinations, select_matching_nodes,
};
use crate::{ChangeKind, ChangeState, EventKind, Mesh, NodeSelection, Observer, PartName, Refusal};

/// The most changes that one entry aborts (R23).
const MAX_REVERT_COUNT: usize = 8;

impl Mesh {
    /// Starts the oldest change of the selected part as a stage, if it is one. Returns whether it did.
    pub(super) fn start_stage(&mut self, observer: &mut dyn Observer) -> bool {
        let queued = &self.policies.queue()[0];
        // A timer also has to undo an edit of only the tests or the comments.
        let has_timed_text = || {
            queued.staging.revert_after.is_some()
                && self.policies.get_saved().1.text != self.policies.current().text
        };
        let rules = queued.rules.clone().filter(|_| queued.staging.is_enabled());
        let rules = rules.filter(|it| !it.is_empty() || has_timed_text());
        let Some(rules) = rules else { return false };
        let stage = Stage::new(queued.id, rules, queued.staging, self.now());
        let delta = RuleDelta { added: stage.rules.added.clone(), removed: Vec::new() };
        // A stage that an operator releases can have the flows of held removals. The union then allows them,
        // although their destinations' version denies them.
        let is_released =
            queued.is_overlapping && queued.staging.is_staged && !delta.added.is_empty();
        let held_removals = if is_released { self.list_held_removals() } else { Vec::new() };
        let (id, nodes) = (stage.id, self.list_stage_destinations(&stage));
        if self.parts.union.is_none() {
            self.parts.union = Some(self.build_union_of_stores());
        }
        let previous = self.stages.clone();
        let part = self.get_selected_part().clone();
        self.stages.insert(part.clone(), stage);
        for (generation, removals) in held_removals {
            self.insert_exposures(std::slice::from_ref(&part), generation, &removals);
        }
        self.publish_stage_step(id, &previous, &delta, nodes, None, observer);
        true
    }

    /// Puts the nodes of `selection` on the new or the old version of change `id`, and describes them.
    pub(super) fn move_staged_nodes<'a>(
        &mut self,
        id: ChangeId,
        selection: &'a NodeSelection,
        is_advanced: bool,
        observer: &mut dyn Observer,
    ) -> Result<&'a str, Refusal> {
        let (part, stage) = self.find_stage(id)?;
        let (part, is_confirmed) = (part.clone(), stage.revert_at.is_none());
        let (nodes, subject) = self.select_staged_destinations(stage, selection)?;
        let (is_all, moved) =
            (*selection == NodeSelection::All, stage.select_side(&nodes, !is_advanced));
        if is_all && is_advanced && is_confirmed {
            self.edit_part(&part, |mesh| mesh.end_stage(true, observer));
            return Ok(subject);
        }
        let previous = self.stages.clone();
        self.stages.get_mut(&part).set_side((!is_all).then_some(&nodes), is_advanced);
        self.edit_part(&part, |mesh| {
            mesh.publish_stage_step(id, &previous, &RuleDelta::default(), moved, None, observer)
        });
        Ok(subject)
    }

    /// Cancels the automatic abort of change `id`. It accepts any started rule change, so that a script can
    /// confirm one that had nothing to undo.
    pub(super) fn confirm_change(
        &mut self,
        id: ChangeId,
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        let change = self.changes.find(id)?;
        let is_started = change.kind == ChangeKind::Policy && change.state != ChangeState::Queued;
        if is_started && !change.is_aborting && self.get_stage_of(change).is_none() {
            return Ok(());
        }
        let part = self.find_stage(id)?.0.clone();
        let stage = self.stages.get_mut(&part);
        stage.revert_at = None;
        if stage.are_all_advanced() {
            self.edit_part(&part, |mesh| mesh.end_stage(true, observer));
        }
        Ok(())
    }

    /// Leaves only the new version of the selected part's stage in force, or only the old one.
    pub(super) fn end_stage(&mut self, is_advanced: bool, observer: &mut dyn Observer) {
        let previous = self.stages.clone();
        let stage = self.stages.remove(self.policies.part());
        let nodes = self.list_stage_destinations(&stage);
        let closed =
            stage.select_side(&nodes, is_advanced) - stage.list_lagging_nodes(&self.common);
        let closed = closed - self.list_udp_sources(&stage, !is_advanced);
        if is_advanced {
            self.policies.start_oldest(1, &self.common);
        } else {
            self.policies.abort_queued(stage.id, &self.common);
            self.changes.mark_aborting(stage.id);
        }
        let delta =
            RuleDelta { removed: stage.get_rules_of(!is_advanced).to_vec(), added: Vec::new() };
        let unexposed = if is_advanced { [].into() } else { stage.select_never_advanced(&nodes) };
        self.record_former_rules(&delta.removed, unexposed | &closed, &[]);
        self.publish_stage_step(stage.id, &previous, &delta, nodes, Some(closed), observer);
        if self.stages.is_empty() && self.parts.by_name.is_empty() {
            self.parts.union = None;
        }
    }

    /// Lists the sources of the UDP rules that only one version of `stage` has. They take a datagram for
    /// the reply to their own, whichever version they are on.
    fn list_udp_sources(&self, stage: &Stage, is_advanced: bool) -> RoaringBitmap {
        let rules = stage.get_rules_of(is_advanced).iter().filter(|it| it.service.protocol == UDP);
        let members = &self.common.members;
        select_matching_nodes(rules.map(|rule| &rule.source), members.active().clone(), members)
    }

    /// Publishes a step of change `id` of the selected part, which edits that part's share of the union by
    /// `part_delta` and the staged rules of `nodes`. Only the last step has `closed_destinations`.
    fn publish_stage_step(
        &mut self,
        id: ChangeId,
        previous: &Stages,
        part_delta: &RuleDelta,
        nodes: RoaringBitmap,
        closed_destinations: Option<RoaringBitmap>,
        observer: &mut dyn Observer,
    ) {
        let previous_rules = self.get_rules_in_force().clone();
        let union = self.parts.union.as_mut().expect("a stage has a union");
        let delta = union.apply_part_delta(part_delta);
        let (part, is_final) = (self.get_selected_part().clone(), closed_destinations.is_some());
        let edits = self.list_stage_edits(previous, nodes, part_delta, &[]);
        let stage = StageEffect {
            has_additions: edits.iter().any(|(edit, _)| !edit.added.is_empty()),
            edits,
            is_intermediate: !is_final,
            closed_destinations: closed_destinations.unwrap_or_default(),
        };
        let start = RuleStart {
            id,
            retags: &[],
            parts: PartSet::from_iter([part.clone()]),
            previous_rules,
            rules: &self.get_rules_in_force().clone(),
            delta,
            previous_part_rules: Vec::new(),
            stage,
        };
        let generation = self.publish_rule_start(start, &part_delta.removed, observer);
        if is_final {
            for exposure in self.stages.exposures.iter_mut().filter(|it| it.stage_id == id) {
                Arc::make_mut(exposure).stage_end = Some(generation);
            }
        } else {
            self.stages.get_mut(&part).record_generation(generation, &self.common);
        }
    }

    /// Lists the edits of staged rules for a generation that applies `part_delta` and `retags`, and that
    /// takes `nodes` from the `previous` stages to the current ones.
    pub(super) fn list_stage_edits(
        &self,
        previous: &Stages,
        mut nodes: RoaringBitmap,
        part_delta: &RuleDelta,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> RuleEdits {
        if previous.is_empty() && self.stages.is_empty() {
            return RuleEdits::new();
        }
        let members = &self.common.members;
        // Such an edit can be of a staged rule, or of one that is narrowed to a node's name.
        let edited = part_delta.added.iter().chain(&part_delta.removed);
        let targets = HashSet::from_iter(edited.map(|it| (&it.destination, it.service)));
        if !targets.is_empty() {
            let rules = self.stages.get_rules().iter();
            let shared = rules.filter(|it| targets.contains(&(&it.destination, it.service)));
            nodes |= select_destinations(shared, members.active().clone(), members);
        }
        let retags = retags.iter().filter(|it| members[it.0].membership != Membership::Removed);
        let retags = std::collections::BTreeMap::from_iter(retags.map(|(id, it)| (*id, &**it)));
        let retagged = retags.into_iter().map(|(node_id, identity)| {
            (node_id, Subject { identity, ..members[node_id].record.as_subject() })
        });
        self.build_stage_update(previous).list_edits(nodes, retagged)
    }

    fn build_stage_update<'a>(&'a self, previous: &'a Stages) -> StageUpdate<'a> {
        StageUpdate {
            previous,
            stages: &self.stages,
            union: self.parts.union.as_ref(),
            rules: self.get_rules_in_force(),
            members: &self.common.members,
        }
    }

    /// Takes the rules of each stage from its part's queue, which a renumber has translated. Returns the
    /// previous stages.
    pub(super) fn translate_stages(&mut self) -> Stages {
        let previous = self.stages.clone();
        for (part, stage) in previous.iter() {
            let rules = self.get_store(part).queue()[0].rules.clone().expect("a stage has rules");
            let mut stage = stage.clone();
            stage.rules = rules;
            self.stages.insert(part.clone(), stage);
        }
        previous
    }

    /// Adds the edits of staged rules to `draft`, which changes addresses and the rules that name them.
    pub(super) fn draft_readdressed_stages(&self, draft: &mut Draft, previous: &Stages) {
        let rules = previous.get_rules().iter().chain(self.stages.get_rules());
        let mut selectors = rules.flat_map(|rule| [&rule.source, &rule.destination]);
        if !selectors.any(|it| matches!(it, ceview_model::Selector::Network(_))) {
            return;
        }
        let members = &self.common.members;
        let readdressed = draft.iter_record_edits().filter_map(|operation| {
            let Operation::SetAddresses(node_id, addresses) = operation else { return None };
            let address = addresses.target();
            Some((*node_id, Subject { address, ..members[*node_id].record.as_subject() }))
        });
        let update = self.build_stage_update(previous);
        draft.append_rule_edits(update.list_edits(members.active().clone(), readdressed));
    }

    /// Records `generation` in each stage whose destinations may lose a staged service to it.
    pub(super) fn record_stage_removals(
        &mut self,
        generation: Generation,
        removed: &[ceview_model::Rule],
        has_retags: bool,
    ) {
        let is_affected =
            |stage: &Stage| has_retags || !removed.is_empty() && stage.has_service_of(removed);
        let stages = self.stages.iter().filter(|(_, stage)| is_affected(stage));
        for part in Vec::from_iter(stages.map(|(part, _)| part.clone())) {
            self.stages.get_mut(&part).record_generation(generation, &self.common);
        }
    }

    /// Aborts the changes that were not confirmed in time, in the name of their submitters.
    pub(super) fn revert_unconfirmed_changes(&mut self, observer: &mut dyn Observer) {
        let now = self.now();
        let is_due = |(_, stage): &(&PartName, &Stage)| stage.revert_at.is_some_and(|it| it <= now);
        let due = self.stages.iter().filter(is_due).take(MAX_REVERT_COUNT);
        for (part, id) in Vec::from_iter(due.map(|(part, stage)| (part.clone(), stage.id))) {
            let actor = self.changes.get(id).actor.clone();
            let message = format!("abort change {id}, which was not confirmed in time");
            self.log_event(EventKind::Audit { actor }, Some(id), message);
            self.edit_part(&part, |mesh| mesh.end_stage(false, observer));
        }
    }

    /// Marks the stages whose latest step the live nodes have acknowledged.
    pub(super) fn mark_enforced_stages(&mut self) {
        let ids = self.stages.iter().map(|(_, stage)| stage.id);
        for id in Vec::from_iter(ids.take_while(|_| !self.enforcements.is_empty())) {
            if self.changes.get(id).enforced_unix_ms.is_none()
                && self.enforcements.are_rules_enforced(id, true, &self.changes, &self.common)
            {
                self.mark_enforced(id);
            }
        }
    }
}
