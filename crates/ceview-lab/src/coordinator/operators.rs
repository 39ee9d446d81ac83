//! Operators who edit the policy at the same time, each with a token of their own.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use ceview_api::{Change, Client, ClientError, Problem, ProblemCode, TokenScope, WriteQuery};
use ceview_checker::{Event, Timestamp};

use super::Coordinator;
use crate::scenario::{Action, PolicyEdit};

impl Coordinator {
    /// Reads the policy, edits it and submits it, until no other operator's change comes between.
    pub(super) async fn submit_concurrent_edit(
        &self,
        edit: &PolicyEdit,
        repetition: usize,
    ) -> Result<Vec<Change>> {
        let client = self.get_operator_client(edit.operator.as_deref()).await?;
        // The reads and the attempts that lose a conflict count toward the change's times.
        let due_at = Timestamp::now();
        loop {
            let read_id = client.get_policy().await?.id;
            let mut draft = self.mesh.lock().await.clone();
            if !draft.is_policy_current(read_id) {
                continue;
            }
            let (base_id, base_flags) = (draft.policy_id, draft.grant_flags.clone());
            let query = WriteQuery { last_read: Some(read_id), ..WriteQuery::default() };
            let client = client.clone().with_write_query(query);
            let (operation, recorded) = draft.edit_policy(&self.plan, edit, repetition)?;
            let request = self.allocate_id();
            self.history.record_at(due_at, Event::Due { request });
            let change = match self.submit_request(&client, request, &operation, recorded).await {
                Err(error) if is_conflict(&error) => {
                    self.record_measurement(
                        "policy_conflict_count",
                        self.conflict_count.fetch_add(1, Relaxed) as f64 + 1.0,
                    );
                    continue;
                }
                result => result?,
            };
            let mesh = &mut *self.mesh.lock().await;
            // Two changes that cancel each other leave nothing to erase.
            ensure!(
                mesh.policy_id == base_id || mesh.grant_flags == base_flags,
                "an edit of change {base_id} was saved, and erased change {}",
                mesh.policy_id
            );
            mesh.adopt_policy(draft, change.as_ref().map_or(base_id, |change| change.id));
            return Ok(Vec::from_iter(change));
        }
    }

    /// Creates the operators' tokens, which during the timeline would hide a wait for the cluster.
    pub(super) async fn create_operator_clients(&self) -> Result<()> {
        for change in &self.plan.scenario.changes {
            if let Action::Policy(edit) = &change.action {
                self.get_operator_client(edit.operator.as_deref()).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn get_operator_client(&self, name: Option<&str>) -> Result<Client> {
        let Some(name) = name else { return Ok(self.get_client().clone()) };
        let mut clients = self.operator_clients.lock().await;
        if !clients.contains_key(name) {
            let scope = TokenScope::Operator {
                name: name.into(),
                read_only: false,
                scopes: None,
                policy_parts: Vec::new(),
            };
            let mut config = self.get_config().clone();
            config.token = self.get_client().create_token(scope, None).await?.token;
            clients.insert(
                name.into(),
                Client::new(&config)?.with_timeout(self.plan.scenario.timeout),
            );
        }
        Ok(clients[name].clone())
    }
}

pub(super) fn is_conflict(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(ClientError::Refused(Problem { code: ProblemCode::Conflict, .. }))
    )
}
