//! A node's Ed25519 identity key, and proofs that it holds one.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use ceview_model::IdentityKey;
use ceview_model::control::IdentityProof;
use rustls::pki_types::CertificateDer;
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{SignatureAlgorithm, SignatureScheme};
use zeroize::Zeroizing;

/// The DER bytes that precede the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410).
const SPKI_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0];
/// Keeps a proof from being valid as any other signature by the same key.
const PROOF_CONTEXT: &[u8] = b"ceview identity proof v1\0";

/// A secret that only the two ends of one TLS connection can derive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelBinding(pub [u8; 32]);

impl ChannelBinding {
    /// Returns whether the holder of `proof.key` made `proof` for this connection.
    pub fn verify_proof(&self, proof: &IdentityProof) -> bool {
        UnparsedPublicKey::new(&ED25519, proof.key.0)
            .verify(&self.to_proof_message(), &proof.signature)
            .is_ok()
    }

    fn to_proof_message(self) -> Vec<u8> {
        [PROOF_CONTEXT, &self.0].concat()
    }
}

/// A node's private identity key. Clones share it.
#[derive(Clone)]
pub struct IdentityKeyPair(Arc<Ed25519KeyPair>);

impl IdentityKeyPair {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// Expands `seed`, which is the stored form of the key. Any 32 bytes are valid.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&*Zeroizing::new(seed))
            .expect("the seed has 32 bytes");
        Self(Arc::new(key_pair))
    }

    /// Returns `None` unless `der` is an Ed25519 key in PKCS #8.
    pub(crate) fn from_pkcs8(der: &[u8]) -> Option<Self> {
        Ed25519KeyPair::from_pkcs8(der).ok().map(|key_pair| Self(Arc::new(key_pair)))
    }

    pub fn get_public_key(&self) -> IdentityKey {
        let bytes = self.0.public_key().as_ref();
        IdentityKey(bytes.try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    pub fn create_proof(&self, binding: &ChannelBinding) -> IdentityProof {
        let signature = self.0.sign(&binding.to_proof_message()).as_ref().to_vec();
        IdentityProof { key: self.get_public_key(), signature }
    }

    /// Returns a self-signed certificate, for a server whose clients know its public key.
    pub fn create_certificate(&self) -> Result<CertifiedKey, rcgen::Error> {
        let certificate = rcgen::CertificateParams::default().self_signed(self)?;
        Ok(CertifiedKey::new(vec![certificate.der().clone()], Arc::new(self.clone())))
    }

    /// Returns the key as a TLS raw public key credential (RFC 7250).
    pub fn to_certified_key(&self) -> CertifiedKey {
        let spki = [&SPKI_PREFIX[..], &self.get_public_key().0].concat();
        CertifiedKey::new(vec![CertificateDer::from(spki)], Arc::new(self.clone()))
    }
}

/// Returns the key in `spki`, or `None` if it is not an Ed25519 `SubjectPublicKeyInfo`.
pub(crate) fn parse_spki(spki: &[u8]) -> Option<IdentityKey> {
    spki.strip_prefix(&SPKI_PREFIX)?.try_into().ok().map(IdentityKey)
}

impl fmt::Debug for IdentityKeyPair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "IdentityKeyPair({})", self.get_public_key())
    }
}

impl SigningKey for IdentityKeyPair {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl rcgen::PublicKeyData for IdentityKeyPair {
    fn der_bytes(&self) -> &[u8] {
        self.0.public_key().as_ref()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl rcgen::SigningKey for IdentityKeyPair {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(self.0.sign(message).as_ref().to_vec())
    }
}

impl Signer for IdentityKeyPair {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        Ok(self.0.sign(message).as_ref().to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}
