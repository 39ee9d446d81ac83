//! The replicated clock, which can run slow but never fast (R5).

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The leader's clocks when it proposed an entry. The replicated clock derives from them (R5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Random for each process. Only readings with the same `clock_id` are compared.
    pub clock_id: u64,
    pub monotonic_ms: u64,
    /// Used for display and for the expiry of tokens and access grants, never by a gate.
    pub unix_ms: u64,
}

/// How often the work that is proportional to the node count runs.
pub(crate) const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The most that one entry advances the clock. Time without a quorum is time in which no node
/// could report, so it must not count against any node.
const MAX_STEP_MS: u64 = 1000;

/// Milliseconds on the replicated clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterTime(pub u64);

impl ClusterTime {
    /// Returns zero if `earlier` is later.
    pub(crate) fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Sub<Duration> for ClusterTime {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for ClusterTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    now: ClusterTime,
    last_stamp: Stamp,
}

impl Clock {
    pub fn advance(&mut self, stamp: Stamp) {
        if stamp.clock_id == self.last_stamp.clock_id {
            // Concurrent proposals can enter the log out of stamp order.
            let Some(elapsed_ms) = stamp.monotonic_ms.checked_sub(self.last_stamp.monotonic_ms)
            else {
                return;
            };
            self.now.0 += elapsed_ms.min(MAX_STEP_MS);
        }
        self.last_stamp = stamp;
    }

    pub fn now(&self) -> ClusterTime {
        self.now
    }

    pub fn unix_ms(&self) -> u64 {
        self.last_stamp.unix_ms
    }

    pub fn read_both(&self) -> ceview_model::ClusterClocks {
        ceview_model::ClusterClocks { replicated_ms: self.now.0, unix_ms: self.unix_ms() }
    }

    pub fn to_unix_ms(self, time: ClusterTime) -> u64 {
        self.unix_ms().saturating_add(time.0).saturating_sub(self.now.0)
    }
}

/// Batches the nodes that are ready for a step into waves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WaveTimer {
    last_wave_at: ClusterTime,
    has_fired: bool,
}

impl WaveTimer {
    /// Bounds the rate of generations while stragglers return one by one.
    const MIN_INTERVAL: Duration = Duration::from_millis(100);

    pub fn new(now: ClusterTime) -> Self {
        Self { last_wave_at: now, has_fired: false }
    }

    /// A wave leaves as soon as no live node is expected to join it, and otherwise after half of
    /// `step_timeout`. One large wave costs each tunnel and each hub less than several small ones.
    pub fn is_due(self, now: ClusterTime, step_timeout: Duration, expects_more: bool) -> bool {
        let interval = match (expects_more, self.has_fired) {
            (true, _) => step_timeout / 2,
            (false, true) => Self::MIN_INTERVAL,
            (false, false) => Duration::ZERO,
        };
        now >= self.last_wave_at + interval
    }

    pub fn record_wave(&mut self, now: ClusterTime) {
        *self = Self { last_wave_at: now, has_fired: true };
    }
}
