//! The snapshot format, which is also the backup format, and the file of the newest snapshot.
//!
//! A snapshot is [`MAGIC`], the BLAKE3 hash of the rest, the encoded [`ClusterState`], and the
//! encoded mesh.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use ceview_model::MembershipStamp;
use ceview_model::encoding::Encoding;
use ceview_proto::CertificateAuthority;
use ceview_rollout::Mesh;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::data_file::replace_data_file;
use super::log_history::LogHistory;
use super::snapshot_migration::StoredMesh;
use super::types::{ControllerId, LogId, StoredMembership};

const MAGIC: &[u8] = b"ceview snapshot 2\n";
pub const MAGIC_WITHOUT_VERSION: &[u8] = b"ceview snapshot ";

/// The replicated state that is not part of the mesh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    pub cluster_id: u64,
    pub last_applied: Option<LogId>,
    pub membership: StoredMembership,
    /// The highest ID that was ever a member.
    pub max_controller_id: ControllerId,
    pub authority: CertificateAuthority,
    /// Ends at `last_applied`. Its start differs between replicas that have run release 0.3.0.
    #[serde(with = "ceview_model::encoding::added")]
    pub history: LogHistory,
    /// No later entry is an operator's request or an enrollment. `None` stands for `last_applied`,
    /// as in a snapshot of release 0.3.0.
    #[serde(with = "ceview_model::encoding::added")]
    pub max_request_index: Option<u64>,
}

impl ClusterState {
    pub fn get_max_request_index(&self) -> u64 {
        self.max_request_index.or(self.last_applied.map(|log_id| log_id.index)).unwrap_or(0)
    }

    /// Returns whether this state has provably applied every request that `other` has.
    pub fn contains_requests_of(&self, other: &Self) -> bool {
        other.get_max_request_index() <= other.history.find_last_shared_index(&self.history)
    }

    pub fn get_membership_stamp(&self) -> MembershipStamp {
        self.build_stamp(&self.membership, self.max_controller_id)
    }

    /// Returns the stamp of `membership`, up to which IDs through `max_id` were issued.
    pub fn build_stamp(
        &self,
        membership: &StoredMembership,
        max_id: ControllerId,
    ) -> MembershipStamp {
        let voting_count = membership.nodes().filter(|(_, member)| member.is_voting).count();
        let pending_count = voting_count.saturating_sub(membership.voter_ids().count());
        MembershipStamp {
            cluster_id: Some(self.cluster_id),
            settled_count: max_id.0.saturating_sub(pending_count as u64),
            max_controller_id: max_id.0,
            newest_member: membership.nodes().map(|(id, member)| (id.0, member.join_key)).max(),
            mac: None,
        }
    }

    /// Returns `stamp` with the MAC of its other fields.
    pub fn sign_stamp(&self, stamp: MembershipStamp) -> MembershipStamp {
        let message = MembershipStamp { mac: None, ..stamp }.to_string();
        MembershipStamp { mac: Some(self.authority.compute_mac(message.as_bytes())), ..stamp }
    }

    /// Also finds the key of a removed controller, if the history reaches back to its join.
    pub fn find_join_key(&self, id: ControllerId) -> Option<u64> {
        let member = self.membership.get_node(&id);
        member.map(|it| it.join_key).or_else(|| self.history.find_join_key(id.0))
    }

    /// Returns whether this state has issued the ID of the newest member of `stamp` to another
    /// controller, so that one of the two is from a fork.
    pub fn contradicts_stamp(&self, stamp: &MembershipStamp) -> bool {
        let Some((id, join_key)) = stamp.newest_member else { return false };
        let own_key = self.find_join_key(ControllerId(id));
        stamp.cluster_id == Some(self.cluster_id) && own_key.is_some_and(|key| key != join_key)
    }
}

fn get_magic(encoding: Encoding) -> &'static [u8] {
    match encoding {
        Encoding::V1 => b"ceview snapshot 1\n",
        Encoding::V2 => MAGIC,
    }
}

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

/// Verifies `bytes`, and returns the cluster state and the encoded mesh.
pub fn split_snapshot(bytes: &[u8]) -> Result<(ClusterState, &[u8])> {
    let strip_magic = |encoding| Some((encoding, bytes.strip_prefix(get_magic(encoding))?));
    let Some((encoding, rest)) = strip_magic(Encoding::V2).or(strip_magic(Encoding::V1)) else {
        ensure!(bytes.starts_with(MAGIC_WITHOUT_VERSION), "it is not a Ceview snapshot or backup");
        bail!("its format version is not 1 or 2; use the release that wrote it, or a later one");
    };
    match rest.split_first_chunk() {
        Some((hash, body)) if blake3::hash(body) == *hash => Ok(encoding.decode_prefix(body)?),
        _ => bail!("its checksum does not match: it is truncated or corrupt"),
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
    /// The handle stays valid when a newer snapshot replaces the file.
    Stored(File),
    Received(Vec<u8>),
}

impl SnapshotData {
    pub fn into_reader(self) -> Box<dyn tokio::io::AsyncRead + Send + Unpin> {
        match self {
            Self::Received(bytes) => Box::new(io::Cursor::new(bytes)),
            Self::Stored(file) => Box::new(tokio::fs::File::from_std(file)),
        }
    }

    /// Blocks on the disk.
    pub fn into_bytes(self) -> io::Result<Vec<u8>> {
        match self {
            Self::Received(bytes) => Ok(bytes),
            Self::Stored(mut file) => {
                let mut bytes = Vec::new();
                file.read_to_end(&mut bytes).map(|_| bytes)
            }
        }
    }
}

/// The newest durable snapshot. Every method blocks on the disk.
pub struct SnapshotFile {
    path: PathBuf,
    /// Describes the file at `path`, and is locked while that is replaced.
    current: Mutex<Option<ClusterState>>,
}

impl SnapshotFile {
    pub fn new(path: PathBuf, current: Option<ClusterState>) -> Self {
        Self { path, current: current.into() }
    }

    /// Stores the snapshot of `cluster` that `write` produces, unless a newer one is stored.
    /// Returns the size of the file.
    pub fn store(
        &self,
        cluster: &ClusterState,
        write: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<u64> {
        let mut current = self.current.lock();
        if current.as_ref().is_none_or(|current| current.last_applied < cluster.last_applied) {
            replace_data_file(&self.path, write)?;
            *current = Some(cluster.clone());
        }
        Ok(self.path.metadata()?.len())
    }

    /// Returns fewer than `byte_count` bytes only at the end of the file.
    pub fn read_range(&self, offset: u64, byte_count: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(&self.path)?, Vec::new());
        file.seek(io::SeekFrom::Start(offset))?;
        file.take(byte_count).read_to_end(&mut bytes).map(|_| bytes)
    }

    pub fn open(&self) -> io::Result<Option<(ClusterState, SnapshotData)>> {
        let current = self.current.lock();
        let Some(cluster) = current.clone() else { return Ok(None) };
        Ok(Some((cluster, SnapshotData::Stored(File::open(&self.path)?))))
    }
}
