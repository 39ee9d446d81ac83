//! Sends openraft's messages over the connections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ceview_proto::StreamEvent;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tokio::io::AsyncReadExt;

use super::disk_health::HANG_TIMEOUT;
use super::messages::{
    AppendRequest, AppendResponse, Purpose, Request, Response, SNAPSHOT_CHUNK_BYTES,
};
use super::peer_connections::{Connection, PeerConnections};
use super::snapshot::SnapshotData;
use super::state_machine::Snapshot;
use super::transfer::{StallTimer, exchange_until_stalled};
use super::types::{ControllerId, LogId, Member, TypeConfig, Vote, get_entry_bytes};

/// How long a follower may take to answer. openraft suggests the heartbeat interval, which a large
/// entry or a slow disk exceeds on every attempt.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The slowest disk that replication tolerates. A link only has to make progress.
const MIN_BYTES_PER_SECOND: f64 = 250_000.0;
const MAX_SNAPSHOT_CHUNK_BYTES: usize = 16 << 20;
const MAX_IN_FLIGHT_REQUESTS: usize = 32;
const MAX_IN_FLIGHT_BYTES: usize = 8 << 20;

type AppendConnection = Connection<AppendResponse, AppendRequest>;
type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

fn get_transfer_timeout(bytes: usize) -> Duration {
    RESPONSE_TIMEOUT + Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND)
}

fn to_unreachable(error: impl std::fmt::Display) -> Unreachable<TypeConfig> {
    Unreachable::from_string(format!("{error:#}"))
}

pub struct Network(pub Arc<PeerConnections>);

impl RaftNetworkFactory<TypeConfig> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: ControllerId, _: &Member) -> Client {
        Client { connections: self.0.clone(), target, idle_connection: None }
    }
}

/// openraft makes separate clients for entries, heartbeats and snapshots, so none delays another.
pub struct Client {
    connections: Arc<PeerConnections>,
    target: ControllerId,
    /// An append connection whose last stream ended with every request answered.
    idle_connection: Option<AppendConnection>,
}

impl Client {
    /// A voter answers once the vote is on its disk, and a late answer is still valid.
    async fn call(&self, request: Request) -> RpcResult<Response> {
        Ok(self
            .connections
            .call(self.target, &request, RESPONSE_TIMEOUT + HANG_TIMEOUT)
            .await
            .map_err(to_unreachable)?)
    }

    async fn request_vote(&self, request: Request) -> RpcResult<VoteResponse<TypeConfig>> {
        match self.call(request).await? {
            Response::Vote(response) => Ok(response),
            _ => Err(to_unreachable("unexpected response to a vote request").into()),
        }
    }

    async fn send_snapshot(&self, vote: Vote, data: SnapshotData) -> Result<Vote> {
        let mut reader = data.into_reader().context("cannot open the snapshot")?;
        let mut connection = self.connections.connect(self.target, Purpose::Call).await?;
        let mut sent_bytes = 0;
        loop {
            // Each chunk waits a round trip for its answer, so those of a large snapshot grow.
            let max_length = sent_bytes.clamp(SNAPSHOT_CHUNK_BYTES, MAX_SNAPSHOT_CHUNK_BYTES);
            let mut chunk = Vec::with_capacity(max_length);
            let length = (&mut reader).take(max_length as u64).read_to_end(&mut chunk).await?;
            sent_bytes += length;
            let (request, limit) = match length {
                0 => (Request::InstallSnapshot(vote), get_transfer_timeout(sent_bytes)),
                _ => (Request::SnapshotChunk(chunk.into()), get_transfer_timeout(length)),
            };
            let result = exchange_until_stalled(&mut connection, &request, limit).await;
            match result.inspect_err(|_| self.connections.record_stall(self.target))? {
                Response::ChunkReceived => {}
                Response::SnapshotInstalled(vote) => return Ok(vote),
                Response::Refused(reason) => bail!(reason),
                _ => bail!("unexpected response to a snapshot"),
            }
        }
    }
}

/// Sends requests without waiting for earlier responses. A follower thus learns of a commit at
/// once, even while it is still writing later entries.
struct AppendPipeline<'a, S> {
    connections: &'a PeerConnections,
    target: ControllerId,
    connection: AppendConnection,
    idle_connection: &'a mut Option<AppendConnection>,
    /// `None` once it has ended.
    requests: Option<S>,
    /// The size of each unanswered request.
    in_flight: VecDeque<usize>,
    /// Started when the oldest unanswered request became the oldest.
    timer: StallTimer,
    /// The end of the leader's log at the first check of `timer`.
    last_log_id: Option<LogId>,
}

