//! Runs an agent process: its runtime, its nodes and their services, until a signal ends it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use ceview_model::control::Rejection;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use rustix::thread::{CapabilitySet, capabilities, capability_is_in_ambient_set, set_capabilities};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::apps::tun::former_interface;
use crate::apps::{self, AppArgs};
use crate::enrollment::{TokenFile, load_cluster_versions, select_stored_nodes};
use crate::gateway::GatewayResources;
use crate::local::{Server, Services};
use crate::readiness::{notify_ready, notify_when_bindable};
use crate::restart_backoff::RestartBackoff;
use crate::token_trust::trust_new_token;
use crate::{AgentError, Host, NodeConfig, NodeHandle, StopReason};

const NODES_PER_THREAD: usize = 250;
/// As many as one busy node can use. An idle thread sleeps, and takes little memory.
const MIN_THREAD_COUNT: usize = 8;

pub struct AgentOptions {
    pub data_directory: PathBuf,
    pub nodes: Vec<NodeConfig>,
    /// Started only if there is exactly one node.
    pub apps: AppArgs,
    /// Can make the only node a gateway.
    pub gateway: crate::GatewayArguments,
    /// The default is 8, or 1 for each 250 nodes, up to the number of cores.
    pub thread_count: Option<usize>,
}

/// Runs the nodes until SIGTERM, SIGINT or a fatal error.
pub fn run_agent(options: AgentOptions) -> anyhow::Result<()> {
    let (runtime, job_runtime) = build_runtimes(&options)?;
    let (job_handle, mut undelivered) = (job_runtime.as_ref().map(Runtime::handle), Vec::new());
    let result = runtime.block_on(run_nodes(options, job_handle, &mut undelivered));
    // Dropping the runtime would wait for a host name lookup that has not returned.
    runtime.shutdown_timeout(Duration::from_millis(500));
    drop(job_runtime);
    let delivery_result = apps::hand_over_streams(undelivered);
    result.and(delivery_result.context("cannot deliver the unread streams"))
}

/// Drops `CAP_NET_ADMIN` unless `apps` need it, and `CAP_NET_RAW` unless they need it or `is_gateway`.
/// The systemd unit grants both, so that `--tun` and `--gateway` work without editing it. Capabilities belong to
/// a thread, so call this before any other one starts.
pub fn drop_unused_capabilities(apps: &AppArgs, is_gateway: bool) -> std::io::Result<()> {
    let needs = [
        (CapabilitySet::NET_ADMIN, apps.tun.is_some()),
        (CapabilitySet::NET_RAW, is_gateway || apps.legacy_interface.is_some()),
    ];
    for (capability, is_needed) in needs {
        if !is_needed && capability_is_in_ambient_set(capability) == Ok(true) {
            let mut sets = capabilities(None)?;
            for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
                set.remove(capability);
            }
            set_capabilities(None, sets)?;
        }
    }
    Ok(())
}

/// Returns the runtime of the nodes and their applications, and that of their jobs if it is another.
///
/// A node, its userspace stack and its proxies pass each packet along in turn, which is fastest on
/// one thread. `--tun` has writers that run in parallel (`journal/multi-core-hub.md`).
fn build_runtimes(options: &AgentOptions) -> std::io::Result<(Runtime, Option<Runtime>)> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let useful_count = options.nodes.len().div_ceil(NODES_PER_THREAD).max(MIN_THREAD_COUNT);
    let build_single = || Builder::new_current_thread().enable_all().build();
    let build_pool = |count| Builder::new_multi_thread().worker_threads(count).enable_all().build();
    Ok(match options.thread_count.unwrap_or(useful_count.min(core_count)) {
        1 => (build_single()?, None),
        count
            if options.nodes.len() == 1
                && options.apps.tun.is_none()
                && !options.gateway.is_enabled() =>
        {
            (build_single()?, Some(build_pool(count - 1)?))
        }
        count => (build_pool(count)?, None),
    })
}

