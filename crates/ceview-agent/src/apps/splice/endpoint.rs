//! One interface to a kernel TCP connection and a mesh connection.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::ready;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::SetOnce;

use super::input_progress::ReceiveCounters;
use super::reset_on_close;

pub(super) const CHUNK_SIZE: usize = 64 << 10;
/// The local end can be on another machine. Like a mesh connection, it fails after 10 min of silence.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(120))
    .with_interval(Duration::from_secs(30))
    .with_retries(16);
/// The kernel's shortest intervals. It sends the first probe at once if the connection has been silent.
const STOP_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(1)).with_interval(Duration::from_secs(1));
/// The interval between two checks of a kernel's send queue doubles within this range.
const DELIVERY_POLL_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_millis(1), Duration::from_millis(200));

pub(super) trait Endpoint: Sync {
    /// Returns an empty chunk only after a FIN. Data that preceded a failure stays readable.
    /// Allocates for each attempt, so that an idle connection holds no buffer.
    fn read_chunk(&self) -> impl Future<Output = io::Result<Vec<u8>>> + Send;

    /// Writes at least one of `bytes`, and returns how many. A cancelled call has written none.
    fn write_bytes(&self, bytes: &[u8]) -> impl Future<Output = io::Result<usize>> + Send;

    fn shut_down(&self) -> impl Future<Output = io::Result<()>> + Send;

    /// Suppresses the FIN of `shut_down`, because no reset is reported once both ends have sent one.
    /// Returns `false` if the FIN may already have been sent.
    fn withhold_fin(&self) -> bool;

    /// Waits until a reset would discard neither data nor a FIN. It need not end on a failure.
    fn wait_until_delivered(&self) -> impl Future<Output = ()> + Send;

    /// Returns once the connection has failed, whether or not another call has reported that.
    fn wait_for_failure(&self) -> impl Future<Output = io::Error> + Send;

    /// Returns `false` if the failure is known to have come before the peer's FIN.
    fn can_be_complete(&self) -> bool;
}

impl Endpoint for ceview_stack::TcpStream {
    async fn read_chunk(mut self: &Self) -> io::Result<Vec<u8>> {
        poll_fn(|context| {
            let mut chunk = Vec::with_capacity(CHUNK_SIZE);
            let result = ready!(pin!((&mut self).read_buf(&mut chunk)).poll(context));
            result.map(|_| chunk).into()
        })
        .await
    }

    async fn write_bytes(mut self: &Self, bytes: &[u8]) -> io::Result<usize> {
        (&mut self).write(bytes).await
    }

    async fn shut_down(mut self: &Self) -> io::Result<()> {
        (&mut self).shutdown().await
    }

    fn withhold_fin(&self) -> bool {
        ceview_stack::TcpStream::withhold_fin(self)
    }

    async fn wait_until_delivered(&self) {
        let _ = self.wait_until_acknowledged().await;
    }

    async fn wait_for_failure(&self) -> io::Error {
        self.wait_for_error().await
    }

    fn can_be_complete(&self) -> bool {
        self.has_received_fin()
    }
}

/// A kernel connection that is reset unless it is closed, also if this process is killed.
pub(super) struct LocalStream {
    stream: TcpStream,
    /// The kernel reports an error once, and a later read gets a plain end even without a FIN. For a
    /// reset that follows a FIN it reports `BrokenPipe`, unless both ends have sent one.
    reported_error: SetOnce<ErrorKind>,
    has_sent_fin: AtomicBool,
    is_fin_withheld: AtomicBool,
    read_length: AtomicU64,
}

/// What a [`LocalStream`] has done about its FIN.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FinState {
    is_sent: bool,
    is_withheld: bool,
}

impl LocalStream {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        reset_on_close(&stream);
        SockRef::from(&stream).set_out_of_band_inline(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
        Ok(Self {
            stream,
            reported_error: SetOnce::new(),
            has_sent_fin: AtomicBool::new(false),
            is_fin_withheld: AtomicBool::new(false),
            read_length: AtomicU64::new(0),
        })
    }

    /// Takes the connection out of its runtime.
    pub fn into_parts(self) -> io::Result<(std::net::TcpStream, FinState)> {
        let (is_sent, is_withheld) =
            (self.has_sent_fin.into_inner(), self.is_fin_withheld.into_inner());
        Ok((self.stream.into_std()?, FinState { is_sent, is_withheld }))
    }

    pub fn from_parts(socket: std::net::TcpStream, fin: FinState) -> io::Result<Self> {
        Ok(Self {
            stream: TcpStream::from_std(socket)?,
            reported_error: SetOnce::new(),
            has_sent_fin: fin.is_sent.into(),
            is_fin_withheld: fin.is_withheld.into(),
            read_length: AtomicU64::new(0),
        })
    }

