//! The node's side of the control protocol.

mod access;
mod acks;
mod export;
mod fencing;
mod inbound;
mod lost_history;
mod outbound;
mod ranges;
mod snapshot;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::{ClusterInfo, NodeStatus, OldAddressUse, PeerTarget};
use ceview_model::{
    Endpoints, FencingToken, Generation, Head, IdentityKey, InstanceId, KeyChain, LockId, NodeId,
    NodeView, UpdateError, WireguardKey,
};
use ceview_tunnel::relay::NetworkFault;
use ipnet::Ipv4Net;
use smol_str::SmolStr;

pub(crate) use self::access::{ClockAnchor, ClockKnowledge};
use self::acks::Ack;
pub use self::inbound::{ClientError, ClientEvent};
pub use self::snapshot::ClientSnapshot;
use crate::key_ring::{KeyRequest, KeyRing};
use crate::lease::LeaseState;
use crate::outbox::{Confirmations, OldAddressReports, PeeringRequests};
use crate::persistence::Persistence;
use crate::{
    Checkpoint, ClockReading, Header, KeyPair, LogRecord, Millis, StopReason, StoredNode, Write,
};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ClientConfig {
    pub name: SmolStr,
    pub instance: InstanceId,
    /// The secret of the enrollment token. Unused once the node has a view.
    pub token_secret: Option<[u8; 32]>,
    pub heartbeat_timeout: Duration,
    /// Random, and different for each run. Lease request IDs and jitter derive from it.
    pub seed: u64,
}

impl std::fmt::Debug for ClientConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ClientConfig").field("name", &self.name).finish_non_exhaustive()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Disconnected,
    AwaitingWelcome,
    /// `Resync` is due once the keys for `key_request` are on disk.
    PreparingResync {
        key_request: Option<KeyRequest>,
        /// The identity keys by which the controller knows the node.
        committed_keys: Vec<IdentityKey>,
        /// The controller also takes a `Resync` without keys, from a node that cannot store any.
        are_keys_optional: bool,
    },
    /// These links of the key chain are due.
    SendingKeyChain(KeyChain),
    /// Welcomed, and waiting for the backlog or a snapshot.
    AwaitingView,
    Established(Sent),
}

/// What the current connection has carried. A report is due when the node's state differs from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Sent {
    ack: Option<Ack>,
    status: Option<NodeStatus>,
    has_endpoints: bool,
    key_offer: Option<KeyRequest>,
    released_epoch: Option<u64>,
    is_release_committed: bool,
}

/// The view, key ring and lease of one node, and the protocol that maintains them.
///
/// After any input, the caller:
///
/// 1. answers [`Self::get_key_request`] with [`Self::add_keys`];
/// 2. performs [`Self::poll_write`] and reports it with [`Self::handle_write_result`];
/// 3. sends [`Self::poll_message`] until it returns `None`;
/// 4. repeats these steps at [`Self::poll_timeout`].
///
/// Each step may be delayed for any time. The packet path uses [`Self::view`], and asks
/// [`Self::check_forwarding`] for each packet or batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ControlClient {
    config: ClientConfig,
    state: Option<Checkpoint>,
    cluster: Arc<ClusterInfo>,
    has_unconfirmed_anchors: bool,
    ranges: Arc<[Ipv4Net]>,
    lost_ranges: BTreeSet<Ipv4Net>,
    /// The released ranges, from an enrollment in a restored cluster until [`Self::inherit_ranges`].
    released_at_enrollment: Option<Arc<[Ipv4Net]>>,
    node_resolvers: BTreeSet<Ipv4Addr>,
    exclusions: Option<Arc<ceview_model::Exclusions>>,
    /// The current connection has carried `exclusions`.
    are_exclusions_current: bool,
    is_retirement_lost: bool,
    /// See [`Header::is_ephemeral`].
    is_ephemeral: bool,
    pub(crate) awaits_interface: bool,
    has_interface: bool,
    /// This process has configured its kernel interface.
    has_interface_report: bool,
    min_epoch: u64,
    lock_id: LockId,
    key_ring: KeyRing,
    pub(crate) retired_keys: Vec<WireguardKey>,
    pub(crate) signed_retirements: Vec<ceview_tunnel::SignedRetirement>,
    lease: LeaseState,
    /// `None` once the access grants of the view have changed.
    access_timer: Option<access::AccessTimer>,
    fencing_token: Option<FencingToken>,
    persistence: Persistence,
    phase: Phase,
    is_heartbeat_due: bool,
    confirmations: Confirmations,
    peering_requests: PeeringRequests,
    unsent_idle_peers: BTreeSet<NodeId>,
    old_address_reports: OldAddressReports,
    endpoints: Option<Arc<Endpoints>>,
    /// The newest generation that was not empty for this node.
    last_edit: Generation,
    /// Why the last update or snapshot was refused, until one is applied.
    apply_error: Option<SmolStr>,
    /// Why the kernel interface differs from the view.
    interface_error: Option<SmolStr>,
    network_fault: Option<NetworkFault>,
    pub(crate) address_collision: Option<SmolStr>,
    listen_port: u16,
    has_listeners: bool,
    is_shutting_down: bool,
}

