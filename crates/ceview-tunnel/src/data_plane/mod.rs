//! The interface of the data plane, and the state that it keeps for each active peer.

#[cfg(feature = "egress-bypass")]
mod compromised;
mod decryption;
mod diagnostics;
mod ended_flows;
mod fallbacks;
mod flow_log;
pub(crate) mod flow_messages;
mod handshakes;
mod inbound;
mod initiator_queries;
mod legacy;
mod legacy_notices;
mod old_flows;
mod outbound;
mod refresh;
mod retired_keys;
mod revocation_notices;
mod snapshot;
mod stored_flows;
mod suspension;
mod timers;
mod usage;
mod view_change;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView, WireguardKey};
use smallvec::SmallVec;

use crate::confirmations::ConfirmationBatch;
use crate::directory::Directory;
use crate::filter::{Filter, FlowStore, RuleVersion};
use crate::idle::IdleTracker;
use crate::packet_queue::{PacketQueue, QueueBudget};
use crate::peering::PeeringRequests;
use crate::relay::{Hop, NetworkFault, Underlay};
use crate::shared_state::SharedState;
use crate::tunnel::{LocalChange, Tunnel, TunnelContext, get_replaced_key};
use crate::{Config, Context, Counters, HashMap, PeerStatus, PrivateKey};
pub use decryption::{DatagramBatch, DecryptedBatch};
use ended_flows::EndedFlows;
use flow_messages::{FlowExchange, PeerExchange};
pub use old_flows::OldFlowScan;
use refresh::RefreshSweep;
pub use retired_keys::SignedRetirement;
pub use snapshot::DataPlaneSnapshot;
use stored_flows::InheritedFlows;
use suspension::Suspensions;
use timers::RevocationSweep;
use usage::{UsageArchive, UsageQueries};

/// The tunnels, filter and address translation of one node.
///
/// After any call that takes a [`Context`], the driver:
///
/// 1. drains the [`Output`]. It does so before it acknowledges a later generation, because the
///    packets in it were filtered by the rules of their time (R4);
/// 2. computes the batches of [`Self::take_handshakes`] on any thread and passes the results to
///    [`Self::finish_handshakes`], or calls [`Self::step_handshake`], which does all three;
/// 3. arms a timer for [`Self::poll_timeout`].
///
/// A new data plane has no keys and does not forward.
pub struct DataPlane {
    shared: SharedState,
    directory: Directory,
    /// Only the peers that have a session, a flow or a waiting packet.
    peers: HashMap<NodeId, Box<PeerState>>,
    /// The `deadline` of each entry of `peers`.
    timers: BTreeSet<(Instant, NodeId)>,
    /// The peers that had flows when they lost each address (R16).
    former_owners: HashMap<Ipv4Addr, SmallVec<[NodeId; 2]>>,
    ended_flows: EndedFlows,
    flow_store: FlowStore,
    flow_exchange: FlowExchange,
    flow_log: Option<Box<crate::FlowLog>>,
    /// Present if the machine has an interface of an old mesh.
    legacy: Option<Box<legacy::LegacyPath>>,
    /// `None` once the node has forwarded.
    inherited: Option<Box<InheritedFlows>>,
    peerings: PeeringRequests,
    suspensions: Suspensions,
    usage: UsageArchive,
    usage_queries: Option<Box<UsageQueries>>,
    recent_drops: diagnostics::RecentDrops,
    idle: IdleTracker,
    confirmations: ConfirmationBatch,
    /// The number of `peers` with `is_on_old_local_key`.
    old_local_key_peer_count: usize,
    retired_keys: Box<[(WireguardKey, Option<ceview_wireguard::Signature>)]>,
    rule_version: RuleVersion,
    revocation_sweep: RevocationSweep,
    refresh_sweep: RefreshSweep,
    queue_budget: QueueBudget,
    /// Holds an outbound packet during its translation.
    translation_buffer: Vec<u8>,
    is_forwarding: bool,
}

