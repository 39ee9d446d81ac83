//! Sends a small update as a datagram, and on the stream only if it is not acknowledged in time.

use std::net::{SocketAddr, UdpSocket};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_proto::ChannelBinding;

const MAX_DATAGRAM_BYTES: usize = 1200;
const FALLBACK_DELAY: Duration = Duration::from_millis(50);

static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("CEVIEW_PUSH").is_some());

thread_local! {
    static SOCKET: Option<UdpSocket> = UdpSocket::bind("0.0.0.0:0").ok();
}

#[derive(Default)]
pub struct Push {
    address: Option<SocketAddr>,
    counter: u64,
    unacked: Vec<ControllerMessage>,
    pub deadline: Option<Instant>,
}

impl Push {
    pub fn observe_message(&mut self, message: &NodeMessage) {
        match (message, self.unacked.first()) {
            (NodeMessage::SetEndpoints(it), _) if *IS_ENABLED => {
                self.address = it.direct.first().copied().filter(|_| it.relay.is_none());
            }
            (NodeMessage::Ack { generation, .. }, Some(ControllerMessage::Update(update)))
                if *generation >= update.to.generation =>
            {
                (self.unacked, self.deadline) = (Vec::new(), None)
            }
            _ => {}
        }
    }

    /// Returns the messages to write to the stream.
    pub fn route_messages(
        &mut self,
        mut messages: Vec<ControllerMessage>,
        binding: &ChannelBinding,
        now: Instant,
    ) -> Vec<ControllerMessage> {
        if self.deadline.take_if(|time| *time <= now || !messages.is_empty()).is_some() {
            self.unacked.append(&mut messages);
            return std::mem::take(&mut self.unacked);
        }
        self.counter += 1;
        if let [ControllerMessage::Update(update)]
        | [ControllerMessage::Update(update), ControllerMessage::Ping] = &messages[..]
            && !update.deltas.is_empty()
            && let Some(address) = self.address
            && let Some(datagram) = binding.seal_push(&messages, self.counter)
            && datagram.len() <= MAX_DATAGRAM_BYTES
            && SOCKET
                .with(|it| it.as_ref().is_some_and(|it| it.send_to(&datagram, address).is_ok()))
        {
            (self.unacked, self.deadline) = (messages, Some(now + FALLBACK_DELAY));
            return Vec::new();
        }
        messages
    }
}
