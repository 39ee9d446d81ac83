//! The life cycle of one TCP connection.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use smoltcp::socket::tcp::{RecvError, State};
use smoltcp::wire::{TcpControl, TcpRepr};
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::adapter::SocketAdapter;
use super::engine::Engine;
use super::segment::Tuple;
use super::stop_notice::StopNotice;
use crate::SocketError;
use crate::ip::{Outbox, register_waker, wake_task};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(120);
/// An unanswered keepalive is repeated after a pseudorandom delay in this range, so that those that
/// overflowed a queue together do not leave together again.
const KEEPALIVE_RETRY_RANGE_MS: (u64, u64) = (10_000, 50_000);
/// The connection fails after this long without a segment from the peer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(600);
/// Limits how long a dropped stream waits for the peer's FIN.
const FIN_TIMEOUT: Duration = Duration::from_secs(60);
/// Drained buffers keep their memory for this long, in case more data follows.
const MEMORY_RELEASE_DELAY: Duration = Duration::from_secs(1);
/// Long enough for the delayed acknowledgement of a FIN, and far below smoltcp's 10 s TIME-WAIT.
const FINAL_ACK_DELAY: Duration = Duration::from_secs(1);
/// Every TCP accepts segments of this length, so a shorter one is not a full one.
const MIN_FULL_SEGMENT_LENGTH: usize = 536;

/// What the peer's segments show about the stream that it sends.
#[derive(Clone, Copy, Debug)]
pub struct InboundState {
    /// The peer's latest notice, or `None` if it supports none.
    pub notice: Option<StopNotice>,
    pub data_received_at: Option<Instant>,
    /// The latest data filled its segment, or earlier data is missing. The sender probably has more.
    pub is_backlogged: bool,
    /// When a segment last showed that the peer had neither data nor a FIN in flight.
    pub drained_at: Option<Instant>,
}

/// Who will read from the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Owner {
    /// A passive open whose handshake is not complete.
    Listener,
    /// A `TcpStream`, or the accept queue that will create one.
    Stream,
    /// The stream was dropped, and the connection is closing.
    None,
}

pub(super) struct Connection {
    pub tuple: Tuple,
    pub owner: Owner,
    /// The SYN-ACK waits for the application.
    pub is_deferred: bool,
    adapter: SocketAdapter,
    is_established: bool,
    error: Option<SocketError>,
    error_waker: Option<Waker>,
    /// smoltcp has one waker for sending, which the writer needs.
    acknowledgement_wakers: Vec<Waker>,
    /// The peer's whole stream has arrived, and stays readable after an error.
    pub has_received_fin: bool,
    abort_at: Option<Instant>,
    /// Data has passed through the buffers since their memory was last released.
    has_used_buffers: bool,
    release_at: Option<Instant>,
    /// Meaningful only in TIME-WAIT.
    time_wait_started_at: Instant,
    /// The time of the peer's last segment. smoltcp does not see every segment, so its own timeout
    /// serves only the handshake. Its keepalive has a byte that can replace a lost one.
    received_at: Instant,
    keepalive_at: Instant,
    /// This end's SYN has [`StopNotice::Supported`].
    pub supports_notices: bool,
    /// A notice, or a probe of a peer that supports none.
    pending_notice: Option<Vec<u8>>,
    peer_notice: Option<StopNotice>,
    notice_waker: Option<Waker>,
    data_received_at: Option<Instant>,
    drained_at: Option<Instant>,
    full_segment_length: usize,
    is_last_segment_full: bool,
}

