//! Records what the operator API reports, for the checker to compare with what the nodes did.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ceview_api::{Change, ChangeFilter, ChangeKind, ChangeState, Node, NodeFilter, NodeState};
use ceview_checker::{self as checker, Event, ObservedChange, Timestamp};
use rand::seq::IndexedRandom;

use super::Coordinator;
use crate::plan::CONTROL_ONLY_PREFIX;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Listing a larger fleet this often would disturb the measurements, so it is sampled.
const MAX_LISTED_NODE_COUNT: usize = 300;
const SAMPLED_NODE_COUNT: usize = 5;
/// The actor of a change that no operator requested.
const CLUSTER_ACTOR: &str = "ceview";

/// Enrolling with a replacement token revokes the old identity, which is a change without a request.
#[derive(Default)]
pub struct Revocations {
    pub requested_ids: BTreeSet<u64>,
    pub replacement_count: usize,
}

impl Revocations {
    /// Removes one unrequested revocation for each replacement. The checker reports any further one.
    fn remove_replacements(&self, changes: &mut Vec<Change>) {
        let is_unrequested = |change: &mut Change| {
            change.kind == ChangeKind::Revocation && !self.requested_ids.contains(&change.id)
        };
        changes.extract_if(.., is_unrequested).take(self.replacement_count).for_each(drop);
    }
}

impl Coordinator {
    pub(super) fn record_changes(
        &self,
        read_started_at: Timestamp,
        changes: &[Change],
        is_full_list: bool,
    ) {
        // The checker judges an access grant by its traffic alone.
        let changes =
            changes.iter().filter(|it| it.kind != ChangeKind::Access).map(convert_change).collect();
        self.history.record(Event::Observed { read_started_at, changes, is_full_list });
    }

    pub(super) async fn wait_for_change_state(
        &self,
        id: u64,
        state: ChangeState,
    ) -> Result<Change> {
        let started_at = Timestamp::now();
        let change = self.get_client().wait_for_change(id, state).await?;
        self.record_changes(started_at, std::slice::from_ref(&change), false);
        Ok(change)
    }

    /// Records between which nodes the `enforced` rule change `id` says that traffic can still pass.
    pub(super) async fn observe_open_flows(self: Arc<Self>, id: u64) -> Result<()> {
        let detail = self.get_client().get_change(id, ceview_api::MAX_PAGE_SIZE).await?;
        // A removed node, or an earlier instance of one, has a suffix.
        let find_node =
            |name: &str| self.plan.fleet.find_node(name.split('~').next().unwrap_or(name));
        let pairs = detail
            .open_flows
            .iter()
            .filter(|flow| {
                !self.is_control_only(&flow.source) && !self.is_control_only(&flow.destination)
            })
            .map(|flow| Ok([find_node(&flow.source)?, find_node(&flow.destination)?]));
        let is_whole = detail.open_flows.len() as u64 == detail.open_flow_count;
        self.history.record(Event::OpenFlows {
            change: id,
            pairs: is_whole.then_some(pairs.collect::<Result<_>>()?),
        });
        Ok(())
    }

    pub(super) async fn list_nodes(&self) -> Result<Vec<Node>> {
        let nodes = self.get_client().list_nodes(&NodeFilter::default()).await?;
        nodes.iter().try_for_each(|node| self.record_node(node))?;
        Ok(nodes)
    }

    /// Lists the nodes that are not live. A list of all would take seconds at the size of a run
    /// with control-only nodes.
    pub(super) async fn list_inactive_nodes(&self) -> Result<Vec<Node>> {
        let mut nodes = Vec::new();
        for state in [NodeState::Offline, NodeState::CutOff, NodeState::Revoked] {
            let filter = NodeFilter { state: Some(state), ..NodeFilter::default() };
            nodes.extend(self.get_client().list_nodes(&filter).await?);
        }
        nodes.iter().try_for_each(|node| self.record_node(node))?;
        Ok(nodes)
    }

