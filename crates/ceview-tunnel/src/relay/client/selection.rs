//! Chooses a node's home among the dedicated relays, by their round trips (`journal/dedicated-relays.md`).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{Capability, NodeId, NodeView, Peer};
use serde::{Deserialize, Serialize};

use super::RelayClient;
use super::link::Link;
use crate::Context;
use crate::time::Deadline;

/// A survey ends this long after its start, which leaves time to fall back to TLS, or this long after
/// its first answer.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// A relay is as near as the nearest one if its round trip is longer by at most this and a quarter.
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(10);

/// Between the surveys of the candidates that have not answered. The interval doubles.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);
const MAX_METERED_RETRY_INTERVAL: Duration = Duration::from_secs(3600);

/// Each node that moves to a new relay commits its endpoints. This delay for each lower node ID
/// limits a fleet to 10,000 moves a second.
const MOVE_DELAY_PER_NODE: Duration = Duration::from_micros(100);
const MAX_MOVE_DELAY: Duration = Duration::from_secs(100);

/// A home is replaced after this much silence on every route. The standby serves peers meanwhile.
const HOME_REPLACEMENT_DELAY: Duration = Duration::from_secs(3);

/// Peers' requests for a keepalive that continue for this long show that the home and the standby do not help.
const UNSERVED_REQUEST_TIME: Duration = Duration::from_secs(1);
/// Requests that are further apart are unrelated. The other candidates also get at most one keepalive in this time.
const REQUEST_SERIES_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
struct Candidate {
    relay: SocketAddr,
    /// `None` until the relay has answered a survey, and again after it has failed.
    round_trip: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Survey {
    started_at: Instant,
    ends_at: Instant,
    /// Another relay or a controller was heard, so the node's own network works.
    has_contact: bool,
}

#[derive(Default)]
pub(super) struct Selection {
    /// In the order of [`ceview_model::rank_relays`].
    candidates: Vec<Candidate>,
    /// The first of the nearest candidates, at the end of the last survey.
    best: Option<SocketAddr>,
    survey: Option<Survey>,
    survey_due_at: Option<Instant>,
    surveyed_at: Option<Instant>,
    retry_count: u32,
    /// No candidate has answered, although the node's network works.
    pub is_unreachable: bool,
    /// A peer that reaches this node only at a controller's relay.
    limited_peer: Option<NodeId>,
    /// When the node first heard anything else while its home was silent.
    contact_at: Option<Instant>,
    /// When the current series of requests for a keepalive started, and whether every candidate has got one.
    request_series: Option<(Instant, bool)>,
}

/// What a node's next process needs in order to keep the home (R40).
#[derive(Serialize, Deserialize)]
pub(super) struct SelectionSnapshot {
    candidates: Vec<Candidate>,
    best: Option<SocketAddr>,
    is_unreachable: bool,
}

/// A peer that has published no address has never run.
fn is_limited_to_controllers(peer: &Peer) -> bool {
    !peer.endpoints.direct.is_empty()
        && !peer.endpoints.capabilities.contains(Capability::DedicatedRelays)
}

impl Selection {
    pub fn export(&self) -> SelectionSnapshot {
        let Self { best, is_unreachable, .. } = *self;
        SelectionSnapshot { candidates: self.candidates.clone(), best, is_unreachable }
    }

    pub fn import(snapshot: SelectionSnapshot, now: Instant) -> Self {
        let SelectionSnapshot { candidates, best, is_unreachable } = snapshot;
        Self { candidates, best, is_unreachable, survey_due_at: Some(now), ..Self::default() }
    }

    /// Keeps the round trips of the relays that stay. The others are surveyed at `due_at`.
    fn set_candidates(&mut self, relays: &[SocketAddr], due_at: Instant) {
        if self.candidates.iter().map(|it| &it.relay).eq(relays) {
            return;
        }
        let previous = std::mem::take(&mut self.candidates);
        self.candidates.extend(relays.iter().map(|&relay| {
            let round_trip =
                previous.iter().find(|it| it.relay == relay).and_then(|it| it.round_trip);
            Candidate { relay, round_trip }
        }));
        (self.survey, self.survey_due_at, self.retry_count) = (None, Some(due_at), 0);
        self.is_unreachable &= !relays.is_empty();
        if self.best.is_some_and(|best| !relays.contains(&best)) {
            self.select_best();
        }
    }

    /// Returns the candidates that have answered and are, or are not, as near as the nearest.
    fn iter_answered(&self, is_near: bool) -> impl Iterator<Item = SocketAddr> + Clone {
        let shortest = self.candidates.iter().filter_map(|it| it.round_trip).min();
        let limit = shortest.unwrap_or_default() * 5 / 4 + ROUND_TRIP_MARGIN;
        let matches =
            move |it: &&Candidate| it.round_trip.is_some_and(|it| (it <= limit) == is_near);
        self.candidates.iter().filter(matches).map(|it| it.relay)
    }

