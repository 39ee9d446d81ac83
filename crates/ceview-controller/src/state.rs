//! This replica's applied state, shared by Raft, the node connections and the API.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ceview_model::control::ClusterInfo;
use ceview_model::diagnostics::{DiagnosticQuery, DiagnosticReport, DiagnosticResult};
use ceview_model::{Head, NodeId, UsageQuery, UsageReport};
use ceview_rollout::{
    Admission, AdmissionRequest, Command, Entry, FormatVersion, Mesh, Notice, ReplicaId, Reply,
};
use ceview_session::{Mailbox, UsageSupport};
use parking_lot::{RwLock, RwLockReadGuard};
use roaring::RoaringBitmap;
use tokio::sync::{Notify, watch};

use crate::dispatcher::Dispatcher;
use crate::fan_out::SharedFanOut;
use crate::forwarded_edits::ForwardedEdits;
use crate::live_count::LiveCount;
use crate::node_queries::{
    DiagnosticRequest, NodeQueries, REPORT_TIMEOUT, UsageRequest, UsageResponse,
};
use crate::performance::PerformanceRecorder;
use crate::precedence::Precedence;

pub struct SharedState {
    mesh: RwLock<Mesh>,
    dispatcher: Dispatcher,
    epoch: RwLock<u64>,
    has_unenforced_change: AtomicBool,
    format_version: RwLock<FormatVersion>,
    cluster_info: RwLock<Arc<ClusterInfo>>,
    last_event_sequence: watch::Sender<u64>,
    pub(crate) usage_queries: NodeQueries<UsageReport>,
    pub(crate) diagnostic_queries: NodeQueries<DiagnosticReport>,
    pub(crate) fan_out: Arc<SharedFanOut>,
    pub(crate) performance: Arc<PerformanceRecorder>,
    pub(crate) precedence: Precedence,
    pub(crate) forwarded_edits: ForwardedEdits,
    /// Signals that a step of a transition waits for the next entry.
    pub(crate) unfinished_step: Notify,
    pub(crate) uplink_count: LiveCount,
    pub(crate) relay_uplinks: crate::relay::RelayUplinks,
    /// The direct sessions of nodes that are offered a proxy.
    pub(crate) bypass_count: LiveCount,
}

impl Default for SharedState {
    fn default() -> Self {
        let (fan_out, performance): (Arc<SharedFanOut>, Arc<PerformanceRecorder>) =
            Default::default();
        Self {
            forwarded_edits: ForwardedEdits::default(),
            mesh: RwLock::default(),
            dispatcher: Dispatcher::new(fan_out.clone(), performance.clone()),
            epoch: RwLock::default(),
            has_unenforced_change: false.into(),
            format_version: RwLock::default(),
            cluster_info: RwLock::default(),
            last_event_sequence: watch::Sender::default(),
            usage_queries: NodeQueries::default(),
            diagnostic_queries: NodeQueries::default(),
            fan_out,
            performance,
            precedence: Precedence::default(),
            unfinished_step: Notify::new(),
            uplink_count: LiveCount::default(),
            relay_uplinks: Default::default(),
            bypass_count: LiveCount::default(),
        }
    }
}

impl SharedState {
    /// Applies a committed entry, and queues its notices for the connections that it affects.
    pub fn apply(&self, entry: &Entry) -> Reply {
        let committed_at = std::time::SystemTime::now();
        let mut mesh = self.mesh.write();
        let mut observer = self.dispatcher.start_entry();
        let reply = mesh.apply(entry, &mut observer);
        if let (Command::Operate(request), Reply::Operated(outcome)) = (&entry.command, &reply) {
            let is_outdated = outcome.is_err() && mesh.is_outdated(request);
            self.precedence.record_outcome(request.idempotency_key, is_outdated);
        }
        self.performance.record_changes(committed_at, &entry.command, &reply, &mesh);
        observer.finish_entry(mesh.head());
        if mesh.has_unfinished_step() {
            self.unfinished_step.notify_one();
        }
        self.publish_summary(&mesh);
        let sequence = mesh.last_event_sequence();
        drop(mesh);
        self.announce_events(sequence);
        reply
    }

    /// Installs a snapshot. Connections have missed notices, so their nodes have to reconnect.
    pub fn replace(&self, mesh: Mesh) {
        let mut current = self.mesh.write();
        self.dispatcher.close_mailboxes(mesh.head());
        self.publish_summary(&mesh);
        let sequence = mesh.last_event_sequence();
        *current = mesh;
        drop(current);
        self.announce_events(sequence);
    }

