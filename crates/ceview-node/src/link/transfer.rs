//! Joins the chunks of a large message, across connections.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::control::{Chunk, ChunkId, ControllerMessage, Hello};

use crate::ClientError;

#[derive(Default)]
pub struct Transfer {
    /// The chunks of the incomplete message on the current connection.
    received: Vec<Arc<Vec<u8>>>,
    received_byte_count: usize,
    /// The chunks of earlier connections, which the last `Hello` listed.
    held: BTreeMap<ChunkId, Arc<Vec<u8>>>,
}

impl Transfer {
    /// Starts a connection, and returns the chunks that the controller need not send again.
    pub fn restart(&mut self) -> Vec<ChunkId> {
        let Self { received, held, .. } = std::mem::take(self);
        let received =
            received.into_iter().map(|content| (ChunkId::from_content(&content), content));
        for (id, content) in received.chain(held) {
            if self.held.len() < Hello::MAX_HELD_CHUNK_COUNT {
                self.held.insert(id, content);
            }
        }
        self.held.keys().copied().collect()
    }

    /// Only the first view on a connection refers to held chunks.
    pub fn discard_held_chunks(&mut self) {
        self.held.clear();
    }

    /// Returns the message that `chunk` completes, if it `is_last`.
    pub fn add_chunk(
        &mut self,
        chunk: Chunk,
        is_last: bool,
    ) -> Result<Option<ControllerMessage>, ClientError> {
        let content = match chunk {
            Chunk::Content(content) => content,
            Chunk::Held(id) => self.held.get(&id).ok_or(ClientError::InvalidChunks)?.clone(),
        };
        self.received_byte_count += content.len();
        if content.is_empty() || self.received_byte_count > ControllerMessage::MAX_BYTES {
            return Err(ClientError::InvalidChunks);
        }
        self.received.push(content);
        if !is_last {
            return Ok(None);
        }
        let mut bytes = Vec::with_capacity(self.received_byte_count);
        std::mem::take(self).received.into_iter().for_each(|content| bytes.extend(&*content));
        Chunk::ENCODING.decode(&bytes).map(Some).map_err(|_| ClientError::InvalidChunks)
    }
}
