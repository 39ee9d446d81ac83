//! Drives the production state machines through many schedules, and checks the promises in each
//! state. [`model_check`] visits every schedule of a small configuration, and [`simulation`]
//! runs long random ones with real packets. `docs/testing.md` says
//! what each layer covers.

#[cfg(test)]
mod arbitrary_reports;
pub mod model_check;
mod operation;
mod oracle;
mod policy;
pub mod simulation;

pub use operation::{Operation, ServiceState};
pub use policy::{Grant, PORTS, RuleChange, Selector, Slot};

/// The error of each write to a simulated disk that is full.
const FULL_DISK_ERROR: &str = "the disk is full";
