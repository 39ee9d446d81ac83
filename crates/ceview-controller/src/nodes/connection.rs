//! Connects an admitted node's [`Connection`] to its stream, its mailbox and the committer.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::bail;
use ceview_model::NodeId;
use ceview_model::control::NodeMessage;
use ceview_proto::{AcceptedNode, ChannelBinding, ControllerSideStream, StreamEvent};
use ceview_proxy::{Sealer, ShortReport};
use ceview_rollout::Report;
use ceview_session::{
    Connection, Mailbox, MailboxClosed, OfflineTimer, ProxyDirectory, Receipt, ReplicaStatus,
};
use futures::FutureExt;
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
/// After this many events in one turn, a connection lets the others of its task run.
const MAX_EVENT_COUNT: usize = 64;

pub struct ConnectionTask<S> {
    connection: Connection,
    stream: ControllerSideStream<S>,
    binding: ChannelBinding,
    mailbox: Arc<Mailbox>,
    /// A heartbeat arrived while the send queue was full.
    has_unanswered_heartbeat: bool,
    /// The stream has woken its waker since it was last pending.
    is_stream_ready: bool,
    bypass: Option<LiveGuard>,
}

/// What the connections of one task share while it runs.
pub struct Turn<'a> {
    pub server: &'a Server,
    pub now: Instant,
    /// Present on an uplink.
    pub sealer: Option<&'a mut Sealer>,
    /// Dropping the turn passes this to the pacer. It confirms the earlier ones too.
    receipt: Option<Receipt>,
}

impl<'a> Turn<'a> {
    pub fn new(server: &'a Server, sealer: Option<&'a mut Sealer>) -> Self {
        Self { server, now: Instant::now(), sealer, receipt: None }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some(receipt) = self.receipt {
            self.server.state.fan_out.edit(|fan_out| fan_out.handle_receipt(receipt));
        }
    }
}

/// Queues the first report of a connection for which the committer had no capacity.
pub type BlockedReport<'a> = Option<BoxFuture<'a, ()>>;

impl<S: SessionSocket> ConnectionTask<S> {
    pub fn new(node: AcceptedNode<S>, mut connection: Connection, mailbox: Arc<Mailbox>) -> Self {
        let socket = node.stream.get_ref().get_ref();
        if connection.enable_records(&node.binding.0, || socket.enable_records()) {
            mailbox.enable_records();
        }
        Self {
            connection,
            stream: node.stream,
            binding: node.binding,
            mailbox,
            has_unanswered_heartbeat: false,
            is_stream_ready: true,
            bypass: None,
        }
    }

