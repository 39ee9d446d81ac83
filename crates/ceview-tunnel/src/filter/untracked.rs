//! The machine's TCP connections that have no entry, and their initiators.
//!
//! With the tracker's entries these are all connections that can exist, so the filter can answer the
//! segment of any other with a reset.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use ceview_model::{NodeId, TCP};

use super::Direction;
use super::flow::{FlowEnds, FlowPorts};
use crate::HashMap;

/// At least this many of the newest connections are kept, and at most twice as many.
const GENERATION_SIZE: usize = 65_536;

/// What the machine's kernel knows about the TCP connections that are older than the data plane.
#[derive(Clone, Debug, Default)]
pub struct HostConnections {
    /// The local and the remote end of each connection, and whether the remote end opened it, if the
    /// kernel has tracked the handshake.
    pub connections: BTreeMap<(SocketAddrV4, SocketAddrV4), Option<bool>>,
}

/// A peer's record of a TCP connection, from the point of view of this node.
#[derive(Clone, Copy)]
pub(crate) struct PeerRecord {
    pub initiator: Direction,
    /// This node's address in the tunnel, which a renumber does not change (R16).
    pub wire_address: Ipv4Addr,
}

#[derive(Default)]
pub(crate) struct UntrackedConnections {
    /// The driver has yet to declare the connections that are older than the data plane.
    pub is_incomplete: bool,
    /// Nothing can list the connections, because they are those of a device behind a gateway.
    pub is_unlisted: bool,
    /// The machine's kernel has the sockets, and can route connections that it does not list.
    pub has_host_sockets: bool,
    /// Present if the machine has an interface of an old mesh.
    pub observed: Option<Box<super::observed::ObservedFlows>>,
    current: BTreeMap<FlowEnds, Direction>,
    previous: BTreeMap<FlowEnds, Direction>,
    /// The records of release 0.4.0. They include closed connections, so each counts only once the
    /// local end shows that its connection exists.
    pub(super) unconfirmed: HashMap<(NodeId, FlowPorts), Direction>,
    /// What peers have said about unlisted connections, by the local port and the remote end. The local
    /// address is no part of the key, because a device does not know it.
    answers: HashMap<(u16, SocketAddrV4), (NodeId, Option<PeerRecord>)>,
}

impl UntrackedConnections {
    pub fn insert(&mut self, ends: FlowEnds, initiator: Direction) {
        if self.current.len() >= GENERATION_SIZE {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(ends, initiator);
    }

    pub(super) fn remove(&mut self, ends: FlowEnds) {
        self.current.remove(&ends);
        self.previous.remove(&ends);
        self.answers.remove(&(ends.0.port(), ends.1));
    }

    /// Keeps the answer of `peer_id` about their connection between `ends`. Without a `record`, neither
    /// end knows the initiator, so no rule can be evaluated and the filter resets the connection.
    pub fn insert_answer(&mut self, peer_id: NodeId, ends: FlowEnds, record: Option<PeerRecord>) {
        if self.answers.len() >= GENERATION_SIZE {
            self.answers.clear();
        }
        self.answers.insert((ends.0.port(), ends.1), (peer_id, record));
    }

    pub fn find_answer(&self, peer_id: NodeId, ends: FlowEnds) -> Option<Option<PeerRecord>> {
        let &(sender_id, record) = self.answers.get(&(ends.0.port(), ends.1))?;
        (sender_id == peer_id).then_some(record)
    }

    /// Iterates over the older generation first.
    pub fn iter(&self) -> impl Iterator<Item = (FlowEnds, Direction)> {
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
    /// has its remote address. A listener is no evidence, because a client can bind the same port.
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
    }
}
