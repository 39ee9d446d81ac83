//! P1 and P5 for nodes: generations are applied in order, and reported only once enforced.

use foldhash::HashMap;

use super::Context;
use crate::node::NodeHistory;
use crate::report::{Findings, Promise};
use crate::{FaultKind, Head, History, NodeEvent, NodeIndex, Timestamp};

pub(super) fn check_generations(context: &Context, findings: &mut Findings) {
    let history = context.history;
    let mut hashes = HashMap::default();
    for (index, node) in (0..).zip(&history.nodes) {
        let mut add_violation = |promise, time, message: String| {
            let time = history.format_time(time);
            findings.add(promise, || format!("node={} at {time}: {message}", node.get_name()));
        };
        let mut replay = Replay::new(history, index);
        for &(time, ref event) in &node.events {
            if let Err((promise, message)) = replay.check_event(time, event) {
                add_violation(promise, time, message);
            }
            replay.apply_event(time, event);
            if let Some(head) = replay.head
                && *hashes.entry((head.epoch, head.generation)).or_insert(head.hash) != head.hash
            {
                let message = format!("another node has another hash for {head:?}");
                add_violation(Promise::P1, time, message);
            }
        }
        for &(time, generation, _) in &node.reports {
            let is_of_clone = || {
                history.find_fault(index, FaultKind::NodeCloned, Timestamp::MIN, time).is_some()
                    && !history.is_live(index, time, time)
            };
            if !can_have_enforced(context, node, generation, time) && !is_of_clone() {
                let message =
                    format!("the API reported generation={generation} before it was enforced");
                add_violation(Promise::P5, time, message);
            }
        }
        for &time in &node.lost_tails {
            let is_killed =
                history.iter_faults(index).any(|f| f.kind == FaultKind::NodeDown && f.end >= time);
            if !is_killed {
                add_violation(
                    Promise::Run,
                    time,
                    "its history ends, and no fault explains that".into(),
                );
            }
        }
    }
}

/// A lost tail can hide only the generations that existed before the node started again.
fn can_have_enforced(
    context: &Context,
    node: &NodeHistory,
    generation: u64,
    time: Timestamp,
) -> bool {
    let clock_error = context.history.clock_error;
    let time = time + clock_error;
    let is_newer_than_tail = |&lost_at: &Timestamp| {
        let is_restart = |it: &&(_, _)| it.0 > lost_at && matches!(it.1, NodeEvent::Started { .. });
        node.events.iter().find(is_restart).is_some_and(|&(started_at, _)| {
            context.changes.saved.values().any(|change| {
                change.requested_at > started_at + clock_error
                    && change.generation.is_some_and(|first| first <= generation)
            })
        })
    };
    let newest_tail = node.lost_tails.iter().filter(|&&lost_at| lost_at <= time).max();
    node.find_time_of(generation).is_some_and(|reached_at| reached_at <= time)
        || node.may_have_reached(generation, time) && !newest_tail.is_some_and(is_newer_than_tail)
}

/// One node's state, as far as its events have been read.
struct Replay<'a> {
    history: &'a History,
    node: NodeIndex,
    head: Option<Head>,
    incarnation: Option<u32>,
    /// The highest acknowledgement in `acked_epoch`.
    acked: u64,
    acked_epoch: u64,
    /// When the node first acknowledged `acked_epoch`. An earlier rollback explains no later loss.
    epoch_acked_at: Timestamp,
    has_acked_snapshot: bool,
    /// The first acknowledgement after the last snapshot. A reason to resync has to be later.
    resynced_at: Timestamp,
}

impl<'a> Replay<'a> {
    fn new(history: &'a History, node: NodeIndex) -> Self {
        Self {
            history,
            node,
            head: None,
            incarnation: None,
            acked: 0,
            acked_epoch: 0,
            epoch_acked_at: Timestamp::MIN,
            has_acked_snapshot: false,
            resynced_at: Timestamp::MIN,
        }
    }

