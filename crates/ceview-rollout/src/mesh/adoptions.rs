//! Starts, steers and completes the adoption of an old mesh (R35).

use std::sync::Arc;

use ceview_model::control::PeerTarget;
use ceview_model::{ChangeId, LegacyReport, LegacyState, NodeId, Operation, Peer};
use smol_str::SmolStr;

use super::peerings::PeeringDraft;
use crate::adoption::{Adoption, AdoptionChange, LegacyPeers};
use crate::change::NO_DEADLINE;
use crate::events::format_examples;
use crate::generations::Draft;
use crate::membership::Membership;
use crate::node_map::iter_ids;
use crate::waves::MAX_UNPACED_NODE_COUNT;
use crate::{
    Behavior, ChangeKind, Gate, Hold, Mesh, Node, NodeSelection, NodeState, Observer, Progress,
    Refusal, StepProgress,
};

impl Mesh {
    pub fn get_open_adoption_id(&self) -> Option<ChangeId> {
        self.adoption.change.as_ref().map(|change| change.id)
    }

    pub fn is_old_mesh_retired(&self) -> bool {
        self.adoption.is_retired
    }

    /// Iterates over the reserved nodes that an agent has yet to enroll.
    pub fn iter_unenrolled_machines(&self) -> impl Iterator<Item = &Node> {
        self.iter_nodes().filter(|node| self.is_unenrolled_machine(node))
    }

    /// Returns whether `node` is an unenrolled machine of an old mesh, which has flows but reports none.
    pub fn lacks_agent(&self, node: &Node) -> bool {
        self.is_unenrolled_machine(node)
            && self.adoption.is_in_progress()
            && !self.adoption.is_retired
    }

    /// Iterates over the members with an interface of the old mesh, each with its last report on that.
    pub fn iter_legacy_nodes(&self) -> impl Iterator<Item = (&Node, Option<&LegacyReport>)> {
        let machines = iter_ids(self.adoption.machines());
        machines.map(|id| (&self.common.members[id], self.find_legacy_report(id)))
    }

    /// Returns a function that tells whether a node is known to filter its traffic on the old mesh.
    pub fn build_filter_test(&self) -> impl Fn(&Node) -> bool {
        let unacked = self.adoption.list_unacked(&self.common);
        move |node| match node.record.legacy {
            // Its agent has stopped, and `remove-tun` may have opened the old mesh again.
            _ if node.lease.is_released || !node.is_member() => false,
            LegacyState::Switched | LegacyState::Retired => true,
            LegacyState::Filtering => !unacked.contains(node.id().0) && node.is_active(),
            _ => false,
        }
    }

    /// Returns a function that tells whether a machine may have another state than its record, because
    /// it lacks a step, or because no running agent vouches for its filter.
    pub fn build_unknown_state_test(&self) -> impl Fn(&Node) -> bool {
        let (unacked, now) = (self.adoption.list_unacked(&self.common), self.now());
        move |node| {
            unacked.contains(node.id().0)
                || !matches!(node.record.legacy, LegacyState::Absent | LegacyState::Observing)
                    && node.get_state(now) != NodeState::Live
        }
    }

    /// Iterates over the revoked nodes whose machines may still be on the old mesh.
    pub fn iter_revoked_machines(&self) -> impl Iterator<Item = &Node> {
        let revoked = self.iter_nodes().filter(|node| node.membership == Membership::Revoked);
        revoked.filter(|node| node.record.legacy.is_on_old_mesh() || node.has_never_enrolled())
    }

    /// Iterates over the nodes that may forward without having acknowledged their state.
    pub fn iter_lagging_machines(&self) -> impl Iterator<Item = &Node> {
        self.adoption.iter_lagging_machines(&self.common).map(|id| &self.common.members[id])
    }

    /// Returns whether the rules in force let `source` open a flow to `port` on `destination`.
    pub fn allows_flow(&self, source: &Node, destination: &Node, protocol: u8, port: u16) -> bool {
        let [source, destination] = [source, destination].map(|node| node.record.as_subject());
        self.get_rules_with_grants().allows(source, destination, protocol, port)
    }

    fn find_legacy_report(&self, node_id: NodeId) -> Option<&LegacyReport> {
        self.address_reports.get_interface(node_id)?.legacy.as_deref()
    }

