//! Turns the reports and enrollments of all connections into batches, so that the leader's work
//! does not grow with the number of connections.
//!
//! One **ordered batch** is in flight at a time, because most reports overwrite earlier ones.
//! Acknowledgements commute, so while that one commits they can leave in batches of their own. An
//! acknowledgement and another report of the same node keep their order, unless
//! [`Report::commutes_with_acks`].
//!
//! The key offers that exceed one command go into further **parts** of the same batch. The parts have
//! its sequence number and no node in common, so they are in flight together and commit in any order.

mod ack_lane;
mod item_queue;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_rollout::{
    Behavior, Command, Enrollment, FormatVersion, Refusal, ReplicaId, Reply, Report, group_reports,
};
use foldhash::HashSet;

use self::ack_lane::AckLane;
use self::item_queue::{ItemQueue, NodeCounts};
use crate::work_limit::{ApplyDelay, WorkLimit, is_cluster_overloaded};

/// Caps the rate of batches of each kind, which would otherwise take CPU from fan-out.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Every replica applies the entries of all, so the interval grows by this for each beyond the fifth.
const BATCH_INTERVAL_PER_REPLICA: Duration = Duration::from_millis(3);
/// An empty batch at this interval keeps this replica's nodes live.
pub(crate) const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than an election, so that a failover moves no node that it does not have to.
const HEALTH_TIMEOUT: Duration = Duration::from_millis(3500);
/// A longer wait in one of the replica's queues, or for a commit, is reported as [`Command::QueueDelay`].
/// Shorter ones do not add up to the least silence for which a deadline cuts a node off.
const MAX_UNREPORTED_DELAY: Duration = Duration::from_millis(500);
/// In the unit of [`Report::estimate_cost`].
const ENROLLMENT_COST: usize = 8;

/// A replica that commits in 100 ms then takes 40,000 key offers a second (`journal/wave-credit.md`).
const MAX_PART_COUNT: usize = 4;

/// Returns the least time between two batches. An entry has a fixed cost, so replicas that are behind
/// catch up on fewer, larger ones. The median leaves out a replica that is broken.
fn compute_batch_interval(delays: &[ApplyDelay]) -> Duration {
    let mut sorted = Vec::from_iter(delays.iter().map(|it| it.delay));
    sorted.sort_unstable();
    let median = sorted.get(sorted.len() / 2).copied().unwrap_or_default();
    let extra_count = delays.len().saturating_sub(5) as u32;
    let base = MIN_BATCH_INTERVAL + BATCH_INTERVAL_PER_REPLICA * extra_count;
    base.max(median / 2).min(MAX_BATCH_INTERVAL)
}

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

    fn get_offering_node(&self) -> Option<NodeId> {
        if let &Self::Report(node_id, Report::OfferKeys { .. }) = self {
            Some(node_id)
        } else {
            None
        }
    }

    /// Returns the node whose acknowledgements have to stay in order with this item.
    fn get_ordered_node(&self) -> Option<NodeId> {
        match self {
            Self::Report(node_id, report) => {
                (report.to_ack().is_none() && !report.commutes_with_acks()).then_some(*node_id)
            }
            Self::Enrollment(_) => None,
        }
    }
}

/// Identifies a command in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(u64);

/// What the commit of one command of an ordered batch ends.
struct OrderedCommand<Waiter> {
    waiters: Vec<Option<Waiter>>,
    /// [`BatchItem::get_ordered_node`] of each item.
    ordered_nodes: Vec<NodeId>,
}

/// Whether a replica's batches commit. A replica whose batches do not commit serves no node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Committing { since: Instant },
    Stalled,
}

