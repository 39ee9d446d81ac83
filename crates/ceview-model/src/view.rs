//! A node's projection of the mesh, and the updates that advance it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Addresses, Endpoints, Generation, Head, Identity, KeyStep, Keys, NodeId, NodeRecord, RuleDelta,
    RuleSet, Service,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub record: NodeRecord,
    pub endpoints: Arc<Endpoints>,
}

/// One edit of a [`NodeView`]. A `NodeId` names the node itself or one of its peers.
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
    /// The short form of a `SetKeys`. Only sessions produce it, for [`crate::Capability::KeySteps`].
    AdvanceKeys(NodeId, KeyStep),
    /// A `RemovePeer` whose only cause is that both ends have reported the peering idle. It needs
    /// [`crate::Capability::IdleDrops`].
    RemoveIdlePeer(NodeId),
    /// It needs [`crate::Capability::LegacyStates`].
    SetLegacyState(NodeId, crate::LegacyState),
    /// It needs [`crate::Capability::AccessGrants`].
    EditAccess(Arc<crate::AccessEdit>),
    /// Stands for all rule edits up to here. Only the replay of a long backlog has it, for
    /// [`crate::Capability::RuleReplacements`].
    ReplaceRules(Arc<RuleSet>),
}

/// What one generation changes on one node. Like nodes share the allocation.
pub type Delta = Arc<[Operation]>;

/// Every generation in `(from, to]`. A generation that `deltas` omits is empty for this node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Update {
    pub from: Head,
    pub to: Head,
    pub deltas: Vec<(Generation, Delta)>,
}

impl Update {
    pub fn iter_operations(&self) -> impl Iterator<Item = &Operation> {
        self.deltas.iter().flat_map(|(_, delta)| delta.iter())
    }

    /// Lists the rule edits that no `ReplaceRules` follows.
    pub fn list_rule_edits(&self) -> SmallVec<[&RuleDelta; 4]> {
        let mut edits = SmallVec::new();
        for operation in self.iter_operations() {
            match operation {
                Operation::EditRules(delta) => edits.push(&**delta),
                Operation::ReplaceRules(_) => edits.clear(),
                _ => {}
            }
        }
        edits
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("update starts at {from:?}, but the node is at {head:?}")]
    DifferentHistory { from: Head, head: Head },
    #[error("generation={generation} is out of order in the update from={from} to={to}")]
    OutOfOrder { generation: Generation, from: Generation, to: Generation },
    #[error("generation={generation} edits node_id={node_id}, which is not a peer")]
    UnknownPeer { generation: Generation, node_id: NodeId },
    #[error("generation={generation} has a step that the keys of node_id={node_id} cannot take")]
    InvalidKeyStep { generation: Generation, node_id: NodeId },
}

/// What an update touched, so that derived state is refreshed in proportion to the update.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ViewChange {
    pub has_rule_changes: bool,
    /// Meaningful if `has_rule_changes`.
    pub edited_services: EditedServices,
    /// The `EditRules` operations. One can undo another.
    pub rule_edit_count: usize,
    /// The subject of each `SetIdentity` operation.
    pub identity_edits: Vec<NodeId>,
    /// The record from before the update of each node that was edited, the local one included.
    /// `None` marks a node that was not a peer.
    pub previous_records: BTreeMap<NodeId, Option<NodeRecord>>,
    /// The view is the first after a restore, which can give the ID of a lost node to another (R21).
    pub has_new_epoch: bool,
    /// The update has an `EditAccess` operation.
    pub has_access_edits: bool,
}

impl ViewChange {
    /// Describes a snapshot, which can replace every rule.
    pub fn for_snapshot(previous_records: BTreeMap<NodeId, Option<NodeRecord>>) -> Self {
        Self {
            has_rule_changes: true,
            edited_services: EditedServices::Any,
            previous_records,
            ..Self::default()
        }
    }

    /// Returns whether the change, which led to `view`, took a node through a step of a renumber or
    /// added a peer that is in one.
    pub fn has_renumber_step(&self, view: &NodeView) -> bool {
        self.previous_records.iter().any(|(&node_id, previous)| {
            view.get_record(node_id).is_some_and(|current| match previous {
                Some(previous) => previous.addresses != current.addresses,
                None => !matches!(current.addresses, Addresses::Single(_)),
            })
        })
    }
}

/// A superset of the services of the rules that an update added or removed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum EditedServices {
    #[default]
    Any,
    Only(SmallVec<[Service; 2]>),
}

impl EditedServices {
    /// Testing a longer list would take as long as evaluating the rules.
    const MAX_COUNT: usize = 16;

    pub fn may_include(&self, predicate: impl Fn(&Service) -> bool) -> bool {
        match self {
            Self::Any => true,
            Self::Only(services) => services.iter().any(predicate),
        }
    }

