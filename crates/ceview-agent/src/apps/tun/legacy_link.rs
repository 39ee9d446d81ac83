//! Packet sockets on the interface of an old mesh, for `--legacy-interface` (R35).
//!
//! The kernel treats that interface like any other external one: it routes the whole range into the
//! tunnel, and drops what arrives there for the node's address. A packet socket sees those packets
//! before that, and sends without a route. So nothing passes unfiltered, also once the agent has stopped.

use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use ceview_model::LegacyState;
use libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use nix::sys::socket::sockopt::{RcvBufForce, SndBufForce};
use nix::sys::socket::{LinkAddr, MsgFlags, SockaddrLike, bind, sendto, setsockopt};
use parking_lot::Mutex;
use socket2::{Domain, SockFilter, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::firewall::{IPV4_DESTINATION_OFFSET, IPV4_SOURCE_OFFSET};
use super::rules::SOCKET_MARK;
use crate::packet_socket::{ReceiveBuffers, set_packet_option};
use crate::reload::gate::read_batch_item;
use crate::reload::{Descriptor, Descriptors};
use crate::{NodeHandle, PacketBatch};

const SOCKET_BUFFER_SIZE: usize = 4 << 20;
const MAX_READ_BATCH_LENGTH: usize = 32;

/// What `ceview doctor` says about the interface.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LegacyLinkStatus {
    pub name: String,
    pub state: LegacyState,
    /// The interface exists, and has the node's address.
    pub has_address: bool,
}

pub struct LegacyLink {
    pub name: String,
    /// Each packet follows an offload header.
    receiver: AsyncFd<Socket>,
    sender: Socket,
    /// The index of the interface, and the address for which `receiver` takes packets.
    attachment: Mutex<Option<(u32, Ipv4Addr)>>,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct LegacyLinkSnapshot {
    name: String,
    receiver: Descriptor,
    sender: Descriptor,
    attachment: Option<(u32, Ipv4Addr)>,
}

fn build_link_address(index: u32, protocol: libc::c_int) -> LinkAddr {
    let address = libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as u16,
        sll_protocol: (protocol as u16).to_be(),
        sll_ifindex: index.cast_signed(),
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: 0,
        sll_addr: [0; 8],
    };
    // SAFETY: the pointer is that of an initialized `sockaddr_ll`.
    unsafe { LinkAddr::from_raw((&raw const address).cast(), None) }
        .expect("the family is AF_PACKET")
}

impl LegacyLink {
    /// Needs `CAP_NET_RAW`. With protocol 0, a socket receives nothing until it is bound.
    pub fn open(name: &str) -> io::Result<Self> {
        let receiver = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
        set_packet_option(&receiver, libc::PACKET_VNET_HDR, &1)?;
        let sender = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), None)?;
        sender.set_mark(SOCKET_MARK)?;
        // In a user namespace the buffers keep their default size.
        let _ = setsockopt(&receiver, RcvBufForce, &SOCKET_BUFFER_SIZE);
        let _ = setsockopt(&sender, SndBufForce, &SOCKET_BUFFER_SIZE);
        Self::from_sockets(name.into(), receiver, sender)
    }

    pub(super) fn export(&self, files: &mut Descriptors) -> io::Result<LegacyLinkSnapshot> {
        Ok(LegacyLinkSnapshot {
            name: self.name.clone(),
            receiver: files.add_file(self.receiver.get_ref())?,
            sender: files.add_file(&self.sender)?,
            attachment: *self.attachment.lock(),
        })
    }

    pub(super) fn import(
        snapshot: LegacyLinkSnapshot,
        files: &mut Descriptors,
    ) -> anyhow::Result<Self> {
        let LegacyLinkSnapshot { name, receiver, sender, attachment } = snapshot;
        let link = Self::from_sockets(name, files.take_file(receiver)?, files.take_file(sender)?)?;
        Ok(Self { attachment: attachment.into(), ..link })
    }

    fn from_sockets(name: String, receiver: Socket, sender: Socket) -> io::Result<Self> {
        Ok(Self {
            name,
            // SAFETY: `receiver` owns its descriptor, and nothing replaces or closes it.
            receiver: unsafe { AsyncFd::register(receiver) }?,
            sender,
            attachment: None.into(),
        })
    }

    /// Receives the packets for `address` on the interface `index`, and sends on that interface. It also
    /// gets a copy of what the kernel sends there from `address`, to the networks behind peers.
    pub fn attach_sockets(&self, index: u32, address: Ipv4Addr) -> io::Result<()> {
        if *self.attachment.lock() == Some((index, address)) {
            return Ok(());
        }
        let load = |size, offset: i32| {
            SockFilter::new((BPF_LD | size | BPF_ABS) as u16, 0, 0, offset.cast_unsigned())
        };
        let compare = |value, equal_skip_count, other_skip_count| {
            SockFilter::new((BPF_JMP | BPF_JEQ) as u16, equal_skip_count, other_skip_count, value)
        };
        let accept_bytes = |count| SockFilter::new(BPF_RET as u16, 0, 0, count);
        self.receiver.get_ref().attach_filter(&[
            load(BPF_H, libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL),
            compare(libc::ETH_P_IP.cast_unsigned(), 0, 9),
            load(BPF_W, libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE),
            compare(libc::PACKET_OUTGOING.into(), 2, 0),
            load(BPF_W, IPV4_DESTINATION_OFFSET as i32),
            compare(address.to_bits(), 4, 5),
            load(BPF_W, libc::SKF_AD_OFF + libc::SKF_AD_MARK),
            compare(SOCKET_MARK, 3, 0),
            load(BPF_W, IPV4_SOURCE_OFFSET as i32),
            compare(address.to_bits(), 0, 1),
            accept_bytes(u32::MAX),
            accept_bytes(0),
        ])?;
        // Only a socket for all protocols gets a packet before the ingress filter does.
        bind(self.receiver.as_raw_fd(), &build_link_address(index, libc::ETH_P_ALL))?;
        *self.attachment.lock() = Some((index, address));
        Ok(())
    }

    /// Returns how many of `packets` were lost, because the interface is gone, down or busy.
    pub fn send_packets<'a>(&self, packets: impl Iterator<Item = &'a [u8]>) -> usize {
        let Some((index, _)) = *self.attachment.lock() else { return packets.count() };
        let (socket, link) = (self.sender.as_raw_fd(), build_link_address(index, libc::ETH_P_IP));
        packets.filter(|packet| sendto(socket, packet, &link, MsgFlags::empty()).is_err()).count()
    }

    /// Gives the interface's packets to `node`. Never returns.
    pub async fn read_packets(self: Arc<Self>, node: NodeHandle) {
        let mut buffers = ReceiveBuffers::new();
        loop {
            let (mut batch, mut permit) = (PacketBatch::default(), None);
            for _ in 0..MAX_READ_BATCH_LENGTH {
                let interest = Interest::READABLE | Interest::ERROR;
                let read =
                    self.receiver.async_io(interest, |mut socket| socket.read(&mut buffers.frame));
                let result = read_batch_item(read, batch.is_empty(), &mut permit).await;
                // An error means that the interface went down, or that one packet had no valid header.
                let Some(Ok(length)) = result else { break };
                buffers.split_frame(length, 0).into_iter().flatten().for_each(|it| batch.push(it));
                if batch.len() >= MAX_READ_BATCH_LENGTH {
                    break;
                }
            }
            node.receive_legacy_packets(batch).await;
        }
    }
}
