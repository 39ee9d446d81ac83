//! A TCP connection behind an emulated link. A lost segment is delayed by a retransmission timeout,
//! together with the segments behind it. A partition holds bytes, and also the end of the stream.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use ceview_agent::ControlCounters;
use ceview_agent::platform::{
    ByteStream, OperatingSystem, Platform, SegmentSize, StreamStatistics,
};
use ceview_proto::ClientKind;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::delay_queue::{DelayQueue, Timer};
use super::link::{CountedConnection, EmulatedLink, Path, get_max_segment_size};
use crate::host::messages::ControlTraffic;
use crate::scenario::{Link, Protocol};

const SYN_INTERVAL: Duration = Duration::from_secs(1);
/// How often a partitioned connection checks whether the partition has ended.
const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The window of each direction.
const MAX_SEGMENT_COUNT: usize = 256;
/// Stands for congestion control: a sender waits while the rate limit has this much queued.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(200);

pub struct EmulatedStream {
    shared: Arc<Shared>,
    /// An empty segment is the end of the stream.
    inbound: DelayQueue<io::Result<Vec<u8>>>,
    has_inbound_ended: bool,
    received_at: Instant,
    /// The bytes that the link has delivered. The kernel has received more.
    received_byte_count: u64,
    timer: Timer,
}

/// What the stream shares with the task that sends its delayed segments. Like a kernel, that task
/// keeps the connection open until they are sent.
struct Shared {
    link: Arc<EmulatedLink>,
    remote: SocketAddr,
    stream: Mutex<Pin<Box<dyn ByteStream>>>,
    outbound: Mutex<Outbound>,
    /// `None` on a LAN.
    counted: Option<Mutex<ControlCounters>>,
    /// Set by the first write. A relay carries tunnels, which are not control traffic.
    is_relay: OnceLock<bool>,
}

/// The task runs while `segments` is not empty.
#[derive(Default)]
struct Outbound {
    segments: DelayQueue<Vec<u8>>,
    writer: Option<Waker>,
}

/// Waits until both directions to `remote` pass traffic, and returns them with their conditions.
pub async fn wait_for_route(link: &EmulatedLink, remote: SocketAddr) -> [(Path, Link); 2] {
    loop {
        let paths =
            [false, true].map(|is_inbound| Path { protocol: Protocol::Tcp, is_inbound, remote });
        if let [Some(outbound), Some(inbound)] = paths.map(|path| link.get_conditions(path)) {
            return [(paths[0], outbound), (paths[1], inbound)];
        }
        tokio::time::sleep(SYN_INTERVAL).await;
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.count_traffic();
    }
}

impl CountedConnection for Shared {
    fn count_traffic(&self) {
        let Some(counted) = &self.counted else { return };
        let (underlay, mut counted) = (&self.link.underlay, counted.lock());
        let Ok(statistics) = self.stream.lock().read_statistics() else { return };
        let total = ControlCounters {
            connection_count: 1,
            sent_byte_count: statistics.acked_byte_count,
            received_byte_count: statistics.received_byte_count,
            sent_segment_count: statistics.sent_segment_count,
            received_segment_count: statistics.received_segment_count,
        };
        let previous = std::mem::replace(&mut *counted, total);
        if underlay.network.is_controller_address(self.remote) {
            let traffic = ControlTraffic {
                segment_count: total
                    .received_segment_count
                    .saturating_sub(previous.received_segment_count),
                byte_count: total.received_byte_count.saturating_sub(previous.received_byte_count),
            };
            underlay.controller_packets.lock().tcp += traffic.segment_count;
            *underlay.control_traffic.lock() += traffic;
        }
        if self.is_relay.get() != Some(&true) {
            let count = total.count_metered_bytes().saturating_sub(previous.count_metered_bytes());
            self.link.control_byte_count.fetch_add(count, Ordering::Relaxed);
        }
    }
}

impl Shared {
    fn get_path(&self, is_inbound: bool) -> Path {
        Path { protocol: Protocol::Tcp, is_inbound, remote: self.remote }
    }

