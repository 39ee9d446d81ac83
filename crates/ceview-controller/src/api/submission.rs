//! The path that every write takes: authorize, validate on a copy of the state, and propose
//! (`journal/api-submission.md`).

mod forwarding;

use std::borrow::Cow;
use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use ceview_api::{
    FINAL_ATTEMPT_HEADER, IDEMPOTENCY_KEY_HEADER, MAX_BODY_BYTES, MAX_BULK_BODY_BYTES,
    MAX_READ_ONLY_BODY_BYTES, Outcome, Preview, ProblemCode, Stage, WriteQuery,
};
use ceview_model::ChangeId;
use ceview_rollout::{
    Action, Command, Mesh, PartName, PolicyBasis, Refusal, RefusalKind, Reply, Request, RuleBasis,
    Settings,
};
use futures::future::OptionFuture;
use serde::de::DeserializeOwned;
use tokio_util::task::AbortOnDropHandle;

pub use self::forwarding::serve_forwarded_edits;
use super::auth::Caller;
use super::bodies::RequestBody;
use super::context::{Api, JsonResult};
use super::controller_hosts::wait_for_hosts;
use super::convert::to_change;
use super::error::ApiError;
use super::extract::Query;
use super::impact::{SurveyCache, check_impact, measure_impact};
use super::preview::{check_opened_pairs, check_stage_end, preview_request};
use super::reader::Reader;
use super::scan_permits::ScanKind;
use crate::performance::RequestStages;

/// How often a write is prepared again because a concurrent one changed what it was based on.
const MAX_ATTEMPT_COUNT: usize = 64;

/// A validated action, and what the operator should know about it.
pub struct Proposal {
    pub action: Action,
    pub warnings: Vec<String>,
}

impl From<Action> for Proposal {
    fn from(action: Action) -> Self {
        Self { action, warnings: Vec::new() }
    }
}

/// Who submits a request, and how.
pub struct Writer {
    pub name: String,
    pub query: WriteQuery,
    /// The text is the result of a merge, so it undoes no change that the writer has not seen.
    pub is_merging: bool,
    pub is_read_only: bool,
}

/// The parts of the state that an action can be conditional on.
#[derive(PartialEq)]
struct Basis {
    policy: PolicyBasis,
    revision: u64,
    rules: RuleBasis,
    settings: Settings,
}

impl Basis {
    fn from_mesh(mesh: &Mesh) -> Self {
        Self {
            policy: mesh.get_policy_basis(),
            revision: mesh.get_policy_revision(),
            rules: mesh.get_rule_basis(),
            settings: mesh.settings().clone(),
        }
    }
}

struct Prepared {
    /// Every entry that changes a token, a node's identity, a policy or a setting logs an event. The
    /// retire step of a renumber does not: without it, an old address is translated and not refused.
    event_sequence: u64,
    basis: Basis,
    result: Result<(Request, Vec<String>), Refusal>,
    /// What replaces a request that would only repeat a saved rule change.
    repetition: Option<Action>,
}

/// The result of a write that was not refused.
struct Committed {
    change_id: Option<ChangeId>,
    warnings: Vec<String>,
}

impl Committed {
    fn new(change_id: Option<ChangeId>, warnings: Vec<String>) -> Self {
        Self { change_id, warnings }
    }
}

/// Orders one controller's writes that would outdate each other, so that each takes one log entry,
/// and puts them behind the starved writes of other controllers.
async fn lock_policy<'a>(
    api: &'a Api,
    request: &Request,
    reads_all_parts: bool,
) -> Option<Box<dyn Send + 'a>> {
    let guard: Box<dyn Send> = match &request.action {
        Action::ApplyPolicy(_) if reads_all_parts => Box::new(api.policy_lock.write().await),
        Action::ApplyPolicy(change) if change.edit.is_none() && change.if_match.is_none() => {
            Box::new(api.policy_lock.read().await)
        }
        Action::ApplyPolicy(_) => Box::new(api.policy_lock.write().await),
        _ if request.translation.is_some() => Box::new(api.policy_lock.write().await),
        _ => return None,
    };
    api.state.precedence.wait_for_turn(request.idempotency_key).await;
    Some(guard)
}

/// A [`Submission`] to a route whose body grows with the policy or the fleet.
pub type BulkSubmission = Submission<MAX_BULK_BODY_BYTES>;

