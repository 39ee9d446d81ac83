//! The operator API: JSON over HTTPS, served by every replica (`docs/api.md`).
//!
//! A handler names the credential that it needs with an extractor: [`reader::Reader`] for a read, or
//! [`submission::Submission`] for a write. Both confirm the token with a majority.

mod auth;
mod changes;
mod connections;
mod controllers;
mod error;
mod events;
mod extract;
mod health;
mod listener;
mod metrics;
mod nodes;
mod openapi;
mod paging;
mod policy;
mod policy_queries;
mod preview;
mod progress;
mod reader;
mod settings;
mod submission;
mod tokens;
mod transitions;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::DefaultBodyLimit;
use axum::http::{Method, Uri};
use axum::{Json, Router, middleware};
use ceview_api::{MAX_BODY_BYTES, ProblemCode, ReadQuery};
use ceview_rollout::Mesh;
use parking_lot::RwLockReadGuard;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;

use self::auth::Caller;
use self::error::ApiError;
pub(crate) use self::listener::MAX_CONNECTION_COUNT;
use self::metrics::RequestMetrics;
use crate::raft::Replica;
use crate::state::SharedState;

/// Each scan holds a copy of the state that grows while entries are applied.
const MAX_CONCURRENT_SCAN_COUNT: usize = 4;

const MAX_POLL_DURATION: Duration = Duration::from_secs(60);

type Routes = OpenApiRouter<Api>;
type JsonResult<T> = Result<Json<T>, ApiError>;

#[derive(Clone)]
struct Api {
    state: Arc<SharedState>,
    replica: Replica,
    scan_permits: Arc<Semaphore>,
    metrics: RequestMetrics,
}

impl Api {
    /// An entry can hold the lock for hundreds of milliseconds. Other requests then move to another
    /// thread, so that none waits for one entry more than it has to.
    fn read_state(&self) -> RwLockReadGuard<'_, Mesh> {
        self.state.try_read().unwrap_or_else(|| tokio::task::block_in_place(|| self.state.read()))
    }

    /// Returns as soon as an applied entry makes `condition` true, or else after `timeout`.
    ///
    /// A timeout is confirmed with a majority, so that the client leaves a partitioned replica.
    async fn long_poll(
        &self,
        caller: &Caller,
        timeout: Duration,
        read: ReadQuery,
        condition: impl Fn(&Mesh) -> bool,
    ) -> Result<(), ApiError> {
        let mut applied = self.state.subscribe();
        let await_condition =
            async { while !condition(&self.read_state()) && applied.changed().await.is_ok() {} };
        let await_timeout = async {
            tokio::time::sleep(timeout.min(MAX_POLL_DURATION)).await;
            if read.stale { Ok(()) } else { caller.linearize(self).await }
        };
        tokio::select! {
            biased;
            () = await_condition => caller.revalidate(&self.read_state()),
            result = await_timeout => result,
        }
    }
}

/// Serves the API on `listener` until the future is dropped.
pub async fn serve(
    listener: TcpListener,
    tls: Arc<rustls::ServerConfig>,
    state: Arc<SharedState>,
    replica: Replica,
) {
    let scan_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_SCAN_COUNT));
    let api = Api { state, replica, scan_permits, metrics: RequestMetrics::default() };
    listener::accept_connections(listener, tls, build_router(api)).await
}

fn build_router(api: Api) -> Router {
    let routes = Routes::new()
        .merge(changes::build_routes())
        .merge(controllers::build_routes())
        .merge(events::build_routes())
        .merge(health::build_routes())
        .merge(metrics::build_routes())
        .merge(nodes::build_routes())
        .merge(policy::build_routes())
        .merge(policy_queries::build_routes())
        .merge(settings::build_routes())
        .merge(tokens::build_routes())
        .merge(transitions::build_routes());
    openapi::add_document(routes)
        .merge(crate::web::build_router())
        .fallback(refuse_unknown_route)
        .method_not_allowed_fallback(refuse_unknown_route)
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(api.metrics.clone(), metrics::observe_request))
        .with_state(api)
}

async fn refuse_unknown_route(method: Method, uri: Uri) -> ApiError {
    ApiError::new(ProblemCode::NotFound, format!("there is no route {method} {:?}", uri.path()))
        .with_help("GET /v1/openapi.json lists the routes")
}

fn get_unix_ms() -> u64 {
    crate::raft::to_unix_ms(SystemTime::now())
}
