//! Ordinary clients and servers behind agents, with one process for each node.

mod app_support;
mod support;

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use app_support::*;
use rustix::process::Signal;
use support::{
    Agent, Cluster, allocate_address, exchange_echo, send_signal, start_echo_server, wait_until,
};

const SOCKS_GENERAL_FAILURE: u8 = 1;
const SOCKS_NOT_ALLOWED: u8 = 2;
const SOCKS_NETWORK_UNREACHABLE: u8 = 3;
const SOCKS_HOST_UNREACHABLE: u8 = 4;
const SOCKS_CONNECTION_REFUSED: u8 = 5;

/// A client node with every service, and a server node that echoes on TCP and UDP port 7.
struct Mesh {
    client: Agent,
    server: Agent,
    cluster: Cluster,
    socks: SocketAddr,
    http: SocketAddr,
    dns: SocketAddr,
    /// Forwards TCP and UDP to the echo port.
    forward: SocketAddr,
    /// Forwards TCP to port 80.
    service_forward: SocketAddr,
    /// Accepts the connections to TCP port 80 of the server.
    service: TcpListener,
}

impl Mesh {
    fn start(services: &[&str]) -> Self {
        let cluster = Cluster::start(1);
        cluster.apply_policy(&build_policy(services), "complete");
        let service = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = cluster.start_agent(
            "server",
            &[
                &format!("--expose=tcp:7={}", start_echo_server()),
                &format!("--expose=udp:7={}", start_udp_echo_server()),
                &format!("--expose=tcp:80={}", service.local_addr().unwrap()),
            ],
        );
        let [socks, http, dns, forward, service_forward] = [(); 5].map(|()| allocate_address());
        let client = cluster.start_agent(
            "client",
            &[
                &format!("--socks5={socks}"),
                &format!("--http-proxy={http}"),
                &format!("--dns={dns}"),
                &format!("--forward=tcp:{forward}=server:7"),
                &format!("--forward=udp:{forward}=server:7"),
                &format!("--forward=tcp:{service_forward}=server:80"),
            ],
        );
        Self { client, server, cluster, socks, http, dns, forward, service_forward, service }
    }

    /// Returns the client's and the server's end of a connection to port 80.
    fn connect_to_service(&self) -> (TcpStream, TcpStream) {
        let client = connect_through_socks(self.socks, "server", 80).unwrap();
        let server = self.service.accept().unwrap().0;
        server.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        (client, server)
    }

    /// Returns the whole response to a CONNECT request that fails.
    fn read_http_refusal(&self, target: &str) -> String {
        send_http_request(self.http, &format!("CONNECT {target} HTTP/1.1\r\n\r\n"))
    }

    fn run_ping(&self, arguments: &[&str]) -> std::process::Output {
        let data_directory = self.client.data_directory.to_str().unwrap();
        self.cluster.run_command(&[&["ping", "--data-dir", data_directory], arguments].concat())
    }

    /// Returns the response code and the address in the answer to an A query for `label`.
    fn query_dns(&self, label: &str) -> (u8, Option<Ipv4Addr>) {
        let header = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0";
        let query =
            [&header[..], &[label.len() as u8], label.as_bytes(), b"\0\0\x01\0\x01"].concat();
        let response = exchange_datagram(&connect_udp(self.dns), &query);
        let has_answer = response[7] == 1;
        (
            response[3] & 0xf,
            has_answer.then(|| Ipv4Addr::from(*response.last_chunk::<4>().unwrap())),
        )
    }
}

fn start_udp_echo_server() -> SocketAddr {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    std::thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok((length, source)) = socket.recv_from(&mut buffer) {
            let _ = socket.send_to(&buffer[..length], source);
        }
    });
    address
}

/// Does not retry, so a lost datagram fails the test.
fn exchange_datagram(socket: &UdpSocket, payload: &[u8]) -> Vec<u8> {
    socket.send(payload).unwrap();
    let mut reply = vec![0; 1 << 16];
    let length = socket.recv(&mut reply).unwrap();
    reply.truncate(length);
    reply
}

