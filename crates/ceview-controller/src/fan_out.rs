//! Runs the replica's [`FanOut`] in real time.

use std::time::Instant;

use ceview_session::FanOut;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) struct SharedFanOut {
    fan_out: Mutex<FanOut>,
    /// Signals that mailboxes have started to wait.
    backlog: Notify,
}

impl Default for SharedFanOut {
    fn default() -> Self {
        Self { fan_out: FanOut::new(Instant::now()).into(), backlog: Notify::new() }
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
    pub async fn run_timer(&self) {
        loop {
            self.backlog.notified().await;
            while self.release_mailboxes() {
                tokio::time::sleep(FanOut::INTERVAL).await;
            }
        }
    }

    /// Returns whether others still wait.
    pub fn release_mailboxes(&self) -> bool {
        let mut fan_out = self.fan_out.lock();
        fan_out.release_mailboxes(Instant::now());
        fan_out.has_backlog()
    }
}
