//! What the connection tracker knows about one TCP connection.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Direction;
use crate::packet::TcpFields;

pub(super) const ESTABLISHED_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// Both ends have sent a FIN, and data can still be missing. Linux retransmits for about 16 min.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(20 * 60);
/// For a connection that has seen only one direction, a reset, or the acknowledgements of both FINs.
pub(super) const TRANSITORY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TcpState {
    /// Tells a retransmitted SYN from a new connection on the same ports.
    pub initial_sequence: Option<u32>,
    /// The last sequence number that the local application sent, and the next that it expects.
    pub local_numbers: Option<(u32, u32)>,
    /// `local_numbers` are from a stored record, and the application may have sent more since.
    #[serde(skip)]
    pub are_numbers_stored: bool,
    pub local_window: u16,
    /// The peer may have reset its end, and has sent nothing since.
    pub needs_keepalive: bool,
    pub local_socket: LocalSocket,
    pub is_reset: bool,
    /// Both indexed by `Direction`.
    has_segment: [bool; 2],
    fins: [FinState; 2],
}

/// Whether the local application still has the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LocalSocket {
    #[default]
    Present,
    /// The filter has reset the socket, or the driver has not listed it after a restart. The
    /// application has sent only resets since.
    Absent,
    /// As `Absent`, and an inbound segment has passed, which an existing socket would answer.
    Probed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum FinState {
    #[default]
    Unsent,
    /// `end` is the number that acknowledges the FIN.
    Sent {
        end: u32,
    },
    Acknowledged,
}

impl TcpState {
    /// Returns whether the outbound `segment` is a keepalive that the filter has built.
    pub fn is_pending_keepalive(&self, segment: &TcpFields) -> bool {
        self.needs_keepalive
            && !self.is_reset
            && !segment.is_reset
            && segment.sequence_length == 0
            && self.local_numbers.is_some_and(|(sent, expected)| {
                (segment.sequence, segment.acknowledgment) == (sent.wrapping_sub(1), Some(expected))
            })
    }

    /// Returns whether the inbound `segment` is the reset with which a peer answers such a keepalive.
    pub fn is_keepalive_refused(&self, segment: &TcpFields) -> bool {
        self.needs_keepalive
            && segment.is_reset
            && self.local_numbers.is_some_and(|(_, expected)| segment.sequence == expected)
    }

    /// Returns the timeout of the entry after `segment`.
    pub fn observe(&mut self, direction: Direction, segment: &TcpFields) -> Duration {
        if segment.is_opening() {
            self.initial_sequence = Some(segment.sequence);
        }
        self.has_segment[direction as usize] = true;
        if direction == Direction::Inbound {
            self.needs_keepalive = false;
            if self.local_socket == LocalSocket::Absent {
                self.local_socket = LocalSocket::Probed;
            }
        }
        let end = segment.sequence.wrapping_add(segment.sequence_length);
        if segment.is_fin && self.fins[direction as usize] != FinState::Acknowledged {
            self.fins[direction as usize] = FinState::Sent { end };
        }
        let reverse_fin = &mut self.fins[direction.reverse() as usize];
        if segment.acknowledgment.is_some_and(|end| *reverse_fin == FinState::Sent { end }) {
            *reverse_fin = FinState::Acknowledged;
        }
        if segment.is_reset {
            self.is_reset = true;
        } else if direction == Direction::Outbound {
            // The application ignores a reset with a wrong sequence number, and then sends on.
            (self.is_reset, self.local_socket) = (false, LocalSocket::Present);
            (self.local_window, self.are_numbers_stored) = (segment.window, false);
            self.local_numbers = Some((end, segment.acknowledgment.unwrap_or(0)));
        }
        if !self.is_established() {
            TRANSITORY_TIMEOUT
        } else if self.fins.contains(&FinState::Unsent) {
            ESTABLISHED_TIMEOUT
        } else {
            CLOSING_TIMEOUT
        }
    }

    /// Records that the machine has a socket for a connection whose handshake the tracker has not seen.
    pub fn record_existing_socket(&mut self) {
        self.has_segment = [true; 2];
    }

    /// Returns whether the handshake is over, and the connection is not closed.
    pub fn is_established(&self) -> bool {
        // The local application vouches for a connection whose entry was lost.
        let is_resumed = self.initial_sequence.is_none()
            && self.has_segment[Direction::Outbound as usize]
            && self.fins == [FinState::Unsent; 2];
        !self.is_closed() && (self.has_segment == [true; 2] || is_resumed)
    }

    pub fn is_closed(&self) -> bool {
        self.is_reset || self.fins == [FinState::Acknowledged; 2]
    }

    pub fn has_received_fin(&self) -> bool {
        self.fins[Direction::Inbound as usize] != FinState::Unsent
    }
}
