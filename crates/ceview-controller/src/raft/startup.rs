//! Carries out the recovery of [`super::recovery`], and then starts Raft.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use ceview_proto::FrameError;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::SnapshotPolicy;
use openraft::storage::RaftLogStorage;
use tokio::time::{Instant, sleep};

use super::disk_status::{describe_restart_decision, read_disk_status};
use super::formation::{DiskStatus, RestartEvidence, decide_restart};
use super::formation_file::FormationFile;
use super::formation_tasks::get_voter_set;
use super::messages::{LeaderRequest, LeaderResponse, ProbeResponse, Request, Response};
use super::network::Network;
use super::peer_connections::CallError;
use super::recovery::{self, Probe, ProbeTicket};
use super::replica::{Constraints, Raft, RecoveryPhase, Replica};
use super::run_record::RunHistory;
use super::sponsors::DiskProof;
use super::types::{ControllerId, LogId, Vote, get_proposer_vote};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// An old disk from when the cluster had one or two voters may name nobody with a current one. Its
/// controller listens for this many election timeouts, so that a grown cluster can reach it first.
const LISTENING_TIMEOUT_COUNT: u32 = 2;
/// How long a recovery is blocked before it logs that, and between repetitions.
const REPORT_DELAY: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(30);

type Recovery = recovery::Recovery<Option<Vote>, Option<LogId>>;
/// What a task that contacts one peer returns.
enum Contact {
    Probed(ControllerId, ProbeTicket, Box<ProbeResponse>),
    Fenced(ControllerId, LogId),
    ProbeFailed(ControllerId, anyhow::Error),
    FenceFailed,
}

impl Replica {
    /// Returns once Raft runs. [`Self::end_constraints`] must follow.
    pub(super) async fn start_raft(&self) -> Result<&Raft> {
        let start = Instant::now();
        let (constraints, may_restore_leader) = self.find_constraints(true).await?;
        let mut log = self.log.clone();
        if let Some(vote) = constraints.vote.filter(|&vote| Some(vote) != log.get_vote()) {
            log.save_vote(&vote).await?;
        }
        self.start_run_record(&constraints)?;
        *self.recovery.lock() = RecoveryPhase::Constrained(constraints);
        let config = Arc::new(self.build_raft_config(may_restore_leader).validate()?);
        let network = Network(self.connections.clone());
        let raft = Raft::new(self.id, config, network, log, self.machine.clone()).await?;
        tracing::info!(elapsed = ?start.elapsed(), "started Raft");
        self.raft.set(raft).ok();
        Ok(self.raft.wait().await)
    }

