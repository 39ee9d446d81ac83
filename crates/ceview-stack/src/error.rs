//! The error that a socket stores and reports on every later call.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::sync::Arc;

/// A cloneable [`io::Error`].
#[derive(Clone, Debug)]
pub struct SocketError {
    kind: ErrorKind,
    message: Arc<str>,
}

impl SocketError {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, message: message.to_string().into() }
    }

    pub(crate) fn new_stopped() -> Self {
        Self::new(ErrorKind::NetworkDown, "the node has stopped")
    }
}

impl From<SocketError> for io::Error {
    fn from(error: SocketError) -> Self {
        io::Error::new(error.kind, &*error.message)
    }
}
