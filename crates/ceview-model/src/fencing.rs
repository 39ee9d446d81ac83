//! Orders the processes that hold one node's keys, so that peers can refuse the earlier ones (R34).
//!
//! The controllers number each node's leases. A process takes the number of its first lease as its
//! token, and takes a new number whenever another process has had a lease in between. It presents
//! the token in each session, where the node's WireGuard key authenticates it.

use serde::{Deserialize, Serialize};

/// A position in the sequence of one node's leases, which continues across restores.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LeaseNumber {
    /// The [`Head::epoch`](crate::Head::epoch) of the grant.
    pub recovery_epoch: u64,
    /// The [`LeaseGrant::epoch`](crate::control::LeaseGrant::epoch).
    pub lease_epoch: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FencingToken {
    /// Random for each process. A process that takes a new `number` keeps its sessions by this.
    pub process_id: [u8; 4],
    pub number: LeaseNumber,
    /// An earlier process may still forward, so peers and relays use this token as the node's fence.
    pub is_fence: bool,
}

impl FencingToken {
    /// Returns whether the process with `token` may act as the node while `self` is its fence.
    pub fn admits(&self, token: &Self) -> bool {
        token.number >= self.number || token.process_id == self.process_id
    }
}

/// What a connecting process has been told since its start. It is never stored, so a restarted
/// process cannot be taken for the earlier of two exact copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseHistory {
    /// It has had no grant, or runs a release that does not say.
    #[default]
    Empty,
    /// The token has the number of its newest grant.
    Granted(FencingToken),
    /// It was refused as a duplicate, and has had no lease since.
    Refused,
}

impl LeaseHistory {
    /// Returns whether another process has run at the same time as this one, and has replaced it.
    /// `fence` is the published one of the node, which proves that its process received a grant.
    pub fn is_superseded(&self, fence: Option<&FencingToken>) -> bool {
        match self {
            Self::Empty => false,
            Self::Granted(token) => fence.is_some_and(|fence| !fence.admits(token)),
            // The fence ends after one lease, and the duplicate can keep dialing for longer.
            Self::Refused => true,
        }
    }
}
