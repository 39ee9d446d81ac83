//! Follows staged and unconfirmed rule changes (R38). Each step is a version, and the operator's requests
//! and the clock decide which steps there have to be.

use std::rc::Rc;

use anyhow::{Result, ensure};
use ceview_model::{ChangeId, Generation, NodeId};
use ceview_rollout::{ClusterTime, Command, Mesh};

use super::{Oracle, RunningNode, Version, is_member};
use crate::policy::{PART_COUNT, Rules, StagedGrants, format_name};
use crate::{Operation, RuleChange, Slot};

#[derive(Clone, Debug, Hash)]
pub(super) struct OpenStage {
    id: ChangeId,
    part: usize,
    /// On the replicated clock.
    revert_at: Option<u64>,
    /// The nodes that were moved by name and were not removed after the last entry.
    moved_nodes: Vec<(NodeId, Slot)>,
}

pub(super) struct StageStep {
    id: ChangeId,
    part: usize,
    generation: Generation,
    grants: StagedGrants,
    /// Set on the last step: whether the new version remains.
    outcome: Option<bool>,
}

impl OpenStage {
    /// Returns the stage that `change` has started on the `previous` rules, and the rules in force with it. A
    /// change that edits no compiled rule has none.
    pub fn start(
        mesh: &Mesh,
        id: ChangeId,
        change: &RuleChange,
        previous: &Rules,
    ) -> Option<(Self, Rules)> {
        let started = mesh.get_change(id).ok().and_then(|it| mesh.summarize_stage(it));
        started.filter(|_| change.is_staged || change.revert_after.is_some())?;
        let mut rules = previous.clone();
        rules.stages[change.part] = Some(StagedGrants {
            grants: change.grants.clone()?,
            is_advanced_by_default: !change.is_staged,
            moves: Vec::new(),
        });
        let revert_at = change.revert_after.map(|duration| (mesh.now() + duration).0);
        Some((Self { id, part: change.part, revert_at, moved_nodes: Vec::new() }, rules))
    }
}

impl Oracle {
    /// Returns whether a stage makes the source of `flow` pass it, while no version since `first_version` has
    /// let its destination accept it. A stage that started later counts unless an operator let a change
    /// overlap, or the destination runs from an old disk (R33).
    pub(super) fn is_passed_by_stage(
        &self,
        mesh: &Mesh,
        first_version: usize,
        [source, destination]: [&RunningNode; 2],
        flow: (Slot, Slot, u16),
    ) -> bool {
        let source_version = self.get_version_at(source.view.head.generation).max(first_version);
        let mut applied = &self.versions[first_version..=source_version];
        if !applied.iter().any(|it| it.is_forced)
            && !self.instances.is_behind_earlier_process(destination)
        {
            applied = &applied[applied.len() - 1..];
        }
        let is_staged_in = |part: usize| {
            let mut versions = applied.iter();
            versions.all(|it| it.rules.stages[part].is_some() && it.rules.part_allows(part, flow))
        };
        let versions = first_version..=self.get_newest_version();
        [source, destination].iter().all(|end| is_member(mesh, &end.view.local))
            && (0..PART_COUNT).any(is_staged_in)
            && !self.iter_inbound_verdicts(versions, flow, destination.view.local.id).any(|it| it)
    }

    /// Checks that the change which took `flow` from its destination is open. Both `ends` pass that flow.
    pub(super) fn check_staged_removal(
        &self,
        mesh: &Mesh,
        ends: [&RunningNode; 2],
        flow: (Slot, Slot, u16),
    ) -> Result<()> {
        let accepts = |it: &Version| it.rules.accepts(flow, ends[1].view.local.id);
        let index = self.versions.iter().rposition(accepts).map_or(usize::MAX, |it| it + 1);
        let Some(&Version { id, .. }) = self.versions.get(index) else { return Ok(()) };
        let is_last_step = self.versions[index + 1..].iter().all(|it| it.id != id);
        ensure!(
            !is_last_step
                || self.open_states.contains_key(&id)
                || !self.is_passed_by_stage(mesh, index, ends, flow),
            "R38: change={id} has ended, and a stage keeps its removed flow={flow:?} open"
        );
        Ok(())
    }

