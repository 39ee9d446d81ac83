//! The Raft log. All of it is in memory, where compaction bounds it, and a thread writes it to disk.
//!
//! Reads therefore never touch the disk. A write that fails is repeated until it succeeds, and
//! nothing is acknowledged meanwhile, so a full disk pauses the controller and loses nothing.

use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::{mpsc, oneshot};

use super::disk_health::DiskHealth;
use super::log_file::{LogContents, LogFile, LogWrite};
use super::run_recorder::RunRecorder;
use super::types::{LogEntry, LogId, StoredMembership, TypeConfig, Vote, get_entry_bytes};

const QUEUE_LENGTH: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// One replication message holds at least one entry, and more up to this size.
const MAX_BATCH_BYTES: usize = 2 << 20;

enum Job {
    /// The callback runs once the write is durable.
    Write(LogWrite, Option<IOFlushed<TypeConfig>>),
    EnableTail,
    /// Covers the writes that have been acknowledged. The sender is dropped afterwards.
    SyncMark(oneshot::Sender<()>),
    /// Closes the file after the earlier jobs.
    Close(oneshot::Sender<()>),
}

#[derive(Clone)]
pub struct LogStore {
    contents: Arc<RwLock<LogContents>>,
    disk: Arc<RwLock<DiskHealth>>,
    run_recorder: Arc<Mutex<RunRecorder>>,
    jobs: mpsc::Sender<Job>,
}

impl LogStore {
    pub fn start(file: LogFile, contents: LogContents) -> io::Result<Self> {
        let (jobs, receiver) = mpsc::channel(QUEUE_LENGTH);
        let (disk, run_recorder) = (Arc::default(), Arc::default());
        let store = Self { contents: Arc::new(contents.into()), disk, run_recorder, jobs };
        let (disk, run_recorder) = (store.disk.clone(), store.run_recorder.clone());
        std::thread::Builder::new()
            .name("raft-log".into())
            .spawn(move || run_writer(file, receiver, &disk, &run_recorder))?;
        Ok(store)
    }

    /// The recorder sees each write before it is acknowledged.
    pub fn lock_run_recorder(&self) -> MutexGuard<'_, RunRecorder> {
        self.run_recorder.lock()
    }

    /// Returns the last fence, or else the last purged entry. A fence is an empty entry other than
    /// the first of its leader.
    pub fn find_last_fence(&self) -> Option<LogId> {
        let contents = self.contents.read();
        let entries = contents.entries.iter().rev();
        let previous_ids = entries.clone().skip(1).map(|it| it.log_id).chain(contents.last_purged);
        let fence = entries.zip(previous_ids).find(|(entry, previous)| {
            matches!(entry.payload, EntryPayload::Blank)
                && entry.log_id.leader_id == previous.leader_id
        });
        fence.map(|(entry, _)| entry.log_id).or(contents.last_purged)
    }

    /// Returns why the log cannot be written at present.
    pub fn get_disk_error(&self) -> Option<String> {
        self.disk.read().error.clone()
    }

    /// Like [`Self::get_disk_error`], but also reports a write that hangs.
    pub fn describe_disk_problem(&self) -> Option<String> {
        self.disk.read().describe_problem(Instant::now())
    }

    pub fn get_write_latency(&self) -> Duration {
        self.disk.read().get_latency(Instant::now())
    }

    /// Returns once a restart would apply every entry that is now known to be committed.
    pub async fn sync_committed(&self) -> io::Result<()> {
        self.write_durably(LogWrite::Append(Vec::new())).await
    }

    /// Returns once damage to the acknowledged writes would be an error at the next start, also after
    /// a power loss.
    pub async fn sync_mark(&self) {
        let (sender, receiver) = oneshot::channel();
        self.jobs.send(Job::SyncMark(sender)).await.ok();
        receiver.await.ok();
    }

    async fn write_durably(&self, write: LogWrite) -> io::Result<()> {
        let (sender, receiver) = <TypeConfig as openraft::type_config::TypeConfigExt>::oneshot();
        self.queue_write(write, Some(IOFlushed::signal(sender))).await?;
        receiver.await.map_err(|_| build_closed_error())?
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.contents.read().vote
    }

    /// Includes entries that are not yet durable, because a leader replicates those.
    pub fn get_last_log_id(&self) -> Option<LogId> {
        let contents = self.contents.read();
        contents.entries.back().map(|entry| entry.log_id).or(contents.last_purged)
    }

    /// Lists the memberships after `applied` in order, committed or not.
    pub fn list_memberships_after(&self, applied: Option<LogId>) -> Vec<StoredMembership> {
        let entries = &self.contents.read().entries;
        let start = entries.partition_point(|entry| Some(entry.log_id) <= applied);
        Vec::from_iter(entries.range(start..).filter_map(|entry| {
            let EntryPayload::Membership(membership) = &entry.payload else { return None };
            Some(StoredMembership::new(Some(entry.log_id), membership.clone()))
        }))
    }

    /// Returns `None` if some of the entries after `applied` are purged.
    pub fn list_entries_after(&self, applied: Option<LogId>) -> Option<Vec<LogEntry>> {
        let entries = self.read_entries(applied.next_index(), u64::MAX, usize::MAX);
        (self.contents.read().last_purged <= applied).then_some(entries)
    }

    /// Returns the last index to purge so that, of the entries up to `snapshot_index`, at most
    /// `max_count` entries of `max_bytes` remain.
    pub fn find_purge_index(
        &self,
        snapshot_index: u64,
        max_count: u64,
        max_bytes: u64,
    ) -> Option<u64> {
        let contents = self.contents.read();
        let mut bytes = 0;
        let covered =
            contents.entries.iter().rev().skip_while(|entry| entry.log_id.index > snapshot_index);
        covered.zip(1..).find_map(|(entry, count)| {
            bytes += get_entry_bytes(entry) as u64;
            (count > max_count || bytes > max_bytes).then_some(entry.log_id.index)
        })
    }

    /// Call once release 0.2.0 can no longer open the log.
    pub async fn enable_tail(&self) {
        self.jobs.send(Job::EnableTail).await.ok();
    }

    /// Waits for the queued writes, and unlocks the file.
    pub async fn close(&self) {
        let (sender, receiver) = oneshot::channel();
        if self.jobs.send(Job::Close(sender)).await.is_ok() {
            receiver.await.ok();
        }
    }

    async fn queue_write(
        &self,
        write: LogWrite,
        callback: Option<IOFlushed<TypeConfig>>,
    ) -> io::Result<()> {
        if callback.is_some() {
            self.disk.write().record_pending_write(Instant::now());
        }
        self.jobs.send(Job::Write(write, callback)).await.map_err(|_| build_closed_error())
    }

    fn read_entries(&self, start: u64, end: u64, max_bytes: usize) -> Vec<LogEntry> {
        let entries = &self.contents.read().entries;
        let find_position = |index| entries.partition_point(|entry| entry.log_id.index < index);
        let mut bytes = 0;
        let is_within_limit = |entry: &&LogEntry| {
            let previous_bytes = bytes;
            bytes += get_entry_bytes(entry);
            previous_bytes < max_bytes
        };
        let positions = find_position(start)..find_position(end.max(start));
        entries.range(positions).take_while(is_within_limit).cloned().collect()
    }
}