    fn build_raft_config(&self, may_restore_leader: bool) -> openraft::Config {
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
            enable_leader_restore: Some(may_restore_leader && self.may_campaign()),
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
                let (lower, _) = self.find_constraints(false).await?;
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

    /// Contacts every peer until the recovery rule decides. A fence and a run record are valid only
    /// `before_raft`. Also returns whether the constraints cover the entries that this controller had
    /// replicated as the leader, and not stored. Otherwise it must not lead under the same vote again.
    async fn find_constraints(&self, before_raft: bool) -> Result<(Constraints, bool)> {
        let own = self.answer_probe(self.id);
        let mut proof = before_raft.then(|| self.start_disk_proof(&own));
        // The log ID of the membership whose voters are awaited, and the report of its holder.
        let mut newest = (own.probe.membership_log, own.report);
        let mut reports = BTreeMap::new();
        let mut recovery = Recovery::new(self.id, own.probe);
        let must_listen = before_raft
            && self.report_membership().upper_bound.is_some()
            && self.get_membership().voter_ids().any(|id| id == self.id);
        let listening_time = self.options.election_timeout * LISTENING_TIMEOUT_COUNT;
        let mut evidence = RestartEvidence {
            id: self.id,
            disk: self.initial_disk_status,
            newest: get_voter_set(&own.membership),
            is_behind: false,
            answers: BTreeMap::new(),
        };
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
            let blocked_reason = must_listen.then(|| self.check_disk_age(&mut evidence)).flatten();
            let may_decide = !must_listen
                || (has_tried_all && blocked_reason.is_none() && start.elapsed() >= listening_time);
            if let Some(constraints) = recovery.decide().filter(|_| may_decide)
                && self.rollback.try_end_recovery(newest.1, constraints.min_log)
            {
                return Ok((constraints, true));
            }
            // The answers of all voters let a leader continue, so they come first.
            let has_failed = |id| failures.get(&id).is_some_and(Option::is_some);
            let constraints = recovery.decide_from_current_disk();
            if proof.as_ref().is_some_and(DiskProof::is_complete)
                && recovery.find_awaited_voters().into_iter().any(has_failed)
                && self.rollback.try_end_recovery(own.report, constraints.min_log)
            {
                tracing::info!("a majority has confirmed that this disk is current");
                return Ok((constraints, false));
            }
            if before_raft {
                let phase = match (recovery.decide(), blocked_reason) {
                    (Some(_), Some(reason)) => RecoveryPhase::Blocked(reason),
                    (Some(_), None) if may_decide => RecoveryPhase::Blocked(
                        "restarted, and waits for a controller with a later membership".into(),
                    ),
                    _ => describe_awaited_voters(&recovery, &failures),
                };
                self.publish_phase(phase, &mut next_report);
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
                    let vote = Some(get_proposer_vote(&fence));
                    let constraints = recovery.decide_from_fence(leader, vote, Some(fence));
                    if self.rollback.try_end_recovery(reports[&leader], constraints.min_log) {
                        return Ok((constraints, true));
                    }
                    is_fencing = false;
                }
                Contact::Probed(id, ticket, response) => {
                    self.check_still_member(response.is_sender_removed)?;
                    proof.iter_mut().for_each(|proof| proof.record_probe(id, &response));
                    evidence.is_behind |= self.lacks_membership(&response.report.committed);
                    let is_trusted = !response.is_copy && response.probe.voters.contains(&id);
                    evidence.answers.insert(id, is_trusted);
                    self.connections.record_membership(&response.membership);
                    reports.insert(id, response.report);
                    if response.probe.membership_log > newest.0 {
                        newest = (response.probe.membership_log, response.report);
                        evidence.newest = get_voter_set(&response.membership);
                    }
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
                Contact::ProbeFailed(id, error) => {
                    failures.insert(id, Some(error.to_string()));
                    let has_failed = |id| failures.get(id).is_some_and(Option::is_some);
                    if is_unknown_authority_alert(&error) && contacted.iter().all(has_failed) {
                        return Err(describe_retired_authority(self.id));
                    }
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

    /// Returns why the disk may be an image that must not resume. An operator can confirm it meanwhile.
    fn check_disk_age(&self, evidence: &mut RestartEvidence) -> Option<String> {
        let witness = self.rollback_witness.as_deref();
        if evidence.disk != DiskStatus::Trusted {
            evidence.disk = read_disk_status(&self.directory, witness);
        }
        describe_restart_decision(decide_restart(evidence), evidence.disk, &self.directory, witness)
    }

    fn publish_phase(&self, phase: RecoveryPhase, next_report: &mut Instant) {
        *self.recovery.lock() = phase;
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
            Err(error) => Contact::ProbeFailed(id, error),
        }
    }

    async fn send_probe(&self, id: ControllerId) -> Result<Box<ProbeResponse>> {
        let response = self.fetch_probe(id).await?;
        self.compare_memberships(id, &response.report).await.map(|_| response)
    }

    pub(super) async fn fetch_probe(&self, id: ControllerId) -> Result<Box<ProbeResponse>> {
        match self.connections.call(id, &Request::Probe, PROBE_TIMEOUT).await? {
            Response::Probe(response) => Ok(response),
            _ => bail!("controller {id} sent an unexpected response"),
        }
    }

    /// Fails if any peer that answers a probe knows that this controller was removed.
    ///
    /// Peers that have retired its authority cannot answer. A retirement waits for every member, so
    /// it also shows that a controller which has been running is no longer one.
    pub(super) async fn check_for_removal(&self) -> Result<()> {
        let probes = self.connections.list_peers().into_iter().map(|id| self.send_probe(id));
        let responses = futures::future::join_all(probes).await;
        let mut errors = responses.iter().filter_map(|response| response.as_ref().err());
        let is_distrusted = errors.any(is_unknown_authority_alert);
        self.check_still_member(is_distrusted && responses.iter().all(Result::is_err))?;
        responses.iter().flatten().try_for_each(|it| self.check_still_member(it.is_sender_removed))
    }

    pub(super) fn check_still_member(&self, is_removed: bool) -> Result<()> {
        if is_removed {
            bail!(
                "controller {} was removed from the cluster; to use this machine again, run \
                 `ceview controller join` with an empty data directory",
                self.id
            );
        }
        Ok(())
    }

    pub(super) fn answer_probe(&self, sender: ControllerId) -> ProbeResponse {
        let (membership, report) = (self.get_membership(), self.report_membership());
        let run_history = RunHistory {
            process_ids: self.connections.list_last_process_ids(sender),
            last_fence: self.log.find_last_fence(),
        };
        let is_bound = Some(FormationFile::new(&self.directory).is_bound());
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
        let is_copy = self.initial_disk_status != DiskStatus::Trusted && !self.raft.initialized();
        ProbeResponse {
            probe,
            membership,
            is_leader,
            is_sender_removed,
            report,
            is_copy,
            is_bound,
            run_history,
        }
    }

    pub(super) fn supports_candidate(&self, candidate_log: Option<LogId>) -> bool {
        match &*self.recovery.lock() {
            RecoveryPhase::Probing(_) | RecoveryPhase::Blocked(_) => false,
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

fn describe_awaited_voters(
    recovery: &Recovery,
    failures: &BTreeMap<ControllerId, Option<String>>,
) -> RecoveryPhase {
    let describe = |id| {
        let failure = failures.get(&id).cloned().flatten();
        (id, failure.unwrap_or_else(|| format!("controller {id} has not answered yet")))
    };
    RecoveryPhase::Probing(recovery.find_awaited_voters().into_iter().map(describe).collect())
}

/// In either case no peer will accept its certificate again, so waiting cannot help.
fn describe_retired_authority(id: ControllerId) -> anyhow::Error {
    anyhow!(
        "the other controllers have retired the authority of controller {id}, so it was removed or \
         its disk predates `retire-ca`; to use this machine again, run `ceview controller join` with \
         an empty data directory, and with `--replace {id}` if `controller status` still lists it"
    )
}

/// Returns whether an authenticated peer has refused the issuer of this controller's certificate.
/// In TLS 1.3 that alert follows the client's handshake.
fn is_unknown_authority_alert(error: &anyhow::Error) -> bool {
    let Some(CallError::NotSent(error)) = error.downcast_ref() else { return false };
    let Some(FrameError::Io(error)) = error.downcast_ref() else { return false };
    let alert = rustls::Error::AlertReceived(rustls::AlertDescription::UnknownCA);
    error.get_ref().and_then(|cause| cause.downcast_ref()) == Some(&alert)
}
