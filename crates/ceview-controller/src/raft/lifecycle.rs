//! Starts and stops the tasks of a replica.

use std::time::Duration;

use anyhow::Result;
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::replica::{Replica, wait_for_other_leader};
use super::server;

const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_millis(500);

/// Only a new process can load a replaced state, or repeat the recovery.
pub(crate) struct RestartRequired;

impl Replica {
    /// Recovers, and then takes part in the cluster.
    pub(crate) async fn run(self, peer_listener: TcpListener) -> Result<RestartRequired> {
        tokio::spawn(server::serve(peer_listener, self.clone()));
        let participate = async {
            let raft = self.start_raft().await?;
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
        timeout(SHUTDOWN_STEP_TIMEOUT, self.log.close()).await.ok();
    }
}
