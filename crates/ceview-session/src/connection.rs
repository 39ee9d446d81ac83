//! An admitted node's session with its timers and limits.

mod records;

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::control::{
    ANSWER_TIMEOUT, ChunkId, ControllerMessage, IdentityProof, NodeMessage,
};
use ceview_model::{ControlPath, Head, NodeId, ProxyListener, ProxyOffer};
use ceview_proxy::ControllerCodec;
use ceview_rollout::{Notice, Report, Session, SessionEnd, SessionOutput, sanitize_error};

pub(crate) use self::records::is_shareable;
use crate::redirects::RedirectBackoff;
use crate::{ChunkStore, Health, ProxyDirectory, Receipt, ReceiptId, Route};

/// In each `REPORT_WINDOW`, one node may commit this many reports. A hub that returns asks for a
/// peering with thousands of nodes, so this slows a node down and does not refuse it.
const MAX_REPORTS_PER_WINDOW: usize = 4096;
const REPORT_WINDOW: Duration = Duration::from_secs(1);

/// Why the caller has to close a connection.
#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error(transparent)]
    Session(#[from] SessionEnd),
    #[error("the node sent another message than {expected}")]
    UnexpectedMessage { expected: &'static str },
    #[error("invalid identity proof")]
    InvalidProof,
    #[error("a short report has an invalid MAC")]
    InvalidReport,
    #[error("the node did not send within its timeout")]
    Silence,
    #[error("this controller cannot reach a leader")]
    Stalled,
}

/// What a connection has to know about its replica.
#[derive(Clone, Copy)]
pub struct ReplicaStatus<'a> {
    /// A head up to which the connection has been given every notice. `None` while
    /// [`crate::Mailbox::is_held`]: a heartbeat is then answered, and takes no update past the pacer.
    pub head: Option<Head>,
    pub health: Health,
    /// The replica has no leader, or cannot write its log.
    pub is_detached: bool,
    pub proxies: &'a ProxyDirectory,
}

/// What a `Hello` says about the connection.
#[derive(Default)]
pub(crate) struct NodeOptions {
    pub heartbeat_timeout: Duration,
    pub held_chunks: Vec<ChunkId>,
    pub lan_addresses: Vec<IpAddr>,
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
    redirect_backoff: RedirectBackoff,
    route: Route,
    /// What the acknowledgement of the last update confirms.
    receipt_id: Option<ReceiptId>,
    receipt: Option<Receipt>,
    /// The version of the directory, and the offer that the node has from it.
    proxy_offer: (Option<u64>, Option<Arc<ProxyOffer>>),
    is_offer_reachable: bool,
    /// Present if the node and its proxy exchange short records.
    codec: Option<ControllerCodec>,
}

impl Connection {
    pub(crate) fn new(
        session: Session,
        output: SessionOutput,
        options: NodeOptions,
        route: Route,
        now: Instant,
    ) -> Self {
        let mut connection = Self {
            session,
            output,
            reports: VecDeque::new(),
            report_window: (now, 0),
            offline_at: now + options.heartbeat_timeout,
            options,
            unsent: VecDeque::new(),
            acknowledged_byte_count: 0,
            redirect_backoff: RedirectBackoff::new(now),
            route,
            receipt_id: None,
            receipt: None,
            proxy_offer: (None, None),
            is_offer_reachable: false,
            codec: None,
        };
        let path = ControlPath {
            proxy_id: route.proxy.map(|proxy| proxy.node_id),
            has_frequent_heartbeats: !connection.is_metered(),
        };
        connection.output.reports.push(Report::Path(path));
        connection.confirm_answer(now);
        connection
    }

    pub fn node_id(&self) -> NodeId {
        self.session.node_id()
    }

    /// Only a metered node asks for a longer timeout than the one for an answer.
    pub fn is_metered(&self) -> bool {
        self.options.heartbeat_timeout > ANSWER_TIMEOUT
    }

