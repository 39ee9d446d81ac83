//! An authoritative DNS server for the names and addresses of nodes.

mod handover;
mod upstream;

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use ceview_model::control::PeerTarget;
use ceview_node::Node;
use ceview_proto::{UdpListener, ignore_mesh_address, is_resolving_host, to_canonical_address};
use hickory_proto::op::{Edns, Message, MessageType, Metadata, OpCode, Query, ResponseCode};
use hickory_proto::rr::rdata::PTR;
use hickory_proto::rr::{DNSClass, Name, RData, Record, RecordType};
use ipnet::IpNet;
use nix::sys::socket::{SockType, SockaddrStorage, getsockname, getsockopt, sockopt};
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tokio::task::{AbortHandle, JoinSet};
use tokio_util::task::TaskTracker;

pub(crate) use self::handover::DnsLink;
use self::handover::SuccessorQueue;
pub(super) use self::handover::serve_predecessor;
use self::upstream::Upstreams;
use super::arguments::Transport;
use super::server::{accept_next, limit_request_time, receive_request, serve_connections};
use super::target::{DOMAIN, parse_target};
use crate::{NodeHandle, Refusal};

/// Below the default drain time of a renumber, so that no cache holds a retired address (R15).
const TTL_SECONDS: u32 = 1;
/// A query waits while its peering is set up. A further UDP query displaces the oldest, so that
/// the queries which need no controller are always answered.
const MAX_PENDING_QUERY_COUNT: usize = 1024;
const HEADER_LENGTH: usize = 12;

/// Where answers come from.
pub(crate) trait Directory {
    async fn find_address(&self, name: SmolStr) -> Result<Ipv4Addr, ResponseCode>;
    async fn find_name(&self, address: Ipv4Addr) -> Result<SmolStr, ResponseCode>;
}

impl Directory for NodeHandle {
    async fn find_address(&self, name: SmolStr) -> Result<Ipv4Addr, ResponseCode> {
        self.resolve(PeerTarget::Name(name)).await.map_err(convert_refusal)
    }

    async fn find_name(&self, address: Ipv4Addr) -> Result<SmolStr, ResponseCode> {
        let is_in_mesh = move |node: &Node| {
            let own = node.client().view()?.local.addresses;
            let mut ranges = node.client().get_ranges().iter().filter(|it| it.contains(&address));
            // A node without a kernel interface learns a new range only when it next connects.
            let is_known = own.contains(address) || node.data_plane()?.find_peer(address).is_some();
            let is_excluded =
                node.client().get_exclusions().is_some_and(|it| it.contains(address.into()));
            Some(
                is_known
                    || !is_excluded
                        && ranges.any(|range| own.iter().any(|own| range.contains(&own))),
            )
        };
        if !self.read_node(is_in_mesh).await.flatten().ok_or(ResponseCode::ServFail)? {
            return Err(ResponseCode::Refused);
        }
        self.resolve(PeerTarget::Address(address)).await.map_err(convert_refusal)?;
        let read_name = move |node: &Node| {
            let view = node.client().view()?;
            let owner =
                view.get_record(node.data_plane()?.find_peer(address).unwrap_or(view.local.id))?;
            owner.addresses.contains(address).then(|| owner.identity.name.clone())
        };
        self.read_node(read_name).await.flatten().ok_or(ResponseCode::NXDomain)
    }
}

fn convert_refusal(refusal: Refusal) -> ResponseCode {
    match refusal {
        Refusal::UnknownPeer
        | Refusal::PeerNotEnrolled
        | Refusal::PeerRevoked
        | Refusal::AddressRetired => ResponseCode::NXDomain,
        _ => ResponseCode::ServFail,
    }
}

pub(super) struct Server {
    node: NodeHandle,
    upstreams: Upstreams,
    /// When a lookup last timed out for lack of a controller.
    timed_out_at: Mutex<Option<Instant>>,
    /// A lookup of this process has come from its own socket, so no caching resolver lies between.
    has_seen_own_query: AtomicBool,
    /// Set by a reload, after which `node` answers nothing.
    successor: SetOnce<SuccessorQueue>,
    /// Has a token for each query until its response is sent.
    pending_queries: TaskTracker,
}

impl Directory for Server {
    async fn find_address(&self, name: SmolStr) -> Result<Ipv4Addr, ResponseCode> {
        // The answer can reach the agent's own lookup through a caching resolver.
        let result = self.resolve_node(name.clone()).await;
        result.inspect(|&address| ignore_mesh_address(&name, address.into()))
    }

