//! Tells a node that dials a retired key that it is cut off (R18).
//!
//! A rotation retires a key only once each peer has the new one or is cut off (R12), so the answer
//! need not identify the sender. The two share no secret by then. The answer is therefore a signature
//! that the key made before it was erased. It stays true within its recovery epoch, so a replay is
//! harmless. It only fails packets that have no session and have waited for one.

use std::time::Duration;

use ceview_model::{NodeId, WireguardKey};
use ceview_wireguard::{
    Cookie, CookieReply, Initiation, PrivateKey, SessionIndex, Signature, verify_signature,
};

use super::{Context, DataPlane};
use crate::packet::{Packet, write_rejection};
use crate::packet_queue::QUEUE_TIMEOUT;
use crate::path::Path;
use crate::{DropReason, Event, RefusalReason};

const RETIREMENT_NOTICE_TYPE: [u8; 4] = 0x8c_u32.to_le_bytes();
/// Agents before 0.6.0 read only a cookie that has this prefix and the sender's recovery epoch.
/// Anyone who has the public key can forge it.
const COOKIE_PREFIX: &[u8; 8] = b"key gone";
/// How long packets wait for a real response despite the answer.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);

/// A key's statement that a rotation has retired it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct SignedRetirement {
    pub key: WireguardKey,
    signature: Signature,
}

impl SignedRetirement {
    /// `epoch` is the recovery epoch of the rotation.
    pub fn new(key: &PrivateKey, epoch: u64) -> Self {
        Self { key: key.public_key(), signature: key.sign_message(&encode_statement(epoch)) }
    }
}

fn encode_statement(epoch: u64) -> Vec<u8> {
    [&b"ceview retired key 1"[..], &epoch.to_le_bytes()].concat()
}

/// Returns the sender index of the initiation that `datagram` answers, and the signature.
pub(super) fn parse_retirement_notice(datagram: &[u8]) -> Option<(SessionIndex, Signature)> {
    let (index, signature) = datagram.strip_prefix(&RETIREMENT_NOTICE_TYPE)?.split_first_chunk()?;
    let (&[point, scalar], []) = signature.as_chunks() else { return None };
    Some((SessionIndex(*index), [point, scalar]))
}

impl DataPlane {
    /// Replaces the node's public keys that rotations of the current recovery epoch have retired.
    /// `retirements` lacks those that a release before 0.6.0 has erased.
    pub fn set_retired_keys(&mut self, keys: &[WireguardKey], retirements: &[SignedRetirement]) {
        let find_signature = |key| Some(retirements.iter().find(|it| it.key == key)?.signature);
        self.retired_keys = keys.iter().map(|&key| (key, find_signature(key))).collect();
    }

    /// Answers `message` if it is addressed to a retired key.
    pub(super) fn answer_retired_key(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        message: &Initiation,
    ) {
        let mut keys = self.retired_keys.iter().copied();
        let Some((key, signature)) = keys.find(|it| message.is_addressed_to_public_key(it.0))
        else {
            return;
        };
        let mut cookie = Cookie::default();
        cookie.copy_from_slice(
            [*COOKIE_PREFIX, context.view.head.epoch.to_le_bytes()].as_flattened(),
        );
        let reply = CookieReply::new(message, key, cookie, self.shared.random.generate_value());
        self.shared.send_datagram(context, path, reply.as_datagram());
        if let Some(signature) = signature {
            let header = [RETIREMENT_NOTICE_TYPE, message.sender_index.0];
            let notice = [header.as_flattened(), signature.as_flattened()].concat();
            self.shared.send_datagram(context, path, &notice);
        }
    }

    /// Returns whether `reply` says that the key of `peer_id` is retired, and so has no real cookie.
    pub(super) fn is_retired_key_reply(&self, peer_id: NodeId, reply: &CookieReply) -> bool {
        let state = self.peers.get(&peer_id);
        let cookie = state.and_then(|state| state.tunnel.decrypt_initiation_cookie(reply));
        cookie.is_some_and(|cookie| cookie.starts_with(COOKIE_PREFIX))
    }

    pub(super) fn handle_retirement_notice(
        &mut self,
        context: &mut Context<'_>,
        index: SessionIndex,
        signature: &Signature,
    ) -> Result<(), DropReason> {
        let peer_id = self.find_session_peer(index)?;
        let Some(state) = self.peers.get_mut(&peer_id) else { return Ok(()) };
        let is_overdue = |expires_at| context.now + QUEUE_TIMEOUT >= expires_at + RESPONSE_TIMEOUT;
        if state.tunnel.has_live_session(|_| true)
            || !state.outbound.poll_timeout().is_some_and(is_overdue)
        {
            return Ok(());
        }
        let Some(key) = state.tunnel.admit_retirement_notice(index) else { return Ok(()) };
        // A restore can have lost the rotation, or the peering for which it would have waited.
        if !verify_signature(key, &encode_statement(context.view.head.epoch), signature) {
            return Err(DropReason::InvalidDatagram);
        }
        context.output.events.push(Event::CutOffNotice(peer_id));
        for queued in state.outbound.take_packets() {
            self.shared.counters.count_drop(RefusalReason::LocalCutOff.into());
            if let Some(packet) = Packet::parse(&queued.bytes) {
                write_rejection(context.output, &packet, &queued.bytes, RefusalReason::LocalCutOff);
            }
        }
        Ok(())
    }
}
