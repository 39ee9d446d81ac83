//! Lets the leader merge and submit every policy edit, so that edits from different controllers wait
//! in one queue instead of outdating each other (`journal/merged-edits.md`).
//!
//! This affects only speed. The state machine refuses an outdated edit whoever has prepared it.

use axum::Json;
use bytes::Bytes;
use ceview_api::{BaseRecord, Outcome, PolicyEditRequest, ProblemCode, Stage, WriteQuery};
use ceview_rollout::{Behavior, PartName, TokenHash};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::BulkSubmission;
use crate::api::auth::Caller;
use crate::api::bodies::RequestBody;
use crate::api::context::{Api, JsonResult};
use crate::api::error::ApiError;
use crate::api::policy::submit_edit;
use crate::performance::RequestStages;
use crate::raft::ProposeError;

/// Sent as JSON, because the types of the API omit fields.
#[derive(Serialize, Deserialize)]
struct EditMessage {
    token_hash: TokenHash,
    idempotency_key: u128,
    is_final_attempt: bool,
    query: WriteQuery,
    request: PolicyEditRequest,
    /// That of `query`, which does not serialize it.
    base_record: Option<BaseRecord>,
}

type EditResult = Result<Outcome, ApiError>;

fn encode_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("the types of the API serialize").into()
}

impl BulkSubmission {
    /// Has the leader submit `request`, or submits it here if the leader gives no definite answer.
    pub async fn submit_at_leader(mut self, request: PolicyEditRequest) -> JsonResult<Outcome> {
        let version = self.api.read_state().format_version();
        if self.query.dry_run || !version.supports(Behavior::ForwardedEdits) {
            return submit_edit(self, request).await;
        }
        let encode_edit = || {
            encode_json(&EditMessage {
                token_hash: self.caller.token_hash,
                idempotency_key: self.idempotency_key,
                is_final_attempt: self.is_final_attempt,
                query: self.query.clone(),
                request: request.clone(),
                base_record: self.query.base_record,
            })
        };
        let answer = self.api.replica.forward_edit(encode_edit).await;
        let result = answer.and_then(|bytes| {
            let result = serde_json::from_slice::<EditResult>(&bytes);
            result.map_err(|error| ProposeError::OutcomeUnknown(error.to_string()))
        });
        let failure = match result.unwrap_or_else(|error| Err(error.into())) {
            Err(error) if error.problem.code == ProblemCode::Unavailable => {
                return submit_edit(self, request).await;
            }
            Err(error) if error.problem.code == ProblemCode::OutcomeUnknown => error,
            result => return result.map(Json),
        };
        // The leader's attempt can still commit, unless this one commits its refusal first.
        self.is_final_attempt = true;
        submit_edit(self, request).await.map_err(|it| if it.is_final { it } else { failure })
    }
}

/// Submits the edits that other controllers forward, until the future is dropped.
pub async fn serve_forwarded_edits(api: Api) {
    let (mut edits, mut tasks) = (api.state.forwarded_edits.open_receiver(), JoinSet::new());
    while let Some((bytes, mut sender)) = edits.recv().await {
        while tasks.try_join_next().is_some() {}
        let api = api.clone();
        tasks.spawn(async move {
            tokio::select! {
                result = submit_forwarded_edit(api, &bytes) => drop(sender.send(encode_json(&result))),
                () = sender.closed() => {}
            }
        });
    }
}

async fn submit_forwarded_edit(api: Api, bytes: &[u8]) -> EditResult {
    let stages = RequestStages::default();
    stages.record_stage(Stage::Received);
    // The sender then submits the edit itself.
    let to_unavailable = |cause| ApiError::new(ProblemCode::Unavailable, cause);
    let EditMessage { token_hash, idempotency_key, is_final_attempt, query, request, base_record } =
        serde_json::from_slice(bytes).map_err(|error| to_unavailable(error.to_string()))?;
    let caller = Caller::authenticate(&api.read_state(), token_hash);
    let submission = BulkSubmission {
        caller: caller.map_err(|error| to_unavailable(error.problem.message))?,
        api,
        idempotency_key,
        is_final_attempt,
        part: query.part.as_deref().map(PartName::parse).transpose()?.unwrap_or_default(),
        query: WriteQuery { base_record, ..query },
        body: RequestBody::default(),
        is_revocation: false,
        is_prepared_in_turn: false,
        stages,
        survey: Default::default(),
    };
    submit_edit(submission, request).await.map(|Json(outcome)| outcome)
}
