//! UDP echo flows through the real tunnels, and the checks of P2 and P3 on what they deliver.

use std::net::SocketAddrV4;

use anyhow::{Result, bail, ensure};
use etherparse::{NetSlice, PacketBuilder, SlicedPacket, TransportSlice};

use super::clones::MachineIndex;
use super::cluster::read_real_time;
use super::{Machine, RECOVERY_TIMEOUT_MS, Simulation};
use crate::Slot;
use crate::oracle::is_member;
use crate::policy::format_name;

const MAX_GAP_MS: u64 = 2000;
/// A flow without replies is opened anew at this interval, with a fresh lookup of its addresses.
const REOPEN_INTERVAL_MS: u64 = 1500;

pub struct Flow {
    pub source: Slot,
    pub destination: Slot,
    pub port: u16,
    pub paused_until_ms: u64,
    /// When the last probe that reached the destination was sent.
    pub last_delivered_ms: Option<u64>,
    pub last_reply_ms: Option<u64>,
    /// The longest time between replies while P3 covered the flow.
    pub max_gap_ms: u64,
    /// When a fault last had the flow's peering reported idle.
    pub(super) reported_idle_ms: Option<u64>,
    /// The addresses stay the same for as long as replies arrive, as those of a connection do (R16).
    addresses: Option<(SocketAddrV4, SocketAddrV4)>,
    opened_at_ms: u64,
    next_probe_ms: u64,
    /// Since when P3 has covered the flow without a break.
    promised_since_ms: Option<u64>,
    /// A reply has arrived since then.
    is_established: bool,
}

impl Flow {
    pub fn new(source: Slot, destination: Slot, port: u16) -> Self {
        Self {
            source,
            destination,
            port,
            paused_until_ms: 0,
            last_delivered_ms: None,
            last_reply_ms: None,
            max_gap_ms: 0,
            reported_idle_ms: None,
            addresses: None,
            opened_at_ms: 0,
            next_probe_ms: 0,
            promised_since_ms: None,
            is_established: false,
        }
    }

    /// Ends the flow's connection. It opens a new one at `until_ms`.
    pub(super) fn close_until(&mut self, until_ms: u64) {
        (self.paused_until_ms, self.addresses) = (until_ms, None);
    }

    pub(super) fn get_key(&self) -> (Slot, Slot, u16) {
        (self.source, self.destination, self.port)
    }
}

/// The payload of a probe or reply.
#[derive(Clone, Copy, Debug)]
struct Probe {
    flow: u64,
    is_reply: bool,
    /// The time of the probe, which its reply repeats.
    sent_ms: u64,
    /// The oldest version of the rules that was in force when this packet was sent.
    oldest_version: u64,
    /// The `process_number` of the machine that sent this packet.
    process_number: u64,
}

impl Probe {
    fn to_packet(self, source: SocketAddrV4, destination: SocketAddrV4) -> Vec<u8> {
        let fields = [
            self.flow,
            self.is_reply.into(),
            self.sent_ms,
            self.oldest_version,
            self.process_number,
        ];
        let mut packet = Vec::new();
        PacketBuilder::ipv4(source.ip().octets(), destination.ip().octets(), 64)
            .udp(source.port(), destination.port())
            .write(&mut packet, fields.map(u64::to_le_bytes).as_flattened())
            .expect("a probe fits a packet");
        packet
    }

    /// Returns the probe with its source and destination, or `None` for an ICMP error.
    fn from_packet(packet: &[u8]) -> Result<Option<(Self, SocketAddrV4, SocketAddrV4)>> {
        let sliced = SlicedPacket::from_ip(packet)?;
        let (Some(NetSlice::Ipv4(ip)), Some(TransportSlice::Udp(udp))) =
            (sliced.net, sliced.transport)
        else {
            return Ok(None);
        };
        let (&[flow, is_reply, sent_ms, oldest_version, process_number], []) =
            udp.payload().as_chunks()
        else {
            bail!("P3: a payload has {} bytes", udp.payload().len());
        };
        let [flow, is_reply, sent_ms, oldest_version, process_number] =
            [flow, is_reply, sent_ms, oldest_version, process_number].map(u64::from_le_bytes);
        let probe = Self { flow, is_reply: is_reply != 0, sent_ms, oldest_version, process_number };
        let source = SocketAddrV4::new(ip.header().source_addr(), udp.source_port());
        let destination = SocketAddrV4::new(ip.header().destination_addr(), udp.destination_port());
        ensure!(
            probe.to_packet(source, destination)[20..] == packet[20..],
            "P3: {probe:?} has a wrong checksum"
        );
        Ok(Some((probe, source, destination)))
    }
}