fn send_http_request(proxy: SocketAddr, request: &str) -> String {
    let (mut stream, mut response) = (connect_tcp(proxy), String::new());
    stream.write_all(request.as_bytes()).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

#[test]
fn tcp_connections_survive_all_three_changes_and_the_old_address_takes_no_new_one() {
    let mesh = Mesh::start(&["tcp:7"]);
    let old_address = get_address(&mesh.cluster, "server").to_string();
    let by_name = connect_through_socks(mesh.socks, "server", 7).unwrap();
    let by_address = connect_through_socks(mesh.socks, &old_address, 7).unwrap();
    let idle = connect_tcp(mesh.forward);
    exchange_echo(&idle).unwrap();
    assert_streams_survive(&[&by_name, &by_address], || {
        run_all_changes(&mesh.cluster, &build_policy(&["tcp:7", "tcp:80"]))
    });
    exchange_echo(&idle).unwrap();

    let refusal = connect_through_socks(mesh.socks, &old_address, 7).err();
    assert_eq!(refusal, Some(SOCKS_NETWORK_UNREACHABLE));
    let response = mesh.read_http_refusal(&format!("{old_address}:7"));
    assert!(
        response.starts_with("HTTP/1.1 410") && response.ends_with("address retired\n"),
        "{response}"
    );
    for host in ["server", &get_address(&mesh.cluster, "server").to_string()] {
        exchange_echo(&connect_through_socks(mesh.socks, host, 7).unwrap()).unwrap();
    }
}

#[test]
fn udp_flows_lose_no_datagram_in_all_three_changes() {
    let mesh = Mesh::start(&["udp:7"]);
    let old_address = get_address(&mesh.cluster, "server").to_string();
    let mut flows = vec![(connect_udp(mesh.forward), Vec::new())];
    let _controls = ["server", &old_address].map(|host| {
        let (control, relay) =
            request_socks(mesh.socks, SOCKS_UDP_ASSOCIATE, "0.0.0.0", 0).unwrap();
        flows.push((connect_udp(relay), [&[0; 3][..], &encode_socks_address(host, 7)].concat()));
        control
    });
    let exchange = || {
        for (socket, header) in &flows {
            // Half of these exceed the tunnel's MTU.
            let payload = generate_bytes(rand::random_range(16..2500));
            assert!(
                exchange_datagram(socket, &[&header[..], &payload].concat()).ends_with(&payload)
            );
        }
    };
    let max_gap = measure_max_gap(exchange, || {
        run_all_changes(&mesh.cluster, &build_policy(&["udp:7", "tcp:7"]))
    });
    assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");
    let largest = generate_bytes(65_507);
    assert!(exchange_datagram(&flows[0].0, &largest) == largest);
}

#[test]
fn name_that_waits_for_a_controller_delays_no_other_target_of_a_udp_association() {
    let mesh = Mesh::start(&["udp:7"]);
    let (_control, relay) = request_socks(mesh.socks, SOCKS_UDP_ASSOCIATE, "0.0.0.0", 0).unwrap();
    let socket = connect_udp(relay);
    let encode = |host| [&[0; 3][..], &encode_socks_address(host, 7), b"pallet"].concat();
    let exchange = || assert!(exchange_datagram(&socket, &encode("server")).ends_with(b"pallet"));
    let controller_pid = mesh.cluster.get_controller_pid(0);
    let max_gap = measure_max_gap(exchange, || {
        send_signal(controller_pid, Signal::STOP);
        socket.send(&encode("unpeered")).unwrap();
    });
    send_signal(controller_pid, Signal::CONT);
    assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");
}

/// Two names can resolve to one address, before and after a renumber gives it to another node.
#[test]
fn two_names_of_a_udp_association_never_share_a_flow() {
    let cluster = Cluster::start(1);
    cluster.apply_policy(&build_policy(&["udp:7"]), "complete");
    let (service, socks) = (UdpSocket::bind("127.0.0.1:0").unwrap(), allocate_address());
    service.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    let expose = format!("--expose=udp:7={}", service.local_addr().unwrap());
    let _server = cluster.start_agent("server", &[&expose]);
    let _client = cluster.start_agent("client", &[&format!("--socks5={socks}")]);
    let (_control, relay) = request_socks(socks, SOCKS_UDP_ASSOCIATE, "0.0.0.0", 0).unwrap();
    let socket = connect_udp(relay);
    let [first_source, second_source] = ["server", "server.ceview.internal"].map(|host| {
        socket.send(&[&[0; 3][..], &encode_socks_address(host, 7), b"pallet"].concat()).unwrap();
        service.recv_from(&mut [0; 8]).unwrap().1
    });
    assert_ne!(first_source, second_source);
}

#[test]
fn revoked_connection_stops_in_both_directions() {
    let mesh = Mesh::start(&["tcp:7", "tcp:80"]);
    let allowed = connect_through_socks(mesh.socks, "server", 7).unwrap();
    let (mut client, mut server) = mesh.connect_to_service();
    client.write_all(b"a").unwrap();
    server.write_all(b"b").unwrap();
    assert_eq!((read_array(&server).unwrap(), read_array(&client).unwrap()), (*b"a", *b"b"));

    mesh.cluster.apply_policy(&build_policy(&["tcp:7"]), "complete");
    let write_results = [&mut client, &mut server].map(|end| end.write_all(b"forbidden"));
    for (end, write_result) in [client, server].iter().zip(write_results) {
        // The kernel reports a reset once, to whichever call comes first.
        let error = read_array::<1>(end).unwrap_err();
        assert_eq!(write_result.err().unwrap_or(error).kind(), ErrorKind::ConnectionReset);
    }
    exchange_echo(&allowed).unwrap();
    wait_until(|| mesh.client.read_log(), |log| log.contains("denied by policy"));
}

#[test]
fn a_revoked_node_resets_its_own_connections() {
    let mesh = Mesh::start(&["tcp:7", "tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    client.write_all(b"a").unwrap();
    assert_eq!(read_array(&server).unwrap(), *b"a");
    mesh.cluster.submit_change(&["node", "revoke", "client"], "complete");
    assert_eq!(read_array::<1>(&client).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn refusals_name_their_reason() {
    let mesh = Mesh::start(&["tcp:7", "tcp:9"]);
    exchange_echo(&connect_through_socks(mesh.socks, "server", 7).unwrap()).unwrap();
    let test_cases = [
        ("server", 80, SOCKS_NOT_ALLOWED, "403", "denied by policy"),
        ("no-such-node", 7, SOCKS_NOT_ALLOWED, "403", "denied by policy, or no such node"),
        ("10.10.200.1", 7, SOCKS_NOT_ALLOWED, "403", "denied by policy, or no such node"),
        ("server", 9, SOCKS_CONNECTION_REFUSED, "502", "refused the connection"),
        ("example.com", 7, SOCKS_NETWORK_UNREACHABLE, "400", "not an IPv4 address, a node name"),
    ];
    for (host, port, expected_code, expected_status, expected_reason) in test_cases {
        assert_eq!(
            connect_through_socks(mesh.socks, host, port).err(),
            Some(expected_code),
            "{host}:{port}"
        );
        let response = mesh.read_http_refusal(&format!("{host}:{port}"));
        assert!(
            response[9..].starts_with(expected_status) && response.contains(expected_reason),
            "{response}"
        );
    }

    send_signal(mesh.server.get_pid(), Signal::STOP);
    mesh.cluster.run_ok(&["settings", "set", "grace=1s"]);
    mesh.cluster.submit_change(&["key", "rotate", "--all", "--deadline", "100ms"], "complete");
    mesh.client.wait_for_status(|status| status["peers"][0]["is_cut_off"] == true);
    assert_eq!(connect_through_socks(mesh.socks, "server", 7).err(), Some(SOCKS_HOST_UNREACHABLE));
    assert!(mesh.read_http_refusal("server:7").ends_with("peer cut off\n"));
}

#[test]
fn allowed_flow_to_a_reserved_or_revoked_node_is_not_blamed_on_the_policy() {
    let mesh = Mesh::start(&["tcp:7", "tcp:80"]);
    let path = mesh.cluster.get_path("inventory.csv");
    let rows = "name,address,tags\nspare,10.10.9.1,tag:server\nhidden,10.10.9.2,tag:payroll\n";
    std::fs::write(&path, rows).unwrap();
    mesh.cluster.run_ok(&["inventory", "import", path.to_str().unwrap()]);
    for host in ["spare", "10.10.9.1"] {
        assert_eq!(connect_through_socks(mesh.socks, host, 7).err(), Some(SOCKS_HOST_UNREACHABLE));
        let response = mesh.read_http_refusal(&format!("{host}:7"));
        assert!(
            response.contains("peer not enrolled") && !response.contains("policy"),
            "{response}"
        );
    }
    assert_eq!(mesh.read_http_refusal("hidden:7"), mesh.read_http_refusal("absent:7"));

    let (client, _server) = mesh.connect_to_service();
    mesh.cluster.submit_change(&["node", "revoke", "server"], "complete");
    assert_eq!(read_array::<1>(&client).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(mesh.read_http_refusal("server:7").ends_with("peer revoked\n"));
    let is_stop = |line: &&str| line.contains("connection stopped");
    for (agent, expected) in [(&mesh.client, "peer revoked"), (&mesh.server, "revoked")] {
        let find_line = || agent.read_log().lines().find(is_stop).map(str::to_owned);
        let line = wait_until(find_line, Option::is_some).unwrap();
        assert!(line.contains(expected) && !line.contains("policy"), "{line}");
    }
}

#[test]
fn refusals_wait_for_no_controller() {
    let mut mesh = Mesh::start(&["tcp:7"]);
    let old_address = get_address(&mesh.cluster, "server").to_string();
    mesh.cluster.submit_change(&["renumber", "100.64.0.0/10"], "complete");
    let assert_refused = |host: &str, expected_code| {
        let started_at = Instant::now();
        assert_eq!(connect_through_socks(mesh.socks, host, 7).err(), Some(expected_code));
        assert!(started_at.elapsed() < 2 * MAX_GAP, "host={host}");
    };
    send_signal(mesh.cluster.get_controller_pid(0), Signal::KILL);
    assert_refused(&old_address, SOCKS_NETWORK_UNREACHABLE);
    // A clean shutdown gives the lease up.
    send_signal(mesh.client.get_pid(), Signal::TERM);
    mesh.client.wait_for_exit();
    mesh.client.restart();
    mesh.client.wait_for_status(|status| status["stop_reason"] == "no_lease");
    // This request waits for the end of the agent's start.
    assert_eq!(connect_through_socks(mesh.socks, "server", 7).err(), Some(SOCKS_GENERAL_FAILURE));
    assert_refused("server", SOCKS_GENERAL_FAILURE);
}

#[test]
fn first_dial_to_the_new_owner_of_an_address_outlasts_a_silent_controller() {
    let mesh = Mesh::start(&["tcp:7"]);
    mesh.cluster.apply_policy(support::ALLOW_ALL, "complete");
    let address = get_address(&mesh.cluster, "server").to_string();
    connect_through_socks(mesh.socks, &address, 7).unwrap();
    let expose = format!("--expose=tcp:7={}", start_echo_server());
    let _successor = mesh.cluster.start_agent("successor", &[&expose]);
    for mapping in ["server=10.10.9.1", &format!("successor={address}")] {
        mesh.cluster.submit_change(&["renumber", "--node", mapping], "complete");
    }
    let controller_pid = mesh.cluster.get_controller_pid(0);
    send_signal(controller_pid, Signal::STOP);
    let dial = std::thread::spawn(move || connect_through_socks(mesh.socks, &address, 7));
    std::thread::sleep(MAX_GAP);
    send_signal(controller_pid, Signal::CONT);
    exchange_echo(&dial.join().unwrap().unwrap()).unwrap();
}

#[test]
fn half_close_backpressure_and_reset_reach_the_other_application() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (mut client, mut server) = mesh.connect_to_service();
    // The server reads nothing yet, so the writes have to block.
    let (request, mut sent_length) = (generate_bytes(64 << 20), 0);
    client.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    while let Ok(length) = client.write(&request[sent_length..]) {
        sent_length += length;
        assert!(sent_length < request.len(), "the agents buffered the whole request");
    }
    client.shutdown(Shutdown::Write).unwrap();
    let mut received = Vec::new();
    server.read_to_end(&mut received).unwrap();
    assert!(received == request[..sent_length]);
    server.write_all(b"reply").unwrap();
    drop(server);
    assert_eq!(std::io::read_to_string(client).unwrap(), "reply");

    let (mut client, server) = mesh.connect_to_service();
    client.write_all(b"unread").unwrap();
    server.peek(&mut [0]).unwrap();
    drop(server);
    assert_eq!(read_array::<1>(&client).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

/// Also sees a reset that follows the end of the stream, which a read does not.
#[track_caller]
fn wait_for_reset(stream: &TcpStream) {
    wait_until(|| stream.take_error().unwrap(), Option::is_some);
}

fn abort_stream(stream: TcpStream) {
    socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
}

/// Linux aborts a socket without an owner after about 5.5 min of a closed window.
#[test]
fn agent_keeps_its_socket_until_a_half_closed_reader_has_the_stream() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (mut client, mut server) = mesh.connect_to_service();
    client.shutdown(Shutdown::Write).unwrap();
    let response = generate_bytes(500_000);
    server.write_all(&response).unwrap();
    server.shutdown(Shutdown::Write).unwrap();
    wait_for_queued_stream(&client, response.len());
    let ends = [mesh.socks, client.local_addr().unwrap()].map(|it| format!(":{:04X}", it.port()));
    let find_closing_inode = || {
        std::fs::read_to_string("/proc/net/tcp").unwrap().lines().find_map(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            // CLOSE-WAIT or LAST-ACK.
            let is_closing = ["08", "09"].contains(&fields[3]);
            (fields[1].ends_with(&ends[0]) && fields[2].ends_with(&ends[1]) && is_closing)
                .then(|| fields[9].to_owned())
        })
    };
    wait_until(find_closing_inode, Option::is_some);
    std::thread::sleep(Duration::from_secs(1));
    assert_ne!(wait_until(find_closing_inode, Option::is_some).unwrap(), "0", "an orphan");
    let mut received = Vec::new();
    client.read_to_end(&mut received).unwrap();
    assert!(received == response);
}

#[test]
fn killed_agent_resets_a_service_connection_that_it_has_not_seen_open() {
    let mesh = Mesh::start(&["tcp:80"]);
    // A full accept queue delays the agent's connection until its SYN is retransmitted.
    socket2::SockRef::from(&mesh.service).listen(0).unwrap();
    let _queued = TcpStream::connect(mesh.service.local_addr().unwrap()).unwrap();
    let _client = connect_through_socks(mesh.socks, "server", 80).unwrap();
    send_signal(mesh.server.get_pid(), Signal::STOP);
    let [_, accepted] = [(); 2].map(|()| mesh.service.accept().unwrap().0);
    send_signal(mesh.server.get_pid(), Signal::KILL);
    assert_eq!(read_array::<1>(&accepted).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn response_survives_a_reset_before_the_agent_has_seen_the_connection_open() {
    let mesh = Mesh::start(&["tcp:80"]);
    // A full accept queue delays the agent's connection until its SYN is retransmitted.
    socket2::SockRef::from(&mesh.service).listen(0).unwrap();
    let _queued = TcpStream::connect(mesh.service.local_addr().unwrap()).unwrap();
    let client = connect_through_socks(mesh.socks, "server", 80).unwrap();
    send_signal(mesh.server.get_pid(), Signal::STOP);
    let [_, mut accepted] = [(); 2].map(|()| mesh.service.accept().unwrap().0);
    accepted.write_all(b"421 busy").unwrap();
    accepted.shutdown(Shutdown::Write).unwrap();
    wait_until_acknowledged(&accepted);
    abort_stream(accepted);
    send_signal(mesh.server.get_pid(), Signal::CONT);
    assert_complete_stream(&client, b"421 busy");
}

#[test]
fn connection_to_the_own_old_address_survives_its_retirement() {
    let cluster = Cluster::start(1);
    let socks = allocate_address();
    let expose = format!("--expose=tcp:7={}", start_echo_server());
    let _agent = cluster.start_agent("node", &[&expose, &format!("--socks5={socks}")]);
    let old_address = get_address(&cluster, "node").to_string();
    let arguments = ["renumber", "100.64.0.0/10", "--manual-retire"];
    let id = cluster.submit_change(&arguments, "enforced")["id"].to_string();
    let stream = connect_through_socks(socks, &old_address, 7).unwrap();
    let check_echo = || (&stream).write_all(b"1").and_then(|()| read_array::<1>(&stream));
    check_echo().unwrap();
    cluster.run_ok(&["change", "approve-retire", &id]);
    cluster.run_ok(&["change", "wait", &id]);
    check_echo().expect("the retirement ended the connection");
}

#[test]
fn failure_resets_a_half_closed_connection() {
    let mesh = Mesh::start(&["tcp:80"]);
    let [(client, server), (_revoked_client, revoked_server)] = [(); 2].map(|()| {
        let (client, mut server) = mesh.connect_to_service();
        client.shutdown(Shutdown::Write).unwrap();
        assert_eq!(server.read(&mut [0]).unwrap(), 0);
        (client, server)
    });
    abort_stream(client);
    wait_for_reset(&server);
    mesh.cluster.apply_policy(&build_policy(&["tcp:7"]), "complete");
    wait_for_reset(&revoked_server);
}

#[test]
fn proxy_client_that_aborts_before_the_reply_resets_its_service() {
    let mesh = Mesh::start(&["tcp:80"]);
    let _first = mesh.connect_to_service();
    send_signal(mesh.server.get_pid(), Signal::STOP);
    let socks_request = [&[5, 1, 0, 5, 1, 0][..], &encode_socks_address("server", 80)].concat();
    let http_request = b"CONNECT server:80 HTTP/1.1\r\n\r\n".to_vec();
    for (proxy, request) in [(mesh.socks, socks_request), (mesh.http, http_request)] {
        let mut client = connect_tcp(proxy);
        client.write_all(&request).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        abort_stream(client);
    }
    send_signal(mesh.server.get_pid(), Signal::CONT);
    // A proxy that sees the abort before the request opens no connection.
    std::thread::sleep(Duration::from_secs(1));
    mesh.service.set_nonblocking(true).unwrap();
    while let Ok((server, _)) = mesh.service.accept() {
        server.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        assert_eq!(read_array::<1>(&server).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
fn response_arrives_before_the_reset_that_follows_it() {
    let mesh = Mesh::start(&["tcp:80"]);
    for _ in 0..20 {
        let (mut client, mut server) = mesh.connect_to_service();
        client.write_all(b"unread").unwrap();
        server.peek(&mut [0]).unwrap();
        server.write_all(b"413").unwrap();
        drop(server);
        assert_eq!(read_array(&client).unwrap(), *b"413");
        assert_eq!(read_array::<1>(&client).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

/// Exceeds the time for which a reset waits behind an incomplete stream.
const READER_PAUSE: Duration = Duration::from_secs(7);
const STACK_BUFFER_CAPACITY: usize = 1 << 20;

/// Waits until the agent at the other end of `reader` has passed `length` bytes to the kernel.
fn wait_for_queued_stream(reader: &TcpStream, length: usize) {
    let agent_ends = [reader.peer_addr(), reader.local_addr()].map(Result::unwrap);
    let get_queued_length =
        || reader.peek(&mut vec![0; length]).unwrap() + get_send_queue_length(agent_ends) as usize;
    wait_until(get_queued_length, |&queued_length| queued_length >= length);
    // No kernel socket shows when the FIN arrives.
    std::thread::sleep(Duration::from_secs(2));
}

/// Sends a stream that exceeds the receive buffer of `reader`, and fits into its agent's buffers.
fn send_complete_stream(mut sender: &TcpStream, reader: &TcpStream) -> Vec<u8> {
    let bytes = generate_bytes(600_000);
    sender.write_all(&bytes).unwrap();
    sender.shutdown(Shutdown::Write).unwrap();
    wait_for_queued_stream(reader, bytes.len());
    bytes
}

/// Like [`send_complete_stream`], but the end of the stream stays in the agent's userspace stack.
fn send_stream_beyond_kernel_buffers(sender: &TcpStream, reader: &TcpStream) -> Vec<u8> {
    let bytes = fill_kernel_buffers(sender, reader);
    sender.shutdown(Shutdown::Write).unwrap();
    // No kernel socket shows when the FIN arrives.
    std::thread::sleep(Duration::from_secs(2));
    bytes
}

/// Writes to `sender` until the kernel takes no more from the agent of `reader`. Returns the bytes.
fn fill_kernel_buffers(mut sender: &TcpStream, reader: &TcpStream) -> Vec<u8> {
    let agent_ends = [reader.peer_addr(), reader.local_addr()].map(Result::unwrap);
    let (mut bytes, mut queued_length) = (Vec::new(), None);
    let mut extend_stream = || {
        let chunk = generate_bytes(250_000);
        sender.write_all(&chunk).unwrap();
        bytes.extend(chunk);
        let measure_twice = || {
            [(); 2].map(|()| {
                std::thread::sleep(Duration::from_millis(50));
                get_send_queue_length(agent_ends)
            })
        };
        wait_until(measure_twice, |[first, second]| first == second)[0]
    };
    loop {
        let length = extend_stream();
        if queued_length.replace(length) == Some(length) {
            break;
        }
    }
    bytes
}

/// Reads the row of the socket with these local and remote ends. A FIN counts as one byte.
fn get_send_queue_length(ends: [SocketAddr; 2]) -> u32 {
    let [local, remote] = ends.map(|end| match end {
        SocketAddr::V4(it) => format!("{:08X}:{:04X}", it.ip().to_bits().to_be(), it.port()),
        SocketAddr::V6(_) => unreachable!("end={end}"),
    });
    let find_row = || {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let (_, row) = table.split_once(&format!("{local} {remote} "))?;
        u32::from_str_radix(&row[3..11], 16).ok()
    };
    wait_until(find_row, Option::is_some).unwrap()
}

fn wait_until_acknowledged(stream: &TcpStream) {
    let ends = [stream.local_addr(), stream.peer_addr()].map(Result::unwrap);
    wait_until(|| get_send_queue_length(ends), |&length| length == 0);
}

#[track_caller]
fn assert_complete_stream(mut reader: &TcpStream, expected: &[u8]) {
    let mut received = Vec::new();
    let result = reader.read_to_end(&mut received);
    assert!(
        result.is_ok() && received == expected,
        "received {} of {} bytes: {result:?}",
        received.len(),
        expected.len()
    );
}

/// A kernel that has forgotten its closed socket also answers a keepalive with a reset.
#[test]
fn complete_stream_waits_for_its_reader_after_a_reset() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (client, server) = mesh.connect_to_service();
    let upload = send_complete_stream(&client, &server);
    send_signal(mesh.client.get_pid(), Signal::TERM);
    std::thread::sleep(READER_PAUSE);
    assert_complete_stream(&server, &upload);
    wait_for_reset(&server);
}

/// The sender has closed, so it answers the greeting with a reset.
#[test]
fn complete_stream_survives_a_reader_that_writes_first() {
    let mesh = Mesh::start(&["tcp:80"]);
    let mut readers = Vec::new();
    // The long greeting exceeds every buffer on its way.
    for (is_upload, greeting_length) in [(true, 5), (false, 5), (true, 20 << 20)] {
        let (client, server) = mesh.connect_to_service();
        let (sender, mut reader) = if is_upload { (client, server) } else { (server, client) };
        let bytes = match greeting_length {
            5 => send_complete_stream(&sender, &reader),
            _ => send_stream_beyond_kernel_buffers(&sender, &reader),
        };
        drop(sender);
        reader.set_write_timeout(Some(IO_TIMEOUT)).unwrap();
        reader.write_all(&vec![0; greeting_length]).unwrap();
        readers.push((reader, bytes));
    }
    std::thread::sleep(READER_PAUSE);
    for (reader, bytes) in readers {
        assert_complete_stream(&reader, &bytes);
        wait_for_reset(&reader);
    }
}

#[test]
fn complete_stream_in_its_senders_agent_survives_a_reset_by_the_sender() {
    let mesh = Mesh::start(&["tcp:80"]);
    let streams = [false, true].map(|has_server_closed| {
        let (client, mut server) = mesh.connect_to_service();
        if has_server_closed {
            // The client's receive buffer cannot take this, so its agent's FIN stays unacknowledged.
            send_complete_stream(&server, &client);
        } else {
            server.write_all(b"hello").unwrap();
            client.peek(&mut [0]).unwrap();
        }
        (client, server)
    });
    send_signal(mesh.server.get_pid(), Signal::STOP);
    let uploads = streams.map(|(mut client, server)| {
        let upload = generate_bytes(600_000);
        client.write_all(&upload).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        wait_until_acknowledged(&client);
        abort_stream(client);
        (server, upload)
    });
    std::thread::sleep(READER_PAUSE);
    send_signal(mesh.server.get_pid(), Signal::CONT);
    uploads.iter().for_each(|(server, upload)| assert_complete_stream(server, upload));
}

/// Aborts `sender` after a complete stream whose end stays in its agent. Returns the stream.
fn abort_after_stream_beyond_readers_buffers(mut sender: TcpStream, reader: &TcpStream) -> Vec<u8> {
    let chunks = [fill_kernel_buffers(&sender, reader), generate_bytes(STACK_BUFFER_CAPACITY)];
    sender.write_all(&chunks[1]).unwrap();
    sender.shutdown(Shutdown::Write).unwrap();
    wait_until_acknowledged(&sender);
    abort_stream(sender);
    // No kernel socket shows when the agent sees the reset.
    std::thread::sleep(Duration::from_secs(2));
    chunks.concat()
}

#[test]
fn complete_stream_in_its_failed_senders_agent_survives_a_reader_that_writes() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (client, mut server) = mesh.connect_to_service();
    let upload = abort_after_stream_beyond_readers_buffers(client, &server);
    server.write_all(b"hello").unwrap();
    std::thread::sleep(READER_PAUSE);
    assert_complete_stream(&server, &upload);
}

#[test]
fn complete_stream_in_its_failed_senders_agent_survives_a_reader_that_writes_and_shuts_down() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (client, mut server) = mesh.connect_to_service();
    let upload = abort_after_stream_beyond_readers_buffers(client, &server);
    server.write_all(b"hello").unwrap();
    server.shutdown(Shutdown::Write).unwrap();
    std::thread::sleep(READER_PAUSE);
    let mut received = Vec::new();
    // The reset reports that the server's own bytes were discarded.
    assert_eq!(server.read_to_end(&mut received).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(upload.starts_with(&received));
    assert_eq!(received.len(), upload.len(), "the reset truncated a complete stream");
}

#[test]
fn complete_stream_survives_the_cut_off_of_its_sender() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (client, server) = mesh.connect_to_service();
    let upload = send_stream_beyond_kernel_buffers(&client, &server);
    send_signal(mesh.client.get_pid(), Signal::STOP);
    mesh.cluster.run_ok(&["settings", "set", "grace=1s"]);
    mesh.cluster.submit_change(&["key", "rotate", "--all", "--deadline", "100ms"], "complete");
    mesh.server.wait_for_status(|status| status["peers"][0]["is_cut_off"] == true);
    // The filter ends an idle connection after a delay.
    std::thread::sleep(Duration::from_secs(2));
    assert_complete_stream(&server, &upload);
    wait_for_reset(&server);
}

#[test]
fn complete_stream_in_the_kernel_survives_the_stop_of_its_readers_agent() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (client, server) = mesh.connect_to_service();
    let upload = send_complete_stream(&client, &server);
    send_signal(mesh.server.get_pid(), Signal::TERM);
    mesh.server.wait_for_exit();
    assert_complete_stream(&server, &upload);
}

/// A connection on which both ends have sent a FIN can no longer be reset.
#[test]
fn reader_whose_whole_upload_was_discarded_gets_the_stream_and_then_a_reset() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    let response = send_complete_stream(&server, &client);
    send_signal(mesh.server.get_pid(), Signal::TERM);
    mesh.server.wait_for_exit();
    client.set_write_timeout(Some(IO_TIMEOUT)).unwrap();
    client.write_all(&vec![0; 20 << 20]).unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    wait_until_acknowledged(&client);
    let mut received = Vec::new();
    let error = client.read_to_end(&mut received).unwrap_err();
    assert_eq!((error.kind(), received.len()), (ErrorKind::ConnectionReset, response.len()));
}

#[test]
fn reader_whose_upload_was_unacknowledged_at_the_failure_gets_the_stream_and_then_a_reset() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let [early, late, silent] = [(); 3].map(|()| {
        let (client, server) = mesh.connect_to_service();
        let response = send_complete_stream(&server, &client);
        (client, server, response)
    });
    send_signal(mesh.server.get_pid(), Signal::KILL);
    mesh.server.wait_for_exit();
    for mut client in [&early.0, &late.0] {
        client.write_all(&generate_bytes(50_000)).unwrap();
    }
    for client in [&early.0, &silent.0] {
        client.shutdown(Shutdown::Write).unwrap();
    }
    mesh.cluster.apply_policy(&build_policy(&["tcp:7"]), "enforced");
    // The filter ends an idle connection after a delay.
    std::thread::sleep(Duration::from_secs(2));
    late.0.shutdown(Shutdown::Write).unwrap();
    wait_until_acknowledged(&late.0);
    for (mut client, _server, response) in [early, late] {
        let mut received = Vec::new();
        let error = client.read_to_end(&mut received).unwrap_err();
        assert_eq!((error.kind(), received.len()), (ErrorKind::ConnectionReset, response.len()));
    }
    assert_complete_stream(&silent.0, &silent.2);
}

#[test]
fn upload_in_the_servers_agent_is_not_lost_with_a_clean_close() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (mut client, mut server) = mesh.connect_to_service();
    send_complete_stream(&server, &client);
    let upload = generate_bytes(600_000);
    client.write_all(&upload).unwrap();
    wait_for_queued_stream(&server, upload.len());
    send_signal(mesh.server.get_pid(), Signal::TERM);
    mesh.server.wait_for_exit();
    // No kernel socket shows when the reset reaches the client's agent.
    std::thread::sleep(Duration::from_secs(2));
    let result = client.shutdown(Shutdown::Write).and_then(|()| {
        wait_until_acknowledged(&client);
        client.read_to_end(&mut Vec::new())
    });
    let mut received = Vec::new();
    let server_result = server.read_to_end(&mut received);
    assert!(
        received == upload || result.is_err() || client.take_error().unwrap().is_some(),
        "the client got a clean close after a lost upload: received {} of {} bytes: {server_result:?}",
        received.len(),
        upload.len()
    );
}

/// Shuts down `reader`, which must then get `expected` and a reset instead of a FIN.
#[track_caller]
fn assert_reset_replaces_fin(mut reader: &TcpStream, expected: &[u8]) {
    reader.shutdown(Shutdown::Write).unwrap();
    std::thread::sleep(READER_PAUSE);
    let mut received = Vec::new();
    let result = reader.read_to_end(&mut received).map_err(|error| error.kind());
    assert_eq!((result, received.len()), (Err(ErrorKind::ConnectionReset), expected.len()));
    assert!(received == expected);
}

#[test]
fn reader_that_wrote_before_its_sender_aborted_gets_the_stream_and_then_a_reset() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    client.write_all(b"unread").unwrap();
    server.peek(&mut [0]).unwrap();
    let response = send_complete_stream(&server, &client);
    abort_stream(server);
    // No kernel socket shows when the reset reaches the client's agent.
    std::thread::sleep(Duration::from_secs(2));
    assert_reset_replaces_fin(&client, &response);
}

/// A reset in place of the FIN would not be retransmitted across the mesh.
#[test]
fn response_to_a_delivered_request_ends_with_a_fin_although_its_sender_aborted() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    client.write_all(b"request").unwrap();
    assert_eq!(read_array(&server).unwrap(), *b"request");
    let response = abort_after_stream_beyond_readers_buffers(server, &client);
    client.shutdown(Shutdown::Write).unwrap();
    std::thread::sleep(READER_PAUSE);
    assert_complete_stream(&client, &response);
}

/// A limit of any proxy: its kernel does not tell this from the abort of a server that has read.
#[test]
#[should_panic(expected = "left: (Ok(")]
fn upload_loss_is_reported_after_an_abort_by_the_server() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    client.write_all(b"unread").unwrap();
    server.peek(&mut [0]).unwrap();
    let response = abort_after_stream_beyond_readers_buffers(server, &client);
    assert_reset_replaces_fin(&client, &response);
}

/// Returns an upload of which the kernel takes no more from the server's agent, and `extra_length` more.
fn send_unread_upload(mut client: &TcpStream, server: &TcpStream, extra_length: usize) -> Vec<u8> {
    let chunks = [fill_kernel_buffers(client, server), generate_bytes(extra_length)];
    client.write_all(&chunks[1]).unwrap();
    chunks.concat()
}

/// Waits until the agent at the other end of `stream` has read everything, and has sent its own FIN.
fn wait_until_closed(stream: &TcpStream) {
    stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!((&mut &*stream).read(&mut [0]).unwrap(), 0);
    wait_until(|| stream.peer_addr().is_err(), |&is_closed| is_closed);
}

/// No reset can follow both FINs. The upload ends in the server's agent, or still in the client's.
#[test]
fn upload_is_delivered_after_both_ends_have_shut_down_and_the_servers_agent_has_stopped() {
    for extra_length in [0, 3 * STACK_BUFFER_CAPACITY / 2] {
        let mut mesh = Mesh::start(&["tcp:7", "tcp:80"]);
        let (client, server) = mesh.connect_to_service();
        server.shutdown(Shutdown::Write).unwrap();
        let upload = send_unread_upload(&client, &server, extra_length);
        wait_until_closed(&client);
        send_signal(mesh.server.get_pid(), Signal::TERM);
        assert!(mesh.server.wait_for_exit().success());
        // The unread upload holds neither the lock nor a port.
        mesh.server.restart();
        mesh.server.wait_until_forwarding();
        exchange_echo(&connect_tcp(mesh.forward)).unwrap();
        assert_complete_stream(&server, &upload);
    }
}

/// A machine's shutdown sends SIGTERM to the delivering process and to the reader, in either order.
#[test]
fn delivering_process_logs_sigterm_and_a_reader_that_ends_first() {
    const LOSS: &str = "its connection ended before the reader took it";
    let mut mesh = Mesh::start(&["tcp:80"]);
    let [(upload, reader), (_, ending_reader)] = [(); 2].map(|()| {
        let (client, server) = mesh.connect_to_service();
        server.shutdown(Shutdown::Write).unwrap();
        let upload = send_unread_upload(&client, &server, STACK_BUFFER_CAPACITY / 2);
        wait_until_closed(&client);
        (upload, server)
    });
    send_signal(mesh.server.get_pid(), Signal::TERM);
    assert!(mesh.server.wait_for_exit().success());
    let log = mesh.server.read_log();
    let line = log.lines().find(|line| line.contains("another process delivers")).unwrap();
    let pid = line.split_once("pid=").unwrap().1.trim().parse().unwrap();
    // The process ignores the signal until it has its streams.
    let signal_process = || {
        send_signal(pid, Signal::TERM);
        mesh.server.read_log()
    };
    wait_until(signal_process, |log| log.contains("unless its reader takes it before SIGKILL"));
    assert!(!mesh.server.read_log().contains(LOSS));
    drop(ending_reader);
    wait_until(|| mesh.server.read_log(), |log| log.contains(LOSS));
    assert_complete_stream(&reader, &upload);
    assert_eq!(mesh.server.read_log().matches(LOSS).count(), 1);
}

/// Reading ahead lets the client finish into the buffers of its own agent. The kernel sizes those
/// buffers, so the test tries several lengths around each limit of that reading.
#[test]
fn an_upload_that_finishes_during_a_stop_is_delivered_or_reset() {
    for extra_length in [51 << 19, 52 << 19, 50 << 19, 54 << 19, 12 << 20, 16 << 20] {
        let mut mesh = Mesh::start(&["tcp:80"]);
        let (mut client, mut server) = mesh.connect_to_service();
        server.shutdown(Shutdown::Write).unwrap();
        let length = fill_kernel_buffers(&client, &server).len() + extra_length;
        let write_result = std::thread::scope(|scope| {
            let upload = scope.spawn(|| {
                client.write_all(&vec![0; extra_length])?;
                client.shutdown(Shutdown::Write)
            });
            send_signal(mesh.server.get_pid(), Signal::TERM);
            upload.join().unwrap()
        });
        mesh.server.wait_for_exit();
        wait_until(|| client.peer_addr().is_err(), |&is_closed| is_closed);
        let mut received = Vec::new();
        let _ = server.read_to_end(&mut received);
        let has_error = write_result.is_err() || client.take_error().unwrap().is_some();
        let received_length = received.len();
        assert!(
            received_length == length || has_error,
            "the client saw a clean end: received_length={received_length} length={length}"
        );
    }
}

#[test]
fn finished_upload_leaves_a_stopping_client_agent() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (client, server) = mesh.connect_to_service();
    let upload = send_unread_upload(&client, &server, 3 * STACK_BUFFER_CAPACITY);
    drop(client);
    send_signal(mesh.client.get_pid(), Signal::TERM);
    wait_until(|| TcpStream::connect(mesh.socks).is_err(), |&is_refused| is_refused);
    assert_complete_stream(&server, &upload);
    assert!(mesh.client.wait_for_exit().success());
}

/// Sends SIGTERM, and waits until the agent has begun to stop.
fn begin_stop(agent: &Agent) {
    send_signal(agent.get_pid(), Signal::TERM);
    wait_until(|| agent.read_log(), |log| log.contains("ending the connections"));
}

/// The client's agent has accepted one connection, and the other is still in the kernel's queue.
#[test]
fn stop_delivers_finished_streams_that_have_no_mesh_connection_yet() {
    let mut mesh = Mesh::start(&["tcp:7", "tcp:80"]);
    exchange_echo(&connect_tcp(mesh.forward)).unwrap();
    send_signal(mesh.server.get_pid(), Signal::STOP);
    let upload = generate_bytes(1000);
    connect_tcp(mesh.service_forward).write_all(&upload).unwrap();
    // The agent has run since that connection was queued.
    mesh.query_dns("server");
    send_signal(mesh.client.get_pid(), Signal::STOP);
    (0..20).for_each(|_| connect_tcp(mesh.service_forward).write_all(&upload).unwrap());
    send_signal(mesh.client.get_pid(), Signal::TERM);
    send_signal(mesh.client.get_pid(), Signal::CONT);
    wait_until(|| mesh.client.read_log(), |log| log.contains("ending the connections"));
    send_signal(mesh.server.get_pid(), Signal::CONT);
    assert!(mesh.client.wait_for_exit().success());
    mesh.service.set_nonblocking(true).unwrap();
    (0..21).for_each(|_| assert_complete_stream(&mesh.service.accept().unwrap().0, &upload));
}

/// The peer's agent takes what its readers do not, so the stop needs none of them.
#[test]
fn stop_delivers_finished_uploads_whose_readers_are_stalled() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let uploads = [(); 3].map(|()| {
        let (client, server) = mesh.connect_to_service();
        (send_unread_upload(&client, &server, 3 * STACK_BUFFER_CAPACITY), server)
    });
    send_signal(mesh.client.get_pid(), Signal::TERM);
    assert!(mesh.client.wait_for_exit().success());
    uploads.iter().for_each(|(upload, server)| assert_complete_stream(server, upload));
}

/// The writer's agent is the old process of a reload, which the stop has to wait for.
#[test]
fn stop_after_a_reload_delivers_a_finished_upload() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (client, server) = mesh.connect_to_service();
    mesh.client.reload();
    let upload = send_unread_upload(&client, &server, 3 * STACK_BUFFER_CAPACITY);
    drop(client);
    send_signal(mesh.client.get_pid(), Signal::TERM);
    assert!(mesh.client.wait_for_exit().success());
    assert_complete_stream(&server, &upload);
}

