//! Splits large messages into chunks, so that a transfer resumes on the next connection (R29).
//!
//! The boundaries depend on the content. Another controller, or a later head, therefore yields the
//! same chunks except around the bytes that differ.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use ceview_model::control::{Chunk, ChunkId, ControllerMessage, Hello};
use fastcdc::v2020::FastCDC;
use parking_lot::Mutex;

use crate::mailbox::estimate_delta_bytes;

/// A smaller message is sent whole. A link of 16 kbit/s needs 12 s for this.
const MIN_MESSAGE_BYTES: usize = 24 << 10;
const MIN_AVERAGE_CHUNK_BYTES: usize = 8 << 10;
const MAX_AVERAGE_CHUNK_BYTES: usize = 1 << 20;

/// The chunks that connections have yet to send. Equal chunks are stored once, so a large delta
/// takes no more memory for a thousand slow nodes than for one.
#[derive(Default)]
pub struct ChunkStore(Mutex<HashMap<ChunkId, Weak<Vec<u8>>>>);

impl ChunkStore {
    /// Returns the chunks of `message`, or `None` if it is small. The node has those in `held`.
    pub(crate) fn split_message(
        &self,
        message: &ControllerMessage,
        held: &[ChunkId],
    ) -> Option<Vec<ControllerMessage>> {
        if is_short(message) {
            return None;
        }
        let bytes = Chunk::ENCODING.encode(message);
        if bytes.len() < MIN_MESSAGE_BYTES {
            return None;
        }
        let average = (2 * bytes.len() / Hello::MAX_HELD_CHUNK_COUNT).next_power_of_two();
        let average = average.clamp(MIN_AVERAGE_CHUNK_BYTES, MAX_AVERAGE_CHUNK_BYTES);
        let messages = FastCDC::new(&bytes, average / 4, average, average * 4).map(|range| {
            let end = range.offset + range.length;
            let content = &bytes[range.offset..end];
            let id = ChunkId::from_content(content);
            let chunk = if held.contains(&id) {
                Chunk::Held(id)
            } else {
                Chunk::Content(self.intern_content(id, content))
            };
            ControllerMessage::Chunk { chunk, is_last: end == bytes.len() }
        });
        Some(messages.collect())
    }

    fn intern_content(&self, id: ChunkId, content: &[u8]) -> Arc<Vec<u8>> {
        let mut chunks = self.0.lock();
        if chunks.len() == chunks.capacity() {
            chunks.retain(|_, chunk| chunk.strong_count() > 0);
            let live_count = chunks.len();
            chunks.reserve(live_count);
        }
        chunks.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let content = Arc::new(content.to_vec());
            chunks.insert(id, Arc::downgrade(&content));
            content
        })
    }
}

/// Recognizes the frequent messages without encoding them, which the stream does anyway.
fn is_short(message: &ControllerMessage) -> bool {
    match message {
        ControllerMessage::Update(update) => {
            let byte_counts =
                update.deltas.iter().map(|(_, delta)| estimate_delta_bytes(delta, false));
            byte_counts.sum::<usize>() < MIN_MESSAGE_BYTES / 8
        }
        ControllerMessage::Heartbeat | ControllerMessage::Current { .. } => true,
        _ => false,
    }
}
