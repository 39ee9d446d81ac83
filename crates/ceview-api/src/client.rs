//! The typed calls of the API.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use hyper::Method;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::controllers::{
    ClusterStatus, JoinRequest, JoinResponse, RemoveControllerRequest, RotateAuthorityRequest,
    SavedAuthority,
};
use crate::failover::Failover;
use crate::operation::{encode_segment, to_json};
use crate::transport::{Call, Transport};
use crate::upgrade::{FinalizeUpgradeRequest, UpgradeStatus};
use crate::*;

/// The length of one long poll, which bounds how long a paused controller goes unnoticed.
const POLL_DURATION: Duration = Duration::from_millis(500);

/// A request that queries nodes gets this much longer before a second controller is sent a copy.
const SURVEY_DURATION: Duration = Duration::from_millis(500);

/// A controller waits this long for the status of a silent one. An isolated one must not overtake it.
const STATUS_DURATION: Duration = Duration::from_millis(700);
/// How long to wait for a controller that reaches a leader, after the status of one that does not.
const STATUS_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

/// A body gets time to upload at this rate before a second controller is sent a copy.
const UPLOAD_BYTES_PER_MS: u64 = 4000;

/// A client of one cluster. Clones share connections, the choice of controller and the
/// [`KnownPolicy`].
#[derive(Clone, Debug)]
pub struct Client {
    transport: Arc<Transport>,
    failover: Arc<Failover>,
    timeout: Duration,
    is_stale_allowed: bool,
    write_query: WriteQuery,
    part: PartQuery,
    known_policy: Arc<Mutex<KnownPolicy>>,
    has_saved_write: Arc<AtomicBool>,
}

impl Client {
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

    /// Connects on first use, to the first of `config.controllers` that answers.
    pub fn new(config: &Config) -> Result<Self, ConfigError> {
        let (transport, failover) = (Arc::new(Transport::new(config)?), Arc::default());
        Ok(Self {
            transport,
            failover,
            timeout: Self::DEFAULT_TIMEOUT,
            is_stale_allowed: false,
            write_query: WriteQuery::default(),
            part: PartQuery::default(),
            known_policy: Arc::default(),
            has_saved_write: Arc::default(),
        })
    }

    /// Sets how long each call keeps trying to reach the cluster.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Lets reads return the state of one controller, which works without a majority.
    pub fn with_stale_reads(self, is_stale_allowed: bool) -> Self {
        Self { is_stale_allowed, ..self }
    }

    /// Sets the `message`, `force` and `max_ended` of each submitted or previewed operation.
    pub fn with_write_query(self, write_query: WriteQuery) -> Self {
        Self { write_query, ..self }
    }

    /// Makes each read of the policy, and each write, refer to the part `part`.
    pub fn with_part(self, part: Option<String>) -> Self {
        Self { part: PartQuery { part }, ..self }
    }

    /// Returns whether a controller has saved a write of this client or of a clone. An unchanged
    /// outcome saves nothing.
    pub fn has_saved_write(&self) -> bool {
        self.has_saved_write.load(Ordering::Relaxed)
    }

    /// Calls `callback` with each later [`Config::membership`] that this client or a clone is told,
    /// before it returns that response. `callback` must not use the client.
    pub fn set_membership_callback(&self, callback: impl Fn(&str) + Send + Sync + 'static) {
        *self.transport.membership_callback.lock() =
            Some(crate::transport::MembershipCallback(Box::new(callback)));
    }

    pub fn get_known_policy(&self) -> KnownPolicy {
        self.known_policy.lock().clone()
    }

    /// Continues from what an earlier client of the same operator knew.
    pub fn set_known_policy(&self, policy: KnownPolicy) {
        *self.known_policy.lock() = policy;
    }

    /// Returns once `operation` is saved. It takes effect at most once, however often it is retried.
    pub async fn submit(&self, operation: &Operation) -> Result<Outcome, ClientError> {
        let outcome = self.send_operation(operation, false).await?;
        if let Operation::ApplyPolicy(request) = operation {
            self.set_known_policy(KnownPolicy { text: request.text.as_str().into() });
        }
        Ok(outcome)
    }

