//! The relay's side of the protocol.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{Capability, Endpoints, FencingToken, Keys, NodeId, WireguardKey};
use smallvec::SmallVec;

use super::Hop;
use super::frame::{
    BINDING_SIZE, Binding, DELIVERY_HEADER_SIZE, Frame, FrameKey, Header, TagScope, encode_binding,
    get_flow_number,
};
use crate::{HashMap, Output, PrivateKey};

/// A node behind NAT refreshes its address several times within this time.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(90);

/// A frame that is this much older than its sender's newest is a replay, not a reordered frame.
const REORDER_WINDOW_NANOS: u64 = 2_000_000_000;

/// After this much silence an earlier timestamp moves a node too, because a machine without a clock
/// may have rebooted. A replay that gains from this is undone by the node's next frame.
const REBOOT_TIME: Duration = Duration::from_secs(30);

/// A node is not asked for a keepalive within this time of the last request or its last TLS frame.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(500);

/// Bound the peers that are told of a node's keepalive.
const MAX_REQUESTER_COUNT: usize = 32;
const REQUEST_LIFETIME: Duration = Duration::from_secs(2);

/// Bound the frames that wait for the directory.
const MAX_DEFERRED_COUNT: usize = 4096;
const MAX_DEFERRED_SIZE: usize = 2048;
const DEFERRAL_TIMEOUT: Duration = Duration::from_millis(500);

/// What a relay needs from its controller.
pub trait RelayDirectory {
    /// Returns `None` for a node that does not exist or is revoked.
    fn get_keys(&mut self, node_id: NodeId) -> Option<Keys>;
    fn are_peered(&mut self, first: NodeId, second: NodeId) -> bool;
    fn get_endpoints(&mut self, node_id: NodeId) -> Option<Arc<Endpoints>>;
    /// Returns `None` if the node's state cannot be read now.
    fn is_live(&mut self, node_id: NodeId) -> Option<bool>;
    /// Asks the node for a keepalive over its control connection, if this controller has that.
    fn request_keepalive(&mut self, node_id: NodeId);
    /// Returns whether the last key, peering or endpoints came from a cache, which may lack them.
    fn is_stale(&self) -> bool;
    /// Returns whether a rejected frame between these nodes should wait for newer answers.
    fn request_refresh(&mut self, _source: NodeId, _destination: NodeId) -> bool {
        self.is_stale()
    }
    /// Returns false if no controller keeps the directory current, so that it may lack a peering.
    fn has_controller(&self) -> bool {
        true
    }
}

/// Forwards datagrams between peered nodes. It holds at most one entry for each node of the mesh.
pub struct RelayServer {
    private_key: PrivateKey,
    clients: HashMap<NodeId, Client>,
    /// The frames that a stale directory would have rejected, with their arrival times. A failover
    /// brings a relay the first frames of many pairs, just as its controller applies many entries.
    deferred: VecDeque<(Hop, Box<[u8]>, Instant)>,
    first_frame_at: Option<Instant>,
}

#[derive(Default)]
struct Client {
    /// Derived once for each of the node's keys, so forged frames cause a bounded amount of work.
    frame_keys: SmallVec<[(WireguardKey, Option<FrameKey>); 2]>,
    location: Option<Location>,
    keepalive_requested_at: Option<Instant>,
    /// The peers that wait for the node's keepalive, each with its address and the time of its request.
    requesters: Vec<(NodeId, Hop, Instant)>,
}

#[derive(Clone, Copy)]
struct Location {
    hop: Hop,
    timestamp: u64,
    last_received_at: Instant,
    /// What the process at `hop` has presented.
    token: Option<FencingToken>,
}

impl RelayServer {
    /// `private_key` need not be stored. Nodes fetch the new public key after a restart.
    pub fn new(private_key: PrivateKey) -> Self {
        Self {
            private_key,
            clients: HashMap::default(),
            deferred: VecDeque::new(),
            first_frame_at: None,
        }
    }

    /// Calls [`Self::handle_frame`] for a UDP datagram.
    pub fn handle_datagram(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: SocketAddr,
        datagram: &[u8],
        now: Instant,
        output: &mut Output,
    ) {
        self.handle_frame(directory, Hop::Udp(sender), datagram, now, output);
    }