    fn iter_silent(&self) -> impl Iterator<Item = SocketAddr> + Clone {
        self.candidates.iter().filter(|it| it.round_trip.is_none()).map(|it| it.relay)
    }

    pub fn count_answered(&self) -> usize {
        self.candidates.len() - self.iter_silent().count()
    }

    fn select_best(&mut self) {
        let best = self.iter_answered(true).next();
        self.best = best;
    }

    /// Iterates over the standbys in order of preference. A region fails as a whole, so the far
    /// relays come first.
    pub fn iter_standbys(&self) -> impl Iterator<Item = SocketAddr> + Clone {
        self.iter_answered(false).chain(self.iter_answered(true)).chain(self.iter_silent())
    }

    /// Returns whether `relay` is in the first group of [`Self::iter_standbys`] that has one.
    fn is_preferred_standby(&self, relay: SocketAddr) -> bool {
        let is_near = self.iter_answered(false).next().is_none();
        let mut group = self.iter_answered(is_near).filter(|&it| Some(it) != self.best).peekable();
        group.peek().is_none() || group.any(|it| it == relay)
    }

    pub fn has_limited_peer(&self) -> bool {
        self.limited_peer.is_some()
    }

    pub fn record_answer(&mut self, relay: SocketAddr, now: Instant) {
        let candidate = self.candidates.iter_mut().find(|it| it.relay == relay);
        if let Some((survey, candidate)) = self.survey.as_mut().zip(candidate)
            && candidate.round_trip.is_none()
        {
            candidate.round_trip = Some(now - survey.started_at);
            survey.ends_at = survey.ends_at.min(now + LATE_ANSWER_TIMEOUT);
        }
    }

    /// Takes `relay` out of the selection until it answers another survey.
    pub fn record_failure(&mut self, relay: SocketAddr, is_metered: bool, now: Instant) {
        let Some(candidate) = self.candidates.iter_mut().find(|it| it.relay == relay) else {
            return;
        };
        if candidate.round_trip.take().is_none() {
            return;
        }
        if self.best == Some(relay) {
            self.select_best();
        }
        if self.survey.is_none() && self.survey_due_at.is_none() {
            // A relay that fails repeatedly must not move its nodes back and forth.
            if self.surveyed_at.is_none_or(|at| now >= at + MAX_RETRY_INTERVAL) {
                self.retry_count = 0;
            }
            self.schedule_retry(is_metered, now);
        }
    }

    fn schedule_retry(&mut self, is_metered: bool, now: Instant) {
        let limit = if is_metered { MAX_METERED_RETRY_INTERVAL } else { MAX_RETRY_INTERVAL };
        let interval = FIRST_RETRY_INTERVAL * (1 << self.retry_count.min(16));
        self.survey_due_at = Some(now + interval.min(limit));
        self.retry_count += 1;
    }

    fn find_limited_peer(&mut self, view: &NodeView) {
        let mut peers = view.peers.iter().take_while(|_| !self.candidates.is_empty());
        self.limited_peer = peers.find(|(_, it)| is_limited_to_controllers(it)).map(|(&id, _)| id);
    }
}

impl RelayClient {
    /// Must follow each change of the table. A node that has just started surveys at once.
    pub(super) fn update_candidates(&mut self, context: &Context<'_>, has_moved: bool) {
        let (node_id, selection) = (context.view.local.id, &mut self.selection);
        let delay = match self.home {
            Some(_) => (MOVE_DELAY_PER_NODE * node_id.0).min(MAX_MOVE_DELAY),
            None => Duration::ZERO,
        };
        selection.set_candidates(&self.table.list_candidates(node_id), context.now + delay);
        selection.find_limited_peer(context.view);
        // A metered node changes its address often, and stays near the same relays.
        let has_new_network = has_moved && !self.is_metered;
        if has_new_network {
            selection.candidates.iter_mut().for_each(|candidate| candidate.round_trip = None);
        }
        // The last survey may have failed only because the node had no network.
        let has_no_home = selection.best.is_none() && !selection.is_unreachable;
        if has_new_network || (has_no_home && selection.surveyed_at.is_some()) {
            (selection.survey, selection.survey_due_at) = (None, Some(context.now));
        }
    }

    /// Must follow the addition or removal of a peer, and each change of its endpoints.
    pub fn handle_peer_change(&mut self, view: &NodeView, peer_id: NodeId) {
        let selection = &mut self.selection;
        let is_limited = !selection.candidates.is_empty()
            && view.peers.get(&peer_id).is_some_and(is_limited_to_controllers);
        match selection.limited_peer {
            None if is_limited => selection.limited_peer = Some(peer_id),
            Some(id) if id == peer_id && !is_limited => selection.find_limited_peer(view),
            _ => return,
        }
        self.needs_poll = true;
    }