impl Simulation {
    pub(super) fn send_probes(&mut self, slot: Slot) {
        let now_ms = self.environment.now_ms;
        for index in 0..self.flows.len() {
            let flow = &self.flows[index];
            if flow.source != slot || now_ms < flow.next_probe_ms.max(flow.paused_until_ms) {
                continue;
            }
            let last_success_ms = flow.opened_at_ms.max(flow.last_reply_ms.unwrap_or(0));
            if flow.addresses.is_none()
                || (!flow.is_established && now_ms >= last_success_ms + REOPEN_INTERVAL_MS)
            {
                self.flows[index].addresses = self.look_up_addresses(index);
                self.flows[index].opened_at_ms = now_ms;
            }
            self.flows[index].next_probe_ms = now_ms + self.probe_interval_ms;
            if let Some((source, destination)) = self.flows[index].addresses {
                let oldest_version = *self.cluster.oracle.get_versions_in_force().start() as u64;
                let process_number = self.machines[slot].process_number;
                let probe = Probe {
                    flow: index as u64,
                    is_reply: false,
                    sent_ms: now_ms,
                    oldest_version,
                    process_number,
                };
                self.machines[slot].send_packet(&probe.to_packet(source, destination));
            }
        }
    }

    fn look_up_addresses(&mut self, index: usize) -> Option<(SocketAddrV4, SocketAddrV4)> {
        let flow = &self.flows[index];
        let (view, name) = (self.machines[flow.source].get_view()?, format_name(flow.destination));
        let known = view
            .peers
            .values()
            .map(|peer| &peer.record)
            .find(|record| record.identity.name == name);
        let remote =
            known.or_else(|| self.cluster.mesh.find_node(&name).ok().map(|node| &node.record))?;
        let source_port = 1024 + (self.environment.now_ms / 100 % 2000) as u16 * 32 + index as u16;
        Some((
            SocketAddrV4::new(view.local.addresses.active(), source_port),
            SocketAddrV4::new(remote.addresses.active(), flow.port),
        ))
    }

    /// Empties the output of a machine: sends its datagrams, and answers its probes.
    pub(super) fn drain_output(&mut self, index: MachineIndex) -> Result<()> {
        let (slot, now_ms) = (self.get_machine(index).slot, self.now_ms());
        while !self.get_machine(index).output.is_empty() {
            let mut output = std::mem::take(&mut self.get_machine_mut(index).output);
            for transmit in output.iter_transmits() {
                let machine = self.get_machine_mut(index);
                if now_ms >= machine.tunnel_egress_blocked_until_ms
                    && !machine.attachment.is_udp_blocked
                {
                    machine.attachment.record_sent(transmit.destination, now_ms);
                    let source = machine.attachment.get_public_address(slot);
                    self.route_transmit(source, transmit)?;
                }
            }
            self.route_frames_to_relays(index, &output);
            for packet in output.iter_packets() {
                self.handle_delivery(index, packet)?;
            }
            output
                .events
                .iter()
                .for_each(|event| self.environment.trace(|| format!("n{slot} {event:?}")));
            if self.get_machine(index).output.is_empty() {
                output.clear();
                self.get_machine_mut(index).output = output;
            }
        }
        Ok(())
    }

