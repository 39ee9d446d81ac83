//! Mutually authenticated connections to other controllers, and their addresses.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ceview_proto::{
    HandshakeError, MessageStream, SegmentSize, connect_any_address, interleave_families,
    is_no_route, resolve_host, resolve_or_use_cache, tls,
};
use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use super::log_file::Identity;
use super::membership_report::MembershipReport;
use super::membership_reporter::MembershipReporter;
use super::messages::{
    AppendRequest, AppendResponse, MAX_FRAME_BYTES, PeerHello, PeerHelloResponse, Purpose, Request,
    Response,
};
use super::run_record::ProcessId;
use super::types::{ControllerId, StoredMembership};
use crate::credentials::{Credentials, PEER_PROTOCOL};

/// Applies separately to the lookup, to each address and to the handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// For the batches of reports, and for an operator's request and a read beside them.
const MIN_IDLE_CONNECTIONS_PER_PEER: usize = 4;
/// One for a new leader's entries, one for its heartbeats, and one for the stream that follows a rejection.
const SPARE_CONNECTIONS_PER_PEER: usize = 3;
const MAX_IDLE_CONNECTIONS_PER_PEER: usize = 16;
/// A controller that cannot use its connection to a member dials again within seconds.
const MAX_REPORT_AGE: Duration = Duration::from_secs(10);
/// A late hello of one of this many earlier processes does not count as that of a new one.
const MAX_GREETING_PROCESS_COUNT: usize = 64;
const MAX_PEER_HELLO_BYTES: usize = 4 << 10;
/// Makes a hello longer than a full segment.
const HELLO_PADDING_BYTES: usize = 2 << 10;
/// How much longer than with minimal segments a handshake with full ones may take, at least.
const MIN_FULL_SEGMENT_WAIT: Duration = Duration::from_millis(200);
/// Closes the connections of a machine that vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);

pub type Connection<In, Out> = MessageStream<TlsStream<TcpStream>, In, Out>;
type CallConnection = Connection<Response, Request>;

/// An authenticated connection.
pub struct PeerIo {
    pub stream: TlsStream<TcpStream>,
}

impl PeerIo {
    fn new(stream: TlsStream<TcpStream>) -> Result<Self, HandshakeError> {
        tls::check_protocol(stream.get_ref().1, PEER_PROTOCOL).map(|()| Self { stream })
    }

    pub fn into_connection<In, Out>(self) -> Connection<In, Out> {
        MessageStream::new(self.stream, MAX_FRAME_BYTES)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("{0:#}")]
    NotSent(anyhow::Error),
    /// The other controller may have acted on the request.
    #[error("{0:#}")]
    NoResponse(anyhow::Error),
}

#[derive(Default)]
struct Peer {
    /// From the newest membership that named the peer.
    member_address: Option<(Option<super::types::LogId>, String)>,
    /// From the peer's own hello, until a connection to it fails.
    greeted_address: Option<String>,
    /// The last process of the peer that has accepted a hello.
    accepting_process_id: Option<ProcessId>,
    /// A transfer has timed out since full segments last passed, so the path may drop them.
    has_stalled: bool,
    idle_connections: Vec<CallConnection>,
    /// Unused connections with [`Purpose::Append`], for the moment at which this controller is elected.
    spare_connections: Vec<Connection<AppendResponse, AppendRequest>>,
}

pub struct PeerConnections {
    identity: Identity,
    own_address: String,
    /// Outgoing connections leave from the listener's address, which firewalls expect.
    source_ip: IpAddr,
    /// From the operator, for when every controller has moved.
    configured_addresses: BTreeMap<ControllerId, String>,
    credentials: Arc<Credentials>,
    /// `None` during a migration.
    pub(super) reporter: Option<MembershipReporter>,
    peers: Mutex<BTreeMap<ControllerId, Peer>>,
    /// From each process's last hello, also if that was refused for its history. The key is the
    /// `clock_id`, because both sides of a fork can have a controller with one ID.
    last_reports: Mutex<BTreeMap<u64, (Instant, MembershipReport)>>,
    /// The last processes of each controller that have sent a hello, in the order of their first one.
    greeting_process_ids: Mutex<BTreeMap<ControllerId, Vec<ProcessId>>>,
}

