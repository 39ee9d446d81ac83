//! Determines which end opened a flow whose first packet the filter has not seen.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::time::Instant;

use ceview_model::{NodeId, NodeView, TCP};
use foldhash::fast::FixedState;

use super::{Direction, OriginLog, is_flow_allowed};
use crate::packet::Segment;

/// Linux and the userspace stack give clients their ports from here on.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// What the machine knows about its flows' origins. The rules cannot stand in for that, because they
/// may allow both directions, or only the wrong one.
#[derive(Debug)]
pub struct ConnectionOrigins {
    /// The connections that are older than the data plane, by local and remote end. The value says
    /// whether the remote end opened one, if that was recorded.
    pub inherited: BTreeMap<(SocketAddrV4, SocketAddrV4), Option<bool>>,
    /// The ends of the connected UDP sockets that are older than the data plane, until it forwards.
    pub inherited_udp_sockets: Vec<(SocketAddrV4, SocketAddrV4)>,
    /// `None` without a kernel interface.
    pub listening_ports: Option<BTreeSet<u16>>,
    pub log: OriginLog,
}

/// Returns whether `port` looks like a server's, and `other_port` like its client's.
pub(super) fn is_server_port(port: u16, other_port: u16) -> bool {
    port < FIRST_EPHEMERAL_PORT && other_port >= FIRST_EPHEMERAL_PORT
}

impl ConnectionOrigins {
    pub(crate) fn new(hasher: FixedState) -> Self {
        Self {
            inherited: BTreeMap::new(),
            inherited_udp_sockets: Vec::new(),
            listening_ports: None,
            log: OriginLog::new(hasher),
        }
    }

    /// Takes the result of the last run's [`OriginLog::take_write`] calls.
    pub fn load_log(&mut self, bytes: &[u8]) {
        self.log.load_records(bytes);
    }

    /// States that the node forwards from `now` and has run before, so its applications can have
    /// datagram flows.
    pub fn record_restart(&mut self, now: Instant) {
        self.log.record_restart(now);
    }

    /// Lists the peers with which the last run had an allowed connection on the ports of the outbound
    /// TCP `segment`. The log has no addresses, so at most one of them has that of `segment`.
    pub(crate) fn list_former_peers(&mut self, view: &NodeView, segment: &Segment) -> Vec<NodeId> {
        let ports =
            Direction::Outbound.build_ports(TCP, segment.source_port, segment.destination_port);
        let is_allowed = |&(peer_id, origin): &(NodeId, Direction)| {
            view.peers
                .get(&peer_id)
                .is_some_and(|it| is_flow_allowed(view, &it.record, origin, ports))
        };
        self.log.list_inherited_peers(ports).into_iter().filter(is_allowed).map(|it| it.0).collect()
    }

    /// Returns the directions in which an existing connection can have been opened, likeliest first.
    pub(super) fn list_origins(
        &self,
        ends: (SocketAddrV4, SocketAddrV4),
        recorded: Option<Direction>,
    ) -> &'static [Direction] {
        use Direction::{Inbound, Outbound};
        let (local_port, remote_port) = (ends.0.port(), ends.1.port());
        let has_listener = match &self.listening_ports {
            Some(ports) => ports.contains(&local_port),
            None => is_server_port(local_port, remote_port),
        };
        match self.inherited.get(&ends).copied().flatten().or(recorded.map(|it| it == Inbound)) {
            Some(true) => &[Inbound],
            Some(false) => &[Outbound],
            None if has_listener => &[Inbound],
            None if is_server_port(remote_port, local_port) => &[Outbound],
            // A listener can close after its accept.
            None => &[Outbound, Inbound],
        }
    }
}
