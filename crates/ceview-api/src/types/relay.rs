//! The relays that run apart from the controllers.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RelayRequest {
    pub name: String,
    /// The `host:port` at which nodes reach the relay, over UDP and TCP.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreatedRelay {
    /// Enrolls the relay once. No later request can return it.
    pub token: String,
    #[serde(flatten)]
    pub details: Relay,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelayList {
    pub relays: Vec<Relay>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Relay {
    pub name: String,
    pub address: String,
    pub state: RelayState,
    /// Present until the relay has enrolled.
    pub token_expires_unix_ms: Option<u64>,
    /// Present while the relay is connected to the controller that answers.
    pub report: Option<RelayReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum RelayState {
    /// Added, and not yet enrolled. The nodes do not know it.
    Pending,
    Live,
    /// Not connected to the controller that answers.
    Offline,
}

/// The totals are since the relay's start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelayReport {
    pub version: String,
    /// The nodes that have sent the relay a frame in the last 90 s.
    pub node_count: u64,
    /// The TLS connections of nodes without UDP.
    pub connection_count: u64,
    pub sent_frame_count: u64,
    pub sent_byte_count: u64,
    pub dropped_frame_count: u64,
}
