//! A node's TLS connections to relays. The data plane decides when one is needed, and each runs in
//! a task of its own, apart from the control connection.

use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;

use ceview_proto::{FrameQueue, FrameSender, HandshakeError, create_frame_queue};
use ceview_tunnel::StreamCommand;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::dial::{DialError, NodeDialer};

const INBOUND_QUEUE_LENGTH: usize = 128;
/// The pause before the next frame may cause another dial, and that for a controller whose release
/// has no TLS relay.
const REDIAL_DELAY: Duration = Duration::from_millis(250);
const UNSUPPORTED_REDIAL_DELAY: Duration = Duration::from_secs(60);

/// A relay, and a frame from it, or `None` when its connection has failed.
pub type InboundFrame = (SocketAddr, Option<Vec<u8>>);

struct Stream {
    remote: SocketAddr,
    frames: FrameSender,
    task: AbortOnDropHandle<()>,
}

pub struct RelayStreams {
    streams: Vec<Stream>,
    inbound_sender: mpsc::Sender<InboundFrame>,
    inbound: mpsc::Receiver<InboundFrame>,
}

impl Default for RelayStreams {
    fn default() -> Self {
        let (inbound_sender, inbound) = mpsc::channel(INBOUND_QUEUE_LENGTH);
        Self { streams: Vec::new(), inbound_sender, inbound }
    }
}

impl RelayStreams {
    /// Returns false if the command's frame was dropped.
    pub fn run_command(&mut self, command: StreamCommand<'_>, dialer: &NodeDialer) -> bool {
        let (remote, frame) = match command {
            StreamCommand::Send(remote, frame) => (remote, frame),
            StreamCommand::Close(remote) => {
                self.streams.retain(|stream| stream.remote != remote);
                return true;
            }
        };
        self.streams.retain(|stream| !stream.task.is_finished());
        let index = self.streams.iter().position(|stream| stream.remote == remote);
        let index = index.unwrap_or_else(|| {
            let (frames, queue) = create_frame_queue();
            let run = run_stream(dialer.clone(), remote, queue, self.inbound_sender.clone());
            let task = AbortOnDropHandle::new(tokio::spawn(run));
            self.streams.push(Stream { remote, frames, task });
            self.streams.len() - 1
        });
        self.streams[index].frames.send_frame(frame)
    }

    pub fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<InboundFrame> {
        self.inbound.poll_recv(context).map(|frame| frame.expect("`self` holds a sender"))
    }
}

/// Runs one connection, and then holds its entry until the relay may be dialed again.
async fn run_stream(
    dialer: NodeDialer,
    remote: SocketAddr,
    mut queue: FrameQueue,
    inbound: mpsc::Sender<InboundFrame>,
) {
    let exchange_frames = async {
        let (stream, _) = Box::pin(dialer.dial_relay(remote)).await?;
        Ok(stream.exchange_frames(&mut queue, &inbound, |frame| (remote, Some(frame))).await?)
    };
    let Err(error): Result<(), DialError> = exchange_frames.await else { return };
    tracing::debug!(%remote, %error, "a relay connection failed");
    drop(queue);
    let _is_node_running = inbound.send((remote, None)).await;
    let is_unsupported = matches!(error, DialError::Handshake(HandshakeError::WrongProtocol(_)));
    tokio::time::sleep(if is_unsupported { UNSUPPORTED_REDIAL_DELAY } else { REDIAL_DELAY }).await;
}
