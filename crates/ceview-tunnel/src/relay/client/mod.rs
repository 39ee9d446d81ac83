//! A node's side of the relay protocol, and the discovery of its public address.

mod health;
mod link;
mod liveness;
mod overload;
mod refusals;
mod route;
mod selection;
mod snapshot;
mod standby;
mod table;
mod timers;
mod translation;
mod waiting;

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use ceview_model::{
    Capabilities, Capability, Endpoints, FencingToken, Keys, NodeId, NodeView, Peer,
};

use super::{Frame, Hop};
use crate::local_keys::LocalKeys;
use crate::time::{Deadline, TimestampClock};
use crate::{Context, Event};
use health::Health;
pub use health::NetworkFault;
use link::Link;
pub(crate) use link::{RelayCheck, RelayCheckResult};
use liveness::TimeoutBackoff;
use refusals::Refusals;
use route::Route;
use selection::Selection;
pub(crate) use snapshot::RelaySnapshot;
use standby::Standby;
pub use table::{DedicatedRelay, Underlay};
use table::{RelayAddresses, RelayTable};
use timers::DEFAULT_CHECK_INTERVAL;
use translation::TranslationCheck;

/// Shorter than the interval between heartbeats, at which inbound packets are counted.
const INBOUND_STALL_TIME: Duration = Duration::from_millis(1500);

/// A node that moves to another controller stays reachable at the previous relay for this long,
/// because its peers learn of the move later.
const PREVIOUS_HOME_TIME: Duration = Duration::from_secs(120);

/// A socket that had a backlog this recently still receives, and may delay or lose a relay's answer.
const SOCKET_BACKLOG_TIME: Duration = Duration::from_millis(400);

/// Either end of a failing tunnel has waited longer than this before it acts.
const SOCKET_SILENCE_TIME: Duration = Duration::from_millis(400);

/// A frame with such a payload fits a minimal segment.
const MAX_SMALL_PAYLOAD_SIZE: usize = 400;
/// The end of each transfer looks like a stall. This keeps the tests at about a tenth of its bytes.
const LARGE_PAYLOADS_PER_TEST: u8 = 32;

/// Between requests to resolve the controllers' names again.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct RelayClient {
    local_addresses: Vec<SocketAddr>,
    /// The relay that reports the public address, and at which a node behind NAT can be reached.
    home: Option<SocketAddr>,
    /// The home relay's query has needed a second round, so the standby tests the routes too. A node
    /// behind a proxy stays with a controller that it cannot reach itself.
    is_home_silent: bool,
    /// The home relay has answered on no route.
    has_home_failed: bool,
    needs_connection_check: bool,
    previous_home: Option<(SocketAddr, Instant)>,
    /// Peers reach a node behind NAT here when its home relay fails.
    standby: Standby,
    table: RelayTable,
    selection: Selection,
    refusals: Refusals,
    /// Former dedicated relays, which get no further frame although a tunnel's path can name them.
    removed_relays: Vec<SocketAddr>,
    translation: TranslationCheck,
    timeouts: TimeoutBackoff,
    is_metered: bool,
    /// The route on which the home relay last answered. New links start with it.
    route: Route,
    pub health: Health,
    packet_count: u64,
    /// `packet_count` when inbound packets last paused.
    paused_packet_count: u64,
    controller_message_at: Option<Instant>,
    /// When traffic last depended on a relay's answer.
    needed_at: Option<Instant>,
    /// The last result of [`Self::compute_idle_delay`].
    idle_delay: Duration,
    is_isolated: bool,
    inbound_stalls_at: Option<Instant>,
    /// When any UDP datagram last arrived.
    pub last_datagram_at: Option<Instant>,
    /// The relayed payloads that needed a large segment, since the last test of those.
    large_payload_count: u8,
    /// That of the packet which is being sent, and otherwise 0.
    pub flow_label: u8,
    /// When a read of the UDP socket last left datagrams behind.
    pub socket_backlog_at: Option<Instant>,
    /// One for each relay in use: the node's own and those of peers.
    links: Vec<Link>,
    /// What was last announced, or `None` before the first `set_underlay`.
    endpoints: Option<Endpoints>,
    fencing_token: Option<FencingToken>,
    has_moved: bool,
    needs_lookup: bool,
    lookup_requested_at: Option<Instant>,
    nonce_key: [u8; 32],
    needs_poll: bool,
    deadline: Option<Instant>,
}

