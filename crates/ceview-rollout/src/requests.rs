//! Remembers the outcome of each idempotency key (R1).

use ceview_model::ChangeId;
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::events::push_bounded;

const MAX_REQUEST_COUNT: usize = 20_000;

pub(crate) type Outcome = Result<Option<ChangeId>, Refusal>;

/// The outcomes of the most recent requests that were accepted, or ended by `Action::Refuse`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RequestCache {
    outcomes: imbl::OrdMap<u128, Outcome>,
    order: imbl::Vector<u128>,
    /// The keys in `outcomes` whose outcome is that of an `Action::RepeatChange`.
    #[serde(with = "ceview_model::encoding::added")]
    unchanged_keys: imbl::OrdSet<u128>,
}

impl RequestCache {
    pub fn get(&self, idempotency_key: u128) -> Option<&Outcome> {
        self.outcomes.get(&idempotency_key)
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
