//! What the binaries of earlier releases stored.
//!
//! The sample of each release is from a mesh of two nodes and a controller at `127.77.SUBNET.1`, which was killed
//! after a policy, a rotation, a renumber and a retag. Those are only in its log, and in the backup.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use ceview_controller::raft::{decode_snapshot, encode_snapshot};
use ceview_rollout::FormatVersion;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::administration::Agent;
use crate::cluster::{Cluster, PEER_PORT, copy_directory, wait_until};

fn copy_private_file(sample: &Path, cluster: &Cluster, name: &str) {
    std::fs::copy(sample.join(name), cluster.get_path(name)).unwrap();
    std::fs::set_permissions(cluster.get_path(name), PermissionsExt::from_mode(0o600)).unwrap();
}

fn run_json(cluster: &Cluster, line: &str) -> Value {
    serde_json::from_str(&cluster.run(&format!("{line} --json"))).unwrap()
}

fn spawn_dock_agent(cluster: &Cluster) -> Agent {
    spawn_agent(cluster, "dock", 7)
}

fn spawn_agent(cluster: &Cluster, name: &str, machine: usize) -> Agent {
    let ip = cluster.get_ip(machine);
    let line = format!("agent --name {name} --data-dir {name} --listen {ip}:7200");
    Agent(cluster.build_command(&line).stderr(Stdio::null()).spawn().unwrap())
}

fn wait_for_dock_agent(cluster: &Cluster) -> Value {
    wait_until("the agent is live", || {
        let node = run_json(cluster, "node list")[0].take();
        // The state alone can name a session from before the sample's controller was killed.
        let local = cluster.build_command("status --data-dir dock --json").output().unwrap();
        let local: Value = serde_json::from_slice(&local.stdout).ok()?;
        (local["stop_reason"].is_null()
            && local["controller"].is_string()
            && node["state"] == "live"
            && node["agent_version"] == env!("CARGO_PKG_VERSION"))
        .then_some(node)
    })
}

/// Starts the controller from `source`, or without one from its own directory, and then an agent.
fn check_sample(release: &str, subnet: u8, source: Option<&str>) {
    let mut cluster = Cluster::with_subnet([77, subnet]);
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/{release}"));
    for name in ["backup", "operator.toml"] {
        copy_private_file(&sample, &cluster, name);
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
    let _agent = spawn_dock_agent(&cluster);
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.kill(&[0]);
            cluster.spawn(0);
        }
        cluster.wait_until_healthy();
        let node = wait_for_dock_agent(&cluster);
        assert_eq!(node["tags"], json!(["tag:dock", "tag:node"]), "source={source:?}");
        assert!(node["addresses"].to_string().contains("100.64.0."), "{node}");
        assert!(cluster.run("policy get").contains("100.64.0.0/24"));
        assert_eq!(cluster.count_changes(0), 4, "source={source:?}");
    }
}

#[test]
fn the_directories_and_the_backup_of_release_0_1_0_open_whole() {
    [None, Some("controller"), Some("backup")]
        .into_iter()
        .for_each(|it| check_sample("0.1.0", 1, it));
}

#[test]
fn the_directories_and_the_backup_of_release_0_2_0_open_whole() {
    [None, Some("controller"), Some("backup")]
        .into_iter()
        .for_each(|it| check_sample("0.2.0", 2, it));
}

#[test]
fn the_directories_and_the_backup_of_release_0_3_0_open_whole() {
    [None, Some("controller"), Some("backup")]
        .into_iter()
        .for_each(|it| check_sample("0.3.0", 4, it));
}

#[test]
fn the_directories_and_the_backup_of_release_0_4_0_open_whole() {
    [None, Some("controller"), Some("backup")]
        .into_iter()
        .for_each(|it| check_sample("0.4.0", 5, it));
}

/// Release 0.4.0 has run the sample of 0.3.0. The snapshot has version 4, and the log has the upgrade.
#[test]
fn a_directory_that_release_0_4_0_has_upgraded_opens_whole() {
    [None, Some("controller"), Some("backup")]
        .into_iter()
        .for_each(|it| check_sample("0.4.0-upgraded", 4, it));
}

