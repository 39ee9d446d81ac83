//! Encrypts what many nodes get alike, once (`journal/shared-frames.md`).
//!
//! A [`Payload`] is encrypted under a key of its own. The BLAKE3 output stream of that key gives a
//! commitment to it, and then the key stream. Each recipient gets the key as its [`Tag`], masked with
//! a function of its session key, its position in the session and the whole ciphertext. The tag thus
//! also authenticates: with any other input, the node unmasks a key that fails the commitment.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::encoding::Encoding;
use ceview_model::{Delta, Generation, Head};
use serde::{Deserialize, Serialize};

pub const TAG_BYTES: usize = 16;
/// The limit on a [`SealedPayload`], which is the size from which messages are sent in chunks.
pub const MAX_SEALED_BYTES: usize = 24 << 10;
/// Exceeds the classes of nodes behind one proxy that a rule change commonly affects.
const MAX_CACHED_COUNT: usize = 16;

pub type Tag = [u8; TAG_BYTES];

/// An `Update` from the end of the session's previous one, and then a `Current`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Payload {
    pub to: Option<Head>,
    pub deltas: Vec<(Generation, Delta)>,
    pub heartbeat_delay: Option<Duration>,
}

/// A [`Payload`] that borrows its deltas.
#[derive(Clone, Copy)]
pub(crate) struct PayloadRef<'a> {
    pub to: Option<Head>,
    pub deltas: &'a [(Generation, Delta)],
    pub heartbeat_delay: Option<Duration>,
}

impl PayloadRef<'_> {
    fn is_equal_to(self, other: &Payload) -> bool {
        let is_equal = |(left, right): (&(Generation, Delta), &(Generation, Delta))| {
            left.0 == right.0 && (Arc::ptr_eq(&left.1, &right.1) || left.1 == right.1)
        };
        (self.to, self.heartbeat_delay, self.deltas.len())
            == (other.to, other.heartbeat_delay, other.deltas.len())
            && self.deltas.iter().zip(&other.deltas).all(is_equal)
    }
}

/// The commitment and the ciphertext. Recipients of the same payload share the allocation.
pub type SealedPayload = Arc<[u8]>;

pub(crate) struct SealedEntry {
    payload: Payload,
    pub key: Tag,
    pub sealed: SealedPayload,
    pub digest: blake3::Hash,
}

/// Seals the payloads of one uplink, and keeps the latest for their further recipients.
pub struct Sealer {
    seed: [u8; 32],
    sealed_count: u64,
    /// The newest first.
    cache: VecDeque<SealedEntry>,
}

impl Sealer {
    /// `seed` is random, and known to nobody else.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, sealed_count: 0, cache: VecDeque::new() }
    }

    pub(crate) fn seal_payload(&mut self, payload: PayloadRef<'_>) -> &SealedEntry {
        if let Some(index) = self.cache.iter().position(|it| payload.is_equal_to(&it.payload)) {
            return &self.cache[index];
        }
        let PayloadRef { to, deltas, heartbeat_delay } = payload;
        let payload = Payload { to, deltas: deltas.to_vec(), heartbeat_delay };
        self.sealed_count += 1;
        let key = truncate_hash(blake3::keyed_hash(&self.seed, &self.sealed_count.to_le_bytes()));
        let mut bytes = vec![0; TAG_BYTES];
        Encoding::V2.encode_into(&payload, &mut bytes);
        apply_key_stream(&key, &mut bytes);
        let digest = blake3::hash(&bytes);
        self.cache.truncate(MAX_CACHED_COUNT - 1);
        self.cache.push_front(SealedEntry { payload, key, sealed: bytes.into(), digest });
        &self.cache[0]
    }
}

/// Returns `None` unless `sealed` commits to `key`, and holds a payload.
pub(crate) fn open_payload(key: &Tag, sealed: &[u8]) -> Option<Payload> {
    let mut bytes = sealed.to_vec();
    apply_key_stream(key, &mut bytes);
    let (commitment, plaintext) = bytes.split_first_chunk::<TAG_BYTES>()?;
    Encoding::V2.decode(Some(plaintext).filter(|_| u128::from_ne_bytes(*commitment) == 0)?).ok()
}

fn apply_key_stream(key: &Tag, bytes: &mut [u8]) {
    let mut hasher = blake3::Hasher::new_derive_key("ceview shared frame payload 1");
    let mut key_stream = hasher.update(key).finalize_xof();
    let mut block = [0; 256];
    for chunk in bytes.chunks_mut(block.len()) {
        key_stream.fill(&mut block[..chunk.len()]);
        xor_bytes(chunk, &block);
    }
}

pub(crate) fn xor_bytes(target: &mut [u8], mask: &[u8]) {
    target.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

pub(crate) fn truncate_hash(hash: blake3::Hash) -> Tag {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
