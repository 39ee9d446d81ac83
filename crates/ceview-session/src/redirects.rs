//! Moves nodes off a replica that has more than its share.

use std::time::Duration;

use ceview_model::control::ControllerMessage;
use ceview_rollout::{Mesh, ReplicaId};

/// Each move costs a TLS handshake, which competes with fan-out.
const MAX_MOVES_PER_INTERVAL: u32 = 500;
/// An imbalance below this, or below a tenth of the mean, is not worth the handshakes.
const MIN_IMBALANCE: u32 = 8;
/// Up to this multiple of the mean load, a replica keeps the nodes to which it is nearest.
const MAX_LOAD_FACTOR: u32 = 2;

/// The redirects for the next nodes that send a heartbeat.
#[derive(Debug, Default)]
pub struct Redirects {
    addresses: Vec<String>,
    is_optional: bool,
}

impl Redirects {
    /// The interval at which the caller replaces the plan.
    pub const INTERVAL: Duration = Duration::from_secs(2);

    pub fn new(replica: ReplicaId, mesh: &Mesh) -> Self {
        let loads: Vec<_> = mesh.iter_replica_loads().collect();
        Self::from_loads(replica, &loads, &mesh.cluster().controllers)
    }

    pub fn take_message(&mut self) -> Option<ControllerMessage> {
        self.addresses
            .pop()
            .map(|address| ControllerMessage::Redirect { address, is_optional: self.is_optional })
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
        let total_deficit: u32 = serving.iter().map(|&(_, count)| mean.saturating_sub(count)).sum();
        if total_deficit < MIN_IMBALANCE.max(mean / 10) {
            return Self::default();
        }
        let excess = own_count.saturating_sub(mean);
        // Half at a time, because the counts lag behind the moves.
        let move_count = u64::from(excess.div_ceil(2).min(MAX_MOVES_PER_INTERVAL));
        let shares = serving.iter().flat_map(|&(address, count)| {
            let share =
                move_count * u64::from(mean.saturating_sub(count)) / u64::from(total_deficit);
            std::iter::repeat_n(address.clone(), share as usize)
        });
        Self { addresses: shares.collect(), is_optional: own_count <= MAX_LOAD_FACTOR * mean }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_overloaded_replica_redirects_and_only_to_reporting_replicas() {
        let addresses = ["a:1", "b:1", "c:1", "down:1"].map(String::from);
        let replicas = addresses.each_ref().map(|address| ReplicaId::new(address, 7));
        let plan = |index: usize, counts: [u32; 3]| {
            let loads: Vec<_> = replicas.into_iter().zip(counts).collect();
            Redirects::from_loads(replicas[index], &loads, &addresses)
        };
        assert_eq!(plan(0, [300, 300, 0]).addresses, vec!["c:1"; 50]);
        assert!(plan(0, [300, 300, 0]).is_optional && !plan(0, [500, 50, 50]).is_optional);
        assert!(plan(2, [300, 300, 0]).addresses.is_empty());
        assert!(plan(0, [210, 200, 190]).addresses.is_empty());
    }
}
