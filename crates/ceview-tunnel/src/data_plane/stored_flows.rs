//! Carries the flows of one run of a node into the next (P3).
//!
//! The driver of a node that has run before calls [`DataPlane::restore_flows`] with the stored view, so
//! that later view changes act on the flows. If sockets can outlive the process, it also calls
//! [`DataPlane::expect_connections`] at once, and [`DataPlane::declare_connections`] when it can.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Instant;

use ceview_model::{NodeId, NodeView};
use smallvec::SmallVec;

use super::{Context, DataPlane, PeerState};
use crate::filter::{FilterContext, FlowEnds, FlowRecord, get_max_flow_count};
use crate::{FlowClock, FlowWrite, HostConnections, MirroredFlows, StoredFlows};

/// What a data plane keeps of earlier runs until it forwards, because it needs a current view.
#[derive(Default)]
pub(super) struct InheritedFlows {
    /// The flows with peers that the stored view lacks, because they were written before it was.
    records: Vec<(NodeId, FlowRecord)>,
    /// The epoch of the node IDs in `records`.
    epoch: u64,
    host: Option<HostConnections>,
    /// When `host` was declared, if the node was forwarding then.
    pub due_at: Option<Instant>,
}

impl DataPlane {
    /// Gives the flows that the last run has `stored` their entries back, until their recorded expiry.
    pub fn restore_flows(
        &mut self,
        context: &mut Context<'_>,
        stored: &StoredFlows,
        clock: FlowClock,
    ) {
        let records = self.flow_store.read_flows(stored, context.view, clock, context.now);
        let records = self.restore_records(context, records);
        if let Some(inherited) = &mut self.inherited {
            (inherited.records, inherited.epoch) = (records, context.view.head.epoch);
        }
        self.add_fallbacks(context.view, context.view.local.id, context.now);
    }

    /// Makes the filter discard the TCP segments of unknown connections until
    /// [`Self::declare_connections`], instead of taking those connections for closed.
    pub fn expect_connections(&mut self) {
        let untracked = &mut self.flow_store.untracked;
        (untracked.has_host_sockets, untracked.is_incomplete) = (true, true);
    }

    /// States that the applications run on another machine, whose connections nothing can list. The
    /// filter then asks the peer about an unknown one, and resets it only if the peer has no record either.
    pub fn expect_unlisted_connections(&mut self) {
        self.flow_store.untracked.is_unlisted = true;
    }

    /// Returns the UDP flows of a device, for the gateway that may take it over, and its TCP connections
    /// with `sibling_ids`. Those are the gateway's other devices, which lose their records with it.
    pub fn export_mirrored_flows(
        &self,
        view: &NodeView,
        sibling_ids: &std::collections::BTreeSet<NodeId>,
        now: Instant,
    ) -> MirroredFlows {
        let active = self.peers.iter().map(|(&peer_id, state)| (peer_id, &state.filter.tracker));
        let records = (active.chain(self.suspensions.iter_trackers()))
            .flat_map(|(peer_id, tracker)| tracker.iter_records(now).map(move |it| (peer_id, it)));
        MirroredFlows::encode_records(records, view, sibling_ids, now)
    }

    /// Restores the `flows` that the last gateway of a device had at `exported_at`. The current rules
    /// decide about their next packets.
    pub fn import_udp_flows(
        &mut self,
        context: &mut Context<'_>,
        flows: &MirroredFlows,
        exported_at: Instant,
    ) {
        let records = flows.decode_records(context.view, exported_at, context.now);
        self.restore_records(context, records);
    }

    /// States which TCP connections the machine has from before this run.
    pub fn declare_connections(&mut self, host: HostConnections, now: Instant) {
        self.flow_store.untracked.has_host_sockets = true;
        host.connections.keys().for_each(|&ends| _ = self.confirm_connection(ends));
        let inherited = self.inherited.get_or_insert_default();
        (inherited.host, inherited.due_at) = (Some(host), self.is_forwarding.then_some(now));
    }

    /// Returns what the driver has to store next. That is nothing until the node has forwarded.
    pub fn take_flow_write(
        &mut self,
        view: &NodeView,
        clock: FlowClock,
        now: Instant,
    ) -> Option<FlowWrite> {
        if self.inherited.is_some() {
            return None;
        }
        let active = self.peers.iter().map(|(&peer_id, state)| (peer_id, &state.filter.tracker));
        self.flow_store.take_write(active.chain(self.suspensions.iter_trackers()), view, clock, now)
    }

