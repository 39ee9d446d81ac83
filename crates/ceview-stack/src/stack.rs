//! The state that the sockets and the driver share.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::SocketError;
use crate::icmp::{EchoTable, MAX_ECHO_PAYLOAD_LENGTH};
use crate::ip::Outbox;
use crate::reassembly::Reassembler;
use crate::tcp::TcpTable;
use crate::udp::UdpTable;

/// The sockets of one node. Clones share them.
#[derive(Clone)]
pub struct Stack {
    state: Arc<Mutex<State>>,
}

/// See [`Stack::restrict_ports`].
#[must_use]
pub struct PortRestriction(Stack);

impl Drop for PortRestriction {
    fn drop(&mut self) {
        let state = &mut *self.0.lock();
        (state.tcp.ports.allowed_ports, state.udp.ports.allowed_ports) = (None, None);
    }
}

pub(crate) struct State {
    pub address: Option<Ipv4Addr>,
    pub local_addresses: Vec<Ipv4Addr>,
    pub is_stopped: bool,
    pub outbox: Outbox,
    pub reassembler: Reassembler,
    pub udp: UdpTable,
    pub echoes: EchoTable,
    pub tcp: TcpTable,
}

impl Stack {
    pub(crate) fn without_driver(mtu: usize) -> Self {
        let state = State {
            address: None,
            local_addresses: Vec::new(),
            is_stopped: false,
            outbox: Outbox::new(mtu),
            reassembler: Reassembler::default(),
            udp: UdpTable::default(),
            echoes: EchoTable::default(),
            tcp: TcpTable::default(),
        };
        Self { state: Arc::new(Mutex::new(state)) }
    }

    /// Returns the source address of new connections and of unconnected UDP sockets.
    pub fn get_address(&self) -> io::Result<Ipv4Addr> {
        self.lock().get_address()
    }

    /// Sets the source address of new flows. Open connections keep theirs.
    pub fn set_address(&self, address: Ipv4Addr) {
        self.lock().address = Some(address);
    }

    /// Sets all addresses of the node. A new flow to one of them also has it as its source, so its
    /// packets stay in the stack after the node has lost that address.
    pub fn set_local_addresses(&self, addresses: impl IntoIterator<Item = Ipv4Addr>) {
        let local_addresses = &mut self.lock().local_addresses;
        local_addresses.clear();
        local_addresses.extend(addresses);
    }

    /// Selects none of `ports` for a new socket, because another stack on the same link uses them.
    pub fn set_reserved_ports(&self, ports: impl IntoIterator<Item = u16>) {
        let state = &mut *self.lock();
        state.tcp.ports.reserved_ports = ports.into_iter().collect();
        state.udp.ports.reserved_ports.clone_from(&state.tcp.ports.reserved_ports);
    }

    /// Limits new sockets to at most `count` ports, which another stack on the same link can then reserve.
    /// The limit lasts until the result is dropped.
    pub fn restrict_ports(&self, count: usize) -> PortRestriction {
        let state = &mut *self.lock();
        let ports = (0..count).map_while(|_| state.tcp.select_port(0).ok()).collect();
        state.tcp.ports.allowed_ports = Some(ports);
        state.udp.ports.allowed_ports.clone_from(&state.tcp.ports.allowed_ports);
        PortRestriction(self.clone())
    }

    /// Lists the ports to which [`Self::restrict_ports`] limits new sockets.
    pub fn list_allowed_ports(&self) -> Vec<u16> {
        self.lock().tcp.ports.allowed_ports.iter().flatten().copied().collect()
    }

    /// Lists the local and the remote end of each TCP connection that has not closed.
    pub fn list_connections(&self) -> Vec<(SocketAddrV4, SocketAddrV4)> {
        self.lock().tcp.list_connections()
    }

    /// Lists each bound UDP port, with the local address and the remote end of its [`crate::UdpFlow`]s.
    pub fn list_udp_ports(&self) -> Vec<(u16, Vec<(Ipv4Addr, SocketAddrV4)>)> {
        self.lock().udp.list_ports()
    }

    /// Returns the source address of a new flow to `destination`.
    pub fn select_source(&self, destination: Ipv4Addr) -> io::Result<Ipv4Addr> {
        self.lock().select_source(destination)
    }

    /// Sends one echo request and returns the round-trip time. The caller applies a timeout.
    pub async fn ping(&self, destination: Ipv4Addr, payload_length: usize) -> io::Result<Duration> {
        if payload_length > MAX_ECHO_PAYLOAD_LENGTH {
            let message =
                format!("payload_length={payload_length} exceeds {MAX_ECHO_PAYLOAD_LENGTH}");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        let sent_at = Instant::now();
        let reply = {
            let state = &mut *self.lock();
            let source = state.select_source(destination)?;
            state.echoes.send_request(source, destination, payload_length, &mut state.outbox)
        };
        let received_at = reply.await.map_err(|_| SocketError::new_stopped())??;
        Ok(received_at - sent_at)
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }
}

impl State {
    pub fn ensure_running(&self) -> io::Result<()> {
        if self.is_stopped { Err(SocketError::new_stopped().into()) } else { Ok(()) }
    }

    pub fn select_source(&self, destination: Ipv4Addr) -> io::Result<Ipv4Addr> {
        let address = self.get_address()?;
        Ok(if self.local_addresses.contains(&destination) { destination } else { address })
    }

    pub fn get_address(&self) -> io::Result<Ipv4Addr> {
        self.ensure_running()?;
        self.address.ok_or_else(|| {
            io::Error::new(ErrorKind::AddrNotAvailable, "the node has no address until it enrolls")
        })
    }
}
