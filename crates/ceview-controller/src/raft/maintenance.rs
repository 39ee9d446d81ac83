//! The periodic tasks of a running replica.

use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use ceview_api::controllers::RotateAuthorityRequest;
use ceview_model::control::ClusterInfo;
use ceview_rollout::{Action, Command, Request};
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::cluster_state::ClusterState;
use super::directory_marker::DirectoryMarker;
use super::leader::{MAX_CURRENT_LAG, find_current_controllers};
use super::messages::LeaderRequest;
use super::planning::{is_in_last_fraction, plan_promotion};
use super::replica::{Raft, Replica, get_leader_silence};
use super::types::{encode_command, is_joint};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A leader commits ten entries a second, so this long without one means that it does not work.
const MIN_CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RECONCILIATION_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_CONNECTION_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_secs(3600);
/// The leader rotates the authority in the last tenth of its lifetime.
const ROTATION_DIVISOR: u32 = 10;
/// An earlier root works for six rotations, which a short lifetime would otherwise use up unattended.
const MIN_RENEWED_LIFETIME: Duration = Duration::from_secs(30 * 86_400);

impl Replica {
    /// Returns only on a fatal error.
    pub(super) async fn run_maintenance(&self, raft: &Raft) -> Result<()> {
        tokio::try_join!(
            self.track_leader(raft),
            self.maintain_leadership(raft),
            self.monitor_peers(raft),
            self.maintain_leader_placement(raft),
            self.track_cluster_state(raft),
            self.track_authority(),
            self.propose_ticks(raft),
            self.compact_log(raft),
            self.clone().run_after_migration(self.reconcile_cluster_state(raft)),
            self.detect_removal(),
            self.detect_fork_from_clients(),
            self.renew_directory_marker(),
            self.maintain_formation_file(),
            self.maintain_sponsors(),
            self.maintain_idle_connections(),
            self.upgrade_mesh(raft),
        )
        .map(drop)
    }