fn copy_cluster_sample(name: &str, subnet: u8) -> (Cluster, PathBuf) {
    let cluster = Cluster::with_subnet([77, subnet]);
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(name);
    for name in ["data-0", "data-1", "data-2", "dock"] {
        copy_directory(&sample.join(name), &cluster.get_path(name));
    }
    copy_private_file(&sample, &cluster, "operator.toml");
    (cluster, sample)
}

/// Asserts that `cluster` has all that the sample of release 0.5.0 stores.
fn assert_has_sample_0_5(cluster: &Cluster, sample: &Path) {
    cluster.wait_until_healthy();
    let list_fields = |changes: Value| {
        let get_fields =
            |it: &Value| ["id", "kind", "part", "description"].map(|key| it[key].clone());
        Vec::from_iter(changes.as_array().unwrap().iter().map(get_fields))
    };
    let expected = serde_json::from_slice(&std::fs::read(sample.join("changes.json")).unwrap());
    assert_eq!(list_fields(run_json(cluster, "change list")), list_fields(expected.unwrap()));
    assert!(cluster.run("policy get").contains("tcp:5"));
    assert!(cluster.run("policy get --part fleet").contains("tcp:4"));
    assert!(cluster.run("policy part list").contains("empty"));
    assert!(cluster.run("node show door").contains("192.168.1.40"));
    let client = cluster.run("node show phone");
    assert!(client.contains("BBBBBBBBBBA=") && client.contains("CCCCCCCCCCA="), "{client}");
}

/// Two of the sample's agents were killed first. A rotation, a removal, a queued rule change and a
/// renumber wait for them. The sample also has two parts, a device and a client with two keys.
#[test]
fn the_open_changes_of_a_cluster_of_release_0_5_0_complete_after_the_upgrade() {
    let (mut cluster, sample) = copy_cluster_sample("0.5.0-cluster", 7);
    (0..3).for_each(|machine| cluster.spawn(machine));
    assert_has_sample_0_5(&cluster, &sample);
    let list_states = |cluster: &Cluster| {
        let changes = run_json(cluster, "change list");
        Vec::from_iter(changes.as_array().unwrap()[3..].iter().map(|it| it["state"].clone()))
    };
    assert_eq!(list_states(&cluster), ["enforced", "enforced", "queued", "enforced"]);
    cluster.run("controller finalize-upgrade");
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|machine| cluster.spawn(machine));
    assert_has_sample_0_5(&cluster, &sample);
    assert_eq!(list_states(&cluster), ["enforced", "enforced", "queued", "enforced"]);

    let _agents = [("dock", 7), ("truck", 8), ("scanner", 9)].map(|(name, machine)| {
        copy_directory(&sample.join(name), &cluster.get_path(name));
        spawn_agent(&cluster, name, machine)
    });
    wait_until("every change is complete", || {
        // Each copied directory leaves an earlier instance, which might still run.
        for name in ["dock", "truck", "scanner"] {
            cluster.build_command(&format!("node confirm-down {name}~earlier")).output().unwrap();
        }
        (list_states(&cluster) == ["complete"; 4]).then_some(())
    });
    cluster.run("policy rollback 2 --part fleet --wait complete");
}

#[test]
fn the_backup_and_a_directory_of_release_0_5_0_restore_whole() {
    for source in ["backup", "controller"] {
        let mut cluster = Cluster::with_subnet([77, 7]);
        let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/0.5.0-cluster");
        copy_private_file(&sample, &cluster, "backup");
        copy_directory(&sample.join("data-0"), &cluster.get_path("controller"));
        cluster.create(0, &format!("restore {source} --accept-loss"));
        cluster.spawn(0);
        assert_has_sample_0_5(&cluster, &sample);
    }
}

