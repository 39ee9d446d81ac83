//! Shares the open-file limit among the clients of the node port.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::control::MAX_DIAL_DELAY;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::handshake_limit::{HandshakePermit, SourceSemaphore};

/// File descriptors that node connections leave for Raft, storage and the API.
const RESERVED_FILE_COUNT: usize = 256 + crate::api::MAX_CONNECTION_COUNT;
/// Direct sessions leave one in this many connections free for uplinks. Each uplink takes direct
/// sessions away, so a controller that refused uplinks too would stay full.
const UPLINK_HEADROOM_DIVISOR: usize = 32;
/// Below the reserve that relay connections give up for control connections.
const MAX_UPLINK_HEADROOM: usize = 512;
const MAX_SILENT_COUNT: usize = 8192;
/// At most one in this many connections waits for a session with a long timeout. None is authenticated.
const QUEUED_SESSION_DIVISOR: usize = 4;
const MAX_QUEUED_SESSION_COUNT: usize = 65_536;
/// A full queue grows by one in this many, with at most one connection from each source address.
const QUEUE_RESERVE_DIVISOR: usize = 16;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub struct ConnectionLimit {
    permits: Arc<Semaphore>,
    max_connection_count: usize,
    queue_permits: SourceSemaphore,
    warns_at: Mutex<Instant>,
    refused_at: Mutex<Option<Instant>>,
}

impl ConnectionLimit {
    pub fn new(file_limit: usize) -> Self {
        let max_connection_count =
            file_limit.saturating_sub(RESERVED_FILE_COUNT).max(file_limit / 2);
        let permits = Arc::new(Semaphore::new(max_connection_count));
        let queued_count =
            (max_connection_count / QUEUED_SESSION_DIVISOR).min(MAX_QUEUED_SESSION_COUNT);
        let queue_permits =
            SourceSemaphore::new(queued_count, queued_count / QUEUE_RESERVE_DIVISOR);
        let (warns_at, refused_at) = (Instant::now().into(), Mutex::default());
        Self { permits, max_connection_count, queue_permits, warns_at, refused_at }
    }

    /// Returns how many of the connections may be waiting for their ClientHello.
    pub fn get_max_silent_count(&self) -> usize {
        (self.max_connection_count / 2).min(MAX_SILENT_COUNT)
    }

    pub fn get_max_count(&self) -> u64 {
        self.max_connection_count as u64
    }

    pub fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_owned().inspect_err(|_| self.record_refusal()).ok()
    }

    /// Returns whether a connection that holds a permit may keep it as a node's own session.
    pub fn admit_direct_session(&self) -> bool {
        let headroom =
            (self.max_connection_count / UPLINK_HEADROOM_DIVISOR).min(MAX_UPLINK_HEADROOM);
        let is_admitted = self.permits.available_permits() >= headroom;
        if !is_admitted {
            self.record_refusal();
        }
        is_admitted
    }

    /// Returns a permit for a connection that waits for its session with a long timeout.
    pub fn acquire_queue_permit(&self, source: IpAddr) -> Option<HandshakePermit> {
        self.queue_permits.try_acquire_permit(source).filter(|_| self.admit_direct_session())
    }

    /// Returns whether a node that was refused at the limit may still delay its next dial.
    pub fn has_throttled_nodes(&self) -> bool {
        self.refused_at.lock().is_some_and(|time| time.elapsed() < MAX_DIAL_DELAY)
    }

    fn record_refusal(&self) {
        let (mut warns_at, now) = (self.warns_at.lock(), Instant::now());
        *self.refused_at.lock() = Some(now);
        if now >= *warns_at {
            *warns_at = now + WARNING_INTERVAL;
            tracing::warn!(
                max_connection_count = self.max_connection_count,
                "refusing nodes at the open-file limit; raise it, or set proxy_tags"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_source_leaves_room_in_the_queue_for_others() {
        let limit = ConnectionLimit::new(20_000);
        let _permits = Vec::from_iter(std::iter::from_fn(|| {
            limit.acquire_queue_permit([192, 0, 2, 1].into())
        }));
        // An address can share its group with the first.
        let mut others = (2..12).map(|host| IpAddr::from([192, 0, 2, host]));
        assert!(others.any(|it| limit.acquire_queue_permit(it).is_some()), "the queue is full");
    }
}
