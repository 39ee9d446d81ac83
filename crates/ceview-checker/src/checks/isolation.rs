//! P2 for each pair (R9): nothing forbidden is delivered. Also the probes' cross-check of P5: a
//! node passes only what the generation allows that it says it has applied.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::HashSet;

use super::Context;
use super::backlog::Backlogs;
use super::stages::check_staged_packet;
use crate::history::FlowHistory;
use crate::reference::Verdicts;
use crate::report::{Findings, Promise};
use crate::{Action, ChangeState, Event, FaultKind, FlowDeclaration, NodeIndex, Report, Timestamp};

/// How long a packet may take from the filter of its sender to the application, apart from the
/// links' delay.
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

/// By version: each time at which the API listed its open flows, and their sources and destinations.
type OpenFlows = BTreeMap<usize, Vec<(Timestamp, HashSet<[NodeIndex; 2]>)>>;

/// When one delivered packet can have passed the filters.
#[derive(Clone, Copy)]
struct Passage {
    is_reply: bool,
    /// The earliest time whose rules can justify the packet.
    from: Timestamp,
    /// The earliest time for the filter of its sender. Only a receiver's backlog puts it before `from`.
    sent_from: Timestamp,
    /// The earliest time for that of its receiver. A datagram is recorded in the turn that filters
    /// it, which precedes any later acknowledgement (R4). A stream's bytes wait in a buffer.
    received_from: Timestamp,
    to: Timestamp,
}

pub(super) fn check_isolation(context: &Context, findings: &mut Findings, report: &mut Report) {
    let mut open_flows = OpenFlows::new();
    for (time, event) in &context.history.events {
        if let Event::OpenFlows { change, pairs } = event
            && let Some(index) =
                context.versions.rule_changes.iter().position(|it| it.id == *change)
        {
            let list = pairs.as_ref().map(|pairs| (*time, pairs.iter().copied().collect()));
            open_flows.entry(index + 1).or_default().extend(list);
        }
    }
    check_lists_are_recorded(context, &open_flows, findings);
    let backlogs = Backlogs::new(context.history);
    for flow in &context.history.flows {
        check_flow(context, &open_flows, &backlogs, flow, findings, report);
    }
}

/// Without the list of a change that stayed `enforced`, no delivery could contradict it.
fn check_lists_are_recorded(context: &Context, open_flows: &OpenFlows, findings: &mut Findings) {
    let history = context.history;
    let is_version_1 = !history.events.iter().any(|entry| matches!(entry.1, Event::Timing(_)));
    for (version, change) in (1..).zip(&context.versions.rule_changes).filter(|_| !is_version_1) {
        let open_until = change.find_end().unwrap_or(history.draining);
        if change
            .find_time_of(ChangeState::Enforced)
            .is_some_and(|time| time + MAX_READ_DELAY < open_until)
            && !open_flows.contains_key(&version)
        {
            findings.add(Promise::Run, || {
                format!("the open flows of change={} were never read", change.id)
            });
        }
    }
}

