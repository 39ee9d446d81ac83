//! The handle through which the rest of a controller proposes commands and orders its reads.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use ceview_api::controllers::{ControllerAddresses, JoinRequest, RotateAuthorityRequest};
use ceview_rollout::{Command, FormatVersion, Refusal, Reply};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::leader::LeaderState;
use super::log_store::LogStore;
use super::messages::{
    AdminError, LeaderRequest, LeaderResponse, MAX_COMMAND_BYTES, Request, Response,
};
use super::snapshot::encode_snapshot;
use super::startup::RecoveryPhase;
use super::state_machine::{CompactionLimits, StateMachine};
use super::storage::Storage;
use super::transport::{CallError, Transport};
use super::types::{ControllerId, LogId, Member, Raft, StoredMembership, encode_command};
use crate::credentials::Credentials;

/// How long a request is repeated while there is no working leader.
const LEADER_WAIT: Duration = Duration::from_secs(5);
/// How long one attempt, and then applying its entry locally, may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command is in no log, and never will be.
    #[error("not saved: {0}")]
    NotSaved(String),
    /// The command may have been committed, or may still be.
    #[error("the outcome is unknown: {0}")]
    OutcomeUnknown(String),
}

/// This replica cannot confirm that its state is current.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

pub struct ReplicaOptions {
    pub addresses: ControllerAddresses,
    pub peer_source_ip: IpAddr,
    pub peer_addresses: BTreeMap<ControllerId, String>,
    pub election_timeout: Duration,
    pub compaction: CompactionLimits,
}

/// One controller's part in the cluster. Clones share it, and may be used on any runtime.
#[derive(Clone)]
pub struct Replica(Arc<ReplicaState>);

