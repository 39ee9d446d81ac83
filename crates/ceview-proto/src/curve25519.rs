//! X25519 and Ed25519 of AWS-LC for rustls. With ring's, a handshake costs a controller half as much
//! again (`journal/enrollment-cost.md`).

use aws_lc_rs::{agreement, signature};
use rustls::crypto::{
    ActiveKeyExchange, SharedSecret, SupportedKxGroup, WebPkiSupportedAlgorithms,
};
use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, alg_id,
};
use rustls::{Error, NamedGroup, PeerMisbehaved, SignatureScheme};

#[derive(Debug)]
pub(crate) struct X25519;

struct KeyExchange {
    private_key: agreement::PrivateKey,
    public_key: agreement::PublicKey,
}

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        // The generator of AWS-LC collects CPU jitter for 20 to 50 ms at its first use, which would be
        // most of a command's time.
        let mut bytes = zeroize::Zeroizing::new([0; 32]);
        crate::tls::get_crypto_provider().secure_random.fill(&mut *bytes)?;
        let private_key = agreement::PrivateKey::from_private_key(&agreement::X25519, &*bytes)
            .map_err(|it| Error::General(it.to_string()))?;
        let public_key =
            private_key.compute_public_key().map_err(|it| Error::General(it.to_string()))?;
        Ok(Box::new(KeyExchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let invalid_key = PeerMisbehaved::InvalidKeyShare.into();
        // AWS-LC also parses a `SubjectPublicKeyInfo`, which is no valid key share.
        if peer_key.len() != self.public_key.as_ref().len() {
            return Err(invalid_key);
        }
        let peer_key = agreement::UnparsedPublicKey::new(&agreement::X25519, peer_key);
        agreement::agree(&self.private_key, peer_key, invalid_key, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[derive(Debug)]
struct Ed25519;

impl SignatureVerificationAlgorithm for Ed25519 {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let public_key = signature::UnparsedPublicKey::new(&signature::ED25519, public_key);
        public_key.verify(message, signature).map_err(|_| InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }
}

/// Replaces the verifier of Ed25519 handshake signatures. Each call leaks a short list.
pub(crate) fn replace_verifier(algorithms: WebPkiSupportedAlgorithms) -> WebPkiSupportedAlgorithms {
    const VERIFIERS: &[&dyn SignatureVerificationAlgorithm] = &[&Ed25519];
    let mapping = algorithms.mapping.iter().map(|&(scheme, verifiers)| {
        (scheme, if scheme == SignatureScheme::ED25519 { VERIFIERS } else { verifiers })
    });
    WebPkiSupportedAlgorithms { mapping: Vec::from_iter(mapping).leak(), ..algorithms }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IdentityKeyPair;

    #[test]
    fn the_key_exchange_agrees_with_ring_and_refuses_invalid_shares() {
        let own = X25519.start().unwrap();
        let other = rustls::crypto::ring::kx_group::X25519.start_and_complete(own.pub_key());
        let other = other.unwrap();
        let secret = own.complete(&other.pub_key).unwrap();
        assert_eq!(secret.secret_bytes(), other.secret.secret_bytes());
        for share in [&[0; 32][..], &[9; 31], &[9; 44], &[]] {
            assert!(X25519.start().unwrap().complete(share).is_err(), "share={share:?}");
        }
    }

    #[test]
    fn a_signature_is_valid_only_for_its_key_and_message() {
        let [signer, other] = [[1; 32], [2; 32]].map(IdentityKeyPair::from_seed);
        let signature = rustls::sign::Signer::sign(&signer, b"first").unwrap();
        let is_valid = |key: &IdentityKeyPair, message: &[u8]| {
            Ed25519.verify_signature(&key.get_public_key().0, message, &signature).is_ok()
        };
        assert!(is_valid(&signer, b"first"));
        assert!(!is_valid(&signer, b"second") && !is_valid(&other, b"first"));
    }
}