async fn run_nodes(
    mut options: AgentOptions,
    job_runtime: Option<&Handle>,
    undelivered: &mut Vec<apps::UndeliveredStream>,
) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // With a handler, a write past the file size limit fails instead of ending the process.
    drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
    // Other daemons reload on SIGHUP, and systemd would not restart a service that it has ended.
    if !std::io::IsTerminal::is_terminal(&std::io::stderr()) {
        drop(signal(SignalKind::hangup())?);
    }
    if let Some(name) = &options.apps.tun {
        apps::tun::bypass::enable_bypass(name)
            .with_context(|| format!("cannot create --tun {name:?}, which needs CAP_NET_ADMIN"))?;
    }
    let host = Host::open_with_job_runtime(&options.data_directory, job_runtime)?;
    let backoff =
        options.nodes.first().map(|node| RestartBackoff::load(host.data_directory(), node));
    let delay = backoff.as_ref().map_or(Duration::ZERO, |it| it.get_delay(SystemTime::now()));
    if !delay.is_zero() {
        tracing::warn!(?delay, "the last runs with this name and token were refused; waiting");
        notify_ready();
        tokio::select! {
            _ = interrupt.recv() => return Ok(()),
            _ = terminate.recv() => return Ok(()),
            () = tokio::time::sleep(delay) => {}
        }
    }
    let server = Server::bind(&host)?;
    select_stored_nodes(&host, &mut options.nodes)?;
    let token_file = TokenFile::new(&options.data_directory);
    let file_token = token_file.read_token()?;
    for config in options.nodes.iter_mut().filter(|config| config.token.is_none()) {
        config.token = file_token.clone();
    }
    // All nodes have the same token.
    let token = options.nodes.first().and_then(|config| config.token.as_deref());
    let trust_result = trust_new_token(&host, token).await;
    if let Err(error) = &trust_result {
        tracing::warn!(
            "cannot store the token's trust anchors; the next start tries again: {error:#}"
        );
    }
    // That start needs the file, and a node that starts offline could let this one delete it.
    let file_token = file_token.filter(|_| trust_result.is_ok());
    let versions = match file_token {
        Some(_) => load_cluster_versions(&host, &options.nodes).await?,
        None => Vec::new(),
    };
    let mut has_former_interface = false;
    if let [config] = options.nodes.as_mut_slice() {
        config.awaits_interface = options.apps.tun.is_some();
        config.has_legacy_interface = options.apps.legacy_interface.is_some();
        if !config.awaits_interface {
            config.former_exclusions = former_interface::list_former_exclusions();
            has_former_interface = !config.former_exclusions.is_empty();
        }
    }
    let gateway = (options.nodes.first().filter(|_| options.gateway.is_enabled()))
        .map(|it| {
            GatewayResources::open(&options.gateway, &options.apps, host.data_directory(), it)
        })
        .transpose()?;
    let nodes =
        try_join_all(options.nodes.into_iter().map(|config| host.start_node(config))).await?;
    if has_former_interface {
        tokio::spawn(former_interface::watch_former_exclusions(nodes[0].clone()));
    }
    if let Some(token) = file_token {
        tokio::spawn(token_file.delete_after_enrollment(
            token,
            host.clone(),
            nodes.clone(),
            versions,
        ));
    }
    let apps = match nodes.as_slice() {
        [node] => {
            let apps = apps::start(node, &options.apps).await?;
            node.set_listeners_bound().await;
            Some(apps)
        }
        _ => None,
    };
    match nodes.as_slice() {
        [node] if options.apps.tun.is_some() => {
            drop(tokio::spawn(notify_when_bindable(node.clone())))
        }
        _ => notify_ready(),
    }
    let gateway = gateway.map(|it| it.start_gateway(nodes[0].clone())).transpose()?;
    let services =
        Arc::new(Services { nodes, apps, gateway: gateway.as_ref().map(|it| it.handle.clone()) });
    let exit: Option<Result<(), AgentError>> = tokio::select! {
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
        exit = wait_for_exit(&services.nodes) => exit,
        () = server.serve(services.clone()) => None,
        () = log_progress(&services.nodes) => None,
        () = watch_routes(&services.nodes) => None,
    };
    if let Some(apps) = &services.apps {
        *undelivered = apps.end_connections().await;
    }
    if let Some(gateway) = gateway {
        gateway.shut_down().await;
    }
    join_all(services.nodes.iter().map(NodeHandle::shut_down)).await;
    if let Some(Err(AgentError::Rejected { .. } | AgentError::InvalidToken(_))) = exit
        && let Some(backoff) = backoff
    {
        backoff.record_refusal(SystemTime::now());
    }
    exit.unwrap_or(Ok(())).context("the agent cannot continue")
}

/// Returns the result of the first node that stops. One that a restored cluster lacks counts only
/// if it is the last, because the others still have to resync (R21).
async fn wait_for_exit(nodes: &[NodeHandle]) -> Option<Result<(), AgentError>> {
    let mut exits = FuturesUnordered::from_iter(nodes.iter().map(NodeHandle::wait_until_stopped));
    loop {
        match exits.next().await? {
            Err(error @ AgentError::Rejected { rejection: Rejection::LostEnrollment, .. })
                if !exits.is_empty() =>
            {
                tracing::error!("{error}")
            }
            exit => return Some(exit),
        }
    }
}

/// Lets a single node react at once to a new address of the machine. Never returns.
async fn watch_routes(nodes: &[NodeHandle]) {
    if let [node] = nodes
        && let Err(error) = crate::watch_routes(node).await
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
