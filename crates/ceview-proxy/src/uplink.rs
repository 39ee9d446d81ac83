//! Runs a [`Multiplexer`] on a socket, and presents its streams as sockets.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::frame::StreamId;
use crate::{
    Advice, MergedReport, Multiplexer, ProtocolError, RemoteStatus, ReportMerger, Role,
    SealedPayload, Tag,
};

/// The first bytes after a pause wait this long for those of other streams, which fills packets.
const BATCH_DELAY: Duration = Duration::from_millis(1);
/// One TLS record. Bytes that have been written can no longer be overtaken.
const MAX_WRITE_BYTES: usize = 12 << 10;
const READ_BYTES: usize = 4 << 10;

#[derive(Debug, thiserror::Error)]
pub enum UplinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error("the other end closed the connection")]
    Closed,
}

struct Shared {
    multiplexer: Multiplexer,
    /// Waits for output.
    sender: Option<Waker>,
    /// Waits for a new stream.
    acceptor: Option<Waker>,
    /// Waits for reports: to merge them on a proxy, and to verify them on a controller.
    report_reader: Option<Waker>,
}

/// One end of an uplink. Clones refer to the same one.
#[derive(Clone)]
pub struct Uplink(Arc<Mutex<Shared>>);

impl PartialEq for Uplink {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// Ends the streams when [`Uplink::run`] returns or is cancelled.
struct CloseGuard<'a>(&'a Uplink);

impl Drop for CloseGuard<'_> {
    fn drop(&mut self) {
        self.0.edit_multiplexer(Multiplexer::close);
    }
}

impl Uplink {
    pub fn new(role: Role) -> Self {
        let multiplexer = Multiplexer::new(role, Instant::now());
        Self(Arc::new(Mutex::new(Shared {
            multiplexer,
            sender: None,
            acceptor: None,
            report_reader: None,
        })))
    }

    /// Exchanges frames on `socket` until it fails. `is_serving` gives the answer to each ping.
    pub async fn run(
        &self,
        socket: impl AsyncRead + AsyncWrite,
        is_serving: impl Fn() -> bool,
    ) -> UplinkError {
        let _guard = CloseGuard(self);
        let (reader, writer) = tokio::io::split(socket);
        // In this order, a pong or a merged report leaves in the poll that has produced it.
        let Err(error) = tokio::try_join!(
            biased;
            self.receive_frames(reader, is_serving),
            self.merge_reports(),
            self.send_frames(writer),
        );
        error
    }

    /// Returns `None` if the uplink is full or closed.
    pub fn open_stream(&self) -> Option<Stream> {
        let id = self.edit_multiplexer(Multiplexer::open_stream)?;
        Some(Stream { uplink: self.clone(), id })
    }

    /// Waits until the proxy opens a stream.
    pub async fn accept_stream(&self) -> Stream {
        poll_fn(|context| {
            let mut shared = self.0.lock();
            shared.acceptor = Some(context.waker().clone());
            let stream = |id| Poll::Ready(Stream { uplink: self.clone(), id });
            shared.multiplexer.accept_stream().map_or(Poll::Pending, stream)
        })
        .await
    }

    pub fn send_ping(&self, interval: Duration) {
        self.edit_multiplexer(|multiplexer| multiplexer.send_ping(interval));
    }

    pub fn set_advice(&self, advice: Advice) {
        self.0.lock().multiplexer.advice = advice;
    }

    pub fn get_remote_status(&self) -> RemoteStatus {
        self.0.lock().multiplexer.remote()
    }

    pub fn count_streams(&self) -> usize {
        self.0.lock().multiplexer.count_streams()
    }

    /// Returns the reports that the controller has received. If there are none, the next wakes `waker`.
    pub fn take_reports(&self, waker: &Waker) -> Vec<MergedReport> {
        let mut shared = self.0.lock();
        shared.report_reader = Some(waker.clone());
        shared.multiplexer.take_reports()
    }

    /// Says that no more output follows soon, so that none waits for it.
    pub fn flush_output(&self) {
        self.0.lock().multiplexer.mark_output_urgent();
    }

    /// See [`Multiplexer::request_split`].
    pub fn request_split(&self, id: u32) {
        self.edit_multiplexer(|multiplexer| multiplexer.request_split(id));
    }

