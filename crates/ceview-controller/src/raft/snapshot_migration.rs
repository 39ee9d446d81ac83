//! Converts a snapshot of release 0.1.0, and the log that follows it, in memory.

use anyhow::Result;
use ceview_rollout::{DecodeError, Entry, Mesh};
use openraft::{EntryPayload, LogIdOptionExt};

use super::snapshot::{ClusterState, split_snapshot};
use super::state_machine::apply_to_cluster;
use super::types::{LogData, LogEntry, decode_command};

pub fn needs_migration(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(DecodeError::NeedsMigration))
}

/// Applies all of `log` that continues `cluster` to it, and returns the entries for the mesh.
pub(super) fn apply_log<'a>(
    cluster: &mut ClusterState,
    log: impl IntoIterator<Item = &'a LogEntry>,
) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for entry in log {
        if entry.log_id.index == cluster.last_applied.next_index()
            && Some(entry.log_id) > cluster.last_applied
        {
            if let EntryPayload::Normal(LogData::Mesh { stamp, command }) = &entry.payload {
                entries.push(Entry { stamp: *stamp, command: decode_command(command)? });
            }
            apply_to_cluster(cluster, entry.clone());
        }
    }
    Ok(entries)
}

/// Returns the state after `snapshot` and all of `log` that continues it.
pub fn migrate_snapshot<'a>(
    snapshot: &[u8],
    log: impl IntoIterator<Item = &'a LogEntry>,
) -> Result<(ClusterState, Mesh)> {
    let (mut cluster, mesh) = split_snapshot(snapshot)?;
    let entries = apply_log(&mut cluster, log)?;
    Ok((cluster, Mesh::migrate_version_2(mesh, entries)?))
}
