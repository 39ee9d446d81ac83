//! Carries out [`super::run_record`]: chooses the sponsors of this process, and collects the
//! confirmations of an earlier one's.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::data_file::write_data_file;
use super::formation::{DiskStatus, MAX_SMALL_VOTER_COUNT};
use super::messages::ProbeResponse;
use super::recovery::Probe;
use super::replica::{Constraints, RecoveryPhase, Replica};
use super::run_record::{ProcessId, SponsorAnswer};
use super::run_recorder::{LAST_RUN_FILE_NAME, RunRecord, encode_record};
use super::types::{ControllerId, LogId, Vote, is_joint};

const SELECTION_INTERVAL: Duration = Duration::from_millis(50);

/// The records that a restarted controller's disk holds, each with its unconfirmed sponsors.
pub struct DiskProof {
    process_id: ProcessId,
    disk: Probe<Option<Vote>, Option<LogId>>,
    records: Vec<(RunRecord, BTreeSet<ControllerId>)>,
}

impl DiskProof {
    pub fn record_probe(&mut self, id: ControllerId, response: &ProbeResponse) {
        let answer = SponsorAnswer {
            id,
            process_id: response.report.clock_id,
            membership_log: response.probe.membership_log,
            history: &response.run_history,
        };
        for (record, unconfirmed) in &mut self.records {
            if record.is_confirmed_by(self.process_id, &self.disk, &answer) {
                unconfirmed.remove(&id);
            }
        }
    }

    pub fn is_complete(&self) -> bool {
        self.records.iter().any(|(_, unconfirmed)| unconfirmed.is_empty())
    }
}

impl Replica {
    /// `own` is this controller's answer to a probe, before Raft has started.
    pub(super) fn start_disk_proof(&self, own: &ProbeResponse) -> DiskProof {
        // A majority of two is every voter, and a joint membership has two majorities.
        let is_applicable = own.probe.voters.len() > MAX_SMALL_VOTER_COUNT
            && !is_joint(own.membership.membership())
            && self.initial_disk_status != DiskStatus::Outdated;
        let records = (self.earlier_runs.iter())
            .filter(|record| is_applicable && record.is_held_by(self.id, &own.probe))
            .map(|record| (record.clone(), record.sponsors.keys().copied().collect()));
        DiskProof {
            process_id: self.leader.clock_id,
            disk: own.probe.clone(),
            records: records.collect(),
        }
    }

    /// Call this before Raft starts, under `constraints`.
    pub(super) fn start_run_record(&self, constraints: &Constraints) -> Result<()> {
        let record = RunRecord {
            process_id: self.leader.clock_id,
            vote: self.log.get_vote(),
            last_log: self.log.get_last_log_id().max(constraints.min_log),
            sponsors: BTreeMap::new(),
        };
        let result = self.log.lock_run_recorder().start(record, self.memory_path.as_deref());
        result.context("cannot record this run")
    }

    /// Returns only on a fatal error.
    pub(super) async fn maintain_sponsors(&self) -> Result<()> {
        loop {
            self.update_sponsors()?;
            sleep(SELECTION_INTERVAL).await;
        }
    }

    /// Chooses the voters that have answered last, so that one which is down is no sponsor.
    fn update_sponsors(&self) -> Result<()> {
        let voters = Vec::from_iter(self.get_membership().voter_ids());
        let is_recovered = matches!(*self.recovery.lock(), RecoveryPhase::Recovered);
        if !is_recovered || voters.len() <= MAX_SMALL_VOTER_COUNT {
            return Ok(());
        }
        let get_process = |&id| Some((id, self.connections.get_accepting_process_id(id)?));
        let mut candidates = Vec::from_iter(voters.iter().filter_map(get_process));
        let health = self.peer_health.lock();
        candidates.sort_by_key(|&(id, _)| Reverse(health.get_answer_time(id)));
        drop(health);
        let Some(sponsors) = candidates.get(..voters.len() / 2) else { return Ok(()) };
        let sponsors = BTreeMap::from_iter(sponsors.iter().copied());
        self.log.lock_run_recorder().set_sponsors(sponsors).context("cannot record this run")
    }

    /// Raft must have stopped, and the log must be closed.
    pub(super) async fn store_final_record(&self) -> Result<()> {
        self.update_sponsors()?;
        let Some(record) = self.log.lock_run_recorder().finish() else { return Ok(()) };
        let path = self.directory.join(LAST_RUN_FILE_NAME);
        let context = format!("cannot write {path:?}");
        let write = move |_| write_data_file(&path, &encode_record(&record));
        self.machine.run_blocking(write).await.context(context)
    }
}