    fn check_event(&self, time: Timestamp, event: &NodeEvent) -> Result<(), (Promise, String)> {
        let (current, acked) = (self.head, self.acked);
        let enforced = current.map_or(0, |head| head.generation);
        let find_rollback =
            |from| self.history.find_fault(self.node, FaultKind::DiskRollback, from, time);
        match *event {
            NodeEvent::Applied { from, to }
                if current != Some(from)
                    || to.epoch != from.epoch
                    || to.generation < from.generation =>
            {
                Err((Promise::P1, format!("applied {from:?} to {to:?}, but was at {current:?}")))
            }
            NodeEvent::Snapshot { head, incarnation }
                if !self.allows_snapshot(time, head, incarnation) =>
            {
                Err((
                    Promise::P1,
                    format!("skipped from {current:?} to {head:?} without a reason to resync"),
                ))
            }
            NodeEvent::Acked { generation } if generation > enforced => Err((
                Promise::P5,
                format!("acknowledged generation={generation} at generation={enforced}"),
            )),
            // A disk may be behind the acknowledgements, but not in an earlier epoch (R4).
            NodeEvent::Started { head: Some(head) }
                if head.epoch < self.acked_epoch
                    && find_rollback(self.epoch_acked_at).is_none() =>
            {
                let epoch = self.acked_epoch;
                Err((Promise::P5, format!("acknowledged epoch={epoch}, but its disk has {head:?}")))
            }
            NodeEvent::Forwarding(true) if enforced < acked => Err((
                Promise::P5,
                format!("forwards at generation={enforced} after acknowledging generation={acked}"),
            )),
            // R19. Other restarts are not judged, because the history does not show `offline_start`.
            NodeEvent::Forwarding(true)
                if let Some(rollback) = find_rollback(Timestamp::MIN)
                    && let newest = self
                        .history
                        .get_newest_generation(rollback.start - self.history.clock_error)
                    && enforced < newest =>
            {
                Err((
                    Promise::P2,
                    format!(
                        "forwards at generation={enforced} after a restart at generation={newest}"
                    ),
                ))
            }
            _ => Ok(()),
        }
    }

    /// A node that has a view replays every generation, unless it must resync (R18, R19, R21, R28).
    fn allows_snapshot(&self, time: Timestamp, head: Head, incarnation: u32) -> bool {
        let Some(current) = self.head else { return true };
        let has_fault =
            |kind| self.history.find_fault(self.node, kind, self.resynced_at, time).is_some();
        let mut cut_off_times = self.history.get_node(self.node).cut_off_times.iter();
        let was_cut_off = cut_off_times.any(|at| (self.resynced_at..=time).contains(at));
        // A resync is repeated if the node crashes before the snapshot is on its disk.
        let is_new_incarnation = self.incarnation.is_none_or(|previous| {
            incarnation > previous || (incarnation == previous && has_fault(FaultKind::NodeDown))
        });
        head.epoch > current.epoch
            || (head.epoch == current.epoch
                && head.generation >= current.generation
                && is_new_incarnation
                && (was_cut_off
                    || has_fault(FaultKind::DiskRollback)
                    || has_fault(FaultKind::NodeCloned)))
    }

    fn apply_event(&mut self, time: Timestamp, event: &NodeEvent) {
        match *event {
            NodeEvent::Started { head } => self.head = head,
            NodeEvent::Applied { to, .. } => self.head = Some(to),
            NodeEvent::Snapshot { head, incarnation } => {
                (self.head, self.incarnation) = (Some(head), Some(incarnation));
                self.has_acked_snapshot = false;
                if head.epoch > self.acked_epoch {
                    self.acked = 0;
                }
            }
            NodeEvent::Acked { generation } if generation > 0 => {
                if !std::mem::replace(&mut self.has_acked_snapshot, true) {
                    self.resynced_at = time;
                }
                if let Some(head) = self.head.filter(|head| head.epoch > self.acked_epoch) {
                    (self.acked_epoch, self.epoch_acked_at) = (head.epoch, time);
                }
                self.acked = self.acked.max(generation);
            }
            _ => {}
        }
    }
}