/// `Waiter` identifies a caller that waits for an item.
///
/// The caller proposes each [`Self::poll_command`] until it commits, which is safe because a
/// command can be applied twice, and calls [`Self::handle_commit`] once its replica has applied it.
/// It polls until `None` after each input, and at [`Self::poll_timeout`].
pub struct Batcher<Waiter> {
    replica: ReplicaId,
    next_sequence: u64,
    next_id: BatchId,
    version: FormatVersion,
    are_acks_urgent: bool,
    items: ItemQueue<Waiter>,
    acks: AckLane,
    /// [`BatchItem::get_ordered_node`] of each item that has not committed.
    ordered_nodes: NodeCounts,
    /// The commands of the current ordered batch that are not proposed yet.
    commands: VecDeque<(Command, OrderedCommand<Waiter>)>,
    /// The ordered commands in flight, and when their timeout started. Several are parts of one batch.
    in_flight: Option<(Instant, BTreeMap<BatchId, OrderedCommand<Waiter>>)>,
    /// The earliest start of the next batch, and the latest.
    next_batch_times: (Instant, Instant),
    health: Health,
    work_limit: WorkLimit,
    /// A delay over [`MAX_UNREPORTED_DELAY`] has been seen since the last report of one.
    has_queue_delay: bool,
    next_delay_report_at: Instant,
}

impl<Waiter> Batcher<Waiter> {
    pub const MAX_ITEM_COUNT: usize = 16_384;

    pub fn new(replica: ReplicaId, now: Instant) -> Self {
        Self {
            replica,
            next_sequence: 0,
            next_id: BatchId(0),
            version: FormatVersion::V5,
            are_acks_urgent: false,
            items: ItemQueue::new(),
            acks: AckLane::new(now, MIN_BATCH_INTERVAL),
            ordered_nodes: NodeCounts::default(),
            commands: VecDeque::new(),
            in_flight: None,
            next_batch_times: (now, now),
            health: Health::Stalled,
            work_limit: WorkLimit::new(now),
            has_queue_delay: false,
            next_delay_report_at: now,
        }
    }

    pub fn health(&self) -> Health {
        self.health
    }

    /// Sets the version of the replica's state, which decides the form of later batches.
    pub fn set_format_version(&mut self, version: FormatVersion) {
        self.version = version;
    }

    /// Call with [`ceview_rollout::Mesh::has_unenforced_change`]. Other acknowledgements, such as those of
    /// new peerings, are not worth entries of their own, and lead the next ordered batch.
    pub fn set_acks_urgent(&mut self, are_urgent: bool) {
        self.are_acks_urgent = are_urgent;
    }

    /// Returns whether the queue fills the next ordered batch. That takes `MAX_ITEM_COUNT` of the
    /// cheapest items and fewer of the others, so that no batch delays a rule change for long (R23).
    pub fn has_full_batch(&self) -> bool {
        let offer_cost = self.items.offer_cost();
        self.items.cost() - offer_cost + offer_cost / self.get_max_part_count()
            >= Self::MAX_ITEM_COUNT
    }

    /// At state version 5 no credit limits the offers that wait for the leader's interface.
    fn get_max_part_count(&self) -> usize {
        if self.version.supports(Behavior::PacedWaves) { MAX_PART_COUNT } else { 1 }
    }

    /// Queues `report` if it is an acknowledgement that needs no room in an ordered batch, and returns
    /// it otherwise.
    pub fn try_push_ack(&mut self, node_id: NodeId, report: Report) -> Result<(), Report> {
        let is_unordered =
            self.version.supports(Behavior::ReportSets) && !self.ordered_nodes.contains(node_id);
        let ack = report.to_ack().filter(|_| is_unordered).ok_or(report)?;
        self.acks.push_ack(node_id, ack);
        Ok(())
    }

    pub fn push_item(&mut self, mut item: BatchItem, waiter: Option<Waiter>) {
        if let (&BatchItem::Report(..), None) = (&item, &waiter)
            && let BatchItem::Report(node_id, report) = item
        {
            let Err(report) = self.try_push_ack(node_id, report) else { return };
            item = BatchItem::Report(node_id, report);
        }
        item.get_ordered_node().inspect(|&node_id| self.ordered_nodes.insert(node_id));
        self.items.push_item(item, waiter);
    }

