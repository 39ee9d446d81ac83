//! The requests that only the leader executes: proposals, read indexes and membership changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use ceview_api::controllers::ReplicaStatus;
use ceview_proto::CertificateAuthority;
use ceview_rollout::{Refusal, Reply, Stamp};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResponse;
use openraft::{ChangeMembers, Instant as _, Precondition, ReadPolicy};
use tokio::time::{Instant, sleep, timeout};

use super::cluster_state::ClusterState;
use super::disk_health::HANG_TIMEOUT;
use super::messages::{AdminError, LeaderRequest, LeaderResponse};
use super::planning::{
    plan_addition, plan_address_change, plan_removal, plan_retirement, plan_rotation,
};
use super::replica::{Raft, Replica, wait_for_other_leader};
use super::types::{ControllerId, LogData, LogId, Member, TypeConfig, is_joint, to_unix_ms};

/// A controller is current if it has answered the leader within this time...
const CONTACT_TIMEOUT: Duration = Duration::from_secs(1);
/// ...and its log is at most this many entries behind.
pub const MAX_CURRENT_LAG: u64 = 200;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
const STORAGE_TIMEOUT: Duration = Duration::from_secs(3);
const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(2);
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_millis(25);

type LeaderResult = Result<LeaderResponse, AdminError>;
type WriteResult =
    Result<ClientWriteResponse<TypeConfig>, RaftError<TypeConfig, ClientWriteError<TypeConfig>>>;

fn convert_write_result(result: WriteResult) -> LeaderResult {
    match result {
        Ok(response) => {
            Ok(LeaderResponse { log_id: Some(response.log_id), reply: Some(response.data) })
        }
        Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => {
            Err(AdminError::NotSaved("the leader has no majority, or has been replaced".into()))
        }
        Err(RaftError::APIError(ClientWriteError::LogEntryDiscarded(_))) => {
            Err(AdminError::OutcomeUnknown("the leader was replaced".into()))
        }
        Err(error) => Err(AdminError::OutcomeUnknown(error.to_string())),
    }
}

fn respond_with(log_id: Option<LogId>) -> LeaderResult {
    Ok(LeaderResponse { log_id, reply: None })
}

/// Returns the leader and the controllers that follow it closely, each with its last log ID.
pub fn find_current_controllers(raft: &Raft) -> BTreeMap<ControllerId, Option<LogId>> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let is_current = |id: &ControllerId, log_id: &Option<LogId>| {
        let contact = metrics.heartbeat.as_ref().and_then(|contacts| *contacts.get(id)?);
        let is_close = log_id
            .is_some_and(|log_id| Some(log_id.index + MAX_CURRENT_LAG) >= metrics.last_log_index);
        *id == metrics.id
            || (is_close && contact.is_some_and(|time| time.elapsed() < CONTACT_TIMEOUT))
    };
    let progress = metrics.replication.iter().flatten();
    progress
        .filter(|(id, log_id)| is_current(id, log_id))
        .map(|(&id, &log_id)| (id, log_id))
        .collect()
}

impl Replica {
    pub(super) async fn execute_as_leader(&self, request: LeaderRequest) -> LeaderResult {
        let raft = self
            .raft
            .get()
            .filter(|_| !self.stopping.is_cancelled())
            .ok_or_else(|| AdminError::NotSaved("the leader has restarted".into()))?;
        if let Some(error) =
            self.log.get_disk_error().filter(|_| !matches!(request, LeaderRequest::GetReadIndex))
        {
            return Err(AdminError::NotSaved(format!(
                "controller {}, the leader, {error}",
                self.id
            )));
        }
        match request {
            LeaderRequest::Propose(command) => self.append_command(raft, command).await,
            LeaderRequest::GetReadIndex => respond_with(get_read_log_id(raft).await?),
            LeaderRequest::Fence => {
                // A fence that cannot commit would keep its holders from confirming a run record.
                get_read_log_id(raft).await?;
                convert_write_result(raft.write_blank().await)
            }
            LeaderRequest::TransferLeadership(id) => self.transfer_to(raft, id).await,
            LeaderRequest::AddController(member) => self.add_member(raft, member, false).await,
            LeaderRequest::AddControllerAcceptingImages(member) => {
                self.add_member(raft, member, true).await
            }
            LeaderRequest::RemoveController(id) => {
                let available = self.find_available_controllers(raft).await;
                self.change_membership(raft, |cluster| plan_removal(cluster, id, &available))
                    .await?;
                // The requester may be the removed controller, which receives no more entries.
                respond_with(None)
            }
            LeaderRequest::SetAddresses(id, addresses) => {
                self.change_membership(raft, |cluster| plan_address_change(cluster, id, addresses))
                    .await
            }
            LeaderRequest::RotateAuthority(request) => {
                self.change_authority(raft, |cluster| plan_rotation(cluster, &request)).await
            }
            LeaderRequest::RetireAuthorities => {
                let statuses = self.wait_for_new_certificates(raft).await?;
                self.change_authority(raft, |cluster| plan_retirement(cluster, &statuses)).await
            }
        }
    }

