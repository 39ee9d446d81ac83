//! Limits how many tasks do public-key arithmetic at once.
//!
//! A task holds a permit for a number of steps, and yields to the runtime every millisecond or so.
//! There are fewer permits than workers, so one worker is always free for packets and updates.
//!
//! A task also yields between getting a permit and using it. tokio polls sockets and timers only
//! when a worker is idle, after a yield, or after 61 tasks, so a permit that passed directly from
//! task to task would block them for 61 time slices.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A node with this many peers is a hub. Each of its handshakes has a peer waiting for it.
const MIN_HUB_PEER_COUNT: usize = 16;
/// Comparable to the number of hubs on a large host. Far fewer would starve the other nodes, whose
/// answers the hubs wait for (`journal/crypto-budget.md`).
const ADMISSION_COUNT: usize = 256;
const MIN_STEP_COUNT: usize = 4;
const MAX_STEP_COUNT: usize = 256;
const PEERS_PER_EXTRA_STEP: usize = 32;

#[derive(Clone)]
pub struct CryptoBudget {
    permits: Arc<Semaphore>,
    /// Admits other tasks to the queue of `permits` in limited numbers, so that a hub never
    /// waits behind thousands of them.
    admissions: Arc<Semaphore>,
}

pub struct Grant {
    pub remaining_step_count: usize,
    _permit: Option<OwnedSemaphorePermit>,
    _admission: Option<OwnedSemaphorePermit>,
}

pub type GrantFuture = Pin<Box<dyn Future<Output = Grant> + Send>>;

impl CryptoBudget {
    pub fn new(worker_count: usize) -> Self {
        let permit_count = (worker_count - worker_count.div_ceil(4)).max(1);
        Self {
            permits: Arc::new(Semaphore::new(permit_count)),
            admissions: Arc::new(Semaphore::new(ADMISSION_COUNT)),
        }
    }

    /// Waits for a permit whose step count grows with `peer_count`.
    pub async fn acquire_grant(self, peer_count: usize) -> Grant {
        // Acquiring fails only on a closed semaphore, and these are never closed.
        let admission = match peer_count < MIN_HUB_PEER_COUNT {
            true => self.admissions.acquire_owned().await.ok(),
            false => None,
        };
        let step_count = MIN_STEP_COUNT + peer_count / PEERS_PER_EXTRA_STEP;
        Grant {
            remaining_step_count: step_count.min(MAX_STEP_COUNT),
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
    async fn hubs_and_other_nodes_share_the_permits() {
        let (budget, grants) = (CryptoBudget::new(4), Arc::new(Mutex::new(Vec::new())));
        let mut tasks = JoinSet::new();
        for peer_count in [vec![3; 4700], vec![500; 300]].concat() {
            let (budget, grants) = (budget.clone(), grants.clone());
            tasks.spawn(async move {
                while grants.lock().len() < 10_000 {
                    let _grant = budget.clone().acquire_grant(peer_count).await;
                    grants.lock().push(peer_count);
                    tokio::task::yield_now().await;
                }
            });
        }
        tasks.join_all().await;
        let hub_count =
            grants.lock()[5000..10_000].iter().filter(|&&peer_count| peer_count == 500).count();
        assert!((1500..3500).contains(&hub_count), "hub_count={hub_count} of 5000 grants");
    }
}
