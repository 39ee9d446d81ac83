//! Paces a replica's handshakes by the queue in its network interface (R31).
//!
//! Each admitted node goes on to send queries and reports. If these filled the interface, pings and
//! heartbeats would time out, and the nodes that are already connected would dial again
//! (`journal/start-without-a-storm.md`).

use std::time::{Duration, Instant};

/// Rates are in handshakes a second.
const INITIAL_RATE: f64 = 500.0;
const MIN_RATE: f64 = 50.0;
/// A rate that is not used grows only to this, which bounds the start of a mass return.
const MAX_UNUSED_RATE: f64 = 800.0;
/// A node's packets follow its handshake by up to a second, so a faster growth overshoots.
const FAST_GROWTH_PER_SECOND: f64 = 1.5;
/// Applies above the rate to which the last queue has led.
const SLOW_GROWTH_PER_SECOND: f64 = 1.12;
const UNUSED_GROWTH_PER_SECOND: f64 = 1.25;
const DECREASE_FACTOR: f64 = 0.7;
/// Applies to the safe rate at each further decrease for one queue.
const SAFE_RATE_FACTOR: f64 = 0.9;
/// A decrease takes this long to show in the queue.
const DECREASE_INTERVAL: Duration = Duration::from_millis(500);
/// The time constant of the used rate.
const SMOOTHING_TIME: Duration = Duration::from_millis(200);
/// The allowance that an idle replica saves up, so that a small fleet is never paced.
const MAX_BURST: f64 = 256.0;
/// While there is a queue, an unused allowance lasts only this long.
const CONGESTED_BURST_TIME: Duration = Duration::from_millis(50);
/// The nodes of a failed controller get this much at once. Their rule changes wait meanwhile.
const FAILOVER_BURST: f64 = 2048.0;
/// The least rate of a replica that has started to commit again, for which all its nodes may wait. A
/// burst would cause a queue, and so a low rate for the rest (`journal/admission-under-faults.md`).
const RECOVERY_RATE: f64 = 2000.0;

/// What each uplink with sessions adds to the interval of all proxies' pings. A ping costs three packets.
const PING_INTERVAL_PER_UPLINK: Duration = Duration::from_micros(700);
const CONGESTED_PING_FACTOR: u32 = 4;
const CONGESTION_MEMORY: Duration = Duration::from_secs(3);

/// What the pings between the controllers show.
#[derive(Clone, Copy, Debug, Default)]
pub struct InterfaceState {
    pub is_congested: bool,
    pub failed_controller_count: usize,
    pub recovery: Option<Recovery>,
}

/// The last time that the replica's batches started to commit.
#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    pub time: Instant,
    /// A new cluster starts slowly, because an enrollment sends more packets than a return.
    pub has_nodes: bool,
}

/// The caller calls [`Self::poll_allowance`] every [`Self::INTERVAL`].
#[derive(Debug)]
pub struct AdmissionPacer {
    rate: f64,
    /// The rate up to which growth is fast.
    safe_rate: f64,
    used_rate: f64,
    allowance: f64,
    failed_controller_count: usize,
    recovered_at: Option<Instant>,
    polled_at: Instant,
    decreased_at: Option<Instant>,
    congested_at: Option<Instant>,
}

impl AdmissionPacer {
    pub const INTERVAL: Duration = Duration::from_millis(10);

