//! A node's private WireGuard key.

use std::fmt;

use ceview_model::WireguardKey;
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

/// An X25519 private key and its public key. The private half is zeroized on drop.
#[derive(Clone)]
pub struct PrivateKey {
    secret: StaticSecret,
    public_key: WireguardKey,
}

impl PrivateKey {
    /// Derives the public key, which takes about 20 µs. Any 32 random bytes are a valid key.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let secret = StaticSecret::from(bytes);
        Self { public_key: WireguardKey(PublicKey::from(&secret).to_bytes()), secret }
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        self.secret.as_bytes()
    }

    pub fn public_key(&self) -> WireguardKey {
        self.public_key
    }

    /// Returns a key that only this key's owner and the owner of `other` can compute, or `None` if
    /// `other` is a low-order point. `purpose` separates it from every other use of the two keys.
    pub(crate) fn derive_shared_key(
        &self,
        other: WireguardKey,
        purpose: &str,
    ) -> Option<Zeroizing<[u8; 32]>> {
        let shared = self.secret.diffie_hellman(&PublicKey::from(other.0));
        shared
            .was_contributory()
            .then(|| Zeroizing::new(blake3::derive_key(purpose, shared.as_bytes())))
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PrivateKey(public_key={})", self.public_key)
    }
}
