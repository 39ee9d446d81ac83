//! Tests a gateway's uplink with small queries to the controllers' relays.
//!
//! The control connection needs seconds to fail, and fails with its controller too. An uplink counts as
//! down only if no controller answers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_tunnel::Transmit;
use ceview_tunnel::relay::{decode_public_address, encode_query};
use parking_lot::Mutex;

use crate::platform::{DatagramSocket, ReceiveBuffer};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A query follows each answer after this time. Without an answer, every relay gets one in each interval.
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// After this many queries without an answer, the uplink is late.
const LATE_QUERY_COUNT: u32 = 2;
const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// After this time of silence, the relays are probed only once a second.
const BACKOFF_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum UplinkState {
    /// Not probed for long enough.
    #[default]
    Unknown,
    Up,
    Down,
    /// No probe has ever been answered, so either the uplink is down or it carries no UDP.
    Silent,
}

#[derive(Default)]
pub(super) struct Uplink(Mutex<Probes>);

#[derive(Default)]
struct Probes {
    /// Empty while no probe is needed.
    relays: Vec<SocketAddr>,
    has_ever_answered: bool,
    /// The last answer of this series of probes, or else the start of the series.
    heard_at: Option<Instant>,
    answered_by: Option<SocketAddr>,
    /// The probes since `heard_at`. A paused process has sent none, so its pause is no silence.
    unanswered_count: u32,
}

impl Uplink {
    pub fn set_relays(&self, relays: Vec<SocketAddr>) {
        let mut probes = self.0.lock();
        if relays.is_empty() {
            *probes = Probes { has_ever_answered: probes.has_ever_answered, ..Probes::default() };
        }
        probes.relays = relays;
    }

    pub fn get_state(&self, now: Instant) -> UplinkState {
        let probes = self.0.lock();
        match probes.heard_at.map(|time| now < time + SILENCE_TIMEOUT) {
            Some(true) if probes.answered_by.is_some() => UplinkState::Up,
            Some(false) if probes.unanswered_count >= 4 => match probes.has_ever_answered {
                true => UplinkState::Down,
                false => UplinkState::Silent,
            },
            _ => UplinkState::Unknown,
        }
    }

    pub fn is_late(&self) -> bool {
        let probes = self.0.lock();
        probes.has_ever_answered && probes.unanswered_count >= LATE_QUERY_COUNT
    }

    pub async fn run_probes(self: Arc<Self>, socket: Box<dyn DatagramSocket>) {
        let (nonce, mut buffer) = (rand::random(), ReceiveBuffer::default());
        let (query, mut interval) = (encode_query(nonce), tokio::time::interval(PROBE_INTERVAL));
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                () = std::future::poll_fn(|context| socket.poll_receive(context, &mut buffer)) => {
                    for (source, datagram) in buffer.iter_datagrams() {
                        if decode_public_address(datagram).is_some_and(|it| it.0 == nonce) {
                            self.0.lock().record_answer(source, Instant::now());
                        }
                    }
                }
                _ = interval.tick() => {
                    for destination in self.0.lock().take_due_relays(Instant::now()) {
                        let segment_size = query.len();
                        socket.send_transmit(Transmit { destination, contents: &query, segment_size });
                    }
                }
            }
        }
    }
}

impl Probes {
    fn record_answer(&mut self, relay: SocketAddr, now: Instant) {
        self.has_ever_answered = true;
        if self.unanswered_count > 0 {
            (self.heard_at, self.answered_by, self.unanswered_count) = (Some(now), Some(relay), 0);
        }
    }

    fn take_due_relays(&mut self, now: Instant) -> Vec<SocketAddr> {
        if self.relays.is_empty() {
            return Vec::new();
        }
        let silence = now - *self.heard_at.get_or_insert(now);
        if self.answered_by.is_some() && silence < IDLE_INTERVAL - PROBE_INTERVAL / 2 {
            return Vec::new();
        }
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        match self.answered_by {
            Some(relay) if self.unanswered_count == 1 => vec![relay],
            _ if silence > BACKOFF_TIME && !self.unanswered_count.is_multiple_of(10) => Vec::new(),
            _ => self.relays.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_probes_mean_a_failure_only_after_an_answer() {
        let (uplink, relay) = (Uplink::default(), SocketAddr::from(([192, 0, 2, 1], 7100)));
        let mut now = Instant::now();
        uplink.set_relays(vec![relay]);
        for expected in [UplinkState::Silent, UplinkState::Down] {
            for _ in 0..8 {
                uplink.0.lock().take_due_relays(now);
                now += PROBE_INTERVAL;
            }
            assert_eq!(uplink.get_state(now), expected);
            uplink.0.lock().record_answer(relay, now);
            assert_eq!(uplink.get_state(now), UplinkState::Up);
        }
    }
}