    /// Sends the next batch early even if it is empty, because each entry advances the state machine.
    pub fn request_batch(&mut self) {
        self.next_batch_times.1 = self.next_batch_times.0;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.get_ordered_timeout().into_iter().chain(self.get_ack_timeout()).min()
    }

    /// With no ordered batch in flight, the acknowledgements lead the next one, which saves an entry.
    fn get_ack_timeout(&self) -> Option<Instant> {
        self.in_flight.as_ref().and(self.acks.poll_timeout()).filter(|_| self.are_acks_urgent)
    }

    fn get_ordered_timeout(&self) -> Option<Instant> {
        match (&self.in_flight, self.health) {
            (Some(_), Health::Stalled) => None,
            (Some((started_at, _)), _) => Some(*started_at + HEALTH_TIMEOUT),
            (None, _) if self.items.cost() == 0 && self.acks.is_empty() => {
                Some(self.next_batch_times.1)
            }
            (None, _) => Some(self.next_batch_times.0),
        }
    }

    /// Runs the timers, and returns the next command to propose.
    pub fn poll_command(&mut self, now: Instant) -> Option<(BatchId, Command)> {
        let id = self.next_id;
        let command = self.poll_ordered_command(now).or_else(|| {
            let is_due = self.get_ack_timeout().is_some_and(|time| time <= now);
            is_due.then(|| Command::Acks(self.acks.start_batch(id, now)))
        })?;
        self.next_id.0 += 1;
        Some((id, command))
    }

    fn poll_ordered_command(&mut self, now: Instant) -> Option<Command> {
        let is_due = self.get_ordered_timeout().is_some_and(|time| time <= now);
        if let Some((_, parts)) = &mut self.in_flight {
            if is_due {
                self.health = Health::Stalled;
            }
            let (command, part) =
                self.commands.pop_front_if(|it| !matches!(it.0, Command::Enroll(_)))?;
            parts.insert(self.next_id, part);
            return Some(command);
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
        let (command, ordered) = self.commands.pop_front()?;
        self.in_flight = Some((now, [(self.next_id, ordered)].into()));
        Some(command)
    }

    /// Takes the delays of the controllers that answer, every [`WorkLimit::INTERVAL`].
    pub fn handle_apply_delays(&mut self, delays: &[ApplyDelay], now: Instant) {
        self.acks.interval = compute_batch_interval(delays);
        self.work_limit.handle_delays(delays, now);
        if is_cluster_overloaded(delays) {
            self.record_cluster_delay(now);
        }
    }

    /// Takes a time for which something has waited in one of the replica's other queues. No deadline
    /// counts that against its nodes (R18).
    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.has_queue_delay |= delay > MAX_UNREPORTED_DELAY;
    }

    /// Restarts the timeout, because the whole cluster waits for a commit. A node would gain nothing
    /// by moving.
    pub fn record_cluster_delay(&mut self, now: Instant) {
        self.in_flight.iter_mut().for_each(|(started_at, _)| *started_at = now);
    }

    /// Handles the `reply` to the command `id`, and returns the outcome for each waiter.
    pub fn handle_commit(
        &mut self,
        id: BatchId,
        reply: Reply,
        now: Instant,
    ) -> Vec<(Waiter, Result<(), Refusal>)> {
        if self.acks.finish_batch(id) {
            return Vec::new();
        }
        if self.health == Health::Stalled {
            self.health = Health::Committing { since: now };
        }
        let ordered = self.in_flight.as_mut().and_then(|(_, parts)| parts.remove(&id));
        let OrderedCommand { waiters, ordered_nodes } = ordered.expect("the command is in flight");
        self.in_flight.take_if(|(_, parts)| parts.is_empty());
        ordered_nodes.into_iter().for_each(|node_id| self.ordered_nodes.remove(node_id));
        let results = if let Reply::Enrolled(results) = reply { results } else { Vec::new() };
        let outcomes = results.into_iter().map(|it| it.map(drop)).chain(std::iter::repeat(Ok(())));
        waiters.into_iter().zip(outcomes).filter_map(|(waiter, it)| Some((waiter?, it))).collect()
    }

