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
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    /// One for each run of datagrams on the same session.
    keys: Vec<(SessionIndex, TransportKeys)>,
}

pub struct DecryptedBatch(DatagramBatch);

struct Entry {
    source: SocketAddr,
    range: Range<usize>,
    content: Content,
}

#[derive(Clone, Copy)]
enum Content {
    /// A direct transport message, with an index into `DatagramBatch::keys`.
    Transport(TransportHeader, usize),
    Forged,
    /// Left as it arrived.
    Other,
}

impl DatagramBatch {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), entries: Vec::new(), keys: Vec::new() }
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn decrypt_datagrams(mut self) -> DecryptedBatch {
        for entry in &mut self.entries {
            if let Content::Transport(header, key_index) = entry.content
                && let payload = &mut self.bytes[entry.range.clone()][TransportHeader::SIZE..]
                && self.keys[key_index].1.decrypt_payload(header, payload).is_none()
            {
                entry.content = Content::Forged;
            }
        }
        DecryptedBatch(self)
    }
}

impl DataPlane {
    /// Appends a datagram to `batch`, in place of [`Self::handle_datagram`].
    pub fn add_to_batch(&self, batch: &mut DatagramBatch, source: SocketAddr, bytes: &[u8]) {
        let mut content = Content::Other;
        if let Some(Message::Transport(header)) = Message::parse(bytes) {
            let (index, keys) = (header.receiver_index, &mut batch.keys);
            let has_keys = |keys: &[(SessionIndex, _)]| keys.last().is_some_and(|it| it.0 == index);
            if !has_keys(keys) {
                keys.extend(self.find_transport_keys(index).map(|found| (index, found.clone())));
            }
            if has_keys(keys) {
                content = Content::Transport(header, keys.len() - 1);
            }
        }
        let start = batch.bytes.len();
        batch.bytes.extend_from_slice(bytes);
        batch.entries.push(Entry { source, range: start..batch.bytes.len(), content });
    }

    /// Packets keep their order if the batches come back in theirs.
    pub fn handle_batch(&mut self, context: &mut Context<'_>, batch: &DecryptedBatch) {
        let DatagramBatch { bytes, entries, keys } = &batch.0;
        for Entry { source, range, content } in entries {
            let datagram = &bytes[range.clone()];
            match *content {
                Content::Transport(header, key_index) => {
                    let payload = TransportPayload::Decrypted(&keys[key_index].1, datagram);
                    if let Err(reason) =
                        self.handle_transport(context, Path::Direct(*source), header, payload)
                    {
                        self.transport.counters.count_drop(reason);
                    }
                }
                Content::Forged => self.transport.counters.count_drop(DropReason::InvalidDatagram),
                Content::Other => self.handle_datagram(context, *source, datagram),
            }
        }
        self.poll_relays(context);
    }

    fn find_transport_keys(&self, index: SessionIndex) -> Option<&TransportKeys> {
        self.peers.get(&self.find_session_peer(index).ok()?)?.tunnel.find_transport_keys(index)
    }
}
