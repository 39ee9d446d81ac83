//! Chooses the second relay at which a node behind NAT stays reachable.

use std::net::SocketAddr;
use std::time::Duration;

use crate::time::{Backoff, Deadline};

/// How long a relay has to answer before the next one is tried. It doubles while none answers.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Standby {
    pub relay: Option<SocketAddr>,
    attempts: Backoff,
}

impl Standby {
    /// Moves to another of `candidates` if `relay` is not among them or has not answered in time,
    /// and returns the new relay. `offset` spreads the nodes over the candidates.
    pub fn poll(
        &mut self,
        candidates: impl Iterator<Item = SocketAddr> + Clone,
        offset: usize,
        has_answered: bool,
        deadline: &mut Deadline,
    ) -> Option<SocketAddr> {
        let index = candidates.clone().position(|candidate| Some(candidate) == self.relay);
        if index.is_none() {
            *self = Self::default();
        } else if has_answered {
            self.attempts = Backoff::default();
            return None;
        }
        let last_index = candidates.clone().count().checked_sub(1)?;
        let round = self.attempts.take_round(deadline, FIRST_ANSWER_TIMEOUT, MAX_ANSWER_TIMEOUT)?;
        let next_index = match index {
            None => offset,
            Some(_) if round == 0 => return None,
            Some(index) => index + 1,
        };
        self.relay = candidates.into_iter().nth(next_index % (last_index + 1));
        self.relay
    }
}
