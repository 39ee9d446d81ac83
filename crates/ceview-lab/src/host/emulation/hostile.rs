//! A session as a hostile proxy carries it. Only the bytes toward the node suffer, so the node's
//! heartbeats keep it live at its controller.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use ceview_agent::platform::{ByteStream, StreamStatistics};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::delay_queue::Timer;
use super::link::EmulatedLink;
use super::tcp::EmulatedStream;
use crate::scenario::ProxyBehavior;

/// How often a stalled session checks whether the fault has ended.
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct ProxiedStream {
    stream: EmulatedStream,
    link: Arc<EmulatedLink>,
    /// When a trickling proxy passes its next byte.
    next_byte_at: Instant,
    timer: Timer,
}

impl ProxiedStream {
    pub fn new(stream: EmulatedStream, link: Arc<EmulatedLink>) -> Self {
        Self { stream, link, next_byte_at: Instant::now(), timer: Timer::default() }
    }

    fn wait_until<T>(&mut self, deadline: Instant, context: &mut Context<'_>) -> Poll<T> {
        self.timer.wake_at(deadline, context);
        Poll::Pending
    }
}

impl AsyncWrite for ProxiedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let Some((behavior, latency)) = this.link.get_behavior().filter(|_| !bytes.is_empty())
        else {
            return this.stream.poll_write_delayed(context, bytes, Duration::ZERO);
        };
        let now = Instant::now();
        match behavior {
            ProxyBehavior::Stall => this.wait_until(now + STALL_POLL_INTERVAL, context),
            ProxyBehavior::Trickle if now < this.next_byte_at => {
                this.wait_until(this.next_byte_at, context)
            }
            ProxyBehavior::Trickle => {
                let result = ready!(Pin::new(&mut this.stream).poll_write(context, &bytes[..1]));
                this.next_byte_at = now + latency;
                Poll::Ready(result)
            }
            ProxyBehavior::Delay => this.stream.poll_write_delayed(context, bytes, latency),
            ProxyBehavior::Corrupt => {
                let mut corrupted = bytes.to_vec();
                corrupted[rand::random_range(..bytes.len())] ^= 1 << rand::random_range(..8u8);
                Pin::new(&mut this.stream).poll_write(context, &corrupted)
            }
            ProxyBehavior::Close => Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl AsyncRead for ProxiedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl ByteStream for ProxiedStream {
    fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.stream.get_local_address()
    }

    fn read_statistics(&self) -> io::Result<StreamStatistics> {
        self.stream.read_statistics()
    }
}
