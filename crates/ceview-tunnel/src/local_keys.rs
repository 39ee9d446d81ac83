//! The private keys on which a node listens, and the replay protection of their handshakes.

use ceview_model::{Keys, WireguardKey};
use ceview_wireguard::{PrivateKey, Timestamp};

use crate::HashMap;

/// The two static keys of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct StaticKeys {
    pub local: WireguardKey,
    pub remote: WireguardKey,
}

struct LocalKey {
    private_key: PrivateKey,
    /// From the newest initiation that each remote key has sent to this one.
    timestamps: HashMap<WireguardKey, Timestamp>,
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct LocalKeys(Vec<LocalKey>);

impl LocalKeys {
    pub fn insert(&mut self, key: &PrivateKey) {
        if !self.contains(key.public_key()) {
            self.0.reserve_exact(1);
            self.0.push(LocalKey { private_key: key.clone(), timestamps: HashMap::default() });
        }
    }

    pub fn retain(&mut self, predicate: impl Fn(WireguardKey) -> bool) {
        self.0.retain(|key| predicate(key.private_key.public_key()));
    }

    pub fn find(&self, predicate: impl Fn(&PrivateKey) -> bool) -> Option<&PrivateKey> {
        self.0.iter().map(|key| &key.private_key).find(|key| predicate(key))
    }

    pub fn get_private_key(&self, public_key: WireguardKey) -> Option<&PrivateKey> {
        self.find(|key| key.public_key() == public_key)
    }

    pub fn contains(&self, public_key: WireguardKey) -> bool {
        self.get_private_key(public_key).is_some()
    }

    /// See [`Keys::list_intermediate`].
    pub fn list_intermediate(&self, local: &Keys) -> Vec<WireguardKey> {
        local.list_intermediate(self.0.iter().map(|key| key.private_key.public_key()))
    }

    /// Iterates over the newest timestamps that [`Self::accept_timestamp`] has recorded.
    pub fn iter_timestamps(&self) -> impl Iterator<Item = (StaticKeys, Timestamp)> {
        self.0.iter().flat_map(|key| {
            let local = key.private_key.public_key();
            key.timestamps.iter().map(move |(&remote, &it)| (StaticKeys { local, remote }, it))
        })
    }

    /// Records the `timestamp` of an initiation. Returns false for a replay. Before the table grows,
    /// it forgets the keys that fail `is_peer_key`.
    pub fn accept_timestamp(
        &mut self,
        keys: StaticKeys,
        timestamp: Timestamp,
        is_peer_key: impl Fn(WireguardKey) -> bool,
    ) -> bool {
        let local_key = self.0.iter_mut().find(|key| key.private_key.public_key() == keys.local);
        let Some(LocalKey { timestamps, .. }) = local_key else { return false };
        if let Some(newest) = timestamps.get_mut(&keys.remote) {
            return timestamp > std::mem::replace(newest, timestamp.max(*newest));
        }
        if timestamps.len() == timestamps.capacity() {
            timestamps.retain(|&key, _| is_peer_key(key));
            timestamps.reserve(timestamps.len());
        }
        timestamps.insert(keys.remote, timestamp);
        true
    }
}
