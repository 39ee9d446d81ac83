//! The steps of a staged rule change (R38).
//!
//! The other checks see such a change as an ordinary one that starts with its last step, and that keeps the
//! rules if it is aborted. Until then, the flows on which its two versions differ follow their destinations.

use std::collections::BTreeMap;

use crate::{Action, ChangeId, Event, History, NodeIndex, RuleStep, Timestamp};

/// What an aborted change leaves.
pub(crate) static KEEP_RULES: Action =
    Action::ApplyPolicy { policy: None, retags: Vec::new(), is_overlapping: true, deadline: None };

pub(crate) struct Stage<'a> {
    /// The request that has the new version.
    pub action: &'a Action,
    /// In order, each with the time of its reply.
    pub steps: Vec<(Timestamp, &'a RuleStep)>,
}

pub(crate) fn collect_steps(history: &History) -> BTreeMap<ChangeId, Vec<(Timestamp, &RuleStep)>> {
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for (time, event) in &history.events {
        if let Event::RuleStep(step) = event {
            steps.entry(step.change).or_default().push((*time, &**step));
        }
    }
    steps
}

impl<'a> Stage<'a> {
    pub fn find_last_step(&self) -> Option<(Timestamp, &'a RuleStep)> {
        self.steps.last().copied().filter(|(_, step)| step.is_final)
    }

    /// Iterates over the steps that select `node`.
    pub fn iter_steps_of(&self, node: NodeIndex) -> impl Iterator<Item = &'a RuleStep> {
        let steps = self.steps.iter().map(|&(_, step)| step);
        steps.filter(move |step| step.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node)))
    }
}
