//! The revoked machines of the old mesh, which even an observing node refuses (R8, R35).
//!
//! Such a node passes the traffic of every address that it does not know. So it has a record for each of
//! these, without a key or a tag, and with a state that accepts nothing from the old mesh.

use std::net::Ipv4Addr;

use ceview_model::{
    Addresses, Identity, Keys, LegacyState, NodeId, NodeRecord, Operation, Peer, WireguardKey,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::format_smolstr;

use crate::generations::Draft;
use crate::node_map::iter_ids;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockedMachines(pub imbl::OrdMap<NodeId, Ipv4Addr>);

/// The name of a removed node can have a new owner, so the record has one that no node can have.
fn build_peer(id: NodeId, address: Ipv4Addr) -> Peer {
    let name = format_smolstr!("(revoked {id})");
    let record = NodeRecord {
        id,
        identity: Identity { name, tags: Vec::new(), user: None, site: None }.into(),
        addresses: Addresses::Single(address),
        keys: Keys::Single(WireguardKey([0; 32])),
        is_cut_off: true,
        first_epoch: None,
        legacy: LegacyState::Retired,
    };
    Peer { record, endpoints: <_>::default() }
}

fn send_to_all(draft: &mut Draft, nodes: &RoaringBitmap, operation: Operation) {
    if !nodes.is_empty() {
        let index = draft.store_hashed(operation);
        iter_ids(nodes).for_each(|node_id| draft.send_stored(node_id, index));
    }
}

impl BlockedMachines {
    pub fn iter_peers(&self) -> impl Iterator<Item = (NodeId, Peer)> {
        self.0.iter().map(|(&id, &address)| (id, build_peer(id, address)))
    }

    pub fn insert(
        &mut self,
        draft: &mut Draft,
        observers: &RoaringBitmap,
        id: NodeId,
        address: Ipv4Addr,
    ) {
        self.0.insert(id, address);
        send_to_all(draft, observers, Operation::AddPeer(build_peer(id, address).into()));
    }

    pub fn remove(&mut self, draft: &mut Draft, observers: &RoaringBitmap, id: NodeId) {
        self.0.remove(&id);
        send_to_all(draft, observers, Operation::RemovePeer(id));
    }

    /// Follows a change of the observing nodes from `previous` to `current`.
    pub fn update_observers(
        &self,
        draft: &mut Draft,
        previous: &RoaringBitmap,
        current: &RoaringBitmap,
    ) {
        let (added, removed) = (current - previous, previous - current);
        for (id, peer) in self.iter_peers() {
            send_to_all(draft, &added, Operation::AddPeer(peer.into()));
            send_to_all(draft, &removed, Operation::RemovePeer(id));
        }
    }
}
