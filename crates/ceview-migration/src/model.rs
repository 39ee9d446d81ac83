//! Identifiers, rules, generations and the control messages that carry them.
//!
//! A controller holds the state of the whole mesh. A node holds a [`NodeView`]: the projection of
//! that state onto itself and its peers. [`Update`]s move a view from one generation to a later one.

mod address_report;
pub mod control;
mod ids;
mod membership_stamp;
mod names;
mod proxy;
mod record;
mod release;
mod rules;
mod succession;
mod text_patch;
mod usage;
mod view;

pub use address_report::{
    AddressReport, Dependency, DependencyKind, FlowSummary, InterfaceReport, Listener,
};
pub use ids::{
    ChangeId, Generation, Head, HistoryHash, IdentityKey, InstanceId, LockId, NodeId, WireguardKey,
};
pub use membership_stamp::MembershipStamp;
pub use names::{validate_name, validate_tag, validate_user};
pub use proxy::{ControlPath, ProxyListener};
pub use record::{Addresses, Endpoints, Identity, KeyStep, Keys, NodeRecord};
pub use release::{Capabilities, Capability, Release};
pub use rules::{Rule, RuleDelta, RuleSet, Selector, Service, Subject, UDP, subtract_services};
pub use succession::KeyChain;
pub use text_patch::TextPatch;
pub use usage::UsageQuery;
pub use view::{Delta, Operation, Peer};
