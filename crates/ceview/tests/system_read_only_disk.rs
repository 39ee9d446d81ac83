//! An enrolled agent on a file system that has become read-only.

mod support;

use std::net::TcpStream;

use support::{ALLOW_ALL, Cluster, allocate_address, exchange_echo, start_echo_server, wait_until};

#[test]
#[ignore = "needs root"]
fn killed_agent_restarts_and_follows_rule_changes() {
    let cluster = Cluster::start(1);
    let forward = allocate_address();
    let mut server =
        cluster.start_agent("server", &["--expose", &format!("tcp:7={}", start_echo_server())]);
    let _client = cluster.start_agent("client", &["--forward", &format!("tcp:{forward}=server:7")]);

    server.restart_on_read_only_disk();
    let generation = cluster.apply_policy(ALLOW_ALL, "enforced")["generation"].as_u64();

    let node = wait_until(
        || cluster.get_node("server"),
        |node| node["generation"].as_u64() >= generation && node["error"].is_string(),
    );
    assert!(node["error"].as_str().unwrap().contains("Read-only file system"), "{node}");
    wait_until(|| exchange_echo(&TcpStream::connect(forward)?), Result::is_ok).unwrap();
}
