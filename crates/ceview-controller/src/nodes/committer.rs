//! Proposes the batches of the replica's [`Batcher`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_rollout::{Command, Refusal, ReplicaId, Reply, Report};
use ceview_session::{BatchItem, Batcher, Health, WorkLimit};
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until};

use crate::raft::{MAX_COMMAND_BYTES, Replica};
use crate::state::SharedState;

/// With this many uncommitted items, connections keep their reports, and then stop reading. Most
/// acknowledgements do not count.
const QUEUE_CAPACITY: usize = 65_536;
const RETRY_DELAY: Duration = Duration::from_millis(25);
// A batch over the limit would be proposed for ever, and this replica would serve no node.
const _: () =
    assert!(Batcher::<Waiter>::MAX_ITEM_COUNT * Report::MAX_ENCODED_BYTES < MAX_COMMAND_BYTES);

/// Holds an item's part of the queue's capacity until it has committed.
struct Waiter {
    _permit: OwnedSemaphorePermit,
    outcome: Option<oneshot::Sender<Result<(), Refusal>>>,
}

struct Queue {
    batcher: Mutex<Batcher<Waiter>>,
    /// Signals that the batcher's timeout has changed, or that its next batch is full.
    timeout_change: Notify,
    state: Arc<SharedState>,
}

impl Queue {
    fn edit_batcher<T>(&self, edit: impl FnOnce(&mut Batcher<Waiter>) -> T) -> T {
        let mut batcher = self.batcher.lock();
        let previous = (batcher.poll_timeout(), batcher.has_full_batch());
        batcher.set_acks_urgent(self.state.has_unenforced_change());
        let result = edit(&mut batcher);
        if previous != (batcher.poll_timeout(), batcher.has_full_batch()) {
            self.timeout_change.notify_one();
        }
        result
    }
}

pub struct Committer {
    queue: Arc<Queue>,
    capacity: Arc<Semaphore>,
    health: watch::Receiver<Health>,
}

impl Committer {
    /// Also returns the future that serves the queue.
    pub fn new(
        replica: Replica,
        state: Arc<SharedState>,
        replica_id: ReplicaId,
    ) -> (Self, impl Future<Output = ()>) {
        let batcher = Batcher::new(replica_id, Instant::now()).into();
        let queue =
            Arc::new(Queue { batcher, timeout_change: Notify::new(), state: state.clone() });
        let capacity = Arc::new(Semaphore::new(QUEUE_CAPACITY));
        let (health_sender, health) = watch::channel(Health::Stalled);
        let serve = commit_batches(replica, state, queue.clone(), health_sender);
        (Self { queue, capacity, health }, serve)
    }

    pub fn get_health(&self) -> Health {
        *self.health.borrow()
    }

    pub fn watch_health(&self) -> watch::Receiver<Health> {
        self.health.clone()
    }

    async fn queue_item(
        &self,
        item: BatchItem,
        outcome: Option<oneshot::Sender<Result<(), Refusal>>>,
    ) {
        let _permit = self.capacity.clone().acquire_owned().await.expect("it is never closed");
        self.queue.edit_batcher(|it| it.push_item(item, Some(Waiter { _permit, outcome })));
    }

    pub async fn queue_report(&self, node_id: NodeId, report: Report) {
        if let Err(report) = self.try_queue_report(node_id, report) {
            // The box keeps the large future out of every connection's task.
            Box::pin(self.queue_item(BatchItem::Report(node_id, report), None)).await;
        }
    }

    /// Returns `report` if the queue is full.
    pub fn try_queue_report(&self, node_id: NodeId, report: Report) -> Result<(), Report> {
        self.queue.edit_batcher(|batcher| {
            let Err(report) = batcher.try_push_ack(node_id, report) else { return Ok(()) };
            let Ok(_permit) = self.capacity.clone().try_acquire_owned() else { return Err(report) };
            let waiter = Waiter { _permit, outcome: None };
            batcher.push_item(BatchItem::Report(node_id, report), Some(waiter));
            Ok(())
        })
    }

    /// Returns once this replica has applied `item`.
    pub async fn commit_item(&self, item: BatchItem) -> Result<(), Refusal> {
        let (sender, outcome) = oneshot::channel();
        self.queue_item(item, Some(sender)).await;
        match outcome.await {
            Ok(outcome) => outcome,
            Err(_) => std::future::pending().await,
        }
    }
}

async fn commit_batches(
    replica: Replica,
    state: Arc<SharedState>,
    queue: Arc<Queue>,
    health: watch::Sender<Health>,
) {
    let (mut proposals, mut was_full) = (FuturesUnordered::new(), false);
    let mut slow_commits = Box::pin(replica.watch_slow_commits().fuse());
    let mut delay_timer = interval(WorkLimit::INTERVAL);
    delay_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let (is_full, current, timeout) = {
            let mut batcher = queue.batcher.lock();
            batcher.set_format_version(state.get_format_version());
            batcher.set_acks_urgent(state.has_unenforced_change());
            while let Some((id, command)) = batcher.poll_command(Instant::now()) {
                if !matches!(command, Command::Acks(_)) {
                    slow_commits.set(replica.watch_slow_commits().fuse());
                }
                proposals.push(propose_until_committed(&replica, command).map(move |it| (id, it)));
            }
            (batcher.has_full_batch(), batcher.health(), batcher.poll_timeout())
        };
        if std::mem::replace(&mut was_full, is_full) != is_full {
            state.fan_out.edit(|fan_out| fan_out.set_report_backlog(is_full));
        }
        if health.send_if_modified(|it| std::mem::replace(it, current) != current)
            && current == Health::Stalled
        {
            tracing::warn!("reports are not committing; sending nodes to other controllers");
        }
        tokio::select! {
            Some((id, reply)) = proposals.next() => {
                let outcomes = queue.batcher.lock().handle_commit(id, reply, Instant::now());
                for (waiter, outcome) in outcomes {
                    let _ = waiter.outcome.map(|sender| sender.send(outcome));
                }
            }
            Some(()) = slow_commits.next() => queue.batcher.lock().record_cluster_delay(Instant::now()),
            _ = delay_timer.tick() => {
                let delays = replica.list_apply_delays();
                let queue_delay = state.fan_out.measure_delay(Instant::now());
                let mut batcher = queue.batcher.lock();
                batcher.handle_apply_delays(&delays, Instant::now());
                batcher.record_queue_delay(queue_delay);
            }
            () = queue.timeout_change.notified() => {}
            () = state.unfinished_step.notified() => queue.batcher.lock().request_batch(),
            Some(()) = OptionFuture::from(timeout.map(|time| sleep_until(time.into()))) => {}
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