impl ControlClient {
    /// Starts from what is on disk. Fails if the stored log does not continue the checkpoint.
    pub fn restore(
        config: ClientConfig,
        mut stored: StoredNode,
        now: ClockReading,
    ) -> Result<Self, UpdateError> {
        let mut persistence = Persistence::new(&stored, config.seed);
        stored.replay_log()?;
        persistence.persisted_head = stored.checkpoint.as_ref().map(|state| state.view.head);
        if stored.header.lease.is_some() {
            // Counts the time until now against the lease, in case of another reboot.
            persistence.mark_header_dirty();
        }
        let epoch = persistence.persisted_head.unwrap_or_default().epoch;
        let lease = LeaseState::restore(stored.header.lease, config.instance, config.seed, now);
        let mut client = Self {
            state: stored.checkpoint,
            cluster: stored.header.cluster,
            has_unconfirmed_anchors: stored.header.has_unconfirmed_anchors,
            ranges: stored.header.ranges,
            min_epoch: stored.header.min_epoch,
            lock_id: LockId::default(),
            lost_ranges: stored.header.lost_ranges,
            released_at_enrollment: None,
            node_resolvers: stored.header.node_resolvers,
            exclusions: stored.header.exclusions,
            are_exclusions_current: false,
            is_retirement_lost: stored.header.is_retirement_lost,
            is_ephemeral: stored.header.is_ephemeral,
            awaits_interface: false,
            has_interface: false,
            has_interface_report: false,
            key_ring: KeyRing::restore(stored.header.keys, epoch),
            retired_keys: stored.header.retired_keys,
            signed_retirements: stored.header.signed_retirements,
            fencing_token: lease.get_token(),
            lease,
            access_timer: None,
            persistence,
            phase: Phase::Disconnected,
            is_heartbeat_due: false,

            confirmations: Confirmations::default(),
            peering_requests: PeeringRequests::default(),
            unsent_idle_peers: BTreeSet::new(),
            old_address_reports: OldAddressReports::restore(stored.header.old_address_uses),
            endpoints: None,
            last_edit: Generation(0),
            apply_error: None,
            interface_error: None,
            network_fault: None,
            address_collision: None,
            listen_port: stored.header.listen_port,
            has_listeners: true,
            is_shutting_down: false,
            config,
        };
        client.keep_retirement();
        Ok(client)
    }

    /// Returns the view that the packet path enforces.
    pub fn view(&self) -> Option<&NodeView> {
        self.state.as_ref().map(|state| &state.view)
    }

    pub fn cluster(&self) -> &Arc<ClusterInfo> {
        &self.cluster
    }

    pub fn instance(&self) -> InstanceId {
        self.config.instance
    }

    pub fn persisted_head(&self) -> Option<Head> {
        self.persistence.persisted_head
    }

