//! Takes from each destination the rules of the version that it is not on (R38).
//!
//! A node that is also a source of such a rule keeps it with its own name as the source, so that it can
//! still reach the destinations on the other version. Nodes therefore hold only ordinary rules.

use std::sync::Arc;

use ceview_model::{NodeId, Rule, RuleDelta, RuleSet, Selector, Subject};
use foldhash::HashMap;
use roaring::{MultiOps, RoaringBitmap};

use super::Stages;
use crate::Gate;
use crate::classes::Classifier;
use crate::membership::Members;
use crate::node_map::iter_ids;
use crate::parts::RuleUnion;
use crate::policy_store::HolderIndex;

/// Edits of rules, each with its recipients. A node is in at most one set.
pub(crate) type RuleEdits = Vec<(Arc<RuleDelta>, RoaringBitmap)>;

/// The rules that only one version of some stage has.
#[derive(Debug)]
pub(super) struct StagedRules {
    rules: RuleSet,
    index: HolderIndex,
}

/// Returns `rule` as it applies to the flows that `subject` opens, if it does.
fn narrow_rule(rule: &Rule, subject: Subject<'_>) -> Option<Rule> {
    let source = Selector::Node(subject.identity.name.clone());
    rule.source.matches(subject).then(|| Rule { source, ..rule.clone() })
}

/// Returns those of `nodes` that are a destination of one of `rules`.
pub(crate) fn select_destinations<'a>(
    rules: impl Iterator<Item = &'a Rule>,
    nodes: RoaringBitmap,
    members: &Members,
) -> RoaringBitmap {
    select_matching_nodes(rules.map(|rule| &rule.destination), nodes, members)
}

pub(crate) fn select_matching_nodes<'a>(
    selectors: impl Iterator<Item = &'a Selector>,
    nodes: RoaringBitmap,
    members: &Members,
) -> RoaringBitmap {
    let mut classifier = Classifier::from_selectors(selectors);
    let classes = classifier.group_by_class(nodes, members).into_iter().zip(0..);
    let selected = classes.filter(|&(_, class)| classifier.iter_selectors(class).next().is_some());
    selected.map(|(nodes, _)| nodes).union()
}

/// Counts the pairs of a rule of `delta` and a node that is both its source and its destination.
pub(crate) fn count_narrowed_rules(delta: &RuleDelta, members: &Members) -> u64 {
    let rules = StagedRules::new(delta.added.iter().chain(&delta.removed));
    let classes = Classifier::new(rules.rules.as_slice())
        .group_by_class(members.iter_ids().map(|id| id.0).collect(), members);
    let count_rules = |nodes: &RoaringBitmap| {
        let subject = members[NodeId(nodes.min()?)].record.as_subject();
        let inbound = rules.list_inbound(subject);
        Some(nodes.len() * inbound.iter().filter(|it| it.source.matches(subject)).count() as u64)
    };
    classes.iter().filter_map(count_rules).sum()
}

impl StagedRules {
    fn new<'a>(rules: impl Iterator<Item = &'a Rule>) -> Self {
        let rules = RuleSet::from_iter(rules.cloned());
        Self { index: HolderIndex::new(&rules), rules }
    }

    fn list_inbound(&self, subject: Subject<'_>) -> Vec<Rule> {
        let involving = self.index.select_rules(&self.rules, subject);
        involving.as_slice().iter().filter(|it| it.destination.matches(subject)).cloned().collect()
    }
}

impl Stages {
    fn get_staged_rules(&self) -> &StagedRules {
        self.rules.get_or_init(|| StagedRules::new(self.iter().flat_map(|it| it.1.iter_rules())))
    }

    pub fn get_rules(&self) -> &[Rule] {
        self.get_staged_rules().rules.as_slice()
    }

    /// Returns the difference between the rules of `union` that involve `subject` and those that it holds.
    pub fn compute_restriction(
        &self,
        node_id: NodeId,
        subject: Subject<'_>,
        union: &RuleUnion,
    ) -> RuleDelta {
        let is_withheld = |rule: &Rule| {
            let stages = self.iter().map(|(_, it)| it.get_rules_of(!it.is_advanced(node_id)));
            let count = stages.filter(|rules| rules.binary_search(rule).is_ok()).count();
            !Gate::StagedRules.is_open(count as u32 != union.count_owners(rule))
        };
        let mut removed = self.get_staged_rules().list_inbound(subject);
        removed.retain(is_withheld);
        let narrowed = RuleSet::from_iter(removed.iter().filter_map(|it| narrow_rule(it, subject)));
        RuleDelta { removed, added: narrowed.as_slice().to_vec() }
    }
}