    /// Submits an operation that creates or affects a change, and returns that change.
    pub async fn submit_change(&self, operation: &Operation) -> Result<Change, ClientError> {
        let change = self.submit(operation).await?.change;
        change.ok_or_else(|| ClientError::Response("it names no change".into()))
    }

    /// Returns what `operation` would do, in [`Outcome::preview`].
    pub async fn preview(&self, operation: &Operation) -> Result<Outcome, ClientError> {
        self.send_operation(operation, true).await
    }

    async fn send_operation(
        &self,
        operation: &Operation,
        dry_run: bool,
    ) -> Result<Outcome, ClientError> {
        let query =
            &WriteQuery { dry_run, part: self.part.part.clone(), ..self.write_query.clone() };
        let Operation::ApplyPolicy(request) = operation else {
            return self.send_write(operation.to_path_and_body(), query).await;
        };
        if let Some(patch) = self.get_known_policy().to_patch(request) {
            match self.send_write(("/v1/policy/patch".into(), to_json(&patch)), query).await {
                Err(ClientError::Refused(Problem { code: ProblemCode::NotFound, .. })) => {}
                result => return result,
            }
        }
        self.send_write(operation.to_path_and_body(), query).await
    }

    async fn send_write(
        &self,
        (path, body): (String, Vec<u8>),
        query: &WriteQuery,
    ) -> Result<Outcome, ClientError> {
        let hold_time = SURVEY_DURATION * u32::from(query.dry_run || query.max_ended.is_some());
        let idempotency_key = (!query.dry_run).then(rand::random);
        let path_and_query = format!("{path}?{}", to_query(query));
        let body = self.post_bytes(path_and_query, body, idempotency_key, hold_time).await?;
        let outcome = parse_json::<Outcome>(&body);
        let is_unchanged = outcome.as_ref().is_ok_and(|outcome| outcome.is_unchanged);
        self.has_saved_write.fetch_or(!query.dry_run && !is_unchanged, Ordering::Relaxed);
        outcome
    }

    /// Returns change `id` as soon as its state is `until`, a later one or a final one.
    /// The wait has no limit while the cluster is reachable.
    pub async fn wait_for_change(
        &self,
        id: u64,
        until: ChangeState,
    ) -> Result<Change, ClientError> {
        let until = until.min(ChangeState::Complete);
        let query = WaitQuery { until, timeout_ms: Some(POLL_DURATION.as_millis() as u64) };
        let path = format!("/v1/changes/{id}/wait");
        loop {
            let change: Change =
                parse_json(&self.get_bytes(&path, &[to_query(&query)], POLL_DURATION).await?)?;
            if change.state >= until {
                return Ok(change);
            }
        }
    }

    /// Returns change `id` with at most `limit` entries in each list.
    pub async fn get_change(&self, id: u64, limit: usize) -> Result<ChangeDetail, ClientError> {
        self.get(&format!("/v1/changes/{id}"), &DetailQuery { limit: Some(limit) }).await
    }

    /// Lists up to `limit` changes, newest first.
    pub async fn list_changes(
        &self,
        filter: &ChangeFilter,
        limit: usize,
    ) -> Result<Vec<Change>, ClientError> {
        self.list("/v1/changes", filter, limit).await
    }

