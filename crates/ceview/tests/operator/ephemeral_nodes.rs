//! Nodes that enroll with `token create --ephemeral`.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, assert_contains, wait_until};
use crate::support::send_signal;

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