    fn is_unenrolled_machine(&self, node: &Node) -> bool {
        node.membership == Membership::Reserved && !self.devices.devices.contains_key(&node.id())
    }

    fn edit_adoption(&mut self) -> &mut Adoption {
        Arc::make_mut(&mut self.adoption)
    }

    fn edit_adoption_change(&mut self) -> &mut AdoptionChange {
        self.edit_adoption().change.as_mut().expect("an open adoption has state")
    }

    pub(super) fn start_adoption(
        &mut self,
        is_staged: bool,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        self.common.version.require(Behavior::Adoptions, "adopting a mesh")?;
        if let Some(id) = self.get_open_adoption_id().or(self.renumber.as_ref().map(|it| it.id())) {
            return Err(Refusal::conflict(format!("change {id} is still open"))
                .with_help(format!("`ceview change show {id}` says what it waits for")));
        }
        if self.adoption.is_retired {
            return Err(Refusal::conflict("an adoption has already retired the old mesh"));
        }
        if self.adoption.machines().is_empty() {
            return Err(Refusal::conflict("no node has an interface of the old mesh")
                .with_help("start an agent with `--tun --legacy-interface NAME` first"));
        }
        let description = "adopt the old mesh".into();
        let id = self.save_change(ChangeKind::Adoption, actor, description, Some(NO_DEADLINE));
        self.edit_adoption().change = Some(AdoptionChange::new(id, is_staged));
        if !self.publish_adoption_wave(observer) {
            let mut draft = Draft::default();
            draft.add_to_hash(&id);
            self.common.publish(draft, observer);
        }
        self.mark_started(id, self.head().generation);
        Ok(id)
    }

    /// Refuses a renumber, because a machine cannot have two addresses on the old mesh.
    pub(super) fn ensure_no_adoption(&self) -> Result<(), Refusal> {
        if !self.adoption.is_in_progress() {
            return Ok(());
        }
        let names = format_examples(self.iter_legacy_nodes().map(|it| it.0.name()), ", ");
        Err(Refusal::conflict(format!("the adoption of the old mesh is not complete on: {names}"))
            .with_help("`ceview adopt --dry-run` shows how far it is"))
    }

    fn ensure_reversible_adoption(&self) -> Result<&AdoptionChange, Refusal> {
        let change = self.adoption.change.as_ref().expect("an open adoption has state");
        match (self.adoption.is_retired, change.is_aborting) {
            (true, _) => {
                Err(Refusal::conflict(format!("change {} has retired the old mesh", change.id)))
            }
            (_, true) => Err(Refusal::conflict(format!("change {} is being aborted", change.id))),
            _ => Ok(change),
        }
    }

