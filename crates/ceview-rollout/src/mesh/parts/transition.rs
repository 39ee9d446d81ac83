//! What an action does to the flows of the whole mesh, in each state of the queues that it can meet.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, RuleSet, Service, Subject, subtract_services};

use super::{QueueStates, build_overlap_test};
use crate::{
    Action, Mesh, Node, PolicyStep, Refusal, list_granted_services, list_supported_services,
};

/// A rule change, a step of a staged one, or the start or the end of an access grant.
pub struct RuleTransition {
    /// The queued changes of the action's part, and then the action.
    pub steps: Vec<PolicyStep>,
    states: QueueStates,
    /// The rules in force of the part that the steps edit. `None` if they edit the grants.
    part_rules: Option<Arc<RuleSet>>,
    /// The rules of the access grants before each step, and after the last.
    granted_rules: Vec<Arc<RuleSet>>,
}

/// A source and a destination, and services that they use.
type PairServices<'a> = ([&'a Node; 2], Vec<Service>);

/// Rules, and the identities that differ from those in force.
type RuleVersion<'a> = (&'a RuleSet, &'a BTreeMap<NodeId, Arc<Identity>>);

impl Mesh {
    /// Returns `None` if the prepared `action` changes no rules.
    pub fn plan_transition(&self, action: &Action) -> Result<Option<RuleTransition>, Refusal> {
        let (part, steps) = match (action, self.list_stage_steps(action)) {
            (_, Some((part, steps))) => (Some(part), steps),
            (Action::ApplyPolicy(request), None) => {
                (Some(self.get_selected_part()), self.list_pending_steps(request)?)
            }
            (_, None) => {
                let Some(rules) = self.compute_access_delta(action).map(Arc::new) else {
                    return Ok(None);
                };
                let retags = [].into();
                (None, vec![PolicyStep { queued_id: None, rules, retags, destinations: None }])
            }
        };
        let mut granted_rules = self.list_granted_rules(&steps);
        if part.is_none() {
            granted_rules[1] = Arc::new(granted_rules[0].with_delta(&steps[0].rules));
        }
        let part_rules = part.map(|part| self.get_store(part).current().rules.clone());
        let states = self.list_states_for_steps(part, &steps);
        Ok(Some(RuleTransition { steps, states, part_rules, granted_rules }))
    }

    /// Lists the rules of the grants before and after each of `steps`, whose retags can revoke some.
    fn list_granted_rules(&self, steps: &[PolicyStep]) -> Vec<Arc<RuleSet>> {
        let mut records = Vec::from_iter(self.iter_active_grants());
        let mut rule_sets = vec![Arc::new(self.get_granted_rules().clone())];
        for step in steps {
            let (identities, previous_count) =
                (BTreeMap::from_iter(step.retags.iter().cloned()), records.len());
            records.retain(|it| {
                identities.is_empty()
                    || self.is_within_part_with(&it.grant.destination, &it.part, &identities)
            });
            rule_sets.push(match records.len() < previous_count {
                true => Arc::new(records.iter().flat_map(|it| it.grant.iter_rules()).collect()),
                false => rule_sets[rule_sets.len() - 1].clone(),
            });
        }
        rule_sets
    }
}

impl RuleTransition {
    /// Returns false if the other parts have too many combinations of queued versions to evaluate each.
    pub fn has_every_state(&self) -> bool {
        self.states.is_exact
    }

