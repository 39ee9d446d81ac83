//! Keeps a data plane in step with a control client.

mod addresses;
mod control;
mod deferral;
mod diagnostics;
mod flow_log;
mod flows;
mod gateway;
mod idle;
mod legacy;
mod snapshot;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::control::PeerTarget;
use ceview_model::{ConnectionCheckRequest, NodeId, NodeView, ProxyOffer, ViewChange};
use ceview_tunnel::{
    ComputedHandshakes, Config, Context, DataPlane, DecryptedBatch, Entropy, Event, HandshakeBatch,
    HandshakeClass, Output, PrivateKey,
};
use smol_str::SmolStr;

use self::deferral::Deferral;
use self::idle::IdlePeers;
pub use self::snapshot::NodeSnapshot;
use crate::address_reporter::AddressReporter;
use crate::link::ControlLink;
use crate::suspend::{Now, SuspendDetector};
use crate::{
    ClientEvent, ClockReading, ControlClient, KeyPair, LinkConfig, Refusal, StopReason, Write,
    to_millis,
};

/// The longest time for which a handshake's timestamp stays unsaved.
const TIMESTAMP_SAVE_DELAY: Duration = Duration::from_secs(5);

/// A [`ControlClient`] and the [`DataPlane`] that enforces its view.
///
/// After each input or batch of inputs, the caller:
///
/// 1. calls [`Self::reconcile`], and sends and delivers what is in the [`Output`];
/// 2. answers [`ControlClient::get_key_request`] with [`Self::add_keys`];
/// 3. performs [`Self::poll_write`], and reports it with [`Self::handle_write_result`];
/// 4. performs each [`Self::poll_link_action`], before any further input from the connection;
/// 5. sends [`Self::poll_message`] until it returns `None`;
/// 6. runs the handshakes as [`DataPlane`] describes;
/// 7. calls [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub struct Node {
    client: ControlClient,
    link: ControlLink,
    address_reporter: AddressReporter,
    /// Created with the first view.
    data_plane: Option<DataPlane>,
    entropy: Entropy,
    /// A moment, and its time since the Unix epoch.
    wall_clock: (Instant, Duration),
    suspend_detector: SuspendDetector,
    /// The keys and the forwarding state that the data plane was last given.
    installed_keys: Vec<PrivateKey>,
    is_forwarding: bool,
    /// The view comes from the disk, and the node has not forwarded since.
    has_restarted: bool,
    /// The applications run on a device behind this gateway.
    is_device: bool,
    has_legacy_interface: bool,
    flow_log_tags: Option<Arc<[String]>>,
    /// The node forwards from its disk, and the data plane has yet to learn of the relays.
    needs_initial_relays: bool,
    /// The controllers have refused this instance, so it uses no relay.
    is_refused: bool,
    /// The family of the last direct connection to a controller.
    is_uplink_ipv4: bool,
    idle_timeout: Option<Duration>,
    idle_peers: IdlePeers,
    /// Belongs to the last connection.
    deferral: Option<Box<Deferral>>,
    /// The last known addresses of each controller.
    controller_addresses: Vec<Vec<SocketAddr>>,
    dedicated_relays: Vec<ceview_tunnel::relay::DedicatedRelay>,
    second_address: Option<IpAddr>,
    proxy_offer: Option<Arc<ProxyOffer>>,
    /// Whether the node listens as a proxy, or why not. `None` unless it has to be one.
    proxy_state: Option<Result<(), SmolStr>>,
    /// The open connection has carried `proxy_state`.
    is_proxy_state_sent: bool,
    gateway: Option<Box<gateway::GatewayState>>,
    /// Those that the open connection has yet to carry.
    diagnostic_reports: Vec<ceview_model::diagnostics::DiagnosticReport>,
    saves_timestamp_at: Option<Instant>,
    /// The addresses that this node saw retired within a current range, and has seen no owner of since.
    released_addresses: BTreeSet<Ipv4Addr>,
    /// The requested addresses that are retired or vacated, sorted by the time of their refusal.
    retired_requests: VecDeque<(Instant, Ipv4Addr)>,
    /// Built on the first lookup by name. Entries of former peers are removed.
    peers_by_name: Option<HashMap<SmolStr, NodeId>>,
}

