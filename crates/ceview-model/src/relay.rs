//! The relays that run apart from the controllers, and which of them a node can use (R41).

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{IdentityKey, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayInfo {
    /// The `host:port` on which the relay serves nodes, over UDP and TCP.
    pub address: SmolStr,
    /// The key of its TLS certificate, which also authenticates it to the controllers.
    pub key: IdentityKey,
}

impl RelayInfo {
    /// Every node stores the whole list.
    pub const MAX_COUNT: usize = 64;
    /// A node uses only this many relays, and its peers look for it at no others.
    pub const MAX_CANDIDATE_COUNT: usize = 8;
}

/// Returns the indexes in `keys` of the relays that `node_id` can use, the preferred one first.
///
/// This is rendezvous hashing: a relay that is added or removed changes at most one candidate of a
/// node. Nodes and controllers of all releases have to compute the same result.
pub fn rank_relays(node_id: NodeId, keys: impl Iterator<Item = IdentityKey>) -> Vec<usize> {
    let compute_score = |key: IdentityKey| {
        let seed = u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"));
        // Two rounds of multiplying and folding spread consecutive node IDs.
        (0..2).fold(seed ^ u64::from(node_id.0), |value, _| {
            let product = u128::from(value) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        })
    };
    let mut scores = Vec::from_iter(keys.map(compute_score).zip(0..));
    scores.sort_unstable();
    scores.into_iter().take(RelayInfo::MAX_CANDIDATE_COUNT).map(|(_, index)| index).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rank(node_index: u32, relay_count: u8) -> Vec<usize> {
        let keys = (0..relay_count).map(|index| IdentityKey(blake3::hash(&[index]).into()));
        rank_relays(NodeId(node_index), keys)
    }

    #[test]
    fn consecutive_nodes_spread_evenly_and_only_move_to_a_new_relay() {
        let mut node_counts = [0; 16];
        for node_index in 0..16_000 {
            let (before, mut after) = (rank(node_index, 15), rank(node_index, 16));
            node_counts[after[0]] += 1;
            after.retain(|&index| index != 15);
            assert!(before.starts_with(&after), "before={before:?} after={after:?}");
        }
        assert!(node_counts.iter().all(|count| (900..1100).contains(count)), "{node_counts:?}");
    }

    #[test]
    fn the_ranking_is_the_same_in_every_release() {
        assert_eq!(rank(7, 12), [6, 10, 4, 7, 3, 5, 0, 8]);
    }
}
