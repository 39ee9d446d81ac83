use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

use ceview_api::controllers::{ControllerRole, RotateAuthorityRequest};
use ceview_api::{Client, Config};

use crate::cluster::{API_PORT, Cluster, PEER_PORT, SHORT_TIMEOUT, copy_directory, wait_until};

/// A node, which is killed when this is dropped.
pub struct Agent(pub Child);

impl Agent {
    pub fn spawn(cluster: &Cluster, options: &str) -> Self {
        Self::spawn_on_port(cluster, 7200, options)
    }

    pub fn spawn_on_port(cluster: &Cluster, port: u16, options: &str) -> Self {
        let listen = cluster.get_ip(7);
        let arguments =
            format!("agent --data-dir agent --name truck --listen {listen}:{port} {options}");
        Self(cluster.build_command(&arguments).stderr(Stdio::null()).spawn().unwrap())
    }

    pub fn enroll(cluster: &Cluster) -> Self {
        let token = cluster.run("token create --tag tag:gateway");
        let agent = Self::spawn(cluster, &format!("--token {token}"));
        wait_for_agent(cluster);
        agent
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Waits until the node is live and has acknowledged a change that is saved now.
pub fn wait_for_agent(cluster: &Cluster) {
    let client = Client::new(&cluster.load_config()).unwrap();
    let id = cluster
        .try_save_policy(&client, crate::cluster::build_policy(rand::random_range(1000..60_000)))
        .unwrap();
    let generation =
        cluster.runtime.block_on(client.get_change(id, 1)).unwrap().change.generation.unwrap();
    wait_until("the node is live and current", || {
        let nodes: serde_json::Value =
            serde_json::from_str(&cluster.run("node list --json")).unwrap();
        (nodes[0]["state"] == "live" && nodes[0]["generation"].as_u64() >= Some(generation))
            .then_some(())
    });
}

fn list_voters(cluster: &Cluster) -> Vec<u64> {
    let controllers = cluster.wait_until_healthy().controllers;
    controllers
        .iter()
        .filter(|controller| controller.is_voter)
        .map(|controller| controller.id)
        .collect()
}

#[test]
fn an_empty_disk_joins_under_a_new_id() {
    let mut cluster = Cluster::start(3);
    cluster.save_policy(&[0], 1);
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    cluster.assert_fails("controller run --data-dir data-0", 1, "ceview controller join");
    cluster.assert_fails(&cluster.format_creation(0, "join"), 1, "--replace 1");
    assert_eq!(cluster.create(0, "join --replace 1"), 4);
    cluster.spawn(0);
    assert_eq!(list_voters(&cluster), [2, 3, 4]);
    cluster.assert_policy(&[0], 1);
    cluster.kill(&[1]);
    cluster.save_policy(&[0], 2);
}

#[test]
fn removal_keeps_a_majority_and_stops_the_removed_controller() {
    let mut cluster = Cluster::start(3);
    cluster.assert_fails("controller remove 9", 1, "controller 9 does not exist");
    cluster.run("controller transfer-leader 2");
    assert_eq!(cluster.wait_until_healthy().leader, Some(2));
    cluster.kill(&[2]);
    cluster.assert_fails("controller remove 1", 1, "would leave no majority");
    cluster.spawn(2);
    cluster.wait_until_healthy();

    cluster.run("controller remove 2");
    assert_eq!(cluster.wait_for_exit(1), Some(1));
    cluster.assert_fails("controller run --data-dir data-1", 1, "controller 2 was removed");
    assert_eq!(list_voters(&cluster), [1, 3]);
    assert_eq!(cluster.load_config().controllers.len(), 2);
    cluster.run("controller remove 3");
    cluster.assert_fails("controller remove 1", 1, "would leave no majority");
    assert_eq!(cluster.create(3, "join"), 4);
}

#[test]
fn requests_about_controllers_are_audited_with_the_operator_and_survive_a_restore() {
    let mut cluster = Cluster::start(2);
    cluster.run("token create --operator ada --write-config ada.toml");
    cluster.run("token create --operator backups --write-config backups.toml");
    cluster.create(2, "join --non-voting --config ada.toml");
    cluster.assert_fails("controller remove 9 --config ada.toml", 1, "does not exist");
    for command in ["remove 3", "transfer-leader 2", "rotate-ca", "status --wait", "retire-ca"] {
        cluster.run(&format!("controller {command} --config ada.toml"));
    }
    cluster.run("controller backup backup --config backups.toml");
    cluster.kill(&[0, 1]);
    let restore = cluster.format_creation(3, "restore backup --accept-loss --config new.toml");
    let output = cluster.build_command(&restore).env("SUDO_USER", "grace").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    cluster.spawn(3);

    let client = Client::new(&Config::load(&cluster.get_path("new.toml")).unwrap()).unwrap();
    let entries = cluster.runtime.block_on(client.list_audit(100)).unwrap();
    let list_messages = |actor| {
        let entries = entries.iter().rev().filter(|entry| entry.actor.as_deref() == Some(actor));
        // A slow request is also sent to a second controller, which audits it at any later time.
        let mut seen = std::collections::HashSet::new();
        Vec::from_iter(entries.map(|entry| entry.message.as_str()).filter(|&it| seen.insert(it)))
    };
    let expected = [
        &format!("request to add a non-voting controller at {}:{PEER_PORT}", cluster.get_ip(2)),
        "request to download a backup",
        "request to remove controller 9",
        "refused to remove controller 9: controller 9 does not exist",
        "request to remove controller 3",
        "request to make controller 2 the leader",
        "request to rotate the certificate authority",
        "request to retire the earlier certificate authorities",
    ];
    assert_eq!(list_messages("ada"), expected);
    assert_eq!(list_messages("backups"), ["request to download a backup"]);
    let find_first = |text| entries.iter().rev().position(|it| it.message.contains(text)).unwrap();
    let backup_index = entries.iter().rev().position(|it| it.actor.as_deref() == Some("backups"));
    assert!(backup_index > Some(find_first("retire the earlier")));
    assert!(list_messages("grace (local account)")[0].starts_with("restore generation "));
}

#[test]
fn confirm_down_waits_for_the_heartbeat_timeout_and_spares_a_running_node() {
    let cluster = Cluster::start(1);
    let agent = Agent::enroll(&cluster);
    cluster.assert_fails("node confirm-down truck --timeout 2s", 1, "so it cannot be down");
    drop(agent);
    cluster.run("node confirm-down truck --timeout 60s");
    assert!(cluster.run("node list").contains("cut_off"));
}

#[test]
fn confirm_down_takes_names_a_tag_or_a_state_and_confirms_none_if_one_is_refused() {
    let cluster = Cluster::start(1);
    let _agent = Agent::enroll(&cluster);
    let inventory = "name,tags\na,tag:dock\nb,tag:dock\nc,tag:gate\nd,tag:gate\ne,tag:yard\n";
    std::fs::write(cluster.get_path("inventory.csv"), inventory).unwrap();
    cluster.run("inventory import inventory.csv");
    let list_confirmed = || {
        let audit = cluster.run("audit");
        let is_confirmed = |name: &char| audit.contains(&format!("confirm that {name} is down"));
        String::from_iter("abcde".chars().filter(is_confirmed))
    };
    cluster.assert_fails("node confirm-down a truck --timeout 2s", 1, "so it cannot be down");
    cluster.assert_fails("node confirm-down a mistyped", 1, "mistyped");
    cluster.assert_fails("node confirm-down --tag tag:unused", 1, "no node matches");
    cluster.assert_fails("node confirm-down a --tag tag:gate", 2, "cannot be used with");
    cluster.assert_fails("node confirm-down", 2, "required");
    cluster.run("node confirm-down --tag tag:gate --dry-run");
    assert_eq!(list_confirmed(), "");
    for (arguments, expected_names) in
        [("a b", "ab"), ("--tag tag:gate", "abcd"), ("--state reserved", "abcde")]
    {
        cluster.run(&format!("node confirm-down {arguments}"));
        assert_eq!(list_confirmed(), expected_names, "arguments={arguments}");
    }
}

#[test]
fn a_non_voting_replica_serves_nodes_and_operators_and_counts_toward_no_majority() {
    let mut cluster = Cluster::start(1);
    cluster.create(1, "join --non-voting");
    cluster.spawn(1);
    assert_eq!(cluster.wait_until_healthy().controllers[1].role, ControllerRole::NonVoting);
    cluster.save_policy(&[1], 1);
    cluster.assert_policy(&[0, 1], 1);
    cluster.assert_fails("controller transfer-leader 2", 1, "controller 2 is not a voter");

    let mut token: ceview_proto::EnrollmentToken =
        cluster.run("token create --tag tag:gateway").parse().unwrap();
    token.controllers.remove(0);
    let _agent = Agent::spawn(&cluster, &format!("--token {token}"));
    wait_for_agent(&cluster);

    cluster.kill(&[1]);
    cluster.save_policy(&[0], 2);
}

#[test]
fn controllers_move_to_new_addresses_singly_and_all_at_once() {
    let mut cluster = Cluster::start(3);
    let _agent = Agent::enroll(&cluster);
    let move_machine = |cluster: &Cluster, machine, old, new| {
        cluster.edit_config(machine, |text| {
            text.replace(&format!("{}:", cluster.get_ip(old)), &format!("{}:", cluster.get_ip(new)))
        });
    };
    // After three single moves, the node and the operator know none of their first addresses.
    for machine in 0..3 {
        cluster.kill(&[machine]);
        move_machine(&cluster, machine, machine, machine + 3);
        cluster.spawn(machine);
        let expected = format!("{}:{API_PORT}", cluster.get_ip(machine + 3));
        wait_until("the new address is committed", || {
            cluster.run("controller refresh-config").contains(&expected).then_some(())
        });
        cluster.wait_until_healthy();
        wait_for_agent(&cluster);
    }
    cluster.kill(&[0, 1, 2]);
    let overrides: String = (0..3)
        .map(|machine| format!("{} = \"{}:7201\"\n", machine + 1, cluster.get_ip(machine + 3)))
        .collect();
    for machine in 0..3 {
        cluster.edit_config(machine, |text| {
            format!(
                "{}\n[peer_addresses]\n{overrides}",
                text.replace(&format!(":{PEER_PORT}"), ":7201")
            )
        });
        cluster.spawn(machine);
    }
    wait_until("the peer addresses are committed", || {
        let controllers = cluster.wait_until_healthy().controllers;
        controllers
            .iter()
            .all(|controller| controller.addresses.peer_address.ends_with(":7201"))
            .then_some(())
    });
}

#[test]
fn the_authority_rotates_while_a_node_and_a_controller_are_away() {
    let mut cluster = Cluster::start(3);
    drop(Agent::enroll(&cluster));
    let old_config = cluster.load_config();
    cluster.kill(&[2]);
    copy_directory(&cluster.get_data_directory(2), &cluster.get_path("stolen"));
    cluster.run("controller rotate-ca");
    cluster.run("controller rotate-ca --lifetime 30d");
    cluster.assert_fails("controller retire-ca", 1, "controller 3 is unreachable");
    cluster.spawn(2);
    cluster.wait_until_healthy();
    cluster.run("controller retire-ca");
    let status = cluster.wait_until_healthy();
    assert_eq!((status.authority.previous_count, status.trust_anchors.len()), (0, 1));
    assert!(!old_config.trust_anchors.contains(&cluster.load_config().trust_anchors));

    cluster.runtime.block_on(Client::new(&old_config).unwrap().get_settings()).unwrap();
    let _agent = Agent::spawn(&cluster, "");
    wait_for_agent(&cluster);

    // A disk from before the rotation is no longer accepted by peers or operators.
    cluster.kill(&[0, 1, 2]);
    copy_directory(&cluster.get_path("stolen"), &cluster.get_data_directory(2));
    cluster.spawn(2);
    wait_until("the controller listens", || TcpStream::connect((cluster.get_ip(2), API_PORT)).ok());
    let error = cluster
        .runtime
        .block_on(cluster.connect(&[2]).with_timeout(SHORT_TIMEOUT).get_settings())
        .unwrap_err();
    assert!(error.to_string().contains("trust_anchors"), "{error}");
    cluster.spawn(0);
    assert_eq!(cluster.wait_for_exit(2), Some(1));
    assert!(cluster.read_log(2).contains("its disk predates `retire-ca`"));
}

#[test]
fn a_retirement_right_after_a_rotation_waits_for_the_new_certificates() {
    let cluster = Cluster::start(3);
    for rotation_count in 0..10 {
        // An operator's file has to open new connections for six rotations, and no more.
        if rotation_count == 6 {
            cluster.run("controller refresh-config");
        }
        let client = cluster.connect(&[0]);
        cluster.runtime.block_on(async {
            let replaces = client.get_cluster_status().await.unwrap().authority.name;
            let request = RotateAuthorityRequest { replaces, lifetime_seconds: None };
            client.rotate_authority(&request).await.unwrap();
            client.retire_previous_authorities().await.unwrap();
        });
    }
}

#[test]
fn a_retirement_asks_a_controller_again_after_a_failed_call() {
    let mut cluster = Cluster::start(3);
    for command in ["transfer-leader 1", "rotate-ca", "status --wait"] {
        cluster.run(&format!("controller {command}"));
    }
    cluster.kill(&[2]);
    let start = std::time::Instant::now();
    cluster.assert_fails("controller retire-ca", 1, "controller 3 is unreachable");
    assert!(start.elapsed().as_secs() >= 2, "one failed call ended the wait");
}

#[test]
fn an_expired_authority_is_reported_and_replaced_by_the_leader() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16 --ca-lifetime 5s");
    let old_config = cluster.load_config();
    cluster.spawn(0);
    wait_until("the authority is replaced", || {
        cluster.read_log(0).contains("replaced the certificates").then_some(())
    });
    assert!(cluster.read_log(0).contains("the certificate authority expires at"));
    cluster.run("controller rotate-ca --lifetime 1h");
    assert!(!cluster.wait_until_healthy().authority.is_expiring);
    assert_ne!(cluster.load_config(), old_config);
}

#[test]
fn a_restore_shows_the_loss_and_starts_an_epoch_that_nodes_resync_into() {
    let mut cluster = Cluster::start(3);
    let _agent = Agent::enroll(&cluster);
    cluster.save_policy(&[0], 1);
    cluster.run("controller backup backup");
    cluster.save_policy(&[0], 2);
    wait_for_agent(&cluster);
    cluster.kill(&[0, 1, 2]);
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    std::fs::remove_file(cluster.get_path("operator.toml")).unwrap();

    cluster.assert_fails(&cluster.format_creation(0, "restore backup"), 1, "last change: 2.");
    assert!(!cluster.get_data_directory(0).exists());
    assert_eq!(cluster.create(0, "restore backup --accept-loss"), 4);
    cluster.spawn(0);
    cluster.assert_policy(&[0], 1);
    cluster.run("node confirm-down nodes~lost");
    wait_for_agent(&cluster);

    // An old controller that returns cannot take part.
    cluster.spawn(1);
    wait_until("the old controller is refused", || {
        cluster.read_log(1).contains("one side was restored").then_some(())
    });
    cluster.create(3, "join");
    cluster.spawn(3);
    assert_eq!(list_voters(&cluster), [4, 5]);

    for name in ["backup", "operator.toml", "data-0/log.redb", "data-0/snapshot", "data-3/snapshot"]
    {
        assert_eq!(
            cluster.get_path(name).metadata().unwrap().permissions().mode() & 0o777,
            0o600,
            "{name}"
        );
    }
}

#[test]
fn restoring_from_the_last_disk_overrides_a_blocked_recovery_and_keeps_its_log() {
    let mut cluster = Cluster::start(3);
    cluster.save_policy(&[1], 1);
    cluster.assert_fails(
        &cluster.format_creation(3, "restore data-1"),
        1,
        "another process is using it",
    );
    cluster.save_policy(&[1], 2);
    cluster.kill(&[0, 1, 2]);
    cluster.assert_fails(
        &cluster.format_creation(3, "restore data-1 --accept-loss"),
        1,
        "operator.toml\" exists",
    );
    let old_config = cluster.load_config();
    cluster.create(3, "restore data-1 --accept-loss --config new.toml");
    cluster.spawn(3);
    assert_ne!(Config::load(&cluster.get_path("new.toml")).unwrap().token, old_config.token);
    cluster.assert_policy(&[3], 2);
}