    fn queue_segment(
        self: &Arc<Self>,
        outbound: &mut Outbound,
        conditions: &Link,
        bytes: &[u8],
        delay: Duration,
    ) {
        if outbound.segments.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (shared, mut timer) = (self.clone(), Timer::default());
            runtime
                .spawn(std::future::poll_fn(move |context| shared.poll_send(context, &mut timer)));
        }
        let path = self.get_path(false);
        let arrival = self.link.schedule_segment(conditions, path, bytes.len(), Instant::now());
        outbound.segments.append(arrival + delay, bytes.into());
    }

    fn poll_send(&self, context: &mut Context<'_>, timer: &mut Timer) -> Poll<()> {
        let now = Instant::now();
        if self.link.get_conditions(self.get_path(false)).is_none() {
            timer.wake_at(now + PARTITION_POLL_INTERVAL, context);
            return Poll::Pending;
        }
        let Outbound { segments, writer } = &mut *self.outbound.lock();
        while let Some(segment) = segments.peek_arrived(now) {
            let result = ready!(self.stream.lock().as_mut().poll_write(context, segment));
            // The reading side reports a failure of the connection.
            segment.drain(..result.unwrap_or(segment.len()));
            if segment.is_empty() {
                segments.pop_arrived(now);
                writer.take().into_iter().for_each(Waker::wake);
            }
        }
        let Some(arrival) = segments.get_next_arrival() else { return Poll::Ready(()) };
        timer.wake_at(arrival, context);
        Poll::Pending
    }
}

impl EmulatedStream {
    pub async fn connect(
        link: Arc<EmulatedLink>,
        source: Option<IpAddr>,
        remote: SocketAddr,
        segment_size: SegmentSize,
    ) -> io::Result<Self> {
        let route = wait_for_route(&link, remote).await;
        let now = Instant::now();
        let add_segment = |at, (path, conditions)| link.schedule_segment(&conditions, path, 0, at);
        let established_at = route.into_iter().fold(now, add_segment);
        if established_at > now {
            tokio::time::sleep_until(established_at.into()).await;
        }
        let mut stream = OperatingSystem.connect_tcp(source, remote, segment_size).await?;
        if link.underlay.network.find_node(remote).is_some() {
            stream.write_u32(link.node).await?;
        }
        Ok(Self::new(link, stream, remote))
    }

    pub fn new(link: Arc<EmulatedLink>, stream: Box<dyn ByteStream>, remote: SocketAddr) -> Self {
        let stream = Mutex::new(Pin::new(stream));
        let path = Path { protocol: Protocol::Tcp, is_inbound: false, remote };
        let counted = link.find_lan(path).is_none().then(Mutex::default);
        let (outbound, is_relay) = Default::default();
        let shared = Arc::new(Shared { link, remote, stream, outbound, counted, is_relay });
        if shared.counted.is_some() {
            shared.link.add_connection(Arc::<Shared>::downgrade(&shared));
        }
        Self {
            shared,
            inbound: DelayQueue::default(),
            has_inbound_ended: false,
            received_at: Instant::now(),
            received_byte_count: 0,
            timer: Timer::default(),
        }
    }

