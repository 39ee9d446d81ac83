//! Tells a node that dials a retired key that it is cut off (R18).
//!
//! A rotation retires a key only once each peer has the new one or is cut off (R12), so the answer
//! need not identify the sender. The two share no secret by then. The answer is therefore a cookie
//! reply, which takes the public key and the initiation, and which an observer with both can forge.
//! It changes no state, and only fails packets that have no session and have waited for one.

use std::time::Duration;

use ceview_model::{NodeId, WireguardKey};
use ceview_wireguard::{Cookie, CookieReply, Initiation};

use super::{Context, DataPlane};
use crate::packet::{Packet, write_rejection};
use crate::packet_queue::QUEUE_TIMEOUT;
use crate::path::Path;
use crate::{Event, RefusalReason};

/// The first half of the cookie. The second is the sender's recovery epoch.
const COOKIE_PREFIX: &[u8; 8] = b"key gone";
/// How long packets wait for a real response despite the answer.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);

fn decode_epoch(cookie: Cookie) -> Option<u64> {
    Some(u64::from_le_bytes(cookie.strip_prefix(COOKIE_PREFIX)?.try_into().ok()?))
}

impl DataPlane {
    /// Replaces the node's public keys that rotations of the current recovery epoch have retired.
    pub fn set_retired_keys(&mut self, keys: &[WireguardKey]) {
        self.retired_keys = keys.into();
    }

    /// Answers `message` if it is addressed to a retired key.
    pub(super) fn answer_retired_key(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        message: &Initiation,
    ) {
        let mut keys = self.retired_keys.iter().copied();
        let Some(key) = keys.find(|&key| message.is_addressed_to_public_key(key)) else { return };
        let mut cookie = Cookie::default();
        cookie.copy_from_slice(
            [*COOKIE_PREFIX, context.view.head.epoch.to_le_bytes()].as_flattened(),
        );
        let reply = CookieReply::new(message, key, cookie, self.shared.random.generate_value());
        self.shared.send_datagram(context, path, reply.as_datagram());
    }

    /// Returns whether `reply` says that the key of `peer_id` is retired, and so has no real cookie.
    pub(super) fn handle_retired_key_reply(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        reply: &CookieReply,
    ) -> bool {
        let Some(state) = self.peers.get_mut(&peer_id) else { return false };
        let cookie = state.tunnel.decrypt_initiation_cookie(reply);
        let Some(epoch) = cookie.and_then(decode_epoch) else { return false };
        let is_overdue = |expires_at| context.now + QUEUE_TIMEOUT >= expires_at + RESPONSE_TIMEOUT;
        // A restore can have lost the rotation, or the peering for which it would have waited.
        if epoch == context.view.head.epoch
            && !state.tunnel.has_live_session(|_| true)
            && state.outbound.poll_timeout().is_some_and(is_overdue)
        {
            context.output.events.push(Event::CutOffNotice(peer_id));
            for queued in state.outbound.take_packets() {
                self.shared.counters.count_drop(RefusalReason::LocalCutOff.into());
                if let Some(packet) = Packet::parse(&queued.bytes) {
                    write_rejection(
                        context.output,
                        &packet,
                        &queued.bytes,
                        RefusalReason::LocalCutOff,
                    );
                }
            }
        }
        true
    }
}
