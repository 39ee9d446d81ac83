//! Ends each access grant by the node's own clock (R39, `journal/access-grants.md`).
//!
//! A lease carries the controllers' clocks at its grant, and the node counts from its request. No delay
//! of a message can therefore lengthen an access grant.

use ceview_model::{AccessGrant, ClusterClocks};
use serde::{Deserialize, Serialize};

use super::ControlClient;
use crate::Millis;

/// The node's clock may run this much slower than a controller's: 1 part in 100.
const DRIFT_DIVISOR: u64 = 100;
/// The time that a lease request and the delivery of a grant may take together.
const MAX_DELIVERY_MS: u64 = 1000;

/// When the node's lease clock read `boot_ms`, the controllers' clocks had not passed `clocks`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ClockAnchor {
    clocks: ClusterClocks,
    /// Negative if another machine requested the lease before this one booted.
    boot_ms: i64,
}

impl ClockAnchor {
    pub fn new(clocks: ClusterClocks, asked_at: Millis) -> Self {
        Self { clocks, boot_ms: asked_at.cast_signed() }
    }

    /// Returns this anchor for a lease clock that reads `new_ms` when the present one reads `old_ms`.
    pub fn rebase(self, old_ms: Millis, new_ms: Millis) -> Self {
        Self { boot_ms: self.boot_ms - old_ms.cast_signed() + new_ms.cast_signed(), ..self }
    }

    /// Returns the time on the replicated clock from this anchor to the start of `grant`, or zero.
    fn get_lead_ms(self, grant: &AccessGrant) -> u64 {
        grant.started_at.replicated_ms.saturating_sub(self.clocks.replicated_ms)
    }

    /// The drift before the start is subtracted, so the controllers allow only for that of the duration.
    fn compute_end(self, grant: &AccessGrant) -> Millis {
        let drift_ms = self.get_lead_ms(grant) / DRIFT_DIVISOR;
        let remaining_ms = grant.get_remaining_ms(self.clocks).saturating_sub(drift_ms);
        remaining_ms.saturating_add_signed(self.boot_ms)
    }

    /// An anchor from before `grant` ends it early. If only by the drift, the nodes spread their renewals.
    /// Any time without a majority since the anchor adds to that without a bound, and allows no delay.
    fn compute_max_renewal_delay(self, grant: &AccessGrant, now: Millis) -> u64 {
        let remaining_ms = self.compute_end(grant).saturating_sub(now);
        let tolerance_ms = self.get_lead_ms(grant) / DRIFT_DIVISOR + MAX_DELIVERY_MS;
        let is_accurate =
            u128::from(remaining_ms) + u128::from(tolerance_ms) >= grant.duration.as_millis();
        if is_accurate { remaining_ms / 4 } else { 0 }
    }
}

/// What a node knows about the controllers' clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ClockKnowledge {
    /// The node forwards nothing. Its grants stay active, so that a restart resets none of their flows.
    NoLease,
    /// The lease has outlasted a reboot, which only the wall clock measures. No grant is active.
    Unknown,
    Anchored(ClockAnchor),
}

/// The inputs from which the active grants were last selected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct AccessTimer {
    knowledge: ClockKnowledge,
    next_end: Option<Millis>,
}

impl ControlClient {
    /// Activates exactly the access grants that have not ended at `now`. Returns whether the view allows
    /// other flows than before. Call it after each message, and before each packet or batch.
    pub fn update_access(&mut self, now: Millis) -> bool {
        let Some(state) = self.state.as_mut().filter(|it| !it.view.access.as_slice().is_empty())
        else {
            return false;
        };
        let knowledge = self.lease.get_clock_knowledge();
        if self.access_timer.is_some_and(|timer| {
            timer.knowledge == knowledge && timer.next_end.is_none_or(|end| now < end)
        }) {
            return false;
        }
        let mut ends = Vec::new();
        let is_changed = state.view.access.activate(|grant| {
            let ClockKnowledge::Anchored(anchor) = knowledge else {
                return knowledge == ClockKnowledge::NoLease;
            };
            let end = anchor.compute_end(grant);
            if anchor.get_lead_ms(grant) > 0 {
                let max_delay_ms = anchor.compute_max_renewal_delay(grant, now);
                self.lease.renew_by(now + self.config.seed % (max_delay_ms + 1));
            }
            ends.extend((now < end).then_some(end));
            now < end
        });
        if knowledge == ClockKnowledge::Unknown {
            self.lease.renew_by(now);
        }
        self.access_timer = Some(AccessTimer { knowledge, next_end: ends.into_iter().min() });
        is_changed
    }

    /// Returns when the next active grant ends, if that is after `now`.
    pub(super) fn poll_access_timeout(&self, now: Millis) -> Option<Millis> {
        self.access_timer?.next_end.filter(|&end| end > now)
    }
}
