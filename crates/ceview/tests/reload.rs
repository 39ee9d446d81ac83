//! `ceview reload` on agents in userspace mode (R40, `docs/reload.md`).

mod app_support;
mod reload_support;
mod support;

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::process::Stdio;
use std::time::Duration;

use app_support::{
    assert_streams_survive, build_policy, connect_tcp, connect_through_socks, connect_udp,
    read_array,
};
use reload_support::{
    Installation, SEND_COMMITTED, SEND_READY, WAIT_FOR_SNAPSHOT, get_pid, read_command_line,
    wait_until_exited,
};
use rustix::process::Signal;
use support::{
    Agent, Cluster, allocate_address, exchange_echo, send_signal, start_echo_server, wait_until,
};

struct Pair {
    client: Agent,
    server: Agent,
    /// Leads to the server's echo service on TCP and UDP port 7.
    forward: SocketAddr,
    socks: SocketAddr,
    cluster: Cluster,
}

fn start_udp_echo_server() -> SocketAddr {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    std::thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok((length, client)) = socket.recv_from(&mut buffer) {
            let _ =
                socket.send_to(&[&client.port().to_be_bytes(), &buffer[..length]].concat(), client);
        }
    });
    address
}

/// Exchanges a datagram that needs fragments, and returns the source port that the service saw.
fn exchange_datagram(socket: &UdpSocket) -> u16 {
    let (sent, mut received) = (rand::random::<[u8; 3000]>(), [0; 3002]);
    socket.send(&sent).unwrap();
    assert_eq!((socket.recv(&mut received).unwrap(), &received[2..]), (3002, &sent[..]));
    u16::from_be_bytes([received[0], received[1]])
}

impl Pair {
    fn start() -> Self {
        let cluster = Cluster::start(1);
        cluster.apply_policy(&build_policy(&["tcp:7", "udp:7"]), "complete");
        let (forward, socks) = (allocate_address(), allocate_address());
        let start_agent =
            |name, options: String| cluster.start_agent(name, &Vec::from_iter(options.split(' ')));
        let server = start_agent(
            "server",
            format!(
                "--expose tcp:7={} --expose udp:7={}",
                start_echo_server(),
                start_udp_echo_server()
            ),
        );
        let client = start_agent(
            "client",
            format!(
                "--forward tcp:{forward}=server:7 --forward udp:{forward}=server:7 --socks5 {socks}"
            ),
        );
        Self { client, server, forward, socks, cluster }
    }

    fn connect(&self) -> TcpStream {
        let stream = connect_tcp(self.forward);
        exchange_echo(&stream).unwrap();
        stream
    }

    /// A suspected or duplicate process would keep the removal from completing.
    fn assert_removal_completes(&self) {
        assert_eq!(
            self.cluster.apply_policy(&build_policy(&["udp:7"]), "complete")["state"],
            "complete"
        );
    }
}

#[track_caller]
fn assert_reset(mut stream: &TcpStream) {
    assert_eq!(
        stream.read(&mut [0]).map_err(|error| error.kind()),
        Err(ErrorKind::ConnectionReset)
    );
}

#[track_caller]
fn assert_refused(agent: &Agent, expected_error: &str) {
    let error = agent.try_reload().unwrap_err();
    assert!(error.contains(expected_error), "expected={expected_error:?} error={error}");
}

#[test]
fn connections_survive_reloads_of_both_ends_and_their_processes_end_with_them() {
    let pair = Pair::start();
    let (mut streams, mut pids) = (vec![pair.connect()], Vec::new());
    streams.push(connect_through_socks(pair.socks, "server", 7).unwrap());
    // This client sends its request only to a process that has been replaced.
    let mut late_client = connect_tcp(pair.socks);
    late_client.write_all(&[5, 1, 0]).unwrap();
    assert_eq!(read_array(&late_client).unwrap(), [5, 0]);
    for round_index in 0..2 {
        assert_streams_survive(&Vec::from_iter(&streams), || {
            let reports = std::thread::scope(|scope| {
                [&pair.client, &pair.server]
                    .map(|agent| scope.spawn(|| agent.reload()))
                    .map(|it| it.join().unwrap())
            });
            assert!(
                reports.iter().all(|it| it["draining_flow_count"] == streams.len()),
                "{reports:?}"
            );
            pids.push(reports.each_ref().map(get_pid));
        });
        if round_index == 0 {
            late_client.write_all(b"\x05\x01\0\x03\x06server\0\x07").unwrap();
            assert_eq!(read_array::<10>(&late_client).unwrap()[..2], [5, 0]);
            streams.push(late_client.try_clone().unwrap());
        }
        streams.push(pair.connect());
    }
    assert_streams_survive(&Vec::from_iter(&streams), || {
        app_support::run_all_changes(&pair.cluster, &build_policy(&["tcp:7"]));
    });
    drop((streams, late_client));
    pids[0].into_iter().for_each(wait_until_exited);
    for agent in [&pair.client, &pair.server] {
        wait_until(|| read_command_line(agent.get_pid()), |it| it.contains("wait-for-agent"));
    }
    pair.connect();
}

