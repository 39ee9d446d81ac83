//! Encodes the pending generations with each rule edit once, however many deltas share it.

use std::sync::Arc;

use ceview_model::{Delta, Operation, RuleDelta};
use foldhash::HashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::History;

#[derive(Serialize, Deserialize)]
struct StoredHistory {
    /// Each delta lacks the rule edits at its end.
    history: History,
    edits: Vec<Arc<RuleDelta>>,
    /// For each delta in order, the indexes of those in `edits`.
    edit_indexes: Vec<Vec<u32>>,
}

pub(super) fn to_edit(operation: &Operation) -> Option<&Arc<RuleDelta>> {
    if let Operation::EditRules(edit) = operation { Some(edit) } else { None }
}

/// Splits `delta` into the rule edits at its end and the operations before them.
pub(super) fn split_rule_edits(
    delta: &Delta,
) -> (&[Operation], impl Iterator<Item = &Arc<RuleDelta>>) {
    let (others, edits) =
        delta.split_at(delta.len() - delta.iter().rev().map_while(to_edit).count());
    (others, edits.iter().filter_map(to_edit))
}

/// Calls `edit` for each delta of a class, in the order of the generations.
fn edit_deltas(history: &mut History, mut edit: impl FnMut(&mut Delta)) {
    let shared = history.pending.iter().filter(|(_, pending)| !pending.deltas.is_empty());
    for generation in Vec::from_iter(shared.map(|(&generation, _)| generation)) {
        let deltas = history.get_pending_mut(generation).deltas.iter_mut();
        deltas.flatten().for_each(|(delta, _)| edit(delta));
    }
}

pub(super) fn serialize<S: Serializer>(
    history: &History,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let (mut history, mut edits, mut edit_indexes) = (history.clone(), Vec::new(), Vec::new());
    // Comparing content makes the bytes independent of which allocations are shared.
    let (mut by_address, mut by_content) = (HashMap::default(), HashMap::default());
    let mut intern = |edit: &Arc<RuleDelta>| {
        *by_address.entry(Arc::as_ptr(edit)).or_insert_with(|| {
            *by_content.entry(edit.clone()).or_insert_with(|| {
                edits.push(edit.clone());
                edits.len() as u32 - 1
            })
        })
    };
    edit_deltas(&mut history, |delta| {
        let (others, own_edits) = split_rule_edits(delta);
        edit_indexes.push(own_edits.map(&mut intern).collect());
        if others.len() < delta.len() {
            *delta = others.into();
        }
    });
    StoredHistory { history, edits, edit_indexes }.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<History, D::Error> {
    let StoredHistory { mut history, edits, edit_indexes } =
        Deserialize::deserialize(deserializer)?;
    if let Some(index) = edit_indexes.iter().flatten().find(|&&it| it as usize >= edits.len()) {
        return Err(D::Error::custom(format!("there is no rule edit with index={index}")));
    }
    let mut edit_indexes = edit_indexes.into_iter();
    edit_deltas(&mut history, |delta| {
        let Some(indexes) = edit_indexes.next().filter(|it| !it.is_empty()) else { return };
        let own_edits = indexes.iter().map(|&it| Operation::EditRules(edits[it as usize].clone()));
        *delta = delta.iter().cloned().chain(own_edits).collect();
    });
    Ok(history)
}
