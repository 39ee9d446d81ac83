//! Handles a disk from when the cluster had one or two voters (R20).
//!
//! Such a disk names no voter that must have a current one, so [`super::recovery`] cannot rely on
//! it. But the next membership cannot commit without one of those voters. A committed membership
//! that all of them lack therefore proves a rollback, and the log may have forked since. A fork can
//! reuse log IDs, which defeats Raft's log matching, so the controller discards its whole state. A
//! controller whose membership has more voters never does.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ceview_model::MembershipStamp;
use ceview_rollout::Command;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::data_file::write_data_file;
use super::log_store::LogStore;
use super::messages::{MAX_SNAPSHOT_BYTES, Purpose, Request, Response, SNAPSHOT_CHUNK_BYTES};
use super::replica::{RecoveryPhase, Replica};
use super::snapshot::{ClusterState, decode_snapshot};
use super::storage::{DISCARDED_FILE_NAME, FORK_FILE_NAME, REPLACEMENT_FILE_NAME};
use super::transfer::exchange_until_stalled;
use super::types::{ControllerId, LogData, LogEntry, LogId, decode_command};

/// With more voters, old disks on all of them would be half of a cluster of up to six.
const MAX_SMALL_VOTER_COUNT: usize = 2;
/// The peer first encodes its state.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// What a controller tells its peers about its membership. Release 0.3.0 sends the default.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MembershipReport {
    pub committed: MembershipStamp,
    /// The last membership in its log, if that has one or two voters.
    pub upper_bound: Option<MembershipStamp>,
    /// Its state came from a peer, so it may have taken part in a fork before.
    pub has_discarded_state: bool,
}

/// Why a controller discards its state.
pub struct RollbackProof {
    /// A committed membership that its log lacks.
    missing: MembershipStamp,
    /// Every voter of its membership lacked it too. Otherwise its log may only be behind.
    is_certain: bool,
}

impl MembershipReport {
    pub fn new(cluster: &ClusterState, log: &LogStore, has_discarded_state: bool) -> Self {
        let pending = log.list_memberships_after(cluster.last_applied);
        let last = pending.last().unwrap_or(&cluster.membership);
        let ids = pending.iter().flat_map(|membership| membership.nodes().map(|(&id, _)| id));
        let stamp = cluster.build_stamp(last, ids.fold(cluster.max_controller_id, Ord::max));
        let upper_bound = (last.voter_ids().count() <= MAX_SMALL_VOTER_COUNT).then_some(stamp);
        Self { committed: cluster.get_membership_stamp(), upper_bound, has_discarded_state }
    }

    fn lacks_membership(&self, stamp: &MembershipStamp) -> bool {
        self.upper_bound.is_some_and(|bound| stamp.is_ahead_of(&bound))
    }
}

impl Replica {
    pub(super) fn report_membership(&self) -> MembershipReport {
        MembershipReport::new(&self.machine.read_cluster(), &self.log, self.has_discarded_state)
    }

    /// Returns whether a client that knows `stamp` must be refused, because the voters that this
    /// controller relies on could all have old disks.
    pub(crate) fn lacks_membership(&self, stamp: &MembershipStamp) -> bool {
        self.report_membership().lacks_membership(stamp)
    }

    /// Stops this controller if `report`, or the ID of `peer`, shows that its log may have forked.
    /// Otherwise returns whether that of `peer` may have.
    pub(super) async fn compare_memberships(
        &self,
        peer: ControllerId,
        report: &MembershipReport,
    ) -> Result<bool> {
        let own = self.report_membership();
        let max_controller_id = report.committed.max_controller_id.max(peer.0);
        let missing = MembershipStamp { max_controller_id, ..report.committed };
        // A fork that has issued IDs of its own is no evidence against anyone.
        let is_peer_behind = report.lacks_membership(&own.committed);
        if !is_peer_behind
            && own.lacks_membership(&missing)
            && let Some(proof) = self.find_rollback_proof(missing, peer, report).await?
        {
            self.rollback_proof.set(proof).ok();
            self.stopping.cancel();
            bail!("controller {peer} has a membership that this disk predates");
        }
        Ok(is_peer_behind)
    }

