//! `ceview ping`: sends ICMP echo requests from the node on this machine.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use ceview_agent::apps::{PingReply, PingRequest};
use ceview_agent::local::{Request, send_request};
use serde::Serialize;

use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::output::{print_result, print_text};

/// How long each request waits for its reply, unless `--timeout` is given.
const DEFAULT_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// Below the time for which the agent keeps a local request open.
const MAX_REPLY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// A node name or an overlay address
    host: String,
    /// The data directory of a running agent
    #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// The number of requests
    #[arg(long = "count", short = 'c', default_value_t = 4, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    request_count: u32,
    /// The time between requests
    #[arg(long, short, default_value = "1s", value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    interval: Duration,
    /// The bytes of payload in each request; a large one is fragmented
    #[arg(long = "size", short = 's', default_value_t = 56, value_name = "BYTES")]
    payload_length: usize,
}

#[derive(Default, Serialize)]
struct Summary {
    sent_count: usize,
    received_count: usize,
    replies: Vec<PingReply>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let timeout = options.timeout.unwrap_or(DEFAULT_REPLY_TIMEOUT).min(MAX_REPLY_TIMEOUT);
    let host = &arguments.host;
    let request = Request::Ping(PingRequest {
        host: host.clone(),
        payload_length: arguments.payload_length,
        timeout_ms: timeout.as_millis() as u32,
    });
    let mut summary = Summary::default();
    for sequence_number in 1..=arguments.request_count {
        let started_at = Instant::now();
        let reply: Result<PingReply, String> = send_request(&arguments.data_directory, &request)?;
        let reply =
            reply.map_err(|reason| Failure::failed(format!("cannot ping {host}: {reason}")))?;
        if !options.json {
            let outcome = reply.round_trip_ms.map_or("no reply".into(), |ms| format!("{ms:.2} ms"));
            print_text(&format!("{} seq={sequence_number}: {outcome}", reply.address))?;
        }
        summary.sent_count += 1;
        summary.received_count += usize::from(reply.round_trip_ms.is_some());
        summary.replies.push(reply);
        if sequence_number < arguments.request_count {
            std::thread::sleep(arguments.interval.saturating_sub(started_at.elapsed()));
        }
    }
    print_result(options.json, &summary, |summary| {
        format!("{} sent, {} received", summary.sent_count, summary.received_count)
    })?;
    if summary.received_count == 0 {
        let help = "`ceview node show NAME` says whether the peer is live, and `ceview status` lists drops";
        return Err(Failure::failed(format!("{host} did not reply")).with_help(help).into());
    }
    Ok(())
}
