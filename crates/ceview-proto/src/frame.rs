//! Messages on a byte stream: a 32-bit big-endian length, then an encoded message.
//!
//! The receiver drops a message that its release does not have.

use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use ceview_model::encoding::{self, Encoding};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};

const HEADER_BYTES: usize = 4;
/// The read buffer capacity of an idle connection.
const IDLE_BUFFER_BYTES: usize = 128;
/// Fits most messages without a reallocation.
const MIN_WRITE_BUFFER_BYTES: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("frame of size={size} bytes exceeds max_size={max_size}")]
    TooLarge { size: usize, max_size: usize },
    #[error("frame of size={size} bytes is not a valid message: {cause}")]
    Malformed { size: usize, cause: encoding::Error },
    #[error("the connection closed in the middle of a frame")]
    Truncated,
    #[error(transparent)]
    ShortRecord(#[from] ceview_proxy::CodecError),
}

/// Appends the frame of `message` to `bytes`.
///
/// # Panics
/// If `message` needs 4 GiB or more.
pub fn encode_frame(message: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    Encoding::V2.encode_into(message, bytes);
    let size = u32::try_from(bytes.len() - start - HEADER_BYTES).expect("messages are under 4 GiB");
    bytes[start..][..HEADER_BYTES].copy_from_slice(&size.to_be_bytes());
}

/// The result of [`MessageStream::next_event`].
#[derive(Debug, PartialEq, Eq)]
pub enum StreamEvent<In> {
    Message(In),
    /// Everything that was queued has reached the operating system.
    Flushed,
    /// The other end closed the connection between two frames.
    Closed,
}

/// Receives `In` and sends `Out` over `S`.
///
/// The read buffer grows with the bytes that arrive, never with the size that a header claims,
/// and shrinks once they are decoded. Every async method is cancel-safe. The caller bounds the
/// write queue with [`Self::get_queued_bytes`].
pub struct MessageStream<S, In, Out> {
    io: S,
    max_frame_bytes: usize,
    read_buffer: Vec<u8>,
    /// The start of the first undecoded frame in `read_buffer`.
    read_offset: usize,
    write_buffer: Vec<u8>,
    /// The start of the unwritten bytes in `write_buffer`.
    write_offset: usize,
    needs_flush: bool,
    /// The messages of a later release that were dropped.
    unknown_count: u32,
    message_types: PhantomData<fn(Out) -> In>,
}

impl<S, In, Out> MessageStream<S, In, Out> {
    /// Wraps `io`. An incoming frame larger than `max_frame_bytes` is an error.
    pub fn new(io: S, max_frame_bytes: usize) -> Self {
        Self {
            io,
            max_frame_bytes,
            read_buffer: Vec::new(),
            read_offset: 0,
            write_buffer: Vec::new(),
            write_offset: 0,
            needs_flush: false,
            unknown_count: 0,
            message_types: PhantomData,
        }
    }

    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    pub fn get_ref(&self) -> &S {
        &self.io
    }

    pub fn get_mut(&mut self) -> &mut S {
        &mut self.io
    }

    /// Returns how many messages of a later release were dropped since the last call.
    pub fn take_unknown_count(&mut self) -> u32 {
        std::mem::take(&mut self.unknown_count)
    }

    /// Returns the bytes that are queued and not yet accepted by `S`.
    pub fn get_queued_bytes(&self) -> usize {
        self.write_buffer.len() - self.write_offset
    }

    /// Returns whether everything that was queued has reached the operating system.
    pub fn is_flushed(&self) -> bool {
        !self.needs_flush
    }

    /// Queues `message` without writing it.
    pub fn queue(&mut self, message: &Out)
    where
        Out: Serialize,
    {
        // This moves no more bytes than were written, and bounds a buffer that never empties.
        if self.write_offset >= self.get_queued_bytes() {
            self.write_buffer.drain(..std::mem::take(&mut self.write_offset));
        }
        self.write_buffer.reserve(MIN_WRITE_BUFFER_BYTES);
        encode_frame(message, &mut self.write_buffer);
        self.needs_flush = true;
    }
}

