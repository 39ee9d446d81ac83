//! Traces one flow, and runs a node's `doctor`, by asking the nodes (`journal/trace.md`).

mod diagnosis;
mod evidence;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::{Extension, Json};
use ceview_api::{
    DEFAULT_DIAGNOSIS_TIME_LIMIT, DoctorCheck, DoctorRequest, ExplainQuery, MAX_BODY_BYTES,
    NodeState, ProbeMode, ProblemCode, ReadQuery, Trace, TraceRequest, TraceVerdict,
};
use ceview_model::diagnostics::{
    Check, DiagnosticQuery, DiagnosticResult, DiagnosticTask, ProbeFlow, RateLimit, TraceQuery,
    TraceStep, Verdict,
};
use ceview_model::{Capability, ICMP, TCP, UDP};
use ceview_rollout::{Behavior, Mesh, Refusal, TokenHash, WriteScope};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use utoipa_axum::routes;

use self::evidence::{End, Evidence};
use super::auth::Caller;
use super::bodies::RequestBody;
use super::context::{Api, JsonResult, Routes};
use super::convert::resolve_node;
use super::error::ApiError;
use super::extract::{Path, Query};
use super::nodes::describe_node;
use super::policy_queries::build_explanation;
use super::reader::Reader;
use super::scan_permits::ScanKind;
use crate::node_queries::DiagnosticRequest;

/// A controller takes five requests a second from one token, after a burst of 25.
const REQUEST_COST: Duration = Duration::from_millis(200);
const BURST_CAPACITY: Duration = Duration::from_secs(5);
/// Below the ephemeral ports of Linux, Windows and the userspace stack, so no application has the flow.
const SOURCE_PORTS: std::ops::Range<u16> = 20_000..32_768;

// Percentages of a request's `time_limit`. The rest is left for the operator's own connection.
const TOTAL_PERCENT: u32 = 92;
const WATCH_PERCENT: u32 = 20;
const PROBE_PERCENT: u32 = 38;
/// The round trip to a node, besides the time that its probes wait.
const TRANSIT_PERCENT: u32 = 15;

#[derive(Clone, Default)]
struct TokenLimits(Arc<Mutex<HashMap<TokenHash, RateLimit>>>);

impl TokenLimits {
    fn admit_request(&self, caller: &Caller) -> Result<(), ApiError> {
        let (mut limits, now) = (self.0.lock(), Instant::now());
        limits.retain(|_, limit| !limit.is_full(now));
        let limit = limits.entry(caller.token_hash).or_default();
        match limit.try_acquire(REQUEST_COST, BURST_CAPACITY, now) {
            true => Ok(()),
            false => Err(build_rate_error(&format!("token {}", caller.token_hash.to_id()))),
        }
    }
}

fn build_rate_error(subject: &str) -> ApiError {
    let message = format!("{subject} has exceeded its rate of traces and doctor runs");
    ApiError::new(ProblemCode::RateLimited, message).with_help("repeat the request in a second")
}

pub fn build_routes() -> Routes {
    let routes = Routes::new().routes(routes!(trace_flow)).routes(routes!(run_doctor));
    routes.layer(Extension(TokenLimits::default()))
}

/// The time that a request may take.
#[derive(Clone, Copy)]
struct Budget {
    started_at: Instant,
    time_limit: Duration,
}

impl Budget {
    fn new(time_limit: Option<Duration>) -> Result<Self, ApiError> {
        let (min, max) = (DEFAULT_DIAGNOSIS_TIME_LIMIT, DiagnosticQuery::MAX_TIMEOUT);
        match time_limit.unwrap_or(min) {
            time_limit if (min..=max).contains(&time_limit) => {
                Ok(Self { started_at: Instant::now(), time_limit })
            }
            time_limit => Err(ApiError::invalid(format!(
                "time_limit={time_limit:?} must be from {min:?} to {max:?}"
            ))),
        }
    }

    fn get_share(self, percent: u32) -> Duration {
        self.time_limit * percent / 100
    }

    /// The last step gets a round trip even if this controller has been slow.
    fn get_remainder(self) -> Duration {
        let remainder = self.get_share(TOTAL_PERCENT).saturating_sub(self.started_at.elapsed());
        remainder.max(self.get_share(TRANSIT_PERCENT))
    }
}

