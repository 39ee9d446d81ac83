//! Signatures by an X25519 key, in the format of XEd25519: an Ed25519 signature under the Edwards point
//! that has the key's Montgomery coordinate and a sign bit of 0.
//!
//! The libraries perform every operation on points, but sign only with a key that they derive from a
//! seed. This module adds the modular arithmetic that converts a key and computes `s`.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use ceview_model::WireguardKey;
use ring::digest::{SHA512, digest};

use crate::PrivateKey;
use crate::noise::{HANDSHAKE_STACK_SIZE, run_and_erase_stack};

/// The point `R` and the scalar `s` of RFC 8032.
pub type Signature = [[u8; 32]; 2];

/// The high half comes first, so that tuples compare as the numbers do.
type Integer = (u128, u128);

const ZERO: Integer = (0, 0);
const ONE: Integer = (0, 1);
/// 2^255 - 19.
const FIELD_PRIME: Integer = (u128::MAX >> 1, u128::MAX - 18);
const GROUP_ORDER: Integer = (1 << 124, 0x14def9dea2f79cd65812631a5cf5d3ed);

impl PrivateKey {
    /// Returns the signature of `message`, which depends on nothing else.
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        run_and_erase_stack::<HANDSHAKE_STACK_SIZE, _>(|| {
            // The nonce and its point are the private scalar and the public key of an Ed25519 seed.
            let nonce_key = blake3::derive_key("ceview signature nonce 1", self.as_bytes());
            let seed = blake3::keyed_hash(&nonce_key, message);
            let pair = Ed25519KeyPair::from_seed_unchecked(seed.as_bytes());
            let pair = pair.expect("the seed has 32 bytes");
            let point: [u8; 32] =
                pair.public_key().as_ref().try_into().expect("a point has 32 bytes");
            let nonce = clamp_scalar(digest(&SHA512, seed.as_bytes()).as_ref());
            let nonce = multiply_modular(&nonce, ONE, GROUP_ORDER);

            let public_key = convert_to_edwards(self.public_key());
            let hash = digest(&SHA512, &[&point, &public_key, message].concat());
            let hash = multiply_modular(hash.as_ref(), ONE, GROUP_ORDER);
            let product = multiply_modular(&clamp_scalar(self.as_bytes()), hash, GROUP_ORDER);
            // The scalar of `public_key` is this key or its negation. Both results would reveal it.
            let signature = [point, encode_integer(add_modular(nonce, product, GROUP_ORDER))];
            match verify_signature(self.public_key(), message, &signature) {
                true => signature,
                false => [point, encode_integer(subtract_modular(nonce, product, GROUP_ORDER))],
            }
        })
    }
}

/// Returns whether the owner of `key` has signed `message`.
pub fn verify_signature(key: WireguardKey, message: &[u8], signature: &Signature) -> bool {
    let verifier = UnparsedPublicKey::new(&ED25519, convert_to_edwards(key));
    verifier.verify(message, signature.as_flattened()).is_ok()
}

/// Returns y = (u - 1) / (u + 1), from section 4.1 of RFC 7748.
fn convert_to_edwards(WireguardKey(mut bytes): WireguardKey) -> [u8; 32] {
    bytes[31] &= 0x7f;
    let u = multiply_modular(&bytes, ONE, FIELD_PRIME);
    let (dividend, divisor) =
        (subtract_modular(u, ONE, FIELD_PRIME), add_modular(u, ONE, FIELD_PRIME));
    encode_integer(divide_in_field(dividend, divisor))
}

/// Decodes the first 32 of `bytes` as X25519 and Ed25519 do.
fn clamp_scalar(bytes: &[u8]) -> [u8; 32] {
    let mut scalar: [u8; 32] = std::array::from_fn(|index| bytes[index]);
    (scalar[0], scalar[31]) = (scalar[0] & 0xf8, scalar[31] & 0x7f | 0x40);
    scalar
}

fn encode_integer((high, low): Integer) -> [u8; 32] {
    let halves = [low, high].map(u128::to_le_bytes);
    std::array::from_fn(|index| halves.as_flattened()[index])
}

fn add_wrapping(first: Integer, second: Integer) -> Integer {
    let (low, carry) = first.1.overflowing_add(second.1);
    (first.0.wrapping_add(second.0).wrapping_add(carry.into()), low)
}

/// Returns `value` if the lowest bit of `condition` is set, and otherwise 0, without a branch.
fn mask_integer(value: Integer, condition: u128) -> Integer {
    let mask = std::hint::black_box((condition & 1).wrapping_neg());
    (value.0 & mask, value.1 & mask)
}

/// The difference must be at least `-modulus` and below `modulus`, which must be below 2^255.
fn subtract_modular(first: Integer, second: Integer, modulus: Integer) -> Integer {
    let difference = add_wrapping(first, add_wrapping((!second.0, !second.1), ONE));
    add_wrapping(difference, mask_integer(modulus, difference.0 >> 127))
}

/// Both summands must be below `modulus`.
fn add_modular(first: Integer, second: Integer, modulus: Integer) -> Integer {
    subtract_modular(add_wrapping(first, second), modulus, modulus)
}

/// Multiplies the little-endian `bytes`, of any length, by `factor`, which must be below `modulus`.
#[inline(never)]
fn multiply_modular(bytes: &[u8], factor: Integer, modulus: Integer) -> Integer {
    (0..8 * bytes.len()).rev().fold(ZERO, |product, index| {
        let summand = mask_integer(factor, (bytes[index / 8] >> (index % 8)).into());
        add_modular(add_modular(product, product, modulus), summand, modulus)
    })
}

/// The binary extended Euclidean algorithm, whose time depends on `divisor`. A `divisor` of 0 gives 0.
fn divide_in_field(dividend: Integer, divisor: Integer) -> Integer {
    let halve_integer = |(high, low): Integer| (high >> 1, high << 127 | low >> 1);
    // In both pairs, the second value is the first one times the quotient.
    let (mut current, mut odd) = ((divisor, dividend), (FIELD_PRIME, ZERO));
    while current.0 != ZERO {
        if current.0.1 & 1 == 1 {
            if current.0 < odd.0 {
                (current, odd) = (odd, current);
            }
            current.0 = subtract_modular(current.0, odd.0, FIELD_PRIME);
            current.1 = subtract_modular(current.1, odd.1, FIELD_PRIME);
        }
        let even = add_wrapping(current.1, mask_integer(FIELD_PRIME, current.1.1));
        current = (halve_integer(current.0), halve_integer(even));
    }
    odd.1
}

#[cfg(test)]
mod tests {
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
            let key = PrivateKey::from_bytes(clamp_scalar(digest(&SHA512, &seed).as_ref()));
            assert_eq!(convert_to_edwards(key.public_key())[..], expected, "seed={seed:?}");
        }
    }

    #[test]
    fn conversion_ends_for_a_key_that_is_no_point() {
        let minus_one = encode_integer(subtract_modular(ZERO, ONE, FIELD_PRIME));
        assert_eq!(convert_to_edwards(WireguardKey(minus_one)), [0; 32]);
        assert_eq!(convert_to_edwards(WireguardKey(encode_integer(FIELD_PRIME))), minus_one);
    }
}
