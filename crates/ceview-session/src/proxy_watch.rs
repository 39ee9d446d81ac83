//! Decides when a replica checks on the nodes of a proxy, and when it closes the uplink (R30).

use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_proxy::{RemoteStatus, compute_extra_timeout};

use crate::{ProxyDirectory, ProxyRoute, Redirects};

/// A ping that is this late makes the replica send check requests to the proxy's nodes.
const PING_TOLERANCE: Duration = Duration::from_millis(200);
const MIN_CHECK_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// Check requests can be lost, so they are sent this often in that interval while the silence lasts.
const MAX_ROUND_COUNT: u32 = 3;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Why the caller has to close an uplink.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UplinkEnd {
    #[error("the node is no longer a proxy")]
    NotProxy,
    #[error("the proxy has been silent for {SILENCE_TIMEOUT:?}")]
    Silence,
}

/// The caller calls [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub struct ProxyWatch {
    route: ProxyRoute,
    checks_at: Instant,
    /// When the last series of check requests started, and its rounds so far.
    rounds: Option<(Instant, u32)>,
    ping_tolerance: Duration,
}

impl ProxyWatch {
    pub fn new(route: ProxyRoute) -> Self {
        let now = route.opened_at;
        Self {
            route,
            checks_at: now + MAX_CHECK_INTERVAL,
            rounds: None,
            ping_tolerance: PING_TOLERANCE,
        }
    }

    /// Takes what the replica asks of its proxies.
    pub fn set_min_ping_interval(&mut self, interval: Duration) {
        self.ping_tolerance = PING_TOLERANCE + compute_extra_timeout(interval);
    }

    pub fn poll_timeout(&self) -> Instant {
        self.checks_at
    }

    /// Returns the proxy's ID for [`crate::CheckRequester::record_silent_proxy`] after a short
    /// silence. Each of its nodes then checks for itself.
    pub fn handle_timeout(
        &mut self,
        remote: RemoteStatus,
        has_sessions: bool,
        proxies: &ProxyDirectory,
        now: Instant,
    ) -> Result<Option<NodeId>, UplinkEnd> {
        let ProxyRoute { node_id, opened_at } = self.route;
        // The directory can be older than the state in which the proxy was found.
        if now >= opened_at + 2 * Redirects::INTERVAL && !proxies.is_proxy(node_id) {
            return Err(UplinkEnd::NotProxy);
        }
        if now >= remote.last_received_at + SILENCE_TIMEOUT {
            return Err(UplinkEnd::Silence);
        }
        let due_at = remote.last_received_at
            + remote.ping_interval.unwrap_or(SILENCE_TIMEOUT)
            + self.ping_tolerance;
        let latest = now + MAX_CHECK_INTERVAL;
        self.checks_at = if due_at > now { due_at.min(latest) } else { latest };
        self.rounds.take_if(|(started_at, _)| now >= *started_at + MIN_CHECK_REQUEST_INTERVAL);
        let is_round_due = self.rounds.is_none_or(|(started_at, count)| {
            count < MAX_ROUND_COUNT && remote.last_received_at < started_at
        });
        let is_silent = has_sessions && now >= due_at && is_round_due;
        if is_silent {
            self.rounds.get_or_insert((now, 0)).1 += 1;
        }
        Ok(is_silent.then_some(node_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times, in ms, of the check requests in 4 s after the pings at 0 and at `ping_ms`.
    fn list_round_times(ping_ms: u64) -> Vec<u64> {
        let start = Instant::now();
        let mut watch = ProxyWatch::new(ProxyRoute { node_id: NodeId(1), opened_at: start });
        let mut times = Vec::new();
        loop {
            let now = watch.poll_timeout();
            let time_ms = (now - start).as_millis() as u64;
            if time_ms >= 4000 {
                return times;
            }
            let pinged_at =
                start + Duration::from_millis(if time_ms < ping_ms { 0 } else { ping_ms });
            let ping_interval = Some(Duration::from_millis(150));
            let remote = RemoteStatus { ping_interval, ..RemoteStatus::new(pinged_at) };
            // An older route would have to be in the directory.
            watch.route.opened_at = now;
            let silent_id = watch.handle_timeout(remote, true, &ProxyDirectory::default(), now);
            times.extend(silent_id.unwrap().map(|_| time_ms));
        }
    }

    #[test]
    fn check_requests_are_repeated_twice_unless_the_proxy_pings_again() {
        assert_eq!(list_round_times(0), [500, 1000, 1500]);
        assert_eq!(list_round_times(700), [500]);
    }
}