    fn insert_from(&mut self, delta: &RuleDelta) {
        for rule in delta.removed.iter().chain(&delta.added) {
            match self {
                Self::Any => return,
                Self::Only(services) if services.contains(&rule.service) => {}
                Self::Only(services) if services.len() < Self::MAX_COUNT => {
                    services.push(rule.service)
                }
                Self::Only(_) => *self = Self::Any,
            }
        }
    }
}

/// Everything that one node knows about the mesh at generation `head` (R2).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeView {
    pub head: Head,
    pub local: NodeRecord,
    /// Set while a rotation waits for this node's new keys. The value identifies the request, so
    /// that a replay does not generate keys twice.
    pub key_request: Option<Generation>,
    /// The rules that involve this node.
    pub rules: RuleSet,
    pub peers: BTreeMap<NodeId, Peer>,
    #[serde(with = "crate::encoding::added")]
    pub access: crate::AccessGrants,
}

impl NodeView {
    /// Returns the rules of the policy, and those of the active access grants.
    pub fn list_rule_sets(&self) -> [&RuleSet; 2] {
        [&self.rules, self.access.active_rules()]
    }

    /// Like [`Self::list_rule_sets`], for the flows with `peer_id`. No grant applies to a peer that gets
    /// none itself, even if a staged or a removed rule makes that peer pass the flow (R39).
    pub fn list_rule_sets_for(&self, peer_id: NodeId) -> [Option<&RuleSet>; 2] {
        let is_excluded =
            || self.peers.get(&peer_id).is_some_and(|it| it.endpoints.excludes_grants());
        let granted = Some(self.access.active_rules());
        [Some(&self.rules), granted.filter(|it| !it.as_slice().is_empty() && !is_excluded())]
    }

    /// Returns the record of this node or of one of its peers.
    pub fn get_record(&self, node_id: NodeId) -> Option<&NodeRecord> {
        if node_id == self.local.id {
            return Some(&self.local);
        }
        self.peers.get(&node_id).map(|peer| &peer.record)
    }

    /// Applies all generations of `update` in order, or none of them.
    ///
    /// The packet path borrows the view, so it cannot observe an intermediate generation (R4).
    pub fn apply_update(&mut self, update: &Update) -> Result<ViewChange, UpdateError> {
        self.validate_update(update)?;
        let mut change = ViewChange::default();
        for operation in update.iter_operations() {
            self.apply_operation(operation, &mut change);
        }
        self.rules.apply_deltas(&update.list_rule_edits());
        self.head = update.to;
        Ok(change)
    }

    /// Replaces this view with `snapshot`.
    pub fn apply_snapshot(&mut self, snapshot: NodeView) -> ViewChange {
        let previous = std::mem::replace(self, snapshot);
        let mut previous_records: BTreeMap<_, _> =
            self.peers.keys().map(|&id| (id, None)).collect();
        previous_records
            .extend(previous.peers.into_iter().map(|(id, peer)| (id, Some(peer.record))));
        previous_records.insert(previous.local.id, Some(previous.local));
        let has_new_epoch = previous.head.epoch != self.head.epoch;
        for record in previous_records.values_mut().flatten().take_while(|_| has_new_epoch) {
            record.first_epoch.get_or_insert(previous.head.epoch);
        }
        ViewChange { has_new_epoch, ..ViewChange::for_snapshot(previous_records) }
    }

    /// Stores `endpoints` if `node_id` is a peer and they are newer. Returns whether it did.
    pub fn set_endpoints(&mut self, node_id: NodeId, endpoints: Arc<Endpoints>) -> bool {
        let peer = self.peers.get_mut(&node_id);
        peer.filter(|peer| peer.endpoints.version < endpoints.version)
            .map(|peer| peer.endpoints = endpoints)
            .is_some()
    }

    fn validate_update(&self, update: &Update) -> Result<(), UpdateError> {
        if update.from != self.head || update.to.epoch != self.head.epoch {
            return Err(UpdateError::DifferentHistory { from: update.from, head: self.head });
        }
        let (from, to) = (update.from.generation, update.to.generation);
        if to < from {
            return Err(UpdateError::OutOfOrder { generation: to, from, to });
        }
        let mut previous = from;
        // `None` marks a peer that the update has removed.
        let mut staged_keys = BTreeMap::new();
        for &(generation, ref delta) in &update.deltas {
            if generation <= previous || generation > to {
                return Err(UpdateError::OutOfOrder { generation, from, to });
            }
            previous = generation;
            for operation in delta.iter() {
                let Some(node_id) = operation.get_node_id() else { continue };
                let staged = staged_keys.get(&node_id).copied();
                let keys = staged.unwrap_or_else(|| self.get_record(node_id).map(|it| it.keys));
                let next_keys = match (operation, keys) {
                    (Operation::AddPeer(peer), _) => Some(peer.record.keys),
                    (Operation::RemovePeer(_) | Operation::RemoveIdlePeer(_), _) => None,
                    (_, None) => return Err(UpdateError::UnknownPeer { generation, node_id }),
                    (Operation::SetKeys(_, keys), _) => Some(**keys),
                    (Operation::AdvanceKeys(_, step), Some(keys)) => Some(
                        keys.apply_step(step)
                            .ok_or(UpdateError::InvalidKeyStep { generation, node_id })?,
                    ),
                    _ => continue,
                };
                staged_keys.insert(node_id, next_keys);
            }
        }
        Ok(())
    }

