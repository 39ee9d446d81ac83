//! An admitted node's session with its timers and limits.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::control::{
    ANSWER_TIMEOUT, ChunkId, ControllerMessage, IdentityProof, NodeMessage,
};
use ceview_model::{Head, NodeId};
use ceview_rollout::{Notice, Report, Session, SessionEnd, SessionOutput};

use crate::pings::Pings;
use crate::{ChunkStore, Health, Receipt, ReceiptId};

/// In each `REPORT_WINDOW`, one node may commit this many reports. A hub that returns asks for a
/// peering with thousands of nodes, so this slows a node down and does not refuse it.
const MAX_REPORTS_PER_WINDOW: usize = 4096;
const REPORT_WINDOW: Duration = Duration::from_secs(1);
/// A node can decline a redirect, and pays for the bytes of each.
const MIN_REDIRECT_INTERVAL: Duration = Duration::from_secs(60);
/// Linux delays a TCP ACK by 40 ms, and retransmits a lone segment only after 200 ms.
const LOSS_PROBE_DELAY: Duration = Duration::from_millis(50);

/// Why the caller has to close a connection.
#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error(transparent)]
    Session(#[from] SessionEnd),
    #[error("the node sent another message than {expected}")]
    UnexpectedMessage { expected: &'static str },
    #[error("invalid identity proof")]
    InvalidProof,
    #[error("the node did not send within its timeout")]
    Silence,
    #[error("this controller cannot reach a leader")]
    Stalled,
}

/// What a connection has to know about its replica.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaStatus {
    /// A head up to which the connection has been given every notice.
    pub head: Head,
    pub health: Health,
    /// The replica has no leader, or cannot write its log.
    pub is_detached: bool,
}

/// What a `Hello` says about the connection.
#[derive(Default)]
pub(crate) struct NodeOptions {
    pub heartbeat_timeout: Duration,

    pub held_chunks: Vec<ChunkId>,
}

/// A socket that holds bytes which the node's TCP has not acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct SendProgress {
    pub acknowledged_byte_count: u64,
    pub acknowledged_at: Instant,
}

/// After each input the caller sends [`Self::poll_message`] and commits [`Self::poll_report`].
/// It calls [`Self::handle_timeout`] at [`Self::poll_timeout`], and [`Self::close`] after an error.
pub struct Connection {
    session: Session,
    output: SessionOutput,
    /// The reports that wait for the next window.
    reports: VecDeque<Report>,
    /// The start of the current window, and the reports in it.
    report_window: (Instant, usize),
    options: NodeOptions,
    /// The messages that the caller has yet to take, with the large ones in chunks.
    unsent: VecDeque<ControllerMessage>,
    /// When the node counts as offline unless it sends something.
    offline_at: Instant,
    /// The socket's count at the last check for progress.
    acknowledged_byte_count: u64,
    redirects_at: Instant,
    pings: Pings,
    /// When to check that the node's TCP has the last update.
    probes_loss_at: Option<Instant>,
}

impl Connection {
    pub(crate) fn new(
        session: Session,
        output: SessionOutput,
        options: NodeOptions,
        now: Instant,
    ) -> Self {
        Self {
            session,
            output,
            reports: VecDeque::new(),
            report_window: (now, 0),
            offline_at: now + options.heartbeat_timeout,
            options,
            unsent: VecDeque::new(),
            acknowledged_byte_count: 0,
            redirects_at: now,
            pings: Pings::default(),
            probes_loss_at: None,
        }
    }

    pub fn node_id(&self) -> NodeId {
        self.session.node_id()
    }

    /// Only a metered node asks for a longer timeout than the one for an answer.
    pub fn is_metered(&self) -> bool {
        self.options.heartbeat_timeout > ANSWER_TIMEOUT
    }

    /// Asks the node to confirm the messages so far, for [`Self::take_receipt`].
    pub fn request_receipt(&mut self, id: ReceiptId, now: Instant) {
        self.pings.receipt_id = Some(id);
        self.send_ping(now);
    }

    pub fn take_receipt(&mut self) -> Option<Receipt> {
        self.pings.receipt.take()
    }

    /// Returns whether the caller stops reading, because reports wait for the next window.
    pub fn is_throttled(&self) -> bool {
        !self.reports.is_empty()
    }

    pub fn handle_notice(&mut self, notice: Notice, now: Instant) -> Result<(), CloseReason> {
        let is_delta = matches!(notice, Notice::Delta { .. });
        self.session.handle_notice(notice, &mut self.output)?;
        if is_delta {
            self.probes_loss_at =
                self.pings.round_trip_time.map(|it| now + it * 5 / 4 + LOSS_PROBE_DELAY);
        }
        let silence_timeout = self.session.get_silence_timeout(self.options.heartbeat_timeout);
        if is_delta && silence_timeout < self.options.heartbeat_timeout {
            self.offline_at = self.offline_at.min(now + silence_timeout);
        }
        Ok(())
    }

