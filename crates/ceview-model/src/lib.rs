//! Identifiers, rules, generations and the control messages that carry them.
//!
//! A controller holds the state of the whole mesh. A node holds a [`NodeView`]: the projection of
//! that state onto itself and its peers. [`Update`]s move a view from one generation to a later one.

mod access;
mod address_report;
mod check_request;
pub mod control;
pub mod diagnostics;
pub mod encoding;
mod fencing;
mod gateway;
mod ids;
mod legacy;
mod membership_stamp;
mod proxy;
mod record;
mod relay;
mod release;
mod rules;
mod succession;
mod usage;
mod view;

pub use access::{AccessEdit, AccessGrant, AccessGrants, ClusterClocks};
pub use address_report::{
    AddressReport, Binding, Dependency, DependencyKind, DeviceRoute, Exclusions, FlowSummary,
    InterfaceReport, Listener, iter_supernets,
};
pub use check_request::{CheckCause, ConnectionCheckRequest};
pub use fencing::{FencingToken, LeaseHistory, LeaseNumber};
pub use gateway::{
    CLIENT_ADDRESS, CLIENT_DNS_ADDRESS, CLIENT_RANGE, ClientConfig, ClientConfigs, DeviceGroup,
    DeviceLink, GatewayAssignment, GatewayReport, GatewaySecret, GatewayStatus, LostReplacement,
    format_device_name, parse_device_name, parse_endpoint,
};
pub use ids::{
    ChangeId, Generation, Head, HistoryHash, IdentityKey, InstanceId, LockId, NodeId, WireguardKey,
};
pub use legacy::{LegacyFlow, LegacyReport, LegacyState, PairPath};
pub use membership_stamp::MembershipStamp;
pub use proxy::{
    ControlPath, PROXIED_HEARTBEAT_PERIOD, ProxyCandidate, ProxyListener, ProxyOffer,
    is_public_address,
};
pub use record::{Addresses, Endpoints, Identity, KeyStep, Keys, NodeRecord};
pub use relay::{RelayInfo, rank_relays};
pub use release::{Capabilities, Capability, Release};
pub use rules::{
    ICMP, Rule, RuleDelta, RuleSet, Selector, Service, Subject, TCP, UDP, subtract_services,
};
pub use succession::KeyChain;
pub use usage::{ServiceUse, UsageQuery, UsageReport};
pub use view::{Delta, EditedServices, NodeView, Operation, Peer, Update, UpdateError, ViewChange};

/// The DNS domain of the nodes.
pub const DOMAIN: &str = "ceview.internal";