    /// Only records an `EditRules` in `change`: the caller applies all of those in one pass.
    fn apply_operation(&mut self, operation: &Operation, change: &mut ViewChange) {
        if let Some(node_id) = operation.get_node_id() {
            let entry = change.previous_records.entry(node_id);
            entry.or_insert_with(|| self.get_record(node_id).cloned());
        }
        if let Operation::SetIdentity(node_id, _) = operation {
            change.identity_edits.push(*node_id);
        }
        match operation {
            Operation::EditRules(delta) => {
                change.rule_edit_count += 1;
                if !std::mem::replace(&mut change.has_rule_changes, true) {
                    change.edited_services = EditedServices::Only(SmallVec::new());
                }
                change.edited_services.insert_from(delta);
            }
            Operation::ReplaceRules(rules) => {
                self.rules = RuleSet::clone(rules);
                // The edits that it stands for can have removed any rule and added it again.
                change.rule_edit_count += 2;
                (change.has_rule_changes, change.edited_services) = (true, EditedServices::Any);
            }
            Operation::EditAccess(edit) => {
                self.access.apply_edit(edit);
                (change.has_access_edits, change.has_rule_changes) = (true, true);
                change.edited_services = EditedServices::Any;
            }
            Operation::AddPeer(peer) => drop(self.peers.insert(peer.record.id, Peer::clone(peer))),
            Operation::RemovePeer(node_id) | Operation::RemoveIdlePeer(node_id) => {
                drop(self.peers.remove(node_id))
            }
            Operation::SetKeyRequest(request) => self.key_request = *request,
            Operation::SetIdentity(node_id, _)
            | Operation::SetAddresses(node_id, _)
            | Operation::SetKeys(node_id, _)
            | Operation::AdvanceKeys(node_id, _)
            | Operation::SetLegacyState(node_id, _)
            | Operation::SetCutOff(node_id, _) => {
                let peer = self.peers.get_mut(node_id);
                operation.edit_record(peer.map_or(&mut self.local, |peer| &mut peer.record));
            }
        }
    }
}

impl Operation {
    /// Returns the node whose record this operation adds, removes or edits.
    pub fn get_node_id(&self) -> Option<NodeId> {
        match self {
            Self::EditRules(_)
            | Self::ReplaceRules(_)
            | Self::EditAccess(_)
            | Self::SetKeyRequest(_) => None,
            Self::AddPeer(peer) => Some(peer.record.id),
            Self::RemovePeer(node_id)
            | Self::RemoveIdlePeer(node_id)
            | Self::SetIdentity(node_id, _)
            | Self::SetAddresses(node_id, _)
            | Self::SetKeys(node_id, _)
            | Self::AdvanceKeys(node_id, _)
            | Self::SetLegacyState(node_id, _)
            | Self::SetCutOff(node_id, _) => Some(*node_id),
        }
    }

    pub fn edits_rules(&self) -> bool {
        matches!(self, Self::EditRules(_) | Self::ReplaceRules(_))
    }

    /// Returns whether this is a step of a rotation or of a renumber, for which nobody waits (R32).
    pub fn is_transition_step(&self) -> bool {
        matches!(
            self,
            Self::SetAddresses(..)
                | Self::SetKeys(..)
                | Self::AdvanceKeys(..)
                | Self::SetKeyRequest(_)
        )
    }

    /// Returns the short form of a `SetKeys`, which is right only if the receiver has the keys of the
    /// step before. Any other operation stays as it is.
    pub fn abbreviate(&self) -> Self {
        match self {
            Self::SetKeys(node_id, keys) => Self::AdvanceKeys(*node_id, keys.to_step()),
            operation => operation.clone(),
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
            Self::SetLegacyState(_, state) => record.legacy = *state,
            Self::SetCutOff(_, is_cut_off) => record.is_cut_off = *is_cut_off,
            Self::EditRules(_)
            | Self::ReplaceRules(_)
            | Self::EditAccess(_)
            | Self::AddPeer(_)
            | Self::RemovePeer(_)
            | Self::RemoveIdlePeer(_)
            | Self::SetKeyRequest(_) => {}
        }
    }
}
