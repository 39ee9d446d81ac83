//! Bounds the rate of a replica's reports and enrollments by what the controllers apply (R31).
//!
//! One batch in flight bounds only a replica's own queue. The others keep proposing at the leader's
//! speed, so a slightly slower one would fall behind until it sent its nodes away
//! (`journal/overload-control.md`).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The rate falls while a controller's delay exceeds this.
const TARGET_DELAY: Duration = Duration::from_millis(400);
/// A follower that lags for this long in spite of the limit is broken, and slows down no other.
const MAX_LAG_TIME: Duration = Duration::from_secs(5);
/// A delay that exceeds that of most controllers by this much is the replica's own.
const MAX_EXCESS_DELAY: Duration = Duration::from_secs(2);
/// Rates are in [`ceview_rollout::Report::estimate_cost`] a second.
const MIN_RATE: f64 = 2048.0;
/// The limit ends at a rate that no replica reaches.
const MAX_RATE: f64 = 1e6;
const DECREASE_FACTOR: f64 = 0.5;
const INCREASE_FACTOR: f64 = 1.15;

/// For how long the oldest entry that a controller has not applied has been committed.
#[derive(Clone, Copy, Debug)]
pub struct ApplyDelay {
    pub controller_id: u64,
    pub delay: Duration,
    pub is_own: bool,
    pub is_leader: bool,
}

/// Returns whether a late batch of this replica would be as late at another, so that its nodes would
/// gain nothing by moving. Every batch waits until the leader has applied it.
pub(crate) fn is_cluster_overloaded(delays: &[ApplyDelay]) -> bool {
    let find_delay = |is_match: fn(&&ApplyDelay) -> bool| Some(delays.iter().find(is_match)?.delay);
    let (Some(own), Some(leader)) = (find_delay(|it| it.is_own), find_delay(|it| it.is_leader))
    else {
        return false;
    };
    let mut sorted = Vec::from_iter(delays.iter().map(|it| it.delay));
    sorted.sort();
    let common = leader.max(sorted[(sorted.len() - 1) / 2]);
    common > TARGET_DELAY && own <= common + MAX_EXCESS_DELAY
}

/// A token bucket whose rate follows the controllers' delays. The caller passes them to
/// [`Self::handle_delays`] every [`Self::INTERVAL`].
#[derive(Debug)]
pub struct WorkLimit {
    rate: Option<f64>,
    /// The cost that may be proposed at `refilled_at`.
    allowance: f64,
    refilled_at: Instant,
    /// The start of the current interval, and the cost that has been proposed in it.
    interval: (Instant, usize),
    /// By controller.
    lagging_since: BTreeMap<u64, Instant>,
}

impl WorkLimit {
    pub const INTERVAL: Duration = Duration::from_millis(250);

    pub fn new(now: Instant) -> Self {
        let lagging_since = BTreeMap::new();
        Self { rate: None, allowance: 0.0, refilled_at: now, interval: (now, 0), lagging_since }
    }

    /// Returns the cost that a batch may have.
    pub fn get_allowance(&self, now: Instant) -> usize {
        self.rate.map_or(usize::MAX, |rate| self.refill(rate, now) as usize)
    }

    pub fn record_batch(&mut self, cost: usize, now: Instant) {
        self.interval.1 += cost;
        if let Some(rate) = self.rate {
            (self.allowance, self.refilled_at) = (self.refill(rate, now) - cost as f64, now);
        }
    }

