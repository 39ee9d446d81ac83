//! One module for each subcommand, with its `Arguments` and a synchronous `run`.

pub mod adopt;
pub mod agent;
pub mod change;
pub mod completions;
#[cfg(feature = "operator")]
pub mod controller;
#[cfg(feature = "operator")]
pub mod demo;
pub mod doctor;
pub mod events;
pub mod inventory;
pub mod key;
#[cfg(feature = "operator")]
pub mod lab;
pub mod node;
pub mod overview;
pub mod ping;
pub mod policy;
pub mod range;
pub mod renumber;
pub mod settings;
pub mod status;
#[cfg(feature = "operator")]
pub mod token;