/// The third of the sample's controllers was killed before a token and a revocation.
#[test]
fn a_cluster_of_release_0_3_0_migrates_and_then_upgrades_an_old_disk() {
    let (mut cluster, sample) = copy_cluster_sample("0.3.0-cluster", 6);
    let assert_whole = |cluster: &Cluster| {
        cluster.wait_until_healthy();
        for machine in 0..3 {
            assert_eq!(cluster.count_changes(machine), 5, "machine={machine}");
        }
        assert_eq!(run_json(cluster, "node list")[1]["state"], "revoked");
        assert!(cluster.run("token list").contains("tag:late"));
        assert!(!cluster.run("audit").contains("recovery epoch"));
    };
    (0..3).for_each(|machine| cluster.spawn(machine));
    assert_whole(&cluster);
    let _agent = spawn_dock_agent(&cluster);
    wait_for_dock_agent(&cluster);
    for machine in 0..3 {
        let path = cluster.get_data_directory(machine).join("snapshot");
        wait_until("the snapshot has the upgrade", || {
            let mesh = decode_snapshot(&std::fs::read(&path).unwrap()).unwrap().1;
            mesh.iter_audit().any(|it| it.message.contains("state to version 5")).then_some(())
        });
    }

    cluster.run("controller finalize-upgrade");
    cluster.kill(&[2]);
    std::fs::remove_dir_all(cluster.get_data_directory(2)).unwrap();
    copy_directory(&sample.join("data-2"), &cluster.get_data_directory(2));
    cluster.spawn(2);
    assert_whole(&cluster);
    cluster.save_policy(&[2], 3);
    cluster.assert_policy(&[0, 1, 2], 3);
}

/// The sample's three controllers at `127.77.3.N` have snapshots at different indexes. The third was
/// killed first. Only the logs of the others have the last policy, a token and a revocation.
#[test]
fn a_cluster_of_release_0_1_0_migrates_once_every_controller_runs_this_release() {
    let (mut cluster, sample) = copy_cluster_sample("0.1.0-cluster", 3);

    // A majority is not enough, since the missing log could be the newest.
    let read_snapshot = |path: &Path| std::fs::read(path.join("snapshot")).unwrap();
    for machine in [0, 2] {
        cluster.spawn(machine);
        let message = "unchanged until controller 2 runs this release";
        wait_until("it waits", || cluster.read_log(machine).contains(message).then_some(()));
    }
    cluster.assert_fails("node list --stale --timeout 2s", 1, "Connection refused");
    cluster.send_signal(0, Signal::TERM);
    assert_eq!(cluster.wait_for_exit(0), Some(0));
    for name in ["data-0", "data-2"] {
        assert!(read_snapshot(&cluster.get_path(name)) == read_snapshot(&sample.join(name)));
    }

    [0, 1].into_iter().for_each(|machine| cluster.spawn(machine));
    cluster.wait_until_healthy();
    cluster.assert_policy(&[0, 1, 2], 2);
    let _agent = spawn_dock_agent(&cluster);
    wait_for_dock_agent(&cluster);
    assert_eq!(run_json(&cluster, "node list")[1]["state"], "revoked");
    assert!(cluster.run("token list").contains("tag:late"));
    cluster.save_policy(&[2], 3);

    // An old disk gets the state of the running cluster.
    cluster.kill(&[2]);
    std::fs::remove_dir_all(cluster.get_data_directory(2)).unwrap();
    copy_directory(&sample.join("data-2"), &cluster.get_data_directory(2));
    cluster.spawn(2);
    cluster.wait_until_healthy();
    cluster.assert_policy(&[0, 1, 2], 3);
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&[0, 1, 2], 3);
    wait_for_dock_agent(&cluster);
}

#[test]
fn a_join_of_release_0_3_0_is_refused_once_it_cannot_read_the_mesh_state() {
    let cluster = Cluster::start(1);
    let format_address = |port: u16| format!("{}:{port}", cluster.get_ip(1));
    let request = json!({
        "addresses": {
            "node_address": format_address(7100),
            "peer_address": format_address(7101),
            "api_address": format_address(7102),
        },
        "is_voting": true,
        "join_key": 1,
    });
    let (client, request) = (cluster.connect(&[0]), serde_json::from_value(request).unwrap());
    let error = cluster.runtime.block_on(client.add_controller(&request)).unwrap_err();
    assert!(error.to_string().contains("the mesh state has version 7"), "{error}");
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 1);
}