    async fn add_member(
        &self,
        raft: &Raft,
        member: Member,
        accepts_old_images: bool,
    ) -> LeaderResult {
        // Only the leader's disk decides, and only a request that adds a voter may bind it.
        if member.is_voting
            && plan_addition(&self.read_current_cluster(raft).await?, member.clone())?.is_some()
        {
            self.prepare_growth(accepts_old_images).await?;
        }
        self.change_membership(raft, |cluster| plan_addition(cluster, member)).await
    }

    async fn append_command(&self, raft: &Raft, command: Bytes) -> LeaderResult {
        let Ok(_permit) = self.leader.pending_proposals.try_acquire() else {
            return Err(AdminError::NotSaved("the leader has too many uncommitted entries".into()));
        };
        let (responder, receiver) = ProgressResponder::complete_only();
        {
            let mut last_proposal = self.leader.last_proposal.lock().await;
            *last_proposal = Instant::now();
            let applied_index = self.machine.read_cluster().last_applied.map(|it| it.index);
            let elapsed = self.leader.clock.lock().advance_to(*last_proposal, applied_index);
            let stamp = Stamp {
                clock_id: self.leader.clock_id,
                monotonic_ms: elapsed.as_millis() as u64,
                unix_ms: to_unix_ms(SystemTime::now()),
            };
            let queued =
                raft.client_write_ff(LogData::Mesh { stamp, command }, Some(responder)).await;
            queued.map_err(|error| AdminError::NotSaved(error.to_string()))?;
        }
        let result =
            receiver.await.map_err(|_| AdminError::OutcomeUnknown("the leader stopped".into()))?;
        // With more voters, the recovery of R20 repairs a log that has lost its end.
        if result.as_ref().is_ok_and(|it| !matches!(it.data, Reply::Applied))
            && raft.voter_ids().count() == 1
        {
            self.log.sync_mark().await;
        }
        convert_write_result(result.map_err(RaftError::APIError))
    }

    /// Returns the current controllers that answer now, can vote, and store the entries so far. The
    /// replication progress alone still lists one that died a moment ago, or whose disk has begun to
    /// hang, and a membership that needs it would never commit.
    pub(super) async fn find_available_controllers(&self, raft: &Raft) -> BTreeSet<ControllerId> {
        let (last_log, deadline) = (self.log.get_last_log_id(), Instant::now() + STORAGE_TIMEOUT);
        let mut statuses = self.collect_statuses().await;
        statuses.retain(|_, status| status.blocked_reason.is_none());
        loop {
            let mut current = find_current_controllers(raft);
            current.retain(|id, _| statuses.contains_key(id));
            if current.values().all(|&stored| stored >= last_log) || Instant::now() >= deadline {
                current.retain(|_, stored| *stored >= last_log);
                return current.into_keys().collect();
            }
            sleep(STORAGE_POLL_INTERVAL).await;
        }
    }

    /// Returns the statuses once they allow a retirement, or after `CERTIFICATE_TIMEOUT`. Controllers
    /// replace their certificates shortly after a rotation commits, and a call can fail meanwhile.
    async fn wait_for_new_certificates(
        &self,
        raft: &Raft,
    ) -> Result<BTreeMap<ControllerId, ReplicaStatus>, AdminError> {
        let cluster = self.read_current_cluster(raft).await?;
        let deadline = Instant::now() + CERTIFICATE_TIMEOUT;
        loop {
            let statuses = self.collect_statuses().await;
            if plan_retirement(&cluster, &statuses).is_ok() || Instant::now() >= deadline {
                return Ok(statuses);
            }
            sleep(CERTIFICATE_POLL_INTERVAL).await;
        }
    }

    /// Returns the cluster state with every committed entry applied.
    async fn read_current_cluster(&self, raft: &Raft) -> Result<ClusterState, AdminError> {
        self.wait_until_applied(get_read_log_id(raft).await?).await?;
        Ok(self.machine.read_cluster().clone())
    }

