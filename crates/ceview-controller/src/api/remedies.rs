//! Lists the commands that end or explain the wait of a change, for the command line and the page.

use std::cmp::Reverse;

use ceview_api::{Change, ChangeKind, ChangeState, Hold, HoldKind, NodeState, Remedy};
use ceview_model::ChangeId;
use ceview_rollout::{self as rollout, Behavior, Mesh, Node, OpenFlow};

use super::convert::get_node_state;
use super::preview::{holds_queue, predict_rollback_release};
use super::progress::AwaitedNode;

fn build_remedy(command: String, purpose: impl Into<String>) -> Remedy {
    Remedy { command, purpose: purpose.into() }
}

pub fn list_remedies(
    mesh: &Mesh,
    change: &Change,
    hold: Option<&Hold>,
    restore_holds: &[Hold],
    awaited: &[AwaitedNode<'_>],
    flows: &[OpenFlow],
) -> Vec<Remedy> {
    if let Some(stage) = change.stage {
        return list_stage_remedies(change.id, stage);
    }
    let other_holds =
        restore_holds.iter().filter(|it| hold.is_none_or(|hold| hold.command != it.command));
    let holds = hold.into_iter().chain(other_holds);
    let mut remedies = Vec::from_iter(holds.flat_map(|hold| list_hold_remedies(change, hold)));
    // A renumber has that hold only once every node has switched, but takes the approval earlier.
    if hold.is_none_or(|it| it.kind == HoldKind::LostHistory)
        && mesh.awaits_operator(ChangeId(change.id))
    {
        let build_command = |verb| format!("ceview change {verb} {}", change.id);
        remedies.extend([
            build_remedy(build_command("old-addresses"), "see who still uses old addresses"),
            build_remedy(
                build_command("approve-retire"),
                "let it go on; its deadline then cuts off the nodes that stay absent",
            ),
        ]);
    }
    remedies.extend(list_node_remedies(mesh, change, awaited, flows));
    if change.kind == ChangeKind::Policy && change.state < ChangeState::Complete {
        remedies.extend(list_queue_remedies(mesh, change, hold, flows));
    }
    if remedies.is_empty() && change.state < ChangeState::Complete {
        return list_default_remedies(mesh, change.id, awaited);
    }
    remedies
}

/// For a wait that needs no operator: a drain, or the answers of live nodes.
fn list_default_remedies(mesh: &Mesh, id: u64, awaited: &[AwaitedNode<'_>]) -> Vec<Remedy> {
    let live = awaited.iter().find(|it| get_node_state(mesh, it.node) == NodeState::Live);
    let check = live.map(|it| {
        let command = format!("ceview doctor --node {}", it.node.name());
        build_remedy(command, "if the wait lasts, check that node's network")
    });
    let wait = build_remedy(format!("ceview change wait {id}"), "it goes on without an operator");
    [wait].into_iter().chain(check).collect()
}

fn list_stage_remedies(id: u64, stage: ceview_api::RuleStage) -> Vec<Remedy> {
    let (is_staged, has_old_nodes) =
        (!stage.awaits_confirmation, stage.advanced_count < stage.destination_count);
    let commands = [
        (
            has_old_nodes,
            "advance",
            " --site SITE",
            "put some destinations on the new rules; also --tag or --node",
        ),
        (is_staged, "advance", " --all", "put every node on the new rules"),
        (stage.revert_unix_ms.is_some(), "confirm", "", "cancel the automatic abort"),
        (stage.advanced_count > 0, "revert", " --site SITE", "put some back on the old rules"),
        (true, "abort", "", "undo the change"),
    ];
    let to_remedy = |(is_listed, verb, options, purpose): (bool, _, _, &str)| {
        is_listed.then(|| build_remedy(format!("ceview change {verb} {id}{options}"), purpose))
    };
    commands.into_iter().filter_map(to_remedy).collect()
}

fn list_hold_remedies(change: &Change, hold: &Hold) -> Vec<Remedy> {
    if change.kind == ChangeKind::Adoption && hold.kind != HoldKind::LostHistory {
        let listing =
            build_remedy("ceview adopt --dry-run".into(), "see what the old mesh still carries");
        let next = hold.command.clone().map(|command| build_remedy(command, "the next step"));
        return [listing].into_iter().chain(next).collect();
    }
    let Some(command) = hold.command.clone() else { return Vec::new() };
    let purpose = match hold.kind {
        HoldKind::EarlierChange => "see what that one waits for",
        HoldKind::Listeners => "only if those services may become unreachable",
        HoldKind::LostHistory => "only if every such node has stopped, or there is none",
        _ => "let it go on",
    };
    let keeps_old_addresses =
        matches!(hold.kind, HoldKind::RetireApproval | HoldKind::Listeners) && !change.is_aborting;
    let listing = keeps_old_addresses.then(|| {
        let command = format!("ceview change old-addresses {}", change.id);
        build_remedy(command, "see who still uses old addresses")
    });
    listing.into_iter().chain([build_remedy(command, purpose)]).collect()
}

/// Of the nodes that could be confirmed down, this names the one that is an end of the most `flows`.
fn list_node_remedies(
    mesh: &Mesh,
    change: &Change,
    awaited: &[AwaitedNode<'_>],
    flows: &[OpenFlow],
) -> Vec<Remedy> {
    let mut flow_counts = foldhash::HashMap::default();
    for end in flows.iter().flat_map(|flow| [flow.source, flow.destination]) {
        *flow_counts.entry(end).or_insert(0) += 1;
    }
    // No confirmation makes a WireGuard client distrust a revoked gateway.
    let gateway = mesh.find_exposing_gateway(ChangeId(change.id));
    let needs_file = |it: &&AwaitedNode<'_>| it.response.kind == rollout::ResponseKind::ClientKey;
    let machines = || awaited.iter().filter(|it| gateway.is_none() || !needs_file(it));
    let find_name = |is_candidate: &dyn Fn(&&AwaitedNode<'_>) -> bool| {
        let candidates = machines().filter(is_candidate);
        candidates
            .min_by_key(|it| Reverse(flow_counts.get(&it.node.id())))
            .map(AwaitedNode::get_name)
    };
    let get_state = |awaited: &AwaitedNode<'_>| get_node_state(mesh, awaited.node);
    let is_reserved = |awaited: &AwaitedNode<'_>| get_state(awaited) == NodeState::Reserved;
    let is_device = |awaited: &AwaitedNode<'_>| mesh.get_device(awaited.node.id()).is_some();
    let former_gateway = machines()
        .filter(|it| it.wait.is_for_earlier_instance)
        .flat_map(|it| mesh.iter_former_gateways(it.node))
        .find(|gateway| get_node_state(mesh, gateway) != NodeState::Live);
    let names = [
        (
            machines().any(is_reserved).then(|| "--state reserved".into()),
            "only if no machine runs under a reserved name",
        ),
        (
            find_name(&|it| {
                !it.wait.is_for_earlier_instance
                    && !matches!(get_state(it), NodeState::Live | NodeState::Reserved)
            }),
            "only if it is certainly powered off",
        ),
        (
            former_gateway.map(Node::get_unique_name),
            "only if that former gateway of the devices is certainly powered off",
        ),
        (
            find_name(&|it| it.wait.is_for_earlier_instance && !is_reserved(it) && !is_device(it)),
            "only if no copy or old disk of it runs, or will start offline",
        ),
        (
            find_name(&|it| it.wait.is_for_earlier_instance && !is_reserved(it) && is_device(it))
                .filter(|_| former_gateway.is_none()),
            "only if no former gateway of that device runs, and no copy or old disk of a gateway",
        ),
        (
            change.is_provisional.then(|| Node::SUSPECTED_INSTANCES_NAME.into()),
            "only if that is true of every node",
        ),
        (
            gateway.map(rollout::Node::get_unique_name),
            "only if it is off, and nobody has copied the key that its WireGuard clients trust",
        ),
    ];
    let confirmations = names.into_iter().filter_map(|(name, purpose)| {
        Some(build_remedy(format!("ceview node confirm-down {}", name?), purpose))
    });
    let mut members = awaited.iter().filter(|it| get_state(it) != NodeState::Revoked);
    let failing = members.find(|it| it.node.status.error.is_some()).map(|it| {
        build_remedy(format!("ceview node show {}", it.node.name()), "see why it is failing")
    });
    let client = awaited.iter().find(needs_file);
    let new_file = client.map(|it| {
        let command = format!("ceview node set-key {} --write-config FILE", it.node.name());
        build_remedy(command, "write a file with a new key, and load it on that WireGuard client")
    });
    confirmations.chain(failing).chain(new_file).collect()
}

/// Lists the ways out of the queue for the open rule change `change`, which is in it or holds it.
/// A rollback undoes every later change, so it is listed only if its dry run releases the queue.
fn list_queue_remedies(
    mesh: &Mesh,
    change: &Change,
    hold: Option<&Hold>,
    flows: &[OpenFlow],
) -> Vec<Remedy> {
    let is_queued = change.state == ChangeState::Queued;
    if !is_queued && !flows.iter().any(holds_queue) {
        return Vec::new();
    }
    let select_part_of = |id| mesh.select_part(&mesh.get_change(ChangeId(id)).ok()?.part).ok();
    let mut remedies = Vec::new();
    let removal_id = hold.and_then(|hold| hold.change).or((!is_queued).then_some(change.id));
    if let Some(removal_id) = removal_id
        && let Some(selected) = select_part_of(removal_id)
        && let part = selected.get_selected_part()
        && let Some(previous) = mesh.iter_changes().rfind(|it| {
            (it.kind, &it.part) == (rollout::ChangeKind::Policy, part)
                && it.id.0 < removal_id
                && it.generation.is_some()
        })
        && predict_rollback_release(&selected, previous.id).unwrap_or(false)
    {
        remedies.push(build_remedy(
            format!("ceview policy rollback {}{}", previous.id, part.format_option()),
            format!("allow those flows again; this undoes change {removal_id} and every later one"),
        ));
    }
    let newest_id = select_part_of(change.id).map_or(ChangeId(0), |it| it.get_saved_policy().0);
    if mesh.get_change(newest_id).is_ok_and(|newest| newest.state == rollout::ChangeState::Queued) {
        let id = if is_queued { change.id } else { newest_id.0 };
        let risk = match flows.is_empty() {
            true => "while the rules that a restore lost may still run",
            false => "while those flows can pass",
        };
        remedies.push(match mesh.format_version().supports(Behavior::UnrestrictedLog) {
            true => build_remedy(
                format!("ceview change start {id}"),
                format!("start the queue up to change {id}, {risk}"),
            ),
            // A rollback to the newest version changes nothing, and its `--overlap` releases the queue.
            false => build_remedy(
                format!("ceview policy rollback {newest_id} --if-match {newest_id} --overlap"),
                format!("start the whole queue, {risk}"),
            ),
        });
    }
    remedies.extend(is_queued.then(|| match mesh.has_dependent_change(ChangeId(change.id)) {
        false => build_remedy(format!("ceview change abort {}", change.id), "drop it"),
        true => build_remedy(
            format!("ceview change abort {newest_id}"),
            "to drop it, first drop the later changes that build on it, from this newest one",
        ),
    }));
    remedies
}
