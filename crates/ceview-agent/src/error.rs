//! Errors that keep a node from starting, or end it.

use std::net::SocketAddr;
use std::path::PathBuf;

use ceview_model::control::Rejection;
use smol_str::SmolStr;

#[derive(Clone, Debug, thiserror::Error)]
pub enum AgentError {
    #[error("data_dir={path} is in use by another agent; stop it or choose another --data-dir")]
    DataDirectoryLocked { path: PathBuf },
    #[error("cannot use data_dir={path}: {cause}")]
    Storage { path: PathBuf, cause: String },
    #[error("name={name} is not enrolled in this data directory; pass --token")]
    MissingToken { name: SmolStr },
    #[error("invalid --token: {0}")]
    InvalidToken(String),
    #[error("invalid --name: {0}")]
    InvalidName(String),
    #[error("name={name} is already running on this host")]
    AlreadyRunning { name: SmolStr },
    #[error("cannot bind listen={address}: {cause}")]
    Bind { address: SocketAddr, cause: String },
    #[error("name={name}: {rejection}")]
    Rejected { name: SmolStr, rejection: Rejection },
    #[error("cannot use the --tun interface: {0}")]
    Interface(String),
    #[error("name={name} has stopped")]
    Stopped { name: SmolStr },
}
