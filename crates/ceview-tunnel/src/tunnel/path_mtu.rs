//! Chooses the size of a tunnel's datagrams without ICMP (`journal/path-mtu.md`).
//!
//! As in RFC 8899, a size is used only after the peer has acknowledged a padded probe of that size.
//! Each acknowledgement expires, so a path that shrinks needs no detection. Only traffic triggers
//! probes, and a size that is not worth its probes is not tried.

use std::time::{Duration, Instant};

use super::message::TunnelMessage;
use super::{Tunnel, TunnelContext};
use crate::DEFAULT_MTU;
use crate::path::Path;

/// The header and the tag of a WireGuard transport message.
const TRANSPORT_OVERHEAD: usize = 32;

/// Fits the 576 bytes that every IPv4 host accepts, also in a relay frame.
pub(super) const SAFE_DATAGRAM_SIZE: usize = 512;

/// Unanswered probes back off to this interval.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(250);

struct Candidate {
    datagram_size: usize,
    /// How long an acknowledgement is valid. The next probe is due after a third of it.
    lifetime: Duration,
    /// The large packets within one `lifetime` from which a probe saves about what it costs.
    min_packet_count: u32,
}

/// A full-size packet, and half of one. The first lifetime bounds the gap when a bulk transfer
/// moves to a path with an MTU of 1,280: TCP's third retransmission has to pass within 2 s (P3).
const CANDIDATES: [Candidate; 2] = [
    Candidate {
        datagram_size: DEFAULT_MTU + TRANSPORT_OVERHEAD,
        lifetime: Duration::from_millis(750),
        min_packet_count: 20,
    },
    Candidate { datagram_size: 672, lifetime: Duration::from_secs(30), min_packet_count: 4 },
];

/// What is known about one path. A tunnel that sends only small packets has none.
pub(super) struct PathMtu {
    path: Path,
    /// Distinguishes this path's probes from those of earlier paths.
    path_number: u8,
    searches: [Search; CANDIDATES.len()],
}

#[derive(Clone, Copy)]
struct Search {
    confirmed_until: Instant,
    probe_due_at: Instant,
    unanswered_count: u8,
    counted_since: Instant,
    packet_count: u32,
}

impl Search {
    fn new(now: Instant) -> Self {
        Self {
            confirmed_until: now,
            probe_due_at: now,
            unanswered_count: 0,
            counted_since: now,
            packet_count: 0,
        }
    }

    /// Counts a large packet, and returns whether a probe goes with it.
    fn count_packet(&mut self, candidate: &Candidate, now: Instant) -> bool {
        self.packet_count = self.packet_count.saturating_add(1);
        if now < self.probe_due_at {
            return false;
        }
        let is_due = self.packet_count >= candidate.min_packet_count;
        if is_due || now >= self.counted_since + candidate.lifetime {
            (self.counted_since, self.packet_count) = (now, 0);
        }
        if is_due {
            let interval = FIRST_RETRY_INTERVAL * (1 << self.unanswered_count.min(8));
            self.probe_due_at = now + interval.min(MAX_PROBE_INTERVAL);
            self.unanswered_count = self.unanswered_count.saturating_add(1);
        }
        is_due
    }
}

impl Tunnel {
    /// Returns the largest datagram that is known to pass `path`. Call it once for each packet that
    /// exceeds [`SAFE_DATAGRAM_SIZE`]. It sends the probes that are due on the session at `index`.
    pub(super) fn select_datagram_size(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        index: usize,
        path: Path,
    ) -> usize {
        let now = context.node.now;
        let previous = self.path_mtu.take_if(|state| state.path != path);
        let state = self.path_mtu.get_or_insert_with(|| {
            let path_number = previous.map_or(0, |state| state.path_number.wrapping_add(1));
            Box::new(PathMtu { path, path_number, searches: [Search::new(now); _] })
        });
        for (search, candidate) in state.searches.iter_mut().zip(&CANDIDATES) {
            if search.count_packet(candidate, now) {
                let (size, path_number) = (candidate.datagram_size as u16, state.path_number);
                let mut plaintext = [0; DEFAULT_MTU];
                let buffer = plaintext.first_chunk_mut().expect("a message is below DEFAULT_MTU");
                TunnelMessage::MtuProbe { size, path_number }.encode(buffer);
                let plaintext = &plaintext[..candidate.datagram_size - TRANSPORT_OVERHEAD];
                self.sessions[index].send_plaintext(context, path, plaintext);
                context.node.output.end_transmit();
            }
            if now < search.confirmed_until {
                return candidate.datagram_size;
            }
        }
        SAFE_DATAGRAM_SIZE
    }

    pub(super) fn handle_mtu_probe_ack(&mut self, size: u16, path_number: u8, now: Instant) {
        let state = self.path_mtu.as_mut().filter(|state| state.path_number == path_number);
        let searches = state.into_iter().flat_map(|state| &mut state.searches);
        for (search, candidate) in searches.zip(&CANDIDATES) {
            if candidate.datagram_size == size.into() {
                search.confirmed_until = now + candidate.lifetime;
                (search.probe_due_at, search.unanswered_count) = (now + candidate.lifetime / 3, 0);
            }
        }
    }
}
