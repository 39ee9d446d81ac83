//! The state that all tunnels on one socket share.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use ceview_model::{FencingToken, NodeId, Peer};
use ceview_wireguard::{CookieIssuer, SessionIndex};
use foldhash::fast::FixedState;

use crate::entropy::RandomSource;
use crate::flow_labels::FlowLabels;
use crate::fragment::{FRAGMENT_TYPE, HEADER_SIZE, Reassembler};
use crate::handshake::{HandshakeQueue, InitiationDigest};
use crate::local_keys::LocalKeys;
use crate::packet::{Packet, Payload};
use crate::path::Path;
use crate::relay::RelayClient;
use crate::retry_budget::RetryBudget;
use crate::time::TimestampClock;
use crate::tunnel::{ChangeCounts, LearnedFences};
use crate::{Config, Context, Counters, HashMap};

/// Starts the unauthenticated answer to a transport message for an unknown session. The receiver
/// index of that message follows. WireGuard defines types 1 to 4 and ignores the others.
const UNKNOWN_SESSION_TYPE: [u8; 4] = [0x80, 0, 0, 0];

pub(crate) struct SharedState {
    pub local_keys: LocalKeys,
    /// That of this process. `None` until its first lease.
    pub fencing_token: Option<FencingToken>,
    pub learned_fences: LearnedFences,
    pub change_counts: ChangeCounts,
    pub random: RandomSource,
    pub cookies: CookieIssuer,
    /// Has a secret seed, for maps whose keys come from the network.
    pub hasher: FixedState,
    pub clock: TimestampClock,
    #[cfg(feature = "untagged-handshakes")]
    pub ignores_fallback_tags: bool,
    pub handshakes: HandshakeQueue,
    pub retry_budget: RetryBudget,
    pub relays: RelayClient,
    flow_labels: FlowLabels,
    pub reassembler: Reassembler,
    pub counters: Counters,
    /// See [`DataPlane::set_scheduling_delay`](crate::DataPlane::set_scheduling_delay).
    pub scheduling_delay: Duration,
    /// The peer of each session, by the index that each end chose for it.
    pub peers_by_local_index: HashMap<SessionIndex, NodeId>,
    pub peers_by_remote_index: HashMap<SessionIndex, NodeId>,
    /// The peer of each answered initiation whose session is not yet confirmed.
    pub peers_by_initiation: HashMap<InitiationDigest, NodeId>,
}

impl SharedState {
    pub fn new(config: &Config, now: Instant) -> Self {
        let mut random = RandomSource::new(config.entropy);
        let hasher = FixedState::with_seed(random.generate_value());
        Self {
            local_keys: LocalKeys::default(),
            fencing_token: None,
            learned_fences: LearnedFences::default(),
            change_counts: ChangeCounts::default(),
            cookies: CookieIssuer::new(random.generate_value()),
            clock: TimestampClock::new(now, config.unix_time),
            #[cfg(feature = "untagged-handshakes")]
            ignores_fallback_tags: false,
            handshakes: HandshakeQueue::new(&hasher),
            retry_budget: RetryBudget::new(now),
            relays: RelayClient::new(random.generate_value()),
            flow_labels: FlowLabels::default(),
            reassembler: Reassembler::default(),
            counters: Counters::default(),
            scheduling_delay: Duration::ZERO,
            peers_by_local_index: HashMap::default(),
            peers_by_remote_index: HashMap::with_hasher(hasher.clone()),
            peers_by_initiation: HashMap::with_hasher(hasher.clone()),
            random,
            hasher,
        }
    }

    /// See [`RelayClient::select_relay`].
    pub fn get_relay_path(&self, peer: &Peer) -> Option<Path> {
        self.relays.select_relay(peer).map(|relay| Path::Relayed { relay, peer_id: peer.record.id })
    }

    /// Returns a number other than 0 that the packets of one flow share. It shows a relay no port.
    pub fn compute_flow_label(&mut self, packet: &[u8], now: Instant) -> u8 {
        let flow = Packet::parse(packet).map(|packet| match packet.payload {
            Payload::Segment(it) if packet.fragment_id.is_none() => {
                (packet.protocol, it.source_port, it.destination_port)
            }
            _ => (packet.protocol, 0, 0),
        });
        self.flow_labels.assign_label(self.hasher.hash_one(flow), now)
    }

    /// Returns an unused index for a new session with `peer_id`.
    pub fn allocate_index(&mut self, peer_id: NodeId) -> SessionIndex {
        loop {
            let index = SessionIndex(self.random.generate_value());
            if let Entry::Vacant(entry) = self.peers_by_local_index.entry(index) {
                entry.insert(peer_id);
                return index;
            }
        }
    }

    /// Sends `size` bytes on `path`, all of which `write_bytes` overwrites.
    pub fn write_datagram(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        size: usize,
        write_bytes: impl FnOnce(&mut [u8]),
    ) {
        match path {
            Path::Direct(address) => write_bytes(context.output.append_datagram(address, size)),
            Path::Relayed { relay, peer_id } => self.relays.send_payload(
                context,
                &mut self.clock,
                relay,
                peer_id,
                size,
                write_bytes,
            ),
        }
    }

    pub fn send_datagram(&mut self, context: &mut Context<'_>, path: Path, datagram: &[u8]) {
        self.write_datagram(context, path, datagram.len(), |it| it.copy_from_slice(datagram));
    }

    /// Tells the sender of a transport message that `receiver_index` is unknown, so that it need
    /// not wait for a timeout after a restart. The answer is shorter than any transport message.
    pub fn send_unknown_session(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        receiver_index: SessionIndex,
    ) {
        let datagram = [UNKNOWN_SESSION_TYPE, receiver_index.0];
        self.send_datagram(context, path, datagram.as_flattened());
    }

    /// Sends the transport message `datagram` in equal fragments of at most `max_size` bytes.
    pub fn send_fragments(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        datagram: &[u8],
        max_size: usize,
    ) {
        let count = datagram.len().div_ceil(max_size - HEADER_SIZE);
        let payloads = datagram.chunks(datagram.len().div_ceil(count));
        let count = payloads.len() as u8;
        for (payload, index) in payloads.zip(0..) {
            self.write_datagram(context, path, HEADER_SIZE + payload.len(), |fragment| {
                fragment[..4].copy_from_slice(&[FRAGMENT_TYPE, index, count, 0]);
                fragment[4..HEADER_SIZE].copy_from_slice(&datagram[4..HEADER_SIZE]);
                fragment[HEADER_SIZE..].copy_from_slice(payload);
            });
        }
    }
}

/// Returns the index in a datagram from [`SharedState::send_unknown_session`].
pub(crate) fn parse_unknown_session(datagram: &[u8]) -> Option<SessionIndex> {
    datagram.strip_prefix(&UNKNOWN_SESSION_TYPE)?.try_into().ok().map(SessionIndex)
}