struct PeerState {
    tunnel: Tunnel,
    filter: Filter,
    exchange: Option<Box<PeerExchange>>,
    /// Packets from local applications that wait for a session.
    outbound: PacketQueue,
    /// Inbound fragments that overtook their first fragment.
    orphan_fragments: PacketQueue,
    /// This peer's keys in `DataPlane::former_owners`.
    former_addresses: Vec<Ipv4Addr>,
    /// Whether a live session uses the key that each end is replacing (R12).
    is_on_old_local_key: bool,
    is_on_old_remote_key: bool,
    deadline: Option<Instant>,
}

impl PeerState {
    fn new(shared: &SharedState) -> Box<Self> {
        Box::new(Self {
            tunnel: Tunnel::default(),
            filter: Filter::new(shared.hasher.clone()),
            exchange: None,
            outbound: PacketQueue::default(),
            orphan_fragments: PacketQueue::default(),
            former_addresses: Vec::new(),
            is_on_old_local_key: false,
            is_on_old_remote_key: false,
            deadline: None,
        })
    }
}

impl DataPlane {
    pub fn new(config: Config, view: &NodeView, now: Instant) -> Self {
        let shared = SharedState::new(&config, now);
        let mut data_plane = Self {
            ended_flows: EndedFlows::new(shared.hasher.clone()),
            flow_store: FlowStore::default(),
            flow_exchange: FlowExchange::default(),
            flow_log: None,
            legacy: None,
            inherited: Some(Box::default()),
            shared,
            directory: Directory::default(),
            peers: HashMap::default(),
            timers: BTreeSet::new(),
            former_owners: HashMap::default(),
            peerings: PeeringRequests::default(),
            suspensions: Suspensions::default(),
            usage: UsageArchive::new(now),
            usage_queries: None,
            recent_drops: diagnostics::RecentDrops::default(),
            idle: IdleTracker::new(now),
            confirmations: ConfirmationBatch::default(),
            old_local_key_peer_count: 0,
            retired_keys: Box::default(),
            rule_version: RuleVersion::default(),
            revocation_sweep: RevocationSweep::default(),
            refresh_sweep: RefreshSweep::default(),
            queue_budget: QueueBudget::default(),
            translation_buffer: Vec::new(),
            is_forwarding: false,
        };
        for peer in view.peers.values() {
            data_plane.directory.insert_new(None, &peer.record);
        }
        for owner in data_plane.list_confirmed_owners(view) {
            data_plane.confirmations.push(owner, now);
        }
        data_plane
    }

    /// Replaces the keys on which the node listens: those in its record, and one that it has
    /// generated but not yet seen there. [`Self::handle_view_change`] erases a retired key by
    /// itself, and the driver must not pass that key again.
    pub fn set_private_keys(&mut self, context: &mut Context<'_>, keys: &[PrivateKey]) {
        let local_keys = &mut self.shared.local_keys;
        local_keys.retain(|held| keys.iter().any(|key| key.public_key() == held));
        keys.iter().for_each(|key| local_keys.insert(key));
        self.handle_local_keys_change(context);
        self.sweep_tunnels(context);
        self.poll_relays(context);
    }

    /// Starts or stops all traffic (R17, R19). Stopping drops the sessions and keeps the flows.
    pub fn set_forwarding(&mut self, context: &mut Context<'_>, is_forwarding: bool) {
        if std::mem::replace(&mut self.is_forwarding, is_forwarding) != is_forwarding {
            match is_forwarding {
                true => {
                    self.adopt_inherited_flows(context);
                    if self.flow_store.untracked.has_host_sockets && !self.peers.is_empty() {
                        self.revocation_sweep.schedule_probes(context.now);
                    }
                    self.release_early_initiations(context);
                }
                false => self.announce_local_change(LocalChange::ForwardingStopped),
            }
            self.sweep_tunnels(context);
            self.poll_relays(context);
        }
    }

    /// Tells how long datagrams wait for a CPU on this machine. Probes and retransmissions allow for
    /// that, because answers are probably among those datagrams, and they would add to the load.
    pub fn set_scheduling_delay(&mut self, delay: Duration) {
        self.shared.scheduling_delay = delay;
    }

    /// Sets `peering_idle_timeout`. No peer is reported idle before the first call.
    pub fn set_idle_timeout(&mut self, timeout: Duration) {
        self.idle.set_timeout(timeout);
    }

