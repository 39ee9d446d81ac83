//! The types of `ceview-model` and `ceview-policy` that log entries and the state hold, as release
//! 0.4.0 has them.

mod address_report;
pub mod control;
mod ids;
mod membership_stamp;
mod names;
mod proxy;
mod record;
mod release;
mod rules;

mod text_patch;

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

pub use text_patch::TextPatch;
pub use view::{Delta, Operation, Peer};
