//! The gateway's packet sockets on its LAN.
//!
//! The gateway is a router in user space, with an IP address and a MAC address that the kernel does
//! not own. So it needs no route and no firewall rule, and nothing is forwarded once it has stopped.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, IoSlice, Read};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use etherparse::{EtherType, Ethernet2Header, IpNumber, Ipv4Header, PacketBuilder, UdpHeader};
use ipnet::Ipv4Net;
use libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, c_int};
use nix::sys::socket::{LinkAddr, MsgFlags, SockaddrLike, SockaddrStorage, getsockname, recv};
use parking_lot::Mutex;
use socket2::{Domain, SockFilter, Socket, Type};
use tun_rs::{GROTable, IDEAL_BATCH_SIZE, VIRTIO_NET_HDR_LEN, VirtioNetHdr};

use super::fragmentation::fragment_packet;
use super::frames::{BEACON_ETHER_TYPE, BEACON_MAC, MacAddress, derive_router_mac};
use super::lan_interface::{InterfaceSelector, Selection};
use crate::PacketBatch;
use crate::log_limit::log_limited;
use crate::packet_socket::{
    MAX_FRAME_LENGTH, ReceiveBuffers, UNSENT_HEADER, merge_packets, set_packet_option,
};

/// Bounds the time until a thread notices that the gateway has stopped, or that a tick is due.
const READ_TIMEOUT: Duration = Duration::from_millis(20);
const SOCKET_BUFFER_SIZE: usize = 4 << 20;
/// Every IPv4 host accepts this size.
const MIN_MTU: usize = 576;
const GSO_UDP_TYPE: u8 = 5;
const NEEDS_CHECKSUM_FLAG: u8 = 1;
pub(super) const TIME_TO_LIVE: u8 = 64;
const MAX_HEARD_HOST_COUNT: usize = 256;
const VLAN_FLAG_OFFSET: u32 = (libc::SKF_AD_OFF + libc::SKF_AD_VLAN_TAG_PRESENT) as u32;

pub(super) struct Lan {
    pub router_address: Ipv4Addr,
    pub router_mac: MacAddress,
    pub network: Ipv4Net,
    /// ARP and beacons have their own socket, so that no flood of packets delays them.
    control_socket: Socket,
    /// IPv4 to `router_mac`, each frame behind an offload header.
    data_socket: Socket,
    /// Another gateway has `router_mac`. A frame from it would draw the devices' frames to this port.
    is_superseded: AtomicBool,
    /// Renewed by each tick, so that a gateway that resumes from a pause first reads the beacons.
    routes_until: Mutex<Option<Instant>>,
    /// That of the interface, which the kernel does not check for a frame that it has to segment.
    mtu: AtomicUsize,
    /// The senders of ARP packets since the last [`Self::reattach_sockets`].
    heard_hosts: Mutex<BTreeMap<Ipv4Addr, MacAddress>>,
    /// [`Selection::error`] of the last selection.
    interface_error: Mutex<Option<String>>,
    /// That of the interface at the last selection.
    has_carrier: AtomicBool,
}

impl Lan {
    /// Opens the LAN whose subnet has `router_address`, and whose record is in `directory`. The sockets
    /// stay unbound while no interface is known to lead there.
    pub fn open(router_address: Ipv4Addr, directory: &Path) -> anyhow::Result<Self> {
        let (network, selection) =
            InterfaceSelector::load(router_address, directory).select_at_start()?;
        let router_mac = derive_router_mac(router_address);
        let data_filter = [
            build_load(BPF_W, VLAN_FLAG_OFFSET),
            build_jump(0, 0, 7),
            build_load(BPF_H, 12),
            build_jump(EtherType::IPV4.0.into(), 0, 5),
            build_load(BPF_H, 0),
            build_jump(u16::from_be_bytes([router_mac[0], router_mac[1]]).into(), 0, 3),
            build_load(BPF_W, 2),
            build_jump(router_address.to_bits(), 0, 1),
            build_return(u32::MAX),
            build_return(0),
        ];
        let open_sockets = || {
            let control_socket = open_control_socket()?;
            let data_socket = open_socket(&data_filter)?;
            set_packet_option(&data_socket, libc::PACKET_VNET_HDR, &1)?;
            io::Result::Ok((control_socket, data_socket))
        };
        let (control_socket, data_socket) =
            open_sockets().context("cannot open a packet socket, which needs CAP_NET_RAW")?;
        let lan = Self::from_sockets(router_address, network, [control_socket, data_socket]);
        lan.apply_selection(selection)?;
        Ok(lan)
    }

