//! Accepts TLS connections and serves HTTP/1.1 on them, within limits on their count and idleness.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::connections::{Connection, ConnectionTable};

/// Node connections leave this many file descriptors to the API.
pub const MAX_CONNECTION_COUNT: usize = 512;
/// Shared by the bodies of all requests and responses.
const MEMORY_BUDGET_BYTES: usize = 160 << 20;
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
    let max_count = MAX_CONNECTION_COUNT.min(ceview_proto::get_open_file_limit() / 4);
    let connections = ConnectionTable::new(max_count, MEMORY_BUDGET_BYTES);
    // An evicted connection keeps its descriptor until its task has run.
    let descriptors = Arc::new(Semaphore::new(max_count + 1));
    while let Ok(descriptor) = descriptors.clone().acquire_owned().await {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let connection = connections.insert(address.ip());
        let (acceptor, router) = (acceptor.clone(), router.clone());
        tokio::spawn(async move {
            tokio::select! {
                result = serve_connection(socket, &connection, acceptor, router) => {
                    if let Err(error) = result {
                        tracing::debug!(%address, %error, "API connection ended");
                    }
                }
                () = connection.wait_until_evicted() => {
                    tracing::debug!(%address, max_count, "evicted an API connection");
                }
            }
            drop(descriptor);
        });
    }
}

async fn serve_connection(
    socket: TcpStream,
    connection: &Arc<Connection>,
    acceptor: TlsAcceptor,
    router: Router,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
    let router = TowerToHyperService::new(router);
    let serve_request = |mut request: Request<_>| {
        request.extensions_mut().insert(connection.clone());
        let (guard, response) = (connection.start_request(), router.call(request));
        // The body owns the guard, because an event stream lasts long after its handler.
        let hold_guard = move |error| {
            let _guard = &guard;
            error
        };
        async { Ok::<_, Infallible>(response.await?.map(|body| body.map_err(hold_guard))) }
    };
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service_fn(serve_request))
        .await?;
    Ok(())
}
