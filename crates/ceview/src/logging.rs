//! Sends `tracing` records to stderr, filtered by `CEVIEW_LOG`.

use std::io::{IsTerminal, stderr};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

const DEFAULT_FILTER: &str = "info,openraft=error";
/// While this many records wait for stderr, further ones are dropped.
const MAX_QUEUED_RECORD_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    /// One JSON object on each line
    Json,
}

/// A thread of its own writes the records, so that a stalled disk or log reader delays no packet.
/// Dropping the result writes those that are queued.
pub fn initialize(format: LogFormat) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_RECORD_COUNT)
        .finish(stderr());
    let directives = std::env::var("CEVIEW_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(directives))
        // The fallback for a failed write is `eprintln!`, which panics on a full or closed stderr.
        .log_internal_errors(false)
        .with_writer(writer);
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    guard
}
