//! The task's side of the kernel interface, which another thread configures.
//!
//! While the kernel is behind a change that matters to it, the node withholds its acknowledgements
//! and the addresses that have no route yet. Its packets keep flowing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::task::Poll;

use ceview_model::control::PeerTarget;
use ceview_model::{
    Dependency, FlowSummary, InterfaceReport, NodeId, NodeRecord, NodeView, ViewChange,
};
use ceview_node::{ClientEvent, Node, Now, Refusal};
use ceview_tunnel::OldFlowScan;
use ipnet::Ipv4Net;
use smol_str::{SmolStr, format_smolstr};
use tokio::sync::Notify;

use super::NodeTask;
use crate::apps::tun::{
    AddressPair, Collisions, KernelSnapshot, LegacyLink, NodeSnapshot, RangeStorage,
    read_address_pair,
};

#[derive(Default)]
pub(crate) struct InterfaceState {
    update_request: Arc<Notify>,
    pub legacy_link: Option<Arc<LegacyLink>>,
    /// See [`NodeSnapshot::sequence`].
    sequence: u64,
    /// The result of the last update that succeeded.
    kernel: KernelSnapshot,
    /// Why the last update failed.
    error: Option<SmolStr>,
    /// As of `sequence`.
    storage: RangeStorage,
    /// The networks that an earlier run routed. The disk can be older than that run's view, so
    /// they stay routed until a controller has sent the ranges.
    inherited_ranges: BTreeSet<Ipv4Net>,
    old_flows: Vec<FlowSummary>,
    /// The last records of the removed peers of `old_flows`.
    removed_peers: BTreeMap<NodeId, NodeRecord>,
    /// The next `old_flows`, which a periodic refresh collects in several turns.
    scan: Option<OldFlowScan>,
    /// Packets on these addresses are dropped until the kernel has aborted their sockets.
    ambiguous_pairs: BTreeSet<AddressPair>,
    /// The routes of a new node on an old mesh wait until its view is stored. They take that mesh's
    /// packets, which the node drops until its lease, and the lease waits for that write.
    awaits_stored_view: bool,
}

impl InterfaceState {
    pub fn new(
        update_request: Arc<Notify>,
        inherited_ranges: BTreeSet<Ipv4Net>,
        legacy_link: Option<Arc<LegacyLink>>,
    ) -> Self {
        Self { update_request, inherited_ranges, legacy_link, ..Self::default() }
    }

    /// The node follows the state of an adoption in `view` before the kernel does.
    pub fn get_collisions(&self, view: Option<&NodeView>) -> Collisions {
        let mut collisions = self.kernel.collisions.clone();
        collisions.setup_error = self.error.clone().filter(|_| self.kernel.sequence == 0);
        if let Some((link, view)) = collisions.legacy_link.as_mut().zip(view) {
            link.state = view.local.legacy;
        }
        collisions
    }

    /// Returns whether the outbound `packet` may be meant for the former owner of its destination.
    pub fn is_ambiguous(&self, packet: &[u8]) -> bool {
        !self.ambiguous_pairs.is_empty()
            && read_address_pair(packet).is_some_and(|pair| self.ambiguous_pairs.contains(&pair))
    }

    pub fn has_ambiguous_pairs(&self) -> bool {
        !self.ambiguous_pairs.is_empty()
    }

    fn is_kernel_current(&self) -> bool {
        self.kernel.sequence == self.sequence
    }

    /// Makes `node` wait for an update that starts after this call.
    fn require_update(&mut self, node: &mut Node) {
        self.sequence += 1;
        self.storage = RangeStorage::from_client(node.client());
        node.await_interface_report();
        self.update_request.notify_one();
    }

    fn list_old_flows(&mut self, node: &mut Node, scan: Option<OldFlowScan>, now: Now) {
        (self.old_flows, self.scan) = (node.list_old_flows(scan, now.instant), None);
        self.end_ambiguous_flows(node, now);
    }

    /// A node that was cut off can learn from a new peer's record that an address has moved.
    fn end_ambiguous_flows(&mut self, node: &mut Node, now: Now) {
        self.forget_replaced_peers(node);
        let flows = node.remove_ambiguous_flows(&mut self.old_flows, now.instant);
        if !flows.is_empty() {
            tracing::warn!(?flows, "aborting flows whose address has a new owner");
            self.ambiguous_pairs.extend(flows.iter().map(|flow| (flow.local, flow.remote)));
            self.require_update(node);
        }
    }

