//! Decides which stored nodes an agent process runs, and supplies the token for new ones.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use ceview_model::control::ClusterInfo;
use ceview_proto::EnrollmentToken;
use futures::future::try_join_all;
use smol_str::SmolStr;

use crate::{Host, NodeConfig, NodeHandle};

const TOKEN_FILE_NAME: &str = "token";
const MAX_LISTED_NAME_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Makes `configs` run the nodes that `host` has stored, so that a changed name, such as a new host
/// name, never enrolls a second node beside the first.
pub(crate) fn select_stored_nodes(host: &Host, configs: &mut [NodeConfig]) -> anyhow::Result<()> {
    let stored_names = host.list_stored_names();
    if stored_names.is_empty() || configs.iter().any(|it| stored_names.contains(&it.name)) {
        return Ok(());
    }
    let names = Vec::from_iter(stored_names.into_iter().take(MAX_LISTED_NAME_COUNT));
    let ([config], [stored_name]) = (configs, names.as_slice()) else {
        bail!(
            "the data directory holds other nodes, such as {}; pass the --name and --nodes that \
             enrolled them, or an empty --data-dir",
            names.join(", ")
        );
    };
    tracing::info!(name = %config.name, %stored_name, "the data directory keeps its node; `ceview node rename` renames an enrolled one");
    config.enrollment_name = Some(std::mem::replace(&mut config.name, stored_name.clone()));
    Ok(())
}

/// A file with an enrollment token, which exists only until the nodes have enrolled.
pub(crate) struct TokenFile(PathBuf);

impl TokenFile {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join(TOKEN_FILE_NAME))
    }

    pub fn read_token(&self) -> anyhow::Result<Option<Arc<str>>> {
        match std::fs::read_to_string(&self.0) {
            Ok(text) => Ok(Some(text.trim_start_matches('\u{feff}').trim().into())),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot read {:?}", self.0)),
        }
    }

    /// Deletes the file once no node needs `token`. `versions` is from [`load_cluster_versions`].
    ///
    /// A node forwards only after its enrollment is on disk. One that was already enrolled can forward
    /// without a controller, and needs the token's addresses until it has stored the current ones.
    pub async fn delete_after_enrollment(
        self,
        token: Arc<str>,
        host: Host,
        nodes: Vec<NodeHandle>,
        versions: Vec<(SmolStr, u64)>,
    ) -> anyhow::Result<()> {
        try_join_all(nodes.iter().map(NodeHandle::wait_until_forwarding)).await?;
        let addresses = token.parse().map_or(Vec::new(), |it: EnrollmentToken| it.controllers);
        for (name, first_version) in versions {
            let needs_token = |cluster: &ClusterInfo| {
                cluster.version == first_version
                    && addresses.iter().any(|address| !cluster.controllers.contains(address))
            };
            while needs_token(&host.export_disk(&name).await?.0.header.cluster) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        if let Err(error) = std::fs::remove_file(&self.0) {
            tracing::warn!(path = ?self.0, %error, "cannot delete the enrollment token");
        }
        Ok(())
    }
}

/// Lists those of `configs` that are enrolled, each with its stored [`ClusterInfo::version`].
pub(crate) async fn load_cluster_versions(
    host: &Host,
    configs: &[NodeConfig],
) -> anyhow::Result<Vec<(SmolStr, u64)>> {
    let mut versions = Vec::new();
    for NodeConfig { name, .. } in configs {
        let stored = host.export_disk(name).await?.0;
        versions.extend(stored.checkpoint.map(|_| (name.clone(), stored.header.cluster.version)));
    }
    Ok(versions)
}
