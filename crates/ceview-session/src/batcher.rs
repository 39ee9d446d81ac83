//! Turns the reports and enrollments of all connections into batches, so that the leader's work
//! does not grow with the number of connections.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_rollout::{Command, Enrollment, Refusal, ReplicaId, Reply, Report};

/// Caps the log's entry rate during an ack storm, which would otherwise take CPU from fan-out.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// An empty batch at this interval keeps this replica's nodes live.
pub(crate) const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than an election, so that a failover moves no node that it does not have to.
const HEALTH_TIMEOUT: Duration = Duration::from_millis(3500);
/// In the unit of [`Report::estimate_cost`].
const ENROLLMENT_COST: usize = 8;

#[derive(Debug)]
pub enum BatchItem {
    Report(NodeId, Report),
    Enrollment(Box<Enrollment>),
}

impl BatchItem {
    fn estimate_cost(&self) -> usize {
        match self {
            Self::Report(_, report) => report.estimate_cost(),
            Self::Enrollment(_) => ENROLLMENT_COST,
        }
    }
}

/// Whether a replica's batches commit. A replica whose batches do not commit serves no node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Committing { since: Instant },
    Stalled,
}

/// Has one command in flight at a time. `Waiter` identifies a caller that waits for an item.
///
/// The caller proposes each [`Self::poll_command`] until it commits, which is safe because a
/// command can be applied twice, and calls [`Self::handle_commit`] once its replica has applied it.
/// It polls again after each input, and at [`Self::poll_timeout`].
pub struct Batcher<Waiter> {
    replica: ReplicaId,
    next_sequence: u64,
    items: Vec<(BatchItem, Option<Waiter>)>,
    /// The sum of the costs of `items`.
    cost: usize,
    /// The commands of the current batch that are not proposed yet, each with its waiters.
    commands: VecDeque<(Command, Vec<Option<Waiter>>)>,
    /// When the timeout of the command in flight started, and its waiters.
    in_flight: Option<(Instant, Vec<Option<Waiter>>)>,
    /// The earliest start of the next batch, and the latest.
    next_batch_times: (Instant, Instant),
    health: Health,
}

impl<Waiter> Batcher<Waiter> {
    pub const MAX_ITEM_COUNT: usize = 16_384;

    pub fn new(replica: ReplicaId, now: Instant) -> Self {
        Self {
            replica,
            next_sequence: 0,
            items: Vec::new(),
            cost: 0,
            commands: VecDeque::new(),
            in_flight: None,
            next_batch_times: (now, now),
            health: Health::Stalled,
        }
    }

    pub fn health(&self) -> Health {
        self.health
    }

    /// Returns how many more of the cheapest items the next batch takes. Others count as several, so
    /// that no batch delays a rule change for long (R23).
    pub fn get_free_capacity(&self) -> usize {
        Self::MAX_ITEM_COUNT.saturating_sub(self.cost)
    }

    /// Queues `item`. Reports commit in the order in which they were queued.
    pub fn push_item(&mut self, item: BatchItem, waiter: Option<Waiter>) {
        self.cost += item.estimate_cost();
        self.items.push((item, waiter));
    }

    /// Sends the next batch early even if it is empty, because each entry advances the state machine.
    pub fn request_batch(&mut self) {
        self.next_batch_times.1 = self.next_batch_times.0;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match (&self.in_flight, self.health) {
            (Some(_), Health::Stalled) => None,
            (Some((started_at, _)), _) => Some(*started_at + HEALTH_TIMEOUT),
            (None, _) if self.items.is_empty() => Some(self.next_batch_times.1),
            (None, _) => Some(self.next_batch_times.0),
        }
    }

    /// Runs the timers, and returns the next command to propose.
    pub fn poll_command(&mut self, now: Instant) -> Option<Command> {
        let is_due = self.poll_timeout().is_some_and(|time| time <= now);
        if self.in_flight.is_some() {
            if is_due {
                self.health = Health::Stalled;
            }
            return None;
        }
        // A process that was paused has heard no node meanwhile, as if it had stalled.
        if let Health::Committing { since } = &mut self.health
            && now > self.next_batch_times.1 + HEALTH_TIMEOUT
        {
            *since = now;
        }
        if is_due && self.commands.is_empty() {
            self.start_batch(now);
        }
        let (command, waiters) = self.commands.pop_front()?;
        self.in_flight = Some((now, waiters));
        Some(command)
    }

