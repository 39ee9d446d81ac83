//! UDP port forwards, into and out of the mesh.
//!
//! Each client gets a session with its own socket toward the target, so replies find their way back.

use std::fmt::Display;
use std::hash::Hash;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use ceview_proto::UdpListener;
use ceview_stack::UdpFlow;
use foldhash::HashMap;
use futures::TryFutureExt;
use tokio::net::UdpSocket;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::task::JoinSet;

use super::Sockets;
use super::server::{receive_datagram, receive_request};
use super::target::HostPort;
use crate::descriptors::{look_up_host, reserve_descriptor_for};
use crate::quota::Quota;

const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Datagrams of further clients are dropped until a session ends.
const MAX_SESSION_COUNT: usize = 16_384;
const SESSION_QUEUE_LENGTH: usize = 512;
/// The room in bytes for the queued datagrams of all sessions of the process.
static QUEUE_BUDGET: Semaphore = Semaphore::const_new(32 << 20);

/// A queued datagram, with its part of `QUEUE_BUDGET`.
pub(super) struct Payload {
    bytes: Vec<u8>,
    _permit: SemaphorePermit<'static>,
}

pub(super) type Payloads = mpsc::Receiver<Payload>;

/// Carries local datagrams to `target` in the mesh.
pub(super) async fn forward_port(listener: UdpListener, sockets: Sockets, target: HostPort) {
    let listener = Arc::new(listener);
    let receive = || receive_request(&listener);
    let start_session = |client, mut payloads| {
        let (listener, sockets, target) = (listener.clone(), sockets.clone(), target.clone());
        async move {
            let remote = SocketAddrV4::new(sockets.resolve(&target.host).await?, target.port);
            let mesh = sockets.bind_udp(0)?;
            mesh.connect(remote)?;
            let flow = &mesh.open_flow(sockets.stack().select_source(*remote.ip())?, remote);
            let (mesh, listener) = (&mesh, &listener);
            relay_datagrams(
                flow,
                &mut payloads,
                |payload| async move { flow.send(&payload).await },
                || async move { Ok(mesh.recv_from().await?.payload) },
                |reply| async move { listener.send_to(&reply, client).await },
            )
            .await
        }
    };
    run_sessions(&target, receive, |_| None, start_session).await;
}

/// Carries datagrams from the mesh to `target` outside it, until the node stops.
pub(super) async fn expose_port(listener: ceview_stack::UdpSocket, target: HostPort) {
    let listener = Arc::new(listener);
    // Two nodes can have one address in turn, and differ only in the local address that they use.
    let receive = || async {
        let datagram = listener.recv_from().await?;
        Ok((datagram.payload, (datagram.destination, datagram.source)))
    };
    let get_peer = |(_, client): &(Ipv4Addr, SocketAddrV4)| Some(*client.ip());
    let start_session = |(local, client), mut payloads| {
        let (listener, target) = (listener.clone(), target.clone());
        async move {
            let _permit = reserve_descriptor_for(get_peer(&(local, client)))?;
            let flow = &listener.open_flow(local, client);
            let (service, target) = (&connect_service(&target).await?, &target);
            relay_datagrams(
                flow,
                &mut payloads,
                |payload| async move { send_to_service(service, target, &payload).await },
                || async move { Ok(receive_datagram(service).await?.0) },
                |reply| async move { flow.send(&reply).await },
            )
            .await
        }
    };
    run_sessions(&target, receive, get_peer, start_session).await;
}

/// Lists IPv4 first, on which a service more likely listens.
async fn resolve_service(target: &HostPort) -> io::Result<Vec<SocketAddr>> {
    let mut addresses = look_up_host(&target.host, target.port).await?;
    addresses.sort_by_key(SocketAddr::is_ipv6);
    Ok(addresses)
}

/// Tries each address of `target` once the current one has refused a datagram. The service may be back
/// since then, also at another address.
async fn send_to_service(service: &UdpSocket, target: &HostPort, payload: &[u8]) -> io::Result<()> {
    let Err(mut error) = send_and_check(service, payload).await else { return Ok(()) };
    let get_peer_ip = || service.peer_addr().ok().map(|peer| peer.ip().to_canonical());
    let (mut addresses, refused_ip) = (resolve_service(target).await?, get_peer_ip());
    addresses.sort_by_key(|address| Some(address.ip()) == refused_ip);
    for address in addresses {
        // The socket would otherwise keep a source address of the other family.
        if get_peer_ip().is_some_and(|ip| ip.is_ipv4() != address.is_ipv4()) {
            rustix::net::connect_unspec(service)?;
        }
        match service.connect(address).and_then(|()| send_and_check(service, payload)).await {
            Ok(()) => return Ok(()),
            Err(cause) => error = cause,
        }
    }
    // The session outlasts a restart of the service.
    if error.kind() == io::ErrorKind::ConnectionRefused { Ok(()) } else { Err(error) }
}

/// The kernel fails a send for the ICMP error of an earlier datagram. On loopback, the error for
/// `payload` itself has arrived when the send returns.
async fn send_and_check(service: &UdpSocket, payload: &[u8]) -> io::Result<()> {
    service.send(payload).await?;
    match service.peer_addr()?.ip().to_canonical().is_loopback() {
        true => service.take_error()?.map_or(Ok(()), Err),
        false => Ok(()),
    }
}

