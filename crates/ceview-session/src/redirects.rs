//! Moves direct connections off a replica that has more than its share (R31).

use std::collections::BTreeMap;
use std::time::Duration;

use ceview_model::control::ControllerMessage;
use ceview_rollout::{Mesh, ReplicaId};

/// Each move costs a TLS handshake, which competes with fan-out.
const MAX_MOVES_PER_INTERVAL: u32 = 250;
/// An excess below this, or below a sixth of the mean, is not worth the handshakes.
const MIN_EXCESS: u32 = 8;

/// The redirects for the next nodes that send a heartbeat.
#[derive(Debug, Default)]
pub struct Redirects {
    addresses: Vec<String>,
}

impl Redirects {
    /// The interval at which the caller replaces the plan.
    pub const INTERVAL: Duration = Duration::from_secs(1);

    pub fn new(replica: ReplicaId, mesh: &Mesh) -> Self {
        let mut loads = BTreeMap::from_iter(mesh.iter_replica_sequences().map(|(id, _)| (id, 0)));
        for node in mesh.iter_nodes().filter(|node| node.path.proxy_id.is_none()) {
            node.replica
                .and_then(|id| loads.get_mut(&id))
                .into_iter()
                .for_each(|count| *count += 1);
        }
        Self::from_loads(replica, &Vec::from_iter(loads), &mesh.cluster().controllers)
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
        let total_deficit: u32 = serving.iter().map(|&(_, count)| mean.saturating_sub(count)).sum();
        let excess = own_count.saturating_sub(mean);
        if excess < MIN_EXCESS.max(mean / 6) || total_deficit == 0 {
            return Self::default();
        }
        // Half at a time, because the counts lag behind the moves.
        let move_count = u64::from(excess.div_ceil(2).min(MAX_MOVES_PER_INTERVAL));
        let shares = serving.iter().flat_map(|&(address, count)| {
            let share =
                move_count * u64::from(mean.saturating_sub(count)) / u64::from(total_deficit);
            std::iter::repeat_n(address.clone(), share as usize)
        });
        Self { addresses: shares.collect() }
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
        assert!(plan(2, [300, 300, 0]).addresses.is_empty());
        assert!(plan(0, [225, 225, 150]).addresses.is_empty());
    }
}
