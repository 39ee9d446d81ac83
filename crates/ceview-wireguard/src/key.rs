//! X25519 private keys.

use std::fmt;
use std::sync::Arc;

use ceview_model::WireguardKey;

use crate::agreement::{AgreementKey, Secret};
use crate::noise::{HANDSHAKE_STACK_SIZE, compute_hash, run_and_erase_stack};

const LABEL_MAC1: &[u8] = b"mac1----";

pub(crate) fn derive_mac1_key(receiver_key: WireguardKey) -> [u8; 32] {
    compute_hash(LABEL_MAC1, &receiver_key.0)
}

/// Reads from the operating system, because the state of a generator in this process would reveal
/// keys that have been erased.
pub fn generate_secret() -> Secret {
    let mut secret = Secret::default();
    getrandom::fill(&mut *secret).expect("the operating system provides random bytes");
    secret
}

/// A static private key and its public key. Dropping the last clone erases it.
#[derive(Clone)]
pub struct PrivateKey(pub(crate) Arc<ExpandedKey>);

pub(crate) struct ExpandedKey {
    bytes: Secret,
    public_key: WireguardKey,
    pub agreement_key: AgreementKey,
    pub mac1_key: [u8; 32],
}

impl PrivateKey {
    /// Takes the key from the operating system's random source.
    pub fn generate() -> Self {
        run_and_erase_stack::<HANDSHAKE_STACK_SIZE, _>(|| Self::from_bytes(*generate_secret()))
    }

    /// Derives the public key, which takes about 10 µs. Any 32 random bytes are a valid key.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let agreement_key = AgreementKey::new(&bytes);
        let public_key = WireguardKey(agreement_key.get_public_key());
        let mac1_key = derive_mac1_key(public_key);
        Self(Arc::new(ExpandedKey { bytes: bytes.into(), public_key, agreement_key, mac1_key }))
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.bytes
    }

    pub fn public_key(&self) -> WireguardKey {
        self.0.public_key
    }

    /// Returns a key that only this key's owner and the owner of `other` can compute, or `None` if
    /// `other` is a low-order point. `purpose` separates it from every other use of the two keys.
    pub fn derive_shared_key(&self, other: WireguardKey, purpose: &str) -> Option<Secret> {
        let secret = self.0.agreement_key.compute_shared_secret(&other.0)?;
        Some(blake3::derive_key(purpose, &*secret).into())
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PrivateKey(public_key={})", self.public_key())
    }
}
