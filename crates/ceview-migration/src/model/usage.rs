//! Which services nodes use. A controller asks when an operator does; nothing of it is replicated.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::model::{NodeId, Service};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsageQuery {
    pub id: u32,
    pub max_age: Duration,
    /// An empty list stands for every service.
    pub services: Vec<Service>,
    /// Peers that have reported the same flows already. Sorted.
    pub excluded_peers: Vec<NodeId>,
}
