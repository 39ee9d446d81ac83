//! Moves messages between an admitted node's stream, its session and the report batcher.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use ceview_model::control::{ANSWER_TIMEOUT, ControllerMessage, NodeMessage};
use ceview_proto::{AcceptedNode, ChannelBinding, ControllerSideStream, StreamEvent};
use ceview_rollout::{Notice, Report, Session, SessionOutput};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Server;
use crate::mailbox::{Mailbox, MailboxClosed};

/// Each second, one node may commit this many reports. A hub that returns asks for a peering with
/// thousands of nodes, so this slows a node down and does not refuse it.
const MAX_REPORTS_PER_SECOND: usize = 4096;
/// The most that may wait for a node that does not read. An admission's snapshot is exempt.
const MAX_QUEUED_BYTES: usize = 1 << 20;

pub struct Connection {
    stream: ControllerSideStream,
    binding: ChannelBinding,
    session: Session,
    output: SessionOutput,
    mailbox: Arc<Mailbox>,
    notices: Vec<Notice>,
    heartbeat_timeout: Duration,
    /// When the node counts as offline unless it sends something.
    offline_at: Instant,
    /// The start of the current second, and the reports in it.
    report_window: (Instant, usize),
}

impl Connection {
    pub fn new(
        node: AcceptedNode,
        session: Session,
        output: SessionOutput,
        mailbox: Arc<Mailbox>,
        heartbeat_timeout: Duration,
    ) -> Self {
        let now = Instant::now();
        Self {
            stream: node.stream,
            binding: node.binding,
            session,
            output,
            mailbox,
            notices: Vec::new(),
            heartbeat_timeout,
            offline_at: now + heartbeat_timeout,
            report_window: (now, 0),
        }
    }

    /// Serves the node until the connection ends, and then reports it offline unless it returns.
    pub async fn run(mut self, server: &Server, permit: OwnedSemaphorePermit) {
        let node_id = self.session.node_id();
        let Err(reason) = self.exchange_messages(server).await;
        tracing::debug!(%node_id, %reason, "closed a node connection");
        let Self { stream, mailbox, heartbeat_timeout, offline_at, .. } = self;
        drop((stream, permit));
        mailbox.close(MailboxClosed::Disconnected);
        // No update reaches a closed connection, so none would shorten a long heartbeat timeout.
        let offline_at = offline_at.min(Instant::now() + ANSWER_TIMEOUT);

        // A node that reconnects in a loop must not leave a task behind each time.
        tokio::select! {
            biased;
            () = mailbox.wait_until_superseded() => {}
            Ok(()) = wait_until_offline(server, offline_at, heartbeat_timeout) => {
                server.batcher.report(node_id, Report::Offline).await;
            }
        }
    }

    async fn exchange_messages(
        &mut self,
        server: &Server,
    ) -> anyhow::Result<std::convert::Infallible> {
        // The timer is moved when it fires, and not with each message.
        let mut silence = std::pin::pin!(sleep(self.heartbeat_timeout));
        loop {
            self.dispatch_output(server).await;
            if self.offline_at < silence.deadline() {
                silence.as_mut().reset(self.offline_at);
            }
            let can_queue = self.stream.get_queued_bytes() < MAX_QUEUED_BYTES;
            tokio::select! {
                biased;
                () = self.mailbox.wait_until_ready(), if can_queue => self.handle_notices()?,
                event = self.stream.next_event() => match event? {
                    StreamEvent::Message(message) => self.handle_message(server, message, can_queue)?,
                    StreamEvent::Flushed => {}
                    StreamEvent::Closed => bail!("the node closed the connection"),
                },
                () = &mut silence => {
                    ensure!(Instant::now() < self.offline_at, "the node has gone silent");
                    silence.as_mut().reset(self.offline_at);
                }
            }
        }
    }

    fn handle_notices(&mut self) -> anyhow::Result<()> {
        self.mailbox.take(&mut self.notices)?;
        for notice in self.notices.drain(..) {
            let is_delta = matches!(notice, Notice::Delta { .. });
            self.session.handle_notice(notice, &mut self.output)?;
            let silence_timeout = self.session.get_silence_timeout(self.heartbeat_timeout);
            if is_delta && silence_timeout < self.heartbeat_timeout {
                self.offline_at = self.offline_at.min(Instant::now() + silence_timeout);
            }
        }
        self.notices.shrink_to(4);
        Ok(())
    }

    fn handle_message(
        &mut self,
        server: &Server,
        message: NodeMessage,
        can_queue: bool,
    ) -> anyhow::Result<()> {
        if let NodeMessage::OfferKeys(offer) = &message {
            ensure!(self.binding.verify_proof(&offer.identity), "invalid identity proof");
        }
        let is_heartbeat = message == NodeMessage::Heartbeat;
        let received_at = Instant::now();
        self.offline_at = received_at + self.heartbeat_timeout;
        if is_heartbeat {
            ensure!(*server.is_healthy.borrow(), "this controller cannot reach a leader");
            if !can_queue {
                return Ok(());
            }
        }
        let head = server.state.head();
        if can_queue {
            self.handle_notices()?;
        }
        self.session.handle_message(message, head, &mut self.output)?;
        self.offline_at = received_at + self.session.get_silence_timeout(self.heartbeat_timeout);
        if is_heartbeat && let Some(address) = server.redirects.take() {
            self.output.messages.push(ControllerMessage::Redirect { address });
        }
        Ok(())
    }

    async fn dispatch_output(&mut self, server: &Server) {
        for message in self.output.messages.drain(..) {
            self.stream.queue(&message);
        }
        for report in self.output.reports.drain(..) {
            let (started_at, count) = &mut self.report_window;
            *count += 1;
            if *count > MAX_REPORTS_PER_SECOND {
                sleep_until(*started_at + Duration::from_secs(1)).await;
                self.report_window = (Instant::now(), 0);
            }
            server.batcher.report(self.session.node_id(), report).await;
        }
    }
}

/// A closed connection does not show that the node is offline: it may be moving to another
/// replica. Nor does silence while this replica turns nodes away. Fails if the server stops.
async fn wait_until_offline(
    server: &Server,
    offline_at: Instant,
    heartbeat_timeout: Duration,
) -> Result<(), watch::error::RecvError> {
    let mut is_healthy = server.is_healthy.clone();
    let mut remaining = offline_at - Instant::now();
    while timeout(remaining, is_healthy.wait_for(|&is_healthy| !is_healthy)).await.is_ok() {
        is_healthy.wait_for(|&is_healthy| is_healthy).await?;
        remaining = heartbeat_timeout;
    }
    Ok(())
}
