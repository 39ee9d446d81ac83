//! Matches nodes' usage reports to the queries that this controller has open.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{NodeId, UsageQuery, UsageReport};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// How long one query waits for silent nodes.
pub const REPORT_TIMEOUT: Duration = Duration::from_millis(600);
/// Bounds the memory of one query. A node whose report would exceed it counts as silent.
const MAX_USE_COUNT: usize = 2_000_000;

/// Asks a controller to query those of `nodes` that are connected to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct UsageRequest {
    pub query: UsageQuery,
    pub nodes: RoaringBitmap,
    /// The nodes that are asked although their link is metered, each with its `excluded_peers`.
    pub metered_nodes: HashMap<NodeId, Vec<NodeId>>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct UsageResponse {
    pub reports: Vec<(NodeId, UsageReport)>,
    /// The nodes that were not asked, because their link is metered.
    pub skipped_nodes: RoaringBitmap,
}

#[derive(Default)]
struct Collection {
    pending_nodes: RoaringBitmap,
    reports: Vec<(NodeId, UsageReport)>,
    use_count: usize,
    completion: Arc<Notify>,
}

#[derive(Default)]
pub struct UsageQueries(Mutex<HashMap<u32, Collection>>);

/// Ends its query when it is dropped.
pub struct OpenQuery<'a> {
    pub id: u32,
    queries: &'a UsageQueries,
    completion: Arc<Notify>,
}

impl UsageQueries {
    pub fn open_query(&self, pending_nodes: RoaringBitmap) -> OpenQuery<'_> {
        let mut queries = self.0.lock();
        let mut ids = std::iter::repeat_with(rand::random);
        let id = ids.find(|id| !queries.contains_key(id)).expect("the iterator is infinite");
        let completion = Arc::<Notify>::default();
        if pending_nodes.is_empty() {
            completion.notify_one();
        }
        queries.insert(
            id,
            Collection { pending_nodes, completion: completion.clone(), ..Collection::default() },
        );
        OpenQuery { id, queries: self, completion }
    }

    /// Ignores a report that is late, repeated or unsolicited.
    pub fn add_report(&self, node_id: NodeId, report: UsageReport) {
        let mut queries = self.0.lock();
        let Some(collection) = queries.get_mut(&report.query_id) else { return };
        if collection.pending_nodes.remove(node_id.0)
            && collection.use_count + report.uses.len() <= MAX_USE_COUNT
        {
            collection.use_count += report.uses.len();
            collection.reports.push((node_id, report));
        }
        if collection.pending_nodes.is_empty() {
            collection.completion.notify_one();
        }
    }
}

impl OpenQuery<'_> {
    pub async fn wait_for_reports(self) -> Vec<(NodeId, UsageReport)> {
        let _ = tokio::time::timeout(REPORT_TIMEOUT, self.completion.notified()).await;
        self.queries
            .0
            .lock()
            .get_mut(&self.id)
            .map(|it| std::mem::take(&mut it.reports))
            .unwrap_or_default()
    }
}

impl Drop for OpenQuery<'_> {
    fn drop(&mut self) {
        self.queries.0.lock().remove(&self.id);
    }
}