    /// Continues on the sockets that [`Self::get_sockets`] has returned in another process.
    pub fn from_sockets(
        router_address: Ipv4Addr,
        network: Ipv4Net,
        [control_socket, data_socket]: [Socket; 2],
    ) -> Self {
        let router_mac = derive_router_mac(router_address);
        let (is_superseded, routes_until) = Default::default();
        Self {
            router_address,
            router_mac,
            network,
            control_socket,
            data_socket,
            is_superseded,
            routes_until,
            mtu: AtomicUsize::new(usize::MAX),
            heard_hosts: Mutex::default(),
            interface_error: Mutex::default(),
            has_carrier: AtomicBool::new(false),
        }
    }

    pub fn set_superseded(&self, is_superseded: bool) {
        self.is_superseded.store(is_superseded, Ordering::Relaxed);
    }

    pub fn set_routing_deadline(&self, deadline: Option<Instant>) {
        *self.routes_until.lock() = deadline;
    }

    /// Returns whether a recent tick has found that this gateway answers for the router address.
    pub fn is_routing(&self, now: Instant) -> bool {
        self.routes_until.lock().is_some_and(|deadline| now < deadline)
    }

    pub fn get_sockets(&self) -> [&Socket; 2] {
        [&self.control_socket, &self.data_socket]
    }

    fn list_memberships(&self) -> [(&Socket, (c_int, MacAddress)); 2] {
        [
            (&self.data_socket, (libc::PACKET_MR_UNICAST, self.router_mac)),
            (&self.control_socket, (libc::PACKET_MR_MULTICAST, BEACON_MAC)),
        ]
    }

    fn attach_sockets(&self, link: &LinkAddr) -> io::Result<()> {
        let mut memberships = self.list_memberships().into_iter();
        memberships.try_for_each(|(socket, membership)| attach_socket(socket, link, membership))
    }

    pub fn add_heard_host(&self, address: Ipv4Addr, mac: MacAddress) {
        let mut hosts = self.heard_hosts.lock();
        if hosts.len() < MAX_HEARD_HOST_COUNT {
            hosts.insert(address, mac);
        }
    }

    /// Returns why the gateway may not reach its LAN.
    pub fn get_interface_error(&self) -> Option<String> {
        self.interface_error.lock().clone()
    }

    /// Returns whether the last selection has found an interface with a carrier, and no error.
    pub fn is_usable(&self) -> bool {
        self.has_carrier.load(Ordering::Relaxed) && self.interface_error.lock().is_none()
    }

    fn set_interface_error(&self, error: Option<String>) {
        if let Some(error) = &error {
            log_limited!(warn, "--gateway {}: {error}", self.router_address);
        }
        *self.interface_error.lock() = error;
    }

    /// Follows the LAN to another interface, or to one that was deleted and created again.
    pub fn reattach_sockets(&self, selector: &mut InterfaceSelector) {
        let hosts = std::mem::take(&mut *self.heard_hosts.lock());
        let index = self.get_link().map(|it| it.ifindex());
        let selection = selector.select_interface(self.network, index, hosts);
        if let Err(error) = selection.and_then(|it| Ok(self.apply_selection(it)?)) {
            self.set_interface_error(Some(format!("{error:#}")));
        }
    }

    fn apply_selection(&self, Selection { interface, error }: Selection) -> io::Result<()> {
        let has_carrier = interface.as_ref().is_some_and(|it| it.has_carrier);
        self.has_carrier.store(has_carrier, Ordering::Relaxed);
        let current = self.get_link();
        let current_index = current.map(|it| it.ifindex());
        if let Some(interface) = interface.filter(|it| Some(it.link.ifindex()) != current_index) {
            for (socket, membership) in self.list_memberships() {
                if let Some(request) = current.map(|it| build_membership(&it, membership)) {
                    let _ = set_packet_option(socket, libc::PACKET_DROP_MEMBERSHIP, &request);
                }
            }
            self.attach_sockets(&interface.link)?;
            tracing::info!(name = interface.name, "the gateway uses this interface for its LAN");
        }
        self.set_interface_error(error);
        Ok(())
    }

