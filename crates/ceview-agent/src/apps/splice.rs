//! Copies between a kernel TCP connection and a mesh connection.

mod endpoint;
mod finish;
mod handover;
mod input_progress;
mod stop;

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{Either, maybe_done};
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::endpoint::{Endpoint, LocalStream};
pub use self::handover::{
    DELIVERY_COMMAND, UndeliveredStream, deliver_inherited_streams, hand_over_streams,
};
pub(super) use self::stop::{STALL_TIMEOUT, StopState};
use super::Sockets;
use super::target::HostPort;
use crate::log_limit::log_limited;

/// Limits how long a reset waits behind an incomplete stream, whose reader may be blocked in a write.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits what a reader can write to a failed connection while its reset waits for it to read.
const MAX_DISCARDED_LENGTH: usize = 64 << 20;

/// A connection that is reset when it is dropped, unless it was copied to its end. Otherwise the
/// peer would take a truncated stream for a whole one.
pub(super) struct MeshStream {
    pub stream: ceview_stack::TcpStream,
    is_complete: bool,
    pub stop: Arc<StopState>,
    _token: TaskTrackerToken,
}

impl MeshStream {
    pub fn new(stream: ceview_stack::TcpStream, sockets: &Sockets) -> Self {
        let (stop, _token) = (sockets.stop.clone(), sockets.stop.connections.token());
        Self { stream, is_complete: false, stop, _token }
    }

    /// Returns once this agent or the peer's stops.
    async fn wait_for_stop(&self) {
        self.stop.is_stopping.run_until_cancelled(self.stream.wait_for_stop_notice()).await;
    }
}

impl Drop for MeshStream {
    fn drop(&mut self) {
        if !self.is_complete {
            self.stream.abort();
        }
    }
}

/// Opens a connection for a proxy client, and logs a refusal, since SOCKS5 cannot carry its text.
pub(super) async fn connect_target(sockets: &Sockets, target: &HostPort) -> io::Result<MeshStream> {
    let result =
        sockets.connect(&target.host, target.port).await.map(|it| MeshStream::new(it, sockets));
    result.inspect_err(|error| log_limited!(info, %target, reason = %error, "connection refused"))
}

/// Copies in both directions until both have ended. An end of stream passes as a half-close, and a
/// reset follows the data that came before it.
pub(super) async fn splice_streams(
    local: tokio::net::TcpStream,
    mut mesh: MeshStream,
) -> io::Result<()> {
    let local = LocalStream::new(local)?;
    let stop = mesh.stop.clone();
    let _token = stop.deliveries.token();
    let (local_progress, mut backlogs) = (CopyProgress::default(), <[Backlog; 2]>::default());
    let copy = async {
        copy_streams(&local, &mesh, &local_progress, &mut backlogs).await?;
        // Linux aborts a closed socket whose reader pauses for some minutes.
        local.wait_until_delivered().await;
        io::Result::Ok(())
    };
    let result = tokio::select! {
        biased;
        () = mesh.wait_for_stop() => None,
        result = copy => Some(result),
    };
    let Some(result) = result else {
        Box::pin(finish::finish_connection(local, mesh, backlogs, &local_progress.has_read_data))
            .await;
        return Ok(());
    };
    if let Err(error) = result {
        local.reset();
        if is_refusal(&error) {
            let peer = mesh.stream.peer_addr();
            log_limited!(info, %peer, reason = %error, "connection stopped");
        }
        return Err(error);
    }
    mesh.is_complete = true;
    // A task of its own, so that a silent peer holds none of the applications' descriptors.
    tokio::spawn(finish::wait_for_delivery(mesh));
    local.close()
}

fn is_refusal(error: &io::Error) -> bool {
    use ErrorKind::{HostUnreachable, NetworkDown, PermissionDenied};
    matches!(error.kind(), PermissionDenied | HostUnreachable | NetworkDown)
}

pub(super) fn reset_on_close(stream: &impl std::os::fd::AsFd) {
    let _ = socket2::SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

/// The bytes that a copy has read and not yet written. They outlast its cancellation.
#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    written_length: usize,
}

impl From<Vec<u8>> for Backlog {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, written_length: 0 }
    }
}

