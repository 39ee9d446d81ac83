//! A controller replica: Raft, node connections and the operator API.
//!
//! [`provision`] creates a data directory, and [`run_controller`] runs it.

mod api;
mod api_certificate;
pub mod config;
mod credentials;
mod dispatcher;
mod fan_out;
mod forwarded_edits;
mod handshake_limit;
mod heap;
mod live_count;
mod node_queries;
mod nodes;
mod performance;
mod policy_cache;
mod precedence;
mod process;
pub mod provision;
pub mod raft;
mod relay;
pub mod state;
mod web;

pub use process::run_controller;
