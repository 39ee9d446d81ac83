//! Disk images and reboots while a cluster forms, and after it has settled.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use ceview_api::{Client, Config};

use crate::cluster::{
    API_PORT, Cluster, PEER_PORT, SHORT_TIMEOUT, build_policy, copy_directory, wait_until,
};
use crate::old_disks::{is_forwarding, spawn_agent, start_live_agent, stop_agent};

/// Leaves the stopped `machine` as after a reboot: its `formation` file names another boot.
fn simulate_reboot(cluster: &Cluster, machine: usize) {
    let path = cluster.get_data_directory(machine).join("formation");
    if let Ok(text) = std::fs::read_to_string(&path) {
        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
        std::fs::write(path, text.replace(boot_id.trim(), "an earlier boot")).unwrap();
    }
}

fn take_image(cluster: &mut Cluster, machine: usize) {
    cluster.kill(&[machine]);
    copy_directory(&cluster.get_data_directory(machine), &cluster.get_path("image"));
    cluster.spawn(machine);
}

/// An image keeps the creation time of `origin`, which a directory without that file stands for.
fn start_from_image(cluster: &mut Cluster, machine: usize) {
    let directory = cluster.get_data_directory(machine);
    std::fs::remove_dir_all(&directory).unwrap();
    copy_directory(&cluster.get_path("image"), &directory);
    std::fs::remove_file(directory.join("origin")).unwrap();
    simulate_reboot(cluster, machine);
    cluster.spawn(machine);
}

fn wait_until_blocked(cluster: &Cluster, machine: usize, expected_reason: &str) {
    wait_until("the controller logs why it waits", || {
        cluster.read_log(machine).contains(expected_reason).then_some(())
    });
}

fn assert_unavailable(cluster: &Cluster, config: &Config) {
    let client = Client::new(config).unwrap().with_timeout(SHORT_TIMEOUT);
    cluster.runtime.block_on(client.get_policy()).unwrap_err();
    cluster.try_save_policy(&client, build_policy(9)).unwrap_err();
}

fn wait_until_settled(directory: &Path) {
    wait_until("the cluster settles", || (!directory.join("formation").exists()).then_some(()));
}

/// Returns a sole voter whose formation period has ended. A later period lasts an hour.
fn start_settled_controller() -> Cluster {
    const SETTING: &str = "formation_period = \"1s\"\n";
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    cluster.edit_config(0, |text| format!("{SETTING}{text}"));
    cluster.spawn(0);
    wait_until_settled(&cluster.get_data_directory(0));
    cluster.kill(&[0]);
    cluster.edit_config(0, |text| text.replace(SETTING, ""));
    simulate_reboot(&cluster, 0);
    cluster.spawn(0);
    cluster.save_policy(&[0], 1);
    cluster
}

#[test]
fn an_isolated_image_answers_no_operator_or_node_from_before_the_growth_and_rejoins() {
    let mut cluster = Cluster::start(1);
    let (token, old_config) =
        (cluster.run("token create --tag tag:gateway"), cluster.load_config());
    stop_agent(start_live_agent(&cluster, "truck", &format!("--token {token}")));
    take_image(&mut cluster, 0);
    cluster.kill(&[0]);
    cluster.grow_to(3);
    cluster.save_policy(&[0], 1);
    cluster.run("node revoke truck --wait complete");
    cluster.kill(&[0, 1, 2]);

    start_from_image(&mut cluster, 0);
    wait_until_blocked(&cluster, 0, "may be an old image");
    let (_agent, agent_started_at) = (spawn_agent(&cluster, "truck", ""), Instant::now());
    while agent_started_at.elapsed() < 15 * SHORT_TIMEOUT {
        assert!(!is_forwarding(&cluster, "truck"), "a revoked node has a lease");
    }
    assert_unavailable(&cluster, &old_config);
    old_config.save(&cluster.get_path("old.toml")).unwrap();
    let join = cluster.format_creation(3, "join --config old.toml --timeout 2s");
    assert!(!cluster.build_command(&join).output().unwrap().status.success(), "the image grew");

    (1..3).for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&[0, 1, 2], 1);
}

