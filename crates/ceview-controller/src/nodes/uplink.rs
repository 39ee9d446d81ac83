//! Serves the uplink of one proxy: authenticates it, admits its sessions and watches it (R30).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use ceview_model::NodeId;
use ceview_proto::ClientKind;
use ceview_proxy::{Advice, Role, Stream, Uplink};
use ceview_session::{Health, Negotiation, ProxyRoute, ProxyWatch, Route, UplinkBalancer};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep_until, timeout};

use super::Server;
use super::handshake::serve_node;
use super::proxied_sessions::ProxiedSessions;
use super::uplink_threads::RoundTimer;

/// A proxy's share of the replica's handshakes. A hostile one could otherwise hold them all.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// The same for the turns of nodes that can wait.
const MAX_TURN_COUNT: usize = 64;
/// The most uplinks of one proxy: one in use, and one that has not timed out yet.
const MAX_UPLINK_COUNT: usize = 2;

struct Shares {
    handshakes: Semaphore,
    turns: Semaphore,
}

/// Runs on the [`super::uplink_threads::UplinkThread`] that has `timer`.
pub async fn serve_proxy(
    server: &Arc<Server>,
    socket: std::net::TcpStream,
    timer: &Arc<RoundTimer>,
    handshake_permit: impl Send,
) -> anyhow::Result<Infallible> {
    timer.record_activity(Instant::now());
    SockRef::from(&socket).set_tcp_notsent_lowat(ceview_proto::MAX_UNSENT_BYTES)?;
    let remote_address = socket.peer_addr()?.ip().to_canonical();
    let handshake = server.acceptor.accept_proxy(TcpStream::from_std(socket)?);
    let (stream, key) = timeout(Negotiation::HELLO_TIMEOUT, handshake).await??;
    let state = server.state.clone();
    let lookup = server.runtime.spawn_blocking(move || Some(state.read().find_proxy(&key)?.id()));
    let node_id = lookup.await?.context("the key is not that of an active proxy")?;
    drop(handshake_permit);

    let _guards = (register_uplink(server, node_id)?, server.state.uplink_count.create_guard());
    let proxy = ProxyRoute { node_id, opened_at: Instant::now() };
    let route = Route { remote_address, proxy: Some(proxy) };
    let uplink = Uplink::new(Role::Controller);
    let is_serving =
        || server.committer.get_health() != Health::Stalled && !server.replica.is_detached();
    tokio::select! {
        biased;
        error = uplink.run(stream, is_serving) => Err(error.into()),
        result = watch_proxy(server, &uplink, proxy) => result,
        result = accept_sessions(server, &uplink, timer, route) => result,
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
    timer: &Arc<RoundTimer>,
    route: Route,
) -> anyhow::Result<Infallible> {
    let shares = Arc::new(Shares {
        handshakes: Semaphore::new(MAX_HANDSHAKE_COUNT),
        turns: Semaphore::new(MAX_TURN_COUNT),
    });
    let mut sessions = None;
    loop {
        let stream = uplink.accept_stream().await;
        timer.record_activity(Instant::now());
        if server.committer.get_health() == Health::Stalled || stream.is_closed() {
            continue;
        }
        let sessions = sessions
            .get_or_insert_with(|| ProxiedSessions::start(server, uplink.clone(), timer.clone()));
        let (sessions, shares) = (sessions.clone(), shares.clone());
        server.runtime.spawn(admit_session(server.clone(), stream, sessions, shares, route));
    }
}

async fn admit_session(
    server: Arc<Server>,
    stream: Stream,
    sessions: ProxiedSessions,
    shares: Arc<Shares>,
    route: Route,
) -> Option<()> {
    let kind = timeout(Negotiation::HELLO_TIMEOUT, stream.peek(ClientKind::parse)).await.ok()?;
    let turn = match kind == Some(ClientKind::QueuedNode) {
        true => Some((
            shares.turns.acquire().await.ok()?,
            server.handshake_turns.wait_for_proxied_turn(|| stream.is_closed()).await?,
        )),
        false => None,
    };
    let own_permit = shares.handshakes.acquire().await.ok()?;
    let permits = (own_permit, server.proxied_handshakes.clone().acquire_owned().await.ok()?);
    if !stream.is_closed() {
        Box::pin(serve_node(&server, sessions.create_socket(stream), route, (permits, turn), None))
            .await;
    }
    Some(())
}

async fn watch_proxy(
    server: &Server,
    uplink: &Uplink,
    route: ProxyRoute,
) -> anyhow::Result<Infallible> {
    let (mut watch, mut balancer) = (ProxyWatch::new(route), UplinkBalancer::new(route.opened_at));
    let mut active_guard = None;
    loop {
        sleep_until(watch.poll_timeout().into()).await;
        let (remote, session_count) = (uplink.get_remote_status(), uplink.count_streams());
        let balance =
            balancer.poll_balance(&mut server.redirects.lock(), session_count, Instant::now());
        let turns = &server.handshake_turns;
        active_guard = remote
            .is_pinging_often()
            .then(|| active_guard.unwrap_or_else(|| turns.active_uplink_count.create_guard()));
        let advice = Advice { balance, min_ping_interval: turns.get_ping_interval() };
        uplink.set_advice(advice);
        watch.set_min_ping_interval(advice.min_ping_interval);
        let silent_id = watch.handle_timeout(
            remote,
            session_count > 0,
            &server.proxies.read(),
            Instant::now(),
        )?;
        silent_id.into_iter().for_each(|node_id| server.silent_proxies.lock().push(node_id));
    }
}
