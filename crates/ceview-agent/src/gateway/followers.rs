//! What an active gateway knows about the standbys that fetch its mirror. It does no I/O.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, WireguardKey};

/// A client's new key or alias waits for each standby that has sent a request within this time.
const ACK_TIMEOUT: Duration = Duration::from_secs(1);
/// A standby without a request for this long is reported as silent.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

type ConfirmedKeys = BTreeMap<NodeId, WireguardKey>;

struct Follower {
    heard_at: Instant,
    /// The version and the confirmed keys of the mirror in the last response.
    sent: (u64, ConfirmedKeys),
    acked_keys: ConfirmedKeys,
    acked_version: u64,
}

/// By channel key.
#[derive(Default)]
pub(super) struct Followers(BTreeMap<WireguardKey, Follower>);

impl Followers {
    /// Records a request of `standby` with `acked_version`, whose response has the mirror `sent`.
    pub fn record_request(
        &mut self,
        standby: WireguardKey,
        acked_version: u64,
        sent: (u64, ConfirmedKeys),
        now: Instant,
    ) {
        let acked_keys = match self.0.remove(&standby) {
            Some(Follower { sent: (version, keys), .. }) if version == acked_version => keys,
            previous => previous.map(|it| it.acked_keys).unwrap_or_default(),
        };
        self.0.retain(|_, it| now < it.heard_at + SILENCE_TIMEOUT);
        self.0.insert(standby, Follower { heard_at: now, sent, acked_keys, acked_version });
    }

    /// Returns whether each responsive standby knows that the client `node_id` has used `key`.
    pub fn have_key(&self, node_id: NodeId, key: WireguardKey, now: Instant) -> bool {
        let mut responsive = self.0.values().filter(|it| now < it.heard_at + ACK_TIMEOUT);
        responsive.all(|it| it.acked_keys.get(&node_id) == Some(&key))
    }

    /// Returns whether each responsive standby has the mirror `version` or a later one. `None` is a
    /// version that no standby has been sent.
    pub fn have_version(&self, version: Option<u64>, now: Instant) -> bool {
        let mut responsive = self.0.values().filter(|it| now < it.heard_at + ACK_TIMEOUT);
        responsive.all(|it| version.is_some_and(|version| it.acked_version >= version))
    }

    pub fn is_silent(&self, standby: WireguardKey, now: Instant) -> bool {
        self.0.get(&standby).is_none_or(|it| now >= it.heard_at + SILENCE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: NodeId = NodeId(1);
    const KEY: WireguardKey = WireguardKey([1; 32]);
    const STANDBY: WireguardKey = WireguardKey([2; 32]);

    #[test]
    fn a_key_waits_for_the_request_that_acknowledges_its_mirror() {
        let (mut followers, now) = (Followers::default(), Instant::now());
        assert!(followers.have_key(CLIENT, KEY, now) && followers.is_silent(STANDBY, now));
        // The response to the second request is lost.
        for (acked_version, sent_version, expected) in
            [(0, 1, false), (1, 2, false), (0, 2, false), (2, 3, true), (0, 3, true)]
        {
            let keys = ConfirmedKeys::from_iter((sent_version >= 2).then_some((CLIENT, KEY)));
            followers.record_request(STANDBY, acked_version, (sent_version, keys), now);
            assert_eq!(followers.have_key(CLIENT, KEY, now), expected, "acked={acked_version}");
        }
        assert!(!followers.is_silent(STANDBY, now));
        assert!(followers.is_silent(STANDBY, now + SILENCE_TIMEOUT));
    }

    /// An assumption of `docs/guarantees.md`: waiting for a failed standby would stop the client.
    #[test]
    #[should_panic(expected = "the new key passes")]
    fn a_new_key_waits_for_an_unreachable_standby() {
        let (mut followers, now) = (Followers::default(), Instant::now());
        followers.record_request(STANDBY, 0, (1, ConfirmedKeys::new()), now);
        assert!(!followers.have_key(CLIENT, KEY, now + ACK_TIMEOUT), "the new key passes");
    }
}
