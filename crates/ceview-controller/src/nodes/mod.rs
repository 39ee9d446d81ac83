//! Serves nodes from this replica's applied state: one task for each direct connection, and one for
//! the sessions of each proxy.

mod admitter;
mod committer;
mod connection;
mod connection_limit;
mod handshake;
mod handshake_turns;
mod proxied_sessions;
mod replays;
mod socket;
mod uplink;
mod uplink_threads;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_model::control::MAX_DIAL_DELAY;
use ceview_proto::{ClientKind, NodeAcceptor, StreamStatistics};
use ceview_rollout::ReplicaId;
use ceview_session::{
    CheckRequestLimit, CheckRequester, ChunkStore, Health, ProxyDirectory, Recovery, Redirects,
    Route, TurnKind,
};
use parking_lot::{Mutex, RwLock};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::handshake_limit::{HandshakeLimit, HandshakePermit};
use crate::live_count::LiveCount;
use crate::raft::Replica;
use crate::relay::{RelayHandle, serve_uplink};
use crate::state::SharedState;
use admitter::Admitter;
use committer::Committer;
use connection_limit::ConnectionLimit;
use handshake_turns::HandshakeTurns;
use replays::Replays;
use uplink_threads::UplinkThreads;

/// Admission control (R13): further clients wait in the order of their ClientHellos. A handshake over a
/// cellular link holds its permit for a quarter of a second, so this allows 8,000 of those a second.
const MAX_HANDSHAKE_COUNT: usize = 2048;
const MAX_PROXIED_HANDSHAKE_COUNT: usize = 2048;
/// The admissions that wait in the committer's queue, where they delay the reports of connected nodes.
const MAX_PENDING_COMMIT_COUNT: usize = 2048;
/// A node gives a handshake 2 s. One that has waited half of that is closed without the computation.
const MAX_CLIENT_HELLO_AGE: Duration = Duration::from_secs(1);
/// A node gives the handshake of an uplink or a relay connection 5 s.
const AUXILIARY_TURN_TIMEOUT: Duration = Duration::from_secs(4);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A longer burst could overflow the interface's queue.
pub(crate) const CHECK_REQUESTS_PER_MILLISECOND: usize = 64;

/// What every connection shares.
struct Server {
    acceptor: NodeAcceptor,
    relay: RelayHandle,
    state: Arc<SharedState>,
    replica: Replica,
    replica_id: ReplicaId,
    committer: Committer,
    admitter: Admitter,
    replays: Replays,
    connections: ConnectionLimit,
    /// The connections of nodes without a proxy, until they count as offline.
    direct_count: LiveCount,
    handshakes: HandshakeLimit,
    handshake_turns: HandshakeTurns,
    redirects: Mutex<Redirects>,
    chunks: Arc<ChunkStore>,
    proxies: RwLock<Arc<ProxyDirectory>>,
    /// The permits for the uplinks of each proxy.
    uplinks: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
    uplink_threads: UplinkThreads,
    /// Apart from those of direct connections, so that proxies cannot block the fallback.
    proxied_handshakes: Arc<Semaphore>,
    /// For the admissions that need a commit: those of enrolled nodes, and enrollments.
    commit_permits: [Semaphore; 2],
    /// The proxies whose nodes have yet to get a check request.
    silent_proxies: Mutex<Vec<NodeId>>,
    /// For [`CheckRequester::record_closed_session`].
    closed_sessions: Mutex<Vec<NodeId>>,
    /// Runs the sessions.
    runtime: Handle,
}

