//! The Raft files of a data directory: `log.redb` and `snapshot`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use openraft::LogIdOptionExt;

use super::cluster_state::ClusterState;
use super::data_file::write_data_file;
use super::directory_marker::DirectoryMarker;
use super::formation_file::FormationFile;
use super::log_file::{Identity, LogContents, LogFile, LogWrite};
use super::snapshot::{SnapshotFile, decode_stored_snapshot};
use super::snapshot_header::split_snapshot;
use super::snapshot_migration::{migrate_snapshot, needs_migration};
use super::state_machine::StateMachine;
use super::types::{ControllerId, LogId, Vote, get_proposer_vote};

pub const LOG_FILE_NAME: &str = "log.redb";
pub const SNAPSHOT_FILE_NAME: &str = "snapshot";
/// Another controller's state, which replaces the log and the snapshot at the next start.
pub const REPLACEMENT_FILE_NAME: &str = "snapshot.replacement";
/// A backup of the state that was last replaced.
pub const DISCARDED_FILE_NAME: &str = "discarded.backup";
/// Holds the reason why this directory must not run again.
pub const FORK_FILE_NAME: &str = "forked";

/// A locked data directory, with every entry applied that is known to be committed.
pub struct Storage {
    pub directory: PathBuf,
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
        // The log comes first, because creating it fails if another process has done so.
        let path = directory.join(LOG_FILE_NAME);
        LogFile::create(&path, identity, &list_reset_writes(last_applied, None))
            .with_context(|| format!("cannot create {path:?}"))?;
        let formation = FormationFile::new(directory);
        formation.bind().with_context(|| format!("cannot write {:?}", formation.path))?;
        let path = directory.join(SNAPSHOT_FILE_NAME);
        write_data_file(&path, snapshot).with_context(|| format!("cannot write {path:?}"))?;
        let marker = DirectoryMarker::new(directory);
        marker.renew().with_context(|| format!("cannot write {:?}", marker.path))
    }

    /// A directory of release 0.1.0 gives an error for which [`needs_migration`] holds.
    pub fn open(directory: &Path) -> Result<Self> {
        if let Ok(reason) = std::fs::read_to_string(directory.join(FORK_FILE_NAME)) {
            bail!(reason);
        }
        let path = directory.join(REPLACEMENT_FILE_NAME);
        if path.try_exists()? {
            install_replacement(&path).with_context(|| format!("cannot install {path:?}"))?;
        }
        let mut storage = Self::open_with(directory, false)?;
        storage.discard_overtaken_log().context("cannot write the log")?;
        Ok(storage)
    }

    /// A snapshot can reach the disk before the truncation or the entries that precede it. It is
    /// committed, so entries that it is not a prefix of never will be.
    fn discard_overtaken_log(&mut self) -> Result<()> {
        let last_applied = self.machine.read_cluster().last_applied;
        if let Some(log_id) = last_applied.filter(|&log_id| !self.log.has_entry(log_id)) {
            self.log_file.write(&list_reset_writes(log_id, self.log.vote))?;
            self.log = self.log_file.read_contents()?;
        }
        Ok(())
    }

    /// Writes nothing. The result is only fit for a restore.
    pub fn open_for_restore(directory: &Path) -> Result<Self> {
        Self::open_with(directory, true)
    }

    fn open_with(directory: &Path, is_restore: bool) -> Result<Self> {
        let path = directory.join(LOG_FILE_NAME);
        let open = if is_restore { LogFile::open_in_memory } else { LogFile::open };
        let (log_file, identity, log) =
            open(&path).with_context(|| format!("cannot open {path:?}"))?;
        let path = directory.join(SNAPSHOT_FILE_NAME);
        let describe_error = || format!("cannot read {path:?}");
        let bytes = std::fs::read(&path).with_context(describe_error)?;
        let decoded = decode_stored_snapshot(&bytes);
        let is_migrated = is_restore && decoded.as_ref().is_err_and(needs_migration);
        let decoded = if is_migrated { migrate_snapshot(&bytes, &log.entries) } else { decoded };
        let (cluster, mesh) = decoded.with_context(describe_error)?;
        drop(bytes);
        check_snapshot(&cluster, identity, &log).with_context(describe_error)?;

        let snapshot_file = SnapshotFile::new(path, Some(cluster.clone()));
        let machine = StateMachine::new(Arc::default(), cluster, snapshot_file);
        machine.set_mesh(mesh);
        let storage = Self { directory: directory.into(), identity, log_file, log, machine };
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

/// Lists the writes that leave an empty log after `last_applied`, with at least `min_vote`.
fn list_reset_writes(last_applied: LogId, min_vote: Option<Vote>) -> [LogWrite; 4] {
    let vote = get_proposer_vote(&last_applied);
    [
        LogWrite::Truncate(0),
        LogWrite::SetVote(min_vote.filter(|&min_vote| min_vote > vote).unwrap_or(vote)),
        LogWrite::SetCommitted(None),
        LogWrite::Purge(last_applied),
    ]
}

/// Makes the snapshot at `path` the whole state of its directory. A crash leaves it to be repeated.
fn install_replacement(path: &Path) -> Result<()> {
    let (mut log_file, identity, _) = LogFile::open(&path.with_file_name(LOG_FILE_NAME))?;
    let (cluster, _) = split_snapshot(&std::fs::read(path)?)?;
    check_snapshot(&cluster, identity, &LogContents::default())?;
    let last_applied = cluster.last_applied.context("the snapshot holds no entry")?;
    log_file.write(&list_reset_writes(last_applied, None))?;
    DirectoryMarker::new(&path.with_file_name(".")).renew()?;
    std::fs::rename(path, path.with_file_name(SNAPSHOT_FILE_NAME))?;
    Ok(std::fs::File::open(path.with_file_name("."))?.sync_all()?)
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
