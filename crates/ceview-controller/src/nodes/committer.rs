//! Proposes the batches of the replica's [`Batcher`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_rollout::{Command, Refusal, ReplicaId, Reply, Report};
use ceview_session::{BatchItem, Batcher, Health};
use futures::StreamExt;
use futures::future::OptionFuture;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, sleep_until};

use crate::raft::{MAX_COMMAND_BYTES, Replica};
use crate::state::SharedState;

/// A full queue makes connections keep their reports, and then stop reading.
const QUEUE_CAPACITY: usize = 49_152;
const RETRY_DELAY: Duration = Duration::from_millis(25);
// A batch over the limit would be proposed for ever, and this replica would serve no node.
const _: () =
    assert!(Batcher::<Waiter>::MAX_ITEM_COUNT * Report::MAX_ENCODED_BYTES < MAX_COMMAND_BYTES);

type Waiter = oneshot::Sender<Result<(), Refusal>>;
type QueueItem = (BatchItem, Option<Waiter>);

pub struct Committer {
    queue: mpsc::Sender<QueueItem>,
    health: watch::Receiver<Health>,
}

impl Committer {
    /// Also returns the future that serves the queue.
    pub fn new(
        replica: Replica,
        state: Arc<SharedState>,
        replica_id: ReplicaId,
    ) -> (Self, impl Future<Output = ()>) {
        let (queue, items) = mpsc::channel(QUEUE_CAPACITY);
        let (health_sender, health) = watch::channel(Health::Stalled);
        (Self { queue, health }, commit_batches(replica, state, replica_id, items, health_sender))
    }

    pub fn get_health(&self) -> Health {
        *self.health.borrow()
    }

    pub fn watch_health(&self) -> watch::Receiver<Health> {
        self.health.clone()
    }

    pub async fn queue_report(&self, node_id: NodeId, report: Report) {
        // The queue closes only when the process shuts down. `send` would keep copies of the much
        // larger `QueueItem` in every connection's task.
        if let Ok(permit) = self.queue.reserve().await {
            permit.send((BatchItem::Report(node_id, report), None));
        }
    }

    /// Returns `report` if the queue is full.
    pub fn try_queue_report(&self, node_id: NodeId, report: Report) -> Result<(), Report> {
        let Ok(permit) = self.queue.try_reserve() else { return Err(report) };
        permit.send((BatchItem::Report(node_id, report), None));
        Ok(())
    }

    /// Returns once this replica has applied `item`.
    pub async fn commit_item(&self, item: BatchItem) -> Result<(), Refusal> {
        let (waiter, outcome) = oneshot::channel();
        let _ = self.queue.send((item, Some(waiter))).await;
        match outcome.await {
            Ok(outcome) => outcome,
            Err(_) => std::future::pending().await,
        }
    }
}

async fn commit_batches(
    replica: Replica,
    state: Arc<SharedState>,
    replica_id: ReplicaId,
    mut queue: mpsc::Receiver<QueueItem>,
    health: watch::Sender<Health>,
) {
    let mut batcher = Batcher::new(replica_id, Instant::now());
    let (mut proposal, mut was_full) = (None, false);
    let mut slow_commits = Box::pin(replica.watch_slow_commits().fuse());
    loop {
        while batcher.get_free_capacity() > 0
            && let Ok((item, waiter)) = queue.try_recv()
        {
            batcher.push_item(item, waiter);
        }
        let is_full = batcher.get_free_capacity() == 0;
        if std::mem::replace(&mut was_full, is_full) != is_full {
            state.fan_out.edit(|fan_out| fan_out.set_report_backlog(is_full));
        }
        if let Some(command) = batcher.poll_command(Instant::now()) {
            slow_commits.set(replica.watch_slow_commits().fuse());
            proposal = Some(Box::pin(propose_until_committed(&replica, command)));
        }
        let current = batcher.health();
        if health.send_if_modified(|it| std::mem::replace(it, current) != current)
            && current == Health::Stalled
        {
            tracing::warn!("reports are not committing; sending nodes to other controllers");
        }
        // Only the first item of a batch wakes this task.
        let is_empty = batcher.get_free_capacity() == Batcher::<Waiter>::MAX_ITEM_COUNT;
        let timer = OptionFuture::from(batcher.poll_timeout().map(|time| sleep_until(time.into())));
        tokio::select! {
            Some(reply) = OptionFuture::from(proposal.as_mut()) => {
                proposal = None;
                for (waiter, outcome) in batcher.handle_commit(reply, Instant::now()) {
                    let _ = waiter.send(outcome);
                }
            }
            Some(()) = slow_commits.next() => batcher.record_cluster_delay(Instant::now()),
            Some((item, waiter)) = queue.recv(), if is_empty => batcher.push_item(item, waiter),
            () = state.unfinished_step.notified() => batcher.request_batch(),
            Some(()) = timer => {}
        }
    }
}

async fn propose_until_committed(replica: &Replica, command: Command) -> Reply {
    loop {
        match replica.propose(command.clone()).await {
            Ok(reply) => return reply,
            Err(error) => tracing::debug!(%error, "retrying a batch of reports"),
        }
        sleep(RETRY_DELAY).await;
    }
}
