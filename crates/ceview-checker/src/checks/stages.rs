//! P2 and P3 for the flows on which the two versions of a staged rule change differ (R38).

use super::Context;
use crate::changes::Change;
use crate::report::Promise;
use crate::stage::Stage;
use crate::{FlowDeclaration, Timestamp};

/// Iterates over the staged changes of `flow`, each with its version and its new verdict on the flow.
fn iter_stages<'a>(
    context: &'a Context,
    flow: &FlowDeclaration,
) -> impl Iterator<Item = (usize, &'a Change<'a>, &'a Stage<'a>, bool)> {
    context.reference.staged_verdicts[flow.flow as usize].iter().filter_map(
        |&(version, verdict)| {
            let change = context.versions.rule_changes[version - 1];
            Some((version, change, change.stage.as_ref()?, verdict))
        },
    )
}

/// Judges a packet of `flow` that passed the filters between `from` and `to`, if a staged change decides it.
pub(super) fn check_staged_packet(
    context: &Context,
    flow: &FlowDeclaration,
    [from, to]: [Timestamp; 2],
) -> Option<Result<(), (Promise, String)>> {
    let ends = [flow.source, flow.destination].map(|end| context.history.get_node(end));
    let [source_generation, generation] = ends.map(|end| end.get_min_generation(from, to));
    let has_reached = |generation| ends[1].may_have_reached(generation, to);
    let (_, change, stage, new_verdict) =
        iter_stages(context, flow).find(|&(version, change, stage, _)| {
            let next =
                context.versions.rule_changes[version..].iter().find(|it| it.part == change.part);
            has_reached(stage.steps[0].1.generation)
                && Some(source_generation.min(generation)) < change.generation
                && !next.and_then(|it| it.generation).is_some_and(has_reached)
        })?;
    let (id, name) = (change.id, ends[1].get_name());
    let steps = Vec::from_iter(stage.iter_steps_of(flow.destination));
    let (applied, later) = steps.split_at(steps.partition_point(|it| it.generation <= generation));
    let later = later.iter().take_while(|it| has_reached(it.generation)).map(|it| it.is_advanced);
    let mut sides = later.chain([applied.last().is_some_and(|it| it.is_advanced)]);
    if !sides.any(|is_advanced| is_advanced == new_verdict) {
        return Some(Err((
            Promise::P6,
            format!("{name} was on the version of change={id} that denies it"),
        )));
    }
    let is_denied = stage.find_last_step().is_some_and(|(_, it)| it.is_advanced != new_verdict);
    if is_denied && !flow.is_hostile && change.find_end().is_some_and(|end| end < from) {
        return Some(Err((
            Promise::P2,
            format!("change={id} had ended with the version that denies it"),
        )));
    }
    Some(Ok(()))
}

/// Edits the `ranges` in which the rules allow `flow` to follow the version of its destination.
pub(super) fn follow_stages(
    context: &Context,
    flow: &FlowDeclaration,
    ranges: &mut Vec<(Timestamp, Timestamp)>,
) {
    let find_time = |node, generation| {
        context.history.get_node(node).find_time_of(generation).unwrap_or(Timestamp::MAX)
    };
    for (_, _, stage, new_verdict) in iter_stages(context, flow) {
        let mut steps = Vec::from_iter(stage.iter_steps_of(flow.destination));
        steps
            .dedup_by(|later, earlier| later.is_advanced == earlier.is_advanced && !later.is_final);
        for (step, next) in steps.iter().zip(&steps[1..]).filter(|(step, _)| step.is_advanced) {
            if new_verdict {
                let accepted_at = find_time(flow.destination, step.generation);
                let opened_at =
                    accepted_at.max(find_time(flow.source, stage.steps[0].1.generation));
                ranges.push((opened_at, next.requested_at));
            } else {
                let reopened_at = find_time(flow.destination, next.generation);
                let split = |&(start, end): &(Timestamp, Timestamp)| {
                    [(start, end.min(step.requested_at)), (start.max(reopened_at), end)]
                };
                *ranges =
                    ranges.iter().flat_map(split).filter(|(start, end)| start < end).collect();
            }
        }
    }
}
