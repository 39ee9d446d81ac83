//! This replica's applied state, shared by Raft, the node connections and the API.

use std::sync::{Arc, Weak};

use ceview_model::control::ClusterInfo;
use ceview_model::{Head, NodeId, UsageQuery};
use ceview_rollout::{
    Admission, AdmissionRequest, Command, Entry, FormatVersion, Mesh, Notice, Observer, ReplicaId,
    Reply,
};
use ceview_session::{Mailbox, MailboxClosed, UsageSupport};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::{Notify, watch};

use crate::fan_out::SharedFanOut;
use crate::live_count::LiveCount;
use crate::performance::PerformanceRecorder;
use crate::precedence::Precedence;
use crate::usage_queries::{UsageQueries, UsageRequest, UsageResponse};

/// The allocations of dropped mailboxes are freed once in this many node IDs.
const PRUNE_INTERVAL: usize = 1024;

/// The mailbox of the newest connection of each node, by node ID. The connection's task owns it,
/// so no delta is built for a node that has moved to another controller.
#[derive(Default)]
struct Mailboxes(Vec<Weak<Mailbox>>);

impl Mailboxes {
    fn get_mailbox(&self, node_id: NodeId) -> Option<Arc<Mailbox>> {
        self.0.get(node_id.0 as usize)?.upgrade()
    }

    /// Returns the node's previous mailbox.
    fn insert_mailbox(&mut self, node_id: NodeId, mailbox: &Arc<Mailbox>) -> Option<Arc<Mailbox>> {
        let index = node_id.0 as usize;
        if (index + 1) / PRUNE_INTERVAL > self.0.len() / PRUNE_INTERVAL {
            self.0.iter_mut().filter(|it| it.strong_count() == 0).for_each(|it| *it = Weak::new());
        }
        self.0.resize(self.0.len().max(index + 1), Weak::new());
        std::mem::replace(&mut self.0[index], Arc::downgrade(mailbox)).upgrade()
    }
}

struct NoticeRouter<'a> {
    mailboxes: &'a Mailboxes,
    fan_out: &'a SharedFanOut,
}

impl Observer for NoticeRouter<'_> {
    fn is_watching(&self, node_id: NodeId) -> bool {
        self.mailboxes.0.get(node_id.0 as usize).is_some_and(|it| it.strong_count() > 0)
    }

    fn notify(&mut self, node_id: NodeId, notice: Notice) {
        if let Some(mailbox) = self.mailboxes.get_mailbox(node_id) {
            self.fan_out.edit(|fan_out| fan_out.deliver_notice(&mailbox, notice));
        }
    }
}

#[derive(Default)]
pub struct SharedState {
    mesh: RwLock<Mesh>,
    /// Edited only while `mesh` is locked, so that a connection misses no notice and gets none twice.
    mailboxes: Mutex<Mailboxes>,
    /// Published after the notices of its generation, and readable while an entry is applied.
    head: RwLock<Head>,
    format_version: RwLock<FormatVersion>,
    cluster_info: RwLock<Arc<ClusterInfo>>,
    last_event_sequence: watch::Sender<u64>,
    pub(crate) usage_queries: UsageQueries,
    pub(crate) fan_out: SharedFanOut,
    pub(crate) performance: PerformanceRecorder,
    pub(crate) precedence: Precedence,
    /// Signals that a step of a transition waits for the next entry.
    pub(crate) unfinished_step: Notify,
    pub(crate) uplink_count: LiveCount,
    /// The direct sessions of nodes that are offered a proxy.
    pub(crate) bypass_count: LiveCount,
}

