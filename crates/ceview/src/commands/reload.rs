//! `ceview reload`: replaces the agent on this machine with the installed program.

use std::path::PathBuf;

use ceview_agent::ReloadReport;
use ceview_agent::local::{REQUEST_TIMEOUT, Request, send_request_with_timeout};

use crate::exit::Failure;
use crate::operator::format::format_fields;
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a running agent
    #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let timeout = options.timeout.unwrap_or(REQUEST_TIMEOUT);
    match send_request_with_timeout(&arguments.data_directory, &Request::Reload, timeout) {
        Ok(report) => print_result(options.json, &report, format_report),
        Err(error) if error.to_string().starts_with("invalid request: unknown variant") => {
            let failure = Failure::failed(
                "the running agent is release 0.5.0 or earlier, which cannot reload",
            );
            Err(failure
                .with_help("restart it once, as with `systemctl restart ceview-agent`")
                .into())
        }
        Err(error) => Err(error),
    }
}

fn format_report(report: &ReloadReport) -> String {
    let fields = [
        ("Version", format!("{} (was {})", report.version, report.previous_version)),
        ("Process", report.pid.to_string()),
        ("Pause", format!("{:.1}ms", report.pause_ms)),
        ("Draining flows", report.draining_flow_count.to_string()),
    ];
    format_fields(fields.map(|(label, value)| (label, Some(value))))
}
