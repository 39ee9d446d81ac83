//! A node's socket beneath TLS, on which short records alternate with TLS records.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use ceview_proxy::{MAX_SEALED_BYTES, RecordScanner, Segment, TAG_BYTES, encode_record};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Reads and writes only the bytes of TLS records. A read is pending, without a wake-up, while a short
/// record waits for [`Self::take_record`].
pub(crate) struct RecordSocket<S> {
    io: S,
    scanner: RecordScanner,
    /// What `io` has returned and `scanner` has not seen.
    unscanned: Vec<u8>,
    record: Option<Vec<u8>>,
    /// What `io` has yet to accept of the queued short records.
    unsent: Vec<u8>,
}

impl<S> RecordSocket<S> {
    pub fn new(io: S) -> Self {
        let scanner = RecordScanner::default();
        Self { io, scanner, unscanned: Vec::new(), record: None, unsent: Vec::new() }
    }

    pub fn get_ref(&self) -> &S {
        &self.io
    }

    /// Returns the body of the short record that follows the bytes read so far.
    pub fn take_record(&mut self) -> Option<Vec<u8>> {
        self.record.take()
    }

    /// The bytes written so far must end with a whole TLS record.
    pub fn queue_record(&mut self, body: &[u8]) {
        encode_record(&[body], &mut self.unsent);
    }

    /// Consumes a prefix of `bytes`. Returns its length, and whether it is for TLS.
    fn scan_bytes(&mut self, bytes: &[u8]) -> io::Result<(usize, bool)> {
        let (byte_count, segment) = self.scanner.scan_bytes(bytes, TAG_BYTES + MAX_SEALED_BYTES);
        match segment {
            Segment::Tls => return Ok((byte_count, true)),
            Segment::Partial => {}
            Segment::Record(body) => self.record = Some(body),
            Segment::TooLong => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a short record is too long",
                ));
            }
        }
        Ok((byte_count, false))
    }
}

impl<S: AsyncWrite + Unpin> RecordSocket<S> {
    fn poll_write_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.io).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => drop(self.unsent.drain(..byte_count)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for RecordSocket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, start) = (self.get_mut(), buffer.filled().len());
        while this.record.is_none() {
            if this.unscanned.is_empty() {
                this.unscanned = Vec::new();
                ready!(Pin::new(&mut this.io).poll_read(context, buffer))?;
            } else {
                let byte_count = this.unscanned.len().min(buffer.remaining());
                buffer.put_slice(&this.unscanned[..byte_count]);
                this.unscanned.drain(..byte_count);
            }
            let bytes = &buffer.filled()[start..];
            let (byte_count, is_tls) = this.scan_bytes(bytes)?;
            this.unscanned.splice(..0, bytes[byte_count..].iter().copied());
            buffer.set_filled(start + if is_tls { byte_count } else { 0 });
            if is_tls {
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Pending
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for RecordSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_write_unsent(context))?;
        Pin::new(&mut self.io).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_write_unsent(context))?;
        Pin::new(&mut self.io).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_unsent(context))?;
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_unsent(context))?;
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}
