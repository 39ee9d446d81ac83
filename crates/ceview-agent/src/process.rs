//! Runs an agent process: its runtime, its nodes and their services, until a signal ends it.

mod startup;

use std::path::PathBuf;
use std::pin::pin;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use ceview_model::control::Rejection;
use futures::StreamExt;
use futures::future::{OptionFuture, join, join_all, try_join_all};
use futures::stream::FuturesUnordered;
use rustix::thread::{CapabilitySet, capabilities, capability_is_in_ambient_set, set_capabilities};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::startup::{Agent, enable_bypass};
use crate::apps::{self, AppArgs};
use crate::doctor::NodeOwner;
use crate::local::{ReloadRequest, Services};
use crate::readiness::{extend_stop_timeout, notify_ready};
use crate::reload::{InheritedSocket, Predecessor, Program, RunningAgent, WaiterLink};
use crate::restart_backoff::RestartBackoff;
use crate::{AgentError, FlowExporter, Host, NodeConfig, NodeHandle, StopReason};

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
    pub flow_log: crate::FlowLogArguments,
    /// The default is 8, or 1 for each 250 nodes, up to the number of cores.
    pub thread_count: Option<usize>,
    /// Set in a process that a reload has started.
    pub inherited_socket: Option<InheritedSocket>,
}

/// Runs the nodes until SIGTERM, SIGINT, a fatal error or a reload. After a reload it can return a
/// command, which the process has to execute in place of itself.
pub fn run_agent(options: AgentOptions) -> anyhow::Result<Option<Command>> {
    let (runtime, job_runtime) = build_runtimes(&options)?;
    let (job_handle, mut state) = (job_runtime.as_ref().map(Runtime::handle), ExitState::default());
    let result = runtime.block_on(run_nodes(options, job_handle, &mut state));
    // Dropping the runtime would wait for a host name lookup that has not returned.
    runtime.shutdown_timeout(Duration::from_millis(500));
    drop(job_runtime);
    state.flow_exporter.iter().for_each(|exporter| exporter.close());
    let delivery_result = apps::hand_over_streams(state.undelivered);
    let result = match (result, delivery_result.context("cannot deliver the unread streams")) {
        (Ok(None), Err(error)) => Err(error),
        (result, _) => result,
    };
    state.waiter.into_iter().for_each(|waiter| waiter.report_exit(result.is_ok()));
    result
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

/// What outlasts the runtime.
#[derive(Default)]
struct ExitState {
    undelivered: Vec<apps::UndeliveredStream>,
    /// Present while this process runs the node in place of an earlier one.
    waiter: Option<WaiterLink>,
    flow_exporter: Option<Arc<FlowExporter>>,
}

struct StopSignals([Signal; 2]);

impl StopSignals {
    fn install_handlers() -> std::io::Result<Self> {
        let signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        // With a handler, a write past the file size limit fails instead of ending the process.
        drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
        // Other daemons reload on SIGHUP, and systemd would not restart a service that it has ended.
        if !std::io::IsTerminal::is_terminal(&std::io::stderr()) {
            drop(signal(SignalKind::hangup())?);
        }
        Ok(Self(signals))
    }

    async fn wait_for_stop(&mut self, waiter: Option<&WaiterLink>) {
        let [interrupt, terminate] = &mut self.0;
        let request = OptionFuture::from(waiter.map(WaiterLink::wait_for_stop_request));
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            Some(Ok(())) = request => {}
        }
    }
}