impl<S: Stream<Item = AppendRequest> + Unpin> AppendPipeline<'_, S> {
    /// Returns `None` once every request is answered and no more will come.
    async fn receive_response(&mut self) -> Result<Option<AppendResult<TypeConfig>>> {
        while self.requests.is_some() || !self.in_flight.is_empty() {
            let in_flight_bytes: usize = self.in_flight.iter().sum();
            let has_capacity = self.in_flight.len() < MAX_IN_FLIGHT_REQUESTS
                && in_flight_bytes < MAX_IN_FLIGHT_BYTES;
            let can_send = has_capacity && self.requests.is_some();
            tokio::select! {
                biased;
                request = async { self.requests.as_mut()?.next().await }, if can_send => match request {
                    Some(request) => self.queue_request(&request),
                    None => self.requests = None,
                },
                event = self.connection.next_event() => match event? {
                    StreamEvent::Message(response) => {
                        self.in_flight.pop_front().context("unsolicited response")?;
                        (self.timer, self.last_log_id) = (StallTimer::start(), None);
                        return Ok(Some(response.into()));
                    }
                    StreamEvent::Flushed => {}
                    StreamEvent::Closed => bail!("the follower closed the connection"),
                },
                () = tokio::time::sleep_until(self.timer.next_check_at), if !self.in_flight.is_empty() => {
                    let limit = get_transfer_timeout(in_flight_bytes);
                    let disk_time = if self.is_behind_majority() { Duration::ZERO } else { HANG_TIMEOUT };
                    self.timer.check_progress(&self.connection, limit, disk_time).inspect_err(|_| {
                        self.connections.record_stall(self.target)
                    })?
                }
            }
        }
        Ok(None)
    }

    /// Returns whether the cluster has committed a later entry without this follower. A new stream
    /// then discards no answer that matters, and brings it the entries that it can apply meanwhile.
    fn is_behind_majority(&mut self) -> bool {
        let Some(reporter) = &self.connections.reporter else { return false };
        self.last_log_id = self.last_log_id.or_else(|| reporter.log.get_last_log_id());
        reporter.machine.read_cluster().last_applied > self.last_log_id
    }

    fn queue_request(&mut self, request: &AppendRequest) {
        if self.in_flight.is_empty() {
            (self.timer, self.last_log_id) = (StallTimer::start(), None);
        }
        self.in_flight.push_back(request.entries.iter().map(get_entry_bytes).sum());
        self.connection.queue(request);
    }

    /// The follower closes the connection after a rejection, so only a clean end keeps it.
    async fn advance(
        pipeline: Option<Self>,
    ) -> Option<(RpcResult<AppendResult<TypeConfig>>, Option<Self>)> {
        let mut pipeline = pipeline?;
        match pipeline.receive_response().await {
            Ok(Some(response)) => {
                let pipeline = response.is_ok().then_some(pipeline);
                Some((Ok(response), pipeline))
            }
            Ok(None) => {
                *pipeline.idle_connection = Some(pipeline.connection);
                None
            }
            Err(error) => Some((Err(to_unreachable(error).into()), None)),
        }
    }
}

impl RaftNetworkV2<TypeConfig> for Client {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendRequest,
        option: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        let mut responses = self.stream_append(futures::stream::iter([request]), option).await?;
        responses.next().await.ok_or_else(|| to_unreachable("no response"))?
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<TypeConfig>>>>>
    where
        S: Stream<Item = AppendRequest> + Send + Unpin + 'static,
    {
        async move {
            let connection = match self.idle_connection.take() {
                Some(connection) => connection,
                None => self
                    .connections
                    .open_append_connection(self.target)
                    .await
                    .map_err(to_unreachable)?,
            };
            let pipeline = AppendPipeline {
                connections: &self.connections,
                target: self.target,
                connection,
                idle_connection: &mut self.idle_connection,
                requests: Some(requests),
                in_flight: VecDeque::new(),
                timer: StallTimer::start(),
                last_log_id: None,
            };
            Ok(futures::stream::unfold(Some(pipeline), AppendPipeline::advance).boxed())
        }
        .boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.request_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.request_vote(Request::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        match self.call(Request::TransferLeader(request)).await? {
            Response::TransferLeader(response) => Ok(response),
            _ => Err(to_unreachable("unexpected response to a leader transfer").into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = self.send_snapshot(vote, snapshot.snapshot) => {
                Ok(SnapshotResponse::new(result.map_err(to_unreachable)?))
            }
        }
    }
}