    async fn find_name(&self, address: Ipv4Addr) -> Result<SmolStr, ResponseCode> {
        self.node.find_name(address).await
    }
}

impl Server {
    /// A search domain makes each short name of a LAN host a lookup in the mesh. So once one has timed
    /// out, the next ones wait only for a round trip, until a controller has answered again.
    async fn resolve_node(&self, name: SmolStr) -> Result<Ipv4Addr, ResponseCode> {
        // The agent's own lookup of a controller can arrive through a caching resolver, and must not wait
        // for that controller.
        let host = name.clone();
        let read_limit = move |node: &Node| {
            let is_served = node.client().is_established();
            (is_controller_host(node, &host) && !is_served).then(|| node.get_new_owner_timeout())
        };
        if let Some(limit) = self.node.read_node(read_limit).await.flatten() {
            let lookup = self.node.resolve(PeerTarget::Name(name.clone()));
            let result =
                tokio::time::timeout(limit, lookup).await.map(|it| it.map_err(convert_refusal));
            let result = result.unwrap_or(Err(ResponseCode::ServFail));
            if result != Err(ResponseCode::ServFail) {
                return result;
            }
            // Another server's answer for a known node would send a program's traffic outside the mesh.
            let host = name.clone();
            let is_node = self.node.read_node(move |node| has_node_named(node, &host)).await;
            if is_node == Some(false) || self.may_block_own_lookup(&name, limit).await {
                return Err(ResponseCode::NXDomain);
            }
            return result;
        }
        let timed_out_at = *self.timed_out_at.lock();
        let mut limit = None;
        if let Some(time) = timed_out_at {
            let read_limit =
                move |it: &Node| (!it.is_served_since(time)).then(|| it.get_new_owner_timeout());
            limit = self.node.read_node(read_limit).await.flatten();
        }
        let lookup = self.node.resolve(PeerTarget::Name(name));
        let result = match limit {
            Some(limit) => {
                tokio::time::timeout(limit, lookup).await.or(Err(ResponseCode::ServFail))?
            }
            None => lookup.await,
        };
        if limit.is_none() && (timed_out_at.is_some() || result == Err(Refusal::PeeringTimeout)) {
            *self.timed_out_at.lock() = (result == Err(Refusal::PeeringTimeout)).then(Instant::now);
        }
        result.map_err(convert_refusal)
    }
}

fn is_controller_host(node: &Node, name: &str) -> bool {
    let prefix = format!("{name}:");
    node.client()
        .cluster()
        .controllers
        .iter()
        .any(|it| it.to_ascii_lowercase().starts_with(&prefix))
}

fn has_node_named(node: &Node, name: &str) -> bool {
    node.client().view().is_some_and(|view| {
        let mut records = view.peers.values().map(|peer| &peer.record).chain([&view.local]);
        records.any(|record| record.identity.name == name)
    })
}

/// Returns whether this process has a UDP socket with the local address `address`. A TCP socket can share its
/// address with any client.
fn is_own_socket(address: SocketAddr) -> bool {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let mut descriptors = entries.filter_map(|it| it.file_name().to_str()?.parse().ok());
    descriptors.any(|descriptor| {
        let Ok(local) = getsockname::<SockaddrStorage>(descriptor) else { return false };
        let local = (local.as_sockaddr_in().map(|&it| SocketAddr::from(it)))
            .or(local.as_sockaddr_in6().map(|&it| it.into()));
        // SAFETY: the call only reads an option, and fails if the descriptor has been closed meanwhile.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        local.map(to_canonical_address) == Some(to_canonical_address(address))
            && getsockopt(&socket, sockopt::SockType) == Ok(SockType::Datagram)
    })
}

/// The mesh as one UDP client sees it.
struct ClientDirectory<'a> {
    server: &'a Server,
    client: SocketAddr,
}

impl Directory for ClientDirectory<'_> {
    /// A node can have the host name of a controller, a proxy or a relay, and the agent itself means the host.
    async fn find_address(&self, name: SmolStr) -> Result<Ipv4Addr, ResponseCode> {
        let client = self.client;
        if is_resolving_host(&name)
            && tokio::task::spawn_blocking(move || is_own_socket(client)).await.unwrap_or(false)
        {
            self.server.has_seen_own_query.store(true, Ordering::Relaxed);
            return Err(ResponseCode::NXDomain);
        }
        self.server.find_address(name).await
    }

    async fn find_name(&self, address: Ipv4Addr) -> Result<SmolStr, ResponseCode> {
        self.server.find_name(address).await
    }
}

