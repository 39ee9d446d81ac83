//! Lets other threads decrypt the datagrams of one node.
//!
//! Only the arithmetic leaves the data plane. The session, the replay window and the filter judge
//! each datagram when its batch comes back, under the view of that time (R4).

use std::net::SocketAddr;
use std::ops::Range;

use ceview_wireguard::{Message, SessionIndex, TransportHeader, TransportKeys};

use super::{Context, DataPlane};
use crate::DropReason;
use crate::path::Path;
use crate::tunnel::TransportPayload;

/// Received datagrams, which [`DataPlane::attach_keys`] prepares for decryption.
pub struct DatagramBatch {
    /// The payloads of the `Content::Transport` entries.
    bytes: Vec<u8>,
    entries: Vec<(SocketAddr, Content)>,
    /// One for each run of datagrams on the same session.
    keys: Vec<(SessionIndex, Option<TransportKeys>)>,
}

pub struct DecryptedBatch(DatagramBatch);

impl DecryptedBatch {
    pub fn count_datagrams(&self) -> usize {
        self.0.entries.len()
    }

    /// Iterates over the datagrams that are not direct transport messages.
    pub fn iter_other_datagrams(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.0.entries.iter().filter_map(|(source, content)| match content {
            Content::Other(datagram) => Some((*source, &**datagram)),
            _ => None,
        })
    }
}

enum Content {
    /// A direct transport message. `key_index` is an index into `DatagramBatch::keys`.
    Transport {
        header: TransportHeader,
        range: Range<usize>,
        key_index: usize,
    },
    /// The payload of one whose session had no keys. It can have them when the batch returns.
    Undecrypted(TransportHeader, Box<[u8]>),
    Forged,
    Other(Box<[u8]>),
}

impl DatagramBatch {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), entries: Vec::new(), keys: Vec::new() }
    }

    pub fn push_datagram(&mut self, source: SocketAddr, bytes: &[u8]) {
        let Some(Message::Transport(header)) = Message::parse(bytes) else {
            return self.entries.push((source, Content::Other(bytes.into())));
        };
        if self.keys.last().is_none_or(|&(index, _)| index != header.receiver_index) {
            self.keys.push((header.receiver_index, None));
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&bytes[TransportHeader::SIZE..]);
        let (range, key_index) = (start..self.bytes.len(), self.keys.len() - 1);
        self.entries.push((source, Content::Transport { header, range, key_index }));
    }

    /// Returns the number of bytes to decrypt.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn decrypt_datagrams(mut self) -> DecryptedBatch {
        for (_, content) in &mut self.entries {
            let Content::Transport { header, range, key_index } = content else { continue };
            let (payload, (_, keys)) = (&mut self.bytes[range.clone()], &self.keys[*key_index]);
            match keys.as_ref().map(|keys| keys.decrypt_payload(*header, payload)) {
                Some(Some(plaintext)) => range.end = range.start + plaintext.len(),
                Some(None) => *content = Content::Forged,
                None => *content = Content::Undecrypted(*header, (*payload).into()),
            }
        }
        DecryptedBatch(self)
    }
}

impl DataPlane {
    pub fn attach_keys(&self, batch: &mut DatagramBatch) {
        for (index, keys) in &mut batch.keys {
            let state = self.find_session_peer(*index).ok().and_then(|id| self.peers.get(&id));
            *keys = state.and_then(|state| state.tunnel.find_transport_keys(*index)).cloned();
        }
    }

    /// Packets keep their order if the batches come back in theirs.
    pub fn handle_batch(&mut self, context: &mut Context<'_>, batch: DecryptedBatch) {
        self.shared.relays.last_datagram_at = Some(context.now);
        let DatagramBatch { bytes, entries, keys } = batch.0;
        let offset = context.output.adopt_bytes(bytes);
        for (source, content) in entries {
            let path = Path::Direct(source);
            let result = match content {
                Content::Transport { header, range, key_index } => {
                    let keys = keys[key_index].1.as_ref().expect("these keys decrypted the entry");
                    let range = offset + range.start..offset + range.end;
                    self.handle_transport(
                        context,
                        path,
                        header,
                        TransportPayload::Decrypted(keys, range),
                    )
                }
                Content::Undecrypted(header, payload) => self.handle_transport(
                    context,
                    path,
                    header,
                    TransportPayload::Encrypted(&payload),
                ),
                Content::Forged => Err(DropReason::InvalidDatagram),
                Content::Other(datagram) => {
                    self.handle_datagram(context, source, &datagram);
                    continue;
                }
            };
            if let Err(reason) = result {
                self.shared.counters.count_drop(reason);
            }
        }
        self.poll_relays(context);
    }
}
