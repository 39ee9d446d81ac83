//! One connection-tracking entry.

use std::net::SocketAddrV4;
use std::time::{Duration, Instant};

use ceview_model::{ICMP, TCP};
use serde::{Deserialize, Serialize};

use super::policy::Verdict;
use super::tcp::{self, LocalSocket, TcpState};
use super::{AddressPair, Direction, FlowAddresses, ServiceKey};
use crate::packet::{Port, SegmentKind, build_keepalive, write_reset};
use crate::{Event, FlowRefusal, Output, RefusalReason};

/// A closed connection needs its addresses for this long, to answer a retransmitted FIN.
const TCP_CLOSE_GRACE: Duration = Duration::from_secs(3);
/// A more recent packet does the work of a keepalive.
const MIN_KEEPALIVE_IDLE_TIME: Duration = Duration::from_millis(200);
/// A socket answers a segment within this time, which covers a delayed acknowledgement.
const LOCAL_ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// A revoked entry stays, so that its packets are not taken for those of another flow.
pub(super) const REVOKED_TIMEOUT: Duration = Duration::from_secs(600);
pub(crate) const DATAGRAM_TIMEOUT: Duration = Duration::from_secs(180);
const ICMP_TIMEOUT: Duration = Duration::from_secs(30);

/// The local and the remote end of a flow, as its application sees them.
pub(crate) type FlowEnds = (SocketAddrV4, SocketAddrV4);

/// With the peer and both addresses, this identifies a flow (R16).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FlowPorts {
    pub protocol: u8,
    pub local_port: Port,
    pub remote_port: Port,
}

impl FlowPorts {
    pub fn to_service_key(self, initiator: Direction) -> ServiceKey {
        let port = self.get_service_port(initiator);
        ServiceKey { is_inbound: initiator == Direction::Inbound, protocol: self.protocol, port }
    }

    pub fn to_ends(self, addresses: AddressPair) -> FlowEnds {
        (
            SocketAddrV4::new(addresses.local, self.local_port as u16),
            SocketAddrV4::new(addresses.remote, self.remote_port as u16),
        )
    }

    /// The inverse of [`Self::to_ends`].
    pub fn split_ends(protocol: u8, (local, remote): FlowEnds) -> (Self, AddressPair) {
        (
            Self { protocol, local_port: local.port().into(), remote_port: remote.port().into() },
            AddressPair { local: *local.ip(), remote: *remote.ip() },
        )
    }

    /// Returns the port by which rules select this flow if it was opened in direction `initiator`.
    pub fn get_service_port(self, initiator: Direction) -> u16 {
        match initiator {
            _ if self.protocol == ICMP => 0,
            Direction::Outbound => self.remote_port as u16,
            Direction::Inbound => self.local_port as u16,
        }
    }
}

/// Whether a flow's initiator is known. Only then does the flow pass packets, or get a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum InitiatorState {
    Known,
    /// The machine has the TCP connection and no evidence of its initiator, so the node asks the peer.
    Pending,
    /// The peer has no evidence either, so each segment gets a reset.
    Lost,
}

#[derive(Clone, Debug)]
pub(super) struct Flow {
    pub addresses: FlowAddresses,
    pub expires_at: Instant,
    /// When the last packet passed.
    pub used_at: Instant,
    /// The expiry in the flow's last stored record, or `None` if no record describes the flow.
    pub recorded_until: Option<Instant>,
    /// The direction of the packet that opened the flow. The rules are evaluated for it.
    pub initiator: Direction,
    pub initiator_state: InitiatorState,
    /// The application has sent to the remote address after the peer lost it.
    pub has_outlived_address: bool,
    /// The application's last packet came from another address than the one in use.
    pub is_bound: bool,
    /// The flow was opened against `initiator`, and revoked. Its datagrams are no replies.
    pub is_reversed: bool,
    /// `ceview trace` opened the flow, so it is no use of its rule.
    pub is_probe: bool,
    pub verdict: Verdict,
    /// Whether the rules of `rule_version` let the peer open the flow, once a datagram has needed that.
    pub is_inbound_allowed: Option<bool>,
    /// The peer was sent a notice of the current revocation.
    pub is_peer_notified: bool,
    /// The version under which `verdict` was computed, or 0 if that was in an earlier run.
    pub rule_version: u64,
    pub tcp: TcpState,
}

impl Flow {
    /// Creates an entry that has seen no packet, and whose first packet evaluates the rules.
    pub fn new(now: Instant, initiator: Direction, addresses: FlowAddresses) -> Self {
        Self {
            addresses,
            expires_at: now,
            used_at: now,
            recorded_until: None,
            initiator,
            initiator_state: InitiatorState::Known,
            has_outlived_address: false,
            is_bound: false,
            is_reversed: false,
            is_probe: false,
            verdict: Verdict::Allowed,
            is_inbound_allowed: None,
            is_peer_notified: false,
            rule_version: 0,
            tcp: TcpState::default(),
        }
    }

    pub fn has_known_initiator(&self) -> bool {
        self.initiator_state == InitiatorState::Known
    }

    /// Returns the direction in which the flow was opened, even if it has been reversed since.
    pub fn get_first_initiator(&self) -> Direction {
        if self.is_reversed { self.initiator.reverse() } else { self.initiator }
    }