    fn handle_delivery(&mut self, index: MachineIndex, packet: &[u8]) -> Result<()> {
        let Some((probe, source, destination)) = Probe::from_packet(packet)? else { return Ok(()) };
        let (now_ms, oracle) = (self.environment.now_ms, &self.cluster.oracle);
        let (receiver, flow) = (self.get_machine(index), &self.flows[probe.flow as usize]);
        let (slot, process_number) = (receiver.slot, receiver.process_number);
        let sender = self.iter_all_machines().find(|it| it.process_number == probe.process_number);
        if let Some(sender) = sender {
            self.check_fence(sender, receiver)?;
            self.check_fence(receiver, sender)?;
        }
        // The rules that a clone enforces are checked on its view, and not on its packets.
        let has_clone = receiver.is_clone() || sender.is_some_and(Machine::is_clone);
        // A stale address can have a new owner, whose own rules then decide.
        let key = (flow.source, if probe.is_reply { flow.destination } else { slot }, flow.port);
        // Only its peer's filter stops a hostile sender, and `Oracle::check_nodes` checks that filter.
        let is_hostile = self.machines[key.0].is_hostile || self.machines[key.1].is_hostile;
        let oldest_version = if is_hostile {
            self.versions_by_slot[slot].min(probe.oldest_version as usize)
        } else {
            probe.oldest_version as usize
        };
        let is_revoked = |slot: Slot| {
            self.machines[slot]
                .get_view()
                .is_none_or(|view| !is_member(&self.cluster.mesh, &view.local))
        };
        let is_lost = |slot: Slot| {
            self.machines[slot].get_running_node().is_none_or(|it| oracle.runs_lost_history(&it))
        };
        let is_from_lost_history = self.restored_at_ms.is_some_and(|restored_at_ms| {
            probe.sent_ms <= restored_at_ms || is_lost(key.0) || is_lost(key.1)
        });
        let is_exempt = is_from_lost_history
            || has_clone
            || key.0 == key.1
            || (is_revoked(key.0) && is_revoked(key.1));
        let versions = oldest_version..=oracle.get_newest_version();
        ensure!(
            is_exempt
                || oracle.may_be_granted(key, (probe.sent_ms, read_real_time), is_hostile)
                || oracle.iter_verdicts(versions.clone(), key).any(|is_allowed| is_allowed),
            "P2: n{slot} received {probe:?} of flow={key:?}, which versions={versions:?} deny"
        );
        self.delivery_count += 1;
        let flow = &mut self.flows[probe.flow as usize];
        if probe.is_reply && flow.addresses == Some((destination, source)) {
            let gap_ms = now_ms - flow.last_reply_ms.replace(now_ms).unwrap_or(0);
            flow.max_gap_ms = flow.max_gap_ms.max(if flow.is_established { gap_ms } else { 0 });
            flow.is_established |=
                flow.promised_since_ms.is_some_and(|since_ms| probe.sent_ms >= since_ms);
        } else if !probe.is_reply && slot == flow.destination {
            flow.last_delivered_ms = Some(probe.sent_ms);
            let oldest_version = *oracle.get_versions_in_force().start() as u64;
            let reply = Probe { is_reply: true, oldest_version, process_number, ..probe };
            self.get_machine_mut(index).send_packet(&reply.to_packet(destination, source));
        }
        Ok(())
    }

    /// Checks P3 for each flow that it covers now.
    pub(super) fn check_gaps(&mut self) -> Result<()> {
        let now_ms = self.environment.now_ms;
        for index in 0..self.flows.len() {
            let is_promised = self.is_promised(&self.flows[index])?;
            let flow = &mut self.flows[index];
            if !is_promised {
                (flow.promised_since_ms, flow.is_established) = (None, false);
                continue;
            }
            let since_ms = *flow.promised_since_ms.get_or_insert(now_ms);
            let (start_ms, limit_ms) = match flow.last_reply_ms.filter(|_| flow.is_established) {
                Some(last_reply_ms) => (last_reply_ms, MAX_GAP_MS),
                None => (since_ms, RECOVERY_TIMEOUT_MS),
            };
            let (key, addresses) = (flow.get_key(), flow.addresses);
            ensure!(
                now_ms <= start_ms + limit_ms,
                "P3: flow={key:?} has no reply for {limit_ms} ms, with addresses={addresses:?}"
            );
        }
        Ok(())
    }

    /// Returns whether the flow is allowed by every version from its ends' own to the newest, and
    /// no fault of its tunnel or a cut-off exempts it. [`Self::check_availability`] makes sure that
    /// a node does not stop forwarding, and is not cut off, without a reason.
    fn is_promised(&self, flow: &Flow) -> Result<bool> {
        let (now_ms, oracle) = (self.environment.now_ms, &self.cluster.oracle);
        let ends = [flow.source, flow.destination];
        let is_available = |&slot: &Slot| now_ms >= self.machines[slot].get_tunnel_fault_end_ms();
        let [Some(source), Some(destination)] =
            ends.map(|slot| self.machines[slot].get_running_node())
        else {
            return Ok(false);
        };
        let versions = self.versions_by_slot[flow.source]
            .min(self.versions_by_slot[flow.destination])
            ..=oracle.get_newest_version();
        let is_allowed = now_ms >= flow.paused_until_ms
            && ends.iter().all(is_available)
            && source.is_forwarding
            && destination.is_forwarding
            && oracle
                .iter_inbound_verdicts(versions, flow.get_key(), destination.view.local.id)
                .all(|is_allowed| is_allowed)
            && oracle.are_current_members(&source, &destination);
        let is_peered = source.is_peered_with(&destination);
        let has_recovered = ends.iter().all(|&slot| self.has_recovered(slot));
        // An idle report drops a peering that is in use again, later if a fault delays the report.
        let since_ms = flow.promised_since_ms.map(|it| it.max(flow.reported_idle_ms.unwrap_or(0)));
        let is_settled =
            has_recovered && since_ms.is_some_and(|it| now_ms >= it + RECOVERY_TIMEOUT_MS);
        ensure!(
            !is_allowed || is_peered || !is_settled,
            "P3: flow={:?} lost its peering",
            flow.get_key()
        );
        // With controllers in reach, the peering has to return within the limit on gaps.
        Ok(is_allowed && (is_peered || has_recovered && flow.is_established))
    }
}
