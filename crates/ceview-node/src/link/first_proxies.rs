//! The proxies that a node dials after its start, before a controller has offered it any (R30).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, ProxyCandidate};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use super::DialTarget;
use super::liveness::PROXY_TIMEOUT;
use super::proxies::list_staggered_targets;

/// A node without a view dials only these until none has accepted a connection for this long. They
/// may be enrolling at the same time, and nothing waits for the node yet.
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(20);
/// Proxies that accept connections get between this and twice this, because the node may be in a
/// controller's queue. A direct dial would lose that position, and add to the load.
const ENROLLMENT_QUEUE_TIMEOUT: Duration = Duration::from_secs(90);
/// Stands for the ID of a proxy that no offer has named.
const UNKNOWN_ID: NodeId = NodeId(u32::MAX);

#[derive(Default)]
enum Phase {
    #[default]
    Unstarted,
    /// Ends at `ends_at`, which an accepted connection moves towards `limit`.
    Enrolling { ends_at: Instant, limit: Instant },
    /// The node dials these only after a direct dial has failed.
    Fallback,
}

#[derive(Default)]
pub(super) struct FirstProxies {
    addresses: Vec<String>,
    phase: Phase,
}

impl FirstProxies {
    pub fn new(addresses: Vec<String>) -> Self {
        Self { addresses, phase: Phase::Unstarted }
    }

    /// Returns the targets of the next dial and its deadline, unless the dial is to be a direct one.
    /// `proxy_deadline` is set after a direct dial has failed.
    pub fn poll_dial(
        &mut self,
        is_enrolled: bool,
        proxy_deadline: Option<Instant>,
        random: &mut Xoshiro256PlusPlus,
        now: Instant,
    ) -> Option<(Vec<DialTarget>, Instant)> {
        if self.is_empty() {
            return None;
        }
        let (phase, deadline) = match std::mem::take(&mut self.phase) {
            Phase::Unstarted if is_enrolled => (Phase::Fallback, Some(now + PROXY_TIMEOUT)),
            Phase::Unstarted => {
                let limit = now + ENROLLMENT_QUEUE_TIMEOUT.mul_f64(random.random_range(1.0..2.0));
                (Phase::Enrolling { ends_at: now + ENROLLMENT_TIMEOUT, limit }, Some(limit))
            }
            phase @ Phase::Enrolling { ends_at, limit } if now < ends_at && !is_enrolled => {
                (phase, Some(limit))
            }
            Phase::Enrolling { .. } | Phase::Fallback => (Phase::Fallback, proxy_deadline),
        };
        self.phase = phase;
        self.addresses.shuffle(random);
        Some((list_staggered_targets(self.addresses.iter().cloned()), deadline?))
    }

    /// Records the end of a connection that one of these had accepted.
    pub fn record_accepted_connection(&mut self, now: Instant) {
        if let Phase::Enrolling { ends_at, limit } = &mut self.phase {
            *ends_at = (now + ENROLLMENT_TIMEOUT).min(*limit);
        }
    }

    /// Returns whether the node dials only these.
    pub fn is_enrolling(&self) -> bool {
        matches!(self.phase, Phase::Enrolling { .. })
    }

    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }
}

/// Describes the proxy at `target`, which `remote` has answered for.
pub(super) fn describe_proxy(target: &str, remote: SocketAddr) -> ProxyCandidate {
    let address = target.parse().unwrap_or(remote);
    ProxyCandidate { node_id: UNKNOWN_ID, address, is_local: true }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_new_node_dials_them_for_20_s_or_while_they_accept_and_an_enrolled_one_once() {
        let test_cases = [
            (false, false, vec![0, 1, 19]),
            (false, true, vec![0, 1, 19, 20, 39, 58]),
            (true, true, vec![0]),
        ];
        for (is_enrolled, is_accepted, expected_seconds) in test_cases {
            let mut proxies = FirstProxies::new(vec!["a:1".into(), "b:1".into()]);
            let (start, random) = (Instant::now(), &mut SeedableRng::seed_from_u64(1));
            let seconds = [0, 1, 19, 20, 39, 58, 78].into_iter().filter(|&second| {
                let now = start + Duration::from_secs(second);
                let dial = proxies.poll_dial(is_enrolled, None, random, now);
                if is_accepted {
                    proxies.record_accepted_connection(now);
                }
                dial.is_some_and(|it| it.0.len() == 2)
            });
            assert_eq!(Vec::from_iter(seconds), expected_seconds);
            assert!(!proxies.is_enrolling());
            let deadline = start + Duration::from_secs(100);
            let dial = proxies.poll_dial(is_enrolled, Some(deadline), random, start);
            assert_eq!(dial.map(|it| it.1), Some(deadline));
        }
    }

    #[test]
    fn proxies_that_accept_and_never_serve_hold_a_new_node_for_at_most_three_minutes() {
        let mut proxies = FirstProxies::new(vec!["a:1".into()]);
        let (start, random) = (Instant::now(), &mut SeedableRng::seed_from_u64(1));
        let second_count = (0..1000).take_while(|&second| {
            let now = start + Duration::from_secs(second);
            proxies.record_accepted_connection(now);
            proxies.poll_dial(false, None, random, now).is_some()
        });
        assert!((90..=180).contains(&second_count.count()));
    }
}
