//! When a node sends queries and keepalives to which relays.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::RelayClient;
use super::link::Link;
use super::liveness::KeepaliveFailure;
use super::overload::Isolation;
use super::route::{MAX_QUERY_INTERVAL, MAX_URGENT_QUERY_INTERVAL, Route, RouteOptions};
use crate::Context;
use crate::time::{Deadline, TimestampClock};

pub(super) const DEFAULT_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// A home relay that is silent for this long has had time to answer on every route.
const HOME_FAILURE_DELAY: Duration = Duration::from_millis(1500);
/// Replaces `HOME_FAILURE_DELAY` for a tunnel that has no other path. Retries to a peer that publishes
/// no relay take the relays in turn, so the dial also has to end before that retry's payload expires.
const URGENT_DIAL_DELAY: Duration = Duration::from_millis(500);

const STANDBY_ANSWER_INTERVAL: Duration = Duration::from_secs(9);
const MAX_UNSAMPLED_RELAY_COUNT: usize = 5;

struct Intervals {
    /// Between keepalives to one relay. The home and the standby relay take turns, so a new public
    /// address is noticed within half of it.
    udp_keepalive: Duration,
    /// Shorter, unless the link is metered, because replacing a connection takes a timeout and a dial.
    tls_keepalive: Duration,
    /// Between the queries that show a directly reachable node that UDP still works.
    check: Duration,
    /// Between attempts to return to UDP while no traffic is relayed.
    idle_upgrade: Duration,
    /// Between the answers of a dedicated home. The standby covers its failure meanwhile.
    home_answer: Duration,
}

impl Intervals {
    fn get_keepalive(&self, route: Route) -> Duration {
        if route == Route::Tls { self.tls_keepalive } else { self.udp_keepalive }
    }
}

const DEFAULT_INTERVALS: Intervals = Intervals {
    udp_keepalive: Duration::from_secs(2),
    tls_keepalive: Duration::from_secs(1),
    check: DEFAULT_CHECK_INTERVAL,
    idle_upgrade: UPGRADE_INTERVAL,
    home_answer: STANDBY_ANSWER_INTERVAL,
};

/// The strictest common NATs drop a UDP mapping after 30 s. A keepalive has 60 bytes over UDP, and
/// about 280 over TLS with its answer and acknowledgement.
const METERED_INTERVALS: Intervals = Intervals {
    udp_keepalive: Duration::from_secs(25),
    tls_keepalive: Duration::from_secs(25),
    check: Duration::from_secs(600),
    idle_upgrade: Duration::from_secs(120),
    home_answer: Duration::from_secs(120),
};

/// The longest interval between attempts to return to UDP while traffic is relayed.
const UPGRADE_INTERVAL: Duration = Duration::from_secs(5);