#[test]
fn stop_waits_for_an_upload_whose_agent_pauses() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (client, server) = mesh.connect_to_service();
    server.shutdown(Shutdown::Write).unwrap();
    let upload = send_unread_upload(&client, &server, 3 * STACK_BUFFER_CAPACITY / 2);
    wait_until_closed(&client);
    send_signal(mesh.client.get_pid(), Signal::STOP);
    begin_stop(&mesh.server);
    std::thread::sleep(Duration::from_secs(1));
    send_signal(mesh.client.get_pid(), Signal::CONT);
    assert_complete_stream(&server, &upload);
    assert!(mesh.server.wait_for_exit().success());
}

#[test]
fn stop_logs_a_lost_stream_whose_writer_has_closed() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (mut client, mut server) = mesh.connect_to_service();
    send_signal(mesh.server.get_pid(), Signal::STOP);
    client.write_all(&generate_bytes(600_000)).unwrap();
    drop(client);
    send_signal(mesh.client.get_pid(), Signal::TERM);
    assert!(mesh.client.wait_for_exit().success());
    send_signal(mesh.server.get_pid(), Signal::CONT);
    let log = mesh.client.read_log();
    assert!(log.contains("the peer has not taken a complete stream"), "log={log}");
    assert!(server.read_to_end(&mut Vec::new()).is_err(), "a truncated upload ended with a FIN");
}

