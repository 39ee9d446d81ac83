//! Which static keys the next handshake with a peer uses (R11).

use ceview_model::{Keys, WireguardKey};

use crate::local_keys::{LocalKeys, StaticKeys};

pub(super) struct KeyChoice {
    pub preferred: StaticKeys,
    /// The pairs with an older local key, which can be the only one that a straggler knows.
    pub fallbacks: Vec<StaticKeys>,
}

impl KeyChoice {
    /// `current` holds the keys of the session in use. Returns `None` if `local_keys` has no key of
    /// `local`.
    pub fn new(
        local_keys: &LocalKeys,
        local: &Keys,
        remote: &Keys,
        current: Option<StaticKeys>,
    ) -> Option<Self> {
        let remote = select_newest(remote, current.map(|keys| keys.remote));
        let newest = select_newest(local, current.map(|keys| keys.local));
        let oldest = get_replaced_key(local).unwrap_or(local.active());
        let mut pairs = std::iter::once(newest)
            .chain((oldest != newest).then_some(oldest))
            .chain(local_keys.list_intermediate(local))
            .filter(|&key| local_keys.contains(key))
            .map(|local| StaticKeys { local, remote });
        Some(Self { preferred: pairs.next()?, fallbacks: pairs.collect() })
    }
}

/// A session on a key that the view does not show as switched proves that the peer's view does.
/// Renewing on that key keeps a stale node from undoing the peer's upgrade.
fn select_newest(keys: &Keys, in_use: Option<WireguardKey>) -> WireguardKey {
    match keys {
        Keys::Switched { new, .. } => *new,
        _ => in_use.unwrap_or(keys.active()),
    }
}

/// Returns the key that sessions have to leave.
pub(crate) fn get_replaced_key(keys: &Keys) -> Option<WireguardKey> {
    match keys {
        Keys::Switched { old, .. } => Some(*old),
        _ => None,
    }
}