    /// Lets a [`Command::QueueDelay`] lead the batch that starts `now`, if there has been a delay.
    fn report_queue_delay(&mut self, now: Instant) {
        // The previous batch has committed by now, or the caller was late.
        let batch_delay = now.saturating_duration_since(self.next_batch_times.1);
        let delay = self.items.measure_delay(now).max(self.acks.measure_delay(now));
        self.record_queue_delay(delay.max(batch_delay));
        if now >= self.next_delay_report_at
            && std::mem::take(&mut self.has_queue_delay)
            && self.version.supports(Behavior::QueueDelays)
        {
            self.next_delay_report_at = now + MAX_BATCH_INTERVAL;
            let ordered = OrderedCommand { waiters: Vec::new(), ordered_nodes: Vec::new() };
            self.commands.push_back((Command::QueueDelay(self.replica), ordered));
        }
    }

    fn start_batch(&mut self, now: Instant) {
        self.report_queue_delay(now);
        let (mut reports, mut report_waiters) = (Vec::new(), Vec::new());
        let (mut enrollments, mut enrollment_waiters) = (Vec::new(), Vec::new());
        let (mut ordered_nodes, mut cost) = (Vec::new(), 0);
        let allowance = self.work_limit.get_allowance(now);
        while cost < allowance.min(Self::MAX_ITEM_COUNT)
            && let Some((item, waiter)) = self.items.pop_item()
        {
            cost += item.estimate_cost();
            ordered_nodes.extend(item.get_ordered_node());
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
        let mut offer_parts = Vec::new();
        if self.items.peek_offer().is_some() {
            let mut nodes = HashSet::from_iter(reports.iter().map(|report| report.0));
            offer_parts.extend(
                (1..self.get_max_part_count())
                    .map_while(|_| self.take_offer_part(&mut nodes, &mut cost, allowance)),
            );
        }
        self.work_limit.record_batch(cost, now);
        let (replica, sequence) = (self.replica, self.next_sequence);
        let command = if self.version.supports(Behavior::ReportSets) {
            let acks = self.acks.take_leading_sets(&ordered_nodes.iter().copied().collect(), now);
            Command::ReportSets { replica, sequence, acks, reports: group_reports(reports) }
        } else {
            Command::Reports { replica, sequence, reports }
        };
        self.commands
            .push_back((command, OrderedCommand { waiters: report_waiters, ordered_nodes }));
        self.commands.extend(offer_parts);
        if !enrollments.is_empty() {
            let ordered = OrderedCommand { waiters: enrollment_waiters, ordered_nodes: Vec::new() };
            self.commands.push_back((Command::Enroll(enrollments), ordered));
        }
        self.next_sequence += 1;
        self.next_batch_times = (now + self.acks.interval, now + MAX_BATCH_INTERVAL);
    }

    /// Takes the offers at the front of the queue, up to the first of a node in `nodes`. It adds to
    /// `nodes` and `cost`, which are those of the batch so far.
    fn take_offer_part(
        &mut self,
        nodes: &mut HashSet<NodeId>,
        cost: &mut usize,
        allowance: usize,
    ) -> Option<(Command, OrderedCommand<Waiter>)> {
        let max_cost = allowance.min(*cost + Self::MAX_ITEM_COUNT);
        let (mut reports, mut waiters) = (Vec::new(), Vec::new());
        while *cost < max_cost
            && self.items.peek_offer().is_some_and(|node_id| nodes.insert(node_id))
            && let Some((BatchItem::Report(node_id, report), waiter)) = self.items.pop_item()
        {
            *cost += report.estimate_cost();
            reports.push((node_id, report));
            waiters.extend(waiter.map(Some));
        }
        (!reports.is_empty()).then(|| {
            let (replica, sequence, reports) =
                (self.replica, self.next_sequence, group_reports(reports));
            let command = Command::ReportSets { replica, sequence, acks: Vec::new(), reports };
            (command, OrderedCommand { waiters, ordered_nodes: Vec::new() })
        })
    }
}

#[cfg(test)]
mod tests;
