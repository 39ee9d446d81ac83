//! Keeps a large fleet from overloading the relays when many nodes start or return at once
//! (`journal/start-without-a-storm.md`).

use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView};

use super::RelayClient;
use crate::time::Deadline;

/// IDs are consecutive, so a node with this one or a higher one is in a fleet that can overload a relay.
const MIN_LARGE_FLEET_ID: NodeId = NodeId(4096);
const IDLE_DELAY: Duration = Duration::from_secs(8);
/// Queries keep their short timeouts for this long after traffic has depended on one.
const NEED_TIME: Duration = Duration::from_secs(15);
/// Fewer packets without a pause are an exchange that has ended, and no stream that has stalled.
const MIN_STREAM_PACKET_COUNT: u64 = 8;
/// Every route to the home and the standby relay has had its chance by then.
const ISOLATION_DELAY: Duration = Duration::from_secs(6);
/// An isolated node dials its relays for `DIAL_TIME` in each `DIAL_PERIOD`.
const DIAL_PERIOD: Duration = Duration::from_secs(30);
const DIAL_TIME: Duration = Duration::from_secs(3);

/// A node that hears from no relay and no controller has probably lost its link, together with many
/// others. It queries only its own relays, so that the end of the outage releases few packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Isolation {
    /// It uses only UDP, which worked before.
    Waiting,
    Dialing,
}

pub(super) fn is_in_large_fleet(view: &NodeView) -> bool {
    view.local.id >= MIN_LARGE_FLEET_ID
}

/// Returns whether the end of `packet_count` inbound packets is a reason to test UDP.
pub(super) fn is_stream(view: &NodeView, packet_count: u64) -> bool {
    !is_in_large_fleet(view) || packet_count >= MIN_STREAM_PACKET_COUNT
}

impl RelayClient {
    /// Returns how much longer the node waits for a relay's answer, because no traffic depends on it. A
    /// retry or a TLS dial would add to an overload.
    pub(super) fn compute_idle_delay(&self, view: &NodeView, now: Instant) -> Duration {
        let is_needed = self.needed_at.is_some_and(|at| now < at + NEED_TIME);
        let is_routine = self.translation.count_answers() > 0 && !self.is_behind_nat();
        let is_idle =
            is_in_large_fleet(view) && !is_needed && (is_routine || view.peers.is_empty());
        if is_idle { IDLE_DELAY } else { Duration::ZERO }
    }

    /// Records that traffic depends on a relay's answer, and repeats the queries that had a long timeout.
    pub(super) fn record_need(&mut self, now: Instant) {
        self.needed_at = Some(now);
        if !std::mem::take(&mut self.idle_delay).is_zero() {
            self.restart_queries();
            self.needs_poll = true;
        }
    }

    fn restart_queries(&mut self) {
        self.links.iter_mut().for_each(|link| link.selector.restart_query());
    }

    pub(super) fn poll_isolation(
        &mut self,
        view: &NodeView,
        deadline: &mut Deadline,
    ) -> Option<Isolation> {
        let isolation = self.find_isolation(view, deadline);
        // The rounds that failed in the outage say nothing about UDP now.
        if std::mem::replace(&mut self.is_isolated, isolation.is_some()) && !self.is_isolated {
            self.restart_queries();
        }
        isolation
    }

    fn find_isolation(&self, view: &NodeView, deadline: &mut Deadline) -> Option<Isolation> {
        let home = self.find_home_link().filter(|_| is_in_large_fleet(view))?;
        let queried_at = home.selector.get_query_time()?;
        // A link that has ended its query before the home's began has not been tested since.
        let answers = self.links.iter().filter(|link| !link.selector.is_querying());
        let heard_at =
            answers.map(|link| link.selector.answered_at).max().max(self.controller_message_at);
        let starts_at = queried_at + ISOLATION_DELAY;
        if heard_at > Some(queried_at) || !deadline.has_passed(starts_at) {
            return None;
        }
        let offset = Duration::from_millis(u64::from(view.local.id.0) * 997);
        let phase_ms = (deadline.now - starts_at + offset).as_millis() % DIAL_PERIOD.as_millis();
        let phase = Duration::from_millis(phase_ms as u64);
        let (isolation, end) = match phase < DIAL_TIME {
            true => (Isolation::Dialing, DIAL_TIME),
            false => (Isolation::Waiting, DIAL_PERIOD),
        };
        deadline.record(Some(deadline.now + (end - phase)));
        Some(isolation)
    }
}
