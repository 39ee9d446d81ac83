//! Connects an admitted node's [`Connection`] to its stream, its mailbox and the committer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use ceview_model::control::NodeMessage;
use ceview_proto::{AcceptedNode, ChannelBinding, ControllerSideStream, StreamEvent};
use ceview_rollout::Report;
use ceview_session::{Connection, Mailbox, MailboxClosed, OfflineTimer, ReplicaStatus};
use futures::future::{BoxFuture, OptionFuture};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{sleep_until, timeout};

use super::Server;
use super::socket::SessionSocket;
use crate::live_count::LiveGuard;

/// A timer that is this late may follow a pause, which the committer gets as long to notice.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(250);
/// No further message is encoded while this much waits for the socket.
const MAX_QUEUED_BYTES: usize = 16 << 10;
/// A connection whose reports wait for the committer keeps reading until it has this many. It thus
/// answers heartbeats, and the node does not add a move to the overload (R31).
const MAX_WAITING_REPORT_COUNT: usize = 16;

pub struct ConnectionTask<S> {
    connection: Connection,
    stream: ControllerSideStream<S>,
    binding: ChannelBinding,
    mailbox: Arc<Mailbox>,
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
        let mut blocked_report = None;
        loop {
            let count_bypass =
                || bypass.take().unwrap_or_else(|| server.state.bypass_count.create_guard());
            bypass = self.connection.is_bypassing_proxies().then(count_bypass);
            self.dispatch_output(server);
            blocked_report = blocked_report.or_else(|| self.queue_reports(server));
            let is_reading = !self.connection.is_throttled()
                && self.connection.count_reports() < MAX_WAITING_REPORT_COUNT;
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
                Some(()) = OptionFuture::from(blocked_report.as_mut()) => blocked_report = None,
                event = self.stream.next_event(), if is_reading => match event? {
                    StreamEvent::Message(message) => self.handle_message(server, message)?,
                    StreamEvent::Flushed => {}
                    StreamEvent::Closed => bail!("the node closed the connection"),
                },
                () = &mut timer, if is_reading || blocked_report.is_none() => {
                    let socket = self.stream.get_ref().get_ref();
                    self.connection.handle_timeout(|| socket.read_send_progress(), Instant::now())?;
                }
            }
        }
    }

    fn can_queue(&self) -> bool {
        !self.connection.has_unsent_messages()
    }

    fn handle_notices(&mut self) -> anyhow::Result<()> {
        let mut notices = Vec::new();
        let receipt_id = self.mailbox.take_notices(&mut notices)?;
        Ok(self.connection.handle_notices(notices.into_iter(), receipt_id, Instant::now())?)
    }

    fn handle_message(&mut self, server: &Server, mut message: NodeMessage) -> anyhow::Result<()> {
        if let NodeMessage::Usage(report) = &mut message {
            server
                .state
                .usage_queries
                .add_report(self.connection.node_id(), std::mem::take(report));
        }
        let replica = ReplicaStatus {
            // In this order, because the head is published after its notices.
            head: Some(server.state.head()).filter(|_| !self.mailbox.is_held()),
            health: server.committer.get_health(),
            is_detached: server.replica.is_detached(),
            proxies: &server.proxies.read(),
        };
        if message == NodeMessage::Heartbeat {
            if !self.can_queue() {
                self.has_unanswered_heartbeat = true;
                self.connection.record_heartbeat(Instant::now());
                return Ok(());
            }
            // The answer advances the node to the head.
            if replica.head.is_some() {
                self.handle_notices()?;
            }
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

    fn dispatch_output(&mut self, server: &Server) {
        if let Some(receipt) = self.connection.take_receipt() {
            server.state.fan_out.edit(|fan_out| fan_out.handle_receipt(receipt));
        }
        while self.stream.get_queued_bytes() < MAX_QUEUED_BYTES
            && let Some(message) = self.connection.poll_message(&server.chunks)
        {
            self.stream.queue(&message);
        }
    }

    /// Returns the future that queues the first report for which the committer has no capacity.
    fn queue_reports<'a>(&mut self, server: &'a Server) -> Option<BoxFuture<'a, ()>> {
        let (node_id, now) = (self.connection.node_id(), Instant::now());
        let mut reports = std::iter::from_fn(|| self.connection.poll_report(now));
        let report = reports.find_map(|it| server.committer.try_queue_report(node_id, it).err())?;
        Some(Box::pin(server.committer.queue_report(node_id, report)))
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
            Some(()) = OptionFuture::from(deadline.map(|it| sleep_until(it.into()))) => {
                let is_late = deadline.is_some_and(|it| it.elapsed() > MAX_TIMER_DELAY);
                if !is_late || timeout(MAX_TIMER_DELAY, health.changed()).await.is_err() {
                    return Ok(());
                }
            }
            result = health.changed() => result?,
        }
    }
}