    /// Publishes the working leader.
    async fn track_leader(&self, raft: &Raft) -> Result<()> {
        let contact_timeout = MIN_CONTACT_TIMEOUT.max(2 * self.options.election_timeout);
        let mut last_applied = self.machine.read_cluster().last_applied;
        let mut contact = None;
        loop {
            let metrics = raft.metrics().borrow_watched().clone();
            metrics.running_state?;
            let applied = self.machine.read_cluster().last_applied;
            // One slow entry must not look like a lost leader.
            let is_busy = contact.is_some()
                && self.machine.is_applying()
                && get_leader_silence(raft) < contact_timeout;
            if let Some(log_id) = applied.filter(|_| applied != last_applied || is_busy)
                && log_id.leader_id == metrics.vote.leader_id
                && metrics
                    .cluster_committed
                    .is_some_and(|committed| committed.index <= log_id.index + MAX_CURRENT_LAG)
            {
                contact = Some((log_id.leader_id.node_id, Instant::now()));
            }
            last_applied = applied;
            let leader =
                contact.filter(|(_, time)| time.elapsed() < contact_timeout).map(|(id, _)| id);
            if self
                .working_leader
                .send_if_modified(|known| std::mem::replace(known, leader) != leader)
            {
                match leader {
                    Some(leader) => {
                        tracing::info!(%leader, term = metrics.current_term, "the cluster has a leader")
                    }
                    None => tracing::warn!("this controller has no working leader"),
                }
            }
            // A single voter has no contact with another, and shows its health by applying entries.
            let idle_time = contact.map_or(Duration::MAX, |(_, time)| time.elapsed());
            let is_detached = idle_time.min(get_leader_silence(raft))
                > self.options.election_timeout * 2 / 3
                || self.is_isolated();
            self.is_detached.store(is_detached, Ordering::Relaxed);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Keeps the peers' addresses in step with the log.
    async fn track_cluster_state(&self, raft: &Raft) -> Result<()> {
        let mut metrics = raft.server_metrics();
        loop {
            let membership = metrics.borrow_watched().membership_config.clone();
            self.connections.record_membership(&membership);
            metrics.changed().await?;
        }
    }

    /// Keeps this controller's certificates in step with the log.
    async fn track_authority(&self) -> Result<()> {
        let mut next_warning = Instant::now();
        loop {
            let authority = self.machine.read_cluster().authority.clone();
            // Using a new authority permits the retirement of the old one, so a restart must use it too.
            if authority.get_name() != self.credentials.get_authority().get_name() {
                self.log.sync_committed().await?;
            }
            if self.credentials.set_authority(&authority)? {
                tracing::info!(authority = authority.get_name(), "replaced the certificates");
            }
            if let Some(warning) =
                self.get_expiry_warning().filter(|_| Instant::now() >= next_warning)
            {
                tracing::warn!("{warning}");
                next_warning = Instant::now() + EXPIRY_WARNING_INTERVAL;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Advances the replicated clock while no other entry does.
    async fn propose_ticks(&self, raft: &Raft) -> Result<()> {
        loop {
            let tick = encode_command(Command::Tick, self.get_format_version())?;
            let due = *self.leader.last_proposal.lock().await + Command::TICK_INTERVAL;
            if Instant::now() < due {
                sleep_until(due).await;
            } else if !raft.is_leader()
                || self.execute_as_leader(LeaderRequest::Propose(tick)).await.is_err()
            {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn compact_log(&self, raft: &Raft) -> Result<()> {
        let limits = self.options.compaction;
        let mut compacted = None;
        loop {
            sleep(4 * POLL_INTERVAL).await;
            if self.machine.is_snapshot_due(&limits) {
                raft.trigger().snapshot().await?;
            }
            let snapshot = raft.metrics().borrow_watched().snapshot;
            if let Some(snapshot) =
                snapshot.filter(|_| std::mem::replace(&mut compacted, snapshot) != snapshot)
                && let (entry_count, bytes) = self.machine.get_retention(&limits)
                && let Some(index) = self.log.find_purge_index(snapshot.index, entry_count, bytes)
            {
                raft.trigger().purge_log(index).await?;
            }
        }
    }

    /// A distant member cannot complete a handshake within the timeout of a request, such as the one
    /// for its status, on which its promotion depends.
    async fn maintain_idle_connections(&self) -> Result<()> {
        loop {
            sleep(IDLE_CONNECTION_CHECK_INTERVAL).await;
            let membership = self.get_membership();
            let is_voter = |id| membership.voter_ids().any(|voter| voter == id);
            let ids = membership.nodes().map(|(&id, _)| id).filter(|&id| id != self.id);
            let may_lead = is_voter(self.id);
            join_all(ids.map(|id| self.connections.replenish_idle_connections(id, may_lead))).await;
        }
    }

    /// Replaces the directory marker at the start and with each membership, so that an earlier one is
    /// also detected if it is copied over the current one.
    async fn renew_directory_marker(&self) -> Result<()> {
        let mut renewed_for = None;
        loop {
            let log_id = Some(*self.machine.read_cluster().membership.log_id());
            if std::mem::replace(&mut renewed_for, log_id) != log_id {
                let marker = DirectoryMarker::new(&self.directory);
                if let Err(error) = self.machine.run_blocking(move |_| marker.renew()).await {
                    tracing::warn!(%error, "cannot replace the directory marker");
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A removed controller receives no more entries, so it has to ask.
    async fn detect_removal(&self) -> Result<()> {
        loop {
            sleep(REMOVAL_CHECK_INTERVAL).await;
            if self.working_leader.borrow().is_none() {
                self.check_for_removal().await?;
            }
        }
    }

    /// Proposes whatever the replicated state lacks. A step that fails is tried again.
    async fn reconcile_cluster_state(&self, raft: &Raft) -> Result<()> {
        loop {
            sleep(POLL_INTERVAL).await;
            if self.working_leader.borrow().is_none() {
                continue;
            }
            let cluster = self.machine.read_cluster().clone();
            let reconcile = async {
                self.announce_addresses(&cluster).await?;
                if raft.is_leader() {
                    self.promote_learners(raft, &cluster).await?;
                    self.remove_abandoned_learners(raft).await?;
                    self.renew_authority(&cluster).await?;
                    self.announce_cluster().await?;
                }
                anyhow::Ok(())
            };
            if let Err(error) =
                timeout(RECONCILIATION_TIMEOUT, reconcile).await.map_err(Into::into).flatten()
            {
                tracing::info!("a cluster update failed and will be repeated: {error:#}");
                sleep(10 * POLL_INTERVAL).await;
            }
        }
    }

    async fn announce_addresses(&self, cluster: &ClusterState) -> Result<()> {
        let addresses = &self.options.addresses;
        if cluster
            .membership
            .get_node(&self.id)
            .is_some_and(|member| member.addresses != *addresses)
        {
            self.submit(LeaderRequest::SetAddresses(self.id, addresses.clone()), true).await?;
        }
        Ok(())
    }

    async fn promote_learners(&self, raft: &Raft, cluster: &ClusterState) -> Result<()> {
        let current = find_current_controllers(raft).into_keys().collect();
        if is_joint(cluster.membership.membership()) || plan_promotion(cluster, &current).is_some()
        {
            let available = self.find_available_controllers(raft).await;
            self.change_membership(raft, |cluster| Ok(plan_promotion(cluster, &available))).await?;
        }
        Ok(())
    }

    async fn renew_authority(&self, cluster: &ClusterState) -> Result<()> {
        if is_in_last_fraction(&cluster.authority, ROTATION_DIVISOR, SystemTime::now()) {
            let replaces = cluster.authority.get_name().into();
            let lifetime = cluster.authority.get_lifetime().max(MIN_RENEWED_LIFETIME);
            let lifetime_seconds = Some(lifetime.as_secs());
            self.rotate_authority(RotateAuthorityRequest { replaces, lifetime_seconds }).await?;
        }
        Ok(())
    }

    /// Tells the nodes about changed controllers and trust anchors. The proposal is not forwarded,
    /// because a later leader may have announced a newer description.
    async fn announce_cluster(&self) -> Result<()> {
        let announced = self.machine.get_shared_state().get_cluster_info();
        let regions = self.measure_regions(&announced);
        if !self.is_cluster_announced() || regions != announced.regions {
            let cluster = ClusterInfo { regions, ..self.build_cluster_info() };
            let command = build_internal_command(Action::SetCluster(cluster));
            let bytes = encode_command(command, self.get_format_version())?;
            self.execute_as_leader(LeaderRequest::Propose(bytes)).await?;
        }
        Ok(())
    }

    pub(super) async fn propose_action(&self, action: Action) -> Result<()> {
        self.propose(build_internal_command(action)).await?;
        Ok(())
    }
}

fn build_internal_command(action: Action) -> Command {
    Command::Operate(Request::new(rand::random(), "controller", action).into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ceview_proto::CertificateAuthority;
    use tokio::net::TcpListener;

    use super::super::ReplicaOptions;
    use super::super::storage::Storage;
    use super::*;
    use crate::config::{ControllerConfig, Listener};
    use crate::credentials::Credentials;
    use crate::provision::NewCluster;

    async fn start_sole_voter(directory: &std::path::Path) -> Replica {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let [node, peer, api] = [1, address.port(), 2]
            .map(|port| Listener { listen: (address.ip(), port).into(), address: None });
        let config = ControllerConfig::new(node, peer, api).unwrap();
        let options = ReplicaOptions {
            addresses: config.get_addresses(),
            peer_source_ip: address.ip(),
            peer_addresses: Default::default(),
            election_timeout: config.election_timeout,
            formation_period: config.formation_period,
            compaction: config.compaction,
            runtime_directory: None,
        };
        let range = "10.10.0.0/16".parse().unwrap();
        let cluster = NewCluster::initialize(config, range, CertificateAuthority::DEFAULT_LIFETIME);
        cluster.unwrap().save(directory).unwrap();
        let storage = Storage::open(directory).unwrap();
        let credentials = Credentials::new(&storage.machine.read_cluster().authority).unwrap();
        let runtime = tokio::runtime::Handle::current();
        let replica = Replica::new(storage, Arc::new(credentials), options, runtime).unwrap();
        tokio::spawn(replica.clone().run(listener));
        replica.watch_leader().wait_for(Option::is_some).await.unwrap();
        replica
    }

    /// A deposed leader of release 0.3.0 forwards its proposal to its successor.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn the_leader_corrects_an_outdated_description_that_commits_in_its_term() {
        let directory = tempfile::tempdir().unwrap();
        let replica = start_sole_voter(directory.path()).await;
        for _ in 0..2 {
            let mut outdated = replica.build_cluster_info();
            outdated.controllers.push("127.0.0.2:1".into());
            replica.propose_action(Action::SetCluster(outdated)).await.unwrap();
            let deadline = Instant::now() + RECONCILIATION_TIMEOUT;
            while !replica.get_cluster_status().await.is_healthy {
                assert!(Instant::now() < deadline, "the outdated description remains");
                sleep(POLL_INTERVAL).await;
            }
        }
        replica.shut_down().await;
    }
}
