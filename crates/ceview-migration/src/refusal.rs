//! The error of a request that changed nothing (P6).

use serde::{Deserialize, Serialize};

/// Why a request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct Refusal {
    pub kind: RefusalKind,
    pub message: String,
    /// The next step for the operator.
    pub help: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalKind {
    Invalid,
    NotFound,
    /// Valid in itself, but not in the current state.
    Conflict,
    /// Validated on a state that has changed since. Only its origin can tell if it still applies.
    Stale,
}

impl Refusal {
    pub fn invalid(message: impl Into<String>) -> Self {
        Self { kind: RefusalKind::Invalid, message: message.into(), help: None }
    }

    pub fn not_found(message: impl Into<String>) -> Self {
        Self { kind: RefusalKind::NotFound, ..Self::invalid(message) }
    }

    pub fn conflict(message: impl Into<String>) -> Self {
        Self { kind: RefusalKind::Conflict, ..Self::invalid(message) }
    }

    pub fn stale(message: impl Into<String>) -> Self {
        Self { kind: RefusalKind::Stale, ..Self::invalid(message) }
    }

    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: Some(help.into()), ..self }
    }
}
