//! An exhaustive breadth-first search over the production `Mesh`, `Session` and `ControlClient`.
//!
//! Raft is one ordered log, and the data plane is reduced to what the views allow. Every order of
//! the [`Step`]s is visited, within the budgets of a [`Configuration`].

mod agent;
mod configurations;
mod initial_state;
mod state;
mod steps;

use std::collections::VecDeque;
use std::fmt;

use ceview_rollout::{Gate, set_single_node_waves};
use foldhash::HashSet;

pub use self::configurations::{
    Budget, Configuration, build_old_disk_queue, list_full_configurations,
    list_quick_configurations,
};
use self::state::State;
pub use self::steps::Step;

#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub state_count: u64,
    pub transition_count: u64,
    /// The states in which the whole script is submitted and no change is open.
    pub finished_state_count: u64,
}

/// A shortest schedule that breaks an invariant.
#[derive(Debug)]
pub struct Counterexample {
    pub steps: Vec<Step>,
    pub violation: anyhow::Error,
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\nafter {:?}", self.violation, self.steps)
    }
}

/// Visits every state of `configuration`, with `removed_gate` taken out of the state machine.
pub fn check_configuration(
    configuration: &Configuration,
    removed_gate: Option<Gate>,
) -> Result<Statistics, Counterexample> {
    Gate::set_removed(removed_gate);
    set_single_node_waves(configuration.has_single_node_waves);
    let result = search_states(configuration);
    set_single_node_waves(false);
    Gate::set_removed(None);
    result
}

fn search_states(configuration: &Configuration) -> Result<Statistics, Counterexample> {
    let initial = State::set_up(configuration)
        .map_err(|violation| Counterexample { steps: vec![], violation })?;
    let mut statistics = Statistics::default();
    let mut fingerprints = HashSet::from_iter([initial.get_fingerprint()]);
    // Each state but the first is reached by one step from an earlier entry.
    let mut edges: Vec<(Option<u32>, Step)> = Vec::new();
    let mut frontier = VecDeque::from([(None, initial)]);
    while let Some((edge, state)) = frontier.pop_front() {
        statistics.state_count += 1;
        statistics.finished_state_count += u64::from(state.is_finished(configuration));
        for step in state.list_steps(configuration) {
            statistics.transition_count += 1;
            let mut next = state.clone();
            if let Err(violation) = next.take_step(configuration, step) {
                let path = std::iter::successors(Some((edge, step)), |&(edge, _)| {
                    Some(edges[edge? as usize])
                });
                let mut steps: Vec<_> = path.map(|(_, step)| step).collect();
                steps.reverse();
                return Err(Counterexample { steps, violation });
            }
            if fingerprints.insert(next.get_fingerprint()) {
                frontier.push_back((Some(edges.len() as u32), next));
                edges.push((edge, step));
            }
        }
    }
    Ok(statistics)
}
