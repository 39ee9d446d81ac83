//! TCP port forwards, into and out of the mesh.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures::TryFutureExt;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use super::Sockets;
use super::server::accept_next;
use super::splice::{MeshStream, connect_target, reset_on_close, splice_streams};
use super::target::HostPort;
use crate::descriptors::{look_up_host, reserve_descriptor_for};
use crate::log_limit::log_limited;

/// How long a peer's connect waits for the exposed service's. A later refusal arrives as a reset.
pub(crate) const MAX_HANDSHAKE_DELAY: Duration = Duration::from_millis(300);

/// Carries a local connection to `target` in the mesh. Unlike a proxy's client, this one can write its
/// whole stream and close before the mesh has a connection, so a stop waits for it from this call on.
pub(super) fn forward_client(
    client: TcpStream,
    sockets: Sockets,
    target: HostPort,
) -> impl Future<Output = io::Result<()>> {
    // A connection can be older than the listener's option.
    reset_on_close(&client);
    let token = sockets.stop.connections.token();
    async move {
        // The stream of a client on another machine can still be on its link.
        let is_remote = client.peer_addr().is_ok_and(|it| !it.ip().to_canonical().is_loopback());
        let may_have_input =
            || is_remote || rustix::io::ioctl_fionread(&client).is_ok_and(|length| length > 0);
        let wait_for_limit = async {
            sockets.stop.is_stopping.cancelled().await;
            if may_have_input() {
                sockets.stop.is_stalled.cancelled().await;
            }
        };
        let result = tokio::select! {
            result = connect_target(&sockets, &target) => result,
            () = wait_for_limit => Err(io::Error::other("the agent stops")),
        };
        let mesh = result.inspect_err(|error| {
            if sockets.stop.is_stopping.is_cancelled() && may_have_input() {
                sockets.stop.report_loss(&target, format_args!("cannot connect: {error}"));
            }
        })?;
        drop(token);
        splice_streams(client, mesh).await
    }
}

/// Carries each connection of the deferred `listener` to `target` outside it, until the node stops.
pub(super) async fn expose_port(
    listener: ceview_stack::TcpListener,
    sockets: Sockets,
    target: HostPort,
) {
    let mut clients = JoinSet::new();
    while let Ok(mesh) = accept_next(listener.accept(), &mut clients).await {
        let (mesh, target) = (MeshStream::new(mesh, &sockets), target.clone());
        clients.spawn(async move {
            let peer = Some(*mesh.stream.peer_addr().ip());
            let _permit = reserve_descriptor_for(peer)?;
            let mut connect = pin!(connect_service(&target).inspect_err(|error| {
                log_limited!(warn, %target, %error, "cannot connect to the exposed service");
            }));
            let early_result = tokio::time::timeout(MAX_HANDSHAKE_DELAY, &mut connect).await;
            let early_service = early_result.ok().transpose()?;
            let get_service = async {
                match early_service {
                    Some(service) => Ok(service),
                    None => connect.await,
                }
            };
            let open = futures::future::try_join(get_service, mesh.stream.complete_handshake());
            let (service, ()) = mesh.stop.run_until_stalled(open).await?;
            splice_streams(service, mesh).await
        });
    }
}

async fn connect_service(target: &HostPort) -> io::Result<TcpStream> {
    let mut last_error = io::ErrorKind::NotFound.into();
    for &address in &*look_up_host(&target.host, target.port).await? {
        match connect_address(address).await {
            Ok(service) => return Ok(service),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Unlike tokio's `connect`, succeeds if the service has already responded and reset the connection.
async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    // The service can have the connection before this task learns of it.
    reset_on_close(&socket);
    if let Err(error) = socket.connect(&address.into())
        && error.raw_os_error() != Some(libc::EINPROGRESS)
    {
        return Err(error);
    }
    let service = TcpStream::from_std(socket.into())?;
    service.writable().await?;
    // A peek takes the pending error only if neither data nor a FIN preceded it.
    if let Err(error) = SockRef::from(&service).peek(&mut [MaybeUninit::uninit()])
        && error.kind() != io::ErrorKind::WouldBlock
    {
        return Err(error);
    }
    let _ = service.set_nodelay(true);
    Ok(service)
}
