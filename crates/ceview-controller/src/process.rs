//! Runs a controller: its storage, its three listeners, and a runtime for each.
//!
//! Raft and the API have threads of their own, so thousands of node handshakes or a fan-out delay
//! neither a heartbeat nor an operator.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use ceview_proto::{bind_tcp_listener, raise_open_file_limit};
use futures::future::{Either, select};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::config::ControllerConfig;
use crate::credentials::Credentials;
use crate::raft::migration::migrate_directory;
use crate::raft::snapshot_migration::needs_migration;
use crate::raft::storage::{Storage, remove_temporary_files};
use crate::raft::{Replica, ReplicaOptions, RestartRequired};
use crate::relay::RelayHandle;

const RAFT_THREAD_COUNT: usize = 3;
/// One task relays all frames. The other threads are for TLS handshakes.
const RELAY_THREAD_COUNT: usize = 4;
const API_THREAD_COUNT: usize = 2;
const MAX_DEFAULT_NODE_THREAD_COUNT: usize = 8;
/// Each thread keeps a heap of its own, and each request that waits for the state takes a thread.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;
/// Holds a reconnect storm.
const LISTEN_BACKLOG: u32 = 65_535;

/// A runtime that does not wait for its tasks when it is dropped.
struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    fn start(name: &str, thread_count: usize) -> Result<(Self, tokio::runtime::Handle)> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(thread_count)
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .on_thread_park(crate::heap::collect_thread_heap)
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        Ok((Self(Some(runtime)), handle))
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// Runs the controller in `data_directory` until SIGTERM, SIGINT or a fatal error. After it has
/// replaced the state of an old disk, it executes the program again.
///
/// `node_thread_count` defaults to the number of cores, up to 8.
pub fn run_controller(
    data_directory: &Path,
    node_thread_count: Option<NonZeroUsize>,
) -> Result<()> {
    crate::heap::configure_allocator();
    let config = ControllerConfig::load(data_directory)?;
    let addresses = config.get_addresses();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let node_thread_count =
        node_thread_count.map_or(core_count.min(MAX_DEFAULT_NODE_THREAD_COUNT), usize::from);
    let (_raft_runtime, raft_runtime) = BackgroundRuntime::start("raft", RAFT_THREAD_COUNT)?;
    let (_node_runtime, node_runtime) = BackgroundRuntime::start("nodes", node_thread_count)?;
    let (_api_runtime, api_runtime) = BackgroundRuntime::start("api", API_THREAD_COUNT)?;
    let (_relay_runtime, relay_runtime) = BackgroundRuntime::start("relay", RELAY_THREAD_COUNT)?;
    let mut termination = pin!(raft_runtime.block_on(async { install_signal_handlers() })?);
    let open_file_limit = raise_open_file_limit();

    let options = ReplicaOptions {
        addresses: addresses.clone(),
        peer_source_ip: config.peer.listen.ip(),
        peer_addresses: config.peer_addresses,
        election_timeout: config.election_timeout,
        formation_period: config.formation_period,
        compaction: config.compaction,
        runtime_directory: std::env::var_os("RUNTIME_DIRECTORY").map(Into::into),
    };
    let storage = match Storage::open(data_directory) {
        Err(error) if needs_migration(&error) => {
            let listener = raft_runtime.block_on(bind_listener("peer", config.peer.listen))?;
            let migration = pin!(migrate_directory(data_directory, &options, listener));
            let Either::Left((result, _)) =
                raft_runtime.block_on(select(migration, termination.as_mut()))
            else {
                return Ok(());
            };
            result.with_context(|| format!("cannot migrate {data_directory:?}"))?;
            Storage::open(data_directory)?
        }
        result => result?,
    };
    remove_temporary_files(data_directory)?;
    let id = storage.identity.controller_id;
    let state = storage.machine.get_shared_state().clone();
    let authority = storage.machine.read_cluster().authority.clone();
    let credentials = Arc::new(Credentials::new(&authority)?);
    let api_tls = credentials.build_api_config(&addresses.api_address, config.api_certificate)?;
    let replica = Replica::new(storage, credentials.clone(), options, raft_runtime.clone())?;

    let peer_listener = raft_runtime.block_on(bind_listener("peer", config.peer.listen))?;
    let node_listener = node_runtime.block_on(bind_listener("node", config.node.listen))?;
    ceview_proto::configure_node_socket(&node_listener)?;
    let api_listener = api_runtime.block_on(bind_listener("api", config.api.listen))?;
    tracing::info!(%id, node = %config.node.listen, peer = %config.peer.listen, api = %config.api.listen, open_file_limit, "controller started");

    api_runtime.spawn(crate::policy_cache::warm_policy_cache(state.clone()));
    let raft_task = raft_runtime.spawn(replica.clone().run(peer_listener));
    let (address, acceptor) = (node_listener.local_addr()?, credentials.build_relay_acceptor());
    let relay = RelayHandle::start(address, acceptor, state.clone(), relay_runtime);
    let node_task = node_runtime.spawn(replica.clone().run_after_migration(crate::nodes::serve(
        node_listener,
        credentials.build_node_acceptor(),
        relay,
        state.clone(),
        replica.clone(),
        addresses.node_address,
    )));
    let api_task = api_runtime.spawn(replica.clone().run_after_migration(crate::api::serve(
        api_listener,
        api_tls,
        state,
        replica.clone(),
    )));
    let restart = raft_runtime.block_on(async {
        let result = tokio::select! {
            () = termination => Ok(None),
            result = raft_task => result?.map(Some),
            result = node_task => result.map(|()| None).context("the node server failed"),
            result = api_task => result.map(|()| None).context("the API server failed"),
        };
        replica.shut_down().await;
        tracing::info!(%id, "controller stopped");
        result
    })?;
    restart.map_or(Ok(()), |RestartRequired| restart_process())
}

/// Executes this program again, with the same process ID and arguments.
fn restart_process() -> Result<()> {
    let mut arguments = std::env::args_os();
    let mut command = std::process::Command::new(std::env::current_exe()?);
    let error = command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    Err(error).context("cannot restart the controller with its new state; start it again")
}

/// Returns a future that completes on SIGTERM or SIGINT.
fn install_signal_handlers() -> Result<impl Future<Output = ()> + use<>> {
    // With a handler, a write beyond RLIMIT_FSIZE fails like one to a full disk instead of killing
    // the process. tokio keeps the handler after the stream is dropped.
    drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?);
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Async only because a listener belongs to the runtime on which it is created.
async fn bind_listener(name: &str, address: SocketAddr) -> Result<TcpListener> {
    bind_tcp_listener(address, LISTEN_BACKLOG)
        .with_context(|| format!("cannot bind the {name} listener to {address}"))
}
