//! Temporary access, which each node ends by its own clock (R39).

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ChangeId, Rule, RuleSet, Selector, Service, Subject};

/// Both clocks of the controllers at one log entry.
///
/// The replicated clock stops without a majority, and the leader's wall clock can step in either
/// direction. A grant therefore ends as soon as either has advanced by its duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterClocks {
    pub replicated_ms: u64,
    pub unix_ms: u64,
}

/// Allows `source` nodes to open flows to `services` on `destination` nodes for `duration`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccessGrant {
    /// The change that created the grant.
    pub id: ChangeId,
    /// Neither selector is a network, so a renumber changes no grant.
    pub source: Selector,
    pub destination: Selector,
    pub services: Vec<Service>,
    pub started_at: ClusterClocks,
    pub duration: Duration,
}

impl AccessGrant {
    pub fn iter_rules(&self) -> impl Iterator<Item = Rule> {
        self.services.iter().map(|&it| Rule::new(self.source.clone(), self.destination.clone(), it))
    }

    /// Returns whether `subject` has to hold this grant.
    pub fn involves(&self, subject: Subject<'_>) -> bool {
        self.source.matches(subject) || self.destination.matches(subject)
    }

    /// Returns the time from `now` until the grant ends, or zero if it has ended.
    pub fn get_remaining_ms(&self, now: ClusterClocks) -> u64 {
        let duration_ms = self.duration.as_millis().try_into().unwrap_or(u64::MAX);
        let count_from = |start: u64, now| start.saturating_add(duration_ms).saturating_sub(now);
        count_from(self.started_at.replicated_ms, now.replicated_ms)
            .min(count_from(self.started_at.unix_ms, now.unix_ms))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AccessEdit {
    Add(Arc<AccessGrant>),
    Remove(ChangeId),
    /// The new grants are in ID order.
    ReplaceAll(Vec<Arc<AccessGrant>>),
}

/// The grants that involve one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccessGrants {
    /// In ID order.
    grants: Vec<Arc<AccessGrant>>,
    /// Every edit empties it, so that only [`Self::activate`] can allow a flow.
    #[serde(skip)]
    active_rules: RuleSet,
}

impl AccessGrants {
    pub fn as_slice(&self) -> &[Arc<AccessGrant>] {
        &self.grants
    }

    /// Returns the rules of the grants that the last [`Self::activate`] selected.
    pub fn active_rules(&self) -> &RuleSet {
        &self.active_rules
    }

    pub fn apply_edit(&mut self, edit: &AccessEdit) {
        self.active_rules = RuleSet::default();
        match edit {
            AccessEdit::Add(grant) => {
                if let Err(index) = self.grants.binary_search_by_key(&grant.id, |it| it.id) {
                    self.grants.insert(index, grant.clone());
                }
            }
            AccessEdit::Remove(id) => self.grants.retain(|grant| grant.id != *id),
            AccessEdit::ReplaceAll(grants) => self.grants.clone_from(grants),
        }
    }

    /// Activates exactly the grants that `is_active` accepts. Returns whether that changed a rule.
    pub fn activate(&mut self, mut is_active: impl FnMut(&AccessGrant) -> bool) -> bool {
        let active = self.grants.iter().filter(|grant| is_active(grant));
        let rules = active.flat_map(|grant| grant.iter_rules()).collect();
        std::mem::replace(&mut self.active_rules, rules) != self.active_rules
    }
}

impl From<Vec<Arc<AccessGrant>>> for AccessGrants {
    fn from(grants: Vec<Arc<AccessGrant>>) -> Self {
        Self { grants, active_rules: RuleSet::default() }
    }
}