    pub fn new(now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            safe_rate: f64::INFINITY,
            used_rate: 0.0,
            allowance: 0.0,
            failed_controller_count: 0,
            recovered_at: None,
            polled_at: now,
            decreased_at: None,
            congested_at: None,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Returns how many handshakes may start. `unused_count` is what is left of the previous result.
    pub fn poll_allowance(
        &mut self,
        unused_count: usize,
        state: InterfaceState,
        now: Instant,
    ) -> usize {
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        let seconds = elapsed.clamp(Self::INTERVAL, SMOOTHING_TIME).as_secs_f64();
        let used_count = (self.allowance.floor() - unused_count as f64).max(0.0);
        self.used_rate += (used_count - self.used_rate * seconds) / SMOOTHING_TIME.as_secs_f64();
        self.allowance -= used_count;
        self.congested_at = state.is_congested.then_some(now).or(self.congested_at);
        if let Some(recovery) = state.recovery.filter(|it| self.recovered_at < Some(it.time)) {
            self.recovered_at = Some(recovery.time);
            // An overload can have caused the outage.
            if recovery.has_nodes && !self.was_congested(now) {
                (self.rate, self.safe_rate) = (self.rate.max(RECOVERY_RATE), f64::INFINITY);
            }
        }
        if !state.is_congested {
            self.increase_rate(seconds);
        } else if self.used_rate > MIN_RATE {
            // An idle replica has not caused the queue, and keeps no low rate from it.
            self.decrease_rate(now);
        }
        let limit = match state.is_congested {
            true => self.rate * CONGESTED_BURST_TIME.as_secs_f64(),
            false => self.allowance.max(MAX_BURST),
        };
        self.allowance = (self.allowance + self.rate * seconds).min(limit);
        let previous_count =
            std::mem::replace(&mut self.failed_controller_count, state.failed_controller_count);
        if state.failed_controller_count > previous_count && !state.is_congested {
            self.allowance = FAILOVER_BURST;
        } else if state.failed_controller_count == 0 {
            self.allowance = self.allowance.min(MAX_BURST);
        }
        self.allowance as usize
    }

    /// Returns the shortest interval at which proxies may ping. Their failure detection slows down with
    /// it, because a queue delays pings, and a false failover would add handshakes to the queue.
    pub fn get_ping_interval(&self, active_uplink_count: u64, now: Instant) -> Duration {
        let factor = if self.was_congested(now) { CONGESTED_PING_FACTOR } else { 1 };
        PING_INTERVAL_PER_UPLINK.mul_f64(active_uplink_count as f64) * factor
    }

    /// Returns whether the interface has had a queue in the last few seconds.
    pub fn was_congested(&self, now: Instant) -> bool {
        self.congested_at.is_some_and(|time| now < time + CONGESTION_MEMORY)
    }

    pub fn is_slowing_down(&self, now: Instant) -> bool {
        self.decreased_at.is_some_and(|time| now < time + DECREASE_INTERVAL)
    }

    fn increase_rate(&mut self, seconds: f64) {
        let growth = match self.used_rate > self.rate / 2.0 {
            true if self.rate < self.safe_rate => FAST_GROWTH_PER_SECOND,
            true => SLOW_GROWTH_PER_SECOND,
            false if self.rate < MAX_UNUSED_RATE => UNUSED_GROWTH_PER_SECOND,
            false => 1.0,
        };
        let min_increase = if growth > 1.0 { MIN_RATE * seconds } else { 0.0 };
        self.rate = (self.rate * growth.powf(seconds)).max(self.rate + min_increase);
    }

    fn decrease_rate(&mut self, now: Instant) {
        if self.decreased_at.is_none_or(|time| now >= time + DECREASE_INTERVAL) {
            let is_new_queue =
                self.decreased_at.is_none_or(|time| now >= time + 2 * DECREASE_INTERVAL);
            self.rate = (self.rate * DECREASE_FACTOR).max(MIN_RATE);
            self.safe_rate =
                if is_new_queue { self.rate } else { self.safe_rate * SAFE_RATE_FACTOR };
            self.decreased_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = AdmissionPacer::INTERVAL;

    /// Offers unlimited handshakes for a minute to an interface that carries the packets of `capacity`
    /// a second, half a second after each. Returns the mean rate and the longest queue in seconds.
    fn simulate(capacity: f64) -> (f64, f64) {
        let start = Instant::now();
        let (mut pacer, mut in_flight) = (AdmissionPacer::new(start), VecDeque::from([0.0; 50]));
        let (mut total, mut queue, mut max_queue) = (0.0, 0.0_f64, 0.0_f64);
        for index in 1..=6000 {
            let state = InterfaceState { is_congested: queue > 0.02, ..Default::default() };
            let count = pacer.poll_allowance(0, state, start + STEP * index) as f64;
            in_flight.push_back(count);
            queue =
                (queue + in_flight.pop_front().unwrap() / capacity - STEP.as_secs_f64()).max(0.0);
            (total, max_queue) = (total + count, max_queue.max(queue));
        }
        (total / 60.0, max_queue)
    }

    #[test]
    fn the_rate_follows_the_capacity_and_the_queue_stays_below_a_heartbeats_timeout() {
        for capacity in [400.0, 1500.0, 10_000.0] {
            let (rate, max_queue) = simulate(capacity);
            assert!(rate > 0.6 * capacity && max_queue < 0.6, "rate={rate} max_queue={max_queue}");
        }
    }

    #[test]
    fn an_idle_replica_keeps_its_rate_and_has_a_burst_for_a_failover() {
        let start = Instant::now();
        let (mut pacer, mut allowance, mut now) = (AdmissionPacer::new(start), 0, start);
        let mut poll = |is_congested, failed_controller_count, step_count| {
            for _ in 0..step_count {
                now += STEP;
                let state =
                    InterfaceState { is_congested, failed_controller_count, recovery: None };
                allowance = pacer.poll_allowance(allowance, state, now);
            }
            (allowance, pacer.get_ping_interval(500, now).as_millis())
        };
        assert_eq!(poll(true, 0, 500), (25, 1400));
        assert_eq!(poll(false, 0, 500), (256, 350));
        assert_eq!(poll(false, 1, 10), (2048, 350));
        assert_eq!(poll(false, 0, 1), (256, 350));
    }

    #[test]
    fn a_recovery_raises_the_rate_once_unless_there_was_a_queue_or_no_node() {
        for (is_congested, has_nodes, expected_rate) in
            [(false, true, RECOVERY_RATE), (true, true, INITIAL_RATE), (false, false, INITIAL_RATE)]
        {
            let (start, state) = (Instant::now(), InterfaceState::default());
            let mut pacer = AdmissionPacer::new(start);
            let allowance =
                pacer.poll_allowance(0, InterfaceState { is_congested, ..state }, start);
            let build_state = |has_nodes| InterfaceState {
                recovery: Some(Recovery { time: start, has_nodes }),
                ..state
            };
            pacer.poll_allowance(allowance, build_state(has_nodes), start + STEP);
            assert!((pacer.get_rate() / expected_rate - 1.0).abs() < 0.02, "pacer={pacer:?}");
            pacer.rate = MIN_RATE;
            pacer.poll_allowance(0, build_state(true), start + 2 * CONGESTION_MEMORY);
            assert!(pacer.get_rate() < 2.0 * MIN_RATE, "pacer={pacer:?}");
        }
    }
}
