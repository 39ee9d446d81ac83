//! Selects the source address of each datagram of a relay on a wildcard address.
//!
//! A node accepts deliveries only from the address that it has resolved, and so does its NAT. On a
//! machine with several addresses, that need not be the source address of the route to the node.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use ceview_proto::find_source_address;

/// An entry lasts for one to two intervals. The relay forgets a node's location sooner.
const ROTATION_INTERVAL: Duration = Duration::from_secs(120);
/// A table with this many entries is rotated early.
const MAX_ENTRY_COUNT: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Source {
    /// The node has sent an authentic frame to this address.
    Dialed(IpAddr),
    /// The source address of the route to a node that has sent none.
    Routed(Option<IpAddr>),
}

pub(crate) struct SourceTable {
    current: HashMap<SocketAddr, Source>,
    previous: HashMap<SocketAddr, Source>,
    rotated_at: Instant,
    /// The IPv4 and the IPv6 address at which the relay has last received a frame.
    last_dialed: [Option<IpAddr>; 2],
}

impl SourceTable {
    pub fn new(now: Instant) -> Self {
        let (current, previous) = Default::default();
        Self { current, previous, rotated_at: now, last_dialed: [None; 2] }
    }

    pub fn record_arrival(&mut self, local_ip: IpAddr) {
        self.last_dialed[usize::from(local_ip.is_ipv6())] = Some(local_ip);
    }

    /// Records an authentic frame from `remote` to `local_ip`.
    pub fn record_node(&mut self, remote: SocketAddr, local_ip: IpAddr, now: Instant) {
        self.insert_source(remote, Source::Dialed(local_ip), now);
    }

    /// Returns the source of each copy of a datagram for `remote`. `None` stands for that of the
    /// route. A directly reachable node sends a relay nothing before its first reply, so until then
    /// it also gets a copy from the address that other nodes use.
    pub fn select_sources(
        &mut self,
        remote: SocketAddr,
        now: Instant,
    ) -> impl Iterator<Item = Option<IpAddr>> + use<> {
        let source = self.find_source(remote).unwrap_or_else(|| {
            let source = Source::Routed(find_source_address(remote).ok());
            self.insert_source(remote, source, now);
            source
        });
        let (first, second) = match source {
            Source::Dialed(ip) => (Some(ip), None),
            Source::Routed(routed_ip) => {
                let dialed_ip = self.last_dialed[usize::from(remote.is_ipv6())];
                (None, dialed_ip.filter(|&ip| Some(ip) != routed_ip))
            }
        };
        std::iter::once(first).chain(second.map(Some))
    }

    /// Returns the address to which the node at `remote` sends its frames.
    pub fn find_dialed_ip(&self, remote: SocketAddr) -> Option<IpAddr> {
        let Source::Dialed(ip) = self.find_source(remote)? else { return None };
        Some(ip)
    }

    fn find_source(&self, remote: SocketAddr) -> Option<Source> {
        self.current.get(&remote).or_else(|| self.previous.get(&remote)).copied()
    }

    fn insert_source(&mut self, remote: SocketAddr, source: Source, now: Instant) {
        if now >= self.rotated_at + ROTATION_INTERVAL || self.current.len() >= MAX_ENTRY_COUNT {
            (self.previous, self.rotated_at) = (std::mem::take(&mut self.current), now);
        }
        self.current.insert(remote, source);
    }
}