    /// Returns the key pairs that are on disk, and therefore usable.
    pub fn keys(&self) -> &[KeyPair] {
        self.key_ring.get_persisted()
    }

    pub(crate) fn set_network_fault(&mut self, fault: Option<NetworkFault>) {
        self.network_fault = fault;
    }

    /// Returns why the node cannot reach its peers (R27, R29).
    pub fn get_network_error(&self) -> Option<SmolStr> {
        let describe_fault = || crate::underlay::describe_fault(self.network_fault?, self.view()?);
        self.address_collision.clone().or_else(describe_fault)
    }

    /// Returns what the node publishes for its socket.
    pub fn get_endpoints(&self) -> Option<&Endpoints> {
        self.endpoints.as_deref()
    }

    /// Returns why the node cannot persist or apply generations.
    pub fn get_error(&self) -> Option<&SmolStr> {
        self.get_failure().or(self.persistence.stall_error.as_ref())
    }

    /// Like [`Self::get_error`], without a write that may yet succeed.
    fn get_failure(&self) -> Option<&SmolStr> {
        [&self.interface_error, &self.persistence.error, &self.apply_error]
            .into_iter()
            .find_map(Option::as_ref)
    }

    /// States why the kernel interface differs from the view. Nothing is acknowledged while it
    /// does (R27).
    pub fn set_interface_error(&mut self, error: Option<SmolStr>) {
        self.interface_error = error;
    }

    pub fn get_lease_expiry(&self, now: Millis) -> Option<Millis> {
        self.lease.get_lease(now).ok().map(|lease| lease.expires_at)
    }

    /// Returns whether the disk has a lease from which a restart at `now` would resume (R19).
    pub fn can_start_offline(&self, now: Millis) -> bool {
        self.lease.get_lease(now).is_ok_and(|lease| lease.allows_offline_start)
            && self.is_header_stored()
    }

    /// Returns whether the node may pass a packet at `now`.
    pub fn check_forwarding(&self, now: Millis) -> Result<(), StopReason> {
        if self.is_shutting_down {
            return Err(StopReason::ShutDown);
        }
        self.lease.get_lease(now)?;
        let local = &self.view().ok_or(StopReason::NoLease)?.local;
        if local.is_cut_off {
            Err(StopReason::CutOff)
        } else if !local.keys.iter().any(|key| self.key_ring.has_key(key)) {
            Err(StopReason::KeysLost)
        } else if !self.has_listeners {
            Err(StopReason::ListenersNotBound)
        } else {
            Ok(())
        }
    }

    /// Returns whether the connection must be closed and opened again, because the view names a key
    /// that this node lost, or says that it is cut off. Only a `Hello` starts the repair.
    pub fn needs_reconnect(&self) -> bool {
        matches!(self.phase, Phase::Established(_))
            && self.view().is_some_and(|view| view.local.is_cut_off || self.lacks_keys(view))
    }

    fn lacks_keys(&self, view: &NodeView) -> bool {
        view.local.keys.iter().any(|key| !self.key_ring.has_key(key))
    }

    /// Returns the request for which the caller has to generate a [`KeyPair`].
    pub fn get_key_request(&self) -> Option<Generation> {
        self.find_unanswered_key_request().map(|request| request.generation)
    }

    fn find_unanswered_key_request(&self) -> Option<KeyRequest> {
        let request = match (&self.phase, self.view()) {
            (Phase::PreparingResync { key_request, .. }, _) => *key_request,
            (_, Some(view)) => KeyRequest::from_view(view),
            (_, None) => self.key_ring.get_all().is_empty().then_some(KeyRequest::ENROLLMENT),
        };
        request.filter(|&request| !self.key_ring.has_request(request))
    }

    /// Stores `pair` if its request is still open.
    pub fn add_keys(&mut self, pair: KeyPair) {
        if let Some(request) = self.find_unanswered_key_request()
            && request.generation == pair.request
        {
            let view = self.state.as_ref().map(|state| &state.view);
            let committed_keys = match &self.phase {
                Phase::PreparingResync { committed_keys, .. } => committed_keys.as_slice(),
                _ => &[],
            };
            self.key_ring.add_pair(pair, request.epoch, view, committed_keys);
            self.persistence.mark_header_dirty();
        }
    }