fn parse_request<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body })
        .map_err(|error| ApiError::invalid(format!("invalid request body: {error}")))
}

fn read_end(mesh: &Mesh, name: &str) -> Result<End, Refusal> {
    mesh.format_version().require(Behavior::Diagnostics, "asking a node for a diagnosis")?;
    let node = resolve_node(mesh, name)?;
    Ok(End {
        node: describe_node(mesh, node, 0),
        record: node.record.clone(),
        is_supported: node.release.capabilities.contains(Capability::Diagnostics),
        report: None,
    })
}

/// Returns `None` if `end` cannot be asked, or has not answered after `timeout`. Its probes wait for
/// `probe_timeout`.
async fn ask_node(
    api: &Api,
    end: &End,
    task: DiagnosticTask,
    probe_timeout: Duration,
    timeout: Duration,
) -> Result<Option<DiagnosticResult>, ApiError> {
    if !end.is_supported || matches!(end.node.node.state, NodeState::Reserved | NodeState::Revoked)
    {
        return Ok(None);
    }
    let query = DiagnosticQuery { id: 0, timeout: probe_timeout, task };
    let request = DiagnosticRequest { node_id: end.record.id, query, timeout };
    match api.replica.diagnose_node(request).await {
        Some(DiagnosticResult::RateLimited) => Err(build_rate_error(end.get_name())),
        result => Ok(result),
    }
}

/// Run the checks of `ceview doctor` on a node. It needs the scope `diagnose`
#[utoipa::path(post, path = "/v1/nodes/{name}/doctor", tag = "nodes", params(("name" = String, Path), ReadQuery),
    request_body = DoctorRequest, responses((status = OK, body = Vec<DoctorCheck>)))]
async fn run_doctor(
    State(api): State<Api>,
    Extension(limits): Extension<TokenLimits>,
    caller: Caller,
    Path(name): Path<String>,
    Query(read): Query<ReadQuery>,
    request: Request,
) -> JsonResult<Vec<DoctorCheck>> {
    let body = RequestBody::read(request, MAX_BODY_BYTES).await?;
    caller.require_scope(WriteScope::Diagnose)?;
    let budget = Budget::new(parse_request::<DoctorRequest>(body.as_bytes())?.time_limit)?;
    let reader = open_reader(&api, &caller, &limits, read).await?;
    let end = reader.scan(move |mesh| read_end(mesh, &name)).await?;
    let probe_timeout = budget.get_share(TOTAL_PERCENT - TRANSIT_PERCENT - 5);
    let task = DiagnosticTask::Doctor;
    let checks = match ask_node(&api, &end, task, probe_timeout, budget.get_remainder()).await? {
        Some(DiagnosticResult::Checks(checks)) => checks,
        _ => {
            let finding = diagnosis::diagnose_missing_report(&end);
            let verdict = match finding.verdict {
                TraceVerdict::Blocked => Verdict::Failed,
                _ => Verdict::Inconclusive,
            };
            let location =
                finding.next_command_node.map(|it| format!(" on {it}")).unwrap_or_default();
            let remedy = finding.next_command.map(|command| format!("run `{command}`{location}"));
            vec![Check { name: "response".into(), verdict, finding: finding.summary, remedy }]
        }
    };
    let convert = |Check { name, verdict, finding, remedy }| DoctorCheck {
        name: name.into(),
        verdict,
        finding,
        remedy,
    };
    Ok(Json(checks.into_iter().map(convert).collect()))
}

/// Checks the rate first, so that a refused request costs no scan.
async fn open_reader(
    api: &Api,
    caller: &Caller,
    limits: &TokenLimits,
    read: ReadQuery,
) -> Result<Reader, ApiError> {
    limits.admit_request(caller)?;
    if !read.stale {
        caller.linearize(api).await?;
    }
    Ok(Reader::open(api, ScanKind::Read).await)
}

/// Find out why one node cannot reach another. A probe needs the scope `diagnose`
#[utoipa::path(post, path = "/v1/trace", tag = "nodes", params(ReadQuery), request_body = TraceRequest,
    responses((status = OK, body = Trace)))]
