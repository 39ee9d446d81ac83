//! The snapshot format, which is also the backup format, and the file of the newest snapshot.
//!
//! A snapshot is [`MAGIC`], the BLAKE3 hash of the rest, the encoded [`ClusterState`], and the
//! encoded mesh.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use ceview_model::encoding::Encoding;
use ceview_rollout::Mesh;
use parking_lot::Mutex;

use super::cluster_state::ClusterState;
use super::data_file::replace_data_file;
use super::snapshot_header::{MAGIC, split_snapshot};
use super::snapshot_migration::StoredMesh;

pub fn encode_snapshot(cluster: &ClusterState, mesh: &Mesh) -> Vec<u8> {
    encode_stored_snapshot(cluster, &StoredMesh::Current(mesh.clone().into()))
}

pub fn encode_stored_snapshot(cluster: &ClusterState, mesh: &StoredMesh) -> Vec<u8> {
    let mut bytes = io::Cursor::new(Vec::new());
    write_snapshot(&mut bytes, cluster, mesh).expect("writing to memory cannot fail");
    bytes.into_inner()
}

/// Streams a snapshot to `output`. During a rotation of 40,000 nodes it has 100 MB.
pub fn write_snapshot(
    output: &mut (impl Write + Seek),
    cluster: &ClusterState,
    mesh: &StoredMesh,
) -> io::Result<()> {
    output.write_all(&[MAGIC, &[0; blake3::OUT_LEN]].concat())?;
    let (buffer, hasher) = (Encoding::V2.encode(cluster), blake3::Hasher::new());
    let mut sink = HashingSink { output, buffer, hasher, result: Ok(()) };
    mesh.encode_into(&mut sink);
    sink.flush_buffer();
    sink.result?;
    let hash = sink.hasher.finalize();
    output.seek(io::SeekFrom::Start(MAGIC.len() as u64))?;
    output.write_all(hash.as_bytes())
}

/// Hashes and writes bytes in chunks. `Extend` cannot fail, so `result` keeps the first error.
struct HashingSink<'a, W> {
    output: &'a mut W,
    buffer: Vec<u8>,
    hasher: blake3::Hasher,
    result: io::Result<()>,
}

impl<W: Write> HashingSink<'_, W> {
    const CHUNK_BYTES: usize = 256 << 10;

    fn flush_buffer(&mut self) {
        self.hasher.update(&self.buffer);
        if self.result.is_ok() {
            self.result = self.output.write_all(&self.buffer);
        }
        self.buffer.clear();
    }
}

impl<W: Write> Extend<u8> for HashingSink<'_, W> {
    fn extend<I: IntoIterator<Item = u8>>(&mut self, bytes: I) {
        self.buffer.extend(bytes);
        if self.buffer.len() >= Self::CHUNK_BYTES {
            self.flush_buffer();
        }
    }
}

/// Syncs a file as it grows. One sync at the end would hold the disk, and with it the log's next
/// write, for as long as the whole file takes.
pub struct SyncingWriter<'a> {
    file: &'a mut File,
    unsynced_bytes: usize,
}

impl<'a> SyncingWriter<'a> {
    const MAX_UNSYNCED_BYTES: usize = 8 << 20;

    pub fn new(file: &'a mut File) -> Self {
        Self { file, unsynced_bytes: 0 }
    }
}

impl Write for SyncingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= Self::MAX_UNSYNCED_BYTES {
            self.file.sync_data()?;
            self.unsynced_bytes = 0;
        }
        let byte_count = self.file.write(&bytes[..bytes.len().min(Self::MAX_UNSYNCED_BYTES)])?;
        self.unsynced_bytes += byte_count;
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Seek for SyncingWriter<'_> {
    fn seek(&mut self, position: io::SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

/// Returns a state to read or restore. See [`StoredMesh::into_current`].
pub fn decode_snapshot(bytes: &[u8]) -> Result<(ClusterState, Mesh)> {
    decode_stored_snapshot(bytes).map(|(cluster, mesh)| (cluster, mesh.into_current()))
}

pub fn decode_stored_snapshot(bytes: &[u8]) -> Result<(ClusterState, StoredMesh)> {
    let (cluster, mesh) = split_snapshot(bytes)?;
    Ok((cluster, StoredMesh::decode(mesh).context("cannot decode the mesh")?))
}

/// The bytes of a snapshot. Only one that is being received occupies memory.
pub enum SnapshotData {
    /// The handle stays valid when a newer snapshot replaces the file. An error, such as `EMFILE`,
    /// fails only the transfer: openraft would stop for good.
    Stored(io::Result<File>),
    Received(Vec<u8>),
}

impl SnapshotData {
    pub fn into_reader(self) -> io::Result<Box<dyn tokio::io::AsyncRead + Send + Unpin>> {
        Ok(match self {
            Self::Received(bytes) => Box::new(io::Cursor::new(bytes)),
            Self::Stored(file) => Box::new(tokio::fs::File::from_std(file?)),
        })
    }

    /// Blocks on the disk.
    pub fn into_bytes(self) -> io::Result<Vec<u8>> {
        match self {
            Self::Received(bytes) => Ok(bytes),
            Self::Stored(file) => {
                let mut bytes = Vec::new();
                file?.read_to_end(&mut bytes).map(|_| bytes)
            }
        }
    }
}

/// The newest durable snapshot. Every method blocks on the disk.
pub struct SnapshotFile {
    path: PathBuf,
    /// Describes the file at `path`, and is locked while that is renamed.
    current: Mutex<Option<ClusterState>>,
    /// Locked while a file is written. Entries wait for [`Self::open`], so that must not need it.
    writer: Mutex<()>,
}

impl SnapshotFile {
    pub fn new(path: PathBuf, current: Option<ClusterState>) -> Self {
        Self { path, current: current.into(), writer: Mutex::default() }
    }

    /// Stores the snapshot of `cluster` that `write` produces, unless a newer one is stored.
    /// Returns the size of the file.
    pub fn store(
        &self,
        cluster: &ClusterState,
        write: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<u64> {
        let (_writer, mut current) = (self.writer.lock(), None);
        if self.current.lock().as_ref().is_none_or(|it| it.last_applied < cluster.last_applied) {
            replace_data_file(&self.path, |file| {
                write(file)?;
                file.sync_all()?;
                current = Some(self.current.lock());
                Ok(())
            })?;
            current.iter_mut().for_each(|current| **current = Some(cluster.clone()));
        }
        Ok(self.path.metadata()?.len())
    }

    /// Returns fewer than `byte_count` bytes only at the end of the file.
    pub fn read_range(&self, offset: u64, byte_count: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(&self.path)?, Vec::new());
        file.seek(io::SeekFrom::Start(offset))?;
        file.take(byte_count).read_to_end(&mut bytes).map(|_| bytes)
    }

    pub fn open(&self) -> Option<(ClusterState, SnapshotData)> {
        let current = self.current.lock();
        Some((current.clone()?, SnapshotData::Stored(File::open(&self.path))))
    }
}
