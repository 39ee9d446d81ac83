//! Copies between a kernel TCP connection and a mesh connection.

mod endpoint;

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{Either, maybe_done};

use self::endpoint::{Endpoint, LocalStream};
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
}

impl From<ceview_stack::TcpStream> for MeshStream {
    fn from(stream: ceview_stack::TcpStream) -> Self {
        Self { stream, is_complete: false }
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
    let result = sockets.connect(&target.host, target.port).await.map(MeshStream::from);
    result.inspect_err(|error| log_limited!(info, %target, reason = %error, "connection refused"))
}

/// Copies in both directions until both have ended. An end of stream passes as a half-close, and a
/// reset follows the data that came before it.
pub(super) async fn splice_streams(
    local: tokio::net::TcpStream,
    mut mesh: MeshStream,
) -> io::Result<()> {
    let local = LocalStream::new(local)?;
    if let Err(error) = copy_streams(&local, &mesh.stream).await {
        local.reset();
        if is_refusal(&error) {
            let peer = mesh.stream.peer_addr();
            log_limited!(info, %peer, reason = %error, "connection stopped");
        }
        return Err(error);
    }
    mesh.is_complete = true;
    drop(mesh);
    // Linux aborts a closed socket whose reader pauses for some minutes.
    local.wait_until_delivered().await;
    local.close()
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::HostUnreachable)
}

pub(super) fn reset_on_close(stream: &impl std::os::fd::AsFd) {
    let _ = socket2::SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

/// What a copy has read from its source.
#[derive(Default)]
struct CopyProgress {
    has_read_data: AtomicBool,
    has_read_fin: AtomicBool,
}

/// Returns the first failure of either connection, once the other may be reset.
async fn copy_streams(local: &LocalStream, mesh: &ceview_stack::TcpStream) -> io::Result<()> {
    let (local_progress, mesh_progress) = (CopyProgress::default(), CopyProgress::default());
    let mut outbound = pin!(maybe_done(copy_stream(local, mesh, &local_progress)));
    let mut inbound = pin!(maybe_done(copy_stream(mesh, local, &mesh_progress)));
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
            let has_lost_input = local_progress.has_read_data.load(Ordering::Relaxed);
            let has_shut_down = local_progress.has_read_fin.load(Ordering::Relaxed);
            drain_stream(mesh, error, inbound, local, has_lost_input, has_shut_down).await;
        }
        Either::Right(error) => {
            // The application may have read its input, and the mesh retransmits a FIN but no reset.
            drain_stream(local, error, outbound, mesh, false, mesh.has_received_fin()).await;
        }
    }
    Err(failure.into_inner())
}

async fn copy_stream(
    source: &impl Endpoint,
    sink: &impl Endpoint,
    progress: &CopyProgress,
) -> io::Result<()> {
    loop {
        let chunk = source.read_chunk().await?;
        if chunk.is_empty() {
            progress.has_read_fin.store(true, Ordering::Relaxed);
            return sink.shut_down().await;
        }
        progress.has_read_data.store(true, Ordering::Relaxed);
        sink.write_chunk(&chunk).await?;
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
    has_lost_input: bool,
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

/// Unblocks an application that writes before it reads. Returns after `MAX_DISCARDED_LENGTH` bytes,
/// or at the end of a discarded stream if a later reset could not be reported.
async fn discard_input(endpoint: &impl Endpoint, has_lost_input: bool) {
    let mut discarded_length = 0;
    while discarded_length < MAX_DISCARDED_LENGTH {
        match endpoint.read_chunk().await.map_or(0, |chunk| chunk.len()) {
            0 if (has_lost_input || discarded_length > 0) && !endpoint.withhold_fin() => return,
            0 => std::future::pending().await,
            length => discarded_length += length,
        }
    }
}