impl SharedState {
    /// Applies a committed entry, and wakes the connections that it affects.
    ///
    /// An entry that touches every peering takes about 20 ms at 40,000 nodes, and a retag of all 100 ms.
    pub fn apply(&self, entry: &Entry) -> Reply {
        let committed_at = std::time::SystemTime::now();
        let mut mesh = self.mesh.write();
        let reply = mesh.apply(
            entry,
            &mut NoticeRouter { mailboxes: &self.mailboxes.lock(), fan_out: &self.fan_out },
        );
        if let (Command::Operate(request), Reply::Operated(outcome)) = (&entry.command, &reply) {
            let is_outdated = outcome.is_err() && mesh.is_outdated(request);
            self.precedence.record_outcome(request.idempotency_key, is_outdated);
        }
        let has_unfinished_step = mesh.has_unfinished_step();
        self.performance.record_changes(committed_at, &entry.command, &reply, &mesh);
        self.fan_out.edit(|fan_out| {
            fan_out.finish_entry(has_unfinished_step);
            if !fan_out.has_rule_backlog() {
                self.performance.record_release();
            }
        });
        if has_unfinished_step {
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
        for mailbox in self.mailboxes.lock().0.drain(..).filter_map(|it| it.upgrade()) {
            mailbox.close(MailboxClosed::StateReplaced);
        }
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

    /// Passes `notice` to the node's connection, if it has one here and no entry is being applied.
    pub(crate) fn try_notify(&self, node_id: NodeId, notice: Notice) {
        if let Some(mailboxes) = self.mailboxes.try_lock() {
            NoticeRouter { mailboxes: &mailboxes, fan_out: &self.fan_out }.notify(node_id, notice);
        }
    }

    /// Queries those nodes of `request` that are connected to this replica.
    pub(crate) async fn collect_usage(
        self: &Arc<Self>,
        mut request: UsageRequest,
    ) -> UsageResponse {
        let (state, nodes) = (self.clone(), std::mem::take(&mut request.nodes));
        // The mailboxes are locked while an entry is applied.
        let mailboxes = tokio::task::spawn_blocking(move || {
            let (mailboxes, node_ids) = (state.mailboxes.lock(), nodes.iter().map(NodeId));
            Vec::from_iter(node_ids.filter_map(|id| Some((id, mailboxes.get_mailbox(id)?))))
        });
        let (mut mailboxes, mut response) =
            (mailboxes.await.unwrap_or_default(), UsageResponse::default());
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
        UsageResponse { reports: open.wait_for_reports().await, ..response }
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
        *self.head.write() = mesh.head();
        *self.format_version.write() = mesh.format_version();
        *self.cluster_info.write() = mesh.cluster().clone();
    }

    /// Call after unlocking the mesh, which each subscriber reads next.
    fn announce_events(&self, sequence: u64) {
        self.last_event_sequence.send_if_modified(|it| std::mem::replace(it, sequence) != sequence);
    }

    /// Returns a head for which every notice is already in the mailboxes.
    pub fn head(&self) -> Head {
        *self.head.read()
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
        if let Admission::Accept(session, _) = &admission
            && let Some(previous) = self.mailboxes.lock().insert_mailbox(session.node_id(), mailbox)
        {
            previous.close(MailboxClosed::Superseded);
        }
        admission
    }
}

#[cfg(test)]
mod tests {
    use ceview_session::Route;

    use super::*;

    #[test]
    fn a_node_is_watched_only_while_its_newest_connection_holds_the_mailbox() {
        let (mut mailboxes, fan_out) = (Mailboxes::default(), SharedFanOut::default());
        let route = Route { remote_address: [192, 0, 2, 1].into(), proxy: None };
        let [first, second] = [route; 2].map(|route| Arc::new(Mailbox::new(route)));
        assert!(mailboxes.insert_mailbox(NodeId(3), &first).is_none());
        assert!(Arc::ptr_eq(&mailboxes.insert_mailbox(NodeId(3), &second).unwrap(), &first));
        let router = NoticeRouter { mailboxes: &mailboxes, fan_out: &fan_out };
        assert_eq!([2, 3, 4].map(|id| router.is_watching(NodeId(id))), [false, true, false]);
        drop(second);
        assert!(!router.is_watching(NodeId(3)));
    }
}
