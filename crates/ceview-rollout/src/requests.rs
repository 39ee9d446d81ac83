//! Remembers the outcome of each idempotency key (R1).

use std::time::Duration;

use ceview_model::ChangeId;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::events::push_bounded;
use crate::{ClusterTime, Refusal};

const MAX_REQUEST_COUNT: usize = 20_000;
/// A retry gets the first outcome for at least this long.
const RETENTION: Duration = Duration::from_hours(24);
const PERIOD: Duration = Duration::from_hours(1);
/// Bounds the outcomes of one actor. Evicting one early would let its retry take effect again.
const MAX_TIMED_COUNT: u64 = 1_000_000;

pub(crate) type Outcome = Result<Option<ChangeId>, Refusal>;

/// The outcomes of the most recent requests that were accepted, or ended by `Action::Refuse`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RequestCache {
    outcomes: imbl::OrdMap<u128, Outcome>,
    order: imbl::Vector<u128>,
    /// The keys in `outcomes` whose outcome is that of an `Action::RepeatChange`.
    #[serde(with = "ceview_model::encoding::added")]
    unchanged_keys: imbl::OrdSet<u128>,
    /// Oldest first.
    #[serde(with = "ceview_model::encoding::added")]
    periods: imbl::Vector<Period>,
}

/// The outcomes of operators' requests within one [`PERIOD`], which expire together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Period {
    start: ClusterTime,
    /// By [`shorten_key`]. `None` stands for a refusal.
    outcomes: imbl::OrdMap<u64, Option<Option<ChangeId>>>,
    counts_by_actor: imbl::OrdMap<SmolStr, u64>,
}

impl Period {
    fn is_expired(&self, now: ClusterTime) -> bool {
        now >= self.start + PERIOD + RETENTION
    }
}

/// The API derives each key with a hash function.
fn shorten_key(idempotency_key: u128) -> u64 {
    idempotency_key as u64
}

impl RequestCache {
    pub fn get(&self, idempotency_key: u128) -> Option<Outcome> {
        self.outcomes.get(&idempotency_key).cloned().or_else(|| {
            let key = shorten_key(idempotency_key);
            let outcome = self.periods.iter().find_map(|period| period.outcomes.get(&key))?;
            Some(outcome.ok_or_else(|| {
                Refusal::conflict("an earlier request with this Idempotency-Key was refused")
            }))
        })
    }

    /// Fails if the outcome of another request from `actor` could not be kept for [`RETENTION`].
    pub fn check_capacity(&self, actor: &str, now: ClusterTime) -> Result<(), Refusal> {
        let periods = self.periods.iter().filter(|period| !period.is_expired(now));
        if periods.filter_map(|it| it.counts_by_actor.get(actor)).sum::<u64>() < MAX_TIMED_COUNT {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "{actor} has reached the limit of {MAX_TIMED_COUNT} writes in a day"
        ))
        .with_help("wait, or use the token of another operator; revocations have no limit"))
    }

    /// Keeps the change ID of `outcome`, or that it is a refusal, for [`RETENTION`].
    pub fn insert_timed(
        &mut self,
        idempotency_key: u128,
        outcome: &Outcome,
        actor: &SmolStr,
        now: ClusterTime,
    ) {
        while self.periods.front().is_some_and(|period| period.is_expired(now)) {
            self.periods.pop_front();
        }
        if self.periods.back().is_none_or(|period| now >= period.start + PERIOD) {
            self.periods.push_back(Period { start: now, ..Period::default() });
        }
        let period = self.periods.back_mut().expect("a period has just been ensured");
        period.outcomes.insert(shorten_key(idempotency_key), outcome.as_ref().ok().copied());
        *period.counts_by_actor.entry(actor.clone()).or_default() += 1;
    }

    pub fn is_unchanged(&self, idempotency_key: u128) -> bool {
        self.unchanged_keys.contains(&idempotency_key)
    }

    pub fn mark_unchanged(&mut self, idempotency_key: u128) {
        self.unchanged_keys.insert(idempotency_key);
    }

    pub fn insert(&mut self, idempotency_key: u128, outcome: Outcome) {
        self.outcomes.insert(idempotency_key, outcome);
        if let Some(evicted) = push_bounded(&mut self.order, idempotency_key, MAX_REQUEST_COUNT) {
            self.outcomes.remove(&evicted);
            self.unchanged_keys.remove(&evicted);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_lasts_a_day_however_many_requests_follow() {
        let (mut cache, actor, start) = (RequestCache::default(), "ci".into(), ClusterTime(0));
        let outcome = Ok(Some(ChangeId(7)));
        for key in 0..u128::from(MAX_TIMED_COUNT) {
            cache.check_capacity("ci", start).unwrap();
            cache.insert(key, outcome.clone());
            cache.insert_timed(key, &outcome, &actor, start);
        }
        let end = start + RETENTION;
        cache.check_capacity("ci", end).unwrap_err();
        cache.check_capacity("admin", end).unwrap();
        cache.insert_timed(u128::MAX, &Err(Refusal::invalid("")), &"admin".into(), end);
        assert_eq!(cache.get(0), Some(outcome));

        cache.check_capacity("ci", end + PERIOD).unwrap();
        cache.insert_timed(u128::MAX - 1, &Ok(None), &actor, end + PERIOD);
        assert_eq!(cache.get(0), None);
        assert!(matches!(cache.get(u128::MAX), Some(Err(_))));
    }
}
