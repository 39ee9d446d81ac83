//! Applies committed entries to the shared state, and takes and installs snapshots of it.

use std::fs::File;
use std::io::{self, Write};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use ceview_migration::LegacyMesh;
use ceview_rollout::{Action, Command, Entry, Mesh, Reply};
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, SnapshotMeta};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::cluster_state::ClusterState;
use super::cluster_state::apply_to_cluster;
use super::messages::SNAPSHOT_CHUNK_BYTES;
use super::snapshot::{
    SnapshotData, SnapshotFile, SyncingWriter, decode_stored_snapshot, encode_stored_snapshot,
    write_snapshot,
};
use super::snapshot_migration::{StoredMesh, apply_legacy_entry};
use super::snapshot_schedule::{Backlog, CompactionLimits, SnapshotCost};
use super::types::{
    LogData, LogEntry, LogId, StoredMembership, TypeConfig, decode_command, get_entry_bytes,
    to_unix_ms,
};
use crate::state::SharedState;

const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub type Snapshot = SnapshotOf<TypeConfig, SnapshotData>;

/// The part of the log that outlasts a snapshot is multiplied by the snapshot's size in these units.
const RETENTION_STEP_BYTES: u64 = 64 << 20;

/// Clones share the state.
#[derive(Clone)]
pub struct StateMachine(Arc<Inner>);

struct Inner {
    state: Arc<SharedState>,
    /// Takes the place of `state`, which is then empty, until the mesh has version 5.
    legacy: watch::Sender<Option<Box<LegacyMesh>>>,
    /// Updated after `state`, so that whoever sees an index also sees its effect on the mesh.
    cluster: watch::Sender<ClusterState>,
    /// Locked while `state` and `cluster` change.
    backlog: Mutex<Backlog>,
    snapshot_file: SnapshotFile,
    /// Why the last attempt to write a snapshot failed.
    disk_error: Mutex<Option<String>>,
    /// When the last snapshot started, and its cost. `None` while one is being written.
    last_snapshot: Mutex<Option<(Instant, SnapshotCost)>>,
    /// The queue of the one thread that applies entries. Threads of a pool would each keep a part
    /// of the freed state in their own heaps.
    apply_jobs: mpsc::Sender<Box<dyn FnOnce() + Send>>,
}

impl StateMachine {
    pub fn new(
        state: Arc<SharedState>,
        cluster: ClusterState,
        snapshot_file: SnapshotFile,
    ) -> Self {
        let cluster = watch::Sender::new(cluster);
        let (apply_jobs, jobs) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let thread = std::thread::Builder::new().name("apply".into());
        let run_jobs = move || {
            for job in jobs {
                job();
                crate::heap::collect_thread_heap();
            }
        };
        thread.spawn(run_jobs).expect("a thread can be started");
        Self(Arc::new(Inner {
            state,
            legacy: watch::Sender::new(None),
            cluster,
            backlog: Mutex::default(),
            snapshot_file,
            disk_error: Mutex::default(),
            last_snapshot: Mutex::new(Some((Instant::now(), SnapshotCost::default()))),
            apply_jobs,
        }))
    }

    pub fn get_shared_state(&self) -> &Arc<SharedState> {
        &self.0.state
    }

