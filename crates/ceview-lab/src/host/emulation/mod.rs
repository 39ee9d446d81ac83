//! Emulates the network and the disk of one node, around its real sockets and writes
//! (`journal/lab-emulation.md`).

mod delay_queue;
mod link;
mod nat;
mod sender;
mod tcp;
#[cfg(test)]
mod tests;
mod udp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ceview_agent::platform::{
    ByteStream, DatagramSocket, DiskWrite, OperatingSystem, Platform, StreamListener,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;

pub use self::link::{EmulatedLink, Underlay};
use self::tcp::EmulatedStream;
use self::udp::EmulatedSocket;

#[derive(Clone, Copy, Default)]
pub struct DiskCondition {
    pub is_full: bool,
    /// Added to each write.
    pub latency: Duration,
}

pub struct EmulatedPlatform {
    pub link: Arc<EmulatedLink>,
    pub disk: Mutex<DiskCondition>,
    connections: Mutex<Vec<Weak<tcp::Shared>>>,
}

impl EmulatedPlatform {
    pub fn new(link: Arc<EmulatedLink>) -> Self {
        Self { link, disk: Mutex::default(), connections: Mutex::default() }
    }

    /// Adds the new segments of the open connections to [`Underlay::controller_packets`].
    pub fn count_open_connections(&self) {
        self.connections.lock().iter().filter_map(Weak::upgrade).for_each(|it| it.count_segments());
    }
}

impl Platform for EmulatedPlatform {
    fn bind_udp(
        &self,
        address: SocketAddr,
        previous_port: u16,
    ) -> io::Result<Box<dyn DatagramSocket>> {
        let socket = OperatingSystem.bind_udp(address, previous_port)?;
        Ok(Box::new(EmulatedSocket::new(socket, self.link.clone())))
    }

    /// A partitioned node waits here, where it holds none of its host's handshake slots.
    fn resolve_host<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        Box::pin(async move {
            let remotes = OperatingSystem.resolve_host(address).await?;
            for &remote in &remotes {
                tcp::wait_for_route(&self.link, remote).await;
            }
            Ok(remotes)
        })
    }

    fn connect_tcp(
        &self,
        source: Option<IpAddr>,
        remote: SocketAddr,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let stream = EmulatedStream::connect(self.link.clone(), source, remote).await?;
            let mut connections = self.connections.lock();
            connections.retain(|connection| connection.strong_count() > 0);
            connections.push(Arc::downgrade(&stream.shared));
            Ok(Box::new(stream) as Box<dyn ByteStream>)
        })
    }

    fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>> {
        OperatingSystem.listen_tcp(address)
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
