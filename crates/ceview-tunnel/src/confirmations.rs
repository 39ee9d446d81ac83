//! Batches the owners whose key switch this node may be able to confirm (R12).

use std::time::{Duration, Instant};

use ceview_model::NodeId;

/// On a hub, the sessions on old keys end one by one, thousands a second.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct ConfirmationBatch {
    candidates: Vec<NodeId>,
    due_at: Option<Instant>,
}

impl ConfirmationBatch {
    pub fn push(&mut self, owner: NodeId, now: Instant) {
        self.candidates.push(owner);
        self.due_at.get_or_insert(now + BATCH_INTERVAL);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.due_at
    }

    /// Returns the candidates, sorted and unique, if the batch is due. A session on an old key can
    /// appear after `push`, so the caller checks each candidate.
    pub fn take_due(&mut self, now: Instant) -> Vec<NodeId> {
        if self.due_at.take_if(|due_at| *due_at <= now).is_none() {
            return Vec::new();
        }
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.sort_unstable();
        candidates.dedup();
        candidates
    }
}
