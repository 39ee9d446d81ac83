//! Reads and patches the mesh-wide settings.

use axum::Json;
use ceview_api::{Outcome, ReadQuery, Settings, WriteQuery};
use ceview_rollout::{self as rollout, Action, Mesh, Refusal};
use serde_json::{Map, Value};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::qualify_tag;
use super::reader::Reader;
use super::submission::Submission;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_settings, update_settings))
}

/// Get the settings
#[utoipa::path(get, path = "/v1/settings", tag = "mesh", params(ReadQuery), responses((status = OK, body = Settings)))]
async fn get_settings(reader: Reader) -> Json<Value> {
    Json(serde_json::json!(describe_settings(reader.mesh.settings())))
}

/// Change some settings
///
/// The body is a JSON merge patch (RFC 7396) of `Settings`.
#[utoipa::path(post, path = "/v1/settings", tag = "mesh", params(WriteQuery), request_body = Object,
    responses((status = OK, body = Outcome)))]
async fn update_settings(submission: Submission) -> JsonResult<Outcome> {
    let patch: Map<String, Value> = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        let settings = Box::new(apply_patch(mesh.settings(), patch.clone())?);
        Ok(Action::ReplaceSettings { expected: Box::new(mesh.settings().clone()), settings }.into())
    };
    submission.submit(prepare).await
}

fn apply_patch(
    current: &rollout::Settings,
    mut patch: Map<String, Value>,
) -> Result<rollout::Settings, Refusal> {
    let mut document = serde_json::json!(describe_settings(current));
    // The serialization omits it while it is empty.
    document["offline_start_sites"] = serde_json::json!(current.offline_start_sites);
    if let Some(name) = patch.keys().find(|name| document.get(name).is_none()) {
        return Err(Refusal::invalid(format!("there is no setting {name:?}"))
            .with_help("`ceview settings get` prints the names"));
    }
    if let Some(Value::Object(by_tag)) = patch.get_mut("offline_deadline_by_tag") {
        let entries = std::mem::take(by_tag).into_iter();
        by_tag.extend(entries.map(|(tag, value)| (qualify_tag(&tag).into(), value)));
    }
    json_patch::merge(&mut document, &Value::Object(patch));
    if document["offline_deadline_by_tag"].is_null() {
        document["offline_deadline_by_tag"] = Map::new().into();
    }
    let settings: Settings = serde_path_to_error::deserialize(document)
        .map_err(|error| Refusal::invalid(format!("invalid setting: {error}")))?;
    let by_tag = settings.offline_deadline_by_tag.iter();
    Ok(rollout::Settings {
        offline_deadline: settings.offline_deadline,
        offline_deadline_by_tag: by_tag.map(|(tag, duration)| (tag.into(), **duration)).collect(),
        offline_start_tags: settings
            .offline_start_tags
            .iter()
            .map(|tag| qualify_tag(tag))
            .collect(),
        is_overlapping: settings.overlap,
        step_timeout: settings.step_timeout,
        drain: settings.drain,
        grace: settings.grace,
        replica_timeout: settings.replica_timeout,
        peering_idle_timeout: settings.peering_idle_timeout,
        prepeer_small_group_size: settings.prepeer_small_group_size,
        prepeer_large_group_size: settings.prepeer_large_group_size,
        key_lifetime: settings.key_lifetime,
        proxy_tags: settings.proxy_tags.iter().map(|tag| qualify_tag(tag)).collect(),
        offline_start_sites: settings
            .offline_start_sites
            .iter()
            .map(|it| ceview_policy::normalize_site(it))
            .collect(),
    })
}

fn describe_settings(settings: &rollout::Settings) -> Settings {
    let by_tag = settings.offline_deadline_by_tag.iter();
    Settings {
        offline_deadline: settings.offline_deadline,
        offline_deadline_by_tag: by_tag
            .map(|(tag, &duration)| (tag.to_string(), duration.into()))
            .collect(),
        offline_start_tags: settings.offline_start_tags.iter().map(|tag| tag.to_string()).collect(),
        offline_start_sites: settings.offline_start_sites.iter().map(|it| it.to_string()).collect(),
        overlap: settings.is_overlapping,
        step_timeout: settings.step_timeout,
        drain: settings.drain,
        grace: settings.grace,
        replica_timeout: settings.replica_timeout,
        peering_idle_timeout: settings.peering_idle_timeout,
        prepeer_small_group_size: settings.prepeer_small_group_size,
        prepeer_large_group_size: settings.prepeer_large_group_size,
        key_lifetime: settings.key_lifetime,
        proxy_tags: settings.proxy_tags.iter().map(|tag| tag.to_string()).collect(),
    }
}