    pub fn refresh_mtu(&self) -> Option<()> {
        // SAFETY: all zeros are a valid `ifreq`. Both requests take one, and the first sets the name that
        // the second reads.
        let mtu = unsafe {
            let (socket, mut request) =
                (self.control_socket.as_raw_fd(), std::mem::zeroed::<libc::ifreq>());
            request.ifr_ifru.ifru_ifindex = self.get_link()?.ifindex() as c_int;
            let is_read = libc::ioctl(socket, libc::SIOCGIFNAME as _, &raw mut request) == 0
                && libc::ioctl(socket, libc::SIOCGIFMTU as _, &raw mut request) == 0;
            is_read.then_some(request.ifr_ifru.ifru_mtu)?
        };
        self.mtu.store(usize::try_from(mtu).ok()?.max(MIN_MTU), Ordering::Relaxed);
        Some(())
    }

    /// Returns this machine's own address on the LAN, which DHCP can change.
    pub fn find_host_address(&self) -> Option<Ipv4Addr> {
        match crate::routes::find_source_address((self.router_address, 1).into()).ok()? {
            std::net::IpAddr::V4(address) => Some(address),
            std::net::IpAddr::V6(_) => None,
        }
    }

    /// Returns that of the interface. A standby sends from it, because another gateway has `router_mac`.
    pub fn get_host_mac(&self) -> MacAddress {
        self.get_link().and_then(|link| link.addr()).unwrap_or_default()
    }

    fn get_link(&self) -> Option<LinkAddr> {
        let address: SockaddrStorage = getsockname(self.control_socket.as_raw_fd()).ok()?;
        address.as_link_addr().copied().filter(|link| link.hatype() == libc::ARPHRD_ETHER)
    }

    /// Drops `frame` if the interface is down or its queue is full.
    pub fn send_control_frame(&self, frame: &[u8]) {
        let is_from_router = frame.get(6..12) == Some(&self.router_mac);
        if !(is_from_router && self.is_superseded.load(Ordering::Relaxed)) {
            let _ = self.control_socket.send_with_flags(frame, libc::MSG_DONTWAIT);
        }
    }

    pub fn send_packet(&self, destination: MacAddress, packet: &[u8]) {
        self.send_or_fragment(&[0; VIRTIO_NET_HDR_LEN], destination, packet);
    }

    /// A device at another site can send packets that exceed this LAN's MTU.
    fn send_or_fragment(&self, offload: &[u8], destination: MacAddress, packet: &[u8]) {
        let result = self.send_frame(offload, destination, [packet, &[]]);
        if result.is_err_and(|error| error.raw_os_error() == Some(libc::EMSGSIZE)) {
            fragment_packet(packet, MIN_MTU, |fragment| {
                let _ = self.send_frame(&[0; VIRTIO_NET_HDR_LEN], destination, [fragment, &[]]);
            });
        }
    }

