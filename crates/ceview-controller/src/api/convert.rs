//! Conversions between the API's types and the state machine's that several routes share.

use std::net::Ipv4Addr;

use ceview_api::{
    AddressMap, AddressMove, Change, ChangeKind, ChangeState, InventoryRow, NodeState,
};
use ceview_model::Identity;
use ceview_rollout::{self as rollout, AddressPlan, Mesh, Refusal};
use smol_str::{SmolStr, format_smolstr};

/// Adds the `tag:` prefix, which operators may leave out.
pub fn qualify_tag(tag: &str) -> SmolStr {
    if tag.contains(':') { tag.into() } else { format_smolstr!("tag:{tag}") }
}

/// The empty text stands for no site.
pub fn parse_site(text: &str) -> Option<SmolStr> {
    Some(ceview_policy::normalize_site(text)).filter(|site| !site.is_empty())
}

pub fn to_identity(row: &InventoryRow) -> Identity {
    let mut tags: Vec<_> = row.tags.iter().flatten().map(|tag| qualify_tag(tag)).collect();
    tags.sort();
    tags.dedup();
    let user = row.user.as_deref().filter(|user| !user.is_empty()).map(SmolStr::from);
    Identity {
        name: row.name.to_ascii_lowercase().into(),
        tags,
        user,
        site: row.site.as_deref().and_then(parse_site),
    }
}

/// Like [`to_identity`], with the fields of `current` that `row` omits.
pub fn merge_identity(row: &InventoryRow, current: &Identity) -> Identity {
    let Identity { name, tags, user, site } = to_identity(row);
    Identity {
        name,
        tags: if row.tags.is_some() { tags } else { current.tags.clone() },
        user: if row.user.is_some() { user } else { current.user.clone() },
        site: if row.site.is_some() { site } else { current.site.clone() },
    }
}

pub fn get_node_state(mesh: &Mesh, node: &rollout::Node) -> NodeState {
    match node.get_state(mesh.now()) {
        rollout::NodeState::Reserved => NodeState::Reserved,
        rollout::NodeState::Live => NodeState::Live,
        rollout::NodeState::Offline => NodeState::Offline,
        rollout::NodeState::CutOff(_) => NodeState::CutOff,
        rollout::NodeState::Revoked => NodeState::Revoked,
    }
}

/// Looks a node up by its name, its DNS name, or a current or former address.
pub fn resolve_node<'a>(mesh: &'a Mesh, text: &str) -> Result<&'a rollout::Node, Refusal> {
    let Ok(address) = text.parse::<Ipv4Addr>() else {
        let parts = text.trim_end_matches('.').split_once('.');
        let parts = parts.filter(|(_, domain)| domain.eq_ignore_ascii_case(ceview_model::DOMAIN));
        return mesh.find_node(parts.map_or(text, |(name, _)| name));
    };
    let node = mesh.find_node_by_address(address);
    node.ok_or_else(|| Refusal::not_found(format!("no node has the address {address}")))
}

pub fn to_change_kind(kind: rollout::ChangeKind) -> ChangeKind {
    match kind {
        rollout::ChangeKind::Policy => ChangeKind::Policy,
        rollout::ChangeKind::Renumber => ChangeKind::Renumber,
        rollout::ChangeKind::KeyRotation => ChangeKind::KeyRotation,
        rollout::ChangeKind::Access => ChangeKind::Access,
        rollout::ChangeKind::Adoption => ChangeKind::Adoption,
        rollout::ChangeKind::Revocation => ChangeKind::Revocation,
    }
}

pub fn to_change_state(state: rollout::ChangeState) -> ChangeState {
    match state {
        rollout::ChangeState::Queued => ChangeState::Queued,
        rollout::ChangeState::Running => ChangeState::Running,
        rollout::ChangeState::Enforced => ChangeState::Enforced,
        rollout::ChangeState::Complete => ChangeState::Complete,
        rollout::ChangeState::Aborted => ChangeState::Aborted,
    }
}

pub fn to_change(mesh: &Mesh, change: &rollout::Change) -> Change {
    let deadline_unix_ms = (change.ended_unix_ms.is_none() && change.has_deadline())
        .then(|| mesh.to_unix_ms(change.deadline));
    let stage = mesh.summarize_stage(change);
    let is_suspended = mesh.awaits_operator(change.id);
    Change {
        id: change.id.0,
        kind: to_change_kind(change.kind),
        state: to_change_state(change.state),
        actor: change.actor.to_string(),
        description: change.description.clone(),
        message: change.message.as_deref().map(String::from),
        generation: change.generation.map(|generation| generation.0),
        audience_count: change.audience_count,
        is_aborting: change.is_aborting && change.state != rollout::ChangeState::Aborted,
        held_node_count: stage.map_or_else(
            || mesh.count_held_nodes(change.id),
            |it| it.destination_count - it.advanced_count,
        ),
        stage: stage.map(|it| ceview_api::RuleStage {
            destination_count: it.destination_count,
            advanced_count: it.advanced_count,
            revert_unix_ms: it.revert_at.map(|time| mesh.to_unix_ms(time)),
            awaits_confirmation: it.awaits_confirmation,
        }),
        is_provisional: mesh.is_provisional(change),
        skipped_by: change.skip.map(|it| it.successor_id.0),
        is_undone: change.skip.is_some_and(|it| it.is_undone),
        part: super::parts::to_part_field(&change.part),
        saved_unix_ms: change.saved_unix_ms,
        started_unix_ms: change.started_unix_ms,
        enforced_unix_ms: change.enforced_unix_ms,
        ended_unix_ms: change.ended_unix_ms,
        deadline_unix_ms: deadline_unix_ms.filter(|_| !is_suspended && stage.is_none()),
        suspended_deadline_unix_ms: deadline_unix_ms.filter(|_| is_suspended),
    }
}

pub fn describe_address_plan(
    mesh: &Mesh,
    id: ceview_model::ChangeId,
    plan: &AddressPlan,
) -> AddressMap {
    let find_node = mesh.build_moved_node_lookup(id);
    let moves = plan.iter_moves().map(|(old, new)| AddressMove {
        name: find_node(new).map(|node| node.name().to_string()),
        old,
        new,
    });
    AddressMap { old_range: plan.old_range, new_range: plan.new_range, moves: moves.collect() }
}