#[test]
fn stop_waits_for_a_first_message_whose_agent_pauses() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    send_signal(mesh.client.get_pid(), Signal::STOP);
    let upload = generate_bytes(1000);
    client.write_all(&upload).unwrap();
    drop(client);
    begin_stop(&mesh.server);
    std::thread::sleep(Duration::from_secs(1));
    send_signal(mesh.client.get_pid(), Signal::CONT);
    assert_complete_stream(&server, &upload);
    assert!(mesh.server.wait_for_exit().success());
}

/// The client's agent finds the writer idle, and keeps its socket while the paused peer does not answer.
#[test]
fn stream_that_ends_while_a_stop_waits_for_the_peer_is_delivered_or_logged() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (mut client, mut server) = mesh.connect_to_service();
    server.write_all(b"hello").unwrap();
    assert_eq!(read_array(&client).unwrap(), *b"hello");
    send_signal(mesh.server.get_pid(), Signal::STOP);
    begin_stop(&mesh.client);
    std::thread::sleep(Duration::from_secs(1));
    let upload = generate_bytes(1000);
    let write_result = client.write_all(&upload);
    drop(client);
    send_signal(mesh.server.get_pid(), Signal::CONT);
    assert!(mesh.client.wait_for_exit().success());
    let mut received = Vec::new();
    let _ = server.read_to_end(&mut received);
    let log = mesh.client.read_log();
    let is_reported = write_result.is_err() || log.contains("the end of a stream is lost");
    assert!(received == upload || is_reported, "log={log}");
}