    /// Sends `contents` from `source_port` of the router address, in datagrams of `segment_size` bytes.
    pub fn send_datagrams(
        &self,
        source_port: u16,
        (mac, destination): (MacAddress, SocketAddrV4),
        contents: &[u8],
        segment_size: usize,
    ) {
        let mtu = self.mtu.load(Ordering::Relaxed);
        if Ipv4Header::MIN_LEN + UdpHeader::LEN + segment_size.min(contents.len()) > mtu {
            let source = SocketAddrV4::new(self.router_address, source_port);
            let packets = contents.chunks(segment_size);
            for packet in packets.filter_map(|it| build_datagram(source, destination, it)) {
                fragment_packet(&packet, mtu, |fragment| self.send_packet(mac, fragment));
            }
            return;
        }
        let send = |payload: &[u8]| {
            let length = (UdpHeader::LEN + payload.len()) as u16;
            let [source, target] = [self.router_address, *destination.ip()].map(|it| it.octets());
            let mut ip = Ipv4Header::new(length, TIME_TO_LIVE, IpNumber::UDP, source, target)
                .map_err(io::Error::other)?;
            // A router may have to fragment, and a WireGuard client ignores ICMP errors.
            (ip.dont_fragment, ip.identification) = (false, rand::random());
            ip.header_checksum = ip.calc_header_checksum();
            // The kernel or the network card adds the rest to the sum of the pseudo header.
            let words = [&source[..], &target, &[0, IpNumber::UDP.0], &length.to_be_bytes()];
            let checksum = tun_rs::checksum(&words.concat(), 0);
            let udp =
                UdpHeader { source_port, destination_port: destination.port(), length, checksum };
            let is_segmented = payload.len() > segment_size;
            let checksum_start = (Ethernet2Header::LEN + Ipv4Header::MIN_LEN) as u16;
            let mut offload = [0; VIRTIO_NET_HDR_LEN];
            VirtioNetHdr {
                flags: NEEDS_CHECKSUM_FLAG,
                gso_type: if is_segmented { GSO_UDP_TYPE } else { 0 },
                hdr_len: checksum_start + UdpHeader::LEN as u16,
                gso_size: if is_segmented { segment_size as u16 } else { 0 },
                csum_start: checksum_start,
                csum_offset: 6,
            }
            .encode(&mut offload)?;
            self.send_frame(
                &offload,
                mac,
                [&[&ip.to_bytes()[..], &udp.to_bytes()].concat(), payload],
            )
        };
        // Linux before 6.2 cannot segment UDP for a packet socket.
        if send(contents).is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput) {
            contents.chunks(segment_size).for_each(|datagram| _ = send(datagram));
        }
    }

    /// Lists the hosts of the LAN that this machine's kernel has talked to.
    pub fn list_neighbors(&self) -> Vec<Ipv4Addr> {
        let table = std::fs::read_to_string("/proc/thread-self/net/arp").unwrap_or_default();
        let addresses = table.lines().filter_map(|line| line.split(' ').next()?.parse().ok());
        addresses.filter(|address: &Ipv4Addr| self.network.contains(address)).collect()
    }

    /// Sends those of `packets` that `rewrite` accepts. Consecutive TCP segments share one system
    /// call, and the kernel or the network card splits them again.
    pub fn send_packets(
        &self,
        destination: MacAddress,
        packets: &PacketBatch,
        mut rewrite: impl FnMut(&mut [u8]) -> Option<()>,
    ) {
        thread_local! {
            static SCRATCH: RefCell<(GROTable, Vec<Vec<u8>>)> = RefCell::default();
        }
        SCRATCH.with_borrow_mut(|(table, buffers)| {
            // Segments are merged into the spare capacity of the first one.
            buffers.resize_with(IDEAL_BATCH_SIZE, || Vec::with_capacity(MAX_FRAME_LENGTH));
            let mut packets = packets.iter().peekable();
            while packets.peek().is_some() {
                let mut count = 0;
                for packet in packets.by_ref().take(IDEAL_BATCH_SIZE) {
                    buffers[count].clear();
                    buffers[count].extend_from_slice(&UNSENT_HEADER);
                    buffers[count].extend_from_slice(packet);
                    count +=
                        usize::from(rewrite(&mut buffers[count][VIRTIO_NET_HDR_LEN..]).is_some());
                }
                for buffer in merge_packets(table, &mut buffers[..count], false) {
                    let (offload, packet) = buffer.split_at_mut(VIRTIO_NET_HDR_LEN);
                    if shift_offsets(offload).is_ok() {
                        self.send_or_fragment(offload, destination, packet);
                    }
                }
            }
        })
    }

    /// Fails if the interface is down, its queue is full or its MTU is smaller than the two `parts`.
    fn send_frame(
        &self,
        offload: &[u8],
        destination: MacAddress,
        parts: [&[u8]; 2],
    ) -> io::Result<usize> {
        if self.is_superseded.load(Ordering::Relaxed) {
            return Ok(0);
        }
        let (source, ether_type) = (self.router_mac, EtherType::IPV4);
        let header = Ethernet2Header { source, destination, ether_type }.to_bytes();
        let parts = [offload, &header, parts[0], parts[1]].map(IoSlice::new);
        self.data_socket.send_vectored_with_flags(&parts, libc::MSG_DONTWAIT)
    }

    /// Returns `None` after [`READ_TIMEOUT`], and when the interface goes down.
    pub fn receive_control_frame<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        (&self.control_socket).read(buffer).ok().map(|length| &buffer[..length])
    }

    /// Like [`Self::receive_control_frame`], without waiting.
    pub fn try_receive_control_frame<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let length = recv(self.control_socket.as_raw_fd(), buffer, MsgFlags::MSG_DONTWAIT).ok()?;
        buffer.get(..length)
    }

    /// Reads one frame, and returns its source and the IPv4 packets that its sender or the kernel has merged in it,
    /// each with complete checksums. Returns `None` after [`READ_TIMEOUT`] or for a malformed frame.
    pub fn receive_packets<'a>(
        &self,
        buffers: &'a mut ReceiveBuffers,
    ) -> Option<(MacAddress, impl Iterator<Item = &'a mut [u8]> + use<'a>)> {
        let length = (&self.data_socket).read(&mut buffers.frame).ok()?;
        let frame = buffers.frame.get(VIRTIO_NET_HDR_LEN..length)?;
        let source = Ethernet2Header::from_slice(frame).ok()?.0.source;
        Some((source, buffers.split_frame(length, Ethernet2Header::LEN)?))
    }
}

