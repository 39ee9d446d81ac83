//! Finds the best protocol and address family on which one relay answers queries.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::table::RelayAddresses;
use crate::Output;
use crate::relay::Hop;
use crate::relay::frame::encode_query;
use crate::time::{Backoff, Deadline};

pub(super) const FIRST_QUERY_INTERVAL: Duration = Duration::from_millis(200);
/// The longest interval between queries while traffic depends on the answer, and otherwise.
pub(super) const MAX_URGENT_QUERY_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(120);

/// From this round on, a query also takes the routes that are worse than the current one. One lost
/// datagram therefore costs no TLS handshake.
const FALLBACK_ROUND: u32 = 2;
/// A dial takes about this many round trips. So a distant node whose traffic fails dials that much
/// before `FALLBACK_DELAY`, and gets its answer when a near one does.
const DIAL_ROUND_TRIP_COUNT: u32 = 4;
const FALLBACK_DELAY: Duration = FIRST_QUERY_INTERVAL.saturating_mul((1 << FALLBACK_ROUND) - 1);
/// A query of this size, and its answer, fill a segment of a TLS connection.
const PADDED_QUERY_SIZE: usize = 1220;
/// A TLS connection is replaced after this many first intervals in which a query is open and nothing
/// arrives, and by each later round.
const RECONNECT_INTERVAL_COUNT: u32 = 5;
/// A connection is closed if neither it nor a successor has answered for this long. The next dials
/// also try the other address family.
const MAX_STREAM_SILENCE: Duration = Duration::from_secs(40);
/// The driver ends a dial after this time at most, which an HTTP proxy can take to answer `CONNECT`.
const MAX_DIAL_TIME: Duration = Duration::from_secs(60);

/// From best to worst.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(super) enum Route {
    #[default]
    Udp,
    FallbackUdp,
    Tls,
}

const ROUTES: [Route; 3] = [Route::Udp, Route::FallbackUdp, Route::Tls];

#[derive(Clone, Copy)]
pub(super) struct RouteOptions {
    /// The worst route to try, unless the current one is worse.
    pub worst_route: Route,
    /// The longest interval between attempts to return to a better route.
    pub max_upgrade_interval: Duration,
    pub min_query_interval: Duration,
    /// The longest interval between the rounds of a query for which no traffic waits.
    pub max_query_interval: Duration,
    /// How long an answer may wait in this node's own backlog.
    pub backlog_delay: Duration,
}

#[derive(Default)]
struct Query {
    retries: Backoff,
    first_sent_at: Option<Instant>,
    last_sent_at: Option<Instant>,
    has_requested_successor: bool,
    /// The time from `first_sent_at` to a dial that precedes `FALLBACK_ROUND`.
    dial_delay: Option<Duration>,
    is_padded: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stream {
    Closed,
    Connecting { since: Instant },
    Open { last_received_at: Instant },
}

pub(super) struct RouteSelector {
    pub addresses: RelayAddresses,
    pub route: Route,
    pub answered_at: Instant,
    query: Option<Query>,
    /// A query on each route carries this number plus that of the route.
    nonce: Option<u64>,
    first_interval: Duration,
    /// Of the last query that needed one round and no dial.
    round_trip: Duration,
    /// A relay that leaves a query unanswered for this long counts as failed.
    answer_timeout: Duration,
    upgrades: Backoff,
    stream: Stream,
    pub stream_address: SocketAddr,
    /// The dials that have failed since a connection last worked.
    failed_dial_count: u8,
}

impl RouteSelector {
    /// Starts with a query on `route` and the better ones.
    pub fn new(addresses: RelayAddresses, route: Route, now: Instant) -> Self {
        Self {
            addresses,
            route,
            answered_at: now,
            query: Some(Query::default()),
            nonce: None,
            first_interval: FIRST_QUERY_INTERVAL,
            round_trip: Duration::ZERO,
            answer_timeout: FIRST_QUERY_INTERVAL,
            upgrades: Backoff::default(),
            stream: Stream::Closed,
            stream_address: addresses.stream,
            failed_dial_count: 0,
        }
    }

