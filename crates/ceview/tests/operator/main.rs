//! Runs the operator's commands and the HTTP API against real controllers and agents.

mod cluster;
mod credentials;
mod edits;
mod failover;
mod history;
mod http;
mod impact;
mod nodes;
mod parts;
mod policy;
mod refusals;
#[path = "../support/mod.rs"]
mod support;
mod transitions;
