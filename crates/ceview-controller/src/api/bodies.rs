//! Reads request bodies within their route's limit, and counts the bodies of requests and responses
//! against the memory budget that all connections share.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use ceview_api::ProblemCode;
use futures::StreamExt;
use serde::de::DeserializeOwned;

use super::connections::{BodyKind, Connection, Reservation};
use super::error::ApiError;

const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// A body up to this size needs no reservation, because the connection limit bounds their sum.
const UNRESERVED_BYTES: usize = 64 << 10;

/// The memory that is reserved for each byte of a request: its text, parsed form and action.
const REQUEST_EXPANSION_FACTOR: usize = 8;

/// Further bytes reserve nothing. A request of this size holds most of the budget, and so runs alone.
const MAX_RESERVED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct RequestBody {
    bytes: Vec<u8>,
    reservations: Vec<Reservation>,
}

impl RequestBody {
    /// Reads to the end even if it refuses the body, because a client that is still sending misses
    /// the refusal.
    pub async fn read(request: Request, max_bytes: usize) -> Result<Self, ApiError> {
        let connection: Arc<Connection> =
            request.extensions().get().cloned().expect("the listener adds the connection");
        let mut chunks = request.into_body().into_data_stream();
        let mut result = Ok(Self::default());
        let read_chunks = async {
            while let Some(chunk) = chunks.next().await.transpose()? {
                if let Ok(body) = &mut result
                    && let Err(error) = body.append(&chunk, max_bytes, &connection)
                {
                    result = Err(error);
                }
            }
            Ok::<_, axum::Error>(())
        };
        let cause = match tokio::time::timeout(BODY_TIMEOUT, read_chunks).await {
            Ok(Ok(())) => return result,
            Ok(Err(error)) => format!("cannot read the request body: {error}"),
            Err(_) => format!("the request body took over {BODY_TIMEOUT:?}"),
        };
        result.and(Err(ApiError::new(ProblemCode::Invalid, cause)))
    }

    /// Reserves memory for the bytes that have arrived, never for the size that a header claims.
    fn append(
        &mut self,
        chunk: &[u8],
        max_bytes: usize,
        connection: &Arc<Connection>,
    ) -> Result<(), ApiError> {
        let size = self.bytes.len() + chunk.len();
        if size > max_bytes {
            let message =
                format!("the request body exceeds this route's limit of {max_bytes} bytes");
            return Err(ApiError::new(ProblemCode::TooLarge, message));
        }
        if (UNRESERVED_BYTES + 1..=MAX_RESERVED_BYTES).contains(&size) {
            let byte_count = chunk.len() * REQUEST_EXPANSION_FACTOR;
            self.reservations.push(reserve_memory(connection, BodyKind::Request, byte_count)?);
        }
        self.bytes.extend(chunk);
        Ok(())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// For a route without a body. An option in a body must not go unnoticed.
    pub fn ensure_empty(&self) -> Result<(), ApiError> {
        match self.bytes.trim_ascii() {
            b"" | b"{}" | b"null" => Ok(()),
            _ => Err(ApiError::invalid("this route takes no body")),
        }
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        let mut deserializer = serde_json::Deserializer::from_slice(&self.bytes);
        let to_error = |cause: String| ApiError::invalid(format!("invalid request body: {cause}"));
        let body = serde_path_to_error::deserialize(&mut deserializer)
            .map_err(|error| to_error(error.to_string()))?;
        deserializer.end().map_err(|error| to_error(error.to_string()))?;
        Ok(body)
    }
}

/// Holds its reservation until the last byte has been written to the socket.
struct ResponseBuffer {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ResponseBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A middleware that counts each large response against the budget. Streams have no size, and
/// produce data only as the client reads.
pub async fn reserve_response_memory(
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let is_write = request.method() == Method::POST;
    let response = next.run(request).await;
    let size = response.body().size_hint().exact().unwrap_or(0) as usize;
    if size <= UNRESERVED_BYTES {
        return Ok(response);
    }
    let _reservation =
        reserve_memory(&connection, BodyKind::Response, size).map_err(|mut error| {
            if is_write {
                error.problem.code = ProblemCode::OutcomeUnknown;
            }
            error
        })?;
    let (parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, size).await.expect("a sized body is in memory");
    Ok(Response::from_parts(
        parts,
        Body::from(Bytes::from_owner(ResponseBuffer { bytes, _reservation })),
    ))
}

fn reserve_memory(
    connection: &Arc<Connection>,
    kind: BodyKind,
    byte_count: usize,
) -> Result<Reservation, ApiError> {
    connection.reserve_memory(kind, byte_count).ok_or_else(|| {
        let message = "other large requests are using this controller's memory budget";
        ApiError::new(ProblemCode::Unavailable, message)
    })
}