    /// Writes `bytes` so that they arrive `delay` later than the link would deliver them.
    pub fn poll_write_delayed(
        &self,
        context: &mut Context<'_>,
        bytes: &[u8],
        delay: Duration,
    ) -> Poll<io::Result<usize>> {
        let shared = &self.shared;
        shared.is_relay.get_or_init(|| {
            shared.link.underlay.network.find_server(shared.remote).is_some()
                && ClientKind::parse(bytes) == Some(ClientKind::Relay)
        });
        let conditions = shared.link.get_conditions(shared.get_path(false));
        let outbound = &mut *shared.outbound.lock();
        if delay.is_zero() && outbound.segments.is_empty() && conditions == Some(Link::default()) {
            return shared.stream.lock().as_mut().poll_write(context, bytes);
        }
        if outbound.segments.len() >= MAX_SEGMENT_COUNT {
            outbound.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let conditions = conditions.unwrap_or_default();
        let length = bytes.len().min(get_max_segment_size(&conditions));
        shared.queue_segment(outbound, &conditions, &bytes[..length], delay);
        Poll::Ready(Ok(length))
    }

    /// Moves segments from the socket onto the link. Returns when the rate limit admits more.
    fn fill_inbound(
        &mut self,
        context: &mut Context<'_>,
        conditions: &Link,
        now: Instant,
    ) -> Option<Instant> {
        let (link, path) = (&self.shared.link, self.shared.get_path(true));
        while !self.has_inbound_ended && self.inbound.len() < MAX_SEGMENT_COUNT {
            let drained_at = link.get_drain_time(path);
            if drained_at > now + MAX_QUEUEING_DELAY && !self.inbound.is_empty() {
                return Some(drained_at - MAX_QUEUEING_DELAY);
            }
            let mut bytes = vec![0; get_max_segment_size(conditions)];
            let mut buffer = ReadBuf::new(&mut bytes);
            let result = self.shared.stream.lock().as_mut().poll_read(context, &mut buffer);
            let Poll::Ready(result) = result else { break };
            let segment = buffer.filled().to_vec();
            self.has_inbound_ended = segment.is_empty();
            let arrival = link.schedule_segment(conditions, path, segment.len(), now);
            self.inbound.append(arrival, result.map(|()| segment));
        }
        None
    }
}

impl AsyncRead for EmulatedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, now) = (self.get_mut(), Instant::now());
        let Some(conditions) = this.shared.link.get_conditions(this.shared.get_path(true)) else {
            this.timer.wake_at(now + PARTITION_POLL_INTERVAL, context);
            return Poll::Pending;
        };
        let is_transparent = conditions == Link::default()
            && this.shared.link.find_packet_budget(this.shared.get_path(true)).is_none();
        if this.inbound.is_empty() && (is_transparent || this.has_inbound_ended) {
            let previous_length = buffer.filled().len();
            let result = ready!(this.shared.stream.lock().as_mut().poll_read(context, buffer));
            this.received_byte_count += (buffer.filled().len() - previous_length) as u64;
            this.received_at = now;
            return Poll::Ready(result);
        }
        let admitted_at = this.fill_inbound(context, &conditions, now);
        if let Some(Ok(segment)) = this.inbound.peek_arrived(now) {
            let length = segment.len().min(buffer.remaining());
            buffer.put_slice(segment.drain(..length).as_slice());
            this.received_byte_count += length as u64;
            this.received_at = now;
            if !segment.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
        if let Some(result) = this.inbound.pop_arrived(now) {
            return Poll::Ready(result.map(drop));
        }
        if let Some(deadline) = admitted_at.into_iter().chain(this.inbound.get_next_arrival()).min()
        {
            this.timer.wake_at(deadline, context);
        }
        Poll::Pending
    }
}

impl AsyncWrite for EmulatedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_delayed(context, bytes, Duration::ZERO)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The remote end sees the end of the stream once this one is dropped.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for EmulatedStream {
    /// An empty segment stands for the FIN, which must not cross a partition either.
    fn drop(&mut self) {
        let conditions = self.shared.link.get_conditions(self.shared.get_path(false));
        if conditions != Some(Link::default()) {
            let outbound = &mut *self.shared.outbound.lock();
            self.shared.queue_segment(
                outbound,
                &conditions.unwrap_or_default(),
                &[],
                Duration::ZERO,
            );
        }
    }
}

impl ByteStream for EmulatedStream {
    fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.shared.stream.lock().get_local_address()
    }

    fn read_statistics(&self) -> io::Result<StreamStatistics> {
        let statistics = self.shared.stream.lock().read_statistics()?;
        Ok(StreamStatistics {
            receive_idle_time: self.received_at.elapsed(),
            received_byte_count: self.received_byte_count,
            min_round_trip_time: statistics.min_round_trip_time
                + 2 * self.shared.link.get_regional_delay(self.shared.remote),
            ..statistics
        })
    }
}
