//! The pairs of nodes that were peers within the last day, and so may have had flows.

use std::time::Duration;

use ceview_model::NodeId;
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

    /// Iterates over the pairs whose peering has ended within [`Self::RETENTION`] of `now`.
    pub fn iter_pairs(&self, now: ClusterTime) -> impl Iterator<Item = (NodeId, NodeId)> {
        let recent = self.ended_at.iter().filter(move |it| now < *it.1 + Self::RETENTION);
        recent.map(|(&pair, _)| pair)
    }

    /// Returns false if [`Self::iter_pairs`] can lack a pair, because of an upgrade or a restore.
    pub fn is_complete(&self, now: ClusterTime) -> bool {
        now >= self.incomplete_until
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pair_expires_a_day_after_its_last_peering() {
        let (mut former, pair) = (FormerPeerings::default(), (NodeId(0), NodeId(1)));
        let to_time = |hour| ClusterTime::default() + Duration::from_hours(hour);
        former.insert_pair(pair, to_time(0));
        former.insert_pair(pair, to_time(10));
        former.mark_incomplete(to_time(10));
        for (hour, expected_count) in [(33, 1), (34, 0)] {
            assert_eq!(former.iter_pairs(to_time(hour)).count(), expected_count);
            assert_eq!(former.is_complete(to_time(hour)), expected_count == 0);
            former.expire_pairs(to_time(hour));
            assert_eq!(former.ended_at.len(), expected_count);
        }
    }
}
