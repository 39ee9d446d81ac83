//! Lets other threads decrypt the datagrams of one node.
//!
//! Only the arithmetic leaves the data plane. The session, the replay window and the filter judge
//! each datagram when its batch comes back, under the view of that time (R4).

use std::net::SocketAddr;
use std::ops::Range;

use ceview_wireguard::{Message, SessionIndex, TransportHeader, TransportKeys};

use super::{Context, DataPlane};
use crate::DropReason;
use crate::transport::Path;
use crate::tunnel::TransportPayload;

/// Received datagrams, each with the keys of its session if it has one.
pub struct DatagramBatch {
    /// The payloads of the `Content::Transport` entries.
    bytes: Vec<u8>,
    entries: Vec<(SocketAddr, Content)>,
    /// One for each run of datagrams on the same session.
    keys: Vec<(SessionIndex, TransportKeys)>,
}

pub struct DecryptedBatch(DatagramBatch);

enum Content {
    /// A direct transport message. `key_index` is an index into `DatagramBatch::keys`.
    Transport {
        header: TransportHeader,
        range: Range<usize>,
        key_index: usize,
    },
    Forged,
    Other(Box<[u8]>),
}

impl DatagramBatch {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), entries: Vec::new(), keys: Vec::new() }
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn decrypt_datagrams(mut self) -> DecryptedBatch {
        for (_, content) in &mut self.entries {
            let Content::Transport { header, range, key_index } = content else { continue };
            match self.keys[*key_index].1.decrypt_payload(*header, &mut self.bytes[range.clone()]) {
                Some(plaintext) => range.end = range.start + plaintext.len(),
                None => *content = Content::Forged,
            }
        }
        DecryptedBatch(self)
    }
}

impl DataPlane {
    /// Appends a datagram to `batch`, in place of [`Self::handle_datagram`].
    pub fn add_to_batch(&self, batch: &mut DatagramBatch, source: SocketAddr, bytes: &[u8]) {
        let content = if let Some(Message::Transport(header)) = Message::parse(bytes)
            && let Some(key_index) = self.add_keys_to_batch(batch, header.receiver_index)
        {
            let start = batch.bytes.len();
            batch.bytes.extend_from_slice(&bytes[TransportHeader::SIZE..]);
            Content::Transport { header, range: start..batch.bytes.len(), key_index }
        } else {
            Content::Other(bytes.into())
        };
        batch.entries.push((source, content));
    }

    /// Packets keep their order if the batches come back in theirs.
    pub fn handle_batch(&mut self, context: &mut Context<'_>, batch: DecryptedBatch) {
        let DatagramBatch { bytes, entries, keys } = batch.0;
        let offset = context.output.adopt_bytes(bytes);
        for (source, content) in entries {
            match content {
                Content::Transport { header, range, key_index } => {
                    let range = offset + range.start..offset + range.end;
                    let payload = TransportPayload::Decrypted(&keys[key_index].1, range);
                    if let Err(reason) =
                        self.handle_transport(context, Path::Direct(source), header, payload)
                    {
                        self.transport.counters.count_drop(reason);
                    }
                }
                Content::Forged => self.transport.counters.count_drop(DropReason::InvalidDatagram),
                Content::Other(datagram) => self.handle_datagram(context, source, &datagram),
            }
        }
        self.poll_relays(context);
    }

    /// Returns the index in `batch.keys` of the keys of the session `index`, if it has any.
    fn add_keys_to_batch(&self, batch: &mut DatagramBatch, index: SessionIndex) -> Option<usize> {
        if batch.keys.last().is_none_or(|&(last_index, _)| last_index != index) {
            let state = self.peers.get(&self.find_session_peer(index).ok()?)?;
            batch.keys.push((index, state.tunnel.find_transport_keys(index)?.clone()));
        }
        Some(batch.keys.len() - 1)
    }
}
