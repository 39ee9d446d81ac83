//! Tells the clients of a controller's node port apart, by the ALPN name in their ClientHello.

use std::io;
use std::time::Duration;

use rustls::server::Acceptor;
use tokio::net::TcpStream;

use crate::node_tls::{PROXY_PROTOCOL, QUEUE_PROTOCOL, RELAY_UPLINK_PROTOCOL};
use crate::relay_tls::RELAY_PROTOCOL;

const PEEK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    /// Also any client that is none of the others, whose handshake then fails.
    Node,
    /// A node that can wait for its turn.
    QueuedNode,
    Relay,
    Proxy,
    /// A dedicated relay.
    RelayUplink,
}

impl ClientKind {
    /// Waits for the ClientHello, without consuming it. The caller applies a timeout.
    pub async fn peek(socket: &TcpStream) -> io::Result<Self> {
        let mut buffer = vec![0; 2048];
        loop {
            let length = socket.peek(&mut buffer).await?;
            match Self::parse(&buffer[..length]) {
                None if length > 0 && length < buffer.len() => {
                    tokio::time::sleep(PEEK_RETRY_INTERVAL).await;
                }
                kind => return Ok(kind.unwrap_or(Self::Node)),
            }
        }
    }

    /// Returns `None` if `bytes` are only the start of a ClientHello.
    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let mut acceptor = Acceptor::default();
        acceptor.read_tls(&mut bytes).ok()?;
        let Ok(accepted) = acceptor.accept() else { return Some(Self::Node) };
        let to_kind = |name| match str::from_utf8(name) {
            Ok(RELAY_PROTOCOL) => Some(Self::Relay),
            Ok(PROXY_PROTOCOL) => Some(Self::Proxy),
            Ok(RELAY_UPLINK_PROTOCOL) => Some(Self::RelayUplink),
            Ok(QUEUE_PROTOCOL) => Some(Self::QueuedNode),
            _ => None,
        };
        let kind = accepted?.client_hello().alpn().and_then(|mut names| names.find_map(to_kind));
        Some(kind.unwrap_or(Self::Node))
    }
}