    /// Writes at most one frame to `output`, which is no longer than `frame`, and a `TokenQuery` to an
    /// authenticated sender. A keepalive also answers the requests for it. Returns the node that `frame` authenticates.
    pub fn handle_frame(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: Hop,
        frame: &[u8],
        now: Instant,
        output: &mut Output,
    ) -> Option<NodeId> {
        self.first_frame_at.get_or_insert(now);
        let (header, payload) = match Frame::decode(frame)? {
            Frame::Query { nonce } => {
                let relay_key = self.private_key.public_key();
                let binding = Binding { relay_key, public_address: sender.get_address() };
                // Over TLS the padding is returned, so that it tests both directions.
                let size = if let Hop::Tls(_) = sender { frame.len() } else { BINDING_SIZE };
                let (answer, padding) =
                    output.append_frame(sender, size, 0).split_at_mut(BINDING_SIZE);
                answer.copy_from_slice(&encode_binding(nonce, binding));
                padding.fill(0);
                return None;
            }
            Frame::Forward { header, payload } => (header, Some(payload)),
            Frame::PresenceQuery(header) => (header, None),
            Frame::Binding { .. }
            | Frame::Refusal(_)
            | Frame::Delivery { .. }
            | Frame::Presence { .. }
            | Frame::NewestTimestamp(_)
            | Frame::TokenQuery(_) => return None,
        };
        let scope = payload.map_or(TagScope::PresenceQuery, TagScope::Payload);
        let Some(key_index) = self.authenticate(directory, sender.get_address(), &header, scope)
        else {
            if !self.defer_frame(directory, sender, (&header, frame), now) {
                output.send_frame(sender, &header.encode_refusal());
            }
            return None;
        };
        let is_keepalive = header.destination == header.source;
        let token = payload.filter(|_| is_keepalive).and_then(|it| postcard::from_bytes(it).ok());
        let location = self
            .check_fence(directory, sender, (&header, token), output)
            .then(|| self.update_location(sender, &header, token, now));
        if let Some(Location { hop, timestamp, .. }) = location
            && hop != sender
            && (is_keepalive || timestamp - header.timestamp >= REORDER_WINDOW_NANOS)
        {
            // The frame is a replay, or the node has restarted with an earlier clock. Only the node
            // can answer with a later timestamp.
            let key = self.clients[&header.source].frame_keys[key_index].1.as_ref()?;
            let mut notice = Header { timestamp, ..header };
            notice.tag = key.compute_tag(&notice, sender.get_address(), TagScope::NewestTimestamp);
            output.send_frame(sender, &notice.encode_newest_timestamp());
        } else if is_keepalive {
            if payload.is_none() {
                output.send_frame(sender, &header.encode_presence(true));
            }
            if location.is_some() {
                self.notify_requesters(&header, now, output);
            }
        } else if self.serve_pair(directory, sender, (&header, payload), now, output).is_none()
            && !self.defer_frame(directory, sender, (&header, frame), now)
            && !directory.has_controller()
            && !directory.are_peered(header.source, header.destination)
        {
            output.send_frame(sender, &header.encode_refusal());
        }
        Some(header.source)
    }

    /// Counts the nodes whose address the relay knows from their own frames.
    pub fn count_nodes(&self, now: Instant) -> usize {
        let locations = self.clients.values().filter_map(|client| client.location);
        locations.filter(|location| now < location.last_received_at + ADDRESS_LIFETIME).count()
    }

