//! Ends the connections that have no packet that would end them: by a reset, or by a keepalive that
//! the peer answers with one.

use std::time::{Duration, Instant};

use ceview_model::{TCP, UDP};
use serde::{Deserialize, Serialize};

use super::flow::{Flow, FlowPorts};
use super::policy::Verdict;
use super::{AddressPair, Direction, Filter, FilterContext};
use crate::packet::{Packet, Payload, SegmentKind, write_unreachable};
use crate::time::{Backoff, Deadline};
use crate::{FlowRefusal, Output, RefusalReason};

/// The first and the longest interval between two keepalives of a connection.
const KEEPALIVE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_secs(1), Duration::from_secs(600));

/// A flow as it appears in the tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WireFlow {
    ports: FlowPorts,
    addresses: AddressPair,
}

impl WireFlow {
    #[cfg(test)]
    pub fn from_ends(protocol: u8, ends: super::FlowEnds) -> Self {
        let (ports, addresses) = FlowPorts::split_ends(protocol, ends);
        Self { ports, addresses }
    }

    /// Returns the flow as its other end sees it.
    fn reverse(self) -> Self {
        let (FlowPorts { protocol, local_port, remote_port }, pair) = (self.ports, self.addresses);
        Self {
            ports: FlowPorts { protocol, local_port: remote_port, remote_port: local_port },
            addresses: AddressPair { local: pair.remote, remote: pair.local },
        }
    }
}

impl Filter {
    /// Returns the entry of `wire_flow`, and its application's ports.
    fn find_wire_flow(
        &mut self,
        wire_flow: WireFlow,
        now: Instant,
    ) -> Option<(FlowPorts, &mut Flow)> {
        let WireFlow { ports, addresses } = wire_flow;
        let ports = self.tracker.aliases.find_ports(addresses, ports).unwrap_or(ports);
        let mut flows = self.tracker.flows.get_mut(ports).iter_mut();
        Some((ports, flows.find(|it| it.addresses.wire == addresses && it.expires_at > now)?))
    }

    /// Returns the revoked TCP or UDP flow that the denied inbound `packet` continues, and whether the peer
    /// was notified of it before this call.
    pub fn take_revocation(&mut self, packet: &Packet, now: Instant) -> Option<(WireFlow, bool)> {
        let Payload::Segment(segment) = packet.payload else { return None };
        let is_continued = match segment.kind {
            SegmentKind::Tcp(tcp) => !tcp.is_opening() && !tcp.is_reset,
            _ => packet.protocol == UDP,
        };
        let direction = Direction::Inbound;
        let wire_flow = WireFlow {
            ports: direction.build_ports(
                packet.protocol,
                segment.source_port,
                segment.destination_port,
            ),
            addresses: direction.get_addresses(packet),
        };
        let (_, flow) = self.find_wire_flow(wire_flow, now)?;
        (is_continued && flow.verdict != Verdict::Allowed)
            .then(|| (wire_flow, std::mem::replace(&mut flow.is_peer_notified, true)))
    }

    /// Lists the revoked TCP connections of which the peer was not notified, and marks them as notified.
    /// If `are_all_revoked`, the verdicts are ignored.
    pub fn take_revoked_connections(
        &mut self,
        are_all_revoked: bool,
        now: Instant,
    ) -> Vec<WireFlow> {
        let mut connections = Vec::new();
        for (ports, flow) in self.tracker.flows.iter_mut() {
            let is_due = match flow.verdict {
                Verdict::Allowed => are_all_revoked,
                Verdict::Revoked { .. } => !flow.is_peer_notified,
            };
            if is_due && ports.protocol == TCP && !flow.tcp.is_closed() && flow.expires_at > now {
                flow.is_peer_notified = true;
                let addresses = flow.addresses.wire;
                let ports = self.tracker.aliases.find_wire_ports(addresses, ports).unwrap_or(ports);
                connections.push(WireFlow { ports, addresses });
            }
        }
        connections
    }

    /// Tells the application that the peer has revoked `peer_flow`, which is as the peer sees it. The verdict
    /// stays, because the peer can allow the flow again without a change of this node's rules.
    pub fn handle_peer_revocation(
        &mut self,
        peer_flow: WireFlow,
        now: Instant,
        output: &mut Output,
    ) {
        let reason = RefusalReason::DeniedByPolicy;
        let Some((ports, flow)) = self.find_wire_flow(peer_flow.reverse(), now) else { return };
        if flow.verdict != Verdict::Allowed && !flow.take_unreported_revocation() {
            return;
        }
        flow.report_end(output, ports, reason);
        match ports.protocol {
            TCP if flow.verdict == Verdict::Allowed => flow.record_local_reset(now),
            UDP => write_unreachable(output, &flow.to_refusal(ports, reason)),
            _ => {}
        }
    }

    /// Resets the TCP connections that the rules no longer allow. An idle connection has no packet
    /// that would trigger its revalidation.
    pub fn reset_revoked(&mut self, context: &FilterContext<'_>, output: &mut Output) {
        for (ports, flow) in self.tracker.flows.iter_mut() {
            if ports.protocol == TCP
                && flow.has_known_initiator()
                && !flow.revalidate(context, ports)
                && flow.take_unreported_revocation()
            {
                flow.report_end(output, ports, context.get_denial_reason());
            }
        }
    }

    /// Starts to probe the TCP connections whose service port satisfies `is_selected`. Returns whether
    /// there is one, which makes [`Self::poll_keepalives`] due.
    pub fn start_keepalives(&mut self, now: Instant, is_selected: impl Fn(u16) -> bool) -> bool {
        let mut is_due = false;
        for (ports, flow) in self.tracker.flows.iter_mut() {
            if ports.protocol == TCP && is_selected(ports.get_service_port(flow.initiator)) {
                flow.tcp.needs_keepalive = true;
                is_due |= flow.needs_keepalive(now);
            }
        }
        if is_due {
            self.keepalive_backoff = Some(Backoff::default());
        }
        is_due
    }

    /// Returns the keepalives that are due. A connection gets them until its peer sends a segment.
    pub fn poll_keepalives(&mut self, deadline: &mut Deadline) -> Vec<Vec<u8>> {
        let ((first_interval, max_interval), now) = (KEEPALIVE_INTERVAL_RANGE, deadline.now);
        let backoff = self.keepalive_backoff.as_mut();
        if backoff.and_then(|it| it.take_round(deadline, first_interval, max_interval)).is_none() {
            return Vec::new();
        }
        let mut flows =
            self.tracker.flows.iter().filter(|(_, flow)| flow.needs_keepalive(now)).peekable();
        if flows.peek().is_none() {
            self.keepalive_backoff = None;
        }
        flows.filter_map(|(ports, flow)| flow.build_keepalive(ports, now)).collect()
    }

    /// Tells the application of every flow that it has ended with the peering, and passes each
    /// datagram flow to `record_flow`.
    pub fn reset_all(
        &self,
        now: Instant,
        output: &mut Output,
        reason: RefusalReason,
        mut record_flow: impl FnMut(FlowRefusal),
    ) {
        for (ports, flow) in self.tracker.flows.iter().filter(|(_, flow)| flow.expires_at > now) {
            flow.report_end(output, ports, reason);
            if ports.protocol != TCP {
                record_flow(flow.to_refusal(ports, reason));
            }
        }
    }
}
