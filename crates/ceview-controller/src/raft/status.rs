//! Describes this replica and the cluster to operators.

use std::collections::BTreeMap;
use std::time::Duration;
use std::time::SystemTime;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ceview_api::controllers::{
    AuthorityStatus, ClusterStatus, Controller, ControllerRole, ReplicaStatus,
};
use ceview_model::control::ClusterInfo;
use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, ServerState};

use super::messages::{Request, Response, STATUS_TIMEOUT};
use super::planning::{describe_cluster, is_in_last_fraction};
use super::replica::{RecoveryPhase, Replica, get_leader_silence};
use super::types::{ControllerId, LogId, StoredMembership, is_joint, to_unix_ms};

/// Warnings start in the last fifth of the authority's lifetime.
const WARNING_DIVISOR: u32 = 5;
const APPLY_TIMEOUT: Duration = Duration::from_millis(400);

impl Replica {
    /// Describes this replica, without waiting for anything.
    pub fn get_status(&self) -> ReplicaStatus {
        let get_index = |log_id: Option<LogId>| log_id.map_or(0, |log_id| log_id.index);
        let metrics = self.raft.get().map(|raft| raft.metrics().borrow_watched().clone());
        let recovery = self.describe_recovery();
        let membership = self.get_membership();
        let is_voter = membership.voter_ids().any(|voter| voter == self.id);
        let is_voting = membership.get_node(&self.id).is_some_and(|member| member.is_voting);
        let is_isolated = (self.raft.get())
            .is_some_and(|raft| get_leader_silence(raft) > self.options.election_timeout)
            && membership.voter_ids().count() > 1;
        let role =
            match metrics.as_ref().map(|metrics| metrics.state).filter(|_| recovery.is_none()) {
                None | Some(ServerState::Shutdown) => ControllerRole::Recovering,
                Some(ServerState::Leader) if is_isolated => ControllerRole::Isolated,
                Some(ServerState::Leader) => ControllerRole::Leader,
                Some(ServerState::Follower) => ControllerRole::Follower,
                Some(ServerState::Candidate) => ControllerRole::Candidate,
                // openraft reports a learner until it has published its first metrics.
                Some(ServerState::Learner) if is_voter => ControllerRole::Follower,
                Some(ServerState::Learner) if is_voting => ControllerRole::Joining,
                Some(ServerState::Learner) => ControllerRole::NonVoting,
            };
        let (awaited, recovery_reason) = recovery.unzip();
        let cluster = self.machine.read_cluster();
        let applied_index = get_index(cluster.last_applied);
        let move_reason = (cluster.membership.get_node(&self.id))
            .filter(|member| member.addresses != self.options.addresses)
            .map(|_| "has moved, and its new addresses are not saved yet".to_owned());
        drop(cluster);
        ReplicaStatus {
            id: self.id.0,
            role,
            leader: self.working_leader.borrow().map(|id| id.0),
            term: self.log.get_vote().map_or(0, |vote| vote.leader_id.term),
            last_log_index: get_index(self.log.get_last_log_id()),
            applied_index,
            snapshot_index: get_index(metrics.and_then(|metrics| metrics.snapshot)),
            awaited_controllers: awaited.into_iter().flatten().map(|id| id.0).collect(),
            blocked_reason: self.describe_disk_problem().or(recovery_reason).or(move_reason),
            authority: self.get_authority_status(),
        }
    }

    pub(super) fn describe_disk_problem(&self) -> Option<String> {
        self.log.describe_disk_problem().or_else(|| self.machine.get_disk_error())
    }

    pub fn list_member_addresses(
        &self,
    ) -> BTreeMap<ControllerId, ceview_api::controllers::ControllerAddresses> {
        self.get_membership().nodes().map(|(&id, member)| (id, member.addresses.clone())).collect()
    }

