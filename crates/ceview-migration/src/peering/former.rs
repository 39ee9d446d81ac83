//! The pairs of nodes that were peers within the last day, and so may have had flows.

use std::time::Duration;

use crate::model::NodeId;
use serde::{Deserialize, Serialize};

use crate::ClusterTime;

/// Expiry reads every pair.
const EXPIRY_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FormerPeerings {
    /// When each pair last stopped counting in gates, lower ID first. An ID can outlive its node.
    ended_at: imbl::OrdMap<(NodeId, NodeId), ClusterTime>,
    next_expiry_at: ClusterTime,
    /// Until then, the last [`Self::RETENTION`] includes a time whose peerings were not recorded.
    incomplete_until: ClusterTime,
}

impl FormerPeerings {
    pub const RETENTION: Duration = Duration::from_hours(24);

    /// Records that any two nodes may have been peers before `now`.
    pub(crate) fn mark_incomplete(&mut self, now: ClusterTime) {
        self.incomplete_until = now + Self::RETENTION;
    }

    pub(super) fn insert_pair(&mut self, pair: (NodeId, NodeId), now: ClusterTime) {
        self.ended_at.insert(pair, now);
    }

    pub(super) fn expire_pairs(&mut self, now: ClusterTime) {
        if !self.ended_at.is_empty() && now >= self.next_expiry_at {
            self.next_expiry_at = now + EXPIRY_INTERVAL;
            let expired = self.ended_at.iter().filter(|it| now >= *it.1 + Self::RETENTION);
            for pair in Vec::from_iter(expired.map(|(&pair, _)| pair)) {
                self.ended_at.remove(&pair);
            }
        }
    }
}
