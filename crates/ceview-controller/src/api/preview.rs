//! Dry runs. The action is applied to a copy of the state, so the preview, and any refusal, come
//! from the code that would run it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use ceview_api::{AddressMap, AddressMove, Collision, FlowChange, FlowDiff, NodeState, Preview};
use ceview_model::{Addresses, ChangeId, NodeId};
use ceview_policy::diff_texts;
use ceview_rollout::{
    Action, ChangeKind, ChangeState, Command, Entry, Hold, Mesh, NodeSelection, OpenFlow,
    PartSummary, PendingResponse, Progress, Refusal, Reply, Request, ResponseKind, Stamp,
};

use super::context::get_unix_ms;
use super::convert::{describe_address_plan, get_node_state, to_change_kind};
use super::old_addresses::list_old_address_uses;
use super::paging::resolve_limit;
use super::policy_queries::{iter_unrevoked_nodes, to_flow_diff};
use super::progress::{
    describe_flows, describe_hold, describe_restore_holds, describe_stragglers, get_known_node,
    list_awaited_nodes,
};

/// Previews `request`, which `before` has prepared.
pub fn preview_request(before: &Mesh, request: Request) -> Result<Preview, Refusal> {
    let Action::ApplyPolicy(change) = &request.action else {
        let flows = diff_requested_flows(before, &request.action)?;
        let holds_queue = check_stage_end(before, &request).is_some();
        return Ok(Preview { flows, holds_queue, ..simulate_request(before, request)? });
    };
    let ended = end_staged_change(before)?;
    let before = ended.as_ref().unwrap_or(before);
    let compare = || diff_requested_flows(before, &request.action);
    let (flows, preview) = run_in_parallel(compare, || simulate_request(before, request.clone()));
    let is_unchanged = before.find_identical_change(change, &request.actor).is_some();
    let holds_queue = before.check_queue_hold(&request.action).is_some();
    let retag_count = change.retags.len() as u64;
    Ok(Preview { flows: flows?, retag_count, is_unchanged, holds_queue, ..preview? })
}

/// Returns `mesh` with only the new version of the selected part's staged change in force, if it has one. A
/// later change is previewed on that.
fn end_staged_change(mesh: &Mesh) -> Result<Option<Mesh>, Refusal> {
    let Some(id) = mesh.find_staged_change() else { return Ok(None) };
    let mut copy = mesh.clone();
    let advance = Action::Advance { id, selection: NodeSelection::All };
    // Each of these is refused if the change is past it.
    for action in [Action::StartChange(id), advance, Action::Confirm(id)] {
        copy = apply_to_copy(&copy, Request::new(0, "dry run", action)).map_or(copy, |it| it.0);
    }
    Ok(Some(copy.select_part(mesh.get_selected_part())?.into_owned()))
}

/// Returns the flows that the prepared `action` opens or closes in some state of the other parts' queues,
/// if it is a rule change, or starts or ends an access grant.
fn diff_requested_flows(mesh: &Mesh, action: &Action) -> Result<Option<FlowDiff>, Refusal> {
    let is_compared =
        matches!(action, Action::ApplyPolicy(_) | Action::GrantAccess(_) | Action::RevokeAccess(_));
    let transition = is_compared.then(|| mesh.plan_transition(action)).transpose()?;
    let Some(transition) = transition.flatten() else { return Ok(None) };
    let nodes = Vec::from_iter(iter_unrevoked_nodes(mesh));
    let is_incomplete = !transition.has_every_state();
    let mut diff = ceview_policy::FlowDiff { is_incomplete, ..Default::default() };
    transition.compare_last_step(|versions @ [(old_rules, _), (new_rules, _)]| {
        let [old, new] = versions.map(|(_, identities)| {
            Vec::from_iter(nodes.iter().map(|node| node.to_subject(identities)))
        });
        diff.merge_alternative(ceview_policy::diff_flows((old_rules, &old), (new_rules, &new)));
    });
    Ok(Some(to_flow_diff(&diff)))
}

