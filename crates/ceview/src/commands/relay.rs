//! `ceview relay`.

use std::net::SocketAddr;
use std::path::PathBuf;

use ceview_api::{Operation, Relay, RelayRequest};
use ceview_relay::{RelayOptions, RelayRefused};

use crate::exit::Failure;
use crate::operator::format::{format_relative, format_table};
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;
use crate::output::{note, print_result};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Add a relay, and print the token that enrolls it
    Add {
        name: String,
        /// Where nodes reach the relay, over UDP and TCP
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// Run a relay in the foreground
    Run(RunArguments),
    /// List the relays, with their nodes and traffic
    List,
    /// Remove a relay; its nodes move to the others, and its process stops
    Remove {
        name: String,
        #[command(flatten)]
        preview: DryRunArguments,
    },
}

#[derive(clap::Args)]
pub struct RunArguments {
    /// Where the relay keeps its key and its directory of nodes; created if it is missing
    #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// The output of `ceview relay add`; needed only on the first start
    #[arg(long, env = "CEVIEW_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Where to serve nodes, over UDP and TCP; [::] is IPv4 and IPv6
    #[arg(long, default_value = "[::]:7100", value_name = "ADDR")]
    #[arg(value_parser = ceview_agent::apps::parse_listen_address)]
    listen: SocketAddr,
    /// Serve /metrics on this address, over HTTP and without a token
    #[arg(long, value_name = "ADDR", value_parser = ceview_agent::apps::parse_listen_address)]
    metrics_listen: Option<SocketAddr>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Add { name, address } => options.run_with_client(async |client| {
            let created = client.add_relay(&RelayRequest { name, address }).await?;
            let Relay { name, address, token_expires_unix_ms, .. } = &created.details;
            let expiry = token_expires_unix_ms.map(format_relative).unwrap_or_default();
            note(&format!("relay {name} at {address}: pass this token to `ceview relay run`; it expires {expiry}"));
            print_result(options.json, &created, |created| created.token.clone())
        }),
        Arguments::Run(arguments) => run_relay(arguments),
        Arguments::List => options.run_with_client(async |client| {
            let header = ["NAME", "ADDRESS", "STATE", "VERSION", "NODES", "TLS", "SENT", "DROPPED"];
            let list = client.list_relays().await?;
            print_result(options.json, &list.relays, |it| format_table(header, it.iter().map(to_row)))
        }),
        Arguments::Remove { name, preview } => {
            let confirmation = format!("relay {name} is removed");
            submit_action(options, &Operation::RemoveRelay(name), preview, confirmation)
        }
    }
}

fn run_relay(arguments: RunArguments) -> anyhow::Result<()> {
    let RunArguments { data_directory, token, listen, metrics_listen } = arguments;
    // An empty variable in an environment file stands for no token.
    let token = token.filter(|text| !text.is_empty()).map(|text| text.parse()).transpose();
    let token = token.map_err(|_| {
        Failure::usage("--token is truncated, or is no token")
            .with_help("copy the whole output of `ceview relay add`")
    })?;
    let result =
        ceview_relay::run_relay(RelayOptions { data_directory, token, listen, metrics_listen });
    result.map_err(|error| match error.is::<RelayRefused>() {
        true => Failure::failed(error.to_string())
            .with_help("start it with a new token from `ceview relay add`")
            .into(),
        false => error,
    })
}

fn to_row(relay: &Relay) -> [String; 8] {
    let format_report = |format: fn(&ceview_api::RelayReport) -> String| {
        relay.report.as_ref().map_or("-".into(), format)
    };
    [
        relay.name.clone(),
        relay.address.clone(),
        relay.state.to_string(),
        format_report(|it| it.version.clone()),
        format_report(|it| it.node_count.to_string()),
        format_report(|it| it.connection_count.to_string()),
        format_report(|it| indicatif::DecimalBytes(it.sent_byte_count).to_string()),
        format_report(|it| it.dropped_frame_count.to_string()),
    ]
}
