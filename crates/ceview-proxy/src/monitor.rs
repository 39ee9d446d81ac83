//! Decides which of a proxy's uplinks carries its sessions, and when to ping each.
//!
//! A controller is abandoned only for one that answers meanwhile. A stall of the proxy or of its
//! own link therefore moves no session (R31).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::{Balance, RemoteStatus};

const PING_INTERVAL: Duration = Duration::from_millis(150);
/// The longest interval that a controller can ask for.
const MAX_PING_INTERVAL: Duration = Duration::from_millis(1000);
/// The interval on a standby uplink, and on every uplink of a metered proxy.
const SLOW_PING_INTERVAL: Duration = Duration::from_secs(5);
/// A ping that is unanswered for this long, plus a round trip, starts pings on the standby uplinks.
const SUSPICION_DELAY: Duration = Duration::from_millis(100);
/// How long a suspected controller has to recover, plus a round trip, once another has answered.
const FAILOVER_DELAY: Duration = Duration::from_millis(150);
/// An uplink is closed after a ping has been unanswered for this long.
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// The first choice waits this long for the uplinks that are dialed at the same time.
const SELECTION_DELAY: Duration = Duration::from_millis(150);
/// A controller that connects this much later than the choice has returned from a failure. After
/// the same time again it gets back the sessions of the proxies that prefer it.
const RETURN_DELAY: Duration = Duration::from_secs(10);
const OUTAGE_DELAY: Duration = Duration::from_secs(1);
/// A smaller difference between two round trips does not decide.
const MIN_GAIN: Duration = Duration::from_millis(12);

impl RemoteStatus {
    /// Returns whether the proxy at the other end watches this uplink as its active one.
    pub fn is_pinging_often(&self) -> bool {
        self.ping_interval.is_some_and(|interval| interval <= MAX_PING_INTERVAL)
    }
}

/// Returns how much longer each end waits for the other, if the controller asks for `min_ping_interval`.
pub fn compute_extra_timeout(min_ping_interval: Duration) -> Duration {
    (limit_ping_interval(min_ping_interval) - PING_INTERVAL) / 2
}

