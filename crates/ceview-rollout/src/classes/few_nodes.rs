//! Narrows the rules to those between a few nodes, so that classifying these indexes no others (R23).

use ceview_model::{Rule, RuleSet, Selector, Subject};
use foldhash::HashSet;

fn iter_selectors<const COUNT: usize>(
    rule_sets: [&RuleSet; COUNT],
) -> impl Iterator<Item = &Selector> {
    let rules = rule_sets.into_iter().flat_map(RuleSet::as_slice);
    rules.flat_map(|rule| [&rule.source, &rule.destination])
}

/// Returns those rules of each of `rule_sets` whose source and destination each match one of `subjects`.
pub(crate) fn select_rules_among<'a, const COUNT: usize>(
    rule_sets: [&RuleSet; COUNT],
    subjects: impl Iterator<Item = Subject<'a>>,
) -> [RuleSet; COUNT] {
    let prefix_lengths =
        iter_selectors(rule_sets).fold(0, |bits, it| bits | it.prefix_length_bit());
    let selectors = HashSet::from_iter(subjects.flat_map(|it| it.list_selectors(prefix_lengths)));
    rule_sets.map(|rules| {
        let runs = rules.as_slice().chunk_by(|first, second| first.source == second.source);
        let rules = runs.filter(|run| selectors.contains(&run[0].source)).flatten();
        rules.filter(|it: &&Rule| selectors.contains(&it.destination)).cloned().collect()
    })
}
