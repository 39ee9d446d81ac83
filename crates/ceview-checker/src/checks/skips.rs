//! A saved rule change ends without having started only by an abort, or because a later one skips it (P1).
//! That one starts in the same log entry, and never skips a retag.

use super::Context;
use crate::changes::Change;
use crate::report::{Findings, Promise};
use crate::{ChangeKind, ChangeState};

/// Returns whether the rule change `change` has ended in the queue, and no operator aborted it.
pub(super) fn is_skipped(change: &Change) -> bool {
    change.is_aborted() && change.generation.is_none() && change.abort.is_none()
}

pub(super) fn check_skips(context: &Context, findings: &mut Findings) {
    let iter_changes = || context.changes.iter_kind(ChangeKind::Policy);
    for change in iter_changes().filter(|change| is_skipped(change)) {
        let has_successor = iter_changes().any(|later| {
            later.id > change.id
                && later.part == change.part
                && later.generation.is_some()
                && Some(later.get_last_time_before(ChangeState::Running)) <= change.find_end()
        });
        if change.has_retags() {
            findings
                .add(Promise::P1, || format!("change={} has retags, and was skipped", change.id));
        } else if !has_successor {
            findings.add(Promise::P1, || {
                format!("change={} was dropped without an abort or a later rule change", change.id)
            });
        }
    }
}