impl<S: AsyncRead + Unpin, In: DeserializeOwned, Out> MessageStream<S, In, Out> {
    /// Returns the next message, or `None` if the other end closed the connection. Writes nothing.
    pub async fn receive(&mut self) -> Result<Option<In>, FrameError> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    pub fn poll_receive(&mut self, context: &mut Context) -> Poll<Result<Option<In>, FrameError>> {
        loop {
            if let Some(message) = self.decode_buffered_frame()? {
                return Poll::Ready(Ok(Some(message)));
            }
            self.read_buffer.drain(..std::mem::take(&mut self.read_offset));
            if self.read_buffer.len() == self.read_buffer.capacity() {
                self.read_buffer.reserve(IDLE_BUFFER_BYTES);
            }
            let io = Pin::new(&mut self.io);
            match ready!(tokio_util::io::poll_read_buf(io, context, &mut self.read_buffer)) {
                Ok(1..) => continue,
                // TLS reports a close without `close_notify` as an error. Frames delimit themselves.
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                    return Poll::Ready(Err(error.into()));
                }
                _ if self.read_buffer.is_empty() => return Poll::Ready(Ok(None)),
                _ => return Poll::Ready(Err(FrameError::Truncated)),
            }
        }
    }

    fn decode_buffered_frame(&mut self) -> Result<Option<In>, FrameError> {
        while let Some((header, rest)) = self.read_buffer[self.read_offset..].split_first_chunk() {
            let size = u32::from_be_bytes(*header) as usize;
            if size > self.max_frame_bytes {
                return Err(FrameError::TooLarge { size, max_size: self.max_frame_bytes });
            }
            let Some(body) = rest.get(..size) else { break };
            let message = match Encoding::V2.decode(body) {
                Ok(message) => Some(message),
                Err(encoding::Error::UnknownMessage { .. }) => None,
                Err(cause) => return Err(FrameError::Malformed { size, cause }),
            };
            self.read_offset += HEADER_BYTES + size;
            if self.read_offset == self.read_buffer.len() {
                self.read_offset = 0;
                self.read_buffer.clear();
                self.read_buffer.shrink_to(IDLE_BUFFER_BYTES);
            }
            if message.is_some() {
                return Ok(message);
            }
            self.unknown_count = self.unknown_count.saturating_add(1);
        }
        Ok(None)
    }
}

