//! The file that holds the state of every node of a host.
//!
//! Headers and checkpoints have one row for each node. Log records of all nodes are packed into
//! chunks at the end of one table, so a rule change on thousands of nodes is a short sequential
//! write. A chunk is deleted once each node in it has a newer checkpoint.
//!
//! redb never overwrites a row: its bytes stay in a free page until that page is reused. A private
//! key therefore leaves the file only through [`Database::replace_with_copy`] or
//! [`Database::overwrite_dropped_keys`].

mod preallocated_file;
mod previous_release;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, bail};
use ceview_model::IdentityKey;
use ceview_model::encoding::Encoding;
use ceview_node::{Checkpoint, Header, KeyPair, LogRecord, StoredNode, Write};
use redb::backends::InMemoryBackend;
use redb::{
    ReadableDatabase, ReadableTable, ReadableTableMetadata, StorageBackend, Table, TableDefinition,
};
use smol_str::SmolStr;

use self::preallocated_file::{PreallocatedFile, allocate_spare_blocks, zero_range};

pub const FORMAT_VERSION: u64 = 2;
const ENCODING: Encoding = Encoding::V2;
const VERSION_KEY: &str = "format_version";
/// Leaves room for redb's own fields in a 4 KiB page.
const CHUNK_CAPACITY: usize = 4000;
const CACHE_BYTES: usize = 16 << 20;
const SECRET_BYTES: usize = 32;
/// redb's header starts with its magic number, and fits in the first page.
const MAGIC_NUMBER_BYTES: usize = 9;
const PAGE_BYTES: usize = 4096;
const SECRET_DIGEST_KEY: &[u8; 32] = b"ceview digest of a dropped key 1";

type SecretDigest = [u8; blake3::OUT_LEN];

const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");
const HEADERS: TableDefinition<&str, &[u8]> = TableDefinition::new("headers");
/// The index of the first chunk that is newer than the checkpoint, and an `Option<Checkpoint>`.
const CHECKPOINTS: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("checkpoints");
/// Each chunk is a sequence of `(name, encoded Vec<LogRecord>)` entries.
const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
/// For each commit that dropped secrets which are not yet erased, their concatenated digests. They
/// let a later process find the secrets. A copy of the file, and one of release 0.3.0, lacks the table.
const DROPPED_SECRETS: TableDefinition<u64, &[u8]> = TableDefinition::new("dropped_secrets");

pub struct Mutation {
    pub name: SmolStr,
    pub write: Write,
    /// Discards the stored checkpoint and log, even if `write` has no checkpoint.
    pub is_reset: bool,
}

/// After an error the index may differ from the file, and the database has to be opened again.
pub struct Database {
    file: redb::Database,
    index: LogIndex,
}

#[derive(Default)]
struct LogIndex {
    /// The chunks that hold each node's records since its checkpoint, in order.
    chunks_by_name: HashMap<SmolStr, Vec<u64>>,
    reference_counts: HashMap<u64, usize>,
    next_chunk: u64,
}

impl LogIndex {
    fn add_reference(&mut self, name: SmolStr, chunk: u64) {
        self.chunks_by_name.entry(name).or_default().push(chunk);
        *self.reference_counts.entry(chunk).or_default() += 1;
    }

    fn delete_log(&mut self, name: &str, log: &mut Table<u64, &[u8]>) -> anyhow::Result<()> {
        for chunk in self.chunks_by_name.remove(name).unwrap_or_default() {
            let reference_count = self.reference_counts.entry(chunk).or_insert(1);
            *reference_count -= 1;
            if *reference_count == 0 {
                self.reference_counts.remove(&chunk);
                log.remove(chunk)?;
            }
        }
        Ok(())
    }

    fn append_chunk(
        &mut self,
        bytes: &mut Vec<u8>,
        log: &mut Table<u64, &[u8]>,
    ) -> anyhow::Result<()> {
        if !bytes.is_empty() {
            log.insert(self.next_chunk, bytes.as_slice())?;
            self.next_chunk += 1;
            bytes.clear();
        }
        Ok(())
    }
}

