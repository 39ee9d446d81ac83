//! The Raft files of a data directory: `log.redb` and `snapshot`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use openraft::LogIdOptionExt;

use super::log_file::{Identity, LogContents, LogFile, LogWrite};
use super::snapshot::{ClusterState, SnapshotFile, decode_snapshot, split_snapshot};
use super::snapshot_migration::{migrate_snapshot, needs_migration};
use super::state_machine::StateMachine;
use super::types::{ControllerId, LogId, get_proposer_vote};
use crate::state::SharedState;

pub const LOG_FILE_NAME: &str = "log.redb";
pub const SNAPSHOT_FILE_NAME: &str = "snapshot";

/// A locked data directory, with every entry applied that is known to be committed.
pub struct Storage {
    pub identity: Identity,
    pub log_file: LogFile,
    pub log: LogContents,
    pub machine: StateMachine,
}

impl Storage {
    /// Writes the files of member `controller_id`, whose state starts as `snapshot`.
    pub fn create(directory: &Path, controller_id: ControllerId, snapshot: &[u8]) -> Result<()> {
        let (cluster, _) = split_snapshot(snapshot).context("invalid snapshot")?;
        ensure!(
            cluster.membership.get_node(&controller_id).is_some(),
            "controller {controller_id} is not a member of the cluster"
        );
        let last_applied = cluster.last_applied.context("the snapshot holds no entry")?;
        let identity = Identity { cluster_id: cluster.cluster_id, controller_id };
        let writes =
            [LogWrite::SetVote(get_proposer_vote(&last_applied)), LogWrite::Purge(last_applied)];
        // The log comes first, because creating it fails if another process has done so.
        let path = directory.join(LOG_FILE_NAME);
        LogFile::create(&path, identity, &writes)
            .with_context(|| format!("cannot create {path:?}"))?;
        let path = directory.join(SNAPSHOT_FILE_NAME);
        ceview_proto::write_secret_file(&path, snapshot)
            .with_context(|| format!("cannot write {path:?}"))
    }

    /// A directory of release 0.1.0 gives an error for which [`needs_migration`] holds.
    pub fn open(directory: &Path) -> Result<Self> {
        Self::open_with(directory, false)
    }

    /// Leaves a directory of release 0.1.0 unchanged. Its state is then only fit for a restore.
    pub fn open_for_restore(directory: &Path) -> Result<Self> {
        Self::open_with(directory, true)
    }

    fn open_with(directory: &Path, may_migrate: bool) -> Result<Self> {
        let path = directory.join(LOG_FILE_NAME);
        let (log_file, identity, log) =
            LogFile::open(&path).with_context(|| format!("cannot open {path:?}"))?;
        let path = directory.join(SNAPSHOT_FILE_NAME);
        let describe_error = || format!("cannot read {path:?}");
        let bytes = std::fs::read(&path).with_context(describe_error)?;
        let decoded = decode_snapshot(&bytes);
        let is_migrated = may_migrate && decoded.as_ref().is_err_and(needs_migration);
        let decoded = if is_migrated { migrate_snapshot(&bytes, &log.entries) } else { decoded };
        let (cluster, mesh) = decoded.with_context(describe_error)?;
        drop(bytes);
        check_snapshot(&cluster, identity, &log).with_context(describe_error)?;

        let state = Arc::new(SharedState::default());
        state.replace(mesh);
        let snapshot_file = SnapshotFile::new(path, Some(cluster.clone()));
        let machine = StateMachine::new(state, cluster, snapshot_file);
        let storage = Self { identity, log_file, log, machine };
        storage.apply_through(storage.log.committed)?;
        Ok(storage)
    }

    /// Applies the entries up to `last` that continue the applied state. A log that an installed
    /// snapshot has overtaken holds none.
    pub fn apply_through(&self, last: Option<LogId>) -> Result<()> {
        for entry in self.log.entries.iter().take_while(|entry| Some(entry.log_id) <= last) {
            let applied = self.machine.read_cluster().last_applied;
            if Some(entry.log_id) > applied && entry.log_id.index == applied.next_index() {
                self.machine.apply_entry(entry.clone())?;
            }
        }
        Ok(())
    }
}

/// Fails unless `log`, which belongs to `identity`, continues the snapshot of `cluster`.
pub fn check_snapshot(cluster: &ClusterState, identity: Identity, log: &LogContents) -> Result<()> {
    ensure!(
        cluster.cluster_id == identity.cluster_id,
        "the snapshot belongs to another cluster than the log"
    );
    ensure!(
        cluster.last_applied >= log.last_purged,
        "the snapshot is older than the start of the log"
    );
    Ok(())
}

/// Deletes partial snapshots that a crash left in `directory`, which must be locked.
pub fn remove_temporary_files(directory: &Path) -> std::io::Result<()> {
    for entry in directory.read_dir()? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(b".tmp") && entry.file_type()?.is_file()
        {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
