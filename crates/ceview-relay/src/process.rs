//! Runs a dedicated relay: its sockets, its uplinks, its files and its metrics.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use ceview_model::control::ClusterInfo;
use ceview_proto::tls::ReplaceableCertificate;
use ceview_proto::{EnrollmentToken, IdentityKeyPair, RelayAcceptor, bind_tcp_listener};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinHandle, block_in_place};
use tokio::time::sleep;

use crate::directory::DirectoryReader;
use crate::storage::{Identity, Storage};
use crate::uplink::MAX_NODE_COUNT;
use crate::uplink_client::Uplinks;
use crate::{RelayListener, Sockets, bind_udp_listener, register_metrics, serve};

/// One task relays all frames. The other threads are for TLS and the uplinks.
const THREAD_COUNT: usize = 4;
/// Holds a reconnect storm.
const LISTEN_BACKLOG: u32 = 65_535;
/// For the uplinks, the files and the metrics.
const RESERVED_FILE_COUNT: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Between two writes of the directory, which also take at most one part in `SAVE_PAUSE_FACTOR` of the time.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_PAUSE_FACTOR: u32 = 100;
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_SCRAPE_COUNT: usize = 16;

pub struct RelayOptions {
    pub data_directory: PathBuf,
    /// Needed until the relay is enrolled.
    pub token: Option<EnrollmentToken>,
    /// For UDP and TCP.
    pub listen: SocketAddr,
    pub metrics_listen: Option<SocketAddr>,
}

/// The controllers have removed the relay, or do not accept its token.
#[derive(Debug, thiserror::Error)]
#[error("the controllers refuse this relay: {0}")]
pub struct RelayRefused(pub String);

/// Runs the relay until SIGTERM, SIGINT or a fatal error.
pub fn run_relay(options: RelayOptions) -> Result<()> {
    ceview_proto::raise_open_file_limit();
    let storage = Storage::open(&options.data_directory)?;
    let identity = load_identity(&storage, options.token.as_ref())?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(run_tasks(&options, storage.into(), identity));
    runtime.shutdown_background();
    result
}

/// A token that the relay has not seen before brings the current controllers, and enrolls it again
/// if it was removed.
fn load_identity(storage: &Storage, token: Option<&EnrollmentToken>) -> Result<Identity> {
    let stored = storage.load_identity()?;
    let Some(token) = token.filter(|it| !stored.as_ref().is_some_and(|old| old.has_seen(it)))
    else {
        return stored
            .context("the relay is not enrolled; pass the --token that `ceview relay add` prints");
    };
    let EnrollmentToken { controllers, trust_anchors, secret } = token.clone();
    let identity = Identity {
        seed: stored.map_or_else(rand::random, |it| it.seed),
        token_secret: Some(secret),
        token_digest: blake3::hash(&secret).into(),
        name: String::new(),
        cluster: ClusterInfo { controllers, trust_anchors, ..ClusterInfo::default() }.into(),
    };
    storage.save_identity(&identity)?;
    Ok(identity)
}

async fn run_tasks(
    options: &RelayOptions,
    storage: Arc<Storage>,
    identity: Identity,
) -> Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let describe = |protocol, address| format!("cannot listen on {protocol} {address}");
    let listener = bind_tcp_listener(options.listen, LISTEN_BACKLOG)
        .with_context(|| describe("TCP", options.listen))?;
    ceview_proto::configure_node_socket(&listener)?;
    let address = listener.local_addr()?;
    let udp = bind_udp_listener(address).with_context(|| describe("UDP", address))?;
    let metrics_listener = (options.metrics_listen)
        .map(|it| bind_tcp_listener(it, 128).with_context(|| describe("TCP", it)))
        .transpose()?;
    let certificate = IdentityKeyPair::from_seed(identity.seed).create_certificate()?;
    let acceptor = RelayAcceptor::new(ReplaceableCertificate::new(certificate));
    let (relay_listener, streams) = RelayListener::new(acceptor, Handle::current());

    // A stored directory can be that of another cluster until the token has been accepted.
    let nodes = identity.token_secret.is_none().then(|| storage.load_nodes()).flatten();
    let (node_datagrams, queued_datagrams) = mpsc::channel(MAX_NODE_COUNT);
    let uplinks = Arc::new(Uplinks::new(identity, nodes, node_datagrams));
    tracing::info!(%address, open_file_limit = ceview_proto::get_open_file_limit(), "relay started");
    if let Some(listener) = metrics_listener {
        tokio::spawn(serve_metrics(listener, uplinks.clone()));
    }
    let relay_frames = async {
        // A relay that answered queries sooner would attract nodes whose frames it then refuses.
        uplinks.is_complete.subscribe().wait_for(|&is_complete| is_complete).await?;
        tracing::info!("the relay has the directory, and serves nodes");
        tokio::spawn(accept_connections(listener, relay_listener));
        let sockets = Sockets { address, udp: Some(udp), streams };
        let directory = DirectoryReader::new(uplinks.directory.clone());
        tokio::spawn(serve(sockets, directory, queued_datagrams, uplinks.counters.clone())).await?;
        bail!("the relay's task has ended")
    };
    let save_task = tokio::spawn(save_changes(storage.clone(), uplinks.clone()));
    let result = tokio::select! {
        result = relay_frames => result,
        refusal = tokio::spawn(uplinks.clone().run()) => Err(refusal.map_or_else(Into::into, Into::into)),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    finalize_storage(save_task, &storage, &uplinks, result).await
}

