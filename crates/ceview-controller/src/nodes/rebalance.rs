//! Follows the cluster description, and moves nodes off this replica while it has too many.

use std::sync::Arc;
use std::time::Duration;

use ceview_rollout::ReplicaId;
use parking_lot::Mutex;

use super::Server;

const INTERVAL: Duration = Duration::from_secs(2);
/// Each move costs a TLS handshake, which competes with fan-out.
const MAX_MOVES_PER_INTERVAL: u32 = 500;
/// An imbalance below this, or below a tenth of the mean, is not worth the handshakes.
const MIN_IMBALANCE: u32 = 8;

/// The addresses to which the next nodes that send a heartbeat are redirected.
#[derive(Default)]
pub struct Redirects(Mutex<Vec<String>>);

impl Redirects {
    pub fn take(&self) -> Option<String> {
        self.0.lock().pop()
    }
}

pub async fn watch_loads(server: Arc<Server>) {
    loop {
        let state = server.state.clone();
        let read = move || {
            let mesh = state.read();
            (mesh.cluster().clone(), mesh.iter_replica_loads().collect::<Vec<_>>())
        };
        let Ok((cluster, loads)) = tokio::task::spawn_blocking(read).await else { return };
        *server.redirects.0.lock() =
            plan_redirects(server.replica_id, &loads, &cluster.controllers);
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Returns one address for each node that `replica` should give away.
fn plan_redirects(
    replica: ReplicaId,
    loads: &[(ReplicaId, u32)],
    addresses: &[String],
) -> Vec<String> {
    let count_nodes = |address: &str| {
        let runs = loads.iter().filter(|(replica, _)| replica.has_address(address));
        runs.map(|&(_, node_count)| node_count).reduce(|total, node_count| total + node_count)
    };
    let serving: Vec<_> = addresses.iter().filter_map(|it| Some((it, count_nodes(it)?))).collect();
    let Some(&(_, own_count)) = serving.iter().find(|(address, _)| replica.has_address(address))
    else {
        return Vec::new();
    };
    let mean = serving.iter().map(|&(_, count)| count).sum::<u32>() / serving.len() as u32;
    let total_deficit: u32 = serving.iter().map(|&(_, count)| mean.saturating_sub(count)).sum();
    let excess = own_count.saturating_sub(mean);
    if total_deficit < MIN_IMBALANCE.max(mean / 10) {
        return Vec::new();
    }
    // Half at a time, because the counts lag behind the moves.
    let move_count = u64::from(excess.div_ceil(2).min(MAX_MOVES_PER_INTERVAL));
    let shares = serving.iter().flat_map(|&(address, count)| {
        let share = move_count * u64::from(mean.saturating_sub(count)) / u64::from(total_deficit);
        std::iter::repeat_n(address.clone(), share as usize)
    });
    shares.collect()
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
            plan_redirects(replicas[index], &loads, &addresses)
        };
        assert_eq!(plan(0, [300, 300, 0]), vec!["c:1"; 50]);
        assert!(plan(2, [300, 300, 0]).is_empty());
        assert!(plan(0, [210, 200, 190]).is_empty());
    }
}
