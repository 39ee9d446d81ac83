//! Nodes that enroll with `token create --ephemeral`.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, assert_contains, wait_until};
use crate::support::{allocate_address, exchange_echo, send_signal, start_echo_server};

fn wait_for_removal(cluster: &Cluster, name: &str) {
    wait_until("the node is removed", || cluster.run(&format!("node show {name}")).status == 1);
}

#[test]
fn a_stopped_node_is_removed_and_its_data_directory_enrolls_again() {
    let cluster = Cluster::start(1);
    let mut agent = cluster.spawn_agent("job", "--tag job --ephemeral --reusable", "");
    cluster.wait_for_node_state("job", "live");
    let first = cluster.get_json("node show job");
    assert_eq!(first["is_ephemeral"], true);
    let tokens = cluster.run_expecting_success("token list");
    assert_contains(&tokens, &["any number of ephemeral nodes"]);

    send_signal(agent.get_pid(), Signal::TERM);
    assert!(agent.wait_for_exit().success());
    wait_for_removal(&cluster, "job");
    agent.restart();
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert_contains(&agent.read_log(), &["this ephemeral node was removed"]);
    agent.restart();
    cluster.wait_for_node_state("job", "live");
    assert_ne!(cluster.get_json("node show job")["public_keys"], first["public_keys"]);
}

/// The controllers forget a removed node's keys after a day. A rotation has that effect at once.
#[test]
fn a_data_directory_whose_keys_the_controllers_have_forgotten_enrolls_again() {
    let cluster = Cluster::start(1);
    let mut agent = cluster.spawn_agent("job", "--tag job --ephemeral --reusable", "");
    cluster.wait_for_node_state("job", "live");
    cluster.run_expecting_success("key rotate --all --wait complete");
    agent.kill();
    let (database, copy) = (agent.data_directory.join("nodes.redb"), cluster.get_path("old.redb"));
    std::fs::copy(&database, &copy).unwrap();
    agent.restart();
    agent.wait_until_forwarding();
    cluster.run_expecting_success("key rotate --all --wait complete");
    send_signal(agent.get_pid(), Signal::TERM);
    assert!(agent.wait_for_exit().success());
    wait_for_removal(&cluster, "job");

    std::fs::copy(&copy, &database).unwrap();
    agent.restart();
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert_contains(&agent.read_log(), &["this ephemeral node was removed"]);
    agent.restart();
    cluster.wait_for_node_state("job", "live");
}

#[test]
fn a_killed_node_holds_a_rotation_only_for_its_lease() {
    let cluster = Cluster::start(1);
    let mut agent = cluster.spawn_agent("job", "--ephemeral --ephemeral-lease 5s", "");
    wait_until("the node has enrolled", || cluster.get_json("node list") != json!([]));
    agent.kill();
    cluster.run_expecting_success("key rotate --all --wait complete");
    wait_for_removal(&cluster, "job");
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let cluster = Cluster::start_with_inventory();
    cluster.refuse("token create --ephemeral --ephemeral-lease 1s", 1, "must be between 5s and 1d");
    cluster.refuse("token create --ephemeral-lease 1m", 2, "--ephemeral");
    cluster.refuse("token create --ephemeral --replace server", 2, "cannot be used with");
    let mut agent = cluster.spawn_agent("server", "--tag server --ephemeral", "");
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert_contains(&agent.read_log(), &["server is reserved"]);
}

#[test]
fn the_flows_of_a_removed_node_count_for_the_limit_of_ended_connections() {
    let cluster = Cluster::start(1);
    let (echo, address) = (start_echo_server(), allocate_address());
    cluster.apply_grants(&[("tag:job", "tag:db", "tcp:443")], "");
    let server = cluster.spawn_agent("db", "--tag db", &format!("--expose tcp:443={echo}"));
    server.wait_until_forwarding();
    let forward = format!("--forward tcp:{address}=db:443");
    let mut job = cluster.spawn_agent("job", "--tag job --ephemeral", &forward);
    job.wait_until_forwarding();
    exchange_echo(&std::net::TcpStream::connect(address).unwrap()).unwrap();
    send_signal(job.get_pid(), Signal::TERM);
    job.wait_for_exit();
    wait_for_removal(&cluster, "job");

    cluster.write_file("policy.hujson", "{}");
    let measure = || cluster.get_json("policy apply policy.hujson --dry-run")["impact"].take();
    let impact = crate::support::wait_until(measure, |it| it["unheard_nodes"]["total_count"] == 0);
    assert_eq!(json!([impact["recent_count"], impact["open_count"]]), json!([1, 0]));
}

#[test]
fn importing_an_export_does_not_stop_ephemeral_enrollments() {
    let cluster = Cluster::start(1);
    let token_options = "--tag job --ephemeral --reusable";
    let mut first = cluster.spawn_agent("job-1", token_options, "");
    cluster.wait_for_node_state("job-1", "live");
    let _server = cluster.spawn_agent("server", "--tag server", "");
    cluster.wait_for_node_state("server", "live");
    cluster.write_file("export.csv", cluster.run_expecting_success("inventory export"));
    send_signal(first.get_pid(), Signal::TERM);
    assert!(first.wait_for_exit().success());
    wait_for_removal(&cluster, "job-1");

    cluster.run_expecting_success("inventory import export.csv");
    assert_eq!(cluster.run("node show job-1").status, 1);
    let _second = cluster.spawn_agent("job-2", token_options, "");
    cluster.wait_for_node_state("job-2", "live");
}
