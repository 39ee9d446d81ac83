//! One module for each subcommand, with its `Arguments` and a synchronous `run`.

pub mod completions;
pub mod controller;
