//! The WireGuard engine. No other module uses `sanstun`.
//!
//! Each [`Cipher`] is an engine tunnel that performs one handshake, and the engine's timers never
//! run, because they would compute handshakes outside the queue (`journal/wireguard-engine.md`).

use std::net::SocketAddr;
use std::time::Instant;

use blake2::digest::consts::U16;
use blake2::digest::{KeyInit, Mac};
use blake2::{Blake2s256, Blake2sMac, Digest};
use ceview_model::WireguardKey;
use sanstun::{Committed, Interface, Received, ReceivedMessage, TunnelConfig};
use zeroize::Zeroizing;

pub(crate) use sanstun::{CookieReply, HandshakeResponse, TransportData, TunnelId as CipherId};

use crate::time::TimestampClock;
use crate::{DropReason, PrivateKey};

const INITIATION_TYPE: [u8; 4] = [1, 0, 0, 0];
const INITIATION_SIZE: usize = 148;
const MAC1_RANGE: std::ops::Range<usize> = 116..132;
const TRANSPORT_HEADER_SIZE: usize = 16;
const TAG_SIZE: usize = 16;

/// A datagram that is well formed. Only the MAC1 of handshake messages has been checked.
pub(crate) enum Message {
    Initiation(Box<SealedInitiation>),
    Response(HandshakeResponse),
    Cookie(CookieReply),
    Transport(TransportData),
}

/// An initiation whose sender is unknown until [`Keyring::open_initiation`].
pub(crate) struct SealedInitiation {
    local_key: WireguardKey,
    bytes: [u8; INITIATION_SIZE],
}

/// Equal for the retransmissions of one initiation.
pub(crate) type InitiationDigest = [u8; 16];

impl SealedInitiation {
    pub fn compute_digest(&self) -> InitiationDigest {
        let hash = blake3::hash(&self.bytes[..MAC1_RANGE.end]);
        *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
    }
}

/// An initiation from the owner of `keys.remote`, who need not be a peer.
pub(crate) struct OpenedInitiation {
    pub keys: KeyPair,
    message: sanstun::HandshakeInitiation,
}

impl OpenedInitiation {
    pub fn get_sender_index(&self) -> u32 {
        self.message.sender_index()
    }
}

/// The two static keys of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyPair {
    pub local: WireguardKey,
    pub remote: WireguardKey,
}

/// Returns the sender index of a handshake message, or the receiver index of a transport message.
pub(crate) fn read_index(datagram: &[u8]) -> u32 {
    u32::from_le_bytes(datagram[4..8].try_into().expect("the range has 4 bytes"))
}

/// Returns the counter of a transport message.
pub(crate) fn read_counter(datagram: &[u8]) -> u64 {
    u64::from_le_bytes(datagram[8..16].try_into().expect("the range has 8 bytes"))
}

/// Returns the size of the transport message that carries `plaintext_size` bytes.
pub(crate) fn get_datagram_size(plaintext_size: usize) -> usize {
    TRANSPORT_HEADER_SIZE + plaintext_size.next_multiple_of(16) + TAG_SIZE
}

struct LocalKey {
    private_key: PrivateKey,
    mac1_key: [u8; 32],
    interface: Interface,
}

/// The private keys on which one socket listens.
#[derive(Default)]
pub(crate) struct Keyring(Vec<LocalKey>);

impl Keyring {
    pub fn insert(&mut self, key: &PrivateKey, seed: [u8; 32], clock: &TimestampClock) {
        // The engine's cookie mechanism admits 20 handshakes a second for each source IP, which
        // a site behind one NAT exceeds. The handshake queue bounds the work instead.
        let interface = Interface::new(Zeroizing::new(seed), clock.origin, clock.origin_unix_time)
            .with_static_private(Zeroizing::new(*key.as_bytes()).into())
            .with_handshake_limit(u64::MAX);
        let mac1_key =
            Blake2s256::new_with_prefix(b"mac1----").chain_update(key.public_key().0).finalize();
        self.0.reserve_exact(1);
        self.0.push(LocalKey { private_key: key.clone(), mac1_key: mac1_key.into(), interface });
    }

    pub fn retain(&mut self, predicate: impl Fn(WireguardKey) -> bool) {
        self.0.retain(|key| predicate(key.private_key.public_key()));
    }

    pub fn get_private_key(&self, public_key: WireguardKey) -> Option<&PrivateKey> {
        self.0.iter().map(|key| &key.private_key).find(|key| key.public_key() == public_key)
    }

    pub fn contains(&self, public_key: WireguardKey) -> bool {
        self.get_private_key(public_key).is_some()
    }

    /// Does no elliptic-curve arithmetic.
    pub fn parse_message(
        &mut self,
        source: SocketAddr,
        bytes: &[u8],
        now: Instant,
    ) -> Result<Message, DropReason> {
        if bytes.starts_with(&INITIATION_TYPE) {
            return self.parse_initiation(bytes).map(Box::new).map(Message::Initiation);
        }
        for key in &mut self.0 {
            return match key.interface.receive(source, bytes, now) {
                Err(sanstun::Error::InvalidMac) => continue,
                Ok(Received::Message(ReceivedMessage::TransportData(data))) => {
                    Ok(Message::Transport(data))
                }
                Ok(Received::Message(ReceivedMessage::HandshakeResponse(response))) => {
                    Ok(Message::Response(response))
                }
                Ok(Received::Message(ReceivedMessage::CookieReply(cookie))) => {
                    Ok(Message::Cookie(cookie))
                }
                _ => Err(DropReason::InvalidDatagram),
            };
        }
        Err(DropReason::UnknownKey)
    }

