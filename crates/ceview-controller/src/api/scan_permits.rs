//! Limits how many copies of the state are scanned at once.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each scan holds a copy of the state that grows while entries are applied.
pub const MAX_CONCURRENT_SCAN_COUNT: usize = 4;
/// A dry run's work depends on its input, and goes on after its client has left. The other permits
/// are therefore kept for reads and metrics.
const MAX_CONCURRENT_DRY_RUN_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScanKind {
    Read,
    DryRun,
}

#[derive(Clone)]
pub struct ScanPermits {
    all: Arc<Semaphore>,
    dry_runs: Arc<Semaphore>,
}

pub struct ScanPermit {
    _permits: (Option<OwnedSemaphorePermit>, OwnedSemaphorePermit),
}

impl Default for ScanPermits {
    fn default() -> Self {
        Self {
            all: Arc::new(Semaphore::new(MAX_CONCURRENT_SCAN_COUNT)),
            dry_runs: Arc::new(Semaphore::new(MAX_CONCURRENT_DRY_RUN_COUNT)),
        }
    }
}

impl ScanPermits {
    pub async fn acquire(&self, kind: ScanKind) -> ScanPermit {
        let acquire = async |semaphore: Arc<Semaphore>| {
            semaphore.acquire_owned().await.expect("never closed")
        };
        let dry_run = match kind {
            ScanKind::Read => None,
            ScanKind::DryRun => Some(acquire(self.dry_runs.clone()).await),
        };
        ScanPermit { _permits: (dry_run, acquire(self.all.clone()).await) }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn no_number_of_dry_runs_blocks_a_read() {
        let permits = ScanPermits::default();
        let mut dry_runs =
            Vec::from_iter((0..10).map(|_| permits.acquire(ScanKind::DryRun).boxed()));
        let running = Vec::from_iter(dry_runs.iter_mut().filter_map(FutureExt::now_or_never));
        assert_eq!(running.len(), MAX_CONCURRENT_DRY_RUN_COUNT);
        assert!(permits.acquire(ScanKind::Read).now_or_never().is_some());
    }
}
