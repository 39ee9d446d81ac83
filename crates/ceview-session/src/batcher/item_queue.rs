//! The reports and enrollments that wait for an ordered batch.
//!
//! Key offers and requests for peerings can wait for seconds. The reports of other nodes, such as an
//! admission or a lease request, overtake them. The reports of one node never overtake each other.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use foldhash::HashMap;

use super::BatchItem;
use crate::QueueTimer;

type QueuedItem<Waiter> = (BatchItem, Option<Waiter>);

/// A multiset of nodes.
#[derive(Default)]
pub(super) struct NodeCounts(HashMap<NodeId, u32>);

impl NodeCounts {
    pub fn contains(&self, node_id: NodeId) -> bool {
        self.0.contains_key(&node_id)
    }

    pub fn insert(&mut self, node_id: NodeId) {
        *self.0.entry(node_id).or_default() += 1;
    }

    pub fn remove(&mut self, node_id: NodeId) {
        if let Entry::Occupied(mut entry) = self.0.entry(node_id) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

pub(super) struct ItemQueue<Waiter> {
    urgent: VecDeque<QueuedItem<Waiter>>,
    bulk: VecDeque<QueuedItem<Waiter>>,
    /// The node of each report in `bulk`.
    bulk_nodes: NodeCounts,
    /// The sum of the costs of all items.
    cost: usize,
    /// The part of `cost` that is for key offers.
    offer_cost: usize,
    /// The items that have left `urgent` and `bulk`.
    taken_counts: [u64; 2],
    timers: [QueueTimer; 2],
}

impl<Waiter> ItemQueue<Waiter> {
    pub fn new() -> Self {
        let (urgent, bulk, bulk_nodes, cost, offer_cost, taken_counts, timers) = Default::default();
        Self { urgent, bulk, bulk_nodes, cost, offer_cost, taken_counts, timers }
    }

    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn offer_cost(&self) -> usize {
        self.offer_cost
    }

    /// Returns the node of the next item, if that is a key offer.
    pub fn peek_offer(&self) -> Option<NodeId> {
        self.urgent.front().or(self.bulk.front())?.0.get_offering_node()
    }

    pub fn push_item(&mut self, item: BatchItem, waiter: Option<Waiter>) {
        self.cost += item.estimate_cost();
        self.offer_cost += item.get_offering_node().map_or(0, |_| item.estimate_cost());
        match item {
            BatchItem::Report(node_id, ref report)
                if report.commutes_with_acks() || self.bulk_nodes.contains(node_id) =>
            {
                self.bulk_nodes.insert(node_id);
                self.bulk.push_back((item, waiter));
            }
            _ => self.urgent.push_back((item, waiter)),
        }
    }

    /// Returns a time for which an item has waited.
    pub fn measure_delay(&mut self, now: Instant) -> Duration {
        let [urgent, bulk] = &mut self.timers;
        let urgent = urgent.measure_delay(self.taken_counts[0], self.urgent.len(), now);
        urgent.max(bulk.measure_delay(self.taken_counts[1], self.bulk.len(), now))
    }

    pub fn pop_item(&mut self) -> Option<QueuedItem<Waiter>> {
        let queue_index = usize::from(self.urgent.is_empty());
        let (item, waiter) = self.urgent.pop_front().or_else(|| {
            self.bulk.pop_front().inspect(|(item, _)| {
                if let &BatchItem::Report(node_id, _) = item {
                    self.bulk_nodes.remove(node_id);
                }
            })
        })?;
        self.taken_counts[queue_index] += 1;
        self.cost -= item.estimate_cost();
        self.offer_cost -= item.get_offering_node().map_or(0, |_| item.estimate_cost());
        Some((item, waiter))
    }
}