impl Database {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        // redb refuses a file whose creation was interrupted, like a damaged one.
        if !path.try_exists()? || is_uninitialized(path)? {
            replace_file(path, "redb.empty", |new_path| Ok(open_file(new_path)?.close()?))?;
        }
        let file = open_file(path)?;
        if file.begin_read()?.list_tables()?.next().is_none() {
            create_tables(&file)?;
        }
        // The file may be new, or a copy that has just been renamed.
        File::open(path.parent().unwrap_or(path))?.sync_all()?;
        Self::from_file(file)
    }

    /// Opens a copy in memory, for a file system that refuses writes. redb's read-only mode would
    /// refuse a file that was not closed cleanly.
    pub fn open_in_memory(path: &Path) -> anyhow::Result<Self> {
        let bytes = zeroize::Zeroizing::new(std::fs::read(path)?);
        let backend = InMemoryBackend::new();
        backend.set_len(bytes.len() as u64)?;
        backend.write(0, &bytes)?;
        Self::from_file(create_builder().create_with_backend(backend)?)
    }

    fn from_file(file: redb::Database) -> anyhow::Result<Self> {
        let version =
            file.begin_read()?.open_table(METADATA)?.get(VERSION_KEY)?.map_or(0, |row| row.value());
        match version {
            FORMAT_VERSION => {}
            previous_release::FORMAT_VERSION => previous_release::upgrade_file(&file)?,
            _ => bail!(
                "format_version={version} differs from this program's format_version={FORMAT_VERSION}"
            ),
        }
        Ok(Self { index: build_index(&file)?, file })
    }

    pub fn list_names(&self) -> anyhow::Result<Vec<SmolStr>> {
        let headers = self.file.begin_read()?.open_table(HEADERS)?;
        headers.iter()?.map(|row| Ok(row?.0.value().into())).collect()
    }

    pub fn load_node(&self, name: &str) -> anyhow::Result<StoredNode> {
        let transaction = self.file.begin_read()?;
        let mut stored = StoredNode::default();
        if let Some(row) = transaction.open_table(HEADERS)?.get(name)? {
            stored.header = ENCODING.decode(row.value())?;
        }
        if let Some(row) = transaction.open_table(CHECKPOINTS)?.get(name)? {
            stored.checkpoint = ENCODING.decode(row.value().1)?;
        }
        let log = transaction.open_table(LOG)?;
        for &chunk in self.index.chunks_by_name.get(name).into_iter().flatten() {
            let row = log.get(chunk)?.with_context(|| format!("log chunk={chunk} is missing"))?;
            for (_, records) in decode_chunk(row.value())?.iter().filter(|entry| entry.0 == name) {
                stored.log.extend(ENCODING.decode::<Vec<LogRecord>>(records)?);
            }
        }
        Ok(stored)
    }

    /// Durably performs all of `mutations` or none. They must have distinct names. Returns whether the
    /// file may hold a key that this or an earlier commit dropped.
    pub fn commit_mutations<'a>(
        &mut self,
        mutations: impl Iterator<Item = &'a Mutation>,
    ) -> anyhow::Result<bool> {
        let mut dropped_digests = Vec::new();
        let transaction = begin_write(&self.file)?;
        {
            let mut headers = transaction.open_table(HEADERS)?;
            let mut checkpoints = transaction.open_table(CHECKPOINTS)?;
            let mut log = transaction.open_table(LOG)?;
            let (mut chunk, mut records) = (Vec::new(), Vec::new());
            for Mutation { name, write, is_reset } in mutations {
                if let Some(header) = &write.header {
                    let bytes = zeroize::Zeroizing::new(ENCODING.encode(header));
                    if let Some(row) = headers.insert(name.as_str(), bytes.as_slice())? {
                        let previous: Header = ENCODING.decode(row.value())?;
                        let dropped = previous.keys.iter().filter(|it| !header.keys.contains(it));
                        dropped_digests.extend(dropped.flat_map(compute_secret_digests));
                    }
                }
                if write.checkpoint.is_some() || *is_reset {
                    let checkpoint: Option<&Checkpoint> = write.checkpoint.as_deref();
                    let bytes = ENCODING.encode(&checkpoint);
                    checkpoints.insert(name.as_str(), (self.index.next_chunk, bytes.as_slice()))?;
                    self.index.delete_log(name, &mut log)?;
                }
                if !write.log.is_empty() {
                    records.clear();
                    ENCODING.encode_into(&write.log, &mut records);
                    if chunk.len() + name.len() + records.len() > CHUNK_CAPACITY {
                        self.index.append_chunk(&mut chunk, &mut log)?;
                    }
                    ENCODING.encode_into(&(name.as_str(), records.as_slice()), &mut chunk);
                    self.index.add_reference(name.clone(), self.index.next_chunk);
                }
            }
            self.index.append_chunk(&mut chunk, &mut log)?;
        }
        let has_dropped_keys = {
            let mut table = transaction.open_table(DROPPED_SECRETS)?;
            if !dropped_digests.is_empty() {
                table.insert(table.len()?, dropped_digests.as_flattened())?;
            }
            !table.is_empty()?
        };
        commit_twice(&self.file, transaction).map(|()| has_dropped_keys)
    }

    /// Replaces the file, which is at `path`, with a copy of its rows, and zeroes the blocks that it had (R12).
    pub fn replace_with_copy(&mut self, path: &Path) -> anyhow::Result<()> {
        let previous = File::options().read(true).write(true).open(path)?;
        replace_file(path, "redb.new", |copy_path| self.write_copy(copy_path))?;
        *self = Self::open(path)?;
        // A file with another link is someone's backup.
        let metadata = previous.metadata()?;
        if metadata.nlink() == 0 {
            zero_range(&previous, 0..metadata.len())?;
        }
        Ok(())
    }

    /// Returns the digests of the secrets that are dropped and not yet erased from the file at `path`.
    /// It omits those that a header still has.
    pub fn list_dropped_secrets(&self, path: &Path) -> anyhow::Result<HashSet<SecretDigest>> {
        let (transaction, mut pairs) = (self.file.begin_read()?, Vec::new());
        for row in transaction.open_table(HEADERS)?.iter()? {
            pairs.push(ENCODING.decode::<Header>(row?.1.value())?.keys);
        }
        let predecessors = pairs.iter().flatten().flat_map(|pair| pair.chain.iter_keys());
        let mut digests = find_pair_secrets(path, &predecessors.collect())?;
        match transaction.open_table(DROPPED_SECRETS) {
            Err(redb::TableError::TableDoesNotExist(_)) => {}
            table => {
                for row in table?.iter()? {
                    digests.extend(row?.1.value().as_chunks().0);
                }
            }
        }
        for digest in pairs.iter().flatten().flat_map(compute_secret_digests) {
            digests.remove(&digest);
        }
        Ok(digests)
    }

    /// Zeroes the secrets with `digests` in the file at `path`, which needs no free space. `digests`
    /// is from [`Self::list_dropped_secrets`], so only unused bytes change.
    pub fn overwrite_dropped_keys(
        &self,
        path: &Path,
        digests: &HashSet<SecretDigest>,
    ) -> anyhow::Result<()> {
        let bytes = zeroize::Zeroizing::new(std::fs::read(path)?);
        let file = File::options().write(true).open(path)?;
        for (offset, window) in (0..).zip(bytes.windows(SECRET_BYTES)) {
            if window != [0; SECRET_BYTES] && digests.contains(&compute_digest(window)) {
                file.write_all_at(&[0; SECRET_BYTES], offset)?;
            }
        }
        Ok(file.sync_data()?)
    }

    /// Records that [`Self::overwrite_dropped_keys`] has succeeded.
    pub fn clear_dropped_secrets(&self) -> anyhow::Result<()> {
        let transaction = begin_write(&self.file)?;
        transaction.delete_table(DROPPED_SECRETS)?;
        commit_twice(&self.file, transaction)
    }

    /// Durably writes the current rows, and nothing else, to a new file at `path`.
    fn write_copy(&self, path: &Path) -> anyhow::Result<()> {
        let copy = open_file(path)?;
        let (source, target) = (self.file.begin_read()?, begin_write(&copy)?);
        copy_table(&source, &target, METADATA)?;
        copy_table(&source, &target, HEADERS)?;
        copy_table(&source, &target, CHECKPOINTS)?;
        copy_table(&source, &target, LOG)?;
        commit_twice(&copy, target)?;
        copy.close()?;
        // A copy without spare blocks must not replace a file that has them.
        Ok(allocate_spare_blocks(&File::options().write(true).open(path)?)?)
    }
}

