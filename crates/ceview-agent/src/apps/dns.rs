//! An authoritative DNS server for node names.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::control::PeerTarget;
use hickory_proto::op::{Edns, Message, MessageType, Metadata, OpCode, Query, ResponseCode};
use hickory_proto::rr::{DNSClass, RData, Record, RecordType};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::task::JoinSet;

use super::server::{accept_next, limit_request_time, receive_datagram, serve_connections};
use super::target::{DOMAIN, parse_target};
use super::tun::Interface;
use crate::{NodeHandle, Refusal};

/// Below the default drain time of a renumber, so that no cache holds a retired address (R15).
const TTL_SECONDS: u32 = 1;
/// A query waits while its peering is set up. Further UDP queries are dropped, and clients retry.
const MAX_PENDING_QUERY_COUNT: usize = 1024;

#[derive(Clone)]
pub(super) struct Resolver {
    pub node: NodeHandle,
    pub interface: Option<Arc<Interface>>,
}

impl Resolver {
    async fn answer_query(&self, query: &[u8]) -> Option<Vec<u8>> {
        build_response(query, |target| self.resolve_target(target)).await
    }

    async fn resolve_target(&self, target: PeerTarget) -> Result<Ipv4Addr, Refusal> {
        let address = self.node.resolve(target).await?;
        // The client is about to use the address, and a new peer has no route yet.
        self.interface.iter().for_each(|interface| interface.add_routes([address]));
        Ok(address)
    }
}

pub(super) async fn serve(socket: UdpSocket, listener: TcpListener, resolver: Resolver) {
    let serve_tcp = serve_connections(listener, |client| serve_client(client, resolver.clone()));
    tokio::join!(serve_datagrams(Arc::new(socket), &resolver), serve_tcp);
}

async fn serve_datagrams(socket: Arc<UdpSocket>, resolver: &Resolver) {
    let mut queries = JoinSet::new();
    loop {
        if let Ok((query, client)) = accept_next(receive_datagram(&socket), &mut queries).await
            && queries.len() < MAX_PENDING_QUERY_COUNT
        {
            let (socket, resolver) = (socket.clone(), resolver.clone());
            queries.spawn(async move {
                let Some(response) = resolver.answer_query(&query).await else { return Ok(()) };
                socket.send_to(&response, client).await.map(drop)
            });
        }
    }
}

async fn serve_client(mut client: TcpStream, resolver: Resolver) -> io::Result<()> {
    loop {
        let length = limit_request_time(client.read_u16()).await?;
        let mut query = vec![0; length.into()];
        limit_request_time(client.read_exact(&mut query)).await?;
        let Some(response) = resolver.answer_query(&query).await else { return Ok(()) };
        client.write_all(&[&(response.len() as u16).to_be_bytes()[..], &response].concat()).await?;
    }
}

/// Returns the response to `bytes`, or `None` if they are not a query. It always fits 512 bytes.
pub(super) async fn build_response<F>(
    bytes: &[u8],
    resolve: impl FnOnce(PeerTarget) -> F,
) -> Option<Vec<u8>>
where
    F: Future<Output = Result<Ipv4Addr, Refusal>>,
{
    let request = Message::from_vec(bytes).ok()?;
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
            find_answer(query, resolve).await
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
async fn find_answer<F>(
    query: &Query,
    resolve: impl FnOnce(PeerTarget) -> F,
) -> Result<Option<Record>, ResponseCode>
where
    F: Future<Output = Result<Ipv4Addr, Refusal>>,
{
    if query.query_class != DNSClass::IN {
        return Err(ResponseCode::Refused);
    }
    let name = query.name.to_lowercase().to_ascii();
    let name = name.trim_end_matches('.');
    let target = match (parse_target(name), name.strip_suffix(DOMAIN)) {
        (Ok(target @ PeerTarget::Name(_)), _) => target,
        (_, Some("")) => return Ok(None),
        (_, Some(prefix)) if prefix.ends_with('.') => return Err(ResponseCode::NXDomain),
        _ => return Err(ResponseCode::Refused),
    };
    let address = resolve(target).await.map_err(|refusal| match refusal {
        Refusal::DeniedByPolicy => ResponseCode::NXDomain,
        _ => ResponseCode::ServFail,
    })?;
    let has_address_type = matches!(query.query_type, RecordType::A | RecordType::ANY);
    Ok(has_address_type
        .then(|| Record::from_rdata(query.name.clone(), TTL_SECONDS, RData::A(address.into()))))
}