/// Stops the client's agent during a finished upload that the kernel paces, in bursts of 10 kB or more.
/// Returns the length that has arrived, unless that is the whole upload, and the agent's log.
fn stop_during_paced_upload(bytes_per_second: u32) -> (Option<usize>, String) {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.set_tcp_mss(1000).unwrap();
    socket.set_send_buffer_size(200_000).unwrap();
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&socket);
    let (option, value) = (libc::SO_MAX_PACING_RATE, (&raw const bytes_per_second).cast());
    // SAFETY: the descriptor is open, and `value` points to 4 bytes.
    assert_eq!(unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, option, value, 4) }, 0);
    socket.connect(&mesh.service_forward.into()).unwrap();
    let mut server = mesh.service.accept().unwrap().0;
    let upload = generate_bytes(100_000);
    TcpStream::from(socket).write_all(&upload).unwrap();
    send_signal(mesh.client.get_pid(), Signal::TERM);
    let mut received = Vec::new();
    let _ = server.read_to_end(&mut received);
    assert!(mesh.client.wait_for_exit().success());
    ((received != upload).then_some(received.len()), mesh.client.read_log())
}

#[test]
fn stop_delivers_a_finished_upload_from_a_slow_local_link() {
    assert_eq!(stop_during_paced_upload(20_000).0, None, "the slow upload is incomplete");
}