async fn run_nodes(
    mut options: AgentOptions,
    job_runtime: Option<&Handle>,
    state: &mut ExitState,
) -> anyhow::Result<Option<Command>> {
    let (mut signals, program) = (StopSignals::install_handlers()?, Program::find_installed()?);
    let mut predecessor = None;
    match options.inherited_socket.map(|it| (it, it.take_socket())) {
        Some((InheritedSocket::Predecessor, socket)) => {
            predecessor = Some(Predecessor::new(socket?)?)
        }
        Some((InheritedSocket::Waiter, socket)) => state.waiter = Some(WaiterLink::new(socket?)),
        None => {}
    }
    let exposed_ports = options.apps.list_exposed_ports();
    let agent_name = options.nodes.first().map_or("", |node| &node.name);
    state.flow_exporter =
        FlowExporter::start(&options.flow_log, &options.data_directory, agent_name)
            .context("cannot start the threads of --flow-log")?;
    options.nodes.iter_mut().for_each(|node| node.flow_exporter = state.flow_exporter.clone());
    let mut backoff = None;
    let Agent { host, server, nodes, apps, gateway } = match &predecessor {
        Some(predecessor) => {
            let result =
                Agent::take_over(options, job_runtime, predecessor, &mut state.waiter).await;
            if let Err(error) = &result {
                predecessor.report_failure(error).await;
            }
            result?
        }
        None => {
            enable_bypass(&options)?;
            let host = Host::open_with_job_runtime(&options.data_directory, job_runtime)?;
            backoff =
                options.nodes.first().map(|node| RestartBackoff::load(host.data_directory(), node));
            let delay =
                backoff.as_ref().map_or(Duration::ZERO, |it| it.get_delay(SystemTime::now()));
            if !delay.is_zero() {
                tracing::warn!(
                    ?delay,
                    "the last runs with this name and token were refused; waiting"
                );
                notify_ready();
                if timeout(delay, signals.wait_for_stop(state.waiter.as_ref())).await.is_ok() {
                    return Ok(None);
                }
            }
            Agent::start(options, host).await?
        }
    };
    let (reload_requests, mut requests) = mpsc::channel(1);
    let gateway_handle = gateway.as_ref().map(|it| it.handle.clone());
    if let [node] = nodes.as_slice() {
        let gateway = gateway_handle.clone();
        if gateway.is_none() {
            crate::gateway::report_disabled_gateway(node, host.data_directory()).await;
        }
        node.set_owner(NodeOwner { exposed_ports, gateway, ..NodeOwner::default() }).await;
    }
    let services = Arc::new(Services { nodes, apps, gateway: gateway_handle, reload_requests });
    let server = Arc::new(server);
    // A task of its own, because it has to answer a pause of the inputs.
    let server_task = AbortOnDropHandle::new(tokio::spawn(server.clone().serve(services.clone())));
    let agent =
        RunningAgent { program: &program, host: &host, server: &server, services: &services };
    let mut background = pin!(join(log_progress(&services.nodes), watch_routes(&services.nodes)));
    let mut probation = pin!(Predecessor::wait_for_probation(&services.nodes[0]));
    let exit: Option<Result<(), AgentError>> = loop {
        let request = tokio::select! {
            () = signals.wait_for_stop(state.waiter.as_ref()) => break None,
            exit = wait_for_exit(&services.nodes) => break exit,
            _ = &mut background => break None,
            () = &mut probation, if predecessor.is_some() => {
                OptionFuture::from(predecessor.take().map(Predecessor::confirm)).await;
                continue;
            }
            Some(request) = requests.recv(), if predecessor.is_none() => request,
        };
        let requested_at = SystemTime::now();
        match agent.start_successor(state.waiter.as_ref()).await {
            Ok(successor) => {
                requests.close();
                OptionFuture::from(
                    requests.try_recv().ok().map(ReloadRequest::refuse_as_concurrent),
                )
                .await;
                let (waiter, stop) = (state.waiter.take(), signals.wait_for_stop(None));
                return Ok(successor
                    .finish_reload(agent, gateway, waiter, request, stop, &mut state.undelivered)
                    .await);
            }
            Err(error) => {
                tracing::warn!("cannot reload: {error:#}");
                if let Some(exporter) = state.flow_exporter.clone() {
                    let _ = tokio::task::spawn_blocking(move || {
                        exporter.discard_failed_start(requested_at)
                    })
                    .await;
                }
                request.send_result(Err(format!("{error:#}"))).await;
            }
        }
    };
    drop((server_task, requests));
    OptionFuture::from(predecessor.take_if(|_| exit.is_none()).map(Predecessor::report_stop)).await;
    if let Some(apps) = &services.apps {
        state.undelivered = extend_stop_timeout(apps.end_connections()).await;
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
    exit.unwrap_or(Ok(())).map(|()| None).context("the agent cannot continue")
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