    /// Describes every controller. Works without a majority.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let membership = self.get_membership();
        let statuses = self.collect_statuses().await;
        let is_leading = |status: &&ReplicaStatus| {
            status.role == ControllerRole::Leader && status.leader == Some(status.id)
        };
        let leader = statuses
            .values()
            .filter(is_leading)
            .max_by_key(|status| status.term)
            .map(|status| status.id);
        let max_applied_index = statuses.values().map(|status| status.applied_index).max();
        let controllers = list_controllers(&membership, statuses);
        let mut warnings: Vec<_> = leader
            .is_none()
            .then(|| format!("the controllers have no leader, as seen from controller {}", self.id))
            .into_iter()
            .collect();
        warnings.extend(
            controllers.iter().filter_map(|controller| describe_problem(controller, leader)),
        );
        let is_announced = warnings.is_empty()
            && self.wait_for_index(max_applied_index).await
            && self.is_settled(&membership)
            && self.is_cluster_announced();
        // Each controller installs new certificates shortly after it has applied them.
        let anchors = self.machine.read_cluster().authority.get_trust_anchors();
        let is_installed = self.credentials.get_authority().get_trust_anchors() == anchors;
        let installed = self.get_authority_status();
        let is_healthy = is_announced
            && is_installed
            && controllers.iter().filter_map(|controller| controller.status.as_ref()).all(
                |status| {
                    status.authority.name == installed.name
                        && status.authority.previous_count == installed.previous_count
                },
            );
        warnings.extend(self.get_expiry_warning());
        warnings.extend(self.get_capacity_warning());
        warnings.extend(self.get_upgrade_warning().await);
        ClusterStatus {
            leader,
            is_healthy,
            controllers,
            membership: self.get_published_stamp().map(|stamp| stamp.to_string()),
            authority: installed,
            trust_anchors: anchors.iter().map(|anchor| STANDARD.encode(anchor)).collect(),
            state_version: Some(self.get_format_version().0),
            latest_state_version: Some(ceview_rollout::FormatVersion::LATEST.0),
            warnings,
        }
    }

    /// Returns whether this replica applies `index` soon. Another controller's status can reflect a
    /// move or a promotion that this one has not applied yet.
    async fn wait_for_index(&self, index: Option<u64>) -> bool {
        let mut cluster = self.machine.watch_cluster();
        let applied = cluster.wait_for(|cluster| cluster.last_applied.index() >= index);
        tokio::time::timeout(APPLY_TIMEOUT, applied).await.is_ok()
    }

    /// Returns whether `membership` is the applied one, and no further step follows from it.
    fn is_settled(&self, membership: &StoredMembership) -> bool {
        let voting_count = membership.nodes().filter(|(_, member)| member.is_voting).count();
        // A controller that has just joined first replays the memberships from before its own.
        membership.get_node(&self.id).is_some()
            && !is_joint(membership.membership())
            && membership.voter_ids().count() == voting_count
            && self.machine.read_cluster().membership == *membership
    }

    /// Returns whether the mesh describes the current controllers and trust anchors to its nodes.
    pub(super) fn is_cluster_announced(&self) -> bool {
        let announced = self.machine.get_shared_state().get_cluster_info();
        let (version, regions) = (announced.version, announced.regions.clone());
        let relays = announced.relays.clone();
        *announced == ClusterInfo { version, regions, relays, ..self.build_cluster_info() }
    }

    pub(super) fn build_cluster_info(&self) -> ClusterInfo {
        describe_cluster(&self.machine.read_cluster())
    }

    /// Returns the status of each member that answers.
    pub(super) async fn collect_statuses(&self) -> BTreeMap<ControllerId, ReplicaStatus> {
        let ids = Vec::from_iter(self.get_membership().nodes().map(|(&id, _)| id));
        let statuses = futures::future::join_all(ids.into_iter().map(|id| self.fetch_status(id)));
        statuses.await.into_iter().flatten().collect()
    }

    pub(super) async fn fetch_status(
        &self,
        id: ControllerId,
    ) -> Option<(ControllerId, ReplicaStatus)> {
        if id == self.id {
            return Some((id, self.get_status()));
        }
        match self.connections.call(id, &Request::GetStatus, self.get_status_timeout()).await {
            Ok(Response::Status(status)) => Some((id, *status)),
            _ => None,
        }
    }

    /// A round trip is under a ninth of the election timeout, and a new connection needs three.
    pub(super) fn get_status_timeout(&self) -> Duration {
        STATUS_TIMEOUT.max(self.options.election_timeout / 2)
    }

    /// Returns whom an unfinished recovery waits for, and why.
    fn describe_recovery(&self) -> Option<(Vec<ControllerId>, String)> {
        match self.recovery.lock().clone() {
            RecoveryPhase::Recovered => None,
            RecoveryPhase::Blocked(reason) => Some((Vec::new(), reason)),
            RecoveryPhase::Probing(awaited) => {
                let mut reason =
                    "restarted, and cannot rule out that its disk is old until every other voter \
                                  answers or a leader commits without it"
                        .to_owned();
                awaited.values().for_each(|cause| reason += &format!("; {cause}"));
                Some((awaited.into_keys().collect(), reason))
            }
            RecoveryPhase::Constrained(constraints) => {
                let (holder, index) =
                    (constraints.holder, constraints.min_log.map_or(0, |log_id| log_id.index));
                Some((
                    vec![holder],
                    format!(
                        "restarted, and waits for log index={index}, which controller {holder} holds"
                    ),
                ))
            }
        }
    }

    /// Describes the authority that issued this controller's current certificates.
    fn get_authority_status(&self) -> AuthorityStatus {
        let authority = self.credentials.get_authority();
        AuthorityStatus {
            name: authority.get_name().into(),
            expires_unix_ms: to_unix_ms(authority.get_expiry()),
            is_expiring: is_in_last_fraction(&authority, WARNING_DIVISOR, SystemTime::now()),
            previous_count: authority.get_trust_anchors().len() - 1,
        }
    }

    pub(super) fn get_expiry_warning(&self) -> Option<String> {
        let authority = self.credentials.get_authority();
        is_in_last_fraction(&authority, WARNING_DIVISOR, SystemTime::now()).then(|| {
            format!(
                "the certificate authority expires at {}; run `ceview controller rotate-ca`, or the \
                 leader does so in the last tenth of its lifetime",
                humantime::format_rfc3339_seconds(authority.get_expiry())
            )
        })
    }
}

fn list_controllers(
    membership: &StoredMembership,
    mut statuses: BTreeMap<ControllerId, ReplicaStatus>,
) -> Vec<Controller> {
    let controllers = membership.nodes().map(|(id, member)| {
        let status = statuses.remove(id);
        Controller {
            id: id.0,
            addresses: member.addresses.clone(),
            role: status.as_ref().map_or(ControllerRole::Unreachable, |status| status.role),
            is_voter: membership.voter_ids().any(|voter| voter == *id),
            status,
        }
    });
    controllers.collect()
}

fn describe_problem(controller: &Controller, leader: Option<u64>) -> Option<String> {
    let problem = match &controller.status {
        None => "unreachable",
        Some(ReplicaStatus { blocked_reason: Some(reason), .. }) => reason,
        Some(status) if leader.is_some() && status.leader != leader => {
            "not caught up with the leader"
        }
        Some(status) if status.role == ControllerRole::Joining => "not yet promoted to a voter",
        Some(_) => return None,
    };
    Some(format!("controller {}: {problem}", controller.id))
}