    /// Returns whether a restart would find the keys, the lease and the epoch that the node has now.
    pub(crate) fn is_header_stored(&self) -> bool {
        self.persistence.error.is_none() && !self.persistence.expects_header_write()
    }

    pub fn is_write_due(&self, now: Millis) -> bool {
        self.persistence.is_write_due(now)
    }

    /// Returns the next write, unless one is in flight.
    pub fn poll_write(&mut self, now: ClockReading) -> Option<Write> {
        if !self.is_write_due(now.boot_ms) {
            return None;
        }
        let header = self.persistence.is_header_dirty.then(|| self.build_header(now));
        Some(self.persistence.start_write(self.state.as_ref(), header, now.boot_ms))
    }

    fn build_header(&self, now: ClockReading) -> Header {
        Header {
            keys: self.key_ring.get_all().to_vec(),
            retired_keys: self.retired_keys.clone(),
            signed_retirements: self.signed_retirements.clone(),
            cluster: self.cluster.clone(),
            has_unconfirmed_anchors: self.has_unconfirmed_anchors,
            ranges: self.ranges.clone(),
            min_epoch: self.min_epoch,
            lost_ranges: self.lost_ranges.clone(),
            node_resolvers: self.node_resolvers.clone(),
            exclusions: self.get_storable_exclusions(),
            is_retirement_lost: self.is_retirement_lost,
            is_ephemeral: self.is_ephemeral,
            old_address_uses: self.old_address_reports.list_uncommitted_uses(),
            lease: self.lease.to_stored(self.config.instance, now),
            listen_port: self.listen_port,
        }
    }

    /// Reports the outcome of the write in flight. After a failure the node reports the error in
    /// its status, and retries.
    pub fn handle_write_result(&mut self, result: Result<(), SmolStr>, now: Millis) {
        if let Some(write) = self.persistence.finish_write(result, now)
            && let Some(newest_key) = write.newest_key
        {
            self.key_ring.mark_persisted(newest_key);
        }
        self.update_fencing_token();
    }

    /// Reports a write that does not return as an error.
    pub fn handle_timeout(&mut self, now: Millis) {
        self.persistence.handle_timeout(now);
    }

