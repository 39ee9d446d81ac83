//! The streams of one uplink, with their flow control and their order of sending.
//!
//! Each stream has its own window, so one whose reader is slow delays no other. Streams with
//! little to send go first, so a rule change overtakes other sessions' snapshots.
//!
//! Short records cross the uplink outside their streams: toward the nodes in shared frames, which
//! the proxy expands into the streams, and from the nodes as merged reports.

mod records;

use std::collections::VecDeque;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, BytesMut};
use foldhash::HashMap;

use crate::frame::{Advice, CREDIT_UNIT_BYTES, Frame, HEADER_BYTES, ProtocolError, StreamId};
use crate::shared_frames::SharedFrames;
use crate::{MergedReport, RecordScanner, ReportMerger, Segment};

/// The most sessions that one proxy carries.
pub const MAX_STREAM_COUNT: usize = 4096;
/// What a controller may send on a stream before the proxy has passed it on.
const DOWNSTREAM_WINDOW_BYTES: usize = 256 << 10;
/// Smaller, because it bounds the memory that a hostile proxy can take from a controller.
const UPSTREAM_WINDOW_BYTES: usize = 32 << 10;
/// A write waits while a stream has this much unsent.
const MAX_UNSENT_BYTES: usize = 16 << 10;
/// A stream that has at most this much to send goes before the others.
const MAX_SHORT_BYTES: usize = 512;
/// What a stream sends in one turn.
const QUANTUM_BYTES: usize = 4 << 10;
/// The other end can cause control frames without reading them.
const MAX_CONTROL_BYTES: usize = 256 * MAX_STREAM_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Proxy,
    Controller,
}

impl Role {
    /// Returns the windows for sending and for receiving.
    fn get_windows(self) -> (usize, usize) {
        match self {
            Self::Proxy => (UPSTREAM_WINDOW_BYTES, DOWNSTREAM_WINDOW_BYTES),
            Self::Controller => (DOWNSTREAM_WINDOW_BYTES, UPSTREAM_WINDOW_BYTES),
        }
    }
}

/// What the other end of an uplink has shown of itself.
#[derive(Clone, Copy, Debug)]
pub struct RemoteStatus {
    /// When the last frame arrived.
    pub last_received_at: Instant,
    /// That of a controller's last pong.
    pub is_serving: bool,
    pub advice: Advice,
    /// That of a proxy's last ping.
    pub ping_interval: Option<Duration>,
}

impl RemoteStatus {
    /// The status of an uplink that has just opened.
    pub fn new(now: Instant) -> Self {
        Self {
            last_received_at: now,
            is_serving: true,
            advice: Advice::default(),
            ping_interval: None,
        }
    }
}

#[derive(Default)]
struct StreamState {
    received: BytesMut,
    unsent: BytesMut,
    send_credit: usize,
    /// The bytes that were received and not credited again, whether or not they were read.
    uncredited_byte_count: usize,
    /// The stream is in one of the send queues.
    is_queued: bool,
    is_closed_locally: bool,
    is_closed_remotely: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// On a controller, the proxy supports short records. On a proxy, the node may send them.
    has_records: bool,
    /// Follows what the node sends.
    scanner: RecordScanner,
    /// The first shared frame that can take the stream's next short record.
    min_frame_number: u64,
}

impl StreamState {
    fn close_remotely(&mut self) {
        (self.is_closed_remotely, self.unsent) = (true, BytesMut::new());
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }
}

/// The caller passes received bytes to [`Self::handle_bytes`], and sends [`Self::take_output`].
pub struct Multiplexer {
    role: Role,
    streams: HashMap<StreamId, StreamState>,
    next_stream_id: StreamId,
    /// The streams that the proxy has opened, until the controller accepts them.
    unaccepted: VecDeque<StreamId>,
    /// Encoded frames that go before all data.
    control: Vec<u8>,
    /// The streams that had little to send when they were queued, and the others.
    send_queues: [VecDeque<StreamId>; 2],
    shared_frames: SharedFrames,
    merger: ReportMerger,
    /// The reports that a controller has yet to take, and the sum of their streams.
    reports: (Vec<MergedReport>, usize),
    /// The streams that wait for capacity in `merger`.
    blocked_writers: Vec<Waker>,
    /// The output gains nothing from waiting for more.
    is_output_urgent: bool,
    remote: RemoteStatus,
    /// For the next pongs.
    pub(crate) advice: Advice,
    is_ping_unanswered: bool,
    is_closed: bool,
}