    /// The guard delays the next entry: keep it briefly.
    pub fn read_cluster(&self) -> watch::Ref<'_, ClusterState> {
        self.0.cluster.borrow()
    }

    pub fn watch_cluster(&self) -> watch::Receiver<ClusterState> {
        self.0.cluster.subscribe()
    }

    pub fn get_disk_error(&self) -> Option<String> {
        self.0.disk_error.lock().clone()
    }

    pub fn is_applying(&self) -> bool {
        self.0.backlog.is_locked()
    }

    /// Returns `false` while an entry is being applied, so that the caller never blocks.
    pub fn is_snapshot_due(&self, limits: &CompactionLimits) -> bool {
        let last_snapshot = *self.0.last_snapshot.lock();
        last_snapshot.zip(self.0.backlog.try_lock()).is_some_and(|((start, cost), backlog)| {
            backlog.needs_snapshot(limits, cost, start, Instant::now())
        })
    }

    /// Returns how many entries and bytes stay in the log after a snapshot. A controller that is
    /// receiving a large snapshot falls further behind meanwhile, and would otherwise need the next too.
    pub fn get_retention(&self, limits: &CompactionLimits) -> (u64, u64) {
        let snapshot_bytes = self.0.last_snapshot.lock().map_or(0, |(_, cost)| cost.bytes);
        let factor = (snapshot_bytes / RETENTION_STEP_BYTES).max(1);
        ((limits.entries / 4).saturating_mul(factor), (limits.bytes / 4).saturating_mul(factor))
    }

    /// Returns whether `ceview-migration` applies the entries, so that the shared state is empty.
    pub fn is_legacy(&self) -> bool {
        self.0.legacy.borrow().is_some()
    }

    /// Returns once the shared state holds the mesh.
    pub async fn wait_for_migration(&self) {
        self.0.legacy.subscribe().wait_for(Option::is_none).await.ok();
    }

    /// Replaces the mesh. Call it before the first entry, or with `backlog` locked.
    pub fn set_mesh(&self, mesh: StoredMesh) {
        let legacy = match mesh {
            StoredMesh::Current(mesh) => {
                self.0.state.replace(*mesh);
                None
            }
            StoredMesh::Legacy(mesh) => Some(mesh),
        };
        self.0.legacy.send_replace(legacy);
    }

    /// Returns a state to read or restore. See [`StoredMesh::into_current`].
    pub fn clone_state(&self) -> (ClusterState, Mesh) {
        let (cluster, mesh) = self.clone_stored_state();
        (cluster, mesh.into_current())
    }

    /// Returns a consistent copy-on-write clone. Blocks while an entry is being applied.
    fn clone_stored_state(&self) -> (ClusterState, StoredMesh) {
        let _backlog = self.0.backlog.lock();
        let mesh = match self.0.legacy.borrow().clone() {
            Some(legacy) => StoredMesh::Legacy(legacy),
            None => StoredMesh::Current(self.0.state.clone_mesh().into()),
        };
        (self.read_cluster().clone(), mesh)
    }

    /// Returns a copy that notifies no node and has no snapshot file. Blocks like [`Self::clone_state`].
    pub fn create_detached_copy(&self) -> Self {
        let (cluster, mesh) = self.clone_stored_state();
        let copy = Self::new(Arc::default(), cluster, SnapshotFile::new(Default::default(), None));
        copy.set_mesh(mesh);
        copy
    }

    /// Returns a snapshot of the applied state.
    pub async fn encode_state(&self) -> io::Result<Vec<u8>> {
        self.run_blocking(|machine| {
            let (cluster, mesh) = machine.clone_stored_state();
            Ok(encode_stored_snapshot(&cluster, &mesh))
        })
        .await
    }

    /// Blocks for as long as the mesh needs, which can be hundreds of milliseconds.
    pub fn apply_entry(&self, entry: LogEntry) -> io::Result<Reply> {
        let mut backlog = self.0.backlog.lock();
        let start = Instant::now();
        backlog.entries += 1;
        backlog.bytes += get_entry_bytes(&entry) as u64;
        let mut max_request_index = self.read_cluster().get_max_request_index();
        let reply = match &entry.payload {
            EntryPayload::Normal(LogData::Mesh { stamp, command }) => {
                let decoded = decode_command(command)?;
                if is_client_request(&decoded) {
                    max_request_index = entry.log_id.index;
                }
                let version = (self.is_legacy(), self.0.state.get_format_version());
                let reply =
                    self.apply_command(&Entry { stamp: *stamp, command: decoded }, command)?;
                backlog.has_upgrade |=
                    version != (self.is_legacy(), self.0.state.get_format_version());
                self.0.state.performance.record_entry(command.len(), start.elapsed());
                tracing::debug!(
                    index = entry.log_id.index,
                    bytes = command.len(),
                    apply_us = start.elapsed().as_micros() as u64,
                    since_proposal_ms = to_unix_ms(SystemTime::now()).saturating_sub(stamp.unix_ms),
                    "applied an entry"
                );
                reply
            }
            _ => Reply::Applied,
        };
        self.0.cluster.send_modify(|cluster| {
            cluster.max_request_index = Some(max_request_index);
            apply_to_cluster(cluster, entry);
        });
        backlog.record_apply_time(start, Instant::now());
        Ok(reply)
    }

    /// `command` is the encoded command of `entry`.
    fn apply_command(&self, entry: &Entry, command: &[u8]) -> io::Result<Reply> {
        let mut legacy_result = None;
        self.0.legacy.send_if_modified(|legacy| {
            legacy_result = legacy.as_mut().map(|it| apply_legacy_entry(it, entry.stamp, command));
            false
        });
        let Some((reply, current)) = legacy_result.transpose()? else {
            return Ok(self.0.state.apply(entry));
        };
        if let Some(mesh) = current {
            self.set_mesh(StoredMesh::Current(mesh.into()));
        }
        Ok(reply)
    }

    /// Repeats a failed write, because openraft stops for good on a storage error.
    async fn store_snapshot(
        &self,
        cluster: ClusterState,
        write: impl Fn(&mut File) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<SnapshotCost> {
        let snapshot = Arc::new((cluster, write));
        loop {
            let (snapshot, start) = (snapshot.clone(), Instant::now());
            let store =
                move |machine: Self| machine.0.snapshot_file.store(&snapshot.0, &snapshot.1);
            let result = self.run_blocking(store).await;
            *self.0.disk_error.lock() =
                result.as_ref().err().map(|error| format!("cannot write the snapshot: {error}"));
            match result {
                Ok(bytes) => return Ok(SnapshotCost { bytes, duration: start.elapsed() }),
                Err(error) => tracing::error!(%error, "cannot write the snapshot; retrying"),
            }
            tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
        }
    }

    pub async fn read_snapshot_chunk(&self, offset: u64) -> io::Result<Vec<u8>> {
        self.run_blocking(move |machine| {
            machine.0.snapshot_file.read_range(offset, SNAPSHOT_CHUNK_BYTES as u64)
        })
        .await
    }

    /// Runs `job` off the threads that send heartbeats.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce(Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let machine = self.clone();
        crate::heap::spawn_blocking(move || job(machine)).await?
    }
}

