//! The serialized form of a connection-tracking entry.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::TCP;
use serde::{Deserialize, Serialize};

use super::flow::{Flow, FlowEnds, FlowPorts, REVOKED_TIMEOUT};
use super::policy::Verdict;
use super::tcp::{ESTABLISHED_TIMEOUT, TcpState};
use super::{AddressPair, Direction, FlowAddresses};
use crate::packet::Port;

/// Relates the instants of this process to those of the machine's other processes. The wall clock
/// cannot, because a step would reopen an expired flow or end an open one.
#[derive(Clone, Copy, Debug)]
pub struct FlowClock {
    /// Records of another boot are void, because the applications that had the flows have ended.
    pub boot_id: u128,
    pub instant: Instant,
    /// The reading of the machine's monotonic clock at `instant`.
    pub monotonic_time: Duration,
}

impl FlowClock {
    /// Returns the reading of the monotonic clock at `instant`.
    pub fn to_millis(self, instant: Instant) -> u64 {
        let time = self.monotonic_time + instant.saturating_duration_since(self.instant);
        time.saturating_sub(self.instant.saturating_duration_since(instant)).as_millis() as u64
    }

    /// Returns the instant of the reading `millis`, but none after `latest`.
    pub fn to_instant(self, millis: u64, latest: Instant) -> Instant {
        let time = Duration::from_millis(millis.min(self.to_millis(latest)));
        let instant = self.instant + time.saturating_sub(self.monotonic_time);
        instant.checked_sub(self.monotonic_time.saturating_sub(time)).unwrap_or(instant)
    }
}

/// One flow outside its tracker.
#[derive(Clone, Debug)]
pub(crate) struct FlowRecord {
    pub(super) ports: FlowPorts,
    /// The remote port in the tunnel, if the application sees another.
    pub(super) wire_remote_port: Option<Port>,
    pub(super) flow: Flow,
}

/// A later record with the same key replaces an earlier one of the same peer.
pub(super) type RecordKey = (FlowPorts, AddressPair, Ipv4Addr);

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedFlow {
    ports: FlowPorts,
    wire_remote_port: Option<Port>,
    application: AddressPair,
    /// `None` if equal to `application`.
    wire: Option<AddressPair>,
    initiator: Direction,
    is_reversed: bool,
    has_outlived_address: bool,
    is_bound: bool,
    verdict: Verdict,
    used_at_ms: u64,
    expires_at_ms: u64,
    tcp: Option<TcpState>,
}

impl FlowRecord {
    pub(super) fn get_key(&self) -> RecordKey {
        (self.ports, self.flow.addresses.wire, self.get_remote_address())
    }

    pub fn is_probe(&self) -> bool {
        self.flow.is_probe
    }

    /// Returns the address at which the application sees the peer.
    pub fn get_remote_address(&self) -> Ipv4Addr {
        self.flow.addresses.application.remote
    }

    /// Returns the ends and the initiator of a TCP connection that may exist.
    pub fn to_connection(&self) -> Option<(FlowEnds, Direction)> {
        let ends = self.ports.to_ends(self.flow.addresses.application);
        self.flow.may_be_connected().then_some((ends, self.flow.initiator))
    }

    pub fn encode(self, clock: FlowClock) -> EncodedFlow {
        let Self { ports, wire_remote_port, flow } = self;
        let FlowAddresses { application, wire } = flow.addresses;
        EncodedFlow {
            ports,
            wire_remote_port,
            application,
            wire: (wire != application).then_some(wire),
            initiator: flow.initiator,
            is_reversed: flow.is_reversed,
            has_outlived_address: flow.has_outlived_address,
            is_bound: flow.is_bound,
            verdict: flow.verdict,
            used_at_ms: clock.to_millis(flow.used_at),
            expires_at_ms: clock.to_millis(flow.expires_at),
            tcp: (ports.protocol == TCP).then_some(flow.tcp),
        }
    }
}

impl EncodedFlow {
    pub fn decode(self, clock: FlowClock, now: Instant) -> FlowRecord {
        let Self { ports, wire_remote_port, application, .. } = self;
        let max_timeout = if ports.protocol == TCP { ESTABLISHED_TIMEOUT } else { REVOKED_TIMEOUT };
        let expires_at = clock.to_instant(self.expires_at_ms, now + max_timeout);
        let addresses = FlowAddresses { application, wire: self.wire.unwrap_or(application) };
        let flow = Flow {
            expires_at,
            used_at: clock.to_instant(self.used_at_ms, now),
            recorded_until: Some(expires_at),
            has_outlived_address: self.has_outlived_address,
            is_bound: self.is_bound,
            is_reversed: self.is_reversed,
            verdict: self.verdict,
            tcp: self.tcp.unwrap_or_default(),
            ..Flow::new(now, self.initiator, addresses)
        };
        FlowRecord { ports, wire_remote_port, flow }
    }
}
