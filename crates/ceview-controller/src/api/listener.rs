//! Accepts TLS connections and serves HTTP/1.1 on them, within limits on their count and idleness.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// Leaves the other file descriptors to nodes. Further clients wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 512;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Applies while a connection waits for a request, and while a client reads no response data.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn accept_connections(
    listener: TcpListener,
    tls: Arc<rustls::ServerConfig>,
    router: Router,
) {
    let acceptor = TlsAcceptor::from(tls);
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let (acceptor, router) = (acceptor.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = serve_connection(socket, acceptor, router).await {
                tracing::debug!(%address, %error, "API connection ended");
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await?;
    Ok(())
}
