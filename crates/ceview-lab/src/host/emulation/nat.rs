//! The NAT in front of one node. The node's real socket is its public address, and the node is told
//! a private one that exists only in the emulation.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use ceview_agent::platform::{DatagramSocket, OperatingSystem, Platform};

use crate::scenario::NatKind;

/// That of Linux for a UDP flow without a reply, and at the low end of carriers' values.
const MAPPING_TIMEOUT: Duration = Duration::from_secs(30);
/// The first /16 of the range that RFC 2544 reserves for tests. No real socket sends to it.
const PRIVATE_NETWORK: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
const FIRST_PRIVATE_PORT: u16 = 40_000;

pub fn get_private_address(node: u32) -> SocketAddr {
    let address = Ipv4Addr::from_bits(PRIVATE_NETWORK.to_bits() | node & 0xffff);
    (address, FIRST_PRIVATE_PORT + (node >> 16) as u16).into()
}

/// Returns the node whose private address is `address`.
pub fn find_private_node(address: SocketAddr) -> Option<u32> {
    let SocketAddr::V4(address) = address else { return None };
    let offset = address.ip().to_bits() ^ PRIVATE_NETWORK.to_bits();
    let block = address.port().wrapping_sub(FIRST_PRIVATE_PORT);
    (offset <= 0xffff).then(|| u32::from(block) << 16 | offset)
}

pub struct Nat {
    kind: NatKind,
    /// By remote address. Nothing else is let in.
    mappings: HashMap<SocketAddr, Mapping>,
}

struct Mapping {
    expires_at: Instant,
    /// A symmetric NAT has another public port for each remote address.
    socket: Option<Box<dyn DatagramSocket>>,
}

impl Nat {
    pub fn new(kind: NatKind) -> Self {
        Self { kind, mappings: HashMap::new() }
    }

    /// Creates or refreshes the mapping for `remote`. Returns whether that bound a new socket.
    pub fn refresh_mapping(
        &mut self,
        public: SocketAddr,
        remote: SocketAddr,
        now: Instant,
    ) -> io::Result<bool> {
        let expires_at = now + MAPPING_TIMEOUT;
        if let Some(mapping) = self.mappings.get_mut(&remote).filter(|it| it.expires_at > now) {
            mapping.expires_at = expires_at;
            return Ok(false);
        }
        self.mappings.retain(|_, mapping| mapping.expires_at > now);
        let is_symmetric = self.kind == NatKind::Symmetric;
        let socket = is_symmetric.then(|| OperatingSystem.bind_udp((public.ip(), 0).into(), 0));
        self.mappings.insert(remote, Mapping { expires_at, socket: socket.transpose()? });
        Ok(is_symmetric)
    }

    /// Returns the socket of the mapping for `remote`, unless that uses the node's own.
    pub fn find_socket(&self, remote: SocketAddr) -> Option<&dyn DatagramSocket> {
        self.mappings.get(&remote)?.socket.as_deref()
    }

    pub fn iter_sockets(&self) -> impl Iterator<Item = &dyn DatagramSocket> {
        self.mappings.values().map_while(|mapping| mapping.socket.as_deref())
    }

    /// Returns whether a datagram from `remote` to the public address `local` is let in.
    pub fn accepts_datagram(&self, remote: SocketAddr, local: SocketAddr, now: Instant) -> bool {
        self.mappings.get(&remote).is_some_and(|mapping| {
            mapping.expires_at > now
                && mapping.socket.as_ref().is_none_or(|it| it.local_address() == local)
        })
    }
}
