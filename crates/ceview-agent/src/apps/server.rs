//! Accepts connections and datagrams on the kernel's sockets.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ceview_proto::{UdpClient, UdpListener};
use futures::FutureExt;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::task::JoinSet;

use super::listeners::BACKLOG;
use super::splice::{StopState, reset_on_close};
use crate::descriptors::reserve_descriptor;
use crate::log_limit::log_limited;
use crate::reload::gate::{acquire_permit, read_input};

/// How long a client has to send its request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after `accept` fails, for example because the system is out of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs `serve_client` for each connection, or resets it if applications have no descriptor left.
/// `stop` closes the listener, and cancelling this future also closes the connections.
pub(super) async fn serve_connections<F>(
    listener: TcpListener,
    stop: Arc<StopState>,
    serve_client: impl Fn(TcpStream) -> F + Sync,
) where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let (mut clients, token) = (JoinSet::new(), stop.listeners.token());
    let start_client = |client: TcpStream, clients: &mut JoinSet<_>| {
        let Ok(permit) = reserve_descriptor() else { return reset_on_close(&client) };
        let _ = client.set_nodelay(true);
        clients.spawn(stop.clients.track_future(serve_client(client)).inspect(|_| drop(permit)));
    };
    while let Some((accepted, _input_permit)) = stop
        .is_stopping
        .run_until_cancelled(accept_next(read_input(listener.accept()), &mut clients))
        .await
    {
        match accepted {
            Ok((client, _)) => start_client(client, &mut clients),
            Err(error) => {
                log_limited!(warn, %error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
    // A connection that the kernel has queued can hold a finished stream. After a reload, there is no
    // permit, and the queue is the successor's.
    if let Some(_input_permit) = tokio::task::unconstrained(acquire_permit()).now_or_never() {
        let accept_queued = || {
            let (socket, _) = socket2::SockRef::from(&listener).accept()?;
            socket.set_nonblocking(true)?;
            TcpStream::from_std(socket.into())
        };
        let queued = (0..=BACKLOG).map_while(|_| accept_queued().ok());
        queued.for_each(|client| start_client(client, &mut clients));
    }
    drop((listener, token));
    accept_next(std::future::pending(), &mut clients).await
}

/// Waits for `accept`, and meanwhile frees the tasks of `clients` that end.
pub(super) async fn accept_next<T>(
    accept: impl Future<Output = T>,
    clients: &mut JoinSet<io::Result<()>>,
) -> T {
    let mut accept = std::pin::pin!(accept);
    loop {
        tokio::select! {
            accepted = &mut accept => return accepted,
            Some(result) = clients.join_next() => if let Ok(Err(error)) = result {
                tracing::debug!(%error, "connection ended");
            },
        }
    }
}

/// Fails `read_request` if the client is too slow.
pub(super) async fn limit_request_time<T>(
    read_request: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let result = tokio::time::timeout(REQUEST_TIMEOUT, read_request).await;
    result.unwrap_or_else(|_| Err(ErrorKind::TimedOut.into()))
}

/// Receives one datagram, with no buffer held while it waits.
pub(super) async fn receive_datagram(socket: &UdpSocket) -> io::Result<(Vec<u8>, SocketAddr)> {
    loop {
        socket.readable().await?;
        let mut payload = Vec::with_capacity(u16::MAX.into());
        match socket.try_recv_buf_from(&mut payload) {
            Ok((_, source)) => {
                tokio::task::coop::consume_budget().await;
                return Ok((payload.as_slice().to_vec(), source));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

/// Like [`receive_datagram`], for a socket that answers several clients.
pub(super) async fn receive_request(listener: &UdpListener) -> io::Result<(Vec<u8>, UdpClient)> {
    let mut buffer = vec![0; u16::MAX.into()];
    let (length, client) = read_input(listener.receive_from(&mut buffer)).await.0?;
    Ok((buffer[..length].to_vec(), client))
}
