//! The protocol logic of one node, without I/O.

mod refusal;

pub use refusal::{FlowRefusal, Refusal, StopReason};
