//! The policy stage: whether the rules allow a flow in the direction of its initiator (R7).

use std::cell::Cell;
use std::time::Instant;

use ceview_model::{NodeRecord, NodeView, TCP};
use serde::{Deserialize, Serialize};

use super::flow::{Flow, FlowEnds, FlowPorts, REVOKED_TIMEOUT};
use super::translation::TunnelAddresses;
use super::{Direction, RuleVersion, UntrackedConnections};
use crate::RefusalReason;
use crate::flow_log::MatchedFlow;
use crate::packet::{Packet, Payload, Segment};

/// Each peer gets an equal share of this many entries, within `FLOW_LIMIT_RANGE`.
const NODE_FLOW_BUDGET: usize = 1 << 24;
const FLOW_LIMIT_RANGE: (usize, usize) = (1024, 65_536);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Allowed,
    Revoked { is_reported: bool },
}

/// Everything outside the connection tracker on which the fate of a packet depends.
pub(crate) struct FilterContext<'a> {
    view: &'a NodeView,
    /// The node whose traffic is filtered.
    pub local: &'a NodeRecord,
    /// The peer that the tunnel authenticates.
    pub peer: &'a NodeRecord,
    pub rule_version: &'a RuleVersion,
    pub untracked: &'a UntrackedConnections,
    pub max_flow_count: usize,
    pub now: Instant,
    /// The flow of the last packet that was checked in this context, for the flow log.
    pub matched_flow: Cell<Option<MatchedFlow>>,
}

impl<'a> FilterContext<'a> {
    /// Returns the context for the traffic between the owner of `view` and `peer`.
    pub fn new(
        view: &'a NodeView,
        peer: &'a NodeRecord,
        rule_version: &'a RuleVersion,
        untracked: &'a UntrackedConnections,
        now: Instant,
    ) -> Self {
        let (local, max_flow_count) = (&view.local, get_max_flow_count(view));
        Self {
            view,
            local,
            peer,
            rule_version,
            untracked,
            max_flow_count,
            now,
            matched_flow: Cell::new(None),
        }
    }

    pub(super) fn set_matched_flow(&self, initiator: Direction, ports: FlowPorts, is_new: bool) {
        let (protocol, port) = (ports.protocol, ports.get_service_port(initiator));
        self.matched_flow.set(Some(MatchedFlow { initiator, protocol, port, is_new }));
    }

    pub(super) fn allows(&self, initiator: Direction, ports: FlowPorts) -> bool {
        let (source, destination) =
            initiator.orient(self.local.as_subject(), self.peer.as_subject());
        let port = ports.get_service_port(initiator);
        self.get_legacy_state().is_unfiltered(self.peer.legacy)
            || !self.get_legacy_state().is_peer_unreachable(self.peer)
                && self
                    .view
                    .list_rule_sets_for(self.peer.id)
                    .into_iter()
                    .flatten()
                    .any(|it| it.allows(source, destination, ports.protocol, port))
    }

    fn get_legacy_state(&self) -> ceview_model::LegacyState {
        self.untracked.select_legacy_state(self.local)
    }

    /// Returns whether the rules allow a TCP connection between `ends` that `initiator` opens.
    pub fn allows_connection(&self, initiator: Direction, ends: FlowEnds) -> bool {
        self.allows(initiator, FlowPorts::split_ends(TCP, ends).0)
    }

    /// Returns whether the inbound `packet` may open a flow.
    pub fn can_open_inbound(&self, packet: &Packet) -> bool {
        let Payload::Segment(Segment { source_port, destination_port, .. }) = packet.payload else {
            return false;
        };
        let ports = Direction::Inbound.build_ports(packet.protocol, source_port, destination_port);
        packet.can_open_flow()
            && self.peer.addresses.contains(packet.source)
            && self.allows(Direction::Inbound, ports)
    }

    pub(super) fn get_addresses(&self) -> TunnelAddresses {
        TunnelAddresses { own: self.local.addresses, peer: self.peer.addresses }
    }

    pub fn get_denial_reason(&self) -> RefusalReason {
        if self.get_legacy_state().is_peer_unreachable(self.peer) {
            RefusalReason::PeerCutOff
        } else {
            RefusalReason::DeniedByPolicy
        }
    }
}

/// Returns how many entries the table for one peer of `view` holds.
pub(crate) fn get_max_flow_count(view: &NodeView) -> usize {
    let (min_count, max_count) = FLOW_LIMIT_RANGE;
    (NODE_FLOW_BUDGET / view.peers.len().max(1)).clamp(min_count, max_count)
}

impl Flow {
    /// Returns whether the current rules allow the flow in the direction of its initiator.
    pub fn revalidate(&mut self, context: &FilterContext<'_>, ports: FlowPorts) -> bool {
        let (version, port) = (context.rule_version, ports.get_service_port(self.initiator));
        let previous = std::mem::replace(&mut self.rule_version, version.get_number());
        if previous != version.get_number() {
            self.is_inbound_allowed = None;
        }
        if !version.is_verdict_current(previous, ports.protocol, port) {
            if context.allows(self.initiator, ports) {
                // Allowing the flow again does not undo the reset that its application got.
                if ports.protocol == TCP && self.verdict == (Verdict::Revoked { is_reported: true })
                {
                    self.record_local_reset(context.now);
                }
                self.verdict = Verdict::Allowed;
            } else if self.verdict == Verdict::Allowed {
                self.verdict = Verdict::Revoked { is_reported: false };
                self.is_peer_notified = false;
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
        if self.revalidate(context, ports) && (direction == self.initiator || !self.is_reversed) {
            return true;
        }
        let is_allowed = direction != self.initiator && context.allows(direction, ports);
        if is_allowed {
            // Which end sent first is chance if the ports are equal.
            self.is_reversed = !self.is_reversed && ports.local_port != ports.remote_port;
            (self.initiator, self.verdict) = (direction, Verdict::Allowed);
            self.recorded_until = None;
        }
        is_allowed
    }

    /// Returns whether this node has opened the flow, and its rules would not let the peer open it.
    ///
    /// Two nodes can each have opened a flow that the other denies, because a source holds both versions
    /// of a staged change (R38). Each would take the other's datagrams for replies.
    pub fn is_only_outbound(&mut self, context: &FilterContext<'_>, ports: FlowPorts) -> bool {
        self.revalidate(context, ports);
        let allows_inbound = || context.allows(Direction::Inbound, ports);
        self.initiator == Direction::Outbound
            && !*self.is_inbound_allowed.get_or_insert_with(allows_inbound)
    }

    /// Marks a revocation as known to the local application. Returns whether it was unknown.
    pub fn take_unreported_revocation(&mut self) -> bool {
        let is_unreported = self.verdict == Verdict::Revoked { is_reported: false };
        if is_unreported {
            self.verdict = Verdict::Revoked { is_reported: true };
        }
        is_unreported
    }
}