    /// `verify` checks a proof against the channel binding of the connection. `take_redirect`
    /// returns a message of [`crate::Redirects`].
    pub fn handle_message(
        &mut self,
        message: NodeMessage,
        replica: ReplicaStatus,
        verify: impl Fn(&IdentityProof) -> bool,
        take_redirect: impl FnOnce() -> Option<ControllerMessage>,
        now: Instant,
    ) -> Result<(), CloseReason> {
        if matches!(&message, NodeMessage::OfferKeys(offer) if !verify(&offer.identity)) {
            return Err(CloseReason::InvalidProof);
        }
        if message == NodeMessage::Pong {
            self.pings.handle_pong(now);
        }
        let is_heartbeat = message == NodeMessage::Heartbeat;
        self.offline_at = now + self.options.heartbeat_timeout;
        if is_heartbeat && replica.health == Health::Stalled {
            return Err(CloseReason::Stalled);
        }
        if is_heartbeat && replica.is_detached {
            self.output.messages.push(ControllerMessage::Detached);
        } else {
            self.session.handle_message(message, replica.head, &mut self.output)?;
        }
        self.offline_at = now + self.session.get_silence_timeout(self.options.heartbeat_timeout);
        if self.pings.needs_sample(is_heartbeat) {
            self.send_ping(now);
        }
        self.probes_loss_at.take_if(|_| !self.session.is_ack_pending());
        if is_heartbeat
            && self.redirects_at <= now
            && let Some(redirect) = take_redirect()
        {
            self.redirects_at = now + MIN_REDIRECT_INTERVAL;
            self.output.messages.push(redirect);
        }
        Ok(())
    }

    /// Handles a heartbeat without answering it, for a caller whose send queue is full.
    pub fn record_heartbeat(&mut self, now: Instant) {
        self.offline_at = now + self.session.get_silence_timeout(self.options.heartbeat_timeout);
    }

    pub fn poll_timeout(&self) -> Instant {
        if self.is_throttled() {
            self.report_window.0 + REPORT_WINDOW
        } else {
            self.probes_loss_at.map_or(self.offline_at, |time| time.min(self.offline_at))
        }
    }

    /// An early call is harmless. `read_progress` returns `None` if everything is acknowledged.
    pub fn handle_timeout(
        &mut self,
        read_progress: impl Fn() -> Option<SendProgress>,
        now: Instant,
    ) -> Result<(), CloseReason> {
        // The node's TCP reports the gap before a later segment, which triggers a retransmission.
        if self.probes_loss_at.take_if(|time| *time <= now).is_some() && read_progress().is_some() {
            self.send_ping(now);
        }
        if now < self.offline_at || self.is_throttled() {
            return Ok(());
        }
        // The kernel of a paused process answers too, but accepts no bytes once its buffer is full.
        if let Some(progress) = read_progress()
            && progress.acknowledged_byte_count > self.acknowledged_byte_count
        {
            self.acknowledged_byte_count = progress.acknowledged_byte_count;
            self.offline_at = self.offline_at.max(progress.acknowledged_at + ANSWER_TIMEOUT);
        }
        if now < self.offline_at { Ok(()) } else { Err(CloseReason::Silence) }
    }

    pub fn has_unsent_messages(&self) -> bool {
        !self.unsent.is_empty() || !self.output.messages.is_empty()
    }

    pub fn poll_message(&mut self, store: &ChunkStore) -> Option<ControllerMessage> {
        for message in self.output.messages.drain(..) {
            let is_view =
                matches!(message, ControllerMessage::Update(_) | ControllerMessage::Snapshot(_));
            let held =
                if is_view { std::mem::take(&mut self.options.held_chunks) } else { Vec::new() };
            match store.split_message(&message, &held) {
                Some(chunks) => self.unsent.extend(chunks),
                None => self.unsent.push_back(message),
            }
        }
        let message = self.unsent.pop_front();
        if self.unsent.is_empty() {
            self.unsent = VecDeque::new();
        }
        message
    }

    pub fn poll_report(&mut self, now: Instant) -> Option<Report> {
        self.reports.extend(self.output.reports.drain(..));
        if now >= self.report_window.0 + REPORT_WINDOW {
            self.report_window = (now, 0);
        }
        let count = &mut self.report_window.1;
        self.reports.pop_front_if(|_| *count < MAX_REPORTS_PER_WINDOW).inspect(|_| *count += 1)
    }

    fn send_ping(&mut self, now: Instant) {
        self.pings.record_ping(now);
        self.output.messages.push(ControllerMessage::Ping);
    }

    pub fn close(self, now: Instant) -> OfflineTimer {
        // No update reaches a closed connection, so none would shorten a long heartbeat timeout.
        let offline_at = self.offline_at.min(now + ANSWER_TIMEOUT);
        OfflineTimer {
            closed_at: now,
            offline_at,
            heartbeat_timeout: self.options.heartbeat_timeout,
        }
    }
}

/// When to report the node of a closed connection offline, unless it connects to this replica again.
///
/// A closed connection does not show that the node is offline: it may be moving to another
/// replica. Nor does silence while this replica refuses nodes.
#[derive(Clone, Copy, Debug)]
pub struct OfflineTimer {
    closed_at: Instant,
    offline_at: Instant,
    heartbeat_timeout: Duration,
}

impl OfflineTimer {
    pub fn get_deadline(&self, health: Health) -> Option<Instant> {
        match health {
            Health::Stalled => None,
            Health::Committing { since } if since > self.closed_at => {
                Some(since + self.heartbeat_timeout)
            }
            Health::Committing { .. } => Some(self.offline_at),
        }
    }
}
