//! `ceview agent`: runs one node, or many, in the foreground.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use ceview_agent::apps::{self, AppArgs};
use ceview_agent::local::{Server, Services};
use ceview_agent::{AgentError, Host, NodeConfig, NodeHandle, RESERVED_FILE_COUNT, StopReason};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use rustix::process::Signal;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::Failure;

/// A node has a UDP socket and a control connection.
const FILES_PER_NODE: u64 = 2;
const NODES_PER_THREAD: usize = 250;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the node keeps its keys and rules; created if it is missing
    #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// The output of `ceview token create`; needed only on the first start
    #[arg(long, env = "CEVIEW_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The node's name in the mesh
    #[arg(long)]
    name: String,
    /// The tunnel's UDP address; port 0 reuses the last port if it is free
    #[arg(long, default_value = "0.0.0.0:0", value_name = "ADDR")]
    #[arg(value_parser = ceview_agent::apps::parse_listen_address)]
    listen: SocketAddr,
    /// An address at which peers reach --listen, such as a forwarded port; repeatable
    #[arg(long, value_name = "ADDR", conflicts_with = "node_count")]
    advertise: Vec<SocketAddr>,
    /// The source address of connections to the controllers
    #[arg(long, value_name = "IP")]
    control_source: Option<IpAddr>,
    /// Send a heartbeat every 25 s instead of every 2 s, for links that charge by the byte
    #[arg(long = "metered")]
    is_metered: bool,
    /// Run N independent nodes, named NAME-1 to NAME-N
    #[arg(long = "nodes", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    node_count: Option<u32>,
    /// Worker threads [default: 1 for each 250 nodes, up to the number of cores]
    #[arg(long = "threads", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    thread_count: Option<u16>,
    #[command(flatten)]
    apps: AppArgs,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let node_count = arguments.node_count.unwrap_or(1);
    if node_count > 1 && (!arguments.apps.is_empty() || arguments.listen.port() != 0) {
        let message =
            format!("--nodes {node_count} cannot share proxies, forwards or a fixed --listen port");
        return Err(Failure::usage(message)
            .with_help("run those nodes in agents of their own")
            .into());
    }
    if node_count == 1 {
        crate::huge_pages::restart_without_huge_pages();
    }
    raise_file_limit(node_count)?;
    let runtime = build_runtime(arguments.thread_count, node_count as usize)?;
    let result = runtime.block_on(run_nodes(arguments));
    // Dropping the runtime would wait for a host name lookup that has not returned.
    runtime.shutdown_timeout(std::time::Duration::from_millis(500));
    result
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

fn build_runtime(thread_count: Option<u16>, node_count: usize) -> std::io::Result<Runtime> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    match thread_count.map_or(node_count.div_ceil(NODES_PER_THREAD).min(core_count), usize::from) {
        1 => Builder::new_current_thread().enable_all().build(),
        thread_count => {
            Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
        }
    }
}

async fn run_nodes(arguments: Arguments) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // With a handler, a write past the file size limit fails instead of ending the process.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    let host = Host::open(&arguments.data_directory)?;
    let server = Server::bind(&host)?;
    let configs = build_configs(&arguments);
    let nodes = try_join_all(configs.into_iter().map(|config| host.start_node(config))).await?;
    let apps = match nodes.as_slice() {
        [node] => {
            let apps = apps::start(node, &arguments.apps).await?;
            node.set_listeners_bound().await;
            Some(apps)
        }
        _ => None,
    };
    let services = Arc::new(Services { nodes, apps });
    let mut exits: FuturesUnordered<_> =
        services.nodes.iter().map(NodeHandle::wait_until_stopped).collect();
    let exit: Option<Result<(), AgentError>> = tokio::select! {
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
        exit = exits.next() => exit,
        () = server.serve(services.clone()) => None,
        () = log_progress(&services.nodes) => None,
        () = watch_routes(&services.nodes) => None,
    };
    if let Some(apps) = &services.apps {
        apps.reset_connections().await;
    }
    join_all(services.nodes.iter().map(NodeHandle::shut_down)).await;
    exit.unwrap_or(Ok(())).context("the agent cannot continue")
}

fn build_configs(arguments: &Arguments) -> Vec<NodeConfig> {
    let names = match arguments.node_count {
        None => vec![arguments.name.clone()],
        Some(node_count) => {
            (1..=node_count).map(|index| format!("{}-{index}", arguments.name)).collect()
        }
    };
    // An empty variable in an environment file stands for no token.
    let token = arguments.token.as_deref().filter(|token| !token.is_empty()).map(Arc::from);
    let waits_for_listeners = names.len() == 1;
    let build_config = |name| NodeConfig {
        listen: arguments.listen,
        advertise: arguments.advertise.clone(),
        control_source: arguments.control_source,
        is_metered: arguments.is_metered,
        waits_for_listeners,
        ..NodeConfig::new(name, token.clone())
    };
    names.into_iter().map(build_config).collect()
}

/// Lets a single node react at once to a new address of the machine. Never returns.
async fn watch_routes(nodes: &[NodeHandle]) {
    if let [node] = nodes
        && let Err(error) = ceview_agent::watch_routes(node).await
    {
        tracing::warn!(%error, "cannot watch the routes, so only keepalives detect a new address");
    }
    std::future::pending().await
}

/// Logs each state change of a single node, or when all of many nodes are up. Never returns.
async fn log_progress(nodes: &[NodeHandle]) {
    if let [node] = nodes {
        let mut states = node.watch_state();
        tracing::info!(name = %node.name(), listen = %node.listen_address(), "starting");
        states.mark_changed();
        while states.changed().await.is_ok() {
            let state = states.borrow_and_update().clone();
            let addresses: Vec<_> = state.addresses.iter().flat_map(|it| it.iter()).collect();
            match state.forwarding {
                Ok(()) => tracing::info!(?addresses, "forwarding"),
                Err(StopReason::NoLease | StopReason::ListenersNotBound | StopReason::ShutDown) => {
                }
                Err(reason) => tracing::warn!("not forwarding: {reason}"),
            }
        }
    } else if try_join_all(nodes.iter().map(NodeHandle::wait_until_forwarding)).await.is_ok() {
        tracing::info!(node_count = nodes.len(), "forwarding");
    }
    std::future::pending().await
}
