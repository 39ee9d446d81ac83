//! Upgrades the mesh state to the newest version, once every controller supports that version.

use std::time::{Duration, Instant};

use anyhow::Result;
use ceview_rollout::{Action, FormatVersion};

use super::messages::{Request, Response};
use super::replica::{Raft, Replica};
use super::types::ControllerId;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MIGRATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MIGRATION_WARNING_DELAY: Duration = Duration::from_secs(2);
const MIGRATION_WARNING_INTERVAL: Duration = Duration::from_secs(30);

impl Replica {
    /// Returns once the mesh has the newest version.
    pub(super) async fn upgrade_mesh(&self, raft: &Raft) -> Result<()> {
        self.migrate_legacy_mesh(raft).await;
        self.log.enable_tail().await;
        self.upgrade_to_latest_version(raft).await;
        Ok(())
    }

    /// Runs `task` once the shared state holds the mesh.
    pub(crate) async fn run_after_migration<T>(self, task: impl Future<Output = T>) -> T {
        self.machine.wait_for_migration().await;
        task.await
    }

    /// Upgrades a state of release 0.2.0 or 0.3.0 to version 5. Every controller that can be in one
    /// cluster with this one supports that version.
    async fn migrate_legacy_mesh(&self, raft: &Raft) {
        let mut next_warning = Instant::now() + MIGRATION_WARNING_DELAY;
        while self.machine.is_legacy() {
            if raft.is_leader()
                && let Err(error) = self.propose_action(Action::UpgradeToVersion5).await
            {
                tracing::info!("the migration of the mesh failed and will be repeated: {error:#}");
            }
            if Instant::now() >= next_warning {
                next_warning += MIGRATION_WARNING_INTERVAL;
                tracing::warn!(
                    "the mesh state is from release 0.3.0 or earlier, so this controller serves no \
                     node or client yet; start this release on the other controllers"
                );
            }
            tokio::time::sleep(MIGRATION_POLL_INTERVAL).await;
        }
    }

    async fn upgrade_to_latest_version(&self, raft: &Raft) {
        while self.get_format_version() < FormatVersion::LATEST {
            if raft.is_leader()
                && self.list_unconfirmed_controllers().await.is_empty()
                && let Err(error) = self.propose_action(Action::UpgradeToVersion6).await
            {
                tracing::info!("the upgrade of the mesh failed and will be repeated: {error:#}");
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    pub(super) async fn get_upgrade_warning(&self) -> Option<String> {
        let version = self.get_format_version();
        if version == FormatVersion::LATEST {
            return None;
        }
        let ids = self.list_unconfirmed_controllers().await;
        let ids = Vec::from_iter(ids.iter().map(ControllerId::to_string));
        (!ids.is_empty()).then(|| {
            format!(
                "the mesh state stays at version {version} while controllers [{}] are unreachable \
                 or run an earlier release; upgrade or remove them",
                ids.join(" ")
            )
        })
    }

    /// Lists the other members, voting or not, that do not answer that they support
    /// [`FormatVersion::LATEST`].
    async fn list_unconfirmed_controllers(&self) -> Vec<ControllerId> {
        let ask = async |id| match self
            .connections
            .call(id, &Request::GetFormatVersion, self.get_status_timeout())
            .await
        {
            Ok(Response::FormatVersion(version)) if version >= FormatVersion::LATEST => None,
            _ => Some(id),
        };
        let membership = self.get_membership();
        let others = membership.nodes().map(|(&id, _)| id).filter(|&id| id != self.id);
        futures::future::join_all(others.map(ask)).await.into_iter().flatten().collect()
    }
}
