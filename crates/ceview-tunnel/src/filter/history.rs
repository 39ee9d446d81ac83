//! When each service was last used with one peer, kept after its flows have left the table.

use std::time::Instant;

use ceview_model::UDP;

use super::{Direction, Flow, FlowPorts};

/// Bounds what a port scan adds.
const MAX_SERVICE_COUNT: usize = 256;
const MAX_CLIENT_PORT_COUNT: usize = 64;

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
    /// The ephemeral ports of the UDP flows' clients. A full list stands for all ports.
    client_ports: Vec<u16>,
    /// The latest use that was evicted.
    pub forgotten_until: Option<Instant>,
}

impl ServiceHistory {
    pub fn iter(&self) -> impl Iterator<Item = (ServiceKey, Instant)> {
        self.entries.iter().copied()
    }

    /// Returns whether a flow on `ports` can have been opened in direction `origin`.
    pub(super) fn has_datagram_flow(&self, ports: FlowPorts, origin: Direction) -> bool {
        self.has_client_port(ports.get_service_port(origin.reverse()))
            && self.iter().any(|(key, _)| key == ports.to_service_key(origin))
    }

    pub(super) fn record_flow(&mut self, ports: FlowPorts, flow: &Flow) {
        self.record_use(ports.to_service_key(flow.origin), flow.used_at);
        if ports.protocol == UDP && ports.is_from_server(flow.origin.reverse()) {
            self.record_client_port(ports.get_service_port(flow.origin.reverse()));
        }
    }

    pub(super) fn merge_history(&mut self, other: &Self) {
        other.iter().for_each(|(key, used_at)| self.record_use(key, used_at));
        other.client_ports.iter().for_each(|&port| self.record_client_port(port));
        self.forgotten_until = self.forgotten_until.max(other.forgotten_until);
    }

    fn has_client_port(&self, port: u16) -> bool {
        self.client_ports.len() == MAX_CLIENT_PORT_COUNT || self.client_ports.contains(&port)
    }

    fn record_client_port(&mut self, port: u16) {
        if !self.has_client_port(port) {
            self.client_ports.push(port);
        }
    }

    fn record_use(&mut self, key: ServiceKey, used_at: Instant) {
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
