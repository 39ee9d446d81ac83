//! Decides when a packet arrives, from the conditions of a node's group and its active faults.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};

use crate::host::messages::Impairment;
use crate::scenario::{Direction, Link, Protocol};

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

/// The partitioned controllers, each with the direction that it loses.
pub type BlockedControllers = Arc<RwLock<Vec<(SocketAddr, Direction)>>>;

/// One direction between this node and a controller or peer.
#[derive(Clone, Copy)]
pub struct Path {
    pub protocol: Protocol,
    pub is_inbound: bool,
    pub remote: SocketAddr,
}

pub struct EmulatedLink {
    conditions: Link,
    /// By the fault's occurrence.
    impairments: RwLock<Vec<(u32, Impairment)>>,
    blocked_controllers: BlockedControllers,
    /// When the queue of the rate limit is empty, indexed by `is_inbound`. TCP and UDP share it.
    drained_at: Mutex<[Instant; 2]>,
}

impl EmulatedLink {
    pub fn new(conditions: Link, blocked_controllers: BlockedControllers) -> Self {
        let drained_at = Mutex::new([Instant::now(); 2]);
        Self { conditions, impairments: RwLock::default(), blocked_controllers, drained_at }
    }

    pub fn add_impairment(&self, occurrence: u32, impairment: Impairment) {
        self.impairments.write().push((occurrence, impairment));
    }

    pub fn remove_impairment(&self, occurrence: u32) {
        self.impairments.write().retain(|(other, _)| *other != occurrence);
    }

    pub fn is_impaired(&self) -> bool {
        !self.impairments.read().is_empty()
    }

    /// Returns `None` if nothing passes on `path`.
    pub(super) fn get_conditions(&self, path: Path) -> Option<Link> {
        let is_control = path.protocol == Protocol::Tcp;
        let mut is_blocked = is_control
            && self.blocked_controllers.read().iter().any(|(address, direction)| {
                *address == path.remote && direction.includes(!path.is_inbound)
            });
        let mut conditions = self.conditions;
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
        is_blocked |= conditions.block_udp && !is_control;
        (!is_blocked).then_some(conditions)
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
            || sample_loss(&conditions)
        {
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

    /// Queues `size` bytes behind the rate limit, and returns when the last of them has passed it.
    fn serialize_packet(
        &self,
        conditions: &Link,
        path: Path,
        size: usize,
        now: Instant,
    ) -> Instant {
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
