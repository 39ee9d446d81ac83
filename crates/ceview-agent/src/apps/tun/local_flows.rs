//! Finds the connections to the node's replaced addresses from its own machine and its containers.
//!
//! They never cross the filter, so only the kernel's sockets show that they hold an address (R24).

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{FlowSummary, Listener, NodeRecord, TCP, UDP};

use super::plan::Configuration;
use super::sockets::{Connection, list_bindings, list_open_connections, list_udp_connections};

/// A scan lists every connection of the machine, between two packets.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LocalFlows {
    /// Each has the node as its peer, and the replaced address at both ends.
    pub flows: BTreeSet<FlowSummary>,
    scanned_at: Option<Instant>,
}

impl LocalFlows {
    /// Scans the sockets if that is due, or if an address of `installed` would otherwise be deleted.
    /// `kept_addresses` stay on the interface for other reasons.
    pub fn update_flows(
        &mut self,
        node: &NodeRecord,
        installed: &Configuration,
        kept_addresses: &BTreeSet<Ipv4Addr>,
    ) -> io::Result<()> {
        let addresses = installed.addresses.iter().copied();
        let replaced = BTreeSet::from_iter(addresses.filter(|&it| node.addresses.has_replaced(it)));
        if replaced.is_empty() {
            *self = Self::default();
            return Ok(());
        }
        let is_held = |address: &Ipv4Addr| self.flows.iter().any(|flow| flow.local == *address);
        if self.scanned_at.is_some_and(|time| time.elapsed() < SCAN_INTERVAL)
            && replaced.difference(kept_addresses).all(is_held)
        {
            return Ok(());
        }
        let listeners = BTreeSet::from_iter(list_bindings()?.into_iter().map(|it| it.listener));
        let tcp = list_open_connections()?.into_iter().map(|it| (TCP, it));
        let connections = tcp.chain(list_udp_connections()?.into_iter().map(|it| (UDP, it)));
        let to_flow = |(protocol, Connection { local, remote })| {
            let address =
                [*local.ip(), *remote.ip()].into_iter().find(|it| replaced.contains(it))?;
            let is_accepted = listeners.contains(&Listener { protocol, port: local.port() });
            let is_local =
                installed.addresses.contains(remote.ip()) || !installed.is_routed(*remote.ip());
            is_local.then(|| FlowSummary {
                is_inbound: false,
                peer: node.id,
                protocol,
                port: if is_accepted { local.port() } else { remote.port() },
                local: address,
                remote: address,
            })
        };
        self.flows = connections.filter_map(to_flow).collect();
        self.scanned_at = Some(Instant::now());
        Ok(())
    }
}