    /// Returns `None` if this log is only behind. A fork needs every voter of its membership, so one
    /// that has reached `missing` with its own log rules a fork out. If a voter cannot tell, the
    /// log of `peer` decides. An error leaves the question open, and must close the connection.
    async fn find_rollback_proof(
        &self,
        missing: MembershipStamp,
        peer: ControllerId,
        peer_report: &MembershipReport,
    ) -> Result<Option<RollbackProof>> {
        let fetch_report = async |id| match id == peer {
            true => Some(*peer_report),
            false => self.fetch_probe(id).await.ok().map(|response| response.report),
        };
        let voters = Vec::from_iter(self.get_membership().voter_ids().filter(|&id| id != self.id));
        let reports = futures::future::join_all(voters.into_iter().map(fetch_report)).await;
        let is_current =
            |it: &MembershipReport| !it.lacks_membership(&missing) && !it.has_discarded_state;
        let is_behind =
            reports.iter().flatten().any(is_current) || !self.lacks_membership(&missing);
        let is_certain =
            reports.iter().all(|it| it.is_some_and(|it| it.lacks_membership(&missing)));
        // Release 0.3.0 names no cluster in a report, and cannot send its state.
        if is_behind || (!is_certain && missing.cluster_id.is_none()) {
            return Ok(None);
        }
        if !is_certain && let Some(&recovered_log) = self.recovered_log.get() {
            let last_log = self.log.get_last_log_id();
            let is_prefix = self.is_current_prefix(peer, recovered_log, last_log).await?;
            ensure!(self.log.get_last_log_id() == last_log, "the log changed during a comparison");
            if is_prefix {
                return Ok(None);
            }
            ensure!(
                self.lacks_membership(&peer_report.committed),
                "controller {peer} has not applied the membership that added it"
            );
        }
        Ok(Some(RollbackProof { missing, is_certain }))
    }

