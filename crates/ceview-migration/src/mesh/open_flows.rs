//! Names the pairs on which traffic that a change denies can still pass (R9).

use std::ops::RangeInclusive;

use crate::model::{Generation, NodeId};

use crate::rule_change::OpenFlowIndex;
use crate::{Change, ChangeKind, ChangeState, Mesh};

impl Mesh {
    /// Returns the newest generation whose removals the open rule change `change` waits for. A
    /// queued one waits for them all, which matters only if an operator gave it a deadline.
    pub(super) fn get_awaited_generation(&self, change: &Change) -> Option<Generation> {
        if change.kind != ChangeKind::Policy || change.state >= ChangeState::Complete {
            return None;
        }
        change
            .generation
            .or(self.deadlines.is_explicit(change.id).then_some(self.head().generation))
    }

    pub(crate) fn index_open_flows(
        &self,
        generations: RangeInclusive<Generation>,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> OpenFlowIndex {
        let rules = &self.policies.current().rules;
        self.rule_changes.index_open_flows(generations, &self.common, rules, is_included)
    }
}
