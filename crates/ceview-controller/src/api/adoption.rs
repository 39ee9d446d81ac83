//! Starts the adoption of an old mesh, and reports what that mesh still carries (R35).

use std::collections::BTreeSet;

use ceview_api::{
    AdoptionRequest, AdoptionStatus, DeniedFlow, DetailQuery, FallbackPair, NodeState, Outcome,
    ReadQuery, WriteQuery,
};
use ceview_model::{LegacyFlow, LegacyState, Service};
use ceview_rollout::{Action, Behavior, Mesh, Node, format_examples};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::get_node_state;
use super::exclusions::list_examples;
use super::extract::Query;
use super::paging::resolve_limit;
use super::reader::Reader;
use super::submission::{Proposal, Submission};

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_adoption, start_adoption))
}

/// Show how far each machine has left the old mesh, and which of its flows the policy denies
#[utoipa::path(get, path = "/v1/adoption", tag = "mesh", params(DetailQuery, ReadQuery),
    responses((status = OK, body = AdoptionStatus)))]
async fn get_adoption(
    reader: Reader,
    Query(query): Query<DetailQuery>,
) -> JsonResult<AdoptionStatus> {
    reader.scan_to_json(move |mesh| Ok(describe_adoption(mesh, resolve_limit(query.limit)))).await
}

/// Enforce the policy on the old mesh, move its traffic into Ceview's tunnels, and retire it
#[utoipa::path(post, path = "/v1/adoption", tag = "changes", params(WriteQuery), request_body = AdoptionRequest,
    responses((status = OK, body = Outcome)))]
async fn start_adoption(submission: Submission) -> JsonResult<Outcome> {
    let AdoptionRequest { staged } = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        mesh.format_version().require(Behavior::Adoptions, "adopting a mesh")?;
        let flows = list_denied_flows(mesh);
        let examples =
            flows.iter().map(|it| format!("{} to {} {}", it.source, it.destination, it.service));
        let warning = format!(
            "the policy denies flows that the old mesh has carried ({}): {}",
            flows.len(),
            format_examples(examples, ", ")
        );
        let warnings = Vec::from_iter((!flows.is_empty()).then_some(warning));
        Ok(Proposal { warnings, ..Action::Adopt { is_staged: staged }.into() })
    };
    submission.submit(prepare).await
}

/// A node reports each flow whose other end it does not know, so the verdict is computed again here.
fn list_denied_flows(mesh: &Mesh) -> BTreeSet<DeniedFlow> {
    let describe_flow = |node: &Node, &LegacyFlow { remote, is_inbound, protocol, port }| {
        let owner = mesh.find_node_by_address(remote);
        let is_allowed = owner
            .filter(|it| get_node_state(mesh, it) != NodeState::Revoked)
            .is_some_and(|owner| {
                let [source, destination] = if is_inbound { [owner, node] } else { [node, owner] };
                mesh.allows_flow(source, destination, protocol, port)
            });
        let remote = owner.map_or(remote.to_string(), |owner| owner.name().to_string());
        let local = node.name().to_string();
        let [source, destination] = if is_inbound { [remote, local] } else { [local, remote] };
        (!is_allowed).then(|| DeniedFlow {
            source,
            destination,
            service: Service::format_port(protocol, port),
        })
    };
    let is_filtering = mesh.build_filter_test();
    let observing = mesh.iter_legacy_nodes().filter(|it| !is_filtering(it.0));
    let flows = observing.flat_map(|(node, report)| {
        report.into_iter().flat_map(|it| &it.denied_flows).map(move |flow| (node, flow))
    });
    flows.filter_map(|(node, flow)| describe_flow(node, flow)).collect()
}

fn describe_adoption(mesh: &Mesh, limit: usize) -> AdoptionStatus {
    let change = mesh.get_open_adoption_id().map(|id| id.0);
    if mesh.is_old_mesh_retired() {
        let unknown = list_examples(mesh.iter_lagging_machines().take_while(|_| change.is_some()));
        return AdoptionStatus { change, is_retired: true, unknown, ..AdoptionStatus::default() };
    }
    let (is_filtering, is_unknown) = (mesh.build_filter_test(), mesh.build_unknown_state_test());
    let should_filter =
        |node: &Node| matches!(node.record.legacy, LegacyState::Filtering | LegacyState::Switched);
    let list_nodes = |is_included: &dyn Fn(&Node) -> bool| {
        list_examples(mesh.iter_legacy_nodes().map(|it| it.0).filter(|node| is_included(node)))
    };
    let (unenrolled, observing) = (
        list_examples(mesh.iter_unenrolled_machines()),
        list_nodes(&|node| !should_filter(node) && !is_unknown(node)),
    );
    let unfiltered_count = unenrolled.count + observing.count;
    let unknown = mesh.iter_legacy_nodes().map(|it| it.0).filter(|node| is_unknown(node));
    let has_old_mesh = change.is_some() || mesh.iter_legacy_nodes().next().is_some();
    let unknown =
        list_examples(unknown.chain(mesh.iter_revoked_machines().take_while(|_| has_old_mesh)));
    let count_pairs = |node_count: u64| node_count * node_count.saturating_sub(1) / 2;
    let list_confirmed = |state| list_nodes(&|it| it.record.legacy == state && !is_unknown(it));
    let incomplete = mesh.iter_legacy_nodes().filter(|(node, report)| {
        !is_filtering(node)
            && (report.is_none_or(|it| it.is_truncated)
                || get_node_state(mesh, node) != NodeState::Live)
    });
    let fallbacks = Vec::from_iter(mesh.iter_legacy_nodes().flat_map(|(node, report)| {
        let peers = report.into_iter().flat_map(|it| &it.fallback_peers);
        let peers =
            peers.filter(|_| node.is_active()).filter_map(|&peer_id| mesh.get_node(peer_id));
        peers.map(|peer| FallbackPair {
            sender: peer.name().to_string(),
            receiver: node.name().to_string(),
        })
    }));
    let denied_flows = list_denied_flows(mesh);
    AdoptionStatus {
        change,
        is_retired: false,
        unenrolled,
        observing,
        filtering: list_confirmed(LegacyState::Filtering),
        switched: list_confirmed(LegacyState::Switched),
        unenforced_pair_count: count_pairs(unfiltered_count),
        unknown_pair_count: count_pairs(unfiltered_count + unknown.count)
            - count_pairs(unfiltered_count),
        unknown,
        outdated: list_nodes(&|node| {
            should_filter(node) && (!node.is_active() || mesh.count_backlog(node.id()) > 0)
        }),
        denied_flow_count: denied_flows.len() as u64,
        denied_flows: denied_flows.into_iter().take(limit).collect(),
        incomplete_reports: list_examples(incomplete.map(|it| it.0)),
        fallback_count: fallbacks.len() as u64,
        fallbacks: fallbacks.into_iter().take(limit).collect(),
    }
}
