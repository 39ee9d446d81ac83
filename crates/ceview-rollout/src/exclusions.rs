//! The prefixes that belong to the machines' other networks, and in which no node has an address (R27).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{Exclusions, iter_supernets};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// Every node gets all of them each time that it connects.
pub const MAX_EXCLUSION_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExclusionState {
    Active(ExclusionOrigin),
    /// No node gets an address in it until every kernel interface has reported `revision`.
    Withdrawn {
        revision: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display, Serialize, Deserialize)]
pub enum ExclusionOrigin {
    #[display("operator")]
    Operator,
    /// It follows the leader's lookup of a controller's host.
    #[display("controller")]
    Controller,
    /// A machine kept it outside the tunnel at state version 5.
    #[display("upgrade")]
    Upgrade,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExclusionTable {
    states: imbl::OrdMap<Ipv4Net, ExclusionState>,
    /// What the nodes are told. It omits a controller's address until a range contains it, so that
    /// most changes of a DNS record cost the nodes nothing.
    announced: Arc<Exclusions>,
}

impl ExclusionTable {
    pub fn get_announced(&self) -> &Arc<Exclusions> {
        &self.announced
    }

    pub fn get_state(&self, prefix: Ipv4Net) -> Option<ExclusionState> {
        self.states.get(&prefix).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Ipv4Net, ExclusionState)> {
        self.states.iter().map(|(&prefix, &state)| (prefix, state))
    }

    /// Iterates over the prefixes in which no node gets an address, withdrawn ones included.
    pub fn iter_prefixes(&self) -> impl ExactSizeIterator<Item = Ipv4Net> {
        self.states.keys().copied()
    }

    /// Returns the longest active or withdrawn prefix that contains `network`.
    pub fn find_prefix(&self, network: Ipv4Net) -> Option<Ipv4Net> {
        iter_supernets(network).find(|prefix| self.states.contains_key(prefix))
    }

    /// Returns whether an active exclusion contains `network`.
    pub fn is_excluded(&self, network: Ipv4Net) -> bool {
        iter_supernets(network)
            .any(|it| matches!(self.get_state(it), Some(ExclusionState::Active(_))))
    }

    /// Refuses to give the node `name` an `address` that a machine may route outside the tunnel.
    pub fn validate_address(&self, address: Ipv4Addr, name: &str) -> Result<(), Refusal> {
        let Some(prefix) = self.find_prefix(address.into()) else { return Ok(()) };
        let cause = match self.states[&prefix] {
            ExclusionState::Active(ExclusionOrigin::Controller) => "belongs to a controller".into(),
            ExclusionState::Active(_) => format!("is in the exclusion {prefix}"),
            ExclusionState::Withdrawn { .. } => {
                format!("is in the withdrawn exclusion {prefix}, which a --tun node may still have")
            }
        };
        Err(Refusal::conflict(format!("address {address} of {name} {cause}"))
            .with_help("choose another address; `ceview range exclusions` lists the exclusions"))
    }

    pub fn insert(&mut self, prefix: Ipv4Net, origin: ExclusionOrigin) {
        self.states.insert(prefix, ExclusionState::Active(origin));
    }

    /// [`Self::update_announcement`] has to follow.
    pub fn withdraw(&mut self, prefix: Ipv4Net) {
        let revision = self.announced.revision + 1;
        match self.announced.prefixes.contains(&prefix) {
            true => self.states.insert(prefix, ExclusionState::Withdrawn { revision }),
            false => self.states.remove(&prefix),
        };
    }

    /// Makes `prefixes` the exclusions with the origin [`ExclusionOrigin::Controller`].
    pub fn set_controller_prefixes(&mut self, prefixes: &BTreeSet<Ipv4Net>) {
        let state = ExclusionState::Active(ExclusionOrigin::Controller);
        let former = self.iter().filter(|it| it.1 == state && !prefixes.contains(&it.0));
        Vec::from_iter(former).into_iter().for_each(|(prefix, _)| self.withdraw(prefix));
        for &prefix in prefixes {
            if !matches!(self.get_state(prefix), Some(ExclusionState::Active(_))) {
                self.states.insert(prefix, state);
            }
        }
    }

    /// Deletes each withdrawn exclusion whose revision satisfies `is_acknowledged`.
    pub fn delete_withdrawn(&mut self, is_acknowledged: impl Fn(u64) -> bool) {
        let is_complete = |&(_, state): &(_, _)| matches!(state, ExclusionState::Withdrawn { revision } if is_acknowledged(revision));
        for (prefix, _) in Vec::from_iter(self.iter().filter(is_complete)) {
            self.states.remove(&prefix);
        }
    }

    /// Returns whether the nodes have to be told. `ranges` are those that they route.
    pub fn update_announcement(&mut self, ranges: &[Ipv4Net]) -> bool {
        let Exclusions { revision, prefixes: previous } = &*self.announced;
        let is_announced = |(prefix, state): &(Ipv4Net, _)| match state {
            ExclusionState::Active(ExclusionOrigin::Controller) => {
                previous.contains(prefix) || ranges.iter().any(|range| range.contains(prefix))
            }
            ExclusionState::Active(_) => true,
            ExclusionState::Withdrawn { .. } => false,
        };
        let prefixes = BTreeSet::from_iter(self.iter().filter(is_announced).map(|it| it.0));
        let is_changed = prefixes != *previous;
        if is_changed {
            let revision = revision + u64::from(!previous.is_subset(&prefixes));
            self.announced = Arc::new(Exclusions { revision, prefixes });
        }
        is_changed
    }
}
