//! One of the flows of an unconnected UDP socket.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};

use tokio::sync::watch;

use super::UdpSocket;
use crate::SocketError;

/// Sends between two fixed addresses, also after a renumber has retired them. The socket receives
/// the datagrams of all its flows.
pub struct UdpFlow<'a> {
    socket: &'a UdpSocket,
    local: Ipv4Addr,
    remote: SocketAddrV4,
    refusal: watch::Receiver<Option<SocketError>>,
}

impl UdpSocket {
    /// A server passes the `destination` and `source` of a datagram, and a client the address in
    /// use and its target.
    pub fn open_flow(&self, local: Ipv4Addr, remote: SocketAddrV4) -> UdpFlow<'_> {
        let mut state = self.stack.lock();
        let flows = &mut state.udp.get_binding(self.local_port()).flows;
        let refusal = flows.entry((local, remote)).or_default().subscribe();
        UdpFlow { socket: self, local, remote, refusal }
    }
}

impl UdpFlow<'_> {
    /// Queues a datagram, and waits while the link is behind.
    pub async fn send(&self, payload: &[u8]) -> io::Result<()> {
        self.socket.send_from(payload, Some(self.local), self.remote).await
    }

    /// Waits until the link has refused or ended the flow. Its remote address may then mean another
    /// node. A closed port at the other end does not end a flow.
    pub async fn wait_for_refusal(&self) -> io::Error {
        let mut refusal = self.refusal.clone();
        let error = refusal.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.unwrap_or_else(SocketError::new_stopped).into()
    }
}

impl Drop for UdpFlow<'_> {
    fn drop(&mut self) {
        let (mut state, key) = (self.socket.stack.lock(), (self.local, self.remote));
        let flows = &mut state.udp.get_binding(self.socket.local_port()).flows;
        // After a refusal, the entry belongs to a later flow.
        if self.refusal.borrow().is_none() && flows[&key].receiver_count() == 1 {
            flows.remove(&key);
        }
    }
}
