//! One simulated node.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{
    Addresses, Capabilities, Endpoints, Generation, Head, Identity, Keys, NodeId, NodeRecord,
    NodeView, Operation, Update, ViewChange,
};
use ceview_tunnel::{
    Config, DataPlane, DropReason, Entropy, Event, HostConnections, PeerStatus, PrivateKey,
    RefusalReason,
};
use rand::RngExt;
use rand::rngs::StdRng;

use super::streams::Stream;
use super::{Nat, build_echo_rule, get_header_size};

pub fn get_old_address(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x0a0a_0001 + index as u32)
}

pub fn get_new_address(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x6440_0001 + index as u32)
}

pub struct Node {
    pub view: NodeView,
    pub data_plane: DataPlane,
    pub private_keys: Vec<PrivateKey>,
    pub socket_address: SocketAddr,
    pub endpoints: Arc<Endpoints>,
    pub nat: Option<Nat>,
    /// Whether the node reaches the socket addresses of other such nodes without passing its NAT.
    pub is_on_lan: bool,
    /// A relay that the node reaches without passing its NAT.
    pub local_relay: Option<SocketAddr>,
    pub has_udp: bool,
    /// The TLS connections, by relay address.
    pub streams: BTreeMap<SocketAddr, Stream>,
    /// Whether the node can send and receive, and whether its endpoints reach its peers.
    pub is_reachable: bool,
    pub has_controller: bool,
    /// Whether the node sends packets that its rules deny.
    pub ignores_rules: bool,
    /// Inbound packets other than echo requests, with their arrival times.
    pub inbox: Vec<(Instant, Vec<u8>)>,
    /// What the node has sent on the interface of an old mesh.
    pub legacy_outbox: Vec<Vec<u8>>,
    pub events: Vec<Event>,
    /// Sent and received, with all headers from IP upward.
    pub wire_byte_count: usize,
    /// The TLS connections that the node has opened.
    pub dial_count: usize,
    pub busy_until: Instant,
    pub flow_file: Vec<u8>,
    pub underlay: Option<ceview_tunnel::relay::Underlay>,
    pub boot_id: u128,
    /// The reading of the node's monotonic clock at the start of the test.
    pub clock_offset: Duration,
    /// What the node's kernel reports at a restart, or `None` for a node with a userspace stack.
    pub host_connections: Option<HostConnections>,
}

impl Node {
    /// All nodes share one IP address, as in the lab.
    pub fn new(index: usize, rng: &mut StdRng, now: Instant) -> Self {
        let key = PrivateKey::from_bytes(rng.random());
        let local = NodeRecord {
            id: NodeId(index as u32),
            identity: Arc::new(Identity {
                name: format!("node-{index}").into(),
                ..Identity::default()
            }),
            addresses: Addresses::Single(get_old_address(index)),
            keys: Keys::Single(key.public_key()),
            is_cut_off: false,
            first_epoch: None,
            legacy: Default::default(),
        };
        let (rules, peers) = (vec![build_echo_rule()].into(), Default::default());
        let view = NodeView {
            head: Head::default(),
            local,
            key_request: None,
            rules,
            peers,
            access: Default::default(),
        };
        let socket_address = SocketAddr::from(([192, 0, 2, 1], 10_000 + index as u16));
        let config = Config { entropy: Entropy::Seeded(rng.random()), unix_time: Duration::ZERO };
        Self {
            data_plane: DataPlane::new(config, &view, now),
            view,
            private_keys: vec![key],
            socket_address,
            endpoints: Arc::new(Endpoints {
                capabilities: Capabilities::SUPPORTED,
                version: 1,
                direct: vec![socket_address],
                relay: None,
                fence: None,
            }),
            nat: None,
            is_on_lan: false,
            local_relay: None,
            has_udp: true,
            streams: BTreeMap::new(),
            is_reachable: true,
            has_controller: true,
            ignores_rules: false,
            inbox: Vec::new(),
            legacy_outbox: Vec::new(),
            events: Vec::new(),
            wire_byte_count: 0,
            dial_count: 0,
            busy_until: now,
            flow_file: Vec::new(),
            underlay: None,
            boot_id: 1,
            clock_offset: Duration::from_secs(1000),
            host_connections: None,
        }
    }

    pub fn apply(&mut self, operations: Vec<Operation>) -> ViewChange {
        let from = self.view.head;
        let to = Head { generation: Generation(from.generation.0 + 1), ..from };
        let deltas = vec![(to.generation, operations.into())];
        self.view.apply_update(&Update { from, to, deltas }).unwrap()
    }

    pub fn get_wakeup(&self) -> Option<Instant> {
        let step_at = self.data_plane.has_handshake_work().then_some(self.busy_until);
        step_at.into_iter().chain(self.data_plane.poll_timeout()).min()
    }

    /// Returns the source address that `destination` sees.
    pub fn translate_outbound(
        &mut self,
        destination: SocketAddr,
        size: usize,
        now: Instant,
    ) -> SocketAddr {
        self.wire_byte_count += size + get_header_size(destination);
        let is_local = self.is_local(destination);
        let nat = self.nat.as_mut().filter(|_| !is_local);
        nat.map_or(self.socket_address, |nat| nat.translate(destination, now))
    }

    pub fn accepts(&self, source: SocketAddr, destination: SocketAddr, now: Instant) -> bool {
        let is_local = self.is_local(source);
        self.is_reachable
            && self.has_udp
            && match self.nat.as_ref().filter(|_| !is_local) {
                Some(nat) => nat.accepts(source, destination, now),
                None => destination == self.socket_address,
            }
    }

    fn is_local(&self, remote: SocketAddr) -> bool {
        (self.is_on_lan && remote.ip() == self.socket_address.ip())
            || self.local_relay == Some(remote)
    }

    pub fn take_packets(&mut self) -> Vec<Vec<u8>> {
        self.inbox.drain(..).map(|(_, packet)| packet).collect()
    }

    pub fn take_refusals(&mut self) -> Vec<RefusalReason> {
        let get_reason = |event| match event {
            Event::FlowRefused(refusal) => Some(refusal.reason),
            _ => None,
        };
        self.events.drain(..).filter_map(get_reason).collect()
    }

    pub fn has_confirmed(&self, owner: usize) -> bool {
        self.events.iter().any(|event| {
            matches!(event, Event::KeysConfirmed(owners) if owners.contains(&NodeId(owner as u32)))
        })
    }

    pub fn get_drop_count(&self, reason: DropReason) -> u64 {
        self.data_plane.get_counters().get_drop_count(reason)
    }

    pub fn get_status(&self, peer_index: usize, now: Instant) -> PeerStatus {
        self.data_plane.get_peer_status(NodeId(peer_index as u32), now).expect("a session exists")
    }
}
