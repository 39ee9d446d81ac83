//! Upgrades the mesh state to the newest version, once every controller supports that version.

use std::time::Duration;

use anyhow::Result;
use ceview_rollout::{Action, FormatVersion};

use super::messages::{Request, Response};
use super::replica::{Raft, Replica};
use super::types::ControllerId;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Replica {
    /// Returns once the mesh has the newest version.
    pub(super) async fn upgrade_mesh(&self, raft: &Raft) -> Result<()> {
        self.upgrade_mesh_until(raft, FormatVersion::V4).await;
        self.log.enable_tail().await;
        self.upgrade_mesh_until(raft, FormatVersion::LATEST).await;
        Ok(())
    }

    async fn upgrade_mesh_until(&self, raft: &Raft, min_version: FormatVersion) {
        while self.get_format_version() < min_version {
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
