//! P2: nothing forbidden is delivered. Also the probes' cross-check of P5: a node that says it has
//! applied a generation passes nothing that this generation denies.

use std::time::Duration;

use super::Context;
use crate::history::FlowHistory;
use crate::report::{Findings, Promise};
use crate::{Action, ChangeState, FlowDeclaration, NodeIndex, Report, Timestamp};

/// How long after its filters a packet may reach the application, apart from the links' delay.
const MAX_READ_DELAY: Duration = Duration::from_secs(2);

/// What ends a flow whatever the rules say. A time is `MAX` if there is no such change.
struct Closings {
    /// When the revocation of either end was complete.
    revoked_at: Timestamp,
    /// The other end, and the generation that tells it of the revocation.
    revocations: Vec<(NodeIndex, u64)>,
    /// When the change in `retired_by` was complete.
    retired_at: Timestamp,
}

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
    let Closings { revoked_at, revocations, retired_at } = find_closings(context, flow);
    let max_transit = MAX_READ_DELAY + history.get_path_delay(flow);
    let verdicts = &context.reference.verdicts[flow.flow as usize];
    let is_forbidden = |&&time: &&Timestamp| {
        time > revoked_at.min(retired_at)
            || !verdicts.allows_any(context.versions.get_range(time, time))
    };
    report.forbidden_sent_count += record.sends.iter().filter(is_forbidden).count() as u64;
    for (is_reply, deliveries) in [false, true].into_iter().zip(&record.deliveries) {
        for &delivery in deliveries {
            // A packet that was queued or retransmitted for longer passed the filters later.
            let from =
                delivery.sent_at.max(delivery.delivered_at - max_transit) - history.clock_error;
            let to = delivery.delivered_at + history.clock_error;
            let has_applied = |&(peer, generation): &(NodeIndex, u64)| {
                history.get_node(peer).get_min_generation(from, to) >= generation
            };
            let result = if from > revoked_at {
                Err((Promise::P2, "the revocation of one end was complete".into()))
            } else if revocations.iter().any(has_applied) {
                Err((Promise::P5, "one end had applied the revocation of the other".into()))
            } else if from > retired_at && !is_reply {
                Err((Promise::P4, "it used a retired address or key".into()))
            } else {
                check_rules(context, flow, is_reply, from, to)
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

fn find_closings(context: &Context, flow: &FlowDeclaration) -> Closings {
    let [revoked_at, retired_at] = [Timestamp::MAX; 2];
    let mut closings = Closings { revoked_at, revocations: Vec::new(), retired_at };
    for change in context.changes.saved.values() {
        let closed_at = match *change.action {
            Action::Revoke(node) if node == flow.source || node == flow.destination => {
                let peer = if node == flow.source { flow.destination } else { flow.source };
                let is_filtering = peer == flow.destination || !flow.is_hostile;
                let generation = change.generation.filter(|_| is_filtering);
                closings.revocations.extend(generation.map(|generation| (peer, generation)));
                &mut closings.revoked_at
            }
            _ if flow.retired_by == Some(change.request) => &mut closings.retired_at,
            _ => continue,
        };
        *closed_at = change
            .find_time_of(ChangeState::Complete)
            .map_or(*closed_at, |time| time.min(*closed_at));
    }
    closings
}

/// A packet passes both filters at unknown times from `from` to `to`, so it is legitimate if any
/// version that can be in force in that interval allows it.
fn check_rules(
    context: &Context,
    flow: &FlowDeclaration,
    is_reply: bool,
    from: Timestamp,
    to: Timestamp,
) -> Result<(), (Promise, String)> {
    let (history, index) = (context.history, flow.flow as usize);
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
