//! A control connection: TCP and TLS, reduced to their contract.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::rc::Rc;

use anyhow::Result;
use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::encoding::Encoding;
use ceview_proxy::{CodecError, NodeCodec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::network::Environment;

/// An encoded message, a [`RecordKind`] and the body of a short record, or `None` for the end of the stream.
pub(super) type Frame = Option<Vec<u8>>;

pub(super) fn encode_frame(message: &impl Serialize) -> Frame {
    Some(Encoding::V2.encode(message))
}

/// No encoded message starts with these bytes. A real proxy would tell them apart by their lengths.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecordKind {
    /// It has a delta.
    Update = 0xfe,
    Other = 0xff,
}

impl RecordKind {
    pub fn from_frame(frame: &[u8]) -> Option<Self> {
        [Self::Update, Self::Other].into_iter().find(|&kind| frame.first() == Some(&(kind as u8)))
    }

    pub fn encode_frame(self, parts: &[&[u8]]) -> Frame {
        Some([&[self as u8][..], &parts.concat()].concat())
    }
}

/// One direction of a connection: ordered and lossless, but it can be slow or stall.
pub(super) struct Pipe<Message> {
    /// The shortest time that a frame takes.
    pub latency_ms: u64,
    /// A limit that the sender imposes.
    pub max_bytes_per_step: Option<usize>,
    /// The frames in transit, each with its earliest arrival.
    in_transit: VecDeque<(u64, Frame)>,
    /// The bytes of the first frame in transit that have arrived.
    partial_byte_count: usize,
    arrived: VecDeque<Frame>,
    pub arrived_byte_count: u64,
    pub last_arrival_ms: u64,
    message_type: PhantomData<Message>,
}

impl<Message: Serialize + DeserializeOwned> Pipe<Message> {
    fn new(latency_ms: u64) -> Self {
        Self {
            latency_ms,
            max_bytes_per_step: None,
            in_transit: VecDeque::new(),
            partial_byte_count: 0,
            arrived: VecDeque::new(),
            arrived_byte_count: 0,
            last_arrival_ms: 0,
            message_type: PhantomData,
        }
    }

    pub fn send_message(&mut self, environment: &mut Environment, message: &Message) {
        self.send_frame(environment, encode_frame(message), environment.now_ms);
    }

    pub fn close(&mut self, environment: &mut Environment) {
        self.send_frame(environment, None, environment.now_ms);
    }

    /// `departure_ms` is when the frame leaves the sender.
    pub fn send_frame(&mut self, environment: &mut Environment, frame: Frame, departure_ms: u64) {
        let due_ms = environment.draw_due_time().max(departure_ms + self.latency_ms);
        self.in_transit.push_back((due_ms, frame));
    }

    /// Returns whether the receiver has nothing to read at `now_ms`.
    pub fn is_idle(&self, now_ms: u64) -> bool {
        self.arrived.is_empty() && self.in_transit.front().is_none_or(|it| now_ms < it.0)
    }

    /// Moves at most `max_byte_count` bytes to the receiver's kernel.
    pub fn transmit_bytes(&mut self, max_byte_count: usize, now_ms: u64) {
        let mut max_byte_count = max_byte_count.min(self.max_bytes_per_step.unwrap_or(usize::MAX));
        while let Some((_, frame)) = self.in_transit.front().filter(|it| it.0 <= now_ms) {
            let missing_count = frame.as_ref().map_or(0, Vec::len) - self.partial_byte_count;
            let byte_count = missing_count.min(max_byte_count);
            max_byte_count -= byte_count;
            self.arrived_byte_count += byte_count as u64;
            self.partial_byte_count += byte_count;
            self.last_arrival_ms = now_ms;
            if byte_count < missing_count {
                return;
            }
            self.partial_byte_count = 0;
            self.arrived.extend(self.in_transit.pop_front().map(|(_, frame)| frame));
        }
    }