#[test]
fn a_replacement_by_release_0_3_0_removes_no_controller_once_its_join_is_refused() {
    let cluster = Cluster::start(3);
    let client = cluster.connect(&[0]);
    let result: Result<(), _> =
        cluster.runtime.block_on(client.post("/v1/controllers/3/remove", &()));
    let error = result.unwrap_err();
    assert!(error.to_string().contains("the mesh state has version 7"), "{error}");
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 3);
}

#[test]
fn the_operator_finalizes_the_upgrade_once_every_controller_has_answered() {
    let mut cluster = Cluster::start(1);
    cluster.create(1, "join --non-voting");
    cluster.spawn(1);
    cluster.wait_until_healthy();
    cluster.kill(&[0, 1]);
    let paths = [0, 1].map(|machine| cluster.get_data_directory(machine).join("snapshot"));
    let read_snapshot = |path| decode_snapshot(&std::fs::read(path).unwrap()).unwrap();
    for path in &paths {
        let (state, mesh) = read_snapshot(path);
        let mesh = mesh.to_previous_version(FormatVersion::V5);
        std::fs::write(path, encode_snapshot(&state, &mesh)).unwrap();
    }
    cluster.spawn(0);
    cluster.save_policy(&[0], 1);
    let pending = format!("controller 2 ({}:{PEER_PORT}) does not answer", cluster.get_ip(1));
    assert!(cluster.run("controller status").contains(&pending));
    for option in ["", "--dry-run", "--accept-warnings"] {
        cluster.assert_fails(&format!("controller finalize-upgrade {option}"), 1, &pending);
    }
    let (client, request) = (cluster.connect(&[0]), Default::default());
    let error = cluster.runtime.block_on(client.finalize_upgrade(&request)).unwrap_err();
    assert!(error.to_string().contains(&pending), "{error}");

    cluster.spawn(1);
    let status = cluster.wait_until_healthy();
    assert!(status.warnings.concat().contains("every controller is upgraded"), "{status:?}");
    assert!(cluster.run("controller finalize-upgrade --dry-run").contains("would upgrade"));
    assert_eq!(cluster.wait_until_healthy().state_version, Some(5));

    assert!(cluster.run("controller finalize-upgrade").contains("upgraded the mesh state"));
    assert!(cluster.run("controller finalize-upgrade").contains("nothing to finalize"));
    assert_eq!(cluster.run("audit").matches("upgrade the mesh state to version 7").count(), 1);
    let status = cluster.wait_until_healthy();
    assert_eq!((status.state_version, status.warnings), (Some(7), vec![]));
    wait_until("each controller has a snapshot of the latest version", || {
        let is_latest = |path| read_snapshot(path).1.format_version() == FormatVersion::LATEST;
        paths.iter().all(is_latest).then_some(())
    });
    cluster.kill(&[0, 1]);
    (0..2).for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&[0, 1], 1);
}

#[test]
fn a_join_refuses_a_separate_peer_address_in_the_range_at_state_version_5() {
    let mut cluster = Cluster::start(1);
    cluster.kill(&[0]);
    let path = cluster.get_data_directory(0).join("snapshot");
    let (state, mesh) = decode_snapshot(&std::fs::read(&path).unwrap()).unwrap();
    let mesh = mesh.to_previous_version(FormatVersion::V5);
    std::fs::write(path, encode_snapshot(&state, &mesh)).unwrap();
    cluster.spawn(0);
    cluster.wait_until_healthy();
    let line = cluster.format_creation(1, "join --peer-address 10.10.1.2:7101");
    for option in ["--non-voting", "--replace 1", "--non-voting --node-address localhost:7100"] {
        let expected = "no route to the peer address 10.10.1.2:7101";
        cluster.assert_fails(&format!("{line} {option}"), 1, expected);
    }
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 1);
}