    /// Returns the rule change `change` once its latest step, or a later one, is enforced, or it has ended.
    pub async fn wait_for_step(&self, change: &Change) -> Result<Change, ClientError> {
        loop {
            let latest = self.wait_for_change(change.id, ChangeState::Enforced).await?;
            if latest.state >= ChangeState::Complete
                || latest.enforced_unix_ms.is_some() && latest.generation >= change.generation
            {
                return Ok(latest);
            }
            // This controller lacks the step so far.
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Returns once change `id` waits for no live node, such as after an advance.
    pub async fn wait_for_live_nodes(&self, id: u64) -> Result<Change, ClientError> {
        let mut interval = Duration::from_millis(10);
        loop {
            let ChangeDetail { change, stragglers, .. } = self.get_change(id, 0).await?;
            if stragglers.live_count == 0 && change.state >= ChangeState::Enforced {
                return Ok(change);
            }
            tokio::time::sleep(interval).await;
            interval = (2 * interval).min(Duration::from_millis(200));
        }
    }

    pub async fn get_address_map(&self, id: u64) -> Result<AddressMap, ClientError> {
        self.get(&format!("/v1/changes/{id}/address-map"), &()).await
    }

    pub async fn list_old_address_uses(&self, id: u64) -> Result<Vec<OldAddressUse>, ClientError> {
        self.list(&format!("/v1/changes/{id}/old-address-uses"), &(), usize::MAX).await
    }

    /// Lists every matching node, in name order.
    pub async fn list_nodes(&self, filter: &NodeFilter) -> Result<Vec<Node>, ClientError> {
        self.list("/v1/nodes", filter, usize::MAX).await
    }

    pub async fn list_sites(
        &self,
        filter: &crate::SiteFilter,
    ) -> Result<Vec<crate::Site>, ClientError> {
        self.list("/v1/sites", filter, usize::MAX).await
    }

    /// Returns the node with a name or address, and at most `limit` of its peers.
    pub async fn get_node(&self, name: &str, limit: usize) -> Result<NodeDetail, ClientError> {
        let path = format!("/v1/nodes/{}", encode_segment(name));
        self.get(&path, &DetailQuery { limit: Some(limit) }).await
    }

    pub async fn get_wireguard_config(
        &self,
        name: &str,
    ) -> Result<crate::WireguardConfig, ClientError> {
        self.get(&format!("/v1/nodes/{}/wireguard-config", encode_segment(name)), &()).await
    }

    /// Returns the newest saved policy. The next submitted text is sent as a patch of it.
    pub async fn get_policy(&self) -> Result<PolicyText, ClientError> {
        let policy: PolicyText = self.get("/v1/policy", &self.part).await?;
        self.set_known_policy(KnownPolicy { text: policy.text.as_str().into() });
        Ok(policy)
    }

    pub async fn get_policy_version(&self, id: u64) -> Result<PolicyText, ClientError> {
        self.get(&format!("/v1/policy/versions/{id}"), &self.part).await
    }

    /// Lists up to `limit` retained policies, newest first.
    pub async fn list_policy_versions(
        &self,
        limit: usize,
    ) -> Result<Vec<PolicyVersion>, ClientError> {
        self.list("/v1/policy/versions", &self.part, limit).await
    }

    pub async fn get_policy_usage(&self) -> Result<PolicyUsage, ClientError> {
        parse_json(
            &self.get_bytes("/v1/policy/usage", &[to_query(&self.part)], SURVEY_DURATION).await?,
        )
    }

    pub async fn diff_policies(&self, query: DiffQuery) -> Result<PolicyDiff, ClientError> {
        let queries = [to_query(&query), to_query(&self.part)];
        parse_json(&self.get_bytes("/v1/policy/diff", &queries, Duration::ZERO).await?)
    }

    /// Lists the parts of the policy in name order, with `main` first.
    pub async fn list_parts(&self) -> Result<Vec<PolicyPart>, ClientError> {
        self.get("/v1/parts", &()).await
    }

    pub async fn list_access_grants(
        &self,
        query: crate::AccessQuery,
    ) -> Result<Vec<crate::AccessGrant>, ClientError> {
        self.get("/v1/access", &query).await
    }

    pub async fn trace_flow(&self, request: &TraceRequest) -> Result<Trace, ClientError> {
        self.diagnose("/v1/trace", request, request.time_limit).await
    }

    pub async fn run_doctor(
        &self,
        name: &str,
        request: &DoctorRequest,
    ) -> Result<Vec<DoctorCheck>, ClientError> {
        self.diagnose(
            &format!("/v1/nodes/{}/doctor", encode_segment(name)),
            request,
            request.time_limit,
        )
        .await
    }

    /// Posts a request that saves nothing, and may take `time_limit` beyond the client's timeout.
    async fn diagnose<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
        time_limit: Option<Duration>,
    ) -> Result<T, ClientError> {
        let time_limit = time_limit.unwrap_or(DEFAULT_DIAGNOSIS_TIME_LIMIT);
        let (method, body) = (Method::POST, to_json(request).into());
        let call = Call { method, body, ..self.build_read_call(path, &[], time_limit) };
        parse_json(
            &self.clone().with_timeout(self.timeout.saturating_add(time_limit)).send(&call).await?,
        )
    }

    pub async fn explain_flow(&self, query: &ExplainQuery) -> Result<Explanation, ClientError> {
        self.get("/v1/policy/explain", query).await
    }

    pub async fn create_token(
        &self,
        scope: TokenScope,
        expires_in: Option<Duration>,
    ) -> Result<CreatedToken, ClientError> {
        let secret = Some(STANDARD.encode(rand::random::<[u8; 32]>()));
        self.post(
            "/v1/tokens",
            &TokenRequest { scope, expires_in: Some(expires_in.into()), secret },
        )
        .await
    }

    pub async fn add_relay(
        &self,
        request: &crate::RelayRequest,
    ) -> Result<crate::CreatedRelay, ClientError> {
        self.post("/v1/relays", request).await
    }

    pub async fn list_relays(&self) -> Result<crate::RelayList, ClientError> {
        self.get("/v1/relays", &()).await
    }

    pub async fn list_tokens(&self) -> Result<Vec<Token>, ClientError> {
        self.list("/v1/tokens", &(), usize::MAX).await
    }

    /// Each range has up to `limit` attempts.
    pub async fn list_retired_ranges(
        &self,
        limit: usize,
    ) -> Result<Vec<crate::RetiredRange>, ClientError> {
        self.get("/v1/retired-ranges", &DetailQuery { limit: Some(limit) }).await
    }

    pub async fn list_exclusions(&self, limit: usize) -> Result<crate::ExclusionList, ClientError> {
        self.get("/v1/exclusions", &DetailQuery { limit: Some(limit) }).await
    }

    pub async fn get_adoption(&self, limit: usize) -> Result<crate::AdoptionStatus, ClientError> {
        self.get("/v1/adoption", &DetailQuery { limit: Some(limit) }).await
    }

    pub async fn get_overview(&self) -> Result<Overview, ClientError> {
        self.get("/v1/overview", &()).await
    }

    /// Answers from one controller's own counters, so the client should be configured with only one.
    pub async fn get_performance(&self) -> Result<crate::Performance, ClientError> {
        self.get("/v1/performance", &()).await
    }

    pub async fn get_settings(&self) -> Result<Settings, ClientError> {
        self.get("/v1/settings", &()).await
    }

    /// Lists up to `limit` audit entries, newest first.
    pub async fn list_audit(&self, limit: usize) -> Result<Vec<Event>, ClientError> {
        self.search_audit(&crate::AuditQuery::default(), limit).await
    }

    /// Lists up to `limit` audit entries that match `query`, newest first.
    pub async fn search_audit(
        &self,
        query: &crate::AuditQuery,
        limit: usize,
    ) -> Result<Vec<Event>, ClientError> {
        self.list("/v1/audit", query, limit).await
    }

    /// Lists the newest `limit` events, oldest first.
    pub async fn list_events(&self, limit: usize) -> Result<Vec<Event>, ClientError> {
        self.get("/v1/events", &EventQuery { limit: Some(limit), ..EventQuery::default() }).await
    }

    /// Waits for events after `sequence`, and returns them oldest first.
    pub async fn wait_for_events(&self, sequence: u64) -> Result<Vec<Event>, ClientError> {
        let timeout_ms = Some(POLL_DURATION.as_millis() as u64);
        let query = EventQuery { after: Some(sequence), limit: Some(MAX_PAGE_SIZE), timeout_ms };
        loop {
            let body = self.get_bytes("/v1/events", &[to_query(&query)], POLL_DURATION).await?;
            let events: Vec<Event> = parse_json(&body)?;
            if !events.is_empty() {
                return Ok(events);
            }
        }
    }

    /// Returns every controller as one of them sees it, which needs no majority. One that reaches a
    /// leader is preferred, because the first to answer may be in a partitioned minority.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus, ClientError> {
        let call = &self.build_read_call("/v1/controllers", &[], STATUS_DURATION);
        let status: ClusterStatus = parse_json(&self.send(call).await?)?;
        let controller_count = self.transport.addresses.len();
        if status.leader.is_some() || controller_count == 1 {
            return Ok(status);
        }
        Ok(self
            .find_response(call, |it: &ClusterStatus| it.leader.is_some())
            .await
            .unwrap_or(status))
    }

