//! Limits the retries of all tunnels of a node together (R31, `journal/retry-budget.md`).

use std::time::{Duration, Instant};

/// The budget has one round for each interval, and saves unused ones for `BUDGET_BURST_TIME`.
const BUDGET_ROUND_INTERVAL: Duration = Duration::from_millis(25);
const BUDGET_BURST_TIME: Duration = Duration::from_secs(2);

/// A token bucket for the rounds from `PERSISTENT_FAILURE_ROUND` on, of all tunnels of a node.
pub(crate) struct RetryBudget {
    refilled_at: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { refilled_at: now }
    }

    pub fn has_token(&self, now: Instant) -> bool {
        self.refilled_at < now + BUDGET_BURST_TIME
    }

    pub fn take_token(&mut self, now: Instant) -> bool {
        let has_token = self.has_token(now);
        if has_token {
            self.refilled_at = self.refilled_at.max(now) + BUDGET_ROUND_INTERVAL;
        }
        has_token
    }
}
