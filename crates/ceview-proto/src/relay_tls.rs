//! The TLS connection that carries relay frames for a node without UDP.
//!
//! It goes to the same port as the control connection, and only its ALPN name differs. The
//! controller first sends its clock, as 64 bits of milliseconds since the Unix epoch. Then each end
//! sends frames with a 16-bit length. The node presents no certificate: its frames authenticate it.
//!
//! A frame of 4 bytes is a timestamp for the frames that follow, in milliseconds from any origin.
//! The controller sends timestamps only once the node has, because a node of 0.2.0 counts them as
//! invalid datagrams.
//!
//! A node's first frame can be [`SEGMENT_PROBE`], which a controller of 0.4.0 or later returns.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use nix::time::{ClockId, clock_gettime};
use rustls::server::WebPkiClientVerifier;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::stream_age::{AgeFilter, MAX_FRAME_AGE};
use crate::tls::{self, ReplaceableCertificate};
use crate::{BoundedStream, HandshakeError, SegmentSize};

pub(crate) const RELAY_PROTOCOL: &str = "ceview-relay/1";

/// Holds a full-size packet with its WireGuard and relay headers.
const MAX_FRAME_SIZE: usize = 2048;
const TIMESTAMP_SIZE: usize = size_of::<u32>();
/// A frame that fills a segment, and so shows whether the path carries [`SegmentSize::Full`].
pub const SEGMENT_PROBE: &[u8] = &[0; SegmentSize::Full as usize];
/// The `TCP_NOTSENT_LOWAT` of a relay connection, and the size of a write. Only the receiver can drop
/// the frames that the kernel or the TLS library holds.
pub const MAX_UNSENT_BYTES: u32 = 8 << 10;

/// A frame that has waited this long is dropped, so that the flows inside a slow connection see loss.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// Frames up to this size hold acknowledgements, short requests, handshakes and probes. They outlive
/// [`MAX_QUEUE_DELAY`], so that a transfer which saturates the connection causes them no loss.
const MAX_SMALL_FRAME_SIZE: usize = 320;
/// Leaves half of each write to the current frames.
const MAX_EXPIRED_BYTES: usize = MAX_UNSENT_BYTES as usize / 2;
/// Stale frames are discarded only if a current one follows within this time. Otherwise the delay is
/// the link's, and discarding behind that would shorten no queue.
const STALE_FRAME_HOLD_TIME: Duration = Duration::from_millis(250);
const MAX_QUEUE_LENGTH: usize = 512;
/// Only small frames take these further entries.
const SMALL_FRAME_QUEUE_LENGTH: usize = 64;
/// Each queue may hold this many frames. Further ones count against [`SHARED_CAPACITY`].
const RESERVED_QUEUE_LENGTH: usize = 16;
/// Bounds the frames that all stalled connections of a process hold.
static SHARED_CAPACITY: Semaphore = Semaphore::const_new(16_384);

pub struct RelayStream<S>(Box<TlsStream<S>>);

