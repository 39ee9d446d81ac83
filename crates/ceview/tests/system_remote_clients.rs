//! An agent stops while its `--forward` port has clients on another machine.

mod nat_support;
mod support;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use nat_support::{Namespace, enter_new_namespace, run_script};
use rustix::process::Signal;
use support::{ALLOW_ALL, Agent, Cluster, send_signal};

const FORWARD_ADDRESS: &str = "192.0.2.1:8000";

/// A connection from another machine, through the first agent and the second, to a server.
struct Connection {
    client: TcpStream,
    server: TcpStream,
    agents: [Agent; 2],
    service: TcpListener,
    machine: Namespace,
    _cluster: Cluster,
}

/// The client's link carries a full segment in 0.2 s.
fn open_connection() -> Connection {
    enter_new_namespace();
    let machine = Namespace::create();
    run_script(&format!(
        "ip link add lan type veth peer name eth0 netns {}
         ip address add 192.0.2.1/24 dev lan; ip link set lan up",
        machine.get_path()
    ));
    machine.run(|| {
        run_script(
            "ip address add 192.0.2.2/24 dev eth0; ip link set eth0 up
             tc qdisc add dev eth0 root tbf rate 60kbit burst 1600 limit 100000",
        )
    });
    let (cluster, service) = (Cluster::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.apply_policy(ALLOW_ALL, "complete");
    let expose = format!("--expose=tcp:80={}", service.local_addr().unwrap());
    let server_agent = cluster.start_agent("server", &[&expose]);
    let forward = format!("--forward=tcp:{FORWARD_ADDRESS}=server:80");
    let agents = [cluster.start_agent("client", &[&forward]), server_agent];
    let client = machine.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap());
    let server = service.accept().unwrap().0;
    Connection { client, server, agents, service, machine, _cluster: cluster }
}

/// The upload takes longer than a stop waits for a peer from which nothing arrives.
#[test]
#[ignore = "needs root and iproute2"]
fn stop_of_either_agent_delivers_a_finished_upload_from_a_slow_link() {
    for index in [0, 1] {
        let mut connection = open_connection();
        let upload = Vec::from_iter((0..60_000_u32).map(|it| (it % 251) as u8));
        socket2::SockRef::from(&connection.client).set_send_buffer_size(200_000).unwrap();
        connection.client.write_all(&upload).unwrap();
        drop(connection.client);
        send_signal(connection.agents[index].get_pid(), Signal::TERM);
        let mut received = Vec::new();
        let result = connection.server.read_to_end(&mut received);
        assert!(result.is_ok() && received == upload, "index={index} length={}", received.len());
        assert!(connection.agents[index].wait_for_exit().success());
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn stop_resets_an_idle_client_on_another_machine_without_a_warning() {
    let mut connection = open_connection();
    std::thread::sleep(Duration::from_secs(5));
    let started_at = Instant::now();
    send_signal(connection.agents[0].get_pid(), Signal::TERM);
    assert!(connection.agents[0].wait_for_exit().success());
    assert!(started_at.elapsed() < Duration::from_secs(4), "elapsed={:?}", started_at.elapsed());
    connection.client.read(&mut [0]).unwrap_err();
    let log = connection.agents[0].read_log();
    assert!(!log.contains("the end of a stream is lost"), "log={log}");
}

/// The server's agent is paused, so the second connection has no mesh connection when the stop begins.
#[test]
#[ignore = "needs root and iproute2"]
fn stop_delivers_an_upload_whose_first_segment_is_still_on_the_link() {
    let Connection { agents: [agent, peer], service, machine, .. } = &mut open_connection();
    send_signal(peer.get_pid(), Signal::STOP);
    let mut client = machine.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap());
    std::thread::sleep(Duration::from_millis(300));
    // These datagrams take the link for 1 s.
    let socket = machine.run(|| UdpSocket::bind("192.0.2.2:0").unwrap());
    (0..6).for_each(|_| _ = socket.send_to(&[0; 1400], FORWARD_ADDRESS).unwrap());
    client.write_all(b"upload").unwrap();
    drop(client);
    send_signal(agent.get_pid(), Signal::TERM);
    std::thread::sleep(Duration::from_millis(300));
    send_signal(peer.get_pid(), Signal::CONT);
    assert!(agent.wait_for_exit().success());
    service.set_nonblocking(true).unwrap();
    assert_eq!(std::io::read_to_string(service.accept().unwrap().0).unwrap(), "upload");
}
