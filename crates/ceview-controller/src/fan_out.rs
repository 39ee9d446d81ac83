//! Runs the replica's [`FanOut`] in real time.

use std::time::Instant;

use ceview_session::FanOut;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::performance::PerformanceRecorder;

/// If set, sessions from loopback addresses are paced too. It is off by default, because loopback has
/// no queue to overflow and pacing only delays. The lab sets it when it emulates an interface
/// (`journal/control-only-nodes.md`).
const PACE_LOOPBACK_VARIABLE: &str = "CEVIEW_PACE_LOOPBACK";

pub(crate) struct SharedFanOut {
    fan_out: Mutex<FanOut>,
    /// Signals that mailboxes have started to wait.
    backlog: Notify,
}

impl Default for SharedFanOut {
    fn default() -> Self {
        let mut fan_out = FanOut::new(Instant::now());
        fan_out.set_paces_loopback(std::env::var_os(PACE_LOOPBACK_VARIABLE).is_some());
        Self { fan_out: fan_out.into(), backlog: Notify::new() }
    }
}

impl SharedFanOut {
    /// Runs `edit`. The mailboxes that it queues are released by [`Self::run_timer`].
    pub fn edit(&self, edit: impl FnOnce(&mut FanOut)) {
        let mut fan_out = self.fan_out.lock();
        let had_backlog = fan_out.has_backlog();
        edit(&mut fan_out);
        if fan_out.has_backlog() && !had_backlog {
            self.backlog.notify_one();
        }
    }

    /// Never returns.
    pub async fn run_timer(&self, performance: &PerformanceRecorder) {
        loop {
            self.backlog.notified().await;
            while self.release_mailboxes(performance) {
                tokio::time::sleep(FanOut::INTERVAL).await;
            }
        }
    }

    /// Returns whether others still wait.
    fn release_mailboxes(&self, performance: &PerformanceRecorder) -> bool {
        let mut fan_out = self.fan_out.lock();
        fan_out.release_mailboxes(Instant::now());
        if !fan_out.has_rule_backlog() {
            performance.record_release();
        }
        fan_out.has_backlog()
    }
}
