//! One connection-tracking entry.

use std::net::SocketAddrV4;
use std::time::{Duration, Instant};

use ceview_model::{ICMP, TCP};

use super::origins::is_server_port;
use super::{AddressPair, Direction, FilterContext, FlowAddresses, ServiceKey};
use crate::packet::{Port, SegmentKind, TcpFields, build_keepalive, write_reset};
use crate::{Event, FlowRefusal, Output, RefusalReason};

const TCP_ESTABLISHED_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// Both ends have sent a FIN, and data can still be missing. Linux retransmits for about 16 min.
const TCP_CLOSING_TIMEOUT: Duration = Duration::from_secs(20 * 60);
/// For a connection that has seen only one direction, a reset, or the acknowledgements of both FINs.
const TCP_TRANSITORY_TIMEOUT: Duration = Duration::from_secs(120);
/// A closed connection needs its addresses for this long, to answer a retransmitted FIN.
const TCP_CLOSE_GRACE: Duration = Duration::from_secs(3);
/// A more recent packet does the work of a keepalive.
const MIN_KEEPALIVE_IDLE_TIME: Duration = Duration::from_millis(200);
/// A revoked entry stays, so that its packets are not taken for those of another flow.
const REVOKED_TIMEOUT: Duration = Duration::from_secs(600);
pub(crate) const DATAGRAM_TIMEOUT: Duration = Duration::from_secs(180);
const ICMP_TIMEOUT: Duration = Duration::from_secs(30);

/// With the peer and both addresses, this identifies a flow (R16).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct FlowPorts {
    pub protocol: u8,
    pub local_port: Port,
    pub remote_port: Port,
}

impl FlowPorts {
    pub fn to_service_key(self, origin: Direction) -> ServiceKey {
        let port = self.get_service_port(origin);
        ServiceKey { is_inbound: origin == Direction::Inbound, protocol: self.protocol, port }
    }

    /// Returns the local and the remote end.
    pub fn to_ends(self, addresses: AddressPair) -> (SocketAddrV4, SocketAddrV4) {
        (
            SocketAddrV4::new(addresses.local, self.local_port as u16),
            SocketAddrV4::new(addresses.remote, self.remote_port as u16),
        )
    }

    /// Returns whether the ports suggest that a packet in `direction` comes from the server.
    pub fn is_from_server(self, direction: Direction) -> bool {
        is_server_port(self.get_service_port(direction.reverse()), self.get_service_port(direction))
    }

    /// Returns whether a later packet's verdict can depend on which end opened the flow.
    pub fn needs_origin(self) -> bool {
        self.protocol == TCP || self.protocol != ICMP && self.local_port != self.remote_port
    }

