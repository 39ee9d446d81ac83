//! The layout of the four messages, and the two MACs of a handshake message.

use blake2::Blake2sMac;
use blake2::digest::consts::U16;
use blake2::digest::{KeyInit, Mac as _};
use ceview_model::WireguardKey;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::key::{PrivateKey, derive_mac1_key};
use crate::noise::TAG_SIZE;

pub(crate) const INITIATION_TYPE: u32 = 1;
pub(crate) const RESPONSE_TYPE: u32 = 2;
pub(crate) const COOKIE_REPLY_TYPE: u32 = 3;
pub(crate) const TRANSPORT_TYPE: u32 = 4;

const PADDING_MULTIPLE: usize = 16;

pub type Mac = [u8; 16];

/// The random number by which one end knows a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(transparent)]
#[derive(
    FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned, serde::Serialize, serde::Deserialize,
)]
pub struct SessionIndex(pub [u8; 4]);

/// A datagram of a known type and a valid size. Nothing in it has been authenticated.
pub enum Message<'a> {
    Initiation(&'a Initiation),
    Response(&'a Response),
    CookieReply(&'a CookieReply),
    Transport(TransportHeader),
}

impl<'a> Message<'a> {
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        match u32::from_le_bytes(*datagram.first_chunk()?) {
            INITIATION_TYPE => Initiation::ref_from_bytes(datagram).ok().map(Self::Initiation),
            RESPONSE_TYPE => Response::ref_from_bytes(datagram).ok().map(Self::Response),
            COOKIE_REPLY_TYPE => CookieReply::ref_from_bytes(datagram).ok().map(Self::CookieReply),
            TRANSPORT_TYPE => {
                let (header, payload) = TransportHeader::read_from_prefix(datagram).ok()?;
                (payload.len() >= TAG_SIZE).then_some(Self::Transport(header))
            }
            _ => None,
        }
    }
}

pub type Initiation = HandshakeMessage<InitiationBody>;
pub type Response = HandshakeMessage<ResponseBody>;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct HandshakeMessage<Body> {
    message_type: U32,
    pub sender_index: SessionIndex,
    pub body: Body,
    /// Shows that the sender knows the receiver's public key.
    pub mac1: Mac,
    /// Shows that the sender receives at its source address, or is zero.
    mac2: Mac,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct InitiationBody {
    pub(crate) ephemeral_key: [u8; 32],
    pub(crate) encrypted_static_key: [u8; 32 + TAG_SIZE],
    pub(crate) encrypted_timestamp: [u8; 12 + TAG_SIZE],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct ResponseBody {
    pub receiver_index: SessionIndex,
    pub(crate) ephemeral_key: [u8; 32],
    pub(crate) encrypted_nothing: [u8; TAG_SIZE],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct CookieReply {
    pub(crate) message_type: U32,
    pub receiver_index: SessionIndex,
    pub(crate) nonce: [u8; 24],
    pub(crate) encrypted_cookie: [u8; 16],
    pub(crate) tag: [u8; TAG_SIZE],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct TransportHeader {
    pub(crate) message_type: U32,
    pub receiver_index: SessionIndex,
    pub(crate) counter: U64,
}

impl TransportHeader {
    pub const SIZE: usize = size_of::<Self>();

    pub fn get_counter(self) -> u64 {
        self.counter.get()
    }
}

/// Returns the size of the transport message that carries `plaintext_size` bytes.
pub const fn get_datagram_size(plaintext_size: usize) -> usize {
    TransportHeader::SIZE + plaintext_size.next_multiple_of(PADDING_MULTIPLE) + TAG_SIZE
}

fn start_mac(key: &[u8], input: &[u8]) -> Blake2sMac<U16> {
    Blake2sMac::new_from_slice(key).expect("a MAC key has at most 32 bytes").chain_update(input)
}

pub(crate) fn compute_mac(key: &[u8], input: &[u8]) -> Mac {
    start_mac(key, input).finalize().into_bytes().into()
}

impl<Body: IntoBytes + Immutable + Unaligned> HandshakeMessage<Body> {
    const MAC1_OFFSET: usize = size_of::<Self>() - 2 * size_of::<Mac>();
    const MAC2_OFFSET: usize = size_of::<Self>() - size_of::<Mac>();

    pub(crate) fn new(
        message_type: u32,
        sender_index: SessionIndex,
        body: Body,
        receiver_key: WireguardKey,
    ) -> Self {
        let (message_type, mac1, mac2) = (message_type.into(), Mac::default(), Mac::default());
        let mut message = Self { message_type, sender_index, body, mac1, mac2 };
        let key = derive_mac1_key(receiver_key);
        message.mac1 = compute_mac(&key, &message.as_bytes()[..Self::MAC1_OFFSET]);
        message
    }

    pub fn as_datagram(&self) -> &[u8] {
        self.as_bytes()
    }

    /// Returns a hash that is equal for the retransmissions of a message, with or without a cookie.
    pub fn compute_digest(&self) -> [u8; 16] {
        let hash = blake3::hash(&self.as_bytes()[..Self::MAC2_OFFSET]);
        *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
    }

    /// Checks MAC1.
    pub fn is_addressed_to(&self, key: &PrivateKey) -> bool {
        self.verify_mac1(&key.0.mac1_key)
    }

    /// Like [`Self::is_addressed_to`], for a `key` whose private half is erased.
    pub fn is_addressed_to_public_key(&self, key: WireguardKey) -> bool {
        self.verify_mac1(&derive_mac1_key(key))
    }

    fn verify_mac1(&self, mac1_key: &[u8; 32]) -> bool {
        let mac = start_mac(mac1_key, &self.as_bytes()[..Self::MAC1_OFFSET]);
        mac.verify_slice(&self.mac1).is_ok()
    }

    /// Checks MAC2.
    pub fn has_cookie(&self, cookie: &Mac) -> bool {
        start_mac(cookie, &self.as_bytes()[..Self::MAC2_OFFSET]).verify_slice(&self.mac2).is_ok()
    }

    pub fn set_cookie(&mut self, cookie: &Mac) {
        self.mac2 = compute_mac(cookie, &self.as_bytes()[..Self::MAC2_OFFSET]);
    }
}