/// Accepts nodes on `listener` until the future is dropped. `advertised_address` is this
/// replica's entry in the cluster description.
pub(crate) async fn serve(
    listener: TcpListener,
    acceptor: NodeAcceptor,
    relay: RelayHandle,
    state: Arc<SharedState>,
    replica: Replica,
    advertised_address: String,
) {
    let replica_id = ReplicaId::new(&advertised_address, rand::random());
    let (committer, commit_loop) = Committer::new(replica.clone(), state.clone(), replica_id);
    let (admitter, admit_loop) = Admitter::new(state.clone(), replica_id);
    let connections = ConnectionLimit::new(ceview_proto::get_open_file_limit());
    let server = Arc::new(Server {
        acceptor,
        relay,
        state,
        replica,
        replica_id,
        committer,
        admitter,
        replays: Replays::default(),
        handshakes: HandshakeLimit::new(MAX_HANDSHAKE_COUNT, connections.get_max_silent_count()),
        handshake_turns: HandshakeTurns::default(),
        connections,
        direct_count: LiveCount::default(),
        redirects: Mutex::default(),
        chunks: Arc::default(),
        proxies: RwLock::default(),
        uplinks: Mutex::default(),
        uplink_threads: UplinkThreads::default(),
        proxied_handshakes: Arc::new(Semaphore::new(MAX_PROXIED_HANDSHAKE_COUNT)),
        commit_permits: [MAX_PENDING_COMMIT_COUNT; 2].map(Semaphore::new),
        silent_proxies: Mutex::default(),
        closed_sessions: Mutex::default(),
        runtime: Handle::current(),
    });
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(commit_loop);
    tasks.spawn(admit_loop);
    let state = server.state.clone();
    tasks.spawn(async move { state.fan_out.run_timer(&state.performance).await });
    let pacing = server.clone();
    tasks.spawn(async move {
        pacing.handshake_turns.grant_turns(&pacing.replica, || get_recovery(&pacing)).await
    });
    tasks.spawn(survey_nodes(server.clone()));
    tasks.spawn(send_check_requests(server.clone()));
    tasks.spawn(accept_connections(listener, server));
    tasks.join_all().await;
}

/// Keeps the connection count, the redirects and the directory of proxies up to date.
async fn survey_nodes(server: Arc<Server>) {
    loop {
        let connection_count =
            server.direct_count.get_count() + server.state.uplink_count.get_count();
        server.replica.set_connection_counts(connection_count, server.connections.get_max_count());
        let server = server.clone();
        let survey = crate::heap::spawn_blocking(move || {
            let mesh = server.state.read().clone_nodes();
            *server.redirects.lock() = Redirects::new(server.replica_id, &mesh);
            let directory = server.proxies.read().build_successor(&mesh);
            directory.into_iter().for_each(|directory| *server.proxies.write() = directory.into());
        });
        if survey.await.is_err() {
            return;
        }
        tokio::time::sleep(Redirects::INTERVAL).await;
    }
}

async fn send_check_requests(server: Arc<Server>) {
    let mut check_requester = CheckRequester::new(server.replica_id);
    let mut limit = CheckRequestLimit::new(rand::random::<u32>() as usize, Instant::now());
    loop {
        tokio::time::sleep(CheckRequester::INTERVAL).await;
        let (health, now) = (server.committer.get_health(), Instant::now());
        server
            .silent_proxies
            .lock()
            .drain(..)
            .for_each(|id| check_requester.record_silent_proxy(id));
        let delays = server.replica.list_apply_delays().into_iter().map(|it| it.delay);
        check_requester.record_apply_delay(delays.max().unwrap_or_default());
        server
            .closed_sessions
            .lock()
            .drain(..)
            .for_each(|id| check_requester.record_closed_session(id, now));
        let has_throttled_nodes = server.connections.has_throttled_nodes();
        let referral = has_throttled_nodes.then(|| server.replica.find_least_loaded_controller());
        check_requester.set_referral(referral.flatten(), now);
        let failed = server.replica.list_failed_controllers();
        // A round for the nodes of a silent replica takes seconds, in which no entry could be applied.
        let mesh = server.state.try_read().map(|mesh| ceview_rollout::Mesh::clone(&mesh));
        let check_requests =
            mesh.map(|mesh| check_requester.poll_check_requests(&mesh, health, &failed, now));
        let mut check_requests = check_requests.unwrap_or_default();
        limit.take_sample(&mut check_requests, server.handshake_turns.was_congested(), now);
        for (count, check_request) in (1..).zip(check_requests) {
            server.relay.send_check_request(check_request).await;
            if count % CHECK_REQUESTS_PER_MILLISECOND == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
    }
}

async fn accept_connections(listener: TcpListener, server: Arc<Server>) {
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a node connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Closing at once sends the node to another controller.
        let Some(connection_permit) = server.connections.acquire_permit() else { continue };
        tokio::spawn(serve_client(server.clone(), socket, address, connection_permit));
    }
}

/// Also returns `None` while an entry is being applied.
fn get_recovery(server: &Server) -> Option<Recovery> {
    let Health::Committing { since } = server.committer.get_health() else { return None };
    let has_nodes = server.state.try_read()?.iter_nodes().next().is_some();
    Some(Recovery { time: since, has_nodes })
}

