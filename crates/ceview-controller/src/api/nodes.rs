//! Lists, shows, imports and revokes nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::response::Response;
use ceview_api::{
    ConfirmDownRequest, DetailQuery, Inventory, InventoryRow, Node, NodeDetail, NodeFilter,
    Outcome, Page, PageQuery, QueuedIdentity, ReadQuery, RenameRequest, WriteQuery,
};
use ceview_model::{Identity, Keys, NodeId};
use ceview_rollout::{self as rollout, Action, Mesh, Reservation};
use roaring::RoaringBitmap;
use semver::{Prerelease, Version, VersionReq};
use smol_str::SmolStr;
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::{get_node_state, merge_identity, qualify_tag, resolve_node, to_identity};
use super::devices::{describe_device, list_device_rows};
use super::error::ApiError;
use super::exports::compute_export_digest;
use super::extract::{Path, Query};
use super::paging::{Order, build_page, encode_page, resolve_limit};
use super::paths::{SessionCounts, find_controller, get_node_error, get_proxy_id};
use super::progress::get_known_node;
use super::reader::Reader;
use super::submission::{BulkSubmission, Submission};

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_nodes))
        .routes(routes!(get_node))
        .routes(routes!(confirm_down))
        .routes(routes!(confirm_all_down))
        .routes(routes!(rename_node))
        .routes(routes!(revoke_node))
        .routes(routes!(remove_node))
        .routes(routes!(import_inventory))
}

fn to_node(
    mesh: &Mesh,
    node: &rollout::Node,
    queued: &BTreeMap<NodeId, Arc<Identity>>,
    session_counts: &SessionCounts,
) -> Node {
    let (record, state) = (&node.record, get_node_state(mesh, node));
    // A node that has never enrolled has a placeholder.
    let keys = record.keys.iter().filter(|key| key.0 != [0; 32]);
    Node {
        name: node.name().to_string(),
        id: record.id.0,
        state,
        is_ephemeral: node.ephemeral_lease.is_some(),
        addresses: record.addresses.iter().collect(),
        old_address: record.addresses.iter().nth(1).map(|_| record.addresses.original()),
        target_address: record.addresses.retiring().map(|_| record.addresses.target()),
        public_keys: keys.map(|key| key.to_string()).collect(),
        old_public_key: match record.keys {
            Keys::Accepting { old, .. } | Keys::Switched { old, .. } => Some(old.to_string()),
            Keys::Single(_) => None,
        },
        former_address: None,
        tags: record.identity.tags.iter().map(SmolStr::to_string).collect(),
        user: record.identity.user.as_deref().map(String::from),
        site: record.identity.site.as_deref().map(String::from),
        queued: queued.get(&node.id()).map(|identity| QueuedIdentity {
            tags: identity.tags.iter().map(SmolStr::to_string).collect(),
            user: identity.user.as_deref().map(String::from),
            site: identity.site.as_deref().map(String::from),
        }),
        export_digest: Some(compute_export_digest(node.to_subject(queued).identity)),
        generation: mesh.get_enforced_generation(node).0,
        agent_version: mesh.get_agent_version(node).map(String::from),
        lag: mesh.count_backlog(node.id()) as u64,
        error: get_node_error(mesh, node).map(SmolStr::to_string),
        controller: find_controller(mesh, node).cloned(),
        proxy: get_proxy_id(mesh, node).and_then(|id| Some(mesh.get_node(id)?.name().to_string())),
        proxy_service: session_counts.describe_proxy(mesh, node),
        device: describe_device(mesh, node),
    }
}

/// `lowercase_text` is searched for in the name, tags, user, site and addresses of `node`.
fn matches_search(node: &rollout::Node, lowercase_text: &str) -> bool {
    let Identity { name, tags, user, site } = &*node.record.identity;
    let is_numeric = lowercase_text.bytes().all(|byte| byte == b'.' || byte.is_ascii_digit());
    let mut attributes = tags.iter().chain(user).chain(site);
    let mut addresses = node.record.addresses.iter();
    name.contains(lowercase_text)
        || attributes.any(|text| text.to_lowercase().contains(lowercase_text))
        || is_numeric && addresses.any(|address| address.to_string().contains(lowercase_text))
}

/// A bare version is exact, where Cargo's syntax would add the later compatible ones.
fn parse_version_requirement(text: &str) -> Result<VersionReq, ApiError> {
    let bare = text.trim().trim_start_matches('v');
    let operator = if bare.starts_with(|it: char| it.is_ascii_digit()) { "=" } else { "" };
    format!("{operator}{bare}").parse().map_err(|error| {
        ApiError::invalid(format!("invalid version={text:?}: {error}"))
            .with_help("write 0.4.0, 0.4, '<0.5' or '>=0.4.1, <0.6'")
    })
}

/// A pre-release also counts as its release, because otherwise no range would match it.
fn matches_version(requirement: &VersionReq, text: &str) -> bool {
    Version::parse(text).is_ok_and(|version| {
        requirement.matches(&version)
            || requirement.matches(&Version { pre: Prerelease::EMPTY, ..version })
    })
}

