//! Requests from a node's handles.

use std::net::Ipv4Addr;
use std::task::Poll;
use std::time::{Duration, Instant};

use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_node::{Now, Refusal, StopReason};
use tokio::sync::oneshot;

use super::{HandoverState, NodeTask, TurnContext};
use crate::command::Command;
use crate::wakers::Source;

/// A turn takes commands until it has handled this many packets, or this many other commands.
const MAX_PACKETS_PER_TURN: usize = 128;
const LOOKUP_TIMEOUT: Duration = ceview_node::Node::LOOKUP_TIMEOUT;
const MAX_LOOKUP_COUNT: usize = 1 << 14;
/// How long a clean shutdown waits for the release of the lease.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// A `resolve` call that waits for a peering, or for the node to start forwarding.
pub(super) struct Lookup {
    target: PeerTarget,
    reply: oneshot::Sender<Result<Ipv4Addr, Refusal>>,
    is_requested: bool,
    /// Set for an address that the node knows as retired: when the node last sent a heartbeat for it.
    probed_at: Option<Instant>,
    /// The end of the lookup, or of the wait for that heartbeat's answer.
    pub deadline: Instant,
    expires_at: Instant,
}

impl From<Lookup> for Command {
    fn from(lookup: Lookup) -> Self {
        Self::Resolve(lookup.target, lookup.reply)
    }
}

impl NodeTask {
    pub(super) fn poll_commands(&mut self, turn: &mut TurnContext<'_>) {
        let mut packet_count = 0;
        while packet_count < MAX_PACKETS_PER_TURN {
            // When every handle is gone, the node keeps running without commands.
            let Poll::Ready(Some(command)) =
                self.commands.poll_recv(&mut self.wakers.get_context(Source::Commands))
            else {
                return;
            };
            packet_count += match &command {
                Command::SendPackets(batch) | Command::ReceiveLegacyPackets(batch) => {
                    batch.len().max(1)
                }
                _ => 1,
            };
            self.handle_command(command, turn);
        }
        self.wakers.mark_ready(Source::Commands);
    }

    fn handle_command(&mut self, command: Command, turn: &mut TurnContext<'_>) {
        match command {
            Command::SendPackets(batch) => self.send_packets(&batch, turn),
            #[cfg(feature = "egress-bypass")]
            #[expect(clippy::disallowed_methods, reason = "only the lab sends this command")]
            Command::SendPacketsIgnoringRules(batch) => {
                for packet in batch.iter() {
                    self.node.handle_packet_ignoring_rules(packet, turn.now, turn.output);
                }
            }
            Command::ReceiveLegacyPackets(batch) => batch
                .iter()
                .for_each(|it| self.node.handle_legacy_packet(it, turn.now, turn.output)),
            Command::OpenPort(port) => self.port = Some(port),
            Command::Resolve(target, reply) => self.start_lookup(target, reply, turn.now),
            Command::FindNode(query, reply) => _ = reply.send(query.find_node(&self.node)),
            Command::ReadNode(read) => read(&self.node),
            Command::AttachInterface(interface) => self.attach_interface(interface, turn.now),
            Command::TakeInterfaceSnapshot(reply) => {
                drop(reply.send(self.take_interface_snapshot(turn.now)))
            }
            Command::FinishInterfaceUpdate(result) => {
                self.finish_interface_update(result, turn.now)
            }
            Command::SetFormerExclusions(prefixes) => {
                self.node.set_former_exclusions(prefixes, turn.now.instant)
            }
            Command::Fail(error) => self.exit = Some(Err(*error)),
            Command::GetStatus(reply) => drop(reply.send(self.build_report(turn.now))),
            Command::GetMetrics(reply) => drop(reply.send(self.collect_metrics(turn.now))),
            Command::GetDoctorSubject(reply) => {
                drop(reply.send(self.build_doctor_subject(usize::MAX, turn.now)))
            }
            Command::CaptureProbe(capture) => self.probe_captures.push(capture),
            Command::Diagnose(command) => self.handle_diagnostic_command(*command, turn),
            Command::SetListenersBound => {
                self.node.set_listeners_bound();
                self.finish_start();
                self.flush_output(turn);
            }
            Command::SetGatewayReport(report) => self.node.set_gateway_report(*report),
            Command::ImportUdpFlows(flows) => {
                self.node.import_udp_flows(&flows.0, flows.1, turn.now)
            }
            Command::SetDeviceRoute(address, route) => self.node.set_device_route(address, route),
            Command::SetControlPaused(is_paused) => {
                self.node.set_control_paused(is_paused, turn.now.instant)
            }
            Command::SetLocalEndpoints(endpoints) => {
                self.node.set_local_endpoints(&endpoints, turn.now, turn.output);
                self.flush_output(turn);
            }
            Command::HandleRouteChange => self.handle_route_change(turn),
            Command::RequestHeartbeat => self.node.request_heartbeat(crate::clock::read_now()),
            Command::ShutDown => {
                self.flush_output(turn);
                self.flush_send_queues();
                self.node.shut_down();
                self.node.request_flow_snapshot();
                self.shutdown_deadline.get_or_insert(turn.now.instant + SHUTDOWN_TIMEOUT);
            }
            Command::Freeze(reply) => {
                self.handover = Some(Box::new(HandoverState::Freezing(reply)))
            }
            Command::Crash => self.exit = Some(Ok(())),
        }
    }

