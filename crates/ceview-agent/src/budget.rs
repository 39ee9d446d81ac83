//! Limits how many tasks do public-key arithmetic at once.
//!
//! A task holds a permit for a number of steps, and yields to the runtime every millisecond or so.
//! There are fewer permits than workers, so one worker is always free for packets and updates.
//!
//! Work that starts handshakes gets one grant for each round of the work that finishes them. A
//! host that started them faster would let them expire in its own queues, and start them again
//! (`journal/crypto-budget.md`).
//!
//! A task also yields between getting a permit and using it. tokio polls sockets and timers only
//! when a worker is idle, after a yield, or after 61 tasks, so a permit that passed directly from
//! task to task would block them for 61 time slices.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MIN_STEP_COUNT: usize = 4;
const MAX_STEP_COUNT: usize = 256;
const PEERS_PER_EXTRA_STEP: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Starts handshakes, and so causes more work.
    Initiate,
    /// Another node or a controller is waiting for the result.
    Respond,
}

#[derive(Clone)]
pub struct CryptoBudget {
    permits: Arc<Semaphore>,
    /// Admits one `Priority::Initiate` task at a time to the queue of `permits`.
    initiators: Arc<Semaphore>,
}

pub struct Grant {
    pub remaining_step_count: usize,
    _permit: Option<OwnedSemaphorePermit>,
}

pub type GrantFuture = Pin<Box<dyn Future<Output = Grant> + Send>>;

impl CryptoBudget {
    pub fn new(worker_count: usize) -> Self {
        let permit_count = (worker_count - worker_count.div_ceil(4)).max(1);
        Self {
            permits: Arc::new(Semaphore::new(permit_count)),
            initiators: Arc::new(Semaphore::new(1)),
        }
    }

    /// Waits for a permit whose step count grows with `peer_count`.
    pub async fn acquire_grant(self, priority: Priority, peer_count: usize) -> Grant {
        // Acquiring fails only on a closed semaphore, and these are never closed.
        let _admission = match priority {
            Priority::Initiate => self.initiators.acquire().await.ok(),
            Priority::Respond => None,
        };
        let step_count = MIN_STEP_COUNT + peer_count / PEERS_PER_EXTRA_STEP;
        Grant {
            remaining_step_count: step_count.min(MAX_STEP_COUNT),
            _permit: self.permits.acquire_owned().await.ok(),
        }
    }

    /// Runs `future`, holding a permit during each poll and none in between. It waits like
    /// `Priority::Respond`, so the caller must bound the number of concurrent calls.
    pub async fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            let mut permit = Some(self.permits.acquire().await);
            tokio::task::yield_now().await;
            // The second poll happens when `future` wakes the task, and starts the next round.
            let output = poll_fn(|context| match permit.take() {
                Some(_permit) => future.as_mut().poll(context).map(Some),
                None => Poll::Ready(None),
            });
            if let Some(output) = output.await {
                return output;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn initiators_get_one_grant_for_each_round_of_responders() {
        let (budget, grants) = (CryptoBudget::new(4), Arc::new(Mutex::new(Vec::new())));
        let mut tasks = JoinSet::new();
        for priority in [vec![Priority::Initiate; 300], vec![Priority::Respond; 100]].concat() {
            let (budget, grants) = (budget.clone(), grants.clone());
            tasks.spawn(async move {
                while grants.lock().len() < 10_000 {
                    let _grant = budget.clone().acquire_grant(priority, 0).await;
                    grants.lock().push(priority);
                    tokio::task::yield_now().await;
                }
            });
        }
        tasks.join_all().await;
        let grants = grants.lock();
        let count = grants[5000..10_000].iter().filter(|&&it| it == Priority::Initiate).count();
        assert!((40..=60).contains(&count), "initiator_count={count} of 5000 grants");
    }
}
