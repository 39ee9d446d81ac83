//! Opens what release 0.1.0 stored: a snapshot of mesh state version 2, and the log that follows it.
//!
//! The result depends on where the snapshot ends, and differs from the history that the nodes have.
//! So it starts a recovery epoch, and of several controllers only a restore can use it.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use ceview_rollout::{Action, Command, DecodeError, Entry, Mesh, Request, Stamp};
use openraft::{EntryPayload, LogIdOptionExt};

use super::snapshot::{ClusterState, split_snapshot, write_snapshot};
use super::state_machine::apply_to_cluster;
use super::types::{LogData, LogEntry, decode_command, to_unix_ms};

pub fn needs_migration(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(DecodeError::NeedsMigration))
}

/// Returns the state after `snapshot` and all of `log` that continues it.
pub fn migrate_snapshot<'a>(
    snapshot: &[u8],
    log: impl IntoIterator<Item = &'a LogEntry>,
) -> Result<(ClusterState, Mesh)> {
    let ((mut cluster, mesh), mut entries) = (split_snapshot(snapshot)?, Vec::new());
    for entry in log {
        if entry.log_id.index == cluster.last_applied.next_index()
            && Some(entry.log_id) > cluster.last_applied
        {
            if let EntryPayload::Normal(LogData::Mesh { stamp, command }) = &entry.payload {
                entries.push(Entry { stamp: *stamp, command: decode_command(command)? });
            }
            apply_to_cluster(&mut cluster, entry.clone());
        }
    }
    Ok((cluster, Mesh::migrate_version_2(mesh, entries)?))
}

/// Starts the recovery epoch of a migrated `mesh`, and replaces the snapshot at `path` by the result.
pub fn store_migration(path: &Path, cluster: &ClusterState, mesh: &mut Mesh) -> Result<()> {
    ensure!(
        cluster.membership.nodes().count() == 1,
        "it has the state of release 0.1.0; run release 0.2.0 on every controller for an hour first, \
         or rebuild the cluster with `ceview controller restore` from this directory"
    );
    let stamp =
        Stamp { clock_id: rand::random(), monotonic_ms: 0, unix_ms: to_unix_ms(SystemTime::now()) };
    for action in [Action::UpgradeToVersion4, Action::StartRecoveryEpoch] {
        let command = Command::Operate(Request::new(rand::random(), "controller", action).into());
        mesh.apply(&Entry { stamp, command }, &mut ());
    }
    tracing::warn!("migrated the state of release 0.1.0; every node resyncs");
    Ok(ceview_proto::replace_secret_file(path, |file| write_snapshot(file, cluster, mesh))?)
}
