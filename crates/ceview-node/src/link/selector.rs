//! Chooses the controller to dial: at random among the nearest, and the others when those fail.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;

/// A smaller difference between two round trips is not worth a handshake. A node whose controller
/// is nearer than this measures no other.
const MIN_GAIN: Duration = Duration::from_millis(12);
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// How long a node does not return by itself to a controller that shed it.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3600);

pub(super) struct ControllerSelector {
    /// The controllers that have been dialed since all of them last were.
    tried: Vec<String>,
    /// The shortest round trip to each controller since the node's address last changed. Queues
    /// only lengthen a sample, so the minimum is the best estimate.
    round_trips: BTreeMap<String, Duration>,
    /// The controller that last shed the node, and until when the node avoids it.
    overloaded: Option<(String, Instant)>,
    measures_at: Option<Instant>,
    measurement_interval: Duration,
}

impl Default for ControllerSelector {
    fn default() -> Self {
        Self {
            tried: Vec::new(),
            round_trips: BTreeMap::new(),
            overloaded: None,
            measures_at: None,
            measurement_interval: MIN_MEASUREMENT_INTERVAL,
        }
    }
}

impl ControllerSelector {
    /// Returns each of `controllers` once before it repeats one, and `current` only if it is alone.
    pub fn select_controller<'a>(
        &mut self,
        controllers: impl Iterator<Item = &'a String> + Clone,
        current: Option<&str>,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<String> {
        let others = controllers.filter(|address| Some(address.as_str()) != current);
        if others.clone().all(|address| self.tried.contains(address)) {
            self.tried.clear();
        }
        let untried = others.filter(|address| !self.tried.contains(address));
        let address = self.select_nearest(untried, random).or(current.map(String::from))?;
        self.tried.push(address.clone());
        Some(address)
    }

    /// Makes `address`, which has served the node, the last choice after a failure.
    pub fn restart_round(&mut self, address: &str) {
        self.tried = vec![address.into()];
    }

    pub fn record_round_trip(&mut self, address: &str, round_trip_time: Duration) {
        let shortest = self.round_trips.entry(address.into()).or_insert(round_trip_time);
        *shortest = round_trip_time.min(*shortest);
    }

    pub fn clear_round_trips(&mut self) {
        self.round_trips.clear();
    }

    pub fn record_overload(&mut self, address: &str, now: Instant) {
        self.overloaded = Some((address.into(), now + OVERLOAD_DURATION));
    }

    pub fn is_overloaded(&self, address: &str, now: Instant) -> bool {
        self.overloaded
            .as_ref()
            .is_some_and(|(overloaded, until)| overloaded == address && now < *until)
    }

    /// Returns whether `address` is known to be significantly farther than `other`.
    pub fn is_farther(&self, address: &str, other: &str) -> bool {
        let round_trips = self.round_trips.get(address).zip(self.round_trips.get(other));
        round_trips.is_some_and(|(&first, &second)| first > second + MIN_GAIN.max(second / 4))
    }

    /// Returns a controller to which a node on `current` should move.
    pub fn find_nearer_controller(
        &self,
        controllers: &[String],
        current: &str,
        random: &mut Xoshiro256PlusPlus,
        now: Instant,
    ) -> Option<String> {
        let is_candidate = |address: &&String| {
            !self.is_overloaded(address, now) && self.is_farther(current, address)
        };
        self.select_nearest(controllers.iter().filter(is_candidate), random)
    }

    /// Returns when a node on `current` measures the round trips to all controllers.
    pub fn get_measurement_time(&self, current: &str) -> Option<Instant> {
        self.measures_at.filter(|_| self.round_trips.get(current).is_some_and(|&it| it > MIN_GAIN))
    }

    pub fn schedule_first_measurement(&mut self, random: &mut Xoshiro256PlusPlus, now: Instant) {
        if self.measures_at.is_none() {
            self.schedule_measurement(random, now);
        }
    }

    /// The first measurements repeat soon, because they can fall into a reconnect storm.
    pub fn schedule_measurement(&mut self, random: &mut Xoshiro256PlusPlus, now: Instant) {
        let interval = self.measurement_interval;
        self.measures_at = Some(now + interval.mul_f64(random.random_range(0.5..1.0)));
        self.measurement_interval = (interval * 6).min(MAX_MEASUREMENT_INTERVAL);
    }

    fn select_nearest<'a>(
        &self,
        candidates: impl Iterator<Item = &'a String> + Clone,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<String> {
        let is_nearest =
            |address: &&String| !candidates.clone().any(|other| self.is_farther(address, other));
        candidates.clone().filter(is_nearest).choose(random).cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn near_controllers_come_first_in_random_order() {
        let controllers = ["near-1", "near-2", "far"].map(String::from);
        let list_choices = |seed| {
            let (mut selector, mut random) =
                (ControllerSelector::default(), SeedableRng::seed_from_u64(seed));
            for (address, round_trip_ms) in controllers.iter().zip([3, 9, 33]) {
                selector.record_round_trip(address, Duration::from_millis(round_trip_ms));
            }
            [(); 3].map(|()| {
                selector.select_controller(controllers.iter(), None, &mut random).unwrap()
            })
        };
        let orders: BTreeSet<_> = (0..20).map(|seed| list_choices(seed).join(" ")).collect();
        assert_eq!(Vec::from_iter(orders), ["near-1 near-2 far", "near-2 near-1 far"]);
    }
}