    fn start_lookup(
        &mut self,
        target: PeerTarget,
        reply: oneshot::Sender<Result<Ipv4Addr, Refusal>>,
        now: Now,
    ) {
        let expires_at = now.instant + LOOKUP_TIMEOUT;
        let mut lookup = Lookup {
            target,
            reply,
            is_requested: false,
            probed_at: None,
            deadline: expires_at,
            expires_at,
        };
        if matches!(lookup.target, PeerTarget::Address(it) if self.node.is_retired(it)) {
            self.probe_controller(&mut lookup, now);
        }
        self.answer_lookup(lookup, now);
    }

    /// Sends a heartbeat for the `lookup` of a retired address, which waits for the controller's
    /// decision only while such heartbeats are answered.
    fn probe_controller(&mut self, lookup: &mut Lookup, now: Now) {
        self.node.request_heartbeat(now);
        lookup.probed_at = Some(now.instant);
        lookup.deadline = lookup.expires_at.min(now.instant + self.node.get_new_owner_timeout());
    }

    /// Answers the lookups that have a result or have timed out. The rest stay ordered by deadline.
    pub(super) fn answer_lookups(&mut self, now: Now) {
        for lookup in std::mem::take(&mut self.lookups) {
            self.answer_lookup(lookup, now);
        }
    }

    pub(super) fn refuse_lookups(&mut self, target: &PeerTarget, refusal: PeeringRefusal) {
        for lookup in self.lookups.extract_if(.., |lookup| lookup.target == *target) {
            self.node.record_refused_lookup(lookup.target, refusal, Instant::now());
            let _ = lookup.reply.send(Err(refusal.into()));
        }
    }

    fn queue_lookup(&mut self, lookup: Lookup) {
        let index = self.lookups.partition_point(|other| other.deadline <= lookup.deadline);
        self.lookups.insert(index, lookup);
    }

    fn answer_lookup(&mut self, mut lookup: Lookup, now: Now) {
        if (lookup.deadline..lookup.expires_at).contains(&now.instant)
            && lookup.probed_at.is_some_and(|time| self.node.is_served_since(time))
        {
            self.probe_controller(&mut lookup, now);
        }
        let can_wait = now.instant < lookup.deadline && self.lookups.len() < MAX_LOOKUP_COUNT;
        let found = match self.find_routed_address(&lookup.target, now) {
            Poll::Ready(found) => found,
            Poll::Pending if can_wait => return self.queue_lookup(lookup),
            Poll::Pending => Err(Refusal::PeeringTimeout),
        };
        let result = match found {
            Ok(Some(address)) => Ok(address),
            Ok(None) if can_wait => {
                if !std::mem::replace(&mut lookup.is_requested, true) {
                    self.node.request_peering(lookup.target.clone());
                }
                return self.queue_lookup(lookup);
            }
            Ok(None) if lookup.probed_at.is_some() && now.instant < lookup.expires_at => {
                Err(Refusal::AddressRetired)
            }
            Ok(None) => Err(match lookup.target {
                PeerTarget::Address(it) if self.node.is_address_released(it) => {
                    Refusal::AddressRetired
                }
                _ => Refusal::PeeringTimeout,
            }),
            // The node is starting, which usually takes a few milliseconds.
            Err(Refusal::Stopped(StopReason::NoLease | StopReason::ListenersNotBound))
                if can_wait && now.instant < self.started_at + LOOKUP_TIMEOUT =>
            {
                return self.queue_lookup(lookup);
            }
            Err(refusal) => Err(refusal),
        };
        let _ = lookup.reply.send(result);
    }
}
