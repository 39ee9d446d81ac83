//! Collects the nodes' address reports, and answers the operator's questions from them.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use crate::model::control::OldAddressUse;
use crate::model::{AddressReport, NodeId};

use crate::address_reports::HeldAddress;
use crate::{Mesh, ReplicaId};

impl Mesh {
    /// Returns the unowned addresses that a kernel interface holds, which no new node gets (R24).
    pub(super) fn list_held_addresses(&self) -> BTreeMap<Ipv4Addr, HeldAddress<'_>> {
        let plans = Vec::from_iter(self.addresses.iter_retired_plans().map(|(_, plan)| plan));
        if plans.is_empty() || self.common.version.reserves_held_addresses() {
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
        pool.trim_retired_plans(self.common.version, |plan| {
            held.iter().any(|&address| plan.get_new(address).is_some())
        });
        drop(held);
        self.addresses = pool;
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
        if !self.common.version.precedes_version_5()
            && let Some(peer) = self.find_successor_by_name(old_use.peer).or_else(|| {
                let member = self.get_node(old_use.peer).filter(|node| node.is_member());
                member.or_else(|| self.get_node(self.policies.find_replacement(old_use.peer)?))
            })
        {
            old_use.peer = peer.id();
            let target = crate::model::control::PeerTarget::Name(peer.name().clone());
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
        self.address_reports.insert(node_id, report.clone(), self.now());
        self.update_listener_hold(node_id);
    }

    pub(super) fn discard_unconfirmed_report(&mut self, node_id: NodeId) {
        if self.address_reports.is_unconfirmed(node_id) {
            self.address_reports.remove(node_id);
            self.update_listener_hold(node_id);
        }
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
