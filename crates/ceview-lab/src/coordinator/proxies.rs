//! Finds out which nodes use which proxies, from the nodes themselves.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::Coordinator;
use super::setup::{POLL_INTERVAL, PROGRESS_INTERVAL};
use crate::machine::messages::MachineRequest;
use crate::plan::create_rng;

impl Coordinator {
    /// Waits until each node that can reach a proxy has had a session through one.
    pub(super) async fn wait_for_proxies(&self) -> Result<()> {
        if !self.plan.uplinks.iter().any(|uplink| uplink.has_proxy) {
            return Ok(());
        }
        let started_at = Instant::now();
        let mut next_progress_at = started_at + PROGRESS_INTERVAL;
        loop {
            let tally = self.machines.call_hosts(&MachineRequest::CountSessions).await?;
            let Some(&first) = tally.unmoved_nodes.first() else { break };
            if Instant::now() >= next_progress_at {
                let (count, name) =
                    (tally.unmoved_nodes.len(), &self.plan.fleet.get_node(first).name);
                self.print(&format!("{count} nodes have not moved to a proxy, such as {name}"));
                next_progress_at += PROGRESS_INTERVAL;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.record_time_since("proxy_move_ms", started_at);
        let duration = started_at.elapsed();
        let proxied_count = self.list_proxies().await?.into_values().flatten().count();
        self.record_measurement("proxied_node_count", proxied_count as f64);
        self.print(&format!("{proxied_count} nodes moved to proxies in {duration:.2?}"));
        Ok(())
    }

    /// Returns the proxy, or `None`, of each node that has a session.
    pub(super) async fn list_proxies(&self) -> Result<HashMap<u32, Option<u32>>> {
        let tally = self.machines.call_hosts(&MachineRequest::ListProxies).await?;
        Ok(tally.proxy_by_node.into_iter().collect())
    }

    /// Returns a sorted sample of those sorted `candidates` that carry other nodes' sessions.
    pub(super) async fn select_proxies(
        &self,
        fault_name: &str,
        candidates: &[u32],
        fraction: f64,
    ) -> Result<Vec<u32>> {
        let mut session_counts = BTreeMap::<u32, u64>::new();
        for (node, proxy) in self.list_proxies().await? {
            let proxy = proxy.filter(|it| *it != node && candidates.binary_search(it).is_ok());
            proxy.into_iter().for_each(|proxy| *session_counts.entry(proxy).or_default() += 1);
        }
        ensure!(!session_counts.is_empty(), "none of its nodes carries a session");
        let count = (session_counts.len() as f64 * fraction).ceil() as usize;
        let mut rng = create_rng(self.plan.seed, &format!("proxies/{fault_name}"));
        let selected = BTreeMap::from_iter(session_counts.into_iter().sample(&mut rng, count));
        let session_count = selected.values().sum::<u64>() as f64;
        self.record_measurement(format!("{fault_name}.session_count"), session_count);
        Ok(selected.into_keys().collect())
    }
}