    /// Sends `call` to every controller at once, and returns the first response that `is_accepted`.
    async fn find_response<T: DeserializeOwned>(
        &self,
        call: &Call,
        is_accepted: impl Fn(&T) -> bool,
    ) -> Option<T> {
        let is_accepted = &is_accepted;
        let attempts = (0..self.transport.addresses.len()).map(|index| {
            Box::pin(async move {
                let body = self.transport.send(index, call, false).await.map_err(drop)?;
                parse_json(&body).ok().filter(is_accepted).ok_or(())
            })
        });
        let attempts = futures::future::select_ok(attempts);
        let result = tokio::time::timeout(STATUS_SEARCH_TIMEOUT.min(self.timeout), attempts).await;
        Some(result.ok()?.ok()?.0)
    }

    /// Returns `None` if every controller that answers runs release 0.4.0, which lacks the route.
    pub async fn get_upgrade_status(&self) -> Result<Option<UpgradeStatus>, ClientError> {
        self.find_upgrade_status(0).await
    }

    /// Returns the status from a controller that supports `state_version`, if one answers.
    pub async fn find_upgrade_status(
        &self,
        state_version: u32,
    ) -> Result<Option<UpgradeStatus>, ClientError> {
        let call = &self.build_read_call("/v1/upgrade", &[], STATUS_DURATION);
        let is_supported = |it: &UpgradeStatus| it.latest_state_version >= state_version;
        let status = match self.send(call).await {
            Err(ClientError::Refused(problem)) if problem.code == ProblemCode::NotFound => None,
            body => Some(parse_json(&body?)?).filter(is_supported),
        };
        match status {
            None => Ok(self.find_response(call, is_supported).await),
            status => Ok(status),
        }
    }

