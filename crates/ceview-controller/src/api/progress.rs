//! Describes what an open change waits for, with names, times and the commands that resolve it.

use ceview_api::{
    Change, ChangeDetail, ChangeState, Hold, HoldKind, LaggingNodes, NodeState, OldKey, OpenFlow,
    Step, Straggler, Stragglers, UNKNOWN_END_UNIX_MS,
};
use ceview_model::{ChangeId, NodeId, Service};
use ceview_rollout::{self as rollout, Mesh, PendingResponse, Progress, Wait, format_examples};

use super::convert::get_node_state;
use super::remedies::list_remedies;

/// `limit` bounds the lists of stragglers and flows, but not their counts.
pub fn describe_progress(
    mesh: &Mesh,
    change: Change,
    progress: &Progress,
    limit: usize,
) -> ChangeDetail {
    let id = ChangeId(change.id);
    let steps = progress.steps.iter().map(|step| Step {
        name: step.name.into(),
        done_count: step.done_count,
        total_count: step.total_count,
    });
    let cut_off_nodes = || mesh.get_change(id).into_iter().flat_map(|it| &it.cut_off_nodes);
    let get_name = |node_id| get_known_node(mesh, node_id).get_unique_name();
    let old_keys = progress.old_keys.iter().take(limit);
    let old_keys = old_keys.map(|it| OldKey {
        node: get_name(it.owner),
        peer: it
            .peer
            .map(get_name)
            .or_else(|| it.has_lost_peer.then(|| rollout::Node::LOST_NODES_NAME.into())),
    });
    let awaited = list_awaited_nodes(mesh, id, progress);
    let mut hold = progress.hold.map(|hold| describe_hold(mesh, id, hold));
    // The queue waits only for its own flows, which can close before the earlier change completes.
    if let Some(hold) = hold.as_mut().filter(|it| it.change.is_some())
        && change.state == ChangeState::Queued
        && let Some(end) = progress.open_flows.iter().map(|it| predict_flow_end(mesh, it)).max()
    {
        hold.until_unix_ms = Some(end).filter(|&end| end != UNKNOWN_END_UNIX_MS);
    }
    let (restore_holds, flows) = (describe_restore_holds(mesh, id), &progress.open_flows);
    // Clients poll with `limit` 0, and a remedy can cost a dry run.
    let remedies = match limit {
        0 => Vec::new(),
        _ => list_remedies(mesh, &change, hold.as_ref(), &restore_holds, &awaited, flows),
    };
    ChangeDetail {
        remedies,
        restore_holds,
        change,
        steps: steps.collect(),
        hold,
        stragglers: describe_stragglers(mesh, awaited, limit),
        open_flows: describe_flows(mesh, flows, limit),
        open_flow_count: flows.len() as u64,
        suspected_flow_count: flows.iter().filter(|flow| flow.is_suspected).count() as u64,
        cut_off_nodes: cut_off_nodes().take(limit).map(ToString::to_string).collect(),
        cut_off_count: cut_off_nodes().count() as u64,
        old_keys: old_keys.collect(),
        old_key_count: progress.old_keys.len() as u64,
        lagging_nodes: Some(describe_lagging_nodes(mesh, id, limit)),
    }
}

pub fn describe_restore_holds(mesh: &Mesh, id: ChangeId) -> Vec<Hold> {
    mesh.list_restore_holds(id).into_iter().map(|hold| describe_hold(mesh, id, hold)).collect()
}

/// Describes at most `limit` of `flows`, with the suspected ones last.
pub fn describe_flows(mesh: &Mesh, flows: &[rollout::OpenFlow], limit: usize) -> Vec<OpenFlow> {
    let select = |is_suspected| flows.iter().filter(move |flow| flow.is_suspected == is_suspected);
    select(false).chain(select(true)).take(limit).map(|flow| describe_flow(mesh, flow)).collect()
}

fn describe_lagging_nodes(mesh: &Mesh, id: ChangeId, limit: usize) -> LaggingNodes {
    let is_live = |node: &rollout::Node| get_node_state(mesh, node) == NodeState::Live;
    let mut nodes = mesh.list_lagging_nodes(id);
    nodes.sort_by_cached_key(|node| std::cmp::Reverse((is_live(node), node.offline_since)));
    LaggingNodes {
        names: nodes.iter().take(limit).map(|node| node.name().to_string()).collect(),
        total_count: nodes.len() as u64,
        live_count: nodes.partition_point(|node| is_live(node)) as u64,
    }
}

pub fn get_known_node(mesh: &Mesh, node_id: NodeId) -> &rollout::Node {
    mesh.get_node(node_id).expect("the state refers only to its own nodes")
}