    /// Advances or reverts nodes of the open adoption, and returns a description of them.
    pub(super) fn stage_adoption<'a>(
        &mut self,
        selection: &'a NodeSelection,
        is_advanced: bool,
    ) -> Result<&'a str, Refusal> {
        self.ensure_reversible_adoption()?;
        let (nodes, subject) = match selection {
            NodeSelection::All => (None, "all nodes"),
            _ => self.select_nodes(selection).map(|(ids, subject)| (Some(ids), subject))?,
        };
        if nodes.as_ref().is_some_and(Vec::is_empty) {
            return Err(Refusal::not_found(format!("no node matches {subject:?}")));
        }
        let nodes = nodes.map(|ids| ids.iter().map(|id| id.0).collect());
        self.edit_adoption_change().set_advanced(nodes, is_advanced);
        Ok(subject)
    }

    pub(super) fn approve_adoption(&mut self) -> Result<(), Refusal> {
        let id = self.ensure_reversible_adoption()?.id;
        let unenrolled = format_examples(self.iter_unenrolled_machines().map(Node::name), ", ");
        if !unenrolled.is_empty() && !Gate::LegacyEnrolled.is_removed() {
            let message = format!("these machines have only the old mesh: {unenrolled}");
            return Err(Refusal::conflict(message)
                .with_help("enroll them, or give them up with `ceview node remove NAME`"));
        }
        if self.count_staged_machines() > 0 && !Gate::LegacySwitched.is_removed() {
            return Err(Refusal::conflict(format!("change {id} has nodes that are not advanced"))
                .with_help(format!("run `ceview change advance {id} --all`")));
        }
        self.edit_adoption_change().awaits_approval = false;
        Ok(())
    }

    pub(super) fn abort_adoption(&mut self) -> Result<(), Refusal> {
        let id = self.ensure_reversible_adoption()?.id;
        self.edit_adoption_change().is_aborting = true;
        self.changes.mark_aborting(id);
        Ok(())
    }

    pub(super) fn count_staged_machines(&self) -> u64 {
        let change = self.adoption.change.as_ref().filter(|_| !self.adoption.is_retired);
        change.map_or(0, |change| change.select_staged(self.adoption.machines()).len())
    }

    /// Follows an address report of `node_id`, or its statement that it forwards without one.
    pub(super) fn update_legacy_node(&mut self, node_id: NodeId) {
        let report =
            self.address_reports.get_interface(node_id).and_then(|it| it.legacy.as_deref());
        if (report.is_some() || self.is_possible_machine(node_id))
            && self.common.version.supports(Behavior::Adoptions)
        {
            Arc::make_mut(&mut self.adoption).record_report(node_id, report);
        }
    }

    fn is_possible_machine(&self, node_id: NodeId) -> bool {
        self.adoption.machines().contains(node_id.0) || self.adoption.unstarted.contains(node_id.0)
    }

    /// Follows the enrollment of the imported `node_id`, which may be on an old mesh that no node has reported yet.
    pub(super) fn record_imported_member(&mut self, node_id: NodeId) {
        if self.common.version.supports(Behavior::UnfilteredMachines)
            && !self.adoption.is_in_progress()
            && !self.adoption.is_retired
            && !self.devices.devices.contains_key(&node_id)
        {
            self.edit_adoption().unstarted.insert(node_id.0);
        }
    }

    /// Follows the enrollment or the revocation of `node_id`. A new node counts as a machine of the old
    /// mesh until it says otherwise, so that its peers never leave the path that works.
    pub(super) fn record_legacy_membership(&mut self, node_id: NodeId) {
        self.common.legacy_peers.mark_changed(node_id);
        let is_machine = !self.devices.devices.contains_key(&node_id);
        if !self.common.members.is_member(node_id) {
            if !self.adoption.is_idle() || self.is_possible_machine(node_id) {
                self.edit_adoption().remove_node(node_id);
            }
        } else if is_machine && self.adoption.is_in_progress() && !self.adoption.is_retired {
            self.edit_adoption().record_report(node_id, Some(&LegacyReport::default()));
        }
    }

    /// Takes the record of the unenrolled `machine` from its holders, and makes the revocation `id` wait
    /// for those that filter. The caller publishes `draft` as the next generation.
    pub(super) fn revoke_legacy_peer(&mut self, draft: &mut Draft, id: ChangeId, machine: NodeId) {
        let generation = self.common.generations.get_next_generation();
        for holder in Vec::from_iter(self.common.legacy_peers.iter_holders(machine)) {
            self.common.legacy_peers.remove(machine, holder);
            if self.common.members.is_member(holder) {
                draft.send(holder, Operation::RemovePeer(machine));
                if self.common.members[holder].record.legacy != LegacyState::Observing {
                    self.revocations.await_device_peer(id, holder, generation);
                }
            }
        }
    }

    /// Returns whether `node_id` can use the old mesh without an agent.
    pub(super) fn may_use_old_mesh(&self, node_id: NodeId) -> bool {
        let node = &self.common.members[node_id];
        self.common.version.supports(Behavior::UnfilteredMachines)
            && (node.record.legacy.is_on_old_mesh()
                || self.adoption.is_in_progress()
                    && !self.adoption.is_retired
                    && node.has_never_enrolled()
                    && !self.devices.devices.contains_key(&node_id))
    }

    /// Makes the observing nodes refuse `machine`, and makes its revocation `id` wait for them.
    pub(super) fn block_machine(
        &mut self,
        id: ChangeId,
        machine: NodeId,
        observer: &mut dyn Observer,
    ) {
        let observers = self.adoption.get_nodes(LegacyState::Observing).clone();
        let address = self.common.members[machine].record.addresses.active();
        let (mut draft, generation) =
            (Draft::default(), self.common.generations.get_next_generation());
        self.edit_adoption().blocked.insert(&mut draft, &observers, machine, address);
        iter_ids(&observers).for_each(|it| self.revocations.await_device_peer(id, it, generation));
        self.common.publish_unless_empty(draft, observer);
    }

    /// Opens each blocked address that has a new owner, and forgets all once the old mesh is retired.
    fn unblock_addresses(&mut self, observer: &mut dyn Observer) {
        let has_new_owner =
            |id, address| self.addresses.get_owner(address).is_some_and(|it| it != id);
        let blocked = self.adoption.blocked.0.iter();
        let ended = blocked.filter(|&(&id, &it)| self.adoption.is_retired || has_new_owner(id, it));
        for id in Vec::from_iter(ended.map(|(&id, _)| id)) {
            let (mut draft, observers) =
                (Draft::default(), self.adoption.get_nodes(LegacyState::Observing).clone());
            self.edit_adoption().blocked.remove(&mut draft, &observers, id);
            self.common.publish_unless_empty(draft, observer);
        }
    }

    /// Gives `holder` the record of `target`, a reserved node that the rules relate to it, if they
    /// can meet on the old mesh. Returns whether they can.
    pub(super) fn add_legacy_peer(
        &mut self,
        draft: &mut Draft,
        holder: NodeId,
        target: &PeerTarget,
    ) -> bool {
        let machine = match target {
            PeerTarget::Name(name) => self.find_node(name).ok(),
            PeerTarget::Address(address) => self.find_node_by_address(*address),
        };
        let is_on_old_mesh = self.common.members[holder].record.legacy.is_on_old_mesh();
        let Some(machine) = machine.filter(|it| is_on_old_mesh && self.is_unenrolled_machine(it))
        else {
            return false;
        };
        let peer = LegacyPeers::build_peer(&machine.record);
        if self.common.legacy_peers.insert(peer.record.id, holder) {
            draft.send(holder, Operation::AddPeer(peer.into()));
        }
        true
    }

    pub(super) fn iter_legacy_peers(&self, holder: NodeId) -> impl Iterator<Item = (NodeId, Peer)> {
        let machines = self.common.legacy_peers.iter_machines(holder);
        let machines = machines.filter_map(|id| self.get_node(id));
        let is_observing = self.common.members[holder].record.legacy == LegacyState::Observing;
        (machines.map(|node| (node.id(), LegacyPeers::build_peer(&node.record))))
            .chain(self.adoption.blocked.iter_peers().take_while(move |_| is_observing))
    }

    /// Replaces the records of machines that have enrolled by peerings, and forgets revoked holders.
    fn convert_legacy_peers(&mut self, observer: &mut dyn Observer) {
        let mut peerings = PeeringDraft::default();
        for _ in 0..MAX_UNPACED_NODE_COUNT {
            let members = &self.common.members;
            let pair = self.common.legacy_peers.take_changed_pair(|id| members.is_member(id));
            let Some((machine, holder)) = pair else { break };
            if !members.is_member(holder) {
                continue;
            }
            let target = members.is_member(machine).then(|| members[machine].name().clone());
            match target.map(|name| self.resolve_peer_target(holder, &PeerTarget::Name(name))) {
                Some(Ok(_)) => self.add_peering(&mut peerings, holder, machine),
                // An offline holder keeps the record, and the gates know that only of a dropped peering.
                Some(Err(_)) => {
                    self.add_peering(&mut peerings, holder, machine);
                    self.drop_peering(&mut peerings.draft, holder, machine);
                }
                None => peerings.draft.send(holder, Operation::RemovePeer(machine)),
            }
        }
        self.common.publish_unless_empty(peerings.draft, observer);
    }

    /// Returns whether a wave was due.
    fn publish_adoption_wave(&mut self, observer: &mut dyn Observer) -> bool {
        let observers = self.adoption.get_nodes(LegacyState::Observing).clone();
        let wave = Arc::make_mut(&mut self.adoption).take_next_wave(&self.common);
        let Some((state, nodes)) = wave else { return false };
        let build_operations = |node_id| [Operation::SetLegacyState(node_id, state)];
        let mut draft = Draft::from_step(&self.common.peerings, &nodes, build_operations);
        let current = self.adoption.get_nodes(LegacyState::Observing);
        self.adoption.blocked.update_observers(&mut draft, &observers, current);
        self.common.publish_wave(draft, &mut self.wave_credit, observer);
        true
    }

    pub(super) fn has_due_adoption_step(&self) -> bool {
        self.common.legacy_peers.has_changed_pairs() || self.adoption.has_due_wave(&self.common)
    }

    pub(super) fn advance_adoption(&mut self, observer: &mut dyn Observer) {
        self.unblock_addresses(observer);
        self.common.legacy_peers.has_filters = self.adoption.change.is_some()
            && self.common.version.supports(Behavior::UnfilteredMachines);
        if !self.adoption.is_idle() {
            self.retire_old_mesh_if_due();
            if self.has_wave_credit() {
                self.publish_adoption_wave(observer);
            }
        }
        // A peering that is made after the wave has the state of a machine that has just enrolled.
        if self.common.legacy_peers.has_changed_pairs() {
            self.convert_legacy_peers(observer);
        }
        let Some(&AdoptionChange { id, is_aborting, .. }) = self.adoption.change.as_ref() else {
            return;
        };
        if self.adoption.is_enforced(&self.common) {
            self.mark_enforced(id);
            let is_closed =
                || self.adoption.is_retired && self.iter_lagging_machines().next().is_none();
            if (is_aborting || is_closed()) && self.common.members.recovery().is_finished() {
                self.edit_adoption().change = None;
                self.mark_ended(id);
            }
        }
    }

    /// Starts, cancels or ends the drain, in which the nodes can report that a tunnel does not work.
    fn retire_old_mesh_if_due(&mut self) {
        let change = self.adoption.change.as_ref();
        let Some(change) = change.filter(|it| !it.is_aborting && !self.adoption.is_retired) else {
            return;
        };
        let (first_id, end_id) = (change.next_unenrolled_id.0, self.common.members.get_next_id().0);
        let last_id = end_id.min(first_id.saturating_add(MAX_UNPACED_NODE_COUNT as u32));
        let is_unenrolled =
            |&id: &u32| self.get_node(NodeId(id)).is_some_and(|it| self.is_unenrolled_machine(it));
        let next_id = (first_id..last_id).find(is_unenrolled).unwrap_or(last_id);
        let may_drain = Gate::LegacyEnrolled.is_open(next_id == end_id)
            && self.adoption.are_all_switched(&self.common)
            && self.common.members.recovery().is_finished();
        let (now, drain) = (self.now(), self.settings().drain);
        let change = self.edit_adoption_change();
        change.next_unenrolled_id = NodeId(next_id);
        change.drain_ends_at = may_drain.then(|| change.drain_ends_at.unwrap_or(now + drain));
        if !change.awaits_approval && change.drain_ends_at.is_some_and(|time| time <= now) {
            self.edit_adoption().is_retired = true;
        }
    }

    /// Sets the steps and the hold of the open adoption.
    pub(super) fn describe_adoption_progress(&self, progress: &mut Progress) {
        let (adoption, is_filtering) = (&self.adoption, self.build_filter_test());
        let change = adoption.change.as_ref().expect("an open adoption has state");
        let unenrolled_count = match adoption.is_retired {
            true => 0,
            false => self.iter_unenrolled_machines().count() as u64,
        };
        let unacked = adoption.list_unacked(&self.common);
        let retired = adoption.get_nodes(LegacyState::Retired);
        let done_counts = [
            ("enroll", adoption.machines().len()),
            ("filter", self.iter_legacy_nodes().filter(|it| is_filtering(it.0)).count() as u64),
            (
                "switch",
                adoption.get_nodes(LegacyState::Switched).difference_len(&unacked) + retired.len(),
            ),
            ("retire", retired.difference_len(&unacked)),
        ];
        let total_count = adoption.machines().len() + unenrolled_count;
        let to_step = |(name, done_count)| StepProgress { name, done_count, total_count };
        progress.steps = done_counts.map(to_step).into();
        let fallback_count = adoption.falling_back().intersection_len(self.common.members.active());
        progress.hold = match (self.count_staged_machines(), unenrolled_count, fallback_count) {
            _ if change.is_aborting || adoption.is_retired => None,
            (node_count @ 1.., ..) => Some(Hold::Stage { node_count }),
            (_, node_count @ 1.., _) => Some(Hold::UnenrolledMachines { node_count }),
            (.., node_count @ 1..) => Some(Hold::Fallbacks { node_count }),
            _ if change.awaits_approval => Some(Hold::RetireApproval),
            _ => change.drain_ends_at.map(|ends_at| Hold::Drain { ends_at }),
        };
    }
}
