//! WireGuard sessions under two keys, the packet filter and address translation.
//!
//! [`DataPlane`] performs no I/O and reads no clock: its output is a function of its [`Entropy`] and
//! its inputs. `docs/data-plane.md` describes the protocol.

mod confirmations;
mod context;
mod data_plane;
mod directory;
mod entropy;
mod event;
mod filter;
mod flow_labels;
mod flow_log;
mod fragment;
mod handshake;
mod idle;
mod local_keys;
mod output;
mod packet;
mod packet_queue;
mod path;
mod peering;
pub mod relay;
mod retry_budget;
mod shared_state;
mod shedding;
mod time;
mod tunnel;
#[cfg(test)]
mod wire_samples;

pub use ceview_wireguard::{PrivateKey, generate_secret};
pub use context::{Config, Context};
pub use data_plane::{
    DataPlane, DataPlaneSnapshot, DatagramBatch, DecryptedBatch, OldFlowScan, SignedRetirement,
};
pub use entropy::Entropy;
pub use event::{Counters, DropReason, Event, FlowRefusal, PeerStatus, RefusalReason};
pub use filter::{FlowClock, FlowWrite, HostConnections, MirroredFlows, StoredFlows};
pub use flow_log::{FlowBatch, FlowGroup, FlowLog, FlowNode, FlowRemote, FlowService, FlowTotals};
pub use handshake::{ComputedHandshakes, HandshakeBatch, HandshakeClass};
pub use output::{Output, PendingTransmit, StreamCommand, Transmit};
pub use packet::{AddressAliases, DeviceMapping, MappingRecord, MappingSnapshot};
pub use shedding::{Backlog, LoadShedder};

/// The overlay's MTU. A tunnel fragments the datagrams that its path may not carry.
pub const DEFAULT_MTU: usize = 1280;

/// The largest IP packet that a tunnel carries.
pub const MAX_PACKET_SIZE: usize = 65_000;

/// Hashes with a seed of the caller's choice, so that iteration order is reproducible. A map whose
/// keys come from the network needs a secret seed.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
type HashSet<T> = std::collections::HashSet<T, foldhash::fast::FixedState>;
