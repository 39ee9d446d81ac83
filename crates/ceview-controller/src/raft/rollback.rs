//! Handles a disk from when the cluster had one or two voters (R20).
//!
//! Such a disk names no voter that must have a current one, so [`super::recovery`] cannot rely on
//! it. But the next membership cannot commit without one of those voters. A committed membership
//! that all of them lack therefore proves a rollback, and the log may have forked since. A fork can
//! reuse log IDs, which defeats Raft's log matching, so the controller discards its whole state. A
//! controller whose membership has more voters never does.
//!
//! Without that proof, [`super::log_history`] shows whether the log has forked or is only behind.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ceview_model::MembershipStamp;
use tokio::time::sleep;

use super::cluster_state::apply_to_cluster;
use super::log_history::LogHistory;
use super::membership_report::MembershipReport;
use super::messages::{Purpose, Request, Response};
use super::planning::get_published_stamp;
use super::replica::Replica;
use super::rollback_state::RollbackVerdict;
use super::transfer::exchange_until_stalled;
use super::types::ControllerId;

const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
const CLIENT_STAMP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Replica {
    pub(super) fn report_membership(&self) -> MembershipReport {
        self.rollback.reporter.build_report()
    }

    /// Returns whether the voters that this controller relies on could all predate `stamp`.
    pub(super) fn lacks_membership(&self, stamp: &MembershipStamp) -> bool {
        self.report_membership().lacks_membership(stamp)
    }

    /// Returns whether a client that knows `stamp` must be refused: this controller may be part of a
    /// fork, or the client has used one. A request that `needs_majority` can wait for one here.
    pub(crate) async fn must_refuse_client(
        &self,
        stamp: &MembershipStamp,
        needs_majority: bool,
    ) -> bool {
        if self.lacks_membership(stamp) && self.machine.read_cluster().sign_stamp(*stamp) == *stamp
        {
            *self.rollback.client_stamp.lock() = Some(*stamp);
        }
        let is_ahead = || stamp.is_ahead_of(&self.machine.read_cluster().get_membership_stamp());
        // A fork can have any number of voters, but unlike a lagging controller it never catches up.
        self.lacks_membership(stamp)
            || (needs_majority
                && stamp.cluster_id.is_some()
                && is_ahead()
                && (self.ensure_linearizable().await.is_err() || is_ahead()))
            || self.machine.read_cluster().contradicts_stamp(stamp)
    }

    /// Returns whether a client that knows at most `known` could belong to another history, whose
    /// controllers or other clients take this one for a member.
    pub(crate) async fn is_history_ambiguous(&self, known: Option<MembershipStamp>) -> bool {
        for stamp in self.list_missing_peer_stamps(known) {
            if self.must_refuse_client(&stamp, true).await {
                return true;
            }
        }
        self.find_missing_client_stamp().is_some()
    }

    fn find_missing_client_stamp(&self) -> Option<MembershipStamp> {
        let stamp = *self.rollback.client_stamp.lock();
        stamp.filter(|stamp| self.lacks_membership(stamp))
    }

    /// Stops this controller if a client has shown a committed membership that its majority lacks.
    pub(super) async fn detect_fork_from_clients(&self) -> Result<()> {
        loop {
            sleep(CLIENT_STAMP_CHECK_INTERVAL).await;
            if let Some(missing) = self.find_missing_client_stamp()
                && self.ensure_linearizable().await.is_ok()
                && self.lacks_membership(&missing)
            {
                self.stop_for_rollback(RollbackVerdict::DiscardState { missing, is_certain: true });
            }
        }
    }

    fn stop_for_rollback(&self, verdict: RollbackVerdict) {
        self.rollback.verdict.set(verdict).ok();
        self.stopping.cancel();
    }

    /// Lists the stamps of recent peers that the applied state lacks, unless `known` names its newest
    /// member. It needs no majority, so it also lists them if this controller is only behind.
    pub(crate) fn list_missing_peer_stamps(
        &self,
        known: Option<MembershipStamp>,
    ) -> Vec<MembershipStamp> {
        let own = self.machine.read_cluster().get_membership_stamp();
        if known.is_some_and(|stamp| stamp.newest_member == own.newest_member) {
            return Vec::new();
        }
        let is_missing = |report: &MembershipReport| {
            report.committed.newest_member != own.newest_member
                && report.committed.cluster_id.is_some()
                && (report.committed.is_ahead_of(&own)
                    || self.machine.read_cluster().contradicts_stamp(&report.committed))
        };
        let reports = self.connections.list_recent_reports();
        reports.into_iter().filter(is_missing).map(|report| report.committed).collect()
    }

    /// Returns the stamp that clients should send from now on.
    pub(crate) fn get_published_stamp(&self) -> Option<MembershipStamp> {
        get_published_stamp(&self.machine.read_cluster())
    }

    /// Stops this controller if `report`, or the ID of `peer`, shows that its disk is old. Otherwise
    /// returns whether one of the two may have an old disk, so that Raft must not use the connection.
    pub(super) async fn compare_memberships(
        &self,
        peer: ControllerId,
        report: &MembershipReport,
    ) -> Result<bool> {
        if report.upper_bound.is_some() {
            self.rollback.first_reports.lock().entry(report.clock_id).or_insert(*report);
        }
        let own = self.report_membership();
        let max_controller_id = report.committed.max_controller_id.max(peer.0);
        let missing = MembershipStamp { max_controller_id, ..report.committed };
        // A fork that has issued IDs of its own is no evidence against anyone.
        let is_peer_behind = report.lacks_membership(&own.committed);
        if is_peer_behind || !own.lacks_membership(&missing) {
            return Ok(is_peer_behind);
        }
        let is_recovering = !self.rollback.recovery.initialized();
        if is_recovering {
            self.rollback.required_membership.set(missing).ok();
        }
        if let Some(verdict) = self.find_rollback_verdict(missing, peer, report).await? {
            self.stop_for_rollback(verdict);
            bail!("controller {peer} has a membership that this disk predates");
        }
        Ok(is_recovering)
    }

    /// Returns `None` if this log is only behind. An error leaves the question open, and must close
    /// the connection.
    async fn find_rollback_verdict(
        &self,
        missing: MembershipStamp,
        peer: ControllerId,
        peer_report: &MembershipReport,
    ) -> Result<Option<RollbackVerdict>> {
        let fetch_report = async |id| match id == peer {
            true => Some(*peer_report),
            false => self.fetch_probe(id).await.ok().map(|response| response.report),
        };
        let voters = Vec::from_iter(self.get_membership().voter_ids().filter(|&id| id != self.id));
        // After a recovery with later voters, the log can end at an earlier time as it catches up.
        let is_replaying =
            self.rollback.recovery.get().is_some_and(|it| !it.0.lacks_membership(&missing));
        // Release 0.3.0 names no cluster in a report, and has no history.
        let mut verdict = Ok(None);
        if (is_replaying || !voters.is_empty()) && missing.cluster_id.is_some() {
            verdict = self.compare_histories(missing, peer, peer_report).await;
            if matches!(verdict, Ok(None)) && self.rollback.recovery.initialized() {
                return verdict;
            }
        }
        let reports = futures::future::join_all(voters.into_iter().map(fetch_report)).await;
        if !self.lacks_membership(&missing) {
            return Ok(None);
        }
        if !is_replaying
            && reports.iter().all(|it| it.is_some_and(|it| it.lacks_membership(&missing)))
        {
            return Ok(Some(RollbackVerdict::DiscardState { missing, is_certain: true }));
        }
        // A snapshot from a voter of release 0.3.0 explains a short history.
        let is_mixed = reports.iter().flatten().any(|it| it.committed.cluster_id.is_none());
        Ok(verdict?.filter(|verdict| {
            !is_mixed || matches!(verdict, RollbackVerdict::DiscardState { is_certain: true, .. })
        }))
    }

    async fn compare_histories(
        &self,
        missing: MembershipStamp,
        peer: ControllerId,
        peer_report: &MembershipReport,
    ) -> Result<Option<RollbackVerdict>> {
        let committed = self.fetch_history(peer).await?;
        let mut cluster = self.machine.read_cluster().clone();
        let last_applied = cluster.last_applied;
        let entries = self.log.list_entries_after(last_applied);
        if !self.lacks_membership(&missing) {
            return Ok(None);
        }
        ensure!(
            self.lacks_membership(&peer_report.committed),
            "controller {peer} has not applied the membership that added it"
        );
        for entry in entries.context("a snapshot is being installed")? {
            apply_to_cluster(&mut cluster, entry);
        }
        Ok(match cluster.history.can_follow(&committed, last_applied) {
            Some(true) => (self.rollback.is_recovery_outdated(&missing, &committed))
                .then_some(RollbackVerdict::RepeatRecovery),
            result => Some(RollbackVerdict::DiscardState { missing, is_certain: result.is_some() }),
        })
    }

    async fn fetch_history(&self, id: ControllerId) -> Result<LogHistory> {
        let mut connection = self.connections.connect(id, Purpose::Call).await?;
        match exchange_until_stalled(&mut connection, &Request::ReadHistory, HISTORY_TIMEOUT)
            .await?
        {
            Response::History(history) => Ok(history),
            _ => bail!("controller {id} sent an unexpected response"),
        }
    }
}
