//! When to send a heartbeat, to dial another controller, and to close a connection.
//!
//! On a direct connection any byte shows that the controller works. A proxy can release old bytes
//! as slowly as it likes, so through one only the answer to the last heartbeat counts.

use std::time::{Duration, Instant};

use ceview_model::control::ANSWER_TIMEOUT;
use ceview_model::{CheckCause, PROXIED_HEARTBEAT_PERIOD};

/// The most that a direct connection adds to its heartbeat interval.
const MAX_HEARTBEAT_JITTER: Duration = Duration::from_secs(1);
/// The timeout for a heartbeat's reply on a link without delay. It covers a busy controller.
const BASE_REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same timeout once another controller has reported this one silent.
const CHECK_REPLY_TIMEOUT: Duration = Duration::from_millis(80);
/// The same timeout after a check request that names no controller.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_millis(800);
/// How long a node relies on proxies without a sign that it is current. With the heartbeat interval,
/// this bounds what a hostile proxy can delay.
pub(super) const PROXY_TIMEOUT: Duration = Duration::from_secs(2);
/// The heartbeats that a metered node omits behind a public proxy, which leaves one in 23.4 s.
const SKIPPED_HEARTBEAT_COUNT: u32 = 12;
/// A proxy must not lengthen its own timeouts by answering slowly.
const MAX_PROXIED_ROUND_TRIP: Duration = Duration::from_millis(250);
/// A round trip that exceeds the previous one by this much is measured again.
const MIN_OUTLIER_EXCESS: Duration = Duration::from_millis(300);
/// The timeout for the reply to a `Hello`, which can wait for a commit.
const ADMISSION_REPLY_TIMEOUT: Duration = Duration::from_millis(4500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeartbeatSettings {
    pub interval: Duration,
    /// The silence after which either end closes the connection.
    pub timeout: Duration,
}

impl HeartbeatSettings {
    pub fn new(is_metered: bool) -> Self {
        let (interval, timeout) = if is_metered { (25, 60) } else { (2, 10) };
        Self { interval: Duration::from_secs(interval), timeout: Duration::from_secs(timeout) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MessageKind {
    Welcome,
    /// An update or a heartbeat, after which the node is at the controller's head.
    Head,
    /// Ends the answer to a `Hello` or a heartbeat through a proxy.
    Current {
        heartbeat_delay: Duration,
    },
    /// Answers a heartbeat, and confirms a check request.
    Detached,
    /// Refutes no check request, because a controller without a leader sends these too.
    Other,
}

/// The timers of one connection.
#[derive(Clone, Debug)]
pub(super) struct Liveness {
    settings: HeartbeatSettings,
    last_received: Instant,
    last_head_received: Instant,
    last_sent: Instant,
    /// When the unanswered heartbeat, or the `Hello`, was sent.
    probe_sent_at: Option<Instant>,
    /// When a check request takes effect, unless the controller refutes it by answering.
    check_request_deadline: Option<Instant>,
    /// The proxied heartbeat in flight is older than a check request, so its answer does not refute it.
    is_probe_stale: bool,
    /// Set on a connection through a proxy: when the next heartbeat is due.
    proxied_heartbeat_at: Option<Instant>,
    /// Added to the time of a proxied heartbeat while the controller has answered all that was sent.
    idle_delay: Duration,
    /// When the first message after the last heartbeat was sent.
    unconfirmed_since: Option<Instant>,
    /// `confirmed_round_trip`, moved towards `last_sample`.
    round_trip_time: Duration,
    /// Smooths the earlier samples. Each counts only as far as the next one has confirmed it, so an
    /// answer that has waited out an outage lengthens the timeouts only until the next answer.
    confirmed_round_trip: Duration,
    last_sample: Duration,
    /// When a heartbeat has to confirm an outlier, even if updates replace the regular ones.
    resamples_at: Option<Instant>,
    /// How long the last answer took. `round_trip_time` starts from the TCP handshake, which covers only
    /// the path to a proxy, and needs several answers to converge.
    last_answer_delay: Duration,
    /// When a controller with a leader last reported its head.
    last_served: Option<Instant>,
    is_welcomed: bool,
    /// The backlog or snapshot that follows the `Welcome` is outstanding.
    pub is_awaiting_view: bool,
    /// The node enrolls through a proxy. No change waits for it, so any message shows progress.
    pub is_enrolling: bool,
    /// A part of a message has arrived.
    is_receiving: bool,
    /// Since when a transfer or a write has kept the node from acknowledging an update.
    ack_pending_since: Option<Instant>,
}

impl Liveness {
    /// Starts at the `Hello`. `jitter`, from 0 to 1, spreads out nodes that one update has
    /// synchronized. No pacer covers the answers to their heartbeats.
    pub fn new(
        mut settings: HeartbeatSettings,
        round_trip_time: Duration,
        jitter: f64,
        now: Instant,
    ) -> Self {
        settings.interval += MAX_HEARTBEAT_JITTER.mul_f64(jitter);
        Self {
            settings,
            last_received: now,
            last_head_received: now,
            last_sent: now,
            probe_sent_at: Some(now),
            check_request_deadline: None,
            is_probe_stale: false,
            proxied_heartbeat_at: None,
            idle_delay: Duration::ZERO,
            unconfirmed_since: None,
            round_trip_time,
            confirmed_round_trip: round_trip_time,
            last_sample: round_trip_time,
            resamples_at: None,
            last_answer_delay: Duration::ZERO,
            last_served: None,
            is_welcomed: false,
            is_awaiting_view: true,
            is_enrolling: false,
            is_receiving: false,
            ack_pending_since: None,
        }
    }

    /// Marks a new connection as one through a proxy, which has to answer the `Hello` by `deadline`.
    pub fn set_proxy_deadline(&mut self, deadline: Instant) {
        // Check requests can be lost, so heartbeats bound what a proxy delays wherever they are free.
        self.settings.interval = HeartbeatSettings::new(false).interval;
        (self.proxied_heartbeat_at, self.check_request_deadline) =
            (Some(self.last_sent), Some(deadline));
    }

    /// Marks a proxied connection as one that crosses a metered link. While idle, it then relies on
    /// check requests as a direct one does.
    pub fn skip_idle_heartbeats(&mut self) {
        self.idle_delay = SKIPPED_HEARTBEAT_COUNT * PROXIED_HEARTBEAT_PERIOD;
    }

    fn is_proxied(&self) -> bool {
        self.proxied_heartbeat_at.is_some()
    }

    pub fn is_welcomed(&self) -> bool {
        self.is_welcomed
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.probe_sent_at.is_some()
    }

    /// Returns whether a heartbeat has been unanswered for longer than a busy controller takes.
    pub fn is_reply_overdue(&self, now: Instant) -> bool {
        let timeout = BASE_REPLY_TIMEOUT + 4 * self.get_end_to_end_round_trip();
        self.probe_sent_at.is_some_and(|sent_at| now >= sent_at + timeout)
    }

    /// Returns since when the node has waited for an answer.
    pub fn get_probe_time(&self) -> Option<Instant> {
        self.probe_sent_at
    }

    /// Returns the round-trip time to the controller, which a proxy can lengthen.
    pub fn get_end_to_end_round_trip(&self) -> Duration {
        self.round_trip_time.max(self.last_answer_delay)
    }

    pub fn is_served_since(&self, time: Instant) -> bool {
        self.last_served.is_some_and(|served_at| served_at > time)
    }

    /// A proxied connection has one heartbeat in flight, so that an answer shows which one it is for.
    pub fn can_probe(&self) -> bool {
        self.is_welcomed && !(self.is_proxied() && self.is_awaiting_reply())
    }

    pub fn record_received(&mut self, kind: MessageKind, now: Instant) {
        let was_welcomed = self.is_welcomed;
        self.is_welcomed |= kind == MessageKind::Welcome;
        (self.last_received, self.is_receiving) = (now, false);
        if !matches!(kind, MessageKind::Detached | MessageKind::Other) {
            self.last_served = Some(now);
        }
        if let Some(sent_at) = self.probe_sent_at.filter(|_| kind == MessageKind::Welcome) {
            self.last_answer_delay = now - sent_at;
        }
        let is_answer = matches!(kind, MessageKind::Current { .. } | MessageKind::Detached);
        if self.is_proxied() && !is_answer {
            if self.is_enrolling && !self.is_welcomed {
                (self.probe_sent_at, self.check_request_deadline) = (Some(now), None);
            } else if self.is_enrolling && !was_welcomed {
                self.probe_sent_at = Some(now);
            }
            return;
        }
        // The answer to a `Hello` can wait for a commit, so it is no measure of the link.
        if let Some(sent_at) = self.probe_sent_at.filter(|_| was_welcomed) {
            self.record_round_trip(now - sent_at, now);
        }
        if let Some((time, sent_at)) = self.proxied_heartbeat_at.as_mut().zip(self.probe_sent_at) {
            *time = sent_at + self.settings.interval;
            if let MessageKind::Current { heartbeat_delay } = kind {
                *time = (now + heartbeat_delay.min(self.settings.interval)).min(*time);
                *time += self.idle_delay;
            }
        }
        if kind != MessageKind::Other {
            self.last_head_received = now;
        }
        self.probe_sent_at = (!self.is_welcomed).then_some(now);
        let is_stale = std::mem::take(&mut self.is_probe_stale);
        if is_stale {
            self.proxied_heartbeat_at = Some(now);
        }
        self.check_request_deadline = match kind {
            MessageKind::Detached => self.check_request_deadline.map(|_| now),
            _ if is_stale => self.check_request_deadline,
            MessageKind::Other => self.check_request_deadline,
            MessageKind::Welcome | MessageKind::Head | MessageKind::Current { .. } => None,
        };
    }

    fn record_round_trip(&mut self, delay: Duration, now: Instant) {
        // An answer that has waited out an outage must not lengthen the timeouts by seconds.
        let sample = delay.min(BASE_REPLY_TIMEOUT + 4 * self.round_trip_time);
        let smooth = |estimate: Duration, sample: Duration| (estimate * 3 + sample) / 4;
        let previous_sample = std::mem::replace(&mut self.last_sample, sample);
        self.confirmed_round_trip = smooth(self.confirmed_round_trip, previous_sample.min(sample));
        self.round_trip_time = smooth(self.confirmed_round_trip, sample);
        self.last_answer_delay = sample;
        let is_outlier = sample > previous_sample + MIN_OUTLIER_EXCESS;
        self.resamples_at = is_outlier.then(|| now + self.settings.interval);
    }

    /// Records that bytes of an incomplete message have arrived.
    pub fn record_progress(&mut self, now: Instant) {
        (self.last_received, self.is_receiving) = (now, true);
        if !self.is_proxied() {
            (self.probe_sent_at, self.check_request_deadline) =
                (self.probe_sent_at.map(|_| now), None);
        }
    }

    /// Records a message other than a heartbeat.
    pub fn record_sent(&mut self, now: Instant) {
        self.last_sent = now;
        self.unconfirmed_since.get_or_insert(now);
    }

    /// Records the heartbeat of the last [`Self::record_probe`], which follows the node's reports.
    pub fn record_heartbeat_sent(&mut self, now: Instant) {
        (self.last_sent, self.unconfirmed_since) = (now, None);
    }

    /// Records a heartbeat, which the controller has to answer.
    pub fn record_probe(&mut self, now: Instant) {
        self.probe_sent_at.get_or_insert(now);
        self.last_sent = now;
    }

    pub fn record_check_request(&mut self, cause: CheckCause, now: Instant) {
        let timeout = match cause {
            CheckCause::Lateness => LATE_REPLY_TIMEOUT,
            CheckCause::Recovery | CheckCause::Silence(_) => CHECK_REPLY_TIMEOUT,
        };
        self.is_probe_stale = self.is_proxied() && self.is_awaiting_reply();
        let deadline = now + timeout + 2 * self.get_bounded_round_trip();
        self.check_request_deadline =
            Some(self.check_request_deadline.map_or(deadline, |it| it.min(deadline)));
    }

    fn get_bounded_round_trip(&self) -> Duration {
        let limit = if self.is_proxied() { MAX_PROXIED_ROUND_TRIP } else { Duration::MAX };
        self.round_trip_time.min(limit)
    }

    pub fn set_ack_pending(&mut self, is_ack_pending: bool, now: Instant) {
        self.ack_pending_since =
            (is_ack_pending || self.is_receiving).then(|| self.ack_pending_since.unwrap_or(now));
    }

    /// On a direct connection, updates and their acks replace heartbeats. Other messages do not, because a heartbeat also
    /// advances the node over the generations that do not affect it (R3).
    pub fn get_heartbeat_time(&self) -> Option<Instant> {
        // No check request reaches a node that has yet to publish its endpoints, so a metered one
        // saves no heartbeats until it has its view.
        let max_unmetered_interval = HeartbeatSettings::new(false).interval + MAX_HEARTBEAT_JITTER;
        let interval = match self.is_awaiting_view {
            true => self.settings.interval.min(max_unmetered_interval),
            false => self.settings.interval,
        };
        let direct_time = match self.probe_sent_at {
            Some(_) => self.last_sent + interval,
            None => {
                let time = self.last_sent.min(self.last_head_received) + interval;
                self.resamples_at.map_or(time, |resamples_at| resamples_at.min(time))
            }
        };
        // Only the answer to a heartbeat shows that a proxy has passed a report on.
        let confirms_at = self.unconfirmed_since.map(|since| since + self.settings.interval);
        let regular_time = self
            .proxied_heartbeat_at
            .map_or(direct_time, |time| time.min(confirms_at.unwrap_or(time)));
        // A slow disk or link must not look like a lost link.
        let answer_time =
            self.ack_pending_since.map(|since| since.max(self.last_sent) + ANSWER_TIMEOUT / 2);
        self.can_probe().then(|| answer_time.map_or(regular_time, |time| time.min(regular_time)))
    }

    /// Returns the time from which the node dials another controller, while keeping this one.
    pub fn get_failover_time(&self) -> Option<Instant> {
        // A redial costs a metered node as much as ten heartbeats, so its timeout is longer.
        let metered_timeout = self.settings.interval / 5;
        let timeout = match (self.is_proxied(), self.is_welcomed) {
            (true, false) if self.is_enrolling => ADMISSION_REPLY_TIMEOUT,
            (true, _) => PROXY_TIMEOUT,
            (false, true) => BASE_REPLY_TIMEOUT.max(metered_timeout) + 4 * self.round_trip_time,
            (false, false) => ADMISSION_REPLY_TIMEOUT + 4 * self.round_trip_time,
        };
        self.probe_sent_at
            .map(|time| time + timeout)
            .into_iter()
            .chain(self.check_request_deadline)
            .min()
    }

    pub fn get_expiry(&self) -> Instant {
        self.last_received + self.settings.timeout
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_welcomed(is_metered: bool, round_trip_time: Duration, now: Instant) -> Liveness {
        let mut liveness =
            Liveness::new(HeartbeatSettings::new(is_metered), round_trip_time, 0.0, now);
        liveness.record_received(MessageKind::Welcome, now);
        liveness.is_awaiting_view = false;
        liveness
    }

    #[test]
    fn silence_leads_to_a_heartbeat_then_to_failover_then_to_expiry() {
        for (round_trip_ms, expected_failover_ms) in [(0, 3500), (90, 3860), (600, 5900)] {
            let start = Instant::now();
            let at = |milliseconds| start + Duration::from_millis(milliseconds);
            let mut liveness = create_welcomed(false, Duration::from_millis(round_trip_ms), start);
            // The second heartbeat does not postpone the failover.
            for heartbeat_ms in [2000, 4000] {
                assert_eq!(liveness.get_heartbeat_time(), Some(at(heartbeat_ms)));
                liveness.record_probe(at(heartbeat_ms));
            }
            assert_eq!(liveness.get_failover_time(), Some(at(expected_failover_ms)));
            assert_eq!(liveness.get_expiry(), at(10_000));
        }
    }

    #[test]
    fn metered_node_sends_heartbeats_within_the_answer_timeout_while_an_ack_is_pending() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut liveness = create_welcomed(true, Duration::ZERO, start);
        liveness.record_received(MessageKind::Head, at(8));
        for (received_at, heartbeat_at) in [(8, 13), (13, 18)] {
            liveness.set_ack_pending(true, at(received_at));
            assert_eq!(liveness.get_heartbeat_time(), Some(at(heartbeat_at)));
            liveness.record_probe(at(heartbeat_at));
            liveness.record_received(MessageKind::Head, at(heartbeat_at));
        }
        liveness.set_ack_pending(false, at(19));
        assert_eq!(liveness.get_heartbeat_time(), Some(at(43)));
    }

    #[test]
    fn end_to_end_round_trip_covers_the_path_behind_a_proxy_from_the_welcome() {
        let (start, delay) = (Instant::now(), Duration::from_millis(1200));
        let mut liveness = Liveness::new(HeartbeatSettings::new(false), Duration::ZERO, 0.0, start);
        liveness.set_proxy_deadline(start + PROXY_TIMEOUT);
        for kind in [MessageKind::Welcome, MessageKind::Current { heartbeat_delay: delay }] {
            liveness.record_received(kind, start + delay);
            assert_eq!(liveness.get_end_to_end_round_trip(), delay);
        }
    }

    #[test]
    fn a_controller_without_a_leader_does_not_serve_the_node() {
        let start = Instant::now();
        let mut liveness = create_welcomed(false, Duration::ZERO, start);
        for (kind, is_served) in
            [(MessageKind::Detached, false), (MessageKind::Other, false), (MessageKind::Head, true)]
        {
            liveness.record_received(kind, start + Duration::from_millis(1));
            assert_eq!(liveness.is_served_since(start), is_served, "kind={kind:?}");
        }
    }

    #[test]
    fn only_an_answer_with_the_head_refutes_a_check_request() {
        let now = Instant::now();
        let mut liveness = create_welcomed(true, Duration::ZERO, now);
        liveness.record_check_request(CheckCause::Silence(0), now);
        liveness.record_received(MessageKind::Other, now);
        assert_eq!(liveness.get_failover_time(), Some(now + CHECK_REPLY_TIMEOUT));
        liveness.record_received(MessageKind::Detached, now);
        assert_eq!(liveness.get_failover_time(), Some(now));
        liveness.record_received(MessageKind::Head, now);
        assert_eq!(liveness.get_failover_time(), None);
    }

    #[test]
    fn a_proxy_cannot_postpone_the_failover_with_old_messages_or_slow_answers() {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut liveness = Liveness::new(HeartbeatSettings::new(false), Duration::ZERO, 0.0, start);
        liveness.set_proxy_deadline(at(700));
        liveness.record_received(MessageKind::Welcome, at(10));
        assert_eq!(liveness.get_failover_time(), Some(at(700)));
        for probe_ms in [2000, 4000, 6000] {
            let heartbeat_delay = Duration::from_millis(1800);
            liveness.record_received(MessageKind::Current { heartbeat_delay }, at(probe_ms - 50));
            assert_eq!(liveness.get_heartbeat_time(), Some(at(probe_ms)));
            liveness.record_probe(at(probe_ms));
            liveness.record_received(MessageKind::Head, at(probe_ms + 500));
            liveness.record_progress(at(probe_ms + 1500));
            assert_eq!(liveness.get_heartbeat_time(), None);
            assert_eq!(liveness.get_failover_time(), Some(at(probe_ms) + PROXY_TIMEOUT));
        }
    }

    #[test]
    fn a_proxy_cannot_refute_a_check_request_with_the_answer_to_an_earlier_heartbeat() {
        let now = Instant::now();
        let mut liveness = Liveness::new(HeartbeatSettings::new(true), Duration::ZERO, 0.0, now);
        let answer = MessageKind::Current { heartbeat_delay: Duration::ZERO };
        liveness.set_proxy_deadline(now + PROXY_TIMEOUT);
        liveness.record_received(MessageKind::Welcome, now);
        liveness.record_check_request(CheckCause::Lateness, now);
        liveness.record_received(answer, now);
        assert_eq!(liveness.get_failover_time(), Some(now + LATE_REPLY_TIMEOUT));
        assert_eq!(liveness.get_heartbeat_time(), Some(now));
        liveness.record_probe(now);
        liveness.record_received(answer, now);
        assert_eq!(liveness.get_failover_time(), None);
    }

    #[test]
    fn one_late_answer_lengthens_the_timeout_little_and_repeated_ones_cover_their_delay() {
        let (mut now, delay) = (Instant::now(), Duration::from_secs(8));
        let mut liveness = create_welcomed(false, Duration::ZERO, now);
        let mut timeouts = Vec::new();
        for _ in 0..4 {
            liveness.record_probe(now);
            timeouts.push(liveness.get_failover_time().unwrap() - now);
            now += delay;
            liveness.record_received(MessageKind::Head, now);
        }
        assert_eq!(timeouts[1], 2 * BASE_REPLY_TIMEOUT);
        assert!(timeouts[3] > delay, "timeouts={timeouts:?}");
    }

    #[test]
    fn an_outage_lengthens_the_timeout_only_until_the_next_heartbeat_which_updates_do_not_replace()
    {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let round_trip_time = Duration::from_millis(100);
        let mut liveness = create_welcomed(false, round_trip_time, start);
        liveness.record_probe(at(2000));
        liveness.record_received(MessageKind::Head, at(5000));
        liveness.record_received(MessageKind::Head, at(6500));
        liveness.record_sent(at(6500));
        assert_eq!(liveness.get_heartbeat_time(), Some(at(7000)));
        liveness.record_probe(at(7000));
        liveness.record_received(MessageKind::Head, at(7100));
        liveness.record_probe(at(9000));
        let expected = at(9000) + BASE_REPLY_TIMEOUT + 4 * round_trip_time;
        assert_eq!(liveness.get_failover_time(), Some(expected));
    }

    #[test]
    fn a_metered_node_behind_a_public_proxy_skips_heartbeats_only_while_it_sends_nothing() {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let answer = MessageKind::Current { heartbeat_delay: Duration::from_millis(1800) };
        let mut liveness = Liveness::new(HeartbeatSettings::new(true), Duration::ZERO, 0.0, start);
        liveness.set_proxy_deadline(at(2000));
        liveness.skip_idle_heartbeats();
        liveness.record_received(MessageKind::Welcome, start);
        liveness.record_received(answer, start);
        assert_eq!(liveness.get_heartbeat_time(), Some(at(23_400)));
        liveness.record_sent(at(5000));
        assert_eq!(liveness.get_heartbeat_time(), Some(at(7000)));
        liveness.record_probe(at(7000));
        liveness.record_heartbeat_sent(at(7000));
        liveness.record_sent(at(7100));
        liveness.record_received(answer, at(7200));
        assert_eq!(liveness.get_heartbeat_time(), Some(at(9100)));
    }

    #[test]
    fn sending_alone_does_not_postpone_the_heartbeat() {
        let start = Instant::now();
        let mut liveness = create_welcomed(true, Duration::ZERO, start);
        liveness.record_sent(start + Duration::from_secs(24));
        assert_eq!(liveness.get_heartbeat_time(), Some(start + Duration::from_secs(25)));
    }
}
