//! Which services nodes use. A controller asks when an operator does; nothing of it is replicated.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Service};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsageQuery {
    pub id: u32,
    pub max_age: Duration,
    /// An empty list stands for every service.
    pub services: Vec<Service>,
    /// Peers that have reported the same flows already. Sorted.
    pub excluded_peers: Vec<NodeId>,
}

impl UsageQuery {
    /// How long a node remembers a use.
    pub const MAX_AGE: Duration = Duration::from_hours(30 * 24);

    pub fn includes(&self, usage: &ServiceUse) -> bool {
        let is_match = |service: &Service| service.contains(usage.protocol, usage.port);
        u64::from(usage.age_s) <= self.max_age.as_secs()
            && (self.services.is_empty() || self.services.iter().any(is_match))
            && self.excluded_peers.binary_search(&usage.peer).is_err()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsageReport {
    pub query_id: u32,
    /// How far back `uses` is complete. The loss of the stored record or an overflow shortens it.
    pub coverage: Duration,
    /// `uses` has only the [`Self::MAX_USE_COUNT`] newest.
    pub is_truncated: bool,
    pub uses: Vec<ServiceUse>,
    /// The time since the agent started. `None` from release 0.4.0, whose `coverage` is at most that.
    #[serde(with = "crate::encoding::added")]
    pub uptime: Option<Duration>,
}

impl UsageReport {
    /// Keeps the report within one frame.
    pub const MAX_USE_COUNT: usize = 50_000;
}

/// The allowed flows with one peer, in one direction, to one port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServiceUse {
    pub peer: NodeId,
    pub is_inbound: bool,
    pub protocol: u8,
    pub port: u16,
    pub open_count: u32,
    /// The time since the last packet.
    pub age_s: u32,
}

impl ServiceUse {
    /// The `peer` of a use from before a restore, whose own ID may now be that of another node.
    pub const UNKNOWN_PEER: NodeId = NodeId(u32::MAX);
}