impl Node {
    /// `unix_ms` is the wall clock at `now`.
    pub fn new(
        client: ControlClient,
        link: LinkConfig,
        entropy: Entropy,
        now: Now,
        unix_ms: u64,
    ) -> Self {
        let unix_time = Duration::from_millis(unix_ms.max(client.get_handshake_unix_ms()));
        let mut node = Self {
            has_restarted: client.view().is_some(),
            is_device: false,
            has_legacy_interface: false,
            flow_log_tags: None,
            needs_initial_relays: false,
            is_refused: false,
            is_uplink_ipv4: true,
            client,
            link: ControlLink::new(link, now.instant),
            address_reporter: AddressReporter::default(),
            data_plane: None,
            entropy,
            wall_clock: (now.instant, unix_time),
            suspend_detector: SuspendDetector::new(now),
            installed_keys: Vec::new(),
            is_forwarding: false,
            idle_timeout: None,
            idle_peers: IdlePeers::default(),
            deferral: None,
            controller_addresses: Vec::new(),
            dedicated_relays: Vec::new(),
            second_address: None,
            proxy_offer: None,
            proxy_state: None,
            is_proxy_state_sent: false,
            gateway: None,
            diagnostic_reports: Vec::new(),
            saves_timestamp_at: None,
            released_addresses: BTreeSet::new(),
            retired_requests: VecDeque::new(),
            peers_by_name: None,
        };
        node.create_data_plane(now);
        node
    }

    pub fn client(&self) -> &ControlClient {
        &self.client
    }

    pub fn is_forwarding(&self) -> bool {
        self.is_forwarding
    }

    pub fn data_plane(&self) -> Option<&DataPlane> {
        self.data_plane.as_ref()
    }

    /// See [`ControlClient::add_keys`].
    pub fn add_keys(&mut self, pair: KeyPair) {
        self.client.add_keys(pair);
    }

    /// See [`ControlClient::poll_write`].
    pub fn poll_write(&mut self, now: ClockReading) -> Option<Write> {
        self.client.poll_write(now)
    }

    /// See [`ControlClient::handle_write_result`].
    pub fn handle_write_result(&mut self, result: Result<(), SmolStr>, now: Now) {
        self.client.handle_write_result(result, now.boot_ms);
    }

    /// See [`ControlClient::set_interface_error`].
    pub fn set_interface_error(&mut self, error: Option<SmolStr>) {
        self.client.set_interface_error(error);
    }

    /// States that the node's applications are ready for traffic.
    pub fn set_listeners_bound(&mut self) {
        self.client.set_has_listeners(true);
    }

    /// See [`ControlClient::request_peering`].
    pub fn request_peering(&mut self, target: PeerTarget) {
        self.client.request_peering(target);
    }

    pub fn handle_datagram(
        &mut self,
        source: SocketAddr,
        bytes: &[u8],
        now: Now,
        output: &mut Output,
    ) {
        if ConnectionCheckRequest::has_type(bytes) {
            return self.link.handle_check_request(&mut self.client, bytes, now.instant);
        }
        self.run_data_plane(now, output, |plane, context| {
            plane.handle_datagram(context, source, bytes)
        });
    }

    /// See [`DataPlane::handle_stream_end`].
    pub fn handle_stream_end(&mut self, relay: SocketAddr, now: Now, output: &mut Output) {
        self.run_data_plane(now, output, |plane, context| plane.handle_stream_end(context, relay));
    }

    /// See [`DataPlane::handle_stream_frame`].
    pub fn handle_stream_frame(
        &mut self,
        relay: SocketAddr,
        bytes: &[u8],
        now: Now,
        output: &mut Output,
    ) {
        if ConnectionCheckRequest::has_type(bytes) {
            return self.link.handle_check_request(&mut self.client, bytes, now.instant);
        }
        self.run_data_plane(now, output, |plane, context| {
            plane.handle_stream_frame(context, relay, bytes)
        });
    }