    /// Returns whether the node could miss the end of this connection for longer than it stays live.
    pub fn needs_check_after_close(&self) -> bool {
        self.is_metered() && self.route.proxy.is_some()
    }

    /// Returns whether the node is connected directly although it should reach an offered proxy.
    pub fn is_bypassing_proxies(&self) -> bool {
        self.route.proxy.is_none() && self.is_offer_reachable
    }

    pub fn take_receipt(&mut self) -> Option<Receipt> {
        self.receipt.take()
    }

    /// Returns whether the caller stops reading, because reports wait for the next window.
    pub fn is_throttled(&self) -> bool {
        !self.reports.is_empty() && self.report_window.1 >= MAX_REPORTS_PER_WINDOW
    }

    /// Returns how many reports the caller has yet to take.
    pub fn count_reports(&self) -> usize {
        self.reports.len() + self.output.reports.len()
    }

    /// Takes the results of [`crate::Mailbox::take_notices`].
    pub fn handle_notices(
        &mut self,
        notices: impl Iterator<Item = Notice>,
        receipt_id: Option<ReceiptId>,
        now: Instant,
    ) -> Result<(), CloseReason> {
        let mut has_delta = false;
        for notice in notices {
            has_delta |= matches!(notice, Notice::Delta { .. });
            self.session.handle_notice(notice, &mut self.output)?;
        }
        if !has_delta {
            return Ok(());
        }
        self.receipt_id = receipt_id;
        let silence_timeout = self.session.get_silence_timeout(self.options.heartbeat_timeout);
        if silence_timeout < self.options.heartbeat_timeout {
            self.offline_at = self.offline_at.min(now + silence_timeout);
        }
        Ok(())
    }

    /// `verify` checks a proof against the channel binding of the connection. `take_redirect`
    /// returns a message of [`crate::Redirects`].
    pub fn handle_message(
        &mut self,
        message: NodeMessage,
        replica: ReplicaStatus<'_>,
        verify: impl Fn(&IdentityProof) -> bool,
        take_redirect: impl FnOnce() -> Option<ControllerMessage>,
        now: Instant,
    ) -> Result<(), CloseReason> {
        if matches!(&message, NodeMessage::OfferKeys(offer) if !verify(&offer.identity)) {
            return Err(CloseReason::InvalidProof);
        }
        let is_heartbeat = message == NodeMessage::Heartbeat;
        self.offline_at = now + self.options.heartbeat_timeout;
        if is_heartbeat && replica.health == Health::Stalled {
            return Err(CloseReason::Stalled);
        }
        match message {
            NodeMessage::Heartbeat if replica.is_detached => {
                self.output.messages.push(ControllerMessage::Detached)
            }
            NodeMessage::ProxyListener(listener) => self.report_listener(*listener),
            message => {
                let head = replica.head.unwrap_or(self.session.sent_head());
                self.session.handle_message(message, head, &mut self.output)?;
                if is_heartbeat {
                    self.confirm_answer(now);
                }
            }
        }
        self.offline_at = now + self.session.get_silence_timeout(self.options.heartbeat_timeout);
        self.record_acknowledgement(now);
        self.update_proxy_offer(replica.proxies);
        if is_heartbeat
            && self.route.proxy.is_none()
            && let Some(redirect) = self.redirect_backoff.poll_redirect(take_redirect, now)
        {
            self.output.messages.push(redirect);
        }
        Ok(())
    }

    /// Handles a heartbeat without answering it, for a caller whose send queue is full.
    pub fn record_heartbeat(&mut self, now: Instant) {
        self.offline_at = now + self.session.get_silence_timeout(self.options.heartbeat_timeout);
    }

    pub fn poll_timeout(&self) -> Instant {
        if self.is_throttled() { self.report_window.0 + REPORT_WINDOW } else { self.offline_at }
    }

