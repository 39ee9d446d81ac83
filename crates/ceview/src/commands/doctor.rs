//! `ceview doctor`: tests whether a node can carry traffic.

use std::path::PathBuf;

use ceview_agent::doctor::{Check, Verdict};
use ceview_agent::local::{REQUEST_TIMEOUT, Request, send_request_with_timeout};

use crate::exit::Failure;
use crate::operator::format::format_table;
use crate::options::GlobalOptions;
use crate::output::print_result;

const NO_AGENT_HELP: &str = "start the agent, and run this command as its user or as root; if the \
                             agent exits by itself, its log has the cause";

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a running agent
    #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
    #[cfg_attr(feature = "operator", arg(required_unless_present = "node"))]
    #[cfg_attr(not(feature = "operator"), arg(required = true))]
    data_directory: Option<PathBuf>,
    /// One node of an agent that runs many [default: one that does not forward, or else the first]
    #[arg(long)]
    name: Option<String>,
    /// Run the checks on this node, through the controllers
    #[cfg(feature = "operator")]
    #[arg(long, value_name = "NAME", conflicts_with = "name")]
    node: Option<String>,
    /// With --node, answer within this time, of up to 45s. Some checks need 20s [default: 2s]
    #[cfg(feature = "operator")]
    #[arg(long, requires = "node", value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    time_limit: Option<std::time::Duration>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    #[cfg(feature = "operator")]
    if let Some(name) = &arguments.node {
        let request = ceview_api::DoctorRequest { time_limit: arguments.time_limit };
        let checks =
            options.run_with_client(async |it| Ok(it.run_doctor(name, &request).await?))?;
        let convert = |ceview_api::DoctorCheck { name, verdict, finding, remedy }| Check {
            name: name.into(),
            verdict,
            finding,
            remedy,
        };
        return report_checks(name, checks.into_iter().map(convert).collect(), options);
    }
    let directory = arguments.data_directory.expect("clap requires --data-dir without --node");
    let request = Request::Doctor { name: arguments.name };
    let timeout = options.timeout.unwrap_or(REQUEST_TIMEOUT);
    let checks = send_request_with_timeout(&directory, &request, timeout).map_err(|error| {
        let failure = Failure::failed(format!("{error:#}"));
        // Any other error comes from an agent that has accepted the connection.
        match error.is::<std::io::Error>() {
            true => failure.with_help(NO_AGENT_HELP),
            false => failure,
        }
    })?;
    report_checks("this node", checks, options)
}

fn report_checks(subject: &str, checks: Vec<Check>, options: &GlobalOptions) -> anyhow::Result<()> {
    print_result(options.json, &checks, |checks| format_checks(checks))?;
    let find_check = |verdict| checks.iter().find(|check| check.verdict == verdict);
    let (check, failure) = match (find_check(Verdict::Failed), find_check(Verdict::Inconclusive)) {
        (Some(it), _) => {
            (it, Failure::failed(format!("{subject} cannot carry traffic: {}", it.finding)))
        }
        (_, Some(it)) => {
            (it, Failure::unknown(format!("{subject} may not carry traffic: {}", it.finding)))
        }
        (None, None) => return Ok(()),
    };
    Err(failure.with_help(check.remedy.clone().unwrap_or_default()).into())
}

fn format_verdict(verdict: Verdict) -> &'static str {
    match verdict {
        Verdict::Ok => "ok",
        Verdict::Warning => "warning",
        Verdict::Failed => "FAILED",
        Verdict::Inconclusive => "INCONCLUSIVE",
        Verdict::Skipped => "skipped",
    }
}

fn format_checks(checks: &[Check]) -> String {
    let rows = checks.iter().flat_map(|Check { name, verdict, finding, remedy }| {
        let remedy =
            remedy.iter().map(|it| [String::new(), String::new(), format!("remedy: {it}")]);
        std::iter::once([name.to_string(), format_verdict(*verdict).into(), finding.clone()])
            .chain(remedy)
    });
    format_table(["CHECK", "RESULT", "FINDING"], rows)
}
