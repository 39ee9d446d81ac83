//! Jobs whose results a task takes back in the order in which it started them.

use std::collections::VecDeque;
use std::task::Waker;

use tokio::sync::oneshot;

use super::{Scheduler, WorkClass};

pub struct JobResults<T>(VecDeque<oneshot::Receiver<T>>);

impl<T> Default for JobResults<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Send + 'static> JobResults<T> {
    /// Starts `job`, and wakes `waker` when it has finished.
    pub fn spawn_job(
        &mut self,
        scheduler: &Scheduler,
        class: WorkClass,
        waker: Waker,
        job: impl FnOnce() -> T + Send + 'static,
    ) {
        let (sender, receiver) = oneshot::channel();
        self.0.push_back(receiver);
        scheduler.spawn_job(class, move || {
            if sender.send(job()).is_ok() {
                waker.wake();
            }
        });
    }

    /// Returns the number of jobs whose results have not been taken.
    pub fn count_pending(&self) -> usize {
        self.0.len()
    }

    /// Returns the result of the oldest job if it has finished.
    pub fn take_result(&mut self) -> Option<T> {
        let result = self.0.front_mut()?.try_recv().ok()?;
        self.0.pop_front();
        Some(result)
    }
}