fn compute_digest(secret: &[u8]) -> SecretDigest {
    blake3::keyed_hash(SECRET_DIGEST_KEY, secret).into()
}

fn compute_secret_digests(pair: &KeyPair) -> [SecretDigest; 2] {
    [&pair.secrets.wireguard, &pair.secrets.identity].map(|secret| compute_digest(secret))
}

/// Returns the digests of the secrets of each pair with one of `identity_keys` in the file at `path`,
/// free pages included. Release 0.3.0 stored no digests, so only this finds the pairs that it dropped.
fn find_pair_secrets(
    path: &Path,
    identity_keys: &HashSet<IdentityKey>,
) -> std::io::Result<HashSet<SecretDigest>> {
    let mut digests = HashSet::new();
    if identity_keys.is_empty() {
        return Ok(digests);
    }
    for window in zeroize::Zeroizing::new(std::fs::read(path)?).windows(3 * SECRET_BYTES) {
        // These fields of an encoded `KeyPair` are adjacent.
        if let [public_key, wireguard_secret, seed] = window.as_chunks().0
            && *seed != [0; SECRET_BYTES]
            && identity_keys.contains(&IdentityKey(*public_key))
            && IdentityKey::from_seed(seed).0 == *public_key
        {
            digests.extend([wireguard_secret, seed].map(|secret| compute_digest(secret)));
        }
    }
    Ok(digests)
}