    /// Makes the mesh state the latest version, which earlier releases cannot read.
    pub async fn finalize_upgrade(
        &self,
        request: &FinalizeUpgradeRequest,
    ) -> Result<UpgradeStatus, ClientError> {
        self.post("/v1/upgrade/finalize", request).await
    }

    /// Like [`Self::get_cluster_status`], from a controller that has applied everything saved.
    pub async fn get_current_cluster_status(&self) -> Result<ClusterStatus, ClientError> {
        let client = self.clone().with_stale_reads(false);

        let query = ["stale=false".into()];
        parse_json(&client.get_bytes("/v1/controllers", &query, STATUS_DURATION).await?)
    }

    /// Returns the ID of the new controller.
    pub async fn add_controller(&self, request: &JoinRequest) -> Result<u64, ClientError> {
        self.post("/v1/controllers", request).await.map(|JoinResponse { id }| id)
    }

    pub async fn remove_controller(
        &self,
        id: u64,
        replacement: Option<JoinRequest>,
    ) -> Result<(), ClientError> {
        let request = RemoveControllerRequest { replacement };
        self.post(&format!("/v1/controllers/{id}/remove"), &request).await
    }

    pub async fn transfer_leadership(&self, id: u64) -> Result<(), ClientError> {
        self.post(&format!("/v1/controllers/{id}/lead"), &()).await
    }

    pub async fn get_authority(&self) -> Result<SavedAuthority, ClientError> {
        self.get("/v1/authority", &()).await
    }

    pub async fn rotate_authority(
        &self,
        request: &RotateAuthorityRequest,
    ) -> Result<(), ClientError> {
        self.post("/v1/authority/rotate", request).await
    }

    pub async fn retire_previous_authorities(&self) -> Result<(), ClientError> {
        self.post("/v1/authority/retire", &()).await
    }

    pub async fn download_backup(&self) -> Result<Bytes, ClientError> {
        /// A controller encodes its whole state before it answers, and a hedged request would make
        /// every one of them do so.
        const ENCODING_TIME: Duration = Duration::from_secs(30);
        // This selects a controller that answers.
        self.download("/v1/authority").await?;
        self.get_bytes("/v1/backup", &[], ENCODING_TIME).await
    }

