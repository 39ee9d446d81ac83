//! Moves direct connections and uplinks off a replica that has more than its share (R31).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ceview_model::control::ControllerMessage;
use ceview_rollout::{Mesh, ReplicaId};

use crate::uplink_moves::UplinkMoves;

/// Each move costs a TLS handshake, which competes with fan-out.
const MAX_MOVES_PER_INTERVAL: u32 = 250;
/// A distance from the mean below this, or below a sixth of the mean, is not worth the handshakes.
const MIN_IMBALANCE: u32 = 8;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(4);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(256);

/// Spaces the redirects of one connection. A move can fail once, as when its target has just stopped,
/// or always, as behind a firewall, and the node pays for the bytes of each attempt.
#[derive(Debug)]
pub(crate) struct RedirectBackoff {
    next_at: Instant,
    delay: Duration,
}

impl RedirectBackoff {
    pub fn new(now: Instant) -> Self {
        Self { next_at: now, delay: FIRST_RETRY_DELAY }
    }

    /// Calls `take_redirect` only if the connection may get another redirect.
    pub fn poll_redirect<Redirect>(
        &mut self,
        take_redirect: impl FnOnce() -> Option<Redirect>,
        now: Instant,
    ) -> Option<Redirect> {
        let redirect = (self.next_at <= now).then(take_redirect)??;
        self.next_at = now + self.delay;
        self.delay = MAX_RETRY_DELAY.min(2 * self.delay);
        Some(redirect)
    }
}

/// The redirects for the next nodes that send a heartbeat.
#[derive(Debug, Default)]
pub struct Redirects {
    addresses: Vec<String>,
    pub(crate) uplink_moves: UplinkMoves,
}

impl Redirects {
    /// The interval at which the caller replaces the plan.
    pub const INTERVAL: Duration = Duration::from_secs(1);

    pub fn new(replica: ReplicaId, mesh: &Mesh) -> Self {
        // A replica that has failed stays in the state, without nodes, until `replica_timeout`.
        let loads = mesh.iter_reporting_replicas().map(|id| (id, mesh.count_sessions(id)));
        let loads = BTreeMap::from_iter(loads);
        let [direct, proxied] =
            [0, 1].map(|index| Vec::from_iter(loads.iter().map(|(&id, it)| (id, it[index]))));
        let uplink_moves = UplinkMoves::new(replica, &proxied);
        Self { uplink_moves, ..Self::from_loads(replica, &direct, &mesh.cluster().controllers) }
    }

    pub fn take_message(&mut self) -> Option<ControllerMessage> {
        self.addresses
            .pop()
            .map(|address| ControllerMessage::Redirect { address, is_optional: false })
    }

    fn from_loads(replica: ReplicaId, loads: &[(ReplicaId, u32)], addresses: &[String]) -> Self {
        let count_nodes = |address: &str| {
            let runs = loads.iter().filter(|(replica, _)| replica.has_address(address));
            runs.map(|&(_, node_count)| node_count).reduce(|total, node_count| total + node_count)
        };
        let serving: Vec<_> =
            addresses.iter().filter_map(|it| Some((it, count_nodes(it)?))).collect();
        let Some(&(_, own_count)) =
            serving.iter().find(|(address, _)| replica.has_address(address))
        else {
            return Self::default();
        };
        let mean = serving.iter().map(|&(_, count)| count).sum::<u32>() / serving.len() as u32;
        let excess = own_count.saturating_sub(mean);
        let mut deficits = Vec::from_iter(
            serving.iter().map(|&(address, count)| (mean.saturating_sub(count), address)),
        );
        let max_deficit = deficits.iter().map(|&(deficit, _)| deficit).max().unwrap_or(0);
        if excess.max(max_deficit) < MIN_IMBALANCE.max(mean / 6) {
            return Self::default();
        }
        // Half at a time, because the counts lag behind the moves.
        let moves = (0..excess.div_ceil(2).min(MAX_MOVES_PER_INTERVAL)).map_while(|_| {
            let (deficit, address) = deficits.iter_mut().max()?;
            *deficit = deficit.checked_sub(1)?;
            Some(address.clone())
        });
        Self { addresses: moves.collect(), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use ceview_rollout::{Command, Entry, Stamp};

    use super::*;

    const ADDRESSES: [&str; 4] = ["a:1", "b:1", "c:1", "d:1"];

    fn plan_moves(index: usize, counts: &[u32]) -> Vec<String> {
        let replicas = ADDRESSES.map(|address| ReplicaId::new(address, 7));
        let loads: Vec<_> = replicas.into_iter().zip(counts.iter().copied()).collect();
        Redirects::from_loads(replicas[index], &loads, &ADDRESSES.map(String::from)).addresses
    }

    #[test]
    fn only_a_replica_above_the_mean_redirects_and_only_to_reporting_replicas() {
        assert_eq!(plan_moves(0, &[300, 300, 0]), vec!["c:1"; 50]);
        assert!(plan_moves(2, &[300, 300, 0]).is_empty());
        assert!(plan_moves(0, &[215, 215, 170]).is_empty());
    }

    #[test]
    fn every_distribution_of_60_nodes_ends_less_than_8_from_the_mean() {
        let starts = (0..=60).flat_map(|first| {
            (0..=60 - first).flat_map(move |second| {
                let rest = 60 - first - second;
                (0..=rest).map(move |third| [first, second, third, rest - third])
            })
        });
        for start in starts.filter(|counts| counts.is_sorted()) {
            let mut counts = start;
            for _ in 0..6 {
                let plans = [0, 1, 2, 3].map(|index| (index, plan_moves(index, &counts)));
                for (source, targets) in plans {
                    for target in targets {
                        counts[source] -= 1;
                        counts[ADDRESSES.iter().position(|it| *it == target).unwrap()] += 1;
                    }
                }
            }
            let is_balanced = counts.iter().all(|count| count.abs_diff(15) < MIN_IMBALANCE);
            assert!(is_balanced, "start={start:?} counts={counts:?}");
        }
    }

    #[test]
    fn a_replica_that_has_been_silent_for_a_second_is_no_target() {
        let replicas = ADDRESSES.map(|address| ReplicaId::new(address, 7));
        let mut mesh = Mesh::default();
        for (monotonic_ms, replica) in [(0, replicas[1]), (600, replicas[0]), (1200, replicas[0])] {
            let stamp = Stamp { clock_id: 1, monotonic_ms, unix_ms: monotonic_ms };
            let command = Command::Reports { replica, sequence: monotonic_ms, reports: Vec::new() };
            mesh.apply(&Entry { stamp, command }, &mut ());
        }
        assert_eq!(mesh.iter_replica_sequences().count(), 2);
        assert_eq!(Vec::from_iter(mesh.iter_reporting_replicas()), [replicas[0]]);
    }

    #[test]
    fn a_connection_that_stays_is_redirected_again_soon_and_then_rarely() {
        let start = Instant::now();
        let mut backoff = RedirectBackoff::new(start);
        let build =
            || Some(ControllerMessage::Redirect { address: "a:1".into(), is_optional: false });
        let times = (0..800).filter(|&second| {
            backoff.poll_redirect(build, start + Duration::from_secs(second)).is_some()
        });
        assert_eq!(Vec::from_iter(times), [0, 4, 12, 28, 60, 124, 252, 508, 764]);
    }
}
