//! The machine's TCP connections that have no entry, and their initiators.
//!
//! With the tracker's entries these are all connections that can exist, so the filter can answer the
//! segment of any other with a reset.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use ceview_model::{NodeId, TCP};

use super::Direction;
use super::flow::{FlowEnds, FlowPorts};
use crate::{HashMap, HashSet};

/// At least this many of the newest connections are kept, and at most twice as many.
const GENERATION_SIZE: usize = 65_536;

/// What the machine's kernel knows about the TCP connections that are older than the data plane.
#[derive(Clone, Debug, Default)]
pub struct HostConnections {
    /// The local and the remote end of each connection, and whether the remote end opened it, if the
    /// kernel has tracked the handshake.
    pub connections: BTreeMap<(SocketAddrV4, SocketAddrV4), Option<bool>>,
    pub listening_ports: BTreeSet<u16>,
}

#[derive(Default)]
pub(crate) struct UntrackedConnections {
    /// The driver has yet to declare the connections that are older than the data plane.
    pub is_incomplete: bool,
    /// Nothing can list the connections, because they are those of a device behind a gateway.
    pub is_unlisted: bool,
    current: BTreeMap<FlowEnds, Direction>,
    previous: BTreeMap<FlowEnds, Direction>,
    /// Initiators that count only once the local end shows that their connection exists: the records
    /// of release 0.4.0, which include closed connections, and what peers say.
    pub(super) unconfirmed: HashMap<(NodeId, FlowPorts), Direction>,
    /// The unlisted connections whose initiator neither end knows. No rule can be evaluated for them.
    pub(super) orphans: HashSet<FlowEnds>,
}

impl UntrackedConnections {
    pub(super) fn insert(&mut self, ends: FlowEnds, initiator: Direction) {
        if self.current.len() >= GENERATION_SIZE {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(ends, initiator);
    }

    pub(super) fn remove(&mut self, ends: FlowEnds) {
        self.current.remove(&ends);
        self.previous.remove(&ends);
        self.orphans.remove(&ends);
    }

    /// Takes the word of `peer_id` on the `initiator` of their connection between `ends`. That lets the
    /// peer send only if it claims the connection for itself, for which it needs a rule.
    pub fn insert_claim(&mut self, peer_id: NodeId, ends: FlowEnds, initiator: Direction) {
        match initiator {
            _ if self.find_initiator(ends).is_some() => {}
            Direction::Inbound => self.insert(ends, initiator),
            Direction::Outbound => {
                if self.unconfirmed.len() >= GENERATION_SIZE {
                    self.unconfirmed.clear();
                }
                self.unconfirmed.insert((peer_id, FlowPorts::split_ends(TCP, ends).0), initiator);
            }
        }
    }

    /// Makes the filter reset the connection between `ends`, unless it learns of its initiator.
    pub fn insert_orphan(&mut self, ends: FlowEnds) {
        if self.orphans.len() >= GENERATION_SIZE {
            self.orphans.clear();
        }
        self.orphans.insert(ends);
    }

    /// Iterates over the older generation first.
    pub(super) fn iter(&self) -> impl Iterator<Item = (FlowEnds, Direction)> {
        self.previous.iter().chain(&self.current).map(|(&ends, &initiator)| (ends, initiator))
    }

    pub fn find_initiator(&self, ends: FlowEnds) -> Option<Direction> {
        self.current.get(&ends).or_else(|| self.previous.get(&ends)).copied()
    }

    pub(super) fn find_unconfirmed_initiator(
        &self,
        peer_id: NodeId,
        ports: FlowPorts,
    ) -> Option<Direction> {
        self.unconfirmed.get(&(peer_id, ports)).copied()
    }

    /// Returns the initiator of the connection of `host` between `ends`, which has no entry. `peer_id`
    /// has its remote address. Without any record, a connection is inbound if its port has a listener.
    pub fn find_host_initiator(
        &self,
        host: &HostConnections,
        peer_id: Option<NodeId>,
        ends: FlowEnds,
    ) -> Option<Direction> {
        let to_initiator =
            |is_inbound| if is_inbound { Direction::Inbound } else { Direction::Outbound };
        let (ports, _) = FlowPorts::split_ends(TCP, ends);
        (host.connections.get(&ends).copied().flatten().map(to_initiator))
            .or_else(|| self.find_initiator(ends))
            .or_else(|| self.find_unconfirmed_initiator(peer_id?, ports))
            .or_else(|| host.listening_ports.contains(&ends.0.port()).then_some(Direction::Inbound))
    }
}
