//! The relay's TLS connections, beside the control connections on the same port.

use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::time::Duration;

use ceview_proto::{HandshakeError, IdentityKeyPair, NodeConnector, tls};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::cluster::{Cluster, NODE_PORT, wait_until};

/// Node connections may take half of a limit this low.
const FILE_LIMIT: u64 = 512;

/// Returns the socket if the controller completes a TLS handshake for its relay.
fn connect_relay(cluster: &Cluster) -> Option<TcpStream> {
    let trust_anchors = cluster.load_config().parse_trust_anchors().unwrap();
    let config = tls::build_client_config(&trust_anchors, "ceview-relay/1").unwrap();
    let client = rustls::ClientConnection::new(config.into(), tls::get_controller_name());
    let mut socket = TcpStream::connect((cluster.get_ip(0), NODE_PORT)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    client.unwrap().complete_io(&mut socket).ok().map(|_| socket)
}

fn connect_node(cluster: &Cluster) -> Result<(), HandshakeError> {
    let connector = NodeConnector::new(&cluster.load_config().parse_trust_anchors().unwrap())?;
    cluster.runtime.block_on(async {
        let socket = tokio::net::TcpStream::connect((cluster.get_ip(0), NODE_PORT)).await.unwrap();
        connector.connect(socket, &IdentityKeyPair::from_seed([1; 32])).await.map(drop)
    })
}

#[test]
fn relay_connections_leave_descriptors_for_control_connections() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    let limit = Rlimit { current: Some(FILE_LIMIT), maximum: Some(FILE_LIMIT) };
    // SAFETY: the closure makes one system call, and allocates nothing.
    cluster.spawn_with(0, |command| unsafe {
        command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?));
    });
    cluster.wait_until_healthy();
    wait_until("the controller serves nodes", || connect_node(&cluster).ok());

    let relay_sockets = Vec::from_iter((0..300).filter_map(|_| connect_relay(&cluster)));
    assert!(relay_sockets.len() >= FILE_LIMIT as usize / 2, "count={}", relay_sockets.len());

    let is_logged = || cluster.read_log(0).contains("open_file_limit=512").then_some(());
    wait_until("the controller warns of its open-file limit", is_logged);
    connect_node(&cluster).unwrap();
}
