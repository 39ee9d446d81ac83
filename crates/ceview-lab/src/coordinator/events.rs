//! The events of a timeline, which triggers wait for.

use tokio::sync::watch;
use tokio::time::Instant;

use crate::scenario::Trigger;

#[derive(Default)]
pub struct Events {
    /// Append-only.
    log: watch::Sender<Vec<(String, Instant)>>,
}

impl Events {
    pub fn emit(&self, event: String) {
        self.log.send_modify(|log| log.push((event, Instant::now())));
    }

    /// Waits until the delay after the event's first occurrence has passed.
    pub async fn wait_for(&self, trigger: &Trigger) {
        let (_, time) = self.wait_for_next(0, |event| event == trigger.event).await;
        sleep_until(time + trigger.delay).await;
    }

    /// Returns the position and time of the first event from `position` on that `is_match`es.
    pub async fn wait_for_next(
        &self,
        mut position: usize,
        is_match: impl Fn(&str) -> bool,
    ) -> (usize, Instant) {
        let mut log = self.log.subscribe();
        loop {
            for (event, time) in &log.borrow_and_update()[position..] {
                if is_match(event) {
                    return (position, *time);
                }
                position += 1;
            }
            // The sender lives as long as `self`.
            let _ = log.changed().await;
        }
    }
}

/// Returns at once for a past `time`, which the timer would round up to its next millisecond.
pub async fn sleep_until(time: Instant) {
    if time > Instant::now() {
        tokio::time::sleep_until(time).await;
    }
}
