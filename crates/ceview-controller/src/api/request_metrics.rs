//! Counts, times and logs requests.

use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

pub type Labels = Vec<(&'static str, String)>;

#[derive(Clone)]
pub struct RequestMetrics {
    pub counts: Family<Labels, Counter>,
    pub durations: Family<Labels, Histogram>,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        let durations = Family::new_with_constructor(
            (|| Histogram::new(exponential_buckets(0.001, 4.0, 8))) as fn() -> Histogram,
        );
        Self { counts: Family::default(), durations }
    }
}

/// Labels come from the route table, never from the client.
pub async fn observe_request(
    State(metrics): State<RequestMetrics>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    let (is_write, started_at) = (request.method() == Method::POST, Instant::now());
    let response = next.run(request).await;
    let (status, elapsed) = (response.status().as_u16(), started_at.elapsed());
    let (access, duration_ms) =
        (if is_write { "write" } else { "read" }, elapsed.as_millis() as u64);
    match is_write || matches!(status, 401 | 403) {
        true => tracing::info!(route, access, status, duration_ms, "API request"),
        false => tracing::debug!(route, access, status, duration_ms, "API request"),
    }
    let mut labels = vec![("route", route), ("access", access.into())];
    metrics.durations.get_or_create(&labels).observe(elapsed.as_secs_f64());
    labels.push(("status", status.to_string()));
    metrics.counts.get_or_create(&labels).inc();
    response
}