    /// `delays` has the controllers that answer, this one included.
    pub fn handle_delays(&mut self, delays: &[ApplyDelay], now: Instant) {
        let lagging = delays.iter().filter(|it| it.delay > TARGET_DELAY);
        let get_start = |id| self.lagging_since.get(&id).copied().unwrap_or(now);
        let starts = lagging.clone().map(|it| (it.controller_id, get_start(it.controller_id)));
        self.lagging_since = starts.collect();
        let is_congested = is_cluster_overloaded(delays)
            || lagging.clone().any(|it| now < self.lagging_since[&it.controller_id] + MAX_LAG_TIME);
        let (started_at, cost) = std::mem::replace(&mut self.interval, (now, 0));
        let used_rate = cost as f64 / (now - started_at).max(Self::INTERVAL).as_secs_f64();
        self.record_batch(0, now);
        self.rate = match (is_congested, self.rate) {
            // An idle replica has not caused the delay, and keeps no low rate from it.
            (true, None) if used_rate < MIN_RATE => None,
            (true, rate) => Some((rate.unwrap_or(used_rate) * DECREASE_FACTOR).max(MIN_RATE)),
            (false, Some(rate)) if used_rate < rate / 2.0 => Some(2.0 * rate),
            (false, rate) => rate.map(|rate| rate * INCREASE_FACTOR + MIN_RATE / 2.0),
        }
        .filter(|&rate| rate < MAX_RATE);
        if let (true, Some(rate)) = (is_congested, &mut self.rate) {
            // A rate that has grown unused would take seconds to halve down to the one in use.
            *rate = rate.min(used_rate.max(MIN_RATE));
        }
    }

    fn refill(&self, rate: f64, now: Instant) -> f64 {
        let gain = rate * now.saturating_duration_since(self.refilled_at).as_secs_f64();
        (self.allowance + gain).min(rate * Self::INTERVAL.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first controller leads, and the second is this one.
    fn build_delays(delays: impl IntoIterator<Item = f64>) -> Vec<ApplyDelay> {
        let build = |(controller_id, seconds)| ApplyDelay {
            controller_id,
            delay: Duration::from_secs_f64(seconds),
            is_own: controller_id == 1,
            is_leader: controller_id == 0,
        };
        (0..).zip(delays).map(build).collect()
    }

    /// Offers as much as the leader applies for a minute, to controllers that apply `speeds` a second.
    /// Returns the longest delay of the last one in seconds, and the mean rate.
    fn simulate(speeds: [f64; 3], is_limited: bool) -> (f64, f64) {
        let (start, step) = (Instant::now(), WorkLimit::INTERVAL.as_secs_f64());
        let (mut limit, mut totals, mut applied) = (WorkLimit::new(start), vec![0.0], [0.0; 3]);
        let mut max_delay = 0.0_f64;
        for index in 1..=240 {
            let now = start + WorkLimit::INTERVAL * index;
            let cost = limit.get_allowance(now).min((speeds[0] * step) as usize);
            limit.record_batch(cost, now);
            let total = totals[totals.len() - 1] + cost as f64;
            totals.push(total);
            let delays = [0, 1, 2].map(|id| {
                applied[id] = total.min(applied[id] + speeds[id] * step);
                totals.iter().filter(|&&it| it > applied[id]).count() as f64 * step
            });
            max_delay = max_delay.max(delays[2]);
            if is_limited {
                limit.handle_delays(&build_delays(delays), now);
            }
        }
        (max_delay, totals[240] / 60.0)
    }

    #[test]
    fn a_slower_follower_keeps_up_and_stays_mostly_busy() {
        assert!(simulate([200e3, 200e3, 120e3], false).0 > 20.0);
        for speed in [180e3, 120e3, 40e3] {
            let (max_delay, rate) = simulate([200e3, 200e3, speed], true);
            assert!(max_delay < 3.0 && rate > 0.6 * speed, "delay={max_delay} rate={rate}");
        }
    }

    #[test]
    fn a_follower_that_applies_nothing_slows_the_others_only_for_a_while() {
        let (_, rate) = simulate([200e3, 200e3, 0.0], true);
        assert!(rate > 150e3, "rate={rate}");
        assert_eq!(simulate([200e3; 3], true), (0.0, 200e3));
    }

    #[test]
    fn only_a_delay_that_other_controllers_share_is_an_overload() {
        let test_cases: [(&[f64], bool); 7] = [
            (&[0.0, 0.0, 0.0], false),
            (&[0.0, 4.0, 0.0], false),
            (&[0.0, 4.0], false),
            (&[0.0, 4.0, 3.0], true),
            (&[4.0, 0.0, 0.0], true),
            (&[1.0, 9.0, 1.0], false),
            (&[], false),
        ];
        for (delays, expected) in test_cases {
            let actual = is_cluster_overloaded(&build_delays(delays.iter().copied()));
            assert_eq!(actual, expected, "delays={delays:?}");
        }
    }
}
