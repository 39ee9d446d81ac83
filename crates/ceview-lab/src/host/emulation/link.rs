//! Decides when a packet arrives, from the conditions of a node's group and its active faults.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Context;
use ceview_checker::{Event, HistoryWriter};
use parking_lot::{Mutex, RwLock};

use crate::host::messages::{ControlTraffic, Impairment, PacketCounts, UnderlaySetup};
use crate::network::Network;
use crate::packet_budget::PacketBudget;
use crate::plan::{Lan, Scope, Uplink};
use crate::scenario::{Direction, Link, Protocol, ProxyBehavior};

const UDP_HEADER_BYTES: usize = 28;
/// An IPv4 header and a TCP header with the timestamp option.
const TCP_HEADER_BYTES: usize = 52;
const DEFAULT_MTU: u16 = 1500;
/// A link with a rate limit drops a datagram that would wait longer for its turn.
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(1);
/// The time that Linux waits beyond a round trip before it retransmits a TCP segment.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Bounds the delay of a segment on a link that loses everything.
const MAX_RETRANSMISSION_COUNT: u32 = 8;

/// What the links of one host share.
pub struct Underlay {
    pub network: Network,
    pub history: HistoryWriter,
    /// The partitioned controllers, each with the direction that it loses.
    pub blocked_controllers: RwLock<Vec<(SocketAddr, Direction)>>,
    /// What the real sockets have received from controllers, before any emulated loss.
    pub controller_packets: Mutex<PacketCounts>,
    /// Unlike `controller_packets`, this is never reset.
    pub control_traffic: Mutex<ControlTraffic>,
    packet_budget: Option<PacketBudget>,
}

impl Underlay {
    pub fn create(setup: UnderlaySetup) -> anyhow::Result<Arc<Self>> {
        let history = HistoryWriter::create(&setup.history_path, &setup.clock_name)
            .with_context(|| format!("cannot create {}", setup.history_path.display()))?;
        let packet_budget = setup.packet_budget.map(|(path, rate)| PacketBudget::open(&path, rate));
        Ok(Arc::new(Self {
            network: setup.network,
            history,
            blocked_controllers: RwLock::default(),
            controller_packets: Mutex::default(),
            control_traffic: Mutex::default(),
            packet_budget: packet_budget.transpose()?,
        }))
    }
}

/// A connection that crosses the uplink.
pub(super) trait CountedConnection: Send + Sync {
    /// Counts what has crossed the uplink since the previous call.
    fn count_traffic(&self);
}

/// One direction between this node and a controller or peer.
#[derive(Clone, Copy)]
pub struct Path {
    pub protocol: Protocol,
    pub is_inbound: bool,
    pub remote: SocketAddr,
}

pub struct EmulatedLink {
    pub(super) node: u32,
    pub(super) uplink: Uplink,
    /// By the fault's occurrence.
    impairments: RwLock<Vec<(u32, Impairment)>>,
    /// What the node does to the sessions that it carries, by the fault's occurrence.
    behaviors: RwLock<BTreeMap<u32, (ProxyBehavior, Duration)>>,
    connections: Mutex<Vec<Weak<dyn CountedConnection>>>,
    pub(super) control_byte_count: AtomicU64,
    pub(super) underlay: Arc<Underlay>,
    /// When the queue of the rate limit is empty, indexed by `is_inbound`. TCP and UDP share it.
    drained_at: Mutex<[Instant; 2]>,
}

impl EmulatedLink {
    pub fn new(node: u32, uplink: Uplink, underlay: Arc<Underlay>) -> Self {
        let drained_at = Mutex::new([Instant::now(); 2]);
        let (impairments, behaviors, connections, control_byte_count) = Default::default();
        Self {
            node,
            uplink,
            impairments,
            behaviors,
            connections,
            control_byte_count,
            underlay,
            drained_at,
        }
    }