/// Refuses the prepared `action` if it opens flows for more than `max_count` pairs of nodes.
pub fn check_opened_pairs(mesh: &Mesh, action: &Action, max_count: u64) -> Result<(), Refusal> {
    let FlowDiff { opened, opened_pair_count, is_incomplete, .. } =
        diff_requested_flows(mesh, action)?
            .ok_or_else(|| Refusal::invalid("max_opened applies only to rule changes"))?;
    let message = match opened.first() {
        Some(FlowChange { source, destination, .. }) if opened_pair_count > max_count => format!(
            "the change would open flows for pairs of nodes: {opened_pair_count} exceed the limit of {max_count}, most of them from {source} to {destination}"
        ),
        _ if is_incomplete => format!(
            "cannot verify the limit of {max_count} opened pairs: the comparison reached its work limit"
        ),
        _ => return Ok(()),
    };
    Err(Refusal::conflict(message).with_help("a dry run without the limit lists the flows"))
}

fn run_in_parallel<First: Send, Second>(
    first: impl FnOnce() -> First + Send,
    second: impl FnOnce() -> Second,
) -> (First, Second) {
    std::thread::scope(|scope| {
        let (first, second) = (scope.spawn(first), second());
        (first.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), second)
    })
}

fn simulate_request(before: &Mesh, mut request: Request) -> Result<Preview, Refusal> {
    let mut preview = Preview::default();
    let (mut after, change_id) = apply_to_copy(before, request.clone())?;
    let mut events = after.iter_events_after(before.last_event_sequence());
    preview.description = events.next().map_or("change nothing".into(), |it| it.message.clone());
    drop(events);
    preview.text_diff = diff_saved_texts(before, &after);
    preview.released_changes = list_released_changes(before, &after);
    let Some(id) = change_id else { return Ok(preview) };

    if let (Action::ApplyPolicy(change), ChangeState::Queued) =
        (&mut request.action, after.get_change(id)?.state)
    {
        preview.is_queued = true;
        if let Some(Hold::EarlierChange(earlier)) = after.get_progress(id).hold {
            preview.queued_behind = Some(earlier.0);
        }
        change.is_overlapping = true;
        (after, _) = apply_to_copy(before, request.clone())?;
    }
    preview.restore_holds = describe_restore_holds(&after, id);
    let change = after.get_change(id)?;
    if let Some(plan) = after.get_address_plan(id) {
        preview.hold = after.get_renumber_hold().map(|hold| describe_hold(&after, id, hold));
        if before.get_address_plan(id).is_none() {
            let collisions = before.list_collisions(plan).into_iter().map(|collision| Collision {
                kind: collision.dependency.kind.to_string(),
                network: collision.dependency.network,
                node: collision.node_id.map(|it| get_known_node(before, it).name().to_string()),
            });
            preview.collisions = collisions.collect();
        }
    }
    let (address_map, (stragglers, open_flows, open_flow_count)) = run_in_parallel(
        || describe_moves(before, &after, id, &request.action),
        || {
            let progress = predict_stragglers(&after, id, change.kind);
            let (flows, limit) = (&progress.open_flows, resolve_limit(None));
            let stragglers =
                describe_stragglers(&after, list_awaited_nodes(&after, id, &progress), limit);
            (stragglers, describe_flows(&after, flows, limit), flows.len() as u64)
        },
    );
    let audience_count = match (&request.action, &address_map) {
        (Action::Advance { .. } | Action::Revert { .. }, Some(map)) => map.moves.len() as u64,
        (Action::Advance { .. } | Action::Revert { .. }, None)
            if change.kind != ChangeKind::Policy =>
        {
            before.count_held_nodes(id).abs_diff(after.count_held_nodes(id))
        }
        _ => change.audience_count,
    };
    let kind = Some(to_change_kind(change.kind));
    if matches!(request.action, Action::ApproveRetire(_)) && change.kind == ChangeKind::Renumber {
        preview.old_address_uses = Some(list_old_address_uses(before, id));
    }
    // Freeing a copy in which every node has changed takes as long as describing it.
    tokio::task::spawn_blocking(move || drop(after));
    Ok(Preview {
        kind,
        audience_count,
        address_map,
        stragglers,
        open_flows,
        open_flow_count,
        ..preview
    })
}

