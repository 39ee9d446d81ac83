//! What the nodes of one process share.

use std::path::{Path, PathBuf};

use crate::{AgentError, NodeConfig, NodeHandle};

/// Everything that one node has on disk. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskImage {}

/// A locked data directory and the nodes that run from it.
#[derive(Clone)]
pub struct Host {
    path: PathBuf,
}

impl Host {
    /// Creates or opens `data_directory` and locks it. Call it inside a tokio runtime.
    pub fn open(data_directory: &Path) -> Result<Self, AgentError> {
        Ok(Self { path: data_directory.into() })
    }

    /// Loads or creates the node's state, binds its socket and spawns its task. Returns without
    /// waiting for a controller. A name can be started again once its node has stopped.
    pub async fn start_node(&self, config: NodeConfig) -> Result<NodeHandle, AgentError> {
        Err(AgentError::Stopped { name: config.name })
    }

    /// Copies what the node `name` has on disk. The node may be running.
    pub async fn export_disk(&self, _name: &str) -> Result<DiskImage, AgentError> {
        Err(AgentError::DataDirectoryLocked { path: self.path.clone() })
    }

    /// Replaces what the stopped node `name` has on disk.
    pub async fn import_disk(&self, _name: &str, _image: DiskImage) -> Result<(), AgentError> {
        Err(AgentError::DataDirectoryLocked { path: self.path.clone() })
    }
}