    /// Sends a keepalive to every candidate if requests for one continue. A peer without controllers knows
    /// neither the home nor the standby if both were added since, and asks at the older relays.
    pub(super) fn answer_unserved_requests(&mut self, context: &mut Context<'_>) {
        let (now, series) = (context.now, &mut self.selection.request_series);
        series.take_if(|(started_at, _)| now >= *started_at + REQUEST_SERIES_TIMEOUT);
        let (started_at, is_answered) = series.get_or_insert((now, false));
        if now < *started_at + UNSERVED_REQUEST_TIME || std::mem::replace(is_answered, true) {
            return;
        }
        let own_relays = [self.home, self.standby.relay];
        let relays = self.selection.candidates.iter().map(|it| it.relay);
        for relay in Vec::from_iter(relays.filter(|&it| !own_relays.contains(&Some(it)))) {
            self.get_link(context, relay).request_keepalive(now);
            self.needs_poll = true;
        }
    }

    /// Records a frame from any relay, or a message from a controller.
    pub(super) fn record_contact(&mut self, now: Instant) {
        self.selection.survey.iter_mut().for_each(|survey| survey.has_contact = true);
        if self.is_home_silent && self.has_dedicated_home() && self.selection.contact_at.is_none() {
            self.selection.contact_at = Some(now);
            self.update_home_link(|link| link.selector.expedite_query());
        }
    }

    pub(super) fn has_dedicated_home(&self) -> bool {
        self.home.is_some_and(|home| self.table.is_dedicated(home))
    }

    pub(super) fn select_home(&self) -> Option<SocketAddr> {
        let needs_controller =
            self.selection.has_limited_peer() || self.refusals.is_fallback_active;
        let dedicated = self.selection.best.filter(|_| !needs_controller);
        dedicated.or(self.table.get_controller())
    }

    /// Runs the surveys, and moves the home. Returns the relays of a survey that has just ended.
    pub(super) fn poll_selection(
        &mut self,
        context: &mut Context<'_>,
        deadline: &mut Deadline,
        backlog_delay: Duration,
    ) -> Vec<SocketAddr> {
        let Some(home) = self.home.filter(|_| !self.selection.candidates.is_empty()) else {
            return Vec::new();
        };
        if self.has_home_stopped(deadline, backlog_delay) {
            self.selection.record_failure(home, self.is_metered, context.now);
        }
        if self.selection.survey_due_at.take_if(|at| deadline.has_passed(*at)).is_some() {
            self.start_survey(context);
        }
        let selection = &mut self.selection;
        let is_complete = selection.iter_silent().next().is_none();
        let survey = (selection.survey)
            .take_if(|survey| is_complete || deadline.has_passed(survey.ends_at + backlog_delay));
        if let Some(survey) = survey {
            let previous = selection.best;
            selection.select_best();
            // Without a network, a survey says nothing about the relays.
            if survey.has_contact {
                selection.is_unreachable = selection.best.is_none();
            } else {
                selection.best = selection.best.or(previous);
            }
            if !is_complete {
                selection.schedule_retry(self.is_metered, context.now);
                deadline.record(selection.survey_due_at);
            }
        }
        let new_home = self.select_home().unwrap_or(home);
        if new_home != home {
            self.move_home(context, new_home);
        }
        if new_home == home && survey.is_none() {
            return Vec::new();
        }
        if self.has_dedicated_home() {
            self.standby.relay.take_if(|relay| !self.selection.is_preferred_standby(*relay));
        }
        self.announce_endpoints(context);
        let surveyed = self.selection.candidates.iter().filter(|_| survey.is_some());
        surveyed.map(|candidate| candidate.relay).collect()
    }

    /// Returns whether the dedicated home has ignored a query that followed another contact.
    fn has_home_stopped(&mut self, deadline: &mut Deadline, backlog_delay: Duration) -> bool {
        let is_silent = self.is_home_silent;
        self.selection.contact_at.take_if(|_| !is_silent);
        let stops_at = self.find_home_link().and_then(|Link { selector, .. }| {
            let round_end = selector.get_round_end_after(self.selection.contact_at?)?;
            Some(round_end.max(selector.get_query_time()? + HOME_REPLACEMENT_DELAY))
        });
        stops_at.is_some_and(|at| deadline.has_passed(at + backlog_delay))
    }

    fn start_survey(&mut self, context: &mut Context<'_>) {
        let (now, relays) = (context.now, Vec::from_iter(self.selection.iter_silent()));
        let survey = Survey { started_at: now, ends_at: now + SURVEY_TIMEOUT, has_contact: false };
        (self.selection.survey, self.selection.surveyed_at) = (Some(survey), Some(now));
        // The home's answer tells silent relays from a network that is down.
        let reference = self.home.filter(|_| self.selection.best.is_none() && !relays.is_empty());
        for relay in relays.into_iter().chain(reference) {
            self.get_link(context, relay).selector.start_query();
        }
    }
}