async fn trace_flow(
    State(api): State<Api>,
    Extension(limits): Extension<TokenLimits>,
    caller: Caller,
    Query(read): Query<ReadQuery>,
    request: Request,
) -> JsonResult<Trace> {
    let body = RequestBody::read(request, MAX_BODY_BYTES).await?;
    let request = parse_request::<TraceRequest>(body.as_bytes());
    if !request.as_ref().is_ok_and(|it| it.probe == ProbeMode::None) {
        caller.require_scope(WriteScope::Diagnose).map_err(|error| {
            error.with_help(
                "use a token with the scope diagnose; any token can trace with --no-probe",
            )
        })?;
    }
    let TraceRequest { source, destination, service, probe: mode, time_limit } = request?;
    let budget = Budget::new(time_limit)?;
    let (protocol, port) = ceview_policy::parse_probe(&service).map_err(ApiError::invalid)?;
    let flow = ProbeFlow { protocol, source_port: rand::random_range(SOURCE_PORTS), port };
    let query = ExplainQuery { source, destination, service };
    let read_evidence = move |mesh: &Mesh| {
        let policy = build_explanation(mesh, &query)?;
        if policy.source == policy.destination {
            return Err(Refusal::invalid(format!("both ends are the node {}", policy.source)));
        }
        let (source, destination) =
            (read_end(mesh, &policy.source)?, read_end(mesh, &policy.destination)?);
        let probe_timeout = budget.get_share(PROBE_PERCENT);
        let ends = [source.record.id, destination.record.id];
        let unenforcing_ends = match policy.is_allowed {
            true => [mesh.may_bypass_deactivation(ends); 2],
            false => mesh.list_unenforcing_ends(ends, protocol, port),
        };
        Ok(Evidence {
            policy,
            flow,
            mode,
            probe_timeout,
            source,
            destination,
            is_watched: false,
            unenforcing_ends,
            legacy_states: mesh.get_shared_legacy_states(ends),
        })
    };
    let mut evidence = open_reader(&api, &caller, &limits, read).await?.scan(read_evidence).await?;
    collect_reports(&api, &mut evidence, budget).await?;
    Ok(Json(evidence.describe_trace(diagnosis::diagnose_flow(&evidence))))
}

/// Asks the ends. With a probe, the destination is asked before and after the source.
async fn collect_reports(
    api: &Api,
    evidence: &mut Evidence,
    budget: Budget,
) -> Result<(), ApiError> {
    let Evidence { policy, flow, mode, probe_timeout, source, destination, .. } = &*evidence;
    let run_step = async |is_source: bool, step, probe_timeout, timeout| {
        let (end, peer) = if is_source { (source, destination) } else { (destination, source) };
        let (peer_id, peer) = (peer.record.id, policy.is_allowed.then(|| peer.record.clone()));
        let query = TraceQuery { step, flow: *flow, is_source, peer_id, peer };
        let task = DiagnosticTask::Trace(query.into());
        Ok::<_, ApiError>(match ask_node(api, end, task, probe_timeout, timeout).await? {
            Some(DiagnosticResult::Trace(report)) => Some(*report),
            _ => None,
        })
    };
    let inspect =
        |is_source| run_step(is_source, TraceStep::Inspect, Duration::ZERO, budget.get_remainder());
    let (source_report, destination_report, is_watched);
    if *mode == ProbeMode::None || !policy.is_allowed || ![TCP, UDP, ICMP].contains(&flow.protocol)
    {
        (source_report, destination_report) = tokio::try_join!(inspect(true), inspect(false))?;
        is_watched = false;
    } else {
        let timeout = budget.get_share(WATCH_PERCENT);
        let first_report = run_step(false, TraceStep::Watch, budget.time_limit, timeout).await?;
        let step =
            if *mode == ProbeMode::Peer { TraceStep::PeerAndProbe } else { TraceStep::Probe };
        let timeout = *probe_timeout + budget.get_share(TRANSIT_PERCENT);
        source_report = run_step(true, step, *probe_timeout, timeout).await?;
        destination_report = match source_report.as_ref().is_some_and(|it| it.probe.is_sent) {
            true => inspect(false).await?,
            false => {
                let timeout = budget.get_remainder();
                let probe_timeout = (timeout * 2 / 3).min(*probe_timeout);
                run_step(false, TraceStep::ProbeLocally, probe_timeout, timeout).await?
            }
        };
        is_watched = first_report.is_some() && destination_report.is_some();
    }
    (evidence.source.report, evidence.destination.report) = (source_report, destination_report);
    evidence.is_watched = is_watched;
    Ok(())
}
