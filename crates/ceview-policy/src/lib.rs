//! Parses, compiles, tests and compares policies and inventories.
//!
//! A policy is a HuJSON file, described in `docs/policy.md`. [`Policy::parse`] needs only the text.
//! [`Policy::check`] validates whatever depends on the nodes of a mesh.

mod address;
mod alias;
mod coverage;
mod diff;
mod document;
mod elements;
mod error;
mod inventory;
mod limits;
mod merge;
mod names;
mod node_classes;
mod node_sets;
mod policy;
mod rewrite;
mod service;
mod sites;
mod statement;
mod syntax;
mod table;
mod test_runner;
mod text_patch;
mod token_diff;
mod unified_diff;

pub use address::{LiteralUse, list_literal_uses, may_have_literals};
pub use diff::{FlowChange, FlowDiff, diff_flows};
pub use elements::{ElementDelta, Elements};
pub use error::{Location, PolicyError, PolicyErrors};
pub use inventory::{
    Inventory, InventoryRow, read_address_map, read_inventory, write_address_map, write_inventory,
};
pub use limits::{
    MAX_ASSERTION_COUNT, MAX_CSV_BYTES, MAX_POLICY_BYTES, MAX_RULE_COUNT, MAX_VALUE_COUNT,
};
pub use merge::{MergeConflict, merge_policy, merge_texts};
pub use names::{
    find_similar, normalize_site, validate_name, validate_site, validate_tag, validate_user,
};
pub use node_classes::NodeTable;
pub use policy::{CheckReport, Compiler, Explanation, Policy, PolicyEntry, RuleMatch, Verdict};
pub use service::parse_probe;
pub use table::{CsvError, write_table};
pub use test_runner::TestedNodes;
pub use text_patch::{Splice, TextPatch, compute_checksum};
pub use unified_diff::diff_texts;