/// Returns whether `command` is an operator's request or an enrollment.
fn is_client_request(command: &Command) -> bool {
    match command {
        // `actor` does not identify an internal request, because an operator can have any name.
        Command::Operate(request) => !matches!(
            request.action,
            Action::SetCluster(_)
                | Action::SetControllerHosts(_)
                | Action::UpgradeToVersion4
                | Action::UpgradeToVersion5
        ),
        Command::Enroll(_) => true,
        Command::Tick
        | Command::Reports { .. }
        | Command::ReportSets { .. }
        | Command::Acks(_)
        | Command::QueueDelay(_) => false,
    }
}

pub fn build_raft_snapshot(cluster: ClusterState, snapshot: SnapshotData) -> Snapshot {
    let meta =
        SnapshotMeta { last_log_id: cluster.last_applied, last_membership: cluster.membership };
    Snapshot { meta, snapshot }
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let cluster = self.read_cluster();
        Ok((cluster.last_applied, cluster.membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let entries: Vec<_> = entries.try_collect().await?;
        let (machine, (sender, result)) = (self.clone(), oneshot::channel());
        let apply_entries = move || {
            for (entry, responder) in entries {
                let reply = machine.apply_entry(entry)?;
                if let Some(responder) = responder {
                    responder.send(reply);
                }
            }
            Ok(())
        };
        // A job that cannot be queued drops `sender`.
        let _ = self.0.apply_jobs.send(Box::new(move || drop(sender.send(apply_entries()))));
        result.await.map_err(io::Error::other)?
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        // No entry is being applied during this call, so neither lock waits.
        *self.0.backlog.lock() = Backlog::default();
        SnapshotBuilder { machine: self.clone(), state: Some(self.clone_stored_state()) }
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<TypeConfig>,
        data: SnapshotData,
    ) -> io::Result<()> {
        let load = |_| {
            let bytes = data.into_bytes()?;
            Ok((decode_stored_snapshot(&bytes).map_err(io::Error::other)?, bytes))
        };
        let ((cluster, mesh), bytes) = self.run_blocking(load).await?;
        tracing::info!(
            index = cluster.last_applied.map(|id| id.index),
            bytes = bytes.len(),
            "installing a snapshot"
        );
        self.store_snapshot(cluster.clone(), move |file| {
            SyncingWriter::new(file).write_all(&bytes)
        })
        .await?;
        self.run_blocking(|machine| {
            let mut backlog = machine.0.backlog.lock();
            machine.set_mesh(mesh);
            machine.0.cluster.send_replace(cluster);
            *backlog = Backlog::default();
            Ok(())
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = self.run_blocking(|machine| Ok(machine.0.snapshot_file.open())).await?;
        Ok(snapshot.map(|(cluster, data)| build_raft_snapshot(cluster, data)))
    }
}

/// Encodes a clone of the state while later entries are applied to the original.
pub struct SnapshotBuilder {
    machine: StateMachine,
    state: Option<(ClusterState, StoredMesh)>,
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (start, inner) = (Instant::now(), &self.machine.0);
        if let Some((cluster, mesh)) = self.state.take() {
            *inner.last_snapshot.lock() = None;
            let header = cluster.clone();
            let write = move |file: &mut File| {
                write_snapshot(&mut SyncingWriter::new(file), &header, &mesh)
            };
            let cost = self.machine.store_snapshot(cluster, write).await?;
            *inner.last_snapshot.lock() = Some((start, cost));
            tracing::info!(bytes = cost.bytes, elapsed = ?cost.duration, "stored a snapshot");
        }
        let snapshot = self.machine.clone().get_current_snapshot().await?;
        snapshot.ok_or_else(|| io::Error::other("the stored snapshot is missing"))
    }
}