    fn is_control_only(&self, name: &str) -> bool {
        self.plan.control_only.is_some() && name.starts_with(CONTROL_ONLY_PREFIX)
    }

    pub(super) async fn sample_nodes(self: Arc<Self>) -> Result<()> {
        let nodes = &self.plan.fleet.nodes;
        let mut rng = crate::plan::create_rng(self.plan.seed, "samples");
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            if self.plan.count_nodes() <= MAX_LISTED_NODE_COUNT {
                self.list_nodes().await?;
                continue;
            }
            for node in Vec::from_iter(nodes.sample(&mut rng, SAMPLED_NODE_COUNT)) {
                self.record_node(&self.get_client().get_node(&node.name, 1).await?.node)?;
            }
        }
    }

    /// Each read that finds a change still queued shows that its rules are not in force yet, and
    /// extends its `queued_ms`.
    pub(super) async fn sample_queue(self: Arc<Self>) -> Result<()> {
        let filter = ChangeFilter { open: true, kind: Some(ChangeKind::Policy) };
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            if self.changes.lock().iter().any(|change| change.state == ChangeState::Queued) {
                let started_at = Timestamp::now();
                let changes = self.get_client().list_changes(&filter, usize::MAX).await?;
                self.record_changes(started_at, &changes, false);
            }
        }
    }

    pub(super) async fn observe_final_state(&self) -> Result<()> {
        let client = self.get_client().clone().with_timeout(self.plan.scenario.recovery_timeout);
        let started_at = Timestamp::now();
        let mut changes = client.list_changes(&ChangeFilter::default(), usize::MAX).await?;
        self.revocations.lock().remove_replacements(&mut changes);
        let is_after_resync = |it: &mut Change| {
            it.kind == ChangeKind::KeyRotation
                && it.actor == CLUSTER_ACTOR
                && it.description.ends_with("after a resync")
        };
        let count = changes.extract_if(.., is_after_resync).count() as u64;
        self.history.record(Event::ResyncRotations { count });
        self.record_changes(started_at, &changes, true);
        let listed_at = tokio::time::Instant::now();
        self.list_nodes().await?;
        self.record_time_since("node_list_ms", listed_at);
        Ok(())
    }

    fn record_node(&self, node: &Node) -> Result<()> {
        let state = match node.state {
            _ if self.is_control_only(&node.name) => return Ok(()),
            NodeState::Live => checker::NodeState::Live,
            NodeState::Offline => checker::NodeState::Offline,
            NodeState::CutOff => checker::NodeState::CutOff,
            NodeState::Reserved | NodeState::Revoked => return Ok(()),
        };
        self.history.record(Event::Reported {
            node: self.plan.fleet.find_node(&node.name)?,
            generation: node.generation,
            state,
        });
        Ok(())
    }
}

fn convert_change(change: &Change) -> ObservedChange {
    let kind = match change.kind {
        ChangeKind::Policy => checker::ChangeKind::Policy,
        ChangeKind::Renumber => checker::ChangeKind::Renumber,
        ChangeKind::KeyRotation => checker::ChangeKind::KeyRotation,
        ChangeKind::Access => unreachable!("`record_changes` omits these"),
        ChangeKind::Adoption => unreachable!("no scenario adopts a mesh"),
        ChangeKind::Revocation => checker::ChangeKind::Revocation,
    };
    let state = match change.state {
        ChangeState::Queued => checker::ChangeState::Queued,
        ChangeState::Running => checker::ChangeState::Running,
        ChangeState::Enforced => checker::ChangeState::Enforced,
        ChangeState::Complete => checker::ChangeState::Complete,
        ChangeState::Aborted => checker::ChangeState::Aborted,
    };
    let is_enforced = change.enforced_unix_ms.is_some();
    ObservedChange { id: change.id, kind, state, generation: change.generation, is_enforced }
}
