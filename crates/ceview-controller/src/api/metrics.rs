//! Prometheus metrics. No label has a value for each node.

use std::sync::atomic::AtomicU64;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use ceview_api::controllers::ReplicaStatus;
use ceview_api::{Change, ChangeKind, ChangeState, NodeState, Performance, PolicyPart};
use ceview_rollout::Mesh;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use utoipa_axum::routes;

use super::auth::Caller;
use super::context::{Api, Routes, get_unix_ms};
use super::convert::to_change_kind;
use super::error::ApiError;
use super::health::summarize_mesh;
use super::reader::Reader;
use super::request_metrics::Labels;
use super::scan_permits::ScanKind;

const CHANGE_KINDS: [ChangeKind; 6] = [
    ChangeKind::Policy,
    ChangeKind::Renumber,
    ChangeKind::KeyRotation,
    ChangeKind::Revocation,
    ChangeKind::Adoption,
    ChangeKind::Access,
];

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_metrics)).routes(routes!(get_performance))
}

/// Get what this controller has spent since it started, and the stages of its newest changes
#[utoipa::path(get, path = "/v1/performance", tag = "monitoring",
    responses((status = OK, body = Performance)))]
async fn get_performance(_: Caller, State(api): State<Api>) -> Json<Performance> {
    Json(api.state.performance.read_performance())
}

