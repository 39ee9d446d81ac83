//! A UDP socket that answers each client from the address that the client has dialed.
//!
//! A socket on a wildcard address otherwise sends from the source address of the route, and a NAT or
//! a connected socket discards that answer.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::to_canonical_address;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UdpClient {
    pub remote: SocketAddr,
    /// The address that the client has dialed. With `None`, the route selects the source.
    pub local_ip: Option<IpAddr>,
}

pub struct UdpListener(UdpSocket);

impl UdpListener {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        if socket.local_addr()?.is_ipv6() {
            setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?;
        }
        Ok(Self(socket))
    }

    /// Returns the length of a datagram in `buffer`, and its sender. Cancel safe.
    pub async fn receive_from(&self, buffer: &mut [u8]) -> io::Result<(usize, UdpClient)> {
        self.0.async_io(Interest::READABLE, || self.try_receive_from(buffer)).await
    }

    /// Waits for space in the send buffer.
    pub async fn send_to(&self, payload: &[u8], client: UdpClient) -> io::Result<()> {
        self.0.async_io(Interest::WRITABLE, || self.try_send_to(payload, client)).await
    }

    /// Fails if the send buffer is full.
    pub fn try_send_to(&self, payload: &[u8], client: UdpClient) -> io::Result<()> {
        // Linux accepts an IPv4 destination on a dual-stack socket.
        let (slices, remote) = ([IoSlice::new(payload)], SockaddrStorage::from(client.remote));
        let send = |options: &[ControlMessage<'_>]| {
            sendmsg(self.0.as_raw_fd(), &slices, options, MsgFlags::empty(), Some(&remote))
        };
        match client.local_ip {
            None => send(&[]),
            Some(IpAddr::V4(ip)) => send(&[ControlMessage::Ipv4PacketInfo(&libc::in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: libc::in_addr { s_addr: ip.to_bits().to_be() },
                ipi_addr: libc::in_addr { s_addr: 0 },
            })]),
            Some(IpAddr::V6(ip)) => send(&[ControlMessage::Ipv6PacketInfo(&libc::in6_pktinfo {
                ipi6_addr: libc::in6_addr { s6_addr: ip.octets() },
                ipi6_ifindex: 0,
            })]),
        }?;
        Ok(())
    }

    /// Like [`Self::receive_from`], but fails if no datagram is queued.
    pub fn try_receive_from(&self, buffer: &mut [u8]) -> io::Result<(usize, UdpClient)> {
        let mut slices = [IoSliceMut::new(buffer)];
        let mut options = nix::cmsg_space!(libc::in_pktinfo, libc::in6_pktinfo);
        let (descriptor, flags) = (self.0.as_raw_fd(), MsgFlags::empty());
        let message =
            recvmsg::<SockaddrStorage>(descriptor, &mut slices, Some(&mut options), flags)?;
        let remote = message.address.and_then(|address| {
            let ipv4 = address.as_sockaddr_in().map(|&it| SocketAddr::from(it));
            ipv4.or(address.as_sockaddr_in6().map(|&it| to_canonical_address(it.into())))
        });
        let local_ip = message.cmsgs()?.find_map(|option| match option {
            // For a broadcast, this field has an address of the interface.
            ControlMessageOwned::Ipv4PacketInfo(info) => {
                Some(Ipv4Addr::from_bits(u32::from_be(info.ipi_spec_dst.s_addr)).into())
            }
            ControlMessageOwned::Ipv6PacketInfo(info) => {
                let ip = Ipv6Addr::from(info.ipi6_addr.s6_addr);
                (!ip.is_multicast() && ip.to_ipv4_mapped().is_none()).then_some(ip.into())
            }
            _ => None,
        });
        let remote = remote.ok_or(io::ErrorKind::InvalidData)?;
        Ok((message.bytes, UdpClient { remote, local_ip }))
    }
}

impl AsFd for UdpListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_wildcard_socket_answers_from_the_dialed_address() {
        for wildcard in ["0.0.0.0:0", "[::]:0"] {
            let socket = crate::bind_udp_socket(wildcard.parse().unwrap()).unwrap();
            let dialed = SocketAddr::from(([127, 0, 0, 2], socket.local_addr().unwrap().port()));
            let listener = UdpListener::new(UdpSocket::from_std(socket).unwrap()).unwrap();
            let (socket, mut buffer) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; 16]);

            socket.send_to(b"query", dialed).await.unwrap();
            let (length, client) = listener.receive_from(&mut buffer).await.unwrap();
            listener.send_to(&buffer[..length], client).await.unwrap();

            assert_eq!(socket.recv_from(&mut buffer).await.unwrap(), (5, dialed));
        }
    }
}
