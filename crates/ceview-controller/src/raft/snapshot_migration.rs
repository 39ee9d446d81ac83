//! Reads the mesh states of earlier releases, with the help of `ceview-migration`.
//!
//! A state of version 3 or 4 stays a [`LegacyMesh`] until a log entry upgrades it to version 5
//! (`upgrade.rs`). A state of version 2 is converted before Raft starts (`migration.rs`).

use std::io;

use anyhow::Result;
use ceview_migration::{DecodeError, LegacyMesh};
use ceview_model::encoding::Encoding;
use ceview_rollout::{FormatVersion, Mesh, Reply, Stamp};
use openraft::{EntryPayload, LogIdOptionExt};

use super::cluster_state::ClusterState;
use super::cluster_state::apply_to_cluster;
use super::snapshot_header::split_snapshot;
use super::types::{LogData, LogEntry, decode, split_command};

/// A mesh state, with the state machine that applies entries at its version.
#[derive(Clone)]
pub enum StoredMesh {
    Current(Box<Mesh>),
    Legacy(Box<LegacyMesh>),
}

impl StoredMesh {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(match Mesh::decode(bytes) {
            Err(ceview_rollout::DecodeError::NeedsMigration(_)) => {
                Self::Legacy(LegacyMesh::decode(bytes)?.into())
            }
            decoded => Self::Current(decoded?.into()),
        })
    }

    pub fn encode_into(&self, sink: &mut impl Extend<u8>) {
        match self {
            Self::Current(mesh) => mesh.encode_into(sink),
            Self::Legacy(mesh) => mesh.encode_into(sink),
        }
    }

    /// Upgrades a legacy state without a log entry, so the result must not continue its log.
    pub fn into_current(self) -> Mesh {
        match self {
            Self::Current(mesh) => *mesh,
            Self::Legacy(mut mesh) => {
                mesh.upgrade_to_version_5();
                let mut bytes = Vec::new();
                mesh.encode_into(&mut bytes);
                Mesh::decode(&bytes).expect("this release reads state version 5")
            }
        }
    }
}

/// Applies the encoded `command` to `mesh`. Also returns the current state, once `mesh` has a
/// version that [`Mesh::apply`] supports.
pub(super) fn apply_legacy_entry(
    mesh: &mut LegacyMesh,
    stamp: Stamp,
    command: &[u8],
) -> io::Result<(Reply, Option<Mesh>)> {
    let (encoding, body) = split_command(command);
    let reply = mesh.apply(convert_stamp(stamp), encoding, body).map_err(io::Error::other)?;
    let current = (FormatVersion(mesh.get_version()) >= FormatVersion::V5)
        .then(|| StoredMesh::Legacy(mesh.clone().into()).into_current());
    Ok((decode(Encoding::V2, &reply)?, current))
}

fn convert_stamp(Stamp { clock_id, monotonic_ms, unix_ms }: Stamp) -> ceview_migration::Stamp {
    ceview_migration::Stamp { clock_id, monotonic_ms, unix_ms }
}

/// Returns whether `error` is about a snapshot of release 0.1.0.
pub fn needs_migration(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(DecodeError::NeedsMigration))
}

/// Applies all of `log` that continues `cluster` to it, and returns the commands for the mesh.
pub(super) fn apply_log<'a>(
    cluster: &mut ClusterState,
    log: impl IntoIterator<Item = &'a LogEntry>,
) -> Vec<(ceview_migration::Stamp, Encoding, &'a [u8])> {
    let mut commands = Vec::new();
    for entry in log {
        if entry.log_id.index == cluster.last_applied.next_index()
            && Some(entry.log_id) > cluster.last_applied
        {
            if let EntryPayload::Normal(LogData::Mesh { stamp, command }) = &entry.payload {
                let (encoding, body) = split_command(command);
                commands.push((convert_stamp(*stamp), encoding, body));
            }
            apply_to_cluster(cluster, entry.clone());
        }
    }
    commands
}

/// Returns the state after `snapshot`, which is from release 0.1.0, and all of `log` that continues it.
pub fn migrate_snapshot<'a>(
    snapshot: &[u8],
    log: impl IntoIterator<Item = &'a LogEntry>,
) -> Result<(ClusterState, StoredMesh)> {
    let (mut cluster, mesh) = split_snapshot(snapshot)?;
    let commands = apply_log(&mut cluster, log);
    Ok((cluster, StoredMesh::Legacy(LegacyMesh::migrate_version_2(mesh, commands)?.into())))
}
