//! Completes the OpenAPI document that the routes generate, and serves it.

use axum::routing::get;
use axum::{Json, Router};
use ceview_api::{ChangeKind, ChangeState, IDEMPOTENCY_KEY_HEADER, NodeState, Problem};
use utoipa::OpenApi;
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Object, Ref, RefOr, ResponseBuilder, Type};

use super::context::{Api, Routes};

#[derive(OpenApi)]
#[openapi(
    info(title = "Ceview operator API", description = "Every controller serves every route."),
    components(schemas(Problem, ChangeKind, ChangeState, NodeState)),
    security(("operator_token" = []))
)]
struct Document;

pub fn add_document(routes: Routes) -> Router<Api> {
    let (router, mut document) =
        Routes::with_openapi(Document::openapi()).merge(routes).split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("operator_token", scheme);
    for item in document.paths.paths.values_mut() {
        item.post.iter_mut().for_each(add_idempotency_key);
        item.get.iter_mut().chain(&mut item.post).for_each(complete_responses);
    }
    router.route("/v1/openapi.json", get(Json(document)))
}

fn add_idempotency_key(operation: &mut Operation) {
    let parameter = ParameterBuilder::new()
        .name(IDEMPOTENCY_KEY_HEADER)
        .parameter_in(ParameterIn::Header)
        .description(Some("Repeating a request with the same value returns its first outcome."))
        .schema(Some(Object::with_type(Type::String)));
    operation.parameters.get_or_insert_default().push(parameter.build().into());
}

/// Adds the error response, and the description that OpenAPI requires of every response.
fn complete_responses(operation: &mut Operation) {
    for response in operation.responses.responses.values_mut() {
        if let RefOr::T(response) = response
            && response.description.is_empty()
        {
            response.description = "The request succeeded.".into();
        }
    }
    let response = ResponseBuilder::new()
        .description("The request failed.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("Problem"))));
    operation.responses.responses.insert("default".into(), response.into());
}