    pub fn has_deferred_frames(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Removes the frames that wait for the directory. The caller handles them again once that is
    /// current.
    pub fn take_deferred_frames(&mut self, now: Instant) -> Vec<(Hop, Box<[u8]>)> {
        self.remove_expired_frames(now);
        std::mem::take(&mut self.deferred).into_iter().map(|(hop, frame, _)| (hop, frame)).collect()
    }

    /// Sends a controller's own frame to a node. The relay is bound to `local`.
    pub fn send_to_node(
        &self,
        (node_id, endpoints): (NodeId, &Endpoints),
        local: SocketAddr,
        frame: &[u8],
        now: Instant,
        output: &mut Output,
    ) {
        // A restart loses the locations, but not the NAT mappings that their keepalives opened.
        let has_restarted = self.first_frame_at.is_none_or(|it| now < it + ADDRESS_LIFETIME);
        let public = || iter_permitted_addresses(endpoints, Hop::Udp(local)).next_back();
        let published = || {
            let address = select_published_address(endpoints, Hop::Udp(local));
            address.or_else(|| has_restarted.then(public).flatten()).map(Hop::Udp)
        };
        if let Some(hop) = self.find_location(node_id, now).map(|it| it.hop).or_else(published) {
            output.send_frame(hop, frame);
        }
    }

    /// Forgets the TLS connection from `address`, on which `node_id` has authenticated.
    pub fn handle_stream_close(&mut self, node_id: NodeId, address: SocketAddr) {
        if let Some(client) = self.clients.get_mut(&node_id) {
            client.location.take_if(|location| location.hop == Hop::Tls(address));
        }
    }

    /// Acts on an authentic frame for another node. Returns `None` if the two are not peered, or
    /// if the destination of a payload has no known address.
    fn serve_pair(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: Hop,
        (header, payload): (&Header, Option<&[u8]>),
        now: Instant,
        output: &mut Output,
    ) -> Option<()> {
        directory.are_peered(header.source, header.destination).then_some(())?;
        match payload {
            Some([]) => {
                if has_version_3(directory, header.source) {
                    let requesters =
                        &mut self.clients.entry(header.destination).or_default().requesters;
                    requesters
                        .retain(|&(id, _, at)| id != header.source && now < at + REQUEST_LIFETIME);
                    if requesters.len() < MAX_REQUESTER_COUNT {
                        requesters.push((header.source, sender, now));
                    }
                }
                self.request_keepalive(directory, header.destination, now)
            }
            Some(payload) => {
                let location = self.find_location(header.destination, now);
                let target = location.map(|location| location.hop).or_else(|| {
                    let endpoints = directory.get_endpoints(header.destination)?;
                    select_published_address(&endpoints, sender).map(Hop::Udp)
                })?;
                let has_label =
                    matches!(target, Hop::Tls(_)) && has_version_3(directory, header.source);
                let label = if has_label { header.timestamp as u8 } else { 0 };
                deliver_payload(target, (header, label), payload, output);
            }
            None => {
                if let Some(is_live) = directory.is_live(header.destination) {
                    output.send_frame(sender, &header.encode_presence(is_live));
                }
            }
        }
        Some(())
    }

    /// Tells the peers that have asked for `keepalive` that its sender is reachable here.
    fn notify_requesters(&mut self, keepalive: &Header, now: Instant, output: &mut Output) {
        let Some(client) = self.clients.get_mut(&keepalive.source) else { return };
        for (_, hop, requested_at) in std::mem::take(&mut client.requesters) {
            if now < requested_at + REQUEST_LIFETIME {
                output.send_frame(hop, &keepalive.encode_delivery());
            }
        }
    }

    /// Keeps a rejected frame if `directory` is stale. Returns false if the rejection stands.
    fn defer_frame(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: Hop,
        (header, frame): (&Header, &[u8]),
        now: Instant,
    ) -> bool {
        self.remove_expired_frames(now);
        let is_deferred = frame.len() <= MAX_DEFERRED_SIZE
            && self.deferred.len() < MAX_DEFERRED_COUNT
            && directory.request_refresh(header.source, header.destination);
        if is_deferred {
            self.deferred.push_back((sender, frame.into(), now));
        }
        is_deferred
    }

    fn remove_expired_frames(&mut self, now: Instant) {
        while self.deferred.pop_front_if(|(.., at)| now >= *at + DEFERRAL_TIMEOUT).is_some() {}
    }

    fn request_keepalive(
        &mut self,
        directory: &mut impl RelayDirectory,
        node_id: NodeId,
        now: Instant,
    ) {
        let client = self.clients.entry(node_id).or_default();
        // A datagram from the node does not show that it still receives UDP.
        let stream_location = client.location.filter(|it| matches!(it.hop, Hop::Tls(_)));
        let latest =
            stream_location.map(|it| it.last_received_at).max(client.keepalive_requested_at);
        if latest.is_none_or(|latest| now >= latest + MIN_REQUEST_INTERVAL) {
            client.keepalive_requested_at = Some(now);
            directory.request_keepalive(node_id);
        }
    }

    /// Returns the index of the sender's frame key that authenticates `header`.
    fn authenticate(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: SocketAddr,
        header: &Header,
        scope: TagScope<'_>,
    ) -> Option<usize> {
        let Some(keys) = directory.get_keys(header.source) else {
            if !directory.is_stale() {
                self.clients.remove(&header.source);
            }
            return None;
        };
        let frame_keys = &mut self.clients.entry(header.source).or_default().frame_keys;
        frame_keys.retain(|(key, _)| keys.contains(*key));
        keys.iter().find_map(|key| {
            let index =
                frame_keys.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
                    frame_keys.push((key, FrameKey::derive(&self.private_key, key)));
                    frame_keys.len() - 1
                });
            let key = frame_keys[index].1.as_ref()?;
            let is_valid = |scope| key.verify_tag(header, sender, scope);
            (is_valid(scope) || is_valid(TagScope::HeaderOnly)).then_some(index)
        })
    }

    /// Returns whether a frame may move or renew the location of its source. While that node has a
    /// fence, only a frame with an admitted `token` moves it, and any other sender is asked for one (R34).
    fn check_fence(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: Hop,
        (header, token): (&Header, Option<FencingToken>),
        output: &mut Output,
    ) -> bool {
        let Some(endpoints) = directory.get_endpoints(header.source) else { return true };
        let has_tokens = endpoints.capabilities.contains(Capability::FencingTokens);
        let Some(fence) = endpoints.fence.as_ref().filter(|_| has_tokens) else { return true };
        let location = &mut self.clients.entry(header.source).or_default().location;
        let is_admitted = |location: &Location| location.token.is_some_and(|it| fence.admits(&it));
        match token {
            Some(token) if fence.admits(&token) => {
                location.take_if(|location| !is_admitted(location));
                true
            }
            Some(_) => {
                location.take_if(|location| location.hop == sender && !is_admitted(location));
                false
            }
            None if location.is_some_and(|it| it.hop == sender && is_admitted(&it)) => true,
            // A location from before the fence stays until the answer, or until it expires.
            None => {
                output.send_frame(sender, &header.encode_token_query());
                false
            }
        }
    }

    /// Moves the node to `sender` if `header` is its newest. Returns where the node is then.
    fn update_location(
        &mut self,
        sender: Hop,
        header: &Header,
        token: Option<FencingToken>,
        now: Instant,
    ) -> Location {
        let (timestamp, previous) = (header.timestamp, self.find_location(header.source, now));
        if let Some(location) = previous
            && location.timestamp >= timestamp
            && now < location.last_received_at + REBOOT_TIME
        {
            return location;
        }
        let token = token.or(previous.filter(|it| it.hop == sender).and_then(|it| it.token));
        let location = Location { hop: sender, timestamp, last_received_at: now, token };
        self.clients.entry(header.source).or_default().location = Some(location);
        location
    }

    fn find_location(&self, node_id: NodeId, now: Instant) -> Option<Location> {
        let location = self.clients.get(&node_id)?.location;
        location.filter(|location| now < location.last_received_at + ADDRESS_LIFETIME)
    }
}