    /// A replacement has the name and the addresses of its node, so it is no new owner of them. The
    /// sockets that use one stay open, and their next packets start a flow with the replacement.
    fn forget_replaced_peers(&mut self, node: &Node) {
        self.removed_peers.retain(|&id, _| self.old_flows.iter().any(|flow| flow.peer == id));
        let Some((plane, view)) = node.data_plane().zip(node.client().view()) else { return };
        let is_replaced = |flow: &FlowSummary| {
            let owner = plane.find_peer(flow.remote).and_then(|id| view.get_record(id));
            self.removed_peers.get(&flow.peer).zip(owner).is_some_and(|(removed, owner)| {
                removed.identity.name == owner.identity.name
                    && view.local.addresses.contains(flow.local)
            })
        };
        self.old_flows.retain(|flow| !is_replaced(flow));
    }

    fn record_removed_peers(&mut self, view: &NodeView, change: &ViewChange) {
        for (&id, previous) in &change.previous_records {
            if let Some(removed) = previous.as_ref().filter(|_| view.get_record(id).is_none()) {
                self.removed_peers.insert(id, removed.clone());
            }
        }
    }

    fn handle_view_change(&mut self, node: &mut Node, change: &ViewChange, now: Now) {
        let Some(view) = node.client().view() else { return };
        let previous_local = change.previous_records.get(&view.local.id).and_then(Option::as_ref);
        let mut is_kernel_behind = previous_local.is_some_and(|it| it.legacy != view.local.legacy);
        let mut has_step = false;
        self.record_removed_peers(view, change);
        for (&id, previous) in &change.previous_records {
            let previous = previous.as_ref().map(|record| record.addresses);
            let current = view.get_record(id).map(|record| record.addresses);
            let Some(addresses) = current.filter(|&it| previous != Some(it)) else { continue };
            has_step |= previous.is_some();
            is_kernel_behind |= id == view.local.id
                || !addresses.iter().all(|it| self.kernel.installed.reaches_peer(it));
            let mut dependencies = self.kernel.dependencies.iter();
            if has_step || dependencies.any(|it| addresses.contains(it.network.addr())) {
                self.update_request.notify_one();
            }
        }
        match has_step {
            true => self.list_old_flows(node, None, now),
            false => self.end_ambiguous_flows(node, now),
        }
        if is_kernel_behind {
            self.require_update(node);
        }
    }

    /// Returns whether a program's packets for `address` would reach its node.
    fn is_reachable(&self, view: &NodeView, address: Ipv4Addr) -> bool {
        match view.local.addresses.contains(address) {
            true => self.kernel.installed.addresses.contains(&address),
            false => self.kernel.installed.reaches_peer(address),
        }
    }
}

impl NodeTask {
    pub(super) fn attach_interface(&mut self, mut interface: Box<InterfaceState>, now: Now) {
        let client = self.node.client();
        interface.awaits_stored_view = interface.legacy_link.is_some()
            && client.persisted_head().is_none()
            && client.get_error().is_none();
        interface.list_old_flows(&mut self.node, None, now);
        interface.require_update(&mut self.node);
        self.interface = Some(interface);
    }

    /// Runs before the task answers a lookup, delivers a packet or reports on behalf of `event`.
    pub(super) fn prepare_interface(&mut self, event: &ClientEvent, now: Now) {
        let Some(interface) = &mut self.interface else { return };
        match event {
            ClientEvent::Applied { change, .. } if !change.previous_records.is_empty() => {
                interface.handle_view_change(&mut self.node, change, now)
            }
            ClientEvent::SnapshotApplied(_) | ClientEvent::RangesChanged => {
                // After a restore, a node with the name of a lost one is not its replacement.
                if let ClientEvent::SnapshotApplied(change) = event
                    && let Some(view) = self.node.client().view().filter(|_| !change.has_new_epoch)
                {
                    interface.record_removed_peers(view, change);
                }
                interface.list_old_flows(&mut self.node, None, now);
                interface.require_update(&mut self.node);
            }
            _ => {}
        }
    }

    /// Follows the result of a disk write.
    pub(super) fn check_range_storage(&mut self) {
        let (Some(interface), client) = (&mut self.interface, self.node.client()) else { return };
        let has_result = client.persisted_head().is_some() || client.get_error().is_some();
        if has_result && std::mem::take(&mut interface.awaits_stored_view)
            || interface.storage != RangeStorage::from_client(client)
        {
            interface.require_update(&mut self.node);
        }
    }

    /// Like [`Node::find_address`], but with a kernel interface a name has its old address while the
    /// new one has no route. Returns `Pending` if the answer has to wait for the kernel.
    pub(super) fn find_routed_address(
        &mut self,
        target: &PeerTarget,
        now: Now,
    ) -> Poll<Result<Option<Ipv4Addr>, Refusal>> {
        let result = self.node.find_address(target, now);
        let (Ok(Some(address)), Some(interface), Some(view)) =
            (result, &self.interface, self.node.client().view())
        else {
            return Poll::Ready(result);
        };
        let peer = self.node.data_plane().and_then(|plane| plane.find_peer(address));
        let record = view.get_record(peer.unwrap_or(view.local.id));
        let original = (record.map(|it| it.addresses.original()))
            .filter(|_| matches!(target, PeerTarget::Name(_)));
        match [address].into_iter().chain(original).find(|&it| interface.is_reachable(view, it)) {
            None if !interface.is_kernel_current() => Poll::Pending,
            routed => Poll::Ready(Ok(routed.or(Some(address)))),
        }
    }

