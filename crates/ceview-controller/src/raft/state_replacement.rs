//! Carries out a verdict of [`super::rollback`]: replaces the state of an old disk with a peer's,
//! and reports the requests that this loses (R20).

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ceview_model::MembershipStamp;
use ceview_rollout::{Event, EventKind, Mesh};
use futures::future::join_all;
use tokio::time::sleep;

use super::cluster_state::ClusterState;
use super::data_file::write_data_file;
use super::directory_marker::DirectoryMarker;
use super::messages::{MAX_SNAPSHOT_BYTES, Purpose, Request, Response, SNAPSHOT_CHUNK_BYTES};
use super::replica::{RecoveryPhase, Replica};
use super::rollback_state::RollbackVerdict;
use super::snapshot::decode_snapshot;
use super::state_machine::StateMachine;
use super::storage::{DISCARDED_FILE_NAME, FORK_FILE_NAME, REPLACEMENT_FILE_NAME};
use super::transfer::exchange_until_stalled;
use super::types::ControllerId;

const PROBLEM: &str = "its disk is from before the cluster grew";
/// The peer first encodes its state.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

struct PeerState {
    cluster: ClusterState,
    snapshot: Vec<u8>,
    /// It has provably applied every request that this controller has.
    has_own_requests: bool,
}

impl Replica {
    /// Stops Raft, and stores a peer's state for the next start if `verdict` requires that.
    pub(super) async fn prepare_restart(&self, verdict: &RollbackVerdict) -> Result<()> {
        let RollbackVerdict::DiscardState { missing, .. } = verdict else {
            tracing::warn!("restarting, to recover with the voters of a later membership");
            return Ok(());
        };
        tracing::warn!("stopping this controller: {PROBLEM}");
        *self.recovery.lock() = RecoveryPhase::Blocked(PROBLEM.into());
        self.detach_from_leader();
        if let Some(raft) = self.raft.get() {
            raft.shutdown().await?;
        }
        let discarded = self.replay_whole_log().await?;
        let own = discarded.read_cluster().clone();
        let PeerState { cluster: current, snapshot, has_own_requests } =
            self.fetch_current_state(missing, &discarded).await;
        let [own_key, current_key] = [&own, &current].map(|cluster| cluster.find_join_key(self.id));
        if own_key.zip(current_key).is_some_and(|(own, current)| own != current) {
            self.wait_for_other_history_to_stop().await;
            return Ok(());
        }
        let may_rejoin = self.check_rejoin(&current);
        let loss = (!has_own_requests).then(|| self.describe_loss(&may_rejoin));
        if may_rejoin.is_err() {
            self.mark_directory_outdated().await;
        } else if let Some(message) = &loss {
            // While this file exists, no start installs the replacement.
            let result = self.store_file(FORK_FILE_NAME, message.clone().into()).await;
            result.context(message.clone())?;
        }
        self.store_file(DISCARDED_FILE_NAME, discarded.encode_state().await?).await?;
        if may_rejoin.is_ok() {
            self.store_file(REPLACEMENT_FILE_NAME, snapshot).await?;
        }
        loss.map_or(may_rejoin, |message| bail!(message))?;
        tracing::warn!(
            "restarting with the cluster's state; {DISCARDED_FILE_NAME} has the old one"
        );
        Ok(())
    }

    /// Returns a copy of the state with every entry applied. The stored commit index is only a lower
    /// bound, so an unapplied request may have been confirmed.
    async fn replay_whole_log(&self) -> Result<StateMachine> {
        let log = self.log.clone();
        let replay = move |machine: StateMachine| {
            let copy = machine.create_detached_copy();
            let last_applied = copy.read_cluster().last_applied;
            // Only the installation of a snapshot purges unapplied entries.
            for entry in log.list_entries_after(last_applied).unwrap_or_default() {
                copy.apply_entry(entry)?;
            }
            Ok(copy)
        };
        Ok(self.machine.run_blocking(replay).await?)
    }

    fn check_rejoin(&self, current: &ClusterState) -> Result<()> {
        self.check_still_member(current.membership.get_node(&self.id).is_none())?;
        ensure!(
            current.membership.voter_ids().any(|voter| voter != self.id),
            "controller {} is the only voter, and {PROBLEM}; run `ceview controller restore` on \
             the newest data directory",
            self.id
        );
        Ok(())
    }

    fn describe_loss(&self, may_rejoin: &Result<()>) -> String {
        let id = self.id;
        let remedy = match may_rejoin {
            Ok(()) => format!(
                "To discard them and rejoin, delete the file {FORK_FILE_NAME:?} in its data \
                 directory, or run `ceview controller join --replace {id}`; then repeat them"
            ),
            Err(error) => format!("It cannot rejoin: {error}"),
        };
        format!(
            "controller {id} may have saved requests that its cluster lacks, because {PROBLEM}; \
             {DISCARDED_FILE_NAME} has them. {remedy}"
        )
    }

