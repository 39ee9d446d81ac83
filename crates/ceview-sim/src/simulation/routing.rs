//! Carries datagrams between machines and relays.

use std::net::SocketAddr;

use anyhow::{Result, bail, ensure};
use ceview_tunnel::Transmit;

use super::Simulation;
use super::network::Datagram;
use super::underlay::list_controller_addresses;

impl Simulation {
    pub(super) fn advance_replicas(&mut self) -> Result<()> {
        for index in 0..self.replicas.len() {
            let replica = &mut self.replicas[index];
            if !replica.is_running(self.environment.now_ms) {
                replica.inbox.clear();
                continue;
            }
            replica.advance(&mut self.environment, &mut self.cluster, &self.machines)?;
            for transmit in replica.advance_relay(&self.environment).iter_transmits() {
                let source = self.replicas[index].get_source_address(transmit.destination);
                self.route_transmit(source, transmit)?;
            }
        }
        Ok(())
    }

    pub(super) fn route_transmit(
        &mut self,
        source: SocketAddr,
        transmit: Transmit<'_>,
    ) -> Result<()> {
        let (environment, destination) = (&mut self.environment, transmit.destination);
        let now_ms = environment.now_ms;
        ensure!(
            source.is_ipv4() == destination.is_ipv4(),
            "{source} has no route to {destination}"
        );
        let mut relays = self.replicas.iter_mut().enumerate();
        let inbox = if let Some((_, replica)) =
            relays.find(|it| list_controller_addresses(it.0).contains(&destination))
        {
            Some(&mut replica.inbox)
        } else if let Some(machine) = self
            .machines
            .iter_mut()
            .find(|it| it.attachment.get_public_address(it.slot) == destination)
        {
            let is_reachable = machine.attachment.is_reachable_from(source, now_ms)
                && now_ms >= machine.tunnel_ingress_blocked_until_ms.max(machine.paused_until_ms);
            is_reachable.then_some(&mut machine.inbox)
        } else if self
            .machines
            .iter()
            .any(|it| it.attachment.get_local_address(it.slot) == destination)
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
                    source,
                    due_ms: environment.draw_due_time(),
                    bytes: bytes.to_vec(),
                });
            }
        }
        inbox.into_iter().for_each(|inbox| inbox.append(&mut arrivals));
        Ok(())
    }
}