    /// The engine checks MAC1 only together with the Diffie-Hellman step, which has to be queued.
    fn parse_initiation(&self, bytes: &[u8]) -> Result<SealedInitiation, DropReason> {
        let bytes: [u8; INITIATION_SIZE] =
            bytes.try_into().map_err(|_| DropReason::InvalidDatagram)?;
        let key = self.0.iter().find(|key| {
            Blake2sMac::<U16>::new(&key.mac1_key.into())
                .chain_update(&bytes[..MAC1_RANGE.start])
                .verify_slice(&bytes[MAC1_RANGE])
                .is_ok()
        });
        let local_key = key.ok_or(DropReason::UnknownKey)?.private_key.public_key();
        Ok(SealedInitiation { local_key, bytes })
    }

    /// Authenticates `initiation` with up to two Diffie-Hellman operations.
    pub fn open_initiation(
        &mut self,
        source: SocketAddr,
        initiation: &SealedInitiation,
        now: Instant,
    ) -> Result<OpenedInitiation, DropReason> {
        let local = initiation.local_key;
        let interface = self.get_interface(local).ok_or(DropReason::UnknownKey)?;
        match interface.receive(source, &initiation.bytes, now) {
            Ok(Received::Message(ReceivedMessage::HandshakeInitiation(message))) => {
                let remote = WireguardKey(message.peer_static_public().to_bytes());
                Ok(OpenedInitiation { keys: KeyPair { local, remote }, message })
            }
            _ => Err(DropReason::InvalidDatagram),
        }
    }

    /// Returns `None` if `keys.local` is not in the keyring or `keys.remote` is a low-order point.
    /// Each local key picks IDs on its own, so the caller tells which are in use on the socket.
    pub fn create_cipher(
        &mut self,
        keys: KeyPair,
        is_in_use: impl Fn(CipherId) -> bool,
        now: Instant,
    ) -> Option<Cipher> {
        let interface = self.get_interface(keys.local)?;
        loop {
            let tunnel = interface.new_tunnel(keys.remote.0.into(), TunnelConfig::default(), now);
            let tunnel = Box::new(tunnel.ok()?);
            if !is_in_use(tunnel.id()) {
                return Some(Cipher(tunnel));
            }
        }
    }

    fn get_interface(&mut self, public_key: WireguardKey) -> Option<&mut Interface> {
        let key = self.0.iter_mut().find(|key| key.private_key.public_key() == public_key);
        key.map(|key| &mut key.interface)
    }
}

/// One handshake and the transport keys that it derives. Dropping it erases them.
pub(crate) struct Cipher(Box<sanstun::Tunnel>);

impl Cipher {
    pub fn get_id(&self) -> CipherId {
        self.0.id()
    }

    pub fn create_initiation(&mut self, timestamp: Instant) -> Box<[u8]> {
        let initiation = self.0.restart_handshake(timestamp);
        initiation.as_deref().expect("a tunnel whose timers never run does not expire").into()
    }

    /// Returns `None` for a replay.
    pub fn create_response(
        &mut self,
        initiation: OpenedInitiation,
        now: Instant,
    ) -> Option<Box<[u8]>> {
        self.0.handle_handshake_initiation(initiation.message, now).ok().as_deref().map(Box::from)
    }

    /// Returns whether `response` is authentic. The caller then has to send a transport message.
    pub fn accept_response(&mut self, response: HandshakeResponse, now: Instant) -> bool {
        self.0.handle_handshake_response(response, now).is_ok()
    }

    /// Returns whether `cookie` is authentic. The next initiation then carries it.
    pub fn accept_cookie(&mut self, cookie: CookieReply, now: Instant) -> bool {
        self.0.handle_cookie_reply(cookie, now).is_ok()
    }

    /// Encrypts the non-empty `plaintext` into the buffer that `allocate` returns for a size.
    /// Returns false, without a call to `allocate`, if the cipher has no keys that may send.
    pub fn encrypt<'a>(
        &mut self,
        plaintext: &[u8],
        now: Instant,
        allocate: impl FnOnce(usize) -> &'a mut [u8],
    ) -> bool {
        let Ok(pending) = self.0.begin_encapsulate(now) else { return false };
        pending.encrypt(plaintext, allocate(get_datagram_size(plaintext.len()))).is_ok()
    }

    /// Decrypts `datagram` into `buffer`, which must be as long. Returns the padded length of the
    /// plaintext, or `None` for a forgery or a replay.
    pub fn decrypt(
        &mut self,
        header: TransportData,
        datagram: &[u8],
        buffer: &mut [u8],
        now: Instant,
    ) -> Option<usize> {
        let decrypted = self.0.begin_decapsulate(header, now).ok()?.decrypt(datagram, buffer);
        match self.0.commit_decapsulate(decrypted, now).ok()? {
            Committed::Data { len, .. } => Some(len),
            Committed::Keepalive => Some(0),
        }
    }
}
