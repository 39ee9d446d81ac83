//! Carries datagrams and TLS frames between machines and relays.

use std::net::SocketAddr;

use anyhow::{Result, bail};
use ceview_model::ConnectionCheckRequest;
use ceview_tunnel::relay::Hop;
use ceview_tunnel::{Output, StreamCommand, Transmit};

use super::clones::{MachineIndex, find_machine_at};
use super::network::Datagram;
use super::underlay::{get_address_slot, list_controller_addresses};
use super::{PacketKind, Simulation};

impl Simulation {
    pub(super) fn advance_replicas(&mut self) -> Result<()> {
        for index in 0..self.servers.replicas.len() {
            let replica = &mut self.servers.replicas[index];
            if !replica.is_running(self.environment.now_ms) {
                replica.inbox.clear();
                continue;
            }
            replica.advance(&mut self.environment, &mut self.cluster, &self.machines)?;
            let output = replica.advance_relay(&self.environment);
            self.route_frames_to_machines(index, &output);
            for transmit in output.iter_transmits() {
                let replica = &mut self.servers.replicas[index];
                let source = replica.get_source_address(transmit.destination);
                let departures = transmit.iter_datagrams().map(|datagram| {
                    let is_check_request = ConnectionCheckRequest::has_type(datagram);
                    let kind = if is_check_request {
                        PacketKind::ConnectionCheckRequest
                    } else {
                        PacketKind::Relay
                    };
                    replica.interface.send_packet(kind, self.environment.now_ms)
                });
                let has_departed = departures.flatten().count() > 0;
                let is_check_request =
                    transmit.iter_datagrams().any(ConnectionCheckRequest::has_type);
                let machine =
                    find_machine_at(&mut self.machines, &mut self.clones, transmit.destination);
                let is_blocked =
                    machine.is_some_and(|it| !it.can_reach_replica(index, self.environment.now_ms));
                if has_departed && !(is_check_request && is_blocked) {
                    self.route_transmit(source, transmit)?;
                }
            }
        }
        Ok(())
    }

    /// A connection has the machine's public address, and is open whenever tunnel traffic passes.
    pub(super) fn route_frames_to_relays(&mut self, index: MachineIndex, output: &Output) {
        let (machine, due_ms) = (self.get_machine(index), self.environment.now_ms + 1);
        let source = Hop::Tls(machine.attachment.get_public_address(machine.slot));
        let can_send = due_ms > machine.tunnel_egress_blocked_until_ms;
        for (relay, frame) in iter_frames(output).filter(|_| can_send) {
            let mut replicas = self.servers.replicas.iter_mut().enumerate();
            if let Some((_, replica)) =
                replicas.find(|it| list_controller_addresses(it.0).contains(&relay))
            {
                replica.inbox.push(Datagram { source, due_ms, bytes: frame.into() });
            }
        }
    }

    fn route_frames_to_machines(&mut self, replica_index: usize, output: &Output) {
        let due_ms = self.environment.now_ms + 1;
        for (address, frame) in iter_frames(output) {
            let source = Hop::Tls(self.servers.replicas[replica_index].get_source_address(address));
            if let Some(machine) = find_machine_at(&mut self.machines, &mut self.clones, address)
                && due_ms > machine.tunnel_ingress_blocked_until_ms.max(machine.paused_until_ms)
            {
                machine.inbox.push(Datagram { source, due_ms, bytes: frame.into() });
            }
        }
    }

    pub(super) fn route_transmit(
        &mut self,
        source: SocketAddr,
        transmit: Transmit<'_>,
    ) -> Result<()> {
        let (environment, destination) = (&mut self.environment, transmit.destination);
        let now_ms = environment.now_ms;
        if source.is_ipv4() != destination.is_ipv4() {
            return Ok(());
        }
        let mut relays = self.servers.replicas.iter_mut().enumerate();
        let inbox = if let Some((_, replica)) =
            relays.find(|it| list_controller_addresses(it.0).contains(&destination))
        {
            Some(&mut replica.inbox)
        } else if let Some(machine) =
            find_machine_at(&mut self.machines, &mut self.clones, destination)
        {
            let is_reachable = machine.attachment.is_reachable_from(source, now_ms)
                && now_ms >= machine.tunnel_ingress_blocked_until_ms.max(machine.paused_until_ms);
            is_reachable.then_some(&mut machine.inbox)
        } else if self
            .machines
            .get(get_address_slot(destination))
            .is_some_and(|it| it.attachment.can_connect_to(destination))
        {
            None
        } else {
            bail!("{source} sent to the unknown endpoint {destination}");
        };
        let mut arrivals = Vec::new();
        for bytes in transmit.iter_datagrams() {
            let loss_rate = environment.datagram_loss_rate;
            let is_lost = inbox.is_none() || environment.sample_bool(loss_rate);
            environment.trace(|| {
                let (kind, size) = (bytes[0], bytes.len());
                format!(
                    "datagram {source} -> {destination} type={kind} size={size} is_lost={is_lost}"
                )
            });
            let copy_count =
                if is_lost { 0 } else { 1 + usize::from(environment.sample_bool(loss_rate)) };
            for _ in 0..copy_count {
                arrivals.push(Datagram {
                    source: Hop::Udp(source),
                    due_ms: environment.draw_due_time(),
                    bytes: bytes.to_vec(),
                });
            }
        }
        inbox.into_iter().for_each(|inbox| inbox.append(&mut arrivals));
        Ok(())
    }
}

fn iter_frames(output: &Output) -> impl Iterator<Item = (SocketAddr, &[u8])> {
    output.iter_stream_commands().filter_map(|command| match command {
        StreamCommand::Send(remote, frame, _) => Some((remote, frame)),
        StreamCommand::Close(_) | StreamCommand::Replace(_) => None,
    })
}