impl Backlog {
    fn len(&self) -> usize {
        self.bytes.len() - self.written_length
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn append(&mut self, chunk: &[u8]) {
        self.bytes.extend_from_slice(chunk);
    }

    fn into_bytes(mut self) -> Vec<u8> {
        self.bytes.split_off(self.written_length)
    }

    /// Writes all bytes to `sink`, and frees them.
    async fn write_to(&mut self, sink: &impl Endpoint) -> io::Result<()> {
        while !self.is_empty() {
            self.write_part(sink).await?;
        }
        Ok(())
    }

    /// Writes at least one byte. A cancelled call has written none.
    async fn write_part(&mut self, sink: &impl Endpoint) -> io::Result<()> {
        self.written_length += sink.write_bytes(&self.bytes[self.written_length..]).await?;
        if self.is_empty() {
            *self = Self::default();
        }
        Ok(())
    }
}

/// What a copy has read from its source.
#[derive(Default)]
struct CopyProgress {
    has_read_data: AtomicBool,
    has_read_fin: AtomicBool,
}

/// Returns the first failure of either connection, once the other may be reset.
async fn copy_streams(
    local: &LocalStream,
    MeshStream { stream: mesh, stop, .. }: &MeshStream,
    local_progress: &CopyProgress,
    [input, output]: &mut [Backlog; 2],
) -> io::Result<()> {
    let mesh_progress = CopyProgress::default();
    let mut outbound = pin!(maybe_done(copy_stream(local, mesh, local_progress, input)));
    let mut inbound = pin!(maybe_done(copy_stream(mesh, local, &mesh_progress, output)));
    let wait_for_both_ends = async {
        tokio::join!(outbound.as_mut(), inbound.as_mut());
        let results = [outbound.as_mut().output_mut(), inbound.as_mut().output_mut()];
        results.iter().all(|result| matches!(result, Some(Ok(()))))
    };
    // A copy fails only if one of its connections has failed.
    let failure = tokio::select! {
        biased;
        true = wait_for_both_ends => return Ok(()),
        error = mesh.wait_for_failure() => Either::Left(error),
        error = local.wait_for_failure() => Either::Right(error),
    };
    match &failure {
        Either::Left(error) => {
            // The peer acknowledges data before its application has read it.
            let has_lost_input = &local_progress.has_read_data;
            let has_shut_down = local_progress.has_read_fin.load(Ordering::Relaxed);
            if mesh.get_unacknowledged_length() > 0 && local.has_received_fin() {
                stop.report_failed_delivery(mesh.peer_addr(), error);
            }
            drain_stream(mesh, error, inbound, local, has_lost_input, has_shut_down).await;
        }
        Either::Right(error) => {
            // The application may have read its input, and the mesh retransmits a FIN but no reset.
            let has_lost_input = &AtomicBool::new(false);
            drain_stream(local, error, outbound, mesh, has_lost_input, mesh.has_received_fin())
                .await;
        }
    }
    Err(failure.into_inner())
}

async fn copy_stream(
    source: &impl Endpoint,
    sink: &impl Endpoint,
    progress: &CopyProgress,
    backlog: &mut Backlog,
) -> io::Result<()> {
    loop {
        let chunk = source.read_chunk().await?;
        if chunk.is_empty() {
            progress.has_read_fin.store(true, Ordering::Relaxed);
            return sink.shut_down().await;
        }
        progress.has_read_data.store(true, Ordering::Relaxed);
        *backlog = chunk.into();
        backlog.write_to(sink).await?;
    }
}

/// Lets `copy` deliver to `sink` what `source` had received before it failed with `error`. The sender
/// of a complete stream takes it for delivered, so that stream waits for its reader without a timeout.
/// So does any stream if `sink` `has_shut_down`, because the sender's agent may have withheld its FIN.
/// `has_lost_input` is whether the failure may have discarded data from `sink`.
async fn drain_stream(
    source: &impl Endpoint,
    error: &io::Error,
    copy: impl Future<Output = ()>,
    sink: &impl Endpoint,
    has_lost_input: &AtomicBool,
    has_shut_down: bool,
) {
    let deliver_stream = async {
        copy.await;
        sink.wait_until_delivered().await;
    };
    let wait_for_limit = async {
        if source.can_be_complete() {
            discard_input(sink, has_lost_input).await;
        } else if !is_refusal(error) {
            match has_shut_down {
                true => std::future::pending().await,
                false => tokio::time::sleep(DRAIN_TIMEOUT).await,
            }
        }
    };
    tokio::select! {
        biased;
        () = wait_for_limit => {}
        () = deliver_stream => {}
        _ = sink.wait_for_failure() => {}
    }
}

/// Writes `output`, which is the rest of a mesh stream, to `local`, and returns once `local` may be reset.
async fn deliver_output(
    local: &LocalStream,
    output: &mut Backlog,
    is_complete: bool,
    has_lost_input: &AtomicBool,
) {
    let deliver_stream = async {
        if output.write_to(local).await.is_ok() && is_complete {
            let _ = local.shut_down().await;
        }
        local.wait_until_delivered().await;
    };
    tokio::select! {
        biased;
        () = discard_input(local, has_lost_input) => {}
        () = deliver_stream => {}
        _ = local.wait_for_failure() => {}
    }
}

/// Unblocks an application that writes before it reads. Returns after `MAX_DISCARDED_LENGTH` bytes,
/// or at the end of a discarded stream if a later reset could not be reported.
async fn discard_input(endpoint: &impl Endpoint, has_lost_input: &AtomicBool) {
    let mut discarded_length = 0;
    while discarded_length < MAX_DISCARDED_LENGTH {
        match endpoint.read_chunk().await.map_or(0, |chunk| chunk.len()) {
            0 if has_lost_input.load(Ordering::Relaxed) && !endpoint.withhold_fin() => return,
            0 => std::future::pending().await,
            length => {
                has_lost_input.store(true, Ordering::Relaxed);
                discarded_length += length;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::io::Write;
    use std::net::{Ipv4Addr, Shutdown, SocketAddrV4};
    use std::task::Poll;

    use ceview_stack::{Driver, Stack};

    use super::*;

    const RESPONSE: [u8; 1000] = [7; 1000];

    /// Connects `drivers`, and drops the segments of [`RESPONSE`] while `is_lossy`.
    async fn run_link(mut drivers: [Driver; 2], is_lossy: Arc<AtomicBool>) {
        let mut packets = Vec::new();
        poll_fn(|context| {
            for sender in 0..2 {
                if drivers[sender].poll_transmit(context, &mut packets, 128).is_ready() {
                    let is_lossy = is_lossy.load(Ordering::Relaxed);
                    packets.retain(|it| !(is_lossy && it.ends_with(&RESPONSE[..8])));
                    drivers[1 - sender].handle_packets(packets.iter().map(|it| &it[..]));
                    packets.clear();
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Each sleep polls the runtime's sockets and tasks, however long the process has been stalled.
    async fn run_pending_tasks() {
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// A known issue: the retransmission would complete the exchange of FINs, after which no reset
    /// could report the reader's discarded bytes.
    #[tokio::test]
    #[should_panic(expected = "the reset truncated a complete stream")]
    async fn stream_with_a_lost_segment_survives_a_reader_that_writes_after_the_abort() {
        let [(sender, sender_driver), (receiver, receiver_driver)] =
            [(); 2].map(|()| Stack::new(1280));
        let receiver_address = Ipv4Addr::new(10, 10, 0, 2);
        sender.set_address(Ipv4Addr::new(10, 10, 0, 1));
        receiver.set_address(receiver_address);
        let is_lossy = Arc::new(AtomicBool::new(true));
        tokio::spawn(run_link([sender_driver, receiver_driver], is_lossy.clone()));
        let listener = receiver.listen(80).unwrap();
        let connect = sender.connect(SocketAddrV4::new(receiver_address, 80));
        let (stream, reader) = tokio::try_join!(connect, listener.accept()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut writer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stop = Arc::<StopState>::default();
        let mesh =
            MeshStream { stream, _token: stop.connections.token(), stop, is_complete: false };
        tokio::spawn(splice_streams(listener.accept().await.unwrap().0, mesh));

        writer.write_all(&RESPONSE).unwrap();
        writer.shutdown(Shutdown::Write).unwrap();
        run_pending_tasks().await;
        reset_on_close(&writer);
        drop(writer);
        run_pending_tasks().await;
        reader.write_bytes(b"discarded").await.unwrap();
        reader.shut_down().await.unwrap();
        run_pending_tasks().await;
        is_lossy.store(false, Ordering::Relaxed);

        let (mut reader, mut response) = (&reader, Vec::new());
        let read = tokio::io::AsyncReadExt::read_to_end(&mut reader, &mut response);
        let result = tokio::time::timeout(Duration::from_secs(60), read).await.unwrap();
        assert_eq!(response.len(), RESPONSE.len(), "the reset truncated a complete stream");
        assert!(result.is_err(), "a clean end hides the discarded bytes");
    }
}
