//! Asks proxies to leave a replica that has far more than its share of proxied sessions (R31).

use std::time::{Duration, Instant};

use ceview_proxy::Balance;
use ceview_rollout::ReplicaId;

use crate::Redirects;
use crate::redirects::RedirectBackoff;

/// A move can take a site to another region, which delays its rule changes. An excess below this, or
/// below a sixth of the mean, costs the replica less than that.
const MIN_EXCESS: u32 = 6000;
/// Each moved session costs a TLS handshake.
const MAX_SESSIONS_PER_INTERVAL: u32 = 2000;
/// A request covers several pings of the proxy.
const REQUEST_TIME: Duration = Duration::from_secs(1);

/// The moves of one [`Redirects::INTERVAL`].
#[derive(Debug, Default)]
pub(crate) struct UplinkMoves {
    /// This replica's proxied sessions beyond the mean.
    excess: u32,
    /// The sessions that may still be asked to move.
    budget: u32,
}

impl UplinkMoves {
    /// `loads` has the proxied sessions of each reporting replica.
    pub fn new(replica: ReplicaId, loads: &[(ReplicaId, u32)]) -> Self {
        let Some(&(_, own_count)) = loads.iter().find(|it| it.0 == replica) else {
            return Self::default();
        };
        let mean = loads.iter().map(|it| it.1).sum::<u32>() / loads.len() as u32;
        let excess = own_count.saturating_sub(mean);
        let is_overloaded = excess > MIN_EXCESS.max(mean / 6);
        // An excess that no move could reduce does not keep a proxy from returning to this replica.
        let excess = if excess > MIN_EXCESS / 4 { excess } else { 0 };
        Self { excess, budget: if is_overloaded { MAX_SESSIONS_PER_INTERVAL } else { 0 } }
    }

    fn take_move(&mut self, session_count: usize) -> Option<()> {
        (self.budget > 0 && session_count > 0)
            .then(|| self.budget = self.budget.saturating_sub(session_count as u32))
    }
}

/// Decides what the pongs of one uplink say.
pub struct UplinkBalancer {
    backoff: RedirectBackoff,
    request_ends_at: Instant,
}

impl UplinkBalancer {
    pub fn new(now: Instant) -> Self {
        Self { backoff: RedirectBackoff::new(now), request_ends_at: now }
    }

    /// The caller calls this at least twice a second.
    pub fn poll_balance(
        &mut self,
        redirects: &mut Redirects,
        session_count: usize,
        now: Instant,
    ) -> Balance {
        let moves = &mut redirects.uplink_moves;
        if self.backoff.poll_redirect(|| moves.take_move(session_count), now).is_some() {
            self.request_ends_at = now + REQUEST_TIME;
        }
        match (now < self.request_ends_at, moves.excess) {
            (true, _) => Balance::Move,
            (false, 0) => Balance::Light,
            (false, _) => Balance::Heavy,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns what each of 30 uplinks of the first replica, with 100 sessions each, is told.
    fn list_balances(counts: [u32; 3]) -> Vec<Balance> {
        let loads = Vec::from_iter((0..).map(ReplicaId).zip(counts));
        let (mut redirects, now) = (Redirects::default(), Instant::now());
        redirects.uplink_moves = UplinkMoves::new(ReplicaId(0), &loads);
        (0..30).map(|_| UplinkBalancer::new(now).poll_balance(&mut redirects, 100, now)).collect()
    }

    #[test]
    fn only_a_replica_far_above_the_mean_moves_uplinks_and_only_some_at_a_time() {
        assert_eq!(list_balances([30_000, 31_000, 29_000]), [Balance::Light; 30]);
        assert_eq!(list_balances([35_000, 30_000, 25_000]), [Balance::Heavy; 30]);
        let expected = [&[Balance::Move; 20][..], &[Balance::Heavy; 10]].concat();
        assert_eq!(list_balances([69_000, 25_000, 20_000]), expected);
    }

    #[test]
    fn a_proxy_that_stays_is_asked_again_less_and_less_often() {
        let (start, loads) = (Instant::now(), [(ReplicaId(0), 50_000), (ReplicaId(1), 0)]);
        let (mut balancer, mut redirects) = (UplinkBalancer::new(start), Redirects::default());
        let seconds = (0..60).filter(|&second| {
            redirects.uplink_moves = UplinkMoves::new(ReplicaId(0), &loads);
            let now = start + Duration::from_secs(second);
            balancer.poll_balance(&mut redirects, 100, now) == Balance::Move
        });
        assert_eq!(Vec::from_iter(seconds), [0, 4, 12, 28]);
    }
}