async fn connect_service(target: &HostPort) -> io::Result<UdpSocket> {
    let addresses = resolve_service(target).await?;
    let (first, last) = addresses.first().zip(addresses.last()).ok_or(io::ErrorKind::NotFound)?;
    // An IPv6 socket serves both families.
    let wildcard: IpAddr =
        if last.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::from_std(ceview_proto::bind_udp_socket((wildcard, 0).into())?)?;
    socket.connect(first).await?;
    Ok(socket)
}

/// Passes each datagram from `receive` to the session of its client, which it starts if needed.
/// `get_peer` names the peer whose share of the sessions a client uses.
pub(super) async fn run_sessions<Client, Receive, Session>(
    target: impl Display,
    receive: impl Fn() -> Receive,
    get_peer: impl Fn(&Client) -> Option<Ipv4Addr>,
    start_session: impl Fn(Client, Payloads) -> Session,
) where
    Client: Clone + Eq + Hash + Send + 'static,
    Receive: Future<Output = io::Result<(Vec<u8>, Client)>>,
    Session: Future<Output = io::Result<()>> + Send + 'static,
{
    let mut senders: HashMap<Client, mpsc::Sender<Payload>> = HashMap::default();
    let mut sessions = JoinSet::new();
    let quota = Quota::new(MAX_SESSION_COUNT);
    loop {
        let (payload, client) = tokio::select! {
            received = receive() => match received {
                Ok(received) => received,
                Err(error) if error.kind() == io::ErrorKind::NetworkDown => return,
                Err(_) => continue,
            },
            Some(Ok((client, result))) = sessions.join_next() => {
                if senders.get(&client).is_some_and(mpsc::Sender::is_closed) {
                    senders.remove(&client);
                }
                if let Err(error) = result {
                    tracing::debug!(%target, reason = %error, "UDP session ended");
                }
                continue;
            }
        };
        if senders.get(&client).is_none_or(mpsc::Sender::is_closed) {
            let Some(permit) = quota.try_acquire(get_peer(&client)) else { continue };
            let (sender, payloads) = mpsc::channel(SESSION_QUEUE_LENGTH);
            let (key, session) = (client.clone(), start_session(client.clone(), payloads));
            sessions.spawn(async move {
                let _permit = permit;
                (key, session.await)
            });
            senders.insert(client.clone(), sender);
        }
        queue_payload(&senders[&client], payload);
    }
}

/// Drops `bytes` if the queue is full, or would take more than is free in `QUEUE_BUDGET`, judged by
/// this datagram's length. Sessions with a backlog thus leave room for the others.
fn queue_payload(sender: &mpsc::Sender<Payload>, bytes: Vec<u8>) {
    let (queued_count, size) =
        (sender.max_capacity() - sender.capacity(), bytes.len() + size_of::<Payload>());
    if queued_count * size <= QUEUE_BUDGET.available_permits()
        && let Ok(_permit) = QUEUE_BUDGET.try_acquire_many(size as u32)
    {
        let _ = sender.try_send(Payload { bytes, _permit });
    }
}

/// Relays until an error, the end of `flow` or the idle timeout. A closed port loses one datagram.
pub(super) async fn relay_datagrams<Reply, SendRequest, ReceiveReply, SendReply>(
    flow: &UdpFlow<'_>,
    payloads: &mut Payloads,
    send_request: impl Fn(Vec<u8>) -> SendRequest,
    receive_reply: impl Fn() -> ReceiveReply,
    send_reply: impl Fn(Reply) -> SendReply,
) -> io::Result<()>
where
    SendRequest: Future<Output = io::Result<()>>,
    ReceiveReply: Future<Output = io::Result<Reply>>,
    SendReply: Future<Output = io::Result<()>>,
{
    let relay = async {
        loop {
            tokio::select! {
                Some(payload) = payloads.recv() => send_request(payload.bytes).await?,
                reply = receive_reply() => match reply {
                    Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {}
                    reply => send_reply(reply?).await?,
                },
                () = tokio::time::sleep(SESSION_IDLE_TIMEOUT) => return Ok(()),
            }
        }
    };
    tokio::select! {
        biased;
        error = flow.wait_for_refusal() => Err(error),
        result = relay => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_sessions_queue_a_bounded_amount_and_leave_room_for_another() {
        let sessions = Vec::from_iter((0..65).map(|_| mpsc::channel(SESSION_QUEUE_LENGTH)));
        for _ in 0..SESSION_QUEUE_LENGTH {
            sessions[1..].iter().for_each(|(sender, _)| queue_payload(sender, vec![0; 65_000]));
        }
        let queued_count: usize = sessions.iter().map(|(_, receiver)| receiver.len()).sum();
        assert!((256..=516).contains(&queued_count), "queued_count={queued_count}");
        queue_payload(&sessions[0].0, vec![0; 65_000]);
        assert_eq!(sessions[0].1.len(), 1);
    }
}
