//! Describes what an open change waits for, with names, times and the commands that resolve it.

use ceview_api::{
    Change, ChangeDetail, Hold, HoldKind, LaggingNodes, NodeState, OldKey, OpenFlow, Step,
    Straggler, Stragglers, UNKNOWN_END_UNIX_MS,
};
use ceview_model::{ChangeId, NodeId, Service};
use ceview_rollout::{self as rollout, Mesh, PendingResponse, Progress, format_examples};

use super::convert::get_node_state;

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
    ChangeDetail {
        change,
        steps: steps.collect(),
        hold: progress.hold.map(|hold| describe_hold(mesh, id, hold)),
        stragglers: describe_stragglers(mesh, id, &progress.pending_responses, limit),
        open_flows: progress
            .open_flows
            .iter()
            .take(limit)
            .map(|it| describe_flow(mesh, id, it))
            .collect(),
        open_flow_count: progress.open_flows.len() as u64,
        cut_off_nodes: cut_off_nodes().take(limit).map(ToString::to_string).collect(),
        cut_off_count: cut_off_nodes().count() as u64,
        old_keys: old_keys.collect(),
        old_key_count: progress.old_keys.len() as u64,
        lagging_nodes: Some(describe_lagging_nodes(mesh, id, limit)),
    }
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
    match hold {
        rollout::Hold::EarlierChange(earlier) => {
            let responses = mesh.get_progress(earlier).pending_responses;
            let message = format!("change {earlier} is still open");
            Hold {
                change: Some(earlier.0),
                until_unix_ms: describe_stragglers(mesh, earlier, &responses, 0)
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
        rollout::Hold::Listeners => {
            let nodes = mesh.list_listeners().into_iter().map(|(node_id, listeners)| {
                let services =
                    listeners.iter().map(|it| Service::format_port(it.protocol, it.port));
                format!(
                    "{} ({})",
                    get_known_node(mesh, node_id).name(),
                    format_examples(services, " ")
                )
            });
            let nodes = format_examples(nodes, ", ");
            build(
                HoldKind::Listeners,
                &format!("services listen only on the address that is going away, on {nodes}"),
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

fn describe_stragglers(
    mesh: &Mesh,
    id: ChangeId,
    responses: &[PendingResponse],
    limit: usize,
) -> Stragglers {
    let mut stragglers =
        Stragglers { total_count: responses.len() as u64, ..Stragglers::default() };
    let is_removal = mesh.get_change(id).is_ok_and(|change| {
        matches!(change.kind, rollout::ChangeKind::Policy | rollout::ChangeKind::Revocation)
    });
    let get_expiry = |response: &PendingResponse| match is_removal
        && mesh.has_unknown_lease(get_known_node(mesh, response.node_id))
    {
        true => UNKNOWN_END_UNIX_MS,
        false => mesh.to_unix_ms(mesh.get_response_deadline(id, response)),
    };
    for response in responses {
        let node = get_known_node(mesh, response.node_id);
        stragglers.live_count += u64::from(get_node_state(mesh, node) == NodeState::Live);
        stragglers.until_unix_ms = stragglers.until_unix_ms.max(Some(get_expiry(response)));
        for tag in &node.record.identity.tags {
            match stragglers.count_by_tag.get_mut(tag.as_str()) {
                Some(count) => *count += 1,
                None => drop(stragglers.count_by_tag.insert(tag.to_string(), 1)),
            }
        }
    }
    let mut oldest_first: Vec<_> = responses.iter().collect();
    oldest_first.sort_by_cached_key(|response| {
        (response.since, get_known_node(mesh, response.node_id).name())
    });
    let to_straggler = |response: &PendingResponse| {
        let node = get_known_node(mesh, response.node_id);
        Straggler {
            name: describe_instance(mesh, id, node).0,
            state: get_node_state(mesh, node),
            awaited: response.kind.to_string(),
            since_unix_ms: mesh.to_unix_ms(response.since),
            until_unix_ms: get_expiry(response),
            error: node.status.error.as_deref().map(String::from),
        }
    };
    stragglers.nodes = oldest_first.into_iter().take(limit).map(to_straggler).collect();
    stragglers
}

/// Returns the name and the lease end, in Unix milliseconds, of the instance of `node` that change `id` waits for.
fn describe_instance(mesh: &Mesh, id: ChangeId, node: &rollout::Node) -> (String, u64) {
    match mesh.find_earlier_instance_hold(id, node) {
        Some(lease_end) => (node.get_earlier_instance_name(), mesh.to_unix_ms(lease_end)),
        None if mesh.has_unknown_lease(node) => (node.get_unique_name(), UNKNOWN_END_UNIX_MS),
        None => (node.get_unique_name(), mesh.to_unix_ms(node.lease.expires_at)),
    }
}

fn describe_flow(mesh: &Mesh, id: ChangeId, flow: &rollout::OpenFlow) -> OpenFlow {
    let [source, destination] = [flow.source, flow.destination]
        .map(|end| describe_instance(mesh, id, get_known_node(mesh, end)));
    let (services, until_unix_ms) = match flow.is_from_revoked_node() {
        true => (vec!["*".into()], destination.1),
        false => {
            (flow.services.iter().map(ToString::to_string).collect(), source.1.min(destination.1))
        }
    };
    OpenFlow { source: source.0, destination: destination.0, services, until_unix_ms }
}