    pub fn close(self) -> io::Result<()> {
        SockRef::from(&self.stream).set_linger(None)
    }

    pub fn reset(self) {
        reset_on_close(&self.stream);
    }

    fn record_error(&self, error: io::Error) -> io::Error {
        let _ = self.reported_error.set(error.kind());
        error
    }

    pub fn has_sent_fin(&self) -> bool {
        self.has_sent_fin.load(Ordering::Relaxed)
    }

    /// Returns whether the kernel has the end of the stream, which can be behind unread data.
    pub fn has_received_fin(&self) -> bool {
        poll_socket(&self.stream, libc::POLLRDHUP).unwrap_or(false)
    }

    /// Asks the kernel, because the runtime's knowledge can be older.
    pub fn is_readable(&self) -> bool {
        poll_socket(&self.stream, libc::POLLIN).unwrap_or(false)
    }

    pub fn get_unread_length(&self) -> usize {
        rustix::io::ioctl_fionread(&self.stream).map_or(0, |length| length as usize)
    }

    /// Returns how many bytes this process has read.
    pub fn get_read_length(&self) -> u64 {
        self.read_length.load(Ordering::Relaxed)
    }

    /// Returns whether more than `read_length` bytes have arrived, whether or not they were read.
    pub fn has_input_beyond(&self, read_length: u64) -> bool {
        self.get_read_length() > read_length || self.get_unread_length() > 0
    }

    pub fn is_loopback(&self) -> bool {
        self.stream.peer_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback())
    }

    /// Makes the kernel probe the other end after each second of silence, or restores the usual interval.
    pub fn set_probing(&self, is_probing: bool) {
        let keepalive = if is_probing { &STOP_KEEPALIVE } else { &KEEPALIVE };
        let _ = SockRef::from(&self.stream).set_tcp_keepalive(keepalive);
    }

    /// A counter that the kernel lacks is 0.
    pub fn get_receive_counters(&self) -> ReceiveCounters {
        // The start of `struct tcp_info` in `linux/tcp.h`, of which `libc` has too few fields.
        let mut info = [0_u8; 160];
        let (descriptor, mut length) = (self.stream.as_raw_fd(), info.len() as libc::socklen_t);
        let value = info.as_mut_ptr().cast();
        // SAFETY: the descriptor is open, and `value` points to `length` bytes.
        unsafe {
            libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, value, &raw mut length)
        };
        let read_u32 =
            |offset: usize| u32::from_ne_bytes(std::array::from_fn(|it| info[offset + it]));
        ReceiveCounters {
            send_segment_length: read_u32(16),
            segment_length: read_u32(20),
            data_age: Duration::from_millis(read_u32(52).into()),
            byte_count: u64::from_ne_bytes(std::array::from_fn(|it| info[128 + it])),
            segment_count: read_u32(140),
            data_segment_count: read_u32(152),
        }
    }

    /// A FIN counts as data. The result stays the same after a failure.
    pub fn has_unacknowledged_data(&self) -> bool {
        let (descriptor, mut byte_count): (_, libc::c_int) = (self.stream.as_raw_fd(), 0);
        // SAFETY: the descriptor is open, and this request writes one `c_int`.
        let status = unsafe { libc::ioctl(descriptor, libc::TIOCOUTQ, &raw mut byte_count) };
        status == 0 && byte_count > 0
    }

    /// Waits until the kernel has sent every written byte, or the connection has failed.
    async fn wait_until_sent(&self) -> io::Result<()> {
        SockRef::from(&self.stream).set_tcp_notsent_lowat(1)?;
        // A poll that finds the socket unwritable also requests the kernel's next notification.
        let check_writable = || match poll_socket(&self.stream, libc::POLLOUT)? {
            true => Ok(()),
            false => Err(ErrorKind::WouldBlock.into()),
        };
        self.stream.async_io(Interest::WRITABLE, check_writable).await
    }

    /// Waits for an error that no call has reported.
    async fn wait_for_pending_error(&self) -> io::Error {
        if let Err(error) = self.stream.ready(Interest::ERROR).await {
            return self.record_error(error);
        }
        // The error does not tell CLOSING or LAST-ACK from FIN-WAIT-1. It stays pending, so that the
        // last read does.
        if self.has_sent_fin.load(Ordering::Relaxed) && self.has_unacknowledged_data() {
            return ErrorKind::ConnectionReset.into();
        }
        let error = self.stream.take_error().unwrap_or_else(Some);
        self.record_error(error.unwrap_or_else(|| ErrorKind::ConnectionReset.into()))
    }
}

