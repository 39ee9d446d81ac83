//! The controllers themselves: status, membership, leadership, certificates and backups.

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, State};
use ceview_api::controllers::{
    ClusterStatus, JoinRequest, JoinResponse, OutdatedNodes, RemoveControllerRequest,
    RotateAuthorityRequest, SavedAuthority,
};
use ceview_api::{MAX_BODY_BYTES, ProblemCode};
use ceview_rollout::{Action, Command, Mesh, NodeState, Request};
use utoipa_axum::routes;

use super::auth::Caller;
use super::bodies::RequestBody;
use super::context::{Api, JsonResult, Routes};
use super::controller_addresses::{ControllerAddresses, check_new_peer_address};
use super::error::ApiError;
use super::extract::{Path, Query};
use super::scan_permits::ScanKind;
use crate::api_certificate::parse_server_name;
use crate::config::validate_addresses;
use crate::raft::{AdminError, ControllerId, ProposeError};

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_status, add_controller))
        .routes(routes!(remove_controller))
        .routes(routes!(transfer_leadership))
        .routes(routes!(get_authority))
        .routes(routes!(rotate_authority))
        .routes(routes!(retire_authorities))
        .routes(routes!(create_backup))
}

/// A request with an admin token that a majority has confirmed. These routes have no dry run, so a
/// query is refused.
pub(super) struct AdminRequest {
    pub api: Api,
    pub caller: Caller,
    pub body: RequestBody,
}

impl FromRequest<Api> for AdminRequest {
    type Rejection = ApiError;

    async fn from_request(request: axum::extract::Request, api: &Api) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, api).await?;
        let uri = parts.uri.clone();
        // The token can end while the body arrives.
        let request = axum::extract::Request::from_parts(parts, body);
        let body = RequestBody::read(request, MAX_BODY_BYTES).await?;
        caller.linearize(api).await?;
        caller.require_admin()?;
        if let Some(query) = uri.query().filter(|query| !query.is_empty()) {
            return Err(ApiError::invalid(format!("this route takes no query, and got {query:?}")));
        }
        Ok(Self { api: api.clone(), caller, body })
    }
}

impl AdminRequest {
    /// Saves an audit entry, and only then runs `operation`. A refusal adds a second entry.
    ///
    /// The two are separate Raft entries. In the other order, a crash or the removal of this
    /// controller would leave an operation that the log does not show.
    async fn run_audited<T>(
        &self,
        description: &str,
        operation: impl Future<Output = Result<T, AdminError>>,
    ) -> Result<T, ApiError> {
        self.write_audit_entry(format!("request to {description}")).await?;
        let result = operation.await;
        if let Err(AdminError::Refused(refusal)) = &result {
            let message = format!("refused to {description}: {}", refusal.message);
            self.write_audit_entry(message).await.ok();
        }
        Ok(result?)
    }

    /// Each attempt has its own entry, because each one runs the operation.
    async fn write_audit_entry(&self, message: String) -> Result<(), ApiError> {
        let request = Request::new(rand::random(), &self.caller.name, Action::Audit(message));
        let result = self.api.replica.propose(Command::Operate(request.into())).await;
        result.map_err(|error| AdminError::NotSaved(error.to_string()))?;
        self.caller.revalidate(&self.api.read_state())
    }
}

impl From<AdminError> for ApiError {
    fn from(error: AdminError) -> Self {
        match error {
            AdminError::NotSaved(cause) => ProposeError::NotSaved(cause).into(),
            AdminError::OutcomeUnknown(cause) => ProposeError::OutcomeUnknown(cause).into(),
            AdminError::Refused(refusal) => refusal.into(),
        }
    }
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StatusQuery {
    /// With `false`, the controller first confirms its state with a majority.
    pub stale: Option<bool>,
}

/// Get the status of every controller. Needs no majority
#[utoipa::path(get, path = "/v1/controllers", tag = "controllers", params(StatusQuery),
    responses((status = OK, body = ClusterStatus)))]
async fn get_status(
    caller: Caller,
    Query(query): Query<StatusQuery>,
    State(api): State<Api>,
) -> JsonResult<ClusterStatus> {
    if query.stale == Some(false) {
        caller.linearize(&api).await?;
    }
    Ok(Json(api.replica.get_cluster_status().await))
}

/// Add a controller under a new ID
#[utoipa::path(post, path = "/v1/controllers", tag = "controllers", request_body = JoinRequest,
    responses((status = OK, body = JoinResponse)))]
async fn add_controller(admin: AdminRequest) -> JsonResult<JoinResponse> {
    let request: JoinRequest = admin.body.parse()?;
    validate_addresses(&request.addresses).map_err(|error| ApiError::invalid(error.to_string()))?;
    let role = if request.is_voting { "voting" } else { "non-voting" };
    let description = format!("add a {role} controller at {}", request.addresses.peer_address);
    let (addresses, peer_check) = tokio::join!(
        ControllerAddresses::resolve_join(Some(&request)),
        check_new_peer_address(&admin.api, &request, None)
    );
    let operation = async {
        addresses.check_unassigned(&admin.api.read_state())?;
        peer_check?;
        admin.api.replica.add_controller(request).await
    };
    let id = admin.run_audited(&description, operation).await?;
    Ok(Json(JoinResponse { id: id.0 }))
}

