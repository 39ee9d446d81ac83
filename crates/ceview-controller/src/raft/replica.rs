//! The state that the tasks and the users of one replica share.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use ceview_api::controllers::ControllerAddresses;
use ceview_rollout::FormatVersion;
use futures::{Stream, StreamExt};
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::disk_health::HANG_TIMEOUT;
use super::disk_status::read_disk_status;
use super::formation::DiskStatus;
use super::forwarded_requests::ForwardedRequests;
use super::load::Load;
use super::log_store::LogStore;
use super::membership_reporter::MembershipReporter;
use super::messages::AdminError;
use super::peer_connections::PeerConnections;
use super::peer_health::PeerHealth;
use super::proposal_clock::ProposalClock;
use super::recovery;
use super::rollback_state::RollbackState;
use super::run_recorder::{LAST_RUN_FILE_NAME, RunRecord, find_memory_path, read_record};
use super::snapshot_schedule::CompactionLimits;
use super::state_machine::StateMachine;
use super::storage::Storage;
use super::types::{ControllerId, LogId, StoredMembership, TypeConfig, Vote};
use crate::credentials::Credentials;

const MAX_PENDING_PROPOSALS: usize = 1024;
const SLOW_COMMIT_TIME: Duration = Duration::from_secs(1);
/// A commit waits for the running write and for its own. After that, the disks hang.
const MAX_COMMIT_TIME: Duration = HANG_TIMEOUT.saturating_mul(2);
/// How long one attempt, and then applying its entry locally, may take.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

pub type Raft = openraft::Raft<TypeConfig, StateMachine>;
pub type Constraints = recovery::Constraints<Option<Vote>, Option<LogId>>;

#[derive(Clone, Debug)]
pub enum RecoveryPhase {
    /// Raft is not running. The values say why each awaited voter has not answered.
    Probing(BTreeMap<ControllerId, String>),
    /// Raft is not running, for this reason.
    Blocked(String),
    /// Raft is running, and the log has not reached `min_log`.
    Constrained(Constraints),
    Recovered,
}

pub struct LeaderState {
    pub clock_id: u64,
    pub clock: Mutex<ProposalClock>,
    /// Locked while an entry is stamped and queued, so that stamps increase along the log.
    pub last_proposal: tokio::sync::Mutex<Instant>,
    pub pending_proposals: Semaphore,
    pub forwarded_requests: ForwardedRequests,
    /// Locked while the membership or the authority is read and changed.
    pub administration: tokio::sync::Mutex<()>,
    /// The last term for which an operator chose this controller as the leader.
    pub pinned_term: AtomicU64,
}

impl LeaderState {
    fn new() -> Self {
        Self {
            clock_id: rand::random(),
            clock: ProposalClock::new(Instant::now()).into(),
            last_proposal: Instant::now().into(),
            pending_proposals: Semaphore::new(MAX_PENDING_PROPOSALS),
            forwarded_requests: ForwardedRequests::default(),
            administration: tokio::sync::Mutex::new(()),
            pinned_term: AtomicU64::new(u64::MAX),
        }
    }
}

pub struct ReplicaOptions {
    pub addresses: ControllerAddresses,
    pub peer_source_ip: IpAddr,
    pub peer_addresses: BTreeMap<ControllerId, String>,
    pub election_timeout: Duration,
    pub formation_period: Duration,
    pub compaction: CompactionLimits,
    /// A directory in memory that outlasts the process.
    pub runtime_directory: Option<PathBuf>,
}

/// One controller's part in the cluster. Clones share it, and may be used on any runtime.
#[derive(Clone)]
pub struct Replica(Arc<ReplicaState>);

