//! Serves the uplink of one proxy: authenticates it, admits its sessions and watches it (R30).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ceview_model::NodeId;
use ceview_proxy::{Role, Uplink};
use ceview_session::{Health, Negotiation, ProxyRoute, Redirects, Route};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep_until, timeout};

use super::Server;
use super::handshake::serve_node;

/// A proxy's share of the replica's handshakes. A hostile one could otherwise hold them all.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// The most uplinks of one proxy: one in use, and one that has not timed out yet.
const MAX_UPLINK_COUNT: usize = 2;
/// A ping that is this late makes the replica send check requests to the proxy's nodes.
const PING_TOLERANCE: Duration = Duration::from_millis(200);
const MIN_CHECK_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Runs on the runtime that reads and writes uplinks, where no fan-out delays the answer to a ping.
pub async fn serve_proxy(
    server: &Arc<Server>,
    socket: std::net::TcpStream,
    handshake_permit: impl Send,
) -> anyhow::Result<Infallible> {
    SockRef::from(&socket).set_tcp_notsent_lowat(ceview_proto::MAX_UNSENT_BYTES)?;
    let remote_address = socket.peer_addr()?.ip().to_canonical();
    let handshake = server.acceptor.accept_proxy(TcpStream::from_std(socket)?);
    let (stream, key) = timeout(Negotiation::HELLO_TIMEOUT, handshake).await??;
    let state = server.state.clone();
    let lookup = tokio::task::spawn_blocking(move || Some(state.read().find_proxy(&key)?.id()));
    let node_id = lookup.await?.context("the key is not that of an active proxy")?;
    drop(handshake_permit);

    let _guards = (register_uplink(server, node_id)?, server.state.uplink_count.create_guard());
    let route =
        Route { remote_address, proxy: Some(ProxyRoute { node_id, opened_at: Instant::now() }) };
    let uplink = Uplink::new(Role::Controller);
    let is_serving =
        || server.committer.get_health() != Health::Stalled && !server.replica.is_detached();
    tokio::select! {
        biased;
        error = uplink.run(stream, is_serving) => Err(error.into()),
        result = watch_proxy(server, &uplink, node_id) => result,
        result = accept_sessions(server, &uplink, route) => result,
    }
}

fn register_uplink(server: &Server, node_id: NodeId) -> anyhow::Result<OwnedSemaphorePermit> {
    let mut uplinks = server.uplinks.lock();
    if uplinks.len() == uplinks.capacity() {
        uplinks.retain(|_, permits| Arc::strong_count(permits) > 1);
    }
    let permits = uplinks.entry(node_id).or_insert_with(|| Semaphore::new(MAX_UPLINK_COUNT).into());
    permits.clone().try_acquire_owned().context("the proxy has too many uplinks")
}

async fn accept_sessions(
    server: &Arc<Server>,
    uplink: &Uplink,
    route: Route,
) -> anyhow::Result<Infallible> {
    let own_handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    loop {
        let stream = uplink.accept_stream().await;
        if server.committer.get_health() == Health::Stalled {
            continue;
        }
        let own_permit = own_handshakes.clone().acquire_owned().await?;
        let permits = (own_permit, server.proxied_handshakes.clone().acquire_owned().await?);
        if stream.is_closed() {
            continue;
        }
        let (runtime, server) = (&server.runtime, server.clone());
        runtime.spawn(async move { serve_node(&server, stream, route, permits, None).await });
    }
}

/// Fails once the node is no longer a proxy, or has been silent for long. A short silence only
/// sends check requests to its nodes, each of which then checks for itself.
async fn watch_proxy(
    server: &Server,
    uplink: &Uplink,
    node_id: NodeId,
) -> anyhow::Result<Infallible> {
    let started_at = Instant::now();
    let (mut checks_at, mut check_requests_at) = (started_at + MAX_CHECK_INTERVAL, started_at);
    loop {
        sleep_until(checks_at.into()).await;
        let (remote, now) = (uplink.get_remote_status(), Instant::now());
        // The directory can be older than the state in which the proxy was found.
        ensure!(
            now < started_at + 2 * Redirects::INTERVAL || server.proxies.read().is_proxy(node_id),
            "the node is no longer a proxy"
        );
        if now >= remote.last_received_at + SILENCE_TIMEOUT {
            bail!("the proxy has been silent for {SILENCE_TIMEOUT:?}");
        }
        let due_at = remote.last_received_at
            + remote.ping_interval.unwrap_or(SILENCE_TIMEOUT)
            + PING_TOLERANCE;
        if now >= due_at.max(check_requests_at) && uplink.count_streams() > 0 {
            check_requests_at = now + MIN_CHECK_REQUEST_INTERVAL;
            server.silent_proxies.lock().push(node_id);
        }
        checks_at = if due_at > now {
            due_at.min(now + MAX_CHECK_INTERVAL)
        } else {
            now + MAX_CHECK_INTERVAL
        };
    }
}
