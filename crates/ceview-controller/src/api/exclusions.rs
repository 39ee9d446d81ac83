//! Lists, adds and withdraws the prefixes that stay outside the tunnel.

use ceview_api::{
    CapturedNetwork, DetailQuery, Exclusion, ExclusionList, ExclusionRequest, NodeExamples,
    Outcome, ReadQuery, WriteQuery,
};
use ceview_rollout::{Action, Behavior, ExclusionState, Mesh, Node, format_examples};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::extract::Query;
use super::paging::resolve_limit;
use super::reader::Reader;
use super::submission::{Proposal, Submission};

const MAX_EXAMPLE_COUNT: usize = 20;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_exclusions, exclude_prefixes))
        .routes(routes!(withdraw_exclusions))
}

/// List the exclusions, and the networks of --tun nodes that lack one
#[utoipa::path(get, path = "/v1/exclusions", tag = "mesh", params(DetailQuery, ReadQuery),
    responses((status = OK, body = ExclusionList)))]
async fn list_exclusions(
    reader: Reader,
    Query(query): Query<DetailQuery>,
) -> JsonResult<ExclusionList> {
    reader.scan_to_json(move |mesh| Ok(describe_exclusions(mesh, resolve_limit(query.limit)))).await
}

/// Keep prefixes outside the tunnel, and give no node an address in them
#[utoipa::path(post, path = "/v1/exclusions", tag = "mesh", params(WriteQuery), request_body = ExclusionRequest,
    responses((status = OK, body = Outcome)))]
async fn exclude_prefixes(submission: Submission) -> JsonResult<Outcome> {
    let ExclusionRequest { prefixes } = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        mesh.format_version().require(Behavior::AddressExclusions, "excluding a prefix")?;
        let former = prefixes.iter().find_map(|&prefix| mesh.find_former_address(prefix));
        let mut warnings = Vec::from_iter(former.map(|address| {
            format!("a node has had {address}; packets for such an address will leave unencrypted")
        }));
        let names = Vec::from_iter(mesh.iter_nodes_without_exclusions().map(Node::name));
        if !names.is_empty() {
            let names = format_examples(names.iter(), ", ");
            warnings
                .push(format!("these nodes ignore exclusions until they are upgraded: {names}"));
        }
        Ok(Proposal { warnings, ..Action::ExcludePrefixes(prefixes.clone()).into() })
    };
    submission.submit(prepare).await
}

/// Return excluded prefixes to the mesh
#[utoipa::path(post, path = "/v1/exclusions/withdraw", tag = "mesh", params(WriteQuery), request_body = ExclusionRequest,
    responses((status = OK, body = Outcome)))]
async fn withdraw_exclusions(submission: Submission) -> JsonResult<Outcome> {
    let ExclusionRequest { prefixes } = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        mesh.format_version().require(Behavior::AddressExclusions, "withdrawing an exclusion")?;
        let losses = mesh.list_networks_captured_without(&prefixes).into_iter();
        let warnings = losses.take(MAX_EXAMPLE_COUNT).map(|(dependency, nodes)| {
            let names = format_examples(nodes.iter().map(|node| node.name()), ", ");
            format!("programs on {names} will reach only nodes in {dependency}")
        });
        let action = Action::WithdrawExclusions(prefixes.clone());
        Ok(Proposal { warnings: warnings.collect(), ..action.into() })
    };
    submission.submit(prepare).await
}

fn describe_exclusions(mesh: &Mesh, collision_limit: usize) -> ExclusionList {
    let exclusions = mesh.iter_exclusions().map(|(prefix, state)| match state {
        ExclusionState::Active(origin) => {
            Exclusion { prefix, origin: Some(origin.to_string()), waits_for: <_>::default() }
        }
        ExclusionState::Withdrawn { revision } => {
            let waits_for = list_examples(mesh.iter_nodes_behind_exclusions(revision));
            Exclusion { prefix, origin: None, waits_for }
        }
    });
    let captured = mesh.list_captured_networks();
    let collisions = captured.iter().take(collision_limit).map(|(it, nodes)| CapturedNetwork {
        kind: it.kind.to_string(),
        network: it.network,
        reported_by: list_examples(nodes.iter().copied()),
        owners: list_examples(mesh.iter_address_owners(it.network).map(|(_, node)| node)),
    });
    ExclusionList {
        exclusions: exclusions.collect(),
        collisions: collisions.collect(),
        collision_count: captured.len() as u64,
        truncated_reports: list_examples(mesh.iter_nodes_with_omitted_subnets()),
    }
}

pub fn list_examples<'a>(mut nodes: impl Iterator<Item = &'a Node>) -> NodeExamples {
    let names =
        Vec::from_iter(nodes.by_ref().take(MAX_EXAMPLE_COUNT).map(|it| it.name().to_string()));
    NodeExamples { count: (names.len() + nodes.count()) as u64, names }
}
