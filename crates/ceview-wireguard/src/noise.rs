//! The symmetric state of `Noise_IKpsk2_25519_ChaChaPoly_BLAKE2s`.

#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use blake2::{Blake2s256, Digest};
use hkdf::SimpleHkdf;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use zeroize::Zeroizing;

use crate::agreement::{AgreementKey, Secret};

const CONSTRUCTION: &[u8] = b"Noise_IKpsk2_25519_ChaChaPoly_BLAKE2s";
const IDENTIFIER: &[u8] = b"WireGuard v1 zx2c4 Jason@zx2c4.com";

/// WireGuard's value when none is configured.
pub(crate) const PRESHARED_KEY: [u8; 32] = [0; 32];

pub(crate) const TAG_SIZE: usize = 16;

/// More than a handshake step and a transport message use, which `tests/erasure.rs` checks.
pub(crate) const HANDSHAKE_STACK_SIZE: usize = 16 << 10;
pub(crate) const TRANSPORT_STACK_SIZE: usize = 4 << 10;

/// Runs `compute`, and overwrites the copies of secrets that it left in `SIZE` bytes of the stack.
pub(crate) fn run_and_erase_stack<const SIZE: usize, T>(compute: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn run_in_own_frame<T>(compute: impl FnOnce() -> T) -> T {
        compute()
    }
    let result = run_in_own_frame(compute);
    zeroize::zeroize_stack::<SIZE>();
    result
}

pub(crate) fn compute_hash(prefix: &[u8], suffix: &[u8]) -> [u8; 32] {
    Blake2s256::new_with_prefix(prefix).chain_update(suffix).finalize().into()
}

fn prepare_aead(key: &[u8; 32], counter: u64) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("a ChaCha20 key has 32 bytes");
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_le_bytes());
    (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
}

/// Encrypts `buffer` in place, except for its last `TAG_SIZE` bytes, which receive the tag.
pub(crate) fn seal_in_place(key: &[u8; 32], counter: u64, associated: &[u8], buffer: &mut [u8]) {
    let (key, nonce) = prepare_aead(key, counter);
    let (plaintext, tag) = buffer.split_at_mut(buffer.len() - TAG_SIZE);
    let result = key.seal_in_place_separate_tag(nonce, Aad::from(associated), plaintext);
    tag.copy_from_slice(result.expect("a datagram is below ChaCha20's size limit").as_ref());
}

/// Reverses [`seal_in_place`], and returns the plaintext if `buffer` is authentic.
pub(crate) fn open_in_place<'a>(
    key: &[u8; 32],
    counter: u64,
    associated: &[u8],
    buffer: &'a mut [u8],
) -> Option<&'a mut [u8]> {
    let (key, nonce) = prepare_aead(key, counter);
    key.open_in_place(nonce, Aad::from(associated), buffer).ok()
}

#[derive(Clone)]
pub(crate) struct SymmetricState {
    chaining_key: Secret,
    hash: [u8; 32],
}

impl SymmetricState {
    pub fn new(responder_key: &[u8; 32]) -> Self {
        static INITIAL: LazyLock<SymmetricState> =
            LazyLock::new(|| SymmetricState::from_prologue(IDENTIFIER));
        let mut state = INITIAL.clone();
        state.mix_hash(responder_key);
        state
    }

    fn from_prologue(prologue: &[u8]) -> Self {
        let chaining_key = compute_hash(CONSTRUCTION, &[]);
        Self { chaining_key: chaining_key.into(), hash: compute_hash(&chaining_key, prologue) }
    }

    /// Processes the token `e`.
    pub fn mix_ephemeral(&mut self, public_key: &[u8; 32]) {
        self.mix_key::<1>(public_key);
        self.mix_hash(public_key);
    }

    /// Processes `ee` or `se`. Returns `None` if `remote` is a low-order point.
    #[must_use]
    pub fn mix_agreement(&mut self, local: &AgreementKey, remote: &[u8; 32]) -> Option<()> {
        self.mix_key::<1>(&*local.compute_shared_secret(remote)?);
        Some(())
    }

    /// Processes `es` or `ss`, and returns the key for the next field of the message.
    pub fn derive_field_key(&mut self, local: &AgreementKey, remote: &[u8; 32]) -> Option<Secret> {
        Some(self.mix_key::<2>(&*local.compute_shared_secret(remote)?)[1].into())
    }

    /// Processes `psk`, and returns the key for the next field of the message.
    pub fn mix_preshared_key(&mut self, key: &[u8; 32]) -> Secret {
        let [_, hash_input, field_key] = *self.mix_key::<3>(key);
        self.mix_hash(&hash_input);
        field_key.into()
    }

    /// `SIZE` is the length of `plaintext` plus `TAG_SIZE`.
    pub fn encrypt_field<const SIZE: usize>(
        &mut self,
        key: Secret,
        plaintext: &[u8],
    ) -> [u8; SIZE] {
        let mut field = [0; SIZE];
        field[..SIZE - TAG_SIZE].copy_from_slice(plaintext);
        seal_in_place(&key, 0, &self.hash, &mut field);
        self.mix_hash(&field);
        field
    }

    /// Returns `None` unless `field` is authentic.
    #[must_use]
    pub fn decrypt_field<const SIZE: usize, const PLAINTEXT_SIZE: usize>(
        &mut self,
        key: Secret,
        field: &[u8; SIZE],
    ) -> Option<[u8; PLAINTEXT_SIZE]> {
        const { assert!(SIZE == PLAINTEXT_SIZE + TAG_SIZE) };
        let mut buffer = *field;
        let plaintext = open_in_place(&key, 0, &self.hash, &mut buffer)?;
        self.mix_hash(field);
        plaintext.first_chunk().copied()
    }

    /// Returns the keys with which the initiator and the responder send.
    pub fn derive_transport_keys(mut self) -> Zeroizing<[[u8; 32]; 2]> {
        self.mix_key(&[])
    }

    fn mix_hash(&mut self, input: &[u8]) {
        self.hash = compute_hash(&self.hash, input);
    }

    /// Returns `COUNT` outputs of HKDF. The first becomes the chaining key.
    fn mix_key<const COUNT: usize>(&mut self, input: &[u8]) -> Zeroizing<[[u8; 32]; COUNT]> {
        let mut outputs = Zeroizing::new([[0; 32]; COUNT]);
        SimpleHkdf::<Blake2s256>::new(Some(&*self.chaining_key), input)
            .expand(&[], outputs.as_flattened_mut())
            .expect("HKDF has up to 255 outputs");
        *self.chaining_key = outputs[0];
        outputs
    }
}
