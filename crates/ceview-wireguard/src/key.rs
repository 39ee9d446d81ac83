//! X25519 private keys.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use ceview_model::WireguardKey;
use zeroize::Zeroizing;

use crate::message::derive_mac1_key;
use crate::noise::{HANDSHAKE_STACK_SIZE, run_and_erase_stack};

pub(crate) type Secret = Zeroizing<[u8; 32]>;

/// Reads from the operating system, because the state of a generator in this process would reveal
/// keys that have been erased.
pub fn generate_secret() -> Secret {
    let mut secret = Secret::default();
    getrandom::fill(&mut *secret).expect("the operating system provides random bytes");
    secret
}

/// An X25519 private key on the heap of AWS-LC, which erases it on drop.
pub(crate) struct AgreementKey(agreement::PrivateKey);

impl AgreementKey {
    pub fn new(bytes: &[u8; 32]) -> Self {
        let key = agreement::PrivateKey::from_private_key(&X25519, bytes);
        Self(key.expect("any 32 bytes are an X25519 key"))
    }

    pub fn get_public_key(&self) -> [u8; 32] {
        let key = self.0.compute_public_key().expect("an X25519 key has a public key");
        key.as_ref().try_into().expect("an X25519 public key has 32 bytes")
    }

    /// Returns `None` if `public_key` is a low-order point.
    pub fn compute_shared_secret(&self, public_key: &[u8; 32]) -> Option<Secret> {
        let public_key = UnparsedPublicKey::new(&X25519, public_key);
        let copy_secret = |secret: &[u8]| secret.try_into().map(Secret::new).map_err(drop);
        agreement::agree(&self.0, public_key, (), copy_secret).ok()
    }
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
