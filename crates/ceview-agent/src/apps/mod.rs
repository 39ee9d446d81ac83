//! Connects applications to a node: a socket API, proxies, port forwards and DNS.
//!
//! Rust programs use [`Sockets`]. [`start`] serves programs that know nothing about the mesh.

mod arguments;
mod credentials;
mod dns;
mod drain;
mod forward;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzz;
mod handover;
mod http;
mod listeners;
mod ping;
mod server;
mod sockets;
mod socks5;
mod splice;
mod target;
pub(crate) mod tun;
mod udp_forward;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
pub(crate) use arguments::Transport;
pub use arguments::{AppArgs, parse_listen_address};
use ceview_proto::UdpListener;
pub use ceview_stack::{Datagram, Stack, TcpListener, TcpStream, UdpSocket};
pub(crate) use dns::build_response as build_dns_response;
pub(crate) use dns::{Directory, DnsLink, add_length_prefix, build_client_response};
pub(crate) use forward::MAX_HANDSHAKE_DELAY;
use futures::future::OptionFuture;
pub use ping::{PingReply, PingRequest};
pub use sockets::Sockets;
pub use splice::{DELIVERY_COMMAND, deliver_inherited_streams};
pub(crate) use splice::{UndeliveredStream, hand_over_streams};
pub use target::{DOMAIN, parse_target};
use tokio::task::JoinSet;
pub use tun::{DEFAULT_INTERFACE_NAME, close_ranges, remove_interface};

use self::arguments::{Expose, Forward};
use self::credentials::Credentials;
pub(crate) use self::drain::SuccessorLink;
pub(crate) use self::handover::{AppsSnapshot, InheritedApps};
use self::listeners::{DESCRIPTORS_PER_LISTENER, Listeners};
use self::server::serve_connections;
use crate::NodeHandle;
use crate::descriptors::{DescriptorPermit, reserve_descriptor};

/// Bounds the delay that resetting connections adds to a shutdown.
const RESET_TIMEOUT: Duration = Duration::from_secs(1);

/// The running services of one node. Dropping it stops them.
pub struct Apps {
    /// `None` if a kernel interface has the packet port.
    sockets: Option<Sockets>,
    interface: Option<tun::InterfaceHandle>,
    dns: Option<Arc<dns::Server>>,
    listeners: Listeners,
    exposed_udp_ports: Vec<u16>,
    _tasks: JoinSet<()>,
    _listener_permits: Vec<DescriptorPermit>,
}

/// Binds every listener that `arguments` names. It does not wait for the node to enroll.
pub async fn start(node: &NodeHandle, arguments: &AppArgs) -> anyhow::Result<Apps> {
    Apps::start(node, arguments, None, None).await
}

impl Apps {
    /// With `inherited`, it does not wait for the node either, which runs only after the commit.
    pub(crate) async fn start(
        node: &NodeHandle,
        arguments: &AppArgs,
        boot_record: Option<tun::BootRecord>,
        inherited: Option<InheritedApps>,
    ) -> anyhow::Result<Self> {
        let InheritedApps { listeners, interface: inherited_interface, predecessor, dns_channel } =
            inherited.unwrap_or_default();
        let (mut tasks, listeners) = (JoinSet::new(), Listeners::new(listeners));
        let (mut sockets, mut interface, mut dns) = (None, None, None);
        let mut former_record = None;
        let permits = (0..DESCRIPTORS_PER_LISTENER * arguments.count_listeners())
            .map(|_| reserve_descriptor());
        let _listener_permits =
            permits.collect::<Result<_, _>>().context("cannot bind the listeners")?;
        if let Some(name) = &arguments.tun {
            let legacy_name = arguments.legacy_interface.as_deref();
            let (handle, task) = tun::start_interface(
                node.clone(),
                name,
                legacy_name,
                boot_record,
                inherited_interface,
            )
            .await?;
            tasks.spawn(task);
            interface = Some(handle);
        } else {
            former_record = boot_record;
            let sockets = sockets.insert(Sockets::open_after(node, predecessor).await);
            start_proxies(sockets, arguments, &listeners, &mut tasks)?;
            for expose in &arguments.expose {
                start_expose(sockets, expose, &mut tasks)
                    .with_context(|| format!("cannot start --expose {expose}"))?;
            }
            for forward in &arguments.forward {
                start_forward(sockets, forward, &listeners, &mut tasks)?;
            }
        }
        if let Some(address) = arguments.dns {
            let socket = listeners.bind_udp("--dns", address)?;
            let listener = listeners.bind_tcp("--dns", socket.local_addr()?)?;
            let server = dns::Server::new(&listener, node.clone(), arguments.dns_upstream.clone());
            let server = dns.insert(Arc::new(server));
            tasks.spawn(dns::serve(UdpListener::new(socket)?, listener, server.clone()));
            if let Some(channel) = dns_channel {
                tasks.spawn(dns::serve_predecessor(server.clone(), channel));
            }
        }
        if let Some(address) = arguments.metrics {
            let (listener, node) = (listeners.bind_tcp("--metrics", address)?, node.clone());
            tasks.spawn(serve_connections(listener, Default::default(), move |client| {
                let node = node.clone();
                ceview_proto::answer_scrape(client, async move { node.render_metrics().await })
            }));
        }
        // After a refused start, the next boot still closes the ranges.
        if let Some(record) = former_record {
            record.warn_of_closed_ranges();
            record.set_name(None);
        }
        let exposed_udp = arguments.expose.iter().filter(|it| it.transport == Transport::Udp);
        let exposed_udp_ports = exposed_udp.map(|it| it.port).collect();
        Ok(Self {
            sockets,
            interface,
            dns,
            listeners,
            exposed_udp_ports,
            _tasks: tasks,
            _listener_permits,
        })
    }

