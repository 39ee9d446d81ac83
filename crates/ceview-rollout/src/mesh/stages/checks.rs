//! Refuses what would put a third version of a staged part in force (R38).

use std::sync::Arc;
use std::time::Duration;

use ceview_model::{ChangeId, Identity, NodeId, RuleDelta};

use crate::invariant::ensure;
use crate::stages::count_narrowed_rules;
use crate::{Behavior, InvariantError, Mesh, PolicyRequest, Refusal, format_duration};

const MIN_REVERT_DELAY: Duration = Duration::from_secs(1);
const MAX_REVERT_DELAY: Duration = Duration::from_hours(30 * 24);
/// Each of these rules is computed and stored for one node, so this bounds the work of a step (R23).
const MAX_NARROWED_RULE_COUNT: u64 = 250_000;

impl Mesh {
    /// Returns the change of the selected part that is staged or unconfirmed, or is queued to be.
    pub fn find_staged_change(&self) -> Option<ChangeId> {
        self.policies.queue().back().filter(|it| it.staging.is_enabled()).map(|it| it.id)
    }

    /// A later file would have the edits of a staged change, and put them in force after its abort.
    pub fn ensure_no_staged_change(&self) -> Result<(), Refusal> {
        let Some(id) = self.find_staged_change() else { return Ok(()) };
        let part = self.get_selected_part();
        let (state, command) = match self.stages.get(part) {
            None => ("queued to be staged", format!("show {id}")),
            Some(stage) if stage.are_all_advanced() && stage.revert_at.is_some() => {
                ("unconfirmed", format!("confirm {id}"))
            }
            Some(_) => ("staged", format!("advance {id} --all")),
        };
        Err(Refusal::conflict(format!(
            "change {id} is {state}, and part {part} takes no other change until it has ended"
        ))
        .with_help(format!("run `ceview change {command}`, or `ceview change abort {id}`")))
    }

    /// Validates the staging of the prepared `request`.
    pub(in crate::mesh) fn validate_staging(&self, request: &PolicyRequest) -> Result<(), Refusal> {
        if !request.staging.is_enabled() {
            return Ok(());
        }
        self.common.version.require(Behavior::StagedChanges, "a staged or unconfirmed change")?;
        if let Some(delay) = request.staging.revert_after
            && !(MIN_REVERT_DELAY..=MAX_REVERT_DELAY).contains(&delay)
        {
            return Err(Refusal::invalid(format!(
                "revert_after={} is not between 1 second and 30 days",
                format_duration(delay)
            )));
        }
        let Some(edit) = request.edit.as_ref().filter(|_| request.retags.is_empty()) else {
            return Err(Refusal::invalid(
                "a change of tags cannot be staged or reverted on a timer",
            )
            .with_help("change the rules and the tags in separate commands"));
        };
        self.ensure_no_adoption()?;
        let count = count_narrowed_rules(&edit.rules, &self.common.members);
        if count > MAX_NARROWED_RULE_COUNT {
            return Err(Refusal::invalid(format!(
                "the edited rules select a node as both source and destination {count} times, over the limit of {MAX_NARROWED_RULE_COUNT} for a staged change"
            ))
            .with_help("stage fewer of these rules at once, or narrow their sources"));
        }
        Ok(())
    }

    /// Refuses `request` if its part has a staged change, or if it would combine a staged change with a
    /// retag that changes which nodes the staged rules select. `retags` are its own.
    pub(in crate::mesh) fn check_against_stages(
        &self,
        request: &PolicyRequest,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> Result<(), Refusal> {
        self.ensure_no_staged_change()?;
        let is_reselected = |retags: &[(NodeId, Arc<Identity>)]| {
            let test = self.build_retag_test(retags);
            move |delta: &RuleDelta| {
                let mut rules = delta.added.iter().chain(&delta.removed);
                test.as_ref().is_some_and(|test| rules.any(test))
            }
        };
        if !retags.is_empty() && !request.is_overlapping && self.parts.union.is_some() {
            let is_reselected = is_reselected(retags);
            let mut newest = self.iter_stores().filter_map(|store| store.queue().back());
            if let Some(staged) = newest.find(|it| {
                it.staging.is_enabled() && it.rules.as_deref().is_some_and(&is_reselected)
            }) {
                return Err(Refusal::conflict(format!(
                    "the new tags change which nodes the rules of the staged change {} select",
                    staged.id
                ))
                .with_help("end that change first, or give --overlap"));
            }
        }
        if let Some(edit) = request.edit.as_ref().filter(|_| request.staging.is_enabled())
            && !self.get_selected_part().is_main()
            && let Some(queued) = self
                .get_main_store()
                .queue()
                .iter()
                .find(|it| is_reselected(&it.retags)(&edit.rules))
        {
            return Err(Refusal::conflict(format!(
                "the tags of the queued change {} change which nodes the edited rules select",
                queued.id
            ))
            .with_help("wait until it has started, or abort it"));
        }
        Ok(())
    }

    pub(in crate::mesh) fn check_stage_invariants(&self) -> Result<(), InvariantError> {
        for (part, stage) in self.stages.iter() {
            let queue = self.get_store(part).queue();
            let queued = Vec::from_iter(queue.iter().map(|it| (it.id, it.rules.as_ref())));
            ensure!(queued == [(stage.id, Some(&stage.rules))], "part={part} has another queue");
        }
        Ok(())
    }
}
