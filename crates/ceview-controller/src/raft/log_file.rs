//! The durable copy of the Raft log and vote: one redb file, read once and then only written.

use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::types::{ControllerId, LogEntry, LogId, Vote, decode, encode};

const FORMAT_VERSION: u32 = 1;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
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

/// Writing a sequence of these twice has the same result as writing it once.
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
}

impl LogFile {
    /// Creates the file at `path`, with mode 0600, and applies `writes` in the same transaction.
    pub fn create(path: &Path, identity: Identity, writes: &[LogWrite]) -> Result<()> {
        OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
        let transaction = database.begin_write()?;
        let mut metadata = transaction.open_table(METADATA)?;
        metadata.insert("version", encode(&FORMAT_VERSION).as_slice())?;
        metadata.insert("identity", encode(&identity).as_slice())?;
        drop(metadata);
        commit_writes(transaction, writes)
    }

    /// Locks and reads the file at `path`.
    pub fn open(path: &Path) -> Result<(Self, Identity, LogContents)> {
        let database = open_database(path)?;
        let transaction = database.begin_read()?;
        let metadata = transaction.open_table(METADATA)?;
        let version: Option<u32> = read_metadata(&metadata, "version")?;
        ensure!(
            version == Some(FORMAT_VERSION),
            "the log has version={version:?}, and this release reads version={FORMAT_VERSION}"
        );
        let identity = read_metadata(&metadata, "identity")?.context("the log has no identity")?;
        let mut contents = LogContents {
            vote: read_metadata(&metadata, "vote")?,
            committed: read_metadata(&metadata, "committed")?.flatten(),
            last_purged: read_metadata(&metadata, "last_purged")?,
            entries: Default::default(),
        };
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let entry: LogEntry = decode(row?.1.value())?;
            let previous =
                contents.entries.back().map(|entry| entry.log_id).or(contents.last_purged);
            if let Some(previous) = previous {
                ensure!(
                    entry.log_id.index == previous.index + 1,
                    "the log has a gap after {previous}"
                );
            }
            contents.entries.push_back(entry);
        }
        Ok((Self { path: path.into(), database: Some(database) }, identity, contents))
    }

    /// Makes `writes` durable in one transaction. After an error, repeat the same `writes`.
    pub fn write(&mut self, writes: &[LogWrite]) -> Result<()> {
        let database = self.database.take().map_or_else(|| open_database(&self.path), Ok)?;
        commit_writes(database.begin_write()?, writes)?;
        self.database = Some(database);
        Ok(())
    }
}

fn open_database(path: &Path) -> Result<Database> {
    // The check verifies every page's checksum, which redb otherwise does only after a crash.
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    let is_locked = |error: &_| matches!(error, DatabaseError::DatabaseAlreadyOpen);
    match ceview_proto::retry_while_locked(|| builder.open(path), is_locked) {
        Err(DatabaseError::DatabaseAlreadyOpen) => bail!("another process is using it"),
        result => Ok(result?),
    }
}

fn read_metadata<T: DeserializeOwned>(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    key: &str,
) -> Result<Option<T>> {
    Ok(table.get(key)?.map(|value| decode(value.value())).transpose()?)
}

fn commit_writes(transaction: redb::WriteTransaction, writes: &[LogWrite]) -> Result<()> {
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut metadata = transaction.open_table(METADATA)?;
    let mut set_metadata = |key, value: Vec<u8>| metadata.insert(key, value.as_slice()).map(drop);
    for write in writes {
        match write {
            LogWrite::Append(appended) => {
                for entry in appended {
                    entries.insert(entry.log_id.index, encode(entry).as_slice())?;
                }
            }
            LogWrite::Truncate(index) => entries.retain_in(*index.., |_, _| false)?,
            LogWrite::Purge(log_id) => {
                entries.retain_in(..=log_id.index, |_, _| false)?;
                set_metadata("last_purged", encode(log_id))?;
            }
            LogWrite::SetVote(vote) => set_metadata("vote", encode(vote))?,
            LogWrite::SetCommitted(log_id) => set_metadata("committed", encode(log_id))?,
        }
    }
    drop((entries, metadata));
    Ok(transaction.commit()?)
}
