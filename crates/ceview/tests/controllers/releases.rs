//! What the binaries of earlier releases stored.
//!
//! Each sample is from a mesh of two nodes and a controller at `127.77.MINOR.1`, which was killed
//! after a policy, a rotation, a renumber and a retag. Those are only in its log, and in the backup.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::administration::Agent;
use crate::cluster::{Cluster, copy_directory, wait_until};

/// Starts the controller from `source`, or without one from its own directory, and then an agent.
fn check_sample(minor_version: u8, source: Option<&str>) {
    let mut cluster = Cluster::with_subnet([77, minor_version]);
    let sample =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/0.{minor_version}.0"));
    for name in ["backup", "operator.toml"] {
        std::fs::copy(sample.join(name), cluster.get_path(name)).unwrap();
        std::fs::set_permissions(cluster.get_path(name), PermissionsExt::from_mode(0o600)).unwrap();
    }
    copy_directory(&sample.join("dock"), &cluster.get_path("dock"));
    copy_directory(
        &sample.join("controller"),
        &cluster.get_path(source.map_or("data-0", |_| "controller")),
    );
    if let Some(source) = source {
        std::fs::remove_file(cluster.get_path("operator.toml")).unwrap();
        cluster.create(0, &format!("restore {source} --accept-loss"));
    }
    cluster.spawn(0);
    let mut command = cluster.build_command(&format!(
        "agent --name dock --data-dir dock --listen {}:7200",
        cluster.get_ip(7)
    ));
    let _agent = Agent(command.stderr(Stdio::null()).spawn().unwrap());
    let run_json = |cluster: &Cluster, line: &str| -> Value {
        serde_json::from_str(&cluster.run(&format!("{line} --json"))).unwrap()
    };
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.kill(&[0]);
            cluster.spawn(0);
        }
        cluster.wait_until_healthy();
        let node = wait_until("the agent is live", || {
            let node = run_json(&cluster, "node list")[0].take();
            (node["state"] == "live" && node["agent_version"] == env!("CARGO_PKG_VERSION"))
                .then_some(node)
        });
        assert_eq!(node["tags"], json!(["tag:dock", "tag:node"]), "source={source:?}");
        assert!(node["addresses"].to_string().contains("100.64.0."), "{node}");
        assert!(cluster.run("policy get").contains("100.64.0.0/24"));
        assert_eq!(cluster.count_changes(0), 4, "source={source:?}");
    }
}

#[test]
fn the_directories_and_the_backup_of_release_0_1_0_open_whole() {
    [None, Some("controller"), Some("backup")].into_iter().for_each(|it| check_sample(1, it));
}

#[test]
fn the_directories_and_the_backup_of_release_0_2_0_open_whole() {
    [None, Some("controller"), Some("backup")].into_iter().for_each(|it| check_sample(2, it));
}
