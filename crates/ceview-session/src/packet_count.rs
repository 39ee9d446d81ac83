//! Estimates the packets that released mailboxes cause, for the pacer.

use std::sync::Arc;

use ceview_model::{Delta, NodeId};
use ceview_proxy::RECIPIENT_BYTES;
use ceview_rollout::Notice;

use crate::connection::is_shareable;
use crate::mailbox::estimate_delta_bytes;

const SEGMENT_BYTES: usize = 1220;
/// The framing of a message or of a shared frame, and the heads of an update.
const MESSAGE_BYTES: usize = 80;
/// TCP's own congestion window paces the remainder of a larger message.
const MAX_BURST_PACKET_COUNT: usize = 32;
/// Only this many of the latest deltas are recognized when they recur.
const MAX_SHARED_COUNT: usize = 16;

/// Counts one round of the fan-out, in which the sessions of a proxy follow each other and share a write.
#[derive(Default)]
pub(crate) struct PacketCounter {
    proxy_id: Option<NodeId>,
    /// The size of the current write.
    byte_count: usize,
    /// What its shared frames contain.
    shared_deltas: Vec<Delta>,
}

impl PacketCounter {
    /// Returns the packets that a message of `byte_count` adds. Without `proxy_id`, it shares none.
    pub fn add_message(&mut self, proxy_id: Option<NodeId>, byte_count: usize) -> f64 {
        self.select_write(proxy_id);
        self.add_bytes(MESSAGE_BYTES + byte_count)
    }

    /// Returns the packets that `notices` add as a short record, or `None` if they need TLS.
    pub fn add_record(&mut self, proxy_id: Option<NodeId>, notices: &[Notice]) -> Option<f64> {
        let deltas = notices.iter().map(|notice| match notice {
            Notice::Delta { delta, has_key_steps: false, .. } if is_shareable(delta) => Some(delta),
            _ => None,
        });
        deltas.clone().try_for_each(|delta| delta.map(drop))?;
        self.select_write(proxy_id);
        let mut byte_count = RECIPIENT_BYTES;
        for delta in deltas.flatten() {
            let mut latest = self.shared_deltas.iter().rev().take(MAX_SHARED_COUNT);
            if !latest.any(|shared| Arc::ptr_eq(shared, delta)) {
                self.shared_deltas.push(delta.clone());
                byte_count += MESSAGE_BYTES + estimate_delta_bytes(delta, false);
            }
        }
        Some(self.add_bytes(byte_count))
    }

    fn select_write(&mut self, proxy_id: Option<NodeId>) {
        if std::mem::replace(&mut self.proxy_id, proxy_id) != proxy_id || proxy_id.is_none() {
            self.byte_count = 0;
            self.shared_deltas.clear();
        }
    }

    fn add_bytes(&mut self, byte_count: usize) -> f64 {
        let previous_count = self.byte_count.div_ceil(SEGMENT_BYTES);
        self.byte_count += byte_count;
        (self.byte_count.div_ceil(SEGMENT_BYTES) - previous_count).min(MAX_BURST_PACKET_COUNT)
            as f64
    }
}
