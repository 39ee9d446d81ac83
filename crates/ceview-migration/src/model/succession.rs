//! The chain in which each identity key of a node has signed its successor (R21).
//!
//! Controllers that were restored from a backup know only an earlier key of a node that has rotated
//! since. The chain shows them that the node's current key descends from that one.

use serde::{Deserialize, Serialize};

use crate::model::IdentityKey;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Link {
    key: IdentityKey,
    /// By `key`, of its successor.
    signature: Vec<u8>,
}

/// The predecessors of one identity key, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyChain(Vec<Link>);
