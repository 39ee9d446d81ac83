//! Adds, lists and removes dedicated relays.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use ceview_api::{
    CreatedRelay, Outcome, ProblemCode, ReadQuery, Relay, RelayList, RelayReport, RelayRequest,
    RelayState, WriteQuery,
};
use ceview_proto::EnrollmentToken;
use ceview_rollout::{Action, Behavior, Mesh, RelayAction, TokenHash};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use smol_str::SmolStr;
use utoipa_axum::routes;

use super::context::{Api, JsonResult, Routes};
use super::error::ApiError;
use super::extract::Path;
use super::reader::Reader;
use super::submission::Submission;

/// The value of the label `relay` for the controller's own relay. No relay can have this name.
const OWN_RELAY_LABEL: &str = "_controller";

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_relays, add_relay)).routes(routes!(remove_relay))
}

/// List the dedicated relays
#[utoipa::path(get, path = "/v1/relays", tag = "relays", params(ReadQuery),
    responses((status = OK, body = RelayList)))]
async fn list_relays(State(api): State<Api>, reader: Reader) -> Json<RelayList> {
    let relays = reader.mesh.get_relays().iter();
    Json(RelayList { relays: relays.map(|relay| describe_relay(&api, relay)).collect() })
}

/// Add a dedicated relay, and get the token that enrolls it
#[utoipa::path(post, path = "/v1/relays", tag = "relays", request_body = RelayRequest,
    responses((status = OK, body = CreatedRelay)))]
async fn add_relay(
    State(api): State<Api>,
    headers: HeaderMap,
    submission: Submission,
) -> JsonResult<CreatedRelay> {
    if submission.is_dry_run() {
        return Err(ApiError::invalid("dry_run=true does not apply to adding a relay"));
    }
    let RelayRequest { name, address } = submission.parse_body()?;
    let secret = submission.derive_secret(&headers);
    let token_hash = TokenHash::from_secret(&secret);
    let action = RelayAction::Add { name: name.into(), address: address.into(), token_hash };
    let Json(_) = submit_relay_action(submission, action).await?;

    let mesh = api.read_state();
    let Some(relay) = mesh.get_relays().iter().find(|it| it.1.token_hash == token_hash) else {
        let message = "an earlier request with this Idempotency-Key added the relay, and its token is not stored";
        return Err(ApiError::new(ProblemCode::OutcomeUnknown, message)
            .with_help("remove that relay, and add it again"));
    };
    let cluster = mesh.cluster();
    let (controllers, trust_anchors) = (cluster.controllers.clone(), cluster.trust_anchors.clone());
    let token = EnrollmentToken { controllers, trust_anchors, secret }.to_string();
    Ok(Json(CreatedRelay { token, details: describe_relay(&api, relay) }))
}

/// Remove a dedicated relay. Its nodes move to the others, and its process stops
#[utoipa::path(post, path = "/v1/relays/{name}/remove", tag = "relays", params(("name" = String, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn remove_relay(Path(name): Path<SmolStr>, submission: Submission) -> JsonResult<Outcome> {
    submission.ensure_no_body()?;
    submit_relay_action(submission, RelayAction::Remove(name)).await
}

async fn submit_relay_action(submission: Submission, action: RelayAction) -> JsonResult<Outcome> {
    let prepare = move |mesh: &Mesh| {
        mesh.format_version().require(Behavior::DedicatedRelays, "a dedicated relay")?;
        Ok(Action::Relay(action.clone()).into())
    };
    submission.submit(prepare).await
}

fn describe_relay(api: &Api, (name, relay): (&SmolStr, &ceview_rollout::Relay)) -> Relay {
    let report = api.state.relay_uplinks.get_report(name);
    Relay {
        name: name.to_string(),
        address: relay.address.to_string(),
        state: match (relay.key, &report) {
            (None, _) => RelayState::Pending,
            (Some(_), Some(_)) => RelayState::Live,
            (Some(_), None) => RelayState::Offline,
        },
        token_expires_unix_ms: relay.key.is_none().then_some(relay.token_expires_unix_ms),
        report: report.map(|report| RelayReport {
            version: report.version.into(),
            node_count: report.status.node_count,
            connection_count: report.status.connection_count,
            sent_frame_count: report.status.sent_frame_count,
            sent_byte_count: report.status.sent_byte_count,
            dropped_frame_count: report.status.dropped_frame_count,
        }),
    }
}

pub fn add_relay_metrics(registry: &mut Registry, api: &Api) {
    let (uplinks, relays) = (&api.state.relay_uplinks, api.read_state().get_relays().clone());
    let mut statuses = vec![(OWN_RELAY_LABEL.into(), uplinks.own_counters.read_status())];
    let connected = Family::<[(&str, String); 1], Gauge>::default();
    connected.get_or_create(&[("relay", OWN_RELAY_LABEL.into())]).set(1);
    for (name, _) in relays.iter().filter(|(_, relay)| relay.key.is_some()) {
        let report = uplinks.get_report(name);
        connected.get_or_create(&[("relay", name.to_string())]).set(report.is_some().into());
        statuses.extend(report.map(|report| (name.to_string(), report.status)));
    }
    registry.register("relay_up", "Whether the relay is connected to this controller", connected);
    ceview_relay::register_metrics(registry, &statuses);
}