/// Returns whether the file at `path` has neither a magic number nor any data after its header, as
/// an interrupted first start of release 0.3.0 leaves it.
fn is_uninitialized(path: &Path) -> std::io::Result<bool> {
    for (offset, byte) in BufReader::new(File::open(path)?).bytes().enumerate() {
        if byte? != 0 && !(MAGIC_NUMBER_BYTES..PAGE_BYTES).contains(&offset) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// With a one-phase commit, checksums decide whether it happened. Corruption would then roll it back,
/// and reopening after a failed fsync would adopt pages that are only in the page cache.
fn begin_write(file: &redb::Database) -> anyhow::Result<redb::WriteTransaction> {
    let mut transaction = file.begin_write()?;
    transaction.set_two_phase_commit(true);
    Ok(transaction)
}

/// Commits `transaction`, and then an empty one. One bit without a checksum selects between redb's
/// last two commits, so a write is durable only when both have its rows.
fn commit_twice(file: &redb::Database, transaction: redb::WriteTransaction) -> anyhow::Result<()> {
    transaction.commit()?;
    Ok(begin_write(file)?.commit()?)
}

/// Replaces `path` with the file that `create` writes under `extension`. After a crash, either file
/// is complete.
fn replace_file(
    path: &Path,
    extension: &str,
    create: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let new_path = path.with_extension(extension);
    let _ = std::fs::remove_file(&new_path);
    let result = create(&new_path).and_then(|()| {
        let file = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(&new_path)?;
        crate::data_file::inherit_owner(&file, path);
        Ok(std::fs::rename(&new_path, path)?)
    });
    result.inspect_err(|_| drop(std::fs::remove_file(&new_path)))
}

fn open_file(path: &Path) -> anyhow::Result<redb::Database> {
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
    Ok(create_builder().create_with_backend(PreallocatedFile::new(file)?)?)
}

fn create_builder() -> redb::Builder {
    let mut builder = redb::Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

fn copy_table<K: redb::Key, V: redb::Value>(
    source: &redb::ReadTransaction,
    target: &redb::WriteTransaction,
    definition: TableDefinition<K, V>,
) -> anyhow::Result<()> {
    let mut table = target.open_table(definition)?;
    for row in source.open_table(definition)?.iter()? {
        let (key, value) = row?;
        table.insert(key.value(), value.value())?;
    }
    Ok(())
}

fn create_tables(file: &redb::Database) -> anyhow::Result<()> {
    let transaction = begin_write(file)?;
    transaction.open_table(METADATA)?.insert(VERSION_KEY, FORMAT_VERSION)?;
    transaction.open_table(HEADERS)?;
    transaction.open_table(CHECKPOINTS)?;
    transaction.open_table(LOG)?;
    commit_twice(file, transaction)
}

fn build_index(file: &redb::Database) -> anyhow::Result<LogIndex> {
    let transaction = file.begin_read()?;
    let mut first_chunks = HashMap::<SmolStr, u64>::new();
    for row in transaction.open_table(CHECKPOINTS)?.iter()? {
        let (name, value) = row?;
        first_chunks.insert(name.value().into(), value.value().0);
    }
    let next_chunk = first_chunks.values().copied().max().unwrap_or(0);
    let mut index = LogIndex { next_chunk, ..LogIndex::default() };
    for row in transaction.open_table(LOG)?.iter()? {
        let (key, bytes) = row?;
        let chunk = key.value();
        index.next_chunk = index.next_chunk.max(chunk + 1);
        for (name, _) in decode_chunk(bytes.value())? {
            if first_chunks.get(name).is_some_and(|&first_chunk| chunk >= first_chunk) {
                index.add_reference(name.into(), chunk);
            }
        }
    }
    Ok(index)
}

fn decode_chunk(mut bytes: &[u8]) -> anyhow::Result<Vec<(&str, &[u8])>> {
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        let (entry, remainder) = ENCODING.decode_prefix(bytes)?;
        entries.push(entry);
        bytes = remainder;
    }
    Ok(entries)
}

#[cfg(test)]
mod tests;