impl Server {
    /// Without `upstream_servers`, other domains go to the other nameservers of `/etc/resolv.conf`.
    pub fn new(
        listener: &TcpListener,
        node: NodeHandle,
        upstream_servers: Vec<SocketAddr>,
    ) -> Self {
        let upstreams = match listener.local_addr() {
            Ok(listen) if upstream_servers.is_empty() => Upstreams::System { listen },
            _ => Upstreams::Fixed(upstream_servers),
        };
        let (timed_out_at, has_seen_own_query, successor, pending_queries) = Default::default();
        Self { node, upstreams, timed_out_at, has_seen_own_query, successor, pending_queries }
    }

    /// Returns whether a lookup of `name` by this process may wait for another client's query. One that
    /// reaches this server directly, or not at all, has been seen or has ended within `delay`.
    async fn may_block_own_lookup(&self, name: &str, delay: std::time::Duration) -> bool {
        let is_unseen =
            || !self.has_seen_own_query.load(Ordering::Relaxed) && is_resolving_host(name);
        if !is_unseen() {
            return false;
        }
        tokio::time::sleep(delay).await;
        is_unseen()
    }

    async fn answer_query(
        &self,
        query: &[u8],
        client: SocketAddr,
        transport: Transport,
    ) -> Option<Vec<u8>> {
        let response = tokio::select! {
            biased;
            _ = self.successor.wait() => None,
            response = self.answer_locally(query, client, transport) => response,
        };
        match self.successor.get() {
            Some(successor) => successor.answer_query(query, client, transport).await,
            None => response,
        }
    }

    /// Forwards only for the machine's own programs, so that the agent is no open resolver.
    async fn answer_locally(
        &self,
        query: &[u8],
        client: SocketAddr,
        transport: Transport,
    ) -> Option<Vec<u8>> {
        let response = match transport {
            Transport::Udp => {
                build_response(query, &ClientDirectory { server: self, client }).await?
            }
            Transport::Tcp => build_response(query, self).await?,
        };
        if read_response_code(&response) == Some(ResponseCode::Refused)
            && client.ip().to_canonical().is_loopback()
            && let Some(forwarded) = self.upstreams.forward_query(query, transport).await
        {
            return Some(forwarded);
        }
        Some(response)
    }
}

/// Answers the `query` of a WireGuard client, whose app sends every name to its tunnel's nameserver.
/// Without `upstream_servers`, other domains go to the nameservers of `/etc/resolv.conf`.
pub(crate) async fn build_client_response(
    query: &[u8],
    directory: &impl Directory,
    upstream_servers: &[SocketAddr],
    transport: Transport,
) -> Option<Vec<u8>> {
    let response = build_response(query, directory).await?;
    // This machine's nameserver could answer a bare label from the gateway's own view of the mesh.
    let is_bare = |it: Message| it.queries.iter().any(|query| query.name.num_labels() < 2);
    if read_response_code(&response) != Some(ResponseCode::Refused)
        || Message::from_vec(query).ok().is_none_or(is_bare)
    {
        return Some(response);
    }
    let servers = match upstream_servers {
        [] => upstream::list_system_servers(),
        servers => servers.to_vec(),
    };
    Upstreams::Fixed(servers).forward_query(query, transport).await.or(Some(response))
}

fn read_response_code(message: &[u8]) -> Option<ResponseCode> {
    Some(ResponseCode::from_low(message.get(3)? & 0xf))
}

/// Frames `message` for TCP.
pub(crate) fn add_length_prefix(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes()[..], message].concat()
}

pub(super) async fn serve(socket: UdpListener, listener: TcpListener, server: Arc<Server>) {
    let serve_tcp = serve_connections(listener, Default::default(), |client| {
        serve_client(client, server.clone())
    });
    tokio::join!(serve_datagrams(Arc::new(socket), &server), serve_tcp);
}

async fn serve_datagrams(socket: Arc<UdpListener>, server: &Arc<Server>) {
    let (mut queries, mut arrival_order) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        if let Ok((query, client)) = accept_next(receive_request(&socket), &mut queries).await {
            if arrival_order.len() == MAX_PENDING_QUERY_COUNT {
                arrival_order.retain(|query| !query.is_finished());
            }
            let is_full = arrival_order.len() == MAX_PENDING_QUERY_COUNT;
            arrival_order.pop_front_if(|_| is_full).inspect(AbortHandle::abort);
            let (socket, server) = (socket.clone(), server.clone());
            let token = server.pending_queries.token();
            arrival_order.push_back(queries.spawn(async move {
                let _token = token;
                let Some(response) =
                    server.answer_query(&query, client.remote, Transport::Udp).await
                else {
                    return Ok(());
                };
                socket.send_to(&response, client).await
            }));
        }
    }
}

