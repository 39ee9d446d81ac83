//! Copies between a kernel TCP connection and a mesh connection.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::tcp::ReadHalf;
use tokio::sync::Barrier;

use super::Sockets;
use super::target::HostPort;
use crate::log_limit::log_limited;

const CHUNK_SIZE: usize = 64 << 10;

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

/// Copies in both directions until both have ended. An end of stream passes as a half-close.
pub(super) async fn splice_streams(
    mut local: tokio::net::TcpStream,
    mut mesh: MeshStream,
) -> io::Result<()> {
    // The kernel then also resets the connection if this process is killed.
    reset_on_close(&local);
    let (peer, both_ended) = (mesh.stream.peer_addr(), Barrier::new(2));
    let (local_reader, local_writer) = local.split();
    let result = tokio::try_join!(
        copy_stream(local_reader, &mesh.stream, &both_ended),
        copy_stream(&mesh.stream, local_writer, &both_ended)
    );
    match &result {
        Ok(_) => {
            mesh.is_complete = true;
            let _ = socket2::SockRef::from(&local).set_linger(None);
        }
        Err(error) if is_refusal(error) => {
            log_limited!(info, %peer, reason = %error, "connection stopped")
        }
        Err(_) => {}
    }
    result.map(drop)
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::HostUnreachable)
}

/// A reader whose failure shows without a read: after its end, and while the writer is behind.
trait StreamSource: AsyncRead + Unpin {
    fn wait_for_failure(&self) -> impl Future<Output = io::Error> + Send;
}

impl StreamSource for &ceview_stack::TcpStream {
    async fn wait_for_failure(&self) -> io::Error {
        self.wait_for_error().await
    }
}

impl StreamSource for ReadHalf<'_> {
    async fn wait_for_failure(&self) -> io::Error {
        self.ready(Interest::ERROR).await.err().unwrap_or_else(|| ErrorKind::ConnectionReset.into())
    }
}

pub(super) fn reset_on_close(stream: &tokio::net::TcpStream) {
    let _ = socket2::SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

async fn copy_stream(
    mut reader: impl StreamSource,
    mut writer: impl AsyncWrite + Unpin,
    both_ended: &Barrier,
) -> io::Result<()> {
    loop {
        let chunk = read_chunk(&mut reader).await?;
        let pass_chunk = async {
            writer.write_all(&chunk).await?;
            if chunk.is_empty() {
                writer.shutdown().await?;
                both_ended.wait().await;
            }
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            result = pass_chunk => result?,
            error = reader.wait_for_failure() => return Err(error),
        }
        if chunk.is_empty() {
            return Ok(());
        }
    }
}

/// Allocates for each attempt, so that an idle connection holds no buffer.
async fn read_chunk(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    poll_fn(|context| {
        let mut chunk = Vec::with_capacity(CHUNK_SIZE);
        let result = ready!(pin!(reader.read_buf(&mut chunk)).poll(context));
        result.map(|_| chunk).into()
    })
    .await
}
