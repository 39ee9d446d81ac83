//! Unmodified programs through all three changes.

mod app_support;
mod support;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use app_support::*;
use serde_json::Value;
use support::{ALLOW_ALL, Cluster, allocate_address, exchange_echo, start_echo_server, wait_until};

const CHUNK_LENGTH: usize = 100_000;

/// Kills the process when dropped.
struct Process(Child);

impl Process {
    fn spawn(command_line: &str) -> Self {
        Self(
            build_command(command_line)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        )
    }

    fn read_remaining_output(mut self) -> String {
        drop(self.0.stdin.take());
        let output = std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap();
        assert!(self.0.wait().unwrap().success(), "{output}");
        output
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Splits `command_line` at spaces. The tests' own proxies replace any from the environment.
fn build_command(command_line: &str) -> Command {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).env_remove("no_proxy").env_remove("NO_PROXY");
    command
}

fn run_program(command_line: &str) -> String {
    Process::spawn(command_line).read_remaining_output()
}

/// Fails unless random chunks that go into `writer` come out of `reader` during all three changes.
fn assert_transfer_survives(
    cluster: &Cluster,
    mut writer: impl Write + Send,
    mut reader: impl Read + Send,
) {
    let (mut sent, mut received) = (vec![0; CHUNK_LENGTH], vec![0; CHUNK_LENGTH]);
    let exchange = || {
        rand::fill(&mut sent[..]);
        std::thread::scope(|scope| {
            scope.spawn(|| writer.write_all(&sent).unwrap());
            reader.read_exact(&mut received).unwrap();
        });
        assert!(sent == received);
    };
    let max_gap = measure_max_gap(exchange, || run_all_changes(cluster, &build_policy(&["tcp:*"])));
    println!("longest gap: {max_gap:.1?}");
    assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");
}

fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.apply_policy(ALLOW_ALL, "complete");
    cluster
}

#[test]
#[ignore = "needs curl"]
fn curl_downloads_intact_through_each_proxy() {
    for (flag, proxy_options) in
        [("--socks5", "--socks5-hostname"), ("--http-proxy", "--proxytunnel --proxy")]
    {
        let (cluster, proxy) = (start_cluster(), allocate_address());
        let service = TcpListener::bind("127.0.0.1:0").unwrap();
        let _server = cluster.start_agent(
            "server",
            &[&format!("--expose=tcp:80={}", service.local_addr().unwrap())],
        );
        let _client = cluster.start_agent("client", &[&format!("{flag}={proxy}")]);
        let mut curl = Process::spawn(&format!(
            "curl -fsSN --max-time 120 {proxy_options} {proxy} http://server/"
        ));
        let mut response = service.accept().unwrap().0;
        assert!(BufReader::new(&response).lines().any(|line| line.unwrap().is_empty()));
        response.write_all(b"HTTP/1.0 200 OK\r\n\r\n").unwrap();
        assert_transfer_survives(&cluster, response, curl.0.stdout.as_mut().unwrap());
        assert_eq!(curl.read_remaining_output(), "");
    }
}

#[test]
#[ignore = "needs root, openssh-server and openssh-client"]
fn ssh_session_stays_intact() {
    let (cluster, service, forward) = (start_cluster(), allocate_address(), allocate_address());
    let key = cluster.get_path("key").display().to_string();
    assert!(
        Command::new("ssh-keygen")
            .args(["-q", "-t", "ed25519", "-N", "", "-f", &key])
            .status()
            .unwrap()
            .success()
    );
    // sshd refuses to start without its privilege separation directory.
    fs::create_dir_all("/run/sshd").unwrap();
    let _sshd = Process::spawn(&format!(
        "/usr/sbin/sshd -D -f /dev/null -h {key} -oListenAddress={service} -oPidFile=none \
         -oAuthorizedKeysFile={key}.pub -oStrictModes=no -oPasswordAuthentication=no"
    ));
    wait_until(|| TcpStream::connect(service), Result::is_ok).unwrap();
    let _server = cluster.start_agent("server", &[&format!("--expose=tcp:22={service}")]);
    let _client = cluster.start_agent("client", &[&format!("--forward=tcp:{forward}=server:22")]);
    let mut ssh = Process::spawn(&format!(
        "ssh -F /dev/null -i {key} -oBatchMode=yes -oStrictHostKeyChecking=no -oLogLevel=error \
         -oUserKnownHostsFile=/dev/null -p {} {} cat",
        forward.port(),
        forward.ip()
    ));
    assert_transfer_survives(
        &cluster,
        ssh.0.stdin.as_mut().unwrap(),
        ssh.0.stdout.as_mut().unwrap(),
    );
    assert_eq!(ssh.read_remaining_output(), "");
}

#[test]
#[ignore = "needs iperf3"]
fn iperf3_carries_data_in_every_interval() {
    let (cluster, service, forward) = (start_cluster(), allocate_address(), allocate_address());
    let format_options =
        |address: SocketAddr| format!("{} --port {}", address.ip(), address.port());
    let mut iperf_server =
        Process::spawn(&format!("iperf3 --server --forceflush --bind {}", format_options(service)));
    let mut server_lines = BufReader::new(iperf_server.0.stdout.take().unwrap()).lines();
    let mut wait_for_line =
        |text: &str| assert!(server_lines.any(|line| line.unwrap().contains(text)));
    wait_for_line("listening");
    let _server = cluster.start_agent("server", &[&format!("--expose=tcp:5201={service}")]);
    let _client = cluster.start_agent("client", &[&format!("--forward=tcp:{forward}=server:5201")]);
    let mut iperf = Process::spawn(&format!(
        "iperf3 --client {} --bidir --bitrate 200M --time 12 --json",
        format_options(forward)
    ));
    wait_for_line("connected to");
    run_all_changes(&cluster, &build_policy(&["tcp:5201"]));
    assert!(iperf.0.try_wait().unwrap().is_none(), "the transfer ended before the changes");
    let report: Value = serde_json::from_str(&iperf.read_remaining_output()).unwrap();
    let intervals = report["intervals"].as_array().unwrap_or_else(|| panic!("{report}"));
    assert!(report["error"].is_null() && intervals.len() >= 12, "{report}");
    for stream in
        intervals[..12].iter().flat_map(|interval| interval["streams"].as_array().unwrap())
    {
        assert!(stream["bytes"].as_u64().unwrap() > 0, "{stream}");
    }
}