#[test]
fn an_image_of_a_restored_controller_answers_nobody_after_the_growth() {
    let mut cluster = Cluster::start(1);
    cluster.run("controller backup backup");
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    std::fs::remove_file(cluster.get_path("operator.toml")).unwrap();
    cluster.create(0, "restore backup --accept-loss");
    copy_directory(&cluster.get_data_directory(0), &cluster.get_path("image"));
    let old_config = cluster.load_config();
    cluster.grow_to(3);
    cluster.kill(&[0, 1, 2]);
    start_from_image(&mut cluster, 0);
    wait_until_blocked(&cluster, 0, "may be an old image");
    assert_unavailable(&cluster, &old_config);
}

#[test]
fn an_image_and_a_voter_that_lacks_the_third_promotion_wait_for_the_third_voter() {
    let mut cluster = Cluster::start(2);
    cluster.create(2, "join");
    let old_config = cluster.load_config();
    cluster.kill(&[0]);
    simulate_reboot(&cluster, 0);
    // Controller 1 cannot tell this reboot from one of an image that predates the promotion.
    cluster.spawn(0);
    wait_until_blocked(&cluster, 0, "controller 3, which may be a voter");
    assert_unavailable(&cluster, &old_config);
    cluster.spawn(2);
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 3);
}

#[test]
fn a_reboot_in_the_formation_period_needs_one_confirmation() {
    let mut cluster = Cluster::start(1);
    cluster.save_policy(&[0], 1);
    cluster.kill(&[0]);
    simulate_reboot(&cluster, 0);
    cluster.spawn(0);
    wait_until_blocked(&cluster, 0, "data-0/formation");
    std::fs::remove_file(cluster.get_data_directory(0).join("formation")).unwrap();
    cluster.assert_policy(&[0], 1);
    cluster.kill(&[0]);
    simulate_reboot(&cluster, 0);
    cluster.spawn(0);
    cluster.assert_policy(&[0], 1);
}

/// A known issue: see `journal/formation-period.md`.
#[test]
#[should_panic(expected = "the controller waits for the operator")]
fn a_reboot_in_the_formation_period_needs_no_confirmation() {
    let mut cluster = Cluster::start(1);
    cluster.kill(&[0]);
    simulate_reboot(&cluster, 0);
    cluster.spawn(0);
    let client = cluster.connect(&[0]).with_timeout(std::time::Duration::from_secs(10));
    let outcome = cluster.try_save_policy(&client, build_policy(1));
    assert!(outcome.is_ok(), "the controller waits for the operator");
}

#[test]
fn three_voters_need_no_confirmation_after_a_reboot_of_all() {
    let mut cluster = Cluster::start(3);
    cluster.save_policy(&[0], 1);
    cluster.kill(&[0, 1, 2]);
    for machine in 0..3 {
        simulate_reboot(&cluster, machine);
        cluster.spawn(machine);
    }
    cluster.assert_policy(&[0, 1, 2], 1);
}

#[test]
fn a_settled_controller_gains_a_voter_only_with_the_consent_of_the_operator() {
    let mut cluster = start_settled_controller();
    cluster.assert_fails(&cluster.format_creation(1, "join"), 1, "--accept-old-images");
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 1);
    for (machine, option) in [(3, "--non-voting"), (1, "--accept-old-images"), (2, "")] {
        cluster.create(machine, &format!("join {option}"));
        cluster.spawn(machine);
    }
    let status = cluster.wait_until_healthy();
    assert_eq!(status.controllers.iter().filter(|it| it.is_voter).count(), 3);
    cluster.assert_policy(&[0, 1, 2, 3], 1);
}

