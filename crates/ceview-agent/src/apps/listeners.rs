//! Binds the kernel sockets of the services, or takes them from the process's predecessor.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};

use anyhow::Context;
use parking_lot::Mutex;
use tokio::net::{TcpListener, UdpSocket};

use crate::reload::{Descriptor, Descriptors};

pub(super) const BACKLOG: u32 = 4096;
/// The service has one, and [`Listeners`] another.
pub(super) const DESCRIPTORS_PER_LISTENER: usize = 2;

/// Each socket is named by its option, its transport and the requested address.
pub(super) struct Listeners {
    inherited: Mutex<Vec<(String, OwnedFd)>>,
    duplicates: Mutex<Vec<(String, OwnedFd)>>,
}

impl Listeners {
    pub fn new(inherited: Vec<(String, OwnedFd)>) -> Self {
        Self { inherited: inherited.into(), duplicates: Mutex::default() }
    }

    pub fn bind_tcp(&self, flag: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
        let bind = || Ok(ceview_proto::bind_tcp_listener(address, BACKLOG)?.into_std()?.into());
        let listener = TcpListener::from_std(
            self.open_socket(format!("{flag} to TCP {address}"), bind)?.into(),
        )?;
        tracing::info!(address = %listener.local_addr()?, "{flag} listens on TCP");
        Ok(listener)
    }

    pub fn bind_udp(&self, flag: &str, address: SocketAddr) -> anyhow::Result<UdpSocket> {
        let bind = || {
            let socket = std::net::UdpSocket::bind(address)?;
            socket.set_nonblocking(true).map(|()| socket.into())
        };
        let socket = UdpSocket::from_std(
            self.open_socket(format!("{flag} to UDP {address}"), bind)?.into(),
        )?;
        tracing::info!(address = %socket.local_addr()?, "{flag} listens on UDP");
        Ok(socket)
    }

    fn open_socket(
        &self,
        name: String,
        bind: impl FnOnce() -> io::Result<OwnedFd>,
    ) -> anyhow::Result<OwnedFd> {
        let inherited = self.inherited.lock().extract_if(.., |(other, _)| *other == name).next();
        let socket = inherited.map_or_else(bind, |(_, socket)| Ok(socket));
        let socket = socket.with_context(|| format!("cannot bind {name}"))?;
        self.duplicates.lock().push((name, socket.as_fd().try_clone_to_owned()?));
        Ok(socket)
    }

    pub fn export_sockets(&self, files: &mut Descriptors) -> io::Result<Vec<(String, Descriptor)>> {
        self.duplicates
            .lock()
            .iter()
            .map(|(name, it)| Ok((name.clone(), files.add_file(it)?)))
            .collect()
    }

    /// Lets each socket close with its service.
    pub fn close_duplicates(&self) {
        self.duplicates.lock().clear();
    }
}