    /// Blocks while an entry is applied, and delays the next one: keep the guard briefly.
    pub fn read(&self) -> RwLockReadGuard<'_, Mesh> {
        self.mesh.read()
    }

    /// Returns `None` while an entry is applied.
    pub(crate) fn try_read(&self) -> Option<RwLockReadGuard<'_, Mesh>> {
        self.mesh.try_read()
    }

    /// Passes `notice` to the node's connection, if it has one here and no notices are being delivered.
    pub(crate) fn try_notify(&self, node_id: NodeId, notice: Notice) {
        let mailboxes = self.dispatcher.mailboxes().try_lock();
        if let Some(mailbox) = mailboxes.and_then(|mut it| it.get_mailbox(node_id)) {
            self.fan_out.edit(|fan_out| fan_out.deliver_notice(&mailbox, notice));
        }
    }

    /// Queries those nodes of `request` that are connected to this replica.
    pub(crate) async fn collect_usage(
        self: &Arc<Self>,
        mut request: UsageRequest,
    ) -> UsageResponse {
        let mut mailboxes = self.find_mailboxes(std::mem::take(&mut request.nodes)).await;
        let mut response = UsageResponse::default();
        mailboxes.retain(|(node_id, mailbox)| match mailbox.get_usage_support() {
            Some(UsageSupport::Metered) if !request.metered_nodes.contains_key(node_id) => {
                response.skipped_nodes.insert(node_id.0);
                false
            }
            support => support.is_some(),
        });
        let open = self.usage_queries.open_query(mailboxes.iter().map(|(id, _)| id.0).collect());
        let shared = Arc::new(UsageQuery { id: open.id, ..request.query });
        for (node_id, mailbox) in mailboxes {
            let query =
                request.metered_nodes.remove(&node_id).map_or(shared.clone(), |excluded_peers| {
                    Arc::new(UsageQuery { excluded_peers, ..UsageQuery::clone(&shared) })
                });
            self.fan_out.edit(|it| it.deliver_notice(&mailbox, Notice::QueryUsage(query)));
            tokio::task::coop::consume_budget().await;
        }
        UsageResponse { reports: open.wait_for_reports(REPORT_TIMEOUT).await, ..response }
    }

    /// Returns `None` if the node is not connected to this replica, or does not answer in time.
    pub(crate) async fn diagnose_node(
        self: &Arc<Self>,
        DiagnosticRequest { node_id, query, timeout }: DiagnosticRequest,
    ) -> Option<DiagnosticResult> {
        let nodes = RoaringBitmap::from([node_id.0]);
        let (_, mailbox) = self.find_mailboxes(nodes.clone()).await.pop()?;
        // A connection has no usage support before its `Welcome`, or once it has ended.
        mailbox.get_usage_support()?;
        let open = self.diagnostic_queries.open_query(nodes);
        let query = Arc::new(DiagnosticQuery { id: open.id, ..query });
        self.fan_out.edit(|it| it.deliver_notice(&mailbox, Notice::QueryDiagnostics(query)));
        Some(open.wait_for_reports(timeout).await.pop()?.1.result)
    }

    /// Returns the mailboxes of those `nodes` that are connected to this replica.
    async fn find_mailboxes(self: &Arc<Self>, nodes: RoaringBitmap) -> Vec<(NodeId, Arc<Mailbox>)> {
        let state = self.clone();
        // The mailboxes are locked while notices are delivered.
        let mailboxes = tokio::task::spawn_blocking(move || {
            let (mut mailboxes, node_ids) =
                (state.dispatcher.mailboxes().lock(), nodes.iter().map(NodeId));
            Vec::from_iter(node_ids.filter_map(|id| Some((id, mailboxes.get_mailbox(id)?))))
        });
        mailboxes.await.unwrap_or_default()
    }

    /// Returns a copy-on-write clone, for reads that take longer than a millisecond.
    pub fn clone_mesh(&self) -> Mesh {
        self.read().clone()
    }

    /// Returns a receiver that is marked changed by each entry that logs an event.
    pub fn subscribe_to_events(&self) -> watch::Receiver<u64> {
        self.last_event_sequence.subscribe()
    }

    fn publish_summary(&self, mesh: &Mesh) {
        self.has_unenforced_change.store(mesh.has_unenforced_change(), Ordering::Relaxed);
        *self.epoch.write() = mesh.head().epoch;
        *self.format_version.write() = mesh.format_version();
        *self.cluster_info.write() = mesh.cluster().clone();
    }

    /// Call after unlocking the mesh, which each subscriber reads next.
    fn announce_events(&self, sequence: u64) {
        self.last_event_sequence.send_if_modified(|it| std::mem::replace(it, sequence) != sequence);
    }

    /// Returns a head for which every notice is already in the mailboxes. The mesh can be ahead of it.
    pub fn head(&self) -> Head {
        self.dispatcher.head()
    }

    /// Does not wait for an entry that is being applied.
    pub(crate) fn has_unenforced_change(&self) -> bool {
        self.has_unenforced_change.load(Ordering::Relaxed)
    }

    /// Returns the recovery epoch. It does not wait for an entry that is being applied.
    pub fn get_epoch(&self) -> u64 {
        *self.epoch.read()
    }

    /// Does not wait for an entry that is being applied.
    pub fn get_format_version(&self) -> FormatVersion {
        *self.format_version.read()
    }

    /// Does not wait for an entry that is being applied.
    pub(crate) fn get_cluster_info(&self) -> Arc<ClusterInfo> {
        self.cluster_info.read().clone()
    }

    /// Decides on `request`. If it is accepted, `mailbox` receives every later notice for it.
    /// `mesh` is this state's guard, which one caller can keep for many requests.
    pub(crate) fn admit(
        &self,
        mesh: &RwLockReadGuard<'_, Mesh>,
        request: &AdmissionRequest,
        replica: ReplicaId,
        mailbox: &Arc<Mailbox>,
    ) -> Admission {
        let admission = request.admit(mesh, replica);
        if let Admission::Accept(session, _) = &admission {
            self.dispatcher.register_mailbox(session.node_id(), mailbox);
        }
        admission
    }
}