fn build_datagram(source: SocketAddrV4, target: SocketAddrV4, payload: &[u8]) -> Option<Vec<u8>> {
    let builder = PacketBuilder::ipv4(source.ip().octets(), target.ip().octets(), TIME_TO_LIVE);
    let mut packet = Vec::new();
    builder.udp(source.port(), target.port()).write(&mut packet, payload).ok()?;
    Some(packet)
}

/// Makes the offsets in the header `offload` count from the Ethernet header instead of the IP header.
fn shift_offsets(offload: &mut [u8]) -> io::Result<()> {
    let mut header = VirtioNetHdr::decode(offload)?;
    if header.gso_type != 0 {
        header.csum_start += Ethernet2Header::LEN as u16;
        header.hdr_len += Ethernet2Header::LEN as u16;
    }
    header.encode(offload)
}

fn build_load(size: u32, offset: u32) -> SockFilter {
    SockFilter::new((BPF_LD | size | BPF_ABS) as u16, 0, 0, offset)
}

fn build_jump(value: u32, if_equal: u8, otherwise: u8) -> SockFilter {
    SockFilter::new((BPF_JMP | BPF_JEQ) as u16, if_equal, otherwise, value)
}

fn build_return(accepted_byte_count: u32) -> SockFilter {
    SockFilter::new(BPF_RET as u16, 0, 0, accepted_byte_count)
}

/// Opens a socket for ARP and beacons without a VLAN tag.
pub(super) fn open_control_socket() -> io::Result<Socket> {
    open_socket(&[
        build_load(BPF_W, VLAN_FLAG_OFFSET),
        build_jump(0, 0, 4),
        build_load(BPF_H, 12),
        build_jump(EtherType::ARP.0.into(), 1, 0),
        build_jump(BEACON_ETHER_TYPE.0.into(), 0, 1),
        build_return(u32::MAX),
        build_return(0),
    ])
}

/// Opens a socket for the incoming frames that `filter` accepts.
fn open_socket(filter: &[SockFilter]) -> io::Result<Socket> {
    // With protocol 0, the socket receives nothing until it is bound.
    let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
    socket.attach_filter(filter)?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_SIZE)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_SIZE)?;
    set_packet_option(&socket, libc::PACKET_IGNORE_OUTGOING, &1)?;
    Ok(socket)
}

fn build_membership(
    link: &LinkAddr,
    (membership_type, mac): (c_int, MacAddress),
) -> libc::packet_mreq {
    let mut membership = libc::packet_mreq {
        mr_ifindex: link.ifindex() as c_int,
        mr_type: membership_type as u16,
        mr_alen: mac.len() as u16,
        mr_address: [0; 8],
    };
    membership.mr_address[..mac.len()].copy_from_slice(&mac);
    membership
}

/// Binds `socket` to `link`, and makes that interface receive the frames for the MAC address in `membership`.
pub(super) fn attach_socket(
    socket: &Socket,
    link: &LinkAddr,
    membership: (c_int, MacAddress),
) -> io::Result<()> {
    set_packet_option(socket, libc::PACKET_ADD_MEMBERSHIP, &build_membership(link, membership))?;
    let address =
        libc::sockaddr_ll { sll_protocol: (libc::ETH_P_ALL as u16).to_be(), ..*link.as_ref() };
    // SAFETY: the pointer is that of an initialized `sockaddr_ll`, which has the size of `LinkAddr`.
    let result =
        unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), LinkAddr::size()) };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}
