//! The wire format between nodes and relays.
//!
//! A frame starts like a WireGuard message, with a type of 4 bytes, so that both can share a
//! socket. TLS carries the same frames. An incompatible version takes new type numbers, and an
//! unknown type is ignored. No answer is longer than its request.

use std::net::{Ipv6Addr, SocketAddr};

use ceview_model::{NodeId, WireguardKey};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::PrivateKey;

const QUERY: u32 = 0x81;
const BINDING: u32 = 0x82;
const FORWARD: u32 = 0x83;
const REFUSAL: u32 = 0x84;
const DELIVERY: u32 = 0x85;
const PRESENCE_QUERY: u32 = 0x87;
const LIVE: u32 = 0x88;
const NOT_LIVE: u32 = 0x89;
const NEWEST_TIMESTAMP: u32 = 0x8a;
const TOKEN_QUERY: u32 = 0x8b;

pub(super) const BINDING_SIZE: usize = 62;
const TAG_OFFSET: usize = 20;
const TAG_SIZE: usize = 12;
/// This part of a tag covers no payload, so that a node recognizes its header in a refusal.
const TAG_PREFIX_SIZE: usize = 4;
pub(super) const HEADER_SIZE: usize = TAG_OFFSET + TAG_SIZE;
pub(super) const DELIVERY_HEADER_SIZE: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Frame<'a> {
    /// Asks for a `Binding`.
    Query {
        nonce: u64,
    },
    Binding {
        nonce: u64,
        binding: Binding,
    },
    /// Updates the sender's address and passes `payload` on. If the sender is the destination, it is a
    /// keepalive, whose payload can be a fencing token. Otherwise an empty payload asks for a keepalive.
    Forward {
        header: Header,
        payload: &'a [u8],
    },
    /// Returns a header whose tag is wrong for the sender's address or for the relay's key. A relay
    /// without a controller also refuses a frame between nodes that it does not know as peers.
    Refusal(Header),
    /// Without a payload, it says that `source` has sent this relay the keepalive that was asked for.
    Delivery {
        source: NodeId,
        payload: &'a [u8],
    },
    /// Asks whether the controllers count the destination as live.
    PresenceQuery(Header),
    /// Returns the header of the query.
    Presence {
        header: Header,
        is_live: bool,
    },
    /// Has the timestamp that a frame has to exceed to move the node to another address.
    NewestTimestamp(Header),
    /// Returns the header of a frame, and asks for a keepalive with the sender's fencing token (R34).
    TokenQuery(Header),
}

/// What a tag covers besides the header and the node's address.
#[derive(Clone, Copy)]
pub(super) enum TagScope<'a> {
    /// An agent of release 0.4.0 uses it for every frame until its first `Welcome`.
    HeaderOnly,
    Payload(&'a [u8]),
    PresenceQuery,
    NewestTimestamp,
}

/// What a node needs to authenticate its frames to one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Binding {
    pub relay_key: WireguardKey,
    /// The node's address as the relay sees it.
    pub public_address: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub source: NodeId,
    pub destination: NodeId,
    /// Nanoseconds since the Unix epoch on the sender's clock. Increases with each frame.
    /// From an agent with `Capability::RelayVersion3`, the lowest byte is the label of the payload's flow.
    pub timestamp: u64,
    pub tag: [u8; TAG_SIZE],
}

/// Authenticates the frames of one node to one relay.
pub(super) struct FrameKey(Zeroizing<[u8; 32]>);

impl FrameKey {
    /// Returns `None` if `public_key` is a low-order point.
    pub fn derive(private_key: &PrivateKey, public_key: WireguardKey) -> Option<Self> {
        private_key.derive_shared_key(public_key, "ceview relay frame key v1").map(Self)
    }

    /// The tag covers `sender`, so a frame that is copied to another address is invalid there.
    pub fn compute_tag(
        &self,
        header: &Header,
        sender: SocketAddr,
        scope: TagScope<'_>,
    ) -> [u8; TAG_SIZE] {
        let (scope_number, payload) = match scope {
            TagScope::HeaderOnly => return self.compute_hash(header, sender, &[]),
            TagScope::Payload(payload) => (1, payload),
            TagScope::PresenceQuery => (2, &[][..]),
            TagScope::NewestTimestamp => (3, &[][..]),
        };
        let mut tag = self.compute_hash(header, sender, &[&[scope_number], payload]);
        tag[..TAG_PREFIX_SIZE].copy_from_slice(&self.compute_prefix(header, sender));
        tag
    }

    pub fn verify_tag(&self, header: &Header, sender: SocketAddr, scope: TagScope<'_>) -> bool {
        self.compute_tag(header, sender, scope).ct_eq(&header.tag).into()
    }

    /// Returns whether `header` has a tag of any scope, as far as that shows without the payload.
    pub fn verify_header(&self, header: &Header, sender: SocketAddr) -> bool {
        bool::from(self.compute_prefix(header, sender).ct_eq(&header.tag[..TAG_PREFIX_SIZE]))
            || self.verify_tag(header, sender, TagScope::HeaderOnly)
    }

    fn compute_prefix(&self, header: &Header, sender: SocketAddr) -> [u8; TAG_PREFIX_SIZE] {
        self.compute_hash(header, sender, &[&[0]])
    }

    fn compute_hash<const SIZE: usize>(
        &self,
        header: &Header,
        sender: SocketAddr,
        fields: &[&[u8]],
    ) -> [u8; SIZE] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&header.encode(FORWARD)[..TAG_OFFSET]).update(&encode_address(sender));
        let hash = fields.iter().fold(&mut hasher, |hasher, field| hasher.update(field)).finalize();
        *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
    }
}

