//! Bounds the rate at which a whole fleet dials controllers that turn it away (R31).
//!
//! A refused dial costs a controller about seven packets. If every node repeated it within 2 s, a
//! large fleet would fill the controllers' interfaces, and they could never elect a leader again
//! (`journal/start-without-a-storm.md`). A node spends its delay in the queue of its proxy or of a
//! controller, and so is admitted as soon as that is possible (`journal/admission-under-faults.md`).

use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_model::control::MAX_DIAL_DELAY;

/// A node's longest delay grows by a second with this many lower IDs for each controller.
const NODES_PER_SECOND: f64 = 128.0;
/// The ordinary backoff covers delays up to this.
const MIN_DELAY: Duration = Duration::from_secs(2);
/// The ordinary backoff outlasts an election or a short outage of the link with this many failures.
const FREE_FAILURE_COUNT: u32 = 2;
/// After this many failures in a row, one dial bypasses the queue. A queued dial cannot detect a path
/// that drops full segments, and unauthenticated clients can keep the queue full.
const MAX_QUEUE_FAILURE_COUNT: u32 = 2;

/// What decides a node's delay.
pub(super) enum Dialer {
    /// Knows nothing about the fleet, and nothing waits for it.
    Unenrolled,
    /// IDs are consecutive, so the ID is a lower bound of the fleet's size that needs no message.
    Enrolled { node_id: NodeId, controller_count: usize, has_proxy: bool },
}

#[derive(Default)]
pub(super) struct DialThrottle {
    /// The recent direct dials that controllers have accepted and not served.
    refusal_count: u32,
    /// The times of the first and the last of those.
    refused_at: Option<(Instant, Instant)>,
    /// The direct dials since the last session that had no answer.
    silence_count: u32,
    /// The consecutive refusals of dials that could wait in a controller's queue.
    queue_failure_count: u32,
    ends_at: Option<Instant>,
}

impl DialThrottle {
    /// Returns the end of the delay that a refusal would start now. `jitter` is from 0 to 1.
    pub fn predict_end(&self, dialer: Dialer, jitter: f64, now: Instant) -> Option<Instant> {
        let max_delay = match dialer {
            Dialer::Unenrolled => (now - self.get_first_refusal_time(now)).min(MAX_DIAL_DELAY),
            Dialer::Enrolled { node_id, controller_count, has_proxy } => {
                let free_count = if has_proxy { 0 } else { FREE_FAILURE_COUNT };
                let count = self.refusal_count.saturating_add(1).saturating_sub(free_count);
                compute_max_delay(node_id, controller_count, count)
            }
        };
        compute_end(max_delay, jitter, now)
    }

    /// `ends_at` is from [`Self::predict_end`]. A node that has bypassed the queue returns to it at once.
    pub fn record_refusal(&mut self, ends_at: Option<Instant>, now: Instant) {
        self.refusal_count = self.refusal_count.saturating_add(1);
        self.refused_at = Some((self.get_first_refusal_time(now), now));
        self.ends_at = ends_at.filter(|_| self.can_queue());
        self.queue_failure_count = 0;
    }

    /// Records the refusal or the timeout of a dial that could wait until `queue_deadline`.
    pub fn record_queue_failure(&mut self, queue_deadline: Instant, now: Instant) {
        let failure_count = self.queue_failure_count + 1;
        self.record_refusal(Some(queue_deadline), now);
        self.queue_failure_count = failure_count;
    }

    /// Returns whether the next direct dial may wait in a controller's queue.
    pub fn can_queue(&self) -> bool {
        self.has_refusals() && self.queue_failure_count < MAX_QUEUE_FAILURE_COUNT
    }

    fn get_first_refusal_time(&self, now: Instant) -> Instant {
        self.refused_at.map_or(now, |(first, _)| first)
    }

    /// Records a dial without an answer. When an outage of many nodes' links ends, those with a proxy
    /// then return through it, where they can wait for their turn.
    pub fn record_silence(&mut self, dialer: Dialer, jitter: f64, now: Instant) {
        if let Dialer::Enrolled { node_id, controller_count, has_proxy: true } = dialer {
            self.silence_count = self.silence_count.saturating_add(1);
            let count = self.silence_count.saturating_sub(FREE_FAILURE_COUNT) + self.refusal_count;
            self.ends_at =
                compute_end(compute_max_delay(node_id, controller_count, count), jitter, now);
        }
    }

