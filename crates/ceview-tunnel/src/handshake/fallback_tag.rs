//! Tells a responder that an initiation from a replaced key is only a fallback (R12).
//!
//! A node that has switched its key may have confirmed the switch already, so its fallback must not
//! open a session with a peer that has confirmed too. A node that has not switched uses the same key,
//! and needs an answer. The tag tells the two apart. It is in the lowest digits of the timestamp,
//! which is encrypted and authenticated, so the message stays a valid WireGuard initiation.

use std::time::{Duration, Instant};

use ceview_model::{Keys, WireguardKey};
use ceview_wireguard::Timestamp;

use crate::time::TimestampClock;

/// In nanoseconds. It is even and divides a second. An initiation takes longer than this to compute,
/// so tags do not make the clock drift.
const TAG_MODULUS: u32 = 50_000;
/// Most initiations are no fallback, so theirs fixes fewer digits. It is even and divides `TAG_MODULUS`.
const PLAIN_MODULUS: u32 = 1000;

/// A timestamp's nanoseconds modulo `TAG_MODULUS`. It is odd for a fallback, and then a fingerprint
/// of the initiator's new key, because after a resync a peer can have switched to another one.
/// Release 0.4.0 sets no tag, so its value is arbitrary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FallbackTag(u32);

impl FallbackTag {
    /// The tag of every other initiation. It is even, and no multiple of a coarse clock's resolution.
    pub const NONE: Self = Self(414);

    pub fn from_new_key(new_key: WireguardKey) -> Self {
        let fingerprint = u32::from(u16::from_le_bytes([new_key.0[0], new_key.0[1]]));
        Self(fingerprint % (TAG_MODULUS / 2) * 2 + 1)
    }

    pub fn from_timestamp(timestamp: Timestamp) -> Self {
        let value = timestamp.subsec_nanos() % TAG_MODULUS;
        if value % PLAIN_MODULUS == Self::NONE.0 { Self::NONE } else { Self(value) }
    }

    /// Returns whether an initiation from `remote_key` with this tag is a fallback of the switch
    /// that `peer_keys` shows. The peer then also initiates from the new key.
    pub fn is_superseded(self, remote_key: WireguardKey, peer_keys: &Keys) -> bool {
        matches!(*peer_keys, Keys::Switched { old, new }
            if old == remote_key && self == Self::from_new_key(new))
    }

    /// Returns whether the initiator may have confirmed the switch that `peer_keys` shows.
    pub fn may_be_superseded(self, remote_key: WireguardKey, peer_keys: &Keys) -> bool {
        self != Self::NONE && matches!(*peer_keys, Keys::Switched { old, .. } if old == remote_key)
    }
}

/// Returns a timestamp that carries `tag`.
pub(crate) fn issue_initiation_timestamp(
    clock: &mut TimestampClock,
    now: Instant,
    tag: FallbackTag,
) -> Timestamp {
    let earliest = clock.issue_timestamp(now);
    let modulus = if tag == FallbackTag::NONE { PLAIN_MODULUS } else { TAG_MODULUS };
    let remainder = clock.get_high_water().subsec_nanos() % modulus;
    let offset = (modulus + tag.0 - remainder) % modulus;
    if offset > 0 {
        clock.issue_timestamp(earliest + Duration::from_nanos(offset.into()));
    }
    Timestamp::from_unix_time(clock.get_high_water())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_increase_and_carry_their_tags_across_a_second_boundary() {
        let now = Instant::now();
        let mut clock = TimestampClock::new(now, Duration::new(1, 999_950_001));
        let mut previous = Timestamp::default();
        for byte in 0..=u8::MAX {
            let tag = (byte % 3 == 0).then(|| FallbackTag::from_new_key(WireguardKey([byte; 32])));
            let tag = tag.unwrap_or(FallbackTag::NONE);
            let timestamp = issue_initiation_timestamp(&mut clock, now, tag);
            assert_eq!(FallbackTag::from_timestamp(timestamp), tag);
            assert!(timestamp > std::mem::replace(&mut previous, timestamp));
        }
        assert_eq!(clock.get_high_water().as_secs(), 2);
    }
}
