//! Copies between a kernel TCP connection and a mesh connection.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Barrier, SetOnce};

use super::Sockets;
use super::target::HostPort;
use crate::log_limit::log_limited;

const CHUNK_SIZE: usize = 64 << 10;
/// Limits how long a reset waits for a reader to take the data before it.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The first error of one of the two connections.
type Failure = SetOnce<io::Error>;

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
    mut local: tokio::net::TcpStream,
    mut mesh: MeshStream,
) -> io::Result<()> {
    // The kernel then also resets the connection if this process is killed.
    reset_on_close(&local);
    socket2::SockRef::from(&local).set_out_of_band_inline(true)?;
    let (local_failure, mesh_failure) = (Failure::new(), Failure::new());
    let copy = async {
        let ((local_reader, local_writer), both_ended) = (local.split(), Barrier::new(2));
        tokio::join!(
            copy_stream((local_reader, &local_failure), (&mesh.stream, &mesh_failure), &both_ended),
            copy_stream((&mesh.stream, &mesh_failure), (local_writer, &local_failure), &both_ended)
        );
        if local_failure.initialized() {
            let _ = mesh.stream.wait_until_acknowledged().await;
        }
    };
    let wait_for_drain_timeout = async {
        let error = tokio::select! {
            error = local_failure.wait() => error,
            error = mesh_failure.wait() => error,
        };
        if !is_refusal(error) {
            tokio::time::sleep(DRAIN_TIMEOUT).await;
        }
    };
    tokio::select! {
        () = copy => {}
        () = wait_for_drain_timeout => {}
    }
    let Some(error) = mesh_failure.into_inner().or(local_failure.into_inner()) else {
        mesh.is_complete = true;
        return socket2::SockRef::from(&local).set_linger(None);
    };
    if is_refusal(&error) {
        log_limited!(info, peer = %mesh.stream.peer_addr(), reason = %error, "connection stopped");
    }
    Err(error)
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::HostUnreachable)
}

pub(super) fn reset_on_close(stream: &tokio::net::TcpStream) {
    let _ = socket2::SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

/// Returns when both directions have ended, when the writer has failed, or when a failed reader has
/// no data left.
async fn copy_stream(
    (mut reader, read_failure): (impl StreamSource, &Failure),
    (mut writer, write_failure): (impl StreamSink, &Failure),
    both_ended: &Barrier,
) {
    let copy = async {
        loop {
            let chunk = reader.read_chunk().await.unwrap_or_else(|error| {
                let _ = read_failure.set(error);
                Vec::new()
            });
            // The kernel reports a reset once. If a write got that error, a read gets a plain end.
            if chunk.is_empty() && read_failure.initialized() {
                return Ok(());
            }
            let pass_chunk = async {
                writer.write_all(&chunk).await?;
                if chunk.is_empty() {
                    writer.shutdown().await?;
                    let wait_for_late_failure = async {
                        let error = reader.wait_for_failure().await;
                        writer.wait_until_delivered().await;
                        error
                    };
                    tokio::select! {
                        error = wait_for_late_failure => drop(read_failure.set(error)),
                        _ = both_ended.wait() => {}
                        _ = read_failure.wait() => {}
                    }
                }
                io::Result::Ok(())
            };
            let watch_reader = async {
                let error = reader.wait_for_failure().await;
                if !reader.is_complete() {
                    let _ = read_failure.set(error);
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                result = pass_chunk => result?,
                () = watch_reader => {}
            }
            if chunk.is_empty() {
                return Ok(());
            }
        }
    };
    tokio::select! {
        biased;
        result = copy => drop(result.map_err(|error| write_failure.set(error))),
        _ = write_failure.wait() => {}
    }
}

trait StreamSink: AsyncWrite + Unpin {
    /// Waits until a reset would discard nothing, if [`splice_streams`] does not do that itself.
    fn wait_until_delivered(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

impl StreamSink for &ceview_stack::TcpStream {}

impl StreamSink for WriteHalf<'_> {
    async fn wait_until_delivered(&self) {
        while self.peer_addr().is_ok() && has_unacknowledged_data(self.as_ref()) {
            tokio::time::sleep(DELIVERY_POLL_INTERVAL).await;
        }
    }
}

fn has_unacknowledged_data(stream: &tokio::net::TcpStream) -> bool {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `c_int`.
    let status = unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    status == 0 && byte_count > 0
}

trait StreamSource {
    /// Returns whether a failed source has its whole stream, which its sender takes for delivered.
    /// The failure is then passed on after that stream, however slow its reader is.
    fn is_complete(&self) -> bool {
        false
    }

    /// Allocates for each attempt, so that an idle connection holds no buffer.
    fn read_chunk(&mut self) -> impl Future<Output = io::Result<Vec<u8>>> + Send;

    /// Reports a failure without a read: after the end of the stream, or while the writer is behind.
    fn wait_for_failure(&self) -> impl Future<Output = io::Error> + Send;
}

impl StreamSource for &ceview_stack::TcpStream {
    fn is_complete(&self) -> bool {
        self.is_error_after_end()
    }

    async fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        poll_fn(|context| {
            let mut chunk = Vec::with_capacity(CHUNK_SIZE);
            let result = ready!(pin!(self.read_buf(&mut chunk)).poll(context));
            result.map(|_| chunk).into()
        })
        .await
    }

    async fn wait_for_failure(&self) -> io::Error {
        self.wait_for_error().await
    }
}

impl StreamSource for ReadHalf<'_> {
    /// `AsyncRead` takes a short read for an empty socket, but a read also stops at an urgent byte.
    async fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        loop {
            self.readable().await?;
            let mut chunk = Vec::with_capacity(CHUNK_SIZE);
            match self.try_read_buf(&mut chunk) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result.map(|_| chunk),
            }
        }
    }

    async fn wait_for_failure(&self) -> io::Error {
        self.ready(Interest::ERROR).await.err().unwrap_or_else(|| ErrorKind::ConnectionReset.into())
    }
}
