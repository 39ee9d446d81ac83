//! The TCP types that applications hold.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddrV4;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;

use super::connection::{Connection, InboundState, Owner};
use super::segment::Tuple;
use super::stop_notice::StopNotice;
use super::table::ConnectionId;
use crate::driver::is_unicast;
use crate::{SocketError, Stack};

/// A stopping stack repeats its resets in batches at this interval, which takes at most 0.8 s.
const RESET_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RESET_BATCH_COUNT: usize = 80;

impl Stack {
    /// Opens a connection to `remote` from the address in use.
    pub async fn connect(&self, remote: SocketAddrV4) -> io::Result<TcpStream> {
        if !is_unicast(*remote.ip()) {
            let message = format!("cannot connect to {remote}: it is not a unicast address");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        let stream = {
            let state = &mut *self.lock();
            let id =
                state.tcp.connect(state.select_source(*remote.ip())?, remote, state.outbox.mtu)?;
            state.outbox.wake_driver();
            TcpStream { stack: self.clone(), id, tuple: state.tcp.get_connection(id).tuple }
        };
        poll_fn(|context| self.lock().tcp.get_connection(stream.id).poll_established(context))
            .await?;
        Ok(stream)
    }

    /// Tells the peers of later connections that the owner of each stream answers a [`StopNotice`].
    pub fn enable_stop_notices(&self) {
        self.lock().tcp.supports_notices = true;
    }

    /// Returns how many bytes all connections have received or have had acknowledged.
    pub fn get_transferred_length(&self) -> u64 {
        self.lock().tcp.transferred_length
    }

    /// Accepts no new connection. A peer's SYN gets no answer, so its retransmission can reach the node's
    /// next process. [`Self::reset_connections`] repeats the resets of the aborts from now on.
    pub fn stop_accepting(&self) {
        self.lock().tcp.is_stopping = true;
    }

    /// Resets every connection, opens no new one, and returns once the driver has taken the resets. Peers
    /// of a node that stops without this notice only when their next segment or keepalive goes unanswered.
    /// Each reset is sent twice: in one burst, and then paced, because the burst can overflow a queue.
    pub async fn reset_connections(&self) {
        let resets = {
            let mut state = self.lock();
            let resets = state.tcp.take_resets();
            state.tcp.fail_all(&SocketError::new_stopped());
            state.outbox.wake_driver();
            resets
        };
        let is_pending = || {
            let state = self.lock();
            !state.is_stopped && state.tcp.has_scheduled_connections()
        };
        while is_pending() {
            tokio::task::yield_now().await;
        }
        let mut interval = tokio::time::interval(RESET_BATCH_INTERVAL);
        interval.tick().await;
        for batch in resets.chunks(resets.len().div_ceil(MAX_RESET_BATCH_COUNT).max(1)) {
            batch.iter().for_each(|reset| self.lock().outbox.push_packet(reset.clone()));
            interval.tick().await;
        }
    }

    /// Listens on `port` on every address of the node. Port 0 selects a free one.
    pub fn listen(&self, port: u16) -> io::Result<TcpListener> {
        self.open_listener(port, false)
    }

    /// Like [`Self::listen`], but a connection is accepted at its SYN. The peer's connect waits for
    /// [`TcpStream::complete_handshake`], and is refused if the stream is dropped first.
    pub fn listen_deferred(&self, port: u16) -> io::Result<TcpListener> {
        self.open_listener(port, true)
    }

    fn open_listener(&self, port: u16, is_deferred: bool) -> io::Result<TcpListener> {
        let mut state = self.lock();
        state.ensure_running()?;
        Ok(TcpListener { port: state.tcp.listen(port, is_deferred)?, stack: self.clone() })
    }
}

/// Accepts connections. Dropping it resets those that are not yet accepted.
pub struct TcpListener {
    stack: Stack,
    port: u16,
}

impl TcpListener {
    pub fn local_port(&self) -> u16 {
        self.port
    }

    /// Returns the next established connection. Fails only when the node stops. Cancel safe.
    pub async fn accept(&self) -> io::Result<TcpStream> {
        coop::cooperative(poll_fn(|context| {
            let mut state = self.stack.lock();
            state.ensure_running()?;
            let id = ready!(state.tcp.poll_accept(self.port, context));
            let tuple = state.tcp.get_connection(id).tuple;
            Poll::Ready(Ok(TcpStream { stack: self.stack.clone(), id, tuple }))
        }))
        .await
    }
}

impl Drop for TcpListener {
    fn drop(&mut self) {
        let mut state = self.stack.lock();
        state.tcp.close_listener(self.port);
        state.outbox.wake_driver();
    }
}

/// A TCP connection. Its addresses never change, even when a renumber retires them.
///
/// `shutdown` closes the sending direction only. Dropping the stream sends the buffered data and
/// then closes it, or resets it if received data is unread.
pub struct TcpStream {
    stack: Stack,
    id: ConnectionId,
    tuple: Tuple,
}

impl TcpStream {
    pub fn local_addr(&self) -> SocketAddrV4 {
        self.tuple.local
    }

