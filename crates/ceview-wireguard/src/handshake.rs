//! The three steps of a handshake, which hold all of its elliptic-curve arithmetic.
//!
//! ```text
//! -> e, es, s, ss, timestamp
//! <- e, ee, se, psk
//! ```
//!
//! The secrets that outlast a step are on the heap, so that moving its result copies none of them.

use std::sync::Arc;
use std::time::Duration;

use ceview_model::WireguardKey;

use crate::agreement::AgreementKey;
use crate::key::{PrivateKey, generate_secret};
use crate::message::{
    INITIATION_TYPE, Initiation, InitiationBody, RESPONSE_TYPE, Response, ResponseBody,
    SessionIndex,
};
use crate::noise::{HANDSHAKE_STACK_SIZE, PRESHARED_KEY, SymmetricState, run_and_erase_stack};
use crate::transport::{Cipher, TransportKeys};

/// A TAI64N label. Its bytes are ordered like the times that they stand for.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Timestamp([u8; 12]);

impl Timestamp {
    /// Includes TAI's lead over UTC. Lowering it would make peers refuse an upgraded node.
    const UNIX_EPOCH_SECONDS: u64 = (1 << 62) + 37;

    pub fn from_unix_time(unix_time: Duration) -> Self {
        let seconds = Self::UNIX_EPOCH_SECONDS.saturating_add(unix_time.as_secs());
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&seconds.to_be_bytes());
        bytes[8..].copy_from_slice(&unix_time.subsec_nanos().to_be_bytes());
        Self(bytes)
    }

    pub fn subsec_nanos(self) -> u32 {
        let [.., a, b, c, d] = self.0;
        u32::from_be_bytes([a, b, c, d])
    }
}

/// Where a handshake step gets its ephemeral private key.
pub enum EphemeralSource {
    System,
    /// For reproducible tests. Whoever knows the bytes and a static key can decrypt the session.
    Fixed([u8; 32]),
}

impl EphemeralSource {
    fn create_key(&self) -> AgreementKey {
        match self {
            Self::System => AgreementKey::new(&generate_secret()),
            Self::Fixed(bytes) => AgreementKey::new(bytes),
        }
    }
}

/// A handshake that waits for its response. Dropping the last clone erases its secrets. Only clones
/// are equal.
#[derive(Clone)]
pub struct Initiator(Arc<InitiatorState>);

impl PartialEq for Initiator {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

struct InitiatorState {
    local_key: PrivateKey,
    remote_key: WireguardKey,
    ephemeral: AgreementKey,
    symmetric: SymmetricState,
    initiation: Initiation,
}

impl Initiator {
    /// Computes an initiation. Returns `None` if `remote_key` is a low-order point.
    pub fn new(
        local_key: &PrivateKey,
        remote_key: WireguardKey,
        local_index: SessionIndex,
        timestamp: Timestamp,
        source: &EphemeralSource,
    ) -> Option<Self> {
        run_and_erase_stack::<HANDSHAKE_STACK_SIZE, _>(|| {
            let (mut symmetric, ephemeral) =
                (SymmetricState::new(&remote_key.0), source.create_key());
            let ephemeral_key = ephemeral.get_public_key();
            symmetric.mix_ephemeral(&ephemeral_key);
            let key = symmetric.derive_field_key(&ephemeral, &remote_key.0)?;
            let encrypted_static_key = symmetric.encrypt_field(key, &local_key.public_key().0);
            let key = symmetric.derive_field_key(&local_key.0.agreement_key, &remote_key.0)?;
            let encrypted_timestamp = symmetric.encrypt_field(key, &timestamp.0);

            let body = InitiationBody { ephemeral_key, encrypted_static_key, encrypted_timestamp };
            let initiation = Initiation::new(INITIATION_TYPE, local_index, body, remote_key);
            let local_key = local_key.clone();
            let state = InitiatorState { local_key, remote_key, ephemeral, symmetric, initiation };
            Some(Self(Arc::new(state)))
        })
    }