    /// Returns whether the flow can still carry data.
    pub fn is_open(&self, now: Instant) -> bool {
        let margin = match self.tcp.is_closed() {
            true => tcp::TRANSITORY_TIMEOUT - TCP_CLOSE_GRACE,
            false => Duration::ZERO,
        };
        self.verdict == Verdict::Allowed
            && self.tcp.local_socket == LocalSocket::Present
            && self.expires_at > now + margin
    }

    /// Returns whether this is a TCP connection that neither end nor the filter is known to have ended.
    pub fn may_be_connected(&self) -> bool {
        self.tcp.is_established() && self.verdict == Verdict::Allowed && self.has_known_initiator()
    }

    /// Returns false for a segment on this flow's ports that opens another flow.
    pub fn contains(&self, direction: Direction, kind: &SegmentKind) -> bool {
        match kind {
            SegmentKind::Tcp(tcp) if tcp.is_opening() => {
                direction == self.initiator && self.tcp.initial_sequence == Some(tcp.sequence)
            }
            SegmentKind::IcmpRequest => direction == self.initiator,
            _ => true,
        }
    }

    /// Returns whether a crash would lose something that a new record would keep. A record never
    /// outlasts its flow, and is renewed when it lacks a third of the flow's remaining time.
    pub fn needs_record(&self, protocol: u8, now: Instant) -> bool {
        match protocol {
            ICMP => false,
            _ if !self.has_known_initiator() => false,
            TCP if !self.tcp.is_established() => self.recorded_until > Some(self.expires_at),
            _ => self.recorded_until.is_none_or(|until| {
                until < self.expires_at && self.expires_at - until > (self.expires_at - now) / 3
            }),
        }
    }

    /// Keeps a datagram flow whose application sends, although the node passes nothing.
    pub fn postpone_expiry(&mut self, now: Instant) {
        self.expires_at = self.expires_at.max(now + DATAGRAM_TIMEOUT);
    }

    /// Records that the filter has reset the application, and that the rule has returned since.
    pub fn record_local_reset(&mut self, now: Instant) {
        (self.tcp.is_reset, self.tcp.local_socket) = (true, LocalSocket::Absent);
        self.expires_at = self.expires_at.min(now + tcp::TRANSITORY_TIMEOUT - TCP_CLOSE_GRACE);
    }

    /// Returns whether a reset has ended the connection, and it no longer holds its addresses.
    pub fn has_ended_by_reset(&self, now: Instant) -> bool {
        self.tcp.is_reset && !self.is_open(now)
    }

    /// Returns whether the peer has answered the application's SYN with a reset.
    pub fn is_refused(&self) -> bool {
        self.tcp.is_reset && self.tcp.local_numbers.is_some_and(|(_, expected)| expected == 0)
    }

    /// Returns whether the filter answers an inbound segment with a reset. A stateful firewall drops
    /// the segments of a connection that has ended, so the kernel may never do so.
    pub fn is_socket_gone(&self, now: Instant) -> bool {
        self.tcp.local_socket == LocalSocket::Probed && now >= self.used_at + LOCAL_ANSWER_TIMEOUT
    }

    /// Records a segment, whether or not it passed.
    pub fn observe(&mut self, now: Instant, direction: Direction, kind: &SegmentKind) {
        // Unanswered keepalives end with the entry, so they must not renew it.
        if direction == Direction::Outbound
            && matches!(kind, SegmentKind::Tcp(tcp) if self.tcp.is_pending_keepalive(tcp))
        {
            return;
        }
        let timeout = match kind {
            _ if self.verdict != Verdict::Allowed => REVOKED_TIMEOUT,
            SegmentKind::Tcp(tcp) => self.tcp.observe(direction, tcp),
            SegmentKind::Datagram => DATAGRAM_TIMEOUT,
            SegmentKind::IcmpRequest | SegmentKind::EchoReply => ICMP_TIMEOUT,
        };
        self.expires_at = now + timeout;
        if self.verdict == Verdict::Allowed {
            self.used_at = now;
        }
    }

    pub fn to_refusal(&self, ports: FlowPorts, reason: RefusalReason) -> FlowRefusal {
        let (local, remote) = ports.to_ends(self.addresses.application);
        FlowRefusal { protocol: ports.protocol, local, remote, reason }
    }

    /// Returns whether the application waits for data on a TCP connection that the peer may have reset.
    pub fn needs_keepalive(&self, now: Instant) -> bool {
        self.tcp.needs_keepalive
            && self.is_open(now)
            && !self.tcp.is_reset
            && !self.tcp.has_received_fin()
            // A SYN acknowledges nothing.
            && self.tcp.local_numbers.is_some_and(|(_, expected)| expected != 0)
    }

    /// Returns a keepalive in the application's name, unless the flow is busy.
    pub fn build_keepalive(&self, ports: FlowPorts, now: Instant) -> Option<Vec<u8>> {
        let ((sent, expected), window) = (self.tcp.local_numbers?, self.tcp.local_window);
        let ends = ports.to_ends(self.addresses.application);
        (now >= self.used_at + MIN_KEEPALIVE_IDLE_TIME)
            .then(|| build_keepalive(ends, sent, expected, window))
    }

    /// Tells the local application that the flow has ended, unless it has closed the flow itself.
    pub fn report_end(&self, output: &mut Output, ports: FlowPorts, reason: RefusalReason) {
        if ports.protocol == TCP && self.tcp.is_closed() {
            return;
        }
        let refusal = self.to_refusal(ports, reason);
        if let Some((sent, expected)) = self.tcp.local_numbers {
            write_reset(output, &refusal, expected, sent);
        }
        output.events.push(Event::FlowRefused(refusal));
    }
}
