//! The addresses of the controllers' hosts, as the leader has resolved them (R27).

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use crate::Mesh;

/// The IPv4 addresses of each host name or literal in the controllers' node and peer addresses.
pub type HostAddresses = BTreeMap<String, BTreeSet<Ipv4Addr>>;

impl Mesh {
    /// Also removes the addresses of former hosts from the reports, which offline nodes cannot update.
    pub(super) fn set_controller_hosts(&mut self, addresses: &HostAddresses) {
        let previous = std::mem::replace(&mut self.controller_hosts, Arc::new(addresses.clone()));
        let removed = previous.iter().filter(|&(host, _)| !addresses.contains_key(host));
        let removed = BTreeSet::from_iter(removed.flat_map(|(_, it)| it));
        for &&address in removed.difference(&addresses.values().flatten().collect()) {
            self.address_reports.remove_controller(address);
        }
    }
}