/// One generation's effect on the stages. `members` are still those from before it.
pub(crate) struct StageUpdate<'a> {
    pub previous: &'a Stages,
    pub stages: &'a Stages,
    /// `None` only if `stages` is empty.
    pub union: Option<&'a RuleUnion>,
    pub rules: &'a RuleSet,
    pub members: &'a Members,
}

impl StageUpdate<'_> {
    /// Lists the edits that give `nodes` and `edited_nodes` their staged rules, whichever they had. They
    /// follow the generation's other edits. `edited_nodes` come with their new attributes.
    pub fn list_edits<'a>(
        &self,
        mut nodes: RoaringBitmap,
        edited_nodes: impl Iterator<Item = (NodeId, Subject<'a>)>,
    ) -> RuleEdits {
        let (mut edits, mut indexes) = (RuleEdits::new(), HashMap::default());
        let mut insert_edit = |edit: RuleDelta, nodes: RoaringBitmap| {
            if !edit.is_empty() {
                let index = *indexes.entry(Arc::new(edit)).or_insert_with_key(|edit| {
                    edits.push((edit.clone(), RoaringBitmap::new()));
                    edits.len() - 1
                });
                edits[index].1 |= nodes;
            }
        };
        let active = self.members.active();
        for (node_id, subject) in edited_nodes.filter(|it| active.contains(it.0.0)) {
            nodes.remove(node_id.0);
            insert_edit(self.compute_edit(node_id, subject).0, [node_id.0].into());
        }
        let compute_edit = |id| self.compute_edit(id, self.members[id].record.as_subject());
        for group in self.group_nodes(nodes & active) {
            match compute_edit(NodeId(group.min().expect("no group is empty"))) {
                (edit, false) => insert_edit(edit, group),
                (_, true) => {
                    iter_ids(&group).for_each(|id| insert_edit(compute_edit(id).0, [id.0].into()))
                }
            }
        }
        edits
    }

    /// Groups `nodes` by the staged rules that select them, and by their version in each stage.
    fn group_nodes(&self, nodes: RoaringBitmap) -> Vec<RoaringBitmap> {
        if nodes.is_empty() {
            return Vec::new();
        }
        let stages = self.stages.iter().filter(|(_, it)| !it.exceptions.is_disjoint(&nodes));
        let stages = Vec::from_iter(stages.map(|(_, stage)| stage));
        let mut groups =
            Classifier::new(self.previous.get_rules().iter().chain(self.stages.get_rules()))
                .group_by_class(nodes, self.members);
        for stage in stages {
            let sides =
                groups.iter().flat_map(|it| [false, true].map(|to| stage.select_side(it, to)));
            groups = sides.filter(|side| !side.is_empty()).collect();
        }
        groups
    }

    /// Adds or removes each rule that a stage may have taken from the node, or given it. The flag says that
    /// the edit has the node's name.
    fn compute_edit(&self, node_id: NodeId, subject: Subject<'_>) -> (RuleDelta, bool) {
        let previous_subject = self.members[node_id].record.as_subject();
        let (mut candidates, mut has_name) = (Vec::new(), false);
        for (stages, subject) in [(self.previous, previous_subject), (self.stages, subject)] {
            for rule in stages.get_staged_rules().list_inbound(subject) {
                candidates.extend(narrow_rule(&rule, subject).inspect(|_| has_name = true));
                candidates.push(rule);
            }
        }
        let restriction =
            self.union.map(|it| self.stages.compute_restriction(node_id, subject, it));
        let restriction = restriction.unwrap_or_default();
        let contains = |rules: &[Rule], rule: &Rule| rules.binary_search(rule).is_ok();
        let is_held = |rule: &Rule| {
            contains(&restriction.added, rule)
                || contains(self.rules.as_slice(), rule)
                    && rule.involves(subject)
                    && !contains(&restriction.removed, rule)
        };
        let (added, removed) =
            RuleSet::from(candidates).as_slice().iter().cloned().partition(is_held);
        (RuleDelta { removed, added }, has_name)
    }
}
