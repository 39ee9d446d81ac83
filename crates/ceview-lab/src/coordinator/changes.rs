//! Plays the changes of a timeline, and emits an event for each step that they reach.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ceview_api::{Change, ChangeKind, ChangeState, ClientError};
use ceview_checker::Timestamp;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Coordinator;
use super::costs::MIN_MEASURED_PAUSE;
use crate::plan::list_steps;
use crate::scenario::{self, Action, Trigger, WaitState};

const STEP_POLL_INTERVAL: Duration = Duration::from_millis(3);
/// The steps that are states of the change, and need no polling.
const STATE_STEPS: [&str; 3] = ["saved", "running", "enforced"];

#[derive(Clone)]
pub struct SubmittedChange {
    pub id: u64,
    /// The name in the scenario.
    pub name: String,
    /// The controller fault that started between the request and `enforced`.
    pub interrupted_by: Option<String>,
    pub applied_within: Option<Duration>,
    pub state: ChangeState,
}

/// One submitted repetition of a change in the scenario.
#[derive(Clone)]
struct Repetition {
    item_index: usize,
    is_last: bool,
    requested_at: Instant,
    change: Change,
}

impl Coordinator {
    pub(super) async fn play_change(self: &Arc<Self>, item_index: usize) -> Result<()> {
        let item = &self.plan.scenario.changes[item_index];
        let previous = item_index.checked_sub(1).map(|index| &self.plan.scenario.changes[index]);
        let after_previous =
            previous.map(|previous| Trigger::at_event(format!("{}.done", previous.name)));
        self.events.wait_for(&item.at.clone().or(after_previous).unwrap_or_default()).await;
        for index in 0..item.repeat {
            super::events::sleep_until(Instant::now() + item.pause).await;
            if matches!(item.action, Action::RotateKeys { .. }) && item.refused.is_none() {
                self.measure_first_rotation(&item.name).await;
            }
            let reading = self.start_change_cost(item).await;
            if index == 0 {
                self.print(&format!("{}: starting", item.name));
                self.events.emit(format!("{}.start", item.name));
            }
            let requested_at = Instant::now();
            let first_request = (index == 0).then_some(item_index as u32);
            let result = self.submit_action(&item.action, index, first_request).await;
            if let Some(expected_text) = &item.refused {
                check_refusal(result, expected_text)?;
                continue;
            }
            for change in result? {
                let repetition = Repetition {
                    item_index,
                    is_last: index + 1 == item.repeat,
                    requested_at,
                    change,
                };
                let expected_state = match item.wait {
                    WaitState::Saved => ChangeState::Queued,
                    WaitState::Enforced => ChangeState::Enforced,
                    WaitState::Complete => ChangeState::Complete,
                };
                if list_steps(&item.action).is_empty() {
                    let (coordinator, id) = (self.clone(), repetition.change.id);
                    // The checker needs to know when each change ends.
                    self.spawn_background(async move {
                        coordinator.wait_for_change_state(id, ChangeState::Complete).await.map(drop)
                    });
                    self.wait_for_change_state(id, expected_state).await?;
                } else {
                    self.start_following(repetition)
                        .wait_for(|state| *state >= expected_state)
                        .await?;
                }
            }
            if let Some(reading) = reading {
                self.finish_change_cost(item.name.clone(), reading);
            }
        }
        Ok(())
    }

    /// Returns the ID of the last submitted repetition of the change `name`.
    pub(super) fn find_change_id(&self, name: &str) -> Result<u64> {
        let id =
            self.changes.lock().iter().rfind(|change| change.name == name).map(|change| change.id);
        id.with_context(|| format!("change {name:?} has not been saved yet"))
    }

