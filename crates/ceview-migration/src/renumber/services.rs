//! Remembers the services that listen on only one of their node's two addresses (R25).
//!
//! A report lacks a service that is stopped, or whose machine has just booted. So a service is
//! forgotten only when a report shows it on both addresses.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use crate::model::{AddressReport, Addresses, InterfaceReport, Listener, NodeId, UDP};
use serde::{Deserialize, Serialize};

/// Linux gives clients the ports from here on. Unlike in TCP, a client's socket looks like a server's.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// The address of each such service, by node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BoundServices(imbl::OrdMap<NodeId, BTreeMap<Listener, Ipv4Addr>>);

impl BoundServices {
    /// Merges the report of `node_id`, which has `addresses`, into what earlier ones showed.
    pub fn observe_report(
        &mut self,
        node_id: NodeId,
        addresses: Addresses,
        report: &InterfaceReport,
    ) {
        let Some(retiring) = addresses.retiring() else { return };
        let mut services = self.0.remove(&node_id).unwrap_or_default();
        match report.list_sole_addresses(addresses) {
            Some(reported) => {
                services.retain(|it, _| it.protocol != UDP || it.port < FIRST_EPHEMERAL_PORT);
                for (listener, sole_address) in reported {
                    services.remove(&listener);
                    let has_capacity = services.len() < AddressReport::MAX_BINDING_COUNT;
                    services.extend(sole_address.filter(|_| has_capacity).map(|it| (listener, it)));
                }
            }
            // An agent of release 0.2.0 cannot show that a service has both addresses.
            None => services = report.listeners.iter().map(|&it| (it, retiring)).collect(),
        }
        if !services.is_empty() {
            self.0.insert(node_id, services);
        }
    }

    pub fn transfer_services(&mut self, replaced: NodeId, successor: NodeId) {
        if let Some(services) = self.0.remove(&replaced) {
            self.0.insert(successor, services);
        }
    }

    /// Lists the services of `node_id` that listen only on `address`.
    pub fn list_services(&self, node_id: NodeId, address: Ipv4Addr) -> Vec<Listener> {
        let services = self.0.get(&node_id).into_iter().flatten();
        services.filter(|&(_, &it)| it == address).map(|(&listener, _)| listener).collect()
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }
}