    pub fn peer_addr(&self) -> SocketAddrV4 {
        self.tuple.remote
    }

    /// Answers the SYN of a connection from [`Stack::listen_deferred`], before any read or write.
    pub async fn complete_handshake(&self) -> io::Result<()> {
        self.update_connection(|connection| connection.is_deferred = false);
        poll_fn(|context| self.poll_connection(context, Connection::poll_established)).await
    }

    /// Waits until the peer has acknowledged every written byte, and the FIN after a shutdown. No
    /// kernel sends buffered data for this stack, so a program calls this before it exits.
    pub async fn wait_until_acknowledged(&self) -> io::Result<()> {
        poll_fn(|context| self.poll_connection(context, Connection::poll_acknowledged)).await
    }

    /// Waits until the connection is reset, refused or timed out. A read does not report that once
    /// the peer has closed its direction. One task at a time can wait.
    pub async fn wait_for_error(&self) -> io::Error {
        poll_fn(|context| self.poll_connection(context, Connection::poll_error)).await
    }

    /// Returns whether the peer's whole stream has arrived. It stays readable after an error.
    pub fn has_received_fin(&self) -> bool {
        self.stack.lock().tcp.get_connection(self.id).has_received_fin
    }

    /// Returns how many written bytes the peer has not acknowledged, also after an error.
    pub fn get_unacknowledged_length(&self) -> usize {
        self.stack.lock().tcp.get_connection(self.id).get_queue_lengths().1
    }

    pub fn get_inbound_state(&self) -> InboundState {
        self.stack.lock().tcp.get_connection(self.id).get_inbound_state()
    }

    /// Sends `notice` once, if both ends support notices. The caller repeats it, because it can be lost.
    pub fn send_stop_notice(&self, notice: StopNotice) {
        self.update_connection(|connection| connection.send_notice(notice));
    }

    /// Sends one keepalive to a peer without notices, whose answer can set [`InboundState::drained_at`].
    /// Linux answers at most twice a second, and this stack once.
    pub fn send_probe(&self) {
        self.update_connection(Connection::send_probe);
    }

    /// Waits until the peer has announced a stop. One task at a time can wait.
    pub async fn wait_for_stop_notice(&self) {
        poll_fn(|context| self.stack.lock().tcp.get_connection(self.id).poll_notice(context)).await
    }

    /// Sends the buffered data without a FIN, also after a shutdown, and makes a drop reset the
    /// connection. Returns `false`, and changes nothing, if the FIN may already have been sent.
    pub fn withhold_fin(&self) -> bool {
        self.update_connection(Connection::withhold_fin)
    }

    /// Discards unsent data and resets the connection.
    pub fn abort(&self) {
        let error = SocketError::new(ErrorKind::ConnectionAborted, "the connection was aborted");
        self.stack.lock().tcp.keep_reset(self.id);
        self.update_connection(|connection| connection.abort(error));
    }

    fn update_connection<T>(&self, update: impl FnOnce(&mut Connection) -> T) -> T {
        let mut state = self.stack.lock();
        let result = update(state.tcp.get_connection(self.id));
        state.tcp.schedule(self.id);
        state.outbox.wake_driver();
        result
    }

    /// Runs `poll`, and wakes the driver if it made progress.
    fn poll_connection<T>(
        &self,
        context: &mut Context<'_>,
        poll: impl FnOnce(&mut Connection, &mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let budget = ready!(coop::poll_proceed(context));
        let mut state = self.stack.lock();
        let result = ready!(poll(state.tcp.get_connection(self.id), context));
        budget.made_progress();
        state.tcp.schedule(self.id);
        state.outbox.wake_driver();
        Poll::Ready(result)
    }
}

impl AsyncRead for TcpStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut &*self).poll_read(context, buffer)
    }
}

impl AsyncRead for &TcpStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_connection(context, |connection, context| connection.poll_read(context, buffer))
    }
}

impl AsyncWrite for TcpStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut &*self).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut &*self).poll_shutdown(context)
    }
}

impl AsyncWrite for &TcpStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_connection(context, |connection, context| connection.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.update_connection(|connection| {
            connection.close();
            connection.check_error()
        }))
    }
}

impl Drop for TcpStream {
    fn drop(&mut self) {
        self.update_connection(|connection| {
            connection.owner = Owner::None;
            connection.close();
        });
    }
}

impl std::fmt::Debug for TcpStream {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "TcpStream({} -> {})", self.tuple.local, self.tuple.remote)
    }
}
