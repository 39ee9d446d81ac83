//! The state that the sockets and the driver share.

use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use crate::icmp::EchoTable;
use crate::ip::Outbox;
use crate::reassembly::Reassembler;
use crate::tcp::TcpTable;
use crate::udp::UdpTable;
use crate::{Driver, SocketError};

/// The sockets of one node. Clones share them.
#[derive(Clone)]
pub struct Stack {
    state: Arc<Mutex<State>>,
}

pub(crate) struct State {
    pub address: Option<Ipv4Addr>,
    pub is_stopped: bool,
    pub outbox: Outbox,
    pub reassembler: Reassembler,
    pub udp: UdpTable,
    pub echoes: EchoTable,
    pub tcp: TcpTable,
}

impl Stack {
    /// Creates a stack for a link that carries packets of up to `mtu` bytes.
    ///
    /// # Panics
    /// If `mtu` is below 576, the size that every IPv4 host accepts.
    pub fn new(mtu: usize) -> (Self, Driver) {
        assert!(mtu >= 576, "mtu={mtu} is below 576");
        let state = State {
            address: None,
            is_stopped: false,
            outbox: Outbox::new(mtu),
            reassembler: Reassembler::default(),
            udp: UdpTable::default(),
            echoes: EchoTable::default(),
            tcp: TcpTable::default(),
        };
        let stack = Self { state: Arc::new(Mutex::new(state)) };
        (stack.clone(), Driver::new(stack))
    }

    /// Returns the source address of new connections and of unconnected UDP sockets.
    pub fn get_address(&self) -> io::Result<Ipv4Addr> {
        self.lock().get_address()
    }

    /// Sets the source address of new flows. Open connections keep theirs.
    pub fn set_address(&self, address: Ipv4Addr) {
        self.lock().address = Some(address);
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }
}

impl State {
    pub fn ensure_running(&self) -> io::Result<()> {
        if self.is_stopped { Err(SocketError::new_stopped().into()) } else { Ok(()) }
    }

    pub fn get_address(&self) -> io::Result<Ipv4Addr> {
        self.ensure_running()?;
        self.address.ok_or_else(|| {
            io::Error::new(ErrorKind::AddrNotAvailable, "the node has no address until it enrolls")
        })
    }
}
