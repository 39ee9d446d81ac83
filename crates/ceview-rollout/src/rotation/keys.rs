//! The public keys of each enrolled node, and where the node is in replacing them.

use ceview_model::{ChangeId, Generation, IdentityKey, Keys, NodeId, WireguardKey};
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::key_index::KeyIndex;
use crate::invariant::ensure;
use crate::node_map::NodeMap;
use crate::{ClusterTime, InvariantError, PublicKeys};

/// `request` is the generation that asked the node for new keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyPhase {
    Stable,
    Missed(MissedRotation),
    Generating {
        rotation: ChangeId,
        request: Generation,
    },
    /// The new keys are committed, and wait for an accept wave.
    Offered {
        rotation: ChangeId,
        request: Generation,
        new_keys: PublicKeys,
    },
    Accepting {
        rotation: ChangeId,
        new_keys: PublicKeys,
    },
    Switched {
        rotation: ChangeId,
        new_keys: PublicKeys,
        switch: KeySwitch,
    },
    /// The node resynced with fresh keys in `generation`. Its own view keeps the WireGuard key of
    /// `old_keys` for the peers that have not heard of its cut-off (R12). No other view gets that key.
    Resynced {
        old_keys: PublicKeys,
        generation: Generation,
        unaware_peers: RoaringBitmap,
    },
}

/// The node became inactive during a rotation, or was when one started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MissedRotation {
    /// The node has to answer this when it resyncs.
    pub request: Generation,
    /// What the node had offered before.
    pub new_keys: Option<PublicKeys>,
    /// What the node still kept from an earlier resync.
    pub old_keys: Option<PublicKeys>,
    /// A rotation started after the node's newest keys were requested.
    pub is_superseded: bool,
}

/// A switched key whose predecessor is not retired yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeySwitch {
    pub generation: Generation,
    pub switched_at: ClusterTime,
    /// The owner and the peers that have not confirmed, unless by a recent watermark (R12).
    pub unconfirmed: RoaringBitmap,
    /// Set in place of `unconfirmed` until that is listed: the nodes that count as confirmed
    /// without a watermark.
    #[serde(with = "ceview_model::encoding::added")]
    pub confirmed: Option<RoaringBitmap>,
}

impl KeySwitch {
    pub fn is_confirmed(&self) -> bool {
        self.confirmed.is_none() && self.unconfirmed.is_empty()
    }
}

impl KeyPhase {
    pub fn get_rotation(&self) -> Option<ChangeId> {
        match *self {
            Self::Stable | Self::Missed(_) | Self::Resynced { .. } => None,
            Self::Generating { rotation, .. }
            | Self::Offered { rotation, .. }
            | Self::Accepting { rotation, .. }
            | Self::Switched { rotation, .. } => Some(rotation),
        }
    }

    /// Returns the key request in the node's view.
    pub fn get_request(&self) -> Option<Generation> {
        match *self {
            Self::Stable
            | Self::Resynced { .. }
            | Self::Accepting { .. }
            | Self::Switched { .. } => None,
            Self::Missed(MissedRotation { request, .. })
            | Self::Generating { request, .. }
            | Self::Offered { request, .. } => Some(request),
        }
    }

    pub fn get_new_keys(&self) -> Option<PublicKeys> {
        match *self {
            Self::Stable | Self::Generating { .. } | Self::Resynced { .. } => None,
            Self::Missed(missed) => missed.new_keys,
            Self::Offered { new_keys, .. }
            | Self::Accepting { new_keys, .. }
            | Self::Switched { new_keys, .. } => Some(new_keys),
        }
    }

