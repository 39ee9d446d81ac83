//! The proxies that a node dials after its start, before a controller has offered it any (R30).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, ProxyCandidate};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use super::DialTarget;
use super::liveness::PROXY_TIMEOUT;
use super::proxies::list_staggered_targets;

/// How long a node without a view dials only these. They may be enrolling at the same time, and
/// nothing waits for the node yet.
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(20);
/// Stands for the ID of a proxy that no offer has named.
const UNKNOWN_ID: NodeId = NodeId(u32::MAX);

#[derive(Default)]
pub(super) struct FirstProxies {
    addresses: Vec<String>,
    /// Set by the first dial.
    deadline: Option<Instant>,
}

impl FirstProxies {
    pub fn new(addresses: Vec<String>) -> Self {
        Self { addresses, deadline: None }
    }

    /// Returns the targets of the next dial and its deadline, unless that has passed. An enrolled
    /// node makes only one such dial.
    pub fn poll_dial(
        &mut self,
        is_enrolled: bool,
        random: &mut Xoshiro256PlusPlus,
        now: Instant,
    ) -> Option<(Vec<DialTarget>, Instant)> {
        let timeout = if is_enrolled { PROXY_TIMEOUT } else { ENROLLMENT_TIMEOUT };
        let deadline = *self.deadline.get_or_insert(now + timeout);
        self.addresses.shuffle(random);
        let targets = list_staggered_targets(self.addresses.iter().cloned());
        if is_enrolled || now >= deadline {
            self.addresses = Vec::new();
        }
        (now < deadline && !targets.is_empty()).then_some((targets, deadline))
    }

    /// Returns whether the next dial can be one of these.
    pub fn is_active(&self) -> bool {
        !self.addresses.is_empty()
    }

    pub fn clear(&mut self) {
        self.addresses = Vec::new();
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
    fn a_new_node_dials_them_for_20_s_and_an_enrolled_one_once() {
        for (is_enrolled, expected_seconds) in [(false, vec![0, 1, 19]), (true, vec![0])] {
            let mut proxies = FirstProxies::new(vec!["a:1".into(), "b:1".into()]);
            let (start, random) = (Instant::now(), &mut SeedableRng::seed_from_u64(1));
            let seconds = [0, 1, 19, 20, 21].into_iter().filter(|&second| {
                let now = start + Duration::from_secs(second);
                proxies.poll_dial(is_enrolled, random, now).is_some_and(|it| it.0.len() == 2)
            });
            assert_eq!(Vec::from_iter(seconds), expected_seconds);
            assert!(!proxies.is_active());
        }
    }
}
