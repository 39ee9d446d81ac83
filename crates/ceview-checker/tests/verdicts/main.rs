//! The checker passes a correct history, and fails one with each kind of violation.

mod changes;
mod control_only;
mod figures;
mod files;
mod fixture;
mod nodes;
mod stages;
mod traffic;
