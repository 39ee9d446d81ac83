//! Decides when a replica writes its next snapshot.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// After a snapshot, this many times its duration pass before the next one starts.
const SNAPSHOT_PAUSE_FACTOR: u32 = 9;
/// The pause ends early once a restart would replay the log for this many times that duration.
const MAX_REPLAY_FACTOR: u32 = 2;
/// The pause is never shorter than this, because `apply` copies what it writes while a snapshot holds
/// a clone of the state. A saturated replica would otherwise write one half of the time.
const MIN_PAUSE_FACTOR: u32 = 4;
/// The duration can include a stall of the disk or the process, and the log is kept in memory.
const MAX_SNAPSHOT_PAUSE: Duration = Duration::from_secs(300);
/// While the log is below this fraction of the last snapshot's size, a snapshot writes much more
/// than it frees...
const MIN_LOG_DIVISOR: u64 = 4;
/// ...and the limits on entries and apply time are multiplied by this.
const SHORT_LOG_FACTOR: u32 = 3;
/// Below this size, a snapshot costs too little to be postponed.
const MIN_POSTPONED_BYTES: u64 = 1 << 20;

/// A replica is busy if its entries take [`MIN_BUSY_TIME`] of such a window.
const LOAD_WINDOW: Duration = Duration::from_secs(1);
const MIN_BUSY_TIME: Duration = Duration::from_millis(200);
/// A busy replica writes no snapshot until a restart would replay the log for this many times its duration.
/// In a transition, `apply` would copy most of the state (`journal/cost-of-a-renumber.md`).
const MAX_BUSY_REPLAY_FACTOR: u32 = 10;

/// A snapshot is taken when the entries since the last one reach any of these, unless
/// [`SnapshotCost`] postpones it. A quarter of
/// `entries` and of `bytes` then stays in the log, for controllers that are a little behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CompactionLimits {
    pub entries: u64,
    /// Bounds the memory that the log occupies.
    pub bytes: u64,
    /// Bounds the time that a restart spends replaying the log.
    #[serde(with = "humantime_serde")]
    pub apply_time: Duration,
}

impl Default for CompactionLimits {
    fn default() -> Self {
        Self { entries: 20_000, bytes: 32 << 20, apply_time: Duration::from_secs(3) }
    }
}

/// Totals of the entries that were applied after the last snapshot.
#[derive(Default)]
pub(super) struct Backlog {
    pub entries: u64,
    pub bytes: u64,
    apply_time: Duration,
    /// An entry has changed the state version. A snapshot spares later releases the earlier entries.
    pub has_upgrade: bool,
    /// The start of the current [`LOAD_WINDOW`], and `apply_time` at that start.
    window: Option<(Instant, Duration)>,
    /// The end of the last entry that took its window over [`MIN_BUSY_TIME`].
    busy_at: Option<Instant>,
}

/// What the last snapshot cost. The limits suit a small state, and this scales them to a large one.
#[derive(Clone, Copy, Default)]
pub(super) struct SnapshotCost {
    pub bytes: u64,
    pub duration: Duration,
}

impl Backlog {
    /// Records an entry that was applied from `start` to `end`.
    pub fn record_apply_time(&mut self, start: Instant, end: Instant) {
        self.window.take_if(|window| start >= window.0 + LOAD_WINDOW);
        let (_, earlier_time) = *self.window.get_or_insert((start, self.apply_time));
        self.apply_time += end - start;
        if self.apply_time - earlier_time >= MIN_BUSY_TIME {
            self.busy_at = Some(end);
        }
    }

    /// Returns whether a burst of work may still go on, and the log can wait for its end. The burst has ended
    /// once the shortest pause between two snapshots has passed since.
    fn awaits_end_of_burst(&self, cost: SnapshotCost, now: Instant) -> bool {
        self.busy_at.is_some_and(|time| now < time + cost.duration * MIN_PAUSE_FACTOR)
            && self.apply_time < (cost.duration * MAX_BUSY_REPLAY_FACTOR).min(MAX_SNAPSHOT_PAUSE)
            && self.bytes < cost.bytes
    }

