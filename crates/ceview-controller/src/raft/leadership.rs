//! Keeps the leadership away from a controller that cannot write, whose applied state lags (R5), or
//! that the others cannot dial.
//!
//! The leader answers a proposal once it has applied it, so its lag stalls every replica.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::disk_health::HANG_TIMEOUT;
use super::leader::find_current_controllers;
use super::messages::{Request, Response};
use super::replica::{Raft, Replica, get_leader_silence};
use super::types::ControllerId;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A controller lags if it has not applied an entry that was committed this long ago.
const MAX_APPLY_DELAY: Duration = Duration::from_secs(1);
/// A leader hands over once it has lagged for this long, or at once after a disk error, and then
/// again at this interval. An entry that is slow on every controller therefore moves the leadership nowhere.
const HANDOVER_DELAY: Duration = Duration::from_millis(500);
/// After this many election timeouts without a leader a lagging controller campaigns too, because
/// it can be the only one with the newest log.
const LAGGING_TIMEOUT_COUNT: u32 = 3;
/// Each follower forwards four batches a second, and redials a failed connection within 2 s.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(4);

/// The controllers that each voter can dial, itself included.
type Reachability = BTreeMap<ControllerId, Vec<ControllerId>>;

fn is_majority(raft: &Raft, ids: &[ControllerId]) -> bool {
    2 * raft.voter_ids().filter(|id| ids.contains(id)).count() > raft.voter_ids().count()
}

/// Finds the last index that has been committed for [`MAX_APPLY_DELAY`].
#[derive(Default)]
struct CommitTimes {
    recent: VecDeque<(Instant, u64)>,
    due_index: u64,
}

impl CommitTimes {
    fn record_index(&mut self, committed_index: u64, now: Instant) -> u64 {
        self.recent.push_back((now, committed_index));
        while let Some((_, index)) = self.recent.pop_front_if(|it| now >= it.0 + MAX_APPLY_DELAY) {
            self.due_index = index;
        }
        self.due_index
    }
}

impl Replica {
    /// Returns only on a fatal error.
    pub(super) async fn maintain_leadership(&self, raft: &Raft) -> Result<()> {
        tokio::try_join!(
            self.track_lag(raft),
            self.track_apply_delay(raft),
            self.transfer_leadership_while_unhealthy(raft),
            self.transfer_leadership_while_unreachable(raft)
        )
        .map(drop)
    }

