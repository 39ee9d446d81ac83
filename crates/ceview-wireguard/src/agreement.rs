//! X25519 key agreement.

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use zeroize::Zeroizing;

pub(crate) type Secret = Zeroizing<[u8; 32]>;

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