    /// The last snapshot started at `started_at`.
    pub fn needs_snapshot(
        &self,
        limits: &CompactionLimits,
        cost: SnapshotCost,
        started_at: Instant,
        now: Instant,
    ) -> bool {
        if self.has_upgrade {
            return true;
        }
        let exceeds_limits = |factor: u32| {
            self.entries >= limits.entries.saturating_mul(factor.into())
                || self.bytes >= limits.bytes
                || self.apply_time >= limits.apply_time.saturating_mul(factor)
        };
        if cost.bytes < MIN_POSTPONED_BYTES {
            return exceeds_limits(1);
        }
        let is_log_short = self.bytes < cost.bytes / MIN_LOG_DIVISOR;
        let pause = (cost.duration * SNAPSHOT_PAUSE_FACTOR).min(MAX_SNAPSHOT_PAUSE);
        let is_replay_slow = self.apply_time >= cost.duration * MAX_REPLAY_FACTOR;
        let pause =
            if is_replay_slow { pause.min(cost.duration * MIN_PAUSE_FACTOR) } else { pause };
        now >= started_at + cost.duration + pause
            && !self.awaits_end_of_burst(cost, now)
            && exceeds_limits(if is_log_short { SHORT_LOG_FACTOR } else { 1 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_snapshot_is_postponed_by_its_duration_and_by_a_short_log() {
        let large = SnapshotCost { bytes: 256 << 20, duration: Duration::from_secs(5) };
        let stalled = SnapshotCost { duration: Duration::from_secs(3600), ..large };
        let test_cases = [
            // The cost, the age in seconds, the entries, the log in MiB, the apply time in seconds.
            (SnapshotCost::default(), 0, 20_000, 2, 0, true),
            (SnapshotCost::default(), 0, 19_999, 2, 2, false),
            (large, 49, 100_000, 100, 9, false),
            (large, 24, 100_000, 100, 20, false),
            (large, 25, 100_000, 100, 10, true),
            (large, 50, 0, 32, 0, true),
            (large, 5000, 59_999, 8, 8, false),
            (large, 5000, 60_000, 8, 0, true),
            (large, 5000, 0, 8, 9, true),
            (stalled, 3899, 0, 100, 0, false),
            (stalled, 3900, 0, 100, 0, true),
        ];
        for (index, (cost, age, entries, size, apply_time, expected)) in
            test_cases.into_iter().enumerate()
        {
            let backlog = Backlog {
                entries,
                bytes: size << 20,
                apply_time: Duration::from_secs(apply_time),
                ..Backlog::default()
            };
            let start = Instant::now();
            let actual = backlog.needs_snapshot(
                &Default::default(),
                cost,
                start,
                start + Duration::from_secs(age),
            );
            assert_eq!(actual, expected, "index={index}");
        }
    }

    /// Returns the second at which a snapshot is due. Entries take `load_ms` of each of the first
    /// `burst_seconds`, and add `bytes_per_second` to the log.
    fn find_due_second(load_ms: u64, burst_seconds: u64, bytes_per_second: u64) -> Option<u64> {
        let cost = SnapshotCost { bytes: 300 << 20, duration: Duration::from_secs(3) };
        let (start, mut backlog) = (Instant::now(), Backlog::default());
        (0..200).find(|&second| {
            let now = start + Duration::from_secs(second);
            let is_due = backlog.needs_snapshot(&Default::default(), cost, start, now);
            if second < burst_seconds {
                backlog.bytes += bytes_per_second;
                backlog.record_apply_time(now, now + Duration::from_millis(load_ms));
            }
            is_due
        })
    }

    #[test]
    fn a_snapshot_waits_for_the_end_of_a_burst_until_the_log_is_too_long() {
        assert_eq!(find_due_second(600, 40, 0), Some(52), "the burst ends");
        assert_eq!(find_due_second(600, 200, 0), Some(50), "the replay would take 30 s");
        assert_eq!(find_due_second(600, 200, 10 << 20), Some(30), "the log outgrows the state");
        assert_eq!(find_due_second(100, 200, 0), Some(90), "a light load postpones nothing");
    }
}
