//! P4, first half: an old address or key is retired only after its users have the new one.

use super::Context;
use super::cut_off::is_cut_off_between;
use crate::history::FlowHistory;
use crate::node::{Credential, NodeHistory};
use crate::report::{Findings, Promise};
use crate::{ChangeKind, NodeEvent, NodeIndex, Timestamp};

/// A node dropped an old address or key while replaying generations.
struct Retirement {
    credential: Credential,
    retired_at: Timestamp,
    /// When the node switched, and the lowest generation that can have carried the switch. `None`
    /// if one update switched and retired, so that the node itself cannot have confirmed.
    switch: Option<(Timestamp, u64)>,
}

pub(super) fn check_retirements(context: &Context, findings: &mut Findings) {
    let history = context.history;
    let retirements: Vec<Vec<Retirement>> = (history.nodes.iter())
        .map(|node| {
            [Credential::Address, Credential::Key]
                .into_iter()
                .flat_map(|one| list_retirements(node, one))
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
                if is_stranded(context, record, peer, retirement) {
                    add_violation(owner, retirement, peer);
                }
            }
        }
    }
}

fn is_stranded(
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

fn list_retirements(node: &NodeHistory, credential: Credential) -> Vec<Retirement> {
    let mut retirements = Vec::new();
    let (mut previous_active, mut switch) = (None, None);
    // The first generation of the last update, or `None` after a start or a snapshot.
    let mut first_generation = None;
    for &(time, ref event) in &node.events {
        match event {
            NodeEvent::Applied { from, .. } => first_generation = Some(from.generation + 1),
            NodeEvent::Started { .. } => first_generation = None,
            NodeEvent::Snapshot { .. } => (first_generation, switch) = (None, None),
            _ => {}
        }
        let Some((active, standby)) = credential.read_values(event) else { continue };
        let has_switched = previous_active.replace(active).is_some_and(|old| old != active);
        let Some(generation) = first_generation else {
            // A switch outlasts a restart, unless the disk is from before it.
            switch = switch.filter(|_| !has_switched);
            continue;
        };
        let retirement = |switch| Retirement { credential, retired_at: time, switch };
        match (has_switched, standby) {
            (true, Some(_)) => switch = Some((time, generation)),
            (true, None) => retirements.push(retirement(None)),
            (false, None) if switch.is_some() => retirements.push(retirement(switch.take())),
            (false, _) => {}
        }
    }
    retirements
}
