//! Limits how many tasks do public-key arithmetic at once.
//!
//! A task holds a permit for a turn of several operations, and yields to the runtime after each.
//! There are fewer permits than workers, so one worker is always free for packets and updates.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A node with this many peers is a hub. Each of its handshakes has a peer waiting for it.
const MIN_HUB_PEER_COUNT: usize = 16;
const MIN_TURN_LENGTH: usize = 4;
const MAX_TURN_LENGTH: usize = 256;
const PEERS_PER_EXTRA_STEP: usize = 32;

#[derive(Clone)]
pub struct CryptoBudget {
    permits: Arc<Semaphore>,
    /// Admits other tasks to the queue of `permits` a few at a time, so that a hub never waits
    /// behind thousands of them.
    admissions: Arc<Semaphore>,
}

pub struct Turn {
    pub remaining_step_count: usize,
    _permit: Option<OwnedSemaphorePermit>,
    _admission: Option<OwnedSemaphorePermit>,
}

pub type TurnFuture = Pin<Box<dyn Future<Output = Turn> + Send>>;

impl CryptoBudget {
    pub fn new(worker_count: usize) -> Self {
        let permit_count = (worker_count - worker_count.div_ceil(8)).max(1);
        Self {
            permits: Arc::new(Semaphore::new(permit_count)),
            admissions: Arc::new(Semaphore::new(permit_count * 2)),
        }
    }

    /// Waits for a turn whose length grows with `peer_count`.
    pub async fn acquire_turn(self, peer_count: usize) -> Turn {
        // Acquiring fails only on a closed semaphore, and these are never closed.
        let admission = match peer_count < MIN_HUB_PEER_COUNT {
            true => self.admissions.acquire_owned().await.ok(),
            false => None,
        };
        let step_count = MIN_TURN_LENGTH + peer_count / PEERS_PER_EXTRA_STEP;
        Turn {
            remaining_step_count: step_count.min(MAX_TURN_LENGTH),
            _permit: self.permits.acquire_owned().await.ok(),
            _admission: admission,
        }
    }

    /// Runs `future`, holding a permit during each poll and none in between. It waits like a hub,
    /// so the caller must bound the number of concurrent calls.
    pub async fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            let mut permit = Some(self.permits.acquire().await);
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