    /// An early call is harmless. `read_progress` returns `None` if everything is acknowledged.
    pub fn handle_timeout(
        &mut self,
        read_progress: impl Fn() -> Option<SendProgress>,
        now: Instant,
    ) -> Result<(), CloseReason> {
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

    /// Splits the large messages into chunks, which [`Self::poll_message`] otherwise does.
    pub fn split_messages(&mut self, store: &ChunkStore) {
        // No queue keeps its capacity, because most connections are idle.
        for message in std::mem::take(&mut self.output.messages) {
            let is_view =
                matches!(message, ControllerMessage::Update(_) | ControllerMessage::Snapshot(_));
            let held =
                if is_view { std::mem::take(&mut self.options.held_chunks) } else { Vec::new() };
            match store.split_message(&message, &held) {
                Some(chunks) => self.unsent.extend(chunks),
                None => self.unsent.push_back(message),
            }
        }
    }

    pub fn poll_message(&mut self, store: &ChunkStore) -> Option<ControllerMessage> {
        self.split_messages(store);
        let codec = self.codec.as_mut().filter(|_| !self.unsent.is_empty());
        let message = codec.and_then(ControllerCodec::poll_announcement);
        let message = message.or_else(|| self.unsent.pop_front());
        if let Some((codec, message)) = self.codec.as_mut().zip(message.as_ref()) {
            codec.record_message(message);
        }
        if self.unsent.is_empty() {
            self.unsent = VecDeque::new();
        }
        message
    }

    pub fn poll_report(&mut self, now: Instant) -> Option<Report> {
        match self.reports.is_empty() {
            true => self.reports = std::mem::take(&mut self.output.reports).into(),
            false => self.reports.extend(self.output.reports.drain(..)),
        }
        if now >= self.report_window.0 + REPORT_WINDOW {
            self.report_window = (now, 0);
        }
        let count = &mut self.report_window.1;
        self.reports.pop_front_if(|_| *count < MAX_REPORTS_PER_WINDOW).inspect(|_| *count += 1)
    }

    /// Ends the answer to a `Hello` or a heartbeat that came through a proxy.
    fn confirm_answer(&mut self, now: Instant) {
        if let Some(proxy) = self.route.proxy {
            self.output.messages.pop_if(|message| *message == ControllerMessage::Heartbeat);
            let heartbeat_delay = proxy.get_heartbeat_delay(now);
            self.output.messages.push(ControllerMessage::Current { heartbeat_delay });
        }
    }

    fn record_acknowledgement(&mut self, now: Instant) {
        let is_acknowledged = !self.session.is_ack_pending();
        if let Some(id) = self.receipt_id.take_if(|_| is_acknowledged) {
            self.receipt = Some(Receipt { id, received_at: now });
        }
    }

    fn report_listener(&mut self, mut listener: ProxyListener) {
        listener.lan_addresses.truncate(ProxyListener::MAX_ADDRESS_COUNT);
        listener.public_addresses.truncate(ProxyListener::MAX_ADDRESS_COUNT);
        listener.error = listener.error.as_deref().map(sanitize_error);
        listener.observed_address = Some(self.route.remote_address);
        self.output.reports.push(Report::ProxyListener(Arc::new(listener)));
    }

    /// A node starts each connection with the offer from its last one, so the first is always sent.
    fn update_proxy_offer(&mut self, proxies: &ProxyDirectory) {
        let (version, sent_offer) = &mut self.proxy_offer;
        let addresses = &self.options.lan_addresses;
        if addresses.is_empty() || version.replace(proxies.version()) == Some(proxies.version()) {
            return;
        }
        let offer =
            proxies.build_offer(self.session.node_id(), addresses, self.route.remote_address);
        self.is_offer_reachable =
            proxies.is_offer_reachable(&offer, addresses, self.route.remote_address);
        if sent_offer.as_deref() != Some(&offer) {
            let offer = sent_offer.insert(Arc::new(offer)).clone();
            self.output.messages.push(ControllerMessage::Proxies(offer));
        }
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
/// replica. Nor does silence while this replica refuses nodes or is paused.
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
            Health::Committing { since } => Some(self.offline_at.max(since + ANSWER_TIMEOUT)),
        }
    }
}

#[cfg(test)]
mod tests;