/// A known issue: the link is silent for longer than a stop waits.
#[test]
#[should_panic(expected = "the slow upload is incomplete")]
fn stop_delivers_a_finished_upload_after_a_stall_of_its_local_link() {
    assert_eq!(stop_during_paced_upload(1000).0, None, "the slow upload is incomplete");
}

/// The bursts are 10 s apart, and a stop gives up after 5 s.
#[test]
fn stop_delivers_or_logs_a_finished_upload_whose_local_link_stalls() {
    let (incomplete_length, log) = stop_during_paced_upload(1000);
    assert!(
        incomplete_length.is_none() || log.contains("the end of a stream is lost"),
        "log={log}"
    );
}

/// A limit of any proxy: no reset can follow both FINs.
#[test]
#[should_panic(expected = "the client saw a clean end")]
fn upload_loss_is_reported_after_a_crash_of_the_servers_agent() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (client, mut server) = mesh.connect_to_service();
    server.shutdown(Shutdown::Write).unwrap();
    let upload = send_unread_upload(&client, &server, 3 * STACK_BUFFER_CAPACITY / 2);
    wait_until_closed(&client);
    send_signal(mesh.server.get_pid(), Signal::KILL);
    mesh.server.wait_for_exit();
    let mut received = Vec::new();
    let _ = server.read_to_end(&mut received);
    let has_error = client.take_error().unwrap().is_some();
    assert!(received == upload || has_error, "the client saw a clean end");
}

