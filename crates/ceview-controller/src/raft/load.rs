//! Measures how far this replica's state lags, and reads the load of the others from their pongs.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use ceview_session::{ApplyDelay, ConnectionLoad, count_excess_connections};
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::replica::{Raft, Replica};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// Bounds the samples of a replica that applies nothing.
const MAX_SAMPLE_COUNT: usize = 4096;
/// A leader whose delay is within this of twice another voter's is busy, and not at fault.
const MIN_LEADER_EXCESS: Duration = Duration::from_secs(1);

/// Well below the silence after which controllers and proxies suspect a failure.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);

/// One late controller is more likely to be broken than loaded.
const MIN_LATE_COUNT: usize = 2;

/// What the pings show about the queues in the controllers' interfaces.
pub struct Queues {
    /// Most answers are late.
    pub has_own_queue: bool,
    pub has_any_queue: bool,
    pub failed_controller_count: usize,
}

/// What a controller tells the others about its load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// For how long the oldest entry that is not applied has been committed.
    pub apply_delay: Duration,
    /// The sessions of nodes without a proxy, and the uplinks of proxies.
    pub connection_count: u64,
    pub max_connection_count: u64,
}

impl Replica {
    /// Returns only on a fatal error.
    pub(super) async fn track_apply_delay(&self, raft: &Raft) -> Result<()> {
        // Each commit index that is not applied, with the time at which it was first seen.
        let mut samples = VecDeque::<(Option<u64>, Instant)>::new();
        loop {
            let committed = raft.metrics().borrow_watched().cluster_committed.index();
            if samples.len() < MAX_SAMPLE_COUNT && samples.back().is_none_or(|it| it.0 < committed)
            {
                samples.push_back((committed, Instant::now()));
            }
            let applied = self.machine.read_cluster().last_applied.index();
            while samples.pop_front_if(|it| it.0 <= applied).is_some() {}
            self.load.lock().apply_delay =
                samples.front().map_or(Duration::ZERO, |it| it.1.elapsed());
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    pub fn describe_queues(&self) -> Queues {
        let health = self.peer_health.lock();
        let delays = health.list_queue_delays();
        let late_count = delays.iter().filter(|it| it.delay > MAX_QUEUE_DELAY).count();
        // A controller that has failed says nothing about this one's interface, while another answers.
        let silent_count = delays.iter().filter(|it| it.is_silent).count();
        let excluded_count = if silent_count < delays.len() { silent_count } else { 0 };
        let has_own_queue =
            3 * late_count.saturating_sub(excluded_count) > 2 * (delays.len() - excluded_count);
        Queues {
            has_own_queue,
            has_any_queue: has_own_queue || late_count >= MIN_LATE_COUNT,
            failed_controller_count: health.iter_failed().count(),
        }
    }

    pub fn set_connection_counts(&self, connection_count: u64, max_connection_count: u64) {
        let mut load = self.load.lock();
        *load = Load { connection_count, max_connection_count, ..*load };
    }

    /// Lists this controller and those that answer its pings.
    fn list_loads(&self) -> Vec<(super::ControllerId, Load)> {
        let own = (self.id, *self.load.lock());
        let health = self.peer_health.lock();
        health.iter_responsive().map(|(id, pong)| (id, pong.load)).chain([own]).collect()
    }

    /// No controller counts as the leader while this one is detached.
    pub fn list_apply_delays(&self) -> Vec<ApplyDelay> {
        let vote = self.log.get_vote().filter(|vote| vote.committed && !self.is_detached());
        let build_delay = |(id, load): (super::ControllerId, Load)| ApplyDelay {
            controller_id: id.0,
            delay: load.apply_delay,
            is_own: id == self.id,
            is_leader: vote.is_some_and(|vote| vote.leader_id.node_id == id),
        };
        self.list_loads().into_iter().map(build_delay).collect()
    }

    /// Returns whether another voter applies so much sooner that load does not explain this one's delay.
    /// That is assumed of voters whose release reports no load.
    pub(super) fn is_slower_than_peers(&self, raft: &Raft) -> bool {
        let mut loads = self.list_loads();
        let own_delay = loads.pop().unwrap_or_default().1.apply_delay;
        let voters = loads.iter().filter(|(id, _)| raft.voter_ids().any(|voter| voter == *id));
        let best_delay = voters.map(|(_, load)| load.apply_delay).min().unwrap_or_default();
        own_delay >= 2 * best_delay + MIN_LEADER_EXCESS
    }

    /// Lists this controller and those that answer its pings, each with its address for nodes.
    fn list_connection_loads(&self) -> Vec<(String, ConnectionLoad)> {
        let (membership, cluster) =
            (self.get_membership(), self.machine.get_shared_state().get_cluster_info());
        let describe = |(id, load): (super::ControllerId, Load)| {
            let address = &membership.get_node(&id)?.addresses.node_address;
            let index = cluster.controllers.iter().position(|it| it == address);
            let load = ConnectionLoad {
                connection_count: load.connection_count,
                max_connection_count: load.max_connection_count,
                is_voter: membership.voter_ids().any(|voter| voter == id),
                region: index.and_then(|index| cluster.regions.get(index).copied()),
            };
            Some((address.clone(), load))
        };
        self.list_loads().into_iter().filter_map(describe).collect()
    }

    /// Returns the address of the controller with the most free connections, unless all are nearly full.
    pub fn find_least_loaded_controller(&self) -> Option<String> {
        let loads = self.list_connection_loads().into_iter();
        let counts =
            loads.filter_map(|(address, it)| Some((it.count_free_connections()?, address)));
        counts.max().map(|(_, address)| address)
    }

    /// Returns how many connections no controller could take after the worst failure that the
    /// cluster otherwise survives.
    pub fn count_excess_connections(&self) -> u64 {
        let loads = Vec::from_iter(self.list_connection_loads().into_iter().map(|(_, load)| load));
        count_excess_connections(&loads, self.get_membership().voter_ids().count())
    }

    pub(super) fn get_capacity_warning(&self) -> Option<String> {
        let count = self.count_excess_connections();
        (count > 0).then(|| {
            format!(
                "after a failure that leaves a majority, the other controllers would refuse {count} \
                 connections; raise their open-file limit, set proxy_tags, or add controllers"
            )
        })
    }
}
