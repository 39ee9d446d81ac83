//! Pings every other controller, and acts on what `peer_health` and `succession` conclude.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ceview_model::control::ClusterInfo;
use ceview_proto::StreamEvent;
use ceview_rollout::Behavior;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::messages::{Purpose, Request};
use super::peer_connections::{Connection, PeerIo};
use super::peer_health::{Pong, TICK_INTERVAL};
use super::regions::assign_regions;
use super::replica::{Raft, Replica};
use super::succession::Electorate;
use super::types::ControllerId;

/// A connection with this many unanswered pings is replaced, because TCP's backoff would delay the
/// answers long after the peer is reachable again.
const MAX_UNANSWERED_PING_COUNT: usize = 60;
const REDIAL_DELAY: Duration = Duration::from_millis(250);
/// The interval at which a controller without pings is tested for an upgrade.
const UPGRADE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The time that each better candidate gets for its campaign, in addition to a round trip.
const CAMPAIGN_TIME: Duration = Duration::from_millis(100);
/// A leader hands over once another voter has been better placed for this many election timeouts.
const PLACEMENT_TIMEOUT_COUNT: u32 = 20;

impl Replica {
    /// Returns only on a fatal error.
    pub(super) async fn monitor_peers(&self, raft: &Raft) -> Result<()> {
        let (mut tasks, mut supported_since) = (BTreeMap::new(), None);
        loop {
            let membership = self.get_membership();
            let removed = tasks.extract_if(.., |id, _| membership.get_node(id).is_none());
            removed.for_each(|(id, _)| self.peer_health.lock().remove_peer(id));
            for (&id, _) in membership.nodes().filter(|(id, _)| **id != self.id) {
                let spawn = || AbortOnDropHandle::new(tokio::spawn(self.clone().monitor_peer(id)));
                tasks.entry(id).or_insert_with(spawn);
            }
            let now = Instant::now();
            self.peer_health.lock().record_tick(now);
            let has_lost_majority =
                self.peer_health.lock().has_lost_majority(&membership.voter_ids().collect());
            self.has_lost_majority.store(has_lost_majority, Ordering::Relaxed);

            let vote = self.log.get_vote();
            let has_lost_leader = self.peer_health.lock().has_lost_leader(vote);
            let rank =
                has_lost_leader.then(|| self.build_electorate().get_campaign_rank()).flatten();
            supported_since = rank.map(|_| supported_since.unwrap_or(now));
            let campaign_time = CAMPAIGN_TIME + self.peer_health.lock().get_max_round_trip_time();
            if let (Some(vote), Some(rank), Some(since)) = (vote, rank, supported_since)
                && now >= since + campaign_time * rank as u32
            {
                tracing::warn!(leader = %vote.leader_id.node_id, "a majority has lost the leader; campaigning");
                // Voters grant such a vote during the leader's lease, on which no read relies.
                let request = TransferLeaderRequest::new(vote, self.id, None);
                raft.handle_transfer_leader(request).await?.ok();
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    /// Moves the leadership to the voter with the shortest commit delay, unless an operator chose the leader.
    pub(super) async fn maintain_leader_placement(&self, raft: &Raft) -> Result<()> {
        let mut check_count = 0;
        loop {
            sleep(self.options.election_timeout).await;
            let is_pinned =
                self.leader.pinned_term.load(Ordering::Relaxed) == self.get_status().term;
            let may_move = raft.is_leader() && !is_pinned;
            let better = may_move.then(|| self.build_electorate().find_better_leader()).flatten();
            check_count = if better.is_some() { check_count + 1 } else { 0 };
            if let Some(successor) = better.filter(|_| check_count >= PLACEMENT_TIMEOUT_COUNT) {
                tracing::info!(%successor, "another voter is nearer to the controllers; handing over");
                self.transfer_to(raft, successor).await.ok();
                check_count = 0;
            }
        }
    }

    /// Returns the node addresses of the controllers that are silent or cannot write. A controller
    /// without a majority returns none, because the fault may be its own.
    pub fn list_failed_controllers(&self) -> Vec<String> {
        let ids = Vec::from_iter(self.peer_health.lock().iter_failed());
        if ids.is_empty() || self.is_isolated() {
            return Vec::new();
        }
        let cluster = self.machine.read_cluster();
        let members = ids.iter().filter_map(|id| cluster.membership.get_node(id));
        members.map(|member| member.addresses.node_address.clone()).collect()
    }

    /// Returns the region of each member, for the description that succeeds `announced`.
    pub(super) fn measure_regions(&self, announced: &ClusterInfo) -> Vec<u8> {
        if !self.get_format_version().supports(Behavior::UnrestrictedLog) {
            return Vec::new();
        }
        let membership = self.machine.read_cluster().membership.clone();
        let (ids, previous): (Vec<_>, Vec<_>) = (membership.nodes())
            .map(|(&id, member)| {
                let index = announced
                    .controllers
                    .iter()
                    .position(|it| *it == member.addresses.node_address);
                (id, index.map(|index| announced.regions.get(index).copied().unwrap_or(0)))
            })
            .unzip();
        let pongs = self.collect_pongs();
        assign_regions(&previous, |first, second| {
            let [first, second] = [first, second].map(|index| ids[index]);
            let get_time = |from, to| pongs.get(&from)?.round_trip_times.get(&to).copied();
            Some(get_time(first, second)?.min(get_time(second, first)?))
        })
    }

    pub(super) async fn serve_pings(&self, io: PeerIo) -> Result<()> {
        let mut connection = io.into_connection::<(), Pong>();
        while connection.receive().await?.is_some() {
            connection.send(&self.build_pong()).await?;
        }
        Ok(())
    }

    fn build_pong(&self) -> Pong {
        let (vote, voter_ids) = (self.log.get_vote(), self.get_membership().voter_ids().collect());
        let can_campaign = self.may_campaign()
            && !self.is_lagging()
            && self.pending_transfer_count.load(Ordering::Relaxed) == 0;
        let last_log = self.log.get_last_log_id().max(self.machine.read_cluster().last_applied);
        let has_disk_error = self.log.get_disk_error().is_some();
        let health = self.peer_health.lock();
        Pong {
            vote,
            last_log,
            has_disk_error,
            can_campaign,
            has_lost_leader: health.has_lost_leader(vote),
            responsive_ids: health.iter_responsive().map(|(id, _)| id).chain([self.id]).collect(),
            round_trip_times: health.iter_settled_round_trips().collect(),
            commit_delay: health.estimate_commit_delay(&voter_ids),
            load: *self.load.lock(),
        }
    }

    /// Returns the last answer of each responsive controller, this one included.
    fn collect_pongs(&self) -> BTreeMap<ControllerId, Pong> {
        let mut pongs = BTreeMap::from([(self.id, self.build_pong())]);
        pongs.extend(self.peer_health.lock().iter_responsive().map(|(id, it)| (id, it.clone())));
        pongs
    }

    fn build_electorate(&self) -> Electorate {
        let voter_ids = BTreeSet::from_iter(self.get_membership().voter_ids());
        let mut pongs = self.collect_pongs();
        pongs.retain(|id, _| voter_ids.contains(id));
        Electorate { own_id: self.id, voter_count: voter_ids.len(), pongs }
    }

    async fn monitor_peer(self, id: ControllerId) {
        let remove_peer = || self.peer_health.lock().remove_peer(id);
        repeat_ping_rounds(|| self.run_ping_round(id), remove_peer).await
    }

    /// Pings `id` until the connection fails. Returns whether it took no such connection, but answered a call.
    async fn run_ping_round(&self, id: ControllerId) -> bool {
        match self.connections.connect(id, Purpose::Ping).await {
            Ok(connection) => {
                let Err(error) = self.send_pings(id, connection).await;
                tracing::debug!(%id, "closed a connection for pings: {error:#}");
                self.connections.drop_idle_connections(id);
            }
            Err(error) if is_connection_refused(&error) => {
                self.peer_health.lock().record_refusal(id)
            }
            Err(_) => {
                let (request, limit) = (Request::GetFormatVersion, self.get_status_timeout());
                return self.connections.call(id, &request, limit).await.is_ok();
            }
        }
        false
    }

    async fn send_pings(
        &self,
        id: ControllerId,
        mut connection: Connection<Pong, ()>,
    ) -> Result<std::convert::Infallible> {
        let mut timer = interval(self.peer_health.lock().get_ping_interval());
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut send_times = VecDeque::new();
        loop {
            tokio::select! {
                biased;
                event = connection.next_event() => match event? {
                    StreamEvent::Message(pong) => {
                        let sent_at = send_times.pop_front().context("unsolicited answer")?;
                        self.peer_health.lock().record_pong(id, pong, sent_at, Instant::now());
                    }
                    StreamEvent::Flushed => {}
                    StreamEvent::Closed => anyhow::bail!("the other controller closed the connection"),
                },
                _ = timer.tick() => {
                    ensure!(send_times.len() < MAX_UNANSWERED_PING_COUNT, "the pings timed out");
                    send_times.push_back(Instant::now());
                    connection.queue(&());
                }
            }
        }
    }
}

/// Release 0.4.0 closes a connection for pings, and answers calls, for which `run_round` returns `true`.
/// A link that returns between the two looks the same, but only once.
async fn repeat_ping_rounds<F: Future<Output = bool>>(
    mut run_round: impl FnMut() -> F,
    mut remove_peer: impl FnMut(),
) {
    let mut had_answered_call = false;
    loop {
        let started_at = tokio::time::Instant::now();
        let has_answered_call = run_round().await;
        if std::mem::replace(&mut had_answered_call, has_answered_call) && has_answered_call {
            remove_peer();
            sleep(UPGRADE_CHECK_INTERVAL).await;
        }
        tokio::time::sleep_until(started_at + REDIAL_DELAY).await;
    }
}

fn is_connection_refused(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(std::io::Error::kind);
    kind == Some(std::io::ErrorKind::ConnectionRefused)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds at which the rounds with `results` began, and at which the peer was removed.
    async fn run_rounds(results: &[bool]) -> (Vec<u128>, Vec<u128>) {
        let (origin, mut results) = (tokio::time::Instant::now(), results.iter().copied());
        let (mut round_times, mut removal_times) = (Vec::new(), Vec::new());
        let run_round = || {
            let result = results.next();
            round_times.extend(result.map(|_| origin.elapsed().as_millis()));
            async move {
                match result {
                    Some(result) => result,
                    None => std::future::pending().await,
                }
            }
        };
        let remove_peer = || removal_times.push(origin.elapsed().as_millis());
        let rounds = repeat_ping_rounds(run_round, remove_peer);
        tokio::time::timeout(Duration::from_secs(60), rounds).await.unwrap_err();
        (round_times, removal_times)
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_returns_between_a_dial_and_a_call_is_pinged_at_the_next_round() {
        let times = run_rounds(&[false, true, false, true, false]).await;
        assert_eq!(times, (vec![0, 250, 500, 750, 1000], vec![]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_without_pings_is_removed_after_two_rounds_and_tested_until_its_upgrade() {
        let times = run_rounds(&[true, true, true, false, true, false]).await;
        assert_eq!(times, (vec![0, 250, 5250, 10_250, 10_500, 10_750], vec![250, 5250]));
    }
}
