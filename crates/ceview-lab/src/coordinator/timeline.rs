//! Plays every item of the timeline concurrently, each from its own trigger.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::JoinSet;

use super::{Coordinator, catch_panic};
use crate::plan::ALL_CHANGES;
use crate::scenario::Trigger;

impl Coordinator {
    /// Returns when every item is done, at the scenario's timeout, or on an interrupt. An item that fails
    /// also counts as done, so that the faults which wait for it end and the history can be judged.
    pub(super) async fn play_timeline(self: &Arc<Self>) {
        let scenario = &self.plan.scenario;
        let mut tasks = JoinSet::new();
        let mut pending_names = BTreeSet::new();
        let mut spawn_item = |name: &str, item: BoxFuture<'static, Result<()>>| {
            pending_names.insert(name.to_owned());
            let name = name.to_owned();
            tasks.spawn(catch_panic(item).map(|result| (name, result)));
        };
        for (index, change) in scenario.changes.iter().enumerate() {
            let this = self.clone();
            spawn_item(&change.name, async move { this.play_change(index).await }.boxed());
        }
        for (index, fault) in scenario.faults.iter().enumerate() {
            spawn_item(&fault.name, self.clone().play_fault(index).boxed());
        }
        for (index, expectation) in scenario.expectations.iter().enumerate() {
            spawn_item(&expectation.name, self.clone().check_expectation(index).boxed());
        }
        spawn_item(ALL_CHANGES, self.clone().wait_for_all_changes().boxed());
        self.events.emit(Trigger::START.into());
        let deadline = tokio::time::Instant::now() + scenario.timeout;
        while let Some(Ok(Some(Ok((name, result))))) = self
            .early_end
            .run_until_cancelled(tokio::time::timeout_at(deadline, tasks.join_next()))
            .await
        {
            if let Err(error) = result {
                self.add_failure(format!("{name}: {error:#}"));
            }
            self.events.emit(format!("{name}.done"));
            pending_names.remove(&name);
        }
        pending_names.remove(ALL_CHANGES);
        if !pending_names.is_empty() {
            let cause = match self.early_end.is_cancelled() {
                true => "an interrupt".into(),
                false => format!("timeout={:?}", scenario.timeout),
            };
            self.add_failure(format!("after {cause}, these items are not done: {pending_names:?}"));
        }
    }

    async fn wait_for_all_changes(self: Arc<Self>) -> Result<()> {
        for change in &self.plan.scenario.changes {
            self.events.wait_for(&Trigger::at_event(format!("{}.done", change.name))).await;
        }
        Ok(())
    }
}
