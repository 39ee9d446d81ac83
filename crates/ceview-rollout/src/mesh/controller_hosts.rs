//! The addresses of the controllers' hosts, as the leader has resolved them (R27).

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Mesh;

/// The IPv4 addresses of each host name or literal in the controllers' node and peer addresses.
pub type HostAddresses = BTreeMap<String, BTreeSet<Ipv4Addr>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ControllerHosts {
    addresses: Arc<HostAddresses>,
    /// Set from the upgrade to version 5 until a leader commits `addresses`.
    pub is_pending: bool,
}

impl ControllerHosts {
    pub fn iter_addresses(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.addresses.values().flatten().copied()
    }
}

impl Mesh {
    /// Returns `None` if no leader has committed them since the upgrade to version 5.
    pub fn get_controller_hosts(&self) -> Option<&HostAddresses> {
        (!self.controller_hosts.is_pending).then_some(&self.controller_hosts.addresses)
    }

    /// Also removes the addresses of former hosts from the reports, which offline nodes cannot update.
    pub(super) fn set_controller_hosts(&mut self, addresses: &HostAddresses) {
        let hosts = ControllerHosts { addresses: Arc::new(addresses.clone()), is_pending: false };
        let previous = std::mem::replace(&mut self.controller_hosts, hosts).addresses;
        let removed = previous.iter().filter(|&(host, _)| !addresses.contains_key(host));
        let removed = BTreeSet::from_iter(removed.flat_map(|(_, it)| it).copied());
        for &address in removed.difference(&self.controller_hosts.iter_addresses().collect()) {
            self.address_reports.remove_controller(address);
        }
        self.is_subnet_check_due = true;
    }
}
