//! The TLS connection that carries relay frames for a node without UDP.
//!
//! At a controller, it goes to the port of the control connection, and only its ALPN name differs. A
//! dedicated relay signs its own certificate, with the key that the cluster's description lists. The
//! relay first sends its clock, as 64 bits of milliseconds since the Unix epoch. Then each end
//! sends frames with a 16-bit length. The node presents no certificate: its frames authenticate it.
//!
//! A frame of 4 bytes is a timestamp for the frames that follow, in milliseconds from any origin.
//! The controller sends timestamps only once the node has, because a node of 0.2.0 counts them as
//! invalid datagrams.
//!
//! A node's first frame can be [`SEGMENT_PROBE`], which a controller of 0.4.0 or later returns.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use ceview_model::control::ClusterInfo;
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use rustls::server::WebPkiClientVerifier;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::frame_queue::{FrameQueue, MAX_QUEUE_LENGTH};
use crate::send_window::SendWindow;
use crate::stream_age::AgeFilter;
use crate::tls::{self, ReplaceableCertificate};
use crate::{BoundedStream, HandshakeError, SegmentSize, StreamStatistics};

pub(crate) const RELAY_PROTOCOL: &str = "ceview-relay/1";

/// Holds a full-size packet with its WireGuard and relay headers.
pub(crate) const MAX_FRAME_SIZE: usize = 2048;
pub(crate) const TIMESTAMP_SIZE: usize = size_of::<u32>();
/// A frame that fills a segment, and so shows whether the path carries [`SegmentSize::Full`].
pub const SEGMENT_PROBE: &[u8] = &[0; SegmentSize::Full as usize];
/// The `TCP_NOTSENT_LOWAT` of a relay connection, and the size of a write. Only the receiver can drop
/// the frames that the kernel or the TLS library holds.
pub const MAX_UNSENT_BYTES: u32 = 8 << 10;

/// Stale frames are discarded only if a current one follows within this time. Otherwise the delay is
/// the link's, and discarding behind that would shorten no queue.
const STALE_FRAME_HOLD_TIME: Duration = Duration::from_millis(250);
/// The kernel reports no acknowledgement, so a full send window is polled. The interval grows with the wait.
const MIN_WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct RelayStream<S> {
    stream: Box<TlsStream<S>>,
    is_time_unread: bool,
}

/// A TCP connection whose acknowledgements the kernel counts.
pub trait MeasuredStream {
    fn read_statistics(&self) -> io::Result<StreamStatistics>;
}

impl MeasuredStream for TcpStream {
    fn read_statistics(&self) -> io::Result<StreamStatistics> {
        StreamStatistics::read(self)
    }
}

impl MeasuredStream for BoundedStream {
    fn read_statistics(&self) -> io::Result<StreamStatistics> {
        StreamStatistics::read(self.get_socket())
    }
}

/// Runs the relay's side of the handshake. Clones share the configuration.
#[derive(Clone)]
pub struct RelayAcceptor(TlsAcceptor);

impl RelayAcceptor {
    pub fn new(certificate: Arc<ReplaceableCertificate>) -> Self {
        let verifier = WebPkiClientVerifier::no_client_auth();
        Self(Arc::new(tls::build_server_config(certificate, verifier, RELAY_PROTOCOL)).into())
    }

