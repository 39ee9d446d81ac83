//! Serves the relay: over UDP on the port with the number of the node listener, and over the TLS
//! connections that this listener hands over. All of it runs on the relay's own runtime.

mod directory;
mod streams;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_proto::{bind_udp_socket, to_canonical_address};
use ceview_session::AddressedPrompt;
use ceview_tunnel::relay::{Hop, RelayServer};
use ceview_tunnel::{Output, PrivateKey};
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

use crate::state::SharedState;
use directory::CachedDirectory;
use streams::StreamEvent;
pub(crate) use streams::{RelayListener, Streams};

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Holds the queries of a reconnect storm. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
const MAX_DATAGRAM_SIZE: usize = 65_536;

/// Relays frames and never returns.
pub(crate) async fn serve(
    address: SocketAddr,
    mut streams: Streams,
    mut prompts: mpsc::Receiver<AddressedPrompt>,
    state: Arc<SharedState>,
) {
    let mut socket: Option<UdpSocket> = None;
    let mut bind_attempts = tokio::time::interval(BIND_RETRY_INTERVAL);
    let mut server = RelayServer::new(PrivateKey::from_bytes(rand::random()));
    let mut directory = CachedDirectory::new(&state);
    let (mut buffer, mut output) = (vec![0; MAX_DATAGRAM_SIZE], Output::default());
    loop {
        tokio::select! {
            // A controller without a UDP socket still relays over TLS.
            _ = bind_attempts.tick(), if socket.is_none() => socket = bind_socket(address),
            Some(received) = async { Some(socket.as_ref()?.recv_from(&mut buffer).await) } => {
                // An error concerns one datagram, and the nodes retransmit.
                let Ok((length, sender)) = received else { continue };
                let (sender, now) = (to_canonical_address(sender), Instant::now());
                server.handle_datagram(&mut directory, sender, &buffer[..length], now, &mut output);
            }
            Some(AddressedPrompt { node_id, endpoints, datagram }) = prompts.recv() => {
                let (node, now) = ((node_id, &*endpoints), Instant::now());
                server.send_to_node(node, address, &datagram, now, &mut output);
            }
            event = streams.next_event() => match event {
                StreamEvent::Frame(sender, frame) => {
                    let (hop, now) = (Hop::Tls(sender), Instant::now());
                    let node_id = server.handle_frame(&mut directory, hop, &frame, now, &mut output);
                    node_id.inspect(|&node_id| streams.record_authentication(sender, node_id, now));
                }
                StreamEvent::Closed(sender, node_id) => server.handle_stream_close(node_id, sender),
            },
        }
        output.iter_stream_commands().for_each(|command| streams.run_command(command));
        for transmit in output.iter_transmits() {
            let Some(socket) = &socket else { break };
            // Linux accepts an IPv4 destination on a dual-stack socket.
            let destination = transmit.destination;
            if let Err(error) = socket.send_to(transmit.contents, destination).await {
                tracing::trace!(%error, %destination, "cannot relay");
            }
        }
        output.clear();
        directory.remove_expired();
    }
}

fn bind_socket(address: SocketAddr) -> Option<UdpSocket> {
    let socket = bind_udp_socket(address).and_then(|socket| {
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        UdpSocket::from_std(socket)
    });
    let log_error = |error: &std::io::Error| tracing::warn!(%error, %address, "cannot bind the relay to UDP; nodes use TLS until the port is free");
    socket.inspect_err(log_error).ok()
}
