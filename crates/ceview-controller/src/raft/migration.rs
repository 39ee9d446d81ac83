//! Opens what release 0.1.0 stored: a snapshot of mesh state version 2, and the log that follows it.
//!
//! The result depends on where the snapshot ends, so only one controller of a cluster may compute
//! it. None starts Raft with such a snapshot, which keeps its log constant. Once every member has
//! reported the end of its log, the one with the newest migrates all of its entries, which include
//! every committed one, and starts a recovery epoch. The others fetch its snapshot. They also accept
//! one that release 0.2.0 wrote, and then keep the entries that follow it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use ceview_migration::{LegacyMesh, Stamp};
use ceview_model::encoding::Encoding;
use ceview_rollout::{Action, Command};
use futures::future::join_all;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::cluster_state::ClusterState;
use super::data_file::write_data_file;
use super::log_file::{LogFile, LogWrite};
use super::messages::{MAX_SNAPSHOT_BYTES, Request, Response, SNAPSHOT_CHUNK_BYTES};
use super::peer_connections::PeerConnections;
use super::replica::ReplicaOptions;
use super::server::{ACCEPT_RETRY_INTERVAL, HANDSHAKE_TIMEOUT};
use super::snapshot::{decode_stored_snapshot, encode_stored_snapshot};
use super::snapshot_header::split_snapshot;
use super::snapshot_migration::{StoredMesh, apply_log};
use super::storage::{LOG_FILE_NAME, SNAPSHOT_FILE_NAME, check_snapshot};
use super::types::{ControllerId, LogId, to_unix_ms};
use crate::credentials::Credentials;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Replaces the snapshot in `directory` by one that this release opens. Until the other members
/// allow that, it waits and changes nothing.
pub async fn migrate_directory(
    directory: &Path,
    options: &ReplicaOptions,
    peer_listener: TcpListener,
) -> Result<()> {
    let (mut log_file, identity, log) = LogFile::open(&directory.join(LOG_FILE_NAME))?;
    let path = directory.join(SNAPSHOT_FILE_NAME);
    let stored = std::fs::read(&path)?;
    let (mut cluster, mesh) = split_snapshot(&stored)?;
    let entries = apply_log(&mut cluster, &log.entries);
    check_snapshot(&cluster, identity, &log)?;
    let connections = Arc::new(PeerConnections::new(
        identity,
        options.addresses.peer_address.clone(),
        options.peer_source_ip,
        options.peer_addresses.clone(),
        Arc::new(Credentials::new(&cluster.authority)?),
        None,
    ));
    connections.record_membership(&cluster.membership);
    let fetched = tokio::select! {
        never = serve_peers(peer_listener, &connections, cluster.last_applied) => match never {},
        fetched = wait_for_snapshot(&connections, identity.controller_id, &cluster) => fetched,
    };
    let snapshot = match fetched {
        Some(snapshot) => snapshot,
        None => start_epoch(&cluster, LegacyMesh::migrate_version_2(mesh, entries)?)?,
    };
    let (cluster, _) = split_snapshot(&snapshot)?;
    check_snapshot(&cluster, identity, &log)?;
    let last_applied = cluster.last_applied.context("the snapshot holds no entry")?;
    // The snapshot is committed, so entries that it is not a prefix of never will be.
    let is_overtaken = !log.has_entry(last_applied);
    if is_overtaken {
        log_file.write(&[LogWrite::Truncate(last_applied.index)])?;
    }
    write_data_file(&path, &snapshot)?;
    if is_overtaken {
        log_file.write(&[LogWrite::Purge(last_applied)])?;
    }
    tracing::warn!(index = last_applied.index, "replaced the snapshot of release 0.1.0");
    Ok(())
}

