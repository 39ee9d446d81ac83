//! What a node knows about itself and about each peer.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Capabilities, FencingToken, NodeId, WireguardKey};

/// The attributes by which rules select a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// A lowercase DNS label, unique in the mesh.
    pub name: SmolStr,
    /// Sorted and unique, each with its `tag:` prefix.
    pub tags: Vec<SmolStr>,
    /// The owner. Rules ignore it while the node has tags.
    pub user: Option<SmolStr>,
    /// The location, without the `site:` prefix of its selector.
    #[serde(with = "crate::encoding::added")]
    pub site: Option<SmolStr>,
}

impl Identity {
    /// Returns the user that rules see, which is `None` for a tagged node.
    pub fn effective_user(&self) -> Option<&SmolStr> {
        self.user.as_ref().filter(|_| self.tags.is_empty())
    }

    /// Returns whether both nodes are in one site. A node without a site shares none.
    pub fn shares_site(&self, other: &Self) -> bool {
        self.site.is_some() && self.site == other.site
    }
}

/// A node's overlay addresses and its step in a renumber.
///
/// `old == new` for a node that keeps its address while one of its peers moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Addresses {
    Single(Ipv4Addr),
    /// Both are valid and `old` is in use. The node may not know `new` yet.
    Accepting {
        old: Ipv4Addr,
        new: Ipv4Addr,
    },
    /// Both are valid and `new` is in use. The node has acknowledged the accept step.
    Switched {
        old: Ipv4Addr,
        new: Ipv4Addr,
    },
    /// The renumber was aborted: both are valid, `old` is in use and `new` will be retired.
    Reverting {
        old: Ipv4Addr,
        new: Ipv4Addr,
    },
}

impl Addresses {
    /// Returns the address in use, which is the one that DNS answers with.
    pub fn active(self) -> Ipv4Addr {
        match self {
            Self::Single(address) | Self::Switched { new: address, .. } => address,
            Self::Accepting { old, .. } | Self::Reverting { old, .. } => old,
        }
    }

    /// Returns the address that remains after the renumber. Network selectors match this one,
    /// because the generation that changes it also translates the rules (R10).
    pub fn target(self) -> Ipv4Addr {
        match self {
            Self::Accepting { new, .. } => new,
            _ => self.active(),
        }
    }

    /// Returns the address from before the renumber.
    pub fn original(self) -> Ipv4Addr {
        match self {
            Self::Switched { old, .. } => old,
            _ => self.active(),
        }
    }

    /// Iterates over the distinct valid addresses, the one in use first.
    pub fn iter(self) -> impl Iterator<Item = Ipv4Addr> {
        let active = self.active();
        let standby = match self {
            Self::Single(address) | Self::Switched { old: address, .. } => address,
            Self::Accepting { new, .. } | Self::Reverting { new, .. } => new,
        };
        std::iter::once(active).chain((standby != active).then_some(standby))
    }

    /// Returns the old and the new address, if they differ and the renumber is not being aborted.
    pub fn get_move(self) -> Option<[Ipv4Addr; 2]> {
        match self {
            Self::Accepting { old, new } | Self::Switched { old, new } => {
                (old != new).then_some([old, new])
            }
            Self::Single(_) | Self::Reverting { .. } => None,
        }
    }

    pub fn contains(self, address: Ipv4Addr) -> bool {
        self.iter().any(|valid| valid == address)
    }

    /// Returns the valid address that the renumber will retire.
    pub fn retiring(self) -> Option<Ipv4Addr> {
        self.iter().find(|&address| address != self.target())
    }

    /// Returns whether `address`, which the node has or had, is neither in use nor about to be.
    pub fn has_replaced(self, address: Ipv4Addr) -> bool {
        address != self.active() && address != self.target()
    }
}

/// A node's WireGuard keys and its step in a rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Keys {
    Single(WireguardKey),
    /// Both are valid and `old` is in use. The owner already listens on `new`.
    Accepting {
        old: WireguardKey,
        new: WireguardKey,
    },
    /// Both are valid, and sessions move to `new`.
    Switched {
        old: WireguardKey,
        new: WireguardKey,
    },
}