impl RelayClient {
    pub fn new(nonce_key: [u8; 32]) -> Self {
        Self {
            local_addresses: Vec::new(),
            home: None,
            is_home_silent: false,
            has_home_failed: false,
            needs_connection_check: false,
            previous_home: None,
            standby: Standby::default(),
            table: RelayTable::default(),
            selection: Selection::default(),
            refusals: Refusals::default(),
            removed_relays: Vec::new(),
            translation: TranslationCheck::default(),
            timeouts: TimeoutBackoff::default(),
            is_metered: true,
            route: Route::default(),
            health: Health::default(),
            packet_count: 0,
            paused_packet_count: 0,
            controller_message_at: None,
            needed_at: None,
            idle_delay: Duration::ZERO,
            is_isolated: false,
            inbound_stalls_at: None,
            last_datagram_at: None,
            large_payload_count: 0,
            flow_label: 0,
            socket_backlog_at: None,
            links: Vec::new(),
            endpoints: None,
            fencing_token: None,
            has_moved: false,
            needs_lookup: false,
            lookup_requested_at: None,
            nonce_key,
            needs_poll: false,
            deadline: None,
        }
    }

    /// Returns whether peers may need a relay to reach this node. That is also so without UDP, and
    /// on IPv6, where a stateful firewall takes the place of NAT. A node that has not reached a controller
    /// since it started assumes so.
    pub fn is_behind_nat(&self) -> bool {
        if self.home.is_none() {
            return self.table.iter().next().is_some();
        }
        self.endpoints.as_ref().is_some_and(|endpoints| endpoints.relay.is_some())
    }

    /// Returns whether tunnels have to report that their inbound packets have stopped. Any other node
    /// notices that with its heartbeats.
    pub fn needs_stall_reports(&self) -> bool {
        self.is_behind_nat() || (self.home.is_some() && self.is_metered)
    }

    /// Closes every link, and sends nothing until the next [`Self::set_underlay`].
    pub fn stop_links(&mut self, context: &mut Context<'_>) {
        self.links.iter_mut().for_each(|link| link.selector.close_stream(context.output));
        *self = Self { fencing_token: self.fencing_token, ..Self::new(self.nonce_key) };
    }

    pub fn set_fencing_token(&mut self, token: FencingToken) {
        self.fencing_token = Some(token);
        // A relay may have refused the previous token, and asks again after the next frame.
        if token.is_fence {
            self.links.iter_mut().for_each(Link::expedite_keepalive);
        }
        self.needs_poll |= !self.links.is_empty();
    }

    /// Returns whether `peer` publishes a relay address that this node has not resolved. Names can
    /// resolve differently at the two ends, so any of the known relays may be the peer's home.
    pub fn has_unknown_home(&self, peer: &Peer) -> bool {
        peer.endpoints.relay.is_some_and(|relay| self.table.find_addresses(relay).is_none())
    }

    /// Asks the driver to resolve the controllers' names again, because one may have moved.
    pub fn request_lookup(&mut self, now: Instant) {
        if self.lookup_requested_at.is_none_or(|at| now >= at + MIN_LOOKUP_INTERVAL) {
            (self.needs_lookup, self.lookup_requested_at) = (true, Some(now));
        }
    }

