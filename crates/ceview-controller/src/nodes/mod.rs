//! Serves nodes from this replica's applied state: one task for each connection.

mod admitter;
mod committer;
mod connection;
mod handshake;

use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_proto::{NodeAcceptor, is_relay_connection};
use ceview_rollout::ReplicaId;
use ceview_session::{AddressedPrompt, ChunkStore, Health, Prompter, Redirects};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};

use crate::raft::Replica;
use crate::relay::RelayListener;
use crate::state::SharedState;
use admitter::Admitter;
use committer::Committer;

/// Admission control (R13): further clients wait in the kernel's accept queue.
const MAX_HANDSHAKE_COUNT: usize = 512;
/// File descriptors that node connections leave for Raft, storage and the API.
const RESERVED_FILE_COUNT: usize = 256 + crate::api::MAX_CONNECTION_COUNT;
const CLIENT_HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A longer burst could overflow the interface's queue.
pub(crate) const PROMPTS_PER_MILLISECOND: usize = 64;

/// What every connection shares.
struct Server {
    acceptor: NodeAcceptor,
    relay: RelayListener,
    state: Arc<SharedState>,
    replica: Replica,
    replica_id: ReplicaId,
    committer: Committer,
    admitter: Admitter,
    redirects: Mutex<Redirects>,
    chunks: ChunkStore,
}

/// Accepts nodes on `listener` until the future is dropped. `advertised_address` is this
/// replica's entry in the cluster description.
pub(crate) async fn serve(
    listener: TcpListener,
    acceptor: NodeAcceptor,
    relay: RelayListener,
    prompts: mpsc::Sender<AddressedPrompt>,
    state: Arc<SharedState>,
    replica: Replica,
    advertised_address: String,
) {
    let replica_id = ReplicaId::new(&advertised_address, rand::random());
    let (committer, commit_loop) = Committer::new(replica.clone(), replica_id);
    let (admitter, admit_loop) = Admitter::new(state.clone(), replica_id);
    let server = Arc::new(Server {
        acceptor,
        relay,
        state,
        replica,
        replica_id,
        committer,
        admitter,
        redirects: Mutex::default(),
        chunks: ChunkStore::default(),
    });
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(commit_loop);
    tasks.spawn(admit_loop);
    let state = server.state.clone();
    tasks.spawn(async move { state.fan_out.run_timer().await });
    tasks.spawn(plan_redirects(server.clone()));
    tasks.spawn(send_prompts(server.clone(), prompts));
    tasks.spawn(accept_connections(listener, server));
    tasks.join_all().await;
}

async fn plan_redirects(server: Arc<Server>) {
    loop {
        let (state, replica_id) = (server.state.clone(), server.replica_id);
        let plan = tokio::task::spawn_blocking(move || Redirects::new(replica_id, &state.read()));
        let Ok(redirects) = plan.await else { return };
        *server.redirects.lock() = redirects;
        tokio::time::sleep(Redirects::INTERVAL).await;
    }
}

async fn send_prompts(server: Arc<Server>, relay: mpsc::Sender<AddressedPrompt>) {
    let mut prompter = Prompter::new(server.replica_id);
    loop {
        tokio::time::sleep(Prompter::INTERVAL).await;
        let (health, now) = (server.committer.get_health(), Instant::now());
        let leader = server.replica.find_silent_leader();
        let prompts = server
            .state
            .try_read()
            .map(|mesh| prompter.poll_prompts(&mesh, health, leader.as_deref(), now));
        for (count, prompt) in (1..).zip(prompts.unwrap_or_default()) {
            // The relay stops only when the process shuts down.
            let _ = relay.send(prompt).await;
            if count % PROMPTS_PER_MILLISECOND == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
    }
}

async fn accept_connections(listener: TcpListener, server: Arc<Server>) {
    let file_limit = ceview_proto::get_open_file_limit();
    let max_connection_count = file_limit.saturating_sub(RESERVED_FILE_COUNT).max(file_limit / 2);
    let connections = Arc::new(Semaphore::new(max_connection_count));
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    loop {
        let handshake_permit = handshakes.clone().acquire_owned().await.expect("never closed");
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a node connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Closing at once sends the node to another controller.
        let Ok(connection_permit) = connections.clone().try_acquire_owned() else {
            tracing::debug!(max_connection_count, "refused a node at the open-file limit");
            continue;
        };
        let server = server.clone();
        tokio::spawn(async move {
            let is_relay = tokio::time::timeout(CLIENT_HELLO_TIMEOUT, is_relay_connection(&socket));
            let Ok(Ok(is_relay)) = Box::pin(is_relay).await else { return };
            // The relay needs no majority.
            if is_relay {
                return server.relay.adopt_connection(socket, address, connection_permit);
            } else if server.committer.get_health() == Health::Stalled {
                return;
            }
            // A future reserves space for each place that an unboxed connection moves through.
            let admitted = Box::pin(handshake::admit_node(&server, socket, handshake_permit))
                .await
                .map(Box::new);
            match admitted {
                Ok(connection) => connection.run(&server, connection_permit).await,
                Err(error) => tracing::debug!(%address, %error, "did not admit a node"),
            }
        });
    }
}