    /// The caller applies a timeout.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<RelayStream<BoundedStream>> {
        let mut stream =
            Box::new(TlsStream::from(self.0.accept(BoundedStream::new(socket)).await?));
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        stream.write_u64(unix_time.as_millis() as u64).await?;
        stream.flush().await?;
        Ok(RelayStream { stream, is_time_unread: false })
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> RelayStream<S> {
    /// Runs the node's side of the handshake. The caller applies a timeout.
    pub async fn connect(io: S, cluster: &ClusterInfo) -> Result<Self, HandshakeError> {
        let mut verifier = tls::build_server_verifier(&cluster.trust_anchors)?;
        verifier.pinned_keys.extend(cluster.relays.iter().map(|relay| relay.key));
        let config = tls::build_config_with_verifier(verifier, RELAY_PROTOCOL);
        let handshake =
            TlsConnector::from(Arc::new(config)).connect(tls::get_controller_name(), io);
        let stream = Box::new(TlsStream::from(handshake.await.map_err(classify_error)?));
        Ok(Self { stream, is_time_unread: true })
    }

    /// Returns the relay's time since the Unix epoch. If it is called, then first and once.
    pub async fn receive_time(&mut self) -> Result<Duration, HandshakeError> {
        self.is_time_unread = false;
        Ok(Duration::from_millis(self.stream.read_u64().await.map_err(classify_error)?))
    }

    /// Sends `frames` ahead of those of any queue.
    pub async fn send_frames(&mut self, frames: &[&[u8]]) -> Result<(), HandshakeError> {
        let mut batch = Vec::new();
        frames.iter().for_each(|frame| append_frame(&mut batch, frame));
        self.stream.write_all(&batch).await.map_err(classify_error)?;
        self.stream.flush().await.map_err(classify_error)
    }

    /// Returns once a full segment has passed in each direction of a new connection. `first_frame`
    /// follows the probe, so that its answer needs no further round trip.
    pub async fn probe_segments(&mut self, first_frame: &[u8]) -> Result<(), HandshakeError> {
        self.send_frames(&[SEGMENT_PROBE, first_frame]).await?;
        self.receive_time().await?;
        read_frame(&mut self.stream).await.map(drop).map_err(classify_error)
    }

    /// Sends the frames of `queue`, and passes received ones through `wrap_frame` to `inbound`, unless
    /// current ones supersede them. Returns when the connection fails, or either channel is closed.
    pub async fn exchange_frames<T>(
        self,
        queue: &mut FrameQueue,
        inbound: &mpsc::Sender<T>,
        wrap_frame: impl Fn(Vec<u8>) -> T,
    ) -> io::Result<()>
    where
        S: MeasuredStream,
    {
        let sends_timestamps = AtomicBool::new(matches!(*self.stream, TlsStream::Client(_)));
        let stream = Mutex::new(self.stream);
        let (mut reader, mut writer) = (SharedStream(&stream), SharedStream(&stream));
        let receive_frames = async {
            if self.is_time_unread {
                reader.read_u64().await?;
            }
            let mut filter = AgeFilter::default();
            let (mut held_frames, mut releases_at) = (VecDeque::new(), None);
            while !inbound.is_closed() {
                let mut read = pin!(read_frame(&mut reader));
                let early_frame = match releases_at {
                    Some(deadline) => tokio::time::timeout_at(deadline, &mut read).await.ok(),
                    None => None,
                };
                if releases_at.take_if(|it| *it <= tokio::time::Instant::now()).is_some() {
                    filter.accept_delay(read_boot_time());
                    for frame in std::mem::take(&mut held_frames) {
                        let _is_open = inbound.send(wrap_frame(frame)).await;
                    }
                }
                let frame = match early_frame {
                    Some(frame) => frame?,
                    None => read.await?,
                };
                if let Ok(timestamp) = frame[..].try_into() {
                    filter.record_timestamp(u32::from_be_bytes(timestamp), read_boot_time());
                    sends_timestamps.store(true, Ordering::Relaxed);
                } else if filter.is_frame_stale(read_boot_time()) {
                    releases_at.get_or_insert(tokio::time::Instant::now() + STALE_FRAME_HOLD_TIME);
                    held_frames.push_back(frame);
                    held_frames.drain(..held_frames.len().saturating_sub(MAX_QUEUE_LENGTH));
                } else {
                    (held_frames, releases_at) = (VecDeque::new(), None);
                    let _is_open = inbound.send(wrap_frame(frame)).await;
                }
            }
            Ok(())
        };
        let send_frames = async {
            let (connected_at, mut window) = (Instant::now(), SendWindow::new());
            while queue.wait_for_frame().await {
                let waiting_since = Instant::now();
                while window.needs_update(Instant::now()) {
                    let statistics = stream.lock().get_ref().0.read_statistics()?;
                    window.update(&statistics, Instant::now());
                    if is_next_frame_allowed(queue, &window, 0) {
                        break;
                    }
                    let interval = waiting_since.elapsed() / 4;
                    tokio::time::sleep(
                        interval.clamp(MIN_WINDOW_POLL_INTERVAL, MAX_WINDOW_POLL_INTERVAL),
                    )
                    .await;
                }
                let has_timestamp = sends_timestamps.load(Ordering::Relaxed);
                let batch = take_batch(queue, connected_at, has_timestamp, &window);
                window.record_write(batch.len(), Instant::now());
                writer.write_all(&batch).await?;
                writer.flush().await?;
            }
            Ok(())
        };
        tokio::select! {
            result = receive_frames => result,
            result = send_frames => result,
        }
    }
}

fn classify_error(error: io::Error) -> HandshakeError {
    HandshakeError::from_io(error, RELAY_PROTOCOL)
}

async fn read_frame(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let size = usize::from(reader.read_u16().await?);
    if size > MAX_FRAME_SIZE {
        let message = format!("frame of size={size} exceeds max_size={MAX_FRAME_SIZE}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut frame = vec![0; size];
    reader.read_exact(&mut frame).await?;
    Ok(frame)
}

/// Includes suspend, which the other end would otherwise take for a stall.
fn read_boot_time() -> Duration {
    clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has CLOCK_BOOTTIME").into()
}

/// Returns whether `window` has room for the next frame of `queue`, after `batch_size` bytes.
fn is_next_frame_allowed(queue: &FrameQueue, window: &SendWindow, batch_size: usize) -> bool {
    batch_size < window.get_allowance()
        || (batch_size < window.get_small_frame_allowance() && queue.is_next_frame_small())
}

/// Encodes the next frame of `queue`, and as many more as `window` and one write allow.
fn take_batch(
    queue: &mut FrameQueue,
    connected_at: Instant,
    has_timestamp: bool,
    window: &SendWindow,
) -> Vec<u8> {
    let mut batch = Vec::new();
    if has_timestamp {
        append_frame(&mut batch, &(read_boot_time().as_millis() as u32).to_be_bytes());
    }
    while let Some(frame) = queue.pop_frame(connected_at) {
        append_frame(&mut batch, &frame);
        if batch.len() >= MAX_UNSENT_BYTES as usize
            || !is_next_frame_allowed(queue, window, batch.len())
        {
            break;
        }
    }
    batch
}

/// Lets the reader, the writer and the send window use one stream.
struct SharedStream<'a, S>(&'a Mutex<Box<TlsStream<S>>>);

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for SharedStream<'_, S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut **self.0.lock()).poll_read(context, buffer)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for SharedStream<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut **self.0.lock()).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut **self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut **self.0.lock()).poll_shutdown(context)
    }
}

fn append_frame(batch: &mut Vec<u8>, frame: &[u8]) {
    batch.extend((frame.len() as u16).to_be_bytes());
    batch.extend_from_slice(frame);
}