/// List nodes in name order
#[utoipa::path(get, path = "/v1/nodes", tag = "nodes", params(NodeFilter, PageQuery, ReadQuery),
    responses((status = OK, body = Page<Node>)))]
async fn list_nodes(
    reader: Reader,
    Query(filter): Query<NodeFilter>,
    Query(paging): Query<PageQuery>,
) -> Result<Response, ApiError> {
    let tag = filter.tag.as_deref().map(|tag| qualify_tag(&tag.to_ascii_lowercase()));
    let site = filter.site.as_deref().map(super::convert::parse_site);
    let search = filter.search.map(|text| text.trim().to_lowercase());
    let requirement = filter.version.as_deref().map(parse_version_requirement).transpose()?;
    reader
        .scan(move |mesh| {
            let proxy = filter.proxy.map(|name| resolve_node(mesh, &name)).transpose()?;
            let exact_match = search.as_ref().and_then(|text| resolve_node(mesh, text).ok());
            let is_selected = |node: &&rollout::Node| {
                tag.as_ref().is_none_or(|tag| node.record.identity.tags.contains(tag))
                    && site.as_ref().is_none_or(|site| node.record.identity.site == *site)
                    && filter.state.is_none_or(|state| state == get_node_state(mesh, node))
                    && filter.min_lag.is_none_or(|lag| mesh.count_backlog(node.id()) as u64 >= lag)
                    && filter.failing.is_none_or(|it| it == get_node_error(mesh, node).is_some())
                    && filter.device.is_none_or(|it| it == mesh.get_device(node.id()).is_some())
                    && proxy.is_none_or(|proxy| get_proxy_id(mesh, node) == Some(proxy.id()))
                    && requirement.as_ref().is_none_or(|requirement| {
                        let version = mesh.get_agent_version(node);
                        version.is_some_and(|it| matches_version(requirement, it))
                    })
            };
            // In ID order the nodes are read from consecutive memory.
            let others = mesh.iter_nodes().filter(is_selected).filter(|node| {
                exact_match.is_none_or(|it| it.id() != node.id())
                    && search.as_ref().is_none_or(|text| matches_search(node, text))
            });
            let others = RoaringBitmap::from_sorted_iter(others.map(|node| node.id().0))
                .expect("the nodes are in ID order");
            // No name sorts before this key.
            let first =
                exact_match.filter(is_selected).map(|node| (SmolStr::new_static("!"), node.id()));
            let total_count = others.len() + u64::from(first.is_some());
            let names = mesh.iter_names_from(paging.after.as_deref().unwrap_or_default());
            let names = names.filter(|(_, node_id)| others.contains(node_id.0));
            // The cursor's own node precedes the page, and one more shows whether another page follows.
            let names = names
                .map(|(name, node_id)| (name.clone(), node_id))
                .take(resolve_limit(paging.limit) + 2);
            let page =
                build_page(&paging, Order::Ascending, first.into_iter().chain(names), |it| it)?;
            let session_counts = &SessionCounts::default();
            let queued = mesh.list_queued_identities();
            let address = search.as_ref().and_then(|text| text.parse().ok());
            let to_view = |node_id| {
                let node = get_known_node(mesh, node_id);
                let is_exact = exact_match.is_some_and(|it| it.id() == node_id);
                Node {
                    former_address: address
                        .filter(|&address| is_exact && !node.record.addresses.contains(address)),
                    ..to_node(mesh, node, &queued, session_counts)
                }
            };
            Ok(encode_page(Page { total_count, ..page }, to_view))
        })
        .await
}

/// Show the node with a name or address
#[utoipa::path(get, path = "/v1/nodes/{name}", tag = "nodes", params(("name" = String, Path), DetailQuery, ReadQuery),
    responses((status = OK, body = NodeDetail)))]
async fn get_node(
    reader: Reader,
    Path(name): Path<String>,
    Query(query): Query<DetailQuery>,
) -> JsonResult<NodeDetail> {
    let limit = resolve_limit(query.limit);
    reader
        .scan_to_json(move |mesh| Ok(describe_node(mesh, resolve_node(mesh, &name)?, limit)))
        .await
}

