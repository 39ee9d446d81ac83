//! The audit log, and the event log as a list, a long poll and a server-sent event stream.

use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use ceview_api::{AuditQuery, Event, EventKind, EventQuery, Page, PageQuery, ReadQuery};
use ceview_rollout::{self as rollout, Mesh};
use futures::{Stream, StreamExt, stream};
use utoipa_axum::routes;

use super::auth::Caller;
use super::context::{Api, JsonResult, Routes};
use super::convert::to_change_state;
use super::error::ApiError;
use super::extract::Query;
use super::paging::{Order, build_page, resolve_limit};
use super::reader::Reader;
use super::scan_permits::ScanKind;

/// A quiet stream checks this often that its replica is still in contact with a majority.
const STREAM_POLL_DURATION: Duration = Duration::from_secs(5);

/// The most events that a stream copies under the state lock at a time.
const STREAM_BATCH_SIZE: usize = 256;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_audit))
        .routes(routes!(list_events))
        .routes(routes!(stream_events))
}

fn to_event(event: &rollout::Event) -> Event {
    let (kind, actor, state) = match &event.kind {
        rollout::EventKind::Audit { actor } => (EventKind::Audit, Some(actor.to_string()), None),
        rollout::EventKind::ChangeState(state) => {
            (EventKind::ChangeState, None, Some(to_change_state(*state)))
        }
        rollout::EventKind::CutOffHeld => (EventKind::CutOffHeld, None, None),
        rollout::EventKind::NodeEnrolled => (EventKind::NodeEnrolled, None, None),
        rollout::EventKind::NodeCutOff => (EventKind::NodeCutOff, None, None),
        rollout::EventKind::GatewayActivated => (EventKind::GatewayActivated, None, None),
        rollout::EventKind::NodeResynced => (EventKind::NodeResynced, None, None),
        rollout::EventKind::NodeDuplicate => (EventKind::NodeDuplicate, None, None),
    };
    Event {
        sequence: event.sequence,
        unix_ms: event.unix_ms,
        kind,
        actor,
        change: event.change.map(|id| id.0),
        state,
        node: event.node.as_deref().map(String::from),
        message: event.message.clone(),
    }
}

fn list_events_after(mesh: &Mesh, sequence: u64, limit: usize) -> Vec<Event> {
    mesh.iter_events_after(sequence).take(limit).map(to_event).collect()
}

/// List who changed what, newest first
#[utoipa::path(get, path = "/v1/audit", tag = "events", params(AuditQuery, PageQuery, ReadQuery),
    responses((status = OK, body = Page<Event>)))]
async fn list_audit(
    reader: Reader,
    Query(query): Query<AuditQuery>,
    Query(paging): Query<PageQuery>,
) -> JsonResult<Page<Event>> {
    reader
        .scan_to_json(move |mesh| {
            let is_selected = |event: &&rollout::Event| {
                matches!(&event.kind, rollout::EventKind::Audit { actor }
                    if query.matches_entry(event.unix_ms, actor, &event.message))
            };
            let entries = mesh.iter_audit().rev().filter(is_selected);
            let entries = entries.map(|event| (event.sequence, event));
            build_page(&paging, Order::Descending, entries, to_event)
        })
        .await
}

/// List or await events, oldest first
///
/// A gap in `sequence` means that older events are no longer retained, or follows a restore.
#[utoipa::path(get, path = "/v1/events", tag = "events", params(EventQuery, ReadQuery),
    responses((status = OK, body = Vec<Event>)))]
async fn list_events(
    caller: Caller,
    State(api): State<Api>,
    Query(query): Query<EventQuery>,
    Query(read): Query<ReadQuery>,
) -> JsonResult<Vec<Event>> {
    match (query.after, query.timeout_ms) {
        (Some(after), Some(timeout_ms)) => {
            let has_events = |mesh: &Mesh| mesh.last_event_sequence() > after;
            caller.long_poll(&api, Duration::from_millis(timeout_ms), read, has_events).await?;
        }
        _ if read.stale => {}
        _ => caller.linearize(&api).await?,
    }
    let limit = resolve_limit(query.limit);
    let reader = Reader::open(&api, ScanKind::Read).await;
    reader
        .scan_to_json(move |mesh| {
            let find_start =
                || mesh.iter_events_after(0).nth_back(limit).map_or(0, |it| it.sequence);
            let after = query.after.unwrap_or_else(find_start);
            Ok(list_events_after(mesh, after, limit))
        })
        .await
}

/// Stream events as `text/event-stream`
///
/// Starts after the `Last-Event-ID` header or the `after` parameter, and otherwise now. The stream
/// ends when the token does, or when the controller loses its majority.
#[utoipa::path(get, path = "/v1/events/stream", tag = "events", params(("after" = Option<u64>, Query)),
    responses((status = OK, body = Event, content_type = "text/event-stream")))]
async fn stream_events(
    caller: Caller,
    State(api): State<Api>,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<sse::Event, axum::Error>>>, ApiError> {
    caller.linearize(&api).await?;
    let last_seen = headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok());
    let start = last_seen.or(query.after).unwrap_or_else(|| api.read_state().last_event_sequence());
    let batches = stream::unfold((api, caller, start), |(api, caller, after)| async move {
        let has_events = |mesh: &Mesh| mesh.last_event_sequence() > after;
        caller
            .long_poll(&api, STREAM_POLL_DURATION, ReadQuery::default(), has_events)
            .await
            .ok()?;
        let events = list_events_after(&api.read_state(), after, STREAM_BATCH_SIZE);
        let after = events.last().map_or(after, |event| event.sequence);
        Some((stream::iter(events), (api, caller, after)))
    });
    let encode =
        |event: Event| sse::Event::default().id(event.sequence.to_string()).json_data(event);
    Ok(Sse::new(batches.flatten().map(encode)).keep_alive(KeepAlive::default()))
}
