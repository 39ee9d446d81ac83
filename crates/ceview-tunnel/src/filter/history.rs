//! When each service was last used with one peer, kept after its flows have left the table.

use std::time::Instant;

use super::{Flow, FlowPorts};

/// Bounds what a port scan adds.
const MAX_SERVICE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ServiceKey {
    pub is_inbound: bool,
    pub protocol: u8,
    pub port: u16,
}

#[derive(Default)]
pub(crate) struct ServiceHistory {
    /// Sorted by key.
    entries: Vec<(ServiceKey, Instant)>,
    /// The latest use that was evicted.
    pub forgotten_until: Option<Instant>,
}

impl ServiceHistory {
    pub fn iter(&self) -> impl Iterator<Item = (ServiceKey, Instant)> {
        self.entries.iter().copied()
    }

    pub(super) fn record_flow(&mut self, ports: FlowPorts, flow: &Flow) {
        if !flow.is_probe {
            self.record_use(ports.to_service_key(flow.initiator), flow.used_at);
        }
    }

    pub fn merge_history(&mut self, other: &Self) {
        other.iter().for_each(|(key, used_at)| self.record_use(key, used_at));
        self.forgotten_until = self.forgotten_until.max(other.forgotten_until);
    }

    pub fn record_use(&mut self, key: ServiceKey, used_at: Instant) {
        match self.entries.binary_search_by_key(&key, |entry| entry.0) {
            Ok(index) => self.entries[index].1 = self.entries[index].1.max(used_at),
            Err(index) => self.entries.insert(index, (key, used_at)),
        }
        if self.entries.len() > MAX_SERVICE_COUNT {
            let oldest = (0..self.entries.len()).min_by_key(|&index| self.entries[index].1);
            let evicted_at = oldest.map(|index| self.entries.remove(index).1);
            self.forgotten_until = self.forgotten_until.max(evicted_at);
        }
    }
}
