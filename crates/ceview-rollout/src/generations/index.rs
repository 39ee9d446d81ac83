//! What the generation log derives from its stored fields.

use ceview_model::Generation;
use roaring::RoaringBitmap;

use super::{Backlogs, History};

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct LogIndex {
    /// The pending generations that are in no backlog, in ascending order.
    pub wide_generations: Vec<Generation>,
    pub compactable_generations: imbl::OrdSet<Generation>,
    /// The nodes whose backlog is not empty.
    pub unstored_backlogs: RoaringBitmap,
    /// The nodes whose backlog has a generation that they have not acknowledged.
    pub unacked_backlogs: RoaringBitmap,
}

impl LogIndex {
    pub fn new(history: &History, backlogs: &Backlogs) -> Self {
        let mut index = Self::default();
        for (&generation, pending) in &history.pending {
            if pending.classes.is_some() {
                index.wide_generations.push(generation);
            }
            if pending.is_compactable() {
                index.compactable_generations.insert(generation);
            }
        }
        for (node_id, backlog) in backlogs.iter() {
            let Some((newest, _)) = backlog.last() else { continue };
            index.unstored_backlogs.insert(node_id.0);
            if history.pending.get(newest).is_some_and(|it| it.nodes.contains(node_id.0)) {
                index.unacked_backlogs.insert(node_id.0);
            }
        }
        index
    }

    pub fn list_wide_after(&self, generation: Generation) -> &[Generation] {
        &self.wide_generations[self.wide_generations.partition_point(|&it| it <= generation)..]
    }
}