#[test]
fn draining_connection_obeys_a_rule_change_and_a_revocation() {
    let pair = Pair::start();
    let stream = pair.connect();
    pair.client.reload();
    pair.server.reload();
    pair.assert_removal_completes();
    assert!(exchange_echo(&stream).is_err());

    pair.cluster.apply_policy(&build_policy(&["tcp:7"]), "complete");
    let stream = pair.connect();
    pair.client.reload();
    pair.cluster.submit_change(&["node", "revoke", "client"], "complete");
    assert_reset(&stream);
}

#[test]
fn exposed_udp_flow_keeps_its_session_and_a_forward_opens_another() {
    let pair = Pair::start();
    let socket = connect_udp(pair.forward);
    let port = exchange_datagram(&socket);
    pair.server.reload();
    assert_eq!(exchange_datagram(&socket), port);
    pair.client.reload();
    assert_ne!(exchange_datagram(&socket), port);
}

#[test]
fn first_process_still_stands_for_the_agent() {
    let mut pair = Pair::start();
    for is_draining in [true, false] {
        let stream = is_draining.then(|| pair.connect());
        let pid = get_pid(&pair.client.reload());
        let has_waiter = |line: &String| line.contains("wait-for-agent") != is_draining;
        wait_until(|| read_command_line(pair.client.get_pid()), has_waiter);
        send_signal(pair.client.get_pid(), Signal::TERM);
        assert_eq!(pair.client.wait_for_exit().code(), Some(0));
        stream.iter().for_each(assert_reset);
        wait_until_exited(pid);
        assert!(!pair.client.data_directory.join("agent.sock").exists());
        pair.client.restart();
        pair.client.wait_until_forwarding();
    }
    let stream = pair.connect();
    send_signal(get_pid(&pair.client.reload()), Signal::KILL);
    assert_eq!(pair.client.wait_for_exit().code(), Some(1));
    assert_reset(&stream);

    let pid = get_pid(&pair.server.reload());
    pair.server.kill();
    wait_until_exited(pid);
}

#[test]
fn program_that_fails_leaves_the_old_process_running() {
    let mut pair = Pair::start();
    let installation = Installation::create(&mut pair.client);
    let (stream, program) = (pair.connect(), env!("CARGO_BIN_EXE_ceview"));
    installation.write_sample(&pair.client, "userspace");
    installation.uninstall();
    assert_refused(&pair.client, "cannot start program=");
    for (script, expected_error) in [
        ("exit 3".into(), "exit status: 3"),
        (format!("exec {program} \"$@\" --unknown"), "refused the command line"),
        (format!("{SEND_READY}; {WAIT_FOR_SNAPSHOT}; kill -SEGV $$"), "SIGSEGV"),
        (format!("{SEND_READY}; exec sleep 100"), "did not answer in time"),
        (format!("exec {program} \"$@\" --proxy-credentials /missing"), "/missing"),
    ] {
        installation.install_script(&script);
        assert_refused(&pair.client, expected_error);
        exchange_echo(&stream).unwrap();
        pair.connect();
    }
    assert_eq!(pair.client.get_status()["control"]["connection_count"], 1);
    installation.install_current();
    pair.client.reload();
    exchange_echo(&stream).unwrap();
    pair.assert_removal_completes();
}

#[test]
fn program_that_fails_after_its_commit_is_replaced_by_the_previous_one() {
    let mut pair = Pair::start();
    let installation = Installation::create(&mut pair.client);
    for _ in 0..2 {
        installation.install_script(&format!(
            "{SEND_READY}; {WAIT_FOR_SNAPSHOT}; {SEND_COMMITTED}; sleep 0.2; exit 7"
        ));
        assert_refused(&pair.client, "the previous one restarts");
        pair.client.wait_until_forwarding();
        pair.connect();
        installation.install_current();
        pair.client.reload();
    }
    pair.assert_removal_completes();
    send_signal(pair.client.get_pid(), Signal::TERM);
    assert_eq!(pair.client.wait_for_exit().code(), Some(0));
}

#[test]
fn reload_fails_if_the_agent_is_killed_before_the_confirmation() {
    let cluster = Cluster::start(1);
    for (name, kills_waiter, expected_error) in [
        ("first", true, "stopped during the reload"),
        ("second", false, "stopped before it replied"),
    ] {
        let mut agent = cluster.start_agent(name, &[]);
        let installation = Installation::create(&mut agent);
        let running_pid = get_pid(&agent.reload());
        wait_until(|| read_command_line(agent.get_pid()), |it| it.contains("wait-for-agent"));
        let pid = if kills_waiter { agent.get_pid() } else { running_pid };
        let program = env!("CARGO_BIN_EXE_ceview");
        installation.install_script(&format!("kill -KILL {pid}; exec {program} \"$@\""));
        assert_refused(&agent, expected_error);
        assert!(!agent.wait_for_exit().success());
    }
}