    /// Makes the data plane find out how it reaches its relay and whether it is behind NAT, and emit
    /// [`Event::EndpointsChanged`](crate::Event::EndpointsChanged). Call it after each `Welcome` and
    /// whenever `underlay` changes.
    pub fn set_underlay(&mut self, context: &mut Context<'_>, underlay: Underlay) {
        self.shared.relays.set_underlay(context, underlay);
        self.poll_relays(context);
    }

    /// Gives the relays' addresses to a node that forwards before its first `Welcome`.
    pub fn set_initial_relays(
        &mut self,
        context: &mut Context<'_>,
        controllers: &[Vec<SocketAddr>],
        dedicated: &[crate::relay::DedicatedRelay],
        is_metered: bool,
    ) {
        self.shared.relays.set_initial_relays(context, (controllers, dedicated), is_metered);
        self.poll_relays(context);
    }

    /// Ends all traffic to relays until the next [`Self::set_underlay`]. The keepalives of a refused
    /// instance would take the relayed traffic of the live one.
    pub fn stop_relays(&mut self, context: &mut Context<'_>) {
        self.shared.relays.stop_links(context);
    }

    /// Returns whether to resolve the controllers' names again, because a silent peer has published
    /// an unknown relay.
    pub fn take_lookup_request(&mut self) -> bool {
        self.shared.relays.take_lookup_request()
    }

    /// Returns whether to test the control connection now, because the same controller's relay has
    /// gone silent, and a metered node's next heartbeat can be far off.
    pub fn take_connection_check_request(&mut self) -> bool {
        self.shared.relays.take_connection_check_request()
    }

    /// Adds `duration`, which `context.now` does not include, to the age of every session.
    pub fn handle_suspend(&mut self, context: &mut Context<'_>, duration: Duration) {
        self.peers.values_mut().for_each(|state| state.tunnel.age_sessions(duration));
        let peer_ids: Vec<_> = self.peers.keys().copied().collect();
        peer_ids.into_iter().for_each(|peer_id| self.poll_peer(context, peer_id));
        self.poll_relays(context);
    }

    /// Makes the node notice soon if it has a new public address, or has lost the use of UDP.
    pub fn check_public_address(&mut self, context: &mut Context<'_>) {
        self.shared.relays.expedite_keepalive();
        self.shared.relays.check_route(context.now);
        self.poll_relays(context);
    }

    /// Like [`Self::check_public_address`], because a peer has reported this node as silent.
    pub fn handle_keepalive_request(&mut self, context: &mut Context<'_>) {
        self.shared.relays.handle_keepalive_request(context);
        self.poll_relays(context);
    }

    /// Must follow each read of the UDP socket that has left datagrams in it.
    pub fn record_socket_backlog(&mut self, now: Instant) {
        self.shared.relays.socket_backlog_at = Some(now);
    }

    /// Must follow each message from a controller, whose relay then has no reason to be silent.
    pub fn record_controller_message(&mut self, context: &mut Context<'_>) {
        let packet_count = self.shared.counters.received_packet_count;
        self.shared.relays.record_controller_message(context.view, packet_count, context.now);
        self.poll_relays(context);
    }

    /// Returns how the node reaches its home relay, or `None` while that has not answered.
    pub fn get_relay_hop(&self) -> Option<Hop> {
        self.shared.relays.get_home_hop()
    }

    /// Returns why the node's network carries no traffic.
    pub fn get_network_fault(&self) -> Option<NetworkFault> {
        self.shared.relays.health.fault
    }

    /// Must follow each `NodeView::set_endpoints` that returned true.
    pub fn handle_endpoints_change(&mut self, context: &mut Context<'_>, peer_id: NodeId) {
        self.shared.relays.handle_peer_change(context.view, peer_id);
        // The peer's release decides whether the access grants apply to it.
        if self.peers.contains_key(&peer_id)
            && let [_, None] = context.view.list_rule_sets_for(peer_id)
            && !context.view.access.active_rules().as_slice().is_empty()
        {
            self.rule_version.advance(ceview_model::EditedServices::Any);
            self.revocation_sweep.schedule(context.now);
        }
        if let Some(state) = self.peers.get_mut(&peer_id) {
            state.tunnel.handle_path_change(context.now);
            self.poll_peer(context, peer_id);
        }
        self.poll_relays(context);
    }