    /// Serves the node, or passes it to the task of its uplink. `permit` is for the connection's file
    /// descriptor.
    pub async fn run(self: Box<Self>, server: &Server, permit: Option<OwnedSemaphorePermit>) {
        S::serve_connection(self, server, permit).await
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn mailbox(&self) -> &Arc<Mailbox> {
        &self.mailbox
    }

    pub fn get_socket(&self) -> &S {
        self.stream.get_ref().get_ref()
    }

    /// Call after the waker of `stream_context` in [`Self::exchange_messages`] may have been woken.
    pub fn mark_stream_ready(&mut self) {
        self.is_stream_ready = true;
    }

    /// Does all that is possible without waiting. The stream then wakes `stream_context`, and
    /// everything else `context`. After an error the caller calls [`Self::close`].
    pub fn exchange_messages<'a>(
        &mut self,
        server: &'a Server,
        turn: &mut Turn<'_>,
        blocked_report: &mut BlockedReport<'a>,
        context: &mut Context<'_>,
        stream_context: &mut Context<'_>,
    ) -> anyhow::Result<()> {
        for _ in 0..MAX_EVENT_COUNT {
            self.dispatch_output(turn);
            if blocked_report.is_none() {
                *blocked_report = self.queue_reports(server, turn.now);
            }
            if self.can_queue() && std::mem::take(&mut self.has_unanswered_heartbeat) {
                self.handle_message(turn, NodeMessage::Heartbeat)?;
            } else if self.can_queue() && self.mailbox.poll_ready(context.waker()) {
                self.handle_notices(turn.now)?;
            } else if blocked_report.take_if(|it| it.poll_unpin(context).is_ready()).is_some() {
                continue;
            } else if self.is_reading() && (self.is_stream_ready || !self.stream.is_flushed()) {
                match self.stream.poll_event(stream_context)? {
                    Poll::Pending => {
                        self.is_stream_ready = false;
                        return Ok(());
                    }
                    Poll::Ready(StreamEvent::Message(message)) => {
                        self.handle_message(turn, message)?
                    }
                    Poll::Ready(StreamEvent::Flushed) => {}
                    Poll::Ready(StreamEvent::Closed) => bail!("the node closed the connection"),
                }
            } else {
                return Ok(());
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Handles a verified short report. `replica` is from after its arrival.
    pub fn handle_report(
        &mut self,
        turn: &Turn<'_>,
        report: ShortReport,
        replica: ReplicaStatus<'_>,
    ) -> anyhow::Result<()> {
        let mut messages = self.connection.accept_report(report);
        messages.try_for_each(|message| self.pass_message(turn, message, replica))
    }

    /// Returns when to call [`Self::handle_timeout`]. A node is not silent while it is not read.
    pub fn poll_timeout(&self, blocked_report: &BlockedReport<'_>) -> Option<Instant> {
        (self.is_reading() || blocked_report.is_none()).then(|| self.connection.poll_timeout())
    }

    pub fn handle_timeout(&mut self, now: Instant) -> anyhow::Result<()> {
        let socket = self.stream.get_ref().get_ref();
        Ok(self.connection.handle_timeout(|| socket.read_send_progress(), now)?)
    }

    /// Closes the stream.
    pub fn close(self, reason: &anyhow::Error) -> ClosedConnection {
        let Self { connection, mailbox, .. } = self;
        let node_id = connection.node_id();
        tracing::debug!(%node_id, %reason, "closed a node connection");
        mailbox.close(MailboxClosed::Disconnected);
        ClosedConnection { node_id, timer: connection.close(Instant::now()), mailbox }
    }

    fn can_queue(&self) -> bool {
        !self.connection.has_unsent_messages()
    }

    fn is_reading(&self) -> bool {
        !self.connection.is_throttled()
            && self.connection.count_reports() < MAX_WAITING_REPORT_COUNT
    }

    fn handle_notices(&mut self, now: Instant) -> anyhow::Result<()> {
        let mut notices = Vec::new();
        let receipt_id = self.mailbox.take_notices(&mut notices)?;
        Ok(self.connection.handle_notices(notices.into_iter(), receipt_id, now)?)
    }

    fn handle_message(
        &mut self,
        turn: &mut Turn<'_>,
        mut message: NodeMessage,
    ) -> anyhow::Result<()> {
        let server = turn.server;
        if let NodeMessage::Usage(report) = &mut message {
            server
                .state
                .usage_queries
                .add_report(self.connection.node_id(), std::mem::take(report));
        }
        if let NodeMessage::Diagnostics(report) = &message {
            server
                .state
                .diagnostic_queries
                .add_report(self.connection.node_id(), (**report).clone());
        }
        turn.now = Instant::now();
        self.pass_message(turn, message, get_replica_status(server, &server.proxies.read()))?;
        let count_bypass =
            || self.bypass.take().unwrap_or_else(|| server.state.bypass_count.create_guard());
        self.bypass = self.connection.is_bypassing_proxies().then(count_bypass);
        Ok(())
    }

    fn pass_message(
        &mut self,
        turn: &Turn<'_>,
        message: NodeMessage,
        mut replica: ReplicaStatus<'_>,
    ) -> anyhow::Result<()> {
        // After the head was read, because that is published after its notices.
        replica.head = replica.head.filter(|_| !self.mailbox.is_held());
        if message == NodeMessage::Heartbeat {
            if !self.can_queue() {
                self.has_unanswered_heartbeat = true;
                self.connection.record_heartbeat(turn.now);
                return Ok(());
            }
            // The answer advances the node to the head.
            if replica.head.is_some() {
                self.handle_notices(turn.now)?;
            }
        }
        let verify = |proof: &_| self.binding.verify_proof(proof);
        let take_redirect = || turn.server.redirects.lock().take_message();
        Ok(self.connection.handle_message(message, replica, verify, take_redirect, turn.now)?)
    }

    fn dispatch_output(&mut self, turn: &mut Turn<'_>) {
        turn.receipt = Receipt::select_latest(turn.receipt, self.connection.take_receipt());
        if let Some(sealer) = turn.sealer.as_mut().filter(|_| self.stream.is_flushed()) {
            let socket = self.stream.get_ref().get_ref();
            self.connection.send_record(sealer, |sealed, tag| socket.send_record(sealed, tag));
        }
        while self.stream.get_queued_bytes() < MAX_QUEUED_BYTES
            && let Some(message) = self.connection.poll_message(&turn.server.chunks)
        {
            self.stream.queue(&message);
        }
    }

    fn queue_reports<'a>(&mut self, server: &'a Server, now: Instant) -> BlockedReport<'a> {
        let node_id = self.connection.node_id();
        let mut reports = std::iter::from_fn(|| self.connection.poll_report(now));
        let report = reports.find_map(|it| server.committer.try_queue_report(node_id, it).err())?;
        Some(Box::pin(server.committer.queue_report(node_id, report)))
    }
}

pub fn get_replica_status<'a>(server: &Server, proxies: &'a ProxyDirectory) -> ReplicaStatus<'a> {
    ReplicaStatus {
        head: Some(server.state.head()),
        health: server.committer.get_health(),
        is_detached: server.replica.is_detached(),
        proxies,
    }
}

pub struct ClosedConnection {
    node_id: NodeId,
    timer: OfflineTimer,
    mailbox: Arc<Mailbox>,
}

impl ClosedConnection {
    /// Reports the node offline, unless it returns.
    pub async fn report_offline(self, server: &Server) {
        // A node that reconnects in a loop must not leave a task behind each time.
        tokio::select! {
            biased;
            () = self.mailbox.wait_until_superseded() => {}
            Ok(()) = wait_until_offline(server, self.timer) => {
                server.committer.queue_report(self.node_id, Report::Offline).await;
            }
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
