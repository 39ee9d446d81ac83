//! The acknowledgements that wait for no other report. Many of their batches are in flight at once.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_rollout::{Ack, AckSets, NodeSet};
use foldhash::HashSet;

use super::BatchId;

/// Enough for a commit time of 240 ms. The leader takes 1,024 uncommitted entries from all replicas.
const MAX_IN_FLIGHT_COUNT: usize = 24;
/// Bounds the time for which a batch occupies `apply` (R23). A node costs 1.
const MAX_BATCH_COST: usize = 16_384;
const SET_COST: usize = 16;

pub(super) struct AckLane {
    queued: BTreeMap<Ack, Vec<NodeId>>,
    in_flight: BTreeMap<BatchId, AckSets>,
    next_batch_at: Instant,
    /// Since when each batch has left acknowledgements in `queued`.
    backlog_since: Option<Instant>,
    /// The time between two batches, unless the first was full.
    pub interval: Duration,
}

impl AckLane {
    pub fn new(now: Instant, interval: Duration) -> Self {
        Self {
            queued: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            next_batch_at: now,
            backlog_since: None,
            interval,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    pub fn push_ack(&mut self, node_id: NodeId, ack: Ack) {
        self.queued.entry(ack).or_default().push(node_id);
    }

    /// Returns for how long an acknowledgement may have waited for room in a batch.
    pub fn measure_delay(&self, now: Instant) -> Duration {
        self.backlog_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let is_ready = !self.is_empty() && self.in_flight.len() < MAX_IN_FLIGHT_COUNT;
        is_ready.then_some(self.next_batch_at)
    }

    /// Takes the sets for one batch, those of the oldest generation first.
    fn take_sets(&mut self, now: Instant) -> AckSets {
        let (mut sets, mut cost) = (Vec::new(), 0);
        while cost < MAX_BATCH_COST
            && let Some((ack, mut node_ids)) = self.queued.pop_first()
        {
            if node_ids.len() > MAX_BATCH_COST - cost {
                node_ids.sort_unstable();
                self.queued.insert(ack, node_ids.split_off(MAX_BATCH_COST - cost));
            }
            cost += SET_COST + node_ids.len();
            sets.push((NodeSet::new(node_ids), ack));
        }
        if self.is_empty() {
            (self.next_batch_at, self.backlog_since) = (now + self.interval, None);
        } else {
            self.backlog_since.get_or_insert(now);
        }
        sets
    }

    pub fn start_batch(&mut self, id: BatchId, now: Instant) -> AckSets {
        let sets = self.take_sets(now);
        self.in_flight.insert(id, sets.clone());
        sets
    }

    /// Returns whether `id` was a batch of this lane.
    pub fn finish_batch(&mut self, id: BatchId) -> bool {
        self.in_flight.remove(&id).is_some()
    }

    /// Returns the sets that lead an ordered batch: queued ones, and a copy of each other uncommitted
    /// acknowledgement of `reporting_nodes`, which their reports in that batch must not overtake.
    pub fn take_leading_sets(
        &mut self,
        reporting_nodes: &HashSet<NodeId>,
        now: Instant,
    ) -> AckSets {
        let mut sets = self.take_sets(now);
        if reporting_nodes.is_empty() {
            return sets;
        }
        let mut copies = BTreeMap::<Ack, Vec<NodeId>>::new();
        let queued = self.queued.iter().flat_map(|(ack, ids)| ids.iter().map(move |&id| (id, ack)));
        let in_flight = self.in_flight.values().flatten();
        let in_flight = in_flight.flat_map(|(nodes, ack)| nodes.iter().map(move |id| (id, ack)));
        for (node_id, ack) in queued.chain(in_flight).filter(|it| reporting_nodes.contains(&it.0)) {
            copies.entry(*ack).or_default().push(node_id);
        }
        sets.extend(copies.into_iter().map(|(ack, node_ids)| (NodeSet::new(node_ids), ack)));
        sets
    }
}
