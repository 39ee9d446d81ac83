//! Parses, compiles, tests and compares policies and inventories.
//!
//! A policy is a HuJSON file, described in `docs/policy.md`. [`Policy::parse`] needs only the text.
//! [`Policy::check`] validates whatever depends on the nodes of a mesh.

mod alias;
mod coverage;
mod diff;
mod document;
mod error;
mod inventory;
mod names;
mod node_sets;
mod policy;
mod rewrite;
mod service;
mod statement;
mod syntax;
mod table;
mod test_runner;

pub use diff::{FlowChange, FlowDiff, diff_flows};
pub use error::{Location, PolicyError};
pub use inventory::{
    Inventory, InventoryRow, read_address_map, read_inventory, write_address_map, write_inventory,
};
pub use names::{find_similar, validate_name, validate_tag, validate_user};
pub use policy::{CheckReport, Explanation, Policy, RuleMatch};
pub use rewrite::rewrite_networks;
pub use service::parse_probe;
pub use table::{CsvError, write_table};

/// The largest policy text.
pub const MAX_POLICY_BYTES: usize = 32 << 20;
/// The most rules that a policy may expand to: one for each source, destination and service.
pub const MAX_RULE_COUNT: usize = 1_000_000;
/// The most source and destination pairs that the `tests` of a policy may expand to.
pub const MAX_ASSERTION_COUNT: usize = 100_000;
/// The largest inventory or address map.
pub const MAX_CSV_BYTES: usize = 64 << 20;