    pub fn get_hop(&self) -> Hop {
        self.to_hop(self.route)
    }

    pub fn is_querying(&self) -> bool {
        self.query.is_some()
    }

    /// Returns when the open query was first sent.
    pub fn get_query_time(&self) -> Option<Instant> {
        self.query.as_ref()?.first_sent_at
    }

    /// Returns when the first round of the open query counts as unanswered.
    pub fn get_first_round_end(&self) -> Option<Instant> {
        Some(self.get_query_time()? + self.first_interval)
    }

    /// Returns when the latest round of the open query counts as unanswered, if it was sent after `time`.
    pub fn get_round_end_after(&self, time: Instant) -> Option<Instant> {
        Some(self.query.as_ref()?.last_sent_at.filter(|&at| at > time)? + self.first_interval)
    }

    pub fn start_query(&mut self) {
        self.query.get_or_insert_default().retries = Backoff::default();
    }

    /// Forgets the rounds and the age of the open query.
    pub fn restart_query(&mut self) {
        if let Some(query) = &mut self.query {
            *query = Query { is_padded: query.is_padded, ..Query::default() };
        }
    }

    /// Starts a query that also tests whether the TLS connection still carries full segments.
    pub fn start_padded_query(&mut self) {
        self.start_query();
        self.query.iter_mut().for_each(|query| query.is_padded = true);
    }

    /// Returns whether a dial takes most of the time that P3 leaves for the fallback.
    pub fn is_distant(&self) -> bool {
        FALLBACK_DELAY <= FIRST_QUERY_INTERVAL + DIAL_ROUND_TRIP_COUNT * self.round_trip
    }

    /// Lets the open query dial ahead, because traffic depends on the answer. Unless datagrams are
    /// already known to be lost, its first round has to fail before.
    pub fn allow_early_dial(&mut self, has_lost_datagrams: bool) {
        let min_delay = if has_lost_datagrams { Duration::ZERO } else { self.first_interval };
        let delay = FALLBACK_DELAY.saturating_sub(DIAL_ROUND_TRIP_COUNT * self.round_trip);
        if let Some(query) = &mut self.query {
            let delay = delay.max(min_delay);
            query.dial_delay = Some(query.dial_delay.map_or(delay, |it| it.min(delay)));
        }
    }

    /// Shortens the backoff of the open query, because traffic depends on the answer.
    pub fn expedite_query(&mut self) {
        if let Some(Query { retries, last_sent_at: Some(sent_at), .. }) = &mut self.query {
            retries.due_at = retries.due_at.min(Some(*sent_at + MAX_URGENT_QUERY_INTERVAL));
        }
    }

    /// Starts a query unless one is open. Returns the time at which its answer is overdue.
    pub fn request_answer(&mut self, now: Instant, min_timeout: Duration) -> Instant {
        self.expedite_query();
        let sent_at = self.query.get_or_insert_default().first_sent_at.unwrap_or(now);
        sent_at + self.answer_timeout.max(min_timeout)
    }

    pub fn record_stream_frame(&mut self, now: Instant) {
        if self.stream != Stream::Closed {
            self.stream = Stream::Open { last_received_at: now };
        }
    }

    /// Returns whether the connection that has ended had worked.
    pub fn record_stream_end(&mut self, now: Instant) -> bool {
        let was_open = self.has_open_stream();
        if self.stream == Stream::Closed {
            return false;
        }
        self.stream = Stream::Connecting { since: now };
        self.failed_dial_count = if was_open { 0 } else { self.failed_dial_count % 3 + 1 };
        // Every third dial takes the other family.
        if self.failed_dial_count > 1 {
            let RelayAddresses { primary, fallback, .. } = self.addresses;
            self.stream_address = if self.stream_address == primary { fallback } else { primary };
        }
        was_open
    }

