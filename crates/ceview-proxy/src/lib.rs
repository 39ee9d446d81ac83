//! Carries many control sessions on one connection between a proxy and a controller (R30).
//!
//! That connection is an *uplink*, and each session on it a *stream*. A stream holds the bytes of a
//! node's own TLS connection, so the proxy can neither read nor forge them.
//!
//! [`Multiplexer`] and [`UplinkMonitor`] do no I/O. [`Uplink`] runs a multiplexer on a socket.

mod frame;
mod monitor;
mod multiplexer;
mod uplink;

pub use frame::ProtocolError;
pub use monitor::{MonitorAction, UplinkMonitor};
pub use multiplexer::{MAX_STREAM_COUNT, Multiplexer, RemoteStatus, Role};
pub use uplink::{Stream, Uplink, UplinkError};