    /// Returns the next time from `now` on at which an output or the forwarding state changes.
    pub fn poll_timeout(&self, now: Millis) -> Option<Millis> {
        [
            self.lease.poll_timeout(now),
            self.persistence.poll_timeout(now),
            self.poll_access_timeout(now),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Replaces the description of the controllers. One that would strand the node is ignored.
    pub fn set_cluster(&mut self, cluster: Arc<ClusterInfo>) {
        let is_usable = !cluster.controllers.is_empty() && !cluster.trust_anchors.is_empty();
        if is_usable && self.cluster != cluster {
            (self.cluster, self.has_unconfirmed_anchors) = (cluster, false);
            self.persistence.mark_header_dirty();
        }
    }

    /// Returns whether the controller at `address` may be that of another mesh, whose rejection must
    /// not stop the node.
    pub(crate) fn is_controller_unconfirmed(&self, address: &String) -> bool {
        self.has_unconfirmed_anchors && !self.cluster.controllers.contains(address)
    }

    /// Names the lock that keeps other processes out of the data directory.
    pub fn set_lock_id(&mut self, lock_id: LockId) {
        self.lock_id = lock_id;
    }

    pub fn set_listen_port(&mut self, listen_port: u16) {
        if std::mem::replace(&mut self.listen_port, listen_port) != listen_port {
            self.persistence.mark_header_dirty();
        }
    }

    pub fn get_handshake_unix_ms(&self) -> u64 {
        self.state.as_ref().map_or(0, |state| state.handshake_unix_ms)
    }

    /// Stores the timestamp of the newest handshake for the next run.
    pub fn set_handshake_unix_ms(&mut self, unix_ms: u64) {
        if let Some(state) = self.state.as_mut().filter(|state| state.handshake_unix_ms < unix_ms) {
            state.handshake_unix_ms = unix_ms;
            self.persistence.append_record(LogRecord::Handshake { unix_ms }, &state.view);
        }
    }

    /// Sets whether the node's applications are ready for traffic. They are by default.
    pub fn set_has_listeners(&mut self, has_listeners: bool) {
        self.has_listeners = has_listeners;
    }

    /// Sets the endpoints that peers should use for this node.
    pub fn set_endpoints(&mut self, endpoints: Endpoints) {
        if self.endpoints.as_deref() != Some(&endpoints) {
            self.endpoints = Some(Arc::new(endpoints));
            if let Phase::Established(sent) = &mut self.phase {
                sent.has_endpoints = false;
            }
        }
    }

    /// States that no session is left on the old key of `owner`, whose keys are switched (R12).
    pub fn confirm_keys(&mut self, owner: NodeId) {
        if let Some(state) = &self.state {
            self.confirmations.confirm_owner(owner, &state.view);
        }
    }

    /// Returns whether this process has confirmed the open key switch of `owner`.
    pub fn has_confirmed_keys(&self, owner: NodeId) -> bool {
        self.confirmations.contains(owner)
    }

    /// Asks for a peering, on each connection, until it is granted, refused or cancelled.
    pub fn request_peering(&mut self, target: PeerTarget) {
        self.peering_requests.add_target(target);
    }

    pub fn cancel_peering(&mut self, target: &PeerTarget) {
        self.peering_requests.remove_target(target);
    }

    /// Reports `peer` idle on the current connection. Without one the report is dropped, because
    /// it could be obsolete by the next.
    pub fn report_idle(&mut self, peer: NodeId) {
        if matches!(self.phase, Phase::Established(_)) {
            self.unsent_idle_peers.insert(peer);
        }
    }

    /// Reports a flow to a peer's old address, at most once a minute for each peer.
    pub fn report_old_address_use(&mut self, old_use: OldAddressUse, now: Millis) {
        if self.old_address_reports.add_use(old_use, now) {
            self.persistence.mark_header_dirty();
        }
    }

    /// Makes a `Heartbeat` due. A controller must have welcomed the node.
    pub fn request_heartbeat(&mut self) {
        self.is_heartbeat_due = true;
    }

    pub fn is_heartbeat_due(&self) -> bool {
        self.is_heartbeat_due
    }

    pub fn handle_disconnect(&mut self) {
        (self.phase, self.is_heartbeat_due) = (Phase::Disconnected, false);
        self.lease.handle_disconnect();
        self.unsent_idle_peers.clear();
        self.old_address_reports.handle_disconnect();
    }

    /// Stops forwarding for good, and then releases the lease.
    pub fn shut_down(&mut self) {
        self.is_shutting_down = true;
    }

    /// Returns whether nothing is left to do after [`Self::shut_down`].
    pub fn is_shutdown_complete(&self) -> bool {
        let is_released =
            matches!(&self.phase, Phase::Established(sent) if sent.is_release_committed);
        self.is_shutting_down
            && !self.lease.is_requesting()
            && (is_released || self.get_releasable_epoch().is_none())
    }

    fn get_releasable_epoch(&self) -> Option<u64> {
        // A node that can still resume from the lease on its disk must stay leased.
        let lease = self.lease.get_newest().filter(|_| !self.lease.is_storable())?;
        (!lease.allows_offline_start).then_some(lease.epoch)
    }

    /// Runs `edit`, and rewrites the header if the lease on disk may have become obsolete.
    fn edit_lease(&mut self, edit: impl FnOnce(&mut LeaseState) -> bool) {
        let was_storable = self.lease.is_storable();
        if edit(&mut self.lease) && (was_storable || self.lease.is_storable()) {
            self.persistence.mark_header_dirty();
        }
    }

    fn discard_lease(&mut self, reason: StopReason) {
        self.edit_lease(|lease| {
            lease.discard_lease(reason);
            true
        });
    }
}
