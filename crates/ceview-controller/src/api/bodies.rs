//! Reads request bodies within their route's limit, and counts the bodies of requests and responses
//! against the memory budget that all connections share.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::Method;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;
use ceview_api::ProblemCode;
use futures::{StreamExt, TryStreamExt};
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
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for ResponseBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A middleware that counts each large response against the budget.
pub async fn reserve_response_memory(
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let is_write = request.method() == Method::POST;
    attach_reservation(next.run(request).await, &connection).map_err(|mut error| {
        if is_write {
            error.problem.code = ProblemCode::OutcomeUnknown;
        }
        error
    })
}

/// A body with a known length is in memory, also if it is a stream of parts. Any other produces data
/// only as the client reads.
fn attach_reservation(
    response: Response,
    connection: &Arc<Connection>,
) -> Result<Response, ApiError> {
    let (mut parts, body) = response.into_parts();
    let read_header = || parts.headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
    let size = body.size_hint().exact().or_else(read_header).unwrap_or(0) as usize;
    if size <= UNRESERVED_BYTES {
        return Ok(Response::from_parts(parts, body));
    }
    let reservation = Arc::new(reserve_memory(connection, BodyKind::Response, size)?);
    parts.headers.insert(CONTENT_LENGTH, size.into());
    let buffers = body.into_data_stream().map_ok(move |bytes| {
        Bytes::from_owner(ResponseBuffer { bytes, _reservation: reservation.clone() })
    });
    Ok(Response::from_parts(parts, Body::from_stream(buffers)))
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

#[cfg(test)]
mod tests {
    use ceview_api::Page;
    use futures::FutureExt;

    use super::super::connections::ConnectionTable;
    use super::super::paging::encode_page;
    use super::*;

    #[tokio::test]
    async fn an_unread_page_counts_against_the_memory_budget() {
        let page = || Page { items: vec![u32::MAX; 10_000], next: None, total_count: 0 };
        let expected = serde_json::to_vec(&page()).unwrap();
        let table = ConnectionTable::new(8, expected.len() * 3 / 2);
        let connections = [(); 3].map(|()| table.insert([192, 0, 2, 1].into()));
        let respond = |it| attach_reservation(encode_page(page(), |item| item), it).ok().unwrap();

        let _unread = respond(&connections[0]);
        let body = respond(&connections[1]).into_body();
        assert_eq!(axum::body::to_bytes(body, usize::MAX).await.unwrap().to_vec(), expected);
        let _next = respond(&connections[2]);
        let are_evicted =
            connections.each_ref().map(|it| it.wait_until_evicted().now_or_never().is_some());
        assert_eq!(are_evicted, [true, false, false]);
    }
}