#[test]
#[ignore = "needs dig"]
fn dig_returns_the_old_address_before_the_switch_and_the_new_one_after_it() {
    let (cluster, dns) = (start_cluster(), allocate_address());
    let server = cluster.start_agent("server", &[]);
    let client = cluster.start_agent("client", &[&format!("--dns={dns}")]);
    let run_dig =
        |query: &str| run_program(&format!("dig @{} -p {} {query}", dns.ip(), dns.port()));
    let get_answer =
        |query: &str| run_dig(&format!("+short {query}")).trim().parse::<Ipv4Addr>().unwrap();
    let old_address = get_address(&cluster, "server");
    assert_eq!([get_answer("server"), get_answer("+tcp server.ceview.internal")], [old_address; 2]);
    assert_eq!(run_dig(&format!("+short -x {old_address}")), "server.ceview.internal.\n");
    for (query, expected) in [
        ("server AAAA", "NOERROR"),
        ("absent.ceview.internal", "NXDOMAIN"),
        ("example.com", "REFUSED"),
        ("com.", "REFUSED"),
        ("localhost", "REFUSED"),
        ("-x 10.10.9.9", "NXDOMAIN"),
        ("-x 192.0.2.1", "REFUSED"),
    ] {
        assert!(run_dig(query).contains(&format!("status: {expected}")), "query={query}");
    }

    // A paused node cannot acknowledge the accept step, so it is not switched.
    support::send_signal(server.get_pid(), rustix::process::Signal::STOP);
    cluster.submit_change(&["renumber", "100.64.0.0/10", "--manual-retire"], "saved");
    client.wait_for_status(|status| status["peers"][0]["addresses"][1].is_string());
    assert_eq!(get_answer("server"), old_address);
    support::send_signal(server.get_pid(), rustix::process::Signal::CONT);
    let new_address =
        wait_until(|| get_address(&cluster, "server"), |&address| address != old_address);
    wait_until(|| get_answer("server"), |&address| address == new_address);
    let names = run_dig(&format!("+short -x {old_address} -x {new_address}"));
    assert_eq!(names, "server.ceview.internal.\n".repeat(2));
}

#[test]
#[ignore = "needs root, /dev/net/tun and iproute2"]
fn kernel_connections_on_tun_survive_all_three_changes() {
    // SAFETY: the call has no memory arguments. It moves this thread, and the threads and
    // processes that it starts, into a new network namespace.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
    run_program("ip link set lo up");
    let (cluster, socks) = (start_cluster(), allocate_address());
    let expose = format!("--expose=tcp:7={}", start_echo_server());
    let _userspace_node =
        cluster.start_agent("userspace", &[&expose, &format!("--socks5={socks}")]);
    let _kernel_node = cluster.start_agent("kernel", &["--tun"]);
    let [old_local, old_peer] = ["kernel", "userspace"].map(|name| get_address(&cluster, name));
    let list_addresses = || run_program("ip -4 address show dev ceview0");
    wait_until(|| run_program("ip route show table all"), |routes| routes.contains("10.10.0.0/16"));

    let listener = TcpListener::bind("0.0.0.0:80").unwrap();
    let inbound = connect_through_socks(socks, "kernel", 80).unwrap();
    let accepted = listener.accept().unwrap().0;
    std::thread::spawn(move || std::io::copy(&mut &accepted, &mut &accepted));
    let outbound = connect_tcp((old_peer, 7));
    let tcp_only = r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["tcp:7", "tcp:80"]}]}"#;
    assert_streams_survive(&[&inbound, &outbound], || run_all_changes(&cluster, tcp_only));

    let bulk = vec![0xa5; 8 << 20];
    std::thread::scope(|scope| {
        scope.spawn(|| (&outbound).write_all(&bulk).unwrap());
        let mut echoed = vec![0; bulk.len()];
        (&outbound).read_exact(&mut echoed).unwrap();
        assert!(echoed == bulk);
    });
    let [new_local, new_peer] = ["kernel", "userspace"].map(|name| get_address(&cluster, name));
    let fresh = connect_tcp((new_peer, 7));
    assert_eq!(fresh.local_addr().unwrap().ip(), new_local);
    exchange_echo(&fresh).unwrap();
    for refused in [(old_peer, 7), (new_peer, 9)] {
        let error =
            TcpStream::connect_timeout(&refused.into(), Duration::from_secs(30)).unwrap_err();
        assert_ne!(error.kind(), std::io::ErrorKind::TimedOut, "target={refused:?}");
    }

    assert!(list_addresses().contains(&format!("inet {old_local} ")));
    // A reset leaves no socket in TIME-WAIT to hold the retired address.
    for stream in [inbound, outbound] {
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
    }
    wait_until(list_addresses, |addresses| !addresses.contains(&format!("inet {old_local} ")));
    exchange_echo(&fresh).unwrap();
}
