//! Drafts the edits that bring each node's rules up to date (R3).
//!
//! A node receives one edit for each selector that matches it, and all nodes share these edits. The
//! memory is therefore that of the rules plus that of the nodes, never their product (R23).

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{NodeId, Operation, Rule, RuleDelta, RuleSet, Selector, Subject};
use foldhash::{HashMap, HashSet};
use roaring::RoaringBitmap;
use smallvec::SmallVec;

use crate::classes::Classifier;
use crate::generations::Draft;
use crate::membership::Members;

/// A node with more pairs of a lost and a kept selector has all of its rules replaced.
const MAX_SELECTOR_PAIR_COUNT: usize = 64;

/// Like nodes, as the previous rules saw them and as the new rules see them.
pub(crate) type Reclassified<'a, Nodes> = (Nodes, Subject<'a>, Subject<'a>);

/// Lists the selectors whose nodes hold `rule`.
pub(crate) fn list_holders(rule: &Rule) -> impl Iterator<Item = &Selector> {
    let (first, second) = match (&rule.source, &rule.destination) {
        (any @ Selector::Any, _) | (_, any @ Selector::Any) => (any, None),
        (source, destination) => (source, (source != destination).then_some(destination)),
    };
    std::iter::once(first).chain(second)
}

/// Identifies one shared edit.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum EditKey<'a> {
    /// Removes every previous rule of a selector that no longer matches.
    Lost(&'a Selector),
    /// Adds back the rules between a lost selector and a kept one.
    Restored(&'a Selector, &'a Selector),
    /// Applies the difference between the rule sets to the rules of a selector that still matches.
    Kept(&'a Selector),
    /// Adds every rule of a selector that did not match before.
    Gained(&'a Selector),
}

/// Sends each of `nodes`, whose attributes do not change, the part of `delta` that involves it.
pub(super) fn draft_rule_edits(
    draft: &mut Draft,
    delta: &RuleDelta,
    nodes: RoaringBitmap,
    members: &Members,
) {
    let ends = delta.removed.iter().flat_map(|rule| [&rule.source, &rule.destination]);
    let mut classifier =
        Classifier::from_selectors(ends.chain(delta.added.iter().flat_map(list_holders)));
    let mut classes = Vec::from_iter((0..).zip(classifier.group_by_class(nodes, members)));
    sort_covering_first(&mut classes, &classifier, &delta.removed);
    let groups = classes.into_iter().map(|(class, node_ids)| {
        (classifier.iter_selectors(class).map(EditKey::Kept).collect(), node_ids)
    });
    send_edits(draft, groups.collect(), delta, [&[], &[]]);
}

/// One end closes a flow (R7). The smaller side of each `removed` rule, usually its servers,
/// therefore goes first, and the smallest such side before the others.
fn sort_covering_first(
    classes: &mut [(u32, RoaringBitmap)],
    classifier: &Classifier<'_>,
    removed: &[Rule],
) {
    let mut node_counts: HashMap<_, usize> = HashMap::default();
    for (class, node_ids) in &*classes {
        for selector in classifier.iter_selectors(*class) {
            *node_counts.entry(selector).or_default() += node_ids.len() as usize;
        }
    }
    let count_nodes = |selector: &&Selector| node_counts.get(selector).copied().unwrap_or(0);
    let cover: HashSet<_> = removed
        .iter()
        .map(|rule| std::cmp::min_by_key(&rule.destination, &rule.source, count_nodes))
        .collect();
    classes.sort_by_cached_key(|&(class, _)| {
        let covering = classifier.iter_selectors(class).filter(|selector| cover.contains(selector));
        covering.map(|selector| count_nodes(&selector)).min().unwrap_or(usize::MAX)
    });
}

/// Sends new rules to `nodes`, whose own attributes change along with the rules.
pub(crate) fn draft_reclassified_rules<'a, Nodes: IntoIterator<Item = NodeId>>(
    draft: &mut Draft,
    [previous_rules, rules]: [&RuleSet; 2],
    delta: &RuleDelta,
    nodes: impl Iterator<Item = Reclassified<'a, Nodes>>,
) {
    let all_rules = previous_rules.as_slice().iter().chain(&delta.added);
    let mut classifier = Classifier::from_selectors(all_rules.flat_map(list_holders));
    let mut members: BTreeMap<[u32; 2], RoaringBitmap> = BTreeMap::new();
    for (node_ids, previous, subject) in nodes {
        members
            .entry([previous, subject].map(|it| classifier.classify(it)))
            .or_default()
            .extend(node_ids.into_iter().map(|node_id| node_id.0));
    }
    let groups = members.into_iter().map(|(classes, node_ids)| {
        let [previous, selectors] = classes.map(|it| Vec::from_iter(classifier.iter_selectors(it)));
        (list_edit_keys(&previous, &selectors), node_ids)
    });
    send_edits(draft, groups.collect(), delta, [previous_rules, rules].map(RuleSet::as_slice));
}

type EditKeys<'a> = SmallVec<[EditKey<'a>; 2]>;

