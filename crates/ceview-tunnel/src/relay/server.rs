//! The relay's side of the protocol.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{Keys, NodeId, WireguardKey};
use smallvec::SmallVec;

use super::frame::{Binding, DELIVERY_HEADER_SIZE, Frame, FrameKey, Header, encode_binding};
use crate::{HashMap, Output, PrivateKey};

/// A node behind NAT refreshes its address several times within this time.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(90);

/// A frame that is this much older than its sender's newest is a replay, not a reordered frame.
const REORDER_WINDOW_NANOS: u64 = 2_000_000_000;

/// A node is not asked for a keepalive within this time of its last frame or the last request.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(500);

/// What a relay needs from its controller.
pub trait RelayDirectory {
    /// Returns `None` for a node that does not exist or is revoked.
    fn get_keys(&mut self, node_id: NodeId) -> Option<Keys>;
    fn are_peered(&mut self, first: NodeId, second: NodeId) -> bool;
    /// Asks the node for a keepalive over its control connection, if this controller has that.
    fn request_keepalive(&mut self, node_id: NodeId);
}

/// Forwards datagrams between peered nodes. It holds at most one entry for each node of the mesh.
pub struct RelayServer {
    private_key: PrivateKey,
    clients: HashMap<NodeId, Client>,
}

#[derive(Default)]
struct Client {
    /// Derived once for each of the node's keys, so forged frames cause a bounded amount of work.
    frame_keys: SmallVec<[(WireguardKey, Option<FrameKey>); 2]>,
    location: Option<Location>,
    keepalive_requested_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Location {
    address: SocketAddr,
    timestamp: u64,
    heard_at: Instant,
}

impl RelayServer {
    /// `private_key` need not be stored. Nodes fetch the new public key after a restart.
    pub fn new(private_key: PrivateKey) -> Self {
        Self { private_key, clients: HashMap::default() }
    }

    /// Writes at most one datagram to `output`, which is no longer than `datagram`.
    pub fn handle_datagram(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: SocketAddr,
        datagram: &[u8],
        now: Instant,
        output: &mut Output,
    ) {
        match Frame::decode(datagram) {
            Some(Frame::Query { nonce }) => {
                let relay_key = self.private_key.public_key();
                let answer = encode_binding(nonce, Binding { relay_key, public_address: sender });
                output.append_datagram(sender, answer.len()).copy_from_slice(&answer);
            }
            Some(Frame::Forward { header, payload }) => {
                if !self.authenticate(directory, sender, &header) {
                    let answer = header.encode_refusal();
                    output.append_datagram(sender, answer.len()).copy_from_slice(&answer);
                } else if self.update_location(sender, &header, now)
                    && header.destination != header.source
                    && directory.are_peered(header.source, header.destination)
                {
                    match payload {
                        [] => self.request_keepalive(directory, header.destination, now),
                        _ => self.deliver_payload(&header, payload, now, output),
                    }
                }
            }
            _ => {}
        }
    }

    fn deliver_payload(&self, header: &Header, payload: &[u8], now: Instant, output: &mut Output) {
        let Some(target) = self.find_location(header.destination, now) else { return };
        let buffer = output.append_datagram(target.address, DELIVERY_HEADER_SIZE + payload.len());
        buffer[..DELIVERY_HEADER_SIZE].copy_from_slice(&header.encode_delivery());
        buffer[DELIVERY_HEADER_SIZE..].copy_from_slice(payload);
    }

    fn request_keepalive(
        &mut self,
        directory: &mut impl RelayDirectory,
        node_id: NodeId,
        now: Instant,
    ) {
        let client = self.clients.entry(node_id).or_default();
        let heard_at = client.location.map(|location| location.heard_at);
        let latest = heard_at.max(client.keepalive_requested_at);
        if latest.is_none_or(|latest| now >= latest + MIN_REQUEST_INTERVAL) {
            client.keepalive_requested_at = Some(now);
            directory.request_keepalive(node_id);
        }
    }

    fn authenticate(
        &mut self,
        directory: &mut impl RelayDirectory,
        sender: SocketAddr,
        header: &Header,
    ) -> bool {
        let Some(keys) = directory.get_keys(header.source) else {
            self.clients.remove(&header.source);
            return false;
        };
        let frame_keys = &mut self.clients.entry(header.source).or_default().frame_keys;
        frame_keys.retain(|(key, _)| keys.contains(*key));
        keys.iter().any(|key| {
            let index =
                frame_keys.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
                    frame_keys.push((key, FrameKey::derive(&self.private_key, key)));
                    frame_keys.len() - 1
                });
            frame_keys[index].1.as_ref().is_some_and(|key| key.verify_tag(header, sender))
        })
    }

    /// Moves the node to `sender` if `header` is its newest. Returns false for a replay.
    fn update_location(&mut self, sender: SocketAddr, header: &Header, now: Instant) -> bool {
        let timestamp = header.timestamp;
        if let Some(location) = self.find_location(header.source, now)
            && location.timestamp >= timestamp
        {
            return location.timestamp - timestamp < REORDER_WINDOW_NANOS;
        }
        let location = Location { address: sender, timestamp, heard_at: now };
        self.clients.entry(header.source).or_default().location = Some(location);
        true
    }

    fn find_location(&self, node_id: NodeId, now: Instant) -> Option<Location> {
        let location = self.clients.get(&node_id)?.location;
        location.filter(|location| now < location.heard_at + ADDRESS_LIFETIME)
    }
}
