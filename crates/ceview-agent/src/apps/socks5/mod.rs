//! A SOCKS5 proxy into the mesh.

mod name_watch;
mod reply_watch;
pub(super) mod wire;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use ceview_stack::Datagram;
use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpStream, UdpSocket};

use self::name_watch::NameWatch;
use self::reply_watch::ReplyWatch;
use self::wire::{ReplyCode, Request};
use super::Sockets;
use super::credentials::Credentials;
use super::server::{limit_request_time, receive_datagram};
use super::splice::{connect_target, reset_on_close, splice_streams};
use super::target::HostPort;
use super::udp_forward::{Payloads, relay_datagrams, run_sessions};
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
        resolved_addresses: Mutex::default(),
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
    /// Those of the addresses that have had a peering.
    resolved_addresses: Mutex<HashSet<Ipv4Addr>>,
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
            self.relay_reply(self.mesh.recv_from().await?).await;
        }
    }

    async fn relay_reply(&self, reply: Datagram) {
        if let Some(client) = self.client.get() {
            // The header can make a datagram too long, which loses only that datagram.
            let datagram = wire::encode_datagram(reply.source.into(), &reply.payload);
            let _ = self.relay.send_to(&datagram, client).await;
        }
    }

    /// Relays one flow for each node that `target` names in turn. A failed lookup drops the queue.
    async fn run_session(
        self: Arc<Self>,
        target: HostPort,
        mut payloads: Payloads,
    ) -> io::Result<()> {
        let unsent = Mutex::new(None);
        loop {
            let result = self.relay_flow(&target, &mut payloads, &unsent).await;
            if unsent.lock().is_none() {
                return result;
            }
        }
    }

    /// Relays a flow, which keeps its addresses and its peer (R16). If its name goes to another node,
    /// it ends and leaves that node's first datagram in `unsent`.
    async fn relay_flow(
        &self,
        target: &HostPort,
        payloads: &mut Payloads,
        unsent: &Mutex<Option<Vec<u8>>>,
    ) -> io::Result<()> {
        let first_payload = unsent.lock().take();
        let (address, own_socket) = match target.host.parse() {
            Ok(address) => {
                self.wait_for_peering(address).await;
                (address, None)
            }
            // A name has its own source port. On a shared one, it would join the flow of an earlier
            // owner of its address.
            Err(_) => (self.sockets.resolve(&target.host).await?, Some(self.sockets.bind_udp(0)?)),
        };
        let own_socket = own_socket.as_ref();
        let name_watch = &NameWatch::new(&self.sockets, &target.host, address).await?;
        let (local, remote) =
            (self.sockets.stack().select_source(address)?, SocketAddrV4::new(address, target.port));
        let flow = &own_socket.unwrap_or(&self.mesh).open_flow(local, remote);
        let receive_reply = || async move {
            match own_socket {
                Some(socket) => socket.recv_from().await,
                None => std::future::pending().await,
            }
        };
        let watch = &Mutex::new(ReplyWatch::default());
        let send_reply = |reply| async move {
            *watch.lock() = ReplyWatch::Answered;
            self.relay_reply(reply).await;
            Ok(())
        };
        let send_request = |payload: Vec<u8>| async move {
            if name_watch.has_name_moved().await {
                *unsent.lock() = Some(payload);
                return Err(io::Error::other(format!("target={target} names another node")));
            }
            flow.send(&payload).await?;
            let have_replies_stopped = watch.lock().record_request(Instant::now());
            if have_replies_stopped && self.sockets.find_peer(local).await.is_some() {
                return Err(io::Error::other(format!(
                    "source={local} has another owner, and gets no replies"
                )));
            }
            Ok(())
        };
        if let Some(payload) = first_payload {
            flow.send(&payload).await?;
        }
        relay_datagrams(flow, payloads, send_request, receive_reply, send_reply).await
    }

    /// The data plane reports a refusal itself. An address that has had a peering may have an open
    /// flow, which must not wait for a controller.
    async fn wait_for_peering(&self, address: Ipv4Addr) {
        let is_known = self.resolved_addresses.lock().contains(&address);
        if !is_known && self.sockets.resolve(&address.to_string()).await.is_ok() {
            self.resolved_addresses.lock().insert(address);
        }
    }
}
