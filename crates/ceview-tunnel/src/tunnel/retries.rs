//! How often, and on how many paths, a tunnel repeats a ping or an initiation (R31).
//!
//! P3 needs a retry every second only where traffic waits for the peer. Every other retry backs off,
//! and shares one budget with those of the node's other tunnels (`journal/retry-budget.md`).

use std::time::{Duration, Instant};

use super::session::PathScope;
use super::{MAX_RETRY_INTERVAL, Tunnel, TunnelContext};

/// From this round on, silence is more than a lost datagram or a short backlog.
pub(super) const PERSISTENT_FAILURE_ROUND: u32 = 3;

/// A straggler refuses the new key for hours, and asks for the upgrade when it has caught up.
pub(super) const MAX_IDLE_RETRY_INTERVAL: Duration = Duration::from_secs(120);

impl Tunnel {
    /// Charges `round` to the budget, and returns the widest scope that it may use. The caller skips
    /// a round that gets `None`, as if its datagrams were lost.
    pub(super) fn admit_round(
        &self,
        context: &mut TunnelContext<'_, '_>,
        round: u32,
    ) -> Option<PathScope> {
        let now = context.node.now;
        if round < PERSISTENT_FAILURE_ROUND || context.shared.retry_budget.take_token(now) {
            return Some(PathScope::AllRelays);
        }
        self.reachability.is_traffic_waiting(now).then_some(PathScope::Published)
    }

    /// Returns whether [`Self::admit_round`] would return a scope.
    pub(super) fn can_admit_round(&self, context: &TunnelContext<'_, '_>, round: u32) -> bool {
        round < PERSISTENT_FAILURE_ROUND
            || context.shared.retry_budget.has_token(context.node.now)
            || self.reachability.is_traffic_waiting(context.node.now)
    }

    pub(super) fn get_max_retry_interval(&self, now: Instant) -> Duration {
        if self.is_active(now) { MAX_RETRY_INTERVAL } else { MAX_IDLE_RETRY_INTERVAL }
    }
}