/// An authorized write request with its body of at most `MAX_BYTES`.
pub struct Submission<const MAX_BYTES: usize = MAX_BODY_BYTES> {
    api: Api,
    caller: Caller,
    idempotency_key: u128,
    is_final_attempt: bool,
    query: WriteQuery,
    /// The part on which the request is prepared.
    part: PartName,
    body: RequestBody,
    /// A revocation takes no time to prepare, and must not wait for the requests that it is to stop.
    is_revocation: bool,
    /// Every other edit outdates it, so it is prepared only once it has the policy lock.
    is_prepared_in_turn: bool,
    stages: RequestStages,
    survey: SurveyCache,
}

impl<const MAX_BYTES: usize> FromRequest<Api> for Submission<MAX_BYTES> {
    type Rejection = ApiError;

    async fn from_request(request: axum::extract::Request, api: &Api) -> Result<Self, ApiError> {
        let stages = RequestStages::default();
        stages.record_stage(Stage::Received);
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, api).await?;
        let Query::<WriteQuery>(mut query) = Query::from_request_parts(&mut parts, api).await?;
        let base_record = parts.headers.get(ceview_api::BASE_RECORD_HEADER);
        query.base_record = base_record.and_then(|it| ceview_api::BaseRecord::parse(it.as_bytes()));
        let is_final_attempt = parts.headers.contains_key(FINAL_ATTEMPT_HEADER);
        // The body is read first, because a client that is still sending misses the refusal.
        let request = axum::extract::Request::from_parts(parts.clone(), body);
        let max_bytes = match caller.require_writer() {
            Ok(()) => MAX_BYTES,
            Err(_) => MAX_BYTES.min(MAX_READ_ONLY_BODY_BYTES),
        };
        let body = RequestBody::read(request, max_bytes).await?;
        let part = query.part.as_deref().map(PartName::parse).transpose()?.unwrap_or_default();
        if query.part.is_some() && !parts.uri.path().starts_with("/v1/policy") {
            return Err(ApiError::invalid("the parameter `part` applies only to /v1/policy"));
        }
        if !query.dry_run {
            caller.authorize_route(parts.uri.path(), &part)?;
        }
        let idempotency_key = derive_idempotency_key(&caller, &parts, &part, body.as_bytes());
        Ok(Self {
            api: api.clone(),
            caller,
            idempotency_key,
            is_final_attempt,
            query,
            part,
            body,
            stages,
            is_revocation: false,
            is_prepared_in_turn: false,
            survey: SurveyCache::default(),
        })
    }
}

