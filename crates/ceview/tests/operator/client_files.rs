//! `--write-config` for WireGuard clients.

use crate::cluster::{Cluster, assert_contains};

const ADD_SCANNER: &str = "node add scanner --via tag:gateway --write-config";

fn read_file(cluster: &Cluster, name: &str) -> String {
    std::fs::read_to_string(cluster.get_path(name)).unwrap()
}

#[test]
fn a_failed_command_leaves_the_existing_file_unchanged() {
    let cluster = Cluster::start(1);
    for command in [
        "token create --operator reader --read-only --write-config reader.toml",
        &format!("{ADD_SCANNER} first.conf"),
        "node set-key scanner --write-config next.conf",
    ] {
        cluster.run_expecting_success(command);
    }
    let key = cluster.get_json("node config scanner")["key"].as_str().unwrap().to_owned();
    let refused = format!("--config reader.toml node set-key scanner --wireguard-key {key}");
    for (command, name) in [
        ("node config scanner", "reader.toml"),
        ("node add phone --via tag:gateway", "reader.toml"),
        ("node config scanner", "first.conf"),
        ("node set-key scanner", "next.conf"),
        (&refused, "next.conf"),
    ] {
        let expected = read_file(&cluster, name);
        let output = cluster.run(&format!("{command} --write-config {name}"));
        assert_ne!(output.status, 0, "command={command}");
        assert_eq!(read_file(&cluster, name), expected, "command={command}");
    }
}

#[test]
fn a_repeated_command_completes_the_file_of_an_interrupted_one() {
    let cluster = Cluster::start(1);
    for (command, name) in
        [(ADD_SCANNER, "a.conf"), ("node set-key scanner --write-config", "b.conf")]
    {
        cluster.run_expecting_success(&format!("{command} {name}"));
        let expected = read_file(&cluster, name);
        // This is what a command leaves whose response is lost.
        cluster.write_file(name, Vec::from_iter(expected.lines().take(2)).join("\n"));
        cluster.run_expecting_success(&format!("{command} {name}"));
        assert_eq!(read_file(&cluster, name), expected, "command={command}");
    }
}

#[test]
fn an_unchanged_key_and_an_unusable_file_name_are_reported() {
    let cluster = Cluster::start(1);
    let output = cluster.run(&format!("{ADD_SCANNER} warehouse-scanner-07.conf"));
    assert_contains(&output.stderr, &["up to 15 letters"]);
    let config = cluster.get_json("node config scanner");
    let command =
        format!("node set-key scanner --wireguard-key {}", config["key"].as_str().unwrap());
    assert_contains(&cluster.run_expecting_success(&command), &["already uses this key"]);
}