fn build_closed_error() -> io::Error {
    io::Error::other("the log is closed")
}

/// Commits everything that is queued in one transaction, and repeats.
fn run_writer(
    mut file: LogFile,
    mut receiver: mpsc::Receiver<Job>,
    disk: &RwLock<DiskHealth>,
    run_recorder: &Mutex<RunRecorder>,
) {
    let (mut jobs, mut writes, mut callbacks) = (Vec::new(), Vec::new(), Vec::new());
    let mut closed = None;
    while closed.is_none() && receiver.blocking_recv_many(&mut jobs, QUEUE_LENGTH) > 0 {
        let mut mark_waiters = Vec::new();
        for job in jobs.drain(..) {
            match job {
                Job::Write(write, callback) => {
                    writes.push(write);
                    callbacks.extend(callback);
                }
                Job::EnableTail => file.uses_tail = closed.is_none(),
                Job::SyncMark(sender) => mark_waiters.push(sender),
                Job::Close(sender) => (closed, file.uses_tail) = (Some(sender), false),
            }
        }
        if !mark_waiters.is_empty()
            && let Err(error) = file.sync_mark()
        {
            tracing::warn!(%error, "cannot sync log.mark");
        }
        drop(mark_waiters);
        if closed.is_none() && writes.iter().all(|write| matches!(write, LogWrite::SetCommitted(_)))
        {
            continue;
        }
        disk.write().record_pending_write(Instant::now());
        let may_acknowledge = loop {
            let result = file.write(&writes);
            let error =
                match result.and_then(|()| Ok(run_recorder.lock().record_writes(&writes)?)) {
                    Ok(may_acknowledge) => break may_acknowledge,
                    Err(error) => error,
                };
            let message = format!("cannot write the log: {error:#}");
            if disk.write().error.replace(message.clone()).is_none() {
                tracing::error!("{message}; retrying until the disk accepts it");
            }
            std::thread::sleep(RETRY_INTERVAL);
        };
        if disk.write().record_success(Instant::now()) {
            tracing::info!("the log is writable again");
        }
        writes.clear();
        // A stopping process drops the callbacks, because Raft would log an error as a fault of the disk.
        for callback in callbacks.drain(..).filter(|_| may_acknowledge) {
            callback.io_completed(Ok(()));
        }
    }
    drop(file);
    drop(closed);
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<LogEntry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.read_entries(start, end, usize::MAX))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        Ok(self.read_entries(start, end, MAX_BATCH_BYTES))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let last_purged_log_id = self.contents.read().last_purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.contents.write().vote = Some(*vote);
        self.disk.write().max_latency = Duration::ZERO;
        self.write_durably(LogWrite::SetVote(*vote)).await
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.contents.write().committed = committed;
        self.queue_write(LogWrite::SetCommitted(committed), None).await
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.contents.read().committed)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry>,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        self.contents.write().entries.extend(entries.iter().cloned());
        self.queue_write(LogWrite::Append(entries), Some(callback)).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let index = last_log_id.next_index();
        self.contents.write().entries.retain(|entry| entry.log_id.index < index);
        self.queue_write(LogWrite::Truncate(index), None).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut contents = self.contents.write();
            contents.entries.retain(|entry| entry.log_id.index > log_id.index);
            contents.last_purged = Some(log_id);
        }
        self.queue_write(LogWrite::Purge(log_id), None).await
    }
}
