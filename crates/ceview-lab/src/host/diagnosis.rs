//! Says what the full agents of a host wait for, when a phase of the run is slow.

use std::collections::BTreeMap;
use std::time::Duration;

use ceview_agent::StatusReport;
use futures::future::join_all;

use super::HostProcess;
use super::messages::{OutgoingFlow, Tally};
use super::node::LabNode;

/// A status lists every peer, so only this many waiting nodes of a host are asked for theirs.
const MAX_SAMPLE_COUNT: usize = 100;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

async fn read_status(node: &LabNode) -> Result<StatusReport, String> {
    let handle = node.with_handle(Clone::clone).ok_or("is not running")?;
    let status = tokio::time::timeout(STATUS_TIMEOUT, handle.get_status()).await;
    let status = status.map_err(|_| format!("gives no status within {STATUS_TIMEOUT:?}"))?;
    status.map_err(|error| format!("has stopped: {error}"))
}

/// Names the first step that `node` lacks, on the way to a reply on `flow`.
async fn find_cause(node: &LabNode, flow: Option<&OutgoingFlow>) -> String {
    let status = match read_status(node).await {
        Ok(status) => status,
        Err(cause) => return cause,
    };
    if status.controller.is_none() {
        // The address before the cause would make each finding unique.
        let cause = status.error.as_deref().and_then(|error| error.split_once(": "));
        return format!("has no controller: {}", cause.map_or("no attempt has failed", |it| it.1));
    }
    if let Some(reason) = status.stop_reason {
        return format!("has a controller, and does not forward: {reason:?}");
    }
    let Some(flow) = flow else { return "has recovered".into() };
    match status.peers.iter().find(|peer| peer.name == flow.destination_name) {
        None => "has no peering with its destination",
        Some(peer) if peer.endpoint.is_none() => {
            "has a peering, and no endpoint of its destination"
        }
        Some(peer) if !peer.has_session => "has a peering, and no tunnel to its destination",
        Some(peer) if peer.is_relayed => "has a relayed tunnel, and no reply",
        Some(_) => "has a direct tunnel, and no reply",
    }
    .into()
}

impl HostProcess {
    /// Estimates how many nodes wait for each cause, and counts the unanswered flows of each destination.
    pub(super) async fn diagnose_waiting_nodes(&self) -> Tally {
        let (mut waiting, mut flow_counts) = (Vec::new(), BTreeMap::<u32, u64>::new());
        for node in self.nodes.values().filter(|node| !node.platform.link.is_impaired()) {
            let flows = node.list_unanswered_flows();
            flows.iter().for_each(|it| *flow_counts.entry(it.flow.destination).or_default() += 1);
            if !flows.is_empty() || !node.is_forwarding() || node.get_controller().is_none() {
                waiting.push((node, flows.first().copied()));
            }
        }
        let step = waiting.len().div_ceil(MAX_SAMPLE_COUNT).max(1);
        let diagnose = Vec::from_iter(waiting.chunks(step).map(|chunk| async {
            let cause = find_cause(chunk[0].0, chunk[0].1).await;
            (format!("a node {cause}"), chunk.len() as u64)
        }));
        let findings = join_all(diagnose).await;
        Tally { findings, flow_counts: flow_counts.into_iter().collect(), ..Tally::default() }
    }

    /// Describes those of the nodes with `indexes` that run here.
    pub(super) async fn describe_nodes(&self, indexes: &[u32]) -> Tally {
        let mut tally = Tally::default();
        for node in self.select_nodes(indexes) {
            let description = read_status(&node).await.map(|status| {
                format!(
                    "has controller={:?} proxy={:?} generation={} peers={} tunnels={} connections={} \
                     stop_reason={:?} error={:?} drops={:?}",
                    status.controller,
                    status.proxy,
                    status.generation,
                    status.peers.len(),
                    status.tunnel_count,
                    status.control.connection_count,
                    status.stop_reason,
                    status.error,
                    status.drops
                )
            });
            let description = description.unwrap_or_else(|cause| cause);
            tally.findings.push((format!("{} {description}", node.setup.name), 1));
        }
        tally
    }
}
