//! Finds peers by address and by key. It is updated in proportion to each view change.

use std::net::Ipv4Addr;

use ceview_model::{Addresses, Keys, NodeId, NodeRecord, WireguardKey};

use crate::HashMap;

#[derive(Default)]
pub(crate) struct Directory {
    /// `None` marks an address that a renumber has retired.
    owners_by_address: HashMap<Ipv4Addr, Option<NodeId>>,
    owners_by_key: HashMap<WireguardKey, NodeId>,
}

impl Directory {
    pub fn find_by_address(&self, address: Ipv4Addr) -> Option<NodeId> {
        *self.owners_by_address.get(&address)?
    }

    pub fn find_by_key(&self, key: WireguardKey) -> Option<NodeId> {
        self.owners_by_key.get(&key).copied()
    }

    pub fn is_retired(&self, address: Ipv4Addr) -> bool {
        self.owners_by_address.get(&address) == Some(&None)
    }

    pub fn iter_retired(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.owners_by_address.iter().filter(|(_, owner)| owner.is_none()).map(|(&it, _)| it)
    }

    /// Does nothing if `address` has an owner.
    pub fn mark_retired(&mut self, address: Ipv4Addr) {
        self.owners_by_address.entry(address).or_insert(None);
    }

    /// Forgets the retired addresses, which a new renumber can assign again.
    pub fn forget_retired(&mut self) {
        self.owners_by_address.retain(|_, owner| owner.is_some());
    }

    /// Does nothing if `address` has an owner.
    pub fn forget_retired_address(&mut self, address: Ipv4Addr) {
        if self.is_retired(address) {
            self.owners_by_address.remove(&address);
        }
    }

    /// Removes what `previous` has and `current` lacks. Within one view change, all removals must
    /// precede the insertions, because a backlog can move an address from one node to another.
    pub fn remove_stale(&mut self, previous: &NodeRecord, current: Option<&NodeRecord>) {
        for address in previous.addresses.iter() {
            match current {
                None => drop(self.owners_by_address.remove(&address)),
                Some(current) if current.addresses.contains(address) => {}
                Some(_) => drop(self.owners_by_address.insert(address, None)),
            }
        }
        for key in previous.keys.iter() {
            if current.is_none_or(|current| !current.keys.contains(key))
                && self.find_by_key(key) == Some(previous.id)
            {
                self.owners_by_key.remove(&key);
            }
        }
    }

    /// Inserts what the peer `current` has and `previous` lacked.
    pub fn insert_new(&mut self, previous: Option<&NodeRecord>, current: &NodeRecord) {
        let addresses = previous.map(|record| record.addresses);
        for address in current.addresses.iter() {
            if !addresses.is_some_and(|addresses: Addresses| addresses.contains(address)) {
                self.owners_by_address.insert(address, Some(current.id));
            }
        }
        let keys = previous.map(|record| &record.keys);
        for key in current.keys.iter() {
            if !keys.is_some_and(|keys: &Keys| keys.contains(key)) {
                // A node that claims another's public key must not take over its handshakes.
                self.owners_by_key.entry(key).or_insert(current.id);
            }
        }
    }
}