impl RelayClient {
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    /// Sends the queries, keepalives and waiting frames that are due. Cheap when there are none.
    /// An answer may wait in this node's own backlog for `backlog_delay`.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        backlog_delay: Duration,
    ) {
        if !std::mem::take(&mut self.needs_poll) && self.deadline.is_none_or(|at| at > context.now)
        {
            return;
        }
        self.idle_delay = self.compute_idle_delay(context.view, context.now);
        let backlog_delay = backlog_delay.max(self.idle_delay);
        let previous_timestamp = clock.get_high_water();
        self.poll_links(context, clock, backlog_delay);
        // A keepalive starts timers, and can start a query.
        if clock.get_high_water() != previous_timestamp {
            self.poll_links(context, clock, backlog_delay);
        }
    }

    fn poll_links(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        backlog_delay: Duration,
    ) {
        let (now, intervals) = (context.now, self.get_intervals());
        let mut deadline = Deadline::new(now);
        self.poll_liveness(context, &mut deadline, backlog_delay);
        self.previous_home.take_if(|(_, until)| deadline.has_passed(*until));
        self.poll_udp_filter(context, &mut deadline, backlog_delay);
        self.poll_home_silence(&mut deadline, backlog_delay);
        self.poll_refusals(context, &mut deadline);
        let surveyed_relays = self.poll_selection(context, &mut deadline, backlog_delay);
        self.poll_standby(context, &mut deadline);
        self.poll_home(context, clock, &mut deadline);
        let unchecked_relays = self.query_unchecked_relays(context, backlog_delay);
        let own_relays =
            [self.home, self.standby.relay, self.previous_home.map(|(relay, _)| relay)];
        let (is_behind_nat, primary) = (self.is_behind_nat(), self.get_primary());
        let has_dedicated_home = self.has_dedicated_home();
        let is_in_use =
            |link: &Link| !link.is_unused_for(UPGRADE_INTERVAL, &mut Deadline::new(now));
        let max_upgrade_interval = match self.links.iter().any(is_in_use) {
            true => UPGRADE_INTERVAL,
            false => intervals.idle_upgrade,
        };
        let isolation = self.poll_isolation(context.view, &mut deadline);
        self.links.retain_mut(|link| {
            let relay = link.get_relay();
            let is_own = own_relays.contains(&Some(relay));
            let is_obsolete = surveyed_relays.contains(&relay) && !link.has_sent_frames();
            if !is_own
                && !unchecked_relays.contains(&relay)
                && (is_obsolete || link.has_expired(&mut deadline))
            {
                link.selector.close_stream(context.output);
                return false;
            }
            let is_dial_paused = isolation.is_some_and(|it| !is_own || it == Isolation::Waiting);
            if is_dial_paused && link.selector.route != Route::Tls {
                link.selector.close_stream(context.output);
                if !is_own {
                    return true;
                }
            }
            let keepalive_interval =
                (is_own && is_behind_nat).then(|| intervals.get_keepalive(link.selector.route));
            // Another relay that is silent while the home relay answers over UDP is down, unless a
            // firewall between the two sites passes no UDP. Only payloads justify a dial.
            let may_be_filtered = link.is_blocked_for(HOME_FAILURE_DELAY + backlog_delay, now)
                || (link.is_blocked_for(URGENT_DIAL_DELAY + backlog_delay, now)
                    && (link.is_required || link.has_payload_for_public_peer(context.view)));
            let may_use_tls = Some(relay) == primary
                || (self.is_home_silent && Some(relay) == self.standby.relay)
                || ((self.route == Route::Tls || may_be_filtered)
                    && self.table.find_addresses(relay).is_some());
            let worst_route =
                if may_use_tls && !is_dial_paused { Route::Tls } else { Route::FallbackUdp };
            // Without a connection, dials take the place of keepalives.
            let max_query_interval = keepalive_interval
                .filter(|_| Some(relay) == primary && link.selector.route == Route::Tls)
                .map_or(MAX_QUERY_INTERVAL, |it| MAX_URGENT_QUERY_INTERVAL.max(it / 2));
            let options = RouteOptions {
                worst_route,
                max_upgrade_interval,
                min_query_interval: self.idle_delay / 2,
                max_query_interval,
                backlog_delay,
            };
            link.answer_interval = match Some(relay) {
                relay if relay == self.standby.relay => Some(STANDBY_ANSWER_INTERVAL),
                relay if relay == self.home && has_dedicated_home => Some(intervals.home_answer),
                _ => None,
            };
            self.fencing_token.inspect(|token| link.send_requested_token(context, clock, token));
            link.poll(context, clock, &mut deadline, &self.nonce_key, keepalive_interval, options);
            true
        });
        self.links.shrink_to_fit();
        if is_behind_nat {
            self.stagger_keepalives(context, clock, &mut deadline);
        }
        self.deadline = deadline.next;
    }

    fn poll_liveness(
        &mut self,
        context: &mut Context<'_>,
        deadline: &mut Deadline,
        backlog_delay: Duration,
    ) {
        let factor = self.timeouts.update_factor(self.get_intervals().tls_keepalive, context.now);
        for index in 0..self.links.len() {
            let failure = self.links[index].poll_liveness(context, deadline, factor, backlog_delay);
            if self.links[index].selector.route != Route::Tls {
                // Only the standby answers over UDP. The fault may be this node's own.
                if failure == Some(KeepaliveFailure::TimedOut) {
                    self.check_route(context.now);
                }
                continue;
            }
            if failure == Some(KeepaliveFailure::TimedOut) {
                self.timeouts.record_timeout(context.now);
            }
            // A NAT that has dropped one connection has probably dropped the others.
            if failure.is_some() {
                let others = self.links.iter_mut().enumerate().filter(|(it, _)| *it != index);
                others.for_each(|(_, link)| link.expedite_keepalive());
                self.test_segments(context.now);
            }
        }
    }

    /// Asks other relays once for the address of a node that its home relay sees without a NAT.
    /// Returns the relays that have yet to answer.
    fn query_unchecked_relays(
        &mut self,
        context: &mut Context<'_>,
        backlog_delay: Duration,
    ) -> Vec<SocketAddr> {
        let is_decided = self.is_behind_nat() && !self.translation.is_udp_filtered;
        if is_decided || !self.home.is_some_and(|it| self.translation.has_answered(it)) {
            return Vec::new();
        }
        let mut relays = self.list_sampled_relays(context, backlog_delay);
        relays.retain(|&it| !self.translation.has_answered(it));
        for &relay in &relays {
            let Link { selector, .. } = self.get_link(context, relay);
            // A link on TLS tests UDP by itself.
            if !selector.is_querying() && selector.route != Route::Tls {
                selector.start_query();
            }
        }
        relays
    }

    /// Returns all relays if they are few. Otherwise two in other regions suffice, or each relay would
    /// get a query from every node of a starting fleet. The others follow only if one of those is silent.
    fn list_sampled_relays(
        &self,
        context: &Context<'_>,
        backlog_delay: Duration,
    ) -> Vec<SocketAddr> {
        let (relays, remote) = (Vec::from_iter(self.table.iter()), self.table.get_remote_relays());
        if relays.len() <= MAX_UNSAMPLED_RELAY_COUNT || self.translation.is_udp_filtered {
            return relays;
        }
        let (pool, count) = if remote.is_empty() {
            (&relays[..], MAX_UNSAMPLED_RELAY_COUNT - 1)
        } else {
            (remote, 2)
        };
        // The home relay is one of them. A later overload or move must not repeat the check.
        if self.translation.count_answers() > count {
            return Vec::new();
        }
        let first_index = context.view.local.id.0 as usize;
        let sample = Vec::from_iter(
            (0..count).map(|it| pool[(first_index + it * pool.len() / count) % pool.len()]),
        );
        let is_silent = |link: &Link| {
            let ends_at = link
                .selector
                .get_first_round_end()
                .map(|at| at + HOME_FAILURE_DELAY + backlog_delay);
            sample.contains(&link.get_relay())
                && !self.translation.has_answered(link.get_relay())
                && (link.selector.route == Route::Tls
                    || ends_at.is_some_and(|at| context.now >= at))
        };
        if self.links.iter().any(is_silent) { relays } else { sample }
    }

    /// Publishes the home relay while the queries of [`Self::query_unchecked_relays`] show that this
    /// node's UDP fails to most relays.
    fn poll_udp_filter(
        &mut self,
        context: &mut Context<'_>,
        deadline: &mut Deadline,
        backlog_delay: Duration,
    ) {
        let was_filtered = self.translation.is_udp_filtered;
        // The relays that a passed sample has left out can only be silent for another reason.
        let is_finished = || self.list_sampled_relays(context, backlog_delay).is_empty();
        if !was_filtered && (self.is_behind_nat() || self.get_home_hop().is_none() || is_finished())
        {
            return;
        }
        let mut has_failed = |Link { selector, .. }: &Link| {
            // An overloaded hub loses answers too, and would get each handshake from every relay.
            let round_end = match self.socket_backlog_at.filter(|&at| at >= selector.answered_at) {
                Some(backlog_at) => selector.get_round_end_after(backlog_at),
                None if selector.route == Route::Tls => return true,
                None => selector.get_first_round_end(),
            };
            round_end.is_some_and(|at| deadline.has_passed(at + HOME_FAILURE_DELAY + backlog_delay))
        };
        let failed_relays = self.table.iter().filter(|&relay| {
            let mut links = self.links.iter().filter(|link| link.get_relay() == relay);
            !self.translation.has_answered(relay) && (was_filtered || links.any(&mut has_failed))
        });
        let is_filtered = 2 * failed_relays.count() > self.table.iter().count();
        if is_filtered != was_filtered {
            self.translation.is_udp_filtered = is_filtered;
            self.announce_endpoints(context);
        }
    }

    fn poll_home(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        deadline: &mut Deadline,
    ) {
        // No peer asks a directly reachable node for a keepalive, so it has to test UDP by itself.
        let (needs_checks, intervals) = (!self.is_behind_nat(), self.get_intervals());
        let link = self.links.iter_mut().find(|link| Some(link.get_relay()) == self.home);
        let Some(link) = link else { return };
        if needs_checks
            && !link.selector.is_querying()
            && deadline.has_passed(link.selector.answered_at + intervals.check)
        {
            link.start_periodic_check();
        }
        for peer_id in self.health.poll(context.view, deadline) {
            link.send_presence_query(context, clock, peer_id);
        }
    }

    fn poll_home_silence(&mut self, deadline: &mut Deadline, backlog_delay: Duration) {
        let home_link = self.links.iter().find(|link| Some(link.get_relay()) == self.home);
        let round_end = home_link.and_then(|link| link.selector.get_first_round_end());
        let has_home_failed = round_end
            .is_some_and(|at| deadline.has_passed(at + HOME_FAILURE_DELAY + backlog_delay));
        self.needs_connection_check |= has_home_failed && !self.has_home_failed && self.is_metered;
        self.has_home_failed = has_home_failed;
        let is_home_silent = round_end.is_some_and(|at| deadline.has_passed(at + backlog_delay));
        if !std::mem::replace(&mut self.is_home_silent, is_home_silent) && is_home_silent {
            self.update_link(self.standby.relay, |link| link.selector.start_query());
        }
    }

    fn poll_standby(&mut self, context: &mut Context<'_>, deadline: &mut Deadline) {
        let link = self.links.iter().find(|link| Some(link.get_relay()) == self.standby.relay);
        let has_answered = link.is_some_and(|link| !link.selector.is_querying());
        let (home, needs_standby) = (self.home, self.is_behind_nat() || self.is_home_silent);
        let uses_dedicated = match home {
            Some(_) => self.has_dedicated_home(),
            None => !self.selection.has_limited_peer(),
        };
        let dedicated = self.selection.iter_standbys().filter(|_| uses_dedicated);
        let dedicated = dedicated.filter(|it| Some(*it) != home);
        // A region fails as a whole, so the relays of the others come first.
        let remote_relays = self.table.get_remote_relays();
        let near = self.table.iter().filter(|it| Some(*it) != home && !remote_relays.contains(it));
        let node_index = context.view.local.id.0 as usize;
        // The order of the dedicated relays already differs between nodes.
        let offset = match dedicated.clone().next() {
            Some(_) => 0,
            None => node_index.checked_rem(remote_relays.len()).unwrap_or(node_index),
        };
        let candidates = dedicated.chain(remote_relays.iter().copied()).chain(near);
        let (candidates, previous) = (candidates.filter(|_| needs_standby), self.standby.relay);
        if let Some(relay) = self.standby.poll(candidates, offset, has_answered, deadline) {
            self.get_link(context, relay).renew_binding();
            // While the home is silent too, the node's own network may be down.
            if let Some(failed) = previous.filter(|_| !has_answered && !self.is_home_silent)
                && Some(failed) != home
            {
                self.selection.record_failure(failed, self.is_metered, context.now);
            }
        }
    }

    /// Sends a keepalive to the home or the standby relay, whichever has waited longer, once
    /// neither has had a frame for half of the interval.
    fn stagger_keepalives(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        deadline: &mut Deadline,
    ) {
        let relays = [self.home, self.standby.relay];
        let interval = self.get_intervals().get_keepalive(self.route) / 2;
        let get_send_time = |link: &Link| {
            link.get_last_send_time().filter(|_| relays.contains(&Some(link.get_relay())))
        };
        let Some(newest) = self.links.iter().filter_map(get_send_time).max() else { return };
        let links = self.links.iter_mut().filter_map(|link| Some((get_send_time(link)?, link)));
        if deadline.has_passed(newest + interval)
            && let Some((_, link)) = links.min_by_key(|&(sent_at, _)| sent_at)
        {
            link.send_keepalive(context, clock);
            deadline.record(Some(context.now + interval));
        }
    }

    fn get_intervals(&self) -> &'static Intervals {
        if self.is_metered { &METERED_INTERVALS } else { &DEFAULT_INTERVALS }
    }
}