impl Keys {
    /// Returns the newest switched key (R11).
    pub fn active(&self) -> WireguardKey {
        match *self {
            Self::Single(key) | Self::Accepting { old: key, .. } => key,
            Self::Switched { new, .. } => new,
        }
    }

    /// Iterates over the valid keys, the one in use first.
    pub fn iter(&self) -> impl Iterator<Item = WireguardKey> + use<> {
        let standby = match *self {
            Self::Single(_) => None,
            Self::Accepting { new: key, .. } | Self::Switched { old: key, .. } => Some(key),
        };
        std::iter::once(self.active()).chain(standby)
    }

    pub fn contains(&self, key: WireguardKey) -> bool {
        self.iter().any(|valid| valid == key)
    }

    /// Lists those of a node's `held_keys`, oldest first, that lie between its own switched keys. A
    /// takeover has replaced them, and a peer can need one for as long as the old key stays (R28).
    pub fn list_intermediate(
        &self,
        held_keys: impl Iterator<Item = WireguardKey>,
    ) -> Vec<WireguardKey> {
        let Self::Switched { old, new } = *self else { return Vec::new() };
        held_keys.take_while(|&key| key != new).skip_while(|&key| key != old).skip(1).collect()
    }

    /// Returns the step of a rotation that leads to these keys.
    pub fn to_step(&self) -> KeyStep {
        match *self {
            Self::Accepting { new, .. } => KeyStep::Accept(Arc::new(new)),
            Self::Switched { .. } => KeyStep::Switch,
            Self::Single(_) => KeyStep::Retire,
        }
    }

    /// Returns `None` unless `step` is the next one of a rotation.
    pub fn apply_step(self, step: &KeyStep) -> Option<Self> {
        match (self, step) {
            (Self::Single(old), KeyStep::Accept(new)) => Some(Self::Accepting { old, new: **new }),
            (Self::Accepting { old, new }, KeyStep::Switch) => Some(Self::Switched { old, new }),
            // A peering from after the switch has never had the old key (R11).
            (Self::Switched { new, .. } | Self::Single(new), KeyStep::Retire) => {
                Some(Self::Single(new))
            }
            _ => None,
        }
    }
}

/// A step of a rotation, without the keys that its receiver already has.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyStep {
    Accept(Arc<WireguardKey>),
    Switch,
    Retire,
}

/// The part of a node's state that generations distribute to the node and its peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeRecord {
    pub id: NodeId,
    pub identity: Arc<Identity>,
    pub addresses: Addresses,
    pub keys: Keys,
    /// Peers exchange no traffic with a cut-off node until it has resynced (R18).
    pub is_cut_off: bool,
    /// An earlier epoch in which `id` was already this node's. A restore sets it, and can give the ID
    /// of a lost node to another (R21).
    #[serde(with = "crate::encoding::added")]
    pub first_epoch: Option<u64>,
    #[serde(with = "crate::encoding::added")]
    pub legacy: crate::LegacyState,
}

/// Where a node's UDP socket can be reached. Endpoints are hints, and not part of any generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Endpoints {
    /// Assigned by the controller from one mesh-wide counter. The higher version wins.
    pub version: u64,
    /// Local and public addresses, the preferred one first.
    pub direct: Vec<SocketAddr>,
    /// The relay to which a node behind NAT keeps a mapping open.
    pub relay: Option<SocketAddr>,
    /// What the agent behind these endpoints can do in a tunnel.
    #[serde(with = "crate::encoding::added")]
    pub capabilities: Capabilities,
    /// Present while an earlier process may still forward with the node's keys (R34).
    #[serde(with = "crate::encoding::added")]
    pub fence: Option<Box<FencingToken>>,
}

impl Endpoints {
    /// Controllers ignore entries of `direct` beyond this count.
    pub const MAX_DIRECT_COUNT: usize = 8;

    /// Returns whether an agent that gets no access grant has published these endpoints (R39).
    pub fn excludes_grants(&self) -> bool {
        (!self.direct.is_empty() || self.relay.is_some())
            && !self.capabilities.contains(crate::Capability::AccessGrants)
    }
}
