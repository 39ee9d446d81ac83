//! Copies between a kernel TCP connection and a mesh connection.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::Sockets;
use super::target::HostPort;
use crate::log_limit::log_limited;

const CHUNK_SIZE: usize = 64 << 10;

/// Opens a connection for a proxy client, and logs a refusal, since SOCKS5 cannot carry its text.
pub(super) async fn connect_target(
    sockets: &Sockets,
    target: &HostPort,
) -> io::Result<ceview_stack::TcpStream> {
    let result = sockets.connect(&target.host, target.port).await;
    result.inspect_err(|error| log_limited!(info, %target, reason = %error, "connection refused"))
}

/// Copies in both directions until both have ended. An end of stream passes as a half-close.
pub(super) async fn splice_streams(
    local: tokio::net::TcpStream,
    mesh: ceview_stack::TcpStream,
) -> io::Result<()> {
    // The kernel then also resets the connection if this process is killed.
    reset_on_close(&local);
    let mut pair = Pair { local, mesh, is_complete: false };
    let peer = pair.mesh.peer_addr();
    let (local_reader, local_writer) = pair.local.split();
    let (mesh_reader, mesh_writer) = tokio::io::split(&mut pair.mesh);
    let result = tokio::try_join!(
        copy_stream(local_reader, mesh_writer),
        copy_stream(mesh_reader, local_writer)
    );
    match &result {
        Ok(_) => pair.is_complete = true,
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

/// Resets both connections unless the copy completed. Otherwise an application would take a
/// truncated stream for a whole one.
struct Pair {
    local: tokio::net::TcpStream,
    mesh: ceview_stack::TcpStream,
    is_complete: bool,
}

impl Drop for Pair {
    fn drop(&mut self) {
        if self.is_complete {
            let _ = socket2::SockRef::from(&self.local).set_linger(None);
        } else {
            self.mesh.abort();
        }
    }
}

pub(super) fn reset_on_close(stream: &tokio::net::TcpStream) {
    let _ = socket2::SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

async fn copy_stream(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    loop {
        let chunk = read_chunk(&mut reader).await?;
        if chunk.is_empty() {
            return writer.shutdown().await;
        }
        writer.write_all(&chunk).await?;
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