/// Saves or erases the files according to `result`, once `save_task` has ended. A write that was
/// still running would undo that, and its task would outlive the runtime's timers.
async fn finalize_storage(
    save_task: JoinHandle<Infallible>,
    storage: &Storage,
    uplinks: &Uplinks,
    result: Result<()>,
) -> Result<()> {
    save_task.abort();
    let _ = save_task.await;
    if result.as_ref().is_err_and(anyhow::Error::is::<RelayRefused>) {
        // Otherwise a restart without controllers would relay again.
        storage.remove_nodes()?;
    }
    result.and_then(|()| save_state(storage, uplinks, &mut None))
}

async fn accept_connections(listener: TcpListener, relay: RelayListener) -> Infallible {
    let file_count = ceview_proto::get_open_file_limit().saturating_sub(RESERVED_FILE_COUNT);
    let budget = Arc::new(Semaphore::new(file_count.min(Semaphore::MAX_PERMITS)));
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                // Closing at once sends the node to another relay.
                let Ok(permit) = budget.clone().try_acquire_owned() else { continue };
                relay.adopt_connection(socket, address, permit);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Keeps the files current, so that the relay can restart while no controller runs.
async fn save_changes(storage: Arc<Storage>, uplinks: Arc<Uplinks>) -> Infallible {
    let (mut saved, mut identity) = (None, uplinks.identity.subscribe());
    loop {
        let started_at = Instant::now();
        if let Err(error) = block_in_place(|| save_state(&storage, &uplinks, &mut saved)) {
            tracing::warn!("{error:#}; the relay continues, and tries again");
            sleep(SAVE_RETRY_DELAY).await;
        }
        let pause = MIN_SAVE_INTERVAL.max(started_at.elapsed() * SAVE_PAUSE_FACTOR);
        tokio::select! {
            () = sleep(pause.min(10 * SAVE_RETRY_DELAY)) => {}
            _ = identity.changed() => {}
        }
    }
}

/// `saved` has the identity and the revision of the directory that the files hold.
fn save_state(
    storage: &Storage,
    uplinks: &Uplinks,
    saved: &mut Option<(Identity, u64)>,
) -> Result<()> {
    if !*uplinks.is_complete.borrow() {
        return Ok(());
    }
    let identity = uplinks.identity.borrow().clone();
    let nodes = uplinks.directory.nodes.read().clone();
    if saved.as_ref().is_none_or(|(_, revision)| *revision != nodes.revision) {
        storage.save_nodes(&nodes)?;
    }
    if saved.as_ref().is_none_or(|(previous, _)| *previous != identity) {
        storage.save_identity(&identity)?;
    }
    *saved = Some((identity, nodes.revision));
    Ok(())
}

async fn serve_metrics(listener: TcpListener, uplinks: Arc<Uplinks>) -> Infallible {
    let budget = Arc::new(Semaphore::new(MAX_SCRAPE_COUNT));
    loop {
        let permit = budget.clone().acquire_owned().await;
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let uplinks = uplinks.clone();
        tokio::spawn(async move {
            let _permit = permit;
            ceview_proto::answer_scrape(stream, async { Some(render_metrics(&uplinks)) }).await
        });
    }
}

fn render_metrics(uplinks: &Uplinks) -> String {
    let (mut registry, mut text) = (Registry::with_prefix("ceview"), String::new());
    let name = uplinks.identity.borrow().name.clone();
    register_metrics(&mut registry, &[(name, uplinks.counters.read_status())]);
    registry.register(
        "relay_has_controller",
        "Whether a controller keeps the relay's directory current",
        ConstGauge::new(i64::from(uplinks.directory.lookups.lock().is_current(Instant::now()))),
    );
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a string cannot fail");
    text
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;
    use crate::directory::NodeTable;

    #[test]
    fn a_refusal_during_a_write_leaves_no_copy_of_the_nodes() {
        let (directory, runtime) =
            (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
        let storage = Arc::new(Storage::open(directory.path()).unwrap());
        let (name, cluster) = ("one".into(), Arc::default());
        let identity =
            Identity { seed: [1; 32], token_secret: None, token_digest: [2; 32], name, cluster };
        let uplinks =
            Arc::new(Uplinks::new(identity, Some(NodeTable::default()), mpsc::channel(1).0));
        // The write blocks on this lock, in the poll in which its task subscribes to the identity.
        let guard = uplinks.directory.nodes.write();
        let save_task = runtime.spawn(save_changes(storage.clone(), uplinks.clone()));
        while uplinks.identity.receiver_count() == 0 {
            std::thread::yield_now();
        }
        let refusal = Err(RelayRefused("removed".into()).into());
        let mut finalize = pin!(finalize_storage(save_task, &storage, &uplinks, refusal));
        assert!(finalize.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        drop(guard);
        assert!(runtime.block_on(finalize).unwrap_err().is::<RelayRefused>());
        assert!(storage.load_identity().unwrap().is_some() && storage.load_nodes().is_none());
    }
}