fn limit_ping_interval(interval: Duration) -> Duration {
    interval.clamp(PING_INTERVAL, MAX_PING_INTERVAL)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MonitorAction<Id> {
    Ping {
        id: Id,
        interval: Duration,
    },
    /// The caller drops the uplink with its sessions, and dials that controller again.
    Close(Id),
}

struct UplinkState {
    rank: u64,
    round_trip_time: Duration,
    connected_at: Instant,
    pinged_at: Option<Instant>,
    /// When the oldest ping was sent after which nothing has arrived.
    unanswered_since: Option<Instant>,
    remote: RemoteStatus,
}

impl UplinkState {
    fn can_take_sessions(&self) -> bool {
        let has_answered = self.pinged_at.is_some() && self.unanswered_since.is_none();
        has_answered && self.remote.is_serving && self.remote.advice.balance == Balance::Light
    }
}

struct Selection<Id> {
    id: Id,
    selected_at: Instant,
    /// Since when the controller has been silent, or without a leader.
    suspected_at: Option<Instant>,
    /// Since when another controller has been known to do better.
    outperformed_at: Option<Instant>,
}

/// The caller passes each uplink's status to [`Self::update_status`], and then calls
/// [`Self::poll_actions`], every [`Self::INTERVAL`].
pub struct UplinkMonitor<Id> {
    uplinks: BTreeMap<Id, UplinkState>,
    selection: Option<Selection<Id>>,
    is_metered: bool,
}

impl<Id: Copy + Ord> UplinkMonitor<Id> {
    pub const INTERVAL: Duration = Duration::from_millis(25);

    pub fn new(is_metered: bool) -> Self {
        Self { uplinks: BTreeMap::new(), selection: None, is_metered }
    }

    /// Returns the uplink for new sessions.
    pub fn get_active_id(&self) -> Option<Id> {
        self.selection.as_ref().map(|selection| selection.id)
    }

    /// Returns whether the active uplink's controller has been without a leader for longer than an
    /// election takes. New sessions then wait at the proxy, where they cost no controller a packet.
    pub fn is_in_outage(&self, now: Instant) -> bool {
        let suspected_at = self.selection.as_ref().and_then(|it| it.suspected_at);
        suspected_at.is_some_and(|time| now >= time + OUTAGE_DELAY)
    }

    /// Among equally near controllers the lowest `rank` is preferred, so random ranks share the load.
    pub fn add_uplink(&mut self, id: Id, rank: u64, round_trip_time: Duration, now: Instant) {
        let remote = RemoteStatus::new(now);
        let (pinged_at, unanswered_since) = (None, None);
        let uplink = UplinkState {
            rank,
            round_trip_time,
            connected_at: now,
            pinged_at,
            unanswered_since,
            remote,
        };
        self.uplinks.insert(id, uplink);
    }

    pub fn remove_uplink(&mut self, id: Id) {
        self.uplinks.remove(&id);
        self.selection.take_if(|selection| selection.id == id);
    }

    pub fn update_status(&mut self, id: Id, remote: RemoteStatus) {
        if let Some(uplink) = self.uplinks.get_mut(&id) {
            uplink.remote = remote;
            uplink.unanswered_since.take_if(|sent_at| remote.last_received_at > *sent_at);
        }
    }

    pub fn poll_actions(&mut self, now: Instant) -> Vec<MonitorAction<Id>> {
        let is_expired =
            |it: &UplinkState| it.unanswered_since.is_some_and(|at| now >= at + PING_TIMEOUT);
        let expired = self.uplinks.iter().filter(|(_, it)| is_expired(it)).map(|(&id, _)| id);
        let mut closed_ids = Vec::from_iter(expired);
        closed_ids.iter().for_each(|&id| self.remove_uplink(id));
        if let Some(id) = self.find_replacement(now) {
            let selection =
                Selection { id, selected_at: now, suspected_at: None, outperformed_at: None };
            if let Some(previous) = self.selection.replace(selection) {
                self.uplinks.remove(&previous.id);
                closed_ids.push(previous.id);
            }
        }
        let mut actions = Vec::from_iter(closed_ids.into_iter().map(MonitorAction::Close));
        let is_suspecting = self.selection.as_ref().is_some_and(|it| it.suspected_at.is_some());
        // Every proxy suspects its controller while a majority is lost.
        let urgent_interval =
            if self.is_in_outage(now) { MAX_PING_INTERVAL } else { PING_INTERVAL };
        let active_id = self.get_active_id();
        for (&id, uplink) in &mut self.uplinks {
            let short_interval = limit_ping_interval(uplink.remote.advice.min_ping_interval);
            let is_watched = Some(id) == active_id && !self.is_metered;
            let interval = if is_watched { short_interval } else { SLOW_PING_INTERVAL };
            let is_urgent = is_suspecting && uplink.unanswered_since.is_none() && !self.is_metered;
            let delay = if is_urgent { urgent_interval.min(interval) } else { interval };
            let is_first_check =
                self.selection.as_ref().and_then(|it| it.suspected_at) == Some(now);
            if is_first_check || uplink.pinged_at.is_none_or(|time| now >= time + delay) {
                uplink.pinged_at = Some(now);
                uplink.unanswered_since.get_or_insert(now);
                actions.push(MonitorAction::Ping { id, interval });
            }
        }
        actions
    }

    /// Returns the uplink that becomes the active one now.
    fn find_replacement(&mut self, now: Instant) -> Option<Id> {
        let Some(selection) = &mut self.selection else {
            let first_connected_at = self.uplinks.values().map(|it| it.connected_at).min()?;
            let preferred_id = find_preferred(&self.uplinks, |_, it| it.remote.is_serving)
                .or_else(|| find_preferred(&self.uplinks, |_, _| true));
            return preferred_id.filter(|_| now >= first_connected_at + SELECTION_DELAY);
        };
        let active = &self.uplinks[&selection.id];
        let extra_timeout = compute_extra_timeout(active.remote.advice.min_ping_interval);
        let timeout = SUSPICION_DELAY + extra_timeout + active.round_trip_time;
        let is_silent = active.unanswered_since.is_some_and(|time| now >= time + timeout);
        if !is_silent && active.remote.is_serving {
            (selection.suspected_at, selection.outperformed_at) = (None, None);
            if active.remote.advice.balance == Balance::Move {
                return find_preferred(&self.uplinks, |_, it| it.can_take_sessions());
            }
            let preferred_id = find_preferred(&self.uplinks, |_, it| it.remote.is_serving)?;
            let preferred = &self.uplinks[&preferred_id];
            let has_returned = preferred.connected_at >= selection.selected_at + RETURN_DELAY
                && now >= preferred.connected_at + RETURN_DELAY;
            return (has_returned && preferred.can_take_sessions()).then_some(preferred_id);
        }
        let suspected_at = *selection.suspected_at.get_or_insert(now);
        let has_answered =
            |id, it: &UplinkState| id != selection.id && it.remote.last_received_at > suspected_at;
        // Sessions leave a silent leader during the election, in which no controller is serving.
        // They go by rank alone, or all of a region's would overload its other controller.
        let answering = self.uplinks.iter().filter(|&(&id, it)| has_answered(id, it));
        let better = answering.filter(|(_, it)| it.remote.is_serving || is_silent);
        let better_id =
            better.min_by_key(|(_, it)| (!it.remote.is_serving, it.rank)).map(|(&id, _)| id);
        selection.outperformed_at = better_id.map(|_| selection.outperformed_at.unwrap_or(now));
        // A controller shows that it is serving again only in its next pong.
        let delay =
            FAILOVER_DELAY + extra_timeout + if is_silent { Duration::ZERO } else { PING_INTERVAL };
        better_id.filter(|_| {
            selection
                .outperformed_at
                .is_some_and(|time| now >= time + delay + active.round_trip_time)
        })
    }
}

/// Returns the lowest rank among the nearest uplinks that satisfy `predicate`.
fn find_preferred<Id: Copy>(
    uplinks: &BTreeMap<Id, UplinkState>,
    predicate: impl Fn(Id, &UplinkState) -> bool,
) -> Option<Id> {
    let candidates = || uplinks.iter().filter(|&(&id, uplink)| predicate(id, uplink));
    let shortest = candidates().map(|(_, uplink)| uplink.round_trip_time).min()?;
    let limit = shortest + MIN_GAIN.max(shortest / 4);
    let nearest = candidates().filter(|(_, uplink)| uplink.round_trip_time <= limit);
    nearest.min_by_key(|(_, uplink)| uplink.rank).map(|(&id, _)| id)
}
