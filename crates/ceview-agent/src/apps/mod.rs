//! Connects applications to a node: a socket API, proxies, port forwards and DNS.
//!
//! Rust programs use [`Sockets`]. [`start`] serves programs that know nothing about the mesh.

mod arguments;
mod credentials;
mod dns;
mod forward;
mod http;
mod ping;
mod server;
mod sockets;
mod socks5;
mod splice;
mod target;
mod udp_forward;

use std::net::SocketAddr;

use anyhow::Context;
pub use arguments::AppArgs;
pub use ceview_stack::{Datagram, Stack, TcpListener, TcpStream, UdpSocket};
pub use ping::{PingReply, PingRequest};
pub use sockets::Sockets;
pub use target::{DOMAIN, parse_target};
use tokio::task::JoinSet;

use self::arguments::{Expose, Forward, Transport};
use self::credentials::Credentials;
use self::server::{bind_tcp, bind_udp, serve_connections};
use crate::NodeHandle;

/// The running services of one node. Dropping it stops them.
pub struct Apps {
    sockets: Sockets,
    tasks: JoinSet<()>,
}

/// Binds every listener that `arguments` names. It does not wait for the node to enroll.
pub async fn start(node: &NodeHandle, arguments: &AppArgs) -> anyhow::Result<Apps> {
    let mut apps = Apps { sockets: Sockets::open(node), tasks: JoinSet::new() };
    let credentials = arguments.proxy_credentials.as_deref().map(Credentials::load).transpose()?;
    if let Some(address) = arguments.socks5 {
        let listener = bind_proxy("--socks5", address, credentials)?;
        let sockets = apps.sockets.clone();
        apps.tasks.spawn(serve_connections(listener, move |client| {
            socks5::serve_client(client, sockets.clone(), credentials)
        }));
    }
    if let Some(address) = arguments.http_proxy {
        let listener = bind_proxy("--http-proxy", address, credentials)?;
        let sockets = apps.sockets.clone();
        apps.tasks.spawn(serve_connections(listener, move |client| {
            http::serve_client(client, sockets.clone(), credentials)
        }));
    }
    if let Some(address) = arguments.dns {
        let socket = bind_udp("--dns", address).await?;
        let listener = bind_tcp("--dns", socket.local_addr()?)?;
        apps.tasks.spawn(dns::serve(socket, listener, dns::Resolver::new(node.clone())));
    }
    for expose in &arguments.expose {
        apps.start_expose(expose).with_context(|| format!("cannot start --expose {expose}"))?;
    }
    for forward in &arguments.forward {
        apps.start_forward(forward).await?;
    }
    Ok(apps)
}

/// A proxy reaches whatever the node can, so only loopback may go without credentials.
fn bind_proxy(
    flag: &str,
    address: SocketAddr,
    credentials: Option<Credentials>,
) -> anyhow::Result<tokio::net::TcpListener> {
    anyhow::ensure!(
        credentials.is_some() || address.ip().to_canonical().is_loopback(),
        "{flag} {address} would let other machines into the mesh without a password; \
         bind it to 127.0.0.1, or add --proxy-credentials FILE"
    );
    bind_tcp(flag, address)
}

impl Apps {
    /// Sends one echo request for `ceview ping`.
    pub async fn ping(&self, request: &PingRequest) -> Result<PingReply, String> {
        ping::send_echo(&self.sockets, request).await.map_err(|error| error.to_string())
    }

    fn start_expose(&mut self, expose: &Expose) -> anyhow::Result<()> {
        let (stack, target) = (self.sockets.stack(), expose.target.clone());
        match expose.transport {
            Transport::Tcp => {
                self.tasks.spawn(forward::expose_port(stack.listen(expose.port)?, target))
            }
            Transport::Udp => {
                self.tasks.spawn(udp_forward::expose_port(stack.bind_udp(expose.port)?, target))
            }
        };
        Ok(())
    }

    async fn start_forward(&mut self, forward: &Forward) -> anyhow::Result<()> {
        let (sockets, target) = (self.sockets.clone(), forward.target.clone());
        match forward.transport {
            Transport::Tcp => {
                let listener = bind_tcp("--forward", forward.listen)?;
                self.tasks.spawn(serve_connections(listener, move |client| {
                    forward::forward_client(client, sockets.clone(), target.clone())
                }));
            }
            Transport::Udp => {
                let socket = bind_udp("--forward", forward.listen).await?;
                self.tasks.spawn(udp_forward::forward_port(socket, sockets, target));
            }
        }
        Ok(())
    }
}
