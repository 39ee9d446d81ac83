//! `--write-config` for WireGuard clients.

use crate::cluster::{Cluster, assert_contains, wait_until};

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

#[test]
fn a_client_with_a_retired_key_is_marked_if_a_removed_gateway_knows_its_next_file() {
    let cluster = Cluster::start(1);
    let options = format!("--wireguard-endpoint {}", crate::support::allocate_address());
    cluster.start_agent("gateway", "--tag gateway", &options);
    let get_device = || cluster.get_json("node show scanner")["device"].take();
    cluster.run_expecting_success(&format!("{ADD_SCANNER} first.conf"));
    cluster.wait_for_node_state("scanner", "live");
    cluster.run_expecting_success("node set-key scanner --write-config next.conf");
    cluster.run_expecting_success("key rotate --node scanner --deadline 2s --wait complete");
    let client = get_device()["wireguard"].take();
    assert!(
        client["is_key_retired"] == true && client["is_gateway_key_exposed"] == false,
        "{client}"
    );

    cluster.run_expecting_success("node remove gateway --wait saved");
    wait_until("the client is marked", || {
        get_device()["wireguard"]["is_gateway_key_exposed"] == true
    });
}