/// Lists the edits, removals first, for a node that matched `previous` and matches `selectors`.
fn list_edit_keys<'a>(previous: &[&'a Selector], selectors: &[&'a Selector]) -> EditKeys<'a> {
    let (mut kept, mut lost): (Vec<_>, Vec<_>) =
        previous.iter().partition(|it| selectors.contains(it));
    if kept.len() * lost.len() > MAX_SELECTOR_PAIR_COUNT {
        lost.append(&mut kept);
    }
    let gained = selectors.iter().copied().filter(|selector| !kept.contains(selector));
    let mut keys: EditKeys<'a> = lost.iter().copied().map(EditKey::Lost).collect();
    keys.extend(lost.iter().flat_map(|lost| kept.iter().map(|kept| EditKey::Restored(lost, kept))));
    keys.extend(kept.iter().copied().map(EditKey::Kept).chain(gained.map(EditKey::Gained)));
    keys
}

/// Builds each edit that `groups` name once, and sends it to the nodes of those groups.
fn send_edits<'a>(
    draft: &mut Draft,
    groups: Vec<(EditKeys<'a>, RoaringBitmap)>,
    delta: &'a RuleDelta,
    [previous_rules, rules]: [&'a [Rule]; 2],
) {
    let keys = groups.iter().flat_map(|(keys, _)| keys);
    let mut edits: HashMap<_, _> = keys.map(|&key| (key, RuleDelta::default())).collect();
    // One lookup serves all rules between two selectors.
    let iter_runs = |rules: &'a [Rule]| {
        rules.chunk_by(|first, second| {
            (&first.source, &first.destination) == (&second.source, &second.destination)
        })
    };
    let by_holder = |rules: &'a [Rule], to_key: fn(&'a Selector) -> EditKey<'a>| {
        iter_runs(rules).flat_map(move |run| list_holders(&run[0]).map(move |it| (to_key(it), run)))
    };
    let by_pair =
        iter_runs(rules).filter(|run| list_holders(&run[0]).count() == 2).flat_map(|run| {
            let Rule { source, destination, .. } = &run[0];
            [
                (EditKey::Restored(source, destination), run),
                (EditKey::Restored(destination, source), run),
            ]
        });
    let removed =
        by_holder(&delta.removed, EditKey::Kept).chain(by_holder(previous_rules, EditKey::Lost));
    let added = by_holder(&delta.added, EditKey::Kept).chain(by_holder(rules, EditKey::Gained));
    for (key, run) in removed {
        edits.entry(key).and_modify(|edit| edit.removed.extend_from_slice(run));
    }
    for (key, run) in added.chain(by_pair) {
        edits.entry(key).and_modify(|edit| edit.added.extend_from_slice(run));
    }
    let edits = edits.into_iter().filter(|(_, edit)| !edit.is_empty());
    let operations: HashMap<_, _> =
        edits.map(|(key, edit)| (key, Operation::EditRules(Arc::new(edit)))).collect();
    // The recipients follow from `delta` and from the record edits, which the hash covers too.
    draft.add_to_hash(delta);
    for rule in delta.removed.iter().chain(&delta.added).filter(|rule| rule.uses_sites()) {
        draft.add_to_hash(&rule.get_relation());
    }
    for (keys, node_ids) in groups {
        draft.send_unhashed(
            node_ids,
            keys.iter().filter_map(|key| operations.get(key)).cloned().collect(),
        );
    }
}