    /// See [`DataPlane::record_socket_backlog`].
    pub fn record_socket_backlog(&mut self, now: Instant) {
        self.data_plane.iter_mut().for_each(|plane| plane.record_socket_backlog(now));
    }

    /// See [`DataPlane::set_scheduling_delay`].
    pub fn set_scheduling_delay(&mut self, delay: Duration) {
        self.data_plane.iter_mut().for_each(|plane| plane.set_scheduling_delay(delay));
    }

    /// See [`DataPlane::handle_batch`].
    pub fn handle_batch(&mut self, batch: DecryptedBatch, now: Now, output: &mut Output) {
        for (_, check_request) in
            batch.iter_other_datagrams().filter(|(_, it)| ConnectionCheckRequest::has_type(it))
        {
            self.link.handle_check_request(&mut self.client, check_request, now.instant);
        }
        self.run_data_plane(now, output, |plane, context| plane.handle_batch(context, batch));
    }

    /// Handles an IP packet from a local application.
    pub fn handle_packet(&mut self, packet: &[u8], now: Now, output: &mut Output) {
        self.run_data_plane(now, output, |plane, context| plane.handle_packet(context, packet));
    }

    /// See [`DataPlane::handle_packet_ignoring_rules`].
    #[cfg(feature = "egress-bypass")]
    pub fn handle_packet_ignoring_rules(&mut self, packet: &[u8], now: Now, output: &mut Output) {
        self.run_data_plane(now, output, |plane, context| {
            plane.handle_packet_ignoring_rules(context, packet)
        });
    }

    pub fn has_handshake_work(&self) -> bool {
        self.data_plane.as_ref().is_some_and(DataPlane::has_handshake_work)
    }

    pub fn has_handshakes(&self, class: HandshakeClass) -> bool {
        self.data_plane.as_ref().is_some_and(|plane| plane.has_handshakes(class))
    }

    /// See [`DataPlane::take_handshakes`].
    pub fn take_handshakes(
        &mut self,
        class: HandshakeClass,
        max_step_count: usize,
        now: Now,
        output: &mut Output,
    ) -> HandshakeBatch {
        let mut batch = HandshakeBatch::default();
        self.run_data_plane(now, output, |plane, context| {
            batch = plane.take_handshakes(context, class, max_step_count)
        });
        batch
    }

    /// See [`DataPlane::finish_handshakes`].
    pub fn finish_handshakes(
        &mut self,
        results: ComputedHandshakes,
        now: Now,
        output: &mut Output,
    ) {
        self.run_data_plane(now, output, |plane, context| {
            plane.finish_handshakes(context, results)
        });
        self.saves_timestamp_at.get_or_insert(now.instant + TIMESTAMP_SAVE_DELAY);
    }

    /// See [`DataPlane::step_handshake`].
    pub fn step_handshake(&mut self, now: Now, output: &mut Output) {
        self.run_data_plane(now, output, DataPlane::step_handshake);
        self.saves_timestamp_at.get_or_insert(now.instant + TIMESTAMP_SAVE_DELAY);
    }

    /// Runs the timers that are due. An early call is harmless.
    pub fn handle_timeout(&mut self, now: Now, output: &mut Output) {
        self.client.handle_timeout(now.boot_ms);
        if self.client.take_overdue_lease_request(now.boot_ms) {
            self.link.check_connection(&mut self.client, now.instant);
        }
        if self.client.is_lease_at_risk(now.boot_ms) {
            self.link.avoid_proxies(now.instant);
        }
        self.check_deferral_connection(now.instant);
        self.link.handle_timeout(&mut self.client, now.instant);
        self.run_data_plane(now, output, DataPlane::handle_timeout);
        self.expire_retired_requests(now, output);
        self.update_address_report(now.instant);
        if self.saves_timestamp_at.is_some_and(|deadline| deadline <= now.instant) {
            self.save_timestamp();
        }
    }

