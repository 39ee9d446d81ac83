//! The snapshot format, which is also the backup format, and the file of the newest snapshot.
//!
//! A snapshot is [`MAGIC`], the BLAKE3 hash of the rest, a postcard [`ClusterState`], and the
//! encoded mesh.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use ceview_proto::CertificateAuthority;
use ceview_rollout::Mesh;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::types::{ControllerId, LogId, StoredMembership, encode};

const MAGIC: &[u8] = b"ceview snapshot 1\n";
const MAGIC_WITHOUT_VERSION: &[u8] = b"ceview snapshot ";

/// The replicated state that is not part of the mesh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    pub cluster_id: u64,
    pub last_applied: Option<LogId>,
    pub membership: StoredMembership,
    /// The highest ID that was ever a member.
    pub max_controller_id: ControllerId,
    pub authority: CertificateAuthority,
}

pub fn encode_snapshot(cluster: &ClusterState, mesh: &Mesh) -> Vec<u8> {
    let (header, mut bytes) = (encode(cluster), mesh.encode());
    let hash = blake3::Hasher::new().update(&header).update(&bytes).finalize();
    bytes.splice(..0, [MAGIC, hash.as_bytes(), &header].concat());
    bytes
}

/// Verifies `bytes`, and returns the cluster state and the encoded mesh.
pub fn split_snapshot(bytes: &[u8]) -> Result<(ClusterState, &[u8])> {
    let Some(rest) = bytes.strip_prefix(MAGIC) else {
        ensure!(bytes.starts_with(MAGIC_WITHOUT_VERSION), "it is not a Ceview snapshot or backup");
        bail!("its format version is not 1; use the release that wrote it, or a later one");
    };
    match rest.split_first_chunk() {
        Some((hash, body)) if blake3::hash(body) == *hash => Ok(postcard::take_from_bytes(body)?),
        _ => bail!("its checksum does not match: it is truncated or corrupt"),
    }
}

pub fn decode_snapshot(bytes: &[u8]) -> Result<(ClusterState, Mesh)> {
    let (cluster, mesh) = split_snapshot(bytes)?;
    Ok((cluster, Mesh::decode(mesh).context("cannot decode the mesh")?))
}

/// The bytes of a snapshot. Only one that is being received occupies memory.
pub enum SnapshotData {
    /// The handle stays valid when a newer snapshot replaces the file.
    Stored(File),
    Received(Vec<u8>),
}

impl SnapshotData {
    pub fn into_reader(self) -> Box<dyn tokio::io::AsyncRead + Send + Unpin> {
        match self {
            Self::Received(bytes) => Box::new(io::Cursor::new(bytes)),
            Self::Stored(file) => Box::new(tokio::fs::File::from_std(file)),
        }
    }

    /// Blocks on the disk.
    pub fn into_bytes(self) -> io::Result<Vec<u8>> {
        match self {
            Self::Received(bytes) => Ok(bytes),
            Self::Stored(mut file) => {
                let mut bytes = Vec::new();
                file.read_to_end(&mut bytes).map(|_| bytes)
            }
        }
    }
}

/// The newest durable snapshot. Every method blocks on the disk.
pub struct SnapshotFile {
    path: PathBuf,
    /// Describes the file at `path`, and is locked while that is replaced.
    current: Mutex<Option<ClusterState>>,
}

impl SnapshotFile {
    pub fn new(path: PathBuf, current: Option<ClusterState>) -> Self {
        Self { path, current: current.into() }
    }

    /// Stores `bytes`, which encode `cluster`, unless a newer snapshot is stored.
    pub fn store(&self, cluster: &ClusterState, bytes: &[u8]) -> io::Result<()> {
        let mut current = self.current.lock();
        if current.as_ref().is_none_or(|current| current.last_applied < cluster.last_applied) {
            ceview_proto::write_secret_file(&self.path, bytes)?;
            *current = Some(cluster.clone());
        }
        Ok(())
    }

    pub fn open(&self) -> io::Result<Option<(ClusterState, SnapshotData)>> {
        let current = self.current.lock();
        let Some(cluster) = current.clone() else { return Ok(None) };
        Ok(Some((cluster, SnapshotData::Stored(File::open(&self.path)?))))
    }
}