pub fn describe_node(mesh: &Mesh, node: &rollout::Node, limit: usize) -> NodeDetail {
    let get_time_if = |condition: bool, time| condition.then(|| mesh.to_unix_ms(time));
    let awaiting_changes = mesh.list_awaiting_changes(node.id());
    let mut peers: Vec<_> =
        mesh.iter_peers(node.id()).map(|id| get_known_node(mesh, id).name()).collect();
    peers.sort_unstable();
    let cut_off = mesh.predict_cut_off(node.id());
    NodeDetail {
        node: to_node(mesh, node, &mesh.list_queued_identities(), &SessionCounts::default()),
        cut_off_reason: match node.get_state(mesh.now()) {
            rollout::NodeState::CutOff(reason) => Some(reason.to_string()),
            _ => None,
        },
        incarnation: node.incarnation,
        token_id: node
            .token_id
            .as_deref()
            .filter(|_| mesh.get_device(node.id()).is_none())
            .map(String::from),
        offline_since_unix_ms: get_time_if(
            node.is_member() && node.replica.is_none(),
            node.offline_since,
        ),
        earlier_lease_expires_unix_ms: node
            .get_earlier_lease_end(mesh.now())
            .map(|end| mesh.to_unix_ms(end)),
        lease_expires_unix_ms: get_time_if(node.is_leased(mesh.now()), node.lease.expires_at),
        cut_off_unix_ms: cut_off.map(|(time, _)| mesh.to_unix_ms(time)),
        cut_off_by: match cut_off {
            Some((_, rollout::CutOffReason::Deadline(id))) => Some(id.0),
            _ => None,
        },
        keys_created_unix_ms: mesh
            .get_keys_created_at(node.id())
            .and_then(|created_at| get_time_if(node.is_member(), created_at)),
        awaited_by: awaiting_changes.iter().map(|id| id.0).collect(),
        endpoints: node.endpoints.direct.clone(),
        relay: node.endpoints.relay,
        peer_count: peers.len() as u64,
        peers: peers.into_iter().take(limit).map(SmolStr::to_string).collect(),
    }
}

/// State that a node is powered off, which ends its lease and cuts it off
#[utoipa::path(post, path = "/v1/nodes/{name}/confirm-down", tag = "nodes", params(("name" = String, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn confirm_down(Path(name): Path<SmolStr>, submission: Submission) -> JsonResult<Outcome> {
    submission.submit_bodiless(Action::ConfirmDown(name)).await
}

/// State that several nodes are powered off. If one is refused, none is confirmed
#[utoipa::path(post, path = "/v1/inventory/confirm-down", tag = "nodes", params(WriteQuery),
    request_body = ConfirmDownRequest, responses((status = OK, body = Outcome)))]
async fn confirm_all_down(submission: BulkSubmission) -> JsonResult<Outcome> {
    let ConfirmDownRequest { names } = submission.parse_body()?;
    submission
        .submit_action(Action::ConfirmAllDown(names.iter().map(SmolStr::from).collect()))
        .await
}

/// Rename a node that the policy does not name
#[utoipa::path(post, path = "/v1/nodes/{name}/rename", tag = "nodes", params(("name" = String, Path), WriteQuery),
    request_body = RenameRequest, responses((status = OK, body = Outcome)))]
async fn rename_node(Path(name): Path<SmolStr>, submission: Submission) -> JsonResult<Outcome> {
    let new_name =
        SmolStr::from(submission.parse_body::<RenameRequest>()?.new_name.to_ascii_lowercase());
    let prepare = move |mesh: &Mesh| {
        mesh.check_tests_after_rename(&name, &new_name)?;
        Ok(Action::RenameNode { name: name.clone(), new_name: new_name.clone() }.into())
    };
    submission.submit(prepare).await
}

/// Revoke a node permanently. It keeps its name and address
#[utoipa::path(post, path = "/v1/nodes/{name}/revoke", tag = "nodes", params(("name" = String, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn revoke_node(Path(name): Path<SmolStr>, submission: Submission) -> JsonResult<Outcome> {
    submission.submit_bodiless(Action::Revoke(name)).await
}

/// Revoke a node, free its name and quarantine its address
#[utoipa::path(post, path = "/v1/nodes/{name}/remove", tag = "nodes", params(("name" = String, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn remove_node(Path(name): Path<SmolStr>, submission: Submission) -> JsonResult<Outcome> {
    submission.submit_bodiless(Action::Remove(name)).await
}

/// Reserve names, addresses and tags for nodes that enroll later, and add devices
#[utoipa::path(post, path = "/v1/inventory", tag = "nodes", params(WriteQuery), request_body = Inventory,
    responses((status = OK, body = Outcome)))]
async fn import_inventory(submission: BulkSubmission) -> JsonResult<Outcome> {
    let Inventory { nodes } = submission.parse_body()?;
    let to_reservation = |mesh: &Mesh, row: &InventoryRow| {
        let identity = match mesh.find_node(&row.name) {
            Ok(node) => merge_identity(row, &node.record.identity),
            Err(_) => to_identity(row),
        };
        Reservation { identity, address: row.address }
    };
    let prepare = move |mesh: &Mesh| {
        let reservations = nodes.iter().map(|row| to_reservation(mesh, row)).collect();
        Ok(match list_device_rows(mesh, &nodes)? {
            devices if devices.is_empty() => Action::ImportInventory(reservations).into(),
            devices => {
                let seed = ceview_model::GatewaySecret(*ceview_tunnel::generate_secret());
                Action::ImportDevices { reservations, devices, seed }.into()
            }
        })
    };
    submission.submit(prepare).await
}