/// Runs the controller's side of the handshake. Clones share the configuration.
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
        Ok(RelayStream(stream))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> RelayStream<S> {
    /// Runs the node's side of the handshake, and also returns the controller's time since the Unix
    /// epoch. The caller applies a timeout.
    pub async fn connect(
        io: S,
        trust_anchors: &[Vec<u8>],
    ) -> Result<(Self, Duration), HandshakeError> {
        Self::run_handshake(io, trust_anchors, &[]).await
    }

    /// Like [`Self::connect`], in as many round trips, but returns only once a full segment has passed
    /// in each direction.
    pub async fn connect_with_probe(
        io: S,
        trust_anchors: &[Vec<u8>],
    ) -> Result<Self, HandshakeError> {
        let mut probe = Vec::new();
        append_frame(&mut probe, SEGMENT_PROBE);
        let (mut stream, _) = Self::run_handshake(io, trust_anchors, &probe).await?;
        let answer = read_frame(&mut stream.0).await;
        answer.map(|_| stream).map_err(|error| HandshakeError::from_io(error, RELAY_PROTOCOL))
    }

    /// Sends `first_bytes` before it waits for the controller's time.
    async fn run_handshake(
        io: S,
        trust_anchors: &[Vec<u8>],
        first_bytes: &[u8],
    ) -> Result<(Self, Duration), HandshakeError> {
        let config = tls::build_client_config(trust_anchors, RELAY_PROTOCOL)?;
        let handshake =
            TlsConnector::from(Arc::new(config)).connect(tls::get_controller_name(), io);
        let classify_error = |error| HandshakeError::from_io(error, RELAY_PROTOCOL);
        let mut stream = Box::new(TlsStream::from(handshake.await.map_err(classify_error)?));
        stream.write_all(first_bytes).await.map_err(classify_error)?;
        stream.flush().await.map_err(classify_error)?;
        let unix_ms = stream.read_u64().await.map_err(classify_error)?;
        Ok((Self(stream), Duration::from_millis(unix_ms)))
    }

    /// Sends the frames of `queue`, and passes received ones through `wrap_frame` to `inbound`, unless
    /// current ones supersede them. Returns when the connection fails, or either channel is closed.
    pub async fn exchange_frames<T>(
        mut self,
        queue: &mut FrameQueue,
        inbound: &mpsc::Sender<T>,
        wrap_frame: impl Fn(Vec<u8>) -> T,
    ) -> io::Result<()> {
        let sends_timestamps = AtomicBool::new(matches!(*self.0, TlsStream::Client(_)));
        let (mut reader, mut writer) = tokio::io::split(&mut self.0);
        let receive_frames = async {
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
            let connected_at = Instant::now();
            while queue.wait_for_frame().await {
                let has_timestamp = sends_timestamps.load(Ordering::Relaxed);
                writer.write_all(&queue.take_batch(connected_at, has_timestamp)).await?;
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

struct QueuedFrame {
    bytes: Box<[u8]>,
    queued_at: Instant,
    _permit: Option<SemaphorePermit<'static>>,
}

/// Dropping it ends the connection.
pub struct FrameSender(mpsc::Sender<QueuedFrame>);

/// The frames that wait for one connection.
pub struct FrameQueue {
    first: Option<QueuedFrame>,
    rest: mpsc::Receiver<QueuedFrame>,
}

pub fn create_frame_queue() -> (FrameSender, FrameQueue) {
    let (sender, rest) = mpsc::channel(MAX_QUEUE_LENGTH + SMALL_FRAME_QUEUE_LENGTH);
    (FrameSender(sender), FrameQueue { first: None, rest })
}

impl FrameSender {
    /// Returns whether the [`FrameQueue`] has been dropped.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    /// Queues `frame` without waiting. Returns false if it was dropped.
    pub fn send_frame(&self, frame: &[u8]) -> bool {
        let length = self.0.max_capacity() - self.0.capacity();
        if length >= MAX_QUEUE_LENGTH && frame.len() > MAX_SMALL_FRAME_SIZE {
            return false;
        }
        let needs_permit = length >= RESERVED_QUEUE_LENGTH;
        let Ok(_permit) = needs_permit.then(|| SHARED_CAPACITY.try_acquire()).transpose() else {
            return false;
        };
        (TIMESTAMP_SIZE + 1..=MAX_FRAME_SIZE).contains(&frame.len())
            && (self.0)
                .try_send(QueuedFrame { bytes: frame.into(), queued_at: Instant::now(), _permit })
                .is_ok()
    }
}

impl FrameQueue {
    /// Waits until the queue holds a frame. Returns false once the sender is dropped.
    async fn wait_for_frame(&mut self) -> bool {
        if self.first.is_none() {
            self.first = self.rest.recv().await;
        }
        self.first.is_some()
    }

    /// Removes the frames that have waited for [`MAX_QUEUE_DELAY`], and appends small ones to `batch`.
    fn take_expired(&mut self, batch: &mut Vec<u8>) {
        while let Some(frame) = self.pop_frame() {
            let (age, size) = (frame.queued_at.elapsed(), frame.bytes.len());
            if age < MAX_QUEUE_DELAY {
                return self.first = Some(frame);
            }
            if size <= MAX_SMALL_FRAME_SIZE
                && age < MAX_FRAME_AGE
                && batch.len() < MAX_EXPIRED_BYTES
            {
                append_frame(batch, &frame.bytes);
            }
        }
    }

    /// Encodes the next frames. The time before `connected_at` does not count as delay.
    fn take_batch(&mut self, connected_at: Instant, has_timestamp: bool) -> Vec<u8> {
        let mut batch = Vec::new();
        if has_timestamp {
            append_frame(&mut batch, &(read_boot_time().as_millis() as u32).to_be_bytes());
        }
        if connected_at.elapsed() >= MAX_QUEUE_DELAY {
            self.take_expired(&mut batch);
        }
        while batch.len() < MAX_UNSENT_BYTES as usize
            && let Some(frame) = self.pop_frame()
        {
            append_frame(&mut batch, &frame.bytes);
        }
        batch
    }

    fn pop_frame(&mut self) -> Option<QueuedFrame> {
        self.first.take().or_else(|| self.rest.try_recv().ok())
    }
}

fn append_frame(batch: &mut Vec<u8>, frame: &[u8]) {
    batch.extend((frame.len() as u16).to_be_bytes());
    batch.extend_from_slice(frame);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sizes of the frames in the next write, if each queued one has this size and age.
    fn list_written_sizes(frames: impl IntoIterator<Item = (usize, Duration)>) -> Vec<usize> {
        let (sender, mut queue) = create_frame_queue();
        for (size, age) in frames {
            let (bytes, queued_at) = (vec![0; size].into(), Instant::now() - age);
            assert!(sender.0.try_send(QueuedFrame { bytes, queued_at, _permit: None }).is_ok());
        }
        let batch = queue.take_batch(Instant::now() - MAX_FRAME_AGE, false);
        let mut rest = &batch[..];
        let take_size = || {
            let size = usize::from(u16::from_be_bytes(*rest.first_chunk()?));
            rest = &rest[2 + size..];
            Some(size)
        };
        std::iter::from_fn(take_size).collect()
    }

    #[test]
    fn small_frames_outlive_the_large_ones_of_a_saturated_connection() {
        let (expired, current) = (MAX_QUEUE_DELAY, Duration::ZERO);
        let frames = [(90, MAX_FRAME_AGE), (1300, expired), (100, expired), (1301, current)];
        assert_eq!(list_written_sizes(frames), [100, 1301]);
    }

    #[test]
    fn a_flood_of_small_frames_leaves_room_for_large_ones() {
        let flood = [(100, MAX_QUEUE_DELAY); 500].into_iter();
        assert_eq!(list_written_sizes(flood.chain([(1300, Duration::ZERO)])).last(), Some(&1300));
    }

    #[test]
    fn a_queue_that_large_frames_have_filled_takes_a_small_one() {
        let (sender, _queue) = create_frame_queue();
        while sender.send_frame(&[0; 1300]) {}
        assert!(sender.send_frame(&[0; 100]));
    }
}