/// Returns the number by which a TLS connection queues the frames of one label to or from `node_id`.
/// The number 0 is that of the frames without a payload.
pub(super) fn get_flow_number(node_id: NodeId, label: u8) -> u64 {
    (u64::from(node_id.0) + 1) << 8 | u64::from(label)
}

impl Header {
    fn encode(&self, frame_type: u32) -> [u8; HEADER_SIZE] {
        concatenate(&[
            &frame_type.to_le_bytes(),
            &self.source.0.to_le_bytes(),
            &self.destination.0.to_le_bytes(),
            &self.timestamp.to_le_bytes(),
            &self.tag,
        ])
    }

    pub fn encode_forward(&self) -> [u8; HEADER_SIZE] {
        self.encode(FORWARD)
    }

    pub fn encode_refusal(&self) -> [u8; HEADER_SIZE] {
        self.encode(REFUSAL)
    }

    pub fn encode_presence_query(&self) -> [u8; HEADER_SIZE] {
        self.encode(PRESENCE_QUERY)
    }

    pub fn encode_presence(&self, is_live: bool) -> [u8; HEADER_SIZE] {
        self.encode(if is_live { LIVE } else { NOT_LIVE })
    }

    pub fn encode_newest_timestamp(&self) -> [u8; HEADER_SIZE] {
        self.encode(NEWEST_TIMESTAMP)
    }

    pub fn encode_token_query(&self) -> [u8; HEADER_SIZE] {
        self.encode(TOKEN_QUERY)
    }

    pub fn encode_delivery(&self) -> [u8; DELIVERY_HEADER_SIZE] {
        concatenate(&[&DELIVERY.to_le_bytes(), &self.source.0.to_le_bytes()])
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            source: NodeId(u32::from_le_bytes(take_array(bytes)?)),
            destination: NodeId(u32::from_le_bytes(take_array(bytes)?)),
            timestamp: u64::from_le_bytes(take_array(bytes)?),
            tag: take_array(bytes)?,
        })
    }
}

/// Asks a relay for the sender's public address. Padding may follow, to test a path's MTU.
pub fn encode_query(nonce: u64) -> [u8; BINDING_SIZE] {
    concatenate(&[&QUERY.to_le_bytes(), &nonce.to_le_bytes()])
}

/// Returns the nonce and the public address in the answer to a query.
pub fn decode_public_address(frame: &[u8]) -> Option<(u64, SocketAddr)> {
    let Frame::Binding { nonce, binding } = Frame::decode(frame)? else { return None };
    Some((nonce, binding.public_address))
}

pub(super) fn encode_binding(nonce: u64, binding: Binding) -> [u8; BINDING_SIZE] {
    let address = encode_address(binding.public_address);
    concatenate(&[&BINDING.to_le_bytes(), &nonce.to_le_bytes(), &binding.relay_key.0, &address])
}

impl<'a> Frame<'a> {
    pub fn decode(datagram: &'a [u8]) -> Option<Self> {
        let mut rest = datagram;
        let bytes = &mut rest;
        let frame_type = u32::from_le_bytes(take_array(bytes)?);
        Some(match frame_type {
            QUERY if datagram.len() >= BINDING_SIZE => {
                Self::Query { nonce: u64::from_le_bytes(take_array(bytes)?) }
            }
            BINDING => {
                let nonce = u64::from_le_bytes(take_array(bytes)?);
                let relay_key = WireguardKey(take_array(bytes)?);
                let ip = Ipv6Addr::from(take_array::<16>(bytes)?).to_canonical();
                let public_address = SocketAddr::new(ip, u16::from_le_bytes(take_array(bytes)?));
                Self::Binding { nonce, binding: Binding { relay_key, public_address } }
            }
            FORWARD => Self::Forward { header: Header::decode(bytes)?, payload: bytes },
            REFUSAL => Self::Refusal(Header::decode(bytes)?),
            DELIVERY => {
                let source = NodeId(u32::from_le_bytes(take_array(bytes)?));
                Self::Delivery { source, payload: bytes }
            }
            PRESENCE_QUERY => Self::PresenceQuery(Header::decode(bytes)?),
            LIVE | NOT_LIVE => {
                Self::Presence { header: Header::decode(bytes)?, is_live: frame_type == LIVE }
            }
            NEWEST_TIMESTAMP => Self::NewestTimestamp(Header::decode(bytes)?),
            TOKEN_QUERY => Self::TokenQuery(Header::decode(bytes)?),
            _ => return None,
        })
    }
}

fn encode_address(address: SocketAddr) -> [u8; 18] {
    let ip = match address {
        SocketAddr::V4(address) => address.ip().to_ipv6_mapped(),
        SocketAddr::V6(address) => *address.ip(),
    };
    concatenate(&[&ip.octets(), &address.port().to_le_bytes()])
}

/// Pads with zeros to `SIZE` bytes.
fn concatenate<const SIZE: usize>(fields: &[&[u8]]) -> [u8; SIZE] {
    let mut bytes = fields.iter().copied().flatten().copied();
    std::array::from_fn(|_| bytes.next().unwrap_or(0))
}

fn take_array<const SIZE: usize>(bytes: &mut &[u8]) -> Option<[u8; SIZE]> {
    bytes.split_off(..SIZE)?.try_into().ok()
}
