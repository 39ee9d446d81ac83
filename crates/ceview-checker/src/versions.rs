//! Which versions of the rules can be in force at a given time. See [`crate::reference`] for the
//! numbering.

use std::ops::RangeInclusive;

use crate::changes::{Change, Changes};
use crate::report::{Findings, Promise};
use crate::{Action, ChangeKind, ChangeState, History, Timestamp};

/// Each vector has one entry per rule change, so entry `n` is about version `n + 1`.
pub(crate) struct Versions<'a> {
    /// Without those that were aborted in the queue.
    pub rule_changes: Vec<&'a Change<'a>>,
    /// No node can enforce the version before this time.
    earliest_starts: Vec<Timestamp>,
    /// Nothing that only earlier versions allow may flow from this time on (R8, R9).
    completions: Vec<Timestamp>,
    /// `u64::MAX` for a change that never started.
    generations: Vec<u64>,
}

impl<'a> Versions<'a> {
    pub fn build(history: &History, changes: &'a Changes<'a>, findings: &mut Findings) -> Self {
        let rule_changes: Vec<_> = changes
            .iter_kind(ChangeKind::Policy)
            .filter(|change| change.generation.is_some() || !change.is_aborted())
            .collect();
        let earliest_starts = rule_changes.iter().scan(Timestamp::MIN, |start, change| {
            *start = change.get_last_time_before(ChangeState::Running).max(*start);
            Some(*start)
        });
        let completions = list_completions(history, &rule_changes, findings);
        let generations = list_generations(&rule_changes, findings);
        Self { earliest_starts: earliest_starts.collect(), rule_changes, completions, generations }
    }

    /// Returns the versions that count as old or new at some time from `from` to `to`.
    pub fn get_range(&self, from: Timestamp, to: Timestamp) -> RangeInclusive<usize> {
        let newest = self.earliest_starts.partition_point(|&start| start <= to);
        self.completions.partition_point(|&time| time < from).min(newest)..=newest
    }

    /// Returns the version of a node that is at `generation`.
    pub fn get_version_at(&self, generation: u64) -> usize {
        self.generations.partition_point(|&first| first <= generation)
    }

    pub fn get_generation(&self, version: usize) -> u64 {
        self.generations[version - 1]
    }

    pub fn get_earliest_start(&self, version: usize) -> Timestamp {
        self.earliest_starts[version - 1]
    }
}

/// A version is complete once the API says so about it or a later one, and once a later one has
/// started that had to wait for it (R9).
fn list_completions(
    history: &History,
    rule_changes: &[&Change],
    findings: &mut Findings,
) -> Vec<Timestamp> {
    let mut completions = Vec::new();
    let [mut reported_at, mut next_started_at, mut released_at] = [Timestamp::MAX; 3];
    for change in rule_changes.iter().rev() {
        if reported_at < change.get_last_time_before(ChangeState::Complete) {
            findings.add(Promise::P1, || {
                format!("change={} was still open after a later one was complete", change.id)
            });
        }
        reported_at = change
            .find_time_of(ChangeState::Complete)
            .map_or(reported_at, |time| time.min(reported_at));
        completions.push(reported_at.min(next_started_at));
        // Changes start in saved order, so an overlapping one also releases those queued before it.
        if let Action::ApplyPolicy { is_overlapping: true, .. } = change.action {
            released_at = released_at.min(change.requested_at);
        }
        let started_at = find_start(history, change);
        if started_at + history.clock_error < released_at {
            next_started_at = next_started_at.min(started_at);
        }
    }
    completions.reverse();
    completions
}

/// Returns the first time at which the API or a node showed that `change` had started.
fn find_start(history: &History, change: &Change) -> Timestamp {
    let applied = history.nodes.iter().filter_map(|node| node.find_time_of(change.generation?));
    applied.chain(change.find_time_of(ChangeState::Running)).min().unwrap_or(Timestamp::MAX)
}

fn list_generations(rule_changes: &[&Change], findings: &mut Findings) -> Vec<u64> {
    let mut generations: Vec<u64> = Vec::new();
    for change in rule_changes {
        let (id, generation) = (change.id, change.generation.unwrap_or(u64::MAX));
        if change.generation.is_none() && change.find_time_of(ChangeState::Running).is_some() {
            findings.add(Promise::Run, || format!("change={id} started, but has no generation"));
        } else if generations.last().is_some_and(|&previous| previous > generation) {
            findings.add(Promise::P1, || format!("change={id} started before an earlier one"));
        }
        generations.push(generation);
    }
    generations
}
