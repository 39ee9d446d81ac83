//! Exchanges handshakes and packets with wireguard-go, in a network namespace.

#[allow(dead_code, unused_imports, reason = "this test uses a part of the module")]
#[path = "data_plane/support/mod.rs"]
mod support;

use std::io::Write;
use std::net::UdpSocket;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use base64::prelude::{BASE64_STANDARD, Engine};
use ceview_model::{Endpoints, WireguardKey};
use ceview_tunnel::{Context, Output, PrivateKey};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use support::packets::{build_echo_reply, build_udp};
use support::{ECHO_PORT, Network, Node, get_old_address, millis, seconds};

const WIREGUARD_PORT: u16 = 51_820;
const NODE_PORT: u16 = 51_821;
const CLIENT_PORT: u16 = 40_000;

fn run_command(command_line: &str) -> bool {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).stdout(Stdio::null()).stderr(Stdio::null()).status().unwrap().success()
}

/// Plays node 1, and knows one key of node 0.
struct WireguardGo(Child);

impl WireguardGo {
    fn start(private_key: &PrivateKey, peer_key: WireguardKey) -> Self {
        // The name of the control socket is global, unlike the interface.
        let name = format!("cv{:08x}", rand::random::<u32>());
        let mut command = Command::new("wireguard-go");
        command.args(["--foreground", &name]).stdout(Stdio::null()).stderr(Stdio::null());
        let process = Self(command.spawn().expect("wireguard-go is installed"));
        let mut key_file = tempfile::NamedTempFile::new().unwrap();
        key_file.write_all(BASE64_STANDARD.encode(private_key.as_bytes()).as_bytes()).unwrap();
        let configure = format!(
            "wg set {name} listen-port {WIREGUARD_PORT} private-key {} peer {peer_key} \
             endpoint 127.0.0.1:{NODE_PORT} allowed-ips {}/32",
            key_file.path().display(),
            get_old_address(0),
        );
        let deadline = Instant::now() + seconds(30);
        while !run_command(&configure) {
            assert!(Instant::now() < deadline, "timed out: {configure}");
            std::thread::sleep(millis(20));
        }
        assert!(run_command(&format!("ip address add {}/16 dev {name}", get_old_address(1))));
        assert!(run_command(&format!("ip link set {name} up")));
        process
    }
}

impl Drop for WireguardGo {
    fn drop(&mut self) {
        // Unlike SIGKILL, this lets it remove its control socket.
        let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let _ = self.0.wait();
    }
}

/// Sends `packet`, runs `node` for up to 10 ms, and returns the packets that it delivered.
fn drive_node(node: &mut Node, socket: &UdpSocket, packet: Option<&[u8]>) -> Vec<Vec<u8>> {
    let (mut buffer, mut output) = ([0; 2048], Output::default());
    let received = socket.recv_from(&mut buffer);
    let context = &mut Context { view: &node.view, now: Instant::now(), output: &mut output };
    if let Ok((length, source)) = received {
        node.data_plane.handle_datagram(context, source, &buffer[..length]);
    }
    if let Some(packet) = packet {
        node.data_plane.handle_packet(context, packet);
    }
    node.data_plane.handle_timeout(context);
    while node.data_plane.has_handshake_work() {
        node.data_plane.step_handshake(context);
    }
    for transmit in output.iter_transmits() {
        for datagram in transmit.iter_datagrams() {
            socket.send_to(datagram, transmit.destination).unwrap();
        }
    }
    output.iter_packets().map(<[u8]>::to_vec).collect()
}

fn exchange_echoes(key_index: usize, is_node_initiator: bool) {
    // SAFETY: a new network namespace changes no file descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.expect("the test runs as root");
    assert!(run_command("ip link set lo up"));
    let mut network = Network::new(rand::random(), 2);
    let direct = vec![([127, 0, 0, 1], WIREGUARD_PORT).into()];
    network[1].endpoints = Arc::new(Endpoints { direct, ..Endpoints::default() });
    network.add_peer(0, 1);
    let [_, switch, _] = network.generate_key(0);
    network.apply(0, vec![switch]);
    let node_key = network[0].private_keys[key_index].public_key();
    let _wireguard = WireguardGo::start(&network[1].private_keys[0], node_key);

    let socket = UdpSocket::bind(("127.0.0.1", NODE_PORT)).unwrap();
    socket.set_read_timeout(Some(millis(10))).unwrap();
    let (kernel_port, node_port) =
        if is_node_initiator { (ECHO_PORT, CLIENT_PORT) } else { (CLIENT_PORT, ECHO_PORT) };
    let (kernel_end, node_end) =
        ((get_old_address(1), kernel_port), (get_old_address(0), node_port));
    let kernel_socket = UdpSocket::bind(kernel_end).unwrap();
    kernel_socket.connect(node_end).unwrap();
    kernel_socket.set_nonblocking(true).unwrap();

    let (deadline, mut buffer) = (Instant::now() + seconds(30), [0; 2048]);
    for length in [1, 15, 16, 17, 500, 1252] {
        let payload = vec![length as u8; length];
        let mut outbound = is_node_initiator.then(|| build_udp(node_end, kernel_end, &payload));
        if !is_node_initiator {
            kernel_socket.send(&payload).unwrap();
        }
        let echoed = loop {
            assert!(Instant::now() < deadline, "timed out at length={length}");
            let packet = drive_node(&mut network[0], &socket, outbound.take().as_deref()).pop();
            let received = kernel_socket.recv(&mut buffer).ok().map(|length| &buffer[..length]);
            match (is_node_initiator, packet, received) {
                (true, Some(reply), _) => break reply[28..].to_vec(),
                (true, _, Some(request)) => drop(kernel_socket.send(request).unwrap()),
                (false, Some(request), _) => outbound = build_echo_reply(&request),
                (false, _, Some(reply)) => break reply.to_vec(),
                (_, None, None) => {}
            }
        };
        assert_eq!(echoed, payload);
    }
    assert_eq!(network[0].get_status(1, Instant::now()).local_key, node_key);
}

#[test]
#[ignore = "needs root, wireguard-go and wireguard-tools"]
fn wireguard_go_interoperates_in_both_roles_on_both_keys() {
    for (key_index, is_node_initiator) in [(0, true), (0, false), (1, true), (1, false)] {
        // The namespace belongs to the thread, and ends with it.
        let result =
            std::thread::spawn(move || exchange_echoes(key_index, is_node_initiator)).join();
        assert!(result.is_ok(), "key_index={key_index} is_node_initiator={is_node_initiator}");
    }
}