/// Keeps the connection of a node that can wait, until this replica commits and has a turn for it. That
/// costs no packet, whereas a refused node would have to guess when to dial again (R31).
async fn wait_in_session_queue(
    server: &Server,
    socket: &TcpStream,
    source: IpAddr,
) -> Option<Option<HandshakePermit>> {
    let _permit = server.connections.acquire_queue_permit(source)?;
    let turn = async {
        server.committer.watch_health().wait_for(|&it| it != Health::Stalled).await.ok()?;
        Some(server.handshake_turns.wait_for_direct_turn(TurnKind::QueuedSession, source).await)
    };
    tokio::select! {
        biased;
        // The unread ClientHello keeps the socket readable. This interest ends only when the node closes it.
        _ = socket.ready(Interest::PRIORITY) => None,
        turn = timeout(MAX_DIAL_DELAY, turn) => turn.ok()?,
    }
}

async fn serve_client(
    server: Arc<Server>,
    socket: TcpStream,
    address: SocketAddr,
    connection_permit: OwnedSemaphorePermit,
) {
    let kind = Box::pin(server.handshakes.wait_for_client_hello(&socket));
    let (Some(kind), Ok(())) = (kind.await, socket.set_nodelay(true)) else { return };
    // The relay needs no majority.
    let is_refused =
        || kind != ClientKind::Relay && server.committer.get_health() == Health::Stalled;
    let turns = &server.handshake_turns;
    let wait_for_turn = async |kind, limit| match is_refused() {
        true => None,
        false => timeout(limit, turns.wait_for_direct_turn(kind, address.ip())).await.ok(),
    };
    let turn = async {
        match kind {
            ClientKind::Node => wait_for_turn(TurnKind::Session, MAX_CLIENT_HELLO_AGE).await,
            ClientKind::QueuedNode => wait_in_session_queue(&server, &socket, address.ip()).await,
            ClientKind::Relay => wait_for_turn(TurnKind::Relay, AUXILIARY_TURN_TIMEOUT).await,
            ClientKind::Proxy | ClientKind::RelayUplink => {
                wait_for_turn(TurnKind::Uplink, AUXILIARY_TURN_TIMEOUT).await
            }
        }
    };
    let Some(turn) = Box::pin(turn).await else { return };
    let mut handshake_permit = None;
    if kind != ClientKind::Relay {
        handshake_permit = Box::pin(server.handshakes.acquire_permit(address.ip())).await;
    }
    let is_stale = || {
        StreamStatistics::read(&socket).is_ok_and(|it| it.receive_idle_time > MAX_CLIENT_HELLO_AGE)
    };
    match kind {
        ClientKind::Relay => {
            server.relay.listener.adopt_connection(socket, address, connection_permit)
        }
        _ if handshake_permit.is_none() || is_refused() => {}
        ClientKind::Node if is_stale() || !server.connections.admit_direct_session() => {}
        ClientKind::Node | ClientKind::QueuedNode => {
            let _guard = server.direct_count.create_guard();
            let route = Route { remote_address: address.ip().to_canonical(), proxy: None };
            handshake::serve_node(
                &server,
                socket,
                route,
                ((handshake_permit, turn), ()),
                Some(connection_permit),
            )
            .await
        }
        ClientKind::RelayUplink => {
            let server = server.clone();
            let Ok(socket) = socket.into_std() else { return };
            server.relay.runtime.clone().spawn(async move {
                let Server { state, replica, acceptor, committer, .. } = &*server;
                let is_serving =
                    || committer.get_health() != Health::Stalled && !replica.is_detached();
                let uplink =
                    serve_uplink((state, replica, acceptor), socket, handshake_permit, is_serving);
                let Err(error) = uplink.await;
                tracing::debug!(%address, %error, "closed the uplink of a relay");
                drop(connection_permit);
            });
        }
        ClientKind::Proxy => {
            let server = server.clone();
            let (Ok(socket), Ok(thread)) =
                (socket.into_std(), server.uplink_threads.select_thread())
            else {
                return;
            };
            thread.runtime.clone().spawn(async move {
                let Err(error) =
                    uplink::serve_proxy(&server, socket, &thread.timer, handshake_permit).await;
                tracing::debug!(%address, %error, "closed the uplink of a proxy");
                drop((connection_permit, thread));
            });
        }
    }
}
