//! Commits the reports and enrollments of all connections in batches, so that the leader's work
//! does not grow with the number of connections.

use std::time::Duration;

use ceview_model::NodeId;
use ceview_rollout::{Command, Enrollment, Refusal, ReplicaId, Reply, Report};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::raft::{MAX_COMMAND_BYTES, Replica};

/// A full queue stops connections from reading, which pushes back on their nodes.
const QUEUE_CAPACITY: usize = 65_536;
const MAX_BATCH_COUNT: usize = 16_384;
// A batch over the limit would be proposed for ever, and this replica would serve no node.
const _: () = assert!(MAX_BATCH_COUNT * Report::MAX_ENCODED_BYTES < MAX_COMMAND_BYTES);
/// Caps the log's entry rate during an ack storm, which would otherwise take CPU from fan-out.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// An empty batch at this interval keeps this replica's nodes live.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than an election, so that a failover moves no node that it does not have to.
const HEALTH_TIMEOUT: Duration = Duration::from_millis(3500);
const RETRY_DELAY: Duration = Duration::from_millis(25);

enum Item {
    Report(NodeId, Report),
    Enroll(Box<Enrollment>, oneshot::Sender<Result<NodeId, Refusal>>),
    Flush(oneshot::Sender<()>),
}

pub struct Batcher(mpsc::Sender<Item>);

impl Batcher {
    /// Also returns whether batches are committing, and the future that commits them.
    pub fn new(
        replica: Replica,
        replica_id: ReplicaId,
    ) -> (Self, watch::Receiver<bool>, impl Future<Output = ()>) {
        let (sender, items) = mpsc::channel(QUEUE_CAPACITY);
        let (health, is_healthy) = watch::channel(false);
        (Self(sender), is_healthy, Committer { replica, replica_id, health }.run(items))
    }

    /// Queues `report`. Reports commit in the order in which they were queued.
    pub async fn report(&self, node_id: NodeId, report: Report) {
        self.queue(Item::Report(node_id, report)).await;
    }

    /// Waits until this replica has applied everything that was committed or queued before.
    pub async fn flush(&self) {
        let (sender, receiver) = oneshot::channel();
        self.queue(Item::Flush(sender)).await;
        Self::wait_for(receiver).await
    }

    /// Returns once this replica has applied the enrollment.
    pub async fn enroll(&self, enrollment: Enrollment) -> Result<NodeId, Refusal> {
        let (sender, receiver) = oneshot::channel();
        self.queue(Item::Enroll(Box::new(enrollment), sender)).await;
        Self::wait_for(receiver).await
    }

    async fn queue(&self, item: Item) {
        // The committer stops only when the process shuts down.
        let _ = self.0.send(item).await;
    }

    async fn wait_for<T>(receiver: oneshot::Receiver<T>) -> T {
        match receiver.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}

struct Committer {
    replica: Replica,
    replica_id: ReplicaId,
    health: watch::Sender<bool>,
}

impl Committer {
    async fn run(self, mut queue: mpsc::Receiver<Item>) {
        let mut items = Vec::new();
        for sequence in 0.. {
            let started_at = Instant::now();
            let (mut reports, mut flushes) = (Vec::new(), Vec::new());
            let (mut enrollments, mut enrollees) = (Vec::new(), Vec::new());
            for item in items.drain(..) {
                match item {
                    Item::Report(node_id, report) => reports.push((node_id, report)),
                    Item::Flush(sender) => flushes.push(sender),
                    Item::Enroll(enrollment, sender) => {
                        enrollments.push(*enrollment);
                        enrollees.push(sender);
                    }
                }
            }
            self.commit(Command::Reports { replica: self.replica_id, sequence, reports }).await;
            flushes.into_iter().for_each(|sender| _ = sender.send(()));
            if !enrollments.is_empty()
                && let Reply::Enrolled(results) = self.commit(Command::Enroll(enrollments)).await
            {
                enrollees
                    .into_iter()
                    .zip(results)
                    .for_each(|(sender, result)| _ = sender.send(result));
            }
            sleep_until(started_at + MIN_BATCH_INTERVAL).await;
            let _ = timeout(MAX_BATCH_INTERVAL, queue.recv_many(&mut items, MAX_BATCH_COUNT)).await;
        }
    }

    /// Proposes `command` until it commits. Both kinds of command are safe to apply twice.
    async fn commit(&self, command: Command) -> Reply {
        let mut commit = std::pin::pin!(async {
            loop {
                match self.replica.propose(command.clone()).await {
                    Ok(reply) => return reply,
                    Err(error) => tracing::debug!(%error, "retrying a batch of reports"),
                }
                sleep(RETRY_DELAY).await;
            }
        });
        let reply = match timeout(HEALTH_TIMEOUT, &mut commit).await {
            Ok(reply) => reply,
            Err(_) => {
                if self.health.send_replace(false) {
                    tracing::warn!(
                        "reports are not committing; sending nodes to other controllers"
                    );
                }
                commit.await
            }
        };
        self.health.send_if_modified(|is_healthy| !std::mem::replace(is_healthy, true));
        reply
    }
}