impl Connection {
    /// Starts an active open if `owner` is `Stream`, or else waits for the SYN.
    pub fn new(tuple: Tuple, owner: Owner, mut engine: Engine, now: Instant) -> io::Result<Self> {
        let socket = engine.get_socket_mut();
        socket.set_timeout(Some(HANDSHAKE_TIMEOUT.into()));
        match owner {
            Owner::Stream => engine.connect(tuple)?,
            _ => socket.listen(tuple.local).map_err(io::Error::other)?,
        }
        Ok(Self {
            tuple,
            owner,
            is_deferred: false,
            adapter: SocketAdapter::new(tuple, engine, now),
            is_established: false,
            error: None,
            error_waker: None,
            acknowledgement_wakers: Vec::new(),
            has_received_fin: false,
            abort_at: None,
            has_used_buffers: false,
            release_at: None,
            time_wait_started_at: now,
            received_at: now,
            keepalive_at: now + KEEPALIVE_INTERVAL,
            supports_notices: false,
            pending_notice: None,
            peer_notice: None,
            notice_waker: None,
            data_received_at: None,
            drained_at: None,
            full_segment_length: MIN_FULL_SEGMENT_LENGTH,
            is_last_segment_full: false,
        })
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// Returns whether the connection neither sends nor accepts any more segments.
    pub fn is_finished(&self) -> bool {
        self.adapter.get_socket().remote_endpoint().is_none()
    }

    /// Returns whether a new SYN may take over the tuple.
    pub fn is_in_time_wait(&self) -> bool {
        self.get_state() == State::TimeWait
    }

    fn get_state(&self) -> State {
        self.adapter.get_socket().state()
    }

    /// Processes `segment`, which was parsed from `packet`. Returns how many bytes it has added to the
    /// inbound stream or acknowledged of the outbound one.
    pub fn handle_segment(
        &mut self,
        packet: &[u8],
        segment: &TcpRepr,
        outbox: &mut Outbox,
        now: Instant,
    ) -> usize {
        let previous_state = self.get_state();
        let previous_queue_lengths = self.get_queue_lengths();
        if previous_state != State::TimeWait {
            self.time_wait_started_at = now;
        }
        if self.adapter.handle_segment(packet, segment, outbox, now) {
            (self.received_at, self.keepalive_at) = (now, now + KEEPALIVE_INTERVAL);
            self.record_notice(packet, segment);
            if self.adapter.confirms_drain(segment) {
                self.drained_at = Some(now);
            }
        }
        let queue_lengths = self.get_queue_lengths();
        let received_length = queue_lengths.0.saturating_sub(previous_queue_lengths.0);
        if received_length > 0 {
            self.data_received_at = Some(now);
            self.full_segment_length = self.full_segment_length.max(segment.payload.len());
            self.is_last_segment_full = segment.payload.len() == self.full_segment_length;
        }
        let is_reset = segment.control == TcpControl::Rst;
        // Any other segment ends LAST-ACK only by acknowledging the FIN.
        if is_reset || previous_state != State::LastAck {
            self.handle_transition(previous_state, is_reset);
        }
        if self.is_acknowledged() {
            self.acknowledgement_wakers.drain(..).for_each(Waker::wake);
        }
        received_length + previous_queue_lengths.1.saturating_sub(queue_lengths.1)
    }

    /// Returns the number of unread and of unacknowledged bytes. A failure changes neither.
    pub fn get_queue_lengths(&self) -> (usize, usize) {
        let socket = self.adapter.get_socket();
        (socket.recv_queue(), socket.send_queue())
    }

    fn record_notice(&mut self, packet: &[u8], segment: &TcpRepr) {
        let notice = StopNotice::read_from(packet);
        let is_expected = match segment.control {
            TcpControl::Syn => notice == Some(StopNotice::Supported),
            _ => self.peer_notice.is_some(),
        };
        if self.supports_notices && is_expected && notice > self.peer_notice {
            self.peer_notice = notice;
            wake_task(&mut self.notice_waker);
        }
    }

    pub fn send_notice(&mut self, notice: StopNotice) {
        if self.peer_notice.is_some()
            && self.is_established
            && self.get_state() != State::Closed
            && let Some(mut packet) = self.adapter.build_duplicate_acknowledgement()
        {
            notice.write_to(&mut packet);
            self.pending_notice = Some(packet);
        }
    }

    pub fn send_probe(&mut self) {
        if self.peer_notice.is_none() && self.is_established && self.get_state() != State::Closed {
            self.pending_notice = self.adapter.build_keepalive();
        }
    }

    pub fn poll_notice(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.peer_notice >= Some(StopNotice::Stopping) {
            return Poll::Ready(());
        }
        self.notice_waker = Some(context.waker().clone());
        Poll::Pending
    }

    pub fn get_inbound_state(&self) -> InboundState {
        InboundState {
            notice: self.peer_notice,
            data_received_at: self.data_received_at,
            is_backlogged: self.is_last_segment_full || self.adapter.has_receive_gap(),
            drained_at: self.drained_at,
        }
    }

    /// Appends packets to `output`. Returns `false` if it stopped because of `max_count`.
    pub fn transmit(&mut self, output: &mut Vec<Vec<u8>>, max_count: usize, now: Instant) -> bool {
        self.abort_if_abandoned(now);
        self.release_idle_memory(now);
        let previous_state = self.get_state();
        self.handle_silence(output, now);
        output.extend(self.pending_notice.take());
        let first_index = output.len();
        if !self.is_suspended(now) {
            self.adapter.transmit(output, max_count, now);
        }
        if self.supports_notices && !self.is_established {
            output[first_index..].iter_mut().for_each(|it| StopNotice::Supported.write_to(it));
        }
        self.handle_transition(previous_state, false);
        output.len() < max_count
    }

    pub fn get_deadline(&mut self, now: Instant) -> Option<Instant> {
        let abort_at = self.abort_at.filter(|_| self.get_state() == State::FinWait2);
        let deadline = self.adapter.get_deadline(now).filter(|_| !self.is_suspended(now));
        [deadline, abort_at, self.release_at, self.get_silence_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_silence_deadline(&self) -> Option<Instant> {
        (self.is_established && self.adapter.get_socket().is_active())
            .then(|| self.keepalive_at.min(self.received_at + SILENCE_TIMEOUT))
    }

    /// Appends a keepalive to `output` or aborts the connection, if either is due.
    fn handle_silence(&mut self, output: &mut Vec<Vec<u8>>, now: Instant) {
        if self.get_silence_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        if now < self.received_at + SILENCE_TIMEOUT {
            let hash = BuildHasherDefault::<DefaultHasher>::new()
                .hash_one((self.tuple, now - self.received_at));
            let (min_ms, max_ms) = KEEPALIVE_RETRY_RANGE_MS;
            self.keepalive_at = now + Duration::from_millis(min_ms + hash % (max_ms - min_ms));
            output.extend(self.adapter.build_keepalive());
        } else {
            self.adapter.get_socket_mut().abort();
        }
    }

    /// smoltcp discards unread data when TIME-WAIT ends, so its timers stop until the stream is dropped.
    fn is_suspended(&self, now: Instant) -> bool {
        if self.is_deferred {
            return self.get_state() == State::SynReceived;
        }
        self.owner == Owner::Stream
            && self.is_in_time_wait()
            && now > self.time_wait_started_at + FINAL_ACK_DELAY
    }

    fn release_idle_memory(&mut self, now: Instant) {
        if self.release_at.take_if(|release_at| *release_at <= now).is_some() {
            self.has_used_buffers = !self.adapter.release_memory();
        } else if self.has_used_buffers && self.adapter.is_drained() {
            self.release_at.get_or_insert(now + MEMORY_RELEASE_DELAY);
        }
    }

    fn handle_transition(&mut self, previous_state: State, is_reset: bool) {
        let state = self.get_state();
        self.has_received_fin |= self.adapter.has_received_fin();
        if !self.is_established && matches!(state, State::Established | State::CloseWait) {
            self.is_established = true;
            self.adapter.get_socket_mut().set_timeout(None);
        }
        let was_open = !matches!(previous_state, State::Closed | State::TimeWait);
        // A reset returns a passive open to LISTEN.
        if was_open && (state == State::Closed || is_reset && state == State::Listen) {
            let remote = self.tuple.remote;
            let (kind, reason) = match (is_reset, self.is_established) {
                (true, false) => (ErrorKind::ConnectionRefused, "refused the connection"),
                (true, true) => (ErrorKind::ConnectionReset, "reset the connection"),
                (false, _) => (ErrorKind::TimedOut, "did not answer before the timeout"),
            };
            self.set_error(SocketError::new(kind, format_args!("{remote} {reason}")));
        }
    }

    /// Resets a connection without an owner if it receives data, or if the peer never closes it.
    fn abort_if_abandoned(&mut self, now: Instant) {
        if self.owner != Owner::None {
            return;
        }
        let has_expired = self.get_state() == State::FinWait2
            && *self.abort_at.get_or_insert(now + FIN_TIMEOUT) <= now;
        if has_expired || self.adapter.get_socket().can_recv() {
            self.adapter.get_socket_mut().abort();
        }
    }

    /// Sends a reset, and reports `error` to the stream.
    pub fn abort(&mut self, error: SocketError) {
        if !matches!(self.get_state(), State::Closed | State::TimeWait) {
            self.set_error(error);
            self.adapter.get_socket_mut().abort();
        }
    }

    /// Returns a reset that repeats that of a subsequent [`Self::abort`], if that would send one.
    pub fn build_reset(&self) -> Option<Vec<u8>> {
        self.adapter.build_reset().filter(|_| self.adapter.get_socket().is_active())
    }

    /// Sends a FIN after the buffered data.
    pub fn close(&mut self) {
        match self.is_deferred || (self.owner == Owner::None && self.adapter.is_fin_withheld()) {
            true => self.adapter.get_socket_mut().abort(),
            false => self.adapter.close(),
        }
    }

    pub fn withhold_fin(&mut self) -> bool {
        self.adapter.withhold_fin()
    }

    fn set_error(&mut self, error: SocketError) {
        self.error = Some(error);
        wake_task(&mut self.error_waker);
        self.acknowledgement_wakers.drain(..).for_each(Waker::wake);
    }

    pub fn poll_error(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        self.error_waker = Some(context.waker().clone());
        self.check_error().err().map_or(Poll::Pending, Poll::Ready)
    }

    pub fn check_error(&self) -> io::Result<()> {
        self.error.clone().map_or(Ok(()), |error| Err(error.into()))
    }

    pub fn poll_established(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_established {
            return Poll::Ready(Ok(()));
        }
        self.check_error()?;
        self.adapter.get_socket_mut().register_send_waker(context.waker());
        Poll::Pending
    }

    pub fn poll_acknowledged(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.check_error()?;
        if self.is_acknowledged() {
            return Poll::Ready(Ok(()));
        }
        if self.get_state() == State::Closed {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        register_waker(&mut self.acknowledgement_wakers, context.waker());
        Poll::Pending
    }

    /// Returns whether neither data nor a FIN waits for an acknowledgement.
    fn is_acknowledged(&self) -> bool {
        self.adapter.get_socket().send_queue() == 0
            && !self.adapter.is_close_pending()
            && !matches!(self.get_state(), State::FinWait1 | State::Closing | State::LastAck)
    }

    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_remaining = buffer.remaining();
        loop {
            let result = self.adapter.receive_bytes(buffer);
            let is_done = buffer.remaining() < initial_remaining || initial_remaining == 0;
            return match result {
                // The ring buffer can hold a second contiguous part.
                Ok(1..) => {
                    self.has_used_buffers = true;
                    continue;
                }
                _ if is_done => Poll::Ready(Ok(())),
                Ok(0) => {
                    self.adapter.get_socket_mut().register_recv_waker(context.waker());
                    Poll::Pending
                }
                Err(RecvError::Finished) => Poll::Ready(Ok(())),
                Err(RecvError::InvalidState) => {
                    Poll::Ready(self.check_error().and(Err(ErrorKind::NotConnected.into())))
                }
            };
        }
    }

    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.check_error()?;
        if self.adapter.is_close_pending() {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let socket = self.adapter.get_socket_mut();
        let length = socket.send_slice(bytes).map_err(|_| ErrorKind::BrokenPipe)?;
        if length == 0 && !bytes.is_empty() {
            socket.register_send_waker(context.waker());
            return Poll::Pending;
        }
        self.has_used_buffers = true;
        Poll::Ready(Ok(length))
    }
}
