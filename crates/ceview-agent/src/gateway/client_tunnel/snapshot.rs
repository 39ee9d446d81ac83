//! Carries the sessions with a stock client to the gateway's next process (R40).

use std::time::Instant;

use ceview_model::{ClientConfigs, WireguardKey};
use ceview_tunnel::FlowClock;
use ceview_wireguard::{CipherSnapshot, SessionIndex, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ClientPath, ClientTunnel, KEEPALIVE_TIMEOUT, Session};

#[derive(Serialize, Deserialize)]
pub(in crate::gateway) struct ClientTunnelSnapshot {
    configs: ClientConfigs,
    confirmed_key: Option<WireguardKey>,
    held_packets: Option<Vec<Vec<u8>>>,
    path: Option<ClientPath>,
    received_at_ms: Option<u64>,
    sessions: [Option<SessionSnapshot>; 3],
    newest_initiations: Vec<(WireguardKey, Timestamp, [u8; 32])>,
    is_session_requested: bool,
    keepalive_at_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct SessionSnapshot {
    cipher: CipherSnapshot,
    local_index: SessionIndex,
    key: WireguardKey,
    created_at_ms: u64,
    is_initiator: bool,
}

impl ClientTunnel {
    /// If the result is ever imported, this tunnel must have encrypted nothing after this call.
    pub fn export(&self, clock: FlowClock) -> ClientTunnelSnapshot {
        let export_session = |session: &Session| SessionSnapshot {
            cipher: session.cipher.export(),
            local_index: session.local_index,
            key: session.key,
            created_at_ms: clock.to_millis(session.created_at),
            is_initiator: session.is_initiator,
        };
        ClientTunnelSnapshot {
            configs: self.configs.clone(),
            confirmed_key: self.confirmed_key,
            held_packets: self.held_packets.clone(),
            path: self.path,
            received_at_ms: self.received_at.map(|it| clock.to_millis(it)),
            sessions: self.sessions.each_ref().map(|it| it.as_ref().map(export_session)),
            newest_initiations: self.newest_initiations.clone(),
            is_session_requested: self.attempt.is_some(),
            keepalive_at_ms: self.keepalive_at.map(|it| clock.to_millis(it)),
        }
    }

    pub fn import(snapshot: ClientTunnelSnapshot, clock: FlowClock, now: Instant) -> Self {
        let import_session = |session: SessionSnapshot| Session {
            cipher: session.cipher.into(),
            local_index: session.local_index,
            key: session.key,
            created_at: clock.to_instant(session.created_at_ms, now),
            is_initiator: session.is_initiator,
        };
        let mut tunnel = Self {
            configs: snapshot.configs,
            confirmed_key: snapshot.confirmed_key,
            held_packets: snapshot.held_packets,
            path: snapshot.path,
            received_at: snapshot.received_at_ms.map(|it| clock.to_instant(it, now)),
            sessions: snapshot.sessions.map(|it| it.map(import_session)),
            newest_initiations: snapshot.newest_initiations,
            keepalive_at: snapshot
                .keepalive_at_ms
                .map(|it| clock.to_instant(it, now + KEEPALIVE_TIMEOUT)),
            attempt: None,
            queue: Vec::new(),
            unanswered_since: None,
        };
        if snapshot.is_session_requested {
            tunnel.request_session(now);
        }
        tunnel
    }

    pub fn iter_session_indexes(&self) -> impl Iterator<Item = SessionIndex> {
        self.sessions.iter().flatten().map(|session| session.local_index)
    }
}
