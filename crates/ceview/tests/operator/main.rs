//! Runs the operator's commands and the HTTP API against real controllers and agents.

mod access;
mod audit;
mod client_files;
mod cluster;
mod credentials;
mod edits;
mod ephemeral_nodes;
mod failover;
mod history;
mod http;
mod impact;
mod nodes;
mod parts;
mod policy;
mod refusals;
mod stages;
#[path = "../support/mod.rs"]
mod support;
mod trace;
#[path = "../trace_support/mod.rs"]
mod trace_support;
mod transitions;
