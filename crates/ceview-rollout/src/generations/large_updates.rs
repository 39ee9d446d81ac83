//! Keeps the replay of a long backlog within the size of one message (R4). That takes time in
//! proportion to the backlog, so a replica does it outside the lock of its state (R23).

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use ceview_model::control::{Chunk, ControllerMessage};
use ceview_model::{Head, NodeId, Operation, Rule, RuleDelta, RuleSet, Update};

use super::GenerationLog;
use super::shared_edits::to_edit;

/// A backlog with more operations and rules needs a [`PreparedReplay`]. This many take about 1 ms.
const MAX_UNPREPARED_ITEM_COUNT: usize = 16_384;
const MAX_UNMERGED_RULE_BYTES: u64 = ControllerMessage::MAX_BYTES as u64 / 8;
const MAX_CACHED_MERGE_COUNT: usize = 4;

/// The replay of a long backlog, up to the head of the state that it was prepared on.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct PreparedReplay {
    node_id: NodeId,
    update: Update,
    byte_count: usize,
}

pub(crate) enum Replay {
    Ready(Update),
    /// The backlog needs [`GenerationLog::prepare_replay`].
    Unprepared,
    /// The backlog does not fit in a message.
    TooLarge,
}

/// The newest merges of rule edits. Like nodes share their edits, and so also the merges.
#[derive(Default)]
pub struct MergeCache(Mutex<VecDeque<Merge>>);

struct Merge {
    edits: Vec<Arc<RuleDelta>>,
    result: Arc<RuleDelta>,
}

impl MergeCache {
    /// Returns the merge of `edits`, and reuses that of the longest cached run of them.
    fn merge_edits(&self, edits: Vec<Arc<RuleDelta>>) -> Arc<RuleDelta> {
        // The lock makes concurrent callers wait for a merge instead of repeating it.
        let mut merges = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let runs = merges.iter().filter_map(|merge| Some((merge.find_range(&edits)?, merge)));
        let mut operands = Vec::from_iter(edits.iter().map(Arc::as_ref));
        match runs.max_by_key(|(range, _)| range.len()) {
            Some((range, merge)) if range.len() == edits.len() => return merge.result.clone(),
            Some((range, merge)) => drop(operands.splice(range, [&*merge.result])),
            None => {}
        }
        let result = Arc::new(RuleDelta::merge_all(&operands));
        merges.truncate(MAX_CACHED_MERGE_COUNT - 1);
        merges.push_front(Merge { edits, result: result.clone() });
        result
    }
}

impl Merge {
    /// Returns the indexes at which `edits` has the allocations of this merge, in the same order.
    fn find_range(&self, edits: &[Arc<RuleDelta>]) -> Option<std::ops::Range<usize>> {
        let first = self.edits.first()?;
        let start = edits.iter().position(|edit| Arc::ptr_eq(edit, first))?;
        let range = start..start + self.edits.len();
        let mut pairs = edits.get(range.clone())?.iter().zip(&self.edits);
        pairs.all(|(edit, own)| Arc::ptr_eq(edit, own)).then_some(range)
    }
}

impl GenerationLog {
    /// Returns the update that takes `node_id` from `from` to the head. The work is bounded, apart
    /// from that for the generations since `prepared`.
    pub fn build_replay(
        &self,
        node_id: NodeId,
        from: Head,
        prepared: Option<&PreparedReplay>,
    ) -> Replay {
        let prepared = prepared.filter(|it| (it.node_id, it.update.from) == (node_id, from));
        let start = prepared.map_or(from, |it| it.update.to).generation;
        let (mut update, mut item_count) = (self.start_update(from), 0);
        for (generation, delta) in self.iter_deltas_after(node_id, start) {
            item_count += delta.iter().map(count_items).sum::<usize>();
            if item_count > MAX_UNPREPARED_ITEM_COUNT && prepared.is_none() {
                return Replay::Unprepared;
            }
            update.deltas.push((generation, delta));
        }
        let byte_count = count_encoded_bytes(&update) + prepared.map_or(0, |it| it.byte_count);
        // The message adds one byte for its variant.
        if byte_count >= ControllerMessage::MAX_BYTES {
            return Replay::TooLarge;
        }
        update.deltas.splice(..0, prepared.iter().flat_map(|it| &it.update.deltas).cloned());
        Replay::Ready(update)
    }

    /// `rules` are those of `node_id` at the head, if it takes [`Operation::ReplaceRules`].
    pub fn prepare_replay(
        &self,
        node_id: NodeId,
        from: Head,
        rules: Option<RuleSet>,
        cache: &MergeCache,
    ) -> PreparedReplay {
        let mut update = self.start_update(from);
        update.deltas.extend(self.iter_deltas_after(node_id, from.generation));
        let edits = update.list_rule_edits();
        let rule_count: usize = edits.iter().map(|it| it.removed.len() + it.added.len()).sum();
        drop(edits);
        if let Some(rules) = rules.filter(|rules| rules.as_slice().len() < rule_count / 2) {
            replace_rule_edits(&mut update, Operation::ReplaceRules(rules.into()));
        } else if count_rule_bytes(&update) > MAX_UNMERGED_RULE_BYTES {
            let edits = update.iter_operations().filter_map(to_edit).cloned().collect();
            replace_rule_edits(&mut update, Operation::EditRules(cache.merge_edits(edits)));
        }
        PreparedReplay { node_id, byte_count: count_encoded_bytes(&update), update }
    }

    fn start_update(&self, from: Head) -> Update {
        Update { from, to: self.head(), deltas: Vec::new() }
    }
}

fn count_items(operation: &Operation) -> usize {
    1 + to_edit(operation).map_or(0, |edit| edit.removed.len() + edit.added.len())
}

/// Replaces the rule edits of `update` with `result`. A node applies an update whole, so it cannot tell
/// the difference.
fn replace_rule_edits(update: &mut Update, result: Operation) {
    let mut result = Some(result);
    let is_edit = |operation: &Operation| matches!(operation, Operation::EditRules(_));
    for (_, delta) in update.deltas.iter_mut().rev().filter(|it| it.1.iter().any(is_edit)) {
        *delta = delta.iter().filter(|it| !is_edit(it)).cloned().chain(result.take()).collect();
    }
}

fn count_rule_bytes(update: &Update) -> u64 {
    let edits = update.list_rule_edits().into_iter();
    let rules = edits.flat_map(|edit| edit.removed.iter().chain(&edit.added));
    rules.map(Rule::estimate_encoded_bytes).sum()
}

fn count_encoded_bytes(update: &Update) -> usize {
    let mut counter = ByteCounter(0);
    Chunk::ENCODING.encode_into(update, &mut counter);
    counter.0
}

struct ByteCounter(usize);

impl Extend<u8> for ByteCounter {
    fn extend<T: IntoIterator<Item = u8>>(&mut self, bytes: T) {
        self.0 += bytes.into_iter().count();
    }
}