    /// Another history has given this controller's ID to another machine, and either history can be
    /// the original. Each hello keeps the other side from answering the clients of this one.
    async fn wait_for_other_history_to_stop(&self) {
        let reason = format!(
            "two controllers have joined with id={}, one of them through a controller with an old \
             disk; this one keeps its state. Stop that side, and join its machines with empty data \
             directories",
            self.id
        );
        tracing::error!("{reason}");
        *self.recovery.lock() = RecoveryPhase::Blocked(reason);
        let is_in_other_history = async |id| {
            self.connections.drop_idle_connections(id);
            self.fetch_probe(id).await.is_ok_and(|it| self.lacks_membership(&it.report.committed))
        };
        let probe_peers =
            || join_all(self.connections.list_peers().into_iter().map(is_in_other_history));
        while probe_peers().await.contains(&true) {
            sleep(5 * RETRY_INTERVAL).await;
        }
        tracing::warn!("restarting, because the other side no longer answers");
    }

    async fn store_file(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        let path = self.directory.join(name);
        let context = format!("cannot write {path:?}");
        self.machine.run_blocking(move |_| write_data_file(&path, &contents)).await.context(context)
    }

    /// Asks the peers until one has applied `proof`. One that lacks a request of `own` may only be
    /// behind, so its state is returned after all the others have been asked.
    async fn fetch_current_state(&self, proof: &MembershipStamp, own: &StateMachine) -> PeerState {
        loop {
            let mut reason = format!(
                "{PROBLEM}, and it needs the state of a controller of this release, or `ceview \
                 controller join --replace {}`",
                self.id
            );
            let mut incomplete = None;
            for id in self.connections.list_peers() {
                match self.fetch_state(id, own).await {
                    Ok(state) if proof.is_ahead_of(&state.cluster.get_membership_stamp()) => {
                        reason += &format!("; controller {id} is behind")
                    }
                    Ok(state) if state.has_own_requests => return state,
                    Ok(state) => incomplete = Some(state),
                    Err(error) => reason += &format!("; controller {id}: {error:#}"),
                }
            }
            if let Some(state) = incomplete {
                return state;
            }
            self.mark_directory_outdated().await;
            *self.recovery.lock() = RecoveryPhase::Blocked(reason);
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Keeps a restart without a replacement from running Raft on the old state.
    async fn mark_directory_outdated(&self) {
        let marker = DirectoryMarker::new(&self.directory);
        if let Err(error) = self.machine.run_blocking(move |_| marker.mark_outdated()).await {
            tracing::debug!(%error, "cannot replace the directory marker");
        }
    }

    async fn fetch_state(&self, id: ControllerId, own: &StateMachine) -> Result<PeerState> {
        let mut connection = self.connections.connect(id, Purpose::Call).await?;
        let mut snapshot = Vec::new();
        loop {
            let request = Request::ReadState { offset: snapshot.len() as u64 };
            let response = exchange_until_stalled(&mut connection, &request, FETCH_TIMEOUT).await?;
            let Response::SnapshotChunk(chunk) = response else { bail!("unexpected response") };
            snapshot.extend_from_slice(&chunk);
            ensure!(snapshot.len() <= MAX_SNAPSHOT_BYTES, "the snapshot is too large");
            if chunk.len() < SNAPSHOT_CHUNK_BYTES {
                let compare = move |own| compare_state(snapshot, &own).map_err(io::Error::other);
                return Ok(own.run_blocking(compare).await?);
            }
        }
    }
}

fn compare_state(snapshot: Vec<u8>, own: &StateMachine) -> Result<PeerState> {
    let ((cluster, mesh), (own_cluster, own_mesh)) =
        (decode_snapshot(&snapshot)?, own.clone_state());
    let has_own_requests =
        cluster.contains_requests_of(&own_cluster) || are_requests_logged_in(&own_mesh, &mesh);
    Ok(PeerState { cluster, snapshot, has_own_requests })
}

/// Returns whether `current` has the last audit entry of `own`, and each enrollment after it. The
/// audit log reaches further back than a `LogHistory`, and release 0.3.0 has it too.
fn are_requests_logged_in(own: &Mesh, current: &Mesh) -> bool {
    let Some(last_audit) = own.iter_audit().next_back() else { return false };
    let is_in = |mesh: &Mesh, event: &Event| {
        mesh.iter_events_after(event.sequence - 1).next() == Some(event)
    };
    let mut enrollments = (own.iter_events_after(last_audit.sequence))
        .filter(|event| event.kind == EventKind::NodeEnrolled);
    current.iter_audit().any(|event| event == last_audit)
        // Otherwise `own` may have evicted a later enrollment.
        && is_in(own, last_audit)
        && enrollments.all(|event| is_in(current, event))
}