impl PeerConnections {
    pub fn new(
        identity: Identity,
        own_address: String,
        source_ip: IpAddr,
        configured_addresses: BTreeMap<ControllerId, String>,
        credentials: Arc<Credentials>,
        reporter: Option<MembershipReporter>,
    ) -> Self {
        Self {
            identity,
            own_address,
            source_ip,
            configured_addresses,
            credentials,
            reporter,
            peers: Mutex::default(),
            last_reports: Mutex::default(),
            greeting_process_ids: Mutex::default(),
        }
    }

    /// Records the addresses in `membership`, unless newer ones are known.
    pub fn record_membership(&self, membership: &StoredMembership) {
        let mut peers = self.peers.lock();
        for (&id, member) in membership.nodes() {
            let address = Some((*membership.log_id(), member.addresses.peer_address.clone()));
            let known = &mut peers.entry(id).or_default().member_address;
            *known = address.max(known.take());
        }
    }

    /// Returns every other controller that a membership named or that has connected.
    pub fn list_peers(&self) -> Vec<ControllerId> {
        self.peers.lock().keys().copied().filter(|&id| id != self.identity.controller_id).collect()
    }

    pub fn get_address(&self, id: ControllerId) -> Option<String> {
        let peers = self.peers.lock();
        let peer = peers.get(&id)?;
        let member_address = peer.member_address.as_ref().map(|(_, address)| address);
        peer.greeted_address
            .as_ref()
            .or(self.configured_addresses.get(&id))
            .or(member_address)
            .cloned()
    }

    /// Sends `request` to `target` and waits at most `limit` for the response. A new connection has
    /// its own `limit`, or its handshake would make a distant peer look silent, and cost the idle ones.
    pub async fn call(
        &self,
        target: ControllerId,
        request: &Request,
        limit: Duration,
    ) -> Result<Response, CallError> {
        let describe_timeout = |_| anyhow!("controller {target} did not answer within {limit:?}");
        let mut connection = match self.take_idle_connection(target) {
            Some(connection) => connection,
            None => timeout(limit, self.connect(target, Purpose::Call))
                .await
                .map_err(describe_timeout)
                .flatten()
                .map_err(CallError::NotSent)?,
        };
        let response = timeout(limit, exchange(&mut connection, request))
            .await
            .inspect_err(|_| self.record_stall(target))
            .map_err(describe_timeout)
            .flatten()
            .map_err(|error| {
                self.drop_idle_connections(target);
                CallError::NoResponse(error)
            })?;
        let mut peers = self.peers.lock();
        let idle_connections = &mut peers.entry(target).or_default().idle_connections;
        if idle_connections.len() < MAX_IDLE_CONNECTIONS_PER_PEER {
            idle_connections.push(connection);
        }
        match response {
            Response::Refused(reason) => {
                Err(CallError::NotSent(anyhow!("controller {target}: {reason}")))
            }
            response => Ok(response),
        }
    }

    /// Opens the idle connections that `target` lacks, so that a vote, a forwarded request or, if this
    /// controller `may_lead`, its first entry as the leader does not wait three round trips for one.
    pub async fn replenish_idle_connections(&self, target: ControllerId, may_lead: bool) {
        let calls = self.fill_pool(target, Purpose::Call, MIN_IDLE_CONNECTIONS_PER_PEER, |peer| {
            &mut peer.idle_connections
        });
        let spare_count = if may_lead { SPARE_CONNECTIONS_PER_PEER } else { 0 };
        let appends = self
            .fill_pool(target, Purpose::Append, spare_count, |peer| &mut peer.spare_connections);
        tokio::join!(calls, appends);
    }