    pub fn take_lookup_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_lookup)
    }

    pub fn take_connection_check_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_connection_check)
    }

    /// Returns how the node reaches its home relay, or `None` while that has not answered.
    pub fn get_home_hop(&self) -> Option<Hop> {
        let link = self.find_home_link()?;
        link.get_public_address().map(|_| link.selector.get_hop())
    }

    /// Lists the relays among which `peer` has its home and its standby.
    pub fn list_relays(&self, peer: &Peer) -> Vec<SocketAddr> {
        if !peer.endpoints.capabilities.contains(Capability::DedicatedRelays) {
            return self.table.iter().collect();
        }
        let home = peer.endpoints.relay.or(self.home);
        self.table.list_relays(peer.record.id, home.is_some_and(|it| self.table.is_dedicated(it)))
    }

    /// Returns the relay that is `offset` entries after the home relay, in a cycle over those of `peer`.
    pub fn find_relay_after_home(&self, peer: &Peer, offset: usize) -> Option<SocketAddr> {
        let (home, mut relays) = (self.home?, self.list_relays(peer));
        let home_index = relays.iter().position(|&relay| relay == home).unwrap_or_else(|| {
            relays.push(home);
            relays.len() - 1
        });
        Some(relays[(home_index + offset) % relays.len()])
    }

    /// Returns the relay through which to reach `peer`, unless its own addresses should suffice.
    pub fn select_relay(&self, peer: &Peer) -> Option<SocketAddr> {
        if let Some(relay) = peer.endpoints.relay {
            let known_relay = self.table.find_addresses(relay).map(|it| it.primary);
            return known_relay.or(self.get_primary()).or_else(|| self.table.iter().next());
        }
        let direct = &peer.endpoints.direct;
        let lacks_family = |remote: &SocketAddr| {
            self.local_addresses.iter().all(|local| local.is_ipv4() != remote.is_ipv4())
        };
        let has_no_direct_path = self.route == Route::Tls || direct.iter().all(lacks_family);
        self.get_primary().filter(|_| has_no_direct_path && !direct.is_empty())
    }

    /// Returns the public IP address of the NAT that this node and `peer` are both behind.
    pub fn find_shared_public_ip(&self, peer: &Peer) -> Option<IpAddr> {
        let own = self.endpoints.as_ref()?.direct.last();
        let public_ip = own.filter(|address| !self.local_addresses.contains(address))?.ip();
        peer.endpoints.direct.iter().any(|address| address.ip() == public_ip).then_some(public_ip)
    }

    /// Returns the relay that sent a delivery from `source`, or `None` if the node uses no such relay.
    pub fn accept_delivery(&mut self, source: Hop, now: Instant) -> Option<SocketAddr> {
        let address = source.get_address();
        let relay = (self.table.find_addresses(address).map(|it| it.primary))
            .or_else(|| self.find_loopback_relay(address))
            .unwrap_or(address);
        match self.links.iter_mut().find(|link| link.get_relay() == relay) {
            Some(link) => link.record_delivery(source, now),
            None => return self.table.find_addresses(relay).map(|_| relay),
        }
        Some(relay)
    }

    pub fn handle_stream_end(&mut self, remote: SocketAddr, now: Instant) {
        for link in self.links.iter_mut().filter(|it| it.selector.stream_address == remote) {
            if link.selector.has_open_stream() {
                self.timeouts.record_connection_loss(now);
            }
            link.handle_stream_end(now);
            self.needs_poll = true;
        }
    }

    /// Returns whether an address of this node has changed since the previous call.
    pub fn take_has_moved(&mut self) -> bool {
        std::mem::take(&mut self.has_moved)
    }

    /// Has no effect after the first [`Self::set_underlay`].
    pub fn set_initial_relays(
        &mut self,
        context: &Context<'_>,
        (relays, dedicated): (&[Vec<SocketAddr>], &[DedicatedRelay]),
        is_metered: bool,
    ) {
        if self.home.is_none() {
            (self.is_metered, self.needs_poll) = (is_metered, true);
            self.table = RelayTable::without_connection(relays, dedicated);
            self.update_candidates(context, false);
        }
    }

    pub fn set_underlay(&mut self, context: &mut Context<'_>, underlay: Underlay) {
        let previous_table = std::mem::replace(&mut self.table, RelayTable::new(&underlay));
        let remote_relays = self.table.get_remote_relays();
        if !remote_relays.is_empty()
            && remote_relays != previous_table.get_remote_relays()
            && !self.has_dedicated_home()
        {
            self.standby.relay.take_if(|relay| !remote_relays.contains(relay));
        }
        self.is_metered = underlay.is_metered;
        let has_moved = self.home.is_some() && self.local_addresses != underlay.local_addresses;
        self.remove_former_relays(context, &previous_table);
        self.update_candidates(context, has_moved);
        let home = self.select_home().expect("the table has the relay of the controller");
        self.move_home(context, home);
        if self.local_addresses != underlay.local_addresses {
            self.translation = TranslationCheck::default();
        }
        for link in &mut self.links {
            let (primary, selector) = (link.get_relay(), &link.selector);
            let addresses = RelayAddresses { primary, ..self.table.resolve_address(primary) };
            let dials_other_family =
                selector.stream_address != addresses.stream && !selector.has_open_stream();
            if has_moved || addresses != selector.addresses || dials_other_family {
                link.selector.set_addresses(addresses, context.output);
                link.renew_binding();
            } else if Some(link.get_relay()) == self.standby.relay {
                // The controllers may have restarted together. The standby then has no address for
                // this node until its next keepalive, and could not request a check from it (R29).
                link.selector.start_query();
            }
        }
        self.local_addresses = underlay.local_addresses;
        self.has_moved |= has_moved;
        // What failed while the node had no controller says nothing about its network now.
        self.health = Health::default();
        self.get_link(context, home).renew_binding();
        self.needs_poll = true;
        self.announce_endpoints(context);
    }

    /// Closes the links to the dedicated relays that only `previous_table` has.
    fn remove_former_relays(&mut self, context: &mut Context<'_>, previous_table: &RelayTable) {
        self.removed_relays.extend(previous_table.iter_dedicated());
        self.removed_relays.retain(|&relay| self.table.find_addresses(relay).is_none());
        let is_removed = |relay: SocketAddr| self.removed_relays.contains(&relay);
        self.standby.relay.take_if(|relay| is_removed(*relay));
        self.previous_home.take_if(|(relay, _)| is_removed(*relay));
        for mut link in self.links.extract_if(.., |link| is_removed(link.get_relay())) {
            link.selector.close_stream(context.output);
            // The tunnels look for another path now, and not after their timeouts.
            self.has_moved |= link.has_sent_frames();
        }
    }

    fn move_home(&mut self, context: &mut Context<'_>, home: SocketAddr) {
        if self.home == Some(home) {
            return;
        }
        if self.is_behind_nat() {
            let previous = self.home.filter(|relay| !self.removed_relays.contains(relay));
            self.previous_home = previous.map(|relay| (relay, context.now + PREVIOUS_HOME_TIME));
        }
        self.home = Some(home);
        self.get_link(context, home);
    }

    /// Sends the next keepalive to the home relay soon, so that a rebound NAT mapping is noticed.
    pub fn expedite_keepalive(&mut self) {
        if self.is_behind_nat() {
            self.update_home_link(Link::expedite_keepalive);
        }
    }

    /// Handles a peer's report that this node is silent.
    pub fn handle_keepalive_request(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        self.expedite_keepalive();
        // An overloaded hub is silent too, and would move all of its peers to a relay.
        if self.socket_backlog_at.is_none_or(|at| now >= at + SOCKET_BACKLOG_TIME) {
            let is_public = !self.is_behind_nat();
            let has_lost_datagrams = is_public && self.is_socket_silent(now);
            // UDP can have failed just after the last test. The relay limits the rate of requests.
            self.update_home_link(|link| {
                link.selector.request_answer(now, Duration::ZERO);
                // The first frame over TLS has to reach the relay before the peer's next retry.
                link.request_key();
                link.selector.allow_early_dial(has_lost_datagrams);
                // The keepalive shows the peer the one relay that a firewall may still admit.
                link.is_keepalive_requested |= is_public;
            });
            self.answer_unserved_requests(context);
            self.check_route_for_traffic(now);
        }
    }

    /// Tests the route to the home relay, because UDP may have stopped working.
    pub fn check_route(&mut self, now: Instant) {
        self.record_need(now);
        self.query_own_relays(now);
    }

    fn query_own_relays(&mut self, now: Instant) {
        self.update_home_link(|link| link.check_route(now));
        let standby = self.standby.relay.filter(|_| self.is_home_silent);
        self.update_link(standby, |link| link.check_route(now));
    }

    /// Like [`Self::check_route`], while traffic fails. An idle node never dials ahead, because its relay
    /// may only be overloaded.
    pub fn check_route_for_traffic(&mut self, now: Instant) {
        self.check_route(now);
        self.update_home_link(|link| link.selector.allow_early_dial(false));
    }

    /// Like [`Self::check_route`], as soon as a probe starts, if the relay is far and no datagram arrives.
    pub fn check_distant_route(&mut self, now: Instant) {
        let is_distant = self.find_home_link().is_some_and(|link| link.selector.is_distant());
        if is_distant && self.route != Route::Tls && self.is_socket_silent(now) {
            self.check_route_for_traffic(now);
        }
    }

    fn is_socket_silent(&self, now: Instant) -> bool {
        self.last_datagram_at.is_none_or(|at| now >= at + SOCKET_SILENCE_TIME)
    }

    /// Like [`Self::check_route`], for a peer that has not answered since `silent_since`. While the
    /// route passes its tests, their interval triples.
    pub fn check_route_after_silence(&mut self, silent_since: Instant, now: Instant) {
        let is_due = self.find_home_link().is_some_and(|Link { selector, .. }| {
            let interval = (2 * (selector.answered_at - silent_since)).min(DEFAULT_CHECK_INTERVAL);
            selector.is_querying() || now >= selector.answered_at + interval
        });
        if is_due {
            self.check_route_for_traffic(now);
        }
    }

    /// See [`Link::check_route_to_peer`]. The primary relay has its own tests.
    pub fn check_route_to_peer(
        &mut self,
        relay: SocketAddr,
        silent_since: Instant,
        needs_tls: bool,
        now: Instant,
    ) {
        self.record_need(now);
        let relay = Some(relay).filter(|&relay| Some(relay) != self.get_primary());
        self.update_link(relay, |link| link.check_route_to_peer(silent_since, needs_tls, now));
    }

    /// Returns whether `relay` answers only over TLS, or has left a round of a query unanswered.
    pub fn has_udp_failed(&self, relay: SocketAddr, now: Instant) -> bool {
        self.links.iter().filter(|link| link.get_relay() == relay).any(
            |Link { selector, .. }| {
                selector.route == Route::Tls
                    || selector.get_first_round_end().is_some_and(|at| now >= at)
            },
        )
    }

    /// See [`Link::has_refused_key_since`].
    pub fn has_refused_key_since(&self, relay: SocketAddr, instant: Instant) -> bool {
        self.links
            .iter()
            .any(|link| link.get_relay() == relay && link.has_refused_key_since(instant))
    }

    /// See [`Link::check_relay`].
    pub fn check_relay(
        &mut self,
        context: &mut Context<'_>,
        relay: SocketAddr,
        check: RelayCheck,
        deadline: &mut Deadline,
    ) -> RelayCheckResult {
        if self.removed_relays.contains(&relay) {
            return RelayCheckResult::Failed;
        }
        self.record_need(context.now);
        let result = self.get_link(context, relay).check_relay(check, deadline);
        self.needs_poll |= !matches!(result, RelayCheckResult::Passed);
        result
    }

    /// Records that traffic has waited for `peer_id` for several seconds.
    pub fn record_failure(&mut self, peer_id: NodeId, now: Instant) {
        if self.home.is_some() {
            self.health.record_failure(peer_id, now);
            self.update_home_link(Link::request_key);
        }
    }

    /// Records that the control connection works, so that the home relay should answer too.
    /// `packet_count` is the total of inbound packets.
    pub fn record_controller_message(&mut self, view: &NodeView, packet_count: u64, now: Instant) {
        self.record_contact(now);
        self.controller_message_at = Some(now);
        self.needs_poll |= self.has_home_failed;
        let silent_link = self.find_home_link().filter(|link| link.selector.is_querying());
        self.health.record_relay_state(silent_link.map(Link::get_relay), now);
        // This is the only sign that a directly reachable node which only answers has lost UDP.
        if std::mem::replace(&mut self.packet_count, packet_count) != packet_count {
            self.inbound_stalls_at =
                Some(now + INBOUND_STALL_TIME).filter(|_| !self.is_behind_nat());
        }
        let has_stalled = self.inbound_stalls_at.take_if(|at| *at <= now).is_some()
            && overload::is_stream(
                view,
                packet_count
                    .saturating_sub(std::mem::replace(&mut self.paused_packet_count, packet_count)),
            );
        if has_stalled {
            self.check_route(now);
        } else if self.health.was_relay_silent_before(now) {
            // One round for each further message reaches TLS before `Health` reports the relay.
            self.query_own_relays(now);
        }
    }

    /// Drops the packets that wait for a relay, because they passed an earlier rule set (R4).
    pub fn discard_waiting_packets(&mut self) {
        self.links.iter_mut().for_each(Link::discard_waiting_packets);
    }

    /// Has `relay` forward the `size` bytes that `write_payload` fills in to `peer_id`.
    pub fn send_payload(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        relay: SocketAddr,
        peer_id: NodeId,
        size: usize,
        write_payload: impl FnOnce(&mut [u8]),
    ) {
        if self.removed_relays.contains(&relay) {
            return;
        }
        self.record_need(context.now);
        let is_primary = Some(relay) == self.get_primary();
        let is_ready = self.get_link(context, relay).prepare(is_primary, context.now);
        self.needs_poll |= !is_ready;
        self.record_payload(size);
        let payload = (size, self.flow_label);
        self.get_link(context, relay).send_payload(context, clock, peer_id, payload, write_payload);
    }

    /// Records a payload of `size` bytes to or from a relay.
    pub fn record_payload(&mut self, size: usize) {
        let is_large = size > MAX_SMALL_PAYLOAD_SIZE;
        self.large_payload_count = self.large_payload_count.saturating_add(is_large.into());
    }

    /// Sends a full segment each way on every TLS connection, because traffic has stalled. If the path's
    /// MTU has shrunk, they are all replaced together. Otherwise each would answer pings, attract the
    /// tunnels and stall in turn.
    pub fn test_segments(&mut self, now: Instant) {
        if self.route == Route::Tls && self.large_payload_count >= LARGE_PAYLOADS_PER_TEST {
            (self.large_payload_count, self.needs_poll) = (0, true);
            self.links.iter_mut().for_each(|link| link.test_segments(now));
        }
    }

    /// Handles any frame but a `Delivery`. Returns false if it answers nothing that was sent.
    pub fn handle_frame(
        &mut self,
        context: &mut Context<'_>,
        clock: &TimestampClock,
        frame: &Frame<'_>,
    ) -> bool {
        let (mut has_new_address, mut refusal) = (false, None);
        let is_valid = self.links.iter_mut().any(|link| {
            let address = link.get_last_public_address();
            let is_valid = link.handle_frame(context, clock, frame);
            has_new_address = address.is_some() && address != link.get_last_public_address();
            if is_valid && let Frame::Binding { binding, .. } = frame {
                let is_translated = matches!(link.selector.get_hop(), Hop::Udp(SocketAddr::V4(_)))
                    && !self.local_addresses.contains(&binding.public_address);
                let public_address = is_translated.then_some(binding.public_address);
                let is_udp = link.selector.route != Route::Tls;
                self.translation.record_answer(link.get_relay(), is_udp, public_address);
                self.selection.record_answer(link.get_relay(), context.now);
                refusal = link.take_refused_destination().map(|it| (link.get_relay(), it));
                if Some(link.get_relay()) == self.table.get_controller() {
                    self.refusals.record_controller_answer();
                }
            }
            if is_valid && let Frame::Presence { header, .. } = frame {
                self.refusals.record_acceptance(link.get_relay(), header.destination);
            }
            is_valid
        });
        if !is_valid {
            return false;
        }
        if let Some((relay, destination)) = refusal {
            self.record_refusal(context, relay, destination);
        }
        // A NAT that has dropped one mapping has probably dropped the others.
        if has_new_address {
            self.links.iter_mut().for_each(Link::expedite_keepalive);
        }
        if let Frame::Presence { header, is_live } = *frame
            && header.destination != header.source
        {
            self.health.record_presence(header.destination, is_live, context.now);
        }
        self.needs_poll = true;
        self.record_contact(context.now);
        self.follow_home_route(context.now);
        self.announce_endpoints(context);
        true
    }

    /// Must be called when the node's keys or its private keys have changed.
    pub fn handle_keys_change(&mut self, keys: &Keys) {
        self.links.iter_mut().for_each(|link| link.handle_keys_change(keys));
        self.needs_poll = !self.links.is_empty();
    }

    pub fn has_key_work(&self) -> bool {
        self.links.iter().any(Link::has_key_work)
    }

    /// Runs one Diffie-Hellman operation.
    pub fn derive_key(&mut self, context: &Context<'_>, local_keys: &LocalKeys) {
        let private_key =
            context.view.local.keys.iter().find_map(|key| local_keys.get_private_key(key));
        if let Some(link) = self.links.iter_mut().find(|link| link.has_key_work()) {
            link.derive_key(private_key);
            self.needs_poll = true;
        }
    }

    /// Returns the home relay. The standby takes its place until the node has reached a controller.
    fn get_primary(&self) -> Option<SocketAddr> {
        self.home.or(self.standby.relay)
    }

    /// Returns the relay on this machine that has the port of `source`, if that is an address of this
    /// machine. Until the node sends it a frame, the relay does not know which address it has resolved.
    fn find_loopback_relay(&self, source: SocketAddr) -> Option<SocketAddr> {
        let is_local = source.ip().is_loopback()
            || self.local_addresses.iter().any(|local| local.ip() == source.ip());
        (self.table.iter().chain(self.table.iter_dedicated()))
            .find(|relay| is_local && relay.ip().is_loopback() && relay.port() == source.port())
    }

    fn find_home_link(&self) -> Option<&Link> {
        self.links.iter().find(|link| Some(link.get_relay()) == self.get_primary())
    }

    fn update_home_link(&mut self, action: impl FnOnce(&mut Link)) {
        self.update_link(self.get_primary(), action);
    }

    fn update_link(&mut self, relay: Option<SocketAddr>, action: impl FnOnce(&mut Link)) {
        if let Some(link) = self.links.iter_mut().find(|link| Some(link.get_relay()) == relay) {
            action(link);
            self.needs_poll = true;
        }
    }

    fn get_link(&mut self, context: &mut Context<'_>, relay: SocketAddr) -> &mut Link {
        let index = self.links.iter().position(|link| link.get_relay() == relay);
        let index = index.unwrap_or_else(|| {
            let addresses = RelayAddresses { primary: relay, ..self.table.resolve_address(relay) };
            self.links.reserve_exact(1);
            self.links.push(Link::new(addresses, self.route, context.now));
            self.links.len() - 1
        });
        &mut self.links[index]
    }

    /// Applies what the home relay's last answer shows about the network to the other relays. While
    /// it is silent, the standby can show that UDP has failed.
    fn follow_home_route(&mut self, now: Instant) {
        let home_link = self.find_home_link().filter(|link| !link.selector.is_querying());
        let standby_link = self.links.iter().find(|link| {
            self.is_home_silent
                && Some(link.get_relay()) == self.standby.relay
                && !link.selector.is_querying()
        });
        let route = match (home_link, standby_link) {
            (Some(link), _) => link.selector.route,
            (None, Some(link)) => link.selector.route.max(self.route),
            (None, None) => return,
        };
        if home_link.is_some() {
            self.health.record_relay_state(None, now);
        }
        if std::mem::replace(&mut self.route, route) == route {
            return;
        }
        self.has_moved = true;
        for link in self.links.iter_mut().filter(|link| link.selector.route < route) {
            if self.table.find_addresses(link.get_relay()).is_some() {
                link.selector.route = route;
                link.renew_binding();
            }
        }
    }

    fn announce_endpoints(&mut self, context: &mut Context<'_>) {
        let observed_address = self.find_home_link().and_then(Link::get_public_address);
        // Until the home relay answers, the previous finding about NAT stands.
        if self.home.is_none() || (observed_address.is_none() && self.is_behind_nat()) {
            return;
        }
        let public_address = observed_address
            .filter(|address| !self.local_addresses.contains(address))
            .or(self.translation.get_public_address())
            .filter(|_| self.route != Route::Tls);
        let is_filtered = |hop| !matches!(hop, Hop::Udp(SocketAddr::V4(_)));
        let needs_relay = public_address.is_some()
            || self.translation.is_udp_filtered
            || self.route == Route::Tls
            || self.get_home_hop().is_some_and(is_filtered);
        let local_addresses = self.local_addresses.iter().take(Endpoints::MAX_DIRECT_COUNT - 1);
        let endpoints = Endpoints {
            capabilities: match self.selection.is_unreachable || self.refusals.is_fallback_active {
                true => Capabilities::SUPPORTED.without(Capability::DedicatedRelays),
                false => Capabilities::SUPPORTED,
            },
            version: 0,
            fence: None,
            direct: local_addresses.copied().chain(public_address).collect(),
            relay: self.home.filter(|_| needs_relay),
        };
        if self.endpoints.as_ref() != Some(&endpoints) {
            self.has_moved |= self.is_behind_nat();
            self.endpoints = Some(endpoints.clone());
            context.output.events.push(Event::EndpointsChanged(endpoints));
        }
    }
}
