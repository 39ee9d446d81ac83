//! Seals control messages into a datagram, with a key of their TLS connection.

use ceview_model::control::ControllerMessage;
use ceview_model::encoding::Encoding;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::ChannelBinding;

const TYPE: [u8; 4] = 0x91u32.to_le_bytes();

impl ChannelBinding {
    pub fn is_push(datagram: &[u8]) -> bool {
        datagram.starts_with(&TYPE)
    }

    /// `counter` must not repeat on one connection.
    pub fn seal_push(&self, messages: &Vec<ControllerMessage>, counter: u64) -> Option<Vec<u8>> {
        let (header, mut body) =
            ([&TYPE[..], &counter.to_le_bytes()].concat(), Encoding::V2.encode(messages));
        let nonce = Nonce::try_assume_unique_for_key(&header).ok()?;
        self.derive_push_key()?.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).ok()?;
        Some([header, body].concat())
    }

    pub fn open_push(&self, datagram: &[u8]) -> Option<Vec<ControllerMessage>> {
        let (header, body) = datagram.split_first_chunk()?;
        let (nonce, mut body) = (Nonce::assume_unique_for_key(*header), body.to_vec());
        Encoding::V2
            .decode(self.derive_push_key()?.open_in_place(nonce, Aad::empty(), &mut body).ok()?)
            .ok()
    }

    fn derive_push_key(&self) -> Option<LessSafeKey> {
        let key = blake3::derive_key("ceview push key v1", &self.0);
        UnboundKey::new(&CHACHA20_POLY1305, &key).ok().map(LessSafeKey::new)
    }
}
