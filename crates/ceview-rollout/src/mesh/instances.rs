//! Lets another instance take a node over (R28), and a node rejoin after a restore (R21).

use ceview_model::{ChangeId, Generation, IdentityKey, InstanceId, LockId, NodeId};

use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::{Behavior, ChangeKind, ClusterTime, EventKind, Gate, Mesh, Node, PublicKeys, Refusal};

impl Mesh {
    /// Returns the instance that the lease and the acknowledgements of `node` belong to.
    pub fn get_instance(&self, node: &Node) -> InstanceId {
        node.instances.current()
    }

    /// Returns the release that `node` last connected with, if the state can tell.
    pub fn get_agent_version<'a>(&self, node: &'a Node) -> Option<&'a str> {
        (self.get_acked(node.id()) > Generation(0)).then_some(&node.release.version)
    }

    /// Returns whether `instance` has to be refused, because another one of `node` is connected.
    /// `superseded_lock` is the lock of a process that an exact copy has replaced, or else the default.
    pub(super) fn is_duplicate(
        &self,
        node: &Node,
        instance: InstanceId,
        superseded_lock: LockId,
    ) -> bool {
        // With the current lock, the process has taken the node back, and the connection is its own.
        let is_superseded = self.common.version.supports(Behavior::DuplicateProcesses)
            && ![LockId::default(), node.instances.lock_id()].contains(&superseded_lock);
        let is_current = node.instances.accepts(instance) && !is_superseded;
        // A lease is not required, or two instances without one would keep displacing each other.
        let is_connected = node.replica.is_some() && !node.lease.is_released;
        !Gate::FirstInstance.is_open(is_current || !is_connected)
    }

    /// Returns whether `instance` needs keys of its own, because the one that it replaces may still
    /// run. Peers could not tell the two apart.
    pub(super) fn is_takeover(&self, node: &Node, instance: InstanceId) -> bool {
        !node.instances.accepts(instance) && node.is_leased(self.now())
    }

    pub(super) fn log_duplicate(&mut self, node_id: NodeId) {
        if self.common.members[node_id].instances.is_duplicate_event_due(self.now()) {
            self.common.members.record_duplicate_event(node_id, self.now());
            let predicate = "has a duplicate, which was refused: a second agent runs a copy of its data directory";
            self.log_node_event(EventKind::NodeDuplicate, node_id, predicate);
        }
    }

    /// Makes `instance` the current one of `node_id`, which is resyncing.
    pub(super) fn set_instance(&mut self, node_id: NodeId, instance: InstanceId) {
        let (node, now) = (&self.common.members[node_id], self.now());
        if !node.instances.accepts(instance) && node.is_leased(now) {
            let predicate = format!(
                "may have a duplicate: it moved to another data directory or machine without a \
                 clean shutdown; changes wait for the earlier one until its lease ends, or until \
                 `ceview node confirm-down {}`",
                node.get_earlier_instance_name()
            );
            self.log_node_event(EventKind::NodeDuplicate, node_id, &predicate);
        }
        self.common.members.replace_instance(node_id, instance, now);
        if self.common.version.supports(Behavior::ReplacedSessions) {
            self.common.members.record_admission(node_id, now);
        }
    }

    /// Returns the node that may replace `key` by a successor: one that has acknowledged nothing
    /// since a restore.
    pub(super) fn find_restored_owner(&self, key: &IdentityKey) -> Option<NodeId> {
        let members = &self.common.members;
        let owner = self.rotations.keys().find_owner(key);
        let owner = owner.or_else(|| self.rotations.find_displaced_owner(&[*key]));
        owner.filter(|&owner| members.get_acked(owner) < members.recovery().first_generation())
    }

    /// Gives `node_id` the `keys` that succeeded `predecessor` in a history that a restore lost.
    pub(super) fn adopt_successor_keys(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        (predecessor, keys): (IdentityKey, PublicKeys),
        instance: InstanceId,
    ) {
        if self.find_restored_owner(&predecessor) != Some(node_id) {
            return;
        }
        if self.is_takeover(&self.common.members[node_id], instance) {
            self.rotations.adopt_takeover(draft, node_id, (predecessor, keys), &self.common);
        } else {
            self.rotations.adopt_keys(draft, node_id, keys, &self.common);
        }
    }

    /// `name` is the unique name of the node.
    pub(super) fn confirm_earlier_instances_down(&mut self, name: &str) -> Result<(), Refusal> {
        let node_id = self.find_node(name).map(Node::id);
        let node_id = node_id.or_else(|refusal| self.find_removed_node(name).ok_or(refusal))?;
        if self.common.members[node_id].get_earlier_lease_end(self.now()).is_none() {
            return Err(Refusal::not_found(format!("{name} has no earlier instance with a lease")));
        }
        self.common.members.end_earlier_instances(node_id);
        self.end_suspected_instances(node_id);
        Ok(())
    }

    /// Handles a `name` that stands for many machines (R33), and returns whether it is one.
    pub(super) fn confirm_group_down(&mut self, name: &str) -> bool {
        match name {
            Node::LOST_NODES_NAME => self.common.members.end_lost_nodes(),
            Node::SUSPECTED_INSTANCES_NAME => {
                // The current disk of a node that is only switched off is no copy or old disk.
                let may_start_offline = |node: &Node| {
                    node.lease.is_released && node.instances.may_start_offline(self.now())
                };
                let nodes = self.common.members.iter_all().filter(|node| !may_start_offline(node));
                for node_id in Vec::from_iter(nodes.map(Node::id)) {
                    self.end_suspected_instances(node_id);
                }
            }
            _ => return false,
        }
        true
    }

    fn end_suspected_instances(&mut self, node_id: NodeId) {
        let now = self.now();
        self.common.members.end_suspected_instances(
            node_id,
            now,
            &self.common.settings,
            self.common.version,
        );
    }

    /// Ends the waits of a restore that the next check of the timers would end, and returns whether there were
    /// any. Call it only on the copy of a dry run, whose clock does not advance.
    pub fn advance_recovery_early(&mut self) -> bool {
        let count_nodes = |mesh: &Self| {
            let recovery = mesh.common.members.recovery();
            recovery.awaited().len() + recovery.unconfirmed().len()
        };
        let (previous_count, now) = (count_nodes(self), self.now());
        self.common.members.advance_recovery(now);
        count_nodes(self) < previous_count
    }

    /// Returns whether no machine, known or not, can run a history that a restore lost (R21).
    pub(super) fn has_lost_history_ended(&self) -> bool {
        let recovery = self.common.members.recovery();
        recovery.is_finished() && recovery.get_removal_hold(self.now()).is_none()
    }

    /// Returns whether a restore may have lost events of the last `duration`.
    pub fn is_restored_within(&self, duration: std::time::Duration) -> bool {
        self.common.members.recovery().is_within(duration, self.now())
    }

    /// Returns whether `node` is one of [`Self::iter_unconfirmed_nodes`].
    pub fn has_unknown_lease(&self, node: &Node) -> bool {
        self.common.members.recovery().unconfirmed().contains(node.id().0)
    }

    /// Iterates over the nodes that have neither resynced nor been confirmed down since a restore.
    pub fn iter_unconfirmed_nodes(&self) -> impl Iterator<Item = &Node> {
        iter_ids(self.common.members.recovery().unconfirmed()).map(|id| &self.common.members[id])
    }

    /// If change `id` waits for `node` only because of an earlier instance, returns until when.
    pub fn find_earlier_instance_hold(&self, id: ChangeId, node: &Node) -> Option<ClusterTime> {
        let change = self.get_change(id).ok()?;
        let recovery = self.common.members.recovery().first_generation();
        let generation = match change.kind {
            ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access => {
                let generation = change.generation.or(self.get_awaited_generation(change));
                generation.map_or(recovery, |it| it.max(recovery))
            }
            ChangeKind::Renumber | ChangeKind::KeyRotation | ChangeKind::Adoption => recovery,
        };
        let is_current_awaited = self.get_acked(node.id()) < generation
            && node.is_leased(self.now())
            && !node.instances.has_stopped();
        let lease_end = match change.kind {
            ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access => {
                node.instances.get_earlier_lease_end(generation, self.now())
            }
            ChangeKind::Renumber | ChangeKind::KeyRotation | ChangeKind::Adoption => {
                node.instances.get_replaced_lease_end(generation, self.now())
            }
        };
        lease_end.filter(|_| !is_current_awaited)
    }
}
