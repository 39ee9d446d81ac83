//! The packets that Linux sends for the controller's end of one connection.

use std::collections::VecDeque;

use ceview_model::control::ControllerMessage;

use super::interface::{Interface, PacketKind, RETRANSMISSION_TIMEOUT_MS, count_segments};
use crate::simulation::network::Environment;
use crate::simulation::stream::{Frame, Pipe, encode_frame};

/// The segments that a connection sends in one round trip.
const CONGESTION_WINDOW: usize = 32;
const DELAYED_ACK_MS: u64 = 40;
/// The length prefix of a message, and its TLS record.
const FRAMING_BYTES: usize = 26;

#[derive(Default)]
pub(super) struct TcpSender {
    /// What has been written since the last flush: its kind and its size.
    write: Option<(PacketKind, usize)>,
    /// They reach the node together, once the last of `segments` has left.
    frames: Vec<Frame>,
    segments: VecDeque<PacketKind>,
    sends_at_ms: u64,
    received_at_ms: Option<u64>,
    ack_due_ms: Option<u64>,
    /// Linux delays acknowledgements only while the process answers what it receives.
    is_interactive: bool,
}

impl TcpSender {
    pub fn has_unsent_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.frames.is_empty() && self.ack_due_ms.is_none()
    }

    /// `None` closes the connection.
    pub fn write_message(&mut self, message: Option<&ControllerMessage>) {
        let kind = match message {
            Some(ControllerMessage::Update(it)) if !it.deltas.is_empty() => PacketKind::Update,
            Some(ControllerMessage::Chunk { .. }) => PacketKind::Update,
            Some(ControllerMessage::Update(_) | ControllerMessage::Heartbeat) => {
                PacketKind::HeartbeatAnswer
            }
            _ => PacketKind::OtherMessage,
        };
        self.write_frame(kind, message.and_then(encode_frame));
    }

    pub fn write_frame(&mut self, kind: PacketKind, frame: Frame) {
        let write = self.write.get_or_insert((kind, 0));
        *write = (write.0.min(kind), write.1 + FRAMING_BYTES + frame.as_ref().map_or(0, Vec::len));
        self.frames.push(frame);
    }

    pub fn record_arrival(&mut self, interface: &mut Interface, now_ms: u64) {
        self.received_at_ms = Some(now_ms);
        if self.is_interactive {
            self.ack_due_ms.get_or_insert(now_ms + DELAYED_ACK_MS);
        } else {
            interface.send_packet(PacketKind::BareAck, now_ms);
        }
    }

    pub fn flush(
        &mut self,
        environment: &mut Environment,
        interface: &mut Interface,
        pipe: &mut Pipe<ControllerMessage>,
    ) {
        let (now_ms, round_trip_ms) = (environment.now_ms, 2 * pipe.latency_ms);
        if let Some((kind, byte_count)) = self.write.take() {
            self.segments.extend(std::iter::repeat_n(kind, count_segments(byte_count)));
            // The selective acknowledgement of a later segment reveals the loss of an earlier one.
            self.sends_at_ms = self.sends_at_ms.min(now_ms + round_trip_ms);
            self.is_interactive |=
                self.received_at_ms.is_some_and(|time_ms| now_ms < time_ms + DELAYED_ACK_MS);
        }
        if !self.segments.is_empty() && now_ms >= self.sends_at_ms {
            self.ack_due_ms = None;
            let (mut departure_ms, mut drop_count) = (now_ms, 0);
            for kind in self.segments.drain(..self.segments.len().min(CONGESTION_WINDOW)) {
                match interface.send_packet(kind, now_ms) {
                    Some(time_ms) => departure_ms = time_ms,
                    None => drop_count += 1,
                }
            }
            self.segments.extend(std::iter::repeat_n(PacketKind::Retransmission, drop_count));
            if self.segments.is_empty() {
                (self.frames.drain(..))
                    .for_each(|it| pipe.send_frame(environment, it, departure_ms));
            } else {
                let timeout_ms = if drop_count > 0 { RETRANSMISSION_TIMEOUT_MS } else { 0 };
                self.sends_at_ms = departure_ms + round_trip_ms + timeout_ms;
            }
        }
        if self.ack_due_ms.take_if(|time_ms| *time_ms <= now_ms).is_some() {
            self.is_interactive = false;
            interface.send_packet(PacketKind::BareAck, now_ms);
        }
    }
}
