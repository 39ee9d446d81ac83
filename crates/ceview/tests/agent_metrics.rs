//! `ceview agent --metrics`, on real controllers and agents.

mod support;

use std::net::{SocketAddr, TcpStream};

use rustix::process::Signal;
use support::{
    Cluster, allocate_address, exchange_echo, find_metric, scrape_address, send_signal,
    start_echo_server, wait_until,
};

const POLICY: &str =
    r#"{"grants": [{"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:7"]}]}"#;

fn read_metric(address: SocketAddr, name: &str) -> f64 {
    let text = scrape_address(address);
    find_metric(&text, &format!("agent_{name}")).unwrap_or_else(|| panic!("no {name} in {text}"))
}

#[test]
fn an_agent_serves_its_metrics_across_a_reload_and_without_a_controller() {
    let (cluster, [metrics, forward]) = (Cluster::start(1), [(); 2].map(|()| allocate_address()));
    let _server =
        cluster.start_agent("server", &["--expose", &format!("tcp:7={}", start_echo_server())]);
    let mut scanner = cluster.start_agent(
        "scanner",
        &["--metrics", &metrics.to_string(), "--forward", &format!("tcp:{forward}=server:7")],
    );
    assert_eq!(["tunnels", "sent_packets_total"].map(|it| read_metric(metrics, it)), [0.0; 2]);
    let change = cluster.apply_policy(POLICY, "complete");
    exchange_echo(&TcpStream::connect(forward).unwrap()).unwrap();

    // A client that sends nothing delays no other one.
    let _idle = TcpStream::connect(metrics).unwrap();
    for name in ["is_forwarding", "has_controller", "rules", "peers", "tunnels"] {
        assert_eq!(read_metric(metrics, name), 1.0, "name={name}");
    }
    for name in ["sent_packets_total", "received_packets_total", "lease_remaining_seconds"] {
        assert!(read_metric(metrics, name) > 2.0, "name={name}");
    }
    assert!(read_metric(metrics, "generation") >= change["generation"].as_f64().unwrap());
    let count_drops = || {
        let series = "agent_dropped_packets_total{reason=\"invalid_datagram\"}";
        find_metric(&scrape_address(metrics), series).unwrap_or(0.0)
    };
    let (socket, drop_count) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), count_drops());
    let listen = scanner.get_status()["listen"].take();
    for _ in 0..20 {
        socket.send_to(&[0; 40], listen.as_str().unwrap()).unwrap();
    }
    wait_until(count_drops, |count| *count >= drop_count + 20.0);

    scanner.reload();
    assert_eq!(read_metric(metrics, "is_forwarding"), 1.0);
    send_signal(cluster.get_controller_pid(0), Signal::KILL);
    wait_until(|| read_metric(metrics, "has_controller"), |it| *it == 0.0);
    assert_eq!(read_metric(metrics, "is_forwarding"), 1.0);

    send_signal(scanner.get_pid(), Signal::TERM);
    scanner.wait_for_exit();
    scanner.restart();
    scanner.wait_for_status(|status| status["stop_reason"] == "no_lease");
    wait_until(|| TcpStream::connect(metrics), Result::is_ok).unwrap();
    assert_eq!(read_metric(metrics, "is_forwarding"), 0.0);
}
