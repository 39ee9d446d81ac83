//! Starts and stops the tasks of a replica.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::disk_health::HANG_TIMEOUT;
use super::replica::{Replica, wait_for_other_leader};
use super::server;

const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_millis(500);
/// The final record takes a sync of its file and one of its directory.
const FINAL_WRITE_TIMEOUT: Duration = HANG_TIMEOUT.saturating_mul(2);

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
        if let Some(raft) = self.raft.get() {
            if self.transfer_leadership_to_peer(raft, true).await {
                timeout(SHUTDOWN_STEP_TIMEOUT, wait_for_other_leader(raft, self.id)).await.ok();
            }
            self.stopping.cancel();
            timeout(SHUTDOWN_STEP_TIMEOUT, raft.shutdown()).await.ok();
        }
        let is_disk_working = self.log.describe_disk_problem().is_none();
        let limit = if is_disk_working { FINAL_WRITE_TIMEOUT } else { SHUTDOWN_STEP_TIMEOUT };
        let result = timeout(limit, self.store_final_record()).await;
        if let Err(error) =
            result.context("the disk has not stored the record of this run").flatten()
        {
            tracing::warn!("the next start may need every other voter or a leader: {error:#}");
        }
        timeout(SHUTDOWN_STEP_TIMEOUT, self.log.close()).await.ok();
    }
}
