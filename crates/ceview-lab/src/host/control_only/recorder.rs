//! What control-only nodes keep in place of a history: a status each, and counts by millisecond.

use std::collections::HashMap;
use std::net::SocketAddr;

use ceview_checker::{ControlOnlyEffect, ControlOnlySummary, Event, HistoryWriter, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct NodeStatus {
    /// The node has had a view and a lease.
    pub is_enrolled: bool,
    pub has_requested_peerings: bool,
    /// That of the established session.
    pub controller: Option<SocketAddr>,
    /// The epoch and the generation that the node has applied.
    head: Option<(u64, u64)>,
    /// When the node requests its peerings, until it has.
    pub peerings_due_at: Option<Instant>,
    /// The peerings that are neither granted nor refused.
    pub open_peering_count: u64,
    /// The active faults. A node with any has no session.
    pub fault_count: u32,
    /// The node has had no session since its last fault, so no change waits for it.
    pub is_returning: bool,
    /// From this time the node counts as live even without a session, as a full agent does.
    recovery_deadline: Option<Timestamp>,
    /// The start of its first session after its last fault, or `recovery_deadline` if that is earlier.
    pub returned_at: Option<Timestamp>,
    /// Sent and received.
    pub message_count: u64,
    /// The heartbeats whose answer was so late that a full agent would have dialed again.
    pub late_answer_count: u32,
    /// The established sessions that ended without a fault of the node.
    pub lost_session_count: u32,
    disorder_count: u32,
    early_ack_count: u32,
}

impl NodeStatus {
    pub fn record_fault(&mut self) {
        self.fault_count += 1;
        self.is_returning = true;
    }

    pub fn record_fault_end(&mut self, recovery_deadline: Timestamp) {
        self.fault_count -= 1;
        self.recovery_deadline = Some(recovery_deadline);
    }

    /// Call when a controller has welcomed the node, before its backlog is applied.
    pub fn record_welcome(&mut self, now: Timestamp) {
        if self.fault_count == 0 && std::mem::take(&mut self.is_returning) {
            self.returned_at = self.recovery_deadline.map(|deadline| deadline.min(now));
        }
    }

    /// Returns what the node lacks, unless it is under a fault.
    pub fn describe_wait(&self) -> Option<&'static str> {
        let causes = [
            (self.controller.is_none(), "has no controller"),
            (!self.is_enrolled, "has a controller, and no lease"),
            (self.has_requested_peerings && self.open_peering_count > 0, "lacks a peering"),
        ];
        causes.into_iter().find(|it| it.0 && self.fault_count == 0).map(|it| it.1)
    }

    /// Checks, apart from the client's own validation, that an update continues the previous one.
    pub fn record_update(&mut self, from: (u64, u64), to: (u64, u64)) {
        self.disorder_count += u32::from(self.head != Some(from) || to < from);
        self.head = Some(to);
    }

    pub fn record_snapshot(&mut self, head: (u64, u64), is_resync: bool) {
        let is_allowed = self.head.is_none_or(|previous| is_resync && previous <= head);
        self.disorder_count += u32::from(!is_allowed);
        self.head = Some(head);
    }

    pub fn record_ack(&mut self, acknowledged: (u64, u64)) {
        self.early_ack_count += u32::from(Some(acknowledged) > self.head);
    }

    pub fn summarize(&self) -> ControlOnlySummary {
        let is_undisturbed = !self.is_returning && self.returned_at.is_none();
        ControlOnlySummary {
            node_count: 1,
            undisturbed_count: is_undisturbed.into(),
            disconnected_count: (self.fault_count == 0 && self.controller.is_none()).into(),
            disorder_count: self.disorder_count.into(),
            early_ack_count: self.early_ack_count.into(),
            min_generation: self.head.filter(|_| is_undisturbed).map(|(_, generation)| generation),
        }
    }
}

/// An effect, the millisecond of the nodes' last return, and that of the effect.
type BatchKey = (ControlOnlyEffect, Option<i64>, i64);

/// Has the latest time and the number of nodes of each batch.
#[derive(Default)]
pub struct EffectRecorder(Mutex<HashMap<BatchKey, (Timestamp, u64)>>);

impl EffectRecorder {
    pub fn record_effect(&self, effect: ControlOnlyEffect, returned_at: Option<Timestamp>) {
        let now = Timestamp::now();
        let key = (effect, returned_at.map(|time| time.0 / 1000), now.0 / 1000);
        let mut batches = self.0.lock();
        let (time, node_count) = batches.entry(key).or_insert((now, 0));
        (*time, *node_count) = (now.max(*time), *node_count + 1);
    }

    pub fn write_events(&self, history: &HistoryWriter) {
        for (&(effect, returned_at, _), &(time, node_count)) in self.0.lock().iter() {
            let live_for = returned_at.map(|time_ms| time.since(Timestamp(time_ms * 1000)));
            history.record_at(time, Event::ControlOnlyApplied { effect, live_for, node_count });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_live_from_its_welcome_and_at_the_latest_from_its_recovery_deadline() {
        for (welcomed_at, expected) in [(5, 5), (15, 10)] {
            let mut status = NodeStatus::default();
            status.record_fault();
            status.record_fault_end(Timestamp(10));
            status.record_welcome(Timestamp(welcomed_at));
            assert_eq!(status.returned_at, Some(Timestamp(expected)));
        }
    }

    #[test]
    fn status_counts_skipped_generations_and_early_acknowledgements() {
        let mut status = NodeStatus::default();
        status.record_snapshot((0, 5), false);
        status.record_update((0, 5), (0, 7));
        status.record_ack((0, 7));
        status.record_snapshot((0, 9), true);
        assert_eq!((status.disorder_count, status.early_ack_count), (0, 0));
        status.record_update((0, 10), (0, 11));
        status.record_update((0, 11), (0, 10));
        status.record_snapshot((0, 12), false);
        status.record_ack((0, 13));
        assert_eq!((status.disorder_count, status.early_ack_count), (3, 1));
    }
}
