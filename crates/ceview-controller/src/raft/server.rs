//! Answers other controllers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ceview_proto::MessageStream;
use ceview_rollout::FormatVersion;
use futures::StreamExt;
use openraft::raft::VoteRequest;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::messages::{
    AppendResponse, MAX_FRAME_BYTES, MAX_SNAPSHOT_BYTES, Purpose, Request, Response,
    SNAPSHOT_CHUNK_BYTES,
};
use super::peer_connections::PeerIo;
use super::replica::{Raft, Replica};
use super::snapshot::SnapshotData;
use super::snapshot_header::split_snapshot;
use super::state_machine::build_raft_snapshot;
use super::types::{ControllerId, TypeConfig, Vote};
use crate::handshake_limit::HandshakeLimit;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the memory and descriptors that unauthenticated clients occupy.
const MAX_HANDSHAKE_COUNT: usize = 256;
pub(super) const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// When a whole cluster restarts, a vote request can arrive just before this recovery ends.
const RECOVERY_WAIT: Duration = Duration::from_millis(250);
const OLD_DISK_MESSAGE: &str = "one end of the connection lacks a committed membership";

pub async fn serve(listener: TcpListener, replica: Replica) {
    let limit = Arc::new(HandshakeLimit::new(MAX_HANDSHAKE_COUNT, MAX_HANDSHAKE_COUNT));
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                let (replica, limit) = (replica.clone(), limit.clone());
                tokio::spawn(async move {
                    if let Err(error) = serve_connection(socket, &limit, &replica).await {
                        tracing::debug!(%address, "closed a peer connection: {error:#}");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

async fn serve_connection(
    socket: TcpStream,
    limit: &HandshakeLimit,
    replica: &Replica,
) -> Result<()> {
    limit.wait_for_client_hello(&socket).await.context("no ClientHello")?;
    let permit =
        limit.try_acquire_permit(socket.peer_addr()?.ip()).context("too many handshakes")?;
    let (hello, io) = timeout(HANDSHAKE_TIMEOUT, replica.connections.accept(socket)).await??;
    drop(permit);
    let is_restricted = replica.compare_memberships(hello.sender, &hello.report).await?;
    let mut cluster = replica.machine.watch_cluster();
    let anchors = cluster.borrow().authority.get_trust_anchors();
    let serve = async {
        match hello.purpose {
            Purpose::Append | Purpose::Ping if is_restricted => bail!(OLD_DISK_MESSAGE),
            Purpose::Ping => replica.serve_pings(io).await,
            Purpose::Append => serve_appends(io, replica).await,
            Purpose::Call => serve_calls(io, hello.sender, is_restricted, replica).await,
        }
    };
    // The peer's certificate may come from an authority that has just been retired.
    let retirement = async {
        let is_retired =
            |trusted: Vec<Vec<u8>>| anchors.iter().any(|anchor| !trusted.contains(anchor));
        while cluster.changed().await.is_ok()
            && !is_retired(cluster.borrow().authority.get_trust_anchors())
        {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = replica.stopping.cancelled() => Ok(()),
        result = serve => result,
        () = retirement => bail!("a certificate authority was retired"),
    }
}

async fn serve_appends(io: PeerIo, replica: &Replica) -> Result<()> {
    let raft = wait_for_participation(replica).await?;
    let (reader, writer) = tokio::io::split(io.stream);
    let reader = MessageStream::<_, _, ()>::new(reader, MAX_FRAME_BYTES);
    let requests =
        futures::stream::unfold((reader, replica.log.clone()), async |(mut reader, log)| {
            let request = reader.receive().await.ok()??;
            // Entries that cannot be written would accumulate in memory.
            log.get_disk_error().is_none().then_some((request, (reader, log)))
        });
    let mut writer = MessageStream::<_, (), _>::new(writer, 0);
    let mut responses = std::pin::pin!(raft.stream_append(requests));
    while let Some(response) = responses.next().await {
        writer.send(&AppendResponse::from(response?)).await?;
    }
    // Closing with unread requests would reset the connection, and could discard the rejection.
    writer.close().await?;
    tokio::time::sleep(RECOVERY_WAIT).await;
    Ok(())
}

/// If `is_restricted`, one end may have an old disk, and the connection carries no message of Raft.
async fn serve_calls(
    io: PeerIo,
    sender: ControllerId,
    is_restricted: bool,
    replica: &Replica,
) -> Result<()> {
    let mut connection = io.into_connection();
    let mut snapshot_bytes = Vec::new();
    while let Some(request) = connection.receive().await? {
        if is_restricted
            && !matches!(
                request,
                Request::Probe
                    | Request::GetStatus
                    | Request::ReadState { .. }
                    | Request::ReadHistory
            )
        {
            return Ok(connection.send(&Response::Refused(OLD_DISK_MESSAGE.into())).await?);
        }
        // A caller that gives up closes the connection, which cancels its request here.
        let result = tokio::select! {
            result = handle_request(request, sender, &mut snapshot_bytes, replica) => result,
            _ = connection.receive() => return Ok(()),
        };
        connection
            .send(&result.unwrap_or_else(|error| Response::Refused(format!("{error:#}"))))
            .await?;
    }
    Ok(())
}

async fn handle_request(
    request: Request,
    sender: ControllerId,
    snapshot_bytes: &mut Vec<u8>,
    replica: &Replica,
) -> Result<Response> {
    Ok(match request {
        Request::Probe => Response::Probe(Box::new(replica.answer_probe(sender))),
        Request::GetStatus => Response::Status(Box::new(replica.get_status())),
        Request::CollectUsage(request) => {
            Response::Usage(replica.machine.get_shared_state().collect_usage(*request).await)
        }
        Request::DiagnoseNode(request) => {
            Response::Diagnosis(replica.machine.get_shared_state().diagnose_node(request).await)
        }
        Request::SubmitEdit(edit) => Response::EditResult(
            replica.machine.get_shared_state().forwarded_edits.submit(edit).await?,
        ),
        Request::GetFormatVersion => Response::FormatVersion(FormatVersion::LATEST),
        Request::PreVote(request) => {
            Response::Vote(check_candidate(&request, replica).await?.pre_vote(request).await?)
        }
        Request::Vote(request) => {
            Response::Vote(check_candidate(&request, replica).await?.vote(request).await?)
        }
        Request::TransferLeader(request) => {
            let raft = wait_for_participation(replica).await?;
            ensure!(replica.may_campaign(), "it has not caught up since its restart");
            if *request.to_node_id() != replica.id {
                replica.defer_to_successor(*request.to_node_id());
            }
            Response::TransferLeader(raft.handle_transfer_leader(request).await?)
        }
        Request::SnapshotChunk(chunk) => {
            wait_for_participation(replica).await?;
            ensure!(
                snapshot_bytes.len() + chunk.len() <= MAX_SNAPSHOT_BYTES,
                "the snapshot is too large"
            );
            snapshot_bytes.extend_from_slice(&chunk);
            Response::ChunkReceived
        }
        Request::InstallSnapshot(vote) => Response::SnapshotInstalled(
            install_snapshot(vote, std::mem::take(snapshot_bytes), replica).await?,
        ),
        Request::ReadSnapshot { offset } => {
            Response::SnapshotChunk(replica.machine.read_snapshot_chunk(offset).await?.into())
        }
        Request::ReadState { offset } => {
            if offset == 0 {
                *snapshot_bytes = replica.machine.encode_state().await?;
            }
            let rest = snapshot_bytes.get(offset as usize..).unwrap_or_default();
            Response::SnapshotChunk(rest[..rest.len().min(SNAPSHOT_CHUNK_BYTES)].to_vec().into())
        }
        Request::ReadHistory => Response::History(replica.machine.read_cluster().history.clone()),
        Request::ListReachableControllers => {
            let mut statuses = replica.collect_statuses().await;
            statuses.retain(|_, status| status.blocked_reason.is_none());
            Response::ReachableControllers(statuses.into_keys().collect())
        }
        Request::Leader(request) => {
            let _guard = replica.leader.forwarded_requests.start_request(sender);
            Response::Leader(replica.execute_as_leader(request).await)
        }
    })
}

/// Returns Raft if this controller may count toward a quorum.
async fn wait_for_participation(replica: &Replica) -> Result<&Raft> {
    if let Some(error) = replica.log.get_disk_error() {
        bail!(error);
    }
    timeout(RECOVERY_WAIT, replica.raft.wait())
        .await
        .ok()
        .context("it is recovering from a restart")
}

async fn check_candidate<'a>(
    request: &VoteRequest<TypeConfig>,
    replica: &'a Replica,
) -> Result<&'a Raft> {
    let raft = wait_for_participation(replica).await?;
    ensure!(
        replica.supports_candidate(request.last_log_id),
        "the candidate may lack entries that it acknowledged before its restart"
    );
    Ok(raft)
}

async fn install_snapshot(vote: Vote, bytes: Vec<u8>, replica: &Replica) -> Result<Vote> {
    let raft = wait_for_participation(replica).await?;
    let verify = move || anyhow::Ok((split_snapshot(&bytes)?.0, bytes));
    let (cluster, bytes) =
        tokio::task::spawn_blocking(verify).await?.context("invalid snapshot")?;
    let snapshot = build_raft_snapshot(cluster, SnapshotData::Received(bytes));
    Ok(raft.install_full_snapshot(vote, snapshot).await?.vote)
}
