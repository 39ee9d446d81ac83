//! Lists the states of the other parts with which a change can be in force.
//!
//! The queues start independently, and a stage moves in both directions. So a change can meet any
//! combination of the other parts' saved versions, with the tags of any prefix of the queue of `main`. Every
//! test, guard and dry run evaluates each of these states (`journal/bugs/checks-see-one-state.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ceview_model::{
    ChangeId, Identity, NodeId, Rule, RuleSet, Selector, Service, Subject, subtract_services,
};
use foldhash::HashSet;

use crate::policy_store::PolicyStore;
use crate::{Mesh, PartName, PolicyStep};

/// Bounds the combinations of versions for one set of tags.
const MAX_COMBINATION_COUNT: usize = 64;
/// Bounds their product with the states of `main`, which its queue bounds by itself.
const MAX_STATE_COUNT: usize = 256;

type Identities = BTreeMap<NodeId, Arc<Identity>>;

/// The states in which the queues differ for one check. The first is the one in force.
pub(in crate::mesh) struct QueueStates {
    /// The rules that every state has.
    pub common_rules: RuleSet,
    /// If this is false, there were too many combinations. The parts other than `main` then have only two
    /// states: the one in force, and a lower bound of all.
    pub is_exact: bool,
    main_states: Vec<MainState>,
    /// The further rules of the parts other than `main`.
    combinations: Vec<Vec<Rule>>,
}

#[derive(Default)]
struct MainState {
    queued_id: Option<ChangeId>,
    /// Those since the previous state.
    retags: Vec<(NodeId, Arc<Identity>)>,
    rules: Vec<Rule>,
}

pub(in crate::mesh) struct QueueState<'a> {
    /// The rules besides [`QueueStates::common_rules`].
    pub rules: &'a RuleSet,
    /// The identities that differ from those in force.
    pub identities: &'a Identities,
    /// The newest queued change of `main` that has started in this state.
    pub main_id: Option<ChangeId>,
}

