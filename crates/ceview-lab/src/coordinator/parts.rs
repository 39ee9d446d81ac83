//! Edits a policy whose rules are in several parts.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use ceview_api::{Change, ChangeFilter, ChangeKind, Operation, PartRequest};
use ceview_checker::{Event, Timestamp};

use super::Coordinator;
use crate::scenario::PolicyEdit;

impl Coordinator {
    /// Describes a rule change outside `held_parts` that is open, or was for longer than `max_delay`. It
    /// also says so if none of those parts was that late, because the run then shows nothing.
    pub(super) async fn find_delay_outside(
        &self,
        held_parts: &[String],
        max_delay: Duration,
    ) -> Result<Option<String>> {
        let filter = ChangeFilter { open: false, kind: Some(ChangeKind::Policy) };
        let mut changes = self.get_client().list_changes(&filter, usize::MAX).await?;
        let get_delay = |it: &Change| {
            Some(Duration::from_millis(it.ended_unix_ms?.saturating_sub(it.saved_unix_ms)))
        };
        let count = changes.len();
        changes.retain(|change| get_delay(change).is_none_or(|delay| delay > max_delay));
        let is_held =
            |change: &&Change| change.part.as_ref().is_some_and(|it| held_parts.contains(it));
        let (held, others): (Vec<_>, Vec<_>) = changes.iter().partition(is_held);
        self.record_measurement("rule_change_count", count as f64);
        self.record_measurement("held_change_count", held.len() as f64);
        Ok(match others.first() {
            Some(change) => Some(format!(
                "change {} of part {} {} ({} more changes are late)",
                change.id,
                change.part.as_deref().unwrap_or("main"),
                get_delay(change).map_or("is open".into(), |delay| format!("took {delay:?}")),
                others.len() - 1
            )),
            None => held
                .is_empty()
                .then(|| format!("no change of {held_parts:?} took over {max_delay:?}")),
        })
    }

    /// Submits one rule change for each part that `edit` changes. The first call creates the parts.
    pub(super) async fn submit_part_edits(
        &self,
        edit: &PolicyEdit,
        repetition: usize,
    ) -> Result<Vec<Change>> {
        let due_at = Timestamp::now();
        let mesh = &mut *self.mesh.lock().await;
        let (is_first, previous_flags) = (mesh.policy_id == 0, mesh.grant_flags.clone());
        let main_request = mesh.edit_policy(&self.plan, edit, repetition)?;
        let owners = self.plan.rules.parts.iter().enumerate();
        let edited = owners
            .filter(|&(index, _)| is_first || previous_flags[index] != mesh.grant_flags[index]);
        let mut parts = BTreeSet::from_iter(edited.map(|(_, part)| part.as_deref()));
        parts.extend((parts.is_empty() || !edit.retag.is_empty()).then_some(None));
        let mut changes = Vec::new();
        for part in parts {
            let request = self.allocate_id();
            self.history.record_at(due_at, Event::Due { request });
            let (operation, recorded) = match part {
                None => main_request.clone(),
                Some(name) => {
                    if is_first {
                        let part =
                            PartRequest { name: name.into(), destinations: vec!["*".into()] };
                        self.get_client().submit(&Operation::CreatePart(part)).await?;
                    }
                    self.history.record(Event::InPart { request, part: name.into() });
                    mesh.build_policy_request(&self.plan, edit, part, Default::default())
                }
            };
            let client = self.get_client().clone().with_part(part.map(String::from));
            let change = self.submit_request(&client, request, &operation, recorded).await?;
            mesh.policy_id = change.as_ref().map_or(mesh.policy_id, |change| change.id);
            changes.extend(change);
        }
        Ok(changes)
    }
}