    /// Returns `Some(None)` at the end of the stream.
    pub fn receive_message(&mut self) -> Result<Option<Option<Message>>> {
        let Some(frame) = self.arrived.pop_front() else { return Ok(None) };
        Ok(Some(frame.map(|frame| Encoding::V2.decode(&frame)).transpose()?))
    }

    /// Returns the next arrived frame, unless it `is_held`.
    pub fn take_frame(&mut self, is_held: impl Fn(&[u8]) -> bool) -> Option<Frame> {
        self.arrived.pop_front_if(|frame| !frame.as_deref().is_some_and(is_held))
    }

    pub fn has_arrived_frames(&self) -> bool {
        !self.arrived.is_empty()
    }

    pub fn has_frames_in_transit(&self) -> bool {
        !self.in_transit.is_empty()
    }

    pub fn has_partial_frame(&self) -> bool {
        self.partial_byte_count > 0
    }

    pub fn discard_frames_in_transit(&mut self) {
        (self.in_transit, self.partial_byte_count) = (VecDeque::new(), 0);
    }
}

pub(super) struct Stream {
    /// Stands for what TLS exports at both ends of a session.
    pub secret: [u8; 32],
    /// The proxy has changed the order or the content of frames.
    pub is_tampered: bool,
    /// The node's end, and the messages of its last short record.
    codec: NodeCodec,
    received: VecDeque<ControllerMessage>,
    pub to_controller: Pipe<NodeMessage>,
    pub to_node: Pipe<ControllerMessage>,
}

impl Stream {
    pub fn open(round_trip_ms: u64, secret: [u8; 32]) -> SharedStream {
        let latency_ms = round_trip_ms / 2;
        Rc::new(RefCell::new(Self {
            secret,
            is_tampered: false,
            codec: NodeCodec::new(&secret),
            received: VecDeque::new(),
            to_controller: Pipe::new(latency_ms),
            to_node: Pipe::new(latency_ms),
        }))
    }

    /// Returns whether the node has nothing to read at `now_ms`.
    pub fn is_idle_at_node(&self, now_ms: u64) -> bool {
        self.received.is_empty() && self.to_node.is_idle(now_ms)
    }

    /// Returns the next message, or `Some(Err(cause))` at the end of the stream.
    pub fn receive_at_node(&mut self) -> Result<Option<Result<ControllerMessage, String>>> {
        while self.received.is_empty()
            && let Some(frame) = self.to_node.arrived.pop_front()
        {
            let Some(frame) = frame else {
                return Ok(Some(Err("it closed the connection".into())));
            };
            let result: Result<Vec<_>, CodecError> = match RecordKind::from_frame(&frame) {
                Some(_) => self.codec.open_record(&frame[1..]).map(Vec::from_iter),
                None => self.codec.handle_message(Encoding::V2.decode(&frame)?).map(Vec::from_iter),
            };
            match result {
                Err(error) if self.is_tampered => return Ok(Some(Err(error.to_string()))),
                result => self.received.extend(result?),
            }
        }
        Ok(self.received.pop_front().map(Ok))
    }

    /// [`Self::flush_from_node`] follows each series of messages.
    pub fn send_from_node(&mut self, environment: &mut Environment, message: &NodeMessage) {
        self.codec.send_message(message, |it| self.to_controller.send_message(environment, it));
    }

    pub fn flush_from_node(&mut self, environment: &mut Environment) {
        if let Some(body) = self.codec.take_report() {
            let frame = RecordKind::Other.encode_frame(&[&body]);
            self.to_controller.send_frame(environment, frame, environment.now_ms);
        }
    }

    /// Loses everything in transit, and tells both ends.
    pub fn reset(&mut self, environment: &mut Environment) {
        self.to_controller.discard_frames_in_transit();
        self.to_node.discard_frames_in_transit();
        self.to_controller.close(environment);
        self.to_node.close(environment);
    }
}

pub(super) type SharedStream = Rc<RefCell<Stream>>;
