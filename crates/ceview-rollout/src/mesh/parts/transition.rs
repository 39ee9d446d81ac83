//! What an action does to the flows of the whole mesh, in each state of the queues that it can meet.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, RuleSet, Service, Subject, subtract_services};

use super::{QueueState, QueueStates, build_overlap_test};
use crate::{
    Action, Mesh, Node, PolicyStep, Refusal, list_granted_services, list_supported_services,
};

/// A rule change, a step of a staged one, or the start or the end of an access grant.
pub struct RuleTransition {
    /// The queued changes of the action's part, and then the action.
    pub steps: Vec<PolicyStep>,
    states: QueueStates,
    /// The rules in force that the steps edit: those of a part, or those of the grants.
    own_rules: Arc<RuleSet>,
    edits_grants: bool,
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
        let own_rules = match part {
            Some(part) => self.get_store(part).current().rules.clone(),
            None => Arc::new(self.get_granted_rules().clone()),
        };
        let states = self.list_states_for_steps(part, &steps);
        Ok(Some(RuleTransition { steps, states, own_rules, edits_grants: part.is_none() }))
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
        let mut old_rules = self.own_rules.clone();
        if !earlier.is_empty() {
            let deltas = Vec::from_iter(earlier.iter().map(|step| &*step.rules));
            Arc::make_mut(&mut old_rules).apply_deltas(&deltas);
        }
        let new_rules = Arc::new(old_rules.with_delta(&last.rules));
        self.states.for_each(|state| {
            let mut old_identities = state.identities.clone();
            old_identities.extend(earlier.iter().flat_map(|step| step.retags.iter().cloned()));
            let mut new_identities = old_identities.clone();
            new_identities.extend(last.retags.iter().cloned());
            let [old, new] = [&old_rules, &new_rules].map(|it| self.states.build_union(&state, it));
            compare([(&old, &old_identities), (&new, &new_identities)]);
        });
    }

    /// Returns for each of `accesses` the first step that denies a part of it in some state.
    pub fn find_denials(
        &self,
        mesh: &Mesh,
        accesses: &[PairServices<'_>],
    ) -> Vec<Option<&PolicyStep>> {
        let (mut old_rules, mut own_identities) = (self.own_rules.clone(), BTreeMap::new());
        let mut denials = vec![None; accesses.len()];
        for step in self.steps.iter().take_while(|_| !accesses.is_empty()) {
            let new_rules = Arc::new(old_rules.with_delta(&step.rules));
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
                    let subtract_allowed = |services, own_rules, subjects| {
                        let allowed = self.list_services(mesh, &state, own_rules, ends, subjects);
                        subtract_services(services, allowed)
                    };
                    let denied = subtract_allowed(services.clone(), &new_rules, new);
                    // What the state denies by itself is ended by a change of another part.
                    let is_ended = !denied.is_empty()
                        && (!self.states.is_exact
                            || subtract_allowed(denied.clone(), &old_rules, old) != denied);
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

    /// Lists the services that `state`, `own_rules` and the grants allow between `ends`.
    fn list_services(
        &self,
        mesh: &Mesh,
        state: &QueueState<'_>,
        own_rules: &RuleSet,
        ends: [&Node; 2],
        subjects: [Subject<'_>; 2],
    ) -> Vec<Service> {
        let granted = if self.edits_grants { own_rules } else { mesh.get_granted_rules() };
        let mut services = list_granted_services(granted, ends, subjects);
        let own_rules = (!self.edits_grants).then_some(own_rules);
        for rules in [&self.states.common_rules, state.rules].into_iter().chain(own_rules) {
            services.extend(list_supported_services(rules, ends, subjects));
        }
        services
    }
}