/// Returns a key that only the retries of one request share. It is random if the client sent none.
fn derive_idempotency_key(
    caller: &Caller,
    parts: &Parts,
    policy_part: &PartName,
    body: &[u8],
) -> u128 {
    let Some(client_key) = parts.headers.get(IDEMPOTENCY_KEY_HEADER) else {
        return rand::random();
    };
    let mut hasher = blake3::Hasher::new();
    let target = parts.uri.path().to_owned() + &policy_part.format_option();
    for part in [&caller.token_hash.0, client_key.as_bytes(), target.as_bytes(), body] {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl<const MAX_BYTES: usize> Submission<MAX_BYTES> {
    pub fn is_dry_run(&self) -> bool {
        self.query.dry_run
    }

    pub fn get_writer(&self) -> Writer {
        let (name, is_read_only) =
            (self.caller.name.to_string(), self.caller.require_writer().is_err());
        Writer { name, query: self.query.clone(), is_merging: false, is_read_only }
    }

    pub fn parse_body<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        self.body.parse()
    }

    pub fn ensure_no_body(&self) -> Result<(), ApiError> {
        self.body.ensure_empty().map_err(|error| error.with_help("dry_run is a query parameter"))
    }

    /// Returns 32 secret bytes that the retries of this request share. Deriving them takes the text
    /// of the caller's token, which the cluster does not store, and the key of the current authority.
    pub fn derive_secret(&self, headers: &HeaderMap) -> [u8; 32] {
        let token = headers.get(AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        self.api.replica.derive_secret(&[&self.idempotency_key.to_le_bytes(), token].concat())
    }

    pub async fn submit_bodiless(self, action: Action) -> JsonResult<Outcome> {
        self.ensure_no_body()?;
        self.submit_action(action).await
    }

    /// Submits an action that does not depend on the state.
    pub async fn submit_action(mut self, action: Action) -> JsonResult<Outcome> {
        self.is_revocation = action.is_revocation();
        self.submit(move |_| Ok(action.clone().into())).await
    }

    /// Like [`Self::submit`], for a rule change that builds on the newest saved policy.
    pub async fn submit_in_turn(
        self,
        prepare: impl Fn(&Mesh) -> Result<Proposal, Refusal> + Send + Sync + 'static,
    ) -> JsonResult<Outcome> {
        Self { is_prepared_in_turn: true, ..self }.submit(prepare).await
    }

    /// Submits or previews the action that `prepare` builds from an up-to-date copy of the state.
    pub async fn submit(
        self,
        prepare: impl Fn(&Mesh) -> Result<Proposal, Refusal> + Send + Sync + 'static,
    ) -> JsonResult<Outcome> {
        let (key, actor) = (self.idempotency_key, self.caller.name.clone());
        let message =
            self.query.message.as_deref().filter(|it| !it.trim().is_empty()).map(Into::into);
        let (max_opened, part) = (self.query.max_opened, self.part.clone());
        let prepare = move |mesh: &Mesh| {
            let mesh = &*mesh.select_part(&part)?;
            let Proposal { action, mut warnings } = prepare(mesh)?;
            warnings.extend(mesh.check_deadline_against_leases(&action));
            warnings.extend(mesh.check_rotated_clients(&action));
            warnings.extend(mesh.check_earlier_rotations(&action));
            let request = Request { message: message.clone(), ..Request::new(key, &actor, action) };
            let request = mesh.prepare_request(request)?;
            warnings.extend(mesh.check_queue_hold(&request.action));
            warnings.extend(check_stage_end(mesh, &request));
            warnings.extend(mesh.check_granted_removals(&request.action));
            max_opened.map(|count| check_opened_pairs(mesh, &request.action, count)).transpose()?;
            Ok((request, warnings))
        };
        let prepare: Arc<Prepare> = Arc::new(prepare);
        if self.query.dry_run {
            return self.build_preview(prepare).await.map(Json);
        }
        // The survey is slow, so it is made before the policy lock is taken. `commit` has the verdict.
        if self.query.max_ended.is_some()
            && let (Ok((request, _)), reader) = self.prepare_copy(prepare.clone()).await?
        {
            self.check_ended_connections(reader.mesh.clone(), request.action).await?;
        }
        let Committed { change_id, warnings } = self.commit(prepare).await.map_err(|error| {
            let outcome = self.api.read_state().get_request_outcome(key);
            ApiError { is_final: matches!(outcome, Some(Err(_))), ..error }
        })?;
        let mesh = self.api.read_state();
        let is_unchanged = mesh.is_request_unchanged(key);
        let change = change_id.and_then(|id| mesh.get_change(id).ok());
        let change = change.map(|it| to_change(&mesh, it));
        Ok(Json(Outcome { change, is_unchanged, preview: None, warnings }))
    }

    /// Prepares the request on an up-to-date copy of the state, in turn with other reads.
    async fn prepare_copy(
        &self,
        prepare: Arc<Prepare>,
    ) -> Result<(Result<(Request, Vec<String>), Refusal>, Reader), ApiError> {
        self.api.replica.ensure_linearizable().await?;
        let kind = if self.query.dry_run { ScanKind::DryRun } else { ScanKind::Read };
        let mut reader = Reader::open(&self.api, kind).await;
        self.caller.revalidate(&reader.mesh)?;
        // `prepare` refuses a part that does not exist.
        if let Ok(Cow::Owned(selected)) = reader.mesh.select_part(&self.part) {
            reader.mesh = selected;
        }
        Ok(tokio::task::spawn_blocking(move || (prepare(&reader.mesh), reader)).await?)
    }

    async fn build_preview(&self, prepare: Arc<Prepare>) -> Result<Outcome, ApiError> {
        let (result, reader) = self.prepare_copy(prepare).await?;
        let (request, mut warnings) = result?;
        let (mesh, action) = (reader.mesh.clone(), request.action.clone());
        if matches!(action, Action::ApplyPolicy(_)) {
            warnings.extend(mesh.ensure_no_staged_change().err().map(|refusal| refusal.message));
        }
        let impact = measure_impact(&self.api, mesh, action, self.query.max_examples, &self.survey);
        let preview = reader.scan(move |mesh| preview_request(mesh, request));
        let (impact, preview) = tokio::join!(impact, preview);
        let preview = Preview { impact: impact?, ..preview? };
        if let Some((impact, max_count)) = preview.impact.as_ref().zip(self.query.max_ended) {
            check_impact(impact, max_count)?;
        }
        Ok(Outcome { preview: Some(preview), warnings, ..Outcome::default() })
    }

    /// Returns the refusal of a rule change that ends more connections than its `max_ended`.
    async fn check_ended_connections(
        &self,
        mesh: Mesh,
        action: Action,
    ) -> Result<Option<Refusal>, ApiError> {
        // The `prepare` of `ApproveRetire` checks the limit.
        let max_count =
            self.query.max_ended.filter(|_| !matches!(action, Action::ApproveRetire(_)));
        let Some(max_count) = max_count else { return Ok(None) };
        // The state machine refuses a step that has no impact to measure, unless an earlier attempt was saved.
        let is_rule_step = matches!(action, Action::Advance { id, .. } | Action::Revert { id, .. }
            if mesh.is_rule_change(id));
        match measure_impact(&self.api, mesh, action, None, &self.survey).await? {
            Some(impact) => Ok(check_impact(&impact, max_count).err()),
            None if is_rule_step => Ok(None),
            None => Err(ApiError::invalid(
                "max_ended applies only to rule changes, their steps and approve-retire",
            )),
        }
    }

    /// Returns whether a check of `action` has read rules, tags or queues that the state machine does not
    /// compare by itself.
    fn reads_all_parts(&self, action: &Action) -> bool {
        let has_limit = self.query.max_ended.or(self.query.max_opened).is_some();
        match action {
            Action::ApplyPolicy(change) => {
                has_limit || change.is_overlapping && self.caller.require_admin().is_err()
            }
            Action::RenameNode { .. } => true,
            Action::Abort(id) => self.api.read_state().is_rule_change(*id),
            Action::ApproveRetire(_) => false,
            _ => has_limit,
        }
    }

    async fn commit(&self, prepare: Arc<Prepare>) -> Result<Committed, ApiError> {
        // Validation overlaps the round trip to the majority, and is repeated if it was stale.
        let replica = self.api.replica.clone();
        let linearize =
            AbortOnDropHandle::new(tokio::spawn(
                async move { replica.ensure_linearizable().await },
            ));
        let mut turn = None;
        if self.is_prepared_in_turn {
            turn = Some(self.api.policy_lock.write().await);
            self.api.state.precedence.wait_for_turn(self.idempotency_key).await;
        }
        let is_linearized = turn.is_some() && linearize.is_finished();
        let mut prepared = self.run_prepare(&prepare).await?;
        let _guard = match &prepared.result {
            Ok((request, _)) if turn.is_none() => {
                lock_policy(&self.api, request, self.reads_all_parts(&request.action)).await
            }
            _ => None,
        };
        if !is_linearized && let Some(saved) = self.commit_rule_change_early(&prepared).await? {
            return Ok(saved);
        }
        linearize.await??;
        let (outcome, event_sequence) = {
            let mesh = self.api.read_state();
            self.caller.revalidate(&mesh)?;
            (mesh.get_request_outcome(self.idempotency_key), mesh.last_event_sequence())
        };
        if let Some(outcome) = outcome {
            return Ok(Committed::new(outcome?, Vec::new()));
        }
        if !is_linearized && event_sequence != prepared.event_sequence {
            prepared = self.run_prepare(&prepare).await?;
        }
        let mut attempt_count = 1;
        let refusal = loop {
            let (request, warnings) = match prepared.result {
                Ok(proposal) => proposal,
                Err(refusal) => break refusal,
            };
            self.caller.authorize_action(&self.api, &request.action)?;
            let request = match prepared.repetition {
                Some(action) => Some(Request::new(self.idempotency_key, &request.actor, action)),
                None if self.reads_all_parts(&request.action) => {
                    self.api.read_state().bind_to_basis(request, prepared.basis.rules)
                }
                None => Some(request),
            };
            let refusal =
                match OptionFuture::from(request.map(|it| self.propose(it))).await.transpose()? {
                    Some(Ok(change_id)) => return Ok(Committed::new(change_id, warnings)),
                    Some(Err(refusal)) => refusal,
                    None => Refusal::from_changed_state(),
                };
            let is_outdated = refusal == Refusal::from_changed_state()
                || refusal.kind == RefusalKind::Conflict
                    && Basis::from_mesh(&self.api.read_state()) != prepared.basis;
            if !is_outdated || attempt_count == MAX_ATTEMPT_COUNT {
                break refusal;
            }
            attempt_count += 1;
            prepared = self.run_prepare(&prepare).await?;
        };
        let action = Action::Refuse(refusal.to_summary());
        if self.is_final_attempt
            && let Ok(change_id) =
                self.propose(Request::new(self.idempotency_key, &self.caller.name, action)).await?
        {
            return Ok(Committed::new(change_id, Vec::new()));
        }
        Err(refusal.into())
    }

    /// Proposes a valid rule change without waiting to learn that this replica is up to date, which
    /// saves a round trip to the majority. The state machine refuses it if the replica was not.
    /// Returns `None` unless the change is saved.
    async fn commit_rule_change_early(
        &self,
        prepared: &Prepared,
    ) -> Result<Option<Committed>, ApiError> {
        let Ok((request @ Request { action: Action::ApplyPolicy(_), .. }, warnings)) =
            &prepared.result
        else {
            return Ok(None);
        };
        // A replica that knows of no leader can still say for certain that nothing was saved.
        if self.api.replica.is_detached() {
            return Ok(None);
        }
        let is_authorized = self.caller.authorize_action(&self.api, &request.action).is_ok();
        let is_current = {
            let mesh = self.api.read_state();
            self.caller.revalidate(&mesh).is_ok()
                && mesh.last_event_sequence() == prepared.event_sequence
        };
        if !(is_authorized && is_current) || prepared.repetition.is_some() {
            return Ok(None);
        }
        let request =
            Request { expected_event_sequence: Some(prepared.event_sequence), ..request.clone() };
        Ok(self.propose(request).await?.ok().map(|id| Committed::new(id, warnings.clone())))
    }

    async fn run_prepare(&self, prepare: &Arc<Prepare>) -> Result<Prepared, ApiError> {
        let (state, prepare) = (self.api.state.clone(), prepare.clone());
        let permit =
            (!self.is_revocation).then(|| self.api.prepare_permits.clone().acquire_owned());
        let permit = OptionFuture::from(permit).await;
        let measured_part = self.query.max_ended.map(|_| self.part.clone());
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            let mesh = state.clone_mesh();
            let (event_sequence, basis) = (mesh.last_event_sequence(), Basis::from_mesh(&mesh));
            let result = prepare(&mesh);
            let repetition = match &result {
                Ok((Request { action: Action::ApplyPolicy(change), actor, .. }, _)) => mesh
                    .find_identical_change(change, actor)
                    .map(|id| mesh.build_repetition(change, id)),
                _ => None,
            };
            let measured =
                measured_part.and_then(|it| Some(mesh.select_part(&it).ok()?.into_owned()));
            (Prepared { event_sequence, basis, result, repetition }, measured)
        });
        let (mut prepared, measured) = task.await?;
        self.stages.record_stage(Stage::Parsed);
        if let (Ok((request, _)), Some(mesh)) = (&prepared.result, measured)
            && let Some(refusal) =
                self.check_ended_connections(mesh, request.action.clone()).await?
        {
            prepared.result = Err(refusal);
        }
        Ok(prepared)
    }

    async fn propose(
        &self,
        mut request: Request,
    ) -> Result<Result<Option<ChangeId>, Refusal>, ApiError> {
        request.token_hash = Some(self.caller.token_hash);
        // One of these precedes the first address that a new cluster assigns.
        if matches!(
            request.action,
            Action::ImportInventory(_) | Action::ImportDevices { .. } | Action::CreateToken { .. }
        ) {
            wait_for_hosts(&self.api).await;
        }
        self.api.state.performance.record_proposal(request.idempotency_key, &self.stages);
        match self.api.replica.propose(Command::Operate(Box::new(request))).await? {
            Reply::Operated(outcome) => {
                if outcome.is_err() {
                    self.caller.revalidate(&self.api.read_state())?;
                }
                Ok(outcome)
            }
            reply => Err(ApiError::new(
                ProblemCode::OutcomeUnknown,
                format!("unexpected reply {reply:?}"),
            )),
        }
    }
}

type Prepare = dyn Fn(&Mesh) -> Result<(Request, Vec<String>), Refusal> + Send + Sync;
