//! The life cycle of one TCP connection.

use std::io::{self, ErrorKind};
use std::task::{Context, Poll};
use std::time::Duration;

use smoltcp::socket::tcp::{RecvError, State};
use smoltcp::wire::{TcpControl, TcpRepr};
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::engine::Engine;
use super::segment::Tuple;
use crate::SocketError;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(120);
/// The connection fails after this long without a segment from the peer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(600);
/// Limits how long a dropped stream waits for the peer's FIN.
const FIN_TIMEOUT: Duration = Duration::from_secs(60);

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
    engine: Engine,
    is_established: bool,
    has_received_reset: bool,
    error: Option<SocketError>,
    abort_at: Option<Instant>,
}

impl Connection {
    /// Starts an active open if `owner` is `Stream`, or else waits for the SYN.
    pub fn new(tuple: Tuple, owner: Owner, mut engine: Engine) -> io::Result<Self> {
        let socket = engine.get_socket_mut();
        socket.set_timeout(Some(HANDSHAKE_TIMEOUT.into()));
        match owner {
            Owner::Stream => engine.connect(tuple)?,
            _ => socket.listen(tuple.local).map_err(io::Error::other)?,
        }
        Ok(Self {
            tuple,
            owner,
            engine,
            is_established: false,
            has_received_reset: false,
            error: None,
            abort_at: None,
        })
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// Returns whether the connection neither sends nor accepts any more segments.
    pub fn is_finished(&self) -> bool {
        self.engine.get_socket().remote_endpoint().is_none()
    }

    /// Returns whether a new SYN may take over the tuple.
    pub fn is_in_time_wait(&self) -> bool {
        self.get_state() == State::TimeWait
    }

    fn get_state(&self) -> State {
        self.engine.get_socket().state()
    }

    /// Processes `segment`, which was parsed from `packet`. Returns the immediate reply, if any.
    pub fn handle_segment(
        &mut self,
        packet: &[u8],
        segment: &TcpRepr,
        now: Instant,
    ) -> Option<Vec<u8>> {
        let previous_state = self.get_state();
        let reply = self.engine.handle_packet(packet, now);
        self.has_received_reset = segment.control == TcpControl::Rst;
        self.handle_transition(previous_state);
        self.has_received_reset = false;
        reply
    }

    /// Appends packets to `output`. Returns `false` if it stopped because of `max_count`.
    pub fn transmit(&mut self, output: &mut Vec<Vec<u8>>, max_count: usize, now: Instant) -> bool {
        self.abort_if_abandoned(now);
        let previous_state = self.get_state();
        while output.len() < max_count && self.engine.transmit(output, now) {}
        self.handle_transition(previous_state);
        output.len() < max_count
    }

    pub fn get_deadline(&mut self, now: Instant) -> Option<Instant> {
        [self.engine.get_deadline(now), self.abort_at].into_iter().flatten().min()
    }

    fn handle_transition(&mut self, previous_state: State) {
        let state = self.get_state();
        if !self.is_established && matches!(state, State::Established | State::CloseWait) {
            self.is_established = true;
            let socket = self.engine.get_socket_mut();
            socket.set_timeout(Some(SILENCE_TIMEOUT.into()));
            socket.set_keep_alive(Some(KEEPALIVE_INTERVAL.into()));
        }
        let was_open = !matches!(previous_state, State::Closed | State::TimeWait | State::LastAck);
        if was_open && state == State::Closed {
            let remote = self.tuple.remote;
            let (kind, reason) = match (self.has_received_reset, self.is_established) {
                (true, false) => (ErrorKind::ConnectionRefused, "refused the connection"),
                (true, true) => (ErrorKind::ConnectionReset, "reset the connection"),
                (false, _) => (ErrorKind::TimedOut, "did not answer before the timeout"),
            };
            self.error = Some(SocketError::new(kind, format_args!("{remote} {reason}")));
        }
    }

    /// Resets a connection without an owner if it receives data, or if the peer never closes it.
    fn abort_if_abandoned(&mut self, now: Instant) {
        if self.owner != Owner::None {
            return;
        }
        let has_expired = self.get_state() == State::FinWait2
            && *self.abort_at.get_or_insert(now + FIN_TIMEOUT) <= now;
        if has_expired || self.engine.get_socket().can_recv() {
            self.engine.get_socket_mut().abort();
        }
    }

    /// Sends a reset, and reports `error` to the stream.
    pub fn abort(&mut self, error: SocketError) {
        if !matches!(self.get_state(), State::Closed | State::TimeWait) {
            self.error = Some(error);
        }
        self.engine.get_socket_mut().abort();
    }

    /// Sends a FIN after the buffered data.
    pub fn close(&mut self) {
        self.engine.get_socket_mut().close();
    }

    pub fn check_error(&self) -> io::Result<()> {
        self.error.clone().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Ready once the connection has failed.
    pub fn poll_error(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        if let Err(error) = self.check_error() {
            return Poll::Ready(error);
        }
        self.engine.get_socket_mut().register_send_waker(context.waker());
        Poll::Pending
    }

    pub fn poll_established(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_established { Poll::Ready(Ok(())) } else { self.poll_error(context).map(Err) }
    }

    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.engine.get_socket_mut();
        let initial_remaining = buffer.remaining();
        loop {
            let result = socket.recv(|bytes| {
                let length = bytes.len().min(buffer.remaining());
                buffer.put_slice(&bytes[..length]);
                (length, length)
            });
            let is_done = buffer.remaining() < initial_remaining || initial_remaining == 0;
            return match result {
                // The ring buffer can hold a second contiguous part.
                Ok(1..) => continue,
                _ if is_done => Poll::Ready(Ok(())),
                Ok(0) => {
                    socket.register_recv_waker(context.waker());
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
        let socket = self.engine.get_socket_mut();
        let length = socket.send_slice(bytes).map_err(|_| ErrorKind::BrokenPipe)?;
        if length == 0 && !bytes.is_empty() {
            socket.register_send_waker(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(Ok(length))
    }
}
