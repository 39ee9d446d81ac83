//! Connects an admitted node's [`Connection`] to its stream, its mailbox and the committer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anyhow::bail;
use ceview_model::control::NodeMessage;
use ceview_proto::{AcceptedNode, ChannelBinding, ControllerSideStream, StreamEvent};
use ceview_rollout::{Notice, Report};
use ceview_session::{Connection, Mailbox, MailboxClosed, OfflineTimer, ReplicaStatus};
use futures::future::OptionFuture;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::sleep_until;

use super::Server;
use super::socket::SessionSocket;
use crate::live_count::LiveGuard;

/// No further message is encoded while this much waits for the socket.
const MAX_QUEUED_BYTES: usize = 16 << 10;

pub struct ConnectionTask<S> {
    connection: Connection,
    stream: ControllerSideStream<S>,
    binding: ChannelBinding,
    mailbox: Arc<Mailbox>,
    notices: Vec<Notice>,
    /// A heartbeat arrived while the send queue was full.
    has_unanswered_heartbeat: bool,
}

impl<S: SessionSocket> ConnectionTask<S> {
    pub fn new(node: AcceptedNode<S>, connection: Connection, mailbox: Arc<Mailbox>) -> Self {
        Self {
            connection,
            stream: node.stream,
            binding: node.binding,
            mailbox,
            notices: Vec::new(),
            has_unanswered_heartbeat: false,
        }
    }

    /// Serves the node until the connection ends, and then reports it offline unless it returns.
    /// `permit` is for the connection's file descriptor.
    pub async fn run(mut self: Box<Self>, server: &Server, permit: Option<OwnedSemaphorePermit>) {
        let node_id = self.connection.node_id();
        let Err(reason) = self.exchange_messages(server).await;
        tracing::debug!(%node_id, %reason, "closed a node connection");
        let (timer, mailbox) = {
            let Self { connection, mailbox, .. } = *{ self };
            (connection.close(Instant::now()), mailbox)
        };
        drop(permit);
        mailbox.close(MailboxClosed::Disconnected);

        // A node that reconnects in a loop must not leave a task behind each time.
        tokio::select! {
            biased;
            () = mailbox.wait_until_superseded() => {}
            Ok(()) = wait_until_offline(server, timer) => {
                server.committer.queue_report(node_id, Report::Offline).await;
            }
        }
    }

    async fn exchange_messages(&mut self, server: &Server) -> anyhow::Result<Infallible> {
        let mut timer = std::pin::pin!(sleep_until(self.connection.poll_timeout().into()));
        let mut bypass: Option<LiveGuard> = None;
        loop {
            let count_bypass =
                || bypass.take().unwrap_or_else(|| server.state.bypass_count.create_guard());
            bypass = self.connection.is_bypassing_proxies().then(count_bypass);
            self.dispatch_output(server).await;
            if self.can_queue() && std::mem::take(&mut self.has_unanswered_heartbeat) {
                self.handle_message(server, NodeMessage::Heartbeat)?;
                continue;
            }
            let deadline = self.connection.poll_timeout().into();
            if deadline != timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = self.mailbox.wait_until_ready(), if self.can_queue() => self.handle_notices()?,
                event = self.stream.next_event(), if !self.connection.is_throttled() => match event? {
                    StreamEvent::Message(message) => self.handle_message(server, message)?,
                    StreamEvent::Flushed => {}
                    StreamEvent::Closed => bail!("the node closed the connection"),
                },
                () = &mut timer => {
                    let socket = self.stream.get_ref().get_ref().0;
                    self.connection.handle_timeout(|| socket.read_send_progress(), Instant::now())?;
                }
            }
        }
    }

    fn can_queue(&self) -> bool {
        !self.connection.has_unsent_messages()
    }

    fn handle_notices(&mut self) -> anyhow::Result<()> {
        let receipt_id = self.mailbox.take_notices(&mut self.notices)?;
        self.connection.handle_notices(self.notices.drain(..), receipt_id, Instant::now())?;
        self.notices.shrink_to(4);
        Ok(())
    }

    fn handle_message(&mut self, server: &Server, mut message: NodeMessage) -> anyhow::Result<()> {
        if let NodeMessage::Usage(report) = &mut message {
            server
                .state
                .usage_queries
                .add_report(self.connection.node_id(), std::mem::take(report));
        }
        let replica = ReplicaStatus {
            head: server.state.head(),
            health: server.committer.get_health(),
            is_detached: server.replica.is_detached(),
            proxies: &server.proxies.read(),
        };
        // The answer to a heartbeat advances the node to the head, so it cannot wait for the pacer.
        if message == NodeMessage::Heartbeat {
            if !self.can_queue() {
                self.has_unanswered_heartbeat = true;
                self.connection.record_heartbeat(Instant::now());
                return Ok(());
            }
            self.handle_notices()?;
        }
        let verify = |proof: &_| self.binding.verify_proof(proof);
        let take_redirect = || server.redirects.lock().take_message();
        Ok(self.connection.handle_message(
            message,
            replica,
            verify,
            take_redirect,
            Instant::now(),
        )?)
    }

    async fn dispatch_output(&mut self, server: &Server) {
        if let Some(receipt) = self.connection.take_receipt() {
            server.state.fan_out.edit(|fan_out| fan_out.handle_receipt(receipt));
        }
        while self.stream.get_queued_bytes() < MAX_QUEUED_BYTES
            && let Some(message) = self.connection.poll_message(&server.chunks)
        {
            self.stream.queue(&message);
        }
        let now = Instant::now();
        while let Some(report) = self.connection.poll_report(now) {
            server.committer.queue_report(self.connection.node_id(), report).await;
        }
    }
}

/// Fails if the server stops.
async fn wait_until_offline(
    server: &Server,
    timer: OfflineTimer,
) -> Result<(), watch::error::RecvError> {
    let mut health = server.committer.watch_health();
    loop {
        let deadline = timer.get_deadline(*health.borrow_and_update());
        tokio::select! {
            Some(()) = OptionFuture::from(deadline.map(|it| sleep_until(it.into()))) => return Ok(()),
            result = health.changed() => result?,
        }
    }
}