    /// Lists every owner whose switch this node can confirm now, for use after a reconnect.
    pub fn list_confirmed_owners(&self, view: &NodeView) -> Vec<NodeId> {
        let owners = std::iter::once(view.local.id).chain(view.peers.keys().copied());
        owners.filter(|&owner| self.can_confirm(view, owner)).collect()
    }

    /// Lists every peer that is idle now, for use after a reconnect.
    pub fn list_idle_peers(&self, view: &NodeView, now: Instant) -> Vec<NodeId> {
        let unused = self.idle.iter_unused(view, |peer_id| self.peers.contains_key(&peer_id));
        unused.filter(|&(_, idle_at)| idle_at <= now).map(|(peer_id, _)| peer_id).collect()
    }

    /// Returns whether `peer_id` has a session, a flow or a waiting packet.
    pub fn is_peer_in_use(&self, peer_id: NodeId) -> bool {
        self.peers.contains_key(&peer_id)
    }

    /// Returns the peer that owns `address` now.
    pub fn find_peer(&self, address: Ipv4Addr) -> Option<NodeId> {
        self.directory.find_by_address(address)
    }

    /// Returns whether this node has seen a renumber retire `address`, and knows no later owner.
    pub fn is_retired(&self, address: Ipv4Addr) -> bool {
        self.directory.is_retired(address)
    }

    /// Makes packets for the retired `address` wait for a peering, like those for an unknown one.
    pub fn forget_retired_address(&mut self, address: Ipv4Addr) {
        self.directory.forget_retired_address(address);
    }

    /// Returns `None` for a peer without a session.
    pub fn get_peer_status(&self, peer_id: NodeId, now: Instant) -> Option<PeerStatus> {
        let state = self.peers.get(&peer_id)?;
        state.tunnel.get_status(now, state.filter.tracker.count_flows())
    }

    /// Returns the number of peers with a session. Takes time in proportion to that number.
    pub fn count_tunnels(&self) -> usize {
        self.peers.values().filter(|state| state.tunnel.has_live_session(|_| true)).count()
    }

    pub fn get_counters(&self) -> &Counters {
        &self.shared.counters
    }

    /// Returns the newest timestamp in a handshake or a relay frame, as a time since the Unix epoch.
    pub fn get_timestamp_high_water(&self) -> Duration {
        self.shared.clock.get_high_water()
    }

    fn can_forward(&self, view: &NodeView) -> bool {
        self.is_forwarding && !view.local.is_cut_off
    }

    fn can_confirm(&self, view: &NodeView, owner: NodeId) -> bool {
        let Some(record) = view.get_record(owner) else { return false };
        let Some(old_key) = get_replaced_key(&record.keys) else { return false };
        let is_on_old_key = |state: &PeerState| {
            state.tunnel.has_live_session(|keys| keys.local == old_key || keys.remote == old_key)
        };
        if owner != view.local.id {
            return self
                .peers
                .get(&owner)
                .is_none_or(|state| !state.tunnel.uses_old_remote_key(&record.keys));
        }
        // The count covers only the tunnels that the sweep has reached.
        let is_count_complete = self.refresh_sweep.due_at.is_none();
        self.old_local_key_peer_count == 0
            && self.shared.local_keys.contains(view.local.keys.active())
            && (is_count_complete || self.peers.values().all(|state| !is_on_old_key(state)))
    }

    /// Calls `action` on the tunnel of an active peer, and then polls that peer.
    fn update_tunnel<T>(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        action: impl FnOnce(&mut Tunnel, &mut TunnelContext<'_, '_>) -> T,
    ) -> Option<T> {
        let (state, peer) = self.peers.get_mut(&peer_id).zip(context.view.peers.get(&peer_id))?;
        let tunnel_context = &mut TunnelContext { node: context, shared: &mut self.shared, peer };
        state.tunnel.refresh(tunnel_context);
        let result = action(&mut state.tunnel, tunnel_context);
        self.poll_peer(context, peer_id);
        Some(result)
    }
}
