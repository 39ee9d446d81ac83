//! When to send a heartbeat, to dial another controller, and to close a connection.

use std::time::{Duration, Instant};

use ceview_model::control::ANSWER_TIMEOUT;

/// The timeout for a heartbeat's reply on a link without delay. It covers a busy controller.
const BASE_REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same timeout once another controller has reported this one silent.
const PROMPTED_REPLY_TIMEOUT: Duration = Duration::from_millis(80);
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
    /// Answers a heartbeat, and refutes no prompt.
    Detached,
    /// Refutes no prompt, because a controller without a leader sends these too.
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
    /// When a prompt arrived that the controller has not refuted by answering.
    prompted_at: Option<Instant>,
    round_trip_time: Duration,
    is_welcomed: bool,
    /// A part of a message has arrived.
    is_receiving: bool,
    /// Since when a transfer or a write has kept the node from acknowledging an update.
    ack_pending_since: Option<Instant>,
}

impl Liveness {
    /// Starts at the `Hello`. `jitter`, from 0 to 1, shortens the interval by up to a tenth, which
    /// spreads out nodes that one update has synchronized.
    pub fn new(
        mut settings: HeartbeatSettings,
        round_trip_time: Duration,
        jitter: f64,
        now: Instant,
    ) -> Self {
        settings.interval -= settings.interval.mul_f64(jitter / 10.0);
        Self {
            settings,
            last_received: now,
            last_head_received: now,
            last_sent: now,
            probe_sent_at: Some(now),
            prompted_at: None,
            round_trip_time,
            is_welcomed: false,
            is_receiving: false,
            ack_pending_since: None,
        }
    }

    pub fn is_welcomed(&self) -> bool {
        self.is_welcomed
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.probe_sent_at.is_some()
    }

    pub fn record_received(&mut self, kind: MessageKind, now: Instant) {
        // The answer to a `Hello` can wait for a commit, so it is no measure of the link.
        if let Some(sent_at) = self.probe_sent_at.filter(|_| self.is_welcomed) {
            self.round_trip_time = (self.round_trip_time * 3 + (now - sent_at)) / 4;
        }
        self.is_welcomed |= kind == MessageKind::Welcome;
        if kind != MessageKind::Other {
            self.last_head_received = now;
        }
        self.probe_sent_at = (!self.is_welcomed).then_some(now);
        self.prompted_at =
            self.prompted_at.filter(|_| matches!(kind, MessageKind::Detached | MessageKind::Other));
        (self.last_received, self.is_receiving) = (now, false);
    }

    /// Records that bytes of an incomplete message have arrived.
    pub fn record_progress(&mut self, now: Instant) {
        self.probe_sent_at = self.probe_sent_at.map(|_| now);
        (self.last_received, self.prompted_at, self.is_receiving) = (now, None, true);
    }

    pub fn record_sent(&mut self, now: Instant) {
        self.last_sent = now;
    }

    /// Records a heartbeat, which the controller has to answer.
    pub fn record_probe(&mut self, now: Instant) {
        self.probe_sent_at.get_or_insert(now);
        self.last_sent = now;
    }

    pub fn is_prompted(&self) -> bool {
        self.prompted_at.is_some()
    }

    pub fn record_prompt(&mut self, now: Instant) {
        self.prompted_at.get_or_insert(now);
    }

    pub fn set_ack_pending(&mut self, is_ack_pending: bool, now: Instant) {
        self.ack_pending_since =
            (is_ack_pending || self.is_receiving).then(|| self.ack_pending_since.unwrap_or(now));
    }

    /// Updates and their acks replace heartbeats. Other messages do not, because a heartbeat also
    /// advances the node over the generations that do not affect it (R3).
    pub fn get_heartbeat_time(&self) -> Option<Instant> {
        let regular_time = match self.probe_sent_at {
            Some(_) => self.last_sent + self.settings.interval,
            None => self.last_sent.min(self.last_head_received) + self.settings.interval,
        };
        // A slow disk or link must not look like a lost link.
        let answer_time =
            self.ack_pending_since.map(|since| since.max(self.last_sent) + ANSWER_TIMEOUT / 2);
        self.is_welcomed.then(|| answer_time.map_or(regular_time, |time| time.min(regular_time)))
    }

    /// Returns the time from which the node dials another controller, while keeping this one.
    pub fn get_failover_time(&self) -> Option<Instant> {
        // A redial costs a metered node as much as ten heartbeats, so its timeout is longer.
        let timeout = match self.is_welcomed {
            true => BASE_REPLY_TIMEOUT.max(self.settings.interval / 5),
            false => ADMISSION_REPLY_TIMEOUT,
        };
        let times = [
            self.probe_sent_at.map(|time| time + timeout + 4 * self.round_trip_time),
            self.prompted_at.map(|time| time + PROMPTED_REPLY_TIMEOUT + 2 * self.round_trip_time),
        ];
        times.into_iter().flatten().min()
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
    fn only_an_answer_with_the_head_refutes_a_prompt() {
        let now = Instant::now();
        let mut liveness = create_welcomed(true, Duration::ZERO, now);
        liveness.record_prompt(now);
        for kind in [MessageKind::Detached, MessageKind::Other] {
            liveness.record_received(kind, now);
            assert_eq!(liveness.get_failover_time(), Some(now + PROMPTED_REPLY_TIMEOUT));
        }
        liveness.record_received(MessageKind::Head, now);
        assert_eq!(liveness.get_failover_time(), None);
    }

    #[test]
    fn sending_alone_does_not_postpone_the_heartbeat() {
        let start = Instant::now();
        let mut liveness = create_welcomed(true, Duration::ZERO, start);
        liveness.record_sent(start + Duration::from_secs(24));
        assert_eq!(liveness.get_heartbeat_time(), Some(start + Duration::from_secs(25)));
    }
}
