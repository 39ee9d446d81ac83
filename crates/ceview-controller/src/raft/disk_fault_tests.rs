//! The log after a failed fsync, corruption, and writes that reached the disk out of order.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use ceview_rollout::Mesh;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::cluster_state::ClusterState;
use super::log_file::{LogFile, LogWrite};
use super::snapshot::encode_snapshot;
use super::storage::{LOG_FILE_NAME, SNAPSHOT_FILE_NAME, Storage};
use super::storage_tests::{
    IDENTITY, build_command_entry, build_empty_cluster, build_log_id, build_membership,
};
use super::types::{StoredMembership, get_proposer_vote};

const PAGE_BYTES: usize = 4096;

/// A file under Linux's page cache: a failed fsync marks the pages clean without writing them.
#[derive(Clone, Debug, Default)]
struct CachedFile(Arc<Mutex<CachedFileState>>);

#[derive(Debug, Default)]
struct CachedFileState {
    cache: Vec<u8>,
    disk: Vec<u8>,
    dirty_pages: BTreeSet<usize>,
    /// Makes an fsync fail that needs more than the header page.
    is_full: bool,
}

impl redb::StorageBackend for CachedFile {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.0.lock().cache.len() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), redb::BackendError> {
        output.copy_from_slice(&self.0.lock().cache[offset as usize..][..output.len()]);
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), redb::BackendError> {
        let mut state = self.0.lock();
        state.cache.resize(length as usize, 0);
        state.disk.resize(length as usize, 0);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        let (mut state, offset) = (self.0.lock(), offset as usize);
        state.cache[offset..][..data.len()].copy_from_slice(data);
        state.dirty_pages.extend(offset / PAGE_BYTES..(offset + data.len()).div_ceil(PAGE_BYTES));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        let state = &mut *self.0.lock();
        let dirty_pages = std::mem::take(&mut state.dirty_pages);
        if state.is_full && dirty_pages.len() > 1 {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        let pages = state.disk.chunks_mut(PAGE_BYTES).zip(state.cache.chunks(PAGE_BYTES));
        for (_, (stored, cached)) in pages.enumerate().filter(|it| dirty_pages.contains(&it.0)) {
            stored.copy_from_slice(cached);
        }
        Ok(())
    }
}

#[test]
fn a_write_that_is_repeated_after_a_failed_fsync_is_on_the_disk() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(LOG_FILE_NAME);
    LogFile::create(&path, IDENTITY, &[]).unwrap();
    let (backend, bytes) = (CachedFile::default(), std::fs::read(&path).unwrap());
    *backend.0.lock() = CachedFileState { cache: bytes.clone(), disk: bytes, ..Default::default() };
    let open_log = || {
        let database = redb::Builder::new().create_with_backend(backend.clone()).unwrap();
        LogFile::from_database(database, &path).unwrap()
    };
    let entries = (0..20).map(|index| build_command_entry(build_log_id(1, index), vec![7; 900]));
    let entries = Vec::from_iter(entries);
    let (mut file, ..) = open_log();
    backend.0.lock().is_full = true;
    file.write(&[LogWrite::Append(entries.clone())]).unwrap_err();
    drop(file);

    backend.0.lock().is_full = false;
    let (mut file, _, contents) = open_log();
    file.write(&[LogWrite::Append(entries[contents.entries.len()..].to_vec())]).unwrap();
    std::fs::write(&path, &backend.0.lock().disk).unwrap();
    assert!(LogFile::open(&path).unwrap().2.entries == entries);
}

#[test]
fn damage_after_a_crash_rolls_back_no_write() {
    /// The byte of redb's header whose lowest bit selects the current commit.
    const SELECTOR_OFFSET: usize = 9;
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(LOG_FILE_NAME);
    LogFile::create(&path, IDENTITY, &[]).unwrap();
    let (mut file, ..) = LogFile::open(&path).unwrap();
    let entry = build_command_entry(build_log_id(1, 0), vec![7; 32]);
    file.write(&[LogWrite::Append(vec![entry])]).unwrap();
    let crashed = std::fs::read(&path).unwrap();
    drop(file);
    let entry_offset = crashed.windows(32).position(|window| window == [7; 32]).unwrap();
    for (offset, expected_count) in [(entry_offset, None), (SELECTOR_OFFSET, Some(1))] {
        let mut damaged = crashed.clone();
        damaged[offset] ^= 1;
        std::fs::write(&path, damaged).unwrap();
        let entry_count = LogFile::open(&path).ok().map(|(.., contents)| contents.entries.len());
        assert_eq!(entry_count, expected_count, "offset={offset}");
    }
}

#[test]
fn entries_that_a_stored_snapshot_has_overtaken_are_discarded() {
    let directory = TempDir::new().unwrap();
    let build_snapshot = |log_id| {
        let membership = StoredMembership::new(Some(build_log_id(1, 0)), build_membership());
        let cluster =
            ClusterState { last_applied: Some(log_id), membership, ..build_empty_cluster() };
        encode_snapshot(&cluster, &Mesh::default())
    };
    let first_snapshot = build_snapshot(build_log_id(1, 0));
    Storage::create(directory.path(), IDENTITY.controller_id, &first_snapshot).unwrap();
    let entries = (1..9).map(|index| build_command_entry(build_log_id(1, index), Vec::new()));
    let (last_applied, vote) = (build_log_id(2, 4), get_proposer_vote(&build_log_id(3, 0)));
    let writes = [LogWrite::Append(entries.collect()), LogWrite::SetVote(vote)];
    Storage::open(directory.path()).unwrap().log_file.write(&writes).unwrap();
    std::fs::write(directory.path().join(SNAPSHOT_FILE_NAME), build_snapshot(last_applied))
        .unwrap();
    for _ in 0..2 {
        let log = Storage::open(directory.path()).unwrap().log;
        assert_eq!(
            (log.entries.len(), log.last_purged, log.vote),
            (0, Some(last_applied), Some(vote))
        );
    }
}
