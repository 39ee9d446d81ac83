//! Answers the waves of rotations and renumbers as the online nodes do, each after a fixed delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ceview_model::{Generation, Keys, NodeId};
use ceview_rollout::{ClusterTime, Mesh, Report};

use crate::cluster::Cluster;
use crate::make_keys;

/// From a generation's entry until a replica proposes its acknowledgements, in three regions.
const ANSWER_DELAY: Duration = Duration::from_millis(100);
/// That of a fleet whose controllers are overloaded.
const SLOW_ANSWER_DELAY: Duration = Duration::from_secs(4);
/// Longer than every timer of a transition that does not wait for an offline node.
const QUIET_PERIOD: Duration = Duration::from_secs(3);

pub struct Responder {
    /// The nodes list the owners that they confirm, as agents of 0.4.0 do.
    uses_lists: bool,
    answer_delay: Duration,
    /// Indexed by node ID, like `is_switched`.
    has_offered: Vec<bool>,
    is_switched: Vec<bool>,
    /// For each replica, the reports with the time at which they are due.
    queues: Vec<VecDeque<(ClusterTime, NodeId, Report)>>,
}

impl Responder {
    pub fn new(cluster: &Cluster) -> Self {
        let flags = vec![false; cluster.fleet.members.len()];
        Self {
            uses_lists: std::env::args().any(|argument| argument == "--key-lists"),
            answer_delay: match cluster.has_outage && std::env::args().any(|it| it == "--slow") {
                true => SLOW_ANSWER_DELAY,
                false => ANSWER_DELAY,
            },
            has_offered: flags.clone(),
            is_switched: flags,
            queues: vec![VecDeque::new(); cluster.replica_count() as usize],
        }
    }

    /// Answers until the online nodes have nothing more to report. Each replica commits in turn.
    pub fn answer_steps(&mut self, cluster: &mut Cluster) {
        let (mut answered, mut quiet_since) = (cluster.mesh.head().generation, cluster.mesh.now());
        self.queue_backlogs(cluster);
        for replica_index in (0..self.queues.len()).cycle() {
            let (now, queue) = (cluster.mesh.now(), &mut self.queues[replica_index]);
            let due = std::iter::from_fn(|| queue.pop_front_if(|entry| entry.0 <= now));
            let reports = merge_reports(due.map(|(_, node_id, report)| (node_id, report)));
            match reports.is_empty() {
                true => cluster.commit_empty_batch(replica_index),
                false => cluster.commit_reports(&reports),
            }
            while answered < cluster.mesh.head().generation {
                (answered, quiet_since) = (Generation(answered.0 + 1), now);
                self.queue_answers(cluster, answered);
            }
            if now >= quiet_since + self.answer_delay + QUIET_PERIOD {
                return;
            }
        }
    }

    /// Answers what the nodes have received before this call, or while they were offline.
    fn queue_backlogs(&mut self, cluster: &Cluster) {
        let mesh = &cluster.mesh;
        let generation = mesh.head().generation;
        for node_id in mesh.iter_nodes().map(|it| it.id()).filter(|&it| mesh.count_backlog(it) > 0)
        {
            self.queue_ack(cluster, node_id, generation);
            let owners = mesh.iter_peers(node_id).chain([node_id]);
            let owners = Vec::from_iter(owners.filter(|&owner| has_switched_keys(mesh, owner)));
            self.queue_confirmations(cluster, node_id, generation, &owners);
        }
    }

    fn queue_answers(&mut self, cluster: &Cluster, generation: Generation) {
        let (mesh, mut owners_by_node) = (&cluster.mesh, BTreeMap::<_, Vec<_>>::new());
        for node_id in mesh.list_unacknowledged_nodes(&[generation]).iter().map(|it| it.id()) {
            self.queue_ack(cluster, node_id, generation);
        }
        let recipients = mesh.list_unacknowledged_nodes(&[generation]);
        for owner in recipients.iter().map(|it| it.id()).filter(|&it| has_switched_keys(mesh, it)) {
            if !std::mem::replace(&mut self.is_switched[owner.0 as usize], true) {
                for node_id in mesh.iter_peers(owner).chain([owner]) {
                    owners_by_node.entry(node_id).or_default().push(owner);
                }
            }
        }
        for (node_id, owners) in owners_by_node {
            self.queue_confirmations(cluster, node_id, mesh.head().generation, &owners);
        }
    }

    fn queue_ack(&mut self, cluster: &Cluster, node_id: NodeId, generation: Generation) {
        self.queue_report(cluster, node_id, Report::Ack { epoch: 0, generation });
        let has_offered = &mut self.has_offered[node_id.0 as usize];
        if !*has_offered
            && cluster.is_online(node_id)
            && let Some(request) = cluster.mesh.get_key_request(node_id)
        {
            *has_offered = true;
            let keys = Box::new(make_keys(node_id, 1));
            self.queue_report(cluster, node_id, Report::OfferKeys { request, keys });
        }
    }

    fn queue_confirmations(
        &mut self,
        cluster: &Cluster,
        node_id: NodeId,
        generation: Generation,
        owners: &[NodeId],
    ) {
        for owners in owners.chunks(Report::MAX_LIST_LENGTH).map(Vec::from) {
            let report = match self.uses_lists {
                true => Report::ConfirmKeys { generation, owners },
                false => Report::ConfirmKeysThrough { generation, exceptions: Vec::new() },
            };
            self.queue_report(cluster, node_id, report);
        }
    }

    fn queue_report(&mut self, cluster: &Cluster, node_id: NodeId, report: Report) {
        if cluster.is_online(node_id) {
            let queue = &mut self.queues[cluster.get_replica_index(node_id)];
            queue.push_back((cluster.mesh.now() + self.answer_delay, node_id, report));
        }
    }
}

fn has_switched_keys(mesh: &Mesh, node_id: NodeId) -> bool {
    matches!(mesh.get_node(node_id).unwrap().record.keys, Keys::Switched { .. })
}

/// Keeps only a node's last acknowledgement and watermark, as if it had answered once.
fn merge_reports(reports: impl Iterator<Item = (NodeId, Report)>) -> Vec<(NodeId, Report)> {
    let (mut reports, mut seen) = (Vec::from_iter(reports), foldhash::HashSet::default());
    reports.reverse();
    reports.retain(|(node_id, report)| match report {
        Report::Ack { .. } | Report::ConfirmKeysThrough { .. } => {
            seen.insert((*node_id, std::mem::discriminant(report)))
        }
        _ => true,
    });
    reports.reverse();
    reports
}
