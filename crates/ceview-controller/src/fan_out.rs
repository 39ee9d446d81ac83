//! Runs the replica's [`FanOut`] in real time.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use ceview_session::{FanOut, QueueTimer};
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
    /// The generations that are applied and whose notices are not in the mailboxes yet.
    undelivered_count: AtomicUsize,
    delivered_count: AtomicU64,
    delivery_timer: Mutex<QueueTimer>,
}

impl Default for SharedFanOut {
    fn default() -> Self {
        let mut fan_out = FanOut::new(Instant::now());
        fan_out.set_paces_loopback(std::env::var_os(PACE_LOOPBACK_VARIABLE).is_some());
        Self {
            fan_out: fan_out.into(),
            backlog: Notify::new(),
            undelivered_count: 0.into(),
            delivered_count: 0.into(),
            delivery_timer: Mutex::default(),
        }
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

    pub fn start_publication(&self) {
        self.undelivered_count.fetch_add(1, Ordering::SeqCst);
    }

    pub fn finish_publication(&self) {
        self.undelivered_count.fetch_sub(1, Ordering::SeqCst);
        self.delivered_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Returns a time for which a generation has waited for the mailboxes, or a mailbox for its turn.
    pub fn measure_delay(&self, now: Instant) -> Duration {
        let delivered_count = self.delivered_count.load(Ordering::SeqCst);
        let length = self.undelivered_count.load(Ordering::SeqCst);
        let delay = self.delivery_timer.lock().measure_delay(delivered_count, length, now);
        delay.max(self.fan_out.lock().measure_delay(now))
    }

    /// Records the release of the applied rule changes, unless a session still waits for one.
    pub fn record_release(&self, performance: &PerformanceRecorder) {
        let fan_out = self.fan_out.lock();
        if !fan_out.has_rule_backlog() && self.undelivered_count.load(Ordering::SeqCst) == 0 {
            performance.record_release();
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
        let has_backlog = fan_out.has_backlog();
        drop(fan_out);
        self.record_release(performance);
        has_backlog
    }
}