pub fn describe_hold(mesh: &Mesh, id: ChangeId, hold: rollout::Hold) -> Hold {
    let build = |kind, message: &str, command| Hold {
        kind,
        message: message.into(),
        change: None,
        until_unix_ms: None,
        command,
    };
    let is_adoption = mesh.get_open_adoption_id() == Some(id);
    match hold {
        rollout::Hold::Drain { ends_at } if is_adoption => Hold {
            until_unix_ms: Some(mesh.to_unix_ms(ends_at)),
            ..build(HoldKind::Drain, "the nodes have time to report tunnels that do not work", None)
        },
        rollout::Hold::RetireApproval if is_adoption => build(
            HoldKind::RetireApproval,
            "an operator has to approve retiring the old mesh",
            Some(format!("ceview change approve-retire {id}")),
        ),
        rollout::Hold::UnenrolledMachines { node_count } => build(
            HoldKind::Stage,
            &format!("reserved nodes that have to enroll or be removed: {node_count}"),
            Some("ceview node list --state reserved".into()),
        ),
        rollout::Hold::Fallbacks { node_count } => build(
            HoldKind::Stage,
            &format!("nodes with a peer that has no tunnel and uses the old mesh: {node_count}"),
            None,
        ),
        rollout::Hold::EarlierChange(earlier) => {
            let awaited = list_awaited_nodes(mesh, earlier, &mesh.get_progress(earlier));
            let part =
                mesh.get_change(earlier).ok().and_then(|it| super::parts::to_part_field(&it.part));
            let owner = part.map(|name| format!(" of part {name}")).unwrap_or_default();
            let message = format!("change {earlier}{owner} is still open");
            Hold {
                change: Some(earlier.0),
                until_unix_ms: describe_stragglers(mesh, awaited, 0)
                    .until_unix_ms
                    .filter(|&time| time != UNKNOWN_END_UNIX_MS),
                ..build(
                    HoldKind::EarlierChange,
                    &message,
                    Some(format!("ceview change show {earlier}")),
                )
            }
        }
        rollout::Hold::Drain { ends_at } => Hold {
            until_unix_ms: Some(mesh.to_unix_ms(ends_at)),
            ..build(HoldKind::Drain, "packets to old addresses are draining", None)
        },
        rollout::Hold::Stage { node_count } => build(
            HoldKind::Stage,
            &format!("an operator has to advance {node_count} of the nodes"),
            Some(format!("ceview change advance {id} --tag TAG")),
        ),
        rollout::Hold::StagedRules { node_count: 0 } => build(
            HoldKind::Stage,
            "an operator has to end the stage, which keeps the old rules for nodes that enroll later",
            Some(format!("ceview change advance {id} --all")),
        ),
        rollout::Hold::StagedRules { node_count } => build(
            HoldKind::Stage,
            &format!("an operator has to advance {node_count} of the destinations"),
            Some(format!("ceview change advance {id} --all")),
        ),
        rollout::Hold::ReopenedFlows { node_count } => build(
            HoldKind::EarlierChange,
            &format!(
                "destinations that lack an earlier removal, and would accept a staged flow before their advance: {node_count}"
            ),
            None,
        ),
        rollout::Hold::Confirmation { revert_at } => Hold {
            until_unix_ms: Some(mesh.to_unix_ms(revert_at)),
            ..build(
                HoldKind::Stage,
                "an operator has to confirm the change, or it is undone",
                Some(format!("ceview change confirm {id}")),
            )
        },
        rollout::Hold::Listeners => {
            let (devices, nodes): (Vec<_>, Vec<_>) =
                mesh.list_listeners().into_iter().partition(|it| mesh.get_device(it.0).is_some());
            let get_name = |node_id| get_known_node(mesh, node_id).name();
            let nodes = nodes.into_iter().map(|(node_id, listeners)| {
                let services =
                    listeners.iter().map(|it| Service::format_port(it.protocol, it.port));
                format!("{} ({})", get_name(node_id), format_examples(services, " "))
            });
            let causes = [
                (
                    "services listen only on the address that is going away, on",
                    format_examples(nodes, ", "),
                ),
                (
                    "the route for the new range to the gateway is missing on",
                    format_examples(devices.iter().map(|it| get_name(it.0)), ", "),
                ),
            ];
            let causes = causes.iter().filter(|(_, names)| !names.is_empty());
            build(
                HoldKind::Listeners,
                &Vec::from_iter(causes.map(|(cause, names)| format!("{cause} {names}"))).join("; "),
                Some(format!("ceview change advance {id} --node NAME")),
            )
        }
        rollout::Hold::LostHistory { node_count } => build(
            HoldKind::LostHistory,
            &format!("nodes that may still run the history that a restore lost: {node_count}"),
            None,
        ),
        rollout::Hold::LostNodes { lease_end } => Hold {
            until_unix_ms: lease_end.map(|time| mesh.to_unix_ms(time)),
            ..build(
                HoldKind::LostHistory,
                "nodes that enrolled after the restored backup may still run",
                Some(format!("ceview node confirm-down {}", rollout::Node::LOST_NODES_NAME)),
            )
        },
        rollout::Hold::LostLeases => {
            let names = mesh.iter_unconfirmed_nodes().map(rollout::Node::get_unique_name);
            let names = format_examples(names, ", ");
            build(
                HoldKind::LostHistory,
                &format!(
                    "nodes that may hold a longer lease from settings that a restore lost: {names}"
                ),
                Some("ceview node confirm-down NAME...".into()),
            )
        }
        rollout::Hold::RetireApproval => build(
            HoldKind::RetireApproval,
            "an operator has to approve retiring the old addresses",
            Some(format!("ceview change approve-retire {id}")),
        ),
        rollout::Hold::CutOffApproval => build(
            HoldKind::CutOffApproval,
            "the deadline would cut off most of the fleet, which an operator has to approve",
            Some(format!("ceview change approve-cut-off {id}")),
        ),
    }
}