/// Returns whether `socket` has one of `events` or has failed, without waiting.
fn poll_socket(socket: &TcpStream, events: libc::c_short) -> io::Result<bool> {
    let mut request = libc::pollfd { fd: socket.as_raw_fd(), events, revents: 0 };
    // SAFETY: the descriptor is open, and `request` is one valid entry.
    match unsafe { libc::poll(&raw mut request, 1, 0) } {
        count @ 0.. => Ok(count > 0),
        _ => Err(io::Error::last_os_error()),
    }
}

impl Endpoint for LocalStream {
    /// `AsyncRead` takes a short read for an empty socket, but a read also stops at an urgent byte.
    async fn read_chunk(&self) -> io::Result<Vec<u8>> {
        let read_chunk = || {
            let mut chunk = Vec::with_capacity(CHUNK_SIZE);
            let length = self.stream.try_read_buf(&mut chunk)?;
            self.read_length.fetch_add(length as u64, Ordering::Relaxed);
            Ok(chunk)
        };
        loop {
            match self.stream.readable().await.and_then(|()| read_chunk()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(chunk) if chunk.is_empty() && !self.can_be_complete() => {
                    return Err(ErrorKind::ConnectionReset.into());
                }
                result => return result.map_err(|error| self.record_error(error)),
            }
        }
    }

    async fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            match self.stream.writable().await.and_then(|()| self.stream.try_write(bytes)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result.map_err(|error| self.record_error(error)),
            }
        }
    }

    /// Fails only if the FIN is withheld or the connection has failed, whose error stays pending.
    async fn shut_down(&self) -> io::Result<()> {
        if self.has_sent_fin.load(Ordering::Relaxed) {
            return Ok(());
        }
        let socket = SockRef::from(&self.stream);
        // The kernel has the whole stream, and then delivers it even if this process ends.
        if self.has_unacknowledged_data() {
            let _ = socket.set_linger(None);
            // A FIN in the kernel's queue could no longer be withheld.
            let _ = self.wait_until_sent().await;
        }
        if self.is_fin_withheld.load(Ordering::Relaxed) {
            reset_on_close(&self.stream);
            return Err(ErrorKind::ConnectionAborted.into());
        }
        socket.shutdown(std::net::Shutdown::Write)?;
        self.has_sent_fin.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn withhold_fin(&self) -> bool {
        reset_on_close(&self.stream);
        self.is_fin_withheld.store(true, Ordering::Relaxed);
        !self.has_sent_fin.load(Ordering::Relaxed)
    }

    async fn wait_until_delivered(&self) {
        let (mut interval, max_interval) = DELIVERY_POLL_INTERVAL_RANGE;
        while self.stream.peer_addr().is_ok() && self.has_unacknowledged_data() {
            tokio::time::sleep(interval).await;
            interval = max_interval.min(2 * interval);
        }
    }

    async fn wait_for_failure(&self) -> io::Error {
        tokio::select! {
            biased;
            &kind = self.reported_error.wait() => kind.into(),
            error = self.wait_for_pending_error() => error,
        }
    }

    fn can_be_complete(&self) -> bool {
        self.reported_error.get().is_none_or(|&kind| kind == ErrorKind::BrokenPipe)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn kernel_fails_a_connection_to_a_silent_local_host_after_ten_minutes() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let local = LocalStream::new(stream).unwrap();
        let socket = SockRef::from(&local.stream);
        assert!(socket.keepalive().unwrap());
        let probing =
            socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        assert_eq!(socket.tcp_keepalive_time().unwrap() + probing, Duration::from_secs(600));
    }

    /// The kernel reports the same error for a reset in FIN-WAIT-1 and in CLOSING.
    #[tokio::test]
    async fn stream_with_an_unacknowledged_fin_ends_cleanly_only_if_a_fin_preceded_the_reset() {
        for (is_complete, expected_end) in [(true, Ok(0)), (false, Err(ErrorKind::ConnectionReset))]
        {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (local, mut peer) =
                (LocalStream::new(stream).unwrap(), listener.accept().unwrap().0);
            // Unread data keeps the FIN unacknowledged, like packet loss. `shut_down` would wait.
            let socket = SockRef::from(&local.stream);
            while socket.send(&vec![0; CHUNK_SIZE]).is_ok() {}
            socket.shutdown(std::net::Shutdown::Write).unwrap();
            local.has_sent_fin.store(true, Ordering::Relaxed);

            io::Write::write_all(&mut peer, b"upload").unwrap();
            if is_complete {
                peer.shutdown(std::net::Shutdown::Write).unwrap();
            }
            reset_on_close(&peer);
            drop(peer);
            assert_eq!(local.wait_for_failure().await.kind(), ErrorKind::ConnectionReset);
            assert_eq!(local.read_chunk().await.unwrap(), b"upload");
            let end = local.read_chunk().await;
            assert_eq!(end.map(|chunk| chunk.len()).map_err(|error| error.kind()), expected_end);
        }
    }
}
