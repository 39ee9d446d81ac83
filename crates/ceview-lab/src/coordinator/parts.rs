//! Edits a policy whose rules are in several parts.

use std::collections::BTreeSet;

use anyhow::Result;
use ceview_api::{Change, Operation, PartRequest};
use ceview_checker::{Event, Timestamp};

use super::Coordinator;
use crate::scenario::PolicyEdit;

impl Coordinator {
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