/// Returns the snapshot of a migrated `mesh` in a new recovery epoch, in which every node resyncs.
fn start_epoch(cluster: &ClusterState, mut mesh: LegacyMesh) -> Result<Vec<u8>> {
    let stamp =
        Stamp { clock_id: rand::random(), monotonic_ms: 0, unix_ms: to_unix_ms(SystemTime::now()) };
    for action in [Action::UpgradeToVersion5, Action::StartRecoveryEpoch] {
        let request = ceview_rollout::Request::new(rand::random(), "controller", action);
        mesh.apply(stamp, Encoding::V2, &Encoding::V2.encode(&Command::Operate(request.into())))?;
    }
    Ok(encode_stored_snapshot(cluster, &StoredMesh::Legacy(mesh.into())))
}

/// Returns another member's snapshot, or `None` once this controller is the one to migrate.
async fn wait_for_snapshot(
    connections: &PeerConnections,
    own_id: ControllerId,
    cluster: &ClusterState,
) -> Option<Vec<u8>> {
    let members = cluster.membership.nodes().map(|(&id, _)| id);
    let peers = Vec::from_iter(members.filter(|&id| id != own_id));
    let mut logged_ids = Vec::new();
    loop {
        let states = join_all(peers.iter().map(|&id| fetch_peer_state(connections, id))).await;
        let (mut is_newest, mut failures) = (true, Vec::new());
        for (&id, state) in peers.iter().zip(states) {
            match state {
                Ok(PeerState::Migrated(snapshot)) => return Some(snapshot),
                Ok(PeerState::Unmigrated { last_log }) => {
                    is_newest &= (last_log, id) < (cluster.last_applied, own_id);
                }
                Err(error) => failures.push((id, error)),
            }
        }
        if is_newest && failures.is_empty() {
            return None;
        }
        let failed_ids = Vec::from_iter(failures.iter().map(|&(id, _)| id));
        for (id, error) in failures.iter().filter(|(id, _)| !logged_ids.contains(id)) {
            tracing::warn!(
                "the state of release 0.1.0 is unchanged until controller {id} runs this release \
                 ({error:#}); if it is lost, run `ceview controller restore` on the newest directory"
            );
        }
        logged_ids = failed_ids;
        sleep(POLL_INTERVAL).await;
    }
}

enum PeerState {
    Unmigrated { last_log: Option<LogId> },
    Migrated(Vec<u8>),
}

async fn fetch_peer_state(connections: &PeerConnections, id: ControllerId) -> Result<PeerState> {
    let mut snapshot = Vec::new();
    loop {
        let request = Request::ReadSnapshot { offset: snapshot.len() as u64 };
        match connections.call(id, &request, CALL_TIMEOUT).await? {
            Response::Unmigrated { last_log } => return Ok(PeerState::Unmigrated { last_log }),
            Response::SnapshotChunk(chunk) => {
                snapshot.extend_from_slice(&chunk);
                ensure!(snapshot.len() <= MAX_SNAPSHOT_BYTES, "the snapshot is too large");
                if chunk.len() < SNAPSHOT_CHUNK_BYTES {
                    // The checksum fails if the peer replaced the file between two chunks.
                    decode_stored_snapshot(&snapshot)?;
                    return Ok(PeerState::Migrated(snapshot));
                }
            }
            _ => bail!("controller {id} sent an unexpected response"),
        }
    }
}

/// Reports `last_log` to the other members. Dropping the future closes their connections.
async fn serve_peers(
    listener: TcpListener,
    connections: &Arc<PeerConnections>,
    last_log: Option<LogId>,
) -> std::convert::Infallible {
    let mut tasks = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tasks.spawn(serve_peer(socket, connections.clone(), last_log))),
            Err(_) => sleep(ACCEPT_RETRY_INTERVAL).await,
        }
        while tasks.try_join_next().is_some() {}
    }
}

async fn serve_peer(
    socket: TcpStream,
    connections: Arc<PeerConnections>,
    last_log: Option<LogId>,
) -> Result<()> {
    let (_, io) = timeout(HANDSHAKE_TIMEOUT, connections.accept(socket)).await??;
    let mut connection = io.into_connection();
    while let Some(Request::ReadSnapshot { .. }) = connection.receive().await? {
        connection.send(&Response::Unmigrated { last_log }).await?;
    }
    Ok(())
}