    /// Makes the next write a snapshot of all flows. Call it before a clean stop, because
    /// an appended record can lack a third of its flow's remaining time.
    pub fn request_flow_snapshot(&mut self) {
        self.flow_store.request_snapshot();
    }

    /// Gives each of the machine's connections an entry, so that it holds its addresses before it has
    /// had a segment.
    pub(super) fn adopt_inherited_flows(&mut self, context: &mut Context<'_>) {
        let Some(inherited) = self.inherited.take() else { return };
        let InheritedFlows { mut records, epoch, host, .. } = *inherited;
        let (view, now) = (context.view, context.now);
        if epoch == view.head.epoch {
            records = self.restore_records(context, records);
        }
        for (ends, initiator) in records.iter().filter_map(|(_, record)| record.to_connection()) {
            self.flow_store.record_untracked(ends, initiator);
        }
        self.flow_store.untracked.is_incomplete &= host.is_none();
        let host = host.unwrap_or_default();
        for &ends in host.connections.keys() {
            if self.confirm_connection(ends) {
                continue;
            }
            let owner = self.directory.find_by_address(*ends.1.ip());
            let initiator = self.flow_store.untracked.find_host_initiator(&host, owner, ends);
            if let Some(initiator) = initiator {
                self.flow_store.record_untracked(ends, initiator);
            }
            let Some(peer) = owner.and_then(|peer_id| view.get_record(peer_id)) else { continue };
            let state = self.peers.entry(peer.id).or_insert_with(|| PeerState::new(&self.shared));
            let untracked = &self.flow_store.untracked;
            let filter_context = FilterContext::new(view, peer, &self.rule_version, untracked, now);
            state.filter.adopt_connection(&filter_context, ends, initiator);
            self.poll_peer(context, peer.id);
        }
        if !self.peers.is_empty() {
            self.revocation_sweep.schedule(now);
        }
    }

    /// Adds `records` to the trackers, and returns those whose peer the view lacks.
    pub(super) fn restore_records(
        &mut self,
        context: &mut Context<'_>,
        records: Vec<(NodeId, FlowRecord)>,
    ) -> Vec<(NodeId, FlowRecord)> {
        let view = context.view;
        let (known, unknown): (Vec<_>, _) =
            records.into_iter().partition(|(peer_id, _)| view.peers.contains_key(peer_id));
        let mut peer_ids = Vec::from_iter(known.iter().map(|&(peer_id, _)| peer_id));
        for (peer_id, record) in known {
            let (address, connection) = (record.get_remote_address(), record.to_connection());
            let state = self.peers.entry(peer_id).or_insert_with(|| PeerState::new(&self.shared));
            state.filter.tracker.restore_flow(record, get_max_flow_count(view), context.now);
            if let Some((ends, _)) = connection.filter(|_| self.flow_store.untracked.is_unlisted) {
                state.filter.tracker.confirm_connection(ends);
            }
            if !view.peers[&peer_id].record.addresses.contains(address) {
                self.add_former_owner(address, peer_id);
            }
        }
        peer_ids.sort_unstable();
        peer_ids.dedup();
        peer_ids.into_iter().for_each(|peer_id| self.poll_peer(context, peer_id));
        unknown
    }

    /// Returns whether the TCP connection between `local` and `remote` can carry data.
    pub fn has_open_connection(
        &self,
        local: SocketAddrV4,
        remote: SocketAddrV4,
        now: Instant,
    ) -> bool {
        let mut owners =
            self.list_owners(*remote.ip()).into_iter().filter_map(|it| self.peers.get(&it));
        owners.any(|state| state.filter.tracker.has_open_connection((local, remote), now))
    }

    /// Lists the peers that can have flows on `address`.
    fn list_owners(&self, address: Ipv4Addr) -> SmallVec<[NodeId; 2]> {
        let former_owners = self.former_owners.get(&address).into_iter().flatten().copied();
        former_owners.chain(self.directory.find_by_address(address)).collect()
    }

    /// Returns whether the machine's connection between `ends` has an entry, which then counts as open.
    fn confirm_connection(&mut self, ends: FlowEnds) -> bool {
        self.list_owners(*ends.1.ip()).into_iter().any(|peer_id| {
            self.peers
                .get_mut(&peer_id)
                .is_some_and(|it| it.filter.tracker.confirm_connection(ends))
        }) || self.suspensions.confirm_connection(ends)
    }
}