#[test]
fn stop_of_the_readers_agent_resets_an_endless_upload() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (mut client, mut server) = mesh.connect_to_service();
    server.shutdown(Shutdown::Write).unwrap();
    let upload = std::thread::spawn(move || std::io::copy(&mut std::io::repeat(0), &mut client));
    read_array::<1>(&server).unwrap();
    let download = std::thread::spawn(move || std::io::copy(&mut server, &mut std::io::sink()));
    send_signal(mesh.server.get_pid(), Signal::TERM);
    assert!(mesh.server.wait_for_exit().success());
    upload.join().unwrap().unwrap_err();
    download.join().unwrap().unwrap_err();
}

#[test]
fn upload_loss_is_reported_after_the_stop_of_the_clients_agent() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let (mut client, mut server) = mesh.connect_to_service();
    let response = send_complete_stream(&server, &client);
    send_unread_upload(&client, &server, 2 * STACK_BUFFER_CAPACITY);
    send_signal(mesh.client.get_pid(), Signal::TERM);
    mesh.client.wait_for_exit();
    client.shutdown(Shutdown::Write).unwrap();
    let mut received = Vec::new();
    assert_eq!(client.read_to_end(&mut received).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(received == response);
    assert!(server.read_to_end(&mut Vec::new()).is_err(), "a truncated upload ended with a FIN");
}

#[test]
fn stop_waits_neither_for_an_endless_upload_nor_for_an_idle_connection() {
    let mut mesh = Mesh::start(&["tcp:80"]);
    let [(mut client, server), _idle] = [(); 2].map(|()| mesh.connect_to_service());
    fill_kernel_buffers(&client, &server);
    let upload = std::thread::spawn(move || std::io::copy(&mut std::io::repeat(0), &mut client));
    let started_at = Instant::now();
    send_signal(mesh.client.get_pid(), Signal::TERM);
    mesh.client.wait_for_exit();
    assert!(started_at.elapsed() < Duration::from_secs(4), "elapsed={:?}", started_at.elapsed());
    upload.join().unwrap().unwrap_err();
}

#[test]
fn writer_that_never_reads_a_complete_stream_is_reset() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (client, mut server) = mesh.connect_to_service();
    send_complete_stream(&client, &server);
    drop(client);
    server.set_write_timeout(Some(IO_TIMEOUT)).unwrap();
    let error = std::io::copy(&mut std::io::repeat(0).take(1 << 30), &mut server).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

/// A write can take the error of the sender's reset, after which the kernel reports a plain end.
#[test]
fn aborted_stream_ends_with_a_reset_after_its_data() {
    let mesh = Mesh::start(&["tcp:80"]);
    for has_server_closed in [false, true] {
        let (mut client, mut server) = mesh.connect_to_service();
        if has_server_closed {
            send_complete_stream(&server, &client);
        }
        let upload = generate_bytes(600_000);
        client.write_all(&upload).unwrap();
        wait_until_acknowledged(&client);
        send_signal(mesh.client.get_pid(), Signal::STOP);
        if !has_server_closed {
            server.write_all(b"hello").unwrap();
        }
        abort_stream(client);
        send_signal(mesh.client.get_pid(), Signal::CONT);
        std::thread::sleep(Duration::from_millis(500));
        let mut received = Vec::new();
        let error = server.read_to_end(&mut received).unwrap_err();
        assert_eq!((error.kind(), received.len()), (ErrorKind::ConnectionReset, upload.len()));
    }
}

#[test]
fn urgent_byte_stays_in_the_stream_and_delays_nothing() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    send_signal(mesh.client.get_pid(), Signal::STOP);
    socket2::SockRef::from(&client).send_out_of_band(b"ab").unwrap();
    client.write_all(b"c").unwrap();
    send_signal(mesh.client.get_pid(), Signal::CONT);
    assert_eq!(read_array(&server).unwrap(), *b"abc");
}

#[test]
fn stopped_service_behind_an_exposed_port_refuses_the_connection() {
    let mesh = Mesh::start(&["tcp:80"]);
    // This stops the listener, also in a child process that has inherited its descriptor.
    socket2::SockRef::from(&mesh.service).shutdown(Shutdown::Read).unwrap();
    let refusal = connect_through_socks(mesh.socks, "server", 80).err();
    assert_eq!(refusal, Some(SOCKS_CONNECTION_REFUSED));
}