    async fn merge_reports(&self) -> Result<Infallible, UplinkError> {
        if self.0.lock().multiplexer.role() == Role::Controller {
            return std::future::pending().await;
        }
        loop {
            poll_fn(|context| {
                let mut shared = self.0.lock();
                if shared.multiplexer.has_pending_reports() {
                    return Poll::Ready(());
                }
                shared.report_reader = Some(context.waker().clone());
                Poll::Pending
            })
            .await;
            tokio::time::sleep(ReportMerger::DELAY).await;
            self.edit_multiplexer(|multiplexer| multiplexer.merge_reports(Instant::now()));
        }
    }

    async fn receive_frames(
        &self,
        mut reader: impl AsyncRead + Unpin,
        is_serving: impl Fn() -> bool,
    ) -> Result<Infallible, UplinkError> {
        let mut buffer = Vec::new();
        loop {
            buffer.reserve(READ_BYTES);
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(UplinkError::Closed);
            }
            let byte_count = self.edit_multiplexer(|multiplexer| {
                let result = multiplexer.handle_bytes(&buffer, Instant::now());
                multiplexer.answer_pings(&is_serving);
                result
            })?;
            buffer.drain(..byte_count);
        }
    }

    async fn send_frames(
        &self,
        mut writer: impl AsyncWrite + Unpin,
    ) -> Result<Infallible, UplinkError> {
        loop {
            let is_urgent = poll_fn(|context| self.poll_output(context)).await;
            if !is_urgent {
                tokio::time::sleep(BATCH_DELAY).await;
            }
            let mut output = Vec::new();
            loop {
                self.0.lock().multiplexer.take_output(&mut output, MAX_WRITE_BYTES);
                writer.write_all(&output).await?;
                writer.flush().await?;
                if output.len() < MAX_WRITE_BYTES / 2 {
                    break;
                }
                output.clear();
            }
        }
    }

    /// Returns whether the output is urgent.
    fn poll_output(&self, context: &mut Context<'_>) -> Poll<bool> {
        let mut shared = self.0.lock();
        if shared.multiplexer.has_output() {
            return Poll::Ready(shared.multiplexer.is_output_urgent());
        }
        shared.sender = Some(context.waker().clone());
        Poll::Pending
    }

    /// Runs `edit`, and wakes the tasks for which it has made work.
    fn edit_multiplexer<T>(&self, edit: impl FnOnce(&mut Multiplexer) -> T) -> T {
        let Shared { multiplexer, sender, acceptor, report_reader } = &mut *self.0.lock();
        let stream_count = multiplexer.count_streams();
        let result = edit(multiplexer);
        let sender = sender.take_if(|_| multiplexer.has_output());
        let acceptor = acceptor.take_if(|_| multiplexer.count_streams() > stream_count);
        let report_reader = report_reader
            .take_if(|_| multiplexer.has_pending_reports() || multiplexer.has_received_reports());
        sender.into_iter().chain(acceptor).chain(report_reader).for_each(Waker::wake);
        result
    }
}

/// One session on an uplink. Dropping it closes both directions, after what has been written.
pub struct Stream {
    uplink: Uplink,
    id: StreamId,
}

impl Stream {
    pub fn id(&self) -> StreamId {
        self.id
    }

    /// See [`Multiplexer::enable_records`].
    pub fn enable_records(&self) -> bool {
        self.uplink.edit_multiplexer(|multiplexer| multiplexer.enable_records(self.id))
    }

    /// See [`Multiplexer::send_record`].
    pub fn send_record(&self, sealed: &SealedPayload, tag: Tag) -> bool {
        self.uplink.edit_multiplexer(|multiplexer| multiplexer.send_record(self.id, sealed, tag))
    }

    /// Waits for the first bytes or the end of the stream, and leaves them for a read.
    pub async fn peek<T>(&self, inspect: impl Fn(&[u8]) -> T) -> T {
        poll_fn(|context| {
            self.uplink.0.lock().multiplexer.poll_peek(self.id, context.waker()).map(&inspect)
        })
        .await
    }

    /// Returns whether the other end has closed the stream, even if bytes are left to read.
    pub fn is_closed(&self) -> bool {
        self.uplink.0.lock().multiplexer.is_closed_remotely(self.id)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.uplink.edit_multiplexer(|multiplexer| multiplexer.close_stream(self.id));
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.uplink.edit_multiplexer(|it| it.poll_read(self.id, buffer, context.waker())).map(Ok)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written =
            self.uplink.edit_multiplexer(|it| it.poll_write(self.id, bytes, context.waker()));
        written.map(|byte_count| byte_count.ok_or_else(|| io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