    /// Returns the port by which rules select this flow if it was opened in direction `origin`.
    pub fn get_service_port(self, origin: Direction) -> u16 {
        match origin {
            _ if self.protocol == ICMP => 0,
            Direction::Outbound => self.remote_port as u16,
            Direction::Inbound => self.local_port as u16,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Allowed,
    Revoked { is_reported: bool },
}

#[derive(Debug)]
pub(super) struct Flow {
    pub addresses: FlowAddresses,
    pub expires_at: Instant,
    /// When the last packet passed.
    pub used_at: Instant,
    pub origin: Direction,
    /// The application has sent to the remote address after the peer lost it.
    pub has_outlived_address: bool,
    /// The application's last packet came from another address than the one in use.
    pub is_bound: bool,
    /// The flow was opened against `origin`, and revoked. Its datagrams are no replies.
    pub is_reversed: bool,
    verdict: Verdict,
    /// The version under which `verdict` was computed.
    rule_version: u64,
    tcp: TcpState,
}

#[derive(Debug, Default)]
struct TcpState {
    /// Tells a retransmitted SYN from a new connection on the same ports.
    initial_sequence: Option<u32>,
    /// The last sequence number that the local application sent, and the next that it expects.
    local_numbers: Option<(u32, u32)>,
    local_window: u16,
    /// The peer may have reset its end, and has sent nothing since.
    needs_keepalive: bool,
    local_reset: Option<LocalReset>,
    /// Both indexed by `Direction`.
    has_segment: [bool; 2],
    fins: [FinState; 2],
    is_reset: bool,
}

/// The filter has reset the application, which has sent only resets since, and the rule has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LocalReset {
    Sent,
    /// A later segment has also passed, which an application that ignored the reset would answer.
    Probed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum FinState {
    #[default]
    Unsent,
    /// `end` is the number that acknowledges the FIN.
    Sent {
        end: u32,
    },
    Acknowledged,
}

impl Flow {
    /// Creates the entry for a flow that the rules of `context` allow in direction `origin`.
    pub fn new(context: &FilterContext<'_>, origin: Direction, addresses: FlowAddresses) -> Self {
        Self {
            addresses,
            expires_at: context.now,
            used_at: context.now,
            origin,
            has_outlived_address: false,
            is_bound: false,
            is_reversed: false,
            verdict: Verdict::Allowed,
            rule_version: context.rule_version.get_number(),
            tcp: TcpState::default(),
        }
    }

    /// Returns the direction in which the flow was opened, even if it has been reversed since.
    pub fn get_first_origin(&self) -> Direction {
        if self.is_reversed { self.origin.reverse() } else { self.origin }
    }

    /// Returns whether the flow can still carry data.
    pub fn is_open(&self, now: Instant) -> bool {
        let margin = match self.tcp.is_closed() {
            true => TCP_TRANSITORY_TIMEOUT - TCP_CLOSE_GRACE,
            false => Duration::ZERO,
        };
        self.verdict == Verdict::Allowed && self.expires_at > now + margin
    }

    /// Returns false for a segment on this flow's ports that opens another flow.
    pub fn contains(&self, direction: Direction, kind: &SegmentKind) -> bool {
        match kind {
            SegmentKind::Tcp(tcp) if tcp.is_opening() => {
                direction == self.origin && self.tcp.initial_sequence == Some(tcp.sequence)
            }
            SegmentKind::IcmpRequest => direction == self.origin,
            _ => true,
        }
    }

    /// Returns whether the current rules allow the flow in its original direction (R7).
    pub fn revalidate(&mut self, context: &FilterContext<'_>, ports: FlowPorts) -> bool {
        let (version, port) = (context.rule_version, ports.get_service_port(self.origin));
        let previous = std::mem::replace(&mut self.rule_version, version.get_number());
        if !version.is_verdict_current(previous, ports.protocol, port) {
            if context.allows(self.origin, ports) {
                // Allowing the flow again does not undo the reset that its application got.
                if ports.protocol == TCP && self.verdict == (Verdict::Revoked { is_reported: true })
                {
                    (self.tcp.is_reset, self.tcp.local_reset) = (true, Some(LocalReset::Sent));
                    let closed_until = context.now + TCP_TRANSITORY_TIMEOUT - TCP_CLOSE_GRACE;
                    self.expires_at = self.expires_at.min(closed_until);
                }
                self.verdict = Verdict::Allowed;
            } else if self.verdict == Verdict::Allowed {
                self.verdict = Verdict::Revoked { is_reported: false };
                self.expires_at = self.expires_at.min(context.now + REVOKED_TIMEOUT);
            }
        }
        self.verdict == Verdict::Allowed
    }

    /// Returns whether a datagram in `direction` passes. Both ends can send on one pair of ports,
    /// each under its own rule, so a revoked flow goes on in a direction that is still allowed.
    pub fn admit_datagram(
        &mut self,
        context: &FilterContext<'_>,
        ports: FlowPorts,
        direction: Direction,
    ) -> bool {
        if self.revalidate(context, ports) && (direction == self.origin || !self.is_reversed) {
            return true;
        }
        let is_allowed = direction != self.origin && context.allows(direction, ports);
        if is_allowed {
            // Which end sent first is chance if the ports are equal.
            self.is_reversed = !self.is_reversed && ports.local_port != ports.remote_port;
            (self.origin, self.verdict) = (direction, Verdict::Allowed);
        }
        is_allowed
    }

    /// Returns whether the entry has only the peer's word that its TCP connection exists.
    pub fn is_unconfirmed(&self) -> bool {
        self.tcp.initial_sequence.is_none()
            && self.tcp.has_segment[Direction::Inbound as usize]
            && !self.tcp.has_segment[Direction::Outbound as usize]
    }

    /// Corrects the direction in which the flow was opened, and revokes it if no rule allows that.
    pub fn set_origin(&mut self, context: &FilterContext<'_>, ports: FlowPorts, origin: Direction) {
        self.origin = origin;
        if !context.allows(origin, ports) {
            self.verdict = Verdict::Revoked { is_reported: false };
        }
    }

    /// Keeps a datagram flow whose application sends, although the node passes nothing.
    pub fn postpone_expiry(&mut self, now: Instant) {
        self.expires_at = self.expires_at.max(now + DATAGRAM_TIMEOUT);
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
    /// the segments that follow the filter's reset, so the kernel may never do so.
    pub fn is_reset_confirmed(&self, now: Instant) -> bool {
        self.tcp.local_reset == Some(LocalReset::Probed)
            && now >= self.used_at + MIN_KEEPALIVE_IDLE_TIME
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

    /// Marks a revocation as known to the local application. Returns whether it was unknown.
    pub fn take_unreported_revocation(&mut self) -> bool {
        let is_unreported = self.verdict == Verdict::Revoked { is_reported: false };
        if is_unreported {
            self.verdict = Verdict::Revoked { is_reported: true };
        }
        is_unreported
    }

    pub fn to_refusal(&self, ports: FlowPorts, reason: RefusalReason) -> FlowRefusal {
        let (local, remote) = ports.to_ends(self.addresses.application);
        FlowRefusal { protocol: ports.protocol, local, remote, reason }
    }

    /// Makes the flow need keepalives until the peer's next segment.
    pub fn request_keepalives(&mut self) {
        self.tcp.needs_keepalive = true;
    }

    /// Returns whether the application waits for data on a TCP connection that the peer may have reset.
    pub fn needs_keepalive(&self, now: Instant) -> bool {
        self.tcp.needs_keepalive
            && self.is_open(now)
            && !self.tcp.is_reset
            && self.tcp.fins[Direction::Inbound as usize] == FinState::Unsent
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

impl TcpState {
    /// Returns whether the outbound `segment` is a result of [`Flow::build_keepalive`].
    fn is_pending_keepalive(&self, segment: &TcpFields) -> bool {
        self.needs_keepalive
            && !self.is_reset
            && !segment.is_reset
            && segment.sequence_length == 0
            && self.local_numbers.is_some_and(|(sent, expected)| {
                (segment.sequence, segment.acknowledgment) == (sent.wrapping_sub(1), Some(expected))
            })
    }

    /// Returns the timeout of the entry after `segment`.
    fn observe(&mut self, direction: Direction, segment: &TcpFields) -> Duration {
        if segment.is_opening() {
            self.initial_sequence = Some(segment.sequence);
        }
        self.has_segment[direction as usize] = true;
        if direction == Direction::Inbound {
            self.needs_keepalive = false;
            self.local_reset = self.local_reset.and(Some(LocalReset::Probed));
        }
        let end = segment.sequence.wrapping_add(segment.sequence_length);
        if segment.is_fin && self.fins[direction as usize] != FinState::Acknowledged {
            self.fins[direction as usize] = FinState::Sent { end };
        }
        let reverse_fin = &mut self.fins[direction.reverse() as usize];
        if segment.acknowledgment.is_some_and(|end| *reverse_fin == FinState::Sent { end }) {
            *reverse_fin = FinState::Acknowledged;
        }
        if segment.is_reset {
            self.is_reset = true;
        } else if direction == Direction::Outbound {
            // The application ignores a reset with a wrong sequence number, and then sends on.
            (self.is_reset, self.local_reset, self.local_window) = (false, None, segment.window);
            self.local_numbers = Some((end, segment.acknowledgment.unwrap_or(0)));
        }
        // The local application vouches for a connection whose entry was lost in a restart.
        let is_resumed = self.initial_sequence.is_none()
            && self.has_segment[Direction::Outbound as usize]
            && self.fins == [FinState::Unsent; 2];
        if self.is_closed() || !(self.has_segment == [true; 2] || is_resumed) {
            TCP_TRANSITORY_TIMEOUT
        } else if self.fins.contains(&FinState::Unsent) {
            TCP_ESTABLISHED_TIMEOUT
        } else {
            TCP_CLOSING_TIMEOUT
        }
    }

    fn is_closed(&self) -> bool {
        self.is_reset || self.fins == [FinState::Acknowledged; 2]
    }
}
