//! Determines which end opened a TCP connection whose SYN the filter has not seen.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use super::Direction;

/// Linux and the userspace stack give clients their ports from here on.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// What the machine knows about its TCP connections. The rules cannot stand in for that, because they
/// may allow both directions, or only the wrong one.
#[derive(Debug, Default)]
pub struct ConnectionOrigins {
    /// The connections that are older than the data plane, by local and remote end. The value says
    /// whether the remote end opened one, if that was recorded.
    pub inherited: BTreeMap<(SocketAddrV4, SocketAddrV4), Option<bool>>,
    pub listening_ports: BTreeSet<u16>,
}

impl ConnectionOrigins {
    /// Returns the direction in which an existing connection was opened.
    pub(super) fn find_origin(&self, ends: (SocketAddrV4, SocketAddrV4)) -> Direction {
        let (local_port, remote_port) = (ends.0.port(), ends.1.port());
        let is_inbound = self.inherited.get(&ends).copied().flatten().unwrap_or_else(|| {
            self.listening_ports.contains(&local_port)
                || local_port < FIRST_EPHEMERAL_PORT && remote_port >= FIRST_EPHEMERAL_PORT
        });
        if is_inbound { Direction::Inbound } else { Direction::Outbound }
    }
}
