//! Keeps a stream of rule changes from starving one that takes longer to prepare or to reach the
//! leader (`journal/api-submission.md`).
//!
//! Every replica sees in the log which requests were refused as outdated. One that was refused twice
//! takes precedence: no controller proposes a newer rule change until it has another outcome. A
//! single refusal does not count, because the request is then often invalid and never returns.

use std::collections::HashMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long the next attempt of a request may take. Its controller may have failed.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

struct OutdatedRequest {
    has_precedence: bool,
    expires_at: Instant,
}

/// The requests whose last entry was refused as outdated, by idempotency key.
#[derive(Default)]
pub struct Precedence(watch::Sender<HashMap<u128, OutdatedRequest>>);

impl Precedence {
    /// Records that an entry with `idempotency_key` was applied.
    pub fn record_outcome(&self, idempotency_key: u128, is_outdated: bool) {
        let now = Instant::now();
        self.0.send_modify(|requests| {
            requests.retain(|_, request| now < request.expires_at);
            let has_precedence = requests.remove(&idempotency_key).is_some();
            if is_outdated {
                let request = OutdatedRequest { has_precedence, expires_at: now + RETRY_TIMEOUT };
                requests.insert(idempotency_key, request);
            }
        });
    }

    /// Waits for the other requests that have precedence now, for at most [`RETRY_TIMEOUT`].
    pub async fn wait_for_turn(&self, idempotency_key: u128) {
        let mut requests = self.0.subscribe();
        let earlier = Vec::from_iter(requests.borrow().iter().filter_map(|(&key, request)| {
            (request.has_precedence && key != idempotency_key).then_some((key, request.expires_at))
        }));
        for (key, expires_at) in earlier {
            let _ = timeout_at(expires_at, requests.wait_for(|it| !it.contains_key(&key))).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    const STARVED: u128 = 1;
    const NEWER: u128 = 2;

    fn starve_request(precedence: &Precedence, idempotency_key: u128) {
        (0..2).for_each(|_| precedence.record_outcome(idempotency_key, true));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_request_that_was_outdated_twice_delays_others_and_only_until_its_outcome() {
        let precedence = Precedence::default();
        precedence.record_outcome(STARVED, true);
        assert!(precedence.wait_for_turn(NEWER).now_or_never().is_some());

        precedence.record_outcome(STARVED, true);
        assert!(precedence.wait_for_turn(STARVED).now_or_never().is_some());
        let mut turn = pin!(precedence.wait_for_turn(NEWER));
        assert!(turn.as_mut().now_or_never().is_none());
        precedence.record_outcome(STARVED, true);
        assert!(turn.as_mut().now_or_never().is_none());

        starve_request(&precedence, 3);
        precedence.record_outcome(STARVED, false);
        assert!(turn.now_or_never().is_some(), "a later request delays the waiting one");
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_never_return_delay_others_for_one_timeout_in_all() {
        let (precedence, started_at) = (Precedence::default(), Instant::now());
        (10..20).for_each(|key| starve_request(&precedence, key));
        precedence.wait_for_turn(NEWER).await;
        assert_eq!(started_at.elapsed(), RETRY_TIMEOUT);
        precedence.wait_for_turn(NEWER).await;
        assert_eq!(started_at.elapsed(), RETRY_TIMEOUT);
    }
}
