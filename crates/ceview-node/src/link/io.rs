//! What the link and its caller tell each other about sockets.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::IdentityKey;
use ceview_model::control::{ClusterInfo, Rejection};

use crate::KeyPair;

/// How a node reaches the controllers, and how peers reach it.
#[derive(Clone, Debug)]
pub struct LinkConfig {
    pub is_metered: bool,
    /// With `is_metered`, an idle node behind a public proxy sends a heartbeat every 23 s instead of
    /// every 2 s, which saves about 10 MB a day. It is off by default, because a hostile proxy can then
    /// delay a removal for 25 s instead of 5 s while no check request reaches the node. Turn it on where
    /// the bytes matter more, or the proxies are trusted (`journal/shared-frames.md`).
    pub has_sparse_heartbeats: bool,
    /// The address to which the tunnel's socket is bound.
    pub listen: SocketAddr,
    /// The endpoints to publish instead of `listen`.
    pub advertise: Vec<SocketAddr>,
    /// Replaces the addresses of the node's interfaces, by which it is matched with proxies.
    pub lan_address: Option<SocketAddr>,
    /// The token's controllers, for a node that was away while every known one moved.
    pub fallback_controllers: Vec<String>,
    /// The `host:port` of proxies that the node dials after its start, before any controller.
    pub first_proxies: Vec<String>,
    /// Random, and different for each run. Jitter and the choice of a controller derive from it.
    pub seed: u64,
}

/// I/O that the caller performs, in order.
#[derive(Debug)]
pub enum LinkAction {
    /// Replaces the dial in progress, if any. An open connection stays open meanwhile.
    Dial(Box<DialRequest>),
    CancelDial,
    /// Closes the open connection.
    Close,
    /// Resolves each controller's address, for [`crate::Node::handle_resolved_controllers`].
    ResolveControllers(Arc<ClusterInfo>),
    /// Starts or stops carrying other nodes' sessions. See [`crate::Node::set_proxy_state`].
    SetProxyEnabled(bool),
    LogWarning(String),
    /// Ends the node, which cannot continue without an operator.
    Exit(LinkExit),
}

#[derive(Debug)]
pub enum LinkExit {
    /// A node without a view found a controller that its token does not trust.
    UntrustedController(String),
    Rejected(Rejection),
}

#[derive(Debug)]
pub struct DialRequest {
    /// The first of these to accept a TCP connection gets the TLS handshake.
    pub targets: Vec<DialTarget>,
    pub cluster: Arc<ClusterInfo>,
    pub keys: KeyPair,
    pub handshake_timeout: Duration,
    /// The node waits for its turn at the controller, behind those that cannot.
    pub can_wait: bool,
    /// The path may drop full TCP segments without an ICMP error.
    pub needs_minimal_segments: bool,
}

/// A controller, or a proxy, which the caller dials in the same way.
#[derive(Clone, Debug)]
pub struct DialTarget {
    /// A `host:port`.
    pub address: String,
    /// How long the earlier targets are tried alone, unless they fail.
    pub delay: Duration,
}

/// A connection whose TLS handshake has finished.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionInfo {
    /// The index in [`DialRequest::targets`].
    pub target_index: usize,
    pub tls_key: IdentityKey,
    pub local: SocketAddr,
    pub remote: SocketAddr,
    /// The duration of the TCP handshake as the process saw it.
    pub round_trip_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialFailure {
    /// The name did not resolve, or no packet came back.
    Unreachable,
    /// The port is closed.
    Refused,
    /// The connection ended during the handshake.
    Interrupted,
    HandshakeTimeout,
    UntrustedCertificate,
    /// The host's other nodes have too many handshakes in progress with this controller.
    HostBusy,
}
