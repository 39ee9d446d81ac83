//! One smoltcp socket on an interface of its own.

use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::time::Duration;

use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::phy::{self, Checksum, DeviceCapabilities, Medium};
use smoltcp::socket::tcp::{CongestionControl, Socket};
use smoltcp::wire::{HardwareAddress, IpCidr};
use tokio::time::Instant;

use super::buffers::Buffers;
use super::segment::Tuple;

pub(super) struct Engine {
    interface: Interface,
    handle: SocketHandle,
    /// Borrows from `buffers`, so it is declared, and dropped, first.
    sockets: SocketSet<'static>,
    buffers: Buffers,
    /// The origin of smoltcp's clock.
    created_at: Instant,
}

impl Engine {
    pub fn new(address: Ipv4Addr, mtu: usize, capacity: usize, now: Instant) -> io::Result<Self> {
        let mut config = Config::new(HardwareAddress::Ip);
        config.random_seed = rand::random();
        let mut device = Device { input: None, output: &mut Vec::new(), mtu };
        let mut interface = Interface::new(config, &mut device, smoltcp::time::Instant::ZERO);
        interface.update_ip_addrs(|addresses| addresses.extend([IpCidr::new(address.into(), 32)]));
        // SAFETY: the socket moves into `sockets`, which is dropped before `buffers`.
        let (mut socket, buffers) = unsafe { Buffers::create_socket(capacity)? };
        socket.set_congestion_control(CongestionControl::Cubic);
        // Proxied applications have already decided how to coalesce their writes.
        socket.set_nagle_enabled(false);
        let mut sockets = SocketSet::new(Vec::with_capacity(1));
        let handle = sockets.add(socket);
        Ok(Self { interface, handle, sockets, buffers, created_at: now })
    }

    pub fn get_socket(&self) -> &Socket<'static> {
        self.sockets.get(self.handle)
    }

    pub fn get_socket_mut(&mut self) -> &mut Socket<'static> {
        self.sockets.get_mut(self.handle)
    }

    pub fn connect(&mut self, tuple: Tuple) -> io::Result<()> {
        let socket = self.sockets.get_mut::<Socket>(self.handle);
        socket.connect(self.interface.context(), tuple.remote, tuple.local).map_err(|_| {
            io::Error::new(ErrorKind::InvalidInput, format!("cannot connect to {}", tuple.remote))
        })
    }

    /// Processes `packet`, whose checksums are verified. Returns the immediate reply, if any.
    pub fn handle_packet(&mut self, packet: &[u8], now: Instant) -> Option<Vec<u8>> {
        let mut replies = Vec::new();
        let mut device = Device { input: Some(packet), output: &mut replies, mtu: 0 };
        self.interface.poll_ingress_single(self.convert_time(now), &mut device, &mut self.sockets);
        replies.pop()
    }

    /// Appends the socket's next packet, if it has one, to `output`.
    pub fn transmit(&mut self, output: &mut Vec<Vec<u8>>, now: Instant) {
        let mut device = Device { input: None, output, mtu: 0 };
        self.interface.poll_egress(self.convert_time(now), &mut device, &mut self.sockets);
    }

    pub fn get_deadline(&mut self, now: Instant) -> Option<Instant> {
        let delay = self.interface.poll_delay(self.convert_time(now), &self.sockets)?;
        Some(now + Duration::from(delay))
    }

    pub fn get_buffers(&self) -> &Buffers {
        &self.buffers
    }

    fn convert_time(&self, now: Instant) -> smoltcp::time::Instant {
        smoltcp::time::Instant::ZERO + now.saturating_duration_since(self.created_at).into()
    }
}

/// A device for the duration of one call.
struct Device<'a> {
    input: Option<&'a [u8]>,
    output: &'a mut Vec<Vec<u8>>,
    /// Read only when the interface is created.
    mtu: usize,
}

struct RxToken<'a>(&'a [u8]);

struct TxToken<'a>(&'a mut Vec<Vec<u8>>);

impl phy::Device for Device<'_> {
    type RxToken<'a>
        = RxToken<'a>
    where
        Self: 'a;
    type TxToken<'a>
        = TxToken<'a>
    where
        Self: 'a;

    fn receive(&mut self, _: smoltcp::time::Instant) -> Option<(RxToken<'_>, TxToken<'_>)> {
        Some((RxToken(self.input.take()?), TxToken(self.output)))
    }

    fn transmit(&mut self, _: smoltcp::time::Instant) -> Option<TxToken<'_>> {
        Some(TxToken(self.output))
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        capabilities.medium = Medium::Ip;
        capabilities.max_transmission_unit = self.mtu;
        capabilities.checksum.ipv4 = Checksum::Tx;
        capabilities.checksum.tcp = Checksum::Tx;
        capabilities
    }
}

impl phy::RxToken for RxToken<'_> {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read_packet: F) -> R {
        read_packet(self.0)
    }
}

impl phy::TxToken for TxToken<'_> {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, length: usize, write_packet: F) -> R {
        let mut packet = vec![0; length];
        let result = write_packet(&mut packet);
        self.0.push(packet);
        result
    }
}
