//! P4, first half: an old address or key is retired only after its users have the new one.

use super::Context;
use super::cut_off::{find_entitlement, get_earliest_lease_end, is_cut_off_between};
use crate::changes::Change;
use crate::faults::Fault;
use crate::history::FlowHistory;
use crate::node::{Credential, NodeHistory};
use crate::report::{Findings, Promise};
use crate::{ChangeKind, FaultKind, NodeEvent, NodeIndex, Timestamp};

/// A node dropped an old address or key, in an update or in a snapshot.
struct Retirement {
    credential: Credential,
    retired_at: Timestamp,
    /// When the node switched, and the lowest generation that can have carried the switch. `None`
    /// if one update switched and retired, so that the node itself cannot have confirmed.
    switch: Option<(Timestamp, u64)>,
}

pub(super) fn check_retirements(context: &Context, findings: &mut Findings) {
    let history = context.history;
    let retirements: Vec<Vec<Retirement>> = (0..history.nodes.len() as NodeIndex)
        .map(|node| {
            [Credential::Address, Credential::Key]
                .into_iter()
                .flat_map(|one| list_retirements(context, node, one))
                .collect()
        })
        .collect();
    let mut add_violation = |owner: NodeIndex, retirement: &Retirement, user: NodeIndex| {
        findings.add(Promise::P4, || {
            let [owner, user] = [owner, user].map(|node| history.get_node(node).get_name());
            let (credential, time) =
                (retirement.credential, history.format_time(retirement.retired_at));
            format!(
                "node={owner} retired its {credential} at {time}, before {user} had the new one"
            )
        });
    };
    for (owner, list) in (0..).zip(&retirements) {
        for retirement in list.iter().filter(|retirement| retirement.switch.is_none()) {
            add_violation(owner, retirement, owner);
        }
    }
    for record in &history.flows {
        let flow = record.get_declaration();
        for (owner, peer) in [(flow.source, flow.destination), (flow.destination, flow.source)] {
            for retirement in &retirements[owner as usize] {
                if has_bootstrap_failed(context, record, peer, retirement) {
                    add_violation(owner, retirement, peer);
                }
            }
        }
    }
}

fn has_bootstrap_failed(
    context: &Context,
    flow: &FlowHistory,
    peer: NodeIndex,
    retirement: &Retirement,
) -> bool {
    let Some((switched_at, generation)) = retirement.switch else { return false };
    let (node, retired_at) = (context.history.get_node(peer), retirement.retired_at);
    if node.may_have_reached(generation, retired_at + context.history.clock_error) {
        return false;
    }
    let verdicts = &context.reference.verdicts[flow.get_declaration().flow as usize];
    let is_user = flow.stopped_at.is_none_or(|time| time > retired_at)
        && flow.deliveries[0].first().is_some_and(|first| first.delivered_at < switched_at)
        && verdicts.allows_any(context.versions.get_range(retired_at, retired_at))
        && !has_missed_aborted_renumber(context, node, retirement);
    let is_revoked = context.changes.revoked_at.get(&peer).is_some_and(|&time| time < retired_at);
    is_user && !is_revoked && !is_cut_off_between(context, peer, switched_at, retired_at)
}

/// An abort retires the new addresses, to which a peer that never switched has never sent (R14).
fn has_missed_aborted_renumber(
    context: &Context,
    peer: &NodeHistory,
    retirement: &Retirement,
) -> bool {
    let get_active = |time| peer.get_values(Credential::Address, time).map(|values| values.0);
    let renumbers = context.changes.iter_kind(ChangeKind::Renumber);
    let renumber = renumbers.filter(|change| change.requested_at < retirement.retired_at).last();
    retirement.credential == Credential::Address
        && renumber.is_some_and(|change| {
            change.is_aborted()
                && get_active(change.requested_at) == get_active(retirement.retired_at)
        })
}

