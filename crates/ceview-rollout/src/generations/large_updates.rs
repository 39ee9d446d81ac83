//! Keeps the replay of a long backlog within the size of one message (R4).

use std::sync::Arc;

use ceview_model::control::{Chunk, ControllerMessage};
use ceview_model::{Operation, Rule, RuleDelta, Update};

const MAX_UNMERGED_RULE_BYTES: u64 = ControllerMessage::MAX_BYTES as u64 / 8;

/// Replaces the rule edits of `update` with one, if they are large. A node applies an update whole,
/// so it cannot tell the difference.
pub(super) fn merge_large_rule_edits(mut update: Update) -> Update {
    if count_rule_bytes(&update) <= MAX_UNMERGED_RULE_BYTES {
        return update;
    }
    let merged = RuleDelta::merge_all(&update.list_rule_edits());
    let mut merged = Some(Operation::EditRules(Arc::new(merged)));
    let is_edit = |operation: &Operation| matches!(operation, Operation::EditRules(_));
    for (_, delta) in update.deltas.iter_mut().rev().filter(|it| it.1.iter().any(is_edit)) {
        *delta = delta.iter().filter(|it| !is_edit(it)).cloned().chain(merged.take()).collect();
    }
    update
}

fn count_rule_bytes(update: &Update) -> u64 {
    let edits = update.list_rule_edits().into_iter();
    let rules = edits.flat_map(|edit| edit.removed.iter().chain(&edit.added));
    rules.map(Rule::estimate_encoded_bytes).sum()
}

pub(super) fn fits_in_message(update: &Update) -> bool {
    let mut counter = ByteCounter(0);
    Chunk::ENCODING.encode_into(update, &mut counter);
    // The message adds one byte for its variant.
    counter.0 < ControllerMessage::MAX_BYTES
}

struct ByteCounter(usize);

impl Extend<u8> for ByteCounter {
    fn extend<T: IntoIterator<Item = u8>>(&mut self, bytes: T) {
        self.0 += bytes.into_iter().count();
    }
}