    /// Records that a controller serves the node. A refusal outlasts a session through a proxy, because
    /// the same overload stalls that session again and again.
    pub fn record_service(&mut self, is_proxied: bool, now: Instant) {
        let is_recent = self.refused_at.is_some_and(|(_, last)| now < last + 2 * MAX_DIAL_DELAY);
        self.silence_count = 0;
        if !(is_proxied && is_recent) {
            *self = Self::default();
        }
    }

    /// Records that a proxy is down, although the node's link works.
    pub fn record_proxy_outage(&mut self) {
        self.ends_at = self.ends_at.filter(|_| self.has_refusals());
    }

    pub fn has_refusals(&self) -> bool {
        self.refusal_count > 0
    }

    /// Returns the time before which the node dials only proxies.
    pub fn get_end(&self) -> Option<Instant> {
        self.ends_at
    }

    /// Permits the next direct dial. If that is refused too, the delay keeps growing.
    pub fn permit_dial(&mut self) {
        self.ends_at = None;
    }
}

impl Dialer {
    /// Returns whether the node is in a fleet so large that its dials can be throttled.
    pub fn is_in_large_fleet(&self) -> bool {
        matches!(*self, Self::Enrolled { node_id, controller_count, .. }
            if compute_max_delay(node_id, controller_count, 1) > MIN_DELAY)
    }
}

fn compute_end(max_delay: Duration, jitter: f64, now: Instant) -> Option<Instant> {
    (max_delay > MIN_DELAY).then(|| now + max_delay.mul_f64(0.5 + jitter / 2.0))
}

fn compute_max_delay(node_id: NodeId, controller_count: usize, failure_count: u32) -> Duration {
    let rank = f64::from(node_id.0) / controller_count.max(1) as f64;
    let limit = Duration::from_secs_f64(rank / NODES_PER_SECOND).min(MAX_DIAL_DELAY);
    match failure_count {
        0 => Duration::ZERO,
        1 => limit / 4,
        2 => limit / 2,
        _ => limit,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay in seconds after each of five refusals, which are 3 s apart.
    fn list_delays(build_dialer: impl Fn() -> Dialer) -> [u64; 5] {
        let (mut throttle, start) = (DialThrottle::default(), Instant::now());
        [0, 3, 6, 9, 12].map(|second| {
            let now = start + Duration::from_secs(second);
            throttle.record_refusal(throttle.predict_end(build_dialer(), 1.0, now), now);
            throttle.get_end().map_or(0, |time| (time - now).as_secs())
        })
    }

    #[test]
    fn the_delay_grows_with_the_fleet_and_a_small_fleet_has_none() {
        let test_cases = [
            (1_200, 5, true, [0, 0, 0, 0, 0]),
            (10_000, 5, false, [0, 0, 3, 7, 15]),
            (500_000, 16, false, [0, 0, 8, 16, 32]),
            (500_000, 16, true, [8, 16, 32, 32, 32]),
        ];
        for (id, controller_count, has_proxy, expected) in test_cases {
            let dialer = || Dialer::Enrolled { node_id: NodeId(id), controller_count, has_proxy };
            assert_eq!(list_delays(dialer), expected, "id={id} has_proxy={has_proxy}");
        }
        assert_eq!(list_delays(|| Dialer::Unenrolled), [0, 3, 6, 9, 12]);
    }

    #[test]
    fn a_refusal_outlasts_a_session_through_a_proxy_and_no_direct_one() {
        let dialer =
            || Dialer::Enrolled { node_id: NodeId(500_000), controller_count: 16, has_proxy: true };
        for (is_proxied, second, is_kept) in [(true, 1, true), (false, 1, false), (true, 64, false)]
        {
            let (mut throttle, start) = (DialThrottle::default(), Instant::now());
            throttle.record_refusal(throttle.predict_end(dialer(), 1.0, start), start);
            throttle.record_proxy_outage();
            throttle.record_service(is_proxied, start + Duration::from_secs(second));
            assert_eq!(throttle.get_end().is_some(), is_kept, "is_proxied={is_proxied}");
        }
    }

    #[test]
    fn silence_throttles_only_a_node_with_a_running_proxy_and_only_from_the_third_dial() {
        for (has_proxy, expected) in [(true, [false, false, true]), (false, [false; 3])] {
            let (mut throttle, now) = (DialThrottle::default(), Instant::now());
            let results = [(); 3].map(|()| {
                let dialer =
                    Dialer::Enrolled { node_id: NodeId(500_000), controller_count: 16, has_proxy };
                throttle.record_silence(dialer, 1.0, now);
                throttle.get_end().is_some()
            });
            assert_eq!(results, expected);
            throttle.record_proxy_outage();
            assert_eq!(throttle.get_end(), None);
        }
    }
}
