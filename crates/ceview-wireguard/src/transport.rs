//! Encrypts and decrypts transport messages.
//!
//! [`Cipher`] holds the state that has to change in order. [`TransportKeys`] does the arithmetic,
//! on any thread.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zerocopy::{FromBytes, IntoBytes};

use crate::agreement::Secret;
use crate::message::{SessionIndex, TRANSPORT_TYPE, TransportHeader};
use crate::noise::{TRANSPORT_STACK_SIZE, open_in_place, run_and_erase_stack, seal_in_place};
use crate::replay::ReplayWindow;

/// From the specification. A session that ends after 180 s cannot send that many.
const REJECT_AFTER_MESSAGES: u64 = u64::MAX - (1 << 13);

/// The two keys of a session. Dropping the last clone erases them. Only clones are equal.
#[derive(Clone)]
pub struct TransportKeys(Arc<DirectionalKeys>);

struct DirectionalKeys {
    sending: Secret,
    receiving: Secret,
}

impl PartialEq for TransportKeys {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl TransportKeys {
    pub(crate) fn new(sending: &[u8; 32], receiving: &[u8; 32]) -> Self {
        let (sending, receiving) = (Secret::new(*sending), Secret::new(*receiving));
        Self(Arc::new(DirectionalKeys { sending, receiving }))
    }

    /// Encrypts a `datagram` from [`Cipher::write_unencrypted`] in place.
    pub fn encrypt_datagram(&self, datagram: &mut [u8]) {
        let (header, payload) =
            TransportHeader::mut_from_prefix(datagram).expect("the datagram has a header");
        run_and_erase_stack::<TRANSPORT_STACK_SIZE, _>(|| {
            seal_in_place(&self.0.sending, header.counter.get(), &[], payload)
        });
    }

    /// Decrypts the `payload` that follows `header` in place. Returns the padded plaintext, or
    /// `None` for a forgery. The message may be a replay until [`Cipher::accept_counter`].
    pub fn decrypt_payload<'a>(
        &self,
        header: TransportHeader,
        payload: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        run_and_erase_stack::<TRANSPORT_STACK_SIZE, _>(|| {
            open_in_place(&self.0.receiving, header.counter.get(), &[], payload)
        })
    }
}

/// The keys and counters of a session.
pub struct Cipher {
    keys: TransportKeys,
    remote_index: SessionIndex,
    next_counter: u64,
    replay_window: ReplayWindow,
}

impl Cipher {
    pub(crate) fn new(keys: TransportKeys, remote_index: SessionIndex) -> Self {
        Self { keys, remote_index, next_counter: 0, replay_window: ReplayWindow::default() }
    }

    pub fn export(&self) -> CipherSnapshot {
        CipherSnapshot {
            keys: self.keys.clone(),
            remote_index: self.remote_index,
            next_counter: self.next_counter,
            replay_window: self.replay_window.export(),
        }
    }

    pub fn get_keys(&self) -> &TransportKeys {
        &self.keys
    }

    pub fn get_remote_index(&self) -> SessionIndex {
        self.remote_index
    }

    /// Writes the next transport message. `datagram` has `get_datagram_size(plaintext.len())` bytes.
    pub fn write_encrypted(&mut self, plaintext: &[u8], datagram: &mut [u8]) {
        self.write_unencrypted(plaintext, datagram);
        self.keys.encrypt_datagram(datagram);
    }

    /// Like [`Self::write_encrypted`], but leaves [`TransportKeys::encrypt_datagram`] to the caller.
    pub fn write_unencrypted(&mut self, plaintext: &[u8], datagram: &mut [u8]) {
        assert!(self.next_counter < REJECT_AFTER_MESSAGES, "the session has used every counter");
        let header = TransportHeader {
            message_type: TRANSPORT_TYPE.into(),
            receiver_index: self.remote_index,
            counter: self.next_counter.into(),
        };
        self.next_counter += 1;
        let (header_bytes, payload) = datagram.split_at_mut(TransportHeader::SIZE);
        header_bytes.copy_from_slice(header.as_bytes());
        payload[..plaintext.len()].copy_from_slice(plaintext);
        payload[plaintext.len()..].fill(0);
    }

    /// Returns whether the counter in `header` is above all that were accepted.
    pub fn is_newest(&self, header: TransportHeader) -> bool {
        self.replay_window.is_newest(header.counter.get())
    }

    /// Records the counter of an authentic message. Returns false if it is a replay or too old.
    #[must_use]
    pub fn accept_counter(&mut self, header: TransportHeader) -> bool {
        let counter = header.counter.get();
        counter < REJECT_AFTER_MESSAGES && self.replay_window.accept_counter(counter)
    }
}

/// A copy of a [`Cipher`] for another process.
///
/// The original and the copy would encrypt with the same nonces. So either the copy is never used, or
/// the original sends nothing after [`Cipher::export`].
#[derive(Serialize, Deserialize)]
pub struct CipherSnapshot {
    #[serde(serialize_with = "serialize_keys", deserialize_with = "deserialize_keys")]
    keys: TransportKeys,
    remote_index: SessionIndex,
    next_counter: u64,
    replay_window: (u64, Vec<u64>),
}

fn serialize_keys<S: Serializer>(keys: &TransportKeys, serializer: S) -> Result<S::Ok, S::Error> {
    [&*keys.0.sending, &*keys.0.receiving].serialize(serializer)
}

fn deserialize_keys<'de, D: Deserializer<'de>>(deserializer: D) -> Result<TransportKeys, D::Error> {
    let keys = zeroize::Zeroizing::new(<[[u8; 32]; 2]>::deserialize(deserializer)?);
    Ok(TransportKeys::new(&keys[0], &keys[1]))
}

impl From<CipherSnapshot> for Cipher {
    fn from(snapshot: CipherSnapshot) -> Self {
        let CipherSnapshot { keys, remote_index, next_counter, replay_window } = snapshot;
        Self {
            keys,
            remote_index,
            next_counter,
            replay_window: ReplayWindow::import(replay_window),
        }
    }
}
