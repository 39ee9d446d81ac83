//! Judges a history. Each submodule checks one or two promises and adds its figures to the report.

mod completion;
mod continuity;
mod cut_off;
mod generations;
mod isolation;
mod load;
mod retirement;
mod segments;

use crate::addresses::AddressPlans;
use crate::changes::Changes;
use crate::reference::Reference;
use crate::report::Findings;
use crate::versions::Versions;
use crate::{History, Report};

/// A history, and what the reference models derive from it.
struct Context<'a> {
    history: &'a History,
    changes: &'a Changes<'a>,
    versions: Versions<'a>,
    plans: AddressPlans,
    reference: Reference,
}

/// Checks P1 to P6, and that the run reached the load that it declared.
pub fn check_history(history: &History) -> Report {
    let (mut findings, mut report) = (Findings::default(), Report::default());
    let changes = Changes::collect(history, &mut findings);
    let versions = Versions::build(history, &changes, &mut findings);
    let plans = AddressPlans::build(history, &changes);
    let reference = Reference::build(history, &versions.rule_changes, &plans);
    let context = Context { history, changes: &changes, versions, plans, reference };

    generations::check_generations(&context, &mut findings);
    isolation::check_isolation(&context, &mut findings, &mut report);
    continuity::check_continuity(&context, &mut findings, &mut report);
    retirement::check_retirements(&context, &mut findings);
    cut_off::check_cut_offs(&context, &mut findings);
    completion::check_completion(&context, &mut findings, &mut report);
    load::check_load(history, &mut findings, &mut report);

    findings.examples.sort_by_key(|violation| violation.promise);
    report.violation_count = findings.counts.values().sum();
    Report { violation_counts: findings.counts, violations: findings.examples, ..report }
}
