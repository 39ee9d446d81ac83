//! One timer for each block of consecutive nodes, so that finding the expired leases reads few nodes (R23).

use ceview_model::NodeId;

use crate::ClusterTime;

const BLOCK_LENGTH: u32 = 64;
const NEVER: ClusterTime = ClusterTime(u64::MAX);

/// A timer fires at the earliest time that was scheduled for a node of its block. Postponing a node's
/// time costs nothing: the timer then fires early, and the caller schedules the block again.
#[derive(Clone, Debug, Default)]
pub(super) struct BlockTimers {
    times: Vec<ClusterTime>,
    /// No timer fires before this time.
    min_time: ClusterTime,
}

impl BlockTimers {
    pub fn schedule_node(&mut self, node_id: NodeId, time: ClusterTime) {
        let index = (node_id.0 / BLOCK_LENGTH) as usize;
        self.times.resize(self.times.len().max(index + 1), NEVER);
        self.times[index] = self.times[index].min(time);
        self.min_time = self.min_time.min(time);
    }

    pub fn is_scheduled(&self, node_id: NodeId, time: ClusterTime) -> bool {
        let block_time = self.times.get((node_id.0 / BLOCK_LENGTH) as usize);
        block_time.is_some_and(|&it| self.min_time <= it && it <= time)
    }

    /// Clears the timers that are due, and returns every ID of their blocks in ascending order.
    pub fn take_due_nodes(&mut self, now: ClusterTime) -> Vec<NodeId> {
        let mut node_ids = Vec::new();
        if now >= self.min_time {
            for (time, index) in self.times.iter_mut().zip(0..).filter(|(time, _)| now >= **time) {
                *time = NEVER;
                node_ids.extend((index * BLOCK_LENGTH..(index + 1) * BLOCK_LENGTH).map(NodeId));
            }
            self.min_time = self.times.iter().copied().min().unwrap_or(NEVER);
        }
        node_ids
    }
}
