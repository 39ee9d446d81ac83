//! The parts of the policy other than `main`. Each has its own text, history and queue, and the nodes
//! hold the union of their rules (`journal/policy-parts.md`).

mod destinations;
mod names;
mod union;

use std::sync::{Arc, Mutex};

use ceview_model::Selector;
use ceview_policy::Policy;
use serde::{Deserialize, Serialize};

use self::destinations::MAX_DESTINATION_COUNT;
pub(crate) use self::destinations::{
    check_destinations, contains_selector, translate_destinations,
};
pub use self::names::PartName;
pub(crate) use self::names::PartSet;
pub(crate) use self::union::RuleUnion;
use crate::Refusal;
use crate::policy_store::PolicyStore;

const MAX_PART_COUNT: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub destinations: Arc<[Selector]>,
    /// While this part is selected, [`crate::Mesh`] has its store, and this is that of `main`.
    pub store: PolicyStore,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Parts {
    pub by_name: imbl::OrdMap<PartName, Arc<Part>>,
    /// The parts whose queue is not empty, so that a log entry visits no others.
    pub queued: imbl::OrdSet<PartName>,
    /// `None` while `main` is the only part, and has no stage.
    pub union: Option<RuleUnion>,
    /// Increases whenever a part other than `main` is edited, created or removed. It is at least the
    /// revision of each one's store, also of a removed part.
    pub revision: u64,
    /// The texts of `main` whose tests last ran, parsed. Clones share it.
    #[serde(skip)]
    pub parsed_main: Arc<Mutex<Vec<Arc<Policy>>>>,
}

impl Parts {
    pub fn find(&self, name: &PartName) -> Result<&Arc<Part>, Refusal> {
        self.by_name.get(name).ok_or_else(|| {
            Refusal::not_found(format!("there is no part {name}"))
                .with_help("`ceview policy part list` prints the names")
        })
    }

    pub fn get_mut(&mut self, name: &PartName) -> &mut Part {
        Arc::make_mut(self.by_name.get_mut(name).expect("the part exists"))
    }

    /// Adds the empty part `name`, whose literals refer to the address plan `address_version`.
    pub fn insert(
        &mut self,
        name: &PartName,
        destinations: Arc<[Selector]>,
        address_version: u64,
        is_declared: bool,
    ) -> Result<(), Refusal> {
        if self.by_name.contains_key(name) {
            return Err(Refusal::conflict(format!("a part named {name} exists"))
                .with_help(format!("`ceview policy part set {name}` changes its destinations")));
        }
        if self.by_name.len() == MAX_PART_COUNT {
            return Err(Refusal::conflict(format!(
                "the limit of {MAX_PART_COUNT} parts is reached"
            )));
        }
        self.revision += 1;
        let store =
            PolicyStore::new_part(name.clone(), self.revision, address_version, is_declared);
        self.by_name.insert(name.clone(), Arc::new(Part { destinations, store }));
        Ok(())
    }
}

/// Refuses a part that would be `main`, or have no `destinations` or too many.
pub(crate) fn validate_part(name: &PartName, destinations: &[Selector]) -> Result<(), Refusal> {
    if name.is_main() {
        return Err(Refusal::invalid("the part main always exists, and has every destination"));
    }
    if !(1..=MAX_DESTINATION_COUNT).contains(&destinations.len()) {
        return Err(Refusal::invalid(format!(
            "part {name} has {} destinations, and needs 1 to {MAX_DESTINATION_COUNT}",
            destinations.len()
        )));
    }
    Ok(())
}
