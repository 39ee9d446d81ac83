//! UDP port forwards, into and out of the mesh.
//!
//! Each client gets a session with its own socket toward the target, so replies find their way back.

use std::fmt::Display;
use std::hash::Hash;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use ceview_proto::UdpListener;
use foldhash::HashMap;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::Sockets;
use super::server::{receive_datagram, receive_request};
use super::target::HostPort;
use crate::descriptors::{look_up_host, reserve_descriptor_for};
use crate::quota::Quota;

pub(super) const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Datagrams of further clients are dropped until a session ends.
const MAX_SESSION_COUNT: usize = 16_384;
const SESSION_QUEUE_LENGTH: usize = 512;

pub(super) type Payloads = mpsc::Receiver<Vec<u8>>;

/// Carries local datagrams to `target` in the mesh.
pub(super) async fn forward_port(listener: UdpListener, sockets: Sockets, target: HostPort) {
    let listener = Arc::new(listener);
    let receive = || receive_request(&listener);
    let start_session = |client, payloads| {
        let (listener, sockets, target) = (listener.clone(), sockets.clone(), target.clone());
        async move {
            let mesh = sockets.connect_udp(&target.host, target.port).await?;
            let (mesh, listener) = (&mesh, &listener);
            relay_datagrams(
                payloads,
                |payload| async move { mesh.send(&payload).await },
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
    let receive =
        || async { listener.recv_from().await.map(|datagram| (datagram.payload, datagram.source)) };
    let get_peer = |client: &SocketAddrV4| Some(*client.ip());
    let start_session = |client, payloads| {
        let (listener, target) = (listener.clone(), target.clone());
        async move {
            let _permit = reserve_descriptor_for(get_peer(&client))?;
            let service = connect_service(&target).await?;
            let (service, listener) = (&service, &listener);
            relay_datagrams(
                payloads,
                |payload| async move { service.send(&payload).await.map(drop) },
                || async move { Ok(receive_datagram(service).await?.0) },
                |reply| async move { listener.send_to(&reply, client).await },
            )
            .await
        }
    };
    run_sessions(&target, receive, get_peer, start_session).await;
}

async fn connect_service(target: &HostPort) -> io::Result<UdpSocket> {
    let addresses = look_up_host(&target.host, target.port).await?.into_iter();
    // UDP cannot tell which address of `localhost` a service listens on, and IPv4 is the likelier.
    let address = addresses.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound)?;
    let socket = crate::routes::bind_unspecified(address)?;
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    socket.connect(address).await?;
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
    let mut senders: HashMap<Client, mpsc::Sender<Vec<u8>>> = HashMap::default();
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
        let _ = senders[&client].try_send(payload);
    }
}

/// Relays until an error or the idle timeout.
async fn relay_datagrams<SendRequest, ReceiveReply, SendReply>(
    mut payloads: Payloads,
    send_request: impl Fn(Vec<u8>) -> SendRequest,
    receive_reply: impl Fn() -> ReceiveReply,
    send_reply: impl Fn(Vec<u8>) -> SendReply,
) -> io::Result<()>
where
    SendRequest: Future<Output = io::Result<()>>,
    ReceiveReply: Future<Output = io::Result<Vec<u8>>>,
    SendReply: Future<Output = io::Result<()>>,
{
    loop {
        tokio::select! {
            Some(payload) = payloads.recv() => send_request(payload).await?,
            reply = receive_reply() => send_reply(reply?).await?,
            () = tokio::time::sleep(SESSION_IDLE_TIMEOUT) => return Ok(()),
        }
    }
}