    async fn track_lag(&self, raft: &Raft) -> Result<()> {
        let (mut commit_times, start) = (CommitTimes::default(), Instant::now());
        let (mut vote, mut voted_at) = (self.log.get_vote(), start);
        loop {
            let committed = raft.metrics().borrow_watched().cluster_committed;
            let due_index =
                commit_times.record_index(committed.index().unwrap_or(0), Instant::now());
            self.due_index.store(due_index, Ordering::Relaxed);
            let is_last_resort = get_leader_silence(raft).min(start.elapsed())
                > self.options.election_timeout * LAGGING_TIMEOUT_COUNT;
            let current_vote = self.log.get_vote();
            if std::mem::replace(&mut vote, current_vote) != current_vote {
                voted_at = Instant::now();
            }
            let applied = self.machine.read_cluster().last_applied;
            let is_election_over = applied.map(|it| it.leader_id) == vote.map(|it| it.leader_id)
                || voted_at.elapsed() >= self.estimate_election_time(self.log.get_write_latency());
            raft.runtime_config().elect(
                self.may_campaign()
                    && is_election_over
                    && self.pending_transfer_count.load(Ordering::Relaxed) == 0
                    && (!self.is_lagging() || is_last_resort),
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns for how long after a vote a slow disk can keep that election going. Another campaign
    /// in that time would end it, and so would the next.
    fn estimate_election_time(&self, latency: Duration) -> Duration {
        let timeout = self.options.election_timeout;
        if latency < timeout / 3 {
            return Duration::ZERO;
        }
        // Each end stores the vote twice. The leader's lease has then expired, so it sends nothing
        // for `quorum_loss_probe_interval`.
        4 * latency.min(HANG_TIMEOUT) + 3 * timeout
    }

    /// Starts no campaign while `successor` answers and its own is in progress. A transfer ends the
    /// leader's lease, so another voter would campaign before a slow disk has stored the first vote.
    pub(super) fn defer_to_successor(&self, successor: ControllerId) {
        let (replica, term) = (self.clone(), self.get_status().term);
        self.pending_transfer_count.fetch_add(1, Ordering::Relaxed);
        self.runtime.spawn(async move {
            let is_campaigning = async || {
                let applied = replica.machine.read_cluster().last_applied;
                applied.is_none_or(|log_id| log_id.leader_id.term <= term)
                    && (replica.fetch_status(successor).await)
                        .is_some_and(|(_, it)| it.term > term && it.blocked_reason.is_none())
            };
            let wait_for_election = async {
                sleep(replica.options.election_timeout / 3).await;
                while is_campaigning().await {
                    sleep(4 * POLL_INTERVAL).await;
                }
            };
            timeout(replica.estimate_election_time(HANG_TIMEOUT), wait_for_election).await.ok();
            replica.pending_transfer_count.fetch_sub(1, Ordering::Relaxed);
        });
    }

    async fn transfer_leadership_while_unhealthy(&self, raft: &Raft) -> Result<()> {
        let (mut fit_at, mut may_skip_delay) = (Instant::now(), true);
        loop {
            sleep(POLL_INTERVAL).await;
            let has_disk_error = self.describe_disk_problem().is_some();
            let is_lagging_alone = self.is_lagging() && self.is_slower_than_peers(raft);
            if !has_disk_error && !is_lagging_alone {
                fit_at = Instant::now();
                may_skip_delay = true;
            } else if raft.is_leader()
                && (fit_at.elapsed() >= HANDOVER_DELAY
                    || has_disk_error && std::mem::take(&mut may_skip_delay))
            {
                self.transfer_leadership_to_peer(raft, has_disk_error).await;
                fit_at = Instant::now();
            }
        }
    }

    async fn transfer_leadership_while_unreachable(&self, raft: &Raft) -> Result<()> {
        let mut silent_since = BTreeMap::new();
        loop {
            sleep(POLL_INTERVAL).await;
            let (current, now) = (find_current_controllers(raft), Instant::now());
            let senders = self.leader.forwarded_requests.take_senders();
            silent_since =
                (current.into_keys().filter(|id| *id != self.id && !senders.contains(id)))
                    .map(|id| (id, silent_since.get(&id).copied().unwrap_or(now)))
                    .collect();
            let overdue = silent_since.iter().filter(|it| now >= *it.1 + FORWARDING_TIMEOUT);
            let overdue = Vec::from_iter(overdue.map(|(&id, _)| id));
            if !is_majority(raft, &overdue) {
                continue;
            }
            silent_since.clear();
            let reachability = self.collect_reachability(raft, &overdue).await;
            for successor in Vec::from_iter(raft.voter_ids().filter(|id| overdue.contains(id))) {
                if self
                    .can_replace_unreachable_leader(raft, successor, &reachability, &overdue)
                    .await
                    && raft.is_leader()
                {
                    tracing::warn!(%successor, "a majority cannot dial this controller; handing over");
                    self.defer_to_successor(successor);
                    raft.trigger().transfer_leader(successor).await.ok();
                    break;
                }
            }
        }
    }

    /// Returns the controllers that each voter in `ids` can dial, if it answers.
    async fn collect_reachability(&self, raft: &Raft, ids: &[ControllerId]) -> Reachability {
        let fetch_reachable = async |id| {
            let request = Request::ListReachableControllers;
            match self.connections.call(id, &request, FORWARDING_TIMEOUT).await {
                Ok(Response::ReachableControllers(reachable)) => Some((id, reachable)),
                _ => None,
            }
        };
        let voters = Vec::from_iter(raft.voter_ids().filter(|id| ids.contains(id)));
        join_all(voters.into_iter().map(fetch_reachable)).await.into_iter().flatten().collect()
    }

    /// Returns whether `id` is fit to lead, and can dial a majority but not this controller. A
    /// successor that cannot win would leave the cluster without a leader. More voters must be able to
    /// dial it than this controller, which the `overdue` ones cannot, so no handover is repeated.
    async fn can_replace_unreachable_leader(
        &self,
        raft: &Raft,
        id: ControllerId,
        reachability: &Reachability,
        overdue: &[ControllerId],
    ) -> bool {
        let Some(reachable) = reachability.get(&id) else { return false };
        let own_caller_count = raft.voter_ids().filter(|voter| !overdue.contains(voter)).count();
        // The status below shows that this controller is a caller too.
        let caller_count = 1 + reachability.values().filter(|ids| ids.contains(&id)).count();
        is_majority(raft, reachable)
            && !reachable.contains(&self.id)
            && caller_count > own_caller_count
            && self.fetch_status(id).await.is_some_and(|(_, status)| {
                status.blocked_reason.is_none() && !self.is_lagging_at(status.applied_index)
            })
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.is_lagging_at(self.machine.read_cluster().last_applied.index().unwrap_or(0))
    }

    /// Returns whether a controller that has applied up to `applied_index` lags.
    pub(super) fn is_lagging_at(&self, applied_index: u64) -> bool {
        applied_index < self.due_index.load(Ordering::Relaxed)
    }

    /// If this controller leads, asks the first other voter that answers and does not lag to take
    /// over. With `accepts_lag` and no such voter, it asks the one that lags least.
    pub(super) async fn transfer_leadership_to_peer(&self, raft: &Raft, accepts_lag: bool) -> bool {
        if !raft.is_leader() {
            return false;
        }
        let current = find_current_controllers(raft);
        let candidates = raft.voter_ids().filter(|id| *id != self.id && current.contains_key(id));
        let mut statuses = FuturesUnordered::from_iter(candidates.map(|id| self.fetch_status(id)));
        let mut best = None;
        while best.is_none_or(|(applied_index, _)| self.is_lagging_at(applied_index))
            && let Some(status) = statuses.next().await
        {
            let status = status.filter(|(_, status)| status.blocked_reason.is_none());
            best = best.max(status.map(|(id, status)| (status.applied_index, id)));
        }
        let Some((_, successor)) = best.filter(|it| accepts_lag || !self.is_lagging_at(it.0))
        else {
            return false;
        };
        tracing::info!(%successor, is_lagging = self.is_lagging(), "handing over the leadership");
        self.defer_to_successor(successor);
        raft.trigger().transfer_leader(successor).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_is_due_once_it_has_been_committed_for_the_maximum_delay() {
        let (mut times, start) = (CommitTimes::default(), Instant::now());
        let due_indexes =
            [(0, 10), (500, 20), (1000, 20), (1499, 30), (5000, 40)].map(|(time_ms, index)| {
                times.record_index(index, start + Duration::from_millis(time_ms))
            });
        assert_eq!(due_indexes, [0, 0, 10, 10, 30]);
    }
}