    /// Commits the change that `plan` derives from the current membership, if any.
    pub(super) async fn change_membership(
        &self,
        raft: &Raft,
        plan: impl FnOnce(&ClusterState) -> Result<Option<ChangeMembers<ControllerId, Member>>, Refusal>,
    ) -> LeaderResult {
        let _administration = self.leader.administration.lock().await;
        let mut cluster = self.read_current_cluster(raft).await?;
        if is_joint(cluster.membership.membership()) {
            // An interrupted change left its first half. An empty change completes it.
            convert_write_result(
                raft.change_membership(ChangeMembers::AddVoterIds(BTreeSet::new()), false).await,
            )?;
            cluster = self.read_current_cluster(raft).await?;
        }
        let Some(change) = plan(&cluster)? else { return respond_with(cluster.last_applied) };
        tracing::info!(?change, "changing the membership");
        let unchanged = Precondition::LastMembershipLogId {
            last_membership_log_id: *cluster.membership.log_id(),
        };
        // Any error can come from the second of two entries.
        let result =
            convert_write_result(raft.change_membership_if(change, false, [unchanged]).await);
        result.map_err(|error| match error {
            AdminError::NotSaved(cause) => AdminError::OutcomeUnknown(cause),
            error => error,
        })
    }

    async fn change_authority(
        &self,
        raft: &Raft,
        plan: impl FnOnce(&ClusterState) -> Result<Option<CertificateAuthority>, Refusal>,
    ) -> LeaderResult {
        let _administration = self.leader.administration.lock().await;
        let cluster = self.read_current_cluster(raft).await?;
        let Some(authority) = plan(&cluster)? else { return respond_with(cluster.last_applied) };
        let replaces = cluster.authority.get_name().into();
        convert_write_result(
            raft.client_write(LogData::SetAuthority { replaces, authority: authority.into() })
                .await,
        )
    }

    pub(super) async fn transfer_to(&self, raft: &Raft, id: ControllerId) -> LeaderResult {
        let cluster = self.read_current_cluster(raft).await?;
        if id == self.id {
            self.leader.pinned_term.store(self.get_status().term, Ordering::Relaxed);
            return respond_with(None);
        }
        if !cluster.membership.voter_ids().any(|voter| voter == id) {
            return Err(Refusal::invalid(format!("controller {id} is not a voter")).into());
        }
        let refusal = || Refusal::conflict(format!("controller {id} is unreachable or behind"));
        let fetch_status = async || {
            let status = self.fetch_status(id).await.filter(|(_, it)| it.blocked_reason.is_none());
            status.map(|(_, status)| status).ok_or_else(refusal)
        };
        fetch_status().await?;
        // A successor that has already stalled is refused without a pause.
        if !self.wait_for_successor(raft, id, self.log.get_last_log_id()).await {
            return Err(refusal().into());
        }
        // A successor whose log is not on its disk within 300 ms ignores the transfer, which leaves
        // the cluster without a leader. So proposals pause until it has stored every entry.
        let pause = self.leader.last_proposal.lock().await;
        // This also waits for the queued proposals to enter the log.
        get_read_log_id(raft).await?;
        if !self.wait_for_successor(raft, id, self.log.get_last_log_id()).await
            || self.is_lagging_at(fetch_status().await?.applied_index)
        {
            return Err(refusal().into());
        }
        self.defer_to_successor(id);
        raft.trigger()
            .transfer_leader(id)
            .await
            .map_err(|error| AdminError::NotSaved(error.to_string()))?;
        drop(pause);
        timeout(TRANSFER_TIMEOUT, wait_for_other_leader(raft, self.id)).await.ok();
        // The requester repeats the request, until `id` itself confirms that it leads.
        Err(AdminError::OutcomeUnknown(format!("controller {id} has not taken over")))
    }

    /// Returns whether controller `id` stores `log_id` about as fast as the majority does.
    async fn wait_for_successor(
        &self,
        raft: &Raft,
        id: ControllerId,
        log_id: Option<LogId>,
    ) -> bool {
        let started_at = Instant::now();
        while find_current_controllers(raft).get(&id).is_none_or(|stored| *stored < log_id) {
            // A disk that is as slow as the leader's may first have to finish earlier writes.
            let max_delay = CONTACT_TIMEOUT + 3 * self.log.get_write_latency();
            let is_committed = self.machine.read_cluster().last_applied >= log_id;
            let elapsed = started_at.elapsed();
            if elapsed >= HANG_TIMEOUT || (is_committed && elapsed >= max_delay) {
                return false;
            }
            sleep(STORAGE_POLL_INTERVAL).await;
        }
        true
    }
}

async fn get_read_log_id(raft: &Raft) -> Result<Option<LogId>, AdminError> {
    match raft.get_read_linearizer(ReadPolicy::ReadIndex).await {
        Ok(linearizer) => Ok(Some(*linearizer.read_log_id().log_id())),
        Err(_) => {
            Err(AdminError::NotSaved("the leader has no majority, or has been replaced".into()))
        }
    }
}
