//! The wire format between nodes and relays.
//!
//! A frame starts like a WireGuard message, with a type of 4 bytes, so that both can share a
//! socket. An incompatible version takes new type numbers. No answer is longer than its request.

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

const BINDING_SIZE: usize = 62;
const TAG_OFFSET: usize = 20;
const TAG_SIZE: usize = 12;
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
    /// Updates the sender's address and passes `payload` on. Without a payload it is a keepalive if
    /// the sender is the destination, and otherwise asks the destination for one.
    Forward {
        header: Header,
        payload: &'a [u8],
    },
    /// Returns a header whose tag is wrong for the sender's address or for the relay's key.
    Refusal(Header),
    Delivery {
        source: NodeId,
        payload: &'a [u8],
    },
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
    pub fn compute_tag(&self, header: &Header, sender: SocketAddr) -> [u8; TAG_SIZE] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&header.encode(FORWARD)[..TAG_OFFSET]).update(&encode_address(sender));
        *hasher.finalize().as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
    }

    pub fn verify_tag(&self, header: &Header, sender: SocketAddr) -> bool {
        self.compute_tag(header, sender).ct_eq(&header.tag).into()
    }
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

pub(super) fn encode_query(nonce: u64) -> [u8; BINDING_SIZE] {
    concatenate(&[&QUERY.to_le_bytes(), &nonce.to_le_bytes()])
}

pub(super) fn encode_binding(nonce: u64, binding: Binding) -> [u8; BINDING_SIZE] {
    let address = encode_address(binding.public_address);
    concatenate(&[&BINDING.to_le_bytes(), &nonce.to_le_bytes(), &binding.relay_key.0, &address])
}

impl<'a> Frame<'a> {
    pub fn decode(datagram: &'a [u8]) -> Option<Self> {
        let mut rest = datagram;
        let bytes = &mut rest;
        Some(match u32::from_le_bytes(take_array(bytes)?) {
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