#[test]
fn program_refuses_another_format_and_an_unreadable_snapshot() {
    let build_frame =
        |message: &[u8]| [&[message.len() as u8, 0, 0, 0, 0, 0, 0, 0], message].concat();
    for (input, expected_error) in [
        (build_frame(&[99, 2, 0]), "handover format_version=99"),
        (build_frame(&[1, 99, 0]), "store format_version=99"),
        ([build_frame(&[1, 2, 0]), build_frame(&[0xff; 20])].concat(), "cannot read the handover"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let (mut channel, remote_end) = std::os::unix::net::UnixStream::pair().unwrap();
        channel.write_all(&input).unwrap();
        let status = std::process::Command::new(env!("CARGO_BIN_EXE_ceview"))
            .args(["agent", "--name", "client", "--inherit=predecessor", "--data-dir"])
            .arg(directory.path())
            .stdin(std::os::fd::OwnedFd::from(remote_end))
            .stderr(Stdio::null())
            .status();
        let mut replies = Vec::new();
        channel.read_to_end(&mut replies).unwrap();
        assert!(String::from_utf8_lossy(&replies).contains(expected_error), "{replies:?}");
        assert_eq!(
            (status.unwrap().code(), directory.path().read_dir().unwrap().count()),
            (Some(1), 0)
        );
    }
}

#[test]
fn kill_of_either_process_during_a_reload_and_a_rotation_loses_no_key() {
    let mut pair = Pair::start();
    let installation = Installation::create(&mut pair.server);
    let pid_path = pair.cluster.get_path("successor.pid");
    installation.install_script(&format!(
        "echo $$ > {pid_path:?}; exec {} \"$@\"",
        env!("CARGO_BIN_EXE_ceview")
    ));
    // The delays spread the kills over the steps. Each outcome has to be safe.
    for (round_index, delay_ms) in [0, 3, 8, 8, 15, 15, 40, 40].into_iter().enumerate() {
        let _ = std::fs::remove_file(&pid_path);
        let change = pair.cluster.run_json(&["key", "rotate", "--all"]);
        let successor_pid = std::thread::scope(|scope| {
            scope.spawn(|| pair.server.try_reload());
            let deadline = std::time::Instant::now() + app_support::IO_TIMEOUT;
            let successor_pid = loop {
                if let Ok(pid) =
                    std::fs::read_to_string(&pid_path).unwrap_or_default().trim().parse()
                {
                    break pid;
                }
                assert!(std::time::Instant::now() < deadline, "no successor has started");
                std::thread::sleep(Duration::from_micros(200));
            };
            std::thread::sleep(Duration::from_millis(delay_ms));
            send_signal([pair.server.get_pid(), successor_pid][round_index % 2], Signal::KILL);
            successor_pid
        });
        wait_until_exited(successor_pid);
        if round_index % 2 == 0 {
            installation.install_current();
            pair.server.restart();
            pair.server.wait_until_forwarding();
            installation.install_script(&format!(
                "echo $$ > {pid_path:?}; exec {} \"$@\"",
                env!("CARGO_BIN_EXE_ceview")
            ));
        }
        pair.server.wait_until_forwarding();
        let show_change = || pair.cluster.run_json(&["change", "show", &change["id"].to_string()]);
        wait_until(show_change, |change| change["state"] == "complete");
        pair.connect();
    }
    pair.assert_removal_completes();
    assert!(!pair.server.read_log().contains("resyncing"));
}

#[test]
fn node_keeps_its_lease_and_its_sessions_without_a_controller() {
    let pair = Pair::start();
    let stream = pair.connect();
    let generation = pair.server.get_status()["generation"].clone();
    send_signal(pair.cluster.get_controller_pid(0), Signal::STOP);
    assert_streams_survive(&[&stream], || _ = (pair.server.reload(), pair.client.reload()));
    pair.connect();
    let status = pair.server.get_status();
    assert!(
        status["stop_reason"].is_null() && status["generation"].as_u64() >= generation.as_u64(),
        "{status}"
    );
    send_signal(pair.cluster.get_controller_pid(0), Signal::CONT);
    pair.assert_removal_completes();
}

#[test]
fn proxy_and_the_many_nodes_of_one_agent_reconnect_after_their_reloads() {
    let cluster = Cluster::start(1);
    let server = cluster.start_proxy_agent("server");
    let token = cluster.create_token("tag:client");
    let clients = cluster.spawn_agent("client", &["--nodes", "3", "--token", &token]);
    let names = ["client-1", "client-2", "client-3"];
    wait_until(|| cluster.run_json(&["node", "list"]), |nodes| nodes[3].is_object());
    cluster.run_ok(&["settings", "set", "proxy_tags=tag:server"]);
    cluster.wait_for_proxy(&names, Some("server"));
    server.reload();
    cluster.submit_change(&["key", "rotate", "--all"], "complete");
    // Their new process does not avoid the proxy, whose sessions they have just lost.
    clients.reload();
    server.wait_for_status(|status| status["proxied_session_count"].as_u64() >= Some(3));
    cluster.submit_change(&["key", "rotate", "--all"], "complete");
}