fn has_version_3(directory: &mut impl RelayDirectory, node_id: NodeId) -> bool {
    let endpoints = directory.get_endpoints(node_id);
    endpoints.is_some_and(|it| it.capabilities.contains(Capability::RelayVersion3))
}

fn deliver_payload(
    target: Hop,
    (header, label): (&Header, u8),
    payload: &[u8],
    output: &mut Output,
) {
    let flow = get_flow_number(header.source, label);
    let buffer = output.append_frame(target, DELIVERY_HEADER_SIZE + payload.len(), flow);
    buffer[..DELIVERY_HEADER_SIZE].copy_from_slice(&header.encode_delivery());
    buffer[DELIVERY_HEADER_SIZE..].copy_from_slice(payload);
}

/// Returns the address of a directly reachable node, which sends no keepalives.
fn select_published_address(endpoints: &Endpoints, sender: Hop) -> Option<SocketAddr> {
    let addresses = iter_permitted_addresses(endpoints, sender);
    addresses.min_by_key(SocketAddr::is_ipv6).filter(|_| endpoints.relay.is_none())
}

/// Nodes publish any address they like, so those that only the controller's own machine can reach
/// are skipped. The address that a relay has observed is the last.
fn iter_permitted_addresses(
    endpoints: &Endpoints,
    sender: Hop,
) -> impl DoubleEndedIterator<Item = SocketAddr> {
    let is_permitted = move |address: &SocketAddr| {
        let ip = address.ip().to_canonical();
        let is_link_local = match ip {
            IpAddr::V4(ip) => ip.is_link_local(),
            IpAddr::V6(ip) => ip.is_unicast_link_local(),
        };
        let is_foreign_loopback = ip.is_loopback() && !sender.get_address().ip().is_loopback();
        !(is_link_local || is_foreign_loopback || ip.is_multicast() || ip.is_unspecified())
    };
    endpoints.direct.iter().copied().filter(is_permitted)
}
