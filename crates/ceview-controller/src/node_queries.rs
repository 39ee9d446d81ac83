//! Matches nodes' reports to the queries that this controller has open.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::diagnostics::{DiagnosticQuery, DiagnosticReport};
use ceview_model::{NodeId, UsageQuery, UsageReport};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// How long one usage query waits for silent nodes.
pub const REPORT_TIMEOUT: Duration = Duration::from_millis(600);
/// Bounds the memory of one query. A node whose report would exceed it counts as silent.
const MAX_ENTRY_COUNT: usize = 2_000_000;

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

/// Asks a controller to query `node_id`, if that is connected to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct DiagnosticRequest {
    pub node_id: NodeId,
    pub query: DiagnosticQuery,
    /// How long the controller waits for the report.
    pub timeout: Duration,
}

/// A node's answer to a query.
pub trait QueryReport {
    fn get_query_id(&self) -> u32;
    fn count_entries(&self) -> usize;
}

impl QueryReport for UsageReport {
    fn get_query_id(&self) -> u32 {
        self.query_id
    }

    fn count_entries(&self) -> usize {
        self.uses.len()
    }
}

impl QueryReport for DiagnosticReport {
    fn get_query_id(&self) -> u32 {
        self.query_id
    }

    fn count_entries(&self) -> usize {
        1
    }
}

struct Collection<R> {
    pending_nodes: RoaringBitmap,
    reports: Vec<(NodeId, R)>,
    entry_count: usize,
    completion: Arc<Notify>,
}

/// The open queries that nodes answer with an `R`.
pub struct NodeQueries<R>(Mutex<HashMap<u32, Collection<R>>>);

impl<R> Default for NodeQueries<R> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

/// Ends its query when it is dropped.
pub struct OpenQuery<'a, R> {
    pub id: u32,
    queries: &'a NodeQueries<R>,
    completion: Arc<Notify>,
}

impl<R: QueryReport> NodeQueries<R> {
    pub fn open_query(&self, pending_nodes: RoaringBitmap) -> OpenQuery<'_, R> {
        let mut queries = self.0.lock();
        let mut ids = std::iter::repeat_with(rand::random);
        let id = ids.find(|id| !queries.contains_key(id)).expect("the iterator is infinite");
        let completion = Arc::<Notify>::default();
        if pending_nodes.is_empty() {
            completion.notify_one();
        }
        queries.insert(
            id,
            Collection {
                pending_nodes,
                reports: Vec::new(),
                entry_count: 0,
                completion: completion.clone(),
            },
        );
        OpenQuery { id, queries: self, completion }
    }

    /// Ignores a report that is late, repeated or unsolicited.
    pub fn add_report(&self, node_id: NodeId, report: R) {
        let mut queries = self.0.lock();
        let Some(collection) = queries.get_mut(&report.get_query_id()) else { return };
        if collection.pending_nodes.remove(node_id.0)
            && collection.entry_count + report.count_entries() <= MAX_ENTRY_COUNT
        {
            collection.entry_count += report.count_entries();
            collection.reports.push((node_id, report));
        }
        if collection.pending_nodes.is_empty() {
            collection.completion.notify_one();
        }
    }
}

impl<R> OpenQuery<'_, R> {
    pub async fn wait_for_reports(self, timeout: Duration) -> Vec<(NodeId, R)> {
        let _ = tokio::time::timeout(timeout, self.completion.notified()).await;
        self.queries
            .0
            .lock()
            .get_mut(&self.id)
            .map(|it| std::mem::take(&mut it.reports))
            .unwrap_or_default()
    }
}

impl<R> Drop for OpenQuery<'_, R> {
    fn drop(&mut self) {
        self.queries.0.lock().remove(&self.id);
    }
}
