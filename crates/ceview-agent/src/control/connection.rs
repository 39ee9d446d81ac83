//! One open control connection.

use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, IdentityProof, NodeMessage};
use ceview_node::{ConnectionInfo, KeyPair, Node, Now};
use ceview_proto::{ChannelBinding, FrameError, IdentityKeyPair, NodeSideStream};

use super::dial::Dialed;
use crate::ControlCounters;
use crate::platform::{ByteStream, StreamStatistics};

/// No further message is built while this much is unsent. Reports then coalesce in the client.
const MAX_QUEUED_BYTES: usize = 64 << 10;
/// Twice the longest tick of the clock on which the kernel counts a connection's idle time.
const IDLE_TIME_ERROR: Duration = Duration::from_millis(20);
/// Fewer bytes are no progress. After a corrupt record length, the answers to heartbeats would
/// otherwise count as parts of that record for hours. A transfer fills its segments.
const MIN_PROGRESS_BYTES: u64 = 256;

/// A message, or `None` for the end of the stream.
type Received = Result<Option<ControllerMessage>, FrameError>;

pub struct Connection {
    stream: NodeSideStream<Box<dyn ByteStream>>,
    binding: ChannelBinding,
    last_message_at: Instant,
    /// The received bytes when progress was last reported.
    progress_byte_count: u64,
}

impl Connection {
    pub fn open(dialed: Dialed, node: &mut Node, now: Now) -> Self {
        let Dialed { controller, target_index, tls_key, local, remote, round_trip_time } = dialed;
        let binding = controller.binding;
        let mut connection = Self {
            stream: controller.stream,
            binding,
            last_message_at: now.instant,
            progress_byte_count: 0,
        };
        let info = ConnectionInfo { target_index, tls_key, local, remote, round_trip_time };
        connection
            .stream
            .queue(&node.handle_connect(info, now, |pair| create_proof(pair, &binding)));
        connection
    }

    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Received> {
        let received = std::task::ready!(self.stream.poll_receive(context));
        self.last_message_at = Instant::now();
        Poll::Ready(received)
    }

    /// Sends the messages of `node`, and shows each to `observe` first. `context` is woken when the
    /// socket accepts more.
    pub fn send_messages(
        &mut self,
        context: &mut Context<'_>,
        node: &mut Node,
        now: Now,
        mut observe: impl FnMut(&NodeMessage),
    ) {
        while self.has_capacity()
            && let Some(message) = node.poll_message(now, |pair| create_proof(pair, &self.binding))
        {
            observe(&message);
            self.stream.queue(&message);
        }
        let was_full = !self.has_capacity();
        if let Poll::Ready(Err(error)) = self.stream.poll_flush(context) {
            // The receiving side reports the failure, after any rejection that is still unread.
            tracing::debug!(%error, "cannot write to the control connection");
        } else if was_full && self.has_capacity() {
            context.waker().wake_by_ref();
        }
    }

    /// TLS hides an incomplete record, which can take a slow link many seconds.
    pub fn has_partial_message(&mut self, interval: Duration) -> bool {
        let limit = interval.min(self.last_message_at.elapsed().saturating_sub(IDLE_TIME_ERROR));
        let statistics = (!limit.is_zero()).then(|| self.read_statistics().ok()).flatten();
        let progress = statistics.filter(|it| {
            it.receive_idle_time < limit
                && it.received_byte_count >= self.progress_byte_count + MIN_PROGRESS_BYTES
        });
        progress.inspect(|it| self.progress_byte_count = it.received_byte_count).is_some()
    }

    pub fn add_to_counters(&self, counters: &mut ControlCounters) {
        let Ok(statistics) = self.read_statistics() else { return };
        counters.connection_count += 1;
        counters.sent_byte_count += statistics.acked_byte_count;
        counters.received_byte_count += statistics.received_byte_count;
        counters.sent_segment_count += statistics.sent_segment_count;
        counters.received_segment_count += statistics.received_segment_count;
    }

    fn has_capacity(&self) -> bool {
        self.stream.get_queued_bytes() < MAX_QUEUED_BYTES
    }

    fn read_statistics(&self) -> std::io::Result<StreamStatistics> {
        self.stream.get_socket().read_statistics()
    }
}

fn create_proof(pair: &KeyPair, binding: &ChannelBinding) -> IdentityProof {
    IdentityKeyPair::from_seed(pair.secrets.identity).create_proof(binding)
}
