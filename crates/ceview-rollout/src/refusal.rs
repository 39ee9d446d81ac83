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

    /// The refusal of a request that may pass if it is prepared again.
    pub fn from_changed_state() -> Self {
        Self::conflict("the state has changed since the request was validated")
    }

    pub fn conflict(message: impl Into<String>) -> Self {
        Self { kind: RefusalKind::Conflict, ..Self::invalid(message) }
    }

    pub fn stale(message: impl Into<String>) -> Self {
        Self { kind: RefusalKind::Stale, ..Self::invalid(message) }
    }

    /// Returns a bounded copy for the log. The help can be as long as a policy.
    pub fn to_summary(&self) -> Self {
        const MAX_CHARACTER_COUNT: usize = 500;
        let message = self.message.chars().take(MAX_CHARACTER_COUNT).collect();
        Self { kind: self.kind, message, help: None }
    }

    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: Some(help.into()), ..self }
    }
}
