//! Raft, reduced to its contract: one ordered log, into which a proposal commits late, twice or
//! never, under leaders with unrelated clocks.

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Result, ensure};
use ceview_model::{ChangeId, Generation, Head, NodeId, NodeView};
use ceview_rollout::{
    Command, CutOffReason, Entry, Mesh, NodeSet, NodeState, ReplicaId, Reply, Stamp,
};
use ceview_session::BatchId;

use super::INITIAL_UNIX_MS;
use super::network::Environment;
use crate::Operation;
use crate::oracle::Oracle;

#[derive(Clone)]
pub(super) struct Proposal {
    pub due_ms: u64,
    pub command: Command,
    pub operation: Option<Rc<Operation>>,
    /// The replica that waits for this copy of the command.
    pub proposer: Option<(ReplicaId, BatchId)>,
}

impl Proposal {
    pub fn create_tick(due_ms: u64) -> Self {
        Self { due_ms, command: Command::Tick, operation: None, proposer: None }
    }
}

#[derive(Clone)]
pub(super) struct Commit {
    pub time_ms: u64,
    pub entry: Entry,
    /// The head after `entry`.
    pub head: Head,
    pub proposer: Option<(ReplicaId, BatchId)>,
}

#[derive(Clone, Default)]
pub(super) struct Cluster {
    /// The state after the last committed entry.
    pub mesh: Mesh,
    pub oracle: Oracle,
    pub log: Vec<Commit>,
    pub has_quorum_from_ms: u64,
    /// The chance that a proposal commits a second time, later.
    pub duplicate_rate: f64,
    /// For a [`Fleet`](super::Fleet).
    pub skips_oracle: bool,
    proposals: Vec<Proposal>,
    clock_id: u64,
    clock_offset_ms: u64,
    /// What each active node has to see at each epoch and generation that an entry ended on.
    pub projections: BTreeMap<(u64, Generation, NodeId), NodeView>,
    /// The earliest virtual time at which each change may cut a node off.
    deadlines_ms: BTreeMap<ChangeId, u64>,
}

impl Cluster {
    pub fn has_quorum(&self, now_ms: u64) -> bool {
        now_ms >= self.has_quorum_from_ms
    }

    /// Elects a leader with another clock, after `duration_ms` without one.
    pub fn fail_over(&mut self, environment: &mut Environment, duration_ms: u64) {
        self.has_quorum_from_ms = self.has_quorum_from_ms.max(environment.now_ms + duration_ms);
        self.clock_id += 1;
        self.clock_offset_ms = environment.sample_range(0..=1_000_000);
    }

    pub fn propose(&mut self, environment: &mut Environment, proposal: Proposal) {
        if environment.sample_bool(self.duplicate_rate) {
            let due_ms = proposal.due_ms + environment.sample_range(0..=5000);
            self.proposals.push(Proposal { due_ms, proposer: None, ..proposal.clone() });
        }
        self.proposals.push(proposal);
    }

    /// Loses what `replica` has proposed and not committed.
    pub fn discard_proposals(&mut self, replica: ReplicaId) {
        self.proposals.retain(|proposal| proposal.proposer.is_none_or(|it| it.0 != replica));
    }

    pub fn discard_all_proposals(&mut self) {
        self.proposals.clear();
    }

    pub fn has_pending_operation(&self) -> bool {
        self.proposals.iter().any(|proposal| proposal.operation.is_some())
    }

    /// Returns the next proposal to commit now, which is a tick if the log has been idle.
    pub fn poll_proposal(&mut self, now_ms: u64) -> Option<Proposal> {
        if !self.has_quorum(now_ms) {
            return None;
        }
        if let Some(index) = self.proposals.iter().position(|proposal| proposal.due_ms <= now_ms) {
            return Some(self.proposals.remove(index));
        }
        let tick_ms = Command::TICK_INTERVAL.as_millis() as u64;
        let is_idle = self.log.last().is_none_or(|commit| now_ms >= commit.time_ms + tick_ms);
        is_idle.then(|| Proposal::create_tick(now_ms))
    }

    pub fn commit(&mut self, environment: &Environment, proposal: Proposal) -> Result<Reply> {
        let now_ms = environment.now_ms;
        // Every other leader's clock runs 0.4% fast.
        let monotonic_ms = self.clock_offset_ms + now_ms + now_ms * (self.clock_id % 2) / 250;
        let stamp =
            Stamp { clock_id: self.clock_id, monotonic_ms, unix_ms: INITIAL_UNIX_MS + now_ms };
        let entry = Entry { stamp, command: proposal.command };
        if self.skips_oracle {
            let (reply, head) = (self.mesh.apply(&entry, &mut ()), self.mesh.head());
            self.log.push(Commit { time_ms: now_ms, entry, head, proposer: proposal.proposer });
            return Ok(reply);
        }
        let (previous_head, last_event) = (self.mesh.head(), self.mesh.last_event_sequence());
        let reply = self.oracle.apply_entry(
            &mut self.mesh,
            &entry,
            proposal.operation.as_deref(),
            &mut (),
        )?;
        let (mesh, head) = (&self.mesh, self.mesh.head());
        match (&entry.command, &proposal.operation) {
            (_, Some(operation)) => {
                environment.trace(|| format!("commit {operation:?}: {reply:?}"))
            }
            (Command::Reports { reports, .. }, _) if !reports.is_empty() => {
                environment.trace(|| format!("commit {reports:?}"))
            }
            (Command::ReportSets { acks, reports, .. }, _) => {
                trace_sets(environment, acks);
                trace_sets(environment, reports);
            }
            (Command::Acks(acks), _) => trace_sets(environment, acks),
            _ => {}
        }
        for event in mesh.iter_events_after(last_event) {
            environment
                .trace(|| format!("event at generation={}: {}", head.generation, event.message));
        }
        self.log.push(Commit { time_ms: now_ms, entry, head, proposer: proposal.proposer });
        for change in mesh.iter_open_changes().filter(|change| change.has_deadline()) {
            let remaining_ms = change.deadline.0.saturating_sub(mesh.now().0);
            self.deadlines_ms.entry(change.id).or_insert(now_ms + remaining_ms * 99 / 100);
        }
        for node in mesh.iter_nodes().filter(|_| head != previous_head) {
            if node.is_active() {
                self.projections
                    .insert((head.epoch, head.generation, node.id()), mesh.build_view(node.id()));
            } else if let NodeState::CutOff(CutOffReason::Deadline(id)) = node.get_state(mesh.now())
            {
                let deadline_ms = self.deadlines_ms.get(&id).copied().unwrap_or(u64::MAX);
                ensure!(
                    now_ms >= deadline_ms,
                    "P4: {} was cut off before deadline_ms={deadline_ms}",
                    node.name()
                );
            }
        }
        Ok(reply)
    }
}

fn trace_sets(environment: &Environment, sets: &[(NodeSet, impl std::fmt::Debug)]) {
    for (nodes, report) in sets {
        environment.trace(|| format!("commit {report:?} of {:?}", Vec::from_iter(nodes.iter())));
    }
}

/// Returns the simulated time at which a leader read its monotonic and wall clocks.
pub(super) fn read_real_time([_, unix_ms]: [u64; 2]) -> u64 {
    unix_ms - INITIAL_UNIX_MS
}
