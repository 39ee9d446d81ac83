//! Carries out the recovery of [`super::recovery`], and then starts Raft.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::SnapshotPolicy;
use openraft::storage::RaftLogStorage;
use tokio::time::{Instant, sleep};

use super::messages::{LeaderRequest, LeaderResponse, ProbeResponse, Request, Response};
use super::network::Network;
use super::recovery::{self, Probe, ProbeTicket};
use super::replica::{Constraints, Raft, RecoveryPhase, Replica};
use super::types::{ControllerId, LogId, Vote, get_proposer_vote};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// An old disk from when this controller was the only voter names nobody to probe. It listens for
/// this many election timeouts, which outlast any stall that a since grown cluster tolerates in its
/// leader.
const SOLE_VOTER_TIMEOUT_COUNT: u32 = 2;
/// How long a recovery is blocked before it logs that, and between repetitions.
const REPORT_DELAY: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(30);

type Recovery = recovery::Recovery<Option<Vote>, Option<LogId>>;
/// What a task that contacts one peer returns.
enum Contact {
    Probed(ControllerId, ProbeTicket, Box<ProbeResponse>),
    Fenced(ControllerId, LogId),
    ProbeFailed(ControllerId, String),
    FenceFailed,
}

impl Replica {
    /// Returns once Raft runs. [`Self::end_constraints`] must follow.
    pub(super) async fn start_raft(&self) -> Result<&Raft> {
        let start = Instant::now();
        let constraints = self.find_constraints(true).await?;
        let mut log = self.log.clone();
        if let Some(vote) = constraints.vote.filter(|&vote| Some(vote) != log.get_vote()) {
            log.save_vote(&vote).await?;
        }
        *self.recovery.lock() = RecoveryPhase::Constrained(constraints);
        let config = Arc::new(self.build_raft_config().validate()?);
        let network = Network(self.connections.clone());
        let raft = Raft::new(self.id, config, network, log, self.machine.clone()).await?;
        tracing::info!(elapsed = ?start.elapsed(), "started Raft");
        self.raft.set(raft).ok();
        Ok(self.raft.wait().await)
    }

    fn build_raft_config(&self) -> openraft::Config {
        let election_timeout_ms = self.options.election_timeout.as_millis() as u64;
        openraft::Config {
            // A follower campaigns after the leader's lease (the maximum) plus a random timeout.
            election_timeout_min: election_timeout_ms / 3,
            election_timeout_max: election_timeout_ms * 2 / 3,
            heartbeat_interval: election_timeout_ms / 9,
            quorum_loss_probe_interval: Some(2 * election_timeout_ms),
            backoff: Some("50ms".into()),
            enable_pre_vote: Some(true),
            enable_elect: self.may_campaign(),
            enable_leader_restore: Some(self.may_campaign()),
            // Lets the leader refill a log that an old disk shortened. Recovery makes that safe.
            allow_log_reversion: Some(true),
            broadcast_submitted_on_append: Some(true),
            // `maintenance` compacts, because openraft counts only entries.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            max_payload_entries: 2000,
            api_channel_size: Some(4096),
            ..Default::default()
        }
    }

    /// Waits until the log has reached `min_log`.
    ///
    /// `min_log` can be an uncommitted entry that its only holder has since lost, which no
    /// candidate would ever have. A new round of probes, as after a new restart, lowers it.
    pub(super) async fn end_constraints(&self) -> Result<()> {
        let wait_for_log = async {
            while !self.may_campaign() {
                sleep(PROBE_INTERVAL / 5).await;
            }
        };
        let lower_min_log = async {
            loop {
                sleep(self.options.election_timeout).await;
                let lower = self.find_constraints(false).await?;
                if let RecoveryPhase::Constrained(constraints) = &mut *self.recovery.lock()
                    && lower.min_log < constraints.min_log
                {
                    *constraints = Constraints { vote: constraints.vote, ..lower };
                }
            }
        };
        tokio::select! {
            () = wait_for_log => *self.recovery.lock() = RecoveryPhase::Recovered,
            result = lower_min_log => return result,
        }
        Ok(())
    }

