//! UDP clients and services behind agents, while addresses change their owners.

mod app_support;
mod support;

use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::Duration;

use app_support::*;
use rustix::process::Signal;
use support::{Agent, Cluster, allocate_address, send_signal, wait_until};

/// A client node, and the nodes `first` and `second`, which each expose a service on UDP port 7.
struct Mesh {
    client: Agent,
    _servers: [Agent; 2],
    cluster: Cluster,
    services: [UdpSocket; 2],
    socks: SocketAddr,
    /// Leads to `first`.
    forward: SocketAddr,
}

struct Client {
    socket: UdpSocket,
    datagram: Vec<u8>,
    _control: Option<TcpStream>,
}

fn bind_service(address: SocketAddr) -> UdpSocket {
    let service = UdpSocket::bind(address).unwrap();
    service.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    service
}

impl Mesh {
    fn start() -> Self {
        let cluster = Cluster::start(1);
        cluster.apply_policy(&build_policy(&["udp:7"]), "complete");
        let services = [(); 2].map(|()| bind_service(allocate_address()));
        let [first, second] = [("first", 0), ("second", 1)].map(|(name, index)| {
            let expose = format!("--expose=udp:7={}", services[index].local_addr().unwrap());
            let token = format!("--token={}", cluster.create_token("tag:server"));
            let agent = cluster.spawn_agent(name, &[&expose, &token]);
            agent.wait_until_forwarding();
            agent
        });
        let [socks, forward] = [(); 2].map(|()| allocate_address());
        let flags = [format!("--socks5={socks}"), format!("--forward=udp:{forward}=first:7")];
        let client = cluster.start_agent("client", &flags.each_ref().map(String::as_str));
        Self { client, _servers: [first, second], cluster, services, socks, forward }
    }

    fn connect_forward(&self) -> Client {
        Client { socket: connect_udp(self.forward), datagram: b"pallet".into(), _control: None }
    }

    fn connect_socks(&self, host: &str) -> Client {
        let (control, relay) =
            request_socks(self.socks, SOCKS_UDP_ASSOCIATE, "0.0.0.0", 0).unwrap();
        let datagram = [&[0; 3][..], &encode_socks_address(host, 7), b"pallet"].concat();
        Client { socket: connect_udp(relay), datagram, _control: Some(control) }
    }

    fn move_node(&self, name: &str, address: &str) {
        self.cluster
            .submit_change(&["renumber", "--node", &format!("{name}={address}")], "complete");
    }

    /// Moves node `from` away, and gives its address to node `to`.
    fn reassign_address(&self, from: &str, to: &str) {
        let address = get_address(&self.cluster, from).to_string();
        self.move_node(from, "10.10.9.9");
        self.move_node(to, &address);
    }
}

impl Client {
    /// Has `service` answer one datagram, and returns the source that it saw.
    #[track_caller]
    fn exchange_with(&self, service: &UdpSocket) -> SocketAddr {
        self.socket.send(&self.datagram).unwrap();
        let (_, source) = service.recv_from(&mut [0; 8]).unwrap();
        service.send_to(b"reply", source).unwrap();
        let mut reply = [0; 64];
        let length = self.socket.recv(&mut reply).unwrap();
        assert!(reply[..length].ends_with(b"reply"));
        source
    }
}

#[test]
fn flows_keep_their_source_and_their_replies_when_the_server_takes_the_clients_address() {
    let mesh = Mesh::start();
    let address = get_address(&mesh.cluster, "first").to_string();
    let clients =
        [mesh.connect_forward(), mesh.connect_socks("first"), mesh.connect_socks(&address)];
    let list_sources = || clients.each_ref().map(|it| it.exchange_with(&mesh.services[0]));
    let sources = list_sources();
    mesh.reassign_address("client", "first");
    assert_eq!(list_sources(), sources);
}

#[test]
fn socks_flow_keeps_its_peer_and_a_new_one_reaches_the_next_owner() {
    let mesh = Mesh::start();
    let [first, second] = &mesh.services;
    let address = get_address(&mesh.cluster, "first").to_string();
    let [paused, continuous, late] = [(); 3].map(|()| mesh.connect_socks(&address));
    mesh.connect_socks("second").exchange_with(second);
    paused.exchange_with(first);
    continuous.exchange_with(first);
    mesh.move_node("first", "10.10.9.9");
    continuous.exchange_with(first);
    mesh.move_node("second", &address);
    continuous.exchange_with(first);
    paused.exchange_with(first);
    late.exchange_with(second);
}