/// A node, or an earlier instance of it, that a change waits for.
pub struct AwaitedNode<'a> {
    pub node: &'a rollout::Node,
    pub response: PendingResponse,
    pub wait: Wait,
    until_unix_ms: u64,
}

impl AwaitedNode<'_> {
    pub fn get_name(&self) -> String {
        match self.wait.is_for_earlier_instance {
            true => self.node.get_earlier_instance_name(),
            false => self.node.get_unique_name(),
        }
    }
}

/// The longest-waiting node is first.
pub fn list_awaited_nodes<'a>(
    mesh: &'a Mesh,
    id: ChangeId,
    progress: &Progress,
) -> Vec<AwaitedNode<'a>> {
    let is_removal = mesh.get_change(id).is_ok_and(|change| {
        matches!(change.kind, rollout::ChangeKind::Policy | rollout::ChangeKind::Revocation)
    });
    let flow_ends = index_flow_ends(mesh, id, progress);
    let waits = progress.pending_responses.iter().zip(mesh.predict_waits(id, progress));
    let mut awaited = Vec::from_iter(waits.map(|(&response, wait)| {
        let node = get_known_node(mesh, response.node_id);
        let needs_file = response.kind == rollout::ResponseKind::ClientKey;
        let until_unix_ms = match is_removal && (needs_file || mesh.has_unknown_lease(node)) {
            true => UNKNOWN_END_UNIX_MS,
            false => mesh.to_unix_ms(wait.ends_at),
        };
        let flow_end =
            flow_ends.get(&node.id()).filter(|_| get_node_state(mesh, node) != NodeState::Live);
        let until_unix_ms = flow_end.map_or(until_unix_ms, |&end| end.min(until_unix_ms));
        AwaitedNode { node, response, wait, until_unix_ms }
    }));
    // A copy of a short name is compared without reading its node.
    awaited.sort_by_cached_key(|it| (it.response.since, it.node.name().clone()));
    awaited
}

/// Returns when the last open flow of each node closes, if only those flows make change `id` wait for
/// an absent node. The lease of the other end can close a flow first.
fn index_flow_ends(
    mesh: &Mesh,
    id: ChangeId,
    progress: &Progress,
) -> foldhash::HashMap<NodeId, u64> {
    let mut flow_ends = foldhash::HashMap::default();
    if !mesh.get_change(id).is_ok_and(|it| it.kind == rollout::ChangeKind::Policy) {
        return flow_ends;
    }
    for flow in &progress.open_flows {
        let until_unix_ms = predict_flow_end(mesh, flow);
        for end in [flow.source, flow.destination] {
            let latest = flow_ends.entry(end).or_default();
            *latest = until_unix_ms.max(*latest);
        }
    }
    mesh.iter_unsynced_node_ids().for_each(|node_id| _ = flow_ends.remove(&node_id));
    flow_ends
}

