//! Ends the spliced connections of a stopping agent without a silent loss.
//!
//! Each direction of a connection is in one of two states. If its writer has finished, nothing can
//! tell that writer about a loss, so the stream is delivered. Otherwise a reset reaches the writer. The
//! agent finds out which by reading ahead, because the FIN can be behind full buffers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::endpoint::{Endpoint, LocalStream};
use super::handover::UndeliveredStream;
use super::{Backlog, MeshStream, deliver_output};
use crate::log_limit::log_limited;

/// How long a stop waits for a stream whose writer could not be told of its loss.
const COMPLETE_STREAM_TIMEOUT: Duration = Duration::from_secs(5);
/// How long it waits for a stream whose writer gets a reset in any case.
const INCOMPLETE_STREAM_TIMEOUT: Duration = Duration::from_millis(250);
/// A writer that sends nothing for this long has no data and no FIN in its buffers.
const LOCAL_IDLE_TIMEOUT: Duration = Duration::from_millis(20);
const MESH_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// For a stream from the mesh that waited for its reader, whose writer a reset still reaches.
const MESH_READ_AHEAD_TIMEOUT: Duration = Duration::from_secs(1);
/// A local reader that takes longer gets its stream from another process.
const LOCAL_DELIVERY_TIMEOUT: Duration = Duration::from_millis(100);
/// Exceeds all buffers on a stream's way, so the writer of a longer one has not finished.
const MAX_READ_AHEAD_LENGTH: usize = 24 << 20;
const MAX_TOTAL_READ_AHEAD_LENGTH: usize = 128 << 20;

/// What the connections of one node share about its stop.
#[derive(Default)]
pub(in crate::apps) struct StopState {
    pub is_stopping: CancellationToken,
    /// Has a token for each spliced connection.
    pub connections: TaskTracker,
    /// Has a token for each accepted local connection, also before it is spliced.
    pub clients: TaskTracker,
    read_ahead_length: AtomicUsize,
    undelivered: Mutex<Vec<UndeliveredStream>>,
}

impl StopState {
    /// Closes the listeners, and returns once no spliced connection needs the mesh.
    pub async fn finish_connections(&self) {
        self.is_stopping.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    /// Returns the complete streams that their local readers have yet to take.
    pub fn take_undelivered_streams(&self) -> Vec<UndeliveredStream> {
        std::mem::take(&mut self.undelivered.lock())
    }

    /// Keeps a finished connection until its peer has the whole stream, because a stop does not wait
    /// for a dropped one.
    pub(super) async fn wait_for_delivery(self: Arc<Self>, mesh: MeshStream) {
        if self.is_stopping.run_until_cancelled(mesh.stream.wait_until_delivered()).await.is_none()
            && timeout(COMPLETE_STREAM_TIMEOUT, mesh.stream.wait_until_delivered()).await.is_err()
        {
            let peer = mesh.stream.peer_addr();
            log_limited!(warn, %peer, "the peer has not taken a complete stream before the stop");
            mesh.stream.abort();
        }
    }

    /// Ends one connection. `input` is what the agent has read from `local` and not written to `mesh`,
    /// and `output` the reverse.
    pub(super) async fn finish_connection(
        &self,
        local: LocalStream,
        mesh: MeshStream,
        [mut input, mut output]: [Backlog; 2],
        has_read_input: &AtomicBool,
    ) {
        let read_input = self.read_ahead(&local, &mut input, LOCAL_IDLE_TIMEOUT);
        let is_input_complete = timeout(INCOMPLETE_STREAM_TIMEOUT, read_input).await == Ok(true);
        has_read_input.fetch_or(!input.is_empty(), Ordering::Relaxed);
        let (input_timeout, output_timeout) = match is_input_complete {
            true => (COMPLETE_STREAM_TIMEOUT, COMPLETE_STREAM_TIMEOUT),
            false if output.is_empty() => (INCOMPLETE_STREAM_TIMEOUT, Duration::ZERO),
            false => (INCOMPLETE_STREAM_TIMEOUT, MESH_READ_AHEAD_TIMEOUT),
        };
        let send_input = async {
            input.write_to(&mesh.stream).await?;
            if is_input_complete {
                mesh.stream.shut_down().await?;
            }
            mesh.stream.wait_until_acknowledged().await
        };
        let read_output = self.read_ahead(&mesh.stream, &mut output, MESH_IDLE_TIMEOUT);
        let (send_result, _) =
            tokio::join!(timeout(input_timeout, send_input), timeout(output_timeout, read_output));

        // From here on the stack acknowledges nothing.
        mesh.stream.abort();
        let is_output_complete = mesh.stream.has_received_fin();
        while let Ok(chunk) = mesh.stream.read_chunk().await
            && !chunk.is_empty()
        {
            output.append(&chunk);
        }
        if send_result.is_err() || !input.is_empty() {
            // A reset then takes the place of the FIN.
            let is_reported = local.withhold_fin();
            if is_input_complete && !is_reported {
                let peer = mesh.stream.peer_addr();
                log_limited!(warn, %peer, "the peer has not taken a complete stream before the stop");
            }
        } else if is_input_complete && matches!(send_result, Ok(Ok(()))) {
            has_read_input.store(false, Ordering::Relaxed);
        }
        drop((mesh, input));

        let deliver = deliver_output(&local, &mut output, is_output_complete, has_read_input);
        if timeout(LOCAL_DELIVERY_TIMEOUT, deliver).await.is_ok() || !is_output_complete {
            return local.reset();
        }
        match UndeliveredStream::new(local, output, has_read_input.load(Ordering::Relaxed)) {
            Ok(stream) => self.undelivered.lock().push(stream),
            Err(error) => log_limited!(warn, %error, "cannot keep a stream for its reader"),
        }
    }

    /// Appends what `source` has to `backlog`, and returns whether its stream has ended with a FIN.
    async fn read_ahead(
        &self,
        source: &impl Endpoint,
        backlog: &mut Backlog,
        idle_timeout: Duration,
    ) -> bool {
        while let Ok(Ok(chunk)) = timeout(idle_timeout, source.read_chunk()).await {
            if chunk.is_empty() {
                return true;
            }
            backlog.append(&chunk);
            let total_length = self.read_ahead_length.fetch_add(chunk.len(), Ordering::Relaxed);
            if backlog.len() > MAX_READ_AHEAD_LENGTH || total_length > MAX_TOTAL_READ_AHEAD_LENGTH {
                break;
            }
        }
        false
    }
}
