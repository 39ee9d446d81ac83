//! Decides when a replica checks on the nodes of a proxy, and when it closes the uplink (R30).

use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_proxy::{RemoteStatus, compute_extra_timeout};

use crate::{ProxyDirectory, ProxyRoute, Redirects};

/// A ping that is this late makes the replica send check requests to the proxy's nodes.
const PING_TOLERANCE: Duration = Duration::from_millis(200);
const MIN_CHECK_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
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
    /// The earliest time of the next check requests.
    check_requests_at: Instant,
    ping_tolerance: Duration,
}

impl ProxyWatch {
    pub fn new(route: ProxyRoute) -> Self {
        let now = route.opened_at;
        Self {
            route,
            checks_at: now + MAX_CHECK_INTERVAL,
            check_requests_at: now,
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
        let is_silent = has_sessions && now >= due_at.max(self.check_requests_at);
        if is_silent {
            self.check_requests_at = now + MIN_CHECK_REQUEST_INTERVAL;
        }
        Ok(is_silent.then_some(node_id))
    }
}
