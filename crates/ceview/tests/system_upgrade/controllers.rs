//! Controllers of both releases, without traffic.

use std::path::PathBuf;

use ceview_api::{Client, Config};

use crate::cluster::{API_PORT, Cluster, SHORT_TIMEOUT, build_policy, copy_directory, wait_until};
use crate::{CURRENT_RELEASE, find_previous_release};

fn initialize_cluster(binary: PathBuf) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.binary = binary;
    cluster.create(0, "init --range 10.10.0.0/16");
    cluster
}

#[test]
#[ignore = "needs the previous release"]
fn the_previous_release_accepts_an_export_from_an_upgraded_controller() {
    let Some(previous_release) = find_previous_release() else { return };
    let mut cluster = initialize_cluster(previous_release);
    cluster.grow_to(3);
    cluster.binary = CURRENT_RELEASE.into();
    cluster.kill(&[0]);
    cluster.spawn(0);
    cluster.wait_until_healthy();
    for (machine, name) in [(0, "current.toml"), (1, "previous.toml")] {
        let mut config = cluster.load_config();
        config.controllers = vec![format!("{}:{API_PORT}", cluster.get_ip(machine))];
        config.save(&cluster.get_path(name)).unwrap();
    }
    let write_file = |name, text: &str| std::fs::write(cluster.get_path(name), text).unwrap();
    write_file("nodes.csv", "name,tags\ndock,tag:first\n");
    cluster.run("inventory import nodes.csv");
    let export = cluster.run("inventory export --config current.toml");
    write_file("nodes.csv", &export.replace("tag:first", "tag:second"));
    write_file("policy.hujson", &build_policy(1));
    cluster.run("policy apply policy.hujson --inventory nodes.csv --config previous.toml");
    assert!(cluster.run("inventory export").contains("tag:second"));
}

/// Returns three stopped voters of `previous_release` that have saved policy 1, and the configuration
/// from before the growth. Machine 0 has its disk from that time.
fn create_cluster_with_old_disk(previous_release: PathBuf) -> (Cluster, Config) {
    let mut cluster = initialize_cluster(previous_release);
    cluster.spawn(0);
    cluster.save_policy(&[0], 9);
    cluster.kill(&[0]);
    let (old_config, image) = (cluster.load_config(), cluster.get_path("old-0"));
    copy_directory(&cluster.get_data_directory(0), &image);
    cluster.grow_to(3);
    cluster.save_policy(&[0], 1);
    cluster.assert_policy(&[1, 2], 1);
    cluster.kill(&[0, 1, 2]);
    copy_directory(&image, &cluster.get_data_directory(0));
    (cluster, old_config)
}

#[test]
#[ignore = "needs the previous release"]
fn an_old_disk_of_the_previous_release_exits_only_if_it_has_saved_a_request() {
    let Some(previous_release) = find_previous_release() else { return };
    for has_request in [false, true] {
        let (mut cluster, _) = create_cluster_with_old_disk(previous_release.clone());
        if has_request {
            cluster.spawn(0);
            cluster.save_policy(&[0], 2);
            cluster.kill(&[0]);
        }
        cluster.binary = CURRENT_RELEASE.into();
        (1..3).for_each(|machine| cluster.spawn(machine));
        // A copied directory waits for its peers, and so does not upgrade its state alone.
        std::fs::write(cluster.get_data_directory(0).join("origin"), "1\n").unwrap();
        cluster.spawn(0);
        let directory = cluster.get_data_directory(0);
        wait_until("controller 1 stops", || {
            directory.join("discarded.backup").exists().then_some(())
        });
        assert_eq!(directory.join("forked").exists(), has_request);
        if has_request {
            assert_eq!(cluster.wait_for_exit(0), Some(1));
            std::fs::remove_file(directory.join("forked")).unwrap();
            cluster.spawn(0);
        }
        cluster.assert_policy(&[0, 1, 2], 1);
    }
}

#[test]
#[ignore = "needs the previous release"]
fn an_old_disk_that_the_previous_release_has_reached_stays_stopped_after_a_restart() {
    let Some(previous_release) = find_previous_release() else { return };
    let (mut cluster, old_config) = create_cluster_with_old_disk(previous_release);
    (1..3).for_each(|machine| cluster.spawn(machine));
    cluster.binary = CURRENT_RELEASE.into();
    cluster.spawn(0);
    cluster.wait_for_status(0, 1, |status| {
        status.blocked_reason.as_ref().is_some_and(|it| it.contains("needs the state of"))
    });
    cluster.kill(&[0, 1, 2]);
    cluster.spawn(0);
    let client = Client::new(&old_config).unwrap().with_timeout(3 * SHORT_TIMEOUT);
    cluster.runtime.block_on(client.get_policy()).unwrap_err();
    (1..3).for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&[0, 1, 2], 1);
}
