//! Infers from a node's deliveries that its datagrams waited in its own queues
//! (`journal/history-checker.md`).

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::Duration;

use crate::history::Delivery;
use crate::{History, NodeIndex, Timestamp};

/// Deliveries this close to each other count as one burst.
const BURST_RADIUS: Duration = Duration::from_millis(20);
/// With fewer, a burst can come from the queues of its senders.
const MIN_SENDER_COUNT: usize = 8;

/// The sender and the deliveries of one direction of a datagram flow.
type Direction<'a> = (NodeIndex, &'a [Delivery]);

pub(super) struct Backlogs<'a> {
    history: &'a History,
    /// By receiver.
    inbound: OnceCell<Vec<Vec<Direction<'a>>>>,
}

impl<'a> Backlogs<'a> {
    pub fn new(history: &'a History) -> Self {
        Self { history, inbound: OnceCell::new() }
    }

    /// Returns the age of the newest datagram that `receiver` got in its burst at `time`, if that
    /// came from many senders. A sender that empties a queue also sends its newest packets.
    pub fn find_delay(&self, receiver: NodeIndex, time: Timestamp) -> Option<Duration> {
        let (mut senders, mut min_age) = (BTreeSet::new(), Duration::MAX);
        let inbound = self.inbound.get_or_init(|| self.index_deliveries());
        for &(sender, deliveries) in &inbound[receiver as usize] {
            let start = deliveries.partition_point(|it| it.delivered_at < time - BURST_RADIUS);
            let burst = deliveries[start..].iter();
            for delivery in burst.take_while(|it| it.delivered_at <= time + BURST_RADIUS) {
                senders.insert(sender);
                min_age = min_age.min(delivery.delivered_at.since(delivery.sent_at));
            }
        }
        (senders.len() >= MIN_SENDER_COUNT).then_some(min_age)
    }

    fn index_deliveries(&self) -> Vec<Vec<Direction<'a>>> {
        let mut inbound = vec![Vec::new(); self.history.nodes.len()];
        for record in self.history.flows.iter().filter(|it| !it.get_declaration().is_stream) {
            let (flow, [probes, replies]) = (record.get_declaration(), &record.deliveries);
            inbound[flow.destination as usize].push((flow.source, probes.as_slice()));
            inbound[flow.source as usize].push((flow.destination, replies.as_slice()));
        }
        inbound
    }
}