    pub fn has_open_stream(&self) -> bool {
        matches!(self.stream, Stream::Open { .. })
    }

    /// Closes the TLS connection, whose successor goes to `addresses.stream`.
    pub fn set_addresses(&mut self, addresses: RelayAddresses, output: &mut Output) {
        self.close_stream(output);
        (self.addresses, self.stream_address) = (addresses, addresses.stream);
        self.failed_dial_count = 0;
    }

    pub fn close_stream(&mut self, output: &mut Output) {
        if std::mem::replace(&mut self.stream, Stream::Closed) != Stream::Closed {
            output.close_stream(self.stream_address);
        }
    }

    /// Returns whether `nonce` answers the open query or proves a better route. If so, the route on
    /// which it was sent becomes the current one.
    pub fn handle_answer(&mut self, nonce: u64, now: Instant, output: &mut Output) -> bool {
        let index = self.nonce.and_then(|base| usize::try_from(nonce.wrapping_sub(base)).ok());
        let route = index.and_then(|index| ROUTES.get(index).copied());
        let Some(route) = route.filter(|&route| self.is_querying() || route < self.route) else {
            return false;
        };
        // The time of a TLS handshake or of an outage is no sample of the round trip.
        let has_dialed = route == Route::Tls && !self.has_open_stream();
        if let Some(Query { first_sent_at: Some(sent_at), last_sent_at, .. }) = self.query.take()
            && !has_dialed
        {
            if last_sent_at == Some(sent_at) {
                self.round_trip = now - sent_at;
            }
            let timeout = FIRST_QUERY_INTERVAL.max((now - sent_at) * 5 / 4);
            self.first_interval = timeout.min(MAX_URGENT_QUERY_INTERVAL / 2);
            if timeout <= MAX_URGENT_QUERY_INTERVAL {
                self.answer_timeout = timeout;
            }
        }
        if route != self.route {
            self.upgrades = Backoff::default();
        }
        match route {
            Route::Tls => {
                (self.stream, self.failed_dial_count) = (Stream::Open { last_received_at: now }, 0)
            }
            Route::Udp | Route::FallbackUdp => self.close_stream(output),
        }
        (self.route, self.answered_at) = (route, now);
        true
    }

    pub fn poll(
        &mut self,
        output: &mut Output,
        deadline: &mut Deadline,
        options: RouteOptions,
        generate_nonce: impl FnOnce() -> u64,
    ) {
        self.poll_rounds(output, deadline, options, generate_nonce);
        let may_dial = options.worst_route == Route::Tls && self.stream == Stream::Closed;
        if let Some(Query {
            first_sent_at: Some(sent_at), dial_delay: Some(delay), retries, ..
        }) = self.query
            && may_dial
            && retries.round <= FALLBACK_ROUND
            && deadline.has_passed(sent_at + delay + options.backlog_delay)
        {
            // An answer over UDP comes sooner, and ends the dial.
            self.send_queries(output, deadline.now, |_| true);
        }
    }

