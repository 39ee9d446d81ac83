//! Starts renumbers and key rotations, and reports on a renumber's addresses.

use axum::extract::State;
use ceview_api::{
    AddressMap, NodeSelection, OldAddressUse, Outcome, Page, PageQuery, ReadQuery, RenumberRequest,
    RotationRequest, WriteQuery,
};
use ceview_model::ChangeId;
use ceview_rollout::{self as rollout, Action, AddressPlan, Mesh, Refusal};
use utoipa_axum::routes;

use super::context::{Api, JsonResult, Routes};
use super::controller_addresses::ClusterAddresses;
use super::convert::{describe_address_plan, qualify_tag};
use super::extract::{Path, Query};
use super::old_addresses::describe_entry;
use super::paging::{Order, build_page};
use super::reader::Reader;
use super::retirement;
use super::submission::{BulkSubmission, Proposal, Submission};

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(start_renumber))
        .routes(routes!(advance_renumber))
        .routes(routes!(revert_renumber))
        .routes(routes!(retirement::approve_retire))
        .routes(routes!(rotate_keys))
        .routes(routes!(get_address_map))
        .routes(routes!(list_old_address_uses))
}

/// Move the mesh to a new range, or some nodes to new addresses
#[utoipa::path(post, path = "/v1/renumber", tag = "changes", params(WriteQuery), request_body = RenumberRequest,
    responses((status = OK, body = Outcome)))]
async fn start_renumber(State(api): State<Api>, submission: BulkSubmission) -> JsonResult<Outcome> {
    let request: RenumberRequest = submission.parse_body()?;
    let controllers = ClusterAddresses::resolve_members(&api).await;
    let prepare = move |mesh: &Mesh| {
        let range = request.range.or(mesh.get_range());
        let addresses = request.addresses.iter().map(|(name, &address)| (name.into(), address));
        let request = rollout::RenumberRequest {
            range: range.ok_or_else(|| Refusal::conflict("the mesh has no address range yet"))?,
            explicit_addresses: addresses.collect(),
            is_retire_manual: request.manual_retire,
            is_staged: request.staged,
            deadline: request.deadline,
        };
        let warnings = controllers.check_renumber(mesh, &request)?;
        Ok(Proposal { action: Action::Renumber(request), warnings })
    };
    submission.submit(prepare).await
}

/// Switch nodes in a staged renumber, adoption or rule change. Selecting one node also overrides its listeners
#[utoipa::path(post, path = "/v1/changes/{id}/advance", tag = "changes", params(("id" = u64, Path), WriteQuery), request_body = NodeSelection,
    responses((status = OK, body = Outcome)))]
async fn advance_renumber(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    let selection = convert_selection(submission.parse_body()?);
    submission.submit_action(Action::Advance { id, selection }).await
}

/// Take nodes of a renumber, an adoption or a staged rule change back. Selecting one node also overrides its listeners
#[utoipa::path(post, path = "/v1/changes/{id}/revert", tag = "changes", params(("id" = u64, Path), WriteQuery), request_body = NodeSelection,
    responses((status = OK, body = Outcome)))]
async fn revert_renumber(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    let selection = convert_selection(submission.parse_body()?);
    submission.submit_action(Action::Revert { id, selection }).await
}

/// Rotate the WireGuard and identity keys of some or all nodes
#[utoipa::path(post, path = "/v1/keys/rotate", tag = "changes", params(WriteQuery), request_body = RotationRequest,
    responses((status = OK, body = Outcome)))]
async fn rotate_keys(submission: Submission) -> JsonResult<Outcome> {
    let RotationRequest { nodes, deadline } = submission.parse_body()?;
    let selection = convert_selection(nodes);
    submission.submit_action(Action::RotateKeys { selection, deadline }).await
}

/// Get the old and new addresses of an open or recent renumber
#[utoipa::path(get, path = "/v1/changes/{id}/address-map", tag = "changes", params(("id" = u64, Path), ReadQuery),
    responses((status = OK, body = AddressMap)))]
async fn get_address_map(reader: Reader, Path(id): Path<ChangeId>) -> JsonResult<AddressMap> {
    reader
        .scan_to_json(move |mesh| Ok(describe_address_plan(mesh, id, find_address_plan(mesh, id)?)))
        .await
}

/// List the listeners and flows on a renumber's old addresses, and the nodes that have not reported
#[utoipa::path(get, path = "/v1/changes/{id}/old-address-uses", tag = "changes", params(("id" = u64, Path), PageQuery, ReadQuery),
    responses((status = OK, body = Page<OldAddressUse>)))]
async fn list_old_address_uses(
    reader: Reader,
    Path(id): Path<ChangeId>,
    Query(paging): Query<PageQuery>,
) -> JsonResult<Page<OldAddressUse>> {
    reader
        .scan_to_json(move |mesh| {
            let entries = mesh
                .iter_old_address_entries(id)?
                .flat_map(|(node_id, entries)| (u64::from(node_id.0) << 32..).zip(entries));
            build_page(&paging, Order::Ascending, entries, |entry| describe_entry(mesh, entry))
        })
        .await
}

fn find_address_plan(mesh: &Mesh, id: ChangeId) -> Result<&AddressPlan, Refusal> {
    mesh.get_change(id)?;
    mesh.get_address_plan(id).ok_or_else(|| {
        Refusal::not_found(format!("change {id} is not an open or recent renumber"))
            .with_help("`ceview change list --kind renumber` prints the IDs")
    })
}

fn convert_selection(selection: NodeSelection) -> rollout::NodeSelection {
    match selection {
        NodeSelection::All => rollout::NodeSelection::All,
        NodeSelection::Tag(tag) => rollout::NodeSelection::Tag(qualify_tag(&tag)),
        NodeSelection::Site(site) => {
            rollout::NodeSelection::Site(ceview_policy::normalize_site(&site))
        }
        NodeSelection::Node(name) => rollout::NodeSelection::Node(name.into()),
    }
}
