//! The audit log of operator actions, and the log of what the mesh did by itself.

use std::sync::Arc;

use crate::model::ChangeId;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::ChangeState;

/// The two logs have separate limits, so that a mass enrollment cannot evict audit entries.
const MAX_AUDIT_COUNT: usize = 100_000;
const MAX_EVENT_COUNT: usize = 20_000;
/// The sequence numbers that each recovery epoch reserves. A larger count would exceed the 53 bits
/// of a number in JavaScript.
const EVENTS_PER_EPOCH: u64 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// An accepted action.
    Audit {
        actor: SmolStr,
    },
    ChangeState(ChangeState),
    /// A deadline would cut off most of the fleet, and waits for an operator.
    CutOffHeld,
    NodeEnrolled,
    NodeCutOff,
    NodeResynced,
    /// A second instance of the node was refused, or replaced one that may still be running (R28).
    NodeDuplicate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Increases by one with each event, from 1. A restore skips ahead.
    pub sequence: u64,
    pub unix_ms: u64,
    pub kind: EventKind,
    pub change: Option<ChangeId>,
    pub node: Option<SmolStr>,
    pub message: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EventLog {
    last_sequence: u64,
    audit: imbl::Vector<Arc<Event>>,
    all: imbl::Vector<Arc<Event>>,
}

impl EventLog {
    pub fn iter_audit(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.audit.iter().map(Arc::as_ref)
    }

    fn find_index(&self, sequence: u64) -> Result<usize, usize> {
        self.all.binary_search_by_key(&sequence, |event| event.sequence)
    }

    pub fn skip_to_epoch(&mut self, epoch: u64) {
        self.last_sequence = self.last_sequence.max(epoch * EVENTS_PER_EPOCH);
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn push(
        &mut self,
        unix_ms: u64,
        kind: EventKind,
        change: Option<ChangeId>,
        node: Option<SmolStr>,
        message: String,
    ) {
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        let event = Arc::new(Event { sequence, unix_ms, kind, change, node, message });
        if let EventKind::Audit { .. } = event.kind {
            push_bounded(&mut self.audit, event.clone(), MAX_AUDIT_COUNT);
        }
        push_bounded(&mut self.all, event, MAX_EVENT_COUNT);
    }

    /// Appends the operator's `reason` to the newest audit entry, if that is after `sequence`.
    pub fn append_reason(&mut self, sequence: u64, reason: &str) {
        let Some(event) = self.audit.back_mut().filter(|event| event.sequence > sequence) else {
            return;
        };
        Arc::make_mut(event).message += &format!(" ({reason:?})");
        let event = event.clone();
        if let Ok(index) = self.find_index(event.sequence) {
            self.all[index] = event;
        }
    }
}

/// Returns `1 node` or `2 nodes`.
pub(crate) fn format_quantity(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Appends `item`, and returns the oldest item if that had to make room.
pub(crate) fn push_bounded<T: Clone>(
    items: &mut imbl::Vector<T>,
    item: T,
    max_count: usize,
) -> Option<T> {
    items.push_back(item);
    if items.len() > max_count { items.pop_front() } else { None }
}

/// Joins the first few of `items`, and counts the others.
pub fn format_examples(items: impl Iterator<Item = impl ToString>, separator: &str) -> String {
    const MAX_EXAMPLE_COUNT: usize = 5;
    let mut items = items.fuse();
    let mut parts = Vec::from_iter(items.by_ref().take(MAX_EXAMPLE_COUNT).map(|it| it.to_string()));
    match items.count() {
        0 => {}
        omitted_count => parts.push(format!("and {omitted_count} more")),
    }
    parts.join(separator)
}