    fn poll_rounds(
        &mut self,
        output: &mut Output,
        deadline: &mut Deadline,
        options: RouteOptions,
        generate_nonce: impl FnOnce() -> u64,
    ) {
        let (now, current) = (deadline.now, self.route);
        let Some(query) = &mut self.query else {
            let max_interval = options.max_upgrade_interval;
            self.upgrades.due_at = self.upgrades.due_at.min(Some(now + max_interval));
            if current != Route::Udp
                && self.upgrades.take_round(deadline, self.first_interval, max_interval).is_some()
            {
                self.send_queries(output, now, |route| route < current);
            }
            return;
        };
        // A query that may take TLS only now does not wait for its next round.
        if options.worst_route == Route::Tls
            && self.stream == Stream::Closed
            && query.retries.round > FALLBACK_ROUND
        {
            query.retries.due_at = None;
        }
        let silence_timeout =
            RECONNECT_INTERVAL_COUNT * self.first_interval + options.backlog_delay;
        if let (Stream::Open { last_received_at }, Some(sent_at)) =
            (self.stream, query.first_sent_at)
            && !query.has_requested_successor
            && deadline.has_passed(last_received_at.max(sent_at) + silence_timeout)
        {
            query.has_requested_successor = true;
            output.replace_stream(self.stream_address);
        }
        let round = query.retries.take_round(
            deadline,
            self.first_interval.max(options.min_query_interval),
            options.max_query_interval,
        );
        let Some(round) = round else { return };
        let first_sent_at = *query.first_sent_at.get_or_insert(now);
        if query.last_sent_at.replace(now).is_none() {
            self.nonce = Some(generate_nonce());
        }
        if let Stream::Connecting { since: at } | Stream::Open { last_received_at: at } =
            self.stream
        {
            let silence = now - at.max(first_sent_at);
            let dial_time = if self.has_open_stream() { Duration::ZERO } else { MAX_DIAL_TIME };
            if silence >= dial_time + MAX_STREAM_SILENCE {
                self.close_stream(output);
            } else if silence >= silence_timeout {
                output.replace_stream(self.stream_address);
            }
        }
        let worst_route = if round < FALLBACK_ROUND { current } else { options.worst_route };
        self.send_queries(output, now, |route| route <= worst_route.max(current));
    }

    fn send_queries(
        &mut self,
        output: &mut Output,
        now: Instant,
        is_selected: impl Fn(Route) -> bool,
    ) {
        let Some(nonce) = self.nonce else { return };
        for route in ROUTES.into_iter().filter(|&route| is_selected(route)) {
            match route {
                Route::FallbackUdp if self.addresses.fallback == self.addresses.primary => continue,
                Route::Tls if self.stream == Stream::Closed => {
                    self.stream = Stream::Connecting { since: now }
                }
                Route::Udp | Route::FallbackUdp | Route::Tls => {}
            }
            let mut frame = encode_query(nonce.wrapping_add(route as u64)).to_vec();
            if route == Route::Tls
                && self.query.as_mut().is_some_and(|it| std::mem::take(&mut it.is_padded))
            {
                frame.resize(PADDED_QUERY_SIZE, 0);
            }
            output.send_frame(self.to_hop(route), &frame);
        }
    }

    fn to_hop(&self, route: Route) -> Hop {
        match route {
            Route::Udp => Hop::Udp(self.addresses.primary),
            Route::FallbackUdp => Hop::Udp(self.addresses.fallback),
            Route::Tls => Hop::Tls(self.stream_address),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamCommand;

    #[test]
    fn a_dial_outlasts_the_slowest_http_proxy_and_still_ends() {
        let (address, started_at) = (SocketAddr::from(([192, 0, 2, 1], 443)), Instant::now());
        let addresses = RelayAddresses { primary: address, fallback: address, stream: address };
        let mut selector = RouteSelector::new(addresses, Route::Tls, started_at);
        let options = RouteOptions {
            worst_route: Route::Tls,
            max_upgrade_interval: MAX_QUERY_INTERVAL,
            min_query_interval: Duration::ZERO,
            max_query_interval: MAX_URGENT_QUERY_INTERVAL,
            backlog_delay: Duration::ZERO,
        };
        let closed_at_s = (0..200).find(|&time_s| {
            let mut output = Output::default();
            let mut deadline = Deadline::new(started_at + Duration::from_secs(time_s));
            selector.poll(&mut output, &mut deadline, options, || 1);
            output.iter_stream_commands().any(|it| it == StreamCommand::Close(address))
        });
        assert!(closed_at_s.is_some_and(|it| it > 70), "closed_at_s={closed_at_s:?}");
    }
}