    pub(super) fn add_connection(&self, connection: Weak<dyn CountedConnection>) {
        let mut connections = self.connections.lock();
        connections.retain(|connection| connection.strong_count() > 0);
        connections.push(connection);
    }

    /// Adds the new segments of the open connections to [`Underlay::controller_packets`].
    pub fn count_open_connections(&self) {
        self.connections.lock().iter().filter_map(Weak::upgrade).for_each(|it| it.count_traffic());
    }

    /// Returns the control bytes that a carrier has metered since the previous call.
    pub fn take_control_byte_count(&self) -> u64 {
        self.count_open_connections();
        self.control_byte_count.swap(0, Ordering::Relaxed)
    }

    pub fn add_behavior(&self, occurrence: u32, behavior: ProxyBehavior, latency: Duration) {
        self.behaviors.write().insert(occurrence, (behavior, latency));
    }

    pub(super) fn get_behavior(&self) -> Option<(ProxyBehavior, Duration)> {
        self.behaviors.read().values().next_back().copied()
    }

    pub fn add_impairment(&self, occurrence: u32, impairment: Impairment) {
        self.impairments.write().push((occurrence, impairment));
    }

    pub fn remove_impairment(&self, occurrence: u32) {
        self.impairments.write().retain(|(other, _)| *other != occurrence);
        self.behaviors.write().remove(&occurrence);
    }

    pub fn is_impaired(&self) -> bool {
        !self.impairments.read().is_empty()
    }

    /// Returns the real address of `node`, if this node can reach `scope`.
    pub(super) fn translate_address(&self, scope: Scope, node: u32) -> io::Result<SocketAddr> {
        match scope.is_reachable_from(self.uplink.scope) {
            true => Ok(self.underlay.network.get_node_address(node)),
            false => Err(io::ErrorKind::HostUnreachable.into()),
        }
    }

    fn get_lan(&self, protocol: Protocol) -> Option<&Lan> {
        self.uplink.lan.as_deref().filter(|lan| lan.carries_tunnels || protocol == Protocol::Tcp)
    }

    /// Returns the LAN that `path` stays on.
    pub(super) fn find_lan(&self, path: Path) -> Option<&Lan> {
        let lan = self.get_lan(path.protocol)?;
        lan.contains(self.underlay.network.find_node(path.remote)?).then_some(lan)
    }

    /// Returns the node at the real address `remote`, if it shares a LAN with this one.
    pub(super) fn find_lan_peer(&self, remote: SocketAddr) -> Option<u32> {
        let lan = self.get_lan(Protocol::Udp)?;
        self.underlay.network.find_node(remote).filter(|&peer| lan.contains(peer))
    }

    /// Returns the real address of `peer`, if it shares a LAN with this node.
    pub(super) fn find_lan_address(&self, peer: u32) -> Option<SocketAddr> {
        self.get_lan(Protocol::Udp)?
            .contains(peer)
            .then(|| self.underlay.network.get_node_address(peer))
    }

    /// Returns `None` if nothing passes on `path`.
    pub(super) fn get_conditions(&self, path: Path) -> Option<Link> {
        let is_control = path.protocol == Protocol::Tcp;
        let mut is_blocked = is_control
            && self.underlay.blocked_controllers.read().iter().any(|(address, direction)| {
                *address == path.remote && direction.includes(!path.is_inbound)
            });
        let mut conditions = self.uplink.link;
        for (_, impairment) in self.impairments.read().iter() {
            match impairment {
                Impairment::Partition { direction, links } => {
                    let is_cut =
                        if is_control { links.includes_control() } else { links.includes_peers() };
                    is_blocked |= is_cut && direction.includes(path.is_inbound);
                }
                Impairment::Isolate(members) => {
                    is_blocked |= members.binary_search(&path.remote).is_err()
                }
                Impairment::Degrade(degraded) => conditions = *degraded,
            }
        }
        if let Some(lan) = self.find_lan(path) {
            conditions = lan.link;
        }
        conditions.delay += self.get_regional_delay(path.remote);
        is_blocked |= conditions.block_udp && !is_control;
        (!is_blocked).then_some(conditions)
    }

