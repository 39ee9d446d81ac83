//! Serves the relay: over UDP on the port with the number of the node listener, and over the TLS
//! connections that this listener hands over. All of it runs on the relay's own runtime.

mod directory;
mod sources;
mod streams;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::ConnectionCheckRequest;
use ceview_proto::{NeighborFilter, UdpClient, UdpListener, bind_udp_socket};
use ceview_session::AddressedCheckRequest;
use ceview_tunnel::relay::{Hop, RelayServer};
use ceview_tunnel::{Output, PrivateKey};
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use crate::state::SharedState;
use directory::CachedDirectory;
use sources::SourceTable;
use streams::StreamEvent;
pub(crate) use streams::{RelayListener, Streams};

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Holds the queries of a reconnect storm. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
/// Holds a round of check requests. The kernel lowers it to `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 1 << 20;
const MAX_DATAGRAM_SIZE: usize = 65_536;
/// How often the relay tries to read the state while frames wait for it.
const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Relays frames and never returns.
pub(crate) async fn serve(
    address: SocketAddr,
    mut streams: Streams,
    mut check_requests: mpsc::Receiver<AddressedCheckRequest>,
    state: Arc<SharedState>,
) {
    let mut socket: Option<UdpListener> = None;
    let (mut sources, neighbors) = (SourceTable::new(Instant::now()), NeighborFilter::default());
    let mut bind_attempts = tokio::time::interval(BIND_RETRY_INTERVAL);
    let mut server = RelayServer::new(PrivateKey::from_bytes(rand::random()));
    let mut directory = CachedDirectory::new(&state);
    let (mut buffer, mut output) = (vec![0; MAX_DATAGRAM_SIZE], Output::default());
    let mut deferral_polls = tokio::time::interval(DEFERRAL_POLL_INTERVAL);
    deferral_polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let mut udp_sender = None;
        tokio::select! {
            // A controller without a UDP socket still relays over TLS.
            _ = bind_attempts.tick(), if socket.is_none() => socket = bind_socket(address),
            Some(received) = async { Some(socket.as_ref()?.receive_from(&mut buffer).await) } => {
                // An error concerns one datagram, and the nodes retransmit.
                let Ok((length, sender)) = received else { continue };
                let (hop, frame, now) = (Hop::Udp(sender.remote), &buffer[..length], Instant::now());
                let node_id = server.handle_frame(&mut directory, hop, frame, now, &mut output);
                if let Some(local_ip) = sender.local_ip {
                    sources.record_arrival(local_ip);
                    node_id.inspect(|_| sources.record_node(sender.remote, local_ip, now));
                }
                udp_sender = Some(sender);
            }
            Some(AddressedCheckRequest { node_id, endpoints, datagram }) = check_requests.recv() => {
                let (node, now) = ((node_id, &*endpoints), Instant::now());
                server.send_to_node(node, address, &datagram, now, &mut output);
            }
            _ = deferral_polls.tick(), if server.has_deferred_frames() => {
                if state.try_read().is_none() {
                    continue;
                }
                for (sender, frame) in server.take_deferred_frames(Instant::now()) {
                    handle_frame(&mut server, &mut directory, &mut streams, (sender, &frame), &mut output);
                }
            }
            event = streams.next_event() => match event {
                StreamEvent::Frame(sender, frame) => {
                    streams.get_local_ip(sender).inspect(|&ip| sources.record_arrival(ip));
                    let frame = (Hop::Tls(sender), &*frame);
                    handle_frame(&mut server, &mut directory, &mut streams, frame, &mut output);
                }
                StreamEvent::Closed(sender, node_id) => server.handle_stream_close(node_id, sender),
            },
        }
        output.iter_stream_commands().for_each(|command| streams.run_command(command));
        for transmit in output.iter_transmits() {
            let Some(socket) = &socket else { break };
            let remote = transmit.destination;
            for datagram in transmit.iter_datagrams() {
                // A send that waited would delay every other node's frames and check requests.
                let send_from = |local_ip| {
                    if neighbors.admit_send(socket, remote.ip(), datagram.len())
                        && let Err(error) =
                            socket.try_send_to(datagram, UdpClient { remote, local_ip })
                    {
                        tracing::trace!(%error, %remote, "cannot relay");
                    }
                };
                match udp_sender.filter(|sender| sender.remote == remote) {
                    _ if !address.ip().is_unspecified() => send_from(None),
                    Some(sender) => send_from(sender.local_ip),
                    // A directly reachable node accepts a check request from any address.
                    None if ConnectionCheckRequest::has_type(datagram) => {
                        send_from(sources.find_dialed_ip(remote))
                    }
                    None => sources.select_sources(remote, Instant::now()).for_each(send_from),
                }
            }
        }
        output.clear();
        directory.remove_expired();
    }
}

fn handle_frame(
    server: &mut RelayServer,
    directory: &mut CachedDirectory<'_>,
    streams: &mut Streams,
    (sender, frame): (Hop, &[u8]),
    output: &mut Output,
) {
    let now = Instant::now();
    let node_id = server.handle_frame(directory, sender, frame, now, output);
    if let (Some(node_id), Hop::Tls(address)) = (node_id, sender) {
        streams.record_authentication(address, node_id, now);
    }
}

fn bind_socket(address: SocketAddr) -> Option<UdpListener> {
    let socket = bind_udp_socket(address).and_then(|socket| {
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        UdpListener::new(UdpSocket::from_std(socket)?)
    });
    let log_error = |error: &std::io::Error| tracing::warn!(%error, %address, "cannot bind the relay to UDP; nodes use TLS until the port is free");
    socket.inspect_err(log_error).ok()
}
