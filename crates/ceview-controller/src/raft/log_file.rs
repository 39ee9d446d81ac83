//! The durable copy of the Raft log and vote: a redb file and its tail, read once and then only
//! written.

use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use ceview_model::encoding::Encoding;
use redb::backends::InMemoryBackend;
use redb::{
    Database, DatabaseError, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::log_tail::{self, LogTail, TailKey};
use super::types::{ControllerId, LogEntry, LogId, Vote, decode, get_entry_bytes};

const FORMAT_VERSION: u32 = 2;
const ENCODING: Encoding = Encoding::V2;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
const TAIL_KEY: &str = "tail_key";
const CACHE_BYTES: usize = 4 << 20;

/// Ties a data directory to one member of one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Random. A restore picks a new one, so that earlier controllers cannot take part.
    pub cluster_id: u64,
    pub controller_id: ControllerId,
}

#[derive(Debug, Default, PartialEq)]
pub struct LogContents {
    pub vote: Option<Vote>,
    /// A lower bound: it is written with the next entry, never by itself.
    pub committed: Option<LogId>,
    pub last_purged: Option<LogId>,
    pub entries: std::collections::VecDeque<LogEntry>,
}

impl LogContents {
    pub fn has_entry(&self, log_id: LogId) -> bool {
        self.last_purged == Some(log_id) || self.entries.iter().any(|entry| entry.log_id == log_id)
    }
}

/// Writing a sequence of these twice has the same result as writing it once.
#[derive(Clone, Serialize, Deserialize)]
pub enum LogWrite {
    Append(Vec<LogEntry>),
    /// Deletes this index and every later one.
    Truncate(u64),
    Purge(LogId),
    SetVote(Vote),
    SetCommitted(Option<LogId>),
}

pub struct LogFile {
    path: PathBuf,
    /// `None` after a failed write: redb refuses further work until the file is opened again.
    database: Option<Database>,
    /// Takes effect with the next write. Release 0.2.0 ignores the tail.
    pub uses_tail: bool,
    /// The tail whose key the database has.
    tail: Option<LogTail>,
    /// The writes that are only in the tail.
    tail_writes: Vec<LogWrite>,
}

impl LogFile {
    /// Creates the file at `path`, with mode 0600, and applies `writes` in the same transaction.
    pub fn create(path: &Path, identity: Identity, writes: &[LogWrite]) -> Result<()> {
        OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
        let transaction = database.begin_write()?;
        write_header(&transaction, identity)?;
        commit_writes(&database, transaction, writes, None)
    }

    /// Locks and reads the file at `path`.
    pub fn open(path: &Path) -> Result<(Self, Identity, LogContents)> {
        Self::from_database(open_database(path)?, path)
    }

    /// Reads a copy of the file at `path`, so that neither a repair nor the tail changes the file.
    pub fn open_in_memory(path: &Path) -> Result<(Self, Identity, LogContents)> {
        // redb's read-only mode tests the lock, but refuses a file that was not closed cleanly.
        let _reader = wait_for_lock(|| create_builder().open_read_only(path))?;
        let (bytes, backend) = (std::fs::read(path)?, InMemoryBackend::new());
        backend.set_len(bytes.len() as u64)?;
        backend.write(0, &bytes)?;
        Self::from_database(create_builder().create_with_backend(backend)?, path)
    }

    pub(super) fn from_database(
        database: Database,
        path: &Path,
    ) -> Result<(Self, Identity, LogContents)> {
        merge_tail(&database, &get_tail_path(path))?;
        let (identity, contents) = read_contents(&database)?;
        let (path, database) = (path.into(), Some(database));
        let file = Self { path, database, uses_tail: false, tail: None, tail_writes: Vec::new() };
        Ok((file, identity, contents))
    }

    /// Reads the file again. The tail must not be in use.
    pub fn read_contents(&self) -> Result<LogContents> {
        Ok(read_contents(self.database.as_ref().context("the last write failed")?)?.1)
    }