    /// Follows the change until it ends, and returns a receiver of its state.
    fn start_following(self: &Arc<Self>, repetition: Repetition) -> watch::Receiver<ChangeState> {
        let item = &self.plan.scenario.changes[repetition.item_index];
        let (id, name) = (repetition.change.id, item.name.clone());
        self.changes.lock().push(SubmittedChange {
            id,
            name,
            interrupted_by: None,
            applied_within: item.applied_within,
            state: ChangeState::Queued,
        });
        self.events.emit(format!("{}.saved", item.name));
        if self.needs_step_polling(item) {
            self.spawn_background(self.clone().poll_steps(repetition.clone()));
        }
        let (states, receiver) = watch::channel(ChangeState::Queued);
        self.spawn_background(self.clone().follow_states(repetition, states));
        receiver
    }

    async fn follow_states(
        self: Arc<Self>,
        repetition: Repetition,
        states: watch::Sender<ChangeState>,
    ) -> Result<()> {
        let Repetition { item_index, is_last, requested_at, mut change } = repetition;
        let item = &self.plan.scenario.changes[item_index];
        for state in [ChangeState::Running, ChangeState::Enforced, ChangeState::Complete] {
            let is_new = change.state < state;
            if is_new {
                change = self.wait_for_change_state(change.id, state).await?;
            }
            // A measurement takes time from the next repetition, unless the change pauses.
            if state == ChangeState::Running
                && (item.repeat == 1 || item.pause >= MIN_MEASURED_PAUSE)
            {
                self.start_change_phase(&item.name, &change);
            }
            if is_new && state != ChangeState::Running {
                let Change { id, kind, state, .. } = change;
                self.print(&format!(
                    "{}: change {id} ({kind}) is {state} after {:.1?}",
                    item.name,
                    requested_at.elapsed()
                ));
            }
            if let Some(submitted) = self.changes.lock().iter_mut().rfind(|it| it.id == change.id) {
                submitted.state = state;
            }
            if state != ChangeState::Complete || is_last {
                self.events.emit(format!("{}.{state}", item.name));
            }
            states.send_replace(state);
            if (change.kind, change.state, state)
                == (ChangeKind::Policy, ChangeState::Enforced, ChangeState::Enforced)
            {
                self.spawn_background(self.clone().observe_open_flows(change.id));
            }
        }
        Ok(())
    }

    /// Polling costs the cluster some work, so it happens only if a trigger needs a step.
    fn needs_step_polling(&self, item: &scenario::Change) -> bool {
        let steps = || list_steps(&item.action).iter().filter(|step| !STATE_STEPS.contains(step));
        self.plan.scenario.iter_triggers().filter_map(Trigger::split_event).any(|(name, event)| {
            name == item.name && steps().any(|step| event == *step || event == Trigger::EACH_STEP)
        })
    }

    /// Emits each step when its first node has passed it.
    async fn poll_steps(self: Arc<Self>, repetition: Repetition) -> Result<()> {
        let item = &self.plan.scenario.changes[repetition.item_index];
        let mut pending_steps = list_steps(&item.action).to_vec();
        pending_steps.retain(|step| !STATE_STEPS.contains(step));
        loop {
            let started_at = Timestamp::now();
            let detail = self.get_client().get_change(repetition.change.id, 1).await?;
            let has_ended = detail.change.state >= ChangeState::Complete;
            let is_reached = |name: &mut &str| {
                has_ended
                    || detail.steps.iter().any(|step| step.name == *name && step.done_count > 0)
            };
            for step in pending_steps.extract_if(.., is_reached) {
                self.record_changes(started_at, std::slice::from_ref(&detail.change), false);
                self.events.emit(format!("{}.{step}", item.name));
            }
            if pending_steps.is_empty() {
                return Ok(());
            }
            tokio::time::sleep(STEP_POLL_INTERVAL).await;
        }
    }
}

fn check_refusal(result: Result<Vec<Change>>, expected_text: &str) -> Result<()> {
    let Err(error) = result else { bail!("expected a refusal, but the cluster saved it") };
    match error.downcast_ref() {
        Some(ClientError::Refused(problem)) if problem.message.contains(expected_text) => Ok(()),
        _ => Err(error.context(format!("expected a refusal with {expected_text:?}"))),
    }
}
