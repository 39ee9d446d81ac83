//! A node's private WireGuard key.

use std::fmt;

use ceview_model::WireguardKey;
use x25519_dalek::{PublicKey, StaticSecret};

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
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PrivateKey(public_key={})", self.public_key)
    }
}