/// Get this controller's metrics, also while it has no majority
#[utoipa::path(get, path = "/metrics", tag = "monitoring",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
async fn get_metrics(_: Caller, State(api): State<Api>) -> Result<impl IntoResponse, ApiError> {
    let mut registry = Reader::open(&api, ScanKind::Read)
        .await
        .scan(|mesh| Ok(collect_mesh_metrics(mesh)))
        .await?;
    add_replica_metrics(&mut registry, &api.replica.get_status());
    super::relays::add_relay_metrics(&mut registry, &api);
    for (name, help, counter) in [
        ("proxy_uplinks", "Connections from proxies to this controller", &api.state.uplink_count),
        (
            "proxy_bypassing_sessions",
            "Direct sessions on this controller of nodes that are offered a proxy",
            &api.state.bypass_count,
        ),
    ] {
        add_gauge(&mut registry, name, help, counter.get_count());
    }
    add_gauge(
        &mut registry,
        "failover_excess_connections",
        "Connections that no controller could take after a failure that leaves a majority",
        api.replica.count_excess_connections(),
    );
    let own_delay = api.replica.list_apply_delays().into_iter().find(|it| it.is_own);
    registry.register(
        "apply_delay_seconds",
        "For how long the oldest entry that this controller has not applied has been committed",
        ConstGauge::new(own_delay.map_or(0.0, |it| it.delay.as_secs_f64())),
    );
    let performance = api.state.performance.read_performance();
    for (name, help, value) in [
        ("applied_bytes", "Bytes of the applied log entries", performance.log_byte_count as f64),
        (
            "apply_seconds",
            "Time spent applying log entries",
            performance.apply_time_us as f64 / 1e6,
        ),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry.register("api_requests", "API requests", api.metrics.counts.clone());
    registry.register(
        "api_request_duration_seconds",
        "API response time, long polls included",
        api.metrics.durations.clone(),
    );
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a string cannot fail");
    Ok(([(header::CONTENT_TYPE, ceview_proto::METRICS_CONTENT_TYPE)], text))
}

pub fn add_gauge(registry: &mut Registry, name: &str, help: &str, value: u64) {
    registry.register(name, help, ConstGauge::new(value));
}

pub fn add_gauges(
    registry: &mut Registry,
    (name, help): (&str, &str),
    label: &'static str,
    values: impl IntoIterator<Item = (impl ToString, f64)>,
) {
    let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    for (label_value, value) in values {
        family.get_or_create(&vec![(label, label_value.to_string())]).set(value);
    }
    registry.register(name, help, family);
}

fn add_replica_metrics(registry: &mut Registry, status: &ReplicaStatus) {
    for (name, help, value) in [
        (
            "has_leader",
            "Whether this controller follows a working leader",
            status.leader.is_some().into(),
        ),
        (
            "is_leader",
            "Whether this controller is the leader",
            (status.leader == Some(status.id)).into(),
        ),
        (
            "is_blocked",
            "Whether this controller cannot vote or save",
            status.blocked_reason.is_some().into(),
        ),
        ("raft_term", "The Raft term", status.term),
        ("raft_last_log_index", "The last index in the Raft log", status.last_log_index),
        ("raft_applied_index", "The last applied Raft index", status.applied_index),
        (
            "authority_expiry_timestamp_seconds",
            "When the certificate authority expires",
            status.authority.expires_unix_ms / 1000,
        ),
    ] {
        add_gauge(registry, name, help, value);
    }
}

fn collect_mesh_metrics(mesh: &Mesh) -> Registry {
    let overview = summarize_mesh(mesh);
    let mut registry = Registry::with_prefix("ceview");
    let held_count =
        mesh.iter_open_changes().filter(|it| it.is_cut_off_held && !it.is_cut_off_approved).count();
    let queued_count =
        overview.open_changes.iter().filter(|it| it.state == ChangeState::Queued).count();
    for (name, help, value) in [
        (
            "generation",
            "The newest generation that this controller has applied",
            overview.generation,
        ),
        ("recovery_epoch", "The recovery epoch", overview.epoch),
        ("rules", "Compiled rules in the newest saved policy", overview.rule_count),
        ("peerings", "Pairs of peered nodes", overview.peering_count),
        (
            "lagging_nodes",
            "Live nodes with unacknowledged generations",
            overview.lagging_node_count,
        ),
        (
            "failing_nodes",
            "Nodes that cannot apply generations, reach peers or listen as a proxy",
            overview.failing_node_count,
        ),
        ("queued_changes", "Rule changes that wait for an earlier one", queued_count as u64),
        ("held_cut_offs", "Changes whose deadline waits for an operator", held_count as u64),
    ] {
        add_gauge(&mut registry, name, help, value);
    }
    let node_counts = overview.node_counts.iter().map(|(state, &count)| (state, count as f64));
    add_gauges(&mut registry, ("nodes", "Nodes by state"), "state", node_counts);
    let proxied_count = overview.proxied_node_count as f64;
    let direct_count = overview.count_nodes(NodeState::Live) as f64 - proxied_count;
    let session_counts = [("direct", direct_count), ("proxied", proxied_count)];
    add_gauges(&mut registry, ("sessions", "Live nodes by control path"), "path", session_counts);
    let up_count = overview.proxy_count as f64;
    let proxy_counts = [("up", up_count), ("down", mesh.iter_proxies().count() as f64 - up_count)];
    add_gauges(
        &mut registry,
        ("proxies", "Nodes in proxy_tags, by whether they are live and listen"),
        "state",
        proxy_counts,
    );
    add_change_metrics(&mut registry, mesh, &overview.open_changes);
    add_part_metrics(&mut registry, &super::parts::describe_parts(mesh));
    super::site_metrics::add_site_metrics(&mut registry, mesh);
    registry
}

fn add_part_metrics(registry: &mut Registry, parts: &[PolicyPart]) {
    let mut add = |name, help, get_count: fn(&PolicyPart) -> u64| {
        let values = parts.iter().map(|part| (&part.name, get_count(part) as f64));
        add_gauges(registry, (name, help), "part", values);
    };
    add("part_rules", "Rules in force in each part of the policy", |part| part.rule_count);
    add("part_open_changes", "Rule changes of each part that have not ended", |part| {
        part.open_count
    });
    add("part_queued_changes", "Rule changes of each part that have not started", |part| {
        part.queued_count
    });
}

fn add_change_metrics(registry: &mut Registry, mesh: &Mesh, open_changes: &[Change]) {
    let iter_open = |kind| open_changes.iter().filter(move |change| change.kind == kind);
    let get_age = |change: Option<&Change>| {
        change.map_or(0.0, |it| get_unix_ms().saturating_sub(it.saved_unix_ms) as f64 / 1e3)
    };
    let mut add = |name, help, get_value: &dyn Fn(ChangeKind) -> f64| {
        add_gauges(
            registry,
            (name, help),
            "kind",
            CHANGE_KINDS.map(|kind| (kind, get_value(kind))),
        );
    };
    add("open_changes", "Changes that have not ended", &|kind| iter_open(kind).count() as f64);
    add(
        "provisional_changes",
        "Open changes that wait only for suspected copies or old disks",
        &|kind| iter_open(kind).filter(|it| it.is_provisional).count() as f64,
    );
    add(
        "oldest_open_change_age_seconds",
        "Time since the oldest open change that is neither provisional nor a staged rule change was saved",
        &|kind| get_age(iter_open(kind).find(|it| !it.is_provisional && it.stage.is_none())),
    );
    add(
        "oldest_unenforced_change_age_seconds",
        "Time since the oldest change that is not enforced was saved",
        &|kind| {
            get_age(iter_open(kind).find(|it| it.state < ChangeState::Enforced && !it.is_aborting))
        },
    );
    add(
        "last_enforcement_seconds",
        "Time from saved to enforced for the newest enforced change",
        &|kind| {
            let changes = mesh.iter_changes().rev().filter(|it| to_change_kind(it.kind) == kind);
            let mut durations = changes
                .filter_map(|it| Some(it.enforced_unix_ms?.saturating_sub(it.saved_unix_ms)));
            durations.next().unwrap_or(0) as f64 / 1e3
        },
    );
}
