//! The upgrades of the mesh state. The leader takes an earlier state to version 5 by itself. The
//! operator finalizes the upgrade to the latest version, so that a downgrade is possible until then.

use std::time::{Duration, Instant};

use anyhow::Result;
use ceview_api::upgrade::{PendingController, UpgradeStatus};
use ceview_rollout::{Action, FormatVersion};

use super::messages::{Request, Response};
use super::replica::{Raft, Replica};
use super::types::{ControllerId, Member};

const MIGRATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MIGRATION_WARNING_DELAY: Duration = Duration::from_secs(2);
const MIGRATION_WARNING_INTERVAL: Duration = Duration::from_secs(30);

impl Replica {
    /// Returns once the mesh has a version that [`ceview_rollout::Mesh`] supports.
    pub(super) async fn upgrade_mesh(&self, raft: &Raft) -> Result<()> {
        self.migrate_legacy_mesh(raft).await;
        self.log.enable_tail().await;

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

    /// The status lacks the warnings, which need the mesh.
    pub async fn get_upgrade_status(&self) -> UpgradeStatus {
        let version = self.get_format_version();
        UpgradeStatus {
            state_version: version.0,
            latest_state_version: FormatVersion::LATEST.0,
            pending_controllers: match version < FormatVersion::LATEST {
                true => self.list_pending_controllers().await,
                false => Vec::new(),
            },
            warnings: Vec::new(),
        }
    }

    pub(super) async fn get_upgrade_warning(&self) -> Option<String> {
        let status = Some(self.get_upgrade_status().await).filter(|it| !it.is_finalized())?;
        let next_step = match status.describe_pending_controllers() {
            Some(pending) => format!("{pending}; upgrade or remove them, then run"),
            None => "every controller is upgraded; to end the option of a downgrade, run".into(),
        };
        Some(format!(
            "the upgrade from state version {} to {} is not finalized, so new features are off: \
             {next_step} `ceview controller finalize-upgrade`",
            status.state_version, status.latest_state_version
        ))
    }

    /// Lists the other members, voting or not, that do not answer that they support
    /// [`FormatVersion::LATEST`].
    async fn list_pending_controllers(&self) -> Vec<PendingController> {
        let ask = async |(&id, member): (&ControllerId, &Member)| {
            let (request, timeout) = (Request::GetFormatVersion, self.get_status_timeout());
            let max_state_version = match self.connections.call(id, &request, timeout).await {
                Ok(Response::FormatVersion(version)) if version >= FormatVersion::LATEST => {
                    return None;
                }
                Ok(Response::FormatVersion(version)) => Some(version.0),
                _ => None,
            };
            let peer_address = member.addresses.peer_address.clone();
            Some(PendingController { id: id.0, peer_address, max_state_version })
        };
        let membership = self.get_membership();
        let others = Vec::from_iter(membership.nodes().filter(|&(&id, _)| id != self.id).map(ask));
        futures::future::join_all(others).await.into_iter().flatten().collect()
    }
}
