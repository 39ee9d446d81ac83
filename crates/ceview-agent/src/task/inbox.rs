//! Lets the steps of a rotation or renumber wait for a turn of their own class (R32).
//!
//! A step wakes thousands of nodes. Their turns in `WorkClass::Updates` then only read it, so a rule
//! change for another node does not wait until all of them have applied it, and neither do packets.

use std::collections::VecDeque;

use ceview_model::Operation;
use ceview_model::control::ControllerMessage;

/// Bounds the memory of a node, and the steps that it has to apply before a rule change.
const MAX_DEFERRED_COUNT: usize = 16;

/// The messages of the open connection that have been read and not handled, in their order.
#[derive(Default)]
pub(super) struct Inbox(VecDeque<ControllerMessage>);

impl Inbox {
    /// Returns whether all messages can wait for a turn of `WorkClass::Transitions`.
    pub fn push_message(&mut self, message: ControllerMessage) -> bool {
        let can_defer = self.0.len() < MAX_DEFERRED_COUNT && self.can_defer(&message);
        self.0.reserve_exact(1);
        self.0.push_back(message);
        can_defer
    }

    pub fn pop_message(&mut self) -> Option<ControllerMessage> {
        let message = self.0.pop_front();
        if self.0.is_empty() {
            *self = Self::default();
        }
        message
    }

    fn can_defer(&self, message: &ControllerMessage) -> bool {
        let ControllerMessage::Update(update) = message else { return false };
        let mut operations = update.deltas.iter().flat_map(|(_, delta)| delta.iter());
        // An update without operations costs little, unless it would force earlier ones.
        (!update.deltas.is_empty() || !self.0.is_empty())
            && operations.all(Operation::is_transition_step)
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::{Generation, Head, NodeId, Update};

    use super::*;

    const STEP: Operation = Operation::SetKeyRequest(None);
    const REMOVAL: Operation = Operation::RemovePeer(NodeId(1));

    fn build_update(operations: &[Operation]) -> ControllerMessage {
        let deltas = operations.iter().map(|it| (Generation(1), [it.clone()].into())).collect();
        ControllerMessage::Update(Update { from: Head::default(), to: Head::default(), deltas })
    }

    #[test]
    fn only_steps_and_the_empty_updates_behind_them_are_deferred() {
        let test_cases: [(&[&[Operation]], bool); 6] = [
            (&[&[]], false),
            (&[&[REMOVAL]], false),
            (&[&[STEP]], true),
            (&[&[STEP], &[]], true),
            (&[&[STEP], &[REMOVAL]], false),
            (&[&[STEP, REMOVAL]], false),
        ];
        for (updates, is_deferred) in test_cases {
            let mut inbox = Inbox::default();
            let messages: Vec<_> = updates.iter().map(|it| build_update(it)).collect();
            let results: Vec<_> =
                messages.iter().map(|it| inbox.push_message(it.clone())).collect();
            assert_eq!(results.last(), Some(&is_deferred), "updates={updates:?}");
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| inbox.pop_message())), messages);
        }
    }

    #[test]
    fn full_inbox_defers_nothing() {
        let mut inbox = Inbox::default();
        let results = std::iter::repeat_with(|| inbox.push_message(build_update(&[STEP])));
        assert_eq!(results.take_while(|&is_deferred| is_deferred).count(), MAX_DEFERRED_COUNT);
    }
}