fn check_flow(
    context: &Context,
    open_flows: &OpenFlows,
    backlogs: &Backlogs,
    record: &FlowHistory,
    findings: &mut Findings,
    report: &mut Report,
) {
    let (history, flow) = (context.history, record.get_declaration());
    let Closings { revoked_at, revocations, retired_at } = find_closings(context, flow);
    let max_transit = MAX_READ_DELAY + history.get_path_delay(flow);
    let verdicts = &context.reference.verdicts[flow.flow as usize];
    let periods = context.access_grants.list_periods(history, flow);
    let is_granted = |from, to| periods.iter().any(|it| it.start <= to && from <= it.end);
    let is_forbidden = |&&time: &&Timestamp| {
        time > revoked_at.min(retired_at)
            || !verdicts.allows_any(context.versions.get_range(time, time))
                && !is_granted(time, time)
    };
    report.forbidden_sent_count += record.sends.iter().filter(is_forbidden).count() as u64;
    for (is_reply, deliveries) in [false, true].into_iter().zip(&record.deliveries) {
        let receiver = if is_reply { flow.source } else { flow.destination };
        let receiver_faults = history.iter_faults(receiver);
        let pauses =
            Vec::from_iter(receiver_faults.filter(|fault| fault.kind == FaultKind::NodePaused));
        for &delivery in deliveries {
            // A packet that was queued or retransmitted for longer passed the filters later, unless
            // it waited in the socket of a paused receiver.
            let pause = pauses
                .iter()
                .find(|it| (it.start..it.end + MAX_READ_DELAY).contains(&delivery.delivered_at));
            let arrived_at = pause.map_or(delivery.delivered_at, |pause| pause.start);
            let from = delivery.sent_at.max(arrived_at - max_transit) - history.clock_error;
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
            } else if is_granted(from, to) {
                Ok(())
            } else if let Some(result) = check_staged_packet(context, flow, [from, to]) {
                result
            } else {
                let received_from = if flow.is_stream {
                    from
                } else {
                    delivery.delivered_at - Duration::from_micros(1)
                };
                let passage = Passage { is_reply, from, sent_from: from, received_from, to };
                check_rules(context, open_flows, flow, passage).or_else(|violation| {
                    let find_delay = || backlogs.find_delay(receiver, delivery.delivered_at);
                    let delay = (!flow.is_stream).then(find_delay).flatten().ok_or(violation)?;
                    let sent_from = (from - delay).max(delivery.sent_at - history.clock_error);
                    check_rules(context, open_flows, flow, Passage { sent_from, ..passage })
                })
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

/// Narrows the versions that can have let a packet pass, and fails as soon as all that remain deny it.
fn check_rules(
    context: &Context,
    open_flows: &OpenFlows,
    flow: &FlowDeclaration,
    passage: Passage,
) -> Result<(), (Promise, String)> {
    let Context { history, versions, reference, .. } = context;
    let Passage { is_reply, from, sent_from, received_from, to } = passage;
    let verdicts = &reference.verdicts[flow.flow as usize];
    let reverse_verdicts = &reference.reverse_verdicts[flow.flow as usize];
    let allows = |range: RangeInclusive<usize>| {
        verdicts.allows_any(range.clone()) || is_reply && reverse_verdicts.allows_any(range)
    };
    // The old and the new rules of each open change, or else the current ones.
    let (oldest, newest) = versions.get_range(from, to).into_inner();
    // One acknowledged end completes a change (R8). That binds only an end that runs its filter.
    if !allows(if flow.is_hostile { 0 } else { oldest }..=newest) {
        return Err((Promise::P2, format!("rule versions {oldest} to {newest} all deny it")));
    }
    // A part that is held keeps no old version of another part in force.
    let is_allowed_by_part = |(part, verdicts): (&String, &Verdicts)| {
        verdicts.allows_any(versions.find_oldest_of_part(part, from).min(newest)..=newest)
    };
    let is_allowed_in_parts = || {
        reference.part_verdicts[flow.flow as usize].iter().any(is_allowed_by_part)
            || is_reply && reverse_verdicts.allows_any(oldest..=newest)
    };
    if versions.has_parts() && !flow.is_hostile && !is_allowed_in_parts() {
        return Err((Promise::P2, "the old and the new rules of each part deny it".into()));
    }
    let (sender, receiver) =
        if is_reply { (flow.destination, flow.source) } else { (flow.source, flow.destination) };
    let filters = [
        Some((receiver, received_from)),
        (is_reply || !flow.is_hostile).then_some((sender, sent_from)),
    ];
    let filters = filters.into_iter().flatten().map(|(end, time)| (history.get_node(end), time));
    let get_version = |generation| versions.get_version_at(generation).min(newest);
    let acks =
        filters.clone().map(|(node, time)| (node.get_acked_generation(time), node.get_name()));
    if let Some((generation, name)) = acks.max()
        && !allows(get_version(generation)..=newest)
    {
        return Err((
            Promise::P2,
            format!("{name} had acknowledged generation={generation}, which denies it"),
        ));
    }
    for (node, time) in filters {
        let (generation, name) = (node.get_min_generation(from.min(time), to), node.get_name());
        let first = get_version(generation);
        let has_reached =
            |version: &usize| node.may_have_reached(versions.get_generation(*version), to);
        if !allows(first..=first)
            && !allows(first..=(first + 1..=newest).take_while(has_reached).last().unwrap_or(first))
        {
            return Err((
                Promise::P5,
                format!("{name} was at generation={generation}, which denies it"),
            ));
        }
    }
    if flow.is_hostile || allows(newest..=newest) {
        return Ok(());
    }
    // The packet outlived a removal. One of the open changes that removed it has to name the pair.
    let may_name_pair = |verdicts: &Verdicts, pair| {
        (oldest + 1..=newest).filter(|&version| verdicts.is_closed_by(version)).any(|version| {
            let list = open_flows.get(&version).into_iter().flatten().rfind(|list| list.0 < from);
            list.is_none_or(|list| list.1.contains(&pair))
        })
    };
    match may_name_pair(verdicts, [flow.source, flow.destination])
        || is_reply && may_name_pair(reverse_verdicts, [flow.destination, flow.source])
    {
        true => Ok(()),
        false => {
            Err((Promise::P2, "the change that removed it did not list the pair as open".into()))
        }
    }
}