    /// Returns the one-way delay to the region of the controller or relay at `remote`, if that is one.
    pub(super) fn get_regional_delay(&self, remote: SocketAddr) -> Duration {
        let network = &self.underlay.network;
        let controller = network.find_server(remote);
        controller.map_or(Duration::ZERO, |it| network.get_controller_delay(self.uplink.region, it))
    }

    /// Returns the budget that packets on `path` count against, and the controller that sends them.
    pub(super) fn find_packet_budget(&self, path: Path) -> Option<(&PacketBudget, usize)> {
        let budget = self.underlay.packet_budget.as_ref().filter(|_| path.is_inbound)?;
        Some((budget, self.underlay.network.find_controller(path.remote)?))
    }

    /// Returns when a datagram with a payload of `size` bytes arrives, or `None` if it is lost.
    pub(super) fn schedule_datagram(
        &self,
        path: Path,
        size: usize,
        now: Instant,
    ) -> Option<Instant> {
        let conditions = self.get_conditions(path)?;
        let size = size + UDP_HEADER_BYTES;
        if conditions.mtu.is_some_and(|mtu| size > mtu.into())
            || conditions.rate_kbit_s.is_some()
                && self.get_drain_time(path) > now + MAX_QUEUEING_DELAY
        {
            return None;
        }
        if sample_loss(&conditions) {
            let Underlay { network, history, .. } = &*self.underlay;
            history.record(Event::DatagramLost {
                node: self.node,
                peer: network.find_node(path.remote),
            });
            return None;
        }
        Some(self.serialize_packet(&conditions, path, size, now) + sample_delay(&conditions))
    }

    /// Returns when a TCP segment with a payload of `size` bytes arrives, after any retransmissions.
    pub(super) fn schedule_segment(
        &self,
        conditions: &Link,
        path: Path,
        size: usize,
        now: Instant,
    ) -> Instant {
        let timeout = MIN_RETRANSMISSION_TIMEOUT + 2 * conditions.delay + conditions.jitter;
        let losses = (0..MAX_RETRANSMISSION_COUNT).take_while(|_| sample_loss(conditions));
        self.serialize_packet(conditions, path, size + TCP_HEADER_BYTES, now)
            + sample_delay(conditions)
            + losses.map(|attempt| timeout * (1 << attempt)).sum::<Duration>()
    }

    /// Returns when the rate limit has passed everything that was sent in the direction of `path`.
    pub(super) fn get_drain_time(&self, path: Path) -> Instant {
        self.drained_at.lock()[usize::from(path.is_inbound)]
    }

    /// Queues a packet of `size` bytes behind the budget and the rate limit, and returns when it has
    /// passed them.
    fn serialize_packet(
        &self,
        conditions: &Link,
        path: Path,
        size: usize,
        now: Instant,
    ) -> Instant {
        let budget = self.find_packet_budget(path);
        let now = now + budget.map_or(Duration::ZERO, |(it, sender)| it.queue_packets(sender, 1));
        let Some(rate_kbit_s) = conditions.rate_kbit_s else { return now };
        let duration = Duration::from_micros(size as u64 * 8000 / u64::from(rate_kbit_s.get()));
        let drained_at = &mut self.drained_at.lock()[usize::from(path.is_inbound)];
        *drained_at = now.max(*drained_at) + duration;
        *drained_at
    }
}

pub fn get_max_segment_size(conditions: &Link) -> usize {
    usize::from(conditions.mtu.unwrap_or(DEFAULT_MTU)) - TCP_HEADER_BYTES
}

fn sample_loss(conditions: &Link) -> bool {
    conditions.loss > 0.0 && rand::random::<f64>() < conditions.loss
}

fn sample_delay(conditions: &Link) -> Duration {
    match conditions.jitter {
        Duration::ZERO => conditions.delay,
        jitter => conditions.delay + jitter.mul_f64(rand::random()),
    }
}