impl<S: AsyncWrite + Unpin, In, Out> MessageStream<S, In, Out> {
    /// Queues `message` and flushes. If cancelled, the message stays queued.
    pub async fn send(&mut self, message: &Out) -> io::Result<()>
    where
        Out: Serialize,
    {
        self.queue(message);
        self.flush().await
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Flushes and closes the sending direction.
    pub async fn close(&mut self) -> io::Result<()> {
        self.flush().await?;
        poll_fn(|context| Pin::new(&mut self.io).poll_shutdown(context)).await
    }

    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if !self.needs_flush {
            return Poll::Ready(Ok(()));
        }
        while self.get_queued_bytes() > 0 {
            let bytes = &self.write_buffer[self.write_offset..];
            match ready!(Pin::new(&mut self.io).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.write_offset += written_bytes,
            }
        }
        (self.write_buffer, self.write_offset) = (Vec::new(), 0);
        ready!(Pin::new(&mut self.io).poll_flush(context))?;
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, In: DeserializeOwned, Out> MessageStream<S, In, Out> {
    /// Writes the queue and reads at the same time, so that two busy ends cannot deadlock.
    pub async fn next_event(&mut self) -> Result<StreamEvent<In>, FrameError> {
        poll_fn(|context| self.poll_event(context)).await
    }

    pub fn poll_event(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<StreamEvent<In>, FrameError>> {
        if self.needs_flush && self.poll_flush(context)?.is_ready() {
            return Poll::Ready(Ok(StreamEvent::Flushed));
        }
        self.poll_receive(context)
            .map_ok(|message| message.map_or(StreamEvent::Closed, StreamEvent::Message))
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::control::{ControllerMessage, NodeMessage};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    type Reader<'a, In> = MessageStream<&'a [u8], In, ()>;

    #[tokio::test]
    async fn large_messages_cross_in_both_directions_and_buffers_shrink() {
        async fn exchange(io: tokio::io::DuplexStream) {
            let mut stream = MessageStream::<_, Vec<u8>, Vec<u8>>::new(io, 1 << 20);
            let expected: Vec<_> = (0..40).map(|index| vec![index as u8; index * 3001]).collect();
            expected.iter().for_each(|message| stream.queue(message));
            let mut received = Vec::new();
            while received.len() < expected.len() || !stream.is_flushed() {
                if let StreamEvent::Message(message) = stream.next_event().await.unwrap() {
                    received.push(message);
                }
            }
            assert_eq!(received, expected);
            assert_eq!(stream.write_buffer.capacity(), 0);
            assert!(stream.read_buffer.capacity() <= IDLE_BUFFER_BYTES);
        }
        let (left, right) = tokio::io::duplex(1000);
        tokio::join!(exchange(left), exchange(right));
    }

    #[tokio::test]
    async fn write_buffer_that_never_empties_stays_bounded() {
        let (left, right) = tokio::io::duplex(100);
        let mut writer = MessageStream::<_, (), _>::new(left, 0);
        let mut reader = MessageStream::<_, Vec<u8>, ()>::new(right, 1000);
        let context = &mut Context::from_waker(std::task::Waker::noop());
        (0..10).for_each(|index| writer.queue(&vec![index; 90]));
        for index in 10..=u8::MAX {
            writer.queue(&vec![index; 90]);
            tokio::task::yield_now().await;
            assert!(writer.poll_flush(context).is_pending());
            assert_eq!(reader.receive().await.unwrap(), Some(vec![index - 10; 90]));
        }
        assert!(writer.write_buffer.len() < 3000);
    }

    #[tokio::test]
    async fn bad_frames_are_errors_that_name_the_cause() {
        let test_cases: [(&[u8], &str); 4] = [
            (b"GET / HTTP/1.1", "frame of size=1195725856 bytes exceeds max_size=1000000"),
            (&[0, 0, 0, 2, 8, 99], "frame of size=2 bytes is not a valid message"),
            (&[0, 0, 0, 2, 1, 0], "frame of size=2 bytes is not a valid message"),
            (&[0, 15, 0, 0, 1], "the connection closed in the middle of a frame"),
        ];
        for (bytes, expected_error) in test_cases {
            let mut reader = Reader::<NodeMessage>::new(bytes, 1_000_000);
            let error = reader.receive().await.unwrap_err().to_string();
            assert!(error.starts_with(expected_error), "bytes={bytes:?} error={error}");
            assert!(reader.read_buffer.capacity() <= IDLE_BUFFER_BYTES);
        }
    }

    #[tokio::test]
    async fn message_of_a_later_release_is_skipped() {
        let bytes = [0, 0, 0, 3, 99, 5, 5, 0, 0, 0, 1, 1, 0, 0, 0, 1, 98];
        let mut reader = Reader::new(&bytes, 1000);
        assert_eq!(reader.receive().await.unwrap(), Some(NodeMessage::Heartbeat));
        assert_eq!(reader.receive().await.unwrap(), None);
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 20_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default()
        })]

        #[test]
        fn decoded_garbage_survives_a_round_trip(
            body in prop::collection::vec(prop_oneof![0..12u8, any::<u8>()], 0..48),
        ) {
            fn check<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(bytes: &[u8]) {
                let decode = |bytes: &[u8]| {
                    let mut context = Context::from_waker(std::task::Waker::noop());
                    Reader::<T>::new(bytes, 1000).poll_receive(&mut context).map(Result::ok)
                };
                if let Poll::Ready(Some(Some(message))) = decode(bytes) {
                    let mut frame = Vec::new();
                    encode_frame(&message, &mut frame);
                    assert_eq!(decode(&frame), Poll::Ready(Some(Some(message))));
                }
            }
            for size in 0..=body.len() {
                let bytes = [&(size as u32).to_be_bytes(), &body[..size]].concat();
                check::<NodeMessage>(&bytes);
                check::<ControllerMessage>(&bytes);
            }
        }
    }
}