    async fn fill_pool<In: DeserializeOwned, Out>(
        &self,
        target: ControllerId,
        purpose: Purpose,
        expected_count: usize,
        get_pool: impl Fn(&mut Peer) -> &mut Vec<Connection<In, Out>>,
    ) {
        let open_count = self.peers.lock().get_mut(&target).map_or(0, |peer| {
            get_pool(peer).retain_mut(is_open);
            get_pool(peer).len()
        });
        for _ in open_count..expected_count {
            let Ok(connection) = self.connect(target, purpose).await else { return };
            get_pool(self.peers.lock().entry(target).or_default()).push(connection);
        }
    }

    /// Returns a connection with [`Purpose::Append`] that has carried nothing.
    pub async fn open_append_connection(
        &self,
        target: ControllerId,
    ) -> Result<Connection<AppendResponse, AppendRequest>> {
        let spare =
            self.peers.lock().get_mut(&target).and_then(|it| take_open(&mut it.spare_connections));
        match spare {
            Some(connection) => Ok(connection),
            None => self.connect(target, Purpose::Append).await,
        }
    }

    /// Call this when `target` stops answering: its other connections are likely dead as well.
    pub fn drop_idle_connections(&self, target: ControllerId) {
        if let Some(peer) = self.peers.lock().get_mut(&target) {
            peer.idle_connections.clear();
            peer.spare_connections.clear();
        }
    }

    /// Call this when a transfer to `target` times out. A path that drops large segments without an
    /// ICMP error passes heartbeats, so nobody would replace the leader.
    pub fn record_stall(&self, target: ControllerId) {
        self.peers.lock().entry(target).or_default().has_stalled = true;
    }

    fn take_idle_connection(&self, target: ControllerId) -> Option<CallConnection> {
        take_open(&mut self.peers.lock().get_mut(&target)?.idle_connections)
    }

    pub async fn connect<In, Out>(
        &self,
        target: ControllerId,
        purpose: Purpose,
    ) -> Result<Connection<In, Out>> {
        let address = self
            .get_address(target)
            .with_context(|| format!("controller {target} has no address"))?;
        let result = self.connect_with_best_segments(&address, target, purpose).await;
        if result.is_err() {
            let mut peers = self.peers.lock();
            peers.entry(target).or_default().greeted_address.take_if(|greeted| *greeted == address);
        }
        let io =
            result.with_context(|| format!("cannot reach controller {target} at {address}"))?;
        Ok(io.into_connection())
    }

    /// After a stall, dials with both segment sizes. A peer that was only paused thus keeps full ones.
    async fn connect_with_best_segments(
        &self,
        address: &str,
        target: ControllerId,
        purpose: Purpose,
    ) -> Result<PeerIo> {
        let connect = |size, padding_bytes| {
            Box::pin(self.connect_to_address(address, target, purpose, size, padding_bytes))
        };
        if !self.peers.lock().get(&target).is_some_and(|peer| peer.has_stalled) {
            return connect(SegmentSize::Full, 0).await;
        }
        let connect_full = async {
            let io = connect(SegmentSize::Full, HELLO_PADDING_BYTES).await?;
            self.peers.lock().entry(target).or_default().has_stalled = false;
            Ok(io)
        };
        let connect_minimal = async {
            let started_at = Instant::now();
            let io = connect(SegmentSize::Minimal, 0).await?;
            sleep(started_at.elapsed().max(MIN_FULL_SEGMENT_WAIT)).await;
            Ok(io)
        };
        select_ok([connect_full.boxed(), connect_minimal.boxed()]).await.map(|(io, _)| io)
    }

