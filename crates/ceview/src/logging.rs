//! Sends `tracing` records to stderr, filtered by `CEVIEW_LOG`.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

const DEFAULT_FILTER: &str = "info,openraft=error";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    /// One JSON object on each line
    Json,
}

pub fn initialize(format: LogFormat) {
    let directives = std::env::var("CEVIEW_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(directives))
        // The fallback for a failed write is `eprintln!`, which panics on a full or closed stderr.
        .log_internal_errors(false)
        .with_writer(stderr);
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
