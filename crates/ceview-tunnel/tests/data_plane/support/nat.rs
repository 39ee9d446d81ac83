//! A NAT that filters by remote address and port, and drops a mapping after 30 s of silence.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const MAPPING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NatKind {
    /// One public port for all destinations.
    PortRestricted,
    /// A new public port for each destination.
    Symmetric,
}

pub struct Nat {
    kind: NatKind,
    public_address: SocketAddr,
    /// By remote address: the public address, and when the mapping expires.
    mappings: BTreeMap<SocketAddr, (SocketAddr, Instant)>,
}

impl Nat {
    /// The public IP address ends in `host`.
    pub fn new(kind: NatKind, host: u8) -> Self {
        let public_address = SocketAddr::from(([203, 0, 113, host], 20_000));
        Self { kind, public_address, mappings: BTreeMap::new() }
    }

    /// Returns a stateful firewall that keeps the node's `address`.
    pub fn new_firewall(address: SocketAddr) -> Self {
        Self { public_address: address, ..Self::new(NatKind::PortRestricted, 0) }
    }

    /// Returns the mappings of one of several nodes that share the public IP address `host`.
    pub fn new_shared(host: u8, node_index: usize) -> Self {
        let mut nat = Self::new(NatKind::PortRestricted, host);
        nat.public_address.set_port(20_000 + node_index as u16);
        nat
    }

    pub fn translate(&mut self, remote: SocketAddr, now: Instant) -> SocketAddr {
        self.mappings.retain(|_, &mut (_, expires_at)| now < expires_at);
        let (public_address, expires_at) = self.mappings.entry(remote).or_insert_with(|| {
            if self.kind == NatKind::Symmetric {
                self.public_address.set_port(self.public_address.port() + 1);
            }
            (self.public_address, now)
        });
        *expires_at = now + MAPPING_TIMEOUT;
        *public_address
    }

    pub fn accepts(&self, remote: SocketAddr, destination: SocketAddr, now: Instant) -> bool {
        let mapping = self.mappings.get(&remote);
        mapping.is_some_and(|&(address, expires_at)| address == destination && now < expires_at)
    }
}
