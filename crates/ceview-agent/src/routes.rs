//! Notices that the machine has another address, which no byte on the network has to pay for.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};

pub(crate) use ceview_proto::bind_unspecified;
use nix::sys::socket::{
    AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType, bind, recv, socket,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::NodeHandle;
pub(crate) use crate::apps::tun::bypass::find_source_address;

const GROUPS: libc::c_int = libc::RTMGRP_IPV4_IFADDR
    | libc::RTMGRP_IPV4_ROUTE
    | libc::RTMGRP_IPV6_IFADDR
    | libc::RTMGRP_IPV6_ROUTE;

/// Tells `node` whenever the kernel's addresses or routes change. Returns only on an error.
pub async fn watch_routes(node: &NodeHandle) -> io::Result<()> {
    let monitor = NetlinkMonitor::open(SockProtocol::NetlinkRoute, GROUPS)?;
    loop {
        monitor.wait_for_change().await?;
        node.handle_route_change().await;
    }
}

/// A subscription to the kernel's notifications.
pub(crate) struct NetlinkMonitor(AsyncFd<OwnedFd>);

impl NetlinkMonitor {
    pub fn open(protocol: SockProtocol, group_mask: libc::c_int) -> io::Result<Self> {
        let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
        let netlink = socket(AddressFamily::Netlink, SockType::Raw, flags, protocol)?;
        bind(netlink.as_raw_fd(), &NetlinkAddr::new(0, group_mask.cast_unsigned()))?;
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        Ok(Self(unsafe { AsyncFd::register(netlink) }?))
    }

    /// Waits for at least one notification, and discards all that have arrived. Cancel safe.
    pub async fn wait_for_change(&self) -> io::Result<()> {
        self.0.ready(Interest::READABLE | Interest::ERROR).await?.clear_ready();
        while discard_notification(self.0.get_ref())? {}
        Ok(())
    }
}

/// Returns false if there is none. The content does not matter, and neither does an overrun.
fn discard_notification(netlink: &OwnedFd) -> io::Result<bool> {
    match recv(netlink.as_raw_fd(), &mut [0], MsgFlags::empty()) {
        Ok(_) | Err(nix::Error::ENOBUFS) => Ok(true),
        Err(nix::Error::EAGAIN) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Returns the machine's address in one family: the source of the route to one of `controllers`, or
/// else of the default route, which a documentation address stands for. It sends nothing.
pub(crate) fn find_family_source(
    is_ipv4: bool,
    controllers: impl Iterator<Item = SocketAddr>,
) -> Option<IpAddr> {
    let default_routes =
        [([192, 0, 2, 1], 1).into(), ([0x2001, 0xdb8, 0, 0, 0, 0, 0, 1], 1).into()];
    let is_routable = |source: &IpAddr| match source {
        IpAddr::V4(source) => !source.is_loopback() && !source.is_link_local(),
        IpAddr::V6(source) => !source.is_loopback() && !source.is_unicast_link_local(),
    };
    let remotes = controllers.chain(default_routes).filter(|remote| remote.is_ipv4() == is_ipv4);
    remotes.filter_map(|remote| find_source_address(remote).ok()).find(is_routable)
}