    /// Returns whether the log of `peer` continues this one, which ends at `last_log`, from an entry
    /// after `recovered_log`. The cluster then grew while this process ran, so it has forgotten no
    /// vote or acknowledgement. An earlier entry would also match on an old disk.
    ///
    /// A fork can repeat any entry except a command, whose stamp has the random `clock_id` of the
    /// process that proposed it. So the comparison goes back to the last command.
    async fn is_current_prefix(
        &self,
        peer: ControllerId,
        recovered_log: Option<LogId>,
        last_log: Option<LogId>,
    ) -> Result<bool> {
        for index in (0..last_log.next_index()).rev() {
            let entry = self.read_entry(index).await?;
            let Some(entry) = entry.filter(|it| Some(it.log_id) > recovered_log) else { break };
            if self.fetch_entry(peer, index).await?.as_ref() != Some(&entry) {
                break;
            }
            if matches!(entry.payload, EntryPayload::Normal(LogData::Mesh { .. })) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) async fn read_entry(&self, index: u64) -> Result<Option<LogEntry>> {
        Ok(self.log.clone().try_get_log_entries(index..index.saturating_add(1)).await?.pop())
    }

    async fn fetch_entry(&self, id: ControllerId, index: u64) -> Result<Option<LogEntry>> {
        let mut connection = self.connections.connect(id, Purpose::Call).await?;
        let request = Request::ReadEntry { index };
        match exchange_until_stalled(&mut connection, &request, FETCH_TIMEOUT).await? {
            Response::Entry(entry) => Ok(entry),
            _ => bail!("controller {id} sent an unexpected response"),
        }
    }

    /// Stops Raft, and stores a peer's state for the next start. `start_log` was the end of the log
    /// when this process started.
    pub(super) async fn discard_state(
        &self,
        proof: &RollbackProof,
        start_log: Option<LogId>,
    ) -> Result<()> {
        let problem = "its disk is from before the cluster grew";
        tracing::warn!("stopping this controller: {problem}");
        *self.recovery.lock() = RecoveryPhase::Blocked(problem.into());
        self.detach_from_leader();
        if let Some(raft) = self.raft.get() {
            raft.shutdown().await?;
        }
        let is_forked = proof.is_certain && self.has_saved_request_after(start_log).await?;
        if is_forked {
            let message = format!(
                "controller {0} may have saved requests that its cluster lacks, because {problem}. \
                 To discard them and rejoin, delete the file {FORK_FILE_NAME:?} in its data \
                 directory, or run `ceview controller join --replace {0}`; then repeat them",
                self.id
            );
            self.store_file(FORK_FILE_NAME, message.clone().into())
                .await
                .context(message.clone())?;
            bail!(message);
        }
        let (cluster, snapshot) = self.fetch_current_state(&proof.missing, problem).await;
        self.check_still_member(cluster.membership.get_node(&self.id).is_none())?;
        ensure!(
            cluster.membership.voter_ids().any(|voter| voter != self.id),
            "controller {} is the only voter, and {problem}; run `ceview controller restore` on \
             the newest data directory",
            self.id
        );
        // An earlier process may have saved requests in a fork.
        self.store_file(DISCARDED_FILE_NAME, self.machine.encode_state().await?).await?;
        self.store_file(REPLACEMENT_FILE_NAME, snapshot).await?;
        tracing::warn!(
            "restarting with the cluster's state; {DISCARDED_FILE_NAME} has the old one"
        );
        Ok(())
    }

    /// Also returns `true` if compaction has removed entries after `start_log`.
    async fn has_saved_request_after(&self, start_log: Option<LogId>) -> Result<bool> {
        let indexes = start_log.next_index()..self.log.get_last_log_id().next_index();
        let entries = self.log.clone().try_get_log_entries(indexes.clone()).await?;
        Ok(entries.len() < indexes.count() || entries.iter().any(is_client_request))
    }

    async fn store_file(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        let path = self.directory.join(name);
        let context = format!("cannot write {path:?}");
        self.machine.run_blocking(move |_| write_data_file(&path, &contents)).await.context(context)
    }

    /// Asks each peer in turn, until one has applied `proof`.
    async fn fetch_current_state(
        &self,
        proof: &MembershipStamp,
        problem: &str,
    ) -> (ClusterState, Vec<u8>) {
        loop {
            let mut reason = format!(
                "{problem}, and it needs the state of a controller of this release, or `ceview \
                 controller join --replace {}`",
                self.id
            );
            for id in self.connections.list_peers() {
                match self.fetch_state(id).await {
                    Ok(state) if !proof.is_ahead_of(&state.0.get_membership_stamp()) => {
                        return state;
                    }
                    Ok(_) => reason += &format!("; controller {id} is behind"),
                    Err(error) => reason += &format!("; controller {id}: {error:#}"),
                }
            }
            *self.recovery.lock() = RecoveryPhase::Blocked(reason);
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn fetch_state(&self, id: ControllerId) -> Result<(ClusterState, Vec<u8>)> {
        let mut connection = self.connections.connect(id, Purpose::Call).await?;
        let mut snapshot = Vec::new();
        loop {
            let request = Request::ReadState { offset: snapshot.len() as u64 };
            let response = exchange_until_stalled(&mut connection, &request, FETCH_TIMEOUT).await?;
            let Response::SnapshotChunk(chunk) = response else { bail!("unexpected response") };
            snapshot.extend_from_slice(&chunk);
            ensure!(snapshot.len() <= MAX_SNAPSHOT_BYTES, "the snapshot is too large");
            if chunk.len() < SNAPSHOT_CHUNK_BYTES {
                let verify = move || Ok((decode_snapshot(&snapshot)?.0, snapshot));
                return tokio::task::spawn_blocking(verify).await?;
            }
        }
    }
}

/// Returns whether `entry` is an operator's request or an enrollment.
fn is_client_request(entry: &LogEntry) -> bool {
    let EntryPayload::Normal(LogData::Mesh { command, .. }) = &entry.payload else { return false };
    match decode_command(command) {
        Ok(Command::Operate(request)) => request.actor != "controller",
        Ok(Command::Enroll(_)) | Err(_) => true,
        Ok(_) => false,
    }
}