    async fn connect_to_address(
        &self,
        address: &str,
        target: ControllerId,
        purpose: Purpose,
        segment_size: SegmentSize,
        padding_bytes: usize,
    ) -> Result<PeerIo> {
        let lookup = timeout(CONNECT_TIMEOUT, resolve_or_use_cache(address, resolve_host(address)));
        let remotes = interleave_families(lookup.await.context("the name lookup timed out")??);
        let connect = |remote| async move {
            let result = timeout(CONNECT_TIMEOUT, self.connect_socket(remote, segment_size)).await;
            result.map_err(|_| std::io::Error::other("the connection timed out"))?
        };
        let socket = connect_any_address(remotes, connect, is_no_route).await?;
        let handshake = self.run_handshake(socket, target, purpose, padding_bytes);
        let result = timeout(CONNECT_TIMEOUT, handshake).await;
        result.inspect_err(|_| self.record_stall(target)).context("the connection timed out")?
    }

    async fn run_handshake(
        &self,
        socket: TcpStream,
        target: ControllerId,
        purpose: Purpose,
        padding_bytes: usize,
    ) -> Result<PeerIo> {
        let connect =
            self.credentials.get_peer_connector().connect(tls::get_controller_name(), socket);
        let mut io = PeerIo::new(connect.await.map_err(classify_handshake_error)?.into())?;
        let hello = PeerHello {
            cluster_id: self.identity.cluster_id,
            sender: self.identity.controller_id,
            sender_address: self.own_address.clone(),
            target,
            purpose,
            report: self.report_membership(),
            padding: vec![0; padding_bytes].into(),
        };
        let mut stream = MessageStream::new(&mut io.stream, MAX_PEER_HELLO_BYTES);
        stream.send(&hello).await?;
        match receive(&mut stream).await? {
            // Release 0.4.0 answers like that only to a controller that is migrating.
            PeerHelloResponse::Accepted => {
                ensure!(self.reporter.is_none(), describe_obsolete_peer(target))
            }
            PeerHelloResponse::Refused(reason) => bail!(reason),
            PeerHelloResponse::AcceptedWithReport(report) => {
                self.check_history(&report)?;
                self.peers.lock().entry(target).or_default().accepting_process_id =
                    Some(report.clock_id);
            }
        }
        Ok(io)
    }

    fn report_membership(&self) -> MembershipReport {
        let build_empty_report = || MembershipReport { clock_id: 1, ..MembershipReport::default() };
        self.reporter.as_ref().map_or_else(build_empty_report, MembershipReporter::build_report)
    }

    /// Both ends of a connection call this, because only the one that has applied more can tell.
    fn check_history(&self, report: &MembershipReport) -> Result<()> {
        self.reporter.as_ref().map_or(Ok(()), |reporter| reporter.check_history(report))
    }

    async fn connect_socket(
        &self,
        address: SocketAddr,
        segment_size: SegmentSize,
    ) -> std::io::Result<TcpStream> {
        let socket = ceview_proto::create_tcp_socket(address)?;
        ceview_proto::set_segment_size(&socket, segment_size)?;
        let is_routable = self.source_ip.is_ipv4() == address.is_ipv4()
            && self.source_ip.is_loopback() == address.ip().is_loopback();
        if is_routable && !self.source_ip.is_unspecified() {
            socket.bind((self.source_ip, 0).into())?;
        }
        configure_socket(socket.connect(address).await?)
    }

    /// Authenticates an incoming connection and reads its hello.
    pub async fn accept(&self, socket: TcpStream) -> Result<(PeerHello, PeerIo)> {
        let accept = self.credentials.get_peer_acceptor().accept(configure_socket(socket)?);
        let mut io = PeerIo::new(accept.await.map_err(classify_handshake_error)?.into())?;
        let mut stream = MessageStream::new(&mut io.stream, MAX_PEER_HELLO_BYTES);
        let hello: PeerHello = receive(&mut stream).await?;
        let result = self.check_hello(&hello);
        let response = match &result {
            Ok(()) => PeerHelloResponse::AcceptedWithReport(self.report_membership().into()),
            Err(error) => PeerHelloResponse::Refused(error.to_string()),
        };
        stream.send(&response).await?;
        result?;
        if !self.reporter.as_ref().is_some_and(|it| it.may_share_member_id(&hello.report)) {
            self.peers.lock().entry(hello.sender).or_default().greeted_address =
                Some(hello.sender_address.clone());
        }
        Ok((hello, io))
    }

