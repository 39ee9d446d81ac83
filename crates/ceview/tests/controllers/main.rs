//! Controllers as real processes: faults, membership, certificates, backups and bad input.

mod administration;
mod bad_input;
mod certificates;
mod cluster;
mod contention;
mod faults;
mod nodes;
mod relay;
mod releases;
#[path = "../support/mod.rs"]
mod support;
