//! Determines which end opened a flow whose first packet the filter has not seen.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::time::Instant;

use super::{DATAGRAM_TIMEOUT, Direction};

/// Linux and the userspace stack give clients their ports from here on.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// What the machine knows about its TCP connections. The rules cannot stand in for that, because they
/// may allow both directions, or only the wrong one.
#[derive(Debug)]
pub struct ConnectionOrigins {
    /// The connections that are older than the data plane, by local and remote end. The value says
    /// whether the remote end opened one, if that was recorded.
    pub inherited: BTreeMap<(SocketAddrV4, SocketAddrV4), Option<bool>>,
    pub listening_ports: BTreeSet<u16>,
    /// Until then, a datagram can belong to a flow that is older than the data plane.
    pub(super) inherits_datagrams_until: Instant,
}

/// Returns whether `port` looks like a server's, and `other_port` like its client's.
pub(super) fn is_server_port(port: u16, other_port: u16) -> bool {
    port < FIRST_EPHEMERAL_PORT && other_port >= FIRST_EPHEMERAL_PORT
}

impl ConnectionOrigins {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            inherited: BTreeMap::new(),
            listening_ports: BTreeSet::new(),
            inherits_datagrams_until: now + DATAGRAM_TIMEOUT,
        }
    }

    /// Returns the direction in which an existing connection was opened.
    pub(super) fn find_origin(&self, ends: (SocketAddrV4, SocketAddrV4)) -> Direction {
        let (local_port, remote_port) = (ends.0.port(), ends.1.port());
        let is_inbound = self.inherited.get(&ends).copied().flatten().unwrap_or_else(|| {
            self.listening_ports.contains(&local_port) || is_server_port(local_port, remote_port)
        });
        if is_inbound { Direction::Inbound } else { Direction::Outbound }
    }
}
