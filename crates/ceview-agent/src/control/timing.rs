//! When to send a heartbeat, suspect a controller, give it up, and dial again.

use std::time::{Duration, Instant};

use ceview_model::control::ANSWER_TIMEOUT;

/// The wait for a heartbeat's reply on a link without delay. It covers a busy controller.
const BASE_REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeartbeatSettings {
    pub interval: Duration,
    /// The silence after which either end gives the connection up.
    pub timeout: Duration,
}

impl HeartbeatSettings {
    pub const DEFAULT: Self =
        Self { interval: Duration::from_secs(2), timeout: Duration::from_secs(10) };
    pub const METERED: Self =
        Self { interval: Duration::from_secs(25), timeout: Duration::from_secs(60) };
}

/// The health of one connection.
#[derive(Clone, Debug)]
pub struct Liveness {
    settings: HeartbeatSettings,
    last_received: Instant,
    last_sent: Instant,
    /// When the unanswered heartbeat, or the `Hello`, was sent.
    probe_sent_at: Option<Instant>,
    round_trip_time: Duration,
    is_established: bool,
    /// Since when a write has kept the node from acknowledging an update.
    owes_ack_since: Option<Instant>,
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
            last_sent: now,
            probe_sent_at: Some(now),
            round_trip_time,
            is_established: false,
            owes_ack_since: None,
        }
    }

    pub fn record_received(&mut self, is_established: bool, now: Instant) {
        self.last_received = now;
        // The answer to a `Hello` can wait for a commit, so it is no measure of the link.
        if let Some(sent_at) = self.probe_sent_at.take().filter(|_| self.is_established) {
            self.round_trip_time = (self.round_trip_time * 3 + (now - sent_at)) / 4;
        }
        self.is_established = is_established;
        if !is_established {
            self.probe_sent_at = Some(now);
        }
    }

    /// Counts bytes of an incomplete message as a sign of life.
    pub fn record_progress(&mut self, now: Instant) {
        self.last_received = now;
        self.probe_sent_at = self.probe_sent_at.map(|_| now);
    }

    pub fn record_sent(&mut self, now: Instant) {
        self.last_sent = now;
    }

    pub fn set_owes_ack(&mut self, owes_ack: bool, now: Instant) {
        self.owes_ack_since = owes_ack.then(|| self.owes_ack_since.unwrap_or(now));
    }

    /// Returns whether to send a heartbeat now.
    pub fn poll_heartbeat(&mut self, now: Instant) -> bool {
        let is_due = self.is_established && self.get_heartbeat_time() <= now;
        if is_due {
            self.record_probe(now);
        }
        is_due
    }

    /// Records a heartbeat, which the controller has to answer.
    pub fn record_probe(&mut self, now: Instant) {
        self.probe_sent_at.get_or_insert(now);
        self.last_sent = now;
    }

    /// Any message proves liveness, so a heartbeat follows only silence in either direction.
    fn get_heartbeat_time(&self) -> Instant {
        let regular_time = match self.probe_sent_at {
            Some(_) => self.last_sent + self.settings.interval,
            None => self.last_sent.min(self.last_received) + self.settings.interval,
        };
        // A slow disk must not look like a lost link.
        let answer_time = self.owes_ack_since.map(|it| it.max(self.last_sent) + ANSWER_TIMEOUT / 2);
        answer_time.map_or(regular_time, |time| time.min(regular_time))
    }

    /// Returns the time from which the node dials another controller, while keeping this one.
    pub fn get_suspicion_time(&self) -> Option<Instant> {
        // A redial costs a metered node as much as ten heartbeats, so it waits longer.
        let base = BASE_REPLY_TIMEOUT.max(self.settings.interval / 5);
        let base = if self.is_established { base } else { base * 3 };
        self.probe_sent_at.map(|sent_at| sent_at + base + 4 * self.round_trip_time)
    }

    pub fn get_expiry(&self) -> Instant {
        self.last_received + self.settings.timeout
    }

    /// Returns the next of the three times that has not passed.
    pub fn poll_timeout(&self, now: Instant) -> Instant {
        let heartbeat_time = self.is_established.then(|| self.get_heartbeat_time());
        let suspicion_time = self.get_suspicion_time().filter(|&time| time > now);
        [heartbeat_time, suspicion_time].into_iter().flatten().fold(self.get_expiry(), Instant::min)
    }
}

/// What a failed attempt cost, which decides how often it may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    /// No TLS handshake took place.
    Unreachable,
    /// The controller may do better in a moment.
    Temporary,
    /// Only an operator can resolve it.
    Persistent,
}

/// Returns the upper bound of the wait after `failure_count` consecutive failures.
pub fn get_max_backoff(failure_count: u32, kind: FailureKind, is_metered: bool) -> Duration {
    let limit = Duration::from_secs(match kind {
        FailureKind::Unreachable => 2,
        FailureKind::Temporary if is_metered && failure_count > 16 => 120,
        FailureKind::Temporary => 4,
        FailureKind::Persistent => 60,
    });
    (MIN_BACKOFF * (1 << failure_count.min(12))).min(limit)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn establish(settings: HeartbeatSettings, round_trip_time: Duration, now: Instant) -> Liveness {
        let mut liveness = Liveness::new(settings, round_trip_time, 0.0, now);
        liveness.record_received(true, now);
        liveness
    }

    #[test]
    fn silence_leads_to_a_heartbeat_then_to_suspicion_then_to_expiry() {
        for (round_trip_ms, expected_suspicion_ms) in [(0, 3500), (90, 3860), (600, 5900)] {
            let start = Instant::now();
            let mut liveness =
                establish(HeartbeatSettings::DEFAULT, Duration::from_millis(round_trip_ms), start);
            let heartbeat_time = liveness.poll_timeout(start);
            assert!(!liveness.poll_heartbeat(heartbeat_time - Duration::from_millis(1)));
            assert!(liveness.poll_heartbeat(heartbeat_time));
            // Later heartbeats do not postpone the suspicion.
            assert!(liveness.poll_heartbeat(start + Duration::from_secs(4)));
            assert_eq!(
                liveness.get_suspicion_time(),
                Some(start + Duration::from_millis(expected_suspicion_ms))
            );
            assert_eq!(liveness.get_expiry(), start + Duration::from_secs(10));
        }
    }

    #[test]
    fn a_metered_node_sends_heartbeats_within_the_answer_timeout_while_it_owes_an_ack() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut liveness = establish(HeartbeatSettings::METERED, Duration::ZERO, start);
        liveness.record_received(true, at(8));
        for (received_at, heartbeat_at) in [(8, 13), (13, 18)] {
            liveness.set_owes_ack(true, at(received_at));
            assert_eq!(liveness.poll_timeout(at(received_at)), at(heartbeat_at));
            assert!(liveness.poll_heartbeat(at(heartbeat_at)));
            liveness.record_received(true, at(heartbeat_at));
        }
        liveness.set_owes_ack(false, at(19));
        assert_eq!(liveness.poll_timeout(at(19)), at(43));
    }

    #[test]
    fn sending_alone_does_not_postpone_the_heartbeat() {
        let start = Instant::now();
        let mut liveness = establish(HeartbeatSettings::METERED, Duration::ZERO, start);
        liveness.record_sent(start + Duration::from_secs(24));
        assert!(liveness.poll_heartbeat(start + Duration::from_secs(25)));
        liveness.record_received(true, start + Duration::from_secs(26));
        assert_eq!(liveness.get_suspicion_time(), None);
    }
}