/// An assumption: the image has the files and the inputs of a single controller after a reboot.
#[test]
#[should_panic(expected = "a read lacks a saved change")]
fn an_accepted_image_of_a_settled_controller_gives_no_stale_read() {
    let mut cluster = start_settled_controller();
    let old_config = cluster.load_config();
    take_image(&mut cluster, 0);
    cluster.create(1, "join --accept-old-images");
    cluster.spawn(1);
    cluster.wait_until_healthy();
    cluster.save_policy(&[0], 2);
    cluster.kill(&[0, 1]);
    start_from_image(&mut cluster, 0);
    let policy = cluster.runtime.block_on(Client::new(&old_config).unwrap().get_policy());
    assert!(policy.ok().is_none_or(|it| it.text == build_policy(2)), "a read lacks a saved change");
}

#[test]
fn a_replacement_that_needs_the_consent_of_the_operator_removes_nothing() {
    let mut cluster = Cluster::start(2);
    for machine in 0..2 {
        // That settles a controller at once.
        std::fs::remove_file(cluster.get_data_directory(machine).join("formation")).unwrap();
    }
    cluster.assert_fails(&cluster.format_creation(2, "join --replace 2"), 1, "--accept-old-images");
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 2);
    cluster.create(2, "join --replace 2 --accept-old-images");
    cluster.spawn(2);
    cluster.wait_until_healthy();
}

#[test]
fn a_sole_voter_settles_after_an_abandoned_join() {
    let mut cluster = Cluster::start(1);
    cluster.create(1, "join");
    cluster.kill(&[0]);
    cluster.edit_config(0, |text| format!("formation_period = \"1s\"\n{text}"));
    cluster.spawn(0);
    cluster.save_policy(&[0], 1);
    std::thread::sleep(std::time::Duration::from_secs(4));
    let is_forming = cluster.get_data_directory(0).join("formation").exists();
    assert!(!is_forming, "the sole voter is still forming");
}

#[test]
fn a_change_of_the_voters_does_not_replace_the_formation_file() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    // A rename over the file would also undo a deletion that an operator makes meanwhile.
    let file = std::fs::File::open(cluster.get_data_directory(0).join("formation")).unwrap();
    cluster.grow_to(2);
    assert_eq!(file.metadata().unwrap().nlink(), 1, "the file was replaced");
}

#[test]
fn the_disk_of_the_remaining_voter_decides_whether_a_replacement_needs_consent() {
    let cluster = Cluster::start(2);
    std::fs::remove_file(cluster.get_data_directory(0).join("formation")).unwrap();
    let mut config = cluster.load_config();
    config.controllers = vec![format!("{}:{API_PORT}", cluster.get_ip(1))];
    config.save(&cluster.get_path("second.toml")).unwrap();
    let join = cluster.format_creation(2, "join --replace 2 --config second.toml");
    cluster.assert_fails(&join, 1, "--accept-old-images");
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 2);
}

#[test]
fn a_refused_join_leaves_a_settled_controller_settled() {
    let cluster = start_settled_controller();
    let join = format!("join --accept-old-images --peer-address {}:{PEER_PORT}", cluster.get_ip(0));
    cluster.assert_fails(&cluster.format_creation(1, &join), 1, "controller 1 has peer_address=");
    cluster.assert_fails(&cluster.format_creation(2, "join"), 1, "--accept-old-images");
}

#[test]
fn a_waiting_copy_does_not_resume_when_it_has_no_free_descriptor() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    // This is the file of a copy: it holds another creation time than its own.
    std::fs::write(cluster.get_data_directory(0).join("origin"), "1\n").unwrap();
    std::fs::remove_file(cluster.get_data_directory(0).join("formation")).unwrap();
    cluster.spawn(0);
    wait_until_blocked(&cluster, 0, "its data directory is a copy");
    cluster.set_descriptors_exhausted(0, true);
    std::thread::sleep(SHORT_TIMEOUT / 2);
    cluster.set_descriptors_exhausted(0, false);
    assert!(!cluster.read_log(0).contains("started Raft"), "the copy has resumed");
    cluster.wait_for_status(0, 1, |it| {
        it.blocked_reason.as_ref().is_some_and(|it| it.contains("a copy"))
    });
    assert_unavailable(&cluster, &cluster.load_config());
}
