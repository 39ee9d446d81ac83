//! `ceview agent`: runs one node, or many, in the foreground.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use ceview_agent::apps::AppArgs;
use ceview_agent::platform::OperatingSystem;
use ceview_agent::{AgentOptions, HttpProxyPlatform, NodeConfig, RESERVED_FILE_COUNT};

use crate::exit::Failure;

/// A node has a UDP socket and a control connection.
const FILES_PER_NODE: u64 = 2;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("nameserver").multiple(true)
    .args(["dns", "router_address", "wireguard_endpoint"]))]
#[command(group = clap::ArgGroup::new("upstream").arg("dns_upstream").requires("nameserver"))]
pub struct Arguments {
    /// Where the node keeps its keys and rules; created if it is missing
    #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// The output of `ceview token create`; needed only on the first start [default: the file
    /// `token` in the data directory, which is then deleted]
    #[arg(long, env = "CEVIEW_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The name to enroll under; an enrolled data directory keeps its node
    #[arg(long)]
    name: String,
    /// The tunnel's UDP address; [::] is IPv4 and IPv6, and port 0 reuses the last port if it is free
    #[arg(long, default_value = "[::]:0", value_name = "ADDR")]
    #[arg(value_parser = ceview_agent::apps::parse_listen_address)]
    listen: SocketAddr,
    /// An address at which peers reach --listen, such as a forwarded port; repeatable
    #[arg(long, value_name = "ADDR", conflicts_with = "node_count")]
    advertise: Vec<SocketAddr>,
    /// The source address of connections to the controllers
    #[arg(long, value_name = "IP")]
    control_source: Option<IpAddr>,
    /// The --listen address of a node in proxy_tags, through which to enroll and to connect after
    /// each start; repeatable
    #[arg(long = "control-proxy", value_name = "HOST:PORT", value_parser = parse_proxy_address)]
    control_proxies: Vec<String>,
    /// Send a heartbeat every 25 s instead of every 2 to 3 s, for links that charge by the byte
    #[arg(long = "metered")]
    is_metered: bool,
    /// Keep the slow heartbeats of --metered behind a public proxy too. A hostile proxy can then delay a
    /// removal for 25 s instead of 5 s, while the relays cannot reach this node
    #[arg(long = "sparse-heartbeats", requires = "is_metered")]
    has_sparse_heartbeats: bool,
    #[command(flatten)]
    gateway: ceview_agent::GatewayArguments,
    #[command(flatten)]
    flow_log: ceview_agent::FlowLogArguments,
    /// Run N independent nodes, named NAME-1 to NAME-N
    #[arg(long = "nodes", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    node_count: Option<u32>,
    /// Worker threads [default: 8, or 1 for each 250 nodes, up to the number of cores]
    #[arg(long = "threads", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    thread_count: Option<u16>,
    /// What the standard input is, in a process that a reload has started
    #[arg(long = "inherit", hide = true)]
    inherited_socket: Option<ceview_agent::InheritedSocket>,
    #[command(flatten)]
    apps: AppArgs,
}

/// Must run while the process has one thread.
pub fn drop_capabilities(arguments: &Arguments) -> anyhow::Result<()> {
    ceview_agent::drop_unused_capabilities(
        &arguments.apps,
        arguments.gateway.router_address.is_some(),
    )
    .context("cannot drop an unused capability")
}

/// After a reload, it can return a command that has to replace this process.
pub fn run(arguments: Arguments) -> anyhow::Result<Option<std::process::Command>> {
    let node_count = arguments.node_count.unwrap_or(1);
    if node_count > 1 && (!arguments.apps.is_empty() || arguments.listen.port() != 0) {
        let message = format!(
            "--nodes {node_count} cannot share proxies, forwards, --metrics or a fixed --listen port"
        );
        return Err(Failure::usage(message)
            .with_help("run those nodes in agents of their own")
            .into());
    }
    let is_unusable = |it: &&SocketAddr| it.port() == 0 || it.ip().is_unspecified();
    if let Some(address) = arguments.advertise.iter().find(is_unusable) {
        let message = format!("--advertise {address} needs an IP address and a port other than 0");
        return Err(Failure::usage(message).into());
    }
    raise_file_limit(node_count)?;
    ceview_agent::run_agent(AgentOptions {
        nodes: build_configs(&arguments)?,
        data_directory: arguments.data_directory,
        apps: arguments.apps,
        gateway: arguments.gateway,
        flow_log: arguments.flow_log,
        thread_count: arguments.thread_count.map(usize::from),
        inherited_socket: arguments.inherited_socket,
    })
}

fn raise_file_limit(node_count: u32) -> Result<(), Failure> {
    let required = u64::from(node_count) * FILES_PER_NODE + RESERVED_FILE_COUNT as u64;
    match ceview_proto::raise_open_file_limit() {
        Some(limit) if limit < required => {
            let message = format!(
                "--nodes {node_count} needs {required} open files, and the limit is {limit}"
            );
            Err(Failure::failed(message)
                .with_help("raise `ulimit -Hn`, or split the nodes among several agents"))
        }
        _ => Ok(()),
    }
}

fn build_configs(arguments: &Arguments) -> anyhow::Result<Vec<NodeConfig>> {
    let platform = HttpProxyPlatform::wrap_from_environment(Arc::new(OperatingSystem))?;
    let names = match arguments.node_count {
        None => vec![arguments.name.clone()],
        Some(node_count) => {
            (1..=node_count).map(|index| format!("{}-{index}", arguments.name)).collect()
        }
    };
    // An empty variable in an environment file stands for no token.
    let token = arguments.token.as_deref().filter(|token| !token.is_empty()).map(Arc::from);
    let waits_for_listeners = names.len() == 1;
    let build_config = |name: String| NodeConfig {
        listen: arguments.listen,
        advertise: arguments.advertise.clone(),
        control_source: arguments.control_source,
        control_proxies: arguments.control_proxies.clone(),
        is_metered: arguments.is_metered,
        has_sparse_heartbeats: arguments.has_sparse_heartbeats,
        waits_for_listeners,
        platform: platform.clone(),
        ..NodeConfig::new(name.to_ascii_lowercase(), token.clone())
    };
    Ok(names.into_iter().map(build_config).collect())
}

fn parse_proxy_address(text: &str) -> Result<String, String> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        let is_host = text.parse::<SocketAddr>().is_ok() || !host.contains([':', '/', ' ']);
        !host.is_empty() && is_host && port.parse::<std::num::NonZeroU16>().is_ok()
    });
    is_valid
        .then(|| text.into())
        .ok_or_else(|| "expected HOST:PORT, such as 192.168.1.10:41641".into())
}
