//! Agents that meet a cluster which was restored from a backup (R21).

mod support;

use std::process::{Child, Stdio};

use support::{Cluster, allocate_address, exchange_echo, start_echo_server, wait_until};

/// One controller, which is killed when this is dropped.
struct Controller(Child);

impl Drop for Controller {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs `ceview controller` with the `setup` arguments in the new `directory`, and starts it on `host`.
fn start_controller(cluster: &Cluster, host: &str, directory: &str, setup: &[&str]) -> Controller {
    let directory = cluster.get_path(directory);
    let option = ["--data-dir", directory.to_str().unwrap()];
    if !setup.is_empty() {
        let _ = std::fs::remove_file(cluster.get_config_path());
        let listeners = [("node", 31_100), ("peer", 31_101), ("api", 31_102)]
            .map(|(service, port)| format!("--{service}-listen={host}:{port}"));
        let listeners = listeners.each_ref().map(String::as_str);
        cluster.run_ok(&[&["controller"], setup, &option, &["--host", host], &listeners].concat());
    }
    let mut command = cluster.build_command(&["controller", "run"]);
    Controller(command.args(option).stderr(Stdio::null()).spawn().unwrap())
}

fn start_cluster() -> (Cluster, String, Controller) {
    let directory = tempfile::tempdir().unwrap();
    let config = directory.path().join("operator.toml");
    let (cluster, host) =
        (Cluster::attach(directory, &config), allocate_address().ip().to_string());
    let controller =
        start_controller(&cluster, &host, "first", &["init", "--range", "10.10.0.0/16"]);
    cluster.run_ok(&["controller", "status", "--wait"]);
    (cluster, host, controller)
}

fn take_backup(cluster: &Cluster) {
    cluster.run_ok(&["controller", "backup", cluster.get_path("backup").to_str().unwrap()]);
}

fn restore_backup(cluster: &Cluster, host: &str, previous: Controller) -> Controller {
    drop(previous);
    let backup = cluster.get_path("backup");
    let setup = ["restore", backup.to_str().unwrap(), "--accept-loss"];
    let controller = start_controller(cluster, host, "restored", &setup);
    cluster.run_ok(&["controller", "status", "--wait"]);
    controller
}

fn wait_for_live_count(cluster: &Cluster, live_count: u64) {
    wait_until(|| cluster.run_json(&["overview"]), |it| it["node_counts"]["live"] == live_count);
}

#[test]
fn node_that_the_backup_lacks_does_not_rejoin_the_replaced_controller() {
    let (cluster, host, controller) = start_cluster();
    take_backup(&cluster);
    let mut agent = cluster.start_agent("later", &[]);
    let restored = restore_backup(&cluster, &host, controller);
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    drop(restored);
    let _replaced = start_controller(&cluster, &host, "first", &[]);
    agent.restart();
    let status = agent.wait_for_status(|status| {
        status["stop_reason"].is_null() || status["error"].to_string().contains("has replaced it")
    });
    assert_eq!(status["stop_reason"], "no_lease");
}

#[test]
fn nodes_resync_beside_one_of_the_same_agent_that_the_backup_lacks() {
    let (cluster, host, controller) = start_cluster();
    let token = cluster.create_token("tag:fleet");
    let agent = cluster.spawn_agent("fleet", &["--nodes", "2", "--token", &token]);
    wait_for_live_count(&cluster, 2);
    take_backup(&cluster);
    drop(agent);
    let agent = cluster.spawn_agent("fleet", &["--nodes", "3", "--token", &token]);
    wait_for_live_count(&cluster, 3);
    let _restored = restore_backup(&cluster, &host, controller);
    wait_until(
        || agent.read_log(),
        |log| log.contains("name=fleet-3: the controllers were restored"),
    );
    wait_for_live_count(&cluster, 2);
    cluster.submit_change(&["key", "rotate", "--all"], "complete");

    let statuses = agent.get_status();
    assert_eq!([&statuses[2]["name"], &statuses[2]["stop_reason"]], ["fleet-3", "no_lease"]);
    assert!(statuses[2]["error"].to_string().contains("lacks this node"), "{statuses}");
    let data_directory = agent.data_directory.to_str().unwrap();
    assert!(cluster.run_ok(&["status", "--data-dir", data_directory]).contains("lacks this node"));
    let output = cluster.run_command(&["doctor", "--data-dir", data_directory]);
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && error.contains("fleet-3"), "error={error}");
    assert!(error.contains("a new token") && !error.contains("start the agent"), "error={error}");
}

#[test]
fn node_rejoins_with_a_key_chain_of_several_pages() {
    let (cluster, host, controller) = start_cluster();
    let _agent = cluster.start_agent("gateway", &[]);
    take_backup(&cluster);
    for _ in 0..=ceview_model::KeyChain::MAX_LENGTH + ceview_model::KeyChain::MAX_PAGE_LENGTH {
        cluster.submit_change(&["key", "rotate", "--all"], "complete");
    }
    let _restored = restore_backup(&cluster, &host, controller);
    wait_for_live_count(&cluster, 1);
}

#[test]
fn a_use_by_a_lost_node_makes_the_impact_unknown() {
    let (cluster, host, controller) = start_cluster();
    let path = cluster.get_path("policy.hujson");
    let apply_ports = |ports: &str, options: &[&str]| {
        let grant = format!(r#"{{"src": ["*"], "dst": ["*"], "ip": ["tcp:{ports}"]}}"#);
        std::fs::write(&path, format!(r#"{{"grants": [{grant}]}}"#)).unwrap();
        cluster.run_json(&[&["policy", "apply", path.to_str().unwrap()], options].concat())
    };
    apply_ports("443", &[]);
    let (echo, address) = (start_echo_server(), allocate_address());
    let _server = cluster.start_agent("server", &["--expose", &format!("tcp:443={echo}")]);
    take_backup(&cluster);
    let client =
        cluster.start_agent("client", &["--forward", &format!("tcp:{address}=server:443")]);
    exchange_echo(&std::net::TcpStream::connect(address).unwrap()).unwrap();
    drop(client);
    let _restored = restore_backup(&cluster, &host, controller);
    wait_for_live_count(&cluster, 1);
    let preview = wait_until(
        || apply_ports("22", &["--dry-run"]),
        |it| it["impact"]["unheard_nodes"]["total_count"] == 0,
    );
    assert_eq!(preview["impact"]["unknown_pair_count"], 1);
    assert_eq!(apply_ports("400-500", &["--dry-run"])["impact"]["unknown_pair_count"], 0);
}

#[test]
fn a_lost_peering_without_a_report_makes_the_impact_unknown() {
    let (cluster, host, controller) = start_cluster();
    let path = cluster.get_path("policy.hujson");
    let apply = ["policy", "apply", path.to_str().unwrap(), "--dry-run"];
    std::fs::write(&path, r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["*"]}]}"#).unwrap();
    cluster.run_ok(&apply[..3]);
    cluster.run_ok(&["settings", "set", "prepeer_small_group_size=0"]);
    let (echo, address) = (start_echo_server(), allocate_address());
    let agents = [
        cluster.start_agent("server", &["--expose", &format!("tcp:443={echo}")]),
        cluster.start_agent("client", &["--forward", &format!("tcp:{address}=server:443")]),
    ];
    take_backup(&cluster);
    exchange_echo(&std::net::TcpStream::connect(address).unwrap()).unwrap();
    drop(agents);
    let _restored = restore_backup(&cluster, &host, controller);
    std::fs::write(&path, r#"{"grants": []}"#).unwrap();
    assert_eq!(cluster.run_json(&apply)["impact"]["unknown_pair_count"], 2);
}
