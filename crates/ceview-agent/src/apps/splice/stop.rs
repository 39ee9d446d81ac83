//! Coordinates the stop of a node's spliced connections. It lasts as long as their data moves.

use std::io;
use std::net::SocketAddrV4;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use ceview_stack::Stack;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::handover::UndeliveredStream;
use crate::log_limit::log_limited;

/// A stop gives up once no connection has moved a byte for this long.
pub(in crate::apps) const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Intervals are counted, so that a pause of this process is no stall.
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the memory for streams that turn out to be endless. The other streams wait for their turn.
const MAX_CONCURRENT_LONG_READS: usize = 16;

/// What the connections of one node share about its stop.
pub(in crate::apps) struct StopState {
    pub is_stopping: CancellationToken,
    /// The stop waits no longer for any peer.
    pub is_stalled: CancellationToken,
    /// The mesh has ended, and another process takes the streams that local readers have not.
    pub(super) is_exiting: CancellationToken,
    /// Has a token for each local listener, until it has accepted its last connection.
    pub listeners: TaskTracker,
    /// Has a token for each connection that needs the mesh.
    pub connections: TaskTracker,
    /// Has a token for each spliced connection, until its local end has closed.
    pub deliveries: TaskTracker,
    /// Has a token for each accepted local connection, also before it is spliced.
    pub clients: TaskTracker,
    pub(super) long_read_permits: Semaphore,
    /// The bytes that were read ahead from local writers, which counts as progress.
    pub(super) input_length: AtomicU64,
    /// The memory that holds what was read ahead from the mesh.
    pub(super) output_length: AtomicUsize,
    pub(super) undelivered: Mutex<Vec<UndeliveredStream>>,
    lost_stream_count: AtomicUsize,
}

impl Default for StopState {
    fn default() -> Self {
        Self {
            is_stopping: CancellationToken::new(),
            is_stalled: CancellationToken::new(),
            is_exiting: CancellationToken::new(),
            listeners: TaskTracker::new(),
            connections: TaskTracker::new(),
            deliveries: TaskTracker::new(),
            clients: TaskTracker::new(),
            long_read_permits: Semaphore::new(MAX_CONCURRENT_LONG_READS),
            input_length: AtomicU64::new(0),
            output_length: AtomicUsize::new(0),
            undelivered: Mutex::default(),
            lost_stream_count: AtomicUsize::new(0),
        }
    }
}

impl StopState {
    /// Closes the listeners, and returns once no connection needs the mesh.
    pub async fn finish_connections(&self, stack: &Stack) {
        self.is_stopping.cancel();
        let mut finish = pin!(async {
            for tracker in [&self.listeners, &self.connections] {
                tracker.close();
                tracker.wait().await;
            }
        });
        let get_progress =
            || stack.get_transferred_length() + self.input_length.load(Ordering::Relaxed);
        let (mut progress, mut stall_duration) = (get_progress(), Duration::ZERO);
        while timeout(PROGRESS_POLL_INTERVAL, &mut finish).await.is_err() {
            stall_duration += PROGRESS_POLL_INTERVAL;
            if std::mem::replace(&mut progress, get_progress()) != progress {
                stall_duration = Duration::ZERO;
            } else if stall_duration >= STALL_TIMEOUT {
                self.is_stalled.cancel();
            }
        }
    }

    /// Ends the local connections, and returns the complete streams that their readers have yet to take.
    pub async fn take_undelivered_streams(&self) -> Vec<UndeliveredStream> {
        self.is_exiting.cancel();
        self.deliveries.close();
        self.deliveries.wait().await;
        let stream_count = self.lost_stream_count.load(Ordering::Relaxed);
        if stream_count > 0 {
            tracing::warn!(stream_count, "the stop has discarded data of streams");
        }
        std::mem::take(&mut self.undelivered.lock())
    }

    /// Runs `future`, and fails if the stop gives up first.
    pub async fn run_until_stalled<T>(
        &self,
        future: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let result = self.is_stalled.run_until_cancelled(future).await;
        result.unwrap_or_else(|| {
            Err(io::Error::new(io::ErrorKind::TimedOut, "the agent stops, and no data moves"))
        })
    }

    /// Logs a loss that the stream's writer may not learn of, because it may have closed.
    pub fn report_loss(&self, peer: impl std::fmt::Display, reason: impl std::fmt::Display) {
        if self.is_stopping.is_cancelled() {
            self.lost_stream_count.fetch_add(1, Ordering::Relaxed);
        }
        log_limited!(warn, %peer, %reason, "the end of a stream is lost");
    }

    /// Like [`Self::report_loss`], for a stream to `peer` whose writer has finished.
    pub(super) fn report_failed_delivery(&self, peer: SocketAddrV4, error: &io::Error) {
        self.report_loss(peer, format_args!("the peer has not taken a complete stream: {error}"));
    }
}
