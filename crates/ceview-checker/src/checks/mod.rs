//! Judges a history. Each submodule checks one or two promises and adds its figures to the report.

mod access;
mod backlog;
mod completion;
mod continuity;
mod control_only;
mod cut_off;
mod generations;
mod isolation;
mod latency;
mod load;
mod progress;
mod retirement;
mod segments;
mod skips;
mod stages;

use std::collections::BTreeMap;

use crate::addresses::AddressPlans;
use crate::changes::{Change, Changes};
use crate::reference::Reference;
use crate::report::Findings;
use crate::restore::Restore;
use crate::versions::Versions;
use crate::{Action, ChangeId, History, NodeIndex, Report};

/// A history, and what the reference models derive from it.
struct Context<'a> {
    history: &'a History,
    changes: &'a Changes<'a>,
    versions: Versions<'a>,
    plans: AddressPlans,
    reference: Reference,
    access_grants: access::AccessGrants,
    /// By change: the sorted nodes whose absence can hold it open.
    gating_nodes: BTreeMap<ChangeId, Vec<NodeIndex>>,
}

impl Context<'_> {
    /// Lists the nodes that a renumber, a rotation or a revocation is about.
    fn list_subjects(&self, change: &Change) -> Option<Vec<NodeIndex>> {
        match change.action {
            Action::Renumber { .. } => Some(self.plans.list_moved_nodes(change.id)),
            Action::RotateKeys { nodes: Some(nodes), .. } => Some(nodes.clone()),
            Action::RotateKeys { .. } => Some((0..self.history.nodes.len() as NodeIndex).collect()),
            Action::Revoke(node) => Some(vec![*node]),
            _ => None,
        }
    }

    fn list_gating_nodes(&self) -> BTreeMap<ChangeId, Vec<NodeIndex>> {
        let transitions = self.changes.saved.values().filter_map(|change| {
            Some((change.id, self.reference.list_related_nodes(&self.list_subjects(change)?)))
        });
        let rule_changes = self.versions.rule_changes.iter().zip(&self.reference.effects);
        let rule_changes = rule_changes.map(|(change, effect)| {
            let mut nodes = Vec::from_iter(effect.removals.iter().flatten().flatten().copied());
            nodes.sort();
            (change.id, nodes)
        });
        let all_nodes = 0..self.history.nodes.len() as NodeIndex;
        transitions
            .chain(rule_changes)
            .map(|(id, nodes)| {
                (id, if id > Restore::CHANGE_ID { all_nodes.clone().collect() } else { nodes })
            })
            .collect()
    }
}

/// Checks P1 to P6, and that the run reached the load that it declared.
pub fn check_history(history: &History) -> Report {
    let (mut findings, mut report) = (Findings::default(), Report::default());
    let changes = Changes::collect(history, &mut findings);
    let versions = Versions::build(history, &changes, &mut findings);
    let plans = AddressPlans::build(history, &changes);
    let reference = Reference::build(history, &versions.rule_changes, &plans);
    let mut context = Context {
        history,
        changes: &changes,
        versions,
        plans,
        reference,
        access_grants: access::AccessGrants::new(history),
        gating_nodes: BTreeMap::new(),
    };
    context.gating_nodes = context.list_gating_nodes();

    generations::check_generations(&context, &mut findings);
    isolation::check_isolation(&context, &mut findings, &mut report);
    continuity::check_continuity(&context, &mut findings, &mut report);
    context.access_grants.check_ends(history, &mut findings);
    retirement::check_retirements(&context, &mut findings);
    cut_off::check_cut_offs(&context, &mut findings);
    completion::check_completion(&context, &mut findings, &mut report);
    control_only::check_control_only(&context, &mut findings, &mut report);
    progress::check_progress(&context, &mut findings);
    skips::check_skips(&context, &mut findings);
    load::check_load(&context, &mut findings, &mut report);

    findings.examples.sort_by_key(|violation| violation.promise);
    report.violation_count = findings.counts.values().sum();
    Report { violation_counts: findings.counts, violations: findings.examples, ..report }
}
