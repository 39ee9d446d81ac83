//! Signatures by an X25519 key, in the format of XEd25519: an Ed25519 signature under the Edwards point
//! that has the key's Montgomery coordinate and a sign bit of 0.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use ceview_model::WireguardKey;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use ring::digest::{SHA512, digest};

use crate::PrivateKey;
use crate::noise::{HANDSHAKE_STACK_SIZE, run_and_erase_stack};

/// The point `R` and the scalar `s` of RFC 8032.
pub type Signature = [[u8; 32]; 2];

impl PrivateKey {
    /// Returns the signature of `message`, which depends on nothing else.
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        run_and_erase_stack::<HANDSHAKE_STACK_SIZE, _>(|| {
            let scalar = Scalar::from_bytes_mod_order(clamp_integer(*self.as_bytes()));
            let mut public_key = multiply_base_point(&scalar);
            // The negated scalar gives the point with the other sign.
            let sign_bit = public_key[31] >> 7;
            let scalar = scalar * (Scalar::ONE - Scalar::from(2 * sign_bit));
            public_key[31] &= 0x7f;

            let nonce_key = blake3::derive_key("ceview signature nonce 1", self.as_bytes());
            let nonce = hash_to_scalar(blake3::keyed_hash(&nonce_key, message).as_bytes());
            let point = multiply_base_point(&nonce);
            let hash = hash_to_scalar(&[&point, &public_key, message].concat());
            [point, (nonce + hash * scalar).to_bytes()]
        })
    }
}

/// Returns whether the owner of `key` has signed `message`.
pub fn verify_signature(key: WireguardKey, message: &[u8], signature: &Signature) -> bool {
    convert_to_edwards(key).is_some_and(|point| {
        UnparsedPublicKey::new(&ED25519, point).verify(message, signature.as_flattened()).is_ok()
    })
}

fn convert_to_edwards(key: WireguardKey) -> Option<[u8; 32]> {
    Some(MontgomeryPoint(key.0).to_edwards(0)?.compress().0)
}

fn multiply_base_point(scalar: &Scalar) -> [u8; 32] {
    EdwardsPoint::mul_base(scalar).compress().0
}

fn hash_to_scalar(input: &[u8]) -> Scalar {
    let hash = digest(&SHA512, input);
    Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().expect("SHA-512 has 64 bytes"))
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

    use super::*;

    fn create_key(index: u32) -> PrivateKey {
        PrivateKey::from_bytes(blake3::hash(&index.to_le_bytes()).into())
    }

    #[test]
    fn signature_is_valid_only_for_its_key_and_message() {
        let extreme_keys = [[0; 32], [0xff; 32]].map(PrivateKey::from_bytes);
        for key in (1..500).map(create_key).chain(extreme_keys) {
            let signature = key.sign_message(b"first");
            assert!(verify_signature(key.public_key(), b"first", &signature), "{key:?}");
            assert!(!verify_signature(key.public_key(), b"second", &signature), "{key:?}");
            assert!(!verify_signature(create_key(0).public_key(), b"first", &signature), "{key:?}");
        }
    }

    /// Two signatures with one nonce would reveal the key.
    #[test]
    fn nonce_depends_on_the_key_and_the_message() {
        let [point, _] = create_key(0).sign_message(b"first");
        assert_ne!(create_key(0).sign_message(b"second")[0], point);
        assert_ne!(create_key(1).sign_message(b"first")[0], point);
    }

    #[test]
    fn converted_key_equals_the_ed25519_key_of_the_same_scalar_without_its_sign() {
        for seed in (0..=u8::MAX).map(|byte| [byte; 32]) {
            let pair = Ed25519KeyPair::from_seed_unchecked(&seed).unwrap();
            let mut expected = pair.public_key().as_ref().to_vec();
            expected[31] &= 0x7f;
            let key =
                PrivateKey::from_bytes(digest(&SHA512, &seed).as_ref()[..32].try_into().unwrap());
            assert_eq!(
                convert_to_edwards(key.public_key()).unwrap()[..],
                expected,
                "seed={seed:?}"
            );
        }
    }

    #[test]
    fn key_that_is_no_point_verifies_nothing() {
        let mut minus_one = [0xff; 32];
        (minus_one[0], minus_one[31]) = (0xec, 0x7f);
        let signature = create_key(0).sign_message(b"first");
        assert_eq!(convert_to_edwards(WireguardKey(minus_one)), None);
        assert!(!verify_signature(WireguardKey(minus_one), b"first", &signature));
    }
}
