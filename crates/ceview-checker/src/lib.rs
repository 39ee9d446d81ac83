//! The history format and the checker that judges a history against the promises P1 to P6.
//!
//! Each process of a run appends [`Event`]s to its own file with a [`HistoryWriter`].
//! [`History::load`] merges the files, and [`check_history`] turns them into a [`Report`].
//!
//! This crate depends on no product crate, so that a bug in the product cannot hide itself.

mod addresses;
mod changes;
mod checks;
mod costs;
mod event;
mod faults;
mod file;
mod history;
mod liveness;
mod node;
mod policy;
mod reference;
mod report;
mod restore;
mod stage;
mod time;
mod versions;

pub use checks::check_history;
pub use costs::{Cost, StageSpan};
pub use event::*;
pub use file::{HistoryReader, HistoryWriter};
pub use history::{Clocks, History, HistoryError};
pub use policy::{Grant, Policy, Protocol, SITE_PREFIX, Selector, Service, find_site};
pub use report::{ChangeReport, ControlOnlyLatency, GapOrigin, Promise, Report, Violation};
pub use time::Timestamp;
