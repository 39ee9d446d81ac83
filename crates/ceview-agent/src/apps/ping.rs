//! The agent's side of `ceview ping`.

use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Sockets;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PingRequest {
    /// A node name or an overlay address.
    pub host: String,
    pub payload_length: usize,
    /// Limits the wait for the reply, not the wait for a peering.
    pub timeout_ms: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PingReply {
    pub address: Ipv4Addr,
    /// `None` if no reply came before the timeout.
    pub round_trip_ms: Option<f64>,
}

pub(super) async fn send_echo(sockets: &Sockets, request: &PingRequest) -> io::Result<PingReply> {
    let address = sockets.resolve(&request.host).await?;
    let timeout = Duration::from_millis(request.timeout_ms.into());
    let echo = sockets.stack().ping(address, request.payload_length);
    let round_trip_ms = match tokio::time::timeout(timeout, echo).await {
        Ok(Ok(round_trip)) => Some(round_trip.as_secs_f64() * 1000.0),
        Ok(Err(error)) if error.kind() != ErrorKind::TimedOut => return Err(error),
        _ => None,
    };
    Ok(PingReply { address, round_trip_ms })
}
