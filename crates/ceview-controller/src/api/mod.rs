//! The operator API: JSON over HTTPS, served by every replica (`docs/api.md`).
//!
//! A handler names the credential that it needs with an extractor: [`reader::Reader`] for a read, or
//! [`submission::Submission`] for a write. Both confirm the token with a majority.

mod access;
mod adoption;
mod auth;
mod bodies;
mod changes;
mod connections;
mod context;
mod controller_addresses;
mod controller_hosts;
mod controllers;
mod convert;
mod devices;
mod error;
mod events;
mod exclusions;
mod exports;
mod extract;
mod final_attempts;
mod health;
mod impact;
mod listener;
mod membership;
mod metrics;
mod nodes;
mod old_addresses;
mod openapi;
mod paging;
mod parts;
mod paths;
mod policy;
mod policy_queries;
mod policy_usage;
mod policy_versions;
mod preview;
mod progress;
mod ranges;
mod reader;
mod relays;
mod remedies;
mod request_metrics;
mod retirement;
mod scan_permits;
mod scopes;
mod settings;
mod site_metrics;
mod sites;
mod submission;
mod survey;
mod tokens;
mod trace;
mod transitions;
mod unseen_changes;
mod upgrade;
#[cfg(test)]
mod verdict_tests;

use std::sync::Arc;

use axum::http::{HeaderValue, Method, Uri};
use axum::response::Response;
use axum::{Router, middleware};
use ceview_api::{ProblemCode, RELEASE_HEADER};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use self::context::{Api, Routes};
use self::error::ApiError;
pub(crate) use self::listener::MAX_CONNECTION_COUNT;
use crate::raft::Replica;
use crate::state::SharedState;

/// Serves the API on `listener` until the future is dropped.
pub async fn serve(
    listener: TcpListener,
    tls: Arc<rustls::ServerConfig>,
    state: Arc<SharedState>,
    replica: Replica,
) {
    let api = Api::new(state, replica);
    let _hosts_task =
        AbortOnDropHandle::new(tokio::spawn(controller_hosts::track_hosts(api.clone())));
    let _edits_task =
        AbortOnDropHandle::new(tokio::spawn(submission::serve_forwarded_edits(api.clone())));
    listener::accept_connections(listener, tls, build_router(api)).await
}

fn build_router(api: Api) -> Router {
    let routes = Routes::new()
        .merge(access::build_routes())
        .merge(adoption::build_routes())
        .merge(changes::build_routes())
        .merge(controllers::build_routes())
        .merge(upgrade::build_routes())
        .merge(events::build_routes())
        .merge(health::build_routes())
        .merge(metrics::build_routes())
        .merge(nodes::build_routes())
        .merge(devices::build_routes())
        .merge(parts::build_routes())
        .merge(sites::build_routes())
        .merge(policy::build_routes())
        .merge(policy_queries::build_routes())
        .merge(policy_usage::build_routes())
        .merge(policy_versions::build_routes())
        .merge(ranges::build_routes())
        .merge(exclusions::build_routes())
        .merge(relays::build_routes())
        .merge(settings::build_routes())
        .merge(tokens::build_routes())
        .merge(trace::build_routes())
        .merge(transitions::build_routes());
    openapi::add_document(routes)
        .merge(crate::web::build_router())
        .fallback(refuse_unknown_route)
        .method_not_allowed_fallback(refuse_unknown_route)
        .layer(middleware::from_fn(final_attempts::withhold_uncommitted_refusal))
        .layer(middleware::from_fn(bodies::reserve_response_memory))
        .layer(middleware::from_fn_with_state(api.replica.clone(), membership::check_membership))
        .layer(middleware::from_fn_with_state(
            api.metrics.clone(),
            request_metrics::observe_request,
        ))
        .layer(middleware::map_response(add_release_header))
        .with_state(api)
}

async fn add_release_header(mut response: Response) -> Response {
    let release = HeaderValue::from_static(env!("CARGO_PKG_VERSION"));
    response.headers_mut().insert(RELEASE_HEADER, release);
    response
}

async fn refuse_unknown_route(method: Method, uri: Uri) -> ApiError {
    ApiError::new(ProblemCode::NotFound, format!("there is no route {method} {:?}", uri.path()))
        .with_help("GET /v1/openapi.json lists the routes")
}
