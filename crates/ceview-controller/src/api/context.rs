//! What every handler shares.

use std::sync::Arc;
use std::time::SystemTime;

use axum::Json;
use ceview_rollout::Mesh;
use parking_lot::RwLockReadGuard;
use tokio::sync::{RwLock, Semaphore};
use utoipa_axum::router::OpenApiRouter;

use super::error::ApiError;
use super::request_metrics::RequestMetrics;
use super::scan_permits::{MAX_CONCURRENT_SCAN_COUNT, ScanPermits};
use crate::raft::Replica;
use crate::state::SharedState;

pub type Routes = OpenApiRouter<Api>;
pub type JsonResult<T> = Result<Json<T>, ApiError>;

#[derive(Clone)]
pub struct Api {
    pub state: Arc<SharedState>,
    pub replica: Replica,
    pub scan_permits: ScanPermits,
    /// Writes validate under permits of their own, so that they never queue behind reads.
    pub prepare_permits: Arc<Semaphore>,
    /// Shared by retags of single nodes, and exclusive for other changes of the policy.
    pub policy_lock: Arc<RwLock<()>>,
    pub metrics: RequestMetrics,
}

impl Api {
    pub fn new(state: Arc<SharedState>, replica: Replica) -> Self {
        Self {
            state,
            replica,
            scan_permits: ScanPermits::default(),
            prepare_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_SCAN_COUNT)),
            policy_lock: Arc::default(),
            metrics: RequestMetrics::default(),
        }
    }

    /// An entry can hold the lock for hundreds of milliseconds. Other requests then move to another
    /// thread, so that none waits for one entry more than it has to.
    pub fn read_state(&self) -> RwLockReadGuard<'_, Mesh> {
        self.state.try_read().unwrap_or_else(|| tokio::task::block_in_place(|| self.state.read()))
    }
}

pub fn get_unix_ms() -> u64 {
    crate::raft::to_unix_ms(SystemTime::now())
}
