//! Answers a device's DNS queries to the gateway's address, over UDP and TCP.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ceview_stack::{Stack, TcpStream};
use ceview_tunnel::DEFAULT_MTU;
use etherparse::PacketBuilder;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

use super::device::{Device, LastHop};
use super::lan::TIME_TO_LIVE;
use crate::PacketBatch;
use crate::apps::{Transport, add_length_prefix, build_client_response, build_dns_response};

pub(super) const DNS_PORT: u16 = 53;
/// A query waits for its peering or its upstream server. A further one displaces the oldest, so that
/// the names of known peers are always answered.
const MAX_PENDING_QUERY_COUNT: usize = 1024;
/// Further connections wait in the listener's backlog.
const MAX_CONNECTION_COUNT: usize = 64;
const SEGMENT_QUEUE_LENGTH: usize = 256;
/// A connection is closed after this time without a query, or without progress of a response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The TCP stack is dropped after this time without a segment.
const STACK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Nameserver {
    /// The tasks of the UDP queries, oldest first.
    queries: Mutex<VecDeque<AbortHandle>>,
    /// The input of the TCP stack, which exists only while the device uses it.
    segments: Mutex<Option<mpsc::Sender<Vec<u8>>>>,
}

impl Device {
    async fn build_dns_response(&self, query: &[u8], transport: Transport) -> Option<Vec<u8>> {
        match &self.last_hop {
            LastHop::Lan(_) => build_dns_response(query, self).await,
            LastHop::Client(_, servers) => {
                build_client_response(query, self, servers, transport).await
            }
        }
    }

    /// Must run inside the runtime.
    pub(super) fn handle_dns_datagram(self: &Arc<Self>, query: Vec<u8>, port: u16) {
        let device = self.clone();
        let task = tokio::spawn(async move {
            let response = device.build_dns_response(&query, Transport::Udp).await?;
            let ((source, destination), mut reply) = (device.last_hop.get_addresses(), Vec::new());
            let builder = PacketBuilder::ipv4(source.octets(), destination.octets(), TIME_TO_LIVE);
            builder.udp(DNS_PORT, port).write(&mut reply, &response).ok()?;
            device.last_hop.send_packets(&reply[..].into(), |_| Some(()));
            Some(())
        });
        let mut queries = self.nameserver.queries.lock();
        queries.retain(|query| !query.is_finished());
        let is_full = queries.len() == MAX_PENDING_QUERY_COUNT;
        queries.pop_front_if(|_| is_full).inspect(AbortHandle::abort);
        queries.push_back(task.abort_handle());
    }

    /// Must run inside the runtime. A full queue drops `packet`.
    pub(super) fn handle_dns_segment(self: &Arc<Self>, packet: Vec<u8>) {
        let mut segments = self.nameserver.segments.lock();
        segments.take_if(|sender| sender.is_closed());
        let sender = segments.get_or_insert_with(|| {
            let (sender, receiver) = mpsc::channel(SEGMENT_QUEUE_LENGTH);
            tokio::spawn(self.clone().run_dns_stack(receiver));
            sender
        });
        let _ = sender.try_send(packet);
    }

    async fn run_dns_stack(
        self: Arc<Self>,
        mut segments: mpsc::Receiver<Vec<u8>>,
    ) -> io::Result<()> {
        let (stack, mut driver) = Stack::new(DEFAULT_MTU);
        let (listener, mut connections) = (stack.listen(DNS_PORT)?, JoinSet::new());
        let (mut output, mut stop) = (Vec::new(), std::pin::pin!(self.node.wait_until_stopped()));
        loop {
            tokio::select! {
                _ = &mut stop => return Ok(()),
                segment = timeout(STACK_TIMEOUT, segments.recv()) => match segment {
                    Ok(Some(segment)) => driver.handle_packets([&segment[..]]),
                    Ok(None) | Err(_) => return Ok(()),
                },
                () = poll_fn(|it| driver.poll_transmit(it, &mut output, SEGMENT_QUEUE_LENGTH)) => {
                    let mut batch = PacketBatch::default();
                    output.drain(..).for_each(|packet| batch.push(&packet));
                    self.last_hop.send_packets(&batch, |_| Some(()));
                }
                stream = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => {
                    connections.spawn(self.clone().serve_dns_connection(stream?));
                }
                Some(_) = connections.join_next() => {}
            }
        }
    }

    async fn serve_dns_connection(self: Arc<Self>, mut stream: TcpStream) -> io::Result<()> {
        while let Ok(Ok(length)) = timeout(CONNECTION_TIMEOUT, stream.read_u16()).await {
            let mut query = vec![0; length.into()];
            timeout(CONNECTION_TIMEOUT, stream.read_exact(&mut query)).await??;
            let Some(response) = self.build_dns_response(&query, Transport::Tcp).await else {
                break;
            };
            timeout(CONNECTION_TIMEOUT, stream.write_all(&add_length_prefix(&response))).await??;
        }
        timeout(CONNECTION_TIMEOUT, stream.shutdown()).await?
    }
}
