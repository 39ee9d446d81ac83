//! A node's projection of the mesh, and the updates that advance it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::model::{
    Addresses, Endpoints, Generation, Identity, KeyStep, Keys, NodeId, NodeRecord, RuleDelta,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub record: NodeRecord,
    pub endpoints: Arc<Endpoints>,
}

/// One edit of a node's view. A `NodeId` names the node itself or one of its peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    EditRules(Arc<RuleDelta>),
    AddPeer(Arc<Peer>),
    RemovePeer(NodeId),
    SetIdentity(NodeId, Arc<Identity>),
    SetAddresses(NodeId, Addresses),
    SetKeys(NodeId, Arc<Keys>),
    SetCutOff(NodeId, bool),
    SetKeyRequest(Option<Generation>),
    /// The short form of a `SetKeys`. Only sessions produce it.
    AdvanceKeys(NodeId, KeyStep),
    /// A `RemovePeer` whose only cause is that both ends have reported the peering idle. It needs
    /// the capability `IdleDrops`.
    RemoveIdlePeer(NodeId),
}

/// What one generation changes on one node. Like nodes share the allocation.
pub type Delta = Arc<[Operation]>;

impl Operation {
    /// Returns the node whose record this operation adds, removes or edits.
    pub fn get_node_id(&self) -> Option<NodeId> {
        match self {
            Self::EditRules(_) | Self::SetKeyRequest(_) => None,
            Self::AddPeer(peer) => Some(peer.record.id),
            Self::RemovePeer(node_id)
            | Self::RemoveIdlePeer(node_id)
            | Self::SetIdentity(node_id, _)
            | Self::SetAddresses(node_id, _)
            | Self::SetKeys(node_id, _)
            | Self::AdvanceKeys(node_id, _)
            | Self::SetCutOff(node_id, _) => Some(*node_id),
        }
    }

    /// Writes the field that this operation sets, if any, into `record`.
    pub fn edit_record(&self, record: &mut NodeRecord) {
        match self {
            Self::SetIdentity(_, identity) => record.identity = identity.clone(),
            Self::SetAddresses(_, addresses) => record.addresses = *addresses,
            Self::SetKeys(_, keys) => record.keys = **keys,
            Self::AdvanceKeys(_, step) => {
                record.keys = record.keys.apply_step(step).expect("the update was validated")
            }
            Self::SetCutOff(_, is_cut_off) => record.is_cut_off = *is_cut_off,
            Self::EditRules(_)
            | Self::AddPeer(_)
            | Self::RemovePeer(_)
            | Self::RemoveIdlePeer(_)
            | Self::SetKeyRequest(_) => {}
        }
    }
}
