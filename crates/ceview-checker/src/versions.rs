//! Which versions of the rules can be in force at a given time. See [`crate::reference`] for the
//! numbering.

use std::collections::BTreeMap;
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
    /// For each part: its versions, each with the time from which nothing may flow that only the part's
    /// earlier ones allow.
    part_completions: BTreeMap<&'a str, Vec<(usize, Timestamp)>>,
}

impl<'a> Versions<'a> {
    pub fn build(history: &History, changes: &'a Changes<'a>, findings: &mut Findings) -> Self {
        let mut rule_changes: Vec<_> = changes
            .iter_kind(ChangeKind::Policy)
            .filter(|change| change.generation.is_some() || !change.is_aborted())
            .collect();
        let mut changes_by_part = BTreeMap::<_, Vec<_>>::new();
        rule_changes.iter().for_each(|&it| changes_by_part.entry(it.part).or_default().push(it));
        let has_parts = changes_by_part.keys().any(|part| !part.is_empty());
        changes_by_part.values().for_each(|changes| check_start_order(changes, findings));
        if has_parts {
            rule_changes.sort_by_key(|change| change.generation.unwrap_or(u64::MAX));
        }
        let versions = BTreeMap::from_iter(rule_changes.iter().map(|change| change.id).zip(1..));
        let mut completions = vec![Timestamp::MAX; rule_changes.len()];
        let part_completions = changes_by_part.into_iter().map(|(part, changes)| {
            let times = list_completions(history, &changes, has_parts, findings);
            let entries = changes.iter().zip(times).map(|(change, time)| {
                // Another part can keep a retag open past the later changes of `main`.
                completions[versions[&change.id] - 1] = match has_parts && change.has_retags() {
                    true => change.find_time_of(ChangeState::Complete).unwrap_or(Timestamp::MAX),
                    false => time,
                };
                (versions[&change.id], time)
            });
            (part, entries.collect())
        });
        let part_completions = part_completions.collect();
        for index in 1..completions.len() {
            completions[index] = completions[index].max(completions[index - 1]);
        }
        let earliest_starts = rule_changes.iter().scan(Timestamp::MIN, |start, change| {
            *start = change.get_last_time_before(ChangeState::Running).max(*start);
            Some(*start)
        });
        let generations = rule_changes.iter().map(|it| it.generation.unwrap_or(u64::MAX)).collect();
        Self {
            earliest_starts: earliest_starts.collect(),
            rule_changes,
            completions,
            generations,
            part_completions,
        }
    }

    /// Returns whether a change is of another part than `main`.
    pub fn has_parts(&self) -> bool {
        self.part_completions.keys().any(|part| !part.is_empty())
    }

    /// Returns the oldest version in which the rules of `part` count as old or new at `time`.
    pub fn find_oldest_of_part(&self, part: &str, time: Timestamp) -> usize {
        let mut completions = self.part_completions.get(part).into_iter().flatten();
        completions.rfind(|it| it.1 < time).map_or(0, |it| it.0)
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
/// started that had to wait for it (R9). `rule_changes` are those of one part.
fn list_completions(
    history: &History,
    rule_changes: &[&Change],
    has_parts: bool,
    findings: &mut Findings,
) -> Vec<Timestamp> {
    let mut completions = Vec::new();
    let [mut reported_at, mut next_started_at, mut released_at] = [Timestamp::MAX; 3];
    for change in rule_changes.iter().rev() {
        if reported_at < change.get_last_time_before(ChangeState::Complete)
            && !(has_parts && change.has_retags())
        {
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

/// Checks that the `rule_changes` of one part start in saved order (P1).
fn check_start_order(rule_changes: &[&Change], findings: &mut Findings) {
    let mut previous = 0;
    for change in rule_changes {
        let (id, generation) = (change.id, change.generation.unwrap_or(u64::MAX));
        if change.generation.is_none() && change.find_time_of(ChangeState::Running).is_some() {
            findings.add(Promise::Run, || format!("change={id} started, but has no generation"));
        } else if previous > generation {
            findings.add(Promise::P1, || format!("change={id} started before an earlier one"));
        }
        previous = generation;
    }
}