    /// Restarts the timeout, because the whole cluster waits for a commit. A node would gain nothing
    /// by moving.
    pub fn record_cluster_delay(&mut self, now: Instant) {
        self.in_flight.iter_mut().for_each(|(started_at, _)| *started_at = now);
    }

    /// Handles the `reply` to the command in flight, and returns the outcome for each waiter.
    pub fn handle_commit(
        &mut self,
        reply: Reply,
        now: Instant,
    ) -> Vec<(Waiter, Result<(), Refusal>)> {
        if self.health == Health::Stalled {
            self.health = Health::Committing { since: now };
        }
        let (_, waiters) = self.in_flight.take().expect("a command is in flight");
        let results = if let Reply::Enrolled(results) = reply { results } else { Vec::new() };
        let outcomes = results.into_iter().map(|it| it.map(drop)).chain(std::iter::repeat(Ok(())));
        waiters.into_iter().zip(outcomes).filter_map(|(waiter, it)| Some((waiter?, it))).collect()
    }

    fn start_batch(&mut self, now: Instant) {
        let (mut reports, mut report_waiters) = (Vec::new(), Vec::new());
        let (mut enrollments, mut enrollment_waiters) = (Vec::new(), Vec::new());
        for (item, waiter) in self.items.drain(..) {
            match item {
                BatchItem::Report(node_id, report) => {
                    reports.push((node_id, report));
                    report_waiters.extend(waiter.map(Some));
                }
                BatchItem::Enrollment(enrollment) => {
                    enrollments.push(*enrollment);
                    enrollment_waiters.push(waiter);
                }
            }
        }
        self.cost = 0;
        let (replica, sequence) = (self.replica, self.next_sequence);
        self.commands.push_back((Command::Reports { replica, sequence, reports }, report_waiters));
        if !enrollments.is_empty() {
            self.commands.push_back((Command::Enroll(enrollments), enrollment_waiters));
        }
        self.next_sequence += 1;
        self.next_batch_times = (now + MIN_BATCH_INTERVAL, now + MAX_BATCH_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::Generation;

    use super::*;

    /// With syncs of 2 s, a commit waits for the running sync and for its own.
    #[test]
    fn a_replica_with_steadily_slow_commits_keeps_its_nodes() {
        let mut now = Instant::now();
        let mut batcher = Batcher::<()>::new(ReplicaId(1), now);
        for commit_count in 0..10 {
            assert!(batcher.poll_command(now).is_some());
            batcher.record_cluster_delay(now + Duration::from_secs(2));
            now += Duration::from_secs(4);
            assert!(batcher.poll_command(now).is_none());
            let is_serving = batcher.health() != Health::Stalled;
            assert!(is_serving || commit_count < 5, "the replica sends its nodes away");
            batcher.handle_commit(Reply::Applied, now);
        }
        assert!(batcher.poll_command(now).is_some());
        batcher.poll_command(now + HEALTH_TIMEOUT);
        assert_eq!(batcher.health(), Health::Stalled, "slow commits have lengthened the timeout");
    }

    #[test]
    fn a_batch_takes_fewer_reports_that_are_expensive_to_apply() {
        let (now, generation) = (Instant::now(), Generation(1));
        let owners = vec![NodeId(1); Report::MAX_LIST_LENGTH];
        let test_cases = [
            (Report::Ack { epoch: 0, generation }, 16_384),
            (Report::ConfirmKeys { generation, owners }, 128),
        ];
        for (report, expected_count) in test_cases {
            let mut batcher = Batcher::<()>::new(ReplicaId(1), now);
            while batcher.get_free_capacity() > 0 {
                batcher.push_item(BatchItem::Report(NodeId(0), report.clone()), None);
            }
            let Some(Command::Reports { reports, .. }) = batcher.poll_command(now) else {
                panic!("a batch is due");
            };
            assert_eq!(reports.len(), expected_count);
            assert_eq!(batcher.get_free_capacity(), Batcher::<()>::MAX_ITEM_COUNT);
        }
    }
}
