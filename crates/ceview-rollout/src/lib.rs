//! The replicated state machine that turns changes into gated generations.

mod command;

pub use command::*;