impl Multiplexer {
    pub fn new(role: Role, now: Instant) -> Self {
        Self {
            role,
            streams: HashMap::default(),
            next_stream_id: 0,
            unaccepted: VecDeque::new(),
            control: Vec::new(),
            send_queues: Default::default(),
            shared_frames: SharedFrames::default(),
            merger: ReportMerger::default(),
            reports: Default::default(),
            blocked_writers: Vec::new(),
            is_output_urgent: false,
            remote: RemoteStatus::new(now),
            advice: Advice::default(),
            is_ping_unanswered: false,
            is_closed: false,
        }
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn remote(&self) -> RemoteStatus {
        self.remote
    }

    pub fn count_streams(&self) -> usize {
        self.streams.len()
    }

    /// Handles the complete frames at the start of `bytes`, and returns their length.
    pub fn handle_bytes(&mut self, bytes: &[u8], now: Instant) -> Result<usize, ProtocolError> {
        self.remote.last_received_at = now;
        let mut remainder = bytes;
        while let Some((frame, rest)) = Frame::decode(remainder)? {
            self.handle_frame(frame)?;
            remainder = rest;
        }
        if self.control.len() > MAX_CONTROL_BYTES {
            return Err(ProtocolError::NotReading);
        }
        Ok(bytes.len() - remainder.len())
    }

    fn handle_frame(&mut self, frame: Frame<'_>) -> Result<(), ProtocolError> {
        let (send_window, receive_window) = self.role.get_windows();
        match frame {
            Frame::Open { id: stream_id, has_records } => {
                if self.role == Role::Proxy || self.streams.contains_key(&stream_id) {
                    return Err(ProtocolError::InvalidOpen { stream_id });
                } else if self.insert_stream(stream_id, has_records) {
                    self.unaccepted.push_back(stream_id);
                } else {
                    Frame::Close(stream_id).encode(&mut self.control);
                }
            }
            // A frame for an unknown stream has crossed this end's `Close`.
            Frame::Data(stream_id, bytes) => {
                let Some(stream) = self.streams.get_mut(&stream_id) else { return Ok(()) };
                stream.uncredited_byte_count += bytes.len();
                if stream.uncredited_byte_count > receive_window {
                    return Err(ProtocolError::WindowExceeded { stream_id });
                }
                stream.received.extend_from_slice(bytes);
                stream.reader.take().into_iter().for_each(Waker::wake);
            }
            Frame::Credit(stream_id, unit_count) => {
                let Some(stream) = self.streams.get_mut(&stream_id) else { return Ok(()) };
                let credit = stream.send_credit + usize::from(unit_count) * CREDIT_UNIT_BYTES;
                stream.send_credit = credit.min(send_window);
                stream.writer.take().into_iter().for_each(Waker::wake);
            }
            Frame::Close(stream_id) => {
                self.streams.get_mut(&stream_id).into_iter().for_each(StreamState::close_remotely);
            }
            Frame::Ping { interval } => {
                (self.remote.ping_interval, self.is_ping_unanswered) = (Some(interval), true);
            }
            Frame::Pong { is_serving, advice } => {
                (self.remote.is_serving, self.remote.advice) = (is_serving, advice)
            }
            Frame::EnableRecords(stream_id) => {
                self.streams.get_mut(&stream_id).into_iter().for_each(|it| it.has_records = true);
            }
            Frame::Shared(body) => self.expand_shared_frame(body)?,
            Frame::Report(id, body) => self.queue_report(MergedReport::decode(id, body)?)?,
            Frame::SplitReport(id) => {
                self.merger.split_report(id).iter().for_each(|it| it.encode(&mut self.control))
            }
        }
        Ok(())
    }

    /// Returns `None` if the uplink is full or closed.
    pub fn open_stream(&mut self) -> Option<StreamId> {
        let stream_id = self.next_stream_id;
        self.next_stream_id = stream_id.wrapping_add(1);
        if self.streams.contains_key(&stream_id) || !self.insert_stream(stream_id, false) {
            return None;
        }
        Frame::Open { id: stream_id, has_records: true }.encode(&mut self.control);
        Some(stream_id)
    }

    pub fn accept_stream(&mut self) -> Option<StreamId> {
        self.unaccepted.pop_front()
    }

    fn insert_stream(&mut self, stream_id: StreamId, has_records: bool) -> bool {
        let has_capacity = self.streams.len() < MAX_STREAM_COUNT && !self.is_closed;
        if has_capacity {
            let send_credit = self.role.get_windows().0;
            self.streams.insert(
                stream_id,
                StreamState { send_credit, has_records, ..StreamState::default() },
            );
        }
        has_capacity
    }

    pub fn is_closed_remotely(&self, stream_id: StreamId) -> bool {
        self.streams[&stream_id].is_closed_remotely
    }

    /// Like [`Self::poll_read`], and leaves the bytes in the stream.
    pub fn poll_peek(&mut self, stream_id: StreamId, waker: &Waker) -> Poll<&[u8]> {
        let stream = self.streams.get_mut(&stream_id).expect("the stream is open locally");
        if stream.received.is_empty() && !stream.is_closed_remotely {
            stream.reader = Some(waker.clone());
            return Poll::Pending;
        }
        Poll::Ready(&stream.received)
    }

    /// Moves received bytes into `buffer`. It adds none at the end of the stream.
    pub fn poll_read(
        &mut self,
        stream_id: StreamId,
        buffer: &mut impl BufMut,
        waker: &Waker,
    ) -> Poll<()> {
        std::task::ready!(self.poll_peek(stream_id, waker));
        let stream = self.streams.get_mut(&stream_id).expect("the stream is open locally");
        let byte_count = stream.received.len().min(buffer.remaining_mut());
        buffer.put_slice(&stream.received[..byte_count]);
        consume_bytes(&mut stream.received, byte_count);
        let read_byte_count = stream.uncredited_byte_count - stream.received.len();
        if read_byte_count >= self.role.get_windows().1 / 4 {
            let unit_count = read_byte_count / CREDIT_UNIT_BYTES;
            stream.uncredited_byte_count -= unit_count * CREDIT_UNIT_BYTES;
            Frame::Credit(stream_id, unit_count as u16).encode(&mut self.control);
        }
        Poll::Ready(())
    }

    /// Returns how many of `bytes` were queued, or `None` if the other end has closed the stream or
    /// the node has sent an invalid short record.
    pub fn poll_write(
        &mut self,
        stream_id: StreamId,
        bytes: &[u8],
        waker: &Waker,
    ) -> Poll<Option<usize>> {
        let stream = self.streams.get_mut(&stream_id).expect("the stream is open locally");
        if stream.is_closed_remotely {
            return Poll::Ready(None);
        }
        let capacity = stream.send_credit.min(MAX_UNSENT_BYTES - stream.unsent.len());
        if capacity == 0 {
            stream.writer = Some(waker.clone());
            return Poll::Pending;
        }
        let mut byte_count = bytes.len().min(capacity);
        if self.role == Role::Proxy {
            if !self.merger.has_capacity(stream_id) {
                self.blocked_writers.push(waker.clone());
                return Poll::Pending;
            }
            let max_body_bytes = if stream.has_records { ReportMerger::MAX_BODY_BYTES } else { 0 };
            let segment;
            (byte_count, segment) = stream.scanner.scan_bytes(&bytes[..byte_count], max_body_bytes);
            let is_valid = match segment {
                Segment::Tls => None,
                Segment::Partial => Some(true),
                Segment::Record(body) => Some(self.merger.add_report(stream_id, body)),
                Segment::TooLong => Some(false),
            };
            if let Some(is_valid) = is_valid {
                return Poll::Ready(is_valid.then_some(byte_count));
            }
        }
        stream.send_credit -= byte_count;
        stream.unsent.extend_from_slice(&bytes[..byte_count]);
        if !std::mem::replace(&mut stream.is_queued, true) {
            self.send_queues[usize::from(byte_count > MAX_SHORT_BYTES)].push_back(stream_id);
        }
        Poll::Ready(Some(byte_count))
    }

    /// Ends the caller's use of the stream. What it has written is still sent.
    pub fn close_stream(&mut self, stream_id: StreamId) {
        let stream = self.streams.get_mut(&stream_id).expect("the stream is open locally");
        stream.is_closed_locally = true;
        if !stream.is_queued {
            self.remove_stream(stream_id);
        }
    }

    fn remove_stream(&mut self, stream_id: StreamId) {
        if self.streams.remove(&stream_id).is_some_and(|stream| !stream.is_closed_remotely) {
            Frame::Close(stream_id).encode(&mut self.control);
        }
    }

    /// Ends every stream, because the connection is gone.
    pub fn close(&mut self) {
        self.is_closed = true;
        self.streams.values_mut().for_each(StreamState::close_remotely);
    }

    pub fn send_ping(&mut self, interval: Duration) {
        Frame::Ping { interval }.encode(&mut self.control);
        self.is_output_urgent = true;
    }

    /// Answers the pings that have arrived, if any.
    pub fn answer_pings(&mut self, is_serving: impl FnOnce() -> bool) {
        if std::mem::take(&mut self.is_ping_unanswered) {
            Frame::Pong { is_serving: is_serving(), advice: self.advice }.encode(&mut self.control);
            self.is_output_urgent |= self.shared_frames.is_empty();
        }
    }

    pub fn has_output(&self) -> bool {
        !(self.control.is_empty() && self.shared_frames.is_empty())
            || self.send_queues.iter().any(|queue| !queue.is_empty())
    }

    /// Returns whether the output should leave without waiting for more.
    pub fn is_output_urgent(&self) -> bool {
        self.is_output_urgent
    }

    pub fn mark_output_urgent(&mut self) {
        self.is_output_urgent = self.has_output();
    }

    /// Appends frames to `output` until it has about `max_byte_count` bytes.
    pub fn take_output(&mut self, output: &mut Vec<u8>, max_byte_count: usize) {
        output.append(&mut self.control);
        self.is_output_urgent = false;
        self.shared_frames.take_output(output);
        // Long streams get a quantum of each call, so that short ones cannot starve them.
        let mut is_long_turn = !self.send_queues[1].is_empty();
        while output.len() + HEADER_BYTES < max_byte_count {
            let is_long = std::mem::take(&mut is_long_turn) || self.send_queues[0].is_empty();
            let Some(stream_id) = self.send_queues[usize::from(is_long)].pop_front() else { break };
            let stream = self.streams.get_mut(&stream_id).expect("a queued stream stays");
            let byte_count = stream.unsent.len().min(QUANTUM_BYTES);
            if byte_count > 0 {
                Frame::Data(stream_id, &stream.unsent[..byte_count]).encode(output);
                consume_bytes(&mut stream.unsent, byte_count);
                stream.writer.take().into_iter().for_each(Waker::wake);
            }
            stream.is_queued = !stream.unsent.is_empty();
            if stream.is_queued {
                self.send_queues[1].push_back(stream_id);
            } else if stream.is_closed_locally {
                self.remove_stream(stream_id);
            }
        }
    }
}

/// Frees an emptied buffer, because most streams are idle.
fn consume_bytes(buffer: &mut BytesMut, byte_count: usize) {
    buffer.advance(byte_count);
    if buffer.is_empty() {
        *buffer = BytesMut::new();
    }
}