/// Joins the diffs of all parts whose saved text changes. Each but that of the selected part has a header.
fn diff_saved_texts(before: &Mesh, after: &Mesh) -> Option<String> {
    let new_texts = BTreeMap::from_iter(after.iter_parts().map(|it| (it.name, &it.saved.text)));
    let diffs = before.iter_parts().filter_map(|PartSummary { name, saved, .. }| {
        let diff = diff_texts(&saved.text, new_texts.get(name).filter(|it| ***it != saved.text)?);
        Some(match name == before.get_selected_part() {
            true => diff,
            false => format!("--- part {name}\n+++ part {name}\n{diff}"),
        })
    });
    diffs.reduce(|joined, diff| joined + &diff)
}

fn list_released_changes(before: &Mesh, after: &Mesh) -> Vec<u64> {
    let released = before.iter_open_changes().filter(|change| {
        after.get_change(change.id).is_ok_and(|it| {
            it.state == ChangeState::Complete
                || it.state == ChangeState::Aborted && change.is_aborting
                || it.generation.is_some() && change.generation.is_none()
        })
    });
    released.map(|change| change.id.0).collect()
}

/// Returns the addresses that `action` changes in the renumber `id`.
fn describe_moves(
    before: &Mesh,
    after: &Mesh,
    id: ChangeId,
    action: &Action,
) -> Option<AddressMap> {
    let plan = after.get_address_plan(id)?;
    let (selection, get_next): (_, fn(Addresses) -> Ipv4Addr) = match action {
        Action::Advance { selection, .. } => (selection, Addresses::target),
        Action::Revert { selection, .. } => (selection, Addresses::original),
        Action::Renumber(_) | Action::Abort(_) => {
            return Some(describe_address_plan(after, id, plan));
        }
        _ => return None,
    };
    let moves = before.select_stage(id, selection).ok()?.0.into_iter().filter_map(|node_id| {
        let node = get_known_node(before, node_id);
        let (old, new) = (node.record.addresses.active(), get_next(node.record.addresses));
        (old != new).then(|| AddressMove { name: Some(node.name().to_string()), old, new })
    });
    Some(AddressMap {
        old_range: plan.old_range,
        new_range: plan.new_range,
        moves: moves.collect(),
    })
}

fn apply_command(mesh: &mut Mesh, command: Command) -> Reply {
    let stamp = Stamp { clock_id: rand::random(), monotonic_ms: 0, unix_ms: get_unix_ms() };
    mesh.apply(&Entry { stamp, command }, &mut ())
}

fn apply_to_copy(mesh: &Mesh, request: Request) -> Result<(Mesh, Option<ChangeId>), Refusal> {
    let request = Request { idempotency_key: rand::random(), message: None, ..request };
    let mut copy = mesh.clone();
    let change_id = match apply_command(&mut copy, Command::Operate(Box::new(request))) {
        Reply::Operated(outcome) => outcome?,
        Reply::Applied | Reply::Enrolled(_) => None,
    };
    if copy.advance_recovery_early() {
        apply_command(&mut copy, Command::Tick);
    }
    // One entry starts only a part of a long queue.
    let mut previous_count = 0;
    while let count @ 1.. = count_queued_changes(&copy)
        && (copy.finish_slices() || count != previous_count)
    {
        previous_count = count;
        apply_command(&mut copy, Command::Tick);
    }
    Ok((copy, change_id))
}

fn count_queued_changes(mesh: &Mesh) -> usize {
    mesh.iter_parts().map(|part| part.queued_count).sum()
}

/// Returns whether a rollback to version `target_id` would start at once, and leave no flow that
/// holds the queue.
pub fn predict_rollback_release(mesh: &Mesh, target_id: ChangeId) -> Result<bool, Refusal> {
    let action = Action::ApplyPolicy(mesh.plan_rollback(target_id)?.0);
    let request = mesh.prepare_request(Request::new(0, "dry run", action))?;
    let (after, Some(id)) = apply_to_copy(mesh, request)? else { return Ok(false) };
    Ok(after.get_change(id)?.state != ChangeState::Queued
        && !predict_stragglers(&after, id, ChangeKind::Policy).open_flows.iter().any(holds_queue))
}

