//! Liveness, readiness and the summary of the mesh.

use axum::extract::State;
use ceview_api::{NodeState, Overview, ProblemCode, ReadQuery};
use ceview_rollout::Mesh;
use utoipa_axum::routes;

use super::context::{Api, JsonResult, Routes};
use super::convert::{get_node_state, to_change};
use super::error::ApiError;
use super::paths::{get_node_error, get_proxy_id, is_listening};
use super::reader::Reader;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(check_liveness))
        .routes(routes!(check_readiness))
        .routes(routes!(get_overview))
}

/// Check that the process answers
#[utoipa::path(get, path = "/healthz", tag = "monitoring", security(()), responses((status = OK, body = String)))]
async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Check that this controller follows a working leader
#[utoipa::path(get, path = "/readyz", tag = "monitoring", security(()), responses((status = OK, body = String)))]
async fn check_readiness(State(api): State<Api>) -> Result<&'static str, ApiError> {
    let leader = *api.replica.watch_leader().borrow();
    match leader.filter(|_| !api.replica.is_isolated()) {
        Some(_) => Ok("ready\n"),
        None => {
            Err(ApiError::new(ProblemCode::Unavailable, "this controller has no working leader")
                .with_help("`ceview controller status` shows each controller"))
        }
    }
}

/// Summarize the mesh: its range, nodes by state, and open changes
#[utoipa::path(get, path = "/v1/overview", tag = "mesh", params(ReadQuery), responses((status = OK, body = Overview)))]
async fn get_overview(reader: Reader) -> JsonResult<Overview> {
    reader.scan_to_json(|mesh| Ok(summarize_mesh(mesh))).await
}

pub fn summarize_mesh(mesh: &Mesh) -> Overview {
    use NodeState::{CutOff, Live, Offline, Reserved, Revoked};
    let (policy_id, policy) = mesh.get_saved_policy();
    let mut overview = Overview {
        version: env!("CARGO_PKG_VERSION").into(),
        unix_ms: mesh.to_unix_ms(mesh.now()),
        range: mesh.get_range(),
        retired_ranges: super::ranges::describe_ranges(mesh, 0),
        epoch: mesh.head().epoch,
        generation: mesh.head().generation.0,
        policy_id: policy_id.0,
        rule_count: policy.rules.as_slice().len() as u64,
        in_force_rule_count: Some(mesh.get_rules_in_force().as_slice().len() as u64),
        in_force_version_id: mesh
            .iter_policy_versions()
            .find(|entry| entry.state == ceview_rollout::VersionState::InForce)
            .map(|entry| entry.version.id.0),
        peering_count: mesh
            .iter_nodes()
            .map(|node| mesh.iter_peers(node.id()).count() as u64)
            .sum::<u64>()
            / 2,
        node_counts: [Live, Offline, CutOff, Reserved, Revoked].map(|state| (state, 0)).into(),
        lagging_node_count: 0,
        failing_node_count: 0,
        proxy_count: mesh.iter_proxies().filter(|node| is_listening(mesh, node)).count() as u64,
        proxied_node_count: 0,
        open_changes: mesh.iter_open_changes().map(|change| to_change(mesh, change)).collect(),
        last_event_sequence: mesh.last_event_sequence(),
    };
    for node in mesh.iter_nodes() {
        let state = get_node_state(mesh, node);
        *overview.node_counts.entry(state).or_default() += 1;
        overview.lagging_node_count +=
            u64::from(state == Live && mesh.count_backlog(node.id()) > 0);
        overview.failing_node_count +=
            u64::from(node.is_active() && get_node_error(mesh, node).is_some());
        overview.proxied_node_count += u64::from(get_proxy_id(mesh, node).is_some());
    }
    overview
}