    /// Returns the local and the remote public key.
    pub fn get_static_keys(&self) -> (WireguardKey, WireguardKey) {
        (self.0.local_key.public_key(), self.0.remote_key)
    }

    pub fn get_initiation(&self) -> &Initiation {
        &self.0.initiation
    }

    /// Returns `None` unless `response` is authentic. The handshake can then take another one.
    /// Two ciphers for one response would repeat nonces, so the caller uses one at most.
    pub fn accept_response(&self, response: &Response) -> Option<Cipher> {
        run_and_erase_stack::<HANDSHAKE_STACK_SIZE, _>(|| {
            let InitiatorState { local_key, ephemeral, symmetric, .. } = &*self.0;
            let (mut symmetric, body) = (symmetric.clone(), &response.body);
            symmetric.mix_ephemeral(&body.ephemeral_key);
            symmetric.mix_agreement(ephemeral, &body.ephemeral_key)?;
            symmetric.mix_agreement(&local_key.0.agreement_key, &body.ephemeral_key)?;
            let key = symmetric.mix_preshared_key(&PRESHARED_KEY);
            let [] = symmetric.decrypt_field(key, &body.encrypted_nothing)?;

            let [sending, receiving] = &*symmetric.derive_transport_keys();
            Some(Cipher::new(TransportKeys::new(sending, receiving), response.sender_index))
        })
    }
}

/// An authentic initiation and its computed response. The sender need not be a peer, and the
/// initiation may be a replay.
pub struct Responder {
    pub remote_key: WireguardKey,
    /// It is authenticated and random, so only a replay repeats it.
    pub remote_ephemeral_key: [u8; 32],
    pub timestamp: Timestamp,
    body: ResponseBody,
    keys: TransportKeys,
}

impl Responder {
    /// Returns `None` unless `initiation` is authentic.
    pub fn new(
        local_key: &PrivateKey,
        initiation: &Initiation,
        source: &EphemeralSource,
    ) -> Option<Self> {
        run_and_erase_stack::<HANDSHAKE_STACK_SIZE, _>(|| {
            let (static_key, body) = (&local_key.0.agreement_key, &initiation.body);
            let mut symmetric = SymmetricState::new(&local_key.public_key().0);
            symmetric.mix_ephemeral(&body.ephemeral_key);
            let key = symmetric.derive_field_key(static_key, &body.ephemeral_key)?;
            let remote_key = symmetric.decrypt_field(key, &body.encrypted_static_key)?;
            let key = symmetric.derive_field_key(static_key, &remote_key)?;
            let timestamp = Timestamp(symmetric.decrypt_field(key, &body.encrypted_timestamp)?);

            let ephemeral = source.create_key();
            let ephemeral_key = ephemeral.get_public_key();
            symmetric.mix_ephemeral(&ephemeral_key);
            symmetric.mix_agreement(&ephemeral, &body.ephemeral_key)?;
            symmetric.mix_agreement(&ephemeral, &remote_key)?;
            let key = symmetric.mix_preshared_key(&PRESHARED_KEY);
            let encrypted_nothing = symmetric.encrypt_field(key, &[]);

            let receiver_index = initiation.sender_index;
            let body = ResponseBody { receiver_index, ephemeral_key, encrypted_nothing };
            let [receiving, sending] = &*symmetric.derive_transport_keys();
            let keys = TransportKeys::new(sending, receiving);
            let remote_ephemeral_key = initiation.body.ephemeral_key;
            Some(Self {
                remote_key: WireguardKey(remote_key),
                remote_ephemeral_key,
                timestamp,
                body,
                keys,
            })
        })
    }

    pub fn into_session(self, local_index: SessionIndex) -> (Response, Cipher) {
        let response = Response::new(RESPONSE_TYPE, local_index, self.body, self.remote_key);
        (response, Cipher::new(self.keys, self.body.receiver_index))
    }
}
