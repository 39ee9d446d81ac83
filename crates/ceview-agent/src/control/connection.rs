//! One open control connection, with the impairments of a link shaper if the node has one.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_proto::{ChannelBinding, FrameError, NodeSideStream};

use super::dial::Dialed;
use crate::ControlCounters;
use crate::hooks::{Channel, Direction, Link, LinkCondition, LinkShaper};
use crate::shaper::DelayQueue;

/// No further message is built while this much is unsent. Reports then coalesce in the client.
const MAX_QUEUED_BYTES: usize = 64 << 10;
/// How often a blackholed link is checked for having healed.
const BLACKHOLE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A message, or `None` for the end of the stream.
type Received = Result<Option<ControllerMessage>, FrameError>;

pub struct Connection {
    stream: NodeSideStream,
    pub binding: ChannelBinding,
    pub local: SocketAddr,
    pub remote: SocketAddr,
    shaped: Option<Box<ShapedLink>>,
}

struct ShapedLink {
    shaper: Arc<dyn LinkShaper>,
    remote: SocketAddr,
    inbound: DelayQueue<Received>,
    outbound: DelayQueue<NodeMessage>,
    has_stream_ended: bool,
    /// Set while a blackhole holds something back.
    retries_at: Option<Instant>,
}

impl ShapedLink {
    fn get_condition(&self, direction: Direction) -> LinkCondition {
        self.shaper.get_condition(Link {
            channel: Channel::Control,
            direction,
            remote: self.remote,
        })
    }

    /// Returns `None` and schedules another attempt if the link is blackholed.
    fn get_open_condition(&mut self, direction: Direction, now: Instant) -> Option<LinkCondition> {
        let condition = self.get_condition(direction);
        if condition.is_blackholed {
            self.retries_at = Some(now + BLACKHOLE_POLL_INTERVAL);
        }
        (!condition.is_blackholed).then_some(condition)
    }
}

impl Connection {
    pub fn new(dialed: Dialed, shaper: Option<Arc<dyn LinkShaper>>) -> Self {
        let Dialed { controller, local, remote, .. } = dialed;
        let shaped = shaper.map(|shaper| ShapedLink {
            shaper,
            remote,
            inbound: DelayQueue::default(),
            outbound: DelayQueue::default(),
            has_stream_ended: false,
            retries_at: None,
        });
        Self {
            stream: controller.stream,
            binding: controller.binding,
            local,
            remote,
            shaped: shaped.map(Box::new),
        }
    }

    pub fn poll_receive(&mut self, context: &mut Context<'_>, now: Instant) -> Poll<Received> {
        let Some(link) = &mut self.shaped else { return self.stream.poll_receive(context) };
        link.retries_at = None;
        let Some(condition) = link.get_open_condition(Direction::Inbound, now) else {
            return Poll::Pending;
        };
        while !link.has_stream_ended
            && !link.inbound.is_full()
            && let Poll::Ready(received) = self.stream.poll_receive(context)
        {
            link.has_stream_ended = !matches!(received, Ok(Some(_)));
            let delay = condition.sample_segment_delay();
            if delay.is_zero() && link.inbound.is_empty() {
                return Poll::Ready(received);
            }
            link.inbound.append(now + delay, received);
        }
        link.inbound.pop_arrived(now).map_or(Poll::Pending, Poll::Ready)
    }

    pub fn has_capacity(&self) -> bool {
        self.stream.get_queued_bytes() < MAX_QUEUED_BYTES
            && self.shaped.as_ref().is_none_or(|link| !link.outbound.is_full())
    }

    pub fn queue_message(&mut self, message: NodeMessage, now: Instant) {
        if let Some(link) = &mut self.shaped {
            let condition = link.get_condition(Direction::Outbound);
            if condition != LinkCondition::default() || !link.outbound.is_empty() {
                return link.outbound.append(now + condition.sample_segment_delay(), message);
            }
        }
        self.stream.queue(&message);
    }

    /// Writes what the socket accepts. `context` is woken when it accepts more.
    pub fn flush(&mut self, context: &mut Context<'_>, now: Instant) -> std::io::Result<()> {
        if let Some(link) = self.shaped.as_mut().filter(|link| !link.outbound.is_empty())
            && link.get_open_condition(Direction::Outbound, now).is_some()
        {
            while let Some(message) = link.outbound.pop_arrived(now) {
                self.stream.queue(&message);
            }
        }
        let _is_flushed = self.stream.poll_flush(context)?;
        Ok(())
    }

    /// Returns when to receive and flush again even without a wakeup.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let link = self.shaped.as_ref()?;
        let arrivals = [link.inbound.get_next_arrival(), link.outbound.get_next_arrival()];
        // An arrival that is overdue behind a blackhole waits for the retry.
        let is_pending = |arrival: &Instant| *arrival > now || link.retries_at.is_none();
        arrivals.into_iter().flatten().filter(is_pending).chain(link.retries_at).min()
    }

    /// Returns whether bytes arrived within `interval`, as they do during a long message.
    pub fn has_received_within(&self, interval: Duration) -> bool {
        let is_held = self.shaped.as_ref().is_some_and(|link| link.retries_at.is_some());
        let get_silence =
            |info: libc::tcp_info| Duration::from_millis(info.tcpi_last_data_recv.into());
        !is_held && self.read_tcp_info().is_some_and(|info| get_silence(info) < interval)
    }

    pub fn add_to_counters(&self, counters: &mut ControlCounters) {
        let Some(info) = self.read_tcp_info() else { return };
        counters.connection_count += 1;
        counters.sent_byte_count += info.tcpi_bytes_acked;
        counters.received_byte_count += info.tcpi_bytes_received;
        counters.sent_segment_count += u64::from(info.tcpi_segs_out);
        counters.received_segment_count += u64::from(info.tcpi_segs_in);
    }

    fn read_tcp_info(&self) -> Option<libc::tcp_info> {
        let descriptor = self.stream.get_ref().get_ref().0.as_raw_fd();
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` holds only integers, so any bytes are valid, and the kernel writes at
        // most `length` bytes.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let pointer = (&raw mut info).cast();
            let status = libc::getsockopt(
                descriptor,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                pointer,
                &mut length,
            );
            (status == 0).then_some(info)
        }
    }
}
