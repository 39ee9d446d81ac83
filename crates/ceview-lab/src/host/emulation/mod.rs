//! Emulates the network and the disk of one node, around its real sockets and writes
//! (`journal/lab-emulation.md`).

mod delay_queue;
mod hostile;
mod link;
mod listener;
mod nat;
mod sender;
mod tcp;
#[cfg(test)]
mod tests;
mod udp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ceview_agent::platform::{
    ByteStream, DatagramSocket, DiskWrite, OperatingSystem, Platform, SegmentSize, StreamListener,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;

pub use self::link::{EmulatedLink, Underlay};
use self::listener::EmulatedListener;
use self::tcp::EmulatedStream;
use self::udp::EmulatedSocket;
use crate::plan::Scope;

#[derive(Clone, Copy, Default)]
pub struct DiskCondition {
    pub is_full: bool,
    /// Added to each write.
    pub latency: Duration,
}

pub struct EmulatedPlatform {
    pub link: Arc<EmulatedLink>,
    pub disk: Mutex<DiskCondition>,
    /// The real address of the tunnel's socket. Behind a NAT, the agent knows only a private one.
    listen_address: OnceLock<SocketAddr>,
}

impl EmulatedPlatform {
    pub fn new(link: Arc<EmulatedLink>) -> Self {
        Self { link, disk: Mutex::default(), listen_address: OnceLock::new() }
    }

    /// A real machine can have an address in the range of a [`Scope`].
    fn decode_address(&self, address: SocketAddr) -> Option<(Scope, u32)> {
        let is_real = self.link.underlay.network.find_server(address).is_some();
        Scope::decode_address(address).filter(|_| !is_real)
    }

    /// Creates the platform of a clone, which has none of this node's conditions and faults.
    pub fn create_unimpaired(&self) -> Self {
        let link =
            EmulatedLink::new(self.link.node, Default::default(), self.link.underlay.clone());
        Self::new(link.into())
    }
}

impl Platform for EmulatedPlatform {
    /// The file is no part of a disk image, so it would survive the emulated loss of a disk.
    fn stores_flows(&self) -> bool {
        false
    }

    fn bind_udp(
        &self,
        address: SocketAddr,
        previous_port: u16,
    ) -> io::Result<Box<dyn DatagramSocket>> {
        let socket = OperatingSystem.bind_udp(address, previous_port)?;
        self.listen_address.get_or_init(|| address);
        Ok(Box::new(EmulatedSocket::new(socket, self.link.clone())))
    }

    /// A partitioned node's lookup gets no answer.
    fn resolve_host<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        Box::pin(async move {
            let remotes = match address.parse().ok().and_then(|it| self.decode_address(it)) {
                Some((scope, node)) => vec![self.link.translate_address(scope, node)?],
                None => OperatingSystem.resolve_host(address).await?,
            };
            for &remote in &remotes {
                tcp::wait_for_route(&self.link, remote).await;
            }
            Ok(remotes)
        })
    }

    fn wait_for_route(&self, remote: SocketAddr) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            tcp::wait_for_route(&self.link, remote).await;
        })
    }

    fn connect_tcp(
        &self,
        source: Option<IpAddr>,
        remote: SocketAddr,
        segment_size: SegmentSize,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let stream =
                EmulatedStream::connect(self.link.clone(), source, remote, segment_size).await?;
            Ok(Box::new(stream) as Box<dyn ByteStream>)
        })
    }

    fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>> {
        let listener =
            OperatingSystem.listen_tcp(*self.listen_address.get().unwrap_or(&address))?;
        Ok(Box::new(EmulatedListener::new(listener, self.link.clone())))
    }

    fn schedule_write(&self, write: DiskWrite) -> DiskWrite {
        let DiskCondition { is_full, latency } = *self.disk.lock();
        if is_full {
            let cause = io::Error::from(rustix::io::Errno::NOSPC);
            Box::pin(std::future::ready(Err(format!("cannot write to disk: {cause}").into())))
        } else if latency.is_zero() {
            write
        } else {
            Box::pin(async move {
                tokio::time::sleep(latency).await;
                write.await
            })
        }
    }
}