pub fn describe_stragglers(mesh: &Mesh, awaited: Vec<AwaitedNode<'_>>, limit: usize) -> Stragglers {
    let mut stragglers = Stragglers { total_count: awaited.len() as u64, ..Stragglers::default() };
    // In ID order the nodes are read from consecutive memory.
    let mut nodes = Vec::from_iter(
        awaited.iter().map(|it| (it.response.node_id, it.node, it.wait.is_for_earlier_instance)),
    );
    nodes.sort_unstable_by_key(|&(node_id, ..)| node_id);
    let mut count_by_tag = foldhash::HashMap::<_, u64>::default();
    for (_, node, is_for_earlier_instance) in nodes {
        // No controller serves an earlier instance, whatever the state of its node.
        stragglers.live_count +=
            u64::from(!is_for_earlier_instance && get_node_state(mesh, node) == NodeState::Live);
        node.record.identity.tags.iter().for_each(|tag| *count_by_tag.entry(tag).or_default() += 1);
    }
    stragglers.until_unix_ms = awaited.iter().map(|it| it.until_unix_ms).max();
    stragglers.count_by_tag =
        count_by_tag.into_iter().map(|(tag, it)| (tag.to_string(), it)).collect();
    let to_straggler = |awaited: &AwaitedNode<'_>| Straggler {
        name: awaited.get_name(),
        state: get_node_state(mesh, awaited.node),
        awaited: awaited.response.kind.to_string(),
        since_unix_ms: mesh.to_unix_ms(awaited.response.since),
        until_unix_ms: awaited.until_unix_ms,
        cut_off_unix_ms: awaited.wait.cut_off.map(|(time, _)| mesh.to_unix_ms(time)),
        cut_off_by: match awaited.wait.cut_off {
            Some((_, rollout::CutOffReason::Deadline(id))) => Some(id.0),
            _ => None,
        },
        error: awaited.node.status.error.as_deref().map(String::from),
    };
    stragglers.nodes = awaited.iter().take(limit).map(to_straggler).collect();
    stragglers
}

fn describe_flow(mesh: &Mesh, flow: &rollout::OpenFlow) -> OpenFlow {
    // The name of the instance that lacks the removal.
    let [source, destination] = [flow.source, flow.destination].map(|end| {
        let node = get_known_node(mesh, end);
        match mesh.find_earlier_lease_end(node, flow.generation) {
            Some(_) => node.get_earlier_instance_name(),
            None => node.get_unique_name(),
        }
    });
    let services = match flow.is_from_revoked_node() {
        true => vec!["*".into()],
        false => flow.services.iter().map(ToString::to_string).collect(),
    };
    OpenFlow { source, destination, services, until_unix_ms: predict_flow_end(mesh, flow) }
}

/// Returns the Unix time in milliseconds at which `flow` closes if both ends stay silent.
fn predict_flow_end(mesh: &Mesh, flow: &rollout::OpenFlow) -> u64 {
    let get_lease_end = |end| {
        let node = get_known_node(mesh, end);
        match mesh.find_earlier_lease_end(node, flow.generation) {
            Some(lease_end) => mesh.to_unix_ms(lease_end),
            None if mesh.has_unknown_lease(node) => UNKNOWN_END_UNIX_MS,
            None => mesh.to_unix_ms(node.lease.expires_at),
        }
    };
    let sole_enforcer = match flow.is_from_revoked_node() {
        true => Some(flow.destination),
        false => mesh.find_sole_enforcer(flow),
    };
    let until_unix_ms = sole_enforcer.map_or_else(
        || get_lease_end(flow.source).min(get_lease_end(flow.destination)),
        get_lease_end,
    );
    flow.countdown_end.map_or(until_unix_ms, |it| until_unix_ms.min(mesh.to_unix_ms(it)))
}

/// Says how the open rule changes bear on one flow, whose verdict is that of the newest started one.
pub fn list_flow_notes(
    mesh: &Mesh,
    ends: [&rollout::Node; 2],
    protocol: u8,
    port: u16,
) -> Vec<String> {
    let changes = || mesh.iter_open_changes().filter(|it| it.kind == rollout::ChangeKind::Policy);
    let removals = mesh.list_unenforced_removals(ends.map(rollout::Node::id), protocol, port);
    let mut notes = Vec::from_iter(removals.iter().map(|(id, flow)| {
        let OpenFlow { source, destination, .. } = describe_flow(mesh, flow);
        format!(
            "the flow can still pass, because {source} and {destination} lack its removal \
             (`ceview change show {id}`)"
        )
    }));
    let mut queued = changes().filter(|it| it.generation.is_none()).map(|it| it.id).peekable();
    if queued.peek().is_some() {
        let ids = format_examples(queued, ", ");
        notes.push(format!("this verdict does not include the queued rule changes: {ids}"));
    }
    notes
}
