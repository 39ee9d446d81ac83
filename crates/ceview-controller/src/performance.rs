//! Counts the cost of applied entries, and records when each change passes each [`Stage`].
//!
//! An entry costs two uncontended locks here, and a session nothing.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ceview_api::{EntryTime, Performance, Stage, StageTime};
use ceview_model::ChangeId;
use ceview_rollout::{ChangeKind, Command, Mesh, Reply};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Enough for about 300 changes.
const MAX_STAGE_COUNT: usize = 2048;
/// Only a run of ever faster entries reaches this. The shortest ones are then merged.
const MAX_LONGEST_COUNT: usize = 64;
/// Bounds the lookups after each entry.
const MAX_UNENFORCED_COUNT: usize = 64;
const MAX_PROPOSAL_COUNT: usize = 256;

pub(crate) struct PerformanceRecorder(Mutex<Records>);

impl Default for PerformanceRecorder {
    fn default() -> Self {
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self(Mutex::new(Records {
            started_unix_ms: unix_time.as_millis() as u64,
            ..Records::default()
        }))
    }
}

#[derive(Default)]
struct Records {
    /// Has no `stages` and no `cpu_time_us`.
    counters: Performance,
    stages: VecDeque<StageTime>,
    /// The newest requests of this controller, by their idempotency keys.
    proposals: VecDeque<(u128, Vec<(Stage, SystemTime)>)>,
    newest_change_id: Option<ChangeId>,
    /// The process replays the changes from before this time, which says nothing about their stages.
    started_unix_ms: u64,
    unreleased_ids: Vec<ChangeId>,
    unenforced_ids: VecDeque<ChangeId>,
}

/// The stages of a request, which pass before its change has an ID.
#[derive(Default)]
pub(crate) struct RequestStages(Mutex<Vec<(Stage, SystemTime)>>);

impl RequestStages {
    /// Replaces the time from an earlier attempt.
    pub fn record_stage(&self, stage: Stage) {
        let mut stages = self.0.lock();
        stages.retain(|&(other, _)| other != stage);
        stages.push((stage, SystemTime::now()));
    }
}

impl Records {
    fn add_stage(&mut self, change_id: ChangeId, stage: Stage, time: SystemTime) {
        if self.stages.len() == MAX_STAGE_COUNT {
            self.stages.pop_front();
        }
        let unix_us = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        self.stages.push_back(StageTime { change_id: change_id.0, stage, unix_us });
    }
}

impl PerformanceRecorder {
    pub fn record_entry(&self, byte_count: usize, apply_time: Duration) {
        let counters = &mut self.0.lock().counters;
        let mut apply_time_us = apply_time.as_micros() as u64;
        counters.entry_count += 1;
        counters.log_byte_count += byte_count as u64;
        counters.apply_time_us += apply_time_us;
        let entries = &mut counters.longest_entries;
        while let Some(last) = entries.last()
            && (last.apply_time_us <= apply_time_us || entries.len() == MAX_LONGEST_COUNT)
        {
            apply_time_us = apply_time_us.max(last.apply_time_us);
            entries.pop();
        }
        entries.push(EntryTime { number: counters.entry_count, apply_time_us });
    }

    /// Call after each entry. Its `apply` began at `committed_at`, and returned `reply`.
    pub fn record_changes(
        &self,
        committed_at: SystemTime,
        command: &Command,
        reply: &Reply,
        mesh: &Mesh,
    ) {
        let (mut records, now) = (self.0.lock(), SystemTime::now());
        // A retry, an abort or an approval returns the ID of an earlier change.
        if let (Command::Operate(request), &Reply::Operated(Ok(Some(id)))) = (command, reply)
            && records.newest_change_id < Some(id)
            && mesh.get_change(id).is_ok_and(|it| it.saved_unix_ms >= records.started_unix_ms)
        {
            records.newest_change_id = Some(id);
            let proposal = records.proposals.iter().find(|it| it.0 == request.idempotency_key);
            for (stage, time) in proposal.map(|it| it.1.clone()).unwrap_or_default() {
                records.add_stage(id, stage, time);
            }
            records.add_stage(id, Stage::Committed, committed_at);
            records.add_stage(id, Stage::Applied, now);
            if mesh.get_change(id).is_ok_and(|change| change.kind == ChangeKind::Policy) {
                records.unreleased_ids.push(id);
            }
            if records.unenforced_ids.len() == MAX_UNENFORCED_COUNT {
                records.unenforced_ids.pop_front();
            }
            records.unenforced_ids.push_back(id);
        }
        let is_enforced = |id| mesh.get_change(id).is_ok_and(|it| it.enforced_unix_ms.is_some());
        while let Some(index) = records.unenforced_ids.iter().position(|&id| is_enforced(id))
            && let Some(id) = records.unenforced_ids.remove(index)
        {
            records.add_stage(id, Stage::AcksCommitted, now);
        }
    }

    /// Call when no mailbox with a rule change waits for the fan-out.
    pub fn record_release(&self) {
        let mut records = self.0.lock();
        for id in std::mem::take(&mut records.unreleased_ids) {
            records.add_stage(id, Stage::Released, SystemTime::now());
        }
    }

    /// Keeps `stages` until the entry with `idempotency_key` is applied. The request's handler may be
    /// gone by then, because a client cancels it once another controller has answered.
    pub fn record_proposal(&self, idempotency_key: u128, stages: &RequestStages) {
        stages.record_stage(Stage::Proposed);
        let proposals = &mut self.0.lock().proposals;
        if proposals.len() == MAX_PROPOSAL_COUNT {
            proposals.pop_front();
        }
        proposals.push_back((idempotency_key, stages.0.lock().clone()));
    }

    pub fn read_performance(&self) -> Performance {
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        let records = self.0.lock();
        Performance {
            cpu_time_us: cpu_time.unwrap_or_default().as_micros() as u64,
            stages: records.stages.iter().copied().collect(),
            ..records.counters.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_entries(times_us: &[u64]) -> Performance {
        let recorder = PerformanceRecorder::default();
        times_us.iter().for_each(|&time| recorder.record_entry(10, Duration::from_micros(time)));
        recorder.read_performance()
    }

    #[test]
    fn longest_entry_is_known_for_every_start() {
        let times_us = [5, 90, 7, 40, 3, 40, 2, 8];
        let performance = record_entries(&times_us);
        for count in 0..=times_us.len() {
            let expected = times_us[count..].iter().max().copied();
            assert_eq!(performance.find_longest_apply_us(count as u64), expected, "count={count}");
        }
        assert_eq!((performance.log_byte_count, performance.apply_time_us), (80, 195));
    }

    #[test]
    fn full_list_of_longest_entries_never_understates() {
        let times_us = Vec::from_iter((1..=200).rev());
        let performance = record_entries(&times_us);
        assert_eq!(performance.longest_entries.len(), MAX_LONGEST_COUNT);
        for (count, &time_us) in (0..).zip(&times_us) {
            assert!(performance.find_longest_apply_us(count) >= Some(time_us), "count={count}");
        }
    }
}
