//! A SOCKS5 proxy into the mesh.

pub(super) mod wire;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use ceview_model::NodeId;
use foldhash::HashMap;
use futures::future::OptionFuture;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::sleep;

use self::wire::{ReplyCode, Request};
use super::Sockets;
use super::credentials::Credentials;
use super::server::{limit_request_time, receive_datagram};
use super::splice::{connect_target, reset_on_close, splice_streams};
use super::target::HostPort;
use super::udp_forward::{Payloads, SESSION_IDLE_TIMEOUT, run_sessions};
use crate::descriptors::reserve_descriptor;

pub(super) async fn serve_client(
    mut client: TcpStream,
    sockets: Sockets,
    credentials: Option<Credentials>,
) -> io::Result<()> {
    // The handshake is boxed, so that an open connection does not keep its memory.
    match Box::pin(limit_request_time(wire::read_request(&mut client, credentials))).await? {
        Request::Connect(target) => match Box::pin(connect_target(&sockets, &target)).await {
            Ok(mesh) => {
                reset_on_close(&client);
                wire::write_reply(
                    &mut client,
                    ReplyCode::Succeeded,
                    mesh.stream.local_addr().into(),
                )
                .await?;
                splice_streams(client, mesh).await
            }
            Err(error) => wire::write_failure(&mut client, ReplyCode::from(&error)).await,
        },
        Request::UdpAssociate { client_port } => {
            Box::pin(serve_association(client, sockets, client_port)).await
        }
    }
}

/// Relays datagrams until the client closes `control`.
async fn serve_association(
    mut control: TcpStream,
    sockets: Sockets,
    client_port: u16,
) -> io::Result<()> {
    let address = (control.local_addr()?.ip(), 0);
    let bind_sockets = async {
        io::Result::Ok((
            reserve_descriptor()?,
            UdpSocket::bind(address).await?,
            sockets.bind_udp(0)?,
        ))
    };
    let (_permit, relay, mesh) = match bind_sockets.await {
        Ok(bound) => bound,
        Err(error) => return wire::write_failure(&mut control, ReplyCode::from(&error)).await,
    };
    wire::write_reply(&mut control, ReplyCode::Succeeded, relay.local_addr()?).await?;
    let expected_client = SocketAddr::new(control.peer_addr()?.ip(), client_port);
    let association = Arc::new(Association {
        relay,
        mesh,
        first_owners: Mutex::default(),
        sockets,
        expected_client,
        client: OnceLock::new(),
    });
    tokio::select! {
        () = association.relay_requests() => Ok(()),
        result = association.relay_replies() => result,
        _ = async { while control.read_u8().await.is_ok() {} } => Ok(()),
    }
}

struct Association {
    relay: UdpSocket,
    /// For the targets that are addresses.
    mesh: ceview_stack::UdpSocket,
    /// The node that had each of those addresses when `mesh` first sent to it.
    first_owners: Mutex<HashMap<Ipv4Addr, NodeId>>,
    sockets: Sockets,
    /// Only the authenticated host may use the relay. Port 0 stands for any port.
    expected_client: SocketAddr,
    /// The source of the first accepted datagram.
    client: OnceLock<SocketAddr>,
}

impl Association {
    /// Each target has its own queue, because resolving a name can wait for a controller, and that
    /// must not delay the datagrams for other targets (P3).
    async fn relay_requests(self: &Arc<Self>) {
        let start_session = |target, payloads| self.clone().run_session(target, payloads);
        run_sessions("SOCKS5 association", || self.receive_request(), |_| None, start_session)
            .await;
    }

    async fn receive_request(&self) -> io::Result<(Vec<u8>, HostPort)> {
        loop {
            let (datagram, source) = receive_datagram(&self.relay).await?;
            if self.accepts_source(source)
                && let Some((target, payload)) = wire::decode_datagram(&datagram).await
            {
                return Ok((payload.to_vec(), target));
            }
        }
    }

    fn accepts_source(&self, source: SocketAddr) -> bool {
        source.ip() == self.expected_client.ip()
            && [0, source.port()].contains(&self.expected_client.port())
            && *self.client.get_or_init(|| source) == source
    }

    async fn relay_replies(&self) -> io::Result<()> {
        loop {
            self.relay_reply(&self.mesh).await?;
        }
    }

    /// Cancellation loses a datagram only if the send buffer of `relay` is full.
    async fn relay_reply(&self, mesh: &ceview_stack::UdpSocket) -> io::Result<()> {
        let reply = mesh.recv_from().await?;
        if let Some(client) = self.client.get() {
            // The header can make a datagram too long, which loses only that datagram.
            let datagram = wire::encode_datagram(reply.source.into(), &reply.payload);
            let _ = self.relay.send_to(&datagram, client).await;
        }
        Ok(())
    }

    /// Relays until the idle timeout, or until `target` fails to resolve, which drops its queue.
    async fn run_session(
        self: Arc<Self>,
        target: HostPort,
        mut payloads: Payloads,
    ) -> io::Result<()> {
        if let Ok(address) = target.host.parse() {
            return self
                .run_address_session(SocketAddrV4::new(address, target.port), payloads)
                .await;
        }
        // A name has its own source port. On a shared one, it would join the flow of an earlier
        // owner of its address, and a flow keeps its peer (R24).
        let mesh = self.sockets.bind_udp(0)?;
        loop {
            tokio::select! {
                Some(payload) = payloads.recv() => {
                    let address = self.sockets.resolve(&target.host).await?;
                    send_datagram(&mesh, &payload, SocketAddrV4::new(address, target.port)).await;
                }
                result = self.relay_reply(&mesh) => result?,
                () = sleep(SESSION_IDLE_TIMEOUT) => return Ok(()),
            }
        }
    }

    /// Datagrams that go on while their address is retired are a flow, which keeps its peer (R16).
    /// Those that paused until it had another owner get a new source port, and so reach that node.
    async fn run_address_session(
        &self,
        target: SocketAddrV4,
        mut payloads: Payloads,
    ) -> io::Result<()> {
        let address = *target.ip();
        let mut previous_owner = self.lock_first_owners().get(&address).copied();
        if previous_owner.is_none() {
            // The owner is known only after the peering. The data plane reports a refusal itself.
            let _ = self.sockets.resolve(&address.to_string()).await;
        }
        let mut own_socket = None;
        loop {
            let reply = OptionFuture::from(own_socket.as_ref().map(|it| self.relay_reply(it)));
            let payload = tokio::select! {
                Some(payload) = payloads.recv() => payload,
                Some(result) = reply => {
                    result?;
                    continue;
                }
                () = sleep(SESSION_IDLE_TIMEOUT) => return Ok(()),
            };
            let owner = self.sockets.find_owner(address).await;
            if let Some(owner) = owner {
                self.lock_first_owners().entry(address).or_insert(owner);
                if previous_owner.is_some_and(|it| it != owner) {
                    own_socket = Some(self.sockets.bind_udp(0)?);
                }
            }
            previous_owner = owner;
            send_datagram(own_socket.as_ref().unwrap_or(&self.mesh), &payload, target).await;
        }
    }

    fn lock_first_owners(&self) -> MutexGuard<'_, HashMap<Ipv4Addr, NodeId>> {
        self.first_owners.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn send_datagram(mesh: &ceview_stack::UdpSocket, payload: &[u8], target: SocketAddrV4) {
    if let Err(error) = mesh.send_to(payload, target).await {
        tracing::debug!(%target, reason = %error, "datagram refused");
    }
}