    /// Returns `Pending` while flows are left to scan, and `None` while the node has no view.
    pub(super) fn take_interface_snapshot(&mut self, now: Now) -> Poll<Option<Box<NodeSnapshot>>> {
        let (node, Some(interface)) = (&mut self.node, &mut self.interface) else {
            return Poll::Ready(None);
        };
        let view = node.client().view().filter(|_| !interface.awaits_stored_view);
        let Some((data_plane, view)) = node.data_plane().zip(view) else {
            return Poll::Ready(None);
        };
        // A required update has its flows, and must not wait for a scan.
        if interface.is_kernel_current() || interface.error.is_some() {
            let scan = interface.scan.get_or_insert_with(|| data_plane.start_old_flow_scan());
            if !data_plane.advance_old_flow_scan(scan, view, now.instant) {
                return Poll::Pending;
            }
            let scan = interface.scan.take();
            interface.list_old_flows(node, scan, now);
        }
        if node.client().is_established() && !interface.inherited_ranges.is_empty() {
            node.inherit_ranges(std::mem::take(&mut interface.inherited_ranges));
            interface.require_update(node);
        }
        let client = node.client();
        let inherited = interface.inherited_ranges.iter();
        Poll::Ready(client.view().map(|view| {
            let records = view.peers.values().map(|peer| &peer.record);
            let peers = records.flat_map(|record| {
                record.addresses.iter().map(|address| (address, record.identity.name.clone()))
            });
            Box::new(NodeSnapshot {
                sequence: interface.sequence,
                local: view.local.clone(),
                peers: peers.collect(),
                ranges: client.get_ranges().iter().chain(inherited).copied().collect(),
                storage: interface.storage.clone(),
                exclusions: client.get_exclusions().cloned(),
                node_resolvers: client.get_node_resolvers().clone(),
                old_flows: interface.old_flows.clone(),
                ambiguous_pairs: interface.ambiguous_pairs.clone(),
            })
        }))
    }

    pub(super) fn finish_interface_update(
        &mut self,
        result: Result<Box<KernelSnapshot>, SmolStr>,
        now: Now,
    ) {
        let Some(mut interface) = self.interface.take() else { return };
        let error = result.as_ref().err().cloned();
        if let Some(error) = error.as_ref().filter(|_| error != interface.error) {
            self.log_problem(error);
        }
        self.node.set_interface_error(error.clone());
        interface.error = error;
        if let Ok(kernel) = result {
            let previous = std::mem::replace(&mut interface.kernel, *kernel).collisions.captured;
            let mut captured = interface.kernel.collisions.captured.iter();
            if let Some(dependency) = captured.find(|it| previous.binary_search(it).is_err()) {
                self.log_problem(&format!(
                    "--tun: this machine's {dependency} is in the mesh's range, so programs reach \
                     only nodes there; see `ceview range exclusions`"
                ));
            }
            if let Some(connections) = interface.kernel.inherited_connections.take() {
                self.node.declare_connections(connections, now.instant);
            }
            self.report_interface(&mut interface, now);
        }
        self.interface = Some(interface);
        self.answer_lookups(now);
    }

    /// Lets the node acknowledge again, unless it has changed since the update began.
    fn report_interface(&mut self, interface: &mut InterfaceState, now: Now) {
        let view = self.node.client().view().filter(|_| interface.is_kernel_current());
        let Some(own) = view.map(|view| view.local.addresses) else { return };
        interface.ambiguous_pairs.clear();
        let InterfaceState { kernel, storage, .. } = &*interface;
        let mut unstored = storage.unstored_ranges.iter();
        let closed_range = (unstored.find(|range| range.contains(&own.active())))
            .filter(|_| self.node.client().get_error().is_some());
        self.node.set_address_collision(kernel.collisions.error.clone().or(closed_range.map(
            |range| {
                format_smolstr!(
                    "range={range} is closed on this machine until the agent can store it"
                )
            },
        )));
        let (client, mut dependencies) = (self.node.client(), kernel.dependencies.clone());
        Dependency::sort_for_report(&mut dependencies, |network| {
            client.get_ranges().iter().any(|range| range.contains(&network))
                && !client.get_exclusions().is_some_and(|it| it.contains(network))
        });
        let report = InterfaceReport {
            exclusion_revision: storage.exclusion_revision,
            ..InterfaceReport::new(own, &kernel.bindings, dependencies)
        };
        self.node.set_interface_report(report, now.instant);
        self.node.set_local_flows(&kernel.local_flows, now.instant);
    }
}