/// Remove a controller
#[utoipa::path(post, path = "/v1/controllers/{id}/remove", tag = "controllers", params(("id" = u64, Path)),
    request_body = Option<RemoveControllerRequest>, responses((status = OK)))]
async fn remove_controller(Path(id): Path<u64>, admin: AdminRequest) -> JsonResult<()> {
    let request: Option<RemoveControllerRequest> = match admin.body.parse() {
        Err(_) if admin.body.ensure_empty().is_ok() => Some(Default::default()),
        result => result?,
    };
    let replica = &admin.api.replica;
    let replacement = request.as_ref().and_then(|it| it.replacement.as_ref());
    let peer_check = async {
        let Some(request) = replacement else { return Ok(()) };
        check_new_peer_address(&admin.api, request, Some(ControllerId(id))).await
    };
    let (addresses, peer_check) =
        tokio::join!(ControllerAddresses::resolve_join(replacement), peer_check);
    let operation = async {
        addresses.check_unassigned(&admin.api.read_state())?;
        peer_check?;
        // Release 0.3.0 sends `null`, also as the first half of `join --replace`.
        if request.is_none() {
            replica.check_mesh_version(None)?;
        }
        replica.remove_controller(ControllerId(id), request.and_then(|it| it.replacement)).await
    };
    admin.run_audited(&format!("remove controller {id}"), operation).await.map(Json)
}

/// Make a controller the leader
#[utoipa::path(post, path = "/v1/controllers/{id}/lead", tag = "controllers", params(("id" = u64, Path)),
    responses((status = OK)))]
async fn transfer_leadership(Path(id): Path<u64>, admin: AdminRequest) -> JsonResult<()> {
    admin.body.ensure_empty()?;
    let operation = admin.api.replica.transfer_leadership(ControllerId(id));
    admin.run_audited(&format!("make controller {id} the leader"), operation).await.map(Json)
}

/// Get the newest saved certificate authority, and its trust anchor for the controllers' hosts
#[utoipa::path(get, path = "/v1/authority", tag = "controllers", responses((status = OK, body = SavedAuthority)))]
async fn get_authority(caller: Caller, State(api): State<Api>) -> JsonResult<SavedAuthority> {
    caller.linearize(&api).await?;
    let (authority, addresses) = api.replica.get_authority();
    let mut hosts = Vec::from_iter(addresses.iter().filter_map(|it| parse_server_name(it)));
    hosts.sort_by(|first, second| first.to_str().cmp(&second.to_str()));
    hosts.dedup();
    let anchor = authority.issue_trust_anchor(&hosts);
    let anchor = anchor.map_err(|it| ApiError::new(ProblemCode::Unavailable, it.to_string()))?;
    Ok(Json(SavedAuthority {
        name: authority.get_name().into(),
        trust_anchor: Some(ceview_api::encode_pem(&[anchor])),
        hosts: hosts.iter().map(|host| host.to_str().into()).collect(),
        outdated_nodes: Some(list_outdated_nodes(
            &api.read_state(),
            &authority.get_trust_anchors(),
        )),
    }))
}

fn list_outdated_nodes(mesh: &Mesh, trust_anchors: &[Vec<u8>]) -> OutdatedNodes {
    const MAX_NAME_COUNT: usize = 100;
    let nodes = Vec::from_iter(mesh.iter_nodes_with_retired_anchors(trust_anchors));
    OutdatedNodes {
        total_count: nodes.len(),
        live_count: nodes.iter().filter(|it| it.get_state(mesh.now()) == NodeState::Live).count(),
        names: nodes.iter().take(MAX_NAME_COUNT).map(|node| node.name().to_string()).collect(),
    }
}

/// Replace the certificate authority and every controller's certificates
#[utoipa::path(post, path = "/v1/authority/rotate", tag = "controllers", request_body = RotateAuthorityRequest,
    responses((status = OK)))]
async fn rotate_authority(admin: AdminRequest) -> JsonResult<()> {
    let operation = admin.api.replica.rotate_authority(admin.body.parse()?);
    admin.run_audited("rotate the certificate authority", operation).await.map(Json)
}

/// Stop trusting the certificate authorities before the current one
#[utoipa::path(post, path = "/v1/authority/retire", tag = "controllers", responses((status = OK)))]
async fn retire_authorities(admin: AdminRequest) -> JsonResult<()> {
    admin.body.ensure_empty()?;
    let operation = admin.api.replica.retire_authorities();
    admin.run_audited("retire the earlier certificate authorities", operation).await.map(Json)
}

/// Download a backup, which holds the certificate authority's private key
#[utoipa::path(get, path = "/v1/backup", tag = "controllers",
    responses((status = OK, content_type = "application/octet-stream")))]
async fn create_backup(admin: AdminRequest) -> Result<Vec<u8>, ApiError> {
    admin.write_audit_entry("request to download a backup".into()).await?;
    let _permit = admin.api.scan_permits.acquire(ScanKind::Read).await;
    Ok(admin.api.replica.create_backup().await?)
}