pub struct ReplicaState {
    pub(super) id: ControllerId,
    pub(super) options: ReplicaOptions,
    pub(super) log: LogStore,
    pub(super) machine: StateMachine,
    pub(super) transport: Arc<Transport>,
    pub(super) credentials: Arc<Credentials>,
    pub(super) recovery: Mutex<RecoveryPhase>,
    /// Set when the recovery allows it.
    pub(super) raft: SetOnce<Raft>,
    pub(super) leader: LeaderState,
    pub(super) working_leader: watch::Sender<Option<ControllerId>>,
    /// Ends the peer server, so that no message reaches a stopped Raft.
    pub(super) stopping: CancellationToken,
    started_read_count: AtomicU64,
    /// The number and result of the last finished read request. Locked during a request.
    last_read: tokio::sync::Mutex<(u64, Result<Option<LogId>, Unavailable>)>,
    /// Runs Raft, and owns every peer connection.
    runtime: Handle,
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
        let transport = Transport::new(
            storage.identity,
            options.addresses.peer_address.clone(),
            options.peer_source_ip,
            options.peer_addresses.clone(),
            credentials.clone(),
        );
        let replica = Self(Arc::new(ReplicaState {
            id: storage.identity.controller_id,
            options,
            log: LogStore::start(storage.log_file, storage.log)?,
            machine: storage.machine,
            transport: Arc::new(transport),
            credentials,
            recovery: RecoveryPhase::Probing(BTreeMap::new()).into(),
            raft: SetOnce::new(),
            leader: LeaderState::new(),
            working_leader: watch::Sender::new(None),
            stopping: CancellationToken::new(),
            started_read_count: AtomicU64::new(0),
            last_read: (0, Ok(None)).into(),
            runtime,
        }));
        replica.transport.record_membership(&replica.get_membership());
        Ok(replica)
    }

    /// Recovers, and then takes part in the cluster. Returns only on a fatal error.
    pub(crate) async fn run(self, peer_listener: TcpListener) -> Result<()> {
        tokio::spawn(super::server::serve(peer_listener, self.clone()));
        let raft = self.start_raft().await?;
        tokio::try_join!(self.end_constraints(), self.run_maintenance(raft)).map(drop)
    }

    /// Hands over the leadership, stops Raft and closes the log.
    pub(crate) async fn shut_down(&self) {
        if let Some(raft) = self.raft.get() {
            if self.hand_over_leadership(raft).await {
                timeout(SHUTDOWN_STEP_TIMEOUT, wait_for_other_leader(raft, self.id)).await.ok();
            }
            self.stopping.cancel();
            timeout(SHUTDOWN_STEP_TIMEOUT, raft.shutdown()).await.ok();
        }
        timeout(SHUTDOWN_STEP_TIMEOUT, self.log.close()).await.ok();
    }

    /// Holds the leader while this replica is caught up with it and keeps applying its entries.
    pub fn watch_leader(&self) -> watch::Receiver<Option<ControllerId>> {
        self.working_leader.subscribe()
    }

    /// Commits `command` through the leader, and returns once this replica has applied it.
    ///
    /// Every command but `Enroll` is repeated across a failover, and can then be applied twice.
    pub async fn propose(&self, command: Command) -> Result<Reply, ProposeError> {
        let is_repeatable = !matches!(command, Command::Enroll(_));
        let bytes = match encode_command(command, self.get_format_version()) {
            Ok(bytes) => bytes,
            Err(refusal) => return Ok(Reply::Operated(Err(refusal))),
        };
        if bytes.len() > MAX_COMMAND_BYTES {
            let message = format!(
                "the command has {} bytes, and the limit is {MAX_COMMAND_BYTES}",
                bytes.len()
            );
            return Err(ProposeError::NotSaved(message));
        }
        match self.submit(LeaderRequest::Propose(bytes), is_repeatable).await {
            Ok(response) => Ok(response.reply.unwrap_or(Reply::Applied)),
            Err(AdminError::OutcomeUnknown(cause)) => Err(ProposeError::OutcomeUnknown(cause)),
            Err(error) => Err(ProposeError::NotSaved(error.to_string())),
        }
    }

    /// Returns once this replica has applied everything that was committed before the call.
    ///
    /// Concurrent calls share requests, so a storm of reads costs the leader one at a time.
    pub async fn ensure_linearizable(&self) -> Result<(), Unavailable> {
        let to_unavailable = |error| match error {
            AdminError::OutcomeUnknown(cause) => Unavailable(cause),
            error => Unavailable(error.to_string()),
        };
        let first_later_number = self.started_read_count.load(Ordering::SeqCst) + 1;
        let mut last_read = self.last_read.lock().await;
        if last_read.0 < first_later_number {
            let number = self.started_read_count.fetch_add(1, Ordering::SeqCst) + 1;
            let replica = self.clone();
            let request = async move {
                replica.repeat_until_executed(LeaderRequest::GetReadIndex, true).await
            };
            let result = self.run_on_raft_runtime(request).await;
            *last_read = (number, result.map(|response| response.log_id).map_err(to_unavailable));
        }
        let log_id = last_read.1.clone()?;
        // The next request to the leader must not wait while this replica applies a backlog.
        drop(last_read);
        self.wait_until_applied(log_id).await.map_err(to_unavailable)
    }

    /// Returns a snapshot of everything that was committed before the call. It holds the
    /// certificate authority's private key.
    pub async fn create_backup(&self) -> Result<Vec<u8>, Unavailable> {
        self.ensure_linearizable().await?;
        let encode = |machine: StateMachine| {
            let (cluster, mesh) = machine.clone_state();
            Ok(encode_snapshot(&cluster, &mesh))
        };
        self.machine.run_blocking(encode).await.map_err(|error| Unavailable(error.to_string()))
    }

    /// Adds a learner under a new ID. The leader promotes a voting one once it has caught up.
    /// The caller validates the addresses.
    pub async fn add_controller(&self, request: JoinRequest) -> Result<ControllerId, AdminError> {
        let JoinRequest { addresses, is_voting, join_key } = request;
        self.submit(LeaderRequest::AddController(Member { addresses, is_voting, join_key }), true)
            .await?;
        let cluster = self.machine.read_cluster();
        let member = cluster.membership.nodes().find(|(_, member)| member.join_key == join_key);
        Ok(*member.ok_or_else(|| Refusal::conflict("the new controller was removed again"))?.0)
    }

    pub async fn remove_controller(&self, id: ControllerId) -> Result<(), AdminError> {
        self.submit(LeaderRequest::RemoveController(id), true).await.map(drop)
    }

    pub async fn transfer_leadership(&self, id: ControllerId) -> Result<(), AdminError> {
        self.submit(LeaderRequest::TransferLeadership(id), true).await.map(drop)
    }

    /// Replaces the certificate authority, and with it every controller's certificates.
    pub async fn rotate_authority(
        &self,
        request: RotateAuthorityRequest,
    ) -> Result<(), AdminError> {
        self.submit(LeaderRequest::RotateAuthority(request), true).await.map(drop)
    }

    /// Stops trusting the authorities before the current one.
    pub async fn retire_authorities(&self) -> Result<(), AdminError> {
        self.submit(LeaderRequest::RetireAuthorities, true).await.map(drop)
    }

    pub(super) fn get_format_version(&self) -> FormatVersion {
        self.machine.get_shared_state().get_format_version()
    }

    /// Returns the last membership in the log, committed or not.
    pub(super) fn get_membership(&self) -> StoredMembership {
        let cluster = self.machine.read_cluster();
        self.log
            .find_membership_after(cluster.last_applied)
            .unwrap_or_else(|| cluster.membership.clone())
    }

    /// Has the leader execute `request`, and waits until its entry is applied here.
    pub(super) async fn submit(
        &self,
        request: LeaderRequest,
        is_repeatable: bool,
    ) -> Result<LeaderResponse, AdminError> {
        let replica = self.clone();
        self.run_on_raft_runtime(async move {
            let response = replica.repeat_until_executed(request, is_repeatable).await?;
            replica.wait_until_applied(response.log_id).await?;
            Ok(response)
        })
        .await
    }

    async fn run_on_raft_runtime(
        &self,
        request: impl Future<Output = Result<LeaderResponse, AdminError>> + Send + 'static,
    ) -> Result<LeaderResponse, AdminError> {
        let result = AbortOnDropHandle::new(self.runtime.spawn(request)).await;
        result.unwrap_or_else(|_| {
            Err(AdminError::OutcomeUnknown("the controller is stopping".into()))
        })
    }

    async fn repeat_until_executed(
        &self,
        request: LeaderRequest,
        is_repeatable: bool,
    ) -> Result<LeaderResponse, AdminError> {
        let deadline = Instant::now() + LEADER_WAIT;
        let Ok(raft) = timeout_at(deadline, self.raft.wait()).await else {
            return Err(AdminError::NotSaved(self.get_status().blocked_reason.unwrap_or_default()));
        };
        let mut may_be_saved = false;
        loop {
            let cause = match self.send_to_leader(raft, request.clone()).await {
                Err(AdminError::NotSaved(cause)) => cause,
                Err(AdminError::OutcomeUnknown(cause)) if is_repeatable => {
                    may_be_saved = true;
                    cause
                }
                result => return result,
            };
            if Instant::now() >= deadline {
                return Err(if may_be_saved {
                    AdminError::OutcomeUnknown(cause)
                } else {
                    AdminError::NotSaved(cause)
                });
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn send_to_leader(
        &self,
        raft: &Raft,
        request: LeaderRequest,
    ) -> Result<LeaderResponse, AdminError> {
        let leader = raft.server_metrics().borrow_watched().current_leader;
        let leader =
            leader.ok_or_else(|| AdminError::NotSaved("the controllers have no leader".into()))?;
        if leader == self.id {
            let result = timeout(REQUEST_TIMEOUT, self.execute_as_leader(request)).await;
            return result.unwrap_or_else(|_| {
                Err(AdminError::OutcomeUnknown("no majority answered".into()))
            });
        }
        let request = Request::Leader(request);
        let result = tokio::select! {
            biased;
            result = self.transport.call(leader, &request, REQUEST_TIMEOUT) => result,
            // A leader that went silent never answers, and never closes the connection.
            () = self.wait_for_loss_of(raft, leader) => {
                self.transport.drop_idle_connections(leader);
                return Err(AdminError::OutcomeUnknown(format!("controller {leader}, the leader, was replaced or went silent")));
            }
        };
        match result {
            Ok(Response::Leader(result)) => result,
            Ok(_) => Err(AdminError::OutcomeUnknown("unexpected response from the leader".into())),
            Err(error @ CallError::NotSent(_)) => Err(AdminError::NotSaved(error.to_string())),
            Err(error @ CallError::NoResponse(_)) => {
                Err(AdminError::OutcomeUnknown(error.to_string()))
            }
        }
    }

    async fn wait_for_loss_of(&self, raft: &Raft, leader: ControllerId) {
        let limit = 2 * self.options.election_timeout;
        while timeout(limit, wait_for_other_leader(raft, leader)).await.is_err()
            && get_leader_silence(raft) < limit
        {}
        // A leader that handed over may have committed the request, and be about to say so.
        tokio::time::sleep(RETRY_INTERVAL).await;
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
