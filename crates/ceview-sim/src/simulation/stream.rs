//! A control connection: TCP and TLS, reduced to their contract.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::rc::Rc;

use anyhow::Result;
use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::encoding::Encoding;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::network::Environment;

/// One direction of a connection: ordered and lossless, but it can be slow or stall.
pub(super) struct Pipe<Message> {
    /// The frames in transit, each with its earliest arrival. `None` closes the connection.
    in_transit: VecDeque<(u64, Option<Vec<u8>>)>,
    /// The bytes of the first frame in transit that have arrived.
    partial_byte_count: usize,
    arrived: VecDeque<Option<Vec<u8>>>,
    pub arrived_byte_count: u64,
    pub last_arrival_ms: u64,
    message_type: PhantomData<Message>,
}

impl<Message: Serialize + DeserializeOwned> Pipe<Message> {
    fn new() -> Self {
        Self {
            in_transit: VecDeque::new(),
            partial_byte_count: 0,
            arrived: VecDeque::new(),
            arrived_byte_count: 0,
            last_arrival_ms: 0,
            message_type: PhantomData,
        }
    }

    pub fn send_message(&mut self, environment: &mut Environment, message: &Message) {
        self.in_transit
            .push_back((environment.draw_due_time(), Some(Encoding::V2.encode(message))));
    }

    pub fn close(&mut self, environment: &mut Environment) {
        self.in_transit.push_back((environment.draw_due_time(), None));
    }

    /// Moves at most `max_byte_count` bytes to the receiver's kernel.
    pub fn transmit_bytes(&mut self, mut max_byte_count: usize, now_ms: u64) {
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
    pub to_controller: Pipe<NodeMessage>,
    pub to_node: Pipe<ControllerMessage>,
}

impl Stream {
    pub fn open() -> SharedStream {
        Rc::new(Self { to_controller: Pipe::new(), to_node: Pipe::new() }.into())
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
