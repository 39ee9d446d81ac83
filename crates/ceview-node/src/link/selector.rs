//! Orders the controllers of one dial, which race for the TCP connection.
//!
//! The nearer of two random controllers wins. That favors the near ones, gives none more than twice
//! its share, and takes neither measurements nor moves (R31).

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use super::DialTarget;

/// The first controller's lead over the second. A smaller difference between their round trips does
/// not decide, so equally near controllers get equal shares.
const LEAD_TIME: Duration = Duration::from_millis(10);
/// Each further controller joins the race this much later.
const FALLBACK_DELAY: Duration = Duration::from_millis(300);
/// Exceeds the queue of an overloaded interface.
const LOADED_FALLBACK_DELAY: Duration = Duration::from_millis(1200);
const MAX_TARGET_COUNT: usize = 5;

#[derive(Default)]
pub(super) struct ControllerSelector {
    /// The controllers that have failed this node, the latest last.
    failed: Vec<String>,
    /// A controller that has said in a check request that it works.
    preferred: Option<String>,
}

impl ControllerSelector {
    /// Lists `current` only if it is alone.
    pub fn list_targets<'a>(
        &mut self,
        controllers: impl Iterator<Item = &'a String>,
        current: Option<&'a String>,
        random: &mut Xoshiro256PlusPlus,
    ) -> Vec<DialTarget> {
        let mut addresses = Vec::from_iter(controllers.filter(|&it| Some(it) != current));
        addresses.extend(current.filter(|_| addresses.is_empty()));
        addresses.shuffle(random);
        let preferred = self.preferred.take();
        let get_rank = |address: &String| {
            let failure_index = self.failed.iter().position(|it| it == address);
            (Some(address) != preferred.as_ref(), failure_index)
        };
        addresses.sort_by_key(|address| get_rank(address));
        let has_race =
            matches!(addresses[..], [first, second, ..] if get_rank(first) == get_rank(second));
        let delays = (0..).map(|index: u32| match (index, has_race) {
            (1, true) => LEAD_TIME,
            _ => FALLBACK_DELAY * index.saturating_sub(has_race.into()),
        });
        let targets = addresses.into_iter().zip(delays).take(MAX_TARGET_COUNT);
        targets.map(|(address, delay)| DialTarget { address: address.clone(), delay }).collect()
    }

    pub fn record_failure(&mut self, address: &str) {
        self.failed.retain(|failed| failed != address);
        self.failed.push(address.into());
    }

    /// Forgets the failures from before a stable connection.
    pub fn clear_failures(&mut self) {
        self.failed.clear();
    }

    pub fn has_preference(&self) -> bool {
        self.preferred.is_some()
    }

    pub fn prefer_controller(&mut self, address: Option<&String>) {
        self.preferred = address.cloned();
    }
}

/// Gives each target its time alone, because the loser of a race costs a loaded controller packets.
pub(super) fn end_race(targets: &mut [DialTarget], was_refused: bool) {
    let delay = if was_refused { LOADED_FALLBACK_DELAY } else { FALLBACK_DELAY };
    (0..).zip(targets).for_each(|(index, target)| target.delay = delay * index);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    fn list_orders(prepare: impl Fn(&mut ControllerSelector)) -> Vec<String> {
        let controllers = ["a", "b", "c"].map(String::from);
        let format_order = |seed| {
            let mut selector = ControllerSelector::default();
            prepare(&mut selector);
            let random = &mut SeedableRng::seed_from_u64(seed);
            let targets = selector.list_targets(controllers.iter(), None, random).into_iter();
            Vec::from_iter(targets.map(|it| format!("{}{}", it.address, it.delay.as_millis())))
        };
        Vec::from_iter(BTreeSet::from_iter((0..50).map(|seed| format_order(seed).join(" "))))
    }

    #[test]
    fn two_random_controllers_race_unless_one_has_failed_or_is_preferred() {
        assert_eq!(list_orders(|_| {}).len(), 6);
        assert_eq!(list_orders(|it| it.record_failure("a")), ["b0 c10 a300", "c0 b10 a300"]);
        let after_two_failures =
            list_orders(|it| ["b", "a"].into_iter().for_each(|x| it.record_failure(x)));
        assert_eq!(after_two_failures, ["c0 b300 a600"]);
        let after_check_request = list_orders(|it| it.prefer_controller(Some(&"b".into())));
        assert_eq!(after_check_request, ["b0 a300 c600", "b0 c300 a600"]);
    }
}