fn list_retirements(
    context: &Context,
    owner: NodeIndex,
    credential: Credential,
) -> Vec<Retirement> {
    let mut retirements = Vec::new();
    let (mut previous_active, mut switch) = (None, None);
    // The update or snapshot that the values come from, or `None` after a start.
    let mut origin = None;
    for &(time, ref event) in &context.history.get_node(owner).events {
        match event {
            NodeEvent::Applied { .. } | NodeEvent::Snapshot { .. } => origin = Some(event),
            NodeEvent::Started { head: Some(_) } => origin = None,
            // A replacement has none of the old values to retire.
            NodeEvent::Started { head: None } => (previous_active, switch) = (None, None),
            _ => {}
        }
        let Some((active, standby)) = credential.read_values(event) else { continue };
        let has_switched = previous_active.replace(active).is_some_and(|old| old != active);
        let retirement = |switch| Retirement { credential, retired_at: time, switch };
        match (origin, has_switched, standby) {
            // A switch outlasts a restart, unless the disk is from before it.
            (None, ..) => switch = switch.filter(|_| !has_switched),
            (Some(NodeEvent::Applied { .. }), true, None) => retirements.push(retirement(None)),
            (Some(NodeEvent::Applied { from, .. }), true, _) => {
                switch = Some((time, from.generation + 1))
            }
            (Some(_), true, _) => switch = estimate_missed_switch(context, owner, credential, time),
            (Some(_), false, _) => {}
        }
        if origin.is_some() && standby.is_none() && switch.is_some() {
            retirements.push(retirement(switch.take()));
        }
    }
    retirements
}

/// Bounds from below the time and the generation of a switch that `owner` got in a snapshot at
/// `time`. A node that was away from before the request is switched only when it is cut off.
fn estimate_missed_switch(
    context: &Context,
    owner: NodeIndex,
    credential: Credential,
    time: Timestamp,
) -> Option<(Timestamp, u64)> {
    let history = context.history;
    let changes = context.changes.saved.values().filter(|change| {
        Credential::from_kind(change.get_kind()) == Some(credential) && change.requested_at < time
    });
    let estimate_switch = |absence: &Fault| {
        let is_open =
            |change: &&Change| change.find_end().is_none_or(|ended_at| ended_at > absence.start);
        let requested_at =
            changes.clone().find(is_open).or(changes.clone().next_back())?.requested_at;
        let cut_off =
            find_entitlement(context, owner, absence).filter(|_| absence.start < requested_at);
        Some(cut_off.map_or(requested_at, |times| requested_at.max(*times.start()).min(time)))
    };
    let mut absences = Vec::from_iter(
        history.iter_faults(owner).filter(|fault| fault.blocks_control() && fault.start < time),
    );
    // Of faults that overlap, each can be the one that cut the node off. So can an earlier one from
    // which the node is still recovering, if it has got no update since, or has not renewed its lease.
    let mut absent_since = absences.last()?.start;
    absences.sort_by_key(|fault| std::cmp::Reverse(fault.end));
    let returned_at = absences[0].end;
    let overlapping = absences.into_iter().take_while(|fault| {
        let has_returned = history.get_node(owner).events.iter().any(|(event_time, event)| {
            (fault.end..absent_since).contains(event_time)
                && matches!(event, NodeEvent::Applied { .. } | NodeEvent::Snapshot { .. })
        });
        let renewed_lease_end = get_earliest_lease_end(context, absent_since).min(returned_at);
        let has_returned = has_returned && !has_lease_expired(context, owner, renewed_lease_end);
        let cut_off = find_entitlement(context, owner, fault).filter(|_| !has_returned);
        let is_overlapping =
            fault.end >= absent_since || cut_off.is_some_and(|times| *times.end() >= absent_since);
        absent_since = absent_since.min(fault.start);
        is_overlapping
    });
    let switched_at = overlapping.filter_map(estimate_switch).min()?;
    Some((switched_at, history.get_newest_generation(switched_at - history.clock_error) + 1))
}

/// Returns whether `node` has stopped forwarding before `time` while it ran, and has not resumed by then.
fn has_lease_expired(context: &Context, node: NodeIndex, time: Timestamp) -> bool {
    let events = &context.history.get_node(node).events;
    let mut states =
        events.iter().filter(|it| it.0 < time && matches!(it.1, NodeEvent::Forwarding(_)));
    let Some(&(stopped_at, NodeEvent::Forwarding(false))) = states.next_back() else {
        return false;
    };
    let mut faults = context.history.iter_faults(node);
    !faults.any(|it| it.kind == FaultKind::NodeDown && (it.start..=it.end).contains(&stopped_at))
}