    /// Gives the successor of a replaced node its versions. Only a replacement removes a node and fills its
    /// slot in one entry.
    fn follow_replacements(&mut self, mesh: &Mesh) {
        for stage in &mut self.stages {
            stage.moved_nodes.retain_mut(|(node_id, slot)| {
                let Ok(node) = mesh.find_node(&format_name(*slot)) else { return false };
                let replaced = std::mem::replace(node_id, node.id());
                for version in self.versions.iter_mut().filter(|_| replaced != node.id()) {
                    if let Some(grants) = &mut Rc::make_mut(&mut version.rules).stages[stage.part] {
                        let side = grants.moves.iter().find(|it| it.0 == replaced).map(|it| it.1);
                        grants.moves.extend(side.map(|side| (node.id(), side)));
                    }
                }
                true
            });
        }
    }

    /// Lists the steps of the last entry, newest first. `accepted` is its operation and that one's change.
    pub(super) fn list_stage_steps(
        &mut self,
        mesh: &Mesh,
        accepted: Option<(&Operation, ChangeId)>,
    ) -> Result<Vec<StageStep>> {
        self.follow_replacements(mesh);
        let (mut steps, rules) =
            (Vec::new(), self.versions[self.get_newest_version()].rules.clone());
        for mut stage in std::mem::take(&mut self.stages) {
            let OpenStage { id, part, .. } = stage;
            let change = mesh.get_change(id)?;
            let mut grants = rules.stages[part].clone().expect("an open stage has grants");
            let (mut outcome, mut is_moved) = (None, false);
            match accepted.filter(|it| it.1 == id).map(|it| it.0) {
                Some(&Operation::MoveStage { slot: None, is_advanced }) => {
                    (grants.is_advanced_by_default, grants.moves) = (is_advanced, Vec::new());
                    (outcome, is_moved) =
                        ((is_advanced && stage.revert_at.is_none()).then_some(true), true);
                }
                Some(&Operation::MoveStage { slot: Some(slot), is_advanced }) => {
                    let node_id = mesh.find_node(&format_name(slot))?.id();
                    grants.moves.retain(|it| it.0 != node_id);
                    stage.moved_nodes.retain(|it| it.0 != node_id);
                    stage.moved_nodes.push((node_id, slot));
                    let is_exception = is_advanced != grants.is_advanced_by_default;
                    grants.moves.extend(is_exception.then_some((node_id, is_advanced)));
                    is_moved = true;
                }
                Some(Operation::Confirm) => {
                    stage.revert_at = None;
                    let mut reverted = grants.moves.iter().filter_map(|it| mesh.get_node(it.0));
                    outcome = (grants.is_advanced_by_default && reverted.next().is_none())
                        .then_some(true);
                }
                Some(Operation::Abort(_)) => outcome = Some(false),
                _ => {}
            }
            if let Some(revert_at) = stage.revert_at.filter(|_| outcome.is_none()).map(ClusterTime)
            {
                let is_on_time = match change.is_aborting {
                    true => mesh.now() >= revert_at,
                    false => mesh.now() < revert_at + Command::TICK_INTERVAL,
                };
                ensure!(
                    is_on_time,
                    "R38: {change:?} has revert_at={revert_at:?} at {:?}",
                    mesh.now()
                );
                outcome = change.is_aborting.then_some(false);
            }
            ensure!(
                (mesh.summarize_stage(change).is_none(), change.is_aborting)
                    == (outcome.is_some(), outcome == Some(false)),
                "R38: {change:?} should have outcome={outcome:?}"
            );
            if let Some(generation) = change.generation.filter(|_| is_moved || outcome.is_some()) {
                steps.push(StageStep { id, part, generation, grants, outcome });
            }
            self.stages.extend(outcome.is_none().then_some(stage));
        }
        steps.sort_by_key(|step| std::cmp::Reverse(step.generation));
        Ok(steps)
    }

    /// Adds a version for each of `steps` that is before `end`.
    pub(super) fn follow_stage_steps(
        &mut self,
        mesh: &Mesh,
        steps: &mut Vec<StageStep>,
        end: Generation,
    ) {
        while let Some(step) = steps.pop_if(|step| step.generation < end) {
            let StageStep { id, part, generation, grants, outcome } = step;
            let kept = (outcome == Some(true)).then(|| grants.grants.clone());
            let change = RuleChange { part, grants: kept, ..RuleChange::default() };
            let mut rules = self.versions[self.get_newest_version()].rules.apply_change(&change);
            rules.stages[part] = outcome.is_none().then_some(grants);
            let is_part_changed = std::array::from_fn(|index| index == part);
            let rules = Rc::new(rules);
            self.versions.push(Version {
                id,
                generation,
                rules,
                is_part_changed,
                is_forced: false,
            });
            self.claim_enforcement(mesh);
        }
    }
}