#[test]
fn socks_flow_follows_its_name_to_another_node() {
    let mesh = Mesh::start();
    let client = mesh.connect_socks("first");
    client.exchange_with(&mesh.services[0]);
    for (name, new_name) in [("first", "spare"), ("second", "first")] {
        mesh.cluster.run_ok(&["node", "rename", name, new_name]);
    }
    mesh.client.wait_for_status(|status| status["peers"].to_string().contains("spare"));
    client.exchange_with(&mesh.services[1]);
}

#[test]
fn draining_socks_flows_follow_their_name_to_another_node() {
    let mesh = Mesh::start();
    let [early, late] = [(); 2].map(|()| mesh.connect_socks("first"));
    let source = early.exchange_with(&mesh.services[0]);
    // The second reload puts another draining process between the associations and the node.
    mesh.client.reload();
    mesh.client.reload();
    assert_eq!(early.exchange_with(&mesh.services[0]), source);
    late.exchange_with(&mesh.services[0]);
    for (name, new_name) in [("first", "spare"), ("second", "first")] {
        mesh.cluster.run_ok(&["node", "rename", name, new_name]);
    }
    mesh.client.wait_for_status(|status| status["peers"].to_string().contains("spare"));
    early.exchange_with(&mesh.services[1]);
    late.exchange_with(&mesh.services[1]);
}

#[test]
fn socks_flow_outlasts_the_rename_of_its_peer_and_needs_no_controller() {
    let mesh = Mesh::start();
    let client = mesh.connect_socks("first");
    let source = client.exchange_with(&mesh.services[0]);
    mesh.cluster.run_ok(&["node", "rename", "first", "spare"]);
    mesh.client.wait_for_status(|status| status["peers"].to_string().contains("spare"));
    let exchange = || assert_eq!(client.exchange_with(&mesh.services[0]), source);
    let controller_pid = mesh.cluster.get_controller_pid(0);
    let max_gap = measure_max_gap(exchange, || {
        send_signal(controller_pid, Signal::STOP);
        std::thread::sleep(MAX_GAP);
    });
    send_signal(controller_pid, Signal::CONT);
    assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");

    mesh.cluster.run_ok(&["node", "rename", "second", "first"]);
    mesh.services[1].set_nonblocking(true).unwrap();
    let has_reached_second = || {
        client.socket.send(&client.datagram).unwrap();
        mesh.services[1].recv(&mut [0; 8]).is_ok()
    };
    wait_until(has_reached_second, |&it| it);
}

#[test]
fn forward_resolves_its_name_again_after_its_peering_has_ended() {
    let mesh = Mesh::start();
    let client = mesh.connect_forward();
    client.exchange_with(&mesh.services[0]);
    mesh.connect_socks("second").exchange_with(&mesh.services[1]);
    mesh.reassign_address("first", "second");
    for tag in ["tag:maintenance", "tag:server"] {
        mesh.cluster.submit_change(&["node", "tag", "first", tag], "complete");
        let has_peer = |status: &serde_json::Value| status["peers"].to_string().contains("first");
        mesh.client.wait_for_status(|status| tag == "tag:server" || !has_peer(status));
    }
    mesh.services.iter().for_each(|service| service.set_nonblocking(true).unwrap());
    let list_deliveries = || {
        client.socket.send(&client.datagram).unwrap();
        mesh.services.each_ref().map(|service| service.recv(&mut [0; 8]).is_ok())
    };
    assert_eq!(wait_until(list_deliveries, |it| it.contains(&true)), [true, false]);
}

#[test]
fn restarted_service_gets_the_first_datagram() {
    let mut mesh = Mesh::start();
    let (client, address) = (mesh.connect_forward(), mesh.services[0].local_addr().unwrap());
    client.exchange_with(&mesh.services[0]);
    mesh.services[0] = bind_service(allocate_address());
    client.socket.send(b"refused").unwrap();
    std::thread::sleep(Duration::from_millis(500));
    let service = bind_service(address);
    client.socket.send(b"first").unwrap();
    wait_until(|| service.recv(&mut [0; 8]).unwrap(), |&length| length == b"first".len());
}
