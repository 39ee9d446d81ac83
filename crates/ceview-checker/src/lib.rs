//! The history format and the checker that judges a history against the promises P1 to P6.
//!
//! This crate depends on no product crate, so that a bug in the product cannot hide itself.

mod event;
mod file;
mod policy;
mod time;

pub use event::*;
pub use file::{HistoryReader, HistoryWriter};
pub use policy::{Grant, Policy, Protocol, Selector, Service};
pub use time::Timestamp;
