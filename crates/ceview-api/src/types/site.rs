use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum SiteState {
    /// A controller has a session with one of its nodes.
    Connected,
    /// No controller has one, and a node of the site has a lease.
    Isolated,
    /// None of its enrolled nodes has a session or a lease.
    Stopped,
    /// It has only reserved and revoked nodes.
    Reserved,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Site {
    pub name: String,
    pub state: SiteState,
    /// Includes reserved and revoked nodes.
    pub node_count: u64,
    pub live_count: u64,
    /// The enrolled nodes whose agents deny the flows of rules that use sites, until they are upgraded.
    pub outdated_count: u64,
    /// When its last node went offline. Null unless it is `isolated` or `stopped`.
    pub offline_since_unix_ms: Option<u64>,
    /// By then, the first of its nodes has stopped forwarding unless it renews. Null without a lease.
    pub first_lease_expires_unix_ms: Option<u64>,
    /// The same for the last one.
    pub last_lease_expires_unix_ms: Option<u64>,
    /// `offline_start_sites` covers the site.
    pub has_offline_start: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SiteFilter {
    pub state: Option<SiteState>,
    /// Only sites with this text in their name.
    pub search: Option<String>,
}