impl QueueStates {
    /// Calls `visit` with each state, until it fails.
    pub fn try_for_each<E>(
        &self,
        mut visit: impl FnMut(QueueState<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut identities = Identities::new();
        for main in &self.main_states {
            identities.extend(main.retags.iter().cloned());
            for rules in &self.combinations {
                let rules = &RuleSet::from([&main.rules[..], rules].concat());
                visit(QueueState { rules, identities: &identities, main_id: main.queued_id })?;
            }
        }
        Ok(())
    }

    pub fn for_each(&self, mut visit: impl FnMut(QueueState<'_>)) {
        let Ok(()) = self.try_for_each::<std::convert::Infallible>(|state| {
            visit(state);
            Ok(())
        });
    }

    /// Returns the union of `own_rules` and the rules of `state`.
    pub fn build_union(&self, state: &QueueState<'_>, own_rules: &Arc<RuleSet>) -> Arc<RuleSet> {
        let others = [&self.common_rules, state.rules].map(RuleSet::as_slice);
        match others {
            [[], []] => own_rules.clone(),
            _ => Arc::new([own_rules.as_slice(), others[0], others[1]].concat().into()),
        }
    }
}

/// Returns a function that says whether a service shares a port with one of `services`.
pub fn build_overlap_test(services: impl Iterator<Item = Service>) -> impl Fn(&Service) -> bool {
    let services = subtract_services(services.collect(), Vec::new());
    move |service| {
        let start = (service.protocol, service.first_port);
        let next = services.get(services.partition_point(|it| (it.protocol, it.last_port) < start));
        next.is_some_and(|it| (it.protocol, it.first_port) <= (service.protocol, service.last_port))
    }
}

impl Mesh {
    /// Lists the states in which the pairs that `steps` open or close can differ. The steps change
    /// `own_part`, or the access grants if that is `None`.
    pub(super) fn list_states_for_steps(
        &self,
        own_part: Option<&PartName>,
        steps: &[PolicyStep],
    ) -> QueueStates {
        let edited = || steps.iter().flat_map(|it| it.rules.added.iter().chain(&it.rules.removed));
        let is_edited_service = build_overlap_test(edited().map(|rule| rule.service));
        let edited_ends = HashSet::from_iter(edited().flat_map(|it| [&it.source, &it.destination]));
        let prefix_lengths = edited_ends.iter().fold(0, |bits, it| bits | it.prefix_length_bit());
        let (queued, mut retagged_ends) = (self.list_queued_identities(), HashSet::default());
        for (node_id, identity) in steps.iter().flat_map(|step| step.retags.iter()) {
            let node = &self.common.members[*node_id];
            let saved = node.to_subject(&queued);
            for subject in [node.record.as_subject(), saved, Subject { identity, ..saved }] {
                retagged_ends.extend(subject.list_selectors(0));
            }
        }
        let may_be_retagged = |end: &Selector| match end {
            Selector::Network(_) => !retagged_ends.is_empty(),
            _ => retagged_ends.contains(end),
        };
        self.list_queue_states(
            own_part.as_slice(),
            &|it| {
                is_edited_service(&it.service)
                    || may_be_retagged(&it.source)
                    || may_be_retagged(&it.destination)
            },
            &|it| it.list_selectors(prefix_lengths).iter().any(|end| edited_ends.contains(end)),
        )
    }

    /// Lists the states of the parts other than `own_parts`, reduced to the rules that `is_read_rule`
    /// accepts. A retag makes another state if `is_read_node` accepts its node before or after it.
    pub(in crate::mesh) fn list_queue_states(
        &self,
        own_parts: &[&PartName],
        is_read_rule: &dyn Fn(&Rule) -> bool,
        is_read_node: &dyn Fn(Subject<'_>) -> bool,
    ) -> QueueStates {
        let (mut common_rules, mut main_states) = (Vec::new(), vec![MainState::default()]);
        let (mut combinations, mut is_exact) = (vec![Vec::new()], true);
        for store in self.iter_stores().filter(|it| !own_parts.contains(&it.part())) {
            let edited = store.iter_queued_deltas().flat_map(|it| [&it.added, &it.removed]);
            let edited = HashSet::from_iter(edited.flatten().filter(|it| is_read_rule(it)));
            let current = store.current().rules.as_slice().iter().filter(|it| is_read_rule(it));
            let (varying, fixed): (Vec<_>, Vec<_>) =
                current.cloned().partition(|it| edited.contains(it));
            common_rules.extend(fixed);
            if store.part().is_main() {
                main_states = self.list_main_states(varying, &edited, is_read_node);
                continue;
            }
            let max_count = if is_exact { MAX_COMBINATION_COUNT / combinations.len() } else { 1 };
            let mut versions = list_versions(store, varying, &edited, max_count + 1);
            if versions.len() > max_count {
                is_exact = false;
                versions.truncate(1);
                combinations.truncate(1);
            }
            let combine = |rules: &Vec<Rule>| {
                Vec::from_iter(versions.iter().map(|version| [&rules[..], version].concat()))
            };
            combinations = combinations.iter().flat_map(combine).collect();
        }
        is_exact &=
            combinations.len() <= 2 || combinations.len() * main_states.len() <= MAX_STATE_COUNT;
        if !is_exact {
            combinations.truncate(1);
            combinations.push(Vec::new());
        }
        QueueStates { common_rules: common_rules.into(), is_exact, main_states, combinations }
    }

    /// `current` has those of the `edited` rules that are in force.
    fn list_main_states(
        &self,
        current: Vec<Rule>,
        edited: &HashSet<&Rule>,
        is_read_node: &dyn Fn(Subject<'_>) -> bool,
    ) -> Vec<MainState> {
        let mut rules = BTreeSet::from_iter(current.iter().cloned());
        let mut states = vec![MainState { rules: current, ..MainState::default() }];
        let (mut identities, mut retags) = (Identities::new(), Vec::new());
        for queued in self.get_main_store().queue().iter() {
            let mut is_distinct =
                queued.rules.as_ref().is_some_and(|it| apply_edits(&mut rules, it, edited));
            for (node_id, identity) in queued.retags.iter() {
                let previous = self.common.members[*node_id].to_subject(&identities);
                is_distinct = is_distinct
                    || is_read_node(previous)
                    || is_read_node(Subject { identity, ..previous });
                identities.insert(*node_id, identity.clone());
                retags.push((*node_id, identity.clone()));
            }
            if is_distinct {
                states.push(MainState {
                    queued_id: Some(queued.id),
                    retags: std::mem::take(&mut retags),
                    rules: rules.iter().cloned().collect(),
                });
            }
        }
        states
    }
}

/// Lists up to `max_count` distinct subsets of the `edited` rules that the saved versions of `store` have,
/// starting with `current`.
fn list_versions(
    store: &PolicyStore,
    current: Vec<Rule>,
    edited: &HashSet<&Rule>,
    max_count: usize,
) -> Vec<Vec<Rule>> {
    let mut rules = BTreeSet::from_iter(current.iter().cloned());
    let mut versions = vec![current];
    for delta in store.iter_queued_deltas() {
        if versions.len() < max_count
            && apply_edits(&mut rules, delta, edited)
            && !versions.iter().any(|version| version.iter().eq(&rules))
        {
            versions.push(rules.iter().cloned().collect());
        }
    }
    versions
}

/// Applies what `delta` does to the `edited` rules, and returns whether that is anything.
fn apply_edits(
    rules: &mut BTreeSet<Rule>,
    delta: &ceview_model::RuleDelta,
    edited: &HashSet<&Rule>,
) -> bool {
    let removed_count = delta.removed.iter().filter(|rule| rules.remove(rule)).count();
    let previous_count = rules.len();
    rules.extend(delta.added.iter().filter(|rule| edited.contains(rule)).cloned());
    removed_count > 0 || rules.len() > previous_count
}
