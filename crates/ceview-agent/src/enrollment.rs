//! Decides which stored nodes an agent process runs, and supplies the token for new ones.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use futures::future::try_join_all;

use crate::{Host, NodeConfig, NodeHandle};

const TOKEN_FILE_NAME: &str = "token";
const MAX_LISTED_NAME_COUNT: usize = 5;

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

    /// A node forwards only after its enrollment is on disk.
    pub async fn delete_after_enrollment(self, nodes: Vec<NodeHandle>) {
        if try_join_all(nodes.iter().map(NodeHandle::wait_until_forwarding)).await.is_ok()
            && let Err(error) = std::fs::remove_file(&self.0)
        {
            tracing::warn!(path = ?self.0, %error, "cannot delete the enrollment token");
        }
    }
}