pub struct ReplicaState {
    pub(super) id: ControllerId,
    pub(super) directory: PathBuf,
    /// The status of `directory` when this process started.
    pub(super) initial_disk_status: DiskStatus,
    /// The records that earlier processes have left.
    pub(super) earlier_runs: Vec<RunRecord>,
    /// Holds the record of this process, in the machine's memory.
    pub(super) memory_path: Option<PathBuf>,
    /// `memory_path`, if the record that this process found there is ahead of the disk.
    pub(super) rollback_witness: Option<PathBuf>,
    /// The start of the formation period. Locked while the formation file is read and changed.
    pub(super) forming_since: tokio::sync::Mutex<Instant>,
    pub(super) options: ReplicaOptions,
    pub(super) log: LogStore,
    pub(super) machine: StateMachine,
    pub(super) connections: Arc<PeerConnections>,
    pub(super) credentials: Arc<Credentials>,
    pub(super) recovery: Mutex<RecoveryPhase>,
    pub(super) rollback: RollbackState,
    /// Set when the recovery allows it.
    pub(super) raft: SetOnce<Raft>,
    pub(super) leader: LeaderState,
    pub(super) working_leader: watch::Sender<Option<ControllerId>>,
    pub(super) is_detached: AtomicBool,
    pub(super) load: Mutex<Load>,
    pub(super) peer_health: Mutex<PeerHealth>,
    pub(super) has_lost_majority: AtomicBool,
    /// A controller that has not applied this index lags.
    pub(super) due_index: AtomicU64,
    /// The transfers of the leadership to another controller whose election is in progress.
    pub(super) pending_transfer_count: AtomicU64,
    /// Ends the peer server, so that no message reaches a stopped Raft.
    pub(super) stopping: CancellationToken,
    pub(super) started_read_count: AtomicU64,
    /// The number and result of the last finished read request. Locked during a request.
    pub(super) last_read: tokio::sync::Mutex<(u64, Result<Option<LogId>, AdminError>)>,
    /// Runs Raft, and owns every peer connection.
    pub(super) runtime: Handle,
}

impl Deref for Replica {
    type Target = ReplicaState;

    fn deref(&self) -> &ReplicaState {
        &self.0
    }
}

impl Replica {
    /// Nothing runs on `runtime` until [`Self::run`].
    pub(crate) fn new(
        storage: Storage,
        credentials: Arc<Credentials>,
        options: ReplicaOptions,
        runtime: Handle,
    ) -> Result<Self> {
        let id = storage.identity.controller_id;
        let log = LogStore::start(storage.log_file, storage.log)?;
        let leader = LeaderState::new();
        let memory_path = (options.runtime_directory.as_ref())
            .and_then(|directory| find_memory_path(directory, storage.identity));
        let memory_record = memory_path.as_deref().and_then(read_record);
        let last_log = log.get_last_log_id().max(storage.machine.read_cluster().last_applied);
        let is_rolled_back =
            memory_record.as_ref().is_some_and(|it| !it.is_reached_by(&log.get_vote(), &last_log));
        let rollback_witness = memory_path.clone().filter(|_| is_rolled_back);
        let disk_record = read_record(&storage.directory.join(LAST_RUN_FILE_NAME));
        let reporter = MembershipReporter {
            machine: storage.machine.clone(),
            log: log.clone(),
            clock_id: leader.clock_id,
        };
        let connections = PeerConnections::new(
            storage.identity,
            options.addresses.peer_address.clone(),
            options.peer_source_ip,
            options.peer_addresses.clone(),
            credentials.clone(),
            Some(reporter.clone()),
        );
        let replica = Self(Arc::new(ReplicaState {
            id,
            initial_disk_status: read_disk_status(&storage.directory, rollback_witness.as_deref()),
            earlier_runs: disk_record.into_iter().chain(memory_record).collect(),
            memory_path,
            rollback_witness,
            forming_since: Instant::now().into(),
            directory: storage.directory,
            peer_health: PeerHealth::new(id, options.election_timeout, Instant::now().into())
                .into(),
            load: Mutex::default(),
            has_lost_majority: false.into(),
            options,
            log,
            machine: storage.machine,
            connections: Arc::new(connections),
            credentials,
            recovery: RecoveryPhase::Probing(BTreeMap::new()).into(),
            rollback: RollbackState::new(reporter),
            raft: SetOnce::new(),
            leader,
            working_leader: watch::Sender::new(None),
            is_detached: true.into(),
            due_index: AtomicU64::new(0),
            pending_transfer_count: AtomicU64::new(0),
            stopping: CancellationToken::new(),
            started_read_count: AtomicU64::new(0),
            last_read: (0, Ok(None)).into(),
            runtime,
        }));
        replica.connections.record_membership(&replica.get_membership());
        Ok(replica)
    }