    /// Reads `path`. `query` is a struct of query parameters, or `()`.
    pub async fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T, ClientError> {
        parse_json(&self.get_bytes(path, &[to_query(query)], Duration::ZERO).await?)
    }

    /// Reads a response that is not JSON.
    pub async fn download(&self, path: &str) -> Result<Bytes, ClientError> {
        self.get_bytes(path, &[], Duration::ZERO).await
    }

    /// Writes to `path`, whose handler must tolerate concurrent repetitions of the request.
    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let idempotency_key = Some(rand::random());
        let body =
            self.post_bytes(path.into(), to_json(body), idempotency_key, Duration::ZERO).await?;
        self.has_saved_write.store(true, Ordering::Relaxed);
        parse_json(&body)
    }

    /// Other threads decode each page while the next one is requested.
    async fn list<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
        filter: &impl Serialize,
        mut limit: usize,
    ) -> Result<Vec<T>, ClientError> {
        const PAGE_SIZE: usize = 50_000;
        let (mut tasks, mut after) = (Vec::new(), None);
        while limit > 0 {
            let paging = PageQuery { after, limit: Some(limit.min(PAGE_SIZE)) };
            let queries = [to_query(filter), to_query(&paging)];
            let body = self.get_bytes(path, &queries, Duration::ZERO).await?;
            let outline: Page<IgnoredAny> = parse_json(&body)?;
            tasks.push(tokio::task::spawn_blocking(move || parse_json::<Page<T>>(&body)));
            (limit, after) = (limit.saturating_sub(outline.items.len()), outline.next);
            if after.is_none() {
                break;
            }
        }
        let mut items = Vec::new();
        for task in tasks {
            let page = task.await.map_err(|error| ClientError::Response(error.to_string()))??;
            items.extend(page.items);
        }
        Ok(items)
    }

    async fn get_bytes(
        &self,
        path: &str,
        queries: &[String],
        hold_time: Duration,
    ) -> Result<Bytes, ClientError> {
        self.send(&self.build_read_call(path, queries, hold_time)).await
    }

    fn build_read_call(&self, path: &str, queries: &[String], hold_time: Duration) -> Call {
        let parts = queries.iter().map(String::as_str).filter(|query| !query.is_empty());
        let parts: Vec<_> = parts.chain(self.is_stale_allowed.then_some("stale=true")).collect();
        let path_and_query = format!("{path}?{}", parts.join("&"));
        Call {
            body_received_at: Arc::default(),
            started_at: std::time::SystemTime::now(),
            method: Method::GET,
            path_and_query,
            body: Bytes::new(),
            idempotency_key: None,
            base_record: None,
            hold_time,
        }
    }

    async fn post_bytes(
        &self,
        path_and_query: String,
        body: Vec<u8>,
        idempotency_key: Option<u128>,
        hold_time: Duration,
    ) -> Result<Bytes, ClientError> {
        if body.len() > MAX_BULK_BODY_BYTES {
            let message = format!(
                "the request has {} bytes, and the limit is {MAX_BULK_BODY_BYTES}",
                body.len()
            );
            return Err(ClientError::Refused(Problem {
                code: ProblemCode::TooLarge,
                message,
                help: None,
            }));
        }
        let hold_time = hold_time + Duration::from_millis(body.len() as u64 / UPLOAD_BYTES_PER_MS);
        let (method, body) = (Method::POST, body.into());
        let body_received_at = Arc::default();
        let base_record = self.write_query.base_record;
        let call = Call {
            method,
            path_and_query,
            body,
            idempotency_key,
            base_record,
            hold_time,
            body_received_at,
            started_at: std::time::SystemTime::now(),
        };
        self.send(&call).await
    }

    async fn send(&self, call: &Call) -> Result<Bytes, ClientError> {
        let send = |index, is_final| self.transport.send(index, call, is_final);
        let probe = |index| self.transport.probe_readiness(index);
        self.failover.run(&self.transport.addresses, call, self.timeout, send, probe).await
    }
}

fn to_query(parameters: &impl Serialize) -> String {
    serde_urlencoded::to_string(parameters).expect("query types are flat structs")
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| ClientError::Response(error.to_string()))
}
