//! Decides which direct connection gets the next handshake that the [`crate::AdmissionPacer`] allows (R31).

use std::collections::VecDeque;

/// What a connection needs its handshake for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TurnKind {
    /// That of a proxy or of a dedicated relay. Many nodes can wait for it.
    Uplink,
    /// A node's connection to the relay.
    Relay,
    /// A session whose node dials elsewhere after a short wait, as in a failover.
    Session,
    /// A session whose node has been without a controller for a while, and keeps waiting.
    QueuedSession,
}

/// The queues of a lane, in the order of their priority.
const LANES: [&[TurnKind]; 3] =
    [&[TurnKind::Uplink], &[TurnKind::Relay], &[TurnKind::Session, TurnKind::QueuedSession]];

/// Serves the lanes round-robin, so a flood of one kind delays the others by at most two turns each.
pub struct TurnQueue<Waiter> {
    queues: [VecDeque<Waiter>; 4],
    next_lane_index: usize,
}

impl<Waiter> Default for TurnQueue<Waiter> {
    fn default() -> Self {
        Self { queues: Default::default(), next_lane_index: 0 }
    }
}

impl<Waiter> TurnQueue<Waiter> {
    pub fn push_waiter(&mut self, kind: TurnKind, waiter: Waiter) {
        self.queues[kind as usize].push_back(waiter);
    }

    /// Gives out up to `allowance` turns, and returns how many are left. `wake` returns false for a
    /// waiter that has left, which uses up no turn.
    pub fn grant_turns(
        &mut self,
        mut allowance: usize,
        mut wake: impl FnMut(Waiter) -> bool,
    ) -> usize {
        while allowance > 0 && self.queues.iter().any(|queue| !queue.is_empty()) {
            let is_used = LANES[self.next_lane_index].iter().any(|&kind| {
                std::iter::from_fn(|| self.queues[kind as usize].pop_front()).any(&mut wake)
            });
            allowance -= usize::from(is_used);
            self.next_lane_index = (self.next_lane_index + 1) % LANES.len();
        }
        allowance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the waiters that get a turn, and the unused turns. A waiter `x` has left.
    fn grant_turns(waiters: &[(TurnKind, &str)], allowance: usize) -> (String, usize) {
        let (mut queue, mut granted) = (TurnQueue::default(), String::new());
        for &(kind, names) in waiters {
            names.chars().for_each(|name| queue.push_waiter(kind, name));
        }
        let unused_count = queue.grant_turns(allowance, |name| {
            granted.extend((name != 'x').then_some(name));
            name != 'x'
        });
        (granted, unused_count)
    }

    #[test]
    fn uplinks_and_sessions_do_not_wait_for_a_flood_of_each_other() {
        let waiters = [(TurnKind::Session, "abcd"), (TurnKind::Uplink, "UV")];
        assert_eq!(grant_turns(&waiters, 5), ("UaVbc".into(), 0));
    }

    #[test]
    fn a_failover_overtakes_the_queued_sessions() {
        let waiters = [(TurnKind::QueuedSession, "123"), (TurnKind::Session, "ab")];
        assert_eq!(grant_turns(&waiters, 4), ("ab12".into(), 0));
    }

    #[test]
    fn a_waiter_that_has_left_uses_no_turn() {
        let waiters = [(TurnKind::Session, "xxa"), (TurnKind::Relay, "x")];
        assert_eq!(grant_turns(&waiters, 3), ("a".into(), 2));
    }
}
