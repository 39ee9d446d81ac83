//! The messages that the two ends of a tunnel exchange inside it.

use ceview_model::{FencingToken, Generation, LeaseNumber};
use serde::{Deserialize, Serialize};

/// The first byte of a message. It is no IP version, so plain WireGuard discards the message and
/// treats it as a keepalive.
const FORMAT_VERSION: u8 = 0x01;

/// The first byte of a message between the two connection trackers, which is handled like a packet.
pub(crate) const FLOW_MESSAGE_PREFIX: u8 = 0x02;

pub(super) const MAX_MESSAGE_SIZE: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TunnelMessage {
    /// Asks for a `Pong` on the same session and path.
    Ping(Announcement),
    Pong(Announcement),
    /// The sender waits for a session on newer keys, which it can accept now.
    RequestUpgrade,
    /// The receiver is cut off in the sender's view at this generation (R18).
    CutOff {
        epoch: u64,
        generation: Generation,
    },
    /// Answers `RequestUpgrade` while the sender's own initiation waits in its queue.
    DeferUpgrade,
    /// Padded to a datagram of `size` bytes, and answered with an unpadded `MtuProbeAck`.
    MtuProbe {
        size: u16,
        path_number: u8,
    },
    MtuProbeAck {
        size: u16,
        path_number: u8,
    },
    /// Answers a direct `Ping` that has arrived long after a later message through a relay.
    LatePong,
    /// Shows the sender's address after its inbound packets have stopped. It answers nothing.
    StallNotice,
    /// The sender has left a direct path that brought it no answer, for the relay of this message.
    FallbackNotice,
    /// The sender has closed this session, and admits only tokens from this number on (R34).
    Fenced(LeaseNumber),
}

/// What one end says about itself. Padding makes a field that the sender lacks read as zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// The end with the higher count initiates later handshakes (R13).
    pub peer_count: u32,
    pub accepts_fragments: bool,
    pub fencing_token: Option<FencingToken>,
}

impl TunnelMessage {
    pub fn encode(self, buffer: &mut [u8; MAX_MESSAGE_SIZE]) -> &[u8] {
        postcard::to_slice(&(FORMAT_VERSION, self), buffer).expect("every message fits the buffer")
    }

    /// Ignores the padding after the message.
    pub fn decode(plaintext: &[u8]) -> Option<Self> {
        let body = plaintext.strip_prefix(&[FORMAT_VERSION])?;
        postcard::take_from_bytes(body).ok().map(|(message, _)| message)
    }
}

/// Also returns true for a message of the connection trackers.
pub(super) fn is_ip_packet(plaintext: &[u8]) -> bool {
    plaintext.first().is_some_and(|&byte| byte >> 4 != 0 || byte == FLOW_MESSAGE_PREFIX)
}
