//! The copy of the state from which a read is answered.

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use ceview_api::ReadQuery;
use ceview_rollout::{Mesh, Refusal};
use serde::Serialize;

use super::auth::{Caller, read_token_hash};
use super::context::{Api, JsonResult};
use super::error::ApiError;
use super::extract::Query;
use super::scan_permits::{ScanKind, ScanPermit};

/// As an extractor it takes any operator token, and is linearizable unless the query has
/// `stale=true`.
pub struct Reader {
    pub mesh: Mesh,
    _permit: ScanPermit,
}

impl Reader {
    /// Waits for a turn to scan, and copies the state.
    pub async fn open(api: &Api, kind: ScanKind) -> Self {
        Self { _permit: api.scan_permits.acquire(kind).await, mesh: api.read_state().clone() }
    }

    /// Runs `read` on a thread that holds no lock and serves no socket.
    pub async fn scan<T: Send + 'static>(
        self,
        read: impl FnOnce(&Mesh) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, ApiError> {
        let task = crate::heap::spawn_blocking(move || {
            let reader = self;
            read(&reader.mesh)
        });
        Ok(task.await??)
    }

    /// Like [`Self::scan`], for a result that is the body of the response.
    pub async fn scan_to_json<T: Serialize + Send + 'static>(
        self,
        read: impl FnOnce(&Mesh) -> Result<T, Refusal> + Send + 'static,
    ) -> JsonResult<T> {
        self.scan(read).await.map(Json)
    }
}

impl FromRequestParts<Api> for Reader {
    type Rejection = ApiError;

    /// Takes the state lock once, because each time can cost the wait for a long entry.
    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        let token_hash = read_token_hash(parts)?;
        let Query(ReadQuery { stale }) = Query::from_request_parts(parts, api).await?;
        if stale {
            Caller::from_request_parts(parts, api).await?;
        } else {
            api.replica.ensure_linearizable().await?;
        }
        let reader = Self::open(api, ScanKind::Read).await;
        Caller::admit(parts, &reader.mesh, token_hash)?;
        Ok(reader)
    }
}