    pub fn get_switch(&self) -> Option<&KeySwitch> {
        if let Self::Switched { switch, .. } = self { Some(switch) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeKeys {
    /// During a rotation, the old keys.
    pub keys: PublicKeys,
    pub created_at: ClusterTime,
    pub phase: KeyPhase,
}

impl NodeKeys {
    pub fn new(keys: PublicKeys, created_at: ClusterTime) -> Self {
        Self { keys, created_at, phase: KeyPhase::Stable }
    }

    fn iter(&self) -> impl Iterator<Item = PublicKeys> + Clone + use<> {
        std::iter::once(self.keys).chain(self.phase.get_new_keys().filter(|&it| it != self.keys))
    }

    /// Returns what the record of the node says while the node is active.
    pub fn to_record_keys(&self) -> Keys {
        let old = self.keys.wireguard;
        match self.phase {
            KeyPhase::Accepting { new_keys, .. } => {
                Keys::Accepting { old, new: new_keys.wireguard }
            }
            KeyPhase::Switched { new_keys, .. } => Keys::Switched { old, new: new_keys.wireguard },
            KeyPhase::Stable
            | KeyPhase::Missed(_)
            | KeyPhase::Resynced { .. }
            | KeyPhase::Generating { .. }
            | KeyPhase::Offered { .. } => Keys::Single(old),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct KeyTable {
    nodes: NodeMap<NodeKeys>,
    /// Keeps the keys of revoked nodes, so that those can be told.
    by_identity_key: KeyIndex,
    by_wireguard_key: KeyIndex,
    /// Set in a copy that is encoded for no earlier release.
    pub(super) omits_stored_index: bool,
}

/// Release 0.4.0 reads its index from the state. This release derives both from `nodes`.
#[derive(Serialize, Deserialize)]
struct StoredKeyTable {
    nodes: NodeMap<NodeKeys>,
    index: StoredKeyIndex,
}

/// Both lists are sorted.
#[derive(Serialize, Deserialize)]
struct StoredKeyIndex {
    by_identity_key: Vec<(IdentityKey, NodeId)>,
    wireguard_keys: Vec<WireguardKey>,
}

impl Serialize for KeyTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut by_identity_key, mut wireguard_keys): (Vec<_>, Vec<_>) = (self.iter_keys())
            .filter(|_| !self.omits_stored_index)
            .map(|(node_id, keys)| ((keys.identity, node_id), keys.wireguard))
            .unzip();
        by_identity_key.sort_unstable();
        wireguard_keys.sort_unstable();
        let index = StoredKeyIndex { by_identity_key, wireguard_keys };
        StoredKeyTable { nodes: self.nodes.clone(), index }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeyTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let nodes = StoredKeyTable::deserialize(deserializer)?.nodes;
        let table = Self { nodes, ..Self::default() };
        let [mut by_identity_key, mut by_wireguard_key] =
            [table.iter_keys().count(); 2].map(KeyIndex::with_capacity);
        for (node_id, keys) in table.iter_keys() {
            by_identity_key.insert(&keys.identity, node_id);
            by_wireguard_key.insert(&keys.wireguard, node_id);
        }
        Ok(Self { by_identity_key, by_wireguard_key, ..table })
    }
}

impl KeyTable {
    /// Returns `None` for a node that never enrolled.
    pub fn get(&self, node_id: NodeId) -> Option<&NodeKeys> {
        self.nodes.get(node_id)
    }

    pub fn get_phase(&self, node_id: NodeId) -> &KeyPhase {
        self.get(node_id).map_or(&KeyPhase::Stable, |keys| &keys.phase)
    }

    pub fn iter_identity_keys(&self, node_id: NodeId) -> impl Iterator<Item = IdentityKey> {
        self.get(node_id).into_iter().flat_map(NodeKeys::iter).map(|keys| keys.identity)
    }

    pub fn find_owner(&self, key: &IdentityKey) -> Option<NodeId> {
        self.by_identity_key.find(key, |id| self.iter_identity_keys(id).any(|it| it == *key))
    }

    fn find_wireguard_owner(&self, key: &WireguardKey) -> Option<NodeId> {
        self.by_wireguard_key.find(key, |id| self.nodes[id].iter().any(|it| it.wireguard == *key))
    }

    fn iter_keys(&self) -> impl Iterator<Item = (NodeId, PublicKeys)> {
        self.iter().flat_map(|(node_id, keys)| keys.iter().map(move |keys| (node_id, keys)))
    }

    /// Returns whether no node has either of `keys`. Peers identify a node by its WireGuard key,
    /// so a node that claimed another's could have that node's packets attributed to it.
    pub fn are_unused(&self, keys: &PublicKeys) -> bool {
        self.find_owner(&keys.identity).is_none()
            && self.find_wireguard_owner(&keys.wireguard).is_none()
    }

    /// Sets or deletes the keys of `node_id`. Those that it no longer has stop authenticating.
    pub(super) fn replace(&mut self, node_id: NodeId, mut keys: Option<NodeKeys>) {
        if let (Some(previous), Some(keys)) = (self.nodes.get(node_id), &mut keys)
            && (previous.keys, previous.phase.get_new_keys())
                == (keys.keys, keys.phase.get_new_keys())
        {
            return std::mem::swap(&mut self.nodes[node_id], keys);
        }
        let previous = self.nodes.remove(node_id);
        let [previous, current] = [&previous, &keys].map(|it| it.iter().flat_map(NodeKeys::iter));
        for removed in previous.clone().filter(|&old| !current.clone().any(|new| new == old)) {
            self.by_identity_key.remove(&removed.identity, node_id);
            self.by_wireguard_key.remove(&removed.wireguard, node_id);
        }
        for added in current.filter(|&new| !previous.clone().any(|old| old == new)) {
            self.by_identity_key.insert(&added.identity, node_id);
            self.by_wireguard_key.insert(&added.wireguard, node_id);
        }
        if let Some(keys) = keys {
            self.nodes.insert(node_id, keys);
        }
    }

    /// Returns the switch of `owner`, with its rotation.
    pub(super) fn get_switch_mut(&mut self, owner: NodeId) -> Option<(ChangeId, &mut KeySwitch)> {
        self.get_phase(owner).get_switch()?;
        match &mut self.nodes[owner].phase {
            KeyPhase::Switched { rotation, switch, .. } => Some((*rotation, switch)),
            _ => None,
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (NodeId, &NodeKeys)> {
        self.nodes.iter()
    }

    pub(super) fn check_invariants(&self) -> Result<(), InvariantError> {
        let mut key_count = 0;
        for (id, keys) in self.iter_keys() {
            ensure!(
                self.find_owner(&keys.identity) == Some(id)
                    && self.find_wireguard_owner(&keys.wireguard) == Some(id),
                "a key of node_id={id} is not in the index"
            );
            key_count += 1;
        }
        ensure!(
            self.by_identity_key.len() == key_count && self.by_wireguard_key.len() == key_count,
            "the key index does not have key_count={key_count} entries"
        );
        Ok(())
    }
}