    /// Afterwards a power loss does not hide damage to the writes so far.
    pub fn sync_mark(&self) -> std::io::Result<()> {
        self.tail.as_ref().map_or(Ok(()), LogTail::sync_mark)
    }

    /// Makes `writes` durable, all or none. After an error, repeat the same `writes`.
    pub fn write(&mut self, writes: &[LogWrite]) -> Result<()> {
        if let Some(tail) = &mut self.tail
            && self.uses_tail
            && count_entry_bytes(writes) < log_tail::CAPACITY_BYTES
            && tail.append(&ENCODING.encode(&writes))?
        {
            self.tail_writes.extend_from_slice(writes);
            return Ok(());
        }
        // A transaction that fails may still have replaced the key.
        self.tail = None;
        let tail = self.uses_tail.then(|| LogTail::open(&get_tail_path(&self.path))).transpose()?;
        let database = self.database.take().map_or_else(|| open_database(&self.path), Ok)?;
        if read_encoding(&database.begin_read()?.open_table(METADATA)?)? != ENCODING {
            convert_to_current_format(&database)?;
        }
        let writes = self.tail_writes.iter().chain(writes);
        commit_writes(
            &database,
            database.begin_write()?,
            writes,
            tail.as_ref().map(|tail| tail.key),
        )?;
        (self.database, self.tail, self.tail_writes) = (Some(database), tail, Vec::new());
        Ok(())
    }
}

fn get_tail_path(path: &Path) -> PathBuf {
    path.with_extension("tail")
}

fn count_entry_bytes(writes: &[LogWrite]) -> usize {
    let count_bytes = |write: &LogWrite| match write {
        LogWrite::Append(entries) => entries.iter().map(get_entry_bytes).sum(),
        _ => 0,
    };
    writes.iter().map(count_bytes).sum()
}

/// Moves the writes that a crash left in the tail at `path` into `database`.
fn merge_tail(database: &Database, path: &Path) -> Result<()> {
    let key = read_metadata(&database.begin_read()?.open_table(METADATA)?, ENCODING, TAIL_KEY)?;
    let Some(key) = key else { return Ok(()) };
    let read_records = || -> Result<Vec<Vec<LogWrite>>> {
        let bytes = std::fs::read(path)?;
        log_tail::parse_records(&bytes, key, log_tail::read_mark(path, key)?)?
            .into_iter()
            .map(|it| Ok(decode(ENCODING, it)?))
            .collect()
    };
    let records = read_records().with_context(|| format!("cannot read {path:?}"))?;
    commit_writes(database, database.begin_write()?, records.iter().flatten(), None)
}

