//! One open control connection.

use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_proto::{ChannelBinding, FrameError, NodeSideStream};

use super::dial::Dialed;
use crate::ControlCounters;
use crate::platform::{ByteStream, StreamStatistics};

/// No further message is built while this much is unsent. Reports then coalesce in the client.
const MAX_QUEUED_BYTES: usize = 64 << 10;

/// A message, or `None` for the end of the stream.
type Received = Result<Option<ControllerMessage>, FrameError>;

pub struct Connection {
    stream: NodeSideStream<Box<dyn ByteStream>>,
    pub binding: ChannelBinding,
    pub local: SocketAddr,
    pub remote: SocketAddr,
}

impl Connection {
    pub fn new(dialed: Dialed) -> Self {
        let Dialed { controller, local, remote, .. } = dialed;
        Self { stream: controller.stream, binding: controller.binding, local, remote }
    }

    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Received> {
        self.stream.poll_receive(context)
    }

    pub fn has_capacity(&self) -> bool {
        self.stream.get_queued_bytes() < MAX_QUEUED_BYTES
    }

    pub fn queue_message(&mut self, message: &NodeMessage) {
        self.stream.queue(message);
    }

    /// Writes what the socket accepts. `context` is woken when it accepts more.
    pub fn flush(&mut self, context: &mut Context<'_>) -> std::io::Result<()> {
        let _is_flushed = self.stream.poll_flush(context)?;
        Ok(())
    }

    /// Returns whether bytes arrived within `interval`, as they do during a long message.
    pub fn has_received_within(&self, interval: Duration) -> bool {
        self.read_statistics().is_ok_and(|statistics| statistics.receive_idle_time < interval)
    }

    pub fn add_to_counters(&self, counters: &mut ControlCounters) {
        let Ok(statistics) = self.read_statistics() else { return };
        counters.connection_count += 1;
        counters.sent_byte_count += statistics.acked_byte_count;
        counters.received_byte_count += statistics.received_byte_count;
        counters.sent_segment_count += statistics.sent_segment_count;
        counters.received_segment_count += statistics.received_segment_count;
    }

    fn read_statistics(&self) -> std::io::Result<StreamStatistics> {
        self.stream.get_ref().get_ref().0.read_statistics()
    }
}
