//! Freezes a node for a reload, and starts one that a predecessor has frozen (R40).

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use anyhow::{Context, ensure};
use ceview_tunnel::Output;
use futures::future::BoxFuture;
use smol_str::SmolStr;
use tokio::sync::{mpsc, oneshot, watch};

use super::{NodeTask, PortQueue, TurnContext};
use crate::clock::{get_flow_clock, read_clocks, read_now};
use crate::command::Command;
use crate::platform::{DatagramSocket, StreamListener};
use crate::reload::format::NodeMessage;
use crate::reload::{Channel, Frame};
use crate::scheduler::Events;
use crate::wakers::Source;
use crate::{NodeState, PacketBatch};

pub(crate) type FreezeReply = oneshot::Sender<anyhow::Result<FrozenNode>>;
type RetireReply = oneshot::Sender<RetiredNode>;

/// In each of these states, the node leaves its datagrams in the socket.
pub(super) enum HandoverState {
    /// The node is inherited, and waits for its applications. It has the output of the import.
    Starting(Option<Box<Output>>),
    /// The node finishes the datagrams that it has read.
    Freezing(FreezeReply),
    /// The node has been exported, and handles nothing. `events` have occurred meanwhile.
    Frozen { decision: oneshot::Receiver<RetireReply>, events: Events },
}

/// Dropping it resumes the node, so its snapshot must then never be used.
pub(crate) struct FrozenNode {
    pub name: SmolStr,
    /// `None` if the node has no view or is stopping. A successor starts it from the disk, if at all.
    snapshot: Option<Frame>,
    socket: Arc<dyn DatagramSocket>,
    proxy_listener: Option<Arc<dyn StreamListener>>,
    decision: oneshot::Sender<RetireReply>,
}

/// The ends of a former node that its applications are still connected to.
pub(crate) struct RetiredNode {
    /// The unanswered lookups, which precede `commands`.
    pub lookups: Vec<Command>,
    pub commands: mpsc::Receiver<Command>,
    pub port: Option<Box<PortQueue>>,
    pub state: watch::Sender<NodeState>,
    pub flow_write: Option<BoxFuture<'static, io::Result<()>>>,
}

impl FrozenNode {
    pub fn has_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }

    pub async fn send_snapshot(&mut self, channel: &Channel) -> io::Result<()> {
        let Some(frame) = &mut self.snapshot else { return Ok(()) };
        let mut files = vec![self.socket.get_descriptor()?];
        files.extend(self.proxy_listener.as_ref().and_then(|it| it.get_descriptor()));
        channel.send_frame(frame, &files).await
    }

    /// Ends the node without another packet, message or write.
    pub async fn retire(self) -> Option<RetiredNode> {
        let (reply, node) = oneshot::channel();
        self.decision.send(reply).ok()?;
        node.await.ok()
    }
}

impl NodeTask {
    /// Makes the node send `output` once this process has committed.
    pub fn set_inherited(
        &mut self,
        output: Output,
        proxy_listener: Option<tokio::net::TcpListener>,
    ) {
        self.control.inherited_listener = proxy_listener.map(|it| Box::new(it) as _);
        self.handover = Some(Box::new(HandoverState::Starting(Some(Box::new(output)))));
    }

    /// Returns the events that a turn may handle, or `None` if the node is frozen or has retired.
    pub(super) fn poll_handover(&mut self, events: Events) -> Option<Events> {
        let Some(state) = self.handover.as_deref_mut() else { return Some(events) };
        match state {
            HandoverState::Starting(output) => {
                if let Some(output) = &mut output.take() {
                    self.flush_output(&mut TurnContext {
                        now: read_now(),
                        output,
                        replies: PacketBatch::default(),
                    });
                }
                if !self.config.waits_for_listeners {
                    self.finish_start();
                }
            }
            HandoverState::Freezing(_) => {}
            HandoverState::Frozen { decision, events: frozen_events } => {
                *frozen_events |= events;
                let (events, context) =
                    (*frozen_events, &mut self.wakers.get_context(Source::Commands));
                match Pin::new(decision).poll(context) {
                    Poll::Pending => {}
                    Poll::Ready(Ok(reply)) => drop(reply.send(self.retire())),
                    Poll::Ready(Err(_)) => {
                        self.resume_receiving();
                        return Some(events);
                    }
                }
                return None;
            }
        }
        Some(events)
    }

    /// Lets an inherited node read its socket.
    pub(super) fn finish_start(&mut self) {
        if matches!(self.handover.as_deref(), Some(HandoverState::Starting(_))) {
            self.resume_receiving();
        }
    }

    fn resume_receiving(&mut self) {
        self.handover = None;
        self.wakers.mark_ready(Source::Socket);
    }

    /// Ends each turn, after its output has been sent.
    pub(super) fn try_freeze(&mut self) {
        let is_due = |state: &mut Box<HandoverState>| {
            matches!(**state, HandoverState::Freezing(_))
                && self.receive.is_idle()
                && self.exit.is_none()
        };
        let Some(HandoverState::Freezing(reply)) = self.handover.take_if(is_due).map(|it| *it)
        else {
            return;
        };
        self.flush_send_queues();
        let (sender, decision) = oneshot::channel();
        let node = self.export_snapshot().map(|snapshot| FrozenNode {
            name: self.config.name.clone(),
            snapshot,
            socket: self.socket.clone(),
            proxy_listener: self.control.get_proxy_listener(),
            decision: sender,
        });
        self.handover = Some(Box::new(HandoverState::Frozen { decision, events: 0 }));
        self.wakers.mark_ready(Source::Commands);
        let _ = reply.send(node);
    }

    fn export_snapshot(&mut self) -> anyhow::Result<Option<Frame>> {
        ensure!(
            self.interface.as_ref().is_none_or(|it| !it.has_ambiguous_pairs()),
            "the running agent is aborting connections whose address has a new owner; try again"
        );
        self.socket.get_descriptor().context("the node has no kernel socket")?;
        if self.shutdown_deadline.is_some() {
            return Ok(None);
        }
        let snapshots = self.node.export_snapshot(get_flow_clock(), read_now(), read_clocks());
        let name = self.config.name.clone();
        Ok(snapshots.map(|(client, node)| Frame::encode(&NodeMessage { name, client, node })))
    }

    fn retire(&mut self) -> RetiredNode {
        self.flush_flow_log();
        self.exit = Some(Ok(()));
        RetiredNode {
            lookups: self.lookups.drain(..).map(Command::from).collect(),
            commands: std::mem::replace(&mut self.commands, mpsc::channel(1).1),
            port: self.port.take(),
            state: self.state.clone(),
            flow_write: self.flow_file.take().and_then(|file| file.into_write()),
        }
    }
}
