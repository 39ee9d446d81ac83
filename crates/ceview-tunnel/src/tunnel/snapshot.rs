//! Carries the keyed sessions and the path of a tunnel to the node's next process (R40).
//!
//! A handshake that has no keys yet is left out. Its initiator repeats it.

use std::time::{Duration, Instant};

use ceview_wireguard::{CipherSnapshot, SessionIndex};
use serde::{Deserialize, Serialize};

use super::fencing::RemoteProcess;
use super::session::{REJECT_AFTER_TIME, Session, State};
use super::{Tunnel, TunnelContext};
use crate::FlowClock;
use crate::local_keys::StaticKeys;
use crate::path::Path;
use crate::shared_state::SharedState;

/// Each field that ends with `_ms` is a reading of the machine's monotonic clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct TunnelSnapshot {
    sessions: Vec<SessionSnapshot>,
    event_count: u32,
    path: Option<Path>,
    path_last_received_at_ms: Option<u64>,
    path_confirmed_at_ms: Option<u64>,
    accepts_fragments: Option<bool>,
    round_trip_time: Option<Duration>,
    local_peer_count: u32,
    remote_peer_count: Option<u32>,
    last_packet_at_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct SessionSnapshot {
    local_index: SessionIndex,
    cipher: CipherSnapshot,
    keys: StaticKeys,
    remote_process: RemoteProcess,
    state: StateSnapshot,
    created_at_ms: u64,
    started_order: u32,
    keyed_order: u32,
    is_suspect: bool,
}

#[derive(Serialize, Deserialize)]
enum StateSnapshot {
    Keyed,
    Confirmed { confirmed_order: u32 },
    Draining { until_ms: u64 },
}

impl Session {
    fn export(&self, clock: FlowClock) -> Option<SessionSnapshot> {
        let state = match self.state {
            State::Initiated(_) | State::Responded { .. } => return None,
            State::Keyed { .. } => StateSnapshot::Keyed,
            State::Confirmed { confirmed_order } => StateSnapshot::Confirmed { confirmed_order },
            State::Draining { until } => {
                StateSnapshot::Draining { until_ms: clock.to_millis(until) }
            }
        };
        Some(SessionSnapshot {
            local_index: self.local_index,
            cipher: self.cipher.as_ref()?.export(),
            keys: self.keys,
            remote_process: self.remote_process,
            state,
            created_at_ms: clock.to_millis(self.created_at),
            started_order: self.started_order,
            keyed_order: self.keyed_order,
            is_suspect: self.is_suspect,
        })
    }

    fn import(
        context: &mut TunnelContext<'_, '_>,
        snapshot: SessionSnapshot,
        clock: FlowClock,
    ) -> Self {
        let (now, local_index) = (context.node.now, snapshot.local_index);
        let state = match snapshot.state {
            StateSnapshot::Keyed => State::Keyed { pings: Default::default() },
            StateSnapshot::Confirmed { confirmed_order } => State::Confirmed { confirmed_order },
            StateSnapshot::Draining { until_ms } => {
                State::Draining { until: clock.to_instant(until_ms, now + REJECT_AFTER_TIME) }
            }
        };
        context.shared.peers_by_local_index.insert(local_index, context.peer.record.id);
        let mut session = Self {
            remote_process: snapshot.remote_process,
            created_at: clock.to_instant(snapshot.created_at_ms, now),
            keyed_order: snapshot.keyed_order,
            is_suspect: snapshot.is_suspect,
            ..Self::new(context, local_index, snapshot.keys, state, snapshot.started_order)
        };
        session.set_cipher(context, snapshot.cipher.into());
        session
    }
}

impl Tunnel {
    pub fn export(&self, shared: &SharedState, clock: FlowClock) -> TunnelSnapshot {
        // The next `refresh` would close the sessions from before a stop of the forwarding.
        let is_closed = shared.change_counts.has_stopped_since(&self.change_counts);
        let sessions = self.sessions.iter().filter(|_| !is_closed);
        let to_millis = |instant: Option<Instant>| instant.map(|it| clock.to_millis(it));
        TunnelSnapshot {
            sessions: sessions.filter_map(|session| session.export(clock)).collect(),
            event_count: self.event_count,
            path: self.reachability.path,
            path_last_received_at_ms: to_millis(self.reachability.path_last_received_at),
            path_confirmed_at_ms: to_millis(self.reachability.path_confirmed_at),
            accepts_fragments: self.accepts_fragments,
            round_trip_time: self.round_trip_time,
            local_peer_count: self.local_peer_count,
            remote_peer_count: self.remote_peer_count,
            last_packet_at_ms: to_millis(self.last_packet_at),
        }
    }

    /// The first [`Self::refresh`] checks the sessions against the current keys and the peer's fence.
    pub fn import(
        context: &mut TunnelContext<'_, '_>,
        snapshot: TunnelSnapshot,
        clock: FlowClock,
    ) -> Self {
        let now = context.node.now;
        let to_instant = |millis: Option<u64>| millis.map(|it| clock.to_instant(it, now));
        let sessions = snapshot.sessions.into_iter();
        let mut tunnel = Self {
            sessions: sessions.map(|it| Session::import(context, it, clock)).collect(),
            event_count: snapshot.event_count,
            accepts_fragments: snapshot.accepts_fragments,
            round_trip_time: snapshot.round_trip_time,
            local_peer_count: snapshot.local_peer_count,
            remote_peer_count: snapshot.remote_peer_count,
            last_packet_at: to_instant(snapshot.last_packet_at_ms),
            change_counts: context.shared.change_counts,
            has_new_remote_keys: true,
            ..Self::default()
        };
        tunnel.reachability.path = snapshot.path;
        tunnel.reachability.path_last_received_at = to_instant(snapshot.path_last_received_at_ms);
        tunnel.reachability.path_confirmed_at = to_instant(snapshot.path_confirmed_at_ms);
        tunnel
    }
}
