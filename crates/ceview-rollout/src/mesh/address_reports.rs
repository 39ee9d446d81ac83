//! Collects the nodes' address reports, and answers the operator's questions from them.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::control::OldAddressUse;
use ceview_model::{AddressReport, ChangeId, Listener, NodeId};

use crate::address_reports::HeldAddress;
use crate::node_map::iter_ids;
use crate::{AddressPlan, Collision, Mesh, Notice, Observer, OldAddressEntry, Refusal, ReplicaId};

impl Mesh {
    /// Lists what has addresses of the new range of `plan`, which has not started (R27).
    pub fn list_collisions(&self, plan: &AddressPlan) -> Vec<Collision> {
        self.address_reports.list_collisions(
            plan,
            &self.cluster,
            self.get_rules_in_force(),
            &self.common,
        )
    }

    /// Lists the nodes whose listeners hold the open renumber (R25). A device without a route has none.
    pub fn list_listeners(&self) -> Vec<(NodeId, Vec<Listener>)> {
        let Some(renumber) = &self.renumber else { return Vec::new() };
        let list_listeners = |id| (id, renumber.list_listeners(id, &self.common));
        iter_ids(&renumber.list_listening_nodes(&self.common)).map(list_listeners).collect()
    }

    /// Returns the unowned addresses that a kernel interface holds, which no new node gets (R24).
    pub(super) fn list_held_addresses(&self) -> BTreeMap<Ipv4Addr, HeldAddress<'_>> {
        let plans = Vec::from_iter(self.addresses.iter_retired_plans().map(|(_, plan)| plan));
        if plans.is_empty() {
            return BTreeMap::new();
        }
        let held = self.address_reports.list_held_addresses(&self.addresses, &self.common);
        // Most flows are on addresses that an open renumber has yet to retire.
        let unowned = held.into_iter().filter(|&HeldAddress { address, .. }| {
            self.addresses.get_owner(address).is_none()
                && plans.iter().any(|plan| plan.get_new(address).is_some())
        });
        unowned.map(|it| (it.address, it)).collect()
    }

    /// Forgets old plans, except those whose addresses a kernel interface may hold (R24).
    pub(super) fn trim_retired_plans(&mut self) {
        let mut pool = self.addresses.clone();
        let held =
            std::cell::LazyCell::new(|| Vec::from_iter(self.list_held_addresses().into_keys()));
        pool.trim_retired_plans(|plan| held.iter().any(|&address| plan.get_new(address).is_some()));
        drop(held);
        self.addresses = pool;
    }

    /// Iterates over the active nodes, each with what it knows to use the old addresses of `id`.
    /// A cut-off node can return, so it is included if it may have dialed one.
    pub fn iter_old_address_entries(
        &self,
        id: ChangeId,
    ) -> Result<impl Iterator<Item = (NodeId, Vec<OldAddressEntry>)>, Refusal> {
        let renumber = self.find_open_renumber(id)?;
        if renumber.is_reverting() || renumber.get_unretired_plan().is_none() {
            return Err(Refusal::conflict(format!("change {id} has no old addresses to retire")));
        }
        Ok(self.iter_nodes().filter(|node| node.is_member()).filter_map(|node| {
            let mut entries =
                renumber.list_old_address_entries(node, &self.address_reports, &self.common);
            entries.retain(|entry| node.is_active() || entry.kind.is_historical());
            (node.is_active() || !entries.is_empty()).then_some((node.id(), entries))
        }))
    }

    /// Gives a new renumber the listeners that nodes reported before it (R25). Call it once the
    /// records have both addresses, which is how the renumber tells that a node moves.
    pub(crate) fn hold_listening_nodes(&mut self) {
        let Some(renumber) = &mut self.renumber else { return };
        for (node_id, report) in self.address_reports.iter_kernel_nodes() {
            renumber.observe_report(node_id, Some(report), &self.common);
        }
    }

    /// A late report can follow the replacement of the peer, or the end of the peering.
    pub(super) fn record_old_address_use(&mut self, source: NodeId, mut old_use: OldAddressUse) {
        let mut is_related = false;
        if let Some(peer) = self.find_successor_by_name(old_use.peer).or_else(|| {
            let member = self.get_node(old_use.peer).filter(|node| node.is_member());
            member.or_else(|| self.get_node(self.policies.find_replacement(old_use.peer)?))
        }) {
            old_use.peer = peer.id();
            let target = ceview_model::control::PeerTarget::Name(peer.name().clone());
            is_related = self.resolve_peer_target(source, &target) == Ok(peer.id());
        }
        if let Some(renumber) = &mut self.renumber
            && (is_related || self.common.peerings.are_peered(source, old_use.peer))
        {
            renumber.record_old_address_use(source, old_use, &self.common);
        }
    }

    pub(super) fn record_address_report(
        &mut self,
        node_id: NodeId,
        replica: ReplicaId,
        report: &Arc<AddressReport>,
        observer: &mut dyn Observer,
    ) {
        // A replica that the node has left can deliver a report late. A newer one counts anyway,
        // because the acknowledgement that follows it does.
        let has_left = self.common.members[node_id].replica.is_some_and(|it| it != replica);
        let previous = self.address_reports.get(node_id).map(|(previous, _)| previous);
        if report.epoch != self.head().epoch
            || has_left && previous.is_some_and(|it| it.generation >= report.generation)
        {
            return;
        }
        // A renumber may have started since the admission, when the interface was not known.
        if report.interface.is_some() && previous.is_none_or(|it| it.interface.is_none()) {
            observer.notify(node_id, Notice::Ranges(self.list_ranges()));
        }
        self.address_reports.insert(node_id, report.clone(), self.now());
        self.update_legacy_node(node_id);
        self.update_listener_hold(node_id);
    }

    pub(super) fn discard_unconfirmed_report(&mut self, node_id: NodeId) {
        if self.address_reports.is_unconfirmed(node_id) {
            self.address_reports.remove(node_id);
            self.update_listener_hold(node_id);
        }
        self.update_legacy_node(node_id);
    }

    /// The deadline starts again when the last listener stops holding the renumber.
    fn update_listener_hold(&mut self, node_id: NodeId) {
        let Some(renumber) = &mut self.renumber else { return };
        let (id, common) = (renumber.id(), &self.common);
        let was_held = renumber.is_listening(node_id);
        renumber.observe_report(
            node_id,
            self.address_reports.get(node_id).map(|(it, _)| it),
            common,
        );
        if was_held && renumber.list_listening_nodes(common).is_empty() {
            self.restart_deadline(id);
        }
    }
}
