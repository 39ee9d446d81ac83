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
use support::{Cluster, send_signal};

const ROUND_TRIP_TIME: Duration = Duration::from_millis(900);

/// Delays each TCP handshake, from which a node takes the round-trip time.
struct SlowHandshakes;

impl Platform for SlowHandshakes {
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
            tokio::time::sleep(ROUND_TRIP_TIME).await;
            OperatingSystem.connect_tcp(source, remote, segment_size).await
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
    (config.listen, config.platform) = ((Ipv4Addr::LOCALHOST, 0).into(), Arc::new(SlowHandshakes));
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