    pub fn poll_timeout(&self, now: Now) -> Option<Instant> {
        let client_deadline = self.client.poll_timeout(now.boot_ms).and_then(|deadline| {
            now.instant.checked_add(Duration::from_millis(deadline - now.boot_ms))
        });
        let data_plane_deadline = self.data_plane.as_ref().and_then(DataPlane::poll_timeout);
        let link_deadline = self.link.poll_timeout(&self.client);
        [
            client_deadline,
            data_plane_deadline,
            link_deadline,
            self.address_reporter.poll_timeout().filter(|_| !self.client.awaits_interface),
            self.saves_timestamp_at,
            self.deferral.as_ref().map(|deferral| deferral.checks_at),
            self.retired_requests.front().map(|&(deadline, _)| deadline),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Stops forwarding for good. See [`ControlClient::shut_down`].
    pub fn shut_down(&mut self) {
        self.client.shut_down();
        self.save_timestamp();
    }

    /// Gives the data plane the client's keys and forwarding state, and the client the data plane's
    /// reports. Only `FlowRefused` and `CutOffNotice` are left in `output.events`.
    pub fn reconcile(&mut self, now: Now, output: &mut Output) {
        let public_keys = self.client.keys().iter().map(|pair| pair.wireguard_key);
        let installed_keys = self.installed_keys.iter().map(PrivateKey::public_key);
        if self.data_plane.is_some() && !public_keys.eq(installed_keys) {
            // Expanding a key takes a scalar multiplication, so a key that stays is reused.
            let get_private_key = |pair: &KeyPair| {
                let mut installed_keys = self.installed_keys.iter();
                let installed = installed_keys.find(|key| key.public_key() == pair.wireguard_key);
                installed.cloned().unwrap_or_else(|| PrivateKey::from_bytes(pair.secrets.wireguard))
            };
            let keys: Vec<_> = self.client.keys().iter().map(get_private_key).collect();
            self.run_unchecked(now, output, |plane, context| {
                plane.set_private_keys(context, &keys)
            });
            self.client.sign_retirements(&self.installed_keys);
            self.installed_keys = keys;
            self.install_retired_keys();
        }
        self.update_forwarding(now, output);
        self.refresh_relays(now, output);
        self.check_suspensions(now);
        self.client
            .set_network_fault(self.data_plane.as_ref().and_then(DataPlane::get_network_fault));
        for event in output.events.extract_if(.., |event| is_for_client(event)) {
            match event {
                Event::PeeringNeeded(address) => self.request_address_owner(address, now.instant),
                Event::PeeringNeededByName(peer) => {
                    self.client.request_peering(PeerTarget::Name(peer.name.clone()))
                }
                Event::KeysConfirmed(owners) => {
                    owners.into_iter().for_each(|owner| self.client.confirm_keys(owner))
                }
                Event::PeersIdle(peers) => self.report_idle_peers(peers),
                Event::EndpointsChanged(endpoints) => self.client.set_endpoints(endpoints),
                Event::OldAddressUsed(old_use) => {
                    self.client.report_old_address_use(old_use, now.boot_ms)
                }
                Event::FlowRefused(_) | Event::CutOffNotice(_) => {}
            }
        }
    }

    /// Returns the address to use for `target`, or `None` if that takes a peering first.
    pub fn find_address(
        &mut self,
        target: &PeerTarget,
        now: Now,
    ) -> Result<Option<Ipv4Addr>, Refusal> {
        self.client.check_forwarding(now.boot_ms)?;
        let (view, data_plane) =
            self.client.view().zip(self.data_plane.as_ref()).ok_or(StopReason::NoLease)?;
        let node_id = match target {
            PeerTarget::Address(address) if view.local.addresses.contains(*address) => {
                Some(view.local.id)
            }
            PeerTarget::Address(address) => data_plane.find_peer(*address),
            PeerTarget::Name(name) if *name == view.local.identity.name => Some(view.local.id),
            PeerTarget::Name(name) => self
                .peers_by_name
                .get_or_insert_with(|| index_peers_by_name(view))
                .get(name)
                .copied(),
        };
        match (node_id.and_then(|node_id| view.get_record(node_id)), target) {
            (None, _) => Ok(None),
            (Some(record), _) if record.is_cut_off => Err(Refusal::PeerCutOff),
            (Some(_), PeerTarget::Address(address)) => Ok(Some(*address)),
            (Some(record), PeerTarget::Name(_)) => Ok(Some(record.addresses.active())),
        }
    }

    fn handle_client_event(&mut self, event: &ClientEvent, now: Now, output: &mut Output) {
        // The data plane has to learn of a new view before any other call.
        let is_access_changed = self.client.update_access(now.boot_ms);
        match *event {
            ClientEvent::Welcomed { peering_idle_timeout, .. } => {
                self.idle_timeout = Some(peering_idle_timeout)
            }
            ClientEvent::SnapshotApplied(_) if self.data_plane.is_none() => {
                self.create_data_plane(now)
            }
            ClientEvent::Applied { ref change, .. } | ClientEvent::SnapshotApplied(ref change) => {
                self.run_unchecked(now, output, |plane, context| {
                    plane.handle_view_change(context, change)
                });
                self.update_name_index(change);
                self.forget_reusable_addresses(change);
                if change.has_new_epoch {
                    self.install_retired_keys();
                }
                self.handle_dropped_peerings(change, now);
                if let Some(view) = self.client.view() {
                    self.address_reporter.handle_view_change(view, change, now.instant);
                }
            }
            ClientEvent::EndpointsChanged(ref peer_ids) => {
                self.run_data_plane(now, output, |plane, context| {
                    peer_ids
                        .iter()
                        .for_each(|&peer_id| plane.handle_endpoints_change(context, peer_id));
                })
            }
            ClientEvent::PeeringRefused { target: PeerTarget::Name(ref name), reason } => {
                self.run_data_plane(now, output, |plane, context| {
                    plane.handle_name_refusal(context, name, reason)
                });
            }
            ClientEvent::PeeringRefused { target: PeerTarget::Address(address), reason } => {
                if self.is_address_released(address) {
                    self.retired_requests.retain(|&(_, requested)| requested != address);
                }
                self.run_data_plane(now, output, |plane, context| {
                    plane.handle_peering_refusal(context, address, reason)
                });
            }
            _ => {}
        }
        if is_access_changed {
            self.handle_access_change(now, output);
        }
    }

    /// Checks every flow again, because an access grant has started or ended (R39).
    fn handle_access_change(&mut self, now: Now, output: &mut Output) {
        let change = ViewChange { has_rule_changes: true, ..ViewChange::default() };
        self.run_unchecked(now, output, |plane, context| {
            plane.handle_view_change(context, &change)
        });
    }

    fn install_retired_keys(&mut self) {
        if let Some(data_plane) = &mut self.data_plane {
            data_plane.set_retired_keys(&self.client.retired_keys, &self.client.signed_retirements);
        }
    }

    fn create_data_plane(&mut self, now: Now) {
        let (instant, unix_time) = self.wall_clock;
        let config =
            Config { entropy: self.entropy, unix_time: unix_time + (now.instant - instant) };
        self.data_plane = self.client.view().map(|view| DataPlane::new(config, view, now.instant));
        self.set_device(self.is_device);
        self.set_legacy_interface(self.has_legacy_interface);
        self.set_flow_log_tags(self.flow_log_tags.clone());
    }

    /// Gives a new connection the reports that only the data plane can list.
    fn repeat_reports(&mut self, now: Now) {
        let (Some(data_plane), Some(view)) = (&mut self.data_plane, self.client.view()) else {
            return;
        };
        if let Some(idle_timeout) = self.idle_timeout.take() {
            data_plane.set_idle_timeout(idle_timeout);
        }
        self.address_reporter.handle_connection(view, now.instant);
        let owners = data_plane.list_confirmed_owners(view);
        let idle_peers = data_plane.list_idle_peers(view, now.instant);
        owners.into_iter().for_each(|owner| self.client.confirm_keys(owner));
        self.report_idle_peers(idle_peers);
    }

    fn update_name_index(&mut self, change: &ViewChange) {
        let (Some(index), Some(view)) = (&mut self.peers_by_name, self.client.view()) else {
            return;
        };
        // All removals come first, because one update can give a name to another node.
        for previous in change.previous_records.values().flatten() {
            if index.get(&previous.identity.name) == Some(&previous.id) {
                index.remove(&previous.identity.name);
            }
        }
        let peers = change.previous_records.keys().filter_map(|node_id| view.peers.get(node_id));
        index.extend(peers.map(|peer| (peer.record.identity.name.clone(), peer.record.id)));
    }

    fn save_timestamp(&mut self) {
        self.saves_timestamp_at = None;
        let high_water = self.data_plane.as_ref().map(DataPlane::get_timestamp_high_water);
        if let Some(high_water) = high_water.filter(|high_water| !high_water.is_zero()) {
            self.client.set_handshake_unix_ms(to_millis(high_water) + 1);
        }
    }

    fn update_forwarding(&mut self, now: Now, output: &mut Output) {
        if self.client.update_access(now.boot_ms) {
            self.handle_access_change(now, output);
        }
        if let Some(token) = self.client.get_fencing_token() {
            self.run_unchecked(now, output, |plane, context| {
                plane.set_fencing_token(context, token)
            });
        }
        let stop_reason = self.client.check_forwarding(now.boot_ms).err();
        let is_forwarding = stop_reason.is_none();
        if std::mem::replace(&mut self.is_forwarding, is_forwarding) != is_forwarding {
            let has_restarted = std::mem::take(&mut self.has_restarted);
            // After a takeover, the device still has its connections.
            let is_device_starting = self.is_device && is_forwarding;
            self.needs_initial_relays = has_restarted && !self.client.is_established();
            self.run_unchecked(now, output, |plane, context| {
                plane.set_forwarding(context, is_forwarding);
                if has_restarted || is_device_starting {
                    plane.reconnect_peers(context.view);
                }
            });
        }
        let is_refused = matches!(stop_reason, Some(StopReason::Duplicate | StopReason::Revoked))
            && !self.client.is_established();
        if !std::mem::replace(&mut self.is_refused, is_refused) && is_refused {
            self.run_unchecked(now, output, DataPlane::stop_relays);
        }
        if stop_reason == Some(StopReason::Revoked) {
            self.run_unchecked(now, output, DataPlane::reset_all_flows);
        }
    }

    /// Checks the lease first, so that a process that was paused past its expiry sends nothing.
    fn run_data_plane(
        &mut self,
        now: Now,
        output: &mut Output,
        run: impl FnOnce(&mut DataPlane, &mut Context<'_>),
    ) {
        self.update_forwarding(now, output);
        self.run_unchecked(now, output, run);
    }

    fn run_unchecked(
        &mut self,
        now: Now,
        output: &mut Output,
        run: impl FnOnce(&mut DataPlane, &mut Context<'_>),
    ) {
        let suspend_time = self.suspend_detector.take_suspend_time(now);
        if let (Some(data_plane), Some(view)) = (&mut self.data_plane, self.client.view()) {
            let context = &mut Context { view, now: now.instant, output };
            suspend_time.inspect(|&duration| data_plane.handle_suspend(context, duration));
            run(data_plane, context);
        }
    }
}

fn is_for_client(event: &Event) -> bool {
    !matches!(event, Event::FlowRefused(_) | Event::CutOffNotice(_))
}

fn index_peers_by_name(view: &NodeView) -> HashMap<SmolStr, NodeId> {
    view.peers.iter().map(|(&node_id, peer)| (peer.record.identity.name.clone(), node_id)).collect()
}
