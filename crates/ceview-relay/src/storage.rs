//! The data directory of a dedicated relay: its identity, and its copy of the directory.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use ceview_model::control::ClusterInfo;
use ceview_model::encoding::Encoding;
use ceview_proto::{
    EnrollmentToken, create_private_directory, retry_while_locked, write_secret_file,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::NodeTable;

const IDENTITY_FILE_NAME: &str = "relay.identity";
const DIRECTORY_FILE_NAME: &str = "relay.nodes";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    /// Of the relay's Ed25519 key.
    pub seed: [u8; 32],
    /// Erased once the relay is enrolled.
    pub token_secret: Option<[u8; 32]>,
    /// Recognizes the token at a later start.
    pub token_digest: [u8; 32],
    /// Empty until a controller has welcomed the relay.
    pub name: String,
    pub cluster: Arc<ClusterInfo>,
}

impl Identity {
    pub fn has_seen(&self, token: &EnrollmentToken) -> bool {
        blake3::hash(&token.secret) == self.token_digest
    }
}

pub(crate) struct Storage {
    path: PathBuf,
    _lock: File,
}

impl Storage {
    pub fn open(path: &Path) -> Result<Self> {
        let describe = || format!("cannot open the data directory {path:?}");
        create_private_directory(path).with_context(describe)?;
        let lock = File::open(path).with_context(describe)?;
        match retry_while_locked(|| lock.try_lock(), |it| matches!(it, TryLockError::WouldBlock)) {
            Err(TryLockError::WouldBlock) => {
                bail!("another process uses the data directory {path:?}")
            }
            result => result.with_context(describe)?,
        }
        Ok(Self { path: path.into(), _lock: lock })
    }

    pub fn load_identity(&self) -> Result<Option<Identity>> {
        self.load_file(IDENTITY_FILE_NAME)
    }

    pub fn save_identity(&self, identity: &Identity) -> Result<()> {
        self.save_file(IDENTITY_FILE_NAME, identity)
    }

    /// Returns `None` also for a damaged file, which a controller replaces.
    pub fn load_nodes(&self) -> Option<NodeTable> {
        let log_error = |error: &_| tracing::warn!("ignoring the stored directory: {error:#}");
        self.load_file(DIRECTORY_FILE_NAME).inspect_err(log_error).ok()?
    }

    pub fn save_nodes(&self, nodes: &NodeTable) -> Result<()> {
        self.save_file(DIRECTORY_FILE_NAME, nodes)
    }

    pub fn remove_nodes(&self) -> std::io::Result<()> {
        match std::fs::remove_file(self.path.join(DIRECTORY_FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn load_file<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.path.join(name);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let is_intact = |(checksum, rest): &(&[u8; 32], &[u8])| blake3::hash(rest) == **checksum;
        let describe = || format!("{path:?} is damaged");
        let (_, rest) = bytes.split_first_chunk().filter(is_intact).with_context(describe)?;
        match Encoding::V2.decode_prefix(rest).with_context(describe)? {
            (FORMAT_VERSION, body) => Ok(Some(Encoding::V2.decode(body).with_context(describe)?)),
            (version, _) => bail!("{path:?} has format_version={version}, from a later release"),
        }
    }

    fn save_file(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let (path, mut bytes) = (self.path.join(name), vec![0; 32]);
        Encoding::V2.encode_into(&(FORMAT_VERSION, value), &mut bytes);
        let (checksum, rest) = bytes.split_at_mut(32);
        checksum.copy_from_slice(blake3::hash(rest).as_bytes());
        write_secret_file(&path, &bytes).with_context(|| format!("cannot write {path:?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_identity_is_an_error_and_a_damaged_directory_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path()).unwrap();
        let (name, cluster) = ("one".into(), Arc::default());
        let identity =
            Identity { seed: [1; 32], token_secret: None, token_digest: [2; 32], name, cluster };
        storage.save_identity(&identity).unwrap();
        storage.save_nodes(&NodeTable::default()).unwrap();
        assert!(
            storage.load_identity().unwrap() == Some(identity) && storage.load_nodes().is_some()
        );
        for path in [IDENTITY_FILE_NAME, DIRECTORY_FILE_NAME].map(|it| directory.path().join(it)) {
            let mut bytes = std::fs::read(&path).unwrap();
            bytes[33] ^= 1;
            std::fs::write(path, bytes).unwrap();
        }
        assert!(storage.load_identity().is_err_and(|it| it.to_string().ends_with("is damaged")));
        assert!(storage.load_nodes().is_none());
    }
}
