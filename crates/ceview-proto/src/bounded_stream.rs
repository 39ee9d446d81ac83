//! A TCP connection whose unsent bytes stay near its `TCP_NOTSENT_LOWAT`.
//!
//! Linux checks that limit only when a write needs a new buffer, and with segmentation offload it
//! appends up to 64 KiB to the last one. That is 4 s at 128 kbit/s. `MSG_EOR` closes the buffer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// Smaller writes share a buffer, and so a segment, up to this total.
const MAX_APPENDED_BYTES: usize = 2 << 10;

pub struct BoundedStream {
    socket: TcpStream,
    /// The bytes written since the last `MSG_EOR`.
    appended_byte_count: usize,
}

impl BoundedStream {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, appended_byte_count: 0 }
    }

    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }
}

impl AsyncRead for BoundedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for BoundedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let size: usize = slices.iter().map(|slice| slice.len()).sum();
        let ends_buffer = self.appended_byte_count + size >= MAX_APPENDED_BYTES;
        let flags = libc::MSG_NOSIGNAL | if ends_buffer { libc::MSG_EOR } else { 0 };
        let written_size = loop {
            ready!(self.socket.poll_write_ready(context))?;
            let send = || SockRef::from(&self.socket).send_vectored_with_flags(slices, flags);
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => break result?,
            }
        };
        self.appended_byte_count =
            if ends_buffer { 0 } else { self.appended_byte_count + written_size };
        Poll::Ready(Ok(written_size))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{MAX_UNSENT_BYTES, StreamStatistics};

    #[tokio::test]
    async fn a_stalled_connection_holds_few_unsent_bytes() {
        const WRITE_SIZE: usize = 1000;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let _receiver = listener.accept().await.unwrap();
        SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES).unwrap();
        socket.set_nodelay(true).unwrap();
        let (mut stream, mut written_count) = (BoundedStream::new(socket), 0);
        let write_timeout = Duration::from_millis(500);
        while let Ok(result) = timeout(write_timeout, stream.write(&[0; WRITE_SIZE])).await {
            written_count += result.unwrap() as u64;
        }
        let max_count = u64::from(MAX_UNSENT_BYTES) + (MAX_APPENDED_BYTES + WRITE_SIZE) as u64;
        let deadline = Instant::now() + Duration::from_secs(10);
        loop {
            let statistics = StreamStatistics::read(stream.get_socket()).unwrap();
            let held_count = written_count.saturating_sub(statistics.acked_byte_count);
            if held_count <= max_count {
                break;
            }
            assert!(Instant::now() < deadline, "held_count={held_count} max_count={max_count}");
            sleep(Duration::from_millis(50)).await;
        }
    }
}
