//! Turns the result of a subcommand into a message on stderr and an exit status.

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use ceview_api::ClientError;

use crate::output::escape_lines;

pub const HELP: &str = "Exit status: 0 success, 1 refused or failed, 2 usage error, 3 outcome unknown or wait timed out.";
const AUDIT_HELP: &str = "check `ceview audit` before you repeat the command";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Failed = 1,
    Usage = 2,
    Unknown = 3,
    Different = 4,
}

/// An error with its own exit status or a next step. Any other error exits with status 1.
/// One with an empty message prints nothing, for a command whose output has the cause.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    status: Status,
    message: String,
    help: Option<String>,
}

impl Failure {
    pub fn failed(message: impl Into<String>) -> Self {
        Self { status: Status::Failed, message: message.into(), help: None }
    }

    pub fn usage(message: impl Into<String>) -> Self {
        Self { status: Status::Usage, ..Self::failed(message) }
    }

    /// The outcome is unknown, or a wait timed out.
    pub fn unknown(message: impl Into<String>) -> Self {
        Self { status: Status::Unknown, ..Self::failed(message) }
    }

    /// The result of `policy diff --exit-code`, whose output has the differences.
    pub fn different() -> Self {
        Self { status: Status::Different, ..Self::failed("") }
    }

    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: Some(help.into()), ..self }
    }
}

static HAS_SAVED_WRITE: AtomicBool = AtomicBool::new(false);

/// From now on, no error reads as if the command had changed nothing.
pub fn record_saved_write() {
    HAS_SAVED_WRITE.store(true, Ordering::Relaxed);
}

pub fn report(result: anyhow::Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    let has_saved_write = HAS_SAVED_WRITE.load(Ordering::Relaxed);
    let (status, help) = match (error.downcast_ref::<Failure>(), error.downcast_ref()) {
        (Some(Failure { status, message, .. }), _) if message.is_empty() => {
            return ExitCode::from(*status as u8);
        }
        (Some(failure), _) => (failure.status, failure.help.as_deref()),
        _ if has_saved_write => (Status::Unknown, Some(AUDIT_HELP)),
        (_, Some(ClientError::Refused(problem))) => (Status::Failed, problem.help.as_deref()),
        (_, Some(ClientError::Unreachable(_))) => (
            Status::Failed,
            Some(
                "nothing was changed; `ceview controller status` shows each controller, and --stale reads without a majority",
            ),
        ),
        (_, Some(ClientError::OutcomeUnknown(_) | ClientError::Response(_))) => {
            (Status::Unknown, Some(AUDIT_HELP))
        }
        (None, None) => (Status::Failed, None),
    };
    let help = help.map(|help| format!("help: {help}\n")).unwrap_or_default();
    let note = if has_saved_write { "note: a write was saved before this error\n" } else { "" };
    // Nothing is left to do if stderr is closed too.
    let _ =
        io::stderr().write_all(escape_lines(&format!("error: {error:#}\n{note}{help}")).as_bytes());
    ExitCode::from(status as u8)
}