#[test]
fn dns_answers_while_unknown_names_wait_for_a_controller() {
    let mesh = Mesh::start(&["tcp:7"]);
    let expected = mesh.query_dns("server");
    send_signal(mesh.cluster.get_controller_pid(0), Signal::KILL);
    let socket = connect_udp(mesh.dns);
    for _ in 0..40 {
        for _ in 0..50 {
            socket.send(b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x02no\0\0\x01\0\x01").unwrap();
        }
        assert_eq!(mesh.query_dns("server"), expected);
    }
}

#[test]
fn dns_query_that_waits_for_a_controller_is_answered_after_a_reload() {
    let mesh = Mesh::start(&["tcp:7"]);
    send_signal(mesh.cluster.get_controller_pid(0), Signal::STOP);
    let socket = connect_udp(mesh.dns);
    socket.send(b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x06server\0\0\x01\0\x01").unwrap();
    // The agent reads the queries in their order.
    mesh.query_dns("localhost");
    mesh.client.reload();
    send_signal(mesh.cluster.get_controller_pid(0), Signal::CONT);
    let mut response = [0; 512];
    socket.recv(&mut response).unwrap();
    assert_eq!((response[3] & 0xf, response[7]), (0, 1));
}

#[test]
fn open_dns_connection_answers_a_reverse_query_after_two_reloads() {
    let mesh = Mesh::start(&["tcp:80"]);
    let _draining_connection = mesh.connect_to_service();
    let mut query = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0".to_vec();
    for octet in mesh.query_dns("server").1.unwrap().octets().iter().rev() {
        query.push(octet.to_string().len() as u8);
        query.extend(octet.to_string().bytes());
    }
    query.extend(b"\x07in-addr\x04arpa\0\0\x0c\0\x01");
    let stream = connect_tcp(mesh.dns);
    for reload_count in 0..=2 {
        if reload_count > 0 {
            mesh.client.reload();
        }
        (&stream).write_all(&[&[0, query.len() as u8], &query[..]].concat()).unwrap();
        let mut response = vec![0; u16::from_be_bytes(read_array(&stream).unwrap()).into()];
        (&stream).read_exact(&mut response).unwrap();
        assert_eq!((response[3] & 0xf, response[7]), (0, 1), "reload_count={reload_count}");
    }
}

#[test]
fn stopping_an_agent_resets_its_idle_connections() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (client, server) = mesh.connect_to_service();
    send_signal(mesh.server.get_pid(), Signal::TERM);
    for end in [client, server] {
        assert_eq!(read_array::<1>(&end).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
fn killing_an_agent_resets_its_applications_connections() {
    let mesh = Mesh::start(&["tcp:80"]);
    let (mut client, server) = mesh.connect_to_service();
    client.write_all(b"a").unwrap();
    assert_eq!(read_array(&server).unwrap(), *b"a");
    for (agent, end) in [(&mesh.server, server), (&mesh.client, client)] {
        send_signal(agent.get_pid(), Signal::KILL);
        assert_eq!(read_array::<1>(&end).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
fn closed_connections_to_a_silent_peer_hold_no_descriptor() {
    let mut mesh = Mesh::start(&["7", "tcp:80"]);
    mesh.client.restart_with_file_limit(1024);
    let pid = mesh.client.get_pid();
    let count_descriptors = || std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    let initial_count = count_descriptors();
    let clients = Vec::from_iter((0..40).map(|_| {
        let (mut client, server) = mesh.connect_to_service();
        drop(server);
        assert_eq!(client.read(&mut [0]).unwrap(), 0);
        client
    }));
    assert!(count_descriptors() >= initial_count + 30);

    send_signal(mesh.server.get_pid(), Signal::STOP);
    drop(clients);
    wait_until(count_descriptors, |&count| count < initial_count + 10);
}

#[test]
fn peer_that_uses_many_source_ports_locks_no_other_peer_out() {
    let mut mesh = Mesh::start(&["7"]);
    mesh.server.restart_with_file_limit(128);
    exchange_echo(&connect_tcp(mesh.forward)).unwrap();
    let senders = Vec::from_iter((0..128).map(|_| connect_udp(mesh.forward)));
    senders.iter().for_each(|sender| assert_eq!(sender.send(b"flood").unwrap(), 5));
    wait_until(|| mesh.server.read_log(), |log| log.contains("open_file_limit=128"));

    let forward = allocate_address();
    let flags = [
        format!("--forward=udp:{forward}=server:7"),
        format!("--forward=tcp:{forward}=server:7"),
        format!("--token={}", mesh.cluster.create_token("tag:client")),
    ];
    let other_peer = mesh.cluster.spawn_agent("other", &flags.each_ref().map(String::as_str));
    other_peer.wait_until_forwarding();
    assert_eq!(exchange_datagram(&connect_udp(forward), b"pallet"), b"pallet");
    exchange_echo(&connect_tcp(forward)).unwrap();
}

#[test]
fn dns_and_ping_follow_the_switch_step() {
    let mesh = Mesh::start(&["icmp:*"]);
    let old_address = get_address(&mesh.cluster, "server");
    assert_eq!(mesh.query_dns("Server"), (0, Some(old_address)));
    assert_eq!(mesh.query_dns("client"), (0, Some(get_address(&mesh.cluster, "client"))));
    assert_eq!(mesh.query_dns("no-such-node"), (5, None));

    mesh.cluster.submit_change(&["renumber", "100.64.0.0/10", "--manual-retire"], "enforced");
    let new_address = get_address(&mesh.cluster, "server");
    assert_ne!(new_address, old_address);
    wait_until(|| mesh.query_dns("server"), |answer| *answer == (0, Some(new_address)));
    for (host, expected_address) in
        [("server".into(), new_address), (old_address.to_string(), old_address)]
    {
        let output = mesh.run_ping(&[&host, "-c2", "-i10ms", "-s3000", "--json", "--timeout=30s"]);
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(summary["received_count"], 2, "{summary}");
        assert_eq!(summary["replies"][0]["address"], expected_address.to_string());
    }

    mesh.cluster.apply_policy(&build_policy(&["tcp:7"]), "enforced");
    let output = mesh.run_ping(&["server"]);
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(
        String::from_utf8_lossy(&output.stderr),
        "error: cannot ping server: denied by policy\n"
    );
}

#[test]
fn dns_names_the_new_address_of_a_node_that_is_no_peer_yet() {
    let cluster = Cluster::start(1);
    cluster.apply_policy(r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["*"]}]}"#, "complete");
    let dns = allocate_address();
    let _server = cluster.start_agent("server", &[]);
    let _client = cluster.start_agent("client", &[&format!("--dns={dns}")]);
    cluster
        .submit_change(&["renumber", "100.64.0.0/10", "--node", "server=100.64.0.9"], "complete");
    let header = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0";
    let question = b"\x019\x010\x0264\x03100\x07in-addr\x04arpa\0\0\x0c\0\x01";
    let response = exchange_datagram(&connect_udp(dns), &[&header[..], question].concat());
    assert!(response.windows(7).any(|it| it == b"\x06server"), "response={response:?}");
}

#[test]
fn dns_answers_a_malformed_query_with_a_format_error() {
    let mesh = Mesh::start(&["tcp:7"]);
    let query = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x04no";
    assert_eq!(exchange_datagram(&connect_udp(mesh.dns), query)[..4], [0, 1, 0x81, 1]);
}

#[test]
fn proxies_require_credentials_beyond_loopback_and_check_them() {
    let mesh = Mesh::start(&["tcp:7"]);
    let token = format!("--token={}", mesh.cluster.create_token("tag:client"));
    for flag in ["--socks5=0.0.0.0:0", "--http-proxy=0.0.0.0:0"] {
        let mut agent = mesh.cluster.spawn_agent("open", &[flag, &token]);
        assert_eq!(agent.wait_for_exit().code(), Some(1));
        assert!(agent.read_log().contains("add --proxy-credentials"));
    }

    let path = mesh.cluster.get_path("credentials");
    std::fs::write(&path, "\u{feff}user:secret\r\n").unwrap();
    let [socks, http] = [(); 2].map(|()| allocate_address());
    let flags = [
        format!("--socks5={socks}"),
        format!("--http-proxy={http}"),
        format!("--proxy-credentials={}", path.display()),
        token,
    ];
    let agent = mesh.cluster.spawn_agent("guarded", &flags.each_ref().map(String::as_str));
    agent.wait_until_forwarding();
    let test_cases: [(&[u8], &[u8]); 3] = [
        (b"\x05\x01\x00", b"\x05\xff"),
        (b"\x05\x01\x02\x01\x04user\x05wrong", b"\x05\x02\x01\x01"),
        (
            b"\x05\x01\x02\x01\x04user\x06secret\x05\x01\x00\x03\x06server\x00\x07",
            b"\x05\x02\x01\x00\x05\x00",
        ),
    ];
    for (request, expected) in test_cases {
        let (mut stream, mut reply) = (connect_tcp(socks), vec![0; expected.len()]);
        stream.write_all(request).unwrap();
        stream.read_exact(&mut reply).unwrap();
        assert_eq!(reply, expected);
    }
    let send_connect = |token: &str| {
        let request =
            format!("CONNECT server:7 HTTP/1.1\r\nproxy-authorization: Basic {token}\r\n\r\nearly");
        send_http_request(http, &request)
    };
    assert!(send_connect("dXNlcjp3cm9uZw==").starts_with("HTTP/1.1 407"));
    assert_eq!(
        send_connect("dXNlcjpzZWNyZXQ="),
        "HTTP/1.1 200 Connection established\r\n\r\nearly"
    );
}

#[test]
fn garbage_and_silent_clients_leave_the_services_running() {
    let mesh = Mesh::start(&["tcp:7"]);
    let _silent_clients = [mesh.socks, mesh.http, mesh.dns].map(connect_tcp);
    for length in [0, 1, 2, 12, 300, 60_000] {
        for address in [mesh.socks, mesh.http, mesh.dns] {
            let _ = connect_tcp(address).write_all(&generate_bytes(length));
        }
        connect_udp(mesh.dns).send(&generate_bytes(length)).unwrap();
    }
    assert!(
        send_http_request(mesh.http, "GET http://server/ HTTP/1.1\r\n\r\n")
            .starts_with("HTTP/1.1 405")
    );
    assert_eq!(mesh.query_dns("server").0, 0);
    exchange_echo(&connect_through_socks(mesh.socks, "server", 7).unwrap()).unwrap();
}

#[test]
fn nodes_follow_changes_while_applications_exhaust_their_file_descriptors() {
    const FILE_LIMIT: u64 = 128;
    let policy = build_policy(&["7", "tcp:80"]);
    for exhausted_name in ["client", "server"] {
        let mut mesh = Mesh::start(&["7"]);
        let agent = if exhausted_name == "client" { &mut mesh.client } else { &mut mesh.server };
        agent.restart_with_file_limit(FILE_LIMIT);
        let established = connect_through_socks(mesh.socks, "server", 7).unwrap();
        // Each new source port is a UDP session, for which the server needs a socket.
        let senders: Vec<_> = (0..FILE_LIMIT / 4).map(|_| connect_udp(mesh.forward)).collect();
        senders.iter().for_each(|sender| drop(exchange_datagram(sender, b"session")));
        let connect = || TcpStream::connect(mesh.forward).ok();
        let streams: Vec<_> = (0..2 * FILE_LIMIT).filter_map(|_| connect()).collect();
        let agent = if exhausted_name == "client" { &mesh.client } else { &mesh.server };
        wait_until(|| agent.read_log(), |log| log.contains("open_file_limit=128"));

        // The agent closes its control connection, and needs a descriptor for the next one.
        let mut controller = mesh.cluster.restart_controller(0);
        let change = mesh.cluster.apply_policy(&policy, "enforced");
        agent.wait_for_status(|status| status["generation"] == change["generation"]);
        mesh.cluster.submit_change(&["key", "rotate", "--all"], "complete");
        exchange_echo(&established).unwrap();

        drop(streams);
        wait_until(|| connect().map(|it| exchange_echo(&it).is_ok()), |&it| it == Some(true));
        controller.kill().and_then(|()| controller.wait()).unwrap();
    }
}