async fn serve_client(mut client: TcpStream, server: Arc<Server>) -> io::Result<()> {
    loop {
        let length = limit_request_time(client.read_u16()).await?;
        let mut query = vec![0; length.into()];
        limit_request_time(client.read_exact(&mut query)).await?;
        let token = server.pending_queries.token();
        let Some(response) = server.answer_query(&query, client.peer_addr()?, Transport::Tcp).await
        else {
            return Ok(());
        };
        // A client that does not read must not keep a reloaded process running.
        let bytes = add_length_prefix(&response);
        let length = client.try_write(&bytes).unwrap_or(0);
        drop(token);
        client.write_all(&bytes[length..]).await?;
    }
}

/// Returns the response to `bytes`, or `None` if they are not a query. It always fits 512 bytes.
pub(crate) async fn build_response(bytes: &[u8], directory: &impl Directory) -> Option<Vec<u8>> {
    // A malformed message counts as its ID and flags alone, which gives a format error.
    let parse_header = || {
        let header = bytes.first_chunk::<HEADER_LENGTH>()?;
        Message::from_vec(&[&header[..4], &[0; HEADER_LENGTH - 4]].concat()).ok()
    };
    let request = Message::from_vec(bytes).ok().or_else(parse_header)?;
    if request.metadata.message_type != MessageType::Query {
        return None;
    }
    let mut response = Message::response(request.metadata.id, request.metadata.op_code);
    response.metadata = Metadata::response_from_request(&request.metadata);
    response.edns = request.edns.as_ref().map(|_| Edns::new());
    let answer = match &request.queries[..] {
        _ if request.metadata.op_code != OpCode::Query => Err(ResponseCode::NotImp),
        _ if request.version() != 0 => Err(ResponseCode::BADVERS),
        [query] => {
            response.add_query(query.clone());
            find_answer(query, directory).await
        }
        _ => Err(ResponseCode::FormErr),
    };
    response.metadata.authoritative = matches!(answer, Ok(_) | Err(ResponseCode::NXDomain));
    match answer {
        Ok(record) => response.answers.extend(record),
        Err(code) => response.metadata.response_code = code,
    }
    response.to_vec().ok()
}

/// Negative answers carry no SOA record, so resolvers do not cache them (RFC 2308, section 5).
async fn find_answer(
    query: &Query,
    directory: &impl Directory,
) -> Result<Option<Record>, ResponseCode> {
    if query.query_class != DNSClass::IN {
        return Err(ResponseCode::Refused);
    }
    let data = match query.name.parse_arpa_name() {
        Ok(IpNet::V4(host)) if host.prefix_len() == 32 => {
            let name =
                Name::from_ascii(format!("{}.{DOMAIN}.", directory.find_name(host.addr()).await?));
            Some(RData::PTR(PTR(name.map_err(|_| ResponseCode::ServFail)?)))
        }
        _ => resolve_name(&query.name, directory).await?.map(|address| RData::A(address.into())),
    };
    let data =
        data.filter(|data| [data.record_type(), RecordType::ANY].contains(&query.query_type));
    Ok(data.map(|data| Record::from_rdata(query.name.clone(), TTL_SECONDS, data)))
}

/// Returns `None` for the domain itself.
async fn resolve_name(
    name: &Name,
    directory: &impl Directory,
) -> Result<Option<Ipv4Addr>, ResponseCode> {
    let name = name.to_lowercase().to_ascii();
    let name = name.trim_end_matches('.');
    let result = match parse_target(name) {
        _ if name == DOMAIN => Ok(None),
        Ok(PeerTarget::Name(label)) if name != "localhost" => {
            directory.find_address(label).await.map(Some)
        }
        _ => Err(ResponseCode::NXDomain),
    };
    // A bare label that names no node may be a top-level domain, which another server knows.
    let is_in_domain = name.strip_suffix(DOMAIN).is_some_and(|prefix| prefix.ends_with('.'));
    match result {
        Err(ResponseCode::NXDomain) if !is_in_domain => Err(ResponseCode::Refused),
        _ => result,
    }
}

#[cfg(test)]
mod own_socket_tests {
    use super::is_own_socket;

    #[test]
    fn only_a_udp_socket_makes_an_address_the_agents_own() {
        let listener = std::net::TcpListener::bind("127.3.2.1:0").unwrap();
        assert!(!is_own_socket(listener.local_addr().unwrap()));
        let socket = std::net::UdpSocket::bind("127.3.2.2:0").unwrap();
        assert!(is_own_socket(socket.local_addr().unwrap()));
    }
}