    fn check_hello(&self, hello: &PeerHello) -> Result<()> {
        let Identity { cluster_id, controller_id } = self.identity;
        ensure!(
            hello.cluster_id == cluster_id,
            "cluster_id={:016x} differs from cluster_id={cluster_id:016x}: one side was restored, \
             and the other must join it with an empty data directory",
            hello.cluster_id
        );
        ensure!(
            hello.target == controller_id && hello.sender != controller_id,
            "the address of controller {} leads to controller {controller_id}",
            hello.target
        );
        // Every report has a `clock_id`, and release 0.3.0 sends no report.
        ensure!(hello.report.clock_id != 0, describe_obsolete_peer(hello.sender));
        self.record_report(hello.report);
        self.check_history(&hello.report)?;
        let mut greetings = self.greeting_process_ids.lock();
        let process_ids = greetings.entry(hello.sender).or_default();
        if !process_ids.contains(&hello.report.clock_id) {
            process_ids.push(hello.report.clock_id);
            process_ids.drain(..process_ids.len().saturating_sub(MAX_GREETING_PROCESS_COUNT));
        }
        Ok(())
    }

    pub fn get_accepting_process_id(&self, id: ControllerId) -> Option<ProcessId> {
        self.peers.lock().get(&id)?.accepting_process_id
    }

    /// Lists the last two processes of controller `id` that have connected, in order.
    pub fn list_last_process_ids(&self, id: ControllerId) -> Vec<ProcessId> {
        let greetings = self.greeting_process_ids.lock();
        let process_ids = greetings.get(&id).map_or(&[][..], Vec::as_slice);
        process_ids[process_ids.len().saturating_sub(2)..].to_vec()
    }

    fn record_report(&self, report: MembershipReport) {
        let mut reports = self.last_reports.lock();
        reports.retain(|_, it| it.0.elapsed() < MAX_REPORT_AGE);
        reports.insert(report.clock_id, (Instant::now(), report));
    }

    /// Lists the reports of the peers that have connected within `MAX_REPORT_AGE`.
    pub fn list_recent_reports(&self) -> Vec<MembershipReport> {
        let reports = self.last_reports.lock();
        reports.values().filter(|it| it.0.elapsed() < MAX_REPORT_AGE).map(|it| it.1).collect()
    }
}

fn describe_obsolete_peer(id: ControllerId) -> String {
    format!(
        "controller {id} runs release 0.3.0 or earlier, which can share a cluster only with \
         releases up to 0.4.0; install the latest release on every controller, or first upgrade each \
         to 0.4.0 to avoid an outage"
    )
}

/// An idle connection is readable only if the peer has closed it.
fn is_open<In: DeserializeOwned, Out>(connection: &mut Connection<In, Out>) -> bool {
    connection.receive().now_or_never().is_none()
}

fn take_open<In: DeserializeOwned, Out>(
    pool: &mut Vec<Connection<In, Out>>,
) -> Option<Connection<In, Out>> {
    std::iter::from_fn(|| pool.pop()).find_map(|mut it| is_open(&mut it).then_some(it))
}

fn classify_handshake_error(error: std::io::Error) -> HandshakeError {
    HandshakeError::from_io(error, PEER_PROTOCOL)
}

fn configure_socket(socket: TcpStream) -> std::io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let keepalive =
        socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_TIME / 5);
    socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    Ok(socket)
}

async fn receive<S, In, Out>(stream: &mut MessageStream<S, In, Out>) -> Result<In>
where
    S: tokio::io::AsyncRead + Unpin,
    In: DeserializeOwned,
{
    stream.receive().await?.context("the other controller closed the connection")
}

pub async fn exchange(connection: &mut CallConnection, request: &Request) -> Result<Response> {
    connection.send(request).await?;
    receive(connection).await
}