    /// Calls `compare` for each state, with what precedes the last step and what follows it.
    pub fn compare_last_step(&self, mut compare: impl FnMut([RuleVersion<'_>; 2])) {
        let (last, earlier) = self.steps.split_last().expect("a transition has a step");
        let granted = [0, 1].map(|side| self.granted_rules[earlier.len() + side].clone());
        let own_versions = match self.part_rules.clone() {
            None => vec![granted],
            Some(mut old) => {
                if !earlier.is_empty() {
                    let deltas = Vec::from_iter(earlier.iter().map(|step| &*step.rules));
                    Arc::make_mut(&mut old).apply_deltas(&deltas);
                }
                let rules = [old.clone(), Arc::new(old.with_delta(&last.rules))];
                // A retag also opens and closes the flows of the grants, until those expire.
                let has_grants = !last.retags.is_empty() && !granted[0].as_slice().is_empty();
                let join = |it: usize| [rules[it].as_slice(), granted[it].as_slice()].concat();
                let joined = has_grants.then(|| [0, 1].map(|side| Arc::new(join(side).into())));
                [rules].into_iter().chain(joined).collect()
            }
        };
        self.states.for_each(|state| {
            let mut old_identities = state.identities.clone();
            old_identities.extend(earlier.iter().flat_map(|step| step.retags.iter().cloned()));
            let mut new_identities = old_identities.clone();
            new_identities.extend(last.retags.iter().cloned());
            for versions in &own_versions {
                let [old, new] = versions.each_ref().map(|it| self.states.build_union(&state, it));
                compare([(&old, &old_identities), (&new, &new_identities)]);
            }
        });
    }

    /// Returns for each of `accesses` the first step that denies a part of it in some state.
    pub fn find_denials(&self, accesses: &[PairServices<'_>]) -> Vec<Option<&PolicyStep>> {
        let (mut old_rules, mut own_identities) = (self.part_rules.clone(), BTreeMap::new());
        let mut denials = vec![None; accesses.len()];
        let steps = self.steps.iter().zip(self.granted_rules.windows(2));
        for (step, granted) in steps.take_while(|_| !accesses.is_empty()) {
            let new_rules = old_rules.as_ref().map(|it| Arc::new(it.with_delta(&step.rules)));
            let retags = BTreeMap::from_iter(step.retags.iter().cloned());
            let is_removed = build_overlap_test(step.rules.removed.iter().map(|it| it.service));
            let mut candidates = Vec::from_iter((0..accesses.len()).filter(|&index| {
                let (ends, services) = &accesses[index];
                denials[index].is_none()
                    && step.destinations.as_ref().is_none_or(|it| it.contains(ends[1].id().0))
                    && (services.iter().any(&is_removed)
                        || ends.iter().any(|end| retags.contains_key(&end.id())))
            }));
            self.states.for_each(|state| {
                // Only `main` has retags, so one of the two maps is empty.
                let identities =
                    if own_identities.is_empty() { state.identities } else { &own_identities };
                candidates.retain(|&index| {
                    let (ends, services) = (accesses[index].0, &accesses[index].1);
                    let old = ends.map(|end| end.to_subject(identities));
                    let new = [0, 1].map(|side| match retags.get(&ends[side].id()) {
                        Some(identity) => Subject { identity, ..old[side] },
                        None => old[side],
                    });
                    let subtract_allowed = |services, side: usize, has_grants: bool| {
                        let (own_rules, subjects) = [(&old_rules, old), (&new_rules, new)][side];
                        let mut allowed = match has_grants {
                            true => list_granted_services(&granted[side], ends, subjects),
                            false => Vec::new(),
                        };
                        let others = [&self.states.common_rules, state.rules];
                        for rules in others.into_iter().chain(own_rules.as_deref()) {
                            allowed.extend(list_supported_services(rules, ends, subjects));
                        }
                        subtract_services(services, allowed)
                    };
                    let is_denied = |has_grants| {
                        let denied = subtract_allowed(services.clone(), 1, has_grants);
                        // What the state denies by itself is ended by a change of another part.
                        !denied.is_empty()
                            && (!self.states.is_exact
                                || subtract_allowed(denied.clone(), 0, has_grants) != denied)
                    };
                    // A grant that replaces a removed rule only delays the end of its connections.
                    let is_ended = is_denied(true)
                        || old_rules.is_some()
                            && !granted[1].as_slice().is_empty()
                            && is_denied(false);
                    if is_ended {
                        denials[index] = Some(step);
                    }
                    !is_ended
                });
            });
            old_rules = new_rules;
            own_identities.extend(retags);
        }
        denials
    }
}