fn create_builder() -> redb::Builder {
    // The check verifies every page's checksum, which redb otherwise does only after a crash.
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

fn open_database(path: &Path) -> Result<Database> {
    Ok(wait_for_lock(|| create_builder().open(path))??)
}

/// Returns the result of `open`, or fails if another process keeps the file locked.
fn wait_for_lock<T>(
    open: impl Fn() -> Result<T, DatabaseError>,
) -> Result<Result<T, DatabaseError>> {
    let is_locked = |error: &_| matches!(error, DatabaseError::DatabaseAlreadyOpen);
    let result = ceview_proto::retry_while_locked(open, is_locked);
    ensure!(!result.as_ref().is_err_and(is_locked), "another process is using it");
    Ok(result)
}

fn read_encoding(metadata: &impl ReadableTable<&'static str, &'static [u8]>) -> Result<Encoding> {
    match read_metadata(metadata, ENCODING, "version")? {
        Some(FORMAT_VERSION) => Ok(ENCODING),
        Some(1) => Ok(Encoding::V1),
        version => {
            bail!(
                "the log has version={version:?}, and this release reads version={FORMAT_VERSION}"
            )
        }
    }
}

fn read_contents(database: &Database) -> Result<(Identity, LogContents)> {
    let transaction = database.begin_read()?;
    let metadata = transaction.open_table(METADATA)?;
    let encoding = read_encoding(&metadata)?;
    let identity =
        read_metadata(&metadata, encoding, "identity")?.context("the log has no identity")?;
    let mut contents = LogContents {
        vote: read_metadata(&metadata, encoding, "vote")?,
        committed: read_metadata(&metadata, encoding, "committed")?.flatten(),
        last_purged: read_metadata(&metadata, encoding, "last_purged")?,
        entries: Default::default(),
    };
    for row in transaction.open_table(ENTRIES)?.iter()? {
        let entry: LogEntry = decode(encoding, row?.1.value())?;
        let previous = contents.entries.back().map(|entry| entry.log_id).or(contents.last_purged);
        if let Some(previous) = previous {
            ensure!(entry.log_id.index == previous.index + 1, "the log has a gap after {previous}");
        }
        contents.entries.push_back(entry);
    }
    Ok((identity, contents))
}

fn write_header(transaction: &redb::WriteTransaction, identity: Identity) -> Result<()> {
    let mut metadata = transaction.open_table(METADATA)?;
    metadata.insert("version", ENCODING.encode(&FORMAT_VERSION).as_slice())?;
    metadata.insert("identity", ENCODING.encode(&identity).as_slice())?;
    Ok(())
}

/// Writes every row of a file of release 0.1.0 again, in one transaction.
fn convert_to_current_format(database: &Database) -> Result<()> {
    let (identity, LogContents { vote, committed, last_purged, entries }) =
        read_contents(database)?;
    let mut writes = vec![LogWrite::Append(entries.into()), LogWrite::SetCommitted(committed)];
    writes.extend(vote.map(LogWrite::SetVote));
    writes.extend(last_purged.map(LogWrite::Purge));
    let transaction = database.begin_write()?;
    write_header(&transaction, identity)?;
    commit_writes(database, transaction, &writes, None)
}

fn read_metadata<T: DeserializeOwned>(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    encoding: Encoding,
    key: &str,
) -> Result<Option<T>> {
    Ok(table.get(key)?.map(|value| decode(encoding, value.value())).transpose()?)
}

fn commit_writes<'a>(
    database: &Database,
    transaction: redb::WriteTransaction,
    writes: impl IntoIterator<Item = &'a LogWrite>,
    tail_key: Option<TailKey>,
) -> Result<()> {
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut metadata = transaction.open_table(METADATA)?;
    let mut set_metadata = |key, value: Vec<u8>| metadata.insert(key, value.as_slice()).map(drop);
    for write in writes {
        match write {
            LogWrite::Append(appended) => {
                for entry in appended {
                    entries.insert(entry.log_id.index, ENCODING.encode(entry).as_slice())?;
                }
            }
            LogWrite::Truncate(index) => entries.retain_in(*index.., |_, _| false)?,
            LogWrite::Purge(log_id) => {
                entries.retain_in(..=log_id.index, |_, _| false)?;
                set_metadata("last_purged", ENCODING.encode(log_id))?;
            }
            LogWrite::SetVote(vote) => set_metadata("vote", ENCODING.encode(vote))?,
            LogWrite::SetCommitted(log_id) => set_metadata("committed", ENCODING.encode(log_id))?,
        }
    }
    match tail_key {
        Some(key) => set_metadata(TAIL_KEY, ENCODING.encode(&key))?,
        None => drop(metadata.remove(TAIL_KEY)?),
    }
    drop((entries, metadata));
    commit_in_two_phases(transaction)?;
    // One bit without a checksum selects between the last two commits, so both get the writes.
    commit_in_two_phases(database.begin_write()?)
}

/// With one phase, checksums decide whether `transaction` committed. Corruption would then roll it
/// back, and reopening after a failed fsync would adopt pages that are only in the page cache.
fn commit_in_two_phases(mut transaction: redb::WriteTransaction) -> Result<()> {
    transaction.set_two_phase_commit(true);
    Ok(transaction.commit()?)
}
