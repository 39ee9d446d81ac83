//! Controllers as real processes: faults, membership, certificates, backups and bad input.

mod administration;
mod bad_input;
mod certificates;
mod cluster;
mod contention;
mod disks;
mod failover;
mod faults;
mod formation;
mod links;
mod nodes;
mod old_disks;
mod relay;
mod releases;
mod restarts;
mod restores;
mod slow_link;
#[path = "../support/mod.rs"]
mod support;
