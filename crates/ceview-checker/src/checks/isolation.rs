//! P2: nothing forbidden is delivered. Also the probes' cross-check of P5: a node that says it has
//! applied a generation passes nothing that this generation denies.

use super::Context;
use crate::history::{Delivery, FlowHistory};
use crate::report::{Findings, Promise};
use crate::{Action, ChangeState, FlowDeclaration, Report, Timestamp};

pub(super) fn check_isolation(context: &Context, findings: &mut Findings, report: &mut Report) {
    for flow in &context.history.flows {
        check_flow(context, flow, findings, report);
    }
}

fn check_flow(
    context: &Context,
    record: &FlowHistory,
    findings: &mut Findings,
    report: &mut Report,
) {
    let (history, flow) = (context.history, record.get_declaration());
    let (revoked_at, retired_at) = find_closing_times(context, flow);
    let verdicts = &context.reference.verdicts[flow.flow as usize];
    let is_forbidden = |&&time: &&Timestamp| {
        time > revoked_at.min(retired_at)
            || !verdicts.allows_any(context.versions.get_range(time, time))
    };
    report.forbidden_sent_count += record.sends.iter().filter(is_forbidden).count() as u64;
    for (is_reply, deliveries) in [false, true].into_iter().zip(&record.deliveries) {
        for &delivery in deliveries {
            let sent_at = delivery.sent_at - history.clock_error;
            let result = if sent_at > revoked_at {
                Err((Promise::P2, "the revocation of one end was complete".into()))
            } else if sent_at > retired_at && !is_reply {
                Err((Promise::P4, "it used a retired address or key".into()))
            } else {
                check_rules(context, flow, is_reply, delivery)
            };
            let Err((promise, reason)) = result else { continue };
            report.forbidden_delivered_count += 1;
            findings.add(promise, || {
                let [sent, delivered] =
                    [delivery.sent_at, delivery.delivered_at].map(|time| history.format_time(time));
                let (flow, packet) =
                    (history.describe_flow(flow), if is_reply { "reply" } else { "probe" });
                format!(
                    "{flow}: a {packet} sent at {sent} was delivered at {delivered}, but {reason}"
                )
            });
        }
    }
}

/// Returns when the revocation of either end, and the change in `retired_by`, were complete.
fn find_closing_times(context: &Context, flow: &FlowDeclaration) -> (Timestamp, Timestamp) {
    let (mut revoked_at, mut retired_at) = (Timestamp::MAX, Timestamp::MAX);
    for change in context.changes.saved.values() {
        let closed_at = match *change.action {
            Action::Revoke(node) if node == flow.source || node == flow.destination => {
                &mut revoked_at
            }
            _ if flow.retired_by == Some(change.request) => &mut retired_at,
            _ => continue,
        };
        *closed_at = change
            .find_time_of(ChangeState::Complete)
            .map_or(*closed_at, |time| time.min(*closed_at));
    }
    (revoked_at, retired_at)
}

/// A packet passes both filters at unknown times between its send and its delivery, so it is
/// legitimate if any version that can be in force in that interval allows it.
fn check_rules(
    context: &Context,
    flow: &FlowDeclaration,
    is_reply: bool,
    delivery: Delivery,
) -> Result<(), (Promise, String)> {
    let (history, index) = (context.history, flow.flow as usize);
    let from = delivery.sent_at - history.clock_error;
    let to = delivery.delivered_at + history.clock_error;
    let (oldest, newest) = context.versions.get_range(from, to).into_inner();
    let is_allowed_since = |version: usize| {
        let range = version.min(newest)..=newest;
        context.reference.verdicts[index].allows_any(range.clone())
            || (is_reply && context.reference.reverse_verdicts[index].allows_any(range))
    };
    if is_allowed_since(newest) {
        return Ok(());
    }
    // One acknowledged end completes a change (R8). That binds only an end that runs its filter.
    if !is_allowed_since(if flow.is_hostile { 0 } else { oldest }) {
        return Err((Promise::P2, format!("rule versions {oldest} to {newest} all deny it")));
    }
    let filtering_ends = [Some(flow.destination), (!flow.is_hostile).then_some(flow.source)];
    for node in filtering_ends.into_iter().flatten().map(|end| history.get_node(end)) {
        let generation = node.get_min_generation(from, to);
        if !is_allowed_since(context.versions.get_version_at(generation)) {
            let name = node.get_name();
            return Err((
                Promise::P5,
                format!("{name} was at generation={generation}, which denies it"),
            ));
        }
    }
    Ok(())
}
