//! A node's TLS connections to relays. The data plane decides when one is needed, and each runs in
//! a task of its own, apart from the control connection.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use ceview_proto::{FrameQueue, FrameSender, HandshakeError, RelayStream, create_frame_queue};
use ceview_tunnel::StreamCommand;
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use super::dial::{DialError, NodeDialer};
use crate::platform::ByteStream;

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
    /// Set by [`StreamCommand::Replace`], until a frame arrives or a dial ends.
    needs_successor: watch::Sender<bool>,
    /// The path or the controller's release has made the dial fall back to minimal segments.
    has_failed_probe: Arc<AtomicBool>,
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
        let (remote, frame, flow) = match command {
            StreamCommand::Send(remote, frame, flow) => (remote, frame, flow),
            StreamCommand::Close(remote) => {
                self.streams.retain(|stream| stream.remote != remote);
                return true;
            }
            StreamCommand::Replace(remote) => {
                let stream = self.streams.iter().find(|stream| stream.remote == remote);
                stream.inspect(|stream| set_flag(&stream.needs_successor, true));
                return true;
            }
        };
        self.streams.retain(|stream| !stream.task.is_finished());
        if let Some(stream) = self.streams.iter().find(|stream| stream.remote == remote) {
            return stream.frames.send_in_flow(frame, flow);
        }
        let (frames, queue) = create_frame_queue();
        let (needs_successor, inbound) = (watch::Sender::new(false), self.inbound_sender.clone());
        // The same cause would probably delay this dial too.
        let skips_probe = self.streams.iter().any(|it| it.has_failed_probe.load(Ordering::Relaxed));
        let dialer =
            if skips_probe { dialer.clone().with_minimal_segments() } else { dialer.clone() };
        let has_failed_probe = Arc::<AtomicBool>::default();
        let run = run_stream(
            dialer,
            remote,
            (frame.into(), queue),
            needs_successor.clone(),
            has_failed_probe.clone(),
            inbound,
        );
        let task = AbortOnDropHandle::new(tokio::spawn(run));
        self.streams.push(Stream { remote, frames, needs_successor, has_failed_probe, task });
        true
    }

    pub fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<InboundFrame> {
        self.inbound.poll_recv(context).map(|frame| frame.expect("`self` holds a sender"))
    }
}

/// Runs one connection, and then holds its entry until the relay may be dialed again.
async fn run_stream(
    dialer: NodeDialer,
    remote: SocketAddr,
    (first_frame, mut queue): (Box<[u8]>, FrameQueue),
    needs_successor: watch::Sender<bool>,
    has_failed_probe: Arc<AtomicBool>,
    inbound: mpsc::Sender<InboundFrame>,
) {
    let exchange_frames = async {
        let (mut stream, segment_size) =
            Box::pin(dialer.dial_relay_with_probe(remote, &first_frame)).await?;
        has_failed_probe.store(segment_size != dialer.segment_size, Ordering::Relaxed);
        // A stall can mean that the path's MTU has shrunk, and a tunnel cannot wait for another probe.
        let dialer = dialer.with_minimal_segments();
        let wrap_frame = |frame| {
            set_flag(&needs_successor, false);
            (remote, Some(frame))
        };
        loop {
            set_flag(&needs_successor, false);
            stream = tokio::select! {
                biased;
                result = stream.exchange_frames(&mut queue, &inbound, wrap_frame) => return Ok(result?),
                successor = dial_successor(&dialer, remote, &needs_successor) => successor,
            };
            let _is_node_running = inbound.send((remote, None)).await;
        }
    };
    let Err(error): Result<(), DialError> = exchange_frames.await else { return };
    tracing::debug!(%remote, %error, "a relay connection failed");
    drop(queue);
    let _is_node_running = inbound.send((remote, None)).await;
    let is_unsupported = matches!(error, DialError::Handshake(HandshakeError::WrongProtocol(_)));
    tokio::time::sleep(if is_unsupported { UNSUPPORTED_REDIAL_DELAY } else { REDIAL_DELAY }).await;
}

/// Returns a connection that has opened while `needs_successor` was set. A connection that is only
/// slow delivers a frame sooner than a dial on the same link ends.
async fn dial_successor(
    dialer: &NodeDialer,
    remote: SocketAddr,
    needs_successor: &watch::Sender<bool>,
) -> RelayStream<Box<dyn ByteStream>> {
    let wait_for_flag = |expected| async move {
        let _has_sender =
            needs_successor.subscribe().wait_for(|&flag| flag == expected).await.is_ok();
    };
    loop {
        wait_for_flag(true).await;
        tokio::select! {
            biased;
            () = wait_for_flag(false) => {}
            result = Box::pin(dialer.dial_relay(remote)) => match result {
                Ok(successor) => return successor,
                Err(_) => set_flag(needs_successor, false),
            },
        }
    }
}

fn set_flag(flag: &watch::Sender<bool>, value: bool) {
    flag.send_if_modified(|previous| std::mem::replace(previous, value) != value);
}
