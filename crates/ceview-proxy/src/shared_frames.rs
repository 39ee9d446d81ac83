//! The short records that wait to leave a controller, as one frame for each payload.

use std::sync::Arc;

use ceview_model::encoding::Encoding;

use crate::frame::{Frame, ProtocolError, StreamId};
use crate::{MAX_SEALED_BYTES, SealedPayload, TAG_BYTES, Tag};

/// Keeps a frame within its 16-bit length.
const MAX_RECIPIENT_COUNT: usize = 1536;
/// Shared frames precede all streams' data, so further messages go there instead.
const MAX_QUEUED_BYTES: usize = 256 << 10;
/// A tag, and the distance from the previous stream ID.
pub const RECIPIENT_BYTES: usize = TAG_BYTES + 1;
/// A recipient joins one of this many latest frames, or starts another.
const MAX_OPEN_COUNT: usize = 32;

/// A sealed payload, and the tag of each of its recipients in ascending order.
type Body = (Vec<u8>, Vec<(StreamId, Tag)>);

#[derive(Default)]
pub(crate) struct SharedFrames {
    frames: Vec<(SealedPayload, Vec<(StreamId, Tag)>)>,
    /// How many frames have left.
    sent_count: u64,
    byte_count: usize,
}

impl SharedFrames {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_QUEUED_BYTES
    }

    /// `min_number` is the stream's result of the previous call, which keeps its records in order.
    pub fn add_recipient(
        &mut self,
        sealed: &SealedPayload,
        recipient: (StreamId, Tag),
        min_number: u64,
    ) -> u64 {
        let start = min_number.saturating_sub(self.sent_count) as usize;
        let mut indexes = (start..self.frames.len()).rev().take(MAX_OPEN_COUNT);
        let index = indexes.find(|&index| {
            let (other, recipients) = &self.frames[index];
            Arc::ptr_eq(other, sealed) && recipients.len() < MAX_RECIPIENT_COUNT
        });
        let index = index.unwrap_or_else(|| {
            self.byte_count += sealed.len();
            self.frames.push((sealed.clone(), Vec::new()));
            self.frames.len() - 1
        });
        self.frames[index].1.push(recipient);
        self.byte_count += RECIPIENT_BYTES;
        self.sent_count + index as u64 + 1
    }

    pub fn take_output(&mut self, output: &mut Vec<u8>) {
        self.sent_count += self.frames.len() as u64;
        self.byte_count = 0;
        for (sealed, mut recipients) in std::mem::take(&mut self.frames) {
            recipients.sort_unstable_by_key(|recipient| recipient.0);
            let mut previous_id = 0;
            recipients
                .iter_mut()
                .for_each(|(id, _)| *id -= std::mem::replace(&mut previous_id, *id));
            Frame::Shared(&Encoding::V1.encode(&(&sealed[..], recipients))).encode(output);
        }
    }
}

pub(crate) fn decode_shared_frame(bytes: &[u8]) -> Result<Body, ProtocolError> {
    let body = Encoding::V1.decode::<Body>(bytes).ok().filter(|it| it.0.len() <= MAX_SEALED_BYTES);
    let (sealed, mut recipients) = body.ok_or(ProtocolError::InvalidBody)?;
    let mut previous_id: StreamId = 0;
    for (id, _) in &mut recipients {
        previous_id = previous_id.wrapping_add(*id);
        *id = previous_id;
    }
    Ok((sealed, recipients))
}