    /// Contacts every peer until the recovery rule decides. A fence is valid only `before_raft`.
    async fn find_constraints(&self, before_raft: bool) -> Result<Constraints> {
        let mut recovery = Recovery::new(self.id, self.answer_probe(self.id).probe);
        let is_sole_voter = recovery.decide().is_some();
        let sole_voter_wait = self.options.election_timeout * SOLE_VOTER_TIMEOUT_COUNT;
        let start = Instant::now();
        let mut next_report = start + REPORT_DELAY;
        let (mut contacts, mut contacted) = (FuturesUnordered::new(), BTreeSet::new());
        // For each peer with a finished contact, why the last one failed, if it did.
        let mut failures = BTreeMap::new();
        let mut is_fencing = false;
        loop {
            let peers = self.connections.list_peers();
            // Even a sole voter hears from each known peer, or fails to, before it decides.
            let has_tried_all = peers.iter().all(|id| failures.contains_key(id));
            let may_decide =
                !is_sole_voter || (has_tried_all && start.elapsed() >= sole_voter_wait);
            if let Some(constraints) = recovery.decide().filter(|_| may_decide) {
                return Ok(constraints);
            }
            if before_raft {
                self.publish_awaited_voters(&recovery, &failures, &mut next_report);
            }
            for id in peers.into_iter().filter(|&id| contacted.insert(id)) {
                contacts.push(self.contact_peer(id, Duration::ZERO, Some(recovery.get_ticket())));
            }
            let contact = tokio::select! {
                Some(contact) = contacts.next() => contact,
                () = sleep(PROBE_INTERVAL) => continue,
            };
            match contact {
                Contact::Fenced(leader, fence) => {
                    return Ok(recovery.decide_from_fence(
                        leader,
                        Some(get_proposer_vote(&fence)),
                        Some(fence),
                    ));
                }
                Contact::Probed(id, ticket, response) => {
                    self.check_still_member(&response)?;
                    self.connections.record_membership(&response.membership);
                    recovery.record_probe(id, ticket, response.probe);
                    failures.insert(id, None);
                    let awaited = recovery.find_awaited_voters();
                    // A leader that needs this controller never answers a fence, so probes go on.
                    if before_raft
                        && response.is_leader
                        && !std::mem::replace(&mut is_fencing, true)
                    {
                        contacts.push(self.contact_peer(id, Duration::ZERO, None));
                    }
                    let delay = if awaited.contains(&id) { Duration::ZERO } else { PROBE_INTERVAL };
                    contacts.push(self.contact_peer(id, delay, Some(recovery.get_ticket())));
                }
                Contact::ProbeFailed(id, cause) => {
                    failures.insert(id, Some(cause));
                    contacts.push(self.contact_peer(
                        id,
                        PROBE_INTERVAL,
                        Some(recovery.get_ticket()),
                    ));
                }
                Contact::FenceFailed => is_fencing = false,
            }
        }
    }

    fn publish_awaited_voters(
        &self,
        recovery: &Recovery,
        failures: &BTreeMap<ControllerId, Option<String>>,
        next_report: &mut Instant,
    ) {
        let describe = |id| {
            let failure = failures.get(&id).cloned().flatten();
            (id, failure.unwrap_or_else(|| format!("controller {id} has not answered yet")))
        };
        let awaited = recovery.find_awaited_voters().into_iter().map(describe).collect();
        *self.recovery.lock() = RecoveryPhase::Probing(awaited);
        if Instant::now() >= *next_report {
            *next_report = Instant::now() + REPORT_INTERVAL;
            tracing::warn!("{}", self.get_status().blocked_reason.unwrap_or_default());
        }
    }

    /// After `delay`, sends a probe with `ticket`, or without one asks for a fence.
    async fn contact_peer(
        &self,
        id: ControllerId,
        delay: Duration,
        ticket: Option<ProbeTicket>,
    ) -> Contact {
        sleep(delay).await;
        let Some(ticket) = ticket else {
            return match self
                .connections
                .call(id, &Request::Leader(LeaderRequest::Fence), PROBE_TIMEOUT)
                .await
            {
                Ok(Response::Leader(Ok(LeaderResponse { log_id: Some(fence), .. }))) => {
                    Contact::Fenced(id, fence)
                }
                _ => Contact::FenceFailed,
            };
        };
        match self.send_probe(id).await {
            Ok(response) => Contact::Probed(id, ticket, response),
            Err(error) => Contact::ProbeFailed(id, error.to_string()),
        }
    }

    async fn send_probe(&self, id: ControllerId) -> Result<Box<ProbeResponse>> {
        match self.connections.call(id, &Request::Probe, PROBE_TIMEOUT).await? {
            Response::Probe(response) => Ok(response),
            _ => bail!("controller {id} sent an unexpected response"),
        }
    }

    /// Fails if any peer that answers a probe knows that this controller was removed.
    pub(super) async fn check_for_removal(&self) -> Result<()> {
        let probes = self.connections.list_peers().into_iter().map(|id| self.send_probe(id));
        let responses = futures::future::join_all(probes).await;
        responses.iter().flatten().try_for_each(|response| self.check_still_member(response))
    }

    fn check_still_member(&self, response: &ProbeResponse) -> Result<()> {
        if response.is_sender_removed {
            bail!(
                "controller {} was removed from the cluster; to use this machine again, run \
                 `ceview controller join` with an empty data directory",
                self.id
            );
        }
        Ok(())
    }

    pub(super) fn answer_probe(&self, sender: ControllerId) -> ProbeResponse {
        let membership = self.get_membership();
        let cluster = self.machine.read_cluster();
        let probe = Probe {
            vote: self.log.get_vote(),
            last_log: self.log.get_last_log_id().max(cluster.last_applied),
            membership_log: *membership.log_id(),
            voters: membership.voter_ids().collect(),
        };
        let is_sender_removed =
            sender <= cluster.max_controller_id && cluster.membership.get_node(&sender).is_none();
        let is_leader = self.raft.get().is_some_and(Raft::is_leader);
        ProbeResponse { probe, membership, is_leader, is_sender_removed }
    }

    pub(super) fn supports_candidate(&self, candidate_log: Option<LogId>) -> bool {
        match &*self.recovery.lock() {
            RecoveryPhase::Probing(_) => false,
            RecoveryPhase::Constrained(constraints) => {
                recovery::supports_candidate(&constraints.min_log, &candidate_log)
            }
            RecoveryPhase::Recovered => true,
        }
    }

    pub(super) fn may_campaign(&self) -> bool {
        let last_applied = self.machine.read_cluster().last_applied;
        self.log.get_disk_error().is_none()
            && self.supports_candidate(self.log.get_last_log_id().max(last_applied))
    }
}
