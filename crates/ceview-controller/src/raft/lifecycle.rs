//! Starts and stops the tasks of a replica.

use std::time::Duration;

use anyhow::Result;
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::disk_health::HANG_TIMEOUT;
use super::replica::{Replica, wait_for_other_leader};
use super::server;

const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_millis(500);
/// The last transaction of the log and the final record take about eight syncs.
const FINAL_WRITE_TIMEOUT: Duration = HANG_TIMEOUT;

/// Only a new process can load a replaced state, or repeat the recovery.
pub(crate) struct RestartRequired;

impl Replica {
    /// Recovers, and then takes part in the cluster.
    pub(crate) async fn run(self, peer_listener: TcpListener) -> Result<RestartRequired> {
        tokio::spawn(server::serve(peer_listener, self.clone()));
        let participate = async {
            let raft = tokio::select! {
             result = self.start_raft() => result?,
             error = self.detect_move_into_range() => return Err(error),
            };
            tokio::try_join!(self.end_constraints(), self.run_maintenance(raft))
        };
        let verdict = tokio::select! {
            biased;
            verdict = self.rollback.verdict.wait() => verdict,
            Err(error) = participate => return Err(error),
        };
        self.prepare_restart(verdict).await.map(|()| RestartRequired)
    }

    /// Hands over the leadership, stops Raft and closes the log.
    pub(crate) async fn shut_down(&self) {
        let mut is_raft_stopped = false;
        if let Some(raft) = self.raft.get() {
            if self.transfer_leadership_to_peer(raft, true).await {
                timeout(SHUTDOWN_STEP_TIMEOUT, wait_for_other_leader(raft, self.id)).await.ok();
            }
            self.stopping.cancel();
            is_raft_stopped = timeout(SHUTDOWN_STEP_TIMEOUT, raft.shutdown()).await.is_ok();
        }
        let close_log = async {
            self.log.close().await;
            if is_raft_stopped && let Err(error) = self.store_final_record().await {
                tracing::warn!("the next start needs every voter or a leader: {error:#}");
            }
        };
        let is_disk_working = self.log.describe_disk_problem().is_none();
        let limit = if is_disk_working { FINAL_WRITE_TIMEOUT } else { SHUTDOWN_STEP_TIMEOUT };
        timeout(limit, close_log).await.ok();
    }
}