    pub fn has_tun(&self) -> bool {
        self.sockets.is_none()
    }

    /// Sends the peers their complete streams and resets, before the node shuts down. Returns the
    /// complete streams that local readers have yet to take.
    pub(crate) async fn end_connections(&self) -> Vec<UndeliveredStream> {
        self.listeners.close_duplicates();
        let Some(sockets) = &self.sockets else { return Vec::new() };
        sockets.stack().stop_accepting();
        tracing::info!(count = sockets.stop.connections.len(), "ending the connections");
        let stop_predecessor =
            OptionFuture::from(sockets.predecessor.as_ref().map(|it| it.end_connections()));
        tokio::join!(sockets.stop.finish_connections(sockets.stack()), stop_predecessor);
        let _ = tokio::time::timeout(RESET_TIMEOUT, sockets.reset_connections()).await;
        sockets.stop.take_undelivered_streams().await
    }

    /// Sends one echo request for `ceview ping`.
    pub async fn ping(&self, request: &PingRequest) -> Result<PingReply, String> {
        let sockets =
            self.sockets.as_ref().ok_or("the agent runs with --tun; use the system's ping")?;
        ping::send_echo(sockets, request).await.map_err(|error| error.to_string())
    }
}

fn start_proxies(
    sockets: &Sockets,
    arguments: &AppArgs,
    listeners: &Listeners,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<()> {
    let credentials = arguments.proxy_credentials.as_deref().map(Credentials::load).transpose()?;
    if let Some(address) = arguments.socks5 {
        let (listener, sockets) =
            (bind_proxy(listeners, "--socks5", address, credentials)?, sockets.clone());
        tasks.spawn(serve_connections(listener, sockets.stop.clone(), move |client| {
            socks5::serve_client(client, sockets.clone(), credentials)
        }));
    }
    if let Some(address) = arguments.http_proxy {
        let (listener, sockets) =
            (bind_proxy(listeners, "--http-proxy", address, credentials)?, sockets.clone());
        tasks.spawn(serve_connections(listener, sockets.stop.clone(), move |client| {
            http::serve_client(client, sockets.clone(), credentials)
        }));
    }
    Ok(())
}

/// A proxy reaches whatever the node can, so only loopback may go without credentials.
fn bind_proxy(
    listeners: &Listeners,
    flag: &str,
    address: SocketAddr,
    credentials: Option<Credentials>,
) -> anyhow::Result<tokio::net::TcpListener> {
    anyhow::ensure!(
        credentials.is_some() || address.ip().to_canonical().is_loopback(),
        "{flag} {address} would let other machines into the mesh without a password; \
         bind it to 127.0.0.1, or add --proxy-credentials FILE"
    );
    listeners.bind_tcp(flag, address)
}

fn start_expose(
    sockets: &Sockets,
    expose: &Expose,
    tasks: &mut JoinSet<()>,
) -> std::io::Result<()> {
    let target = expose.target.clone();
    match expose.transport {
        Transport::Tcp => {
            let listener = sockets.stack().listen_deferred(expose.port)?;
            tasks.spawn(forward::expose_port(listener, sockets.clone(), target))
        }
        Transport::Udp => {
            tasks.spawn(udp_forward::expose_port(sockets.bind_udp(expose.port)?, target))
        }
    };
    Ok(())
}

fn start_forward(
    sockets: &Sockets,
    forward: &Forward,
    listeners: &Listeners,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<()> {
    let (sockets, target) = (sockets.clone(), forward.target.clone());
    match forward.transport {
        Transport::Tcp => {
            let listener = listeners.bind_tcp("--forward", forward.listen)?;
            // A connection inherits this, so it holds from the kernel's handshake.
            splice::reset_on_close(&listener);
            tasks.spawn(serve_connections(listener, sockets.stop.clone(), move |client| {
                forward::forward_client(client, sockets.clone(), target.clone())
            }));
        }
        Transport::Udp => {
            let socket = listeners.bind_udp("--forward", forward.listen)?;
            tasks.spawn(udp_forward::forward_port(UdpListener::new(socket)?, sockets, target));
        }
    }
    Ok(())
}
