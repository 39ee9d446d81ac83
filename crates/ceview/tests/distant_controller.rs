//! A node whose round trip to the controllers is longer than half a second.

mod support;

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_agent::platform::{
    ByteStream, DatagramSocket, DiskWrite, OperatingSystem, Platform, StreamListener,
};
use ceview_agent::{Host, NodeConfig, Refusal};
use ceview_model::control::PeerTarget;
use ceview_proto::SegmentSize;
use futures::future::BoxFuture;
use rustix::process::Signal;
use support::{ALLOW_ALL, Cluster, send_signal};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const ROUND_TRIP_TIME: Duration = Duration::from_millis(900);

/// What the distance to the controllers delays.
enum SlowLink {
    Handshake,
    /// Only the bytes from a controller, as behind a proxy or a modem that terminates TCP.
    Payload,
}

/// Forwards one connection to `remote`, and delays the bytes from there by `ROUND_TRIP_TIME`.
async fn forward_with_delay(listener: TcpListener, remote: SocketAddr) -> io::Result<()> {
    let (mut node_reader, mut node_writer) = listener.accept().await?.0.into_split();
    let (mut reader, mut writer) = TcpStream::connect(remote).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut writer).await });
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let _ = sender.send((Instant::now() + ROUND_TRIP_TIME, buffer[..length].to_vec()));
        }
    });
    while let Some((due_at, bytes)) = receiver.recv().await {
        tokio::time::sleep_until(due_at.into()).await;
        node_writer.write_all(&bytes).await?;
    }
    Ok(())
}

impl Platform for SlowLink {
    fn bind_udp(&self, address: SocketAddr, port: u16) -> io::Result<Box<dyn DatagramSocket>> {
        OperatingSystem.bind_udp(address, port)
    }

    fn resolve_host<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        OperatingSystem.resolve_host(address)
    }

    fn connect_tcp(
        &self,
        source: Option<IpAddr>,
        remote: SocketAddr,
        segment_size: SegmentSize,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            if let Self::Handshake = self {
                tokio::time::sleep(ROUND_TRIP_TIME).await;
                return OperatingSystem.connect_tcp(source, remote, segment_size).await;
            }
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let address = listener.local_addr()?;
            tokio::spawn(forward_with_delay(listener, remote));
            OperatingSystem.connect_tcp(source, address, segment_size).await
        })
    }

    fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>> {
        OperatingSystem.listen_tcp(address)
    }

    fn schedule_write(&self, write: DiskWrite) -> DiskWrite {
        write
    }
}

/// An earlier refusal would precede every answer that names a new owner of the address.
#[test]
fn retired_address_is_refused_only_once_a_controller_could_have_answered() {
    let cluster = Cluster::start(1);
    cluster.run_ok(&["settings", "set", "drain=100ms"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut config = NodeConfig::new("gateway", Some(cluster.create_token("tag:gateway").into()));
    (config.listen, config.platform) =
        ((Ipv4Addr::LOCALHOST, 0).into(), Arc::new(SlowLink::Handshake));
    let host = runtime.block_on(async { Host::open(&cluster.get_path("host")) }).unwrap();
    let node = runtime.block_on(host.start_node(config)).unwrap();
    runtime.block_on(node.wait_until_forwarding()).unwrap();
    let retired_address = node.get_state().addresses.unwrap().active();
    cluster.submit_change(&["renumber", "100.64.0.0/10"], "complete");

    send_signal(cluster.get_controller_pid(0), Signal::STOP);
    let started_at = Instant::now();
    let result = runtime.block_on(node.resolve(PeerTarget::Address(retired_address)));
    let elapsed = started_at.elapsed();
    assert_eq!(result, Err(Refusal::AddressRetired));
    assert!(elapsed > ROUND_TRIP_TIME, "elapsed={elapsed:?}");
}

#[test]
fn first_lookup_finds_the_new_owner_of_a_retired_address_behind_a_fast_handshake() {
    let cluster = Cluster::start(1);
    cluster.run_ok(&["settings", "set", "drain=100ms"]);
    cluster.apply_policy(ALLOW_ALL, "complete");
    let _agents = ["former", "successor"].map(|name| cluster.start_agent(name, &[]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut config = NodeConfig::new("gateway", Some(cluster.create_token("tag:gateway").into()));
    (config.listen, config.platform) =
        ((Ipv4Addr::LOCALHOST, 0).into(), Arc::new(SlowLink::Payload));
    let host = runtime.block_on(async { Host::open(&cluster.get_path("host")) }).unwrap();
    let node = runtime.block_on(host.start_node(config)).unwrap();
    runtime.block_on(node.wait_until_forwarding()).unwrap();
    let address = runtime.block_on(node.resolve(PeerTarget::Name("former".into()))).unwrap();
    cluster.submit_change(&["renumber", "--node", "former=10.10.9.1"], "complete");
    cluster.submit_change(&["renumber", "--node", &format!("successor={address}")], "complete");

    assert_eq!(runtime.block_on(node.resolve(PeerTarget::Address(address))), Ok(address));
}
