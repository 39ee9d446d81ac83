//! An enrolled agent on a file system that has become read-only or full.

mod support;

use std::net::TcpStream;
use std::process::Command;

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

#[test]
#[ignore = "needs root"]
fn agent_rotates_its_keys_on_a_disk_that_another_program_keeps_full() {
    rotate_keys_on_full_disk(r#"cd "$0" && mount -t tmpfs -o size=16m none "$0" && cp -a . "$0""#);
}

/// Only the user who fills the disk may use the blocks that ext4 reserves.
#[test]
#[ignore = "needs root"]
fn agent_rotates_its_keys_on_a_disk_whose_reserved_blocks_are_used() {
    rotate_keys_on_full_disk(
        r#"cd "$0" && mkfs.ext4 -q -b 4096 -m 40 "$0.ext4" 32m &&
        mount -o loop,resuid=1,resgid=1 "$0.ext4" "$0" && cp -a . "$0" &&
        set -- setpriv --bounding-set=-sys_resource "$@""#,
    );
}

fn rotate_keys_on_full_disk(mount_script: &str) {
    let cluster = Cluster::start(1);
    let mut agent = cluster.start_agent("server", &[]);
    agent.restart_after_mount(mount_script);
    let rotate_keys = || {
        cluster.run_ok(&["key", "rotate", "--all", "--wait=complete", "--wait-timeout=30s"]);
    };
    rotate_keys();
    let path = format!("/proc/{}/root{}/padding", agent.get_pid(), agent.data_directory.display());
    let padding = std::fs::File::create(path).unwrap();
    let fill_disk = || {
        let mut command = Command::new("setpriv");
        command.args(["--reuid=1", "cat", "/dev/zero"]).env("LC_ALL", "C");
        let output = command.stdout(padding.try_clone().unwrap()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("No space left"), "{output:?}");
    };
    for first_port in [1000, 2000, 3000, 4000, 5000] {
        fill_disk();
        let ports = (first_port..first_port + 1000).step_by(2).map(|port| format!("tcp:{port}"));
        let grant = serde_json::json!({"src": ["*"], "dst": ["*"], "ip": Vec::from_iter(ports)});
        cluster.apply_policy(&serde_json::json!({"grants": [grant]}).to_string(), "enforced");
    }
    fill_disk();
    rotate_keys();
    assert_eq!(cluster.get_node("server")["state"], "live");
}