/// Returns a warning if `request` is the last step of a staged change, and keeps later changes queued
/// because it removes a flow between two offline nodes.
pub fn check_stage_end(mesh: &Mesh, request: &Request) -> Option<String> {
    let (Action::Advance { id, selection: NodeSelection::All }
    | Action::Confirm(id)
    | Action::Abort(id)) = request.action
    else {
        return None;
    };
    let change = mesh.get_change(id).ok()?;
    if mesh.settings().is_overlapping || mesh.summarize_stage(change).is_none() {
        return None;
    }
    let offline_pairs = foldhash::HashSet::from_iter(mesh.list_offline_pairs());
    if offline_pairs.is_empty() {
        return None;
    }
    let (after, _) = apply_to_copy(mesh, request.clone()).ok()?;
    if after.summarize_stage(after.get_change(id).ok()?).is_some() {
        return None;
    }
    let flows = predict_stragglers(&after, id, ChangeKind::Policy).open_flows;
    let pairs = flows.iter().filter(|it| holds_queue(it)).map(|it| [it.source, it.destination]);
    let pairs = BTreeSet::from_iter(pairs.filter(|pair| offline_pairs.contains(pair)));
    mesh.describe_queue_hold(&change.part, &Vec::from_iter(pairs))
}

pub fn holds_queue(flow: &OpenFlow) -> bool {
    !flow.is_suspected && !flow.is_from_revoked_node() && flow.countdown_end.is_none()
}

/// Returns what change `id` would still wait for after every live node has done its part.
fn predict_stragglers(mesh: &Mesh, id: ChangeId, kind: ChangeKind) -> Progress {
    let is_removal =
        matches!(kind, ChangeKind::Policy | ChangeKind::Access | ChangeKind::Revocation);
    let is_absent = |node_id| {
        let node = get_known_node(mesh, node_id);
        get_node_state(mesh, node) != NodeState::Live
            || is_removal && node.has_replaced_instance(mesh.now())
    };
    let since = mesh.now();
    let build_response =
        |node_id, kind| PendingResponse { node_id, kind, since, late_since: Some(since) };
    if kind == ChangeKind::Policy {
        let open_flows = mesh.predict_open_flows(id, is_absent);
        let awaited = open_flows.iter().filter(|flow| !flow.is_from_revoked_node());
        let mut ends =
            BTreeSet::from_iter(awaited.flat_map(|flow| [flow.source, flow.destination]));
        ends.extend(mesh.iter_unsynced_node_ids().filter(|&node_id| is_absent(node_id)));
        let responses = ends.into_iter().map(|end| build_response(end, ResponseKind::Ack));
        return Progress {
            pending_responses: responses.collect(),
            open_flows,
            ..Progress::default()
        };
    }
    let mut progress = mesh.get_progress(id);
    progress.pending_responses.retain(|response| is_absent(response.node_id));
    progress.open_flows.retain(|flow| is_absent(flow.destination));
    if kind == ChangeKind::Access {
        let exposed = mesh.list_exposed_pairs(id);
        progress
            .open_flows
            .retain(|it| is_absent(it.source) || exposed.contains(&[it.source, it.destination]));
        let ends = BTreeSet::from_iter(
            progress.open_flows.iter().flat_map(|it| [it.source, it.destination]),
        );
        progress.pending_responses.retain(|response| ends.contains(&response.node_id));
    }
    // An old key is retired only once the owner's peers have confirmed the new one (R12).
    if kind == ChangeKind::KeyRotation {
        let is_rotating = |node_id: NodeId| mesh.get_rotation(node_id) == Some(id);
        let peers = mesh.iter_nodes().filter(|node| {
            node.is_active()
                && is_absent(node.id())
                && !is_rotating(node.id())
                && mesh.iter_peers(node.id()).any(is_rotating)
        });
        let responses = peers.map(|node| build_response(node.id(), ResponseKind::Confirmation));
        progress.pending_responses.extend(responses);
    }
    progress
}