    /// Returns whether this replica has lost its leader or its majority, or cannot write its log.
    pub fn is_detached(&self) -> bool {
        self.is_detached.load(Ordering::Relaxed)
    }

    /// Call once the tasks that track the leader have ended.
    pub(super) fn detach_from_leader(&self) {
        self.working_leader.send_replace(None);
        self.is_detached.store(true, Ordering::Relaxed);
    }

    /// Returns whether this replica cannot write its log, or half the voters leave its pings unanswered.
    pub fn is_isolated(&self) -> bool {
        self.has_lost_majority.load(Ordering::Relaxed) || self.log.get_disk_error().is_some()
    }

    /// Holds the leader while this replica is caught up with it and keeps applying its entries.
    pub fn watch_leader(&self) -> watch::Receiver<Option<ControllerId>> {
        self.working_leader.subscribe()
    }

    /// For `MAX_COMMIT_TIME`, yields after each `SLOW_COMMIT_TIME` in which an entry has stayed
    /// uncommitted although the leader has a majority. This replica's disk alone cannot cause that.
    pub fn watch_slow_commits(&self) -> impl Stream<Item = ()> {
        let checks = futures::stream::repeat(()).take_until(sleep(MAX_COMMIT_TIME));
        checks.filter_map(move |()| async move {
            let metrics = self.raft.wait().await.metrics();
            let last_index = metrics.borrow_watched().last_log_index;
            sleep(SLOW_COMMIT_TIME).await;
            let committed_index = metrics.borrow_watched().cluster_committed.index();
            let is_delayed = committed_index < last_index && !self.is_detached();
            (is_delayed && self.confirm_majority(SLOW_COMMIT_TIME).await).then_some(())
        })
    }

    pub(super) fn get_format_version(&self) -> FormatVersion {
        self.machine.get_shared_state().get_format_version()
    }

    /// Returns the last membership in the log, committed or not.
    pub(super) fn get_membership(&self) -> StoredMembership {
        let cluster = self.machine.read_cluster();
        self.log
            .list_memberships_after(cluster.last_applied)
            .pop()
            .unwrap_or_else(|| cluster.membership.clone())
    }

    pub(super) async fn wait_until_applied(&self, log_id: Option<LogId>) -> Result<(), AdminError> {
        let mut cluster = self.machine.watch_cluster();
        match timeout(REQUEST_TIMEOUT, cluster.wait_for(|cluster| cluster.last_applied >= log_id))
            .await
        {
            Ok(Ok(_)) => Ok(()),
            _ => Err(AdminError::OutcomeUnknown(format!(
                "controller {} is behind the leader",
                self.id
            ))),
        }
    }
}

/// Returns once `raft` follows, or is, a leader other than `leader`.
pub(super) async fn wait_for_other_leader(raft: &Raft, leader: ControllerId) {
    let mut metrics = raft.server_metrics();
    loop {
        let current_leader = metrics.borrow_watched().current_leader;
        if current_leader.is_some_and(|current| current != leader)
            || metrics.changed().await.is_err()
        {
            return;
        }
    }
}

/// Returns how long ago `raft` heard from its leader or, as the leader, from a majority.
pub(super) fn get_leader_silence(raft: &Raft) -> Duration {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let contact = metrics.last_quorum_acked.or(metrics.last_leader_contact);
    contact.map_or(Duration::MAX, |time| openraft::Instant::elapsed(&*time))
}
