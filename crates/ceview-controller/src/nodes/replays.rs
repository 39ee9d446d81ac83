//! Prepares and encodes the replays of long backlogs, a few at a time and outside the state's lock.
//!
//! Any number of returning nodes therefore delays neither entries nor the other admissions (R23).

use std::sync::{Arc, Weak};

use anyhow::Context;
use ceview_rollout::MergeCache;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_CONCURRENT_COUNT: usize = 4;
/// Replays get at most one in this many cores, or else one.
const CORE_DIVISOR: usize = 4;

pub struct Replays {
    permits: Arc<Semaphore>,
    /// It lives as long as a node has a permit or waits for one.
    cache: Mutex<Weak<MergeCache>>,
}

/// The right to use one thread.
pub struct ReplayPermit {
    _permit: OwnedSemaphorePermit,
    cache: Arc<MergeCache>,
}

impl Default for Replays {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let permit_count = (core_count / CORE_DIVISOR).clamp(1, MAX_CONCURRENT_COUNT);
        Self { permits: Arc::new(Semaphore::new(permit_count)), cache: Mutex::default() }
    }
}

impl Replays {
    pub async fn acquire_permit(&self) -> ReplayPermit {
        let cache = self.share_cache();
        let permit = self.permits.clone().acquire_owned().await.expect("it is never closed");
        ReplayPermit { _permit: permit, cache }
    }

    fn share_cache(&self) -> Arc<MergeCache> {
        let mut shared = self.cache.lock();
        let cache = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&cache);
        cache
    }
}

impl ReplayPermit {
    /// Runs `job` on a blocking thread, which keeps the permit if the returned future is dropped.
    pub async fn run_job<T: Send + 'static>(
        self,
        job: impl FnOnce(&MergeCache) -> T + Send + 'static,
    ) -> anyhow::Result<(T, Self)> {
        let result = crate::heap::spawn_blocking(move || (job(&self.cache), self));
        result.await.context("the controller is shutting down")
    }
}
