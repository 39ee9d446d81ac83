//! Operators who submit only their edits, which the cluster merges.
//!
//! The checker needs the whole policy of each request. That follows from the edits in the order of
//! their change IDs, so a request is recorded, with its true times, once all earlier ones are known.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use ceview_api::{Change, Operation, PolicyEditRequest, RuleChangeOptions};
use ceview_checker::{Action, Event, Outcome, Policy, Timestamp};

use super::Coordinator;
use super::operators::is_conflict;
use crate::plan::render_grant;
use crate::scenario::PolicyEdit;

const GRANTS_END: &str = "  ],\n";

#[derive(Default)]
pub struct EditLog {
    /// When each request without a reply was sent.
    pending: BTreeMap<u32, Timestamp>,
    /// By change ID.
    unrecorded: BTreeMap<u64, SavedEdit>,
    latencies_ms: Vec<f64>,
}

struct SavedEdit {
    request: u32,
    sent_at: Timestamp,
    replied_at: Timestamp,
    /// Whether the policy now has each edited grant.
    flags: BTreeMap<usize, bool>,
    edit: PolicyEdit,
}

impl Coordinator {
    pub(super) async fn submit_merged_edit(
        &self,
        edit: &PolicyEdit,
        repetition: usize,
    ) -> Result<Vec<Change>> {
        let client = self.get_operator_client(edit.operator.as_deref()).await?;
        // The read, and the attempts that lose a conflict, count toward the change's times.
        let due_at = Timestamp::now();
        let options = RuleChangeOptions {
            overlap: edit.overlap == Some(true),
            no_overlap: edit.overlap == Some(false),
            deadline: edit.deadline,
            ..RuleChangeOptions::default()
        };
        loop {
            let base = client.get_policy().await?;
            let (text, flags) = self.edit_text(base.text.clone(), edit, repetition).await?;
            let operation =
                Operation::EditPolicy(PolicyEditRequest::new(base.id, &base.text, &text, options));
            let (request, sent_at) = (self.allocate_id(), Timestamp::now());
            self.edit_log.lock().pending.insert(request, sent_at);
            let result = client.submit(&operation).await.map_err(anyhow::Error::from);
            let replied_at = Timestamp::now();
            let change =
                result.as_ref().ok().filter(|it| !it.is_unchanged).and_then(|it| it.change.clone());
            {
                let mut log = self.edit_log.lock();
                log.pending.remove(&request);
                if let Some(change) = &change {
                    self.history.record_at(due_at, Event::Due { request });
                    let saved =
                        SavedEdit { request, sent_at, replied_at, flags, edit: edit.clone() };
                    log.unrecorded.insert(change.id, saved);
                    log.latencies_ms.push(replied_at.since(due_at).as_secs_f64() * 1000.0);
                }
            }
            self.record_saved_edits().await;
            if result.as_ref().is_err_and(is_conflict) {
                let count = self.conflict_count.fetch_add(1, Relaxed) + 1;
                self.record_measurement("policy_conflict_count", count.into());
                continue;
            }
            result?;
            self.record_changes(sent_at, change.as_slice(), false);
            return Ok(Vec::from_iter(change));
        }
    }

    /// Removes the lines of grants from `text`, and appends others.
    async fn edit_text(
        &self,
        mut text: String,
        edit: &PolicyEdit,
        repetition: usize,
    ) -> Result<(String, BTreeMap<usize, bool>)> {
        let mut flags = BTreeMap::new();
        for (patterns, value) in
            [(&edit.add, Some(true)), (&edit.remove, Some(false)), (&edit.toggle, None)]
        {
            for pattern in patterns.iter() {
                for index in self.plan.rules.select(pattern, repetition)? {
                    let policy = Policy { grants: vec![self.plan.rules.grants[index].clone()] };
                    let policy =
                        self.mesh.lock().await.translate_policy(&self.plan, policy, u64::MAX);
                    let line = render_grant(&policy.grants[0]);
                    let offset = text.find(&line);
                    let is_enabled = value.unwrap_or(offset.is_none());
                    ensure!(
                        text.contains(GRANTS_END),
                        "the policy is not one that the lab rendered"
                    );
                    match (offset, text.find(GRANTS_END)) {
                        (Some(offset), _) if !is_enabled => {
                            text.replace_range(offset..offset + line.len(), "")
                        }
                        (None, Some(end)) if is_enabled => text.insert_str(end, &line),
                        _ => {}
                    }
                    flags.insert(index, is_enabled);
                }
            }
        }
        Ok((text, flags))
    }

    /// Records the edits that no pending request can precede.
    async fn record_saved_edits(&self) {
        let mesh = &mut *self.mesh.lock().await;
        let log = &mut *self.edit_log.lock();
        let first_sent_at = log.pending.values().min().copied();
        let is_known = |edit: &SavedEdit| first_sent_at.is_none_or(|it| edit.replied_at < it);
        let Some((&last_id, _)) = log.unrecorded.iter().rfind(|it| is_known(it.1)) else { return };
        for (id, saved) in log.unrecorded.extract_if(..=last_id, |_, _| true) {
            let SavedEdit { request, sent_at, replied_at, flags, edit } = saved;
            flags.into_iter().for_each(|(index, is_enabled)| mesh.grant_flags[index] = is_enabled);
            mesh.policy_id = id;
            let policy = self.plan.rules.build_recorded_policy(&mesh.grant_flags);
            let action = Box::new(Action::ApplyPolicy {
                policy: Some(mesh.translate_policy(&self.plan, policy, id)),
                retags: Vec::new(),
                is_overlapping: edit.overlap.unwrap_or(mesh.is_overlapping),
                deadline: edit.deadline,
            });
            self.history.record_at(sent_at, Event::Requested { request, action });
            self.history.record_at(
                replied_at,
                Event::Replied { request, outcome: Outcome::Saved(Some(id)) },
            );
        }
        // A report keeps the highest value of a measurement, so these wait for the last edit.
        let changes = self.plan.scenario.changes.iter();
        let edits = changes.filter(|it| matches!(it.action, crate::scenario::Action::Policy(_)));
        if log.latencies_ms.len() != edits.map(|it| it.repeat).sum::<usize>() {
            return;
        }
        log.latencies_ms.sort_by(f64::total_cmp);
        for (name, percent) in
            [("edit_saved_median_ms", 50), ("edit_saved_p99_ms", 99), ("edit_saved_max_ms", 100)]
        {
            self.record_measurement(
                name,
                log.latencies_ms[(log.latencies_ms.len() * percent).div_ceil(100) - 1],
            );
        }
    }
}
